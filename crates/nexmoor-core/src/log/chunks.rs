//! The verified records that a signer holds, in the chunks by which a leader's request names them.
//!
//! Invariant: a chunk is stored only after its signatures or its certificate have been verified.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::manifest::Committee;
use crate::runtime::Verdict;
use crate::wire::{
    Certificate, Certified, ChunkId, ChunkSelection, Dependency, Item, PackedShardBatch, Record, RecordChunk,
    ShardBatch, Signed, Statement, Threshold,
};
use crate::{Mesh, NodeId, Round, ZoneId};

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

pub(crate) fn count_input_fields(mesh: &Mesh) -> usize {
    mesh.get_manifest().workflow.inputs.len()
}

/// A certified shard batch.
pub(crate) struct AttestedChunk {
    pub digest: Digest,
    pub batch: Certified<ShardBatch>,
    /// The collecting site that has signed it.
    pub site: Committee,
    /// The form in which it is passed on.
    pub packed: Arc<PackedShardBatch>,
}

fn pack_batch(
    mesh: &Mesh,
    batch: &Certified<ShardBatch>,
    reference: Option<&AttestedChunk>,
) -> Arc<PackedShardBatch> {
    let (nodes, records) =
        (mesh.get_zone_nodes(batch.header.shard), reference.map_or(&[][..], |held| &held.batch.records));
    Arc::new(PackedShardBatch {
        header: batch.header,
        reference: reference.map(AttestedChunk::get_id),
        records: batch.pack_records(nodes, count_input_fields(mesh), records),
        signatures: batch.to_certificate().signatures.clone(),
    })
}

impl AttestedChunk {
    /// Packs `batch` against `reference`, which its receivers hold or fetch.
    pub fn new(
        mesh: &Mesh,
        (batch, site): (Certified<ShardBatch>, Committee),
        reference: Option<&Self>,
    ) -> Self {
        Self { digest: batch.get_digest(mesh), packed: pack_batch(mesh, &batch, reference), batch, site }
    }

    pub fn get_id(&self) -> ChunkId {
        self.digest.to_prefix()
    }

    /// Returns whether it holds most devices of its shard, so that the next batches are packed against it.
    pub fn is_reference(&self, mesh: &Mesh) -> bool {
        2 * self.batch.records.len() > mesh.get_zone_nodes(self.batch.header.shard).len()
    }

    /// Returns the reply to a fetch, which needs no reference.
    pub fn build_reply(&self, mesh: &Mesh) -> Item {
        Item::ShardBatch { batch: pack_batch(mesh, &self.batch, None), is_offer: false }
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
    pub fn list_records(&self) -> impl Iterator<Item = &Record> {
        let (signed, attested) = match self {
            Self::Signed(chunk) => (&chunk[..], &[][..]),
            Self::Attested(chunk) => (&[][..], &chunk.batch.records[..]),
        };
        signed.iter().map(|signed| &signed.content).chain(attested)
    }

    /// Returns what it counts against [`compute_record_capacity`].
    pub fn get_weight(&self) -> usize {
        self.list_records().count().max(1)
    }

    /// Returns the reply to a fetch. `round` is that of [`Item::Records`].
    pub fn build_reply(&self, mesh: &Mesh, round: Option<Round>) -> Item {
        match self {
            Self::Signed(chunk) => Item::Records(round, chunk.clone()),
            Self::Attested(chunk) => chunk.build_reply(mesh),
        }
    }
}

/// A chunk with its id and the round in which it has arrived.
type HeldChunk = (ChunkId, Chunk, Round);

/// The latest chunks of each zone and sender, oldest first.
#[derive(Default)]
pub(crate) struct ChunkStore {
    chunks: BTreeMap<(ZoneId, NodeId), VecDeque<HeldChunk>>,
    round: Round,
}

impl ChunkStore {
    /// Drops the chunks from before the previous round, whose batch may have missed its decision. The latest reference of
    /// each shard stays.
    pub fn start_round(&mut self, mesh: &Mesh, round: Round) {
        let previous = core::mem::replace(&mut self.round, round);
        let is_reference =
            |chunk: &Chunk| matches!(chunk, Chunk::Attested(chunk) if chunk.is_reference(mesh));
        for held in self.chunks.values_mut() {
            let reference = held.iter().rfind(|(_, chunk, _)| is_reference(chunk)).map(|(id, ..)| *id);
            held.retain(|(id, _, round)| *round >= previous || Some(*id) == reference);
        }
    }

    fn find_chunk(&self, id: ChunkId) -> Option<&Chunk> {
        self.chunks.values().flatten().find(|(other, ..)| *other == id).map(|(_, chunk, _)| chunk)
    }

    pub fn find_attested(&self, id: ChunkId) -> Option<&Arc<AttestedChunk>> {
        if let Chunk::Attested(chunk) = self.find_chunk(id)? { Some(chunk) } else { None }
    }

    /// Stores `chunk` as the newest of `sender`, even if it is sent again.
    fn insert_chunk(&mut self, mesh: &Mesh, (zone, sender): (ZoneId, NodeId), id: ChunkId, chunk: Chunk) {
        let held = self.chunks.entry((zone, sender)).or_default();
        held.retain(|(other, ..)| *other != id);
        held.push_back((id, chunk, self.round));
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
        self.insert_chunk(&environment.mesh, (zone, leader), id, chunk);
        Verdict::Done
    }

    /// Stores a batch from `sender` if `site`, the collecting site of its shard, has certified it.
    pub fn insert_attested(
        &mut self,
        environment: &Environment,
        (site, sender): (&Committee, NodeId),
        packed: &Arc<PackedShardBatch>,
    ) -> Result<Arc<AttestedChunk>, Verdict> {
        let (mesh, shard) = (&environment.mesh, packed.header.shard);
        let find_reference =
            |id| self.find_attested(id).ok_or_else(|| Verdict::Lacking(Vec::from([Dependency::Records(id)])));
        let reference = packed.reference.map(find_reference).transpose()?;
        let records = reference.map_or(&[][..], |reference| &reference.batch.records);
        let content = packed.unpack_batch(mesh.get_zone_nodes(shard), count_input_fields(mesh), records);
        let content = content.ok_or(Verdict::Garbled)?;
        let digest = content.get_digest(mesh);
        let chunk = match self
            .find_attested(digest.to_prefix())
            .filter(|held| (held.digest, &held.site) == (digest, site))
        {
            Some(held) => held.clone(),
            None => {
                let certificate = Arc::new(Certificate { content, signatures: packed.signatures.clone() });
                let batch =
                    environment.verify_certificate(&Threshold::for_region_value(mesh, site), &certificate);
                Arc::new(AttestedChunk {
                    digest,
                    batch: batch.ok_or(Verdict::Garbled)?,
                    site: site.clone(),
                    packed: packed.clone(),
                })
            }
        };
        self.insert_chunk(mesh, (shard, sender), chunk.get_id(), Chunk::Attested(chunk.clone()));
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
