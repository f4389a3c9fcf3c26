//! Fetches the health reports and the critical path of each cycle, and stores those that their devices have signed.
//!
//! A change reaches a holder in its region, whose pages are read in every cycle. A slow sweep asks the devices themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::types::{ArchiveReport, DeviceHealthReport};
use nexmoor_core::archive::{PartStatus, RETENTION_TIME};
use nexmoor_core::crypto::{SoftwareVerifier, decode_value};
use nexmoor_core::health::{HealthPage, HealthReport, LinkCondition, StepLog};
use nexmoor_core::wire::{PartKey, Signed};
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::de::DeserializeOwned;

use super::critical_path::find_critical_path;
use super::tables::{CLOCK_TOLERANCE_S, replaces_latest};
use super::{FleetHealth, PathStep};
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, LedgerError};

/// How often each holder is asked in one period.
const POLLS_PER_PERIOD: f64 = 3.0;
/// The most pages that one poll reads from a holder, since a corrupt one can claim further pages forever.
const MAX_PAGES_PER_POLL: u32 = 16;
/// The most pending requests to holders, to swept devices, and for step logs, each.
const MAX_ACTIVE_COUNT: usize = 4;
/// The most devices that the sweep asks in one cycle. Half of them suffice for the healthy ones.
const MAX_SWEPT_COUNT: usize = 64;
/// The least periods between two requests to a healthy device.
const HEALTHY_PERIOD_COUNT: usize = 12;
/// The same for a device with a fault, since it reports no recovery that a restart has brought.
const FAULTY_PERIOD_COUNT: usize = 3;
/// A finished cycle is traced from this fraction of its period on, when its faulty links are known.
const TRACE_START_FRACTION: f64 = 0.7;
/// The devices that a late round has waited for are the slowest to answer, so a step log is requested this often.
const MAX_LOG_REQUEST_COUNT: u32 = 4;
/// The most past cycles that are traced.
const MAX_TRACED_CYCLE_COUNT: u64 = 18;
/// The most ends of degraded links at which a trace begins.
const MAX_LINK_END_COUNT: usize = 8;
/// The most reports that wait while the file cannot be written.
const MAX_UNSAVED_COUNT: usize = 1 << 14;
/// Reports are written together, since each transaction waits for the disk.
const WRITE_INTERVAL_S: f64 = 1.0;

#[derive(Default)]
struct Holder {
    generation: [u8; 4],
    next_serial: u32,
    /// When its last page was read, or its request failed.
    checked_s: Option<f64>,
    /// The pages that the current poll has read.
    page_count: u32,
}

impl Holder {
    /// Moves past `page`. Unless it ends the poll, the holder stays due, behind the others that are.
    fn record_page(&mut self, page: &HealthPage, now_s: f64, interval_s: f64) {
        let has_restarted = self.generation != page.generation && self.next_serial > 0;
        let is_last = !has_restarted && (page.is_last || page.reports.is_empty());
        let is_done = is_last || self.page_count + 1 >= MAX_PAGES_PER_POLL;
        *self = Self {
            generation: page.generation,
            next_serial: if has_restarted { 0 } else { page.next_serial },
            checked_s: Some(if is_done { now_s } else { now_s - interval_s }),
            page_count: if is_done { 0 } else { self.page_count + 1 },
        };
    }
}

struct CycleTrace {
    cycle: u64,
    start_nodes: BTreeSet<NodeId>,
    logs: BTreeMap<NodeId, Option<StepLog>>,
    request_counts: BTreeMap<NodeId, u32>,
}

/// Returns `None` while the part is pending, and then its content if that has arrived and decodes.
fn poll_value<T: DeserializeOwned>(
    source: &mut impl ArchiveSource,
    device: &str,
    (region, cycle): (ZoneId, u64),
) -> Result<Option<Option<T>>, LedgerError> {
    Ok(match source.poll_part(device, PartKey { cycle, region: Some(region) })? {
        PartStatus::Pending => None,
        PartStatus::Unavailable => Some(None),
        PartStatus::Complete(bytes) => Some(decode_value(&bytes)),
    })
}

fn get_name(mesh: &Mesh, node: NodeId) -> &str {
    mesh.get_manifest().devices[node.to_index()].name.as_str()
}

/// The progress under one manifest.
pub(crate) struct HealthRecorder {
    fleet: FleetHealth,
    holders: BTreeMap<String, Holder>,
    /// By node: when the sweep has last had an answer or a failure.
    swept_s: Vec<Option<f64>>,
    /// The cycle of the sweep, and the devices that remain to be asked in it, the most urgent last.
    sweep: (u64, Vec<NodeId>),
    traced_cycles: BTreeSet<u64>,
    trace: Option<CycleTrace>,
    unsaved_reports: Vec<DeviceHealthReport>,
    unsaved_paths: Vec<(u64, Vec<PathStep>)>,
    written_s: f64,
}

impl HealthRecorder {
    /// Continues from what the file holds from `first_cycle` on. If that cannot be read, it is only fetched again.
    pub fn new(writer: &LedgerWriter, mesh: &Arc<Mesh>, first_cycle: u64) -> Self {
        let stored = writer.open_ledger(false).and_then(|ledger| {
            Ok((
                ledger.read_fleet_health(mesh, f64::MAX)?.reports,
                ledger.list_settling_times(first_cycle..u64::MAX)?.into_keys().collect(),
            ))
        });
        let (reports, traced_cycles) =
            stored.unwrap_or_else(|_| (vec![None; mesh.get_node_count()], BTreeSet::new()));
        Self {
            swept_s: reports.iter().map(|report| Some(report.as_ref()?.unix_s)).collect(),
            fleet: FleetHealth { mesh: mesh.clone(), reports },
            holders: BTreeMap::new(),
            sweep: (u64::MAX, Vec::new()),
            traced_cycles,
            trace: None,
            unsaved_reports: Vec::new(),
            unsaved_paths: Vec::new(),
            written_s: 0.0,
        }
    }

    /// Takes a report that a holder has kept if `is_held`, or else the device's reply to the sweep.
    fn accept_report(&mut self, signed: &Signed<HealthReport>, now_s: f64, is_held: bool) {
        let (mesh, index) = (&self.fleet.mesh, signed.content.node.to_index());
        if !(signed.content.is_well_formed(mesh) && signed.verify(mesh, &SoftwareVerifier)) {
            return;
        }
        let (mut report, limit_s) =
            (DeviceHealthReport::from_report(mesh, &signed.content), now_s + CLOCK_TOLERANCE_S);
        if is_held && report.unix_s > limit_s {
            // Its age is unknown, so the sweep asks the device.
            self.swept_s[index] = None;
            return;
        }
        // A reply is current, whatever the device's clock shows.
        let is_misdated = !is_held && report.unix_s < now_s - mesh.get_policy().period.as_secs_f64();
        report.unix_s = if is_misdated { now_s } else { report.unix_s.min(now_s) };
        let latest = &mut self.fleet.reports[index];
        if replaces_latest(report.unix_s, latest.as_ref().map(|latest| latest.unix_s), limit_s) {
            *latest = Some(report.clone());
        }
        self.unsaved_reports.push(report);
    }

    fn poll_holders(
        &mut self,
        source: &mut impl ArchiveSource,
        archive: &ArchiveReport,
    ) -> Result<(), LedgerError> {
        let (now_s, names) = (
            archive.mesh_unix_s,
            BTreeSet::from_iter(archive.health_holders.iter().flatten().map(|name| &name.0)),
        );
        let interval_s = self.fleet.mesh.get_policy().period.as_secs_f64() / POLLS_PER_PERIOD;
        self.holders.retain(|name, _| names.contains(name));
        let get_checked_s = |name: &String| self.holders.get(name).and_then(|holder| holder.checked_s);
        let mut due =
            Vec::from_iter(names.into_iter().map(|name| (get_checked_s(name).unwrap_or(f64::MIN), name)));
        due.retain(|(checked_s, _)| !(*checked_s..checked_s + interval_s).contains(&now_s));
        due.sort_by(|first, second| first.0.total_cmp(&second.0));
        for (_, name) in due.into_iter().take(MAX_ACTIVE_COUNT) {
            let holder = self.holders.entry(name.clone()).or_default();
            let key = (PartKey::HEALTH_PAGE_REGION, holder.next_serial.into());
            match poll_value::<HealthPage>(source, name, key)? {
                None => {}
                Some(None) => holder.checked_s = Some(now_s),
                Some(Some(page)) => {
                    holder.record_page(&page, now_s, interval_s);
                    page.reports.iter().for_each(|signed| self.accept_report(signed, now_s, true));
                }
            }
        }
        Ok(())
    }

    /// Returns the devices that the sweep asks in this cycle, the most urgent last.
    fn list_due_devices(&self, archive: &ArchiveReport) -> Vec<NodeId> {
        let FleetHealth { mesh, reports } = &self.fleet;
        let healthy_count = HEALTHY_PERIOD_COUNT.max(2 * mesh.get_node_count() / MAX_SWEPT_COUNT);
        let find_due_s = |node: NodeId| {
            let is_healthy = reports[node.to_index()].as_ref().is_some_and(|report| {
                !report.has_fault()
                    && report.release == archive.release
                    && report.links.iter().all(|link| link.frame_count > 0)
            });
            let period_count = if is_healthy { healthy_count } else { FAULTY_PERIOD_COUNT };
            let swept_s = self.swept_s[node.to_index()].filter(|swept_s| *swept_s <= archive.mesh_unix_s);
            let due_s = swept_s.map_or(0.0, |swept_s| {
                swept_s + (period_count - 1) as f64 * mesh.get_policy().period.as_secs_f64()
            });
            (due_s <= archive.mesh_unix_s).then_some((due_s, node))
        };
        let mut due = Vec::from_iter(mesh.get_nodes().filter_map(find_due_s));
        due.sort_by(|first, second| first.0.total_cmp(&second.0));
        due.into_iter().take(MAX_SWEPT_COUNT).rev().map(|(_, node)| node).collect()
    }

    fn poll_devices(
        &mut self,
        source: &mut impl ArchiveSource,
        archive: &ArchiveReport,
        cycle: u64,
    ) -> Result<(), LedgerError> {
        if self.sweep.0 != cycle {
            self.sweep = (cycle, self.list_due_devices(archive));
        }
        for index in (0..self.sweep.1.len()).rev().take(MAX_ACTIVE_COUNT) {
            let node = self.sweep.1[index];
            if let Some(signed) =
                poll_value(source, get_name(&self.fleet.mesh, node), (PartKey::HEALTH_REGION, 0))?
            {
                signed.iter().for_each(|signed| self.accept_report(signed, archive.mesh_unix_s, false));
                self.swept_s[node.to_index()] = Some(archive.mesh_unix_s);
                self.sweep.1.remove(index);
            }
        }
        Ok(())
    }

    /// Returns the trace of `cycle`. It starts at the agent, at each region's leader and at the ends of the faulty links that work.
    fn start_trace(&self, archive: &ArchiveReport, cycle: u64) -> CycleTrace {
        let mesh = &self.fleet.mesh;
        let leaders = archive.health_holders.iter().filter_map(|names| names.first());
        let names = BTreeSet::from_iter(leaders.chain([&archive.device]).map(AsRef::as_ref));
        let links =
            self.fleet.list_faulty_links().into_iter().filter(|link| link.condition != LinkCondition::Failed);
        let link_ends = links.flat_map(|link| link.nodes).take(MAX_LINK_END_COUNT);
        let start_nodes =
            mesh.get_nodes().filter(|node| names.contains(get_name(mesh, *node))).chain(link_ends).collect();
        CycleTrace { cycle, start_nodes, logs: BTreeMap::new(), request_counts: BTreeMap::new() }
    }

    /// Advances the trace of one cycle up to `last_cycle`, the newest first.
    fn poll_trace(
        &mut self,
        source: &mut impl ArchiveSource,
        archive: &ArchiveReport,
        last_cycle: u64,
    ) -> Result<(), LedgerError> {
        let mesh = self.fleet.mesh.clone();
        let retained_count = RETENTION_TIME.div_duration_f64(mesh.get_policy().period) as u64;
        let first_cycle = last_cycle.saturating_sub(retained_count.clamp(1, MAX_TRACED_CYCLE_COUNT) - 1);
        self.traced_cycles = self.traced_cycles.split_off(&first_cycle);
        if self.trace.is_none() {
            let cycle = (first_cycle..=last_cycle).rfind(|cycle| !self.traced_cycles.contains(cycle));
            self.trace = cycle.map(|cycle| self.start_trace(archive, cycle));
        }
        let Some(CycleTrace { cycle, start_nodes, logs, request_counts }) = &mut self.trace else {
            return Ok(());
        };
        let mut needed = Vec::from_iter(start_nodes.iter().copied().filter(|node| !logs.contains_key(node)));
        if needed.is_empty() {
            match find_critical_path(&mesh, logs, start_nodes) {
                Err(node) => needed.push(node),
                Ok(path) => {
                    // No start device has run in an earlier cycle either, unless it has been off in this one.
                    let first_traced = if path.is_empty() { first_cycle.min(*cycle) } else { *cycle };
                    self.traced_cycles.extend(first_traced..=*cycle);
                    self.unsaved_paths.extend((!path.is_empty()).then_some((*cycle, path)));
                    self.trace = None;
                    return Ok(());
                }
            }
        }
        for node in needed.into_iter().take(MAX_ACTIVE_COUNT) {
            if let Some(signed) =
                poll_value::<Signed<StepLog>>(source, get_name(&mesh, node), (PartKey::STEP_REGION, *cycle))?
            {
                let is_valid = |signed: &Signed<StepLog>| {
                    (signed.content.node, signed.content.cycle) == (node, *cycle)
                        && signed.verify(&mesh, &SoftwareVerifier)
                };
                let (log, request_count) = (signed.filter(is_valid), request_counts.entry(node).or_default());
                *request_count += 1;
                if log.is_some() || *request_count >= MAX_LOG_REQUEST_COUNT {
                    logs.insert(node, log.map(|signed| signed.content));
                }
            }
        }
        Ok(())
    }

    /// Writes what has arrived. A failure loses only the oldest reports, and the writer reports it.
    fn write_changes(&mut self, writer: &LedgerWriter, (cycle, now_s): (u64, f64)) {
        let has_changes = !(self.unsaved_reports.is_empty() && self.unsaved_paths.is_empty());
        if has_changes
            && writer.get_stored_cycles().is_some()
            && (now_s - self.written_s).abs() >= WRITE_INTERVAL_S
        {
            self.written_s = now_s;
            let write = |mut ledger: crate::Ledger| {
                ledger.insert_health(&self.unsaved_reports, &self.unsaved_paths, (cycle, now_s))
            };
            if writer.open_ledger(true).and_then(write).is_ok() {
                (self.unsaved_reports, self.unsaved_paths) = Default::default();
            }
        }
        self.unsaved_reports.drain(..self.unsaved_reports.len().saturating_sub(MAX_UNSAVED_COUNT));
        self.unsaved_paths.drain(..self.unsaved_paths.len().saturating_sub(MAX_UNSAVED_COUNT));
    }

    /// Polls each pending request once, and writes what has arrived. While `is_radio_busy`, it reads only the holders' changes.
    pub fn poll_health(
        &mut self,
        source: &mut impl ArchiveSource,
        archive: &ArchiveReport,
        writer: &LedgerWriter,
        is_radio_busy: bool,
    ) -> Result<(), LedgerError> {
        let policy = self.fleet.mesh.get_policy();
        let (cycle, elapsed) =
            policy.locate_cycle(Duration::try_from_secs_f64(archive.mesh_unix_s).unwrap_or_default());
        // A plan's `period` applies only from a later cycle on.
        let period = policy.get_segment(cycle).period;
        let is_traceable = archive.finished_cycle == cycle && elapsed >= period.mul_f64(TRACE_START_FRACTION);
        self.write_changes(writer, (cycle, archive.mesh_unix_s));
        self.poll_holders(source, archive)?;
        if is_radio_busy {
            return Ok(());
        }
        // The devices sample their links after the round.
        if elapsed >= period / 2 {
            self.poll_devices(source, archive, cycle)?;
        }
        self.poll_trace(source, archive, cycle.saturating_sub((!is_traceable).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_with_endless_pages_is_read_at_a_bounded_rate() {
        let mut holder = Holder::default();
        for now_s in [1000.0, 1100.0] {
            let page_count = (1..=u8::MAX).find(|index| {
                let page = HealthPage {
                    generation: [*index; 4],
                    next_serial: 1,
                    is_last: false,
                    reports: Vec::new(),
                };
                holder.next_serial = 1;
                holder.record_page(&page, now_s, 100.0);
                holder.checked_s == Some(now_s)
            });
            assert_eq!(page_count.map(u32::from), Some(MAX_PAGES_PER_POLL));
        }
    }
}
