//! Lets a member of an earlier council learn that its lock is void, although it votes there no more.
//!
//! Invariant: a member leaves its lock out of a report only after it has verified a decision or a later lock for another
//! proposal of that round. By D1, no quorum has then committed its lock's view.

use alloc::sync::Arc;

use crate::crypto::{AggregationKey, Digest, PublicKey};
use crate::environment::Environment;
use crate::storage::{EarlierLog, MemberState};
use crate::wire::{Ballot, Certificate, Statement};

/// The most ballots that a member verifies for one request: one from each member of a council.
pub(super) const MAX_BALLOT_COUNT: usize = 16;

/// Returns whether a quorum of the council of `log` has signed `certificate`. A lock of release 0.3.0 has no
/// `council_keys`, so the running manifest supplies those that it lists.
fn verify_ballot(
    environment: &Environment,
    log: &EarlierLog,
    council_keys: &[(PublicKey, Option<AggregationKey>)],
    certificate: &Certificate<Ballot>,
) -> bool {
    let Certificate { content, signatures } = certificate;
    let digest = Digest::compute(Ballot::DOMAIN, &(log.index.digest, content));
    let listed_keys = environment.mesh.get_manifest().devices.iter().map(|device| (device.signing_key, None));
    let find_keys = |signer| {
        let (_, prefix) = log.index.council.iter().find(|(member, _)| *member == signer)?;
        council_keys.iter().copied().chain(listed_keys.clone()).find(|(key, _)| key.starts_with(prefix))
    };
    log.councils.first().is_some_and(|council| signatures.list_signers().len() >= council.quorum.into())
        && signatures.verify_with_keys(&*environment.verifier, digest, find_keys)
}

/// Returns whether one of `ballots` shows that the latest lock in `member` is void.
pub(super) fn is_lock_void(
    environment: &Environment,
    member: &MemberState,
    ballots: &[Arc<Certificate<Ballot>>],
) -> bool {
    let log = member.earlier_logs.iter().rfind(|log| !log.held_checkpoints.is_empty());
    let lock = member.earlier_ballot.as_ref().map(|lock| &lock.content).filter(|lock| !lock.is_commit);
    log.zip(lock).is_some_and(|(log, lock)| {
        ballots.iter().take(MAX_BALLOT_COUNT).any(|ballot| {
            let Ballot { is_commit, view, proposal } = &ballot.content;
            proposal.round == lock.proposal.round
                && *proposal != lock.proposal
                && (*is_commit || *view > lock.view)
                && verify_ballot(environment, log, &member.council_keys, ballot)
        })
    })
}
