//! One device's share on a box: an affine function, or else its exact ramp at the root.

use nexmoor_core::NodeId;
use nexmoor_core::stage::Bounded;

use super::guess::GuessBox;
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;
use crate::reducers::allocation::ramp::Ramp;

/// A device with a breakpoint in its box, at the true reference.
#[derive(Clone)]
pub(in crate::reducers::allocation) struct ListedDevice {
    node: NodeId,
    pub ramp: Ramp,
    pub maximum: Ball,
    center_share: Ball,
}

impl ListedDevice {
    /// Returns the device, and how much its share at `price` exceeds that at the center of its box.
    pub fn compute_correction(&self, price: Ball) -> (NodeId, Bounded) {
        (self.node, (self.ramp.compute_share(price) - self.center_share).to_bounded())
    }
}

/// Returns the total of an affine function and of the `listed` shares at `price`, and its slope, without a bound.
pub(in crate::reducers::allocation) fn estimate_listed_total(
    (intercept, slope): (Ball, Ball),
    listed: &[ListedDevice],
    price: f64,
) -> (f64, f64) {
    let affine = (intercept.get_value() + slope.get_value() * price, slope.get_value());
    listed.iter().fold(affine, |(total, total_slope), ListedDevice { ramp, .. }| {
        let [intercept, slope, lower, upper] =
            [ramp.intercept, ramp.slope, ramp.lower, ramp.upper].map(Ball::get_value);
        let share = intercept + slope * price;
        let is_inside = lower < share && share <= upper;
        (total + share.min(upper).max(lower), total_slope + if is_inside { slope } else { 0.0 })
    })
}

impl BreakpointSearch {
    pub(in crate::reducers::allocation) fn build_ramp(
        &self,
        operands: &Operands,
        reference: Ball,
    ) -> Option<Ramp> {
        self.cost.build_ramp(&self.problem.build_claim(operands, reference)).ok()
    }

    /// Returns a device's share at the center of `guess`. A listed device's correction refers to it.
    pub(in crate::reducers::allocation) fn compute_center_share(
        &self,
        operands: &Operands,
        guess: &GuessBox,
    ) -> Option<Ball> {
        Some(
            self.build_ramp(operands, guess.reference.center.into())?
                .compute_share(guess.price.center.into()),
        )
    }

    /// Returns the slopes of a share in the reference and the price, unless it may have a breakpoint in `guess`.
    pub(in crate::reducers::allocation) fn find_slopes(
        &self,
        operands: &Operands,
        ramp: &Ramp,
        guess: &GuessBox,
    ) -> Option<[Ball; 2]> {
        let ([low, high], [_, minimum, maximum, level]) = (guess.get_price_ends(), operands.map(Ball::from));
        let is_at_most = |first: Ball, second: Ball| (first - second).get_upper_bound() <= 0.0;
        let (mut intercept, mut reference_slope) = (ramp.intercept, Some(Ball::ZERO));
        let rule = self.get_sketchable_rule();
        if let Some(rule) = rule {
            // A fraction below 0 gives the minimum at every price, whether it is clamped or not.
            let (range, width) = (maximum - minimum, Ball::from(rule.ramp_width));
            let fraction = Ball::from(0.5) + (guess.reference.to_ball() - level) / width;
            intercept = minimum + range * fraction.min(Ball::ONE);
            if !is_at_most(Ball::ONE, fraction) {
                reference_slope = is_at_most(fraction, Ball::ONE).then(|| range / width);
            }
        }
        let ends = [low, high].map(|price| intercept + ramp.slope * price.into());
        // No price raises a quadratic share above the demand.
        let has_upper_limit =
            self.cost != BuiltInCost::Quadratic || (rule.is_none() && !is_at_most(intercept, ramp.upper));
        let is_constant = is_at_most(maximum, minimum)
            || is_at_most(ramp.upper, ramp.lower)
            || ends.iter().all(|end| is_at_most(*end, ramp.lower))
            || (has_upper_limit && ends.iter().all(|end| is_at_most(ramp.upper, *end)));
        let is_inside =
            |end: &Ball| is_at_most(ramp.lower, *end) && (!has_upper_limit || is_at_most(*end, ramp.upper));
        match is_constant {
            true => Some([Ball::ZERO; 2]),
            false => reference_slope.filter(|_| ends.iter().all(is_inside)).map(|slope| [slope, ramp.slope]),
        }
    }

    /// Returns `None` if no valid input has `operands`.
    pub(in crate::reducers::allocation) fn build_listed_device(
        &self,
        node: NodeId,
        operands: &Operands,
        guess: &GuessBox,
        reference: Ball,
    ) -> Option<ListedDevice> {
        self.problem.admits_operands(operands).then_some(())?;
        Some(ListedDevice {
            node,
            ramp: self.build_ramp(operands, reference)?,
            maximum: operands[2].max(operands[1]).into(),
            center_share: self.compute_center_share(operands, guess)?,
        })
    }
}
