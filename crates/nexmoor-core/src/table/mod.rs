//! A region's table: the state of its devices that the log holds.
//!
//! Invariant: a table is a pure function of its predecessor and of signed records, and is immutable.

mod boot;
mod codec;
mod dating;
mod entry;
mod store;
mod summary;

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::command::compute_sensor_mask;
use crate::crypto::Digest;
use crate::feedback::RegionState;
use crate::wire::{Boot, NodeSet, Record};
use crate::{Mesh, NodeId, Round, ZoneId};

pub use self::boot::{BootState, HeldInput};
pub(crate) use self::codec::{decode_boot, decode_real, encode_boot, encode_real};
pub use self::dating::BatchClock;
pub use self::entry::{Entry, EntryInput};
pub use self::store::TableStore;
pub(crate) use self::summary::{
    classify_devices, compute_summary, get_counted_values, limit_survey_bytes, merge_surveys, reduce_inputs,
};

/// One entry for each device of a region, in the order of [`Mesh::get_zone_nodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "codec::EncodedTable", into = "codec::EncodedTable")]
pub struct Table {
    entries: Vec<Entry>,
    /// The last two states of the stages, the later one last. A workflow without state has none.
    states: Vec<Arc<RegionState>>,
    digest: Digest,
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Table {
    /// Returns the table of `entries`. All inputs that have values must have equally many.
    pub fn new(entries: Vec<Entry>) -> Self {
        Self::from_parts(entries, Vec::new())
    }

    fn from_parts(entries: Vec<Entry>, states: Vec<Arc<RegionState>>) -> Self {
        let digest = match codec::hash_entries(&entries) {
            digest if states.is_empty() => digest,
            digest => Digest::compute("table with state", &(digest, &states)),
        };
        Self { entries, states, digest }
    }

    /// Returns the last two states of the stages, the later one last.
    pub fn get_states(&self) -> &[Arc<RegionState>] {
        &self.states
    }

    /// Returns the table with `state` after its latest one, unless it holds that already.
    pub fn add_state(self, state: &Arc<RegionState>) -> Self {
        match self.states.last() {
            Some(latest) if latest.round >= state.round => self,
            latest => {
                let states = latest.into_iter().chain([state]).cloned().collect();
                Self::from_parts(self.entries, states)
            }
        }
    }

    /// Returns whether the table stands for a lost one, and has had no record since.
    pub(crate) fn is_replacement(&self) -> bool {
        self.states.is_empty()
            && self.entries.iter().all(|entry| entry.is_unknown && entry.record_version.sequence == 0)
    }

    /// Returns a table without records. `is_unknown` says that its devices may have had acknowledged inputs.
    pub fn create_blank(mesh: &Mesh, region: ZoneId, is_unknown: bool) -> Self {
        Self::new(alloc::vec![Entry::create_blank(is_unknown); mesh.get_zone_nodes(region).len()])
    }

    /// Returns the table that replaces the one with the digest `lost`, whose prefix is the boot of each entry. A record that
    /// lists that boot was signed after every record in the lost table, so no replayed one brings back an older input.
    pub fn create_replacement(entry_count: usize, lost: Digest) -> Self {
        Self::new(alloc::vec![Entry::create_replacement(Boot(lost.to_prefix())); entry_count])
    }

    /// Returns the table with `digest` if it has no record, and so needs no holder.
    pub fn find_blank(entry_count: usize, digest: Digest) -> Option<Self> {
        let create_table = |is_unknown| Self::new(alloc::vec![Entry::create_blank(is_unknown); entry_count]);
        [create_table(false), create_table(true), Self::create_replacement(entry_count, digest)]
            .into_iter()
            .find(|table| table.digest == digest)
    }

    /// Returns the hash by which decisions name the table.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns all entries.
    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns the entry of `node`, which must be a device of the table's region.
    pub fn get_entry(&self, mesh: &Mesh, node: NodeId) -> &Entry {
        &self.entries[mesh.find_region_position(node)]
    }

    /// Returns the table of `round`, which applies the admissible ones of `records`. Those are verified records of
    /// distinct devices of the region. The previous round has decided the `ignored` inputs.
    pub fn apply_records<'a>(
        &self,
        mesh: &Mesh,
        round: Round,
        (clock, ignored): (Option<&BatchClock>, &[(String, NodeSet)]),
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Self {
        let mut entries = self.entries.clone();
        for record in records {
            let fields = ignored.iter().filter(|(_, nodes)| nodes.contains(record.node));
            let ignored_sensors = compute_sensor_mask(mesh.get_manifest(), fields.map(|(field, _)| field));
            let entry = &mut entries[mesh.find_region_position(record.node)];
            entry.apply_filtered_record(mesh, round, (clock, ignored_sensors), record);
        }
        // Records make a replacement look like any other table, so the loss of its state is written down first.
        let is_lost = self.is_replacement() && mesh.get_manifest().workflow.has_state();
        Self::from_parts(entries, if is_lost { Vec::from([Arc::default()]) } else { self.states.clone() })
    }

    /// Returns the table that has the later entry of each device, of this table and `other`. Both follow from `base` by
    /// the records of one round, so the result does too. Of two new boots it takes this table's.
    pub fn merge_table(&self, other: &Self, base: &Self) -> Self {
        let select_entry = |((own, other), base): ((&Entry, &Entry), &Entry)| {
            let is_other_later = match own.record_version.boot == other.record_version.boot {
                true => {
                    (other.record_version.sequence, other.record_round)
                        > (own.record_version.sequence, own.record_round)
                }
                false => own.record_version.boot == base.record_version.boot,
            };
            if is_other_later { other.clone() } else { own.clone() }
        };
        let entries = self.entries.iter().zip(&other.entries).zip(&base.entries).map(select_entry).collect();
        let get_round = |table: &Self| table.states.last().map(|state| state.round);
        Self::from_parts(
            entries,
            if get_round(other) > get_round(self) { other } else { self }.states.clone(),
        )
    }

    /// Returns the entries of the neighbors of `node` in the table's region that accuse it.
    pub(crate) fn list_accusers<'a>(
        &'a self,
        mesh: &'a Mesh,
        node: NodeId,
    ) -> impl Iterator<Item = &'a Entry> {
        let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
        neighbors.filter(move |other| mesh.is_in_zone(*other, mesh.get_node_region(node))).filter_map(
            move |other| {
                let (entry, index) = (self.get_entry(mesh, other), mesh.find_neighbor_index(other, node)?);
                (entry.accused >> index & 1 == 1).then_some(entry)
            },
        )
    }

    /// Returns this table of `region`, in which the `unheard` devices keep their records and are only as present as in `base`.
    pub fn revert_presence(self, mesh: &Mesh, region: ZoneId, base: &Self, unheard: &NodeSet) -> Self {
        if unheard.is_empty() {
            return self;
        }
        let mut entries = self.entries;
        for ((node, entry), base) in mesh.get_zone_nodes(region).iter().zip(&mut entries).zip(&base.entries) {
            if unheard.contains(*node) {
                entry.record_round = base.record_round;
            }
        }
        Self::from_parts(entries, self.states)
    }

    /// Returns the number of entries that took a record in `round`, which follows `base`. Without replicas, only the answers
    /// to its poll count.
    pub fn count_records(&self, mesh: &Mesh, round: Round, base: &Self) -> u32 {
        let has_record = |(entry, base): &(&Entry, &Entry)| match mesh.get_policy().input_replicas {
            0 => entry.record_round == round,
            _ => entry.record_version != base.record_version,
        };
        self.entries.iter().zip(&base.entries).filter(has_record).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Boot, RecordVersion};

    /// Returns a table with one entry for each boot and sequence. Every other field follows from that record version.
    fn create_table(record_versions: &[(u8, u32)]) -> Table {
        let create_entry = |&(boot, sequence): &(u8, u32)| {
            let (record_version, serial) =
                (RecordVersion { boot: Boot([boot; 6]), sequence }, u64::from(sequence));
            Entry {
                record_version,
                record_round: Round(serial),
                polled_s: serial,
                input: Some(EntryInput {
                    id: record_version,
                    round: Round(serial),
                    values: None,
                    submitted_s: serial,
                }),
                ..Entry::default()
            }
        };
        Table::new(record_versions.iter().map(create_entry).collect())
    }

    #[test]
    fn a_merge_takes_the_whole_later_entry_of_each_device_in_either_order() {
        let base = create_table(&[(1, 5); 5]);
        let first = create_table(&[(1, 5), (1, 6), (1, 7), (1, 9), (2, 1)]);
        let second = create_table(&[(1, 5), (1, 5), (1, 8), (2, 1), (2, 2)]);
        let expected = create_table(&[(1, 5), (1, 6), (1, 8), (2, 1), (2, 2)]);
        assert_eq!(first.merge_table(&second, &base), expected);
        assert_eq!(second.merge_table(&first, &base), expected);
    }

    #[test]
    fn a_merge_with_the_base_or_with_itself_changes_no_table() {
        let (base, table) = (create_table(&[(1, 5); 3]), create_table(&[(1, 5), (1, 6), (2, 1)]));
        for (own, other) in [(&base, &table), (&table, &base), (&table, &table)] {
            assert_eq!(own.merge_table(other, &base), table);
        }
    }

    #[test]
    fn a_merge_keeps_the_first_of_two_new_boots_whatever_their_sequences() {
        let [base, first, second] =
            [(1, 5), (2, 1), (3, 9)].map(|record_version| create_table(&[record_version]));
        assert_eq!(first.merge_table(&second, &base), first);
        assert_eq!(second.merge_table(&first, &base), second);
    }
}
