//! A site member's part in a region's next table: signs batches, and stores those that another site has certified.
//!
//! Invariant: a member signs a batch only once its table is durable.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::chunks::{AttestedChunk, ChunkStore};
use super::previews::{PreviewStore, apply_deltas, compute_preview_id, encode_preview, split_delta};
use super::references::Reference;
use super::time_checks::{build_batch_clock, is_batch_signable};
use crate::clock::{poll_time_check, refuse_time};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::feedback::NextState;
use crate::log::{find_expired_cycle, rank_batch};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::table::{BatchClock, Table};
use crate::wire::{
    Batch, BatchHeader, Certificate, Certified, ChunkId, ChunkSelection, ConfirmationStatus, Dependency,
    Item, NodeSet, PackedShardBatch, Proposal, Record, RecordChunk, Statement, Threshold,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// A longer delta goes only to the summarizing members. The others fetch the decided one after the round.
const MAX_PUSHED_DELTA_BYTES: usize = 200;

/// Returns whether the leader sends the `delta` of an [`Item::Batch`] to every member.
pub(super) fn is_for_every_member(delta: &[u8]) -> bool {
    delta.len() <= MAX_PUSHED_DELTA_BYTES && delta.first().is_none_or(|base_count| *base_count == 0)
}

/// Returns the table of the round after `previous` that takes the later entries of `others`, which follow from `base`, and then applies `records`.
/// Those are of distinct devices.
pub(super) fn unite_tables<'a, 'b>(
    mesh: &Mesh,
    (previous, clock): (&Proposal, Option<BatchClock>),
    base: &Table,
    others: impl Iterator<Item = &'b Table>,
    records: impl Iterator<Item = &'a Record>,
) -> Table {
    others.fold(base.clone(), |table, other| table.merge_table(other, base)).apply_records(
        mesh,
        previous.round.get_next(),
        (clock.as_ref(), &previous.operator_values.suspension.list_ignored_inputs()),
        records,
    )
}

/// A certified batch whose table is stored.
pub(super) struct HeldBatch {
    pub batch: Certified<Batch>,
    /// The index of the site that signed it.
    site_index: usize,
    pub record_count: u32,
    absent_count: usize,
    arrival: Instant,
    /// The delta with which it has arrived, if that yields its table and not every member has been sent it.
    pub unshared_delta: Option<Vec<u8>>,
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
    chunks: ChunkStore,
    previews: PreviewStore,
    certified: Vec<HeldBatch>,
}

impl Batches {
    pub fn new(region: ZoneId) -> Self {
        let (chunks, previews, certified) = Default::default();
        Self { region, round: Round(0), chunks, previews, certified }
    }

    /// Drops the state of decided rounds, and expired batches. A chunk stays for one more, since its batch may have missed its round.
    pub fn follow_log(&mut self, runtime: &Runtime) {
        if self.round != runtime.get_next_round() {
            self.round = runtime.get_next_round();
            self.chunks.start_round(self.round);
            (self.previews, self.certified) = Default::default();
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
        match runtime.get_configuration().get_sites(&runtime.environment.mesh, self.region).contains(leader) {
            true => self.chunks.insert_signed(&runtime.environment, (self.region, leader), chunk),
            false => Verdict::Done,
        }
    }

    /// Stores a preview of the next batch of `leader`.
    pub fn handle_preview(
        &mut self,
        runtime: &Runtime,
        leader: NodeId,
        round: Round,
        delta: &[u8],
    ) -> Verdict {
        let configuration = runtime.get_configuration();
        if round == self.round
            && configuration.get_sites(&runtime.environment.mesh, self.region).contains(leader)
        {
            self.previews.insert_preview(leader, delta);
        }
        if round > self.round { Verdict::Deferred } else { Verdict::Done }
    }

    /// Stores a batch of one of the region's shards, from a member of its collecting site or of a storing site.
    pub fn handle_shard_batch(
        &mut self,
        runtime: &Runtime,
        sender: NodeId,
        packed: &Arc<PackedShardBatch>,
    ) -> Result<Arc<AttestedChunk>, Verdict> {
        let configuration = runtime.get_configuration();
        let site = configuration.collecting_sites.get(&packed.header.shard).ok_or(Verdict::Done)?;
        if !site.contains(sender)
            && !configuration.get_sites(&runtime.environment.mesh, self.region).contains(sender)
        {
            // The sender may be a new member.
            return Err(Verdict::Deferred);
        }
        let table = runtime.find_decided_table(self.region).map(|table| &**table);
        self.chunks.insert_attested(&runtime.environment, (site, sender), packed, table)
    }

    /// Returns the shard batches of this round and cycle.
    pub fn list_shard_batches(&self, runtime: &Runtime) -> impl Iterator<Item = &Arc<AttestedChunk>> {
        self.chunks.list_attested(runtime.environment.get_cycle_start())
    }

    /// Returns the shard batch or the reference with `id`.
    pub fn find_shard_item(&self, runtime: &Runtime, id: ChunkId) -> Option<Item> {
        let (mesh, table) = (&runtime.environment.mesh, runtime.find_decided_table(self.region)?);
        let find_reference = |shard: &ZoneId| {
            Some(Reference::from_table(mesh, *shard, table))
                .filter(|reference| reference.id == Some(id))
                .map(|reference| reference.build_reply(mesh, *shard))
        };
        let batch = self.chunks.find_attested(id).map(|chunk| chunk.build_item(mesh, Some(table), false));
        batch.or_else(|| mesh.get_region_shards(self.region).iter().find_map(find_reference))
    }

    /// Returns the certified batch that has `digest`, or whose table has it.
    pub(super) fn find_batch(&self, mesh: &Mesh, digest: Digest) -> Option<&Certified<Batch>> {
        let mut batches = self.certified.iter().map(|held| &held.batch);
        batches.find(|batch| batch.table == digest || batch.get_digest(mesh) == digest)
    }

    /// Votes for the batch of the `merged` batches and the records in `selection`, once its table is durable. Refuses it
    /// at the leader's limit of tables.
    pub fn handle_sign_batch(
        &mut self,
        runtime: &mut Runtime,
        request: &RequestHeader,
        header: BatchHeader,
        (merged, selection, unheard): (&[Digest], &ChunkSelection, &NodeSet),
    ) -> Verdict {
        if poll_time_check(runtime) {
            return Verdict::Deferred;
        }
        if !is_batch_signable(runtime, header.closed_ms) {
            refuse_time(runtime, request);
            return Verdict::Done;
        }
        let (mesh, Self { region, round, .. }) = (runtime.environment.mesh.clone(), &*self);
        let find_table =
            |digest: &Digest| runtime.find_table(*region, self.find_batch(&mesh, *digest)?.table);
        let lacking_batches =
            merged.iter().copied().filter(|digest| find_table(digest).is_none()).map(Dependency::Batch);
        let (records, lacking_batches) =
            (self.chunks.select_records(&mesh, *region, selection), Vec::from_iter(lacking_batches));
        let (records, base) = match (records, runtime.find_decided_table(*region)) {
            (Ok(records), Some(base)) if lacking_batches.is_empty() => (records, base),
            (records, _) => {
                return Verdict::Lacking([records.err().unwrap_or_default(), lacking_batches].concat());
            }
        };
        let (others, clock) =
            (merged.iter().filter_map(find_table), build_batch_clock(runtime, header.closed_ms / 1000));
        let table = unite_tables(
            &mesh,
            (runtime.get_latest_proposal(), clock),
            base,
            others.map(|table| &**table),
            records.into_iter(),
        );
        let mut table = table.revert_presence(&mesh, *region, base, unheard);
        let hash_batch = |table: &Table| {
            Batch { round: *round, region: *region, table: table.get_digest(), header }.get_digest(&mesh)
        };
        // The leader adds the next state if it has computed that.
        if hash_batch(&table) != request.statement
            && runtime.get_latest_proposal().find_unsaved_round(Some(*region)).is_some()
        {
            table = match (runtime.find_next_state(*region), runtime.next_states.get(region)) {
                (Some(state), _) => table.add_state(state),
                (_, Some(NextState::Lacking(dependencies))) => return Verdict::Lacking(dependencies.clone()),
                _ => return Verdict::Deferred,
            };
        }
        let statement = hash_batch(&table);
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

    /// Returns the table of `batch` from the `decided` one and the `delta` of its item.
    fn apply_delta(
        &self,
        runtime: &Runtime,
        decided: &Table,
        batch: &Batch,
        delta: &[u8],
    ) -> Result<Table, Verdict> {
        let lacking = || Verdict::Lacking(Vec::from([Dependency::Batch(batch.table)]));
        if delta.is_empty() {
            return Err(lacking());
        }
        let (ids, delta) = split_delta(delta).ok_or(Verdict::Garbled)?;
        let mut tables = self.certified.iter().map(|held| held.batch.table);
        let previous = tables.find(|table| ids == [table.to_prefix()]);
        let table = match previous.and_then(|table| runtime.find_table(self.region, table)) {
            Some(previous) => previous.apply_delta(delta),
            None => {
                let previews = self.previews.find_previews(batch.header.leader, &ids).ok_or_else(lacking)?;
                apply_deltas(decided, previews.into_iter().chain([delta]))
            }
        };
        table.filter(|table| table.get_digest() == batch.table).ok_or(Verdict::Garbled)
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
        // A signer fails the link to a neighbor that sends it a wrong delta, so this member passes on only one that it has applied.
        let (apply_delta, is_unshared) =
            (|| self.apply_delta(runtime, base, batch, delta), !is_for_every_member(delta));
        let (table, is_passed_on) = match runtime.find_table(self.region, batch.table) {
            Some(table) => (table.clone(), is_unshared && apply_delta().is_ok()),
            None => match apply_delta() {
                Ok(table) => (Arc::new(table), is_unshared),
                Err(verdict) => return verdict,
            },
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
        let (record_count, leader) =
            (table.count_records(&environment.mesh, self.round, base), Some(batch.header.leader));
        let absent_count =
            table.get_entries().iter().filter(|entry| entry.record_round != self.round).count();
        if runtime.store.modify_state().member.tables.insert_table(table, self.region, self.round, leader) {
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
                unshared_delta: is_passed_on.then(|| delta.to_vec()),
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

    /// Returns the best batch of each leader with its table, the best of all first.
    pub(super) fn list_rivals(&self, runtime: &Runtime) -> Vec<(Batch, Arc<Table>)> {
        let (mut batches, mut leaders) = (Vec::from_iter(&self.certified), BTreeSet::new());
        batches.sort_by_key(|held| core::cmp::Reverse(held.get_rank(&runtime.environment)));
        let best =
            batches.into_iter().map(|held| *held.batch).filter(|batch| leaders.insert(batch.header.leader));
        best.filter_map(|batch| Some((batch, runtime.find_table(self.region, batch.table)?.clone())))
            .collect()
    }

    /// Returns the certified batch with `digest` and its delta.
    pub fn find_item(&self, runtime: &Runtime, digest: Digest) -> Option<Item> {
        build_item(runtime, self.find_batch(&runtime.environment.mesh, digest)?, None, &[])
    }
}

/// Returns `batch`, which is for the next round and whose table is stored, with its delta for a member that holds the table of the
/// `previous` batch of that round, or without one for a member that holds `previews`.
pub(super) fn build_item(
    runtime: &Runtime,
    batch: &Certified<Batch>,
    previous: Option<Digest>,
    previews: &[Vec<u8>],
) -> Option<Item> {
    let table = runtime.find_table(batch.region, batch.table)?;
    let (ids, delta) = match previous {
        Some(digest) => {
            (Vec::from([digest.to_prefix()]), table.encode_delta(runtime.find_table(batch.region, digest)?))
        }
        None => (
            previews.iter().map(|delta| compute_preview_id(delta)).collect(),
            encode_preview(table, runtime.find_decided_table(batch.region)?, previews)?,
        ),
    };
    let delta = [encode_value(&ids), delta].concat();
    Some(Item::Batch(batch.to_certificate(), delta))
}
