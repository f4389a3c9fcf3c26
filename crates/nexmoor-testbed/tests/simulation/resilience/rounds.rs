//! Faults cause no more rounds than they must, and a round that is needed does start.

use std::sync::Arc;

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{NodeId, Reason, Round, ZoneId};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{SETTLE_S, assert_total, get_answer, start_ring, submit_input};
use crate::defences::{
    MEAN, TOTAL, create_scenario, edit_messages, inject_fault, list_ring_links, start_settled_mesh,
};

fn get_round(simulation: &Simulation) -> Round {
    get_answer(simulation, 0, TOTAL).round
}

#[test]
fn a_request_that_the_firmware_dropped_is_repeated() {
    let mut simulation = start_ring(8);
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::Silent), &[3], 5.0);
    assert!(submit_input(&mut simulation, 3, 5.0, 5.0));
    assert_total(&mut simulation, 0..8, 12.0, SETTLE_S);
}

#[test]
fn a_returned_request_that_the_firmware_dropped_is_repeated() {
    let mut simulation = start_settled_mesh(&create_scenario(2, [(0, 1)]));
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::Silent), &[1], 5.0);
    assert!(submit_input(&mut simulation, 0, 5.0, 5.0));
    assert_total(&mut simulation, 0..2, 6.0, SETTLE_S);
}

#[test]
fn a_hello_that_the_firmware_dropped_is_repeated() {
    let mut simulation = start_settled_mesh(&create_scenario(2, [(0, 1)]));
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::Silent), &[1], 20.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[0], 1.0);
    simulation.run_for(20.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).reason, Some(Reason::CatchingUp));
    assert_total(&mut simulation, 0..2, 2.0, SETTLE_S);
}

#[test]
fn restarted_root_witnesses_let_a_late_device_complete_their_round() {
    let mut simulation = start_ring(12);
    let site: Vec<_> = simulation.get_mesh().get_zone(ZoneId::ROOT).site.iter().map(|node| node.0).collect();
    let mut others = (0..12).filter(|node| !site.contains(node));
    let (requester, late_node) = (others.next().unwrap(), others.next().unwrap());
    let round = get_round(&simulation).get_next();
    let is_incomplete =
        |mesh: &Simulation| get_answer(mesh, site[0], MEAN).reason == Some(Reason::MissingDevices);
    inject_fault(&mut simulation, FaultKind::Pause, &[late_node], 12.0);
    assert!(submit_input(&mut simulation, requester, 2.0, 10.0) && is_incomplete(&simulation));
    inject_fault(&mut simulation, FaultKind::Crash, &site[..2], 0.5);
    simulation.run_for(1.9);
    assert!(is_incomplete(&simulation));
    assert_total(&mut simulation, 0..12, 13.0, SETTLE_S);
    assert_eq!(get_round(&simulation), round);
}

/// Only the witnesses hold the input of device 13, and their replies to its first fetch are lost.
#[test]
fn a_device_that_lost_its_input_asks_its_witnesses_before_it_signs() {
    let mut simulation =
        start_settled_mesh(&create_scenario(14, list_ring_links(12).chain([(0, 12), (12, 13)])));
    let round = get_round(&simulation);
    edit_messages(&mut simulation, 0..12, |message| {
        if let Message::Routed(envelope) = message
            && matches!(envelope.item, Item::Record(_))
            && envelope.attempt == 0
            && envelope.destination.is_none()
        {
            envelope.targets.clear();
        }
    });
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[12, 13], 1.0);
    simulation.run_for(2.0);
    assert!(submit_input(&mut simulation, 6, 2.0, 0.1));
    assert_total(&mut simulation, 0..14, 15.0, SETTLE_S);
    assert_eq!(get_round(&simulation), round.get_next());
}

#[test]
fn a_device_behind_a_corrupt_relay_stops_requesting_rounds() {
    let mut simulation =
        start_settled_mesh(&create_scenario(22, list_ring_links(20).chain([(0, 20), (20, 21)])));
    let round = get_round(&simulation);
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::Nan), &[20], 1000.0);
    assert!(submit_input(&mut simulation, 5, 2.0, 600.0));
    assert!(simulation.is_settled(NodeId(10)));
    assert!(get_round(&simulation).0 <= round.0 + 3, "{:?} after {round:?}", get_round(&simulation));
}

/// The relay passes the record of device 21 on, and garbles only aggregates.
#[test]
fn a_device_that_hears_only_garbage_requests_no_round_and_gets_the_roots_after_the_repair() {
    let mut simulation =
        start_settled_mesh(&create_scenario(22, list_ring_links(20).chain([(0, 20), (20, 21)])));
    let round = get_round(&simulation).get_next();
    edit_messages(&mut simulation, [20], |message| {
        if let Message::Root(signed) | Message::Routed(Envelope { item: Item::Aggregate(signed), .. }) =
            message
        {
            Arc::make_mut(signed).aggregate.rank += 1;
        }
    });
    assert!(submit_input(&mut simulation, 5, 2.0, 60.0));
    assert_eq!(get_answer(&simulation, 21, MEAN).reason, Some(Reason::InProgress));
    assert_eq!(get_round(&simulation), round);
    edit_messages(&mut simulation, [20], |_| {});
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_answer(mesh, 21, MEAN).contributor_count == 22));
    assert_eq!(get_round(&simulation), round);
}
