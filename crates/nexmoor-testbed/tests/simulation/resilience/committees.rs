//! The permanent loss of a whole committee or farm, in the middle of a round.

use std::collections::BTreeSet;

use nexmoor_core::{Mesh, NodeId, Reason};
use nexmoor_testbed::check::{CheckOptions, STAGE_NAMES, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;
use nexmoor_testbed::workload::find_main_mesh;

use super::{PERIOD_S, list_settled_answers};
use crate::schedules::{SETTLE_S, inject_fault, is_acknowledgment, isolate_nodes};

fn create_scenario(node_count: usize) -> Scenario {
    let options = GenerateOptions {
        cycle_count: 3,
        cycle_duration_s: PERIOD_S,
        topology: Some(Topology::Robust),
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    };
    generate_scenario(&options).unwrap()
}

/// Kills the selected devices in the round of cycle 1, and checks the history. Returns the share of the connected
/// devices that settle the binding round of cycle 2 on time.
fn measure_recovery(is_suspended: bool, select_nodes: impl Fn(&Mesh) -> Vec<NodeId>) -> f64 {
    let mut scenario = create_scenario(70);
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
    settled.len() as f64 / find_main_mesh(&scenario, end_s, end_s).len() as f64
}

/// In this mesh the first root committee holds too many replicas for a read quorum to remain.
#[test]
fn the_loss_of_a_root_committee_costs_at_most_one_cycle() {
    for index in 0..2 {
        let share =
            measure_recovery(index == 0, |mesh| mesh.get_first_configuration().roots[index].members.clone());
        assert_eq!(share, 1.0, "root committee {index}");
    }
}

/// The replicas held their own inputs too, so those are unreadable, and the operator has to suspend the devices.
#[test]
fn the_loss_of_all_replicas_of_a_region_costs_one_cycle_and_a_suspension() {
    let select_nodes = |mesh: &Mesh| mesh.get_first_configuration().regions[0].0[0].members.clone();
    assert_eq!([false, true].map(|is_suspended| measure_recovery(is_suspended, select_nodes)), [0.0, 1.0]);
}

#[test]
fn the_loss_of_the_spare_council_members_costs_at_most_one_cycle() {
    let share = measure_recovery(false, |mesh| {
        let council = &mesh.get_first_configuration().council;
        council.members[..council.get_spare_count()].to_vec()
    });
    assert_eq!(share, 1.0);
}

#[test]
fn nothing_is_decided_without_the_council() {
    assert_eq!(measure_recovery(true, |mesh| mesh.get_first_configuration().council.members.clone()), 0.0);
}

#[test]
fn the_loss_of_the_farm_of_the_first_proposer_costs_at_most_one_cycle() {
    let share = measure_recovery(false, |mesh| {
        let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
        let farm = get_farm(mesh.get_first_configuration().list_proposers()[0]);
        mesh.get_nodes().filter(|node| get_farm(*node) == farm).collect()
    });
    assert_eq!(share, 1.0);
}

/// Three replicas hold a device's first input. The device and the six replicas with its second one are cut off.
#[test]
fn new_replicas_do_not_read_an_entry_that_the_old_ones_may_have_replaced() {
    let mut simulation = Simulation::new(&create_scenario(40), 1).unwrap();
    let (mesh, cycle_start_s) = (simulation.get_mesh().clone(), 3.0 * PERIOD_S);
    let configuration = mesh.get_first_configuration();
    let mut replicas = configuration.regions[0].0[0].members.clone();
    replicas
        .sort_by_key(|node| (configuration.roots[1].contains(*node), configuration.council.contains(*node)));
    let (lost, surviving) = replicas.split_at(6);
    simulation.run_until(cycle_start_s + 1.0);
    let find_input =
        |node| Some((node, simulation.get_status(node)?.input?)).filter(|_| !configuration.has_member(node));
    let (node, input) = mesh.get_nodes().find_map(find_input).unwrap();
    for moisture in [0.1, 0.4] {
        simulation.take_history();
        simulation.submit_input(node, &[&[moisture], &input[1..]].concat()).unwrap();
        simulation.run_for(6.0);
        assert!(simulation.get_history().iter().any(is_acknowledgment));
        inject_fault(&mut simulation, FaultKind::Crash, surviving, 7.0);
    }
    isolate_nodes(&mut simulation, &[lost, &[node]].concat(), Fault::NEVER_S);
    simulation.run_until(cycle_start_s + 150.0);
    assert_ne!(simulation.get_status(surviving[2]).unwrap().configuration, *configuration);
    let answer = &simulation.get_agent(surviving[2]).unwrap().get_answers()[0];
    assert!(answer.reason == Some(Reason::MissingDevices) && answer.missing.contains(&node), "{answer:?}");
}
