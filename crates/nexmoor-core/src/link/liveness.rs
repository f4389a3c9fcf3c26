//! Failure detection for one peer, and the schedule of probes and handshake retries.
//!
//! Silence starts with the first frame that needs an answer and ends with any new acknowledgment. After a few
//! retransmission timeouts, small probes replace the data. The detector counts unanswered probes instead of
//! elapsed time, so a pause of this process or a busy transmitter raises no alarm.

use crate::time::{Duration, Instant};

/// Probes in this first part of a silence do not count, as stalls of both ends and some of a third explain
/// it. See `journal/link-sessions-and-slots.md`.
const STALL_ALLOWANCE: Duration = Duration::from_millis(750);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The longest probe interval during the first [`EARLY_PERIOD`] of a silence, and after it.
const EARLY_MAX_INTERVAL: Duration = Duration::from_secs(2);
const LATE_MAX_INTERVAL: Duration = Duration::from_secs(5);
const EARLY_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Liveness {
    silence_start: Option<Instant>,
    last_probe_time: Instant,
    pub probe_time: Option<Instant>,
    pub is_probe_due: bool,
    /// The unanswered probes after [`STALL_ALLOWANCE`].
    pub probe_count: u32,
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
            let max_interval = if silence < EARLY_PERIOD { EARLY_MAX_INTERVAL } else { LATE_MAX_INTERVAL };
            let backoff = if self.is_unresponsive { (silence / 6).min(max_interval) } else { Duration::ZERO };
            self.probe_count = self.probe_count.saturating_add(u32::from(silence >= STALL_ALLOWANCE));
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
