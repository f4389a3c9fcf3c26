//! Hashes and signatures. Each kind of value has its own BLAKE3 context, so its signature is valid for no other.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("encoding to memory fails only for sequences of unknown length")
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

pub(crate) fn compute_digest(context: &str, value: &impl Serialize) -> Hash {
    blake3::derive_key(context, &encode_value(value))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signature([u8; 32], [u8; 32]);

impl Signature {
    pub fn sign_digest(key: &SigningKey, digest: &Hash) -> Self {
        let signature = key.sign(digest);
        Self(*signature.r_bytes(), *signature.s_bytes())
    }

    pub fn is_valid(&self, key: &PublicKey, digest: &Hash) -> bool {
        let signature = ed25519_dalek::Signature::from_components(self.0, self.1);
        VerifyingKey::from_bytes(key).is_ok_and(|key| key.verify_strict(digest, &signature).is_ok())
    }
}
