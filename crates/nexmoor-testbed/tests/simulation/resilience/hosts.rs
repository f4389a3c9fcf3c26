//! Hosts of block Jacobi's units that fail while they iterate.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{GROUNDWATER, generate_with, get_answer};
use crate::schedules::{SETTLE_S, edit_messages, inject_fault};
use crate::support::get_seeds;

struct Run {
    scenario: Scenario,
    simulation: Simulation,
    seed: u64,
    /// A host that has used a value of another, and a member of the root.
    host: NodeId,
    observer: NodeId,
}

impl Run {
    /// Runs until the iteration is under way.
    fn start(seed: u64) -> Self {
        let options = GenerateOptions {
            cycle_count: 1,
            cycle_duration_s: 50.0,
            input_window_s: 5.0,
            corrupt_fraction: Some(0.0),
            ..GenerateOptions::new(Kind::Valley, 200, seed)
        };
        let overrides =
            [("groundwater.method", "block_jacobi"), ("groundwater.overlap", "3"), ("region_size", "80")];
        let mut scenario = generate_with(options, &overrides);
        let configuration =
            Simulation::new(&scenario, seed).unwrap().get_mesh().get_first_configuration().clone();
        let (host, observer) =
            (configuration.regions[0].list_members()[0], configuration.list_proposers()[0]);
        assert_ne!(host, observer);
        // A client submits its unacknowledged input again after a restart, which needs a round after the binding one.
        scenario.readings.retain(|reading| reading.node != host);
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        let has_samples = simulation.wait_until(SETTLE_S, |mesh| count_samples(mesh, host) > 0);
        assert!(has_samples && simulation.get_settled_value(host, GROUNDWATER).is_none(), "seed {seed}");
        Self { scenario, simulation, seed, host, observer }
    }

    /// Asserts that `node` settles the binding round in time, and that the run has no wrong answer and no outdated value.
    #[track_caller]
    fn assert_settled(&mut self, node: NodeId) {
        let Self { scenario, simulation, seed, .. } = self;
        let is_settled =
            simulation.wait_until(SETTLE_S, |mesh| mesh.get_settled_value(node, GROUNDWATER).is_some());
        let answer = get_answer(simulation, node.0, GROUNDWATER);
        assert!(is_settled && answer.binding_cycle.is_some(), "seed {seed}: {answer:?}");
        simulation.run_to_end();
        let options = CheckOptions { requires_inputs: false, ..CheckOptions::default() };
        let report = check_history(scenario, simulation.get_history(), &options).unwrap();
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}

fn count_samples(simulation: &Simulation, host: NodeId) -> u64 {
    simulation.get_statistics(host).checked_sample_count
}

#[test]
fn the_unit_of_a_dead_host_moves_within_the_round() {
    for mut run in get_seeds(1..4).map(Run::start) {
        inject_fault(&mut run.simulation, FaultKind::Crash, &[run.host], Fault::NEVER_S);
        run.assert_settled(run.observer);
    }
}

#[test]
fn a_restarted_host_fetches_its_inputs_and_resumes() {
    for mut run in get_seeds(1..4).map(Run::start) {
        inject_fault(&mut run.simulation, FaultKind::WipeDisk, &[run.host], 0.1);
        run.simulation.run_for(0.05);
        let sample_count = count_samples(&run.simulation, run.host);
        run.assert_settled(run.host);
        assert!(count_samples(&run.simulation, run.host) > sample_count, "seed {}", run.seed);
    }
}

/// The simulator fails the run if a host uses a value that is older than one it has used in any boot.
#[test]
fn a_restarted_host_uses_no_replayed_value() {
    for mut run in get_seeds(1..4).map(Run::start) {
        let (mesh, host) = (run.simulation.get_mesh().clone(), run.host);
        let state = Arc::new((AtomicBool::new(false), AtomicUsize::new(0)));
        let (shared, first_values) = (state.clone(), Mutex::new(BTreeMap::new()));
        edit_messages(
            &mut run.simulation,
            mesh.get_neighbors(host).iter().map(|neighbor| neighbor.node),
            move |message| {
                if let Message::Routed(Envelope { item: Item::Iterate(value), .. }) = message
                    && value.content.publisher != host
                {
                    let first = first_values
                        .lock()
                        .unwrap()
                        .entry(value.content.units)
                        .or_insert(value.clone())
                        .clone();
                    if shared.0.load(Ordering::Relaxed) {
                        shared.1.fetch_add(1, Ordering::Relaxed);
                        *value = first;
                    }
                }
                true
            },
        );
        let sample_count = count_samples(&run.simulation, host);
        assert!(run.simulation.wait_until(SETTLE_S, |mesh| count_samples(mesh, host) >= sample_count + 3));
        inject_fault(&mut run.simulation, FaultKind::WipeDisk, &[host], 0.1);
        state.0.store(true, Ordering::Relaxed);
        run.simulation.run_for(5.0);
        state.0.store(false, Ordering::Relaxed);
        assert!(state.1.load(Ordering::Relaxed) > 0, "seed {}: no value was replayed", run.seed);
        run.assert_settled(run.observer);
    }
}
