//! The condition of the devices and links over time, and the critical path of each cycle.
//!
//! The recorder verifies each device's signature, and stores only the content. No bill depends on these rows, and
//! `nexmoor verify` does not check them.

mod critical_path;
mod explanation;
mod fetch;
mod fleet;
mod metrics;
mod outcome;
mod tables;

pub use self::critical_path::PathStep;
pub use self::explanation::{CycleExplanation, SuspectLink};
pub(crate) use self::fetch::HealthRecorder;
pub use self::fleet::{DeviceProblems, FleetHealth, LinkState};
pub use self::metrics::{format_metrics, serve_metrics};
pub use self::outcome::{CycleAssessment, CycleOutcome, has_row_ranges, is_stage_failure};
pub(crate) use self::tables::delete_health;
