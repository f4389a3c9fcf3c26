//! The mesh's total share at the true reference, as a function of the price. It is exact where all boxes overlap.

use alloc::vec::Vec;

use nexmoor_core::stage::{Context, Payload, PayloadValue, Resolution};

use super::guess::{GuessBox, Tangent};
use super::record_devices;
use super::region::RegionTotal;
use super::shares::{ListedDevice, estimate_listed_total};
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::bracket::{Bracket, HIGHEST_PRICE};
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::solution::{Solution, Totals};
use crate::reducers::allocation::summary::{Summary, Window};
use crate::reducers::short_real::ShortPair;

/// The relative distance from the floating-point root within which the exact one is sought.
const ROOT_WINDOW: f64 = 1e-9;
/// A sum of upper limits with a larger relative radius still depends on the reference.
const MAX_LIMIT_RADIUS: f64 = 1e-14;

pub(super) struct MeshTotal {
    cost: BuiltInCost,
    reference: Ball,
    /// The box of each region.
    boxes: Vec<GuessBox>,
    /// The prices in all boxes. The first may exceed the second.
    ends: [f64; 2],
    totals: Totals,
    /// The total of the affine shares is `intercept` + `price_slope` * price.
    intercept: Ball,
    price_slope: Ball,
    reference_slope: Ball,
    steepest_slope: f64,
    listed: Vec<ListedDevice>,
    /// The change of the total from the centers to the true reference, relative to the total above the minimums.
    pub reference_shift: f64,
}

impl MeshTotal {
    /// Returns `None` if a region has no reduction, or one with a device or an input that it cannot have.
    pub fn new(
        search: &BreakpointSearch,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        reference: Ball,
    ) -> Option<Self> {
        let mut total = Self {
            cost: search.cost,
            reference,
            boxes: Vec::new(),
            ends: [0.0, HIGHEST_PRICE],
            totals: Totals { lowest: Ball::ZERO, highest: Ball::ZERO },
            intercept: Ball::ZERO,
            price_slope: Ball::ZERO,
            reference_slope: Ball::ZERO,
            steepest_slope: 0.0,
            listed: Vec::new(),
            reference_shift: 0.0,
        };
        let mut change = Ball::ZERO;
        for (zone, payloads) in context.mesh.get_regions().iter().zip(regions) {
            let ((guess, region), nodes) = ((*payloads)?, context.mesh.get_zone_nodes(*zone));
            let region = RegionTotal::from_payload(region).ok()?;
            let guess = GuessBox::from_payload(guess)
                .ok()
                .filter(GuessBox::is_valid)?
                .shrink_by(region.halving_count);
            search.problem.admits_total(region.value, nodes.len()).then_some(())?;
            record_devices(region.listing.0.len());
            for (position, operands) in &region.listing.0 {
                total.listed.push(search.build_listed_device(
                    *nodes.get(*position)?,
                    operands,
                    &guess,
                    reference,
                )?);
            }
            let [low, high] = guess.get_price_ends();
            total.ends = [total.ends[0].max(low), total.ends[1].min(high)];
            total.totals = total.totals.merge(region.totals);
            change = change + region.reference_slope * (reference - guess.reference.center.into());
            total.intercept = total.intercept + region.value - region.price_slope * guess.price.center.into();
            total.price_slope = total.price_slope + region.price_slope;
            total.reference_slope = total.reference_slope + region.reference_slope;
            total.steepest_slope = total.steepest_slope.max(region.steepest_slope.into());
            total.boxes.push(guess);
        }
        total.intercept = total.intercept + change;
        let surplus = total.estimate_total(total.ends[0]).0 - total.get_minimum().get_value();
        total.reference_shift = (change.get_value() / surplus).abs();
        Some(total)
    }

    /// Returns the sum of the minimums, which depends on no guess.
    pub fn get_minimum(&self) -> Ball {
        self.totals.lowest
    }

    fn is_exact(&self) -> bool {
        self.ends[0] <= self.ends[1]
            && self.boxes.iter().all(|guess| guess.reference.contains(self.reference))
    }

    /// Returns the total share and its slope at `price`, without a bound.
    fn estimate_total(&self, price: f64) -> (f64, f64) {
        estimate_listed_total((self.intercept, self.price_slope), &self.listed, price)
    }

    /// Returns the price between the ends whose estimated total is nearest to `quota`.
    fn estimate_root(&self, quota: f64) -> f64 {
        let [mut low, mut high] =
            [self.ends[0], self.ends[0].max(self.ends[1])].map(|end| (end + 0.0).to_bits());
        while low < high {
            let middle = u64::midpoint(low, high);
            match self.cost.get_excess_sign() * (self.estimate_total(f64::from_bits(middle)).0 - quota) > 0.0
            {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        f64::from_bits(low)
    }

    /// Returns the tangent at the price that is nearest to the solution.
    pub fn compute_tangent(&self, quota: f64) -> Option<Tangent> {
        let (price, minimum) = (self.estimate_root(quota), self.get_minimum().get_value());
        let (total, slope) = self.estimate_total(price);
        let [reference, price, minimum, surplus, slope] =
            [self.reference.get_value(), price, minimum, total - minimum, slope].map(|value| value as f32);
        Tangent { reference, price, minimum, surplus, slope }.check_slope()
    }

    fn summarize_window(&self, window: &Window) -> Option<Summary> {
        record_devices(self.listed.len());
        let value = self.intercept + self.price_slope * window.center.into();
        let mut summaries = self.listed.iter().map(|device| Summary::from_ramp(&device.ramp, window));
        let affine = Summary::from_line(value, self.price_slope, self.steepest_slope);
        summaries.try_fold(affine, |total, summary| total.merge(summary, window).ok())
    }

    /// Returns what a phase would return for a narrow window around the price, if the boxes contain the reference.
    pub fn summarize_near_root(&self, context: &Context<'_>, quota: f64) -> Option<(Window, Summary)> {
        let center = self.is_exact().then(|| self.estimate_root(quota))?;
        let margin = ROOT_WINDOW * self.ends[1];
        let ends = ShortPair((center - margin).max(self.ends[0]), (center + margin).min(self.ends[1]));
        let window = Window { center, ends, bracket: None, contributor_count: context.contributor_count };
        let mut summary = self.summarize_window(&window)?;
        let Totals { lowest, mut highest } = self.totals;
        if center == 0.0 && self.cost == BuiltInCost::Quadratic {
            highest = summary.value;
        } else if highest.get_radius() > MAX_LIMIT_RADIUS * highest.get_value().abs()
            && highest.get_upper_bound() > quota
        {
            highest = f64::MAX.into();
        }
        summary.totals = Totals { lowest, highest };
        Some((window, summary))
    }

    /// Returns the window of the phase that continues the search from `estimate`.
    pub fn plan_window(&self, context: &Context<'_>, quota: f64, estimate: Option<f64>) -> Window {
        let mut bracket = Bracket::default();
        for price in self.ends.into_iter().filter(|_| self.is_exact()) {
            let shares = self.listed.iter().map(|device| device.ramp.compute_share(price.into()));
            let total = self.intercept + self.price_slope * price.into() + shares.sum();
            bracket.add_sample(price, (total - quota.into()) * self.cost.get_excess_sign().into());
        }
        let center =
            estimate.filter(|price| bracket.is_inside(*price)).unwrap_or_else(|| bracket.estimate_price());
        let ends = ShortPair(bracket.low, bracket.high);
        Window { center, ends, bracket: Some(bracket), contributor_count: context.contributor_count }
    }

    /// Returns the point in each region's box at which the shares are those of `solution`, if there is one.
    pub fn resolve_shares(&self, solution: &Solution) -> Option<Resolution> {
        let (price, total_error) = solution.get_price(self.cost)?;
        (self.ends[0]..=self.ends[1]).contains(&price.get_value()).then_some(())?;
        let get_coordinates = |guess: &GuessBox| {
            Vec::from([guess.reference.get_coordinate(self.reference), guess.price.get_coordinate(price)])
        };
        // All slopes of one kind have the same sign, so their sum bounds each.
        let reference_slope = self.reference_slope.get_max_magnitude();
        let reach = self.boxes.iter().fold(0.0, |reach: f64, guess| {
            reach.max(
                reference_slope * guess.reference.radius
                    + self.price_slope.get_max_magnitude() * guess.price.radius,
            )
        });
        Some(Resolution {
            coordinates: self.boxes.iter().map(get_coordinates).collect(),
            corrections: self.listed.iter().map(|device| device.compute_correction(price)).collect(),
            absolute_error: (1.0 + 8.0 * f64::EPSILON)
                * (total_error + reference_slope * self.reference.get_radius() + 4.0 * f64::EPSILON * reach),
        })
    }
}
