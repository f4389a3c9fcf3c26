//! An outcome without what its recipients have from an earlier outcome of the same round.
//!
//! The header and the entry tags are over half of a part, and do not change when a stage finishes.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::ZoneId;
use crate::crypto::Digest;
use crate::stage::{Payload, StageError};
use crate::wire::{Outcome, Progress, StageState};

/// The difference between two outcomes of one part. The signatures cover the restored outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutcomeUpdate {
    /// The progress of the earlier outcome.
    pub base: Progress,
    /// The zone of both parts.
    pub zone: ZoneId,
    /// [`Progress::phase_result_count`] of the later outcome.
    pub phase_result_count: u32,
    /// The index and the state of each stage that has changed.
    pub stages: Vec<(usize, StageState)>,
    /// The elements of [`OutcomePart::results`](super::OutcomePart::results) that are new.
    pub results: Vec<(usize, Vec<Result<Payload, StageError>>)>,
    /// [`Outcome::proof`].
    pub proof: Vec<Digest>,
}

impl OutcomeUpdate {
    /// Returns the update that turns `earlier` into `later`, unless they differ in more than their stages.
    pub fn from_difference(earlier: &Outcome, later: &Outcome) -> Option<Self> {
        let stages = later.stages.iter().cloned().enumerate();
        let results = later.part.results.iter().filter(|result| !earlier.part.results.contains(result));
        let update = Self {
            base: earlier.progress,
            zone: later.part.zone,
            phase_result_count: later.progress.phase_result_count,
            stages: stages.filter(|(index, state)| earlier.stages.get(*index) != Some(state)).collect(),
            results: results.cloned().collect(),
            proof: later.proof.clone(),
        };
        (earlier.progress < later.progress && update.restore_outcome(earlier)? == *later).then_some(update)
    }

    /// Returns the later outcome, if `earlier` is the base. Nothing about it has been verified.
    pub fn restore_outcome(&self, earlier: &Outcome) -> Option<Outcome> {
        ((earlier.progress, earlier.part.zone) == (self.base, self.zone)).then_some(())?;
        let mut outcome = Outcome { proof: self.proof.clone(), ..earlier.clone() };
        outcome.progress.phase_result_count = self.phase_result_count;
        for (index, state) in &self.stages {
            outcome.stages.get_mut(*index)?.clone_from(state);
        }
        outcome.part.results.extend_from_slice(&self.results);
        outcome.part.results.sort_by_key(|(index, _)| *index);
        Some(outcome)
    }
}
