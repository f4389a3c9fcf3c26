//! Sends the requests by which a region's leader gets records: polls of shards and devices, probes, and its takeover.

use alloc::vec::Vec;

use super::RegionLeader;
use crate::crypto::Digest;
use crate::log::batches::Batches;
use crate::log::poll_times::{compute_early_lead, get_shard_grace};
use crate::rpc::{OutboundRequest, ProbeTarget, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{RequestBody, Threshold};
use crate::{Instant, NodeId, Round};

/// A full poll that started late ends after this many unanswered polls.
const POLL_TIMEOUT_COUNT: u32 = 2;
/// The least interval between the repetitions of a closed full poll doubles up to this many times.
const MAX_REPETITION_DOUBLING_COUNT: u32 = 4;

impl RegionLeader {
    /// Asks the devices to repeat the records that an earlier boot of this leader may have confirmed. Their receipts last
    /// for a round's timeout. The devices that report by themselves at once, as after a power failure, are left out.
    pub(super) fn announce_takeover(&mut self, runtime: &mut Runtime) {
        let (mesh, now, timing) =
            (runtime.environment.mesh.clone(), runtime.environment.now, runtime.environment.timing);
        let is_first_round = runtime.get_device_state().ancestry.confirmed_round == Round(0)
            && runtime.get_next_round() <= mesh.get_base_round().get_next();
        let time = *self.takeover_time.get_or_insert(if is_first_round { Instant::NEVER } else { now });
        // The scheduled full poll asks for all records anyway.
        let environment = &runtime.environment;
        let is_poll_next =
            !runtime.get_latest_proposal().used_cycles.contains(environment.get_cycle_position().cycle)
                && (environment.get_due_cycle().is_some() || !environment.has_spare_time())
                && mesh.has_collecting_sites();
        if time != Instant::NEVER
            && !is_poll_next
            && now < time + timing.get_round_timeout()
            && runtime.environment.poll_deadline(Timer::TakeoverAnnouncement, time + timing.get_timeout(0))
        {
            let unheard = mesh
                .get_zone_nodes(self.region)
                .iter()
                .copied()
                .filter(|node| !self.collector.intake.has_arrived(*node));
            runtime.publish_request(
                Topic::Takeover(self.region),
                Digest::default(),
                || RequestBody::Takeover,
                |item| OutboundRequest {
                    policy: RetryPolicy::ONCE,
                    ..OutboundRequest::new(Audience::Each, unheard.collect(), item)
                },
            );
        }
    }

    /// Starts the scheduled full poll at the first reachable member, so that it does not depend on the path from the
    /// root. The others of the first site probe for that member, and one that has kept records stands in.
    pub(super) fn start_scheduled_poll(&mut self, runtime: &mut Runtime, batches: &Batches) -> Option<()> {
        let is_standing_in = self.run_collector(runtime, batches, |collector, context, _| {
            collector.find_scheduled_role(context)
        })?;
        runtime.environment.poll_scheduled_lead().then_some(())?;
        let (position, node, configuration) =
            (runtime.environment.get_cycle_position(), runtime.environment.node, runtime.get_configuration());
        let sites = configuration.get_sites(&runtime.environment.mesh, self.region);
        let is_expected = position.is_in_window && sites.find_index(node) == Some(0);
        if is_standing_in || (is_expected && self.find_rank(runtime) == Some(0)) {
            self.handle_collect(runtime, batches, Some(position.cycle));
        } else if is_expected {
            let earlier = sites.list_members().into_iter().take_while(|member| *member != node);
            runtime.publish_probe(
                ProbeTarget::EarlierMembers(self.region),
                position.cycle,
                Audience::Any,
                || earlier.collect(),
            );
        }
        Some(())
    }

    /// Asks the collecting sites that have not answered the full poll. The successor of a collecting leader gets a new request,
    /// which lists the records that have arrived meanwhile.
    pub(super) fn poll_shards(&mut self, runtime: &mut Runtime, batches: &Batches) -> Option<()> {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let can_sign = |shard| {
            let site = configuration.get_collecting_site(&mesh, shard);
            let reachable = runtime.transport.list_reachable(&runtime.environment, &site.members);
            Threshold::for_region_value(&mesh, site).is_met(&mesh, &reachable)
        };
        self.collector.get_full_poll_mut()?.restore_shards(runtime.transport.get_recovery_time(), can_sign);
        self.run_collector(runtime, batches, |collector, context, _| collector.update_shards(context));
        let poll = self.collector.get_delegating_poll()?;
        let (environment, key) =
            (&runtime.environment, (runtime.environment.node, self.collector.get_round(), poll.end.0));
        let grace = get_shard_grace(environment, self.transit_time.0);
        let work_time = (poll.end - environment.now).min(compute_early_lead(environment) / 3) + grace;
        // At the start of a cycle, the request would meet relays that have yet to be tested.
        let start = environment.now
            + (poll.end - environment.now).saturating_sub(compute_early_lead(environment) * 8 / 5);
        let shards = poll.list_awaited_shards().map(|shard| (shard, poll.find_batch_deadline(shard, grace)));
        let shards = Vec::from_iter(shards);
        runtime.environment.poll_deadline(Timer::FullPollStart, start).then_some(())?;
        for (shard, batch_deadline) in shards {
            let (site, topic) = (configuration.get_collecting_site(&mesh, shard), Topic::Collect(shard));
            let reachable = runtime.transport.list_reachable(&runtime.environment, &site.members);
            let id = Digest::compute("shard poll", &(key, shard, reachable.first()));
            let now = runtime.environment.now;
            // The batches are the only answer to the first copy, and each repetition lists the records that have arrived.
            let is_due = runtime.rpc.get_call(topic).filter(|call| call.get_id() == id).is_none_or(|call| {
                batch_deadline.into_iter().for_each(|time| call.record_progress(time));
                call.is_due(now)
            });
            let request = self.run_collector(runtime, batches, |collector, context, _| {
                let poll = collector.get_full_poll().filter(|_| is_due)?;
                Some(poll.build_shard_poll(context, &collector.intake, shard))
            });
            let item = request.map(|request| runtime.sign_request(id, RequestBody::PollShard(request)));
            if let Some(item) = item {
                let build_request = || OutboundRequest {
                    // A link that returns elsewhere says nothing about a batch that is not due yet.
                    policy: RetryPolicy {
                        work_time,
                        keeps_backoff: batch_deadline.is_some(),
                        ..RetryPolicy::DEFAULT
                    },
                    ..OutboundRequest::new(Audience::Any, site.members.clone(), item.clone())
                };
                runtime.rpc.publish_topic(topic, id, build_request).supply_repetition(&item);
            } else {
                runtime.rpc.keep_topic(topic);
            }
            if !Threshold::for_region_value(&mesh, site).is_met(&mesh, &reachable)
                || runtime.has_tried_all(topic)
            {
                self.collector.get_full_poll_mut()?.withdraw_shard(runtime.environment.now, shard);
            }
        }
        Some(())
    }

    /// Asks the shards that a closed full poll lacks again, until its round has a proposal. A round that waits for other regions
    /// then also counts the devices that an outage has kept from this poll. The interval doubles. After a link has returned, it
    /// doubles only with the repetitions that have asked a shard, since links return all the time while devices restart.
    pub(super) fn repeat_shard_polls(&mut self, runtime: &mut Runtime, batches: &Batches) -> Option<()> {
        let close_time = self.collector.get_full_poll().filter(|poll| poll.count_shards() > 0)?.close_time?;
        let (now, previous) = (runtime.environment.now, self.repetition_time.max(close_time));
        let grace = get_shard_grace(&runtime.environment, self.transit_time.0);
        let has_recovered = runtime.transport.get_recovery_time() > previous;
        if self.repetition_time < close_time {
            self.repetition_count = 0;
        }
        let min_interval =
            grace * (1 << self.repetition_count.saturating_sub(1).min(MAX_REPETITION_DOUBLING_COUNT));
        let interval =
            if has_recovered { min_interval } else { min_interval.max(grace + (previous - close_time)) };
        runtime.environment.poll_deadline(Timer::PollRepetition, previous + interval).then_some(())?;
        self.repetition_time = now;
        runtime.environment.request_pass();
        let requests = self.run_collector(runtime, batches, |collector, context, _| {
            let poll = collector.get_full_poll().filter(|_| !collector.is_poll_sufficient(context))?;
            let intake = &collector.intake;
            let shards = poll.list_incomplete_shards(context, intake, has_recovered).into_iter();
            Some(Vec::from_iter(shards.map(|shard| poll.build_shard_poll(context, intake, shard))))
        })?;
        self.repetition_count += u32::from(!requests.is_empty());
        for poll in requests {
            let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
            let members = &configuration.get_collecting_site(&mesh, poll.shard).members;
            let id = Digest::compute("repeated shard poll", &(runtime.environment.node, now.0));
            let request = runtime.sign_request(id, RequestBody::PollShard(poll));
            runtime.send_item(Audience::Any, members, &request);
        }
        Some(())
    }

    /// Polls the devices that the full poll lacks, or at the first member those that the latest round has lacked. Until then it
    /// tests the routes to the other sites. Returns whether the poll is finished or has been repeated.
    pub(super) fn poll_devices(&mut self, runtime: &mut Runtime, batches: &Batches) -> bool {
        let (round, topic) = (self.collector.get_round(), Topic::Poll(self.region));
        let id =
            self.run_collector(runtime, batches, |collector, context, _| collector.compute_poll_id(context));
        let (start, latest) =
            (self.collector.get_full_poll().map(|poll| poll.start), runtime.get_latest_proposal().clone());
        if start.is_some_and(|start| !runtime.environment.poll_deadline(Timer::FullPollStart, start)) {
            let configuration = runtime.get_configuration();
            let sites = configuration.get_sites(&runtime.environment.mesh, self.region);
            let list_leaders =
                || sites.list_computing_members().into_iter().take(sites.0.len() - 1).collect();
            runtime.publish_probe(
                ProbeTarget::Routes(Some(self.region)),
                round.0,
                Audience::Each,
                list_leaders,
            );
            return false;
        }
        let has_missing = match latest.get_header() {
            _ if start.is_some() => true,
            Some(header) if self.find_rank(runtime) == Some(0) => !header.membership.missing.is_empty(),
            _ => return false,
        };
        let policy = RetryPolicy {
            quiet_time: self.transit_time.0 / 2,
            // The rest of the absent devices are polled when a link to them is reported to work again.
            max_repetition_count: if has_missing { u32::MAX } else { 1 },
            ..RetryPolicy::DEFAULT
        };
        let nodes = match runtime.rpc.get_call(topic).is_none_or(|call| call.get_id() != id) {
            true => self.run_collector(runtime, batches, |collector, context, _| {
                collector.list_polled_devices(context)
            }),
            false => Vec::new(),
        };
        let complete = |item| OutboundRequest { policy, ..OutboundRequest::new(Audience::Each, nodes, item) };
        // The answers to a poll would bypass the collecting sites.
        let mesh = &runtime.environment.mesh;
        let is_reminder = start.is_none()
            && mesh.get_policy().input_replicas > 0
            && mesh.get_region_shards(self.region).len() > 1;
        let build_body =
            || if is_reminder { RequestBody::Missed { round } } else { RequestBody::Poll { round } };
        let call = runtime.publish_request(topic, id, build_body, complete);
        // While records arrive, the others may be in a queue.
        if start.is_some() {
            call.record_progress(self.collector.intake.last_arrival);
        }
        call.is_finished() || call.get_timeout_count() >= POLL_TIMEOUT_COUNT
    }

    /// Stops polling the `answered` devices.
    pub(super) fn end_polls(&self, runtime: &mut Runtime, answered: impl IntoIterator<Item = NodeId>) {
        if let Some(call) = runtime.rpc.get_call(Topic::Poll(self.region)) {
            answered.into_iter().for_each(|node| call.remove_recipient(node));
        }
    }
}
