//! Keeps new inputs out of the batches while the binding round iterates.
//!
//! A new input needs a new basis, which waits for that iteration. A boot in the same batch would wait with it, although the
//! iteration needs that device as a host.

use super::Collector;
use super::demand::has_new_input;
use crate::runtime::Runtime;
use crate::wire::{Demand, Record};

impl Collector {
    /// Moves the records with a new input or a demand for a roll call out of the pool while the binding round
    /// `is_iterating`, and back afterwards.
    pub fn defer_inputs(&mut self, runtime: &Runtime, is_iterating: bool) {
        let (mesh, latest) = (&runtime.environment.mesh, runtime.get_latest_proposal());
        let Some(base) = runtime.find_decided_table(self.region) else { return };
        let changes_basis = |record: &Record| {
            record.demand == Demand::RollCall
                || has_new_input(runtime, base.get_entry(mesh, record.node), record)
        };
        // The record of a restarted or absent device is never deferred. If it needs a new basis, that takes all inputs.
        let needs_basis = |record: &Record| {
            let entry = base.get_entry(mesh, record.node);
            entry.record_round < latest.roll_call_round
                || (entry.stamp.boot != record.stamp.boot && changes_basis(record))
        };
        let is_deferring = is_iterating
            && self.attempt.roll_call.is_none()
            && !self.attempt.needs_rerun
            && !runtime.needs_roll_call()
            && !self.pool.list_records().any(needs_basis)
            && self.find_other_leader(runtime).is_none();
        let (source, target) = match is_deferring {
            true => (&mut self.pool, &mut self.deferred),
            false => (&mut self.deferred, &mut self.pool),
        };
        let moved = source.take_records(|pooled| !is_deferring || changes_basis(&pooled.signed.content));
        for signed in &moved {
            target.insert_record(signed, false);
        }
        if !moved.is_empty() {
            if is_deferring {
                self.attempt.drafts.clear_demand();
            }
            // The check of the pool adds the demands of its records.
            self.attempt.is_checked = false;
            self.follow_log(runtime);
        }
    }
}
