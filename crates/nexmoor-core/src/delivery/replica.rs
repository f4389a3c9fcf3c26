//! The reports that this device holds for a recorder.
//!
//! Invariant: a report is dropped only for lack of space, oldest first, or once other devices hold it. A reader's
//! progress does not count, since a ledger may be restored from a backup.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::standby::StandbyCopies;
use super::{KeyPrefix, ReportId, SignedReport, format1};
use crate::crypto::{Digest, encode_value};
use crate::time::Duration;
use crate::{Instant, NodeId};

/// The most memory that the reports take at one agent. Its log needs no more bytes for them.
pub const MAX_REPLICA_BYTES: usize = 1 << 20;
/// The entries of an [`IndexPage`], which then fits in a chunk.
pub(super) const INDEX_PAGE_LENGTH: usize = 64;
/// Added to a Unix time to request the [`IndexPage`] from the first report that has arrived since, and not from a serial
/// number. A recorder that starts then lists only what it may lack.
pub(super) const TIME_CURSOR: u64 = 1 << 40;
/// The most acknowledgments that wait for a write. The senders of further reports repeat them.
const MAX_ACKNOWLEDGMENT_COUNT: usize = 256;
/// A recorder that keeps up fetches a report within this many periods.
const OVERDUE_PERIOD_COUNT: u32 = 2;

/// The reports of a holder from some serial number on.
#[derive(Serialize, Deserialize)]
pub struct IndexPage {
    /// Changes when the holder restarts, and so numbers its reports anew.
    pub(super) generation: [u8; 6],
    pub(super) entries: Vec<(u32, ReportId)>,
    /// If leading entries have waited for [`OVERDUE_PERIOD_COUNT`] periods: their number, and the earliest cycle in the
    /// reports from the first of them on.
    pub(super) overdue: Option<(u8, u64)>,
}

/// Returns the number that selects `serials`, which must lie within 32 of the first.
pub(super) fn encode_selection(serials: &[u32]) -> u64 {
    let first = serials.first().copied().unwrap_or(0);
    serials.iter().fold(u64::from(first) << 32, |selection, serial| selection | 1 << (serial - first))
}

/// An entry of the replica's log.
#[derive(Serialize, Deserialize)]
pub(crate) enum ReplicaChange {
    /// With [`HeldReport::owner`] and [`HeldReport::arrival_s`].
    Stored(KeyPrefix, u64, SignedReport),
    HandedOver(ReportId),
    /// A neighbor's standby copy has arrived, or has been dropped.
    Copied(SignedReport),
    Released(ReportId),
}

struct HeldReport {
    id: ReportId,
    signed: SignedReport,
    /// The device whose share of the space the report uses: its first one, or the sender if the signers are unknown.
    owner: KeyPrefix,
    /// In mesh time. It ascends with the serial number.
    arrival_s: u64,
    first_cycle: u64,
}

impl HeldReport {
    fn count_bytes(&self) -> usize {
        // A node of either map is at least half full.
        2 * size_of::<(u32, Self, ReportId, u32)>() + encode_value(&self.signed).len()
    }
}

#[derive(Default)]
pub(crate) struct Replica {
    generation: [u8; 6],
    pub(super) standby: StandbyCopies,
    /// By serial number, which follows the order of arrival.
    reports: BTreeMap<u32, HeldReport>,
    serials: BTreeMap<ReportId, u32>,
    next_serial: u32,
    byte_count: usize,
    /// The reports that have not been written, and the removals that have not.
    unsaved_ids: BTreeSet<ReportId>,
    unsaved_removals: Vec<ReportId>,
    next_write_time: Instant,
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

    fn remove_serial(&mut self, serial: u32) {
        if let Some(held) = self.reports.remove(&serial) {
            self.serials.remove(&held.id);
            self.unsaved_ids.remove(&held.id);
            self.byte_count -= held.count_bytes();
        }
    }

    /// Frees an eighth of the space. It always drops the oldest report of the owner that uses most.
    fn evict_reports(&mut self) {
        let mut owners = BTreeMap::<KeyPrefix, (usize, VecDeque<u32>)>::new();
        for (serial, held) in &self.reports {
            let (byte_count, serials) = owners.entry(held.owner).or_default();
            *byte_count += held.count_bytes();
            serials.push_back(*serial);
        }
        while self.byte_count > MAX_REPLICA_BYTES / 8 * 7
            && let Some((byte_count, serials)) = owners.values_mut().max_by_key(|(byte_count, _)| *byte_count)
            && let Some(serial) = serials.pop_front()
        {
            *byte_count -= self.reports[&serial].count_bytes();
            self.remove_serial(serial);
        }
    }

    /// Stores a report that has arrived at `mesh_time`, unless it is held or malformed.
    pub(super) fn insert_report(&mut self, mesh_time: Duration, owner: KeyPrefix, signed: SignedReport) {
        let (id, serial) = (signed.get_id(), self.next_serial);
        let is_new = !self.serials.contains_key(&id) && serial < u32::MAX;
        let Some(first_cycle) = signed.find_first_cycle().filter(|_| is_new) else { return };
        let latest_s = self.reports.last_key_value().map_or(0, |(_, held)| held.arrival_s);
        let held =
            HeldReport { id, signed, owner, arrival_s: mesh_time.as_secs().max(latest_s), first_cycle };
        (self.next_serial, self.byte_count) = (serial + 1, self.byte_count + held.count_bytes());
        self.serials.insert(id, serial);
        self.unsaved_ids.insert(id);
        self.reports.insert(serial, held);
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

    /// Returns when the unsaved changes may be written, if there are any. A client waits for a standby copy.
    pub(super) fn find_write_time(&self) -> Option<Instant> {
        if self.standby.has_unsaved_copy() {
            return Some(Instant(0));
        }
        (!self.unsaved_ids.is_empty() || !self.unsaved_removals.is_empty()).then_some(self.next_write_time)
    }

    /// Returns what to append to the log, whose earlier writes must be durable. Each write wears a whole page of flash, so
    /// the changes of one `interval` share a write.
    pub fn take_changes(&mut self, now: Instant, interval: Duration) -> Vec<ReplicaChange> {
        let [_, outstanding, due] = &mut self.acknowledgments;
        due.append(outstanding);
        self.standby.handle_write_end(now);
        match self.find_write_time() {
            Some(time) if now < time => return Vec::new(),
            Some(_) => self.next_write_time = now + interval,
            None => {}
        }
        let mut changes = Vec::from_iter(self.unsaved_removals.drain(..).map(ReplicaChange::HandedOver));
        let serials =
            BTreeSet::from_iter(core::mem::take(&mut self.unsaved_ids).iter().map(|id| self.serials[id]));
        let unsaved = serials.iter().map(|serial| &self.reports[serial]);
        changes.extend(
            unsaved.map(|held| ReplicaChange::Stored(held.owner, held.arrival_s, held.signed.clone())),
        );
        let copies = Vec::from_iter(self.standby.take_unsaved_copies().map(ReplicaChange::Copied));
        if !changes.is_empty() || !copies.is_empty() {
            changes
                .extend(self.standby.unsaved_releases.drain(..).map(ReplicaChange::Released).chain(copies));
        }
        let [queued, outstanding, due] = &mut self.acknowledgments;
        if changes.is_empty() { due } else { outstanding }.append(queued);
        changes
    }

    /// Adds the reports that the `changes` of earlier boots leave. Those of `format1_changes` are in a log with a shorter
    /// life, so they arrive anew at `mesh_time`.
    pub fn restore_changes(
        &mut self,
        mesh_time: Duration,
        changes: Vec<ReplicaChange>,
        format1_changes: Vec<format1::ReplicaChange>,
    ) {
        let convert_change = |change| match change {
            format1::ReplicaChange::Stored(owner, signed) => {
                ReplicaChange::Stored(owner, mesh_time.as_secs(), SignedReport::Format1(signed))
            }
            format1::ReplicaChange::HandedOver(id) => ReplicaChange::HandedOver(id),
        };
        let former = format1_changes.into_iter().map(|change| (convert_change(change), false));
        let (mut known_ids, mut reports) = (BTreeSet::new(), Vec::new());
        let (mut released_ids, mut copies) = (BTreeSet::new(), Vec::new());
        for (change, is_saved) in former.chain(changes.into_iter().map(|change| (change, true))).rev() {
            match change {
                ReplicaChange::HandedOver(id) => _ = known_ids.insert(id),
                ReplicaChange::Stored(owner, arrival_s, signed) if known_ids.insert(signed.get_id()) => {
                    reports.push((arrival_s, owner, signed, is_saved));
                }
                ReplicaChange::Stored(..) => {}
                ReplicaChange::Released(id) => _ = released_ids.insert(id),
                ReplicaChange::Copied(signed) if released_ids.insert(signed.get_id()) => copies.push(signed),
                ReplicaChange::Copied(_) => {}
            }
        }
        for signed in copies.into_iter().rev().filter(|signed| !known_ids.contains(&signed.get_id())) {
            self.standby.insert_copy(None, signed);
        }
        reports.reverse();
        reports.sort_by_key(|(arrival_s, ..)| *arrival_s);
        for (arrival_s, owner, signed, is_saved) in reports {
            let id = signed.get_id();
            self.insert_report(Duration::from_secs(arrival_s), owner, signed);
            if is_saved {
                self.unsaved_ids.remove(&id);
            }
        }
    }

    /// Returns the page at `cursor`, which is a serial number or has [`TIME_CURSOR`], at `mesh_time` with this `period`.
    pub fn read_index_page(&self, cursor: u64, (mesh_time, period): (Duration, Duration)) -> IndexPage {
        let first_serial = match cursor.checked_sub(TIME_CURSOR) {
            Some(time_s) => {
                let first = self.reports.iter().find(|(_, held)| held.arrival_s >= time_s);
                first.map_or(self.next_serial, |(serial, _)| *serial)
            }
            None => u32::try_from(cursor).unwrap_or(u32::MAX),
        };
        let (reports, overdue_s) = (
            self.reports.range(first_serial..),
            mesh_time.saturating_sub(period * OVERDUE_PERIOD_COUNT).as_secs(),
        );
        let page = reports.clone().take(INDEX_PAGE_LENGTH);
        let overdue_count = page.clone().take_while(|(_, held)| held.arrival_s < overdue_s).count() as u8;
        let first_cycle = reports.take_while(|_| overdue_count > 0).map(|(_, held)| held.first_cycle).min();
        IndexPage {
            generation: self.generation,
            entries: page.map(|(serial, held)| (*serial, held.id)).collect(),
            overdue: first_cycle.map(|cycle| (overdue_count, cycle)),
        }
    }

    /// Returns the held ones of the reports that [`encode_selection`] has selected.
    pub fn select_reports(&self, selection: u64) -> Vec<&SignedReport> {
        let offsets = (0..32).filter(|offset| selection >> offset & 1 == 1);
        let serials = offsets.filter_map(|offset| ((selection >> 32) as u32).checked_add(offset));
        serials.filter_map(|serial| Some(&self.reports.get(&serial)?.signed)).collect()
    }
}
