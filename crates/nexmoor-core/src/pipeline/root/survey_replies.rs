//! The signed replies to one cycle's survey of the links, from which each endorser checks that a move has a cause.
//!
//! Invariant: a link counts as failed only on the signature of a member that collects the records of one of its ends.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use crate::manifest::{Configuration, Placement};
use crate::topology::{PlacementSearch, is_link_surveyed_by};
use crate::wire::{Membership, Threshold};
use crate::{Mesh, NodeId};

/// What the latest decision states.
#[derive(Clone, Copy)]
pub(super) struct DecidedState<'a> {
    pub mesh: &'a Mesh,
    pub configuration: &'a Configuration,
    pub membership: &'a Membership,
    /// The latest bound cycle.
    pub cycle: u64,
}

#[derive(Default)]
pub(super) struct SurveyReplies {
    cycle: u64,
    failed_links: BTreeSet<u32>,
    authors: BTreeSet<NodeId>,
    /// The result of [`Self::list_steps`] for `failed_links`. It outlasts the first step of a move.
    verified_steps: Option<Vec<Placement>>,
}

impl SurveyReplies {
    /// Drops the replies of any other cycle.
    pub fn follow_cycle(&mut self, cycle: u64) {
        if self.cycle != cycle {
            *self = Self { cycle, ..Self::default() };
        }
    }

    pub fn has_replied(&self, node: NodeId) -> bool {
        self.authors.contains(&node)
    }

    /// Stores the first reply of `author` in this cycle.
    pub fn insert_reply(&mut self, state: DecidedState<'_>, author: NodeId, links: &[u32]) {
        if self.authors.insert(author) {
            let is_own = |link: &&u32| is_link_surveyed_by(state.mesh, state.configuration, **link, author);
            let link_count = self.failed_links.len();
            self.failed_links.extend(links.iter().filter(is_own));
            self.verified_steps.take_if(|_| self.failed_links.len() > link_count);
        }
    }

    /// Returns whether `node` is present and has a working link. A leader that has died since the round has a successor, so its
    /// failed links are no reason to move.
    pub fn is_available(&self, state: DecidedState<'_>, node: NodeId) -> bool {
        state.membership.is_present(node)
            && state.mesh.get_peers(node).iter().any(|peer| !self.failed_links.contains(&peer.link_index))
    }

    /// Returns the placement after each step of the best move that needs no `silent` device.
    pub fn list_steps(&self, state: DecidedState<'_>, silent: &BTreeSet<NodeId>) -> Vec<Placement> {
        let is_available = |node| self.is_available(state, node) && !silent.contains(&node);
        PlacementSearch::new(state.mesh, state.configuration, &self.failed_links, &is_available)
            .list_best_steps()
    }

    /// Returns whether the replies justify a step to `placement`, and show that a quorum of any new council is reachable. Only
    /// the proposer knows which devices have stayed silent, so a detour that justifies one move justifies each.
    pub fn admit_step(&mut self, state: DecidedState<'_>, placement: &Placement) -> bool {
        let DecidedState { mesh, configuration, .. } = state;
        let steps = self.verified_steps.take().unwrap_or_else(|| self.list_steps(state, &BTreeSet::new()));
        let has_cause =
            steps.contains(placement) || steps.last().is_some_and(|last| *last != Placement::default());
        self.verified_steps = Some(steps);
        has_cause
            && (placement.center == configuration.get_placement().center
                || mesh.find_center(placement.center).is_some_and(|(_, council)| {
                    let replied = council.members.iter().copied().filter(|member| self.has_replied(*member));
                    Threshold::for_quorum(council).is_met(mesh, &Vec::from_iter(replied))
                }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::alternates::tests::create_ring;

    #[test]
    fn a_step_needs_a_cut_from_a_collecting_member_and_replies_from_the_new_council() {
        let mesh = create_ring();
        let (configuration, membership) = (mesh.get_first_configuration(), &Membership::default());
        let state = DecidedState { mesh: &mesh, configuration, membership, cycle: 0 };
        let collector = configuration.get_collecting_site(&mesh, mesh.get_node_shard(NodeId(0))).members[0];
        let council = &mesh.find_center(2).unwrap().1.members;
        let is_admitted = |reporter, member_count| {
            let mut replies = SurveyReplies::default();
            replies.insert_reply(state, reporter, &[0]);
            council[..member_count].iter().for_each(|member| replies.insert_reply(state, *member, &[]));
            replies.admit_step(state, &Placement { center: 2, ..Placement::default() })
        };
        assert!(is_admitted(collector, 11));
        assert!(!is_admitted(collector, 10), "10 of 16 members are no quorum");
        assert!(!is_admitted(NodeId(77), 16), "device 77 collects no records");
    }
}
