//! `nexmoor plan`: from an operator's files to keys, a signed manifest and one directory per device.

mod changes;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, ensure};
use nexmoor_agent::DeviceName;
use nexmoor_core::Manifest;
use nexmoor_core::manifest::Device;
use nexmoor_plan::{
    AllotmentReport, DerivedFile, DeviceSpec, KeySource, NewEpoch, Report, ScheduleChange, build_plan,
};
use serde::Serialize;

use self::changes::FleetChanges;
use super::accepted_losses::LossArguments;
use super::input_files::InputArguments;
use super::plan_directory::PlanDirectory;
use super::spinner::start_spinner;
use super::{Context, Outcome};

/// The archived plans whose `--set` options the mesh may still run. An earlier one needs `--running-version`.
const RECENT_PLAN_COUNT: usize = 16;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The directory with nodes.csv, links.csv, an optional workflow.toml, and the files that the workflow names
    input_directory: PathBuf,
    /// Where to write the plan. If it holds an earlier plan, this one is its next version and keeps its keys
    #[arg(long = "out", short, value_name = "DIRECTORY", required_unless_present = "dry_run")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    input: InputArguments,
    /// Issue new keys to a device whose hardware was replaced, lost or stolen. Its old keys stop working
    #[arg(long = "replace", value_name = "NAME")]
    replaced: Vec<String>,
    /// Continue after a loss too large for any quorum. Every device that will not get this plan must be stopped
    #[arg(long)]
    new_epoch: bool,
    /// Keep these devices out of all committees, until they are replaced or another epoch begins
    #[arg(long, value_name = "NAME", num_args = 1.., requires = "new_epoch")]
    lost: Vec<String>,
    /// Keep these devices, which are down, out of all committees until the next plan or rotation
    #[arg(long = "avoid", value_name = "NAME", num_args = 1..)]
    avoided: Vec<String>,
    #[command(flatten)]
    losses: LossArguments,
    /// Keep the former period and schedule_offset for this long, in which the mesh must get the plan [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = nexmoor_plan::parse_duration)]
    schedule_delay: Option<Duration>,
    /// Compare with this manifest version and continue its cycle numbers, because the later plans never took effect
    #[arg(long, value_name = "VERSION")]
    running_version: Option<u32>,
    /// Give devices without an address the loopback ports from PORT up, to run the mesh on one machine
    #[arg(long, value_name = "PORT")]
    base_port: Option<NonZeroU16>,
    /// The most extra links and repeaters that the report suggests
    #[arg(long, value_name = "COUNT", default_value_t = nexmoor_plan::DEFAULT_SUGGESTION_COUNT)]
    suggest_links: usize,
    /// Print the report and write nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    report: Report<DeviceName>,
    /// What was ignored, converted or defaulted in the input files.
    input_notes: Vec<String>,
    /// The path of the wells file that this plan adds to the input files, unless it is a dry run.
    derived_wells_file: Option<String>,
    allotments: Vec<AllotmentReport>,
    /// `None` for a mesh's first plan.
    changes: Option<FleetChanges>,
    /// Whether `nexmoor start` has to follow `nexmoor update-manifest`.
    needs_start: bool,
    /// The Unix time from which the cycles of a new epoch have binding rounds.
    epoch_start_s: Option<u64>,
    /// `None` in a dry run.
    output_directory: Option<String>,
}

impl Summary {
    fn format_text(&self) -> String {
        let mut text = format!("{}\n", self.report);
        if !self.input_notes.is_empty() {
            text += &format!("Input files:\n  {}\n\n", self.input_notes.join("\n  "));
        }
        if !self.allotments.is_empty() {
            let lines = self.allotments.iter().map(|allotment| format!("  {allotment}\n"));
            text += &format!("Allotments:\n{}\n", String::from_iter(lines));
        }
        if let Some(changes) = &self.changes {
            text += &changes.to_string();
        }
        if let Some(start_s) = self.epoch_start_s {
            text += &format!(
                "New epoch: binding rounds resume with the next cycle, at Unix time {start_s}. Every device that \
                 will not get this plan must be stopped now.\n"
            );
        }
        if let Some(path) = &self.derived_wells_file {
            let verb = if self.output_directory.is_some() { "Wrote" } else { "Would write" };
            text += &format!(
                "{verb} {path}, which keeps each device at its matrix row. Keep it with the input files.\n"
            );
        }
        text + &match &self.output_directory {
            Some(directory) if self.needs_start => format!(
                "Wrote {directory}. Start the added and replaced devices from {directory}/devices/NAME, then run\n\
                 `nexmoor update-manifest {directory}` and `nexmoor start {directory}` at any other agent."
            ),
            Some(directory) if self.changes.as_ref().is_some_and(|changes| !changes.has_new_devices()) => {
                format!("Wrote {directory}. Run `nexmoor update-manifest {directory}` at any agent.")
            }
            Some(directory) if self.changes.is_some() => format!(
                "Wrote {directory}. Start the added and replaced devices from {directory}/devices/NAME, then run\n\
                 `nexmoor update-manifest {directory}` at any other agent."
            ),
            Some(directory) => format!(
                "Wrote {directory}. Each device needs only its own directory, {directory}/devices/NAME.\n\
                 Once the agents run, start the mesh with `nexmoor start {directory}`.\n\
                 Back up {directory}/operator.key and never copy it to a device."
            ),
            None => "Dry run: nothing was written.".into(),
        }
    }
}

/// Gives each device without an address its previous one, so that running agents keep theirs, or else the lowest
/// unused loopback port from `base_port`.
fn fill_addresses(
    devices: &mut [DeviceSpec],
    previous: &[Device],
    base_port: Option<NonZeroU16>,
) -> anyhow::Result<()> {
    let mut used: HashSet<String> = devices.iter().filter_map(|device| device.address.clone()).collect();
    let mut kept: HashMap<_, _> = (previous.iter())
        .filter_map(|device| {
            let address = device.address.as_ref()?.to_string();
            used.insert(address.clone()).then_some((device.name.as_str(), address))
        })
        .collect();
    let ports = base_port.into_iter().flat_map(|port| port.get()..=u16::MAX);
    let mut unused = ports.map(|port| format!("127.0.0.1:{port}")).filter(|address| !used.contains(address));
    for device in devices.iter_mut().filter(|device| device.address.is_none()) {
        device.address = kept.remove(device.name.as_str()).or_else(|| unused.next());
        ensure!(
            device.address.is_some() || base_port.is_none(),
            "no port is left for device {}; lower --base-port",
            device.name
        );
    }
    Ok(())
}

/// Returns the `--set` options of `previous`, and the latest value of each that a recent plan has omitted without consent.
/// The mesh has refused such a plan, and still runs that option.
fn list_recent_overrides(output: &PlanDirectory, previous: &Manifest) -> BTreeMap<String, String> {
    let versions = output.list_archived_versions();
    let recent_versions = &versions[versions.len().saturating_sub(RECENT_PLAN_COUNT)..];
    let mut overrides = BTreeMap::new();
    for earlier in recent_versions.iter().filter_map(|version| output.read_version(previous, *version).ok()) {
        if let Err(error) = previous.check_consent(&earlier, previous.list_omitted_overrides(&earlier)) {
            let mut options = earlier.lineage.ancestry.overrides;
            overrides.extend(error.losses.iter().filter_map(|loss| options.remove_entry(&loss.name)));
        }
    }
    overrides.extend(previous.lineage.ancestry.overrides.clone());
    overrides
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments {
        input_directory,
        output_directory,
        input,
        replaced,
        new_epoch,
        lost,
        avoided,
        base_port,
        dry_run,
        ..
    } = arguments;
    let spinner = start_spinner("planning");
    let output = output_directory.as_deref().map(PlanDirectory::open).transpose()?;
    let previous = output.as_ref().map(PlanDirectory::read_plan).transpose()?.flatten();
    let previous = previous.as_ref();
    ensure!(
        previous.is_some() || (replaced.is_empty() && !new_epoch && arguments.running_version.is_none()),
        "--replace, --new-epoch and --running-version need an earlier plan in the directory that --out names"
    );
    ensure!(
        previous.is_some() || avoided.is_empty(),
        "--avoid needs an earlier plan in the directory that --out names"
    );
    let (mut deployment, derived_wells, input_notes) =
        input.read_deployment(&input_directory, previous.map(|(_, manifest)| manifest))?;
    deployment.radio =
        deployment.radio_settings.build_planned_radio(previous.map(|(_, manifest)| manifest.radio));
    let previous_devices = previous.map(|(_, manifest)| manifest.devices.as_slice());
    fill_addresses(&mut deployment.devices, previous_devices.unwrap_or_default(), base_port)?;
    let unix_time = SystemTime::UNIX_EPOCH.elapsed()?;
    deployment.new_epoch = new_epoch.then_some(NewEpoch { unix_time, lost });
    deployment.unix_time = Some(unix_time);
    deployment.avoided = avoided;
    deployment.accepted_losses = arguments.losses.into_names();
    deployment.recorded_overrides = input.get_set_options().iter().cloned().collect();
    let running = (output.as_ref().zip(previous).zip(arguments.running_version))
        .map(|((output, (_, previous)), version)| output.read_version(previous, version));
    deployment.running_manifest = running.transpose()?;
    if let Some((output, (_, previous))) = output.as_ref().zip(previous) {
        let overrides = match &deployment.running_manifest {
            Some(running) => running.lineage.ancestry.overrides.clone(),
            None => list_recent_overrides(output, previous),
        };
        deployment.accepted_losses.extend(input.list_redundant_overrides(
            &input_directory,
            previous,
            overrides,
        ));
    }
    deployment.schedule_change = ScheduleChange {
        unix_time: arguments.schedule_delay.map(|delay| unix_time.saturating_add(delay)),
        running_policy: deployment.running_manifest.as_ref().map(|manifest| manifest.workflow.policy.clone()),
    };

    let key_source = previous.map_or(KeySource::Random, |(operator_key, manifest)| KeySource::Previous {
        operator_key,
        manifest,
        replaced: &replaced,
    });
    let plan = build_plan(&deployment, &context.registry, key_source)?;
    let manifest = plan.mesh.get_manifest();
    let running = deployment.running_manifest.as_ref().or(previous.map(|(_, previous)| previous));
    let changes = (previous.zip(running))
        .map(|((_, previous), running)| FleetChanges::from_manifests(previous, running, manifest, unix_time));
    if let Some(output) = output.as_ref().filter(|_| !dry_run) {
        derived_wells.iter().try_for_each(DerivedFile::write_file)?;
        let obsolete = changes.iter().flat_map(|changes| changes.replaced.iter().chain(&changes.retired));
        output
            .write_plan(&plan, previous.map(|(_, manifest)| manifest), obsolete)
            .context("the plan is incomplete; fix the cause and run the command again")?;
    }
    let summary = Summary {
        report: Report::build_with_suggestions(&plan, arguments.suggest_links, DeviceName),
        input_notes,
        derived_wells_file: derived_wells.map(|file| file.path.display().to_string()),
        allotments: AllotmentReport::list_reports(manifest, running, unix_time),
        changes,
        needs_start: previous.is_some() && nexmoor_core::founding::needs_start(&plan.mesh, None),
        epoch_start_s: (plan.mesh.get_manifest().lineage.epoch)
            .filter(|_| new_epoch)
            .map(|epoch| epoch.start_time.as_secs()),
        output_directory: output_directory.filter(|_| !dry_run).map(|path| path.display().to_string()),
    };
    spinner.finish_and_clear();
    let warning = output.map(|output| output.format_recovery_key_warning()).unwrap_or_default();
    context.print_result(&summary, || summary.format_text() + &warning)?;
    Ok(Outcome::Success)
}
