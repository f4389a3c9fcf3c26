//! Derives the [`Demand`] for a round from the summaries, the operator's commands and the clocks.

use alloc::collections::BTreeSet;

use super::scheduler::Demand;
use super::summaries::{HeldSummary, Summaries};
use crate::Instant;
use crate::clock::{is_time_checked, poll_time_check};
use crate::log::build_input_clock;
use crate::pipeline::state_time::observe_time;
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::wire::{OperatorValues, RoundTrigger};

/// Returns whether the log itself needs a round: for a step of the clocks, an `absence_timeout` or a log migration.
fn poll_log_repair(runtime: &mut Runtime) -> bool {
    // The clocks may return to cycles that have had their rounds, and pass the log's time again before the next one.
    let time_s = runtime.environment.get_mesh_time().as_secs();
    let has_gone_back = build_input_clock(runtime).has_gone_back(time_s)
        || (super::step_detector::needs_clock_round(runtime)
            && !poll_time_check(runtime)
            && is_time_checked(runtime));
    let (previous, environment) = (runtime.get_latest_proposal().clone(), &mut runtime.environment);
    let timeout_s = environment.mesh.get_policy().absence_timeout.unwrap_or_default().as_secs();
    let (decided_s, absences) = previous.list_absences();
    let has_expired = absences.iter().any(|(since_s, nodes)| {
        let end_s = since_s.saturating_add(timeout_s).saturating_add(1);
        previous.get_header().is_some_and(|header| {
            decided_s < Some(end_s) && !nodes.iter().all(|node| header.membership.suspended.contains(node))
        }) && environment.poll_deadline(Timer::AbsenceTimeout, runtime.absence_clock.compute_instant(end_s))
    });
    // A cycle that repeats has no scheduled round, which would tell the states of the step.
    let is_state_outdated = previous.get_header().is_some_and(|header| {
        previous.used_cycles.contains(environment.get_cycle_position().cycle)
            && observe_time(environment, (header.state.clone(), None), environment.get_mesh_time(), None, 0)
                != header.state
    });
    has_gone_back
        || is_state_outdated
        || has_expired
        || (previous.snapshot.is_none() && environment.mesh.get_manifest().has_earlier_log())
}

/// The operator's values for the next round, and when they last changed.
#[derive(Default)]
pub(super) struct DemandMonitor(OperatorValues, Instant);

impl DemandMonitor {
    /// Returns the most urgent trigger of a round that the root does not see in its own state.
    pub fn poll_trigger(&mut self, runtime: &mut Runtime, summaries: &Summaries) -> RoundTrigger {
        let (previous, values) = (runtime.get_latest_proposal().clone(), runtime.build_operator_values());
        if self.0 != values {
            *self = Self(values, runtime.environment.now);
        }
        let quiet_end = self.1 + runtime.environment.mesh.get_policy().min_round_interval;
        // A further round without the state would be pending too, and take the airtime of the batch with that state. That
        // batch is urgent by now, and its round includes the commands.
        let is_state_awaited = previous.unreadable_regions.is_empty()
            && previous.get_header().is_some_and(|header| header.state.is_pending());
        let has_command = previous.snapshot.is_some()
            && !is_state_awaited
            && self.0 != previous.operator_values
            && runtime.environment.poll_deadline(Timer::CommandDebounce, quiet_end);
        let is_recovery = poll_log_repair(runtime)
            || summaries
                .list_summaries()
                .any(|held| previous.unreadable_regions.contains(&held.summary.region));
        (summaries.list_summaries().map(|held| held.summary.get_trigger()))
            .chain(has_command.then_some(RoundTrigger::Background))
            .chain(is_recovery.then_some(RoundTrigger::Urgent))
            .max()
            .unwrap_or_default()
    }

    pub fn build_demand(
        &self,
        runtime: &Runtime,
        summaries: &Summaries,
        trigger: RoundTrigger,
    ) -> Option<Demand> {
        (trigger > RoundTrigger::None).then_some(())?;
        let mut tables = BTreeSet::new();
        // Stand-ins summarize the same table again.
        let triggering = (summaries.list_summaries()).filter(|held| {
            held.summary.get_trigger() > RoundTrigger::None && tables.insert(held.summary.table)
        });
        let find_time = |held: &HeldSummary| {
            let notices = summaries.list_notices().filter(|other| other.notice.region == held.summary.region);
            notices.map(|notice| notice.start).max().unwrap_or(held.arrival)
        };
        let summary_time = triggering.map(find_time).max();
        Some(Demand {
            is_urgent: trigger >= RoundTrigger::Urgent,
            // In a window, only a record from before it, or an urgent one, closes a batch.
            is_carried_over: summary_time.is_some()
                || (trigger == RoundTrigger::Background && runtime.environment.precedes_cycle(self.1)),
            latest_time: summary_time.unwrap_or_default().max(self.1),
        })
    }
}
