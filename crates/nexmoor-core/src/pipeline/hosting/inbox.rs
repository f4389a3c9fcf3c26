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

#[derive(Default)]
pub(super) struct Inbox {
    /// By publisher, and then by stage index and units.
    slots: BTreeMap<NodeId, BTreeMap<(u16, [u32; 2]), Received>>,
    min_round: Round,
    /// The serial of the latest arrival.
    pub serial: u64,
}

impl Inbox {
    /// Stores an authenticated value unless its slot holds one as new.
    pub fn insert_value(&mut self, now: Instant, iterate: &Iterate, is_routed: bool) {
        let (slots, key) =
            (self.slots.entry(iterate.publisher).or_default(), (iterate.stage_index, iterate.units));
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
            .get(&(stage_index as u16, units))
            .filter(|held| held.iterate.round == round)
    }

    /// Drops and from now on refuses the values of the rounds before `round`.
    pub fn set_min_round(&mut self, round: Round) {
        if round > self.min_round {
            self.min_round = round;
            self.slots.values_mut().for_each(|slots| slots.retain(|_, held| held.iterate.round >= round));
            self.slots.retain(|_, slots| !slots.is_empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_of_a_far_round_does_not_block_the_current_one() {
        let mut inbox = Inbox::default();
        for round in [Round(u64::MAX), Round(1)] {
            let iterate = Iterate {
                round,
                stage_index: 0,
                units: [0, 1],
                publisher: NodeId(0),
                version: Default::default(),
                has_restarted: false,
                receiver_incarnation: None,
                payload: alloc::vec![1.0].into(),
            };
            inbox.insert_value(Instant(0), &iterate, false);
        }
        assert!(inbox.find_value(Round(1), NodeId(0), 0, [0, 1]).is_some());
    }
}
