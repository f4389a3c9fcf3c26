//! `nexmoor update-manifest`: hands a new signed manifest to any agent, which spreads it to the mesh.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use nexmoor_agent::types::{AssignmentReport, ManifestOptions, ManifestReport};
use nexmoor_agent::{DeviceDirectory, record_decided_manifest};
use nexmoor_core::manifest::MAX_MANIFEST_BYTES;

use super::connection::ConnectionArguments;
use super::epoch_values::{RecoveryArguments, format_epoch_notice};
use super::{Context, Outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The output directory of `nexmoor plan`, or the manifest.bin in it
    path: PathBuf,
    /// Return only when the agent has switched to the manifest
    #[arg(long)]
    wait: bool,
    /// Accept other numbers for the current cycles, at a device that missed a change of period
    #[arg(long)]
    renumber: bool,
    /// After `rotate-key operator`, undo the additions, retirements and replacements of devices by a stolen operator key
    #[arg(long)]
    restore_devices: bool,
    /// Accept the new epoch of an earlier plan that the agent has not run; every device that will not get it must be off
    #[arg(long)]
    start_epoch: bool,
    #[command(flatten)]
    recovery: RecoveryArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(serde::Serialize)]
struct Summary {
    #[serde(flatten)]
    report: ManifestReport,
    /// What `--keep-values` or `--reset-values` has signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    signed_values: Option<Vec<AssignmentReport>>,
}

fn format_summary(Summary { report, signed_values }: &Summary) -> String {
    let progress = match report.activation_in_s {
        Some(delay_s) => format!(
            "manifest version {} is stored and is spreading; the mesh switches in {delay_s:.0} s",
            report.version
        ),
        None => format!("the agent runs manifest version {}", report.version),
    };
    let progress = match report.needs_start && signed_values.is_none() {
        true => format!("{progress}\nNow run `nexmoor start` with the plan directory."),
        false => progress,
    };
    match (signed_values.as_deref(), &report.values_before_epoch) {
        (Some([]), _) => format!(
            "{progress}\nno value is unknown, so none was signed; the values and the stored state continue"
        ),
        (Some(values), _) => {
            format!("{progress}\nsigned and in force: {}", AssignmentReport::format_list(values))
        }
        (None, Some(values)) => format!("{progress}\n{}", format_epoch_notice(values)),
        (None, None) => progress,
    }
}

/// Records that `version` has had a decision, if `manifest_path` is in a plan directory. An epoch with intact disks runs without
/// `nexmoor start`, which could otherwise repeat it after a later loss of disks.
fn record_epoch(manifest_path: &Path, version: u32, connection: &ConnectionArguments) -> anyhow::Result<()> {
    let plan_directory = manifest_path.with_file_name(".");
    if plan_directory.join("operator.key").exists()
        && let Some(log_id) = connection.call_agent(async |client| client.get_status().await)?.log_id
    {
        record_decided_manifest(&plan_directory, log_id.parse()?, version)?;
    }
    Ok(())
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { path, wait, renumber, restore_devices, start_epoch, recovery, connection } = arguments;
    let path = if path.is_dir() { DeviceDirectory::new(path).get_manifest_path() } else { path };
    let mut bytes = Vec::new();
    File::open(&path)
        .and_then(|file| file.take(MAX_MANIFEST_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| path.display().to_string())?;
    ensure!(bytes.len() <= MAX_MANIFEST_BYTES, "{} exceeds {MAX_MANIFEST_BYTES} bytes", path.display());
    // The agent would refuse a key file, but by then it has crossed the network.
    ensure!(!bytes.starts_with(b"{"), "{} is not a manifest.bin; it may be a key file", path.display());
    let recovery = recovery.prepare_recovery(&path)?;
    let wait = wait || recovery.is_some();
    let report = connection.call_agent(async |client| {
        let report =
            client.submit_manifest(bytes, ManifestOptions { renumber, restore_devices, start_epoch }).await?;
        if report.needs_start && recovery.is_some() {
            eprintln!(
                "council members with empty disks vote only after `nexmoor start`; if they await it, run it meanwhile"
            );
        }
        let Some(delay_s) = report.activation_in_s.filter(|_| wait) else { return anyhow::Ok(report) };
        eprintln!("manifest version {} is stored; waiting {delay_s:.0} s for the switch", report.version);
        let describe_failure =
            || format!("the agent stopped; version {} may have retired it", report.version);
        while client.get_status().await.with_context(describe_failure)?.manifest_version < report.version {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(ManifestReport { activation_in_s: None, ..report })
    })?;
    let signed_values = (recovery
        .map(|recovery| connection.call_agent(async |client| recovery.sign_values(&client).await)))
    .transpose()?;
    if signed_values.is_some()
        && let Err(error) = record_epoch(&path, report.version, &connection)
    {
        eprintln!(
            "warning: the epoch is not recorded, so run `nexmoor start` with the plan directory: {error:#}"
        );
    }
    let summary = Summary { report, signed_values };
    context.print_result(&summary, || format_summary(&summary))?;
    Ok(Outcome::Success)
}
