//! Values that one device signs under one manifest.

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::{Mesh, NodeId};

/// A value that names the device that must sign it.
pub trait Signable: Serialize {
    /// Separates this type's signatures from those of all others.
    const DOMAIN: &'static str;

    /// Returns the device whose signature is valid.
    fn get_signer(&self) -> NodeId;

    /// Returns the digest that is signed.
    fn get_digest(&self, mesh: &Mesh) -> Digest {
        Digest::compute(Self::DOMAIN, &(mesh.get_digest(), self))
    }
}

/// A value with its device's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The value.
    pub content: T,
    /// The signature on [`Signable::get_digest`].
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `content`.
    pub fn sign(mesh: &Mesh, key: &SigningKey, content: T) -> Self {
        Self { signature: sign_digest(key, content.get_digest(mesh)), content }
    }

    /// Returns whether the signer is a device of `mesh` and the signature is its own.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        verify_device(
            mesh,
            verifier,
            self.content.get_signer(),
            self.content.get_digest(mesh),
            &self.signature,
        )
    }
}

pub(crate) fn verify_device(
    mesh: &Mesh,
    verifier: &dyn Verifier,
    signer: NodeId,
    digest: Digest,
    signature: &Signature,
) -> bool {
    let device = mesh.get_manifest().devices.get(signer.to_index());
    device.is_some_and(|device| verifier.verify_signature(&device.signing_key, digest, signature))
}
