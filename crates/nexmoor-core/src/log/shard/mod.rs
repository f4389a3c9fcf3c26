//! A device's part in the collecting site of one shard: signs its batches, and connects [`ShardCollector`] to the transport.
//!
//! Invariant: a member signs a shard batch only of records of that shard whose signatures it has verified.

mod budget;
mod collector;
mod pending;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::collector::{Action, Context, Draft, ShardCollector, Unconfirmed};
use self::pending::BatchTimes;
use super::chunks::{AttestedChunk, ChunkStore, verify_record};
use super::find_expired_cycle;
use super::poll_times::{
    PollTimes, compute_earliest_arrival, compute_early_lead, get_shard_grace, is_degraded, polls_provisional,
};
use super::rank::find_ended_cycle;
use super::references::{Reference, count_input_fields};
use super::region::has_window_reading;
use super::time_checks::SigningPeriod;
use crate::crypto::Digest;
use crate::manifest::Committee;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::{Audience, get_confirmation_delay};
use crate::wire::{
    ChunkSelection, ConfirmationStatus, Dependency, Item, Membership, NodeSet, Record, RecordChunk,
    RequestBody, RoundHeader, ShardBatch, ShardHeader, ShardPoll, Signed, Statement, Threshold,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

pub(crate) struct ShardMember {
    shard: ZoneId,
    site: Committee,
    /// When this device has started, or has joined the site.
    start: Instant,
    /// The time within which a record of the shard nearly always arrives.
    transit_time: Duration,
    chunks: ChunkStore,
    collector: ShardCollector,
    /// The members that have been sent the pool's chunks, and those that have signed the latest batch.
    informed: Vec<NodeId>,
    latest_signers: Vec<NodeId>,
    /// The latest cycle in which this member has told the devices that it leads in place of the first.
    announced_cycle: Option<u64>,
    /// The unconfirmed batches that a storing stand-in has been sent, each with that member.
    copied_batches: Vec<(Digest, NodeId)>,
    /// The round of this device's latest outcome, and when that arrived.
    shown_round: (Option<Round>, Instant),
    /// Whether that outcome shows a degraded mesh.
    is_degraded: bool,
    /// [`Context::is_first_cycle`].
    is_first_cycle: bool,
}

/// Returns the members of the storing sites of `shard`, in the order in which they lead.
fn list_parents(runtime: &Runtime, shard: ZoneId) -> Vec<NodeId> {
    let mesh = &runtime.environment.mesh;
    runtime.get_configuration().get_sites(mesh, mesh.get_shard_region(shard)).list_members()
}

fn forward_record(
    runtime: &mut Runtime,
    recipients: &[NodeId],
    record: Arc<Signed<Record>>,
    needs_reply: bool,
) {
    // A device that is also a storing member must not take the record as a collecting member again. It does so with any
    // record that comes from its own device without `is_for_recipient`.
    let (node, mesh) = (runtime.environment.node, &runtime.environment.mesh);
    let is_own_offer =
        record.content.node == node && recipients == list_parents(runtime, mesh.get_node_shard(node));
    let is_for_recipient = is_own_offer || runtime.select_leader(recipients) == Some(node);
    runtime.send_item(Audience::Any, recipients, &Item::Record { record, needs_reply, is_for_recipient });
}

impl ShardMember {
    pub fn new(runtime: &mut Runtime, shard: ZoneId, site: Committee) -> Self {
        let Runtime { environment, transport, .. } = runtime;
        let transit_time =
            transport.estimate_transit_time(environment, environment.mesh.get_zone_nodes(shard));
        Self {
            shard,
            site,
            start: environment.now,
            transit_time,
            chunks: ChunkStore::default(),
            collector: ShardCollector::new(shard),
            informed: Vec::new(),
            latest_signers: Vec::new(),
            announced_cycle: None,
            copied_batches: Vec::new(),
            shown_round: Default::default(),
            is_degraded: false,
            is_first_cycle: true,
        }
    }

    /// Takes the site of the latest configuration. The storing sites accept no certificate of a former one.
    pub fn follow_site(&mut self, runtime: &mut Runtime, site: &Committee) {
        if self.site != *site {
            self.site = site.clone();
            self.yield_records(runtime, true);
        }
    }

    /// Calls `operation` with the collector and its context.
    fn run_collector<T>(
        &mut self,
        runtime: &Runtime,
        operation: impl FnOnce(&mut ShardCollector, &Context<'_>) -> T,
    ) -> T {
        let Runtime { environment, transport, .. } = runtime;
        let (mesh, position, now) = (&environment.mesh, environment.get_cycle_position(), environment.now);
        // The cycle may have started before this boot.
        let window_end =
            Instant((now + position.window).0.saturating_sub(position.elapsed.as_micros() as u64));
        let policy = mesh.get_policy();
        let context = Context {
            mesh,
            now,
            node: environment.node,
            nodes: mesh.get_zone_nodes(self.shard),
            field_count: count_input_fields(mesh),
            window_start: position.is_in_window.then(|| environment.get_cycle_start()),
            cycle_start: environment.get_cycle_start(),
            signing_period: SigningPeriod::new(environment),
            earliest_arrival: compute_earliest_arrival(environment),
            has_replicas: mesh.get_policy().input_replicas > 0,
            is_degraded: self.is_degraded,
            is_first_cycle: self.is_first_cycle,
            polls_provisional: polls_provisional(mesh),
            times: BatchTimes {
                quiet_time: self.transit_time / 4,
                // The poll must ask the devices whose records are dropped.
                max_stream_pause: if policy.input_replicas > 0 && polls_provisional(mesh) {
                    policy.deadline / 4
                } else {
                    Duration::ZERO
                },
                window_end,
                round_end: window_end + policy.deadline / 2,
                flush_time: window_end + position.period.saturating_sub(position.window) / 2,
            },
            is_window_reading: &|record| has_window_reading(environment, record),
            receipt_interval: environment.timing.get_timeout(0) / 2,
            admission_time: environment.admission_times.extra_round,
            shown_round: self.shown_round,
            queueing_allowance: environment.get_queueing_allowance(),
            redelivery_interval: environment.timing.get_round_timeout() / 2,
            is_reachable: &|node| transport.is_reachable(environment, node),
        };
        operation(&mut self.collector, &context)
    }

    fn can_certify(&self, runtime: &Runtime) -> bool {
        let mesh = &runtime.environment.mesh;
        let reachable = runtime.transport.list_reachable(&runtime.environment, &self.site.members);
        Threshold::for_region_value(mesh, &self.site).is_met(mesh, &reachable)
    }

    /// Takes a record from `source`. A later member passes a device's own record on to the first, unless it leads a poll.
    pub fn handle_record(
        &mut self,
        runtime: &mut Runtime,
        (signed, source): (&Arc<Signed<Record>>, NodeId),
        needs_reply: bool,
    ) {
        let (environment, node) = (&runtime.environment, signed.content.node);
        if self.collector.find_record(node) != Some(&signed.content)
            && !verify_record(environment, self.shard, signed)
        {
            return;
        }
        let first = runtime.select_leader(&self.site.members).filter(|first| *first != environment.node);
        if let Some(first) = first.filter(|_| source == node && self.collector.get_open_poll().is_none()) {
            forward_record(runtime, &[first], signed.clone(), needs_reply);
        } else if !self.can_certify(runtime)
            || !self.run_collector(runtime, |collector, context| {
                collector.handle_record(context, signed, needs_reply)
            })
        {
            forward_record(runtime, &list_parents(runtime, self.shard), signed.clone(), needs_reply);
        }
    }

    pub fn handle_records(&mut self, runtime: &Runtime, leader: NodeId, chunk: &Arc<RecordChunk>) -> Verdict {
        match self.site.contains(leader) {
            true => self.chunks.insert_signed(&runtime.environment, (self.shard, leader), chunk),
            false => Verdict::Done,
        }
    }

    /// Returns the devices whose records the author of `request` holds, and which need no poll. If this member has started in
    /// the cycle, its earlier boot may have confirmed a further reading of any device that it has not heard since.
    fn list_current_records(&self, runtime: &Runtime, request: &ShardPoll) -> NodeSet {
        let is_complete = runtime.environment.precedes_cycle(self.start);
        request
            .held
            .iter()
            .filter(|node| is_complete || self.collector.find_record(*node).is_some())
            .collect()
    }

    /// Starts a storing member's poll. An open one of an earlier member stays, since a later one may be corrupt.
    pub fn handle_poll(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        request: &ShardPoll,
    ) -> Verdict {
        let parents =
            runtime.transport.list_reachable(&runtime.environment, &list_parents(runtime, self.shard));
        let find_rank = |member| parents.iter().position(|other| *other == member).unwrap_or(usize::MAX);
        if !list_parents(runtime, self.shard).contains(&header.author) {
            return Verdict::Deferred;
        }
        let is_refused = !self.can_certify(runtime)
            || self.collector.get_open_poll().is_some_and(|poll| {
                poll.author != runtime.environment.node && find_rank(poll.author) < find_rank(header.author)
            });
        let times = PollTimes::new(&runtime.environment, self.shard, request.cycle, self.transit_time);
        if !is_refused {
            let request = &ShardPoll { held: self.list_current_records(runtime, request), ..request.clone() };
            let lacking = self.run_collector(runtime, |collector, context| {
                collector.handle_poll(context, (header.statement, header.author), request, times)
            });
            lacking.into_iter().for_each(|id| {
                runtime.send_reply(header.author, &Item::Fetch(Vec::from([Dependency::Records(id)])))
            });
        }
        let status = if is_refused { ConfirmationStatus::Unable } else { ConfirmationStatus::Working };
        // The early batch confirms a poll that precedes it.
        if is_refused || header.is_repetition || times.early_time <= runtime.environment.now {
            runtime.send_confirmation(header.author, header.statement, status);
        }
        Verdict::Done
    }

    pub fn handle_reference(&mut self, mesh: &Mesh, bytes: &[u8]) {
        Reference::decode(mesh, self.shard, bytes)
            .into_iter()
            .for_each(|reference| self.collector.handle_reference(mesh, reference));
    }

    /// Votes for the batch of the records in `selection`.
    pub fn handle_sign_batch(
        &mut self,
        runtime: &mut Runtime,
        request: &RequestHeader,
        header: ShardHeader,
        selection: &ChunkSelection,
    ) -> Verdict {
        let mesh = &runtime.environment.mesh;
        let records = match self.chunks.select_records(mesh, self.shard, selection) {
            _ if !self.site.contains(request.author) || header.leader != request.author => {
                return Verdict::Done;
            }
            Ok(records) => records.into_iter().cloned().collect(),
            Err(lacking) => return Verdict::Lacking(lacking),
        };
        let batch = ShardBatch { header, records };
        if batch.get_digest(mesh) == request.statement {
            if request.author != runtime.environment.node {
                self.collector.follow_batch(mesh, &batch.records);
            }
            runtime.send_vote(request.author, request.statement);
        }
        Verdict::Done
    }

    /// Returns a chunk of the draft, or an unconfirmed batch without the reference that its recipient lacks.
    pub fn find_item(&self, mesh: &Mesh, dependency: Dependency) -> Option<Item> {
        let Dependency::Records(id) = dependency else { return None };
        let mut chunks = self.collector.get_uncertified_draft().into_iter().flat_map(|draft| &draft.chunks);
        let signed =
            chunks.find(|(other, _)| *other == id).map(|(_, chunk)| chunk.build_reply(mesh, None, None));
        let is_named = |held: &&Unconfirmed| held.packed.compute_id() == id;
        signed.or_else(|| {
            Some(self.collector.get_unconfirmed().iter().find(is_named)?.chunk.build_item(mesh, None, true))
        })
    }

    /// Reminds the devices that the open poll has not heard.
    fn poll_devices(&self, runtime: &mut Runtime) -> Option<()> {
        let poll = self.collector.get_open_poll()?;
        runtime.environment.poll_deadline(Timer::FullPollStart, poll.times.start).then_some(())?;
        // The collector repeats a poll that ends with the window, so the call only has to cover a later one.
        let (id, policy) = match poll.times.has_window() {
            true => (Digest::compute("reminder", &(poll.round, poll.cycle)), RetryPolicy::ONCE),
            false => (poll.id, RetryPolicy::DEFAULT),
        };
        let call = runtime.publish_request(
            Topic::Poll(self.shard),
            id,
            || RequestBody::Poll { round: poll.round },
            |item| OutboundRequest {
                policy,
                ..OutboundRequest::new(Audience::Each, poll.unheard.iter().copied().collect(), item)
            },
        );
        let heard = call.get_pending_recipients().iter().copied().filter(|node| !poll.unheard.contains(node));
        Vec::from_iter(heard).into_iter().for_each(|node| call.remove_recipient(node));
        Some(())
    }

    /// Has the draft certified. If the site cannot sign, the storing site gets the records with their signatures.
    fn certify_draft(&mut self, runtime: &mut Runtime, threshold: Threshold) {
        let Some(Draft { batch, selection, .. }) = self.collector.get_uncertified_draft() else { return };
        let (topic, mesh) = (Topic::SignBatch(self.shard), runtime.environment.mesh.clone());
        let build_body =
            || RequestBody::SignShardBatch { header: batch.header.clone(), selection: selection.clone() };
        if let Some(batch) = runtime.poll_certificate(topic, threshold, batch, build_body) {
            self.latest_signers = batch.to_certificate().signatures.list_signers();
            runtime.led_batches.insert_batch(&mesh, &batch);
            let chunk = AttestedChunk { digest: batch.get_digest(&mesh), batch, site: self.site.clone() };
            self.collector.handle_certificate(&mesh, chunk);
            runtime.environment.request_pass();
        } else if !self.can_certify(runtime)
            || runtime.rpc.get_call(topic).is_some_and(|call| call.is_stuck())
        {
            self.yield_records(runtime, false);
        }
    }

    /// Returns by when a batch must leave to meet its region's cutoff, in the first cycle. Only that cycle's
    /// cutoff leaves the time for a second repetition.
    fn find_last_attempt_time(&self, runtime: &Runtime) -> Option<Instant> {
        self.is_first_cycle.then_some(())?;
        let (timing, deadline) = (runtime.environment.timing, runtime.environment.mesh.get_policy().deadline);
        let cutoff = timing.compute_cutoffs(deadline, Duration::ZERO).first_records;
        Some(
            self.collector.get_poll()?.times.earliest_end
                + cutoff.saturating_sub(timing.get_crossing_time() / 2),
        )
    }

    /// Sends each certified batch until a storing member confirms it, or its cycle has ended. One that answers a poll is sent once
    /// to each member that comes to lead.
    fn deliver_batches(&mut self, runtime: &mut Runtime) {
        let mut finished = Vec::new();
        for held @ Unconfirmed { draft, chunk, .. } in self.collector.get_unconfirmed() {
            let parents = list_parents(runtime, self.shard);
            let policy = match held.polled_round {
                Some(_) => RetryPolicy::ONCE,
                None => {
                    let response_time = get_confirmation_delay(&runtime.environment);
                    let last_attempt_time = self.find_last_attempt_time(runtime).unwrap_or(Instant::NEVER);
                    RetryPolicy { response_time, last_attempt_time, ..RetryPolicy::DEFAULT }
                }
            };
            let topic = Topic::ShardBatch(chunk.digest, held.polled_round.is_none());
            let build_request = || OutboundRequest {
                policy,
                ..OutboundRequest::new(Audience::Any, parents, held.build_offer())
            };
            if find_expired_cycle(&runtime.environment, draft.close_time).is_some()
                || runtime.rpc.publish_topic(topic, chunk.digest, build_request).is_finished()
            {
                finished.push(chunk.digest);
                runtime.environment.request_pass();
            }
        }
        finished.into_iter().for_each(|digest| self.collector.handle_confirmation(digest));
    }

    /// Sends each batch once to a storing member that has polled the shard beside the first, until that poll's round has an outcome.
    fn copy_batches(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (unconfirmed, poll) = (self.collector.get_unconfirmed(), self.collector.get_poll()?);
        (!unconfirmed.is_empty()
            && self.shown_round.0 < Some(poll.round)
            && poll.author != runtime.environment.node)
            .then_some(())?;
        (runtime.select_leader(&list_parents(runtime, self.shard)) != Some(poll.author)).then_some(())?;
        let keys = unconfirmed.iter().map(|held| (held.chunk.digest, poll.author));
        let copied = core::mem::replace(&mut self.copied_batches, keys.collect());
        for held in unconfirmed.iter().filter(|held| !copied.contains(&(held.chunk.digest, poll.author))) {
            runtime.send_reply(poll.author, &held.build_offer());
        }
        Some(())
    }

    /// Sends the records that no batch will deliver to the storing site, with their signatures.
    fn yield_records(&mut self, runtime: &mut Runtime, has_site_changed: bool) {
        for (record, needs_reply) in self.collector.take_records(has_site_changed) {
            forward_record(runtime, &list_parents(runtime, self.shard), record, needs_reply);
        }
    }

    /// Starts the scheduled poll at the leader, so that it does not depend on the storing site's request. `latest` is the
    /// round and the header of this device's latest outcome, of which it has none in the first cycle and after a restart.
    fn start_scheduled_poll(
        &mut self,
        runtime: &mut Runtime,
        latest: Option<(Round, &RoundHeader)>,
    ) -> Option<()> {
        let (environment, header) = (&runtime.environment, latest.map(|(_, header)| header));
        let (policy, position) = (environment.mesh.get_policy(), environment.get_cycle_position());
        let times = PollTimes::new(environment, self.shard, Some(position.cycle), self.transit_time);
        let start = position.window.saturating_sub(compute_early_lead(environment) * 2);
        // The successor of a dead leader polls as long as its batch can still count.
        let cutoff = environment.timing.compute_cutoffs(policy.deadline, Duration::ZERO).shards;
        let grace = get_shard_grace(environment, self.transit_time).max(cutoff);
        (policy.input_replicas > 0
            && polls_provisional(&environment.mesh)
            && !self.collector.has_polled(position.cycle)
            && header.is_none_or(|header| header.binding_cycle != Some(position.cycle))
            && position.elapsed < position.window + grace
            && runtime.find_rank(&self.site.members) == Some(0))
        .then_some(())?;
        let now = environment.now;
        runtime
            .environment
            .poll_deadline(Timer::FullPollStart, now + start.saturating_sub(position.elapsed))
            .then_some(())?;
        let Membership { absent, excluded, suspended, .. } =
            &header.map(|header| header.membership.clone()).unwrap_or_default();
        let period = SigningPeriod::new(&runtime.environment);
        let request = ShardPoll {
            round: latest.map_or(Round(0), |(round, _)| round.get_next()).max(runtime.get_next_round()),
            shard: self.shard,
            cycle: Some(position.cycle),
            held: self.collector.list_passed(runtime.environment.get_cycle_start(), &period),
            optional: [absent, excluded, suspended].into_iter().flat_map(NodeSet::iter).collect(),
            reference: None,
        };
        let key = (Digest::compute("scheduled shard poll", &position.cycle), runtime.environment.node);
        self.run_collector(runtime, |collector, context| {
            collector.handle_poll(context, key, &request, times)
        });
        Some(())
    }

    /// Polls the unheard devices once in a cycle if this member leads in place of the first, to which they have sent their records.
    fn announce_takeover(&mut self, runtime: &mut Runtime) -> Option<()> {
        let poll = self.collector.get_open_poll().filter(|poll| {
            self.site.members.first() != Some(&runtime.environment.node)
                && poll.cycle > self.announced_cycle
                && runtime.environment.now + self.transit_time / 2 < poll.times.start
        })?;
        self.announced_cycle = poll.cycle;
        let request = runtime.sign_request(Digest::default(), RequestBody::Poll { round: poll.round });
        runtime.send_item(Audience::Each, &Vec::from_iter(poll.unheard.iter().copied()), &request);
        Some(())
    }

    /// Returns the threshold of the site. The signers of the latest batch come first, since the others may have failed to vote.
    /// A member that becomes a first signer gets the chunks that it has missed, before a batch waits for them.
    fn select_signers(&mut self, runtime: &mut Runtime) -> Threshold {
        let mut threshold = Threshold::for_region_value(&runtime.environment.mesh, &self.site);
        threshold.members.sort_by_key(|member| !self.latest_signers.contains(member));
        let signers = runtime.list_first_signers(&threshold, runtime.environment.node);
        let added = Vec::from_iter(signers.iter().copied().filter(|signer| !self.informed.contains(signer)));
        // A signer that returns fetches what it lacks. Congestion changes the signers, and each change would repeat the whole pool.
        self.informed
            .retain(|member| signers.contains(member) || self.collector.list_chunks().next().is_some());
        self.informed.extend(&added);
        for chunk in self.collector.list_chunks().filter(|_| !added.is_empty()) {
            runtime.send_item(
                Audience::Committee,
                &added,
                &chunk.build_reply(&runtime.environment.mesh, None, None),
            );
        }
        threshold
    }

    /// Does the work that is due. `latest` is the round and the header of this device's latest outcome.
    pub fn advance_member(&mut self, runtime: &mut Runtime, latest: Option<(Round, &RoundHeader)>) {
        if self.shown_round.0 != latest.map(|(round, _)| round) {
            self.shown_round = (latest.map(|(round, _)| round), runtime.environment.now);
            let environment = &runtime.environment;
            let max_age = environment.mesh.get_policy().period.max(environment.timing.get_round_timeout());
            self.chunks.expire_chunks(environment.now.saturating_sub(max_age));
            self.is_degraded =
                latest.is_some_and(|(_, header)| is_degraded(&runtime.environment.mesh, header));
            self.is_first_cycle =
                latest.is_none_or(|(_, header)| header.get_latest_binding_cycle().is_none());
            if let Some((round, header)) = latest {
                let cycle =
                    find_ended_cycle(&runtime.environment.mesh, Duration::from_secs(header.inputs_fixed_s));
                self.collector.handle_outcome(round, cycle, &header.membership.absent);
            }
        }
        self.start_scheduled_poll(runtime, latest);
        self.announce_takeover(runtime);
        let threshold = self.select_signers(runtime);
        for action in self.run_collector(runtime, ShardCollector::poll_actions) {
            match action {
                Action::SendChunk(chunk) => {
                    self.handle_records(runtime, runtime.environment.node, &chunk);
                    runtime.send_to_signers(&threshold, &Item::Records(None, chunk));
                }
                Action::SendReceipts(recipients, body) => {
                    let reply = runtime.sign_request(Default::default(), body);
                    runtime.send_item(Audience::Each, &recipients, &reply);
                }
                Action::RepeatPoll(round, nodes) => {
                    let poll = runtime.sign_request(Default::default(), RequestBody::Poll { round });
                    runtime.transport.send_spare_copy(&runtime.environment, &nodes, &poll);
                }
                Action::ArmTimer(timer, time) => _ = runtime.environment.poll_deadline(timer, time),
            }
        }
        self.poll_devices(runtime);
        self.certify_draft(runtime, threshold);
        self.copy_batches(runtime);
        self.deliver_batches(runtime);
    }
}
