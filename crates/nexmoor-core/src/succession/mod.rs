//! The first decision under a manifest that has predecessors. It stops their councils and takes over their state.
//!
//! Invariant: until a device holds that decision, it votes on nothing else. `docs/protocol.md` has the argument.

mod leader;
mod signer;

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub(crate) use self::leader::SuccessionLeader;
pub(crate) use self::signer::{CarriedState, SuccessionSigner};
use crate::Mesh;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::{Committee, Term};
use crate::wire::{Certificate, Fence, Proposal, Signatures, Statement, Threshold};

/// Returns each committee that must sign for `proposal`, with its statement: the first council, the manifest's
/// endorsers, and the earlier `councils`.
fn list_fences(mesh: &Mesh, proposal: &Proposal, councils: &BTreeSet<Term>) -> Vec<(Term, Fence)> {
    let build_term = |members: &Vec<_>| Term {
        first_round: mesh.get_base_round(),
        committee: Committee::new(crate::ids::collect_unique_ids(members.iter().copied())),
    };
    let required = [&mesh.get_first_configuration().council.members, &mesh.get_manifest().lineage.endorsers];
    let mut terms = councils.clone();
    terms.extend(required.into_iter().filter(|members| !members.is_empty()).map(build_term));
    let (proposal, councils) = (proposal.get_digest(mesh), Digest::compute("councils", councils));
    let build_fence = |term: Term| {
        let fence = Fence { proposal, councils, signing_term: term.get_id() };
        (term, fence)
    };
    terms.into_iter().map(build_fence).collect()
}

/// Returns whether `signatures` holds a quorum of each committee that must sign for `proposal`.
pub(crate) fn verify_fences(
    environment: &Environment,
    proposal: &Proposal,
    councils: &BTreeSet<Term>,
    signatures: &[Signatures],
) -> bool {
    let fences = list_fences(&environment.mesh, proposal, councils);
    fences.len() == signatures.len()
        && fences.into_iter().zip(signatures).all(|((term, content), signatures)| {
            let certificate = Arc::new(Certificate { content, signatures: signatures.clone() });
            environment.verify_certificate(&Threshold::for_quorum(&term.committee), &certificate).is_some()
        })
}
