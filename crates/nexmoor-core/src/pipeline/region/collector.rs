//! Input collection at a region's leader: polls the devices, decides when to read, and sends the summary to the root.

use alloc::collections::BTreeSet;

use crate::crypto::Digest;
use crate::replication::{Leader, is_present};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{Certified, Collection, Item, NodeSet, RequestBody, Summary};
use crate::{Instant, NodeId, Round, ZoneId};

struct Request {
    collection: Collection,
    /// The earliest of the proposers that have asked, and the latest to ask.
    requesters: [NodeId; 2],
    /// The devices that are not present yet.
    awaited: BTreeSet<NodeId>,
    /// The time from the farthest device to this one.
    transit_time: Duration,
    /// When inputs from the last moment of the window have arrived.
    earliest_read: Instant,
    /// When the request or the latest awaited record arrived.
    last_arrival: Instant,
    /// When the root last asked.
    last_request: Instant,
    is_reading: bool,
    has_quorum: bool,
    summary: Option<Certified<Summary>>,
    /// Whether the term had taken over all inputs when `summary` was read.
    was_established: bool,
}

pub(super) struct Collector {
    region: ZoneId,
    request: Option<Request>,
    /// The devices that the previous read missed and that have sent nothing since. No read waits for them.
    silent: BTreeSet<NodeId>,
    /// The round, and the devices that it waits for.
    missing: (Round, NodeSet),
    /// This device's position among the reachable replicas.
    rank: u32,
    /// The recipients of the next notice, and its earliest time.
    notified: (BTreeSet<NodeId>, Instant),
}

/// Returns whether the device of `entry` is present, or has proved its fault.
fn has_answered(mesh: &crate::Mesh, entry: &crate::Entry, collection: &Collection) -> bool {
    is_present(entry, collection) || entry.get_latest_record().is_some_and(|record| record.proves_fault(mesh))
}

impl Collector {
    pub fn new(region: ZoneId) -> Self {
        Self {
            region,
            request: None,
            silent: BTreeSet::new(),
            missing: Default::default(),
            rank: 0,
            notified: Default::default(),
        }
    }

    /// Adds `node` to the recipients of the next notice.
    pub fn queue_notice(&mut self, node: NodeId) {
        self.notified.0.insert(node);
    }

    pub fn is_collecting(&self, runtime: &Runtime) -> bool {
        self.request.as_ref().is_some_and(|request| request.collection.round == runtime.get_next_round())
    }

    /// Returns the devices that the next round waits for, as a signed notice.
    fn sign_notice(&self, runtime: &mut Runtime) -> Item {
        let round = runtime.get_next_round();
        let missing = if self.missing.0 == round { self.missing.1.clone() } else { NodeSet::default() };
        runtime.sign_request(Digest::default(), RequestBody::Notice { round, missing })
    }

    pub fn handle_collect(
        &mut self,
        runtime: &mut Runtime,
        leader: &Leader,
        header: &RequestHeader,
        collection: &Collection,
        missing: &NodeSet,
    ) -> Verdict {
        let (mesh, now, timing) =
            (runtime.environment.mesh.clone(), runtime.environment.now, runtime.environment.timing);
        if collection.round < runtime.get_next_round() {
            runtime.send_decisions(header.author);
            return Verdict::Done;
        }
        let window_end = collection.binding_cycle.map(|cycle| mesh.get_policy().get_window_end(cycle));
        let is_busy = |request: &Request| {
            request.collection != *collection
                && (request.collection.round, request.summary.is_none()) == (collection.round, true)
                && !request.requesters.contains(&header.author)
                && now < request.last_arrival + timing.get_phase_timeout()
        };
        let time = runtime.environment.get_mesh_time();
        if collection.round > runtime.get_next_round()
            || window_end.is_some_and(|end| end > time + timing.get_local_timeout())
            || self.request.as_ref().is_some_and(is_busy)
        {
            return Verdict::Deferred;
        }
        let nodes = mesh.get_zone_nodes(self.region);
        self.request.take_if(|request| request.collection != *collection);
        let request = self.request.get_or_insert_with(|| {
            let transit_time = runtime.transport.estimate_transit_time(&runtime.environment, nodes);
            Request {
                collection: collection.clone(),
                requesters: [header.author; 2],
                awaited: nodes
                    .iter()
                    .copied()
                    .filter(|node| !has_answered(&mesh, &leader.get_entry(runtime, *node), collection))
                    .collect(),
                transit_time,
                earliest_read: now
                    + window_end.map_or(Duration::ZERO, |end| (end + transit_time).saturating_sub(time)),
                last_arrival: now,
                last_request: now,
                is_reading: false,
                has_quorum: true,
                summary: None,
                was_established: false,
            }
        });
        let first = runtime
            .get_configuration()
            .list_proposers()
            .into_iter()
            .find(|proposer| [request.requesters[0], header.author].contains(proposer));
        (request.requesters, request.last_request) = ([first.unwrap_or(header.author), header.author], now);
        request.summary.take_if(|summary| {
            time.as_secs().abs_diff(summary.read_s) >= timing.get_phase_timeout().as_secs()
                && leader.has_changed(runtime, summary.table)
        });
        match &request.summary {
            Some(summary) => runtime.send_reply(header.author, &Item::Summary(summary.to_certificate())),
            None => runtime.send_confirmation(header.author, header.statement, false),
        }
        let is_missing =
            |node: &NodeId| !mesh.is_in_zone(*node, self.region) || request.awaited.contains(node);
        let missing = (collection.round, missing.iter().filter(is_missing).collect::<NodeSet>());
        // Later changes reach a device when it fetches the outcome.
        let is_first_notice =
            self.missing.0 != collection.round || self.missing.1.is_empty() || mesh.get_regions().len() == 1;
        if core::mem::replace(&mut self.missing, missing) != self.missing
            && !self.missing.1.is_empty()
            && is_first_notice
        {
            let notice = self.sign_notice(runtime);
            runtime.send_item(Audience::Each, nodes, &notice);
        }
        Verdict::Done
    }

    /// Notes that an authentic record of `node` has arrived.
    pub fn handle_record(&mut self, runtime: &mut Runtime, leader: &Leader, node: NodeId) {
        self.silent.remove(&node);
        let Some(request) = &mut self.request else { return };
        let (entry, is_decided) =
            (leader.get_entry(runtime, node), request.collection.round < runtime.get_next_round());
        if (is_decided || has_answered(&runtime.environment.mesh, &entry, &request.collection))
            && request.awaited.remove(&node)
        {
            request.last_arrival = runtime.environment.now;
            runtime
                .transport
                .get_slot(Topic::Poll(self.region))
                .into_iter()
                .for_each(|slot| slot.remove_recipient(node));
        }
    }

    /// Leads the replicas, and reads once the collection is ready. `is_idle` allows a handover that nobody waits for.
    pub fn advance_collection(
        &mut self,
        runtime: &mut Runtime,
        leader: &mut Leader,
        is_idle: bool,
        (rank, first): (u32, Option<NodeId>),
    ) {
        if !self.notified.0.is_empty() && runtime.environment.poll_deadline(self.notified.1) {
            let next =
                (BTreeSet::new(), runtime.environment.now + runtime.environment.timing.get_batch_interval());
            let (nodes, notice) = (
                alloc::vec::Vec::from_iter(core::mem::replace(&mut self.notified, next).0),
                self.sign_notice(runtime),
            );
            runtime.send_item(Audience::Each, &nodes, &notice);
        }
        // A later replica stands in only while the root keeps asking it.
        let (now, timeout) = (runtime.environment.now, runtime.environment.timing.get_phase_timeout() * 2);
        let is_demoted = core::mem::replace(&mut self.rank, rank) == 0;
        if let Some(first) = first.filter(|_| is_demoted && rank > 0) {
            leader.hand_over_clients(runtime, first);
        }
        self.request.take_if(|request| {
            rank > 0 && request.summary.is_none() && (is_demoted || now >= request.last_request + timeout)
        });
        let Some(request) = &mut self.request else {
            return drop(leader.advance_requests(runtime, None, is_idle));
        };
        let Collection { round, nonce, .. } = request.collection;
        // The poll outlives the round, so that a device which was cut off learns of the round when it returns.
        if nonce.is_some() || runtime.environment.poll_deadline(request.earliest_read) {
            let id = Digest::compute("poll", &request.collection);
            let response_time = runtime.environment.timing.get_batch_interval() * 2;
            runtime.publish_request(
                Topic::Poll(self.region),
                id,
                || RequestBody::Poll { round, nonce },
                |item| Publication {
                    response_time,
                    ..Publication::new(Audience::Each, request.awaited.iter().copied().collect(), item)
                },
            );
        }
        let is_open = round == runtime.get_next_round();
        let is_blocking = |summary: &Summary| {
            !summary.missing.is_empty() || (self.missing.0 == round && !self.missing.1.is_empty())
        };
        if let Some(summary) = request.summary.as_ref().filter(|summary| is_open && is_blocking(summary)) {
            let has_returned = summary
                .missing
                .iter()
                .chain(summary.membership.absent.iter())
                .any(|node| !request.awaited.contains(&node));
            let has_taken_over =
                !summary.incomplete.is_empty() && !request.was_established && leader.is_established(runtime);
            if has_taken_over || (has_returned && leader.has_changed(runtime, summary.table)) {
                (request.summary, request.is_reading) = (None, false);
            }
        }
        // A read from before an outage would miss the inputs that the outage has held up.
        let had_quorum = core::mem::replace(&mut request.has_quorum, leader.has_quorum(runtime));
        if !had_quorum && request.has_quorum && request.summary.is_none() {
            (request.is_reading, request.earliest_read, request.last_arrival) =
                (false, request.earliest_read.max(now), now);
        }
        if is_open && !request.is_reading && runtime.environment.poll_deadline(request.earliest_read) {
            let is_scheduled = request.collection.binding_cycle.is_some() && nonce.is_none();
            let is_expected = |node: &NodeId| {
                !self.silent.contains(node)
                    && !request.collection.suspended.contains(*node)
                    && runtime.transport.is_reachable(&runtime.environment, *node)
            };
            request.is_reading = !request.awaited.iter().any(is_expected)
                || runtime.environment.poll_deadline(
                    (request.last_arrival + request.transit_time * if nonce.is_some() { 3 } else { 2 } / 2)
                        .max(request.earliest_read + request.transit_time / 2)
                        .min(
                            request.earliest_read
                                + request.transit_time * 3 / if is_scheduled { 2 } else { 1 },
                        ),
                );
        }
        let collection =
            Some(&request.collection).filter(|_| is_open && request.is_reading && request.summary.is_none());
        let summary = leader.advance_requests(runtime, collection, is_idle || is_open);
        if let Some(summary) = summary {
            runtime.send_item(Audience::Each, &request.requesters, &Item::Summary(summary.to_certificate()));
            request.was_established = leader.is_established(runtime);
            (self.silent, request.summary) = (request.awaited.clone(), Some(summary));
            runtime.environment.request_pass();
        }
    }
}
