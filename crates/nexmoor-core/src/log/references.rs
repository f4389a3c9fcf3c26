//! A shard's entries in the decided table, against which its batches are packed. Every storing member builds them from that
//! table. The collecting leader predicts them from its earlier batches, and fetches them if a poll names others.
//!
//! A reference only shortens the encoding. It is named by its hash and needs no certificate, since the signatures of a
//! batch cover the unpacked records.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{ChunkId, Input, Item, Record, RecordVersion, pack_records, unpack_records};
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

/// Returns the record that repeats an entry. It leaves out the input's date, which a site may have corrected. Without an
/// input it has only the boot, since the answers to the polls of a first start often miss their round.
fn build_record(
    node: NodeId,
    mut record_version: RecordVersion,
    mut input: Option<Input>,
    mut accused: u16,
) -> Record {
    input.iter_mut().for_each(|input| input.reading.submitted_s = 0);
    if input.is_none() {
        (record_version.sequence, accused) = (record_version.sequence.min(1), 0);
    }
    Record { node, record_version, input, accused, is_input_current: true, ..Record::default() }
}

impl Reference {
    fn new(records: impl IntoIterator<Item = Record>) -> Arc<Self> {
        let records = BTreeMap::from_iter(records.into_iter().map(|record| (record.node, record)));
        let records = Vec::from_iter(records.into_values());
        let id = (!records.is_empty()).then(|| Digest::compute("shard reference", &records).to_prefix());
        Arc::new(Self { id, records })
    }

    pub fn from_table(mesh: &Mesh, shard: ZoneId, table: &Table) -> Arc<Self> {
        let records = mesh.get_zone_nodes(shard).iter().map(|node| {
            let Entry { record_version, input, accused, .. } = table.get_entry(mesh, *node);
            build_record(*node, *record_version, input.as_ref().map(EntryInput::to_input), *accused)
        });
        Self::new(records.filter(|record| record.record_version.sequence > 0))
    }

    /// Returns the reference that follows this one after a batch of `records`. A faulty one leaves its entry's input.
    pub fn add_records<'a>(&self, mesh: &Mesh, records: impl IntoIterator<Item = &'a Record>) -> Arc<Self> {
        let added = records.into_iter().map(|record| {
            let held = self.records.iter().find(|held| held.node == record.node);
            let input = if record.proves_fault(mesh) {
                held.and_then(|held| held.input.clone())
            } else {
                record.input.clone()
            };
            build_record(record.node, record.record_version, input, record.accused)
        });
        Self::new(self.records.iter().cloned().chain(added))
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
        Some(Self::new(records))
    }
}

/// The references that a shard's table may have: that before the latest batches, and that after each of them. The batches
/// from the end of a cycle often get no round before the next window.
#[derive(Default)]
pub(crate) struct Prediction {
    base: Arc<Reference>,
    /// Oldest first.
    batches: VecDeque<Vec<Record>>,
    /// The reference after all of them.
    pub latest: Arc<Reference>,
}

impl Prediction {
    /// The most batches that may be undecided when a poll starts.
    const MAX_BATCH_COUNT: usize = 12;

    pub fn new(base: Arc<Reference>) -> Self {
        Self { latest: base.clone(), base, batches: VecDeque::new() }
    }

    pub fn add_batch(&mut self, mesh: &Mesh, records: Vec<Record>) {
        if records.is_empty() {
            return;
        }
        self.latest = self.latest.add_records(mesh, &records);
        self.batches.push_back(records);
        if self.batches.len() > Self::MAX_BATCH_COUNT
            && let Some(oldest) = self.batches.pop_front()
        {
            self.base = self.base.add_records(mesh, &oldest);
        }
    }

    pub fn find_reference(&self, mesh: &Mesh, id: Option<ChunkId>) -> Option<Arc<Reference>> {
        let mut batches = self.batches.iter();
        let earlier = core::iter::successors(Some(self.base.clone()), |reference| {
            Some(reference.add_records(mesh, batches.next()?))
        });
        [self.latest.clone()].into_iter().chain(earlier).find(|reference| reference.id == id)
    }
}
