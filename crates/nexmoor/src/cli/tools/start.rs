//! `nexmoor start`: starts the log of a new mesh, or admits the empty disks of an epoch.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use nexmoor_agent::{StartedLog, get_start_timeout, start_mesh};
use nexmoor_core::Mesh;

use super::connection::ConnectionArguments;
use super::plan_directory::PlanDirectory;
use super::{Context, Outcome};

/// A longer timeout could overflow the clock.
const MAX_TIMEOUT_S: f64 = 30.0 * 86400.0;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The output directory of `nexmoor plan`, with operator.key. The key is not sent
    plan_directory: PathBuf,
    /// How long to wait for two thirds of the council [default: four round timeouts, and at least 60]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { plan_directory: path, timeout_s, connection } = arguments;
    if let Some(timeout_s) = timeout_s {
        ensure!(
            (0.0..=MAX_TIMEOUT_S).contains(&timeout_s),
            "--timeout-s is {timeout_s}; it must be from 0 to {MAX_TIMEOUT_S}"
        );
    }
    let directory = PlanDirectory::open(&path)?;
    let (operator_key, manifest) = directory.read_existing_plan()?;
    let (version, mesh) = (manifest.version, Mesh::new(manifest)?);
    let timeout = timeout_s.map_or_else(|| get_start_timeout(&mesh), Duration::from_secs_f64);
    let StartedLog { log_id, is_new, admitted_count } = connection
        .call_agent(async |client| start_mesh(&client, &path, &mesh, &operator_key, timeout).await)?;
    let report = serde_json::json!({
        "log_id": log_id.to_string(),
        "manifest_version": version,
        "is_new_log": is_new,
        "admitted_count": admitted_count,
    });
    context.print_result(&report, || match (is_new, admitted_count) {
        (true, _) => format!(
            "Started log {log_id} with {admitted_count} of the council's {} members.\n{} now records it. Back up the \
             directory again, and delete earlier copies: one could start a second log.",
            mesh.get_first_configuration().council.members.len(),
            path.display()
        ),
        (false, 0) => format!("Manifest version {version} continues log {log_id}, and needs no empty disk."),
        (false, _) => format!("Manifest version {version} continues log {log_id}. Empty disks admitted: {admitted_count}."),
    })?;
    Ok(Outcome::Success)
}
