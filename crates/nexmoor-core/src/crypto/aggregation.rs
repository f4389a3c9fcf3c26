//! BLS signatures on BLS12-381, of which any number on one digest add up to 48 bytes.
//!
//! Invariant: no device chooses its own key. The planner computes each public key from its secret, which rules out the
//! rogue key that would cancel the others in a sum. See `journal/decisions/aggregated-certificates.md`.

use alloc::vec::Vec;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;
use serde::{Deserialize, Serialize};
use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};

use super::{Digest, PublicKey};
use crate::metering::{Work, record_work};

/// The standard ciphersuite for keys with a proof of possession, which their issue by the planner replaces.
const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A compressed BLS public key. It is decompressed only for a verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregationKey([[u8; 32]; 3]);

/// A compressed BLS signature of one device, or the sum of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregateSignature([[u8; 16]; 3]);

/// A device's BLS secret key.
#[derive(Clone)]
pub struct AggregationSecret(bls::SecretKey);

impl AggregationSecret {
    /// Derives the secret from an X25519 agreement between a device's link key and a planner's one-time key. Each side
    /// passes its own secret and the other's public key.
    pub fn derive(own_secret: &[u8; 32], other_key: &PublicKey) -> Self {
        record_work(Work::X25519PublicKey, 1);
        record_work(Work::X25519Agreement, 1);
        let mut exchange =
            DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("feature use-curve25519 is on");
        let mut shared_secret = [0; 32];
        exchange.set(own_secret);
        exchange.dh(other_key, &mut shared_secret).expect("both arguments have 32 bytes");
        let material = blake3::derive_key("nexmoor device aggregation key v1", &shared_secret);
        Self(bls::SecretKey::key_gen(&material, &[]).expect("the key material has 32 bytes"))
    }

    /// Returns the public key.
    pub fn to_public_key(&self) -> AggregationKey {
        let mut key = AggregationKey([[0; 32]; 3]);
        key.0.as_flattened_mut().copy_from_slice(&self.0.sk_to_pk().compress());
        key
    }

    /// Signs `digest`.
    pub fn sign_digest(&self, digest: Digest) -> AggregateSignature {
        record_work(Work::BlsSignature, 1);
        AggregateSignature::from_point(&self.0.sign(&digest.0, CIPHERSUITE, &[]))
    }
}

impl AggregateSignature {
    fn from_point(point: &bls::Signature) -> Self {
        let mut signature = Self([[0; 16]; 3]);
        signature.0.as_flattened_mut().copy_from_slice(&point.compress());
        signature
    }

    fn to_point(self) -> Option<bls::Signature> {
        bls::Signature::uncompress(self.0.as_flattened()).ok()
    }

    /// Returns the sum, or `None` if an operand is no point of the curve.
    pub fn add_signature(&self, other: &Self) -> Option<Self> {
        record_work(Work::BlsAddition, 1);
        let sum = bls::AggregateSignature::aggregate(&[&self.to_point()?, &other.to_point()?], false).ok()?;
        Some(Self::from_point(&sum.to_signature()))
    }

    /// Returns whether this is the sum of each key's signature on its own digest. Each pair costs about half a pairing.
    pub fn verify_each(&self, pairs: &[(AggregationKey, Digest)]) -> bool {
        record_work(Work::BlsVerification, pairs.len().div_ceil(2));
        record_work(Work::BlsKeyDecompression, pairs.len());
        let points: Option<Vec<_>> =
            pairs.iter().map(|(key, _)| bls::PublicKey::uncompress(key.0.as_flattened()).ok()).collect();
        let messages = Vec::from_iter(pairs.iter().map(|(_, digest)| &digest.0[..]));
        points.zip(self.to_point()).is_some_and(|(keys, signature)| {
            signature.aggregate_verify(true, &messages, CIPHERSUITE, &Vec::from_iter(&keys), false)
                == BLST_SUCCESS
        })
    }

    /// Returns whether this is the sum of the signatures of all `keys` on `digest`.
    pub(super) fn verify(&self, keys: &[AggregationKey], digest: Digest) -> bool {
        record_work(Work::BlsVerification, 1);
        record_work(Work::BlsKeyDecompression, keys.len());
        let points: Option<Vec<_>> =
            keys.iter().map(|key| bls::PublicKey::uncompress(key.0.as_flattened()).ok()).collect();
        points.zip(self.to_point()).is_some_and(|(keys, signature)| {
            let keys = Vec::from_iter(&keys);
            signature.fast_aggregate_verify(true, &digest.0, CIPHERSUITE, &keys) == BLST_SUCCESS
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::derive_link_public_key;

    fn derive_secret(link_secret: u8) -> AggregationSecret {
        AggregationSecret::derive(&[link_secret; 32], &derive_link_public_key(&[9; 32]))
    }

    #[test]
    fn the_planner_and_the_device_derive_the_same_key() {
        let issued = AggregationSecret::derive(&[9; 32], &derive_link_public_key(&[1; 32]));
        assert_eq!(issued.to_public_key(), derive_secret(1).to_public_key());
        assert_ne!(issued.to_public_key(), derive_secret(2).to_public_key());
    }

    #[test]
    fn a_sum_verifies_only_for_its_signers_and_its_digest() {
        let (secrets, digest) = ([1, 2, 3].map(derive_secret), Digest([7; 20]));
        let keys = secrets.each_ref().map(AggregationSecret::to_public_key);
        let sum = secrets[0].sign_digest(digest).add_signature(&secrets[1].sign_digest(digest)).unwrap();
        assert!(sum.verify(&keys[..2], digest));
        assert!(!sum.verify(&keys[..2], Digest([8; 20])));
        for other_keys in [&keys[..0], &keys[..1], &keys[1..], &keys] {
            assert!(!sum.verify(other_keys, digest), "{} keys", other_keys.len());
        }
    }

    #[test]
    fn rejects_the_point_at_infinity_and_bytes_that_are_no_point() {
        let (mut infinity, mut infinite_key) =
            (AggregateSignature([[0; 16]; 3]), AggregationKey([[0; 32]; 3]));
        let (malformed, digest) = (infinity, Digest([7; 20]));
        (infinity.0[0][0], infinite_key.0[0][0]) = (0xc0, 0xc0);
        assert!(!infinity.verify(&[infinite_key], digest));
        assert!(!malformed.verify(&[derive_secret(1).to_public_key()], digest));
        assert_eq!(infinity.add_signature(&malformed), None);
    }
}
