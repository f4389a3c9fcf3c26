//! The radio's profile, and its time for a message, from which routes and timeouts are derived.

use serde::{Deserialize, Serialize};

use super::Link;
use crate::time::Duration;

/// The size of a typical certified aggregate, for which routes are optimized.
const TYPICAL_MESSAGE_BYTES: u32 = 320;
/// What the link layer adds to each fragment.
const LINK_OVERHEAD_BYTES: u32 = 24;
/// The bytes of an iterate's header, and of the link layer's part of its frame and of that frame's acknowledgment.
const ITERATE_OVERHEAD_BYTES: u32 = 64;
/// The share of a busy device's throughput that remains with MAC acknowledgments and retries.
const MAC_RETRY_EFFICIENCY: f64 = 0.65;

/// How the frames of different devices interfere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Medium {
    /// Full duplex, with no collisions.
    #[default]
    Ideal,
    /// Half duplex, with a channel for each receiver, as in Wi-SUN.
    Hopping,
    /// Half duplex, with one channel for all devices, as in IEEE 802.15.4.
    Shared,
}

impl core::str::FromStr for Medium {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// The radio's capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Radio {
    /// The transmitter's rate, or `None` for no limit.
    pub bits_per_second: Option<u32>,
    /// The largest frame, without `frame_overhead_bytes`.
    pub max_frame_bytes: u16,
    /// The bytes that the radio adds to each frame.
    pub frame_overhead_bytes: u16,
    /// The medium.
    pub medium: Medium,
    /// How often the MAC repeats a frame that gets no MAC acknowledgment. With 0, it sends no acknowledgments.
    pub mac_retry_count: u8,
    /// The share of time in which a device may transmit, in parts per million, or `None` for no limit.
    pub duty_cycle_ppm: Option<u32>,
}

impl Radio {
    /// Returns a radio on the ideal medium, with 24 bytes of overhead, no MAC retries and no duty cycle.
    pub const fn new(bits_per_second: Option<u32>, max_frame_bytes: u16) -> Self {
        Self {
            bits_per_second,
            max_frame_bytes,
            frame_overhead_bytes: 24,
            medium: Medium::Ideal,
            mac_retry_count: 0,
            duty_cycle_ppm: None,
        }
    }

    /// Returns the time to transmit `byte_count` bytes, with the overhead of every frame that they need.
    pub fn get_airtime(&self, byte_count: u32) -> Duration {
        let frame_count = byte_count.div_ceil(u32::from(self.max_frame_bytes.max(1)));
        let bit_count =
            8 * (u64::from(byte_count) + u64::from(frame_count) * u64::from(self.frame_overhead_bytes));
        Duration::from_micros(
            self.bits_per_second.map_or(0, |rate| bit_count * 1_000_000 / u64::from(rate.max(1))),
        )
    }

    /// Returns the bytes that one iterate for a neighbor takes on the air besides its payload, with its acknowledgment.
    pub fn get_iterate_overhead_bytes(&self) -> u32 {
        ITERATE_OVERHEAD_BYTES + 2 * u32::from(self.frame_overhead_bytes)
    }

    /// Returns the time in which a device with a backlog receives and sends `byte_count` bytes of messages in all. The
    /// utilizations are fitted at 20% loss; see `journal/decisions/link-prediction.md`.
    pub fn estimate_relay_time(&self, byte_count: u32) -> Duration {
        let mac_efficiency = if self.mac_retry_count > 0 { MAC_RETRY_EFFICIENCY } else { 1.0 };
        let utilization = match self.medium {
            Medium::Ideal => 1.0,
            Medium::Hopping => 0.17 * mac_efficiency,
            Medium::Shared => 0.105 * mac_efficiency,
        };
        let payload_bytes = u32::from(self.max_frame_bytes).saturating_sub(LINK_OVERHEAD_BYTES).max(1);
        let frame_time = self.get_airtime(self.max_frame_bytes.into());
        frame_time.mul_f64(f64::from(byte_count) / f64::from(payload_bytes) / utilization)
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
