//! The records that a leader holds for its next batch, and the chunks in which its signers hold them.
//!
//! Invariant: the pool has one record of each device, and [`RecordPool::select_chunks`] yields exactly the sent ones.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Deref;

use super::chunks::{AttestedChunk, CHUNK_SIZE, Chunk, compute_chunk_id, compute_record_capacity};
use crate::wire::{ChunkId, ChunkSelection, Record, RecordChunk, Signed};
use crate::{NodeId, Round, ZoneId};

/// A record with the evidence that its device has signed it.
#[derive(Clone)]
pub(crate) enum VerifiedRecord {
    Signed(Arc<Signed<Record>>),
    /// By its index in a shard batch.
    Attested(Arc<AttestedChunk>, usize),
}

impl Deref for VerifiedRecord {
    type Target = Record;

    fn deref(&self) -> &Record {
        match self {
            Self::Signed(signed) => &signed.content,
            Self::Attested(chunk, index) => &chunk.batch.records[*index],
        }
    }
}

pub(super) struct PooledRecord {
    pub record: VerifiedRecord,
    /// Whether the device has asked this member to lead, whichever member is first.
    pub is_for_recipient: bool,
    chunk: Option<ChunkId>,
}

struct ListedChunk {
    id: ChunkId,
    chunk: Chunk,
    /// The round in which it was sent, and [`RecordPool::sent_count`] before that.
    origin: (Round, usize),
}

#[derive(Default)]
pub(super) struct RecordPool {
    records: BTreeMap<NodeId, PooledRecord>,
    /// The chunks that hold a record of the pool, in the order in which they were sent.
    chunks: Vec<ListedChunk>,
    /// The number of records in all signed chunks so far.
    sent_count: usize,
    /// The round of the latest [`Self::expire_chunks`].
    round: Round,
}

impl RecordPool {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        Some(&self.records.get(&node)?.record)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(|pooled| &*pooled.record)
    }

    /// Returns the number of signed records that are in no chunk.
    pub fn count_unsent(&self) -> usize {
        self.records.values().filter(|pooled| pooled.chunk.is_none()).count()
    }

    /// Stores `record` unless the held one is provably as new, and returns whether it did.
    pub fn insert_record(&mut self, record: &VerifiedRecord, is_for_recipient: bool) -> bool {
        let (node, version) = (record.node, record.record_version);
        let is_new =
            self.find_record(node).is_none_or(|held| match held.record_version.boot == version.boot {
                true => held.record_version.sequence < version.sequence,
                false => !held.ancestry.has_boot(version.boot),
            });
        if is_new {
            let chunk = match record {
                VerifiedRecord::Signed(_) => None,
                VerifiedRecord::Attested(chunk, _) => {
                    Some(self.list_chunk(chunk.get_id(), Chunk::Attested(chunk.clone())))
                }
            };
            self.records.insert(node, PooledRecord { record: record.clone(), is_for_recipient, chunk });
        }
        self.records.entry(node).and_modify(|pooled| pooled.is_for_recipient |= is_for_recipient);
        is_new
    }

    pub fn has_chunk(&self, id: ChunkId) -> bool {
        self.chunks.iter().any(|listed| listed.id == id)
    }

    fn list_chunk(&mut self, id: ChunkId, chunk: Chunk) -> ChunkId {
        if !self.has_chunk(id) {
            self.drop_unused_chunks();
            self.chunks.push(ListedChunk { id, chunk, origin: (self.round, self.sent_count) });
        }
        id
    }

    fn drop_unused_chunks(&mut self) {
        let used = BTreeSet::from_iter(self.records.values().filter_map(|pooled| pooled.chunk));
        self.chunks.retain(|listed| used.contains(&listed.id));
    }

    /// Sets for each device whether it has asked this member to lead.
    pub fn update_requests(&mut self, is_for_recipient: impl Fn(&PooledRecord) -> bool) {
        self.records.values_mut().for_each(|pooled| pooled.is_for_recipient = is_for_recipient(pooled));
    }

    /// Removes and returns the records for which `predicate` holds.
    pub fn take_records(&mut self, mut predicate: impl FnMut(&PooledRecord) -> bool) -> Vec<VerifiedRecord> {
        let taken = self.records.extract_if(.., |_, pooled| predicate(pooled));
        let taken = Vec::from_iter(taken.map(|(_, pooled)| pooled.record));
        if !taken.is_empty() {
            self.drop_unused_chunks();
        }
        taken
    }

    /// Removes the records of the oldest batches of `shard`, until the rest weigh at most `record_limit`. The signers could
    /// not hold them all.
    pub fn limit_shard(&mut self, shard: ZoneId, record_limit: usize) {
        self.drop_unused_chunks();
        let (mut weight, mut dropped) = (0, BTreeSet::new());
        for ListedChunk { id, chunk, .. } in self.chunks.iter().rev() {
            if matches!(chunk, Chunk::Attested(chunk) if chunk.batch.header.shard == shard) {
                weight += chunk.get_weight();
                dropped.extend((weight > record_limit).then_some(*id));
            }
        }
        self.take_records(|pooled| pooled.chunk.is_some_and(|id| dropped.contains(&id)));
    }

    /// Drops the signed chunks from before the round that precedes `round`, and those that are not within the latest
    /// `record_limit` sent records. Their current records count as unsent.
    fn expire_chunks(&mut self, round: Round, record_limit: usize) {
        let is_expired = |ListedChunk { chunk, origin: (sent_round, start_count), .. }: &mut ListedChunk| {
            matches!(chunk, Chunk::Signed(_))
                && (sent_round.get_next() < round || self.sent_count - *start_count > record_limit)
        };
        self.round = round;
        for expired in self.chunks.extract_if(.., is_expired) {
            self.records.values_mut().for_each(|pooled| _ = pooled.chunk.take_if(|id| *id == expired.id));
        }
    }

    /// Returns the chunks to send in `round`, for a zone of `node_count` devices. The last has fewer records than fit only if
    /// `is_closing`.
    pub fn take_chunks(
        &mut self,
        round: Round,
        node_count: usize,
        is_closing: bool,
    ) -> Vec<Arc<RecordChunk>> {
        // The margin covers chunks that arrive out of order. It leaves room for a record of every device.
        let record_limit = compute_record_capacity(node_count) * 3 / 4;
        let take_next = || {
            self.expire_chunks(round, record_limit);
            self.take_chunk(is_closing)
        };
        core::iter::from_fn(take_next).collect()
    }

    fn take_chunk(&mut self, is_closing: bool) -> Option<Arc<RecordChunk>> {
        let unsent = self.records.values().filter_map(|pooled| match &pooled.record {
            VerifiedRecord::Signed(signed) if pooled.chunk.is_none() => Some(signed.clone()),
            _ => None,
        });
        let chunk = Vec::from_iter(unsent.take(CHUNK_SIZE));
        (chunk.len() == CHUNK_SIZE || (is_closing && !chunk.is_empty())).then_some(())?;
        let chunk = Arc::new(chunk);
        let id = self.list_chunk(compute_chunk_id(&chunk), Chunk::Signed(chunk.clone()));
        for signed in chunk.iter() {
            self.records.entry(signed.content.node).and_modify(|pooled| pooled.chunk = Some(id));
        }
        self.sent_count += chunk.len();
        Some(chunk)
    }

    /// Returns the chunks that hold the sent records.
    pub fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().map(|listed| &listed.chunk)
    }

    /// Returns the chunks of the sent records, and the selection that yields those records from them.
    pub fn select_chunks(&mut self) -> (Vec<(ChunkId, Chunk)>, ChunkSelection) {
        self.drop_unused_chunks();
        let select_records = |(index, ListedChunk { id, chunk, .. }): (usize, &ListedChunk)| {
            let is_selected = |node: &NodeId| {
                let current = self.records.get(node).and_then(|pooled| pooled.chunk);
                self.chunks[index..].iter().any(|later| Some(later.id) == current)
            };
            (*id, chunk.list_records().map(|record| record.node).filter(|node| !is_selected(node)).collect())
        };
        let chunks = self.chunks.iter().map(|listed| (listed.id, listed.chunk.clone()));
        (chunks.collect(), self.chunks.iter().enumerate().map(select_records).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Signature;
    use crate::wire::{Ancestry, Boot, RecordVersion};

    fn create_record(node: u32, boot: u8, sequence: u32, predecessor: u8) -> VerifiedRecord {
        let create_record_version = |boot, sequence| RecordVersion { boot: Boot([boot; 6]), sequence };
        let ancestry =
            Ancestry { boots: Vec::from([create_record_version(predecessor, 0)]), ..Ancestry::default() };
        let content = Record {
            node: NodeId(node),
            record_version: create_record_version(boot, sequence),
            ancestry,
            ..Record::default()
        };
        VerifiedRecord::Signed(Arc::new(Signed { content, signature: Signature::from_bytes(&[0; 64]) }))
    }

    #[test]
    fn a_delayed_record_does_not_replace_a_later_one() {
        let mut pool = RecordPool::default();
        let record_versions = [(1, 5, 0), (1, 4, 0), (2, 1, 1), (1, 6, 0), (2, 1, 1), (3, 1, 0)];
        let results = record_versions.map(|(boot, sequence, predecessor)| {
            pool.insert_record(&create_record(7, boot, sequence, predecessor), false)
        });
        assert_eq!(results, [true, false, true, false, false, true]);
    }

    #[test]
    fn a_stream_of_records_leaves_only_the_chunks_with_a_latest_record() {
        let mut pool = RecordPool::default();
        for (sequence, node) in (1..=50).flat_map(|sequence| (0..20).map(move |node| (sequence, node))) {
            pool.insert_record(&create_record(node, 1, sequence, 0), false);
            pool.take_chunk(false);
        }
        let (chunks, _) = pool.select_chunks();
        let sent = Vec::from_iter(chunks.iter().flat_map(|(_, chunk)| chunk.list_records()));
        assert!(sent.len() == 20 && sent.iter().all(|record| record.record_version.sequence == 50));
        assert!(pool.take_chunk(true).is_none());
    }

    #[test]
    fn a_record_is_sent_again_once_the_signers_have_dropped_its_round() {
        let mut pool = RecordPool::default();
        pool.insert_record(&create_record(7, 1, 1, 0), false);
        let is_sent = [4, 4, 5, 6].map(|round| {
            pool.expire_chunks(Round(round), 30);
            pool.take_chunk(true).is_some()
        });
        assert_eq!((is_sent, pool.select_chunks().0.len()), ([true, false, false, true], 1));
    }

    #[test]
    fn a_selection_skips_only_the_records_that_no_later_chunk_replaces() {
        let mut pool = RecordPool::default();
        for (nodes, sequence) in [(0..3, 1), (1..2, 2)] {
            nodes.for_each(|node| _ = pool.insert_record(&create_record(node, 1, sequence, 0), false));
            pool.take_chunk(true);
        }
        pool.take_records(|pooled| pooled.record.node == NodeId(2));
        let skipped = pool.select_chunks().1.into_iter().map(|(_, nodes)| Vec::from_iter(nodes.iter()));
        assert_eq!(Vec::from_iter(skipped), [Vec::from([NodeId(2)]), Vec::new()]);
    }
}
