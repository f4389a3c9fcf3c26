//! A site member's part in a region's next table: signs batches, and stores those that another site has certified.
//!
//! Invariant: a member signs a batch only once its table is durable.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::time_checks::{build_batch_clock, is_batch_signable};
use crate::clock::{poll_time_check, refuse_time};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::log::{find_expired_cycle, rank_batch};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::table::Table;
use crate::wire::{
    Batch, BatchHeader, Certificate, Certified, ChunkId, ConfirmationStatus, Dependency, Item, NodeSet,
    Record, RecordChunk, Signed, Statement, Threshold,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The records in one chunk, which then fills about one frame.
pub(super) const CHUNK_SIZE: usize = 10;
/// A larger record from a corrupt device could make the chunk that holds it too large to send.
const MAX_RECORD_BYTES: usize = crate::link::MAX_MESSAGE_BYTES / (CHUNK_SIZE + 1);
/// The records that are kept from one leader, for each device of the region.
const MAX_RECORDS_PER_DEVICE: usize = 4;

/// Returns how many of the latest records from one leader a member of a site of `region` keeps.
pub(super) fn compute_record_capacity(mesh: &Mesh, region: ZoneId) -> usize {
    MAX_RECORDS_PER_DEVICE * mesh.get_zone_nodes(region).len().max(CHUNK_SIZE)
}

pub(super) fn compute_chunk_id(chunk: &RecordChunk) -> ChunkId {
    Digest::compute("record chunk", chunk).to_prefix()
}

/// Returns whether the device of `signed` is in `region` and has signed it.
pub(super) fn verify_record(environment: &Environment, region: ZoneId, signed: &Signed<Record>) -> bool {
    let (mesh, node) = (&environment.mesh, signed.content.node);
    mesh.has_node(node)
        && mesh.is_in_zone(node, region)
        && encode_value(signed).len() <= MAX_RECORD_BYTES
        && environment.verify_value(signed)
}

/// A certified batch whose table is stored.
pub(super) struct HeldBatch {
    pub batch: Certified<Batch>,
    /// The index of the site that signed it.
    site_index: usize,
    pub record_count: u32,
    absent_count: usize,
    arrival: Instant,
}

impl HeldBatch {
    fn get_rank(&self, environment: &Environment) -> impl Ord + use<> {
        rank_batch(environment, Some(self.batch.header), self.record_count, self.absent_count)
    }
}

/// The state for the next round.
pub(crate) struct Batches {
    region: ZoneId,
    round: Round,
    /// The verified chunks of each leader with the round in which they arrived, oldest first.
    chunks: BTreeMap<NodeId, VecDeque<(ChunkId, Arc<RecordChunk>, Round)>>,
    certified: Vec<HeldBatch>,
}

impl Batches {
    pub fn new(region: ZoneId) -> Self {
        Self { region, round: Round(0), chunks: BTreeMap::new(), certified: Vec::new() }
    }

    /// Drops the state of decided rounds, and expired batches. A chunk stays for one more, since its batch may have missed its round.
    pub fn follow_log(&mut self, runtime: &Runtime) {
        if self.round != runtime.get_next_round() {
            let previous = core::mem::replace(&mut self.round, runtime.get_next_round());
            self.chunks.values_mut().for_each(|held| held.retain(|(_, _, round)| *round >= previous));
            self.certified.clear();
        }
        self.certified.retain(|held| find_expired_cycle(&runtime.environment, held.arrival).is_none());
    }

    /// Stores a chunk of a leader, which is this device itself if it has verified the records already.
    pub fn handle_records(
        &mut self,
        runtime: &Runtime,
        leader: NodeId,
        round: Round,
        chunk: &Arc<RecordChunk>,
    ) -> Verdict {
        if round > self.round {
            return Verdict::Deferred;
        }
        let (environment, id) = (&runtime.environment, compute_chunk_id(chunk));
        if !runtime.get_configuration().get_sites(&environment.mesh, self.region).contains(leader)
            || chunk.len() > CHUNK_SIZE
        {
            return Verdict::Done;
        }
        let held = self.chunks.entry(leader).or_default();
        // A chunk that is sent again becomes the newest.
        let copy = held.iter().position(|(other, ..)| *other == id).and_then(|index| held.remove(index));
        if copy.is_none()
            && leader != environment.node
            && !chunk.iter().all(|signed| verify_record(environment, self.region, signed))
        {
            return Verdict::Garbled;
        }
        held.push_back((id, copy.map_or_else(|| chunk.clone(), |(_, chunk, _)| chunk), self.round));
        let capacity = compute_record_capacity(&environment.mesh, self.region);
        while held.iter().map(|(_, chunk, _)| chunk.len().max(1)).sum::<usize>() > capacity {
            held.pop_front();
        }
        Verdict::Done
    }

    /// Returns the certified batch that has `digest`, or whose table has it.
    pub(super) fn find_batch(&self, mesh: &Mesh, digest: Digest) -> Option<&Certified<Batch>> {
        let mut batches = self.certified.iter().map(|held| &held.batch);
        batches.find(|batch| batch.table == digest || batch.get_digest(mesh) == digest)
    }

    /// Returns the next table from the `merged` batches and the last of `records` of each device, if those batches and
    /// the decided table are held. The batch closes at the Unix time `closed_ms`.
    pub(super) fn build_table<'a>(
        &self,
        runtime: &Runtime,
        merged: &[Digest],
        records: impl Iterator<Item = &'a Record>,
        closed_ms: u64,
    ) -> Option<Table> {
        let (mesh, base) = (&runtime.environment.mesh, runtime.find_decided_table(self.region)?);
        let table = merged.iter().try_fold(Table::clone(base), |table, digest| {
            let other = runtime.find_table(self.region, self.find_batch(mesh, *digest)?.table)?;
            Some(table.merge_table(other, base))
        })?;
        let records = BTreeMap::from_iter(records.map(|record| (record.node, record)));
        let clock = build_batch_clock(runtime, closed_ms / 1000);
        Some(table.apply_records(mesh, self.round, clock.as_ref(), records.into_values()))
    }

    /// Votes for the batch of the `merged` batches and the chunks with `ids`, once its table is durable. Refuses it
    /// at the leader's limit of tables.
    pub fn handle_sign_batch(
        &mut self,
        runtime: &mut Runtime,
        request: &RequestHeader,
        header: BatchHeader,
        (merged, ids, unheard): (&[Digest], &[ChunkId], &NodeSet),
    ) -> Verdict {
        if poll_time_check(runtime) {
            return Verdict::Deferred;
        }
        if !is_batch_signable(runtime, header.closed_ms) {
            refuse_time(runtime, request);
            return Verdict::Done;
        }
        let (mesh, Self { region, round, .. }) = (runtime.environment.mesh.clone(), &*self);
        let find_chunk =
            |id: &ChunkId| Some(&self.chunks.get(&request.author)?.iter().find(|(other, ..)| other == id)?.1);
        let lacking_chunks =
            ids.iter().filter(|id| find_chunk(id).is_none()).copied().map(Dependency::Records);
        let lacking_batches =
            merged.iter().copied().filter(|digest| self.find_batch(&mesh, *digest).is_none());
        let lacking = Vec::from_iter(lacking_chunks.chain(lacking_batches.map(Dependency::Batch)));
        let records =
            ids.iter().filter_map(find_chunk).flat_map(|chunk| chunk.iter()).map(|signed| &signed.content);
        let table = lacking
            .is_empty()
            .then(|| self.build_table(runtime, merged, records, header.closed_ms))
            .flatten();
        let Some((table, base)) = table.zip(runtime.find_decided_table(*region)) else {
            return Verdict::Lacking(lacking);
        };
        let table = table.revert_presence(&mesh, *region, base, unheard);
        let statement =
            Batch { round: *round, region: *region, table: table.get_digest(), header }.get_digest(&mesh);
        if (statement, header.leader) != (request.statement, request.author) {
            return Verdict::Done;
        }
        let tables = &mut runtime.store.modify_state().member.tables;
        match tables.insert_table(Arc::new(table), *region, *round, Some(header.leader)) {
            true => runtime.send_durable_vote(request.author, statement),
            false => runtime.send_confirmation(request.author, statement, ConfirmationStatus::Unable),
        }
        Verdict::Done
    }

    /// Stores the table of a certified batch.
    pub fn handle_batch(
        &mut self,
        runtime: &mut Runtime,
        certificate: &Arc<Certificate<Batch>>,
        delta: &[u8],
    ) -> Verdict {
        let (environment, configuration, batch) =
            (&runtime.environment, runtime.get_configuration(), &certificate.content);
        if batch.round < self.round || self.certified.iter().any(|held| *held.batch == *batch) {
            return Verdict::Done;
        }
        let Some(base) = runtime.find_decided_table(self.region).filter(|_| batch.round == self.round) else {
            return Verdict::Deferred;
        };
        let sites = configuration.get_sites(&environment.mesh, self.region);
        let verify = |(site_index, site)| {
            Some((
                site_index,
                environment
                    .verify_certificate(&Threshold::for_batch(&environment.mesh, sites, site), certificate)?,
            ))
        };
        let Some((site_index, batch)) = sites.0.iter().enumerate().find_map(verify) else {
            return Verdict::Garbled;
        };
        let Some(table) = base.apply_delta(delta).filter(|table| table.get_digest() == batch.table) else {
            return Verdict::Garbled;
        };
        let (record_count, leader) =
            (table.count_records(&environment.mesh, self.round, base), Some(batch.header.leader));
        let absent_count =
            table.get_entries().iter().filter(|entry| entry.record_round != self.round).count();
        if runtime.store.modify_state().member.tables.insert_table(
            Arc::new(table),
            self.region,
            self.round,
            leader,
        ) {
            // A leader can have one table certified under any number of headers. The latest stays beside the new one.
            let is_same =
                |held: &mut HeldBatch| (held.batch.table, held.site_index) == (batch.table, site_index);
            let latest =
                self.certified.extract_if(.., is_same).max_by_key(|held| held.batch.header.closed_ms);
            self.certified.extend(latest.filter(|held| held.batch.header.closed_ms > batch.header.closed_ms));
            self.certified.push(HeldBatch {
                batch,
                site_index,
                record_count,
                absent_count,
                arrival: runtime.environment.now,
            });
        }
        Verdict::Done
    }

    /// Returns the batches that this device may summarize.
    pub(super) fn list_eligible(&self, runtime: &Runtime) -> impl Iterator<Item = &HeldBatch> {
        let mesh = &runtime.environment.mesh;
        let sites = runtime.get_chain().get_configuration(mesh).get_sites(mesh, self.region);
        self.certified
            .iter()
            .filter(move |held| sites.may_summarize(runtime.environment.node, held.site_index))
    }

    /// Returns the eligible batch with the highest rank.
    pub(super) fn find_best(&self, runtime: &Runtime) -> Option<&HeldBatch> {
        self.list_eligible(runtime).max_by_key(|held| held.get_rank(&runtime.environment))
    }

    /// Returns the best batch of each leader, the best of all first.
    pub(super) fn list_rivals(&self, environment: &Environment) -> Vec<Batch> {
        let mut batches = Vec::from_iter(&self.certified);
        batches.sort_by_key(|held| core::cmp::Reverse(held.get_rank(environment)));
        let mut leaders = BTreeSet::new();
        batches
            .into_iter()
            .map(|held| *held.batch)
            .filter(|batch| leaders.insert(batch.header.leader))
            .collect()
    }

    /// Returns the certified batch with `digest` and its delta.
    pub fn find_item(&self, runtime: &Runtime, digest: Digest) -> Option<Item> {
        build_item(runtime, self.find_batch(&runtime.environment.mesh, digest)?)
    }
}

/// Returns `batch`, which is for the next round and whose table is stored, with its delta.
pub(super) fn build_item(runtime: &Runtime, batch: &Certified<Batch>) -> Option<Item> {
    let delta = runtime
        .find_table(batch.region, batch.table)?
        .encode_delta(runtime.find_decided_table(batch.region)?);
    Some(Item::Batch(batch.to_certificate(), delta))
}
