//! Writes a ledger as CSV, one cycle at a time.

mod cycles;
mod links;
mod output;
mod periods;
mod spreadsheet;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use nexmoor_core::manifest::Workflow;
use nexmoor_core::stage::Registry;
use nexmoor_plan::build_group_key;

use self::cycles::{CycleExporter, list_columns};
pub use self::links::export_links;
pub use self::periods::BillingPeriod;
use self::periods::PeriodExporter;
use crate::receipts::read_offers;
use crate::valve_reports::get_max_lag;
use crate::{
    BilledCycle, CycleAssessment, CycleRow, DeviceRow, DeviceState, Gap, Ledger, LedgerError, LedgerManifest,
    MissingReports, UnlistedDevice, Volumes, find_allocation_stage, list_cycles_and_gaps,
};

/// The last second that RFC 3339 can state.
pub(crate) const MAX_UNIX_S: f64 = 253_402_300_799.0;

/// What one line of an export covers, in one cycle or [`BillingPeriod`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Grouping {
    Device,
    Farm,
    Cycle,
}

/// What to export.
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// What one line covers.
    pub grouping: Grouping,
    /// If set, a line has the sums over this time instead of one cycle.
    pub total: Option<BillingPeriod>,
    /// The Unix times at which the exported cycles began.
    pub interval_s: Range<f64>,
    /// If set, only the devices of this farm count.
    pub farm: Option<String>,
    /// If set, only this device counts.
    pub device: Option<String>,
    /// Whether to write names unchanged and no byte order mark, for a program rather than a spreadsheet.
    pub is_plain: bool,
}

impl ExportOptions {
    fn is_selected(&self, device: &str, farm: &str) -> bool {
        self.device.as_ref().is_none_or(|name| name == device)
            && self.farm.as_ref().is_none_or(|name| build_group_key(name) == build_group_key(farm))
    }
}

/// A cycle of an earlier release with devices that took part in its round, and are `absent` only since no receipt decides them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnconfirmedCycle {
    /// The cycle.
    pub cycle: u64,
    /// The names of those devices, as far as the export selects them.
    pub devices: Vec<String>,
    /// Whether the cycle also lacks the receipts by which its neighbors prove one of them silent.
    pub is_incomplete: bool,
}

/// What an export holds and lacks.
#[derive(Clone, Debug)]
pub struct ExportReport {
    /// The sums over all its lines.
    pub volumes: Volumes,
    /// The cycles without rows.
    pub gaps: Vec<Gap>,
    /// The cycles whose sum `released` may be too low, oldest first.
    pub unconfirmed_cycles: Vec<UnconfirmedCycle>,
    /// The reports that are known to exist, and that the ledger lacks.
    pub missing_reports: MissingReports,
    /// The recent cycles that count released water although their rounds finished after their ends. The devices' statements of
    /// what they have missed may be on their way.
    pub overrun_cycles: Vec<u64>,
    /// The delivered volume before the ledger's first cycle, as far as the export omits it.
    pub earlier_volume: f64,
}

/// Returns the selected ones of all `devices` of `cycle` that are `absent` although its certificates do not say so.
fn find_unconfirmed_devices(
    ledger: &mut Ledger,
    manifest: &LedgerManifest,
    options: &ExportOptions,
    (cycle, devices): (u64, &[DeviceRow]),
) -> Result<Option<UnconfirmedCycle>, LedgerError> {
    let mut absent = Vec::from_iter(manifest.mesh.get_nodes().zip(devices).filter(|(_, device)| {
        device.state == DeviceState::Absent && options.is_selected(&device.device, &device.farm)
    }));
    if absent.is_empty() {
        return Ok(None);
    }
    let Some(receipts) = ledger.read_receipts(cycle)? else { return Ok(None) };
    let mut silent_nodes = BTreeSet::new();
    // Invalid certificates or receipts prove no absence.
    if let Ok((round, _)) = manifest.verify_certificates(&ledger.read_certificate_bytes(cycle)?) {
        absent.retain(|(node, _)| !round.absent.contains(*node));
        if !absent.is_empty() {
            silent_nodes = read_offers(&manifest.mesh, &round, &receipts).unwrap_or_default().silent_nodes;
            ledger.remove_retired_nodes(manifest, cycle, &mut silent_nodes)?;
        }
    }
    Ok((!absent.is_empty()).then(|| UnconfirmedCycle {
        cycle,
        devices: absent.iter().map(|(_, device)| device.device.clone()).collect(),
        is_incomplete: absent.iter().any(|(node, _)| !silent_nodes.contains(node)),
    }))
}

/// Returns whether the round of `row` finished after its cycle, and too few rounds have followed for every device to have
/// stated whether it got the allocation in time. An iteration may outlast a cycle whose allocation was on time.
fn awaits_statements(
    ledger: &mut Ledger,
    registry: &Registry,
    manifest: &LedgerManifest,
    row: &CycleRow,
) -> Result<bool, LedgerError> {
    let (window, period) = manifest.mesh.get_policy().get_cycle_lengths(row.cycle);
    let (query, max_lag) = ("cycle > ? ORDER BY cycle LIMIT ?", get_max_lag(&manifest.mesh));
    Ok(row.duration_s > Some(period.saturating_sub(window).as_secs_f64())
        && (ledger.select_cycles(query, [row.cycle, max_lag])?.len() as u64) < max_lag
        && ledger.has_sequence_tables
        && ledger.start_replay(registry, row.cycle).is_ok_and(|(_, replay)| replay.count_iterations() == 0))
}

/// Formats `unix_s` as in `2027-01-08T03:40:00Z`.
pub fn format_time(unix_s: f64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_s.min(MAX_UNIX_S) as u64))
        .to_string()
}

/// Parses a UTC date, or a UTC date and time, into a Unix time.
pub fn parse_time(text: &str) -> Result<f64, &'static str> {
    let time = ["", ":00", " 00:00:00"]
        .iter()
        .find_map(|suffix| humantime::parse_rfc3339_weak(&format!("{text}{suffix}")).ok());
    // After a fraction of a second, the parser skips an offset.
    let is_utc = text.split_once('+').is_none_or(|(_, offset)| offset == "00:00");
    time.filter(|_| is_utc)
        .and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs_f64()))
        .ok_or("expected a UTC date or time, such as 2027-06-01 or 2027-06-01T14:30:00Z")
}

/// Takes the selected devices of each cycle, oldest first.
trait Exporter {
    fn add_gap(&mut self, gap: &Gap) -> io::Result<()>;

    fn add_recorded_cycle(
        &mut self,
        workflow: &Workflow,
        cycle: &BilledCycle,
        assessment: &CycleAssessment,
    ) -> io::Result<()>;

    /// `time` is the cycle and the Unix time of its start.
    fn add_unrecorded_cycle(&mut self, time: (u64, f64), devices: &[UnlistedDevice]) -> io::Result<()>;

    fn finish_export(self: Box<Self>) -> io::Result<()>;
}

enum Item<'a> {
    Gap(&'a Gap),
    Recorded(&'a CycleRow),
    /// A cycle without a recorded round, in which devices may have reported water.
    Unrecorded(u64),
}

/// Returns the exporter for the manifests of `rows`, unless `options` select nothing in them.
fn create_exporter<'a>(
    ledger: &mut Ledger,
    options: &ExportOptions,
    rows: impl Iterator<Item = &'a CycleRow>,
    output: impl Write + 'a,
) -> Result<Box<dyn Exporter + 'a>, LedgerError> {
    let (mut columns, mut digests, mut has_match, mut has_allocation) =
        (Vec::new(), BTreeSet::new(), false, false);
    for row in rows {
        let mesh = ledger.read_cycle_manifest(row)?.mesh.clone();
        if !digests.insert(mesh.get_digest()) {
            continue;
        }
        let manifest = mesh.get_manifest();
        has_match |= manifest.devices.iter().any(|device| options.is_selected(&device.name, &device.group));
        has_allocation |= find_allocation_stage(&manifest.workflow).is_some();
        let mut added = list_columns(&manifest.workflow, options.grouping);
        added.retain(|column| !columns.contains(column));
        columns.extend(added);
    }
    if !has_match {
        let name = options.device.as_ref().map(|name| format!(" named {name:?}")).unwrap_or_default();
        let farm = options.farm.as_ref().map(|name| format!(" in a farm named {name:?}")).unwrap_or_default();
        let subject = if columns.is_empty() { "cycle".into() } else { format!("device{name}{farm}") };
        return Err(LedgerError::Invalid(format!("the ledger has no {subject} in the requested interval")));
    }
    Ok(match options.total {
        None => Box::new(CycleExporter::new(output, options.is_plain, options.grouping, columns)?),
        Some(period) if has_allocation => {
            Box::new(PeriodExporter::new(output, options.is_plain, options.grouping, period)?)
        }
        Some(_) => {
            return Err(LedgerError::Invalid(
                "the workflow has no allocation stage, so it has no totals; leave out --total".into(),
            ));
        }
    })
}

/// Writes the selected rows of `ledger` to `output`, with its gaps and the water that was reported in those. The
/// columns are the union over the cycles' manifests.
pub fn export_csv(
    ledger: &mut Ledger,
    registry: &Registry,
    options: &ExportOptions,
    output: impl Write,
) -> Result<ExportReport, LedgerError> {
    // A report that arrives during the export may be in none of its lines.
    let missing_reports =
        ledger.find_missing_reports(&options.interval_s, |device, farm| options.is_selected(device, farm))?;
    let (rows, gaps) = list_cycles_and_gaps(ledger, registry, &options.interval_s)?;
    let mut items = Vec::from_iter(gaps.iter().map(|gap| (gap.start_unix_s, Item::Gap(gap))));
    items.extend(rows.iter().map(|row| (row.start_unix_s, Item::Recorded(row))));
    let unrecorded_cycles = ledger.list_unrecorded_cycles(&options.interval_s)?;
    items.extend(unrecorded_cycles.into_iter().map(|(cycle, start_s)| (start_s, Item::Unrecorded(cycle))));
    items.sort_by(|left, right| left.0.total_cmp(&right.0));
    // An interval without a recorded cycle takes its columns from the cycles around it.
    let mut neighbors = Vec::new();
    if let Some((start_s, _)) = items.first().filter(|_| rows.is_empty()) {
        neighbors.extend(ledger.find_cycle(*start_s)?.into_iter().chain(ledger.find_next_cycle(*start_s)?));
    }
    let mut exporter = create_exporter(ledger, options, rows.iter().chain(&neighbors), output)?;
    let (mut volumes, mut unconfirmed_cycles, mut overrun_cycles) =
        (Volumes::default(), Vec::new(), Vec::new());
    let is_selected = |device: &UnlistedDevice| options.is_selected(&device.device, &device.farm);
    for (start_s, item) in items {
        match item {
            Item::Gap(gap) => exporter.add_gap(gap)?,
            Item::Recorded(row) => {
                let manifest = ledger.read_cycle_manifest(row)?;
                let workflow = &manifest.mesh.get_manifest().workflow;
                let mut cycle = ledger.read_billed_cycle(workflow, row.cycle)?;
                let assessment = ledger.assess_billed_cycle(workflow, &cycle)?;
                unconfirmed_cycles.extend(find_unconfirmed_devices(
                    ledger,
                    &manifest,
                    options,
                    (row.cycle, &cycle.devices),
                )?);
                cycle.devices.retain(|device| options.is_selected(&device.device, &device.farm));
                cycle.unlisted_devices.retain(is_selected);
                cycle.devices.iter().for_each(|device| volumes += device.volumes);
                cycle.unlisted_devices.iter().for_each(|device| volumes += device.volumes);
                if cycle.devices.iter().any(|device| device.volumes.released > 0.0)
                    && awaits_statements(ledger, registry, &manifest, row)?
                {
                    overrun_cycles.push(row.cycle);
                }
                exporter.add_recorded_cycle(workflow, &cycle, &assessment)?;
            }
            Item::Unrecorded(cycle) => {
                let mut devices = ledger.read_unrecorded_cycle(cycle)?;
                devices.retain(is_selected);
                devices.iter().for_each(|device| volumes += device.volumes);
                exporter.add_unrecorded_cycle((cycle, start_s), &devices)?;
            }
        }
    }
    exporter.finish_export()?;
    let mut earlier_volume = 0.0;
    if let Some(first) = ledger.find_next_cycle(0.0)? {
        let start_s = options.interval_s.start;
        for cycle in ledger.list_reported_cycles(0..first.cycle)? {
            if start_s > 0.0 && ledger.compute_cycle_start(cycle)? >= start_s {
                break;
            }
            let devices = ledger.read_unrecorded_cycle(cycle)?.into_iter().filter(is_selected);
            earlier_volume += devices.map(|device| device.volumes.delivered).sum::<f64>();
        }
    }
    Ok(ExportReport { volumes, gaps, unconfirmed_cycles, missing_reports, overrun_cycles, earlier_volume })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_dates_and_times_in_utc_only() {
        for text in ["2027-06-01", "2027-06-01 00:00", "2027-06-01T00:00:00Z"] {
            assert_eq!(parse_time(text).map(format_time).as_deref(), Ok("2027-06-01T00:00:00Z"));
        }
        assert!(parse_time("2027-06-01T00:00:00+02:00").is_err() && parse_time("06/01/2027").is_err());
    }
}
