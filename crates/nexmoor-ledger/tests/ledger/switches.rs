//! Binding rounds that a manifest switch ends before their allocation.

use std::collections::BTreeSet;

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use crate::billing::{VALVE, deliver_water, record_interval};
use crate::offers::{find_offer_time_s, list_offered_devices};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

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
