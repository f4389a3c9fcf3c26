//! The parts of a region's next table that reach the summarizing site before the batch is certified.
//!
//! A **preview** is a table delta without a certificate. The delta of a batch names the previews on which it builds by their
//! hashes, and the result must have the certified digest, so a wrong or lost preview only costs a fetch.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use crate::NodeId;
use crate::crypto::Digest;
use crate::table::Table;
use crate::wire::ChunkId;

/// The most previews on which a delta builds. A full poll has up to two, and a round may have several full polls.
pub(super) const MAX_PREVIEW_COUNT: usize = 8;
/// The most bytes that are kept from one leader.
const MAX_HELD_BYTES: usize = 64_000;

pub(super) fn compute_preview_id(delta: &[u8]) -> ChunkId {
    Digest::compute("table preview", delta).to_prefix()
}

/// Splits the delta of an [`Item::Batch`](crate::wire::Item::Batch) into the ids of its previews and the rest.
pub(super) fn split_delta(delta: &[u8]) -> Option<(Vec<ChunkId>, &[u8])> {
    postcard::take_from_bytes::<Vec<ChunkId>>(delta).ok().filter(|(ids, _)| ids.len() <= MAX_PREVIEW_COUNT)
}

/// Returns the table that follows from `decided` by each of `deltas` in turn.
pub(super) fn apply_deltas<'a>(decided: &Table, deltas: impl IntoIterator<Item = &'a [u8]>) -> Option<Table> {
    deltas.into_iter().try_fold(decided.clone(), |table, delta| table.apply_delta(delta))
}

/// Returns the difference of `table` from the one that follows from `decided` by `previews`.
pub(super) fn encode_preview(table: &Table, decided: &Table, previews: &[Vec<u8>]) -> Option<Vec<u8>> {
    Some(table.encode_delta(&apply_deltas(decided, previews.iter().map(Vec::as_slice))?))
}

/// The latest previews of each leader in one round, oldest first.
#[derive(Default)]
pub(super) struct PreviewStore(BTreeMap<NodeId, VecDeque<(ChunkId, Vec<u8>)>>);

impl PreviewStore {
    pub fn insert_preview(&mut self, leader: NodeId, delta: &[u8]) {
        let (held, id) = (self.0.entry(leader).or_default(), compute_preview_id(delta));
        held.retain(|(other, _)| *other != id);
        held.push_back((id, delta.to_vec()));
        while held.len() > MAX_PREVIEW_COUNT
            || held.iter().map(|(_, delta)| delta.len()).sum::<usize>() > MAX_HELD_BYTES
        {
            held.pop_front();
        }
    }

    /// Returns the previews of `leader` with `ids`, if all are held.
    pub fn find_previews(&self, leader: NodeId, ids: &[ChunkId]) -> Option<Vec<&[u8]>> {
        let find_preview = |id: &ChunkId| {
            self.0.get(&leader)?.iter().find(|(other, _)| other == id).map(|(_, delta)| delta.as_slice())
        };
        ids.iter().map(find_preview).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_displaces_only_its_own_previews() {
        let (mut store, [honest, corrupt]) = (PreviewStore::default(), [NodeId(1), NodeId(2)]);
        store.insert_preview(honest, &[7]);
        store.insert_preview(corrupt, &[7]);
        store.insert_preview(corrupt, &[0; MAX_HELD_BYTES]);
        let ids = [compute_preview_id(&[7])];
        assert_eq!(
            [honest, corrupt].map(|leader| store.find_previews(leader, &ids).is_some()),
            [true, false]
        );
    }
}
