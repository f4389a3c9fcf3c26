//! Neither clients, nor iterations, nor an earlier fault take the airtime of a binding round.

use std::time::Duration;

use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::{Deployment, get_radio_profile, parse_workflow};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{SHARE, create_scenario, generate_with, get_answer, list_settled_answers};
use crate::schedules::SETTLE_S;
use crate::support::MEAN_WORKFLOW;

/// Returns for each cycle how long after the window the last device had its binding allocation, or infinity.
fn list_allocation_times_s(simulation: &Simulation, cycle_count: usize) -> Vec<f64> {
    let policy = simulation.get_mesh().get_policy();
    let (period_s, window_s) = (policy.period.as_secs_f64(), policy.input_window.as_secs_f64());
    let mut times_s = vec![vec![f64::INFINITY; simulation.get_mesh().get_node_count()]; cycle_count];
    for answer in list_settled_answers(simulation.get_history()).filter(|answer| answer.stage_index == SHARE)
    {
        let Some(cycle) = answer.binding_cycle.filter(|cycle| *cycle < cycle_count) else { continue };
        let time_s = &mut times_s[cycle][answer.node.to_index()];
        *time_s = time_s.min(answer.time_s - cycle as f64 * period_s - window_s);
    }
    Vec::from_iter(times_s.into_iter().map(|times_s| times_s.into_iter().fold(0.0, f64::max)))
}

#[track_caller]
fn assert_on_time(times_s: &[f64]) {
    println!("the allocations took {times_s:.0?} s");
    assert!(times_s.iter().all(|time_s| *time_s <= SETTLE_S), "the allocations took {times_s:.0?} s");
}

/// Three sensors submit ten readings a second, and some other device submits twice a second. All of those clients wait for their
/// acknowledgment, and one asks for a fresh round every 5 s.
#[test]
fn busy_clients_delay_no_binding_round() {
    const CYCLE_COUNT: usize = 12;
    let settings = [("groundwater.method", "direct"), ("duty_cycle", "0.15")];
    let options = GenerateOptions {
        topology: Some(Topology::Farms),
        cycle_count: CYCLE_COUNT,
        cycle_duration_s: 60.0,
        input_window_s: 20.0,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, 24, 6)
    };
    let mut simulation = Simulation::new(&generate_with(options, &settings), 1).unwrap();
    for step in 0..CYCLE_COUNT as u32 * 600 {
        let (values, node) = ([0.2 + f64::from(step % 97) / 500.0, 1.0, 0.0, 2.0], NodeId(step / 5 * 7 % 24));
        for sensor in [2, 20, 21].map(NodeId).into_iter().chain((step % 5 == 0).then_some(node)) {
            simulation.submit_input(sensor, &values).unwrap();
        }
        if step % 50 == 0 {
            simulation.update_agent(node, |agent, now| agent.request_fresh_round(now));
        }
        simulation.run_for(0.1);
    }
    assert_on_time(&list_allocation_times_s(&simulation, CYCLE_COUNT));
}

#[test]
fn an_iteration_delays_no_later_binding_round() {
    let links = (0..24).flat_map(|node| [(node, node + 1), (node, node + 6)]);
    let mut scenario = create_scenario(
        24,
        links.filter(|(node, other)| *other < 24 && (other - node == 6 || other % 6 > 0)),
    );
    let Deployment { radio, workflow, .. } = &mut scenario.deployment;
    *radio = Radio { medium: Medium::Hopping, ..get_radio_profile("wisun").unwrap() };
    workflow.policy.input_window = Duration::from_secs(20);
    let gossip_workflow =
        format!("{MEAN_WORKFLOW}method = 'push_sum'").replace("name = \"mean\"", "name = \"gossip\"");
    workflow.stages.extend(parse_workflow(&gossip_workflow).unwrap().stages);
    scenario.readings.clear();
    let scenario = (0..3).fold(scenario, |scenario, cycle| {
        scenario.add_readings(cycle, |index| vec![f64::from((index + 1) * (cycle as u32 + 5) % 13)])
    });
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(900.0);
    assert_on_time(&list_allocation_times_s(&simulation, 3));
}

/// The clients wait for their acknowledgments, so their records ask for rounds throughout the loss.
fn assert_on_time_after_loss(medium: Medium, probability: f64, seed: u64) {
    let options = GenerateOptions {
        medium,
        topology: Some(Topology::Farms),
        cycle_count: 4,
        cycle_duration_s: 150.0,
        input_window_s: 10.0,
        loss: Some(0.1),
        delay_ms: Some(20.0),
        ..GenerateOptions::new(Kind::Ideal, 12, 6)
    };
    let scenario = generate_with(options, &[("groundwater.method", "direct")]).add_fault(
        FaultKind::Loss { probability },
        0..12,
        5.0,
        449.0,
    );
    let options = SimulationOptions { has_waiting_clients: true, ..SimulationOptions::new(seed) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(600.0);
    assert_on_time(&list_allocation_times_s(&simulation, 4)[3..]);
}

#[test]
fn the_cycle_after_minutes_of_heavy_loss_is_on_time() {
    assert_on_time_after_loss(Medium::Ideal, 0.7, 1);
}

#[test]
#[should_panic(expected = "the allocations took")]
fn known_issue_the_cycle_after_minutes_of_heavier_loss_is_late_in_some_runs() {
    (1..=16).for_each(|seed| assert_on_time_after_loss(Medium::Hopping, 0.8, seed));
}

/// The penalty keeps `admm` from converging, so it iterates until the budget stops it.
#[test]
fn an_iteration_that_the_budget_stops_leaves_airtime_for_an_extra_round() {
    let stage = "[[stage]]\nname = 'model'\nprocessor = 'admm'\nfeatures = ['level', 1, 2]\ntarget = 'level'\n\
        loss = 'huber'\nhuber_threshold = 0.1\nridge = 0.01\npenalty = 1e9\n";
    let links = (0..8).flat_map(|node| [1, 2, 3].map(|step| (node, (node + step) % 8)));
    let mut scenario = crate::support::create_scenario(8, links).add_readings(0, |node| vec![node.into()]);
    let workflow = &mut scenario.deployment.workflow;
    workflow.stages = parse_workflow(&format!("{MEAN_WORKFLOW}{stage}")).unwrap().stages;
    workflow.policy.period = Duration::from_secs(3600);
    scenario.deployment.radio = Radio { duty_cycle_ppm: Some(50_000), ..get_radio_profile("wisun").unwrap() };
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(10.0);
    assert!(simulation.wait_until(600.0, |mesh| get_answer(mesh, 0, 1).reason == Some(Reason::NotConverged)));
    (0..8).for_each(|node| simulation.submit_input(NodeId(node), &[8.0]).unwrap());
    let start_s = simulation.get_time_s();
    assert!(simulation.wait_until(900.0, |mesh| mesh.get_settled_value(NodeId(0), 0) == Some(&[8.0])));
    let duration_s = simulation.get_time_s() - start_s;
    assert!(duration_s <= SETTLE_S, "the extra round took {duration_s} s");
}
