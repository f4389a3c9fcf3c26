//! Group commit of submissions and of everything else that must be durable.
//!
//! A submission takes effect only when its write has succeeded. Any other change takes effect at once, and whatever
//! depends on its durability waits for [`Store::get_durable_revision`].

mod format_v1;
mod index;
mod migration;
mod state;

use alloc::vec::Vec;
use core::mem::take;

pub(crate) use self::state::{DeviceState, MemberState, StoredState};
use crate::Version;
use crate::environment::Environment;
use crate::input::{InputError, Order};
use crate::interface::Ticket;
use crate::wire::Reading;

/// Submissions that share one write.
#[derive(Default)]
pub(crate) struct Batch {
    revision: u64,
    /// The tickets of the latest input and of the latest order.
    pub input_ticket: Option<Ticket>,
    pub order_ticket: Option<Ticket>,
    reading: Option<Reading>,
    input_version: Option<Version>,
    pub orders: Vec<Order>,
}

impl DeviceState {
    /// Stores `order` unless it or a newer one is held, and returns whether it is new.
    pub fn insert_order(&mut self, order: &Order) -> bool {
        let is_new = self.is_order_new(order);
        if is_new {
            self.orders.retain(|held| held.get_key() != order.get_key());
            self.orders.push(order.clone());
        }
        is_new
    }

    pub fn is_order_new(&self, order: &Order) -> bool {
        self.orders.iter().all(|held| held.get_key() != order.get_key() || held.get_rank() < order.get_rank())
    }

    fn apply_batch(&mut self, batch: &Batch) {
        if batch.reading.is_some() {
            (self.reading, self.is_reading_versioned) =
                (batch.reading.clone(), batch.input_version.is_some());
            self.input_version = batch.input_version.unwrap_or(self.input_version);
        }
        batch.orders.iter().for_each(|order| _ = self.insert_order(order));
    }
}

#[derive(Default)]
pub(crate) struct Store {
    state: StoredState,
    /// Counts the changes of `state` other than submissions.
    revision: u64,
    durable_revision: u64,
    is_write_requested: bool,
    queued: Batch,
    in_flight: Option<Batch>,
    ticket_count: u64,
}

impl Store {
    pub fn new(state: StoredState) -> Self {
        Self { state, ..Self::default() }
    }

    pub fn get_state(&self) -> &StoredState {
        &self.state
    }

    /// Returns the state for a change, and requests a write.
    pub fn modify_state(&mut self) -> &mut StoredState {
        (self.revision, self.is_write_requested) = (self.revision + 1, true);
        &mut self.state
    }

    /// Returns the revision of the state in effect, and requests another write if the last one has failed.
    pub fn request_durability(&mut self) -> u64 {
        let written = self.in_flight.as_ref().map_or(self.durable_revision, |batch| batch.revision);
        self.is_write_requested |= written < self.revision;
        self.revision
    }

    pub fn get_durable_revision(&self) -> u64 {
        self.durable_revision
    }

    /// Returns whether every submission has been written.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_none() && self.queued.reading.is_none() && self.queued.orders.is_empty()
    }

    /// Continues the tickets of the store of the previous manifest.
    pub fn inherit_tickets(&mut self, predecessor: &Self) {
        self.ticket_count = predecessor.ticket_count;
    }

    fn count_submission(&mut self) -> u64 {
        (self.ticket_count, self.is_write_requested) = (self.ticket_count + 1, true);
        self.ticket_count
    }

    /// Queues a validated reading.
    pub fn submit_reading(&mut self, reading: Reading) -> Ticket {
        self.queued.reading = Some(reading);
        let ticket = Ticket::Input(self.count_submission());
        *self.queued.input_ticket.insert(ticket)
    }

    /// Queues the reading in effect again, so that it gets a version. The store must be idle.
    pub fn resubmit_reading(&mut self) {
        (self.queued.reading, self.is_write_requested) = (self.state.device.reading.clone(), true);
    }

    /// Queues a validated order. Repeating the latest one is allowed, so that clients can retry.
    pub fn submit_order(&mut self, order: Order) -> Result<Ticket, InputError> {
        let unwritten = self.in_flight.iter().chain([&self.queued]).flat_map(|batch| &batch.orders);
        let held =
            self.state.device.orders.iter().chain(unwritten).filter(|held| held.get_key() == order.get_key());
        if let Some(latest) = held.max_by_key(|held| held.get_version())
            && latest.get_version() >= order.get_version()
            && *latest != order
        {
            let name = order.get_key().unwrap_or("the suspension list").into();
            return Err(InputError::StaleParameter {
                name,
                version: order.get_version(),
                stored_version: latest.get_version(),
            });
        }
        self.queued.orders.retain(|queued| queued.get_key() != order.get_key());
        self.queued.orders.push(order);
        let ticket = Ticket::Parameter(self.count_submission());
        Ok(*self.queued.order_ticket.insert(ticket))
    }

    /// Starts the next write, if one is requested and none is outstanding. A new reading gets its version from
    /// `allocate_version`, so that both are durable together.
    pub fn start_write(
        &mut self,
        environment: &Environment,
        allocate_version: impl FnOnce() -> Option<Version>,
    ) -> Option<Vec<u8>> {
        if self.in_flight.is_some() || !take(&mut self.is_write_requested) {
            return None;
        }
        let mut batch = Batch { revision: self.revision, ..take(&mut self.queued) };
        batch.input_version = batch.reading.as_ref().and_then(|_| allocate_version());
        let device = self.state.device.clone();
        self.state.device.apply_batch(self.in_flight.insert(batch));
        let bytes = self.state.encode(environment);
        self.state.device = device;
        Some(bytes)
    }

    /// Ends the outstanding write and returns its batch, which is in effect if `is_durable`.
    pub fn finish_write(&mut self, is_durable: bool) -> Option<Batch> {
        let batch = self.in_flight.take()?;
        if is_durable {
            self.durable_revision = batch.revision;
            self.state.device.apply_batch(&batch);
        }
        Some(batch)
    }
}
