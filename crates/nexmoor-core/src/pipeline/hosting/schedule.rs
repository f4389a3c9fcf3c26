//! Ends each iteration with its cycle, by the mesh time, so that the next binding round finds the radio free.

use crate::environment::Environment;
use crate::pipeline::evaluator::Evaluator;
use crate::runtime::Runtime;
use crate::time::Duration;

/// An iteration leaves one part in this many of the time after the input window to its last check.
const FINAL_CHECK_DIVISOR: u32 = 10;

/// The mesh times that end the iterations of one round.
#[derive(Clone, Copy)]
pub(super) struct IterationSchedule {
    /// The units publish no further iterate, and their values get a last check.
    pub stop_time: Duration,
    /// A check that is still unfinished is abandoned.
    end_time: Duration,
}

impl IterationSchedule {
    /// Returns the schedule of a round whose inputs were fixed at the mesh time `start`.
    pub fn new(environment: &Environment, binding_cycle: Option<u64>, start: Duration) -> Self {
        let (policy, timing) = (environment.mesh.get_policy(), &environment.timing);
        let cycle = binding_cycle.unwrap_or_else(|| policy.locate_cycle(start).0);
        let (window, period) = policy.get_cycle_lengths(cycle);
        let check_time = period.saturating_sub(window) / FINAL_CHECK_DIVISOR;
        let is_in_window = binding_cycle.is_none() && start < policy.get_window_end(cycle);
        let next_cycle = cycle.saturating_add((!is_in_window).into());
        let window_end = policy.get_window_end(next_cycle);
        let latest_time = window_end.saturating_sub(timing.get_round_time() * 3 / 2);
        // A round that starts near the end of its cycle still gets one attempt, unless the scheduled round needs the radio.
        let stop_time = match is_in_window {
            true => latest_time,
            false => (policy.get_cycle_start(next_cycle).saturating_sub(check_time))
                .max(start.saturating_add(timing.get_round_timeout()).min(latest_time)),
        };
        Self { stop_time, end_time: stop_time.saturating_add(check_time).min(window_end) }
    }

    pub fn from_evaluator(environment: &Environment, Evaluator { header, .. }: &Evaluator) -> Self {
        Self::new(environment, header.binding_cycle, Duration::from_secs(header.inputs_fixed_s))
    }
}

/// Returns whether no role works on the round of `evaluator` any longer. The check of a unit for each device takes the whole
/// radio, so it goes on into the next cycle only if the state between cycles waits for it.
pub(in crate::pipeline) fn is_abandoned(runtime: &Runtime, evaluator: &Evaluator) -> bool {
    let environment = &runtime.environment;
    evaluator.has_device_units()
        && environment.get_mesh_time() >= IterationSchedule::from_evaluator(environment, evaluator).end_time
        && runtime.get_latest_proposal().find_unsaved_round(None) != Some(evaluator.header.round)
}
