//! A device's part as a member of one region's committee: dispatches the region's items to the modules that own them.

mod collector;
mod commits;
mod demand;
mod driver;
mod state;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use self::collector::Collector;
pub(crate) use self::commits::CommitStore;
use self::commits::is_selection_acceptable;
use self::demand::Demand;
use self::driver::Driver;
use self::state::build_outcome;
pub(super) use self::state::{RegionState, build_members, evaluate_cells, reduce_region};
use super::Computations;
use super::computation::Computation;
use crate::crypto::Digest;
use crate::replication::{Leader, Replica};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::transport::Arrival;
use crate::wire::{Certificate, Handover, NodeSet, Record, RequestBody, Signed, Statement, TableRequest};
use crate::{Event, Instant, NodeId, ZoneId};

pub(crate) struct RegionRole {
    region: ZoneId,
    replica: Replica,
    leader: Leader,
    collector: Collector,
    demand: Demand,
    /// By the digest of the basis.
    drivers: BTreeMap<Digest, Driver>,
    /// The keys of `drivers` whose inputs have been reported.
    reported: BTreeSet<Digest>,
    /// The hash of the latest redirected record and fetch of each device, and when it first came.
    redirections: BTreeMap<(NodeId, bool), (u64, Instant)>,
}

/// Returns the collection that `item` asks a replica to lead.
pub(crate) fn find_collection(item: &crate::wire::Item) -> Option<&crate::wire::Collection> {
    let crate::wire::Item::Request(signed) = item else { return None };
    if let RequestBody::Collect { collection, .. } = &signed.content.body { Some(collection) } else { None }
}

impl RegionRole {
    pub fn new(runtime: &Runtime, region: ZoneId) -> Self {
        Self {
            region,
            replica: Replica::new(region, runtime.environment.now),
            leader: Leader::new(region),
            collector: Collector::new(region),
            demand: Demand::new(runtime, region),
            drivers: BTreeMap::new(),
            reported: BTreeSet::new(),
            redirections: BTreeMap::new(),
        }
    }

    fn is_current_member(&self, runtime: &Runtime, node: NodeId) -> bool {
        runtime.get_configuration().get_terms(&runtime.environment.mesh, self.region)[0]
            .committee
            .contains(node)
    }

    /// Returns the first reachable replica.
    pub fn find_first_replica(&self, runtime: &Runtime) -> Option<NodeId> {
        let configuration = runtime.get_configuration();
        let mut members = configuration.get_terms(&runtime.environment.mesh, self.region)[0]
            .committee
            .members
            .iter()
            .copied();
        members.find(|member| runtime.transport.is_reachable(&runtime.environment, *member))
    }

    /// Returns whether the first reachable replica has recently asked this one for a vote.
    pub fn has_active_leader(&self, runtime: &Runtime) -> bool {
        let time = self.find_first_replica(runtime).and_then(|leader| self.replica.find_last_request(leader));
        time.is_some_and(|time| {
            runtime.environment.now < time + runtime.environment.timing.get_round_timeout()
        })
    }

    /// Passes an item of `node` to an earlier replica, unless that has been tried for a while. A device also turns away
    /// from a leader that is only congested, and a second leader would double the traffic.
    pub fn redirect_item(&mut self, runtime: &mut Runtime, arrival: &Arrival, node: NodeId) -> bool {
        let (now, timing) = (runtime.environment.now, runtime.environment.timing);
        let Some(leader) =
            self.find_first_replica(runtime).filter(|first| *first != runtime.environment.node)
        else {
            return false;
        };
        let (key, digest) = (
            (node, matches!(arrival.item, crate::wire::Item::Record { .. })),
            find_collection(&arrival.item).map_or_else(
                || Digest::compute("redirection", &arrival.item).to_short(),
                |collection| collection.round.0,
            ),
        );
        let is_active = self.has_active_leader(runtime);
        let first = self.redirections.entry(key).or_insert((digest, now));
        if first.0 != digest {
            *first = (digest, now);
        }
        let timeout = if is_active { timing.get_round_timeout() } else { timing.get_phase_timeout() };
        let is_redirected = now < first.1 + timeout && !self.collector.is_collecting(runtime);
        if is_redirected {
            runtime.transport.forwarder.redirect_item(&mut runtime.environment, arrival, leader);
        }
        is_redirected
    }

    /// Gives each computation the table that its basis names, if this device is responsible for it and holds it.
    fn attach_tables(&self, runtime: &Runtime, computations: &mut Computations) {
        let (mesh, node) = (&runtime.environment.mesh, runtime.environment.node);
        let Ok(index) = mesh.get_regions().binary_search(&self.region) else { return };
        for computation in
            computations.0.iter_mut().filter(|computation| !computation.regions.contains_key(&self.region))
        {
            if computation.get_committee(mesh, self.region).is_some_and(|committee| committee.contains(node))
                && let Some((digest, read_s)) = computation.basis.tables.get(index)
                && let Some(table) = self.replica.find_snapshot(runtime, *digest)
            {
                computation.regions.insert(
                    self.region,
                    RegionState::new(table, computation.basis.header.inputs_fixed_s.saturating_add(*read_s)),
                );
            }
        }
    }

    pub fn handle_record(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        signed: &Arc<Signed<Record>>,
        needs_receipt: bool,
    ) {
        if self.is_current_member(runtime, runtime.environment.node)
            && self.leader.handle_record(runtime, signed, needs_receipt)
        {
            let node = signed.content.node;
            self.collector.handle_record(runtime, &self.leader, node);
            self.demand.handle_entry(runtime, node, &self.leader.get_entry(runtime, node));
            let is_lagging =
                signed.content.presence.is_some_and(|presence| presence.round < runtime.get_next_round());
            if let Some(computation) = computations.find_latest(runtime).filter(|_| is_lagging)
                && let Some(driver) =
                    self.drivers.get_mut(&computation.digest).filter(|driver| driver.has_released())
            {
                driver.serve_device(runtime, computation, node, false);
            }
        }
    }

    /// Sends a device the outcomes of the decided rounds. If the latest is not held, only a new round can give it one.
    pub fn handle_fetch(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        arrival: &Arrival,
    ) {
        let node = arrival.source;
        self.attach_tables(runtime, computations);
        let crate::wire::Item::FetchOutcome { held } = &arrival.item else { return };
        if self.redirect_item(runtime, arrival, node) {
            return;
        }
        let is_lacking = |computation: &&Computation| {
            !held.contains(&Some((computation.basis.header.round, computation.count_conclusions())))
        };
        for computation in
            computations.0.iter().filter(|computation| computation.decision.is_some()).filter(is_lacking)
        {
            self.drivers.entry(computation.digest).or_insert_with(|| Driver::new(self.region)).serve_device(
                runtime,
                computation,
                node,
                held[0].is_none() && arrival.is_repetition,
            );
        }
        let mesh = runtime.environment.mesh.clone();
        let is_held = computations.find_latest(runtime).is_some_and(|computation| {
            let stall_time = computation.get_iteration_time(&runtime.environment)
                + runtime.environment.timing.get_phase_timeout();
            computation.regions.contains_key(&self.region)
                && (computation.evaluator.is_complete()
                    || runtime.environment.now < computation.last_progress + stall_time)
        });
        if is_held || runtime.get_chain().get_latest_proposal(&mesh).basis_round == mesh.get_base_round() {
            self.collector.queue_notice(node);
        } else if let Some(first) =
            self.find_first_replica(runtime).filter(|first| *first != runtime.environment.node)
        {
            runtime.transport.forwarder.redirect_item(&mut runtime.environment, arrival, first);
        } else if arrival.is_repetition {
            self.demand.request_round(runtime, node, None);
        }
        self.demand.handle_entry(runtime, node, &self.leader.get_entry(runtime, node));
    }

    pub fn handle_handover(&mut self, runtime: &mut Runtime, certificate: &Arc<Certificate<Handover>>) {
        self.replica.handle_handover_certificate(runtime, certificate);
    }

    fn handle_table_request(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        request: &TableRequest,
    ) -> Verdict {
        let (mesh, region) = (runtime.environment.mesh.clone(), self.region);
        let list_nodes = |nodes: &NodeSet| -> Vec<NodeId> {
            nodes.iter().take_while(|node| mesh.has_node(*node) && mesh.is_in_zone(*node, region)).collect()
        };
        // Former replicas do not lead, but they answer the requests for their handover.
        let is_reply =
            matches!(request, TableRequest::Entries { is_reply: true, .. } | TableRequest::Inventory { .. });
        let configuration = runtime.get_configuration();
        let mut terms =
            configuration.get_terms(&mesh, region).iter().take(if is_reply { usize::MAX } else { 1 });
        match request {
            _ if !terms.any(|term| term.committee.contains(header.author)) => return Verdict::Deferred,
            TableRequest::Entries { records, is_reply: true, .. } => {
                self.leader.handle_newer_records(runtime, header.author, records)
            }
            TableRequest::Entries { nodes, records, .. } => {
                self.replica.handle_entries(runtime, header.author, &list_nodes(nodes), records)
            }
            TableRequest::Inventory { nodes, hashes } => {
                return self.leader.handle_inventory(runtime, header, &list_nodes(nodes), hashes);
            }
            TableRequest::Write { round, nodes, has_new_input } => {
                return self.replica.handle_write(
                    runtime,
                    header,
                    *round,
                    &list_nodes(nodes),
                    *has_new_input,
                );
            }
            TableRequest::Read { collection, read_s, table } => {
                return self.replica.handle_read(runtime, header, (collection, *read_s), *table);
            }
            TableRequest::HandOver { handover, earlier } => {
                return self.replica.handle_handover(runtime, header, handover, earlier);
            }
        }
        Verdict::Done
    }

    /// Handles a request that names this region.
    pub fn handle_request(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        header: &mut RequestHeader,
        body: &RequestBody,
    ) -> Verdict {
        self.attach_tables(runtime, computations);
        let (environment, mesh, region) =
            (&runtime.environment, runtime.environment.mesh.clone(), self.region);
        let statement = match body {
            RequestBody::Table(_, request) => return self.handle_table_request(runtime, header, request),
            RequestBody::Collect { collection, missing, .. } => {
                let is_valid = runtime.get_configuration().list_proposers().contains(&header.author)
                    && missing.is_within(&mesh);
                return match is_valid && self.is_current_member(runtime, environment.node) {
                    true => self.collector.handle_collect(runtime, &self.leader, header, collection, missing),
                    false => Verdict::Deferred,
                };
            }
            RequestBody::Advance { basis, conclusion_count } => {
                let Some(computation) = computations.find_by_basis(*basis) else { return Verdict::Deferred };
                if computation.configuration.list_proposers().contains(&header.author) {
                    self.drivers.entry(*basis).or_insert_with(|| Driver::new(region)).handle_advance(
                        runtime,
                        computation,
                        header,
                        *conclusion_count,
                    );
                }
                return Verdict::Done;
            }
            RequestBody::Reduce { phase, commits, .. } => {
                let Some(computation) = computations.find_by_phase(*phase) else {
                    return computations.judge_idle_phase(*phase);
                };
                let committee = computation.get_committee(&mesh, region);
                if !committee.is_some_and(|committee| committee.contains(header.author)) {
                    return Verdict::Done;
                } else if !is_selection_acceptable(environment, computation, (region, *phase), commits) {
                    return Verdict::Deferred;
                }
                let running = computation.find_phase(*phase).map(|(index, phase)| (index, phase.clone()));
                let reduce = |(index, phase)| {
                    evaluate_cells(environment, computation, region).and_then(|()| {
                        reduce_region(environment, computation, region, (index, &phase), commits)
                    })
                };
                running.and_then(reduce).map(|aggregate| aggregate.get_digest(&mesh))
            }
            RequestBody::Release { basis, .. } => {
                let outcome = computations
                    .find_by_basis(*basis)
                    .and_then(|computation| build_outcome(environment, computation, region));
                outcome.map(|(outcome, _)| outcome.get_digest(&mesh))
            }
            _ => return Verdict::Done,
        };
        runtime.vote_if_expected(header, statement)
    }

    fn report_inputs(&self, runtime: &mut Runtime, computation: &Computation) {
        let (mesh, header, Some(state)) =
            (&runtime.environment.mesh, &computation.basis.header, computation.regions.get(&self.region))
        else {
            return;
        };
        let nodes = mesh.get_zone_nodes(self.region);
        let inputs = nodes
            .iter()
            .filter(|node| !header.membership.suspended.contains(**node))
            .map(|node| (*node, state.get_values(mesh, header, *node).map(Vec::from)))
            .collect();
        let time = self.replica.find_read_time(state.table.compute_digest(nodes), header.round);
        // After a restart, only the wall clock of the read is known.
        let fallback_age = runtime
            .environment
            .get_mesh_time()
            .saturating_sub(crate::time::Duration::from_secs(header.inputs_fixed_s));
        let age = time.map_or(fallback_age, |time| runtime.environment.now - time);
        runtime.environment.events.push_back(Event::InputsRead { round: header.round, age, inputs });
    }

    /// Does the work that is due. Returns the nonce for the next round, if the region needs that round.
    pub fn advance_role(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
    ) -> Option<Option<crate::wire::Nonce>> {
        self.attach_tables(runtime, computations);
        let mut drivers = core::mem::take(&mut self.drivers);
        drivers.retain(|digest, driver| {
            let Some(computation) = computations.find_by_basis(*digest) else { return false };
            driver.advance_round(runtime, computation);
            // Other regions settle a decided round even if this one never releases it.
            if computation.decision.is_some()
                && computation.regions.contains_key(&self.region)
                && self.reported.insert(*digest)
            {
                self.report_inputs(runtime, computation);
            }
            true
        });
        self.reported.retain(|digest| drivers.contains_key(digest));
        self.drivers = drivers;
        let configuration = runtime.get_configuration();
        let rank = runtime.find_rank(
            &configuration.get_terms(&runtime.environment.mesh, self.region)[0].committee.members,
        )?;
        // A handover that nobody waits for leaves the radio to the round that decided it.
        let idle_time = computations
            .find_latest(runtime)
            .map(|computation| computation.last_progress + runtime.environment.timing.get_phase_timeout());
        let is_idle = rank == 0
            && !self.leader.is_established(runtime)
            && idle_time.is_none_or(|time| runtime.environment.poll_deadline(time));
        let first = self.find_first_replica(runtime);
        self.collector.advance_collection(runtime, &mut self.leader, is_idle, (rank, first));
        self.demand.poll_demand(runtime, computations, self.replica.get_last_input_time(), rank)
    }
}
