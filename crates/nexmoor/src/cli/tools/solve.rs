//! `nexmoor solve`: solves a Matrix Market system on a mesh that is built for it on this machine.
//!
//! Each device answers with all rows of its cell, so the rows of a corrupt device come from its honest cell-mates.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use nexmoor_core::manifest::{Policy, Setting, SparseMatrix, WeakNodePolicy};
use nexmoor_core::{Mesh, NodeId, Reason};
use nexmoor_plan::files::{read_matrix, read_vector};
use nexmoor_plan::{
    Deployment, RowPartition, StageBuilder, WorkflowBuilder, get_radio_profile, partition_rows,
};
use nexmoor_testbed::cluster::{Cluster, ClusterOptions};
use nexmoor_testbed::generate::build_firmware_faults;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};
use serde::Serialize;

use super::cluster::{SHORT_WARM_UP_S, watch_cluster};
use super::interruption::Interruption;
use super::{Context, Outcome};

const INPUT_WINDOW: Duration = Duration::from_secs(2);
const DEFAULT_ROWS_PER_DEVICE: usize = 32;
const MIN_DEFAULT_DEVICE_COUNT: usize = 16;
const MAX_DEFAULT_DEVICE_COUNT: usize = 500;
const SIMULATION_STEP_S: f64 = 0.1;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The square matrix A, in Matrix Market format
    matrix: PathBuf,
    /// The right-hand side b, in Matrix Market format
    right_hand_side: PathBuf,
    /// Write x to this file, in Matrix Market format [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The number of devices [default: one for every 32 rows, from 16 to 500, and at most one per row]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    devices: Option<u32>,
    /// Run in virtual time in one process, instead of one real process per device
    #[arg(long)]
    simulate: bool,
    /// The method
    #[arg(long, default_value = "direct", value_parser = ["direct", "jacobi", "block_jacobi", "auto"])]
    method: String,
    /// Take the entries of A as exact. Otherwise A is refused if it is singular within the rounding of their digits
    #[arg(long)]
    assume_exact_matrix: bool,
    /// The fraction of frames that each link loses, up to 0.5
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION")]
    loss: f32,
    /// The fraction of devices with corrupt firmware, up to 0.1. No device gets two corrupt neighbors
    #[arg(long, default_value_t = 0.0, value_name = "FRACTION")]
    corrupt: f64,
    /// The radio profile
    #[arg(long, default_value = "unlimited", value_name = "PROFILE")]
    radio: String,
    /// The one-way delay of each link, up to 1000
    #[arg(long, default_value_t = 10.0, value_name = "MILLISECONDS")]
    delay_ms: f32,
    /// Give up after this many seconds of mesh time
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=86_400))]
    timeout_s: u32,
    /// Decides the corrupt devices and the lost frames
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Default, Serialize)]
struct Solution {
    /// Whether every element of `x` is within the tolerance of 1e-6.
    is_settled: bool,
    /// The proven bound on the relative error of every element.
    error_bound: f64,
    method: String,
    /// Mesh time from the start of the round.
    time_s: f64,
    device_count: usize,
    corrupt_count: usize,
    excluded_count: usize,
    x: Vec<f64>,
}

/// Assembles the solution from the final answers of honest devices.
struct Collector {
    device_rows: Vec<Vec<usize>>,
    corrupt: Vec<NodeId>,
    values: Vec<Option<f64>>,
    latest_reason: Option<Reason>,
    solution: Solution,
    progress: ProgressBar,
}

impl Collector {
    fn new(scenario: &Scenario, row_devices: &[u32]) -> anyhow::Result<Self> {
        let mut device_rows = vec![Vec::new(); scenario.get_node_count()];
        row_devices.iter().enumerate().for_each(|(row, device)| device_rows[*device as usize].push(row));
        let corrupt: Vec<_> = scenario.faults.iter().flat_map(|fault| fault.nodes.clone()).collect();
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} rows, {elapsed}")?;
        let progress = ProgressBar::new(row_devices.len() as u64).with_style(style);
        progress.tick();
        let solution = Solution {
            is_settled: true,
            device_count: device_rows.len(),
            corrupt_count: corrupt.len(),
            ..Solution::default()
        };
        Ok(Self {
            values: vec![None; row_devices.len()],
            latest_reason: None,
            device_rows,
            corrupt,
            solution,
            progress,
        })
    }

    /// Returns whether every row has a value.
    fn add_events(&mut self, mesh: &Mesh, events: Vec<HistoryEvent>) -> bool {
        for event in events {
            let HistoryEvent::Answer(answer) = event else { continue };
            if self.corrupt.contains(&answer.node) {
                continue;
            }
            self.latest_reason = answer.reason.or(self.latest_reason);
            let (None | Some(Reason::NotConverged), Some(values), Some(error_bound)) =
                (answer.reason, &answer.value, answer.error_bound)
            else {
                continue;
            };
            let nodes = mesh.get_zone_nodes(mesh.get_cell(answer.node));
            let rows = nodes.iter().flat_map(|node| &self.device_rows[node.to_index()]);
            rows.zip(values).for_each(|(row, value)| self.values[*row] = Some(*value));
            self.solution.is_settled &= answer.is_settled();
            self.solution.error_bound = self.solution.error_bound.max(error_bound);
            self.solution.time_s = self.solution.time_s.max(answer.time_s - INPUT_WINDOW.as_secs_f64());
            self.solution.excluded_count = answer.excluded.len();
            self.solution.method = answer.method.unwrap_or_default();
        }
        self.progress.set_position(self.values.iter().flatten().count() as u64);
        self.values.iter().all(Option::is_some)
    }

    fn into_solution(self, timeout_s: u32) -> anyhow::Result<Solution> {
        self.progress.finish_and_clear();
        let x: Vec<f64> = self.values.iter().flatten().copied().collect();
        ensure!(
            x.len() == self.values.len(),
            "only {} of {} rows were solved within --timeout-s {timeout_s}; the latest reason was {}",
            x.len(),
            self.values.len(),
            serde_json::json!(self.latest_reason.unwrap_or(Reason::NoRound))
        );
        Ok(Solution { x, ..self.solution })
    }
}

fn build_scenario(
    arguments: &Arguments,
    matrix: SparseMatrix,
    right_hand_side: Vec<f64>,
    partition: &RowPartition,
) -> anyhow::Result<Scenario> {
    let stage = StageBuilder::new("x", "linear_solve")
        .set_setting("matrix", Setting::Matrix(Arc::new(matrix)))
        .set_setting("constant", Setting::Vector(right_hand_side.into()))
        .set_setting(
            "row_devices",
            Setting::Vector(partition.row_devices.iter().copied().map(f64::from).collect()),
        )
        .set_setting("assume_exact_matrix", Setting::Flag(arguments.assume_exact_matrix))
        .set_text("method", &arguments.method)
        .set_text("answer", "cell");
    let policy = Policy {
        period: INPUT_WINDOW + Duration::from_secs(arguments.timeout_s.into()),
        input_window: INPUT_WINDOW,
        weak_nodes: WeakNodePolicy::SettleIfVerified,
        ..Policy::default()
    };
    // A round needs contributors, so each device submits an input that the stage does not read.
    let workflow = WorkflowBuilder::default()
        .add_input("presence", 0.0..=2.0)
        .add_stage(stage)
        .set_policy(policy)
        .build()?;
    let device_count = partition.row_devices.iter().max().map_or(0, |device| device + 1);
    let mut deployment = Deployment::from_edges(device_count, partition.edges.iter().copied(), workflow);
    deployment.radio = get_radio_profile(&arguments.radio)?;
    for link in &mut deployment.links {
        (link.loss, link.delay_ms) = (arguments.loss, arguments.delay_ms);
    }
    let corrupt_count = (arguments.corrupt * f64::from(device_count)).ceil() as usize;
    let faults = build_firmware_faults(&deployment, corrupt_count, arguments.seed);
    Ok(Scenario { faults, ..Scenario::new(deployment).add_readings(0, |_| vec![1.0]) })
}

fn run_simulation(
    scenario: &Scenario,
    seed: u64,
    context: &Context,
    collector: &mut Collector,
) -> anyhow::Result<()> {
    let options = SimulationOptions {
        registry: context.registry.clone(),
        panics_on_violation: false,
        ..SimulationOptions::new(seed)
    };
    let mut simulation = Simulation::with_options(scenario, options)?;
    let mesh = simulation.get_mesh().clone();
    while !collector.add_events(&mesh, simulation.take_history())
        && simulation.get_time_s() < scenario.get_end_s()
    {
        simulation.run_for(SIMULATION_STEP_S);
    }
    Ok(())
}

fn run_cluster(
    scenario: &Scenario,
    seed: u64,
    context: &Context,
    collector: &mut Collector,
) -> anyhow::Result<()> {
    let interruption = Interruption::register_handlers()?;
    let options = ClusterOptions {
        seed,
        warm_up_s: SHORT_WARM_UP_S,
        ..ClusterOptions::new(std::env::current_exe()?, context.registry.clone())
    };
    let mut cluster = Cluster::start(scenario, options)?;
    let mut history = cluster.open_history()?;
    let is_finished = watch_cluster(&mut cluster, &interruption, |cluster| {
        Ok(collector.add_events(cluster.get_mesh(), history.read_new_events()?)
            || cluster.get_time_s() >= scenario.get_end_s())
    })?;
    cluster.stop()?;
    ensure!(is_finished, "interrupted");
    Ok(())
}

fn format_vector(values: &[f64]) -> String {
    let mut text = format!("%%MatrixMarket matrix array real general\n{} 1\n", values.len());
    for value in values {
        let _ = writeln!(text, "{value:e}");
    }
    text
}

fn format_summary(solution: &Solution) -> String {
    let Solution { error_bound, method, time_s, device_count, corrupt_count, excluded_count, .. } = solution;
    format!(
        "{}: {} rows by {method} in {time_s:.1} s on {device_count} devices ({corrupt_count} corrupt, \
         {excluded_count} excluded); relative error at most {error_bound:.1e}",
        if solution.is_settled { "settled" } else { "partial, as the error bound exceeds 1e-6" },
        solution.x.len()
    )
}

/// Fails before the solve, rather than after it, if `path` cannot be created.
fn check_output_path(path: &Path) -> anyhow::Result<()> {
    ensure!(!path.is_dir(), "--out {} is a directory; expected a file", path.display());
    let directory = std::path::absolute(path)?.parent().map(PathBuf::from).unwrap_or_default();
    if !path.exists() {
        tempfile::tempfile_in(directory).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let limits = [
        ("loss", arguments.loss.into(), 0.5),
        ("corrupt", arguments.corrupt, 0.1),
        ("delay-ms", arguments.delay_ms.into(), 1e3),
    ];
    for (name, value, maximum) in limits {
        ensure!(
            (0.0..=maximum).contains(&value),
            "--{name} is {value}; expected a number from 0 to {maximum}"
        );
    }
    arguments.out.as_deref().map(check_output_path).transpose()?;
    let (matrix, right_hand_side) =
        (read_matrix(&arguments.matrix)?, read_vector(&arguments.right_hand_side)?);
    let row_count = matrix.row_offsets.len() - 1;
    ensure!(
        right_hand_side.len() == row_count,
        "{} has {} values, but {} has {row_count} rows",
        arguments.right_hand_side.display(),
        right_hand_side.len(),
        arguments.matrix.display()
    );
    let device_count = match arguments.devices.map(|count| count as usize) {
        Some(count) if count > row_count => {
            bail!("--devices is {count}, but the matrix has only {row_count} rows")
        }
        Some(count) => count,
        None => {
            (row_count / DEFAULT_ROWS_PER_DEVICE).clamp(MIN_DEFAULT_DEVICE_COUNT, MAX_DEFAULT_DEVICE_COUNT)
        }
    };
    let partition = partition_rows(&matrix, device_count);
    let scenario = build_scenario(&arguments, matrix, right_hand_side, &partition)?;
    let mut collector = Collector::new(&scenario, &partition.row_devices)?;
    let run_mesh = if arguments.simulate { run_simulation } else { run_cluster };
    run_mesh(&scenario, arguments.seed, context, &mut collector)?;
    let solution = collector.into_solution(arguments.timeout_s)?;
    if let Some(path) = &arguments.out {
        std::fs::write(path, format_vector(&solution.x))
            .with_context(|| format!("cannot write {}", path.display()))?;
        context.print_result(&solution, || format_summary(&solution))?;
    } else {
        eprintln!("{}", format_summary(&solution));
        context.print_result(&solution, || format_vector(&solution.x))?;
    }
    Ok(if solution.is_settled { Outcome::Success } else { Outcome::Unmet })
}
