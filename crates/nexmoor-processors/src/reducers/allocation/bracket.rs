//! An interval that certainly contains the optimal price, and the prices that the next phase probes in it.
//!
//! Some probes divide the interval evenly by the number of `f64` values, so each phase removes 3 of its at most
//! 63 bits whatever the data. The others surround an estimate, so a smooth total converges superlinearly.

use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;

use crate::reducers::Ball;

const EVEN_SECTION_COUNT: u64 = 8;
/// The distances of the probes from the estimate, as powers of 2 below the bracket's width.
const ESTIMATE_SHIFTS: [u32; 5] = [2, 4, 7, 11, 16];
/// 32 powers of 2, as a number of `f64` values. No estimate is expected to be further off.
const MAX_ESTIMATE_SPAN: u64 = 32 << 52;
/// Products of this price with a weight or a share do not overflow.
pub(super) const HIGHEST_PRICE: f64 = 1e150;

/// The excess is a non-increasing function of the price that is 0 at the optimal price.
#[derive(Clone, Copy)]
pub(super) struct Bracket {
    pub low: f64,
    pub high: f64,
    /// An upper bound on the excess at `low`, or 0 if unknown.
    pub low_excess: f64,
    /// A lower bound on the excess at `high`, or 0 if unknown.
    pub high_excess: f64,
}

impl_payload_value!(Bracket { low, high, low_excess, high_excess });

impl Default for Bracket {
    fn default() -> Self {
        Self { low: 0.0, high: HIGHEST_PRICE, low_excess: 0.0, high_excess: 0.0 }
    }
}

impl Bracket {
    /// Returns the number of `f64` values from `low` to `high`.
    pub(super) fn get_width(&self) -> u64 {
        self.high.to_bits().saturating_sub(self.low.to_bits())
    }

    pub(super) fn is_inside(&self, price: f64) -> bool {
        self.low < price && price < self.high
    }

    /// Narrows the bracket if the sign of `excess` is certain.
    pub(super) fn add_sample(&mut self, price: f64, excess: Ball) {
        if !(self.low..=self.high).contains(&price) {
            return;
        }
        if excess.is_positive() {
            (self.low, self.low_excess) = (price + 0.0, excess.get_upper_bound());
        } else if excess.is_negative() {
            (self.high, self.high_excess) = (price + 0.0, excess.get_lower_bound());
        }
    }

    /// Returns the secant's root, or the geometric middle if the excess at one end is unknown.
    pub(super) fn estimate_price(&self) -> f64 {
        let secant =
            self.low + (self.high - self.low) * (self.low_excess / (self.low_excess - self.high_excess));
        let width = self.get_width();
        let offset = match (self.low_excess > 0.0, self.high_excess < 0.0) {
            (true, true) if self.is_inside(secant) => return secant,
            (true, false) => width.min(MAX_ESTIMATE_SPAN) / 2,
            (false, true) => width - width.min(MAX_ESTIMATE_SPAN) / 2,
            _ => width / 2,
        };
        f64::from_bits(self.low.to_bits().saturating_add(offset))
    }

    /// Returns distinct prices inside the bracket, ascending.
    pub(super) fn list_probes(&self, estimate: f64) -> Vec<f64> {
        let width = self.get_width();
        let even = (1..EVEN_SECTION_COUNT).map(|index| {
            let offset = u128::from(width) * u128::from(index) / u128::from(EVEN_SECTION_COUNT);
            self.low.to_bits().saturating_add(offset as u64)
        });
        let near = ESTIMATE_SHIFTS.into_iter().flat_map(|shift| {
            let distance = width.min(MAX_ESTIMATE_SPAN) >> shift;
            [estimate.to_bits().saturating_sub(distance), estimate.to_bits().saturating_add(distance)]
        });
        let mut probes: Vec<f64> =
            even.chain(near).map(f64::from_bits).filter(|price| self.is_inside(*price)).collect();
        probes.sort_by(f64::total_cmp);
        probes.dedup();
        probes
    }
}
