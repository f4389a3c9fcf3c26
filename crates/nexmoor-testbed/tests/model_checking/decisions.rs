//! D1, D2 and the rule for empty disks. The members are the product's [`Voter`], [`UsedCycles`] and [`Committee`].

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use nexmoor_core::Voter;
use nexmoor_core::manifest::Committee;
use nexmoor_core::wire::UsedCycles;
use stateright::{Model, Property};

use crate::{DiskFault, Faults, assert_counterexample, assert_invariants, create_committee};

const ONE_DECISION: &str = "a round has one decision";
const MAX_ROUND_COUNT: usize = 2;
const MAX_VIEW_COUNT: usize = 3;
/// The binding cycle of each of a round's two proposals.
const BINDING_CYCLES: [Option<u64>; 2] = [Some(7), None];

/// The index of a proposal in [`BINDING_CYCLES`].
type Proposal = usize;
/// Whether a member has voted, by round, view and proposal.
type Votes = [[[bool; 2]; MAX_VIEW_COUNT]; MAX_ROUND_COUNT];

/// The rounds follow a decision that every member holds.
struct Council {
    committee: Committee,
    faults: Faults,
    /// The number of views of each round.
    view_counts: &'static [usize],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Member {
    /// The decision of round 0, once the member holds it.
    decision: Option<Proposal>,
    voter: Voter<Proposal>,
    /// The first round in which the member votes.
    complete_from: usize,
    has_lost_disk: bool,
    /// What it has sent, which outlives its disk.
    prepares: Votes,
    commits: Votes,
    attestations: [bool; MAX_ROUND_COUNT],
}

impl Member {
    fn get_round(&self) -> usize {
        self.decision.is_some().into()
    }
}

/// The honest members. They are interchangeable, so they are sorted after each action.
type State = Vec<Member>;

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Prepare { view: usize, proposal: Proposal, lock_view: Option<u64> },
    Commit { view: usize, proposal: Proposal },
    ReceiveDecision(Proposal),
    LoseDisk,
    Attest,
}

impl Council {
    fn new(faults: Faults, view_counts: &'static [usize]) -> Self {
        Self { committee: create_committee(0..4), faults, view_counts }
    }

    fn is_quorum(&self, state: &State, has_signed: impl Fn(&Member) -> bool) -> bool {
        self.faults.is_quorum(&self.committee, state.iter().filter(|member| has_signed(member)).count())
    }

    fn is_decided(&self, state: &State, round: usize, proposal: Proposal) -> bool {
        (0..MAX_VIEW_COUNT).any(|view| self.is_quorum(state, |member| member.commits[round][view][proposal]))
    }

    /// Adds the vote of member `index`. The signers of a complete certificate do not matter, so it then names all.
    fn add_vote(&self, state: &mut State, index: usize, select_vote: impl Fn(&mut Member) -> &mut bool) {
        *select_vote(&mut state[index]) = true;
        let vote_count = state.iter_mut().map(&select_vote).filter(|vote| **vote).count();
        if self.faults.is_quorum(&self.committee, vote_count) {
            state.iter_mut().for_each(|member| *select_vote(member) = true);
        }
    }

    fn list_member_actions(&self, state: &State, member: &Member) -> Vec<Action> {
        let (round, mut actions) = (member.get_round(), Vec::new());
        actions.extend(
            (self.faults.disk.is_some() && !state.iter().any(|other| other.has_lost_disk))
                .then_some(Action::LoseDisk),
        );
        if round + 1 < self.view_counts.len() {
            actions.extend(
                (0..2)
                    .filter(|proposal| self.is_decided(state, round, *proposal))
                    .map(Action::ReceiveDecision),
            );
        }
        if round < member.complete_from {
            return actions;
        }
        let needs_attestation = state.iter().any(|other| other.complete_from == usize::MAX);
        actions.extend((needs_attestation && !member.voter.has_voted()).then_some(Action::Attest));
        for (view, proposal) in (0..self.view_counts[round]).flat_map(|view| [(view, 0), (view, 1)]) {
            let is_locked =
                |view: &usize| self.is_quorum(state, |other| other.prepares[round][*view][proposal]);
            let lock_view = (0..=view).rfind(is_locked).map(|view| view as u64);
            let used_cycles =
                UsedCycles::default().add_cycle(member.decision.and_then(|index| BINDING_CYCLES[index]));
            if lock_view.is_some()
                || BINDING_CYCLES[proposal].is_none_or(|cycle| !used_cycles.contains(cycle))
            {
                actions.push(Action::Prepare { view, proposal, lock_view });
            }
            actions.extend(is_locked(&view).then_some(Action::Commit { view, proposal }));
        }
        actions
    }
}

impl Model for Council {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![self.faults.list_honest_members(&self.committee).map(|_| Member::default()).collect()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, member) in state.iter().enumerate() {
            actions.extend(self.list_member_actions(state, member).into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let (round, mut next) = (state[index].get_round(), state.clone());
        let member = &mut next[index];
        match action {
            Action::Prepare { view, proposal, lock_view } => {
                member.voter.prepare_value(view as u64, proposal, lock_view).then_some(())?;
                self.add_vote(&mut next, index, |member| &mut member.prepares[round][view][proposal]);
            }
            Action::Commit { view, proposal } => {
                member.voter.commit_value(view as u64, proposal).then_some(())?;
                self.add_vote(&mut next, index, |member| &mut member.commits[round][view][proposal]);
            }
            Action::ReceiveDecision(proposal) => {
                (member.decision, member.voter) = (Some(proposal), Voter::default())
            }
            Action::LoseDisk => {
                member.complete_from =
                    if self.faults.disk == Some(DiskFault::Empty) { usize::MAX } else { 0 };
                (member.decision, member.voter, member.has_lost_disk) = (None, Voter::default(), true);
            }
            Action::Attest => {
                member.attestations[round] = true;
                if self.is_quorum(&next, |member| member.attestations[round]) {
                    next.iter_mut().for_each(|member| member.attestations = Default::default());
                    next.iter_mut().find(|member| member.has_lost_disk)?.complete_from = round + 1;
                }
            }
        }
        next.sort_by_cached_key(|member| BuildHasherDefault::<DefaultHasher>::new().hash_one(member));
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(ONE_DECISION, |model, state| {
                (0..MAX_ROUND_COUNT)
                    .all(|round| !(0..2).all(|proposal| model.is_decided(state, round, proposal)))
            }),
            Property::<Self>::always("a cycle has at most one binding round", |model, state| {
                !(0..MAX_ROUND_COUNT).all(|round| model.is_decided(state, round, 0))
            }),
            Property::<Self>::sometimes("the last round is decided", |model, state| {
                model.is_decided(state, model.view_counts.len() - 1, 0)
            }),
        ];
        if self.faults.disk == Some(DiskFault::Empty) && self.view_counts.len() > 1 {
            properties
                .push(Property::<Self>::sometimes("a member votes again after an empty disk", |_, state| {
                    state.iter().any(|member| member.complete_from == 1 && member.voter.has_voted())
                }));
        }
        properties
    }
}

#[test]
fn three_views_have_one_decision_with_a_corrupt_member() {
    assert_invariants(Council::new(crate::CORRUPT_MEMBER, &[3]));
}

#[test]
fn two_views_have_one_decision_with_an_old_disk() {
    assert_invariants(Council::new(crate::OLD_DISK, &[2]));
}

#[test]
fn two_rounds_have_one_decision_each_with_a_corrupt_member_and_an_empty_disk() {
    assert_invariants(Council::new(crate::CORRUPT_MEMBER_AND_EMPTY_DISK, &[2, 1]));
}

#[test]
fn the_checker_finds_two_decisions_with_a_weakened_quorum() {
    assert_counterexample(Council::new(crate::WEAKENED_QUORUM, &[2]), ONE_DECISION);
}

#[test]
fn the_checker_finds_two_decisions_if_a_member_votes_on_an_empty_disk() {
    assert_counterexample(Council::new(crate::CORRUPT_MEMBER_AND_VOTE_ON_EMPTY_DISK, &[2, 1]), ONE_DECISION);
}
