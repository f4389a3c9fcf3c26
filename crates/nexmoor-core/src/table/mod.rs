//! A region's table: the state of its devices that the log holds.
//!
//! Invariant: a table is a pure function of its predecessor and of signed records, and is immutable.

mod boot;
mod codec;
mod entry;
mod store;
mod summary;

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::wire::Record;
use crate::{Mesh, NodeId, Round, ZoneId};

pub use self::boot::BootState;
pub use self::entry::{Entry, EntryInput};
pub use self::store::TableStore;
pub(crate) use self::summary::{compute_summary, get_counted_values, merge_surveys};

/// One entry for each device of a region, in the order of [`Mesh::get_zone_nodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "codec::EncodedTable", into = "codec::EncodedTable")]
pub struct Table {
    entries: Vec<Entry>,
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
        Self { digest: Digest::compute("table", &entries), entries }
    }

    /// Returns a table without records. `is_unknown` says that its devices may have had acknowledged inputs.
    pub fn create_blank(mesh: &Mesh, region: ZoneId, is_unknown: bool) -> Self {
        Self::new(alloc::vec![Entry::create_blank(is_unknown); mesh.get_zone_nodes(region).len()])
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
    /// distinct devices of the region.
    pub fn apply_records<'a>(
        &self,
        mesh: &Mesh,
        round: Round,
        records: impl IntoIterator<Item = &'a Record>,
    ) -> Self {
        let mut entries = self.entries.clone();
        for record in records {
            entries[mesh.find_region_position(record.node)].apply_record(mesh, round, record);
        }
        Self::new(entries)
    }

    /// Returns the number of entries that took a record in `round`.
    pub fn count_records(&self, round: Round) -> u32 {
        self.entries.iter().filter(|entry| entry.record_round == round).count() as u32
    }
}
