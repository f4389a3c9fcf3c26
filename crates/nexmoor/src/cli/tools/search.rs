//! `nexmoor search`: runs the fault search or the search for metastable failures on a range of seeds, and prints each failure with its replay command.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{io, thread};

use indicatif::{ProgressBar, ProgressStyle};
use nexmoor_testbed::generate::write_scenario;
use nexmoor_testbed::search::{Case, Failure, MeshSize, MetastabilityCase};
use serde::Serialize;

use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The seeds, from START up to but not including END
    #[arg(long, value_name = "START..END", default_value = "0..200", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The number of threads, which never changes the result [default: one for each core]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// For each failure, also print a minimal schedule that still causes it
    #[arg(long)]
    minimize: bool,
    /// Use meshes of 100 to 400 devices instead of 1 to 60
    #[arg(long)]
    large: bool,
    /// Use meshes of 24 to 120 devices whose regions have several shards
    #[arg(long, conflicts_with = "large")]
    sharded: bool,
    /// Run every seed on the default radio of a deployment, which has collisions and MAC retries
    #[arg(long)]
    wisun: bool,
    /// Search for congestion that outlasts a long fault, on meshes of 30 devices or more and on every medium
    #[arg(long, conflicts_with_all = ["minimize", "large", "sharded", "wisun"])]
    metastable: bool,
    /// The largest mesh of --metastable
    #[arg(long, value_name = "COUNT", default_value_t = 1000, requires = "metastable",
          value_parser = clap::value_parser!(u16).range(MetastabilityCase::MIN_NODE_COUNT as i64..))]
    max_nodes: u16,
    /// With --metastable: write the scenario of each failed seed to a subdirectory, for `simulate --trace-rounds`
    #[arg(long, value_name = "DIRECTORY", requires = "metastable")]
    scenario_directory: Option<PathBuf>,
}

#[derive(Serialize)]
struct FailureReport {
    seed: u64,
    #[serde(flatten)]
    failure: Failure,
    #[serde(skip_serializing_if = "Option::is_none")]
    minimal_schedule: Option<String>,
}

#[derive(Serialize)]
struct SearchReport {
    seed_count: u64,
    failure_count: u64,
    /// The failures other than a late or unsettled run.
    safety_failure_count: u64,
    /// The passed seeds whose faults leave no quorum, so that only safety was checked.
    safety_only_count: u64,
    wall_time_s: f64,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range
        .filter(|range| !range.is_empty())
        .ok_or_else(|| "expected START..END with START below END, such as 0..1000".into())
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (
        start,
        Arguments {
            seeds,
            threads,
            minimize,
            large,
            sharded,
            wisun,
            metastable,
            max_nodes,
            scenario_directory,
        },
    ) = (Instant::now(), arguments);
    let (size, size_option) = match (large, sharded) {
        (true, _) => (MeshSize::Large, " --large"),
        (false, true) => (MeshSize::Sharded, " --sharded"),
        (false, false) => (MeshSize::Small, ""),
    };
    let replay_options = match metastable {
        true => format!("--metastable --max-nodes {max_nodes}"),
        false => format!("--minimize{size_option}{}", if wisun { " --wisun" } else { "" }),
    };
    let generate_case = if wisun { Case::generate_on_wisun } else { Case::generate };
    // The result says whether the seed was checked for safety only.
    let run_seed = |seed| match metastable {
        true => {
            let case = MetastabilityCase::generate(seed, max_nodes.into())?;
            let result = case.check_recovery();
            if let Some(directory) = scenario_directory.as_ref().filter(|_| result.is_err()) {
                write_scenario(&case.disturbed, &directory.join(seed.to_string()), false)?;
            }
            result.map(|()| false)
        }
        false => generate_case(seed, size)?.check_promises().map(|recovery_s| recovery_s.is_none()),
    };
    let seed_count = seeds.end - seeds.start;
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} seeds, {eta} left")?;
    let progress = ProgressBar::new(seed_count).with_style(style);
    let [next_index, failure_count, safety_failure_count, safety_only_count] = [0; 4].map(AtomicU64::new);
    let run_worker = || -> io::Result<()> {
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= seed_count {
                return Ok(());
            }
            let seed = seeds.start + index;
            let result = run_seed(seed);
            safety_only_count.fetch_add((result == Ok(true)).into(), Ordering::Relaxed);
            if let Err(failure) = result {
                safety_failure_count.fetch_add((!failure.kind.is_liveness()).into(), Ordering::Relaxed);
                failure_count.fetch_add(1, Ordering::Relaxed);
                let case = minimize.then(|| generate_case(seed, size).ok()).flatten();
                let minimal_schedule = case.map(|case| case.minimize_schedule(failure.kind).to_string());
                let report = FailureReport { seed, failure, minimal_schedule };
                progress
                    .suspend(|| context.print_result(&report, || format_failure(&report, &replay_options)))?;
            }
            progress.inc(1);
        }
    };
    let thread_count = threads.map_or(thread::available_parallelism().map_or(1, NonZero::get), usize::from);
    thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        let mut results = workers.into_iter().map(|worker| worker.join());
        results.try_for_each(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })?;
    progress.finish_and_clear();

    let [failure_count, safety_failure_count, safety_only_count] =
        [failure_count, safety_failure_count, safety_only_count].map(AtomicU64::into_inner);
    let wall_time_s = start.elapsed().as_secs_f64();
    let report =
        SearchReport { seed_count, failure_count, safety_failure_count, safety_only_count, wall_time_s };
    context.print_result(&report, || {
 format!("{failure_count} of {seed_count} seeds failed, in {wall_time_s:.1} s: {safety_failure_count} broke a \
             safety rule, and the others were late or unsettled. {safety_only_count} seeds left no quorum, and were \
             checked for safety only.")
})?;
    Ok(if failure_count == 0 { Outcome::Success } else { Outcome::Unmet })
}

fn format_failure(
    FailureReport { seed, failure, minimal_schedule }: &FailureReport,
    replay_options: &str,
) -> String {
    format!(
        "seed {seed}: {failure}\n  replay: nexmoor search --seeds {seed}..{} {replay_options}\n{}",
        seed + 1,
        minimal_schedule.as_deref().unwrap_or_default()
    )
}
