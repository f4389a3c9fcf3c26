//! The fields that format version 3 adds to a manifest.
//!
//! Each is `#[serde(skip)]` in its own struct, so a [`Manifest`] still encodes as in version 2, and they follow that
//! content. While all have their defaults, the manifest keeps its digest of version 2, to which stored states and
//! certificates are bound.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, ScheduleSegment};
use crate::crypto::Digest;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV3 {
    segments: Vec<ScheduleSegment>,
}

impl FieldsV3 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        Self { segments: manifest.workflow.policy.segments.clone() }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.workflow.policy.segments = self.segments;
        manifest
    }
}

impl Manifest {
    pub(super) fn compute_digest_v3(&self) -> Digest {
        match FieldsV3::from_manifest(self) {
            fields if fields == FieldsV3::default() => Digest::compute("mesh", self),
            fields => Digest::compute("mesh of format 3", &(self, fields)),
        }
    }
}
