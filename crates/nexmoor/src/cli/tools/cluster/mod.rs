//! `nexmoor cluster`: runs a mesh as one real process per device.

mod fault;
mod run;
mod up;

use std::path::PathBuf;

use nexmoor_testbed::cluster::{Cluster, ClusterOptions, run_device};

use super::input_files::InputArguments;
use super::interruption::{Interruption, POLL_INTERVAL_S};
use super::{Context, Outcome};

/// Small meshes establish their links within this time. Large ones get the simulator's warm-up.
pub(super) const SHORT_WARM_UP_S: f64 = 3.0;

#[derive(clap::Args)]
pub(super) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a scenario in real time, and write its history
    Run(run::Arguments),
    /// Start a mesh on this machine, and leave it running for curl
    Up(up::Arguments),
    /// Inject a fault into the mesh of `cluster up`, or end one
    Fault(fault::Arguments),
    /// One device's process. Only the launcher runs it
    #[command(hide = true)]
    Device { directory: PathBuf },
}

/// The options that `run` and `up` share.
#[derive(clap::Args)]
struct LaunchArguments {
    /// Write the history to this file, as JSON Lines [default: in the work directory]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Decides the workload's times and the radio's random choices
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    input: InputArguments,
    /// Keep the keys, data directories and logs here; the same command then resumes an interrupted run
    /// [default: a temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    /// Device k uses this port plus k, for UDP and HTTP [default: free ports]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

impl LaunchArguments {
    fn build_options(&self, context: &Context) -> anyhow::Result<ClusterOptions> {
        Ok(ClusterOptions {
            seed: self.seed,
            history_path: self.history.clone(),
            work_directory: self.work_directory.clone(),
            base_port: self.base_port,
            ..ClusterOptions::new(std::env::current_exe()?, context.registry.clone())
        })
    }
}

/// Runs `cluster` until `is_done` or a signal, and reports unexpected exits. Returns whether it `is_done`.
pub(super) fn watch_cluster(
    cluster: &mut Cluster,
    interruption: &Interruption,
    mut is_done: impl FnMut(&Cluster) -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    let mut exit_count = cluster.list_unexpected_exits().len();
    while !interruption.is_requested() {
        if is_done(cluster)? {
            return Ok(true);
        }
        cluster.run_until(cluster.get_time_s() + POLL_INTERVAL_S)?;
        for exit in cluster.list_unexpected_exits().into_iter().skip(exit_count) {
            eprintln!(
                "{}",
                format!(
                    "device {} exited at {:.1} s with {}\n{}",
                    exit.device, exit.time_s, exit.status, exit.log
                )
                .trim_end()
            );
            exit_count += 1;
        }
    }
    Ok(false)
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    match arguments.command {
        Command::Run(arguments) => run::run_command(arguments, context),
        Command::Up(arguments) => up::run_command(arguments, context),
        Command::Fault(arguments) => fault::run_command(arguments, context),
        Command::Device { directory } => {
            Ok(run_device(&directory, &context.registry).map(|()| Outcome::Success)?)
        }
    }
}
