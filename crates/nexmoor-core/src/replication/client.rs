//! Replicates this device's input.
//!
//! After a start the disk may be old, so the device first has a new incarnation confirmed as its highest. That write
//! also reads its latest input. Only then does it give versions to inputs, which therefore exceed all earlier ones.

use alloc::collections::VecDeque;
use alloc::sync::Arc;

use super::Entry;
use crate::crypto::Digest;
use crate::interface::{Receipt, Ticket};
use crate::runtime::{Runtime, Verdict};
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{
    Certificate, Input, Item, Presence, Record, Signed, Threshold, WriteReceipt, compute_known_answer,
};
use crate::{Event, NodeId, Round, Version};

/// How many of its latest records, and of those that replicas have shown it, a device remembers.
const MAX_RECORD_COUNT: usize = 6;

pub(crate) struct Client {
    /// The version of the latest record or input.
    version: Version,
    is_confirmed: bool,
    /// Whether a stored reading without a version is known to be the device's latest, whatever the replicas hold.
    is_reading_current: bool,
    /// The ticket of the stored reading, if it was submitted in this boot.
    ticket: Option<Ticket>,
    /// The latest records of this incarnation, newest first, each with the ticket of its input.
    records: VecDeque<(Arc<Signed<Record>>, Option<Ticket>)>,
    /// The latest record that has a receipt.
    replicated: Option<Arc<Signed<Record>>>,
    /// The entries that replicas have shown, newest first.
    shown: VecDeque<Entry>,
    next_resubmission: crate::Instant,
    /// The highest round in any presence of this boot.
    presence_round: Round,
    answered_roll_call: Option<Digest>,
}

/// Returns what a receipt has to cover. The round and the roll call only answer a request, which is repeated.
fn get_replicated_part(input: Option<&Input>, presence: Option<Presence>) -> (Option<Version>, Presence) {
    let presence = presence.unwrap_or_default();
    let is_request = presence.requested_nonce.is_some() || presence.is_abstaining;
    (
        input.map(|input| input.version),
        Presence { round: if is_request { presence.round } else { Round(0) }, roll_call: None, ..presence },
    )
}

impl Client {
    pub fn new(runtime: &mut Runtime) -> Self {
        let mut client = Self {
            version: Version::default(),
            is_confirmed: false,
            is_reading_current: false,
            ticket: None,
            records: VecDeque::new(),
            replicated: None,
            shown: VecDeque::new(),
            next_resubmission: runtime.environment.now,
            presence_round: Round(0),
            answered_roll_call: None,
        };
        client.start_incarnation(runtime, runtime.get_device_state().incarnation);
        client
    }

    fn start_incarnation(&mut self, runtime: &mut Runtime, previous: u64) {
        self.version =
            Version::create_successor(previous, u32::from_le_bytes(runtime.environment.generate_random()));
        (self.is_confirmed, self.replicated) = (false, None);
        self.records.clear();
        runtime.store.modify_state().device.incarnation = self.version.incarnation;
    }

    /// Continues from the client of the previous manifest, which ran in the same process.
    pub fn inherit_state(&mut self, predecessor: &Self, is_reading_kept: bool) {
        if predecessor.is_confirmed {
            (self.version, self.is_confirmed, self.replicated) =
                (predecessor.version, true, predecessor.replicated.clone());
        }
        self.ticket = predecessor.ticket.filter(|_| is_reading_kept);
        self.is_reading_current = predecessor.is_reading_current;
    }

    pub fn get_incarnation(&self) -> u64 {
        self.version.incarnation
    }

    /// Returns the incarnation once it is known to exceed every earlier one.
    pub fn get_confirmed_incarnation(&self) -> Option<u64> {
        self.is_confirmed.then_some(self.version.incarnation)
    }

    pub fn get_acknowledged_version(&self) -> Option<Version> {
        Some(self.replicated.as_ref()?.content.input.as_ref()?.version)
    }

    pub fn allocate_version(&mut self) -> Option<Version> {
        self.version.sequence += 1;
        self.is_confirmed.then_some(self.version)
    }

    /// Records that the submission with `ticket` is durable.
    pub fn handle_stored_reading(&mut self, runtime: &mut Runtime, ticket: Ticket) {
        self.is_reading_current = true;
        match runtime.environment.mesh.get_policy().input_replicas {
            0 => runtime
                .environment
                .events
                .push_back(Event::Submission { ticket, receipt: Receipt::Acknowledged }),
            _ => self.ticket = Some(ticket),
        }
    }

    /// Returns the inputs of this device that a round may have read.
    pub fn list_known_inputs(&self) -> impl Iterator<Item = &Input> {
        let own = self
            .records
            .iter()
            .map(|(signed, _)| signed)
            .chain(&self.replicated)
            .filter_map(|signed| signed.content.input.as_ref());
        own.chain(self.shown.iter().filter_map(Entry::get_input))
    }

    pub fn handle_own_records(&mut self, runtime: &mut Runtime, records: &[Arc<Signed<Record>>]) {
        let environment = &runtime.environment;
        let own = records
            .iter()
            .take(3)
            .filter(|signed| signed.content.node == environment.node && environment.verify_value(signed));
        let entry = own.fold(Entry::default(), |entry, signed| {
            entry.merge_entry(&Entry::from_record(&environment.mesh, signed.clone()))
        });
        let (Some(latest), newest) =
            (entry.get_latest_record(), self.records.front().map(|(signed, _)| &signed.content))
        else {
            return;
        };
        if newest.is_some_and(|newest| latest.version >= newest.version && latest != newest) {
            self.start_incarnation(runtime, latest.version.incarnation);
        }
        self.shown.retain(|other| *other != entry);
        self.shown.truncate(MAX_RECORD_COUNT - 1);
        self.shown.push_front(entry);
    }

    /// Takes over the replicas' input, unless the stored reading is provably the newer one.
    fn reconcile_input(&mut self, runtime: &mut Runtime, replicated: Option<&Input>) {
        let device = runtime.get_device_state();
        if let Some(Input { version, reading }) =
            replicated.filter(|input| input.version > device.input_version)
        {
            let is_unversioned = device.reading.is_some() && !device.is_reading_versioned;
            // An unacknowledged input of a lost disk can surface later. It is newer than any reading with a lower version.
            let is_own_newer = is_unversioned && self.is_reading_current;
            let reading = reading.apply_limits(&runtime.environment.mesh, runtime.environment.node);
            let device = &mut runtime.store.modify_state().device;
            (device.input_version, device.is_reading_versioned) = (*version, !is_own_newer);
            if !is_own_newer {
                let is_lost = device
                    .reading
                    .replace(reading.clone())
                    .is_some_and(|own| is_unversioned && own.values != reading.values);
                runtime.environment.events.extend(is_lost.then_some(Event::StoredInputSuperseded));
            }
        }
        (self.is_confirmed, self.is_reading_current) = (true, true);
    }

    /// Handles a receipt. `attested_round` is the round that the council has attested in this boot.
    pub fn handle_receipt(
        &mut self,
        runtime: &mut Runtime,
        attested_round: Option<Round>,
        certificate: &Arc<Certificate<WriteReceipt>>,
    ) -> Verdict {
        let (mesh, node, receipt) =
            (runtime.environment.mesh.clone(), runtime.environment.node, &certificate.content);
        let find_entry = |(signed, ticket): &(Arc<Signed<Record>>, Option<Ticket>)| {
            let own = Entry::from_record(&mesh, signed.clone());
            let mut entries =
                [own.clone()].into_iter().chain(self.shown.iter().map(|shown| shown.merge_entry(&own)));
            let entry =
                entries.find(|entry| receipt.entries.contains(&entry.compute_digest(node).to_prefix()))?;
            (entry.get_latest_record() == Some(&signed.content)).then(|| (signed.clone(), *ticket, entry))
        };
        let (Some(attested_round), Some((signed, ticket, entry))) =
            (attested_round, self.records.iter().find_map(find_entry))
        else {
            return Verdict::Deferred;
        };
        // A committee that has been replaced cannot sign for the rounds of its successor.
        let min_round = attested_round.max(self.presence_round);
        let configuration = runtime.get_configuration();
        let term = configuration.find_term(&mesh, mesh.get_node_region(node), receipt.round.max(min_round));
        let is_valid = |term: &crate::manifest::Term| {
            runtime
                .environment
                .verify_certificate(&Threshold::for_quorum(&term.committee), certificate)
                .is_some()
        };
        if receipt.round < min_round || !term.is_some_and(is_valid) {
            return Verdict::Done;
        }
        runtime.known_round = runtime.known_round.max(receipt.round);
        self.reconcile_input(runtime, entry.get_input());
        if self
            .replicated
            .as_ref()
            .is_none_or(|replicated| replicated.content.version < signed.content.version)
        {
            let is_new = entry.get_input() == signed.content.input.as_ref()
                && entry.get_input().map(|input| input.version) > self.get_acknowledged_version();
            let event = ticket
                .filter(|_| is_new)
                .map(|ticket| Event::Submission { ticket, receipt: Receipt::Acknowledged });
            runtime.environment.events.extend(event);
            self.replicated = Some(signed);
        }
        Verdict::Done
    }

    fn needs_receipt(&self) -> bool {
        let get_part = |signed: &Arc<Signed<Record>>| {
            get_replicated_part(signed.content.input.as_ref(), signed.content.presence)
        };
        self.records.front().map(|(signed, _)| get_part(signed)) != self.replicated.as_ref().map(get_part)
    }

    fn sign_record(&mut self, runtime: &mut Runtime, input: Option<Input>, presence: Option<Presence>) {
        if let Some(Presence { round, .. }) = presence
            && core::mem::replace(&mut self.presence_round, round) < round
            && runtime.environment.mesh.get_policy().input_replicas == 0
        {
            let input = input.as_ref().and_then(|input| input.reading.values.clone());
            runtime.environment.events.push_back(Event::Sealed { round, input });
        }
        self.version.sequence += 1;
        let (version, ticket) = (self.version, self.ticket.filter(|_| input.is_some()));
        let record = Record {
            node: runtime.environment.node,
            version,
            known_answer: input
                .iter()
                .all(|input| input.reading.values.is_none())
                .then(|| compute_known_answer(version.sequence as u8) as f32),
            input,
            presence,
            original: None,
        };
        self.records.truncate(MAX_RECORD_COUNT - 1);
        self.records.push_front((Arc::new(runtime.environment.sign_value(record)), ticket));
    }

    /// Keeps the replicas up to date, with one record outstanding at a time. During a `roll_call`, a round is about to
    /// read the table, so the record must state `presence` without delay. `poller` is a replica that has asked for it.
    pub fn advance_record(
        &mut self,
        runtime: &mut Runtime,
        presence: Presence,
        roll_call: Option<Digest>,
        poller: Option<NodeId>,
    ) {
        let device = runtime.get_device_state();
        let (input, is_unversioned) =
            (device.get_input(), device.reading.is_some() && !device.is_reading_versioned);
        if self.is_confirmed && is_unversioned {
            if runtime.store.is_idle() && runtime.environment.poll_deadline(self.next_resubmission) {
                self.next_resubmission =
                    runtime.environment.now + runtime.environment.timing.get_local_timeout();
                runtime.store.resubmit_reading();
            }
            return;
        }
        let presence = self.is_confirmed.then_some(presence);
        let is_new_roll_call =
            core::mem::replace(&mut self.answered_roll_call, roll_call) != roll_call && roll_call.is_some();
        let get_answer =
            |presence: Option<Presence>| presence.map(|presence| (presence.round, presence.roll_call));
        // The read does not wait for a record that was lost, so one that is overdue is repeated now.
        if let Some(slot) = runtime.transport.get_slot(Topic::Record).filter(|_| is_new_roll_call) {
            slot.hasten_repetition(runtime.environment.now);
        }
        let is_outdated = self.records.front().is_none_or(|(signed, _)| {
            let Record { input: signed_input, presence: signed_presence, .. } = &signed.content;
            let has_changed = get_replicated_part(signed_input.as_ref(), *signed_presence)
                != get_replicated_part(input.as_ref(), presence);
            let is_asked = is_new_roll_call
                || poller.is_some()
                || (roll_call.is_some()
                    && (signed_presence.is_none()
                        || presence.is_some_and(|presence| presence.roll_call.is_some())));
            let is_unanswered = is_asked && get_answer(*signed_presence) != get_answer(presence);
            self.is_confirmed
                && (is_unanswered || (has_changed && (is_new_roll_call || !self.needs_receipt())))
        });
        if is_outdated {
            self.sign_record(runtime, input, presence);
        }
        let (mesh, configuration, needs_receipt) =
            (runtime.environment.mesh.clone(), runtime.get_configuration(), self.needs_receipt());
        let replicas = &configuration.get_terms(&mesh, mesh.get_node_region(runtime.environment.node))[0]
            .committee
            .members;
        let Some((record, _)) = self.records.front() else { return };
        let item = Item::Record { record: record.clone(), needs_receipt };
        if let Some(poller) = poller.filter(|_| !(is_outdated && needs_receipt)) {
            runtime.send_reply(poller, &item);
        } else if is_outdated && !needs_receipt {
            runtime.send_item(Audience::Any, replicas, &item);
        }
        if needs_receipt {
            let timing = runtime.environment.timing;
            let response_time = timing.get_batch_interval()
                * if self.is_confirmed && runtime.environment.get_due_cycle().is_none() { 3 } else { 5 };
            runtime.transport.publish_topic(
                Topic::Record,
                Digest::compute("record topic", &(record.content.version, replicas)),
                || Publication { response_time, ..Publication::new(Audience::Any, replicas.clone(), item) },
            );
        }
    }
}
