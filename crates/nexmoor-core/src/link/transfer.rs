//! The transmission of one message: its fragments and the state of each.
//!
//! The fragments partition the message. One is split when it is sent, so the frame size may change at any time.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use super::inbox::MIN_FRAGMENT_BYTES;
use super::wire::{AckDelay, Data, FragmentHeader, PayloadWriter, count_header_bytes};

/// A fragment leaves this many bytes for an acknowledgment in a plaintext of more than [`MIN_SHARED_CAPACITY`].
const ACK_RESERVE_BYTES: usize = 6;
const MIN_SHARED_CAPACITY: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FragmentState {
    Unsent,
    /// Last sent in frame `frame_number`, with `copy_count` redundant copies still to send.
    Sent {
        frame_number: u64,
        copy_count: u8,
    },
    Acknowledged,
}

struct Fragment {
    range: Range<usize>,
    state: FragmentState,
}

impl Fragment {
    fn is_in_frame(&self, number: u64) -> bool {
        matches!(self.state, FragmentState::Sent { frame_number, .. } if frame_number == number)
    }
}

pub(super) struct Transfer {
    pub message_id: u64,
    /// `None` for a message that fits one frame.
    pub lane: Option<usize>,
    pub is_started: bool,
    fragments: Vec<Fragment>,
}

impl Transfer {
    /// Returns whether a message needs a lane in frames with `capacity` bytes of plaintext.
    pub fn is_fragmented(message_id: u64, message_bytes: usize, capacity: usize) -> bool {
        count_header_bytes(message_id, None) + message_bytes > capacity
    }

    pub fn new(message_id: u64, lane: Option<usize>, message_bytes: usize) -> Self {
        let fragments = vec![Fragment { range: 0..message_bytes, state: FragmentState::Unsent }];
        Self { message_id, lane, is_started: false, fragments }
    }

    /// Returns how many frames with `capacity` bytes of plaintext the unacknowledged fragments need.
    pub fn count_pending_frames(&self, capacity: usize) -> usize {
        let pending = self.fragments.iter().filter(|fragment| fragment.state != FragmentState::Acknowledged);
        pending.map(|fragment| fragment.range.len().div_ceil(capacity).max(1)).sum()
    }

    pub fn is_complete(&self) -> bool {
        self.fragments.iter().all(|fragment| fragment.state == FragmentState::Acknowledged)
    }

    /// Returns the index of the next fragment to send, and whether it is a redundant copy.
    pub fn find_next_fragment(&self) -> Option<(usize, bool)> {
        if let Some(index) =
            self.fragments.iter().position(|fragment| fragment.state == FragmentState::Unsent)
        {
            return Some((index, false));
        }
        let copies = self.fragments.iter().enumerate().filter_map(|(index, fragment)| match fragment.state {
            FragmentState::Sent { frame_number, copy_count: 1.. } => Some((frame_number, index)),
            _ => None,
        });
        copies.min().map(|(_, index)| (index, true))
    }

    pub fn is_in_frame(&self, index: usize, number: u64) -> bool {
        self.fragments[index].is_in_frame(number)
    }

    /// Splits fragment `index` to fill `writer`, if it is too long for a frame of its own.
    fn split_fragment(&mut self, index: usize, writer: &PayloadWriter) {
        let Fragment { range, state } = &mut self.fragments[index];
        let capacity = writer.get_capacity();
        let reserved_bytes = count_header_bytes(self.message_id, Some(range.start))
            + if capacity > MIN_SHARED_CAPACITY { ACK_RESERVE_BYTES } else { 0 };
        let length = writer.count_free_bytes().saturating_sub(reserved_bytes);
        if range.len() + reserved_bytes > capacity && length >= MIN_FRAGMENT_BYTES {
            let middle = (range.start + length).min(range.end - MIN_FRAGMENT_BYTES);
            let remainder = Fragment { range: middle..range.end, state: *state };
            range.end = middle;
            self.fragments.insert(index + 1, remainder);
        }
    }

    /// Writes fragment `index`, or its first part. Returns the written range of `message`, if it fitted.
    pub fn write_fragment(
        &mut self,
        index: usize,
        message: &[u8],
        ack_delay: AckDelay,
        writer: &mut PayloadWriter,
    ) -> Option<Range<usize>> {
        if self.lane.is_some() {
            self.split_fragment(index, writer);
        }
        let range = self.fragments[index].range.clone();
        let is_last = range.end == message.len();
        let data = Data {
            message_id: self.message_id,
            ack_delay,
            fragment: self.lane.map(|lane| FragmentHeader { lane, offset: range.start, is_last }),
            bytes: &message[range.clone()],
        };
        writer.push_data(data).then_some(range)
    }

    /// Records a transmission. `copy_count` redundant copies follow, unless this one is itself a copy.
    pub fn record_transmission(&mut self, index: usize, frame_number: u64, copy_count: u8) {
        let state = &mut self.fragments[index].state;
        let copy_count = match *state {
            FragmentState::Sent { copy_count, .. } => copy_count.saturating_sub(1),
            _ => copy_count,
        };
        *state = FragmentState::Sent { frame_number, copy_count };
        self.is_started = true;
    }

    fn find_fragments(&mut self, range: &Range<usize>) -> impl Iterator<Item = &mut Fragment> {
        self.fragments
            .iter_mut()
            .filter(move |fragment| range.start <= fragment.range.start && fragment.range.end <= range.end)
    }

    /// Schedules the retransmission of `range`, unless it was acknowledged or sent again after `frame_number`.
    pub fn expire_range(&mut self, range: &Range<usize>, frame_number: u64) {
        for fragment in self.find_fragments(range).filter(|fragment| fragment.is_in_frame(frame_number)) {
            fragment.state = FragmentState::Unsent;
        }
    }

    pub fn acknowledge_range(&mut self, range: &Range<usize>) {
        self.find_fragments(range).for_each(|fragment| fragment.state = FragmentState::Acknowledged);
    }
}
