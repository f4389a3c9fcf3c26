//! Keeps hidden terminals from jamming a receiver.
//!
//! Under MAC retries, two senders that do not hear each other repeat their frames together until both have used every attempt, and any frame
//! that arrives meanwhile joins them. [`DeviceWindow`] keeps a device from making its own neighbors answer at once, and
//! [`CollisionBackoff`] separates senders that have collided. See `journal/decisions/hidden-terminals.md`.
//!
//! A UDP socket does not show how many frames wait in the MAC's queue, and each of them prolongs a jam. So after a timeout, a link is
//! **recovering**: it has one frame in flight until its next acknowledgment. See `journal/decisions/link-recovery.md`.

use alloc::vec::Vec;

use crate::time::{Duration, Instant};

/// Most collisions involve two senders, which a pause of this share of their frames' retries separates.
const PAUSE_SHARE: f32 = 0.4;
/// Toward a receiver with few senders, a pause lasts at most this many collisions of full frames. A longer one leaves it idle.
const MAX_UNCROWDED_COLLISION_COUNT: u32 = 3;

/// The unacknowledged data frames of all links together. A frame counts only for a limited time, so that a dead or slow
/// neighbor cannot keep the others waiting.
#[derive(Default)]
pub(super) struct DeviceWindow {
    /// The peer index, the number and the expiry of each frame.
    frames: Vec<(usize, u64, Instant)>,
}

impl DeviceWindow {
    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.frames.iter().map(|(_, _, expiry)| *expiry).min()
    }

    pub fn record_frame(&mut self, peer: usize, number: u64, expiry: Instant) {
        self.frames.push((peer, number, expiry));
    }

    /// Removes the frames to `peer` up to the acknowledged number `largest`.
    pub fn record_ack(&mut self, peer: usize, largest: u64) {
        self.frames.retain(|(other, number, _)| *other != peer || *number > largest);
    }

    pub fn expire_frames(&mut self, now: Instant) {
        self.frames.retain(|(_, _, expiry)| *expiry > now);
    }
}

/// Binary exponential backoff of one link's data, probes and handshakes. Every timeout counts as a collision, so it
/// applies only under MAC retries, which hide random loss, and during congestion.
pub(super) struct CollisionBackoff {
    /// [`PeerConfig::hidden_count`](super::PeerConfig::hidden_count), which limits `contender_count`.
    pub hidden_count: u8,
    /// The assumed number of senders that compete for the peer.
    contender_count: u8,
    max_range: Duration,
    /// Until this time, the link only answers the peer's frames.
    pub pause_end: Option<Instant>,
    /// Whether a frame has timed out since the latest acknowledgment.
    pub is_recovering: bool,
}

impl CollisionBackoff {
    /// `collision_time` is that of a full frame.
    pub fn new(hidden_count: u8, collision_time: Duration) -> Self {
        let is_crowded = usize::from(hidden_count) >= super::MAX_UNCROWDED_SENDER_COUNT;
        let max_range =
            if is_crowded { Duration::MAX } else { collision_time * MAX_UNCROWDED_COLLISION_COUNT };
        Self { hidden_count, contender_count: 0, max_range, pause_end: None, is_recovering: false }
    }

    /// Starts a pause whose mean is [`PAUSE_SHARE`] of `collision_time` for each contender. `fraction` is a uniform sample of [0, 1).
    pub fn record_timeout(&mut self, now: Instant, collision_time: Duration, fraction: f32) {
        let max_count = (f32::from(self.hidden_count) / PAUSE_SHARE) as u8;
        self.contender_count = self.contender_count.saturating_mul(2).saturating_add(1).min(max_count);
        let range = collision_time.mul_f32(2.0 * PAUSE_SHARE * f32::from(self.contender_count));
        let pause = range.min(self.max_range).mul_f32(fraction);
        self.pause_end = self.pause_end.max((!pause.is_zero()).then(|| now + pause));
    }

    /// Shrinks the range of the next pause, more slowly if the other senders are many, since those are still waiting. If the radio
    /// `is_quiet`, most timeouts are lost acknowledgments, and the range is reset.
    pub fn record_ack(&mut self, is_quiet: bool) {
        self.is_recovering = false;
        self.contender_count *= u8::from(!is_quiet);
        let is_crowded = usize::from(self.hidden_count) >= super::MAX_UNCROWDED_SENDER_COUNT;
        self.contender_count = (u16::from(self.contender_count) * if is_crowded { 9 } else { 7 } / 10) as u8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_doubles_up_to_the_number_of_hidden_senders() {
        let measure_pauses_ds = |backoff: &mut CollisionBackoff| {
            [(); 5].map(|()| {
                backoff.record_timeout(Instant(0), Duration::from_secs(1), 0.5);
                backoff.pause_end.take().map_or(0, |end| ((end - Instant(0)).as_millis() + 50) / 100)
            })
        };
        let mut backoff = CollisionBackoff::new(11, Duration::from_secs(1));
        assert_eq!(measure_pauses_ds(&mut backoff), [4, 12, 28, 60, 108]);
        (0..9).for_each(|_| backoff.record_ack(false));
        assert_eq!(measure_pauses_ds(&mut backoff)[0], 68);
        backoff.record_ack(true);
        assert_eq!(measure_pauses_ds(&mut backoff)[0], 4);
        assert_eq!(measure_pauses_ds(&mut CollisionBackoff::new(0, Duration::from_secs(1))), [0; 5]);
        assert_eq!(
            measure_pauses_ds(&mut CollisionBackoff::new(5, Duration::from_secs(1))),
            [4, 12, 15, 15, 15]
        );
    }

    #[test]
    fn a_frame_leaves_the_window_with_its_acknowledgment_or_its_expiry() {
        let mut window = DeviceWindow::default();
        [(0, 7, 10), (0, 8, 20), (1, 3, 30)]
            .into_iter()
            .for_each(|(peer, number, expiry)| window.record_frame(peer, number, Instant(expiry)));
        window.record_ack(0, 7);
        assert_eq!((window.get_frame_count(), window.get_deadline()), (2, Some(Instant(20))));
        window.expire_frames(Instant(20));
        assert_eq!((window.get_frame_count(), window.get_deadline()), (1, Some(Instant(30))));
    }
}
