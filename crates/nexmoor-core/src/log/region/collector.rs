//! The state machine of a region's leader: takes records and shard batches, and decides when they close a batch. No safety
//! property rests on this module.
//!
//! The root takes one batch of a region. So each batch unites the pool with the other leaders' batches, or every further
//! leader would cost a further round.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::context::{Action, Actions, Context};
use super::full_poll::{FullPoll, Source, list_heard_elsewhere};
use super::intake::{Delivery, Intake};
use super::triggers::{DeviceBudgets, Request, Triggers, get_batch_limit, has_new_input};
use crate::aggregator::{self, Aggregator, Event, State};
use crate::crypto::Digest;
use crate::log::batches::unite_tables;
use crate::log::chunks::{AttestedChunk, Chunk};
use crate::log::find_expired_cycle;
use crate::log::poll_times::polls_provisional;
use crate::log::pool::VerifiedRecord;
use crate::log::rank::{find_ended_cycle, find_full_poll_cycle, is_current_full_poll};
use crate::pipeline::get_notice_lifetime;
use crate::table::{Entry, Table, TableStore};
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{Batch, BatchHeader, ChunkId, ChunkSelection, NodeSet, Record, RequestBody, RoundTrigger};
use crate::{Instant, NodeId, Round};

/// The batches of a round that close without a proposer's request.
const UNREQUESTED_BATCH_COUNT: usize = 3;
/// If a full poll closes without more than one in this many devices, their late answers call for a further batch.
const LACKING_SHARE_DIVISOR: usize = 4;

/// A closed batch.
pub(super) struct Draft {
    pub batch: Batch,
    /// The tables of the batches that it unites.
    pub merged: Vec<Digest>,
    pub chunks: Vec<(ChunkId, Chunk)>,
    selection: ChunkSelection,
    unheard: NodeSet,
    /// Whether it repeats a table that the signers hold, and so does not count against their limit.
    pub is_repeated: bool,
    close_time: Instant,
}

impl Draft {
    pub fn build_request(&self) -> RequestBody {
        let Batch { round, region, header, .. } = self.batch;
        let (merged, chunks, unheard) = (self.merged.clone(), self.selection.clone(), self.unheard.clone());
        RequestBody::SignBatch { round, region, header, merged, chunks, unheard }
    }
}

/// What holds back a batch, apart from the collector's own state.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// Whether the round has a proposal, whose decision a further batch would only delay.
    pub is_proposed: bool,
    /// Whether the phases of the latest round run, which a batch for a waiting client would delay.
    pub is_computing: bool,
    /// Whether the poll of the devices is finished or has been repeated.
    pub is_poll_repeated: bool,
    /// Whether a long delta of the decided table is on its way. The next one would repeat it, and wait behind it.
    pub is_delivering: bool,
}

/// The state that ends with the round.
#[derive(Default)]
struct Attempt {
    round: Round,
    aggregator: Aggregator<Source, Draft>,
    /// Whether the pool has been checked against the round's base table.
    is_checked: bool,
    full_poll: Option<FullPoll>,
    /// The devices that the latest batch of that poll lacks, if they are so many that the round may have no quorum.
    lacking_nodes: BTreeSet<NodeId>,
    triggers: Triggers,
    /// Whether this member needs the round itself, whichever member holds the records.
    needs_rerun: bool,
    /// Whether a batch with the next state has been closed or called for.
    saves_state: bool,
    /// The trigger that the root has been told of since the latest batch, and whether it may wait for a batch of this leader.
    announced_trigger: RoundTrigger,
    is_awaited: bool,
    /// The `time_ms` of the notice of `announced_trigger`, and when that was last sent.
    notice_times: (u64, Instant),
    /// Whether a proposer has asked for the announced batch.
    is_requested: bool,
    /// The batches of [`Device::list_rivals`](super::context::Device::list_rivals) at the previous step.
    rivals: Vec<Batch>,
    /// The tables of this leader's batches, and the number of those, also of earlier boots.
    tables: BTreeSet<Digest>,
    batch_count: usize,
}

#[derive(Default)]
pub(super) struct Collector {
    pub intake: Intake,
    budgets: DeviceBudgets,
    attempt: Attempt,
    /// The latest cycle whose full poll this member has started.
    polled_cycle: Option<u64>,
}

/// Returns whether two tables have the same boots and inputs, and without replicas the same present devices. Each poll
/// gets a new record, so their record versions often differ.
fn has_same_content(context: &Context<'_>, first: &Table, second: &Table) -> bool {
    let get_content = |entry: &Entry| {
        let presence = Some(entry.record_round).filter(|_| !context.has_replicas());
        (entry.record_version.boot, entry.input.as_ref().map(|input| input.id), presence)
    };
    first.get_entries().iter().map(get_content).eq(second.get_entries().iter().map(get_content))
}

/// Returns whether the client that waits in `record` is served by the latest round, which has an earlier record with the same
/// content. After an outage, a region of several shards has such a record in nearly every round.
fn is_served(context: &Context<'_>, record: &Record) -> bool {
    record.trigger == RoundTrigger::Urgent
        && context.get_mesh().get_region_shards(context.region).len() > 1
        && context.find_entry(record.node).is_some_and(|entry| {
            (entry.record_round, entry.record_version.boot, entry.accused, entry.is_faulty)
                == (context.latest.round, record.record_version.boot, record.accused, false)
                && !has_new_input(entry, record)
        })
}

/// Returns the next table from `rivals` and `records`, for a batch that closes now.
fn build_table<'a>(
    context: &Context<'_>,
    rivals: &[(Batch, Arc<Table>)],
    records: impl Iterator<Item = &'a Record>,
) -> Option<Table> {
    let clock = context.device.build_batch_clock(context.environment.get_mesh_time().as_secs());
    let others = rivals.iter().map(|(_, table)| &**table);
    Some(unite_tables(context.get_mesh(), (context.latest, clock), context.base?, others, records))
}

impl Collector {
    pub fn get_state(&self) -> &State<Draft> {
        self.attempt.aggregator.get_state()
    }

    pub fn get_draft(&self) -> Option<&Draft> {
        self.attempt.aggregator.get_draft()
    }

    pub fn get_full_poll(&self) -> Option<&FullPoll> {
        self.attempt.full_poll.as_ref()
    }

    /// Returns the full poll whose collecting sites are being asked.
    pub fn get_delegating_poll(&self) -> Option<&FullPoll> {
        self.get_full_poll().filter(|poll| !poll.is_closed() && self.attempt.is_checked)
    }

    pub fn has_rivals(&self) -> bool {
        !self.attempt.rivals.is_empty()
    }

    pub fn has_pending_records(&self) -> bool {
        self.attempt.triggers.pending.is_some()
    }

    pub fn get_round(&self) -> Round {
        self.attempt.round
    }

    /// Starts on the round after the latest decision, in which this leader's disk holds `batch_count` of its tables.
    pub fn start_round(&mut self, context: &Context<'_>, batch_count: usize) {
        let Attempt { tables, full_poll, is_awaited, announced_trigger, .. } = &self.attempt;
        let is_decided = |table: &Digest| context.latest.tables.contains(table);
        // The late answers to a stand-in's full poll must not go back to the leader that has failed.
        if tables.iter().any(is_decided) && full_poll.as_ref().is_some_and(|poll| !poll.was_first) {
            self.intake.pool.update_requests(|_| true);
        }
        let is_served = *announced_trigger == RoundTrigger::None
            && self.get_draft().is_some_and(|draft| is_decided(&draft.batch.table));
        self.attempt = Attempt {
            round: context.get_round(),
            is_awaited: *is_awaited && !is_served,
            batch_count,
            ..Attempt::default()
        };
        self.intake.start_round(context);
    }

    /// Drops what has expired, and keeps the records that the decided table admits once that is held.
    pub fn follow_log(&mut self, context: &Context<'_>) {
        if self
            .get_draft()
            .is_some_and(|draft| find_expired_cycle(context.environment, draft.close_time).is_some())
        {
            self.attempt.aggregator.handle_event(Event::Abandoned);
            self.attempt.full_poll.take_if(|poll| poll.is_closed());
            (self.attempt.triggers, self.attempt.is_checked) = (Triggers::default(), false);
        }
        self.intake.drop_expired_records(context);
        if context.base.is_some() && !core::mem::replace(&mut self.attempt.is_checked, true) {
            self.intake.check_pool(context);
            // These records have already waited for others.
            let records = self.intake.pool.list_records().filter(|record| !is_served(context, record));
            for record in Vec::from_iter(records.cloned()) {
                self.charge_record(context, &record, self.intake.last_arrival);
            }
        }
    }

    /// Adds the trigger of `record`, which has arrived at `time`.
    fn charge_record(&mut self, context: &Context<'_>, record: &Record, time: Instant) {
        let triggers = &mut self.attempt.triggers;
        if let Some(entry) = context.find_entry(record.node) {
            triggers
                .add_request(time, self.budgets.charge_record(context, (entry, record), triggers.highest));
        }
    }

    /// Takes a record, and returns whether its device has missed its outcome.
    pub fn handle_record(
        &mut self,
        context: &Context<'_>,
        record: &VerifiedRecord,
        delivery: Delivery,
        actions: &mut Actions,
    ) -> bool {
        // A collecting site polls its devices before this member would.
        let is_polled = self.get_full_poll().is_some_and(|poll| {
            poll.start <= context.environment.now || matches!(record, VerifiedRecord::Attested(..))
        });
        let admission = self.intake.insert_record(context, record, delivery, is_polled, actions);
        if admission.is_new {
            self.charge_record(context, record, context.environment.now);
        }
        // An answer without a new input has no trigger of its own.
        if self.attempt.lacking_nodes.contains(&record.node) && self.has_answered(context, record.node) {
            self.attempt.lacking_nodes.remove(&record.node);
            if context
                .environment
                .get_due_cycle()
                .is_some_and(|cycle| !context.latest.used_cycles.contains(cycle))
            {
                self.attempt.triggers.add_request(context.environment.now, Request::RECOVERY);
            }
        }
        admission.lacks_outcome
    }

    /// Takes the records of a shard batch.
    pub fn handle_shard_batch(
        &mut self,
        context: &Context<'_>,
        chunk: &Arc<AttestedChunk>,
        delivery: Delivery,
        actions: &mut Actions,
    ) {
        for index in 0..chunk.batch.records.len() {
            self.handle_record(context, &VerifiedRecord::Attested(chunk.clone(), index), delivery, actions);
        }
        self.intake.limit_shard(context, chunk.batch.header.shard);
        self.attempt
            .full_poll
            .iter_mut()
            .for_each(|poll| poll.handle_shard_header(context, &chunk.batch.header));
    }

    /// Starts a full poll that covers the window of `cycle`. Returns whether there is one, which takes a batch that the signers allow.
    pub fn handle_collect(&mut self, context: &Context<'_>, cycle: Option<u64>) -> bool {
        self.polled_cycle = self.polled_cycle.max(cycle);
        let may_start = self.attempt.batch_count < TableStore::MAX_TABLES_PER_LEADER;
        self.attempt.full_poll = FullPoll::renew(self.attempt.full_poll.take(), context, cycle, may_start);
        self.attempt.full_poll.is_some()
    }

    /// Returns whether this member may start the scheduled full poll by itself, and if so whether it stands in because it has kept
    /// records. Each full poll of an undecided round uses up one of its batches, so only the root asks for the last ones.
    pub fn find_scheduled_role(&self, context: &Context<'_>) -> Option<bool> {
        let (position, timing) = (context.environment.get_cycle_position(), context.environment.timing);
        (!context.latest.used_cycles.contains(position.cycle)
            && self.attempt.batch_count < TableStore::MAX_TABLES_PER_LEADER / 2
            && position.elapsed <= position.window + timing.get_round_timeout())
        .then(|| !self.intake.pool.is_empty() && self.polled_cycle != Some(position.cycle))
    }

    /// Asks for a round that runs every stage again.
    pub fn request_rerun(&mut self, now: Instant) {
        self.attempt.needs_rerun = true;
        self.attempt.triggers.add_request(now, RoundTrigger::FullPoll.into());
    }

    /// Calls for one batch in this round that adds the next state to the table.
    pub fn request_state_batch(&mut self, now: Instant, trigger: RoundTrigger) {
        if !core::mem::replace(&mut self.attempt.saves_state, true) {
            self.attempt.triggers.add_request(now, trigger.into());
        }
    }

    pub fn handle_certificate(&mut self) {
        self.attempt.aggregator.handle_event(Event::Certified);
    }

    pub fn get_full_poll_mut(&mut self) -> Option<&mut FullPoll> {
        self.attempt.full_poll.as_mut()
    }

    /// Closes another batch in place of one that can no longer be signed. If its signers have refused it, they have counted
    /// tables of an earlier boot that this leader's disk lacks.
    pub fn handle_failed_draft(&mut self, is_refused: bool) {
        let Attempt { aggregator, triggers, full_poll, batch_count, .. } = &mut self.attempt;
        aggregator.handle_event(Event::Abandoned);
        triggers.add_request(Instant(0), triggers.highest.into());
        full_poll.iter_mut().for_each(|poll| poll.close_time = None);
        if is_refused {
            (*full_poll, *batch_count) = (None, TableStore::MAX_TABLES_PER_LEADER.max(*batch_count));
        }
    }

    /// Leaves the lead to an earlier member that can take it, so that a stand-in yields at once.
    pub fn follow_leader(&mut self, context: &Context<'_>, actions: &mut Actions) {
        for (record, delivery) in self.intake.reclaim_records(context) {
            self.handle_record(context, &record, delivery, actions);
        }
        let (Attempt { aggregator, full_poll, triggers, needs_rerun, .. }, leader) =
            (&mut self.attempt, context.find_other_leader());
        let Some(leader) = leader else { return full_poll.iter_mut().for_each(|poll| poll.was_first = true) };
        full_poll.take_if(|poll| poll.was_first);
        if !context.can_lead() && !matches!(aggregator.get_state(), State::Delivering(_)) {
            *full_poll = None;
            aggregator.handle_event(Event::Abandoned);
        }
        if full_poll.is_none() && !self.intake.pool.is_empty() {
            self.intake.yield_records(context, leader, actions);
            if self.intake.pool.is_empty() && !*needs_rerun {
                *triggers = Triggers::default();
            }
        }
    }

    /// Lets the announced batch close, since a proposer waits for it.
    pub fn handle_batch_request(&mut self) {
        self.attempt.is_requested = true;
    }

    /// Returns whether a batch that follows the full poll now would reach the root after the proposal of a timely binding round.
    fn misses_binding_round(&self, context: &Context<'_>) -> bool {
        let (environment, mesh) = (context.environment, context.get_mesh());
        let cutoffs = environment.timing.compute_cutoffs(mesh.get_policy().deadline, Duration::ZERO);
        let position = environment.get_cycle_position();
        mesh.has_collecting_sites()
            && environment.get_due_cycle().is_some_and(|cycle| !context.latest.used_cycles.contains(cycle))
            && self.get_full_poll().is_some_and(|poll| poll.is_current(environment))
            && (cutoffs.records * 3 / 4..cutoffs.proposal).contains(&(position.elapsed - position.window))
    }

    /// Returns whether the closed full poll has heard a quorum of the region, and further records would miss its round.
    pub fn is_poll_sufficient(&self, context: &Context<'_>) -> bool {
        let (nodes, quorum) = (context.get_nodes(), context.get_mesh().get_policy().quorum);
        self.misses_binding_round(context)
            && !self.attempt.is_requested
            && nodes.iter().filter(|node| self.has_answered(context, **node)).count() as f64
                >= quorum * nodes.len() as f64
    }

    /// Returns whether the announced batch may close. While an outage holds up the round, batches would use up the signers' limit, and
    /// leave none for the last devices to return. So the later ones wait until a proposer asks, or for a timeout that doubles.
    fn poll_batch_request(&self, context: &Context<'_>, actions: &mut Actions) -> bool {
        let Attempt { batch_count, is_requested, announced_trigger, .. } = self.attempt;
        let timeout = get_notice_lifetime(context.environment)
            * (2 << batch_count.saturating_sub(UNREQUESTED_BATCH_COUNT).min(4));
        (batch_count < UNREQUESTED_BATCH_COUNT && !self.misses_binding_round(context))
            || is_requested
            || announced_trigger == RoundTrigger::None
            || self.get_draft().is_none_or(|draft| {
                (draft.batch.header.depth == 0 && !self.misses_binding_round(context))
                    || actions.poll_deadline(Timer::BatchRequestTimeout, draft.close_time + timeout)
            })
    }

    /// Keeps the notice of a batch that has yet to close from expiring.
    fn renew_notice(&mut self, context: &Context<'_>, actions: &mut Actions) {
        let (interval, (time_ms, sent)) =
            (get_notice_lifetime(context.environment) / 2, &mut self.attempt.notice_times);
        if actions.poll_deadline(Timer::NoticeRenewal, *sent + interval) {
            *sent = context.environment.now;
            actions.push(Action::SendNotice(self.attempt.announced_trigger, *time_ms));
            actions.poll_deadline(Timer::NoticeRenewal, *sent + interval);
        }
    }

    fn send_notice(&mut self, context: &Context<'_>, trigger: RoundTrigger, actions: &mut Actions) {
        let time_ms = context.environment.get_mesh_time().as_millis() as u64;
        self.attempt.notice_times = (time_ms, context.environment.now);
        (self.attempt.announced_trigger, self.attempt.is_awaited) = (trigger, trigger > RoundTrigger::None);
        actions.push(Action::SendNotice(trigger, time_ms));
    }

    /// Takes over the triggers of the certified batches, since the root sees only that of the batch that unites them.
    fn inherit_triggers(&mut self) {
        let Attempt { triggers, rivals, .. } = &mut self.attempt;
        triggers.highest =
            rivals.iter().map(|batch| batch.header.trigger).fold(triggers.highest, RoundTrigger::max);
    }

    /// Calls for another batch whenever a certified one arrives and the best lacks something of the others or of the pool.
    pub fn follow_rivals(&mut self, context: &Context<'_>, actions: &mut Actions) -> Option<()> {
        let rivals = context.base.map(|_| context.device.list_rivals())?;
        let previous =
            core::mem::replace(&mut self.attempt.rivals, rivals.iter().map(|(batch, _)| *batch).collect());
        let (best, best_table) =
            rivals.first().filter(|_| previous != self.attempt.rivals && !self.intake.pool.is_empty())?;
        self.inherit_triggers();
        let own = self.get_draft().map(|draft| draft.batch);
        let is_best = own.is_some_and(|own| own.table == best.table);
        (rivals.len() > 1 || !is_best).then_some(())?;
        let find_cycle = |batch: &Batch| find_full_poll_cycle(context.get_mesh(), &batch.header);
        // A stand-in answers only for its own records. If each united all batches, each new batch would start further ones.
        let is_first = context.find_other_leader().is_none();
        let is_own = |(batch, _): &&(Batch, _)| {
            is_first || batch == best || batch.header.leader == context.environment.node
        };
        let united = Vec::from_iter(rivals.iter().filter(is_own).cloned());
        let triggers = &mut self.attempt.triggers;
        if !has_same_content(
            context,
            &build_table(context, &united, self.intake.pool.list_records())?,
            best_table,
        ) || own.is_some_and(|own| find_cycle(&own) > find_cycle(best))
        {
            // These records have already waited for others, and the scheduled round waits for those of a full poll.
            let has_full_poll = own.is_some_and(|own| own.header.is_full_poll);
            let trigger = triggers.highest.max(RoundTrigger::Background);
            let is_recovery = has_full_poll || trigger == RoundTrigger::Urgent;
            triggers.add_request(Instant(0), if is_recovery { Request::RECOVERY } else { trigger.into() });
        } else if !is_best && triggers.pending.is_none() && self.attempt.is_awaited {
            // Pending records still get a batch, since the other leader may never offer its own.
            self.send_notice(context, RoundTrigger::None, actions);
        }
        Some(())
    }

    /// Returns whether the poll of the devices needs no further answer of `node`.
    pub fn has_answered(&self, context: &Context<'_>, node: NodeId) -> bool {
        let record = self.intake.find_present(context, node, self.get_full_poll());
        record.is_some_and(|record| !(record.is_provisional && polls_provisional(context.get_mesh())))
    }

    /// Returns the id of the poll of the devices, which changes whenever they have to be asked anew. A table that arrives
    /// after the poll may refuse records, and a shard may have to be polled directly.
    pub fn compute_poll_id(&self, context: &Context<'_>) -> Digest {
        let key = self
            .get_full_poll()
            .map(|poll| (poll.first_cycle, self.attempt.is_checked, poll.count_withdrawn_devices(context)));
        Digest::compute("poll", &(self.attempt.round, key))
    }

    /// Returns the devices that the full poll lacks. Without one, those are the devices that the latest round has lacked, so that
    /// a device whose record an outage has dropped sends it again as soon as that ends.
    pub fn list_polled_devices(&self, context: &Context<'_>) -> Vec<NodeId> {
        let heard = list_heard_elsewhere(context, self.get_full_poll().and_then(|poll| poll.cycle));
        let is_lacking = |node: NodeId| match self.get_full_poll() {
            Some(poll) => poll.is_polled_directly(context, node) && !self.has_answered(context, node),
            None => {
                self.intake.find_present(context, node, None).is_none()
                    && (context.is_listed(node, |membership| &membership.missing)
                        || context.latest.is_timed_out(node)
                        || (context.has_replicas()
                            && context.is_listed(node, |membership| &membership.absent)))
            }
        };
        context
            .get_nodes()
            .iter()
            .copied()
            .filter(|node| is_lacking(*node) && !heard.contains(node))
            .collect()
    }

    /// Returns the devices that are present in `table`, although neither this full poll nor a current one of `rivals` has heard
    /// them. Without replicas, the time of a device's answer serves that purpose.
    fn list_unheard(&self, context: &Context<'_>, table: &Table, rivals: &[(Batch, Arc<Table>)]) -> NodeSet {
        let is_unheard = |node: &NodeId| {
            let is_present = |table: &Table| {
                table.get_entry(context.get_mesh(), *node).record_round == context.get_round()
            };
            let record = self.intake.find_present(context, *node, self.get_full_poll());
            context.has_replicas()
                && is_present(table)
                && !record.is_some_and(|record| FullPoll::confirms_presence(context, record))
                && !rivals.iter().any(|(batch, table)| {
                    is_current_full_poll(context.environment, &batch.header, None) && is_present(table)
                })
        };
        context.get_nodes().iter().copied().filter(is_unheard).collect()
    }

    /// Closes a batch of the pool. At the limit, the batch only repeats the best stored table, so that its trigger starts a
    /// round, whose decision resets the limit.
    fn close_batch(&mut self, context: &Context<'_>, actions: &mut Actions) -> Option<()> {
        let (environment, mesh, rivals) =
            (context.environment, context.get_mesh(), context.device.list_rivals());
        self.intake.send_chunks(context, true, actions);
        // The clock may have been set back since the full poll began.
        let open = self.attempt.full_poll.as_mut().filter(|poll| !poll.is_closed());
        let ends_gather = open
            .map(|poll| poll.cycle = poll.cycle.min(find_ended_cycle(mesh, environment.get_mesh_time())))
            .is_some();
        let is_repeated =
            !ends_gather && self.attempt.batch_count >= get_batch_limit(self.get_full_poll().is_some());
        let merged = &rivals[..if is_repeated { rivals.len().min(1) } else { rivals.len() }];
        let table = build_table(context, merged, self.intake.pool.list_records().filter(|_| !is_repeated))?;
        let is_inherited = |(batch, _): &(Batch, _)| {
            (is_repeated || batch.header.leader != environment.node)
                && is_current_full_poll(environment, &batch.header, None)
        };
        let is_full_poll = merged.iter().any(is_inherited)
            || (!is_repeated && self.get_full_poll().is_some_and(|poll| poll.is_current(environment)));
        let unheard = if is_full_poll && !is_repeated {
            self.list_unheard(context, &table, &rivals)
        } else {
            NodeSet::default()
        };
        let mut table = table.revert_presence(mesh, context.region, context.base?, &unheard);
        if let Some(state) = context.device.find_next_state(context.region).filter(|_| !is_repeated) {
            (table, self.attempt.saves_state) = (table.add_state(state), true);
        }
        self.inherit_triggers();
        let attempt = &mut self.attempt;
        let header = BatchHeader {
            leader: environment.node,
            closed_ms: environment.get_mesh_time().as_millis() as u64,
            depth: rivals.iter().map(|(batch, _)| batch.header.depth.saturating_add(1)).max().unwrap_or(0),
            is_full_poll,
            trigger: attempt.triggers.highest,
        };
        let batch = Batch { round: attempt.round, region: context.region, table: table.get_digest(), header };
        let (mut chunks, mut selection) =
            if is_repeated { Default::default() } else { self.intake.pool.select_chunks() };
        // A spare signer then fetches one table, and not every chunk that an earlier batch has applied.
        let united = build_table(context, merged, [].into_iter())?;
        let is_applied = |(_, chunk): &&(ChunkId, Chunk)| {
            !merged.is_empty()
                && mesh.has_collecting_sites()
                && chunk
                    .list_records()
                    .all(|record| !united.get_entry(mesh, record.node).admits_record(record))
        };
        let applied_count = chunks.iter().take_while(is_applied).count();
        chunks.drain(..applied_count);
        selection.drain(..applied_count);
        let merged = merged.iter().map(|(batch, _)| batch.table).collect();
        let draft =
            Draft { batch, merged, chunks, selection, unheard, is_repeated, close_time: environment.now };
        attempt.aggregator.handle_event(Event::Closed { draft, ends_gather });
        attempt.tables.insert(batch.table);
        let entries = context.get_nodes().iter().zip(table.get_entries());
        let lacking = entries.filter(|(_, entry)| is_full_poll && entry.record_round != attempt.round);
        attempt.lacking_nodes = lacking.map(|(node, _)| *node).collect();
        if attempt.lacking_nodes.len() * LACKING_SHARE_DIVISOR <= context.get_nodes().len() {
            attempt.lacking_nodes.clear();
        }
        attempt.is_requested = false;
        (attempt.triggers.pending, attempt.batch_count) =
            (None, attempt.batch_count + usize::from(!is_repeated));
        (attempt.announced_trigger, attempt.is_awaited) =
            (RoundTrigger::None, header.trigger > RoundTrigger::None);
        if let Some(poll) = attempt.full_poll.as_mut().filter(|_| ends_gather) {
            poll.close_time = Some(environment.now);
        }
        actions.push(Action::StartDraft(table));
        Some(())
    }

    /// Returns whether this stand-in waits for the first leader's scheduled full poll, which gets the same devices' records. A batch
    /// beside it could not bind the cycle, and both leaders would close further ones to unite the two.
    fn poll_scheduled_batch(&self, context: &Context<'_>, actions: &mut Actions) -> bool {
        let (environment, position) = (context.environment, context.environment.get_cycle_position());
        let end = position.window + environment.timing.get_round_timeout() / 2;
        context.find_other_leader().is_some()
            && !self.get_full_poll().is_some_and(|poll| poll.is_current(environment))
            && environment.get_due_cycle().is_some_and(|cycle| !context.latest.used_cycles.contains(cycle))
            && !actions.poll_deadline(
                Timer::FullPollProposalTimeout,
                environment.now + end.saturating_sub(position.elapsed),
            )
    }

    /// Returns when the pending records close a batch, and tells the root of that batch. Only a recovery joins the round of a full
    /// poll, unless its proposer does not propose that round. A waiting client's batch would also delay the phases of the latest one.
    fn poll_trigger(
        &mut self,
        context: &Context<'_>,
        progress: Progress,
        actions: &mut Actions,
    ) -> Option<Instant> {
        let (Request { trigger, is_recovery, .. }, poll) =
            (self.attempt.triggers.pending?.request, self.get_full_poll());
        let timeout = poll.map(|poll| poll.end + context.environment.timing.get_round_timeout());
        let is_held_back = !is_recovery
            && trigger < RoundTrigger::FullPoll
            && ((progress.is_computing && trigger == RoundTrigger::Urgent)
                || timeout.is_some_and(|time| !actions.poll_deadline(Timer::FullPollProposalTimeout, time)));
        let is_held_back = is_held_back || self.poll_scheduled_batch(context, actions);
        let counts = [self.attempt.batch_count, get_batch_limit(poll.is_some())];
        let time = self
            .attempt
            .triggers
            .find_close_time(context, counts, self.get_draft().is_some())
            .filter(|_| !is_held_back)?;
        // A client's batch closes at once, unless it waits for the binding round's outcomes. Those of other regions then wait too.
        let is_announced = is_recovery
            || trigger == RoundTrigger::Background
            || (context.latest.used_cycles.contains(context.get_cycle())
                && context.environment.now < context.environment.binding_end);
        if self.attempt.announced_trigger < trigger && is_announced {
            self.send_notice(context, trigger, actions);
        }
        let delivery_end =
            self.get_draft().map(|draft| draft.close_time + context.environment.timing.get_local_timeout());
        let is_delivering = progress.is_delivering
            && delivery_end.is_some_and(|end| !actions.poll_deadline(Timer::BatchClose, end));
        let is_ready = !is_delivering && self.poll_batch_request(context, actions);
        if !is_ready && !progress.is_proposed && self.attempt.announced_trigger > RoundTrigger::None {
            self.renew_notice(context, actions);
        }
        Some(time).filter(|_| is_ready && !progress.is_proposed)
    }

    /// Notes the shards that have answered the full poll.
    pub fn update_shards(&mut self, context: &Context<'_>) {
        self.attempt.full_poll.iter_mut().for_each(|poll| poll.update_shards(context, &self.intake));
    }

    /// Closes the batch that is due, or else keeps the signers up to date.
    pub fn advance_batch(&mut self, context: &Context<'_>, progress: Progress, actions: &mut Actions) {
        let open = self.get_full_poll().filter(|poll| !poll.is_closed());
        let gather = open.map(|poll| poll.build_gather(context, &self.intake, progress.is_poll_repeated));
        let trigger_time =
            if gather.is_some() { None } else { self.poll_trigger(context, progress, actions) };
        self.attempt.aggregator.handle_event(gather.map_or(Event::Cancelled, Event::Opened));
        match self.attempt.aggregator.get_action(context.environment.now, trigger_time, |_| true) {
            aggregator::Action::Close(_) if self.attempt.is_checked => _ = self.close_batch(context, actions),
            aggregator::Action::Wait(cause, time) => actions.push(Action::ArmTimer(cause.get_timer(), time)),
            _ => {}
        }
        let open =
            self.attempt.full_poll.as_mut().filter(|poll| !poll.is_closed() && self.attempt.is_checked);
        if open.is_some_and(|poll| poll.poll_preview(context, actions)) {
            let table = build_table(context, &[], self.intake.pool.list_records());
            actions.list.extend(table.map(Action::SendPreview));
        }
        let Attempt { aggregator, full_poll, triggers, is_checked, is_awaited, .. } = &self.attempt;
        let is_batch_near = full_poll.is_some()
            || triggers.highest > RoundTrigger::Background
            || context.environment.get_due_cycle().is_none();
        // Further chunks could displace those of the draft at its signers.
        if is_batch_near && !matches!(aggregator.get_state(), State::Certifying(_)) {
            self.intake.send_chunks(context, false, actions);
        }
        if *is_checked && *is_awaited && triggers.pending.is_none() && aggregator.get_draft().is_none() {
            self.send_notice(context, RoundTrigger::None, actions);
        }
    }
}

#[cfg(test)]
mod tests;
