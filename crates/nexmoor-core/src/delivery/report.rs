//! The signed statement of what one boot of a device has granted and delivered. Ledgers store its encoding, which is frozen.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Signature, Verifier};
use crate::wire::verify_device;
use crate::{Mesh, NodeId};

/// The most entries in one report, which then fits in a frame.
pub(super) const MAX_REPORT_ENTRY_COUNT: usize = 32;
/// The most cycles in one [`Event::Missed`].
pub(super) const MAX_MISSED_COUNT: u16 = 1000;
/// The largest volume of one delivery. It keeps every total finite.
pub const MAX_VOLUME: f64 = 1e15;

/// The first bytes of a device's signing key. Unlike a [`NodeId`], it is the same under every manifest.
pub type KeyPrefix = [u8; 8];
/// The hash of a client's `claim_id`.
pub type ClaimHash = [u8; 8];
/// The hash of a [`SignedReport`].
pub type ReportId = [u8; 8];

/// What has happened at a device in a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Event {
    /// The agent has granted the cycle to the claim `id`.
    Claimed { id: ClaimHash, granted: f64 },
    /// A client has reported its final `volume`. Without a claim `id`, the delivery was outside the allocation.
    Delivered { id: ClaimHash, volume: f64 },
    /// The cycle has ended without a grant, at a device whose clients have claimed earlier cycles.
    Unclaimed,
    /// The allocation has settled here within the cycle, although its round lists this device as absent, or this
    /// device has accused a neighbor in the cycle.
    Offered,
    /// This boot has run through `cycle_count` cycles, and has offered no allocation in them, since it lacked their
    /// results or accused a neighbor. In a workflow without an allocation, it has offered no stage.
    Missed { cycle_count: u16 },
}

/// One event of a boot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Entry {
    pub cycle: u64,
    pub event: Event,
}

impl Entry {
    /// Returns the cycles that this entry is about.
    pub fn list_cycles(&self) -> core::ops::Range<u64> {
        let cycle_count = if let Event::Missed { cycle_count } = self.event { cycle_count } else { 1 };
        self.cycle..self.cycle.saturating_add(cycle_count.into())
    }

    /// Returns what this entry adds to its boot's total.
    pub(super) fn get_volume(&self) -> f64 {
        if let Event::Delivered { volume, .. } = self.event { volume } else { 0.0 }
    }
}

/// Returns `total` plus the volumes of `entries`. The order of the additions is fixed, so equal totals are bit-identical.
pub(super) fn add_volumes(total: f64, entries: &[Entry]) -> f64 {
    entries.iter().fold(total, |total, entry| total + entry.get_volume())
}

/// Consecutive entries of one boot, and the volume of all its earlier ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveryReport {
    /// The device.
    pub device: KeyPrefix,
    /// A random id of the boot that has recorded the entries. A later boot may sign them.
    pub boot: [u8; 6],
    /// The cycle of that boot's first entry.
    pub first_cycle: u64,
    /// The number of that boot's earlier entries.
    pub first_index: u32,
    /// The delivered volume in those.
    pub previous_total: f64,
    /// At least one entry.
    pub entries: Vec<Entry>,
}

impl DeliveryReport {
    /// Returns the volume that the boot has delivered up to the last entry.
    pub fn get_total(&self) -> f64 {
        add_volumes(self.previous_total, &self.entries)
    }

    /// Returns the cycles that the entries are about, with repetitions.
    pub fn list_cycles(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().flat_map(Entry::list_cycles)
    }

    /// Returns the index after the last entry.
    pub fn get_end_index(&self) -> u32 {
        self.first_index.saturating_add(self.entries.len() as u32)
    }

    pub(super) fn is_well_formed(&self) -> bool {
        let is_valid = |entry: &Entry| match entry.event {
            Event::Claimed { granted: volume, .. } | Event::Delivered { volume, .. } => {
                (0.0..=MAX_VOLUME).contains(&volume)
            }
            Event::Missed { cycle_count } => (1..=MAX_MISSED_COUNT).contains(&cycle_count),
            Event::Unclaimed | Event::Offered => true,
        };
        (1..=MAX_REPORT_ENTRY_COUNT).contains(&self.entries.len())
            && (0.0..=MAX_VOLUME * f64::from(u32::MAX)).contains(&self.previous_total)
            && self.entries.iter().all(is_valid)
    }

    /// The digest covers no manifest, so that a report outlasts a fleet change.
    pub(super) fn get_digest(&self, mesh: &Mesh) -> Digest {
        Digest::compute("delivery report", &(mesh.get_manifest().get_recovery_key(), self))
    }
}

/// A [`DeliveryReport`] with its device's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedReport {
    pub(super) report: DeliveryReport,
    pub(super) signature: Signature,
}

/// Returns the [`KeyPrefix`] of `node`, which must be a device of `mesh`.
pub fn get_key_prefix(mesh: &Mesh, node: NodeId) -> KeyPrefix {
    let key = &mesh.get_manifest().devices[node.to_index()].signing_key;
    core::array::from_fn(|index| key[index])
}

impl SignedReport {
    /// Returns the report without verifying it.
    pub fn get_report(&self) -> &DeliveryReport {
        &self.report
    }

    /// Returns the hash of the content and the signature.
    pub fn get_id(&self) -> ReportId {
        Digest::compute("delivery report id", self).to_prefix()
    }

    /// Returns the device of `mesh` that the report names.
    pub fn find_device(&self, mesh: &Mesh) -> Option<NodeId> {
        mesh.get_nodes().find(|node| get_key_prefix(mesh, *node) == self.report.device)
    }

    /// Returns the report and its device, if it is well formed and a device of `mesh` has signed it.
    pub fn verify_report(&self, mesh: &Mesh, verifier: &dyn Verifier) -> Option<(NodeId, &DeliveryReport)> {
        let node = self.find_device(mesh).filter(|_| self.report.is_well_formed())?;
        verify_device(mesh, verifier, node, self.report.get_digest(mesh), &self.signature)
            .then_some((node, &self.report))
    }
}
