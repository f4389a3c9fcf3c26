//! `nexmoor demo`: one irrigation cycle on real processes, with a lossy radio and corrupt devices.
//!
//! The answers come from the agents' HTTP API, and their errors are measured against the central solver.

use std::fmt::Write as _;
use std::io::{self, Write as _};

use anyhow::{Context as _, bail};
use nexmoor_agent::types::{AnswerList, AnswerReport};
use nexmoor_core::{NodeId, Round};
use nexmoor_dashboard::Source;
use nexmoor_testbed::check::{CheckOptions, Report, STAGE_NAMES, build_solver, check_history};
use nexmoor_testbed::cluster::{Cluster, ClusterOptions};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};
use nexmoor_testbed::scenario::Scenario;
use serde::Serialize;

use super::cluster::{SHORT_WARM_UP_S, watch_cluster};
use super::dashboard::ListenArguments;
use super::interruption::Interruption;
use super::{Context, Outcome};

const INPUT_WINDOW_S: f64 = 2.0;
const TIMEOUT_S: f64 = 45.0;
/// Lets the devices that need not settle receive the last result too.
const GRACE_S: f64 = 1.0;
const PROGRESS_INTERVAL_S: f64 = 0.5;
const SHOWN_SETTLED_COUNT: usize = 6;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The number of devices
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(8..=1000))]
    nodes: u16,
    /// Decides the mesh, the readings and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Open the dashboard, and keep the mesh running until Ctrl-C
    #[arg(long)]
    dashboard: bool,
    #[command(flatten)]
    listen: ListenArguments,
}

#[derive(Serialize)]
struct DeviceResult {
    #[serde(flatten)]
    list: AnswerList,
    is_corrupt: bool,
    /// The measured relative error of each settled answer.
    errors: Vec<Option<f64>>,
}

#[derive(Serialize)]
struct DemoResult {
    devices: Vec<DeviceResult>,
    excluded: Vec<String>,
    check: Report,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let scenario = generate_scenario(&GenerateOptions {
        cycle_count: 1,
        input_window_s: INPUT_WINDOW_S,
        corrupt_fraction: Some(0.05),
        ..GenerateOptions::new(Kind::Valley, arguments.nodes.into(), arguments.seed)
    })?;
    let corrupt_count = scenario.faults.iter().filter(|fault| fault.kind.is_corrupt_firmware()).count();
    eprintln!(
        "Starting {} agent processes on a 150 kbit/s radio with 20% loss and stalls. \
         {corrupt_count} have corrupt firmware.",
        scenario.get_node_count()
    );
    let interruption = Interruption::register_handlers()?;
    let options = ClusterOptions {
        seed: arguments.seed,
        warm_up_s: SHORT_WARM_UP_S,
        ..ClusterOptions::new(std::env::current_exe()?, context.registry.clone())
    };
    let mut cluster = Cluster::start(&scenario, options)?;
    let start_dashboard = || arguments.listen.start_dashboard(Source::from_cluster(cluster.clone())?, true);
    let dashboard = arguments.dashboard.then(start_dashboard).transpose()?;
    if let Some(dashboard) = &dashboard {
        eprintln!("The dashboard is at {}", dashboard.get_url());
    }

    let options = CheckOptions { requires_traffic: false, ..CheckOptions::default() };
    let (mut history, mut events) = (cluster.open_history()?, Vec::new());
    let (mut end_s, mut progress) = (TIMEOUT_S, (f64::NEG_INFINITY, String::new()));
    let is_finished = watch_cluster(&mut cluster, &interruption, |cluster| {
        events.extend(history.read_new_events()?);
        let (now_s, text) = (cluster.get_time_s(), format_progress(&events, scenario.get_node_count()));
        if now_s >= (progress.0 + PROGRESS_INTERVAL_S).max(0.0) && text != progress.1 {
            let _ = writeln!(io::stderr(), "{now_s:5.1} s  {text}");
            progress = (now_s, text);
        }
        if check_history(&scenario, &events, &options)?.is_passed() {
            end_s = end_s.min(now_s + GRACE_S);
        }
        Ok(now_s >= end_s)
    })?;
    if !is_finished {
        bail!("interrupted");
    }
    let result = collect_result(&cluster, &scenario, &events, check_history(&scenario, &events, &options)?)?;
    context.print_result(&result, || format_result(&result))?;
    if let Some(dashboard) = &dashboard {
        eprintln!("\nThe mesh is still running, at {}. Press Ctrl-C to stop it.", dashboard.get_url());
        watch_cluster(&mut cluster, &interruption, |_| Ok(false))?;
    }
    let has_crash = cluster.stop()?.list_unexpected_exits().iter().any(|exit| exit.is_crash);
    Ok(if result.check.is_passed() && !has_crash { Outcome::Success } else { Outcome::Unmet })
}

fn list_answers(events: &[HistoryEvent]) -> impl DoubleEndedIterator<Item = &AnswerEvent> {
    events
        .iter()
        .filter_map(|event| if let HistoryEvent::Answer(answer) = event { Some(answer) } else { None })
}

fn format_progress(events: &[HistoryEvent], node_count: usize) -> String {
    let mut is_settled = STAGE_NAMES.map(|_| vec![false; node_count]);
    list_answers(events)
        .for_each(|answer| is_settled[answer.stage_index][answer.node.to_index()] = answer.is_settled());
    let input_count = events
        .iter()
        .filter(|event| matches!(event, HistoryEvent::Input(input) if input.ack_s.is_some()))
        .count();
    let stages = STAGE_NAMES
        .iter()
        .zip(is_settled)
        .map(|(name, flags)| format!("{name} {:2}", flags.iter().filter(|flag| **flag).count()));
    format!("inputs saved {input_count:2}   devices settled: {}", Vec::from_iter(stages).join(", "))
}

fn collect_result(
    cluster: &Cluster,
    scenario: &Scenario,
    events: &[HistoryEvent],
    check: Report,
) -> anyhow::Result<DemoResult> {
    let is_corrupt = |node: NodeId| {
        scenario.faults.iter().any(|fault| fault.kind.is_corrupt_firmware() && fault.nodes.contains(&node))
    };
    let reference = list_answers(events).rfind(|answer| answer.is_settled() && !is_corrupt(answer.node));
    let (round, excluded) = reference.map_or((Round(0), &[][..]), |answer| (answer.round, &answer.excluded));
    let mut inputs = vec![None; scenario.get_node_count()];
    for event in events {
        if let HistoryEvent::ReplicaRead(read) = event
            && read.round == round
            && !excluded.contains(&read.node)
        {
            inputs[read.node.to_index()] = read.input.as_deref().and_then(|input| input.try_into().ok());
        }
    }
    let solution = build_solver(&scenario.deployment.workflow)?
        .solve_round(&inputs, reference.and_then(|answer| answer.parameters[0]));
    let mut devices = Vec::new();
    for node in cluster.get_mesh().get_nodes() {
        let client = cluster.get_client(node).context("the cluster lacks a device")?;
        // The user may have killed a device from the dashboard.
        let Ok(list) = cluster.block_on(client.list_answers()) else { continue };
        let measure_error = |(stage_index, answer): (usize, &AnswerReport)| {
            let value = answer.value.as_ref().filter(|_| answer.is_settled() && answer.round == round.0)?;
            solution.get_relative_error(stage_index, node.to_index(), *value.as_slice().first()?)
        };
        devices.push(DeviceResult {
            errors: list.answers.iter().enumerate().map(measure_error).collect(),
            is_corrupt: is_corrupt(node),
            list,
        });
    }
    let excluded =
        excluded.iter().map(|node| scenario.deployment.devices[node.to_index()].name.clone()).collect();
    Ok(DemoResult { devices, excluded, check })
}

fn format_result(DemoResult { devices, excluded, check }: &DemoResult) -> String {
    let honest = devices.iter().filter(|device| !device.is_corrupt);
    let (settled, partial): (Vec<_>, Vec<_>) =
        honest.partition(|device| device.list.answers.iter().all(AnswerReport::is_settled));
    let mut text =
        format!("\ndevice  {}  error    label\n", STAGE_NAMES.map(|name| format!("{name:>13}")).join("  "));
    let shown = settled
        .iter()
        .step_by(settled.len().div_ceil(SHOWN_SETTLED_COUNT).max(1))
        .chain(partial.iter().take(2));
    for DeviceResult { list, errors, .. } in shown {
        let values = list
            .answers
            .iter()
            .map(|answer| answer.value.as_ref().and_then(|value| value.as_slice().first()));
        let values: Vec<_> = values
            .map(|value| value.map_or(format!("{:>13}", "-"), |value| format!("{value:13.7}")))
            .collect();
        let error = errors
            .iter()
            .flatten()
            .copied()
            .reduce(f64::max)
            .map_or("-".into(), |error| format!("{error:.0e}"));
        let reason =
            list.answers.iter().find_map(|answer| answer.reason).map(|reason| serde_json::json!(reason));
        let label = reason
            .map_or("settled".into(), |reason| format!("partial ({})", reason.as_str().unwrap_or_default()));
        let _ = writeln!(text, "{:>6}  {}  {error:<7}  {label}", list.device, values.join("  "));
    }
    let _ =
        write!(text, "\nSettled:   {} of {} honest devices", settled.len(), settled.len() + partial.len());
    if let Some(time_s) = check.cycles.first().and_then(|cycle| cycle.settle_max_s) {
        let _ = write!(text, ", the slowest {time_s:.1} s after the input window");
    }
    if let Some(explanation) = partial
        .first()
        .and_then(|device| device.list.answers.iter().find_map(|answer| answer.explanation.as_ref()))
    {
        let _ = write!(
            text,
            "\nPartial:   {}. At device {}: {explanation}",
            partial.len(),
            partial[0].list.device
        );
    }
    let corrupt: Vec<_> = devices
        .iter()
        .filter(|device| device.is_corrupt)
        .map(|device| device.list.device.0.as_str())
        .collect();
    let excluded = if excluded.is_empty() { "none".into() } else { excluded.join(", ") };
    let _ = writeln!(
        text,
        "\nExcluded:  {excluded} (the devices with corrupt firmware are {})",
        corrupt.join(", ")
    );
    let errors = STAGE_NAMES.iter().zip(check.max_errors).map(|(name, error)| format!("{name} {error:.0e}"));
    let _ = writeln!(
        text,
        "Largest relative error against a central solver: {} (limit 1e-6)",
        Vec::from_iter(errors).join(", ")
    );
    if !check.is_passed() {
        let _ = writeln!(text, "{check}");
    }
    text
}
