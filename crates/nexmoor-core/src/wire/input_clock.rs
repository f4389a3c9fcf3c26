//! The log's time, by which a round computes the ages of its inputs.
//!
//! Invariant: the log's time never goes back while an earlier date is valid, so no age decreases.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::legacy_steps::LegacySteps;
use crate::Round;
use crate::table::EntryInput;
use crate::wire::{ExtendedOption, InputSnapshot, LogTime};

/// The age of an input whose date is unknown or void. It exceeds every `max_input_age`.
pub const UNKNOWN_AGE_S: u64 = u64::MAX;

/// The most steps that apply to unexpired inputs.
const MAX_STEP_COUNT: usize = 8;

/// A step of the mesh time that a quorum of a root has measured on its monotonic clocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockStep {
    /// The round that decides it. It moves no date that a later round has given.
    pub round: Round,
    /// It is negative if the clocks have gone back.
    pub length_s: i64,
    /// It moves no earlier date, since a forward step may correct an outage that precedes the measurement.
    pub min_date_s: u64,
}

/// What the rounds before `round` have shown of the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TimeHistory {
    round: Round,
    /// The highest time of a round since `reset`.
    time_s: u64,
    /// The largest difference between two times that signers accept at one instant. A replay needs the round's own value.
    tolerance_s: u64,
    /// The latest round whose time has gone back beyond `tolerance_s`, and that time.
    reset: Option<LogTime>,
}

impl TimeHistory {
    fn has_gone_back(&self, time_s: u64) -> bool {
        time_s.saturating_add(self.tolerance_s) < self.time_s
    }

    /// Returns the history once `round` has shown `time_s`.
    fn add_time(self, round: Round, time_s: u64) -> Self {
        match self.has_gone_back(time_s) {
            true => Self { time_s, reset: Some(LogTime { round, time_s }), ..self },
            false => Self { time_s: self.time_s.max(time_s), ..self },
        }
    }
}

/// The state from which the summaries of one round compute ages. It has its default without a `max_input_age`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedClock", into = "EncodedClock")]
pub struct InputClock {
    /// Kept after an upgrade, until every input that they apply to has expired.
    pub(super) legacy_steps: LegacySteps,
    /// `None` in the rounds of earlier releases.
    pub(super) history: Option<TimeHistory>,
    /// The decided steps, oldest first, each with the log's time at its round, which later steps have moved too.
    pub(super) steps: Vec<(ClockStep, u64)>,
}

type EncodedClock = (LegacySteps, ExtendedOption<TimeHistory, Vec<(ClockStep, u64)>>);

impl From<InputClock> for EncodedClock {
    fn from(clock: InputClock) -> Self {
        (clock.legacy_steps, ExtendedOption::new(clock.history, clock.steps))
    }
}

impl From<EncodedClock> for InputClock {
    fn from((legacy_steps, extended): EncodedClock) -> Self {
        let (history, steps) = extended.into_parts();
        Self { legacy_steps, history, steps }
    }
}

impl InputClock {
    /// Returns this clock, which is that of `snapshot`, after the times of that snapshot.
    pub(crate) fn add_snapshot(&self, snapshot: Option<&InputSnapshot>) -> Self {
        let (Some(snapshot), history) = (snapshot, self.history.unwrap_or_default()) else {
            return self.clone();
        };
        let times_s = || snapshot.list_read_times_s();
        // The earliest read bounds the time. After a step, the latest one leaves valid the dates from after that step.
        let time_s = times_s().filter(|time_s| history.has_gone_back(*time_s)).max().or(times_s().min());
        let history = history.add_time(snapshot.header.round, time_s.unwrap_or(0));
        let legacy_steps =
            if history.reset.is_none() { self.legacy_steps.clone() } else { Default::default() };
        Self { legacy_steps, history: Some(history), steps: self.steps.clone() }
    }

    /// Returns this clock after `step`. The log's time follows a forward one, so that its undoing voids the moved dates.
    pub(crate) fn add_step(mut self, step: ClockStep) -> Self {
        let history = self.history.get_or_insert_default();
        for time_s in self.steps.iter_mut().map(|(_, time_s)| time_s).chain([&mut history.time_s]) {
            *time_s = time_s.saturating_add_signed(step.length_s.max(0));
        }
        self.steps.push((step, history.time_s));
        self
    }

    /// Returns whether a round may decide a further step.
    pub(crate) fn admits_step(&self) -> bool {
        self.steps.len() < MAX_STEP_COUNT && self.legacy_steps.is_empty()
    }

    pub(crate) fn get_latest_step(&self) -> Option<ClockStep> {
        Some(self.steps.last()?.0)
    }

    /// Returns the clock of `round`, which follows the rounds that this clock has seen.
    pub(crate) fn start_round(mut self, round: Round, max_age_s: u64, tolerance_s: u64) -> Self {
        let history =
            self.history.insert(TimeHistory { round, tolerance_s, ..self.history.unwrap_or_default() });
        if history.time_s.saturating_sub(self.legacy_steps.compute_max_date_s()) > max_age_s {
            self.legacy_steps = LegacySteps::default();
        }
        let lifetime_s = max_age_s.saturating_add(2 * tolerance_s);
        self.steps.retain(|(_, time_s)| history.time_s.saturating_sub(*time_s) <= lifetime_s);
        self
    }

    /// Returns this clock with a time that every read is behind, so that the next round voids all earlier dates.
    pub(crate) fn force_reset(self) -> Self {
        Self { history: Some(TimeHistory { time_s: u64::MAX, ..self.history.unwrap_or_default() }), ..self }
    }

    /// Returns a clock by which no age is lower than by one of `clocks`, of which any may be outdated or false. They are
    /// from before `round`. Returns `None` if none has seen a round.
    pub(crate) fn merge_clocks<'a>(
        clocks: impl Iterator<Item = &'a Self> + Clone,
        round: Round,
    ) -> Option<Self> {
        let histories = clocks.clone().filter_map(|clock| clock.history);
        let time_s = histories.clone().map(|history| history.time_s).max()?;
        let resets = histories.filter_map(|history| history.reset).filter(|reset| reset.round < round);
        let reset = resets.min_by_key(|reset| (core::cmp::Reverse(reset.round), reset.time_s));
        let list_backward_steps = |clock: &Self| {
            let steps = clock.steps.iter().filter(|(step, _)| step.length_s < 0 && step.round < round);
            Vec::from_iter(steps.take(MAX_STEP_COUNT).map(|(step, _)| (*step, time_s)))
        };
        let steps = (clocks.clone().map(list_backward_steps))
            .min_by_key(|steps| steps.iter().map(|(step, _)| i128::from(step.length_s)).sum::<i128>())?;
        let history = Some(TimeHistory { time_s, reset, ..Default::default() });
        let clock = Self { history, steps, ..Self::default() };
        Some(if clocks.into_iter().all(|clock| clock.legacy_steps.is_empty()) {
            clock
        } else {
            clock.force_reset()
        })
    }

    /// Returns the highest time of a round since the latest reset, or 0.
    pub(crate) fn get_time_s(&self) -> u64 {
        self.history.map_or(0, |history| history.time_s)
    }

    pub(crate) fn get_tolerance_s(&self) -> u64 {
        self.history.map_or(0, |history| history.tolerance_s)
    }

    /// Returns the latest round whose time has gone back, and that time.
    pub(crate) fn get_reset(&self) -> Option<LogTime> {
        self.history?.reset
    }

    /// Returns whether a read at `time_s` voids the dates of all earlier rounds.
    pub(crate) fn has_gone_back(&self, time_s: u64) -> bool {
        self.history.is_some_and(|history| history.has_gone_back(time_s))
    }

    /// Returns the earliest round whose dates are valid at `time_s`.
    pub(crate) fn find_first_valid_round(&self, time_s: u64) -> Round {
        let reset = self.history.and_then(|history| history.add_time(history.round, time_s).reset);
        reset.map_or(Round(0), |reset| reset.round)
    }

    /// Returns the age of `input` in a summary from `read_s`, or [`UNKNOWN_AGE_S`].
    pub fn compute_age_s(&self, input: &EntryInput, read_s: u64) -> u64 {
        let shift_date = |time_s| self.legacy_steps.shift_date(input.round, input.submitted_s, time_s);
        let Some(history) = self.history else { return read_s.saturating_sub(shift_date(read_s)) };
        let TimeHistory { time_s, tolerance_s, reset, .. } = history.add_time(history.round, read_s);
        let date_s = self.steps.iter().fold(shift_date(time_s), |date_s, (step, _)| {
            let is_moved = input.round <= step.round && date_s >= step.min_date_s;
            if is_moved { date_s.saturating_add_signed(step.length_s) } else { date_s }
        });
        let is_later = |time_s: u64| date_s > time_s.saturating_add(tolerance_s);
        // A batch of the round that has gone back may have closed before the step.
        let is_void = reset.is_some_and(|reset| {
            input.round < reset.round || (input.round == reset.round && is_later(reset.time_s))
        });
        if date_s == 0 || is_later(time_s) || is_void { UNKNOWN_AGE_S } else { time_s.saturating_sub(date_s) }
    }
}

#[cfg(test)]
mod tests {
    use alloc::sync::Arc;

    use super::*;
    use crate::crypto::{decode_value, encode_value};
    use crate::wire::RoundHeader;

    const MAX_AGE_S: u64 = 600;
    const TOLERANCE_S: u64 = 10;

    /// Returns the clock of the round after rounds 1, 2, ..., which have read their regions at `times_s`.
    fn run_rounds(first: InputClock, times_s: &[&[u64]]) -> InputClock {
        let first = first.start_round(Round(1), MAX_AGE_S, TOLERANCE_S);
        (1..).map(Round).zip(times_s).fold(first, |clock, (round, times_s)| {
            let header = Arc::new(RoundHeader { round, ..RoundHeader::default() });
            let snapshot = InputSnapshot {
                header,
                read_offsets_s: times_s.to_vec(),
                surveys: Vec::new(),
                root_index: 0,
                speculation: Default::default(),
            };
            clock.add_snapshot(Some(&snapshot)).start_round(round.get_next(), MAX_AGE_S, TOLERANCE_S)
        })
    }

    fn create_input(round: u64, submitted_s: u64) -> EntryInput {
        EntryInput { id: Default::default(), round: Round(round), values: None, submitted_s }
    }

    /// Decodes one step from its round, `end_s`, `length_s` and `backward_step`.
    fn create_legacy_clock(step: (u64, u64, u64, Option<(u64, u64)>)) -> InputClock {
        InputClock {
            legacy_steps: decode_value(&encode_value(&Vec::from([step]))).unwrap(),
            ..InputClock::default()
        }
    }

    #[test]
    fn a_read_within_the_tolerance_lowers_no_age() {
        let clock = run_rounds(InputClock::default(), &[&[9000]]);
        let ages_s = [9100, 8990, 8989].map(|read_s| clock.compute_age_s(&create_input(1, 8500), read_s));
        assert_eq!(ages_s, [600, 500, UNKNOWN_AGE_S]);
    }

    #[test]
    fn short_backward_steps_add_up_to_a_reset() {
        let clock = run_rounds(InputClock::default(), &[&[9000], &[8994], &[8988]]);
        assert_eq!(clock.find_first_valid_round(9000), Round(3));
    }

    #[test]
    fn a_reset_voids_earlier_dates_after_the_time_has_passed_them() {
        let clock = run_rounds(InputClock::default(), &[&[9000, 9001], &[9050, 8700]]);
        let inputs =
            [create_input(1, 8690), create_input(2, 9040), create_input(2, 8690), create_input(3, 9040)];
        assert_eq!(
            inputs.map(|input| clock.compute_age_s(&input, 9100)),
            [UNKNOWN_AGE_S, UNKNOWN_AGE_S, 410, 60]
        );
    }

    #[test]
    fn merged_clocks_keep_the_latest_reset_of_an_earlier_round() {
        let clocks = [
            run_rounds(InputClock::default(), &[&[8000]]),
            run_rounds(InputClock::default(), &[&[8000], &[7900], &[8100]]),
            run_rounds(InputClock::default(), &[&[8000], &[8000], &[8000], &[8000], &[7000]]),
            InputClock::default(),
        ];
        let merged = InputClock::merge_clocks(clocks.iter(), Round(5)).unwrap();
        assert_eq!((merged.get_time_s(), merged.find_first_valid_round(8100)), (8100, Round(2)));
        assert_eq!(InputClock::merge_clocks(clocks[3..].iter(), Round(5)), None);
    }

    #[test]
    fn a_step_moves_only_the_dates_that_its_root_has_measured() {
        let step = ClockStep { round: Round(2), length_s: 7200, min_date_s: 8800 };
        let clock = run_rounds(InputClock::default(), &[&[9000]]).add_step(step);
        assert_eq!(decode_value(&encode_value(&clock)).as_ref(), Some(&clock));
        let inputs = [create_input(1, 8900), create_input(1, 8700), create_input(3, 8900)];
        assert_eq!(inputs.each_ref().map(|input| clock.compute_age_s(input, 16_250)), [150, 7550, 7350]);
        assert_eq!(
            clock.start_round(Round(3), MAX_AGE_S, TOLERANCE_S).compute_age_s(&inputs[0], 9050),
            UNKNOWN_AGE_S
        );
    }

    #[test]
    fn merged_clocks_keep_only_backward_steps() {
        let clocks = [-8, 100].map(|length_s| {
            let step = ClockStep { round: Round(2), length_s, min_date_s: 0 };
            run_rounds(InputClock::default(), &[&[9000]]).add_step(step)
        });
        let merged = InputClock::merge_clocks(clocks.iter(), Round(5)).unwrap();
        assert_eq!(merged.compute_age_s(&create_input(1, 9000), 9200), 208);
    }

    #[test]
    fn an_undated_or_future_input_has_no_age() {
        let clock = run_rounds(InputClock::default(), &[]);
        let ages_s = [0, 1, 110, 111].map(|date_s| clock.compute_age_s(&create_input(1, date_s), 100));
        assert_eq!(ages_s, [UNKNOWN_AGE_S, 99, 0, UNKNOWN_AGE_S]);
    }

    #[test]
    fn a_round_of_an_earlier_release_keeps_its_ages() {
        let forward = create_legacy_clock((1, 8200, 7200, None));
        let dates_and_times_s =
            [(900, 8250), (900, 1050), (8100, 8250), (5000, 8250), (9000, 8250), (0, 100)];
        let ages_s =
            dates_and_times_s.map(|(date_s, read_s)| forward.compute_age_s(&create_input(1, date_s), read_s));
        assert_eq!(ages_s, [150, 150, 150, 3250, 0, 100]);
        let backward = create_legacy_clock((2, 9000, 0, Some((1, 7200))));
        assert_eq!(
            [16_180, 8980].map(|date_s| backward.compute_age_s(&create_input(1, date_s), 9010)),
            [30, 30]
        );
    }

    #[test]
    fn an_upgrade_keeps_the_decided_steps_until_their_inputs_have_expired() {
        for (step, date_s, last_s) in
            [((0, 8200, 7200, None), 900, 8800), ((0, 8200, 0, Some((0, 500))), 8600, 9300)]
        {
            let run_until = |time_s| run_rounds(create_legacy_clock(step), &[&[time_s]]);
            assert_eq!(run_until(8250).compute_age_s(&create_input(0, date_s), 8300), 200);
            assert_eq!(
                [last_s, last_s + 1].map(|time_s| run_until(time_s).legacy_steps.is_empty()),
                [false, true]
            );
            assert!(run_until(last_s + 1).compute_age_s(&create_input(0, date_s), last_s + 1) > MAX_AGE_S);
        }
    }
}
