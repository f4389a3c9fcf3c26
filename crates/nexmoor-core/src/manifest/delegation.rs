//! Which keys may sign what.
//!
//! A device trusts one key, the recovery key, which no manifest can change. That key certifies an operator key for
//! one range of manifest versions. So a manifest of the next operator key is newer than every manifest that the
//! previous one can sign, and the highest version still wins. See `journal/decisions/keys.md`.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::crypto::{Digest, PublicKey, Signature, SigningKey, Verifier, sign_digest};

/// The number of manifest versions that one operator key may sign.
pub const VERSIONS_PER_GENERATION: u32 = 100_000;

/// The recovery key's authorization of an operator key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorCertificate {
    /// The issuer.
    pub recovery_key: PublicKey,
    /// The authorized key.
    pub operator_key: PublicKey,
    /// The quotient of each authorized manifest version and [`VERSIONS_PER_GENERATION`].
    pub generation: u32,
    /// The signature of `recovery_key` on `operator_key` and `generation`.
    pub signature: Signature,
}

fn compute_certificate_digest(operator_key: &PublicKey, generation: u32) -> Digest {
    Digest::compute("operator certificate", &(operator_key, generation))
}

impl OperatorCertificate {
    /// Authorizes `operator_key` for the manifest versions of `generation`.
    pub fn sign(recovery_key: &SigningKey, operator_key: PublicKey, generation: u32) -> Self {
        let signature = sign_digest(recovery_key, compute_certificate_digest(&operator_key, generation));
        Self { recovery_key: recovery_key.verifying_key().to_bytes(), operator_key, generation, signature }
    }

    /// Returns whether `version` belongs to the certificate's generation.
    pub fn covers_version(&self, version: u32) -> bool {
        version / VERSIONS_PER_GENERATION == self.generation
    }

    pub(crate) fn verify_signature(&self, verifier: &dyn Verifier) -> bool {
        let digest = compute_certificate_digest(&self.operator_key, self.generation);
        verifier.verify_signature(&self.recovery_key, digest, &self.signature)
    }
}

/// The keys of a mesh besides the operator key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// The certificate of the operator key, or `None` if that key is the recovery key itself.
    pub certificate: Option<OperatorCertificate>,
    /// A key that may sign parameters and suspensions, and no manifest.
    pub daily_key: Option<PublicKey>,
    /// The hashes of the signatures that a rotation of release 0.4.0 or earlier has kept valid. They only enter digests.
    pub retained_signatures: Vec<Digest>,
    /// The one-time X25519 keys from which the devices derive their [BLS keys](super::IssuedKey).
    #[serde(skip)]
    pub aggregation_issuers: Vec<PublicKey>,
}

impl Manifest {
    /// Returns the key that the devices trust. It identifies the mesh.
    pub fn get_recovery_key(&self) -> PublicKey {
        self.delegation.certificate.map_or(self.operator_key, |certificate| certificate.recovery_key)
    }

    /// Returns whether `signature` on `digest` is by a key that may sign parameters and suspensions.
    pub fn verify_daily_signature(
        &self,
        digest: Digest,
        signature: &Signature,
        verifier: &dyn Verifier,
    ) -> bool {
        let mut keys = self.delegation.daily_key.iter().chain([&self.operator_key]);
        keys.any(|key| verifier.verify_signature(key, digest, signature))
    }
}
