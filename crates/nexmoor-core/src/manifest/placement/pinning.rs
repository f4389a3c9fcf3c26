//! Replaces the committees that a tolerated loss would disable, by a search that is too costly for every agent to repeat.
//!
//! The planner runs it, and the manifest lists the result. See `journal/decisions/pinned-committees.md`.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::COUNCIL_SIZE;
use super::council_search::CouncilSearch;
use super::cuts::{Exposure, FARM_SEARCH_NODE_COUNT, MAX_SEARCH_NODE_COUNT, TOLERATED_LOSS_COUNT};
use super::loss_catalog::LossCatalog;
use super::selection::{Selector, Shape};
use super::spreading::{build_root_margin, get_council_shape};
use crate::manifest::{Committee, Configuration, PathSearch};
use crate::{Mesh, NodeId};

/// The search takes seconds at 4,000 devices and grows with the square of their number, so a larger mesh is exempt.
const MAX_NODE_COUNT: usize = 12_000;
/// How often a council may turn out to lie behind further cuts before its search is given up.
const MAX_ITERATION_COUNT: usize = 40;
/// How many hops farther from the center the council may reach than the compact one: about 2 s of a round on Wi-SUN that
/// needs its farthest member.
/// It does not apply if a farm or two devices cut off the compact one.
const MAX_ADDED_HOPS: u64 = 8;
/// How many anchors, evenly spaced by their distance from the center, are tried for the last root or site.
const ANCHOR_COUNT: usize = 30;

/// The committees of the first configuration that the manifest lists, in place of those that an agent would select.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedCommittees {
    /// The council.
    pub council: Option<Committee>,
    /// The last root.
    pub root: Option<Committee>,
    /// The last storing site of a region, by the region's index.
    pub sites: BTreeMap<u16, Committee>,
}

impl PinnedCommittees {
    /// Returns every committee.
    pub fn list_committees(&self) -> impl Iterator<Item = &Committee> {
        self.council.iter().chain(&self.root).chain(self.sites.values())
    }

    pub(super) fn replace_committees(&self, configuration: &mut Configuration) {
        let Configuration { council, roots, regions, .. } = configuration;
        let sites = (0..).zip(regions).map(|(index, sites)| (sites.0.last_mut(), self.sites.get(&index)));
        let central = [(Some(council), self.council.as_ref()), (roots.last_mut(), self.root.as_ref())];
        for (selected, pinned) in sites.chain(central).filter_map(|(selected, pinned)| selected.zip(pinned)) {
            selected.clone_from(pinned);
        }
    }

    /// Returns the committees that survive more than those of `mesh`, which has no pinned ones.
    pub fn select_committees(mesh: &Mesh) -> Self {
        let (planned, mut selector) = (mesh.get_first_configuration(), Selector::new(mesh, &|_| false));
        let Some(graph) = selector.build_live_graph().filter(|_| {
            planned.council.members.len() == COUNCIL_SIZE && mesh.get_node_count() <= MAX_NODE_COUNT
        }) else {
            return Self::default();
        };
        let mut catalog = LossCatalog::new(&graph);
        let nearest = graph.list_nearest(selector.center, FARM_SEARCH_NODE_COUNT);
        nearest.iter().for_each(|node| catalog.add_farm(*node));
        let sites = planned.regions.iter().flat_map(|sites| &sites.0);
        for site in sites.filter(|site| site.members.iter().any(|member| nearest.contains(member))) {
            catalog.add_domain(site.members.iter().copied());
        }
        let (target, council) = selector.improve_council(&mut catalog, &planned.council.members);
        selector.busy = planned.list_committees().flat_map(|committee| committee.members.clone()).collect();
        let count_margin = build_root_margin(mesh, &planned.roots[0]);
        let root = selector.improve_last_committee((&mut catalog, target), &planned.roots, &count_margin);
        let sites = (0..).zip(&planned.regions).filter_map(|(index, sites)| {
            Some((
                index,
                selector.improve_last_committee((&mut catalog, target), &sites.0, &<[NodeId]>::len)?,
            ))
        });
        Self { council, root, sites: sites.collect() }
    }
}

impl Selector<'_> {
    /// Returns a council that is harder to cut off than `planned`, if it finds one, and the exposure of the better one.
    fn improve_council(
        &self,
        catalog: &mut LossCatalog<'_>,
        planned: &[NodeId],
    ) -> (Exposure, Option<Committee>) {
        let measure_exposure = |catalog: &mut LossCatalog<'_>, members: &[NodeId]| {
            let margin = |connected: &[NodeId]| {
                (connected.len() + TOLERATED_LOSS_COUNT + 1).saturating_sub(COUNCIL_SIZE)
            };
            catalog.measure_exposure(members, members, &margin)
        };
        let nearest = PathSearch::from_source(self.mesh, self.center).map(|(node, _)| node);
        let candidates =
            Vec::from_iter(nearest.filter(|node| !self.is_lost(*node)).take(MAX_SEARCH_NODE_COUNT));
        let shape = get_council_shape(self.center);
        let count_farthest_hops = |council: &Committee| {
            let search = PathSearch::new(self.mesh, [(self.center, 0)], |_| Some(1));
            let mut members = search.filter(|(node, _)| council.contains(*node));
            members.nth(council.members.len() - 1).map_or(u64::MAX, |(_, hop_count)| hop_count)
        };
        let max_hops = match measure_exposure(catalog, planned) {
            Exposure { depends_on_farm: false, shortfall: 0..=3 } => {
                count_farthest_hops(&Committee::new(planned.into())).saturating_add(MAX_ADDED_HOPS)
            }
            _ => u64::MAX,
        };
        for shortfall in 0..TOLERATED_LOSS_COUNT {
            let (target, mut members) = (Exposure { depends_on_farm: false, shortfall }, planned.to_vec());
            for _ in 0..MAX_ITERATION_COUNT {
                if !target.justifies_spreading(measure_exposure(catalog, planned)) {
                    break;
                }
                let mut search =
                    CouncilSearch::new(catalog, TOLERATED_LOSS_COUNT - shortfall, &candidates, &members);
                if !search.meet_limits() {
                    break;
                }
                for _ in 0..2 {
                    search.compact_members(|others, node| self.list_violations(&shape, others, node));
                }
                members = search.list_members();
                let council = Committee::new(members.clone());
                if members.len() < COUNCIL_SIZE || count_farthest_hops(&council) > max_hops {
                    break;
                }
                if measure_exposure(catalog, &members) <= target {
                    return (target, Some(council));
                }
            }
        }
        (measure_exposure(catalog, planned), None)
    }

    /// Returns a replacement for the last of `committees` with which all of them are harder to cut off. An exposure of
    /// `target` suffices. `count_margin` takes one committee's connected members.
    fn improve_last_committee(
        &self,
        (catalog, target): (&mut LossCatalog<'_>, Exposure),
        committees: &[Committee],
        count_margin: &dyn Fn(&[NodeId]) -> usize,
    ) -> Option<Committee> {
        let (planned, others) = committees.split_last().filter(|(_, others)| !others.is_empty())?;
        let other_members = Vec::from_iter(others.iter().flat_map(|other| &other.members).copied());
        let mut measure_exposure = |last: &Committee| {
            let committees = || others.iter().chain([last]);
            let margin = |connected: &[NodeId]| {
                let list_connected = |committee: &Committee| {
                    Vec::from_iter(connected.iter().copied().filter(|node| committee.contains(*node)))
                };
                committees().map(|committee| count_margin(&list_connected(committee))).sum()
            };
            // The ends of a compact committee lie behind nearly every cut that takes several of its members.
            let ends =
                committees().flat_map(|committee| [committee.members.first(), committee.members.last()]);
            let starts = Vec::from_iter(ends.flatten().copied());
            catalog.measure_exposure(&[&other_members[..], &last.members].concat(), &starts, &margin)
        };
        let mut best = (measure_exposure(planned), None);
        let step = (self.mesh.get_node_count() / ANCHOR_COUNT).max(1);
        for (anchor, _) in PathSearch::from_source(self.mesh, self.center).step_by(step) {
            if best.0 <= target {
                break;
            }
            let shape = Shape::new(anchor, planned.members.len(), other_members.clone());
            if let Some(next) = self.select_around_anchor(&shape)
                && let exposure = measure_exposure(&next)
                && exposure < best.0
            {
                best = (exposure, Some(next));
            }
        }
        best.1
    }
}
