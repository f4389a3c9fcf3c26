//! Leaves a full poll to the collecting sites of a region's shards, and takes their batches.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Collector;
use crate::crypto::Digest;
use crate::log::chunks::{AttestedChunk, compute_record_capacity};
use crate::log::poll_times::{get_shard_grace, polls_provisional};
use crate::log::pool::VerifiedRecord;
use crate::manifest::Committee;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Item, RequestBody, ShardPoll, Threshold};
use crate::{Instant, NodeId, ZoneId};

/// The part of a full poll that collecting sites do.
#[derive(Default)]
pub(super) struct Delegation {
    /// The shards whose sites are asked to poll.
    pub shards: BTreeSet<ZoneId>,
    /// For each shard with a batch from after the poll's earliest end: the devices for which its site waits no longer.
    waived: BTreeMap<ZoneId, BTreeSet<NodeId>>,
    /// The shards in which every other expected device has been heard.
    answered: BTreeSet<ZoneId>,
    /// When half of `shards` had answered.
    median_time: Option<Instant>,
}

/// In a region of several shards, returns the first signers of the site that summarizes the batches of this device, if it is
/// the first leader. They get the operands as those arrive and build the table too, so no delta is on the round's path.
pub(super) fn list_followers(runtime: &Runtime, region: ZoneId) -> Vec<NodeId> {
    let (mesh, node, configuration) =
        (&runtime.environment.mesh, runtime.environment.node, runtime.get_configuration());
    let sites = configuration.get_sites(mesh, region);
    let find_leader =
        |members: Vec<NodeId>| members.into_iter().find(|member| runtime.can_lead(sites, *member));
    if mesh.get_region_shards(region).len() == 1 || find_leader(sites.list_members()) != Some(node) {
        return Vec::new();
    }
    let mut others = sites.list_computing_members();
    others.retain(|member| sites.find_index(*member) != sites.find_index(node));
    let summarizer = find_leader(others).and_then(|leader| Some((leader, sites.find_site(leader)?)));
    summarizer.map_or_else(Vec::new, |(leader, site)| {
        runtime.list_first_signers(&Threshold::for_region_value(mesh, site), leader)
    })
}

/// Sends an operand of the next batch of `region` to the signers of `site` and to the followers, in one multicast.
pub(crate) fn send_operand(runtime: &mut Runtime, region: ZoneId, site: &Committee, item: &Item) {
    let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
    runtime.send_to_signers(&Threshold::for_batch(&mesh, configuration.get_sites(&mesh, region), site), item);
    runtime.send_item(Audience::Committee, &list_followers(runtime, region), item);
}

impl Collector {
    /// Returns the shards of the region that have a collecting site of their own.
    pub(super) fn list_shards(&self, runtime: &Runtime) -> BTreeSet<ZoneId> {
        let shards = runtime.environment.mesh.get_region_shards(self.region);
        shards.iter().copied().filter(|shard| *shard != self.region).collect()
    }

    /// Returns the id of the poll for the collecting leader `member`. Its successor gets a new one, which lists the records
    /// that have arrived meanwhile.
    fn compute_poll_id(&self, runtime: &Runtime, shard: ZoneId, member: NodeId) -> Option<Digest> {
        let key = (
            runtime.environment.node,
            self.attempt.round,
            shard,
            self.attempt.full_poll.as_ref()?.end.0,
            member,
        );
        Some(Digest::compute("shard poll", &key))
    }

    /// Takes the records of a batch that `source` offers.
    pub fn handle_shard_batch(&mut self, runtime: &mut Runtime, chunk: &Arc<AttestedChunk>, source: NodeId) {
        let header = &chunk.batch.header;
        for (index, record) in chunk.batch.records.iter().enumerate() {
            let source = if source == header.leader { record.node } else { source };
            self.handle_verified_record(
                runtime,
                (VerifiedRecord::Attested(chunk.clone(), index), source),
                false,
                false,
            );
        }
        let capacity = compute_record_capacity(runtime.environment.mesh.get_zone_nodes(header.shard).len());
        for pool in [&mut self.pool, &mut self.deferred] {
            pool.limit_shard(header.shard, capacity * 3 / 4);
        }
        if let Some((full_poll, waived)) = self.attempt.full_poll.as_mut().zip(header.waived.as_ref()) {
            let nodes = runtime.environment.mesh.get_zone_nodes(header.shard).iter();
            full_poll
                .delegation
                .waived
                .entry(header.shard)
                .or_default()
                .extend(nodes.filter(|node| waived.contains(**node)));
        }
    }

    /// Returns whether the pool has a record of `node` that ends the full poll's wait for it.
    fn has_final_record(&self, runtime: &Runtime, node: NodeId) -> bool {
        self.is_heard(node, runtime.environment.get_cycle_position().cycle)
            && !(polls_provisional(&runtime.environment.mesh)
                && self.pool.find_record(node).is_some_and(|record| record.is_provisional))
    }

    /// Notes the shards that are complete. Their records may have come from several leaders, or directly.
    fn update_answers(&mut self, runtime: &Runtime) -> Option<()> {
        let Delegation { waived, answered, .. } = &self.attempt.full_poll.as_ref()?.delegation;
        let is_complete = |(shard, waived): &(&ZoneId, &BTreeSet<NodeId>)| {
            let is_settled = |node: &NodeId| {
                waived.contains(node)
                    || self.has_final_record(runtime, *node)
                    || !self.is_expected(runtime, *node)
            };
            !answered.contains(shard)
                && runtime.environment.mesh.get_zone_nodes(**shard).iter().all(is_settled)
        };
        let complete = Vec::from_iter(waived.iter().filter(is_complete).map(|(shard, _)| *shard));
        self.attempt.full_poll.as_mut()?.delegation.answered.extend(complete);
        Some(())
    }

    /// Sends the pool's chunks to the members that have become signers or followers, before a batch waits for them.
    pub(super) fn inform_signers(&mut self, runtime: &mut Runtime, threshold: &Threshold) {
        let mut recipients = list_followers(runtime, self.region);
        if recipients.is_empty() {
            return self.informed.clear();
        }
        recipients.extend(runtime.list_first_signers(threshold, runtime.environment.node));
        let informed = core::mem::replace(&mut self.informed, recipients.clone());
        recipients.retain(|member| !informed.contains(member) && *member != runtime.environment.node);
        for chunk in self.pool.list_chunks().filter(|_| !recipients.is_empty()) {
            let table = runtime.find_decided_table(self.region).map(|table| &**table);
            let item = chunk.build_reply(&runtime.environment.mesh, Some(self.attempt.round), table);
            runtime.send_item(Audience::Committee, &recipients, &item);
        }
    }

    /// Drops the records whose collecting sites the latest decision has changed, since no signer could verify their batches.
    pub(super) fn drop_unverifiable_records(&mut self, runtime: &Runtime) {
        let (environment, configuration) = (&runtime.environment, runtime.get_configuration());
        let is_unverifiable = |record: &VerifiedRecord| {
            let VerifiedRecord::Attested(chunk, _) = record else { return false };
            chunk.site != *configuration.get_collecting_site(&environment.mesh, chunk.batch.header.shard)
        };
        for pool in [&mut self.pool, &mut self.deferred] {
            pool.take_records(|pooled| is_unverifiable(&pooled.record));
        }
    }

    fn build_shard_poll(&self, runtime: &Runtime, shard: ZoneId, cycle: Option<u64>) -> ShardPoll {
        let nodes = runtime.environment.mesh.get_zone_nodes(shard).iter().copied();
        ShardPoll {
            round: self.attempt.round,
            shard,
            cycle,
            held: nodes.clone().filter(|node| self.has_final_record(runtime, *node)).collect(),
            optional: nodes.filter(|node| !self.is_expected(runtime, *node)).collect(),
        }
    }

    /// Asks the collecting sites that have not answered the open full poll. This leader polls the devices of a site that
    /// cannot sign or stays silent.
    pub(super) fn poll_shards(&mut self, runtime: &mut Runtime) -> Option<()> {
        self.update_answers(runtime);
        let full_poll =
            self.attempt.full_poll.as_ref().filter(|poll| !poll.is_closed && self.attempt.is_checked)?;
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let Delegation { shards, answered, .. } = &full_poll.delegation;
        let remaining = full_poll.end - runtime.environment.now;
        let work_time =
            remaining + get_shard_grace(&runtime.environment, self.attempt.transit_time.unwrap_or_default());
        let mut failed = Vec::new();
        for &shard in shards.difference(answered) {
            let site = configuration.get_collecting_site(&mesh, shard);
            let reachable = runtime.transport.list_reachable(&runtime.environment, &site.members);
            let id = self.compute_poll_id(runtime, shard, *reachable.first().or(site.members.first())?)?;
            let is_new = runtime.rpc.get_call(Topic::Collect(shard)).is_none_or(|call| call.get_id() != id);
            let body = is_new.then(|| self.build_shard_poll(runtime, shard, full_poll.cycle));
            runtime.publish_request(
                Topic::Collect(shard),
                id,
                || body.map_or(RequestBody::Probe, RequestBody::PollShard),
                |item| OutboundRequest {
                    policy: RetryPolicy { work_time, ..RetryPolicy::DEFAULT },
                    ..OutboundRequest::new(Audience::Any, site.members.clone(), item)
                },
            );
            if !Threshold::for_region_value(&mesh, site).is_met(&mesh, &reachable)
                || runtime.has_tried_all(Topic::Collect(shard))
            {
                failed.push(shard);
            }
        }
        self.attempt.full_poll.as_mut()?.delegation.shards.retain(|shard| !failed.contains(shard));
        Some(())
    }

    /// Returns whether the full poll still waits for a collecting site. Once half of them have answered, the others get as
    /// long again, and at least the time that a silent device costs them.
    pub(super) fn awaits_shards(&mut self, runtime: &mut Runtime) -> bool {
        let (environment, transit_time) =
            (&mut runtime.environment, self.attempt.transit_time.unwrap_or_default());
        let Some(full_poll) = &mut self.attempt.full_poll else { return false };
        let Delegation { shards, answered, median_time, .. } = &mut full_poll.delegation;
        let awaited_count = shards.difference(answered).count();
        if 2 * awaited_count <= shards.len() {
            median_time.get_or_insert(environment.now);
        }
        let deadline = match *median_time {
            Some(time) => time + (time - full_poll.end).max(get_shard_grace(environment, transit_time)),
            None => full_poll.end + environment.timing.get_round_timeout() / 2,
        };
        awaited_count > 0 && !environment.poll_deadline(Timer::ShardCarry, deadline)
    }
}
