//! A binding round counts the second reading of a window, although a leader holds the first and so does not poll its device.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Item, Message, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::super::{PERIOD_S, SHARE, assert_total, create_scenario, has_binding_answers, start_settled_mesh};
use super::list_site_members;
use crate::schedules::injector::Injector;
use crate::schedules::{SETTLE_S, drop_items, edit_messages, inject_fault};

const WINDOW_END_S: f64 = PERIOD_S + 20.0;

/// Returns a settled mesh of seven adjacent devices, and those in the order in which they lead.
fn start_mesh() -> (Simulation, Vec<NodeId>) {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut scenario = create_scenario(7, links);
    scenario.deployment.workflow.policy.input_window = Duration::from_secs_f64(WINDOW_END_S - PERIOD_S);
    let simulation = start_settled_mesh(&scenario);
    let members = list_site_members(&simulation, 0);
    (simulation, members)
}

fn submit_reading(simulation: &mut Simulation, time_s: f64, device: NodeId, value: f64) {
    simulation.run_until(time_s);
    simulation.submit_input(device, &[value]).unwrap();
}

fn drop_records(simulation: &mut Simulation, device: NodeId) {
    drop_items(
        simulation,
        move |item| matches!(item, Item::Record { record, .. } if record.content.node == device),
    );
}

/// Waits for the binding round, and returns the reading of `device` that it counts.
#[track_caller]
fn wait_for_bound_reading(simulation: &mut Simulation, device: NodeId) -> f64 {
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, device)));
    simulation.get_agent(device).unwrap().get_binding_answers()[SHARE].value.as_ref().unwrap()[0].round()
}

#[test]
fn the_lost_record_of_a_later_reading_is_repeated() {
    // Readings that are over 1 s apart are no burst. A device forgets its first record after 16 further ones.
    for lost_count in [1, 16] {
        let (mut simulation, members) = start_mesh();
        let device = members[6];
        submit_reading(&mut simulation, PERIOD_S + 0.2, device, 2.0);
        simulation.run_for(0.5);
        drop_records(&mut simulation, device);
        for index in (1..=lost_count).map(f64::from) {
            submit_reading(&mut simulation, PERIOD_S + 0.2 + 1.02 * index, device, 2.0 + index);
        }
        simulation.run_for(0.5);
        crate::schedules::clear_edits(&mut simulation);
        assert_eq!(wait_for_bound_reading(&mut simulation, device), f64::from(2 + lost_count));
    }
}

#[test]
fn no_backoff_delays_a_later_reading_past_the_window() {
    for lead_s in [4.0, 6.0, 8.0, 12.0] {
        let (mut simulation, members) = start_mesh();
        let device = members[6];
        submit_reading(&mut simulation, PERIOD_S + 1.0, device, 2.0);
        simulation.run_for(1.0);
        drop_records(&mut simulation, device);
        submit_reading(&mut simulation, WINDOW_END_S - lead_s, device, 3.0);
        simulation.run_until(WINDOW_END_S - 1.1);
        crate::schedules::clear_edits(&mut simulation);
        assert_eq!(wait_for_bound_reading(&mut simulation, device), 3.0, "lead_s: {lead_s}");
    }
}

#[test]
fn a_reading_after_the_poll_of_another_member_reaches_the_holder_of_the_first() {
    let (mut simulation, members) = start_mesh();
    let (device, poller) = (members[6], members[1]);
    let injector = Injector::install_filter(&mut simulation, poller);
    submit_reading(&mut simulation, PERIOD_S + 1.0, device, 2.0);
    simulation.run_until(WINDOW_END_S - 1.0);
    let round = simulation.get_status(device).unwrap().round.get_next();
    injector.send_request(&mut simulation, &[device], RequestBody::Poll { round });
    simulation.run_for(0.5);
    // A member that leads a full poll of its own passes no record on.
    edit_messages(
        &mut simulation,
        [poller],
        |message| !matches!(message, Message::Routed(envelope) if matches!(envelope.item, Item::Record { .. })),
    );
    simulation.submit_input(device, &[3.0]).unwrap();
    assert_eq!(wait_for_bound_reading(&mut simulation, device), 3.0);
}

/// Asserts that the binding answers of `device` are settled on `counted_input`, and state that it is outdated.
#[track_caller]
fn assert_outdated(simulation: &mut Simulation, device: NodeId, counted_input: Option<&[f64]>) {
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, device)));
    for answer in simulation.get_agent(device).unwrap().get_binding_answers() {
        assert_eq!(
            (answer.reason, answer.counted_input.as_deref(), answer.is_input_outdated),
            (None, counted_input, true)
        );
    }
}

/// Starts a new mesh at `start_s`, or else in the previous cycle. Returns the devices that are absent in the binding round, and the one whose reading it lacks.
/// The first readings come just before the window's end at 5 s, and one of them is lost.
#[track_caller]
fn lose_first_reading(start_s: Option<f64>) -> (Vec<NodeId>, NodeId) {
    let mut simulation = Simulation::new(&crate::support::create_ring(7), 1).unwrap();
    let members = list_site_members(&simulation, 0);
    let device = members[6];
    if let Some(outage_s) = start_s.map(|start_s| start_s - simulation.get_time_s()) {
        inject_fault(&mut simulation, FaultKind::Crash, &members, outage_s);
    }
    simulation.run_until(4.95);
    drop_records(&mut simulation, device);
    members.iter().for_each(|node| simulation.submit_input(*node, &[1.0]).unwrap());
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, members[0])));
    let answer = &simulation.get_agent(members[0]).unwrap().get_binding_answers()[0];
    assert_eq!(answer.contributor_count, 6);
    assert_eq!((answer.counted_input.as_deref(), answer.is_input_outdated), (Some(&[1.0][..]), false));
    let absent = answer.absent.clone();
    if start_s.is_none() {
        assert_outdated(&mut simulation, device, None);
    }
    crate::schedules::clear_edits(&mut simulation);
    assert_total(&mut simulation, 0..7, 7.0);
    (absent, device)
}

#[test]
fn a_device_that_has_just_started_is_absent_if_its_first_reading_is_lost() {
    let (absent, device) = lose_first_reading(Some(4.0));
    assert_eq!(absent, [device], "the device is present without its reading");
}

#[test]
fn an_idle_device_is_present_and_reports_that_its_first_reading_is_lost() {
    assert_eq!(lose_first_reading(None).0, []);
}

#[test]
fn a_second_reading_or_a_withdrawal_that_misses_the_roll_call_outdates_the_binding_answer() {
    for is_withdrawal in [false, true] {
        let (mut simulation, members) = start_mesh();
        let device = members[6];
        submit_reading(&mut simulation, PERIOD_S + 1.0, device, 2.0);
        simulation.run_for(1.0);
        drop_records(&mut simulation, device);
        simulation.run_until(WINDOW_END_S - 1.0);
        match is_withdrawal {
            true => _ = simulation.update_agent(device, |agent, now| agent.delete_input(now)).unwrap(),
            false => simulation.submit_input(device, &[3.0]).unwrap(),
        }
        assert_eq!(wait_for_bound_reading(&mut simulation, device), 2.0);
        assert_outdated(&mut simulation, device, Some(&[2.0]));
    }
}

#[test]
fn a_device_that_takes_several_readings_reports_that_its_last_one_is_lost() {
    // The lost reading is the third of its window, or the second of the next window.
    for times_s in [&[1.0, 8.0][..], &[1.0, 8.0, PERIOD_S + 8.0]] {
        let (mut simulation, members) = start_mesh();
        let device = members[6];
        times_s.iter().for_each(|time_s| submit_reading(&mut simulation, PERIOD_S + time_s, device, 2.0));
        simulation.run_for(11.0);
        drop_records(&mut simulation, device);
        simulation.submit_input(device, &[3.0]).unwrap();
        assert_eq!(wait_for_bound_reading(&mut simulation, device), 2.0);
        assert_outdated(&mut simulation, device, Some(&[2.0]));
    }
}

/// After the restart, the counted input and the stored one have the same version.
#[test]
fn a_reading_after_the_binding_round_outdates_it_across_a_restart() {
    let (mut simulation, members) = start_mesh();
    let device = members[6];
    submit_reading(&mut simulation, PERIOD_S + 1.0, device, 2.0);
    assert_eq!(wait_for_bound_reading(&mut simulation, device), 2.0);
    assert!(!simulation.get_agent(device).unwrap().get_binding_answers()[SHARE].is_input_outdated);
    simulation.submit_input(device, &[3.0]).unwrap();
    simulation.run_for(0.1);
    assert_outdated(&mut simulation, device, Some(&[2.0]));
    inject_fault(&mut simulation, FaultKind::Crash, &[device], 0.5);
    simulation.run_for(1.0);
    assert_outdated(&mut simulation, device, Some(&[2.0]));
    let latest = &simulation.get_agent(device).unwrap().get_answers()[SHARE];
    assert_eq!((latest.counted_input.as_deref(), latest.is_input_outdated), (Some(&[3.0][..]), false));
}
