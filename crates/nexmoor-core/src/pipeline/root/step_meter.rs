//! Measures the length of a step of the clocks, so that the inputs of absent devices keep their ages.
//!
//! Invariant: a forward step moves only dates that this member's monotonic clock has followed since they were given.

use crate::Round;
use crate::clock::CLOCK_TOLERANCE_US;
use crate::wire::{ClockStep, InputClock};

/// A smaller change of the mesh time is no step.
const MIN_STEP_US: u64 = 3 * CLOCK_TOLERANCE_US;
/// The largest difference between two members' measurements of one step.
const MAX_ERROR_S: u64 = 2;
const SECOND_US: i64 = 1_000_000;

/// A span in which a poll has confirmed the mesh time, and every step of it has been decided.
#[derive(Clone, Copy)]
pub(super) struct StepMeter {
    /// The mesh time minus the monotonic time, within the span and now.
    offset_us: i64,
    current_offset_us: i64,
    /// The Unix seconds of its start, which follows every date of an earlier boot, and of its end.
    start_s: u64,
    end_s: u64,
}

impl StepMeter {
    pub fn new(offset_us: i64, time_s: u64, clock: &InputClock) -> Self {
        let start_s = time_s.max(clock.get_time_s()).saturating_add(1);
        Self { offset_us, current_offset_us: offset_us, start_s, end_s: time_s }
    }

    fn find_length_s(&self) -> Option<i64> {
        let length_us = self.current_offset_us.saturating_sub(self.offset_us);
        (length_us.unsigned_abs() > MIN_STEP_US).then_some(length_us.div_euclid(SECOND_US))
    }

    /// Follows the mesh time. Returns `None` once a round may have dated inputs after a forward step.
    pub fn observe_time(mut self, offset_us: i64, time_s: u64, clock: &InputClock) -> Option<Self> {
        self.current_offset_us = offset_us;
        match self.find_length_s() {
            None => Some(Self { offset_us, end_s: time_s, ..self }),
            Some(length_s) => (length_s < 0 || clock.get_time_s() <= self.end_s).then_some(self),
        }
    }

    /// Returns the step that `round` should decide. The other members may have begun to measure `margin_s` later.
    pub fn find_step(&self, round: Round, margin_s: u64) -> Option<ClockStep> {
        let length_s = self.find_length_s()?;
        let min_date_s = if length_s < 0 { 0 } else { self.start_s.saturating_add(margin_s) };
        (min_date_s <= self.end_s).then_some(ClockStep { round, length_s, min_date_s })
    }

    fn has_length(&self, length_s: i64) -> bool {
        self.find_length_s().is_some_and(|own_s| own_s.abs_diff(length_s) <= MAX_ERROR_S)
    }

    /// Returns whether this member has measured `step` too.
    pub fn confirms_step(&self, step: &ClockStep) -> bool {
        self.has_length(step.length_s)
            && if step.length_s < 0 { step.min_date_s == 0 } else { step.min_date_s >= self.start_s }
    }

    /// Continues the span after the decided `step`, if this member has measured it.
    pub fn apply_step(self, step: &ClockStep) -> Option<Self> {
        let [start_s, end_s] =
            [self.start_s, self.end_s].map(|time_s| time_s.saturating_add_signed(step.length_s));
        self.has_length(step.length_s).then_some(Self {
            offset_us: self.current_offset_us,
            start_s,
            end_s,
            ..self
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a meter that has run from 1000 to 1100, and whose clock has then stepped by `length_s`.
    fn measure_step(length_s: i64) -> StepMeter {
        let clock = InputClock::default();
        let meter = StepMeter::new(0, 1000, &clock).observe_time(0, 1100, &clock).unwrap();
        meter.observe_time(length_s * SECOND_US, 1101_u64.saturating_add_signed(length_s), &clock).unwrap()
    }

    #[test]
    fn a_member_confirms_only_its_own_length_and_span() {
        assert_eq!(measure_step(3).find_step(Round(1), 10), None);
        let (forward, backward) = (measure_step(500), measure_step(-15));
        let step = forward.find_step(Round(1), 10).unwrap();
        assert_eq!((step.length_s, step.min_date_s), (500, 1011));
        let others = [ClockStep { length_s: 503, ..step }, ClockStep { min_date_s: 1000, ..step }];
        assert!(forward.confirms_step(&step) && !others.iter().any(|step| forward.confirms_step(step)));
        let step = backward.find_step(Round(1), 10).unwrap();
        assert!(
            backward.confirms_step(&step) && !backward.confirms_step(&ClockStep { min_date_s: 1050, ..step })
        );
        assert!(forward.apply_step(&step).is_none());
        assert_eq!(backward.apply_step(&step).unwrap().find_step(Round(2), 10), None);
    }
}
