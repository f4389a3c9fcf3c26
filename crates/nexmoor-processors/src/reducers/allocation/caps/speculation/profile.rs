//! A coarse curve of one group's total at all prices, from which a round without a prediction plans its retry.
//!
//! No result depends on a profile, so it has no error bound.

use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;
use nexmoor_core::metering::{Work, record_work};

use crate::reducers::Ball;
use crate::reducers::allocation::ramp::Ramp;

/// The surplus falls by this factor from one knot to the next.
const KNOT_RATIO: f64 = 0.7;
const KNOT_COUNT: usize = 10;
const HALVING_COUNT: usize = 16;

/// The sum of some shares above their minimums, if those fall with the price.
#[derive(Clone, Default)]
pub(super) struct Profile {
    /// The sum at price 0.
    surplus: f32,
    price_step: f32,
    /// The price of each knot, in steps.
    knots: Vec<u8>,
}

impl_payload_value!(Profile { surplus, price_step, knots });

impl Profile {
    pub fn from_ramps(ramps: &[Ramp]) -> Self {
        record_work(Work::FloatOperation, 5 * KNOT_COUNT * HALVING_COUNT * ramps.len());
        let lines = Vec::from_iter(
            ramps
                .iter()
                .map(|ramp| [ramp.intercept, ramp.slope, ramp.lower, ramp.upper].map(Ball::get_value)),
        );
        let compute_surplus = |price: f64| -> f64 {
            let surpluses = lines
                .iter()
                .map(|[intercept, slope, lower, upper]| (intercept + slope * price).min(*upper) - lower);
            surpluses.map(|surplus| surplus.max(0.0)).sum()
        };
        let ends = lines.iter().map(|[intercept, slope, lower, _]| (lower - intercept) / slope);
        let (surplus, highest_price) = (compute_surplus(0.0), ends.fold(0.0, f64::max));
        let find_knot = |index: usize| {
            let (target, mut ends) = (surplus * libm::pow(KNOT_RATIO, index as f64), [0.0, highest_price]);
            for _ in 0..HALVING_COUNT {
                let middle = f64::midpoint(ends[0], ends[1]);
                ends[usize::from(compute_surplus(middle) <= target)] = middle;
            }
            ends[1]
        };
        let prices = Vec::from_iter((1..=KNOT_COUNT).map(find_knot));
        let price_step = (prices[KNOT_COUNT - 1] / f64::from(u8::MAX)) as f32;
        let knots = prices.iter().map(|price| libm::round(price / f64::from(price_step)) as u8).collect();
        Some(Self { surplus: surplus as f32, price_step, knots }).filter(Self::is_valid).unwrap_or_default()
    }

    pub fn is_valid(&self) -> bool {
        self.knots.len() == KNOT_COUNT
            && self.knots.is_sorted()
            && [self.surplus, self.price_step].iter().all(|value| value.is_normal() && *value > 0.0)
    }

    /// Returns the surplus at `price`, which is exponential between two knots and beyond the last. An invalid profile has none.
    pub fn estimate_surplus(&self, price: f64) -> f64 {
        if !self.is_valid() {
            return 0.0;
        }
        let position = price / f64::from(self.price_step);
        let index = self.knots.partition_point(|knot| f64::from(*knot) <= position).min(KNOT_COUNT - 1);
        let [low, high] =
            [index.checked_sub(1).map_or(0, |index| self.knots[index]), self.knots[index]].map(f64::from);
        f64::from(self.surplus)
            * libm::pow(KNOT_RATIO, index as f64 + (position - low) / (high - low).max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_is_within_two_percent_of_the_surplus_down_to_its_last_knot() {
        let create_ramp = |index: u32| Ramp {
            intercept: (1.0 + f64::from(index * 37 % 50) / 10.0).into(),
            slope: (-1.0 / f64::from(1 + index % 3)).into(),
            lower: 0.5.into(),
            upper: 6.0.into(),
        };
        let ramps = Vec::from_iter((0..60).map(create_ramp));
        let profile = Profile::from_ramps(&ramps);
        for price in (0..100).map(|index| f64::from(index) / 10.0) {
            let surplus: f64 =
                ramps.iter().map(|ramp| ramp.compute_share(price.into()).get_value() - 0.5).sum();
            assert!((profile.estimate_surplus(price) / surplus - 1.0).abs() < 0.02, "price {price}");
        }
        assert_eq!(Profile::from_ramps(&[]).estimate_surplus(1.0), 0.0);
    }
}
