//! Which devices the recorder asks for a cycle, and which cycles no device holds.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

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
