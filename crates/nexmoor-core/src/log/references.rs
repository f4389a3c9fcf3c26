//! The latest record of each device that a collecting leader has passed on, against which it packs the next batch.
//!
//! A reference only shortens the encoding. It is named by its hash and needs no certificate, since the signatures of a
//! batch cover the unpacked records.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{ChunkId, Item, Record, pack_records, unpack_records};
use crate::{Mesh, NodeId, ZoneId};

pub(crate) fn count_input_fields(mesh: &Mesh) -> usize {
    mesh.get_manifest().workflow.inputs.len()
}

#[derive(Default)]
pub(crate) struct Reference {
    /// `None` without records.
    pub id: Option<ChunkId>,
    /// Ascending by device.
    pub records: Vec<Record>,
}

impl Reference {
    /// Returns the records that would repeat the entries of `shard` in `table`. Every storing member can build it.
    pub fn from_table(mesh: &Mesh, shard: ZoneId, table: &Table) -> Arc<Self> {
        let build_record = |node: &NodeId| {
            let Entry { record_version, input, accused, .. } = table.get_entry(mesh, *node);
            let input = input.as_ref().map(EntryInput::to_input);
            Record {
                node: *node,
                record_version: *record_version,
                input,
                accused: *accused,
                is_input_current: true,
                ..Record::default()
            }
        };
        Self::default().add_records(&Vec::from_iter(mesh.get_zone_nodes(shard).iter().map(build_record)))
    }

    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        Some(&self.records[self.records.binary_search_by_key(&node, |record| record.node).ok()?])
    }

    /// Returns the reference that follows this one after a batch of `records`.
    pub fn add_records(&self, records: &[Record]) -> Arc<Self> {
        let latest =
            BTreeMap::from_iter(self.records.iter().chain(records).map(|record| (record.node, record)));
        let records = Vec::from_iter(latest.into_values().cloned());
        let id = (!records.is_empty()).then(|| Digest::compute("shard reference", &records).to_prefix());
        Arc::new(Self { id, records })
    }

    /// Returns the reply to a fetch.
    pub fn build_reply(&self, mesh: &Mesh, shard: ZoneId) -> Item {
        Item::ShardReference(
            shard,
            pack_records(&self.records, mesh.get_zone_nodes(shard), count_input_fields(mesh), &[]),
        )
    }

    /// Reverses [`Self::build_reply`].
    pub fn decode(mesh: &Mesh, shard: ZoneId, bytes: &[u8]) -> Option<Arc<Self>> {
        let records = unpack_records(bytes, mesh.get_zone_nodes(shard), count_input_fields(mesh), &[])?;
        Some(Self::default().add_records(&records))
    }
}
