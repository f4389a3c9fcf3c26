//! Which devices hold the reports. No other part of this layer depends on the committees.

use alloc::vec::Vec;

use super::transfer::estimate_fetch_time;
use crate::ids::collect_unique_ids;
use crate::manifest::Configuration;
use crate::wire::Threshold;
use crate::{Mesh, NodeId, ZoneId};

/// The copies of a report on other devices.
pub(super) const COPY_COUNT: usize = 2;

/// Returns whether the collecting sites pack the reports into batches. A smaller mesh has the airtime for each device's own
/// signature, which rests on no committee. Stored batches are verified by this rule, so it must never exclude a further mesh.
pub(super) fn has_batches(mesh: &Mesh) -> bool {
    estimate_fetch_time(mesh) > mesh.get_policy().period / 8
}

/// Returns who collects the batches of `shard`, and certifies them in a mesh without BLS keys. It is the planned collecting site, so the manifest alone verifies a
/// batch, also one of a cycle whose round no recorder has.
pub(super) fn get_batch_threshold(mesh: &Mesh, shard: ZoneId) -> Threshold {
    Threshold::for_region_value(mesh, mesh.get_first_configuration().get_collecting_site(mesh, shard))
}

/// Returns for each copy of the reports of `node` the other devices that may hold it. The lists are disjoint, and lie in
/// different sites where the region has several.
pub(super) fn list_replicas(
    mesh: &Mesh,
    configuration: &Configuration,
    node: NodeId,
) -> [Vec<NodeId>; COPY_COUNT] {
    let sites = &configuration.get_sites(mesh, mesh.get_node_region(node)).0;
    let [mut first, mut second] = [0, 1].map(|index| {
        let members = sites.get(index).into_iter().flat_map(|site| site.members.iter().copied());
        Vec::from_iter(members.filter(|member| *member != node))
    });
    if second.is_empty() {
        second = first.split_off(first.len().div_ceil(2));
    }
    [first, second]
}

/// Returns every device that [`list_replicas`] can return, ascending.
pub(crate) fn list_holders(configuration: &Configuration) -> Vec<NodeId> {
    let sites = configuration.regions.iter().flat_map(|sites| sites.0.iter().take(COPY_COUNT));
    collect_unique_ids(sites.flat_map(|site| site.members.iter().copied()))
}
