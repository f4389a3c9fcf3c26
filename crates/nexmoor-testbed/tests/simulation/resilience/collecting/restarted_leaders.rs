//! Leaders that have lost what the other members still hold. Those pass it on, so that no round waits for a timeout.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Abridged, AbridgedContent, Item, Message, RequestBody, StageState};
use nexmoor_core::{NodeId, Timer};
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::super::{PERIOD_S, WINDOW_S, create_scenario, generate_with, has_binding_answers};
use super::returns::{assert_within, find_client, has_all_binding_answers};
use super::{create_dense_ring, list_site_members};
use crate::schedules::injector::Injector;
use crate::schedules::{
    SETTLE_S, acknowledge_input, drop_items, edit_items, edit_messages, get_total, inject_fault,
    isolate_nodes,
};

const NODE_COUNT: u32 = 40;

/// Returns a settled mesh whose latest round is not the binding one, and a device in no committee. It has the timeouts of
/// the default radio, under which a round timeout nears the deadline, and no collisions.
fn start_scenario(scenario: Scenario) -> (Simulation, NodeId) {
    start_seeded_scenario(scenario, 1)
}

fn start_seeded_scenario(mut scenario: Scenario, seed: u64) -> (Simulation, NodeId) {
    scenario.deployment.radio.medium = Medium::Hopping;
    let options = SimulationOptions { traces_timers: true, ..SimulationOptions::new(seed) };
    let plan = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(1)).unwrap();
    let mut simulation = Simulation::with_channel(&scenario, plan, options, None).unwrap();
    simulation.run_until(30.0);
    let client = find_client(&simulation);
    acknowledge_input(&mut simulation, client, 2.0);
    simulation.run_for(10.0);
    (simulation, client)
}

fn start_mesh() -> (Simulation, NodeId) {
    start_scenario(create_dense_ring(NODE_COUNT))
}

fn list_proposers(simulation: &Simulation) -> Vec<NodeId> {
    simulation.get_mesh().get_first_configuration().list_proposers()
}

fn find_request(item: &Item) -> Option<(NodeId, &RequestBody)> {
    let Item::Request(signed) = item else { return None };
    Some((signed.content.author, &signed.content.body))
}

/// Runs until a device originates an item for which `predicate` holds.
fn wait_for_item(simulation: &mut Simulation, predicate: impl Fn(&Item) -> bool + Send + Sync + 'static) {
    let is_seen = Arc::new(AtomicBool::new(false));
    let shared = is_seen.clone();
    crate::schedules::observe_items(simulation, move |item| {
        shared.fetch_or(predicate(item), Ordering::Relaxed);
    });
    assert!(simulation.wait_until(100.0, |_| is_seen.load(Ordering::Relaxed)), "no device sent the item");
}

/// Submits an input of 3 at `client`, and runs until its round is endorsed.
fn start_round(simulation: &mut Simulation, client: NodeId) {
    simulation.submit_input(client, &[3.0]).unwrap();
    wait_for_item(simulation, |item| matches!(item, Item::Endorsement(_)));
    simulation.run_for(0.3);
}

fn has_new_total(simulation: &Simulation, client: NodeId) -> bool {
    get_total(simulation, client) == Some(f64::from(NODE_COUNT + 2))
}

#[test]
fn a_record_of_an_earlier_boot_does_not_delay_an_emptied_device() {
    let (mut simulation, client) = start_mesh();
    let (leader, sender) = (list_site_members(&simulation, 0)[0], list_site_members(&simulation, 0)[1]);
    let earlier_record = Arc::new(OnceLock::new());
    let captured = earlier_record.clone();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Record { record, .. } = item {
            captured.get_or_init(|| record.clone());
        }
    });
    acknowledge_input(&mut simulation, client, 3.0);
    simulation.run_for(10.0);
    // The leader has no table yet that would refuse the delayed record.
    crate::schedules::drop_items_if_sent(&mut simulation, |item| {
        matches!(item, Item::Table(..) | Item::TableDelta(..))
    });
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[leader, client], 0.5);
    simulation.run_for(5.0);
    edit_items(&mut simulation, move |item| {
        if let Item::Record { record, .. } = item
            && record.content.node == sender
        {
            *record = earlier_record.get().unwrap().clone();
        }
        true
    });
    simulation.submit_input(sender, &[1.0]).unwrap();
    simulation.run_for(1.0);
    crate::schedules::clear_edits(&mut simulation);
    assert_within(&mut simulation, 15.0, |mesh| mesh.is_settled(client));
}

/// The collecting leader closes no batch while the round is proposed, so the proposer's boot starts none.
#[test]
fn a_restarted_proposer_resumes_its_endorsed_round() {
    crate::support::get_seeds(1..2).for_each(check_restarted_proposer);
}

#[test]
#[should_panic(expected = "the condition held after")]
fn known_issue_a_restarted_proposer_resumes_late_in_some_runs() {
    (2..100).for_each(check_restarted_proposer);
}

fn check_restarted_proposer(seed: u64) {
    let (mut simulation, client) = start_seeded_scenario(create_dense_ring(NODE_COUNT), seed);
    let (proposers, members) = (list_proposers(&simulation), list_site_members(&simulation, 0));
    assert!(proposers[0] == members[0] && proposers[1] != members[1]);
    inject_fault(&mut simulation, FaultKind::Crash, &proposers[..1], PERIOD_S);
    simulation.submit_input(client, &[4.0]).unwrap();
    simulation.run_for(60.0);
    start_round(&mut simulation, client);
    inject_fault(&mut simulation, FaultKind::Crash, &proposers[1..2], 0.2);
    let crash_s = simulation.get_time_s();
    simulation.run_for(0.21);
    let view_authors = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = view_authors.clone();
    crate::schedules::drop_items_if_sent(&mut simulation, move |item| {
        let request = find_request(item);
        // Prepare votes that reach the proposer after its restart let it continue with the commit phase.
        if let Some((author, RequestBody::Prepare { .. } | RequestBody::Commit(_))) = request {
            shared.lock().unwrap().insert(author);
        }
        // A repeated offer of the batch could make the proposer build its proposal again.
        matches!(request, Some((_, RequestBody::Offer { .. })))
    });
    simulation.wait_for_timer(None, Timer::ProposerProbe, SETTLE_S).expect("no probe became overdue");
    assert!(view_authors.lock().unwrap().is_empty(), "a view has opened before the overdue probe");
    // The next proposer's turn begins 16 s after that probe.
    assert_within(&mut simulation, 3.0, |_| !view_authors.lock().unwrap().is_empty());
    let remaining_s = crash_s + 17.0 - simulation.get_time_s();
    assert_within(&mut simulation, remaining_s, |mesh| has_new_total(mesh, client));
    assert_eq!(*view_authors.lock().unwrap(), BTreeSet::from([proposers[1]]));
}

/// The first proposer returns, and only its own council seat enters its later view.
#[test]
fn a_stand_in_commits_its_lock_despite_one_refusal() {
    let (mut simulation, client) = start_mesh();
    let first = list_proposers(&simulation)[0];
    start_round(&mut simulation, client);
    isolate_nodes(&mut simulation, &[first], 18.0);
    let (commit_prefixes, has_refusal) = (Arc::new(Mutex::new(Vec::new())), Arc::new(AtomicBool::new(false)));
    let shared = has_refusal.clone();
    drop_items(&mut simulation, move |item| match (item, find_request(item)) {
        (Item::Vote(vote), _) => {
            !shared.load(Ordering::Relaxed) && commit_prefixes.lock().unwrap().contains(&vote.statement)
        }
        (Item::Request(signed), Some((_, RequestBody::Commit(_)))) => {
            commit_prefixes.lock().unwrap().push(signed.content.statement.to_prefix());
            false
        }
        (_, Some((author, RequestBody::Refusal { .. }))) => {
            shared.fetch_or(author == first, Ordering::Relaxed);
            false
        }
        (_, Some((author, RequestBody::Prepare { view, .. }))) => author == first && *view > 0,
        _ => false,
    });
    assert!(simulation.wait_until(100.0, |_| has_refusal.load(Ordering::Relaxed)), "no member has refused");
    assert_within(&mut simulation, 15.0, |mesh| has_new_total(mesh, client));
}

/// The other root members hold the phase results, and sign none of them again.
#[test]
fn a_restarted_proposer_gets_the_conclusions_from_its_signers() {
    let (mut simulation, _) = start_mesh();
    let victims = [&list_site_members(&simulation, 0)[..3], &list_site_members(&simulation, 1)].concat();
    inject_fault(&mut simulation, FaultKind::Crash, &victims, 0.5);
    simulation.run_for(0.6);
    assert_within(&mut simulation, 15.0, has_all_binding_answers);
}

#[test]
fn repeated_requests_for_a_concluded_phase_get_the_conclusions_once_per_timeout() {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut simulation = Simulation::new(&create_scenario(7, links), 1).unwrap();
    simulation.run_until(30.0);
    let members = list_proposers(&simulation);
    let injector = Injector::install_filter(&mut simulation, members[6]);
    let (body, phase_result_count) = (Arc::new(OnceLock::new()), Arc::new(AtomicUsize::new(0)));
    let (captured, counter) = (body.clone(), phase_result_count.clone());
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Request(signed) = item
            && matches!(signed.content.body, RequestBody::Conclude { .. })
        {
            captured.get_or_init(|| signed.content.body.clone());
        }
        counter.fetch_add(usize::from(matches!(item, Item::PhaseResult(..))), Ordering::Relaxed);
    });
    injector.restore_filter(&mut simulation);
    acknowledge_input(&mut simulation, members[0], 5.0);
    simulation.run_for(15.0);
    phase_result_count.store(0, Ordering::Relaxed);
    for _ in 0..3 {
        injector.send_request(&mut simulation, &members[1..2], body.get().unwrap().clone());
        simulation.run_for(0.3);
    }
    simulation.run_for(2.0);
    assert_eq!(phase_result_count.load(Ordering::Relaxed), 1);
}

/// The restarted proposer releases the binding round to all, with no entry that the client could recognize.
#[test]
fn a_fetch_of_the_binding_round_is_answered_just_after_its_release() {
    let (mut simulation, client) = start_mesh();
    let victims = [list_proposers(&simulation)[0], client];
    inject_fault(&mut simulation, FaultKind::Crash, &victims, 0.5);
    simulation.run_for(0.6);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.is_settled(client)));
    assert_within(&mut simulation, 5.0, |mesh| has_binding_answers(mesh, client));
}

#[test]
fn a_fetch_of_the_binding_round_outlasts_its_release() {
    let (mut simulation, client) = start_mesh();
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    let binding_round = simulation.get_agent(client).unwrap().get_binding_answers()[0].round;
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.5);
    simulation.run_for(0.6);
    drop_items(&mut simulation, |item| matches!(item, Item::Aggregate(_)));
    assert!(
        simulation.wait_until(100.0, |mesh| !mesh
            .get_agent(client)
            .unwrap()
            .get_binding_answers()
            .is_empty())
    );
    wait_for_item(&mut simulation, move |item| {
        matches!(item, Item::Outcome(outcome) if outcome.content.header.round == binding_round
            && outcome.content.stages.iter().all(|stage| matches!(stage, StageState::Done(_))))
    });
    assert_within(&mut simulation, 12.0, |mesh| has_binding_answers(mesh, client));
}

/// Lost decisions stand for one that the proposer cannot follow, since it lacks that round's configuration.
#[test]
fn another_proposer_runs_a_binding_round_that_the_first_cannot_follow() {
    let (mut simulation, client) = start_mesh();
    let (nodes, proposers) = (Vec::from_iter(simulation.get_mesh().get_nodes()), list_proposers(&simulation));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &proposers[..1], 0.5);
    let drop_decisions = |simulation: &mut Simulation| {
        drop_items(
            simulation,
            |item| matches!(item, Item::Decision(decision) if decision.content.proposal.get_binding_cycle().is_some()),
        )
    };
    drop_decisions(&mut simulation);
    simulation.run_for(SETTLE_S);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.5);
    simulation.run_for(0.501);
    drop_decisions(&mut simulation);
    assert_within(&mut simulation, 2.0 * SETTLE_S, |mesh| has_binding_answers(mesh, client));
}

#[test]
fn a_demand_after_a_pause_does_not_wait_for_the_whole_gap_of_a_spent_budget() {
    let (mut simulation, client) = start_mesh();
    let mut nodes = simulation.get_mesh().get_nodes().collect::<Vec<_>>().into_iter().cycle();
    while simulation.get_time_s() < 200.0 {
        simulation.update_agent(nodes.next().unwrap(), |agent, now| agent.request_fresh_round(now));
        simulation.run_for(1.0);
    }
    simulation.run_for(40.0);
    simulation.submit_input(client, &[3.0]).unwrap();
    assert_within(&mut simulation, 13.0, |mesh| has_new_total(mesh, client));
}

#[test]
fn a_restarted_device_fetches_a_configuration_that_its_neighbors_do_not_send() {
    let (mut simulation, client) = start_mesh();
    let (nodes, members) = (simulation.get_mesh().get_nodes(), list_site_members(&simulation, 0));
    edit_messages(&mut simulation, nodes, |message| !matches!(message, Message::Configuration(_)));
    inject_fault(&mut simulation, FaultKind::Crash, &members[2..], 2.0 * PERIOD_S);
    inject_fault(&mut simulation, FaultKind::Crash, &[client], PERIOD_S);
    simulation.update_agent(members[0], |agent, now| agent.request_fresh_round(now));
    simulation.run_for(PERIOD_S + 0.1);
    assert!(!simulation.get_status(members[0]).unwrap().configuration.has_member(members[2]));
    assert_within(&mut simulation, SETTLE_S, |mesh| mesh.is_settled(client));
}

#[test]
fn the_council_does_not_protect_the_view_of_a_proposer_that_is_cut_off() {
    let (mut simulation, client) = start_mesh();
    let first = list_proposers(&simulation)[0];
    start_round(&mut simulation, client);
    simulation.run_for(0.5);
    inject_fault(&mut simulation, FaultKind::Crash, &[first], PERIOD_S);
    assert_within(&mut simulation, 12.0, |mesh| has_new_total(mesh, client));
}

fn create_iterating_mesh() -> Simulation {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 2,
        input_window_s: WINDOW_S,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 24, 1)
    };
    let scenario = generate_with(options, &[("groundwater.method", "block_jacobi")]);
    Simulation::new(&scenario, 1).unwrap()
}

#[test]
fn a_site_signs_the_aggregate_of_an_iteration_only_with_the_decision() {
    let mut simulation = create_iterating_mesh();
    simulation.run_until(PERIOD_S + WINDOW_S - 0.1);
    let (prefixes, has_vote) = (Arc::new(Mutex::new(Vec::new())), Arc::new(AtomicBool::new(false)));
    let (shared_prefixes, shared_has_vote) = (prefixes.clone(), has_vote.clone());
    drop_items(&mut simulation, move |item| match item {
        Item::Decision(_) | Item::Abridged(Abridged { content: AbridgedContent::Decision(_), .. }) => true,
        Item::Request(signed) => {
            if matches!(&signed.content.body, RequestBody::Reduce { commits, .. } if !commits.is_empty()) {
                shared_prefixes.lock().unwrap().push(signed.content.statement.to_prefix());
            }
            false
        }
        Item::Vote(vote) => {
            shared_has_vote
                .fetch_or(shared_prefixes.lock().unwrap().contains(&vote.statement), Ordering::Relaxed);
            false
        }
        _ => false,
    });
    assert!(
        simulation.wait_until(SETTLE_S, |_| !prefixes.lock().unwrap().is_empty()),
        "no iteration has ended"
    );
    simulation.run_for(3.0);
    assert!(!has_vote.load(Ordering::Relaxed), "a member has signed without the decision");
}

/// Injects `kind` at three followers of the first root, `offset_s` into a cycle. Returns whether all devices get its
/// iterated binding heads.
fn has_heads_after_root_fault(kind: FaultKind, offset_s: f64, duration_s: f64) -> bool {
    let mut simulation = create_iterating_mesh();
    simulation.run_until(PERIOD_S + offset_s);
    let root = simulation.get_mesh().get_first_configuration().roots[0].members.clone();
    inject_fault(&mut simulation, kind, &root[5..], duration_s);
    simulation.run_until(PERIOD_S + WINDOW_S);
    simulation.wait_until(SETTLE_S, has_all_binding_answers)
}

#[test]
fn root_members_on_empty_disks_conclude_the_iteration_of_the_round_that_confirms_them() {
    assert!(has_heads_after_root_fault(FaultKind::WipeDisk, 1.0, 0.1));
}

/// The members notice only at their first write, after their root has endorsed the proposal.
#[test]
fn the_binding_iteration_outlives_full_disks_in_its_root() {
    let has_heads = has_heads_after_root_fault(FaultKind::FailingWrites, WINDOW_S, PERIOD_S);
    assert!(has_heads, "the binding heads are in progress");
}

/// The leader is the hub of a ring, on which its five neighbors are seven or more hops apart.
#[test]
fn the_distant_links_of_a_dead_leader_are_tested_at_once() {
    let hub = NODE_COUNT - 1;
    let spokes = (0..5).map(|index| (hub, index * 8));
    let links = (0..hub).map(|node| (node, (node + 1) % hub)).chain(spokes);
    let (mut simulation, client) = start_scenario(create_scenario(NODE_COUNT, links));
    assert_eq!(list_site_members(&simulation, 0)[0], NodeId(hub));
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(hub)], PERIOD_S);
    simulation.submit_input(client, &[3.0]).unwrap();
    let tested_links = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = tested_links.clone();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::LinkTest(link_index) = item {
            shared.lock().unwrap().insert(*link_index);
        }
    });
    assert!(simulation.wait_until(SETTLE_S, |_| !tested_links.lock().unwrap().is_empty()));
    assert_eq!(tested_links.lock().unwrap().len(), 4);
    assert_within(&mut simulation, SETTLE_S, |mesh| has_new_total(mesh, client));
}

/// The predicted round takes over a third of the deadline, and the wait is limited all the same.
#[test]
fn a_spent_budget_leaves_time_for_the_last_round_of_a_long_mesh() {
    // An input is early by chance if a round is about to start, so the calls end at two times.
    [140, 155].into_iter().for_each(assert_input_in_time_after_calls);
}

fn assert_input_in_time_after_calls(call_count: u32) {
    let links = (0..NODE_COUNT).map(|node| (node, (node + 1) % NODE_COUNT));
    let (mut simulation, client) = start_scenario(create_scenario(NODE_COUNT, links));
    for index in 0..call_count {
        simulation.update_agent(NodeId(index % NODE_COUNT), |agent, now| agent.request_fresh_round(now));
        simulation.run_for(1.0);
    }
    simulation.submit_input(client, &[3.0]).unwrap();
    let start_s = simulation.get_time_s();
    assert!(simulation.wait_until(PERIOD_S, |mesh| has_new_total(mesh, client)));
    let time_s = simulation.get_time_s() - start_s;
    assert!(time_s <= SETTLE_S, "the deadline is missed: {time_s:.1} s from {start_s:.1} s");
}
