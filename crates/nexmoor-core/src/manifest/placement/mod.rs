//! Selects the members of committees. It is a pure function of the manifest and of the devices to avoid, so every
//! signer of a proposal arrives at the same configuration.
//!
//! A committee is as compact as it can be. No farm holds two sites of a region, both roots, or a quarter of the council.
//! Where a few devices could cut off the council's quorum, both roots or all sites of a region, those are spread out.

mod cuts;
mod repair;
mod selection;
mod spreading;

use alloc::vec;
use alloc::vec::Vec;

pub(crate) use self::repair::{Availability, Repair};
use self::selection::{Placement, Shape};
use self::spreading::measure_council;
use super::{Committee, Configuration, Sites};
use crate::wire::{Threshold, find_pair};
use crate::{Mesh, NodeId};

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
}

impl Committee {
    /// Returns the first site that a region would have around `anchor`, if there were no other committee.
    pub fn select_site(mesh: &Mesh, anchor: NodeId) -> Self {
        let size = get_site_size(mesh);
        let shape = Shape::new(anchor, size, Vec::new());
        Placement::new(mesh, &|_| false).select_committee(&shape, &[])
    }
}

impl Configuration {
    /// Returns the first configuration of `mesh`.
    pub(super) fn plan_committees(mesh: &Mesh) -> Self {
        let mut placement = Placement::new(mesh, &|_| false);
        let mut roots = vec![placement.select_root(&[], &[])];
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
                let site = Some(placement.select_site(*region, sites, index));
                sites.0.extend(site.filter(|site| index == 0 || find_pair(mesh, &site.members).is_some()));
            }
        }
        while roots.len() < ROOT_COUNT && !is_small {
            // Where the sites leave too few devices, only the other root is avoided.
            if mesh.get_nodes().filter(|node| !placement.busy.contains(node)).count() < get_root_size(mesh) {
                placement.busy.clear();
            }
            roots.push(placement.select_root(&roots, &[]));
        }
        let council = Placement::new(mesh, &|_| false).select_council(&[]);
        if let Some(graph) = placement.build_live_graph() {
            // Longer routes gain nothing once the council is the easier one to cut off.
            let goal = (&graph, measure_council(&graph, &council.members, &council.members));
            let threshold = Threshold::for_root_value(mesh, &roots[0]).count;
            let count_margin = |members: &[NodeId]| {
                find_pair(mesh, members).map_or(0, |_| (members.len() + 1).saturating_sub(threshold))
            };
            if !roots[1].members.is_empty() {
                roots[1] = placement.move_out_of_cuts(goal, &roots[..1], roots[1].clone(), count_margin);
            }
            // One member that holds the table suffices to repair the sites.
            for Sites(sites) in regions.iter_mut().filter(|sites| sites.0.len() > 1) {
                let last =
                    sites.pop().map(|last| placement.move_out_of_cuts(goal, sites, last, <[NodeId]>::len));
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
        placement.busy =
            configuration.list_committees().flat_map(|committee| committee.members.clone()).collect();
        for &shard in mesh.get_shards().iter().filter(|shard| mesh.find_region_index(**shard).is_none()) {
            let site = placement.select_collecting_site(shard, &[]);
            placement.busy.extend(&site.members);
            configuration.collecting_sites.insert(shard, site);
        }
        configuration
    }
}
