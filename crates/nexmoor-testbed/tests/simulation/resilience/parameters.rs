//! A parameter is acknowledged only once every quorum has a device that holds it.

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use super::{SETTLE_S, assert_total, submit_input};
use crate::defences::{
    ABSENCE_TIMEOUT_S, create_scenario, edit_messages, inject_fault, list_ring_links, start_settled_mesh,
};

/// Returns a ring of 9 devices with the chain 0, 9, 10, 11 attached. A quorum can do without three devices.
fn start_ring_with_chain() -> Simulation {
    let mut scenario = create_scenario(12, list_ring_links(9).chain([(0, 9), (9, 10), (10, 11)]));
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    simulation.take_history();
    simulation
}

/// Returns whether the parameter was acknowledged, or `None` if it has no receipt yet.
fn get_receipt(simulation: &Simulation) -> Option<bool> {
    simulation.get_history().iter().find_map(|event| match event {
        HistoryEvent::Parameter(parameter) => Some(parameter.ack_s.is_some()),
        _ => None,
    })
}

#[test]
fn devices_that_were_just_cut_off_do_not_acknowledge_a_parameter() {
    for dead_node in [9, 10] {
        let mut simulation = start_ring_with_chain();
        inject_fault(&mut simulation, FaultKind::Crash, &[dead_node], 1000.0);
        simulation.submit_parameter(NodeId(11), "quota", 5.5).unwrap();
        assert!(submit_input(&mut simulation, 11, 1.0, 0.1), "an input must not wait for the parameter");
        assert!(simulation.wait_until(15.0, |mesh| get_receipt(mesh).is_some()));
        assert_eq!(get_receipt(&simulation), Some(false));
    }
}

#[test]
fn an_acknowledged_parameter_survives_the_loss_of_as_many_devices_as_a_quorum_allows() {
    let mut simulation = start_ring_with_chain();
    simulation.submit_parameter(NodeId(11), "quota", 5.5).unwrap();
    assert!(simulation.wait_until(3.0, |mesh| get_receipt(mesh) == Some(true)));
    inject_fault(&mut simulation, FaultKind::Crash, &[9, 10, 11], 1000.0);
    assert_total(&mut simulation, 0..9, 5.5, ABSENCE_TIMEOUT_S + SETTLE_S);
}

/// Four holders are required, and only three other devices are reachable.
#[test]
fn an_offer_that_a_relay_returns_does_not_count_its_requester_as_a_holder() {
    let mut scenario = create_scenario(13, list_ring_links(9).chain([(0, 9), (9, 10), (10, 11), (11, 12)]));
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    simulation.take_history();
    inject_fault(&mut simulation, FaultKind::OneWayLink, &[9, 0], 1000.0);
    edit_messages(&mut simulation, [11], |message| {
        if let Message::Routed(Envelope { item: Item::ParameterOffer(_), targets, .. }) = message
            && !targets.contains(&NodeId(12))
        {
            targets.push(NodeId(12));
        }
    });
    simulation.submit_parameter(NodeId(12), "quota", 5.5).unwrap();
    assert!(simulation.wait_until(15.0, |mesh| get_receipt(mesh).is_some()));
    assert_eq!(get_receipt(&simulation), Some(false));
}
