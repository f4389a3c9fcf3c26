//! Derives the `replica_read` lines of a history.
//!
//! No single device knows all inputs of a decided round: sites summarize tables that may never be decided, and the root
//! names them only by digest. An answer shows which proposal was decided, and joins the two.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::crypto::Digest;
use nexmoor_core::{NodeId, Round};

use super::{HistoryEvent, SealEvent};

/// Summaries and proposals are kept until a round this much later is decided.
const KEPT_ROUND_COUNT: u64 = 16;

type Inputs = Vec<(NodeId, Option<Vec<f64>>)>;

/// Joins the events of all devices. An answer must follow the summaries and the proposal that it rests on.
#[derive(Default)]
pub struct ReadJoiner {
    /// The inputs with each digest, and the latest round that has summarized or reused them.
    summaries: BTreeMap<Digest, (Round, Inputs)>,
    /// The time of the earliest proposal, and its regions.
    proposals: BTreeMap<(Round, Digest), (f64, Vec<Digest>)>,
    joined_rounds: BTreeSet<Round>,
}

impl ReadJoiner {
    /// Notes an [`Event::InputsSummarized`](nexmoor_core::Event::InputsSummarized).
    pub fn insert_summary(&mut self, round: Round, digest: Digest, inputs: Inputs) {
        let (latest, _) = self.summaries.entry(digest).or_insert((round, inputs));
        *latest = round.max(*latest);
    }

    /// Notes an [`Event::RoundProposed`](nexmoor_core::Event::RoundProposed) at `time_s`.
    pub fn insert_proposal(
        &mut self,
        time_s: f64,
        round: Round,
        inputs_digest: Digest,
        regions: Vec<Digest>,
    ) {
        let (earliest_s, _) = self.proposals.entry((round, inputs_digest)).or_insert((time_s, regions));
        *earliest_s = earliest_s.min(time_s);
    }

    /// Returns whether the proposal with `inputs_digest` and all its summaries have been noted.
    pub fn has_reads(&self, round: Round, inputs_digest: Digest) -> bool {
        self.proposals
            .get(&(round, inputs_digest))
            .is_some_and(|(_, regions)| regions.iter().all(|digest| self.summaries.contains_key(digest)))
    }

    /// Returns the reads of the round of an answer with `inputs_digest`, once for each round.
    pub fn join_reads(&mut self, round: Round, inputs_digest: Digest) -> Vec<HistoryEvent> {
        let Some((time_s, regions)) =
            self.proposals.remove(&(round, inputs_digest)).filter(|_| self.joined_rounds.insert(round))
        else {
            return Vec::new();
        };
        let mut reads = Vec::new();
        for digest in regions {
            let Some((latest, inputs)) = self.summaries.get_mut(&digest) else { continue };
            *latest = round.max(*latest);
            let build_read =
                |(node, input)| HistoryEvent::ReplicaRead(SealEvent { node, round, time_s, input });
            reads.extend(inputs.iter().cloned().map(build_read));
        }
        let first_kept = Round(round.0.saturating_sub(KEPT_ROUND_COUNT));
        self.summaries.retain(|_, (latest, _)| *latest >= first_kept);
        self.proposals = self.proposals.split_off(&(first_kept, Digest::default()));
        reads
    }
}
