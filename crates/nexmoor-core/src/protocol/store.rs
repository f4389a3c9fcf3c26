//! Group commit of submissions, and the copies of inputs that neighbors keep for each other.
//!
//! A submission takes effect only when its write has succeeded. Anything learned from the mesh takes effect at
//! once and is written when the disk is free, since it can be learned again.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::mem::take;

use super::stored_state::{StoredParameter, StoredState};
use crate::Version;
use crate::crypto::PublicKey;
use crate::input::{InputError, SignedParameter};
use crate::interface::Ticket;
use crate::time::Duration;
use crate::wire::{InputCopy, Record, Signed, StoredInput};

/// Submissions that share one write.
#[derive(Default)]
pub(crate) struct Batch {
    incarnation: u64,
    /// The [`Store::parameter_revision`] that this write holds.
    parameter_revision: u64,
    /// The tickets of the latest input and of the latest parameter.
    pub input_ticket: Option<Ticket>,
    pub parameter_ticket: Option<Ticket>,
    pub input: Option<StoredInput>,
    pub parameters: Vec<SignedParameter>,
    /// The record that was sealed on this write's state. It is published when the write has finished.
    pub record: Option<Arc<Signed<Record>>>,
}

impl Batch {
    pub fn get_tickets(&self) -> impl Iterator<Item = Ticket> + use<> {
        [self.input_ticket, self.parameter_ticket].into_iter().flatten()
    }
}

pub(crate) struct Store {
    /// The state in effect.
    pub state: StoredState,
    /// The incarnation in the latest finished write. It is durable unless the disk fails.
    pub written_incarnation: u64,
    is_dirty: bool,
    queued: Batch,
    in_flight: Option<Batch>,
    ticket_count: u64,
    sequence: u64,
    /// Counts the parameters that were adopted from the mesh.
    parameter_revision: u64,
    durable_parameter_revision: u64,
    /// Whether `state.input` was submitted in this boot, which makes it newer than any recovered input.
    pub has_boot_input: bool,
}

/// Orders the values of one parameter. The value breaks ties, so all devices agree even on a reused version.
pub(crate) fn get_parameter_order(version: u64, value: f64) -> (u64, u64) {
    (version, value.to_bits())
}

impl StoredState {
    pub fn get_parameter(&self, name: &str) -> Option<&StoredParameter> {
        self.parameters.iter().find(|parameter| parameter.signed.name == name)
    }

    /// Stores `signed` unless a newer value is held, and returns whether it is new.
    fn insert_parameter(&mut self, signed: &SignedParameter, is_local: bool) -> bool {
        let get_order = |signed: &SignedParameter| get_parameter_order(signed.version, signed.value);
        let Some(held) = self.parameters.iter_mut().find(|parameter| parameter.signed.name == signed.name)
        else {
            self.parameters.push(StoredParameter { signed: signed.clone(), is_local });
            return true;
        };
        let order = get_order(signed).cmp(&get_order(&held.signed));
        if order.is_gt() || (order.is_eq() && is_local) {
            *held = StoredParameter { signed: signed.clone(), is_local };
        }
        order.is_gt()
    }

    fn apply_batch(&mut self, batch: &Batch) {
        if let Some(input) = &batch.input {
            let replaced = self.input.replace(input.clone());
            self.is_lineage_unreconciled |= replaced.is_none_or(|replaced| replaced.lineage != input.lineage);
        }
        for parameter in &batch.parameters {
            self.insert_parameter(parameter, true);
        }
    }
}

impl Store {
    pub fn new(mut state: StoredState, unix_time: Duration) -> Self {
        // In seconds, a crash loop would take the incarnation past the clock, which could then not restore it.
        let unix_ms = u64::try_from(unix_time.as_millis()).unwrap_or_default();
        state.incarnation = state.incarnation.saturating_add(1).max(unix_ms);
        let queued = Batch::default();
        Self {
            state,
            written_incarnation: 0,
            is_dirty: true,
            queued,
            in_flight: None,
            ticket_count: 0,
            sequence: 0,
            parameter_revision: 0,
            durable_parameter_revision: 0,
            has_boot_input: false,
        }
    }

    /// Returns a version above all that this device has used.
    pub fn allocate_version(&mut self) -> Version {
        self.sequence += 1;
        Version { incarnation: self.state.incarnation, sequence: self.sequence }
    }

    /// Returns whether every submission has been written.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_none() && self.queued.get_tickets().next().is_none()
    }

    pub fn request_write(&mut self) {
        self.is_dirty = true;
    }

    fn count_submission(&mut self) -> u64 {
        self.ticket_count += 1;
        self.is_dirty = true;
        self.ticket_count
    }

    /// Queues a validated input. It begins `new_lineage` if this device has no earlier input.
    pub fn submit_input(&mut self, values: &[f64], new_lineage: [u8; 4]) -> Ticket {
        let in_flight = self.in_flight.as_ref().and_then(|batch| batch.input.as_ref());
        let lineage = in_flight.or(self.state.input.as_ref()).map_or(new_lineage, |earlier| earlier.lineage);
        self.queued.input =
            Some(StoredInput { lineage, ..StoredInput::new(self.allocate_version(), values.to_vec()) });
        let ticket = Ticket::Input(self.count_submission());
        *self.queued.input_ticket.insert(ticket)
    }

    /// Queues a validated parameter. Repeating the latest one is allowed, so that clients can retry.
    pub fn submit_parameter(&mut self, parameter: SignedParameter) -> Result<Ticket, InputError> {
        let unwritten = self.in_flight.iter().chain([&self.queued]).flat_map(|batch| &batch.parameters);
        let held = self.state.parameters.iter().map(|held| &held.signed).chain(unwritten);
        let latest = held.filter(|held| held.name == parameter.name).max_by_key(|held| held.version);
        if let Some(latest) =
            latest.filter(|latest| latest.version >= parameter.version && **latest != parameter)
        {
            let SignedParameter { name, version, .. } = parameter;
            return Err(InputError::StaleParameter { name, version, stored_version: latest.version });
        }
        self.queued.parameters.retain(|queued| queued.name != parameter.name);
        self.queued.parameters.push(parameter);
        let ticket = Ticket::Parameter(self.count_submission());
        Ok(*self.queued.parameter_ticket.insert(ticket))
    }

    /// Stores a validated parameter from the mesh, and returns whether it is new.
    pub fn adopt_parameter(&mut self, parameter: &SignedParameter) -> bool {
        let is_new = self.state.insert_parameter(parameter, false);
        self.is_dirty |= is_new;
        self.parameter_revision += u64::from(is_new);
        is_new
    }

    pub fn are_parameters_durable(&self) -> bool {
        self.durable_parameter_revision == self.parameter_revision
    }

    /// Handles an input that this device signed, in this boot or an earlier one. Returns whether the input in
    /// effect or its version changed.
    pub fn recover_input(&mut self, shown: &StoredInput) -> bool {
        if !shown.version.has_headroom()
            || self.state.input.as_ref().is_some_and(|held| held == shown || held.version > shown.version)
        {
            return false;
        }
        self.state.incarnation = self.state.incarnation.max(shown.version.incarnation.saturating_add(1));
        // Two inputs share a version only after a lost disk or corrupt firmware, and the local one is the later.
        // An unreconciled lineage is later than any other. Within it, a higher version means that this disk is stale.
        let keeps_own = self.has_boot_input
            || self.state.input.as_ref().is_some_and(|held| {
                held.version == shown.version
                    || (self.state.is_lineage_unreconciled && held.lineage != shown.lineage)
            });
        if !keeps_own {
            self.state.input = Some(shown.clone());
        }
        let in_effect = self.state.input.as_mut().filter(|_| keeps_own);
        let in_flight = self.in_flight.as_mut().and_then(|batch| batch.input.as_mut());
        for input in [in_effect, in_flight, self.queued.input.as_mut()].into_iter().flatten() {
            self.sequence += 1;
            let version = Version { incarnation: self.state.incarnation, sequence: self.sequence };
            *input = input.derive_input(version, input.values.clone());
        }
        self.is_dirty = true;
        true
    }

    /// Records that no neighbor holds an earlier input with a higher version than the one in effect.
    pub fn reconcile_lineage(&mut self) {
        self.is_dirty |= take(&mut self.state.is_lineage_unreconciled);
    }

    pub fn get_neighbor_input(&self, owner: &PublicKey) -> Option<&InputCopy> {
        self.state.neighbor_inputs.iter().find(|(key, _)| key == owner).map(|(_, copy)| copy)
    }

    /// Keeps a verified backup of a neighbor's input, and returns the held one instead if that is newer.
    pub fn keep_neighbor_input(&mut self, owner: &PublicKey, copy: InputCopy) -> Option<InputCopy> {
        match self.get_neighbor_input(owner) {
            Some(held) if *held == copy => None,
            Some(held) if held.input.version > copy.input.version && held.input.version.has_headroom() => {
                Some(held.clone())
            }
            _ => {
                self.state.neighbor_inputs.retain(|(key, _)| key != owner);
                self.state.neighbor_inputs.push((*owner, copy));
                self.is_dirty = true;
                None
            }
        }
    }

    /// Starts the next write, if one is needed and none is outstanding. `seal` may sign a record on the state
    /// that is about to be written, so an input and the record that holds it share one write.
    pub fn start_write(
        &mut self,
        seal: impl FnOnce(&StoredState) -> Option<Arc<Signed<Record>>>,
    ) -> Option<Vec<u8>> {
        if self.in_flight.is_some() || !take(&mut self.is_dirty) {
            return None;
        }
        let (mut batch, mut snapshot) = (take(&mut self.queued), self.state.clone());
        snapshot.apply_batch(&batch);
        (batch.incarnation, batch.parameter_revision) = (snapshot.incarnation, self.parameter_revision);
        batch.record = seal(&snapshot);
        snapshot.record = batch.record.clone().or(snapshot.record);
        self.in_flight = Some(batch);
        Some(snapshot.encode())
    }

    /// Ends the outstanding write and returns its batch, which is in effect if `is_durable`.
    pub fn finish_write(&mut self, is_durable: bool) -> Option<Batch> {
        let batch = self.in_flight.take()?;
        self.written_incarnation = batch.incarnation;
        if is_durable {
            self.durable_parameter_revision = batch.parameter_revision;
            self.has_boot_input |= batch.input.is_some();
            self.state.apply_batch(&batch);
        }
        Some(batch)
    }
}
