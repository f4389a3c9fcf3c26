//! An allocation with nested caps on groups of devices, usually in one phase after input collection.
//!
//! A phase starts from a price range for each group that certainly contains its optimal price, at first all prices.
//! It brings the breakpoints within those ranges to the root, which narrows them. Restricting a share to an interval
//! that contains its optimum does not change the optimum, so every phase solves the same problem. A device's error
//! bound follows from its group's last range alone.

mod curve;
mod encoding;
mod range;
mod solver;
mod speculation;

use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Outcome, Payload, PayloadValue, Query, Reduction, StageError, Step,
};
use nexmoor_core::{ZoneId, impl_payload_value};

use self::curve::{Curve, IndexedCurve};
use self::encoding::ZoneCurves;
use self::range::PriceRange;
use self::solver::Solver;
pub(super) use self::speculation::CappedSpeculation;
use super::groups::GroupTree;
use super::infeasibility::build_diagnosis_step;
use super::ramp::Ramp;
use super::solution::{COARSE_TARGET_RATIO, bound_largest_share, build_share_estimate, get_target_error};
use super::{BuiltInCost, Problem};
use crate::reducers::Ball;

/// An entry of a [`PriceTable`] at a group's index plus this has the factor of that group's shares.
const FACTOR_OFFSET: usize = 256;

/// The groups whose price range differs from their parent's, ascending, each with its range. The factors of the groups
/// that are short of their minimums follow.
#[derive(Default)]
struct PriceTable {
    entries: Vec<(usize, PriceRange)>,
}

impl_payload_value!(PriceTable { entries });

impl PriceTable {
    fn from_ranges(tree: &GroupTree, ranges: &[PriceRange]) -> Self {
        let differs_from_parent = |(group, range): &(usize, PriceRange)| {
            *range != tree.groups[*group].parent.map_or(PriceRange::ALL, |parent| ranges[parent])
        };
        Self { entries: ranges.iter().copied().enumerate().filter(differs_from_parent).collect() }
    }

    /// Appends the factor of each of `groups`, which ascend, that `find_factor` returns one for.
    fn add_factors(
        mut self,
        groups: impl Iterator<Item = usize>,
        find_factor: impl Fn(usize) -> Option<Ball>,
    ) -> Self {
        let build_entry = |group| {
            let factor = find_factor(group)?;
            Some((
                FACTOR_OFFSET + group,
                PriceRange { low: factor.get_lower_bound().max(0.0), high: factor.get_upper_bound() },
            ))
        };
        self.entries.extend(groups.filter_map(build_entry));
        self
    }

    fn find_factor(&self, group: usize) -> Option<Ball> {
        let (_, PriceRange { low, high }) =
            self.entries.iter().find(|(other, _)| *other == FACTOR_OFFSET + group)?;
        Some(if low == high { Ball::from(*low) } else { Ball::from_interval(*low, *high) })
    }

    fn get_range(&self, tree: &GroupTree, group: usize) -> PriceRange {
        match self.entries.binary_search_by_key(&group, |(group, _)| *group) {
            Ok(index) => self.entries[index].1,
            Err(_) => {
                tree.groups[group].parent.map_or(PriceRange::ALL, |parent| self.get_range(tree, parent))
            }
        }
    }
}

/// The prices, and a lower bound on the largest optimal share.
type Solution = (PriceTable, f32);
/// The first phase's query is `None`.
type NextStep = Outcome<Option<PriceTable>, Solution>;

#[derive(Clone)]
pub(super) struct CappedAllocation {
    pub problem: Arc<Problem>,
    pub cost: BuiltInCost,
}

impl CappedAllocation {
    fn read_ramp(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Ramp, StageError> {
        let claim = self.problem.read_claim(context, member)?;
        let ramp = self.cost.build_ramp(&claim)?;
        if ramp.compute_breakpoints()[1].get_upper_bound() > PriceRange::ALL.high {
            return Err(
                "a device's weight and demand put its breakpoint above the highest price, 1e150".into()
            );
        }
        // A quadratic share never exceeds the demand, so that limit needs no breakpoint at price 0.
        Ok(if self.cost == BuiltInCost::Quadratic { Ramp { upper: claim.maximum, ..ramp } } else { ramp })
    }

    /// Returns the smaller of each group's cap and balance.
    fn read_caps(&self, context: &Context<'_>) -> Result<Vec<f64>, StageError> {
        let balances = self.problem.list_balances(context)?.into_iter().enumerate();
        balances.map(|(group, balance)| Ok(self.problem.get_cap(context, group)?.min(balance))).collect()
    }

    fn solve_mesh(
        &self,
        context: &Context<'_>,
        table: Option<&PriceTable>,
        mut mesh_curves: ZoneCurves,
    ) -> Result<Step, StageError> {
        let tree = &self.problem.tree;
        let index_curve = |group| {
            let range = table.map_or(PriceRange::ALL, |table| table.get_range(tree, group));
            IndexedCurve::new(mesh_curves.0.remove(&group).unwrap_or_default(), range)
        };
        let curves: Vec<IndexedCurve> = (0..tree.groups.len()).map(index_curve).collect();
        let solver = Solver::new(tree, &curves, self.read_caps(context)?, self.cost);
        if let Some(group) = solver.find_infeasible_group() {
            return Ok(build_diagnosis_step(group));
        }
        let (ranges, total) = (solver.enclose_prices(), solver.compute_optimal_total());
        let max_variation = 2.0 * get_target_error(context, total.get_min_magnitude(), COARSE_TARGET_RATIO);
        let policy = context.mesh.get_policy();
        // Only the first phase rounds hinges to a grid.
        let is_grid_sufficient = |curve: &IndexedCurve, range: PriceRange| {
            table.is_some()
                || policy.has_legacy_numerics()
                || curve.resolves_small_shares(range, policy.tolerance)
        };
        let is_final = |(curve, range): (&IndexedCurve, &PriceRange)| {
            (curve.compute_share_variation(*range) <= max_variation && is_grid_sufficient(curve, *range))
                || (table.is_some() && curve.range == *range)
        };
        let is_lossless = table.is_some() && !curves.iter().any(IndexedCurve::has_clusters);
        let next_table = PriceTable::from_ranges(tree, &ranges);
        Ok(Step::from(if is_lossless || curves.iter().zip(&ranges).all(is_final) {
            let next_table = next_table.add_factors(0..curves.len(), |group| solver.find_factor(group));
            NextStep::Done((next_table, bound_largest_share(context, total)))
        } else {
            NextStep::Sweep(Some(next_table))
        }))
    }

    /// The root solves at once, since the curves of all its children need not fit one payload. Its upward payload
    /// is that of the next step, followed by a byte that is 1 for [`Step::Done`].
    fn build_reduction(
        &self,
        context: &Context<'_>,
        table: Option<&PriceTable>,
        zone: ZoneId,
        curves: ZoneCurves,
    ) -> Result<Reduction, StageError> {
        if zone != ZoneId::ROOT {
            return Ok(Reduction {
                upward: curves.build_payload(table.is_none(), context.is_reduced_locally(zone))?,
                detail: None,
            });
        }
        let step = self.solve_mesh(context, table, curves)?;
        let is_done = matches!(step, Step::Done(_));
        let (Step::Done(mut upward) | Step::Sweep(Query { data: mut upward, .. })) = step;
        upward.bytes.push(is_done.into());
        Ok(Reduction { upward, detail: None })
    }
}

impl Algorithm for CappedAllocation {
    fn begin(&self, context: &Context<'_>, _survey: Option<&Payload>) -> Result<Step, StageError> {
        self.read_caps(context)?;
        Ok(NextStep::Sweep(None).into())
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        _commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let (tree, table) = (&self.problem.tree, Option::<PriceTable>::from_payload(&query.data)?);
        let mut curves = ZoneCurves::default();
        for member in members.iter().filter(|member| member.input.is_some()) {
            let group = tree.get_innermost_group(member.node);
            let range = table.as_ref().map_or(PriceRange::ALL, |table| table.get_range(tree, group));
            curves.add_curve(group, Curve::from_ramp(&self.read_ramp(context, member)?, range));
        }
        self.build_reduction(context, table.as_ref(), cell, curves)
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let mut curves = ZoneCurves::default();
        children.iter().flatten().try_for_each(|child| curves.add_payload(child))?;
        self.build_reduction(context, Option::from_payload(&query.data)?.as_ref(), zone, curves)
    }

    fn finish(&self, _: &Context<'_>, _: &Query, mut total: Payload) -> Result<Step, StageError> {
        let is_done = total.bytes.pop() == Some(1);
        Ok(if is_done { Step::Done(total) } else { Step::Sweep(Query { data: total, iteration: None }) })
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let (tree, (table, largest_share)) = (&self.problem.tree, Solution::from_payload(result)?);
        // After a hit, each cell has the prices of its own groups.
        let table = if cell_result.bytes.is_empty() { table } else { PriceTable::from_payload(cell_result)? };
        let mut share = Ball::ZERO;
        if member.input.is_some() {
            let (ramp, range) = (
                self.read_ramp(context, member)?,
                table.get_range(tree, tree.get_innermost_group(member.node)),
            );
            let [first, second] = [range.low, range.high].map(|price| ramp.compute_share(price.into()));
            let half_difference = (second - first).get_midpoint() * 0.5.into();
            let midpoint = (first + half_difference).get_midpoint();
            let distances = [first, second].map(|end| (end - midpoint).get_max_magnitude());
            share = midpoint.widen_by(distances[0].max(distances[1]));
            share = match table.find_factor(tree.get_innermost_group(member.node)) {
                Some(Ball::ZERO) => Ball::ZERO,
                factor => factor.map_or(share, |factor| factor * ramp.lower),
            };
        }
        Ok(build_share_estimate(context, share.to_bounded(), largest_share, "nested_caps"))
    }
}
