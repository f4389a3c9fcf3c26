//! Reports that are repeated, that wait at a cut-off replica, or that outlast their manifests.

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::Digest;
use nexmoor_core::delivery::DeliveryTime;
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{Grouping, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use crate::billing::{NOW, VALVE, deliver_water, record_interval, sum_volumes};
use crate::fleet::create_options;
use crate::reports::{build_fleet_scenario, deliver_fleet_water, list_billed_fields};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

fn isolate_devices(simulation: &mut Simulation, devices: &[NodeId], end_s: f64) {
    let sides = vec![
        devices.to_vec(),
        simulation.get_mesh().get_nodes().filter(|node| !devices.contains(node)).collect(),
    ];
    let partition = FaultKind::Partition { sides, one_way: false };
    simulation.inject_fault(&Fault::new(partition, [], simulation.get_time_s(), end_s)).unwrap();
}

/// The device is the only replica on its side of a cut, which it shares with a member of its collecting site.
#[test]
fn a_batch_on_the_reporters_own_disk_is_no_second_copy() {
    let (mut simulation, file) =
        (Simulation::new(&build_fleet_scenario(12), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(25.0);
    let (mesh, holders) =
        (simulation.get_mesh().clone(), simulation.get_agent(NodeId(0)).unwrap().list_report_holders());
    let find_pair = |node: &NodeId| {
        let site = mesh.get_first_configuration().get_collecting_site(&mesh, mesh.get_node_shard(*node));
        let is_near = |member: &&NodeId| mesh.are_neighbors(*node, **member) && !site.members.contains(node);
        site.members.iter().filter(is_near).find(|member| member.0 != 0).map(|member| [*node, *member])
    };
    let pair @ [device, _] = holders.iter().filter(|node| node.0 != 0).find_map(find_pair).unwrap();
    isolate_devices(&mut simulation, &pair, 440.0);
    simulation.run_until(160.0);
    simulation.report_delivery(device, "outage", 1.25, NOW).unwrap().unwrap();
    simulation.run_until(420.0);
    assert!(simulation.get_agent(device).unwrap().is_delivery_replicated("outage"));
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, [device.0], 420.0, 445.0)).unwrap();
    record_interval(&mut simulation, &file, 520.0, 700.0);
    assert_eq!(sum_volumes(&file).delivered, 1.25);
}

#[test]
fn outage_reports_that_are_repeated_after_their_receipts_are_gone_are_billed_once() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 6, 60.0), 1).unwrap(), TemporaryLedger::new());
    // The second repetition finds most entries only in the history.
    for time_s in [20.0, 70.0, 200.0] {
        simulation.run_until(time_s);
        for index in 0..70 {
            let receipt = simulation.report_delivery(VALVE, &index.to_string(), 0.5, NOW).unwrap().unwrap();
            assert_eq!(receipt.cycle, simulation.get_first_cycle());
            assert!(receipt.is_replicated || time_s < 200.0);
        }
    }
    record_interval(&mut simulation, &file, 210.0, 299.0);
    assert_eq!(sum_volumes(&file).delivered, 35.0);
}

/// The valve reports 1.5 under the claim "at 20", and loses its disk. At 80 s it reports 1.5 with `claim_id` and `age_s`.
/// Returns the bill.
fn bill_report_after_disk_loss(claim_id: &str, age_s: u64) -> f64 {
    let scenario = build_short_scenario(9, 4, 60.0).add_fault(FaultKind::WipeDisk, [VALVE.0], 70.0, 71.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    deliver_water(&mut simulation, VALVE, 20.0, Some(1.5));
    simulation.run_until(80.0);
    let time = DeliveryTime::Age(Duration::from_secs(age_s));
    simulation.report_delivery(VALVE, claim_id, 1.5, time).unwrap().unwrap();
    record_interval(&mut simulation, &file, 80.0, 179.0);
    sum_volumes(&file).delivered
}

/// The second age is that of a delivery which has ended after its cycle.
#[test]
fn a_claims_report_that_is_repeated_as_outage_water_on_an_empty_disk_is_billed_once() {
    assert_eq!([60, 19].map(|age_s| bill_report_after_disk_loss("at 20", age_s)), [1.5; 2]);
}

#[test]
fn outage_water_with_the_volume_of_a_claims_report_and_another_id_is_billed_too() {
    assert_eq!([60, 19].map(|age_s| bill_report_after_disk_loss("outage", age_s)), [3.0; 2]);
}

/// The valve reports 1.5 in each of cycles 0 to 6, with or without a claim, and loses its disk. In cycle 10 it repeats the report
/// of cycle 5, with an age that names a later cycle or an earlier one.
#[test]
fn a_report_that_is_repeated_on_an_empty_disk_with_a_wrong_age_is_billed_once() {
    for (has_claim, age_s) in [(true, 0), (true, 540), (false, 0), (false, 540)] {
        let scenario =
            build_short_scenario(9, 12, 60.0).add_fault(FaultKind::WipeDisk, [VALVE.0], 430.0, 431.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        for claim_id in 0..7 {
            simulation.run_until(60.0 * f64::from(claim_id) + 20.0);
            if has_claim {
                simulation.claim_cycle(VALVE, &claim_id.to_string()).unwrap().unwrap();
            }
            simulation.report_delivery(VALVE, &claim_id.to_string(), 1.5, NOW).unwrap().unwrap();
        }
        simulation.run_until(620.0);
        let time = DeliveryTime::Age(Duration::from_secs(age_s));
        simulation.report_delivery(VALVE, "5", 1.5, time).unwrap().unwrap();
        record_interval(&mut simulation, &file, 620.0, 719.0);
        assert_eq!(sum_volumes(&file).delivered, 10.5, "has_claim = {has_claim}, age_s = {age_s}");
    }
}

#[test]
#[should_panic(expected = "the water is billed twice")]
fn known_issue_a_report_that_is_repeated_after_32_further_claims_with_a_wrong_age_is_billed_twice() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 1, 20.0), 1).unwrap(), TemporaryLedger::new());
    (0..33).for_each(|cycle| {
        _ = deliver_water(&mut simulation, VALVE, 20.0 * f64::from(cycle) + 15.0, Some(0.5))
    });
    simulation.report_delivery(VALVE, "at 15", 0.5, NOW).unwrap().unwrap();
    record_interval(&mut simulation, &file, 660.0, 699.0);
    assert_eq!(sum_volumes(&file).delivered, 16.5, "the water is billed twice");
}

/// The age of the repetition dates it before the ledger's first cycle.
#[test]
#[should_panic(expected = "the water has left the bill")]
fn known_issue_outage_water_moves_to_the_date_of_a_repetition_with_too_high_an_age() {
    let scenario = build_short_scenario(9, 4, 60.0).add_fault(FaultKind::WipeDisk, [VALVE.0], 70.0, 71.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(20.0);
    simulation.report_delivery(VALVE, "outage", 1.5, NOW).unwrap().unwrap();
    record_interval(&mut simulation, &file, 20.0, 80.0);
    assert_eq!(sum_volumes(&file).delivered, 1.5);
    let time = DeliveryTime::Age(Duration::from_secs(86_400));
    simulation.report_delivery(VALVE, "outage", 1.5, time).unwrap().unwrap();
    record_interval(&mut simulation, &file, 80.0, 179.0);
    assert_eq!(sum_volumes(&file).delivered, 1.5, "the water has left the bill");
}

/// The replacement has the valve's name and another key. It gets the repetition with a right age, or with a wrong one.
#[test]
fn a_report_that_is_repeated_to_the_replacement_of_its_device_is_billed_once() {
    for (has_claim, age_s) in [(true, 280), (true, 0), (false, 280)] {
        let scenario =
            build_short_scenario(9, 8, 60.0).add_fault(FaultKind::Crash, [VALVE.0], 70.0, Fault::NEVER_S);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        simulation.run_until(20.0);
        if has_claim {
            simulation.claim_cycle(VALVE, "claim").unwrap().unwrap();
        }
        simulation.report_delivery(VALVE, "claim", 1.5, NOW).unwrap().unwrap();
        simulation.run_until(70.0);
        simulation.plan_update(&scenario.deployment, &[VALVE.0.to_string()]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        simulation.run_until(300.0);
        let (replacement, time) = (NodeId(9), DeliveryTime::Age(Duration::from_secs(age_s)));
        for (claim_id, volume) in [("claim", 1.5), ("other", 0.25)] {
            simulation.report_delivery(replacement, claim_id, volume, time).unwrap().unwrap();
        }
        record_interval(&mut simulation, &file, 300.0, 419.0);
        assert_eq!(sum_volumes(&file).delivered, 1.75, "has_claim = {has_claim}, age_s = {age_s}");
    }
}

/// The two ids share the bytes that the entry of a grant's delivery keeps.
#[test]
fn outage_water_with_the_volume_and_the_short_id_of_an_earlier_grant_on_its_own_disk_is_billed() {
    let mut ids = BTreeMap::new();
    let find_collision = |claim_id: String| {
        let short_id: [u8; 3] = Digest::compute("claim id", claim_id.as_str()).to_prefix();
        Some([ids.insert(short_id, claim_id.clone())?, claim_id])
    };
    let [grant_id, outage_id] =
        (0..u32::MAX).map(|index| index.to_string()).find_map(find_collision).unwrap();
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 6, 60.0), 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(20.0);
    simulation.claim_cycle(VALVE, &grant_id).unwrap().unwrap();
    for (time_s, claim_id) in [(20.0, grant_id), (260.0, outage_id)] {
        simulation.run_until(time_s);
        simulation.report_delivery(VALVE, &claim_id, 1.5, NOW).unwrap().unwrap();
    }
    record_interval(&mut simulation, &file, 260.0, 359.0);
    assert_eq!(sum_volumes(&file).delivered, 3.0);
}

/// The valve reports 0.25 in each of 40 boots, and then delivers in four cycles. The recorder is stopped for those cycles.
#[test]
fn the_reports_of_many_boots_and_those_after_them_are_billed_in_their_cycles() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(9, 1, 60.0), 1).unwrap(), TemporaryLedger::new());
    for index in 0..40 {
        let time_s = 10.0 + f64::from(index);
        simulation.inject_fault(&Fault::new(FaultKind::Crash, [VALVE.0], time_s, time_s + 0.1)).unwrap();
        simulation.run_until(time_s + 0.2);
        simulation.report_delivery(VALVE, &index.to_string(), 0.25, NOW).unwrap().unwrap();
    }
    record_interval(&mut simulation, &file, 50.0, 599.0);
    (10..14).for_each(|cycle| {
        _ = deliver_water(&mut simulation, VALVE, 60.0 * f64::from(cycle) + 20.0, Some(1.5))
    });
    record_interval(&mut simulation, &file, 850.0, 950.0);
    assert_eq!(list_billed_fields(&file, "delivered"), ["10", "1.5", "1.5", "1.5", "1.5"]);
}

/// The neighbor's copy of the first report reaches the ledger after the repetition, which is dated to a later cycle.
#[test]
fn a_report_that_arrives_after_its_repetition_lists_the_repetitions_cycle_as_changed() {
    for (has_claim, cycle_count) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let (mut simulation, file) =
            (Simulation::new(&build_short_scenario(9, 6, 60.0), 1).unwrap(), TemporaryLedger::new());
        simulation.run_until(20.0);
        if has_claim {
            simulation.claim_cycle(VALVE, "claim").unwrap().unwrap();
        }
        simulation.run_until(60.2);
        simulation
            .report_delivery(VALVE, "claim", 1.5, DeliveryTime::Age(Duration::from_secs(1)))
            .unwrap()
            .unwrap();
        assert!(simulation.wait_for_delivery_copy(VALVE, "claim"));
        let time_s = simulation.get_time_s();
        simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, [VALVE.0], time_s, 62.0)).unwrap();
        simulation.run_until(20.0 + 60.0 * cycle_count as f64);
        simulation.report_delivery(VALVE, "claim", 1.5, NOW).unwrap().unwrap();
        record_interval(&mut simulation, &file, 80.0, 170.0);
        let cycles = [0, cycle_count].map(|offset| simulation.get_first_cycle() + offset);
        assert_eq!(list_billed_fields(&file, "cycle"), [cycles[1].to_string()]);
        let cursor = file.open_ledger().find_last_report().unwrap();
        let range_count = file.open_ledger().count_report_ranges(cycles[1]).unwrap();
        record_interval(&mut simulation, &file, 170.0, 299.0);
        assert!(file.open_ledger().count_report_ranges(cycles[1]).unwrap() > range_count);
        assert_eq!(list_billed_fields(&file, "cycle"), [cycles[0].to_string()]);
        let changes = file.open_ledger().list_volume_changes(cursor).unwrap();
        assert_eq!(Vec::from_iter(changes.devices_by_cycle.into_keys()), cycles);
    }
}

/// The first report starts the write that never ends, and the second arrives during it.
#[test]
fn a_report_gets_its_copy_although_any_one_neighbor_has_a_full_disk() {
    let scenario = build_fleet_scenario(3);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    let valve = mesh.get_nodes().find(|node| mesh.get_neighbors(*node).len() == 3).unwrap();
    for neighbor in mesh.get_neighbors(valve) {
        simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.disable_device_archive_writes(neighbor.node);
        for time_s in [60.5, 120.5] {
            simulation.run_until(time_s);
            let claim_id = time_s.to_string();
            simulation.report_delivery(valve, &claim_id, 0.5, NOW).unwrap().unwrap();
            assert!(simulation.wait_for_delivery_copy(valve, &claim_id), "{:?} at {time_s} s", neighbor.node);
        }
    }
}

/// Device 7 is the only replica of the valve's report. Both are cut off for three hours, and the valve then stays off.
#[test]
fn a_report_that_a_cut_off_replica_has_held_for_hours_reaches_a_restarted_recorder_and_a_new_ledger() {
    let mut simulation = Simulation::new(&build_short_scenario(9, 1, 600.0), 1).unwrap();
    let (file, new_file) = (TemporaryLedger::new(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    isolate_devices(&mut simulation, &[NodeId(7), VALVE], 10_900.0);
    deliver_water(&mut simulation, VALVE, 30.0, Some(1.5));
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [VALVE.0], 500.0, Fault::NEVER_S)).unwrap();
    record_interval(&mut simulation, &file, 10_250.0, 10_450.0);
    record_interval(&mut simulation, &new_file, 10_450.0, 10_700.0);
    record_interval(&mut simulation, &file, 11_000.0, 11_050.0);
    record_interval(&mut simulation, &new_file, 11_050.0, 11_100.0);
    let options = create_options(Grouping::Cycle, None);
    let report =
        export_csv(&mut new_file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
    assert_eq!([sum_volumes(&file).delivered, report.earlier_volume], [1.5; 2]);
}

/// The valve delivers after a backup of the ledger, and fails. Two hours later, a plan replaces it and retires the replicas of
/// that report. The recorder has read them meanwhile, as a dashboard might.
#[test]
fn a_report_that_a_reader_has_passed_outlasts_its_replicas_and_reaches_a_restored_ledger() {
    let scenario = build_short_scenario(20, 1, 600.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    let (backup, holders) =
        (file.copy_and_alter(""), simulation.get_agent(NodeId(0)).unwrap().list_report_holders());
    let valve = (1..20).map(NodeId).find(|node| !holders.contains(node)).unwrap();
    deliver_water(&mut simulation, valve, 30.0, Some(1.5));
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [valve.0], 500.0, Fault::NEVER_S)).unwrap();
    record_interval(&mut simulation, &file, 7300.0, 7500.0);
    assert_eq!(sum_volumes(&file).delivered, 1.5);
    let has_reports = |node: &&NodeId| simulation.get_agent(**node).unwrap().count_replica_bytes() > 0;
    let replaced =
        Vec::from_iter(holders.iter().filter(has_reports).chain([&valve]).map(|node| node.0.to_string()));
    assert!(!replaced.contains(&"0".into()), "the recorder's device is among {replaced:?}");
    simulation.plan_update(&scenario.deployment, &replaced).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_interval(&mut simulation, &backup, 8500.0, 8700.0);
    assert_eq!((simulation.get_manifest_version(NodeId(0)), sum_volumes(&backup).delivered), (2, 1.5));
}

/// Records until `end_s`, while no holder supplies a round that binds a cycle from the second to the fifth, or a history.
fn record_without_rounds(simulation: &mut Simulation, file: &TemporaryLedger, end_s: f64) {
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        if key.region == Some(PartKey::HISTORY_REGION)
            || (key.region.is_none() && (1..5).contains(&(key.cycle % 100)))
        {
            bytes.clear()
        }
    };
    assert_eq!(simulation.get_first_cycle() % 100, 0);
    let corrupt_holders = simulation.get_mesh().get_nodes().collect();
    SimulatedAgent { simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), end_s);
}

#[test]
fn a_batch_is_billed_although_the_ledger_lacks_its_manifest_and_the_version_has_skipped_many_since() {
    let scenario = build_fleet_scenario(8);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(85.0);
    let total = deliver_fleet_water(&mut simulation);
    simulation.run_until(150.0);
    (0..40).for_each(|_| _ = simulation.plan_update(&scenario.deployment, &[]).unwrap());
    simulation.submit_manifest(NodeId(0), 41).unwrap().unwrap();
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 41));
    simulation.run_until(340.0);
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        if key.region.is_none() || key.region == Some(PartKey::HISTORY_REGION) {
            bytes.clear()
        }
    };
    let (corrupt_holders, cycle) =
        (simulation.get_mesh().get_nodes().collect(), simulation.get_first_cycle() + 1);
    SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), 470.0);
    let devices = file.open_ledger().read_unrecorded_cycle(cycle).unwrap();
    assert!((devices.iter().map(|device| device.volumes.delivered).sum::<f64>() - total).abs() < 1e-9);
}

#[test]
fn water_of_a_lost_round_is_billed_to_the_farm_of_a_manifest_that_no_recorded_round_has() {
    let scenario = build_short_scenario(9, 10, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    let mut deployment = scenario.deployment.clone();
    for (version, farm, end_s) in [(2, "Second", 150.0), (3, "Third", 330.0)] {
        deployment.devices[VALVE.to_index()].group = farm.into();
        simulation.plan_update(&deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), version).unwrap().unwrap();
        simulation.run_until(end_s);
        assert_eq!(simulation.get_manifest_version(VALVE), version);
        if version == 2 {
            deliver_water(&mut simulation, VALVE, end_s, Some(0.5));
        }
    }
    record_without_rounds(&mut simulation, &file, 410.0);
    assert_eq!(list_billed_fields(&file, "farm"), ["Second"]);
}
