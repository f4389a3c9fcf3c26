//! Neither a wrong clock nor a step of all clocks expires an input or suspends a device.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::Medium;
use nexmoor_core::table::Table;
use nexmoor_core::wire::{
    Batch, BatchHeader, ClockStep, ClockSteps, Dependency, Endorsement, Item, NodeSet, Proposal, Request,
    RequestBody, Statement, Summary, SummaryQuery,
};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{
    PERIOD_S, PERMANENT_S, drop_clock_polls, get_first_proposer, list_nearest_devices, start_settled_mesh,
    step_clocks,
};
use crate::resilience::list_settled_answers;
use crate::schedules::injector::Injector;
use crate::schedules::{
    acknowledge_input, drop_items, get_total, inject_fault, isolate_nodes, run_fresh_round,
};
use crate::support::{create_ring, create_scenario};

const MAX_AGE_S: f64 = 600.0;

fn limit_input_age(mut scenario: Scenario) -> Scenario {
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs_f64(MAX_AGE_S));
    scenario.add_readings(0, |_| vec![1.0])
}

fn list_devices(simulation: &Simulation) -> Vec<NodeId> {
    simulation.get_mesh().get_nodes().collect()
}

/// Asserts that every answer that has settled so far has `count` contributors.
#[track_caller]
fn assert_contributor_count(simulation: &Simulation, count: u32) {
    let mut answers = list_settled_answers(simulation.get_history());
    assert_eq!(answers.find(|answer| answer.contributor_count != count), None);
}

#[test]
fn wrong_clocks_at_the_leaders_expire_no_input() {
    // The window leaves time for a round that binds no cycle.
    let mut scenario = limit_input_age(create_ring(16));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(45);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(PERIOD_S + 1.0);
    simulation.take_history();
    let nodes = list_nearest_devices(&simulation, get_first_proposer(&simulation), 5);
    step_clocks(&mut simulation, &nodes, 7200.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    simulation.run_for(0.11);
    // Until their polls are answered, only the council's check stands in the way.
    drop_clock_polls(&mut simulation);
    simulation.submit_input(nodes[0], &[5.0]).unwrap();
    simulation.update_agent(nodes[0], |agent, now| agent.request_fresh_round(now));
    simulation.run_for(15.0);
    assert_contributor_count(&simulation, 16);
    drop_items(&mut simulation, |_| false);
    assert_eq!(run_fresh_round(&mut simulation, nodes[0]), 20.0);
    assert_contributor_count(&simulation, 16);
}

#[test]
fn an_input_from_before_the_clock_is_set_counts() {
    let links = (0..6).map(|node| (node, (node + 1) % 6)).chain([(0, 6)]);
    let scenario = limit_input_age(create_scenario(7, links));
    // The clock of device 3 is set while it is cut off, and that of the leaf never.
    for (node, wrong_s) in [(NodeId(3), 2.0), (NodeId(6), PERMANENT_S)] {
        let mut simulation = start_settled_mesh(&scenario);
        inject_fault(&mut simulation, FaultKind::ClockReset, &[node], wrong_s);
        inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
        isolate_nodes(&mut simulation, &[node], 3.0);
        simulation.run_for(1.0);
        acknowledge_input(&mut simulation, node, 5.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0);
        assert_contributor_count(&simulation, 7);
    }
}

#[test]
fn inputs_expire_by_their_true_age_after_a_step_of_all_clocks() {
    for offset_s in [7200.0, -7200.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let nodes = list_devices(&simulation);
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_until(MAX_AGE_S - PERIOD_S);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0);
        assert_contributor_count(&simulation, 7);
        acknowledge_input(&mut simulation, NodeId(0), 5.0);
        simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
        assert_eq!(get_total(&simulation, NodeId(0)), Some(5.0), "offset_s {offset_s}");
    }
}

#[test]
fn a_step_of_all_clocks_keeps_the_input_of_an_absent_device() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S);
    assert_eq!(get_total(&simulation, NodeId(0)), Some(7.0), "the input of the absent device has expired");
}

/// Steps all clocks by `offset_s` 35 s after a round has found a device missing, with an `absence_timeout` of 200 s.
fn assert_absence_timeout(offset_s: f64, has_restart: bool) {
    let mut scenario = create_ring(7).add_readings(0, |_| vec![1.0]);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(Duration::from_secs(200)));
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    simulation.run_until(100.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].missing, nodes[6..]);
    inject_fault(&mut simulation, FaultKind::Crash, if has_restart { &nodes } else { &[] }, 0.1);
    step_clocks(&mut simulation, &nodes, offset_s);
    let is_suspended = |mesh: &Simulation| get_total(mesh, NodeId(0)) == Some(6.0);
    assert!(!simulation.wait_until(160.0, is_suspended), "the device was suspended early");
    assert!(simulation.wait_until(PERIOD_S, is_suspended));
    step_clocks(&mut simulation, &nodes, -36_000.0);
    simulation.run_for(2.0 * PERIOD_S);
    assert!(is_suspended(&simulation));
}

#[test]
fn a_step_of_all_clocks_neither_shortens_nor_ends_an_absence_timeout() {
    for (offset_s, has_restart) in [(7200.0, false), (7200.0, true), (2.0 * PERIOD_S, false)] {
        assert_absence_timeout(offset_s, has_restart);
    }
}

#[test]
fn a_step_of_half_a_period_does_not_shorten_an_absence_timeout() {
    assert_absence_timeout(PERIOD_S / 2.0, false);
}

#[test]
fn a_site_signs_no_summary_with_a_false_time() {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut simulation = start_settled_mesh(&create_scenario(7, links).add_readings(0, |_| vec![1.0]));
    let (corrupt, items) = (NodeId(6), Arc::new(Mutex::new(Vec::new())));
    let recorded = items.clone();
    drop_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
        false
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
    for (offset_s, is_signed) in [(0, true), (100, false), (-100, false)] {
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

#[test]
fn the_input_of_an_absent_device_expires_by_its_true_age_after_steps_of_all_clocks() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    for offset_s in [7200.0, 300.0] {
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(2.0 * PERIOD_S);
    }
    (0..6).for_each(|node| acknowledge_input(&mut simulation, NodeId(node), 2.0));
    simulation.run_until(MAX_AGE_S - PERIOD_S / 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 13.0);
    simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 12.0);
}

/// Returns whether any root member endorses a step of `length_s`, backward if negative, after all clocks step by `offset_s`.
fn is_step_endorsed(medium: Medium, offset_s: f64, length_s: i64) -> bool {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut scenario = limit_input_age(create_scenario(7, links));
    scenario.deployment.radio.medium = medium;
    let mut simulation = start_settled_mesh(&scenario);
    let (nodes, items) = (list_devices(&simulation), Arc::new(Mutex::new(Vec::new())));
    // The injector runs a round and replaces its device's filter, so it precedes the step and avoids the first proposer.
    let author = *simulation.get_mesh().get_first_configuration().list_proposers().last().unwrap();
    let (injector, recorded) = (Injector::install_filter(&mut simulation, author), items.clone());
    drop_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
        matches!(item, Item::Request(request)
                if request.content.author != author && matches!(request.content.body, RequestBody::EndorseStep { .. }))
    });
    injector.restore_filter(&mut simulation);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    step_clocks(&mut simulation, &nodes, offset_s);
    // The filter drops the proposer's own request, so only the one below states the step.
    simulation.run_for(if offset_s == 0.0 { 30.0 } else { 0.0 });
    while nodes.iter().any(|node| (super::get_time_error_s(&mut simulation, *node) - offset_s).abs() > 1.0) {
        assert!(simulation.get_time_s() < MAX_AGE_S, "the mesh time has not followed the step");
        simulation.run_for(0.5);
    }
    let find_proposal = |item: &Item| match item {
        Item::Endorsement(endorsement) => Some(endorsement.content.proposal.clone()),
        _ => None,
    };
    let latest = items.lock().unwrap().iter().rev().find_map(find_proposal).unwrap();
    let step = ClockStep {
        end_s: simulation.get_unix_time().as_secs().saturating_add_signed(offset_s as i64),
        length_s: length_s.max(0).unsigned_abs(),
        backward_step: (length_s < 0).then_some((latest.round, length_s.unsigned_abs())),
    };
    let mut proposal = Proposal { round: latest.round.get_next(), ..Proposal::clone(&latest) };
    proposal.extension.clock_steps.add_step(proposal.round, step);
    let body = RequestBody::EndorseStep { round: proposal.round, step };
    let statement = Endorsement { proposal: Arc::new(proposal) }.get_digest(simulation.get_mesh());
    let request = injector.sign_value(&simulation, Request { author, statement, body });
    let others = nodes.iter().filter(|node| **node != author);
    injector.send_items(&mut simulation, others.map(|node| (*node, Item::Request(request.clone()))));
    simulation.run_for(2.0);
    let is_vote = |item: &Item| matches!(item, Item::Vote(vote) if vote.statement == statement.to_prefix());
    items.lock().unwrap().iter().any(is_vote)
}

#[test]
fn a_root_endorses_no_step_that_discounts_elapsed_time() {
    for (offset_s, length_s, expected) in [(0.0, 25, false), (30.0, 25, true), (0.0, -25, false)] {
        assert_eq!(
            is_step_endorsed(Medium::Ideal, offset_s, length_s),
            expected,
            "offset_s {offset_s}, length_s {length_s}"
        );
    }
}

#[test]
fn a_root_endorses_a_backward_step_only_with_its_measured_length() {
    let lengths_s = [-4, -7000, -7198, -7300];
    assert_eq!(
        lengths_s.map(|length_s| is_step_endorsed(Medium::Ideal, -7200.0, length_s)),
        [false, false, true, false]
    );
}

#[test]
fn a_root_endorses_no_backward_step_of_correct_clocks() {
    assert_eq!([0.0, -8.0].map(|offset_s| is_step_endorsed(Medium::Hopping, offset_s, -4)), [false, true]);
}

/// One of the steps ends in the second that the log already states.
#[test]
fn a_backward_step_to_the_time_of_the_log_is_decided_once() {
    for offset_s in [-46.0, -47.0, -48.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let nodes = list_devices(&simulation);
        acknowledge_input(&mut simulation, nodes[6], 50.0);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
        simulation.run_until(2.0 * PERIOD_S - 12.0);
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(2.0);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        simulation.run_until(MAX_AGE_S - 15.0);
        acknowledge_input(&mut simulation, NodeId(0), 3.0);
        assert!(
            run_fresh_round(&mut simulation, NodeId(0)) > 50.0,
            "offset_s {offset_s}: the input has expired early"
        );
    }
}

/// The proposer learns the log's time at its boot, so it proposes a shorter step than the other members measure.
#[test]
fn a_root_endorses_the_backward_step_of_a_restarted_proposer() {
    let mut scenario = limit_input_age(create_ring(7));
    scenario.deployment.radio.medium = Medium::Hopping;
    let mut simulation = start_settled_mesh(&scenario);
    let (nodes, proposer) = (list_devices(&simulation), get_first_proposer(&simulation));
    acknowledge_input(&mut simulation, nodes[6], 50.0);
    simulation.run_for(2.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    simulation.run_for(5.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 0.1);
    simulation.run_for(0.15);
    step_clocks(&mut simulation, &nodes, -7200.0);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 2.0);
}

#[test]
fn a_step_is_discounted_only_once_from_an_input_that_its_device_dates_again() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    simulation.run_until(MAX_AGE_S / 2.0);
    step_clocks(&mut simulation, &nodes, MAX_AGE_S / 3.0);
    simulation.run_until(MAX_AGE_S - PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(1)), 11.0);
    simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 5.0);
}

/// See `journal/bugs/clocks/boot_in_1970_expires_fresh_input.md`.
#[test]
#[should_panic(expected = "the inputs have expired")]
fn known_issue_a_step_during_a_restart_of_all_devices_keeps_their_inputs() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0, "the inputs have expired");
}

#[test]
fn a_date_check_without_a_result_keeps_no_reading_out_of_the_binding_round() {
    let mut scenario = limit_input_age(create_ring(40));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(10);
    // The second device has also missed a full poll.
    for crash_s in [2.0 * PERIOD_S, PERIOD_S / 2.0] {
        let mut simulation = start_settled_mesh(&scenario);
        let configuration = simulation.get_mesh().get_first_configuration();
        let node = simulation.get_mesh().get_nodes().find(|node| !configuration.has_member(*node)).unwrap();
        simulation.run_until(crash_s);
        inject_fault(&mut simulation, FaultKind::Crash, &[node], 2.0 * PERIOD_S + 6.0 - crash_s);
        simulation.run_until(2.0 * PERIOD_S + 6.01);
        drop_clock_polls(&mut simulation);
        simulation.run_for(3.0);
        simulation.submit_input(node, &[5.0]).unwrap();
        simulation.run_for(PERIOD_S / 2.0);
        let answer = &simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0];
        let latest = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[0];
        assert_eq!(get_total(&simulation, NodeId(0)), Some(44.0));
        assert_eq!((&answer.value, answer.absent.len()), (&latest.value, 0), "crash_s {crash_s}");
    }
}

/// Steps all clocks back and forward again while the first proposer has `fault`.
fn assert_inputs_after_missed_correction(fault: FaultKind) {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(10)));
    let (nodes, proposer) = (list_devices(&simulation), get_first_proposer(&simulation));
    let client = NodeId((proposer.0 + 5) % 10);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId((proposer.0 + 1) % 10)], PERMANENT_S);
    run_fresh_round(&mut simulation, client);
    inject_fault(&mut simulation, fault, &[proposer], 100.0);
    let end_s = simulation.get_time_s() + 95.0;
    step_clocks(&mut simulation, &nodes, -7200.0);
    simulation.run_for(30.0);
    run_fresh_round(&mut simulation, client);
    simulation.run_until(end_s);
    step_clocks(&mut simulation, &nodes, 7200.0);
    inject_fault(&mut simulation, FaultKind::Loss { probability: 1.0 }, &nodes, 5.0);
    simulation.run_for(PERIOD_S);
    assert_eq!(run_fresh_round(&mut simulation, client), 10.0, "a recent input has expired");
}

#[test]
fn a_proposer_that_pauses_across_a_backward_step_and_its_correction_expires_no_input() {
    assert_inputs_after_missed_correction(FaultKind::Pause);
}

/// See `journal/bugs/clocks/corrected_backward_step_expires_inputs.md`.
#[test]
#[should_panic(expected = "a recent input has expired")]
fn known_issue_a_proposer_that_restarts_across_the_correction_of_a_backward_step_expires_inputs() {
    assert_inputs_after_missed_correction(FaultKind::Crash);
}

#[test]
fn the_correction_of_a_backward_step_leaves_each_input_its_true_age() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(10)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[9..], PERMANENT_S);
    simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
    step_clocks(&mut simulation, &nodes, -MAX_AGE_S);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, nodes[8], 20.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[8..9], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, MAX_AGE_S);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 25.0);
}

#[test]
fn the_input_of_an_absent_device_expires_by_its_true_age_after_a_step_and_two_switches() {
    let scenario = limit_input_age(create_ring(7));
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(3.0 * PERIOD_S);
    for version in [2, 3] {
        let base_round = simulation.plan_update(&scenario.deployment, &[]).unwrap().mesh.get_base_round();
        assert_eq!(simulation.submit_manifest(NodeId(0), version), Some(Ok(())));
        simulation.run_for(2.0 * PERIOD_S);
        assert!(simulation.get_status(NodeId(0)).unwrap().round > base_round);
        assert_eq!(get_total(&simulation, NodeId(0)), Some(7.0), "version {version}");
    }
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 5.0);
}

#[test]
fn a_step_adds_nothing_to_the_input_age_in_the_status_of_a_restarted_device() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], 1.0);
    simulation.run_for(PERIOD_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S);
    assert_eq!(run_fresh_round(&mut simulation, nodes[6]), 7.0);
    let age_s = simulation.get_status(nodes[6]).unwrap().input_age.unwrap().as_secs_f64();
    assert!((age_s - simulation.get_time_s()).abs() < 10.0, "age_s {age_s}");
}

/// See `journal/bugs/clocks/clock_correction_revives_expired_input.md`.
#[test]
#[should_panic(expected = "the expired inputs count")]
fn known_issue_inputs_expire_when_saved_clocks_are_corrected_after_an_outage() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, MAX_AGE_S);
    step_clocks(&mut simulation, &nodes, -MAX_AGE_S);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    step_clocks(&mut simulation, &nodes, MAX_AGE_S);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 5.0, "the expired inputs count");
}

#[test]
fn a_step_keeps_an_input_that_no_round_has_held() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    simulation.run_until(PERIOD_S + 0.5);
    simulation.submit_input(nodes[6], &[5.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S / 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0, "the pending input has expired");
}

/// After `delay_s`, makes device 6 boot isolated with a clock error of `offset_s`, store the input 5, and restart. Then runs a period.
fn restart_after_misdated_input(delay_s: f64, offset_s: f64) -> Simulation {
    let (mut simulation, nodes) = (start_settled_mesh(&limit_input_age(create_ring(7))), [NodeId(6)]);
    simulation.run_for(delay_s);
    isolate_nodes(&mut simulation, &nodes, 4.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    step_clocks(&mut simulation, &nodes, offset_s);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[5.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    simulation.run_for(PERIOD_S);
    simulation
}

#[test]
fn an_input_dated_in_the_past_counts_after_a_restart() {
    let mut simulation = restart_after_misdated_input(0.0, -7200.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0, "the recent input has expired");
}

#[test]
fn an_input_dated_in_the_future_expires_after_a_restart() {
    let mut simulation = restart_after_misdated_input(0.0, 7200.0);
    simulation.run_for(MAX_AGE_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 2.0, "the expired input counts");
}

#[test]
fn a_step_adds_nothing_to_the_input_age_in_the_status_outside_the_committees() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
    let (nodes, configuration) = (list_devices(&simulation), simulation.get_mesh().get_first_configuration());
    let node = *nodes.iter().find(|node| !configuration.has_member(**node)).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 1.0);
    simulation.run_for(PERIOD_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S);
    assert_eq!(run_fresh_round(&mut simulation, node), 40.0);
    let age_s = simulation.get_status(node).unwrap().input_age.unwrap().as_secs_f64();
    assert!(age_s < MAX_AGE_S, "the status counts the step");
}

/// The device's records are lost until after the step. It either dates its input again, or is off.
#[test]
fn an_input_that_enters_the_table_after_a_step_expires_by_its_true_age() {
    for is_off in [false, true] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let (nodes, start_s) = (list_devices(&simulation), simulation.get_time_s());
        drop_items(
            &mut simulation,
            |item| matches!(item, Item::Record { record, .. } if record.content.node == NodeId(6)),
        );
        simulation.submit_input(nodes[6], &[50.0]).unwrap();
        simulation.run_for(MAX_AGE_S / 2.0);
        inject_fault(&mut simulation, FaultKind::Crash, if is_off { &nodes[6..] } else { &[] }, PERIOD_S);
        step_clocks(&mut simulation, &nodes, MAX_AGE_S / 3.0);
        simulation.run_for(2.0 * PERIOD_S);
        drop_items(&mut simulation, |_| false);
        for (offset_s, is_counted) in [(-30.0, true), (30.0, false)] {
            simulation.run_until(start_s + MAX_AGE_S + offset_s);
            acknowledge_input(&mut simulation, NodeId(0), 2.0);
            assert_eq!(run_fresh_round(&mut simulation, NodeId(0)) > 50.0, is_counted, "is_off {is_off}");
        }
    }
}

#[test]
fn the_status_outside_the_committees_discounts_a_short_step_while_the_device_was_off() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
    let (nodes, configuration) = (list_devices(&simulation), simulation.get_mesh().get_first_configuration());
    let node = *nodes.iter().find(|node| !configuration.has_member(**node)).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[node], PERIOD_S);
    step_clocks(&mut simulation, &nodes, 2.0 * PERIOD_S);
    simulation.run_for(3.0 * PERIOD_S);
    let age_s = simulation.get_status(node).unwrap().input_age.unwrap().as_secs_f64();
    assert!((age_s - simulation.get_time_s()).abs() < 10.0, "age_s {age_s}");
}

/// Each disk, message and clock reading also occurs after an outage with saved clocks, which needs the opposite result.
#[test]
fn a_step_after_a_short_restart_of_all_devices_keeps_their_inputs() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    simulation.run_for(PERIOD_S);
    step_clocks(&mut simulation, &nodes, MAX_AGE_S);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0);
}

/// See `journal/bugs/clocks/restart_freezes_wrong_input_date.md`.
#[test]
#[should_panic(expected = "the input has expired early")]
fn known_issue_an_input_with_a_possible_wrong_date_counts_for_its_true_age() {
    let mut simulation = restart_after_misdated_input(MAX_AGE_S / 2.0, -MAX_AGE_S / 3.0);
    simulation.run_for(MAX_AGE_S - 2.0 * PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0, "the input has expired early");
}

/// The clocks were saved `lag_s` before the outage. A further step follows their correction.
#[test]
fn inputs_have_their_true_age_once_saved_clocks_behind_the_log_are_corrected() {
    for (outage_s, lag_s, expected) in
        [(MAX_AGE_S, PERIOD_S, 25.0), (MAX_AGE_S, 12.0, 25.0), (1.0, PERIOD_S, 30.0)]
    {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let (nodes, error_s) = (list_devices(&simulation), outage_s + lag_s);
        run_fresh_round(&mut simulation, NodeId(0));
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, outage_s);
        step_clocks(&mut simulation, &nodes, -error_s);
        simulation.run_for(outage_s + 2.0 * PERIOD_S);
        acknowledge_input(&mut simulation, nodes[6], 20.0);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
        for offset_s in [error_s, 7200.0] {
            step_clocks(&mut simulation, &nodes, offset_s);
            simulation.run_for(2.0 * PERIOD_S);
            acknowledge_input(&mut simulation, NodeId(0), 5.0);
            assert_eq!(
                run_fresh_round(&mut simulation, NodeId(0)),
                expected,
                "outage_s {outage_s}, offset_s {offset_s}"
            );
        }
    }
}

#[test]
fn an_undone_step_is_not_discounted_from_an_input_that_enters_the_table() {
    let mut scenario = limit_input_age(create_ring(7));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(17);
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = list_devices(&simulation);
    simulation.run_until(PERIOD_S - 10.0);
    isolate_nodes(&mut simulation, &nodes[6..], 2.0);
    simulation.run_for(0.5);
    simulation.submit_input(nodes[6], &[50.0]).unwrap();
    simulation.run_for(0.5);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERIOD_S + 20.0);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_until(2.0 * PERIOD_S + 0.5);
    step_clocks(&mut simulation, &nodes, -7200.0);
    for (time_s, expected) in [(MAX_AGE_S + 30.0, 52.0), (MAX_AGE_S + 90.0, 2.0)] {
        simulation.run_until(time_s);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), expected, "time_s {time_s}");
    }
}

/// The step is shorter than the wait for its round, so the table also moves the date of an input from after it.
#[test]
fn a_device_that_misses_a_round_after_a_short_step_settles() {
    let mut scenario = limit_input_age(create_ring(40));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(15);
    let mut simulation = start_settled_mesh(&scenario);
    let (nodes, configuration) = (list_devices(&simulation), simulation.get_mesh().get_first_configuration());
    let node = *nodes.iter().rfind(|node| !configuration.has_member(**node)).unwrap();
    simulation.run_until(PERIOD_S + 0.5);
    step_clocks(&mut simulation, &nodes, 4.5);
    simulation.run_for(1.0);
    for node in &nodes {
        simulation.submit_input(*node, &[2.0]).unwrap();
    }
    simulation.run_until(PERIOD_S + 20.0);
    isolate_nodes(&mut simulation, &[node], 12.0);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    simulation.run_until(2.0 * PERIOD_S - 7.0);
    assert!(simulation.is_mesh_settled());
    assert_eq!(get_total(&simulation, node), Some(83.0));
}

/// The saved clocks of two isolated neighbors show the cycle that their log binds next.
#[test]
fn saved_clocks_do_not_backdate_the_input_of_an_earlier_boot() {
    for has_poll_loss in [false, true] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let (nodes, lag_s) = ([NodeId(5), NodeId(6)], MAX_AGE_S + PERIOD_S);
        isolate_nodes(&mut simulation, &nodes, lag_s + PERIOD_S);
        simulation.run_until(lag_s + PERIOD_S);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
        simulation.run_for(10.0);
        simulation.submit_input(nodes[1], &[50.0]).unwrap();
        simulation.run_for(1.0);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
        step_clocks(&mut simulation, &nodes, -lag_s);
        simulation.run_for(1.0);
        if has_poll_loss {
            drop_clock_polls(&mut simulation);
        }
        simulation.run_for(2.0 * PERIOD_S);
        drop_items(&mut simulation, |_| false);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 52.0, "has_poll_loss {has_poll_loss}");
    }
}

/// A batch that closed before the step would leave the date of the record unmoved, and so expire its input.
#[test]
fn a_site_signs_no_batch_whose_time_hides_a_step() {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut simulation = start_settled_mesh(&limit_input_age(create_scenario(7, links)));
    let mesh = simulation.get_mesh().clone();
    let nodes = mesh.get_first_configuration().regions[0].0[0].members.clone();
    let (corrupt, device, items) = (nodes[5], nodes[6], Arc::new(Mutex::new(Vec::new())));
    let (injector, recorded) = (Injector::install_filter(&mut simulation, corrupt), items.clone());
    drop_items(&mut simulation, move |item| {
        recorded.lock().unwrap().push(item.clone());
        matches!(item, Item::Record { record, .. } if record.content.node == device)
    });
    injector.restore_filter(&mut simulation);
    simulation.submit_input(device, &[5.0]).unwrap();
    simulation.run_for(0.5);
    inject_fault(&mut simulation, FaultKind::Crash, &[device], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_until(2.5 * PERIOD_S);
    let (mut chunk, mut proposal, mut batch) = (Arc::default(), None, None);
    for item in items.lock().unwrap().drain(..) {
        match item {
            Item::Record { record, .. } if record.content.node == device => chunk = Arc::new(vec![record]),
            Item::Endorsement(endorsement) => proposal = Some(endorsement.content.proposal.clone()),
            Item::Batch(certificate, _) => batch = Some(certificate.content),
            _ => {}
        }
    }
    let (proposal, Batch { region, header, .. }) = (proposal.unwrap(), batch.unwrap());
    let fetch = Item::Fetch(vec![Dependency::Table(proposal.tables[0])]);
    injector.send_items(&mut simulation, [(nodes[0], fetch)]);
    simulation.run_for(2.0);
    let base = items.lock().unwrap().iter().find_map(|item| match item {
        Item::Table(_, delta) => Table::create_blank(&mesh, region, false).apply_delta(delta),
        _ => None,
    });
    let (base, round) = (base.unwrap(), proposal.round.get_next());
    for (closed_ms, steps, is_signed) in
        [(header.closed_ms, &proposal.extension.clock_steps, true), (0, &ClockSteps::default(), false)]
    {
        let header = BatchHeader { leader: corrupt, closed_ms, ..header };
        let table = base.apply_records(&mesh, round, steps, [&chunk[0].content]).get_digest();
        let statement = Batch { round, region, table, header }.get_digest(&mesh);
        let chunks = vec![Digest::compute("record chunk", &chunk).to_prefix()];
        let (merged, unheard) = (Vec::new(), NodeSet::default());
        let body = RequestBody::SignBatch { round, region, header, merged, chunks, unheard };
        let request = injector.sign_value(&simulation, Request { author: corrupt, statement, body });
        let sent = [Item::Records(round, chunk.clone()), Item::Request(request)];
        injector.send_items(&mut simulation, sent.map(|item| (nodes[0], item)));
        simulation.run_for(2.0);
        let is_vote =
            |item: &Item| matches!(item, Item::Vote(vote) if vote.statement == statement.to_prefix());
        assert_eq!(items.lock().unwrap().iter().any(is_vote), is_signed, "closed_ms {closed_ms}");
    }
}

/// Steps all clocks forward by 7,200 s, and back by `backward_s` once device 6 has had its input 50 acknowledged and has stopped.
/// Returns the total `age_s` later, with the new input 2 of device 0.
fn measure_total_after_undone_step(backward_s: f64, age_s: f64) -> f64 {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, nodes[6], 50.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, -backward_s);
    simulation.run_for(age_s);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    run_fresh_round(&mut simulation, NodeId(0))
}

#[test]
fn a_partly_undone_step_expires_no_recent_input() {
    assert_eq!(measure_total_after_undone_step(5400.0, 2.0 * PERIOD_S), 57.0);
}

#[test]
fn an_input_from_between_a_step_and_its_undoing_expires_by_its_true_age() {
    assert_eq!(
        measure_total_after_undone_step(7200.0, MAX_AGE_S + PERIOD_S),
        2.0,
        "the expired input counts"
    );
}

#[test]
fn the_input_of_an_absent_device_expires_by_its_true_age_after_backward_steps() {
    for offsets_s in
        [[14_400.0, -8400.0], [-7200.0, 0.0], [-7200.0, 7200.0], [-7200.0, 3000.0], [-300.0, -240.0]]
    {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let nodes = list_devices(&simulation);
        acknowledge_input(&mut simulation, nodes[6], 50.0);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes[6..], PERMANENT_S);
        for offset_s in offsets_s {
            step_clocks(&mut simulation, &nodes, offset_s);
            simulation.run_for(PERIOD_S);
            assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 56.0, "offsets_s {offsets_s:?}");
        }
        // At the last two times, the last pair's clocks have passed the input's date again.
        for (excess_s, expected) in [(-10.0, 57.0), (50.0, 2.0), (400.0, 2.0), (700.0, 2.0)] {
            simulation.run_until(MAX_AGE_S + excess_s);
            acknowledge_input(&mut simulation, NodeId(0), 2.0);
            let total = run_fresh_round(&mut simulation, NodeId(0));
            assert_eq!(total, expected, "offsets_s {offsets_s:?}, excess_s {excess_s}");
        }
    }
}

/// See `journal/bugs/clocks/undone_clock_step_extends_input.md`.
#[test]
#[should_panic(expected = "the expired inputs count")]
fn known_issue_inputs_expire_after_a_backward_step_during_a_restart_of_all_devices() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    step_clocks(&mut simulation, &nodes, -7200.0);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 5.0, "the expired inputs count");
}

/// See `journal/bugs/clocks/restart_revives_expired_input.md`.
#[test]
#[should_panic(expected = "the recent input has expired")]
fn known_issue_an_input_from_a_reset_clock_counts_if_the_clock_is_set_before_the_next_boot() {
    let (mut simulation, nodes) = (start_settled_mesh(&limit_input_age(create_ring(7))), [NodeId(6)]);
    simulation.run_for(MAX_AGE_S);
    isolate_nodes(&mut simulation, &nodes, 4.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: -7200.0 }, &nodes, 2.5);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[5.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0, "the recent input has expired");
}

#[test]
fn an_input_that_an_unchecked_step_has_dated_again_expires_after_a_restart() {
    let links = (0..6).map(|node| (node, (node + 1) % 6)).chain([(0, 6)]);
    let (mut simulation, nodes) =
        (start_settled_mesh(&limit_input_age(create_scenario(7, links))), [NodeId(6)]);
    isolate_nodes(&mut simulation, &nodes, 2.0 * PERIOD_S);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[50.0]).unwrap();
    simulation.run_for(PERIOD_S);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: 7200.0 }, &nodes, 50.0);
    simulation.run_for(55.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    for (time_s, expected) in [(MAX_AGE_S - PERIOD_S, 57.0), (MAX_AGE_S + 3.0 * PERIOD_S, 2.0)] {
        simulation.run_until(time_s);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), expected, "time_s {time_s}");
    }
}
