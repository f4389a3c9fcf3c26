//! The operator's signed list of the empty disks that may vote.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{ExtendedOption, NodeSet};
use crate::crypto::{Digest, PublicKey, Signature, SigningKey, Verifier, sign_digest};
use crate::manifest::OperatorCertificate;
use crate::{LogId, Manifest, Mesh, Round};

/// The operator's statement that the boots with `nonces` run on disks that have lost no vote under one manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedStartList", into = "EncodedStartList")]
pub struct StartList {
    /// The version of that manifest.
    pub manifest_version: u32,
    /// Its digest.
    pub manifest_digest: Digest,
    /// The log that the manifest continues, or `None` if the mesh is new.
    pub continued_log_id: Option<LogId>,
    /// The nonces of council members, ascending.
    pub nonces: Vec<u64>,
    /// In a new log: the council members that have not answered the poll, and may vote before a round confirms their disks.
    pub late_members: NodeSet,
}

/// Without `late_members`, a [`StartList`] encodes as earlier releases have signed it.
#[derive(Serialize, Deserialize)]
struct EncodedStartList(u32, Digest, ExtendedOption<LogId, NodeSet>, Vec<u64>);

impl From<StartList> for EncodedStartList {
    fn from(list: StartList) -> Self {
        let extended = ExtendedOption::new(list.continued_log_id, list.late_members);
        Self(list.manifest_version, list.manifest_digest, extended, list.nonces)
    }
}

impl From<EncodedStartList> for StartList {
    fn from(EncodedStartList(manifest_version, manifest_digest, extended, nonces): EncodedStartList) -> Self {
        let (continued_log_id, late_members) = extended.into_parts();
        Self { manifest_version, manifest_digest, continued_log_id, nonces, late_members }
    }
}

impl StartList {
    /// Returns the hash that the operator signs.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("start", self)
    }

    /// Returns the id of the continued log. That of a new log is the hash of this list.
    pub fn compute_log_id(&self) -> LogId {
        self.continued_log_id.unwrap_or_else(|| LogId(self.compute_digest()))
    }

    /// Returns the round from which the boot with `nonce` has all of its device's votes, if this list admits it to `mesh`.
    /// In a new log that is round 0, since its earlier manifests have had no round either.
    pub fn find_admitted_round(&self, mesh: &Mesh, nonce: u64) -> Option<Round> {
        (self.manifest_digest == mesh.get_digest() && self.nonces.contains(&nonce))
            .then(|| self.continued_log_id.map_or(Round(0), |_| mesh.get_base_round()))
    }
}

/// A [`StartList`] with all that verifies it against the recovery key, also after a rotation of the operator key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedStart {
    /// The content.
    pub list: StartList,
    certificate: Option<OperatorCertificate>,
    signature: Signature,
}

impl SignedStart {
    /// Signs `list` with the `operator_key` of `manifest`.
    pub fn sign(list: StartList, manifest: &Manifest, operator_key: &SigningKey) -> Self {
        let signature = sign_digest(operator_key, list.compute_digest());
        Self { list, certificate: manifest.delegation.certificate, signature }
    }

    /// Returns whether `recovery_key` signed the list, or certified its signer for its manifest version.
    pub fn verify(&self, recovery_key: &PublicKey, verifier: &dyn Verifier) -> bool {
        let is_authorized = self.certificate.is_none_or(|certificate| {
            certificate.recovery_key == *recovery_key
                && certificate.covers_version(self.list.manifest_version)
                && certificate.verify_signature(verifier)
        });
        let signer = self.certificate.map_or(*recovery_key, |certificate| certificate.operator_key);
        is_authorized && verifier.verify_signature(&signer, self.list.compute_digest(), &self.signature)
    }
}

#[cfg(test)]
impl SignedStart {
    pub(crate) fn without_signature(list: StartList) -> Self {
        Self { list, certificate: None, signature: Signature::from_bytes(&[0; 64]) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::SoftwareVerifier;
    use crate::manifest::VERSIONS_PER_GENERATION;

    #[test]
    fn only_the_operator_key_of_the_manifest_version_signs_a_start() {
        let [recovery_key, operator_key, other_key] =
            [1, 2, 3].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let is_valid = |issuer: &SigningKey, signer: &SigningKey, manifest_version| {
            let nonces = Vec::from([7]);
            let list = StartList {
                manifest_version,
                manifest_digest: Digest::default(),
                continued_log_id: None,
                nonces,
                late_members: NodeSet::default(),
            };
            let certificate = OperatorCertificate::sign(issuer, operator_key.verifying_key().to_bytes(), 0);
            let signature = sign_digest(signer, list.compute_digest());
            SignedStart { list, certificate: Some(certificate), signature }
                .verify(recovery_key.verifying_key().as_bytes(), &SoftwareVerifier)
        };
        assert!(is_valid(&recovery_key, &operator_key, 1));
        assert!(!is_valid(&recovery_key, &other_key, 1));
        assert!(!is_valid(&other_key, &operator_key, 1));
        assert!(!is_valid(&recovery_key, &operator_key, VERSIONS_PER_GENERATION));
    }
}
