//! The proposals that a member has been sent, from which it restores abridged items.

use alloc::collections::VecDeque;
use alloc::sync::Arc;

use crate::environment::Environment;
use crate::wire::{Certificate, Endorsement, Proposal, Statement};
use crate::{Instant, Round};

const MAX_EARLIER_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct Endorsements {
    /// The latest verified endorsements, newest first, each with the prefix of its proposal's digest.
    latest: VecDeque<([u8; 8], Arc<Certificate<Endorsement>>)>,
    /// Their round, and when the first one for it arrived.
    first_arrival: Option<(Round, Instant)>,
}

impl Endorsements {
    pub fn find_endorsement(&self, prefix: [u8; 8]) -> Option<&Arc<Certificate<Endorsement>>> {
        Some(&self.latest.iter().find(|(other, _)| *other == prefix)?.1)
    }

    pub fn find_latest_proposal(&self) -> Option<&Arc<Proposal>> {
        Some(&self.latest.front()?.1.content.proposal)
    }

    /// Returns whether a proposal for `next_round` has waited for its decision for longer than rounds take.
    pub fn is_decision_overdue(&self, environment: &Environment, next_round: Round) -> bool {
        self.first_arrival.is_some_and(|(round, time)| {
            round == next_round && environment.now >= time + environment.timing.get_round_timeout() * 2
        })
    }

    pub fn insert_endorsement(
        &mut self,
        environment: &Environment,
        endorsement: &Arc<Certificate<Endorsement>>,
    ) {
        let proposal = &endorsement.content.proposal;
        let prefix = proposal.get_digest(&environment.mesh).to_prefix();
        self.first_arrival.take_if(|(round, _)| *round != proposal.round);
        self.first_arrival.get_or_insert((proposal.round, environment.now));
        self.latest.retain(|(other, held)| *other != prefix && held.content.proposal.round >= proposal.round);
        self.latest.truncate(MAX_EARLIER_COUNT);
        self.latest.push_front((prefix, endorsement.clone()));
    }
}
