//! The BLS keys of the devices whose votes are aggregated.
//!
//! A plan draws a one-time X25519 key, the issuer, and lists its public half. A device derives its BLS secret from that and
//! its link secret, so an installed device gets a key by a manifest alone.

use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::NodeId;
use crate::crypto::{AggregationKey, PublicKey};

/// A device's BLS key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedKey {
    /// The index in [`Delegation::aggregation_issuers`](super::Delegation::aggregation_issuers).
    pub issuer_index: u32,
    /// The public key.
    pub key: AggregationKey,
}

impl Manifest {
    /// Returns whether any device votes with a BLS key.
    pub fn has_aggregation_keys(&self) -> bool {
        !self.delegation.aggregation_issuers.is_empty()
    }

    /// Returns the X25519 key from which `node` derives its BLS secret, if it has one.
    pub fn get_aggregation_issuer(&self, node: NodeId) -> Option<&PublicKey> {
        let issued = self.devices.get(node.to_index())?.aggregation_key.as_ref()?;
        self.delegation.aggregation_issuers.get(issued.issuer_index as usize)
    }

    /// Returns the public keys that verify the votes of `node`, if that is a device.
    pub(crate) fn get_vote_keys(&self, node: NodeId) -> Option<(PublicKey, Option<AggregationKey>)> {
        let device = self.devices.get(node.to_index())?;
        let issued = self.get_aggregation_issuer(node).and(device.aggregation_key.as_ref());
        Some((device.signing_key, issued.map(|issued| issued.key)))
    }
}
