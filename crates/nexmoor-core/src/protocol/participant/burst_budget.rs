//! Limits the work that others can cause at a device between two rounds: the polls that it answers, each with a newly signed
//! record, and the pieces of outcomes that it passes on to a whole shard unverified.

use alloc::collections::BTreeMap;

use crate::environment::Environment;
use crate::{Instant, NodeId, Round};

/// Admits `BURST_COUNT` items of each sender at once, and then one in a timeout.
#[derive(Default)]
pub(super) struct BurstBudget<const BURST_COUNT: u32> {
    /// The first round that this device does not know to be decided. An item's own round is its sender's choice.
    next_round: Option<Round>,
    /// When each sender's burst is whole again.
    refill_ends: BTreeMap<NodeId, Instant>,
}

impl<const BURST_COUNT: u32> BurstBudget<BURST_COUNT> {
    /// Returns whether an item of `sender` is handled. A change of `next_round` refills every budget, so the rate of the
    /// rounds is not limited.
    pub fn admit_item(
        &mut self,
        environment: &Environment,
        sender: NodeId,
        next_round: Option<Round>,
    ) -> bool {
        if core::mem::replace(&mut self.next_round, next_round) != next_round {
            self.refill_ends.clear();
        }
        let (now, interval) = (environment.now, environment.timing.get_timeout(0));
        let refill_end = self.refill_ends.entry(sender).or_insert(now);
        let is_admitted = *refill_end <= now + interval * (BURST_COUNT - 1);
        if is_admitted {
            *refill_end = now.max(*refill_end) + interval;
        }
        is_admitted
    }
}
