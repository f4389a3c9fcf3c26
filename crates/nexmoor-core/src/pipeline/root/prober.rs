//! Finds out which of a changing set of devices answer this device's probes.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::rpc::{OutboundRequest, ProbeTarget, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::transport::Audience;
use crate::wire::NodeSet;
use crate::wire::RequestBody;
use crate::{Instant, NodeId, Round};

/// A device counts as unresponsive after this many unanswered probes in a row. Each takes another route.
const PROBE_TIMEOUT_COUNT: u32 = 3;
/// The most devices that one probe adds to the pending ones.
pub(super) const MAX_ADDED_COUNT: usize = 64;
/// The most devices that are still probed although they are unreachable and have missed a probe. All of them would answer at once
/// when a partition ends, and one answer suffices to withdraw the reports of its links.
const MAX_CUT_OFF_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Prober {
    /// The serial of the current probe, and the timeouts of it that `pending` includes.
    probe: (u64, u32),
    /// The unanswered probes of each device. The count outlives rounds and cycles, which may be shorter than a timeout.
    pending: BTreeMap<NodeId, u32>,
    /// Those of `pending` beyond [`MAX_CUT_OFF_COUNT`].
    unprobed: BTreeSet<NodeId>,
    responsive: BTreeSet<NodeId>,
    /// The full poll and the cycle in which `responsive` was last cleared, and the time.
    last_reset: ((Round, u64), Instant),
    /// Whether it sends nothing, and keeps its counts.
    pub is_paused: bool,
}

impl Prober {
    /// Returns the devices that have left [`PROBE_TIMEOUT_COUNT`] probes unanswered.
    pub fn list_silent(&self) -> NodeSet {
        self.pending
            .iter()
            .filter(|(_, count)| **count >= PROBE_TIMEOUT_COUNT)
            .map(|(node, _)| *node)
            .collect()
    }

    /// Returns the devices that have left a probe unanswered, or will since no path leads to them.
    pub fn list_suspects(&self, runtime: &Runtime) -> NodeSet {
        let is_suspect = |(node, count): &(&NodeId, &u32)| {
            **count > 0 || !runtime.transport.is_reachable(&runtime.environment, **node)
        };
        self.pending.iter().filter(is_suspect).map(|(node, _)| *node).collect()
    }

    /// Has the devices for which `is_suspect` holds probed again, since an answer from before an outage says nothing about it.
    pub fn discard_answers(&mut self, is_suspect: impl Fn(NodeId) -> bool) {
        self.responsive.retain(|node| !is_suspect(*node));
    }

    pub fn get_responsive(&self) -> &BTreeSet<NodeId> {
        &self.responsive
    }

    /// Probes `suspects`, and returns whether each is known to be responsive or unresponsive. It adds no further device
    /// once `max_responsive_count` have answered.
    pub fn poll_probes(
        &mut self,
        runtime: &mut Runtime,
        target: ProbeTarget,
        suspects: &NodeSet,
        max_responsive_count: usize,
    ) -> bool {
        let environment = &runtime.environment;
        let (now, interval) = (
            environment.now,
            (runtime.get_latest_proposal().full_poll_round, environment.get_cycle_position().cycle),
        );
        if self.last_reset.0 != interval && now >= self.last_reset.1 + environment.timing.get_round_timeout()
        {
            (self.last_reset, self.responsive) = ((interval, now), BTreeSet::new());
        }
        let has_returned = |node: &NodeId| {
            self.unprobed.contains(node) && runtime.transport.is_reachable(environment, *node)
        };
        self.pending.retain(|node, _| suspects.contains(*node) && !has_returned(node));
        self.unprobed.retain(|node| self.pending.contains_key(node));
        self.follow_probe(runtime, target);
        // A new probe restarts the timeout, so it waits while a device may still answer the current one's first.
        if self.responsive.len() < max_responsive_count
            && self.list_suspects(runtime).get_count() == self.pending.len()
        {
            let is_new = |node: &NodeId| !self.responsive.contains(node) && !self.pending.contains_key(node);
            let added = BTreeMap::from_iter(
                suspects.iter().filter(is_new).take(MAX_ADDED_COUNT).map(|node| (node, 0)),
            );
            if !added.is_empty() {
                self.pending.extend(added);
                self.probe = (now.0.max(self.probe.0 + 1), 0);
                self.follow_probe(runtime, target);
            }
        }
        suspects.iter().all(|node| {
            self.responsive.contains(&node) || self.pending.get(&node) >= Some(&PROBE_TIMEOUT_COUNT)
        })
    }

    /// Keeps the current probe published, and applies its answers and timeouts.
    fn follow_probe(&mut self, runtime: &mut Runtime, target: ProbeTarget) {
        if self.pending.is_empty() || self.is_paused {
            return;
        }
        let is_cut_off = |(node, count): &(&NodeId, &u32)| {
            **count > 0
                && !self.unprobed.contains(node)
                && !runtime.transport.is_reachable(&runtime.environment, **node)
        };
        let cut_off = Vec::from_iter(self.pending.iter().filter(is_cut_off).map(|(node, _)| *node));
        self.unprobed.extend(cut_off.into_iter().skip(MAX_CUT_OFF_COUNT));
        let probed =
            Vec::from_iter(self.pending.keys().copied().filter(|node| !self.unprobed.contains(node)));
        // Only the probes of devices that already count as unresponsive back off.
        let call = runtime.publish_request(
            Topic::Probe(target),
            Digest::compute("probe", &self.probe.0),
            || RequestBody::Probe,
            |item| OutboundRequest {
                policy: RetryPolicy { prompt_timeout_count: PROBE_TIMEOUT_COUNT, ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Each, probed.clone(), item)
            },
        );
        let timeout_count = call.get_timeout_count();
        let added_count = timeout_count.saturating_sub(core::mem::replace(&mut self.probe.1, timeout_count));
        self.pending.retain(|node, count| {
            *count = count.saturating_add(added_count);
            let is_pending = call.get_pending_recipients().contains(node) || self.unprobed.contains(node);
            self.responsive.extend((!is_pending).then_some(*node));
            is_pending
        });
        for node in call.get_pending_recipients().to_vec() {
            if !probed.contains(&node) {
                call.remove_recipient(node);
            }
        }
    }
}
