//! Measures `nexmoor start` over a slow radio, at the device farthest from the council.
//!
//! Usage: `cargo run --release -p nexmoor-testbed --example measure_start -- DEVICE_COUNT SEED`

use nexmoor_core::manifest::Medium;
use nexmoor_core::{Agent, NodeId};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

const THREAD_COUNT: usize = 4;
const TIMEOUT_S: f64 = 1800.0;

/// Returns the device with the most hops to the first member of the council.
fn find_farthest_device(simulation: &Simulation) -> NodeId {
    let mesh = simulation.get_mesh();
    let (mut queue, mut index) = (vec![mesh.get_first_configuration().council.members[0]], 0);
    while let Some(&node) = queue.get(index) {
        for neighbor in mesh.get_neighbors(node) {
            if !queue.contains(&neighbor.node) {
                queue.push(neighbor.node);
            }
        }
        index += 1;
    }
    queue[index - 1]
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse::<u64>().unwrap()));
    let [device_count, seed] = arguments[..] else { panic!("expected DEVICE_COUNT SEED") };
    let scenario = generate_scenario(&GenerateOptions {
        medium: Medium::Hopping,
        radio_profile: "wisun_fsk_150".into(),
        ..GenerateOptions::new(Kind::Calm, device_count as usize, seed)
    })
    .unwrap();
    let options =
        SimulationOptions { starts_mesh: false, thread_count: THREAD_COUNT, ..SimulationOptions::new(seed) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    let (mesh, device) = (simulation.get_mesh().clone(), find_farthest_device(&simulation));
    let (nodes, council) =
        (Vec::from_iter(mesh.get_nodes()), &mesh.get_first_configuration().council.members);
    println!("round timeout: {:?}; signing: {:?}", mesh.get_round_timeout(), simulation.start_mesh(device));
    println!("{:.0} s: signed", simulation.get_time_s());
    let mut wait_for_devices = |label: &str, nodes: &[NodeId], is_done: fn(&Agent) -> bool| {
        while !nodes.iter().all(|node| simulation.get_agent(*node).is_some_and(is_done)) {
            assert!(simulation.get_time_s() < TIMEOUT_S, "timed out before: {label}");
            simulation.run_for(1.0);
        }
        println!("{:.0} s: {label}", simulation.get_time_s());
    };
    wait_for_devices("the council holds the start", council, |agent| agent.get_log_id().is_some());
    wait_for_devices("every device holds it", &nodes, |agent| agent.get_log_id().is_some());
    wait_for_devices("every device knows of a decision", &nodes, |agent| agent.describe_disk().has_decision);
}
