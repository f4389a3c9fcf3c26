//! `nexmoor simulate`: runs a scenario in virtual time, and prints the figures of each cycle.

use std::fmt::Write as _;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context as _;
use indicatif::{ProgressBar, ProgressStyle};
use nexmoor_testbed::check::{
    CheckOptions, OnTimeCounts, OnTimeShares, check_history, is_irrigation_workflow,
};
use nexmoor_testbed::history::{HistoryEvent, HistoryFormat};
use nexmoor_testbed::monitor::IterateSample;
use nexmoor_testbed::simulator::{
    CycleSummary, MessageCounts, RoundAccount, Simulation, SimulationOptions, TimerExpiry, TracedIterate,
};
use serde::Serialize;

use super::input_files::InputArguments;
use super::{Context, Outcome};

/// Fewer devices than this for each thread leave the threads waiting for each other.
const DEVICES_PER_THREAD: usize = 500;
/// See `journal/decisions/simulator.md`.
const MAX_DEFAULT_THREAD_COUNT: usize = 16;
const MAX_PRINTED_VIOLATION_COUNT: usize = 20;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The scenario's directory
    scenario: PathBuf,
    /// Write the history to this file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Decides every random event, so equal seeds give equal runs
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    input: InputArguments,
    /// Stop after this many cycles
    #[arg(long, value_name = "COUNT")]
    cycles: Option<NonZero<usize>>,
    /// The number of threads, which never changes the result [default: by mesh size and cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Also list the bytes that agents hand to their links, by kind of message
    #[arg(long)]
    messages: bool,
    /// Also print each expiry of an agent's timer, with its time and device
    #[arg(long)]
    timers: bool,
    /// Also print each cycle's rounds, the times of their steps, the critical path, and the bytes by kind
    #[arg(long)]
    trace_rounds: bool,
    /// With --trace-rounds: write every transmission, arrival and timer expiry to this file, as tab-separated values
    #[arg(long, value_name = "FILE", requires = "trace_rounds")]
    trace_file: Option<PathBuf>,
    /// Write each update of an iteration to this file, as JSON Lines, with its count and residual
    #[arg(long, value_name = "FILE")]
    trace_iterations: Option<PathBuf>,
}

#[derive(Serialize)]
struct TimerReport<'a> {
    time_s: f64,
    device: &'a str,
    timer: nexmoor_core::Timer,
}

#[derive(Serialize)]
struct IterateReport<'a> {
    time_s: f64,
    device: &'a str,
    stage: &'a str,
    is_binding: bool,
    unit: u32,
    count: u32,
    residual: Option<f64>,
    values: Vec<f64>,
}

#[derive(Serialize)]
struct CycleReport {
    #[serde(flatten)]
    summary: CycleSummary,
    #[serde(skip_serializing_if = "MessageCounts::is_empty")]
    messages: MessageCounts,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<RoundAccount>,
}

#[derive(Default, Serialize)]
struct RunReport {
    seed: u64,
    device_count: usize,
    wall_time_s: f64,
    event_count: u64,
    sent_frame_count: u64,
    refused_frame_count: u64,
    collision_count: u64,
    half_duplex_loss_count: u64,
    channel_access_failure_count: u64,
    max_cpu_time_s: f64,
    max_pending_bytes: usize,
    #[serde(flatten)]
    shares: OnTimeShares,
    /// False for a workflow that the central solver does not cover.
    is_history_checked: bool,
    violation_count: usize,
    violations: Vec<String>,
}

fn print_timer_expiries(simulation: &mut Simulation, context: &Context) -> anyhow::Result<()> {
    for TimerExpiry { time_s, node, timer } in simulation.take_timer_expiries() {
        let device = simulation.get_mesh().get_manifest().devices[node.to_index()].name.as_str();
        let report = TimerReport { time_s, device, timer };
        context.print_result(&report, || format!("{time_s:10.3} s  device {device}  {timer:?}"))?;
    }
    Ok(())
}

fn write_iterates(simulation: &mut Simulation, file: &mut impl Write) -> std::io::Result<()> {
    for TracedIterate { time_s, node, sample } in simulation.take_iterates() {
        let (manifest, IterateSample { stage_index, is_binding, unit, count, residual, values }) =
            (simulation.get_mesh().get_manifest(), sample);
        let (device, stage) =
            (&manifest.devices[node.to_index()].name, &manifest.workflow.stages[stage_index].name);
        serde_json::to_writer(
            &mut *file,
            &IterateReport { time_s, device, stage, is_binding, unit, count, residual, values },
        )?;
        writeln!(file)?;
    }
    file.flush()
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Creates the file at `path`, if there is one.
fn create_output(path: Option<&Path>) -> anyhow::Result<Option<(BufWriter<File>, &Path)>> {
    let create =
        |path| Ok((BufWriter::new(File::create(path).with_context(|| describe_write_error(path))?), path));
    path.map(create).transpose()
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let start = Instant::now();
    let mut scenario = arguments.input.read_scenario(&arguments.scenario)?;
    scenario.cycle_count = scenario.cycle_count.min(arguments.cycles.map_or(usize::MAX, NonZero::get));
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let default_thread_count =
        (scenario.get_node_count() / DEVICES_PER_THREAD).clamp(1, core_count.min(MAX_DEFAULT_THREAD_COUNT));
    let options = SimulationOptions {
        registry: context.registry.clone(),
        thread_count: arguments.threads.map_or(default_thread_count, usize::from),
        panics_on_violation: false,
        counts_messages: arguments.messages,
        traces_timers: arguments.timers,
        traces_rounds: arguments.trace_rounds,
        lists_traced_events: arguments.trace_file.is_some(),
        traces_iterations: arguments.trace_iterations.is_some(),
        has_waiting_clients: true,
        starts_over_radio: true,
        ..SimulationOptions::new(arguments.seed)
    };
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} simulated seconds, {elapsed}")?;
    let progress = ProgressBar::new(scenario.get_end_s().ceil() as u64).with_style(style);
    progress.tick();
    let mut simulation = Simulation::with_options(&scenario, options)?;
    let format = HistoryFormat::from_manifest(simulation.get_mesh().get_manifest());
    let mut trace_file = create_output(arguments.trace_file.as_deref())?;
    let mut history_file = create_output(arguments.history.as_deref())?;
    let mut iterates_file = create_output(arguments.trace_iterations.as_deref())?;

    let is_checkable = is_irrigation_workflow(&scenario.deployment.workflow);
    let (mut checked_events, mut on_time_counts) = (Vec::new(), Vec::new());
    for cycle in 0..scenario.cycle_count {
        let end_s = (cycle + 1) as f64 * scenario.get_cycle_duration_s();
        while simulation.get_time_s() < end_s {
            simulation.run_until(end_s.min(simulation.get_time_s() + 1.0));
            progress.set_position(simulation.get_time_s() as u64);
            if let Some((file, path)) = &mut iterates_file {
                write_iterates(&mut simulation, file).with_context(|| describe_write_error(path))?;
            }
            if arguments.timers {
                progress.suspend(|| print_timer_expiries(&mut simulation, context))?;
            }
        }
        if cycle + 1 == scenario.cycle_count {
            simulation.run_to_end();
        }
        let events = simulation.take_history();
        if let Some((file, path)) = &mut history_file {
            let result = events.iter().try_for_each(|event| format.write_event(file, event));
            result.and_then(|()| file.flush()).with_context(|| describe_write_error(path))?;
        }
        let summary = CycleSummary::compute(&scenario, simulation.get_mesh(), arguments.seed, cycle, &events);
        let account =
            arguments.trace_rounds.then(|| simulation.take_round_account(&scenario, cycle, &events));
        if let Some(((file, path), rows)) =
            trace_file.as_mut().zip(account.as_ref().and_then(|account| account.event_rows.as_ref()))
        {
            file.write_all(rows.as_bytes())
                .and_then(|()| file.flush())
                .with_context(|| describe_write_error(path))?;
        }
        on_time_counts.push(summary.on_time);
        let is_partial =
            |event: &HistoryEvent| matches!(event, HistoryEvent::Answer(answer) if !answer.is_settled());
        checked_events.extend(events.into_iter().filter(|event| is_checkable && !is_partial(event)));
        let report = CycleReport { summary, messages: simulation.take_message_counts(), account };
        progress
            .suspend(|| context.print_result(&report, || format_cycle(&report, scenario.get_node_count())))?;
    }
    progress.finish_and_clear();

    let options = CheckOptions { is_safety_only: true, requires_inputs: false, ..CheckOptions::default() };
    let check_report = check_history(&scenario, &checked_events, &options).ok().filter(|_| is_checkable);
    let history_violations = check_report.iter().flat_map(|report| &report.violations);
    let violations = (simulation.get_violations().iter().map(ToString::to_string))
        .chain(history_violations.map(|violation| violation.message.clone()));
    let report = RunReport {
        shares: OnTimeShares::from_counts(on_time_counts.into_iter()),
        is_history_checked: check_report.is_some(),
        violation_count: violations.clone().count(),
        violations: violations.take(MAX_PRINTED_VIOLATION_COUNT).collect(),
        seed: arguments.seed,
        wall_time_s: start.elapsed().as_secs_f64(),
        ..summarize_run(&simulation)
    };
    context.print_result(&report, || format_run(&report))?;
    Ok(if report.violation_count == 0 { Outcome::Success } else { Outcome::Unmet })
}

fn summarize_run(simulation: &Simulation) -> RunReport {
    let mut report =
        RunReport { device_count: simulation.get_mesh().get_node_count(), ..RunReport::default() };
    for statistics in simulation.get_mesh().get_nodes().map(|node| simulation.get_statistics(node)) {
        report.event_count += statistics.event_count;
        report.sent_frame_count += statistics.sent_frame_count;
        report.refused_frame_count += statistics.refused_frame_count;
        report.collision_count += statistics.collision_count;
        report.half_duplex_loss_count += statistics.half_duplex_loss_count;
        report.channel_access_failure_count += statistics.channel_access_failure_count;
        report.max_cpu_time_s = report.max_cpu_time_s.max(statistics.cpu_time_s);
        report.max_pending_bytes = report.max_pending_bytes.max(statistics.max_pending_bytes);
    }
    report
}

fn format_cycle(CycleReport { summary, messages, account }: &CycleReport, device_count: usize) -> String {
    let CycleSummary { cycle, honest_count, quiet_s, round_count, .. } = summary;
    let mut text = format!(
        "cycle {cycle}: {honest_count} honest devices, quiet from {quiet_s:.2} s, rounds: {round_count}\n"
    );
    for stage in &summary.stages {
        let _ = write!(text, "  {:<16} {:>6} settled", stage.stage, stage.settled_count);
        if let Some(time) = stage.settle_s {
            let _ = write!(text, "  p50 {:6.2} s  max {:6.2} s", time.p50, time.max);
        }
        for (reason, count) in &stage.partial_counts {
            let _ = write!(text, "  {count} {}", serde_json::json!(reason).as_str().unwrap_or_default());
        }
        text.push('\n');
    }
    let OnTimeCounts { required_count, on_time_count, input_count, acknowledged_count } = summary.on_time;
    let _ = writeln!(
        text,
        "  {on_time_count} of {required_count} required devices on time, \
         {acknowledged_count} of {input_count} inputs acknowledged in time"
    );
    if let Some(bytes) = summary.sent_bytes {
        let _ = writeln!(
            text,
            "  {:<31}  p50 {:6.1} kB max {:6.1} kB",
            "sent by a device",
            bytes.p50 / 1e3,
            bytes.max / 1e3
        );
    }
    if let Some(flood_s) = summary.flood_s {
        let ratio = summary.flood_ratio.map(|ratio| format!("; settling took {ratio:.1} times that"));
        let _ = writeln!(text, "  one frame floods the mesh in {flood_s:.2} s{}", ratio.unwrap_or_default());
    }
    let mut kinds: Vec<_> = messages.iter().collect();
    kinds.sort_by_key(|(_, count)| std::cmp::Reverse(count.byte_count));
    for (kind, count) in kinds {
        let [message_count, byte_count] =
            [count.message_count, count.byte_count].map(|total| total as f64 / device_count as f64);
        let _ = writeln!(
            text,
            "    {kind:<38} {byte_count:9.0} bytes in {message_count:7.1} messages per device"
        );
    }
    text + &account.as_ref().map(ToString::to_string).unwrap_or_default()
}

fn format_run(report: &RunReport) -> String {
    let RunReport {
        seed,
        device_count,
        wall_time_s,
        sent_frame_count,
        refused_frame_count,
        collision_count,
        half_duplex_loss_count,
        channel_access_failure_count,
        max_pending_bytes,
        shares,
        violation_count,
        ..
    } = report;
    let verdict = match report.is_history_checked {
        true => format!("violations: {violation_count}"),
        false => format!(
            "the values were not checked, since the central solver covers only the built-in workflow without state or \
             groups; {violation_count} violations of the protocol's invariants"
        ),
    };
    format!(
        "{device_count} devices, seed {seed}: {sent_frame_count} frames sent, \
         {refused_frame_count} refused by a full queue, {collision_count} collisions, \
         {half_duplex_loss_count} half-duplex losses, {channel_access_failure_count} channel access failures, \
         at most {max_pending_bytes} bytes pending, \
         {wall_time_s:.1} s of wall time\n{shares}\n{verdict}\n{}",
        report.violations.join("\n")
    )
}
