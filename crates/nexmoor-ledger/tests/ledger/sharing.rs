//! The file while other programs lock, copy, move, replace and delete it.

use std::fs;

use nexmoor_core::NodeId;
use nexmoor_ledger::{Recorder, RecorderEvent};
use nexmoor_testbed::simulator::Simulation;
use rusqlite::Connection;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

const PERIOD_S: f64 = 20.0;

/// Records until `cycle_count` cycles have passed since time 0.
fn record_cycles(
    simulation: &mut Simulation,
    recorder: &mut Recorder,
    cycle_count: u32,
) -> Vec<RecorderEvent> {
    let end_s = f64::from(cycle_count) * PERIOD_S;
    let events = SimulatedAgent::new(simulation, NodeId(0)).record_until(recorder, end_s);
    events.into_iter().map(|(_, event)| event).collect()
}

fn count_recorded(events: &[RecorderEvent]) -> usize {
    events.iter().filter(|event| matches!(event, RecorderEvent::Recorded(_))).count()
}

/// Asserts that a copy of the file alone is valid, and has `expected_count` cycles and no gap.
#[track_caller]
fn assert_copy_is_complete(file: &TemporaryLedger, simulation: &Simulation, expected_count: usize) {
    let verification = file.copy_and_alter("").verify_against(simulation).unwrap();
    assert_eq!(verification.valid_cycle_count, expected_count, "{verification:?}");
    assert!(
        verification.failures.is_empty() && verification.gaps.is_empty() && verification.damage.is_none()
    );
}

#[test]
fn the_path_holds_every_reported_cycle_after_a_deletion_a_move_a_truncation_and_a_restore() {
    let scenario = build_short_scenario(4, 12, PERIOD_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    assert_eq!(count_recorded(&record_cycles(&mut simulation, &mut recorder, 2)), 2);
    let (backup, moved) = (file.copy_and_alter(""), TemporaryLedger::new());
    let changes: [&dyn Fn(); 4] = [
        &|| fs::remove_file(&file.path).unwrap(),
        &|| fs::rename(&file.path, &moved.path).unwrap(),
        &|| fs::write(&file.path, "").unwrap(),
        &|| _ = fs::copy(&backup.path, &file.path).unwrap(),
    ];
    for (cycle_count, change_file) in (4..).step_by(2).zip(changes) {
        change_file();
        let events = record_cycles(&mut simulation, &mut recorder, cycle_count);
        assert_eq!(events[0], RecorderEvent::FileReplaced);
        assert_copy_is_complete(&file, &simulation, cycle_count as usize);
    }
    assert_copy_is_complete(&moved, &simulation, 4);
}

#[test]
fn cycles_outlast_a_lock_a_restart_of_the_recorder_and_the_loss_of_the_replicas() {
    let scenario = build_short_scenario(4, 8, PERIOD_S);
    for statement in ["BEGIN; SELECT * FROM devices", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"] {
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        record_cycles(&mut simulation, &mut file.create_recorder(), 2);
        let other_program = Connection::open(&file.path).unwrap();
        other_program.execute_batch(statement).unwrap();
        let events = record_cycles(&mut simulation, &mut file.create_recorder(), 4);
        assert!(
            matches!(&events[..], [RecorderEvent::FileUnavailable { cause }] if cause.contains("has locked")),
            "{statement}: {events:?}"
        );
        assert_copy_is_complete(&file, &simulation, 2);
        drop(other_program);
        // A new simulation has the same manifest, and sites that lack the pending cycles.
        let mut restarted = Simulation::new(&scenario, 1).unwrap();
        record_cycles(&mut restarted, &mut file.create_recorder(), 1);
        assert_copy_is_complete(&file, &simulation, 4);
        assert_eq!(fs::read_dir(file.path.parent().unwrap()).unwrap().count(), 1, "{statement}");
    }
}

#[test]
fn recording_continues_once_the_directory_is_back() {
    let scenario = build_short_scenario(4, 6, PERIOD_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (mut recorder, directory) = (file.create_recorder(), file.path.parent().unwrap());
    record_cycles(&mut simulation, &mut recorder, 1);
    let moved = TemporaryLedger::new();
    fs::rename(directory, &moved.path).unwrap();
    let events = record_cycles(&mut simulation, &mut recorder, 3);
    assert!(
        matches!(events.last(), Some(RecorderEvent::FileUnavailable { cause }) if cause.contains("recording pauses")),
        "{events:?}"
    );
    assert_eq!(count_recorded(&events), 0);
    fs::rename(&moved.path, directory).unwrap();
    assert_eq!(count_recorded(&record_cycles(&mut simulation, &mut recorder, 5)), 4);
    assert_copy_is_complete(&file, &simulation, 5);
}

#[test]
fn a_damaged_pending_cycle_is_kept_and_fetched_again() {
    let scenario = build_short_scenario(4, 3, PERIOD_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_cycles(&mut simulation, &mut file.create_recorder(), 1);
    let cycle = file.open_ledger().find_cycle(f64::MAX).unwrap().unwrap().cycle + 1;
    let path = file.path.with_added_extension("pending").join(format!("{cycle}.sqlite"));
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(&path, "not a database").unwrap();
    record_cycles(&mut simulation, &mut file.create_recorder(), 3);
    assert_copy_is_complete(&file, &simulation, 3);
    assert_eq!(fs::read(path.with_added_extension("rejected")).unwrap(), b"not a database");
}

#[test]
fn cycles_in_the_write_ahead_log_of_an_earlier_release_move_into_the_file() {
    let scenario = build_short_scenario(4, 2, PERIOD_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_cycles(&mut simulation, &mut file.create_recorder(), 2);
    let earlier = file.copy_without_cycles("true");
    let connection = Connection::open(&earlier.path).unwrap();
    connection.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).unwrap();
    connection.pragma_update(None, "journal_mode", "wal").unwrap();
    connection.execute("ATTACH ? AS source", [file.path.to_str().unwrap()]).unwrap();
    for table in ["cycles", "devices", "regions", "certificates"] {
        connection.execute(&format!("INSERT INTO main.{table} SELECT * FROM source.{table}"), []).unwrap();
    }
    drop(connection);
    assert_copy_is_complete(&earlier, &simulation, 0);
    drop(earlier.create_recorder());
    assert_copy_is_complete(&earlier, &simulation, 2);
}
