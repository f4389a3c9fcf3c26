//! A partition leaves a scheduled round undecided until the next window, whose readings the binding round must hold.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::Item;
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::super::{SHARE, has_binding_answers};
use super::create_dense_ring;
use crate::schedules::{drop_items, isolate_nodes};
use crate::support::get_seeds;

const NODE_COUNT: u32 = 30;
const PERIOD_S: f64 = 45.0;
const WINDOW_S: f64 = 20.0;
const SUSPENDED_NODES: [u32; 3] = [4, 12, 24];

fn submit_readings(simulation: &mut Simulation, value: f64) {
    (0..NODE_COUNT).for_each(|node| simulation.submit_input(NodeId(node), &[value]).unwrap());
}

/// Returns a mesh with the timeouts of the `hopping` medium. Without `has_collisions`, it runs on the ideal medium.
fn create_simulation(has_collisions: bool, seed: u64) -> Simulation {
    let mut scenario = create_dense_ring(NODE_COUNT);
    scenario.deployment.radio.medium = Medium::Hopping;
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.period, policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs_f64(WINDOW_S));
    policy.region_size = 15;
    if has_collisions {
        return Simulation::new(&scenario, seed).unwrap();
    }
    let options = SimulationOptions::new(seed);
    let plan = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(seed)).unwrap();
    Simulation::with_channel(&scenario, plan, options, None).unwrap()
}

/// Returns the devices that are present in the binding round and get the share of the previous cycle's reading, or `None`
/// if no device has a binding answer. The partition heals and the readings are stored at `heal_s` and `submit_s` into the cycle.
fn find_stale_nodes(
    mut simulation: Simulation,
    first_node: u32,
    (heal_s, submit_s): (f64, f64),
    has_suspension: bool,
) -> Option<Vec<NodeId>> {
    simulation.run_until(PERIOD_S + 1.0);
    submit_readings(&mut simulation, 2.0);
    simulation.run_until(PERIOD_S + WINDOW_S - 0.1);
    let side = Vec::from_iter((first_node..first_node + 13).map(|node| NodeId(node % NODE_COUNT)));
    isolate_nodes(&mut simulation, &side, PERIOD_S - WINDOW_S + heal_s);
    simulation.run_for(10.0);
    if has_suspension {
        let names = SUSPENDED_NODES.iter().map(u32::to_string).collect();
        simulation.submit_suspension(NodeId(14), names).unwrap();
    }
    simulation.run_until(2.0 * PERIOD_S + submit_s);
    submit_readings(&mut simulation, 3.0);
    simulation.run_until(3.0 * PERIOD_S - 0.1);
    let served = Vec::from_iter(
        simulation.get_mesh().get_nodes().filter(|node| has_binding_answers(&simulation, *node)),
    );
    let is_stale = |node: &NodeId| {
        let answer = &simulation.get_agent(*node).unwrap().get_binding_answers()[SHARE];
        answer.value != Some(vec![3.0]) && !answer.absent.contains(node) && !answer.suspended.contains(node)
    };
    (!served.is_empty()).then(|| served.into_iter().filter(is_stale).collect())
}

#[test]
fn the_next_roll_call_polls_the_devices_that_only_the_previous_one_has_heard() {
    for (first_node, times) in [(5, (12.0, 4.0)), (5, (12.0, 11.0)), (20, (15.0, 10.0))] {
        assert_eq!(
            find_stale_nodes(create_simulation(true, 1), first_node, times, false),
            Some(Vec::new()),
            "from device {first_node}, at {times:?} s"
        );
    }
}

#[test]
fn a_reading_that_is_stored_during_a_partition_counts_or_its_device_is_absent() {
    for (has_collisions, seed) in get_seeds(1..7).flat_map(|seed| [(false, seed), (true, seed)]) {
        let stale = find_stale_nodes(create_simulation(has_collisions, seed), 0, (12.0, 4.0), false);
        assert_eq!(stale, Some(Vec::new()), "has_collisions {has_collisions}, seed {seed}");
    }
}

/// Under collisions, a single device may be present with a record from before its reading, if the later one is delayed past
/// the full poll.
#[test]
fn no_region_is_counted_on_a_batch_from_before_the_end_of_the_window() {
    get_seeds(1..2).for_each(check_healed_partitions);
}

#[test]
#[ignore = "takes minutes"]
#[should_panic(expected = "the cycle has no binding round under collisions")]
fn known_issue_a_partition_that_heals_in_the_window_costs_a_short_cycle_in_some_runs() {
    (2..50).for_each(check_healed_partitions);
}

fn check_healed_partitions(seed: u64) {
    let cases = [(10, 12.0, true), (25, 11.0, true), (5, 11.0, true), (15, 11.0, true), (5, 13.5, false)];
    for (first_node, heal_s, has_suspension) in cases {
        let [ideal, colliding] = [false, true].map(|has_collisions| {
            find_stale_nodes(
                create_simulation(has_collisions, seed),
                first_node,
                (heal_s, 17.0),
                has_suspension,
            )
        });
        assert_eq!(ideal, Some(Vec::new()), "from device {first_node}, healed at {heal_s} s");
        let stale = colliding.expect("the cycle has no binding round under collisions");
        assert!(stale.len() < 5, "{stale:?} from device {first_node}, healed at {heal_s} s");
    }
}

/// The leader has only a record from `loss_s` before the window's end, or earlier, and the reading follows that.
#[test]
fn a_device_whose_records_are_lost_before_its_reading_is_absent() {
    // The first record is from the end of the previous cycle, and the second answers the poll.
    for loss_s in [WINDOW_S + 0.1, 0.2] {
        let mut scenario = create_dense_ring(12);
        let policy = &mut scenario.deployment.workflow.policy;
        (policy.period, policy.input_window) =
            (Duration::from_secs_f64(PERIOD_S), Duration::from_secs_f64(WINDOW_S));
        let (mut simulation, node) = (Simulation::new(&scenario, 1).unwrap(), NodeId(7));
        simulation.run_until(PERIOD_S - 0.6);
        simulation.submit_input(node, &[2.0]).unwrap();
        simulation.run_until(PERIOD_S + WINDOW_S - loss_s);
        drop_items(
            &mut simulation,
            move |item| matches!(item, Item::Record { record, .. } if record.content.node == node),
        );
        simulation.run_until(PERIOD_S + WINDOW_S - 0.1);
        simulation.submit_input(node, &[3.0]).unwrap();
        assert!(simulation.wait_until(20.0, |mesh| has_binding_answers(mesh, NodeId(0))));
        let answers = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers();
        assert_eq!(answers[SHARE].absent, [node], "loss_s {loss_s}");
        assert!((answers[0].value.as_ref().unwrap()[0] - 13.0 / 12.0).abs() < 1e-6, "loss_s {loss_s}");
    }
}
