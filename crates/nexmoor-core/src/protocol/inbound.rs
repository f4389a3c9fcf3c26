//! Verifies and dispatches what neighbors send.
//!
//! Every [`Garbage`] that a handler returns is a check that an honest neighbor makes before it sends, under the same
//! manifest. That list is closed: nothing else counts as evidence against a neighbor.

use alloc::sync::Arc;

use super::Protocol;
use super::round::{RoundState, send_evidence};
use crate::Round;
use crate::wire::{DecodeError, Item, Message, Record, Signed};

/// A message that no honest device sends.
pub(super) struct Garbage;

pub(super) fn require(condition: bool) -> Result<(), Garbage> {
    if condition { Ok(()) } else { Err(Garbage) }
}

impl Protocol {
    /// Handles the bytes of one message from the neighbor at `index`.
    pub fn handle_message(&mut self, index: usize, bytes: &[u8]) {
        let result = match Message::decode(&self.environment.mesh, bytes) {
            Ok(message) => self.dispatch_message(index, message, bytes.len()),
            Err(DecodeError::OtherManifest) => Ok(()),
            Err(DecodeError::Malformed) => Err(Garbage),
        };
        if result.is_err() {
            self.neighbors[index].caught_round = Some(self.current.round);
        }
    }

    fn dispatch_message(&mut self, index: usize, message: Message, byte_count: usize) -> Result<(), Garbage> {
        let (mesh, verifier) = (self.environment.mesh.clone(), self.environment.verifier.clone());
        let sender = self.neighbors[index].node;
        match message {
            Message::Hello(hello) => self.handle_hello(index, &hello),
            Message::InputCopy(copy) => self.handle_input_copy(index, copy)?,
            Message::Boot(proof) => self.handle_boot_proof(index, proof)?,
            Message::RecordCopy(record) => self.handle_record_copy(index, record)?,
            Message::SelfTest(test) if test.is_correct() => {}
            Message::SelfTest(test) => {
                self.neighbors[index].failed_test = test.to_signed_statement(sender);
                return Err(Garbage);
            }
            Message::Start(request) if request.content.round <= self.current.round => {
                if request.content.node == sender && !self.neighbors[index].has_entered(self.current.round) {
                    self.show_round(index);
                }
            }
            Message::Start(request) => {
                require(request.verify(&mesh, &*verifier))?;
                self.neighbors[index].start_request = Some(request);
            }
            Message::Parameter(parameter) => self.handle_parameter(sender, parameter)?,
            Message::Root(root) => self.handle_root_message(index, &root)?,
            Message::Confirmation(root) => self.neighbors[index].add_confirmation(root),
            Message::Value(value) => {
                require(value.publisher == sender)?;
                let now = self.environment.now;
                if let Some(state) = self.get_live_state(value.round).filter(|_| value.payload.is_valid()) {
                    state.hosting.insert_value(now, &value, false);
                }
            }
            Message::Routed(envelope) => {
                require(envelope.is_well_formed(&mesh))?;
                self.handle_envelope(Some(index), envelope, byte_count);
            }
        }
        Ok(())
    }

    fn handle_record_copy(&mut self, index: usize, record: Arc<Signed<Record>>) -> Result<(), Garbage> {
        let (mesh, verifier) = (self.environment.mesh.clone(), self.environment.verifier.clone());
        let neighbor = &mut self.neighbors[index];
        require(record.content.node == neighbor.node && record.verify(&mesh, &*verifier))?;
        if !record.content.is_valid(&mesh, &*verifier) {
            let mut proof = Arc::unwrap_or_clone(record);
            proof.content.shorten_to_proof();
            send_evidence(&mut self.environment, mesh.get_cell(neighbor.node), &Item::Record(proof.into()));
            return Err(Garbage);
        }
        // A record from far beyond this round is replaceable, or one would outlast the repair of its device.
        let is_superseded =
            |held: &Record| held.round > record.content.round && held.round <= self.current.round.get_next();
        if !neighbor.record.as_ref().is_some_and(|held| is_superseded(&held.content)) {
            if record.content.round > neighbor.joined.0
                && record.content.round <= self.current.round.get_next()
            {
                neighbor.joined = (record.content.round, self.environment.now);
            }
            neighbor.record = Some(record);
        }
        Ok(())
    }

    /// Returns the state of the current or the next round.
    pub(super) fn get_live_state(&mut self, round: Round) -> Option<&mut RoundState> {
        if round == self.current.round {
            return Some(&mut self.current);
        }
        let environment = &self.environment;
        (round == self.current.round.get_next())
            .then(|| self.next.get_or_insert_with(|| RoundState::new(environment, round)))
    }
}
