//! The processors that the simulator can model.

use serde::{Deserialize, Serialize};

/// A device's processor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum CpuProfile {
    /// Computation takes no time.
    #[default]
    None,
}
