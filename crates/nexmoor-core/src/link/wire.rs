//! The plaintext of a session frame: a sequence of chunks. The Noise prologue carries this format's version.
//!
//! ```text
//! acknowledgment  0000 nnnn   largest: u16   hold time: u8   bitmap: n bytes
//! probe           0001 0000
//! data            1fzl ddii   id >> 2: varint   [f: offset << 5 | lane: varint]   [l: length: varint]   bytes
//! ```
//! `f` marks a fragment and `z` the last one, `dd` is the [`AckDelay`] and `ii` the low bits of the message
//! id. A data chunk without `l` extends to the end of the frame.

use alloc::vec::Vec;

use super::Priority;
use crate::time::Duration;

const PROBE_TAG: u8 = 0x10;
const DATA_FLAG: u8 = 0x80;
const FRAGMENT_FLAG: u8 = 0x40;
const LAST_FLAG: u8 = 0x20;
const LENGTH_FLAG: u8 = 0x10;
const LANE_BITS: u32 = 5;
/// The number of fragmented messages that can be in progress on a link.
pub(super) const LANE_COUNT: usize = 1 << LANE_BITS;
pub(super) const MAX_BITMAP_BYTES: usize = 15;
/// A hold time `t` is coded as `sqrt(t / HOLD_UNIT_MICROS)`, which spans a second in one byte.
const HOLD_UNIT_MICROS: u64 = 16;

/// How long the receiver may delay its acknowledgment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub(super) enum AckDelay {
    Immediate,
    Short,
    Long,
    Extended,
}

impl AckDelay {
    /// Returns the delay for data of `priority`. Under contention a sender asks for fewer acknowledgments, as each
    /// can destroy a frame that it is receiving.
    pub fn from_priority(priority: Priority, has_contention: bool) -> Self {
        match (priority, has_contention) {
            (Priority::Critical, _) => Self::Immediate,
            (Priority::Urgent, false) => Self::Short,
            (_, false) => Self::Long,
            (_, true) => Self::Extended,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ack {
    /// The low bits of the largest received frame number that needs an acknowledgment.
    pub largest: u16,
    /// The time from that frame's arrival to this acknowledgment, or `None` if it exceeds the code's range.
    pub hold_time: Option<Duration>,
    /// Bit `k` is set if frame `largest - 1 - k` arrived.
    pub bitmap: u128,
    pub bitmap_bytes: usize,
}

/// The position of a fragment in its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FragmentHeader {
    pub lane: usize,
    pub offset: usize,
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Data<'a> {
    pub message_id: u64,
    pub ack_delay: AckDelay,
    /// `None` for a whole message.
    pub fragment: Option<FragmentHeader>,
    pub bytes: &'a [u8],
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Chunk<'a> {
    Ack(Ack),
    Probe,
    Data(Data<'a>),
}

fn count_varint_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

fn encode_varint(value: u64, buffer: &mut [u8; 10]) -> &[u8] {
    postcard::to_slice(&value, buffer).expect("a u64 varint has at most 10 bytes")
}

fn decode_varint(input: &mut &[u8]) -> Option<u64> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

/// Returns the header size of a data chunk that ends its frame.
pub(super) fn count_header_bytes(message_id: u64, fragment_offset: Option<usize>) -> usize {
    let position_bytes = fragment_offset.map_or(0, |offset| count_varint_bytes((offset as u64) << LANE_BITS));
    1 + count_varint_bytes(message_id >> 2) + position_bytes
}

/// Removes the first chunk from `input`. Returns `None` if `input` is empty or malformed.
pub(super) fn decode_chunk<'a>(input: &mut &'a [u8]) -> Option<Chunk<'a>> {
    let tag = *input.split_off_first()?;
    if tag < PROBE_TAG {
        let bitmap_bytes = usize::from(tag);
        let body = input.split_off(..3 + bitmap_bytes)?;
        return Some(Chunk::Ack(Ack {
            largest: u16::from_le_bytes([body[0], body[1]]),
            hold_time: (body[2] < u8::MAX)
                .then(|| Duration::from_micros(u64::from(body[2]).pow(2) * HOLD_UNIT_MICROS)),
            bitmap: body[3..].iter().rev().fold(0, |bitmap, byte| bitmap << 8 | u128::from(*byte)),
            bitmap_bytes,
        }));
    }
    if tag & DATA_FLAG == 0 {
        return (tag == PROBE_TAG).then_some(Chunk::Probe);
    }
    let ack_delay = *[AckDelay::Immediate, AckDelay::Short, AckDelay::Long, AckDelay::Extended]
        .get(usize::from(tag >> 2 & 3))?;
    let message_id = decode_varint(input)?.checked_mul(4)? | u64::from(tag & 3);
    let mut fragment = None;
    if tag & FRAGMENT_FLAG != 0 {
        let position = usize::try_from(decode_varint(input)?).ok()?;
        let is_last = tag & LAST_FLAG != 0;
        fragment =
            Some(FragmentHeader { lane: position % LANE_COUNT, offset: position / LANE_COUNT, is_last });
    }
    let length =
        if tag & LENGTH_FLAG == 0 { input.len() } else { usize::try_from(decode_varint(input)?).ok()? };
    Some(Chunk::Data(Data { message_id, ack_delay, fragment, bytes: input.split_off(..length)? }))
}

/// Builds a plaintext of at most `capacity` bytes. A `push_*` call returns whether the chunk fitted.
pub(super) struct PayloadWriter {
    capacity: usize,
    bytes: Vec<u8>,
    /// The sizes of the last data chunk's header and body. That chunk ends the frame and has no length yet.
    last_data: Option<(usize, usize)>,
}

impl PayloadWriter {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, bytes: Vec::with_capacity(capacity.min(512)), last_data: None }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Returns the size of the largest data chunk that still fits, with its header.
    pub fn count_free_bytes(&self) -> usize {
        let length_bytes = self.last_data.map_or(0, |(_, body_bytes)| count_varint_bytes(body_bytes as u64));
        self.capacity.saturating_sub(self.bytes.len() + length_bytes)
    }

    fn push_control(&mut self, chunk: &[u8]) -> bool {
        let is_fitting = self.bytes.len() + chunk.len() <= self.capacity;
        if is_fitting {
            self.bytes.splice(..0, chunk.iter().copied());
        }
        is_fitting
    }

    pub fn push_probe(&mut self) -> bool {
        self.push_control(&[PROBE_TAG])
    }

    pub fn push_ack(&mut self, ack: Ack) -> bool {
        let hold_code = ack
            .hold_time
            .and_then(|time| u8::try_from((time.as_micros() as u64 / HOLD_UNIT_MICROS).isqrt()).ok());
        let mut chunk = [0; 20];
        chunk[0] = ack.bitmap_bytes as u8;
        chunk[1..3].copy_from_slice(&ack.largest.to_le_bytes());
        chunk[3] = hold_code.unwrap_or(u8::MAX);
        chunk[4..].copy_from_slice(&ack.bitmap.to_le_bytes());
        self.push_control(&chunk[..4 + ack.bitmap_bytes])
    }

    pub fn push_data(&mut self, data: Data) -> bool {
        let header_bytes = count_header_bytes(data.message_id, data.fragment.map(|fragment| fragment.offset));
        if header_bytes + data.bytes.len() > self.count_free_bytes() {
            return false;
        }
        let buffer = &mut [0; 10];
        if let Some((header_bytes, body_bytes)) = self.last_data {
            let body_start = self.bytes.len() - body_bytes;
            self.bytes[body_start - header_bytes] |= LENGTH_FLAG;
            self.bytes
                .splice(body_start..body_start, encode_varint(body_bytes as u64, buffer).iter().copied());
        }
        let flags =
            data.fragment.map_or(0, |fragment| FRAGMENT_FLAG | if fragment.is_last { LAST_FLAG } else { 0 });
        self.bytes.push(DATA_FLAG | flags | (data.ack_delay as u8) << 2 | (data.message_id & 3) as u8);
        self.bytes.extend_from_slice(encode_varint(data.message_id >> 2, buffer));
        if let Some(fragment) = data.fragment {
            self.bytes.extend_from_slice(encode_varint(
                (fragment.offset * LANE_COUNT + fragment.lane) as u64,
                buffer,
            ));
        }
        self.bytes.extend_from_slice(data.bytes);
        self.last_data = Some((header_bytes, data.bytes.len()));
        true
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }
}
