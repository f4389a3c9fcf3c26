//! The center of a mesh with shards: the guess, the endorsement without a request, and the council's merged votes.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::crypto::encode_value;
use nexmoor_core::stage::Payload;
use nexmoor_core::wire::{
    Abridged, AbridgedContent, Ballot, Envelope, Guess, Item, Message, Proposal, RequestBody, Signed,
};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{PERIOD_S, WINDOW_S, create_ring, generate_with, has_binding_answers, start_settled_mesh};
use crate::schedules::injector::Injector;
use crate::schedules::{SETTLE_S, edit_messages, inject_fault, observe_items, observe_messages};

const WINDOW_END_S: f64 = 20.0;

type Items = Arc<Mutex<Vec<Item>>>;

/// Returns two regions of several shards at the start of their first cycle.
fn start_mesh() -> (Scenario, Simulation) {
    let options = GenerateOptions {
        cycle_count: 1,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 160, 1)
    };
    let settings = [("region_size", "100"), ("shard_size", "30"), ("groundwater.method", "direct")];
    let mut scenario = generate_with(options, &settings);
    scenario.deployment.aggregates_signatures = Some(true);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(0.0);
    (scenario, simulation)
}

fn record_items(simulation: &mut Simulation) -> Items {
    let items = Items::default();
    let recorded = items.clone();
    observe_items(simulation, move |item| recorded.lock().unwrap().push(item.clone()));
    items
}

fn find_body(item: &Item) -> Option<&RequestBody> {
    match item {
        Item::Request(signed)
        | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. }) => {
            Some(&signed.content.body)
        }
        _ => None,
    }
}

fn has_item(items: &Items, predicate: impl Fn(&Item) -> bool) -> bool {
    items.lock().unwrap().iter().any(predicate)
}

/// Asserts that every device but `victim` has the right binding answers within `limit_s` of the window's end.
#[track_caller]
fn assert_binding_round(
    (scenario, simulation): &mut (Scenario, Simulation),
    victim: Option<NodeId>,
    limit_s: f64,
) {
    let is_settled = |mesh: &Simulation| {
        mesh.get_mesh().get_nodes().all(|node| Some(node) == victim || has_binding_answers(mesh, node))
    };
    assert!(simulation.wait_until(WINDOW_END_S + limit_s - simulation.get_time_s(), is_settled));
    simulation.abandon_submissions();
    assert_eq!(
        check_history(scenario, simulation.get_history(), &CheckOptions::for_safety_only())
            .unwrap()
            .violations,
        []
    );
}

#[test]
fn the_first_cycle_needs_no_phase_and_few_votes_reach_the_proposer() {
    let mut mesh = start_mesh();
    let items = record_items(&mut mesh.1);
    assert_binding_round(&mut mesh, None, SETTLE_S / 2.0);
    assert!(!has_item(&items, |item| matches!(item, Item::Aggregate(_))));
    assert!(!has_item(&items, |item| matches!(find_body(item), Some(RequestBody::Endorse { .. }))));
    assert!(has_item(
        &items,
        |item| matches!(item, Item::Vote(vote) if vote.signatures.list_signers().len() > 2)
    ));
}

#[test]
fn a_false_guess_costs_only_phases() {
    let mut mesh = start_mesh();
    let (items, proposer) = (record_items(&mut mesh.1), mesh.1.find_leader(Role::Proposer));
    let (topology, key) =
        (mesh.1.get_mesh().clone(), mesh.1.get_plan().device_keys[proposer.to_index()].to_signing_key());
    edit_messages(&mut mesh.1, [proposer], move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message
            && let RequestBody::Guess { guess, .. } = &mut Arc::make_mut(signed).content.body
        {
            for payload in guess.stages.iter_mut().flatten() {
                payload.reals.iter_mut().for_each(|value| *value *= 3.0);
                payload.bytes.iter_mut().for_each(|byte| *byte ^= 0x15);
            }
            *signed = Arc::new(Signed::sign(&topology, &key, signed.content.clone()));
        }
        true
    });
    assert_binding_round(&mut mesh, None, SETTLE_S);
    assert!(has_item(&items, |item| matches!(item, Item::Aggregate(_))));
}

#[test]
fn a_member_that_spoils_every_sum_of_votes_stops_no_decision() {
    let mut mesh = start_mesh();
    let (council, proposer) =
        (mesh.1.get_mesh().get_first_configuration().council.clone(), mesh.1.find_leader(Role::Proposer));
    let mut neighbors = mesh.1.get_mesh().get_neighbors(proposer).iter().map(|neighbor| neighbor.node);
    let corrupt = neighbors.find(|node| council.contains(*node)).unwrap();
    // The first signature that it sends is valid, but for another statement than all later ones.
    let first = Mutex::new(None);
    edit_messages(&mut mesh.1, [corrupt], move |message| {
        if let Message::Routed(Envelope { item: Item::Vote(vote), .. }) = message
            && let Some(aggregate) = &mut vote.signatures.aggregate
        {
            aggregate.signature = *first.lock().unwrap().get_or_insert(aggregate.signature);
        }
        true
    });
    assert_binding_round(&mut mesh, None, SETTLE_S);
}

#[test]
fn the_round_follows_soon_after_the_death_of_its_proposer_at_any_step() {
    let steps: [fn(&Item) -> bool; 4] = [
        |item| matches!(find_body(item), Some(RequestBody::Guess { .. })),
        |item| matches!(item, Item::Endorsement(_)),
        |item| matches!(find_body(item), Some(RequestBody::Commit(_))),
        |item| {
            matches!(
                item,
                Item::Decision(_) | Item::Abridged(Abridged { content: AbridgedContent::Decision(_), .. })
            )
        },
    ];
    for is_step in steps {
        let mut mesh = start_mesh();
        let (proposer, is_silent) = (mesh.1.find_leader(Role::Proposer), Arc::new(AtomicBool::new(false)));
        let flag = is_silent.clone();
        // Nothing leaves the proposer from that step on.
        edit_messages(&mut mesh.1, [proposer], move |message| {
            flag.fetch_or(
                matches!(message, Message::Routed(envelope) if is_step(&envelope.item)),
                Ordering::Relaxed,
            );
            !flag.load(Ordering::Relaxed)
        });
        assert!(mesh.1.wait_until(WINDOW_END_S + SETTLE_S, |_| is_silent.load(Ordering::Relaxed)));
        inject_fault(&mut mesh.1, FaultKind::Crash, &[proposer], 300.0);
        assert_binding_round(&mut mesh, Some(proposer), SETTLE_S * 0.6);
    }
}

#[test]
fn no_site_member_passes_on_the_oversized_guess_of_a_corrupt_proposer() {
    let (mut simulation, corrupt) = (start_settled_mesh(&create_ring(7)), NodeId(6));
    let mesh = simulation.get_mesh().clone();
    let payload = Payload { reals: Vec::new(), bytes: vec![1; 2000] };
    let guess = Guess { stages: vec![Some(payload); 2], has_forecast: true };
    let cycle = simulation.get_agent(corrupt).unwrap().get_binding_answers()[0].binding_cycle.unwrap() + 1;
    simulation.run_until(PERIOD_S + 1.0);
    let injector = Injector::new(corrupt);
    injector.restore_filter(&mut simulation);
    let largest_bytes = Arc::new(AtomicUsize::new(0));
    let observed_bytes = largest_bytes.clone();
    observe_messages(&mut simulation, mesh.get_nodes().filter(|node| *node != corrupt), move |message| {
        observed_bytes.fetch_max(encode_value(message).len(), Ordering::Relaxed);
    });
    let neighbors = Vec::from_iter(mesh.get_neighbors(corrupt).iter().map(|neighbor| neighbor.node));
    injector.send_request(&mut simulation, &neighbors, RequestBody::Guess { cycle, guess });
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert!(simulation.wait_until(SETTLE_S, |simulation| {
        mesh.get_nodes().all(|node| has_binding_answers(simulation, node))
    }));
    assert!(largest_bytes.load(Ordering::Relaxed) < 2000, "{largest_bytes:?}");
}

#[test]
#[should_panic(expected = "the false forecasts cost a phase")]
fn known_issue_the_false_forecasts_of_a_region_leader_cost_a_phase() {
    let mut mesh = start_mesh();
    let (items, proposer) = (record_items(&mut mesh.1), mesh.1.find_leader(Role::Proposer));
    let leaders = [0, 1].map(|index| mesh.1.find_leader(Role::RegionLeader(index)));
    let leader = leaders.into_iter().find(|leader| *leader != proposer).unwrap();
    let (topology, key) =
        (mesh.1.get_mesh().clone(), mesh.1.get_plan().device_keys[leader.to_index()].to_signing_key());
    edit_messages(&mut mesh.1, [leader], move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), trail, .. }) = message
            && trail.is_empty()
            && let RequestBody::Forecast { forecast, .. } = &mut Arc::make_mut(signed).content.body
        {
            for payload in forecast.0.iter_mut().flatten() {
                payload.reals.iter_mut().for_each(|value| *value *= 3.0);
            }
            *signed = Arc::new(Signed::sign(&topology, &key, signed.content.clone()));
        }
        true
    });
    assert_binding_round(&mut mesh, None, SETTLE_S);
    assert!(!has_item(&items, |item| matches!(item, Item::Aggregate(_))), "the false forecasts cost a phase");
}

/// A neighbor sends the proposer 12 certificates a second, each with the signature of another statement.
#[test]
#[should_panic(expected = "the forged certificates occupy the processor")]
fn known_issue_forged_aggregated_certificates_occupy_a_member() {
    let mut scenario = create_ring(24);
    (scenario.cpu_profile, scenario.deployment.aggregates_signatures) = (CpuProfile::CortexA, Some(true));
    let mut simulation = start_settled_mesh(&scenario);
    let (mesh, proposer) = (simulation.get_mesh().clone(), simulation.find_leader(Role::Proposer));
    let injector = Injector::new(mesh.get_neighbors(proposer)[0].node);
    injector.restore_filter(&mut simulation);
    let round = simulation.get_status(proposer).unwrap().round.get_next();
    let proposal = Arc::new(Proposal { round, ..Proposal::create_initial(&mesh) });
    let ballot = Ballot { is_commit: true, view: 0, proposal };
    let mut decision =
        simulation.get_plan().certify_statement(ballot, &mesh.get_first_configuration().council.members);
    let earlier_s = simulation.get_statistics(proposer).cpu_time_s;
    for _ in 0..60 {
        let forge_decision = |_| {
            Arc::make_mut(&mut decision).content.view += 1;
            (proposer, Item::Decision(decision.clone()))
        };
        injector.send_items(&mut simulation, (0..12).map(forge_decision));
        simulation.run_for(1.0);
    }
    let busy_s = simulation.get_statistics(proposer).cpu_time_s - earlier_s;
    assert!(busy_s <= 15.0, "the forged certificates occupy the processor for {busy_s:.1} of 60 s");
}
