//! The timeouts of one call, and the measured round trips that they follow.
//!
//! Invariant: no timeout expires while the previous copy may still be in a queue that this device knows of, apart from those of
//! [`RetryPolicy::prompt_timeout_count`].

use super::RetryPolicy;
use crate::Instant;
use crate::time::Duration;

/// The timeout doubles with every second repetition, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 4;
/// The most times in a row that a long queue at this device excuses a timeout.
const MAX_EXTENSION_COUNT: u32 = 4;
/// The round trips from which a timeout is derived. Fewer may all date from a quiet radio.
const SAMPLE_COUNT: usize = 4;
/// What a measured timeout adds for a stall, a write or one lost frame.
const MEASUREMENT_SLACK: Duration = Duration::from_secs(1);

/// What this device knows of the delays that are no fault of a recipient.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub now: Instant,
    /// The timeout of an exchange without any hop.
    pub min_timeout: Duration,
    /// Whether this device's own queue is long.
    pub is_backlogged: bool,
    /// How much longer than planned the reported queues let a reply take.
    pub queueing_allowance: Duration,
    /// Whether failed links cut off every recipient that has yet to answer.
    pub is_cut_off: bool,
    /// When a link or a disk last recovered, or the cycle began.
    pub recovery_time: Instant,
}

/// The latest round trips of this device's calls, each divided by its hops.
#[derive(Default)]
pub(super) struct RoundTrips([Option<Duration>; SAMPLE_COUNT]);

impl RoundTrips {
    pub fn record_sample(&mut self, round_trip: Duration, hop_count: u32) {
        self.0.rotate_right(1);
        self.0[0] = Some(round_trip / (hop_count + 1));
    }

    /// Returns twice the longest recent round trip, scaled to `hop_count`, within `planned` and half of that.
    pub fn compute_timeout(&self, planned: Duration, hop_count: u32) -> Duration {
        let longest = self.0.iter().try_fold(Duration::ZERO, |longest, sample| Some(longest.max((*sample)?)));
        let measured = longest.map(|time| MEASUREMENT_SLACK + time.saturating_mul(2 * (hop_count + 1)));
        measured.map_or(planned, |timeout| timeout.clamp(planned / 2, planned))
    }
}

/// The latest transmission.
#[derive(Clone, Copy)]
struct Attempt {
    send_time: Instant,
    /// The deadline without backoff.
    base_deadline: Instant,
    deadline: Instant,
}

pub(super) struct RetryTimer {
    policy: RetryPolicy,
    attempt: Option<Attempt>,
    /// Whether no further timeout expires.
    is_stopped: bool,
    /// Whether a recipient has confirmed the arrival since the last timeout.
    pub is_confirmed: bool,
    pub timeout_count: u32,
    backoff_count: u32,
    extension_count: u32,
}

impl RetryTimer {
    pub fn new(policy: RetryPolicy) -> Self {
        let (attempt, is_confirmed, timeout_count, backoff_count, extension_count) = Default::default();
        let is_stopped = policy.max_repetition_count == 0;
        Self { policy, attempt, is_stopped, is_confirmed, timeout_count, backoff_count, extension_count }
    }

    pub fn get_send_time(&self) -> Option<Instant> {
        self.attempt.map(|attempt| attempt.send_time)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.attempt.filter(|_| !self.is_stopped).map(|attempt| attempt.deadline)
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.get_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// Starts the timeout of a copy whose way there and back takes up to `transit_time`. `draw_jitter` returns a uniform
    /// sample up to its argument.
    pub fn start_timeout(
        &mut self,
        now: Instant,
        transit_time: Duration,
        draw_jitter: impl FnOnce(Duration) -> Duration,
    ) {
        let base_timeout = transit_time + self.policy.response_time;
        let backoff = base_timeout * (1 << (self.backoff_count / 2).min(MAX_DOUBLING_COUNT));
        let timeout = backoff.min(self.policy.max_backoff).max(base_timeout);
        let mut deadline = now + timeout + draw_jitter(timeout / 4);
        if now + transit_time / 2 <= self.policy.last_attempt_time {
            deadline = deadline.min(self.policy.last_attempt_time);
        }
        self.attempt = Some(Attempt { send_time: now, base_deadline: now + base_timeout, deadline });
    }

    pub fn stop_timeouts(&mut self) {
        (self.is_stopped, self.is_confirmed) = (true, true);
    }

    /// Lets no timeout expire before `time`.
    pub fn delay_timeout(&mut self, time: Instant) {
        self.attempt.iter_mut().for_each(|attempt| attempt.deadline = attempt.deadline.max(time));
    }

    /// Lets the timeout expire at `now`.
    pub fn expire_timeout(&mut self, now: Instant) {
        self.attempt.iter_mut().for_each(|attempt| attempt.deadline = now);
    }

    pub fn reset_backoff(&mut self) {
        self.backoff_count = 0;
    }

    /// Ends the backoff if the request was last sent before `time`, at which its cause may have ended, and returns whether
    /// it was.
    pub fn end_backoff(&mut self, time: Instant) -> bool {
        let is_earlier = |attempt: &&mut Attempt| attempt.send_time < time && !self.policy.keeps_backoff;
        let Some(attempt) = self.attempt.as_mut().filter(is_earlier) else { return false };
        self.backoff_count = 0;
        if !self.is_confirmed {
            attempt.deadline = attempt.deadline.min(attempt.base_deadline);
        }
        true
    }

    /// Returns whether this device has stalled past the timeout, which says nothing about the recipient or the route.
    pub fn has_stalled(&self, conditions: &Conditions) -> bool {
        let is_long_past = |deadline| conditions.now - deadline > conditions.min_timeout * 2;
        !self.policy.is_paced && self.get_deadline().is_some_and(is_long_past)
    }

    /// Extends an expired timeout while the previous copy or its reply may be queued.
    pub fn wait_for_queues(&mut self, conditions: &Conditions) {
        let Conditions { now, min_timeout, is_backlogged, queueing_allowance, .. } = *conditions;
        let Some(attempt) = self.attempt.filter(|_| self.is_due(now)) else { return };
        let remaining_count = self.policy.prompt_timeout_count.saturating_sub(self.timeout_count);
        let is_prompt = remaining_count > 1 || (remaining_count == 1 && conditions.is_cut_off);
        if is_backlogged && !self.policy.is_lease && self.extension_count < MAX_EXTENSION_COUNT {
            self.extension_count += 1;
            self.delay_timeout(now + min_timeout);
        } else if !queueing_allowance.is_zero() && !is_prompt {
            self.delay_timeout(attempt.base_deadline + queueing_allowance);
        }
    }

    /// Counts a timeout, and returns whether the request had been confirmed.
    pub fn record_timeout(&mut self) -> bool {
        (self.timeout_count, self.extension_count) = (self.timeout_count.saturating_add(1), 0);
        let is_prompt = self.timeout_count <= self.policy.prompt_timeout_count;
        self.backoff_count = self.backoff_count.saturating_add(u32::from(!is_prompt));
        self.is_stopped |= self.timeout_count >= self.policy.max_repetition_count;
        core::mem::take(&mut self.is_confirmed)
    }
}
