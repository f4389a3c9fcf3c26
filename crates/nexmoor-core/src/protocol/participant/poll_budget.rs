//! Limits the polls that a device answers for each site member, since every answer is a newly signed record.

use alloc::collections::BTreeMap;

use crate::environment::Environment;
use crate::{Instant, NodeId, Round};

/// The polls of one member that are answered in a burst, before they are limited to one in a timeout.
const BURST_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct PollBudget {
    /// The first round that this device does not know to be decided. A poll's own round is its sender's choice.
    next_round: Option<Round>,
    /// When each member's burst is whole again.
    refill_ends: BTreeMap<NodeId, Instant>,
}

impl PollBudget {
    /// Returns whether a poll of `member` is answered. A change of `next_round` refills every budget, so the rate of the
    /// rounds is not limited. A leader repeats an unanswered poll.
    pub fn admit_poll(
        &mut self,
        environment: &Environment,
        member: NodeId,
        next_round: Option<Round>,
    ) -> bool {
        if core::mem::replace(&mut self.next_round, next_round) != next_round {
            self.refill_ends.clear();
        }
        let (now, interval) = (environment.now, environment.timing.get_timeout(0));
        let refill_end = self.refill_ends.entry(member).or_insert(now);
        let is_admitted = *refill_end <= now + interval * (BURST_COUNT - 1);
        if is_admitted {
            *refill_end = now.max(*refill_end) + interval;
        }
        is_admitted
    }
}
