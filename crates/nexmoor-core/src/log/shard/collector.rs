//! The state machine of a collecting site's leader: pools its shard's records, answers the storing site's poll, and
//! passes the records on in batches. No safety property rests on this module.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::budget::TokenBucket;
use super::pending::{BatchTimes, PendingRecords, Urgency};
use crate::aggregator::{self, Aggregator, Cause, Event, Gather, State};
use crate::crypto::Digest;
use crate::log::chunks::{AttestedChunk, CHUNK_SIZE, Chunk};
use crate::log::poll_times::PollTimes;
use crate::log::pool::{RecordPool, VerifiedRecord};
use crate::log::receipts::Receipts;
use crate::log::references::{Prediction, Reference};
use crate::log::time_checks::SigningPeriod;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{
    ChunkId, ChunkSelection, Item, NodeSet, PackedShardBatch, Record, RecordChunk, RequestBody, RoundTrigger,
    ShardBatch, ShardHeader, ShardPoll, Signed,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// A silent leader holds back this many records from its signers. More would delay the batch.
const MAX_HELD_COUNT: usize = 2 * CHUNK_SIZE;
/// For each this many receipts in a reply, the next one waits a further interval.
const RECEIPT_BURST_COUNT: usize = 6;
/// While this many batches wait for their confirmation, another closes only for the last records of a poll.
const MAX_UNCONFIRMED_COUNT: usize = 2;
/// The batches that follow a poll without a pause. Further ones are half a [`Context::redelivery_interval`] apart.
const BATCH_BURST_COUNT: u32 = 4;
/// The repeated records that go to the storing site at once. Further ones are a [`Context::redelivery_interval`] apart.
const FORWARD_BURST_COUNT: u32 = 16;

/// What the collector reads of its device.
pub(super) struct Context<'a> {
    pub mesh: &'a Mesh,
    pub now: Instant,
    pub node: NodeId,
    /// The devices of the shard.
    pub nodes: &'a [NodeId],
    pub field_count: usize,
    /// When the current input window began, if it has not ended.
    pub window_start: Option<Instant>,
    pub cycle_start: Instant,
    pub signing_period: SigningPeriod,
    /// See [`compute_earliest_arrival`](crate::log::poll_times::compute_earliest_arrival).
    pub earliest_arrival: Instant,
    /// Without replicas, only a record that names the poll's round answers it.
    pub has_replicas: bool,
    /// See [`is_degraded`](crate::log::is_degraded).
    pub is_degraded: bool,
    /// Whether this device knows of no bound cycle.
    pub is_first_cycle: bool,
    /// Whether a provisional record leaves the poll open.
    pub polls_provisional: bool,
    pub times: BatchTimes,
    /// The least time between two receipts.
    pub receipt_interval: Duration,
    /// When this device's airtime budget has room for an extra round.
    pub admission_time: Instant,
    /// The round of this device's latest outcome, and when that arrived.
    pub shown_round: (Option<Round>, Instant),
    /// How much longer than planned that outcome may take to the devices, and their records to this one.
    pub queueing_allowance: Duration,
    /// The least time between two batches with a record that its device keeps repeating.
    pub redelivery_interval: Duration,
    /// Returns whether a record's input was submitted in the window of this cycle.
    pub is_window_reading: &'a dyn Fn(&Record) -> bool,
    pub is_reachable: &'a dyn Fn(NodeId) -> bool,
}

/// What the collector asks of its device, once.
#[derive(Debug, PartialEq)]
pub(super) enum Action {
    SendChunk(Arc<RecordChunk>),
    SendReceipts(Vec<NodeId>, RequestBody),
    /// Repeats the poll for this round to these devices.
    RepeatPoll(Round, Vec<NodeId>),
    ArmTimer(Timer, Instant),
}

/// A closed batch.
pub(super) struct Draft {
    pub batch: ShardBatch,
    pub chunks: Vec<(ChunkId, Chunk)>,
    pub selection: ChunkSelection,
    pub close_time: Instant,
    /// What it is packed against. Outside a poll, the storing sites' table is unknown.
    reference: Arc<Reference>,
    /// The round of the storing member's poll that it answers, if that member would notice its loss.
    polled_round: Option<Round>,
}

/// A certified batch that no storing member has confirmed.
pub(super) struct Unconfirmed {
    pub draft: Arc<Draft>,
    pub chunk: AttestedChunk,
    pub packed: Arc<PackedShardBatch>,
    /// Until a repeated poll or an outcome shows its loss: the round whose poll it answers. It is not repeated meanwhile.
    pub polled_round: Option<Round>,
}

impl Unconfirmed {
    pub fn build_offer(&self) -> Item {
        Item::ShardBatch {
            batch: self.packed.clone(),
            is_offer: true,
            needs_reply: self.polled_round.is_none(),
        }
    }
}

/// The latest poll of a storing site.
pub(super) struct Poll {
    pub id: Digest,
    pub author: NodeId,
    pub round: Round,
    pub cycle: Option<u64>,
    pub times: PollTimes,
    /// [`Context::earliest_arrival`] at its start.
    earliest_arrival: Instant,
    /// When the awaited devices are polled again.
    repetition_time: Instant,
    /// The devices that have not answered it, whether it waits for them or not.
    pub unheard: BTreeSet<NodeId>,
    /// What its batches are packed against, and the id of the right reference while that is being fetched.
    reference: Arc<Reference>,
    lacking_reference: Option<ChunkId>,
}

/// A record that a certified batch holds.
struct Passed {
    signed: Arc<Signed<Record>>,
    /// When that batch has closed, and the round and the cycle of the latest poll then.
    close_time: Instant,
    poll: Option<(Round, Option<u64>)>,
    /// When the first batch with it has closed.
    first_time: Instant,
    /// Whether its device has repeated it since.
    is_repeated: bool,
    /// When the latest batch has closed that holds a final record of this device with another input.
    superseded_time: Option<Instant>,
}

impl Passed {
    /// Returns the `superseded_time` of `record`, which is this one or a later one of its device.
    fn find_superseded_time(&self, record: &Record) -> Option<Instant> {
        let held = &self.signed.content;
        (!held.is_provisional && held.input != record.input)
            .then_some(self.close_time)
            .or(self.superseded_time)
    }
}

pub(super) struct ShardCollector {
    shard: ZoneId,
    /// The records that are in no certified batch.
    pool: RecordPool,
    /// When the first of them that the signers lack has arrived.
    unsent_since: Option<Instant>,
    aggregator: Aggregator<NodeId, Arc<Draft>>,
    /// Oldest first.
    unconfirmed: Vec<Unconfirmed>,
    poll: Option<Poll>,
    pending: PendingRecords,
    /// The devices whose latest record was dropped with a stream, and when. A storing member can hold only an earlier one.
    dropped: BTreeMap<NodeId, Instant>,
    /// When each device's latest record has arrived.
    arrivals: BTreeMap<NodeId, Instant>,
    passed: BTreeMap<NodeId, Passed>,
    predicted: Prediction,
    receipts: Receipts,
    /// For the batches that close while no poll is open.
    batch_budget: TokenBucket<BATCH_BURST_COUNT>,
    /// For the signed records of devices that may have missed their outcome. Each of those passes the reply to its neighbors.
    forward_budget: TokenBucket<FORWARD_BURST_COUNT>,
}

fn answers_poll(context: &Context<'_>, record: &Record, round: Round) -> bool {
    (context.has_replicas || record.polled_round == Some(round))
        && !(context.polls_provisional
            && (record.is_provisional || context.signing_period.excludes_record(record)))
}

impl ShardCollector {
    pub fn new(shard: ZoneId) -> Self {
        let (pool, aggregator, unconfirmed, passed, predicted, receipts) = Default::default();
        Self {
            shard,
            pool,
            unsent_since: None,
            aggregator,
            unconfirmed,
            poll: None,
            pending: PendingRecords::default(),
            dropped: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            passed,
            predicted,
            receipts,
            batch_budget: TokenBucket::default(),
            forward_budget: TokenBucket::default(),
        }
    }

    /// Returns the draft that waits for its signers.
    pub fn get_uncertified_draft(&self) -> Option<&Draft> {
        if let State::Certifying(draft) = self.aggregator.get_state() { Some(draft) } else { None }
    }

    pub fn get_unconfirmed(&self) -> &[Unconfirmed] {
        &self.unconfirmed
    }

    pub fn get_poll(&self) -> Option<&Poll> {
        self.poll.as_ref()
    }

    /// Returns the poll that no batch has ended.
    pub fn get_open_poll(&self) -> Option<&Poll> {
        self.poll.as_ref().filter(|_| self.aggregator.get_gather().is_some())
    }

    /// Returns the latest verified record of `node`.
    pub fn find_record(&self, node: NodeId) -> Option<&Record> {
        self.pool.find_record(node).or_else(|| Some(&self.passed.get(&node)?.signed.content))
    }

    /// Returns the chunks that a signer of the next batch needs.
    pub fn list_chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.pool.list_chunks()
    }

    /// Returns whether a poll for the window of `cycle` has started.
    pub fn has_polled(&self, cycle: u64) -> bool {
        self.poll.as_ref().is_some_and(|poll| poll.cycle == Some(cycle))
    }

    /// Returns the devices whose final records a batch has passed on since the cycle of `period` began at `time`.
    pub fn list_passed(&self, time: Instant, period: &SigningPeriod) -> NodeSet {
        let passed = self
            .passed
            .values()
            .filter(|passed| passed.close_time >= time)
            .map(|passed| &passed.signed.content);
        passed
            .filter(|record| !record.is_provisional && !period.excludes_record(record))
            .map(|record| record.node)
            .collect()
    }

    /// Returns whether the latest record of `node` has arrived before `earliest_arrival`, as one of a held stream may have.
    fn is_delayed(&self, node: NodeId, earliest_arrival: Instant) -> bool {
        self.arrivals.get(&node).is_some_and(|time| *time < earliest_arrival)
    }

    fn insert_record(&mut self, context: &Context<'_>, signed: &Arc<Signed<Record>>, urgency: Urgency) {
        if self.pool.insert_record(&VerifiedRecord::Signed(signed.clone()), false) {
            self.unsent_since.get_or_insert(context.now);
            self.dropped.remove(&signed.content.node);
            self.pending.add_record(context.now, signed.content.node, urgency, &context.times);
        }
    }

    /// Takes a verified record. Returns false if the storing site has to get it with its signature: a batch cannot hold
    /// it, or its device keeps repeating it after a round and may have missed its outcome.
    pub fn handle_record(
        &mut self,
        context: &Context<'_>,
        signed: &Arc<Signed<Record>>,
        needs_reply: bool,
    ) -> bool {
        let (record, version) = (&signed.content, signed.content.record_version);
        self.arrivals.insert(record.node, context.now);
        let (held, is_reading) = (self.find_record(record.node), (context.is_window_reading)(record));
        let is_new_reading = is_reading && held.is_none_or(|held| held.input != record.input);
        // The storing site waits for the successor of a provisional record, even if the poll had heard an earlier final one.
        let is_awaited =
            is_new_reading || (!record.is_provisional && held.is_some_and(|held| held.is_provisional));
        let is_further = is_new_reading && held.is_some_and(context.is_window_reading);
        // A burst of readings may follow a device's answer. The batch waits for the record that ends it, as the storing site does.
        let starts_burst = record.is_provisional
            && context.polls_provisional
            && held.is_none_or(|held| {
                held.record_version.boot != version.boot || held.record_version.sequence < version.sequence
            });
        if let Some(poll) = self.poll.as_mut().filter(|poll| starts_burst && poll.times.has_window())
            && self.aggregator.get_gather().is_some()
            && poll.unheard.insert(record.node)
        {
            self.aggregator.handle_event(Event::Awaited(record.node));
        }
        if let Some(poll) = self.poll.as_mut().filter(|poll| answers_poll(context, record, poll.round)) {
            // While records arrive, the others may be in a queue.
            let grace = poll.times.deadline - poll.times.earliest_end;
            if poll.unheard.remove(&record.node) {
                poll.repetition_time = poll.repetition_time.max(context.now + poll.times.get_quiet_time());
                self.aggregator.handle_event(Event::Extended(
                    (context.now + grace / 2).min(poll.times.deadline + grace * 2),
                ));
            }
            // A device that answers without a reading of the window, or with a further one, may take another at its last moment.
            if context.now < poll.times.earliest_end && (is_further || !is_reading) {
                self.aggregator.handle_event(Event::Postponed(poll.times.get_margin_end()));
            }
            self.aggregator.handle_event(Event::Heard(record.node));
        }
        // The storing leader's hint for an empty disk would take a batch and a further trip.
        let predicted = || self.predicted.latest.records.iter().find(|other| other.node == record.node);
        if let Some(earlier) =
            self.find_record(record.node).or_else(predicted).map(|held| held.record_version)
            && needs_reply
            && earlier.boot != version.boot
            && record.ancestry.boots.is_empty()
        {
            self.receipts.add_hint(record.node, earlier);
        }
        // Of two boots that list neither each other, either may be the current one.
        let is_unordered = self.pool.find_record(record.node).is_some_and(|held| {
            held.record_version.boot != version.boot && !record.ancestry.has_boot(held.record_version.boot)
        });
        let passed = self
            .passed
            .get_mut(&record.node)
            .filter(|passed| passed.signed.content.record_version.boot == version.boot);
        // An unconfirmed boot waits for a round or for a hint, unless it is left to the scheduled round and so needs no reply.
        let boot_count = record.ancestry.boots.len();
        let is_urgent = record.trigger == RoundTrigger::FullPoll
            || (context.window_start.is_none() && self.aggregator.get_gather().is_none() && is_awaited)
            || needs_reply
                && (!record.is_input_current || boot_count > 0)
                && passed
                    .as_ref()
                    .is_none_or(|passed| passed.signed.content.ancestry.boots.len() != boot_count);
        let urgency = match () {
            _ if is_urgent => Urgency::Urgent,
            _ if record.trigger == RoundTrigger::Urgent => Urgency::Client,
            _ => Urgency::Reading,
        };
        let is_latest = |passed: &&&mut Passed| passed.signed.content.record_version == version;
        let passed_time = passed.as_ref().filter(is_latest).map(|passed| passed.close_time);
        let (mut is_redundant, mut is_outdated) = (false, false);
        if let Some(passed) = passed {
            let ordering = passed.signed.content.record_version.sequence.cmp(&version.sequence);
            is_redundant = ordering.is_gt()
                || (ordering.is_eq() && needs_reply && core::mem::replace(&mut passed.is_repeated, true));
            // Until an outcome can have acknowledged the record, a late receipt, round or outcome explains the repetition. The
            // signed record and the storing site's reply would delay all of them.
            let (outcome_round, outcome_time) = context.shown_round;
            is_outdated = is_redundant
                && outcome_time > passed.first_time
                && outcome_round >= passed.poll.map(|(round, _)| round)
                && context.now >= outcome_time + context.queueing_allowance
                && self.forward_budget.take_token(context.now, context.redelivery_interval);
        }
        if is_outdated || is_unordered || !ShardBatch::can_hold_record(record, context.field_count) {
            return false;
        }
        // The answer to a repeated poll has often been overtaken by its original.
        let poll = self.poll.as_ref().map(|poll| (poll.round, poll.cycle));
        let passed = self.passed.get(&record.node).filter(|passed| passed.poll == poll && !needs_reply);
        let is_stale = passed_time.is_some_and(|time| context.now > time + context.redelivery_interval);
        if (!is_redundant || is_stale)
            && passed.is_none_or(|passed| passed.signed.content.record_version != version)
        {
            self.insert_record(context, signed, urgency);
        }
        if needs_reply {
            self.receipts.add_receipt(record);
        }
        true
    }

    /// Starts the poll with `id`, unless that is a repetition. If it only replaces one for the same round, as after a change
    /// of the storing leader, the records that have answered that one go into the next batch again. Returns the id of the reference
    /// if that has to be fetched.
    pub fn handle_poll(
        &mut self,
        context: &Context<'_>,
        (id, author): (Digest, NodeId),
        request: &ShardPoll,
        times: PollTimes,
    ) -> Option<ChunkId> {
        let ShardPoll { round, cycle, held, optional, reference: reference_id, .. } = request;
        let is_repetition = self.poll.as_ref().is_some_and(|poll| poll.id == id);
        // A round can be decided during the poll of a window, and the next round's poll then needs the same batches.
        let is_same_cycle = self.poll.as_ref().is_some_and(|poll| poll.cycle == *cycle);
        self.resolve_batches(|polled_round, batch| {
            // The storing member repeats its poll only while it lacks an answer, which may be a batch without records.
            let is_held = batch.records.iter().all(|record| held.contains(record.node))
                && !(is_repetition && batch.header.waived.is_some());
            Some((polled_round < *round && !is_same_cycle) || is_held)
                .filter(|_| author != context.node || polled_round < *round)
        });
        if is_repetition {
            return None;
        }
        self.drop_stream(context);
        self.batch_budget = TokenBucket::default();
        self.repeat_further_readings(context);
        let answers = |record: &Record| answers_poll(context, record, *round);
        let unconfirmed = self.unconfirmed.iter().flat_map(|unconfirmed| &unconfirmed.draft.batch.records);
        let on_way = BTreeSet::from_iter(unconfirmed.map(|record| record.node));
        // After an outage, the devices report by themselves, and the poll crosses the batches with their records.
        let is_undecided = |passed: &Passed| {
            passed.poll.is_none_or(|(_, polled_cycle)| polled_cycle != *cycle)
                && passed.first_time > context.shown_round.1.max(context.times.window_end)
                && context.now < passed.first_time + context.redelivery_interval
        };
        let (mut unheard, earliest_arrival) = (BTreeSet::new(), context.earliest_arrival);
        self.dropped.retain(|_, time| context.window_start.is_some_and(|start| *time >= start));
        let is_lacking = |node: &NodeId| !held.contains(*node) || self.dropped.contains_key(node);
        for node in Vec::from_iter(context.nodes.iter().copied().filter(is_lacking)) {
            let passed = (self.passed.get(&node))
                .filter(|passed| passed.poll == Some((*round, *cycle)) || is_undecided(passed));
            match (self.pool.find_record(node), passed.map(|passed| passed.signed.clone())) {
                _ if self.is_delayed(node, earliest_arrival) => _ = unheard.insert(node),
                (Some(record), _) if answers(record) => {}
                (None, Some(signed)) if answers(&signed.content) && on_way.contains(&node) => {}
                (None, Some(signed)) if answers(&signed.content) => {
                    self.insert_record(context, &signed, Urgency::Reading)
                }
                _ => _ = unheard.insert(node),
            }
        }
        let awaited = unheard.iter().copied().filter(|node| !optional.contains(*node)).collect();
        // A request that arrives after the window must not ask the devices again, whose answers are on the way.
        let continued = self.get_open_poll().zip(self.aggregator.get_gather()).filter(|(poll, _)| {
            (poll.round, poll.cycle) == (*round, *cycle) && poll.times.has_window() && !times.has_window()
        });
        let (times, repetition_time, deadline) = continued
            .map_or((times, times.overdue_time, times.deadline), |(poll, gather)| {
                (poll.times, poll.repetition_time, gather.deadline)
            });
        let earliest_end = times.earliest_end;
        self.aggregator.handle_event(Event::Opened(Gather { awaited, earliest_end, deadline }));
        let current = self.poll.as_ref().map(|poll| poll.reference.clone());
        let reference = (current.filter(|reference| reference.id == *reference_id))
            .or_else(|| self.predicted.find_reference(context.mesh, *reference_id));
        // A reference is as long as the bytes that it saves, so only the window has time for it.
        let is_early = earliest_end > context.now;
        let (lacking_reference, reference) =
            (reference_id.filter(|_| reference.is_none() && is_early), reference.unwrap_or_default());
        self.poll = Some(Poll {
            id,
            author,
            round: *round,
            cycle: *cycle,
            times,
            earliest_arrival,
            repetition_time,
            unheard,
            reference,
            lacking_reference,
        });
        lacking_reference
    }

    /// Returns whether the storing leader may take an earlier input of this cycle for the answer of the device of `record`.
    fn is_further_reading(&self, context: &Context<'_>, record: &Record) -> bool {
        let time = self.passed.get(&record.node).and_then(|passed| passed.find_superseded_time(record));
        time.is_some_and(|time| time >= context.cycle_start)
    }

    /// Puts the further readings of the unconfirmed batches into the next one too. No poll waits for them, so the batch that
    /// ends it must not overtake them.
    fn repeat_further_readings(&mut self, context: &Context<'_>) {
        let unconfirmed = self.unconfirmed.iter().flat_map(|held| &held.draft.batch.records);
        let further = unconfirmed.filter(|record| self.is_further_reading(context, record));
        let further = further.filter_map(|record| Some(self.passed.get(&record.node)?.signed.clone()));
        for signed in Vec::from_iter(further) {
            self.insert_record(context, &signed, Urgency::Reading);
        }
    }

    /// Drops each unrepeated batch for which `has_arrived` returns true, and has those repeated for which it returns false.
    fn resolve_batches(&mut self, has_arrived: impl Fn(Round, &ShardBatch) -> Option<bool>) {
        self.unconfirmed.retain_mut(|held| {
            let verdict = held.polled_round.and_then(|round| has_arrived(round, &held.draft.batch));
            held.polled_round.take_if(|_| verdict.is_some());
            verdict != Some(true)
        });
    }

    /// Takes the outcome of `round`, which confirms the batches of its poll unless it lists one of their devices as `absent`.
    /// Its inputs were fixed after the window of `ended_cycle`, so it is not the round of a later window's poll.
    pub fn handle_outcome(&mut self, round: Round, ended_cycle: Option<u64>, absent: &NodeSet) {
        if self.poll.as_ref().is_some_and(|poll| poll.cycle > ended_cycle) {
            return;
        }
        self.resolve_batches(|polled_round, batch| {
            let is_counted = |record: &Record| record.is_provisional || !absent.contains(record.node);
            (polled_round <= round).then(|| batch.records.iter().all(is_counted))
        });
    }

    /// Takes a fetched `reference`, if the poll lacks that.
    pub fn handle_reference(&mut self, mesh: &Mesh, reference: Arc<Reference>) {
        let Some(poll) = self
            .poll
            .as_mut()
            .filter(|poll| poll.lacking_reference.is_some_and(|id| reference.id == Some(id)))
        else {
            return;
        };
        let passed = self.passed.values().filter(|passed| passed.poll == Some((poll.round, poll.cycle)));
        self.predicted = Prediction::new(reference.clone());
        self.predicted.add_batch(mesh, passed.map(|passed| passed.signed.content.clone()).collect());
        (poll.reference, poll.lacking_reference) = (reference, None);
    }

    /// Follows a batch that this member has signed for another leader, so that it can pack the next one if it takes over.
    pub fn follow_batch(&mut self, mesh: &Mesh, records: &[Record]) {
        self.predicted.add_batch(mesh, records.into());
    }

    /// Takes the certified draft.
    pub fn handle_certificate(&mut self, mesh: &Mesh, chunk: AttestedChunk) {
        let State::Certifying(draft) = self.aggregator.get_state() else { return };
        let (close_time, poll) = (draft.close_time, self.poll.as_ref().map(|poll| (poll.round, poll.cycle)));
        let versions = BTreeMap::from_iter(
            draft.batch.records.iter().map(|record| (record.node, record.record_version)),
        );
        for record in self
            .pool
            .take_records(|pooled| versions.get(&pooled.record.node) == Some(&pooled.record.record_version))
        {
            let VerifiedRecord::Signed(signed) = record else { continue };
            let earlier = self.passed.get(&signed.content.node);
            let superseded_time = earlier.and_then(|passed| passed.find_superseded_time(&signed.content));
            let earlier = earlier
                .filter(|passed| passed.signed.content.record_version == signed.content.record_version);
            let (first_time, is_repeated) =
                earlier.map_or((close_time, false), |passed| (passed.first_time, passed.is_repeated));
            self.passed.insert(
                signed.content.node,
                Passed { signed, close_time, poll, first_time, is_repeated, superseded_time },
            );
        }
        self.predicted.add_batch(mesh, chunk.batch.records.clone());
        let (packed, polled_round) = (chunk.pack_batch(mesh, &draft.reference), draft.polled_round);
        self.unconfirmed.push(Unconfirmed { draft: draft.clone(), chunk, packed, polled_round });
        self.aggregator.handle_event(Event::Certified);
    }

    /// Stops sending the batch with `digest`, which is confirmed or has expired.
    pub fn handle_confirmation(&mut self, digest: Digest) {
        self.unconfirmed.retain(|unconfirmed| unconfirmed.chunk.digest != digest);
        if self.unconfirmed.is_empty() {
            self.aggregator.handle_event(Event::Delivered);
        }
    }

    /// Gives up the draft, and also the unconfirmed batches if `has_site_changed`. Returns the records of both and of the
    /// pool, each with whether its device waits for a receipt.
    pub fn take_records(&mut self, has_site_changed: bool) -> Vec<(Arc<Signed<Record>>, bool)> {
        self.aggregator.handle_event(Event::Abandoned);
        self.pending.clear_records();
        self.unsent_since = None;
        let mut records = BTreeMap::new();
        let dropped = self.unconfirmed.extract_if(.., |_| has_site_changed);
        for Unconfirmed { draft, .. } in dropped.filter(|held| held.polled_round.is_none()) {
            let signed = draft.chunks.iter().flat_map(|(_, chunk)| chunk.get_signed_records());
            records.extend(signed.map(|signed| (signed.content.node, signed.clone())));
        }
        for record in self.pool.take_records(|_| true) {
            if let VerifiedRecord::Signed(signed) = record {
                records.insert(signed.content.node, signed);
            }
        }
        records.into_iter().map(|(node, signed)| (signed, self.receipts.remove_receipt(node))).collect()
    }

    /// Drops the records of a stream that has lasted until the window, whose poll asks each device for a newer one.
    fn drop_stream(&mut self, context: &Context<'_>) {
        let is_stale = |start| self.pending.find_first_arrival(None).is_some_and(|first| first < start);
        if context.window_start.is_some_and(is_stale)
            && self.pending.is_streaming(&context.times)
            && self.get_open_poll().is_none()
            && self.get_uncertified_draft().is_none()
        {
            let records = self.pool.take_records(|pooled| !(context.is_window_reading)(&pooled.record));
            self.dropped.extend(records.iter().map(|record| (record.node, context.now)));
            self.pending.clear_records();
            if let Some(record) = self.pool.list_records().next() {
                self.pending.add_record(context.now, record.node, Urgency::Reading, &context.times);
            }
        }
    }

    /// Returns when the pending records need a batch of their own. Readings of the window wait for the early batch or for the
    /// end of the poll, unless that end is overdue.
    fn find_trigger_time(&self, context: &Context<'_>) -> Option<Instant> {
        let repeated_count = self.unconfirmed.iter().filter(|held| held.polled_round.is_none()).count();
        // The storing leader postpones its confirmations while it waits for the window's last records.
        let is_awaited = self.poll.as_ref().is_some_and(|poll| {
            poll.times.has_window() && (poll.times.earliest_end..poll.times.deadline).contains(&context.now)
        });
        let first = (self.pending.find_first_arrival(None))
            .filter(|_| is_awaited || repeated_count < MAX_UNCONFIRMED_COUNT)?;
        if let Some(Poll { times, repetition_time, .. }) = self.get_open_poll() {
            let late_time = if context.is_degraded { times.late_time } else { times.early_time };
            let scheduled = [times.early_time, late_time, *repetition_time, times.get_halfway_time()];
            let scheduled = scheduled.into_iter().filter(|time| first < *time && *time != Instant::NEVER);
            // The storing leader closes no batch during its poll, so a boot gains nothing from one of its own.
            return scheduled.min();
        }
        // The storing site waits only briefly for a further reading from the window's last moment.
        let is_further = |time: &Instant| {
            self.poll.as_ref().is_some_and(|poll| poll.times.has_window() && *time < poll.times.overdue_time)
        };
        match self.pending.find_first_arrival(Some(Urgency::Urgent)).filter(is_further) {
            None if context.window_start.is_some_and(|start| first >= start) => {
                self.pending.find_prompt_time(&context.times)
            }
            time => time.or_else(|| self.pending.find_close_time(&context.times)),
        }
    }

    fn send_chunks(&mut self, context: &Context<'_>, is_flushing: bool, actions: &mut Vec<Action>) {
        let chunks = self.pool.take_chunks(Round(0), context.nodes.len(), is_flushing);
        self.unsent_since.take_if(|_| self.pool.count_unsent() == 0);
        actions.extend(chunks.into_iter().map(Action::SendChunk));
    }

    /// Sends the signers each full chunk, and all records once before the silence.
    fn inform_signers(&mut self, context: &Context<'_>, actions: &mut Vec<Action>) {
        let start = self.get_open_poll().map_or(Instant::NEVER, |poll| poll.times.silence_start);
        // Most records of a stream are replaced before a batch takes them.
        if context.window_start.is_none()
            && self.get_open_poll().is_none()
            && self.pending.is_streaming(&context.times)
        {
            return;
        }
        if context.now < start {
            self.send_chunks(context, false, actions);
            let is_due = start != Instant::NEVER && self.unsent_since.is_some();
            actions.extend(is_due.then_some(Action::ArmTimer(Timer::ChunkFlush, start)));
        } else if self.unsent_since.is_some_and(|time| time < start)
            || self.pool.count_unsent() >= MAX_HELD_COUNT
        {
            self.send_chunks(context, true, actions);
        }
    }

    fn close_batch(&mut self, context: &Context<'_>, ends_gather: bool, actions: &mut Vec<Action>) {
        self.pending.clear_records();
        self.send_chunks(context, true, actions);
        let gather = self.aggregator.get_gather().filter(|gather| gather.earliest_end <= context.now);
        let waived = self.poll.as_ref().zip(gather).map(|(poll, gather)| {
            let is_awaited = |node: &NodeId| {
                !ends_gather && gather.awaited.contains(node) && (context.is_reachable)(*node)
            };
            poll.unheard.iter().copied().filter(|node| !is_awaited(node)).collect()
        });
        let reference = self.get_open_poll().map(|poll| poll.reference.clone()).unwrap_or_default();
        let earliest_arrival =
            self.get_open_poll().map_or(context.earliest_arrival, |poll| poll.earliest_arrival);
        let nodes = self.pool.list_records().map(|record| record.node);
        let delayed = nodes.filter(|node| self.is_delayed(*node, earliest_arrival)).collect();
        let header = ShardHeader { shard: self.shard, leader: context.node, waived, delayed };
        let batch = ShardBatch { header, records: self.pool.list_records().cloned().collect() };
        let (chunks, selection) = self.pool.select_chunks();
        // The storing member asks again only for the devices that it has not heard.
        let is_first_answer = |poll: &Poll, record: &Record| {
            self.passed.get(&record.node).is_none_or(|passed| {
                passed.poll != Some((poll.round, poll.cycle))
                    || passed.signed.content.is_provisional
                    || context.signing_period.excludes_record(&passed.signed.content)
            })
        };
        let polled_round = self.get_open_poll().filter(|poll| {
            poll.author != context.node
                && poll.times.has_window()
                && batch
                    .records
                    .iter()
                    .all(|record| is_first_answer(poll, record) && !self.is_further_reading(context, record))
        });
        let polled_round = polled_round.map(|poll| poll.round);
        let draft =
            Arc::new(Draft { batch, chunks, selection, close_time: context.now, reference, polled_round });
        self.aggregator.handle_event(Event::Closed { draft, ends_gather });
    }

    /// Polls the awaited devices again once they are overdue, and once more halfway to the deadline.
    fn repeat_poll(&mut self, now: Instant, actions: &mut Vec<Action>) {
        let Some((poll, gather)) = self.poll.as_mut().zip(self.aggregator.get_gather()) else { return };
        if poll.repetition_time <= now {
            actions.push(Action::RepeatPoll(poll.round, gather.awaited.iter().copied().collect()));
            let halfway = poll.times.get_halfway_time();
            poll.repetition_time = if now < halfway { halfway } else { Instant::NEVER };
        }
        actions.push(Action::ArmTimer(Timer::PollRepetition, poll.repetition_time));
    }

    /// Does the work that is due.
    pub fn poll_actions(&mut self, context: &Context<'_>) -> Vec<Action> {
        let (now, mut actions) = (context.now, Vec::new());
        self.drop_stream(context);
        match self.receipts.find_due_time() {
            Some(time) if time <= now => {
                // In a burst of records, each reply keeps the leader from receiving.
                let factor = (1 + self.receipts.count_receipts() / RECEIPT_BURST_COUNT).min(3) as u32;
                let (recipients, body) =
                    self.receipts.take_reply(now, context.receipt_interval * factor, context.admission_time);
                actions.push(Action::SendReceipts(recipients, body));
            }
            time => actions.extend(time.map(|time| Action::ArmTimer(Timer::RecordReceipt, time))),
        }
        // Further chunks could displace those of the draft at its signers.
        if self.get_uncertified_draft().is_none() {
            self.inform_signers(context, &mut actions);
        }
        let is_expected = |node: &NodeId| (context.is_reachable)(*node);
        // One silent device is probably dead, but several are usually behind one jammed link. In the first cycle, so is a single
        // one, and it has no earlier input to count.
        if let Some((poll, gather)) = self.get_open_poll().zip(self.aggregator.get_gather())
            && poll.times.has_window()
            && gather.deadline <= now
            && gather.awaited.iter().filter(|node| is_expected(node)).count()
                > usize::from(!context.is_first_cycle)
        {
            let PollTimes { earliest_end, deadline, .. } = poll.times;
            self.aggregator.handle_event(Event::Extended(deadline + (deadline - earliest_end) / 2));
        }
        let (is_unpolled, interval) = (self.get_open_poll().is_none(), context.redelivery_interval / 2);
        let budget_time = if is_unpolled { self.batch_budget.get_token_time(now, interval) } else { now };
        let trigger_time = self.find_trigger_time(context).map(|time| time.max(budget_time));
        match self.aggregator.get_action(now, trigger_time, is_expected) {
            aggregator::Action::Close(cause) => {
                if is_unpolled {
                    self.batch_budget.take_token(now, interval);
                }
                self.close_batch(context, cause != Cause::Trigger, &mut actions)
            }
            aggregator::Action::Wait(cause, time) => actions.push(Action::ArmTimer(cause.get_timer(), time)),
            aggregator::Action::Idle => {}
        }
        self.repeat_poll(now, &mut actions);
        actions
    }
}

#[cfg(test)]
mod tests;
