//! The reports that this device holds for a recorder.
//!
//! Invariant: the last report of each boot, which has its total, never expires. It is dropped only for lack of space, or
//! once other devices hold it.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Entry, KeyPrefix, ReportId, SignedReport};
use crate::archive::{MAX_ARCHIVE_BYTES, RETENTION_TIME};
use crate::crypto::Digest;
use crate::time::Duration;
use crate::{Instant, NodeId};

/// The most memory that the reports take at one agent.
pub const MAX_REPLICA_BYTES: usize = 1 << 20;
/// The entries of an [`IndexPage`], which then fits in a chunk.
pub(super) const INDEX_PAGE_LENGTH: usize = 64;
/// The most acknowledgments that wait for a write. The senders of further reports repeat them.
const MAX_ACKNOWLEDGMENT_COUNT: usize = 256;
/// The time between two searches for expired reports.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(300);

/// The reports of a holder from some serial number on.
#[derive(Serialize, Deserialize)]
pub struct IndexPage {
    /// Changes when the holder restarts, and so numbers its reports anew.
    pub(super) generation: [u8; 6],
    pub(super) entries: Vec<(u32, ReportId)>,
}

/// Returns the number that selects `serials`, which must lie within 32 of the first.
pub(super) fn encode_selection(serials: &[u32]) -> u64 {
    let first = serials.first().copied().unwrap_or(0);
    serials.iter().fold(u64::from(first) << 32, |selection, serial| selection | 1 << (serial - first))
}

/// An entry of the archive's log.
#[derive(Serialize, Deserialize)]
pub(crate) enum ReplicaChange {
    /// With [`HeldReport::owner`].
    Stored(KeyPrefix, SignedReport),
    HandedOver(ReportId),
}

struct HeldReport {
    id: ReportId,
    signed: SignedReport,
    /// The device whose share of the space the report uses: its signer, or the sender if the signer has been retired.
    owner: KeyPrefix,
    expiry: Instant,
}

impl HeldReport {
    fn count_bytes(&self) -> usize {
        // A node of either map is at least half full.
        2 * size_of::<(u32, Self, ReportId, u32)>()
            + self.signed.report.entries.capacity() * size_of::<Entry>()
    }

    fn to_change(&self) -> ReplicaChange {
        ReplicaChange::Stored(self.owner, self.signed.clone())
    }
}

#[derive(Default)]
pub(crate) struct Replica {
    generation: [u8; 6],
    /// By serial number, which follows the order of arrival.
    reports: BTreeMap<u32, HeldReport>,
    serials: BTreeMap<ReportId, u32>,
    next_serial: u32,
    byte_count: usize,
    next_expiry_time: Instant,
    /// The first serial number that has not been written, and the removals that have not.
    unsaved_serial: u32,
    unsaved_removals: Vec<ReportId>,
    next_write_time: Instant,
    /// When the boots' last reports were last written, and the bytes that the log has got since.
    rewrite: Option<(Instant, usize)>,
    /// The acknowledgments that wait for the next write, those that wait for the outstanding one, and those that are due.
    acknowledgments: [Vec<(NodeId, Digest)>; 3],
}

impl Replica {
    pub fn new(generation: [u8; 6]) -> Self {
        Self { generation, ..Self::default() }
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the reports, newest first.
    pub(super) fn list_reports(&self) -> impl Iterator<Item = &SignedReport> {
        self.reports.values().rev().map(|held| &held.signed)
    }

    /// Returns the serial number of the last report of each boot.
    fn list_last_serials(&self) -> BTreeSet<u32> {
        let mut latest = BTreeMap::new();
        for (serial, HeldReport { signed: SignedReport { report, .. }, owner, .. }) in &self.reports {
            let rank = latest.entry((owner, report.device, report.boot)).or_insert((0, 0));
            *rank = (*rank).max((report.get_end_index(), *serial));
        }
        latest.into_values().map(|(_, serial)| serial).collect()
    }

    fn remove_serial(&mut self, serial: u32) {
        if let Some(held) = self.reports.remove(&serial) {
            self.serials.remove(&held.id);
            self.byte_count -= held.count_bytes();
        }
    }

    /// Frees an eighth of the space, always at the owner that uses most. It drops that owner's oldest report whose total a
    /// later one repeats, or else its oldest.
    fn evict_reports(&mut self) {
        let last_serials = self.list_last_serials();
        let mut owners = BTreeMap::<KeyPrefix, (usize, BTreeSet<(bool, u32)>)>::new();
        for (serial, held) in &self.reports {
            let (byte_count, serials) = owners.entry(held.owner).or_default();
            *byte_count += held.count_bytes();
            serials.insert((last_serials.contains(serial), *serial));
        }
        while self.byte_count > MAX_REPLICA_BYTES / 8 * 7
            && let Some((byte_count, serials)) = owners.values_mut().max_by_key(|(byte_count, _)| *byte_count)
            && let Some((_, serial)) = serials.pop_first()
        {
            *byte_count -= self.reports[&serial].count_bytes();
            self.remove_serial(serial);
        }
    }

    /// Stores a well-formed report, unless it is held.
    pub(super) fn insert_report(&mut self, now: Instant, owner: KeyPrefix, signed: SignedReport) {
        let (id, serial) = (signed.get_id(), self.next_serial);
        if self.serials.contains_key(&id) || serial == u32::MAX {
            return;
        }
        let held = HeldReport { id, signed, owner, expiry: now + RETENTION_TIME };
        (self.next_serial, self.byte_count) = (serial + 1, self.byte_count + held.count_bytes());
        self.serials.insert(id, serial);
        self.reports.insert(serial, held);
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + EXPIRY_INTERVAL;
            let last_serials = self.list_last_serials();
            let expired = self
                .reports
                .iter()
                .filter(|(serial, held)| now >= held.expiry && !last_serials.contains(serial));
            Vec::from_iter(expired.map(|(serial, _)| *serial))
                .into_iter()
                .for_each(|serial| self.remove_serial(serial));
        }
        if self.byte_count > MAX_REPLICA_BYTES {
            self.evict_reports();
        }
    }

    /// Drops a report that other devices hold now.
    pub(super) fn remove_report(&mut self, id: ReportId) {
        if let Some(serial) = self.serials.get(&id).copied() {
            self.remove_serial(serial);
            self.unsaved_removals.push(id);
        }
    }

    /// Has the request `id` of `sender` acknowledged once everything that is held now is durable.
    pub(super) fn queue_acknowledgment(&mut self, sender: NodeId, id: Digest) {
        let queued = &mut self.acknowledgments[0];
        if queued.len() < MAX_ACKNOWLEDGMENT_COUNT && !queued.contains(&(sender, id)) {
            queued.push((sender, id));
        }
    }

    pub fn has_due_acknowledgments(&self) -> bool {
        !self.acknowledgments[2].is_empty()
    }

    pub(super) fn take_due_acknowledgments(&mut self) -> Vec<(NodeId, Digest)> {
        core::mem::take(&mut self.acknowledgments[2])
    }

    /// Returns when the unsaved changes may be written, if there are any.
    pub(super) fn find_write_time(&self) -> Option<Instant> {
        (self.unsaved_serial != self.next_serial || !self.unsaved_removals.is_empty())
            .then_some(self.next_write_time)
    }

    /// Returns what to append to the log, whose earlier writes must be durable. Each write wears a whole page of flash, so
    /// the changes of one `interval` share a write.
    pub fn take_changes(&mut self, now: Instant, interval: Duration) -> Vec<ReplicaChange> {
        let [_, outstanding, due] = &mut self.acknowledgments;
        due.append(outstanding);
        match self.find_write_time() {
            Some(time) if now < time => return Vec::new(),
            Some(_) => self.next_write_time = now + interval,
            None => {}
        }
        let mut changes = Vec::from_iter(self.unsaved_removals.drain(..).map(ReplicaChange::HandedOver));
        changes.extend(self.reports.range(self.unsaved_serial..).map(|(_, held)| held.to_change()));
        self.unsaved_serial = self.next_serial;
        let [queued, outstanding, due] = &mut self.acknowledgments;
        if changes.is_empty() { due } else { outstanding }.append(queued);
        changes
    }

    /// Notes that `byte_count` bytes are appended to the log. Returns the last report of each boot if those must follow,
    /// since the log keeps only its latest part.
    pub fn list_rewrites(&mut self, now: Instant, byte_count: usize) -> Vec<ReplicaChange> {
        if let Some((time, total_bytes)) = &mut self.rewrite {
            *total_bytes += byte_count;
            if now < *time + RETENTION_TIME / 2 && *total_bytes < MAX_ARCHIVE_BYTES / 2 {
                return Vec::new();
            }
        }
        self.rewrite = Some((now, 0));
        self.list_last_serials().iter().map(|serial| self.reports[serial].to_change()).collect()
    }

    /// Adds the reports that the `changes` of earlier boots leave.
    pub fn restore_changes(&mut self, now: Instant, changes: Vec<ReplicaChange>) {
        let (mut removed_ids, mut reports) = (BTreeSet::new(), Vec::new());
        for change in changes.into_iter().rev() {
            match change {
                ReplicaChange::HandedOver(id) => _ = removed_ids.insert(id),
                ReplicaChange::Stored(owner, signed) if !removed_ids.contains(&signed.get_id()) => {
                    reports.push((owner, signed));
                }
                ReplicaChange::Stored(..) => {}
            }
        }
        let is_saved = self.unsaved_serial == self.next_serial;
        reports.into_iter().rev().for_each(|(owner, signed)| self.insert_report(now, owner, signed));
        if is_saved {
            self.unsaved_serial = self.next_serial;
        }
        self.rewrite = None;
    }

    pub fn build_index_page(&self, first_serial: u64) -> IndexPage {
        let reports = self.reports.range(u32::try_from(first_serial).unwrap_or(u32::MAX)..);
        let entries = reports.take(INDEX_PAGE_LENGTH).map(|(serial, held)| (*serial, held.id)).collect();
        IndexPage { generation: self.generation, entries }
    }

    /// Returns the held ones of the reports that [`encode_selection`] has selected.
    pub fn select_reports(&self, selection: u64) -> Vec<&SignedReport> {
        let offsets = (0..32).filter(|offset| selection >> offset & 1 == 1);
        let serials = offsets.filter_map(|offset| ((selection >> 32) as u32).checked_add(offset));
        serials.filter_map(|serial| Some(&self.reports.get(&serial)?.signed)).collect()
    }
}
