//! Shows activity during work of unknown length.

use std::time::Duration;

use indicatif::ProgressBar;

/// Starts a spinner on standard error, if that is a terminal. Dropping it clears the line.
pub(super) fn start_spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}
