//! Which devices the recorder asks for a cycle, and which cycles no device holds.

use nexmoor_core::manifest::Link;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Topology, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_short_scenario};

#[test]
fn records_a_mesh_whose_sites_have_all_moved() {
    let scenario = build_short_scenario(64, 1, 60.0);
    let planned =
        Simulation::new(&scenario, 1).unwrap().get_mesh().get_first_configuration().regions[0].clone();
    let members = planned.list_members().into_iter().map(|node| node.0);
    let scenario = scenario.add_fault(FaultKind::Suspend, members, 30.0, Fault::NEVER_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(130.0);
    let node = simulation.get_mesh().get_nodes().find(|node| !planned.contains(*node)).unwrap();
    let sites = simulation.get_status(node).unwrap().configuration.regions[0].clone();
    assert!(!sites.list_members().iter().any(|member| planned.contains(*member)), "{sites:?}");
    SimulatedAgent::new(&mut simulation, node).record_until(&mut file.create_recorder(), 238.0);
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!((verification.valid_cycle_count, verification.gaps.len()), (4, 0), "{verification:?}");
}

#[test]
fn a_cycle_is_recorded_although_all_its_holders_restart_before_it_is_recorded() {
    let scenario = build_short_scenario(4, 2, 60.0).add_fault(FaultKind::Crash, 0..4, 90.0, 91.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(100.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 170.0);
    let first = file.open_ledger().find_next_cycle(0.0).unwrap().unwrap();
    assert_eq!(first.cycle, simulation.get_first_cycle(), "a delivered cycle is not recorded");
}

#[test]
fn a_restarted_recorder_asks_the_holders_of_the_previous_manifest() {
    let options = GenerateOptions {
        topology: Some(Topology::Chain),
        cycle_duration_s: 60.0,
        input_window_s: 2.0,
        ..build_options(80, 12)
    };
    let scenario = generate_scenario(&options).unwrap();
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let list_holders = |mesh: &Mesh| mesh.get_first_configuration().regions[0].list_members();
    let former_holders = list_holders(simulation.get_mesh());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 55.0);
    simulation.run_until(140.0);
    let mut deployment = scenario.deployment.clone();
    for nodes in [[10, 70], [30, 71], [50, 72]] {
        deployment.links.push(Link { nodes: nodes.map(NodeId), ..deployment.links[0] });
    }
    let holders = list_holders(&simulation.plan_update(&deployment, &[]).unwrap().mesh);
    assert!(!holders.iter().any(|node| former_holders.contains(node)), "{former_holders:?}, {holders:?}");
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    simulation.run_until(330.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 700.0);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    assert_eq!(rows.last().unwrap().manifest_version, 2);
    assert_eq!(Vec::from_iter(rows[..3].iter().map(|row| row.cycle - rows[0].cycle)), [0, 1, 2]);

    let empty_file = TemporaryLedger::new();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut empty_file.create_recorder(), 1100.0);
    let first_row = empty_file.open_ledger().find_next_cycle(0.0).unwrap().unwrap();
    assert_eq!(first_row.manifest_version, 1, "a new ledger lacks the cycles before the switch");
}
