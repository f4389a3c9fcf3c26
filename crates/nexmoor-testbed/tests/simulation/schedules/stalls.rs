//! No round is decided for many cycles, in each of which a device submits another input.

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{NodeId, Timer};
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::{SETTLE_S, create_scenario, drop_items, get_total, inject_fault, start_settled_mesh};

const PERIOD_S: f64 = 60.0;

/// Drops the requests for which `predicate` holds, and returns the mesh with the members of its site.
fn start_stalled_mesh(predicate: fn(&RequestBody) -> bool) -> (Simulation, Vec<NodeId>) {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::Request(signed) if predicate(&signed.content.body)),
    );
    (simulation, members)
}

/// Submits the number of each of `cycles` as an input in its window.
fn submit_inputs(simulation: &mut Simulation, node: NodeId, cycles: std::ops::Range<u32>) {
    for cycle in cycles.map(f64::from) {
        simulation.run_until(cycle * PERIOD_S + 1.0);
        simulation.submit_input(node, &[cycle]).unwrap();
    }
}

#[test]
fn the_state_of_a_leader_stops_growing() {
    let (mut simulation, members) = start_stalled_mesh(|body| matches!(body, RequestBody::Endorse { .. }));
    let [earlier_bytes, later_bytes] = [1..70, 70..95].map(|cycles| {
        submit_inputs(&mut simulation, members[4], cycles);
        simulation.get_stored_state(members[0]).unwrap().len()
    });
    assert_eq!(later_bytes, earlier_bytes);
}

#[test]
fn the_first_binding_round_after_an_outage_of_the_root_counts_the_latest_input() {
    let (mut simulation, members) =
        start_stalled_mesh(|body| matches!(body, RequestBody::Endorse { .. } | RequestBody::Collect { .. }));
    submit_inputs(&mut simulation, members[4], 1..16);
    crate::schedules::clear_edits(&mut simulation);
    simulation.run_for(SETTLE_S);
    let answer = &simulation.get_agent(members[4]).unwrap().get_binding_answers()[0];
    assert_eq!(answer.value, Some(vec![(15.0 + 6.0) / 7.0]));
}

#[test]
fn the_roots_are_disjoint_even_if_the_sites_take_every_device() {
    let mut scenario = crate::support::create_ring(40);
    scenario.deployment.workflow.policy.region_size = 10;
    let mesh = crate::support::build_mesh(&scenario);
    let [first, second] = &mesh.get_first_configuration().roots[..] else { panic!("expected two roots") };
    assert!(mesh.get_regions().len() > 2);
    assert!(first.members.iter().all(|member| !second.contains(*member)), "{first:?} and {second:?}");
}

/// Calls for a fresh round in a mesh without a radio limit, where each write of `slow_devices` takes 5 s.
fn assert_outcome_with_slow_disks(device_count: u32, slow_devices: std::ops::Range<u32>) {
    let edges = (0..device_count).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut scenario = crate::support::create_scenario(device_count, edges).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.period *= 60;
    scenario.deployment.radio.bits_per_second = None;
    scenario.deployment.links.iter_mut().for_each(|link| (link.delay_ms, link.loss) = (1.0, 0.0));
    let (mut simulation, _) = start_settled_mesh(&scenario);
    slow_devices.for_each(|device| simulation.set_write_delay(NodeId(device), 5.0));
    let token = simulation.update_agent(NodeId(2), |agent, now| agent.request_fresh_round(now)).unwrap();
    let has_outcome = |mesh: &Simulation| mesh.get_agent(NodeId(2)).unwrap().get_fresh_round(token).is_some();
    assert!(simulation.wait_until(120.0, has_outcome), "no outcome arrives");
}

#[test]
fn an_outcome_arrives_while_every_write_exceeds_the_round_timeout() {
    for device_count in [4, 9] {
        assert_outcome_with_slow_disks(device_count, 0..device_count);
    }
}

/// See `journal/bugs/rounds/slow_writes_interrupt_views.md`.
#[test]
#[should_panic(expected = "no outcome arrives")]
fn known_issue_no_outcome_arrives_while_a_proposer_with_a_fast_disk_needs_slow_ones() {
    assert_outcome_with_slow_disks(4, 2..4);
}

/// Restarts one device `count` times. Returns for each restart whether the budget has postponed its round, and its time to settle.
fn run_restarts(count: usize, rounds_per_device: Option<u16>) -> Vec<(bool, f64)> {
    let mut scenario = crate::support::create_ring(16).add_readings(0, |_| vec![1.0]);
    scenario.deployment.layout.cell_size = 2;
    let policy = &mut scenario.deployment.workflow.policy;
    // As in a large mesh, three rounds do not fit into the deadline.
    (policy.region_size, policy.period, policy.deadline) = (0, policy.period * 60, policy.deadline / 3);
    policy.rounds_per_device = rounds_per_device.unwrap_or(policy.rounds_per_device);
    let options = SimulationOptions { traces_timers: true, ..SimulationOptions::new(1) };
    let plan = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(1)).unwrap();
    let mut simulation = Simulation::with_channel(&scenario, plan, options, None).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    simulation.take_timer_expiries();
    let proposers = simulation.get_mesh().get_first_configuration().list_proposers();
    let node = simulation.get_mesh().get_nodes().find(|node| !proposers[..2].contains(node)).unwrap();
    let restarts = (0..count).map(|_| {
        let start_s = simulation.get_time_s();
        inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
        simulation.run_for(0.2);
        assert!(simulation.wait_until(200.0, |simulation| get_total(simulation, node).is_some()));
        let mut expiries = simulation.take_timer_expiries().into_iter();
        let is_postponed =
            expiries.any(|expiry| (expiry.node, expiry.timer) == (proposers[0], Timer::RoundAdmission));
        (is_postponed, simulation.get_time_s() - start_s)
    });
    restarts.collect()
}

#[test]
fn nine_restarts_settle_promptly_up_to_the_first_beyond_a_budget() {
    let restarts = run_restarts(9, None);
    let last_index = restarts.iter().position(|(is_postponed, _)| *is_postponed).unwrap_or(8);
    assert!(
        last_index > 0 && restarts[..=last_index].iter().all(|(_, time_s)| *time_s < 10.0),
        "{restarts:?}"
    );
}

#[test]
fn the_first_restart_beyond_the_airtime_budget_waits_only_for_others() {
    // The airtime budget runs out before that of the device.
    let restarts = run_restarts(24, Some(24));
    // The wait for other triggers is a fifth of the deadline, and the wait for the budget several deadlines.
    let first_postponed = restarts.iter().position(|(is_postponed, _)| *is_postponed).unwrap_or(0);
    assert!(
        first_postponed > 0 && restarts[..=first_postponed].iter().all(|(_, time_s)| *time_s < 10.0),
        "{restarts:?}"
    );
}
