//! The devices that are known to have staged a release. Neighbors merge their sets, so any agent can tell the operator.
//!
//! The set is not signed. A corrupt device can make an activation early, but the council's votes still decide it.

use serde::{Deserialize, Serialize};

use crate::ReleaseId;
use crate::signed::compute_digest;

/// What an advertisement shows of a [`StagedSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SetSummary {
    manifest_version_low_byte: u8,
    device_count: u32,
    digest_prefix: [u8; 3],
}

impl SetSummary {
    /// Returns whether this set certainly has a device that `other` lacks. Of two different sets, at least one does.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.manifest_version_low_byte == other.manifest_version_low_byte
            && self != other
            && self.device_count >= other.device_count
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StagedSet {
    pub release: ReleaseId,
    /// The manifest that numbers the devices.
    pub manifest_version: u32,
    bits: Vec<u8>,
}

impl StagedSet {
    pub fn new(release: ReleaseId, manifest_version: u32, device_count: u32) -> Self {
        Self { release, manifest_version, bits: vec![0; device_count.div_ceil(8) as usize] }
    }

    pub fn insert_device(&mut self, node: u32) {
        self.bits[node as usize / 8] |= 1 << (node % 8);
    }

    pub fn contains_device(&self, node: u32) -> bool {
        self.bits.get(node as usize / 8).is_some_and(|byte| byte & (1 << (node % 8)) != 0)
    }

    pub fn merge_set(&mut self, other: &Self) {
        if (self.release, self.manifest_version) == (other.release, other.manifest_version) {
            self.bits.iter_mut().zip(&other.bits).for_each(|(byte, other)| *byte |= other);
        }
    }

    pub fn summarize_set(&self) -> SetSummary {
        let digest = compute_digest("nexmoor staged set 1", self);
        SetSummary {
            manifest_version_low_byte: self.manifest_version as u8,
            device_count: self.bits.iter().map(|byte| byte.count_ones()).sum(),
            digest_prefix: std::array::from_fn(|index| digest[index]),
        }
    }
}
