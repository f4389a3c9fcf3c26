//! The operator's command to run a release, and the council's votes that decide it.
//!
//! Invariant: a member votes only for a release that it has stored and checked. The command lists the members' keys, so
//! a device verifies the decision with nothing but the release's header, whatever manifests and rounds it has missed.

use std::collections::BTreeMap;

use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};

use crate::release::Header;
use crate::signed::{Hash, PublicKey, Signature, compute_digest, decode_value, encode_value};

/// The votes fit a `u32` mask.
const MAX_MEMBER_COUNT: usize = 32;

/// The command to run a release once `quorum` of `members` have staged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    /// The digest of the release's header.
    pub release_digest: Hash,
    /// A higher revision replaces an undecided activation of the same release, as after the council has changed.
    pub revision: u32,
    /// The signing keys of the council's members.
    pub members: Vec<PublicKey>,
    /// How many of `members` must vote.
    pub quorum: u32,
}

impl Activation {
    fn compute_digest(&self) -> Hash {
        compute_digest("nexmoor release activation 1", self)
    }

    fn compute_vote_digest(&self) -> Hash {
        compute_digest("nexmoor release vote 1", self)
    }
}

/// What an advertisement shows of an undecided activation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteSummary {
    /// The revision and a prefix of the digest. The higher rank replaces the lower.
    rank: (u32, [u8; 4]),
    vote_mask: u32,
}

impl VoteSummary {
    /// Returns whether a merge of this activation would change the one that `other` summarizes.
    pub fn is_ahead_of(&self, other: Option<Self>) -> bool {
        other.is_none_or(|other| {
            self.rank > other.rank || (self.rank == other.rank && self.vote_mask & !other.vote_mask != 0)
        })
    }
}

/// An [`Activation`] with the operator's signature, and the votes so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedActivation {
    pub(crate) activation: Activation,
    signature: Signature,
    /// By index in `members`.
    pub(crate) votes: BTreeMap<u8, Signature>,
}

impl SignedActivation {
    /// Signs `activation`.
    pub fn sign_activation(activation: Activation, operator_key: &SigningKey) -> Self {
        let signature = Signature::sign_digest(operator_key, &activation.compute_digest());
        Self { activation, signature, votes: BTreeMap::new() }
    }

    /// Returns the encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Decodes the result of [`Self::to_bytes`], without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode_value(bytes)
    }

    /// Returns whether this activates the release with `header`, and every signature is valid.
    pub(crate) fn is_valid(&self, header: &Header) -> bool {
        let Activation { release_digest, members, quorum, .. } = &self.activation;
        let vote_digest = self.activation.compute_vote_digest();
        *release_digest == header.compute_digest()
            && members.len() <= MAX_MEMBER_COUNT
            && (1..=members.len()).contains(&(*quorum as usize))
            && self.signature.is_valid(&header.operator_key, &self.activation.compute_digest())
            && self.votes.iter().all(|(index, vote)| {
                members.get(usize::from(*index)).is_some_and(|key| vote.is_valid(key, &vote_digest))
            })
    }

    pub(crate) fn is_decided(&self) -> bool {
        self.votes.len() >= self.activation.quorum as usize
    }

    pub(crate) fn summarize_votes(&self) -> VoteSummary {
        let digest = self.activation.compute_digest();
        VoteSummary {
            rank: (self.activation.revision, std::array::from_fn(|index| digest[index])),
            vote_mask: self.votes.keys().map(|index| 1 << index).sum(),
        }
    }

    /// Merges `other`, a valid activation of the same release. A decided activation never changes.
    pub(crate) fn merge_activation(&mut self, other: Self) {
        if self.is_decided() {
            return;
        }
        if self.activation == other.activation {
            self.votes.extend(other.votes);
        } else if other.is_decided() || other.summarize_votes().rank > self.summarize_votes().rank {
            *self = other;
        }
    }

    /// Adds the vote of `key`, if that is a member's and the activation is undecided.
    pub(crate) fn add_vote(&mut self, key: &SigningKey) {
        let index =
            self.activation.members.iter().position(|member| member == key.verifying_key().as_bytes());
        if let Some(index) = index.filter(|_| !self.is_decided()) {
            self.votes
                .insert(index as u8, Signature::sign_digest(key, &self.activation.compute_vote_digest()));
        }
    }
}
