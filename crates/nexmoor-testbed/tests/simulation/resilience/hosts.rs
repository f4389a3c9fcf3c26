//! Hosts of Jacobi's units that fail while they iterate.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{NodeId, ZoneId};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::SETTLE_S;
use crate::defences::{edit_messages, inject_fault};
use crate::support::get_seeds;

const GROUNDWATER: usize = 2;
const CYCLE_DURATION_S: f64 = 50.0;

fn create_scenario(seed: u64) -> Scenario {
    let overrides = [("groundwater.method", "block_jacobi"), ("groundwater.overlap", "3")];
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s: CYCLE_DURATION_S,
        input_window_s: 5.0,
        corrupt_fraction: Some(0.0),
        overrides: overrides.map(|(key, value)| (key.into(), value.into())).into(),
        ..GenerateOptions::new(Kind::Valley, 200, seed)
    };
    generate_scenario(&options).unwrap()
}

/// Runs until the host of a unit above the cells has used a value, and returns that host.
fn start_iteration(scenario: &Scenario, seed: u64) -> (Simulation, NodeId) {
    let mut simulation = Simulation::new(scenario, seed).unwrap();
    let mesh = simulation.get_mesh().clone();
    let unit = mesh.get_zone(mesh.get_zone(ZoneId::ROOT).children[0]);
    assert!(!unit.children.is_empty());
    let host = unit.site[0];
    let has_samples = |simulation: &Simulation| simulation.get_statistics(host).checked_sample_count > 0;
    assert!(simulation.wait_until(SETTLE_S, has_samples), "seed {seed}: device {host:?} hosts no unit");
    assert!(simulation.get_settled_value(host, GROUNDWATER).is_none());
    (simulation, host)
}

/// Asserts that `node` settles in time, and that the run has no wrong answer and no outdated value.
fn assert_settles(scenario: &Scenario, simulation: &mut Simulation, node: NodeId, seed: u64) {
    let is_settled = |simulation: &Simulation| simulation.get_settled_value(node, GROUNDWATER).is_some();
    assert!(simulation.wait_until(SETTLE_S, is_settled), "seed {seed}: device {node:?} did not settle");
    simulation.run_to_end();
    assert!(simulation.get_violations().is_empty(), "seed {seed}: {:?}", simulation.get_violations());
    let options = CheckOptions { requires_inputs: false, ..CheckOptions::default() };
    let report = check_history(scenario, simulation.get_history(), &options).unwrap();
    assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
}

fn get_other_witness(simulation: &Simulation, host: NodeId) -> NodeId {
    let site = &simulation.get_mesh().get_zone(ZoneId::ROOT).site;
    *site.iter().find(|node| **node != host).unwrap()
}

#[test]
fn the_unit_of_a_dead_host_moves_within_the_round() {
    for seed in get_seeds(1..4) {
        let scenario = create_scenario(seed);
        let (mut simulation, host) = start_iteration(&scenario, seed);
        let node = get_other_witness(&simulation, host);
        let round = simulation.get_status(node).unwrap().round;
        inject_fault(&mut simulation, FaultKind::Crash, &[host.0], CYCLE_DURATION_S);
        assert_settles(&scenario, &mut simulation, node, seed);
        assert_eq!(simulation.get_status(node).unwrap().round, round, "seed {seed}");
    }
}

#[test]
fn a_restarted_host_fetches_its_inputs_and_resumes() {
    for seed in get_seeds(1..4) {
        let scenario = create_scenario(seed);
        let (mut simulation, host) = start_iteration(&scenario, seed);
        inject_fault(&mut simulation, FaultKind::WipeDisk, &[host.0], 0.1);
        simulation.run_for(0.05);
        let sample_count = simulation.get_statistics(host).checked_sample_count;
        assert_settles(&scenario, &mut simulation, host, seed);
        assert!(simulation.get_statistics(host).checked_sample_count > sample_count, "seed {seed}");
    }
}

#[test]
fn a_restarted_host_uses_no_replayed_value() {
    for seed in get_seeds(1..4) {
        let scenario = create_scenario(seed);
        let (mut simulation, host) = start_iteration(&scenario, seed);
        let neighbors: Vec<u32> =
            simulation.get_mesh().get_neighbors(host).iter().map(|link| link.node.0).collect();
        let (is_replaying, first_values) = (Arc::new(AtomicBool::new(false)), Mutex::new(BTreeMap::new()));
        let replay_flag = is_replaying.clone();
        edit_messages(&mut simulation, neighbors, move |message| {
            if let Message::Routed(Envelope { item: Item::Value(value), targets, .. }) = message
                && *targets == [host]
            {
                let mut first_values = first_values.lock().unwrap();
                let first = first_values.entry(value.content.unit).or_insert_with(|| value.clone());
                if replay_flag.load(Ordering::Relaxed) {
                    *value = first.clone();
                }
            }
        });
        let count_samples = |simulation: &Simulation| simulation.get_statistics(host).checked_sample_count;
        assert!(simulation.wait_until(SETTLE_S, |simulation| count_samples(simulation) >= 8));
        inject_fault(&mut simulation, FaultKind::WipeDisk, &[host.0], 0.1);
        is_replaying.store(true, Ordering::Relaxed);
        simulation.run_for(5.0);
        is_replaying.store(false, Ordering::Relaxed);
        let node = get_other_witness(&simulation, host);
        assert_settles(&scenario, &mut simulation, node, seed);
    }
}
