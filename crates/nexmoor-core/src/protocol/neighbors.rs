//! What a device knows about each radio neighbor. Every table here has a cap for each neighbor.

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::relay_audit::RelayAudit;
use super::relay_budget::RelayBudget;
use crate::wire::{Record, Signed, StartRequest, TestStatement};
use crate::{Instant, Mesh, NodeId, Round};

const MAX_CONFIRMATION_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Neighbor {
    pub node: NodeId,
    pub is_responsive: bool,

    /// Whether the neighbor has sent a hello to this boot.
    pub has_sent_hello: bool,
    /// The round that it claimed in its latest hello.
    pub hello_round: Round,
    /// Whether it was catching up itself then.
    pub is_catching_up: bool,
    /// The round in which it last sent garbage.
    pub caught_round: Option<Round>,
    /// The latest wrong result of the known-answer test that it has signed, not yet verified.
    pub failed_test: Option<Signed<TestStatement>>,
    /// Its latest record, kept for its recovery.
    pub record: Option<Arc<Signed<Record>>>,
    /// The highest round for which it has shown a record while that round was live, and when it first did.
    pub joined: (Round, Instant),
    /// The latest request for a round that it relayed.
    pub start_request: Option<Signed<StartRequest>>,
    pub relay_budget: RelayBudget,
    /// When it may be sent another hello for lagging.
    pub next_hello: Instant,
    pub audit: RelayAudit,
    /// The latest roots that it has shown to hold.
    confirmations: VecDeque<[u8; 8]>,
}

impl Neighbor {
    /// Evidence counts in its round and the next.
    pub fn is_caught(&self, round: Round) -> bool {
        self.caught_round.is_some_and(|caught_round| caught_round.get_next() >= round)
    }

    pub fn has_entered(&self, round: Round) -> bool {
        self.record.as_ref().is_some_and(|record| record.content.round >= round)
    }

    pub fn has_confirmed(&self, root: [u8; 8]) -> bool {
        self.confirmations.contains(&root)
    }

    pub fn add_confirmation(&mut self, root: [u8; 8]) {
        if !self.has_confirmed(root) {
            self.confirmations.truncate(MAX_CONFIRMATION_COUNT - 1);
            self.confirmations.push_front(root);
        }
    }

    pub fn reset_budgets(&mut self) {
        self.relay_budget = RelayBudget::default();
    }
}

/// Returns the initial state of each neighbor of `node`, in the mesh's order.
pub(crate) fn build_neighbors(mesh: &Mesh, node: NodeId) -> Vec<Neighbor> {
    mesh.get_neighbors(node)
        .iter()
        .map(|neighbor| Neighbor { node: neighbor.node, ..Neighbor::default() })
        .collect()
}

/// Returns the neighbors for which `predicate` holds.
pub(crate) fn select_neighbors(neighbors: &[Neighbor], predicate: impl Fn(&Neighbor) -> bool) -> Vec<NodeId> {
    neighbors.iter().filter(|neighbor| predicate(neighbor)).map(|neighbor| neighbor.node).collect()
}
