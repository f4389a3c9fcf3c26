//! Each device's water counts on evidence of its own offer: a receipt, its region's summary, or a neighbor's word.

use std::collections::BTreeSet;

use nexmoor_core::NodeId;
use nexmoor_core::archive::{OfferReceipt, OfferSummary};
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::wire::{PartKey, Signed};
use nexmoor_ledger::{Grouping, UnconfirmedCycle, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::fleet::create_options;
use crate::offers::{find_offer_time_s, list_offered_devices, list_released_devices};
use crate::simulated_agent::{SimulatedAgent, invert_bit};
use crate::{TemporaryLedger, build_options, build_short_scenario};

type StoredReceipts = (u8, Vec<(NodeId, OfferReceipt)>, Vec<Signed<OfferSummary>>);

fn read_receipts(file: &TemporaryLedger, cycle: u64) -> StoredReceipts {
    let (query, connection) = (
        "SELECT content FROM regions WHERE cycle = ? AND region = ?",
        rusqlite::Connection::open(&file.path).unwrap(),
    );
    let bytes: Vec<u8> =
        connection.query_row(query, (cycle, PartKey::RECEIPT_REGION.0), |row| row.get(0)).unwrap();
    decode_value(&bytes).unwrap()
}

/// Returns the devices outside the planned committees, other than device 0.
fn list_plain_devices(scenario: &Scenario) -> Vec<NodeId> {
    let mesh = Simulation::new(scenario, 1).unwrap().get_mesh().clone();
    mesh.get_nodes().skip(1).filter(|node| !mesh.get_first_configuration().has_member(*node)).collect()
}

fn record_interval(scenario: &Scenario, start_s: f64, end_s: f64) -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) = (Simulation::new(scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(start_s);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), end_s);
    (simulation, file)
}

#[test]
fn a_summary_confirms_a_large_region_but_not_its_failed_device() {
    let scenario = build_short_scenario(64, 1, 60.0);
    let node = *list_plain_devices(&scenario).last().unwrap();
    let crash_s = find_offer_time_s(&scenario, node) - 0.2;
    let (simulation, file) =
        record_interval(&scenario.add_fault(FaultKind::Crash, [node.0], crash_s, 61.0), 0.0, 59.0);
    let (offered, cycle) = (list_offered_devices(&simulation, 0), simulation.get_first_cycle());
    assert_eq!((offered.len(), list_released_devices(&file, &simulation, 0)), (63, Some(offered)));
    let (_, own_receipts, summaries) = read_receipts(&file, cycle);
    assert!(own_receipts.len() <= 4 && summaries.len() == 1, "{own_receipts:?} {summaries:?}");
    assert_eq!(file.verify_against(&simulation).unwrap().unconfirmed_cycles, [cycle]);
}

#[test]
fn the_devices_are_asked_if_every_summary_is_garbled() {
    let (mut simulation, file) =
        (Simulation::new(&build_short_scenario(36, 1, 60.0), 1).unwrap(), TemporaryLedger::new());
    let corrupt_holders = simulation.get_mesh().get_nodes().collect();
    let alter_part = |key: PartKey, bytes: &mut Vec<u8>| {
        if key.region == Some(PartKey::SUMMARY_REGION) && bytes.len() > 1 {
            invert_bit(key, bytes);
        }
    };
    SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), 59.0);
    let (_, own_receipts, summaries) = read_receipts(&file, simulation.get_first_cycle());
    assert_eq!((own_receipts.len(), summaries.len()), (36, 0));
    assert_eq!(list_released_devices(&file, &simulation, 0).unwrap().len(), 36);
}

#[test]
fn neighbors_confirm_each_device_that_fails_for_good_after_the_cycle() {
    let scenario = build_short_scenario(25, 2, 60.0);
    for node in (1..25).step_by(3) {
        let scenario = scenario.clone().add_fault(FaultKind::Crash, [node], 61.5, Fault::NEVER_S);
        let (simulation, file) = record_interval(&scenario, 90.0, 119.0);
        assert_eq!(list_released_devices(&file, &simulation, 0).unwrap().len(), 25, "device {node}");
    }
}

/// Cuts one device off at each time around its offer, until the cycle has ended, and lets it fail soon after.
#[test]
fn no_neighbor_confirms_a_device_that_missed_its_offer() {
    let scenario = build_short_scenario(25, 2, 60.0);
    let node = *list_plain_devices(&scenario).last().unwrap();
    let (offer_s, mut outcomes) = (find_offer_time_s(&scenario, node), BTreeSet::new());
    for pause_s in [-0.4, -0.2, -0.11, 0.1, 1.0, 3.0, 10.0].map(|offset_s| offer_s + offset_s) {
        let scenario = (scenario.clone().add_fault(FaultKind::Pause, [node.0], pause_s, 60.1)).add_fault(
            FaultKind::Crash,
            [node.0],
            70.0,
            Fault::NEVER_S,
        );
        let (simulation, file) = record_interval(&scenario, 90.0, 119.0);
        let (offered, released) =
            (list_offered_devices(&simulation, 0), list_released_devices(&file, &simulation, 0).unwrap());
        assert!(released.is_subset(&offered) && released.len() >= 24, "pause at {pause_s} s");
        outcomes.insert(offered.contains(&node));
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn deleting_a_denial_does_not_make_its_water_pass_verification() {
    let scenario = build_short_scenario(9, 1, 60.0);
    let pause_s = find_offer_time_s(&scenario, NodeId(8)) - 0.2;
    let (simulation, file) =
        record_interval(&scenario.add_fault(FaultKind::Pause, [8], pause_s, 60.5), 70.0, 90.0);
    let cycle = simulation.get_first_cycle();
    assert_eq!(file.verify_against(&simulation).unwrap().late_cycles, [cycle]);
    let mut receipts = read_receipts(&file, cycle);
    receipts.1.retain(|(node, _)| *node != NodeId(8));
    let altered = file.copy_and_alter(&format!(
        "UPDATE devices SET state = 'settled', reason = NULL WHERE cycle = {cycle}"
    ));
    let statement = "UPDATE regions SET content = ? WHERE cycle = ? AND region = ?";
    let parameters = (encode_value(&receipts), cycle, PartKey::RECEIPT_REGION.0);
    rusqlite::Connection::open(&altered.path).unwrap().execute(statement, parameters).unwrap();
    let failures = altered.verify_against(&simulation).unwrap().failures;
    assert!(failures[&cycle].contains("expected \"absent\""), "{failures:?}");
}

/// The recorder's device and two others miss the offer of a short cycle, which the rest of their region gets.
#[test]
fn three_denials_do_not_decide_a_region_in_a_short_cycle() {
    let scenario = build_short_scenario(36, 3, 9.0);
    let nodes = Vec::from_iter(list_plain_devices(&scenario).into_iter().rev().take(3));
    let pause_s = nodes.iter().map(|node| find_offer_time_s(&scenario, *node)).fold(f64::MAX, f64::min) - 0.2;
    let scenario = scenario.add_fault(FaultKind::Pause, nodes.iter().map(|node| node.0), pause_s, 9.1);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(10.0);
    SimulatedAgent::new(&mut simulation, nodes[0]).record_until(&mut file.create_recorder(), 60.0);
    let offered = list_offered_devices(&simulation, 0);
    assert_eq!((offered.len(), list_released_devices(&file, &simulation, 0)), (33, Some(offered)));
    assert_eq!(file.verify_against(&simulation).unwrap().unconfirmed_cycles, [0; 0]);
}

#[test]
fn a_device_that_was_silent_in_the_round_counts_if_it_gets_the_result_without_a_restart() {
    let scenario = build_short_scenario(25, 3, 60.0);
    let node = *list_plain_devices(&scenario).last().unwrap();
    for (fault, end_s, expected_count) in
        [(FaultKind::Pause, 100.0, 25), (FaultKind::Pause, 121.0, 24), (FaultKind::Crash, 66.0, 24)]
    {
        let (simulation, file) =
            record_interval(&scenario.clone().add_fault(fault, [node.0], 50.0, end_s), 0.0, 175.0);
        assert_eq!(
            list_offered_devices(&simulation, 1).contains(&node),
            expected_count == 25,
            "until {end_s} s"
        );
        assert_eq!(list_released_devices(&file, &simulation, 1).unwrap().len(), expected_count);
        let verification = file.verify_against(&simulation).unwrap();
        assert_eq!((verification.valid_cycle_count, verification.unconfirmed_cycles), (3, vec![]));
    }
}

#[test]
fn deleting_a_confirmation_does_not_make_its_device_pass_as_silent() {
    for start_s in [0.0, 90.0] {
        let (simulation, file) = record_interval(&build_short_scenario(9, 2, 60.0), start_s, 119.0);
        let cycle = simulation.get_first_cycle();
        for index in 0..9 {
            let mut receipts = read_receipts(&file, cycle);
            receipts.1.retain(|(node, _)| node.0 != index);
            let content = String::from_iter(encode_value(&receipts).iter().map(|byte| format!("{byte:02x}")));
            let altered = file.copy_and_alter(&format!(
                "UPDATE devices SET state = 'absent' WHERE cycle = {cycle} AND device_index = {index};
                UPDATE regions SET content = x'{content}' WHERE cycle = {cycle} AND region = {}",
                PartKey::RECEIPT_REGION.0
            ));
            let verification = altered.verify_against(&simulation).unwrap();
            assert!(
                verification.failures.contains_key(&cycle) || verification.incomplete_cycles == [cycle],
                "device {index}: {verification:?}"
            );
        }
    }
}

#[test]
fn a_device_that_was_silent_in_the_round_counts_if_it_returns_with_its_receipt_after_15_minutes() {
    let scenario = build_short_scenario(9, 19, 60.0).add_fault(FaultKind::Pause, [8], 50.0, 100.0).add_fault(
        FaultKind::Crash,
        [8],
        115.0,
        1000.0,
    );
    let (simulation, file) = record_interval(&scenario, 116.0, 1139.0);
    let offered = list_offered_devices(&simulation, 1);
    assert_eq!((offered.len(), list_released_devices(&file, &simulation, 1)), (9, Some(offered)));
}

/// The device restarts, and pauses at each time around its first record, so that the binding round may confirm its boot.
#[test]
fn an_absent_device_counts_for_the_round_in_which_it_catches_up() {
    let mut catch_up_count = 0;
    for restart_s in [58.0, 59.0, 59.5, 60.0] {
        let scenario = build_short_scenario(25, 2, 60.0).add_fault(FaultKind::Crash, [24], 50.0, restart_s);
        let (simulation, file) =
            record_interval(&scenario.add_fault(FaultKind::Pause, [24], restart_s + 1.0, 90.0), 60.0, 150.0);
        let offered = list_offered_devices(&simulation, 1);
        catch_up_count += usize::from(offered.contains(&NodeId(24)));
        assert_eq!(list_released_devices(&file, &simulation, 1), Some(offered), "restart at {restart_s} s");
    }
    assert!(catch_up_count > 0);
}

/// See `journal/bugs/ledger/restarted_absent_device_unbilled.md`.
#[test]
#[should_panic(expected = "a settled binding allocation is not billed")]
fn known_issue_an_absent_device_counts_for_a_round_that_it_offers_after_a_restart() {
    let (node, file) = (NodeId(8), TemporaryLedger::new());
    let scenario = build_short_scenario(9, 3, 60.0).add_fault(FaultKind::Crash, [node.0], 50.0, 80.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(119.0);
    assert_eq!(simulation.get_agent(node).unwrap().get_binding_answers()[1].reason, None);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 175.0);
    let released = list_released_devices(&file, &simulation, 1).unwrap();
    assert!(released.contains(&node), "a settled binding allocation is not billed");
}

/// Submits a plan that retires `node`, `delay_s` after the first offers, and starts a recorder at `start_s`.
fn record_retirement(
    scenario: &Scenario,
    node: NodeId,
    delay_s: f64,
    start_s: f64,
) -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) = (Simulation::new(scenario, 1).unwrap(), TemporaryLedger::new());
    let mut deployment = scenario.deployment.clone();
    assert!(
        simulation.wait_until(60.0, |mesh| list_offered_devices(mesh, 0).len() == deployment.devices.len())
    );
    simulation.run_for(delay_s);
    deployment.devices.remove(node.to_index());
    deployment.links.retain(|link| !link.nodes.contains(&node));
    for other in deployment.links.iter_mut().flat_map(|link| &mut link.nodes).filter(|other| **other > node) {
        other.0 -= 1;
    }
    // The aquifer's matrix has a row for the retired device.
    deployment.workflow.stages.truncate(2);
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    simulation.run_until(start_s);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 200.0);
    (simulation, file)
}

/// Retires the last device, and returns whether a recorder that starts after the switch bills all its offers.
fn is_retired_device_billed(scenario: &Scenario, delay_s: f64) -> bool {
    let workflow = Simulation::new(scenario, 1).unwrap().get_mesh().get_manifest().workflow.clone();
    let retired_node = NodeId(scenario.deployment.devices.len() as u32 - 1);
    let (simulation, file) = record_retirement(scenario, retired_node, delay_s, 60.0);
    (0..4).filter(|index| list_offered_devices(&simulation, *index).contains(&retired_node)).all(|index| {
        let cycle = simulation.get_first_cycle() + index as u64;
        let (_, devices) = file.open_ledger().read_cycle(&workflow, cycle).unwrap();
        let offered = list_offered_devices(&simulation, index);
        assert!(offered.range(..retired_node).all(|node| devices[node.to_index()].can_act()));
        devices[retired_node.to_index()].can_act()
    })
}

#[test]
fn a_device_that_is_retired_while_the_recorder_is_down_is_billed() {
    for (node_count, period_s, delay_count) in [(9, 12.0, 12), (8, 60.0, 1)] {
        for delay_s in 0..delay_count {
            assert!(
                is_retired_device_billed(&build_short_scenario(node_count, 2, period_s), delay_s.into()),
                "the retired device is unbilled with period_s = {period_s} and delay_s = {delay_s}"
            );
        }
    }
}

#[test]
fn a_device_that_is_retired_during_the_iteration_is_billed() {
    let overrides = [("groundwater.method".to_string(), "jacobi".to_string())].into();
    let options = GenerateOptions {
        cycle_duration_s: 60.0,
        input_window_s: 2.0,
        delay_ms: Some(100.0),
        overrides,
        ..build_options(12, 2)
    };
    let scenario = generate_scenario(&options).unwrap();
    let (simulation, file) = record_retirement(&scenario, NodeId(11), 0.0, 60.0);
    assert_eq!(file.verify_against(&simulation).unwrap().unfinished_cycles, [simulation.get_first_cycle()]);
    assert!(is_retired_device_billed(&scenario, 0.0));
}

#[test]
fn a_retired_device_that_no_neighbor_confirms_makes_its_cycle_incomplete() {
    let scenario = build_short_scenario(12, 2, 60.0);
    let pause_s = find_offer_time_s(&scenario, NodeId(11));
    let (simulation, file) = record_retirement(
        &scenario.add_fault(FaultKind::Pause, [11], pause_s + 0.1, 50.0),
        NodeId(11),
        1.0,
        60.0,
    );
    assert_eq!(file.verify_against(&simulation).unwrap().incomplete_cycles, [simulation.get_first_cycle()]);
    let options = create_options(Grouping::Device, None);
    let report = export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
    let expected = UnconfirmedCycle {
        cycle: simulation.get_first_cycle(),
        devices: vec!["11".into()],
        is_incomplete: true,
    };
    assert_eq!(report.unconfirmed_cycles, [expected]);
}

/// The switch shifts the ids and removes a stage, before the hellos that follow the cycle.
#[test]
fn neighbors_confirm_each_device_that_fails_after_a_cycle_with_a_fleet_change() {
    let scenario = build_short_scenario(9, 2, 60.0);
    for node in [3, 7] {
        let scenario = scenario.clone().add_fault(FaultKind::Crash, [node], 70.0, Fault::NEVER_S);
        let (simulation, file) = record_retirement(&scenario, NodeId(2), 0.0, 90.0);
        let verification = file.verify_against(&simulation).unwrap();
        let cycle = simulation.get_first_cycle();
        assert_eq!(file.open_ledger().list_cycles(0.0..f64::MAX).unwrap()[0].cycle, cycle);
        assert!(read_receipts(&file, cycle).1.iter().all(|(other, _)| other.0 != node));
        assert!(verification.failures.is_empty(), "{verification:?}");
        assert!(!verification.unconfirmed_cycles.contains(&cycle), "device {node}");
    }
}

/// See `journal/bugs/ledger/retired_device_unbilled.md`.
#[test]
#[should_panic(expected = "the retired device is unbilled")]
fn known_issue_an_absent_device_that_gets_the_result_and_is_retired_is_unbilled() {
    let scenario = build_short_scenario(9, 3, 60.0).add_fault(FaultKind::Pause, [8], 50.0, 80.0);
    let workflow = Simulation::new(&scenario, 1).unwrap().get_mesh().get_manifest().workflow.clone();
    let (simulation, file) = record_retirement(&scenario, NodeId(8), 85.0, 130.0);
    assert_eq!(list_offered_devices(&simulation, 1).len(), 9);
    let (_, devices) = file.open_ledger().read_cycle(&workflow, simulation.get_first_cycle() + 1).unwrap();
    assert!(devices[..8].iter().all(|device| device.can_act()));
    assert!(devices[8].can_act(), "the retired device is unbilled");
}

#[test]
fn the_replacement_of_a_device_that_stayed_absent_keeps_its_last_cycle_complete() {
    let (scenario, node) = (build_short_scenario(9, 2, 12.0), NodeId(8));
    let crash_s = find_offer_time_s(&scenario, node) - 0.05;
    let scenario = scenario.add_fault(FaultKind::Crash, [node.0], crash_s, 1000.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    let mut assert_complete = |simulation: &mut Simulation, end_s| {
        SimulatedAgent::new(simulation, NodeId(0)).record_until(&mut recorder, end_s);
        let options = create_options(Grouping::Device, None);
        let report =
            export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
        let cycle = simulation.get_first_cycle();
        let expected = UnconfirmedCycle { cycle, devices: vec!["8".into()], is_incomplete: false };
        assert_eq!(report.unconfirmed_cycles, [expected], "end_s = {end_s}");
        assert!(file.verify_against(simulation).unwrap().incomplete_cycles.is_empty());
    };
    assert_complete(&mut simulation, 70.0);
    simulation.plan_update(&scenario.deployment, &["8".into()]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    assert_complete(&mut simulation, 142.0);
}
