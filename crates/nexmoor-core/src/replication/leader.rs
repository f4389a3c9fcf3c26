//! Leads the replicas of a region: spreads the devices' records, and has writes, reads and handovers certified.
//!
//! Whichever replica is asked leads, and several may lead at once. No safety property rests on this module.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::replica::{
    CHUNK_SIZE, Purpose, build_receipt, get_unestablished_round, hash_entry, sign_entries, verify_record,
};
use super::summary::{compute_summary, is_complete};
use super::{Entry, Table};
use crate::crypto::Digest;
use crate::manifest::Term;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::transport::{Audience, Topic};
use crate::wire::{
    Certified, Collection, Handover, Item, Record, RequestBody, Signed, Summary, TableRequest, Threshold,
};
use crate::{Instant, NodeId, ZoneId};

/// New records wait for a request on the whole table until that has timed out this often.
const HOLD_TIMEOUT_COUNT: u32 = 2;

pub(crate) struct Leader {
    region: ZoneId,
    /// The records that have not been merged into the table and sent to the other replicas.
    incoming: Table,
    /// Whether `incoming` has a record that another replica already holds, without which no request can succeed.
    has_conflict: bool,
    /// The devices that wait for a receipt, each with whether it has brought a new input.
    clients: BTreeMap<NodeId, bool>,
    /// Those of the outstanding write, each also with its entry.
    batch: BTreeMap<NodeId, (bool, Entry)>,
    next_batch: Instant,
    /// For each replica, the devices whose entries it has been sent, and when they will have arrived.
    transfers: BTreeMap<NodeId, Vec<(Vec<NodeId>, Instant)>>,
    next_repair: Instant,
    /// The entries that were sent since the last completed request, and how many of them precede the outstanding write.
    unconfirmed: (Vec<Item>, usize),
    /// The round and the time of the latest receipt of each device.
    receipts: BTreeMap<NodeId, (crate::Round, Instant)>,
    /// The outstanding read, with whether the term was established when it was computed.
    read: Option<(Summary, bool)>,
    /// The topics of the requests on the whole table that were outstanding in the previous pass.
    table_topics: Vec<Topic>,
    /// The table that they name. It takes only the entries that this leader sends.
    pinned: Option<Table>,
    /// Each replica and device for which a newer entry has changed `pinned`. One such entry covers the replica's pin.
    conflicts: BTreeSet<(NodeId, NodeId)>,
}

impl Leader {
    pub fn new(region: ZoneId) -> Self {
        Self {
            region,
            incoming: Table::default(),
            has_conflict: false,
            clients: BTreeMap::new(),
            batch: BTreeMap::new(),
            next_batch: Instant(0),
            transfers: BTreeMap::new(),
            next_repair: Instant(0),
            unconfirmed: Default::default(),
            receipts: BTreeMap::new(),
            read: None,
            table_topics: Vec::new(),
            pinned: None,
            conflicts: BTreeSet::new(),
        }
    }

    /// Returns the entry of `node` as the next read will have it.
    pub fn get_entry(&self, runtime: &Runtime, node: NodeId) -> Entry {
        runtime.get_member_state().table.get_entry(node).merge_entry(self.incoming.get_entry(node))
    }

    /// Returns whether a read now would get another table than the one with `digest`.
    pub fn has_changed(&self, runtime: &Runtime, digest: Digest) -> bool {
        self.incoming.list_nodes().len() > 0
            || runtime
                .get_member_state()
                .table
                .compute_digest(runtime.environment.mesh.get_zone_nodes(self.region))
                != digest
    }

    /// Returns whether enough replicas are reachable to certify a read.
    pub fn has_quorum(&self, runtime: &Runtime) -> bool {
        let (environment, configuration) = (&runtime.environment, runtime.get_configuration());
        let committee = &configuration.get_terms(&environment.mesh, self.region)[0].committee;
        committee
            .members
            .iter()
            .filter(|member| runtime.transport.is_reachable(environment, **member))
            .count()
            >= committee.quorum.into()
    }

    /// Passes the records of the waiting devices to `successor`, an earlier replica that has become reachable.
    pub fn hand_over_clients(&mut self, runtime: &mut Runtime, successor: NodeId) {
        for node in
            core::mem::take(&mut self.clients).into_keys().chain(core::mem::take(&mut self.batch).into_keys())
        {
            self.get_entry(runtime, node).list_records().for_each(|record| {
                runtime.send_reply(successor, &Item::Record { record, needs_receipt: true })
            });
        }
        (self.incoming, self.unconfirmed) = Default::default();
    }

    pub fn is_established(&self, runtime: &Runtime) -> bool {
        get_unestablished_round(runtime, self.region).is_none()
    }

    /// Takes a device's record, and returns whether it is authentic.
    pub fn handle_record(
        &mut self,
        runtime: &mut Runtime,
        signed: &Arc<Signed<Record>>,
        needs_receipt: bool,
    ) -> bool {
        let Some(entry) = verify_record(&runtime.environment, self.region, signed) else { return false };
        let (node, held) = (signed.content.node, self.get_entry(runtime, signed.content.node));
        let merged = held.merge_entry(&entry);
        if merged != held {
            self.incoming.merge_entry(node, &entry);
        }
        if merged != entry {
            runtime.send_reply(
                node,
                &Item::OwnRecords(merged.list_records().filter(|other| other != signed).collect()),
            );
        }
        // A receipt also tells a lagging device the round.
        let is_lagging =
            signed.content.presence.is_some_and(|presence| presence.round < runtime.get_next_round());
        // A repetition may have crossed its receipt.
        let (now, delay) = (runtime.environment.now, runtime.environment.timing.get_batch_interval() * 2);
        let is_recent =
            |(round, time): &(_, Instant)| *round == runtime.get_next_round() && now < *time + delay;
        let is_answered = merged == held
            && (self.batch.contains_key(&node) || self.receipts.get(&node).is_some_and(is_recent));
        if (needs_receipt || is_lagging) && !is_answered {
            // A withdrawn accusation may readmit a device, whose input is then new to the rounds.
            let get_accused = |entry: &Entry| entry.get_presence().unwrap_or_default().accused;
            *self.clients.entry(node).or_default() |=
                merged.get_input() != held.get_input() || get_accused(&held) & !get_accused(&merged) != 0;
        }
        true
    }

    /// Returns whether a request on the whole table is outstanding, for which new records wait.
    fn is_table_held(&self, runtime: &mut Runtime) -> bool {
        self.table_topics.iter().any(|topic| {
            let slot = runtime.transport.get_slot(*topic);
            slot.is_some_and(|slot| !slot.is_finished() && slot.get_timeout_count() < HOLD_TIMEOUT_COUNT)
        })
    }

    /// Takes the newer entries that `replica` has returned.
    pub fn handle_newer_records(
        &mut self,
        runtime: &mut Runtime,
        replica: NodeId,
        records: &[Arc<Signed<Record>>],
    ) {
        // Records that are sent while the replicas are cut off would each have to be repaired.
        let is_holding = self.is_table_held(runtime)
            || (!self.has_quorum(runtime) && !self.batch.is_empty())
            || runtime
                .transport
                .get_slot(Topic::Write(self.region))
                .is_some_and(|slot| !slot.is_finished() && slot.get_timeout_count() > 0);
        for (signed, entry) in records
            .iter()
            .filter_map(|signed| Some((signed, verify_record(&runtime.environment, self.region, signed)?)))
        {
            let node = signed.content.node;
            if self.pinned.as_ref().unwrap_or(&runtime.get_member_state().table).is_extended_by(node, &entry)
            {
                self.incoming.merge_entry(node, &entry);
                self.has_conflict |= self.conflicts.insert((replica, node)) || !is_holding;
            }
        }
    }

    /// Sends a replica the entries in which its inventory differs. Replicas tend to differ alike, so large repairs take
    /// turns, and the first brings in the entries that are newer.
    pub fn handle_inventory(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        nodes: &[NodeId],
        hashes: &[[u8; 4]],
    ) -> Verdict {
        if !runtime.environment.poll_deadline(self.next_repair) {
            return Verdict::Deferred;
        }
        let table = self.pinned.as_ref().unwrap_or(&runtime.get_member_state().table);
        let is_different =
            |(node, hash): &(&NodeId, &[u8; 4])| hash_entry(table, header.statement, **node) != **hash;
        let different: Vec<NodeId> =
            nodes.iter().zip(hashes).filter(is_different).map(|(node, _)| *node).collect();
        // A replica that no request waits for catches up as the devices renew their records.
        if different.len() > 2 * CHUNK_SIZE && !runtime.transport.is_awaiting(header.statement) {
            return Verdict::Done;
        }
        let entries = table.select_entries(&Table::default(), &different);
        let unsent = self.record_transfer(
            runtime,
            header.author,
            &different,
            runtime.environment.timing.get_local_timeout(),
        );
        let mut items = sign_entries(runtime, self.region, &entries, &unsent, Purpose::Repair);
        items.extend(self.find_handover(runtime).filter(|_| different.is_empty()));
        items.iter().for_each(|item| runtime.send_reply(header.author, item));
        let timing = runtime.environment.timing;
        self.next_repair = runtime.environment.now
            + timing.add_contention(timing.get_hop_time(2 * (unsent.len() / CHUNK_SIZE) as u32));
        Verdict::Done
    }

    /// Notes that the entries of `nodes` are on their way to `member`, and returns those that were not already.
    fn record_transfer(
        &mut self,
        runtime: &Runtime,
        member: NodeId,
        nodes: &[NodeId],
        margin: Duration,
    ) -> Vec<NodeId> {
        let (now, transfers) = (runtime.environment.now, self.transfers.entry(member).or_default());
        transfers.retain(|(_, end)| now < *end);
        let unsent: Vec<NodeId> = nodes
            .iter()
            .copied()
            .filter(|node| transfers.iter().all(|(sent, _)| !sent.contains(node)))
            .collect();
        let queued_count = transfers.iter().map(|(sent, _)| sent.len()).sum::<usize>() + unsent.len();
        let timing = runtime.environment.timing;
        transfers.push((
            unsent.clone(),
            now + margin + timing.add_contention(timing.get_hop_time(queued_count as u32)),
        ));
        unsent
    }

    fn find_handover(&self, runtime: &Runtime) -> Option<Item> {
        runtime.get_member_state().handovers.get(&self.region).cloned().map(Item::Handover)
    }

    /// Merges the incoming records into the table, and sends them to the other replicas. Unless `is_forced`, those of
    /// the outstanding write stay, since they would void its votes.
    fn flush_records(&mut self, runtime: &mut Runtime, term: &Term, is_forced: bool) {
        let flushed = self.incoming.take_entries(|node| is_forced || !self.batch.contains_key(&node));
        let nodes: Vec<NodeId> = flushed.list_nodes().collect();
        nodes.iter().for_each(|node| {
            runtime.store.modify_state().member.table.merge_entry(*node, flushed.get_entry(*node))
        });
        let entries = runtime.get_member_state().table.select_entries(&Table::default(), &nodes);
        let others: Vec<NodeId> = term
            .committee
            .members
            .iter()
            .copied()
            .filter(|member| *member != runtime.environment.node)
            .collect();
        others.iter().for_each(|member| _ = self.record_transfer(runtime, *member, &nodes, Duration::ZERO));
        let items = sign_entries(runtime, self.region, &entries, &nodes, Purpose::Write);
        if let Some(pinned) = &mut self.pinned {
            nodes.iter().for_each(|node| pinned.merge_entry(*node, entries.get_entry(*node)));
            items.iter().for_each(|item| runtime.send_reply(runtime.environment.node, item));
        }
        items.iter().for_each(|item| runtime.send_item(Audience::Committee, &others, item));
        let capacity = 2 * runtime.environment.mesh.get_zone_nodes(self.region).len().div_ceil(CHUNK_SIZE);
        self.unconfirmed.0.extend(items);
        self.unconfirmed.0.drain(..self.unconfirmed.0.len().saturating_sub(capacity));
    }

    fn start_batch(&mut self, runtime: &mut Runtime) {
        let (table, unestablished) =
            (&runtime.get_member_state().table, get_unestablished_round(runtime, self.region));
        let is_ready = |node: &NodeId, _: &mut bool| {
            self.incoming.get_entry(*node).get_latest_record().is_none()
                && is_complete(&runtime.environment.mesh, table, *node, unestablished)
        };
        let ready = self.clients.extract_if(.., is_ready).take(7 * CHUNK_SIZE);
        self.batch = ready.map(|(node, is_new)| (node, (is_new, table.get_entry(node).clone()))).collect();
        self.unconfirmed.1 = self.unconfirmed.0.len();
        if !self.batch.is_empty() {
            // Outside the input window no round waits for a stream of inputs, so it gets fewer receipts.
            let is_stream = self.batch.len() >= CHUNK_SIZE
                && self.batch.values().all(|(is_new, _)| *is_new)
                && runtime.environment.get_due_cycle().is_some();
            self.next_batch = runtime.environment.now
                + runtime.environment.timing.get_batch_interval() * (1 + 2 * u32::from(is_stream));
        }
    }

    fn advance_write(&mut self, runtime: &mut Runtime, term: &Term) {
        // An entry that has changed waits for the next batch, so that it cannot hold up the others again.
        let table = &runtime.get_member_state().table;
        for (node, (is_new, _)) in
            self.batch.extract_if(.., |node, (_, entry)| table.get_entry(*node) != entry)
        {
            *self.clients.entry(node).or_default() |= is_new;
        }
        let (region, round, nodes) =
            (self.region, runtime.get_next_round(), Vec::from_iter(self.batch.keys().copied()));
        if nodes.is_empty() {
            return;
        }
        let receipt = build_receipt(&runtime.get_member_state().table, round, &nodes);
        let build_request = || {
            let has_new_input = self.batch.values().any(|(is_new, _)| *is_new);
            let request =
                TableRequest::Write { round, nodes: nodes.iter().copied().collect(), has_new_input };
            (RequestBody::Table(region, request), self.unconfirmed.0.clone())
        };
        if let Some(receipt) = runtime.poll_certificate(
            Topic::Write(region),
            Threshold::for_quorum(&term.committee),
            &receipt,
            build_request,
        ) {
            runtime.send_item(Audience::Each, &nodes, &Item::WriteReceipt(receipt.to_certificate()));
            self.receipts.extend(nodes.iter().map(|node| (*node, (round, runtime.environment.now))));
            self.batch.clear();
            self.unconfirmed.0.drain(..self.unconfirmed.1.min(self.unconfirmed.0.len()));
        }
    }

    fn pin_table(&mut self, runtime: &Runtime) -> &Table {
        let (table, nodes) =
            (&runtime.get_member_state().table, runtime.environment.mesh.get_zone_nodes(self.region));
        self.pinned.get_or_insert_with(|| table.select_entries(&Table::default(), nodes))
    }

    /// Has every earlier term certify that the table holds all its inputs, and then the current term that it holds the table.
    fn advance_handover(&mut self, runtime: &mut Runtime, terms: &[Term]) {
        let (mesh, region) = (runtime.environment.mesh.clone(), self.region);
        let Some(first_round) = get_unestablished_round(runtime, region) else { return };
        let table = self.pin_table(runtime).compute_digest(mesh.get_zone_nodes(region));
        let mut poll_term = |runtime: &mut Runtime, term: &Term, earlier: Vec<_>| {
            let handover = Handover { region, first_round, signing_term: term.get_id(), table };
            let (topic, request) =
                (Topic::Handover(region, term.get_id()), TableRequest::HandOver { handover, earlier });
            self.table_topics.push(topic);
            let build_request = || (RequestBody::Table(region, request), Vec::new());
            Some(
                runtime
                    .poll_certificate(
                        topic,
                        Threshold::for_quorum(&term.committee),
                        &handover,
                        build_request,
                    )?
                    .to_certificate(),
            )
        };
        let earlier: Vec<_> =
            terms[1..].iter().filter_map(|term| poll_term(runtime, term, Vec::new())).collect();
        if earlier.len() == terms.len() - 1
            && let Some(certificate) = poll_term(runtime, &terms[0], earlier)
        {
            runtime.send_item(Audience::Committee, &terms[0].committee.members, &Item::Handover(certificate));
        }
    }

    fn poll_summary(
        &mut self,
        runtime: &mut Runtime,
        term: &Term,
        collection: &Collection,
    ) -> Option<Certified<Summary>> {
        let (environment, region, previous) = (&runtime.environment, self.region, self.read.take());
        let (table, unestablished) = (self.pin_table(runtime), get_unestablished_round(runtime, region));
        let digest = table.compute_digest(environment.mesh.get_zone_nodes(region));
        let compute =
            |read_s| compute_summary(environment, (region, table), unestablished, collection, read_s);
        let summary = match previous {
            Some((summary, _)) if summary.table == digest => summary,
            Some((summary, _)) => compute(summary.read_s),
            None => compute(environment.get_mesh_time().as_secs()),
        };
        let (summary, _) = self.read.insert((summary, unestablished.is_none()));
        self.table_topics.push(Topic::Read(region));
        runtime.poll_certificate(
            Topic::Read(region),
            Threshold::for_computing_quorum(&term.committee),
            summary,
            || {
                (
                    RequestBody::Table(
                        region,
                        TableRequest::Read {
                            collection: collection.clone(),
                            read_s: summary.read_s,
                            table: summary.table.to_prefix(),
                        },
                    ),
                    Vec::new(),
                )
            },
        )
    }

    /// Does the work that is due, and returns the summary for `collection` once it is certified. `is_needed` starts a
    /// pending handover even if no device waits for it.
    pub fn advance_requests(
        &mut self,
        runtime: &mut Runtime,
        collection: Option<&Collection>,
        is_needed: bool,
    ) -> Option<Certified<Summary>> {
        let configuration = runtime.get_configuration();
        let terms = configuration.get_terms(&runtime.environment.mesh, self.region);
        let is_holding = self.is_table_held(runtime);
        let topics = core::mem::take(&mut self.table_topics);
        // A certificate that has just been completed must be taken before the table changes.
        let is_completing = !topics.is_empty()
            && topics.iter().all(|topic| {
                runtime.transport.get_slot(*topic).is_some_and(|slot| slot.get_certificate().is_some())
            });
        let (is_established, environment) = (self.is_established(runtime), &runtime.environment);
        self.read.take_if(|(summary, was_established)| {
            let age_s = summary.read_s.abs_diff(environment.get_mesh_time().as_secs());
            Some(&summary.collection) != collection
                || *was_established != is_established
                || age_s > environment.timing.get_round_timeout().as_secs()
        });
        let is_new_read = collection.is_some() && self.read.is_none();
        if is_new_read || topics.is_empty() {
            (self.pinned, self.conflicts) = Default::default();
        }
        self.advance_write(runtime, &terms[0]);
        let is_batch_due = self.batch.is_empty()
            && !self.clients.is_empty()
            && runtime.environment.poll_deadline(self.next_batch);
        let is_forced = is_new_read || (!is_completing && core::mem::take(&mut self.has_conflict));
        if is_forced
            || (!is_holding
                && !is_completing
                && (is_batch_due || self.incoming.list_nodes().len() >= CHUNK_SIZE))
        {
            self.flush_records(runtime, &terms[0], is_forced);
        }
        if is_batch_due {
            self.start_batch(runtime);
        }
        if is_batch_due || is_forced {
            self.advance_write(runtime, &terms[0]);
        }
        if is_needed || !self.clients.is_empty() || !topics.is_empty() {
            self.advance_handover(runtime, terms);
        }
        // A further read of the same collection must begin with the records that have arrived since.
        self.poll_summary(runtime, &terms[0], collection?).inspect(|_| self.read = None)
    }
}
