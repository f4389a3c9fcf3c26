//! Continues a mesh's cycle numbers in a plan that changes `period` or `schedule_offset`.

use std::time::{Duration, SystemTime};

use nexmoor_core::Manifest;
use nexmoor_core::manifest::Policy;

/// The default time from a plan to its schedule change, in which the mesh must switch to the manifest.
pub const DEFAULT_SCHEDULE_DELAY: Duration = Duration::from_secs(300);

/// When a changed schedule starts, and which one it follows.
#[derive(Clone, Debug, Default)]
pub struct ScheduleChange {
    /// The cycle that holds this Unix time is the last of the former schedule. The default is
    /// [`DEFAULT_SCHEDULE_DELAY`] from now.
    pub unix_time: Option<Duration>,
    /// The policy that the mesh runs, if the previous plan never took effect.
    pub running_policy: Option<Policy>,
}

impl ScheduleChange {
    pub(crate) fn continue_schedule(&self, previous: &Manifest, manifest: &mut Manifest) {
        let unix_time = (self.unix_time)
            .unwrap_or_else(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + DEFAULT_SCHEDULE_DELAY);
        let previous = &previous.workflow.policy;
        let running = self.running_policy.as_ref().unwrap_or(previous);
        // Without a segment, a device that did run `previous` would misread the numbers of its used cycles.
        let forces_segment = running.segments != previous.segments;
        manifest.workflow.policy.continue_schedule(running, manifest.version, unix_time, forces_segment);
    }
}
