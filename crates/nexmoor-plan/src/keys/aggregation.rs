//! Chooses whether votes are aggregated, and issues the BLS keys.
//!
//! Invariant: every new key is computed here from its secret, so no device can choose one.

use std::collections::HashMap;

use nexmoor_core::Manifest;
use nexmoor_core::crypto::{AggregationSecret, SigningKey, encode_value};
use nexmoor_core::link::derive_link_public_key;
use nexmoor_core::manifest::{IssuedKey, Medium};

/// Without collisions, a smaller mesh meets its deadline with Ed25519, whose checks a corrupt device cannot make as expensive.
const MIN_NODE_COUNT: usize = 100;
/// The same where frames collide. A small mesh has the longest certificates, since a site needs two thirds of all devices.
const MIN_COLLIDING_NODE_COUNT: usize = 7;
/// On a faster radio, a Cortex-A spends more time on the checks than the shorter certificates save.
const MAX_BITS_PER_SECOND: u32 = 500_000;

/// Returns whether the devices of `manifest` get BLS keys, unless the workflow sets `aggregate_signatures`.
/// `journal/decisions/aggregated-certificates.md` and `small-mesh-recovery.md` have the measurements.
pub(crate) fn benefits_from_aggregation(manifest: &Manifest) -> bool {
    let min_node_count =
        if manifest.radio.medium == Medium::Ideal { MIN_NODE_COUNT } else { MIN_COLLIDING_NODE_COUNT };
    manifest.devices.len() >= min_node_count
        && manifest.radio.bits_per_second.is_some_and(|rate| rate <= MAX_BITS_PER_SECOND)
}

/// Gives every device a key. Those that have one in `previous` keep it, so that a fleet change distributes few bytes.
/// The secret of a new issuer is derived from `seed`.
pub(crate) fn issue_aggregation_keys(
    manifest: &mut Manifest,
    previous: Option<&Manifest>,
    seed: &SigningKey,
) {
    let mut issuers =
        previous.map_or_else(Vec::new, |previous| previous.delegation.aggregation_issuers.clone());
    let previous_devices = previous.iter().flat_map(|previous| &previous.devices);
    let kept: HashMap<_, _> = previous_devices
        .filter_map(|device| Some((device.link_key, device.aggregation_key.as_ref()?)))
        .collect();
    let issuer_secret = blake3::derive_key(
        "nexmoor aggregation issuer v1",
        &encode_value(&(seed.to_bytes(), manifest.version)),
    );
    let issuer_index = issuers.len() as u32;
    if manifest.devices.iter().any(|device| !kept.contains_key(&device.link_key)) {
        issuers.push(derive_link_public_key(&issuer_secret));
    }
    for device in &mut manifest.devices {
        let issue_key = || {
            let key = AggregationSecret::derive(&issuer_secret, &device.link_key).to_public_key();
            Box::new(IssuedKey { issuer_index, key })
        };
        device.aggregation_key =
            Some(kept.get(&device.link_key).map_or_else(issue_key, |key| (*key).clone()));
    }
    manifest.delegation.aggregation_issuers = issuers;
}
