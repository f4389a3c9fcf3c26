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
pub(crate) struct PendingOrders {
    tickets: Vec<(Ticket, Order)>,
    /// The decided ranks for which this device stores another order of the same version.
    conflicts: Vec<(u64, u64)>,
}

impl PendingOrders {
    /// Records that `order` is durable.
    pub fn insert_order(&mut self, ticket: Ticket, order: Order) {
        /// Bounds the memory of a client that retries while the mesh is cut off.
        const MAX_TICKET_COUNT: usize = 256;
        self.tickets.push((ticket, order));
        self.tickets.drain(..self.tickets.len().saturating_sub(MAX_TICKET_COUNT));
    }

    /// Returns whether `header` has newly decided against a stored order, in favor of another of the same version.
    pub fn poll_conflict(&mut self, mesh: &Mesh, stored: &[Order], header: Option<&RoundHeader>) -> bool {
        let find_conflict = |held: &Order| {
            let decided = header?.find_order_rank(mesh, held.get_key());
            decided.filter(|decided| decided.0 == held.get_version() && *decided != held.get_rank())
        };
        let known =
            core::mem::replace(&mut self.conflicts, stored.iter().filter_map(find_conflict).collect());
        self.conflicts.iter().any(|rank| !known.contains(rank))
    }

    /// Answers the orders that the latest decided `header` holds, and those that no round can hold any more.
    pub fn answer_orders(
        &mut self,
        environment: &mut Environment,
        stored: &[Order],
        header: Option<&RoundHeader>,
    ) {
        self.tickets.retain(|(ticket, order)| {
            let (key, version) = (order.get_key(), Some(order.get_version()));
            let decided = header.and_then(|header| header.find_order_rank(&environment.mesh, key));
            let held = stored.iter().find(|held| held.get_key() == key).map(Order::get_version);
            let receipt = match () {
                _ if decided == Some(order.get_rank()) => Receipt::Acknowledged,
                _ if decided.map(|(version, _)| version) >= version || held.is_none() || held > version => {
                    Receipt::Superseded
                }
                _ => return true,
            };
            environment.events.push_back(Event::Submission { ticket: *ticket, receipt });
            false
        });
    }
}
