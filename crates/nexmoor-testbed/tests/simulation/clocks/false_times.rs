//! A corrupt leader can neither expire inputs nor suspend a device by the time that it states.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::wire::{
    Batch, BatchHeader, Endorsement, Item, NodeSet, Proposal, Request, RequestBody, Statement, Summary,
    SummaryQuery,
};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, PERMANENT_S, limit_input_age, start_settled_mesh};
use crate::schedules::injector::Injector;
use crate::schedules::{acknowledge_input, drop_items, inject_fault, observe_items};
use crate::support::create_scenario;

fn create_complete_graph() -> Scenario {
    create_scenario(7, (0..7).flat_map(|second| (0..second).map(move |first| (first, second))))
}

#[test]
fn a_site_signs_no_summary_with_a_false_time() {
    let mut simulation = start_settled_mesh(&create_complete_graph().add_readings(0, |_| vec![1.0]));
    let (corrupt, items) = (NodeId(6), Arc::new(Mutex::new(Vec::new())));
    let recorded = items.clone();
    observe_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
    });
    let injector = Injector::install_filter(&mut simulation, corrupt);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    simulation.run_for(1.5);
    let find_summary = |item: &Item| match item {
        Item::Summary(summary, _) => Some(summary.content.clone()),
        _ => None,
    };
    let latest = items.lock().unwrap().iter().rev().find_map(find_summary).unwrap();
    let (region, round) = (latest.region, latest.round.get_next());
    let query = SummaryQuery { round, full_poll_round: latest.full_poll_round, ..SummaryQuery::default() };
    for (offset_s, is_signed) in [(0, true), (100, false), (-100, false), (9, false), (-9, true)] {
        let read_s = simulation.get_unix_time().as_secs().saturating_add_signed(offset_s);
        let summary = Summary { round, batch: None, record_count: 0, read_s, ..latest.clone() };
        let statement = summary.get_digest(simulation.get_mesh());
        let body = RequestBody::SignSummary { region, query: query.clone(), batch: None, read_s };
        let request = injector.sign_value(&simulation, Request { author: corrupt, statement, body });
        injector
            .send_items(&mut simulation, (0..6).map(|node| (NodeId(node), Item::Request(request.clone()))));
        simulation.run_for(2.0);
        let is_vote =
            |item: &Item| matches!(item, Item::Vote(vote) if vote.statement == statement.to_prefix());
        assert_eq!(items.lock().unwrap().iter().any(is_vote), is_signed, "offset_s {offset_s}");
    }
}

/// Sends `request` to `nodes`, and returns whether the recorded `items` then hold a vote for it.
fn request_votes(
    (simulation, injector, items): (&mut Simulation, &Injector, &Mutex<Vec<Item>>),
    request: Request,
    nodes: &[NodeId],
) -> bool {
    let prefix = request.statement.to_prefix();
    let signed = injector.sign_value(simulation, request);
    injector.send_items(simulation, nodes.iter().map(|node| (*node, Item::Request(signed.clone()))));
    simulation.run_for(2.0);
    items.lock().unwrap().iter().any(|item| matches!(item, Item::Vote(vote) if vote.statement == prefix))
}

/// The time of a batch dates its inputs, so an early one would expire them.
#[test]
fn a_site_signs_no_batch_with_a_false_time() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_complete_graph()));
    let mesh = simulation.get_mesh().clone();
    let nodes = mesh.get_first_configuration().regions[0].0[0].members.clone();
    let (corrupt, items) = (nodes[5], Arc::new(Mutex::new(Vec::new())));
    let (injector, recorded) = (Injector::install_filter(&mut simulation, corrupt), items.clone());
    observe_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
    });
    injector.restore_filter(&mut simulation);
    simulation.run_until(PERIOD_S + 15.0);
    let find_batch = |item: &Item| match item {
        Item::Batch(certificate, _) => Some(certificate.content),
        _ => None,
    };
    let decided = items.lock().unwrap().iter().rev().find_map(find_batch).unwrap();
    for (offset_s, is_signed) in [(0, true), (30, false), (-45, false), (-7200, false)] {
        let closed_ms = 1000 * simulation.get_unix_time().as_secs().saturating_add_signed(offset_s);
        let (round, region) = (decided.round.get_next(), decided.region);
        let header = BatchHeader { leader: corrupt, closed_ms, ..decided.header };
        let statement = Batch { round, header, ..decided }.get_digest(&mesh);
        let (merged, chunks, unheard) = (Vec::new(), Vec::new(), NodeSet::default());
        let body = RequestBody::SignBatch { round, region, header, merged, chunks, unheard };
        let request = Request { author: corrupt, statement, body };
        assert_eq!(
            request_votes((&mut simulation, &injector, &items), request, &nodes[..1]),
            is_signed,
            "offset_s {offset_s}"
        );
    }
}

#[test]
fn a_root_endorses_no_absence_that_it_has_not_measured() {
    let mut scenario = create_complete_graph().add_readings(0, |_| vec![1.0]);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(Duration::from_secs(2000)));
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let nodes = mesh.get_first_configuration().list_proposers();
    let (corrupt, items) = (nodes[5], Arc::new(Mutex::new(Vec::new())));
    let (injector, recorded) = (Injector::install_filter(&mut simulation, corrupt), items.clone());
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    simulation.run_until(2.0 * PERIOD_S);
    // The next endorsement is recorded, and is never decided.
    drop_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
        matches!(item, Item::Abridged(_))
            || matches!(item, Item::Request(request) if matches!(request.content.body, RequestBody::Prepare { .. }))
    });
    injector.restore_filter(&mut simulation);
    let find_endorsement = |item: &Item| match item {
        Item::Endorsement(endorsement) => Some(endorsement.content.proposal.clone()),
        _ => None,
    };
    assert!(
        simulation.wait_until(PERIOD_S, |_| items
            .lock()
            .unwrap()
            .iter()
            .any(|item| find_endorsement(item).is_some()))
    );
    let honest = items.lock().unwrap().iter().find_map(find_endorsement).unwrap();
    let find_request = |item: &Item| match item {
        Item::Request(request) if matches!(request.content.body, RequestBody::Endorse { .. }) => {
            Some(request.content.body.clone())
        }
        _ => None,
    };
    let mut body = items.lock().unwrap().iter().rev().find_map(find_request).unwrap();
    for (gain_s, is_endorsed) in [(30, false), (1, true)] {
        let mut proposal = Proposal::clone(&honest);
        *proposal.extension.absence_clock_s.as_mut().unwrap() += gain_s;
        if let RequestBody::Endorse { choice, .. } = &mut body {
            choice.absence_clock_s = proposal.extension.absence_clock_s;
        }
        let statement = Endorsement { proposal: Arc::new(proposal) }.get_digest(&mesh);
        let request = Request { author: corrupt, statement, body: body.clone() };
        assert_eq!(
            request_votes((&mut simulation, &injector, &items), request, &nodes[..5]),
            is_endorsed,
            "gain_s {gain_s}"
        );
    }
}

#[test]
fn a_root_endorses_no_reset_for_a_step_that_it_has_not_measured() {
    assert_clock_round_needs_step(None, -40.0);
}

#[test]
fn a_root_endorses_no_step_that_it_has_not_measured() {
    assert_clock_round_needs_step(Some(40), 40.0);
}

/// Asserts that a root endorses a step of `length_s`, or without one a reset, only after its clocks have stepped by `step_s`.
fn assert_clock_round_needs_step(length_s: Option<i64>, step_s: f64) {
    let mut simulation = start_settled_mesh(&limit_input_age(create_complete_graph()));
    let mesh = simulation.get_mesh().clone();
    let nodes = mesh.get_first_configuration().list_proposers();
    let (corrupt, items) = (nodes[6], Arc::new(Mutex::new(Vec::new())));
    let (injector, recorded) = (Injector::install_filter(&mut simulation, corrupt), items.clone());
    crate::schedules::drop_items_if_sent(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
        matches!(item, Item::Request(request)
            if request.content.author != corrupt && matches!(request.content.body, RequestBody::EndorseReset { .. }))
    });
    injector.restore_filter(&mut simulation);
    simulation.run_until(2.0 * PERIOD_S - 14.0);
    let find_proposal = |item: &Item| match item {
        Item::Endorsement(endorsement) => Some(endorsement.content.proposal.clone()),
        _ => None,
    };
    let mut proposal = Proposal::clone(&items.lock().unwrap().iter().rev().find_map(find_proposal).unwrap());
    let (round, min_date_s) = (proposal.round.get_next(), simulation.get_unix_time().as_secs() - 30);
    let step = length_s.map(|length_s| nexmoor_core::wire::ClockStep { round, length_s, min_date_s });
    (proposal.round, proposal.extension.is_reset_due) = (round, step.is_none());
    proposal.extension.clock_steps.extend(step);
    let body = RequestBody::EndorseReset { round, step };
    let statement = Endorsement { proposal: Arc::new(proposal) }.get_digest(&mesh);
    for (offset_s, is_endorsed) in [(0.0, false), (step_s, true)] {
        super::step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(2.0);
        let request = Request { author: corrupt, statement, body: body.clone() };
        let has_vote = request_votes((&mut simulation, &injector, &items), request, &nodes[1..6]);
        assert_eq!(has_vote, is_endorsed, "offset_s {offset_s}");
    }
}
