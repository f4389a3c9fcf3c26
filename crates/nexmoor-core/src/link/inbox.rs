//! Reassembly and duplicate suppression for one session.
//!
//! A fragmented message occupies a lane, which the sender reuses only after it completed or abandoned the
//! message. Memory is therefore bounded without ever evicting an acknowledged fragment that is still needed.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::Range;

use super::MAX_MESSAGE_BYTES;
use super::session::NumberWindow;
use super::wire::Data;

/// Lane `k` below this count belongs to priority `k` and takes any message. The others are shared.
pub(super) const RESERVED_LANE_COUNT: usize = 4;
const SHARED_LANE_BYTES: usize = 4096;
/// Every fragment but a whole message is at least this long, which bounds the number of received ranges.
pub(super) const MIN_FRAGMENT_BYTES: usize = 8;
/// Duplicates are recognized among the last `128 * WINDOW_COUNT` message ids.
const WINDOW_COUNT: u64 = 8;

pub(super) fn get_lane_capacity(lane: usize) -> usize {
    if lane < RESERVED_LANE_COUNT { MAX_MESSAGE_BYTES } else { SHARED_LANE_BYTES }
}

#[derive(Default)]
struct Lane {
    message_id: u64,
    is_closed: bool,
    buffer: Vec<u8>,
    /// The received ranges of `buffer`. They neither overlap nor touch.
    ranges: Vec<Range<usize>>,
    message_bytes: Option<usize>,
}

impl Lane {
    /// Stores `bytes` at `offset`, and returns the received range that contains them.
    fn insert_bytes(&mut self, offset: usize, bytes: &[u8]) -> Range<usize> {
        let mut merged = offset..offset + bytes.len();
        self.buffer.resize(self.buffer.len().max(merged.end), 0);
        self.buffer[merged.clone()].copy_from_slice(bytes);
        self.ranges.retain(|range| {
            let is_disjoint = range.end < merged.start || merged.end < range.start;
            if !is_disjoint {
                merged = merged.start.min(range.start)..merged.end.max(range.end);
            }
            is_disjoint
        });
        self.ranges.push(merged.clone());
        merged
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    lanes: BTreeMap<usize, Lane>,
    /// The recent whole messages. Id `k` is number `k / WINDOW_COUNT` of window `k % WINDOW_COUNT`.
    delivered: [NumberWindow; WINDOW_COUNT as usize],
}

impl Inbox {
    /// Returns the message that `data` completes, unless it was recently delivered.
    pub fn insert_data(&mut self, data: Data) -> Option<Vec<u8>> {
        let message_id = data.message_id;
        let Some(header) = data.fragment else {
            let window = &mut self.delivered[(message_id % WINDOW_COUNT) as usize];
            let is_new =
                !window.contains_number(message_id / WINDOW_COUNT) && data.bytes.len() <= MAX_MESSAGE_BYTES;
            window.insert_number(message_id / WINDOW_COUNT);
            return is_new.then(|| data.bytes.to_vec());
        };
        let lane = self.lanes.entry(header.lane).or_default();
        if message_id > lane.message_id {
            *lane = Lane { message_id, ..Lane::default() };
        }
        let end = header.offset.saturating_add(data.bytes.len());
        let is_too_short = data.bytes.len() < MIN_FRAGMENT_BYTES && header.offset > 0;
        if message_id < lane.message_id
            || lane.is_closed
            || is_too_short
            || end > get_lane_capacity(header.lane)
        {
            return None;
        }
        let received = lane.insert_bytes(header.offset, data.bytes);
        if header.is_last {
            lane.message_bytes = Some(end);
        }
        if received != (0..lane.message_bytes?) {
            return None;
        }
        let mut message =
            core::mem::replace(lane, Lane { message_id, is_closed: true, ..Lane::default() }).buffer;
        message.truncate(received.end);
        Some(message)
    }
}
