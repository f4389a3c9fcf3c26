//! M1, M2 and epochs. The members are the product's [`Voter`] and [`DiskHistory`], and [`ReportSet`] selects.
//!
//! A device that switches stops voting, so each state of the earlier log is checked against every set of reports that
//! its members can send. A member's views and rounds only ascend, so it loses no schedule to run them in order.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::manifest::{Committee, Epoch, Lineage};
use nexmoor_core::wire::{Checkpoint, CheckpointId, FormerCommittee, Report, UsedCycles};
use nexmoor_core::{DiskHistory, Manifest, Mesh, NodeId, ReportSet, Round, Voter};
use stateright::{Model, Property};

use crate::{assert_counterexample, assert_invariants, compute_hash, create_mesh};

const NO_MISSED_DECISION: &str = "a checkpoint misses no decision";
const NO_FORGERY: &str = "a checkpoint is no forgery";
const NO_STALL: &str = "the reports of all devices select something";

/// One of a round's two proposals. Proposal 1 of round 1 names the second council.
type Proposal = usize;
/// A round and its proposal.
type Position = (usize, Proposal);
/// The decision that every device holds at the start.
const FIRST_DECISION: Position = (0, 0);
/// What no honest member has prepared.
const FORGERIES: [Position; 2] = [(0, 1), (9, 0)];

#[derive(Clone, Copy, PartialEq)]
enum Weakening {
    UnreportedLock,
    UnreportedNextCouncil,
    EmptyDiskAsIntact,
    OnlyLatestPrepared,
    SupersededLockKept,
}

/// The log of a manifest, and the lineage of the next one.
struct Change {
    councils: [Committee; 2],
    device_count: usize,
    /// The first devices are corrupt, and the last ones are declared lost.
    corrupt_count: usize,
    lost_count: usize,
    /// The most devices that lose their disks.
    empty_count: usize,
    /// The number of views of each round from round 1 on.
    view_counts: &'static [usize],
    weakening: Option<Weakening>,
    mesh: Mesh,
    /// The results of [`Self::list_selections`], by the hash of the honest reports.
    selections: Mutex<HashMap<u64, Arc<Vec<Selection>>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Member {
    /// The latest decision on the disk, or `None` if that is empty.
    decision: Option<Position>,
    voter: Voter<Proposal>,
    /// The proposals that it has prepared, and the last that it has committed, in the round after `decision`.
    prepared: [bool; 2],
    committed: Option<Proposal>,
    disk: DiskHistory,
    /// The first round that was undecided when it lost its disk, and so can hold its boot.
    boot_round: Option<usize>,
    /// Its prepare and commit votes in the current view, by proposal. They outlive its disk.
    votes: [[bool; 2]; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// The honest devices.
    members: Vec<Member>,
    round: usize,
    view: usize,
    /// The latest view of `round` in which a quorum has prepared each proposal.
    lock_views: [Option<u64>; 2],
    /// The proposals of `round` that an honest member has prepared.
    prepared: [bool; 2],
    decisions: Vec<Position>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Prepare(usize, Proposal),
    Commit(usize, Proposal),
    ReceiveDecision(usize),
    LoseDisk(usize),
    EndView,
    EndRound,
}

#[derive(Clone, Copy, PartialEq)]
enum Selection {
    /// `None` stands for an empty log.
    Checkpoint(Option<Position>),
    Recovery,
    /// Every honest device has reported, and that selects nothing.
    Stall,
}

fn create_checkpoint((round, proposal): Position) -> Checkpoint {
    let used_cycles = UsedCycles::default().add_cycle(Some(proposal as u64));
    Checkpoint { round: Round(round as u64), used_cycles, ..Checkpoint::default() }
}

fn compute_id(position: Position) -> CheckpointId {
    create_checkpoint(position).compute_id()
}

impl Change {
    fn new(device_count: u32, corrupt_count: usize, view_counts: &'static [usize]) -> Self {
        Self::with_councils([0..device_count, 0..device_count], corrupt_count, view_counts)
    }

    fn with_councils(councils: [Range<u32>; 2], corrupt_count: usize, view_counts: &'static [usize]) -> Self {
        let device_count = councils[0].end.max(councils[1].end);
        let councils = councils.map(|members| Committee::new(members.map(NodeId).collect()));
        let endorsers = councils[0].members.clone();
        Self {
            councils,
            device_count: device_count as usize,
            corrupt_count,
            lost_count: 0,
            empty_count: 0,
            view_counts,
            weakening: None,
            mesh: create_mesh(device_count),
            selections: Mutex::default(),
        }
        .edit_lineage(|lineage| lineage.endorsers = endorsers)
    }

    fn edit_lineage(self, edit: impl FnOnce(&mut Lineage)) -> Self {
        let mut manifest = Manifest { version: 2, ..self.mesh.get_manifest().clone() };
        edit(&mut manifest.lineage);
        Self { mesh: Mesh::new(manifest).unwrap(), ..self }
    }

    fn add_empty_disks(self, empty_count: usize) -> Self {
        Self { empty_count, ..self }
    }

    fn add_epoch(self, lost_count: usize) -> Self {
        let first_lost = (self.device_count - lost_count) as u32;
        let lost = (first_lost..self.device_count as u32).map(NodeId).collect();
        Self { lost_count, ..self }.edit_lineage(|lineage| {
            lineage.endorsers.retain(|node| node.0 < first_lost);
            (lineage.epoch, lineage.lost) =
                (Some(Epoch { first_version: 2, start_time: Duration::ZERO }), lost);
        })
    }

    fn weaken_rule(self, weakening: Weakening) -> Self {
        Self { weakening: Some(weakening), ..self }
    }

    fn get_node(&self, index: usize) -> NodeId {
        NodeId((self.corrupt_count + index) as u32)
    }

    /// Returns the council that is in charge after the proposal at `position`.
    fn get_council(&self, state: &State, position: Position) -> &Committee {
        let is_changed = position == (1, 1) || (position.0 > 1 && state.decisions[1] == (1, 1));
        &self.councils[usize::from(is_changed)]
    }

    /// Adds a vote, and returns whether a quorum has cast it. The signers then do not matter, so it names all.
    fn add_vote(&self, state: &mut State, index: usize, phase: usize, proposal: Proposal) -> bool {
        let council = self.get_council(state, state.decisions[state.round - 1]);
        state.members[index].votes[phase][proposal] = true;
        let corrupt_count =
            council.members.iter().filter(|node| node.to_index() < self.corrupt_count).count();
        let vote_count = state.members.iter().filter(|member| member.votes[phase][proposal]).count();
        let is_quorum = vote_count + corrupt_count >= council.quorum.into();
        state.members.iter_mut().for_each(|member| member.votes[phase][proposal] |= is_quorum);
        is_quorum
    }

    fn convert_council(&self, council: &Committee) -> FormerCommittee {
        let members =
            council.members.iter().filter(|node| node.to_index() + self.lost_count < self.device_count);
        FormerCommittee { members: members.copied().collect(), ..council.into() }
    }

    /// Restates what the product reads from a disk's certificates.
    fn build_report(&self, state: &State, index: usize) -> Report {
        let (member, node) = (&state.members[index], self.get_node(index));
        let is_weakened = |weakening| self.weakening == Some(weakening);
        let complete_from =
            member.disk.complete_from.or(is_weakened(Weakening::EmptyDiskAsIntact).then_some(Round(0)));
        let Some(decision) = member.decision else {
            return Report { node, complete_from, ..Report::default() };
        };
        let locked = match self.weakening {
            Some(Weakening::UnreportedLock) => None,
            Some(Weakening::SupersededLockKept) => member.committed,
            _ => member.voter.get_locked_value().copied(),
        };
        let locked = locked.map(|proposal| (decision.0 + 1, proposal));
        let next = locked.filter(|_| !is_weakened(Weakening::UnreportedNextCouncil));
        let councils = [decision].into_iter().chain(next).map(|position| self.get_council(state, position));
        let was_member = self.councils[0].contains(node) || self.get_council(state, decision).contains(node);
        let held = [decision].into_iter().chain(locked).filter(|_| was_member);
        let prepared =
            (0..2).filter(|proposal| member.prepared[*proposal]).map(|proposal| (decision.0 + 1, proposal));
        Report {
            node,
            complete_from,
            next_round: Round(decision.0 as u64 + 1),
            councils: councils.map(|council| self.convert_council(council)).collect(),
            latest: held.clone().next_back().map(compute_id),
            checkpoints: held.chain(prepared).map(compute_id).collect(),
            ..Report::default()
        }
    }

    /// Returns what the corrupt devices report to support `position`, or an empty log, and else that their disks are empty.
    fn list_corrupt_reports(&self, positions: &[Position]) -> Vec<Vec<Report>> {
        let claims = positions.iter().map(|position| Some(compute_id(*position))).chain([None]);
        let reports = claims.map(|latest| Report {
            complete_from: Some(Round(0)),
            latest,
            checkpoints: Vec::from_iter(latest),
            ..Report::default()
        });
        let copy_report = |report: Report| {
            (0..self.corrupt_count as u32)
                .map(|index| Report { node: NodeId(index), ..report.clone() })
                .collect()
        };
        let lists = reports.chain([Report::default()]).filter(|_| self.corrupt_count > 0).map(copy_report);
        lists.chain([Vec::new()]).collect()
    }

    /// Returns all that any subset of the `honest` reports selects, with or without corrupt ones.
    fn list_selections(&self, honest: &[Report]) -> Vec<Selection> {
        let proposals = (1..=self.view_counts.len()).flat_map(|round| [(round, 0), (round, 1)]);
        let positions = Vec::from_iter(proposals.chain([FIRST_DECISION]).chain(FORGERIES));
        let find_position = |id| positions.iter().copied().find(|position| compute_id(*position) == id);
        let (mut selections, full_mask) = (Vec::new(), (1 << honest.len()) - 1);
        for corrupt in self.list_corrupt_reports(&positions) {
            for mask in 0..=full_mask {
                let chosen =
                    (0..honest.len()).filter(|index| mask >> index & 1 == 1).map(|index| &honest[index]);
                let reports = ReportSet { mesh: &self.mesh, reports: corrupt.iter().chain(chosen).collect() };
                let selection = match reports
                    .select_inheritance(|id| Some(create_checkpoint(find_position(id)?).into()))
                {
                    Some(inheritance) if inheritance.is_complete => Some(Selection::Checkpoint(
                        inheritance
                            .checkpoint
                            .map(|checkpoint| find_position(checkpoint.compute_id()).unwrap()),
                    )),
                    Some(_) => Some(Selection::Recovery),
                    None => (mask == full_mask).then_some(Selection::Stall),
                };
                selections.extend(selection.filter(|selection| !selections.contains(selection)));
            }
        }
        selections
    }

    fn can_select(&self, state: &State, predicate: impl Fn(Selection) -> bool) -> bool {
        let reporter_count = state.members.len() - self.lost_count;
        let describe_member = |member: &Member| {
            let Member { decision, prepared, committed, disk, .. } = *member;
            (decision, prepared, committed, disk, member.voter.get_locked_value().copied())
        };
        let members = Vec::from_iter(state.members[..reporter_count].iter().map(describe_member));
        let mut selections = self.selections.lock().unwrap();
        let selections =
            selections.entry(compute_hash((members, state.decisions.get(1)))).or_insert_with(|| {
                self.list_selections(&Vec::from_iter(
                    (0..reporter_count).map(|index| self.build_report(state, index)),
                ))
                .into()
            });
        selections.iter().copied().any(predicate)
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let (round, view) = (state.round, state.view as u64);
        match action {
            Action::Prepare(index, proposal) => {
                let member = &mut state.members[index];
                member.voter.prepare_value(view, proposal, state.lock_views[proposal]).then_some(())?;
                member.prepared[1 - proposal] &= self.weakening != Some(Weakening::OnlyLatestPrepared);
                (member.prepared[proposal], state.prepared[proposal]) = (true, true);
                if self.add_vote(state, index, 0, proposal) {
                    state.lock_views[proposal] = Some(view);
                }
            }
            Action::Commit(index, proposal) => {
                let member = &mut state.members[index];
                (state.lock_views[proposal] == Some(view) && member.voter.commit_value(view, proposal))
                    .then_some(())?;
                member.committed =
                    Some(proposal).filter(|_| self.weakening == Some(Weakening::SupersededLockKept));
                if self.add_vote(state, index, 1, proposal) && state.decisions.len() == round {
                    state.decisions.push((round, proposal));
                }
            }
            Action::ReceiveDecision(index) => {
                let (decision, member) = (*state.decisions.last()?, &mut state.members[index]);
                (member.decision < Some(decision)).then_some(())?;
                let Member { mut disk, boot_round, votes, .. } = *member;
                if boot_round.is_some_and(|round| round <= decision.0) {
                    disk.complete_from.get_or_insert(Round(decision.0 as u64 + 1));
                }
                *member = Member { decision: Some(decision), disk, boot_round, votes, ..Member::default() };
            }
            Action::LoseDisk(index) => {
                let (boot_round, votes) = (Some(state.decisions.len()), state.members[index].votes);
                state.members[index] = Member { boot_round, votes, ..Member::default() };
            }
            Action::EndView => {
                (state.view + 1 < self.view_counts[round - 1]).then_some(())?;
                state.view += 1;
                state.members.iter_mut().for_each(|member| member.votes = Default::default());
            }
            Action::EndRound => {
                (round < self.view_counts.len() && round < state.decisions.len()).then_some(())?;
                (state.round, state.view, state.lock_views, state.prepared) =
                    (round + 1, 0, [None; 2], [false; 2]);
                state.members.iter_mut().for_each(|member| member.votes = Default::default());
            }
        }
        Some(())
    }
}

impl Model for Change {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = DiskHistory { complete_from: Some(Round(0)), ..DiskHistory::default() };
        let member = Member { decision: Some(FIRST_DECISION), disk, ..Member::default() };
        let (members, decisions) =
            (vec![member; self.device_count - self.corrupt_count], vec![FIRST_DECISION]);
        vec![State { members, round: 1, view: 0, lock_views: [None; 2], prepared: [false; 2], decisions }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let previous = state.decisions[state.round - 1];
        let council = self.get_council(state, previous);
        let empty_count = state.members.iter().filter(|member| member.boot_round.is_some()).count();
        for (index, member) in state.members.iter().enumerate() {
            if member.decision == Some(previous)
                && council.contains(self.get_node(index))
                && member.disk.allows_vote(Round(state.round as u64))
            {
                actions.extend((0..2).flat_map(|proposal| {
                    [Action::Prepare(index, proposal), Action::Commit(index, proposal)]
                }));
            }
            actions.push(Action::ReceiveDecision(index));
            actions.extend(
                (member.boot_round.is_none() && empty_count < self.empty_count)
                    .then_some(Action::LoseDisk(index)),
            );
        }
        actions.extend([Action::EndView, Action::EndRound]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        if self.councils[0] == self.councils[1] {
            let reporter_count = next.members.len() - self.lost_count;
            let (reporters, lost) = next.members.split_at_mut(reporter_count);
            [reporters, lost]
                .into_iter()
                .for_each(|members| members.sort_by_cached_key(|member| compute_hash(member)));
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_MISSED_DECISION, |model, state| {
                let last = state.decisions[state.decisions.len() - 1];
                !model.can_select(state, |selection| match selection {
                    Selection::Checkpoint(position) => {
                        position.is_none_or(|position| position != last && position.0 <= last.0)
                    }
                    Selection::Recovery => model.mesh.get_manifest().lineage.epoch.is_none(),
                    Selection::Stall => false,
                })
            }),
            Property::<Self>::always(NO_FORGERY, |model, state| {
                let is_valid = |(round, proposal): Position| {
                    state.decisions.contains(&(round, proposal))
                        || (round == state.round && state.prepared[proposal])
                };
                !model.can_select(state, |selection| matches!(selection, Selection::Checkpoint(Some(position)) if !is_valid(position)))
            }),
            Property::<Self>::sometimes("the last round is selected", |model, state| {
                model.can_select(state, |selection| {
                    selection == Selection::Checkpoint(Some((model.view_counts.len(), 1)))
                })
            }),
        ];
        if self.corrupt_count == 0
            && (self.empty_count == 0 || self.mesh.get_manifest().lineage.epoch.is_some())
        {
            properties.push(Property::<Self>::always(NO_STALL, |model, state| {
                !model.can_select(state, |selection| selection == Selection::Stall)
            }));
        }
        properties
    }
}

#[test]
fn a_corrupt_member_neither_hides_a_decision_nor_forges_a_checkpoint() {
    assert_invariants(Change::new(4, 1, &[3]));
    assert_invariants(Change::new(4, 1, &[2, 1]).add_empty_disks(1));
}

#[test]
fn empty_disks_hide_no_decision() {
    assert_invariants(Change::new(4, 0, &[1, 1]).add_empty_disks(4));
    assert_invariants(Change::new(2, 0, &[2, 2]).add_empty_disks(1));
}

#[test]
fn a_change_of_the_council_hides_no_decision() {
    assert_invariants(Change::with_councils([0..3, 2..5], 0, &[1, 1]));
}

#[test]
fn a_corrupt_one_of_three_endorsers_forges_no_checkpoint() {
    assert_invariants(Change::new(4, 1, &[2]).edit_lineage(|lineage| lineage.endorsers.truncate(3)));
}

#[test]
fn intact_members_select_a_checkpoint_whatever_they_have_voted() {
    assert_invariants(Change::new(4, 0, &[4]));
    assert_invariants(Change::new(5, 0, &[2]));
}

#[test]
fn an_epoch_hides_no_decision_and_never_stalls() {
    assert_invariants(Change::new(4, 0, &[2, 1]).add_empty_disks(4).add_epoch(0));
    assert_invariants(Change::new(4, 0, &[1, 1]).add_empty_disks(2).add_epoch(1));
    assert_invariants(Change::new(4, 0, &[2, 1]).add_epoch(2));
}

#[test]
fn an_epoch_tolerates_a_corrupt_member_beside_a_spare_one() {
    assert_invariants(Change::new(4, 1, &[2, 1]).add_empty_disks(1).add_epoch(0));
}

#[test]
fn the_checker_finds_a_missed_decision_if_a_report_is_weakened() {
    for change in [
        Change::new(4, 0, &[1]).weaken_rule(Weakening::UnreportedLock),
        Change::new(4, 0, &[1]).add_empty_disks(2).weaken_rule(Weakening::EmptyDiskAsIntact),
        Change::with_councils([0..3, 2..5], 0, &[1, 1]).weaken_rule(Weakening::UnreportedNextCouncil),
    ] {
        assert_counterexample(change, NO_MISSED_DECISION);
    }
}

#[test]
fn the_checker_finds_a_forgery_beyond_the_tolerance() {
    assert_counterexample(Change::new(4, 2, &[1]), NO_FORGERY);
    assert_counterexample(Change::new(4, 1, &[1]).add_empty_disks(2).add_epoch(0), NO_FORGERY);
}

#[test]
fn the_checker_finds_a_stall_if_members_forget_a_prepare_vote_or_keep_a_superseded_lock() {
    assert_counterexample(Change::new(5, 0, &[2]).weaken_rule(Weakening::OnlyLatestPrepared), NO_STALL);
    assert_counterexample(Change::new(4, 0, &[4]).weaken_rule(Weakening::SupersededLockKept), NO_STALL);
}
