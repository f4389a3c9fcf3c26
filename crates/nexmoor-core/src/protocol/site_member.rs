//! A device's part in the sites of one region: dispatches the region's items to the modules that own them.

use crate::crypto::Digest;
use crate::log::{Batches, RegionLeader, Summarizer};
use crate::pipeline::{Computations, RegionStages, handle_reduce, handle_release};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::state_sync::TableSync;
use crate::transport::Arrival;
use crate::wire::{ConfirmationStatus, Dependency, Item, OutcomeQuery, PackedShardBatch, RequestBody};
use crate::{Mesh, NodeId, Round, ZoneId};

pub(super) struct SiteMember {
    region: ZoneId,
    pub tables: TableSync,
    pub leader: RegionLeader,
    pub batches: Batches,
    summarizer: Summarizer,
    pub stages: RegionStages,
    /// The id of each member's latest request to lead that this one has accepted, and the round of those requests.
    accepted_requests: (Round, BTreeMap<NodeId, Digest>),
}

impl SiteMember {
    pub fn new(mesh: &Mesh, region: ZoneId) -> Self {
        Self {
            region,
            tables: TableSync::new(mesh, region),
            leader: RegionLeader::new(region),
            batches: Batches::new(region),
            summarizer: Summarizer::new(region),
            stages: RegionStages::new(region),
            accepted_requests: Default::default(),
        }
    }

    /// Brings every module up to the latest decision.
    pub fn follow_log(&mut self, runtime: &mut Runtime, computations: &mut Computations) {
        let Some(index) = runtime.environment.mesh.find_region_index(self.region) else { return };
        let (latest, cycle) =
            (runtime.get_latest_proposal().clone(), runtime.environment.get_cycle_position().cycle);
        let current = computations.list_mut().filter(|computation| {
            computation.proposal.round > latest.round
                || computation.snapshot.header.binding_cycle == Some(cycle)
                || latest.find_unsaved_round(Some(self.region)) == Some(computation.snapshot.header.round)
        });
        let proposals = current.map(|computation| &computation.proposal).chain([&latest]);
        self.tables.update_needs(runtime, proposals.map(|proposal| (proposal.tables[index], proposal.round)));
        if self.accepted_requests.0 != runtime.get_next_round() {
            self.accepted_requests = (runtime.get_next_round(), BTreeMap::new());
        }
        self.batches.follow_log(runtime);
        self.leader.follow_log(runtime, &self.batches);
        self.summarizer.follow_log(runtime);
        self.stages.attach_tables(runtime, computations);
    }

    pub fn find_item(&self, runtime: &Runtime, dependency: Dependency) -> Option<Item> {
        self.leader.find_item(runtime, dependency).or_else(|| match dependency {
            Dependency::Batch(digest) => self.batches.find_item(runtime, digest),
            Dependency::Records(id) => self.batches.find_shard_item(runtime, id),
            Dependency::TableDelta(digest, base) => self.tables.find_delta(runtime, digest, base),
            Dependency::Commits(prefix) => self.stages.find_commits(prefix),
            _ => None,
        })
    }

    pub fn handle_record(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        arrival: &Arrival,
    ) {
        let Item::Record { record, .. } = &arrival.item else { return };
        self.tables.is_urgent = true;
        if self.leader.handle_record(runtime, &self.batches, arrival) {
            self.stages.handle_fetch(runtime, computations, (record.content.node, None), (&[], true), false);
        }
    }

    /// Stores a shard batch. One that `is_offer` joins this member's next batch, whose signers get it at once.
    pub fn handle_shard_batch(
        &mut self,
        runtime: &mut Runtime,
        source: NodeId,
        packed: &Arc<PackedShardBatch>,
        [is_offer, needs_reply]: [bool; 2],
    ) -> Verdict {
        self.tables.is_urgent = true;
        let chunk = match self.batches.handle_shard_batch(runtime, source, packed) {
            Ok(chunk) => chunk,
            Err(verdict) => return verdict,
        };
        if is_offer
            && runtime
                .get_configuration()
                .get_sites(&runtime.environment.mesh, self.region)
                .contains(runtime.environment.node)
        {
            self.leader.handle_shard_batch(runtime, &self.batches, &chunk, source);
            if needs_reply || !self.leader.is_polling_shards() {
                runtime.send_late_confirmation(source, chunk.digest, ConfirmationStatus::Done);
            }
        }
        Verdict::Done
    }

    /// Answers the fetch of outcomes in `arrival`, or tells its source to ask the next member. Returns false if this member may
    /// have missed a decision.
    pub fn handle_fetch(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        arrival: &Arrival,
    ) -> bool {
        self.tables.is_urgent = true;
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let (sites, source) = (configuration.get_sites(&mesh, self.region), arrival.source);
        let (id, relay, queries) = match &arrival.item {
            &Item::FetchOutcome { held, needs_entry } => {
                let query = OutcomeQuery { held, needs_entry, is_repetition: arrival.is_repetition };
                (
                    Item::compute_fetch_id((&held, needs_entry), &sites.list_members()),
                    None,
                    Vec::from([(source, query)]),
                )
            }
            // Any other source could direct the replies for a whole shard to itself.
            Item::ShardFetch(fetch)
                if configuration.get_collecting_site(&mesh, fetch.shard).contains(source) =>
            {
                let find_query = |node: &NodeId| {
                    Some((*node, fetch.queries.iter().find(|(_, nodes)| nodes.contains(*node))?.0))
                };
                (
                    fetch.compute_id(),
                    Some(source),
                    mesh.get_zone_nodes(fetch.shard).iter().filter_map(find_query).collect(),
                )
            }
            _ => return true,
        };
        let can_lead =
            !sites.contains(runtime.environment.node) || runtime.can_lead(sites, runtime.environment.node);
        let mut has_outcomes = can_lead;
        for (node, OutcomeQuery { held, needs_entry, is_repetition }) in
            queries.into_iter().filter(|_| can_lead)
        {
            has_outcomes &= self.stages.handle_fetch(
                runtime,
                computations,
                (node, relay),
                (&held, needs_entry),
                is_repetition,
            );
        }
        if !can_lead || (!has_outcomes && computations.lacks_binding_round(runtime)) {
            runtime.send_confirmation(source, id, ConfirmationStatus::Unable);
        }
        has_outcomes || !can_lead
    }

    /// Handles a request that names this region, and the next round if it names a round.
    pub fn handle_request(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        header: &RequestHeader,
        body: &RequestBody,
    ) -> Verdict {
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let sites = configuration.get_sites(&runtime.environment.mesh, self.region);
        let (is_from_site, is_from_root) =
            (sites.contains(header.author), configuration.list_proposers().contains(&header.author));
        self.tables.is_urgent = true;
        match body {
            RequestBody::Advance { snapshot, task, progress, .. } => {
                return self.stages.handle_advance(
                    runtime,
                    computations,
                    header,
                    (*snapshot, *task, *progress),
                );
            }
            RequestBody::Reduce { phase, commits, .. } => {
                return handle_reduce(runtime, computations, header, (self.region, *phase), commits);
            }
            RequestBody::Release { snapshot, progress, scope, .. } => {
                return handle_release(
                    runtime,
                    computations,
                    header,
                    (self.region, *snapshot, *progress),
                    scope,
                );
            }
            _ if !sites.contains(node) => return Verdict::Done,
            RequestBody::SignBatch { header: batch_header, merged, chunks, unheard, .. }
                if sites.find_site(node).is_some_and(|site| site.contains(header.author))
                    && merged.len() <= sites.list_members().len() =>
            {
                return self.batches.handle_sign_batch(
                    runtime,
                    header,
                    *batch_header,
                    (merged, chunks, unheard),
                );
            }
            RequestBody::SignSummary { query, batch, read_s, .. } if is_from_site => {
                return self.summarizer.handle_sign_summary(
                    runtime,
                    header,
                    &self.batches,
                    (query, *batch, *read_s),
                );
            }
            RequestBody::Collect { .. } | RequestBody::Offer { .. } | RequestBody::Summarize { .. }
                if !runtime.can_lead(sites, node) =>
            {
                runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Unable);
                return Verdict::Done;
            }
            RequestBody::Collect { cycle, .. } if is_from_root => {
                if !self.leader.handle_collect(runtime, &self.batches, *cycle) {
                    runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Unable);
                    return Verdict::Done;
                }
                self.accepted_requests.1.insert(header.author, header.statement);
            }
            RequestBody::Offer { .. } if is_from_site => {
                if self.summarizer.handle_offer(runtime, &self.batches, header.statement).is_none() {
                    return Verdict::Lacking(Vec::from([Dependency::Batch(header.statement)]));
                }
                self.accepted_requests.1.insert(header.author, header.statement);
                if !header.is_repetition {
                    runtime.send_late_confirmation(
                        header.author,
                        header.statement,
                        ConfirmationStatus::Working,
                    );
                    return Verdict::Done;
                }
            }
            RequestBody::Summarize { query, .. } if is_from_root => {
                self.summarizer.handle_summarize(runtime, header.author, query);
                if !header.is_repetition {
                    return Verdict::Done;
                }
            }
            _ => return Verdict::Done,
        }
        runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Working);
        Verdict::Done
    }

    /// Does the work that is due. A former member only finishes the rounds in which it was one.
    pub fn advance_member(&mut self, runtime: &mut Runtime, computations: &mut Computations) {
        let shard_batches =
            Vec::from_iter(self.batches.list_shard_batches(runtime).map(|chunk| &*chunk.batch));
        if self.stages.advance_tasks(runtime, computations, &shard_batches) {
            self.leader.request_rerun(runtime.environment.now);
        }
        self.stages.advance_state(runtime, computations);
        let configuration = runtime.get_configuration();
        let sites = configuration.get_sites(&runtime.environment.mesh, self.region);
        let is_proposed = computations.find_endorsement(runtime).is_some();
        // A member that has been told `Working` would otherwise turn to the next leader only after its timeout.
        if !self.accepted_requests.1.is_empty()
            && !is_proposed
            && !runtime.can_lead(sites, runtime.environment.node)
        {
            for (author, id) in core::mem::take(&mut self.accepted_requests.1) {
                runtime.send_confirmation(author, id, ConfirmationStatus::Unable);
            }
        }
        let is_computing = computations.poll_running_phases(runtime);
        self.leader.advance_batch(runtime, &self.batches, [is_proposed, is_computing]);
        if let Some(site) = sites.find_site(runtime.environment.node) {
            self.tables.advance_fetches(runtime);
            self.summarizer.advance_summary(runtime, &self.batches, site, is_proposed);
        }
    }
}
