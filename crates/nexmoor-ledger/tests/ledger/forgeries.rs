//! Files that would show other figures than those which `verify` has checked.

use nexmoor_core::{Mesh, NodeId};
use nexmoor_ledger::{Verification, verify_ledger};
use nexmoor_plan::{KeyRole, rotate_operator_key};
use nexmoor_processors::build_registry;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

fn record_two_cycles() -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(4, 2, 20.0), 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 39.0);
    (simulation, file)
}

fn is_valid(verification: &Verification) -> bool {
    verification.failures.is_empty() && verification.gaps.is_empty() && verification.damage.is_none()
}

#[test]
fn a_table_that_shadows_a_pragma_hides_no_rewritten_column() {
    let (simulation, file) = record_two_cycles();
    let altered = file.copy_and_alter(
        "CREATE TEMP TABLE original AS SELECT name, 'devices' FROM pragma_table_xinfo('devices')
            UNION ALL SELECT name, 'cycles' FROM pragma_table_xinfo('cycles');
        ALTER TABLE devices RENAME COLUMN allocation TO original_allocation;
        ALTER TABLE devices ADD COLUMN allocation;
        UPDATE devices SET allocation = original_allocation / 2;
        CREATE VIRTUAL TABLE pragma_table_xinfo USING fts5(name UNINDEXED, table_name);
        INSERT INTO pragma_table_xinfo SELECT * FROM original;",
    );
    assert_eq!(altered.verify_against(&simulation).unwrap().valid_cycle_count, 0);
}

#[test]
fn a_partial_index_with_extra_entries_fails_verification() {
    let (simulation, file) = record_two_cycles();
    let altered = file.copy_and_alter(
        "DROP INDEX cycles_by_time;
        CREATE TABLE cycles_by_time (start_unix_s REAL, cycle INTEGER, PRIMARY KEY (start_unix_s, cycle)) WITHOUT ROWID;
        INSERT INTO cycles_by_time SELECT start_unix_s, cycle FROM cycles UNION SELECT start_unix_s + 0.5, cycle FROM cycles;
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET type = 'index', tbl_name = 'cycles',
            sql = 'CREATE INDEX cycles_by_time ON cycles (start_unix_s) WHERE start_unix_s IS NOT NULL'
            WHERE name = 'cycles_by_time';",
    );
    assert_eq!(altered.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len(), 4);
    assert!(!is_valid(&altered.verify_against(&simulation).unwrap()));
}

#[test]
fn a_changed_column_type_fails_verification() {
    let (simulation, file) = record_two_cycles();
    let altered = file.copy_and_alter(
        "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'device TEXT', 'device BLOB') WHERE name = 'devices';",
    );
    assert!(!is_valid(&altered.verify_against(&simulation).unwrap()));
}

#[test]
fn the_users_own_tables_views_and_indexes_pass_verification() {
    let (simulation, file) = record_two_cycles();
    let extended = file.copy_and_alter(
        "CREATE TABLE prices (farm TEXT PRIMARY KEY, price REAL);
        CREATE INDEX devices_by_farm ON devices (farm);
        CREATE VIEW bills AS SELECT farm, sum(allocation) FROM devices GROUP BY farm;
        ANALYZE;",
    );
    assert!(is_valid(&extended.verify_against(&simulation).unwrap()));
}

#[test]
fn a_manifest_of_a_former_operator_key_must_be_an_ancestor_of_the_given_one() {
    let scenario = build_short_scenario(9, 1, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (first, mut recorder) = (simulation.get_mesh().clone(), file.create_recorder());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 10.0);
    let fork = simulation.plan_update(&scenario.deployment, &["8".into()]).unwrap().mesh.clone();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 235.0);
    let plan = simulation.get_plan();
    let recovery_key = plan.issued_keys.iter().find(|(role, _)| *role == KeyRole::Recovery);
    let recovery_key = recovery_key.map_or(&plan.operator_key, |(_, key)| key);
    let list_invalid_cycles = |previous: &Mesh| {
        let rotation =
            rotate_operator_key(previous.get_manifest(), recovery_key, false, &Default::default()).unwrap();
        let trusted = rotation.signed_manifest.get_bytes().to_vec();
        let verification =
            verify_ledger(&mut file.open_ledger(), trusted, &build_registry(), &(0.0..f64::MAX));
        Vec::from_iter(verification.unwrap().failures.into_keys())
    };
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    let forked_cycles =
        Vec::from_iter(rows.iter().filter(|row| row.manifest_version == 2).map(|row| row.cycle));
    assert!((1..rows.len()).contains(&forked_cycles.len()), "{rows:?}");
    assert_eq!((list_invalid_cycles(&first), list_invalid_cycles(&fork)), (forked_cycles, vec![]));
}

#[test]
fn an_index_with_a_math_function_passes_verification() {
    let (simulation, file) = record_two_cycles();
    let extended = file.copy_and_alter("CREATE INDEX cycles_by_day ON cycles (floor(start_unix_s / 86400))");
    assert!(is_valid(&extended.verify_against(&simulation).unwrap()));
}
