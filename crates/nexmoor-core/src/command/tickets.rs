//! Answers the clients that have submitted an operator command at this device.
//!
//! Invariant: a command is acknowledged only if a decision holds its value, and refused only once no later round can
//! take it.

use alloc::vec::Vec;

use super::{CommandStore, OperatorCommand};
use crate::interface::{Event, Ticket};
use crate::{Manifest, Round};

/// Bounds the memory of a client that retries while the mesh is cut off.
const MAX_TICKET_COUNT: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct CommandTickets {
    commands: Vec<(Ticket, OperatorCommand)>,
    /// The round with which all of `commands` have been compared.
    compared_round: Option<Round>,
}

impl CommandTickets {
    /// Records that `command` is durable.
    pub fn insert_ticket(&mut self, ticket: Ticket, command: OperatorCommand) {
        self.commands.push((ticket, command));
        self.commands.drain(..self.commands.len().saturating_sub(MAX_TICKET_COUNT));
        self.compared_round = None;
    }

    /// Returns the receipts of the commands whose fate the latest decision in `store` shows.
    pub fn poll_receipts(&mut self, manifest: &Manifest, store: &CommandStore) -> Vec<Event> {
        let mut events = Vec::new();
        if self.compared_round.replace(store.get_round()) != Some(store.get_round()) {
            self.commands.retain(|(ticket, command)| {
                let receipt = store.find_receipt(manifest, command);
                events.extend(receipt.map(|receipt| Event::Submission { ticket: *ticket, receipt }));
                receipt.is_none()
            });
        }
        events
    }
}
