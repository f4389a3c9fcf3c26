//! The fields that format version 6 adds to a manifest.
//!
//! As with those of version 3, each is `#[serde(skip)]` in its own struct, and they follow the earlier content. While
//! all have their defaults, the manifest keeps its digest of version 5.

use serde::{Deserialize, Serialize};

use super::format_v3::FieldsV3;
use super::format_v4::FieldsV4;
use super::format_v5::FieldsV5;
use super::{Ancestry, Manifest, PinnedCommittees};
use crate::crypto::Digest;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV6 {
    ancestry: Ancestry,
    pinned_committees: PinnedCommittees,
}

impl FieldsV6 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        Self {
            ancestry: manifest.lineage.ancestry.clone(),
            pinned_committees: manifest.lineage.pinned_committees.clone(),
        }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.lineage.ancestry = self.ancestry;
        manifest.lineage.pinned_committees = self.pinned_committees;
        manifest
    }
}

impl Manifest {
    /// Returns the digest to which stored states and certificates are bound.
    pub fn compute_digest(&self) -> Digest {
        match FieldsV6::from_manifest(self) {
            fields if fields == FieldsV6::default() => self.compute_digest_v5(),
            fields => {
                let earlier_fields = (
                    FieldsV3::from_manifest(self),
                    FieldsV4::from_manifest(self),
                    FieldsV5::from_manifest(self),
                );
                Digest::compute("mesh of format 6", &(self, earlier_fields, fields))
            }
        }
    }
}
