//! `nexmoor suspend` and `nexmoor resume`: edit the decided list of suspended devices, sign it and submit it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use nexmoor_agent::types::{DeviceReport, SubmissionReport};
use nexmoor_agent::{DeviceName, read_operator_key};
use nexmoor_core::command::Assignment;
use nexmoor_plan::build_group_key;
use serde::Serialize;

use super::connection::{AcknowledgmentArguments, ConnectionArguments};
use super::offline_signing::{SigningArguments, print_command};
use super::{Context, Outcome};
use crate::cli::answer::format_devices;

/// How long to wait for an agent that has just started or switched its manifest.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) enum Change {
    Suspend,
    Resume,
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The devices, by node_id
    #[arg(value_name = "DEVICE", required_unless_present_any = ["farms", "all"])]
    devices: Vec<String>,
    /// All devices of this farm. It may be repeated
    #[arg(long = "farm", value_name = "FARM")]
    farms: Vec<String>,
    /// For `suspend`: make these devices the complete list, as after an epoch
    #[arg(long)]
    replace: bool,
    /// For `resume`: resume every device, as after an epoch
    #[arg(long, conflicts_with_all = ["devices", "farms", "replace"])]
    all: bool,
    /// daily.key or operator.key from `nexmoor plan`. The key is not sent
    #[arg(long, env = "NEXMOOR_OPERATOR_KEY", value_name = "FILE")]
    key: PathBuf,
    /// Use the list of an agent that is out of contact, which is refused later if that agent has missed a change
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    signing: SigningArguments,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    report: SubmissionReport,
    /// The complete list.
    suspended: Vec<DeviceName>,
}

fn select_devices(arguments: &Arguments, devices: &[DeviceReport]) -> anyhow::Result<BTreeSet<DeviceName>> {
    for name in &arguments.devices {
        let owner = name.rsplit_once(':').filter(|_| arguments.replace).map(|(device, _)| device);
        let is_known = devices.iter().any(|device| device.name.0 == *name || Some(&*device.name.0) == owner);
        ensure!(is_known, "the mesh has no device named {name:?}");
    }
    let farms: BTreeSet<_> =
        devices.iter().map(|device| &device.group).filter(|farm| !farm.is_empty()).collect();
    let selected_keys: Vec<_> = arguments.farms.iter().map(|farm| build_group_key(farm)).collect();
    for (farm, key) in arguments.farms.iter().zip(&selected_keys) {
        let is_known = farms.iter().any(|other| build_group_key(other) == *key);
        ensure!(is_known, "the mesh has no farm named {farm:?}; its farms are {farms:?}");
    }
    let is_selected = |device: &&DeviceReport| {
        arguments.devices.contains(&device.name.0) || selected_keys.contains(&build_group_key(&device.group))
    };
    let names = devices.iter().filter(is_selected).map(|device| device.name.clone());
    Ok(names.chain(arguments.devices.iter().cloned().map(DeviceName)).collect())
}

pub(super) fn run_command(
    change: Change,
    arguments: Arguments,
    context: &Context,
) -> anyhow::Result<Outcome> {
    let key = read_operator_key(&arguments.key)?;
    let is_complete = arguments.replace || arguments.all;
    match change {
        Change::Suspend => ensure!(!arguments.all, "--all is an option of `nexmoor resume`"),
        Change::Resume => ensure!(!arguments.replace, "--replace is an option of `nexmoor suspend`"),
    }
    ensure!(
        !arguments.signing.has_version() || (is_complete && arguments.farms.is_empty()),
        "--after-version signs a complete list of device names; use `suspend --replace DEVICE...` or `resume --all`"
    );
    let command = arguments.signing.sign_command(&key, Assignment::Suspension(arguments.devices.clone()));
    if let Some(command) = command.clone().filter(|_| arguments.signing.sign_only) {
        return print_command(command, context);
    }
    let summary = arguments.connection.call_agent(async |client| {
        let mut status = client.get_status().await?;
        let start = Instant::now();
        while status.is_catching_up && !arguments.force && start.elapsed() < CATCH_UP_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
            status = client.get_status().await?;
        }
        ensure!(
            status.is_in_contact || arguments.force,
            "device {} is out of contact, so its list of suspended devices may be out of date; pass \
             another --agent, or --force",
            status.device
        );
        let devices = client.get_mesh().await?.devices;
        let selected = select_devices(&arguments, &devices)?;
        let edit_list = |manifest_version, decided: &[DeviceName]| {
            // A complete list of devices ends no `ignore-input`.
            let is_ignored_input =
                |name: &DeviceName| name.0.contains(':') && devices.iter().all(|device| device.name != *name);
            let previous = BTreeSet::from_iter(
                decided.iter().filter(|name| !is_complete || is_ignored_input(name)).cloned(),
            );
            let names = match change {
                Change::Suspend => &previous | &selected,
                Change::Resume => &previous - &selected,
            };
            let known =
                Vec::from_iter(devices.iter().map(|device| &device.name).filter(|name| names.contains(name)));
            // After a switch, a name that `devices` lacks may be an added device, not a retired one. The items
            // `DEVICE:FIELD` of `ignore-input` stay too.
            let is_kept =
                |name: &DeviceName| manifest_version != status.manifest_version || name.0.contains(':');
            let added = names.iter().filter(|name| is_kept(name) && !known.contains(name));
            known.iter().copied().chain(added).map(ToString::to_string).collect()
        };
        let client = arguments.acknowledgment.configure_client(client)?;
        let listed = Vec::from_iter(selected.iter().map(ToString::to_string));
        let (report, suspended) = match command {
            Some(command) => (client.submit_command(command).await?, listed),
            None if is_complete && status.operator.decided_suspension.is_none() => {
                (client.set_suspension(&key, &listed).await?, listed)
            }
            None => client.update_suspension(&key, edit_list).await?,
        };
        Ok(Summary { report, suspended: suspended.into_iter().map(DeviceName).collect() })
    })?;
    context.print_result(&summary, || {
        let names =
            if summary.suspended.is_empty() { "none".into() } else { format_devices(&summary.suspended) };
        format!("suspended devices: {names}\n{}", summary.report.message)
    })?;
    Ok(arguments.acknowledgment.get_outcome(&summary.report))
}
