//! Monotonic time, supplied by the driver.

use core::ops::{Add, Sub};
pub use core::time::Duration;

/// Microseconds on the driver's monotonic clock, from an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Instant {
    /// The time of an event that is not scheduled.
    pub(crate) const NEVER: Self = Self(u64::MAX);

    /// Returns the time that is `duration` earlier, or the origin.
    pub(crate) fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// A reading of the operating system's monotonic clock, which runs on while the agent restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Uptime {
    /// Differs for each start of the system. Only readings with the same id can be compared.
    pub clock_id: [u8; 8],
    /// The time since the clock's origin.
    pub elapsed: Duration,
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
