//! Detects a backward step of the clocks that is too short for the times of the rounds to show it.
//!
//! The log's time plus the monotonic time since is a lower bound of the time that the clocks would show without a step. A
//! root that finds its mesh time behind that bound decides that the next round voids the earlier dates. A forward step,
//! and a backward one within the tolerance, instead move those dates by their [measured length](StepMeter).

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::step_meter::StepMeter;
use crate::clock::{is_time_checked, poll_time_check, request_time_check};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{ClockStep, Endorsement, InputClock, Proposal, Statement};
use crate::{Instant, Round};

/// The reciprocal of the share of the monotonic time that is discounted, since that clock may run fast.
const DRIFT_DIVISOR: u64 = 1000;

#[derive(Default)]
pub(crate) struct StepDetector {
    /// The clock of the next round.
    clock: InputClock,
    /// A time of the log, and when this device learned of it.
    origin: (u64, Instant),
    meter: Option<StepMeter>,
    /// Whether a round has been decided since the meter last asked for a poll.
    is_check_due: bool,
}

impl StepDetector {
    /// Follows a decision, after which the next round has `clock`. The origin stays while it gives the higher bound, so a
    /// round that follows a step does not hide that step.
    pub fn handle_decision(&mut self, clock: InputClock, now: Instant) {
        let get_reset_round = |clock: &InputClock| clock.get_reset().map_or(Round(0), |reset| reset.round);
        let is_reset = get_reset_round(&clock) != get_reset_round(&self.clock);
        let known_round = self.clock.get_latest_step().map(|step| step.round);
        let step = clock.get_latest_step().filter(|step| Some(step.round) > known_round);
        (self.clock, self.is_check_due) = (clock, self.origin.1 > Instant::default());
        self.meter = self.meter.and_then(|meter| step.map_or(Some(meter), |step| meter.apply_step(&step)));
        if is_reset || self.origin.0 == 0 {
            self.restart_measurement(now);
        } else if step.is_none() && self.clock.get_time_s() > self.measure_time_s(now) {
            // After a step it stays, so that a full poll dates the inputs that the step has not moved.
            self.origin = (self.clock.get_time_s(), now);
        }
    }

    /// Discards the time since the latest decision, which the other members may not have measured.
    pub fn restart_measurement(&mut self, now: Instant) {
        (self.origin, self.meter) = ((self.clock.get_time_s(), now), None);
    }

    fn measure_time_s(&self, now: Instant) -> u64 {
        let elapsed_s = (now - self.origin.1).as_secs();
        self.origin.0.saturating_add(elapsed_s - elapsed_s / DRIFT_DIVISOR)
    }

    /// Returns whether `time_s` is behind the measured time by more than `tolerance_s`, although a read at `time_s` voids no date.
    fn is_behind(&self, time_s: u64, now: Instant, tolerance_s: u64) -> bool {
        self.origin.0 > 0
            && !self.clock.has_gone_back(time_s)
            && time_s.saturating_add(tolerance_s) < self.measure_time_s(now)
    }

    /// Returns whether the mesh time `time_s` has stepped back by more than the log's tolerance, and no round would show that.
    pub fn has_hidden_step(&self, time_s: u64, now: Instant) -> bool {
        self.is_behind(time_s, now, self.clock.get_tolerance_s())
    }

    /// Returns whether a read at `time_s` voids the dates, or adds more to the ages than this device has measured.
    pub fn has_visible_step(&self, time_s: u64, now: Instant) -> bool {
        self.origin.0 > 0
            && (self.clock.has_gone_back(time_s)
                || time_s > self.measure_time_s(now).saturating_add(self.clock.get_tolerance_s()))
    }

    /// Returns whether this member confirms a proposer's hidden step. It has learned of the log's time later than that
    /// proposer. No signer accepts a read that is further ahead than this tolerance, so a false one confirms nothing.
    fn confirms_step(&self, time_s: u64, now: Instant) -> bool {
        self.is_behind(time_s, now, self.clock.get_tolerance_s() * 3 / 4)
    }
}

/// With a `max_input_age`, lets a root member measure the steps of its mesh time, once a poll has confirmed that.
pub(super) fn advance_step_meter(runtime: &mut Runtime) {
    let is_member = || runtime.get_configuration().list_proposers().contains(&runtime.environment.node);
    if runtime.environment.mesh.get_policy().max_input_age.is_none() || !is_member() {
        runtime.step_detector.meter = None;
        return;
    }
    let (environment, is_checked) = (&runtime.environment, is_time_checked(runtime));
    let (offset_us, time_s) = (environment.get_mesh_offset_us(), environment.get_mesh_time().as_secs());
    let StepDetector { clock, meter, .. } = &mut runtime.step_detector;
    *meter = (meter.and_then(|meter| meter.observe_time(offset_us, time_s, clock))).or_else(|| {
        (is_checked && !clock.has_gone_back(time_s)).then(|| StepMeter::new(offset_us, time_s, clock))
    });
    // Before a decision, a poll may fail, and its backoff would delay the polls that a round waits for.
    if core::mem::take(&mut runtime.step_detector.is_check_due) && runtime.step_detector.meter.is_none() {
        request_time_check(runtime);
    }
}

/// Returns the meter, unless the next round can decide no step or has to void the dates.
fn find_meter(runtime: &Runtime) -> Option<StepMeter> {
    let (detector, time_s) = (&runtime.step_detector, runtime.environment.get_mesh_time().as_secs());
    detector.meter.filter(|_| detector.clock.admits_step() && !detector.clock.has_gone_back(time_s))
}

/// Returns the step that this proposer has measured, unless it is a hidden one.
pub(super) fn find_measured_step(runtime: &Runtime) -> Option<ClockStep> {
    let environment = &runtime.environment;
    let step = find_meter(runtime)?
        .find_step(runtime.get_next_round(), environment.timing.get_phase_timeout().as_secs());
    step.filter(|_| {
        !runtime.step_detector.has_hidden_step(environment.get_mesh_time().as_secs(), environment.now)
    })
}

/// Returns whether the next round should decide only a step or a reset, once a poll has confirmed the mesh time.
pub(super) fn needs_clock_round(runtime: &Runtime) -> bool {
    let environment = &runtime.environment;
    runtime.step_detector.has_hidden_step(environment.get_mesh_time().as_secs(), environment.now)
        || find_measured_step(runtime).is_some()
}

/// Returns the next round, which decides only `step`, or without one that the round after it voids the earlier dates.
pub(super) fn build_reset_proposal(runtime: &Runtime, step: Option<ClockStep>) -> Endorsement {
    let previous = runtime.get_latest_proposal();
    let mut proposal =
        Proposal { round: previous.round.get_next(), configuration: None, ..Proposal::clone(previous) };
    proposal.extension.deferred_cycle = None;
    proposal.extension.late_members = crate::agreement::list_late_members(runtime).into_iter().collect();
    proposal.extension.legacy_nonces.clear();
    match step {
        Some(step) => proposal.extension.clock_steps.push(step),
        None => (proposal.extension.is_reset_due, proposal.extension.clock_steps) = (true, Vec::new()),
    }
    Endorsement { proposal: Arc::new(proposal) }
}

/// Endorses [`build_reset_proposal`] if this member has measured the step, and a poll has confirmed its mesh time. The
/// members of a root are adjacent, so they may share a wrong time.
pub(crate) fn handle_endorse_reset(
    runtime: &mut Runtime,
    header: &RequestHeader,
    step: Option<ClockStep>,
) -> Verdict {
    advance_step_meter(runtime);
    let (time_s, now) = (runtime.environment.get_mesh_time().as_secs(), runtime.environment.now);
    let is_confirmed = match &step {
        Some(step) => {
            step.round == runtime.get_next_round()
                && find_meter(runtime).is_some_and(|meter| meter.confirms_step(step))
        }
        None => runtime.step_detector.confirms_step(time_s, now),
    };
    if !runtime.get_configuration().list_proposers().contains(&header.author) || !is_confirmed {
        return Verdict::Done;
    }
    if poll_time_check(runtime) {
        return Verdict::Deferred;
    }
    let statement = build_reset_proposal(runtime, step).get_digest(&runtime.environment.mesh);
    runtime.vote_if_expected(header, is_time_checked(runtime).then_some(statement))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::Duration;
    use crate::wire::{InputSnapshot, RoundHeader};

    const TOLERANCE_S: u64 = 12;

    fn create_instant(time_s: u64) -> Instant {
        Instant(0) + Duration::from_secs(time_s)
    }

    /// Makes `detector` learn at `now_s` that `round` has read its region at `read_s`.
    fn decide_round(detector: &mut StepDetector, round: u64, read_s: u64, now_s: u64) {
        let header = RoundHeader { round: Round(round), inputs_fixed_s: read_s, ..RoundHeader::default() };
        let snapshot = InputSnapshot {
            header: Arc::new(header),
            read_offsets_s: [0].into(),
            surveys: Default::default(),
            root_index: 0,
            speculation: Default::default(),
        };
        let clock = detector.clock.add_snapshot(Some(&snapshot));
        detector
            .handle_decision(clock.start_round(Round(round + 1), 600, TOLERANCE_S), create_instant(now_s));
    }

    #[test]
    fn a_step_is_hidden_only_between_the_time_of_the_log_and_the_measured_time() {
        let mut detector = StepDetector::default();
        assert!(!detector.has_hidden_step(0, create_instant(100)));
        decide_round(&mut detector, 1, 9000, 100);
        let results =
            [9038, 9037, 8988, 8987].map(|time_s| detector.has_hidden_step(time_s, create_instant(150)));
        assert_eq!(results, [false, true, true, false]);
    }

    #[test]
    fn short_steps_add_up_across_rounds_until_a_reset() {
        let mut detector = StepDetector::default();
        for round in 0..3 {
            decide_round(&mut detector, round + 1, 9000 + 52 * round, 60 * round);
        }
        assert!(detector.has_hidden_step(9104, create_instant(120)));
        detector.handle_decision(detector.clock.clone().force_reset(), create_instant(121));
        assert!(!detector.has_hidden_step(9105, create_instant(121)));
        decide_round(&mut detector, 5, 9106, 122);
        assert!(!detector.has_hidden_step(9116, create_instant(132)));
    }

    #[test]
    fn a_fast_monotonic_clock_and_a_read_from_the_future_show_no_step() {
        let mut detector = StepDetector::default();
        decide_round(&mut detector, 1, 9000 + TOLERANCE_S * 3 / 4, 0);
        assert!(!detector.confirms_step(9000, create_instant(0)));
        assert!(!detector.confirms_step(1_009_000, create_instant(1_000_500)));
    }
}
