//! `nexmoor stage-release`: hands a signed release to any agent, which spreads it to the mesh.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use nexmoor_agent::types::{ReleaseReport, StagingReport, UpgradeReport};
use nexmoor_upgrade::{MAX_RELEASE_BYTES, read_release_id};

use super::answer::format_devices;
use super::connection::ConnectionArguments;
use super::{Context, Outcome};

/// Covers the upload and the agent's check of the executable.
const STAGE_TIMEOUT: Duration = Duration::from_secs(450);

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The output of `nexmoor sign-release`. Without it, print how far the staged release has spread
    file: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn format_release(release: &ReleaseReport, ready_text: &str) -> String {
    let ReleaseReport { id, stored_block_count, block_count, .. } = release;
    match &release.refusal {
        Some(cause) => format!("release {id} is refused: {cause}"),
        None if release.is_ready => format!("release {id} {ready_text}"),
        None => format!("release {id} is being fetched: {stored_block_count} of {block_count} blocks"),
    }
}

/// Returns one line for each release.
pub(super) fn format_upgrade(UpgradeReport { running, decided, staged }: &UpgradeReport) -> Vec<String> {
    let staged = staged.iter().map(|release| match release.activation_revision {
        0 => format_release(release, "is staged"),
        _ => format_release(
            release,
            &format!("is staged, and its activation has {} votes", release.vote_count),
        ),
    });
    (running.iter().map(|id| format!("release {id} runs")))
        .chain(
            decided
                .iter()
                .map(|release| format_release(release, "is decided, and starts between two rounds")),
        )
        .chain(staged)
        .collect()
}

pub(super) fn format_staging(StagingReport { upgrade, unstaged_devices }: &StagingReport) -> String {
    let mut lines = format_upgrade(upgrade);
    lines.extend(match (&upgrade.staged, unstaged_devices.len()) {
        (None, _) => lines.is_empty().then(|| "no release is staged".into()),
        (Some(_), 0) => Some("every device has staged it".into()),
        (Some(_), count) => Some(format!("not yet staged on {count}: {}", format_devices(unstaged_devices))),
    });
    lines.join("\n")
}

pub(super) fn run_command(
    Arguments { file, connection }: Arguments,
    context: &Context,
) -> anyhow::Result<Outcome> {
    let report = match file {
        None => connection.call_agent(async |client| client.get_staging().await)?,
        Some(path) => {
            let mut bytes = Vec::new();
            File::open(&path)
                .and_then(|file| file.take(MAX_RELEASE_BYTES + 1).read_to_end(&mut bytes))
                .with_context(|| path.display().to_string())?;
            // The agent would refuse a key file, but by then it has crossed the network.
            read_release_id(&bytes).with_context(|| path.display().to_string())?;
            connection
                .call_agent(async |client| client.with_timeout(STAGE_TIMEOUT).stage_release(bytes).await)?
        }
    };
    context.print_result(&report, || format_staging(&report))?;
    Ok(Outcome::Success)
}
