//! A leader that keeps failing and returning, or whose links are slow, must cost a round little more than its death.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Envelope, Item, LinkReport, Message};
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{create_scenario, generate_with, has_binding_answers};
use crate::schedules::{
    SETTLE_S, edit_messages, edit_messages_if_sent, get_total, inject_fault, observe_messages,
};
use crate::support::get_seeds;

const NODE_COUNT: u32 = 24;
const PERIOD_S: f64 = 60.0;
const WINDOW_S: f64 = 20.0;
const FAULT_START_S: f64 = 50.0;
const FAULT_END_S: f64 = 4.0 * PERIOD_S;
/// How much later than after the leader's death a binding round may be.
const MARGIN_S: f64 = 8.0;

/// Returns a mesh at `FAULT_START_S` and its first proposer.
fn start_mesh(seed: u64, medium: Medium) -> (Simulation, NodeId) {
    let links = (0..NODE_COUNT).flat_map(|node| [1, 3].map(|step| (node, (node + step) % NODE_COUNT)));
    let mut scenario = create_scenario(NODE_COUNT, links);
    scenario.deployment.radio.medium = medium;
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.period, policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs_f64(WINDOW_S));
    for (index, device) in scenario.deployment.devices.iter_mut().enumerate() {
        device.group = format!("farm {}", index / 6);
    }
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    simulation.run_until(FAULT_START_S);
    assert!(simulation.is_mesh_settled());
    let leader = simulation.find_leader(Role::Proposer);
    (simulation, leader)
}

/// Returns the longest time of three cycles from the window's end until all devices but the leader have binding answers
/// and count each other's new inputs.
fn measure_latency(seed: u64, medium: Medium, inject: impl Fn(&mut Simulation, NodeId)) -> f64 {
    let (mut simulation, leader) = start_mesh(seed, medium);
    inject(&mut simulation, leader);
    let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| *node != leader));
    let measure_cycle = |cycle: f64| {
        simulation.run_until(cycle * PERIOD_S + 4.0);
        others.iter().for_each(|node| simulation.submit_input(*node, &[cycle + 1.0]).unwrap());
        simulation.run_until(cycle * PERIOD_S + WINDOW_S);
        let expected = Some(others.len() as f64 * (cycle + 1.0) + 1.0);
        _ = simulation.wait_until(PERIOD_S - WINDOW_S, |mesh| {
            others.iter().all(|node| has_binding_answers(mesh, *node) && get_total(mesh, *node) == expected)
        });
        simulation.get_time_s() - cycle * PERIOD_S - WINDOW_S
    };
    let latencies_s = [1.0, 2.0, 3.0].map(measure_cycle);
    println!("seed {seed}: {latencies_s:.1?} s");
    latencies_s.into_iter().fold(0.0, f64::max)
}

/// Asserts that the fault which `inject` starts for each of `cases` costs little more than the leader's death.
#[track_caller]
fn assert_latencies<T: Copy + std::fmt::Debug>(
    medium: Medium,
    cases: &[T],
    inject: impl Fn(&mut Simulation, NodeId, T),
) {
    let mut late_cases = Vec::new();
    for seed in get_seeds(1..2) {
        let death_s = measure_latency(seed, medium, |mesh, leader| {
            inject_fault(mesh, FaultKind::Crash, &[leader], Fault::NEVER_S)
        });
        for case in cases {
            let latency_s = measure_latency(seed, medium, |mesh, leader| inject(mesh, leader, *case));
            if latency_s > SETTLE_S.min(death_s + MARGIN_S) {
                late_cases
                    .push(format!("seed {seed}, {case:?}: {latency_s:.1} s, and {death_s:.1} s if dead"));
            }
        }
    }
    assert!(late_cases.is_empty(), "later than after the leader's death: {late_cases:#?}");
}

fn repeat_fault(
    simulation: &mut Simulation,
    kind: FaultKind,
    node: NodeId,
    [downtime_s, uptime_s]: [f64; 2],
) {
    let starts_s = (0..).map(|index| FAULT_START_S + f64::from(index) * (downtime_s + uptime_s));
    for start_s in starts_s.take_while(|start_s| *start_s < FAULT_END_S) {
        simulation.inject_fault(&Fault::new(kind.clone(), [node.0], start_s, start_s + downtime_s)).unwrap();
    }
}

#[test]
fn a_leader_in_a_crash_loop_costs_little_more_than_a_dead_one() {
    assert_latencies(
        Medium::Ideal,
        &[[2.0, 1.5], [2.0, 5.0], [0.5, 2.0], [5.0, 3.0], [2.0, 12.0]],
        |mesh, leader, times_s| repeat_fault(mesh, FaultKind::Crash, leader, times_s),
    );
}

#[test]
fn a_leader_that_keeps_pausing_costs_little_more_than_a_dead_one() {
    assert_latencies(Medium::Ideal, &[[4.0, 1.0], [8.0, 2.0]], |mesh, leader, times_s| {
        repeat_fault(mesh, FaultKind::Pause, leader, times_s)
    });
}

#[test]
fn a_leader_with_slow_links_costs_little_more_than_a_dead_one() {
    assert_latencies(Medium::Ideal, &[0.2, 0.4, 0.6, 1.0, 1.5, 2.2, 3.0], Simulation::set_link_delay);
}

#[test]
fn a_leader_with_slow_links_is_also_found_where_frames_collide() {
    assert_latencies(Medium::Hopping, &[0.3, 0.6, 1.0], Simulation::set_link_delay);
}

/// The version and the mask of each device's latest link report.
type LinkReports = Mutex<BTreeMap<NodeId, (u64, u64)>>;

fn record_report(reports: &LinkReports, message: &Message) {
    if let Message::LinkReport(signed, _) = message {
        let LinkReport { node, version, failed } = signed.content;
        let mut reports = reports.lock().unwrap();
        let latest = reports.entry(node).or_insert((version, failed));
        *latest = (version, failed).max(*latest);
    }
}

/// Returns how many of `reports` name `suspect` as degraded.
fn count_degraded_reports(mesh: &Mesh, reports: &LinkReports, suspect: NodeId) -> usize {
    let names_suspect = |(node, (_, failed)): &(&NodeId, &(u64, u64))| {
        mesh.find_neighbor_index(**node, suspect).is_some_and(|index| failed >> u16::BITS >> index & 1 == 1)
    };
    reports.lock().unwrap().iter().filter(names_suspect).count()
}

/// Asserts that the first proposer is degraded in two cycles on Wi-SUN, and that they are on time for 36 of 40 devices, if
/// it has had firmware with `mode` since the preceding cycle.
#[track_caller]
fn assert_corrupt_leader_is_replaced(mode: FirmwareMode) {
    let options = GenerateOptions {
        topology: Some(Topology::Farms),
        cycle_count: 3,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, 40, 23)
    };
    let mut simulation = Simulation::new(&generate_with(options, &[]), 1).unwrap();
    simulation.run_until(200.0);
    let leader = simulation.find_leader(Role::Proposer);
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(mode), &[leader], Fault::NEVER_S);
    let (mesh, reports) = (simulation.get_mesh().clone(), Arc::new(Mutex::new(BTreeMap::new())));
    let (neighbors, shared) =
        (mesh.get_neighbors(leader).iter().map(|neighbor| neighbor.node), reports.clone());
    observe_messages(&mut simulation, neighbors, move |message| record_report(&shared, message));
    for start_s in [300.0, 600.0] {
        simulation.run_until(start_s + WINDOW_S);
        let is_on_time = simulation.wait_until(SETTLE_S, |mesh| {
            (0..40).filter(|node| has_binding_answers(mesh, NodeId(*node))).count() >= 36
        });
        assert!(is_on_time, "the cycle from {start_s} s is late");
        let report_count = count_degraded_reports(&mesh, &reports, leader);
        assert!(report_count >= 2, "{report_count} neighbors name the leader in the cycle from {start_s} s");
    }
}

#[test]
fn a_leader_that_delays_its_messages_is_replaced_although_its_links_are_fast() {
    assert_corrupt_leader_is_replaced(FirmwareMode::Replay { age_s: 5.0 });
}

#[test]
fn a_leader_that_alters_the_routes_of_relayed_messages_is_replaced() {
    assert_corrupt_leader_is_replaced(FirmwareMode::Misroute);
}

#[test]
fn a_device_with_slow_links_still_settles_on_its_own_input() {
    let (mut simulation, leader) = start_mesh(1, Medium::Ideal);
    simulation.set_link_delay(leader, 1.0);
    simulation.run_until(2.0 * PERIOD_S + 4.0);
    simulation.submit_input(leader, &[2.0]).unwrap();
    simulation.run_until(2.0 * PERIOD_S + WINDOW_S + SETTLE_S);
    assert!(has_binding_answers(&simulation, leader));
    assert_eq!(get_total(&simulation, leader), Some(f64::from(NODE_COUNT + 1)));
}

#[test]
fn no_route_circles_a_ring_to_avoid_a_degraded_device() {
    let mut scenario = create_scenario(80, (0..80).map(|node| (node, (node + 1) % 80)));
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.period, policy.input_window) = (Duration::from_secs(300), Duration::from_secs_f64(WINDOW_S));
    let [once_s, twice_s] = [&[308.0][..], &[298.0, 308.0]].map(|restart_times_s| {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let mesh = simulation.get_mesh().clone();
        for time_s in restart_times_s {
            simulation.run_until(*time_s);
            inject_fault(
                &mut simulation,
                FaultKind::Crash,
                &mesh.get_first_configuration().list_proposers()[..1],
                1.0,
            );
        }
        simulation.run_until(300.0 + WINDOW_S);
        assert!(
            simulation
                .wait_until(100.0, |state| mesh.get_nodes().all(|node| has_binding_answers(state, node)))
        );
        simulation.get_time_s() - 300.0 - WINDOW_S
    });
    assert!(twice_s < 1.5 * once_s, "{twice_s} s after two restarts, and {once_s} s after one");
}

#[test]
fn two_failed_links_depose_a_leader_whose_other_neighbors_report_nothing() {
    let mut simulation = super::start_settled_mesh(&super::create_regions());
    simulation.run_until(super::PERIOD_S + super::WINDOW_S);
    let (mesh, proposer) = (simulation.get_mesh().clone(), simulation.find_leader(Role::Proposer));
    let silent = Vec::from_iter(mesh.get_neighbors(proposer).iter().skip(4).map(|neighbor| neighbor.node));
    edit_messages(
        &mut simulation,
        silent.clone(),
        move |message| !matches!(message, Message::LinkReport(signed, _) if silent.contains(&signed.content.node)),
    );
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], Fault::NEVER_S);
    let is_bound = |simulation: &Simulation| {
        mesh.get_nodes().all(|node| node == proposer || has_binding_answers(simulation, node))
    };
    let timeout_s = mesh.get_round_timeout().as_secs_f64();
    assert!(
        simulation.wait_until(timeout_s, is_bound),
        "the successor has waited for its turn, {timeout_s} s"
    );
}

#[test]
fn a_leader_that_answers_the_link_tests_is_not_named_for_two_failed_links() {
    let is_named = |is_answer_sent: bool| {
        let mut simulation = super::start_settled_mesh(&super::create_regions());
        simulation.run_until(super::PERIOD_S - 1.0);
        let (mesh, proposer) = (simulation.get_mesh().clone(), simulation.find_leader(Role::Proposer));
        for neighbor in &mesh.get_neighbors(proposer)[..2] {
            simulation.set_link_quality([proposer, neighbor.node], 1.0, 0.03);
        }
        let reports = Arc::new(Mutex::new(BTreeMap::new()));
        let shared = reports.clone();
        edit_messages_if_sent(&mut simulation, mesh.get_nodes(), move |message| match message {
            Message::LinkReport(..) => {
                record_report(&shared, message);
                true
            }
            Message::Routed(Envelope { item: Item::Confirmation(signed), .. }) => {
                is_answer_sent || signed.content.node != proposer
            }
            _ => true,
        });
        simulation.run_for(mesh.get_round_timeout().as_secs_f64());
        count_degraded_reports(&mesh, &reports, proposer) > 0
    };
    assert_eq!([true, false].map(is_named), [false, true]);
}
