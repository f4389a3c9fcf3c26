//! Removes the first-start tokens from a plan directory once its mesh runs, so that a device that is installed from it
//! again cannot found another log.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use nexmoor_agent::types::{SubmissionReceipt, SubmissionReport};
use nexmoor_agent::{Client, DeviceDirectory};

/// Returns the device directories in `plan_path` that hold a token.
fn list_marked_directories(plan_path: &Path) -> Vec<DeviceDirectory> {
    let entries = plan_path.join("devices").read_dir().into_iter().flatten().flatten();
    let directories = entries.map(|entry| DeviceDirectory::new(entry.path()));
    directories.filter(|directory| directory.get_first_start_path().exists()).collect()
}

async fn remove_files(client: &Client, plan_path: &Path) -> anyhow::Result<()> {
    let directories = list_marked_directories(plan_path);
    let Some(first) = directories.first() else { return Ok(()) };
    let manifest = DeviceDirectory::new(plan_path).read_manifest(&first.read_identity()?.recovery_key)?;
    // The new devices of a manifest that has no decision yet still need their tokens.
    let status = client.get_status().await?;
    if status.manifest_version == manifest.version
        && status.answers.iter().any(|answer| answer.inputs_fixed_unix_s.is_some())
    {
        for directory in directories {
            match fs::remove_file(directory.get_first_start_path()) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Removes the tokens of the plan directory that holds `key_path`, if `report` shows that a round has accepted that key.
pub(super) async fn remove_plan_tokens(client: &Client, key_path: &Path, report: &SubmissionReport) {
    if let Some(plan_path) = key_path.parent().filter(|_| report.receipt == SubmissionReceipt::Acknowledged)
        && let Err(error) = remove_files(client, plan_path).await
    {
        eprintln!(
            "warning: the mesh runs, so delete {}: {error:#}",
            plan_path.join("devices/*/first-start").display()
        );
    }
}
