//! Keeps the binding round's progress across restarts, from its first iteration on. Any other round can be replaced.

use alloc::vec::Vec;

use super::Computations;
use super::computation::Computation;
use super::region::{list_iteration_keys, restore_reduction};
use crate::ZoneId;
use crate::crypto::{Digest, encode_value};
use crate::runtime::Runtime;
use crate::storage::StoredComputation;

/// A larger computation is not stored, since the tables need the rest of a state's 1 MiB.
const MAX_STORED_BYTES: usize = 100_000;

impl Computation {
    /// Stores the batches with `prefixes`, whose aggregate this member signs, if `phase` is an iteration of a binding round.
    /// Returns whether it is. The council signs only one result, so the site must offer the same aggregate after a restart.
    pub(super) fn store_commits(
        &self,
        runtime: &mut Runtime,
        (phase, region): (Digest, ZoneId),
        prefixes: &[[u8; 8]],
    ) -> bool {
        let is_stored = self.snapshot.header.binding_cycle.is_some() && self.find_iteration(phase).is_some();
        if let Some(state) = self.regions.get(&region).filter(|_| is_stored)
            && let Some(batches) = state.commits.find_batches(phase, prefixes)
            && runtime.get_member_state().iterations.checked_commits.get(&(phase, region)) != Some(&batches)
            && encode_value(&batches).len() <= MAX_STORED_BYTES
        {
            runtime.store.modify_state().member.iterations.checked_commits.insert((phase, region), batches);
        }
        is_stored
    }

    fn store_progress(&mut self, runtime: &mut Runtime) {
        let region_details = Vec::from_iter(self.regions.iter().flat_map(|(region, state)| {
            list_iteration_keys(self, *region)
                .filter_map(|(_, key)| Some((key.0, *region, state.find_details(key)?)))
        }));
        let count = Some(self.count_phase_results() as usize + self.details.len() + region_details.len());
        if self.stored_count == count && runtime.get_member_state().iterations.binding.is_some() {
            return;
        }
        let stored = StoredComputation {
            phase_results: self
                .history
                .iter()
                .flatten()
                .map(|(_, phase_result)| phase_result.to_certificate())
                .collect(),
            upper_details: self.details.values().cloned().collect(),
            region_details: region_details
                .into_iter()
                .map(|(phase, region, details)| (phase, region, details.clone()))
                .collect(),
        };
        let is_storable = encode_value(&stored).len() <= MAX_STORED_BYTES;
        runtime.store.modify_state().member.iterations.binding =
            Some(if is_storable { stored } else { StoredComputation::default() });
        self.stored_count = count;
    }
}

impl Computations {
    /// Applies the stored values to the computation at `index`. They are verified like received ones, so those of another
    /// input snapshot have no effect.
    fn restore_progress(&mut self, runtime: &Runtime, index: usize) {
        let iterations = &runtime.get_member_state().iterations;
        let Some(stored) = &iterations.binding else { return };
        for phase_result in &stored.phase_results {
            self.handle_phase_result(&runtime.environment, phase_result, &[]);
            if self.0[index].has_concluded(phase_result.content.phase) {
                self.0[index].insert_details(&phase_result.content, &stored.upper_details);
            }
        }
        for (phase, region, details) in &stored.region_details {
            self.handle_details(*phase, *region, details);
        }
        for (key, batches) in &iterations.checked_commits {
            restore_reduction(&runtime.environment, &mut self.0[index], *key, batches);
        }
    }

    /// Restores and stores the progress of the binding round. A vote for an outcome waits for the write, so the signers of a
    /// released result hold it durably.
    pub fn persist_binding_round(&mut self, runtime: &mut Runtime) {
        let is_binding = |computation: &Computation| {
            computation.decision.is_some() && computation.snapshot.header.binding_cycle.is_some()
        };
        let indexes = (0..self.0.len()).filter(|index| is_binding(&self.0[*index]));
        let Some(index) = indexes.max_by_key(|index| self.0[*index].proposal.round) else { return };
        if self.0[index].stored_count.is_none() {
            self.restore_progress(runtime, index);
            self.0[index].stored_count = Some(0);
        }
        let computation = &mut self.0[index];
        let is_running = |(phase, _): &(Digest, ZoneId)| computation.find_phase(*phase).is_some();
        if !runtime.get_member_state().iterations.checked_commits.keys().all(is_running) {
            runtime.store.modify_state().member.iterations.checked_commits.retain(|key, _| is_running(key));
        }
        if (0..computation.history.len()).any(|index| computation.has_begun_iteration(index)) {
            computation.store_progress(runtime);
        } else if computation.evaluator.is_complete()
            && runtime.get_member_state().iterations.binding.is_some()
        {
            runtime.store.modify_state().member.iterations.binding = None;
        }
    }
}
