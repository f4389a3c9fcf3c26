//! The fields that format version 5 adds to a manifest.
//!
//! As with those of version 3, each is `#[serde(skip)]` in its own struct, and they follow the earlier content. While
//! all have their defaults, the manifest keeps its digest of version 4.

use alloc::boxed::Box;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::format_v3::FieldsV3;
use super::format_v4::FieldsV4;
use super::{Alternates, IssuedKey, Link, Manifest};
use crate::crypto::{Digest, PublicKey};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV5 {
    shard_size: u32,
    aggregation_issuers: Vec<PublicKey>,
    /// The key of each device, or nothing if there is no issuer.
    aggregation_keys: Vec<Option<Box<IssuedKey>>>,
    standby_links: Vec<Link>,
    /// The indexes of the repeaters.
    repeaters: Vec<u32>,
    alternates: Alternates,
}

impl FieldsV5 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        let devices = manifest.devices.iter().filter(|_| manifest.has_aggregation_keys());
        Self {
            shard_size: manifest.workflow.policy.shard_size,
            alternates: manifest.alternates.clone(),
            standby_links: manifest.standby_links.clone(),
            repeaters: (0..)
                .zip(&manifest.devices)
                .filter(|(_, device)| device.is_repeater)
                .map(|(index, _)| index)
                .collect(),
            aggregation_keys: devices.map(|device| device.aggregation_key.clone()).collect(),
            aggregation_issuers: manifest.delegation.aggregation_issuers.clone(),
        }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.workflow.policy.shard_size = self.shard_size;
        manifest.alternates = self.alternates;
        manifest.standby_links = self.standby_links;
        for index in self.repeaters {
            manifest.devices.get_mut(index as usize).into_iter().for_each(|device| device.is_repeater = true);
        }
        manifest.delegation.aggregation_issuers = self.aggregation_issuers;
        for (device, key) in manifest.devices.iter_mut().zip(self.aggregation_keys) {
            device.aggregation_key = key;
        }
        manifest
    }
}

impl Manifest {
    pub(super) fn compute_digest_v5(&self) -> Digest {
        match FieldsV5::from_manifest(self) {
            fields if fields == FieldsV5::default() => self.compute_digest_v4(),
            fields => Digest::compute(
                "mesh of format 5",
                &(self, FieldsV3::from_manifest(self), FieldsV4::from_manifest(self), fields),
            ),
        }
    }
}
