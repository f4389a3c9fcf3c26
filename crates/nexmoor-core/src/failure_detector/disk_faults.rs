//! The committee members that have reported a fault of their disks. They relay and answer, but sign nothing that has to be
//! durable, so other signers and sites are preferred. No safety property rests on this module.

use alloc::collections::BTreeMap;

use crate::{Instant, NodeId, Round};

/// The latest statement of each member: its round and Unix time in milliseconds, and whether it states a fault.
#[derive(Default)]
pub(crate) struct DiskFaults {
    statements: BTreeMap<NodeId, ((Round, u64), bool)>,
    /// When a fault last ended, which also ends the backoff of the requests that it has held up.
    pub recovery_time: Instant,
}

impl DiskFaults {
    pub fn has_fault(&self, node: NodeId) -> bool {
        self.statements.get(&node).is_some_and(|(_, is_failed)| *is_failed)
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.statements.keys().copied().filter(|node| self.has_fault(*node))
    }

    /// Stores a statement of `node`, unless a later one is held.
    pub fn insert_status(&mut self, now: Instant, node: NodeId, version: (Round, u64), is_failed: bool) {
        if self.statements.get(&node).is_none_or(|(held, _)| *held <= version) {
            if self.has_fault(node) && !is_failed {
                self.recovery_time = now;
            }
            self.statements.insert(node, (version, is_failed));
        }
    }

    /// Drops the statements from before the round that precedes `next_round`, since a member repeats its fault in each round.
    pub fn drop_expired(&mut self, next_round: Round) {
        self.statements.retain(|_, ((round, _), _)| round.0.saturating_add(1) >= next_round.0);
    }
}
