//! Measures a step of the mesh time on the monotonic clock, and has the log decide it before the next round reads ages.

use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{ClockStep, ClockSteps, Endorsement, Proposal, Statement};
use crate::{Instant, Round};
use alloc::sync::Arc;
use core::ops::RangeInclusive;

/// The length of a backward step across a restart. The outage adds to it, so the next forward step may be all its correction.
const UNKNOWN_LENGTH_S: u64 = u64::MAX;

/// Returns the latest Unix second that `proposal` states.
fn find_log_time_s(proposal: &Proposal) -> Option<u64> {
    let (steps, snapshot) = (&proposal.extension.clock_steps, proposal.snapshot.as_ref()?);
    let read_s = snapshot.header.inputs_fixed_s.saturating_add(*snapshot.read_offsets_s.iter().max()?);
    let has_gone_back = steps.list_backward_steps(snapshot.header.round).next().is_some();
    Some(read_s).filter(|_| !has_gone_back).max(steps.get_latest().map(|step| step.end_s))
}

/// Returns the length up to which a step is within the error of the mesh time.
fn get_min_length_s(runtime: &Runtime) -> u64 {
    runtime.environment.timing.get_timeout(0).as_secs() * 3
}

/// Returns the largest difference at which the mesh time agrees with a new time of the log.
fn get_max_log_delay_s(runtime: &Runtime) -> u64 {
    runtime.environment.timing.get_round_timeout().as_secs() * 2
}

/// Returns the round after `previous` that decides only `step`.
fn build_step_proposal(previous: &Proposal, step: ClockStep) -> Endorsement {
    let mut proposal = Proposal { round: previous.round.get_next(), configuration: None, ..previous.clone() };
    proposal.extension.deferred_cycle = None;
    proposal.extension.clock_steps.add_step(proposal.round, step);
    proposal.missing_since.iter_mut().for_each(|(since_s, _)| *since_s = step.shift_date(*since_s));
    Endorsement { proposal: Arc::new(proposal) }
}

#[derive(Default)]
pub(crate) struct StepDetector {
    /// The latest time that the log states, and when this device learned of it.
    log_time: Option<(u64, Instant)>,
    /// The offset of the mesh time when that last agreed with a new time of the log.
    offset_us: Option<i64>,
    /// The latest round and its steps at that time.
    log_state: (Round, ClockSteps),
    /// The latest backward step, as far as no forward step has corrected it. See [`ClockStep::backward_step`].
    backward_step: Option<(Round, u64)>,
}

impl StepDetector {
    pub fn follow_log(&mut self, runtime: &Runtime) {
        let (environment, held_s) = (&runtime.environment, self.log_time.map(|(time_s, _)| time_s));
        // A backward step may end in the second that the log has already stated.
        let steps = &runtime.get_latest_proposal().extension.clock_steps;
        let has_backward_step = steps.list_backward_steps(self.log_state.0).next().is_some();
        if let Some(time_s) = find_log_time_s(runtime.get_latest_proposal())
            .filter(|time_s| Some(*time_s) != held_s || has_backward_step)
        {
            self.log_time = Some((time_s, environment.now));
            if environment.get_mesh_time().as_secs().abs_diff(time_s) <= get_max_log_delay_s(runtime) {
                let is_first = self.offset_us.is_none();
                let reset = held_s.and_then(|held_s| self.find_clock_reset(runtime, held_s));
                self.record_offset(runtime);
                if is_first {
                    self.backward_step =
                        self.find_clock_reset(runtime, time_s).or(reset).or(self.backward_step);
                }
            } else if self.offset_us.is_none() || has_backward_step {
                // The clocks may have been corrected before this device learned of the step. It still has to measure that.
                let decided_us = steps.sum_steps_s(self.log_state.0).saturating_mul(1_000_000);
                self.offset_us = self.offset_us.map(|offset_us| offset_us.saturating_add(decided_us));
                let proposal = runtime.get_latest_proposal();
                self.log_state = (proposal.round, proposal.extension.clock_steps.clone());
            }
        }
    }

    /// Returns an unmeasured backward step if the mesh time is behind `held_s`, the time of `log_state`, as after a boot with
    /// saved clocks.
    fn find_clock_reset(&self, runtime: &Runtime, held_s: u64) -> Option<(Round, u64)> {
        let ((round, steps), time_s) = (&self.log_state, runtime.environment.get_mesh_time().as_secs());
        let behind_s = held_s.saturating_sub(time_s).saturating_sub(steps.compute_undone_s(time_s));
        (behind_s > get_min_length_s(runtime)).then_some((*round, UNKNOWN_LENGTH_S))
    }

    /// Sets `offset_us`, and updates `backward_step` by its change.
    fn record_offset(&mut self, runtime: &Runtime) {
        let (environment, proposal) = (&runtime.environment, runtime.get_latest_proposal());
        let offset_us = environment.get_mesh_offset_us();
        let previous_us = self.offset_us.replace(offset_us).unwrap_or(offset_us);
        let (round, steps) =
            core::mem::replace(&mut self.log_state, (proposal.round, proposal.extension.clock_steps.clone()));
        let change_s = offset_us.abs_diff(previous_us) / 1_000_000;
        let is_step = |(_, length_s): &(Round, u64)| *length_s > get_min_length_s(runtime);
        self.backward_step = if offset_us < previous_us {
            // No age changes by a backward step that the log has decided, or by a forward step that it drops as undone.
            let decided = self.log_state.1.list_backward_steps(round).filter_map(ClockStep::find_backward_s);
            let undone_s = decided
                .reduce(u64::saturating_add)
                .unwrap_or_else(|| steps.compute_undone_s(environment.get_mesh_time().as_secs()));
            Some((round, change_s.saturating_sub(undone_s))).filter(is_step).or(self.backward_step)
        } else if let Some((_, UNKNOWN_LENGTH_S)) = self.backward_step {
            self.backward_step.filter(|_| change_s <= get_min_length_s(runtime))
        } else {
            self.backward_step
                .map(|(round, length_s)| (round, length_s.saturating_sub(change_s)))
                .filter(is_step)
        };
    }

    /// Forgets a step that the root does not endorse.
    pub fn discard_step(&mut self) {
        self.offset_us = None;
    }

    /// Returns the earliest Unix second that the clocks would show without a step since the log's time, if the log can hold one.
    fn compute_unstepped_time_s(&self, runtime: &Runtime) -> Option<u64> {
        let (time_s, arrival) =
            self.log_time.filter(|_| !runtime.get_latest_proposal().extension.clock_steps.is_full())?;
        time_s.checked_add((runtime.environment.now - arrival).as_secs())
    }

    /// Returns the longest step before `end_s` that leaves the time which this device has seen elapse.
    fn compute_max_length_s(&self, runtime: &Runtime, end_s: u64) -> Option<u64> {
        end_s.checked_sub(self.compute_unstepped_time_s(runtime)?)
    }

    /// Returns the longest backward step before `end_s` that ages no input beyond the time which this device has seen elapse.
    fn compute_max_backward_s(&self, runtime: &Runtime, end_s: u64) -> Option<u64> {
        runtime.environment.mesh.get_policy().max_input_age?;
        self.compute_unstepped_time_s(runtime)?.checked_sub(end_s)
    }

    /// Returns the seconds by which the mesh time has stepped since `offset_us`, negative if backward.
    fn measure_step_s(&self, runtime: &Runtime) -> Option<i64> {
        Some(runtime.environment.get_mesh_offset_us().saturating_sub(self.offset_us?) / 1_000_000)
    }

    /// Returns the lengths that match the backward step which this member has measured, if it has measured one.
    fn find_backward_range_s(&self, runtime: &Runtime, tolerance_s: u64) -> Option<RangeInclusive<u64>> {
        let time_s = runtime.environment.get_mesh_time().as_secs();
        // With half the minimum, members also agree on a step that only just exceeds the minimum at the proposer.
        let measured_s = Some(self.measure_step_s(runtime)?.min(0).unsigned_abs())
            .filter(|measured_s| *measured_s > get_min_length_s(runtime) / 2)?;
        let max_s = self.compute_max_backward_s(runtime, time_s.saturating_sub(tolerance_s + 1))?;
        // A proposer's step is shorter by the delay with which it has learned of the log's time.
        let min_s = measured_s.min(max_s).saturating_sub(get_max_log_delay_s(runtime) + tolerance_s);
        Some(min_s..=max_s.min(measured_s + tolerance_s))
    }

    /// Returns the step that the next round has to decide, and that round. Only an age that the log tracks needs one.
    pub fn find_step(&self, runtime: &Runtime) -> Option<(ClockStep, Endorsement)> {
        let (environment, previous) = (&runtime.environment, runtime.get_latest_proposal());
        (environment.mesh.get_policy().max_input_age.is_some() || !previous.missing_since.is_empty())
            .then_some(())?;
        let end_s = environment.get_mesh_time().as_secs();
        let measured_s = self.measure_step_s(runtime)?;
        let step = if measured_s < 0 {
            let backward_s = measured_s.unsigned_abs().min(self.compute_max_backward_s(runtime, end_s)?);
            ClockStep { end_s, length_s: 0, backward_step: Some((previous.round, backward_s)) }
        } else {
            let length_s = measured_s.unsigned_abs().min(self.compute_max_length_s(runtime, end_s)?);
            ClockStep { end_s, length_s, backward_step: self.backward_step }
        };
        (step.find_backward_s().unwrap_or(step.length_s) > get_min_length_s(runtime))
            .then(|| (step, build_step_proposal(previous, step)))
    }

    /// Endorses `step`, unless it would discount time that this member has seen elapse, or is a backward step that it has not measured.
    pub fn handle_endorse_step(
        &self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        step: ClockStep,
    ) -> Verdict {
        let (environment, time_s) = (&runtime.environment, runtime.environment.get_mesh_time().as_secs());
        let tolerance_s = environment.timing.get_local_timeout().as_secs();
        let is_valid = runtime.get_configuration().list_proposers().contains(&header.author)
            && step.end_s <= time_s + tolerance_s
            && time_s.saturating_sub(step.end_s) <= environment.timing.get_round_timeout().as_secs()
            && step.find_backward_s().unwrap_or(step.length_s) > get_min_length_s(runtime)
            && match step.find_backward_s() {
                Some(backward_s) => self
                    .find_backward_range_s(runtime, tolerance_s)
                    .is_some_and(|range_s| range_s.contains(&backward_s)),
                None => {
                    step.end_s.checked_sub(step.length_s) >= self.log_time.map(|(log_time_s, _)| log_time_s)
                        && self.compute_max_length_s(runtime, time_s + tolerance_s) >= Some(step.length_s)
                }
            };
        let statement =
            build_step_proposal(runtime.get_latest_proposal(), step).get_digest(&environment.mesh);
        runtime.vote_if_expected(header, is_valid.then_some(statement))
    }
}
