//! Measures how far the mesh time has stepped forward against the monotonic clock since the latest round.
//!
//! Invariant: the result includes only steps that this boot has observed, so an outage adds nothing.

use crate::Round;
use crate::time::Duration;

/// Each offset is the mesh time minus the monotonic time, in microseconds.
#[derive(Default)]
pub(crate) struct ForwardSteps {
    offset_us: i64,
    /// The lowest offset since the latest round, or until there is one, since the boot.
    min_offset_us: i64,
    /// Whether this boot has observed the time of a round.
    has_round: bool,
    /// The round that this device has endorsed last, and the offset up to which it includes the steps.
    endorsement: Option<(Round, i64)>,
}

impl ForwardSteps {
    pub fn new(offset_us: i64) -> Self {
        Self { offset_us, min_offset_us: offset_us, ..Self::default() }
    }

    pub fn observe_offset(&mut self, offset_us: i64) {
        (self.offset_us, self.min_offset_us) = (offset_us, self.min_offset_us.min(offset_us));
    }

    /// Records the endorsement of `round`, whose time is `uncounted_age` behind the mesh time without stating a step. An
    /// observed step explains that age before a delay does, since no later round could count it otherwise.
    pub fn handle_endorsement(&mut self, round: Round, uncounted_age: Duration) {
        let age_us = i64::try_from(uncounted_age.as_micros()).unwrap_or(i64::MAX);
        let offset_us = self.offset_us.saturating_sub(age_us).max(self.min_offset_us);
        self.endorsement = Some((round, offset_us));
        if !core::mem::replace(&mut self.has_round, true) {
            self.min_offset_us = offset_us;
        }
    }

    /// Starts anew after the decision of `round`, which has about the current time. A short step since its endorsement stays.
    pub fn handle_decision(&mut self, round: Round) {
        let endorsement = self.endorsement.filter(|(endorsed, _)| *endorsed == round);
        self.min_offset_us =
            endorsement.map_or(self.offset_us, |(_, offset_us)| offset_us.min(self.offset_us));
        self.has_round = true;
    }

    /// Returns the sum of the steps, unless this boot cannot tell.
    pub fn measure_length_s(&self) -> Option<u64> {
        self.has_round.then(|| self.offset_us.abs_diff(self.min_offset_us) / 1_000_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_of_a_round_counts_only_as_far_as_a_step_explains_it() {
        let measure_length_s = |step_s: i64| {
            let mut steps = ForwardSteps::new(0);
            steps.observe_offset(step_s * 1_000_000);
            assert_eq!(steps.measure_length_s(), None);
            steps.handle_endorsement(Round(1), Duration::from_secs(300));
            steps.handle_decision(Round(1));
            steps.measure_length_s()
        };
        assert_eq!([0, 100, 5000].map(measure_length_s), [Some(0), Some(100), Some(300)]);
    }
}
