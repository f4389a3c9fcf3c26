//! Postpones a switch at every device while some device still downloads the manifest.
//!
//! Such a device floods a higher serial once in an interval, and each new serial moves the switch two intervals ahead. So the
//! last serial ends the wait everywhere within the time of one flood. A corrupt device gains at most [`MAX_POSTPONEMENT`].

use crate::Instant;
use crate::time::Duration;
use crate::timing::Timing;

/// How much later than announced a switch may be. In this time an empty airtime budget refills.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(900);
/// The serials last for [`MAX_POSTPONEMENT`] and a long activation delay at this interval.
const MIN_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Postponement {
    /// The highest serial, or 0 before the first.
    pub serial: u8,
    /// When that serial, or else the manifest's header, has arrived.
    arrival: Instant,
    /// Since when no two serials have been more than two intervals apart.
    series_start: Instant,
    interval: Duration,
}

impl Postponement {
    pub fn new(now: Instant, timing: &Timing) -> Self {
        Self {
            serial: 0,
            arrival: now,
            series_start: now,
            interval: (timing.get_phase_timeout() * 2).max(MIN_INTERVAL),
        }
    }

    /// Returns when a device that still downloads raises the serial.
    pub fn get_renewal_time(&self) -> Option<Instant> {
        (self.serial < u8::MAX).then(|| self.arrival + self.interval)
    }

    /// Returns whether serials have held back, from `start` until `now`, the switch of a device with the header since `first_seen`.
    pub fn covers_interval(&self, start: Instant, now: Instant, first_seen: Instant) -> bool {
        self.serial > 0
            && self.series_start <= start + self.interval * 2
            && now < (self.arrival + self.interval * 2).min(first_seen + MAX_POSTPONEMENT)
    }

    pub fn set_serial(&mut self, now: Instant, serial: u8) {
        if self.serial == 0 || now >= self.arrival + self.interval * 2 {
            self.series_start = now;
        }
        (self.serial, self.arrival) = (serial, now);
    }

    /// Returns the time of a switch that was announced for `time`, and must be final `hold_time` in advance.
    pub fn compute_activation_time(&self, time: Instant, hold_time: Duration) -> Instant {
        match self.serial {
            0 => time,
            _ => (self.arrival + self.interval * 2 + hold_time).clamp(time, time + MAX_POSTPONEMENT),
        }
    }
}
