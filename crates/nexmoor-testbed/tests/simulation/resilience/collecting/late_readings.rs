//! Readings that reach their agents after the window's end share the binding round, or one further round.

use nexmoor_core::NodeId;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::super::shards::create_shards;
use super::super::{MEAN, PERIOD_S, WINDOW_S, assert_total, create_regions, get_answer, has_binding_answers};
use crate::schedules::SETTLE_S;

const LATE_NODES: [NodeId; 4] = [NodeId(5), NodeId(30), NodeId(55), NodeId(80)];
const WINDOW_END_S: f64 = PERIOD_S + WINDOW_S;

/// Runs until every device has the binding answers of the second cycle. The readings of [`LATE_NODES`] are 3 in place of 2,
/// and their clients send them `delays_s` after the window's end. The quota changes too.
fn run_late_cycle(mut scenario: Scenario, delays_s: [f64; 4], has_waiting_clients: bool) -> Simulation {
    for reading in scenario.readings.iter_mut().filter(|reading| reading.cycle == 1) {
        if let Some(index) = LATE_NODES.iter().position(|node| *node == reading.node) {
            (reading.at_s, reading.values) = (Some(WINDOW_END_S + delays_s[index]), vec![3.0]);
        }
    }
    scenario.parameters.insert("quota".into(), vec![1e8, 2e8]);
    let options = SimulationOptions { has_waiting_clients, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(WINDOW_END_S);
    assert!(simulation.wait_until(SETTLE_S, |simulation| {
        simulation.get_mesh().get_nodes().all(|node| has_binding_answers(simulation, node))
    }));
    simulation
}

#[test]
fn readings_that_are_sent_at_the_window_end_count_in_the_binding_round() {
    let scenarios = [create_shards(), create_regions().add_readings(1, |_| vec![2.0])];
    for (scenario, has_waiting_clients) in scenarios.iter().flat_map(|held| [(held, true), (held, false)]) {
        let simulation = run_late_cycle(scenario.clone(), [-0.01, -0.001, 0.0, 0.05], has_waiting_clients);
        for node in LATE_NODES {
            let arrival_s = simulation.get_stored_input(node).unwrap().submit_s;
            assert!(arrival_s > WINDOW_END_S, "the input of {node:?} arrived at {arrival_s} s");
            let answer = &simulation.get_agent(node).unwrap().get_binding_answers()[MEAN];
            assert_eq!(
                answer.counted_input,
                Some(vec![3.0]),
                "{node:?}, has_waiting_clients: {has_waiting_clients}"
            );
        }
    }
}

#[test]
fn later_readings_share_one_further_round() {
    let cases = [[0.4, 0.6, 0.8, 0.9], [0.5, 1.0, 1.5, 2.0]];
    for (delays_s, has_waiting_clients) in cases.into_iter().flat_map(|held| [(held, true), (held, false)]) {
        let mut simulation = run_late_cycle(create_shards(), delays_s, has_waiting_clients);
        let binding_round = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[MEAN].round;
        assert_total(&mut simulation, 0..96, 196.0);
        let round = get_answer(&simulation, 0, MEAN).round;
        assert!(
            round <= binding_round.get_next(),
            "delays_s {delays_s:?}, has_waiting_clients {has_waiting_clients}: {round:?} after {binding_round:?}"
        );
    }
}
