//! Counts of values by the leading bits of their keys, which sort like the values.
//!
//! A merge keeps the longest prefix that fits its byte budget, so the counts stay exact.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;
use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};

use crate::reducers::Ball;
use crate::reducers::short_real::{ShortPair, round_bound_up};

const SIGN_BIT: u64 = 1 << 63;

pub(super) fn to_key(value: f64) -> u64 {
    let bits = (value + 0.0).to_bits();
    if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits }
}

pub(super) fn from_key(key: u64) -> f64 {
    f64::from_bits(if key & SIGN_BIT == 0 { !key } else { key & !SIGN_BIT })
}

pub(super) fn get_prefix(key: u64, shift: u8) -> u64 {
    key.checked_shr(shift.into()).unwrap_or(0)
}

/// The keys of one element of the operand that have `prefix` when shifted right by `shift` bits.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Window {
    pub element: usize,
    pub prefix: u64,
    pub shift: u8,
    /// The number of values below the window.
    pub first_rank: u32,
    pub value_count: u32,
}

impl_payload_value!(Window { element, prefix, shift, first_rank, value_count });

/// The number of values with each prefix.
#[derive(Clone, Default)]
pub(super) struct Buckets {
    pub shift: u8,
    pub counts: BTreeMap<u64, u32>,
    /// The largest upstream error of a value that may lie in the window. It bounds the error of an order
    /// statistic in the window, since no other value can cross it.
    pub error: f64,
    /// For a trimmed mean, in the lower of an element's two windows: the sum of the values between them.
    pub inner_sum: Option<Ball>,
}

impl PayloadValue for Buckets {
    fn write_to(&self, payload: &mut Payload) {
        let mut previous = 0;
        let deltas = self
            .counts
            .iter()
            .map(|(prefix, count)| (prefix - core::mem::replace(&mut previous, *prefix), *count));
        let error = ShortPair(round_bound_up(self.error), 0.0);
        (self.shift, deltas.collect::<Vec<_>>(), error, self.inner_sum).write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let (shift, deltas, ShortPair(error, _), inner_sum): (u8, Vec<(u64, u32)>, _, _) =
            reader.read_value()?;
        let mut prefix = 0u64;
        let counts = deltas.into_iter().map(|(delta, count)| {
            prefix = prefix.wrapping_add(delta);
            (prefix, count)
        });
        Ok(Self { shift, counts: counts.collect(), error, inner_sum })
    }
}

impl Buckets {
    fn add_counts(&mut self, counts: BTreeMap<u64, u32>, extra_shift: u8) {
        for (prefix, count) in counts {
            let total = self.counts.entry(get_prefix(prefix, extra_shift)).or_default();
            *total = total.saturating_add(count);
        }
    }

    fn get_byte_count(&self) -> usize {
        let get_varint_length = |number: u64| (number | 1).ilog2() as usize / 7 + 1;
        let mut previous = 0;
        let lengths = self.counts.iter().map(|(prefix, count)| {
            get_varint_length(prefix - core::mem::replace(&mut previous, *prefix))
                + get_varint_length((*count).into())
        });
        lengths.sum()
    }

    pub fn merge(self, other: Self, byte_budget: usize) -> Self {
        let mut merged = Self {
            shift: self.shift.max(other.shift),
            counts: BTreeMap::new(),
            error: self.error.max(other.error),
            inner_sum: self.inner_sum.zip(other.inner_sum).map(|(left, right)| left + right),
        };
        merged.add_counts(self.counts, merged.shift - self.shift);
        merged.add_counts(other.counts, merged.shift - other.shift);
        while merged.get_byte_count() > byte_budget {
            let counts = core::mem::take(&mut merged.counts);
            merged.add_counts(counts, 1);
            merged.shift = merged.shift.saturating_add(1);
        }
        merged
    }

    /// Returns the buckets as windows within `window`.
    pub fn get_windows(&self, window: Window) -> impl Iterator<Item = Window> + '_ {
        self.counts.iter().scan(window.first_rank, move |rank, (prefix, count)| {
            let first_rank = core::mem::replace(rank, rank.saturating_add(*count));
            Some(Window { prefix: *prefix, shift: self.shift, first_rank, value_count: *count, ..window })
        })
    }
}
