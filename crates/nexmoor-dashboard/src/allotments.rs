//! The groups with an allotment, and which element of a device's answer is the balance of which group.

use nexmoor_core::manifest::list_allotments;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_plan::files::DeviceIndex;
use serde::Serialize;

#[derive(Clone, Serialize)]
pub(crate) struct Allotment {
    pub name: String,
    pub stage_index: usize,
    pub nodes: Vec<NodeId>,
}

/// The balance of each of [`Allotments::groups`] in one round. It is empty until one is known.
pub(crate) type Balances = Vec<Option<f64>>;

#[derive(Clone)]
pub(crate) struct Allotments {
    pub groups: Vec<Allotment>,
    /// The indexes of each device's groups. The smallest group is first, as in the device's answer.
    device_groups: Vec<Vec<usize>>,
}

impl Allotments {
    pub fn new(mesh: &Mesh, index: &DeviceIndex) -> Self {
        let (manifest, mut groups) = (mesh.get_manifest(), Vec::new());
        for (stage_index, stage) in manifest.workflow.stages.iter().enumerate() {
            groups.extend(list_allotments(manifest, stage).into_iter().map(|group| Allotment {
                name: group.label.unwrap_or(group.parameter).into(),
                stage_index,
                nodes: group.devices.iter().filter_map(|device| index.get_node(&device.name)).collect(),
            }));
        }
        let mut device_groups = vec![Vec::new(); mesh.get_node_count()];
        for (group_index, group) in groups.iter().enumerate() {
            group.nodes.iter().for_each(|node| device_groups[node.to_index()].push(group_index));
        }
        device_groups.iter_mut().for_each(|indexes| indexes.sort_by_key(|index| groups[*index].nodes.len()));
        Self { groups, device_groups }
    }

    fn list_groups(&self, node: NodeId, stage_index: usize) -> impl Iterator<Item = usize> {
        let indexes = self.device_groups[node.to_index()].iter().copied();
        indexes.filter(move |index| self.groups[*index].stage_index == stage_index)
    }

    /// Adds the `elements` that `node` has settled for the stage at `stage_index` to `balances`.
    pub fn insert_answer(&self, balances: &mut Balances, node: NodeId, stage_index: usize, elements: &[f64]) {
        balances.resize(self.groups.len(), None);
        for (index, balance) in self.list_groups(node, stage_index).zip(elements) {
            balances[index] = Some(*balance);
        }
    }

    /// Returns the balance that limits `node`, if the stage at `stage_index` has a known one.
    pub fn find_lowest_balance(&self, balances: &Balances, node: NodeId, stage_index: usize) -> Option<f64> {
        self.list_groups(node, stage_index).filter_map(|index| *balances.get(index)?).reduce(f64::min)
    }

    /// Returns the names of the groups that have nothing left.
    pub fn list_exhausted_names<'a>(&'a self, balances: &'a Balances) -> impl Iterator<Item = &'a str> {
        let groups = self.groups.iter().zip(balances);
        groups.filter(|(_, balance)| **balance == Some(0.0)).map(|(group, _)| group.name.as_str())
    }
}
