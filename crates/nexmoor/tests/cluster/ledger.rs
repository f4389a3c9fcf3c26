//! `nexmoor record`, `export` and `verify` on real agents. The ledger's crate tests faults in the simulator.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use nexmoor::testbed::generate::write_scenario;
use serde_json::{Value, json};

use crate::harness::{
    Background, assert_error, build_scenario, get_json, run_command, send_request, wait_until,
};

#[test]
fn a_recorded_cycle_holds_the_binding_answer_of_another_device_and_verifies() {
    check_recorded_cycle(&[]);
}

#[test]
fn a_recorded_cycle_with_aggregated_certificates_verifies() {
    check_recorded_cycle(&["--set", "aggregate_signatures=true"]);
}

fn check_recorded_cycle(cluster_options: &[&str]) {
    let directory = tempfile::tempdir().unwrap();
    write_scenario(&build_scenario(3.0), directory.path(), true).unwrap();
    let arguments = [&["cluster", "up", directory.path().to_str().unwrap()], cluster_options].concat();
    let mut launcher = Background::spawn(&arguments);
    let cluster = launcher.read_result();
    let [agent, other_agent] = [0, 4].map(|index| cluster["devices"][index]["api_address"].as_str().unwrap());
    let ledger = &format!("{}/ledger.sqlite", directory.path().display());
    assert_error(run_command(&["export", ledger]), "cannot open the ledger");
    let recorder = Background::spawn(&["record", ledger, "--agent", agent]);
    let min_cycle = get_json(agent, "/v1/archive")["finished_cycle"].as_u64().unwrap() + 2;
    let (_, answer) = send_request(
        other_agent,
        &format!("POST /v1/binding/allocation/wait?min_cycle={min_cycle}"),
        &[],
        "",
    );
    wait_until("the export holds the binding answer", || {
        let text = String::from_utf8(run_command(&["export", ledger, "--device", "4"]).stdout).unwrap();
        let columns = parse_columns(text.trim_start_matches('\u{feff}'));
        let mut cycles = columns.get("cycle").into_iter().flatten();
        let index = cycles.position(|cycle| cycle.parse().ok() == answer["binding_cycle"].as_u64());
        index.is_some_and(|index| columns["allocation"][index].parse().ok() == answer["value"].as_f64())
    });
    drop(recorder);
    let manifest = format!("{}/manifest.bin", cluster["work_directory"].as_str().unwrap());
    let output = run_command(&["--json", "verify", ledger, "--manifest", &manifest]);
    assert!(output.status.success(), "{output:?}");
    assert!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["valid_cycle_count"].as_u64() > Some(0));
}

/// Returns the columns of a CSV text without quoted fields.
fn parse_columns(text: &str) -> BTreeMap<&str, Vec<&str>> {
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(','))));
    let list_fields = |index: usize| rows[1..].iter().map(|row| row[index]).collect();
    rows.first().into_iter().flatten().enumerate().map(|(index, name)| (*name, list_fields(index))).collect()
}

#[test]
fn the_ledgers_of_commit_7fad743_verify_and_export_the_same_figures() {
    check_stored_ledgers(
        "7fad743",
        &[
            (".", "plan/manifest.bin", 10, &["device", "farm", "cycle"]),
            ("jacobi", "manifest.bin", 6, &["device"]),
            ("regions", "manifest.bin", 4, &["device"]),
        ],
    );
}

#[test]
fn the_ledgers_of_commit_4e73ac9_verify_and_export_the_same_figures() {
    check_stored_ledgers(
        "4e73ac9",
        &[
            (".", "plan/manifest.bin", 11, &["device", "farm", "cycle"]),
            ("jacobi", "manifest.bin", 6, &["device"]),
            ("ranges", "manifest.bin", 5, &["device"]),
            ("regions", "manifest.bin", 7, &["device"]),
        ],
    );
}

#[test]
fn the_ledgers_of_commit_8b27465_verify_and_export_the_same_figures() {
    check_stored_ledgers(
        "8b27465",
        &[
            (".", "plan/manifest.bin", 12, &["device", "farm", "cycle"]),
            ("jacobi", "manifest.bin", 6, &["device"]),
            ("ranges", "manifest.bin", 5, &["device"]),
            ("regions", "manifest.bin", 7, &["device"]),
            ("changed", "plan/manifest.bin", 13, &["device", "farm", "cycle"]),
            ("rotated", "plan/manifest.bin", 14, &["device", "farm", "cycle"]),
        ],
    );
}

#[test]
fn the_ledgers_of_commit_f040e541_verify_and_export_the_same_figures() {
    check_stored_ledgers(
        "f040e541",
        &[
            ("stateful", "plan/manifest.bin", 14, &["device", "farm", "cycle"]),
            ("direct", "manifest.bin", 5, &["device"]),
        ],
    );
}

/// Its cycles have one receipt for each of two regions, which stands for all their devices.
#[test]
fn the_ledger_of_commit_b809432_verifies_and_exports_the_same_figures() {
    check_stored_ledgers("b809432", &[("receipts", "manifest.bin", 3, &["device"])]);
}

/// Their rows rest on each device's receipt. They have no reports, so all their released water is unconfirmed.
#[test]
fn the_ledgers_of_commit_8b27465_with_receipts_export_the_same_figures() {
    let groupings = &["device", "cycle"][..];
    check_stored_ledgers(
        "8b27465",
        &[("receipts", "manifest.bin", 4, groupings), ("accusation", "manifest.bin", 4, groupings)],
    );
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/8b27465/receipts/ledger.sqlite");
    let output =
        run_command(&["export", fixture.to_str().unwrap(), "--by=cycle", "--total=month", "--plain"]);
    let text = String::from_utf8(output.stdout).unwrap();
    let columns = parse_columns(&text);
    let [allocated, released, unconfirmed] =
        ["allocated", "released", "unconfirmed"].map(|name| columns[name][0].parse::<f64>().unwrap());
    assert_eq!((&columns["month"][..], &columns["delivered"][..]), (&["2027-01"][..], &["0"][..]));
    // One device has denied its offer, and one is silent.
    assert!(released < unconfirmed && unconfirmed < allocated, "{text}");
}

/// Each of `ledgers` is a subdirectory of the fixture, its manifest, its number of cycles and its exported groupings.
fn check_stored_ledgers(release: &str, ledgers: &[(&str, &str, u64, &[&str])]) {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release);
    for &(subdirectory, manifest, cycle_count, groupings) in ledgers {
        let (stored, directory) = (fixture.join(subdirectory), tempfile::tempdir().unwrap());
        let ledger = &format!("{}/ledger.sqlite", directory.path().display());
        fs::copy(stored.join("ledger.sqlite"), ledger).unwrap();
        let output =
            run_command(&["--json", "verify", ledger, "--manifest", stored.join(manifest).to_str().unwrap()]);
        let has_gap =
            fs::read_to_string(stored.join("export_by_device.csv")).unwrap().contains("not_recorded");
        assert_eq!(output.status.code(), Some(if has_gap { 3 } else { 0 }), "{output:?}");
        assert_eq!(
            serde_json::from_slice::<Value>(&output.stdout).unwrap()["valid_cycle_count"],
            json!(cycle_count)
        );
        for grouping in groupings {
            let text = String::from_utf8(run_command(&["export", ledger, "--by", grouping]).stdout).unwrap();
            let expected_text = fs::read_to_string(stored.join(format!("export_by_{grouping}.csv"))).unwrap();
            let columns = parse_columns(&text);
            for (name, expected) in parse_columns(&expected_text) {
                assert_eq!(columns[name], expected, "{name} by {grouping}");
            }
        }
    }
}

#[test]
fn a_ledger_that_ends_before_the_requested_time_fails_export_and_verification() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/7fad743");
    let (directory, manifest) = (tempfile::tempdir().unwrap(), fixture.join("plan/manifest.bin"));
    let ledger = &format!("{}/ledger.sqlite", directory.path().display());
    fs::copy(fixture.join("ledger.sqlite"), ledger).unwrap();
    for (command, expected) in [
        (&["export", ledger][..], ",not_recorded,10\n"),
        (&["verify", ledger, "--manifest", manifest.to_str().unwrap()], "cycles 359879714 to 359879723 may"),
    ] {
        let run_until = |time| run_command(&[command, &["--before", time]].concat());
        assert_eq!(run_until("2027-01-08T08:56:10Z").status.code(), Some(0));
        let output = run_until("2027-01-08T08:57:00Z");
        assert_eq!(output.status.code(), Some(3));
        assert!(String::from_utf8_lossy(&output.stdout).contains(expected), "{output:?}");
    }
}
