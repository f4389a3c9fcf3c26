//! Closed intervals of non-negative prices.

use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};

use crate::reducers::allocation::bracket::HIGHEST_PRICE;

/// A range of fewer `f64` values than this is a rounding error, and may grow by half when it is encoded. A wider one
/// may span a constant part of a total, with steep parts right beside it, and is encoded exactly.
const NARROW_WIDTH: u64 = 1 << 24;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct PriceRange {
    pub low: f64,
    pub high: f64,
}

impl PriceRange {
    pub(super) const ALL: Self = Self { low: 0.0, high: HIGHEST_PRICE };

    pub(super) fn from_price(price: f64) -> Self {
        Self { low: price, high: price }
    }

    pub(super) fn clamp_price(self, price: f64) -> f64 {
        price.max(self.low).min(self.high)
    }

    pub(super) fn compute_hull(self, other: Self) -> Self {
        Self { low: self.low.min(other.low), high: self.high.max(other.high) }
    }

    /// Returns two adjacent prices: `low` satisfies `is_below` or is 0, and `high` fails it or is the highest price.
    pub(super) fn find_boundary(is_below: impl Fn(f64) -> bool) -> Self {
        let (mut low, mut high) = (0, HIGHEST_PRICE.to_bits());
        while high - low > 1 {
            let middle = u64::midpoint(low, high);
            *if is_below(f64::from_bits(middle)) { &mut low } else { &mut high } = middle;
        }
        Self { low: f64::from_bits(low), high: f64::from_bits(high) }
    }
}

/// The decoded range contains the encoded one.
impl PayloadValue for PriceRange {
    fn write_to(&self, payload: &mut Payload) {
        let [low, high] = [self.low, self.high].map(|price| price.abs().to_bits());
        let width = high.saturating_sub(low);
        let shift = if width < NARROW_WIDTH { (width / 4).max(1).ilog2() } else { 0 };
        (shift, low >> shift, high.div_ceil(1 << shift).saturating_sub(low >> shift)).write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let (shift, start, width): (u32, u64, u64) = reader.read_value()?;
        let [low, high] =
            [start, start.wrapping_add(width)].map(|code| f64::from_bits(code.wrapping_shl(shift)));
        Ok(Self { low, high })
    }
}
