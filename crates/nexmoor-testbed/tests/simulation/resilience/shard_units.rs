//! Jacobi with a unit for each shard, and the rounds that are decided while an iteration runs.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::manifest::Setting;
use nexmoor_core::stage::{IterationPlan, Payload, Placement, Query};
use nexmoor_core::wire::{Envelope, Item, Message, OutcomePiece, RequestBody, Signed, UnitTask};
use nexmoor_core::{Answer, NodeId, Reason, Round};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{GROUNDWATER, SHARE, generate_with, get_answer, has_binding_answers};
use crate::schedules::injector::Injector;
use crate::schedules::{
    SETTLE_S, clear_edits, drop_items, edit_messages, inject_fault, observe_items, observe_messages,
};

const WINDOW_S: f64 = 5.0;

fn create_scenario(node_count: usize, unit: &str) -> Scenario {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 1,
        cycle_duration_s: 120.0,
        input_window_s: WINDOW_S,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    };
    let overrides = [("groundwater.method", "jacobi"), ("groundwater.unit", unit), ("shard_size", "25")];
    let overlap = [("groundwater.overlap", "2")];
    generate_with(options, &[&overrides[..], &overlap[..usize::from(unit == "shard")]].concat())
}

fn get_binding_answer(simulation: &Simulation, node: NodeId, stage_index: usize) -> Option<&Answer> {
    simulation.get_agent(node)?.get_binding_answers().get(stage_index)
}

/// Returns a host of a shard's unit that is in no other committee.
fn find_host(simulation: &Simulation) -> NodeId {
    let configuration = simulation.get_mesh().get_first_configuration();
    let mut hosts = configuration.collecting_sites.values().map(|site| site.members[0]);
    let is_leader = |host: &NodeId| {
        configuration.regions[0].contains(*host) || configuration.list_proposers()[0] == *host
    };
    hosts.find(|host| !is_leader(host)).unwrap()
}

/// Asserts that every device but `faulty` settles the binding round in time, and that no answer is wrong. Returns the method.
#[track_caller]
fn assert_settled(scenario: &Scenario, simulation: &mut Simulation, faulty: Option<NodeId>) -> String {
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| Some(*node) != faulty));
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
    let method = get_binding_answer(simulation, nodes[0], GROUNDWATER).unwrap().method.unwrap().to_owned();
    simulation.run_to_end();
    let options = CheckOptions { is_safety_only: true, requires_inputs: false, ..CheckOptions::default() };
    let report = check_history(scenario, simulation.get_history(), &options).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    method
}

/// Runs until the host of [`find_host`] has used a value of another shard.
fn start_iteration(scenario: &Scenario) -> (Simulation, NodeId) {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    let host = find_host(&simulation);
    simulation.run_until(WINDOW_S);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.get_statistics(host).checked_sample_count > 0));
    (simulation, host)
}

#[test]
fn the_collecting_leaders_iterate_and_the_trace_shows_their_residuals_fall() {
    let scenario = create_scenario(100, "shard");
    let options = SimulationOptions { traces_iterations: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(WINDOW_S);
    assert_eq!(assert_settled(&scenario, &mut simulation, None), "block_jacobi");
    let (iterates, mesh) = (simulation.take_iterates(), simulation.get_mesh());
    assert!(mesh.get_shards().len() >= 4);
    for (shard, site) in &mesh.get_first_configuration().collecting_sites {
        let own = Vec::from_iter(iterates.iter().filter(|iterate| iterate.sample.unit == shard.0));
        assert!(
            own.iter()
                .zip(1..)
                .all(|(iterate, count)| (iterate.node, iterate.sample.count) == (site.members[0], count))
        );
        let residuals = Vec::from_iter(own.iter().filter_map(|iterate| iterate.sample.residual));
        assert!(
            residuals.iter().any(|residual| *residual > 1e-2) && residuals[residuals.len() - 1] < 1e-4,
            "{residuals:?}"
        );
    }
}

#[test]
fn the_shards_solve_each_step_of_a_transient_aquifer() {
    let mut scenario = create_scenario(100, "shard");
    let settings = &mut scenario.deployment.workflow.stages[GROUNDWATER].settings;
    settings.extend(
        [("storage", 100.0), ("initial", 50.0)].map(|(key, value)| (key.into(), Setting::Number(value))),
    );
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    for cycle in [0.0, 1.0] {
        simulation.run_until(cycle * scenario.get_cycle_duration_s() + WINDOW_S + SETTLE_S);
        let answer = get_binding_answer(&simulation, NodeId(0), GROUNDWATER).unwrap();
        assert_eq!((answer.reason, answer.method), (None, Some("block_jacobi")), "cycle {cycle}");
    }
}

#[test]
fn only_signatures_follow_a_predicted_outcome() {
    let scenario = create_scenario(200, "shard");
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    // For each piece of an outcome with an iterated result: whether it has an update of the outcome, and the signatures.
    let kinds = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = kinds.clone();
    observe_items(&mut simulation, move |item| {
        if let Item::OutcomePiece(OutcomePiece { update, signatures, .. }) = item {
            let count = (update.as_ref().map(|update| update.phase_result_count))
                .or(signatures.as_ref().map(|(progress, _)| progress.phase_result_count));
            if count == Some(1) {
                shared.lock().unwrap().insert((update.is_some(), signatures.is_some()));
            }
        }
    });
    assert_eq!(assert_settled(&scenario, &mut simulation, None), "block_jacobi");
    assert!(kinds.lock().unwrap().is_superset(&[(true, false), (false, true)].into()), "{kinds:?}");
}

/// Returns how often a device asks a neighbor for an outcome in the first cycle of `scenario`.
fn count_outcome_requests(scenario: &Scenario, seed: u64) -> usize {
    let mut simulation = Simulation::new(scenario, seed).unwrap();
    simulation.run_until(WINDOW_S);
    let request_count = Arc::new(AtomicUsize::new(0));
    let (shared, nodes) = (request_count.clone(), simulation.get_mesh().get_nodes());
    observe_messages(&mut simulation, nodes, move |message| {
        shared.fetch_add(usize::from(*message == Message::OutcomeRequest), Ordering::Relaxed);
    });
    assert_eq!(assert_settled(scenario, &mut simulation, None), "block_jacobi");
    request_count.load(Ordering::Relaxed)
}

/// A device that announced its second outcome at once made its neighbors fetch theirs, which were on their way. The links
/// lose no frame, since a device is right to fetch an outcome that losses have delayed.
#[test]
fn no_device_fetches_the_outcome_of_an_iteration_from_a_neighbor() {
    let mut scenario = create_scenario(200, "shard");
    scenario.deployment.links.iter_mut().for_each(|link| link.loss = 0.0);
    assert_eq!(count_outcome_requests(&scenario, 1), 0);
}

/// In 4 of 10 seeds, losses delay an outcome until up to five devices ask a neighbor for it.
#[test]
#[should_panic(expected = "a few devices fetch")]
fn known_issue_no_device_fetches_the_outcome_of_an_iteration_at_the_usual_loss() {
    let scenario = create_scenario(200, "shard");
    let request_counts = Vec::from_iter((1..=6).map(|seed| count_outcome_requests(&scenario, seed)));
    assert!(request_counts.iter().all(|count| *count <= 5), "too many requests: {request_counts:?}");
    assert_eq!(request_counts, [0; 6], "a few devices fetch");
}

#[test]
fn the_round_settles_if_a_host_dies_or_restarts() {
    let scenario = create_scenario(100, "shard");
    for (kind, duration_s) in [(FaultKind::Crash, Fault::NEVER_S), (FaultKind::WipeDisk, 0.1)] {
        let (mut simulation, host) = start_iteration(&scenario);
        inject_fault(&mut simulation, kind, &[host], duration_s);
        assert_settled(&scenario, &mut simulation, Some(host));
    }
}

#[test]
fn a_host_that_alters_its_values_changes_no_answer() {
    let mut scenario = create_scenario(100, "shard");
    scenario.deployment.workflow.policy.weak_nodes = nexmoor_core::manifest::WeakNodePolicy::SettleIfVerified;
    let host = find_host(&Simulation::new(&scenario, 1).unwrap());
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::OscillatingHost { relative_amplitude: 0.01 });
    let scenario = scenario.add_fault(firmware, [host.0], 0.0, Fault::NEVER_S);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    assert_settled(&scenario, &mut simulation, Some(host));
}

/// No iteration is concluded until a later round has been decided.
#[test]
fn an_iteration_holds_back_neither_the_allocation_nor_a_later_round() {
    for (node_count, unit, method) in [(100, "shard", "block_jacobi"), (24, "device", "jacobi")] {
        let scenario = create_scenario(node_count, unit);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let [is_released, is_requested] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
        let fetch_count = Arc::new(AtomicUsize::new(0));
        let shared = (is_released.clone(), is_requested.clone(), fetch_count.clone());
        let iterated_phases = Mutex::new(BTreeSet::new());
        drop_items(&mut simulation, move |item| match item {
            Item::Commit(signed) => {
                iterated_phases.lock().unwrap().insert(signed.content.phase);
                false
            }
            Item::Request(signed) => {
                let is_iterated = |phase| iterated_phases.lock().unwrap().contains(phase);
                let is_conclusion =
                    matches!(&signed.content.body, RequestBody::Conclude { phase, .. } if is_iterated(phase));
                shared.1.fetch_or(is_conclusion, Ordering::Relaxed);
                is_conclusion && !shared.0.load(Ordering::Relaxed)
            }
            Item::FetchOutcome { .. } => {
                shared.2.fetch_add(1, Ordering::Relaxed);
                false
            }
            _ => false,
        });
        let client = NodeId(3);
        let has_allocation = |mesh: &Simulation| {
            get_binding_answer(mesh, client, SHARE).is_some_and(|answer| answer.reason.is_none())
        };
        assert!(simulation.wait_until(WINDOW_S + 10.0, has_allocation), "unit {unit}");
        let binding_round = get_answer(&simulation, client.0, SHARE).round;
        simulation.submit_input(client, &[0.25, 1.0, 0.0, 2.0]).unwrap();
        simulation.update_agent(client, |agent, now| agent.request_round(now));
        let has_later_allocation = |mesh: &Simulation| {
            let answer = get_answer(mesh, client.0, SHARE);
            answer.round > binding_round && answer.reason.is_none()
        };
        assert!(simulation.wait_until(15.0, has_later_allocation), "unit {unit}");
        assert_eq!(
            get_binding_answer(&simulation, client, GROUNDWATER).unwrap().reason,
            Some(Reason::InProgress)
        );
        assert!(simulation.wait_until(SETTLE_S, |_| is_requested.load(Ordering::Relaxed)), "unit {unit}");
        is_released.store(true, Ordering::Relaxed);
        assert_eq!(assert_settled(&scenario, &mut simulation, None), method);
        assert!(simulation.is_mesh_settled(), "unit {unit}");
        assert!(
            fetch_count.load(Ordering::Relaxed) < node_count,
            "unit {unit}: {fetch_count:?} frames with a fetch"
        );
    }
}

/// The storing leader applies `edit` to each task that it sends, and signs the result.
fn start_with_false_tasks(scenario: &Scenario, edit: fn(&mut UnitTask)) -> (Simulation, NodeId) {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    let mesh = simulation.get_mesh().clone();
    let leader = mesh.get_first_configuration().regions[0].0[0].members[0];
    let key = simulation.get_plan().device_keys[leader.to_index()].to_signing_key();
    edit_messages(&mut simulation, [leader], move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message {
            let mut request = signed.content.clone();
            if let RequestBody::HostUnit(task) = &mut request.body {
                edit(Arc::make_mut(task));
                *signed = Arc::new(Signed::sign(&mesh, &key, request));
            }
        }
        true
    });
    (simulation, leader)
}

fn assert_false_tasks_change_no_answer(edit: fn(&mut UnitTask)) {
    let scenario = create_scenario(100, "shard");
    let (mut simulation, leader) = start_with_false_tasks(&scenario, edit);
    assert_settled(&scenario, &mut simulation, Some(leader));
}

#[test]
fn a_task_with_a_false_operand_changes_no_answer() {
    assert_false_tasks_change_no_answer(|task| {
        let index = task.operand.bytes.len() / 2;
        task.operand.bytes[index] ^= 0x55;
    });
}

#[test]
fn a_task_with_a_malformed_operand_changes_no_answer() {
    assert_false_tasks_change_no_answer(|task| task.operand = Payload::default());
}

#[test]
fn a_task_of_a_future_round_changes_no_answer() {
    assert_false_tasks_change_no_answer(|task| task.round.0 += 10);
}

#[test]
fn a_task_of_a_future_round_stops_no_later_iteration() {
    let scenario = create_scenario(100, "shard");
    let (mut simulation, _) = start_with_false_tasks(&scenario, |task| task.round.0 += 10);
    let client = find_host(&simulation);
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    clear_edits(&mut simulation);
    let round = get_answer(&simulation, client.0, GROUNDWATER).round;
    simulation.submit_input(client, &[0.25, 1.0, 0.0, 2.0]).unwrap();
    let has_settled = simulation.wait_until(2.0 * SETTLE_S, |mesh| {
        mesh.is_settled(client) && get_answer(mesh, client.0, GROUNDWATER).round > round
    });
    assert!(has_settled);
    assert_eq!(get_answer(&simulation, client.0, GROUNDWATER).method, Some("block_jacobi"));
}

/// See `journal/bugs/solvers/false_task_stops_other_units.md`.
#[test]
fn a_task_for_a_stage_without_shard_units_is_ignored() {
    let scenario = create_scenario(12, "device");
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S - 1.0);
    let mesh = simulation.get_mesh().clone();
    let corrupt_node = mesh.get_first_configuration().regions[0].0[0].members[4];
    let plan = IterationPlan { placement: Placement::Shard, timeout_hops: 100, moves: Vec::new() };
    let task = UnitTask {
        round: Round(10),
        binding_cycle: Some(u64::MAX),
        stage_index: GROUNDWATER as u16,
        shard: mesh.get_shards()[0],
        query: Query { data: Payload::default(), iteration: Some(plan) },
        other_hosts: Vec::new(),
        operand: Payload::default(),
    };
    let neighbors = Vec::from_iter(mesh.get_neighbors(corrupt_node).iter().map(|neighbor| neighbor.node));
    let injector = Injector::new(corrupt_node);
    injector.restore_filter(&mut simulation);
    injector.send_request(&mut simulation, &neighbors, RequestBody::HostUnit(Arc::new(task)));
    assert_eq!(assert_settled(&scenario, &mut simulation, Some(corrupt_node)), "jacobi");
}

/// Returns a mesh of two regions with several shards each, whose zones are the units.
fn create_zone_scenario() -> Scenario {
    let mut scenario = create_scenario(200, "auto");
    scenario.deployment.workflow.policy.region_size = 120;
    let settings = &mut scenario.deployment.workflow.stages[GROUNDWATER].settings;
    settings.insert("method".into(), Setting::Text("block_jacobi".into()));
    scenario
}

fn list_site_members(simulation: &Simulation, site_index: usize) -> Vec<NodeId> {
    simulation.get_mesh().get_first_configuration().regions[0].0[site_index].members.clone()
}

#[test]
fn the_computing_sites_host_the_zones_and_the_first_sites_fetch_no_value() {
    let scenario = create_zone_scenario();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    let (hosts, has_fetched) = (Arc::new(Mutex::new(BTreeSet::new())), Arc::new(AtomicBool::new(false)));
    let shared = (hosts.clone(), has_fetched.clone());
    observe_items(&mut simulation, move |item| match item {
        Item::Iterate(signed) => _ = shared.0.lock().unwrap().insert(signed.content.publisher),
        Item::Details(..) => shared.1.store(true, Ordering::Relaxed),
        _ => {}
    });
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    assert!(!has_fetched.load(Ordering::Relaxed));
    let regions = &simulation.get_mesh().get_first_configuration().regions;
    assert_eq!(*hosts.lock().unwrap(), regions.iter().map(|sites| sites.0[1].members[0]).collect());
    assert_eq!(assert_settled(&scenario, &mut simulation, None), "block_jacobi");
}

#[test]
fn a_first_site_that_gets_no_commits_fetches_the_checked_values() {
    let scenario = create_zone_scenario();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    let (host, has_requested_votes) = (list_site_members(&simulation, 1)[0], AtomicBool::new(false));
    // The signers get the commits before the request for their votes, and the first site after it.
    edit_messages(&mut simulation, [host], move |message| {
        let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message else { return true };
        match signed.content.body {
            _ if signed.content.author != host => true,
            RequestBody::Commits(_) => !has_requested_votes.load(Ordering::Relaxed),
            RequestBody::Reduce { ref commits, .. } => {
                has_requested_votes.fetch_or(!commits.is_empty(), Ordering::Relaxed);
                true
            }
            _ => true,
        }
    });
    assert_eq!(assert_settled(&scenario, &mut simulation, None), "block_jacobi");
}

/// If another site certifies the summary, the host has to fetch the table.
#[test]
fn a_zone_is_iterated_although_the_offer_to_its_host_is_lost() {
    let scenario = create_zone_scenario();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(WINDOW_S);
    let leader = list_site_members(&simulation, 0)[0];
    edit_messages(&mut simulation, [leader], move |message| {
        let Message::Routed(envelope) = message else { return true };
        let is_offer = matches!(&envelope.item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Offer { .. }));
        envelope.is_repetition || !(is_offer || matches!(envelope.item, Item::Batch(..)))
    });
    assert_eq!(assert_settled(&scenario, &mut simulation, None), "block_jacobi");
}

#[test]
fn the_round_settles_if_the_host_of_a_zone_dies_or_restarts() {
    let scenario = create_zone_scenario();
    for (kind, duration_s) in [(FaultKind::Crash, Fault::NEVER_S), (FaultKind::WipeDisk, 0.1)] {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let host = list_site_members(&simulation, 1)[0];
        simulation.run_until(WINDOW_S);
        assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.get_statistics(host).checked_sample_count > 0));
        inject_fault(&mut simulation, kind, &[host], duration_s);
        assert_settled(&scenario, &mut simulation, Some(host));
    }
}
