//! Traffic does not feed on itself.

use std::collections::BTreeSet;

use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{
    GROUNDWATER, MEAN, PERIOD_S, WINDOW_S, assert_total, create_regions, find_ordinary_device, generate_with,
    get_answer, get_max_sent_bytes, has_binding_answers, list_settled_answers, start_settled_mesh,
};
use crate::schedules::{SETTLE_S, inject_fault};

/// In 200 s of a restart loop: one round in 10 s, and a quarter of the default radio's airtime.
const MAX_ROUND_COUNT: u64 = 20;
const MAX_SENT_BYTES: u64 = 50 * 18_750;

/// For most of cycle 0, half of all frames are lost, and every device has a waiting client that submits 5 times a second.
#[test]
fn an_overload_ends_with_its_cause() {
    let mut simulation = start_settled_mesh(&create_regions());
    let (round_bytes, nodes) =
        (get_max_sent_bytes(&simulation, 0), Vec::from_iter(simulation.get_mesh().get_nodes()));
    let end_s = PERIOD_S - SETTLE_S - 10.0;
    inject_fault(&mut simulation, FaultKind::Loss { probability: 0.5 }, &nodes, end_s - 30.0);
    let mut value = 1.0;
    while simulation.get_time_s() < end_s {
        value = value % 7.0 + 1.0;
        for node in &nodes {
            simulation.submit_input(*node, &[value]).unwrap();
            simulation.update_agent(*node, |agent, now| agent.request_round(now));
        }
        simulation.run_for(0.2);
    }
    assert_total(&mut simulation, 0..96, 96.0 * value);
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
    simulation.run_until(2.0 * PERIOD_S - 1.0);
    let sent_bytes = get_max_sent_bytes(&simulation, 1);
    println!(
        "overload {} bytes, next cycle {sent_bytes}, first cycle {round_bytes}",
        get_max_sent_bytes(&simulation, 0)
    );
    assert!(sent_bytes < 2 * round_bytes, "{sent_bytes} bytes; a cycle without faults takes {round_bytes}");
}

#[test]
fn a_restart_loop_costs_bounded_traffic_and_reruns_no_stage() {
    for uptime_s in [0.5, 3.0, 10.0] {
        let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
        let mut simulation = Simulation::with_options(&create_regions(), options).unwrap();
        simulation.run_until(30.0);
        let mesh = simulation.get_mesh().clone();
        let device = find_ordinary_device(&mesh, 0);
        let round = get_answer(&simulation, 0, MEAN).round;
        let others = Vec::from_iter(mesh.get_nodes().filter(|node| *node != device));
        let start_bytes = Vec::from_iter(others.iter().map(|node| simulation.get_sent_bytes(*node, 0)));
        simulation.take_message_counts();
        while simulation.get_time_s() < 230.0 {
            inject_fault(&mut simulation, FaultKind::Crash, &[device], 0.1);
            simulation.run_for(0.1 + uptime_s);
        }
        let sent_bytes =
            others.iter().zip(&start_bytes).map(|(node, start)| simulation.get_sent_bytes(*node, 0) - start);
        let (sent_bytes, round_count) =
            (sent_bytes.max().unwrap(), simulation.get_status(others[0]).unwrap().round.0 - round.0);
        println!("uptime {uptime_s} s: {round_count} rounds, {sent_bytes} bytes");
        assert!(round_count <= MAX_ROUND_COUNT && sent_bytes < MAX_SENT_BYTES, "uptime {uptime_s} s");
        let counts = simulation.take_message_counts();
        assert!(
            !counts.keys().any(|kind| kind.contains("Aggregate") || kind.contains("Reduce")),
            "{counts:?}"
        );
        assert!(
            mesh.get_nodes()
                .all(|node| node == device || get_answer(&simulation, node.0, MEAN).round == round)
        );
        assert_total(&mut simulation, 0..96, 96.0);
    }
}

#[test]
#[should_panic(expected = "of 20 cycles have settled")]
fn known_issue_a_period_below_the_time_of_a_round_skips_cycles() {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s: 1.5,
        input_window_s: 1.0,
        ..GenerateOptions::new(Kind::Calm, 12, 1)
    };
    let mut simulation =
        Simulation::new(&generate_with(options, &[("groundwater.method", "direct")]), 1).unwrap();
    simulation.run_until(60.0);
    let cycles = BTreeSet::from_iter(
        list_settled_answers(simulation.get_history())
            .filter(|answer| answer.stage_index == GROUNDWATER)
            .filter_map(|answer| answer.binding_cycle),
    );
    let cycle_count = cycles.range(5..25).count();
    assert!(cycle_count == 20, "{cycle_count} of 20 cycles have settled");
}
