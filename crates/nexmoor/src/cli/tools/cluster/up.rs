//! `nexmoor cluster up`: starts a mesh, prints how to use it, and runs it until a signal.

use std::fmt::Write as _;
use std::path::PathBuf;

use nexmoor_dashboard::Source;
use nexmoor_testbed::cluster::{Cluster, ClusterOptions};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use serde_json::{Map, Value, json};

use super::{LaunchArguments, SHORT_WARM_UP_S, watch_cluster};
use crate::cli::tools::dashboard::ListenArguments;
use crate::cli::tools::interruption::Interruption;
use crate::cli::{Context, Outcome};

const MAX_LISTED_DEVICE_COUNT: usize = 8;
/// How long to wait for the acknowledgments of the generated readings.
const MAX_SUBMISSION_TIME_S: f64 = 10.0;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// A deployment, which starts with no inputs, or a scenario, whose inputs and faults are played
    directory: Option<PathBuf>,
    /// Without a directory: the size of a generated mesh with a lossy radio, a reading at each device and a quota
    #[arg(long, default_value_t = 20, conflicts_with = "directory")]
    nodes: usize,
    /// Open the dashboard in a browser
    #[arg(long)]
    dashboard: bool,
    #[command(flatten)]
    listen: ListenArguments,
    #[command(flatten)]
    launch: LaunchArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let input = &arguments.launch.input;
    let scenario = match &arguments.directory {
        Some(directory) => input.read_scenario_or_deployment(directory)?,
        // With no input window, every submission starts a round at once.
        None => generate_scenario(&GenerateOptions {
            cycle_count: 1,
            input_window_s: 0.0,
            loss: Some(0.2),
            delay_ms: Some(30.0),
            overrides: input.list_overrides(),
            ..GenerateOptions::new(Kind::Ideal, arguments.nodes, arguments.launch.seed)
        })?,
    };
    let options = ClusterOptions {
        warm_up_s: SHORT_WARM_UP_S,
        aligns_schedule: arguments.directory.is_some() && scenario.cycle_count > 0,
        restarts_agents: false,
        ..arguments.launch.build_options(context)?
    };
    let interruption = Interruption::register_handlers()?;
    eprintln!("starting {} agents", scenario.get_node_count());
    let mut cluster = Cluster::start(&scenario, options)?;
    let dashboard =
        arguments.listen.start_dashboard(Source::from_cluster(cluster.clone())?, arguments.dashboard)?;
    // The generated readings come first, so that none replaces a submission of the user's.
    let has_initial_readings = arguments.directory.is_none() && !cluster.is_resumed();
    let mut history = cluster.open_history()?;
    let mut pending_count = if has_initial_readings { scenario.readings.len() + 1 } else { 0 };
    let is_ready = watch_cluster(&mut cluster, &interruption, |cluster| {
        pending_count = pending_count.saturating_sub(
            history.read_new_events()?.iter().filter(|event| is_acknowledgment(event)).count(),
        );
        Ok(cluster.get_time_s() >= if pending_count == 0 { 0.0 } else { MAX_SUBMISSION_TIME_S })
    })?;
    if is_ready {
        let url = dashboard.get_url();
        let result = json!({
            "dashboard_url": url,
            "operator_key": cluster.get_operator_key_path().display().to_string(),
            "work_directory": cluster.get_work_directory().display().to_string(),
            "history": cluster.get_history_path().display().to_string(),
            "devices": cluster.list_devices(),
        });
        context.print_result(&result, || format_instructions(&cluster, &url))?;
        watch_cluster(&mut cluster, &interruption, |_| Ok(false))?;
    }
    cluster.stop()?;
    Ok(Outcome::Success)
}

fn is_acknowledgment(event: &HistoryEvent) -> bool {
    match event {
        HistoryEvent::Input(input) => input.ack_s.is_some(),
        HistoryEvent::Parameter(parameter) => parameter.ack_s.is_some(),
        _ => false,
    }
}

/// Quotes `text` for a POSIX shell.
fn quote_argument(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| text.into(), Into::into)
}

fn format_instructions(cluster: &Cluster, url: &str) -> String {
    let (devices, workflow) = (cluster.list_devices(), &cluster.get_mesh().get_manifest().workflow);
    let mut text = format!("{} agents are running. Press Ctrl-C to stop them.\n\n", devices.len());
    for device in devices.iter().take(MAX_LISTED_DEVICE_COUNT) {
        let _ = writeln!(text, "  device {:<10} http://{}", device.device, device.api_address);
    }
    let _ = writeln!(text, "  all devices       {url}/api/processes\n  dashboard         {url}\n");
    let (Some(first), Some(last)) = (devices.first(), devices.last()) else { return text };
    let (address, device_name) = (first.api_address, quote_argument(&last.device.0));
    let input: Map<_, _> = (workflow.inputs.iter().zip(1..))
        .map(|(field, rank)| {
            (field.name.clone(), json!((f64::from(rank) / 4.0).max(field.minimum).min(field.maximum)))
        })
        .collect();
    let input = quote_argument(&Value::from(input).to_string());
    let _ = writeln!(
        text,
        "Submit an input:\n  curl {address}/v1/input -H 'content-type: application/json' -d {input}"
    );
    for parameter in &workflow.parameters {
        let value = (devices.len() as f64).max(parameter.minimum).min(parameter.maximum);
        let assignment = quote_argument(&format!("{}={value}", parameter.name));
        let key_path = quote_argument(&cluster.get_operator_key_path().to_string_lossy());
        let _ = writeln!(
            text,
            "Set a parameter:\n  nexmoor set-parameter --agent {address} --operator-key {key_path} {assignment}"
        );
    }
    let _ = writeln!(
        text,
        "Read the answers:\n  curl {address}/v1/answers\n  nexmoor answer --agent {address} --wait"
    );
    let _ = writeln!(
        text,
        "Kill a device, and restart it:\n  \
         nexmoor cluster fault {url} kill {device_name}\n  \
         nexmoor cluster fault {url} restart {device_name}"
    );
    text
}
