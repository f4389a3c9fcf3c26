//! The freshest value that each peer has sent to each unit of this device.
//!
//! A value replaces only an older version, so memory is bounded and one boot never sees a version regress.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::wire::Value;
use crate::{Instant, NodeId};

const MAX_VALUES_PER_PUBLISHER: usize = 32;

pub(super) struct Received {
    pub value: Value,
    pub arrival: Instant,
    /// Counts all arrivals, so that each unit can tell which values it has seen.
    pub serial: u64,
}

/// The stream, the publishing unit and, for a routed value, the receiving unit.
pub(super) type SlotKey = ([u8; 4], u32, Option<u32>);

fn get_slot_key(value: &Value) -> SlotKey {
    (value.stream, value.unit, value.address.map(|address| address.recipient))
}

#[derive(Default)]
pub(super) struct Inbox {
    slots: BTreeMap<NodeId, Vec<Received>>,
    /// The serial of the latest arrival.
    pub serial: u64,
}

impl Inbox {
    /// Stores an authenticated value unless its slot holds one as new.
    pub fn insert_value(&mut self, now: Instant, value: &Value) {
        let slots = self.slots.entry(value.publisher).or_default();
        match slots.iter().position(|held| get_slot_key(&held.value) == get_slot_key(value)) {
            Some(index) if slots[index].value.version >= value.version => return,
            Some(index) => drop(slots.remove(index)),
            // Evicting a slot would let an older version in, so a publisher past its cap is ignored.
            None if slots.len() >= MAX_VALUES_PER_PUBLISHER => return,
            None => {}
        }
        self.serial += 1;
        slots.push(Received { value: value.clone(), arrival: now, serial: self.serial });
    }

    pub fn find_value(&self, publisher: NodeId, key: SlotKey) -> Option<&Received> {
        self.slots.get(&publisher)?.iter().find(|held| get_slot_key(&held.value) == key)
    }
}
