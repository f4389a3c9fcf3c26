//! Lets a reader follow a ledger: lists the cycles and the volumes that have changed since its last call.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use nexmoor_core::delivery::{Entry, Event, KeyPrefix, ReportId, list_adjacent_cycles};
use serde::{Deserialize, Serialize};

use crate::repetitions::list_matching_cycles;
use crate::reports::get_entry_cycles;
use crate::{CycleRow, Ledger, LedgerError};

/// A row of `delivery_reports`. The id detects a replaced file, which has another report under that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportCursor {
    number: u64,
    id: ReportId,
}

/// The effect of some consecutive reports.
#[derive(Debug, Default)]
pub struct VolumeChanges {
    /// By cycle: the name and the farm of each device whose volumes may have changed.
    pub devices_by_cycle: BTreeMap<u64, BTreeSet<(String, String)>>,
    /// The last of those reports, or `None` if there is no new one.
    pub cursor: Option<ReportCursor>,
}

/// [`Ledger::list_volume_changes`] reads no further report once it has this many pairs of a cycle and a device.
const MAX_CHANGE_COUNT: usize = 8192;

impl Ledger {
    /// Returns up to `max_count` cycles from `first_cycle` on, ascending, each with a number that a correction changes.
    pub fn list_revisions(&self, first_cycle: u64, max_count: usize) -> Result<Vec<(u64, u64)>, LedgerError> {
        let query = "SELECT cycle, length(content) FROM certificates WHERE cycle >= ? ORDER BY cycle LIMIT ?";
        self.query_rows(query, (first_cycle, max_count), |row| row.try_into())
    }

    fn select_cursors(&self, clause: &str, number: u64) -> Result<Vec<ReportCursor>, LedgerError> {
        if !self.has_report_tables {
            return Ok(Vec::new());
        }
        let query = format!("SELECT number, id FROM delivery_reports WHERE {clause}");
        self.query_rows(&query, [number], |row| Ok(ReportCursor { number: row.get(0)?, id: row.get(1)? }))
    }

    /// Returns the report that was stored last.
    pub fn find_last_report(&self) -> Result<Option<ReportCursor>, LedgerError> {
        Ok(self.select_cursors("true ORDER BY number DESC LIMIT ?", 1)?.pop())
    }

    /// Returns the earlier rows whose recovered volume the report with `number` can have reduced.
    fn list_recovering_reports(&self, number: u64) -> Result<Vec<u64>, LedgerError> {
        // Of the reports with one total, only the first can recover a volume. The last condition skips repeated totals.
        let build_query = |total| {
            format!(
                "SELECT (SELECT number FROM delivery_reports WHERE boot = own.boot AND total = {total}
                    AND number < ?1 ORDER BY previous_total, number LIMIT 1)
                FROM delivery_reports AS own WHERE number = ?1 AND (previous_total < total OR NOT EXISTS
                    (SELECT 1 FROM delivery_reports WHERE boot = own.boot AND total = own.total AND number < ?1))"
            )
        };
        let totals = [
            "own.total",
            "(SELECT min(total) FROM delivery_reports WHERE boot = own.boot AND total > own.total)",
        ];
        let query = totals.map(build_query).join(" UNION ");
        Ok(self
            .query_rows(&query, [number], |row| row.get::<_, Option<u64>>(0))?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Returns the cycles around `entry` in which the device with `key` may have repeated its delivery. `devices_by_cycle`
    /// caches [`Self::list_repeating_devices`].
    fn list_repetition_cycles(
        &self,
        (key, entry): (KeyPrefix, &Entry),
        devices_by_cycle: &mut BTreeMap<u64, BTreeSet<KeyPrefix>>,
    ) -> Result<Vec<u64>, LedgerError> {
        let is_delivery = matches!(entry.event, Event::Delivered { .. } | Event::Redated { .. });
        let mut cycles = Vec::new();
        for cycle in list_adjacent_cycles(entry.cycle).filter(|cycle| is_delivery && *cycle != entry.cycle) {
            if let btree_map::Entry::Vacant(vacant) = devices_by_cycle.entry(cycle) {
                vacant.insert(Self::list_repeating_devices(&self.read_reports(cycle)?, cycle));
            }
            cycles.extend(devices_by_cycle[&cycle].contains(&key).then_some(cycle));
        }
        Ok(cycles)
    }

    /// Returns the effect of the next reports after `cursor`. It starts at the first report if the file lacks that one.
    pub fn list_volume_changes(&self, cursor: Option<ReportCursor>) -> Result<VolumeChanges, LedgerError> {
        let last_number = match cursor {
            Some(cursor) if self.select_cursors("number = ?", cursor.number)? == [cursor] => cursor.number,
            _ => 0,
        };
        let (mut changes, mut change_count) = (VolumeChanges::default(), 0);
        let mut repeating_devices = BTreeMap::new();
        for next in self.select_cursors("number > ? ORDER BY number LIMIT 4096", last_number)? {
            let mut reports = vec![self.read_report(next.number)?];
            if reports[0].format1.is_some() {
                for number in self.list_recovering_reports(next.number)? {
                    reports.push(self.read_report(number)?);
                }
            }
            for stored in reports {
                let mut matching_cycles = match stored.format1 {
                    None => list_matching_cycles(&self.connection, (&stored.device, &stored.report))?,
                    Some(_) => BTreeSet::new(),
                };
                for entry in &stored.report.entries {
                    let (first, last) = get_entry_cycles(entry).into_inner();
                    let mut changed_cycles =
                        self.list_repetition_cycles((stored.report.device, entry), &mut repeating_devices)?;
                    changed_cycles.push(first);
                    changed_cycles.extend(std::mem::take(&mut matching_cycles));
                    // In a range of missed cycles, only the recorded ones have volumes.
                    if first < last && last <= i64::MAX as u64 {
                        let query = "SELECT cycle FROM cycles WHERE cycle > ? AND cycle <= ?";
                        changed_cycles
                            .extend(self.query_rows(query, [first, last], |row| row.get::<_, u64>(0))?);
                    }
                    for cycle in changed_cycles.into_iter().filter(|cycle| *cycle <= i64::MAX as u64) {
                        let devices = changes.devices_by_cycle.entry(cycle).or_default();
                        change_count +=
                            usize::from(devices.insert((stored.device.clone(), stored.farm.clone())));
                    }
                }
            }
            changes.cursor = Some(next);
            if change_count >= MAX_CHANGE_COUNT {
                break;
            }
        }
        Ok(changes)
    }

    /// Returns the row of `cycle` without its parameters, if that cycle is recorded.
    pub fn find_numbered_cycle(&self, cycle: u64) -> Result<Option<CycleRow>, LedgerError> {
        Ok(self.select_cycles("cycle = ?", [cycle])?.pop())
    }

    /// Returns the lowest cycle among those whose rounds follow `round`.
    pub fn find_first_cycle_after_round(&self, round: u64) -> Result<Option<u64>, LedgerError> {
        Ok(self.select_cycles("round > ? ORDER BY cycle LIMIT 1", [round])?.pop().map(|row| row.cycle))
    }

    /// Returns the Unix time at which `cycle` begins under the stored manifest with the highest version.
    pub fn compute_cycle_start(&mut self, cycle: u64) -> Result<f64, LedgerError> {
        Ok(self.read_latest_manifest()?.mesh.get_policy().get_cycle_start(cycle).as_secs_f64())
    }
}
