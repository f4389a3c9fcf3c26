//! Keeps the binding round's progress across restarts, from its first iteration on. Any other round can be replaced.

use alloc::vec::Vec;

use super::Computations;
use super::computation::Computation;
use super::region::list_iteration_keys;
use crate::crypto::encode_value;
use crate::runtime::Runtime;
use crate::storage::StoredComputation;

/// A larger computation is not stored, since the tables need the rest of a state's 1 MiB.
const MAX_STORED_BYTES: usize = 100_000;

impl Computation {
    fn has_iteration(&self) -> bool {
        let concluded = self.history.iter().flatten().map(|(phase, _)| phase);
        let running = self.evaluator.list_phases().map(|(_, phase)| phase);
        concluded.chain(running).any(|phase| phase.query.iteration.is_some())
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
        let Some(stored) = &runtime.get_member_state().iterations.binding else { return };
        for phase_result in &stored.phase_results {
            self.handle_phase_result(&runtime.environment, phase_result, &[]);
            if self.0[index].has_concluded(phase_result.content.phase) {
                self.0[index].insert_details(&phase_result.content, &stored.upper_details);
            }
        }
        for (phase, region, details) in &stored.region_details {
            self.handle_details(*phase, *region, details);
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
        if computation.has_iteration() {
            computation.store_progress(runtime);
        } else if computation.evaluator.is_complete()
            && runtime.get_member_state().iterations.binding.is_some()
        {
            runtime.store.modify_state().member.iterations.binding = None;
        }
    }
}
