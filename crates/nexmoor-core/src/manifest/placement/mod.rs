//! Selects the members of committees. It is a pure function of the manifest and of the devices to avoid, so every
//! signer of a proposal arrives at the same configuration.
//!
//! A committee is as compact as it can be. No farm holds two sites of a region, both roots, or a quarter of the council.
//! Where a few devices could cut off the council's quorum, both roots or all sites of a region, those are spread out.

mod council_search;
mod cuts;
mod loss_catalog;
mod pinning;
mod repair;
mod selection;
mod spreading;

use alloc::vec;
use alloc::vec::Vec;

pub use self::pinning::PinnedCommittees;
pub(crate) use self::repair::{Availability, Repair};
use self::selection::{Selector, Shape};
use self::spreading::{build_root_margin, measure_council};
use super::{Alternates, Center, Committee, Configuration, Sites};
use crate::wire::{Threshold, find_pair};
use crate::{Mesh, NodeId, ZoneId};

/// In a mesh of up to this many devices, every device is a member of every committee.
const COUNCIL_SIZE: usize = 16;
/// Two quorums of a root share 4 members, as many as certify a mesh-wide value.
const ROOT_SIZE: usize = 8;
/// The size in a manifest with `placement_version` 0.
const EARLIER_ROOT_SIZE: usize = 7;
const ROOT_COUNT: usize = 2;
/// The members of a site beyond the signers of a certificate.
const SITE_SPARE_COUNT: usize = 2;

/// Returns whether the members that have not failed meet `threshold`.
fn can_sign(mesh: &Mesh, threshold: &Threshold, is_failed: &dyn Fn(NodeId) -> bool) -> bool {
    threshold
        .is_met(mesh, &Vec::from_iter(threshold.members.iter().copied().filter(|node| !is_failed(*node))))
}

fn get_root_size(mesh: &Mesh) -> usize {
    if mesh.get_manifest().lineage.placement_version == 0 { EARLIER_ROOT_SIZE } else { ROOT_SIZE }
}

fn get_site_size(mesh: &Mesh) -> usize {
    usize::from(mesh.get_policy().witness_count) + SITE_SPARE_COUNT
}

impl Mesh {
    /// Returns whether rounds replace failed members. In a smaller mesh, every committee has all eligible devices.
    pub(crate) fn can_replace_members(&self) -> bool {
        self.get_node_count() > COUNCIL_SIZE
    }

    /// Returns the planned sites of `region`, and then its reserve site if it has several and enough further devices. That one
    /// can store the table of a log migration, before which no round can replace a failed member. It costs a path search.
    pub(crate) fn list_sites_with_reserve(&self, region: ZoneId) -> Sites {
        let planned = self.get_first_configuration();
        let mut sites = planned.get_sites(self, region).clone();
        if sites.0.len() > 1 {
            let busy = planned.list_committees().flat_map(|committee| &committee.members).copied().collect();
            let reserve = Selector { busy, ..Selector::new(self, &|_| false) }.select_site(
                region,
                &sites,
                sites.0.len(),
            );
            let is_whole =
                reserve.members.len() == get_site_size(self) && find_pair(self, &reserve.members).is_some();
            sites.0.extend(is_whole.then_some(reserve));
        }
        sites
    }
}

impl Committee {
    /// Returns the first site that a region would have around `anchor`, if there were no other committee.
    pub fn select_site(mesh: &Mesh, anchor: NodeId) -> Self {
        let size = get_site_size(mesh);
        let shape = Shape::new(anchor, size, Vec::new());
        Selector::new(mesh, &|_| false).select_committee(&shape, &[])
    }
}

impl Alternates {
    /// Selects a center around each of `center_anchors`, and for each region a site around each of its `site_anchors`. It
    /// leaves out those that could not sign.
    pub fn select_committees(mesh: &Mesh, center_anchors: &[NodeId], site_anchors: &[Vec<NodeId>]) -> Self {
        let (planned, mut selector) = (mesh.get_first_configuration(), Selector::new(mesh, &|_| false));
        let mut alternates = Self::default();
        for &center in center_anchors {
            let mut central = Selector { center, ..Selector::new(mesh, &|_| false) };
            let council = central.select_council(&[]);
            central.busy = planned.collecting_sites.values().flat_map(|site| site.members.clone()).collect();
            let mut roots = Vec::new();
            while roots.len() < planned.roots.len() {
                roots.push(central.select_root(&roots, &[]));
            }
            let is_whole = |root: &Committee| {
                root.members.len() == get_root_size(mesh)
                    && can_sign(mesh, &Threshold::for_computing_quorum(root), &|_| false)
            };
            if roots.iter().all(is_whole) && council.members.len() == COUNCIL_SIZE {
                alternates.centers.push(Center { roots, council });
            }
        }
        let committees = planned.list_committees().chain(alternates.list_committees());
        selector.busy = committees.flat_map(|committee| committee.members.clone()).collect();
        for (anchors, sites) in site_anchors.iter().zip(&planned.regions) {
            // The last planned site never moves, so each alternate has to avoid its farms.
            let others = sites.0.last().map_or_else(Vec::new, |site| site.members.clone());
            let select_site = |anchor: &NodeId| {
                selector.select_committee(&Shape::new(*anchor, get_site_size(mesh), others.clone()), &[])
            };
            let is_whole = |site: &Committee| {
                site.members.len() == get_site_size(mesh) && find_pair(mesh, &site.members).is_some()
            };
            alternates.sites.push(anchors.iter().map(select_site).filter(is_whole).collect());
        }
        alternates
    }
}

impl Configuration {
    /// Returns the first configuration of `mesh`.
    pub(super) fn plan_committees(mesh: &Mesh) -> Self {
        let mut selector = Selector::new(mesh, &|_| false);
        let mut roots = vec![selector.select_root(&[], &[])];
        let is_small = mesh.get_node_count() <= COUNCIL_SIZE;
        let device_count =
            mesh.get_node_count().saturating_sub(mesh.get_manifest().lineage.count_ineligible());
        let site_count = if is_small {
            1
        } else {
            mesh.get_policy().get_site_count().min(device_count / get_site_size(mesh))
        };
        let mut regions = vec![Sites::default(); mesh.get_regions().len()];
        for index in 0..site_count.max(1) {
            for (region, sites) in mesh.get_regions().iter().zip(&mut regions) {
                // On a small tree, the devices that the other sites leave may be too scattered to certify anything.
                let site = Some(selector.select_site(*region, sites, index));
                sites.0.extend(site.filter(|site| index == 0 || find_pair(mesh, &site.members).is_some()));
            }
        }
        while roots.len() < ROOT_COUNT && !is_small {
            // Where the sites leave too few devices, only the other root is avoided.
            if mesh.get_nodes().filter(|node| !selector.busy.contains(node)).count() < get_root_size(mesh) {
                selector.busy.clear();
            }
            roots.push(selector.select_root(&roots, &[]));
        }
        let council = Selector::new(mesh, &|_| false).select_council(&[]);
        if let Some(graph) = selector.build_live_graph() {
            // Longer routes gain nothing once the council is the easier one to cut off.
            let goal = (&graph, measure_council(&graph, &council.members, &council.members));
            let count_margin = build_root_margin(mesh, &roots[0]);
            if !roots[1].members.is_empty() {
                roots[1] = selector.move_out_of_cuts(goal, &roots[..1], roots[1].clone(), count_margin);
            }
            // One member that holds the table suffices to repair the sites.
            for Sites(sites) in regions.iter_mut().filter(|sites| sites.0.len() > 1) {
                let last =
                    sites.pop().map(|last| selector.move_out_of_cuts(goal, sites, last, <[NodeId]>::len));
                sites.extend(last);
            }
        }
        // The first root may leave too few eligible devices for a second one. A manifest of an earlier release keeps any
        // with a member, since its stored decisions rest on that configuration.
        let lineage = &mesh.get_manifest().lineage;
        if lineage.count_ineligible() > 0 && roots.len() > 1 {
            roots.pop_if(|root| match lineage.placement_version {
                0 => root.members.is_empty(),
                _ => !can_sign(mesh, &Threshold::for_computing_quorum(root), &|_| false),
            });
        }
        let mut configuration = Self { council, roots, regions, ..Self::default() };
        lineage.pinned_committees.replace_committees(&mut configuration);
        selector.busy =
            configuration.list_committees().flat_map(|committee| committee.members.clone()).collect();
        for &shard in mesh.get_shards().iter().filter(|shard| mesh.find_region_index(**shard).is_none()) {
            let site = selector.select_collecting_site(shard);
            selector.busy.extend(&site.members);
            configuration.collecting_sites.insert(shard, site);
        }
        configuration
    }
}
