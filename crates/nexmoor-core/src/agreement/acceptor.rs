//! A council member: checks proposals, votes by the rules of [`Voter`], and attests the current round.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Voter;
use crate::crypto::Digest;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::succession::verify_fences;
use crate::wire::{
    Attestation, Ballot, Certificate, Justification, Proposal, RequestBody, Statement, Threshold,
};
use crate::{Instant, NodeId, Round};

/// A member's view grows by at most this much in one timeout, so that no proposer can exhaust the views.
pub(super) const MAX_VIEW_STEP: u64 = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AcceptorState {
    round: Round,
    voter: Voter<Digest>,
    lock: Option<Arc<Certificate<Ballot>>>,
}

impl AcceptorState {
    pub fn has_ever_voted(&self) -> bool {
        self.round > Round(0)
    }

    pub fn get_locked_proposal(&self) -> Option<&Arc<Proposal>> {
        Some(&self.lock.as_ref()?.content.proposal)
    }
}

#[derive(Default)]
pub(crate) struct Acceptor {
    /// The round, and when its current view was entered.
    view_entry: (Round, Instant),
    /// How many views of that round each proposer has opened.
    view_counts: BTreeMap<NodeId, u32>,
}

fn get_state(runtime: &Runtime) -> AcceptorState {
    let (round, stored) = (runtime.get_next_round(), &runtime.get_member_state().acceptor);
    if stored.round == round { stored.clone() } else { AcceptorState { round, ..AcceptorState::default() } }
}

/// Returns the verdict on a request for another round than the next.
fn check_round(runtime: &mut Runtime, header: &RequestHeader, round: Round) -> Option<Verdict> {
    let next_round = runtime.get_next_round();
    // A few copies are enough, unless the author has had to ask again.
    let is_informant = runtime
        .get_configuration()
        .council
        .members
        .iter()
        .take(2)
        .any(|member| *member == runtime.environment.node);
    if round < next_round && (is_informant || header.is_repetition) {
        runtime.send_decisions(header.author);
    }
    (round != next_round).then_some(if round < next_round { Verdict::Done } else { Verdict::Deferred })
}

/// Stores `state` and votes for `ballot` if `is_allowed`, and otherwise tells the proposer why not.
fn answer_ballot(
    runtime: &mut Runtime,
    header: &RequestHeader,
    state: AcceptorState,
    ballot: &Ballot,
    is_allowed: bool,
) -> Verdict {
    if is_allowed {
        runtime.store.modify_state().member.acceptor = state;
        runtime.send_durable_vote(header.author, ballot.get_digest(&runtime.environment.mesh));
    } else {
        let body =
            RequestBody::Refusal { round: state.round, view: state.voter.get_view(), lock: state.lock };
        let refusal = runtime.sign_request(header.statement, body);
        runtime.send_reply(header.author, &refusal);
    }
    Verdict::Done
}

/// Returns whether a quorum of the current council has prepared this ballot.
pub(super) fn verify_lock(runtime: &Runtime, lock: &Arc<Certificate<Ballot>>) -> bool {
    let threshold = Threshold::for_quorum(&runtime.get_configuration().council);
    !lock.content.is_commit && runtime.environment.verify_certificate(&threshold, lock).is_some()
}

fn verify_justification(runtime: &Runtime, view: u64, justification: &Justification) -> bool {
    let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
    match justification {
        Justification::Locked(lock) => lock.content.view <= view && verify_lock(runtime, lock),
        Justification::Succession { proposal, councils, signatures } => {
            runtime.is_awaiting_succession() && verify_fences(environment, proposal, councils, signatures)
        }
        Justification::Endorsed(..) if runtime.is_awaiting_succession() => false,
        Justification::Endorsed(proposal, endorsement) => {
            let used_cycles = &runtime.get_chain().get_latest_proposal(mesh).used_cycles;
            let is_signed_by = |root| {
                environment.verify_certificate(&Threshold::for_root_value(mesh, root), endorsement).is_some()
            };
            endorsement.content.proposal == proposal.get_digest(mesh)
                && proposal.binding_cycle.is_none_or(|cycle| !used_cycles.contains(cycle))
                && proposal.used_cycles == used_cycles.add_cycle(proposal.binding_cycle)
                && proposal.configuration.as_ref().is_none_or(|next| next.is_well_formed(mesh))
                && runtime.get_configuration().roots.iter().any(is_signed_by)
        }
    }
}

/// Returns whether `proposal` uses every order that this member holds, and binds no cycle that has not begun.
fn is_current(runtime: &Runtime, proposal: &Proposal) -> bool {
    proposal.operator_values.merge_values(&runtime.operator_values) == proposal.operator_values
        && proposal.binding_cycle.is_none_or(|cycle| cycle <= runtime.environment.get_cycle_position().cycle)
}

impl Acceptor {
    /// Returns whether this member has voted in a round that it does not know to be decided.
    pub fn has_open_vote(runtime: &Runtime) -> bool {
        let state = &runtime.get_member_state().acceptor;
        state.round == runtime.get_next_round() && state.voter.has_voted()
    }

    pub fn handle_attest(
        runtime: &mut Runtime,
        header: &RequestHeader,
        attestation: &Attestation,
    ) -> Verdict {
        if let Some(verdict) = check_round(runtime, header, attestation.round) {
            return verdict;
        }
        if !runtime.can_vote_on_new_disk(&runtime.get_configuration().council, attestation.round)
            || Self::has_open_vote(runtime)
            || attestation
                .operator_values
                .is_some_and(|digest| digest != runtime.operator_values.get_digest())
        {
            return Verdict::Deferred;
        }
        let statement = attestation.get_digest(&runtime.environment.mesh);
        match attestation.operator_values {
            Some(_) => runtime.send_durable_vote(header.author, statement),
            None => runtime.send_vote(header.author, statement),
        }
        Verdict::Done
    }

    pub fn handle_prepare(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        view: u64,
        justification: &Justification,
    ) -> Verdict {
        let (configuration, proposal) = (runtime.get_configuration(), justification.get_proposal());
        if let Some(verdict) = check_round(runtime, header, proposal.round) {
            return verdict;
        }
        let (proposers, mut state) = (configuration.list_proposers(), get_state(runtime));
        if proposers[(view % proposers.len() as u64) as usize] != header.author {
            return Verdict::Done;
        }
        if core::mem::replace(&mut self.view_entry.0, state.round) != state.round {
            self.view_counts.clear();
        }
        // A proposer waits one timeout more for each view that it has had, so a corrupt one cannot take them all.
        let is_interruption = view > state.voter.get_view() && !self.view_counts.is_empty();
        let view_count = self.view_counts.get(&header.author).map_or(1, |count| count + 1);
        let deadline = self.view_entry.1 + runtime.environment.timing.get_local_timeout() * view_count;
        if !runtime.can_vote(&configuration.council, proposal.round)
            || (is_interruption && !runtime.environment.poll_deadline(deadline))
            || (justification.get_lock_view().is_none() && !is_current(runtime, proposal))
        {
            return Verdict::Deferred;
        }
        if !verify_justification(runtime, view, justification) {
            return Verdict::Done;
        }
        if is_interruption || self.view_counts.is_empty() {
            self.view_entry.1 = runtime.environment.now;
            self.view_counts.insert(header.author, view_count);
        }
        let max_view = state.voter.get_view().saturating_add(MAX_VIEW_STEP);
        if view > max_view {
            state.voter.enter_view(max_view);
            runtime.store.modify_state().member.acceptor = state;
            return Verdict::Deferred;
        }
        let digest = proposal.get_digest(&runtime.environment.mesh);
        let is_allowed = state.voter.prepare_value(view, digest, justification.get_lock_view());
        answer_ballot(
            runtime,
            header,
            state,
            &Ballot { is_commit: false, view, proposal: proposal.clone() },
            is_allowed,
        )
    }

    pub fn handle_commit(
        runtime: &mut Runtime,
        header: &RequestHeader,
        lock: &Arc<Certificate<Ballot>>,
    ) -> Verdict {
        let Ballot { view, proposal, .. } = &lock.content;
        if let Some(verdict) = check_round(runtime, header, proposal.round) {
            return verdict;
        }
        if !runtime.can_vote(&runtime.get_configuration().council, proposal.round)
            || !verify_lock(runtime, lock)
        {
            return Verdict::Done;
        }
        let mut state = get_state(runtime);
        let is_allowed = state.voter.commit_value(*view, proposal.get_digest(&runtime.environment.mesh));
        if is_allowed {
            state.lock = Some(lock.clone());
        }
        answer_ballot(runtime, header, state, &Ballot { is_commit: true, ..lock.content.clone() }, is_allowed)
    }
}
