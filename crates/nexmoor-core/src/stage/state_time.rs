//! The time of a stage's state, and what the log has seen of clocks that contradict it.
//!
//! Invariant: the time never decreases, unless the operator confirms the clocks.

use serde::{Deserialize, Serialize};

/// The time of the state of a [`Stateful`](super::Stateful) stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateTime {
    /// The latest cycle whose binding round the elements include.
    pub cycle: u64,
    /// A later cycle whose binding round the stage has [deferred](super::Stateful::defer_round).
    pub deferred_cycle: Option<u64>,
    /// Present while the clocks contradict those cycles.
    pub backward_step: Option<BackwardStep>,
    /// The bits of an `f32` that bounds the error which the elements have accumulated.
    pub(crate) error_bits: u32,
}

/// A step of the mesh time to a cycle before a state's. Either the present clocks are behind, or the earlier ones were ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackwardStep {
    /// The earliest cycle that a round has had since.
    pub earliest_cycle: u64,
    /// The cycle of the latest round.
    pub latest_cycle: u64,
    /// The time by which the clocks must step forward to undo it, or `u64::MAX` once it is [permanent](Self::is_permanent).
    /// It is no number of cycles, since the clocks may have stepped into a schedule with another period.
    pub length_us: u64,
}

impl BackwardStep {
    /// Returns whether the clocks have reached the state's time without a correction, so that no later one undoes the step.
    pub fn is_permanent(&self) -> bool {
        self.length_us == u64::MAX
    }
}

impl StateTime {
    /// Returns the time of a state that includes `cycle`, and whose elements have an error of at most `absolute_error`.
    pub fn new(cycle: u64, absolute_error: f64) -> Self {
        let error = absolute_error.min(f32::MAX.into()) as f32;
        let error = if f64::from(error) < absolute_error { error.next_up() } else { error };
        Self { cycle, error_bits: error.to_bits(), ..Self::default() }
    }

    /// Returns a bound on the absolute error of each element, from all rounds since the state was set.
    pub fn get_absolute_error(&self) -> f64 {
        f32::from_bits(self.error_bits).into()
    }

    /// Returns the latest cycle that has changed the elements.
    pub fn get_latest_cycle(&self) -> u64 {
        self.deferred_cycle.unwrap_or(self.cycle)
    }

    /// Returns the time after a round in `cycle`. By the error of that round's clock, it may be in `max_cycle` instead.
    /// `get_start_us` returns the Unix time at which a cycle starts. The clocks have stepped by `forward_step_us` since the
    /// preceding round. Any further gap may be an outage.
    ///
    /// Only a forward step undoes a backward one. Clocks that run up to the state's time have not been corrected, so the
    /// earlier ones may have been ahead, and the state then includes cycles that never passed.
    pub(crate) fn observe_cycle(
        self,
        [cycle, max_cycle]: [u64; 2],
        forward_step_us: u64,
        get_start_us: impl Fn(u64) -> u64,
    ) -> Self {
        let measure_us = |first: u64, end: u64| get_start_us(end).saturating_sub(get_start_us(first));
        let state_cycle = self.get_latest_cycle();
        let initial = BackwardStep { earliest_cycle: state_cycle, latest_cycle: state_cycle, length_us: 0 };
        let step = self.backward_step.unwrap_or(initial);
        let [former_period_us, period_us] =
            [step.latest_cycle, cycle].map(|cycle| measure_us(cycle, cycle.saturating_add(1)));
        // Both steps are measured between starts of cycles, so an exact correction may fall short by a period of each schedule.
        let margin_us =
            period_us.saturating_add(if former_period_us == period_us { 0 } else { former_period_us });
        let max_advance_us = match forward_step_us.min(measure_us(step.latest_cycle, cycle)) {
            0 => former_period_us,
            step_us => step_us.saturating_add(margin_us),
        };
        let backward_step = if max_cycle < step.latest_cycle {
            Some(BackwardStep {
                earliest_cycle: step.earliest_cycle.min(cycle),
                latest_cycle: cycle,
                length_us: step.length_us.saturating_add(measure_us(cycle, step.latest_cycle)),
            })
        } else if step.latest_cycle >= state_cycle {
            self.backward_step
        } else if cycle >= state_cycle && max_advance_us >= step.length_us && !step.is_permanent() {
            None
        } else {
            let length_us = match cycle >= state_cycle || step.is_permanent() {
                true => u64::MAX,
                false => step
                    .length_us
                    .saturating_sub(forward_step_us.min(measure_us(step.latest_cycle, cycle + 1))),
            };
            Some(BackwardStep { latest_cycle: cycle.max(step.latest_cycle), length_us, ..step })
        };
        Self { backward_step, ..self }
    }

    /// Returns the time once the operator has declared that `present_cycle` is the present one. Elements that the clocks
    /// are behind then date from that cycle at the latest.
    pub(crate) fn confirm_clocks(self, present_cycle: u64) -> Self {
        let is_ahead = self.backward_step.is_some_and(|step| step.latest_cycle < self.get_latest_cycle());
        let latest_cycle = self.get_latest_cycle().min(if is_ahead { present_cycle } else { u64::MAX });
        Self {
            cycle: latest_cycle.saturating_sub(self.get_latest_cycle() - self.cycle),
            deferred_cycle: self.deferred_cycle.map(|_| latest_cycle),
            backward_step: None,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the clocks contradict a state of cycle 100 after rounds in `cycles`. A skipped cycle is a step.
    fn has_backward_step(cycles: impl IntoIterator<Item = u64>) -> bool {
        let observe = |time: StateTime, cycle: u64| {
            let latest_cycle = time.backward_step.map_or(time.cycle, |step| step.latest_cycle);
            let step_us = if cycle > latest_cycle + 1 { cycle - latest_cycle } else { 0 };
            time.observe_cycle([cycle; 2], step_us, |cycle| cycle)
        };
        cycles.into_iter().fold(StateTime::new(100, 0.0), observe).backward_step.is_some()
    }

    #[test]
    fn only_forward_steps_undo_a_backward_one() {
        assert!(!has_backward_step([100, 101, 5000]));
        assert!(has_backward_step([3, 4, 5]));
        assert!(!has_backward_step([3, 100]));
        assert!(!has_backward_step([3, 4, 5, 103]));
        assert!(!has_backward_step([50, 3, 4, 60, 61, 104]));
        assert!(has_backward_step(90..120));
        assert!(has_backward_step((90..95).chain([101])));
        assert!(has_backward_step((90..120).chain([5000])));
    }

    #[test]
    fn a_correction_may_cross_one_cycle_boundary_fewer_than_its_step() {
        assert!(!has_backward_step([89, 90, 91, 101]));
        assert!(has_backward_step([89, 90, 91, 100]));
        assert!(has_backward_step(98..103));
    }

    #[test]
    fn only_the_measured_part_of_a_gap_undoes_a_backward_step() {
        let time = StateTime::new(100, 0.0).observe_cycle([90; 2], 0, |cycle| cycle);
        let is_permanent = |step_us| {
            time.observe_cycle([120; 2], step_us, |cycle| cycle).backward_step.map(|step| step.is_permanent())
        };
        assert_eq!([0, 8, 9].map(is_permanent), [Some(true), Some(true), None]);
    }

    #[test]
    fn partial_corrections_add_up_whichever_cycle_boundaries_they_cross() {
        let get_start_us = |cycle| 10 * cycle;
        let observe =
            |time: StateTime, (cycle, step_us)| time.observe_cycle([cycle; 2], step_us, get_start_us);
        let rounds = [(94, 0), (94, 9), (95, 9), (96, 9), (97, 11), (98, 9), (100, 13)];
        assert_eq!(rounds.into_iter().fold(StateTime::new(100, 0.0), observe).backward_step, None);
    }

    #[test]
    fn the_correction_of_a_later_step_leaves_a_permanent_one() {
        assert!(has_backward_step((90..120).chain([3, 4, 125])));
    }

    #[test]
    fn a_confirmation_dates_the_state_from_the_operators_time() {
        let time = StateTime { deferred_cycle: Some(102), ..StateTime::new(100, 1e-9) };
        let expected = StateTime { cycle: 38, deferred_cycle: Some(40), ..time };
        assert_eq!(time.observe_cycle([38; 2], 0, |cycle| cycle).confirm_clocks(40), expected);
        assert_eq!(
            [time.observe_cycle([3; 2], 0, |cycle| cycle).confirm_clocks(105), time.confirm_clocks(40)],
            [time; 2]
        );
        assert!(time.get_absolute_error() >= 1e-9);
    }

    #[test]
    fn an_exact_correction_undoes_a_step_into_a_schedule_with_a_shorter_period() {
        // Cycles last 1 until cycle 90, and 10 from then on. The clocks are behind by 180 for two of the long cycles.
        let get_start = |cycle: u64| cycle.min(90) + 10 * cycle.saturating_sub(90);
        let observe = |time: StateTime, cycle| time.observe_cycle([cycle; 2], 0, get_start);
        let time = (10..=30).fold(StateTime::new(100, 0.0), observe);
        assert!(
            time.backward_step.is_some()
                && time.observe_cycle([102; 2], 180, get_start).backward_step.is_none()
        );
    }
}
