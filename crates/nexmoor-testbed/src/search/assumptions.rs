//! The assumptions under which the promises hold. Schedules stay within those of safety.

use std::collections::BTreeSet;

use nexmoor_core::manifest::{Committee, Configuration};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId};

use crate::fault::{Fault, FaultKind};

pub(super) fn collect_nodes(faults: &[Fault], predicate: impl Fn(&FaultKind) -> bool) -> BTreeSet<NodeId> {
    faults.iter().filter(|fault| predicate(&fault.kind)).flat_map(|fault| &fault.nodes).copied().collect()
}

/// Returns whether no planned committee has more corrupt and rolled-back members than it tolerates.
pub fn are_faults_tolerated(mesh: &Mesh, faults: &[Fault]) -> bool {
    let corrupt_nodes = collect_nodes(faults, FaultKind::is_corrupt_firmware);
    let faulty_nodes =
        &corrupt_nodes | &collect_nodes(faults, |kind| matches!(kind, FaultKind::StaleDisk { .. }));
    mesh.get_first_configuration().list_committees().all(|committee| {
        let count_members =
            |nodes: &BTreeSet<NodeId>| nodes.iter().filter(|node| committee.contains(**node)).count();
        count_members(&faulty_nodes) <= committee.get_fault_tolerance()
            && count_members(&corrupt_nodes) < mesh.get_policy().witness_count.into()
    })
}

/// Returns whether `voters` hold a quorum of the council.
pub(super) fn has_council_quorum(configuration: &Configuration, voters: &[NodeId]) -> bool {
    voters.iter().filter(|node| configuration.council.contains(**node)).count()
        >= configuration.council.quorum.into()
}

/// Returns whether `members` can certify the values of a root, and of a site of each region.
pub(super) fn has_signers(mesh: &Mesh, configuration: &Configuration, members: &[NodeId]) -> bool {
    let has_quorum = |committee: &Committee| {
        let signers: Vec<_> = members.iter().copied().filter(|node| committee.contains(*node)).collect();
        Threshold::for_computing_quorum(committee).is_met(mesh, &signers)
    };
    configuration.roots.iter().any(has_quorum)
        && configuration.regions.iter().all(|sites| sites.0.iter().any(has_quorum))
}

/// Returns whether `lost_nodes` may include every holder of a region's table. Its holders are the signers of two sites,
/// or a quorum of the only one.
pub(super) fn may_lose_table(
    mesh: &Mesh,
    configuration: &Configuration,
    lost_nodes: &BTreeSet<NodeId>,
) -> bool {
    configuration.regions.iter().any(|sites| {
        let is_lost = |site: &&Committee| {
            let lost_count = site.members.iter().filter(|member| lost_nodes.contains(member)).count();
            lost_count >= Threshold::for_batch(mesh, sites, site).count
        };
        sites.0.iter().filter(is_lost).count() >= sites.0.len().min(2)
    })
}
