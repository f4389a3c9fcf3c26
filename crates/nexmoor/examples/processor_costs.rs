//! Prints the time and traffic of each processor on simulated meshes, as the table in docs/reference/processors.md.
//!
//! `cargo run --release --example processor_costs -- [FILTER]` runs the rows whose label contains FILTER.

use anyhow::{Context, Result, ensure};
use nexmoor::manifest::Workflow;
use nexmoor::plan::parse_workflow;
use nexmoor::testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor::testbed::simulator::{CycleSummary, Simulation, SimulationOptions};

const NODE_COUNTS: [usize; 2] = [100, 1000];
const SEEDS: [u64; 3] = [1, 2, 3];

/// The fields and the parameter that generated scenarios supply.
const HEADER: &str = r#"
input = [
    { name = "moisture", minimum = 0, maximum = 1 },
    { name = "priority", minimum = 0.001, maximum = 1000 },
    { name = "min_m3", minimum = 0, maximum = 10000 },
    { name = "max_m3", minimum = 0, maximum = 10000 },
]
parameter = [{ name = "quota_m3", minimum = 0 }]
"#;
const MEAN: &str = "{ name = 'mean', processor = 'mean', field = 'moisture' }";
const LIMITS: &str = "quota = 'quota_m3', weight = 'priority', minimum = 'min_m3', maximum = 'max_m3'";
const LEVEL: &str = "upstream = ['mean'], level = 'moisture', ramp_width = 0.2";

/// Each row is a label, a processor and its settings. A stage that names `mean` as upstream follows [`MEAN`].
const ROWS: &[(&str, &str, &[&str])] = &[
    ("`sum`", "sum", &["field = 'max_m3'"]),
    ("`mean`", "mean", &["field = 'moisture'"]),
    (
        "`mean`, weighted, 3 fields",
        "mean",
        &["field = ['moisture', 'min_m3', 'max_m3'], weight = 'priority'"],
    ),
    ("`variance`", "variance", &["field = 'moisture'"]),
    ("`min`", "min", &["field = 'moisture'"]),
    ("`max`", "max", &["field = 'moisture'"]),
    ("`count`", "count", &["field = 'moisture', at_most = 0.25"]),
    ("`and`", "and", &["field = 'moisture', at_least = 0.1"]),
    ("`or`", "or", &["field = 'moisture', at_most = 0.1"]),
    (
        "`histogram`, 8 bins",
        "histogram",
        &["field = 'moisture', edges = [0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4]"],
    ),
    ("`quantile`, median", "quantile", &["field = 'moisture'"]),
    ("`trimmed_mean`", "trimmed_mean", &["field = 'moisture'"]),
    (
        "`least_squares`, 3 coefficients",
        "least_squares",
        &["features = ['moisture', 'max_m3'], target = 'min_m3', intercept = true"],
    ),
    ("`allocation`, demand from a field", "allocation", &[LIMITS]),
    (
        "`allocation`, the same with `proportional_fairness`",
        "allocation",
        &[LIMITS, "cost = 'proportional_fairness'"],
    ),
    ("`mean`, then `allocation`", "allocation", &[LIMITS, LEVEL]),
    (
        "`mean`, then `allocation` with `proportional_fairness`",
        "allocation",
        &[LIMITS, LEVEL, "cost = 'proportional_fairness'"],
    ),
    ("`mean`, then `allocation` with `bisection`", "allocation", &[LIMITS, LEVEL, "method = 'bisection'"]),
];

fn build_workflow(processor: &str, settings: &[&str]) -> Result<Workflow> {
    let stage = format!("{{ name = 'result', processor = '{processor}', {} }}", settings.join(", "));
    let stages = if stage.contains("upstream = ['mean']") { format!("{MEAN}, {stage}") } else { stage };
    Ok(parse_workflow(&format!("weak_nodes = 'settle_if_verified'{HEADER}stage = [{stages}]"))?)
}

/// Returns the slowest device's time to settle, and the median and the largest traffic in kB, of one cycle.
fn measure_cycle(workflow: &Workflow, node_count: usize, seed: u64) -> Result<[f64; 3]> {
    let mut scenario = generate_scenario(&GenerateOptions {
        cycle_count: 1,
        ..GenerateOptions::new(Kind::Valley, node_count, seed)
    })?;
    scenario.deployment.workflow = workflow.clone();
    let mut simulation = Simulation::with_options(
        &scenario,
        SimulationOptions { thread_count: 4, ..SimulationOptions::new(seed) },
    )?;
    simulation.run_to_end();
    let summary = CycleSummary::compute(&scenario, simulation.get_mesh(), seed, 0, simulation.get_history());
    let stage = summary.stages.last().context("the workflow has no stage")?;
    ensure!(
        stage.settled_count == summary.honest_count,
        "seed {seed} left devices partial: {:?}",
        stage.partial_counts
    );
    let (time, bytes) = stage.settle_s.zip(summary.sent_bytes).context("no device settled")?;
    Ok([time.max, bytes.p50 / 1e3, bytes.max / 1e3])
}

fn main() -> Result<()> {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let headers = NODE_COUNTS.map(|count| format!("{count} devices: time | kB, median / busiest"));
    println!("| stage | {} |\n|{}", headers.join(" | "), " --- |".repeat(1 + 2 * headers.len()));
    for (label, processor, settings) in ROWS.iter().filter(|(label, ..)| label.contains(&filter)) {
        let workflow = build_workflow(processor, settings)?;
        let cells = NODE_COUNTS.map(|node_count| {
            let cycles = SEEDS
                .map(|seed| measure_cycle(&workflow, node_count, seed))
                .into_iter()
                .collect::<Result<Vec<_>>>();
            let cycles = cycles.with_context(|| format!("{label} on {node_count} devices"))?;
            let [time_s, median_kb, max_kb] = [0, 1, 2]
                .map(|index| cycles.iter().map(|cycle| cycle[index]).sum::<f64>() / cycles.len() as f64);
            Ok(format!("{time_s:.1} s | {median_kb:.1} / {max_kb:.0}"))
        });
        println!("| {label} | {} |", cells.into_iter().collect::<Result<Vec<_>>>()?.join(" | "));
    }
    Ok(())
}
