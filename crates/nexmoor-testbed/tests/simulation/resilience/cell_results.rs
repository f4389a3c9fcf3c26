//! The way from a direct solve to the devices: sites certify the cells' results, and devices fetch lost ones.

use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{GROUNDWATER, generate_with, get_answer};
use crate::schedules::{SETTLE_S, drop_items, edit_messages};

const NODE_COUNT: u32 = 200;

fn create_scenario() -> Scenario {
    let overrides = [("groundwater.method", "direct"), ("region_size", "80")];
    generate_with(GenerateOptions::new(Kind::Ideal, NODE_COUNT as usize, 1), &overrides)
}

/// Returns each device's value of a stage, which must be settled in the first binding round.
#[track_caller]
fn list_values(simulation: &Simulation, stage_index: usize) -> Vec<f64> {
    let get_value = |node| {
        let answer = get_answer(simulation, node, stage_index);
        assert!(answer.reason.is_none() && answer.binding_cycle.is_some(), "device {node}: {answer:?}");
        answer.value.as_ref().unwrap()[0]
    };
    Vec::from_iter((0..NODE_COUNT).map(get_value))
}

#[track_caller]
fn run_round(scenario: &Scenario, simulation: &mut Simulation) -> Vec<f64> {
    simulation.run_until(scenario.get_input_window_s() + SETTLE_S);
    list_values(simulation, GROUNDWATER)
}

/// Returns a simulation whose first log entry is decided.
fn start_simulation(scenario: &Scenario) -> Simulation {
    let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(scenario, options).unwrap();
    simulation.run_until(10.0);
    simulation.take_message_counts();
    simulation
}

#[test]
fn no_device_fetches_in_a_round_without_faults() {
    let scenario = create_scenario();
    let mut simulation = start_simulation(&scenario);
    run_round(&scenario, &mut simulation);
    let counts = simulation.take_message_counts();
    assert!(
        counts.contains_key("Outcome") && !counts.keys().any(|kind| kind.contains("Fetch")),
        "{counts:?}"
    );
}

#[test]
fn another_site_computes_the_same_values_if_the_collecting_sites_certify_none() {
    let scenario = create_scenario();
    let expected = run_round(&scenario, &mut start_simulation(&scenario));
    let mut simulation = start_simulation(&scenario);
    let mesh = simulation.get_mesh().clone();
    let members = mesh.get_first_configuration().regions.iter().flat_map(|sites| sites.0[0].members.clone());
    edit_messages(&mut simulation, members, |message| {
        let Message::Routed(Envelope { item, trail, .. }) = message else { return true };
        let is_release = matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Release { .. }));
        !trail.is_empty() || !(is_release || matches!(item, Item::Confirmation(_)))
    });
    // Each of the five members has a turn, so this takes most of the cycle.
    assert!(simulation.wait_until(250.0, Simulation::is_mesh_settled));
    assert_eq!(list_values(&simulation, GROUNDWATER), expected);
}

#[test]
fn devices_fetch_their_cell_results_if_no_site_pushes_them() {
    let scenario = create_scenario();
    let expected = run_round(&scenario, &mut start_simulation(&scenario));
    let (mut simulation, has_fetch) = (start_simulation(&scenario), AtomicBool::new(false));
    drop_items(&mut simulation, move |item| {
        !has_fetch.fetch_or(matches!(item, Item::FetchOutcome { .. }), Ordering::Relaxed)
            && matches!(item, Item::Outcome(_))
    });
    assert_eq!(run_round(&scenario, &mut simulation), expected);
}

#[test]
fn a_downstream_stage_reads_the_solution_at_full_precision() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.stages.push(StageSpec {
        name: "mean_head".into(),
        processor: "mean".into(),
        upstream: vec![GROUNDWATER as u16],
        settings: [("field".into(), Setting::Text("groundwater".into()))].into(),
    });
    let mut simulation = start_simulation(&scenario);
    let expected = run_round(&scenario, &mut simulation).iter().sum::<f64>() / f64::from(NODE_COUNT);
    for mean in list_values(&simulation, GROUNDWATER + 1) {
        assert!((mean - expected).abs() <= 1e-12 * expected.abs());
    }
    let answer = get_answer(&simulation, 0, GROUNDWATER);
    assert!(answer.error_bound.unwrap() < 1e-8, "{answer:?}");
}
