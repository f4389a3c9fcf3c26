//! The verified records that a signer holds, in the chunks by which a leader's request names them.
//!
//! Invariant: a chunk is stored only after its signatures or its certificate have been verified.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::references::{Reference, count_input_fields};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::manifest::Committee;
use crate::runtime::Verdict;
use crate::table::Table;
use crate::wire::{
    Certificate, Certified, ChunkId, ChunkSelection, Dependency, Item, NodeSet, PackedShardBatch, Record,
    RecordChunk, ShardBatch, Signed, Statement, Threshold, pack_records, unpack_records,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The signed records in one chunk, which then fills about one frame.
pub(super) const CHUNK_SIZE: usize = 10;
/// A larger record from a corrupt device could make the chunk that holds it too large to send.
const MAX_RECORD_BYTES: usize = crate::link::MAX_MESSAGE_BYTES / (CHUNK_SIZE + 1);
/// The records that are kept from one sender, for each device of the zone.
const MAX_RECORDS_PER_DEVICE: usize = 4;

/// Returns how many of the latest records from one sender a signer keeps for a zone of `node_count` devices.
pub(super) fn compute_record_capacity(node_count: usize) -> usize {
    MAX_RECORDS_PER_DEVICE * node_count.max(CHUNK_SIZE)
}

pub(super) fn compute_chunk_id(chunk: &RecordChunk) -> ChunkId {
    Digest::compute("record chunk", chunk).to_prefix()
}

/// Returns whether the device of `signed` is in `zone` and has signed it.
pub(crate) fn verify_record(environment: &Environment, zone: ZoneId, signed: &Signed<Record>) -> bool {
    let (mesh, node) = (&environment.mesh, signed.content.node);
    mesh.has_node(node)
        && mesh.is_in_zone(node, zone)
        && encode_value(signed).len() <= MAX_RECORD_BYTES
        && environment.verify_value(signed)
}

/// A certified shard batch.
pub(crate) struct AttestedChunk {
    pub digest: Digest,
    pub batch: Certified<ShardBatch>,
    /// The collecting site that has signed it.
    pub site: Committee,
}

impl AttestedChunk {
    pub fn get_id(&self) -> ChunkId {
        self.digest.to_prefix()
    }

    /// Returns the batch packed against `reference`.
    pub fn pack_batch(&self, mesh: &Mesh, reference: &Reference) -> Arc<PackedShardBatch> {
        let ShardBatch { header, records } = &*self.batch;
        let records = pack_records(
            records,
            mesh.get_zone_nodes(header.shard),
            count_input_fields(mesh),
            &reference.records,
        );
        let signatures = self.batch.to_certificate().signatures.clone();
        Arc::new(PackedShardBatch { header: header.clone(), reference: reference.id, records, signatures })
    }

    /// Returns the batch packed against the decided `table`, if that is held. A storing member leads with it if it `is_offer`.
    pub fn build_item(&self, mesh: &Mesh, table: Option<&Table>, is_offer: bool) -> Item {
        let reference = table.map(|table| Reference::from_table(mesh, self.batch.header.shard, table));
        let batch = self.pack_batch(mesh, &reference.unwrap_or_default());
        Item::ShardBatch { batch, is_offer, needs_reply: is_offer }
    }
}

/// Records that travel together.
#[derive(Clone)]
pub(crate) enum Chunk {
    /// Each has the signature of its device.
    Signed(Arc<RecordChunk>),
    /// The collecting site of their shard has verified those signatures.
    Attested(Arc<AttestedChunk>),
}

impl Chunk {
    pub fn get_signed_records(&self) -> &[Arc<Signed<Record>>] {
        if let Self::Signed(chunk) = self { chunk } else { &[] }
    }

    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        let attested = if let Self::Attested(chunk) = self { &chunk.batch.records[..] } else { &[] };
        self.get_signed_records().iter().map(|signed| &signed.content).chain(attested)
    }

    /// Returns what it counts against [`compute_record_capacity`].
    pub fn get_weight(&self) -> usize {
        self.list_records().count().max(1)
    }

    /// Returns the reply to a fetch. `round` is that of [`Item::Records`], and `table` is the decided one.
    pub fn build_reply(&self, mesh: &Mesh, round: Option<Round>, table: Option<&Table>) -> Item {
        match self {
            Self::Signed(chunk) => Item::Records(round, chunk.clone()),
            Self::Attested(chunk) => chunk.build_item(mesh, table, false),
        }
    }
}

/// A chunk with its id, and the round and the time at which it has arrived.
type HeldChunk = (ChunkId, Chunk, (Round, Instant));

/// The latest chunks of each zone and sender, oldest first.
#[derive(Default)]
pub(crate) struct ChunkStore {
    chunks: BTreeMap<(ZoneId, NodeId), VecDeque<HeldChunk>>,
    round: Round,
}

impl ChunkStore {
    /// Drops the chunks from before the previous round, whose batch may have missed its decision.
    pub fn start_round(&mut self, round: Round) {
        let previous = core::mem::replace(&mut self.round, round);
        self.chunks.values_mut().for_each(|held| held.retain(|(_, _, (round, _))| *round >= previous));
    }

    /// Drops the chunks that have arrived before `time`. A signer fetches one that a leader names again.
    pub fn expire_chunks(&mut self, time: Instant) {
        self.chunks.retain(|_, held| {
            held.retain(|(_, _, (_, arrival))| *arrival >= time);
            !held.is_empty()
        });
    }

    fn find_chunk(&self, id: ChunkId) -> Option<&Chunk> {
        self.chunks.values().flatten().find(|(other, ..)| *other == id).map(|(_, chunk, _)| chunk)
    }

    pub fn find_attested(&self, id: ChunkId) -> Option<&Arc<AttestedChunk>> {
        if let Chunk::Attested(chunk) = self.find_chunk(id)? { Some(chunk) } else { None }
    }

    /// Returns the shard batches that have arrived in this round, and since `start`.
    pub fn list_attested(&self, start: Instant) -> impl Iterator<Item = &Arc<AttestedChunk>> {
        let recent = self
            .chunks
            .values()
            .flatten()
            .filter(move |(_, _, (round, time))| *round == self.round && *time >= start);
        recent.filter_map(|(_, chunk, _)| if let Chunk::Attested(chunk) = chunk { Some(chunk) } else { None })
    }

    /// Stores `chunk` as the newest of `sender`, even if it is sent again.
    fn insert_chunk(
        &mut self,
        Environment { mesh, now, .. }: &Environment,
        (zone, sender): (ZoneId, NodeId),
        id: ChunkId,
        chunk: Chunk,
    ) {
        let held = self.chunks.entry((zone, sender)).or_default();
        held.retain(|(other, ..)| *other != id);
        held.push_back((id, chunk, (self.round, *now)));
        let capacity = compute_record_capacity(mesh.get_zone_nodes(zone).len());
        while held.iter().map(|(_, chunk, _)| chunk.get_weight()).sum::<usize>() > capacity {
            held.pop_front();
        }
    }

    /// Stores a chunk of `leader`, which is this device itself if it has verified the records already.
    pub fn insert_signed(
        &mut self,
        environment: &Environment,
        (zone, leader): (ZoneId, NodeId),
        chunk: &Arc<RecordChunk>,
    ) -> Verdict {
        if chunk.len() > CHUNK_SIZE {
            return Verdict::Done;
        }
        let id = compute_chunk_id(chunk);
        let chunk = match self.find_chunk(id) {
            Some(held) => held.clone(),
            None if leader == environment.node
                || chunk.iter().all(|signed| verify_record(environment, zone, signed)) =>
            {
                Chunk::Signed(chunk.clone())
            }
            None => return Verdict::Garbled,
        };
        self.insert_chunk(environment, (zone, leader), id, chunk);
        Verdict::Done
    }

    /// Stores a batch from `sender` if `site`, the collecting site of its shard, has certified it.
    pub fn insert_attested(
        &mut self,
        environment: &Environment,
        (site, sender): (&Committee, NodeId),
        packed: &Arc<PackedShardBatch>,
        table: Option<&Table>,
    ) -> Result<Arc<AttestedChunk>, Verdict> {
        let (mesh, shard) = (&environment.mesh, packed.header.shard);
        // Its leader alone chooses `waived` and `delayed`, and the storing leader passes the whole batch on to its signers.
        let is_in_shard = |node: NodeId| mesh.has_node(node) && mesh.is_in_zone(node, shard);
        let sets = packed.header.waived.iter().chain([&packed.header.delayed]);
        if !sets.flat_map(NodeSet::iter).all(is_in_shard) {
            return Err(Verdict::Garbled);
        }
        let reference = table
            .filter(|_| packed.reference.is_some())
            .map(|table| Reference::from_table(mesh, shard, table));
        let reference =
            Some(reference.unwrap_or_default()).filter(|reference| reference.id == packed.reference);
        let reference = reference
            .ok_or_else(|| Verdict::Lacking(Vec::from([Dependency::Records(packed.compute_id())])))?;
        let records = unpack_records(
            &packed.records,
            mesh.get_zone_nodes(shard),
            count_input_fields(mesh),
            &reference.records,
        );
        let content = ShardBatch { header: packed.header.clone(), records: records.ok_or(Verdict::Garbled)? };
        let digest = content.get_digest(mesh);
        let chunk = match self.find_chunk(digest.to_prefix()) {
            Some(Chunk::Attested(held)) if (held.digest, &held.site) == (digest, site) => held.clone(),
            _ => {
                let certificate = Arc::new(Certificate { content, signatures: packed.signatures.clone() });
                let batch =
                    environment.verify_certificate(&Threshold::for_region_value(mesh, site), &certificate);
                Arc::new(AttestedChunk { digest, batch: batch.ok_or(Verdict::Garbled)?, site: site.clone() })
            }
        };
        self.insert_chunk(environment, (shard, sender), chunk.get_id(), Chunk::Attested(chunk.clone()));
        Ok(chunk)
    }

    /// Returns the records of `zone` that `selection` names, ascending by device, or else the chunks that are lacking.
    pub fn select_records(
        &self,
        mesh: &Mesh,
        zone: ZoneId,
        selection: &ChunkSelection,
    ) -> Result<Vec<&Record>, Vec<Dependency>> {
        let (mut records, mut lacking) = (BTreeMap::new(), Vec::new());
        for (id, skipped) in selection {
            let Some(chunk) = self.find_chunk(*id) else {
                lacking.push(Dependency::Records(*id));
                continue;
            };
            let selected = chunk
                .list_records()
                .filter(|record| mesh.is_in_zone(record.node, zone) && !skipped.contains(record.node));
            records.extend(selected.map(|record| (record.node, record)));
        }
        if lacking.is_empty() { Ok(records.into_values().collect()) } else { Err(lacking) }
    }
}
