//! The radio's time for a message, from which routes and timeouts are derived.

use super::{Link, Radio};
use crate::time::Duration;

/// The size of a typical certified aggregate, for which routes are optimized.
const TYPICAL_MESSAGE_BYTES: u32 = 320;
/// What the link layer adds to each fragment.
const LINK_OVERHEAD_BYTES: u32 = 24;

impl Radio {
    /// Returns the time to transmit `byte_count` bytes, with the overhead of every frame that they need.
    pub fn get_airtime(&self, byte_count: u32) -> Duration {
        let frame_count = byte_count.div_ceil(u32::from(self.max_frame_bytes.max(1)));
        let bit_count =
            8 * (u64::from(byte_count) + u64::from(frame_count) * u64::from(self.frame_overhead_bytes));
        Duration::from_micros(
            self.bits_per_second.map_or(0, |rate| bit_count * 1_000_000 / u64::from(rate.max(1))),
        )
    }

    /// Returns the expected time to deliver a typical message over `link`, in microseconds.
    pub fn estimate_link_cost_us(&self, link: &Link) -> u32 {
        let payload_bytes = u32::from(self.max_frame_bytes).saturating_sub(LINK_OVERHEAD_BYTES).max(1);
        let frame_count = TYPICAL_MESSAGE_BYTES.div_ceil(payload_bytes);
        let byte_count = TYPICAL_MESSAGE_BYTES + (frame_count - 1) * LINK_OVERHEAD_BYTES;
        let airtime_us = self.get_airtime(byte_count).as_micros() as f64;
        let (delay_us, loss) = (f64::from(link.delay_ms) * 1e3, f64::from(link.loss).clamp(0.0, 0.95));
        // A message waits for its unluckiest frame: this sums the chances that it needs a further try.
        let chances = (1..20)
            .map(|tries| 1.0 - libm::pow(1.0 - libm::pow(loss, f64::from(tries)), f64::from(frame_count)));
        let retry_count = if frame_count == 1 { loss / (1.0 - loss) } else { chances.sum() };
        ((airtime_us / (1.0 - loss) + delay_us * (1.0 + retry_count)) as u32).max(200)
    }
}
