//! One device's share on a box, and whether it is affine there.

use alloc::vec::Vec;

use nexmoor_core::NodeId;
use nexmoor_core::stage::{Context, Member};

use super::guess::GuessBox;
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;
use crate::reducers::allocation::ramp::Ramp;

impl BreakpointSearch {
    pub(in crate::reducers::allocation) fn build_ramp(
        &self,
        operands: &Operands,
        reference: Ball,
    ) -> Option<Ramp> {
        self.cost.build_ramp(&self.problem.build_claim(operands, reference)).ok()
    }

    /// Returns a device's share at the center of `guess`. A listed device's correction refers to it.
    pub(super) fn compute_center_share(&self, operands: &Operands, guess: &GuessBox) -> Option<Ball> {
        Some(
            self.build_ramp(operands, guess.reference.center.into())?
                .compute_share(guess.price.center.into()),
        )
    }

    /// Returns the slopes of a share in the reference and the price, unless it may have a breakpoint in `guess`.
    pub(super) fn find_slopes(
        &self,
        operands: &Operands,
        ramp: &Ramp,
        guess: &GuessBox,
    ) -> Option<[Ball; 2]> {
        let ([low, high], [_, minimum, maximum, level, _]) =
            (guess.get_price_ends(), operands.map(Ball::from));
        let is_at_most = |first: Ball, second: Ball| (first - second).get_upper_bound() <= 0.0;
        let (mut intercept, mut reference_slope) = (ramp.intercept, Some(Ball::ZERO));
        let (rule, is_curtailed) = (self.get_sketchable_rule(), operands[4] > 0.0);
        if let Some(rule) = rule {
            // A fraction below 0 gives the minimum at every price, whether it is clamped or not.
            let (range, width) = (maximum - minimum, Ball::from(rule.ramp_width));
            let fraction = Ball::from(0.5) + (guess.reference.to_ball() - level) / width;
            intercept = minimum + range * fraction.min(Ball::ONE);
            if !is_at_most(Ball::ONE, fraction) {
                reference_slope = is_at_most(fraction, Ball::ONE).then(|| range / width);
            }
            // That does not hold for a curtailed minimum, which lies below the smallest demand.
            if is_curtailed && !is_at_most(Ball::ZERO, fraction) {
                intercept = ramp.intercept;
                reference_slope = is_at_most(fraction, Ball::ZERO).then_some(Ball::ZERO);
            }
        }
        let is_limited = is_curtailed && self.cost == BuiltInCost::Quadratic;
        let upper =
            if is_limited { self.problem.build_claim(operands, Ball::ZERO).maximum } else { ramp.upper };
        let ends = [low, high].map(|price| intercept + ramp.slope * price.into());
        // No price raises a quadratic share above the demand.
        let has_upper_limit = self.cost != BuiltInCost::Quadratic
            || ((rule.is_none() || is_limited) && !is_at_most(intercept, upper));
        let is_constant = is_at_most(maximum, minimum)
            || is_at_most(ramp.upper, ramp.lower)
            || ends.iter().all(|end| is_at_most(*end, ramp.lower))
            || (has_upper_limit && ends.iter().all(|end| is_at_most(upper, *end)));
        let is_inside =
            |end: &Ball| is_at_most(ramp.lower, *end) && (!has_upper_limit || is_at_most(*end, upper));
        match is_constant {
            true => Some([Ball::ZERO; 2]),
            false => reference_slope.filter(|_| ends.iter().all(is_inside)).map(|slope| [slope, ramp.slope]),
        }
    }

    /// Returns the operands of each contributor among `members`, with the index that `find_index` gives its group.
    pub(in crate::reducers::allocation) fn read_devices(
        &self,
        context: &Context<'_>,
        members: &[Member<'_>],
        find_index: impl Fn(NodeId) -> Option<usize>,
    ) -> Option<Vec<Option<(Operands, usize)>>> {
        let read_device = |member: &Member<'_>| match member.input {
            Some(_) => {
                Some(Some((self.problem.read_operands(context, member).ok()?, find_index(member.node)?)))
            }
            None => Some(None),
        };
        members.iter().map(read_device).collect()
    }
}
