//! The fields that format version 4 adds to a manifest.
//!
//! As with those of version 3, each is `#[serde(skip)]` in its own struct, and they follow the earlier content. While
//! all have their defaults, the manifest keeps its digest of version 3.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::format_v3::FieldsV3;
use super::{CycleReset, KeyHistory, KeyPrefix, Manifest, ParameterHistory};
use crate::NodeId;
use crate::crypto::{Digest, PublicKey};
use crate::wire::{ExtendedOption, FormerCommittee, NodeSet};

/// The lineage's `founders`, `replaced_keys` and `trusted_digests`. Empty trailing fields take no byte.
#[derive(Default, PartialEq, Serialize, Deserialize)]
enum EarlierDevices {
    #[default]
    None,
    Founders(FormerCommittee),
    WithReplacements(Option<FormerCommittee>, Vec<(KeyPrefix, NodeId)>),
    WithTrustedDigests(Option<FormerCommittee>, Vec<(KeyPrefix, NodeId)>, Vec<Digest>),
}

/// Fields of the lineage that take no byte while they are empty.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct LineageExtension {
    former_keys: Vec<(PublicKey, u32)>,
    replicated_versions: Vec<RangeInclusive<u32>>,
    formerly_lost: Vec<(NodeId, u32)>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldsV4 {
    parameter_history: ParameterHistory,
    earlier_devices: EarlierDevices,
    avoided: NodeSet,
    last_unreplicated_version: u32,
    cycle_reset: ExtendedOption<CycleReset, LineageExtension>,
    key_history: KeyHistory,
    placement_version: u8,
    numerics_version: u8,
}

impl FieldsV4 {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        let extension = LineageExtension {
            former_keys: manifest.lineage.parameter_history.inert_keys.clone(),
            replicated_versions: manifest.lineage.replicated_versions.clone(),
            formerly_lost: manifest.lineage.formerly_lost.clone(),
        };
        Self {
            parameter_history: manifest.lineage.parameter_history.clone(),
            earlier_devices: match (manifest.lineage.founders.clone(), &manifest.lineage.replaced_keys[..]) {
                (founders, replaced_keys) if !manifest.lineage.trusted_digests.is_empty() => {
                    let digests = manifest.lineage.trusted_digests.clone();
                    EarlierDevices::WithTrustedDigests(founders, replaced_keys.into(), digests)
                }
                (None, []) => EarlierDevices::None,
                (Some(founders), []) => EarlierDevices::Founders(founders),
                (founders, replaced_keys) => EarlierDevices::WithReplacements(founders, replaced_keys.into()),
            },
            avoided: manifest.lineage.avoided.clone(),
            last_unreplicated_version: manifest.lineage.last_unreplicated_version,
            cycle_reset: ExtendedOption::new(manifest.lineage.cycle_reset, extension),
            key_history: manifest.lineage.key_history.clone(),
            placement_version: manifest.lineage.placement_version,
            numerics_version: manifest.workflow.policy.numerics_version,
        }
    }

    pub(super) fn apply_fields(self, mut manifest: Manifest) -> Manifest {
        manifest.lineage.parameter_history = self.parameter_history;
        (manifest.lineage.founders, manifest.lineage.replaced_keys) = match self.earlier_devices {
            EarlierDevices::None => (None, Vec::new()),
            EarlierDevices::Founders(founders) => (Some(founders), Vec::new()),
            EarlierDevices::WithReplacements(founders, replaced_keys) => (founders, replaced_keys),
            EarlierDevices::WithTrustedDigests(founders, replaced_keys, digests) => {
                manifest.lineage.trusted_digests = digests;
                (founders, replaced_keys)
            }
        };
        manifest.lineage.avoided = self.avoided;
        manifest.lineage.last_unreplicated_version = self.last_unreplicated_version;
        let (cycle_reset, extension) = self.cycle_reset.into_parts();
        manifest.lineage.cycle_reset = cycle_reset;
        manifest.lineage.parameter_history.inert_keys = extension.former_keys;
        manifest.lineage.replicated_versions = extension.replicated_versions;
        manifest.lineage.formerly_lost = extension.formerly_lost;
        manifest.lineage.key_history = self.key_history;
        manifest.lineage.placement_version = self.placement_version;
        manifest.workflow.policy.numerics_version = self.numerics_version;
        manifest
    }
}

impl Manifest {
    pub(super) fn compute_digest_v4(&self) -> Digest {
        match FieldsV4::from_manifest(self) {
            fields if fields == FieldsV4::default() => self.compute_digest_v3(),
            fields => Digest::compute("mesh of format 4", &(self, FieldsV3::from_manifest(self), fields)),
        }
    }
}
