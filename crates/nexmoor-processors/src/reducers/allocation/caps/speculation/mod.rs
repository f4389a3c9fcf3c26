//! Finds the prices under caps without a phase, from a guessed box of the reference and of every group's price.
//!
//! A region sends one affine total for each of its groups, and lists the devices with a breakpoint. The root solves with
//! curves that are constant outside the boxes. If every price lies in its box, that is also the optimum of the true curves.

mod estimate;
mod guess;
mod profile;
mod region;

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use nexmoor_core::stage::{
    Conclusion, Context, Expansion, InputSample, Member, Payload, PayloadValue, Resolution, SpeculatedTerms,
    Speculation, StageError, Verdict,
};
use nexmoor_core::{Mesh, ZoneId};

use self::estimate::Estimator;
use self::guess::{CappedGuess, Prediction};
use self::region::{RegionSum, build_curve};
use super::range::PriceRange;
use super::solver::Solver;
use super::{CappedAllocation, PriceTable, Solution};
use crate::reducers::Ball;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::groups::ROOT_GROUP;
use crate::reducers::allocation::infeasibility::build_diagnosis_query;
use crate::reducers::allocation::solution::bound_largest_share;
use crate::reducers::allocation::speculation::{GroupTotal, GuessBox, Interval, is_accurate};

/// Each retry extrapolates from nearer boxes. After this many, the phases send every breakpoint.
const MAX_RETRY_COUNT: u8 = 2;

/// The prediction for the next round, and after a hit the prices.
type State = (Option<Prediction>, PriceTable);

pub(in crate::reducers::allocation) struct CappedSpeculation {
    /// The same allocation without its caps.
    pub search: BreakpointSearch,
    pub allocation: CappedAllocation,
}

fn get_middle(range: PriceRange) -> Ball {
    Ball::from_interval(range.low, range.high)
}

/// Returns a bound on how much a share of `total` varies over `prices`, which a device gets in a wider encoding.
fn bound_share_error(total: &GroupTotal, prices: PriceRange) -> f64 {
    2.0 * total.steepest_slope * (prices.high - prices.low)
}

impl CappedSpeculation {
    /// Returns the innermost groups of the devices in `zone`, ascending.
    fn list_groups(&self, mesh: &Mesh, zone: ZoneId) -> Vec<usize> {
        let groups =
            mesh.get_zone_nodes(zone).iter().map(|node| self.search.problem.tree.get_innermost_group(*node));
        BTreeSet::from_iter(groups).into_iter().collect()
    }

    /// Returns the point in each region's boxes at which the shares are those of `prices`.
    fn resolve_shares(
        &self,
        mesh: &Mesh,
        (totals, boxes): (&[GroupTotal], &[Vec<GuessBox>]),
        reference: Ball,
        prices: &[PriceRange],
    ) -> Resolution {
        let list_coordinates = |(region, boxes): (&ZoneId, &Vec<GuessBox>)| {
            let groups = self.list_groups(mesh, *region).into_iter().zip(boxes);
            let prices = groups.map(|(group, guess)| guess.price.get_coordinate(get_middle(prices[group])));
            [boxes[0].reference.get_coordinate(reference)].into_iter().chain(prices).collect()
        };
        let groups = || totals.iter().zip(prices);
        let errors =
            groups().map(|(total, range)| total.bound_expansion_error(bound_share_error(total, *range)));
        Resolution {
            coordinates: mesh.get_regions().iter().zip(boxes).map(list_coordinates).collect(),
            corrections: groups()
                .flat_map(|(total, range)| total.list_corrections(get_middle(*range).get_midpoint()))
                .collect(),
            absolute_error: errors.fold(0.0, f64::max),
        }
    }

    fn conclude_round(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> Option<(Conclusion, Option<Resolution>)> {
        let (tree, reference) = (&self.search.problem.tree, self.search.read_reference(&terms.common)?);
        let caps = self.allocation.read_caps(context).ok()?;
        let Some(RegionSum { totals, profiles, boxes }) =
            self.add_regions(context, &terms.regions, reference)
        else {
            let prediction = Prediction { reference: reference.get_value() as f32, ..Prediction::default() };
            let state: State = (Some(prediction), PriceTable::default());
            return Some((Conclusion { verdict: Verdict::Miss, state: state.to_payload() }, None));
        };
        let problem = &self.search.problem;
        let balances = problem.list_balances(context).ok().filter(|_| problem.closes_groups());
        let estimator = Estimator::new(context.mesh, tree, (&totals, &profiles), &caps, balances);
        let is_closed = |group| {
            problem.closes_groups()
                && tree.list_path(group).any(|group| group != ROOT_GROUP && caps[group] == 0.0)
        };
        let build_conclusion = |verdict, table| {
            let state: State = (estimator.predict_round(reference).filter(|_| !terms.is_retry), table);
            Conclusion { verdict, state: state.to_payload() }
        };
        let curves = Vec::from_iter(totals.iter().map(build_curve));
        let solver = Solver::new(tree, &curves, caps.clone(), self.search.cost);
        if let Some(group) = solver.find_infeasible_group() {
            return Some((
                build_conclusion(Verdict::Resume(build_diagnosis_query(group)), PriceTable::default()),
                None,
            ));
        }
        // Scaling the minimums takes their exact sums, which only a phase has.
        if (0..caps.len()).any(|group| !is_closed(group) && solver.find_factor(group).is_some()) {
            return Some((build_conclusion(Verdict::Miss, PriceTable::default()), None));
        }
        let is_exact = totals.iter().all(GroupTotal::is_exact)
            && self.has_closed_groups(context, &terms.regions, is_closed);
        let prices = is_exact.then(|| solver.enclose_unrestricted_prices());
        let is_inside = |(prices, total): (&PriceRange, &GroupTotal)| {
            total.ends[0] <= prices.low && prices.high <= total.ends[1]
        };
        if let Some(prices) = prices.filter(|prices| prices.iter().zip(&totals).all(is_inside)) {
            let optimal_total = solver.compute_optimal_total();
            // The highest price stands for a cap that equals the minimums, which takes their exact sum.
            let is_proven = |(prices, total): (&PriceRange, &GroupTotal)| {
                (prices.low < PriceRange::ALL.high || total.minimum.get_radius() == 0.0)
                    && is_accurate(
                        context,
                        optimal_total.get_value(),
                        bound_share_error(total, *prices) / 4.0,
                    )
            };
            if !prices.iter().zip(&totals).all(is_proven) {
                return Some((build_conclusion(Verdict::Miss, PriceTable::default()), None));
            }
            let result: Solution = (PriceTable::default(), bound_largest_share(context, optimal_total));
            let table = PriceTable::from_ranges(tree, &prices)
                .add_factors(0..caps.len(), |group| is_closed(group).then_some(Ball::ZERO));
            let conclusion = build_conclusion(Verdict::Hit(result.to_payload()), table);
            return Some((
                conclusion,
                Some(self.resolve_shares(context.mesh, (&totals, &boxes), reference, &prices)),
            ));
        }
        let (guess, _) = (*terms.regions.first()?)?;
        let retry_count = if terms.is_retry { CappedGuess::from_payload(guess).ok()?.retry_count } else { 0 };
        let retry =
            estimator.plan_retry(reference, retry_count + 1).filter(|_| retry_count < MAX_RETRY_COUNT);
        let verdict = retry.map_or(Verdict::Miss, |guess| Verdict::Retry(guess.to_payload()));
        Some((build_conclusion(verdict, PriceTable::default()), None))
    }
}

impl Speculation for CappedSpeculation {
    fn forecast(&self, context: &Context<'_>, samples: &[InputSample<'_>]) -> Option<Payload> {
        self.search.forecast(context, samples)
    }

    fn merge_forecasts(&self, context: &Context<'_>, forecasts: &[&Payload]) -> Option<Payload> {
        self.search.merge_forecasts(context, forecasts)
    }

    /// A forecast ignores every cap above 0, so its price serves only if no such cap is expected to bind. A first round cannot
    /// tell. It misses, and its profiles predict the groups.
    fn guess(
        &self,
        context: &Context<'_>,
        state: Option<&Payload>,
        forecast: Option<&Payload>,
    ) -> Option<Payload> {
        let forecast = forecast.and_then(|forecast| {
            GuessBox::from_payload(&self.search.guess(context, None, Some(forecast))?).ok()
        });
        let prediction = state.and_then(|state| Option::<Prediction>::from_payload(state).ok()?);
        let Some(prediction) =
            prediction.filter(|prediction| forecast.is_none() || !prediction.totals.is_empty())
        else {
            let GuessBox { reference, price } = forecast?;
            let uncapped = GuessBox { reference, price: Interval { radius: 0.0, ..price } };
            return Some(CappedGuess { uncapped, groups: Default::default(), retry_count: 0 }.to_payload());
        };
        let uncapped = forecast.map(|forecast| CappedGuess::new(forecast, prediction.groups.clone(), 0));
        if let Some(guess) = uncapped.filter(|guess| guess.groups.are_all_closed()) {
            return Some(guess.to_payload());
        }
        let reference = forecast.map_or_else(
            || {
                Interval::around_reference(
                    context.mesh,
                    prediction.reference.into(),
                    self.search.get_ramp_width(),
                )
            },
            |forecast| forecast.reference,
        );
        Some(
            prediction
                .into_guess(reference, self.search.problem.get_cap(context, ROOT_GROUP).ok()?)
                .to_payload(),
        )
    }

    fn restrict_guess(&self, context: &Context<'_>, guess: &Payload, region: ZoneId) -> Option<Payload> {
        let (tree, nodes) = (&self.search.problem.tree, context.mesh.get_zone_nodes(region));
        let mut guess = CappedGuess::from_payload(guess).ok()?;
        guess.groups.retain_groups(|group| nodes.iter().any(|node| tree.is_in_group(*node, group)));
        Some(guess.to_payload())
    }

    fn reduce_region(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        region: ZoneId,
        members: &[Member<'_>],
        upstream: Option<&Expansion>,
    ) -> Option<(Payload, Option<Expansion>)> {
        upstream.is_none().then(|| self.reduce_members(context, guess, region, members))?
    }

    fn conclude(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> (Conclusion, Option<Resolution>) {
        self.conclude_round(context, terms).unwrap_or_default()
    }

    /// Each cell gets only the prices of its own groups.
    fn evaluate_region<'a>(
        &self,
        context: &Context<'_>,
        conclusion: &Conclusion,
        region: ZoneId,
        _list_members: &dyn Fn() -> Result<Vec<Member<'a>>, StageError>,
    ) -> Result<Vec<Payload>, StageError> {
        let (tree, (_, table)) = (&self.search.problem.tree, State::from_payload(&conclusion.state)?);
        let build_table = |cell| {
            let groups = self.list_groups(context.mesh, cell).into_iter();
            PriceTable {
                entries: groups.clone().map(|group| (group, table.get_range(tree, group))).collect(),
            }
            .add_factors(groups, |group| table.find_factor(group))
            .to_payload()
        };
        Ok(context.mesh.get_zone_cells(region).map(build_table).collect())
    }
}
