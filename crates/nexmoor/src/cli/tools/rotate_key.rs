//! `nexmoor rotate-key`: writes new keys, and the manifest that revokes the former ones, to a plan directory.

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use nexmoor_agent::types::{ParameterReport, StatusReport};
use nexmoor_agent::{DeviceDirectory, DeviceName, read_operator_key};
use nexmoor_core::distribution::ManifestSummary;
use nexmoor_core::manifest::SignedManifest;
use nexmoor_core::{Manifest, Mesh};
use nexmoor_plan::{KeyRole, RunningState, rotate_daily_key, rotate_operator_key};
use serde::Serialize;

use super::accepted_losses::LossArguments;
use super::connection::ConnectionArguments;
use super::plan_directory::PlanDirectory;
use super::{Context, Outcome};
use crate::cli::answer::format_devices;

#[derive(Clone, Copy, clap::ValueEnum)]
enum RotatedKey {
    /// Replace the daily key, using the operator key
    Daily,
    /// Replace the operator key and the daily key, using the recovery key. This starts a new epoch
    Operator,
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    key: RotatedKey,
    /// The output directory of `nexmoor plan`
    plan_directory: PathBuf,
    /// The recovery key's file, if it is not in the plan directory. It is only read
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
    /// Retain no parameter value or suspension, and proceed even if no agent answers
    #[arg(long)]
    drop_parameters: bool,
    #[command(flatten)]
    losses: LossArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Default, Serialize)]
struct Summary {
    manifest_version: u32,
    key_files: Vec<String>,
    retained_parameters: Vec<ParameterReport>,
    /// The agent's parameters that a pending plan or rotation drops.
    dropped_parameters: Vec<ParameterReport>,
    /// The devices that stay suspended.
    retained_suspensions: Vec<DeviceName>,
}

fn format_parameters(parameters: &[ParameterReport]) -> String {
    let assignments = parameters.iter().map(|parameter| format!("{}={}", parameter.name, parameter.value));
    assignments.reduce(|list, item| list + ", " + &item).unwrap_or_else(|| "none".into())
}

fn format_removal_error(name: &str, value: f64) -> String {
    format!(
        "this plan does not continue the running manifest, and would remove {name}={value}. If you have planned that \
         parameter, save `GET /v1/archive/manifest` as manifest.bin in the plan directory, and rotate again. If \
         only a stolen key has, pass --drop-parameters"
    )
}

/// Returns the status of an agent of the mesh of `previous`, and what the rotation continues of it.
fn fetch_running_state(
    connection: &ConnectionArguments,
    previous: &Manifest,
) -> anyhow::Result<(StatusReport, RunningState)> {
    let status = fetch_status(connection)?;
    let state = RunningState {
        manifest: Some(fetch_manifest(connection, previous)?),
        unavailable: status.unavailable_devices.iter().map(|DeviceName(name)| name.clone()).collect(),
        ..RunningState::default()
    };
    Ok((status, state))
}

fn fetch_manifest(connection: &ConnectionArguments, previous: &Manifest) -> anyhow::Result<Manifest> {
    let bytes = connection.call_agent(async |client| client.get_signed_manifest().await)?;
    let running = SignedManifest::decode(bytes, &previous.get_recovery_key())?.to_manifest()?;
    Ok(Mesh::new(running)?.get_manifest().clone())
}

fn fetch_status(connection: &ConnectionArguments) -> anyhow::Result<StatusReport> {
    let status = connection.call_agent(async |client| client.get_status().await)?;
    ensure!(status.is_in_contact && !status.is_catching_up, "the agent is out of contact or catching up");
    Ok(status)
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { key, plan_directory, recovery_key, drop_parameters, losses, connection } = arguments;
    let directory = PlanDirectory::open(&plan_directory)?;
    let signing_key = read_operator_key(&match key {
        RotatedKey::Daily => directory.get_key_path(KeyRole::Operator),
        RotatedKey::Operator => directory.find_recovery_key_path(recovery_key),
    })?;
    let previous =
        DeviceDirectory::new(&plan_directory).read_manifest(signing_key.verifying_key().as_bytes())?;

    let mut summary = Summary::default();
    let (status, mut running) = match fetch_running_state(&connection, &previous) {
        Ok((status, running)) => (Some(status), running),
        Err(error) if drop_parameters => {
            eprintln!(
                "warning: no agent reports the devices that are down and the schedule ({error:#}); \
                 if the mesh runs, rotate again with --agent"
            );
            let unconfirmed_manifest = fetch_manifest(&connection, &previous).ok();
            (None, RunningState { unconfirmed_manifest, ..RunningState::default() })
        }
        Err(error) => {
            return Err(error.context(
                "cannot read the parameters to retain; pass another --agent, or --drop-parameters",
            ));
        }
    };
    running.accepted_losses = losses.into_names();
    // A plan of format 5 or earlier lists no ancestors. Only the archive shows that it was planned from a manifest.
    let is_ancestor = |manifest: &Manifest| {
        previous.find_ancestor(manifest).unwrap_or_else(|| {
            manifest.version < previous.version
                && previous.check_descent(manifest).is_ok()
                && previous.check_history(manifest).is_ok()
                && directory
                    .read_version(&previous, manifest.version)
                    .is_ok_and(|archived| archived == *manifest)
        })
    };
    running.is_ancestor = running.manifest.as_ref().is_some_and(is_ancestor);
    let running_version = running.manifest.as_ref().map_or(0, |manifest| manifest.version);
    running.pending_ancestors = (directory.list_archived_versions().into_iter())
        .filter(|version| *version > running_version)
        .filter_map(|version| directory.read_version(&previous, version).ok().filter(is_ancestor))
        .collect();
    let newer = running.manifest.as_ref().filter(|_| !running.is_ancestor);
    if let Some(newer) = newer {
        // The lineage differs in every version, and the rotation writes its own.
        let restored = Manifest { lineage: newer.lineage.clone(), ..previous.clone() };
        let [own, other] = [&restored, newer].map(ManifestSummary::from_manifest);
        if let parts @ [_, ..] = &own.list_differences(&other)[..] {
            eprintln!(
                "warning: the rotation restores this plan, which differs from the running version {} in: {}",
                newer.version,
                parts.join(", ")
            );
        }
    }
    if let Some(status) = status.filter(|_| !drop_parameters) {
        let is_drop_pending = previous.lineage.parameter_history.drops_values_of(status.manifest_version);
        if is_drop_pending {
            eprintln!(
                "warning: the mesh has not switched to an earlier rotation with --drop-parameters, which still applies"
            );
        } else {
            summary.retained_suspensions = status.operator.decided_suspension.unwrap_or_default();
        }
        // The status omits a parameter whose default is in force, such as a cap of caps.csv.
        for field in newer.iter().flat_map(|manifest| &manifest.workflow.parameters) {
            let is_set = status.operator.parameters.iter().any(|parameter| parameter.name == field.name);
            let is_kept = (previous.workflow.parameters.iter())
                .any(|own| own.name == field.name && own.default == field.default);
            if let Some(default) = field.default {
                ensure!(is_set || is_kept, format_removal_error(&field.name, default));
            }
        }
        for parameter in status.operator.parameters {
            let ParameterReport { name, value, .. } = &parameter;
            let is_declared = (previous.workflow.parameters.iter())
                .any(|field| field.name == *name && (field.minimum..=field.maximum).contains(value));
            ensure!(is_declared || newer.is_none(), format_removal_error(name, *value));
            // No agent refuses a new operator key, so this command applies the check `overridden_default`.
            let find_default = |manifest: &Manifest| {
                Some(manifest.workflow.parameters.iter().find(|field| field.name == *name)?.default)
            };
            let earlier = running.manifest.as_ref().filter(|_| running.is_ancestor).and_then(find_default);
            if let (Some(earlier), Some(Some(default))) = (earlier, find_default(&previous)) {
                ensure!(
                    earlier == Some(default) || *value == default || !is_declared || is_drop_pending,
                    "the rotation includes version {}, which the mesh has not run, and {name} would stay {value} instead \
                     of {default}; run `nexmoor set-parameter --default {name}` first, or pass --drop-parameters",
                    previous.version
                );
            }
            match is_declared && !is_drop_pending {
                true => summary.retained_parameters.push(parameter),
                false => summary.dropped_parameters.push(parameter),
            }
        }
    }
    let rotation = match key {
        RotatedKey::Daily => rotate_daily_key(&previous, &signing_key, !drop_parameters, &running),
        RotatedKey::Operator => rotate_operator_key(&previous, &signing_key, !drop_parameters, &running),
    }?;
    directory
        .write_rotation(&rotation, &previous)
        .context("the rotation is incomplete; fix the cause and run the command again")?;
    summary.manifest_version = rotation.signed_manifest.get_header().version;
    summary.key_files = rotation
        .issued_keys
        .iter()
        .map(|(role, _)| directory.get_key_path(*role).display().to_string())
        .collect();
    context.print_result(&summary, || {
        let dropped = if drop_parameters {
            "all".into()
        } else {
            format_parameters(&summary.dropped_parameters)
        };
        let epoch = match key {
            RotatedKey::Daily => "",
            RotatedKey::Operator => "New epoch: every device that will not get this manifest must be stopped now.\nThe stored state and the values below continue. If answers show unknown_values after the switch, check the values, and sign them again with `nexmoor update-manifest --keep-values`.\n",
        };
        let releases = match matches!(key, RotatedKey::Operator) && plan_directory.join("releases").exists() {
            true => "A device that does not hold the running release will refuse it, so sign and stage its executables again.\n",
            false => "",
        };
        let suspended = match &summary.retained_suspensions[..] {
            [] => "none".into(),
            devices => format_devices(devices),
        };
        format!(
            "Wrote manifest version {} and {}.\n{epoch}{releases}\
             Retained parameters: {}\n\
             Dropped parameters, to be set again after the switch: {dropped}\n\
             Devices that stay suspended: {suspended}\n\
             Run `nexmoor update-manifest {} --wait` now. Former keys are valid until it returns, so check the values afterwards.{}",
            summary.manifest_version,
            summary.key_files.join(", "),
            format_parameters(&summary.retained_parameters),
            plan_directory.display(),
            directory.format_recovery_key_warning()
        )
    })?;
    Ok(Outcome::Success)
}
