//! Estimates the price at which each group meets its cap, even outside the boxes. No result depends on an estimate.
//!
//! Beyond its box, a group's total above its minimums follows its profiles, or else an exponential with the slope at the box's end.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::metering::{Work, record_work};

use super::guess::{CappedGuess, GroupPrices, Prediction};
use super::profile::Profile;
use crate::reducers::Ball;
use crate::reducers::allocation::bracket::HIGHEST_PRICE;
use crate::reducers::allocation::groups::{GroupTree, ROOT_GROUP};
use crate::reducers::allocation::speculation::{GroupTotal, GuessBox, Interval};

/// The error of an extrapolated total, per unit of its change and of the square of its relative change. The third is per
/// unit of its change, divided by the square root of the group's size.
const EXTRAPOLATION_ERRORS: [f64; 3] = [0.05, 0.3, 2.0];
/// The error of a total that follows profiles, per unit of its part above the minimums.
const PROFILE_ERROR: f64 = 0.03;
/// The least error of a total in a retry, per unit of its part above the minimums.
const RETRY_MARGIN: f64 = 0.005;
/// Any total may also err by the surplus of this many devices. That lists all devices of a small group.
const MIN_DEVICE_ERROR: f64 = 2.0;
/// The same in a retry that follows profiles.
const PROFILE_DEVICE_ERROR: f64 = 0.7;
/// Each retry multiplies the errors by this factor, since a further one costs more than a wider box.
const RETRY_FACTOR: f64 = 1.7;
/// The relative change of that part between two rounds, times the square root of the group's size.
const ROUND_NOISE: f64 = 0.55;
/// The prices of a prediction's totals, as distances from the quota's price in units of the price scale.
const PRICE_OFFSETS: [f64; 9] = [f64::NEG_INFINITY, -0.7, -0.4, -0.15, 0.0, 0.15, 0.4, 0.8, 1.5];
/// The highest price that is searched, in units of the price scale, and the halvings of that search.
const MAX_PRICE_RATIO: f64 = 64.0;
const HALVING_COUNT: usize = 20;

pub(super) struct Estimator<'a> {
    totals: &'a [GroupTotal],
    profiles: &'a [Vec<Profile>],
    caps: &'a [f64],
    /// The balance of each group, if a cap of 0 closes a group.
    balances: Option<Vec<f64>>,
    children: Vec<Vec<usize>>,
    /// The sum of each group's own minimums.
    minimums: Vec<f64>,
    device_counts: Vec<usize>,
    /// The price over which a typical total loses its part above the minimums.
    price_scale: f64,
    /// The mean share above the minimum.
    mean_surplus: f64,
}

/// A group's total at one price, the part of it above the minimums, and its likely error.
#[derive(Clone, Copy, Default)]
struct Estimate {
    total: f64,
    surplus: f64,
    error: f64,
}

impl<'a> Estimator<'a> {
    pub fn new(
        mesh: &Mesh,
        tree: &GroupTree,
        (totals, profiles): (&'a [GroupTotal], &'a [Vec<Profile>]),
        caps: &'a [f64],
        balances: Option<Vec<f64>>,
    ) -> Self {
        let mut children = vec![Vec::new(); totals.len()];
        for (index, group) in tree.groups.iter().enumerate() {
            group.parent.into_iter().for_each(|parent| children[parent].push(index));
        }
        let sum_minimums = |total: &GroupTotal| total.sum_minimums().get_value();
        let mut device_counts = vec![0; totals.len()];
        mesh.get_nodes().for_each(|node| device_counts[tree.get_innermost_group(node)] += 1);
        let mut estimator = Self {
            totals,
            profiles,
            caps,
            balances,
            children,
            minimums: totals.iter().map(sum_minimums).collect(),
            device_counts,
            price_scale: 0.0,
            mean_surplus: 0.0,
        };
        let tangents =
            totals.iter().enumerate().map(|(group, total)| estimator.compute_tangent(group, total.ends[0]));
        let [surplus, slope] =
            tangents.fold([0.0; 2], |sums, tangent| [sums[0] + tangent[0], sums[1] + tangent[1]]);
        estimator.price_scale = surplus / -slope;
        estimator.mean_surplus = surplus / mesh.get_node_count() as f64;
        estimator
    }

    /// Returns the total of a group's own devices above their minimums, and its slope, at a `price` in its range.
    fn compute_tangent(&self, group: usize, price: f64) -> [f64; 2] {
        record_work(Work::FloatOperation, 100 + 8 * self.totals[group].listed.len());
        let (total, slope) = self.totals[group].estimate_total(price);
        [(total - self.minimums[group]).max(0.0), slope]
    }

    /// Returns the total of a group's own devices above their minimums at `price`, and the likely error of that.
    fn estimate_surplus(&self, group: usize, price: f64) -> [f64; 2] {
        let (GroupTotal { ends, reference_change, .. }, profiles) =
            (&self.totals[group], &self.profiles[group]);
        let nearest = price.min(ends[1]).max(ends[0]);
        let [known, slope] = self.compute_tangent(group, nearest);
        if !profiles.is_empty() {
            let [surplus, at_nearest] = [price, nearest]
                .map(|price| profiles.iter().map(|profile| profile.estimate_surplus(price)).sum::<f64>());
            // The true reference moves the surplus in proportion to the devices above their minimums.
            let change =
                reference_change * libm::sqrt(surplus / at_nearest.max(surplus).max(f64::MIN_POSITIVE));
            return [(surplus + change).max(0.0), PROFILE_ERROR * surplus + change.abs() / 4.0];
        }
        let exponent = if known > 0.0 { slope * (price - nearest) / known } else { 0.0 };
        // Towards lower prices the slope grows by at most the devices that are still at their minimums.
        let surplus = known
            * if exponent > 0.0 {
                1.0 + exponent * (1.0 + exponent.min(1.0) / 4.0)
            } else {
                libm::exp(exponent)
            };
        let change = (surplus - known).abs() + reference_change.abs();
        let [linear, quadratic, sampling] = EXTRAPOLATION_ERRORS;
        let root_count = libm::sqrt(self.device_counts[group].max(1) as f64);
        let relative_change = (change / known.max(surplus)).min(1.0);
        [surplus, change * (linear + quadratic * relative_change + sampling / root_count)]
    }

    /// Returns the total of `group` at `price`, under its children's caps. `noise` is relative to one device's surplus.
    fn estimate_total(&self, group: usize, price: f64, noise: f64) -> Estimate {
        let ([surplus, error], device_count) =
            (self.estimate_surplus(group, price), self.device_counts[group]);
        let device_error = if noise == 0.0 && !self.profiles[group].is_empty() {
            PROFILE_DEVICE_ERROR
        } else {
            MIN_DEVICE_ERROR
        };
        let error = error
            + surplus * noise / libm::sqrt(device_count.max(1) as f64)
            + device_error * self.mean_surplus * f64::from(device_count > 0);
        let mut own = Estimate { total: self.minimums[group] + surplus, surplus, error };
        let (mut variance, mut bias) = (own.error * own.error, 0.0);
        for child in &self.children[group] {
            let (estimate, cap) = (self.estimate_total(*child, price, noise), self.caps[*child]);
            let total = estimate.total.min(cap);
            let error = estimate.error.min((cap - estimate.total + estimate.error).max(0.0));
            (own.total, own.surplus) =
                (own.total + total, own.surplus + estimate.surplus - (estimate.total - total));
            (variance, bias) = (variance + error * error, bias + EXTRAPOLATION_ERRORS[0] * error);
        }
        Estimate { error: libm::sqrt(variance) + bias, ..own }
    }

    /// Returns the lowest price at which the total of `group`, moved by `side` times its error, fits its cap.
    fn find_price(&self, group: usize, side: f64, noise: f64) -> f64 {
        let is_above_cap = |price| {
            let Estimate { total, surplus, error } = self.estimate_total(group, price, noise);
            total + side * (error + RETRY_MARGIN * surplus) > self.caps[group]
        };
        let (mut low, mut high) = (0.0, MAX_PRICE_RATIO * self.price_scale);
        if !is_above_cap(low) {
            return low;
        }
        for _ in 0..HALVING_COUNT {
            let middle = low.midpoint(high);
            *if is_above_cap(middle) { &mut low } else { &mut high } = middle;
        }
        high
    }

    /// Returns the prices of `group` at `factor` times its likely error.
    fn enclose_price(&self, group: usize, factor: f64, noise: f64) -> [f64; 2] {
        match self.estimate_total(group, HIGHEST_PRICE, 0.0).total >= self.caps[group] * (1.0 - 1e-12) {
            true => [HIGHEST_PRICE; 2],
            false => [-factor, factor].map(|side| self.find_price(group, side, noise)),
        }
    }

    /// A guess for the round after this one has this one's `price`, at which a group may use up its balance.
    fn enclose_groups(&self, factor: f64, noise: f64, price: Option<f64>) -> GroupPrices {
        let is_closed = |group: usize| {
            let is_exhausted = |balances: &Vec<f64>| {
                balances[group] == self.caps[group]
                    && price
                        .is_some_and(|price| self.estimate_total(group, price, 0.0).total >= balances[group])
            };
            self.balances.as_ref().is_some_and(|balances| self.caps[group] == 0.0 || is_exhausted(balances))
        };
        let enclose_group = |group| {
            if is_closed(group) { [f64::INFINITY; 2] } else { self.enclose_price(group, factor, noise) }
        };
        GroupPrices::from_ends(&Vec::from_iter((1..self.totals.len()).map(enclose_group)))
    }

    /// Returns the guess of a phase on the same inputs, unless the totals are too flat for one.
    pub fn plan_retry(&self, reference: Ball, retry_count: u8) -> Option<CappedGuess> {
        let factor = libm::pow(RETRY_FACTOR, f64::from(retry_count) - 1.0);
        let price = self
            .price_scale
            .is_normal()
            .then(|| Interval::cover_ends(self.enclose_price(ROOT_GROUP, factor, 0.0)))?;
        Some(CappedGuess::new(
            GuessBox::from_reference(reference, price),
            self.enclose_groups(factor, 0.0, None),
            retry_count,
        ))
    }

    pub fn predict_round(&self, reference: Ball) -> Option<Prediction> {
        let price = self.price_scale.is_normal().then(|| self.find_price(ROOT_GROUP, 0.0, 0.0))?;
        let mut prices = Vec::from(PRICE_OFFSETS.map(|offset| (price + offset * self.price_scale).max(0.0)));
        prices.dedup();
        let Estimate { total, surplus, error } = self.estimate_total(ROOT_GROUP, price, ROUND_NOISE);
        let totals = prices
            .into_iter()
            .map(|price| (price as f32, self.estimate_total(ROOT_GROUP, price, 0.0).total as f32));
        Some(Prediction {
            reference: reference.get_value() as f32,
            groups: self.enclose_groups(1.0, ROUND_NOISE, Some(price)),
            totals: totals.collect(),
            total: total as f32,
            total_error: (error + RETRY_MARGIN * surplus) as f32,
        })
    }
}
