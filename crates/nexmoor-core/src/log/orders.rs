//! Answers the clients that have submitted a parameter or a suspension list at this device.
//!
//! Invariant: an order is acknowledged only if a decided round holds exactly that order, and refused only once no later
//! round can hold it (D6).

use alloc::vec::Vec;

use crate::Round;
use crate::environment::Environment;
use crate::input::Order;
use crate::interface::{Event, Receipt, Ticket};
use crate::wire::RoundHeader;

#[derive(Clone)]
struct PendingOrder {
    ticket: Ticket,
    order: Order,
    /// Whether the running manifest accepts the order. If not, only the log migration can still hold it.
    is_valid: bool,
    /// The version of the manifest under which it was stored.
    manifest_version: u32,
    /// The floor of that manifest.
    version_floor: u64,
}

#[derive(Default)]
pub(crate) struct PendingOrders {
    orders: Vec<PendingOrder>,
    /// The round of the header with which the stored orders were last compared.
    compared_round: Option<Round>,
}

impl PendingOrders {
    /// Continues from the orders of the previous manifest.
    pub fn inherit_orders(&mut self, environment: &Environment, predecessor: &Self) {
        self.orders.clone_from(&predecessor.orders);
        let rules = &environment.mesh.get_manifest().lineage.order_rules;
        for PendingOrder { order, is_valid, manifest_version, version_floor, .. } in &mut self.orders {
            *is_valid &= !rules.drops_values_of(*manifest_version)
                && !rules.has_revoked_since(order.get_key(), *version_floor)
                && order.validate(&environment.mesh, &*environment.verifier).is_ok();
        }
    }

    /// Records that `order` is durable.
    pub fn insert_order(&mut self, environment: &Environment, ticket: Ticket, order: Order) {
        /// Bounds the memory of a client that retries while the mesh is cut off.
        const MAX_TICKET_COUNT: usize = 256;
        let manifest = environment.mesh.get_manifest();
        let (manifest_version, version_floor) =
            (manifest.version, manifest.lineage.order_rules.version_floor);
        self.orders.push(PendingOrder { ticket, order, is_valid: true, manifest_version, version_floor });
        self.orders.drain(..self.orders.len().saturating_sub(MAX_TICKET_COUNT));
        self.compared_round = None;
    }

    /// Answers the orders that the latest decided `header` holds, and those that no round can hold any more. Returns
    /// whether the header or a submitted order is new.
    pub fn answer_orders(&mut self, environment: &mut Environment, header: &RoundHeader) -> bool {
        if self.compared_round.replace(header.round) == Some(header.round) {
            return false;
        }
        self.orders.retain(|PendingOrder { ticket, order, is_valid, .. }| {
            let receipt =
                order.find_receipt(&environment.mesh, header).or((!is_valid).then_some(Receipt::Superseded));
            environment.events.extend(receipt.map(|receipt| Event::Submission { ticket: *ticket, receipt }));
            receipt.is_none()
        });
        true
    }
}
