//! The votes that have arrived before their statement was published.

use alloc::collections::VecDeque;

use crate::NodeId;
use crate::crypto::Digest;
use crate::wire::Vote;

const MAX_VOTE_COUNT: usize = 256;
/// Keeps one source from displacing the votes of the others.
const MAX_VOTES_PER_SOURCE: usize = 16;

/// Unverified votes with their sources, oldest first.
#[derive(Default)]
pub(super) struct EarlyVotes(VecDeque<(NodeId, Vote)>);

impl EarlyVotes {
    pub fn insert_vote(&mut self, source: NodeId, vote: &Vote) {
        let is_same_source = |(other, _): &(NodeId, Vote)| *other == source;
        if self.0.iter().filter(|entry| is_same_source(entry)).count() >= MAX_VOTES_PER_SOURCE {
            self.0.remove(self.0.iter().position(is_same_source).unwrap_or(0));
        } else if self.0.len() >= MAX_VOTE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((source, vote.clone()));
    }

    /// Returns the votes on `statement`. They stay, since a leader may return to a statement that it has left.
    pub fn list_votes(&self, statement: Digest) -> impl Iterator<Item = &Vote> {
        self.0.iter().map(|(_, vote)| vote).filter(move |vote| vote.is_for_statement(statement))
    }
}
