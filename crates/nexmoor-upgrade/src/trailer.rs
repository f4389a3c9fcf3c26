//! The 8 bytes after the message of a request or of its reply, which reveal a garbled frame. Earlier releases ignore them.
//!
//! The reply to a survey has a keyed one, since no signature shows that a neighbor has nothing later to offer.

use ed25519_dalek::{SigningKey, VerifyingKey};

use crate::message::{Message, Request};
use crate::signed::{Hash, PublicKey, compute_digest};

pub(crate) const TRAILER_BYTES: usize = 8;

pub(crate) type Trailer = [u8; TRAILER_BYTES];

/// Returns the secret with which `responder`, which is one of the two devices, answers the other's surveys.
pub(crate) fn derive_survey_key(
    own_key: &SigningKey,
    peer_key: &PublicKey,
    responder: &PublicKey,
) -> Option<Hash> {
    let peer_point = VerifyingKey::from_bytes(peer_key).ok()?.to_montgomery();
    let secret = peer_point.mul_clamped(own_key.to_scalar_bytes()).to_bytes();
    Some(compute_digest("nexmoor release survey key 1", &(secret, responder)))
}

/// Returns the trailer of `message`, which is `request` or its reply. It does not cover the requested length, so a late reply
/// fits a repetition too.
pub(crate) fn compute_trailer(key: Option<Hash>, request: &Request, message: &Message) -> Trailer {
    let digest = compute_digest("nexmoor release trailer 1", &(key, request.object, request.offset, message));
    std::array::from_fn(|index| digest[index])
}
