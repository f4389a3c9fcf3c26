//! The exchange of hellos, in which neighbors show each other the round and return each other's backups.
//!
//! An input, a record or a certificate from a hello takes effect only after it has been verified.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::Recovery;
use crate::crypto::PublicKey;
use crate::protocol::Protocol;
use crate::protocol::inbound::{Garbage, require};
use crate::timing::get_next_attempt;
use crate::wire::{Hello, InputCopy, Message};

impl Protocol {
    fn get_neighbor_key(&self, index: usize) -> PublicKey {
        self.environment.mesh.get_signing_key(self.neighbors[index].node)
    }

    pub fn set_responsive(&mut self, index: usize, is_responsive: bool) {
        self.neighbors[index].is_responsive = is_responsive;
    }

    pub(in crate::protocol) fn send_hello(&mut self, index: usize) {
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

    /// Repeats what lets a lagging neighbor follow into the current round and its stages, at most once in a stall
    /// timeout. Two devices without a record would otherwise answer each other's requests without end.
    pub(in crate::protocol) fn show_round(&mut self, index: usize) {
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
    pub(in crate::protocol) fn handle_hello(&mut self, index: usize, hello: &Hello) {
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

    pub(in crate::protocol) fn handle_input_copy(
        &mut self,
        index: usize,
        copy: InputCopy,
    ) -> Result<(), Garbage> {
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

    /// Asks again if the links work and no neighbor has sent a hello, since their firmware may have dropped it.
    pub(super) fn request_hellos(&mut self) {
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
}
