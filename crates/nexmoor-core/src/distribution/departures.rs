//! Tells the devices that wait for a save which council members have switched without it, or cannot vote on it.
//!
//! Once those leave the council no quorum, its log saves nothing more, and the next log needs the waiting devices. No message
//! is sent in a switch that has waited. No safety property rests on it, since a log migration replays an unsaved round.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::Mesh;
use crate::manifest::{Committee, KeyPrefix};

/// Leaves room for the members of several councils, and bounds what a corrupt neighbor can add.
const MAX_MEMBER_COUNT: usize = 64;

/// The manifest version that each such member runs, by its key.
#[derive(Default)]
pub(crate) struct Departures {
    versions: BTreeMap<KeyPrefix, u32>,
    /// Whether the neighbors have yet to be sent `versions`.
    pub is_unsent: bool,
}

impl Departures {
    /// Adds those of `members` whose versions are above `saved_version`, and drops the others.
    pub fn insert_members(
        &mut self,
        members: impl IntoIterator<Item = (KeyPrefix, u32)>,
        saved_version: u32,
    ) {
        self.versions.retain(|_, version| *version > saved_version);
        for (key, version) in members.into_iter().filter(|(_, version)| *version > saved_version) {
            let is_new = match self.versions.get(&key) {
                Some(held) => *held < version,
                None => self.versions.len() < MAX_MEMBER_COUNT,
            };
            if is_new {
                self.versions.insert(key, version);
                self.is_unsent = true;
            }
        }
    }

    /// Returns the members, once after each change.
    pub fn poll_members(&mut self) -> Option<Vec<(KeyPrefix, u32)>> {
        (core::mem::take(&mut self.is_unsent) && !self.versions.is_empty())
            .then(|| self.versions.iter().map(|(key, version)| (*key, *version)).collect())
    }

    /// Returns whether the members of `council` that still run the manifest of `mesh` are fewer than its quorum.
    pub fn has_ended_council(&self, mesh: &Mesh, council: &Committee) -> bool {
        let manifest = mesh.get_manifest();
        let keys = council.members.iter().map(|member| manifest.devices[member.to_index()].get_key_prefix());
        keys.filter(|key| self.versions.get(key) > Some(&manifest.version)).count()
            > council.get_spare_count()
    }
}
