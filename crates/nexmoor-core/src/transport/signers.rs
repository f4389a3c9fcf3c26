//! Which members of a committee are asked to sign, and what they have already received or sent.
//!
//! The **first signers** are the leader and the earliest other members that meet the threshold. Every device derives them
//! from the committee's order and the failures that it knows, so operands and votes can travel before a request exists. Devices
//! that disagree about a failure lose one hedge delay, and no safety property rests on this module.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::wire::{Item, Threshold};
use crate::{Mesh, NodeId};

/// The most entries of each list in [`SignerLog`].
const MAX_ENTRY_COUNT: usize = 256;

/// Returns the shortest prefix of `candidates` with which `signers` satisfy `is_met`, or all of `candidates`.
pub(crate) fn complete_signers(
    signers: &[NodeId],
    candidates: &[NodeId],
    is_met: impl Fn(&[NodeId]) -> bool,
) -> Vec<NodeId> {
    let count = (0..candidates.len()).find(|count| is_met(&[signers, &candidates[..*count]].concat()));
    candidates[..count.unwrap_or(candidates.len())].to_vec()
}

/// Returns the first signers under `leader`, as a device derives them that knows of no failure.
pub(super) fn list_planned_signers(mesh: &Mesh, threshold: &Threshold, leader: NodeId) -> Vec<NodeId> {
    let mut members = threshold.members.clone();
    members.sort_by_key(|member| *member != leader);
    complete_signers(&[], &members, |signers| threshold.is_met(mesh, signers))
}

fn push_bounded<T>(entries: &mut VecDeque<T>, entry: T) {
    if entries.len() >= MAX_ENTRY_COUNT {
        entries.pop_front();
    }
    entries.push_back(entry);
}

fn compute_operand_key(item: &Item) -> u64 {
    Digest::compute("operand", item).to_short()
}

/// The recent traffic between signers that no request has caused.
#[derive(Default)]
pub(super) struct SignerLog {
    /// The leaders and statements of this device's eager votes.
    eager_votes: VecDeque<(NodeId, Digest)>,
    /// The operands that have arrived in a multicast to the first signers.
    shared_operands: VecDeque<u64>,
}

impl SignerLog {
    /// Records an eager vote on `statement` for `leader`, and returns whether it is the first.
    pub fn insert_eager_vote(&mut self, leader: NodeId, statement: Digest) -> bool {
        let is_new = !self.eager_votes.contains(&(leader, statement));
        if is_new {
            push_bounded(&mut self.eager_votes, (leader, statement));
        }
        is_new
    }

    pub fn insert_shared_operand(&mut self, item: &Item) {
        push_bounded(&mut self.shared_operands, compute_operand_key(item));
    }

    pub fn is_shared_operand(&self, item: &Item) -> bool {
        !self.shared_operands.is_empty() && self.shared_operands.contains(&compute_operand_key(item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn candidates_are_added_until_the_threshold_is_met() {
        let candidates = [3, 1, 4].map(NodeId);
        let count_added = |signers: &[NodeId], count| {
            complete_signers(signers, &candidates, |signers| signers.len() >= count).len()
        };
        assert_eq!([1, 2, 3, 9].map(|count| count_added(&[NodeId(0)], count)), [0, 1, 2, 3]);
        let has_pair = |signers: &[NodeId]| signers.contains(&NodeId(1));
        assert_eq!(complete_signers(&[], &candidates, has_pair), [3, 1].map(NodeId));
    }

    #[test]
    fn an_eager_vote_is_sent_once_to_each_leader() {
        let (mut log, statement) = (SignerLog::default(), Digest::default());
        assert_eq!(
            [1, 1, 2].map(|leader| log.insert_eager_vote(NodeId(leader), statement)),
            [true, false, true]
        );
    }
}
