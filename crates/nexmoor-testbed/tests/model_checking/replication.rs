//! R1, R2 and C1 for one device. Records, entries, tables and quorum sizes are the product's.

use std::collections::BTreeSet;
use std::sync::Mutex;

use nexmoor_core::manifest::Committee;
use stateright::{Model, Property};

use crate::entries::{Entries, EntryId, RecordFields};
use crate::{DiskFault, Faults, Signers, assert_counterexample, assert_invariants, create_committee};

const NO_LOST_INPUT: &str = "a read contains every input that was acknowledged before it began";
const NO_REGRESSION: &str = "a round counts no older input than an earlier round";

struct Region {
    terms: Vec<Committee>,
    faults: Faults,
    /// Whether the device may once restart on an empty disk.
    can_wipe_device: bool,
    input_count: u8,
    checks_regression: bool,
    entries: Mutex<Entries>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Write,
    Read,
    Handover,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Request {
    entry: EntryId,
    term: u8,
    signers: Signers,
    /// For a read, the serial number of the latest input that was acknowledged before it began.
    required_serial: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Replica {
    entry: EntryId,
    /// The latest term that it knows of, and the first in which it votes.
    known_term: u8,
    complete_from: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// The device's latest record.
    device: RecordFields,
    /// The device refuses receipts of earlier terms than that of its attestation or its presence.
    min_receipt_term: u8,
    /// Every entry that a leader can build from the device's records.
    available: BTreeSet<EntryId>,
    replicas: [Replica; 5],
    /// The outstanding request of each [`Kind`].
    requests: [Option<Request>; 3],
    /// The replicas that could sign the outstanding read when it began, and may have pinned their tables then.
    pinned: Signers,
    term: u8,
    is_handed_over: bool,
    /// The serial numbers of the latest submitted, acknowledged and counted inputs.
    submitted_serial: u8,
    acknowledged_serial: u8,
    counted_serial: u8,
    has_lost_replica_disk: bool,
    has_wiped_device: bool,
    violation: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Submit,
    /// The device restarts on an empty disk, with a lower or a higher incarnation than before.
    WipeDevice {
        incarnation: u8,
    },
    /// The device signs a record for a round of the new term.
    AnswerRollCall,
    Reconfigure,
    Request(Kind, EntryId, u8),
    Vote(Kind, usize),
    LoseDisk(usize),
}

impl Region {
    fn with_wiped_device(faults: Faults) -> Self {
        let (terms, entries) = (vec![create_committee(0..4)], Mutex::new(Entries::new()));
        Self { terms, faults, can_wipe_device: true, input_count: 2, checks_regression: true, entries }
    }

    /// The second term replaces replica 0 by replica 4.
    fn with_two_terms(faults: Faults) -> Self {
        let terms = vec![create_committee(0..4), create_committee(1..5)];
        Self { terms, can_wipe_device: false, input_count: 1, ..Self::with_wiped_device(faults) }
    }

    /// Lists the requests that honest replicas sign and whose certificates have an effect.
    fn list_requests(&self, state: &State, actions: &mut Vec<Action>) {
        let mut entries = self.entries.lock().unwrap();
        let record = entries.sign_record(state.device);
        let needs_receipt = state.device.term.is_none()
            || state.device.input.is_some_and(|(_, serial)| serial > state.acknowledged_serial);
        for (entry, term) in
            state.available.iter().flat_map(|entry| (0..=state.term).map(|term| (*entry, term)))
        {
            let is_complete =
                term == 0 || state.is_handed_over || entries.get_presence_term(entry) >= Some(term);
            let serial = entries.get_input(entry).map_or(0, |(_, serial)| serial);
            let is_new_result = serial != state.counted_serial || serial < state.acknowledged_serial;
            let conditions = [
                (
                    Kind::Write,
                    is_complete
                        && needs_receipt
                        && entries.has_latest_record(entry, record)
                        && term >= state.min_receipt_term,
                ),
                (Kind::Read, is_complete && is_new_result && term == state.term),
                (Kind::Handover, term < state.term && !state.is_handed_over),
            ];
            let kinds = conditions
                .into_iter()
                .filter(|(kind, holds)| *holds && state.requests[*kind as usize].is_none());
            actions.extend(kinds.map(|(kind, _)| Action::Request(kind, entry, term)));
        }
    }

    fn apply_vote(&self, entries: &mut Entries, state: &mut State, kind: Kind, index: usize) -> Option<()> {
        let (request, replica) = (state.requests[kind as usize].as_mut()?, &mut state.replicas[index]);
        let is_pinned = kind == Kind::Read && state.pinned >> index & 1 == 1;
        let known_term = if kind == Kind::Handover { state.term } else { request.term };
        (request.term >= replica.complete_from
            && known_term >= replica.known_term
            && (is_pinned || entries.contains_entry(request.entry, replica.entry)))
        .then_some(())?;
        (replica.entry, replica.known_term) =
            (entries.merge_entries([replica.entry, request.entry]), known_term);
        request.signers |= 1 << index;
        state.pinned &= !(u8::from(is_pinned) << index);
        let is_certified = |request: &mut Request| {
            self.faults
                .is_quorum(&self.terms[usize::from(request.term)], request.signers.count_ones() as usize)
        };
        if let Some(request) = state.requests[kind as usize].take_if(is_certified) {
            state.apply_certificate(kind, request, entries.get_input(request.entry), self.checks_regression);
        }
        Some(())
    }
}

impl State {
    fn sign_record(&mut self, entries: &mut Entries) {
        self.min_receipt_term = self.min_receipt_term.max(self.device.term.unwrap_or(0));
        let record = entries.sign_record(self.device);
        let merged: Vec<_> =
            self.available.iter().map(|entry| entries.merge_entries([*entry, record])).collect();
        self.available.extend(merged);
    }

    fn apply_certificate(
        &mut self,
        kind: Kind,
        request: Request,
        input: Option<(u8, u8)>,
        checks_regression: bool,
    ) {
        let serial = input.map_or(0, |(_, serial)| serial);
        match kind {
            Kind::Write if request.term < self.min_receipt_term => {}
            Kind::Write if self.device.term.is_none() => {
                (self.device.term, self.device.input) = (Some(request.term), input)
            }
            Kind::Write => self.acknowledged_serial = self.acknowledged_serial.max(serial),
            Kind::Read if serial < request.required_serial => self.violation = Some(NO_LOST_INPUT),
            Kind::Read if serial < self.counted_serial && checks_regression => {
                self.violation = Some(NO_REGRESSION)
            }
            Kind::Read => (self.counted_serial, self.pinned) = (serial, 0),
            Kind::Handover if request.term == self.term => self.is_handed_over = true,
            Kind::Handover => {
                self.requests[kind as usize] = Some(Request { term: self.term, signers: 0, ..request })
            }
        }
    }
}

impl Model for Region {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let device = RecordFields { incarnation: 1, input: None, term: Some(0) };
        let mut state = State { device, available: [EntryId::default()].into(), ..State::default() };
        // A quorum has confirmed the incarnation.
        let record = self.entries.lock().unwrap().sign_record(RecordFields { term: None, ..device });
        if self.can_wipe_device {
            state.available.insert(record);
            state.replicas[..3].iter_mut().for_each(|replica| replica.entry = record);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        for kind in [Kind::Write, Kind::Read, Kind::Handover] {
            let Some(Request { term, signers, .. }) = state.requests[kind as usize] else { continue };
            let members = self.faults.list_honest_members(&self.terms[usize::from(term)]);
            actions.extend(
                members.filter(|index| signers >> index & 1 == 0).map(|index| Action::Vote(kind, index)),
            );
            // A write or a handover has no effect before its first vote, so nothing else needs to come between.
            if signers == 0 && kind != Kind::Read {
                return;
            }
        }
        if let Some(term) = state.device.term {
            actions.extend((state.submitted_serial < self.input_count).then_some(Action::Submit));
            actions.extend((term < state.term).then_some(Action::AnswerRollCall));
        }
        if self.can_wipe_device && !state.has_wiped_device && state.submitted_serial > 0 {
            actions.extend([0, 2].map(|incarnation| Action::WipeDevice { incarnation }));
        }
        actions.extend((usize::from(state.term) + 1 < self.terms.len()).then_some(Action::Reconfigure));
        if self.faults.disk.is_some() && !state.has_lost_replica_disk {
            actions.extend(
                self.terms
                    .iter()
                    .flat_map(|term| self.faults.list_honest_members(term))
                    .map(Action::LoseDisk),
            );
        }
        self.list_requests(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (entries, mut next) = (&mut *self.entries.lock().unwrap(), state.clone());
        match action {
            Action::Submit => {
                next.submitted_serial += 1;
                next.device.input = Some((next.device.incarnation, next.submitted_serial));
            }
            Action::WipeDevice { incarnation } => {
                (next.device, next.has_wiped_device) =
                    (RecordFields { incarnation, input: None, term: None }, true);
                (next.min_receipt_term, next.requests[Kind::Write as usize]) = (state.term, None);
            }
            Action::AnswerRollCall => next.device.term = Some(state.term),
            // The decision ends the old term's last round, so an outstanding read of it is never used.
            Action::Reconfigure => {
                (next.term, next.requests[Kind::Read as usize], next.pinned) = (state.term + 1, None, 0)
            }
            Action::Request(kind, entry, term) => {
                let required_serial = if kind == Kind::Read { state.acknowledged_serial } else { 0 };
                next.requests[kind as usize] = Some(Request { entry, term, signers: 0, required_serial });
                for index in self
                    .faults
                    .list_honest_members(&self.terms[usize::from(term)])
                    .filter(|_| kind == Kind::Read)
                {
                    next.pinned |=
                        u8::from(entries.contains_entry(entry, state.replicas[index].entry)) << index;
                }
            }
            Action::Vote(kind, index) => self.apply_vote(entries, &mut next, kind, index)?,
            Action::LoseDisk(index) => {
                let complete_from =
                    if self.faults.disk == Some(DiskFault::Empty) { state.term + 1 } else { 0 };
                (next.replicas[index], next.has_lost_replica_disk) =
                    (Replica { complete_from, ..Replica::default() }, true);
            }
        }
        if next.device != state.device {
            next.sign_record(entries);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_LOST_INPUT, |_, state| state.violation != Some(NO_LOST_INPUT)),
            Property::<Self>::always(NO_REGRESSION, |_, state| state.violation != Some(NO_REGRESSION)),
            Property::<Self>::sometimes(
                "the last input is acknowledged and counted after every fault",
                |model, state| {
                    [state.acknowledged_serial, state.counted_serial] == [model.input_count; 2]
                        && state.is_handed_over == (model.terms.len() > 1)
                        && (state.has_wiped_device, state.has_lost_replica_disk)
                            == (model.can_wipe_device, model.faults.disk.is_some())
                },
            ),
        ]
    }
}

#[test]
fn a_wiped_device_loses_no_input_with_a_corrupt_replica_and_an_empty_disk() {
    assert_invariants(Region::with_wiped_device(crate::CORRUPT_MEMBER_AND_EMPTY_DISK));
}

#[test]
fn a_wiped_device_loses_no_input_with_a_replica_on_an_old_disk() {
    assert_invariants(Region { input_count: 1, ..Region::with_wiped_device(crate::OLD_DISK) });
}

#[test]
fn a_new_term_loses_no_input_with_a_corrupt_replica_and_an_empty_disk() {
    assert_invariants(Region::with_two_terms(crate::CORRUPT_MEMBER_AND_EMPTY_DISK));
}

#[test]
fn a_new_term_loses_no_input_with_a_replica_on_an_old_disk() {
    assert_invariants(Region::with_two_terms(crate::OLD_DISK));
}

#[test]
fn a_new_term_loses_no_acknowledged_input_of_a_wiped_device() {
    assert_invariants(Region {
        can_wipe_device: true,
        checks_regression: false,
        ..Region::with_two_terms(crate::CORRUPT_MEMBER)
    });
}

/// An open defect of the protocol, which `journal/protocol-review.md` describes.
#[test]
fn the_checker_finds_that_a_new_term_can_lose_a_counted_unacknowledged_input_of_a_wiped_device() {
    assert_counterexample(
        Region { can_wipe_device: true, ..Region::with_two_terms(crate::CORRUPT_MEMBER) },
        NO_REGRESSION,
    );
}

#[test]
fn the_checker_finds_a_lost_input_with_a_weakened_quorum() {
    assert_counterexample(Region::with_two_terms(crate::WEAKENED_QUORUM), NO_LOST_INPUT);
}

#[test]
fn the_checker_finds_a_lost_input_if_a_replica_votes_on_an_empty_disk() {
    assert_counterexample(
        Region::with_two_terms(crate::CORRUPT_MEMBER_AND_VOTE_ON_EMPTY_DISK),
        NO_LOST_INPUT,
    );
}
