//! Hosts of Jacobi units that fail or fall behind while they iterate.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{GROUNDWATER, generate_with, get_answer};
use crate::schedules::{SETTLE_S, clear_edits, edit_messages, inject_fault};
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

/// Withholds the outcomes for `host`, and sends those from before `is_dropping` was set once `is_released` is.
#[derive(Clone)]
struct OutcomeDelay {
    host: NodeId,
    held: Vec<Message>,
    is_dropping: Arc<AtomicBool>,
    is_released: Arc<AtomicBool>,
}

impl OutboundFilter for OutcomeDelay {
    fn filter_message(&mut self, _: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        match message {
            _ if neighbor != self.host => vec![message],
            Message::Routed(Envelope { item: Item::Outcome(_), .. }) => {
                self.held.extend((!self.is_dropping.load(Ordering::Relaxed)).then_some(message));
                Vec::new()
            }
            _ if self.is_released.load(Ordering::Relaxed) => self.held.drain(..).chain([message]).collect(),
            _ => vec![message],
        }
    }
}

/// A site member iterates on its own computation, which may be a round ahead of its outcome.
#[test]
fn a_late_outcome_does_not_restart_the_unit_of_an_earlier_round() {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 1,
        cycle_duration_s: 300.0,
        input_window_s: 1.0,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 9, 1)
    };
    let scenario =
        generate_with(options, &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(60.0);
    let mesh = simulation.get_mesh().clone();
    let members = mesh.get_first_configuration().regions[0].list_members();
    let (leader, host) = (members[0], members[1]);
    let (held, is_dropping, is_released) = Default::default();
    let delay = OutcomeDelay { host, held, is_dropping, is_released };
    for node in mesh.get_nodes() {
        simulation.update_agent(node, |agent, _| agent.set_outbound_filter(Box::new(delay.clone())));
    }
    let rounds = Arc::new(Mutex::new(Vec::new()));
    let shared = rounds.clone();
    crate::schedules::observe_messages(&mut simulation, [host], move |message| {
        if let Message::Iterate(iterate) = message {
            let mut rounds = shared.lock().unwrap();
            rounds.push(iterate.round);
            rounds.dedup();
        }
    });
    for (round_count, flag) in [(1, &delay.is_dropping), (2, &delay.is_released)] {
        simulation.submit_input(leader, &[0.1 * round_count as f64, 1.0, 0.0, round_count as f64]).unwrap();
        assert!(simulation.wait_until(2.0 * SETTLE_S, |_| rounds.lock().unwrap().len() == round_count));
        simulation.run_for(0.5);
        flag.store(true, Ordering::Relaxed);
    }
    let is_delivered = simulation
        .wait_until(SETTLE_S, |mesh| get_answer(mesh, host.0, 0).round == rounds.lock().unwrap()[0]);
    assert!(is_delivered);
    simulation.run_for(5.0);
    assert!(rounds.lock().unwrap().is_sorted(), "the host published the rounds {rounds:?}");
}

/// The publisher routes its later values around the failed link. After its restart, the host runs its unit again until
/// it has the last phase result. The simulator fails the run if it then uses an older value.
#[test]
fn a_restarted_host_uses_no_value_that_waited_on_a_failed_link() {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 1,
        cycle_duration_s: 300.0,
        input_window_s: 1.0,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 9, 1)
    };
    let scenario =
        generate_with(options, &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")]);
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let host = mesh.get_first_configuration().regions[0].list_members()[1];
    for publisher in mesh.get_neighbors(host).iter().map(|neighbor| neighbor.node) {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        assert!(simulation.wait_until(SETTLE_S, |mesh| count_samples(mesh, host) > 0));
        inject_fault(&mut simulation, FaultKind::OneWayLink, &[publisher, host], 2.0 * SETTLE_S + 0.5);
        simulation.run_for(2.0 * SETTLE_S);
        assert!(simulation.is_mesh_settled());
        inject_fault(&mut simulation, FaultKind::Crash, &[host], 1.0);
        simulation.run_for(1.1);
        assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    }
}

/// For 2 s, the neighbors of one host drop the values that they should relay.
#[test]
#[should_panic(expected = "the dropped values delay the heads")]
fn known_issue_values_that_a_relay_drops_are_repeated_late() {
    let [plain_s, faulty_s] = [false, true].map(|is_dropped| {
        let Run { mut simulation, host, observer, .. } = Run::start(1);
        if is_dropped {
            let mesh = simulation.get_mesh().clone();
            let relays = mesh.get_neighbors(host).iter().map(|neighbor| neighbor.node);
            edit_messages(&mut simulation, relays, |message| {
                !matches!(message, Message::Routed(Envelope { item: Item::Iterate(_), trail, .. }) if !trail.is_empty())
            });
            simulation.run_for(2.0);
            clear_edits(&mut simulation);
        }
        assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.get_settled_value(observer, GROUNDWATER).is_some()));
        simulation.get_time_s()
    });
    assert!(faulty_s <= plain_s + 4.0, "the dropped values delay the heads by {:.1} s", faulty_s - plain_s);
}
