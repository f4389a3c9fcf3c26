//! Measures the age of this device's input on the monotonic clock, and dates it for later boots.
//!
//! Invariant: a stored date is a decided time plus monotonic time, so it is never later than the submission.

use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::time::{Duration, Uptime};
use crate::wire::{Input, InputAge, LogTime, RecordVersion, RoundHeader};

/// With a `max_input_age`: the times that a disk keeps for the next boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredDates {
    /// The latest time that the device knows to have passed.
    pub log_time: LogTime,
    /// The id and the date of the latest submission. Any other input has only [`Reading::submitted_s`](crate::wire::Reading).
    pub input: Option<(RecordVersion, LogTime)>,
    /// The system's clock at that submission, by which a later process measures the age until the system restarts.
    pub input_uptime: Option<Uptime>,
}

impl StoredDates {
    /// Records that the input with `id` was submitted at `date` or later, and at `uptime`.
    pub fn set_input_date(&mut self, id: RecordVersion, date: LogTime, uptime: Option<Uptime>) {
        (self.input, self.input_uptime) = (Some((id, date)), uptime);
        if date.round >= self.log_time.round {
            self.log_time = date;
        }
    }

    /// Returns the time of `input`, which an earlier process has stored.
    pub fn find_submission_time(&self, input: &Input) -> SubmissionTime {
        let date = self.find_input_date(input);
        SubmissionTime { instant: None, date, uptime: date.and(self.input_uptime) }
    }

    fn find_input_date(&self, input: &Input) -> Option<LogTime> {
        self.input.filter(|(id, _)| *id == input.id).map(|(_, date)| date)
    }
}

/// When an input was submitted.
#[derive(Clone, Copy, Default)]
pub(crate) struct SubmissionTime {
    /// `None` if an earlier process has taken the reading.
    pub instant: Option<Instant>,
    /// With a `max_input_age`: the date to store.
    pub date: Option<LogTime>,
    pub uptime: Option<Uptime>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct InputTimer {
    /// The latest decided time that this boot knows, and since when.
    log_time: (LogTime, Instant),
    /// The id and the time of the latest durable submission of this process.
    submission: Option<(RecordVersion, Instant)>,
    /// A reading of the system's clock, and its time.
    uptime: Option<(Uptime, Instant)>,
}

impl InputTimer {
    pub fn new(stored: &StoredDates, now: Instant) -> Self {
        Self { log_time: (stored.log_time, now), submission: None, uptime: None }
    }

    pub fn set_uptime(&mut self, uptime: Uptime, now: Instant) {
        self.uptime = Some((uptime, now));
    }

    pub fn get_uptime(&self, now: Instant) -> Option<Uptime> {
        self.uptime.map(|(uptime, since)| Uptime { elapsed: uptime.elapsed + (now - since), ..uptime })
    }

    /// Takes the time of a decided round, unless a later round is known.
    pub fn handle_header(&mut self, header: &RoundHeader, now: Instant) {
        if header.round > self.log_time.0.round {
            self.log_time = (LogTime { round: header.round, time_s: header.inputs_fixed_s }, now);
        }
    }

    /// Returns a time that has passed by `now`.
    pub fn get_log_time(&self, now: Instant) -> LogTime {
        let (time, since) = self.log_time;
        let elapsed_s = if time.time_s == 0 { 0 } else { (now - since).as_secs() };
        LogTime { time_s: time.time_s.saturating_add(elapsed_s), ..time }
    }

    pub fn handle_stored_input(&mut self, id: RecordVersion, time: SubmissionTime) {
        self.submission = time.instant.map(|instant| (id, instant));
    }

    fn measure_age(&self, input: &Input, stored: &StoredDates, now: Instant) -> Option<Duration> {
        if let Some((_, instant)) = self.submission.filter(|(id, _)| *id == input.id) {
            return Some(now - instant);
        }
        let (start, end) = (stored.find_input_date(input).and(stored.input_uptime)?, self.get_uptime(now)?);
        end.elapsed.checked_sub(start.elapsed).filter(|_| start.clock_id == end.clock_id)
    }

    /// Returns the age of `input` at `now`, when the mesh time is `mesh_time`. After a restart of the system it is an estimate.
    pub fn estimate_age(
        &self,
        input: &Input,
        stored: &StoredDates,
        (now, mesh_time): (Instant, Duration),
    ) -> Duration {
        self.measure_age(input, stored, now).unwrap_or_else(|| {
            let date_s = stored.find_input_date(input).map(|date| date.time_s).filter(|date_s| *date_s > 0);
            mesh_time.saturating_sub(Duration::from_secs(date_s.unwrap_or(input.reading.submitted_s)))
        })
    }

    /// Returns [`Record::input_age`](crate::wire::Record::input_age) for a signature at `now`.
    pub fn describe_age(
        &self,
        input: &Input,
        stored: &StoredDates,
        (now, mesh_time): (Instant, Duration),
        is_time_checked: bool,
    ) -> Option<InputAge> {
        let Some(age) = self.measure_age(input, stored, now) else {
            return stored.find_input_date(input).map(InputAge::Stored);
        };
        let step_s = mesh_time.saturating_sub(age).as_secs().wrapping_sub(input.reading.submitted_s) as i64;
        Some(InputAge::Measured { age_s: age.as_secs(), step_s, is_time_checked })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Round;
    use crate::wire::Reading;

    fn create_instant(time_s: u64) -> Instant {
        Instant(0) + Duration::from_secs(time_s)
    }

    fn create_header(round: u64, inputs_fixed_s: u64) -> RoundHeader {
        RoundHeader { round: Round(round), inputs_fixed_s, ..RoundHeader::default() }
    }

    #[test]
    fn a_date_is_the_latest_decided_time_plus_the_uptime_of_all_boots_since() {
        let (mut stored, id) = (StoredDates::default(), RecordVersion::default());
        let mut timer = InputTimer::new(&stored, create_instant(0));
        assert_eq!(timer.get_log_time(create_instant(50)), LogTime::default());
        timer.handle_header(&create_header(7, 9000), create_instant(60));
        timer.handle_header(&create_header(6, 9900), create_instant(70));
        stored.set_input_date(id, timer.get_log_time(create_instant(100)), None);
        let rebooted = InputTimer::new(&stored, create_instant(2));
        assert_eq!(rebooted.get_log_time(create_instant(7)), LogTime { round: Round(7), time_s: 9045 });
    }

    #[test]
    fn a_later_process_measures_an_age_only_on_the_same_system_clock() {
        let input = Input { id: RecordVersion::default(), reading: Reading::new(None, 100) };
        let create_uptime = |id, time_s| Uptime { clock_id: [id; 8], elapsed: Duration::from_secs(time_s) };
        let (mut stored, mut timer) = (StoredDates::default(), InputTimer::default());
        stored.set_input_date(input.id, LogTime::default(), Some(create_uptime(1, 400)));
        for (id, time_s, expected_s) in [(1, 500, Some(107)), (2, 500, None), (1, 300, None)] {
            timer.set_uptime(create_uptime(id, time_s), create_instant(3));
            let age = timer.measure_age(&input, &stored, create_instant(10));
            assert_eq!(age, expected_s.map(Duration::from_secs));
        }
    }

    #[test]
    fn only_the_process_of_the_submission_measures_an_age() {
        let input = Input { id: RecordVersion::default(), reading: Reading::new(None, 100) };
        let (mut stored, date) = (StoredDates::default(), LogTime { round: Round(7), time_s: 8000 });
        let mut timer = InputTimer::default();
        let describe_age = |timer: &InputTimer, stored: &StoredDates| {
            timer.describe_age(&input, stored, (create_instant(50), Duration::from_secs(9000)), true)
        };
        assert_eq!(describe_age(&timer, &stored), None);
        stored.set_input_date(input.id, date, None);
        assert_eq!(describe_age(&timer, &stored), Some(InputAge::Stored(date)));
        timer.handle_stored_input(
            input.id,
            SubmissionTime { instant: Some(create_instant(20)), ..SubmissionTime::default() },
        );
        let measured = InputAge::Measured { age_s: 30, step_s: 8870, is_time_checked: true };
        assert_eq!(describe_age(&timer, &stored), Some(measured));
    }
}
