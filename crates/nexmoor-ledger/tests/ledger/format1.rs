//! Ledgers that commit 7fad743 recorded.

use std::path::PathBuf;

use nexmoor_ledger::{Verification, verify_ledger};
use nexmoor_processors::build_registry;
use rusqlite::Connection;

use crate::TemporaryLedger;

fn get_fixture_path(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../nexmoor/tests/fixtures/7fad743").join(name)
}

fn copy_fixture(name: &str) -> TemporaryLedger {
    let file = TemporaryLedger::new();
    std::fs::copy(get_fixture_path(name), &file.path).unwrap();
    file
}

fn verify_file(file: &TemporaryLedger, manifest_name: &str) -> Verification {
    let manifest = std::fs::read(get_fixture_path(manifest_name)).unwrap();
    verify_ledger(&mut file.open_ledger(), manifest, &build_registry(), &(0.0..f64::MAX)).unwrap()
}

#[test]
fn every_stored_cycle_verifies() {
    for (ledger_name, manifest_name) in [
        ("ledger.sqlite", "plan/manifest.bin"),
        ("jacobi/ledger.sqlite", "jacobi/manifest.bin"),
        ("regions/ledger.sqlite", "regions/manifest.bin"),
    ] {
        let file = copy_fixture(ledger_name);
        let cycle_count = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len();
        let Verification { valid_cycle_count, failures, .. } = verify_file(&file, manifest_name);
        assert!(cycle_count >= 3 && failures.is_empty(), "{ledger_name}: {failures:?}");
        assert_eq!(valid_cycle_count, cycle_count, "{ledger_name}");
    }
}

/// Cycle 6000002 rests on a replaced council, so its certificates hold every kind of statement.
#[test]
fn an_inverted_bit_in_the_certificates_fails_verification() {
    let file = copy_fixture("regions/ledger.sqlite");
    let connection = Connection::open(&file.path).unwrap();
    for table in ["cycles", "devices", "certificates", "regions"] {
        connection.execute(&format!("DELETE FROM {table} WHERE cycle != 6000002"), []).unwrap();
    }
    assert_eq!(verify_file(&file, "regions/manifest.bin").valid_cycle_count, 1);
    let original: Vec<u8> =
        connection.query_row("SELECT content FROM certificates", [], |row| row.get(0)).unwrap();
    for index in (0..original.len()).step_by(11) {
        let mut altered = original.clone();
        altered[index] ^= 1 << (index % 8);
        connection.execute("UPDATE certificates SET content = ?", [altered]).unwrap();
        assert_eq!(verify_file(&file, "regions/manifest.bin").valid_cycle_count, 0, "byte {index}");
    }
}

#[test]
fn an_altered_row_or_the_table_of_another_cycle_fails_verification() {
    for (statement, expected) in [
        (
            "UPDATE devices SET groundwater = groundwater + 1e-9 WHERE device = '70' AND",
            "groundwater of device \"70\"",
        ),
        (
            "UPDATE devices SET input_moisture = 0.5 WHERE device = '70' AND",
            "input_moisture of device \"70\"",
        ),
        (
            "UPDATE regions SET content = (SELECT content FROM regions WHERE region = 2 AND cycle = 6000002) WHERE region = 2 AND",
            "certified digest",
        ),
    ] {
        let file = copy_fixture("regions/ledger.sqlite");
        Connection::open(&file.path).unwrap().execute(&format!("{statement} cycle = 6000003"), []).unwrap();
        let verification = verify_file(&file, "regions/manifest.bin");
        assert_eq!(verification.valid_cycle_count, 3, "{statement}");
        assert!(verification.failures[&6000003].contains(expected), "{verification:?}");
    }
}
