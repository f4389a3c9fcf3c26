//! Which device hosts each unit of an iteration. It follows from certified values, so all devices agree on it.

use alloc::vec::Vec;

use crate::ids::collect_unique_ids;
use crate::manifest::Configuration;
use crate::pipeline::evaluator::Evaluator;
use crate::stage::{IterationPlan, Placement};
use crate::{Mesh, NodeId, ZoneId};

/// A device's unit tries this many other devices of its cell before its region's sites.
const CELL_HOST_COUNT: usize = 2;

/// Returns the units of `zone`, which is a region or, with a unit for each device, any zone.
pub(crate) fn list_units(mesh: &Mesh, evaluator: &Evaluator, plan: &IterationPlan, zone: ZoneId) -> Vec<u32> {
    let get_unit = |node: &NodeId| match plan.placement.get_unit(mesh, mesh.get_cell(*node)) {
        Some(zone) => Some(zone.0),
        None => has_unit(evaluator, plan, *node).then_some(node.0),
    };
    collect_unique_ids(mesh.get_zone_nodes(zone).iter().filter_map(get_unit))
}

fn has_unit(evaluator: &Evaluator, plan: &IterationPlan, node: NodeId) -> bool {
    plan.placement == Placement::EveryDevice || evaluator.inactive.binary_search(&node).is_err()
}

/// Returns the devices of `unit`, if that unit exists.
pub(super) fn list_unit_nodes(
    mesh: &Mesh,
    evaluator: &Evaluator,
    plan: &IterationPlan,
    unit: u32,
) -> Option<Vec<NodeId>> {
    let (node, zone) = (NodeId(unit), ZoneId(unit));
    match plan.placement.is_per_device() {
        true => (mesh.has_node(node) && has_unit(evaluator, plan, node)).then(|| Vec::from([node])),
        false => (mesh.has_zone(zone) && plan.placement.get_unit(mesh, zone) == Some(zone))
            .then(|| mesh.get_zone_nodes(zone).to_vec()),
    }
}

/// Returns whether the computing site of `region` hosts and checks its units, in place of the first site. It is nearer to the
/// root and to the other regions, and its radio relays no outcome.
pub(crate) fn is_at_computing_site(mesh: &Mesh, plan: &IterationPlan, region: ZoneId) -> bool {
    matches!(plan.placement, Placement::Zone { .. }) && mesh.get_region_shards(region).len() > 1
}

/// Returns the site members of `region` in the order in which they host its units and collect the commits.
pub(super) fn list_site_hosts(
    mesh: &Mesh,
    configuration: &Configuration,
    plan: &IterationPlan,
    region: ZoneId,
) -> Vec<NodeId> {
    let sites = configuration.get_sites(mesh, region);
    if is_at_computing_site(mesh, plan, region) {
        sites.list_computing_members()
    } else {
        sites.list_members()
    }
}

fn is_working(evaluator: &Evaluator, node: NodeId) -> bool {
    !evaluator.header.membership.absent.contains(node) && evaluator.inactive.binary_search(&node).is_err()
}

/// Returns whether the plan has a unit for each device, and `node` does not host its own.
pub(crate) fn is_hosted_elsewhere(evaluator: &Evaluator, plan: &IterationPlan, node: NodeId) -> bool {
    plan.placement.is_per_device() && (!is_working(evaluator, node) || plan.get_move_count(node.0) > 0)
}

/// Returns the devices of the cell of `node` that may host its unit, nearest to its neighbors first.
fn list_cell_hosts(mesh: &Mesh, evaluator: &Evaluator, plan: &IterationPlan, node: NodeId) -> Vec<NodeId> {
    let list_neighbors = |center| {
        mesh.get_neighbors(center).iter().map(|neighbor| neighbor.node).filter(|other| *other != node)
    };
    let estimate_hops = |host: NodeId, other: NodeId| match () {
        _ if host == other => 0,
        _ if mesh.are_neighbors(host, other) => 1,
        _ if list_neighbors(host).any(|relay| mesh.are_neighbors(relay, other)) => 2,
        _ => 4,
    };
    let mut hosts = mesh.get_zone(mesh.get_cell(node)).members.clone();
    hosts.retain(|host| !is_hosted_elsewhere(evaluator, plan, *host));
    hosts.sort_by_cached_key(|host| {
        list_neighbors(node).map(|other| estimate_hops(*host, other)).sum::<u32>()
    });
    hosts.truncate(CELL_HOST_COUNT);
    hosts
}

/// Returns the host of `unit` and its region. Each move takes the next candidate: for a device, itself and then other
/// devices of its cell, which get its input with their outcome; for a shard, the members of its collecting site; for any
/// unit, the members of the region's sites.
pub(crate) fn find_host(
    mesh: &Mesh,
    configuration: &Configuration,
    evaluator: &Evaluator,
    plan: &IterationPlan,
    unit: u32,
) -> Option<(NodeId, ZoneId)> {
    let node = *list_unit_nodes(mesh, evaluator, plan, unit)?.first()?;
    let (region, mut hosts) = (mesh.get_node_region(node), Vec::new());
    if is_hosted_elsewhere(evaluator, plan, node) {
        hosts.extend(is_working(evaluator, node).then_some(node));
        hosts.extend(list_cell_hosts(mesh, evaluator, plan, node));
    } else if plan.placement.is_per_device() {
        return Some((node, region));
    }
    let collectors =
        configuration.collecting_sites.get(&ZoneId(unit)).filter(|_| plan.placement == Placement::Shard);
    let collectors = collectors.iter().flat_map(|site| site.members.iter().copied());
    let members = collectors.chain(list_site_hosts(mesh, configuration, plan, region));
    hosts.extend(members.filter(|member| is_working(evaluator, *member)));
    Some((*hosts.iter().cycle().nth(plan.get_move_count(unit).into())?, region))
}
