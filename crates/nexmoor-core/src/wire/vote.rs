//! Votes, and their collection into a certificate.
//!
//! Invariant: a collector returns only signatures that verify and meet its threshold, and no invalid vote displaces a
//! valid one.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::certificate::find_pair;
use super::{Signatures, Threshold};
use crate::crypto::{Digest, Verifier};
use crate::{Mesh, NodeId};

/// The signatures of one or more members on a statement, sent to the device that asked for them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// The prefix of the statement's digest, which selects the collector.
    pub statement: [u8; 3],
    /// The signatures on the whole digest.
    pub signatures: Signatures,
}

impl Vote {
    /// Returns the vote that carries `signatures` on the digest `statement`.
    pub fn new(statement: Digest, signatures: Signatures) -> Self {
        Self { statement: statement.to_prefix(), signatures }
    }

    /// Returns whether the vote claims to be for the digest `statement`.
    pub fn is_for_statement(&self, statement: Digest) -> bool {
        self.statement == statement.to_prefix()
    }

    /// Returns one vote in place of two for the same statement that share no signer. Neither is verified.
    pub fn merge(&self, other: &Self) -> Option<Self> {
        (self.statement == other.statement).then_some(())?;
        Some(Self { statement: self.statement, signatures: self.signatures.merge(&other.signatures)? })
    }
}

/// Collects the votes for one statement until they meet a threshold.
///
/// One check of a sum costs as much as one of a single BLS signature. So the collector checks only the sum that meets
/// the threshold, and the single votes if that fails.
#[derive(Clone, Debug)]
pub struct VoteCollector {
    statement: Digest,
    threshold: Threshold,
    verified: Signatures,
    /// The votes with an aggregate that have not been verified. No signer is in two of them, or also in `verified`.
    pending: Vec<Signatures>,
    /// The union of `verified` and `pending`.
    candidate: Signatures,
    certificate: Option<Signatures>,
}

impl VoteCollector {
    /// Returns a collector without votes for the digest `statement`.
    pub fn new(statement: Digest, threshold: Threshold) -> Self {
        let (verified, pending, candidate) = Default::default();
        Self { statement, threshold, verified, pending, candidate, certificate: None }
    }

    /// Returns the verified signatures, once they meet the threshold.
    pub fn get_certificate(&self) -> Option<&Signatures> {
        self.certificate.as_ref()
    }

    /// Returns the members that need not be asked again, ascending. A member leaves the list if its vote proves invalid.
    pub fn list_signers(&self) -> Vec<NodeId> {
        self.candidate.list_signers()
    }

    /// Adds `vote`, unless it is for another statement, has no signer or has one outside the threshold's members. This
    /// device's own vote is verified too, since its prefix may also be that of another statement.
    pub fn add_vote(&mut self, mesh: &Mesh, verifier: &dyn Verifier, vote: &Vote) {
        let (signatures, signers) = (&vote.signatures, vote.signatures.list_signers());
        let is_deferred = signatures.aggregate.is_some();
        if self.certificate.is_some()
            || !vote.is_for_statement(self.statement)
            || signers.is_empty()
            || !signers.iter().all(|signer| self.threshold.members.contains(signer))
            || self.verified.list_signers().iter().any(|signer| signers.contains(signer))
            || self.pending.contains(signatures)
            || !(is_deferred || signatures.verify(mesh, verifier, self.statement))
        {
            return;
        }
        // A pending vote that conflicts with this one may be the forged one.
        let candidate = self.candidate.merge(signatures).or_else(|| {
            self.verify_pending_votes(mesh, verifier);
            self.candidate.merge(signatures)
        });
        let Some(candidate) = candidate else { return };
        self.candidate = candidate;
        if is_deferred {
            self.pending.push(signatures.clone());
        } else if let Some(merged) = self.verified.merge(signatures) {
            self.verified = merged;
        }
        if self.threshold.is_met(mesh, &self.candidate.list_signers()) {
            self.verify_pending_votes(mesh, verifier);
        }
    }

    /// Verifies the votes that are still unverified. Call it before a retry, so that a forged vote cannot keep its
    /// alleged signer from being asked.
    pub fn verify_pending_votes(&mut self, mesh: &Mesh, verifier: &dyn Verifier) {
        let pending = core::mem::take(&mut self.pending);
        if pending.is_empty() || self.candidate.verify(mesh, verifier, self.statement) {
            self.verified = self.candidate.clone();
        } else if pending.len() > 1 {
            for signatures in
                pending.iter().filter(|signatures| signatures.verify(mesh, verifier, self.statement))
            {
                self.verified = self.verified.merge(signatures).unwrap_or_else(|| self.verified.clone());
            }
        }
        self.candidate = self.verified.clone();
        self.certificate = self.select_signatures(mesh);
    }

    /// Returns the verified signatures if they meet the threshold, without the individual ones that it does not need.
    fn select_signatures(&self, mesh: &Mesh) -> Option<Signatures> {
        let signers = self.verified.list_signers();
        self.threshold.is_met(mesh, &signers).then_some(())?;
        if !self.threshold.late_members.is_empty() {
            return Some(self.verified.clone());
        }
        let pair = find_pair(mesh, &signers).unwrap_or_default().map(|index| signers.get(index).copied());
        let mut selected = self.verified.clone();
        selected.individual.sort_by_key(|(signer, _)| !pair.contains(&Some(*signer)));
        let pair_count =
            selected.individual.iter().filter(|(signer, _)| pair.contains(&Some(*signer))).count();
        let missing_count = self.threshold.count.saturating_sub(selected.get_aggregated_signers().len());
        selected.individual.truncate(missing_count.max(pair_count));
        selected.individual.sort_by_key(|(signer, _)| *signer);
        Some(selected)
    }
}
