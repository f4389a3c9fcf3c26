//! The reports and accounts of stored state 5. Ledgers, archive logs and disks hold these encodings, which are frozen.
//!
//! Such a report has the total volume of its boot's earlier entries, and neither sequence numbers nor times.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::accounts::StoredClaim;
use super::{DeliveryReport, Event, KeyPrefix, MAX_VOLUME, ReportId, Sequences};
use crate::crypto::{Digest, Signature};
use crate::{Mesh, Round};

const MAX_REPORT_ENTRY_COUNT: usize = 32;

/// One event of a boot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Entry {
    pub cycle: u64,
    pub event: Event,
}

/// Returns `total` plus the volumes of `entries`. The order of the additions is fixed, so equal totals are bit-identical.
fn add_volumes(total: f64, entries: &[Entry]) -> f64 {
    entries.iter().fold(total, |total, entry| total + entry.event.get_volume())
}

/// Consecutive entries of one boot, and the volume of all its earlier ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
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

impl Report {
    /// Returns the volume that the boot has delivered up to the last entry.
    pub fn get_total(&self) -> f64 {
        add_volumes(self.previous_total, &self.entries)
    }

    /// Returns the entries as a report whose sequence numbers, times and manifest versions are zero.
    pub fn to_report(&self) -> DeliveryReport {
        let convert_entry = |&Entry { cycle, event }| super::Entry {
            cycle,
            start_ms: 0,
            end_ms: 0,
            manifest_version: 0,
            event,
        };
        let entries = self.entries.iter().map(convert_entry).collect();
        DeliveryReport { device: self.device, boot: self.boot, sequences: Sequences::default(), entries }
    }

    pub(super) fn is_well_formed(&self) -> bool {
        (1..=MAX_REPORT_ENTRY_COUNT).contains(&self.entries.len())
            && (0.0..=MAX_VOLUME * f64::from(u32::MAX)).contains(&self.previous_total)
            && self.entries.iter().all(|entry| entry.event.is_well_formed())
    }

    pub(super) fn get_digest(&self, mesh: &Mesh) -> Digest {
        Digest::compute("delivery report", &(mesh.get_manifest().get_recovery_key(), self))
    }
}

/// A [`Report`] with its device's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SignedReport {
    pub report: Report,
    pub signature: Signature,
}

impl SignedReport {
    pub(super) fn get_id(&self) -> ReportId {
        Digest::compute("delivery report id", self).to_prefix()
    }
}

/// An entry of the archive's log.
#[derive(Serialize, Deserialize)]
pub(crate) enum ReplicaChange {
    Stored(KeyPrefix, SignedReport),
    HandedOver(ReportId),
}

/// The latest entries of one boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Account {
    pub boot: [u8; 6],
    pub first_cycle: u64,
    pub first_index: u32,
    pub previous_total: f64,
    pub entries: Vec<Entry>,
    /// The index after the last entry that replicas hold.
    pub replicated_end: u32,
}

impl Account {
    /// Returns the report of the first entries that the replicas lack, if there are any.
    pub fn build_next_report(&self, device: KeyPrefix) -> Option<Report> {
        let count = self.replicated_end.saturating_sub(self.first_index) as usize;
        let (replicated, entries) = self.entries.split_at_checked(count)?;
        (!entries.is_empty()).then(|| Report {
            device,
            boot: self.boot,
            first_cycle: self.first_cycle,
            first_index: self.first_index.saturating_add(replicated.len() as u32),
            previous_total: add_volumes(self.previous_total, replicated),
            entries: entries.iter().copied().take(MAX_REPORT_ENTRY_COUNT).collect(),
        })
    }

    /// Returns the entries that the replicas hold.
    pub fn list_replicated_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().take(self.replicated_end.saturating_sub(self.first_index) as usize)
    }

    /// Returns whether the replicas lack some entries.
    pub fn has_backlog(&self) -> bool {
        (self.replicated_end.saturating_sub(self.first_index) as usize) < self.entries.len()
    }

    pub fn mark_replicated(&mut self, report: &Report) {
        if self.boot == report.boot {
            let end_index = report.first_index.saturating_add(report.entries.len() as u32);
            self.replicated_end = self.replicated_end.max(end_index);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    pub(super) open_mark: Option<(u64, Round)>,
    pub(super) latest_claim: Option<StoredClaim>,
    /// Oldest first.
    pub(super) accounts: Vec<Account>,
}
