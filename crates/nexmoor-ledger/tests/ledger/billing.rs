//! Compares the volumes of an export with what simulated valves have claimed and reported.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::{Signature, encode_value};
use nexmoor_core::delivery::{DeliveryTime, Event, format1, get_key_prefix};
use nexmoor_ledger::{BillingPeriod, DeviceRow, DeviceState, ExportOptions, Grouping, Volumes, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use crate::fleet::create_options;
use crate::offers::{find_offer_time_s, list_offered_devices};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

pub const VALVE: NodeId = NodeId(8);
pub const NOW: DeliveryTime = DeliveryTime::Age(Duration::ZERO);

/// Claims the cycle of `time_s` at `node`, reports `volume` if there is one, and returns the granted volume.
#[track_caller]
pub fn deliver_water(simulation: &mut Simulation, node: NodeId, time_s: f64, volume: Option<f64>) -> f64 {
    simulation.run_until(time_s);
    let claim_id = format!("at {time_s}");
    let grant = simulation.claim_cycle(node, &claim_id).unwrap().unwrap();
    if let Some(volume) = volume {
        simulation.report_delivery(node, &claim_id, volume, NOW).unwrap().unwrap();
    }
    grant.granted
}

/// Runs a new recorder on `file` from `start_s` to `end_s`, and asserts that the ledger is valid.
#[track_caller]
pub fn record_interval(simulation: &mut Simulation, file: &TemporaryLedger, start_s: f64, end_s: f64) {
    simulation.run_until(start_s);
    SimulatedAgent::new(simulation, NodeId(0)).record_until(&mut file.create_recorder(), end_s);
    let verification = file.verify_against(simulation).unwrap();
    assert!(
        verification.failures.is_empty()
            && verification.report_failures.is_empty()
            && verification.damage.is_none(),
        "{verification:?}"
    );
}

pub fn sum_volumes(file: &TemporaryLedger) -> Volumes {
    let options = create_options(Grouping::Cycle, None);
    export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap().volumes
}

/// Returns the row of `node` in the ledger's cycle with `cycle_index`.
pub fn read_device(file: &TemporaryLedger, cycle_index: usize, node: NodeId) -> DeviceRow {
    let mut ledger = file.open_ledger();
    let row = ledger.list_cycles(0.0..f64::MAX).unwrap().remove(cycle_index);
    let manifest = ledger.read_cycle_manifest(&row).unwrap();
    ledger.read_cycle(&manifest.mesh.get_manifest().workflow, row.cycle).unwrap().1.remove(node.to_index())
}

fn read_numbers(file: &TemporaryLedger, options: &ExportOptions, name: &str) -> Vec<f64> {
    file.export_column(options, name).iter().map(|text| text.parse().unwrap_or(0.0)).collect()
}

/// In the first three cycles, the valve delivers 1.25, claims without a report, and does not claim.
fn record_valve() -> (Simulation, TemporaryLedger, f64) {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 4, 60.0), 1).unwrap(), TemporaryLedger::new());
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.25));
    let granted = deliver_water(&mut simulation, VALVE, 80.0, None);
    record_interval(&mut simulation, &file, 90.0, 239.0);
    (simulation, file, granted)
}

#[test]
fn a_mesh_without_valves_is_billed_nothing() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 2, 60.0), 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 119.0);
    let Volumes { allocated, released, delivered, unconfirmed, .. } = sum_volumes(&file);
    assert!(allocated > 0.0);
    assert_eq!([released, delivered, unconfirmed], [allocated, 0.0, allocated]);
}

#[test]
fn a_report_is_delivered_an_open_claim_is_unconfirmed_and_an_unclaimed_cycle_is_neither() {
    let (_, file, granted) = record_valve();
    let options = ExportOptions { device: Some("8".into()), ..create_options(Grouping::Device, None) };
    let allocated = read_numbers(&file, &options, "allocated");
    assert!(granted > 0.0 && allocated == read_numbers(&file, &options, "allocation"));
    assert_eq!(read_numbers(&file, &options, "delivered"), [1.25, 0.0, 0.0, 0.0]);
    // The last cycle is running, and may still be claimed.
    assert_eq!(read_numbers(&file, &options, "unconfirmed"), [0.0, granted, 0.0, allocated[3]]);
}

#[test]
fn every_grouping_and_total_has_the_same_sums() {
    let (_, file, _) = record_valve();
    let Volumes { allocated, released, delivered, unconfirmed, .. } = sum_volumes(&file);
    let columns = [
        ("allocated", allocated),
        ("released", released),
        ("delivered", delivered),
        ("unconfirmed", unconfirmed),
    ];
    for total in [None, Some(BillingPeriod::Day), Some(BillingPeriod::Month)] {
        for grouping in [Grouping::Device, Grouping::Farm, Grouping::Cycle] {
            for (name, expected) in columns {
                let values =
                    read_numbers(&file, &ExportOptions { total, ..create_options(grouping, None) }, name);
                assert!(
                    (values.iter().sum::<f64>() - expected).abs() < 1e-9,
                    "{name} by {grouping:?}, {total:?}"
                );
            }
        }
    }
    let options =
        ExportOptions { total: Some(BillingPeriod::Month), ..create_options(Grouping::Device, None) };
    assert_eq!(file.export_column(&options, "month"), ["2027-01"; 9]);
}

#[test]
fn an_altered_report_fails_verification() {
    let (simulation, file, _) = record_valve();
    for (statement, expected) in [
        ("UPDATE delivery_reports SET device = '7'", "device of the report"),
        ("UPDATE delivery_reports SET farm = 'other'", "farm of the report"),
        ("UPDATE delivery_reports SET previous_total = previous_total + 1", "previous_total of the report"),
        ("UPDATE delivery_reports SET total = 0", "total of the report"),
        ("UPDATE delivery_reports SET manifest = 2", "does not hold manifest"),
        // The bytes of 1.25 become those of 0.625.
        (
            "UPDATE delivery_reports SET content = unhex(replace(hex(content), 'F43F', 'E43F'))",
            "content of the report",
        ),
        (
            "UPDATE delivery_signatures SET content = unhex(substr(hex(content), 1, 18) || '000000000000' || substr(hex(content), 31))",
            "has signed it",
        ),
        ("UPDATE delivery_signatures SET schedule = 2", "does not hold manifest"),
        ("DELETE FROM delivery_signatures", "delivery_signatures lacks it"),
        ("UPDATE delivery_sequences SET previous_sequence = 0", "delivery_sequences lacks it"),
        (
            "DELETE FROM delivery_reports WHERE number = 1; DELETE FROM delivery_ranges WHERE report = 1;
            DELETE FROM delivery_sequences WHERE report = 1",
            "has been deleted",
        ),
        (
            "DELETE FROM delivery_reports WHERE number = 1; DELETE FROM delivery_ranges WHERE report = 1;
            UPDATE delivery_sequences SET report = 1000000 WHERE report = 1",
            "has been deleted",
        ),
        ("DELETE FROM delivery_ranges WHERE report = 1", "lacks its cycle"),
        ("INSERT INTO delivery_ranges VALUES (1, 5, 5, 1)", "rows; expected"),
        ("DELETE FROM delivery_reports WHERE number = 1", "rows; expected"),
    ] {
        let verification = file.copy_and_alter(statement).verify_against(&simulation).unwrap();
        let mut faults = verification.report_failures.values().chain(&verification.damage);
        assert!(faults.any(|fault| fault.contains(expected)), "{statement}: {verification:?}");
    }
}

/// Adds the unsigned report of an earlier release in which the valve, after `previous_total`, delivers `volume` in `cycle`.
fn insert_format1_report(
    simulation: &Simulation,
    file: &TemporaryLedger,
    cycle: u64,
    [previous_total, volume]: [f64; 2],
) {
    let (first_cycle, device) = (simulation.get_first_cycle(), get_key_prefix(simulation.get_mesh(), VALVE));
    let entry = format1::Entry { cycle: first_cycle + cycle, event: Event::Delivered { id: [1; 8], volume } };
    let (boot, first_index) = ([2; 6], cycle as u32);
    let report =
        format1::Report { device, boot, first_cycle, first_index, previous_total, entries: vec![entry] };
    let content = encode_value(&format1::SignedReport { report, signature: Signature::from_bytes(&[0; 64]) });
    let (connection, farm) =
        (rusqlite::Connection::open(&file.path).unwrap(), read_device(file, 0, VALVE).farm);
    let values = (
        cycle.to_le_bytes(),
        farm,
        [&device[..], &boot].concat(),
        previous_total,
        previous_total + volume,
        content,
    );
    connection
        .execute("INSERT INTO delivery_reports VALUES (NULL, ?, '8', ?, ?, ?, ?, 1, ?)", values)
        .unwrap();
    connection
        .execute("INSERT INTO delivery_ranges VALUES (1, ?1, ?1, last_insert_rowid())", [entry.cycle])
        .unwrap();
}

/// Records three cycles. Reports of an earlier release state 1.25 in the first, and nothing more in the second.
fn record_format1_valve() -> TemporaryLedger {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 3, 60.0), 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 179.0);
    insert_format1_report(&simulation, &file, 0, [0.0, 1.25]);
    insert_format1_report(&simulation, &file, 1, [1.25, 0.0]);
    file
}

#[test]
fn a_deleted_report_lowers_no_bill_below_its_bounds() {
    let file = record_format1_valve();
    let delete_reports = |condition: &str| {
        sum_volumes(&file.copy_and_alter(&format!(
            "DELETE FROM delivery_reports WHERE {condition};
            DELETE FROM delivery_ranges WHERE report NOT IN (SELECT number FROM delivery_reports)"
        )))
    };
    let (without_first, without_all) = (delete_reports("previous_total = 0"), delete_reports("true"));
    assert_eq!([without_first.delivered, without_first.recovered], [1.25; 2]);
    assert_eq!([without_all.delivered, without_all.unconfirmed], [0.0, without_all.allocated]);
}

#[test]
fn a_late_report_changes_its_own_cycle_and_the_one_that_had_recovered_its_volume() {
    let file = record_format1_valve();
    let earlier = file.copy_and_alter(
        "DELETE FROM delivery_reports WHERE previous_total < total;
        DELETE FROM delivery_ranges WHERE report NOT IN (SELECT number FROM delivery_reports)",
    );
    let later = file.copy_and_alter(
        "UPDATE delivery_reports SET number = number + 1000 WHERE previous_total < total;
        UPDATE delivery_ranges SET report = report + 1000 WHERE report NOT IN (SELECT number FROM delivery_reports)",
    );
    let (ledger, cursor) = (later.open_ledger(), earlier.open_ledger().find_last_report().unwrap());
    let changes = ledger.list_volume_changes(cursor).unwrap();
    let mut changed_count = 0;
    for (index, row) in ledger.list_cycles(0.0..f64::MAX).unwrap().iter().enumerate() {
        let [before, after] = [&earlier, &later].map(|file| read_device(file, index, VALVE));
        if before.volumes != after.volumes {
            assert!(changes.devices_by_cycle[&row.cycle].contains(&(after.device, after.farm)));
            changed_count += 1;
        }
    }
    assert_eq!(changed_count, 2);
    assert_eq!(ledger.list_volume_changes(changes.cursor).unwrap().cursor, None);
    // A file that lacks the cursor's report is read from its start.
    assert_eq!(earlier.open_ledger().list_volume_changes(changes.cursor).unwrap().cursor, cursor);
}

#[test]
fn a_running_recorder_fetches_the_reports_that_a_restored_ledger_lacks() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 1, 300.0), 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 20.0);
    let backup = file.copy_and_alter("");
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.25));
    for end_s in [150.0, 290.0] {
        std::fs::copy(&backup.path, &file.path).unwrap();
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, end_s);
        assert_eq!(sum_volumes(&file).delivered, 1.25, "end_s = {end_s}");
    }
}

/// The valve delivers 1 in each of 30 cycles of 5 minutes. No holder has the first cycles in its memory at the end.
#[test]
fn a_long_absence_of_the_recorder_loses_no_volume_and_a_new_ledger_bills_none_of_the_earlier_ones() {
    let mut simulation = Simulation::new(&build_short_scenario(9, 30, 300.0), 1).unwrap();
    let (file, new_file) = (TemporaryLedger::new(), TemporaryLedger::new());
    for index in 0..30 {
        deliver_water(&mut simulation, VALVE, 300.0 * f64::from(index) + 20.0, Some(1.0));
        if index == 0 {
            record_interval(&mut simulation, &file, 30.0, 200.0);
        }
    }
    record_interval(&mut simulation, &file, 8800.0, 8890.0);
    record_interval(&mut simulation, &new_file, 8890.0, 8990.0);
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 30);
    // The water is billed without its rounds too.
    let first_cycle = simulation.get_first_cycle();
    let file = file.copy_without_cycles(&format!("cycle BETWEEN {first_cycle} + 1 AND {first_cycle} + 10"));
    let volumes = sum_volumes(&file);
    assert!(volumes.delivered == 30.0 && volumes.recovered == 0.0, "{volumes:?}");
    let delivered = read_numbers(&file, &create_options(Grouping::Cycle, None), "delivered");
    assert_eq!(Vec::from_iter(delivered.into_iter().filter(|volume| *volume > 0.0)), [1.0; 30]);
    assert_eq!(file.verify_against(&simulation).unwrap().gaps.len(), 1);
    let cycle_count = new_file.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len();
    assert!((15..25).contains(&cycle_count) && sum_volumes(&new_file).delivered == cycle_count as f64);
}

/// The valve delivers 1 in each of 30 cycles. Its first report goes to a substitute, which still holds it at the end.
#[test]
fn an_old_report_of_a_substitute_replica_moves_no_earlier_volume_into_a_new_ledger() {
    for failed_node in 1..8 {
        let scenario =
            build_short_scenario(9, 30, 300.0).add_fault(FaultKind::Crash, [failed_node], 19.0, 200.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        for index in 0..30 {
            deliver_water(&mut simulation, VALVE, 300.0 * f64::from(index) + 20.0, Some(1.0));
        }
        record_interval(&mut simulation, &file, 8890.0, 8990.0);
        let (volumes, cycle_count) =
            (sum_volumes(&file), file.open_ledger().list_cycles(0.0..f64::MAX).unwrap().len());
        assert!(
            (15..20).contains(&cycle_count)
                && [volumes.delivered, volumes.recovered] == [cycle_count as f64, 0.0],
            "failed_node = {failed_node}: {volumes:?}"
        );
    }
}

/// The valve has delivered 1 in each cycle. Only a report of an earlier release has a total, from which a ledger recovers volumes.
#[test]
fn an_old_total_of_an_earlier_release_moves_no_earlier_volume_into_a_new_ledger() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 30, 300.0), 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 8890.0, 8990.0);
    for cycle in [0, 28, 29] {
        insert_format1_report(&simulation, &file, cycle, [cycle as f64, 1.0]);
    }
    let volumes = sum_volumes(&file);
    assert_eq!([volumes.delivered, volumes.recovered], [2.0, 0.0]);
}

#[test]
fn outage_water_is_billed_in_its_cycle_without_a_round() {
    let scenario = build_short_scenario(9, 5, 60.0).add_fault(FaultKind::Pause, 0..8, 60.0, 180.5);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(170.0);
    simulation.report_delivery(VALVE, "outage", 0.5, NOW).unwrap().unwrap();
    record_interval(&mut simulation, &file, 190.0, 299.0);
    let cycle = (simulation.get_first_cycle() + 2).to_string();
    for grouping in [Grouping::Device, Grouping::Farm, Grouping::Cycle] {
        let [cycles, volumes] =
            ["cycle", "delivered"].map(|name| file.export_column(&create_options(grouping, None), name));
        let lines = cycles.iter().zip(&volumes).filter(|(_, volume)| !["", "0"].contains(&volume.as_str()));
        assert_eq!(Vec::from_iter(lines), [(&cycle, &"0.5".to_string())], "{grouping:?}");
    }
    let options = ExportOptions { total: Some(BillingPeriod::Day), ..create_options(Grouping::Cycle, None) };
    assert_eq!(read_numbers(&file, &options, "delivered"), [0.5]);
}

#[test]
fn a_device_that_fails_after_its_reading_is_unconfirmed_and_not_billed() {
    let scenario = build_short_scenario(9, 2, 60.0);
    let crash_s = find_offer_time_s(&scenario, VALVE) - 0.2;
    let scenario = scenario.add_fault(FaultKind::Crash, [VALVE.0], crash_s, Fault::NEVER_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 40.0, 119.0);
    for cycle_index in [0, 1] {
        let Volumes { allocated, delivered, unconfirmed, .. } =
            read_device(&file, cycle_index, VALVE).volumes;
        assert!(allocated > 0.0 && [delivered, unconfirmed] == [0.0, allocated]);
    }
}

#[test]
fn an_absent_device_counts_for_a_round_that_it_offers_after_a_restart() {
    let scenario = build_short_scenario(9, 3, 60.0).add_fault(FaultKind::Crash, [VALVE.0], 61.0, 80.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.0));
    deliver_water(&mut simulation, VALVE, 110.0, Some(0.75));
    assert!(simulation.get_agent(VALVE).unwrap().get_binding_answers()[1].absent.contains(&VALVE));
    record_interval(&mut simulation, &file, 119.0, 175.0);
    let DeviceRow { state, volumes, .. } = read_device(&file, 1, VALVE);
    assert_eq!((state, volumes.released), (DeviceState::Settled, volumes.allocated));
    assert_eq!([volumes.delivered, volumes.unconfirmed], [0.75, 0.0]);
}

#[test]
fn an_absent_device_that_gets_the_result_and_is_retired_is_billed() {
    let scenario = build_short_scenario(9, 3, 60.0).add_fault(FaultKind::Pause, [VALVE.0], 50.0, 80.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    deliver_water(&mut simulation, VALVE, 88.0, Some(0.75));
    let mut deployment = scenario.deployment.clone();
    deployment.devices.pop();
    deployment.links.retain(|link| !link.nodes.contains(&VALVE));
    // The aquifer's matrix has a row for the retired device.
    deployment.workflow.stages.truncate(2);
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 2));
    record_interval(&mut simulation, &file, 200.0, 299.0);
    let device = read_device(&file, 1, VALVE);
    assert!(device.can_act() && device.volumes.delivered == 0.75, "{device:?}");
}

/// Its client only reads the answer, and the recorder starts 10 minutes later.
#[test]
fn the_earlier_water_of_a_suspended_device_is_released_and_unconfirmed() {
    let scenario = build_short_scenario(9, 13, 60.0).add_fault(FaultKind::Pause, [VALVE.0], 50.0, 80.0);
    let scenario = scenario.add_fault(FaultKind::Suspend, [VALVE.0], 135.0, Fault::NEVER_S);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 720.0, 779.0);
    let DeviceRow { state, volumes, .. } = read_device(&file, 1, VALVE);
    assert!(list_offered_devices(&simulation, 1).contains(&VALVE) && volumes.allocated > 0.0);
    assert_eq!(
        (state, [volumes.released, volumes.unconfirmed]),
        (DeviceState::Settled, [volumes.allocated; 2])
    );
    assert_eq!(read_device(&file, 5, VALVE).state, DeviceState::Suspended);
}

/// The last device is a leaf, whose firmware is corrupt until 20 s into cycle 2.
#[test]
fn a_held_back_device_is_unconfirmed_until_its_own_report_arrives() {
    let mut scenario = build_short_scenario(9, 5, 60.0);
    let (leaf, links) = (NodeId(8), &mut scenario.deployment.links);
    let kept = links.iter().find(|link| link.nodes.contains(&leaf)).unwrap().nodes;
    links.retain(|link| link.nodes == kept || !link.nodes.contains(&leaf));
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Covert { relative_bias: 0.1 });
    let scenario = scenario.add_fault(firmware, [leaf.0], 0.0, 140.0).add_fault(
        FaultKind::Crash,
        [leaf.0],
        140.0,
        141.0,
    );
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let neighbor = kept[0].min(kept[1]);
    record_interval(&mut simulation, &file, 110.0, 139.0);
    let Volumes { allocated, released, unconfirmed, .. } = read_device(&file, 2, neighbor).volumes;
    assert!(allocated > 0.0 && [released, unconfirmed] == [0.0, allocated]);
    deliver_water(&mut simulation, neighbor, 175.0, Some(0.75));
    record_interval(&mut simulation, &file, 176.0, 290.0);
    let Volumes { released, delivered, unconfirmed, .. } = read_device(&file, 2, neighbor).volumes;
    assert_eq!([released, delivered, unconfirmed], [allocated, 0.75, 0.0]);
}

#[test]
fn a_ledger_of_format_version_2_takes_reports_and_keeps_the_users_tables() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 2, 60.0), 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 59.0);
    let file = file.copy_and_alter(
        "DROP TABLE delivery_reports; DROP TABLE delivery_ranges; DROP TABLE log_identity; PRAGMA user_version = 2;
        DROP TABLE delivery_ids; DROP TABLE delivery_matches;
        DROP TABLE delivery_signatures; DROP TABLE delivery_batches; DROP TABLE delivery_holders;
        DROP TABLE delivery_sequences; DROP TABLE delivery_gaps; DROP TABLE delivery_progress; DROP TABLE delivery_ends;
        CREATE TABLE reports AS SELECT cycle FROM cycles; CREATE TABLE log (message TEXT)",
    );
    assert_eq!(sum_volumes(&file).delivered, 0.0);
    file.upgrade_format();
    deliver_water(&mut simulation, VALVE, 80.0, Some(1.25));
    record_interval(&mut simulation, &file, 80.0, 119.0);
    assert_eq!(sum_volumes(&file).delivered, 1.25);
    let connection = rusqlite::Connection::open(&file.path).unwrap();
    let read_number = |query| connection.query_row(query, [], |row| row.get::<_, u32>(0)).unwrap();
    assert_eq!(["PRAGMA user_version", "SELECT count(*) FROM reports"].map(read_number), [4, 1]);
}
