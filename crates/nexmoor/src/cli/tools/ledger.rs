//! `nexmoor record`, `export` and `verify`: the ledger of binding rounds.

use std::fmt::Write as _;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::Context as _;
use nexmoor_agent::ClientError;
use nexmoor_ledger::{
    AgentSource, ExportOptions, Grouping, Ledger, LedgerError, POLL_INTERVAL, Recorder, RecorderEvent,
    Verification, export_csv, format_time, parse_time,
};

use super::connection::ConnectionArguments;
use super::interruption::Interruption;
use super::spinner::start_spinner;
use super::{Context, Outcome};

const MAX_LISTED_COUNT: usize = 20;

#[derive(clap::Args)]
pub(super) struct RecordArguments {
    /// The SQLite file, which is created if it does not exist
    ledger: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn format_event(event: &RecorderEvent) -> String {
    match event {
        RecorderEvent::Recorded(row) => {
            format!("recorded cycle {}, which began at {}", row.cycle, format_time(row.start_unix_s))
        }
        RecorderEvent::Delayed { cycle, cause } => format!("cycle {cycle} is delayed: {cause}"),
    }
}

pub(super) fn record_rounds(arguments: RecordArguments, context: &Context) -> anyhow::Result<Outcome> {
    let mut source = AgentSource::new(arguments.connection.build_client()?)?;
    let mut recorder = Recorder::new(Ledger::open_for_writing(&arguments.ledger)?);
    let (interruption, mut is_agent_down) = (Interruption::register_handlers()?, false);
    eprintln!("recording to {}; press Ctrl-C to stop", arguments.ledger.display());
    while !interruption.is_requested() {
        match recorder.advance_recording(&mut source, &context.registry) {
            Ok(event) => {
                if std::mem::take(&mut is_agent_down) {
                    eprintln!("the agent replies again");
                }
                event.iter().try_for_each(|event| context.print_result(event, || format_event(event)))?;
            }
            Err(LedgerError::Agent(
                error @ (ClientError::NoReply { .. } | ClientError::Refused { status: 429 | 500.., .. }),
            )) => {
                if !std::mem::replace(&mut is_agent_down, true) {
                    eprintln!("warning: {error}; retrying");
                }
            }
            Err(error) => return Err(error.into()),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(Outcome::Success)
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum GroupingArgument {
    Device,
    Farm,
    Cycle,
}

#[derive(clap::Args)]
pub(super) struct ExportArguments {
    /// The file that `nexmoor record` wrote
    ledger: PathBuf,
    /// What one line covers, in one cycle
    #[arg(long, value_enum, default_value = "device")]
    by: GroupingArgument,
    /// Only the cycles that began at or after this UTC date or time, such as 2027-06-01
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<f64>,
    /// Only the cycles that began before this UTC date or time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<f64>,
    /// Only the devices of this farm
    #[arg(long)]
    farm: Option<String>,
    /// Only this device
    #[arg(long)]
    device: Option<String>,
    /// For a program, not a spreadsheet: write no byte order mark, and no apostrophe before names such as 0412
    #[arg(long)]
    plain: bool,
}

pub(super) fn export_ledger(arguments: ExportArguments, context: &Context) -> anyhow::Result<Outcome> {
    anyhow::ensure!(!context.is_json, "`export` writes CSV; leave out --json");
    let options = ExportOptions {
        grouping: match arguments.by {
            GroupingArgument::Device => Grouping::Device,
            GroupingArgument::Farm => Grouping::Farm,
            GroupingArgument::Cycle => Grouping::Cycle,
        },
        interval_s: arguments.from.unwrap_or(0.0)..arguments.before.unwrap_or(f64::MAX),
        farm: arguments.farm,
        device: arguments.device,
        is_plain: arguments.plain,
    };
    match export_csv(&mut Ledger::open_for_reading(&arguments.ledger)?, &options, io::stdout().lock()) {
        Ok(()) => Ok(Outcome::Success),
        // Only an unwrapped I/O error is recognized as a closed pipe.
        Err(LedgerError::System(error)) => Err(error.into()),
        Err(error) => Err(error.into()),
    }
}

#[derive(clap::Args)]
pub(super) struct VerifyArguments {
    /// The file that `nexmoor record` wrote
    ledger: PathBuf,
    /// The operator's own copy of manifest.bin, in any version
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
}

fn format_verification(Verification { valid_cycle_count, failures, gaps }: &Verification) -> String {
    let mut text = String::new();
    for (cycle, cause) in failures.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "cycle {cycle} is invalid: {cause}");
    }
    for [first, last] in gaps.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "cycles {first} to {last} were never recorded, or were deleted");
    }
    text + &format!(
        "valid cycles: {valid_cycle_count}, invalid cycles: {}, gaps: {}",
        failures.len(),
        gaps.len()
    )
}

pub(super) fn verify_ledger(arguments: VerifyArguments, context: &Context) -> anyhow::Result<Outcome> {
    let manifest = fs::read(&arguments.manifest).with_context(|| arguments.manifest.display().to_string())?;
    let (mut ledger, spinner) =
        (Ledger::open_for_reading(&arguments.ledger)?, start_spinner("recomputing the ledger"));
    let verification = nexmoor_ledger::verify_ledger(&mut ledger, manifest, &context.registry)?;
    spinner.finish_and_clear();
    context.print_result(&verification, || format_verification(&verification))?;
    Ok(if verification.failures.is_empty() && verification.gaps.is_empty() {
        Outcome::Success
    } else {
        Outcome::Unmet
    })
}
