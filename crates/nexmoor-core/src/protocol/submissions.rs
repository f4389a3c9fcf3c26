//! The path of an input: the durable write, the receipt, the backup at the neighbors, and the sealed record.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Protocol;
use super::absence::get_max_absent_count;
use super::environment::Environment;
use super::round::{RoundState, Seal};
use super::stored_state::StoredState;
use crate::crypto::Digest;
use crate::input::{InputError, SignedParameter, validate_input};
use crate::interface::{Receipt, Ticket};
use crate::wire::{InputCopy, Message, Record, SelfTest, Signed};
use crate::{Event, Instant, Reason};

/// Hop times between two backups of an input that keeps changing.
const COPY_INTERVAL_HOPS: u32 = 10;
/// Hop times after a start for which receipts wait for the catch-up, which decides between 200 and 202.
const RECEIPT_HOPS: u32 = 40;

pub(super) struct Submissions {
    nonce: Digest,
    /// The latest durable input that has no receipt yet.
    unanswered: Option<Ticket>,
    pub is_copy_due: bool,
    next_copy: Instant,
}

impl Submissions {
    pub fn new(nonce: Digest) -> Self {
        Self { nonce, unanswered: None, is_copy_due: false, next_copy: Instant(0) }
    }

    /// Returns whether every written submission has its receipt.
    pub fn is_idle(&self) -> bool {
        self.unanswered.is_none()
    }

    pub fn get_boot_nonce(&self) -> [u8; 4] {
        self.nonce.to_prefix()
    }
}

impl Protocol {
    pub fn submit_input(&mut self, values: &[f64]) -> Result<Ticket, InputError> {
        validate_input(&self.environment.mesh, self.environment.node, values)?;
        Ok(self.store.submit_input(values, self.submissions.get_boot_nonce()))
    }

    pub fn submit_parameter(&mut self, parameter: SignedParameter) -> Result<Ticket, InputError> {
        parameter.validate(&self.environment.mesh, &*self.environment.verifier)?;
        self.store.submit_parameter(parameter)
    }

    /// Returns whether this boot signed this device's record for the current round.
    pub(super) fn has_record_of_this_boot(&self) -> bool {
        let boot_nonce = self.submissions.get_boot_nonce();
        self.current.get_record().is_some_and(|record| record.content.boot_nonce == boot_nonce)
    }

    /// Returns a function that signs this device's record for the current round on a given state.
    fn prepare_seal(&self) -> impl FnOnce(&Environment, &StoredState) -> Arc<Signed<Record>> + use<> {
        let (node, round) = (self.environment.node, self.current.round);
        let is_carrier = self.is_carrier();
        let Environment { mesh, verifier, .. } = &self.environment;
        let accused = self.neighbors.iter().filter(|neighbor| neighbor.is_caught(round));
        let tests = accused.clone().filter_map(|neighbor| neighbor.failed_test.clone());
        let record = Record {
            round,
            node,
            boot_nonce: self.submissions.get_boot_nonce(),
            is_scheduled: self.current.is_scheduled,
            is_rejoining: self.recovery.is_rejoin_listed,
            previous_census: self
                .previous_census
                .as_ref()
                .map_or([0; 4], |census| census.get_content().to_prefix()),
            input: None,
            parameters: Vec::new(),
            omitted: None,
            accused: accused.map(|neighbor| neighbor.node).collect(),
            failed_tests: tests.filter(|test| test.proves_fault(mesh, &**verifier, round)).collect(),
        };
        move |environment, state| {
            let carried = state.parameters.iter().filter(|parameter| parameter.is_local || is_carrier);
            let parameters = carried.map(|parameter| parameter.signed.clone()).collect();
            Arc::new(environment.sign(Record { input: state.input.clone(), parameters, ..record }))
        }
    }

    pub fn poll_write(&mut self) -> Option<Vec<u8>> {
        let seal = (matches!(self.current.seal, Seal::Requested) && !self.is_seal_deferred())
            .then(|| self.prepare_seal());
        self.store.start_write(|state| {
            let record = seal?(&self.environment, state);
            self.current.seal = Seal::Writing;
            Some(record)
        })
    }

    pub fn handle_write_result(&mut self, is_durable: bool) {
        let Some(batch) = self.store.finish_write(is_durable) else { return };
        let has_refused_submission = !is_durable && batch.get_tickets().next().is_some();
        if is_durable {
            self.submissions.unanswered = batch.input_ticket.or(self.submissions.unanswered);
            batch.parameter_ticket.into_iter().for_each(|ticket| self.parameters.await_holders(ticket));
            self.submissions.is_copy_due |= batch.input.is_some();
            for parameter in batch.parameters {
                self.environment.broadcast_message(&Message::Parameter(parameter), None);
            }
        } else if has_refused_submission {
            self.emit_receipt();
            self.abandon_pending_parameters();
            let refusals =
                batch.get_tickets().map(|ticket| Event::Submission { ticket, receipt: Receipt::WriteFailed });
            self.environment.events.extend(refusals);
        }
        let Some(mut record) = batch.record.filter(|record| record.content.round == self.current.round)
        else {
            return;
        };
        if has_refused_submission {
            // The record holds a refused submission. It may have reached the disk all the same, so its
            // replacement takes a new nonce and the two cannot prove equivocation.
            self.submissions.nonce = Digest::compute("next nonce", &self.submissions.nonce);
            record = self.prepare_seal()(&self.environment, &self.store.state);
        }
        self.store.state.record = Some(record.clone());
        self.publish_record(record);
    }

    pub(super) fn publish_record(&mut self, record: Arc<Signed<Record>>) {
        let (round, input) =
            (record.content.round, record.content.input.as_ref().map(|input| input.values.clone()));
        self.recovery.has_sealed |= record.content.boot_nonce == self.submissions.get_boot_nonce();
        self.environment.events.push_back(Event::Sealed { round, input });
        self.environment.broadcast_message(&Message::RecordCopy(record.clone()), None);
        self.send_self_test();
        self.current.publish_record(&mut self.environment, record);
    }

    fn send_self_test(&mut self) {
        let mut test = SelfTest::compute(self.store.allocate_version().sequence as u8);
        if self.neighbors.len() == 1 {
            let Environment { mesh, signing_key, node, .. } = &self.environment;
            test.sign_result(mesh, signing_key, *node, self.current.round);
        }
        self.environment.broadcast_message(&Message::SelfTest(test), None);
    }

    pub(super) fn build_input_copy(&self) -> Option<Message> {
        let input = self.store.state.input.clone()?;
        Some(Message::InputCopy(InputCopy::sign(
            &self.environment.mesh,
            &self.environment.signing_key,
            input,
        )))
    }

    fn emit_receipt(&mut self) {
        if let Some(ticket) = self.submissions.unanswered.take() {
            let receipt = if self.is_in_contact(self.environment.now) {
                Receipt::Acknowledged
            } else {
                Receipt::Stored
            };
            self.environment.events.push_back(Event::Submission { ticket, receipt });
        }
    }

    /// Returns whether the catch-up has ended or timed out, so that receipts need not wait for it.
    pub(super) fn is_contact_decided(&mut self) -> bool {
        let deadline = self.recovery.started + self.environment.timing.get_timeout(RECEIPT_HOPS);
        self.recovery.is_complete() || self.environment.is_due(deadline)
    }

    pub(super) fn advance_submissions(&mut self) {
        // Each hello shows that neighbor's copy. While rejoining, witnesses may hold a record that no neighbor does.
        if self.recovery.is_complete()
            && !self.recovery.is_rejoining
            && self.neighbors.iter().all(|neighbor| neighbor.has_sent_hello)
        {
            self.store.reconcile_lineage();
        }
        if self.submissions.unanswered.is_some() && self.is_contact_decided() {
            self.emit_receipt();
        }
        if self.submissions.is_copy_due
            && self.recovery.is_complete()
            && self.environment.is_due(self.submissions.next_copy)
        {
            self.submissions.is_copy_due = false;
            if let Some(copy) = self.build_input_copy() {
                self.submissions.next_copy =
                    self.environment.now + self.environment.timing.get_hop_time(COPY_INTERVAL_HOPS);
                self.environment.broadcast_message(&copy, None);
                self.send_self_test();
            }
        }
    }

    /// Returns whether this device can promise that later rounds count its input.
    pub(super) fn is_in_contact(&self, now: Instant) -> bool {
        let Environment { mesh, node, timing, .. } = &self.environment;
        let Some(absence_timeout) = mesh.get_policy().absence_timeout else { return true };
        // A device without links cannot learn that a round has missed it, but the mesh waits for the whole timeout.
        let is_isolated = !self.neighbors.is_empty()
            && !self.neighbors.iter().any(|neighbor| neighbor.is_responsive)
            && now - self.last_contact > absence_timeout / 2;
        if !self.recovery.is_complete() || is_isolated || self.handover.may_be_absent() {
            return false;
        }
        let is_late = now - self.current.entered > timing.get_stall_timeout().min(absence_timeout / 2);
        let is_unfinished = |state: &RoundState| state.round > mesh.get_base_round() && !state.is_finished();
        let root = match &self.current.pipeline.basis {
            Some(basis) => Some(&basis.root),
            None if is_late && self.current.round > mesh.get_base_round() => return false,
            // Entering another round does not restore contact that the previous one lacked.
            None if self.previous_census.is_none() && self.previous.as_ref().is_some_and(is_unfinished) => {
                return false;
            }
            None => self.previous_census.as_ref(),
        };
        root.and_then(|root| root.get_census()).is_none_or(|census| {
            // The devices that this side misses might be a quorum, which can settle without this side.
            let may_be_outvoted =
                census.missing.get_count() + get_max_absent_count(mesh) >= mesh.get_node_count();
            !(may_be_outvoted || census.missing.contains(*node) || census.excluded.contains(*node))
        })
    }

    /// Returns whether this device holds an input, or a parameter that it must carry, that its record lacks.
    pub(super) fn has_unsealed_submission(&self) -> bool {
        let (state, record) = (&self.store.state, self.current.get_record().map(|record| &record.content));
        // The device at which a parameter entered may fail before it requests a round.
        let is_responsible = self.is_carrier() && self.has_newer_parameter();
        let is_carried = |signed| record.is_some_and(|record| record.parameters.contains(signed));
        state.input.as_ref() != record.and_then(|record| record.input.as_ref())
            || state
                .parameters
                .iter()
                .any(|parameter| (parameter.is_local || is_responsible) && !is_carried(&parameter.signed))
    }

    /// Returns why an otherwise settled answer is out of date, if it is.
    pub(super) fn get_staleness(&mut self) -> Option<Reason> {
        let mesh = self.environment.mesh.clone();
        let missing = &self.current.pipeline.get_accepted_basis()?.census.missing;
        if self
            .absence
            .get_return_deadline(missing)
            .is_some_and(|deadline| !self.environment.is_due(deadline))
        {
            return Some(Reason::InProgress);
        }
        if self.has_newer_parameter()
            || self.store.state.input.as_ref() != self.current.get_record()?.content.input.as_ref()
        {
            return Some(Reason::NewerInput);
        }
        let overdue =
            self.current.entered + mesh.get_policy().period + self.environment.timing.get_stall_timeout();
        self.environment.is_due(overdue).then_some(Reason::RoundOverdue)
    }
}
