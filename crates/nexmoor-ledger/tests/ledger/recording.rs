//! The recorder against a mesh with faults.

use std::collections::BTreeMap;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::wire::{Ballot, Certificate, PartKey, PhaseResult};
use nexmoor_core::{NodeId, Reason};
use nexmoor_ledger::{CycleRow, DeviceRow, DeviceState, InputState, LedgerError, RecorderEvent};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::{SimulatedAgent, invert_bit};
use crate::{TemporaryLedger, build_options, build_scenario};

/// Asserts that the ledger verifies and holds `cycle_count` cycles, in which exactly the devices that settled are
/// marked as settled, with the same bits. Returns the rows of the last cycle.
#[track_caller]
fn assert_ledger_matches(
    file: &TemporaryLedger,
    simulation: &Simulation,
    cycle_count: usize,
) -> Vec<DeviceRow> {
    let (mut ledger, verification) = (file.open_ledger(), file.verify_against(simulation).unwrap());
    assert_eq!(
        (verification.valid_cycle_count, verification.failures.len()),
        (cycle_count, 0),
        "{verification:?}"
    );
    let mut devices = Vec::new();
    for CycleRow { cycle, round, manifest_version, .. } in ledger.list_cycles(0.0..f64::MAX).unwrap() {
        let manifest = ledger.read_manifest(manifest_version).unwrap();
        devices = ledger.read_cycle(&manifest.mesh.get_manifest().workflow, cycle).unwrap().1;
        let mut expected_values = vec![vec![None; 3]; devices.len()];
        for event in simulation.get_history() {
            match event {
                HistoryEvent::Answer(answer) if answer.round.0 == round && answer.is_settled() => {
                    expected_values[answer.node.to_index()][answer.stage_index] = answer.value.clone();
                }
                HistoryEvent::ReplicaRead(read) if read.round.0 == round => {
                    let device = Some(&devices[read.node.to_index()])
                        .filter(|device| device.input_state == InputState::Counted);
                    assert_eq!(device.and_then(|device| device.input.iter().copied().collect()), read.input);
                }
                _ => {}
            }
        }
        for (device, expected) in devices.iter().zip(expected_values) {
            match device.state {
                DeviceState::Settled => assert_eq!(device.values, expected, "{device:?}"),
                _ => assert!(expected.contains(&None), "{device:?}"),
            }
        }
    }
    devices
}

#[test]
fn records_what_each_device_settled_and_why_the_others_did_not() {
    let mut scenario = build_scenario(64, 3, &[("region_size", "40"), ("max_input_age", "500s")]).add_fault(
        FaultKind::Crash,
        [63],
        590.0,
        900.0,
    );
    scenario
        .readings
        .retain(|reading| reading.node != NodeId(7) && (reading.node != NodeId(56) || reading.cycle == 0));
    let scenario = scenario.add_fault(FaultKind::CorruptFirmware(FirmwareMode::Nan), [27], 100.0, 900.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    assert!(simulation.get_mesh().get_regions().len() > 1);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 750.0);
    let devices = assert_ledger_matches(&file, &simulation, 3);
    assert_eq!([27, 63].map(|index| devices[index].state), [DeviceState::Excluded, DeviceState::Absent]);
    assert_eq!([19, 26, 28, 35].map(|index| devices[index].reason), [Some(Reason::CorruptNeighbor); 4]);
    assert_eq!(
        [7, 56, 63].map(|index| devices[index].input_state),
        [InputState::None, InputState::Expired, InputState::Counted]
    );
    assert_eq!([0, 63, 56].map(|index| devices[index].input_age_s.unwrap() / 300), [0, 1, 2]);
}

#[test]
fn records_the_result_of_an_iteration() {
    for method in ["jacobi", "block_jacobi"] {
        let scenario = build_scenario(64, 1, &[("region_size", "40"), ("groundwater.method", method)]);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 290.0);
        assert!(
            assert_ledger_matches(&file, &simulation, 1)
                .iter()
                .all(|device| device.state == DeviceState::Settled)
        );
    }
}

#[test]
fn fills_a_gap_of_over_an_hour_although_one_replica_is_dead_one_wiped_and_one_corrupt() {
    let scenario = build_scenario(25, 14, &[]);
    let replicas =
        Simulation::new(&scenario, 1).unwrap().get_mesh().get_first_configuration().regions[0].list_members();
    let scenario = scenario.add_fault(FaultKind::Crash, [replicas[0].0], 3500.0, 4200.0).add_fault(
        FaultKind::WipeDisk,
        [replicas[1].0],
        3700.0,
        3710.0,
    );
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(4000.0);
    let node = simulation.get_mesh().get_nodes().find(|node| !replicas.contains(node)).unwrap();
    SimulatedAgent {
        simulation: &mut simulation,
        node,
        corrupt_holders: vec![replicas[2]],
        alter_part: invert_bit,
    }
    .record_until(&mut file.create_recorder(), 4190.0);
    assert_ledger_matches(&file, &simulation, 14);
}

/// One device restarts during the round, or at its end. The whole collecting site then fails.
#[test]
fn the_computing_sites_hold_a_round_that_a_restart_follows() {
    let scenario = build_scenario(100, 1, &[("min_round_interval", "50ms")]);
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let planned = mesh.get_first_configuration();
    let restarted = mesh.get_nodes().find(|node| !planned.has_member(*node)).unwrap();
    for restart_s in [22.0, 23.5] {
        let collecting = planned.regions[0].0[0].members.iter().map(|member| member.0);
        let scenario =
            (scenario.clone().add_fault(FaultKind::Crash, [restarted.0], restart_s - 0.01, restart_s))
                .add_fault(FaultKind::Crash, collecting, 100.0, 300.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        simulation.run_until(101.0);
        let answers = simulation.get_agent(restarted).unwrap().get_binding_answers().to_vec();
        SimulatedAgent::new(&mut simulation, restarted).record_until(&mut file.create_recorder(), 200.0);
        assert_eq!(
            file.verify_against(&simulation).unwrap().valid_cycle_count,
            1,
            "restart at {restart_s} s"
        );
        let (workflow, cycle) = (&mesh.get_manifest().workflow, answers[0].binding_cycle.unwrap());
        let devices = file.open_ledger().read_cycle(workflow, cycle).unwrap().1;
        assert_eq!(
            devices[restarted.to_index()].values,
            Vec::from_iter(answers.into_iter().map(|answer| answer.value))
        );
    }
}

#[test]
fn records_a_round_whose_basis_a_later_decision_keeps_during_an_iteration() {
    let options = GenerateOptions { delay_ms: Some(20.0), ..build_options(36, 1) };
    let overrides =
        vec![("groundwater.method".into(), "jacobi".into()), ("groundwater.unit".into(), "device".into())];
    let scenario = generate_scenario(&GenerateOptions { overrides, ..options }).unwrap();
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let planned = simulation.get_mesh().get_first_configuration().clone();
    let node = simulation.get_mesh().get_nodes().find(|node| !planned.has_member(*node)).unwrap();
    let wait_for_allocation = |simulation: &mut Simulation| loop {
        assert!(simulation.get_time_s() < 200.0, "the binding allocation has not settled");
        simulation.run_for(0.1);
        let answers = simulation.get_agent(node).unwrap().get_answers();
        if answers[1].binding_cycle.is_some() && answers[1].reason.is_none() {
            break (answers[2].round, answers[2].reason);
        }
    };
    let ((binding_round, _), time_s) = (wait_for_allocation(&mut simulation), simulation.get_time_s());
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [node.0], time_s, time_s + 0.01)).unwrap();
    assert_eq!(wait_for_allocation(&mut simulation), (binding_round, Some(Reason::InProgress)));
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 298.0);
    assert_ledger_matches(&file, &simulation, 1);
    // The recorder waits for its device's outcome, which must follow the sites' result without a failover.
    let [(recorded_s, RecorderEvent::Recorded(row))] = &events[..] else { panic!("{events:?}") };
    assert!(*recorded_s < scenario.get_input_window_s() + row.duration_s.unwrap() + 15.0, "{events:?}");
}

#[test]
fn records_the_allocation_of_a_round_that_is_replaced_during_an_iteration() {
    let overrides =
        vec![("groundwater.method".into(), "jacobi".into()), ("groundwater.unit".into(), "device".into())];
    let options = GenerateOptions { delay_ms: Some(300.0), overrides, ..build_options(36, 1) };
    let scenario =
        generate_scenario(&GenerateOptions { cycle_duration_s: 90.0, input_window_s: 5.0, ..options })
            .unwrap();
    // The first binding round starts too late for its iteration, and the second pause covers the iteration's last check.
    let scenario =
        scenario.add_fault(FaultKind::Pause, 0..36, 4.9, 60.0).add_fault(FaultKind::Pause, 1..36, 81.0, 93.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(61.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 400.0);
    let verification = file.verify_against(&simulation).unwrap();
    assert!(verification.failures.is_empty(), "{verification:?}");
    let (workflow, cycle) = (&simulation.get_mesh().get_manifest().workflow, simulation.get_first_cycle());
    assert_eq!(verification.unfinished_cycles.first(), Some(&cycle), "{verification:?}");
    assert!(verification.gaps.is_empty() && verification.gaps_without_round.is_empty(), "{verification:?}");
    let devices = file.open_ledger().read_cycle(workflow, cycle).unwrap().1;
    assert!(devices.iter().all(|device| device.can_act() && device.reason == Some(Reason::InProgress)));
    let settled_values =
        BTreeMap::from_iter(simulation.get_history().iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) if answer.binding_cycle == Some(0) && answer.is_settled() => {
                (answer.stage_index == 1).then(|| (answer.node, answer.value.clone()))
            }
            _ => None,
        }));
    // The others submit their readings after the pause, and hold a newer input.
    assert!(settled_values.len() > devices.len() / 2, "{settled_values:?}");
    for (node, value) in settled_values {
        assert_eq!(devices[node.to_index()].values[1], value);
    }
}

/// Removes all but the first `COUNT` phase results from a round's certificates.
fn truncate_phase_results<const COUNT: usize>(key: PartKey, bytes: &mut Vec<u8>) {
    type Part = (u8, u32, Vec<Certificate<Ballot>>, Certificate<Ballot>, Vec<Certificate<PhaseResult>>);
    if key.region.is_none() {
        let mut part: Part = decode_value(bytes).unwrap();
        assert!(part.4.len() > COUNT);
        part.4.truncate(COUNT);
        *bytes = encode_value(&part);
    }
}

/// Records one cycle from holders of which all but `honest_count` apply `alter_part`. Returns the numbers of valid and of
/// unfinished cycles.
fn record_round(honest_count: usize, alter_part: fn(PartKey, &mut Vec<u8>)) -> (usize, usize) {
    // A solve with shortened values takes a phase of its own, after that of the allocation.
    let scenario = build_scenario(9, 1, &[("groundwater.value_bytes", "7")]);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut corrupt_holders = simulation.get_mesh().get_first_configuration().regions[0].list_members();
    corrupt_holders.truncate(corrupt_holders.len() - honest_count);
    SimulatedAgent { simulation: &mut simulation, node: NodeId(0), corrupt_holders, alter_part }
        .record_until(&mut file.create_recorder(), 100.0);
    let verification = file.verify_against(&simulation).unwrap();
    (verification.valid_cycle_count, verification.unfinished_cycles.len())
}

#[test]
#[should_panic(expected = "a finished round is listed as unfinished")]
fn known_issue_holders_that_all_omit_later_stages_make_a_cycle_look_unfinished() {
    let (_, unfinished_count) = record_round(0, truncate_phase_results::<1>);
    assert_eq!(unfinished_count, 0, "a finished round is listed as unfinished");
}

#[test]
fn holders_that_omit_conclusions_hide_no_allocation_and_lose_to_one_complete_copy() {
    assert_eq!(record_round(0, truncate_phase_results::<0>), (0, 0));
    assert_eq!(record_round(0, truncate_phase_results::<1>), (1, 1));
    assert_eq!(record_round(1, truncate_phase_results::<1>), (1, 0));
}

#[test]
fn reports_a_cycle_whose_replicas_have_all_restarted() {
    let scenario = build_scenario(4, 2, &[]).add_fault(FaultKind::Crash, 0..4, 350.0, 360.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.disable_archive_writes();
    simulation.run_until(400.0);
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 500.0);
    assert!(
        matches!(&events[..], [(_, RecorderEvent::Recorded(row)), (_, RecorderEvent::Delayed { cycle, .. })] if cycle + 1 == row.cycle),
        "{events:?}"
    );
}

/// The devices restart within the cycle, so they compute its binding round again. Only their archives keep its duration.
#[test]
fn records_a_cycle_during_which_all_devices_have_restarted() {
    for has_archives in [true, false] {
        let scenario = build_scenario(4, 2, &[]).add_fault(FaultKind::Crash, 0..4, 100.0, 110.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        if !has_archives {
            simulation.disable_archive_writes();
        }
        simulation.run_until(400.0);
        let events =
            SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 500.0);
        assert!(
            matches!(&events[..], [(_, RecorderEvent::Recorded(first)), (_, RecorderEvent::Recorded(second))] if first.cycle.abs_diff(second.cycle) == 1),
            "{events:?}"
        );
        assert_eq!(file.verify_against(&simulation).unwrap().gaps.len(), 0);
        let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.duration_s.is_some())), [has_archives, true]);
    }
}

#[test]
fn no_holder_states_a_duration_beyond_the_last_device() {
    let scenario =
        generate_scenario(&GenerateOptions { delay_ms: Some(30.0), ..build_options(18, 1) }).unwrap();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(60.0);
    let mut times_s = BTreeMap::new();
    for event in simulation.get_history() {
        if let HistoryEvent::Answer(answer) = event
            && answer.is_settled()
            && answer.binding_cycle.is_some()
        {
            times_s.entry((answer.node, answer.stage_index)).or_insert(answer.time_s);
        }
    }
    let max_duration_s = times_s.into_values().fold(0.0, f64::max) - scenario.get_input_window_s();
    let sites = simulation.get_mesh().get_first_configuration().regions[0].clone();
    for (index, holder) in sites.list_members().into_iter().enumerate() {
        let file = TemporaryLedger::new();
        let end_s = 70.0 + 10.0 * index as f64;
        SimulatedAgent::new(&mut simulation, holder).record_until(&mut file.create_recorder(), end_s);
        let duration_s = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap()[0].duration_s.unwrap();
        assert!(
            duration_s < max_duration_s + 0.1,
            "{holder:?}: {duration_s} s; the last device took {max_duration_s} s"
        );
    }
}

#[test]
fn a_restart_of_some_holders_does_not_lengthen_the_recorded_duration() {
    let scenario = build_scenario(36, 1, &[]);
    let planned = Simulation::new(&scenario, 1).unwrap().get_mesh().get_first_configuration().clone();
    let collecting = &planned.regions[0].0[0].members;
    let record_duration_s = |restarted: &[NodeId]| {
        let scenario = restarted.iter().fold(scenario.clone(), |scenario, node| {
            scenario.add_fault(FaultKind::Crash, [node.0], 100.0, 110.0)
        });
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        simulation.run_until(200.0);
        SimulatedAgent::new(&mut simulation, collecting[0]).record_until(&mut file.create_recorder(), 290.0);
        assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 1);
        file.open_ledger().list_cycles(0.0..f64::MAX).unwrap()[0].duration_s.unwrap()
    };
    let expected_s = record_duration_s(&[]);
    for restarted in [&collecting[..1], collecting] {
        let actual_s = record_duration_s(restarted);
        assert!((actual_s - expected_s).abs() < 1.0, "{actual_s} s; expected {expected_s} s");
    }
}

#[test]
fn a_ledger_of_format_version_1_takes_a_cycle_without_a_duration() {
    let scenario = build_scenario(4, 2, &[]).add_fault(FaultKind::Crash, 0..4, 400.0, 410.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.disable_archive_writes();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 100.0);
    let file = file.copy_and_alter(
        "DROP TABLE delivery_reports; DROP TABLE delivery_ranges; DROP TABLE log_identity;
        DROP TABLE delivery_ids; DROP TABLE delivery_matches;
        DROP TABLE delivery_signatures; DROP TABLE delivery_batches; DROP TABLE delivery_holders;
        DROP TABLE delivery_sequences; DROP TABLE delivery_gaps; DROP TABLE delivery_progress; DROP TABLE delivery_ends;
        PRAGMA writable_schema = ON; PRAGMA user_version = 1;
        UPDATE sqlite_schema SET sql = replace(sql, 'duration_s REAL', 'duration_s REAL NOT NULL');",
    );
    file.upgrade_format();
    simulation.run_until(500.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 590.0);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.duration_s.is_some())), [true, false]);
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 2);
}

#[test]
fn two_recorders_share_a_ledger_and_refuse_another_mesh() {
    let scenario = build_scenario(9, 2, &[]);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorders = [0, 8].map(|node| (NodeId(node), file.create_recorder()));
    while simulation.get_time_s() < 400.0 {
        for (node, recorder) in &mut recorders {
            let end_s = simulation.get_time_s() + 0.1;
            SimulatedAgent::new(&mut simulation, *node).record_until(recorder, end_s);
        }
    }
    assert_ledger_matches(&file, &simulation, 2);
    let mut other_simulation = Simulation::new(&scenario, 2).unwrap();
    let result = recorders[0]
        .1
        .advance_recording(&mut SimulatedAgent::new(&mut other_simulation, NodeId(0)), &build_registry());
    assert!(matches!(result, Err(LedgerError::OtherMesh(_))), "{result:?}");
}

#[test]
fn fills_a_gap_across_a_manifest_change() {
    let scenario = build_scenario(9, 3, &[]);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 100.0);
    simulation.run_until(400.0);
    let mut deployment = scenario.deployment.clone();
    deployment.devices[3].group = "renamed".into();
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    simulation.run_until(700.0);
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 800.0);
    assert!(
        matches!(events[..], [(_, RecorderEvent::Recorded(_)), (_, RecorderEvent::Recorded(_))]),
        "{events:?}"
    );
    assert_eq!(assert_ledger_matches(&file, &simulation, 3)[3].farm, "renamed");
}

#[test]
fn a_ledger_refuses_the_second_log_of_a_mesh_that_was_started_twice() {
    let scenario = build_scenario(9, 2, &[]);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 100.0);
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, 0..9, 100.0, 101.0)).unwrap();
    simulation.run_until(102.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 105.0);
    simulation.delete_start_record();
    let second_log_id = simulation.start_mesh(NodeId(0)).unwrap().to_string();
    for mut recorder in [recorder, file.create_recorder()] {
        let result = recorder
            .advance_recording(&mut SimulatedAgent::new(&mut simulation, NodeId(0)), &build_registry());
        assert!(
            matches!(&result, Err(LedgerError::OtherLog { log_id, .. }) if *log_id == second_log_id),
            "{result:?}"
        );
    }
}
