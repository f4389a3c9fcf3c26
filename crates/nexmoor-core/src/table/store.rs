//! The tables on a member's disk.
//!
//! Invariant: a table that the member has signed stays until its round is decided, and then for as long as the latest
//! decision or the latest binding one names it (T3 in `docs/internals/protocol.md`).

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::table::Table;
use crate::{NodeId, Round, ZoneId};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HeldTable {
    table: Arc<Table>,
    /// The round that may decide it.
    round: Round,
    region: ZoneId,
    /// The leader whose limit it counts against.
    leader: Option<NodeId>,
}

/// Tables by their digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableStore(Vec<HeldTable>);

impl TableStore {
    /// The most tables that one leader can have a member store for one region and round.
    pub const MAX_TABLES_PER_LEADER: usize = 8;

    /// The bytes of all tables beyond which a region gets no second one for a round. It leaves a quarter of the stored state's
    /// 1 MiB to the votes, without which no decision would drop a table.
    pub const MAX_BYTES: usize = 768 << 10;

    /// Returns the table with `digest`.
    pub fn find_table(&self, digest: Digest) -> Option<&Arc<Table>> {
        self.0.iter().map(|held| &held.table).find(|table| table.get_digest() == digest)
    }

    /// Returns all tables, each with its region.
    pub fn list_tables(&self) -> impl Iterator<Item = (ZoneId, &Arc<Table>)> {
        self.0.iter().map(|held| (held.region, &held.table))
    }

    /// Returns how many tables count against the limit of `leader` in `region` and `round`.
    pub fn count_tables(&self, region: ZoneId, round: Round, leader: NodeId) -> usize {
        self.0
            .iter()
            .filter(|held| (held.round, held.region, held.leader) == (round, region, Some(leader)))
            .count()
    }

    /// Keeps `table` until `round` is decided, unless that would exceed the limit of `leader` in `region`, or that of the bytes.
    /// Returns whether it is kept.
    pub fn insert_table(
        &mut self,
        table: Arc<Table>,
        region: ZoneId,
        round: Round,
        leader: Option<NodeId>,
    ) -> bool {
        if let Some(held) = self.0.iter_mut().find(|held| held.table == table) {
            held.round = held.round.max(round);
            return true;
        }
        let is_first =
            self.0.iter().all(|held| (held.round, held.region) != (round, region) || held.leader.is_none());
        let is_allowed = leader.is_none_or(|leader| {
            self.count_tables(region, round, leader) < Self::MAX_TABLES_PER_LEADER
                && (is_first || self.has_room(&table))
        });
        if is_allowed {
            let is_contained = |held: &HeldTable| {
                held.table.get_entries().is_empty()
                    && held.table.get_states().iter().all(|state| table.get_states().contains(state))
            };
            self.0.retain(|held| held.region != region || !is_contained(held));
            self.0.push(HeldTable { table, round, region, leader });
        }
        is_allowed
    }

    /// Returns whether the tables would stay within their limit of bytes with `table`.
    pub fn has_room(&self, table: &Table) -> bool {
        let tables = self.0.iter().map(|held| &*held.table).chain([table]);
        tables.map(|table| table.encode_entries().len()).sum::<usize>() <= Self::MAX_BYTES
    }

    /// Returns whether a table of `region` has the state with the id `round`.
    pub fn has_state(&self, region: ZoneId, round: Round) -> bool {
        let tables = self.0.iter().filter(|held| held.region == region);
        tables.flat_map(|held| held.table.get_states()).any(|state| state.round == round)
    }

    /// Returns the digest of the table of `region` with the latest round.
    pub fn find_latest_digest(&self, region: ZoneId) -> Option<Digest> {
        let tables = self.0.iter().filter(|held| held.region == region);
        Some(tables.max_by_key(|held| held.round)?.table.get_digest())
    }

    /// Drops the tables of the rounds up to `decided_round`, except the `named` ones.
    pub fn drop_tables(&mut self, decided_round: Round, named: &[Digest]) {
        self.0.retain(|held| held.round > decided_round || named.contains(&held.table.get_digest()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::{Entry, EntryInput};

    fn create_table(accused: u16) -> Arc<Table> {
        Arc::new(Table::new(Vec::from([Entry { accused, ..Entry::default() }])))
    }

    #[test]
    fn a_leader_past_its_limit_evicts_nothing_and_blocks_no_other_leader() {
        let mut store = TableStore::default();
        assert!((0..8).all(|index| store.insert_table(
            create_table(index),
            ZoneId(1),
            Round(5),
            Some(NodeId(1))
        )));
        assert!(!store.insert_table(create_table(8), ZoneId(1), Round(5), Some(NodeId(1))));
        assert!(store.insert_table(create_table(0), ZoneId(1), Round(5), Some(NodeId(1))));
        assert!(store.insert_table(create_table(9), ZoneId(1), Round(5), Some(NodeId(2))));
        assert_eq!(store.list_tables().count(), 9);
    }

    #[test]
    fn the_tables_of_an_undecided_round_leave_room_for_its_votes() {
        let create_large_table = |index: u32| {
            let values = (0..256).map(|field| libm::sqrt(f64::from(index * 256 + field) + 0.5));
            let create_entry = |row: u32| {
                let values = Some(values.clone().map(|value| value / f64::from(row + 3)).collect());
                let input = EntryInput { id: Default::default(), round: Round(1), values, submitted_s: 0 };
                Entry { input: Some(input), ..Entry::default() }
            };
            Arc::new(Table::new((0..24).map(create_entry).collect()))
        };
        let mut store = TableStore::default();
        for index in 0..40 {
            store.insert_table(create_large_table(index), ZoneId(1), Round(5), Some(NodeId(index / 8)));
        }
        assert!(store.insert_table(create_large_table(40), ZoneId(2), Round(5), Some(NodeId(0))));
        let byte_count = crate::crypto::encode_value(&store).len();
        assert!((700 << 10..900 << 10).contains(&byte_count), "{byte_count} bytes");
    }

    #[test]
    fn a_decision_drops_only_the_unnamed_tables_of_decided_rounds() {
        let mut store = TableStore::default();
        for (index, round) in [(0, 4), (1, 5), (2, 5), (3, 6)] {
            store.insert_table(create_table(index), ZoneId(1), Round(round), None);
        }
        store.drop_tables(Round(5), &[create_table(2).get_digest()]);
        assert_eq!(
            Vec::from_iter(store.list_tables().map(|(_, table)| table.clone())),
            [create_table(2), create_table(3)]
        );
    }
}
