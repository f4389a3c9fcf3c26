//! Runs a mesh for many cycles, through faults that last for days or for ever, and through the operator's changes.
//!
//! The long form: `NEXMOOR_TEST_SEEDS=1..21 cargo test -p nexmoor-testbed --test endurance -- --ignored --nocapture`.

mod events;
mod oracle;
#[allow(dead_code)]
#[path = "../simulation/support.rs"]
mod support;
#[path = "../simulation/resilience/committees/survivors.rs"]
mod survivors;

use nexmoor_core::NodeId;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;
use rand::Rng;

use self::events::Fleet;
use self::oracle::Oracle;

const PERIOD_S: f64 = 300.0;
/// Each change of the council would add about 1 kB to an unbounded chain.
const MAX_STATE_BYTES: usize = 40_000;

fn create_scenario(seed: u64) -> Scenario {
    let topology = [Topology::Robust, Topology::Farms, Topology::Grid][seed as usize % 3];
    let options = GenerateOptions { topology: Some(topology), ..GenerateOptions::new(Kind::Calm, 48, seed) };
    let (generated, mut scenario) =
        (generate_scenario(&options).unwrap().deployment, support::create_ring(48));
    let deployment = &mut scenario.deployment;
    (deployment.devices, deployment.links) = (generated.devices, generated.links);
    // The ids ascend from west to east, and a sixth of the devices leaves room for further faults.
    for (index, device) in deployment.devices.iter_mut().enumerate() {
        device.group = format!("farm {}", index / 8);
    }
    deployment.workflow.policy.period = std::time::Duration::from_secs_f64(PERIOD_S);
    deployment.workflow.policy.region_size = if seed.is_multiple_of(2) { 340 } else { 28 };
    scenario.add_readings(0, |_| vec![1.0])
}

fn run_cycles(seed: u64, cycle_count: usize) {
    let scenario = create_scenario(seed);
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    let (mut fleet, mut oracle) =
        (Fleet::new(&scenario, simulation.get_mesh().clone(), seed, cycle_count), Oracle::new(&simulation));
    let (mut generator, mut quiet_count, mut max_state_bytes) = (create_generator(seed, "inputs", 0), 0, 0);
    for cycle in 0..cycle_count {
        let live = fleet.list_working_nodes();
        for _ in 0..if cycle == 0 { 0 } else { 3 } {
            let node = live[generator.random_range(0..live.len())];
            oracle.submit_input(&mut simulation, node, fleet.get_device(node), cycle);
        }
        // Half of the events fall into the scheduled round.
        let limit_s = if generator.random_bool(0.5) { 12.0 } else { PERIOD_S - 1.0 };
        simulation.run_until(cycle as f64 * PERIOD_S + generator.random_range(0.0..limit_s));
        fleet.apply_events(&mut simulation, &mut oracle, cycle);
        simulation.run_until((cycle + 1) as f64 * PERIOD_S - 0.5);

        let describe_run = || format!("seed {seed}, cycle {cycle}, after {}", fleet.describe_events());
        oracle
            .check_history(&mut simulation, &fleet)
            .unwrap_or_else(|error| panic!("{error}; {}", describe_run()));
        let states = simulation
            .get_mesh()
            .get_nodes()
            .filter_map(|node| simulation.get_stored_state(fleet.get_device(node)));
        max_state_bytes = states.map(<[u8]>::len).fold(max_state_bytes, usize::max);
        assert!(
            max_state_bytes <= MAX_STATE_BYTES,
            "a state has {max_state_bytes} bytes; {}",
            describe_run()
        );
        if fleet.is_quiet(cycle) {
            let lacks_answer = |node: &NodeId| {
                let answers = simulation.get_agent(fleet.get_device(*node)).unwrap().get_binding_answers();
                answers.first().is_none_or(|answer| answer.reason.is_some())
            };
            let unbound = Vec::from_iter(fleet.list_working_nodes().into_iter().filter(lacks_answer));
            if let Some(agent) =
                unbound.first().and_then(|node| simulation.get_agent(fleet.get_device(*node)))
            {
                let status = simulation.get_status(fleet.get_device(unbound[0]));
                panic!(
                    "{unbound:?} have no binding answer; {}; {:?}; {status:?}",
                    describe_run(),
                    agent.get_answers()
                );
            }
            quiet_count += 1;
        }
        simulation.run_until((cycle + 1) as f64 * PERIOD_S);
    }
    println!(
        "seed {seed}: {quiet_count} quiet cycles, {max_state_bytes} bytes of state, events {:?}",
        fleet.count_events()
    );
    assert!(3 * quiet_count > cycle_count, "only {quiet_count} of {cycle_count} cycles were quiet");
}

#[test]
fn every_quiet_cycle_of_150_is_bound_in_one_region() {
    run_cycles(6, 150);
}

#[test]
fn every_quiet_cycle_of_150_is_bound_in_several_regions() {
    run_cycles(1, 150);
}

#[test]
#[ignore = "takes minutes"]
fn every_quiet_cycle_of_2000_is_bound() {
    support::get_seeds(1..3).for_each(|seed| run_cycles(seed, 2000));
}
