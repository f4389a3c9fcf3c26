//! One device sends valid, signed items that the protocol does not call for. The others must still settle.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use nexmoor_core::wire::{
    Abridged, AbridgedContent, Dependency, Envelope, Item, Justification, LinkReport, Message, Record,
    RecordVersion, RequestBody, RoundTrigger, Signed,
};
use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::injector::Injector;
use super::{
    SETTLE_S, acknowledge_input, create_scenario, drop_items, edit_messages, get_next_round, get_total,
    inject_fault, observe_messages, start_settled_mesh,
};

/// Calls `send_items` every `interval_s`, and asserts that `nodes` settle on the total `expected` in `timeout_s`.
#[track_caller]
fn assert_total_despite(
    simulation: &mut Simulation,
    (nodes, expected): (&[NodeId], f64),
    (interval_s, timeout_s): (f64, f64),
    mut send_items: impl FnMut(&mut Simulation, u64),
) {
    let list_totals = |mesh: &Simulation| Vec::from_iter(nodes.iter().map(|node| get_total(mesh, *node)));
    let has_settled = (0..(timeout_s / interval_s) as u64).any(|index| {
        send_items(simulation, index);
        simulation.run_for(interval_s);
        list_totals(simulation).iter().all(|total| *total == Some(expected))
    });
    assert!(has_settled, "the totals are {:?}; expected {expected}", list_totals(simulation));
}

#[test]
fn a_false_poll_does_not_make_a_current_answer_partial() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let injector = Injector::install_filter(&mut simulation, members[6]);
    let round = get_next_round(&simulation, members[0]);
    injector.send_request(&mut simulation, &members[..6], RequestBody::Poll { round });
    simulation.run_for(2.0);
    assert!(simulation.is_mesh_settled());
}

#[test]
fn repeated_polls_do_not_keep_a_device_from_fetching_a_lost_outcome() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.period *= 5;
    let (mut simulation, members) = start_settled_mesh(&scenario);
    let (device, corrupt) = (members[5], members[6]);
    let injector = Injector::install_filter(&mut simulation, corrupt);
    // Outcomes are lost until the device's first fetch, which is lost too.
    let first_fetch = Arc::new(OnceLock::new());
    drop_items(&mut simulation, move |item| match item {
        Item::Outcome(..) => first_fetch.get().is_none(),
        Item::FetchOutcome { .. } => first_fetch.set(()).is_ok(),
        _ => false,
    });
    injector.restore_filter(&mut simulation);
    simulation.submit_input(device, &[5.0]).unwrap();
    simulation.update_agent(device, |agent, now| agent.request_fresh_round(now));
    assert_total_despite(&mut simulation, (&[device], 11.0), (1.0, 3.0 * SETTLE_S), |simulation, _| {
        let body = RequestBody::Poll { round: get_next_round(simulation, corrupt) };
        injector.send_request(simulation, &[device], body);
    });
}

fn is_prepare_request(item: &Item) -> bool {
    match item {
        Item::Request(signed)
        | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. }) => {
            matches!(signed.content.body, RequestBody::Prepare { .. })
        }
        _ => false,
    }
}

/// Asserts that a round is decided while proposer 6 keeps opening views, after the first `crash_count` proposers crash.
fn assert_decision_despite_views(scenario: &Scenario, crash_count: usize) {
    let (mut simulation, members) = start_settled_mesh(scenario);
    let proposers = simulation.get_mesh().get_first_configuration().list_proposers();
    let injector = Injector::install_filter(&mut simulation, proposers[6]);
    let justification = Arc::new(OnceLock::<Justification>::new());
    let captured = justification.clone();
    drop_items(&mut simulation, move |item| {
        if let Item::Endorsement(endorsement) = item {
            captured.get_or_init(|| Justification::Endorsed(endorsement.clone()));
        }
        is_prepare_request(item)
    });
    injector.restore_filter(&mut simulation);
    simulation.submit_input(members[0], &[5.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |_| justification.get().is_some()));
    inject_fault(&mut simulation, FaultKind::Crash, &proposers[..crash_count], 10.0 * SETTLE_S);
    let honest = [&proposers[crash_count..6], &proposers[7..]].concat();
    let open_view = |simulation: &mut Simulation, index: u64| {
        let view = (index + 1_000_000) * proposers.len() as u64 + 6;
        let justification = justification.get().unwrap().clone();
        injector.send_request(simulation, &honest, RequestBody::Prepare { view, justification });
    };
    open_view(&mut simulation, 0);
    simulation.run_for(0.5);
    crate::schedules::clear_edits(&mut simulation);
    injector.restore_filter(&mut simulation);
    let expected = simulation.get_mesh().get_node_count() as f64 + 4.0;
    assert_total_despite(&mut simulation, (&honest, expected), (1.0, 2.0 * SETTLE_S), open_view);
}

#[test]
fn a_proposer_that_keeps_opening_views_does_not_stop_the_decision() {
    assert_decision_despite_views(&create_scenario(), 0);
}

/// The proposer count divides `MAX_VIEW_STEP`, so each view that a member enters belongs to the crashed proposer.
#[test]
fn a_proposer_that_keeps_opening_views_of_a_crashed_one_does_not_stop_the_decision() {
    let links = (0..8).flat_map(|second| (0..second).map(move |first| (first, second)));
    assert_decision_despite_views(
        &crate::support::create_scenario(8, links).add_readings(0, |_| vec![1.0]),
        1,
    );
}

#[test]
fn a_device_that_keeps_sending_each_member_another_record_stops_no_round() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (honest, corrupt) = (&members[..6], members[6]);
    let injector = Injector::install_filter(&mut simulation, corrupt);
    simulation.take_history();
    assert_total_despite(&mut simulation, (honest, 11.0), (0.2, SETTLE_S), |simulation, index| {
        if index == 10 {
            simulation.submit_input(members[1], &[5.0]).unwrap();
        }
        let sign_record = |target: &NodeId| {
            let record_version = RecordVersion {
                sequence: (index as u32 + 1) * 100 + target.0,
                ..injector.get_record_version()
            };
            let record =
                Record { node: corrupt, record_version, trigger: RoundTrigger::Urgent, ..Record::default() };
            let record = injector.sign_value(simulation, record);
            (*target, Item::Record { record, needs_reply: true, is_for_recipient: true })
        };
        let items: Vec<_> = honest.iter().map(sign_record).collect();
        injector.send_items(simulation, items);
    });
    assert!(simulation.get_history().iter().any(super::is_acknowledgment));
}

/// The mesh is a ring with a tail, on which `relay` is the only neighbor of `leaf`.
#[test]
fn a_repaired_relay_withdraws_a_link_report_of_any_version() {
    let (relay, leaf) = (NodeId(20), NodeId(21));
    let ring = (0..20).flat_map(|index| [1, 2].map(|step| (index, (index + step) % 20)));
    let links = ring.chain([(0, relay.0), (relay.0, leaf.0)]);
    let scenario = crate::support::create_scenario(22, links).add_readings(0, |_| vec![1.0]);
    for version in [u64::MAX - 1, u64::MAX] {
        let (mut simulation, _) = start_settled_mesh(&scenario);
        let key = simulation.get_plan().device_keys[relay.to_index()].to_signing_key();
        let report = LinkReport { node: relay, version, failed: 0b11 };
        let report = Arc::new(Signed::sign(simulation.get_mesh(), &key, report));
        edit_messages(&mut simulation, [relay], move |message| {
            if matches!(message, Message::Command(_)) {
                *message = Message::LinkReport(report.clone(), Vec::new());
            }
            true
        });
        simulation.submit_parameter(relay, "limit", 2.0).unwrap();
        simulation.run_for(1.0);
        crate::schedules::observe_messages(&mut simulation, [relay], |_| {});
        acknowledge_input(&mut simulation, leaf, 2.0);
    }
}

#[test]
fn repeated_polls_cost_few_signed_records() {
    assert_polls_are_limited(|round| round);
}

#[test]
fn polls_for_ever_later_rounds_cost_few_signed_records() {
    assert_polls_are_limited(Round::get_next);
}

/// A site member polls one device ten times a second. `advance_round` gives the round of each further poll.
fn assert_polls_are_limited(advance_round: fn(Round) -> Round) {
    const POLL_COUNT: u32 = 40;
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let device = members[5];
    let [observer, injector] =
        [device, members[6]].map(|node| Injector::install_filter(&mut simulation, node));
    let (mut round, first_sequence) =
        (get_next_round(&simulation, device), observer.get_record_version().sequence);
    for _ in 0..POLL_COUNT {
        injector.send_request(&mut simulation, &[device], RequestBody::Poll { round });
        simulation.run_for(0.1);
        round = advance_round(round);
    }
    let record_count = observer.get_record_version().sequence - first_sequence;
    assert!(record_count < POLL_COUNT / 4, "{POLL_COUNT} polls made the device sign {record_count} records");
}

/// See `journal/bugs/rounds/future_round_fetches.md`.
#[test]
fn fetches_of_a_round_that_does_not_exist_back_off() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (member, corrupt) = (members[1], members[6]);
    let injector = Injector::install_filter(&mut simulation, corrupt);
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let counter = fetch_count.clone();
    observe_messages(&mut simulation, [member], move |message| {
        if let Message::Routed(Envelope { item: Item::Fetch(dependencies), trail, .. }) = message
            && trail.is_empty()
            && matches!(dependencies[..], [Dependency::Decision(..)])
        {
            counter.fetch_add(1, Ordering::Relaxed);
        }
    });
    let region = simulation.get_mesh().get_node_region(member);
    for index in 0..120 {
        let body = RequestBody::Offer { round: Round(u64::MAX - index), region };
        injector.send_request(&mut simulation, &[member], body);
        simulation.run_for(0.25);
    }
    let fetch_count = fetch_count.load(Ordering::Relaxed);
    assert!((3..=10).contains(&fetch_count), "120 requests in 30 s have caused {fetch_count} fetches");
}
