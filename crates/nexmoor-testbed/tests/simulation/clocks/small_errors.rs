//! Clock errors of a few seconds, which move the end of the input window.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    PERIOD_S, create_grid, get_first_proposer, get_time_error_s, list_nearest_devices, start_settled_mesh,
    step_clocks,
};

#[test]
fn clocks_that_are_seconds_ahead_around_the_leaders_do_not_shorten_the_window() {
    let mut scenario = create_grid(5);
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(20);
    scenario.deployment.radio.medium = Medium::Hopping;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(40.0);
    let collector = simulation.find_leader(Role::RegionLeader(0));
    let mut area = [get_first_proposer(&simulation), collector]
        .map(|leader| list_nearest_devices(&simulation, leader, 3))
        .concat();
    area.sort();
    area.dedup();
    step_clocks(&mut simulation, &area, 3.5);
    simulation.run_until(2.0 * PERIOD_S);
    for node in &area {
        let error_s = get_time_error_s(&mut simulation, *node);
        assert!(error_s.abs() <= 1.0, "the mesh time of {node:?} has an error of {error_s} s");
    }
    let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| !area.contains(node)));
    for (phase_s, value) in [(2.0, 2.0), (18.5, 3.0)] {
        simulation.run_until(2.0 * PERIOD_S + phase_s);
        others.iter().for_each(|node| simulation.submit_input(*node, &[value]).unwrap());
    }
    simulation.run_until(3.0 * PERIOD_S - 5.0);
    let answer = &simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0];
    let total = (answer.value.as_ref().unwrap()[0] * 25.0).round();
    assert_eq!(total, (area.len() + 3 * others.len()) as f64);
}

#[test]
fn a_backward_step_after_the_binding_round_makes_no_round_overdue() {
    for offset_s in [-3.0, -20.0] {
        let mut simulation = start_settled_mesh(&create_grid(3));
        let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
        simulation.run_until(PERIOD_S + 30.0);
        step_clocks(&mut simulation, &nodes, offset_s);
        assert!(!simulation.wait_until(PERIOD_S, |simulation| !simulation.is_mesh_settled()), "{offset_s} s");
    }
}
