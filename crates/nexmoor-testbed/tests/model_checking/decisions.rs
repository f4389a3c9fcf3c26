//! D1, D2, F1 and F2. The members are the product's [`Voter`], [`DiskHistory`], [`UsedCycles`] and [`Committee`].

use nexmoor_core::manifest::Committee;
use nexmoor_core::wire::{Threshold, UsedCycles};
use nexmoor_core::{DiskHistory, NodeId, Round, Voter};
use stateright::{Model, Property};

use crate::{assert_counterexample, assert_invariants, compute_hash};

const ONE_DECISION: &str = "a round has one decision";
const MAX_ROUND_COUNT: usize = 2;
const MAX_VIEW_COUNT: usize = 3;
/// The binding cycle of each of a round's two proposals.
const BINDING_CYCLES: [Option<u64>; 2] = [Some(7), None];

const ADMITTED_DISK: DiskHistory = DiskHistory { admitted_round: Some(Round(0)), complete_from: None };

/// The index of a proposal in [`BINDING_CYCLES`].
type Proposal = usize;
/// Whether a member has voted, by round, view and proposal.
type Votes = [[[bool; 2]; MAX_VIEW_COUNT]; MAX_ROUND_COUNT];

/// What an honest member's disk is replaced with.
#[derive(Clone, Copy, PartialEq)]
enum DiskFault {
    Empty,
    /// The oldest copy, on which the member votes as if it had signed nothing.
    Rollback,
    /// Weakens F1: a disk image repeats the nonce that the start lists.
    ImageWithStoredNonce,
    /// Weakens F1: an empty disk that holds a decision votes in the next round.
    EmptyWithDecision,
    /// Weakens F1: the operator signs a second list for the same log.
    EmptyWithSecondStart,
    /// Weakens the abstention: a round that was decided before the loss confirms the empty disk.
    EmptyWithStaleConfirmation,
}

/// The first rounds of a log.
struct Council {
    committee: Committee,
    corrupt_count: usize,
    /// The members whose nonces the start does not list. Round 0 may confirm their boots.
    late_count: usize,
    /// The least number of other signers of a lock in round 0. Unless it is 0, the late members vote in that round on any disk.
    early_signer_count: usize,
    disk_fault: DiskFault,
    /// The most members that lose their disks.
    disk_fault_count: usize,
    /// The number of views of each round.
    view_counts: &'static [usize],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Member {
    /// The decision of round 0, once the member holds it.
    decision: Option<Proposal>,
    voter: Voter<Proposal>,
    disk: DiskHistory,
    /// Whether round 0 can hold the member's boot, which it cannot if it was decided before that boot.
    is_confirmable: bool,
    has_lost_disk: bool,
    /// Whether the start lists the nonce of the member's boot. It may arrive at any time, and again after a disk loss.
    is_listed: bool,
    is_late: bool,
    /// What it has sent, which outlives its disk.
    prepares: Votes,
    commits: Votes,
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
    ReceiveStart,
    ReceiveDecision(Proposal),
    LoseDisk,
}

impl Council {
    fn new(member_count: u32, corrupt_count: usize, view_counts: &'static [usize]) -> Self {
        let committee = Committee::new((0..member_count).map(NodeId).collect());
        Self {
            committee,
            corrupt_count,
            late_count: 0,
            early_signer_count: 0,
            disk_fault: DiskFault::Empty,
            disk_fault_count: 0,
            view_counts,
        }
    }

    fn add_disk_faults(self, disk_fault: DiskFault, disk_fault_count: usize) -> Self {
        Self { disk_fault, disk_fault_count, ..self }
    }

    fn add_late_members(self, late_count: usize) -> Self {
        let late_members = self.committee.members[..late_count].to_vec();
        let threshold = Threshold { late_members, ..Threshold::for_quorum(&self.committee) };
        Self { late_count, early_signer_count: threshold.compute_early_signer_count(), ..self }
    }

    fn is_locked(&self, state: &State, (round, view): (usize, usize), proposal: Proposal) -> bool {
        let has_signed = |member: &Member| member.prepares[round][view][proposal];
        let early_count = state.iter().filter(|member| !member.is_late && has_signed(member)).count();
        self.is_quorum(state, has_signed)
            && (round > 0 || early_count + self.corrupt_count >= self.early_signer_count)
    }

    fn is_quorum(&self, state: &State, has_signed: impl Fn(&Member) -> bool) -> bool {
        state.iter().filter(|member| has_signed(member)).count() + self.corrupt_count
            >= self.committee.quorum.into()
    }

    fn is_decided(&self, state: &State, round: usize, proposal: Proposal) -> bool {
        (0..MAX_VIEW_COUNT).any(|view| self.is_quorum(state, |member| member.commits[round][view][proposal]))
    }

    fn list_member_actions(&self, state: &State, member: &Member) -> Vec<Action> {
        let (round, mut actions) = (member.get_round(), Vec::new());
        let lost_count = state.iter().filter(|other| other.has_lost_disk).count();
        actions.extend(
            (!member.has_lost_disk && lost_count < self.disk_fault_count).then_some(Action::LoseDisk),
        );
        actions.extend(
            (member.is_listed && member.disk.get_first_round().is_none()).then_some(Action::ReceiveStart),
        );
        if round + 1 < self.view_counts.len() {
            actions.extend(
                (0..2)
                    .filter(|proposal| self.is_decided(state, round, *proposal))
                    .map(Action::ReceiveDecision),
            );
        }
        let is_trusted = if round == 0 {
            member.is_late && self.early_signer_count > 0
        } else {
            self.disk_fault == DiskFault::EmptyWithDecision
        };
        if !is_trusted && !member.disk.allows_vote(Round(round as u64)) {
            return actions;
        }
        for (view, proposal) in (0..self.view_counts[round]).flat_map(|view| [(view, 0), (view, 1)]) {
            let is_locked = |view: &usize| self.is_locked(state, (round, *view), proposal);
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
        let late = Member { is_late: true, is_confirmable: true, ..Member::default() };
        let listed = Member { is_listed: true, disk: ADMITTED_DISK, is_late: false, ..late.clone() };
        let early_count = self.committee.members.len() - self.corrupt_count - self.late_count;
        vec![[vec![listed; early_count], vec![late; self.late_count]].concat()]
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
                member.prepares[round][view][proposal] = true;
                // The signers of a complete certificate do not matter, so it then names all.
                if self.is_locked(&next, (round, view), proposal) {
                    next.iter_mut().for_each(|member| member.prepares[round][view][proposal] = true);
                }
            }
            Action::Commit { view, proposal } => {
                member.voter.commit_value(view as u64, proposal).then_some(())?;
                member.commits[round][view][proposal] = true;
                if self.is_quorum(&next, |member| member.commits[round][view][proposal]) {
                    next.iter_mut().for_each(|member| member.commits[round][view][proposal] = true);
                }
            }
            Action::ReceiveDecision(proposal) => {
                (member.decision, member.voter) = (Some(proposal), Voter::default());
                member.disk.complete_from = member.is_confirmable.then_some(Round(1));
            }
            Action::ReceiveStart => member.disk = ADMITTED_DISK,
            Action::LoseDisk => {
                member.is_listed = match self.disk_fault {
                    DiskFault::ImageWithStoredNonce => member.is_listed,
                    fault => fault == DiskFault::EmptyWithSecondStart,
                };
                member.disk = if self.disk_fault == DiskFault::Rollback {
                    ADMITTED_DISK
                } else {
                    DiskHistory::default()
                };
                member.is_confirmable =
                    matches!(self.disk_fault, DiskFault::Rollback | DiskFault::EmptyWithStaleConfirmation)
                        || !(0..2).any(|proposal| self.is_decided(state, 0, proposal));
                (member.decision, member.voter, member.has_lost_disk) = (None, Voter::default(), true);
            }
        }
        next.sort_by_cached_key(|member| compute_hash(member));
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
        if self.late_count > 0 {
            properties.push(Property::<Self>::sometimes("a late member votes", |_, state| {
                state.iter().any(|member| member.is_late && member.voter.has_voted())
            }));
        }
        if self.disk_fault_count > 0 && self.view_counts.len() > 1 {
            properties
                .push(Property::<Self>::sometimes("a member votes again after a lost disk", |_, state| {
                    state.iter().any(|member| member.has_lost_disk && member.voter.has_voted())
                }));
        }
        properties
    }
}

#[test]
fn three_views_have_one_decision_with_a_corrupt_member() {
    assert_invariants(Council::new(4, 1, &[3]));
}

#[test]
fn two_views_have_one_decision_with_an_old_disk() {
    assert_invariants(Council::new(4, 0, &[2]).add_disk_faults(DiskFault::Rollback, 1));
}

#[test]
fn two_rounds_have_one_decision_each_with_a_corrupt_member_and_an_empty_disk() {
    assert_invariants(Council::new(4, 1, &[2, 1]).add_disk_faults(DiskFault::Empty, 1));
}

#[test]
fn two_rounds_have_one_decision_each_if_every_disk_is_emptied() {
    assert_invariants(Council::new(4, 1, &[1, 1]).add_disk_faults(DiskFault::Empty, 3));
    assert_invariants(Council::new(3, 0, &[1, 1]).add_disk_faults(DiskFault::Empty, 3));
}

#[test]
fn two_rounds_have_one_decision_each_if_one_of_two_disks_is_emptied() {
    assert_invariants(Council::new(2, 0, &[2, 2]).add_disk_faults(DiskFault::Empty, 1));
    assert_invariants(Council::new(2, 0, &[2]).add_disk_faults(DiskFault::Empty, 2));
}

#[test]
fn two_rounds_have_one_decision_each_if_both_of_two_disks_are_emptied() {
    assert_invariants(Council::new(2, 0, &[2, 2]).add_disk_faults(DiskFault::Empty, 2));
}

#[test]
fn the_checker_finds_two_decisions_if_a_decision_alone_admits_an_empty_disk() {
    for member_count in [2, 4] {
        let council = Council::new(member_count, 0, &[1, 1]).add_disk_faults(DiskFault::EmptyWithDecision, 2);
        assert_counterexample(council, ONE_DECISION);
    }
}

#[test]
fn a_late_member_votes_beside_a_corrupt_one_or_beside_reinstalled_ones() {
    assert_invariants(Council { late_count: 1, ..Council::new(4, 1, &[1, 2]) });
    let council = Council { late_count: 1, ..Council::new(4, 0, &[1, 2]) };
    assert_invariants(council.add_disk_faults(DiskFault::Empty, 4));
}

#[test]
fn a_late_member_votes_before_its_confirmation_beside_a_corrupt_one() {
    assert_invariants(Council::new(4, 1, &[2]).add_late_members(1));
}

#[test]
fn late_members_that_vote_and_lose_their_disks_decide_no_round_again() {
    assert_invariants(Council::new(3, 0, &[2]).add_late_members(1).add_disk_faults(DiskFault::Empty, 3));
    assert_invariants(Council::new(4, 0, &[2]).add_late_members(1).add_disk_faults(DiskFault::Empty, 1));
    assert_invariants(Council::new(6, 0, &[1]).add_late_members(2).add_disk_faults(DiskFault::Empty, 2));
}

#[test]
fn the_checker_finds_two_decisions_if_a_lock_needs_one_early_signer_less() {
    for (member_count, late_count) in [(3, 1), (6, 2)] {
        let mut council = Council::new(member_count, 0, &[1]).add_late_members(late_count);
        council.early_signer_count -= 1;
        assert_counterexample(council.add_disk_faults(DiskFault::Empty, late_count), ONE_DECISION);
    }
}

/// A late member that loses its disk after a vote counts as a rolled-back one in that round.
#[test]
fn the_checker_finds_two_decisions_with_a_corrupt_member_and_a_late_one_that_loses_its_votes() {
    let council = Council::new(4, 1, &[1]).add_late_members(1);
    assert_counterexample(council.add_disk_faults(DiskFault::Empty, 1), ONE_DECISION);
}

#[test]
fn the_checker_finds_two_decisions_if_a_disk_image_repeats_its_nonce() {
    assert_counterexample(
        Council::new(3, 0, &[1]).add_disk_faults(DiskFault::ImageWithStoredNonce, 3),
        ONE_DECISION,
    );
}

#[test]
fn the_checker_finds_two_decisions_with_a_weakened_quorum() {
    let mut council = Council::new(4, 0, &[2]);
    council.committee.quorum -= 1;
    assert_counterexample(council, ONE_DECISION);
}

#[test]
fn the_checker_finds_two_decisions_if_the_operator_starts_the_log_twice() {
    assert_counterexample(
        Council::new(4, 0, &[1]).add_disk_faults(DiskFault::EmptyWithSecondStart, 4),
        ONE_DECISION,
    );
}

#[test]
fn the_checker_finds_two_decisions_if_an_earlier_round_confirms_an_empty_disk() {
    let council = Council::new(4, 1, &[1, 1]).add_disk_faults(DiskFault::EmptyWithStaleConfirmation, 1);
    assert_counterexample(council, ONE_DECISION);
}

#[test]
fn the_checker_finds_two_decisions_with_a_corrupt_member_and_an_old_disk() {
    assert_counterexample(Council::new(4, 1, &[2, 1]).add_disk_faults(DiskFault::Rollback, 1), ONE_DECISION);
}
