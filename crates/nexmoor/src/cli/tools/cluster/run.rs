//! `nexmoor cluster run`: runs a scenario, or one machine's share of it.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::bail;
use indicatif::{ProgressBar, ProgressStyle};
use nexmoor_testbed::cluster::{Cluster, ClusterOptions, Hosts};
use nexmoor_testbed::simulator::WARM_UP_S;

use super::{LaunchArguments, SHORT_WARM_UP_S, watch_cluster};
use crate::cli::tools::interruption::Interruption;
use crate::cli::{Context, Outcome};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("output").args(["history", "work_directory"]).required(true).multiple(true)))]
pub(super) struct Arguments {
    /// The scenario's directory
    scenario: PathBuf,
    #[command(flatten)]
    launch: LaunchArguments,
    /// Stop after this many cycles
    #[arg(long, value_name = "COUNT")]
    cycles: Option<NonZero<usize>>,
    /// The Unix time of time 0, in seconds [default: shortly after all agents have started]
    #[arg(long, value_name = "SECONDS")]
    start_time: Option<f64>,
    /// The host names or IP addresses of all machines, separated by commas
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "start_time", "base_port"])]
    hosts: Vec<String>,
    /// This machine's index in --hosts, from 0
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    host_index: Option<usize>,
    /// Deal the devices to the machines in turn, so most links cross the network [default: contiguous ranges]
    #[arg(long, requires = "hosts")]
    interleave: bool,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let mut scenario = arguments.launch.input.read_scenario(&arguments.scenario)?;
    scenario.cycle_count = scenario.cycle_count.min(arguments.cycles.map_or(usize::MAX, NonZero::get));
    let options = ClusterOptions {
        hosts: arguments.host_index.map(|index| Hosts {
            names: arguments.hosts,
            index,
            is_interleaved: arguments.interleave,
        }),
        start_time_s: arguments.start_time,
        warm_up_s: if scenario.get_node_count() <= 50 { SHORT_WARM_UP_S } else { WARM_UP_S },
        ..arguments.launch.build_options(context)?
    };
    let (interruption, end_s) = (Interruption::register_handlers()?, scenario.get_end_s());
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} s {msg}")?;
    let progress =
        ProgressBar::new(end_s.ceil() as u64).with_style(style).with_message("starting the agents");
    progress.tick();
    let mut cluster = Cluster::start(&scenario, options)?;
    let (started_s, is_resumed, agent_count) =
        (cluster.get_time_s(), cluster.is_resumed(), cluster.list_devices().len());
    if started_s > 0.0 && started_s < end_s {
        eprintln!(
            "{} {started_s:.1} s after time 0",
            if is_resumed { "resumed" } else { "warning: the agents were ready only" }
        );
    }
    progress.set_message(format!("on {agent_count} processes"));
    let is_complete = watch_cluster(&mut cluster, &interruption, |cluster| {
        progress.set_position(cluster.get_time_s() as u64);
        Ok(cluster.get_time_s() >= end_s)
    })?;
    let cluster = cluster.stop()?;
    progress.finish_and_clear();
    let history_path = cluster.get_history_path().display().to_string();
    if started_s >= end_s {
        bail!(
            "the run ended {:.0} s ago, and {history_path} holds its history; for a new run, \
             choose another work directory or start time",
            started_s - end_s
        );
    }
    if !is_complete {
        bail!(
            "interrupted at {:.1} of {end_s} s; {history_path} holds the history so far",
            cluster.get_time_s()
        );
    }
    let exits = cluster.list_unexpected_exits();
    let crash_count = exits.iter().filter(|exit| exit.is_crash).count();
    let result = serde_json::json!({
        "history": history_path,
        "agent_count": agent_count,
        "cycle_count": scenario.cycle_count,
        "is_resumed": is_resumed,
        "unexpected_exits": exits,
    });
    context.print_result(&result, || {
        format!(
            "ran {} cycles on {agent_count} processes with {crash_count} crashes, and wrote {history_path}",
            scenario.cycle_count
        )
    })?;
    Ok(if crash_count == 0 { Outcome::Success } else { Outcome::Unmet })
}
