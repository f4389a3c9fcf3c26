//! The records that a leader holds for the next batch, and the chunks in which it has sent them to its site.
//!
//! Invariant: the pool has one record of each device, which is the device's last one in the listed chunks once sent.
//! A chunk is listed only while the signers keep it.

use super::batches::{CHUNK_SIZE, compute_chunk_id};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::wire::{ChunkId, Record, RecordChunk, Signed};
use crate::{NodeId, Round};

pub(super) struct PooledRecord {
    pub signed: Arc<Signed<Record>>,
    /// Whether the device has asked this member to lead, whichever member is first.
    pub is_for_recipient: bool,
    chunk: Option<ChunkId>,
}

#[derive(Default)]
pub(super) struct RecordPool {
    records: BTreeMap<NodeId, PooledRecord>,
    /// In the order in which they were sent.
    chunks: Vec<(ChunkId, Arc<RecordChunk>)>,
    /// For each listed chunk: the round in which it was sent, and `sent_count` before that.
    origins: BTreeMap<ChunkId, (Round, usize)>,
    /// The number of records in all chunks so far.
    sent_count: usize,
    /// The round of the latest [`Self::expire_chunks`].
    round: Round,
}

impl RecordPool {
    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        Some(&self.records.get(&node)?.signed.content)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(|pooled| &pooled.signed.content)
    }

    /// Stores a verified record unless the held one is provably as new, and returns whether it did.
    pub fn insert_record(&mut self, signed: &Arc<Signed<Record>>, is_for_recipient: bool) -> bool {
        let Record { node, record_version, .. } = signed.content;
        let is_new =
            self.find_record(node).is_none_or(|held| match held.record_version.boot == record_version.boot {
                true => held.record_version.sequence < record_version.sequence,
                false => !held.ancestry.has_boot(record_version.boot),
            });
        if is_new {
            self.records.insert(node, PooledRecord { signed: signed.clone(), is_for_recipient, chunk: None });
        }
        self.records.entry(node).and_modify(|pooled| pooled.is_for_recipient |= is_for_recipient);
        is_new
    }

    /// Treats every record as if its device had asked this member to lead.
    pub fn keep_records(&mut self) {
        self.records.values_mut().for_each(|pooled| pooled.is_for_recipient = true);
    }

    /// Voids the request to lead of each device for which `predicate` holds.
    pub fn release_records(&mut self, predicate: impl Fn(NodeId) -> bool) {
        self.records.iter_mut().for_each(|(node, pooled)| pooled.is_for_recipient &= !predicate(*node));
    }

    /// Removes and returns the records for which `predicate` holds. The others of their chunks count as unsent.
    pub fn take_records(
        &mut self,
        mut predicate: impl FnMut(&PooledRecord) -> bool,
    ) -> Vec<Arc<Signed<Record>>> {
        let taken = Vec::from_iter(
            self.records.extract_if(.., |_, pooled| predicate(pooled)).map(|(_, pooled)| pooled.signed),
        );
        if !taken.is_empty() {
            let is_current = |signed: &Arc<Signed<Record>>| {
                self.records.get(&signed.content.node).is_some_and(|pooled| pooled.signed == *signed)
            };
            self.chunks.retain(|(_, chunk)| chunk.iter().all(is_current));
            self.reset_unlisted_records();
        }
        taken
    }

    /// Marks the records whose chunks are no longer listed as unsent.
    fn reset_unlisted_records(&mut self) {
        let listed = BTreeSet::from_iter(self.chunks.iter().map(|(id, _)| *id));
        for pooled in self.records.values_mut() {
            pooled.chunk.take_if(|id| !listed.contains(id));
        }
    }

    /// Drops the chunks from before the round that precedes `round`, and those that are not within the latest
    /// `record_limit` sent records. Their current records count as unsent.
    pub fn expire_chunks(&mut self, round: Round, record_limit: usize) {
        let is_expired = |(id, _): &&(ChunkId, _)| {
            let (sent_round, start_count) = self.origins[id];
            sent_round.get_next() < round || self.sent_count - start_count > record_limit
        };
        let expired_count = self.chunks.iter().take_while(is_expired).count();
        self.round = round;
        if expired_count > 0 {
            self.chunks.drain(..expired_count);
            self.reset_unlisted_records();
        }
    }

    /// Returns the next chunk to send. It has fewer records than fit only if `is_closing`.
    pub fn take_chunk(&mut self, is_closing: bool) -> Option<Arc<RecordChunk>> {
        let mut unsent = Vec::from_iter(
            self.records.values_mut().filter(|pooled| pooled.chunk.is_none()).take(CHUNK_SIZE),
        );
        (unsent.len() == CHUNK_SIZE || (is_closing && !unsent.is_empty())).then_some(())?;
        let chunk = Arc::new(Vec::from_iter(unsent.iter().map(|pooled| pooled.signed.clone())));
        let id = compute_chunk_id(&chunk);
        unsent.iter_mut().for_each(|pooled| pooled.chunk = Some(id));
        self.chunks.push((id, chunk.clone()));
        let live = BTreeSet::from_iter(self.records.values().filter_map(|pooled| pooled.chunk));
        self.chunks.retain(|(id, _)| live.contains(id));
        self.origins.insert(id, (self.round, self.sent_count));
        self.origins.retain(|id, _| live.contains(id));
        self.sent_count += chunk.len();
        Some(chunk)
    }

    pub fn get_chunks(&self) -> &[(ChunkId, Arc<RecordChunk>)] {
        &self.chunks
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Signature;
    use crate::wire::{Ancestry, Boot, RecordVersion};

    fn create_record(node: u32, boot: u8, sequence: u32, predecessor: u8) -> Arc<Signed<Record>> {
        let create_record_version = |boot, sequence| RecordVersion { boot: Boot([boot; 6]), sequence };
        let ancestry =
            Ancestry { boots: Vec::from([create_record_version(predecessor, 0)]), ..Ancestry::default() };
        let content = Record {
            node: NodeId(node),
            record_version: create_record_version(boot, sequence),
            ancestry,
            ..Record::default()
        };
        Arc::new(Signed { content, signature: Signature::from_bytes(&[0; 64]) })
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
        let sent = Vec::from_iter(pool.get_chunks().iter().flat_map(|(_, chunk)| chunk.iter()));
        assert!(sent.len() == 20 && sent.iter().all(|signed| signed.content.record_version.sequence == 50));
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
        assert_eq!((is_sent, pool.get_chunks().len()), ([true, false, false, true], 1));
    }
}
