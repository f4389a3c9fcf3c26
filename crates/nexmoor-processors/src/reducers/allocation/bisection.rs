//! Finds the price for any [`ConvexCost`], by evaluating the total share at several prices in each phase.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Add;

use nexmoor_core::stage::{Context, Estimate, Member, Outcome, Reducer, StageError};

use super::bracket::Bracket;
use super::groups::ROOT_GROUP;
use super::solution::{FINE_TARGET_RATIO, Price, Solution, Totals, get_target_error};
use super::{Claim, ConvexCost, Problem};
use crate::reducers::Ball;
use crate::reducers::statistic::merge_elements;

/// Resolves a share to 2^-80 of its range, or to its last bit if that comes first.
const MAX_HALVING_COUNT: usize = 80;

pub(super) struct Bisection<C> {
    pub problem: Arc<Problem>,
    pub cost: C,
}

fn list_prices(bracket: Option<&Bracket>) -> Vec<f64> {
    match bracket {
        Some(bracket) => bracket.list_probes(bracket.estimate_price()),
        None => (-8..=8).map(|exponent| libm::scalbn(1.0, 3 * exponent)).collect(),
    }
}

/// Halves the interval from `low` to `high` by the sign of an increasing function, until the sign is `None`.
fn halve_interval(
    (mut low, mut high): (f64, f64),
    mut is_positive: impl FnMut(f64) -> Result<Option<bool>, StageError>,
) -> Result<(f64, f64), StageError> {
    for _ in 0..MAX_HALVING_COUNT {
        let middle = low.midpoint(high);
        if middle <= low || middle >= high {
            break;
        }
        match is_positive(middle)? {
            Some(true) => high = middle,
            Some(false) => low = middle,
            None => break,
        }
    }
    Ok((low, high))
}

impl<C: ConvexCost> Bisection<C> {
    /// Encloses the share that minimizes the device's cost plus `price` times the share.
    fn compute_share(&self, member: &Member<'_>, claim: &Claim, price: Ball) -> Result<Ball, StageError> {
        let (lower, upper) = (claim.minimum, self.cost.get_upper_limit(claim));
        let compute_slope = |share: f64| {
            Ok::<_, StageError>(self.cost.compute_marginal_cost(member, claim, share.into())? + price)
        };
        let interval = halve_interval((lower.get_lower_bound(), upper.get_upper_bound()), |share| {
            let slope = compute_slope(share)?;
            Ok((slope.get_min_magnitude() > 0.0).then(|| slope.is_positive()))
        })?;
        let (low, _) = halve_interval(interval, |share| Ok(Some(!compute_slope(share)?.is_negative())))?;
        let (_, high) = halve_interval(interval, |share| Ok(Some(compute_slope(share)?.is_positive())))?;
        Ok(Ball::from_interval(low, high).clamp(lower, upper))
    }
}

impl<C: ConvexCost> Reducer for Bisection<C> {
    type Query = Option<Bracket>;
    /// The totals, and the total share at each probed price.
    type Term = (Totals, Vec<Ball>);
    type Output = Solution;

    fn allows_pre_aggregation(&self) -> bool {
        true
    }

    fn map(
        &self,
        context: &Context<'_>,
        query: &Self::Query,
        member: &Member<'_>,
    ) -> Result<Self::Term, StageError> {
        let claim = self.problem.read_claim(context, member)?;
        let totals =
            Totals { lowest: claim.minimum, highest: self.compute_share(member, &claim, Ball::ZERO)? };
        let shares = list_prices(query.as_ref())
            .into_iter()
            .map(|price| self.compute_share(member, &claim, price.into()));
        Ok((totals, shares.collect::<Result<_, _>>()?))
    }

    fn merge(&self, _: &Self::Query, left: Self::Term, right: Self::Term) -> Result<Self::Term, StageError> {
        Ok((left.0.merge(right.0), merge_elements(left.1, right.1, Add::add)?))
    }

    fn finish(
        &self,
        context: &Context<'_>,
        query: Self::Query,
        (totals, shares): Self::Term,
    ) -> Result<Outcome<Self::Query, Solution>, StageError> {
        let quota = self.problem.get_cap(context, ROOT_GROUP)?;
        if let Some(solution) = totals.solve_at_limits(context, quota)? {
            return Ok(Outcome::Done(solution));
        }
        let previous = query.unwrap_or_default();
        let mut bracket = previous;
        bracket.add_sample(0.0, totals.highest - quota.into());
        let (target_error, mut best) =
            (get_target_error(context, quota, FINE_TARGET_RATIO), (f64::INFINITY, 0.0));
        let mut has_root = false;
        for (price, share) in list_prices(query.as_ref()).into_iter().zip(shares) {
            let excess = share - quota.into();
            bracket.add_sample(price, excess);
            has_root |= excess.get_min_magnitude() == 0.0;
            if excess.get_max_magnitude() < best.0 {
                best = (excess.get_max_magnitude(), price);
            }
        }
        for (excess, price) in [(bracket.low_excess, bracket.low), (-bracket.high_excess, bracket.high)] {
            if excess > 0.0 && excess < best.0 {
                best = (excess, price);
            }
        }
        let (total_error, price) = best;
        if total_error > target_error && !has_root && bracket.get_width() > 1 {
            return Ok(Outcome::Sweep(Some(bracket)));
        }
        // Without a negative excess the bracket has no proven upper end.
        let high = if bracket.high_excess < 0.0 { bracket.high } else { f64::INFINITY };
        let price = Ball::from(price).widen_by((price - bracket.low).abs().max((high - price).abs()));
        Ok(Outcome::Done(Solution::new(context, Some(price), quota.into(), total_error)))
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        solution: Solution,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        solution.evaluate_share(context, &self.problem, member, "bisection", |claim, price| {
            self.compute_share(member, claim, if let Price::At(price) = price { price } else { Ball::ZERO })
        })
    }
}
