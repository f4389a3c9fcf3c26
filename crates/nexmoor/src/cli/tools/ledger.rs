//! `nexmoor record`, `export` and `verify`: the ledger of binding rounds and deliveries.

use std::fmt::Write as _;
use std::io::Write as _;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use anyhow::Context as _;
use nexmoor_agent::ClientError;
use nexmoor_ledger::{
    AgentSource, BillingPeriod, ExportOptions, ExportReport, GapState, Grouping, Ledger, LedgerError,
    MissingReports, POLL_INTERVAL, Recorder, RecorderEvent, UnconfirmedCycle, Verification, export_csv,
    export_links, format_time, list_pending_cycles, parse_time, serve_metrics,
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
    /// Serve the whole fleet's Prometheus metrics at this address, under /metrics and without authentication
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn format_cycles([first, last]: [u64; 2]) -> String {
    if first == last { format!("cycle {first}") } else { format!("cycles {first} to {last}") }
}

fn format_roundless_cycles(bounds: [u64; 2]) -> String {
    format!("{} had no binding round, so nothing was handed out", format_cycles(bounds))
}

fn format_event(event: &RecorderEvent) -> String {
    match event {
        RecorderEvent::Recorded(row) => {
            format!("recorded cycle {}, which began at {}", row.cycle, format_time(row.start_unix_s))
        }
        RecorderEvent::Corrected { cycle } => {
            format!("corrected cycle {cycle} with late results")
        }
        RecorderEvent::Delayed { cycle, cause } => format!("cycle {cycle} is delayed: {cause}"),
        RecorderEvent::NoRound { first_cycle, last_cycle } => {
            format_roundless_cycles([*first_cycle, *last_cycle])
        }
        RecorderEvent::ReportsRefused { report_count } => {
            format!(
                "warning: {report_count} delivery reports were refused, since no device of a known manifest has signed them"
            )
        }
        RecorderEvent::FileUnavailable { cause } => format!("warning: {cause}"),
        RecorderEvent::VersionReissued { version } => {
            format!(
                "warning: the agent runs a second manifest with version {version}, as after a rollback; the ledger keeps both"
            )
        }
        RecorderEvent::FileReplaced => {
            "warning: the ledger was deleted, moved or overwritten; recording continues \
            under the same name, from the oldest cycle that the sites hold"
                .into()
        }
    }
}

/// Prints a line to standard error. The log may be on a full disk, which must not end the recording.
pub(super) fn print_notice(text: &str) {
    let _ = writeln!(io::stderr(), "{text}");
}

pub(super) fn record_rounds(arguments: RecordArguments, context: &Context) -> anyhow::Result<Outcome> {
    let mut source = AgentSource::new(arguments.connection.build_client()?)?;
    let mut recorder = Recorder::open(&arguments.ledger)?;
    if let Some(address) = arguments.metrics_address {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot bind --metrics-address {address}"))?;
        print_notice(&format!("serving metrics at http://{}/metrics", listener.local_addr()?));
        serve_metrics(arguments.ledger.clone(), listener)?;
    }
    let (interruption, mut is_agent_down) = (Interruption::register_handlers()?, false);
    print_notice(&format!("recording to {}; press Ctrl-C to stop", arguments.ledger.display()));
    while !interruption.is_requested() {
        let event = match recorder.advance_recording(&mut source, &context.registry) {
            Ok(event) => {
                if std::mem::take(&mut is_agent_down) {
                    print_notice("the agent replies again");
                }
                event
            }
            Err(LedgerError::Agent(
                error @ (ClientError::NoReply { .. } | ClientError::Refused { status: 429 | 500.., .. }),
            )) => {
                if !std::mem::replace(&mut is_agent_down, true) {
                    print_notice(&format!("warning: {error}; retrying"));
                }
                recorder.take_event()
            }
            Err(error) => return Err(error.into()),
        };
        if let Some(Err(error)) = event.map(|event| context.print_result(&event, || format_event(&event)))
            && error.kind() == io::ErrorKind::BrokenPipe
        {
            return Err(error.into());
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
    Link,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TotalArgument {
    Day,
    Month,
}

#[derive(clap::Args)]
struct IntervalArguments {
    /// The start of the interval to cover, as a UTC date or time such as 2027-06-01 [default: the first cycle]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<f64>,
    /// The end of that interval, which is not part of it [default: after the last cycle]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<f64>,
}

impl IntervalArguments {
    fn get_interval(&self) -> anyhow::Result<Range<f64>> {
        let interval_s = self.from.unwrap_or(0.0)..self.before.unwrap_or(f64::MAX);
        anyhow::ensure!(!interval_s.is_empty(), "--from must be earlier than --before");
        Ok(interval_s)
    }
}

/// Warns of the cycles in `interval_s` that wait to be moved into `ledger`, and returns whether there are any.
fn report_pending_cycles(ledger: &Path, interval_s: &Range<f64>) -> bool {
    let (cycle_count, path) = (list_pending_cycles(ledger, interval_s).len(), ledger.display());
    if cycle_count > 0 {
        eprintln!(
            "the ledger is incomplete: {cycle_count} cycles wait in {path}.pending; `nexmoor record {path}` moves them in"
        );
    }
    cycle_count > 0
}

/// Returns a line for each kind of report that `subject` lacks.
fn format_missing_reports(
    subject: &str,
    MissingReports { devices, backlog_cycle }: &MissingReports,
) -> String {
    let mut text = String::new();
    if let Some(cycle) = backlog_cycle {
        let _ = writeln!(
            text,
            "the {subject} is incomplete: the replicas hold delivery reports from cycle {cycle} on that the ledger lacks; \
             keep `nexmoor record` running until it has caught up"
        );
    }
    if !devices.is_empty() {
        let names = Vec::from_iter(devices.iter().take(MAX_LISTED_COUNT));
        let _ = writeln!(
            text,
            "the {subject} is incomplete: the ledger lacks delivery reports of {} devices, such as {names:?}. `nexmoor record` \
             fetches them from each device that it reaches within 35 days; for any other, read the valve's own meter",
            devices.len()
        );
    }
    text
}

#[derive(clap::Args)]
pub(super) struct ExportArguments {
    /// The file that `nexmoor record` wrote
    ledger: PathBuf,
    /// What one line covers: a device, a farm, with `cycle` the whole mesh, or with `link` a measured link as in links.csv
    #[arg(long, value_enum, default_value = "device")]
    by: GroupingArgument,
    /// Sum the volumes over each UTC day or month, instead of writing each cycle
    #[arg(long, value_enum)]
    total: Option<TotalArgument>,
    #[command(flatten)]
    interval: IntervalArguments,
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
            GroupingArgument::Device | GroupingArgument::Link => Grouping::Device,
            GroupingArgument::Farm => Grouping::Farm,
            GroupingArgument::Cycle => Grouping::Cycle,
        },
        total: arguments.total.map(|total| match total {
            TotalArgument::Day => BillingPeriod::Day,
            TotalArgument::Month => BillingPeriod::Month,
        }),
        interval_s: arguments.interval.get_interval()?,
        farm: arguments.farm,
        device: arguments.device,
        is_plain: arguments.plain,
    };
    let has_end = arguments.interval.before.is_some();
    let mut ledger = Ledger::open_for_reading(&arguments.ledger)?;
    if matches!(arguments.by, GroupingArgument::Link) {
        anyhow::ensure!(
            options.total.is_none() && arguments.interval.from.is_none(),
            "--by link writes the latest measurements before --before; leave out --total and --from"
        );
        match export_links(&mut ledger, &options, io::stdout().lock()) {
            Err(LedgerError::System(error)) => return Err(error.into()),
            Err(error) => return Err(error.into()),
            Ok(0) => {}
            Ok(count) => eprintln!(
                "note: {count} links have failed, are standby or are not measured yet, and have their planned values"
            ),
        }
        return Ok(Outcome::Success);
    }
    let ExportReport { volumes, gaps, unconfirmed_cycles, missing_reports, overrun_cycles, earlier_volume } =
        match export_csv(&mut ledger, &context.registry, &options, io::stdout().lock()) {
            // Only an unwrapped I/O error is recognized as a closed pipe.
            Err(LedgerError::System(error)) => return Err(error.into()),
            result => result?,
        };
    let unrecorded = Vec::from_iter(gaps.iter().filter(|gap| gap.state == GapState::NotRecorded));
    let has_pending_cycles = report_pending_cycles(&arguments.ledger, &options.interval_s);
    if volumes.unconfirmed > 0.0 {
        eprintln!(
            "note: the valves have reported {:.3}, and may have delivered up to {:.3} more; see the column unconfirmed",
            volumes.delivered, volumes.unconfirmed
        );
    }
    if earlier_volume > 0.0 {
        eprintln!(
            "note: the export omits {earlier_volume:.3} that were delivered before the ledger's first cycle. The previous \
             ledger lacks those whose reports came late; run `nexmoor record` on that file for a few cycles to add them"
        );
    }
    if volumes.recovered > 0.0 {
        eprintln!(
            "note: the ledger lacks the reports of {:.3} of the delivered volume, which counts in the cycle of each \
             device's next report, and may also be unconfirmed in its own",
            volumes.recovered
        );
    }
    for UnconfirmedCycle { cycle, devices, is_incomplete } in &unconfirmed_cycles {
        let count = devices.len();
        if *is_incomplete {
            eprintln!(
                "the export is incomplete: cycle {cycle} lacks the receipts of {count} devices, which count as absent \
                 although they may have had their water: {devices:?}"
            );
        } else {
            eprintln!(
                "note: in cycle {cycle}, {count} devices were silent after their report, and count as absent: {devices:?}"
            );
        }
    }
    for cycle in &overrun_cycles {
        eprintln!(
            "the export is incomplete: the round of cycle {cycle} finished after that cycle, and the devices may not have \
             stated yet whether its water was released; export again after three more cycles"
        );
    }
    eprint!("{}", format_missing_reports("export", &missing_reports));
    let Some(first) = unrecorded.first() else {
        return Ok(
            if has_pending_cycles
                || !missing_reports.is_empty()
                || !overrun_cycles.is_empty()
                || unconfirmed_cycles.iter().any(|cycle| cycle.is_incomplete)
            {
                Outcome::Unmet
            } else {
                Outcome::Success
            },
        );
    };
    eprintln!(
        "the export is incomplete: the ledger lacks {} of its cycles, the first at {}; see the column {}",
        unrecorded.iter().map(|gap| gap.cycles.end - gap.cycles.start).sum::<u64>(),
        format_time(first.start_unix_s),
        if options.total.is_some() { "not_recorded_count" } else { "gap_state" }
    );
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    if has_end && options.interval_s.end > now_s {
        eprintln!(
            "note: --before is in the future, and cycles that have not run yet count as not recorded; omit \
             --before to export up to the latest recorded cycle"
        );
    }
    Ok(Outcome::Unmet)
}

#[derive(clap::Args)]
pub(super) struct VerifyArguments {
    /// The file that `nexmoor record` wrote
    ledger: PathBuf,
    /// The operator's own copy of manifest.bin, in any version
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    #[command(flatten)]
    interval: IntervalArguments,
}

fn format_verification(verification: &Verification) -> String {
    let Verification {
        valid_cycle_count,
        failures,
        valid_report_count,
        report_failures,
        missing_reports,
        gaps,
        gaps_without_round,
        gaps_without_result,
        unfinished_cycles,
        truncated_cycles,
        late_cycles,
        unconfirmed_cycles,
        incomplete_cycles,
        interval_unix_s,
        damage,
    } = verification;
    let mut text = format_missing_reports("ledger", missing_reports);
    if let Some(damage) = damage {
        let _ = writeln!(text, "the file is damaged, or was copied during a write: {damage}");
    }
    for (cycle, cause) in failures.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "cycle {cycle} is invalid: {cause}");
    }
    for (number, cause) in report_failures.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "delivery report {number} is invalid: {cause}");
    }
    for bounds in gaps.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "{} may have had a binding round that was never recorded, or was deleted",
            format_cycles(*bounds)
        );
    }
    for bounds in gaps_without_round.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "{}", format_roundless_cycles(*bounds));
    }
    for bounds in gaps_without_result.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "{} ended without an allocation, as a quorum of the devices state, and no device has claimed one",
            format_cycles(*bounds)
        );
    }
    for cycle in unfinished_cycles.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "cycle {cycle} lacks a later stage's result, as when the next round has replaced it"
        );
    }
    for cycle in truncated_cycles.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(text, "cycle {cycle} omits a result that a device has had");
    }
    for cycle in late_cycles.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "cycle {cycle} ended before some devices had its result, so their water was not released"
        );
    }
    let is_complete = |cycle: &&u64| !incomplete_cycles.contains(cycle);
    for cycle in unconfirmed_cycles.iter().filter(is_complete).take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "in cycle {cycle}, some devices were silent after their report, and count as absent"
        );
    }
    for cycle in incomplete_cycles.iter().take(MAX_LISTED_COUNT) {
        let _ = writeln!(
            text,
            "cycle {cycle} lacks the receipts of some devices, which count as absent; they and their neighbors have \
             not been reached since it ended, they were retired, or the receipts were deleted"
        );
    }
    let _ = writeln!(
        text,
        "valid delivery reports: {valid_report_count}, invalid ones: {}",
        report_failures.len()
    );
    if let Some([first, last]) = interval_unix_s.map(|bounds| bounds.map(format_time)) {
        let _ = writeln!(text, "the first valid cycle began at {first}, and the last at {last}");
    }
    text + &format!(
        "valid cycles: {valid_cycle_count}, invalid cycles: {}, gaps: {}, cycles without a binding round: {}",
        failures.len(),
        gaps.len(),
        gaps_without_round.iter().map(|[first, last]| last - first + 1).sum::<u64>()
    )
}

pub(super) fn verify_ledger(arguments: VerifyArguments, context: &Context) -> anyhow::Result<Outcome> {
    let manifest = fs::read(&arguments.manifest).with_context(|| arguments.manifest.display().to_string())?;
    let (mut ledger, spinner) =
        (Ledger::open_for_reading(&arguments.ledger)?, start_spinner("recomputing the ledger"));
    let verification = nexmoor_ledger::verify_ledger(
        &mut ledger,
        manifest,
        &context.registry,
        &arguments.interval.get_interval()?,
    )?;
    spinner.finish_and_clear();
    context.print_result(&verification, || format_verification(&verification))?;
    let is_valid = !report_pending_cycles(&arguments.ledger, &arguments.interval.get_interval()?)
        && verification.truncated_cycles.is_empty()
        && verification.incomplete_cycles.is_empty()
        && verification.failures.is_empty()
        && verification.report_failures.is_empty()
        && verification.missing_reports.is_empty()
        && verification.gaps.is_empty()
        && verification.damage.is_none();
    anyhow::ensure!(!is_valid || verification.valid_cycle_count > 0, "the ledger holds no cycle");
    Ok(if is_valid { Outcome::Success } else { Outcome::Unmet })
}
