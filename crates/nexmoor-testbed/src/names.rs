//! The map between node ids and the device names that JSON files hold.

use std::fmt;

pub use nexmoor_agent::DeviceName;
use nexmoor_core::{Manifest, NodeId};

/// Maps between names and node ids. Every process of a cluster holds one, so it is compact.
#[derive(Clone, Debug)]
pub struct DeviceNames {
    /// All names, in the order of the node ids.
    text: String,
    /// The offset of each name in `text`, followed by its length.
    offsets: Vec<usize>,
    nodes_by_name: Vec<NodeId>,
}

impl DeviceNames {
    /// Indexes `names`, which are in the order of the node ids.
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let mut index = Self { text: String::new(), offsets: vec![0], nodes_by_name: Vec::new() };
        for name in names {
            index.text.push_str(name);
            index.offsets.push(index.text.len());
        }
        let mut nodes: Vec<_> = (0..index.get_count() as u32).map(NodeId).collect();
        nodes.sort_unstable_by_key(|node| index.get_text(*node));
        Self { nodes_by_name: nodes, ..index }
    }

    fn get_text(&self, node: NodeId) -> &str {
        &self.text[self.offsets[node.to_index()]..self.offsets[node.to_index() + 1]]
    }

    /// Indexes the devices of `manifest`.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        Self::new(manifest.devices.iter().map(|device| device.name.as_str()))
    }

    /// Returns the number of devices.
    pub fn get_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the name of `node`.
    pub fn get_name(&self, node: NodeId) -> DeviceName {
        DeviceName(self.get_text(node).into())
    }

    /// Returns the name of each of `nodes`.
    pub fn get_names(&self, nodes: &[NodeId]) -> Vec<DeviceName> {
        nodes.iter().map(|node| self.get_name(*node)).collect()
    }

    /// Returns the device called `name`, or an error message.
    pub fn find_node(&self, name: &impl fmt::Display) -> Result<NodeId, String> {
        let name = name.to_string();
        let position = self.nodes_by_name.binary_search_by_key(&&*name, |node| self.get_text(*node));
        position.map(|position| self.nodes_by_name[position]).map_err(|_| format!("unknown device {name}"))
    }

    /// Returns the device of each of `names`, or an error message.
    pub fn find_nodes(&self, names: &[DeviceName]) -> Result<Vec<NodeId>, String> {
        names.iter().map(|name| self.find_node(name)).collect()
    }
}
