//! Failure detection for one peer, and the schedule of probes and handshake retries.
//!
//! Silence starts with the first frame that needs an answer and ends with any new acknowledgment. After a few
//! retransmission timeouts, small probes replace the data. The detector counts unanswered probes instead of
//! elapsed time, so a pause of this process or a busy transmitter raises no alarm.

use super::MIN_FRAME_BYTES;
use super::pacer::Pacer;
use crate::time::{Duration, Instant};

/// Probes in this first part of a silence do not count, as stalls of both ends and some of a third explain
/// it. See `journal/decisions/link-sessions-and-slots.md`.
const STALL_ALLOWANCE: Duration = Duration::from_millis(750);
/// The range of the random part of a probe interval on a quiet radio, and its relative growth at a load of 1.
const PROBE_PAUSE_RANGE: Duration = Duration::from_millis(100);
const PROBE_PAUSE_PER_LOAD: f32 = 20.0;
/// The timeouts that a [`MuteTest`] needs for its verdict. A pause of this process explains one.
const MIN_TEST_TIMEOUT_COUNT: u32 = 2;
const MIN_OUTAGE_TIME: Duration = Duration::from_secs(30);
const MAX_HANDSHAKE_BACKOFF: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The longest probe interval of a silence that has lasted at least the first duration.
const MAX_PROBE_INTERVALS: [(Duration, Duration); 3] = [
    (Duration::ZERO, Duration::from_secs(2)),
    (Duration::from_secs(60), Duration::from_secs(5)),
    (Duration::from_secs(600), Duration::from_secs(8)),
];

/// A test that both ends of a link start at the same time, so that a live peer sends frames of its own. Congestion spaces the
/// probes seconds apart, and the verdict of this test does not wait for them.
pub(super) struct MuteTest {
    /// The earliest time of the verdict, until that has passed.
    pub deadline: Option<Instant>,
    /// The retransmission timeouts since its start.
    pub timeout_count: u32,
}

#[derive(Default)]
pub(super) struct Liveness {
    silence_start: Option<Instant>,
    last_probe_time: Instant,
    pub probe_time: Option<Instant>,
    pub is_probe_due: bool,
    /// The unanswered probes after [`STALL_ALLOWANCE`].
    pub probe_count: u32,
    /// Those of them since the latest frame from the peer.
    pub mute_probe_count: u32,
    /// Whether [`LinkEvent::Stalled`](super::LinkEvent::Stalled) has been reported since that frame.
    pub is_stalled: bool,
    /// The running test of the peer, until any frame arrives from it.
    pub test: Option<MuteTest>,
    /// Whether another neighbor of the peer has got no answer either.
    pub is_suspected: bool,
    /// Whether data waits until a probe is answered.
    pub is_data_suspended: bool,
    pub is_unresponsive: bool,
    /// Whether probes continue although no data is pending.
    pub is_answer_required: bool,
}

impl Liveness {
    /// Returns the state of a link that must get an answer before it may be idle.
    pub fn start_probing() -> Self {
        Self { is_probe_due: true, is_answer_required: true, ..Self::default() }
    }

    /// Returns the random part of a probe interval. It grows with the device's load, so that probes and handshakes
    /// cannot sustain the congestion that caused them.
    pub fn draw_pause(&self, now: Instant, is_session_confirmed: bool, pacer: &mut Pacer) -> Duration {
        let silence = now - self.silence_start.unwrap_or(now);
        if is_session_confirmed && silence < STALL_ALLOWANCE && !pacer.contention.is_detected() {
            // Frequent probes cost nothing here, and let data resume right after a stall.
            return Duration::ZERO;
        }
        // Handshakes precede the round trips that reveal contention, so they assume it and back off exponentially.
        let (load, backoff) = match is_session_confirmed {
            true => (pacer.contention.get_colliding_load(now), Duration::ZERO),
            false => (pacer.contention.get_load(now), silence),
        };
        let range = PROBE_PAUSE_RANGE + pacer.compute_retry_time(MIN_FRAME_BYTES) / 2;
        let range = range.mul_f32(1.0 + PROBE_PAUSE_PER_LOAD * load) + backoff.min(MAX_HANDSHAKE_BACKOFF);
        range.mul_f32(pacer.draw_fraction())
    }

    /// Returns whether the peer has been silent for longer than the loss of any usable link explains.
    pub fn has_outage(&self, now: Instant) -> bool {
        self.is_unresponsive && self.silence_start.is_some_and(|start| now - start >= MIN_OUTAGE_TIME)
    }

    /// Starts probing, unless a frame is already unanswered.
    pub fn request_answer(&mut self) {
        self.is_probe_due |= self.silence_start.is_none();
        self.is_answer_required = true;
    }

    /// Records a frame that needs an answer. Probes follow after `first_timeout`, then every `interval`.
    pub fn record_request(&mut self, departure: Instant, first_timeout: Duration, interval: Duration) {
        let is_probe = core::mem::take(&mut self.is_probe_due);
        let Some(silence_start) = self.silence_start else {
            self.silence_start = Some(departure);
            self.probe_time = Some(departure + first_timeout.max(MIN_PROBE_INTERVAL));
            return;
        };
        if is_probe {
            let silence = departure - silence_start;
            let limit = MAX_PROBE_INTERVALS.iter().rfind(|(min_silence, _)| silence >= *min_silence);
            let max_interval = limit.map_or(Duration::ZERO, |(_, interval)| *interval);
            let backoff = if self.is_unresponsive { (silence / 6).min(max_interval) } else { Duration::ZERO };
            self.probe_count = self.probe_count.saturating_add(u32::from(silence >= STALL_ALLOWANCE));
            self.mute_probe_count =
                self.mute_probe_count.saturating_add(u32::from(silence >= STALL_ALLOWANCE));
            self.probe_time = Some(departure + interval.max(backoff).max(MIN_PROBE_INTERVAL));
            self.last_probe_time = departure;
        }
    }

    /// Cancels the backoff, given a sign that the peer is reachable. Probes stay `min_interval` apart.
    pub fn advance_probe(&mut self, now: Instant, min_interval: Duration) {
        if self.is_unresponsive {
            self.probe_time =
                self.probe_time.map(|time| time.min(now.max(self.last_probe_time + min_interval)));
        }
    }

    /// Advances the test, in which a frame `has_timed_out` now. Returns whether the peer just became unresponsive.
    pub fn poll_test(&mut self, now: Instant, has_timed_out: bool) -> bool {
        let Some(test) = &mut self.test else { return false };
        test.timeout_count += u32::from(has_timed_out);
        test.deadline.take_if(|time| *time <= now);
        if test.deadline.is_some() || test.timeout_count < MIN_TEST_TIMEOUT_COUNT {
            return false;
        }
        self.test = None;
        self.expire_probe(0, true)
    }

    /// Handles the expiry of `probe_time`. Returns whether the peer just became unresponsive.
    pub fn expire_probe(&mut self, probe_limit: u32, is_session_confirmed: bool) -> bool {
        self.probe_time = None;
        self.is_probe_due = true;
        self.is_data_suspended = is_session_confirmed || self.probe_count > 0;
        let is_alarm = !self.is_unresponsive && self.probe_count >= probe_limit;
        self.is_unresponsive |= is_alarm;
        is_alarm
    }
}
