//! Prints how often each kind of guess hits on a scenario's readings, and the bytes that it costs, as a Markdown table.
//!
//! `cargo run --release -p nexmoor-processors --example speculation_hits -- SCENARIO [KEY=VALUE]...`

#[path = "../tests/reducers/rounds.rs"]
mod rounds;

use std::path::Path;

use nexmoor_core::stage::Verdict;
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_override};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::rounds::{Guess, Pipeline, Round};

type Inputs = Vec<Option<Vec<f64>>>;

/// The label of each row, whether it has a previous round, the share of the readings that its forecast sees, and the
/// moisture that rain adds to half of the devices.
const ROWS: [(&str, bool, Option<f64>, f64); 9] = [
    ("first cycle, no forecast", false, None, 0.0),
    ("first cycle, forecast from 50%", false, Some(0.5), 0.0),
    ("first cycle, forecast from 70%", false, Some(0.7), 0.0),
    ("later cycle, no forecast", true, None, 0.0),
    ("later cycle, forecast from 50%", true, Some(0.5), 0.0),
    ("later cycle, forecast from 70%", true, Some(0.7), 0.0),
    ("uneven rain, no forecast", true, None, 0.02),
    ("uneven rain, forecast from 70%", true, Some(0.7), 0.02),
    ("uneven rain, forecast from 0%", true, Some(0.0), 0.02),
];

fn read_json(path: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Returns each cycle's readings, without those of failing sensors and corrupt devices.
fn read_cycles(directory: &Path, node_count: usize) -> Vec<Inputs> {
    let mut cycles: Vec<Inputs> = Vec::new();
    for line in std::fs::read_to_string(directory.join("readings.csv")).unwrap().lines().skip(1) {
        let fields = Vec::from_iter(line.split(',').map(|field| field.parse::<f64>().unwrap()));
        cycles.resize(cycles.len().max(fields[0] as usize + 1), vec![None; node_count]);
        cycles[fields[0] as usize][fields[1] as usize] = Some(fields[2..6].to_vec());
    }
    for fault in read_json(&directory.join("faults.json")).as_array().unwrap() {
        if fault["kind"] == "failing_sensor" || fault["kind"] == "corrupt_firmware" {
            for node in fault["nodes"].as_array().unwrap() {
                cycles.iter_mut().for_each(|inputs| inputs[node.as_u64().unwrap() as usize] = None);
            }
        }
    }
    cycles
}

fn format_row(label: &str, rounds: &[Round]) -> String {
    let count_rounds =
        |phase_count| rounds.iter().filter(|round| round.phase_count.min(3) == phase_count).count();
    let compute_mean =
        |measure: &dyn Fn(&Round) -> usize| rounds.iter().map(measure).sum::<usize>() / rounds.len();
    let count_proposal_bytes = |round: &Round| {
        let conclusions = round.conclusions.iter().flatten().map(|conclusion| match &conclusion.verdict {
            Verdict::Hit(data) | Verdict::Retry(data) | Verdict::Resume(data) => {
                data.get_byte_count() + conclusion.state.get_byte_count()
            }
            Verdict::Miss => conclusion.state.get_byte_count(),
        });
        conclusions.sum()
    };
    let estimates = rounds.iter().flat_map(|round| round.estimates.iter().flatten());
    format!(
        "| {label} | {} / {} / {} / {} | {} | {} | {} | {} | {:.1} | {:.1e} |",
        count_rounds(0),
        count_rounds(1),
        count_rounds(2),
        count_rounds(3),
        compute_mean(&|round| round.summary_bytes.iter().sum::<usize>() / round.summary_bytes.len()),
        compute_mean(&|round| round.summary_bytes.iter().copied().max().unwrap_or(0)),
        rounds.iter().flat_map(|round| &round.retry_bytes).max().unwrap_or(&0),
        compute_mean(&count_proposal_bytes),
        8.0 * compute_mean(&|round| round.cell_bytes) as f64 / rounds[0].estimates[0].len() as f64,
        estimates.map(|estimate| estimate.relative_error).fold(0.0, f64::max),
    )
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let directory = &Path::new(&arguments.next().expect("usage: SCENARIO [KEY=VALUE]...")).to_owned();
    let overrides = Vec::from_iter(arguments.map(|argument| parse_override(&argument).unwrap()));
    let (deployment, registry) =
        (Deployment::read_directory(directory, &overrides).unwrap(), nexmoor_processors::build_registry());
    let manifest =
        build_plan(&deployment, &registry, KeySource::Seeded(1)).unwrap().mesh.get_manifest().clone();
    let mesh = nexmoor_core::Mesh::new(manifest).unwrap();
    let pipeline = Pipeline { stages: registry.build_stages(&mesh).unwrap(), mesh };
    let (node_count, settings) =
        (pipeline.mesh.get_node_count(), read_json(&directory.join("scenario.json")));
    let (cycles, blank) = (read_cycles(directory, node_count), vec![None; node_count]);
    let list_parameters = |cycle: usize| {
        let fields = pipeline.mesh.get_manifest().workflow.parameters.iter();
        Vec::from_iter(fields.map(|field| field.default.or(settings[&field.name][cycle].as_f64())))
    };
    println!(
        "| guess | rounds with 0 / 1 / 2 / more phases | summary, B | largest summary, B | largest retry, B | proposal, B | bits per answer | bound |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for (label, has_previous, sampled_share, rain) in ROWS {
        let (mut generator, mut rounds) = (ChaCha8Rng::seed_from_u64(1), Vec::<Round>::new());
        for (cycle, inputs) in cycles.iter().enumerate() {
            let get_inputs = |cycle: usize, inputs: &Inputs| {
                let mut inputs = inputs.clone();
                let wet = inputs.iter_mut().take(node_count / 2 * (cycle % 2)).flatten();
                wet.for_each(|input| input[0] = ((input[0] + rain) * 1e5).round() / 1e5);
                inputs
            };
            let (inputs, previous) = (get_inputs(cycle, inputs), rounds.last().filter(|_| has_previous));
            let forecast = sampled_share.map(|share| {
                let arrived = Vec::from_iter(
                    inputs.iter().map(|input| input.clone().filter(|_| generator.random_bool(share))),
                );
                let table = previous.map_or(blank.clone(), |_| get_inputs(cycle - 1, &cycles[cycle - 1]));
                pipeline.compute_forecast(&table, &arrived)
            });
            let guess: Guess = pipeline.build_guess(&list_parameters(cycle), previous, forecast.as_ref());
            rounds.push(pipeline.run_round(&inputs, &list_parameters(cycle), &[guess]).unwrap());
        }
        println!("{}", format_row(label, &rounds[usize::from(has_previous)..]));
    }
}
