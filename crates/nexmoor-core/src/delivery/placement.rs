//! Which devices hold the reports. No other part of this layer depends on the committees.

use alloc::vec::Vec;

use super::transfer::estimate_fetch_time;
use crate::ids::collect_unique_ids;
use crate::manifest::Configuration;
use crate::{Mesh, NodeId, ZoneId};

/// The copies of a report on other devices.
pub(super) const COPY_COUNT: usize = 2;
/// The claims and deliveries of this many cycles fit in one report.
const MAX_HOLDBACK_COUNT: u32 = 32;

/// Returns whether a signed report of each device in each cycle would take a large part of a recorder's airtime.
pub fn is_fetch_slow(mesh: &Mesh) -> bool {
    estimate_fetch_time(mesh) > mesh.get_policy().period / 8
}

/// Returns whether the collecting sites pack the reports into batches. Only BLS signatures can be added.
pub(super) fn has_batches(mesh: &Mesh) -> bool {
    is_fetch_slow(mesh) && mesh.get_manifest().has_aggregation_keys()
}

/// Returns for how many cycles a device may hold back an entry. Without batches, one signature covers the entries of so
/// many cycles that a recorder fetches them in a sixth of its time.
pub fn count_holdback_cycles(mesh: &Mesh) -> u32 {
    let cycle_count = libm::ceil(estimate_fetch_time(mesh).div_duration_f64(mesh.get_policy().period / 6));
    if has_batches(mesh) || cycle_count <= 1.0 { 0 } else { (cycle_count as u32).min(MAX_HOLDBACK_COUNT) }
}

/// Returns whether `node` holds back an entry about `entry_cycle` in `cycle`. The devices send in turns.
pub(super) fn is_held_back(mesh: &Mesh, node: NodeId, [entry_cycle, cycle]: [u64; 2]) -> bool {
    let find_turn =
        |cycle: u64| cycle.saturating_add(node.0.into()).checked_div(count_holdback_cycles(mesh).into());
    find_turn(cycle).is_some_and(|turn| find_turn(entry_cycle) == Some(turn))
}

/// Returns who collects the batches of `shard`: the members of its planned collecting site.
pub(super) fn list_collectors(mesh: &Mesh, shard: ZoneId) -> Vec<NodeId> {
    mesh.get_first_configuration().get_collecting_site(mesh, shard).members.to_vec()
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
