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
#[derive(Clone, Debug)]
pub struct VoteCollector {
    statement: Digest,
    threshold: Threshold,
    verified: Signatures,
    /// Votes that have not been verified.
    pending: Vec<Signatures>,
    certificate: Option<Signatures>,
}

impl VoteCollector {
    /// Returns a collector without votes for the digest `statement`.
    pub fn new(statement: Digest, threshold: Threshold) -> Self {
        Self { statement, threshold, verified: Signatures::default(), pending: Vec::new(), certificate: None }
    }

    /// Returns the verified signatures, once they meet the threshold.
    pub fn get_certificate(&self) -> Option<&Signatures> {
        self.certificate.as_ref()
    }

    /// Returns the members that need not be asked again, ascending. A member leaves the list if its vote proves invalid.
    pub fn list_signers(&self) -> Vec<NodeId> {
        self.verified.list_signers()
    }

    /// Adds `vote`, unless it is for another statement or has a signer outside the threshold's members. `is_local` says
    /// that this device has signed it.
    pub fn add_vote(&mut self, mesh: &Mesh, verifier: &dyn Verifier, vote: &Vote, is_local: bool) {
        if self.certificate.is_some()
            || !vote.is_for_statement(self.statement)
            || !vote.signatures.list_signers().iter().all(|signer| self.threshold.members.contains(signer))
        {
            return;
        }
        if !is_local {
            self.pending.push(vote.signatures.clone());
        } else if let Some(merged) = self.verified.merge(&vote.signatures) {
            self.verified = merged;
        }
        self.verify_pending_votes(mesh, verifier);
    }

    /// Verifies the votes that are still unverified. Call it before a retry, so that a forged vote cannot keep its
    /// alleged signer from being asked.
    pub fn verify_pending_votes(&mut self, mesh: &Mesh, verifier: &dyn Verifier) {
        for signatures in core::mem::take(&mut self.pending) {
            if let Some(merged) = self.verified.merge(&signatures)
                && signatures.verify(mesh, verifier, self.statement)
            {
                self.verified = merged;
            }
        }
        self.certificate = self.select_signatures(mesh);
    }

    /// Returns the fewest verified signatures that meet the threshold.
    fn select_signatures(&self, mesh: &Mesh) -> Option<Signatures> {
        let signers = self.verified.list_signers();
        self.threshold.is_met(mesh, &signers).then_some(())?;
        let pair = find_pair(mesh, &signers).unwrap_or_default().map(|index| signers.get(index).copied());
        let mut selected = self.verified.clone();
        selected.individual.sort_by_key(|(signer, _)| !pair.contains(&Some(*signer)));
        selected.individual.truncate(self.threshold.count);
        selected.individual.sort_by_key(|(signer, _)| *signer);
        Some(selected)
    }
}
