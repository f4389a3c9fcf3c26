//! A healthy mesh repeats nothing on its longest routes, and repetitions find a route that works.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::create_scenario;

const NODE_COUNT: u32 = 90;

/// A lost aggregate is asked for again by a repeated `Advance`, and a lost vote on it by a repeated `Reduce`.
#[test]
fn a_healthy_mesh_repeats_no_aggregate() {
    for region_size in [30, NODE_COUNT] {
        let mut scenario =
            create_scenario(NODE_COUNT, (0..NODE_COUNT).map(|node| (node, (node + 1) % NODE_COUNT)));
        let policy = &mut scenario.deployment.workflow.policy;
        (policy.input_window, policy.region_size) = (Duration::from_secs(20), region_size as _);
        scenario = scenario.set_parameter("quota", &[45.0]);
        let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
        let mut simulation = Simulation::with_options(&scenario, options).unwrap();
        simulation.run_until(19.0);
        simulation.take_message_counts();
        simulation.run_until(120.0);
        assert!(simulation.is_mesh_settled());
        let counts = simulation.take_message_counts();
        assert!(counts.contains_key("Aggregate"), "{counts:?}");
        for kind in ["Aggregate", "Request Advance", "Request Reduce", "Request Conclude"] {
            assert!(
                !counts.contains_key(&format!("{kind}, repeated")),
                "region_size {region_size}: {kind} in {counts:?}"
            );
        }
    }
}

/// Device 45 reaches the mesh through 43 or 44 and then 42, 41 and 40, or along a chain that ends at the dead device 52.
/// It learns three failures of the former path from 43, which dies before they end.
#[test]
fn repetitions_test_the_outdated_reports_of_a_dead_relay() {
    let ring = (0..40).flat_map(|index| [1, 2, 5, 9].map(|step| (index, (index + step) % 40)));
    let paths = [(0, 40), (40, 41), (41, 42), (42, 43), (42, 44), (43, 45), (44, 45), (52, 20)];
    let edges = ring.chain(paths).chain((45..52).map(|index| (index, index + 1)));
    let mut scenario = crate::support::create_scenario(53, edges)
        .add_readings(0, |_| vec![1.0])
        .add_fault(FaultKind::Crash, [52], 30.0, 1e6)
        .add_fault(FaultKind::Crash, [40, 44], 30.0, 200.0)
        .add_fault(FaultKind::Crash, [41], 100.0, 200.0)
        .add_fault(FaultKind::Crash, [43], 170.0, 1e6);
    scenario.deployment.workflow.policy.period *= 60;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(31.0);
    simulation.submit_input(NodeId(45), &[2.0]).unwrap();
    simulation.run_until(200.0);
    let has_input = |simulation: &_| crate::schedules::get_total(simulation, NodeId(45)) == Some(54.0);
    assert!(simulation.wait_until(300.0, has_input), "the connected device stays unheard");
}

#[test]
fn no_link_is_idle_for_as_long_as_wisun_remembers_a_neighbor() {
    use std::sync::atomic::{AtomicBool, Ordering};
    let mut scenario = crate::support::create_scenario(2, [(0, 1)]);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(4 * 3600);
    let mut simulation = nexmoor_testbed::simulator::Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(100.0);
    let has_sent = std::sync::Arc::new(AtomicBool::new(false));
    let shared = has_sent.clone();
    crate::schedules::observe_messages(&mut simulation, [NodeId(0)], move |_| {
        shared.store(true, Ordering::Relaxed)
    });
    for _ in 0..4 {
        assert!(simulation.wait_until(2200.0, |_| has_sent.load(Ordering::Relaxed)));
        has_sent.store(false, Ordering::Relaxed);
    }
}
