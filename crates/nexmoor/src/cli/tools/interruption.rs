//! Lets a long-running command finish its files and stop its processes after SIGINT or SIGTERM.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};

/// How often a command looks for a signal.
pub(super) const POLL_INTERVAL_S: f64 = 0.1;

pub(super) struct Interruption(Arc<AtomicBool>);

impl Interruption {
    /// A second signal ends the process at once.
    pub fn register_handlers() -> io::Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, flag.clone())?;
            signal_hook::flag::register(signal, flag.clone())?;
        }
        Ok(Self(flag))
    }

    pub fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
