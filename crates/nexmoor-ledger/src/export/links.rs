//! Writes the measured links in the form of links.csv.

use std::io::Write;

use nexmoor_core::NodeId;
use rusqlite::types::Value;

use super::ExportOptions;
use super::output::CsvOutput;
use crate::{Ledger, LedgerError};

const COLUMNS: [&str; 9] = [
    "node_a",
    "node_b",
    "loss",
    "delay_ms",
    "standby",
    "condition",
    "planned_loss",
    "planned_delay_ms",
    "reported_unix_s",
];

/// Writes each link with an end that `options` selects, as last reported before the end of its interval. A link without a
/// measurement has its planned values. Returns the number of those links.
pub fn export_links(
    ledger: &mut Ledger,
    options: &ExportOptions,
    output: impl Write,
) -> Result<usize, LedgerError> {
    let manifest =
        match ledger.find_cycle(options.interval_s.end)?.filter(|_| options.interval_s.end < f64::MAX) {
            Some(row) => ledger.read_cycle_manifest(&row)?,
            None => ledger.read_latest_manifest()?,
        };
    let health = ledger.read_fleet_health(&manifest.mesh, options.interval_s.end)?;
    let manifest = manifest.mesh.get_manifest();
    let is_selected = |node: &NodeId| {
        let device = &manifest.devices[node.to_index()];
        options.is_selected(&device.name, &device.group)
    };
    let links = manifest
        .links
        .iter()
        .map(|link| (link, false))
        .chain(manifest.standby_links.iter().map(|link| (link, true)));
    let links = Vec::from_iter(links.filter(|(link, _)| link.nodes.iter().any(is_selected)));
    if links.is_empty() && (options.device.is_some() || options.farm.is_some()) {
        return Err(LedgerError::Invalid("no link has an end that --device and --farm select".into()));
    }
    let (mut output, mut unmeasured_count) =
        (CsvOutput::new(output, options.is_plain, COLUMNS.map(String::from))?, 0);
    for (link, is_standby) in links {
        let link = health.build_link_state(link);
        let quality = link.measured.unwrap_or(link.planned);
        unmeasured_count += usize::from(link.measured.is_none());
        let condition = link.format_condition();
        let values: [Value; COLUMNS.len()] = [
            link.node_a.into(),
            link.node_b.into(),
            quality.loss.into(),
            quality.delay_ms.into(),
            // A spreadsheet would turn the text `true` into a value in its own language.
            i64::from(is_standby).into(),
            condition.into(),
            link.planned.loss.into(),
            link.planned.delay_ms.into(),
            link.reported_unix_s.map(|unix_s| unix_s as i64).into(),
        ];
        output.write_line(&[], values)?;
    }
    output.finish_file()?;
    Ok(unmeasured_count)
}
