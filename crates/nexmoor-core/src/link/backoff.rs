//! One link's congestion control: a random pause after each timeout, and a window.
//!
//! Senders that collided time out together, so the pause must separate them. Its range grows with the device's load
//! and with the timeouts since the last acknowledgment. A frame that is lost on a quiet radio is repeated at once.

use super::pacer::Pacer;
use crate::time::{Duration, Instant};

/// Bounds the bursts on a radio without a rate limit, and keeps the frames in flight inside one bitmap.
const MAX_FRAMES_IN_FLIGHT: usize = 48;
/// The window under contention. A larger one overflows the driver's queue with short frames, as channel access takes
/// longer than their airtime.
const CONTENDED_WINDOW: usize = 12;
/// This many timeouts in a row are attributed to random loss, with and without contention.
const CONTENDED_FREE_TIMEOUT_COUNT: u8 = 3;
const UNCONTENDED_FREE_TIMEOUT_COUNT: u8 = 6;
/// The pause's range, in slots, at a load of 1.
const SLOTS_PER_LOAD: f32 = 3.0;
/// The slots that each further timeout adds to that range, and the limit of their sum.
const SLOTS_PER_TIMEOUT: f32 = 0.2;
const MAX_TIMEOUT_SLOTS: f32 = 4.0;

#[derive(Default)]
pub(super) struct Backoff {
    /// The retransmission timeouts since data was last acknowledged.
    timeout_count: u8,
    /// The mean of the range that the last pause was drawn from.
    mean_pause: Duration,
    /// No data is sent before this time.
    pub pause_end: Option<Instant>,
}

impl Backoff {
    pub fn get_mean_pause(&self) -> Duration {
        self.mean_pause
    }

    /// Returns whether a data frame may join `in_flight_count` unacknowledged frames.
    pub fn is_window_open(&self, in_flight_count: usize, has_contention: bool) -> bool {
        let window = match has_contention {
            true if self.timeout_count > CONTENDED_FREE_TIMEOUT_COUNT => 1,
            true => CONTENDED_WINDOW,
            false => MAX_FRAMES_IN_FLIGHT,
        };
        self.pause_end.is_none() && in_flight_count < window
    }

    /// Starts a pause after the timeout of a frame of `frame_bytes`.
    pub fn record_timeout(
        &mut self,
        now: Instant,
        frame_bytes: usize,
        round_trip_time: Duration,
        pacer: &mut Pacer,
    ) {
        self.timeout_count = self.timeout_count.saturating_add(1);
        let free_count = if pacer.contention.is_detected() {
            CONTENDED_FREE_TIMEOUT_COUNT
        } else {
            UNCONTENDED_FREE_TIMEOUT_COUNT
        };
        let timeout_slots = SLOTS_PER_TIMEOUT * f32::from(self.timeout_count.saturating_sub(free_count));
        let slot_count =
            SLOTS_PER_LOAD * pacer.contention.get_colliding_load(now) + timeout_slots.min(MAX_TIMEOUT_SLOTS);
        // A slot is the interval in which a full frame of another sender overlaps this one, with the delay's jitter.
        let slot_time =
            pacer.estimate_occupancy(frame_bytes + pacer.get_max_frame_bytes()) + round_trip_time / 8;
        self.mean_pause = slot_time.mul_f32(slot_count / 2.0);
        self.pause_end =
            self.pause_end.max(Some(now + slot_time.mul_f32(slot_count * pacer.draw_fraction())));
    }
}
