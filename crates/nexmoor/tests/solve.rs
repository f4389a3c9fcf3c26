//! Tests of `nexmoor solve` on systems with known solutions.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

const SIDE: usize = 14;
const ROW_COUNT: usize = SIDE * SIDE;

/// Integers of both signs, so that the right-hand side is exact.
fn get_exact_value(row: usize) -> f64 {
    (row * 37 % 101) as f64 - 50.0
}

/// Writes the lower triangle of a shifted 5-point Laplacian, and the right-hand side of [`get_exact_value`].
fn write_system() -> TempDir {
    let mut entries: Vec<_> = (0..ROW_COUNT).map(|row| (row, row, 5.0)).collect();
    entries.extend((0..ROW_COUNT).filter(|row| row % SIDE > 0).map(|row| (row, row - 1, -1.0)));
    entries.extend((SIDE..ROW_COUNT).map(|row| (row, row - SIDE, -1.0)));
    let mut matrix = format!(
        "%%MatrixMarket matrix coordinate integer symmetric\n% comment\n{ROW_COUNT} {ROW_COUNT} {}\n",
        entries.len()
    );
    let mut right_hand_side = vec![0.0; ROW_COUNT];
    for (row, column, value) in entries {
        matrix += &format!("{} {} {value}\n", row + 1, column + 1);
        right_hand_side[row] += value * get_exact_value(column);
        right_hand_side[column] += if row == column { 0.0 } else { value * get_exact_value(row) };
    }
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("A.mtx"), matrix).unwrap();
    write_array(&directory, "b.mtx", 1, &right_hand_side);
    directory
}

fn write_array(directory: &TempDir, name: &str, column_count: usize, values: &[f64]) {
    let lines: String = values.iter().map(|value| format!("{value}\n")).collect();
    let header =
        format!("%%MatrixMarket matrix array real general\n{} {column_count}\n", values.len() / column_count);
    fs::write(directory.path().join(name), header + &lines).unwrap();
}

fn run_solve(directory: &TempDir, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nexmoor"));
    command.current_dir(directory).arg("solve").args(arguments.split(' ')).output().unwrap()
}

fn get_settled_result(directory: &TempDir, arguments: &str) -> Value {
    let output = run_solve(directory, arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn assert_within_bound(values: &[f64], result: &Value) {
    let error_bound = result["error_bound"].as_f64().unwrap();
    assert!(error_bound <= 1e-6 && values.len() == ROW_COUNT);
    for (row, value) in values.iter().enumerate() {
        let expected = get_exact_value(row);
        assert!((value - expected).abs() <= error_bound * expected.abs().max(0.05), "row {row}: {value}");
    }
}

#[test]
fn every_method_solves_all_rows_under_loss_and_corrupt_devices() {
    let directory = write_system();
    for method in ["direct", "jacobi", "block_jacobi"] {
        let arguments =
            format!("A.mtx b.mtx --json --simulate --devices 49 --loss 0.2 --corrupt 0.04 --method {method}");
        let result = get_settled_result(&directory, &arguments);
        assert_eq!((result["method"].as_str(), result["corrupt_count"].as_u64()), (Some(method), Some(2)));
        assert_within_bound(&serde_json::from_value::<Vec<f64>>(result["x"].clone()).unwrap(), &result);
    }
}

#[test]
fn real_processes_write_the_solution_file() {
    let directory = write_system();
    let result = get_settled_result(&directory, "A.mtx b.mtx --json --out x.mtx");
    assert_within_bound(&nexmoor_plan::files::read_vector(&directory.path().join("x.mtx")).unwrap(), &result);
}

#[test]
fn tiny_and_uncoupled_systems_are_solved() {
    let directory = tempfile::tempdir().unwrap();
    for size in [1, 2, 3, 40] {
        let entries: Vec<f64> =
            (0..size * size).map(|index| if index % (size + 1) == 0 { 4.0 } else { 0.0 }).collect();
        write_array(&directory, "A.mtx", size, &entries);
        write_array(&directory, "b.mtx", 1, &vec![2.0; size]);
        let result = get_settled_result(&directory, "A.mtx b.mtx --json --simulate");
        let values: Vec<f64> = serde_json::from_value(result["x"].clone()).unwrap();
        assert!(values.len() == size && values.iter().all(|value| (value - 0.5).abs() < 1e-9), "{values:?}");
    }
}

#[test]
fn invalid_input_is_refused_with_the_cause_and_keeps_the_output_file() {
    let directory = write_system();
    write_array(&directory, "singular.mtx", 2, &[1.0, 2.0, 2.0, 4.0]);
    write_array(&directory, "rounded.mtx", 2, &[0.333_333_4, -0.333_333_3, -0.333_333_3, 0.333_333_3]);
    write_array(&directory, "short.mtx", 1, &[1.0, 2.0]);
    fs::write(directory.path().join("x.mtx"), "earlier").unwrap();
    for (arguments, cause) in [
        ("singular.mtx short.mtx --simulate --out x.mtx", "singular: column"),
        ("rounded.mtx short.mtx --simulate --out x.mtx", "singular within the 7 significant digits"),
        ("A.mtx short.mtx --out x.mtx", "short.mtx has 2 values, but A.mtx has 196 rows"),
        ("A.mtx b.mtx --devices 197", "only 196 rows"),
        ("A.mtx b.mtx --loss 20", "--loss is 20"),
        ("A.mtx b.mtx --out missing/x.mtx", "cannot write missing/x.mtx"),
        ("A.mtx b.mtx --simulate --delay-ms 1000 --timeout-s 1 --out x.mtx", "only 0 of 196 rows"),
    ] {
        let output = run_solve(&directory, arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && message.contains(cause), "{arguments}: {message}");
    }
    assert_eq!(fs::read_to_string(directory.path().join("x.mtx")).unwrap(), "earlier");
}
