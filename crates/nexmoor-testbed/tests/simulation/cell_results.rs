//! The way down after a direct sweep: regions certify cell results, and devices can do without them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::wire::{DetailReference, Envelope, Item, Message};
use nexmoor_core::{Instant, NodeId};

use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

const NODE_COUNT: u32 = 200;

const GROUNDWATER: usize = 2;

fn create_scenario() -> Scenario {
    let overrides = vec![("groundwater.method".into(), "direct".into()), ("region_size".into(), "80".into())];
    generate_scenario(&GenerateOptions {
        overrides,
        ..GenerateOptions::new(Kind::Ideal, NODE_COUNT as usize, 1)
    })
    .unwrap()
}

/// Returns each device's value of a stage, if it is settled in the first round.
fn list_values(simulation: &Simulation, stage_index: usize) -> Vec<Option<f64>> {
    let get_value = |node| {
        let answer = &simulation.get_agent(node)?.get_answers()[stage_index];
        Some(simulation.get_settled_value(node, stage_index).filter(|_| answer.round.0 == 1)?[0])
    };
    (0..NODE_COUNT).map(NodeId).map(get_value).collect()
}

fn run_round(scenario: &Scenario, simulation: &mut Simulation) -> Vec<Option<f64>> {
    simulation.run_until(scenario.get_input_window_s() + 30.0);
    list_values(simulation, GROUNDWATER)
}

/// Drops the messages that its predicate selects.
struct DropFilter<F>(F);

impl<F: FnMut(&Message) -> bool + Send> OutboundFilter for DropFilter<F> {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        if self.0(&message) { Vec::new() } else { vec![message] }
    }
}

fn drop_messages(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = NodeId>,
    is_dropped: impl FnMut(&Message) -> bool + Clone + Send + 'static,
) {
    simulation.run_until(1.0);
    for node in nodes {
        let filter = Box::new(DropFilter(is_dropped.clone()));
        simulation.update_agent(node, |agent, _| agent.set_outbound_filter(filter)).unwrap();
    }
}

#[test]
fn no_device_fetches_in_a_round_without_faults() {
    let scenario = create_scenario();
    let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    assert!(run_round(&scenario, &mut simulation).iter().all(Option::is_some));
    let counts = simulation.take_message_counts();
    assert!(counts.contains_key("Routed Detail") && !counts.contains_key("Routed Fetch"), "{counts:?}");
}

#[test]
fn a_device_without_a_cell_result_computes_the_same_value_from_the_details() {
    let scenario = create_scenario();
    let expected = run_round(&scenario, &mut Simulation::new(&scenario, 1).unwrap());
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let has_last_root = Arc::new(AtomicBool::new(false));
    drop_messages(&mut simulation, (0..NODE_COUNT).map(NodeId), move |message| match message {
        Message::Root(root) => {
            has_last_root.fetch_or(root.aggregate.detail != DetailReference::None, Ordering::Relaxed);
            false
        }
        Message::Routed(Envelope { item: Item::Vote(_), .. }) => has_last_root.load(Ordering::Relaxed),
        // Only cell results lack a summary.
        Message::Routed(Envelope { item: Item::Detail(signed), .. }) => {
            assert!(signed.summary.is_some(), "zone {:?} certified its cell results", signed.header.zone);
            false
        }
        _ => false,
    });
    assert!(expected.iter().all(Option::is_some));
    assert_eq!(run_round(&scenario, &mut simulation), expected);
}

#[test]
fn devices_fetch_their_cell_results_if_no_distributor_pushes_them() {
    let scenario = create_scenario();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    drop_messages(&mut simulation, (0..NODE_COUNT).map(NodeId), |message| {
        matches!(message, Message::Routed(Envelope { item: Item::Detail(signed), attempt: 0, .. })
            if signed.summary.is_none())
    });
    assert!(run_round(&scenario, &mut simulation).iter().all(Option::is_some));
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
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let heads = run_round(&scenario, &mut simulation);
    let expected = heads.iter().map(|head| head.unwrap()).sum::<f64>() / f64::from(NODE_COUNT);
    for mean in list_values(&simulation, GROUNDWATER + 1) {
        assert!((mean.unwrap() - expected).abs() <= 1e-12 * expected.abs());
    }
    let answer = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[GROUNDWATER];
    assert!(answer.error_bound.unwrap() < 1e-8, "{answer:?}");
}
