//! Binding rounds that a manifest switch ends before their allocation.

use std::collections::BTreeSet;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_ledger::{CycleRow, RecorderEvent, Verification};
use nexmoor_plan::KeyRole;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

use crate::billing::{VALVE, deliver_water, record_interval};
use crate::offers::{find_offer_time_s, list_offered_devices};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_short_scenario};

/// The switch happens at each time from before the decision of the run's cycle 2 until after its offers.
#[test]
fn a_switch_during_the_binding_round_leaves_no_gap() {
    let scenario = build_short_scenario(9, 4, 60.0);
    let submit_plan = |submit_s: f64| {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(submit_s);
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        simulation
    };
    let mut simulation = submit_plan(10.0);
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 2));
    let (delay_s, offer_s) =
        (simulation.get_time_s() - 10.0, 120.0 + find_offer_time_s(&scenario, NodeId(0)));
    let (mut offer_counts, mut gap_times_s, mut missed_count) = (BTreeSet::new(), Vec::new(), 0);
    for switch_s in (0..25).map(|index| offer_s + 0.2 - 0.05 * f64::from(index)) {
        let (mut simulation, file) = (submit_plan(switch_s - delay_s), TemporaryLedger::new());
        simulation.run_until(200.0);
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 299.0);
        let verification = file.verify_against(&simulation).unwrap();
        assert!(verification.failures.is_empty(), "{verification:?}");
        gap_times_s.extend((!verification.gaps.is_empty()).then_some(switch_s - offer_s));
        let offer_count = list_offered_devices(&simulation, 2).len();
        offer_counts.insert(offer_count);
        missed_count += verification.gaps_without_result.len();
        // Deleting a cycle whose allocation has reached the devices must leave a gap.
        if offer_count > 3 {
            let shortened =
                file.copy_without_cycles(&format!("cycle = {}", simulation.get_first_cycle() + 2));
            assert_eq!(
                shortened.verify_against(&simulation).unwrap().gaps.len(),
                1,
                "switch at {switch_s} s"
            );
        }
    }
    assert!(offer_counts.contains(&0) && offer_counts.contains(&9), "{offer_counts:?}");
    assert_eq!(gap_times_s, [0.0; 0]);
    assert!(missed_count > 0);
}

/// The epoch stops the council before it has concluded the heads, and the next cycles have no round. No later round names
/// that cycle, and its holders have only an unfinished copy.
#[test]
fn a_round_that_a_rotation_of_the_operator_key_leaves_unfinished_is_recorded() {
    let overrides = vec![("groundwater.method".into(), "jacobi".into())];
    let options = GenerateOptions {
        cycle_duration_s: 30.0,
        input_window_s: 2.0,
        overrides,
        medium: Medium::Hopping,
        loss: Some(0.2),
        delay_ms: Some(30.0),
        ..build_options(11, 12)
    };
    let (mut simulation, file) =
        (Simulation::new(&generate_scenario(&options).unwrap(), 1).unwrap(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    deliver_water(&mut simulation, VALVE, 25.0, Some(0.5));
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 60.0);
    assert!(simulation.wait_until(30.0, |simulation| !list_offered_devices(simulation, 2).is_empty()));
    let previous = simulation.get_running_plan(NodeId(0));
    let plan = simulation.plan_key_rotation(&previous, KeyRole::Operator, Default::default()).unwrap();
    simulation.submit_plan(NodeId(0), &plan, Default::default()).unwrap().unwrap();
    // Otherwise the heads may be concluded while the manifest spreads.
    for node in (1..11).map(NodeId) {
        simulation.submit_manifest(node, plan.mesh.get_manifest().version).unwrap().unwrap();
    }
    let events = SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 400.0);
    let find_time_s = |is_selected: &dyn Fn(&CycleRow) -> bool| {
        events
            .iter()
            .find(|(_, event)| matches!(event, RecorderEvent::Recorded(row) if is_selected(row)))
            .unwrap()
            .0
    };
    let delay_s = find_time_s(&|row| row.cycle == simulation.get_first_cycle() + 2)
        - find_time_s(&|row| row.manifest_version > 1);
    assert!(delay_s < 30.0, "{events:?}");
    assert!(events.iter().all(|(_, event)| !matches!(event, RecorderEvent::Delayed { .. })), "{events:?}");
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    let row = rows.iter().find(|row| row.cycle == simulation.get_first_cycle() + 2);
    assert_eq!(row.map(|row| row.duration_s), Some(None), "{rows:?}");
    assert!(rows.last().unwrap().manifest_version > 1, "{rows:?}");
}

/// All devices are off from 100 s until `restart_s`, start without their links, and get the epoch in cycle 3. No round confirms their boots before that.
fn verify_epoch_after_power_failure(restart_s: f64) -> Verification {
    let sides = (0..9).map(|node| vec![NodeId(node)]).collect();
    let scenario = build_short_scenario(9, 10, 60.0)
        .add_fault(FaultKind::Crash, 0..9, 100.0, restart_s)
        .add_fault(FaultKind::Partition { sides, one_way: false }, [], 100.0, 270.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 99.0);
    simulation.run_until(200.0);
    let previous = simulation.get_running_plan(NodeId(0));
    let plan = simulation.plan_key_rotation(&previous, KeyRole::Operator, Default::default()).unwrap();
    for node in (0..9).map(NodeId) {
        simulation.submit_manifest(node, plan.mesh.get_manifest().version).unwrap().unwrap();
    }
    simulation.run_until(300.0);
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 599.0);
    assert!(events.iter().all(|(_, event)| !matches!(event, RecorderEvent::Delayed { .. })), "{events:?}");
    file.verify_against(&simulation).unwrap()
}

#[test]
fn the_cycles_between_a_power_failure_and_an_epoch_are_known_to_have_no_result() {
    let verification = verify_epoch_after_power_failure(101.0);
    assert!(verification.gaps.is_empty() && !verification.gaps_without_result.is_empty(), "{verification:?}");
}

#[test]
#[should_panic(expected = "a cycle counts as not recorded")]
fn known_issue_a_cycle_that_no_quorum_has_run_through_before_an_epoch_counts_as_not_recorded() {
    assert!(verify_epoch_after_power_failure(190.0).gaps.is_empty(), "a cycle counts as not recorded");
}

/// Cycles 2 to 5 and 10 to 21 have no round, an epoch follows, and the recorder returns after two hours.
#[test]
fn the_old_rounds_between_an_outage_and_an_epoch_are_recorded() {
    let scenario = build_short_scenario(4, 1, 300.0)
        .add_fault(FaultKind::Crash, 0..4, 590.0, 2090.0)
        .add_fault(FaultKind::Crash, 0..4, 2990.0, 4790.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_interval(&mut simulation, &file, 0.0, 30.0);
    simulation.run_until(4791.0);
    let previous = simulation.get_running_plan(NodeId(0));
    let plan = simulation.plan_key_rotation(&previous, KeyRole::Operator, Default::default()).unwrap();
    simulation.submit_manifest(NodeId(0), plan.mesh.get_manifest().version).unwrap().unwrap();
    simulation.inject_fault(&Fault::new(FaultKind::Pause, 1..4, 4791.0, 6500.0)).unwrap();
    record_interval(&mut simulation, &file, 14_000.0, 14_200.0);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    let indexes = Vec::from_iter(rows.iter().map(|row| row.cycle - simulation.get_first_cycle()));
    assert_eq!(indexes[..6], [0, 1, 6, 7, 8, 9]);
}

/// The valve claims cycle 0, and the switch ends the round of cycle 2. The valve may fail in that cycle, after which nothing
/// shows that it has not claimed it.
#[test]
fn a_cycle_without_a_result_is_not_recorded_while_a_valve_is_silent_about_it() {
    let scenario = build_short_scenario(9, 5, 60.0);
    let submit_plan = |submit_s: f64| {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        deliver_water(&mut simulation, VALVE, 20.0, Some(1.0));
        simulation.run_until(submit_s);
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        simulation
    };
    let mut simulation = submit_plan(30.0);
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 2));
    let last_submit_s = 150.0 + find_offer_time_s(&scenario, NodeId(0)) - simulation.get_time_s();
    let count_gaps = |submit_s: f64, is_valve_lost: bool| {
        let (mut simulation, file) = (submit_plan(submit_s), TemporaryLedger::new());
        if is_valve_lost {
            simulation.inject_fault(&Fault::new(FaultKind::Crash, [VALVE.0], 170.0, Fault::NEVER_S)).unwrap();
        }
        record_interval(&mut simulation, &file, 200.0, 299.0);
        let verification = file.verify_against(&simulation).unwrap();
        [verification.gaps_without_result.len(), verification.gaps.len()]
    };
    let mut times_s = (0..25).map(|index| last_submit_s - 0.05 * f64::from(index));
    let submit_s = times_s.find(|submit_s| count_gaps(*submit_s, false) == [1, 0]).unwrap();
    assert_eq!(count_gaps(submit_s, true), [0, 1]);
}
