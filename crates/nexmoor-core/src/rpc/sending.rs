//! Chooses the recipients and routes of a call, and hands its copies to the transport.

use alloc::vec::Vec;

use super::retry::{Conditions, RoundTrips};
use super::{Call, OutboundRequest};
use crate::crypto::encode_value;
use crate::environment::Environment;
use crate::ids::collect_unique_ids;
use crate::manifest::Medium;
use crate::timer::Timer;
use crate::topology::PathChoice;
use crate::transport::{Audience, Delivery, Transport, complete_signers};
use crate::{Instant, NodeId};

/// The hops by which the computing sites of one region differ without any failed link, at most.
const MAX_DETOUR_HOPS: usize = 12;

pub(super) struct Sender<'a> {
    pub environment: &'a mut Environment,
    pub transport: &'a mut Transport,
    pub round_trips: &'a RoundTrips,
}

impl Sender<'_> {
    fn is_reachable(&self, node: NodeId) -> bool {
        self.transport.is_reachable(self.environment, node)
    }

    /// Returns those of `nodes` that are much farther away than the nearest.
    fn list_distant(&mut self, nodes: &[NodeId]) -> Vec<NodeId> {
        let route =
            self.transport.plan_route(self.environment, nodes, Delivery::Paths(PathChoice::Direct), false);
        let reachable = nodes.iter().filter(|node| self.is_reachable(**node));
        let distances = Vec::from_iter(reachable.map(|node| (route.list_relays(*node).count(), *node)));
        let limit =
            distances.iter().min().map_or(0, |(hop_count, _)| hop_count + hop_count / 4 + MAX_DETOUR_HOPS);
        distances.into_iter().filter(|(hop_count, _)| *hop_count > limit).map(|(_, node)| node).collect()
    }

    /// Returns the recipients that `call` goes to now.
    fn select_targets(&mut self, call: &Call) -> Vec<NodeId> {
        let OutboundRequest { audience, recipients, threshold, is_eager, policy, .. } = &call.request;
        match threshold {
            _ if *audience == Audience::Any => {
                let distant = if policy.avoids_detours { self.list_distant(recipients) } else { Vec::new() };
                let get_penalty = |node| (self.transport.is_degraded(node), distant.contains(&node));
                Vec::from_iter(call.select_recipient(|node| self.is_reachable(node), get_penalty))
            }
            Some(threshold) if call.get_timeout_count() == 0 => {
                let mut signers = self.transport.select_signers(self.environment, threshold);
                signers.retain(|node| !is_eager || *node == self.environment.node);
                signers.extend(&call.hedge.spares);
                collect_unique_ids(signers.into_iter().filter(|node| recipients.contains(node)))
            }
            _ => recipients.clone(),
        }
    }

    /// Adds to the targets of `call` enough members to replace those that have not voted within the hedge delay.
    fn hedge_call(&mut self, call: &mut Call) {
        let Some(threshold) = call.request.threshold.as_ref() else { return };
        // The queue that the request has joined is known only after the pass that has sent it.
        if let Some(queue_time) = call.hedge.queue_time.take_if(|time| *time < self.environment.now) {
            call.hedge.time = call.hedge.time.map(|time| time + (self.environment.drain_end - queue_time));
        }
        if call.get_timeout_count() > 0
            || call.hedge.time.is_some_and(|time| !self.environment.poll_deadline(Timer::SignerHedge, time))
        {
            return;
        }
        let first_signers = self.transport.select_signers(self.environment, threshold);
        // A queue at this device explains the delay, and further requests would lengthen it.
        let is_queued = self.environment.drain_time > self.environment.timing.get_hedge_delay(1) / 2;
        if call.hedge.time.is_none() {
            call.hedge.operand_bytes = self.transport.take_operand_bytes();
            // Where frames collide, the hedge delay already includes a burst at the leader.
            let medium = self.environment.mesh.get_manifest().radio.medium;
            call.hedge.queue_time = (medium == Medium::Ideal).then_some(self.environment.now);
        } else if !is_queued {
            let mut candidates = self.transport.list_reachable(self.environment, &call.request.recipients);
            candidates.retain(|node| !first_signers.contains(node) && !call.hedge.spares.contains(node));
            let is_met = |signers: &[NodeId]| self.transport.can_meet(self.environment, threshold, signers);
            call.hedge.spares.extend(complete_signers(&call.list_signers(), &candidates, is_met));
            (call.request.is_eager, call.link_revision) = (false, None);
            if candidates.is_empty() {
                call.hedge.time = Some(Instant::NEVER);
                return;
            }
        }
        let asked = [first_signers, call.hedge.spares.clone()].concat();
        let hop_count =
            self.transport.plan_route(self.environment, &asked, Delivery::Tree, false).get_height();
        // A spare member needs every operand, so hedging waits about as long as it would take.
        let radio = self.environment.mesh.get_manifest().radio;
        let delay = self
            .environment
            .timing
            .get_hedge_delay(hop_count)
            .max(radio.estimate_relay_time(call.hedge.operand_bytes as u32) / 2)
            .max(call.request.policy.response_time);
        let time = self.environment.now + delay * (1 + call.hedge.spares.len() as u32);
        self.environment.poll_deadline(Timer::SignerHedge, *call.hedge.time.insert(time));
    }

    /// Makes the next copies of `call` avoid the relays toward the targets that have not answered.
    fn penalize_route(&mut self, call: &Call) {
        let Some(route) = call.route.as_ref().filter(|_| !call.timer.is_confirmed) else { return };
        let timeout_count = if call.request.policy.is_lease { u32::MAX } else { call.get_timeout_count() };
        let silent = call.targets.iter().copied().filter(|target| call.request.recipients.contains(target));
        self.transport.penalize_route(self.environment, route, silent, timeout_count);
    }

    /// Sends what `call` has for a new value, for a timeout, or for recipients that have become reachable.
    pub fn advance_call(&mut self, call: &mut Call) {
        self.hedge_call(call);
        let environment = &*self.environment;
        // A link that returns elsewhere says nothing about unreachable recipients. One that becomes reachable gets a copy at once.
        let recovery_time = match environment.mesh.has_collecting_sites() && call.targets.is_empty() {
            true => self.transport.get_cycle_start(),
            false => self.transport.get_recovery_time(),
        };
        let conditions = Conditions {
            now: environment.now,
            min_timeout: environment.timing.get_timeout(0),
            is_backlogged: environment.is_backlogged,
            queueing_allowance: environment.get_queueing_allowance(),
            is_cut_off: !call.request.recipients.iter().any(|node| self.is_reachable(*node)),
            recovery_time,
        };
        let (is_due, revision) = (call.poll_timeout(&conditions), Some(self.transport.get_link_revision()));
        if is_due {
            self.penalize_route(call);
            let Environment { mesh, verifier, .. } = &*self.environment;
            call.update_collector(|collector| collector.verify_pending_votes(mesh, &**verifier));
            call.record_timeout(&conditions);
        }
        if core::mem::replace(&mut call.link_revision, revision) != revision || is_due {
            self.send_request(call, is_due);
        }
        if let Some(deadline) = call.timer.get_deadline() {
            self.environment.poll_deadline(Timer::RequestTimeout, deadline);
        }
    }

    fn send_request(&mut self, call: &mut Call, is_due: bool) {
        let (selected, unsent) = (self.select_targets(call), core::mem::take(&mut call.unsent));
        let reachable = Vec::from_iter(selected.iter().copied().filter(|node| self.is_reachable(*node)));
        let (added, kept): (Vec<NodeId>, Vec<NodeId>) =
            reachable.iter().partition(|node| call.route.is_some() && !call.targets.contains(node));
        let (
            Self { environment, transport, round_trips },
            OutboundRequest { audience, data, request, signers, .. },
        ) = (self, &call.request);
        let delivery = Delivery::from_audience(*audience, PathChoice::Direct);
        let committee = kept.first().and_then(|leader| {
            let threshold = signers.iter().find(|threshold| threshold.members.contains(leader))?;
            Some(transport.list_first_signers(environment, threshold, *leader))
        });
        for item in &unsent {
            // A request that follows its data asks only the leader.
            match committee.as_ref().filter(|_| data.is_empty() || item != request) {
                Some(signers) => transport.queue_shared_operand(signers, item),
                None => transport.queue_item(delivery, &kept, item, false),
            }
        }
        data.iter().for_each(|item| transport.queue_item(delivery, &added, item, false));
        // Only a repetition goes to an unreachable recipient, which tests whether it still is.
        transport.queue_item(delivery, if is_due { &selected } else { &added }, request, true);
        if call.timer.get_send_time().is_none() || is_due || !added.is_empty() {
            let data_bytes = encode_value(if added.is_empty() { &unsent } else { data }).len();
            let byte_count = (data_bytes + encode_value(request).len()) as u32;
            let route = transport.plan_route(
                environment,
                if is_due { &selected } else { &reachable },
                delivery,
                true,
            );
            // A refusal or a failed link says nothing about the way to the next recipient.
            if !is_due && !added.is_empty() && *audience == Audience::Any {
                call.timer.reset_backoff();
            }
            let (timing, hop_count) = (environment.timing, route.get_height());
            let airtime =
                timing.add_contention(environment.mesh.get_manifest().radio.get_airtime(3 * byte_count));
            let transit_time =
                round_trips.compute_timeout(timing.get_timeout(3 * hop_count), hop_count) + airtime;
            let now = environment.now;
            call.record_transmission((now, transit_time), !added.is_empty(), |limit| {
                environment.generate_jitter(limit)
            });
            call.route = Some(route);
        }
        call.targets = reachable;
    }
}
