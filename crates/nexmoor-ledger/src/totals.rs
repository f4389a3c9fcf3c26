//! Sums over the devices of a farm or of the mesh in one cycle.

use nexmoor_agent::compute_stale_age_s;
use nexmoor_core::manifest::{Policy, Workflow};

use crate::{DeviceRow, InputState, Volumes};

/// Returns the index of the first stage that shares out a quota. One with a custom cost has its own processor's name.
pub fn find_allocation_stage(workflow: &Workflow) -> Option<usize> {
    let stages = &workflow.stages;
    (stages.iter().position(|stage| stage.processor == "allocation"))
        .or_else(|| stages.iter().position(|stage| stage.settings.contains_key("quota")))
}

/// Returns whether an input that is `age_s` seconds old is stale in `cycle`.
pub fn is_input_stale(policy: &Policy, cycle: u64, age_s: f64) -> bool {
    age_s > compute_stale_age_s(policy, cycle)
        || policy.max_input_age.is_some_and(|limit| age_s > limit.as_secs_f64())
}

/// The sums over some devices.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Totals {
    pub device_count: usize,
    /// Indexed by `DeviceState as usize`.
    pub state_counts: [usize; 5],
    pub no_input_count: usize,
    pub stale_input_count: usize,
    pub volumes: Volumes,
}

impl Totals {
    pub fn add_device(&mut self, workflow: &Workflow, cycle: u64, device: &DeviceRow) {
        self.device_count += 1;
        self.state_counts[device.state as usize] += 1;
        self.no_input_count += usize::from(device.input_state == InputState::None);
        self.stale_input_count += usize::from(
            device.input_age_s.is_some_and(|age_s| is_input_stale(&workflow.policy, cycle, age_s as f64)),
        );
        self.volumes += device.volumes;
    }
}
