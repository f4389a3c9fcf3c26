//! Relates a manifest to its predecessor: who endorses its first decision, who is new, and the epoch.

use std::collections::HashMap;
use std::time::Duration;

use nexmoor_core::manifest::{Epoch, Lineage, OrderRules};
use nexmoor_core::wire::{NodeSet, Threshold};
use nexmoor_core::{Manifest, Mesh, NodeId};

use crate::PlanError;

/// The operator's request to continue without a quorum of the earlier committees.
#[derive(Clone, Debug, PartialEq)]
pub struct NewEpoch {
    /// The Unix time by which every device that will not get the manifest has stopped.
    pub unix_time: Duration,
    /// The names of the devices that no committee may rely on.
    pub lost: Vec<String>,
}

/// Returns the lineage of `manifest`, which follows `previous`.
pub(crate) fn build_lineage(
    previous: &Manifest,
    manifest: &Manifest,
    new_epoch: Option<&NewEpoch>,
) -> Result<Lineage, PlanError> {
    let nodes: HashMap<_, _> =
        manifest.devices.iter().map(|device| device.signing_key).zip((0..).map(NodeId)).collect();
    let convert_node = |node: NodeId| nodes.get(&previous.devices[node.to_index()].signing_key).copied();
    let previous_mesh = Mesh::new(previous.clone()).map_err(|error| PlanError::new(error.to_string()))?;
    let (epoch, lost): (_, NodeSet) = match new_epoch {
        None => (previous.lineage.epoch, previous.lineage.lost.iter().filter_map(convert_node).collect()),
        Some(NewEpoch { unix_time, lost }) => {
            let policy = &manifest.workflow.policy;
            let start_time = policy.get_cycle_start(policy.locate_cycle(*unix_time).0 + 1);
            let lost = lost.iter().map(|name| find_lost_device(manifest, name)).collect::<Result<_, _>>()?;
            (Some(Epoch { first_version: manifest.version, start_time }), lost)
        }
    };
    // `previous` may never have run, so its added devices may have empty disks. They only fill vacancies.
    let council = &previous_mesh.get_first_configuration().council.members;
    let incumbents = Some(&previous.lineage.endorsers).filter(|nodes| !nodes.is_empty()).unwrap_or(council);
    let mut candidates: Vec<_> = council.iter().copied().chain(previous_mesh.get_nodes()).collect();
    candidates.sort_by_cached_key(|node| previous.lineage.added.contains(*node));
    let mut endorsers = Vec::new();
    for node in incumbents.iter().copied().chain(candidates).filter_map(convert_node) {
        if endorsers.len() < incumbents.len() && !endorsers.contains(&node) && !lost.contains(node) {
            endorsers.push(node);
        }
    }
    let continuing: NodeSet = previous_mesh.get_nodes().filter_map(convert_node).collect();
    let added = nodes.values().copied().filter(|node| !continuing.contains(*node)).collect();
    let order_rules = OrderRules::from_predecessor(previous, manifest, new_epoch.is_some());
    Ok(Lineage { endorsers, added, lost, epoch, order_rules, ..Lineage::default() })
}

/// Refuses a mesh in which so many devices are lost that a committee could certify no value.
pub(crate) fn check_committees(mesh: &Mesh) -> Result<(), PlanError> {
    let configuration = mesh.get_first_configuration();
    let mut committees = configuration.regions.iter().flat_map(|sites| &sites.0).chain(&configuration.roots);
    if mesh.get_manifest().lineage.lost.is_empty()
        || committees
            .all(|committee| Threshold::for_computing_quorum(committee).is_met(mesh, &committee.members))
    {
        return Ok(());
    }
    Err(PlanError::new(
        "without the lost devices, no two committee members have a common neighbor; retire or replace those devices",
    ))
}

fn find_lost_device(manifest: &Manifest, name: &str) -> Result<NodeId, PlanError> {
    let index = manifest.devices.iter().position(|device| device.name == name);
    index
        .map(|index| NodeId(index as u32))
        .ok_or_else(|| PlanError::new(format!("the lost device {name:?} is not in nodes.csv")))
}
