//! The open delays of `docs/known-issues.md`. Each test asserts the promise, and is expected to fail by a wide margin.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::Item;
use nexmoor_plan::{KeySource, build_plan, parse_workflow};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation, SimulationOptions};

use super::missing_retries::LossyChannel;
use super::shards::select_shard;
use super::{
    PERIOD_S, create_ring, find_ordinary_device, generate_with, get_max_sent_bytes, has_binding_answers,
    start_settled_mesh,
};
use crate::schedules::{SETTLE_S, get_total, inject_fault, observe_items};
use crate::support::MEAN_WORKFLOW;

/// The end of the first input window of a generated scenario.
const WINDOW_END_S: f64 = 20.0;
const DIRECT: (&str, &str) = ("groundwater.method", "direct");
const SETTLE_IF_VERIFIED: (&str, &str) = ("weak_nodes", "settle_if_verified");

/// Returns one cycle on the default radio, with loss and stalls but no other fault.
fn create_options(node_count: usize) -> GenerateOptions {
    GenerateOptions {
        cycle_count: 1,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    }
}

/// As [`create_options`] on a grid, which stays connected without any leader that the planner may choose.
fn create_grid_options(node_count: usize) -> GenerateOptions {
    GenerateOptions { topology: Some(Topology::Grid), ..create_options(node_count) }
}

/// Asserts safety, and that 95% of the required devices have the binding answers of the last cycle by the deadline.
#[track_caller]
fn assert_on_time_with(scenario: &Scenario, options: SimulationOptions) {
    let mut simulation = Simulation::with_options(scenario, options).unwrap();
    let start_s = scenario.get_end_s() - scenario.get_cycle_duration_s();
    simulation.run_until(start_s + scenario.get_input_window_s() + SETTLE_S);
    simulation.abandon_submissions();
    let options = CheckOptions {
        deadline_s: SETTLE_S,
        min_on_time_share: Some(0.0),
        ..CheckOptions::for_safety_only()
    };
    let report = check_history(scenario, simulation.get_history(), &options).unwrap();
    assert_eq!(report.violations, []);
    let cycle = report.cycles.last().unwrap();
    let (on_time_count, required_count) = (cycle.on_time.on_time_count, cycle.on_time.required_count);
    assert!(2 * required_count > scenario.get_node_count(), "required_count is only {required_count}");
    assert!(
        100 * on_time_count >= 95 * required_count,
        "the deadline is missed: {on_time_count} of {required_count} devices are on time"
    );
}

#[track_caller]
fn assert_on_time(scenario: &Scenario) {
    assert_on_time_with(scenario, SimulationOptions::new(1));
}

/// Returns the time from [`WINDOW_END_S`] until 90% of the running `nodes` have the binding answers.
fn measure_binding_time_s(simulation: &mut Simulation, nodes: &[NodeId]) -> f64 {
    simulation.run_until(WINDOW_END_S);
    assert!(simulation.wait_until(PERIOD_S - simulation.get_time_s() - 1.0, |mesh| {
        let running = nodes.iter().filter(|node| mesh.get_agent(**node).is_some());
        10 * running.clone().filter(|node| has_binding_answers(mesh, **node)).count() >= 9 * running.count()
    }));
    simulation.get_time_s() - WINDOW_END_S
}

#[test]
fn the_mesh_of_these_tests_is_on_time_without_a_fault() {
    assert_on_time(&generate_with(create_options(200), &[DIRECT]));
}

/// A twentieth of the devices are off, and three twentieths are off for 10 of every 40 s, from before the second cycle on.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_lasting_faults_make_a_cycle_late() {
    let mut scenario = generate_with(GenerateOptions { cycle_count: 2, ..create_options(200) }, &[DIRECT]);
    let node_count = scenario.get_node_count() as u32;
    scenario = scenario.add_fault(FaultKind::Crash, (0..node_count).step_by(20), 200.0, Fault::NEVER_S);
    for node in (0..node_count).filter(|node| [5, 10, 15].contains(&(node % 20))) {
        for at_s in (200 + node * 7 % 40..400).step_by(40).map(f64::from) {
            scenario = scenario.add_fault(FaultKind::Crash, [node], at_s, at_s + 10.0);
        }
    }
    assert_on_time(&scenario);
}

#[test]
#[should_panic(expected = "the failover adds")]
fn known_issue_the_death_of_the_busiest_relay_in_a_round_adds_over_3_s() {
    let scenario = generate_with(create_grid_options(200), &[DIRECT]);
    let mut plain = Simulation::new(&scenario, 1).unwrap();
    let (mesh, nodes) = (plain.get_mesh().clone(), Vec::from_iter(plain.get_mesh().get_nodes()));
    let plain_s = measure_binding_time_s(&mut plain, &nodes);
    let is_leader =
        |node| mesh.get_first_configuration().list_committees().any(|committee| committee.members[0] == node);
    let relay =
        mesh.get_nodes().filter(|node| !is_leader(*node)).max_by_key(|node| plain.get_sent_bytes(*node, 0));
    for share in [0.2, 0.4, 0.6] {
        let crash_s = WINDOW_END_S + share * plain_s;
        let faulty =
            scenario.clone().add_fault(FaultKind::Crash, [relay.unwrap().0], crash_s, Fault::NEVER_S);
        let added_s = measure_binding_time_s(&mut Simulation::new(&faulty, 1).unwrap(), &nodes) - plain_s;
        assert!(added_s <= 3.0, "the failover adds {added_s:.1} s to {plain_s:.1} s");
    }
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_the_death_of_the_proposer_and_a_storing_site_in_a_round_misses_the_deadline() {
    let options = create_grid_options(200);
    let scenario = generate_with(options, &[DIRECT, ("region_size", "100")]);
    let configuration = Simulation::new(&scenario, 1).unwrap().get_mesh().get_first_configuration().clone();
    let site = &configuration.regions[0].0[0].members;
    let victims = Vec::from_iter(site.iter().chain(&configuration.list_proposers()[..1]).map(|node| node.0));
    for crash_s in [1.0, 3.0, 2.0, 0.0, 4.0].map(|delay_s| WINDOW_END_S + delay_s) {
        assert_on_time(&scenario.clone().add_fault(
            FaultKind::Crash,
            victims.clone(),
            crash_s,
            Fault::NEVER_S,
        ));
    }
}

#[test]
#[should_panic(expected = "the failover adds")]
fn known_issue_the_death_of_a_collecting_leader_after_its_last_batch_delays_its_shard() {
    let scenario = generate_with(create_grid_options(200), &[DIRECT]);
    let [plain_s, faulty_s] = [false, true].map(|is_killed| {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let (mesh, (shard, members)) = (simulation.get_mesh().clone(), select_shard(&simulation));
        let is_decided = Arc::new(AtomicBool::new(false));
        let flag = is_decided.clone();
        simulation.run_until(WINDOW_END_S);
        observe_items(&mut simulation, move |item| {
            flag.fetch_or(matches!(item, Item::Endorsement(_)), Ordering::Relaxed);
        });
        assert!(simulation.wait_until(SETTLE_S, |_| is_decided.load(Ordering::Relaxed)));
        inject_fault(&mut simulation, FaultKind::Crash, &members[..usize::from(is_killed)], Fault::NEVER_S);
        measure_binding_time_s(&mut simulation, mesh.get_zone_nodes(shard))
    });
    assert!(faulty_s <= plain_s + 2.0, "the failover adds {:.1} s to {plain_s:.1} s", faulty_s - plain_s);
}

/// Clients submit four readings a second until the crash.
#[test]
#[should_panic(expected = "the recovery took")]
fn known_issue_a_proposer_that_dies_under_load_shortly_before_a_cycle_ends_is_replaced_late() {
    let scenario = generate_with(create_grid_options(120), &[DIRECT]);
    let node_count = scenario.get_node_count() as u32;
    for crash_s in [285.0, 290.0, 280.0] {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let proposer = simulation.find_leader(Role::Proposer);
        for index in 0..100 {
            simulation.run_until(crash_s - 25.0 + f64::from(index) / 4.0);
            let values = [0.001 * f64::from(index), 1.0, 0.0, 2.0];
            simulation.submit_input(NodeId(index * 7 % node_count), &values).unwrap();
        }
        inject_fault(&mut simulation, FaultKind::Crash, &[proposer], Fault::NEVER_S);
        assert!(simulation.wait_until(200.0, |mesh| {
            10 * (0..node_count).filter(|node| mesh.is_settled(NodeId(*node))).count()
                >= 9 * node_count as usize
        }));
        let duration_s = simulation.get_time_s() - crash_s;
        assert!(duration_s <= SETTLE_S, "the recovery took {duration_s:.1} s");
    }
}

/// Submits 2 at `node` for a waiting client, and returns the time until its settled total is `expected`.
fn measure_input_delay_s(simulation: &mut Simulation, node: NodeId, expected: f64) -> f64 {
    let start_s = simulation.get_time_s();
    simulation.submit_input(node, &[2.0]).unwrap();
    simulation.update_agent(node, |agent, now| agent.request_round(now));
    assert!(simulation.wait_until(PERIOD_S, |mesh| get_total(mesh, node) == Some(expected)));
    simulation.get_time_s() - start_s
}

#[test]
#[should_panic(expected = "the record waited for the scheduled round")]
fn known_issue_a_record_shortly_before_a_window_gets_no_extra_round() {
    let [usual_s, late_s] = [PERIOD_S / 2.0, PERIOD_S - 5.0].map(|submission_s| {
        let mut simulation = start_settled_mesh(&create_ring(96));
        simulation.run_until(submission_s);
        let node = find_ordinary_device(simulation.get_mesh(), 0);
        measure_input_delay_s(&mut simulation, node, 97.0)
    });
    assert!(
        late_s <= 1.5 * usual_s,
        "the record waited for the scheduled round: {late_s:.1} s instead of {usual_s:.1} s"
    );
}

#[test]
#[should_panic(expected = "the input waited for the airtime budget")]
fn known_issue_an_input_waits_beyond_the_deadline_once_clients_have_spent_the_airtime_budget() {
    let node_count = 16;
    let mut scenario = create_ring(node_count);
    scenario.deployment.radio.duty_cycle_ppm = Some(50_000);
    let mut simulation = start_settled_mesh(&scenario);
    for index in 0..120 {
        simulation.update_agent(NodeId(index % node_count), |agent, now| agent.request_fresh_round(now));
        simulation.run_for(1.0);
    }
    let delay_s = measure_input_delay_s(&mut simulation, NodeId(0), f64::from(node_count + 1));
    assert!(delay_s <= SETTLE_S, "the input waited for the airtime budget for {delay_s:.1} s");
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_the_first_cycle_of_4000_devices_misses_the_deadline_in_some_runs() {
    for seed in 1..=12 {
        let scenario = generate_with(
            GenerateOptions {
                kind: Kind::Valley,
                seed,
                cpu_profile: CpuProfile::CortexA,
                ..create_options(4000)
            },
            &[DIRECT],
        );
        assert_on_time_with(
            &scenario,
            SimulationOptions { starts_over_radio: true, ..SimulationOptions::new(1) },
        );
    }
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_10000_devices_miss_the_deadline() {
    assert_on_time(&generate_with(create_options(10_000), &[DIRECT]));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_mac_retries_on_one_channel_miss_the_deadline() {
    assert_on_time(&generate_with(
        GenerateOptions { medium: Medium::Shared, ..create_options(100) },
        &[DIRECT],
    ));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_large_mesh_without_shards_misses_the_deadline() {
    assert_on_time(&generate_with(
        GenerateOptions { kind: Kind::Valley, ..create_options(600) },
        &[DIRECT, ("shard_size", "0")],
    ));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_jacobi_on_a_large_mesh_misses_the_deadline() {
    let options = GenerateOptions { kind: Kind::Steady, corrupt_fraction: Some(0.0), ..create_options(400) };
    assert_on_time(&generate_with(options, &[("groundwater.method", "jacobi")]));
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "the switch took")]
fn known_issue_a_switch_of_4000_devices_misses_the_deadline() {
    let mut scenario = generate_with(create_options(4000), &[DIRECT]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    simulation.run_until(90.0);
    scenario.deployment.devices[0].group = scenario.deployment.devices.last().unwrap().group.clone();
    simulation.plan_update(&scenario.deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    assert!(simulation.wait_until(2000.0, |simulation| {
        mesh.get_nodes().all(|node| simulation.get_manifest_version(node) == 2)
    }));
    let start_s = simulation.get_time_s();
    assert!(simulation.wait_until(2.0 * PERIOD_S, Simulation::is_mesh_settled));
    let duration_s = simulation.get_time_s() - start_s;
    assert!(duration_s <= SETTLE_S, "the switch took {duration_s:.1} s");
}

#[test]
#[should_panic(expected = "the busiest device has sent")]
fn known_issue_streaming_sensors_with_waiting_clients_exceed_the_traffic_target() {
    let options =
        GenerateOptions { kind: Kind::Streaming, corrupt_fraction: Some(0.0), ..create_options(200) };
    let scenario = generate_with(options, &[DIRECT]);
    let options = SimulationOptions { has_waiting_clients: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_to_end();
    let sent_bytes = get_max_sent_bytes(&simulation, 0);
    assert!(sent_bytes <= 200_000, "the busiest device has sent {sent_bytes} bytes in one cycle");
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_neighbor_iteration_of_40_devices_misses_the_deadline() {
    let links = generate_with(create_options(40), &[DIRECT]).deployment.links;
    let links = links.iter().map(|link| (link.nodes[0].0, link.nodes[1].0));
    let mut scenario =
        crate::support::create_scenario(40, links).add_readings(0, |index| vec![f64::from(index * 37 % 100)]);
    let stage = "[[stage]]\nname = 'eigenvalue'\nprocessor = 'power_method'\ndiagonal = 'level'\n";
    let workflow = &mut scenario.deployment.workflow;
    workflow.stages = parse_workflow(&format!("{MEAN_WORKFLOW}{stage}")).unwrap().stages;
    workflow.policy.period = Duration::from_secs_f64(PERIOD_S);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(scenario.get_input_window_s());
    let is_on_time = simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled);
    assert!(simulation.wait_until(240.0, Simulation::is_mesh_settled), "the iteration does not converge");
    assert!(is_on_time, "the deadline is missed: it settles at {:.1} s", simulation.get_time_s());
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_leader_that_begins_to_send_late_misses_the_deadline() {
    let scenario = generate_with(create_grid_options(40), &[DIRECT, SETTLE_IF_VERIFIED]);
    let proposer = Simulation::new(&scenario, 1).unwrap().find_leader(Role::Proposer);
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Replay { age_s: 5.0 });
    assert_on_time(&scenario.add_fault(firmware, [proposer.0], 10.0, Fault::NEVER_S));
}

/// Device 12 is in the center of the mesh.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_relay_that_sends_mutated_copies_misses_the_deadline_in_some_runs() {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Mutate { probability: 1.0 });
    let scenario = generate_with(create_options(40), &[DIRECT, SETTLE_IF_VERIFIED]).add_fault(
        firmware,
        [12],
        10.0,
        Fault::NEVER_S,
    );
    (1..=16).for_each(|seed| assert_on_time_with(&scenario, SimulationOptions::new(seed)));
}

/// The flood pauses from the middle of each cycle until the end of the next window, so its device passes each challenge.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_flooder_that_pauses_for_its_challenge_delays_later_cycles() {
    let options = GenerateOptions { cycle_count: 2, ..create_options(20) };
    let mut scenario = generate_with(options, &[DIRECT, SETTLE_IF_VERIFIED]);
    for start_s in [0.0, PERIOD_S] {
        let flood = FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { message_count: 10 });
        scenario = scenario.add_fault(flood, [4], start_s + WINDOW_END_S - 5.0, start_s + PERIOD_S / 2.0);
    }
    assert_on_time(&scenario);
}

/// As the audit's fault `council_empty_disk`, on a network without airtime. The members restart 29 s before a window ends, and
/// clients submit three readings a second until then.
#[test]
#[should_panic(expected = "the recovery waited for the scheduled round")]
fn known_issue_a_recovery_with_shards_under_a_short_period_waits_for_the_scheduled_round() {
    const RESTART_S: f64 = 66.0;
    let options = GenerateOptions {
        kind: Kind::Ideal,
        cycle_duration_s: 30.0,
        input_window_s: 5.0,
        loss: Some(0.1),
        delay_ms: Some(10.0),
        ..create_grid_options(48)
    };
    let scenario = generate_with(options, &[DIRECT, ("shard_size", "9"), ("region_size", "24")]);
    let options = SimulationOptions { has_waiting_clients: true, ..SimulationOptions::new(1) };
    let plan = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(1)).unwrap();
    let council = plan.mesh.get_first_configuration().council.clone();
    let victims = council.members[..5].iter().map(|member| member.0);
    let scenario = scenario.add_fault(FaultKind::WipeDisk, victims, RESTART_S - 1.0, RESTART_S);
    let channel = Box::new(LossyChannel::default());
    let mut simulation = Simulation::with_channel(&scenario, plan, options, Some(channel)).unwrap();
    for index in 0..18 {
        simulation.run_until(RESTART_S - 5.0 + f64::from(index) / 3.0);
        _ = simulation.submit_input(NodeId(index * 7 % 48), &[0.01 * f64::from(index), 1.0, 0.0, 2.0]);
    }
    assert!(simulation.wait_until(PERIOD_S, Simulation::is_mesh_settled));
    let duration_s = simulation.get_time_s() - RESTART_S;
    assert!(duration_s < 29.0, "the recovery waited for the scheduled round, and took {duration_s:.1} s");
}
