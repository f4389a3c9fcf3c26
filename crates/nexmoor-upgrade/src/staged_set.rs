//! The devices that are known to have staged a release. Neighbors merge their sets, so any agent can tell the operator.
//!
//! The set is not signed. A corrupt device can make an activation early, but the council's votes still decide it.

use serde::{Deserialize, Serialize};

use crate::ReleaseId;
use crate::signed::{compute_digest, decode_value, encode_value};

/// Keeps an advertisement within the smallest frame.
const MAX_REVISION: u32 = 4095;

/// What an advertisement shows of a [`StagedSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SetSummary {
    manifest_version_low_byte: u8,
    /// Orders the sets by their revisions, and then by their numbers of devices.
    rank: u32,
    digest_prefix: [u8; 3],
}

impl SetSummary {
    /// Returns whether this set certainly has a device that `other` lacks. Of two different sets, at least one does.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.manifest_version_low_byte == other.manifest_version_low_byte
            && self != other
            && self.rank >= other.rank
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StagedSet {
    pub release: ReleaseId,
    /// The manifest that numbers the devices.
    pub manifest_version: u32,
    bits: Vec<u8>,
    /// Increases with each removal of a device. It follows the encoding of the other fields, unless it is 0.
    #[serde(skip)]
    revision: u32,
}

impl StagedSet {
    pub fn new(release: ReleaseId, manifest_version: u32, device_count: u32) -> Self {
        Self { release, manifest_version, bits: vec![0; device_count.div_ceil(8) as usize], revision: 0 }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let revision = (self.revision > 0).then(|| encode_value(&self.revision));
        [encode_value(self), revision.unwrap_or_default()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (set, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some(Self { revision: decode_value(rest).unwrap_or(0).min(MAX_REVISION), ..set })
    }

    pub fn insert_device(&mut self, node: u32) {
        self.bits[node as usize / 8] |= 1 << (node % 8);
    }

    /// Removes `node`, which has lost the release. The new revision starts empty and each device adds itself again, since
    /// a merge of two concurrent removals would undo both.
    pub fn remove_device(&mut self, node: u32) {
        if self.contains_device(node) && self.revision < MAX_REVISION {
            self.bits.fill(0);
            self.revision += 1;
        }
    }

    pub fn contains_device(&self, node: u32) -> bool {
        self.bits.get(node as usize / 8).is_some_and(|byte| byte & (1 << (node % 8)) != 0)
    }

    pub fn merge_set(&mut self, other: &Self) {
        if (self.release, self.manifest_version) == (other.release, other.manifest_version)
            && other.revision >= self.revision
        {
            if std::mem::replace(&mut self.revision, other.revision) < other.revision {
                self.bits.fill(0);
            }
            self.bits.iter_mut().zip(&other.bits).for_each(|(byte, other)| *byte |= other);
        }
    }

    pub fn summarize_set(&self) -> SetSummary {
        let digest = compute_digest("nexmoor staged set 1", self);
        let device_count: u32 = self.bits.iter().map(|byte| byte.count_ones()).sum();
        SetSummary {
            manifest_version_low_byte: self.manifest_version as u8,
            rank: self.revision * (8 * self.bits.len() as u32 + 1) + device_count,
            digest_prefix: std::array::from_fn(|index| digest[index]),
        }
    }
}
