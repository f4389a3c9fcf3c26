//! Identifiers and versions.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// A device's index in [`Manifest::devices`](crate::Manifest::devices). It is valid for one manifest only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    /// Returns the id as a slice index.
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// Returns `ids` in ascending order, without duplicates.
pub(crate) fn collect_unique_ids<T: Ord>(ids: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids.dedup();
    ids.shrink_to_fit();
    ids
}

/// A zone's index in [`Manifest::zones`](crate::Manifest::zones).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ZoneId(pub u32);

impl ZoneId {
    /// The zone that holds every device.
    pub const ROOT: Self = Self(0);

    /// Returns the id as a slice index.
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// One run of the pipeline on one fixed input for each device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Round(pub u64);

impl Round {
    /// Returns the following round.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The version of a published value. Versions strictly increase for each publisher and tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Increases at every start of the publisher's agent.
    pub incarnation: u64,
    /// Increases within one incarnation.
    pub sequence: u64,
}

impl Version {
    /// Returns the incarnation of a boot that `round` has confirmed. It exceeds those of stored-state versions 1 and 2,
    /// and is exact in a JSON number.
    pub(crate) fn compute_incarnation(round: Round) -> u64 {
        round.0.saturating_add(1 << 52)
    }
}
