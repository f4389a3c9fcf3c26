//! The output of an allocation, the cases that need no price, and each device's share with its error bound.

use nexmoor_core::stage::{Bounded, Context, Estimate, Member, StageError};
use nexmoor_core::{Reason, impl_payload_value};

use super::{BuiltInCost, Claim, Problem};
use crate::reducers::Ball;
use crate::reducers::short_real::{ShortPair, round_bound_up, round_toward_zero};

/// A quota that is this close, relatively, to the sum of the minimums equals it. Decimal inputs differ that much
/// from their binary values: minimums of 0.1 and 0.2 fit a quota of 0.3.
const QUOTA_RESOLUTION: f64 = 2.0 * f64::EPSILON;
/// The error that a search may add to any share, per unit of the mean share and of the tolerance, if it proves the
/// relative error of small shares separately.
pub(super) const COARSE_TARGET_RATIO: f64 = 2e-4;
/// The same for a search that does not. A share of 1e-7 of the mean is then still within the tolerance.
pub(super) const FINE_TARGET_RATIO: f64 = 1e-7;
/// The error per unit of the mean share at which every search ends with legacy numerics.
const LEGACY_TARGET_ERROR: f64 = 2e-10;

/// The sums of the shares when the price is prohibitive and when the resource is free.
#[derive(Clone, Copy)]
pub(super) struct Totals {
    pub lowest: Ball,
    pub highest: Ball,
}

impl_payload_value!(Totals { lowest, highest });

/// The result that every device receives.
pub(super) struct Solution {
    /// `None` if every share is at its minimum.
    price: Option<Ball>,
    /// Bounds on the distance to the optimal price, and on the distance of the total share from the optimal one.
    errors: ShortPair,
    /// A lower bound on the largest optimal share.
    largest_share: f32,
    /// If set, `price` is ignored and every device gets its share of a free resource.
    is_free: bool,
}

impl_payload_value!(Solution { price, errors, largest_share, is_free });

/// The price at which a device's share is requested.
pub(super) enum Price {
    Free,
    At(Ball),
}

fn compute_mean_share(context: &Context<'_>, total: Ball) -> f64 {
    (total / Ball::from(f64::from(context.contributor_count.max(1)))).get_min_magnitude()
}

/// Returns a lower bound on the largest of the shares that add up to `total`.
pub(super) fn bound_largest_share(context: &Context<'_>, total: Ball) -> f32 {
    let bound = round_toward_zero(compute_mean_share(context, total).min(f32::MAX.into()), 4) as f32;
    if bound.is_normal() { bound } else { 0.0 }
}

/// Returns whether `minimum_total` certainly exceeds `cap` by more than [`QUOTA_RESOLUTION`].
pub(super) fn exceeds_cap(minimum_total: Ball, cap: f64) -> bool {
    (Ball::from(cap) - minimum_total).get_upper_bound() < -QUOTA_RESOLUTION * cap.abs()
}

/// Returns the error of a share at which the search for the price may end.
pub(super) fn get_target_error(context: &Context<'_>, quota: f64, target_ratio: f64) -> f64 {
    let policy = context.mesh.get_policy();
    let fraction =
        if policy.has_legacy_numerics() { LEGACY_TARGET_ERROR } else { target_ratio * policy.tolerance };
    fraction * compute_mean_share(context, quota.into())
}

/// Returns the estimate of one device's share. `largest_share` is a lower bound on the largest optimal share.
pub(super) fn build_share_estimate(
    context: &Context<'_>,
    share: Bounded,
    largest_share: f32,
    method: &'static str,
) -> Estimate {
    Estimate::from_elements_with_tolerance(
        &[share],
        largest_share.into(),
        context.mesh.get_policy().tolerance,
        method,
    )
}

impl Totals {
    pub(super) fn merge(self, other: Self) -> Self {
        Self { lowest: self.lowest + other.lowest, highest: self.highest + other.highest }
    }

    /// Returns the solution unless `quota` certainly lies strictly between the two totals.
    pub(super) fn solve_at_limits(
        &self,
        context: &Context<'_>,
        quota: f64,
    ) -> Result<Option<Solution>, StageError> {
        if exceeds_cap(self.lowest, quota) {
            return Err(StageError::new(Reason::Infeasible, "the minimums exceed the quota"));
        }
        let (surplus, shortage) = (Ball::from(quota) - self.lowest, self.highest - quota.into());
        // A smaller gap is within the error that a search would leave.
        let resolution = (QUOTA_RESOLUTION * quota.abs())
            .max(get_target_error(context, quota, FINE_TARGET_RATIO) / 1000.0);
        let (is_free, total, gap) = match (surplus, shortage) {
            (_, shortage) if shortage.get_upper_bound() <= 0.0 => (true, self.highest, shortage),
            (surplus, _) if surplus.get_lower_bound() <= resolution => (false, self.lowest, surplus),
            (_, shortage) if shortage.get_lower_bound() <= resolution => (true, self.highest, shortage),
            _ => return Ok(None),
        };
        let total_error = gap.get_upper_bound().max(0.0);
        Ok(Some(Solution {
            is_free,
            ..Solution::new(context, None, total.widen_by(total_error), total_error)
        }))
    }
}

impl Solution {
    /// `price` contains the optimal price, and `total` the optimal total share. The exact shares at the midpoint
    /// of `price` add up to within `total_error` of the optimal total.
    pub(super) fn new(context: &Context<'_>, price: Option<Ball>, total: Ball, total_error: f64) -> Self {
        Self {
            price: price.map(Ball::get_midpoint),
            errors: ShortPair(
                round_bound_up(price.map_or(0.0, Ball::get_radius)),
                round_bound_up(total_error),
            ),
            largest_share: bound_largest_share(context, total),
            is_free: false,
        }
    }

    /// Returns the price that yields the shares, if it is finite.
    pub(super) fn get_price(&self, cost: BuiltInCost) -> Option<Ball> {
        if self.is_free { Some(Ball::ZERO).filter(|_| cost == BuiltInCost::Quadratic) } else { self.price }
    }

    /// Returns a bound on the error of a share whose slope near the price is at most `steepest_slope`.
    pub(super) fn bound_share_error(&self, steepest_slope: f64) -> f64 {
        let ShortPair(price_error, total_error) = self.errors;
        self.price.map_or(total_error, |_| {
            total_error.min(steepest_slope * price_error * (1.0 + 4.0 * f64::EPSILON))
        })
    }

    /// Returns the share of `member`. `compute_share` encloses a claim's shares at all prices in a ball.
    pub(super) fn evaluate_share(
        &self,
        context: &Context<'_>,
        problem: &Problem,
        member: &Member<'_>,
        method: &'static str,
        compute_share: impl Fn(&Claim, Price) -> Result<Ball, StageError>,
    ) -> Result<Estimate, StageError> {
        if member.input.is_none() {
            return Ok(Estimate::from_elements(&[0.0.into()], method));
        }
        let (claim, ShortPair(price_error, total_error)) =
            (problem.read_claim(context, member)?, self.errors);
        let share = match self.price {
            _ if self.is_free => compute_share(&claim, Price::Free)?,
            Some(price) => compute_share(&claim, Price::At(price))?,
            None => claim.minimum,
        };
        let mut element: Bounded = share.widen_by(total_error).to_bounded();
        if let Some(price) = self.price.filter(|_| price_error.is_finite()) {
            let enclosure = compute_share(&claim, Price::At(price.widen_by(price_error)))?;
            element.absolute_error =
                element.absolute_error.min((enclosure - element.value.into()).get_max_magnitude());
        }
        Ok(build_share_estimate(context, element, self.largest_share, method))
    }
}
