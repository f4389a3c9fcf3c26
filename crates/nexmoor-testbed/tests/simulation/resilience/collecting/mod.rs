//! Faults and load at a region's collecting site, which must neither cost a reading nor delay a round for long.

mod records;
mod table_limit;

use nexmoor_core::NodeId;
use nexmoor_testbed::simulator::Simulation;

/// Returns the members of the first region's site at `site_index`, in the order in which they lead.
fn list_site_members(simulation: &Simulation, site_index: usize) -> Vec<NodeId> {
    simulation.get_mesh().get_first_configuration().regions[0].0[site_index].members.clone()
}
