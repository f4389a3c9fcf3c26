//! What the page loads once: the devices, links and stages of one manifest.

use nexmoor_agent::DeviceName;
use nexmoor_agent::types::MeshReport;
use nexmoor_core::manifest::{Device, Link, Workflow, Zone};
use nexmoor_core::robustness::find_robust_nodes;
use nexmoor_core::{Manifest, Mesh, NodeId};
use nexmoor_plan::files::DeviceIndex;
use nexmoor_plan::{Deployment, RADIO_PROFILES};
use serde::Serialize;

#[derive(Serialize)]
pub(crate) struct DeviceLayout {
    pub name: String,
    group: String,
    position: [f32; 2],
}

#[derive(Default, Serialize)]
pub(crate) struct Layout {
    pub title: String,
    pub manifest_version: u32,
    pub devices: Vec<DeviceLayout>,
    pub links: Vec<[NodeId; 2]>,
    pub stage_names: Vec<String>,
    pub input_names: Vec<String>,
    /// The devices with fewer than 3 neighbors.
    sparse: Vec<NodeId>,
    /// The devices in no provably 3-robust region.
    weak: Vec<NodeId>,
    /// The one device whose view this is, if it is not the whole mesh's.
    pub observer: Option<NodeId>,
    pub can_inject_faults: bool,
    /// The first and last time of a replay.
    pub replay_interval_s: Option<[f64; 2]>,
    /// The stage whose values share a quota.
    #[serde(skip)]
    pub allocation_stage: Option<usize>,
    #[serde(skip)]
    pub parameter_names: Vec<String>,
    #[serde(skip)]
    index: DeviceIndex,
}

impl Layout {
    pub fn from_deployment(deployment: &Deployment) -> Self {
        let workflow = &deployment.workflow;
        let devices = deployment.devices.iter().map(|device| DeviceLayout {
            name: device.name.clone(),
            group: device.group.clone(),
            position: device.position,
        });
        let layout = Self {
            manifest_version: 1,
            devices: devices.collect(),
            links: deployment.links.iter().map(|link| link.nodes).collect(),
            stage_names: workflow.stages.iter().map(|stage| stage.name.clone()).collect(),
            input_names: workflow.inputs.iter().map(|field| field.name.clone()).collect(),
            parameter_names: workflow.parameters.iter().map(|field| field.name.clone()).collect(),
            allocation_stage: workflow.stages.iter().position(|stage| stage.processor == "allocation"),
            index: deployment.index_devices(),
            ..Self::default()
        };
        layout.add_weak_devices()
    }

    pub fn from_report(MeshReport { manifest_version, devices, links, workflow }: MeshReport) -> Self {
        let index = DeviceIndex::new(devices.iter().map(|device| device.name.0.as_str()));
        let devices = devices.into_iter().map(|device| DeviceLayout {
            name: device.name.0,
            group: device.group,
            position: [device.x_m, device.y_m],
        });
        let links = links.iter().filter_map(|link| {
            Some([index.get_node(&link.devices[0].0)?, index.get_node(&link.devices[1].0)?])
        });
        let layout = Self {
            manifest_version,
            devices: devices.collect(),
            links: links.collect(),
            allocation_stage: workflow.stages.iter().position(|stage| stage.processor == "allocation"),
            stage_names: workflow.stages.into_iter().map(|stage| stage.name).collect(),
            input_names: workflow.inputs.into_iter().map(|field| field.name).collect(),
            parameter_names: workflow.parameters.into_iter().map(|field| field.name).collect(),
            index,
            ..Self::default()
        };
        layout.add_weak_devices()
    }

    /// Runs the agents' own 3-robustness test, on a manifest that holds only the links.
    fn add_weak_devices(mut self) -> Self {
        let (name, group, position, address, signing_key, link_key, input_maximums) = Default::default();
        let manifest = Manifest {
            version: 1,
            operator_key: [0; 32],
            delegation: Default::default(),
            lineage: Default::default(),
            radio: RADIO_PROFILES[0].1,
            devices: vec![
                Device { name, group, position, address, signing_key, link_key, input_maximums };
                self.devices.len()
            ],
            links: self.links.iter().map(|nodes| Link { nodes: *nodes, loss: 0.0, delay_ms: 0.0 }).collect(),
            zones: vec![Zone {
                children: Vec::new(),
                members: self.get_nodes().collect(),
                site: vec![NodeId(0)],
            }],
            workflow: Workflow::default(),
        };
        if let Ok(mesh) = Mesh::new(manifest) {
            let is_robust = find_robust_nodes(&mesh, &[]);
            self.weak = mesh.get_nodes().filter(|node| !is_robust[node.to_index()]).collect();
            self.sparse = mesh.get_nodes().filter(|node| mesh.get_neighbors(*node).len() < 3).collect();
        }
        self
    }

    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.devices.len() as u32).map(NodeId)
    }

    pub fn find_node(&self, name: &DeviceName) -> Option<NodeId> {
        self.index.get_node(&name.0)
    }

    /// Returns the nodes of the known `names`.
    pub fn find_nodes(&self, names: &[DeviceName]) -> Vec<NodeId> {
        names.iter().filter_map(|name| self.find_node(name)).collect()
    }
}
