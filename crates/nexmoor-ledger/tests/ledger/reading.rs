//! Verification and export of a recorded ledger.

use nexmoor_core::NodeId;
use nexmoor_ledger::{ExportOptions, Grouping, Ledger, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_scenario};

fn record_scenario(scenario: &Scenario) -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) = (Simulation::new(scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0))
        .record_until(&mut file.create_recorder(), scenario.get_end_s());
    (simulation, file)
}

#[test]
fn every_alteration_fails_verification() {
    let scenario = build_scenario(9, 3, &[]);
    let (simulation, file) = record_scenario(&scenario);
    let cycle = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap()[1].cycle;
    for (statement, expected) in [
        (
            "UPDATE devices SET allocation = allocation + 1e-12 WHERE device = '4' AND",
            "allocation of device \"4\"",
        ),
        ("UPDATE devices SET input_moisture = 0.5 WHERE", "input_moisture of"),
        ("UPDATE devices SET input_age_s = 999 WHERE", "input_age_s of"),
        ("UPDATE devices SET farm = 'other' WHERE", "farm of"),
        ("UPDATE devices SET state = 'absent' WHERE", "state of"),
        ("UPDATE cycles SET parameter_quota_m3 = 1 WHERE", "parameter_quota_m3 of"),
        ("DELETE FROM devices WHERE device = '8' AND", "has 8 rows; expected 9"),
        ("DELETE FROM cycles WHERE", "has 0 rows; expected 1"),
        ("DELETE FROM regions WHERE", "are missing"),
        ("DELETE FROM certificates WHERE", "no certificates"),
        (
            "UPDATE regions SET content = (SELECT content FROM regions ORDER BY cycle) WHERE",
            "certified digest",
        ),
        (
            "UPDATE certificates SET content = (SELECT content FROM certificates ORDER BY cycle) WHERE",
            "another cycle",
        ),
        (
            "UPDATE certificates SET content = unhex(substr(hex(content), 1, 2 * length(content) - 8) || '00000000') WHERE",
            "valid certificate",
        ),
    ] {
        let verification =
            file.copy_and_alter(&format!("{statement} cycle = {cycle}")).verify_against(&simulation).unwrap();
        assert_eq!(verification.valid_cycle_count, 2, "{statement}");
        assert!(verification.failures[&cycle].contains(expected), "{statement}: {verification:?}");
    }
    let shortened = file.copy_without_cycles(&format!("cycle = {cycle}"));
    assert_eq!(shortened.verify_against(&simulation).unwrap().gaps, [[cycle; 2]]);
    assert!(
        file.verify_against(&Simulation::new(&scenario, 2).unwrap()).unwrap_err().contains("another mesh")
    );
}

#[test]
fn oversized_values_rows_and_cycles_fail_verification_without_being_loaded() {
    let (simulation, file) = record_scenario(&build_scenario(9, 2, &[]));
    let cycle = file.open_ledger().find_cycle(f64::MAX).unwrap().unwrap().cycle;
    for statement in [
        "UPDATE certificates SET content = zeroblob(34e6) WHERE",
        "UPDATE devices SET allocation = zeroblob(34e6) WHERE device = '4' AND",
        "UPDATE devices SET allocation = zeroblob(16e6) WHERE",
    ] {
        let verification =
            file.copy_and_alter(&format!("{statement} cycle = {cycle}")).verify_against(&simulation).unwrap();
        assert_eq!(verification.valid_cycle_count, 1, "{statement}");
        assert!(verification.failures[&cycle].contains("above 32 MiB"), "{statement}: {verification:?}");
    }
    let long_name = file.copy_and_alter("UPDATE devices SET farm = hex(zeroblob(1e5))");
    assert_eq!(long_name.verify_against(&simulation).unwrap().failures[&cycle].len(), 500);
}

#[test]
fn an_index_that_hides_a_cycle_from_the_export_fails_verification() {
    let (simulation, file) = record_scenario(&build_scenario(9, 2, &[]));
    let altered = file.copy_and_alter(
        "DROP INDEX cycles_by_time;
         CREATE INDEX cycles_by_time ON cycles (start_unix_s) WHERE cycle % 2;
         PRAGMA writable_schema = on;
         UPDATE sqlite_schema SET sql = replace(sql, 'WHERE cycle % 2', '')",
    );
    assert_eq!(altered.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len(), 1);
    assert!(altered.verify_against(&simulation).unwrap().damage.unwrap().contains("cycles_by_time"));
}

#[test]
fn refuses_a_foreign_database_and_a_later_format() {
    let file = TemporaryLedger::new();
    assert!(Ledger::open_for_reading(&file.path).is_err() && !file.path.exists());
    drop(file.create_recorder());
    for (statement, expected) in
        [("PRAGMA application_id = 0", "not written by"), ("PRAGMA user_version = 5", "format version is 5")]
    {
        let error = Ledger::open_for_writing(&file.copy_and_alter(statement).path).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn each_grouping_adds_up_to_the_quota_and_keeps_names_as_text() {
    let mut scenario = build_scenario(9, 2, &[]);
    scenario.deployment.devices[0].name = "0412".into();
    scenario.deployment.devices[0].group = "=SUM(1,2) \"北\"".into();
    let (_, file) = record_scenario(&scenario);
    let read_column = |options: &ExportOptions, name: &str| file.export_column(options, name);
    let start_s = file.open_ledger().find_cycle(f64::MAX).unwrap().unwrap().start_unix_s;
    let options = ExportOptions {
        grouping: Grouping::Device,
        total: None,
        interval_s: start_s..f64::MAX,
        farm: None,
        device: None,
        is_plain: false,
    };
    for (grouping, name) in
        [(Grouping::Device, "allocation"), (Grouping::Farm, "allocated"), (Grouping::Cycle, "released")]
    {
        let column = read_column(&ExportOptions { grouping, ..options.clone() }, name);
        let sum: f64 = column.iter().map(|text| text.parse::<f64>().unwrap()).sum();
        assert!((sum / scenario.parameters["quota_m3"][1] - 1.0).abs() < 1e-6, "{grouping:?}");
    }
    let options = ExportOptions { device: Some("0412".into()), ..options };
    assert_eq!(read_column(&options, "device"), ["'0412"]);
    assert_eq!(read_column(&options, "farm"), ["'=SUM(1,2) \"北\""]);
    assert_eq!(read_column(&ExportOptions { is_plain: true, ..options.clone() }, "device"), ["0412"]);
    let error = export_csv(
        &mut file.open_ledger(),
        &build_registry(),
        &ExportOptions { farm: Some("none".into()), ..options },
        Vec::new(),
    );
    assert!(error.unwrap_err().to_string().contains("in a farm named \"none\""));
}
