//! An exact, mergeable description of the total share near one price.
//!
//! The total is piecewise linear in the price. A summary holds its value and slope at the center of a window, and
//! the breakpoints within the window. At an offset from the center that is in the window and within `reach`, the
//! exact total differs from the summary's by at most `value.radius + |offset| * slope.radius`.

use alloc::vec::Vec;
use core::ops::Add;

use nexmoor_core::impl_payload_value;
use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};

use super::bracket::Bracket;
use super::ramp::Ramp;
use super::solution::Totals;
use crate::reducers::Ball;
use crate::reducers::short_real::{ShortPair, round_bound_up, round_toward_zero};
use crate::reducers::statistic::merge_elements;

/// Any zone may send this many breakpoints, in addition to its part of the mesh's budget.
const BASE_BREAKPOINT_COUNT: usize = 12;
/// The mesh's budget of breakpoints in a window from a hint, and in the bracket after a miss, which is usually full.
const HINT_BREAKPOINT_COUNT: usize = 384;
const BRACKET_BREAKPOINT_COUNT: usize = 96;
/// A list that is longer than this is rounded to `BREAKPOINT_BYTES` for each real, or 36 bits of significand.
const EXACT_BREAKPOINT_COUNT: usize = 6;
const BREAKPOINT_BYTES: u32 = 6;

/// The prices that one phase examines.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub center: f64,
    /// The lowest and the highest price, with `center` between them.
    pub ends: ShortPair,
    /// After a miss, the bracket to probe.
    pub bracket: Option<Bracket>,
    pub contributor_count: u32,
}

impl_payload_value!(Window { center, ends, bracket, contributor_count });

impl Window {
    pub(super) fn list_probes(&self) -> Vec<f64> {
        self.bracket.map_or_else(Vec::new, |bracket| bracket.list_probes(self.center))
    }

    /// Returns the offsets of the ends from the center.
    pub(super) fn get_offsets(&self) -> (f64, f64) {
        (self.ends.0 - self.center, self.ends.1 - self.center)
    }

    fn get_breakpoint_limit(&self, member_count: u32) -> usize {
        let budget = if self.bracket.is_some() { BRACKET_BREAKPOINT_COUNT } else { HINT_BREAKPOINT_COUNT };
        let part = u64::from(member_count) * budget as u64 / u64::from(self.contributor_count.max(1));
        BASE_BREAKPOINT_COUNT + budget.min(part as usize)
    }
}

pub(super) struct Summary {
    pub totals: Totals,
    /// The total share at the center.
    pub value: Ball,
    /// The slope just above the center. Its radius also covers the rounding of the breakpoints.
    slope: Ball,
    /// Pairs of an offset from the center and the change of the slope there, ascending and with distinct offsets.
    breakpoints: Vec<ShortPair>,
    /// The distance from the center of the nearest breakpoint that was dropped to respect the budget.
    pub reach: f64,
    /// The largest slope of one device's share in the window.
    pub steepest_slope: f64,
    /// The total share at each probe of the window.
    pub probes: Vec<Ball>,
    member_count: u32,
}

impl Summary {
    /// Returns the summary of shares without a breakpoint in the window, and without their totals.
    pub(super) fn from_line(value: Ball, slope: Ball, steepest_slope: f64) -> Self {
        Self {
            totals: Totals { lowest: Ball::ZERO, highest: Ball::ZERO },
            value,
            slope,
            breakpoints: Vec::new(),
            reach: f64::INFINITY,
            steepest_slope,
            probes: Vec::new(),
            member_count: u32::MAX,
        }
    }

    pub(super) fn from_ramp(exact_ramp: &Ramp, window: &Window) -> Self {
        let center = Ball::from(window.center);
        let (lowest, highest) = window.get_offsets();
        let (ramp, ramp_error) =
            exact_ramp.split_error([lowest, highest].map(|offset| center + offset.into()));
        let mut summary = Self {
            totals: Totals { lowest: exact_ramp.lower, highest: exact_ramp.upper },
            value: ramp.compute_share(center).widen_by(ramp_error),
            slope: Ball::ZERO,
            breakpoints: Vec::new(),
            reach: f64::INFINITY,
            steepest_slope: 0.0,
            probes: window
                .list_probes()
                .into_iter()
                .map(|price| exact_ramp.compute_share(price.into()))
                .collect(),
            member_count: 1,
        };
        if ramp.lower == ramp.upper {
            return summary;
        }
        let prices = ramp.compute_breakpoints();
        // Rounding toward the center never moves a breakpoint out of the window.
        let offsets = prices.map(|price| price - center);
        let [start, end] =
            offsets.map(|offset| offset.get_min_magnitude().copysign(offset.get_value()) + 0.0);
        if start > highest || end < lowest {
            return summary;
        }
        summary.steepest_slope = ramp.slope.get_max_magnitude();
        if start <= 0.0 && end > 0.0 {
            summary.slope = ramp.slope;
        }
        for (index, (offset, sign)) in [(start, 1.0), (end, -1.0)].into_iter().enumerate() {
            if (lowest..=highest).contains(&offset) && prices[index].get_upper_bound() > 0.0 {
                summary.breakpoints.push(ShortPair(offset, sign * ramp.slope.get_value()));
                summary.value =
                    summary.value.widen_by(4.0 * summary.steepest_slope * offsets[index].get_radius());
                summary.slope = summary.slope.widen_by(8.0 * f64::EPSILON * summary.steepest_slope);
            }
        }
        summary
    }

    pub(super) fn merge(mut self, other: Self, window: &Window) -> Result<Self, StageError> {
        self.totals = self.totals.merge(other.totals);
        self.value = self.value + other.value;
        self.slope = self.slope + other.slope;
        self.reach = self.reach.min(other.reach);
        self.steepest_slope = self.steepest_slope.max(other.steepest_slope);
        self.probes = merge_elements(self.probes, other.probes, Add::add)?;
        self.member_count = self.member_count.saturating_add(other.member_count);

        self.breakpoints.extend(other.breakpoints);
        self.breakpoints.sort_by(|left, right| left.0.total_cmp(&right.0));
        // Identical devices have one breakpoint between them.
        self.breakpoints.dedup_by(|next, kept| {
            let is_tied = next.0 == kept.0;
            if is_tied {
                let change = (Ball::from(kept.1) + next.1.into()).to_bounded();
                (kept.1, self.slope) = (change.value, self.slope.widen_by(change.absolute_error));
            }
            is_tied
        });
        let limit = window.get_breakpoint_limit(self.member_count);
        if self.breakpoints.len() > limit {
            let mut distances: Vec<f64> =
                self.breakpoints.iter().map(|breakpoint| breakpoint.0.abs()).collect();
            self.reach = self.reach.min(*distances.select_nth_unstable_by(limit, f64::total_cmp).1);
        }
        self.breakpoints.retain(|breakpoint| breakpoint.0.abs() < self.reach);
        Ok(self)
    }

    /// Returns the offsets of the breakpoints, ascending.
    pub(super) fn get_offsets(&self) -> impl DoubleEndedIterator<Item = f64> + '_ {
        self.breakpoints.iter().map(|breakpoint| breakpoint.0)
    }

    /// Returns the change of the total share from the center to `offset`, and the slope at which it arrives.
    pub(super) fn compute_change(&self, offset: f64) -> (Ball, f64) {
        let (mut change, mut slope) = (self.slope * offset.into(), self.slope.get_midpoint());
        for &ShortPair(position, slope_change) in &self.breakpoints {
            let signed_change = match (position > 0.0, position < offset) {
                (true, true) => slope_change,
                (false, false) if position > offset => -slope_change,
                _ => continue,
            };
            change = change + Ball::from(signed_change) * (Ball::from(offset) - position.into());
            slope = slope + signed_change.into();
        }
        (change, slope.get_value())
    }
}

impl PayloadValue for Summary {
    fn write_to(&self, payload: &mut Payload) {
        let byte_count = if self.breakpoints.len() > EXACT_BREAKPOINT_COUNT { BREAKPOINT_BYTES } else { 8 };
        let mut slope = self.slope;
        let breakpoints = self.breakpoints.iter().map(|&ShortPair(offset, change)| {
            let rounded =
                ShortPair(round_toward_zero(offset, byte_count), round_toward_zero(change, byte_count));
            let offset_error = if rounded.0 == offset { 0.0 } else { (offset - rounded.0) / rounded.0 };
            slope = slope.widen_by((change - rounded.1).abs() + (change * offset_error).abs());
            rounded
        });
        breakpoints.collect::<Vec<_>>().write_to(payload);
        let bounds = ShortPair(round_toward_zero(self.reach, 3), round_bound_up(self.steepest_slope));
        (self.totals, self.value, slope, bounds).write_to(payload);
        self.probes.write_to(payload);
        self.member_count.write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let breakpoints = reader.read_value()?;
        let (totals, value, slope, ShortPair(reach, steepest_slope)) = reader.read_value()?;
        let (probes, member_count) = reader.read_value()?;
        Ok(Self { totals, value, slope, breakpoints, reach, steepest_slope, probes, member_count })
    }
}
