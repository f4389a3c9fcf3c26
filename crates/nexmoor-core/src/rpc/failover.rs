//! The recipient that an anycast is with, and those that it has passed over.

use alloc::vec::Vec;

use crate::time::Duration;
use crate::timing::MAX_BUDGET_WAIT;
use crate::{Instant, NodeId};

/// An anycast passes over a recipient after this many timeouts in a row without a confirmation.
pub(super) const SILENCE_LIMIT: u32 = 3;

/// It outlives the value of its topic.
#[derive(Default)]
pub(super) struct Failover {
    /// Those that were passed over longest ago are first.
    pub skipped: Vec<NodeId>,
    pub silence_count: u32,
    /// When the current recipient's working time began.
    pub start: Instant,
    /// How much longer than usual it may take.
    extension: Duration,
    /// Whether it has ended a postponement. Only the first restarts its time.
    has_resumed: bool,
}

impl Failover {
    /// Returns the first reachable one of the `recipients` that were passed over longest ago. `get_penalty` orders those
    /// that were not.
    pub fn select_recipient<P: Ord>(
        &self,
        recipients: &[NodeId],
        is_reachable: impl Fn(NodeId) -> bool,
        get_penalty: impl Fn(NodeId) -> P,
    ) -> Option<NodeId> {
        let find_position = |node: &NodeId| self.skipped.iter().position(|other| other == node);
        recipients
            .iter()
            .copied()
            .min_by_key(|node| (!is_reachable(*node), find_position(node), get_penalty(*node)))
    }

    pub fn skip_recipients(&mut self, nodes: &[NodeId]) {
        self.skipped.retain(|node| !nodes.contains(node));
        self.skipped.extend(nodes);
    }

    /// Starts the working time of a recipient that gets a value at `now`.
    pub fn start_work(&mut self, now: Instant) {
        (self.start, self.extension, self.has_resumed) = (now, Duration::ZERO, false);
    }

    /// Records that the recipient works, or with `is_postponed` that it waits for its airtime budget.
    pub fn record_confirmation(&mut self, now: Instant, is_postponed: bool) {
        if !is_postponed && !self.extension.is_zero() && !self.has_resumed {
            (self.start, self.has_resumed) = (now, true);
        }
        (self.extension, self.silence_count) = (MAX_BUDGET_WAIT * is_postponed.into(), 0);
    }

    /// Counts a timeout, and returns whether the recipient has been silent for too long or has had its `failover_time`.
    pub fn record_timeout(&mut self, now: Instant, is_confirmed: bool, failover_time: Duration) -> bool {
        self.silence_count += u32::from(!is_confirmed);
        self.silence_count >= SILENCE_LIMIT || now >= self.start + failover_time + self.extension
    }
}
