//! `nexmoor activate-release`: makes all devices switch to the staged release between two rounds.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use nexmoor_agent::types::{ReleaseReport, StagingReport, StatusReport};
use nexmoor_agent::{Client, DeviceName};
use nexmoor_core::Manifest;
use nexmoor_core::manifest::SignedManifest;
use nexmoor_upgrade::{Activation, SignedActivation};

use super::connection::ConnectionArguments;
use super::plan_directory::PlanDirectory;
use super::{Context, Outcome};
use crate::cli::answer::format_devices;
use crate::cli::stage_release::format_staging;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The votes spread only between two binding rounds, and the switch may wait for the cycle after that.
const WAIT_PERIOD_COUNT: u32 = 4;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The output directory of `nexmoor plan`, with operator.key. The key is not sent
    plan_directory: PathBuf,
    /// Activate although running devices have yet to stage the release. They get no answers until they have
    #[arg(long)]
    force: bool,
    /// Return only when the agent runs the release, and not when the council has decided
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Refuses to leave behind a device that runs, or so many that the others could not settle.
fn check_devices(
    unstaged: &[DeviceName],
    status: &StatusReport,
    manifest: &Manifest,
    is_forced: bool,
) -> anyhow::Result<()> {
    let (device_count, quorum) = (manifest.devices.len(), manifest.workflow.policy.quorum);
    ensure!(
        (device_count - unstaged.len()) as f64 >= quorum * device_count as f64,
        "only {} of {device_count} devices are known to have staged the release, which is no quorum; \
         `nexmoor stage-release` shows the progress",
        device_count - unstaged.len()
    );
    let running =
        Vec::from_iter(unstaged.iter().filter(|name| !status.unavailable_devices.contains(name)).cloned());
    ensure!(
        is_forced || running.is_empty(),
        "these devices are not known to be down, and have not staged the release: {}. Wait for them, ask them with \
         `nexmoor status --device NAME`, or pass --force",
        format_devices(&running)
    );
    Ok(())
}

/// Returns the activation of `release` by the council in `status`.
fn build_activation(
    release: &ReleaseReport,
    unstaged: &[DeviceName],
    status: &StatusReport,
    manifest: &Manifest,
) -> anyhow::Result<Activation> {
    let council = status.council.as_ref().context("the agent knows no council")?;
    let unstaged_members =
        Vec::from_iter(council.members.iter().filter(|name| unstaged.contains(name)).cloned());
    ensure!(
        council.members.len() - unstaged_members.len() >= council.quorum as usize,
        "the council has no quorum without these members, which have not staged the release: {}",
        format_devices(&unstaged_members)
    );
    let find_key = |name: &DeviceName| {
        let device = manifest.devices.iter().find(|device| device.name == name.0);
        device.map(|device| device.signing_key).context("the manifest has just changed; repeat the command")
    };
    Ok(Activation {
        release_digest: hex::FromHex::from_hex(&release.digest)?,
        revision: release.activation_revision.saturating_add(1),
        members: council.members.iter().map(find_key).collect::<anyhow::Result<_>>()?,
        quorum: council.quorum as u32,
    })
}

/// Returns the agent's latest report, and whether it shows release `id` as running, or unless `needs_switch`, as decided.
async fn wait_for_release(
    client: &Client,
    mut report: StagingReport,
    (id, needs_switch): (&str, bool),
    timeout: Duration,
) -> (StagingReport, bool) {
    let deadline = tokio::time::Instant::now() + timeout;
    loop {
        let is_decided = report.upgrade.decided.as_ref().is_some_and(|release| release.id == id);
        let is_done = report.upgrade.running.as_deref() == Some(id) || (is_decided && !needs_switch);
        if is_done || tokio::time::Instant::now() >= deadline {
            return (report, is_done);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        // The agent does not answer while it switches.
        report = client.get_staging().await.unwrap_or(report);
    }
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { plan_directory, force, wait, connection } = arguments;
    let (operator_key, planned) = PlanDirectory::open(&plan_directory)?.read_existing_plan()?;
    let (report, is_done) = connection.call_agent(async |client| {
        let signed_manifest = client.get_signed_manifest().await?;
        let manifest = SignedManifest::decode(signed_manifest, &planned.get_recovery_key())?.to_manifest()?;
        let (status, mut report) = (client.get_status().await?, client.get_staging().await?);
        let id = match (report.upgrade.staged.clone(), &report.upgrade.decided) {
            (Some(release), _) => {
                check_devices(&report.unstaged_devices, &status, &manifest, force)?;
                let activation = build_activation(&release, &report.unstaged_devices, &status, &manifest)?;
                report = client
                    .activate_release(&SignedActivation::sign_activation(activation, &operator_key))
                    .await?;
                eprintln!("the activation of release {} is stored; waiting for the council", release.id);
                release.id
            }
            (None, Some(release)) => release.id.clone(),
            (None, None) => bail!("the agent has no staged release; run `nexmoor stage-release` first"),
        };
        let timeout = WAIT_PERIOD_COUNT * manifest.workflow.policy.period;
        Ok(wait_for_release(&client, report, (&id, wait), timeout).await)
    })?;
    context.print_result(&report, || format_staging(&report))?;
    Ok(if is_done { Outcome::Success } else { Outcome::Unmet })
}
