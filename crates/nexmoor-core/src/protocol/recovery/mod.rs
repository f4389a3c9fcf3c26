//! Decides when the catch-up after a start has ended, and for which rounds this device may then sign.
//!
//! A device cannot tell that its disk is old. It therefore signs nothing until its neighbors have shown it its
//! latest input, its latest record and the current round (`hellos`). A record for a round that an earlier boot may
//! have signed for is marked as rejoining.

mod hellos;

use alloc::vec::Vec;

use super::Protocol;
use super::absence::has_quorum;
use super::environment::Environment;
use super::pipeline::Basis;
use super::round::Seal;
use crate::time::Duration;
use crate::{Instant, NodeId, Round};

/// Hop times to wait for the remaining neighbors once two, of which at most one is corrupt, have answered.
const HELLO_HOPS: u32 = 20;
/// How many times longer to wait when only one has, unless the mesh misses the others too.
const SINGLE_HELLO_FACTOR: u32 = 3;
/// Hop times in which the proof of a round crosses a group of devices that restarted together.
pub(super) const LISTENING_HOPS: u32 = 100;

pub(super) struct Recovery {
    pub started: Instant,
    first_hello: Option<Instant>,
    last_connection: Instant,
    /// When this boot first got a census with a quorum.
    pub first_quorum: Option<Instant>,
    /// How many times this device has asked for a hello that did not come, and when it last did.
    hello_attempt: u8,
    last_hello_request: Instant,
    is_complete: bool,
    /// Set while this device cannot rule out that an earlier boot signed a record for a round still to come.
    pub is_rejoining: bool,
    /// Whether a neighbor that had not restarted was in `restored_round` too.
    pub is_round_confirmed: bool,
    /// The round at which the catch-up ended.
    pub restored_round: Round,
    /// Whether the record of the current round says so.
    pub is_rejoin_listed: bool,
    /// Whether this boot has signed a record.
    pub has_sealed: bool,
}

impl Recovery {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            first_hello: None,
            last_connection: now,
            first_quorum: None,
            hello_attempt: 0,
            last_hello_request: now,
            is_complete: false,
            is_rejoining: false,
            is_round_confirmed: false,
            restored_round: Round::default(),
            is_rejoin_listed: false,
            has_sealed: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }
}

impl Protocol {
    /// Returns whether this device has been connected to all its neighbors for the listening time, in a mesh without a round or in a round that has a quorum.
    pub(super) fn has_listened(&self) -> bool {
        let Environment { mesh, now, .. } = &self.environment;
        *now - self.recovery.last_connection > self.get_listening_time()
            && self.neighbors.iter().all(|neighbor| neighbor.has_sent_hello && neighbor.is_responsive)
            && (self.current.round == mesh.get_base_round()
                || self.current.pipeline.basis.as_ref().is_some_and(Basis::has_quorum))
    }

    /// Returns whether the current round is a restored one that only restarted neighbors have confirmed, while the
    /// proof of a later round may still be crossing them.
    pub(super) fn may_be_behind(&mut self) -> bool {
        let listening_end = self.get_listening_end();
        self.recovery.is_rejoining
            && self.current.round <= self.recovery.restored_round
            && self.neighbors.iter().all(|neighbor| !neighbor.has_sent_hello || neighbor.is_catching_up)
            && self.current.pipeline.get_accepted_basis().is_some()
            && !self.environment.is_due(listening_end)
    }

    /// Returns when the proof of a later round should have arrived. A group that restarted together gets the roots of its
    /// restored round and that proof over the same connection, which may be far from this device.
    pub(super) fn get_listening_end(&self) -> Instant {
        let Recovery { last_connection, first_quorum, .. } = self.recovery;
        last_connection.max(first_quorum.unwrap_or(last_connection)) + self.get_listening_time()
    }

    fn get_listening_time(&self) -> Duration {
        self.environment.timing.get_idle_hop_time() * LISTENING_HOPS + Duration::from_secs(1)
    }

    /// Returns whether this device may sign a record for a round that it enters now. `is_running` says that the
    /// round already has a certificate, and so may have begun before this boot.
    pub(super) fn may_seal(&self, is_running: bool) -> bool {
        self.recovery.is_complete && !(is_running && self.recovery.is_rejoining && !self.recovery.has_sealed)
    }

    /// Returns whether the latest census that has a quorum, of this round or the one before, misses `node`.
    pub(super) fn is_missed(&self, node: NodeId) -> bool {
        let roots = self.current.pipeline.basis.iter().map(|basis| &basis.root).chain(&self.previous_census);
        let mut missing = roots.filter_map(|root| root.get_census()).map(|census| &census.missing);
        missing
            .find(|missing| has_quorum(&self.environment.mesh, missing))
            .is_some_and(|missing| missing.contains(node))
    }

    pub(super) fn advance_recovery(&mut self) {
        if self.recovery.is_complete {
            return;
        }
        self.request_hellos();
        let hello_count = self.neighbors.iter().filter(|neighbor| neighbor.has_sent_hello).count();
        let has_heard_all = hello_count == self.neighbors.len();
        let expects_second = hello_count < 2
            && self
                .neighbors
                .iter()
                .any(|neighbor| !neighbor.has_sent_hello && !self.is_missed(neighbor.node));
        let timeout = self.environment.timing.get_timeout(HELLO_HOPS)
            * if expects_second { SINGLE_HELLO_FACTOR } else { 1 };
        if !has_heard_all
            && !self.recovery.first_hello.is_some_and(|hello| self.environment.is_due(hello + timeout))
        {
            return;
        }
        let restarted: Vec<usize> =
            (0..self.neighbors.len()).filter(|index| self.neighbors[*index].is_catching_up).collect();
        (self.recovery.is_complete, self.recovery.is_rejoining) =
            (true, !has_heard_all || !restarted.is_empty());
        if self.current.round > self.environment.mesh.get_base_round() {
            restarted.into_iter().for_each(|index| self.send_hello(index));
        }
        let running_neighbors =
            self.neighbors.iter().filter(|neighbor| neighbor.has_sent_hello && !neighbor.is_catching_up);
        let mut confirmed_rounds = running_neighbors.map(|neighbor| neighbor.hello_round);
        self.recovery.is_round_confirmed = confirmed_rounds.clone().any(|round| round == self.current.round);
        let has_begun_since_boot = confirmed_rounds.any(|round| round.get_next() == self.current.round);
        (self.submissions.is_copy_due, self.recovery.restored_round) = (true, self.current.round);
        if let Some(record) =
            self.store.state.record.clone().filter(|record| record.content.round == self.current.round)
        {
            self.publish_record(record);
        } else if has_begun_since_boot {
            (self.recovery.is_rejoining, self.recovery.is_rejoin_listed) = (true, true);
            self.current.seal = Seal::Requested;
            self.store.request_write();
        }
    }
}
