//! The freshest value that each peer has sent to each unit of this device.
//!
//! A value replaces only an older version, so memory is bounded and one boot never sees a version regress.

use alloc::collections::BTreeMap;

use crate::wire::Iterate;
use crate::{Instant, NodeId, Round};

const MAX_VALUES_PER_PUBLISHER: usize = 512;
const MAX_BYTES_PER_PUBLISHER: usize = 256_000;

pub(super) struct Received {
    pub iterate: Iterate,
    pub is_routed: bool,
    pub arrival: Instant,
    /// Counts all arrivals, so that each unit can tell which values it has seen.
    pub serial: u64,
}

/// The stage index, the units and whether the round follows `min_round`. So no other round's value evicts one that a
/// unit has used.
type SlotKey = (u16, [u32; 2], bool);

#[derive(Default)]
pub(super) struct Inbox {
    /// By publisher.
    slots: BTreeMap<NodeId, BTreeMap<SlotKey, Received>>,
    min_round: Round,
    /// The serial of the latest arrival.
    pub serial: u64,
}

impl Inbox {
    /// Stores an authenticated value unless its slot holds one as new.
    pub fn insert_value(&mut self, now: Instant, iterate: &Iterate, is_routed: bool) {
        let (slots, key) = (
            self.slots.entry(iterate.publisher).or_default(),
            (iterate.stage_index, iterate.units, iterate.round > self.min_round),
        );
        let other_bytes: usize = slots
            .iter()
            .filter(|(other, _)| **other != key)
            .map(|(_, held)| held.iterate.payload.get_byte_count())
            .sum();
        // Evicting a slot would let an older version in, so a publisher past its limits is ignored.
        let is_newer = |held: &Received| {
            // No unit has used a value of a far round, which would block its slot even after its firmware is repaired.
            held.iterate.round > iterate.round.max(self.min_round.get_next())
                || (held.iterate.round, held.iterate.version) < (iterate.round, iterate.version)
        };
        if iterate.round >= self.min_round
            && iterate.payload.is_valid()
            && other_bytes <= MAX_BYTES_PER_PUBLISHER
            && slots.get(&key).map_or(slots.len() < MAX_VALUES_PER_PUBLISHER, is_newer)
        {
            self.serial += 1;
            slots.insert(
                key,
                Received { iterate: iterate.clone(), is_routed, arrival: now, serial: self.serial },
            );
        }
    }

    pub fn find_value(
        &self,
        round: Round,
        publisher: NodeId,
        stage_index: usize,
        units: [u32; 2],
    ) -> Option<&Received> {
        self.slots
            .get(&publisher)?
            .get(&(stage_index as u16, units, false))
            .filter(|held| held.iterate.round == round)
    }

    /// Returns the earliest round whose values are accepted.
    pub fn get_min_round(&self) -> Round {
        self.min_round
    }

    /// Drops and from now on refuses the values of the rounds before `round`.
    pub fn set_min_round(&mut self, round: Round) {
        if round > self.min_round {
            self.min_round = round;
            for slots in self.slots.values_mut() {
                let kept = core::mem::take(slots).into_values().filter(|held| held.iterate.round >= round);
                slots.extend(kept.map(|held| {
                    ((held.iterate.stage_index, held.iterate.units, held.iterate.round > round), held)
                }));
            }
            self.slots.retain(|_, slots| !slots.is_empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_value(inbox: &mut Inbox, round: u64, sequence: u64) {
        let iterate = Iterate {
            round: Round(round),
            is_binding: false,
            stage_index: 0,
            units: [0, 1],
            publisher: NodeId(0),
            version: crate::Version { incarnation: 1, sequence },
            has_restarted: false,
            receiver_incarnation: None,
            payload: alloc::vec![1.0].into(),
        };
        inbox.insert_value(Instant(0), &iterate, false);
    }

    #[test]
    fn a_value_of_a_far_round_does_not_block_the_current_one() {
        let mut inbox = Inbox::default();
        [u64::MAX, 1].into_iter().for_each(|round| insert_value(&mut inbox, round, 0));
        inbox.set_min_round(Round(1));
        assert!(inbox.find_value(Round(1), NodeId(0), 0, [0, 1]).is_some());
    }

    #[test]
    fn a_value_of_another_round_does_not_let_an_older_version_in() {
        let mut inbox = Inbox::default();
        inbox.set_min_round(Round(6));
        for (round, sequence) in [(6, 9), (u64::MAX, 1), (7, 1), (5, 1), (6, 8)] {
            insert_value(&mut inbox, round, sequence);
        }
        assert_eq!(inbox.find_value(Round(6), NodeId(0), 0, [0, 1]).unwrap().iterate.version.sequence, 9);
    }
}
