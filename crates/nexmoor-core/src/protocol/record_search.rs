//! Finds the record that an earlier boot signed, when no neighbor could show it.
//!
//! A device that is found to hold an older input than its witnesses must sign again in a further round. So a device
//! whose neighbors may lack its record signs nothing while it waits for the witnesses' reply.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Protocol;
use super::round::Seal;
use super::sites::{get_active_witnesses, is_in_active_site};
use crate::crypto::Digest;
use crate::ids::collect_unique_nodes;
use crate::timing::Timing;
use crate::wire::{Acknowledgment, Fetch, Item, Record, Signed};
use crate::{Instant, NodeId, Round};

/// How many unanswered fetches a device sends if a neighbor that is down or has restarted may have held its record.
const REJOIN_FETCH_COUNT: u8 = 4;

#[derive(Default)]
pub(super) struct RecordSearch {
    /// The latest round for which a search began.
    round: Round,
    fetch_count: u8,
    /// Whether a witness has replied that it holds no record. A lie costs only a round.
    is_denied: bool,
    /// When the latest fetch times out, unless the search has ended.
    deadline: Option<Instant>,
}

/// Returns the [`Acknowledgment::item`] with which a witness says that it holds no record of `requester`.
fn get_denial_token(requester: NodeId) -> [u8; 8] {
    Digest::compute("no record", &requester).to_prefix()
}

impl RecordSearch {
    pub fn handle_acknowledgment(&mut self, node: NodeId, acknowledgment: &Acknowledgment) {
        self.is_denied |= acknowledgment.round >= self.round && acknowledgment.item == get_denial_token(node);
    }

    pub fn is_running(&self) -> bool {
        self.deadline.is_some()
    }
}

impl Protocol {
    /// Starts a search in a round that this device may not sign for, and repeats or ends one that has timed out.
    pub(super) fn advance_record_search(&mut self) {
        let round = self.current.round;
        let is_needed =
            matches!(self.current.seal, Seal::Forbidden) && round > self.environment.mesh.get_base_round();
        if is_needed && self.record_search.round != round {
            self.record_search = RecordSearch { round, ..RecordSearch::default() };
            self.send_record_fetch();
        } else if self.record_search.deadline.is_some_and(|deadline| self.environment.is_due(deadline)) {
            // The absence timeout of a missed device is running, and its witnesses evidently lack the record.
            let is_worth_repeating = self.recovery.is_rejoining
                && !self.record_search.is_denied
                && !self.is_missed(self.environment.node);
            if is_worth_repeating && self.record_search.fetch_count < REJOIN_FETCH_COUNT {
                self.send_record_fetch();
            } else {
                self.end_record_search();
            }
        }
    }

    fn send_record_fetch(&mut self) {
        let (environment, search) = (&mut self.environment, &mut self.record_search);
        let (round, node) = (self.current.round, environment.node);
        let mut targets = get_active_witnesses(environment, environment.mesh.get_cell(node));
        targets.retain(|target| *target != node);
        let fetch =
            environment.sign(Fetch { round, detail: Fetch::OWN_RECORD, cell_result: None, requester: node });
        environment.route_item(&targets, None, &Item::Fetch(fetch.into()), search.fetch_count);
        // A pause inflates the measured hop time, which would defer the record for minutes.
        let deadline = environment.now
            + Timing::new(&environment.mesh).get_retry_interval(environment.count_hops(&targets), 0);
        environment.is_due(deadline);
        (search.deadline, search.fetch_count) = (Some(deadline), search.fetch_count + 1);
    }

    fn end_record_search(&mut self) {
        if self.record_search.deadline.take().is_some() && matches!(self.current.seal, Seal::Requested) {
            self.store.request_write();
        }
    }

    /// Returns whether the record of the current round must wait, since the search may bring a newer input.
    pub(super) fn is_seal_deferred(&self) -> bool {
        self.recovery.is_rejoining
            && self.record_search.is_running()
            && !self.store.has_boot_input
            && !self.is_missed(self.environment.node)
    }

    /// Replies to a restarted device with its latest record, if this device holds one. Returns whether that is the
    /// record of the requester's round.
    pub(super) fn answer_record_fetch(&mut self, fetch: &Fetch, attempt: u8) -> bool {
        let states = [Some(&self.current), self.previous.as_ref()].into_iter().flatten();
        let held = states
            .filter(|state| fetch.detail == Fetch::OWN_RECORD && state.round <= fetch.round)
            .find_map(|state| state.witness.evidence.get_best_record(fetch.requester));
        let Some(held) = held else { return false };
        self.environment.route_item(&[fetch.requester], None, &Item::Record(held.signed.clone()), attempt);
        held.signed.content.round == fetch.round
    }

    /// Replies to a fetch for this round that [`Self::answer_record_fetch`] could not answer, unless this witness lost its evidence too.
    pub(super) fn deny_record_fetch(&mut self, fetch: &Fetch, attempt: u8) {
        if fetch.detail == Fetch::OWN_RECORD && !self.is_round_restored() {
            let (item, signer) = (get_denial_token(fetch.requester), self.environment.node);
            let denial = self.environment.sign(Acknowledgment { round: fetch.round, item, signer });
            self.environment.route_item(
                &[fetch.requester],
                None,
                &Item::Acknowledgment(denial.into()),
                attempt,
            );
        }
    }

    /// Handles a record with this device's own signature.
    pub(super) fn recover_record(&mut self, record: &Arc<Signed<Record>>) {
        let Record { round, input, .. } = &record.content;
        if !record.content.is_valid(&self.environment.mesh, &*self.environment.verifier) {
            return;
        }
        if let Some(input) = input {
            self.submissions.is_copy_due |= self.store.recover_input(input);
        }
        if !self.recovery.is_complete() && *round > self.current.round && self.has_proof_before(*round) {
            self.enter_round(*round, None);
        }
        if *round >= self.record_search.round {
            self.end_record_search();
        }
        if *round == self.current.round && matches!(self.current.seal, Seal::Forbidden | Seal::Requested) {
            self.store.state.record = Some(record.clone());
            self.store.request_write();
            if self.recovery.is_complete() {
                self.publish_record(record.clone());
            }
        }
    }

    /// Returns whether a witness may use a routed record. One whose input is older than the previous round's
    /// comes from a device with an old disk, which is sent that newer record instead.
    pub(super) fn admit_record(&mut self, record: &Arc<Signed<Record>>) -> bool {
        let Record { node, round, .. } = record.content;
        if node == self.environment.node
            && (round < self.current.round || matches!(self.current.seal, Seal::Forbidden | Seal::Requested))
        {
            self.recover_record(record);
        }
        // A second record replaces nothing newer, and refusing it would set this witness against restarted ones.
        let is_second =
            round == self.current.round && self.current.witness.evidence.get_best_record(node).is_some();
        let newer = [Some(&self.current), self.previous.as_ref()]
            .into_iter()
            .flatten()
            .find(|state| state.round < round && !is_second)
            .and_then(|earlier| earlier.witness.evidence.find_newer_record(&record.content))
            .filter(|_| record.content.is_valid(&self.environment.mesh, &*self.environment.verifier));
        let Some(newer) = newer.map(|held| held.signed.clone()) else {
            if let Some(previous) = self.previous.as_mut().filter(|previous| previous.round == round) {
                previous.witness.evidence.insert_record(&self.environment, record);
            }
            return true;
        };
        let mut targets = Vec::from([node]);
        let (mesh, cell) = (&self.environment.mesh, self.environment.mesh.get_cell(node));
        // The refused record turns to the sites above next, which need the newer one to refuse it too.
        if is_in_active_site(&self.environment, cell) && self.current.refused.insert(node) {
            targets.extend(mesh.get_path_to_root(cell).skip(1).flat_map(|zone| mesh.get_witnesses(zone)));
        }
        self.environment.route_item(&collect_unique_nodes(targets), None, &Item::Record(newer), 1);
        false
    }
}
