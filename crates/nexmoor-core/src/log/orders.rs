//! Answers the clients that have submitted a parameter or a suspension list at this device.
//!
//! Invariant: an order is acknowledged only if a decided round holds exactly that order (D6).

use alloc::vec::Vec;

use crate::Mesh;
use crate::environment::Environment;
use crate::input::Order;
use crate::interface::{Event, Receipt, Ticket};
use crate::wire::RoundHeader;

#[derive(Clone, Default)]
pub(crate) struct PendingOrders(Vec<(Ticket, Order)>);

/// Returns the rank of the order with `key` that the round of `header` holds.
fn find_decided_rank(mesh: &Mesh, header: &RoundHeader, key: Option<&str>) -> Option<(u64, u64)> {
    let Some(name) = key else { return Some(header.suspension_rank) };
    let index = mesh.get_manifest().workflow.parameters.iter().position(|field| field.name == name)?;
    header.parameters.get(index)?.map(|(version, value)| (version, value.to_bits()))
}

impl PendingOrders {
    /// Records that `order` is durable.
    pub fn insert_order(&mut self, ticket: Ticket, order: Order) {
        /// Bounds the memory of a client that retries while the mesh is cut off.
        const MAX_TICKET_COUNT: usize = 256;
        self.0.push((ticket, order));
        self.0.drain(..self.0.len().saturating_sub(MAX_TICKET_COUNT));
    }

    /// Answers the orders that the latest decided `header` holds, and those that a higher version has replaced.
    pub fn answer_orders(
        &mut self,
        environment: &mut Environment,
        stored: &[Order],
        header: Option<&RoundHeader>,
    ) {
        self.0.retain(|(ticket, order)| {
            let (key, rank) = (order.get_key(), Some(order.get_rank()));
            let decided = header.and_then(|header| find_decided_rank(&environment.mesh, header, key));
            let held = stored.iter().find(|held| held.get_key() == key).map(Order::get_rank);
            let receipt = match () {
                _ if decided == rank => Receipt::Acknowledged,
                _ if decided > rank || held != rank => Receipt::Superseded,
                _ => return true,
            };
            environment.events.push_back(Event::Submission { ticket: *ticket, receipt });
            false
        });
    }
}
