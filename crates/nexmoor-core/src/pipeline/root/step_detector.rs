//! Detects a backward step of the clocks that is too short for the times of the rounds to show it.
//!
//! The log's time plus the monotonic time since is a lower bound of the time that the clocks would show without a step. A
//! root that finds its mesh time behind that bound decides that the next round voids the earlier dates.

use alloc::sync::Arc;

use crate::clock::{is_time_checked, poll_time_check};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{Endorsement, InputClock, Proposal, Statement};
use crate::{Instant, Round};

/// The reciprocal of the share of the monotonic time that is discounted, since that clock may run fast.
const DRIFT_DIVISOR: u64 = 1000;

#[derive(Default)]
pub(crate) struct StepDetector {
    /// The clock of the next round.
    clock: InputClock,
    /// A time of the log, and when this device learned of it.
    origin: (u64, Instant),
}

impl StepDetector {
    /// Follows a decision, after which the next round has `clock`. The origin stays while it gives the higher bound, so a
    /// round that follows a step does not hide that step.
    pub fn handle_decision(&mut self, clock: InputClock, now: Instant) {
        let get_reset_round = |clock: &InputClock| clock.get_reset().map_or(Round(0), |reset| reset.round);
        let is_reset = get_reset_round(&clock) != get_reset_round(&self.clock);
        self.clock = clock;
        if is_reset || self.origin.0 == 0 || self.clock.get_time_s() > self.measure_time_s(now) {
            self.restart_measurement(now);
        }
    }

    /// Discards the time since the latest decision, which the other members may not have measured.
    pub fn restart_measurement(&mut self, now: Instant) {
        self.origin = (self.clock.get_time_s(), now);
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

/// Returns the next round, which decides only that the one after it voids the earlier dates.
pub(super) fn build_reset_proposal(runtime: &Runtime) -> Endorsement {
    let previous = runtime.get_latest_proposal();
    let mut proposal =
        Proposal { round: previous.round.get_next(), configuration: None, ..Proposal::clone(previous) };
    proposal.extension.deferred_cycle = None;
    proposal.extension.late_members = crate::agreement::list_late_members(runtime).into_iter().collect();
    proposal.extension.legacy_nonces.clear();
    proposal.extension.is_reset_due = true;
    Endorsement { proposal: Arc::new(proposal) }
}

/// Endorses [`build_reset_proposal`] if this member has measured the step, and a poll has confirmed its mesh time. The
/// members of a root are adjacent, so they may share a wrong time.
pub(crate) fn handle_endorse_reset(runtime: &mut Runtime, header: &RequestHeader) -> Verdict {
    let (time_s, now) = (runtime.environment.get_mesh_time().as_secs(), runtime.environment.now);
    if !runtime.get_configuration().list_proposers().contains(&header.author)
        || !runtime.step_detector.confirms_step(time_s, now)
    {
        return Verdict::Done;
    }
    if poll_time_check(runtime) {
        return Verdict::Deferred;
    }
    let statement = build_reset_proposal(runtime).get_digest(&runtime.environment.mesh);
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
