//! Converts between Unix time and cycle numbers.
//!
//! Consecutive cycles have consecutive numbers, also across a change of `period`, and no cycle is shorter than its
//! period. See `journal/decisions/cycle-numbers.md`.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Policy;
use crate::time::Duration;

/// Cycles of one length. The last of them lasts until the next segment starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleSegment {
    /// The first manifest version that has this segment, or 0 for a mesh's first segment.
    pub manifest_version: u32,
    /// The number of the first cycle.
    pub first_cycle: u64,
    /// The Unix time at which that cycle starts.
    pub start_time: Duration,
    /// The cycle length.
    pub period: Duration,
    /// The time from the start of a cycle to its scheduled round.
    pub input_window: Duration,
}

fn convert_micros(micros: u128) -> Duration {
    Duration::from_micros(micros.try_into().unwrap_or(u64::MAX))
}

impl ScheduleSegment {
    fn get_cycle_start(&self, cycle: u64) -> Duration {
        let offset_us = self.period.as_micros().saturating_mul(cycle.saturating_sub(self.first_cycle).into());
        convert_micros(offset_us.saturating_add(self.start_time.as_micros()))
    }

    /// Returns the time from a multiple of `period` to the start of a cycle.
    fn get_offset(&self) -> Duration {
        convert_micros(self.start_time.as_micros() % self.period.as_micros())
    }
}

impl Policy {
    /// Returns the segment of a mesh that has always had this `period` and `schedule_offset`.
    fn build_initial_segment(&self) -> ScheduleSegment {
        let Self { period, input_window, .. } = *self;
        let start_time = convert_micros(self.schedule_offset.as_micros() % period.as_micros());
        ScheduleSegment { manifest_version: 0, first_cycle: 0, start_time, period, input_window }
    }

    /// Returns the last segment that `has_started`, or else the first, and its successor.
    fn find_segment(
        &self,
        has_started: impl Fn(&ScheduleSegment) -> bool,
    ) -> (ScheduleSegment, Option<&ScheduleSegment>) {
        let index = self.segments.partition_point(has_started).saturating_sub(1);
        let segment = self.segments.get(index).copied().unwrap_or_else(|| self.build_initial_segment());
        (segment, self.segments.get(index + 1))
    }

    /// Returns the segment that holds `cycle`.
    pub fn get_segment(&self, cycle: u64) -> ScheduleSegment {
        self.find_segment(|segment| segment.first_cycle <= cycle).0
    }

    /// Returns every segment, in order. There is at least one.
    pub fn list_segments(&self) -> Vec<ScheduleSegment> {
        if self.segments.is_empty() { [self.build_initial_segment()].into() } else { self.segments.clone() }
    }

    /// Returns the number of the cycle that holds `unix_time`, and the time since its start.
    pub fn locate_cycle(&self, unix_time: Duration) -> (u64, Duration) {
        let (segment, next) = self.find_segment(|segment| segment.start_time <= unix_time);
        let count = unix_time.saturating_sub(segment.start_time).as_micros() / segment.period.as_micros();
        let last_cycle = next.map_or(u64::MAX, |next| next.first_cycle - 1);
        let cycle = segment.first_cycle.saturating_add(count as u64).min(last_cycle);
        (cycle, convert_micros(unix_time.saturating_sub(segment.get_cycle_start(cycle)).as_micros()))
    }

    /// Returns the Unix time at which `cycle` starts.
    pub fn get_cycle_start(&self, cycle: u64) -> Duration {
        self.get_segment(cycle).get_cycle_start(cycle)
    }

    /// Returns the Unix time at which the input window of `cycle` ends.
    pub fn get_window_end(&self, cycle: u64) -> Duration {
        self.get_cycle_start(cycle).saturating_add(self.get_segment(cycle).input_window)
    }

    /// Returns the length of the input window of `cycle`, and that of the whole cycle.
    pub fn get_cycle_lengths(&self, cycle: u64) -> (Duration, Duration) {
        let end = self.get_cycle_start(cycle.saturating_add(1));
        (self.get_segment(cycle).input_window, end.saturating_sub(self.get_cycle_start(cycle)))
    }

    /// Returns whether the cycle at `unix_time` has the same number, start and period under `other`.
    pub fn has_same_cycle(&self, other: &Self, unix_time: Duration) -> bool {
        let [own, other] = [self, other].map(|policy| {
            let (cycle, elapsed) = policy.locate_cycle(unix_time);
            (cycle, elapsed, policy.get_segment(cycle).period)
        });
        own == other
    }

    /// Returns whether the cycles of `running` go on until the last segment starts, at the next boundary of its period.
    pub fn is_continuation_of(&self, running: &Self) -> bool {
        let last = self.get_segment(u64::MAX);
        self.has_same_cycle(running, self.get_cycle_start(last.first_cycle.saturating_sub(1)))
            && last.start_time.saturating_sub(running.get_cycle_start(last.first_cycle)) < last.period
    }

    /// Returns whether the latest change of schedule is that of `earlier`, or follows its `manifest_version`.
    pub(super) fn follows_schedule(&self, earlier: &Self, manifest_version: u32) -> bool {
        let [own, other] = [self, earlier].map(|policy| {
            policy.segments.last().map(|last| ScheduleSegment { input_window: Duration::ZERO, ..*last })
        });
        own == other || own.is_some_and(|last| last.manifest_version > manifest_version)
    }

    /// Returns the schedule of the earlier `manifest_version`, or `None` if the mesh has had only one.
    pub(crate) fn to_earlier_schedule(&self, manifest_version: u32) -> Option<Self> {
        let segments = self.segments.iter().filter(|segment| segment.manifest_version <= manifest_version);
        (!self.segments.is_empty()).then(|| Self { segments: segments.copied().collect(), ..self.clone() })
    }

    /// Continues the cycle numbers of `previous` under `manifest_version`. If `period` or `schedule_offset` differ,
    /// or with `forces_segment`, they apply after the cycle that holds `unix_time`. That cycle is extended to their
    /// next boundary.
    pub fn continue_schedule(
        &mut self,
        previous: &Self,
        manifest_version: u32,
        unix_time: Duration,
        forces_segment: bool,
    ) {
        let (initial, last) = (self.build_initial_segment(), previous.get_segment(u64::MAX));
        if !forces_segment && (last.period, last.get_offset()) == (initial.period, initial.get_offset()) {
            self.segments = previous.segments.clone();
            self.segments.iter_mut().rev().take(1).for_each(|last| last.input_window = initial.input_window);
            return;
        }
        let last_cycle = previous.locate_cycle(unix_time).0;
        let first_cycle = last_cycle + 1;
        // An extension to the boundary of a schedule that this one replaces has no purpose.
        let regular_end = previous.get_segment(last_cycle).get_cycle_start(first_cycle);
        let elapsed =
            regular_end.max(unix_time + Duration::from_micros(1)).saturating_sub(initial.start_time);
        let start_time =
            initial.get_cycle_start(elapsed.as_micros().div_ceil(initial.period.as_micros()) as u64);
        self.segments = previous.list_segments();
        self.segments.retain(|segment| segment.first_cycle < first_cycle);
        self.segments.push(ScheduleSegment { manifest_version, first_cycle, start_time, ..initial });
    }

    /// Continues the cycle numbers of `running`, which a stolen key may have chosen, under `manifest_version`. Its cycles
    /// go on until `change_time` unless they are longer than `period`, which could stop the binding rounds for any time.
    /// Then only their numbers are skipped. Numbers that no period of 1 s can have reached are ignored.
    pub fn take_over_schedule(
        &mut self,
        running: &Self,
        manifest_version: u32,
        [unix_time, change_time]: [Duration; 2],
    ) {
        let last_cycle = running.locate_cycle(change_time).0;
        if last_cycle > change_time.as_secs()
            || [unix_time, change_time].iter().all(|time| self.has_same_cycle(running, *time))
        {
            return;
        }
        if running.get_cycle_lengths(last_cycle).1 <= self.period {
            self.continue_schedule(running, manifest_version, change_time, true);
        } else if let (cycle, elapsed) = self.locate_cycle(unix_time)
            && cycle <= last_cycle
        {
            let start_time = unix_time - elapsed;
            let first = ScheduleSegment { first_cycle: last_cycle, start_time, ..self.get_segment(cycle) };
            let previous =
                Self { segments: [ScheduleSegment { manifest_version: 0, ..first }].into(), ..self.clone() };
            self.continue_schedule(&previous, manifest_version, unix_time, true);
        }
    }

    /// Returns whether the segments follow each other and end in this policy's schedule. `period` must be valid.
    pub(super) fn has_valid_segments(&self) -> bool {
        let is_valid = |segment: &ScheduleSegment| {
            segment.period >= Duration::from_secs(1) && segment.input_window < segment.period
        };
        let is_followed_by = |earlier: &ScheduleSegment, later: &ScheduleSegment| {
            earlier.first_cycle < later.first_cycle
                && earlier.get_cycle_start(later.first_cycle) <= later.start_time
        };
        let describe =
            |segment: ScheduleSegment| (segment.period, segment.input_window, segment.get_offset());
        self.segments.iter().all(is_valid)
            && self.segments.is_sorted_by(is_followed_by)
            && describe(self.get_segment(u64::MAX)) == describe(self.build_initial_segment())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_007;

    fn create_policy(period_s: u64, offset_s: u64) -> Policy {
        let [period, schedule_offset, input_window] =
            [period_s, offset_s, period_s / 4].map(Duration::from_secs);
        Policy { period, schedule_offset, input_window, ..Policy::default() }
    }

    fn change_schedule(previous: &Policy, mut policy: Policy, version: u32, time_s: u64) -> Policy {
        policy.continue_schedule(previous, version, Duration::from_secs(time_s), false);
        assert!(policy.has_valid_segments(), "{policy:?}");
        policy
    }

    #[test]
    fn an_unchanged_schedule_counts_periods_since_the_epoch() {
        let policy = change_schedule(&create_policy(300, 20), create_policy(300, 320), 2, NOW_S);
        assert_eq!(policy.segments, []);
        assert_eq!(policy.locate_cycle(Duration::from_secs(NOW_S)), (5_999_999, Duration::from_secs(287)));
        assert_eq!(policy.get_window_end(6_000_000), Duration::from_secs(1_800_000_095));
    }

    #[test]
    fn cycles_increase_by_one_and_are_never_shortened_across_any_two_changes() {
        let schedules = [(300, 0), (300, 17), (20, 0), (7, 3), (900, 450)];
        let pairs = schedules.iter().flat_map(|first| schedules.map(|second| (*first, second)));
        for (first, second) in pairs {
            for second_time_s in [NOW_S - 400, NOW_S + 1, NOW_S + 1000] {
                let original = create_policy(300, 0);
                let middle = change_schedule(&original, create_policy(first.0, first.1), 2, NOW_S);
                let last = change_schedule(&middle, create_policy(second.0, second.1), 3, second_time_s);
                let mut previous_cycle = original.locate_cycle(Duration::from_secs(NOW_S - 1000)).0;
                for time in (NOW_S - 1000..NOW_S + 4000).map(Duration::from_secs) {
                    let (cycle, elapsed) = last.locate_cycle(time);
                    assert_eq!(cycle, previous_cycle + u64::from(elapsed.is_zero()));
                    assert_eq!(last.get_cycle_start(cycle) + elapsed, time);
                    assert!(last.get_cycle_lengths(cycle).1 >= last.get_segment(cycle).period);
                    assert!(time.as_secs() > second_time_s || last.has_same_cycle(&middle, time));
                    previous_cycle = cycle;
                }
                assert_eq!(last.get_cycle_start(previous_cycle).as_secs() % second.0, second.1);
            }
        }
    }

    #[test]
    fn a_corrected_period_does_not_wait_for_the_boundary_of_the_mistyped_one() {
        let mistyped = change_schedule(&create_policy(30, 0), create_policy(30 * 3600, 0), 2, NOW_S);
        for time_s in [NOW_S + 1, NOW_S + 1013] {
            let corrected = change_schedule(&mistyped, create_policy(30, 0), 3, time_s);
            let start_s = corrected.get_segment(u64::MAX).start_time.as_secs();
            assert!((time_s + 1..=time_s + 30).contains(&start_s), "{corrected:?}");
        }
    }

    #[test]
    fn a_takeover_repeats_no_number_and_waits_for_no_long_cycle() {
        let own = create_policy(300, 0);
        let short = change_schedule(&own, create_policy(4, 0), 2, NOW_S - 9000);
        let long = change_schedule(&own, create_policy(86_400, 0), 2, NOW_S - 9000);
        let short_then_long = change_schedule(&short, create_policy(86_400, 0), 3, NOW_S - 1000);
        for (running, is_continued) in
            [(&own, true), (&short, true), (&long, false), (&short_then_long, false)]
        {
            let (mut policy, times) = (own.clone(), [NOW_S, NOW_S + 300].map(Duration::from_secs));
            policy.take_over_schedule(running, 100_001, times);
            assert!(policy.has_valid_segments(), "{policy:?}");
            assert_eq!(times.iter().all(|time| policy.has_same_cycle(running, *time)), is_continued);
            assert!(times.iter().all(|time| policy.locate_cycle(*time).0 >= running.locate_cycle(*time).0));
            let cycle = policy.locate_cycle(Duration::from_secs(NOW_S + 900)).0;
            assert_eq!(policy.get_cycle_lengths(cycle).1, own.period);
        }
    }

    #[test]
    fn a_takeover_ignores_numbers_that_would_soon_overflow() {
        let mut running = change_schedule(&create_policy(300, 0), create_policy(4, 0), 2, NOW_S - 9000);
        running.segments.remove(0);
        running.segments[0].first_cycle = u64::MAX - 5000;
        let mut policy = create_policy(300, 0);
        policy.take_over_schedule(&running, 100_001, [NOW_S, NOW_S + 300].map(Duration::from_secs));
        assert_eq!(policy.segments, []);
    }

    #[test]
    fn segments_that_overlap_or_contradict_the_policy_are_invalid() {
        let policy = change_schedule(&create_policy(300, 0), create_policy(20, 0), 2, NOW_S);
        let edits: [fn(&mut Policy); 4] = [
            |policy| policy.period *= 2,
            |policy| policy.segments[0].period = Duration::ZERO,
            |policy| policy.segments[1].first_cycle = 0,
            |policy| policy.segments[1].first_cycle += 1,
        ];
        for edit in edits {
            let mut edited = policy.clone();
            edit(&mut edited);
            assert!(!edited.has_valid_segments(), "{edited:?}");
        }
    }
}
