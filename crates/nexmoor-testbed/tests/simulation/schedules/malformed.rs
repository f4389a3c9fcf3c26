//! Values that are signed or checksummed, but do not fit the manifest.

use nexmoor_core::crypto::Digest;
use nexmoor_core::link::MAX_MESSAGE_BYTES;
use nexmoor_core::wire::{Input, Item, Reading, Record, RecordStamp};
use nexmoor_core::{Event, NodeId};
use nexmoor_testbed::fault::FaultKind;

use super::injector::Injector;
use super::{acknowledge_input, create_scenario, inject_fault, run_fresh_round, start_settled_mesh};

#[test]
fn a_record_that_fills_a_message_does_not_stop_the_reads() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let injector = Injector::install_filter(&mut simulation, members[6]);
    let stamp = RecordStamp { sequence: 1000, ..injector.get_stamp() };
    // Each value takes one byte. The record fits in a message by itself, but not inside a leader's signed request.
    let input = Some(Input { id: stamp, reading: Reading::new(Some(vec![0.0; MAX_MESSAGE_BYTES - 150]), 0) });
    let record = Record { node: members[6], stamp, input, is_input_current: true, ..Record::default() };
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
fn a_stored_table_that_names_an_unknown_device_counts_as_damage() {
    let (mut simulation, _) = start_settled_mesh(&create_scenario());
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(0)], 1.0);
    simulation.run_for(0.5);
    let mut state = simulation.get_stored_state(NodeId(0)).unwrap().to_vec();
    state.truncate(state.len() - size_of::<Digest>());
    // The table's key of device 6, its entry's record count, and the record's device.
    let offset = state.windows(3).position(|bytes| bytes == [6, 1, 6]).unwrap();
    state[offset] = 100;
    state.extend(Digest::compute("stored state", &state[..]).0);
    simulation.set_stored_state(NodeId(0), Some(state));
    simulation.run_for(10.0);
    assert!(
        simulation.get_other_events().iter().any(|(_, _, event)| matches!(event, Event::StoredStateDamaged))
    );
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0);
}
