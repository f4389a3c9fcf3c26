//! The mesh's total share without caps, and the proof of its price.

use alloc::vec::Vec;

use nexmoor_core::stage::{Context, Outcome, Payload, PayloadValue, Resolution};

use super::group::{GroupTotal, is_accurate};
use super::guess::{GuessBox, Tangent};
use super::record_devices;
use super::region::RegionTotal;
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::bracket::Bracket;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::solution::{Solution, Totals};
use crate::reducers::allocation::summary::{Summary, Window};
use crate::reducers::short_real::ShortPair;

/// The relative distance from the floating-point root within which the exact one is sought.
const ROOT_WINDOW: f64 = 1e-9;

pub(super) struct MeshTotal<'a> {
    search: &'a BreakpointSearch,
    reference: Ball,
    /// The box of each region.
    boxes: Vec<GuessBox>,
    /// An upper bound on the total at every price.
    maximum: Ball,
    pub group: GroupTotal,
}

impl<'a> MeshTotal<'a> {
    /// Returns `None` if a region has no reduction, or one with a device or an input that it cannot have.
    pub fn new(
        search: &'a BreakpointSearch,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        reference: Ball,
    ) -> Option<Self> {
        let mut total = Self {
            search,
            reference,
            boxes: Vec::new(),
            maximum: Ball::ZERO,
            group: GroupTotal::new(reference),
        };
        for (zone, payloads) in context.mesh.get_regions().iter().zip(regions) {
            let ((guess, region), nodes) = ((*payloads)?, context.mesh.get_zone_nodes(*zone));
            let region = RegionTotal::decode_payload(region, 1)?;
            let guess = GuessBox::from_payload(guess)
                .ok()
                .filter(GuessBox::is_valid)?
                .shrink_by(region.halving_count);
            total.group.add_line(search, &region.lines[0], &guess, nodes.len())?;
            record_devices(region.listing.0.len());
            for (position, operands) in &region.listing.0 {
                total.group.add_device(search, *nodes.get(*position)?, operands, &guess)?;
            }
            total.maximum = total.maximum + region.maximum;
            total.boxes.push(guess);
        }
        Some(total)
    }

    /// Returns the price between the ends whose estimated total is nearest to `quota`.
    fn estimate_root(&self, quota: f64) -> f64 {
        let ([first, last], sign) = (self.group.ends, self.search.cost.get_excess_sign());
        let [mut low, mut high] = [first, first.max(last)].map(|end| (end + 0.0).to_bits());
        while low < high {
            let middle = u64::midpoint(low, high);
            match sign * (self.group.estimate_total(f64::from_bits(middle)).0 - quota) > 0.0 {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        f64::from_bits(low)
    }

    /// Returns the tangent at the price that is nearest to the solution.
    pub fn compute_tangent(&self, quota: f64) -> Option<Tangent> {
        let (price, minimum) = (self.estimate_root(quota), self.group.sum_minimums().get_value());
        let (total, slope) = self.group.estimate_total(price);
        let [reference, price, minimum, surplus, slope] =
            [self.reference.get_value(), price, minimum, total - minimum, slope].map(|value| value as f32);
        Tangent { reference, price, minimum, surplus, slope }.check_slope()
    }

    /// Returns what a phase would return for `window`, which must be between the ends.
    fn summarize_window(&self, window: &Window, quota: f64) -> Option<Summary> {
        let GroupTotal { intercept, price_slope, steepest_slope, listed, .. } = &self.group;
        record_devices(listed.len());
        let affine = Summary::from_line(
            *intercept + *price_slope * window.center.into(),
            *price_slope,
            *steepest_slope,
        );
        let mut summaries = listed.iter().map(|device| Summary::from_ramp(&device.ramp, window));
        let mut summary = summaries.try_fold(affine, |total, summary| total.merge(summary, window).ok())?;
        let highest = match (window.center == 0.0 && self.search.cost == BuiltInCost::Quadratic, self.maximum)
        {
            (true, _) => summary.value,
            // Only a lower bound on the free total may stand for it, since it bounds the largest share.
            (false, maximum) if maximum.get_upper_bound() <= quota => summary.value.get_lower_bound().into(),
            (false, _) => f64::MAX.into(),
        };
        summary.totals = Totals { lowest: self.group.sum_minimums().get_upper_bound().into(), highest };
        Some(summary)
    }

    /// Returns whether `quota` is certainly above the sum of the minimums, which has too few digits to decide a close one.
    fn is_feasible(&self, quota: f64) -> bool {
        (Ball::from(quota - ROOT_WINDOW * quota.abs()) - self.group.sum_minimums()).is_positive()
    }

    /// Returns whether another box may solve for `quota` where these have not, since it is their ends that have failed.
    pub fn is_beyond_boxes(&self, quota: f64) -> bool {
        let (root, [low, high]) = (self.estimate_root(quota), self.group.ends);
        self.is_feasible(quota)
            && (!self.group.is_exact() || (root - low).min(high - root) <= ROOT_WINDOW * high)
    }

    /// Returns the solution, if the boxes contain it, and the point in each region's box at which its shares are.
    pub fn solve_exactly(&self, context: &Context<'_>, quota: f64) -> Option<(Solution, Option<Resolution>)> {
        let lowest = self.group.sum_minimums();
        if lowest == quota.into() {
            let totals = Totals { lowest, highest: f64::MAX.into() };
            return Some((totals.solve_at_limits(context, quota).ok()??, None));
        }
        let (center, [low, high]) = (
            (self.is_feasible(quota) && self.group.is_exact()).then(|| self.estimate_root(quota))?,
            self.group.ends,
        );
        let ends = ShortPair((center - ROOT_WINDOW * high).max(low), (center + ROOT_WINDOW * high).min(high));
        let window = Window { center, ends, bracket: None, contributor_count: context.contributor_count };
        let summary = self.summarize_window(&window, quota)?;
        let Ok(Outcome::Done(solution)) = self.search.search_window(context, &window, &summary) else {
            return None;
        };
        let share_error = solution.bound_share_error(self.group.steepest_slope);
        is_accurate(context, quota, share_error).then_some(())?;
        let price =
            solution.get_price(self.search.cost).filter(|price| (low..=high).contains(&price.get_value()));
        let resolution = price.map(|price| Resolution {
            coordinates: (self.boxes.iter())
                .map(|guess| {
                    [guess.reference.get_coordinate(self.reference), guess.price.get_coordinate(price)].into()
                })
                .collect(),
            corrections: self.group.list_corrections(price).collect(),
            absolute_error: self.group.bound_expansion_error(share_error),
        });
        Some((solution, resolution))
    }

    /// Returns the window of the phase that continues the search from `estimate`.
    pub fn plan_window(&self, context: &Context<'_>, quota: f64, estimate: Option<f64>) -> Window {
        let (GroupTotal { intercept, price_slope, listed, ends, .. }, mut bracket) =
            (&self.group, Bracket::default());
        for price in ends.iter().copied().filter(|_| self.group.is_exact()) {
            let shares = listed.iter().map(|device| device.ramp.compute_share(price.into()));
            let total = *intercept + *price_slope * price.into() + shares.sum();
            bracket.add_sample(price, (total - quota.into()) * self.search.cost.get_excess_sign().into());
        }
        let center =
            estimate.filter(|price| bracket.is_inside(*price)).unwrap_or_else(|| bracket.estimate_price());
        let ends = ShortPair(bracket.low, bracket.high);
        Window { center, ends, bracket: Some(bracket), contributor_count: context.contributor_count }
    }
}
