//! The largest frame that one link sends, for links that lose long frames and deliver short ones.
//!
//! The limit falls when too many recent lost frames are longer than every delivered one. Under a loss `p` that
//! ignores length, the `n` longest frames of a series are all lost with probability `p^n`. The limit doubles again
//! after a hold time, which grows with each reduction until a frame of the failing length is delivered.

use alloc::collections::VecDeque;

use super::MIN_FRAME_BYTES;
use crate::time::{Duration, Instant};

const OUTCOME_COUNT: usize = 32;
/// The limit falls when the lost long frames exceed the lost short frames by this count.
const MAX_EXCESS_LOSS_COUNT: isize = 10;
const MIN_HOLD_TIME: Duration = Duration::from_secs(2);
const MAX_HOLD_TIME: Duration = Duration::from_secs(1800);
const HOLD_TIME_FACTOR: u32 = 4;

#[derive(Clone, Copy)]
struct Outcome {
    frame_bytes: u16,
    is_lost: bool,
}

pub(super) struct FrameSize {
    limit: usize,
    radio_limit: usize,
    /// The newest is first.
    outcomes: VecDeque<Outcome>,
    /// The length of the longest frame that was lost before the last reduction.
    failing_bytes: usize,
    hold_time: Duration,
    growth_time: Instant,
}

impl FrameSize {
    pub fn new(radio_limit: usize) -> Self {
        Self {
            limit: radio_limit,
            radio_limit,
            outcomes: VecDeque::new(),
            failing_bytes: 0,
            hold_time: Duration::ZERO,
            growth_time: Instant::default(),
        }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    /// Doubles the limit once for each hold time that has passed.
    pub fn raise_limit(&mut self, now: Instant) {
        while self.limit < self.radio_limit && self.growth_time <= now {
            self.limit = (self.limit * 2).min(self.radio_limit);
            self.growth_time = self.growth_time + self.hold_time;
        }
    }

    /// Records what an acknowledgment reported about a frame.
    pub fn record_outcome(&mut self, now: Instant, frame_bytes: usize, is_lost: bool) {
        if frame_bytes > self.limit {
            return;
        }
        if !is_lost && frame_bytes >= self.failing_bytes {
            (self.hold_time, self.growth_time) = (Duration::ZERO, now);
        }
        self.outcomes.truncate(OUTCOME_COUNT - 1);
        self.outcomes.push_front(Outcome { frame_bytes: frame_bytes as u16, is_lost });
        if !is_lost && let Some((delivered_bytes, lost_bytes)) = self.find_length_threshold() {
            self.limit = (lost_bytes / 2).max(delivered_bytes);
            self.failing_bytes = lost_bytes;
            self.hold_time = (self.hold_time * HOLD_TIME_FACTOR).clamp(MIN_HOLD_TIME, MAX_HOLD_TIME);
            self.growth_time = now + self.hold_time;
            self.outcomes.clear();
        }
    }

    /// Returns the longest delivered and the longest lost length of a recent series whose losses depend on length.
    fn find_length_threshold(&self) -> Option<(usize, usize)> {
        let mut delivered_bytes = MIN_FRAME_BYTES as u16;
        (1..).zip(&self.outcomes).find_map(|(series_length, oldest)| {
            if !oldest.is_lost {
                delivered_bytes = delivered_bytes.max(oldest.frame_bytes);
                return None;
            }
            let losses = self.outcomes.range(..series_length).filter(|outcome| outcome.is_lost);
            let lengths = losses.map(|outcome| outcome.frame_bytes);
            let excess_count: isize =
                lengths.clone().map(|bytes| if bytes > delivered_bytes { 1 } else { -1 }).sum();
            (excess_count >= MAX_EXCESS_LOSS_COUNT).then_some((delivered_bytes.into(), lengths.max()?.into()))
        })
    }
}
