//! A healthy mesh repeats nothing on its longest routes.

use std::time::Duration;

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
