//! `nexmoor simulate` from a generated scenario to a checked history.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn run_nexmoor(directory: &Path, arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_nexmoor"))
        .current_dir(directory)
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

#[test]
fn only_the_simulator_applies_a_cpu_profile() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in [
        "generate streaming --nodes 4 --cycles 1 --cycle-s 40 --medium hopping --cpu cortex_a --out mesh",
        "simulate mesh --history run.jsonl",
    ] {
        let output = run_nexmoor(directory.path(), arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
    let output = run_nexmoor(directory.path(), "cluster run mesh --history run.jsonl");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("supports only cpu_profile \"none\""));
    let history = std::fs::read_to_string(directory.path().join("run.jsonl")).unwrap();
    assert!(history.starts_with(r#"{"type":"run","medium":"hopping","cpu_profile":"cortex_a"}"#));
}

#[test]
fn the_simulator_prints_timer_expiries_on_request() {
    let directory = tempfile::tempdir().unwrap();
    assert!(run_nexmoor(directory.path(), "generate ideal --nodes 4 --cycles 1 --out mesh").status.success());
    let read_output = |arguments| String::from_utf8(run_nexmoor(directory.path(), arguments).stdout).unwrap();
    assert!(!read_output("simulate mesh").contains("CycleBoundary"));
    assert!(read_output("simulate mesh --timers").contains("20.000 s  device 3  CycleBoundary"));
    let parse_line = |line| serde_json::from_str::<Value>(line).unwrap();
    let output = read_output("--json simulate mesh --timers");
    assert!(
        output.lines().map(parse_line).any(|line| line["timer"] == "CycleBoundary" && line["device"] == "3")
    );
}

#[test]
fn the_check_allows_a_dropped_input_only_after_max_input_age() {
    let directory = tempfile::tempdir().unwrap();
    let get_code = |arguments| run_nexmoor(directory.path(), arguments).status.code();
    assert_eq!(get_code("generate ideal --nodes 20 --cycles 2 --out mesh"), Some(0));
    let path = directory.path().join("mesh/readings.csv");
    let readings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(
        path,
        String::from_iter(readings.split_inclusive('\n').filter(|line| !line.starts_with("1,3,"))),
    )
    .unwrap();
    assert_eq!(get_code("simulate mesh --history run.jsonl --set max_input_age=1m"), Some(0));
    assert_eq!(get_code("check mesh run.jsonl --set max_input_age=1m"), Some(0));
    assert_eq!(get_code("check mesh run.jsonl --set max_input_age=1h"), Some(3));
}

#[test]
fn writes_a_reproducible_history_that_passes_the_check() {
    let directory = tempfile::tempdir().unwrap();
    let run_successfully = |arguments| {
        let output = run_nexmoor(directory.path(), arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run_successfully("generate valley --nodes 30 --cycles 2 --out valley");
    let json = run_successfully("simulate valley --history first.jsonl --json");
    let lines: Vec<Value> = json.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!((lines.len(), &lines[1]["cycle"], &lines[2]["violation_count"]), (3, &1.into(), &0.into()));
    assert!(lines[1]["stages"][2]["settled_count"].as_u64() > Some(20), "{json}");
    assert_eq!(lines[2]["is_history_checked"], true);
    run_successfully("check valley first.jsonl");
    run_successfully("check valley first.jsonl --on-time 1 --any-round");
    for options in ["--on-time 1 --any-round --deadline-s 0.01", "--set medium=shared"] {
        let output = run_nexmoor(directory.path(), &format!("check valley first.jsonl {options}"));
        assert_eq!(output.status.code(), Some(3), "{options}");
    }

    let text = run_successfully("simulate valley --history second.jsonl --threads 2 --messages");
    assert!(text.contains("one frame floods the mesh in") && text.contains("Request SignSummary"), "{text}");
    let [first, second] =
        ["first.jsonl", "second.jsonl"].map(|name| std::fs::read(directory.path().join(name)).unwrap());
    assert!(first == second);

    let output = run_nexmoor(directory.path(), "simulate valley --history first.jsonl --set period=10s");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("period cannot be overridden"));
    assert!(std::fs::read(directory.path().join("first.jsonl")).unwrap() == first);
}

#[test]
fn the_steady_solver_judges_no_workflow_with_state_or_groups() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        run_nexmoor(directory.path(), "generate valley --nodes 12 --cycles 2 --out valley").status.success()
    );
    for settings in ["groundwater.storage=250 --set groundwater.initial=50", "mean_moisture.group_by=farm"] {
        let output = run_nexmoor(directory.path(), &format!("simulate valley --json --set {settings}"));
        assert!(output.status.success(), "{settings}: {output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains(r#""is_history_checked":false"#));
    }
    let output = run_nexmoor(directory.path(), "simulate valley --set mean_moisture.group_by=farm");
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("the values were not checked") && !text.contains("violations: 0"), "{text}");
}
