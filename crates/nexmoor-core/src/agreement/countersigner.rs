//! Shortens the proof of the latest configuration: an earlier council signs a later decision once more.
//!
//! Invariant: a device countersigns only a proposal that it knows to be decided. So the new certificate is as good as any
//! decision of that council, and the decisions in between can be dropped.

use alloc::collections::BTreeSet;

use crate::manifest::Committee;
use crate::rpc::Topic;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::timer::Timer;
use crate::wire::{Ballot, Certified, ConfirmationStatus, RequestBody, Statement, Threshold};
use crate::{Instant, NodeId, Round};

/// The wait after an attempt in which no council has had a quorum doubles up to this many times.
const MAX_DOUBLING_COUNT: u32 = 8;

/// Votes for the commit ballot in `view` of the held decision of `round`.
pub(crate) fn handle_countersign(
    runtime: &mut Runtime,
    header: &RequestHeader,
    round: Round,
    view: u64,
) -> Verdict {
    if !runtime.get_configuration().list_proposers().contains(&header.author) {
        return Verdict::Deferred;
    }
    let held =
        runtime.get_chain().list_configuration_decisions().find(|held| held.content.proposal.round == round);
    match held.map(|held| Ballot { view, ..held.content.clone() }.get_digest(&runtime.environment.mesh)) {
        Some(statement) => runtime.send_vote(header.author, statement),
        None => runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Unable),
    }
    Verdict::Done
}

/// A proposer's attempts at the shortcut to one decision.
#[derive(Default)]
pub(crate) struct Countersigner {
    round: Round,
    start: Instant,
    attempt_count: u32,
    /// The councils that have failed in this attempt, and the members that have not answered.
    skipped_count: usize,
    silent: BTreeSet<NodeId>,
    /// The configuration and the length of the chain for which no shortcut is needed.
    checked: Option<(Round, usize)>,
}

impl Countersigner {
    /// Returns a decision with the signatures of the earliest council that has a quorum, and that council. It needs no
    /// write, so it also works while the chain is too large to be stored.
    pub fn poll_shortcut(&mut self, runtime: &mut Runtime) -> Option<(Certified<Ballot>, Committee)> {
        let (mesh, chain) = (runtime.environment.mesh.clone(), runtime.get_chain());
        let key = Some((
            runtime.get_latest_proposal().configuration_round,
            chain.list_configuration_decisions().count(),
        ));
        (self.checked != key).then_some(())?;
        let rank = runtime.find_rank(&runtime.get_configuration().list_proposers())?;
        let Some((ballot, councils)) = chain.find_shortcut(&mesh) else {
            self.checked = key;
            return None;
        };
        let (ballot, now, timeout) =
            (ballot.clone(), runtime.environment.now, runtime.environment.timing.get_round_timeout());
        let round = ballot.proposal.round;
        if self.round != round {
            // The round that has changed the configuration needs the radio first.
            *self = Self {
                round,
                start: now + runtime.environment.timing.get_phase_timeout(),
                ..Self::default()
            };
        }
        let has_quorum = |(_, council): &(usize, &Committee)| {
            council.members.iter().filter(|member| !self.silent.contains(member)).count()
                >= council.quorum.into()
        };
        let next = councils.into_iter().enumerate().skip(self.skipped_count).find(has_quorum);
        let Some((index, council)) = next.map(|(index, council)| (index, council.clone())) else {
            let start = now + timeout * (2 << self.attempt_count.min(MAX_DOUBLING_COUNT));
            *self =
                Self { round, start, attempt_count: self.attempt_count.saturating_add(1), ..Self::default() };
            runtime.environment.request_pass();
            return None;
        };
        // The later proposers stand in for a corrupt one.
        runtime
            .environment
            .poll_deadline(Timer::CountersignTurn, self.start + timeout * rank)
            .then_some(())?;
        let build_body = || RequestBody::Countersign { round, view: ballot.view };
        let certified = runtime.poll_certificate(
            Topic::Countersign(index),
            Threshold::for_quorum(&council),
            &ballot,
            build_body,
        );
        if let Some(call) = runtime.rpc.get_call(Topic::Countersign(index)).filter(|call| call.is_stuck()) {
            self.skipped_count = index + 1;
            self.silent.extend(call.get_pending_recipients().iter().filter(|_| call.get_timeout_count() > 0));
            runtime.environment.request_pass();
        }
        Some((certified?, council))
    }
}
