//! The fields that format version 5 adds to a manifest.
//!
//! As with those of version 3, each is `#[serde(skip)]` in its own struct, and they follow the earlier content. While
//! all have their defaults, the manifest keeps its digest of version 4.

use serde::{Deserialize, Serialize};

use super::Manifest;
use super::format_v3::FieldsV3;
use super::format_v4::FieldsV4;
use crate::crypto::Digest;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV5 {
    shard_size: u32,
}

impl FieldsV5 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        Self { shard_size: manifest.workflow.policy.shard_size }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.workflow.policy.shard_size = self.shard_size;
        manifest
    }
}

impl Manifest {
    /// Returns the digest to which stored states and certificates are bound.
    pub fn compute_digest(&self) -> Digest {
        match FieldsV5::from_manifest(self) {
            fields if fields == FieldsV5::default() => self.compute_digest_v4(),
            fields => Digest::compute(
                "mesh of format 5",
                &(self, FieldsV3::from_manifest(self), FieldsV4::from_manifest(self), fields),
            ),
        }
    }
}
