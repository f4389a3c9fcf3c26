//! Finds the price without a phase, from a guessed box of references and prices.
//!
//! On a small box, most shares are affine in both. A region sends the sums of their coefficients, and lists the inputs
//! of the other devices. The root then knows the exact total share on the box, and proves the price as a phase would.

mod forecast;
mod group;
mod guess;
mod listing;
mod region;
mod shares;
mod total;

use nexmoor_core::ZoneId;
use nexmoor_core::metering::{Work, record_work};
use nexmoor_core::stage::{
    Conclusion, Context, Expansion, InputSample, Member, Payload, PayloadValue, Resolution, SpeculatedTerms,
    Speculation, Verdict,
};

use self::forecast::Forecast;
pub(super) use self::group::{GroupTotal, ListedDevice, is_accurate};
use self::guess::Tangent;
pub(super) use self::guess::{GuessBox, Interval};
pub(super) use self::region::RegionTotal;
use self::total::MeshTotal;
use super::breakpoints::BreakpointSearch;
use super::groups::ROOT_GROUP;
use super::infeasibility::build_diagnosis_query;
use super::problem::Demand;
use super::sketch::Hint;
use super::solution::exceeds_cap;
use crate::reducers::Ball;

/// A region lists this many devices, and a share of its own. In the whole mesh that share is about [`LISTED_BUDGET`] devices.
const BASE_LISTED_COUNT: usize = 16;
const LISTED_BUDGET: f64 = 1_400.0;
const LISTED_SHARES: [f64; 2] = [0.2, 0.5];
/// A region halves the box at most this often to respect its limit.
const MAX_HALVING_COUNT: u8 = 6;
/// The floating-point operations on balls for one device, for a simulated processor's time.
const OPERATIONS_PER_DEVICE: usize = 3_000;

pub(super) fn record_devices(device_count: usize) {
    record_work(Work::FloatOperation, OPERATIONS_PER_DEVICE * device_count);
}

/// Returns the prices that the pre-aggregation suggests. If some regions have replaced theirs by a reduction, it returns
/// those of the first region's guess.
fn find_likely_prices(terms: &SpeculatedTerms<'_>) -> Option<Interval> {
    match terms.survey {
        Some(survey) => Some(Hint::from_payload(survey).ok()?.to_interval()),
        None => Some(GuessBox::from_payload(terms.regions.iter().flatten().next()?.0).ok()?.price),
    }
}

impl BreakpointSearch {
    /// Returns whether a region can compute its shares from its inputs, the price and at most the reference.
    pub(super) fn can_speculate(&self) -> bool {
        match self.problem.demand {
            Demand::Direct(_) => !self.problem.has_upstream(),
            Demand::FromLevel(_) => self.get_sketchable_rule().is_some(),
        }
    }

    /// Returns the width of the demand's ramp, or 0 if the demand has no reference.
    pub(super) fn get_ramp_width(&self) -> f64 {
        self.get_sketchable_rule().map_or(0.0, |rule| rule.ramp_width)
    }

    /// Returns the reference of the round, or 0 if the demand has none.
    pub(super) fn read_reference(&self, common: &Member<'_>) -> Option<Ball> {
        let Some(rule) = self.get_sketchable_rule() else { return Some(Ball::ZERO) };
        Some(rule.reference.read_scalar(common).ok()?.into())
    }

    /// Returns what follows a guess whose box lacks the reference or the price.
    fn plan_retry(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
        (reference, quota): (Ball, f64),
        total: Option<&MeshTotal<'_>>,
    ) -> Option<Verdict> {
        let tangent = total.and_then(|total| total.compute_tangent(quota));
        if terms.is_retry || total.is_some_and(|total| !total.is_beyond_boxes(quota)) {
            let window =
                total?.plan_window(context, quota, tangent.map(|tangent| tangent.estimate_price(quota)));
            return Some(Verdict::Resume(Some(window).to_payload()));
        }
        let prices = match (terms.survey, tangent) {
            // A phase of the search itself takes fewer bytes, but cannot finish the stages that read this one.
            (Some(_), _) if !self.has_downstream => return None,
            (None, Some(tangent)) => tangent.enclose_price(
                quota,
                context.contributor_count,
                (total?.group.reference_change / f64::from(tangent.surplus)).abs(),
            ),
            _ => find_likely_prices(terms)?,
        };
        Some(Verdict::Retry(GuessBox::from_reference(reference, prices).to_payload()))
    }

    fn conclude_round(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> Option<(Conclusion, Option<Resolution>)> {
        let (reference, quota) =
            (self.read_reference(&terms.common)?, self.problem.get_cap(context, ROOT_GROUP).ok()?);
        let total = MeshTotal::new(self, context, &terms.regions, reference);
        let (mut resolution, mut verdict) = (None, None);
        if let Some(total) = &total {
            if exceeds_cap(total.group.sum_minimums(), quota) {
                verdict = Some(Verdict::Resume(build_diagnosis_query(ROOT_GROUP)));
            } else if let Some((solution, point)) = total.solve_exactly(context, quota) {
                resolution = point;
                verdict = Some(Verdict::Hit(solution.to_payload()));
            }
        }
        let verdict = verdict.or_else(|| self.plan_retry(context, terms, (reference, quota), total.as_ref()));
        let tangent = total
            .and_then(|total| total.compute_tangent(quota))
            .or_else(|| Tangent::from_price(reference, find_likely_prices(terms)?.center, quota, self.cost));
        let state = tangent.map(|tangent| tangent.to_payload()).unwrap_or_default();
        Some((Conclusion { verdict: verdict.unwrap_or_default(), state }, resolution))
    }
}

impl Speculation for BreakpointSearch {
    fn forecast(&self, context: &Context<'_>, samples: &[InputSample<'_>]) -> Option<Payload> {
        record_devices(samples.len());
        self.is_forecastable.then(|| Forecast::from_samples(self, context, samples).to_payload())
    }

    fn merge_forecasts(&self, context: &Context<'_>, forecasts: &[&Payload]) -> Option<Payload> {
        let forecasts = forecasts.iter().filter_map(|forecast| Forecast::from_payload(forecast).ok());
        let valid = forecasts.filter(|forecast| forecast.is_plausible(context.mesh));
        valid.reduce(Forecast::merge).map(|forecast| forecast.to_payload())
    }

    fn guess(
        &self,
        context: &Context<'_>,
        state: Option<&Payload>,
        forecast: Option<&Payload>,
    ) -> Option<Payload> {
        let quota = self.problem.get_cap(context, ROOT_GROUP).ok()?;
        let ramp_width = self.get_ramp_width();
        let guess = match forecast {
            Some(forecast) => {
                Forecast::from_payload(forecast).ok()?.build_box(self.cost, ramp_width, quota)?
            }
            None => Tangent::from_payload(state?).ok()?.build_box(context.mesh, ramp_width, quota),
        };
        Some(guess).filter(GuessBox::is_valid).map(|guess| guess.to_payload())
    }

    fn reduce_region(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        _region: ZoneId,
        members: &[Member<'_>],
        upstream: Option<&Expansion>,
    ) -> Option<(Payload, Option<Expansion>)> {
        let guess =
            GuessBox::from_payload(guess).ok().filter(|guess| guess.is_valid() && upstream.is_none())?;
        let devices = self.read_devices(context, members, |_| Some(0))?;
        let reductions = (0..=MAX_HALVING_COUNT)
            .map_while(|count| RegionTotal::from_devices(self, &[guess], count, &devices));
        let share =
            (LISTED_BUDGET / context.mesh.get_node_count() as f64).clamp(LISTED_SHARES[0], LISTED_SHARES[1]);
        let max_count = BASE_LISTED_COUNT + (share * devices.len() as f64) as usize;
        let mut short = reductions.filter(|(total, _)| total.listing.0.len() <= max_count);
        short.find_map(|(total, expansion)| Some((total.encode_payload()?, Some(expansion))))
    }

    fn conclude(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> (Conclusion, Option<Resolution>) {
        self.conclude_round(context, terms).unwrap_or_default()
    }
}
