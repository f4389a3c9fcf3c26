//! What the page loads once: the devices, farms, links and stages of one manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_agent::DeviceName;
use nexmoor_core::manifest::{Device, ManifestError, Setting, Workflow, Zone};
use nexmoor_core::robustness::find_robust_nodes;
use nexmoor_core::{Manifest, Mesh, NodeId};
use nexmoor_ledger::find_allocation_stage;
use nexmoor_plan::files::DeviceIndex;
use nexmoor_plan::{Deployment, GroupNames};
use serde_json::{Value, json};

use crate::allotments::Allotments;

const MAX_NAME_COUNT: usize = 5;
/// The unit that the end of a field's or stage's name stands for.
const UNITS: [(&str, &str); 4] = [("_m3", "m³"), ("_mm", "mm"), ("_m", "m"), ("groundwater", "m")];

pub(crate) struct Layout {
    pub mesh: Arc<Mesh>,
    pub title: String,
    /// The devices of each farm.
    pub farms: BTreeMap<String, Vec<NodeId>>,
    /// The device that the dashboard is attached to.
    pub observer: Option<NodeId>,
    pub can_inject_faults: bool,
    /// Whether times count from the start of a run, and not from the Unix epoch.
    pub is_replay: bool,
    pub index: DeviceIndex,
    pub allotments: Allotments,
}

fn find_unit(name: &str) -> &'static str {
    UNITS.iter().find(|(suffix, _)| name.ends_with(suffix)).map_or("", |(_, unit)| unit)
}

/// Joins the first few of `names`.
pub(crate) fn join_names(mut names: impl Iterator<Item = String>) -> String {
    let text = Vec::from_iter(names.by_ref().take(MAX_NAME_COUNT)).join(", ");
    match names.count() {
        0 => text,
        other_count => format!("{text} and {other_count} more"),
    }
}

/// Returns each device's farm, in one spelling for each farm.
fn list_farm_names(devices: &[Device]) -> impl Iterator<Item = String> {
    let mut names = GroupNames::default();
    devices.iter().map(move |device| names.unify_name(&device.group).into())
}

impl Layout {
    pub fn new(mesh: Arc<Mesh>, title: &str) -> Self {
        let (devices, mut farms) = (&mesh.get_manifest().devices, BTreeMap::<_, Vec<_>>::new());
        for (node, farm) in mesh.get_nodes().zip(list_farm_names(devices)) {
            farms.entry(farm).or_default().push(node);
        }
        let index = DeviceIndex::new(devices.iter().map(|device| device.name.as_str()));
        Self {
            allotments: Allotments::new(&mesh, &index),
            mesh,
            title: title.into(),
            farms,
            observer: None,
            can_inject_faults: false,
            is_replay: false,
            index,
        }
    }

    /// Uses a manifest with one zone and no keys, since a map needs no plan.
    pub fn from_deployment(deployment: &Deployment, title: &str) -> Result<Self, ManifestError> {
        let devices = deployment.devices.iter().map(|device| {
            let (name, group) = (device.name.as_str().into(), device.group.as_str().into());
            let (address, signing_key, link_key, aggregation_key, input_maximums) = Default::default();
            Device {
                name,
                group,
                position: device.position,
                address,
                signing_key,
                link_key,
                aggregation_key,
                input_maximums,
                is_repeater: device.is_repeater,
            }
        });
        let members = (0..deployment.devices.len() as u32).map(NodeId).collect();
        let manifest = Manifest {
            version: 1,
            operator_key: [0; 32],
            delegation: Default::default(),
            lineage: Default::default(),
            radio: deployment.radio,
            devices: devices.collect(),
            links: deployment.links.clone(),
            standby_links: deployment.standby_links.clone(),
            alternates: Default::default(),
            zones: vec![Zone { children: Vec::new(), members, site: vec![NodeId(0)] }],
            workflow: deployment.workflow.clone(),
        };
        Ok(Self::new(Arc::new(Mesh::new(manifest)?), title))
    }

    /// Returns a text that differs between any two meshes, manifests or sources, since indexes are valid in one only.
    pub fn get_id(&self) -> String {
        format!("{} {:02x?}", self.title, self.mesh.get_digest().0)
    }

    pub fn has_row_ranges(&self) -> bool {
        nexmoor_ledger::has_row_ranges(self.get_workflow())
    }

    pub fn get_workflow(&self) -> &Workflow {
        &self.mesh.get_manifest().workflow
    }

    fn get_quota_setting(&self) -> Option<&Setting> {
        self.get_workflow().stages[find_allocation_stage(self.get_workflow())?].settings.get("quota")
    }

    /// Returns the quota in a round with the values `parameters`.
    pub fn find_quota(&self, parameters: &[Option<f64>]) -> Option<f64> {
        match self.get_quota_setting()? {
            Setting::Number(quota) => Some(*quota),
            Setting::Text(name) => *parameters
                .get(self.get_workflow().parameters.iter().position(|field| field.name == *name)?)?,
            _ => None,
        }
    }

    /// Returns the index of the input field that holds a device's minimum allocation.
    pub fn find_minimum_field(&self) -> Option<usize> {
        let workflow = self.get_workflow();
        match workflow.stages[find_allocation_stage(workflow)?].settings.get("minimum")? {
            Setting::Text(name) => workflow.inputs.iter().position(|field| field.name == *name),
            _ => None,
        }
    }

    /// Returns the nodes of the known `names`.
    pub fn find_nodes(&self, names: &[DeviceName]) -> Vec<NodeId> {
        names.iter().filter_map(|name| self.index.get_node(&name.0)).collect()
    }

    /// Names the first few of `nodes`.
    pub fn format_names(&self, nodes: &[NodeId]) -> String {
        join_names(nodes.iter().map(|node| DeviceName::from_node(&self.mesh, *node).0))
    }

    pub fn build_document(&self) -> Value {
        let (mesh, manifest, workflow) = (&self.mesh, self.mesh.get_manifest(), self.get_workflow());
        let (is_robust, allocation_stage) = (find_robust_nodes(mesh, &[]), find_allocation_stage(workflow));
        let stages = workflow.stages.iter().enumerate().map(|(index, stage)| {
            let unit = match self.get_quota_setting() {
                Some(Setting::Text(quota_name))
                    if allocation_stage == Some(index) || stage.processor == "allotment" =>
                {
                    find_unit(quota_name)
                }
                _ => find_unit(&stage.name),
            };
            json!({ "name": stage.name, "unit": unit })
        });
        let inputs =
            workflow.inputs.iter().map(|field| json!({ "name": field.name, "unit": find_unit(&field.name) }));
        let devices =
            manifest.devices.iter().zip(list_farm_names(&self.mesh.get_manifest().devices)).map(
                |(device, farm)| json!({ "name": device.name, "group": farm, "position": device.position }),
            );
        json!({
            "id": self.get_id(),
            "title": self.title,
            "manifest_version": manifest.version,
            "devices": Vec::from_iter(devices),
            "links": Vec::from_iter(manifest.links.iter().map(|link| link.nodes)),
            "inputs": Vec::from_iter(inputs),
            "stages": Vec::from_iter(stages),
            "allocation_stage": allocation_stage,
            "allotments": self.allotments.groups,
            "period_s": workflow.policy.period.as_secs_f64(),
            "deadline_s": workflow.policy.deadline.as_secs_f64(),
            "sparse": Vec::from_iter(mesh.get_nodes().filter(|node| mesh.get_neighbors(*node).len() < 3)),
            "weak": Vec::from_iter(mesh.get_nodes().filter(|node| !is_robust[node.to_index()])),
            "observer": self.observer,
            "can_inject_faults": self.can_inject_faults,
            "is_replay": self.is_replay,
        })
    }
}
