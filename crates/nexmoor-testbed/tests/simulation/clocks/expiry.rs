//! The age of an input is an upper bound. A wrong clock expires no input, and a step of all clocks extends none.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::Item;
use nexmoor_plan::{Deployment, NewEpoch};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    MAX_AGE_S, PERIOD_S, PERMANENT_S, assert_expired_inputs, assert_lifetime, create_grid, drop_clock_polls,
    get_first_proposer, limit_input_age, list_devices, list_nearest_devices, start_settled_mesh, step_clocks,
};
use crate::resilience::list_settled_answers;
use crate::schedules::injector::Injector;
use crate::schedules::{
    SETTLE_S, acknowledge_input, drop_items, drop_items_if_sent, get_total, inject_fault, isolate_nodes,
    run_fresh_round,
};
use crate::support::{create_ring, create_scenario};

/// Asserts that every answer that has settled so far has `count` contributors.
#[track_caller]
fn assert_contributor_count(simulation: &Simulation, count: u32) {
    let mut answers = list_settled_answers(simulation.get_history());
    assert_eq!(answers.find(|answer| answer.contributor_count != count), None);
}

/// Returns a ring of 7 in which device 6 has had its input 50 acknowledged and has stopped, and the time of that input.
fn start_with_absent_device() -> (Simulation, f64) {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let submitted_s = simulation.get_time_s();
    acknowledge_input(&mut simulation, NodeId(6), 50.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    (simulation, submitted_s)
}

fn step_all_clocks(simulation: &mut Simulation, offset_s: f64) {
    let nodes = list_devices(simulation);
    step_clocks(simulation, &nodes, offset_s);
}

/// Asserts that a new input of device 0 counts, and that the inputs of all other devices have expired.
#[track_caller]
fn assert_only_new_input_counts(simulation: &mut Simulation) {
    let others = list_devices(simulation).split_off(1);
    assert_expired_inputs(simulation, &others, 2.0);
}

/// Asserts that the input of the stopped device 6 has expired, and that those of the running devices count by their true age.
#[track_caller]
fn assert_absent_input_is_expired(simulation: &mut Simulation) {
    match simulation.get_time_s() < MAX_AGE_S {
        true => assert_expired_inputs(simulation, &[NodeId(6)], 7.0),
        false => assert_only_new_input_counts(simulation),
    }
}

/// Asserts that the inputs of the running devices count, and that of device 6 has expired.
#[track_caller]
fn assert_inputs_after_step(simulation: &mut Simulation) {
    assert_expired_inputs(simulation, &[NodeId(6)], 7.0);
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
    crate::schedules::clear_edits(&mut simulation);
    assert_eq!(run_fresh_round(&mut simulation, nodes[0]), 20.0);
    assert_contributor_count(&simulation, 16);
}

/// The batch closes before any member has noticed that its neighbors disagree.
#[test]
fn wrong_clocks_around_a_collecting_site_misdate_no_input() {
    for delay_s in [0.2, 1.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
        let leader = simulation.find_leader(Role::RegionLeader(0));
        let (area, node) = (list_nearest_devices(&simulation, leader, 11), NodeId((leader.0 + 20) % 40));
        step_clocks(&mut simulation, &area, -7200.0);
        inject_fault(&mut simulation, FaultKind::Crash, &area, 0.1);
        simulation.run_for(delay_s);
        simulation.submit_input(node, &[50.0]).unwrap();
        simulation.update_agent(node, |agent, now| agent.request_round(now));
        simulation.run_for(2.0 * PERIOD_S);
        assert_eq!(get_total(&simulation, node), Some(89.0), "delay_s {delay_s}");
    }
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
fn a_step_of_all_clocks_extends_no_earlier_input_and_the_later_ones_expire_by_their_true_age() {
    for offset_s in [7200.0, -7200.0] {
        let (mut simulation, first_s) = start_with_absent_device();
        step_all_clocks(&mut simulation, offset_s);
        simulation.run_for(PERIOD_S);
        match offset_s > 0.0 {
            true => assert_expired_inputs(&mut simulation, &[], 57.0),
            false => assert_absent_input_is_expired(&mut simulation),
        }
        simulation.run_until(if offset_s > 0.0 { first_s } else { 0.0 } + MAX_AGE_S + 10.0);
        assert_only_new_input_counts(&mut simulation);
        let is_expired = |mesh: &Simulation| mesh.get_status(NodeId(5)).unwrap().is_input_expired;
        assert!(is_expired(&simulation));
        let submitted_s = simulation.get_time_s();
        acknowledge_input(&mut simulation, NodeId(5), 50.0);
        assert!(!is_expired(&simulation));
        inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(5)], PERMANENT_S);
        assert_lifetime(&mut simulation, NodeId(5), submitted_s + MAX_AGE_S, 10.0);
    }
}

#[test]
fn two_short_forward_steps_add_nothing_to_the_age() {
    let (mut simulation, submitted_s) = start_with_absent_device();
    for offset_s in [200.0, 100.0] {
        step_all_clocks(&mut simulation, offset_s);
        simulation.run_for(PERIOD_S);
    }
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

/// The root has run across the correction, and not across the outage that it corrects.
#[test]
fn a_correction_of_saved_clocks_adds_the_outage_only_to_the_ages_from_before_it() {
    let (mut simulation, first_s) = start_with_absent_device();
    let nodes = Vec::from_iter((0..6).map(NodeId));
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 2.0 * PERIOD_S);
    step_clocks(&mut simulation, &nodes, -2.0 * PERIOD_S);
    simulation.run_for(3.0 * PERIOD_S);
    let second_s = simulation.get_time_s();
    acknowledge_input(&mut simulation, NodeId(5), 20.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(5)], PERMANENT_S);
    step_clocks(&mut simulation, &nodes, 2.0 * PERIOD_S);
    assert_lifetime(&mut simulation, NodeId(6), first_s + MAX_AGE_S, 10.0);
    for (margin_s, total) in [(-10.0, 22.0), (10.0, 2.0)] {
        simulation.run_until(second_s + MAX_AGE_S + margin_s);
        assert_eq!(super::measure_inputs(&mut simulation).0, total);
    }
}

#[test]
fn a_switch_keeps_a_decided_step() {
    for offset_s in [7200.0, -15.0] {
        let (mut simulation, submitted_s) = start_with_absent_device();
        step_all_clocks(&mut simulation, offset_s);
        simulation.run_for(PERIOD_S);
        simulation.plan_update(&limit_input_age(create_ring(7)).deployment, &[]).unwrap();
        assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
        assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
        assert_eq!(simulation.get_manifest_version(NodeId(0)), 2);
    }
}

#[test]
fn a_forward_step_around_the_root_extends_no_input() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
    let area = list_nearest_devices(&simulation, get_first_proposer(&simulation), 13);
    let node = list_devices(&simulation).into_iter().rfind(|node| !area.contains(node)).unwrap();
    simulation.run_until(PERIOD_S + 20.0);
    acknowledge_input(&mut simulation, node, 50.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], PERMANENT_S);
    step_clocks(&mut simulation, &area, 40.0);
    assert_lifetime(&mut simulation, node, PERIOD_S + 20.0 + MAX_AGE_S, 10.0);
}

/// No round shows an earlier time than the one before it. One of the steps ends in the second that the log already states.
#[test]
fn a_backward_step_that_is_shorter_than_the_time_since_the_latest_round_expires_the_earlier_inputs() {
    for (length_s, delay_s) in [(46.0, 2.0), (47.0, 0.0), (48.0, 2.0), (40.0, 2.0 * PERIOD_S), (36.0, 2.0)] {
        let (mut simulation, _) = start_with_absent_device();
        simulation.run_until(2.0 * PERIOD_S - 12.0);
        step_all_clocks(&mut simulation, -length_s);
        simulation.run_for(delay_s);
        acknowledge_input(&mut simulation, NodeId(0), 3.0);
        simulation.run_for(10.0);
        assert_inputs_after_step(&mut simulation);
        let submitted_s = simulation.get_time_s();
        acknowledge_input(&mut simulation, NodeId(5), 50.0);
        assert_lifetime(&mut simulation, NodeId(5), submitted_s + MAX_AGE_S, 10.0);
    }
}

#[test]
fn a_short_backward_step_around_the_root_expires_no_input() {
    for has_poll_loss in [false, true] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
        let area = list_nearest_devices(&simulation, get_first_proposer(&simulation), 13);
        simulation.run_until(2.0 * PERIOD_S - 12.0);
        if has_poll_loss {
            drop_clock_polls(&mut simulation);
        }
        step_clocks(&mut simulation, &area, -40.0);
        simulation.run_for(PERIOD_S);
        crate::schedules::clear_edits(&mut simulation);
        simulation.run_for(2.0 * PERIOD_S);
        assert_expired_inputs(&mut simulation, &[], 41.0);
    }
}

/// Only the proposer has measured the time before the step.
#[test]
fn a_short_backward_step_that_the_root_cannot_confirm_stops_no_round() {
    let (mut simulation, submitted_s) = start_with_absent_device();
    let proposer = get_first_proposer(&simulation);
    let others = Vec::from_iter((0..6).map(NodeId).filter(|node| *node != proposer));
    simulation.run_until(2.0 * PERIOD_S - 13.0);
    inject_fault(&mut simulation, FaultKind::Crash, &others, 1.0);
    step_all_clocks(&mut simulation, -40.0);
    simulation.run_for(30.0);
    acknowledge_input(&mut simulation, NodeId(0), 3.0);
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S + 20.0, 30.0);
}

/// A later proposer has measured the step, and leads once the first one owes that round.
#[test]
fn a_short_backward_step_during_a_restart_of_the_proposer_expires_the_earlier_inputs() {
    let (mut simulation, _) = start_with_absent_device();
    let proposer = get_first_proposer(&simulation);
    simulation.run_until(2.0 * PERIOD_S - 13.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 0.1);
    step_all_clocks(&mut simulation, -40.0);
    simulation.run_for(2.0 * PERIOD_S);
    assert_absent_input_is_expired(&mut simulation);
}

/// The clocks have passed the voided dates again, and too few council members are left to attest the log's time.
#[test]
fn an_epoch_revives_no_voided_input_and_keeps_the_later_ones() {
    let scenario = limit_input_age(create_ring(9));
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(3.5 * PERIOD_S);
    // After a restart, no measurement corrects the date of this input.
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(1)], 0.1);
    step_all_clocks(&mut simulation, -2.0 * PERIOD_S);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(2), 50.0);
    let lost = Vec::from_iter((3..9).map(NodeId));
    inject_fault(&mut simulation, FaultKind::Crash, &lost, PERMANENT_S);
    let names = Vec::from_iter(lost.iter().map(|node| node.0.to_string()));
    let unix_time = simulation.get_unix_time() - Duration::from_secs_f64(2.0 * PERIOD_S);
    let new_epoch = Some(NewEpoch { unix_time, lost: names.clone() });
    simulation.plan_update(&Deployment { new_epoch, ..scenario.deployment }, &[]).unwrap();
    assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    simulation.run_for(2.5 * PERIOD_S);
    simulation.submit_suspension(NodeId(0), names).unwrap();
    simulation.run_for(PERIOD_S);
    assert_eq!(super::measure_inputs(&mut simulation), (52.0, vec![NodeId(1)]));
}

/// No client asks for a round, and the clocks return to cycles that have had theirs.
#[test]
fn a_backward_step_is_noticed_before_the_clocks_have_passed_the_time_of_the_log_again() {
    let (mut simulation, _) = start_with_absent_device();
    simulation.run_until(MAX_AGE_S - 2.0 * PERIOD_S);
    step_all_clocks(&mut simulation, -5.0 * PERIOD_S);
    simulation.run_for(5.5 * PERIOD_S);
    assert_only_new_input_counts(&mut simulation);
}

#[test]
fn a_backward_step_just_after_a_restart_of_the_proposer_expires_the_earlier_inputs() {
    let mut scenario = limit_input_age(create_ring(7));
    scenario.deployment.radio.medium = Medium::Hopping;
    let mut simulation = start_settled_mesh(&scenario);
    let proposer = get_first_proposer(&simulation);
    acknowledge_input(&mut simulation, NodeId(6), 50.0);
    simulation.run_for(2.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    simulation.run_for(5.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 0.1);
    simulation.run_for(0.15);
    step_all_clocks(&mut simulation, -7200.0);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    assert_only_new_input_counts(&mut simulation);
}

/// Each disk, message and clock reading of a forward step also occurs after an outage of that length.
#[test]
fn a_step_during_a_restart_of_all_devices_expires_and_lists_their_inputs() {
    for (offset_s, delay_s) in [(7200.0, 0.0), (MAX_AGE_S, PERIOD_S)] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let nodes = list_devices(&simulation);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
        simulation.run_for(delay_s);
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(PERIOD_S);
        assert_only_new_input_counts(&mut simulation);
    }
}

#[test]
fn inputs_expire_after_a_backward_step_during_a_restart_of_all_devices() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    step_clocks(&mut simulation, &nodes, -7200.0);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    assert_only_new_input_counts(&mut simulation);
}

#[test]
fn inputs_expire_when_saved_clocks_are_corrected_after_an_outage() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, MAX_AGE_S);
    step_clocks(&mut simulation, &nodes, -MAX_AGE_S);
    simulation.run_for(MAX_AGE_S + PERIOD_S);
    step_clocks(&mut simulation, &nodes, MAX_AGE_S);
    simulation.run_for(PERIOD_S);
    assert_only_new_input_counts(&mut simulation);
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

#[test]
fn a_proposer_that_pauses_or_restarts_across_the_correction_of_a_backward_step_lists_the_expired_inputs() {
    for fault in [FaultKind::Pause, FaultKind::Crash] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(10)));
        let (nodes, proposer) = (list_devices(&simulation), get_first_proposer(&simulation));
        let (client, absent) = (NodeId((proposer.0 + 5) % 10), NodeId((proposer.0 + 1) % 10));
        assert_ne!(absent, NodeId(0));
        inject_fault(&mut simulation, FaultKind::Crash, &[absent], PERMANENT_S);
        run_fresh_round(&mut simulation, client);
        inject_fault(&mut simulation, fault.clone(), &[proposer], 100.0);
        let end_s = simulation.get_time_s() + 95.0;
        step_clocks(&mut simulation, &nodes, -7200.0);
        simulation.run_for(30.0);
        acknowledge_input(&mut simulation, client, 5.0);
        assert_eq!(run_fresh_round(&mut simulation, client), 12.0);
        simulation.run_until(end_s);
        step_clocks(&mut simulation, &nodes, 7200.0);
        inject_fault(&mut simulation, FaultKind::Loss { probability: 1.0 }, &nodes, 5.0);
        simulation.run_for(PERIOD_S);
        // The paused proposer has measured the age of its input, which a new one replaces at device 0.
        let is_lost =
            |node: &NodeId| *node == absent || (*node == proposer && node.0 > 0 && fault == FaultKind::Crash);
        let expired = Vec::from_iter(nodes.iter().copied().filter(is_lost));
        let total = if client.0 == 0 { 11.0 } else { 15.0 } - expired.len() as f64;
        assert_expired_inputs(&mut simulation, &expired, total);
    }
}

#[test]
fn a_backward_step_revives_no_expired_input_and_its_correction_keeps_the_later_ones() {
    let (mut simulation, _) = start_with_absent_device();
    simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
    step_all_clocks(&mut simulation, -MAX_AGE_S / 2.0);
    simulation.run_for(PERIOD_S);
    assert_only_new_input_counts(&mut simulation);
    let submitted_s = simulation.get_time_s();
    acknowledge_input(&mut simulation, NodeId(5), 50.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(5)], PERMANENT_S);
    step_all_clocks(&mut simulation, MAX_AGE_S / 2.0);
    assert_lifetime(&mut simulation, NodeId(5), submitted_s + MAX_AGE_S, 10.0);
}

#[test]
fn no_sequence_of_steps_with_a_backward_one_revives_an_input() {
    let sequences_s: [&[f64]; 6] = [
        &[14_400.0, -8400.0],
        &[7200.0, -7200.0],
        &[-7200.0],
        &[-7200.0, 7200.0],
        &[-7200.0, 3000.0],
        &[-300.0, -240.0],
    ];
    for (offsets_s, interval_s) in
        sequences_s.into_iter().flat_map(|offsets_s| [(offsets_s, PERIOD_S), (offsets_s, 15.0)])
    {
        let (mut simulation, _) = start_with_absent_device();
        for (index, offset_s) in offsets_s.iter().enumerate() {
            step_all_clocks(&mut simulation, *offset_s);
            simulation.run_for(interval_s);
            match index == 0 && *offset_s > 0.0 {
                true => assert_expired_inputs(&mut simulation, &[], 57.0),
                false => assert_inputs_after_step(&mut simulation),
            }
        }
        // At the last two times, the last sequence's clocks have passed the input's date again.
        for excess_s in [-10.0, 50.0, 400.0, 700.0] {
            simulation.run_until(MAX_AGE_S + excess_s);
            assert_absent_input_is_expired(&mut simulation);
        }
    }
}

#[test]
fn an_input_from_between_a_step_and_its_undoing_expires() {
    for backward_s in [5400.0, 7200.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        step_all_clocks(&mut simulation, 7200.0);
        simulation.run_for(PERIOD_S);
        acknowledge_input(&mut simulation, NodeId(6), 50.0);
        inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
        step_all_clocks(&mut simulation, -backward_s);
        for delay_s in [2.0 * PERIOD_S, MAX_AGE_S] {
            simulation.run_for(delay_s);
            assert_absent_input_is_expired(&mut simulation);
        }
    }
}

#[test]
fn two_switches_keep_the_date_of_an_absent_device_and_the_expiry_by_a_backward_step() {
    let scenario = limit_input_age(create_ring(7));
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(3.5 * PERIOD_S);
    // After a restart, no measurement corrects the dates of these inputs.
    inject_fault(&mut simulation, FaultKind::Crash, &[1, 2, 3, 4, 5].map(NodeId), 0.1);
    step_all_clocks(&mut simulation, -2.0 * PERIOD_S);
    simulation.run_for(PERIOD_S);
    let submitted_s = simulation.get_time_s();
    acknowledge_input(&mut simulation, NodeId(6), 50.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    for version in [2, 3] {
        let base_round = simulation.plan_update(&scenario.deployment, &[]).unwrap().mesh.get_base_round();
        assert_eq!(simulation.submit_manifest(NodeId(0), version), Some(Ok(())));
        assert!(
            simulation
                .wait_until(4.0 * PERIOD_S, |mesh| mesh.get_status(NodeId(0)).unwrap().round > base_round)
        );
        assert_expired_inputs(&mut simulation, &[1, 2, 3, 4, 5].map(NodeId), 52.0);
    }
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

#[test]
fn a_step_keeps_an_input_that_its_running_device_has_yet_to_deliver() {
    for offset_s in [7200.0, MAX_AGE_S / 3.0, -7200.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let submitted_s = simulation.get_time_s();
        drop_items(
            &mut simulation,
            |item| matches!(item, Item::Record { record, .. } if record.content.node == NodeId(6)),
        );
        simulation.submit_input(NodeId(6), &[50.0]).unwrap();
        simulation.run_for(MAX_AGE_S / 2.0);
        step_all_clocks(&mut simulation, offset_s);
        simulation.run_for(2.0 * PERIOD_S);
        crate::schedules::clear_edits(&mut simulation);
        assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
    }
}

/// The record waits at its leader, and its device cannot sign another.
#[test]
fn a_record_that_waits_for_its_batch_loses_no_age() {
    let mut scenario = limit_input_age(create_ring(7));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(45);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(PERIOD_S + 0.5);
    simulation.submit_input(NodeId(6), &[50.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    simulation.run_until(MAX_AGE_S);
    simulation.submit_input(NodeId(0), &[2.0]).unwrap();
    for (offset_s, expected) in [(-5.0, 52.0), (5.0, 2.0)] {
        simulation.run_until(PERIOD_S + MAX_AGE_S + offset_s);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), expected, "offset_s {offset_s}");
    }
}

/// Returns a grid of several shards, and a device of the last shard that is no member of its collecting site.
fn start_sharded_mesh() -> (Simulation, NodeId) {
    let mut scenario = limit_input_age(create_grid(6));
    scenario.deployment.workflow.policy.shard_size = 12;
    let simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let (shard, site) = mesh.get_first_configuration().collecting_sites.last_key_value().unwrap();
    let mut nodes = mesh.get_zone_nodes(*shard).iter().copied();
    (simulation, nodes.rfind(|node| *node != NodeId(0) && !site.contains(*node)).unwrap())
}

/// The device stops, so it cannot sign another record. The storing sites get its input only from the delayed batch.
#[test]
fn an_input_in_a_shard_batch_expires_on_time_however_late_the_batch_arrives() {
    for delay_s in [0.0, 20.0, 150.0] {
        let (mut simulation, node) = start_sharded_mesh();
        let mesh = simulation.get_mesh().clone();
        let shard = mesh.get_node_shard(node);
        let leader = simulation.find_leader(Role::RegionLeader(0));
        let mut neighbors = mesh.get_neighbors(leader).iter().map(|neighbor| neighbor.node);
        let sender = neighbors.find(|neighbor| mesh.get_node_shard(*neighbor) != shard).unwrap();
        let injector = Injector::install_filter(&mut simulation, sender);
        simulation.run_for(5.0);
        let submitted_s = simulation.get_time_s();
        let (held_batch, is_delaying) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(true)));
        let (batch_slot, flag) = (held_batch.clone(), is_delaying.clone());
        let hold_batch = move |item: &Item| {
            matches!(item, Item::ShardBatch { batch, .. } if batch.header.shard == shard) && {
                batch_slot.get_or_init(|| item.clone());
                flag.load(Ordering::Relaxed)
            }
        };
        drop_items(&mut simulation, hold_batch.clone());
        simulation.submit_input(node, &[50.0]).unwrap();
        assert!(simulation.wait_until(SETTLE_S, |_| held_batch.get().is_some()));
        inject_fault(&mut simulation, FaultKind::Crash, &[node], PERMANENT_S);
        drop_items_if_sent(&mut simulation, move |item| match item {
            Item::Record { record, .. } => record.content.node == node,
            Item::Records(_, chunk) => chunk.iter().any(|record| record.content.node == node),
            _ => hold_batch(item),
        });
        simulation.run_for(delay_s);
        assert!(get_total(&simulation, NodeId(0)).is_none_or(|total| total < 50.0), "delay_s {delay_s}");
        is_delaying.store(false, Ordering::Relaxed);
        // A collecting leader stops repeating a batch that stays unconfirmed, so another device delivers a copy.
        injector.restore_filter(&mut simulation);
        injector.send_items(&mut simulation, [(leader, held_batch.get().unwrap().clone())]);
        assert_lifetime(&mut simulation, node, submitted_s + MAX_AGE_S, 10.0);
        assert_only_new_input_counts(&mut simulation);
    }
}

/// The device cannot check its clock, so the site would take the wait of an old record at the leader for a clock error.
#[test]
fn an_input_ages_while_its_restarted_device_is_cut_off() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let leader = simulation.find_leader(Role::RegionLeader(0));
    let node = NodeId(leader.0 + 1);
    isolate_nodes(&mut simulation, &[leader, node], 2.0 * PERIOD_S + 25.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
    simulation.run_until(2.0 * PERIOD_S + 2.0);
    simulation.submit_input(node, &[50.0]).unwrap();
    simulation.run_until(2.0 * PERIOD_S + 44.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], PERMANENT_S);
    assert_lifetime(&mut simulation, node, 2.0 * PERIOD_S + 2.0 + MAX_AGE_S, 10.0);
}

/// The device stops, so it cannot replace the record that its leader holds.
#[test]
fn a_record_with_an_unchecked_clock_does_not_outlast_the_wait_that_a_site_assumes() {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let leader = simulation.find_leader(Role::RegionLeader(0));
    let (node, submitted_s) = (NodeId(leader.0 + 1), PERIOD_S + 22.0);
    simulation.run_until(PERIOD_S + 20.0);
    isolate_nodes(&mut simulation, &[leader, node], 3.0 * PERIOD_S);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
    simulation.run_until(submitted_s);
    simulation.submit_input(node, &[50.0]).unwrap();
    simulation.run_for(2.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], MAX_AGE_S + PERIOD_S);
    for delay_s in [10.0, 2.0 * PERIOD_S] {
        simulation.run_until(submitted_s + MAX_AGE_S + delay_s);
        assert_only_new_input_counts(&mut simulation);
    }
}

#[test]
fn a_step_adds_nothing_to_the_age_in_the_status_of_a_running_device() {
    for offset_s in [7200.0, -7200.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        step_all_clocks(&mut simulation, offset_s);
        simulation.run_for(PERIOD_S);
        let age_s = simulation.get_status(NodeId(6)).unwrap().input_age.unwrap().as_secs_f64();
        assert!((age_s - simulation.get_time_s()).abs() < 10.0, "age_s {age_s}");
    }
}

/// The clocks were saved `lag_s` before the outage, so the first round after it goes back.
#[test]
fn saved_clocks_behind_the_log_expire_the_inputs_from_before_the_outage() {
    for (outage_s, lag_s) in [(MAX_AGE_S, PERIOD_S), (1.0, PERIOD_S), (MAX_AGE_S, 12.0)] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let (nodes, error_s) = (list_devices(&simulation), outage_s + lag_s);
        run_fresh_round(&mut simulation, NodeId(0));
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, outage_s);
        step_clocks(&mut simulation, &nodes, -error_s);
        simulation.run_for(outage_s + 2.0 * PERIOD_S);
        // A lag within the tolerance of the signers shows only at the correction.
        if lag_s == PERIOD_S {
            assert_only_new_input_counts(&mut simulation);
        }
        step_clocks(&mut simulation, &nodes, error_s);
        simulation.run_for(2.0 * PERIOD_S);
        assert_only_new_input_counts(&mut simulation);
    }
}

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
