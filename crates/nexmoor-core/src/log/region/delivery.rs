//! Has a leader's batch certified, and brings it to the site that summarizes it.
//!
//! In a region of several shards, the first signers of that site are the first leader's **followers**. They get
//! [previews](crate::log::previews) while the leader waits for shards, so only a short delta is on the round's path.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::collector::{Collector, Draft};
use crate::aggregator::State;
use crate::crypto::Digest;
use crate::log::batches::{build_item, is_for_every_member};
use crate::log::chunks::AttestedChunk;
use crate::log::pool::RecordPool;
use crate::log::previews::{MAX_PREVIEW_COUNT, encode_preview};
use crate::manifest::Sites;
use crate::pipeline::has_quorum;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::table::Table;
use crate::timer::Timer;
use crate::transport::{Audience, get_confirmation_delay};
use crate::wire::{Item, RequestBody, Statement, Threshold};
use crate::{Instant, NodeId, ZoneId};

/// In the window, a shorter preview would save less than a frame.
const MIN_PREVIEW_BYTES: usize = 200;
/// After the window, a shorter preview delays the last shards' batches by more than it saves. No further batch closes while a
/// delta of this length is on its way to every member.
const MIN_LONG_DELTA_BYTES: usize = 600;

#[derive(Default)]
pub(super) struct DraftSender {
    region: ZoneId,
    /// The members that have been sent the chunks of the pool in this round. One that becomes a signer again fetches what it lacks.
    /// Congestion changes the signers, and each change would otherwise repeat the whole pool.
    informed: Vec<NodeId>,
    /// The followers, and the previews of this round that they have been sent.
    followers: Vec<NodeId>,
    previews: Vec<Vec<u8>>,
    /// The certified draft for the followers, unless it is short enough for every member.
    offered: Option<Item>,
    /// The table of this round's latest certified draft, and the first follower, which holds it.
    previous_offer: Option<(Digest, Option<NodeId>)>,
    /// The draft with its certificate and its delta.
    pub certified: Option<Item>,
    /// The member that has this round's latest offer.
    summarizer: Option<NodeId>,
    /// The earliest time of the next report that the sites cannot store the draft.
    next_report: Instant,
    /// The shard batches that the signers have been sent in this round.
    forwarded: BTreeSet<Digest>,
}

/// Returns the members that may summarize a batch of `leader`, in the order in which they are asked. With `has_followers`, the
/// first member's successor is of its own site, which holds the table.
fn list_summarizers(sites: &Sites, leader: NodeId, has_followers: bool) -> Vec<NodeId> {
    let is_eligible =
        |member: &NodeId| sites.find_index(leader).is_some_and(|index| sites.may_summarize(*member, index));
    let mut members = Vec::from_iter(sites.list_computing_members().into_iter().filter(is_eligible));
    let site = members.first().and_then(|first| sites.find_site(*first)).filter(|_| has_followers);
    members.sort_by_key(|member| {
        site.is_some_and(|site| !site.members.iter().take(2).any(|other| other == member))
    });
    members
}

impl DraftSender {
    pub fn new(region: ZoneId) -> Self {
        Self { region, ..Self::default() }
    }

    /// Starts on the next round. The signers get the chunks of the pool again, since they keep a chunk for only two rounds.
    pub fn start_round(&mut self) {
        *self = Self::new(self.region);
    }

    fn find_threshold(&self, runtime: &Runtime) -> Option<Threshold> {
        let (mesh, configuration) = (&runtime.environment.mesh, runtime.get_configuration());
        let sites = configuration.get_sites(mesh, self.region);
        Some(Threshold::for_batch(mesh, sites, sites.find_site(runtime.environment.node)?))
    }

    fn list_followers(&self, runtime: &Runtime) -> Vec<NodeId> {
        let (mesh, node, configuration) =
            (&runtime.environment.mesh, runtime.environment.node, runtime.get_configuration());
        let sites = configuration.get_sites(mesh, self.region);
        let find_leader =
            |members: Vec<NodeId>| members.into_iter().find(|member| runtime.can_lead(sites, *member));
        if mesh.get_region_shards(self.region).len() == 1
            || sites.0.len() == 1
            || find_leader(sites.list_members()) != Some(node)
        {
            return Vec::new();
        }
        let summarizer = find_leader(list_summarizers(sites, node, true))
            .and_then(|leader| Some((leader, sites.find_site(leader)?)));
        summarizer.map_or_else(Vec::new, |(leader, site)| {
            runtime.list_first_signers(&Threshold::for_region_value(mesh, site), leader)
        })
    }

    /// Sends an operand of the next batch to the signers.
    pub fn send_operand(&self, runtime: &mut Runtime, item: &Item) {
        self.find_threshold(runtime)
            .into_iter()
            .for_each(|threshold| runtime.send_to_signers(&threshold, item));
    }

    /// Sends `chunk`, which is packed in `item`, to the signers.
    pub fn send_shard_batch(&mut self, runtime: &mut Runtime, chunk: &AttestedChunk, item: &Item) {
        // A collecting leader repeats its batch when the confirmation is late, which is when the radio is busiest.
        if self.forwarded.insert(chunk.digest) {
            self.send_operand(runtime, item);
        }
    }

    /// Sends the followers what `table` adds to their previews.
    pub fn send_preview(&mut self, runtime: &mut Runtime, table: &Table) -> Option<()> {
        let is_in_window = runtime.environment.get_cycle_position().is_in_window;
        // A batch from before the scheduled poll lacks all readings, and may expire at the followers.
        self.previous_offer.take_if(|_| is_in_window);
        (!self.followers.is_empty() && self.previous_offer.is_none()).then_some(())?;
        let delta = encode_preview(table, runtime.find_decided_table(self.region)?, &self.previews)?;
        let min_bytes = if is_in_window { MIN_PREVIEW_BYTES } else { MIN_LONG_DELTA_BYTES };
        (delta.len() >= min_bytes && self.previews.len() < MAX_PREVIEW_COUNT).then_some(())?;
        let item = Item::Preview(runtime.get_next_round(), self.region, delta.clone());
        runtime.send_item(Audience::Committee, &self.followers, &item);
        self.previews.push(delta);
        Some(())
    }

    /// Sends the members that have become signers or followers what they have missed, before a batch waits for it.
    pub fn inform_signers(&mut self, runtime: &mut Runtime, pool: &RecordPool) {
        let (followers, node) = (self.list_followers(runtime), runtime.environment.node);
        let threshold = self.find_threshold(runtime).filter(|_| !followers.is_empty());
        let signers =
            threshold.map_or_else(Vec::new, |threshold| runtime.list_first_signers(&threshold, node));
        let list_added = |previous: &[NodeId], members: &[NodeId]| {
            Vec::from_iter(members.iter().copied().filter(|member| !previous.contains(member)))
        };
        let (signers, round) = (list_added(&self.informed, &signers), runtime.get_next_round());
        self.informed.extend(&signers);
        for chunk in pool.list_chunks().filter(|_| !signers.is_empty()) {
            let table = runtime.find_decided_table(self.region).map(|table| &**table);
            let item = chunk.build_reply(&runtime.environment.mesh, Some(round), table);
            runtime.send_item(Audience::Committee, &signers, &item);
        }
        let previous = core::mem::replace(&mut self.followers, followers);
        let followers = list_added(&previous, &self.followers);
        for delta in self.previews.iter().filter(|_| !followers.is_empty()) {
            runtime.send_item(
                Audience::Committee,
                &followers,
                &Item::Preview(round, self.region, delta.clone()),
            );
        }
    }

    /// Returns whether the offer of a long delta for every member has been neither confirmed nor repeated.
    pub fn is_delivering(&self, runtime: &Runtime) -> bool {
        runtime.environment.mesh.get_region_shards(self.region).len() > 1
            && self.offered.is_none()
            && matches!(&self.certified, Some(Item::Batch(_, delta)) if delta.len() >= MIN_LONG_DELTA_BYTES)
            && runtime
                .rpc
                .find_call(Topic::Offer(self.region))
                .is_some_and(|call| call.is_awaiting_first_reply())
    }

    /// Stores the `table` of a new draft.
    pub fn start_draft(&mut self, runtime: &mut Runtime, draft: &Draft, table: &Table) {
        let (batch, tables) = (draft.batch, &mut runtime.store.modify_state().member.tables);
        tables.insert_table(Arc::new(table.clone()), self.region, batch.round, Some(batch.header.leader));
        self.certified = None;
    }

    /// Tells the first proposer, once in a phase timeout, while too few sites work to store a batch. No
    /// summary then reaches the root, and only a round can replace the members.
    fn report_failed_sites(&mut self, runtime: &mut Runtime, sites: &Sites) {
        let Runtime { environment, transport, .. } = &*runtime;
        // Until this round's first offer, the call is that of the previous round.
        let is_refused = self.summarizer.is_some() && runtime.has_tried_all(Topic::Offer(self.region));
        let is_unreachable = |node: &NodeId| !transport.is_reachable(environment, *node);
        let is_suspect = |member| {
            is_unreachable(&member)
                || (is_refused && sites.find_index(member) != sites.find_index(environment.node))
        };
        // A side that cannot settle leaves the repair to its scheduled round.
        if !environment.mesh.can_replace_members()
            || !runtime.can_reach_council()
            || sites.can_store_table(&environment.mesh, &is_suspect)
            || !has_quorum(&environment.mesh, environment.mesh.get_nodes().filter(is_unreachable).count())
        {
            return;
        }
        let nodes = sites.list_members().into_iter().filter(|member| is_suspect(*member)).collect();
        if runtime.environment.poll_deadline(Timer::SuspectReport, self.next_report) {
            self.next_report = runtime.environment.now + runtime.environment.timing.get_phase_timeout();
            runtime.environment.poll_deadline(Timer::SuspectReport, self.next_report);
            let request = runtime.sign_request(
                Digest::default(),
                RequestBody::Suspects { round: runtime.get_next_round(), nodes },
            );
            runtime.send_item(Audience::Any, &runtime.partition_proposers().concat(), &request);
        }
    }

    /// Returns how the certified batch in `item` reaches the members. Those that have built its table need no delta.
    fn build_batch_request(
        &self,
        runtime: &Runtime,
        (sites, threshold): (&Sites, &Threshold),
        item: Item,
    ) -> OutboundRequest {
        let node = runtime.environment.node;
        match (item, &sites.0[..]) {
            (Item::Batch(certificate, _), _) if self.offered.is_some() => {
                let signers = runtime.list_first_signers(threshold, node);
                OutboundRequest::new(Audience::Committee, signers, Item::Batch(certificate, Vec::new()))
            }
            // Only the summary's signers need the certificate of an only site.
            (item, [site]) => {
                let signers = runtime
                    .list_first_signers(&Threshold::for_region_value(&runtime.environment.mesh, site), node);
                OutboundRequest::new(Audience::Each, signers, item)
            }
            (item, _) => OutboundRequest::new(Audience::Each, sites.list_members(), item),
        }
    }

    /// Has the draft of `collector` certified, sends it to the sites, and asks one to summarize it.
    pub fn advance_draft(&mut self, runtime: &mut Runtime, collector: &mut Collector) -> Option<()> {
        let (mesh, node, configuration) =
            (runtime.environment.mesh.clone(), runtime.environment.node, runtime.get_configuration());
        let (sites, threshold, region) =
            (configuration.get_sites(&mesh, self.region), self.find_threshold(runtime)?, self.region);
        // The member that summarizes a batch learns of its site's failure before the leader.
        if collector.get_draft().is_some()
            || (collector.has_rivals() && runtime.find_rank(&threshold.members) == Some(0))
        {
            self.report_failed_sites(runtime, sites);
        }
        if let State::Certifying(draft) = collector.get_state() {
            let batch = runtime.poll_certificate(
                Topic::SignBatch(region),
                threshold.clone(),
                &draft.batch,
                || draft.build_request(),
            )?;
            self.certified = Some(build_item(runtime, &batch, None, &[])?);
            let is_long =
                matches!(&self.certified, Some(Item::Batch(_, delta)) if !is_for_every_member(delta));
            let offer = (batch.table, self.followers.first().copied());
            let previous = self.previous_offer.replace(offer).filter(|(_, follower)| *follower == offer.1);
            self.offered = build_item(runtime, &batch, previous.map(|(table, _)| table), &self.previews)
                .filter(|_| is_long && !self.followers.is_empty());
            collector.handle_certificate();
        }
        let (batch, timing, previous) =
            (collector.get_draft()?.batch, runtime.environment.timing, self.summarizer);
        let (digest, request) = (
            batch.get_digest(&mesh),
            self.build_batch_request(runtime, (sites, &threshold), self.certified.clone()?),
        );
        // A member that is cut off gets it when it returns, which is far cheaper than the decided table.
        runtime.rpc.publish_topic(Topic::Batch(region), digest, || request).record_completion();
        let response_time = get_confirmation_delay(&runtime.environment);
        let call = runtime.publish_request(
            Topic::Offer(region),
            digest,
            || RequestBody::Offer { round: batch.round, region },
            |item| {
                let mut members = list_summarizers(sites, node, !self.followers.is_empty());
                members.sort_by_key(|member| *member != previous.unwrap_or(node));
                let (work_time, failover_time) = (timing.get_phase_timeout(), timing.get_round_timeout());
                let policy = RetryPolicy {
                    response_time,
                    work_time,
                    failover_time,
                    avoids_detours: self.followers.is_empty(),
                    ..RetryPolicy::DEFAULT
                };
                let data = Vec::from_iter(self.offered.clone());
                // The signers get the delta while their leader still receives it.
                let signers = sites
                    .0
                    .iter()
                    .map(|site| Threshold::for_region_value(&mesh, site))
                    .filter(|_| !data.is_empty())
                    .collect();
                OutboundRequest {
                    policy,
                    data,
                    signers,
                    ..OutboundRequest::new(Audience::Any, members, item)
                }
            },
        );
        // The full poll's batch replaces this one.
        if collector.get_delegating_poll().is_some_and(|poll| poll.count_shards() > 0) {
            call.record_completion();
        }
        self.summarizer = call.get_target().or(previous);
        Some(())
    }
}
