//! Decides when the records that a collecting leader holds close a batch, apart from the batches of a poll.
//!
//! While readings arrive as a steady **stream**, a batch is outdated before a round can count it, and batches for all of them would
//! overload the storing sites. The leader then holds the records until the stream pauses.

use alloc::collections::VecDeque;

use crate::time::Duration;
use crate::{Instant, NodeId};

/// The arrivals from which a stream's mean gap is computed.
const SAMPLE_COUNT: usize = 16;
/// A stream has ended after this many mean gaps. Independent arrivals pause that long once in 22,000 times.
const END_GAP_COUNT: u32 = 10;
/// Arrivals are no stream if the longest pause would cover fewer mean gaps than this.
const MIN_GAP_COUNT: u32 = 4;

/// How soon a record needs a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Urgency {
    /// The scheduled round suffices.
    Reading,
    /// A client waits for a round.
    Client,
    /// It is of a boot, a call for a full poll, or a reading that has missed the end of the poll.
    Urgent,
}

/// The times that a batch depends on.
#[derive(Clone, Copy)]
pub(super) struct BatchTimes {
    /// The pause in the arrivals after which a batch closes.
    pub quiet_time: Duration,
    /// The same in a stream, at most. Zero if a stream is not held.
    pub max_stream_pause: Duration,
    /// When the input window of this cycle ends, and when its round no longer needs the airtime.
    pub window_end: Instant,
    pub round_end: Instant,
    /// When a stream of waiting clients closes a batch. It is the same in every shard, so that one round serves them all.
    pub flush_time: Instant,
}

/// The times and the devices of the latest arrivals since a long pause, oldest first.
#[derive(Default)]
struct Stream(VecDeque<(Instant, NodeId)>);

impl Stream {
    /// Consecutive records of one device count once, so that a single device cannot hold back those of its shard.
    fn record_arrival(&mut self, now: Instant, node: NodeId, times: &BatchTimes) {
        match self.0.back() {
            Some((latest, _)) if now > *latest + times.max_stream_pause => self.0.clear(),
            Some((_, other)) if *other == node => return,
            _ => {}
        }
        if self.0.len() == SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now, node));
    }

    /// Returns when the stream has ended unless a record arrives. Returns `None` for a burst and for rare arrivals.
    fn find_end(&self, times: &BatchTimes) -> Option<Instant> {
        let latest = self.0.get(SAMPLE_COUNT - 1)?.0;
        let gap = (latest - self.0.front()?.0) / (SAMPLE_COUNT as u32 - 1);
        let pause = (gap * END_GAP_COUNT).min(times.max_stream_pause);
        (pause > times.quiet_time && gap * MIN_GAP_COUNT <= times.max_stream_pause).then_some(latest + pause)
    }
}

/// The records that the latest batch lacks.
#[derive(Default)]
pub(super) struct PendingRecords {
    /// By [`Urgency`]: when the first and the latest have arrived.
    arrivals: [Option<[Instant; 2]>; 3],
    /// The arrivals of all records, and of those with a waiting client.
    all: Stream,
    clients: Stream,
}

impl PendingRecords {
    pub fn add_record(&mut self, now: Instant, node: NodeId, urgency: Urgency, times: &BatchTimes) {
        self.arrivals[urgency as usize].get_or_insert([now; 2])[1] = now;
        self.all.record_arrival(now, node, times);
        if urgency == Urgency::Client {
            self.clients.record_arrival(now, node, times);
        }
    }

    /// Notes that a batch has taken the records, or that they are dropped.
    pub fn clear_records(&mut self) {
        self.arrivals = [None; 3];
    }

    /// Returns when the first record of `urgency` has arrived, or without one the first of all.
    pub fn find_first_arrival(&self, urgency: Option<Urgency>) -> Option<Instant> {
        let arrivals = urgency.map_or(&self.arrivals[..], |urgency| &self.arrivals[urgency as usize..][..1]);
        arrivals.iter().flatten().map(|[first, _]| *first).min()
    }

    /// Returns when the records of `urgency` have paused, or have waited long enough.
    fn find_quiet_time(&self, urgency: Urgency, times: &BatchTimes) -> Option<Instant> {
        let [first, latest] = self.arrivals[urgency as usize]?;
        Some((latest + times.quiet_time).min(first + times.quiet_time * 4))
    }

    /// Returns when the records that do not wait for the end of a stream close a batch.
    pub fn find_prompt_time(&self, times: &BatchTimes) -> Option<Instant> {
        let client_time =
            self.find_quiet_time(Urgency::Client, times).filter(|_| self.clients.find_end(times).is_none());
        // The storing leader holds back a client's batch during the scheduled round anyway.
        let is_held =
            |time| self.all.find_end(times).is_some() && (times.window_end..times.round_end).contains(time);
        let client_time =
            client_time.as_ref().map(|time| if is_held(time) { times.round_end } else { *time });
        client_time.into_iter().chain(self.find_quiet_time(Urgency::Urgent, times)).min()
    }

    /// Returns whether all records wait for the end of a stream.
    pub fn is_streaming(&self, times: &BatchTimes) -> bool {
        self.all.find_end(times).is_some() && self.find_prompt_time(times).is_none()
    }

    /// Returns when the records close a batch, if no poll is to take them.
    pub fn find_close_time(&self, times: &BatchTimes) -> Option<Instant> {
        self.find_first_arrival(None)?;
        let Some(stream_end) = self.all.find_end(times) else {
            let urgencies = [Urgency::Reading, Urgency::Client, Urgency::Urgent].into_iter();
            return urgencies.rev().find_map(|urgency| self.find_quiet_time(urgency, times));
        };
        let flush_time = self
            .find_first_arrival(Some(Urgency::Client))
            .filter(|first| *first < times.flush_time)
            .map(|_| times.flush_time);
        [Some(stream_end), flush_time, self.find_prompt_time(times)].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const TIMES: BatchTimes = BatchTimes {
        quiet_time: SECOND,
        max_stream_pause: Duration::from_secs(5),
        window_end: Instant(20_000_000),
        round_end: Instant(35_000_000),
        flush_time: Instant(160_000_000),
    };

    /// Returns the records of `urgency` that arrive every `gap_ms`, from `start_s` until just before `end_s`.
    fn create_stream(urgency: Urgency, [start_s, end_s]: [u64; 2], gap_ms: usize) -> PendingRecords {
        let mut pending = PendingRecords::default();
        (start_s * 1000..end_s * 1000).step_by(gap_ms).zip(1..).for_each(|(time_ms, node)| {
            pending.add_record(Instant(time_ms * 1000), NodeId(node), urgency, &TIMES)
        });
        pending
    }

    fn find_close_time_ms(pending: &PendingRecords) -> Option<u64> {
        pending.find_close_time(&TIMES).map(|time| time.0 / 1000)
    }

    #[test]
    fn a_stream_waits_for_ten_of_its_gaps_and_other_readings_for_the_quiet_time() {
        let cases =
            [([50, 51], 1000), ([50, 52], 50), ([50, 200], 400), ([50, 200], 1000), ([50, 200], 2000)];
        let times_ms = cases
            .map(|(span_s, gap_ms)| find_close_time_ms(&create_stream(Urgency::Reading, span_s, gap_ms)));
        assert_eq!(times_ms, [51_000, 52_950, 203_600, 204_000, 54_000].map(Some));
    }

    #[test]
    fn one_waiting_client_or_a_boot_interrupts_a_stream() {
        for (urgency, time_s, expected_ms) in [(Urgency::Client, 100, 101_000), (Urgency::Urgent, 30, 31_000)]
        {
            let mut pending = create_stream(Urgency::Reading, [21, time_s], 400);
            assert!(pending.is_streaming(&TIMES));
            pending.add_record(Instant(0) + SECOND * time_s as u32, NodeId(0), urgency, &TIMES);
            assert_eq!(
                (pending.is_streaming(&TIMES), find_close_time_ms(&pending)),
                (false, Some(expected_ms))
            );
        }
    }

    #[test]
    fn a_reading_long_after_a_window_continues_no_stream() {
        let mut pending = create_stream(Urgency::Reading, [0, 20], 300);
        pending.clear_records();
        pending.add_record(Instant(0) + SECOND * 28, NodeId(0), Urgency::Reading, &TIMES);
        assert_eq!(find_close_time_ms(&pending), Some(29_000));
    }

    #[test]
    fn a_client_in_a_stream_waits_for_the_scheduled_round() {
        let mut pending = create_stream(Urgency::Reading, [21, 30], 400);
        pending.add_record(Instant(0) + SECOND * 30, NodeId(0), Urgency::Client, &TIMES);
        assert_eq!(pending.find_prompt_time(&TIMES), Some(TIMES.round_end));
    }

    #[test]
    fn a_stream_of_waiting_clients_closes_a_batch_once_between_two_windows() {
        let spans_s = [[40, 200], [200, 290]];
        let times_ms = spans_s.map(|span_s| find_close_time_ms(&create_stream(Urgency::Client, span_s, 400)));
        assert_eq!(times_ms, [160_000, 293_600].map(Some));
    }
}
