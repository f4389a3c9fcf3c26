//! The fields that format version 4 adds to a manifest.
//!
//! As with those of version 3, each is `#[serde(skip)]` in its own struct, and they follow the earlier content. While
//! all have their defaults, the manifest keeps its digest of version 3.

use serde::{Deserialize, Serialize};

use super::format_v3::FieldsV3;
use super::{Manifest, OrderRules};
use crate::crypto::Digest;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV4 {
    order_rules: OrderRules,
}

impl FieldsV4 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        Self { order_rules: manifest.lineage.order_rules.clone() }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.lineage.order_rules = self.order_rules;
        manifest
    }
}

impl Manifest {
    pub(super) fn compute_digest(&self) -> Digest {
        match FieldsV4::from_manifest(self) {
            fields if fields == FieldsV4::default() => self.compute_digest_v3(),
            fields => Digest::compute("mesh of format 4", &(self, FieldsV3::from_manifest(self), fields)),
        }
    }
}
