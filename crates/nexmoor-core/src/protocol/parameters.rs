//! Spreads the operator's parameters, and decides when one is acknowledged.
//!
//! A round may leave out the input of an absent device, but not a parameter that the device acknowledged. So the
//! receipt waits until more devices have stored the parameter than a quorum can do without.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use super::absence::get_max_absent_count;
use super::inbound::{Garbage, require};
use super::store::get_parameter_order;
use super::{LinkCommand, Protocol};
use crate::input::SignedParameter;
use crate::interface::{Receipt, Ticket};
use crate::manifest::find_nearest_nodes;
use crate::wire::{Acknowledgment, Item, Message, ParameterOffer};
use crate::{Event, Instant, Mesh, NodeId, ZoneId};

/// Besides the device at which a parameter entered, one device in this many carries it into each round.
const CARRIER_SPACING: u32 = 16;
/// Bounds the time and traffic of a receipt in a large mesh. A larger group that is cut off can still acknowledge.
const MAX_HOLDER_COUNT: usize = 12;
/// How many times an offer is sent before the submission is reported as only stored.
const OFFER_COUNT: u8 = 3;
/// The replies that wait for a write.
const MAX_REPLY_COUNT: usize = 8;

/// The submitted parameters that are durable and have no receipt yet.
struct PendingReceipt {
    ticket: Ticket,
    /// The [`ParameterOffer::get_token`] of the latest offer, and the devices that have acknowledged it.
    token: [u8; 8],
    holders: BTreeSet<NodeId>,
    attempt: u8,
    due: Instant,
}

#[derive(Default)]
pub(super) struct Parameters {
    pending: Option<PendingReceipt>,
    /// The acknowledgments to send once the offered parameters are durable, each with its requester.
    replies: Vec<(NodeId, Acknowledgment)>,
}

impl Parameters {
    /// Starts the wait for the receipt of a durable submission, which also answers the earlier ones.
    pub fn await_holders(&mut self, ticket: Ticket) {
        let (token, holders) = Default::default();
        self.pending = Some(PendingReceipt { ticket, token, holders, attempt: 0, due: Instant(0) });
    }

    /// Returns whether every written submission has its receipt.
    pub fn is_idle(&self) -> bool {
        self.pending.is_none()
    }

    pub fn handle_acknowledgment(&mut self, acknowledgment: &Acknowledgment) {
        if let Some(pending) = self.pending.as_mut().filter(|pending| pending.token == acknowledgment.item) {
            pending.holders.insert(acknowledgment.signer);
        }
    }
}

/// Returns how many other devices must hold a parameter so that every quorum has an honest holder, even if one of
/// them lies.
fn get_required_holder_count(mesh: &Mesh) -> usize {
    match get_max_absent_count(mesh) {
        absent_count @ 1.. if mesh.get_policy().absence_timeout.is_some() => {
            (absent_count + 1).min(MAX_HOLDER_COUNT)
        }
        _ => 0,
    }
}

impl Protocol {
    pub(super) fn handle_parameter(
        &mut self,
        sender: NodeId,
        parameter: SignedParameter,
    ) -> Result<(), Garbage> {
        if self.store.state.get_parameter(&parameter.name).is_some_and(|held| held.signed == parameter) {
            let slot_key = Message::Parameter(parameter).get_slot_key();
            self.environment.link_commands.push_back(LinkCommand::Cancel { neighbor: sender, slot_key });
            return Ok(());
        }
        require(parameter.validate(&self.environment.mesh, &*self.environment.verifier).is_ok())?;
        self.spread_parameter(parameter, Some(sender));
        Ok(())
    }

    fn spread_parameter(&mut self, parameter: SignedParameter, sender: Option<NodeId>) {
        if self.store.adopt_parameter(&parameter) {
            self.environment.broadcast_message(&Message::Parameter(parameter), sender);
        }
    }

    /// Stores the parameters of a verified `offer`, and queues the reply.
    pub(super) fn handle_offer(&mut self, offer: &ParameterOffer) {
        // A relay can return the offer, and the required holders are devices other than its requester.
        if offer.requester == self.environment.node {
            return;
        }
        offer.parameters.iter().for_each(|parameter| self.spread_parameter(parameter.clone(), None));
        let reply =
            Acknowledgment { round: offer.round, item: offer.get_token(), signer: self.environment.node };
        let replies = &mut self.parameters.replies;
        replies.retain(|(requester, _)| *requester != offer.requester);
        replies.truncate(MAX_REPLY_COUNT - 1);
        replies.insert(0, (offer.requester, reply));
    }

    pub(super) fn advance_parameters(&mut self) {
        if self.store.are_parameters_durable() {
            for (requester, reply) in self.parameters.replies.drain(..) {
                let item = Item::Acknowledgment(self.environment.sign(reply).into());
                self.environment.route_item(&[requester], None, &item, 0);
            }
        }
        if self.parameters.pending.is_none() || !self.is_contact_decided() {
            return;
        }
        let Some(mut pending) = self.parameters.pending.take() else { return };
        let required_count = get_required_holder_count(&self.environment.mesh);
        let is_due = self.environment.is_due(pending.due);
        let receipt = if !self.is_in_contact(self.environment.now) {
            Receipt::Stored
        } else if pending.holders.len() >= required_count {
            Receipt::Acknowledged
        } else if is_due && pending.attempt >= OFFER_COUNT {
            Receipt::Stored
        } else {
            if is_due {
                self.send_offer(&mut pending, required_count);
            }
            self.parameters.pending = Some(pending);
            return;
        };
        self.environment.events.push_back(Event::Submission { ticket: pending.ticket, receipt });
    }

    /// Reports the pending submissions as only stored, so that the receipt of a later one does not answer them.
    pub(super) fn abandon_pending_parameters(&mut self) {
        if let Some(PendingReceipt { ticket, .. }) = self.parameters.pending.take() {
            self.environment.events.push_back(Event::Submission { ticket, receipt: Receipt::Stored });
        }
    }

    /// Asks twice as many devices as are required, so that the receipt waits for no slow or dead one.
    fn send_offer(&mut self, pending: &mut PendingReceipt, required_count: usize) {
        let environment = &mut self.environment;
        let parameters = self.store.state.parameters.iter().map(|held| held.signed.clone()).collect();
        let offer = ParameterOffer { round: self.current.round, requester: environment.node, parameters };
        let mut targets =
            find_nearest_nodes(&environment.mesh, environment.node, &environment.avoided, 2 * required_count);
        targets.retain(|target| !pending.holders.contains(target));
        pending.token = offer.get_token();
        let item = Item::ParameterOffer(environment.sign(offer).into());
        environment.route_item(&targets, None, &item, pending.attempt);
        pending.due =
            environment.now + environment.timing.get_retry_interval(environment.count_hops(&targets), 0);
        pending.attempt += 1;
        environment.is_due(pending.due);
    }

    /// Floods the parameters again if the accepted census lacks one, since firmware may have dropped the first flood.
    pub(super) fn repeat_unused_parameters(&mut self) {
        if self.has_newer_parameter() {
            for held in &self.store.state.parameters {
                self.environment.broadcast_message(&Message::Parameter(held.signed.clone()), None);
            }
        }
    }

    /// Returns whether this device carries every parameter that it holds into each round.
    pub(super) fn is_carrier(&self) -> bool {
        let node = self.environment.node;
        node.0.is_multiple_of(CARRIER_SPACING)
            || self.environment.mesh.get_zone(ZoneId::ROOT).site.contains(&node)
    }

    /// Returns whether this device holds a later parameter than the accepted census.
    pub(super) fn has_newer_parameter(&self) -> bool {
        let Some(basis) = self.current.pipeline.get_accepted_basis() else { return false };
        let fields = &self.environment.mesh.get_manifest().workflow.parameters;
        fields.iter().zip(&basis.census.parameters).any(|(field, used)| {
            let held = self.store.state.get_parameter(&field.name).map(|held| &held.signed);
            held.map(|held| get_parameter_order(held.version, held.value))
                > used.map(|(version, value)| get_parameter_order(version, value))
        })
    }
}
