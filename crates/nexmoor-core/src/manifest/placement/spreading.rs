//! Spreads out the committees that a farm or a few devices could cut off.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::COUNCIL_SIZE;
use super::cuts::{Exposure, LiveGraph, TOLERATED_LOSS_COUNT};
use super::selection::{Selector, Shape};
use crate::manifest::{Committee, PathSearch};
use crate::wire::{Threshold, find_pair};
use crate::{Mesh, NodeId, ZoneId};

/// How many anchors, evenly spaced by their distance from the center, are tried for a committee that a cut endangers.
const ALTERNATIVE_ANCHOR_COUNT: usize = 12;

impl<'a> Selector<'a> {
    /// Returns the graph in which to look for cuts, unless the placement of this mesh ignores them.
    pub fn build_live_graph(&self) -> Option<LiveGraph<'a>> {
        (self.mesh.get_manifest().lineage.placement_version > 0 && self.mesh.get_node_count() > COUNCIL_SIZE)
            .then(|| LiveGraph::new(self.mesh, |node| (self.is_failed)(node) || self.is_lost(node)))
    }

    /// Returns `last`, or a committee of its size farther from the center if that is harder to cut off together with the
    /// `others`. An exposure of `target` suffices. `count_margin` takes one committee's connected members.
    pub fn move_out_of_cuts(
        &mut self,
        (graph, target): (&LiveGraph<'_>, Exposure),
        others: &[Committee],
        last: Committee,
        count_margin: impl Fn(&[NodeId]) -> usize,
    ) -> Committee {
        let other_members = Vec::from_iter(others.iter().flat_map(|other| &other.members).copied());
        let are_far_apart =
            others.len() > 1 && self.mesh.has_collecting_sites() && self.mesh.get_regions().len() > 2;
        let measure_exposure = |last: &Committee| {
            let committees = || others.iter().chain([last]);
            let margin = |is_connected: &dyn Fn(NodeId) -> bool| {
                let list_connected = |committee: &Committee| {
                    Vec::from_iter(committee.members.iter().copied().filter(|node| is_connected(*node)))
                };
                committees().map(|committee| count_margin(&list_connected(committee))).sum()
            };
            let starts = Vec::from_iter(committees().map(|committee| committee.members[0]));
            // A cut that disables all committees also disables the last, so one search suffices where they lie far apart.
            let starts = &starts[if are_far_apart { others.len() } else { 0 }..];
            graph.measure_exposure(&[&other_members[..], &last.members].concat(), starts, &margin)
        };
        let (size, mut best) = (last.members.len(), (measure_exposure(&last), last));
        let nearest =
            PathSearch::from_source(self.mesh, self.mesh.get_anchor(ZoneId::ROOT)).map(|(node, _)| node);
        let step = (self.mesh.get_node_count() / ALTERNATIVE_ANCHOR_COUNT).max(1);
        for anchor in nearest.step_by(step) {
            if best.0 <= target {
                break;
            }
            if let Some(next) = self.select_around_anchor(&Shape::new(anchor, size, other_members.clone())) {
                best =
                    core::cmp::min_by_key(best, (measure_exposure(&next), next), |(exposure, _)| *exposure);
            }
        }
        best.1
    }

    /// Returns a whole committee that can certify a value, and that the anchor of `shape` leads if it may.
    pub fn select_around_anchor(&self, shape: &Shape) -> Option<Committee> {
        let is_eligible = |node: &NodeId| !self.is_lost(*node) && !shape.others.contains(node);
        let mut members = Vec::from_iter(Some(shape.anchor).filter(is_eligible));
        self.add_members(shape, &mut members, shape.size);
        (members.len() == shape.size && find_pair(self.mesh, &members).is_some())
            .then(|| Committee::new(members))
    }

    /// Selects a compact council, or one that is spread out if a farm or fewer devices could cut off that one's quorum.
    pub fn select_council(&mut self, previous: &[NodeId]) -> Committee {
        let anchor = self.center;
        let shape = get_council_shape(anchor);
        let compact = self.select_committee(&shape, previous);
        let Some(graph) = self.build_live_graph() else { return compact };
        let measure_exposure =
            |members: &[NodeId], starts: &[NodeId]| measure_council(&graph, members, starts);
        let compact_exposure = measure_exposure(&compact.members, &compact.members);
        if compact_exposure == Exposure::default() {
            return compact;
        }
        self.busy.clear();
        let candidates = Vec::from_iter(self.list_candidates(anchor).into_iter().map(|(node, _)| node));
        let mut members = Vec::from_iter(previous.iter().copied().filter(|node| !(self.is_failed)(*node)));
        // A further member never lowers a candidate's exposure, so only the best candidate needs a new measurement.
        let mut exposures = BTreeMap::<NodeId, Exposure>::new();
        while members.len() < COUNCIL_SIZE {
            let get_rank = |node: &&NodeId| {
                (
                    exposures.get(*node).copied().unwrap_or_default(),
                    self.list_violations(&shape, &members, **node),
                )
            };
            let Some(&best) = candidates.iter().filter(|node| !members.contains(node)).min_by_key(get_rank)
            else {
                return compact;
            };
            let exposure = measure_exposure(&[&members[..], &[best]].concat(), &[best]);
            if exposure <= exposures.insert(best, exposure).unwrap_or_default() {
                members.push(best);
            }
        }
        if measure_exposure(&members, &members).justifies_spreading(compact_exposure) {
            Committee::new(members)
        } else {
            compact
        }
    }
}

pub(super) fn get_council_shape(anchor: NodeId) -> Shape {
    Shape { domain_limit: COUNCIL_SIZE / 4, ..Shape::new(anchor, COUNCIL_SIZE, Vec::new()) }
}

/// Returns a function that counts how many of the given members must fail to disable a root like `root`.
pub(super) fn build_root_margin<'a>(
    mesh: &'a Mesh,
    root: &Committee,
) -> impl Fn(&[NodeId]) -> usize + use<'a> {
    let threshold = Threshold::for_root_value(mesh, root).count;
    move |members| find_pair(mesh, members).map_or(0, |_| (members.len() + 1).saturating_sub(threshold))
}

/// Returns the exposure of a council that has or will include `members`, to the cuts around `starts`.
pub(super) fn measure_council(graph: &LiveGraph<'_>, members: &[NodeId], starts: &[NodeId]) -> Exposure {
    let margin = |is_connected: &dyn Fn(NodeId) -> bool| {
        (TOLERATED_LOSS_COUNT + 1)
            .saturating_sub(members.iter().filter(|member| !is_connected(**member)).count())
    };
    graph.measure_exposure(members, starts, &margin)
}
