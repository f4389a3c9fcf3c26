//! Writes a ledger as CSV, one cycle at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use nexmoor_core::manifest::Workflow;
use nexmoor_core::stage::Registry;
use nexmoor_plan::{GroupNames, build_group_key};
use rusqlite::types::Value;

use crate::receipts::read_offers;
use crate::rows::format_variant;
use crate::spreadsheet::protect_text;
use crate::totals::Totals;
use crate::{
    CycleRow, DeviceRow, DeviceState, Gap, Ledger, LedgerError, LedgerManifest, find_allocation_stage,
    list_cycles_and_gaps,
};

/// The last second that RFC 3339 can state.
pub(crate) const MAX_UNIX_S: f64 = 253_402_300_799.0;
const GAP_COLUMNS: [&str; 2] = ["gap_state", "gap_cycle_count"];
const COUNT_COLUMNS: [&str; 8] = [
    "device_count",
    "settled_count",
    "partial_count",
    "absent_count",
    "suspended_count",
    "excluded_count",
    "no_input_count",
    "stale_input_count",
];

/// What one line of an export covers, in one cycle.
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

/// A cycle with devices that took part in its round, and are `absent` only since no receipt decides them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnconfirmedCycle {
    /// The cycle.
    pub cycle: u64,
    /// The names of those devices, as far as the export selects them.
    pub devices: Vec<String>,
    /// Whether the cycle also lacks the receipts by which its neighbors prove one of them silent.
    pub is_incomplete: bool,
}

/// What an export lacks.
#[derive(Clone, Debug)]
pub struct ExportReport {
    /// The cycles without rows.
    pub gaps: Vec<Gap>,
    /// The cycles whose sum `released` may be too low, oldest first.
    pub unconfirmed_cycles: Vec<UnconfirmedCycle>,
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
    let mut silent_nodes = BTreeSet::new();
    // Invalid certificates or receipts prove no absence.
    if !absent.is_empty()
        && let Ok((round, _)) = manifest.verify_certificates(&ledger.read_certificate_bytes(cycle)?)
    {
        absent.retain(|(node, _)| !round.absent.contains(*node));
        if !absent.is_empty()
            && let Some(bytes) = ledger.read_incomplete_receipts(cycle)?
        {
            silent_nodes = read_offers(&manifest.mesh, &round, &bytes).unwrap_or_default().silent_nodes;
            ledger.remove_retired_nodes(manifest, cycle, &mut silent_nodes)?;
        }
    }
    Ok((!absent.is_empty()).then(|| UnconfirmedCycle {
        cycle,
        devices: absent.iter().map(|(_, device)| device.device.clone()).collect(),
        is_incomplete: absent.iter().any(|(node, _)| !silent_nodes.contains(node)),
    }))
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

/// Returns the names of the columns after `cycle` and `start_utc`.
fn list_columns(workflow: &Workflow, grouping: Grouping) -> Vec<String> {
    let sums = find_allocation_stage(workflow).map(|_| ["allocated", "released"]);
    let totals = COUNT_COLUMNS.into_iter().chain(sums.into_iter().flatten()).map(String::from);
    match grouping {
        Grouping::Device => DeviceRow::list_columns(workflow).split_off(2),
        Grouping::Farm => ["farm".into()].into_iter().chain(totals).collect(),
        Grouping::Cycle => totals.chain(CycleRow::list_columns(workflow).split_off(2)).collect(),
    }
}

/// Returns the lines of one cycle, in the order of [`list_columns`].
fn list_lines(
    workflow: &Workflow,
    grouping: Grouping,
    cycle: &CycleRow,
    devices: &[DeviceRow],
) -> Vec<Vec<Value>> {
    if grouping == Grouping::Device {
        return devices.iter().map(|device| device.list_values(cycle.cycle, 0).split_off(2)).collect();
    }
    let (mut groups, mut farm_names) = (BTreeMap::<_, Totals>::new(), GroupNames::default());
    for device in devices {
        groups
            .entry((grouping == Grouping::Farm).then(|| farm_names.unify_name(&device.farm).to_string()))
            .or_default()
            .add_device(workflow, device);
    }
    let build_line = |(farm, totals): (Option<String>, Totals)| {
        let counts = [
            &[totals.device_count][..],
            &totals.state_counts,
            &[totals.no_input_count, totals.stale_input_count],
        ]
        .concat();
        let sums =
            find_allocation_stage(workflow).map(|_| [totals.allocated, totals.released].map(Value::Real));
        let values =
            counts.into_iter().map(|count| Value::Integer(count as i64)).chain(sums.into_iter().flatten());
        match farm {
            Some(farm) => [farm.into()].into_iter().chain(values).collect(),
            None => values.chain(cycle.list_values().split_off(2)).collect(),
        }
    };
    groups.into_iter().map(build_line).collect()
}

fn write_line(
    writer: &mut csv::Writer<impl Write>,
    values: impl IntoIterator<Item = Value>,
    is_plain: bool,
) -> io::Result<()> {
    let fields = values.into_iter().map(|value| match value {
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => real.to_string(),
        Value::Text(text) if is_plain => text,
        Value::Text(text) => protect_text(&text),
        Value::Null | Value::Blob(_) => String::new(),
    });
    writer.write_record(fields).map_err(convert_csv_error)
}

/// Writes the line that starts with `cycle` and `start_unix_s`.
fn write_cycle_line(
    writer: &mut csv::Writer<impl Write>,
    (cycle, start_unix_s): (u64, f64),
    values: impl IntoIterator<Item = Value>,
    is_plain: bool,
) -> io::Result<()> {
    for field in [cycle.to_string(), format_time(start_unix_s)] {
        writer.write_field(field).map_err(convert_csv_error)?;
    }
    write_line(writer, values, is_plain)
}

/// Writes one line for `gap`, with `column_count` empty fields before [`GAP_COLUMNS`].
fn write_gap(writer: &mut csv::Writer<impl Write>, gap: &Gap, column_count: usize) -> io::Result<()> {
    let mut values = vec![Value::Null; column_count];
    values.extend([
        format_variant(gap.state).into(),
        Value::Integer((gap.cycles.end - gap.cycles.start) as i64),
    ]);
    write_cycle_line(writer, (gap.cycles.start, gap.start_unix_s), values, true)
}

/// Keeps the kind of an I/O error, by which a closed pipe is recognized.
fn convert_csv_error(error: csv::Error) -> io::Error {
    if let csv::ErrorKind::Io(cause) = error.kind() {
        io::Error::new(cause.kind(), error.to_string())
    } else {
        error.into()
    }
}

/// Writes the selected rows of `ledger` to `output`, and a line for each gap. The columns are the union over the
/// cycles' manifests.
pub fn export_csv(
    ledger: &mut Ledger,
    registry: &Registry,
    options: &ExportOptions,
    mut output: impl Write,
) -> Result<ExportReport, LedgerError> {
    let (cycles, gaps) = list_cycles_and_gaps(ledger, registry, &options.interval_s)?;
    let (mut columns, mut has_match) = (Vec::new(), false);
    // Gaps alone take their columns from the cycles around them.
    let mut neighbors = Vec::new();
    if let Some(gap) = gaps.first().filter(|_| cycles.is_empty()) {
        neighbors.extend(
            ledger.find_cycle(gap.start_unix_s)?.into_iter().chain(ledger.find_next_cycle(gap.start_unix_s)?),
        );
    }
    let mut digests = BTreeSet::new();
    for row in cycles.iter().chain(&neighbors) {
        let mesh = ledger.read_cycle_manifest(row)?.mesh.clone();
        if !digests.insert(mesh.get_digest()) {
            continue;
        }
        has_match |=
            mesh.get_manifest().devices.iter().any(|device| options.is_selected(&device.name, &device.group));
        let mut added = list_columns(&mesh.get_manifest().workflow, options.grouping);
        added.retain(|column| !columns.contains(column));
        columns.extend(added);
    }
    if !has_match {
        let name = options.device.as_ref().map(|name| format!(" named {name:?}")).unwrap_or_default();
        let farm = options.farm.as_ref().map(|name| format!(" in a farm named {name:?}")).unwrap_or_default();
        let subject = if columns.is_empty() { "cycle".into() } else { format!("device{name}{farm}") };
        return Err(LedgerError::Invalid(format!("the ledger has no {subject} in the requested interval")));
    }
    output.write_all(if options.is_plain { "" } else { "\u{feff}" }.as_bytes())?;
    let mut writer = csv::Writer::from_writer(output);
    let header = ["cycle".into(), "start_utc".into()]
        .into_iter()
        .chain(columns.clone())
        .chain(GAP_COLUMNS.map(String::from));
    write_line(&mut writer, header.map(Value::Text), options.is_plain)?;
    let (mut unwritten_gaps, mut unconfirmed_cycles) = (gaps.iter().peekable(), Vec::new());
    for row @ &CycleRow { cycle, start_unix_s, .. } in &cycles {
        while let Some(gap) = unwritten_gaps.next_if(|gap| gap.start_unix_s < start_unix_s) {
            write_gap(&mut writer, gap, columns.len())?;
        }
        let manifest = ledger.read_cycle_manifest(row)?;
        let workflow = &manifest.mesh.get_manifest().workflow;
        let ((row, mut devices), own_columns) =
            (ledger.read_cycle(workflow, cycle)?, list_columns(workflow, options.grouping));
        unconfirmed_cycles.extend(find_unconfirmed_devices(ledger, &manifest, options, (cycle, &devices))?);
        devices.retain(|device| options.is_selected(&device.device, &device.farm));
        let indexes =
            Vec::from_iter(columns.iter().map(|column| own_columns.iter().position(|own| own == column)));
        for line in list_lines(workflow, options.grouping, &row, &devices) {
            let values = indexes.iter().map(|index| index.map_or(Value::Null, |index| line[index].clone()));
            let values = values.chain(GAP_COLUMNS.map(|_| Value::Null));
            write_cycle_line(&mut writer, (cycle, start_unix_s), values, options.is_plain)?;
        }
    }
    unwritten_gaps.try_for_each(|gap| write_gap(&mut writer, gap, columns.len()))?;
    writer.flush()?;
    Ok(ExportReport { gaps, unconfirmed_cycles })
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
