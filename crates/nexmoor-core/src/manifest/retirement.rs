//! Which fleet changes need an epoch.
//!
//! Invariant: retired devices that form a quorum of the council can continue the earlier log wherever the new manifest
//! does not reach them. The remaining devices see the same silence as if they were off, so only the operator can tell.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use super::{Committee, KeyPrefix, Manifest};
use crate::NodeId;

/// The council of a log, by its keys, so that it can be compared with any later manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecidedCouncil {
    /// The version of that log's manifest.
    manifest_version: u32,
    keys: Vec<KeyPrefix>,
    quorum: usize,
}

/// Why a manifest cannot start without an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "since version {manifest_version}, {retired_count} of the {member_count} council members are retired or replaced, and \
     they could go on allocating the quota by themselves; turn those devices off, and run `nexmoor plan` again with \
     --new-epoch"
)]
#[allow(missing_docs)]
pub struct EpochRequired {
    pub manifest_version: u32,
    pub retired_count: usize,
    pub member_count: usize,
}

impl DecidedCouncil {
    /// `find_key` returns the key of a member in the manifest of `manifest_version`.
    pub fn new(
        manifest_version: u32,
        council: &Committee,
        find_key: impl Fn(NodeId) -> Option<KeyPrefix>,
    ) -> Self {
        let keys = council.members.iter().copied().filter_map(find_key).collect();
        Self { manifest_version, keys, quorum: council.quorum.into() }
    }

    /// Refuses `next` if it lacks a quorum of this council, and no epoch lies between the two.
    pub fn check_retirements(&self, next: &Manifest) -> Result<(), EpochRequired> {
        let listed = BTreeSet::from_iter(next.devices.iter().map(|device| device.get_key_prefix()));
        let retired_count = self.keys.iter().filter(|key| !listed.contains(*key)).count();
        if retired_count < self.quorum.max(1) || next.get_epoch_version() > self.manifest_version {
            return Ok(());
        }
        let (manifest_version, member_count) = (self.manifest_version, self.keys.len());
        Err(EpochRequired { manifest_version, retired_count, member_count })
    }
}
