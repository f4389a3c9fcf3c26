//! Sensors that report all through the cycle, whose records a collecting leader holds.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::shards::{create_shards, select_shard};
use super::{assert_total, start_settled_mesh};
use crate::schedules::{SETTLE_S, inject_fault};

/// Returns a settled mesh after its first scheduled round, the devices of one shard, and that shard's collecting leader.
fn start_mesh() -> (Simulation, Vec<NodeId>, NodeId) {
    let mut simulation = start_settled_mesh(&create_shards());
    simulation.run_until(40.0);
    let (shard, members) = select_shard(&simulation);
    let nodes = simulation.get_mesh().get_zone_nodes(shard).to_vec();
    (simulation, nodes, members[0])
}

fn submit_and_request_round(simulation: &mut Simulation, node: NodeId, value: f64) {
    simulation.submit_input(node, &[value]).unwrap();
    simulation.update_agent(node, |agent, now| agent.request_round(now));
}

#[test]
fn a_stream_counts_once_it_stops_although_a_leader_dies() {
    for victim_index in 0..3 {
        let (mut simulation, mut nodes, collecting_leader) = start_mesh();
        let region = simulation.get_mesh().get_node_region(nodes[0]);
        let region_index = simulation.get_mesh().find_region_index(region).unwrap();
        let storing_leader = simulation.find_leader(Role::RegionLeader(region_index));
        nodes.retain(|node| ![collecting_leader, storing_leader].contains(node));
        for value in 2..=9 {
            for node in &nodes {
                simulation.submit_input(*node, &[f64::from(value)]).unwrap();
                simulation.run_for(0.6);
            }
        }
        let victim = [None, Some(collecting_leader), Some(storing_leader)][victim_index];
        println!("victim {victim:?}");
        inject_fault(&mut simulation, FaultKind::Crash, victim.as_slice(), 1000.0);
        let live_nodes = (0..96).filter(|node| Some(NodeId(*node)) != victim);
        assert_total(&mut simulation, live_nodes, 96.0 + 8.0 * nodes.len() as f64);
    }
}

#[test]
fn one_device_that_keeps_waiting_for_rounds_holds_back_no_other_client_of_its_shard() {
    let (mut simulation, nodes, _) = start_mesh();
    let (sensor, client) = (nodes[0], nodes[1]);
    let run_sensor = |simulation: &mut Simulation, duration_s: f64| {
        for index in 0..duration_s as u32 {
            submit_and_request_round(simulation, sensor, f64::from(2 + index % 7));
            simulation.run_for(1.0);
        }
    };
    run_sensor(&mut simulation, 40.0);
    let start_index = simulation.get_history().len();
    submit_and_request_round(&mut simulation, client, 5.0);
    run_sensor(&mut simulation, SETTLE_S);
    assert!(simulation.get_history()[start_index..].iter().any(
        |event| matches!(event, HistoryEvent::Input(input) if input.node == client && input.ack_s.is_some())
    ));
}
