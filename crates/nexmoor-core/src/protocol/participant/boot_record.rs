//! Decides whether a boot gets a record of its own, or is confirmed by the scheduled round.
//!
//! No other round can confirm a boot from shortly before the end of an input window. Its own record, that one's receipt and the
//! batches that it closes would only take the airtime of the readings, and at dawn every device has such a boot.

use crate::Instant;
use crate::environment::Environment;
use crate::timer::Timer;

#[derive(Clone, Copy, Default)]
pub(super) enum BootRecord {
    #[default]
    Undecided,
    /// The device sends its records like a confirmed one, for the round of the window that ends at this time.
    Deferred(Instant),
    Due,
}

impl BootRecord {
    /// Returns whether the boot is still left to the scheduled round. That ends for good once a record `is_urgent`, if it
    /// `needs_hint` before the window's end, and after a round timeout without an outcome.
    pub fn poll_deferral(
        &mut self,
        environment: &mut Environment,
        is_urgent: bool,
        needs_hint: bool,
    ) -> bool {
        let (position, timing, now) = (environment.get_cycle_position(), environment.timing, environment.now);
        if matches!(self, Self::Undecided) {
            let window_end = position.window + position.period * u32::from(!position.is_in_window);
            let remaining = window_end.saturating_sub(position.elapsed);
            let is_round_next = environment.mesh.has_collecting_sites()
                && environment.mesh.get_policy().input_replicas > 0
                && remaining < (timing.get_round_time() * 5 / 2).min(position.window + position.period / 8);
            *self = if is_round_next { Self::Deferred(now + remaining) } else { Self::Due };
        }
        if let Self::Deferred(window_end) = *self
            && (is_urgent
                || (needs_hint && now < window_end)
                || environment.poll_deadline(Timer::RecordStall, window_end + timing.get_round_timeout()))
        {
            *self = Self::Due;
        }
        matches!(self, Self::Deferred(_))
    }
}
