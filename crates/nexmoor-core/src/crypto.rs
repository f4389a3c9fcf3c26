//! Hashes, signatures and the canonical encoding that they cover.
//!
//! Every hash starts with a domain string, so a signature on one kind of value is valid for no other.

mod aggregation;

use alloc::vec::Vec;
use core::fmt;

pub use ed25519_dalek::SigningKey;
use ed25519_dalek::{Signer, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::aggregation::{AggregateSignature, AggregationKey, AggregationSecret};
use crate::metering::{Work, record_work};

const ENCODING_INVARIANT: &str = "encoding to memory fails only for sequences of unknown length";

/// An Ed25519 or X25519 public key.
pub type PublicKey = [u8; 32];

/// An Ed25519 signature. Unlike the library's type, it encodes without a length prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl Signature {
    /// Wraps the standard encoding.
    pub fn from_bytes(bytes: &[u8; 64]) -> Self {
        let mut signature = Self([[0; 32]; 2]);
        signature.0.as_flattened_mut().copy_from_slice(bytes);
        signature
    }

    /// Returns the standard encoding.
    pub fn to_bytes(&self) -> [u8; 64] {
        core::array::from_fn(|index| self.0.as_flattened()[index])
    }
}

/// A BLAKE3 hash, truncated to 160 bits to save airtime.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 20]);

/// Hashes an encoding without storing it. Serde writes most values byte by byte, which the buffer batches.
struct HashWriter<'a> {
    hasher: &'a mut blake3::Hasher,
    buffer: [u8; 256],
    length: usize,
}

impl postcard::ser_flavors::Flavor for HashWriter<'_> {
    type Output = blake3::Hash;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        if self.length >= self.buffer.len() {
            self.hasher.update(&self.buffer);
            self.length = 0;
        }
        self.buffer[self.length] = byte;
        self.length += 1;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<blake3::Hash> {
        record_work(Work::HashedByte, self.hasher.count() as usize + self.length);
        Ok(self.hasher.update(&self.buffer[..self.length]).finalize())
    }
}

impl Digest {
    /// Hashes the canonical encoding of `value` under `domain`.
    pub fn compute<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        let writer = HashWriter { hasher: &mut blake3::Hasher::new(), buffer: [0; 256], length: 0 };
        let hash = postcard::serialize_with_flavor(&(domain, value), writer).expect(ENCODING_INVARIANT);
        Self(core::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Returns the first `N` bytes, for uses that need no collision resistance.
    pub fn to_prefix<const N: usize>(self) -> [u8; N] {
        core::array::from_fn(|index| self.0[index])
    }

    /// Returns the first 64 bits, for uses that need no collision resistance.
    pub fn to_short(self) -> u64 {
        u64::from_be_bytes(self.to_prefix())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.to_short() >> 32)
    }
}

/// Returns the canonical (postcard) encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect(ENCODING_INVARIANT)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().filter(|(_, rest)| rest.is_empty()).map(|(value, _)| value)
}

/// Signs `digest`.
pub fn sign_digest(key: &SigningKey, digest: Digest) -> Signature {
    record_work(Work::Ed25519Signature, 1);
    Signature::from_bytes(&key.sign(&digest.0).to_bytes())
}

/// A device's private keys.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceKeys {
    /// The Ed25519 seed.
    pub signing_secret: [u8; 32],
    /// The X25519 secret for link handshakes.
    pub link_secret: [u8; 32],
}

impl DeviceKeys {
    /// Returns the expanded signing key.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.signing_secret)
    }
}

/// Verifies signatures. A driver can supply a hardware implementation, or one that caches results.
pub trait Verifier: Send + Sync {
    /// Returns whether `signature` is the signature of `key` on `digest`.
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool;

    /// Returns whether `signature` is the sum of the BLS signatures of all `keys` on `digest`.
    fn verify_aggregate(
        &self,
        keys: &[AggregationKey],
        digest: Digest,
        signature: &AggregateSignature,
    ) -> bool {
        signature.verify(keys, digest)
    }
}

/// Verification in software, strict for Ed25519.
#[derive(Clone, Copy, Debug, Default)]
pub struct SoftwareVerifier;

impl Verifier for SoftwareVerifier {
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
        record_work(Work::Ed25519Verification, 1);
        let signature = ed25519_dalek::Signature::from_bytes(&signature.to_bytes());
        VerifyingKey::from_bytes(key).is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_the_hash_of_the_encoding_at_every_length() {
        for length in 0..1200_usize {
            let bytes: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let expected = blake3::hash(&encode_value(&("domain", &bytes)));
            assert_eq!(Digest::compute("domain", &bytes).0, expected.as_bytes()[..20], "length {length}");
        }
    }
}
