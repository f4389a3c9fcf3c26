//! A ledger without a running mesh: its pending cycles, read-only storage, and intervals without a cycle.

use std::fs;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{
    ArchiveSource, ExportOptions, Grouping, LedgerError, RecorderEvent, list_pending_cycles, parse_time,
};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;
use rusqlite::Connection;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

struct StoppedAgent;

impl ArchiveSource for StoppedAgent {
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError> {
        Err(std::io::Error::from(std::io::ErrorKind::ConnectionRefused).into())
    }

    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError> {
        unreachable!("read_archive has failed")
    }

    fn poll_part(&mut self, _holder: &str, _key: PartKey) -> Result<PartStatus, LedgerError> {
        unreachable!("read_archive has failed")
    }
}

fn record_first_cycle() -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(4, 3, 20.0), 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 19.0);
    (simulation, file)
}

#[test]
fn pending_cycles_move_into_the_ledger_without_an_agent() {
    let (mut simulation, file) = record_first_cycle();
    let other_program = Connection::open(&file.path).unwrap();
    other_program.execute_batch("BEGIN; SELECT * FROM devices").unwrap();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 59.0);
    drop(other_program);
    assert_eq!(list_pending_cycles(&file.path, &(0.0..f64::MAX)).len(), 2);
    let mut recorder = file.create_recorder();
    for _ in 0..2 {
        assert!(recorder.advance_recording(&mut StoppedAgent, &build_registry()).is_err());
    }
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 3);
}

#[test]
fn a_lasting_write_failure_is_reported_once() {
    let (mut simulation, file) = record_first_cycle();
    let mut recorder = file.create_recorder();
    // No file can be created in this directory.
    std::os::unix::fs::symlink("/proc", file.path.with_added_extension("pending")).unwrap();
    fs::write(&file.path, "not a database").unwrap();
    let events = SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 59.0);
    let is_pause = |event: &RecorderEvent| matches!(event, RecorderEvent::FileUnavailable { cause } if cause.contains("pauses"));
    assert_eq!(events.iter().filter(|(_, event)| is_pause(event)).count(), 1, "{events:?}");
}

#[test]
fn a_closed_ledger_in_wal_mode_opens_where_no_log_can_be_created() {
    let (simulation, file) = record_first_cycle();
    let mut earlier = file.copy_and_alter("PRAGMA journal_mode = wal");
    let path = earlier.path.with_file_name("50% #1?.sqlite");
    fs::rename(std::mem::replace(&mut earlier.path, path.clone()), &path).unwrap();
    // Unlike permissions, a dangling link also stops root.
    std::os::unix::fs::symlink("missing/log", path.with_extension("sqlite-wal")).unwrap();
    assert_eq!(earlier.verify_against(&simulation).unwrap().valid_cycle_count, 1);
}

#[test]
fn an_interval_without_a_recorded_cycle_exports_its_gap() {
    let file = record_first_cycle().1;
    let start_s = file.open_ledger().find_next_cycle(0.0).unwrap().unwrap().start_unix_s;
    let interval_s = start_s + 20.0..start_s + 60.0;
    let options = ExportOptions {
        grouping: Grouping::Farm,
        total: None,
        interval_s,
        farm: None,
        device: None,
        is_plain: true,
    };
    let line = ["released", "gap_state", "gap_cycle_count"].map(|name| file.export_column(&options, name));
    assert_eq!(line, [[""], ["not_recorded"], ["2"]]);
}

#[test]
fn a_utc_offset_after_fractional_seconds_is_not_ignored() {
    for offset in ["+02:00", "+05:30", "+02", "+0200", "-02:00"] {
        assert!(parse_time(&format!("2027-06-01T00:00:00.000{offset}")).is_err(), "{offset}");
    }
    assert_eq!(parse_time("2027-06-01T00:00:00.000+00:00"), parse_time("2027-06-01"));
}

/// Both meshes have the same keys and the same manifest version, as after a rollback.
#[test]
fn a_ledger_continues_under_another_manifest_with_the_same_version() {
    let (former, file) = record_first_cycle();
    // A second simulation stands for the rest of the same log, although it has a start of its own.
    Connection::open(&file.path).unwrap().execute("DELETE FROM log_identity", []).unwrap();
    let mut scenario = build_short_scenario(4, 3, 20.0).add_fault(FaultKind::Pause, 0..4, 0.0, 20.5);
    scenario.deployment.devices[0].group = "renamed".into();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(21.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 39.0);
    for trusted in [&former, &simulation] {
        let verification = file.verify_against(trusted).unwrap();
        assert_eq!((verification.valid_cycle_count, verification.failures.len()), (2, 0), "{verification:?}");
    }
    let (interval_s, farm) = (0.0..f64::MAX, Some("renamed".into()));
    let options = ExportOptions {
        grouping: Grouping::Device,
        total: None,
        interval_s,
        farm,
        device: None,
        is_plain: true,
    };
    assert_eq!(file.export_column(&options, "device"), ["0"]);
}

#[test]
fn a_pending_cycle_survives_a_read_error_and_blocks_no_other() {
    let (mut simulation, file) = record_first_cycle();
    let other_program = Connection::open(&file.path).unwrap();
    other_program.execute_batch("BEGIN; SELECT * FROM devices").unwrap();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 59.0);
    drop(other_program);
    let cycle = list_pending_cycles(&file.path, &(0.0..f64::MAX)).into_iter().min().unwrap();
    let pending_path = file.path.with_added_extension("pending").join(format!("{cycle}.sqlite"));
    let [moved_path, target_path] = ["moved", "target"].map(|name| file.path.with_file_name(name));
    // Unlike permissions, a dangling link also stops root.
    fs::rename(&pending_path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&target_path, &pending_path).unwrap();
    let mut recorder = file.create_recorder();
    let mut count_recorded_cycles = || {
        (0..30)
            .for_each(|_| assert!(recorder.advance_recording(&mut StoppedAgent, &build_registry()).is_err()));
        file.verify_against(&simulation).unwrap().valid_cycle_count
    };
    assert_eq!(count_recorded_cycles(), 2);
    fs::rename(&moved_path, &target_path).unwrap();
    assert_eq!(count_recorded_cycles(), 3);
}
