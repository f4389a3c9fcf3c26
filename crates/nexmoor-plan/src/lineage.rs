//! Relates a manifest to its predecessor: who endorses its first decision, who is new, and the epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_core::manifest::{
    Ancestry, CycleReset, Epoch, KeyHistory, KeyPrefix, Lineage, ParameterHistory, PinnedCommittees,
};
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

/// Returns the lineage of `manifest`, which follows `previous`. `avoided` names devices that are down.
pub(crate) fn build_lineage(
    previous: &Manifest,
    manifest: &Manifest,
    new_epoch: Option<&NewEpoch>,
    avoided: &[String],
) -> Result<Lineage, PlanError> {
    let nodes = previous.map_nodes(manifest);
    let convert_node = |node: NodeId| nodes[node.to_index()];
    let avoided = find_devices(manifest, avoided, "avoided")?;
    let previous_mesh = Mesh::new(previous.clone()).map_err(|error| PlanError::new(error.to_string()))?;
    let (epoch, lost): (_, NodeSet) = match new_epoch {
        None => (previous.lineage.epoch, previous.lineage.lost.iter().filter_map(convert_node).collect()),
        Some(NewEpoch { unix_time, lost }) => {
            let policy = &manifest.workflow.policy;
            let start_time = policy.get_cycle_start(policy.locate_cycle(*unix_time).0 + 1);
            let lost = find_devices(manifest, lost, "lost")?;
            (Some(Epoch { first_version: manifest.version, start_time }), lost)
        }
    };
    if new_epoch.is_none() {
        check_remaining_count(&previous_mesh, nodes.iter().flatten().count())?;
    }
    // `previous` may never have run, so its added devices may have empty disks. They only fill vacancies.
    let council = &previous_mesh.get_first_configuration().council.members;
    let incumbents = Some(&previous.lineage.endorsers).filter(|nodes| !nodes.is_empty()).unwrap_or(council);
    let mut candidates: Vec<_> = council.iter().copied().chain(previous_mesh.get_nodes()).collect();
    candidates.sort_by_cached_key(|node| previous.lineage.added.contains(*node));
    let mut endorsers = Vec::new();
    for node in incumbents.iter().copied().chain(candidates).filter_map(convert_node) {
        if endorsers.len() < incumbents.len()
            && !endorsers.contains(&node)
            && !lost.contains(node)
            && !avoided.contains(node)
        {
            endorsers.push(node);
        }
    }
    let continuing: NodeSet = previous_mesh.get_nodes().filter_map(convert_node).collect();
    let added =
        (0..manifest.devices.len() as u32).map(NodeId).filter(|node| !continuing.contains(*node)).collect();
    let parameter_history = ParameterHistory::from_predecessor(previous, manifest);
    let epoch_version = previous.lineage.epoch.map_or(0, |epoch| epoch.first_version);
    let formerly_lost = (previous.lineage.formerly_lost.iter().copied())
        .chain(previous.lineage.lost.iter().map(|node| (node, epoch_version)))
        .filter_map(|(node, version)| {
            Some((convert_node(node).filter(|node| !lost.contains(*node))?, version))
        })
        .collect();
    let cycle_reset = select_cycle_reset(&previous_mesh, manifest, new_epoch.is_some());
    let trusted_digests = match cycle_reset == previous.lineage.cycle_reset {
        true => previous.lineage.trusted_digests.clone(),
        false => Vec::new(),
    };
    let lineage = Lineage {
        endorsers,
        added,
        lost,
        epoch,
        parameter_history,
        founders: None,
        avoided,
        formerly_lost,
        cycle_reset,
        trusted_digests,
        placement_version: Lineage::PLACEMENT_VERSION,
        replaced_keys: list_replaced_keys(previous, manifest),
        ancestry: Ancestry::from_predecessor(previous, manifest),
        ..Lineage::default()
    };
    let key_history =
        KeyHistory::from_predecessor(previous, &Manifest { lineage: lineage.clone(), ..manifest.clone() });
    Ok(Lineage { key_history, ..lineage })
}

/// Refuses a plain change after which so few devices of `previous_mesh` remain that it retires a quorum of any council. Only
/// an agent knows the decided council and the plans that have run, so `update-manifest` refuses the other cases.
fn check_remaining_count(previous_mesh: &Mesh, remaining_count: usize) -> Result<(), PlanError> {
    if remaining_count > previous_mesh.get_first_configuration().council.get_spare_count() {
        return Ok(());
    }
    let device_count = previous_mesh.get_node_count();
    Err(PlanError::new(format!(
        "the plan retires or replaces {} of the {device_count} devices of version {}, and they could go on allocating the \
         quota by themselves; turn those devices off and pass --new-epoch, or choose another --out for a new mesh",
        device_count - remaining_count,
        previous_mesh.get_manifest().version
    )))
}

/// Returns further entries of [`Lineage::formerly_lost`] for `manifest`, which an older copy of the plan directory may have
/// planned: the devices that `running` has retired or declared lost.
pub(crate) fn list_forgotten_devices(manifest: &Manifest, running: &Manifest) -> Vec<(NodeId, u32)> {
    let (Lineage { lost, formerly_lost, .. }, lineage) = (&running.lineage, &manifest.lineage);
    let find_version = |running_node: Option<NodeId>| match running_node.filter(|node| !lost.contains(*node))
    {
        Some(node) => {
            formerly_lost.iter().filter(|(other, _)| *other == node).map(|(_, version)| *version).max()
        }
        None => Some(running.version),
    };
    let nodes = (0..).map(NodeId).zip(manifest.map_nodes(running));
    let entries = nodes.filter_map(|(node, running_node)| Some((node, find_version(running_node)?)));
    entries
        .filter(|entry| !lineage.lost.contains(entry.0) && !lineage.formerly_lost.contains(entry))
        .collect()
}

/// Returns [`Lineage::replaced_keys`]. It includes the keys that `previous` has replaced or retired, since that may
/// never have run.
fn list_replaced_keys(previous: &Manifest, manifest: &Manifest) -> Vec<(KeyPrefix, NodeId)> {
    let names = manifest.devices.iter().map(|device| device.name.as_str());
    let nodes_by_name: BTreeMap<_, _> = names.zip((0..).map(NodeId)).collect();
    let convert_entry = |(key, name, _): (KeyPrefix, String, u32)| {
        let node = *nodes_by_name.get(name.as_str())?;
        (manifest.devices[node.to_index()].get_key_prefix() != key).then_some((key, node))
    };
    previous.list_device_keys().into_iter().filter_map(convert_entry).collect()
}

/// Returns the lineage of `manifest`, which has its final zones. It avoids the `unavailable` devices if the committees
/// could not start otherwise.
pub(crate) fn build_available_lineage(
    previous: &Manifest,
    manifest: &Manifest,
    new_epoch: Option<&NewEpoch>,
    unavailable: &[String],
) -> Result<Lineage, PlanError> {
    let mut names = unavailable.to_vec();
    names.retain(|name| manifest.devices.iter().any(|device| device.name == name));
    let nodes = find_devices(manifest, &names, "unavailable")?;
    let complete_lineage = |avoided: &[String]| {
        let lineage = build_lineage(previous, manifest, new_epoch, avoided)?;
        let Ok(mesh) = Mesh::new(Manifest { lineage: lineage.clone(), ..manifest.clone() }) else {
            return Ok((false, lineage));
        };
        pin_committees(mesh).map(|mesh| (mesh.can_start_without(&nodes), mesh.into_manifest().lineage))
    };
    let (can_start, planned) = complete_lineage(&[])?;
    if can_start {
        return Ok(planned);
    }
    complete_lineage(&names).map(|(can_start, avoiding)| if can_start { avoiding } else { planned })
}

/// Returns `mesh`, which has its final zones, with other committees where those survive more losses.
pub(crate) fn pin_committees(mesh: Mesh) -> Result<Mesh, PlanError> {
    let pinned_committees = PinnedCommittees::select_committees(&mesh);
    if pinned_committees == PinnedCommittees::default() {
        return Ok(mesh);
    }
    let mut manifest = mesh.into_manifest();
    manifest.lineage.pinned_committees = pinned_committees;
    Mesh::new(manifest).map_err(|error| PlanError::new(error.to_string()))
}

/// Resets the cycles that a thief of the former operator key has used, and those that an epoch of release 0.3.0 has used
/// by its planner's clock.
fn select_cycle_reset(previous_mesh: &Mesh, manifest: &Manifest, starts_epoch: bool) -> Option<CycleReset> {
    let (previous, version) = (previous_mesh.get_manifest(), manifest.version);
    let Lineage { epoch, key_history, cycle_reset, .. } = &previous.lineage;
    let is_untracked =
        |epoch: Epoch| key_history.first_version == 0 || epoch.first_version <= key_history.first_version;
    if starts_epoch && epoch.is_some_and(is_untracked) {
        Some(CycleReset { version, trusted_digest: None })
    } else if manifest.get_generation() > previous.get_generation() {
        Some(CycleReset { version, trusted_digest: Some(previous_mesh.get_digest()) })
    } else {
        *cycle_reset
    }
}

/// Refuses a mesh in which so many devices are lost that a committee could certify no value.
pub(crate) fn check_committees(mesh: &Mesh) -> Result<(), PlanError> {
    let configuration = mesh.get_first_configuration();
    let mut committees = configuration.regions.iter().flat_map(|sites| &sites.0).chain(&configuration.roots);
    if mesh.get_manifest().lineage.count_ineligible() == 0
        || committees
            .all(|committee| Threshold::for_computing_quorum(committee).is_met(mesh, &committee.members))
    {
        return Ok(());
    }
    Err(PlanError::new(
        "without the lost devices, no two committee members have a common neighbor; retire or replace those devices",
    ))
}

fn find_devices(manifest: &Manifest, names: &[String], adjective: &str) -> Result<NodeSet, PlanError> {
    let find_device = |name: &String| {
        let index = manifest.devices.iter().position(|device| device.name == name);
        index
            .map(|index| NodeId(index as u32))
            .ok_or_else(|| PlanError::new(format!("the {adjective} device {name:?} is not in nodes.csv")))
    };
    names.iter().map(find_device).collect()
}
