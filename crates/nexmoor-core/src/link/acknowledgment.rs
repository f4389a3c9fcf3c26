//! Acknowledgments of frames: when the receiver sends them, and what the sender concludes from them.
//!
//! A retransmission gets a new frame number, so every round-trip sample is unambiguous.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use super::estimator::Estimator;
use super::outbox::{FragmentId, Outbox};
use super::pacer::{ACK_FRAME_BYTES, Pacer};
use super::session::NumberWindow;
use super::wire::{Ack, AckDelay, MAX_BITMAP_BYTES};
use crate::time::{Duration, Instant};

/// Frames are remembered beyond their timeout, as a late acknowledgment still saves a retransmission.
const MAX_SENT_FRAMES: usize = 128;
/// A frame is reported in this many acknowledgments, as they are lost too.
const REPORT_COUNT: usize = 4;
/// This many unreported frames end the acknowledgment delay.
const MAX_UNREPORTED_FRAMES: usize = 12;
/// Under MAC retries, one acknowledgment covers a **train**: frames without a gap, each within the delay of the previous one.
/// Frames join it for this many delays. An earlier acknowledgment would collide with the rest of the train at the sender.
const TRAIN_DELAY_COUNT: u32 = 2;
/// Under contention, every frame with room repeats the acknowledgment for this long after a frame's arrival.
const PIGGYBACK_PERIOD: Duration = Duration::from_secs(1);

/// Returns for how long further frames may join a train that starts with a frame of `ack_delay`, if it starts one.
fn find_train_time(ack_delay: AckDelay, pacer: &Pacer) -> Option<Duration> {
    (ack_delay == AckDelay::Extended && pacer.has_trains())
        .then(|| pacer.compute_ack_delay(ack_delay) * TRAIN_DELAY_COUNT)
}

/// The receiver's side.
#[derive(Default)]
pub(super) struct AckSchedule {
    /// The number and arrival time of the largest frame that needs an acknowledgment.
    largest: (u64, Instant),
    /// The smallest new frame number of the next acknowledgment, and of each of the previous ones.
    first_numbers: [Option<u64>; REPORT_COUNT],
    unreported_frames: usize,
    /// The radio bytes that the peer retransmits if the next acknowledgment is lost.
    unreported_bytes: usize,
    /// Until when a frame postpones `deadline`, if the unreported frames are a train.
    train_end: Option<Instant>,
    pub deadline: Option<Instant>,
    /// Whether to send the last acknowledgment again when the radio has nothing else to do.
    pub is_repeat_due: bool,
}

impl AckSchedule {
    pub fn record_frame(
        &mut self,
        now: Instant,
        number: u64,
        frame_bytes: usize,
        ack_delay: AckDelay,
        pacer: &Pacer,
    ) {
        let train_time = find_train_time(ack_delay, pacer);
        let is_next = train_time.is_some() && number == self.largest.0 + 1;
        self.train_end = match self.deadline {
            None => train_time.map(|time| now + time),
            Some(_) => self.train_end.filter(|end| is_next && now < *end),
        };
        self.largest = self.largest.max((number, now));
        self.first_numbers[0] = Some(self.first_numbers[0].map_or(number, |first| first.min(number)));
        self.unreported_frames += 1;
        if ack_delay != AckDelay::Immediate {
            self.unreported_bytes =
                self.unreported_bytes.saturating_add(pacer.count_radio_bytes(frame_bytes));
        }
        let is_batch_full = self.unreported_frames >= MAX_UNREPORTED_FRAMES;
        let deadline = if is_batch_full { now } else { now + pacer.compute_ack_delay(ack_delay) };
        let earlier = self.deadline.filter(|_| self.train_end.is_none());
        self.deadline = Some(earlier.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Returns the acknowledgment for a frame that starts at `start_time`, if there is anything to report.
    pub fn build_ack(&self, start_time: Instant, received: &NumberWindow, pacer: &Pacer) -> Option<Ack> {
        let (largest, arrival) = self.largest;
        let is_piggybacked = pacer.contention.is_detected() && start_time - arrival < PIGGYBACK_PERIOD;
        if self.deadline.is_none() && !self.is_repeat_due && !is_piggybacked {
            return None;
        }
        let span = largest - self.first_numbers.iter().flatten().min()?;
        Some(Ack {
            largest: largest as u16,
            hold_time: Some(start_time - arrival),
            bitmap: received.get_bitmap_below(largest),
            bitmap_bytes: span.div_ceil(8).clamp(1, MAX_BITMAP_BYTES as u64) as usize,
        })
    }

    /// Records that the result of `build_ack` was sent. It is repeated if that costs fewer bytes than the
    /// retransmissions that its loss is expected to cause. A MAC that retries loses it only in a jam, which a repetition prolongs.
    pub fn record_ack(&mut self, loss: f32, pacer: &Pacer) {
        let ack_bytes = pacer.count_radio_bytes(ACK_FRAME_BYTES);
        self.is_repeat_due =
            pacer.get_mac_retry_count() == 0 && loss * self.unreported_bytes as f32 > ack_bytes as f32;
        if self.deadline.take().is_some() {
            self.first_numbers.rotate_right(1);
            self.first_numbers[0] = None;
        }
        (self.unreported_frames, self.unreported_bytes) = (0, 0);
    }
}

pub(super) struct SentFrame {
    pub number: u64,
    pub frame_bytes: usize,
    pub departure: Instant,
    /// `None` after the timeout.
    pub deadline: Option<Instant>,
    pub ack_delay: AckDelay,
    pub fragments: Vec<FragmentId>,
}

/// The sender's side: the frames that need an acknowledgment, in the order of their numbers.
#[derive(Default)]
pub(super) struct SentLog {
    frames: VecDeque<SentFrame>,
    pub in_flight_count: usize,
    pub in_flight_bytes: usize,
    /// One more than the largest acknowledged frame number.
    acknowledged_end: u64,
    pub deadline: Option<Instant>,
}

impl SentLog {
    /// Adds `frame`. The earlier frames of its train time out with it.
    pub fn record_frame(&mut self, frame: SentFrame, pacer: &Pacer) {
        if let Some(train_time) = find_train_time(frame.ack_delay, pacer) {
            let recent = self.frames.iter_mut().rev().take_while(|other| {
                other.ack_delay == frame.ack_delay && frame.departure < other.departure + train_time
            });
            recent.for_each(|other| other.deadline = other.deadline.and(other.deadline.max(frame.deadline)));
        }
        if self.frames.len() >= MAX_SENT_FRAMES
            && let Some(index) = self.frames.iter().position(|frame| frame.deadline.is_none())
        {
            self.frames.remove(index);
        }
        self.frames.push_back(frame);
        self.update_deadline();
    }

    fn update_deadline(&mut self) {
        let in_flight = self.frames.iter().filter(|frame| frame.deadline.is_some());
        self.in_flight_count = in_flight.clone().count();
        self.in_flight_bytes = in_flight.clone().map(|frame| frame.frame_bytes).sum();
        self.deadline = in_flight.filter_map(|frame| frame.deadline).min();
    }

    /// Returns the size of the longest frame, of data or a probe, that times out at `now`.
    pub fn find_longest_expired(&self, now: Instant) -> Option<usize> {
        self.deadline.filter(|deadline| *deadline <= now)?;
        let expired =
            self.frames.iter().filter(|frame| frame.deadline.is_some_and(|deadline| deadline <= now));
        expired.map(|frame| frame.frame_bytes).max()
    }

    /// Schedules the fragments of the frames that timed out for retransmission. Returns the size of the longest
    /// such frame that carried data.
    pub fn expire_frames(&mut self, now: Instant, outbox: &mut Outbox) -> Option<usize> {
        let mut expired_bytes = None;
        for frame in &mut self.frames {
            if frame.deadline.take_if(|deadline| *deadline <= now).is_some() && !frame.fragments.is_empty() {
                expired_bytes = expired_bytes.max(Some(frame.frame_bytes));
                frame.fragments.iter().for_each(|fragment| outbox.expire_fragment(fragment, frame.number));
            }
        }
        self.update_deadline();
        expired_bytes
    }

    /// Returns the full number of `ack.largest`, given the number of the next frame to send.
    pub fn expand_number(ack: &Ack, next_number: u64) -> Option<u64> {
        let last_number = next_number.checked_sub(1)?;
        last_number.checked_sub((last_number as u16).wrapping_sub(ack.largest).into())
    }

    /// Updates the estimates from the first acknowledgment of frame `largest`. `arrival` is the time at which
    /// the acknowledgment's frame arrived, and `airtime` is that frame's airtime. Returns the round trip.
    pub fn measure_round_trip(
        &self,
        largest: u64,
        hold_time: Duration,
        arrival: Instant,
        airtime: Duration,
        estimator: &mut Estimator,
        pacer: &mut Pacer,
    ) -> Option<Duration> {
        let frame = &self.frames[self.frames.binary_search_by_key(&largest, |frame| frame.number).ok()?];
        let sample = (arrival - frame.departure).saturating_sub(hold_time + airtime);
        pacer.contention.record_round_trip(arrival, sample, estimator.get_round_trip_time());
        estimator.record_round_trip(arrival, sample);
        if pacer.compute_airtime(frame.frame_bytes) + airtime <= pacer.compute_min_retry_time() * 2 {
            estimator.record_short_round_trip(sample);
        }
        estimator
            .record_ack_latency(hold_time.saturating_sub(pacer.compute_ack_delay(frame.ack_delay)) + airtime);
        Some(sample)
    }

    /// Releases the acknowledged fragments. Returns whether `largest` is new, which proves two-way contact. If
    /// `is_ordered`, a frame that `ack` reports as missing is retransmitted before its timeout.
    pub fn handle_ack(
        &mut self,
        (largest, ack): (u64, &Ack),
        is_ordered: bool,
        outbox: &mut Outbox,
        mut record_outcome: impl FnMut(&SentFrame, bool),
    ) -> bool {
        self.frames.retain(|frame| {
            let Some(distance) = largest.checked_sub(frame.number) else { return true };
            let is_covered = distance <= ack.bitmap_bytes as u64 * 8;
            let is_received = distance == 0 || (is_covered && ack.bitmap >> (distance - 1) & 1 == 1);
            if is_received {
                frame.fragments.iter().for_each(|fragment| outbox.acknowledge_fragment(fragment));
            } else if frame.deadline.is_some() && is_ordered && is_covered {
                frame.fragments.iter().for_each(|fragment| outbox.expire_fragment(fragment, frame.number));
            } else if frame.deadline.is_some() {
                // A later frame may have overtaken this one.
                return true;
            }
            if is_covered {
                record_outcome(frame, !is_received);
            }
            false
        });
        self.update_deadline();
        let is_new = largest >= self.acknowledged_end;
        self.acknowledged_end = self.acknowledged_end.max(largest + 1);
        is_new
    }
}
