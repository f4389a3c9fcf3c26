//! Keeps new inputs out of the batches while the binding round iterates.
//!
//! A new input needs a new input snapshot, which waits for that iteration. A boot in the same batch would wait with it, although the
//! iteration needs that device as a host.

use super::Collector;
use super::trigger::has_new_input;
use crate::runtime::Runtime;
use crate::wire::{Record, RoundTrigger};

impl Collector {
    /// Moves the records with a new input or a trigger for a full poll out of the pool while the binding round
    /// `is_iterating`, and back afterwards.
    pub fn defer_inputs(&mut self, runtime: &Runtime, is_iterating: bool) {
        let (mesh, latest) = (&runtime.environment.mesh, runtime.get_latest_proposal());
        let Some(base) = runtime.find_decided_table(self.region) else { return };
        let changes_snapshot = |record: &Record| {
            record.trigger == RoundTrigger::FullPoll
                || has_new_input(base.get_entry(mesh, record.node), record)
        };
        // The record of a restarted or absent device is never deferred. If it needs a new input snapshot, that takes all inputs.
        let needs_snapshot = |record: &Record| {
            let entry = base.get_entry(mesh, record.node);
            entry.record_round < latest.full_poll_round
                || (entry.record_version.boot != record.record_version.boot && changes_snapshot(record))
        };
        let is_deferring = is_iterating
            && self.attempt.full_poll.is_none()
            && !self.attempt.needs_rerun
            && !runtime.needs_full_poll()
            && !self.pool.list_records().any(needs_snapshot)
            && self.find_other_leader(runtime).is_none();
        let (source, target) = match is_deferring {
            true => (&mut self.pool, &mut self.deferred),
            false => (&mut self.deferred, &mut self.pool),
        };
        let moved = source.take_records(|pooled| !is_deferring || changes_snapshot(&pooled.record));
        for record in &moved {
            target.insert_record(record, false);
        }
        if !moved.is_empty() {
            if is_deferring {
                self.attempt.drafts.clear_trigger();
            }
            // The check of the pool adds the triggers of its records.
            self.attempt.is_checked = false;
            self.follow_log(runtime);
        }
    }
}
