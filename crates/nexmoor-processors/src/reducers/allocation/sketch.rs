//! An approximation of the total share at every price, from which the root derives a window for the exact phase.
//!
//! A ramp is its share at an infinite price, plus `weight * max(0, 1 - price / breakpoint)` for each of its two
//! breakpoints, with weights of opposite signs. If the demand follows a level whose reference is not yet known, the
//! sketch holds the breakpoint and weight at full demand beside the level. Both are proportional to the demanded
//! fraction of the range, which the root applies with the mean level as the reference.

use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;

use super::grid::Grid;
use super::ramp::Ramp;
use super::speculation::Interval;
use super::summary::Window;
use crate::reducers::short_real::{ShortPair, round_toward_zero};

/// A window spans the prices at which the sketch is within this fraction of the quota's surplus.
const TOTAL_MARGIN: f64 = 0.004;
/// The logarithm of each end then moves outward, by a function of the spacing h of the price axis and the
/// contributor count n. This factor of h^2 covers the bias of the sketch.
const BIAS_MARGIN: f64 = 0.005;
/// This factor of h^2 / sqrt(n) covers its noise.
const NOISE_MARGIN: f64 = 0.8;
/// This factor of h / n gives any window a few dozen breakpoints, which cost little to send.
/// journal/decisions/allocation-in-one-sweep.md has the measurements behind all three.
const MIN_MARGIN: f64 = 60.0;
const HALVING_COUNT: usize = 30;

pub(super) struct Sketch {
    /// The total share at an infinite price.
    final_total: f64,
    /// The sum of the levels, in ramp widths, if the demand follows a level.
    level_sum: Option<f64>,
    positive: Grid,
    negative: Grid,
}

impl_payload_value!(Sketch { final_total, level_sum, positive, negative });

/// The window, as it is sent with the round's basis.
pub(super) struct Hint {
    ends: ShortPair,
    center: f32,
}

impl_payload_value!(Hint { ends, center });

impl Hint {
    pub(super) fn to_window(&self, contributor_count: u32) -> Window {
        let center = f64::from(self.center).max(self.ends.0).min(self.ends.1);
        Window { center, ends: self.ends, bracket: None, contributor_count }
    }

    /// Returns the shortest interval that covers the window.
    pub(super) fn cover_window(&self) -> Interval {
        let Interval { center, radius } = Interval::from_ends([self.ends.0, self.ends.1]);
        Interval::new_rounded(center, radius)
    }

    /// Returns an interval around the center that covers the window.
    pub(super) fn to_interval(&self) -> Interval {
        let Window { center, ends: ShortPair(low, high), .. } = self.to_window(0);
        Interval::new_rounded(center, (center - low).max(high - center))
    }
}

impl Sketch {
    pub(super) fn from_ramp(ramp: &Ramp, level: Option<f64>) -> Self {
        let slope = ramp.slope.get_value();
        let has_range = ramp.lower.get_value() != ramp.upper.get_value();
        let [start, end] = ramp.compute_breakpoints().map(|price| {
            let price = if has_range { price.get_value() } else { 0.0 };
            Grid::from_point([level.unwrap_or(0.0), libm::log2(price)], slope.abs() * price)
        });
        let (limit, positive, negative) =
            if slope < 0.0 { (ramp.lower, end, start) } else { (ramp.upper, start, end) };
        Self { final_total: limit.get_value(), level_sum: level, positive, negative }
    }

    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            final_total: self.final_total + other.final_total,
            level_sum: self.level_sum.zip(other.level_sum).map(|(left, right)| left + right),
            positive: self.positive.merge(other.positive),
            negative: self.negative.merge(other.negative),
        }
    }

    /// Returns the sketch of `factor` times as many devices of the same kinds.
    pub(super) fn scale_by(self, factor: f64) -> Self {
        Self {
            final_total: factor * self.final_total,
            level_sum: self.level_sum.map(|sum| factor * sum),
            positive: self.positive.scale_by(factor),
            negative: self.negative.scale_by(factor),
        }
    }

    pub(super) fn get_level_sum(&self) -> f64 {
        self.level_sum.unwrap_or(0.0)
    }

    pub(super) fn is_finite(&self) -> bool {
        (self.final_total + self.get_level_sum()).is_finite()
            && self.positive.is_finite()
            && self.negative.is_finite()
    }

    /// Returns pairs of a breakpoint and its signed weight.
    fn list_breakpoints(&self, count: f64) -> Vec<(f64, f64)> {
        let reference = self.level_sum.map(|sum| sum / count);
        // With few contributors the minimum margin exceeds the spacing, so refining the grid would only cost time.
        let first_axis = if count <= MIN_MARGIN { 2 } else { usize::from(reference.is_none()) };
        let breakpoints =
            [(&self.positive, 1.0), (&self.negative, -1.0)].into_iter().flat_map(|(grid, sign)| {
                grid.list_points(first_axis).into_iter().map(move |([level, exponent], weight)| {
                    let fraction =
                        reference.map_or(1.0, |reference| (0.5 + reference - level).clamp(0.0, 1.0));
                    (fraction * libm::exp2(exponent), sign * fraction * weight)
                })
            });
        breakpoints.filter(|(price, _)| price.is_normal()).collect()
    }

    /// Returns the window for `count` contributors, whose total share may differ from the sketched one by `total_error`.
    /// `excess_sign` makes (total share - `quota`) non-increasing in the price.
    pub(super) fn enclose_price(
        &self,
        (quota, total_error): (f64, f64),
        excess_sign: f64,
        count: f64,
    ) -> Hint {
        let breakpoints = self.list_breakpoints(count);
        let prices = || breakpoints.iter().map(|(price, _)| *price);
        let highest = prices().fold(0.0, f64::max);
        let lowest = prices().fold(highest, f64::min) / 1e6;
        // Returns the price at which the excess plus `side` times its possible error is 0.
        let find_price = |side: f64| {
            let is_below_root = |price: f64| {
                let terms = breakpoints
                    .iter()
                    .map(|(breakpoint, weight)| weight * (1.0 - price / breakpoint).max(0.0));
                let (sum, magnitude) =
                    terms.fold((0.0, 0.0), |(sum, magnitude), term| (sum + term, magnitude + term.abs()));
                excess_sign * (self.final_total + sum - quota)
                    + side * (TOTAL_MARGIN * magnitude + total_error)
                    > 0.0
            };
            let (mut low, mut high) = (lowest, highest);
            for _ in 0..HALVING_COUNT {
                let middle = libm::sqrt(low) * libm::sqrt(high);
                *if is_below_root(middle) { &mut low } else { &mut high } = middle;
            }
            if low == lowest { 0.0 } else { high }
        };
        let spacing = self.positive.get_spacing(1).max(self.negative.get_spacing(1));
        let error = spacing * spacing * (BIAS_MARGIN + NOISE_MARGIN / libm::sqrt(count));
        let margin = error.max(MIN_MARGIN * spacing / count);
        let factor = libm::exp(margin.min(16.0));
        let [low, high] = [find_price(-1.0) / factor, find_price(1.0) * factor];
        let [low, high] = [low.min(high), high].map(|price| round_toward_zero(price.min(f32::MAX.into()), 4));
        Hint { ends: ShortPair(low, high), center: find_price(0.0) as f32 }
    }
}
