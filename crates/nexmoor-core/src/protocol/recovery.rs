//! Catching up after a start, and helping neighbors do so.
//!
//! A device cannot tell that its disk is old. It therefore signs nothing until its neighbors have shown it its
//! latest input, its latest record and the current round, and it never signs a new record for a round that was
//! already running when it started.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::Protocol;
use super::absence::has_quorum;
use super::environment::Environment;
use super::inbound::{Garbage, require};
use super::pipeline::Basis;
use super::round::Seal;
use crate::crypto::PublicKey;
use crate::time::Duration;
use crate::timing::get_next_attempt;
use crate::wire::{Hello, InputCopy, Message};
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
    pub is_vouched: bool,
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
            is_vouched: false,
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
    fn get_neighbor_key(&self, index: usize) -> PublicKey {
        self.environment.mesh.get_manifest().devices[self.neighbors[index].node.to_index()].signing_key
    }

    pub fn set_responsive(&mut self, index: usize, is_responsive: bool) {
        self.neighbors[index].is_responsive = is_responsive;
    }

    pub(super) fn send_hello(&mut self, index: usize) {
        let hello = Hello {
            requests_reply: self.recovery.hello_attempt > 0 && !self.neighbors[index].has_sent_hello,
            round: self.current.round,
            is_catching_up: !self.recovery.is_complete || self.recovery.is_rejoining,
            proof: self.store.state.proof.clone(),
            input: self.store.get_neighbor_input(&self.get_neighbor_key(index)).cloned(),
            record: self.neighbors[index].record.clone(),
            boot: self.get_boot_proof(self.neighbors[index].node).cloned(),
        };
        self.environment.send_message(self.neighbors[index].node, Message::Hello(Box::new(hello)));
    }

    /// Repeats what lets a lagging neighbor follow into the current round and its stages, at most once in a stall timeout. Two
    /// devices without a record would otherwise answer each other's requests without end.
    pub(super) fn show_round(&mut self, index: usize) {
        let now = self.environment.now;
        if now >= self.neighbors[index].next_hello {
            self.neighbors[index].next_hello = now + self.environment.timing.get_stall_timeout();
            self.send_hello(index);
            let unconfirmed = self
                .current
                .pipeline
                .chain
                .iter()
                .filter(|root| !self.neighbors[index].has_confirmed(root.get_confirmation()));
            let roots = unconfirmed.map(|root| Message::Root(root.get_signed().clone()));
            for message in self.list_entry_messages().chain(roots) {
                self.environment.send_message(self.neighbors[index].node, message);
            }
        }
    }

    fn list_entry_messages(&self) -> impl Iterator<Item = Message> + use<> {
        let request = self.current.start_request.clone().map(Message::Start);
        request.into_iter().chain(self.current.get_record().cloned().map(Message::RecordCopy))
    }

    pub fn handle_connection(&mut self, index: usize) {
        self.set_responsive(index, true);
        self.recovery.last_connection = self.environment.now;
        self.send_state(index);
    }

    /// Sends a neighbor, which may have restarted, everything that it should hold from this device.
    fn send_state(&mut self, index: usize) {
        self.send_hello(index);
        self.reconnect_pubsub(self.neighbors[index].node);
        let roots = self.previous_census.iter().chain(&self.current.pipeline.chain);
        let messages: Vec<Message> = roots
            .map(|root| Message::Root(root.get_signed().clone()))
            .chain(
                self.store
                    .state
                    .parameters
                    .iter()
                    .map(|parameter| Message::Parameter(parameter.signed.clone())),
            )
            .chain(self.list_entry_messages())
            .chain(self.build_input_copy().filter(|_| self.recovery.is_complete))
            .collect();
        for message in messages {
            self.environment.send_message(self.neighbors[index].node, message);
        }
        self.own_request.due = self.environment.now;
        self.current.hosting.request_repetition();
    }

    /// Anything in a hello that does not verify is ignored: it may date from an earlier manifest.
    pub(super) fn handle_hello(&mut self, index: usize, hello: &Hello) {
        let (mesh, verifier, node) =
            (self.environment.mesh.clone(), self.environment.verifier.clone(), self.environment.node);
        let neighbor = &mut self.neighbors[index];
        (neighbor.has_sent_hello, neighbor.hello_round, neighbor.is_catching_up) =
            (true, hello.round, hello.is_catching_up);
        self.recovery.first_hello.get_or_insert(self.environment.now);
        if hello.requests_reply {
            self.send_state(index);
        }

        if let Some(proof) = hello.proof.as_ref().filter(|proof| proof.verify(&mesh, &*verifier)) {
            let is_new = !self.has_proof_before(proof.header.round.get_next());
            self.observe_proof(proof.header.round, || proof.clone());
            // Neighbors that restarted too may have no other way to learn the round.
            if is_new && self.recovery.is_complete {
                (0..self.neighbors.len())
                    .filter(|other| *other != index)
                    .for_each(|other| self.send_hello(other));
            }
        }
        if !self.recovery.is_complete
            && hello.round > self.current.round
            && self.has_proof_before(hello.round)
        {
            self.enter_round(hello.round, None);
        }
        hello.boot.iter().for_each(|proof| self.handle_returned_proof(index, proof));
        if let Some(input) = hello.input.as_ref().and_then(|copy| copy.restore_input(&mesh, &*verifier, node))
        {
            self.submissions.is_copy_due |= self.store.recover_input(&input);
        }
        if let Some(record) = hello
            .record
            .as_ref()
            .filter(|record| record.content.node == node && record.verify(&mesh, &*verifier))
        {
            self.recover_record(record);
        }
    }

    pub(super) fn handle_input_copy(&mut self, index: usize, copy: InputCopy) -> Result<(), Garbage> {
        require(copy.verify(
            &self.environment.mesh,
            &*self.environment.verifier,
            self.neighbors[index].node,
        ))?;
        if self.store.keep_neighbor_input(&self.get_neighbor_key(index), copy).is_some() {
            self.send_hello(index);
        }
        Ok(())
    }

    /// Returns whether this device has been connected to all its neighbors for the listening time, in a mesh without a round or in a round that has a quorum.
    pub(super) fn has_listened(&self) -> bool {
        let Environment { mesh, now, .. } = &self.environment;
        *now - self.recovery.last_connection > self.get_listening_time()
            && self.neighbors.iter().all(|neighbor| neighbor.has_sent_hello && neighbor.is_responsive)
            && (self.current.round == mesh.get_base_round()
                || self.current.pipeline.basis.as_ref().is_some_and(Basis::has_quorum))
    }

    /// Returns whether the current round is a restored one that only restarted neighbors have confirmed, while news
    /// of a later round may still be crossing them.
    pub(super) fn may_be_behind(&mut self) -> bool {
        let listening_end = self.get_listening_end();
        self.recovery.is_rejoining
            && self.current.round <= self.recovery.restored_round
            && self.neighbors.iter().all(|neighbor| !neighbor.has_sent_hello || neighbor.is_catching_up)
            && self.current.pipeline.get_accepted_basis().is_some()
            && !self.environment.is_due(listening_end)
    }

    /// Returns when news of a later round should have arrived. A group that restarted together gets the roots of its
    /// restored round and that news over the same connection, which may be far from this device.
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

    /// Asks again if the links work and no neighbor has sent a hello, since their firmware may have dropped it.
    fn request_hellos(&mut self) {
        let Recovery { last_connection, last_hello_request, hello_attempt, .. } = self.recovery;
        let due = last_connection.max(last_hello_request)
            + self.environment.timing.get_retry_interval(0, hello_attempt);
        let indexes: Vec<usize> =
            (0..self.neighbors.len()).filter(|index| self.neighbors[*index].is_responsive).collect();
        if self.recovery.first_hello.is_none() && !indexes.is_empty() && self.environment.is_due(due) {
            self.recovery.hello_attempt = get_next_attempt(hello_attempt);
            self.recovery.last_hello_request = self.environment.now;
            indexes.into_iter().for_each(|index| self.send_hello(index));
            self.environment.is_due(
                self.environment.now
                    + self.environment.timing.get_retry_interval(0, self.recovery.hello_attempt),
            );
        }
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
        let vouchers =
            self.neighbors.iter().filter(|neighbor| neighbor.has_sent_hello && !neighbor.is_catching_up);
        let mut vouched_rounds = vouchers.map(|neighbor| neighbor.hello_round);
        self.recovery.is_vouched = vouched_rounds.clone().any(|round| round == self.current.round);
        let has_begun_since_boot = vouched_rounds.any(|round| round.get_next() == self.current.round);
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
