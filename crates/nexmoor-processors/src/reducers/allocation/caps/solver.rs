//! Encloses the optimal price of every group, from the curves of the whole mesh.
//!
//! A group's total at a price is its own curve plus its children's totals, each limited to the child's cap. Its own
//! price is the least restrictive one at which that total fits its cap, and its devices pay the most restrictive
//! own price on the path to the root.

use alloc::vec;
use alloc::vec::Vec;

use super::curve::IndexedCurve;
use super::range::PriceRange;
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::groups::{GroupTree, ROOT_GROUP};
use crate::reducers::allocation::solution::exceeds_cap;

/// Every list has one element for each group.
pub(super) struct Solver<'a> {
    tree: &'a GroupTree,
    curves: &'a [IndexedCurve],
    caps: Vec<f64>,
    children: Vec<Vec<usize>>,
    /// The sum of the minimums of all the group's contributors.
    minimums: Vec<Ball>,
    /// The factor by which the group's own cap has scaled those minimums, if it is below them.
    factors: Vec<Option<Ball>>,
    /// Whether shares fall as the price rises.
    is_falling: bool,
}

impl<'a> Solver<'a> {
    pub(super) fn new(
        tree: &'a GroupTree,
        curves: &'a [IndexedCurve],
        caps: Vec<f64>,
        cost: BuiltInCost,
    ) -> Self {
        let mut children = vec![Vec::new(); curves.len()];
        let mut minimums: Vec<Ball> = curves.iter().map(|curve| curve.minimum).collect();
        let mut factors = vec![None; curves.len()];
        for (index, group) in tree.groups.iter().enumerate().rev() {
            if let Some(parent) = group.parent {
                let is_short = match tree.scales_any_excess {
                    true => (minimums[index] - caps[index].into()).is_positive(),
                    false => exceeds_cap(minimums[index], caps[index]),
                };
                if tree.scales_minimums && caps[index] >= 0.0 && is_short {
                    let cap = Ball::from(caps[index]);
                    factors[index] = Some(if caps[index] == 0.0 { cap } else { cap / minimums[index] });
                    minimums[index] = cap;
                }
                children[parent].push(index);
                minimums[parent] = minimums[parent] + minimums[index];
            }
        }
        Self { tree, curves, caps, children, minimums, factors, is_falling: cost.get_excess_sign() > 0.0 }
    }

    /// Returns the smallest group whose minimums exceed its cap.
    pub(super) fn find_infeasible_group(&self) -> Option<usize> {
        (0..self.caps.len()).rfind(|group| exceeds_cap(self.minimums[*group], self.caps[*group]))
    }

    /// Returns the factor of the shares of the devices in `group`, if it or an ancestor is short of its minimums.
    pub(super) fn find_factor(&self, group: usize) -> Option<Ball> {
        self.tree
            .list_path(group)
            .filter_map(|group| self.factors[group])
            .reduce(|product, factor| product * factor)
    }

    /// Returns the prices at which shares are largest and smallest.
    fn get_extreme_prices(&self) -> [f64; 2] {
        let PriceRange { low, high } = PriceRange::ALL;
        if self.is_falling { [low, high] } else { [high, low] }
    }

    fn compute_uncapped_total(&self, group: usize, price: f64) -> Ball {
        let child_totals = self.children[group].iter().map(|child| self.compute_capped_total(*child, price));
        child_totals.fold(self.curves[group].evaluate_at(price), |total, child_total| total + child_total)
    }

    fn compute_capped_total(&self, group: usize, price: f64) -> Ball {
        // A feasible cap may be below the minimums by a rounding error.
        self.compute_uncapped_total(group, price).min(self.minimums[group].max(self.caps[group].into()))
    }

    /// Returns the sum of all optimal shares.
    pub(super) fn compute_optimal_total(&self) -> Ball {
        self.compute_capped_total(ROOT_GROUP, self.get_extreme_prices()[0])
    }

    fn enclose_own_price(&self, group: usize) -> PriceRange {
        let ([free_price, prohibitive_price], cap) =
            (self.get_extreme_prices(), Ball::from(self.caps[group]));
        let compute_excess = |price| self.compute_uncapped_total(group, price) - cap;
        let is_above_cap = |price| compute_excess(price).is_positive();
        let is_within_cap = |price| compute_excess(price).get_upper_bound() <= 0.0;
        if (cap - self.minimums[group]).get_upper_bound() <= 0.0 {
            return PriceRange::from_price(prohibitive_price);
        }
        if is_within_cap(free_price) {
            return PriceRange::from_price(free_price);
        }
        let is_too_low = |price| if self.is_falling { is_above_cap(price) } else { is_within_cap(price) };
        let is_too_high = |price| if self.is_falling { is_within_cap(price) } else { is_above_cap(price) };
        PriceRange {
            low: PriceRange::find_boundary(is_too_low).low,
            high: PriceRange::find_boundary(|price| !is_too_high(price)).high,
        }
    }

    /// Returns, for each group, a range that contains an optimal price of its own devices, if the curves are constant
    /// outside their ranges.
    pub(super) fn enclose_unrestricted_prices(&self) -> Vec<PriceRange> {
        let select_restrictive = if self.is_falling { f64::max } else { f64::min };
        let mut prices: Vec<PriceRange> = Vec::with_capacity(self.curves.len());
        for (index, group) in self.tree.groups.iter().enumerate() {
            let own = self.enclose_own_price(index);
            let inherited = group.parent.map_or(own, |parent| prices[parent]);
            prices.push(PriceRange {
                low: select_restrictive(own.low, inherited.low),
                high: select_restrictive(own.high, inherited.high),
            });
        }
        prices
    }

    /// Returns, for each group, a range within its curve's that contains an optimal price of its own devices.
    pub(super) fn enclose_prices(&self) -> Vec<PriceRange> {
        let clamp_range = |(prices, curve): (PriceRange, &IndexedCurve)| PriceRange {
            low: curve.range.clamp_price(prices.low),
            high: curve.range.clamp_price(prices.high),
        };
        self.enclose_unrestricted_prices().into_iter().zip(self.curves).map(clamp_range).collect()
    }
}
