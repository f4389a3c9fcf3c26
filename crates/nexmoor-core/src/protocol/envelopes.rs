//! Admits, relays and delivers routed envelopes.
//!
//! An envelope from a neighbor is verified and charged to that neighbor before it is relayed or handled.

use alloc::vec::Vec;

use super::neighbors::{Neighbor, select_neighbors};
use super::obsolescence::is_obsolete;
use super::relay_budget::Admission;
use super::{Environment, LinkCommand, Protocol};
use crate::routing::{View, forward_envelope};
use crate::wire::{Destination, Envelope, Fetch, Item, Message};
use crate::{NodeId, Round};

/// Hop times after which a neighbor that has not shown a record for the round no longer relays.
const LAG_HOPS: u32 = 10;

impl Protocol {
    /// Verifies and charges an envelope from a neighbor. Returns whether it is throttled, or `None` to discard it.
    pub(super) fn admit_envelope(
        &mut self,
        sender_index: Option<usize>,
        envelope: &mut Envelope,
        byte_count: usize,
    ) -> Option<bool> {
        let Some(neighbor) = sender_index.map(|index| &mut self.neighbors[index]) else { return Some(false) };
        let environment = &self.environment;
        if !envelope.item.verify(&environment.mesh, &*environment.verifier) {
            neighbor.caught_round = Some(self.current.round);
            return None;
        }
        let is_streamed = matches!(&envelope.item, Item::Value(value)
            if self.current.pipeline.get_sweeps().any(|sweep| sweep.stream == value.content.stream));
        let admission = neighbor.relay_budget.admit_envelope(
            environment,
            neighbor.node,
            envelope,
            byte_count,
            is_streamed,
        );
        // Devices that are cut off behind a corrupt relay get no replies, so they would flood without end.
        if admission == Admission::StopRelaying
            || (envelope.is_flooded && neighbor.is_caught(self.current.round))
        {
            envelope.hop_budget = 0;
        }
        (admission != Admission::Discard).then_some(admission == Admission::Throttle)
    }

    /// Relays an envelope, and handles its item if this device is a target. Returns whether it was.
    pub(super) fn handle_envelope(
        &mut self,
        sender_index: Option<usize>,
        mut envelope: Envelope,
        byte_count: usize,
    ) -> bool {
        let Some(round) = envelope.item.get_round() else {
            envelope.audit = None;
            self.handle_pubsub_envelope(sender_index, envelope, byte_count);
            return false;
        };
        let (now, node) = (self.environment.now, self.environment.node);
        if let Some(index) =
            sender_index.filter(|index| self.is_lagging(&self.neighbors[*index], round, &envelope))
        {
            self.show_round(index);
        }
        let sender = sender_index.map(|index| self.neighbors[index].node);
        let is_audited =
            sender_index.is_some_and(|index| self.handle_audit_mark(index, round, &mut envelope));
        let audited = is_audited.then(|| envelope.clone());
        let keys = self.duplicates.remove_covered_targets(now, node, &mut envelope);
        let is_redundant = keys.is_empty()
            || is_obsolete(&self.environment.mesh, self.current.round, &self.current.pipeline, &envelope);
        if is_redundant && !is_audited {
            return false;
        }
        let Some(is_throttled) = self.admit_envelope(sender_index, &mut envelope, byte_count) else {
            return false;
        };
        if let Some(audited) = audited {
            self.relay_envelope(sender, audited, is_throttled);
        }
        if is_redundant {
            return false;
        }
        self.duplicates.remember_keys(now, &keys, envelope.hop_budget);
        if let Item::Fetch(fetch) = &envelope.item
            && self.answer_fetch(&fetch.content, envelope.attempt)
        {
            return false;
        }
        // A relay keeps the details of its own zones, for itself and for fetches that pass by.
        let is_own_detail = matches!(&envelope.item, Item::Detail(signed)
            if self.environment.mesh.is_in_zone(node, signed.header.zone));
        let is_target = envelope.targets.contains(&node);
        if is_target && let Item::Probe(probe) = &envelope.item {
            self.handle_probe(&probe.content, &envelope);
        }
        let destination = envelope.destination.filter(|_| is_target);
        let local =
            (is_target || is_own_detail).then(|| (envelope.item.clone(), destination, envelope.attempt));
        let is_near = round <= self.current.round.get_next().get_next();
        if !is_audited && (is_near || matches!(envelope.item, Item::Aggregate(_))) {
            self.relay_envelope(sender, envelope, is_throttled);
        }
        let Some((item, destination, attempt)) = local else { return false };
        self.handle_item(round, &item, destination, attempt);
        true
    }

    /// Returns whether `envelope` of `round` shows that `neighbor` lacks a certificate: the one that lets it leave an
    /// earlier round, or the census that would end the repetition of its record.
    fn is_lagging(&self, neighbor: &Neighbor, round: Round, envelope: &Envelope) -> bool {
        let is_own_record =
            matches!(&envelope.item, Item::Record(record) if record.content.node == neighbor.node);
        let lacks_census = || {
            let basis = self.current.pipeline.get_accepted_basis();
            basis.is_some_and(|basis| !neighbor.has_confirmed(basis.root.get_confirmation()))
        };
        envelope.attempt > 0
            && (round < self.current.round && !neighbor.has_entered(self.current.round)
                || round == self.current.round && is_own_record && lacks_census())
    }

    /// Replies to a fetch of a record or a detail that this device holds. Returns whether it did.
    fn answer_fetch(&mut self, fetch: &Fetch, attempt: u8) -> bool {
        if self.answer_record_fetch(fetch, attempt) {
            return true;
        }
        let mut states = [Some(&self.current), self.previous.as_ref()].into_iter().flatten();
        states.any(|state| state.details.answer_fetch(&mut self.environment, fetch, attempt))
    }

    /// Handles a verified `item` of `round` that is addressed to this device.
    fn handle_item(&mut self, round: Round, item: &Item, destination: Option<Destination>, attempt: u8) {
        match item {
            Item::Aggregate(signed) => self.handle_routed_aggregate(signed),
            Item::Fetch(fetch) if round == self.current.round => {
                self.answer_input_fetch(&fetch.content);
                self.deny_record_fetch(&fetch.content, attempt);
            }
            Item::Acknowledgment(signed) => {
                self.handle_audit_acknowledgment(&signed.content);
                self.parameters.handle_acknowledgment(&signed.content);
                self.record_search.handle_acknowledgment(self.environment.node, &signed.content);
            }
            Item::ParameterOffer(offer) => return self.handle_offer(&offer.content),
            Item::Record(record) if !self.admit_record(record) => return,
            _ => {}
        }
        // Creates the state of the next round, if `item` is its first.
        self.get_live_state(round);
        if let Some(state) = [Some(&mut self.current), self.next.as_mut()]
            .into_iter()
            .flatten()
            .find(|state| state.round == round)
        {
            state.handle_item(&mut self.environment, item, destination, attempt);
        }
    }

    /// Sends an envelope on toward its remaining targets.
    pub fn relay_envelope(&mut self, sender: Option<NodeId>, envelope: Envelope, is_throttled: bool) {
        let expects_records = self.are_neighbor_records_due();
        let (environment, round) = (&mut self.environment, self.current.round);
        let (now, last_repetition) = (environment.now, self.last_repetition);
        let is_routed_in_round = !envelope.is_flooded && envelope.item.get_round() == Some(round);
        let is_audit_due = |environment: &Environment, neighbor: &Neighbor, attempt| {
            is_routed_in_round
                && !is_throttled
                && neighbor.is_responsive
                && neighbor.audit.is_due(environment, attempt, last_repetition)
        };
        let unresponsive = select_neighbors(&self.neighbors, |neighbor| !neighbor.is_responsive);
        let forward = |envelope, has_failed: &dyn Fn(&Neighbor) -> bool| {
            let distrusted = &select_neighbors(&self.neighbors, |neighbor| {
                neighbor.is_caught(round)
                    || neighbor.relay_budget.is_exhausted(now)
                    || (expects_records && !neighbor.has_entered(round))
                    || has_failed(neighbor)
            });
            let Environment { mesh, node, avoided, .. } = &*environment;
            forward_envelope(
                &View { mesh, node: *node, avoided, unresponsive: &unresponsive, distrusted },
                sender,
                envelope,
            )
        };
        // A neighbor that failed its audit gets an extra copy now and then, so that it can pass the next one.
        let retried = select_neighbors(&self.neighbors, |neighbor| {
            neighbor.audit.has_failed() && is_audit_due(environment, neighbor, envelope.attempt)
        });
        let mut extra_copies =
            if retried.is_empty() { Vec::new() } else { forward(envelope.clone(), &|_| false) };
        extra_copies.retain(|(neighbor, copy)| retried.contains(neighbor) && copy.targets != [*neighbor]);
        for (node, mut copy) in
            forward(envelope, &|neighbor| neighbor.audit.has_failed()).into_iter().chain(extra_copies)
        {
            if let Some(neighbor) = self.neighbors.iter_mut().find(|neighbor| neighbor.node == node)
                && is_routed_in_round
                && copy.targets != [node]
            {
                if copy.hop_budget > 0 && is_audit_due(environment, neighbor, copy.attempt) {
                    neighbor.audit.start_audit(environment, round, &mut copy);
                }
                neighbor.audit.keep_envelope(&copy);
            }
            let message = Message::Routed(copy);
            environment.link_commands.push_back(LinkCommand::Send { neighbor: node, message, is_throttled });
        }
    }

    /// Returns whether every working neighbor should have shown its record for the current round by now.
    fn are_neighbor_records_due(&self) -> bool {
        let Environment { mesh, now, timing, .. } = &self.environment;
        self.current.round > mesh.get_base_round()
            && *now - self.current.entered > timing.get_timeout(LAG_HOPS)
            && self.has_record_of_this_boot()
    }
}
