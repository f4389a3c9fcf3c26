//! Checks that docs/guides/tutorial.md lists this crate's code, and that its commands give the exact noise map.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::read_to_string;
use std::path::Path;
use std::process::Command;

use nexmoor::testbed::scenario::Scenario;
use serde_json::Value;

const TUTORIAL: &str = include_str!("../../../docs/guides/tutorial.md");
const NODE_COUNT: usize = 16;

/// Returns the district's level, each device's smoothed level and the mean spectrum, computed centrally.
fn solve_centrally(omitted_nodes: &[u64]) -> (f64, Vec<f64>, Vec<f64>) {
    let mut scenario = Scenario::read_directory(Path::new("noise-map"), &[]).unwrap();
    scenario.readings.retain(|reading| !omitted_nodes.contains(&reading.node.0.into()));
    let power: f64 = scenario.readings.iter().map(|reading| 10f64.powf(reading.values[0] / 10.0)).sum();
    let district = 10.0 * (power / scenario.readings.len() as f64).log10();
    let mut levels = vec![district; NODE_COUNT];
    scenario.readings.iter().for_each(|reading| levels[reading.node.to_index()] = reading.values[0]);
    let mut values = levels.clone();
    for _ in 0..100 {
        let mut totals = [(0.0, 0.0); NODE_COUNT];
        for link in &scenario.deployment.links {
            let [first, second] = link.nodes.map(|node| node.to_index());
            totals[first] = (totals[first].0 + values[second], totals[first].1 + 1.0);
            totals[second] = (totals[second].0 + values[first], totals[second].1 + 1.0);
        }
        values = levels.iter().zip(totals).map(|(level, (sum, count))| (level + sum / count) / 2.0).collect();
    }
    let compute_mean = |field: usize| {
        scenario.readings.iter().map(|reading| reading.values[field]).sum::<f64>()
            / scenario.readings.len() as f64
    };
    (district, values, (1..=3).map(compute_mean).collect())
}

/// Returns the devices whose input `round` has not read, and asserts that none was acknowledged before it began.
fn list_omitted_nodes(events: &[Value], round: u64) -> Vec<u64> {
    let is_omitted = |input: &&Value| {
        let is_read = |read: &&Value| {
            read["type"] == "replica_read" && read["round"] == round && read["node"] == input["node"]
        };
        let read = events.iter().find(is_read).unwrap();
        let is_required = input["ack_s"].as_f64().is_some_and(|ack_s| Some(ack_s) < read["time_s"].as_f64());
        assert!(!(is_required && read["input"].is_null()), "{read} omits {input}");
        read["input"].is_null()
    };
    let inputs = events.iter().filter(|event| event["type"] == "input");
    inputs.filter(is_omitted).map(|input| input["node"].as_u64().unwrap()).collect()
}

/// Runs the tutorial's command that starts with `subcommand`, and checks its history.
fn check_command(subcommand: &str) {
    let mut commands = TUTORIAL.lines().filter_map(|line| line.strip_prefix("cargo run -- "));
    let arguments = commands.find(|command| command.starts_with(subcommand)).unwrap();
    let output_directory = tempfile::tempdir().unwrap();
    let history_path = output_directory.path().join("run.jsonl");
    let output = Command::new(env!("CARGO_BIN_EXE_custom-processor"))
        .args(arguments.strip_suffix(" run.jsonl").unwrap().split(' '))
        .arg(&history_path)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    let history = read_to_string(history_path).unwrap();
    let events: Vec<Value> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let (mut complete_answers, mut solutions) = (BTreeSet::new(), BTreeMap::new());
    for event in &events {
        if event["label"] == "settled" {
            let (is_complete, (district, map, spectrum)) =
                solutions.entry(event["round"].as_u64().unwrap()).or_insert_with_key(|round| {
                    let omitted_nodes = list_omitted_nodes(&events, *round);
                    (omitted_nodes.is_empty(), solve_centrally(&omitted_nodes))
                });
            let (index, stage) = (event["node"].as_u64().unwrap() as usize, event["stage"].as_str().unwrap());
            let pairs = match stage {
                "district" => vec![(&event["value"], *district)],
                "map" => vec![(&event["value"], map[index])],
                _ => (0..3).map(|band| (&event["value"][band], spectrum[band])).collect(),
            };
            for (actual, expected) in pairs {
                assert!(
                    (actual.as_f64().unwrap() / expected - 1.0).abs() <= 1e-6,
                    "expected {expected}: {event}"
                );
            }
            complete_answers.extend(is_complete.then_some((index, stage)));
        }
    }
    assert_eq!(complete_answers.len(), 3 * NODE_COUNT, "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn the_listings_are_the_source() {
    let paths = [
        "Cargo.toml",
        "src/loudness.rs",
        "src/smoothing.rs",
        "src/lib.rs",
        "src/main.rs",
        "noise-map/workflow.toml",
    ];
    let blocks = TUTORIAL.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'));
    let listings: Vec<_> = blocks.filter(|(language, _)| *language != "sh").collect();
    assert_eq!(listings.len(), paths.len());
    for ((_, listing), path) in listings.into_iter().zip(paths) {
        assert!(
            read_to_string(path).unwrap().ends_with(listing),
            "docs/guides/tutorial.md differs from {path}"
        );
    }
}

#[test]
fn the_simulator_settles_on_the_exact_map() {
    check_command("simulate");
}

#[test]
fn real_processes_settle_on_the_exact_map() {
    check_command("cluster run");
}
