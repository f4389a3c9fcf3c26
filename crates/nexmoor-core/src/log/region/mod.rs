//! A storing member's part as the leader of its region's next batch: connects the [`Collector`] to the transport.

mod collector;
mod context;
mod delivery;
mod full_poll;
mod intake;
mod polling;
mod triggers;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::collector::{Collector, Progress};
use self::context::{Action, Actions, Context, Device};
use self::delivery::DraftSender;
use self::intake::Delivery;
pub(super) use self::triggers::has_window_reading;
use super::batches::Batches;
use super::chunks::{AttestedChunk, verify_record};
use super::pool::VerifiedRecord;
use super::time_checks::{build_batch_clock, is_batch_signable};
use crate::aggregator::State;
use crate::crypto::Digest;
use crate::manifest::Sites;
use crate::rpc::Topic;
use crate::runtime::Runtime;
use crate::table::{BatchClock, Table};
use crate::time::Duration;
use crate::transport::{Arrival, Audience};
use crate::wire::{Batch, Dependency, Item, Notice, Record, RequestBody, RoundTrigger, Statement};
use crate::{Instant, NodeId, Round, ZoneId};

/// The [`Device`] of a running agent.
struct Layers<'a>(&'a Runtime, &'a Batches, &'a Sites);

impl Device for Layers<'_> {
    fn is_reachable(&self, node: NodeId) -> bool {
        self.0.transport.is_reachable(&self.0.environment, node)
    }

    fn can_lead(&self, member: NodeId) -> bool {
        self.0.can_lead(self.2, member)
    }

    fn list_rivals(&self) -> Vec<(Batch, Arc<Table>)> {
        self.1.list_rivals(self.0)
    }

    fn build_batch_clock(&self, time_s: u64) -> Option<BatchClock> {
        build_batch_clock(self.0, time_s)
    }

    fn find_next_state(&self, region: ZoneId) -> Option<&Arc<crate::feedback::RegionState>> {
        self.0.find_next_state(region)
    }
}

pub(crate) struct RegionLeader {
    region: ZoneId,
    collector: Collector,
    sender: DraftSender,
    /// [`Context::transit_time`], with the round and the cycle in which it was measured.
    transit_time: (Duration, Option<(Round, u64)>),
    /// Whether this member was the first that can lead in the previous pass.
    was_first: bool,
    /// When this member first led in this boot.
    takeover_time: Option<Instant>,
    /// When the shards that a closed full poll lacks were last asked again.
    repetition_time: Instant,
    /// How often that poll has asked any shard again.
    repetition_count: u32,
    /// The latest notice of this round, and the proposer that it was last sent to.
    notice: Option<(Notice, Option<NodeId>)>,
}

impl RegionLeader {
    pub fn new(region: ZoneId) -> Self {
        let (collector, transit_time) = Default::default();
        Self {
            region,
            collector,
            sender: DraftSender::new(region),
            transit_time,
            was_first: false,
            takeover_time: None,
            repetition_time: Instant(0),
            repetition_count: 0,
            notice: None,
        }
    }

    /// Runs one `step` of the collector, and carries out its actions.
    fn run_collector<T>(
        &mut self,
        runtime: &mut Runtime,
        batches: &Batches,
        step: impl FnOnce(&mut Collector, &Context<'_>, &mut Actions) -> T,
    ) -> T {
        let (configuration, mut actions) =
            (runtime.get_configuration(), Actions::new(runtime.environment.now));
        let context = Context {
            environment: &runtime.environment,
            region: self.region,
            latest: runtime.get_latest_proposal(),
            configuration: &configuration,
            base: runtime.find_decided_table(self.region).map(|table| &**table),
            transit_time: self.transit_time.0,
            device: &Layers(
                runtime,
                batches,
                configuration.get_sites(&runtime.environment.mesh, self.region),
            ),
        };
        let result = step(&mut self.collector, &context, &mut actions);
        actions.list.into_iter().for_each(|action| self.execute_action(runtime, action));
        result
    }

    fn execute_action(&mut self, runtime: &mut Runtime, action: Action) {
        match action {
            Action::Forward { leader, record, needs_reply, is_for_recipient } => {
                let item = match record {
                    VerifiedRecord::Signed(record) => Item::Record { record, needs_reply, is_for_recipient },
                    VerifiedRecord::Attested(chunk, _) => self.build_shard_item(runtime, &chunk, true),
                };
                runtime.send_item(Audience::Any, &[leader], &item);
            }
            Action::SendReceipts(recipients, body) => {
                let reply = runtime.sign_request(Digest::default(), body);
                runtime.send_item(Audience::Each, &recipients, &reply);
            }
            Action::SendChunk(chunk) => {
                let item = Item::Records(Some(self.collector.get_round()), chunk);
                runtime.send_reply(runtime.environment.node, &item);
                self.sender.send_operand(runtime, &item);
            }
            Action::SendNotice(trigger, time_ms) => {
                self.notice = Some((Notice { region: self.region, time_ms, trigger }, None));
                self.send_notice(runtime);
                self.notice.take_if(|_| trigger == RoundTrigger::None);
            }
            Action::StartDraft(table) => self
                .collector
                .get_draft()
                .into_iter()
                .for_each(|draft| self.sender.start_draft(runtime, draft, &table)),
            Action::SendPreview(table) => _ = self.sender.send_preview(runtime, &table),
            Action::ArmTimer(timer, time) => _ = runtime.environment.poll_deadline(timer, time),
        }
    }

    /// Sends the latest notice to the first reachable proposer, unless that has it. An outage may have hidden that proposer.
    fn send_notice(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (notice, recipient) = self.notice.as_mut()?;
        let proposer = runtime.select_leader(&runtime.get_configuration().list_proposers());
        if core::mem::replace(recipient, proposer) != proposer {
            let request = runtime.sign_request(Digest::default(), RequestBody::Notice(*notice));
            runtime.send_item(Audience::Any, proposer.as_slice(), &request);
        }
        Some(())
    }

    /// Measures the way of the farthest record, once in each round and cycle.
    fn measure_transit_time(&mut self, Runtime { environment, transport, .. }: &mut Runtime) {
        let key = Some((self.collector.get_round(), environment.get_cycle_position().cycle));
        if self.transit_time.1 != key {
            self.transit_time = (
                transport.estimate_transit_time(environment, environment.mesh.get_zone_nodes(self.region)),
                key,
            );
        }
    }

    /// Follows the latest decision and the cycle.
    pub fn follow_log(&mut self, runtime: &mut Runtime, batches: &Batches) {
        let round = runtime.get_next_round();
        let batch_count = (self.collector.get_round() != round).then(|| {
            self.sender.start_round();
            self.notice = None;
            runtime.get_member_state().tables.count_tables(self.region, round, runtime.environment.node)
        });
        self.run_collector(runtime, batches, |collector, context, _| {
            collector.intake.follow_cycle(context);
            batch_count.into_iter().for_each(|count| collector.start_round(context, count));
            collector.follow_log(context);
        });
    }

    /// Returns the verified record of `node` in the pool.
    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        self.collector.intake.pool.find_record(node)
    }

    /// Takes the signed record in `arrival`. Returns whether its device has missed its outcome.
    pub fn handle_record(&mut self, runtime: &mut Runtime, batches: &Batches, arrival: &Arrival) -> bool {
        let &Item::Record { record: ref signed, needs_reply, is_for_recipient } = &arrival.item else {
            return false;
        };
        let (record, is_relayed) = (&signed.content, arrival.source != signed.content.node);
        if self.find_record(record.node) != Some(record)
            && !verify_record(&runtime.environment, self.region, signed)
        {
            return false;
        }
        let rank = self.find_rank(runtime);
        let (lacks_outcome, has_answered) =
            self.run_collector(runtime, batches, |collector, context, actions| {
                let is_for_recipient =
                    is_for_recipient && (is_relayed || collector.intake.may_stand_in(context, record, rank));
                let delivery = Delivery { is_relayed, needs_reply, is_for_recipient };
                let lacks_outcome = collector.handle_record(
                    context,
                    &VerifiedRecord::Signed(signed.clone()),
                    delivery,
                    actions,
                );
                (lacks_outcome, collector.has_answered(context, record.node))
            });
        self.end_polls(runtime, has_answered.then_some(record.node));
        lacks_outcome
    }

    /// Takes a batch that `source` offers, and passes it on to the signers at once.
    pub fn handle_shard_batch(
        &mut self,
        runtime: &mut Runtime,
        batches: &Batches,
        chunk: &Arc<AttestedChunk>,
        source: NodeId,
    ) {
        let is_held = self.collector.intake.pool.has_chunk(chunk.get_id());
        let members =
            runtime.get_configuration().get_sites(&runtime.environment.mesh, self.region).list_members();
        // An earlier member passes a batch on only if it cannot lead, which this one may not know.
        let is_for_recipient = source != chunk.batch.header.leader
            && members
                .iter()
                .take_while(|member| **member != runtime.environment.node)
                .any(|member| *member == source);
        let delivery = Delivery {
            is_relayed: source != chunk.batch.header.leader,
            needs_reply: false,
            is_for_recipient,
        };
        // A member that passes the batch on to another leader needs no signers.
        let mut is_kept = true;
        let answered = self.run_collector(runtime, batches, |collector, context, actions| {
            collector.handle_shard_batch(context, chunk, delivery, actions);
            is_kept = context.find_other_leader().is_none()
                || (context.can_lead() && (is_for_recipient || collector.get_full_poll().is_some()));
            Vec::from_iter(
                chunk
                    .batch
                    .records
                    .iter()
                    .map(|record| record.node)
                    .filter(|node| collector.has_answered(context, *node)),
            )
        });
        self.end_polls(runtime, answered);
        if is_kept && !is_held {
            let item = self.build_shard_item(runtime, chunk, false);
            self.sender.send_shard_batch(runtime, chunk, &item);
        }
    }

    fn build_shard_item(&self, runtime: &Runtime, chunk: &AttestedChunk, is_offer: bool) -> Item {
        chunk.build_item(
            &runtime.environment.mesh,
            runtime.find_decided_table(self.region).map(|table| &**table),
            is_offer,
        )
    }

    /// Takes the shard batches that this member has received as a signer of the previous leader.
    fn adopt_shard_batches(&mut self, runtime: &mut Runtime, batches: &Batches) {
        let chunks = Vec::from_iter(batches.list_shard_batches(runtime).cloned());
        self.run_collector(runtime, batches, |collector, context, actions| {
            let delivery = Delivery { is_relayed: false, needs_reply: false, is_for_recipient: false };
            chunks.iter().for_each(|chunk| collector.handle_shard_batch(context, chunk, delivery, actions))
        });
    }

    /// Starts a full poll that covers the window of `cycle`, and returns whether there is one.
    pub fn handle_collect(&mut self, runtime: &mut Runtime, batches: &Batches, cycle: Option<u64>) -> bool {
        self.measure_transit_time(runtime);
        let is_new = self.collector.get_full_poll().is_none();
        let has_poll = self.run_collector(runtime, batches, |collector, context, _| {
            collector.handle_collect(context, cycle)
        });
        if is_new && self.collector.get_full_poll().is_some_and(|poll| poll.count_shards() > 0) {
            self.adopt_shard_batches(runtime, batches);
        }
        has_poll
    }

    /// Lets the announced batch close, since a proposer waits for it.
    pub fn handle_batch_request(&mut self) {
        self.collector.handle_batch_request();
    }

    /// Returns whether a full poll waits for the shards' batches, so that it asks again for any that it lacks.
    pub fn is_polling_shards(&self) -> bool {
        self.collector.get_delegating_poll().is_some()
    }

    /// Asks for a round that runs every stage again.
    pub fn request_rerun(&mut self, now: Instant) {
        self.collector.request_rerun(now);
    }

    /// Returns a chunk of the draft, or the draft itself once it is certified.
    pub fn find_item(&self, runtime: &Runtime, dependency: Dependency) -> Option<Item> {
        let (mesh, draft) = (&runtime.environment.mesh, self.collector.get_draft()?);
        match dependency {
            Dependency::Records(id) => {
                let (_, chunk) = draft.chunks.iter().find(|(other, _)| *other == id)?;
                let table = runtime.find_decided_table(self.region).map(|table| &**table);
                Some(chunk.build_reply(mesh, Some(draft.batch.round), table))
            }
            Dependency::Batch(digest) if draft.batch.get_digest(mesh) == digest => {
                self.sender.certified.clone()
            }
            _ => None,
        }
    }

    /// Returns this member's position among the reachable members of the region's sites.
    fn find_rank(&self, runtime: &Runtime) -> Option<u32> {
        runtime.find_rank(
            &runtime.get_configuration().get_sites(&runtime.environment.mesh, self.region).list_members(),
        )
    }

    /// Drops a draft whose time is outdated, that unites an expired batch, or that its signers have refused.
    fn check_draft(&mut self, runtime: &Runtime, batches: &Batches) {
        let State::Certifying(draft) = self.collector.get_state() else { return };
        let is_expired = |table: &Digest| batches.find_batch(&runtime.environment.mesh, *table).is_none();
        if draft.merged.iter().any(is_expired) || !is_batch_signable(runtime, draft.batch.header.closed_ms) {
            self.collector.handle_failed_draft(false);
        } else if !draft.is_repeated && runtime.is_call_refused(Topic::SignBatch(self.region)) {
            self.collector.handle_failed_draft(true);
        }
    }

    /// Does the work that is due. The flags say that the next round has a proposal, and that the phases of the latest one run.
    pub fn advance_batch(
        &mut self,
        runtime: &mut Runtime,
        batches: &Batches,
        [is_proposed, is_computing]: [bool; 2],
    ) {
        self.check_draft(runtime, batches);
        let (is_member, is_first, can_lead) =
            self.run_collector(runtime, batches, |collector, context, actions| {
                collector.follow_leader(context, actions);
                collector.intake.send_receipts(context, actions);
                collector.follow_rivals(context, actions);
                (
                    context.get_sites().contains(context.environment.node),
                    context.find_other_leader().is_none(),
                    context.can_lead(),
                )
            });
        if !is_member {
            return;
        }
        if !core::mem::replace(&mut self.was_first, is_first) && is_first {
            self.adopt_shard_batches(runtime, batches);
        }
        if is_first {
            self.announce_takeover(runtime);
        }
        if is_first && runtime.find_next_state(self.region).is_some() {
            // A round or a switch that waits for the state is urgent. Otherwise that batch leaves the radio to the outcomes.
            let margin = runtime.environment.timing.get_round_time();
            if runtime.is_binding_held
                || runtime.get_latest_proposal().get_header().is_some_and(|header| header.state.is_pending())
            {
                self.collector.request_state_batch(runtime.environment.now, RoundTrigger::Urgent);
            } else if !runtime.transport.poll_binding_margin(&mut runtime.environment, margin) {
                self.collector.request_state_batch(runtime.environment.now, RoundTrigger::Background);
            }
        }
        if can_lead {
            self.start_scheduled_poll(runtime, batches);
        }
        if self.collector.has_pending_records() {
            self.measure_transit_time(runtime);
        }
        self.poll_shards(runtime, batches);
        if is_first && !is_proposed {
            self.repeat_shard_polls(runtime, batches);
        }
        let is_poll_repeated = self.poll_devices(runtime, batches);
        self.sender.inform_signers(runtime, &self.collector.intake.pool);
        let progress = Progress {
            is_proposed,
            is_computing,
            is_poll_repeated,
            is_delivering: self.sender.is_delivering(runtime),
        };
        self.run_collector(runtime, batches, |collector, context, actions| {
            collector.advance_batch(context, progress, actions)
        });
        self.sender.advance_draft(runtime, &mut self.collector);
        if !is_proposed {
            self.send_notice(runtime);
        }
    }
}
