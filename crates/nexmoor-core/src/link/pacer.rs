//! A model of the transmitter: airtimes, frame sizes and the time at which it can take the next frame.
//!
//! Frames are released just before the radio is free, so the driver's queue stays near empty.

use super::session::FRAME_OVERHEAD_BYTES;
use super::wire::AckDelay;
use super::{MIN_FRAME_BYTES, Priority};
use crate::manifest::Radio;
use crate::time::{Duration, Instant};

/// Covers a driver's timer granularity, so the radio is not idle between frames.
const MAX_RELEASE_LEAD: Duration = Duration::from_millis(1);
/// The airtime for which a background frame may occupy the radio.
const BACKGROUND_AIRTIME_MILLIS: usize = 15;
/// Below this size the frame overhead dominates, whatever the airtime.
const MIN_BACKGROUND_FRAME_BYTES: usize = 200;
/// The size of an acknowledgment frame with a one-byte bitmap.
pub(super) const ACK_FRAME_BYTES: usize = FRAME_OVERHEAD_BYTES + 5;

pub(super) struct Pacer {
    radio: Radio,
    release_lead: Duration,
    idle_time: Instant,
}

impl Pacer {
    pub fn new(mut radio: Radio, now: Instant) -> Self {
        radio.bits_per_second = radio.bits_per_second.filter(|rate| *rate > 0);
        let mut pacer = Self { radio, release_lead: Duration::ZERO, idle_time: now };
        pacer.release_lead = MAX_RELEASE_LEAD.min(pacer.compute_airtime(ACK_FRAME_BYTES) * 3);
        pacer
    }

    pub fn get_bits_per_second(&self) -> Option<u32> {
        self.radio.bits_per_second
    }

    pub fn get_max_frame_bytes(&self) -> usize {
        usize::from(self.radio.max_frame_bytes).max(MIN_FRAME_BYTES)
    }

    /// Returns the largest plaintext of a frame of at most `max_frame_bytes`, for each priority.
    pub fn list_payload_capacities(&self, max_frame_bytes: usize) -> [usize; 4] {
        let mut limits = [max_frame_bytes; 4];
        if let Some(rate) = self.radio.bits_per_second {
            let limit = (rate as usize / 8000 * BACKGROUND_AIRTIME_MILLIS).max(MIN_BACKGROUND_FRAME_BYTES);
            limits[Priority::Background as usize] = limit.min(max_frame_bytes);
        }
        limits.map(|limit| limit - FRAME_OVERHEAD_BYTES)
    }

    /// Returns `frame_bytes` plus the radio's overhead.
    pub fn count_radio_bytes(&self, frame_bytes: usize) -> usize {
        frame_bytes + usize::from(self.radio.frame_overhead_bytes)
    }

    pub fn compute_airtime(&self, frame_bytes: usize) -> Duration {
        let bits = self.count_radio_bytes(frame_bytes) as u64 * 8;
        Duration::from_micros(
            self.radio.bits_per_second.map_or(0, |rate| (bits * 1_000_000).div_ceil(rate.into())),
        )
    }

    /// Returns how long a receiver may wait for a frame to share. It depends only on the radio, so both ends
    /// compute the same value.
    pub fn compute_ack_delay(&self, ack_delay: AckDelay) -> Duration {
        let long_delay = self.compute_airtime(600).clamp(Duration::from_millis(2), Duration::from_millis(60));
        match ack_delay {
            AckDelay::Immediate => Duration::ZERO,
            AckDelay::Short => long_delay / 2,
            AckDelay::Long => long_delay,
        }
    }

    pub fn get_release_time(&self) -> Instant {
        Instant(self.idle_time.0.saturating_sub(self.release_lead.as_micros() as u64))
    }

    /// Returns when the first bit of a frame that is released at `now` leaves.
    pub fn get_start_time(&self, now: Instant) -> Instant {
        self.idle_time.max(now)
    }

    /// Occupies the radio with a frame, and returns its departure: the time at which its last bit leaves.
    pub fn reserve_airtime(&mut self, now: Instant, frame_bytes: usize) -> Instant {
        self.idle_time = self.get_start_time(now) + self.compute_airtime(frame_bytes);
        self.idle_time
    }
}
