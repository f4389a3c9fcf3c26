//! Measures, on the monotonic clock, the time that counts toward an `absence_timeout`.
//!
//! Each proposal with a missing device states a reading of this clock, and a root member endorses only a reading that it
//! has measured too. So neither a wall clock nor an outage of the whole root adds to an absence.

use crate::Instant;
use crate::time::Duration;

#[derive(Default)]
pub(crate) struct AbsenceClock {
    /// The reading of the latest decision, in seconds, while a device is missing.
    decided_s: Option<u64>,
    /// A decided reading, and when this device learned of it.
    origin: (u64, Instant),
}

impl AbsenceClock {
    /// Follows a decision with the reading `decided_s`. The origin stays while that agrees with the own measurement, so
    /// the latency of rounds is not lost, and a proposer cannot gain `tolerance` in each round.
    pub fn handle_decision(&mut self, decided_s: Option<u64>, now: Instant, tolerance: Duration) {
        let is_consistent = decided_s.is_some_and(|decided_s| {
            self.decided_s.is_some()
                && self.admits_reading(decided_s, now, tolerance)
                && self.measure_s(now) <= decided_s.saturating_add(tolerance.as_secs())
        });
        self.decided_s = decided_s;
        if !is_consistent {
            self.restart_measurement(now);
        }
    }

    /// Discards the time since the latest decision, which the other members may not have measured.
    pub fn restart_measurement(&mut self, now: Instant) {
        self.origin = (self.decided_s.unwrap_or(0), now);
    }

    fn measure_s(&self, now: Instant) -> u64 {
        self.origin.0.saturating_add((now - self.origin.1).as_secs())
    }

    /// Returns the reading for the next proposal, if a device is missing.
    pub fn find_reading_s(&self, now: Instant) -> Option<u64> {
        self.decided_s.map(|decided_s| decided_s.max(self.measure_s(now)))
    }

    /// Returns whether this device has measured `reading_s`, apart from the delays with which members learn of decisions.
    pub fn admits_reading(&self, reading_s: u64, now: Instant, tolerance: Duration) -> bool {
        reading_s <= self.measure_s(now + tolerance * 2).max(self.decided_s.unwrap_or(0))
    }

    /// Returns when the clock reaches `reading_s`.
    pub fn compute_instant(&self, reading_s: u64) -> Instant {
        self.origin.1 + Duration::from_secs(reading_s.saturating_sub(self.origin.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOLERANCE: Duration = Duration::from_secs(2);

    fn create_instant(time_ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(time_ms)
    }

    fn start_clock(decided_s: u64) -> AbsenceClock {
        let mut clock = AbsenceClock::default();
        clock.handle_decision(Some(decided_s), create_instant(0), TOLERANCE);
        clock
    }

    #[test]
    fn frequent_rounds_lose_no_time() {
        let mut clock = start_clock(0);
        for time_ms in (0..100).map(|index| index * 700) {
            let reading_s = clock.find_reading_s(create_instant(time_ms));
            clock.handle_decision(reading_s, create_instant(time_ms + 600), TOLERANCE);
        }
        assert_eq!(clock.find_reading_s(create_instant(70_000)), Some(70));
        assert_eq!(clock.compute_instant(80), create_instant(80_000));
    }

    #[test]
    fn a_proposer_gains_the_tolerance_only_once() {
        let mut clock = start_clock(0);
        for time_s in 1..100 {
            let now = create_instant(time_s * 1000);
            assert_eq!(
                [4, 5].map(|gain_s| clock.admits_reading(time_s + gain_s, now, TOLERANCE)),
                [true, false]
            );
            clock.handle_decision(Some(time_s + 4), now, TOLERANCE);
        }
    }

    #[test]
    fn a_decision_replaces_a_measurement_that_contradicts_it() {
        for decided_s in [Some(110), Some(300), None] {
            let mut clock = start_clock(100);
            clock.handle_decision(decided_s, create_instant(60_000), TOLERANCE);
            assert_eq!(
                clock.find_reading_s(create_instant(65_000)),
                decided_s.map(|decided_s| decided_s + 5)
            );
        }
    }
}
