//! Values that are signed or checksummed, but do not fit the manifest.

use std::sync::{Arc, Mutex};

use nexmoor_core::crypto::{Digest, encode_value};
use nexmoor_core::link::MAX_MESSAGE_BYTES;
use nexmoor_core::table::Table;
use nexmoor_core::wire::{Envelope, Input, Item, MAX_ITEM_BYTES, Message, Reading, Record, RecordVersion};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::injector::Injector;
use super::{
    SETTLE_S, acknowledge_input, create_scenario, edit_messages, inject_fault, run_fresh_round,
    start_settled_mesh,
};

#[test]
fn a_record_that_fills_a_message_stops_no_round() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let injector = Injector::install_filter(&mut simulation, members[6]);
    let record_version = RecordVersion { sequence: 1000, ..injector.get_record_version() };
    // Each value takes one byte. The record fits in a message by itself, but not inside a leader's signed request.
    let input = Some(Input {
        id: record_version,
        reading: Reading::new(Some(vec![0.0; MAX_MESSAGE_BYTES - 150]), 0),
    });
    let record =
        Record { node: members[6], record_version, input, is_input_current: true, ..Record::default() };
    let item = Item::Record {
        record: injector.sign_value(&simulation, record),
        needs_reply: true,
        is_for_recipient: true,
    };
    for member in &members[..3] {
        injector.send_items(&mut simulation, [(*member, item.clone())]);
        simulation.run_for(8.0);
    }
    acknowledge_input(&mut simulation, members[4], 5.0);
    assert_eq!(run_fresh_round(&mut simulation, members[4]), 11.0);
}

#[test]
fn the_status_reports_a_message_that_is_too_long_to_send() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let get_byte_count =
        |simulation: &Simulation| simulation.get_status(members[6]).unwrap().oversized_message_bytes;
    assert_eq!(get_byte_count(&simulation), None);
    edit_messages(&mut simulation, [members[6]], |message| {
        if let Message::Routed(Envelope { item: item @ Item::Record { .. }, trail, .. }) = message
            && trail.is_empty()
        {
            *item = Item::Table(Digest::default(), vec![0; MAX_ITEM_BYTES]);
        }
        true
    });
    assert!(simulation.wait_until(400.0, |simulation| get_byte_count(simulation) > Some(MAX_ITEM_BYTES)));
}

/// The checksum is valid, but the tables have one entry too few for their region.
#[test]
fn a_stored_table_of_another_size_is_fetched_again() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (node, fetched) = (members[0], Arc::new(Mutex::new(None)));
    let captured = fetched.clone();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Table(_, entries) = item {
            *captured.lock().unwrap() = Some(entries.clone());
        }
    });
    // A wiped member fetches the table, which shows its encoding.
    inject_fault(&mut simulation, FaultKind::WipeDisk, &members[6..], 0.1);
    assert!(simulation.wait_until(SETTLE_S, |_| fetched.lock().unwrap().is_some()));
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 1.0);
    simulation.run_for(0.5);
    let entries = fetched.lock().unwrap().take().unwrap();
    let table = Table::decode_entries(simulation.get_mesh().get_node_count(), &entries).unwrap();
    let [stored, shortened] = [table.get_entries(), &table.get_entries()[1..]]
        .map(|entries| encode_value(&Table::new(entries.into())));
    let mut state = simulation.get_stored_state(node).unwrap().to_vec();
    state.truncate(state.len() - size_of::<Digest>());
    let offset = state.windows(stored.len()).position(|bytes| bytes == stored).unwrap();
    state.splice(offset..offset + stored.len(), shortened);
    state.extend(Digest::compute("stored state", &state[..]).0);
    simulation.set_stored_state(node, Some(state));
    simulation.run_for(1.0);
    acknowledge_input(&mut simulation, node, 5.0);
    assert_eq!(run_fresh_round(&mut simulation, node), 11.0);
}
