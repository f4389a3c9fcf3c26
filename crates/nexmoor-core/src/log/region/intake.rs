//! The records that a storing member holds for its next batch: which it takes, keeps, drops and passes on.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::context::{Action, Actions, Context};
use super::full_poll::FullPoll;
use super::triggers::{has_new_input, has_window_reading};
use crate::environment::Environment;
use crate::log::chunks::compute_record_capacity;
use crate::log::find_expired_cycle;
use crate::log::poll_times::polls_provisional;
use crate::log::pool::{RecordPool, VerifiedRecord};
use crate::log::receipts::Receipts;
use crate::log::time_checks::SigningPeriod;
use crate::table::Entry;
use crate::timer::Timer;
use crate::wire::{NodeSet, Record, RecordVersion, RoundTrigger};
use crate::{Instant, NodeId, ZoneId};

/// How a record has arrived.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    /// Whether it comes from another storing member, and not from its device or that one's collecting site.
    pub is_relayed: bool,
    pub needs_reply: bool,
    /// Whether this member is asked to lead, whichever member is first.
    pub is_for_recipient: bool,
}

/// What [`Intake::insert_record`] has done.
#[derive(Default)]
pub(super) struct Admission {
    /// Whether the pool has gained something that may call for a batch.
    pub is_new: bool,
    /// Whether the decided table holds the record or a later one, so that its device has missed its outcome.
    pub lacks_outcome: bool,
}

#[derive(Default)]
pub(super) struct Intake {
    pub pool: RecordPool,
    receipts: Receipts,
    /// When each device's latest record has arrived, and in which cycle it was signed.
    arrivals: BTreeMap<NodeId, (Instant, u64)>,
    /// When each device's latest record has arrived that no collecting leader has delayed.
    presence_times: BTreeMap<NodeId, Instant>,
    /// When the latest device was first heard, or first sent a record that is not provisional.
    pub last_arrival: Instant,
    /// When `arrivals` was last checked for expired records.
    expiry_check_time: Instant,
    /// In this round: the version of each device's latest relayed record, and the records that this member has passed on,
    /// each with its recipient and whether it needs a reply.
    relayed_versions: BTreeMap<NodeId, RecordVersion>,
    forwarded: BTreeMap<NodeId, (VerifiedRecord, NodeId, bool)>,
    /// In this cycle: the entry's version of each device that has asked this member to lead, and since when it has with that version.
    complaints: (u64, BTreeMap<NodeId, (Option<RecordVersion>, Instant)>),
}

impl Intake {
    /// Forgets the previous round, and drops the records of the collecting sites that its decision has changed, since no
    /// signer could verify their batches.
    pub fn start_round(&mut self, context: &Context<'_>) {
        (self.relayed_versions, self.forwarded) = Default::default();
        let is_unverifiable = |record: &VerifiedRecord| {
            matches!(record, VerifiedRecord::Attested(chunk, _)
                if context.configuration.collecting_sites.get(&chunk.batch.header.shard) != Some(&chunk.site))
        };
        self.pool.take_records(|pooled| is_unverifiable(&pooled.record));
    }

    /// Ends the complaints of the previous cycle. A record that only its budget has held back must not recruit a second leader.
    pub fn follow_cycle(&mut self, context: &Context<'_>) {
        let cycle = context.get_cycle();
        if self.complaints.0 != cycle {
            self.complaints = (cycle, BTreeMap::new());
            let was_bound = context.latest.used_cycles.contains(cycle.saturating_sub(1));
            let was_present = |node| {
                context
                    .find_entry(node)
                    .is_some_and(|entry| entry.record_round >= context.latest.full_poll_round)
            };
            self.pool.update_requests(|pooled| {
                pooled.is_for_recipient && !(was_bound && was_present(pooled.record.node))
            });
        }
    }

    /// Drops the records of a cycle without a binding round.
    pub fn drop_expired_records(&mut self, context: &Context<'_>) {
        let environment = context.environment;
        if environment.now < self.expiry_check_time + environment.timing.get_timeout(0) {
            return;
        }
        self.expiry_check_time = environment.now;
        let find_arrival = |record: &Record| self.arrivals.get(&record.node).map(|(time, _)| *time);
        self.pool.take_records(|pooled| {
            let cycle = find_arrival(&pooled.record).and_then(|time| find_expired_cycle(environment, time));
            cycle.is_some_and(|cycle| !context.latest.used_cycles.contains(cycle))
        });
    }

    /// Drops the records that the decided table does not admit, and those of an earlier cycle that only answered its poll,
    /// which would make an absent device present.
    pub fn check_pool(&mut self, context: &Context<'_>) {
        let is_refused = |record: &Record| {
            context.find_entry(record.node).is_some_and(|entry| !entry.admits_record(record))
        };
        for record in self.pool.take_records(|pooled| is_refused(&pooled.record)) {
            context.find_entry(record.node).into_iter().for_each(|entry| self.queue_hint(entry, &record));
        }
        let is_idle = |record: &&Record| {
            self.is_outdated(context, record.node)
                && context.find_entry(record.node).is_some_and(|entry| {
                    (record.record_version.boot, record.accused, record.trigger)
                        == (entry.record_version.boot, entry.accused, RoundTrigger::None)
                        && !has_new_input(entry, record)
                })
        };
        let idle = NodeSet::from_iter(self.pool.list_records().filter(is_idle).map(|record| record.node));
        self.pool.take_records(|pooled| idle.contains(pooled.record.node));
    }

    /// Drops the records of the oldest batches of `shard` if the signers could not hold them all.
    pub fn limit_shard(&mut self, context: &Context<'_>, shard: ZoneId) {
        let capacity = compute_record_capacity(context.get_mesh().get_zone_nodes(shard).len());
        self.pool.limit_shard(shard, capacity * 3 / 4);
    }

    fn queue_hint(&mut self, entry: &Entry, record: &Record) {
        if entry.record_version.boot != record.record_version.boot {
            self.receipts.add_hint(record.node, entry.record_version);
        }
    }

    /// Returns whether the device of `record`, which says that the leader ignores it, may make this member lead too. That takes
    /// an entry that has not changed for a round timeout, and a `rank` that the corrupt members before this one can explain.
    pub fn may_stand_in(&mut self, context: &Context<'_>, record: &Record, rank: Option<u32>) -> bool {
        let (entry, now) = (context.find_entry(record.node), context.environment.now);
        let version = entry.map(|entry| entry.record_version);
        let complaint = self.complaints.1.entry(record.node).or_insert((version, now));
        if complaint.0 != version {
            *complaint = (version, now);
        }
        // A device that an extra round of this cycle has heard would get a second budget here for its calls.
        let is_extra = context.latest.get_header().is_some_and(|header| {
            (header.previous_binding_cycle, header.binding_cycle) == (Some(self.complaints.0), None)
        });
        let is_served = entry.filter(|_| is_extra).is_some_and(|entry| {
            entry.record_round >= context.latest.full_poll_round
                && record.trigger == RoundTrigger::FullPoll
                && !has_new_input(entry, record)
        });
        now >= complaint.1 + context.environment.timing.get_round_timeout()
            && !is_served
            && rank.is_some_and(|rank| rank as usize <= context.get_sites().0[0].get_fault_tolerance())
    }

    /// Takes a record. `is_polled` says that this member's full poll has asked the devices.
    pub fn insert_record(
        &mut self,
        context: &Context<'_>,
        record: &VerifiedRecord,
        delivery: Delivery,
        is_polled: bool,
        actions: &mut Actions,
    ) -> Admission {
        let (Delivery { is_relayed, needs_reply, is_for_recipient }, version) =
            (delivery, record.record_version);
        // Members pass a record on once, so a relay that duplicates it cannot keep its copies circling.
        if is_relayed
            && self.relayed_versions.insert(record.node, version) == Some(version)
            && (!is_for_recipient || !context.can_lead())
            && context.find_other_leader().is_some()
        {
            return Admission::default();
        }
        let entry = context.find_entry(record.node);
        let has_same_boot = entry.is_some_and(|entry| entry.record_version.boot == version.boot);
        if let Some(entry) = entry.filter(|entry| !entry.admits_record(record)) {
            self.queue_hint(entry, record);
            let lacks_outcome = needs_reply && has_same_boot;
            let leader = context.find_other_leader().filter(|_| lacks_outcome && !is_for_recipient);
            leader
                .into_iter()
                .for_each(|leader| self.forward_record(context, (leader, record.clone(), true), actions));
            return Admission { is_new: false, lacks_outcome: lacks_outcome && leader.is_none() };
        }
        // The device checks its clock and signs again, or has stopped and still has that input on its disk.
        if entry.is_none_or(|entry| has_new_input(entry, record))
            && (context.device.build_batch_clock(context.environment.get_mesh_time().as_secs()))
                .is_some_and(|clock| !clock.can_date_record(record))
        {
            return Admission::default();
        }
        let (held, now) = (self.pool.find_record(record.node), context.environment.now);
        if held.is_none_or(|held| held.is_provisional && !record.is_provisional) {
            self.last_arrival = now;
        }
        // Each poll gets a new record, which calls for no further batch if it says the same.
        let is_repetition = record.trigger < RoundTrigger::FullPoll
            && held.is_some_and(|held| {
                (held.record_version.boot, &held.input, held.accused, held.trigger)
                    == (version.boot, &record.input, record.accused, record.trigger)
            });
        // If neither of two boots lists the other, the displaced record may be the current one, and has its receipt.
        if held.is_some_and(|held| {
            held.record_version.boot != version.boot
                && !held.ancestry.has_boot(version.boot)
                && !record.ancestry.has_boot(held.record_version.boot)
        }) {
            self.receipts.add_hint(record.node, version);
        }
        if needs_reply {
            self.receipts.add_receipt(record);
        }
        if !matches!(record, VerifiedRecord::Attested(chunk, _) if chunk.batch.header.delayed.contains(record.node))
        {
            self.presence_times.insert(record.node, now);
        }
        self.arrivals
            .insert(record.node, (now, self.find_signing_cycle(context, record, is_polled && !is_relayed)));
        Admission {
            is_new: self.pool.insert_record(record, is_for_recipient) && !is_repetition,
            // A record that only repeats the entry needs a reply because its boot has missed its confirmation.
            lacks_outcome: needs_reply
                && record.trigger == RoundTrigger::None
                && has_same_boot
                && entry.is_some_and(|entry| !has_new_input(entry, record)),
        }
    }

    /// Returns the latest cycle in which the device of `record` has signed one. In a window, a device signs only provisional
    /// records and those with a reading of that window, so any other has been delayed, unless it `may_answer` the poll by a
    /// clock that is ahead. Some records state when they were signed.
    fn find_signing_cycle(&self, context: &Context<'_>, record: &Record, may_answer: bool) -> u64 {
        let position = context.environment.get_cycle_position();
        let is_delayed = (position.is_in_window
            && !(record.is_provisional || has_window_reading(context.environment, record) || may_answer))
            || SigningPeriod::new(context.environment).excludes_record(record);
        let is_delayed = is_delayed
            && polls_provisional(context.get_mesh())
            && self.arrivals.get(&record.node).is_none_or(|(_, cycle)| *cycle != position.cycle);
        position.cycle.saturating_sub(is_delayed.into())
    }

    pub fn has_arrived(&self, node: NodeId) -> bool {
        self.arrivals.contains_key(&node)
    }

    /// Returns the record that makes `node` present in the next round. One that is too early for `poll`, or without one of an
    /// earlier cycle, does not count, since its successors may have been lost.
    pub fn find_present(
        &self,
        context: &Context<'_>,
        node: NodeId,
        poll: Option<&FullPoll>,
    ) -> Option<&Record> {
        let record = self
            .pool
            .find_record(node)
            .filter(|record| context.has_replicas() || record.polled_round == Some(context.get_round()))?;
        // A later cycle than the current one precedes a correction of the clock.
        let cycle = context.get_cycle();
        let (first_cycle, earliest_arrival) =
            poll.map_or((cycle, Instant(0)), |poll| (poll.first_cycle.min(cycle), poll.earliest_arrival));
        let (_, signing_cycle) = self.arrivals.get(&node)?;
        let is_recent = self.presence_times.get(&node).copied().unwrap_or(Instant(0)) >= earliest_arrival;
        ((first_cycle..=cycle).contains(signing_cycle) && is_recent).then_some(record)
    }

    /// Returns whether the latest record of `node` is of an earlier cycle, and the window has ended. It is then not passed on,
    /// since its recipient would count the device as heard in this one.
    fn is_outdated(&self, context: &Context<'_>, node: NodeId) -> bool {
        polls_provisional(context.get_mesh())
            && self
                .arrivals
                .get(&node)
                .is_some_and(|(_, cycle)| Some(*cycle) < context.environment.get_due_cycle())
    }

    fn forward_record(
        &mut self,
        context: &Context<'_>,
        (leader, record, needs_reply): (NodeId, VerifiedRecord, bool),
        actions: &mut Actions,
    ) {
        self.forwarded.insert(record.node, (record.clone(), leader, needs_reply));
        // A later member must not pass it back, since it may not know why this one cannot lead.
        actions.push(Action::Forward { leader, record, needs_reply, is_for_recipient: !context.can_lead() });
    }

    /// Returns the records that this member has passed on to one that has since become unreachable.
    pub fn reclaim_records(&mut self, context: &Context<'_>) -> Vec<(VerifiedRecord, Delivery)> {
        let lost = Vec::from_iter(
            self.forwarded.extract_if(.., |_, (_, leader, _)| !context.device.is_reachable(*leader)),
        );
        let current = lost.into_iter().filter(|(node, _)| !self.is_outdated(context, *node));
        let restore = |(_, (record, _, needs_reply))| {
            (record, Delivery { is_relayed: false, needs_reply, is_for_recipient: false })
        };
        current.map(restore).collect()
    }

    /// Passes the records on to `leader`, apart from those whose devices have asked this member to lead.
    pub fn yield_records(&mut self, context: &Context<'_>, leader: NodeId, actions: &mut Actions) {
        let can_lead = context.can_lead();
        for record in self.pool.take_records(|pooled| !can_lead || !pooled.is_for_recipient) {
            let needs_reply = self.receipts.remove_receipt(record.node);
            if !self.is_outdated(context, record.node) {
                self.forward_record(context, (leader, record, needs_reply), actions);
            }
        }
    }

    pub fn send_receipts(&mut self, context: &Context<'_>, actions: &mut Actions) {
        if self.receipts.find_due_time().is_some_and(|time| actions.poll_deadline(Timer::RecordReceipt, time))
        {
            let Environment { now, timing, admission_times, .. } = context.environment;
            let (recipients, body) =
                self.receipts.take_reply(*now, timing.get_timeout(0) / 2, admission_times.extra_round);
            actions.push(Action::SendReceipts(recipients, body));
        }
    }

    /// Sends the signers the signed records that fill a chunk, or all of them if `is_closing`.
    pub fn send_chunks(&mut self, context: &Context<'_>, is_closing: bool, actions: &mut Actions) {
        let chunks = self.pool.take_chunks(context.get_round(), context.get_nodes().len(), is_closing);
        actions.list.extend(chunks.into_iter().map(Action::SendChunk));
    }
}
