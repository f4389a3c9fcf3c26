//! What this device knows of long queues, at itself and on the routes that it uses.
//!
//! A device with a long queue adds its delay to each envelope that it sends. So whoever waits for a reply can tell a
//! congested route from a failed recipient, and adds neither repetitions nor stand-ins to that queue. The delay is not
//! authenticated, so its effects on failovers are bounded. See `journal/decisions/metastable-failures.md`.

use crate::Instant;
use crate::manifest::{Medium, Radio};
use crate::time::Duration;
use crate::wire::Envelope;

/// A shorter queue is an ordinary burst, whatever the timeouts.
const MIN_QUEUEING_DELAY: Duration = Duration::from_secs(2);
/// On `hopping`, a queue that is long for less time drains by itself, and a reaction only slows the recovery. On one
/// shared channel, a burst feeds on its collisions, and under MAC retries it soon does. Without collisions, the reaction ends with the burst.
const MIN_STANDING_TIME: Duration = Duration::from_secs(8);
/// Where frames collide, a reply can wait this many times the reported delay: it crosses the queue twice, and short
/// messages drain more slowly than their bytes predict. Elsewhere a radio drains at its full rate.
const COLLISION_DELAY_FACTOR: u32 = 4;
/// For this many cycles in a row, congestion excuses a leader that makes no progress. A corrupt one may feign it.
pub(crate) const MAX_EXCUSED_CYCLE_COUNT: u32 = 4;

pub(crate) struct Congestion {
    /// The longest allowance. One report counts for twice as long.
    max_allowance: Duration,
    delay_factor: u32,
    /// How long this device's own queue must have been long before it counts.
    min_standing_time: Duration,
    /// The delay of this device's own queue, or 0 if that is short.
    own_delay_s: u8,
    /// Since when this device's own queue has been long without interruption.
    long_since: Option<Instant>,
    /// When the longest reported delay has passed `delay_factor` times.
    end: Instant,
}

impl Congestion {
    pub fn new(Radio { medium, mac_retry_count, .. }: Radio, max_allowance: Duration) -> Self {
        let delay_factor = if medium == Medium::Ideal { 1 } else { COLLISION_DELAY_FACTOR };
        let min_standing_time = match medium {
            Medium::Hopping if mac_retry_count > 0 => MIN_STANDING_TIME / 4,
            Medium::Hopping => MIN_STANDING_TIME,
            _ => Duration::ZERO,
        };
        Self {
            max_allowance,
            delay_factor,
            min_standing_time,
            own_delay_s: 0,
            long_since: None,
            end: Instant::default(),
        }
    }

    /// Records that this device needs `drain_time` to send what it holds. The timeouts allow for `planned_delay`.
    pub fn record_own_queue(&mut self, now: Instant, drain_time: Duration, planned_delay: Duration) {
        let delay_s = drain_time.as_secs().min(Envelope::MAX_QUEUEING_DELAY_S.into()) as u8;
        let is_long = drain_time > planned_delay.max(MIN_QUEUEING_DELAY);
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
        let is_standing = self.long_since.is_some_and(|since| now - since >= self.min_standing_time);
        self.own_delay_s = if is_standing { delay_s } else { 0 };
        self.record_delay(now, self.own_delay_s);
    }

    /// Records the [`Envelope::queueing_delay_s`] of an envelope that has reached this device.
    pub fn record_delay(&mut self, now: Instant, delay_s: u8) {
        if delay_s > 0 {
            let duration = Duration::from_secs(delay_s.into()) * self.delay_factor;
            self.end = self.end.max(now + duration.min(self.max_allowance * 2));
        }
    }

    /// Returns the [`Envelope::queueing_delay_s`] with which an envelope leaves that had `delay_s`.
    pub fn add_own_delay(&self, delay_s: u8) -> u8 {
        delay_s.saturating_add(self.own_delay_s).min(Envelope::MAX_QUEUEING_DELAY_S)
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now < self.end
    }

    /// Returns whether this device has been congested within the longest allowance.
    pub fn was_recent(&self, now: Instant) -> bool {
        self.end > Instant::default() && now < self.end + self.max_allowance
    }

    /// Returns how much longer than planned a reply may take. It shrinks as the queue drains.
    pub fn get_allowance(&self, now: Instant) -> Duration {
        (self.end - now).min(self.max_allowance)
    }

    /// Returns since when a wait that began at `start` is evidence of a failure: from the end of the congestion, but at
    /// most [`MAX_EXCUSED_CYCLE_COUNT`] times `cycle_time` later.
    pub fn excuse_wait(&self, start: Instant, cycle_time: Duration) -> Instant {
        self.end.clamp(start, start + cycle_time.saturating_mul(MAX_EXCUSED_CYCLE_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOPPING: Radio = Radio { medium: Medium::Hopping, ..Radio::new(Some(150_000), 1200) };
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_a_queue_beyond_the_planned_delay_is_reported() {
        let (mut congestion, now) = (Congestion::new(HOPPING, SECOND * 60), Instant(0));
        congestion.record_own_queue(now, SECOND * 4, SECOND * 5);
        assert_eq!((congestion.add_own_delay(3), congestion.is_active(now)), (3, false));
        congestion.record_own_queue(now, SECOND * 6, SECOND * 5);
        assert!(!congestion.is_active(now));
        let now = now + MIN_STANDING_TIME;
        congestion.record_own_queue(now, SECOND * 6, SECOND * 5);
        assert_eq!((congestion.add_own_delay(3), congestion.is_active(now)), (9, true));
        assert_eq!(congestion.get_allowance(now + SECOND * 4), SECOND * 20);
        assert!(!congestion.is_active(now + SECOND * 24));
    }

    #[test]
    fn separate_bursts_are_no_congestion() {
        let mut congestion = Congestion::new(HOPPING, SECOND * 60);
        for elapsed_s in 0..60 {
            let now = Instant(0) + SECOND * elapsed_s;
            congestion.record_own_queue(now, SECOND * (7 - elapsed_s % 8), SECOND);
            assert!(!congestion.is_active(now));
        }
    }

    #[test]
    fn a_feigned_delay_has_bounded_effects() {
        let (mut congestion, now) = (Congestion::new(HOPPING, SECOND * 10), Instant(0) + SECOND * 1000);
        congestion.record_delay(now, Envelope::MAX_QUEUEING_DELAY_S);
        assert_eq!(congestion.get_allowance(now), SECOND * 10);
        assert!(!congestion.is_active(now + SECOND * 20));
        assert_eq!(congestion.excuse_wait(Instant(0), SECOND * 60), Instant(0) + SECOND * 240);
    }
}
