//! The steps of the mesh's clocks that the log has decided. They count toward no age.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Round;
use crate::table::EntryInput;

/// Bounds the bytes of a proposal. A further step within one `max_input_age` counts as elapsed time.
const MAX_STEP_COUNT: usize = 16;

/// A step of `length_s` seconds, which the clocks had taken by the Unix second `end_s`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockStep {
    /// The Unix second at which it was proposed.
    pub end_s: u64,
    /// The seconds that the clocks have skipped, or 0 if this is `backward_step` itself.
    pub length_s: u64,
    /// The backward step that it corrects: the last round before that step, and its seconds. The inputs up to that round
    /// have aged by those seconds.
    pub backward_step: Option<(Round, u64)>,
}

impl ClockStep {
    /// Returns the seconds by which the clocks have gone back, if this is a backward step.
    pub(crate) fn find_backward_s(&self) -> Option<u64> {
        self.backward_step.filter(|_| self.length_s == 0).map(|(_, length_s)| length_s)
    }

    /// Returns whether a clock that shows `time_s` has taken this step.
    fn is_taken(&self, time_s: u64) -> bool {
        time_s >= self.end_s.saturating_sub(self.length_s / 2)
    }

    /// Returns this step without the seconds that only correct a backward step after `round`.
    fn subtract_correction(&self, round: Round) -> Self {
        let corrected = self.backward_step.filter(|(last_round, _)| round <= *last_round);
        Self {
            length_s: self.length_s.saturating_sub(corrected.map_or(0, |(_, length_s)| length_s)),
            ..*self
        }
    }

    /// Returns `date_s` by the clocks after this step.
    pub(crate) fn shift_date(&self, date_s: u64) -> u64 {
        date_s.checked_add(self.length_s).filter(|shifted_s| *shifted_s <= self.end_s).unwrap_or(date_s)
    }
}

/// Each step with the round that has decided it, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockSteps(Vec<(Round, ClockStep)>);

impl ClockSteps {
    /// Returns the latest step.
    pub(crate) fn get_latest(&self) -> Option<ClockStep> {
        self.0.last().map(|(_, step)| *step)
    }

    /// Returns the seconds that have elapsed from the Unix second `date_s` to `time_s`.
    pub(crate) fn compute_age_s(&self, date_s: u64, time_s: u64) -> u64 {
        time_s
            .saturating_sub(self.list_taken(time_s).fold(date_s, |date_s, (_, step)| step.shift_date(date_s)))
    }

    /// Returns the age of `input` at `time_s`. Its date already includes the steps of earlier rounds.
    pub(crate) fn compute_input_age_s(&self, input: &EntryInput, time_s: u64) -> u64 {
        self.compute_age_since_round(input.round, input.submitted_s, time_s)
    }

    /// Returns the seconds that the clocks have skipped since they showed `time_s`, which was in `round` or later.
    pub(crate) fn compute_skipped_s(&self, round: Round, time_s: u64) -> u64 {
        let steps = self.0.iter().map(|(_, step)| step.subtract_correction(round));
        steps.fold(time_s, |time_s, step| step.shift_date(time_s)) - time_s
    }

    /// Returns the backward steps that the rounds after `round` have decided.
    pub(crate) fn list_backward_steps(&self, round: Round) -> impl Iterator<Item = &ClockStep> {
        let later = self.0.iter().filter(move |(later_round, _)| *later_round > round);
        later.map(|(_, step)| step).filter(|step| step.find_backward_s().is_some())
    }

    /// Returns whether `time_s` shows that the clocks have undone `step` of `round`, and no later round says by how much.
    fn is_undone(&self, (round, step): &(Round, ClockStep), time_s: u64) -> bool {
        step.find_backward_s().is_none()
            && !step.is_taken(time_s)
            && self.list_backward_steps(*round).next().is_none()
    }

    fn compute_age_since_round(&self, first_round: Round, date_s: u64, time_s: u64) -> u64 {
        let steps = self.0.iter().filter(|entry| entry.0 >= first_round && !self.is_undone(entry, time_s));
        let shift_date = |date_s: u64, (round, step): &(Round, ClockStep)| match step.find_backward_s() {
            // A device may have taken the step during the previous round, and have dated its input again in time for it.
            Some(_) if first_round.get_next() >= *round && date_s <= step.end_s => date_s,
            Some(backward_s) => date_s.saturating_sub(backward_s),
            None => step.subtract_correction(first_round).shift_date(date_s),
        };
        time_s.saturating_sub(steps.fold(date_s, shift_date))
    }

    fn list_taken(&self, time_s: u64) -> impl Iterator<Item = &(Round, ClockStep)> {
        self.0.iter().filter(move |(round, step)| {
            step.is_taken(time_s) && self.list_backward_steps(*round).all(|later| step.is_taken(later.end_s))
        })
    }

    /// Returns the steps that the clocks have not undone by `time_s`.
    pub(crate) fn select_taken(&self, time_s: u64) -> Self {
        Self(self.list_taken(time_s).copied().collect())
    }

    /// Returns the seconds of the steps that the clocks have undone by `time_s`, without a decided backward step.
    pub(crate) fn compute_undone_s(&self, time_s: u64) -> u64 {
        self.0.iter().filter(|entry| self.is_undone(entry, time_s)).map(|(_, step)| step.length_s).sum()
    }

    /// Returns the sum of the steps that the rounds after `round` have decided, in seconds and negative if backward.
    pub(crate) fn sum_steps_s(&self, round: Round) -> i64 {
        self.0.iter().filter(|(later_round, _)| *later_round > round).fold(0, |sum_s: i64, (_, step)| {
            sum_s
                .saturating_add_unsigned(step.length_s)
                .saturating_sub_unsigned(step.find_backward_s().unwrap_or(0))
        })
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= MAX_STEP_COUNT
    }

    /// Appends `step`, which `round` decides.
    pub fn add_step(&mut self, round: Round, step: ClockStep) {
        self.0.push((round, step));
    }

    /// Drops the steps that the clocks have undone by the latest of `times_s`, and those whose earlier dates are all over
    /// `max_age_s` before the earliest without them. Neither decides whether an age at those times exceeds `max_age_s`.
    pub(crate) fn drop_steps(&mut self, times_s: &[u64], max_age_s: u64) {
        let all = self.clone();
        self.0.retain(|entry @ (round, step)| {
            times_s.iter().any(|time_s| {
                let age_s = match (step.find_backward_s(), all.list_backward_steps(*round).next()) {
                    (None, Some(_)) => all.compute_age_since_round(round.get_next(), step.end_s, *time_s),
                    (backward_s, _) => {
                        all.compute_age_s(step.end_s.saturating_add(backward_s.unwrap_or(0)), *time_s)
                    }
                };
                !all.is_undone(entry, *time_s) && age_s <= max_age_s
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backward_step_moves_no_date_that_may_follow_it() {
        let mut steps = ClockSteps::default();
        steps.add_step(
            Round(2),
            ClockStep { end_s: 9000, length_s: 0, backward_step: Some((Round(1), 7200)) },
        );
        assert_eq!(
            [16_180, 8980].map(|date_s| steps.compute_age_since_round(Round(1), date_s, 9010)),
            [30, 30]
        );
    }

    #[test]
    fn a_step_counts_toward_no_age_and_is_dropped_once_undone_or_old() {
        let mut steps = ClockSteps::default();
        steps.add_step(Round(1), ClockStep { end_s: 8200, length_s: 7200, backward_step: None });
        let dates_and_times = [(900, 8250), (900, 1050), (8100, 8250), (5000, 8250)];
        assert_eq!(
            dates_and_times.map(|(date_s, time_s)| steps.compute_age_s(date_s, time_s)),
            [150, 150, 150, 3250]
        );
        let is_kept = |time_s| {
            let mut steps = steps.clone();
            steps.drop_steps(&[time_s], 600);
            steps.get_latest().is_some()
        };
        assert_eq!([1050, 8800, 8801].map(is_kept), [false, true, false]);
    }
}
