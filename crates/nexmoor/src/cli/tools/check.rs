//! `nexmoor check`: judges a history.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use nexmoor_plan::Deployment;
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::history::{HistoryEvent, HistoryFormat};
use nexmoor_testbed::names::DeviceNames;

use super::input_files::InputArguments;
use super::spinner::start_spinner;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The scenario's directory
    scenario: PathBuf,
    /// The history, or one for each machine of the run
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    input: InputArguments,
    /// The limit on the slowest device's time to settle, in every cycle
    #[arg(long)]
    deadline_s: Option<f64>,
    /// The limit on the median device's traffic, in every cycle
    #[arg(long)]
    median_kb: Option<f64>,
    /// Earlier cycles need not settle
    #[arg(long, default_value_t = 0)]
    first_cycle: usize,
    /// The honest mesh is 3-robust, so every honest device must settle
    #[arg(long)]
    robust: bool,
    /// Accept a round that uses a device's unacknowledged input in place of its last acknowledged one
    #[arg(long)]
    allow_stored_inputs: bool,
    /// Require no device to settle
    #[arg(long)]
    safety_only: bool,
}

/// Reads the events of all `paths`.
pub(super) fn read_histories(
    deployment: &Deployment,
    paths: &[impl AsRef<Path>],
) -> anyhow::Result<Vec<HistoryEvent>> {
    let names = DeviceNames::new(deployment.devices.iter().map(|device| device.name.as_str()));
    let format = HistoryFormat::new(names, &deployment.workflow);
    let mut events = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let read_file = || anyhow::Ok(format.read_events(BufReader::new(File::open(path)?))?);
        events.extend(read_file().with_context(|| path.display().to_string())?);
    }
    Ok(events)
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let spinner = start_spinner("checking the history");
    let scenario = arguments.input.read_scenario(&arguments.scenario)?;
    let options = CheckOptions {
        deadline_s: arguments.deadline_s.unwrap_or(f64::INFINITY),
        median_kb: arguments.median_kb.unwrap_or(f64::INFINITY),
        first_cycle: arguments.first_cycle,
        is_robust: arguments.robust,
        allows_stored_inputs: arguments.allow_stored_inputs,
        is_safety_only: arguments.safety_only,
        ..CheckOptions::default()
    };
    let report =
        check_history(&scenario, &read_histories(&scenario.deployment, &arguments.histories)?, &options)?;
    spinner.finish_and_clear();
    context.print_result(&report, || report.to_string())?;
    Ok(if report.is_passed() { Outcome::Success } else { Outcome::Unmet })
}
