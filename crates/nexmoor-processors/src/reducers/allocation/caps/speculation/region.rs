//! One region's totals under caps, and their sums over the mesh.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Bounded, Context, Expansion, Member, Payload, PayloadValue};
use nexmoor_core::{ZoneId, impl_payload_value};

use super::CappedSpeculation;
use super::guess::CappedGuess;
use crate::reducers::Ball;
use crate::reducers::allocation::caps::curve::{Curve, Hinge};
use crate::reducers::allocation::caps::range::PriceRange;
use crate::reducers::allocation::ramp::Ramp;
use crate::reducers::allocation::speculation::{
    GuessBox, ListedDevice, Listing, MAX_LISTED_COUNT, record_devices,
};

/// The affine shares of one group in one region: their minimums, their total at the center, and its two slopes.
type Line = (Ball, Ball, Ball, Ball);

pub(super) struct CappedRegion {
    /// One for each innermost group of the region's devices.
    lines: Vec<Line>,
    listing: Listing,
}

impl_payload_value!(CappedRegion { lines, listing });

impl CappedRegion {
    /// An element of the expansion has a slope for the reference, and one for each group of the region.
    pub fn from_members(
        speculation: &CappedSpeculation,
        context: &Context<'_>,
        boxes: &[GuessBox],
        region: ZoneId,
        members: &[Member<'_>],
    ) -> Option<(Self, Expansion)> {
        record_devices(members.len());
        let (search, groups) = (&speculation.search, speculation.list_groups(context.mesh, region));
        let (mut sums, mut listing, mut expansion) =
            (vec![[Ball::ZERO; 4]; groups.len()], Listing::default(), Vec::new());
        for (position, member) in members.iter().enumerate() {
            expansion.push(Vec::new());
            if member.input.is_none() {
                continue;
            }
            let group = search.problem.tree.get_innermost_group(member.node);
            let (operands, guess) = (search.problem.read_operands(context, member).ok()?, &boxes[group]);
            let (ramp, share) = (
                search.build_ramp(&operands, guess.reference.to_ball())?,
                search.compute_center_share(&operands, guess)?,
            );
            expansion[position].push(share.to_bounded());
            let Some([reference_slope, price_slope]) = search.find_slopes(&operands, &ramp, guess) else {
                listing.0.push((position, operands));
                continue;
            };
            let index = groups.binary_search(&group).ok()?;
            sums[index]
                .iter_mut()
                .zip([ramp.lower, share, reference_slope, price_slope])
                .for_each(|(sum, term)| *sum = *sum + term);
            expansion[position].push((reference_slope * guess.reference.radius.into()).to_bounded());
            expansion[position].resize(2 + index, Bounded::default());
            expansion[position].push((price_slope * guess.price.radius.into()).to_bounded());
        }
        // The sum of the minimums stays exact, since a cap may equal it.
        let round_sum = |sum: Ball| Ball::from(sum.to_bounded());
        let lines = sums.into_iter().map(|[minimum, total, first, second]| {
            (minimum, round_sum(total), round_sum(first), round_sum(second))
        });
        (listing.0.len() <= MAX_LISTED_COUNT).then(|| (Self { lines: lines.collect(), listing }, expansion))
    }
}

/// The total share of a group's own devices at the true reference.
#[derive(Clone)]
pub(super) struct GroupTotal {
    /// The prices in the boxes of all its regions.
    pub range: PriceRange,
    /// The affine shares have these minimums, and the total `intercept` + `price_slope` * price.
    pub minimum: Ball,
    pub intercept: Ball,
    pub price_slope: Ball,
    pub reference_slope: Ball,
    /// The change of the total from the centers to the true reference.
    pub reference_change: f64,
    pub listed: Vec<ListedDevice>,
    pub device_count: usize,
}

impl GroupTotal {
    pub fn build_curve(&self) -> Curve {
        let top = Ball::from(self.range.high);
        let hinge = Some(Hinge { slope: -self.price_slope, breakpoint: top, spread: None });
        let mut curve = Curve {
            minimum: self.minimum,
            offset: self.intercept + self.price_slope * top - self.minimum,
            hinges: hinge.filter(|_| self.price_slope != Ball::ZERO).into_iter().collect(),
        };
        for ListedDevice { ramp, maximum, .. } in &self.listed {
            curve.add_curve(Curve::from_ramp(&Ramp { upper: *maximum, ..*ramp }, self.range));
        }
        curve
    }
}

impl CappedSpeculation {
    /// Returns each group's total and each region's boxes, unless a region has no valid reduction or two boxes are disjoint.
    pub(super) fn add_regions(
        &self,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        reference: Ball,
    ) -> Option<(Vec<GroupTotal>, Vec<Vec<GuessBox>>)> {
        let (mesh, problem, mut all_boxes) = (context.mesh, &self.search.problem, Vec::new());
        let empty = GroupTotal {
            range: PriceRange::ALL,
            minimum: Ball::ZERO,
            intercept: Ball::ZERO,
            price_slope: Ball::ZERO,
            reference_slope: Ball::ZERO,
            reference_change: 0.0,
            listed: Vec::new(),
            device_count: 0,
        };
        let mut totals = vec![empty; problem.tree.groups.len()];
        mesh.get_nodes().for_each(|node| totals[problem.tree.get_innermost_group(node)].device_count += 1);
        for (zone, payloads) in mesh.get_regions().iter().zip(regions) {
            let ((guess, region), nodes, groups) =
                ((*payloads)?, mesh.get_zone_nodes(*zone), self.list_groups(mesh, *zone));
            let boxes = CappedGuess::from_payload(guess).ok()?.list_boxes(&problem.tree)?;
            let region = CappedRegion::from_payload(region)
                .ok()
                .filter(|region| region.lines.len() == groups.len())?;
            for (group, (minimum, share, reference_slope, price_slope)) in
                groups.into_iter().zip(region.lines)
            {
                let (total, guess) = (&mut totals[group], &boxes[group]);
                let ([low, high], change) =
                    (guess.get_price_ends(), reference_slope * (reference - guess.reference.center.into()));
                total.range = PriceRange { low: total.range.low.max(low), high: total.range.high.min(high) };
                (problem.admits_total(share, nodes.len()) && total.range.low <= total.range.high)
                    .then_some(())?;
                total.minimum = total.minimum + minimum;
                total.intercept = total.intercept + share + change - price_slope * guess.price.center.into();
                total.price_slope = total.price_slope + price_slope;
                total.reference_slope = total.reference_slope + reference_slope;
                total.reference_change += change.get_value();
            }
            record_devices(region.listing.0.len());
            for (position, operands) in &region.listing.0 {
                let node = *nodes.get(*position)?;
                let group = problem.tree.get_innermost_group(node);
                totals[group].listed.push(self.search.build_listed_device(
                    node,
                    operands,
                    &boxes[group],
                    reference,
                )?);
            }
            all_boxes.push(boxes);
        }
        Some((totals, all_boxes))
    }
}
