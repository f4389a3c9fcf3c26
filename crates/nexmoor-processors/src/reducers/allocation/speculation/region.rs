//! One region's total share on a box: the sum of the affine shares, and the operands of the other devices.

use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;
use nexmoor_core::stage::Expansion;

use super::guess::GuessBox;
use super::listing::{Listing, MAX_LISTED_COUNT};
use super::record_devices;
use crate::reducers::Ball;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;
use crate::reducers::allocation::solution::Totals;
use crate::reducers::short_real::round_bound_up;

/// A region lists this many devices, and one in [`LISTED_DIVISOR`] more.
const BASE_LISTED_COUNT: usize = 16;
const LISTED_DIVISOR: usize = 4;
/// A region halves the box at most this often to respect its limit.
const MAX_HALVING_COUNT: u8 = 6;

pub(super) struct RegionTotal {
    /// How often the region has halved the box.
    pub halving_count: u8,
    /// The sums of the limits of all devices, for every reference in the box.
    pub totals: Totals,
    /// The total of the affine shares at the center, and its slopes in the reference and the price.
    pub value: Ball,
    pub reference_slope: Ball,
    pub price_slope: Ball,
    /// The largest slope of one affine share in the price.
    pub steepest_slope: f32,
    pub listing: Listing,
}

impl_payload_value!(RegionTotal {
    halving_count,
    totals,
    value,
    reference_slope,
    price_slope,
    steepest_slope,
    listing
});

impl RegionTotal {
    /// Reduces the devices with `operands` on the largest part of `guess` that lists few enough of them.
    pub fn from_operands(
        search: &BreakpointSearch,
        guess: GuessBox,
        operands: &[Option<Operands>],
    ) -> Option<(Self, Expansion)> {
        let max_count = (BASE_LISTED_COUNT + operands.len() / LISTED_DIVISOR).min(MAX_LISTED_COUNT);
        let reductions =
            (0..=MAX_HALVING_COUNT).map(|count| Self::reduce_box(search, guess, count, operands));
        reductions.map_while(|reduction| reduction).find(|(total, _)| total.listing.0.len() <= max_count)
    }

    fn reduce_box(
        search: &BreakpointSearch,
        guess: GuessBox,
        halving_count: u8,
        operands: &[Option<Operands>],
    ) -> Option<(Self, Expansion)> {
        record_devices(operands.len());
        let (guess, mut expansion) = (guess.shrink_by(halving_count), Expansion::new());
        let mut total = Self {
            halving_count,
            totals: Totals { lowest: Ball::ZERO, highest: Ball::ZERO },
            value: Ball::ZERO,
            reference_slope: Ball::ZERO,
            price_slope: Ball::ZERO,
            steepest_slope: 0.0,
            listing: Listing::default(),
        };
        for (position, operands) in operands.iter().enumerate() {
            let Some(operands) = operands else {
                expansion.push(Vec::new());
                continue;
            };
            let ramp = search.build_ramp(operands, guess.reference.to_ball())?;
            let share = search.compute_center_share(operands, &guess)?;
            total.totals = total.totals.merge(Totals { lowest: ramp.lower, highest: ramp.upper });
            let Some([reference_slope, price_slope]) = search.find_slopes(operands, &ramp, &guess) else {
                total.listing.0.push((position, *operands));
                expansion.push([share.to_bounded()].into());
                continue;
            };
            total.value = total.value + share;
            total.reference_slope = total.reference_slope + reference_slope;
            total.price_slope = total.price_slope + price_slope;
            total.steepest_slope =
                total.steepest_slope.max(round_bound_up(price_slope.get_max_magnitude()) as f32);
            let changes =
                [reference_slope * guess.reference.radius.into(), price_slope * guess.price.radius.into()];
            expansion.push([share, changes[0], changes[1]].map(Ball::to_bounded).into());
        }
        Some((total, expansion))
    }
}
