//! The regions' totals under caps, and each group's curve at the root.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::ZoneId;
use nexmoor_core::stage::{Context, Expansion, Member, Payload, PayloadValue};

use super::CappedSpeculation;
use super::guess::CappedGuess;
use super::profile::Profile;
use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::caps::curve::{Curve, Hinge, IndexedCurve};
use crate::reducers::allocation::caps::range::PriceRange;
use crate::reducers::allocation::ramp::Ramp;
use crate::reducers::allocation::speculation::{
    GroupTotal, GuessBox, ListedDevice, RegionTotal, record_devices,
};

/// What all regions have sent.
pub(super) struct RegionSum {
    /// By group.
    pub totals: Vec<GroupTotal>,
    pub profiles: Vec<Vec<Profile>>,
    /// By region.
    pub boxes: Vec<Vec<GuessBox>>,
}

/// Returns the curve of `total`, whose boxes must overlap. Its minimum is a lower bound.
pub(super) fn build_curve(total: &GroupTotal) -> IndexedCurve {
    let (range, minimum) =
        (PriceRange { low: total.ends[0], high: total.ends[1] }, total.minimum.get_lower_bound().into());
    let hinge = Hinge { slope: -total.price_slope, breakpoint: range.high.into(), spread: None };
    let mut curve = Curve {
        minimum,
        offset: total.intercept + total.price_slope * hinge.breakpoint - minimum,
        hinges: Vec::from_iter((hinge.slope != Ball::ZERO).then_some(hinge)),
    };
    for ListedDevice { ramp, maximum, .. } in &total.listed {
        curve.add_curve(Curve::from_ramp(&Ramp { upper: *maximum, ..*ramp }, range));
    }
    IndexedCurve::new(curve, range)
}

impl CappedSpeculation {
    /// Returns the innermost groups of `region`, and the box of each.
    fn list_boxes(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        region: ZoneId,
    ) -> Option<(Vec<usize>, Vec<GuessBox>)> {
        let groups = self.list_groups(context.mesh, region);
        let boxes = CappedGuess::from_payload(guess).ok()?.list_boxes(&self.search.problem.tree)?;
        Some((groups.clone(), groups.into_iter().map(|group| boxes[group]).collect()))
    }

    pub(super) fn reduce_members(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        region: ZoneId,
        members: &[Member<'_>],
    ) -> Option<(Payload, Option<Expansion>)> {
        let (groups, boxes) = self.list_boxes(context, guess, region)?;
        let find_index =
            |node| groups.binary_search(&self.search.problem.tree.get_innermost_group(node)).ok();
        let (tree, prices) = (&self.search.problem.tree, CappedGuess::from_payload(guess).ok()?.groups);
        let mut devices = self.search.read_devices(context, members, find_index)?;
        devices
            .iter_mut()
            .for_each(|device| _ = device.take_if(|(_, index)| prices.is_closed(tree, groups[*index])));
        let (total, expansion) = RegionTotal::from_devices(&self.search, &boxes, 0, &devices)?;
        // A box of one price above 0 only gathers tangents, so the stages that read this one would waste their bytes.
        let can_hit = boxes.iter().any(|guess| guess.price.radius > 0.0 || guess.price.center == 0.0);
        let build_profile = |index: usize| {
            let members = devices.iter().flatten().filter(|(_, other)| *other == index);
            let reference = boxes[index].reference.center.into();
            let ramps = members.filter_map(|(operands, _)| self.search.build_ramp(operands, reference));
            Profile::from_ramps(&Vec::from_iter(ramps))
        };
        let has_profiles = !can_hit && self.search.cost == BuiltInCost::Quadratic;
        let profiles = Vec::from_iter((0..groups.len()).filter(|_| has_profiles).map(build_profile));
        Some(((profiles, total.encode_payload()?.bytes).to_payload(), can_hit.then_some(expansion)))
    }

    /// Returns whether each of `regions` has left out exactly the devices of the groups for which `is_closed` holds.
    pub(super) fn has_closed_groups(
        &self,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        is_closed: impl Fn(usize) -> bool,
    ) -> bool {
        context.mesh.get_regions().iter().zip(regions).all(|(zone, payloads)| {
            payloads.and_then(|(guess, _)| CappedGuess::from_payload(guess).ok()).is_some_and(|guess| {
                let mut groups = self.list_groups(context.mesh, *zone).into_iter();
                groups
                    .all(|group| guess.groups.is_closed(&self.search.problem.tree, group) == is_closed(group))
            })
        })
    }

    /// Returns `None` if a region has no valid reduction or two boxes are disjoint.
    pub(super) fn add_regions(
        &self,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        reference: Ball,
    ) -> Option<RegionSum> {
        let (search, mut all_boxes) = (&self.search, Vec::new());
        let mut totals = vec![GroupTotal::new(reference); search.problem.tree.groups.len()];
        let mut profiles = vec![Vec::new(); totals.len()];
        for (zone, payloads) in context.mesh.get_regions().iter().zip(regions) {
            let ((guess, region), nodes) = ((*payloads)?, context.mesh.get_zone_nodes(*zone));
            let (groups, boxes) = self.list_boxes(context, guess, *zone)?;
            let (own_profiles, bytes) = <(Vec<Profile>, Vec<u8>)>::from_payload(region).ok()?;
            groups.iter().zip(own_profiles).for_each(|(group, profile)| profiles[*group].push(profile));
            let region = RegionTotal::decode_payload(&Payload { reals: Vec::new(), bytes }, groups.len())?;
            for ((group, guess), line) in groups.iter().zip(&boxes).zip(&region.lines) {
                totals[*group].add_line(search, line, guess, nodes.len())?;
            }
            record_devices(region.listing.0.len());
            for (position, operands) in &region.listing.0 {
                let node = *nodes.get(*position)?;
                let index = groups.binary_search(&search.problem.tree.get_innermost_group(node)).ok()?;
                totals[groups[index]].add_device(search, node, operands, &boxes[index])?;
            }
            all_boxes.push(boxes);
        }
        totals.iter().all(|total| total.ends[0] <= total.ends[1]).then_some(RegionSum {
            totals,
            profiles,
            boxes: all_boxes,
        })
    }
}
