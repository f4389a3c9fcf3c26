//! The signatures of several devices on one digest.

use alloc::vec;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::signed::verify_device;
use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::{Mesh, NodeId};

/// The signatures of a vote or a certificate. They have not been verified.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Signatures {
    /// The Ed25519 signatures, ascending by signer.
    pub individual: Vec<(NodeId, Signature)>,
}

impl Signatures {
    /// Returns the signature of `signer` on `digest`.
    pub fn sign(signer: NodeId, key: &SigningKey, digest: Digest) -> Self {
        Self { individual: vec![(signer, sign_digest(key, digest))] }
    }

    /// Returns the signers, ascending.
    pub fn list_signers(&self) -> Vec<NodeId> {
        self.individual.iter().map(|(signer, _)| *signer).collect()
    }

    /// Returns the signer with the lowest id.
    pub fn get_first_signer(&self) -> Option<NodeId> {
        self.list_signers().first().copied()
    }

    /// Returns the union, unless a signer is in both.
    pub fn merge(&self, other: &Self) -> Option<Self> {
        let mut merged = Self { individual: [&self.individual[..], &other.individual].concat() };
        merged.individual.sort_by_key(|(signer, _)| *signer);
        merged.has_distinct_signers().then_some(merged)
    }

    fn has_distinct_signers(&self) -> bool {
        self.list_signers().is_sorted_by(|left, right| left < right)
    }

    /// Returns whether the signers are distinct devices of `mesh`, and each has signed `digest`.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier, digest: Digest) -> bool {
        let mut individual = self.individual.iter();
        self.has_distinct_signers()
            && individual.all(|(signer, signature)| verify_device(mesh, verifier, *signer, digest, signature))
    }
}
