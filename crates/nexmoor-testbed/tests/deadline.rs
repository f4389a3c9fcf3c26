//! The 30 s promise and its known misses. Each `known_issue` test is expected to fail on its time alone, and by a wide margin.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::NewEpoch;
use nexmoor_testbed::check::{CheckOptions, CycleReport, check_history};
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

/// Returns one cycle with loss and stalls, but no other fault.
fn create_options(node_count: usize) -> GenerateOptions {
    GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Calm, node_count, 1) }
}

/// Runs `scenario`, asserts its safety, and returns the report of its first cycle.
fn measure_cycle(scenario: &Scenario, seed: u64) -> CycleReport {
    measure_cycle_with(scenario, SimulationOptions::new(seed))
}

fn measure_cycle_with(scenario: &Scenario, options: SimulationOptions) -> CycleReport {
    let mut simulation = Simulation::with_options(scenario, options).unwrap();
    simulation.run_to_end();
    simulation.abandon_submissions();
    let mut report =
        check_history(scenario, simulation.get_history(), &CheckOptions::for_safety_only()).unwrap();
    assert_eq!(report.violations, []);
    report.cycles.remove(0)
}

fn is_on_time(cycle: &CycleReport) -> bool {
    cycle.unsettled_required_count == 0 && cycle.settle_max_s <= Some(30.0)
}

fn assert_deadline(options: GenerateOptions) {
    let cycle = measure_cycle(&generate_scenario(&options).unwrap(), options.seed);
    assert!(is_on_time(&cycle), "the deadline is missed: {cycle:?}");
}

#[test]
fn a_small_mesh_meets_the_deadline() {
    assert_deadline(create_options(60));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_colliding_frames_on_a_slow_radio_miss_the_deadline() {
    assert_deadline(GenerateOptions {
        medium: Medium::Shared,
        radio_profile: "wisun_fsk_50".into(),
        ..create_options(250)
    });
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_long_chain_misses_the_deadline() {
    assert_deadline(GenerateOptions {
        topology: Some(Topology::Chain),
        delay_ms: Some(60.0),
        ..create_options(301)
    });
}

#[test]
fn jacobi_on_a_stiff_aquifer_meets_the_deadline() {
    let overrides = vec![("groundwater.method".into(), "jacobi".into())];
    assert_deadline(GenerateOptions {
        kind: Kind::Steady,
        corrupt_fraction: Some(0.0),
        overrides,
        ..create_options(40)
    });
}

/// See `journal/bugs/rounds/streaming_regression.md`.
#[test]
fn streaming_sensors_on_a_slow_radio_meet_the_deadline() {
    for (kind, seed) in
        [(Kind::Valley, 103)].into_iter().chain((103..111).map(|seed| (Kind::Streaming, seed)))
    {
        let options = GenerateOptions {
            radio_profile: "wisun_fsk_50".into(),
            overrides: vec![("groundwater.method".into(), "direct".into())],
            ..GenerateOptions::new(kind, 200, seed)
        };
        let mut simulation = Simulation::new(&generate_scenario(&options).unwrap(), options.seed).unwrap();
        simulation.run_until(options.cycle_duration_s + options.input_window_s + 30.0);
        let is_bound = |node: &NodeId| {
            let answer = simulation.get_agent(*node).unwrap().get_binding_answers().first();
            answer.is_some_and(|answer| answer.binding_cycle == Some(simulation.get_first_cycle() + 1))
        };
        let bound_count = simulation.get_mesh().get_nodes().filter(is_bound).count();
        assert!(bound_count >= 180, "the deadline is missed with {kind:?}: bound_count {bound_count}");
    }
}

#[test]
#[ignore = "needs tens of gigabytes of memory"]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_40000_devices_miss_the_deadline() {
    assert_deadline(GenerateOptions { kind: Kind::Valley, ..create_options(40_000) });
}

/// Only some seeds also miss the deadline.
#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "the target of 20 s is missed")]
fn known_issue_the_first_cycle_of_4000_devices_misses_its_target() {
    let scenario = generate_scenario(&GenerateOptions {
        kind: Kind::Valley,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        cpu_profile: CpuProfile::CortexA,
        ..create_options(4000)
    })
    .unwrap();
    let options = SimulationOptions { starts_over_radio: true, ..SimulationOptions::new(1) };
    let cycle = measure_cycle_with(&scenario, options);
    assert!(cycle.settle_max_s <= Some(20.0), "the target of 20 s is missed: {:?}", cycle.settle_max_s);
}

#[test]
#[ignore = "needs minutes of CPU time"]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_recovery_of_4000_devices_misses_the_deadline() {
    for seed in [7402, 7401, 7403] {
        assert_deadline(GenerateOptions { kind: Kind::Storm, seed, ..create_options(4000) });
    }
}

/// The root's members reach each other only around the ring. The committees move only after that cycle.
#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_dead_link_within_the_root_misses_the_deadline() {
    const NODE_COUNT: u32 = 60;
    let options = GenerateOptions {
        topology: Some(Topology::Chain),
        delay_ms: Some(60.0),
        overrides: vec![("groundwater.method".into(), "direct".into())],
        ..create_options(NODE_COUNT as usize)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    assert!(is_on_time(&measure_cycle(&scenario, 1)));
    let links = &mut scenario.deployment.links;
    links.extend_from_within(..1);
    links.last_mut().unwrap().nodes = [NodeId(0), NodeId(NODE_COUNT - 1)];
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let proposer = mesh.get_first_configuration().list_proposers()[0];
    let sides = vec![vec![proposer], vec![NodeId((proposer.0 + 1) % NODE_COUNT)]];
    let dead_link = FaultKind::Partition { sides, one_way: false };
    let cycle = measure_cycle(&scenario.add_fault(dead_link, [], 0.0, Fault::NEVER_S), 1);
    assert!(is_on_time(&cycle), "the deadline is missed: {cycle:?}");
}

#[test]
fn a_new_epoch_of_1000_devices_meets_the_deadline() {
    let mut scenario = generate_scenario(&create_options(1000)).unwrap();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(50.0);
    assert!(simulation.is_mesh_settled());
    let mesh = simulation.get_mesh().clone();
    let council = mesh.get_first_configuration().council.members.iter().map(|member| member.0);
    simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, council, 58.0, 59.0)).unwrap();
    simulation.run_until(60.0);
    scenario.deployment.new_epoch =
        Some(NewEpoch { unix_time: SimulationOptions::new(1).earliest_epoch, lost: Vec::new() });
    simulation.plan_update(&scenario.deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    assert!(simulation.wait_until(200.0, |simulation| {
        mesh.get_nodes().all(|node| simulation.get_manifest_version(node) == 2)
    }));
    assert!(simulation.wait_until(30.0, Simulation::is_mesh_settled), "the deadline is missed");
}

/// Kills the proposer at each of `crash_times_s`, after 25 s of inputs. The next window begins at 300 s.
fn assert_recovery_before_window(crash_times_s: &[f64], seed: u64) {
    let overrides = vec![("groundwater.method".into(), "direct".into())];
    let scenario = generate_scenario(&GenerateOptions { overrides, ..create_options(60) }).unwrap();
    let recovery_times_s = Vec::from_iter(crash_times_s.iter().map(|&crash_s| {
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        let mesh = simulation.get_mesh().clone();
        let proposer = mesh.get_first_configuration().list_proposers()[0];
        simulation
            .inject_fault(&Fault::new(FaultKind::Crash, [proposer.0], crash_s, Fault::NEVER_S))
            .unwrap();
        for index in 0..100 {
            simulation.run_until(crash_s - 25.0 + f64::from(index) / 4.0);
            simulation
                .submit_input(NodeId(index * 7 % 60), &[0.001 * f64::from(index), 1.0, 0.0, 2.0])
                .unwrap();
        }
        simulation.run_until(crash_s);
        assert!(simulation.wait_until(100.0, |simulation| {
            mesh.get_nodes().all(|node| node == proposer || simulation.is_settled(node))
        }));
        simulation.get_time_s() - crash_s
    }));
    assert!(
        recovery_times_s.iter().all(|time_s| *time_s <= 30.0),
        "the deadline is missed: {recovery_times_s:.1?} s"
    );
}

/// A record that missed the round after the failover would wait for the scheduled round.
#[test]
fn a_proposer_that_dies_shortly_before_an_input_window_meets_the_deadline() {
    assert_recovery_before_window(&[286.0, 288.0, 290.0, 292.0], 1);
}

/// If the takeover falls into the cycle's first second, the repeated records arrive in the window, with inputs from before it.
#[test]
fn a_takeover_at_the_start_of_a_cycle_meets_the_deadline() {
    (1..=16).for_each(|seed| assert_recovery_before_window(&[294.0, 293.0, 295.0], seed));
}

/// A round of 4,000 devices leaves about 5 s of the deadline, and the failover takes longer even at 300.
#[test]
#[should_panic(expected = "the failover adds")]
fn known_issue_the_death_of_the_proposer_in_a_round_adds_over_5_s() {
    for seed in 1..=2 {
        let overrides = vec![("groundwater.method".into(), "direct".into())];
        let scenario = generate_scenario(&GenerateOptions {
            kind: Kind::Valley,
            seed,
            overrides,
            ..create_options(300)
        })
        .unwrap();
        let proposer =
            Simulation::new(&scenario, seed).unwrap().get_mesh().get_first_configuration().list_proposers()
                [0];
        let crash_s = scenario.get_input_window_s() + 3.0;
        let faulty = scenario.clone().add_fault(FaultKind::Crash, [proposer.0], crash_s, Fault::NEVER_S);
        let [plain_s, faulty_s] =
            [scenario, faulty].map(|scenario| measure_cycle(&scenario, seed).settle_max_s.unwrap());
        assert!(faulty_s <= plain_s + 5.0, "the failover adds {:.1} s to {plain_s:.1} s", faulty_s - plain_s);
    }
}
