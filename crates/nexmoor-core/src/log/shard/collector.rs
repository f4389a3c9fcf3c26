//! The state machine of a collecting site's leader: pools its shard's records, answers the storing site's poll, and
//! passes the records on in batches. No safety property rests on this module.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::aggregator::{self, Aggregator, Cause, Event, Gather, State};
use crate::crypto::Digest;
use crate::log::chunks::{Chunk, compute_record_capacity};
use crate::log::poll_times::PollTimes;
use crate::log::pool::{RecordPool, VerifiedRecord};
use crate::log::receipts::Receipts;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{
    ChunkId, ChunkSelection, InputAge, Record, RecordChunk, RecordVersion, RequestBody, RoundTrigger,
    ShardBatch, ShardHeader, ShardPoll, Signed,
};
use crate::{Instant, NodeId, Round, ZoneId};

/// What the collector reads of its device.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub node: NodeId,
    /// The devices of the shard.
    pub nodes: &'a [NodeId],
    pub field_count: usize,
    /// When the current input window began, if it has not ended.
    pub window_start: Option<Instant>,
    /// Without replicas, only a record that names the poll's round answers it.
    pub has_replicas: bool,
    /// Whether a provisional record leaves the poll open.
    pub polls_provisional: bool,
    /// The pause in the arrivals after which a batch closes, and the least time between two receipts.
    pub quiet_time: Duration,
    pub receipt_interval: Duration,
    pub is_reachable: &'a dyn Fn(NodeId) -> bool,
}

/// What the collector asks of its device, once.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    SendChunk(Arc<RecordChunk>),
    SendReceipts(Vec<NodeId>, RequestBody),
    ArmTimer(Timer, Instant),
}

/// A closed batch.
pub(super) struct Draft {
    pub batch: ShardBatch,
    pub chunks: Vec<(ChunkId, Chunk)>,
    pub selection: ChunkSelection,
    pub close_time: Instant,
}

/// The latest poll of a storing site.
pub(super) struct Poll {
    pub id: Digest,
    pub author: NodeId,
    pub round: Round,
    pub start: Instant,
    /// The devices that have not answered it, whether it waits for them or not.
    pub unheard: BTreeSet<NodeId>,
}

/// The records that the latest batch lacks.
#[derive(Clone, Copy)]
struct Pending {
    /// When the first and the latest have arrived.
    times: [Instant; 2],
    /// Whether one cannot wait for the scheduled round.
    is_urgent: bool,
}

pub(super) struct ShardCollector {
    shard: ZoneId,
    /// The records that no storing site has confirmed.
    pool: RecordPool,
    aggregator: Aggregator<NodeId, Draft>,
    poll: Option<Poll>,
    pending: Option<Pending>,
    /// The version of each device's latest confirmed record, and the number of boots that it lists.
    delivered: BTreeMap<NodeId, (RecordVersion, usize)>,
    receipts: Receipts,
}

fn answers_poll(context: &Context<'_>, record: &Record, round: Round) -> bool {
    (context.has_replicas || record.polled_round == Some(round))
        && !(record.is_provisional && context.polls_provisional)
}

impl ShardCollector {
    pub fn new(shard: ZoneId) -> Self {
        let (pool, aggregator, delivered, receipts) = Default::default();
        Self { shard, pool, aggregator, poll: None, pending: None, delivered, receipts }
    }

    pub fn get_state(&self) -> &State<Draft> {
        self.aggregator.get_state()
    }

    pub fn get_draft(&self) -> Option<&Draft> {
        self.aggregator.get_draft()
    }

    /// Returns the poll that no batch has ended.
    pub fn get_open_poll(&self) -> Option<&Poll> {
        self.poll.as_ref().filter(|_| self.aggregator.get_gather().is_some())
    }

    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        self.pool.find_record(node)
    }

    /// Takes a verified record. Returns false if the storing site has to get it with its signature: a batch cannot hold
    /// it, a wait would misdate it, or its device repeats a delivered one and may have missed its outcome.
    pub fn handle_record(
        &mut self,
        context: &Context<'_>,
        signed: &Arc<Signed<Record>>,
        needs_reply: bool,
    ) -> bool {
        let (record, version) = (&signed.content, signed.content.record_version);
        if let Some(poll) = self.poll.as_mut().filter(|poll| answers_poll(context, record, poll.round)) {
            poll.unheard.remove(&record.node);
            self.aggregator.handle_event(Event::Heard(record.node));
        }
        let delivered = self.delivered.get(&record.node).filter(|(other, _)| other.boot == version.boot);
        if delivered.is_some_and(|(other, _)| other.sequence >= version.sequence)
            || matches!(record.input_age, Some(InputAge::Measured { is_time_checked: false, .. }))
            || !ShardBatch::can_hold_record(record, context.field_count)
            // Of two boots that list neither each other, either may be the current one.
            || self.find_record(record.node).is_some_and(|held| {
                held.record_version.boot != version.boot && !record.ancestry.has_boot(held.record_version.boot)
            })
        {
            return false;
        }
        // An unconfirmed boot waits for a round or for a hint.
        let boot_count = record.ancestry.boots.len();
        let is_urgent = record.trigger > RoundTrigger::Input
            || (!record.is_input_current || boot_count > 0)
                && delivered.is_none_or(|(_, count)| *count != boot_count);
        if self.pool.insert_record(&VerifiedRecord::Signed(signed.clone()), false) {
            let pending = self.pending.get_or_insert(Pending { times: [context.now; 2], is_urgent });
            // Beside an urgent record, the others do not postpone the batch.
            match (pending.is_urgent, is_urgent) {
                (true, false) => {}
                (false, true) => *pending = Pending { times: [context.now; 2], is_urgent },
                _ => pending.times[1] = context.now,
            }
        }
        if needs_reply {
            self.receipts.add_receipt(record);
        }
        true
    }

    /// Starts the poll with `id`, unless that is a repetition.
    pub fn handle_poll(
        &mut self,
        context: &Context<'_>,
        (id, author): (Digest, NodeId),
        request: &ShardPoll,
        times: PollTimes,
    ) {
        if self.poll.as_ref().is_some_and(|poll| poll.id == id) {
            return;
        }
        let is_unheard = |node: &NodeId| {
            !request.held.contains(*node)
                && !self.find_record(*node).is_some_and(|record| answers_poll(context, record, request.round))
        };
        let unheard = BTreeSet::from_iter(context.nodes.iter().copied().filter(is_unheard));
        let awaited = unheard.iter().copied().filter(|node| !request.optional.contains(*node)).collect();
        let PollTimes { start, earliest_end, deadline } = times;
        self.aggregator.handle_event(Event::Opened(Gather { awaited, earliest_end, deadline }));
        self.poll = Some(Poll { id, author, round: request.round, start, unheard });
    }

    pub fn handle_certificate(&mut self) {
        self.aggregator.handle_event(Event::Certified);
    }

    /// Forgets the records of the draft, which a storing site has confirmed.
    pub fn handle_confirmation(&mut self) {
        for record in self.aggregator.get_draft().iter().flat_map(|draft| &draft.batch.records) {
            self.delivered.insert(record.node, (record.record_version, record.ancestry.boots.len()));
        }
        self.pool.take_records(|pooled| {
            self.delivered
                .get(&pooled.record.node)
                .is_some_and(|(version, _)| *version == pooled.record.record_version)
        });
        self.aggregator.handle_event(Event::Delivered);
    }

    /// Gives up the draft, and returns all records, each with whether its device waits for a receipt.
    pub fn take_records(&mut self) -> Vec<(Arc<Signed<Record>>, bool)> {
        self.aggregator.handle_event(Event::Abandoned);
        self.pending = None;
        let to_signed = |record| match record {
            VerifiedRecord::Signed(signed) => {
                Some((self.receipts.remove_receipt(signed.content.node), signed))
            }
            VerifiedRecord::Attested(..) => None,
        };
        self.pool
            .take_records(|_| true)
            .into_iter()
            .filter_map(to_signed)
            .map(|(needs_reply, signed)| (signed, needs_reply))
            .collect()
    }

    /// Returns when the pending records need a batch of their own. Readings of the window wait for the poll.
    fn find_trigger_time(&self, context: &Context<'_>) -> Option<Instant> {
        let Pending { times: [first, latest], is_urgent } = self.pending?;
        let time = (latest + context.quiet_time).min(first + context.quiet_time * 4);
        let is_due = match self.aggregator.get_gather() {
            Some(gather) => is_urgent && time + context.quiet_time * 2 < gather.earliest_end,
            None => is_urgent || context.window_start.is_none_or(|start| first < start),
        };
        (is_due && !matches!(self.get_state(), State::Delivering(_))).then_some(time)
    }

    fn send_chunks(&mut self, context: &Context<'_>, is_closing: bool, actions: &mut Vec<Action>) {
        loop {
            self.pool.expire_chunks(Round(0), compute_record_capacity(context.nodes.len()) * 3 / 4);
            let Some(chunk) = self.pool.take_chunk(is_closing) else { return };
            actions.push(Action::SendChunk(chunk));
        }
    }

    fn close_batch(&mut self, context: &Context<'_>, ends_gather: bool) {
        let poll = self.poll.as_ref().filter(|_| ends_gather).map(|poll| poll.id.to_prefix());
        let header = ShardHeader { shard: self.shard, leader: context.node, poll };
        let batch = ShardBatch { header, records: self.pool.list_records().cloned().collect() };
        let (chunks, selection) = self.pool.select_chunks();
        let draft = Draft { batch, chunks, selection, close_time: context.now };
        self.aggregator.handle_event(Event::Closed { draft, ends_gather });
        self.pending = None;
    }

    /// Does the work that is due.
    pub fn poll_actions(&mut self, context: &Context<'_>) -> Vec<Action> {
        let mut actions = Vec::new();
        match self.receipts.find_due_time() {
            Some(time) if time <= context.now => {
                let (recipients, body) = self.receipts.take_reply(context.now, context.receipt_interval);
                actions.push(Action::SendReceipts(recipients, body));
            }
            time => actions.extend(time.map(|time| Action::ArmTimer(Timer::RecordReceipt, time))),
        }
        let is_expected = |node: &NodeId| (context.is_reachable)(*node);
        match self.aggregator.get_action(context.now, self.find_trigger_time(context), is_expected) {
            aggregator::Action::Close(cause) => {
                self.send_chunks(context, true, &mut actions);
                self.close_batch(context, cause != Cause::Trigger);
            }
            aggregator::Action::Wait(cause, time) => actions.push(Action::ArmTimer(cause.get_timer(), time)),
            aggregator::Action::Idle => {}
        }
        // Further chunks could displace those of the draft at its signers.
        if !matches!(self.get_state(), State::Certifying(_)) {
            self.send_chunks(context, false, &mut actions);
        }
        actions
    }
}
