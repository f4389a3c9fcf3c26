//! `nexmoor explain`: prints a recorded cycle's critical path, and the probable cause of its delay.

use std::path::PathBuf;

use anyhow::Context as _;
use nexmoor_ledger::{CycleExplanation, CycleOutcome, Ledger, PathStep, format_time, parse_time};
use serde::Serialize;

use super::{Context, Outcome};

const MAX_LISTED_COUNT: usize = 10;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The file that `nexmoor record` wrote
    ledger: PathBuf,
    /// The cycle's number, as in `export --by cycle` [default: the latest cycle]
    #[arg(long, value_name = "N")]
    cycle: Option<u64>,
    /// The cycle that ran at this UTC time, such as 2027-06-01T14:30
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "cycle")]
    at: Option<f64>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    explanation: CycleExplanation,
    /// The latest cycle with steps, if no cycle was selected and the latest one has none yet.
    latest_traced: Option<CycleExplanation>,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let mut ledger = Ledger::open_for_reading(&arguments.ledger)?;
    let latest_cycle = ledger.find_latest_explained_cycle()?;
    let cycle = match arguments.at {
        Some(unix_s) => ledger.locate_cycle(unix_s)?,
        None => arguments.cycle.or(latest_cycle).context("the ledger holds no cycle")?,
    };
    let explanation = ledger.explain_cycle(cycle)?.with_context(|| {
        let latest = latest_cycle.map(|latest| format!("; the latest cycle is {latest}")).unwrap_or_default();
        format!("the ledger has neither the round nor the steps of cycle {cycle}{latest}")
    })?;
    // A cycle's steps arrive up to a cycle after its round.
    let needs_steps = arguments.cycle.is_none() && arguments.at.is_none() && explanation.steps.is_empty();
    let latest_traced =
        match ledger.find_latest_traced_cycle()?.filter(|traced| needs_steps && *traced < cycle) {
            Some(traced) => ledger.explain_cycle(traced)?,
            None => None,
        };
    let report = Report { explanation, latest_traced };
    let explanations = || [&report.explanation].into_iter().chain(&report.latest_traced);
    context.print_result(&report, || Vec::from_iter(explanations().map(format_explanation)).join("\n\n"))?;
    Ok(if explanations().any(|explanation| explanation.is_late) { Outcome::Unmet } else { Outcome::Success })
}

fn format_step(PathStep { kind, path, sent_s, arrived_s }: &PathStep) -> String {
    let [sent, arrived] =
        [sent_s, arrived_s].map(|time_s| time_s.map(|time_s| format!("{time_s:.1}")).unwrap_or_default());
    let kind = serde_json::json!(kind).as_str().unwrap_or_default().replace('_', " ");
    format!("  {sent:>7} {arrived:>7}  {kind:<12}  {}", path.join(" > "))
}

/// Returns `title` and the first of `lines`, or nothing without any.
fn format_section(title: &str, lines: impl ExactSizeIterator<Item = String>) -> String {
    let (line_count, mut text) = (lines.len(), String::new());
    text.extend((line_count > 0).then(|| format!("\n\n{title}:")));
    text.extend(lines.take(MAX_LISTED_COUNT).map(|line| format!("\n  {line}")));
    text.extend(
        (line_count > MAX_LISTED_COUNT)
            .then(|| format!("\n  and {} more; --json lists all", line_count - MAX_LISTED_COUNT)),
    );
    text
}

fn format_explanation(explanation: &CycleExplanation) -> String {
    let CycleExplanation { cycle, deadline_s, is_late, cause, steps, links, absent_devices, devices, .. } =
        explanation;
    let verdict = match explanation.duration_s {
        _ if explanation.outcome == CycleOutcome::Failed => "ended without a full result".into(),
        _ if explanation.overdue_count > 0 => "was late: its result missed the cycle at some devices".into(),
        Some(duration_s) if *is_late => {
            format!("was late: it took {duration_s:.1} s, and the deadline is {deadline_s} s")
        }
        Some(duration_s) => {
            format!("was on time: it took {duration_s:.1} s, and the deadline is {deadline_s} s")
        }
        None if *is_late => "has no known result".into(),
        None => "took an unknown time".into(),
    };
    let mut text = format!(
        "Cycle {cycle}, which began at {}, {verdict}.\n{cause}",
        format_time(explanation.start_unix_s)
    );
    if !steps.is_empty() {
        text += "\n\ncritical path, in seconds from the end of the input window:\n     sent arrived  item          route";
        text.extend(steps.iter().map(|step| format!("\n{}", format_step(step))));
    }
    let links = links
        .iter()
        .map(|suspect| suspect.link.describe_link() + if suspect.is_new { ", since this cycle" } else { "" });
    let devices = devices.iter().map(|device| format!("{}: {}", device.device, device.problems.join(", ")));
    text + &format_section("faulty links, the most suspect first", links)
        + &format_section("absent devices", absent_devices.iter().cloned())
        + &format_section("devices with problems", devices)
}
