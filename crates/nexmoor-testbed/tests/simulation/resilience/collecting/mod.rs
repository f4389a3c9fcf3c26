//! Faults and load at a region's collecting site, which must neither cost a reading nor delay a round for long.

mod binding_answers;
mod disk_faults;
mod failover;
mod full_polls;
mod late_readings;
mod limits;
mod lost_sites;
mod lost_triggers;
mod records;
mod reruns;
mod restarted_leaders;
mod returns;
mod second_readings;
mod summary_size;
mod table_limit;
mod undecided_rounds;
mod window_ends;

use nexmoor_core::NodeId;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

/// Returns a ring in which each device has 6 neighbors, so that the loss of a site cuts off no other device.
fn create_dense_ring(node_count: u32) -> Scenario {
    let links = (0..node_count).flat_map(|node| [1, 2, 5].map(|step| (node, (node + step) % node_count)));
    super::create_scenario(node_count, links)
}

/// Returns the members of the first region's site at `site_index`, in the order in which they lead.
fn list_site_members(simulation: &Simulation, site_index: usize) -> Vec<NodeId> {
    simulation.get_mesh().get_first_configuration().regions[0].0[site_index].members.clone()
}
