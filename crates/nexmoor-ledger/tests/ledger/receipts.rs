//! Ledgers that commit 8b27465 recorded, whose rows rest on receipts.

use std::path::PathBuf;

use nexmoor_ledger::{Ledger, Verification, verify_ledger};
use nexmoor_processors::build_registry;
use rusqlite::Connection;

use crate::TemporaryLedger;

/// In the fixture `receipts`, one device denies this cycle and one is silent. A summary confirms the others.
const FIRST_CYCLE: u64 = 30_000_000;
const RECEIPT_CONDITION: &str = "cycle = 30000000 AND region = 4294967295";

fn get_fixture_path(name: &str, file_name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR"))
        .join("../nexmoor/tests/fixtures/8b27465")
        .join(name)
        .join(file_name)
}

fn copy_fixture(name: &str) -> TemporaryLedger {
    let file = TemporaryLedger::new();
    std::fs::copy(get_fixture_path(name, "ledger.sqlite"), &file.path).unwrap();
    file
}

fn verify_file(file: &TemporaryLedger, name: &str) -> Verification {
    let manifest = std::fs::read(get_fixture_path(name, "manifest.bin")).unwrap();
    verify_ledger(&mut file.open_ledger(), manifest, &build_registry(), &(0.0..f64::MAX)).unwrap()
}

#[test]
fn verification_finds_what_that_release_found_before_and_after_the_migration() {
    for name in ["receipts", "accusation", "retirement"] {
        let (file, expected) =
            (copy_fixture(name), std::fs::read(get_fixture_path(name, "verification.json")));
        let expected: serde_json::Value = serde_json::from_slice(&expected.unwrap()).unwrap();
        for _ in 0..2 {
            let actual = serde_json::to_value(verify_file(&file, name)).unwrap();
            for (key, expected_value) in expected.as_object().unwrap() {
                assert_eq!(actual[key], *expected_value, "{key} of {name}");
            }
            drop(Ledger::open_for_writing(&file.path).unwrap());
        }
    }
}

#[test]
fn an_inverted_bit_in_the_receipts_fails_verification() {
    let file = copy_fixture("receipts").copy_without_cycles(&format!("cycle > {FIRST_CYCLE}"));
    let connection = Connection::open(&file.path).unwrap();
    let query = format!("SELECT content FROM regions WHERE {RECEIPT_CONDITION}");
    let original: Vec<u8> = connection.query_row(&query, [], |row| row.get(0)).unwrap();
    for index in (0..original.len()).step_by(3) {
        let mut altered = original.clone();
        altered[index] ^= 1;
        connection
            .execute(&format!("UPDATE regions SET content = ? WHERE {RECEIPT_CONDITION}"), [altered])
            .unwrap();
        assert_eq!(verify_file(&file, "receipts").valid_cycle_count, 0, "byte {index}");
    }
}

#[test]
fn deleted_receipts_do_not_pass_verification() {
    let file = copy_fixture("receipts").copy_without_cycles(&format!("cycle > {FIRST_CYCLE}"));
    let verify_statement = |statement: &str| {
        let statements = format!("DELETE FROM regions WHERE {RECEIPT_CONDITION}; {statement}");
        verify_file(&file.copy_and_alter(&statements), "receipts")
    };
    assert_eq!(verify_statement("").valid_cycle_count, 0);
    let verification = verify_statement("UPDATE devices SET state = 'absent', reason = NULL");
    assert_eq!([verification.unconfirmed_cycles, verification.incomplete_cycles], [[FIRST_CYCLE]; 2]);
    let statement = "UPDATE certificates SET content = unhex('02' || substr(hex(content), 3))";
    assert_eq!(verify_statement(statement).valid_cycle_count, 0);
}
