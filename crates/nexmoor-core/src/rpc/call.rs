//! The state of one published topic: who has answered, and what is due.

use alloc::vec::Vec;

use super::failover::{Failover, SILENCE_LIMIT};
use super::retry::{Conditions, RetryTimer};
use super::{OutboundRequest, RetryPolicy};
use crate::crypto::Digest;
use crate::time::Duration;
use crate::topology::Route;
use crate::transport::Audience;
use crate::wire::{ConfirmationStatus, Item, Signatures, VoteCollector};
use crate::{Instant, Mesh, NodeId};

/// The requests to spare members, which go out before the first timeout.
#[derive(Default)]
pub(super) struct Hedge {
    /// When further members are asked to sign.
    pub time: Option<Instant>,
    /// When the request was queued, until `time` includes its wait in this device's queue.
    pub queue_time: Option<Instant>,
    /// The size of the operands that a spare member would fetch.
    pub operand_bytes: usize,
    pub spares: Vec<NodeId>,
}

/// A request that is repeated until it is answered. Its caller reads it and reports events, and sets no timer.
pub(crate) struct Call {
    id: Digest,
    /// Its recipients are those that have yet to answer.
    pub(super) request: OutboundRequest,
    pub(super) is_published: bool,
    pub(super) unsent: Vec<Item>,
    /// The recipients that were reachable when the request was last sent, and the route that it took.
    pub(super) targets: Vec<NodeId>,
    pub(super) route: Option<Route>,
    /// The revision of the link state for which `targets` were selected.
    pub(super) link_revision: Option<u64>,
    pub(super) timer: RetryTimer,
    pub(super) hedge: Hedge,
    failover: Failover,
    /// Whether the caller has released a repetition in this pass, under [`RetryPolicy::is_paced`].
    is_released: bool,
    /// Present if the request has a threshold.
    collector: Option<VoteCollector>,
}

impl Call {
    pub(super) fn new(id: Digest, request: OutboundRequest, previous: Option<Self>) -> Self {
        // Only an anycast keeps its recipient from one value to the next.
        let previous = previous.filter(|_| request.audience == Audience::Any);
        let (sent, targets, route, failover) = previous.map_or_else(Default::default, |previous| {
            (previous.request.data, previous.targets, previous.route, previous.failover)
        });
        let unsent = request.data.iter().filter(|item| !sent.contains(item));
        Self {
            id,
            unsent: unsent.chain((!request.policy.is_paced).then_some(&request.request)).cloned().collect(),
            collector: request.threshold.clone().map(|threshold| VoteCollector::new(id, threshold)),
            timer: RetryTimer::new(request.policy),
            request,
            is_published: true,
            targets,
            route,
            link_revision: None,
            hedge: Hedge::default(),
            failover,
            is_released: false,
        }
    }

    pub fn get_id(&self) -> Digest {
        self.id
    }

    /// Returns the signatures on the id, once they meet the threshold.
    pub fn get_certificate(&self) -> Option<&Signatures> {
        self.collector.as_ref()?.get_certificate()
    }

    pub(super) fn list_signers(&self) -> Vec<NodeId> {
        self.collector.as_ref().map_or_else(Vec::new, VoteCollector::list_signers)
    }

    pub fn get_timeout_count(&self) -> u32 {
        self.timer.timeout_count
    }

    /// Returns the recipient that an anycast was last sent to.
    pub fn get_target(&self) -> Option<NodeId> {
        self.targets.first().copied()
    }

    /// Returns the recipients that have not answered.
    pub fn get_pending_recipients(&self) -> &[NodeId] {
        &self.request.recipients
    }

    /// Returns whether the request needs no further transmission.
    pub fn is_finished(&self) -> bool {
        self.get_certificate().is_some() || self.request.recipients.is_empty()
    }

    /// Returns whether the request has been neither confirmed nor repeated.
    pub fn is_awaiting_first_reply(&self) -> bool {
        !self.timer.is_confirmed && self.timer.timeout_count == 0
    }

    /// Returns whether the timeout has expired at `now`.
    pub fn is_due(&self, now: Instant) -> bool {
        self.timer.is_due(now)
    }

    /// Returns whether the request has gone unanswered for longer than a loss or a queue explains, or too many signers have
    /// refused it.
    pub fn is_stuck(&self) -> bool {
        let OutboundRequest { threshold, recipients, .. } = &self.request;
        threshold.as_ref().is_some_and(|threshold| {
            self.get_certificate().is_none()
                && (recipients.is_empty() || self.list_signers().len() + recipients.len() < threshold.count)
        }) || (!self.is_finished() && self.timer.timeout_count >= SILENCE_LIMIT)
    }

    /// Returns whether a signer has refused the statement, and the others that are reachable cannot meet its threshold.
    pub fn is_refused(&self, mesh: &Mesh, is_reachable: impl Fn(NodeId) -> bool) -> bool {
        let OutboundRequest { threshold, recipients, .. } = &self.request;
        threshold.as_ref().is_some_and(|threshold| {
            let pending = recipients.iter().copied().filter(|node| is_reachable(*node));
            self.list_signers().len() + recipients.len() < threshold.members.len()
                && !threshold.is_met(mesh, &Vec::from_iter(self.list_signers().into_iter().chain(pending)))
        })
    }

    /// Returns whether an anycast has passed over each of its recipients that is reachable.
    pub fn has_tried_all(&self, is_reachable: impl Fn(NodeId) -> bool) -> bool {
        self.request
            .recipients
            .iter()
            .all(|node| self.failover.skipped.contains(node) || !is_reachable(*node))
    }

    /// Records that `node` has answered. One answer finishes an anycast.
    pub fn remove_recipient(&mut self, node: NodeId) {
        let OutboundRequest { audience, recipients, .. } = &mut self.request;
        recipients.retain(|recipient| *recipient != node && *audience != Audience::Any);
    }

    /// Records that the request has had its effect, or awaits no reply. What is still unsent leaves, and nothing is repeated.
    pub fn record_completion(&mut self) {
        self.timer.stop_timeouts();
    }

    /// Records that at `time` there was evidence of the answer being on its way, such as the answers of other recipients.
    pub fn record_progress(&mut self, time: Instant) {
        let quiet_end = time + self.request.policy.quiet_time;
        self.timer.delay_timeout(quiet_end);
        self.failover.start = self.failover.start.max(quiet_end);
    }

    /// Makes `item` the request, and releases its repetition if that is due in this pass.
    pub fn supply_repetition(&mut self, item: &Item) {
        self.request.request.clone_from(item);
        self.is_released = true;
    }

    /// Records that the reply has arrived garbled. Its way is not congested, so the request is repeated at once.
    pub fn record_garbled_reply(&mut self, now: Instant) {
        self.end_backoff(now);
        self.timer.expire_timeout(now);
    }

    fn end_backoff(&mut self, time: Instant) {
        if self.timer.end_backoff(time) {
            self.failover.skipped.clear();
        }
    }

    /// Returns whether the request is repeated now.
    pub(super) fn poll_timeout(&mut self, conditions: &Conditions) -> bool {
        if self.timer.has_stalled(conditions) {
            (self.failover.start, self.failover.silence_count) = (conditions.now, 0);
            self.timer.is_confirmed = true;
        }
        self.end_backoff(conditions.recovery_time);
        self.timer.wait_for_queues(conditions);
        let is_released = core::mem::take(&mut self.is_released) || !self.request.policy.is_paced;
        is_released && self.timer.is_due(conditions.now)
    }

    /// Counts a timeout, and passes over the recipient of an anycast that is silent or has had its time.
    pub(super) fn record_timeout(&mut self, conditions: &Conditions) {
        let RetryPolicy { failover_time, .. } = self.request.policy;
        let failover_time = failover_time.saturating_add(conditions.queueing_allowance);
        let has_failed =
            self.failover.record_timeout(conditions.now, self.timer.record_timeout(), failover_time);
        if has_failed && self.request.audience == Audience::Any {
            self.failover.skip_recipients(&self.targets);
        }
    }

    /// Returns the recipient of an anycast. See [`Failover::select_recipient`].
    pub(super) fn select_recipient<P: Ord>(
        &self,
        is_reachable: impl Fn(NodeId) -> bool,
        get_penalty: impl Fn(NodeId) -> P,
    ) -> Option<NodeId> {
        self.failover.select_recipient(&self.request.recipients, is_reachable, get_penalty)
    }

    /// Starts the timeout of a copy that leaves at `now`. `is_new_target` says that it goes to another recipient.
    pub(super) fn record_transmission(
        &mut self,
        (now, transit_time): (Instant, Duration),
        is_new_target: bool,
        draw_jitter: impl FnOnce(Duration) -> Duration,
    ) {
        if is_new_target || self.timer.get_send_time().is_none() {
            self.failover.start_work(now);
        }
        if is_new_target {
            (self.failover.silence_count, self.timer.is_confirmed) = (0, false);
        }
        self.timer.start_timeout(now, transit_time, draw_jitter);
    }

    /// Applies `update`. Members whose votes it adds are asked no more, and those whose votes it drops are asked again.
    pub(super) fn update_collector(&mut self, update: impl FnOnce(&mut VoteCollector)) {
        let Some(collector) = &mut self.collector else { return };
        self.request.recipients.extend(collector.list_signers());
        update(collector);
        let signers = collector.list_signers();
        self.request.recipients.retain(|recipient| !signers.contains(recipient));
    }

    /// Returns whether a confirmation of `node` counts.
    pub(super) fn is_awaiting(&self, node: NodeId) -> bool {
        let is_anycast = self.request.audience == Audience::Any;
        if is_anycast { &self.targets } else { &self.request.recipients }.contains(&node)
    }

    /// Applies a verified confirmation of `node`.
    pub(super) fn handle_confirmation(&mut self, now: Instant, node: NodeId, status: ConfirmationStatus) {
        // The hedge delay only tests whether a vote is missing, which this signer has just stated.
        if matches!(status, ConfirmationStatus::Unable | ConfirmationStatus::Postponed) {
            self.hedge.time.iter_mut().filter(|time| **time != Instant::NEVER).for_each(|time| *time = now);
        }
        match status {
            ConfirmationStatus::Done => self.remove_recipient(node),
            ConfirmationStatus::Unable if self.request.threshold.is_some() => self.remove_recipient(node),
            _ if self.request.audience != Audience::Any => {}
            ConfirmationStatus::Working | ConfirmationStatus::Postponed => {
                self.failover.record_confirmation(now, status == ConfirmationStatus::Postponed);
                self.timer.is_confirmed = true;
                self.timer.delay_timeout(now + self.request.policy.work_time);
            }
            // Once every recipient has refused, only a timeout asks the next.
            ConfirmationStatus::Unable => {
                self.link_revision = self.link_revision.filter(|_| self.failover.skipped.contains(&node));
                self.timer.is_confirmed = true;
                self.failover.skip_recipients(&self.targets);
            }
        }
    }
}
