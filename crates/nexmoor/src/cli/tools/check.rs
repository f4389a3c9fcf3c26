//! `nexmoor check`: judges a history.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use nexmoor_plan::Deployment;
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::history::{HistoryEvent, HistoryFormat, HistoryParser};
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
    /// Also write the histories to this new file, with the replica_read events that span machines
    #[arg(long, value_name = "FILE")]
    merged_history: Option<PathBuf>,
    #[command(flatten)]
    input: InputArguments,
    /// The limit on the slowest device's time to settle, in every cycle; with --on-time, the deadline [default: 30]
    #[arg(long, value_parser = parse_limit)]
    deadline_s: Option<f64>,
    /// The limit on the median device's traffic, in every cycle
    #[arg(long, value_parser = parse_limit)]
    median_kb: Option<f64>,
    /// The limit on the busiest device's traffic, in every cycle
    #[arg(long, value_parser = parse_limit)]
    max_kb: Option<f64>,
    /// For faults or inputs that never stop: the share of required devices, over all cycles, that must settle the
    /// binding round by the deadline. 95% of their inputs must also be acknowledged within 10 s
    #[arg(long, value_name = "SHARE", value_parser = parse_share)]
    on_time: Option<f64>,
    /// Count any round of the cycle as on time, binding or not
    #[arg(long)]
    any_round: bool,
    /// The run has input_replicas = 0, so a lost disk may lose acknowledged inputs
    #[arg(long)]
    local_acks: bool,
    /// Earlier cycles need not settle
    #[arg(long, default_value_t = 0)]
    first_cycle: usize,
    /// The honest mesh is 3-robust, so every honest device must settle
    #[arg(long)]
    robust: bool,
    /// No effect: a round may always use an input that is newer than the last acknowledged one
    #[arg(long = "allow-stored-inputs", hide = true)]
    _allow_stored_inputs: bool,
    /// Require no device to settle
    #[arg(long)]
    safety_only: bool,
}

fn parse_limit(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|limit| *limit >= 0.0).ok_or("expected a number of at least 0")
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    parse_limit(text).ok().filter(|share| *share <= 1.0).ok_or("expected a share from 0 to 1, such as 0.97")
}

fn build_format(deployment: &Deployment) -> HistoryFormat {
    let names = DeviceNames::new(deployment.devices.iter().map(|device| device.name.as_str()));
    HistoryFormat::new(names, &deployment.workflow)
}

/// Reads the events of all `paths`.
pub(super) fn read_histories(
    deployment: &Deployment,
    paths: &[impl AsRef<Path>],
) -> anyhow::Result<Vec<HistoryEvent>> {
    let (mut parser, mut events) = (HistoryParser::new(build_format(deployment)), Vec::new());
    for path in paths.iter().map(AsRef::as_ref) {
        let mut read_file = || anyhow::Ok(parser.parse_lines(BufReader::new(File::open(path)?))?);
        events.extend(read_file().with_context(|| path.display().to_string())?);
    }
    events.extend(parser.derive_reads());
    Ok(events)
}

fn write_history(deployment: &Deployment, events: &[HistoryEvent], path: &Path) -> io::Result<()> {
    let (format, mut writer) = (build_format(deployment), BufWriter::new(File::create_new(path)?));
    events.iter().try_for_each(|event| format.write_event(&mut writer, event))?;
    writer.flush()
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let spinner = start_spinner("checking the history");
    let scenario = arguments.input.read_scenario(&arguments.scenario)?;
    let options = CheckOptions {
        deadline_s: arguments.deadline_s.unwrap_or(f64::INFINITY),
        median_kb: arguments.median_kb.unwrap_or(f64::INFINITY),
        first_cycle: arguments.first_cycle,
        is_robust: arguments.robust,
        max_kb: arguments.max_kb.unwrap_or(f64::INFINITY),
        min_on_time_share: arguments.on_time,
        counts_any_round: arguments.any_round,
        has_local_acknowledgments: arguments.local_acks,
        is_safety_only: arguments.safety_only,
        ..CheckOptions::default()
    };
    let events = read_histories(&scenario.deployment, &arguments.histories)?;
    if let Some(path) = &arguments.merged_history {
        write_history(&scenario.deployment, &events, path).with_context(|| path.display().to_string())?;
    }
    let report = check_history(&scenario, &events, &options)?;
    spinner.finish_and_clear();
    context.print_result(&report, || report.to_string())?;
    Ok(if report.is_passed() { Outcome::Success } else { Outcome::Unmet })
}
