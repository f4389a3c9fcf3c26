//! The signatures of several devices on one digest.
//!
//! A device that has an aggregation key in the manifest signs with BLS, and every other one with Ed25519. Without an
//! aggregate, the encoding is the plain list that earlier releases have stored.

use alloc::vec;
use alloc::vec::Vec;
use core::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTupleStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::crypto::{
    AggregateSignature, AggregationKey, AggregationSecret, DeviceKeys, Digest, PublicKey, Signature,
    SigningKey, Verifier, sign_digest,
};
use crate::{Manifest, Mesh, NodeId};

/// Added to the encoded count of the individual signatures if an aggregate follows them. No committee is that large.
const AGGREGATE_FLAG: usize = 64;

/// The key with which a device votes under one manifest.
#[derive(Clone)]
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum VoteKey {
    Ed25519(SigningKey),
    Bls(AggregationSecret),
}

impl VoteKey {
    /// Returns the key of `node`, whose private keys are `keys`.
    pub fn new(manifest: &Manifest, node: NodeId, keys: &DeviceKeys) -> Self {
        match manifest.get_aggregation_issuer(node) {
            Some(issuer) => Self::Bls(AggregationSecret::derive(&keys.link_secret, issuer)),
            None => Self::Ed25519(keys.to_signing_key()),
        }
    }
}

/// The sum of the BLS signatures of `signers`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignatureSum {
    /// The devices, ascending.
    pub signers: Vec<NodeId>,
    /// The sum.
    pub signature: AggregateSignature,
}

/// The signatures of a vote or a certificate. They have not been verified.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Signatures {
    /// The Ed25519 signatures, ascending by signer.
    pub individual: Vec<(NodeId, Signature)>,
    /// The BLS signatures.
    pub aggregate: Option<SignatureSum>,
}

impl Signatures {
    /// Returns the signature of `signer` on `digest`.
    pub fn sign(signer: NodeId, key: &VoteKey, digest: Digest) -> Self {
        match key {
            VoteKey::Ed25519(key) => {
                Self { individual: vec![(signer, sign_digest(key, digest))], aggregate: None }
            }
            VoteKey::Bls(secret) => {
                let sum = SignatureSum { signers: vec![signer], signature: secret.sign_digest(digest) };
                Self { individual: Vec::new(), aggregate: Some(sum) }
            }
        }
    }

    /// Returns the signers whose signatures are in the aggregate.
    pub(super) fn get_aggregated_signers(&self) -> &[NodeId] {
        self.aggregate.as_ref().map_or(&[], |sum| &sum.signers)
    }

    /// Returns the signers, ascending.
    pub fn list_signers(&self) -> Vec<NodeId> {
        let individual = self.individual.iter().map(|(signer, _)| signer);
        let mut signers = Vec::from_iter(individual.chain(self.get_aggregated_signers()).copied());
        signers.sort_unstable();
        signers
    }

    /// Returns the signer with the lowest id.
    pub fn get_first_signer(&self) -> Option<NodeId> {
        self.list_signers().first().copied()
    }

    /// Returns the union, unless a signer is in both or an aggregate is malformed.
    pub fn merge(&self, other: &Self) -> Option<Self> {
        let mut signers = [self.list_signers(), other.list_signers()].concat();
        signers.sort_unstable();
        (signers.len() < AGGREGATE_FLAG && is_ascending(&signers)).then_some(())?;
        let mut individual = [&self.individual[..], &other.individual].concat();
        individual.sort_by_key(|(signer, _)| *signer);
        let aggregate = match (&self.aggregate, &other.aggregate) {
            (Some(own), Some(other)) => {
                signers.retain(|signer| own.signers.contains(signer) || other.signers.contains(signer));
                Some(SignatureSum { signers, signature: own.signature.add_signature(&other.signature)? })
            }
            (own, other) => own.clone().or_else(|| other.clone()),
        };
        Some(Self { individual, aggregate })
    }

    /// Returns whether the signers are distinct devices of `mesh`, and each has signed `digest`.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier, digest: Digest) -> bool {
        self.verify_with_keys(verifier, digest, |signer| mesh.get_manifest().get_vote_keys(signer))
    }

    /// As [`Self::verify`], where `find_keys` returns a signer's public keys.
    pub(crate) fn verify_with_keys(
        &self,
        verifier: &dyn Verifier,
        digest: Digest,
        find_keys: impl Fn(NodeId) -> Option<(PublicKey, Option<AggregationKey>)>,
    ) -> bool {
        let verify_individual = |(signer, signature): &(NodeId, Signature)| {
            find_keys(*signer).is_some_and(|(key, _)| verifier.verify_signature(&key, digest, signature))
        };
        let verify_sum = |sum: &SignatureSum| {
            let keys: Option<Vec<_>> = sum.signers.iter().map(|signer| find_keys(*signer)?.1).collect();
            keys.is_some_and(|keys| verifier.verify_aggregate(&keys, digest, &sum.signature))
        };
        is_ascending(&self.list_signers())
            && self.individual.is_sorted_by_key(|(signer, _)| *signer)
            && self.get_aggregated_signers().is_sorted()
            && self.individual.iter().all(verify_individual)
            && self.aggregate.as_ref().is_none_or(verify_sum)
    }
}

fn is_ascending(signers: &[NodeId]) -> bool {
    signers.is_sorted_by(|left, right| left < right)
}

impl Serialize for Signatures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (individual_count, aggregate_count) = (self.individual.len(), self.aggregate.iter().len());
        let mut tuple =
            serializer.serialize_tuple_struct("Signatures", 1 + individual_count + aggregate_count)?;
        tuple.serialize_field(&((individual_count + AGGREGATE_FLAG * aggregate_count) as u8))?;
        self.individual.iter().try_for_each(|signature| tuple.serialize_field(signature))?;
        self.aggregate.iter().try_for_each(|sum| tuple.serialize_field(sum))?;
        tuple.end()
    }
}

struct SignaturesVisitor;

impl<'de> Visitor<'de> for SignaturesVisitor {
    type Value = Signatures;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a count, that many signatures, and an aggregate if the count has its flag")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Signatures, A::Error> {
        let build_error = || A::Error::custom("the signatures do not match their count");
        let count = elements.next_element::<u8>()?.map(usize::from);
        let count = count.filter(|count| *count < 2 * AGGREGATE_FLAG).ok_or_else(build_error)?;
        let individual =
            (0..count % AGGREGATE_FLAG).map(|_| elements.next_element()?.ok_or_else(build_error));
        let individual = individual.collect::<Result<_, _>>()?;
        let aggregate = (count >= AGGREGATE_FLAG).then(|| elements.next_element()?.ok_or_else(build_error));
        Ok(Signatures { individual, aggregate: aggregate.transpose()? })
    }
}

impl<'de> Deserialize<'de> for Signatures {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple_struct("Signatures", AGGREGATE_FLAG + 1, SignaturesVisitor)
    }
}
