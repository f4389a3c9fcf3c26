//! Link failures that last longer than the lifetime of a link report, which is 12 periods.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::simulator::Simulation;

use super::{generate_with, get_max_sent_bytes, has_binding_answers};
use crate::schedules::inject_fault;

const PERIOD_S: f64 = 120.0;

/// Returns a grid of 48 devices in which 13 have died over the previous cycles. They cut off the devices 16 and 17.
fn start_degraded_grid() -> Simulation {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s: PERIOD_S,
        topology: Some(Topology::Grid),
        ..GenerateOptions::new(Kind::Calm, 48, 2)
    };
    let mut simulation =
        Simulation::new(&generate_with(options, &[("groundwater.method", "direct")]), 1).unwrap();
    simulation.run_until(PERIOD_S - 1.0);
    for nodes in [10, 15, 18, 23, 24, 44, 45, 8, 9, 41, 26, 31, 38].map(NodeId).chunks(3) {
        inject_fault(&mut simulation, FaultKind::Crash, nodes, Fault::NEVER_S);
        simulation.run_for(2.0 * PERIOD_S);
    }
    simulation
}

#[test]
fn devices_behind_dead_ones_never_forget_that_they_are_cut_off() {
    let mut simulation = start_degraded_grid();
    for cycle in 0..25 {
        simulation.run_for(PERIOD_S);
        for node in [16, 17].map(NodeId) {
            assert!(!simulation.get_status(node).unwrap().is_in_contact, "{node:?} in cycle {cycle}");
        }
    }
}

#[test]
fn the_rounds_around_dead_devices_cost_no_more_traffic_with_time() {
    let mut simulation = start_degraded_grid();
    let first_cycle = (simulation.get_time_s() / PERIOD_S) as usize + 1;
    for cycle in first_cycle..first_cycle + 25 {
        simulation.run_for(PERIOD_S);
        assert!(has_binding_answers(&simulation, NodeId(25)), "cycle {cycle}");
        let [first_bytes, bytes] = [first_cycle, cycle].map(|cycle| get_max_sent_bytes(&simulation, cycle));
        assert!(2 * bytes < 3 * first_bytes, "{bytes} bytes in cycle {cycle}, after {first_bytes} bytes");
    }
}
