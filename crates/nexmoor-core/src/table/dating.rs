//! Dates an input when it enters a table, and again if its device's measurement shows that the clocks have stepped.
//!
//! Invariant: where the evidence allows several dates, the input gets the earliest, so its age is an upper bound.

use crate::Round;
use crate::table::EntryInput;
use crate::wire::{InputAge, LogTime, Record};

/// With a `max_input_age`: the time of a batch, and the limits that its signers share.
#[derive(Clone, Copy, Debug)]
pub struct BatchClock {
    /// The Unix second at which the batch closed.
    pub time_s: u64,
    /// The largest difference between two clocks that count as equal.
    pub tolerance_s: u64,
    /// The longest usual time from the signature of a record to its batch.
    pub max_delay_s: u64,
    /// The earliest round whose times are not void.
    pub first_valid_round: Round,
}

impl BatchClock {
    fn is_later(&self, date_s: u64, limit_s: u64) -> bool {
        date_s > limit_s.saturating_add(self.tolerance_s)
    }

    /// Returns whether a record that states the signing time `signed_s` is recent, and by a clock that agrees with the batch's.
    fn is_timely(&self, signed_s: u64) -> bool {
        !self.is_later(signed_s, self.time_s) && signed_s.saturating_add(self.max_delay_s) >= self.time_s
    }

    /// Returns false if nobody can tell whether `record` has waited, or its device's clock is wrong.
    pub(crate) fn can_date_record(&self, record: &Record) -> bool {
        !matches!(record.input_age, Some(InputAge::Measured { is_time_checked: false, .. }))
            || record.find_signing_time_s().is_none_or(|signed_s| self.is_timely(signed_s))
    }

    /// Returns the date of an input that its device's mesh time has dated `submitted_s`, or 0 if it is unknown.
    pub(super) fn compute_date_s(&self, submitted_s: u64, age: Option<InputAge>) -> u64 {
        match age.unwrap_or(InputAge::Stored(LogTime { round: Round(0), time_s: submitted_s })) {
            // The record has waited for an unknown time, which only the device's own date reveals.
            InputAge::Measured { age_s, step_s, .. } => {
                let (stated_s, latest_s) =
                    (submitted_s.saturating_add_signed(step_s), self.time_s.saturating_sub(age_s));
                match self.is_later(stated_s, latest_s) {
                    true => latest_s.saturating_sub(self.max_delay_s),
                    false => stated_s.min(latest_s),
                }
            }
            InputAge::Stored(LogTime { round, time_s }) => {
                let is_void = round < self.first_valid_round || self.is_later(time_s, self.time_s);
                if is_void { 0 } else { time_s.min(self.time_s) }
            }
        }
    }

    /// Dates `held` anew in `round` if its date may be void, or differs from the one that a timely `record` of it states.
    /// Without a step of the clocks, every record states the same date, so nothing changes.
    pub(super) fn correct_date(&self, held: &mut EntryInput, round: Round, record: &Record) {
        let input = record
            .input
            .as_ref()
            .filter(|_| record.find_signing_time_s().is_some_and(|time_s| self.is_timely(time_s)));
        let Some(input) = input else { return };
        let date_s = self.compute_date_s(input.reading.submitted_s, record.input_age);
        if held.round <= self.first_valid_round || date_s.abs_diff(held.submitted_s) > self.tolerance_s {
            (held.round, held.submitted_s) = (round, date_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Input, Reading};

    const CLOCK: BatchClock =
        BatchClock { time_s: 9000, tolerance_s: 10, max_delay_s: 30, first_valid_round: Round(5) };

    #[test]
    fn a_measured_age_gets_the_earliest_date_that_the_clocks_allow() {
        for (case, submitted_s, step_s, is_time_checked, expected_s) in [
            ("a correct clock", 8895, 0, false, 8895),
            ("a corrected clock", 95, 8800, true, 8895),
            ("a clock that is slightly ahead", 8905, 0, true, 8900),
            ("a clock that is far ahead", 16_000, 0, true, 8870),
            ("a delayed record with an unchecked clock", 5000, 0, false, 5000),
            ("a delayed record", 5000, 0, true, 5000),
        ] {
            let age = InputAge::Measured { age_s: 100, step_s, is_time_checked };
            assert_eq!(CLOCK.compute_date_s(submitted_s, Some(age)), expected_s, "{case}");
        }
    }

    #[test]
    fn a_record_with_an_unchecked_clock_is_datable_only_if_it_is_timely() {
        let can_date = |(submitted_s, is_time_checked)| {
            CLOCK.can_date_record(&Record {
                input: Some(Input { id: Default::default(), reading: Reading::new(None, submitted_s) }),
                input_age: Some(InputAge::Measured { age_s: 100, step_s: 0, is_time_checked }),
                ..Record::default()
            })
        };
        let cases = [(95, false), (8869, false), (8870, false), (8910, false), (8911, false), (95, true)];
        assert_eq!(cases.map(can_date), [false, false, true, true, false, true]);
    }

    #[test]
    fn a_stored_date_is_kept_unless_the_time_has_gone_back_since() {
        let compute_date_s = |(round, time_s)| {
            CLOCK.compute_date_s(8999, Some(InputAge::Stored(LogTime { round: Round(round), time_s })))
        };
        assert_eq!([(5, 8000), (5, 9010), (5, 9011), (4, 8000)].map(compute_date_s), [8000, 9000, 0, 0]);
    }

    #[test]
    fn an_input_without_a_stored_date_keeps_its_own_until_the_first_reset() {
        let clocks = [BatchClock { first_valid_round: Round(0), ..CLOCK }, CLOCK];
        assert_eq!(clocks.map(|clock| clock.compute_date_s(8000, None)), [8000, 0]);
    }
}
