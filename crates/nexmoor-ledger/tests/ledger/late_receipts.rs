//! Records cycles whose receipts are unavailable for some time, or for good.

use nexmoor_core::NodeId;
use nexmoor_ledger::{ExportOptions, Grouping, RecorderEvent, UnconfirmedCycle, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::offers::{find_offer_time_s, list_offered_devices};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_short_scenario};

/// Returns a simulation with 300 s cycles, 10 s after a region has begun to have `fault`.
/// It also returns that region's devices, and a device of another region.
fn start_simulation(fault: FaultKind, start_s: f64, end_s: f64) -> (Simulation, Vec<NodeId>, NodeId) {
    let overrides = vec![("region_size".into(), "12".into())];
    let options = GenerateOptions { cycle_duration_s: 300.0, input_window_s: 2.0, ..build_options(36, 19) };
    let scenario = generate_scenario(&GenerateOptions { overrides, ..options }).unwrap();
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let root = &mesh.get_first_configuration().roots[0];
    let regions = mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region));
    let nodes = regions.min_by_key(|nodes| nodes.iter().filter(|node| root.members.contains(node)).count());
    let nodes = nodes.unwrap().to_vec();
    let agent = *root.members.iter().find(|node| !nodes.contains(node)).unwrap();
    let scenario = scenario.add_fault(fault, nodes.iter().map(|node| node.0), start_s, end_s);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(start_s + 10.0);
    (simulation, nodes, agent)
}

fn build_export_options(device: Option<String>) -> ExportOptions {
    ExportOptions { grouping: Grouping::Cycle, interval_s: 0.0..f64::MAX, farm: None, device, is_plain: true }
}

fn list_unconfirmed_cycles(file: &TemporaryLedger, device: Option<String>) -> Vec<UnconfirmedCycle> {
    let options = build_export_options(device);
    export_csv(&mut file.open_ledger(), &build_registry(), &options, Vec::new()).unwrap().unconfirmed_cycles
}

#[test]
fn export_names_the_devices_whose_receipts_a_restart_has_erased() {
    let ((mut simulation, nodes, agent), file) =
        (start_simulation(FaultKind::WipeDisk, 400.0, 405.0), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, agent).record_until(&mut file.create_recorder(), 590.0);
    let get_name =
        |node: &NodeId| simulation.get_mesh().get_manifest().devices[node.to_index()].name.to_string();
    let mut expected = Vec::from_iter(nodes.iter().map(get_name));
    let [mut unconfirmed] = list_unconfirmed_cycles(&file, None).try_into().unwrap();
    expected.sort();
    unconfirmed.devices.sort();
    assert_eq!((unconfirmed.cycle, unconfirmed.devices), (simulation.get_first_cycle(), expected));
    assert_eq!(list_unconfirmed_cycles(&file, Some(get_name(&agent))), []);
}

#[test]
fn export_does_not_name_a_device_that_was_silent_in_the_round() {
    let scenario = build_short_scenario(9, 2, 60.0).add_fault(FaultKind::Crash, [8], 40.0, 200.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 119.0);
    assert_eq!(file.export_column(&build_export_options(None), "absent_count"), ["0", "1"]);
    assert_eq!(list_unconfirmed_cycles(&file, None), []);
}

#[test]
fn receipts_that_arrive_after_80_minutes_correct_the_stored_cycle() {
    let ((mut simulation, nodes, agent), file) =
        (start_simulation(FaultKind::Pause, 100.0, 4800.0), TemporaryLedger::new());
    let (first_cycle, options) = (simulation.get_first_cycle(), build_export_options(None));
    SimulatedAgent::new(&mut simulation, agent).record_until(&mut file.create_recorder(), 1190.0);
    let absent_counts = file.export_column(&options, "absent_count");
    assert_eq!((absent_counts.len(), &absent_counts[0]), (4, &nodes.len().to_string()));
    assert_eq!(list_unconfirmed_cycles(&file, None)[0].cycle, first_cycle);

    // A restarted recorder continues, and asks in vain for more than 10 minutes.
    simulation.run_until(4100.0);
    let events =
        SimulatedAgent::new(&mut simulation, agent).record_until(&mut file.create_recorder(), 5000.0);
    assert_eq!(file.export_column(&options, "settled_count")[0], "36", "{events:?}");
    assert!(events.iter().any(|(_, event)| *event == RecorderEvent::Corrected { cycle: first_cycle }));
    assert_eq!(list_unconfirmed_cycles(&file, None), []);
    let verification = file.verify_against(&simulation).unwrap();
    assert!(
        verification.failures.is_empty() && verification.unconfirmed_cycles.is_empty(),
        "{verification:?}"
    );
}

#[test]
fn a_running_recorder_corrects_a_restored_ledger_again() {
    let ((mut simulation, _, agent), file) =
        (start_simulation(FaultKind::Pause, 100.0, 450.0), TemporaryLedger::new());
    let (mut agent, mut recorder) = (SimulatedAgent::new(&mut simulation, agent), file.create_recorder());
    let read_settled_count = || file.export_column(&build_export_options(None), "settled_count").remove(0);
    agent.record_until(&mut recorder, 440.0);
    let backup = file.copy_and_alter("");
    assert_ne!(read_settled_count(), "36");
    agent.record_until(&mut recorder, 890.0);
    assert_eq!(read_settled_count(), "36");
    std::fs::copy(&backup.path, &file.path).unwrap();
    agent.record_until(&mut recorder, 1100.0);
    assert_eq!(read_settled_count(), "36", "the restored cycle was not corrected");
}

#[test]
fn a_late_receipt_corrects_its_cycle_after_a_manifest_switch() {
    let start_switch = |scenario: &Scenario| {
        let mut simulation = Simulation::new(scenario, 1).unwrap();
        simulation.run_until(8.0);
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        simulation
    };
    for period_s in [16.0, 8.0] {
        let scenario = build_short_scenario(9, 24, period_s);
        let mut simulation = start_switch(&scenario);
        let file = TemporaryLedger::new();
        let mut recorder = file.create_recorder();
        // The recorder's traffic moves the time of the offer, so a run without it cannot predict that.
        while !list_offered_devices(&simulation, 4).contains(&NodeId(8)) {
            let end_s = simulation.get_time_s() + 0.01;
            assert!(end_s < 98.0, "device 8 has not offered cycle 4");
            SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, end_s);
        }
        let pause_s = simulation.get_time_s();
        simulation.inject_fault(&Fault::new(FaultKind::Pause, [8], pause_s, pause_s + 35.0)).unwrap();
        for (elapsed_s, expected_count) in [(34.0, "8"), (100.0, "9")] {
            SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, pause_s + elapsed_s);
            assert!(list_offered_devices(&simulation, 4).contains(&NodeId(8)));
            let settled_counts = file.export_column(&build_export_options(None), "settled_count");
            assert_eq!(settled_counts[4], expected_count, "period_s = {period_s}");
        }
    }
}

#[test]
fn a_restart_keeps_the_receipts_of_a_region() {
    let ((mut simulation, _, agent), file) =
        (start_simulation(FaultKind::Crash, 400.0, 405.0), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, agent).record_until(&mut file.create_recorder(), 590.0);
    let settled_count = file.export_column(&build_export_options(None), "settled_count").remove(0);
    assert_eq!(settled_count, "36", "the water of a region that restarted does not count as released");
}

#[test]
fn a_device_that_fails_in_the_input_window_does_not_count_as_released() {
    let options = GenerateOptions { cycle_duration_s: 60.0, input_window_s: 20.0, ..build_options(25, 2) };
    let scenario = generate_scenario(&options).unwrap();
    let planned = Simulation::new(&scenario, 1).unwrap().get_mesh().get_first_configuration().clone();
    let node = (1..25).map(NodeId).find(|node| !planned.regions[0].contains(*node)).unwrap();
    let scenario = scenario.add_fault(FaultKind::Crash, [node.0], 79.0, 200.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 119.0);
    let (workflow, cycle) =
        (&simulation.get_mesh().get_manifest().workflow, simulation.get_first_cycle() + 1);
    let devices = file.open_ledger().read_cycle(workflow, cycle).unwrap().1;
    assert!(
        !devices[node.to_index()].can_act(),
        "a device that failed in the input window counts as released"
    );
}

#[test]
fn a_cycle_with_failed_devices_is_complete_once_their_neighbors_have_answered_after_its_end() {
    for (node_count, restart_s, has_neighbor_restart) in
        [(16, 61.0, false), (16, Fault::NEVER_S, true), (36, Fault::NEVER_S, false)]
    {
        let scenario = build_short_scenario(node_count, 3, 60.0);
        let nodes = [1, 2].map(|offset| node_count as u32 - offset);
        let offer_s = nodes.map(|node| find_offer_time_s(&scenario, NodeId(node)));
        let mut scenario =
            scenario.add_fault(FaultKind::Crash, nodes, offer_s[0].min(offer_s[1]) - 0.1, restart_s);
        if has_neighbor_restart {
            scenario = scenario.add_fault(FaultKind::Crash, 1..nodes[1], 59.0, 61.0);
        }
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        let mut recorder = file.create_recorder();
        for (end_s, is_incomplete) in [(58.0, true), (179.0, false)] {
            SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, end_s);
            let [unconfirmed] = list_unconfirmed_cycles(&file, None).try_into().unwrap();
            assert_eq!((unconfirmed.devices.len(), unconfirmed.is_incomplete), (2, is_incomplete));
            let verification = file.verify_against(&simulation).unwrap();
            assert_eq!(verification.unconfirmed_cycles, [unconfirmed.cycle]);
            assert_eq!(verification.incomplete_cycles.len(), usize::from(is_incomplete));
        }
    }
}

#[test]
fn a_foreign_key_of_the_user_neither_blocks_a_correction_nor_loses_its_row() {
    for action in ["NO ACTION", "CASCADE"] {
        let scenario = build_short_scenario(9, 3, 60.0).add_fault(FaultKind::Pause, [8], 50.0, 100.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        let (mut recorder, options) = (file.create_recorder(), build_export_options(None));
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 99.0);
        assert_eq!(file.export_column(&options, "absent_count"), ["0", "1"]);
        let connection = rusqlite::Connection::open(&file.path).unwrap();
        let statements = format!(
            "CREATE TABLE tariffs (cycle INTEGER REFERENCES cycles (cycle) ON DELETE {action});
            INSERT INTO tariffs SELECT cycle FROM cycles"
        );
        connection.execute_batch(&statements).unwrap();
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 175.0);
        assert_eq!(file.export_column(&options, "absent_count"), ["0"; 3], "{action}");
        assert_eq!(
            connection.query_row("SELECT count(*) FROM tariffs", [], |row| row.get(0)),
            Ok(2),
            "{action}"
        );
    }
}
