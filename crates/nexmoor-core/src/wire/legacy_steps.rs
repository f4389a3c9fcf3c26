//! The clock steps that earlier releases have decided. No round adds one.
//!
//! Invariant: the age of an input is the one that those releases computed, so their rounds replay to the same results.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Round;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Step {
    /// The Unix second at which it was proposed.
    end_s: u64,
    /// The seconds that the clocks have skipped, or 0 if this is `backward_step` itself.
    length_s: u64,
    /// The backward step that it corrects: the last round before that step, and its seconds.
    backward_step: Option<(Round, u64)>,
}

impl Step {
    /// Returns the seconds by which the clocks have gone back, if this is a backward step.
    fn find_backward_s(&self) -> Option<u64> {
        self.backward_step.filter(|_| self.length_s == 0).map(|(_, length_s)| length_s)
    }

    /// Returns `date_s`, which entered a table in `input_round`, by the clocks after this step of `round`.
    fn shift_date(&self, round: Round, (input_round, date_s): (Round, u64)) -> u64 {
        if let Some(backward_s) = self.find_backward_s() {
            let is_shifted = input_round.get_next() >= round && date_s <= self.end_s;
            return if is_shifted { date_s } else { date_s.saturating_sub(backward_s) };
        }
        let corrected = self.backward_step.filter(|(last_round, _)| input_round <= *last_round);
        let length_s = self.length_s.saturating_sub(corrected.map_or(0, |(_, length_s)| length_s));
        date_s.checked_add(length_s).filter(|shifted_s| *shifted_s <= self.end_s).unwrap_or(date_s)
    }
}

/// Each step with the round that has decided it, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LegacySteps(Vec<(Round, Step)>);

impl LegacySteps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `time_s` shows that the clocks have undone `step` of `round`, and no later round says by how much.
    fn is_undone(&self, (round, step): &(Round, Step), time_s: u64) -> bool {
        step.find_backward_s().is_none()
            && time_s < step.end_s.saturating_sub(step.length_s / 2)
            && self
                .0
                .iter()
                .all(|(later_round, later)| later_round <= round || later.find_backward_s().is_none())
    }

    /// Returns `date_s`, which entered a table in `input_round`, by the clocks that show `time_s`.
    pub fn shift_date(&self, input_round: Round, date_s: u64, time_s: u64) -> u64 {
        let steps = self.0.iter().filter(|entry| entry.0 >= input_round && !self.is_undone(entry, time_s));
        steps.fold(date_s, |date_s, (round, step)| step.shift_date(*round, (input_round, date_s)))
    }

    /// Returns a Unix second that no date from before a step exceeds, with or without the steps.
    pub fn compute_max_date_s(&self) -> u64 {
        let end_s = self.0.iter().map(|(_, step)| step.end_s).max().unwrap_or(0);
        self.0.iter().filter_map(|(_, step)| step.find_backward_s()).fold(end_s, u64::saturating_add)
    }
}
