//! A region's full poll: whom it asks, whom it waits for, and for how long.
//!
//! A leader leaves each shard to its collecting site, since a region's signed records would jam its relays for a minute. It polls
//! only the other devices itself.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::context::{Actions, Context};
use super::intake::Intake;
use super::triggers::has_window_reading;
use crate::aggregator::Gather;
use crate::environment::Environment;
use crate::log::poll_times::{
    MIN_DEGRADED_COUNT, awaits_late_sources, compute_earliest_arrival, compute_early_lead, compute_lead,
    compute_remaining_time, get_grace_limit, is_degraded, polls_provisional,
};
use crate::log::rank::{find_ended_cycle, is_current_full_poll};
use crate::log::references::Reference;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{Record, ShardHeader, ShardPoll};
use crate::{Instant, NodeId, ZoneId};

/// What a full poll waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Device(NodeId),
    Shard(ZoneId),
}

/// How far the collecting site of a shard has come.
enum ShardState {
    Polling,
    /// It has closed a batch since the poll's earliest end, and waits no longer for these devices.
    Ending(BTreeSet<NodeId>),
    /// Every other expected device has been heard, through any of its leaders or directly.
    Answered,
}

pub(super) struct FullPoll {
    /// The devices are polled then, and no batch closes before `end`.
    pub start: Instant,
    pub end: Instant,
    /// Until then, a further reading from the window's last moment may be on its way through a collecting site.
    margin_end: Instant,
    /// The latest cycle whose input window has ended by `end`.
    pub cycle: Option<u64>,
    /// The earliest cycle in which a record must have arrived, or its device is polled.
    pub first_cycle: u64,
    /// Likewise the earliest time of its arrival. The device of an earlier record may have been cut off since.
    pub earliest_arrival: Instant,
    /// When a batch has ended it.
    pub close_time: Option<Instant>,
    /// Whether this member has been the first one that can lead since, so that it stands in only for an outage.
    pub was_first: bool,
    /// The shards that are left to their collecting sites, and when half of them had answered.
    shards: BTreeMap<ZoneId, ShardState>,
    /// When each shard was withdrawn from its site.
    withdrawals: BTreeMap<ZoneId, Instant>,
    median_time: Option<Instant>,
    /// When the latest batch of each shard has arrived.
    batch_times: BTreeMap<ZoneId, Instant>,
    /// By when the early batches have usually arrived, if the poll has started before that.
    early_end: Option<Instant>,
    /// How many of the occasions for a preview have come.
    preview_stage: u8,
    /// Once shards are overdue: when the latest batch that was such an occasion has arrived.
    previewed_arrival: Option<Instant>,
}

/// Returns whether a full poll waits for `node`: it was present in the previous one, has been heard since, or is needed.
fn is_expected(context: &Context<'_>, intake: &Intake, node: NodeId) -> bool {
    (context
        .find_entry(node)
        .is_some_and(|entry| entry.record_round >= context.latest.full_poll_round && !entry.is_faulty)
        || intake.pool.find_record(node).is_some()
        || !context.has_replicas()
        || context.is_listed(node, |membership| &membership.missing))
        && !context.latest.operator_values.suspended.contains(node)
}

/// Returns the devices that the other leaders' full polls have heard since the latest window, and since that of `cycle`.
pub(super) fn list_heard_elsewhere(context: &Context<'_>, cycle: Option<u64>) -> BTreeSet<NodeId> {
    let (environment, rivals) = (context.environment, context.device.list_rivals());
    let others = rivals.iter().filter(|(batch, _)| {
        batch.header.leader != environment.node && is_current_full_poll(environment, &batch.header, cycle)
    });
    let entries = others.flat_map(|(_, table)| context.get_nodes().iter().zip(table.get_entries()));
    entries.filter(|(_, entry)| entry.record_round == context.get_round()).map(|(node, _)| *node).collect()
}

impl FullPoll {
    /// Returns the poll that follows a request for one, which ends once the inputs from the last moment of the window of `cycle`
    /// have arrived. That is `current` if it suffices, and else a new one if `may_start`.
    pub fn renew(
        current: Option<Self>,
        context: &Context<'_>,
        cycle: Option<u64>,
        may_start: bool,
    ) -> Option<Self> {
        let (environment, mesh, now) = (context.environment, context.get_mesh(), context.environment.now);
        // Without replicas, a stand-in polls the devices itself, since a collecting leader alone must not leave them missing.
        let is_first = context.find_other_leader().is_none();
        let shards = mesh
            .get_region_shards(context.region)
            .iter()
            .filter(|shard| (is_first || context.has_replicas()) && **shard != context.region);
        let shards = BTreeMap::from_iter(shards.map(|shard| (*shard, ShardState::Polling)));
        let margin = if shards.is_empty() { environment.timing.get_timeout(0) / 2 } else { Duration::ZERO };
        let remaining = compute_remaining_time(environment, cycle, margin);
        // The root may have passed over an earlier member only because of an outage, so a later one first waits for its batch.
        let delay = if is_first { Duration::ZERO } else { context.transit_time };
        let start =
            now + remaining.saturating_sub(compute_lead(environment, context.transit_time)).max(delay);
        let (end, ended_cycle) = (
            now + remaining.max(delay),
            find_ended_cycle(mesh, environment.get_mesh_time() + remaining.max(delay)),
        );
        // A full poll that closed before this window ended has missed some of its inputs.
        let is_outdated = |current: &Self| {
            (!remaining.is_zero() && end > current.end + context.transit_time)
                || !current.is_current(environment)
                || (current.is_closed() && current.cycle < cycle.min(ended_cycle))
        };
        let open = match current {
            Some(current) if !is_outdated(&current) => return Some(current),
            replaced => replaced.filter(|replaced| !replaced.is_closed()),
        };
        // Under a period that is shorter than a full poll, none would end if each started without records.
        let (first_cycle, earliest_arrival) = (open.as_ref().filter(|_| !polls_provisional(mesh)))
            .map_or((context.get_cycle(), compute_earliest_arrival(environment)), |open| {
                (open.first_cycle, open.earliest_arrival)
            });
        may_start.then(|| Self {
            // An overdue full poll keeps its start, or a period shorter than the poll's timeouts would restart it for ever.
            start: open.as_ref().filter(|open| open.end <= now).map_or(start, |open| open.start),
            end,
            margin_end: now
                + compute_remaining_time(environment, cycle, environment.timing.get_timeout(0) / 2),
            cycle: ended_cycle,
            first_cycle,
            earliest_arrival,
            close_time: None,
            was_first: false,
            shards,
            withdrawals: BTreeMap::new(),
            median_time: None,
            batch_times: BTreeMap::new(),
            early_end: remaining.checked_sub(compute_early_lead(environment) / 3).map(|wait| now + wait),
            preview_stage: 0,
            previewed_arrival: None,
        })
    }

    pub fn is_closed(&self) -> bool {
        self.close_time.is_some()
    }

    /// Returns whether it covers the latest window. Under a period that is shorter than a full poll, an open one has to do.
    pub fn is_current(&self, environment: &Environment) -> bool {
        self.cycle >= find_ended_cycle(&environment.mesh, environment.get_mesh_time())
            || (!self.is_closed() && !polls_provisional(&environment.mesh))
    }

    /// Returns whether the pool has a record of `node` after which that device is polled no more.
    pub fn has_final_record(&self, context: &Context<'_>, intake: &Intake, node: NodeId) -> bool {
        let record = intake.find_present(context, node, Some(self));
        record.is_some_and(|record| !(record.is_provisional && polls_provisional(context.get_mesh())))
    }

    /// Returns whether the batch lists the device of `record` as present. After the window, a provisional record without a
    /// reading of that window may have a lost successor. It suffices only for a reachable device that took no reading in the
    /// previous cycle either and has not started since the latest round, since congestion would otherwise make idle devices absent.
    pub fn confirms_presence(context: &Context<'_>, record: &Record) -> bool {
        let (environment, policy) = (context.environment, context.get_mesh().get_policy());
        let previous_start_s = policy.get_cycle_start(context.get_cycle().saturating_sub(1)).as_secs();
        !(record.is_provisional
            && polls_provisional(context.get_mesh())
            && environment.get_due_cycle().is_some()
            && !has_window_reading(environment, record)
            && (record.input.as_ref().is_some_and(|input| input.reading.submitted_s >= previous_start_s)
                || context
                    .find_entry(record.node)
                    .is_some_and(|entry| entry.record_version.boot != record.record_version.boot)
                || !context.device.is_reachable(record.node)))
    }

    pub fn is_delegated(&self, context: &Context<'_>, node: NodeId) -> bool {
        self.shards.contains_key(&context.get_mesh().get_node_shard(node))
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    pub fn list_awaited_shards(&self) -> impl Iterator<Item = ZoneId> {
        self.shards
            .iter()
            .filter(|(_, state)| !matches!(state, ShardState::Answered))
            .map(|(shard, _)| *shard)
    }

    /// Returns by when the next batch of `shard` is due. Until then its silence needs no explanation.
    pub fn find_batch_deadline(&self, shard: ZoneId, grace: Duration) -> Option<Instant> {
        self.early_end.map(|time| if self.batch_times.contains_key(&shard) { self.end + grace } else { time })
    }

    /// Returns whether a preview is due: once after the early batches, and whenever the number of awaited shards has fallen to a
    /// half and a quarter. Its transmission would otherwise collide with many batches.
    pub fn poll_preview(&mut self, context: &Context<'_>, actions: &mut Actions) -> bool {
        let (awaited_count, shard_count) = (self.list_awaited_shards().count(), self.shards.len());
        let stage = match self.early_end {
            _ if awaited_count == 0 => 0,
            _ if 4 * awaited_count <= shard_count => 3,
            None if 2 * awaited_count <= shard_count => 2,
            Some(time) if context.environment.now < self.end => u8::from(
                self.shards.keys().all(|shard| self.batch_times.contains_key(shard))
                    || actions.poll_deadline(Timer::TablePreview, time),
            ),
            _ => 0,
        };
        // The followers need seconds for a long delta, and the poll may close at any time.
        let is_overdue = awaited_count > 0
            && self.early_end.is_some()
            && actions.poll_deadline(
                Timer::TablePreview,
                self.end + compute_early_lead(context.environment) * 2 / 5,
            );
        let arrival = self.batch_times.values().max().copied().filter(|_| is_overdue);
        let has_new_batch = core::mem::replace(&mut self.previewed_arrival, arrival) != arrival;
        let previous = self.preview_stage;
        self.preview_stage = previous.max(stage);
        stage > previous || has_new_batch
    }

    /// Returns the shards with an expected device that is reachable, and of which no leader has a record. A site that has waived
    /// such a device is listed only if `has_recovered`, since it knows its shard's links better.
    pub fn list_incomplete_shards(
        &self,
        context: &Context<'_>,
        intake: &Intake,
        has_recovered: bool,
    ) -> Vec<ZoneId> {
        let heard = list_heard_elsewhere(context, self.cycle);
        let is_lacking = |node: &NodeId| {
            !self.has_final_record(context, intake, *node)
                && !heard.contains(node)
                && is_expected(context, intake, *node)
                && context.device.is_reachable(*node)
        };
        self.shards
            .iter()
            .filter(|(_, state)| has_recovered || !matches!(state, ShardState::Answered))
            .map(|(shard, _)| *shard)
            .filter(|shard| context.get_mesh().get_zone_nodes(*shard).iter().any(is_lacking))
            .collect()
    }

    /// Polls the devices of `shard` directly, since its site cannot sign or stays silent.
    pub fn withdraw_shard(&mut self, now: Instant, shard: ZoneId) {
        self.shards.remove(&shard);
        self.withdrawals.insert(shard, now);
    }

    /// Leaves each withdrawn shard to its site again if a link has returned since, at `recovery_time`, and that site `can_sign`.
    pub fn restore_shards(&mut self, recovery_time: Instant, can_sign: impl Fn(ZoneId) -> bool) {
        let restored =
            self.withdrawals.extract_if(.., |shard, time| *time < recovery_time && can_sign(*shard));
        self.shards.extend(restored.map(|(shard, _)| (shard, ShardState::Polling)));
    }

    /// Returns whether the poll asks `node` itself. In a withdrawn shard it must be reachable, since all devices behind a
    /// partition would otherwise answer before their site has returned.
    pub fn is_polled_directly(&self, context: &Context<'_>, node: NodeId) -> bool {
        let is_withdrawn = self.withdrawals.contains_key(&context.get_mesh().get_node_shard(node));
        !self.is_delegated(context, node) && (!is_withdrawn || context.device.is_reachable(node))
    }

    /// Returns the number of reachable devices in the withdrawn shards.
    pub fn count_withdrawn_devices(&self, context: &Context<'_>) -> usize {
        let nodes = self.withdrawals.keys().flat_map(|shard| context.get_mesh().get_zone_nodes(*shard));
        nodes.filter(|node| context.device.is_reachable(**node)).count()
    }

    pub fn build_shard_poll(&self, context: &Context<'_>, intake: &Intake, shard: ZoneId) -> ShardPoll {
        let nodes = context.get_mesh().get_zone_nodes(shard).iter().copied();
        let held = nodes.clone().filter(|node| self.has_final_record(context, intake, *node)).collect();
        let optional = nodes.filter(|node| !is_expected(context, intake, *node)).collect();
        let reference =
            context.base.and_then(|base| Reference::from_table(context.get_mesh(), shard, base).id);
        ShardPoll { round: context.get_round(), shard, cycle: self.cycle, held, optional, reference }
    }

    pub fn handle_shard_header(&mut self, context: &Context<'_>, header: &ShardHeader) {
        self.batch_times.insert(header.shard, context.environment.now);
        let Some((state, waived)) = self.shards.get_mut(&header.shard).zip(header.waived.as_ref()) else {
            return;
        };
        let waived = context
            .get_mesh()
            .get_zone_nodes(header.shard)
            .iter()
            .copied()
            .filter(|node| waived.contains(*node));
        match state {
            ShardState::Polling => *state = ShardState::Ending(waived.collect()),
            ShardState::Ending(earlier) => earlier.extend(waived),
            ShardState::Answered => {}
        }
    }

    /// Notes the shards that have answered.
    pub fn update_shards(&mut self, context: &Context<'_>, intake: &Intake) {
        for shard in BTreeSet::from_iter(self.list_awaited_shards()) {
            let ShardState::Ending(waived) = &self.shards[&shard] else { continue };
            let is_awaited = |node: &NodeId| {
                !waived.contains(node)
                    && !self.has_final_record(context, intake, *node)
                    && is_expected(context, intake, *node)
            };
            if !context.get_mesh().get_zone_nodes(shard).iter().any(is_awaited) {
                self.shards.insert(shard, ShardState::Answered);
            }
        }
        if context.environment.now >= self.end && 2 * self.list_awaited_shards().count() <= self.shards.len()
        {
            self.median_time.get_or_insert(context.environment.now);
        }
    }

    /// Returns when a poll with shards closes without the `awaited` sources. Waiting delays every device of the mesh, and closing
    /// delays only the unheard ones, so the wait grows with their share of the region.
    fn compute_cutoff(&self, context: &Context<'_>, intake: &Intake, awaited: &BTreeSet<Source>) -> Instant {
        let (mesh, timing) = (context.get_mesh(), context.environment.timing);
        let (mut heard_count, mut awaited_count, mut absent_count) = (0, 0, 0);
        for &node in context.get_nodes() {
            let shard = mesh.get_node_shard(node);
            let is_waived =
                matches!(self.shards.get(&shard), Some(ShardState::Ending(waived)) if waived.contains(&node));
            let is_awaited = awaited.contains(&Source::Device(node))
                || (awaited.contains(&Source::Shard(shard))
                    && !is_waived
                    && is_expected(context, intake, node));
            match () {
                _ if self.has_final_record(context, intake, node) => heard_count += 1,
                _ if is_awaited => awaited_count += 1,
                _ => absent_count += usize::from(!context.is_listed(node, |membership| &membership.excluded)),
            }
        }
        let deadline = mesh.get_policy().deadline;
        let cutoffs = timing.compute_cutoffs(deadline, Duration::ZERO);
        let limit = self.end + timing.get_round_timeout() / 2;
        let min_wait = match (self.early_end, self.median_time) {
            // The shards of a poll without a window have to ask their devices first.
            (None, None) => return limit,
            (None, Some(time)) => cutoffs.records.max((time - self.end) * 2),
            // The shards have passed on the records of all but the window's last seconds.
            _ if context.latest.get_header().is_some_and(|header| is_degraded(mesh, header)) => {
                cutoffs.records * 7 / 16
            }
            _ if absent_count > MIN_DEGRADED_COUNT => cutoffs.degraded_records,
            _ if awaits_late_sources(mesh, context.latest) => cutoffs.first_records,
            _ => cutoffs.records,
        };
        limit.min(self.end + min_wait + deadline * awaited_count / (heard_count + awaited_count).max(1))
    }

    /// Returns how long after its end the poll waits at most, if its lead has given every device its chance.
    fn compute_grace(&self, context: &Context<'_>, has_provisional: bool) -> Option<Duration> {
        let (mesh, transit_time, lead) = (context.get_mesh(), context.transit_time, self.end - self.start);
        let grace =
            get_grace_limit(mesh).clamp(transit_time, transit_time * if has_provisional { 3 } else { 2 });
        let (is_timely, deadline) = (lead >= transit_time * 3 / 2, mesh.get_policy().deadline);
        let absent_count =
            context.latest.get_header().map_or(0, |header| header.membership.absent.get_count());
        // Where many devices are absent, the routes are long and leave no time for stragglers.
        match absent_count > MIN_DEGRADED_COUNT.max(mesh.get_node_count() / 50) {
            true => (is_timely || (!lead.is_zero() && transit_time < deadline / 5))
                .then_some(grace.min(deadline / 20)),
            false => is_timely.then_some(grace),
        }
    }

    /// Returns what the poll still waits for. Without a grace, it waits for a silent device until it `is_repeated`, since a second
    /// round would take far longer.
    pub fn build_gather(&self, context: &Context<'_>, intake: &Intake, is_repeated: bool) -> Gather<Source> {
        let mut gather = Gather {
            awaited: BTreeSet::new(),
            earliest_end: self.end.max(self.margin_end),
            deadline: self.end,
        };
        if context.environment.now < self.end {
            return gather;
        }
        let (heard, transit_time) = (list_heard_elsewhere(context, self.cycle), context.transit_time);
        let timeout = (self.start + transit_time * 3).max(intake.last_arrival + transit_time);
        let mut has_provisional = false;
        for node in context.get_nodes().iter().copied().filter(|node| !self.is_delegated(context, *node)) {
            let is_provisional = intake
                .pool
                .find_record(node)
                .is_some_and(|record| record.is_provisional && !record.proves_fault(context.get_mesh()));
            let is_silent = intake.find_present(context, node, Some(self)).is_none()
                && !heard.contains(&node)
                && is_expected(context, intake, node)
                && context.device.is_reachable(node);
            let deadlines = [
                is_provisional.then(|| timeout.max(self.end + transit_time * 3)),
                is_silent.then_some(if is_repeated { timeout } else { Instant::NEVER }),
            ];
            for deadline in deadlines.into_iter().flatten() {
                gather.awaited.insert(Source::Device(node));
                gather.deadline = gather.deadline.max(deadline);
            }
            has_provisional |= is_provisional;
        }
        if let Some(grace) = self.compute_grace(context, has_provisional) {
            gather.deadline = gather.deadline.min(self.end + grace);
        }
        gather.awaited.extend(self.list_awaited_shards().map(Source::Shard));
        if self.list_awaited_shards().next().is_some() {
            gather.deadline = Instant::NEVER;
        }
        if !(self.shards.is_empty() && self.withdrawals.is_empty()) {
            gather.deadline = gather.deadline.min(self.compute_cutoff(context, intake, &gather.awaited));
        }
        gather
    }
}
