//! Which device hosts each unit of an iteration. It follows from certified values, so all devices agree on it.

use alloc::vec::Vec;

use crate::ids::collect_unique_ids;
use crate::manifest::Configuration;
use crate::pipeline::evaluator::Evaluator;
use crate::stage::{IterationPlan, Placement};
use crate::{Mesh, NodeId, ZoneId};

/// Returns the units of `region`.
pub(crate) fn list_units(
    mesh: &Mesh,
    evaluator: &Evaluator,
    plan: &IterationPlan,
    region: ZoneId,
) -> Vec<u32> {
    let get_unit = |node: &NodeId| match plan.placement.get_unit(mesh, mesh.get_cell(*node)) {
        Some(zone) => Some(zone.0),
        None => evaluator.inactive.binary_search(node).is_err().then_some(node.0),
    };
    collect_unique_ids(mesh.get_zone_nodes(region).iter().filter_map(get_unit))
}

/// Returns the devices of `unit`, if that unit exists.
pub(super) fn list_unit_nodes(
    mesh: &Mesh,
    evaluator: &Evaluator,
    plan: &IterationPlan,
    unit: u32,
) -> Option<Vec<NodeId>> {
    match plan.placement {
        Placement::Device => (mesh.has_node(NodeId(unit))
            && evaluator.inactive.binary_search(&NodeId(unit)).is_err())
        .then(|| Vec::from([NodeId(unit)])),
        Placement::Zone { .. } => {
            let zone = Some(ZoneId(unit))
                .filter(|zone| mesh.has_zone(*zone) && plan.placement.get_unit(mesh, *zone) == Some(*zone))?;
            Some(mesh.get_zone_nodes(zone).to_vec())
        }
    }
}

/// Returns the host of `unit` and its region. A present device hosts itself. A zone or an absent device is hosted by
/// one of its replicas, which hold its inputs.
pub(super) fn find_host(
    mesh: &Mesh,
    configuration: &Configuration,
    evaluator: &Evaluator,
    plan: &IterationPlan,
    unit: u32,
) -> Option<(NodeId, ZoneId)> {
    let (first_node, absent) =
        (*list_unit_nodes(mesh, evaluator, plan, unit)?.first()?, &evaluator.header.membership.absent);
    let region = mesh.get_node_region(first_node);
    if plan.placement == Placement::Device && !absent.contains(first_node) {
        return Some((first_node, region));
    }
    let members = configuration.find_term(mesh, region, evaluator.header.round)?.committee.members.iter();
    let working = members
        .filter(|member| !absent.contains(**member) && evaluator.inactive.binary_search(member).is_err());
    let move_count =
        plan.moves.iter().find(|(zone, _)| zone.0 == unit).map_or(0, |(_, count)| usize::from(*count));
    Some((*working.cycle().nth(move_count)?, region))
}
