//! Combines a cycle's round with the devices' reports into the volumes of a bill.
//!
//! Invariant: a device's true delivery lies between `delivered` and that plus `unconfirmed`. So an allocation is
//! unconfirmed until its own device states what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};

use nexmoor_core::delivery::{
    CycleDelivery, DeliveryReport, Entry, Event, KeyPrefix, get_key_prefix, list_adjacent_cycles,
    summarize_reports,
};
use nexmoor_core::manifest::Workflow;
use nexmoor_core::{Mesh, Reason};
use serde::Serialize;

use crate::export::MAX_UNIX_S;
use crate::gaps::find_first_cycle;
use crate::reports::{StoredReport, get_entry_cycles};
use crate::{CycleRow, DeviceRow, DeviceState, Ledger, LedgerError, find_allocation_stage};

/// The water of some devices in some cycles, in the unit of the allocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Volumes {
    /// What the binding rounds set aside.
    pub allocated: f64,
    /// The part of `allocated` that the agents offered to their clients.
    pub released: f64,
    /// What the valves have reported, including water outside the allocation.
    pub delivered: f64,
    /// The most that they may have delivered without a report.
    pub unconfirmed: f64,
    /// The part of `delivered` that only the cumulative total in a report of an earlier release shows,
    /// so that it may belong to earlier cycles.
    pub recovered: f64,
}

impl Volumes {
    /// The names of [`Self::list_values`].
    pub(crate) const COLUMNS: [&str; 4] = ["allocated", "released", "delivered", "unconfirmed"];

    pub(crate) fn list_values(&self) -> [f64; 4] {
        [self.allocated, self.released, self.delivered, self.unconfirmed]
    }
}

impl AddAssign for Volumes {
    fn add_assign(&mut self, other: Self) {
        self.allocated += other.allocated;
        self.released += other.released;
        self.delivered += other.delivered;
        self.unconfirmed += other.unconfirmed;
        self.recovered += other.recovered;
    }
}

/// The water that a device has reported for a cycle in which the ledger has no row of it.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct UnlistedDevice {
    pub device: String,
    pub farm: String,
    pub volumes: Volumes,
}

/// A recorded cycle with the devices' reports applied.
pub struct BilledCycle {
    /// The round.
    pub row: CycleRow,
    /// In the order of the round's manifest.
    pub devices: Vec<DeviceRow>,
    /// The other devices with water in this cycle, such as one that is being added.
    pub unlisted_devices: Vec<UnlistedDevice>,
}

/// What the reports under one key state about one cycle.
#[derive(Default)]
struct Statement {
    device: String,
    farm: String,
    delivery: CycleDelivery,
    /// See [`Volumes::recovered`].
    recovered: f64,
    /// The highest [`Entry::manifest_version`]. It is 0 in the reports of an earlier release.
    manifest_version: u32,
}

fn convert_statement(statement: &Statement) -> Volumes {
    let Statement { delivery: CycleDelivery { delivered, unreported, .. }, recovered, .. } = *statement;
    Volumes { delivered: delivered + recovered, unconfirmed: unreported, recovered, ..Volumes::default() }
}

/// Returns `report` with only what it states about `cycle`.
fn select_entries(report: &DeliveryReport, cycle: u64) -> DeliveryReport {
    let narrow_entry = |entry: &Entry| match entry.event {
        Event::Missed { cycle_count } => {
            Entry { cycle, event: Event::Missed { cycle_count: cycle_count.min(1) }, ..*entry }
        }
        _ => *entry,
    };
    let entries = report.entries.iter().filter(|entry| get_entry_cycles(entry).contains(&cycle));
    DeliveryReport { entries: entries.map(narrow_entry).collect(), ..*report }
}

/// Corrects `row` by whether its agent has offered the allocation, which the round alone cannot show.
fn apply_offer(row: &mut DeviceRow, is_offered: bool) {
    let is_held_back = |reason: &Reason| matches!(reason, Reason::CorruptNeighbor | Reason::WeakTopology);
    match (row.state, is_offered) {
        (DeviceState::Suspended | DeviceState::Excluded, _) | (DeviceState::Absent, false) => return,
        (_, false) => row.reason = row.reason.filter(is_held_back).or(Some(Reason::RoundOverdue)),
        // The row does not have the reason of a stage that its weakness has hidden.
        (_, true) if row.reason.as_ref().is_some_and(is_held_back) => {
            row.reason = row.values.contains(&None).then_some(Reason::InProgress)
        }
        (_, true) => {}
    }
    row.state = if row.reason.is_some() { DeviceState::Partial } else { DeviceState::Settled };
}

/// Sets the volumes of `row`, which has the allocation `allocated`.
fn apply_delivery(row: &mut DeviceRow, allocated: Option<f64>, statement: &Statement) {
    let delivery = &statement.delivery;
    if let Some(is_offered) = delivery.is_offered.filter(|is_offered| *is_offered || allocated.is_some()) {
        apply_offer(row, is_offered);
    }
    let allocated = allocated.unwrap_or(0.0);
    let is_known = delivery.granted.is_some()
        || delivery.is_reported
        || delivery.is_unclaimed
        || row.reason == Some(Reason::RoundOverdue);
    row.volumes = convert_statement(statement);
    row.volumes += Volumes {
        allocated,
        released: if row.can_act() { allocated } else { 0.0 },
        unconfirmed: if is_known { 0.0 } else { allocated.max(0.0) },
        ..Volumes::default()
    };
}

fn list_unlisted_devices(statements: BTreeMap<KeyPrefix, Statement>) -> Vec<UnlistedDevice> {
    let mut devices = BTreeMap::<_, Volumes>::new();
    for statement in statements.into_values() {
        let volumes = convert_statement(&statement);
        *devices.entry((statement.device, statement.farm)).or_default() += volumes;
    }
    let devices = devices.into_iter().filter(|(_, volumes)| *volumes != Volumes::default());
    devices.map(|((device, farm), volumes)| UnlistedDevice { device, farm, volumes }).collect()
}

impl Ledger {
    /// Returns the devices among `reports` with a delivery in `cycle` that may repeat one of an adjacent cycle.
    pub(crate) fn list_repeating_devices(reports: &[StoredReport], cycle: u64) -> BTreeSet<KeyPrefix> {
        let may_repeat = |entry: &Entry| entry.cycle == cycle && entry.is_outage_water();
        let reports = reports.iter().filter(|stored| stored.report.entries.iter().any(may_repeat));
        reports.map(|stored| stored.report.device).collect()
    }

    /// Returns what `devices` state about the cycles before and after `cycle`.
    fn read_adjacent_reports(
        &self,
        cycle: u64,
        devices: &BTreeSet<KeyPrefix>,
    ) -> Result<BTreeMap<KeyPrefix, Vec<DeliveryReport>>, LedgerError> {
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for adjacent in list_adjacent_cycles(cycle).filter(|other| *other != cycle && !devices.is_empty()) {
            for StoredReport { report, .. } in self.read_reports(adjacent)? {
                if devices.contains(&report.device) {
                    reports.entry(report.device).or_default().push(select_entries(&report, adjacent));
                }
            }
        }
        Ok(reports)
    }

    fn read_statements(&self, cycle: u64) -> Result<BTreeMap<KeyPrefix, Statement>, LedgerError> {
        let (mut reports, mut statements) = (self.read_reports(cycle)?, BTreeMap::new());
        let adjacent_reports =
            self.read_adjacent_reports(cycle, &Self::list_repeating_devices(&reports, cycle))?;
        reports.sort_by_key(|stored| stored.report.device);
        for reports in reports.chunk_by(|first, second| first.report.device == second.report.device) {
            let selected = Vec::from_iter(reports.iter().map(|stored| select_entries(&stored.report, cycle)));
            let mut billed = selected.clone();
            for (billed, stored) in billed.iter_mut().zip(reports) {
                for entry in std::mem::take(&mut billed.entries) {
                    billed.entries.extend((!self.is_repetition(stored, &entry)?).then_some(entry));
                }
            }
            let adjacent = adjacent_reports.get(&reports[0].report.device).into_iter().flatten();
            let delivery =
                summarize_reports(billed.iter().chain(adjacent)).remove(&cycle).unwrap_or_default();
            let is_first_cycle = |stored: &&StoredReport| {
                stored.report.entries.first().is_some_and(|entry| entry.cycle == cycle)
            };
            let mut volumes =
                reports.iter().filter(is_first_cycle).map(|stored| self.compute_recovered_volume(stored));
            let recovered = volumes.try_fold(0.0, |sum, volume| volume.map(|volume| sum + volume))?;
            let StoredReport { device, farm, report, .. } = &reports[0];
            let entries = selected.iter().flat_map(|report| &report.entries);
            let manifest_version = entries.map(|entry| entry.manifest_version).max().unwrap_or(0);
            statements.insert(
                report.device,
                Statement {
                    device: device.clone(),
                    farm: farm.clone(),
                    delivery,
                    recovered,
                    manifest_version,
                },
            );
        }
        Ok(statements)
    }

    /// Returns the recorded `cycle`, whose manifest has `workflow`.
    pub fn read_billed_cycle(&mut self, workflow: &Workflow, cycle: u64) -> Result<BilledCycle, LedgerError> {
        let ((row, mut devices), mut statements) =
            (self.read_stored_cycle(workflow, cycle)?, self.read_statements(cycle)?);
        let (manifest, stage_index) = (self.read_cycle_manifest(&row)?, find_allocation_stage(workflow));
        for (node, device) in manifest.mesh.get_nodes().zip(&mut devices) {
            let statement = statements.remove(&get_key_prefix(&manifest.mesh, node));
            let allocated = stage_index.and_then(|index| device.get_scalar(index));
            apply_delivery(device, allocated, &statement.unwrap_or_default());
        }
        // A replacement has the name of a listed device. Its water counts, but it cannot speak for its predecessor.
        let mut unlisted_devices = list_unlisted_devices(statements);
        unlisted_devices.retain(|unlisted| {
            let device = devices.iter_mut().find(|device| device.device == unlisted.device);
            device.map(|device| device.volumes += unlisted.volumes).is_none()
        });
        Ok(BilledCycle { row, devices, unlisted_devices })
    }

    /// Returns the rows of [`Self::read_billed_cycle`].
    pub fn read_cycle(
        &mut self,
        workflow: &Workflow,
        cycle: u64,
    ) -> Result<(CycleRow, Vec<DeviceRow>), LedgerError> {
        self.read_billed_cycle(workflow, cycle).map(|billed| (billed.row, billed.devices))
    }

    /// Returns the devices with water in a `cycle` that is not recorded, as in an outage.
    pub fn read_unrecorded_cycle(&mut self, cycle: u64) -> Result<Vec<UnlistedDevice>, LedgerError> {
        let mut statements = self.read_statements(cycle)?;
        self.apply_former_farms(cycle, &mut statements)?;
        Ok(list_unlisted_devices(statements))
    }

    /// Gives each device the name and the farm that it had in the unrecorded `cycle`, and not when its report arrived. That
    /// is by the manifest which the device ran, within those of the recorded cycles around `cycle`, since it may have been
    /// cut off.
    fn apply_former_farms(
        &mut self,
        cycle: u64,
        statements: &mut BTreeMap<KeyPrefix, Statement>,
    ) -> Result<(), LedgerError> {
        let find_version = |clause| {
            Ok::<_, LedgerError>(self.select_cycles(clause, [cycle])?.pop().map(|row| row.manifest_version))
        };
        let min_version = find_version("cycle < ? ORDER BY cycle DESC LIMIT 1")?.unwrap_or(0);
        let max_version = find_version("cycle > ? ORDER BY cycle LIMIT 1")?.unwrap_or(u32::MAX);
        let (stored_versions, mut keys_by_version) =
            (self.list_manifest_versions()?, BTreeMap::<_, BTreeSet<_>>::new());
        for (key, statement) in statements.iter().filter(|(_, statement)| statement.manifest_version > 0) {
            let version = statement.manifest_version.max(min_version).min(max_version);
            if let Some(stored) = stored_versions.iter().filter(|stored| **stored <= version).max() {
                keys_by_version.entry(*stored).or_default().insert(*key);
            }
        }
        for (version, keys) in keys_by_version {
            let mesh = self.read_manifest(version)?.mesh.clone();
            for (node, device) in mesh.get_nodes().zip(&mesh.get_manifest().devices) {
                if let Some(statement) =
                    keys.get(&get_key_prefix(&mesh, node)).and_then(|key| statements.get_mut(key))
                {
                    (statement.device, statement.farm) = (device.name.to_string(), device.group.to_string());
                }
            }
        }
        Ok(())
    }

    /// Returns the number and the start of each cycle in `interval_s` that is not recorded, and may have reported
    /// water. A start of 0 stands for the ledger's first cycle.
    pub fn list_unrecorded_cycles(
        &mut self,
        interval_s: &Range<f64>,
    ) -> Result<Vec<(u64, f64)>, LedgerError> {
        let (Some(first), Some(latest)) = (self.find_next_cycle(0.0)?, self.find_latest_cycle()?) else {
            return Ok(Vec::new());
        };
        let mesh = self.read_cycle_manifest(&latest)?.mesh.clone();
        let start_s = if interval_s.start > 0.0 { interval_s.start } else { first.start_unix_s };
        let [mut start, end] =
            [start_s, interval_s.end].map(|time_s| find_first_cycle(&mesh, time_s.min(MAX_UNIX_S)));
        let query = "SELECT cycle FROM cycles WHERE cycle >= ? AND cycle < ? ORDER BY cycle";
        let mut cycles = Vec::new();
        for recorded in self.query_rows(query, [start, end], |row| row.get(0))?.into_iter().chain([end]) {
            cycles.extend(self.list_reported_cycles(start..recorded)?);
            start = recorded + 1;
        }
        let get_start_s = |cycle| mesh.get_policy().get_cycle_start(cycle).as_secs_f64();
        Ok(cycles.into_iter().map(|cycle| (cycle, get_start_s(cycle))).collect())
    }

    /// Returns whether no device states an offer of `cycle`, and a quorum of those in both meshes state that they had none.
    /// Each active valve must be known to have no grant, since no recorded allocation bounds its water.
    pub(crate) fn is_cycle_missed(
        &self,
        cycle: u64,
        [earlier, later]: [&Mesh; 2],
    ) -> Result<bool, LedgerError> {
        let statements = self.read_statements(cycle)?;
        if statements.is_empty() || statements.values().any(|own| own.delivery.is_offered == Some(true)) {
            return Ok(false);
        }
        for key in earlier.get_nodes().map(|node| get_key_prefix(earlier, node)) {
            let is_unclaimed = statements.get(&key).is_some_and(|own| own.delivery.is_unclaimed);
            if !is_unclaimed
                && self.was_valve_active(earlier, key, cycle)?
                && !self.has_skipped_cycle(key, cycle)?
            {
                return Ok(false);
            }
        }
        let remaining_nodes = earlier.get_manifest().map_nodes(later.get_manifest());
        let keys =
            Vec::from_iter(remaining_nodes.into_iter().flatten().map(|node| get_key_prefix(later, node)));
        let has_missed =
            |key: &&KeyPrefix| statements.get(*key).is_some_and(|own| own.delivery.is_offered == Some(false));
        let missed_count = keys.iter().filter(has_missed).count();
        Ok(missed_count > 0 && missed_count as f64 >= later.get_policy().quorum * keys.len() as f64)
    }
}
