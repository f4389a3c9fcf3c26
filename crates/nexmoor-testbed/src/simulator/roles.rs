//! Finds the device that holds a role, so that a test does not depend on the order of committees and members.

use nexmoor_core::NodeId;

use super::Simulation;

/// A job of a committee's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Receives the records of this device.
    Collector(NodeId),
    /// Closes the batches of the region with this index.
    RegionLeader(usize),
    /// Summarizes the table of the region with this index.
    Summarizer(usize),
    /// Proposes the rounds.
    Proposer,
}

impl Simulation {
    /// Returns the device that holds `role` in the first configuration while no device has failed.
    pub fn find_leader(&self, role: Role) -> NodeId {
        let (mesh, configuration) = (self.get_mesh(), self.get_mesh().get_first_configuration());
        match role {
            Role::Collector(node) => {
                configuration.get_collecting_site(mesh, mesh.get_node_shard(node)).members[0]
            }
            Role::RegionLeader(index) => configuration.regions[index].list_members()[0],
            Role::Summarizer(index) => configuration.regions[index].list_summarizing_members()[0],
            Role::Proposer => configuration.list_proposers()[0],
        }
    }
}
