//! A short hash of each part of a manifest, from which two neighbors learn where their manifests differ.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::crypto::Digest;
use crate::manifest::{Device, Workflow};

const PART_NAMES: [&str; 10] = [
    "keys",
    "devices",
    "addresses",
    "links",
    "zones",
    "radio profile",
    "input fields",
    "parameters",
    "stages",
    "workflow settings",
];

/// The hashes of a manifest's parts. It serves only diagnosis, so it is neither signed nor collision resistant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestSummary([[u8; 4]; PART_NAMES.len()]);

fn hash_part(part: &impl Serialize) -> [u8; 4] {
    Digest::compute("manifest part", part).to_prefix()
}

fn hash_devices<'a, T: Serialize>(devices: &'a [Device], get_fields: impl Fn(&'a Device) -> T) -> [u8; 4] {
    devices.iter().fold([0; 4], |hash, device| hash_part(&(hash, get_fields(device))))
}

impl ManifestSummary {
    /// Hashes each part of `manifest`.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let Manifest { devices, workflow: Workflow { inputs, parameters, stages, policy, .. }, .. } =
            manifest;
        let device_keys =
            hash_devices(devices, |device| (device.signing_key, device.link_key, &device.aggregation_key));
        Self([
            hash_part(&(manifest.operator_key, &manifest.delegation, device_keys)),
            hash_devices(devices, |device| {
                (&device.name, &device.group, device.position, &device.input_maximums, device.is_repeater)
            }),
            hash_devices(devices, |device| &device.address),
            hash_part(&(&manifest.links, &manifest.standby_links)),
            hash_part(&(&manifest.zones, &manifest.alternates, &manifest.lineage)),
            hash_part(&manifest.radio),
            hash_part(inputs),
            hash_part(parameters),
            hash_part(stages),
            hash_part(&(policy, &policy.segments)),
        ])
    }

    /// Returns the names of the parts that differ.
    pub fn list_differences(&self, other: &Self) -> Vec<&'static str> {
        let indexes = (0..PART_NAMES.len()).filter(|index| self.0[*index] != other.0[*index]);
        indexes.map(|index| PART_NAMES[index]).collect()
    }
}
