//! The total share of one group at the true reference, as a function of its price. It is exact where all its boxes overlap.

use alloc::vec::Vec;

use nexmoor_core::NodeId;
use nexmoor_core::stage::{Bounded, Context};

use super::guess::GuessBox;
use super::region::Line;
use crate::reducers::Ball;
use crate::reducers::allocation::bracket::HIGHEST_PRICE;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;
use crate::reducers::allocation::ramp::Ramp;
use crate::reducers::allocation::solution::{FINE_TARGET_RATIO, get_target_error};

/// The short encoding of the sums may add this multiple of the error at which a search by phases ends.
const ENCODING_ERROR_RATIO: f64 = 10.0;

/// A device with a breakpoint in its box.
#[derive(Clone)]
pub(in crate::reducers::allocation) struct ListedDevice {
    node: NodeId,
    pub ramp: Ramp,
    pub maximum: Ball,
    center_share: Ball,
}

#[derive(Clone)]
pub(in crate::reducers::allocation) struct GroupTotal {
    reference: Ball,
    /// The prices in all boxes. The first may exceed the second.
    pub ends: [f64; 2],
    /// Whether every box contains the reference.
    pub has_reference: bool,
    /// The affine shares have these minimums, and the total `intercept` + `price_slope` * price.
    pub minimum: Ball,
    pub intercept: Ball,
    pub price_slope: Ball,
    /// The change of that total from the centers to the true reference.
    pub reference_change: f64,
    /// The largest slope of any share in the price.
    pub steepest_slope: f64,
    /// A bound on the error of an affine share that is due to the reference and to the rounding of the coordinates.
    coordinate_error: f64,
    pub listed: Vec<ListedDevice>,
}

impl GroupTotal {
    pub fn new(reference: Ball) -> Self {
        Self {
            reference,
            ends: [0.0, HIGHEST_PRICE],
            has_reference: true,
            minimum: Ball::ZERO,
            intercept: Ball::ZERO,
            price_slope: Ball::ZERO,
            reference_change: 0.0,
            steepest_slope: 0.0,
            coordinate_error: 0.0,
            listed: Vec::new(),
        }
    }

    /// Adds one region's `line` on `guess`. Returns `None` if no valid inputs of `device_count` devices have that total.
    pub fn add_line(
        &mut self,
        search: &BreakpointSearch,
        line: &Line,
        guess: &GuessBox,
        device_count: usize,
    ) -> Option<()> {
        search.problem.admits_total(line.value, device_count).then_some(())?;
        let ([low, high], change) =
            (guess.get_price_ends(), line.reference_slope * (self.reference - guess.reference.center.into()));
        self.ends = [self.ends[0].max(low), self.ends[1].min(high)];
        self.has_reference &= guess.reference.contains(self.reference);
        self.minimum = self.minimum + line.minimum;
        // The slope's error must scale with the distance from the center, so the intercept uses only its midpoint.
        let slope_error = line.price_slope.get_radius() * guess.price.radius * (1.0 + 1e-9);
        let price_slope = line.price_slope.get_midpoint();
        self.intercept = self.intercept + line.value.widen_by(slope_error) + change
            - price_slope * guess.price.center.into();
        self.price_slope = self.price_slope + price_slope;
        self.reference_change += change.get_value();
        self.steepest_slope = self.steepest_slope.max(line.steepest_slope.get_max_magnitude());
        // All slopes in the reference have the same sign, so their sum bounds each.
        let reference_slope = line.reference_slope.get_max_magnitude();
        let reach = reference_slope * guess.reference.radius + self.steepest_slope * guess.price.radius;
        self.coordinate_error = self
            .coordinate_error
            .max(reference_slope * self.reference.get_radius() + 4.0 * f64::EPSILON * reach);
        Some(())
    }

    /// Returns `None` if no valid input has `operands`.
    pub fn add_device(
        &mut self,
        search: &BreakpointSearch,
        node: NodeId,
        operands: &Operands,
        guess: &GuessBox,
    ) -> Option<()> {
        search.problem.admits_operands(operands).then_some(())?;
        let (ramp, center_share) =
            (search.build_ramp(operands, self.reference)?, search.compute_center_share(operands, guess)?);
        self.steepest_slope = self.steepest_slope.max(ramp.slope.get_max_magnitude());
        self.listed.push(ListedDevice {
            node,
            ramp,
            maximum: ((1.0 - operands[4]) * operands[2].max(operands[1])).into(),
            center_share,
        });
        Some(())
    }

    /// Returns whether the total is exact between the ends.
    pub fn is_exact(&self) -> bool {
        self.has_reference && self.ends[0] <= self.ends[1]
    }

    /// Returns the sum of all minimums, which depends on no guess.
    pub fn sum_minimums(&self) -> Ball {
        self.listed.iter().fold(self.minimum, |sum, device| sum + device.ramp.lower)
    }

    /// Returns the total and its slope at `price`, without a bound.
    pub fn estimate_total(&self, price: f64) -> (f64, f64) {
        let affine =
            (self.intercept.get_value() + self.price_slope.get_value() * price, self.price_slope.get_value());
        self.listed.iter().fold(affine, |(total, total_slope), ListedDevice { ramp, .. }| {
            let [intercept, slope, lower, upper] =
                [ramp.intercept, ramp.slope, ramp.lower, ramp.upper].map(Ball::get_value);
            let share = intercept + slope * price;
            let is_inside = lower < share && share <= upper;
            (total + share.min(upper).max(lower), total_slope + if is_inside { slope } else { 0.0 })
        })
    }

    /// Returns how much each listed device's share at `price` exceeds that at the center of its box.
    pub fn list_corrections(&self, price: Ball) -> impl Iterator<Item = (NodeId, Bounded)> {
        self.listed.iter().map(move |device| {
            (device.node, (device.ramp.compute_share(price) - device.center_share).to_bounded())
        })
    }

    /// Returns a bound on the error of an expanded share, given that of an exact one at the found price.
    pub fn bound_expansion_error(&self, share_error: f64) -> f64 {
        (share_error + self.coordinate_error) * (1.0 + 8.0 * f64::EPSILON)
    }
}

/// Returns whether shares that add up to `total` may have `share_error`.
pub(in crate::reducers::allocation) fn is_accurate(
    context: &Context<'_>,
    total: f64,
    share_error: f64,
) -> bool {
    share_error <= get_target_error(context, total, ENCODING_ERROR_RATIO * FINE_TARGET_RATIO)
}
