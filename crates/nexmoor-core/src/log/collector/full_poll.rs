//! Decides whom a collecting leader polls, and when its full poll has heard enough.

use super::{Collector, FullPoll};
use crate::crypto::Digest;
use crate::timer::Timer;

use super::shards::Delegation;
use crate::log::poll_times::{compute_lead, compute_remaining_time, get_grace_limit, polls_provisional};
use crate::log::rank::find_ended_cycle;
use crate::manifest::Sites;
use crate::rpc::{OutboundRequest, ProbeTarget, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::table::TableStore;
use crate::time::Duration;
use crate::transport::Audience;
use crate::wire::RequestBody;
use crate::{Mesh, NodeId};
use alloc::collections::BTreeSet;

/// A full poll that started late ends after this many unanswered polls.
const POLL_TIMEOUT_COUNT: u32 = 2;
/// A mesh with more absent devices than this, and than 2%, is degraded.
const MIN_DEGRADED_COUNT: usize = 10;

/// Returns how long after its end a full poll waits at most, if its poll has had a `lead` that gave every device its
/// chance. `absent_count` is that of the previous round.
fn compute_grace_time(
    mesh: &Mesh,
    lead: Duration,
    transit_time: Duration,
    absent_count: usize,
    has_provisional: bool,
) -> Option<Duration> {
    let deadline = mesh.get_policy().deadline;
    let grace = get_grace_limit(mesh).clamp(transit_time, transit_time * if has_provisional { 3 } else { 2 });
    let is_timely = lead >= transit_time * 3 / 2;
    // Where many devices are absent, the routes are long and leave no time for stragglers.
    match absent_count > MIN_DEGRADED_COUNT.max(mesh.get_node_count() / 50) {
        true => (is_timely || (!lead.is_zero() && transit_time < deadline / 5))
            .then_some(grace.min(deadline / 20)),
        false => is_timely.then_some(grace),
    }
}

impl Collector {
    /// Returns the devices that another leader's current full poll has heard.
    fn list_heard_elsewhere(&self, runtime: &Runtime) -> BTreeSet<NodeId> {
        let nodes = runtime.environment.mesh.get_zone_nodes(self.region);
        let entries = self
            .attempt
            .drafts
            .list_other_full_polls(
                runtime,
                self.attempt.full_poll.as_ref().and_then(|full_poll| full_poll.cycle),
            )
            .flat_map(|table| nodes.iter().zip(table.get_entries()));
        entries.filter(|(_, entry)| entry.record_round == self.attempt.round).map(|(node, _)| *node).collect()
    }

    /// Returns whether a collecting site polls `node` for the full poll.
    fn is_delegated(&self, mesh: &Mesh, node: NodeId) -> bool {
        self.attempt
            .full_poll
            .as_ref()
            .is_some_and(|poll| poll.delegation.shards.contains(&mesh.get_node_shard(node)))
    }

    /// Returns whether a full poll waits for `node`: it was present in the previous one, has been heard since, or is needed.
    pub(super) fn is_expected(&self, runtime: &Runtime, node: NodeId) -> bool {
        let (previous, base) = (runtime.get_latest_proposal(), runtime.find_decided_table(self.region));
        let entry = base.map(|base| base.get_entry(&runtime.environment.mesh, node));
        (entry.is_some_and(|entry| entry.record_round >= previous.full_poll_round && !entry.is_faulty)
            || self.pool.find_record(node).is_some()
            || !self.has_replicas
            || previous.get_header().is_some_and(|header| header.membership.missing.contains(node)))
            && !previous.operator_values.suspended.contains(node)
    }

    pub(super) fn get_transit_time(&mut self, runtime: &mut Runtime) -> Duration {
        let Runtime { environment, transport, .. } = runtime;
        *self.attempt.transit_time.get_or_insert_with(|| {
            transport.estimate_transit_time(environment, environment.mesh.get_zone_nodes(self.region))
        })
    }

    /// Starts a full poll, which ends once the inputs from the last moment of the window of `cycle` have arrived.
    /// Returns whether there is one, which takes a batch that the signers allow.
    pub fn handle_collect(&mut self, runtime: &mut Runtime, cycle: Option<u64>) -> bool {
        let (transit_time, environment) = (self.get_transit_time(runtime), &runtime.environment);
        let is_first = self.find_other_leader(runtime).is_none();
        // A stand-in polls the devices itself, since the collecting sites deliver to the first member.
        let mut delegation = Delegation::default();
        delegation.shards = if is_first { self.list_shards(runtime) } else { BTreeSet::new() };
        let margin =
            if delegation.shards.is_empty() { environment.timing.get_timeout(0) / 2 } else { Duration::ZERO };
        let (remaining, lead) =
            (compute_remaining_time(environment, cycle, margin), compute_lead(environment, transit_time));
        // The root may have passed over an earlier member only because of an outage, so a later one first waits for its batch.
        let delay = if is_first { Duration::ZERO } else { transit_time };
        let (poll_time, end) = (
            environment.now + remaining.saturating_sub(lead).max(delay),
            environment.now + remaining.max(delay),
        );
        self.called_cycle = self.called_cycle.max(cycle);
        // A full poll that closed before this window ended has missed some of its inputs.
        let ended_cycle =
            find_ended_cycle(&environment.mesh, environment.get_mesh_time() + (end - environment.now));
        let replaced = self.attempt.full_poll.take_if(|current| {
            (!remaining.is_zero() && end > current.end + transit_time)
                || !current.is_current(environment)
                || (current.is_closed && current.cycle < cycle.min(ended_cycle))
        });
        // An overdue full poll keeps its poll, or a period shorter than the poll's timeouts would restart it for ever.
        let overdue =
            replaced.as_ref().filter(|replaced| !replaced.is_closed && replaced.end <= environment.now);
        let poll_time = overdue.map_or(poll_time, |replaced| replaced.poll_time);
        // Under a period that is shorter than a full poll, none would end if each started without records.
        let first_cycle = replaced
            .filter(|replaced| !replaced.is_closed && !polls_provisional(&environment.mesh))
            .map_or(environment.get_cycle_position().cycle, |replaced| replaced.first_cycle);
        if !self.attempt.drafts.is_exhausted() {
            self.attempt.full_poll.get_or_insert(FullPoll {
                poll_time,
                end,
                cycle: ended_cycle,
                first_cycle,
                is_closed: false,
                was_first: false,
                delegation,
            });
        }
        self.attempt.full_poll.is_some()
    }

    /// Polls the devices that the latest full poll lacks. The poll outlives its round, so that a device whose record an
    /// outage has dropped sends it again as soon as that ends.
    pub(super) fn poll_devices(&self, runtime: &mut Runtime, is_first_member: bool) {
        let (mesh, round, previous) =
            (runtime.environment.mesh.clone(), self.attempt.round, runtime.get_latest_proposal().clone());
        let is_open = self.attempt.full_poll.as_ref().is_some_and(|full_poll| {
            runtime.environment.poll_deadline(Timer::FullPollStart, full_poll.poll_time)
        });
        let membership = previous
            .get_header()
            .map(|header| &header.membership)
            .filter(|_| is_first_member && self.attempt.full_poll.is_none());
        if is_open || membership.is_some() {
            let is_lacking = |node: NodeId| {
                membership.is_none_or(|membership| {
                    membership.missing.contains(node)
                        || previous.is_timed_out(node)
                        || (self.has_replicas && membership.absent.contains(node))
                })
            };
            let is_provisional = |node| {
                is_open
                    && polls_provisional(&mesh)
                    && self.pool.find_record(node).is_some_and(|record| record.is_provisional)
            };
            let (heard, cycle) =
                (self.list_heard_elsewhere(runtime), runtime.environment.get_cycle_position().cycle);
            let list_awaited = || {
                mesh.get_zone_nodes(self.region)
                    .iter()
                    .copied()
                    .filter(|node| {
                        (!self.is_heard(*node, cycle) || is_provisional(*node))
                            && is_lacking(*node)
                            && !heard.contains(node)
                            && !self.is_delegated(&mesh, *node)
                    })
                    .collect()
            };
            let has_missing = membership.is_none_or(|membership| !membership.missing.is_empty());
            let policy = RetryPolicy {
                quiet_time: self.attempt.transit_time.unwrap_or_default() / 2,
                // The rest of the absent devices are polled when a link to them is reported to work again.
                max_repetition_count: if has_missing { u32::MAX } else { 1 },
                ..RetryPolicy::DEFAULT
            };
            let full_poll = self.attempt.full_poll.as_ref().filter(|_| is_open);
            // A table that arrives after the poll may refuse records, whose devices are then polled again.
            let get_key = |full_poll: &FullPoll| {
                (full_poll.first_cycle, self.attempt.is_checked, full_poll.delegation.shards.len())
            };
            let id = Digest::compute("poll", &(round, full_poll.map(get_key)));
            let call = runtime.publish_request(
                Topic::Poll(self.region),
                id,
                || RequestBody::Poll { round },
                |item| OutboundRequest {
                    policy,
                    ..OutboundRequest::new(Audience::Each, list_awaited(), item)
                },
            );
            // While records arrive, the others may be in a queue.
            if is_open {
                call.record_progress(self.attempt.last_arrival);
            }
        }
    }

    /// Returns whether the full poll has heard every device that was present in the previous one, or hears no more.
    pub(super) fn poll_full_poll(&mut self, runtime: &mut Runtime) -> Option<bool> {
        let FullPoll { poll_time, end, .. } =
            *self.attempt.full_poll.as_ref().filter(|full_poll| !full_poll.is_closed)?;
        if !runtime.environment.poll_deadline(Timer::FullPollEnd, end) {
            return Some(false);
        }
        let (transit_time, previous) =
            (self.get_transit_time(runtime), runtime.get_latest_proposal().clone());
        runtime.find_decided_table(self.region)?;
        if self.awaits_shards(runtime) {
            return Some(false);
        }
        let mesh = &runtime.environment.mesh;
        let (heard, cycle) =
            (self.list_heard_elsewhere(runtime), runtime.environment.get_cycle_position().cycle);
        let is_awaited = |node: &NodeId| {
            !self.is_delegated(mesh, *node)
                && !self.is_heard(*node, cycle)
                && !heard.contains(node)
                && self.is_expected(runtime, *node)
                && runtime.transport.is_reachable(&runtime.environment, *node)
        };
        let has_awaited = mesh.get_zone_nodes(self.region).iter().any(is_awaited);
        let has_provisional = self.pool.list_records().any(|record| {
            record.is_provisional && !record.proves_fault(mesh) && !self.is_delegated(mesh, record.node)
        });
        let deadline = (poll_time + transit_time * 3).max(self.attempt.last_arrival + transit_time);
        let absent_count = previous.get_header().map_or(0, |header| header.membership.absent.get_count());
        let grace = compute_grace_time(
            &runtime.environment.mesh,
            end - poll_time,
            transit_time,
            absent_count,
            has_provisional,
        );
        if grace.is_some_and(|grace| runtime.environment.poll_deadline(Timer::FullPollGrace, end + grace)) {
            return Some(true);
        }
        if has_provisional
            && !runtime
                .environment
                .poll_deadline(Timer::ProvisionalRecordTimeout, deadline.max(end + transit_time * 3))
        {
            return Some(false);
        }
        // Otherwise a second round would take far longer than a repeated poll. A finished poll has no further timeout.
        let is_repeated = runtime
            .rpc
            .get_call(Topic::Poll(self.region))
            .is_some_and(|call| call.is_finished() || call.get_timeout_count() >= POLL_TIMEOUT_COUNT);
        Some(
            !has_awaited
                || (runtime.environment.poll_deadline(Timer::FullPollTimeout, deadline) && is_repeated),
        )
    }

    /// Starts the scheduled full poll at the first reachable member, so that it does not depend on the path from the
    /// root. The others of the collecting site probe for that member, and one that has kept records stands in.
    pub(super) fn start_scheduled_full_poll(
        &mut self,
        runtime: &mut Runtime,
        sites: &Sites,
        is_first_member: bool,
    ) {
        let (position, node) = (runtime.environment.get_cycle_position(), runtime.environment.node);
        // Each full poll of an undecided round uses up one of its batches, so only the root asks for the last ones.
        if runtime.get_latest_proposal().used_cycles.contains(position.cycle)
            || self.attempt.drafts.get_count() >= TableStore::MAX_TABLES_PER_LEADER / 2
            || position.elapsed > position.window + runtime.environment.timing.get_round_time()
            || !runtime.environment.poll_scheduled_lead()
        {
            return;
        }
        let is_expected = position.is_in_window && sites.find_index(node) == Some(0);
        let is_standing_in =
            self.pool.list_records().next().is_some() && self.called_cycle != Some(position.cycle);
        if (is_first_member && is_expected) || is_standing_in {
            self.handle_collect(runtime, Some(position.cycle));
        } else if is_expected {
            let earlier = sites.list_members().into_iter().take_while(|member| *member != node);
            runtime.publish_probe(
                ProbeTarget::EarlierMembers(self.region),
                position.cycle,
                Audience::Any,
                || earlier.collect(),
            );
        }
    }
}
