//! Selects the devices whose votes are aggregated, and issues their BLS keys.
//!
//! Invariant: every new key is computed here from its secret, so no device can choose one.

use std::collections::HashMap;

use nexmoor_core::crypto::{AggregationSecret, SigningKey, encode_value};
use nexmoor_core::link::derive_link_public_key;
use nexmoor_core::manifest::IssuedKey;
use nexmoor_core::{Manifest, Mesh};

/// In a smaller mesh, the routes are too short to repay the checks.
const MIN_NODE_COUNT: usize = 500;

/// Returns for each device whether it votes with a BLS key. `choice` is the workflow's `aggregate_signatures`.
pub(crate) fn select_aggregating_voters(mesh: &Mesh, choice: Option<bool>) -> Vec<bool> {
    vec![choice.unwrap_or(mesh.get_node_count() >= MIN_NODE_COUNT); mesh.get_node_count()]
}

/// Gives exactly the devices that `voters` marks a key. Those that have one in `previous` keep it, so that a fleet change
/// distributes few bytes. The secret of a new issuer is derived from `seed`.
pub(crate) fn issue_aggregation_keys(
    manifest: &mut Manifest,
    voters: &[bool],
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
    issuers.push(derive_link_public_key(&issuer_secret));
    for (device, is_voter) in manifest.devices.iter_mut().zip(voters) {
        device.aggregation_key = is_voter.then(|| match kept.get(&device.link_key) {
            Some(issued) => (*issued).clone(),
            None => {
                let key = AggregationSecret::derive(&issuer_secret, &device.link_key).to_public_key();
                Box::new(IssuedKey { issuer_index, key })
            }
        });
    }
    let used =
        manifest.devices.iter().filter_map(|device| Some(device.aggregation_key.as_ref()?.issuer_index));
    issuers.truncate(used.max().map_or(0, |index| index as usize + 1));
    manifest.delegation.aggregation_issuers = issuers;
}
