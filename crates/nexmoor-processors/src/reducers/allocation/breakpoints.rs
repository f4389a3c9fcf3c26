//! Finds the price for a built-in cost exactly, usually in one phase after input collection.
//!
//! A sketch gives a window of prices, and the phase returns an exact summary of the total share in that window. If
//! the root is not in it, the next phase centers on a Newton step and also probes the remaining bracket. The window
//! decides only how many phases are needed: every result is proven from the summary alone.

use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{
    Context, Estimate, Member, Outcome, Payload, PayloadValue, Reducer, StageError, Survey,
};

use super::groups::ROOT_GROUP;
use super::problem::{Demand, LevelRule, Operands};
use super::sketch::{Hint, Sketch};
use super::solution::{FINE_TARGET_RATIO, Price, Solution, get_target_error};
use super::summary::{Summary, Window};
use super::{BuiltInCost, Claim, Problem};
use crate::reducers::Ball;
use crate::reducers::short_real::ShortPair;

#[derive(Clone)]
pub(super) struct BreakpointSearch {
    pub problem: Arc<Problem>,
    pub cost: BuiltInCost,
    /// Whether another stage reads this one.
    pub has_downstream: bool,
    /// Whether the inputs alone predict the price: the demand has no reference, or that is the mean of the levels.
    pub is_forecastable: bool,
}

/// The excess, which is non-increasing and 0 at the optimal price, as a function of the offset from the center.
struct Excess<'a> {
    summary: &'a Summary,
    quota: Ball,
    sign: f64,
    /// The offsets between which the summary is exact.
    ends: (f64, f64),
}

impl Excess<'_> {
    fn convert_total(&self, total: Ball) -> Ball {
        (total - self.quota) * self.sign.into()
    }

    fn evaluate_at(&self, offset: f64) -> Ball {
        self.convert_total(self.summary.value + self.summary.compute_change(offset).0)
    }

    /// Returns the end of the window that is on the side of the root.
    fn get_nearer_end(&self) -> f64 {
        if self.evaluate_at(0.0).get_value() > 0.0 { self.ends.1 } else { self.ends.0 }
    }

    /// Returns the Newton step from `offset`, with the slope on the side of the center.
    fn step_from(&self, offset: f64) -> f64 {
        offset - self.evaluate_at(offset).get_value() / (self.sign * self.summary.compute_change(offset).1)
    }

    /// Returns the offset nearest to the center at which the excess may be 0, if there is one in the window.
    fn find_root(&self) -> Option<f64> {
        let (at_center, end) = (self.evaluate_at(0.0), self.get_nearer_end());
        if at_center.get_value() == 0.0 {
            return Some(0.0);
        }
        let mut knots: Vec<f64> = self
            .summary
            .get_offsets()
            .filter(|offset| offset * end.signum() > 0.0 && offset.abs() < end.abs())
            .collect();
        knots.extend([0.0, end]);
        knots.sort_by(|left, right| left.abs().total_cmp(&right.abs()));
        let has_center_sign =
            |offset: &f64| self.evaluate_at(*offset).get_value() * at_center.get_value().signum() > 0.0;
        let index = knots.partition_point(has_center_sign);
        let Some(&outer) = knots.get(index) else {
            // The total may be constant at the quota, so that rounding hides the change of sign.
            return knots.into_iter().find(|offset| self.evaluate_at(*offset).get_min_magnitude() == 0.0);
        };
        let inner = knots[index.saturating_sub(1)];
        let root =
            inner - self.evaluate_at(inner).get_value() / (self.sign * self.summary.compute_change(outer).1);
        Some(root.max(inner.min(outer)).min(inner.max(outer)))
    }

    /// Returns a proven bound on the distance from `root` to the optimal price, which may be infinite.
    fn bound_distance(&self, root: f64, first_guess: f64) -> f64 {
        let mut distances = (0..6).map(|exponent| libm::scalbn(1.25 * first_guess, 2 * exponent));
        let proven = distances.find_map(|distance| {
            let (below, above) = ((root - distance).next_down(), (root + distance).next_up());
            let is_in_window = self.ends.0 <= below && above <= self.ends.1;
            let is_proven = is_in_window
                && self.evaluate_at(below).is_positive()
                && self.evaluate_at(above).is_negative();
            is_proven.then(|| (root - below).max(above - root))
        });
        proven.unwrap_or(f64::INFINITY)
    }

    /// Narrows the bracket by every certain sign, and centers on the best estimate in it.
    fn plan_next_window(&self, window: &Window, root: Option<f64>) -> Window {
        let mut bracket = window.bracket.unwrap_or_default();
        let probe_excesses = self.summary.probes.iter().map(|total| self.convert_total(*total));
        let mut samples: Vec<(f64, Ball)> = window.list_probes().into_iter().zip(probe_excesses).collect();
        samples.push((window.center, self.evaluate_at(0.0)));
        samples.iter().for_each(|(price, excess)| bracket.add_sample(*price, *excess));
        let end = self.get_nearer_end();
        let (end_price, at_end) = (Ball::from(window.center) + end.into(), self.evaluate_at(end));
        // The excess is monotone, so its sign also holds at the end's price rounded away from the root.
        bracket.add_sample(
            if at_end.is_positive() { end_price.get_lower_bound() } else { end_price.get_upper_bound() },
            at_end,
        );

        let possible_roots = samples.iter().filter(|(_, excess)| excess.get_min_magnitude() == 0.0);
        let estimate = window.center + root.unwrap_or_else(|| self.step_from(end));
        let center = (possible_roots.map(|(price, _)| *price).chain([estimate]))
            .find(|price| (bracket.low..=bracket.high).contains(price) && *price != window.center)
            .unwrap_or_else(|| bracket.estimate_price());
        Window { center, ends: ShortPair(bracket.low, bracket.high), bracket: Some(bracket), ..*window }
    }
}

impl BreakpointSearch {
    pub(super) fn new(mesh: &Mesh, spec: &StageSpec, problem: Arc<Problem>, cost: BuiltInCost) -> Self {
        let workflow = &mesh.get_manifest().workflow;
        let is_mean_level = |index: usize| {
            let StageSpec { processor, settings, .. } = &workflow.stages[index];
            processor == "mean"
                && settings.get("field") == spec.settings.get("level")
                && !settings.contains_key("weight")
        };
        let is_forecastable =
            matches!(problem.demand, Demand::Direct(_)) || spec.get_upstream_indexes().all(is_mean_level);
        Self { problem, cost, has_downstream: workflow.has_downstream(spec), is_forecastable }
    }

    /// Returns the sketch of one device, as the pre-aggregation builds it.
    pub(super) fn sketch_operands(&self, operands: &Operands) -> Option<Sketch> {
        let (claim, rule) = (self.problem.build_claim(operands, Ball::ZERO), self.get_sketchable_rule());
        let claim = if rule.is_some() {
            Claim { demand: Ball::from(operands[2]).max(operands[1].into()), ..claim }
        } else {
            claim
        };
        Some(Sketch::from_ramp(
            &self.cost.build_ramp(&claim).ok()?,
            rule.map(|rule| operands[3] / rule.ramp_width),
        ))
    }

    /// Returns the rule if a pre-aggregation can sketch the demand without knowing the upstream reference.
    pub(super) fn get_sketchable_rule(&self) -> Option<&LevelRule> {
        let Demand::FromLevel(rule) = &self.problem.demand else { return None };
        let is_known = !self.problem.has_upstream_limits() && !rule.level.has_upstream();
        (is_known && rule.reference.has_upstream() && self.cost == BuiltInCost::Quadratic).then_some(rule)
    }

    fn sketch_claim(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Sketch, StageError> {
        Ok(Sketch::from_ramp(&self.cost.build_ramp(&self.problem.read_claim(context, member)?)?, None))
    }

    fn compute_hint(&self, context: &Context<'_>, sketch: &Sketch) -> Result<Hint, StageError> {
        let quota = self.problem.get_cap(context, ROOT_GROUP)?;
        Ok(sketch.enclose_price(
            (quota, 0.0),
            self.cost.get_excess_sign(),
            context.contributor_count.max(1).into(),
        ))
    }

    pub(super) fn search_window(
        &self,
        context: &Context<'_>,
        window: &Window,
        summary: &Summary,
    ) -> Result<Outcome<Option<Window>, Solution>, StageError> {
        let quota = self.problem.get_cap(context, ROOT_GROUP)?;
        if let Some(solution) = summary.totals.solve_at_limits(context, quota)? {
            return Ok(Outcome::Done(solution));
        }
        let (lowest, highest) = window.get_offsets();
        let ends = (lowest.max(-summary.reach), highest.min(summary.reach));
        let excess = Excess { summary, quota: quota.into(), sign: self.cost.get_excess_sign(), ends };

        let (root, at_center) = (excess.find_root(), excess.evaluate_at(0.0));
        let offset = root.unwrap_or(0.0);
        let total_error = excess.evaluate_at(offset).get_max_magnitude();
        let slope = summary.compute_change(offset).1.abs();
        // Only the part of the error that grows with the offset shrinks in a phase around a better center.
        let reducible_error =
            (total_error - 4.0 * at_center.get_radius()) * (summary.steepest_slope / slope).min(1.0);
        let is_accurate =
            root.is_some() && reducible_error <= get_target_error(context, quota, FINE_TARGET_RATIO);
        let is_exhausted = window.bracket.is_some_and(|bracket| bracket.get_width() <= 1);
        if is_accurate || is_exhausted || at_center.get_min_magnitude() == 0.0 {
            let price = (Ball::from(window.center) + offset.into())
                .widen_by(excess.bound_distance(offset, total_error / slope));
            return Ok(Outcome::Done(Solution::new(context, Some(price), quota.into(), total_error)));
        }
        Ok(Outcome::Sweep(Some(excess.plan_next_window(window, root))))
    }
}

impl Survey for BreakpointSearch {
    fn map(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Payload, StageError> {
        let Some(rule) = self.get_sketchable_rule() else {
            return Ok(self.sketch_claim(context, member)?.to_payload());
        };
        let ramp = self.cost.build_ramp(&self.problem.read_limits(context, member)?)?;
        Ok(Sketch::from_ramp(&ramp, Some(rule.level.read_scalar(member)?.value / rule.ramp_width))
            .to_payload())
    }

    fn merge(&self, _: &Context<'_>, terms: &[&Payload]) -> Result<Payload, StageError> {
        let sketches = terms.iter().map(|term| Sketch::from_payload(term)).collect::<Result<Vec<_>, _>>()?;
        Ok(sketches.into_iter().reduce(Sketch::merge).ok_or("there is no sketch to merge")?.to_payload())
    }

    fn finish(&self, context: &Context<'_>, total: Payload) -> Result<Payload, StageError> {
        Ok(self.compute_hint(context, &Sketch::from_payload(&total)?)?.to_payload())
    }
}

impl Reducer for BreakpointSearch {
    /// `None` asks for a sketch, which was not pre-aggregated because it depends on an upstream stage.
    type Query = Option<Window>;
    /// Exactly one is present, as the query says.
    type Term = (Option<Sketch>, Option<Summary>);
    type Output = Solution;

    fn get_survey(&self) -> Option<&dyn Survey> {
        if self.problem.has_upstream() && self.get_sketchable_rule().is_none() { None } else { Some(self) }
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Option<Window>, StageError> {
        self.problem.get_cap(context, ROOT_GROUP)?;
        Ok(survey.map(Hint::from_payload).transpose()?.map(|hint| hint.to_window(context.contributor_count)))
    }

    fn map(
        &self,
        context: &Context<'_>,
        query: &Option<Window>,
        member: &Member<'_>,
    ) -> Result<Self::Term, StageError> {
        let Some(window) = query else { return Ok((Some(self.sketch_claim(context, member)?), None)) };
        Ok((
            None,
            Some(Summary::from_ramp(
                &self.cost.build_ramp(&self.problem.read_claim(context, member)?)?,
                window,
            )),
        ))
    }

    fn merge(
        &self,
        query: &Option<Window>,
        left: Self::Term,
        right: Self::Term,
    ) -> Result<Self::Term, StageError> {
        match (query, left, right) {
            (None, (Some(left), _), (Some(right), _)) => Ok((Some(left.merge(right)), None)),
            (Some(window), (_, Some(left)), (_, Some(right))) => Ok((None, Some(left.merge(right, window)?))),
            _ => Err("a term does not match the query".into()),
        }
    }

    fn finish(
        &self,
        context: &Context<'_>,
        query: Option<Window>,
        total: Self::Term,
    ) -> Result<Outcome<Option<Window>, Solution>, StageError> {
        match (query, total) {
            (None, (Some(sketch), _)) => Ok(Outcome::Sweep(Some(
                self.compute_hint(context, &sketch)?.to_window(context.contributor_count),
            ))),
            (Some(window), (_, Some(summary))) => self.search_window(context, &window, &summary),
            _ => Err("a term does not match the query".into()),
        }
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        solution: Solution,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        solution.evaluate_share(context, &self.problem, member, "breakpoints", |claim, price| {
            let ramp = self.cost.build_ramp(claim)?;
            Ok(if let Price::At(price) = price { ramp.compute_share(price) } else { ramp.upper })
        })
    }
}
