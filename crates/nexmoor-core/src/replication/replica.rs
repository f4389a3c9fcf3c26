//! A member of a region's committee: signs writes, reads and handovers of the table.
//!
//! The entries that a leader sends are staged apart from those of other leaders, and join the table only together with
//! a vote. So a corrupt member cannot keep the replicas from agreeing by sending each a different record.
//!
//! A read or a handover has to contain only what the replica held when it was first asked. It is judged against that
//! pinned table, so a device that keeps writing through other leaders cannot keep the replicas from agreeing either.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::summary::{compute_summary, is_complete};
use super::{Entry, Table};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{
    Certificate, Collection, Handover, Item, NodeSet, Record, RequestBody, Signed, Statement, TableRequest,
    Threshold, WriteReceipt,
};
use crate::{Instant, NodeId, Round, ZoneId};

/// The records in one message, which then fills about one frame.
pub(super) const CHUNK_SIZE: usize = 10;
/// A larger record from a corrupt device could make the chunk that holds it too large to send.
const MAX_RECORD_BYTES: usize = crate::link::MAX_MESSAGE_BYTES / CHUNK_SIZE;
/// The tables that are kept for each leader, of which a round may have decided on any.
const SNAPSHOTS_PER_LEADER: usize = 3;

/// Returns the entry of a record, if its device is in `region` and has signed it.
pub(super) fn verify_record(
    environment: &Environment,
    region: ZoneId,
    signed: &Arc<Signed<Record>>,
) -> Option<Entry> {
    let (mesh, Record { node, version, .. }) = (&environment.mesh, &signed.content);
    // The limit grows with time, so a repaired device can exceed whatever its corrupt firmware has signed.
    let max_generation = (environment.get_mesh_time().as_secs() / 2).max(1 << 24);
    (mesh.has_node(*node)
        && encode_value(signed).len() <= MAX_RECORD_BYTES
        && mesh.is_in_zone(*node, region)
        && version.get_generation() <= max_generation
        && environment.verify_value(signed))
    .then(|| Entry::from_record(mesh, signed.clone()))
}

/// Returns the first round of the current term of `region`, unless that term has taken over all inputs.
pub(super) fn get_unestablished_round(runtime: &Runtime, region: ZoneId) -> Option<Round> {
    let (mesh, configuration) = (&runtime.environment.mesh, runtime.get_configuration());
    let [current, _, ..] = configuration.get_terms(mesh, region) else { return None };
    let handover = runtime.get_member_state().handovers.get(&region);
    Some(current.first_round).filter(|first_round| {
        runtime.get_chain().get_latest_proposal(mesh).basis_round < *first_round
            && handover.is_none_or(|handover| handover.content.first_round != *first_round)
    })
}

pub(super) fn build_receipt(table: &Table, round: Round, nodes: &[NodeId]) -> WriteReceipt {
    WriteReceipt {
        round,
        entries: nodes.iter().map(|node| table.get_entry(*node).compute_digest(*node).to_prefix()).collect(),
    }
}

/// Returns the hash of an entry in an inventory. The salt keeps a corrupt device from making two entries collide.
pub(super) fn hash_entry(table: &Table, salt: Digest, node: NodeId) -> [u8; 4] {
    Digest::compute("inventory", &(salt, table.get_entry(node).compute_digest(node))).to_prefix()
}

/// Why entries are sent. Only a repair asks for the receiver's newer ones.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Write,
    Repair,
    Reply,
}

/// Returns the entries of `nodes` in `table` as messages.
pub(super) fn sign_entries(
    runtime: &mut Runtime,
    region: ZoneId,
    table: &Table,
    nodes: &[NodeId],
    purpose: Purpose,
) -> Vec<Item> {
    let sign_chunk = |nodes: &[NodeId]| {
        let records = nodes.iter().flat_map(|node| table.get_entry(*node).list_records()).collect();
        let request = TableRequest::Entries {
            nodes: nodes.iter().copied().filter(|_| purpose == Purpose::Repair).collect(),
            records,
            is_reply: purpose == Purpose::Reply,
        };
        runtime.sign_request(Digest::default(), RequestBody::Table(region, request))
    };
    nodes.chunks(CHUNK_SIZE).map(sign_chunk).collect()
}

/// Drops the entries of the regions in none of whose terms this device is a member.
pub(crate) fn drop_unused_entries(runtime: &mut Runtime) {
    let (mesh, node, configuration) =
        (runtime.environment.mesh.clone(), runtime.environment.node, runtime.get_configuration());
    let is_served = |region: ZoneId| {
        configuration.get_terms(&mesh, region).iter().any(|term| term.committee.contains(node))
    };
    let member = &mut runtime.store.modify_state().member;
    member.table.take_entries(|node| !is_served(mesh.get_node_region(node)));
    member.handovers.retain(|region, _| is_served(*region));
    member.unread_regions.retain(|region| is_served(*region));
}

struct Snapshot {
    digest: Digest,
    table: Arc<Table>,
    round: Round,
    /// When the first request to read it for `round` arrived.
    time: Instant,
}

/// What a request names.
#[derive(Clone, Copy)]
enum Scope<'a> {
    Write(&'a [NodeId]),
    /// The whole table. The hash covers everything in the request but the table.
    Read(Digest),
    /// The whole table, for the term that begins with this round.
    Handover(Round),
}

/// The table when one leader's latest read or handover began, with all that this leader has sent.
#[derive(Default)]
struct Pin {
    table: Table,
    /// That read, and the arrival of its first request.
    read: (Digest, Instant),
    handover: Round,
}

impl Pin {
    /// Returns the table that a request for `scope` has to contain. The first one of a read or handover pins `current`.
    fn select_table<'a>(
        &'a mut self,
        scope: Scope<'_>,
        arrival: Instant,
        current: &'a Table,
        nodes: &[NodeId],
    ) -> &'a Table {
        match scope {
            Scope::Read(id) if id == self.read.0 => return &self.table,
            Scope::Handover(round) if round == self.handover => return &self.table,
            Scope::Read(id) if arrival >= self.read.1 => self.read = (id, arrival),
            Scope::Handover(round) => self.handover = round,
            Scope::Read(_) | Scope::Write(_) => return current,
        }
        self.table = current.select_entries(&Table::default(), nodes);
        &self.table
    }
}

/// What one leader has sent.
#[derive(Default)]
struct Staging {
    entries: Table,
    pin: Pin,
    last_arrival: Instant,
    /// The arrival of its latest request of each kind: for some entries, and for all.
    last_requests: [Instant; 2],
    /// The tables that this replica has signed a read of, newest first.
    snapshots: VecDeque<Snapshot>,
}

pub(crate) struct Replica {
    region: ZoneId,
    leaders: BTreeMap<NodeId, Staging>,
    /// When this replica last signed for a new input.
    last_input_time: Instant,
}

impl Replica {
    pub fn new(region: ZoneId, now: Instant) -> Self {
        Self { region, leaders: BTreeMap::new(), last_input_time: now }
    }

    /// Returns when `leader` last asked for a vote.
    pub fn find_last_request(&self, leader: NodeId) -> Option<Instant> {
        self.leaders.get(&leader)?.last_requests.into_iter().max()
    }

    /// Forgets the leaders that have been silent for a whole cycle, and have read neither `round` nor the one before.
    fn drop_former_leaders(&mut self, environment: &Environment, round: Round) {
        let timeout = environment.mesh.get_policy().period + environment.timing.get_round_timeout();
        self.leaders.retain(|_, staging| {
            environment.now
                < staging.last_requests.into_iter().fold(staging.last_arrival, Instant::max) + timeout
                || staging.snapshots.iter().any(|snapshot| snapshot.round.get_next() >= round)
        });
    }

    pub fn get_last_input_time(&self) -> Instant {
        self.last_input_time
    }

    /// Returns the table whose digest has `prefix`, if this replica has read it or holds it now.
    pub fn find_snapshot(&self, runtime: &Runtime, prefix: [u8; 12]) -> Option<Arc<Table>> {
        let mut snapshots = self.leaders.values().flat_map(|staging| &staging.snapshots);
        snapshots
            .find(|snapshot| snapshot.digest.to_prefix() == prefix)
            .map(|snapshot| snapshot.table.clone())
            .or_else(|| {
                let (nodes, table) =
                    (runtime.environment.mesh.get_zone_nodes(self.region), &runtime.get_member_state().table);
                (table.compute_digest(nodes).to_prefix() == prefix)
                    .then(|| Arc::new(table.select_entries(&Table::default(), nodes)))
            })
    }

    /// Returns when this replica was first asked to read the table with `digest` for `round`.
    pub fn find_read_time(&self, digest: Digest, round: Round) -> Option<Instant> {
        let snapshots = self.leaders.values().flat_map(|staging| &staging.snapshots);
        snapshots
            .filter(|snapshot| (snapshot.digest, snapshot.round) == (digest, round))
            .map(|snapshot| snapshot.time)
            .min()
    }

    /// Stages a leader's entries, and returns to it those that are newer here.
    pub fn handle_entries(
        &mut self,
        runtime: &mut Runtime,
        leader: NodeId,
        nodes: &[NodeId],
        records: &[Arc<Signed<Record>>],
    ) {
        let (staging, mut sent) = (self.leaders.entry(leader).or_default(), Table::default());
        staging.last_arrival = runtime.environment.now;
        for (signed, entry) in records
            .iter()
            .filter_map(|signed| Some((signed, verify_record(&runtime.environment, self.region, signed)?)))
        {
            sent.merge_entry(signed.content.node, &entry);
            staging.entries.merge_entry(signed.content.node, &entry);
        }
        let table = runtime.get_member_state().table.select_entries(&staging.entries, nodes);
        let newer: Vec<NodeId> =
            nodes.iter().copied().filter(|node| sent.is_extended_by(*node, table.get_entry(*node))).collect();
        let entries = table.select_entries(&sent, &newer);
        sign_entries(runtime, self.region, &entries, &newer, Purpose::Reply)
            .iter()
            .for_each(|item| runtime.send_reply(leader, item));
    }

    /// Votes if the entries of `scope` give the statement that the leader expects, and otherwise shows it an inventory.
    /// Returns those entries after a vote.
    fn vote_on_entries(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        scope: Scope<'_>,
        compute_statement: impl FnOnce(&Runtime, &Table) -> Option<Digest>,
    ) -> Option<Table> {
        let (mesh, timing) = (runtime.environment.mesh.clone(), runtime.environment.timing);
        let (staging, table) =
            (self.leaders.entry(header.author).or_default(), &runtime.get_member_state().table);
        let (kind, nodes) =
            if let Scope::Write(nodes) = scope { (0, nodes) } else { (1, mesh.get_zone_nodes(self.region)) };
        let delay = if header.is_repetition || kind == 1 {
            timing.get_timeout(0) / 2 + timing.get_batch_interval() / 2
        } else {
            timing.get_local_timeout()
        };
        staging.last_requests[kind] = staging.last_requests[kind].max(header.arrival);
        header.is_reported |= header.arrival < staging.last_requests[kind];
        let entries = staging
            .pin
            .select_table(scope, header.arrival, table, nodes)
            .select_entries(&staging.entries, nodes);
        let Some(statement) =
            compute_statement(runtime, &entries).filter(|statement| *statement == header.statement)
        else {
            // The entries that precede the request may still be on their way.
            if !header.is_reported
                && runtime.environment.poll_deadline(header.arrival.max(staging.last_arrival) + delay)
            {
                let nodes: NodeSet = nodes.iter().copied().collect();
                let hashes = nodes.iter().map(|node| hash_entry(&entries, header.statement, node)).collect();
                let inventory = runtime.sign_request(
                    header.statement,
                    RequestBody::Table(self.region, TableRequest::Inventory { nodes, hashes }),
                );
                runtime.send_reply(header.author, &inventory);
                header.is_reported = true;
            }
            return None;
        };
        let staged = staging.entries.take_entries(|node| nodes.contains(&node));
        for node in staged.list_nodes() {
            runtime.store.modify_state().member.table.merge_entry(node, staged.get_entry(node));
            staging.pin.table.merge_entry(node, staged.get_entry(node));
        }
        runtime.send_durable_vote(header.author, statement);
        Some(entries)
    }

    pub fn handle_write(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        round: Round,
        nodes: &[NodeId],
        has_new_input: bool,
    ) -> Verdict {
        let (mesh, configuration, next_round) =
            (runtime.environment.mesh.clone(), runtime.get_configuration(), runtime.get_next_round());
        let term = &configuration.get_terms(&mesh, self.region)[0];
        if round < next_round {
            runtime.send_decisions(header.author);
            return Verdict::Done;
        }
        if round > next_round || !runtime.can_vote_on_new_disk(&term.committee, term.first_round) {
            return Verdict::Deferred;
        }
        if has_new_input {
            self.last_input_time = self.last_input_time.max(header.arrival);
            if !runtime.get_member_state().unread_regions.contains(&self.region) {
                runtime.store.modify_state().member.unread_regions.insert(self.region);
            }
        }
        let unestablished = get_unestablished_round(runtime, self.region);
        let compute_statement = |_: &Runtime, entries: &Table| {
            let are_complete = nodes.iter().all(|node| is_complete(&mesh, entries, *node, unestablished));
            are_complete.then(|| build_receipt(entries, round, nodes).get_digest(&mesh))
        };
        self.vote_on_entries(runtime, header, Scope::Write(nodes), compute_statement)
            .map_or(Verdict::Deferred, |_| Verdict::Done)
    }

    pub fn handle_read(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        (collection, read_s): (&Collection, u64),
        table_prefix: [u8; 4],
    ) -> Verdict {
        let (mesh, configuration, region) =
            (runtime.environment.mesh.clone(), runtime.get_configuration(), self.region);
        let (term, policy, time) = (
            &configuration.get_terms(&mesh, region)[0],
            mesh.get_policy(),
            runtime.environment.get_mesh_time(),
        );
        if collection.round < runtime.get_next_round() {
            runtime.send_decisions(header.author);
            return Verdict::Done;
        }
        // The leader may neither read a cycle's inputs before its window has ended, nor expire inputs early.
        let tolerance = runtime.environment.timing.get_local_timeout();
        if collection.round > runtime.get_next_round()
            || !runtime.can_vote(&term.committee, term.first_round)
            || collection.binding_cycle.is_some_and(|cycle| time + tolerance < policy.get_window_end(cycle))
            || policy
                .max_input_age
                .is_some_and(|age| time.as_secs().abs_diff(read_s) > (tolerance + age / 4).as_secs())
        {
            return Verdict::Deferred;
        }
        let compute_statement = |runtime: &Runtime, entries: &Table| {
            (entries.compute_digest(mesh.get_zone_nodes(region)).to_prefix() == table_prefix).then_some(())?;
            let unestablished = get_unestablished_round(runtime, region);
            Some(
                compute_summary(&runtime.environment, (region, entries), unestablished, collection, read_s)
                    .get_digest(&mesh),
            )
        };
        let id = Digest::compute("read", &(collection, read_s, get_unestablished_round(runtime, region)));
        let Some(entries) = self.vote_on_entries(runtime, header, Scope::Read(id), compute_statement) else {
            return Verdict::Deferred;
        };
        self.drop_former_leaders(&runtime.environment, collection.round);
        let (digest, Staging { snapshots, pin, .. }) = (
            entries.compute_digest(mesh.get_zone_nodes(region)),
            self.leaders.entry(header.author).or_default(),
        );
        if snapshots.iter().all(|snapshot| (snapshot.digest, snapshot.round) != (digest, collection.round)) {
            snapshots.truncate(SNAPSHOTS_PER_LEADER - 1);
            snapshots.retain(|snapshot| snapshot.round.get_next() >= collection.round);
            snapshots.push_front(Snapshot {
                digest,
                table: Arc::new(entries),
                round: collection.round,
                time: header.arrival.min(pin.read.1),
            });
        }
        Verdict::Done
    }

    pub fn handle_handover(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        handover: &Handover,
        earlier: &[Arc<Certificate<Handover>>],
    ) -> Verdict {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let (terms, nodes) = (configuration.get_terms(&mesh, self.region), mesh.get_zone_nodes(self.region));
        let own_term = terms.iter().find(|term| term.get_id() == handover.signing_term);
        if (handover.region, handover.first_round) != (self.region, terms[0].first_round)
            || own_term.is_none_or(|term| !runtime.can_vote(&term.committee, term.first_round))
        {
            return Verdict::Deferred;
        }
        let is_current = handover.signing_term == terms[0].get_id();
        let compute_statement = |runtime: &Runtime, entries: &Table| {
            let is_handed_over_by = |term: &crate::manifest::Term| {
                let (expected, threshold) = (
                    Handover { signing_term: term.get_id(), ..*handover },
                    Threshold::for_quorum(&term.committee),
                );
                let certificate = earlier.iter().find(|certificate| certificate.content == expected);
                certificate.is_some_and(|certificate| {
                    runtime.environment.verify_certificate(&threshold, certificate).is_some()
                })
            };
            // A former replica without any entry of the region has nothing that the table could lack.
            let is_covered = entries.compute_digest(nodes) == handover.table
                || (!is_current && entries.list_nodes().len() == 0);
            (is_covered && (!is_current || terms[1..].iter().all(is_handed_over_by)))
                .then(|| handover.get_digest(&mesh))
        };
        self.vote_on_entries(runtime, header, Scope::Handover(handover.first_round), compute_statement)
            .map_or(Verdict::Deferred, |_| Verdict::Done)
    }

    /// Stores the proof that a quorum of the current term has taken over all inputs.
    pub fn handle_handover_certificate(
        &self,
        runtime: &mut Runtime,
        certificate: &Arc<Certificate<Handover>>,
    ) {
        let (configuration, handover) = (runtime.get_configuration(), &certificate.content);
        let term = &configuration.get_terms(&runtime.environment.mesh, self.region)[0];
        if get_unestablished_round(runtime, self.region) == Some(handover.first_round)
            && handover.signing_term == term.get_id()
            && runtime
                .environment
                .verify_certificate(&Threshold::for_quorum(&term.committee), certificate)
                .is_some()
        {
            runtime.store.modify_state().member.handovers.insert(self.region, certificate.clone());
        }
    }
}
