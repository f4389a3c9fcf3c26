//! What a committee member stores of iterations. An iteration can stop at many values, so a restarted member cannot compute
//! its result again, unlike that of any other phase.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::stage::Payload;
use crate::wire::{Certificate, CommitBatch, PhaseResult};
use crate::{Round, ZoneId};

/// The progress of a binding round that has begun an iteration.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredComputation {
    /// Each follows those that its phase depends on.
    pub phase_results: Vec<Arc<Certificate<PhaseResult>>>,
    /// The details of the zones above the regions.
    pub upper_details: Vec<Arc<Payload>>,
    /// The details of each stage's last iteration phase, with the phase's id and the region.
    pub region_details: Vec<(Digest, ZoneId, ZoneDetails)>,
}

type ZoneDetails = BTreeMap<ZoneId, Arc<Payload>>;

/// The phase results of iterations that a member has signed in one round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SignedResults {
    round: Round,
    /// The digest of the phase result, by the id of its phase. It is empty if an earlier release has signed them.
    statements: BTreeMap<Digest, Digest>,
}

impl SignedResults {
    pub fn new(round: Round, statements: BTreeMap<Digest, Digest>) -> Self {
        Self { round, statements }
    }

    pub fn get_round(&self) -> Round {
        self.round
    }

    /// Returns whether the member may sign `statement` for `phase` of `round`, or `None` if it first has to store that.
    pub fn find_permission(&self, round: Round, phase: Digest, statement: Digest) -> Option<bool> {
        let is_settled = self.statements.is_empty() || self.statements.contains_key(&phase);
        (round < self.round || (round == self.round && is_settled))
            .then(|| round == self.round && self.statements.get(&phase) == Some(&statement))
    }

    pub fn insert_statement(&mut self, round: Round, phase: Digest, statement: Digest) {
        if core::mem::replace(&mut self.round, round) != round {
            self.statements.clear();
        }
        self.statements.insert(phase, statement);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredIterations {
    /// Those of the latest round that is not binding, and of the latest binding one.
    pub signed_results: [SignedResults; 2],
    /// It stays until a later binding round iterates, or ends without an iteration.
    pub binding: Option<StoredComputation>,
    /// The commits whose aggregate this member has signed in a running phase of the binding round, by phase and region.
    pub checked_commits: BTreeMap<(Digest, ZoneId), Vec<Arc<CommitBatch>>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_gets_one_statement_and_an_earlier_round_none() {
        let [phase, other_phase, first, second] = [1, 2, 3, 4].map(|byte| Digest([byte; 20]));
        let mut signed = SignedResults::new(Round(4), BTreeMap::new());
        assert_eq!(signed.find_permission(Round(4), phase, first), Some(false));
        assert_eq!(signed.find_permission(Round(5), phase, first), None);
        signed.insert_statement(Round(5), phase, first);
        let requests = [(5, phase, first), (5, phase, second), (5, other_phase, second), (4, phase, first)];
        let permissions =
            requests.map(|(round, phase, statement)| signed.find_permission(Round(round), phase, statement));
        assert_eq!(permissions, [Some(true), Some(false), None, Some(false)]);
    }
}
