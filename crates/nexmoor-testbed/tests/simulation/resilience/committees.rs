//! The permanent loss of a whole committee or farm, in the middle of a round.

mod chain;
mod contention;
mod losses;
mod partitions;
mod repair;
mod survivors;

use std::collections::BTreeSet;

use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::check::{CheckOptions, STAGE_NAMES, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;
use nexmoor_testbed::workload::find_main_mesh;
use rand::seq::IteratorRandom;

use super::{PERIOD_S, list_settled_answers};
use crate::schedules::SETTLE_S;
use crate::support::get_seeds;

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
fn measure_recovery_of(
    mut scenario: Scenario,
    is_suspended: bool,
    select_nodes: impl Fn(&Mesh) -> Vec<NodeId>,
) -> f64 {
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
    let options = CheckOptions::for_safety_only();
    let report = check_history(&scenario, simulation.get_history(), &options).unwrap();
    assert!(report.is_passed(), "{report}");
    let settled: BTreeSet<_> = list_settled_answers(simulation.get_history())
        .filter(|answer| (answer.binding_cycle, answer.stage_index + 1) == (Some(2), STAGE_NAMES.len()))
        .map(|answer| answer.node)
        .collect();
    settled.len() as f64 / find_main_mesh(&scenario, end_s, end_s).len() as f64
}

fn measure_recovery(is_suspended: bool, select_nodes: impl Fn(&Mesh) -> Vec<NodeId>) -> f64 {
    measure_recovery_of(create_scenario(70), is_suspended, select_nodes)
}

#[test]
fn the_loss_of_a_root_committee_costs_at_most_one_cycle() {
    for (index, is_suspended) in [(0, false), (0, true), (1, false)] {
        let share = measure_recovery(is_suspended, |mesh| {
            mesh.get_first_configuration().roots[index].members.clone()
        });
        assert_eq!(share, 1.0, "root committee {index}");
    }
}

#[test]
fn the_loss_of_any_five_devices_costs_at_most_one_cycle() {
    let mesh = Simulation::new(&create_scenario(70), 1).unwrap().get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let sites = configuration.regions.iter().flat_map(|sites| &sites.0).map(|site| site.members.clone());
    let leaders = Vec::from_iter(configuration.list_committees().map(|committee| committee.members[0]));
    let draw_nodes =
        |seed| mesh.get_nodes().choose_multiple(&mut create_generator(seed, "lost devices", 0), 5);
    for mut nodes in
        sites.chain([configuration.list_proposers(), leaders]).chain(get_seeds(0..8).map(draw_nodes))
    {
        nodes.truncate(5);
        assert_eq!(measure_recovery(false, |_| nodes.clone()), 1.0, "{nodes:?}");
    }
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

/// In a smaller mesh, one farm has more than a third of the devices, so that no `quorum` remains.
#[test]
fn the_loss_of_any_farm_costs_at_most_one_cycle() {
    let mesh = Simulation::new(&create_scenario(150), 1).unwrap().get_mesh().clone();
    let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
    let farms = BTreeSet::from_iter(mesh.get_nodes().map(get_farm));
    assert!(farms.len() >= 4, "{farms:?}");
    for farm in farms {
        let share = measure_recovery_of(create_scenario(150), false, |_| {
            mesh.get_nodes().filter(|node| get_farm(*node) == farm).collect()
        });
        assert_eq!(share, 1.0, "farm {farm}");
    }
}
