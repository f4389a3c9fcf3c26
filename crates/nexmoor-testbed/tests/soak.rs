//! Memory and disk use stay flat over many cycles under churn. It is its own binary, as it counts allocations.
//!
//! The long runs: `cargo test --release -p nexmoor-testbed --test soak -- --ignored --nocapture`.

use nexmoor_core::NodeId;
use nexmoor_core::archive::RETENTION_TIME;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};
use rand::Rng;

const CYCLE_DURATION_S: f64 = 60.0;
/// The growth that still counts as flat. Containers keep the capacity of their busiest moment.
const MAX_GROWTH_FACTOR: f64 = 1.5;
const MAX_HEAP_BYTES: usize = 512_000;

/// The median and the largest of one figure of the devices.
#[derive(Clone, Copy, Debug)]
struct Bytes {
    median: usize,
    max: usize,
}

impl Bytes {
    fn from_counts(counts: impl Iterator<Item = usize>) -> Self {
        let mut counts: Vec<_> = counts.collect();
        counts.sort_unstable();
        Self { median: counts[counts.len() / 2], max: counts[counts.len() - 1] }
    }

    fn is_flat_from(self, earlier: Self) -> bool {
        let is_flat = |later, earlier| later as f64 <= MAX_GROWTH_FACTOR * earlier as f64;
        is_flat(self.median, earlier.median) && is_flat(self.max, earlier.max)
    }
}

/// Drops the agents of `nodes`, and counts the heap that each frees. The manifest and the solver data are shared.
/// Returns the heap without the archive, and the archive, which grows until its retention time.
fn measure_heap(simulation: &mut Simulation, nodes: impl Iterator<Item = NodeId>) -> [Bytes; 2] {
    let counts = Vec::from_iter(nodes.filter_map(|node| simulation.take_agent(node)).map(|agent| {
        let archive_bytes = agent.count_archive_bytes();
        [-allocation_counter::measure(|| drop(agent)).bytes_current as usize - archive_bytes, archive_bytes]
    }));
    [0, 1].map(|index| Bytes::from_counts(counts.iter().map(|count| count[index])))
}

/// In each cycle a device with an odd index fails. Returns the heap and the archive of the others, which never
/// restart, and the stored state of all.
fn run_churn(node_count: usize, cycle_count: usize) -> [Bytes; 3] {
    let options = GenerateOptions {
        cycle_count,
        cycle_duration_s: CYCLE_DURATION_S,
        input_window_s: 5.0,
        overrides: vec![("groundwater.method".into(), "direct".into())],
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    };
    let mut simulation = Simulation::new(&generate_scenario(&options).unwrap(), 1).unwrap();
    let mut generator = create_generator(1, "churn", 0);
    for cycle in 0..cycle_count {
        let at_s = cycle as f64 * CYCLE_DURATION_S + generator.random_range(1.0..10.0);
        let stale_disk = FaultKind::StaleDisk { snapshot_at_s: cycle as f64 * CYCLE_DURATION_S };
        let kinds =
            [FaultKind::Crash, FaultKind::Pause, FaultKind::WipeDisk, FaultKind::DamagedDisk, stale_disk];
        let node = 2 * generator.random_range(0..node_count as u32 / 2) + 1;
        let until_s = at_s + generator.random_range(0.0..10.0);
        simulation
            .inject_fault(&Fault::new(kinds[cycle % kinds.len()].clone(), [node], at_s, until_s))
            .unwrap();
        simulation.run_until((cycle + 1) as f64 * CYCLE_DURATION_S);
        assert!(simulation.is_mesh_settled(), "cycle {cycle} did not settle");
        assert!(simulation.take_history().iter().any(|event| matches!(event, HistoryEvent::ReplicaRead(_))));
    }
    let nodes = simulation.get_mesh().get_nodes();
    let disk = Bytes::from_counts(nodes.map(|node| simulation.get_stored_state(node).unwrap().len()));
    let [heap, archive] = measure_heap(&mut simulation, (0..node_count as u32).step_by(2).map(NodeId));
    println!(
        "{node_count} devices after {cycle_count} cycles: heap {heap:?}, archive {archive:?}, disk {disk:?}"
    );
    [heap, archive, disk]
}

fn assert_flat(node_count: usize, short_cycle_count: usize, long_cycle_count: usize) {
    let [short, long] = [short_cycle_count, long_cycle_count].map(|count| run_churn(node_count, count));
    assert!(long[0].is_flat_from(short[0]) && long[2].is_flat_from(short[2]), "{short:?} grew to {long:?}");
    let retained_cycle_count = (RETENTION_TIME.as_secs_f64() / CYCLE_DURATION_S) as usize;
    let [median, max] =
        [short[1].median, short[1].max].map(|bytes| bytes * retained_cycle_count / short_cycle_count);
    assert!(long[1].is_flat_from(Bytes { median, max }), "{short:?} grew to {long:?}");
    assert!(long[0].max + long[1].max < MAX_HEAP_BYTES, "the heap exceeds its target: {long:?}");
}

#[test]
fn memory_and_disk_stay_flat_for_100_cycles() {
    assert_flat(16, 20, 100);
}

#[test]
#[ignore = "takes minutes"]
#[should_panic(expected = "the heap exceeds its target")]
fn known_issue_the_heap_exceeds_its_target_after_1000_cycles_on_200_devices() {
    assert_flat(200, 50, 1000);
}

/// By then each device holds the previous round and most of the current one.
#[test]
#[ignore = "takes minutes"]
#[should_panic(expected = "the heap exceeds its target")]
fn known_issue_the_heap_exceeds_its_target_late_in_a_round_of_4000_devices() {
    let scenario = generate_scenario(&GenerateOptions::new(Kind::Valley, 4000, 1)).unwrap();
    let options = SimulationOptions { thread_count: 2, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(scenario.get_cycle_duration_s() + scenario.get_input_window_s() + 12.0);
    let nodes = simulation.get_mesh().get_nodes();
    let [heap, archive] = measure_heap(&mut simulation, nodes);
    println!("4000 devices: heap {heap:?}");
    assert!(heap.max + archive.max < MAX_HEAP_BYTES, "the heap exceeds its target: {heap:?}, {archive:?}");
}

/// Returns the heap of a collecting site's fourth member after 17 cycles. The first `victim_count` members fail five cycles
/// apart, and return together in the eleventh.
fn measure_member_heap(victim_count: usize) -> usize {
    let options = GenerateOptions {
        cycle_count: 17,
        cycle_duration_s: CYCLE_DURATION_S,
        input_window_s: 5.0,
        topology: Some(Topology::Grid),
        overrides: vec![("groundwater.method".into(), "direct".into()), ("shard_size".into(), "40".into())],
        ..GenerateOptions::new(Kind::Ideal, 64, 1)
    };
    let mut simulation = Simulation::new(&generate_scenario(&options).unwrap(), 1).unwrap();
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let count_seats =
        |node: &NodeId| configuration.list_committees().filter(|other| other.contains(*node)).count();
    let sites = configuration.collecting_sites.values().map(|site| &site.members);
    let members = sites.min_by_key(|members| members.iter().map(count_seats).sum::<usize>()).unwrap();
    for (index, victim) in members[..victim_count].iter().enumerate() {
        let at_s = (5 * index + 1) as f64 * CYCLE_DURATION_S - 10.0;
        let fault = Fault::new(FaultKind::Crash, [victim.0], at_s, 11.0 * CYCLE_DURATION_S - 10.0);
        simulation.inject_fault(&fault).unwrap();
    }
    simulation.run_to_end();
    measure_heap(&mut simulation, members[3..4].iter().copied())[0].max
}

/// A former signer keeps about 75 kB of references, and would keep 80 kB more of signed records.
#[test]
fn a_collecting_member_frees_the_records_of_former_leaders() {
    let [plain_bytes, later_bytes] = [0, 2].map(measure_member_heap);
    assert!(
        later_bytes < plain_bytes + 115_000,
        "the heap has {later_bytes} bytes, and {plain_bytes} without a failover"
    );
}
