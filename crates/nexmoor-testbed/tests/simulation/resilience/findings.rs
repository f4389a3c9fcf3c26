//! The faults that the fault search has found, each as a script. See `journal/decisions/fault-search.md`.

use std::time::Duration;

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation, SimulationOptions};

use super::{PERIOD_S, assert_total, create_ring, create_scenario, list_settled_answers, start_settled_mesh};
use crate::schedules::{SETTLE_S, acknowledge_input, drop_items, inject_fault, isolate_nodes};

/// Returns the irrigation workflow with 4 cycles of 120 s, an input window of 1 s, and no fault.
fn create_irrigation(topology: Topology, node_count: usize, settings: &[(&str, &str)]) -> Scenario {
    let options = GenerateOptions {
        topology: Some(topology),
        cycle_count: 4,
        cycle_duration_s: 120.0,
        input_window_s: 1.0,
        overrides: settings.iter().map(|(key, value)| ((*key).into(), (*value).into())).collect(),
        ..GenerateOptions::new(Kind::Ideal, node_count, 1)
    };
    generate_scenario(&options).unwrap()
}

#[track_caller]
fn assert_safety(scenario: &Scenario, simulation: &mut Simulation) {
    simulation.abandon_submissions();
    let options = CheckOptions::for_safety_only();
    assert_eq!(check_history(scenario, simulation.get_history(), &options).unwrap().violations, []);
}

/// Restarts `nodes` with a fault of `kind`, and runs until they have started.
fn restart_nodes(simulation: &mut Simulation, kind: FaultKind, nodes: &[NodeId]) {
    inject_fault(simulation, kind, nodes, 0.1);
    simulation.run_for(0.2);
}

fn has_reason(simulation: &Simulation, node: NodeId, stage_index: usize, reason: Option<Reason>) -> bool {
    simulation.get_agent(node).is_some_and(|agent| agent.get_answers()[stage_index].reason == reason)
}

#[test]
fn empty_disks_beside_an_intact_one_never_start_the_log_anew() {
    for (node_count, seed) in
        [5, 10].into_iter().flat_map(|node_count| (0..4).map(move |seed| (node_count, seed)))
    {
        let mut simulation = Simulation::new(&create_ring(node_count), seed).unwrap();
        simulation.run_until(30.0);
        assert!(simulation.is_mesh_settled());
        let (round, nodes) =
            (simulation.get_status(NodeId(0)).unwrap().round, Vec::from_iter((1..node_count).map(NodeId)));
        restart_nodes(&mut simulation, FaultKind::WipeDisk, &nodes);
        simulation.take_history();
        nodes.iter().for_each(|node| simulation.submit_input(*node, &[5.0]).unwrap());
        simulation.run_for(2.0 * PERIOD_S);
        assert_eq!(list_settled_answers(simulation.get_history()).count(), 0, "seed {seed}");
        for node in simulation.get_mesh().get_nodes() {
            let status = simulation.get_status(node).unwrap();
            assert!(status.round <= round && status.is_log_stalled, "seed {seed}: {status:?}");
        }
    }
}

#[test]
fn a_history_shows_the_round_that_started_an_absence_timeout() {
    let scenario =
        create_irrigation(Topology::Grid, 9, &[("input_replicas", "0"), ("absence_timeout", "60s")])
            .add_fault(FaultKind::Crash, [1], 115.0, Fault::NEVER_S);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let answers =
        list_settled_answers(simulation.get_history()).filter(|answer| *answer.suspended == [NodeId(1)]);
    assert_eq!(answers.filter_map(|answer| answer.binding_cycle).max(), Some(3));
    assert_safety(&scenario, &mut simulation);
}

#[test]
fn a_history_is_valid_when_wrong_clocks_bind_a_cycle_before_the_run() {
    let scenario = create_irrigation(Topology::Grid, 7, &[]).add_fault(
        FaultKind::ClockJump { offset_s: -1e6 },
        0..7,
        20.0,
        400.0,
    );
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let get_cycle = |mesh: &Simulation| {
        mesh.get_agent(NodeId(0))?
            .get_binding_answers()
            .last()
            .filter(|answer| answer.reason.is_none())?
            .binding_cycle
    };
    assert!(
        simulation
            .wait_until(200.0, |mesh| get_cycle(mesh).is_some_and(|cycle| cycle < mesh.get_first_cycle()))
    );
    simulation.run_to_end();
    assert_safety(&scenario, &mut simulation);
}

#[test]
fn a_restart_during_an_iteration_is_confirmed_before_it_ends_and_keeps_the_binding_round() {
    let scenario = create_irrigation(
        Topology::Grid,
        25,
        &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")],
    );
    let (mut simulation, node) = (Simulation::new(&scenario, 1).unwrap(), NodeId(0));
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_reason(mesh, node, 1, None)));
    let round = simulation.get_agent(node).unwrap().get_answers()[1].round;
    restart_nodes(&mut simulation, FaultKind::Crash, &[node]);
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_reason(mesh, node, 1, None)));
    assert!(has_reason(&simulation, node, 2, Some(Reason::InProgress)));
    assert!(simulation.wait_until(100.0, Simulation::is_mesh_settled));
    let answer = &simulation.get_agent(node).unwrap().get_answers()[2];
    assert_eq!((answer.round, answer.binding_cycle), (round, Some(simulation.get_first_cycle())));
    assert_safety(&scenario, &mut simulation);
}

#[test]
fn an_iteration_recovers_from_a_restart_of_all_devices() {
    let scenario = create_irrigation(
        Topology::Robust,
        6,
        &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")],
    );
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    restart_nodes(&mut simulation, FaultKind::Crash, &Vec::from_iter((0..6).map(NodeId)));
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    assert_safety(&scenario, &mut simulation);
}

/// In a chain of three, only the two ends have a common neighbor.
#[test]
fn an_iteration_runs_again_when_a_needed_signer_has_lost_its_disk() {
    let scenario = create_irrigation(Topology::Chain, 3, &[("groundwater.method", "block_jacobi")]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    restart_nodes(&mut simulation, FaultKind::WipeDisk, &[NodeId(0)]);
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
    assert_safety(&scenario, &mut simulation);
}

#[test]
fn sides_without_a_quorum_of_the_council_start_no_round() {
    let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&create_ring(8), options).unwrap();
    simulation.run_until(30.0);
    isolate_nodes(&mut simulation, &[0, 1, 2, 3].map(NodeId), 2.0 * PERIOD_S);
    simulation.run_until(PERIOD_S + 60.0);
    simulation.take_message_counts();
    simulation.run_until(2.0 * PERIOD_S + 30.0);
    let is_round = |kind: &String| ["Collect", "Endorse", "Prepare"].iter().any(|name| kind.contains(name));
    assert_eq!(simulation.take_message_counts().into_keys().find(is_round), None);
    assert_total(&mut simulation, 0..8, 8.0);
}

#[test]
fn a_relay_that_garbled_an_order_carries_traffic_again_soon_after_its_repair() {
    let mut simulation =
        start_settled_mesh(&create_scenario(5, [(0, 1), (0, 2), (1, 2), (2, 3), (2, 4), (3, 4)]));
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::SubtleBias { relative_bias: 1e-4 });
    inject_fault(&mut simulation, firmware, &[NodeId(2)], 20.0);
    simulation.run_for(1.0);
    simulation.submit_parameter(NodeId(0), "quota", 100.0).unwrap();
    simulation.run_for(19.0);
    assert!(
        simulation
            .get_status(NodeId(3))
            .unwrap()
            .neighbors
            .iter()
            .any(|neighbor| neighbor.has_sent_corrupt_data)
    );
    acknowledge_input(&mut simulation, NodeId(3), 2.0);
}

#[test]
fn another_member_polls_a_region_whose_leader_closes_no_batch() {
    let mut scenario = create_ring(16).add_readings(1, |_| vec![2.0]);
    scenario.deployment.layout.cell_size = 4;
    scenario.deployment.workflow.policy.region_size = 4;
    let mut simulation = start_settled_mesh(&scenario);
    let leader = simulation.find_leader(Role::RegionLeader(1));
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::Request(signed) if signed.content.author == leader && matches!(signed.content.body, RequestBody::SignBatch { .. })),
    );
    simulation.run_until(PERIOD_S + 15.0);
    assert!(!simulation.get_agent(leader).unwrap().get_answers()[0].absent.is_empty());
    assert_total(&mut simulation, 0..16, 32.0);
}

#[test]
fn a_round_follows_the_last_input_in_time_although_the_airtime_budget_is_spent() {
    let mut scenario = create_ring(16);
    scenario.deployment.layout.cell_size = 2;
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.region_size, policy.period) = (0, Duration::from_secs(3600));
    let mut simulation = start_settled_mesh(&scenario);
    for value in 2..30 {
        acknowledge_input(&mut simulation, NodeId(0), value.into());
    }
    assert_total(&mut simulation, 0..16, 44.0);
}

#[test]
fn a_corrupt_first_proposer_that_also_collects_costs_a_turn_and_no_cycle() {
    let edges = (0..24).flat_map(|index| [1, 2, 5, 9].map(|step| (index, (index + step) % 24)));
    let mut scenario = crate::support::create_scenario(24, edges).add_readings(0, |index| vec![index.into()]);
    scenario.deployment.workflow.policy.weak_nodes = nexmoor_core::manifest::WeakNodePolicy::SettleIfVerified;
    let mut simulation = Simulation::new(&scenario, 3).unwrap();
    simulation.run_until(20.0);
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let leader = configuration.list_proposers()[0];
    assert_eq!(leader, configuration.regions[0].0[0].members[0]);
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Stealth { relative_bias: 0.1 });
    inject_fault(&mut simulation, firmware, &[leader], Fault::NEVER_S);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(12)], Fault::NEVER_S);
    simulation.run_until(360.0);
    let find_delay_s = |cycle: usize| {
        let mut answers = list_settled_answers(simulation.get_history());
        let answer =
            answers.find(|answer| answer.node != leader && answer.binding_cycle == Some(cycle)).unwrap();
        answer.time_s % scenario.get_cycle_duration_s() - scenario.get_input_window_s()
    };
    let delays_s = [1, 2, 3, 4, 5].map(find_delay_s);
    assert!(
        delays_s.iter().sum::<f64>() / 5.0 < 3.0 * simulation.get_mesh().get_round_timeout().as_secs_f64(),
        "{delays_s:?}"
    );
}

#[test]
fn a_forged_input_id_does_not_displace_the_stored_input_after_a_restart() {
    let (mut scenario, node) = (create_irrigation(Topology::Grid, 9, &[]), NodeId(8));
    scenario = scenario.add_fault(FaultKind::CorruptFirmware(FirmwareMode::HugeVersion), [node.0], 0.0, 30.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(29.0);
    isolate_nodes(&mut simulation, &[node], 10.0);
    let values = [0.123, 1.0, 0.0, 1.0];
    simulation.submit_input(node, &values).unwrap();
    simulation.run_for(2.0);
    restart_nodes(&mut simulation, FaultKind::Crash, &[node]);
    simulation.run_until(110.0);
    assert_eq!(simulation.get_status(node).unwrap().input.as_deref(), Some(&values[..]));
}
