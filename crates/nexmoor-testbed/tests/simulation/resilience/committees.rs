//! The permanent loss of a whole committee or farm, in the middle of a round.

use std::collections::BTreeSet;

use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::check::{CheckOptions, STAGE_NAMES, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::simulator::Simulation;
use nexmoor_testbed::workload::find_main_mesh;

use super::{PERIOD_S, list_settled_answers};
use crate::schedules::SETTLE_S;

/// Kills the selected devices in the round of cycle 1, and asserts that the binding round of cycle 2 is on time.
fn assert_recovery(is_suspended: bool, select_nodes: impl Fn(&Mesh) -> Vec<NodeId>) {
    let options = GenerateOptions {
        cycle_count: 3,
        cycle_duration_s: PERIOD_S,
        topology: Some(Topology::Robust),
        ..GenerateOptions::new(Kind::Calm, 70, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    let nodes = select_nodes(Simulation::new(&scenario, 1).unwrap().get_mesh());
    let window_s = scenario.get_input_window_s();
    let faults = [(FaultKind::Crash, window_s + 1.0)]
        .into_iter()
        .chain(is_suspended.then_some((FaultKind::Suspend, 200.0)));
    for (kind, offset_s) in faults {
        scenario =
            scenario.add_fault(kind, nodes.iter().map(|node| node.0), PERIOD_S + offset_s, Fault::NEVER_S);
    }
    let (mut simulation, end_s) =
        (Simulation::new(&scenario, 1).unwrap(), 2.0 * PERIOD_S + window_s + SETTLE_S);
    simulation.run_until(end_s);
    simulation.abandon_submissions();
    let options = CheckOptions {
        is_safety_only: true,
        requires_inputs: false,
        requires_traffic: false,
        ..CheckOptions::default()
    };
    let report = check_history(&scenario, simulation.get_history(), &options).unwrap();
    assert!(report.is_passed(), "{report}");
    let settled: BTreeSet<_> = list_settled_answers(simulation.get_history())
        .filter(|answer| (answer.binding_cycle, answer.stage_index + 1) == (Some(2), STAGE_NAMES.len()))
        .map(|answer| answer.node)
        .collect();
    assert_eq!(settled.len(), find_main_mesh(&scenario, end_s, end_s).len());
}

#[test]
fn the_loss_of_a_root_committee_costs_at_most_one_cycle() {
    assert_recovery(false, |mesh| mesh.get_first_configuration().roots[0].members.clone());
}

/// The replicas held their own inputs too, so those are unreadable, and the operator has to suspend the devices.
#[test]
fn the_loss_of_all_replicas_of_a_region_costs_one_cycle_and_a_suspension() {
    assert_recovery(true, |mesh| mesh.get_first_configuration().regions[0][0].committee.members.clone());
}

#[test]
fn the_loss_of_the_spare_council_members_costs_at_most_one_cycle() {
    assert_recovery(false, |mesh| {
        let council = &mesh.get_first_configuration().council;
        council.members[..council.get_spare_count()].to_vec()
    });
}

#[test]
fn the_loss_of_the_council_costs_at_most_one_cycle() {
    assert_recovery(true, |mesh| mesh.get_first_configuration().council.members.clone());
}

#[test]
fn the_loss_of_the_farm_of_the_first_proposer_costs_at_most_one_cycle() {
    assert_recovery(false, |mesh| {
        let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
        let farm = get_farm(mesh.get_first_configuration().list_proposers()[0]);
        mesh.get_nodes().filter(|node| get_farm(*node) == farm).collect()
    });
}
