//! An input that no table held before its device restarted keeps a date by the log's time, whatever the device's clock showed.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{
    MAX_AGE_S, PERIOD_S, assert_expired_inputs, assert_lifetime, drop_clock_polls, limit_input_age,
    list_devices, start_settled_mesh, step_clocks,
};
use crate::schedules::{acknowledge_input, inject_fault, isolate_nodes, run_fresh_round};
use crate::support::{create_ring, create_scenario};

/// After `delay_s`, makes device 6 boot isolated with a clock error of `offset_s`, store the input 5, and restart. Then runs a period.
fn restart_after_misdated_input(delay_s: f64, offset_s: f64) -> Simulation {
    let (mut simulation, nodes) = (start_settled_mesh(&limit_input_age(create_ring(7))), [NodeId(6)]);
    simulation.run_for(delay_s);
    isolate_nodes(&mut simulation, &nodes, 4.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    step_clocks(&mut simulation, &nodes, offset_s);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[5.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    simulation.run_for(PERIOD_S);
    simulation
}

#[test]
fn an_input_dated_in_the_past_counts_after_a_restart() {
    let mut simulation = restart_after_misdated_input(0.0, -7200.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0, "the recent input has expired");
}

#[test]
fn an_input_dated_in_the_future_expires_after_a_restart() {
    let mut simulation = restart_after_misdated_input(0.0, 7200.0);
    simulation.run_for(MAX_AGE_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 2.0, "the expired input counts");
}

#[test]
fn an_input_with_a_possible_wrong_date_counts_for_its_true_age() {
    let mut simulation = restart_after_misdated_input(MAX_AGE_S / 2.0, -MAX_AGE_S / 3.0);
    simulation.run_for(MAX_AGE_S - 2.0 * PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0, "the input has expired early");
}

#[test]
fn an_input_from_a_reset_clock_counts_if_the_clock_is_set_before_the_next_boot() {
    let (mut simulation, nodes) = (start_settled_mesh(&limit_input_age(create_ring(7))), [NodeId(6)]);
    simulation.run_for(MAX_AGE_S);
    isolate_nodes(&mut simulation, &nodes, 4.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: -7200.0 }, &nodes, 2.5);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[5.0]).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    simulation.run_for(PERIOD_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0, "the recent input has expired");
}

/// The saved clocks of two isolated neighbors show the cycle that their log binds next.
#[test]
fn saved_clocks_do_not_backdate_the_input_of_an_earlier_boot() {
    for has_poll_loss in [false, true] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let (nodes, lag_s) = ([NodeId(5), NodeId(6)], MAX_AGE_S + PERIOD_S);
        isolate_nodes(&mut simulation, &nodes, lag_s + PERIOD_S);
        simulation.run_until(lag_s + PERIOD_S);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
        simulation.run_for(10.0);
        simulation.submit_input(nodes[1], &[50.0]).unwrap();
        simulation.run_for(1.0);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
        step_clocks(&mut simulation, &nodes, -lag_s);
        simulation.run_for(1.0);
        if has_poll_loss {
            drop_clock_polls(&mut simulation);
        }
        simulation.run_for(2.0 * PERIOD_S);
        crate::schedules::clear_edits(&mut simulation);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 52.0, "has_poll_loss {has_poll_loss}");
    }
}

#[test]
fn an_unchecked_step_before_a_restart_changes_no_date() {
    let links = (0..6).map(|node| (node, (node + 1) % 6)).chain([(0, 6)]);
    let (mut simulation, nodes) =
        (start_settled_mesh(&limit_input_age(create_scenario(7, links))), [NodeId(6)]);
    isolate_nodes(&mut simulation, &nodes, 2.0 * PERIOD_S);
    simulation.run_for(1.0);
    simulation.submit_input(nodes[0], &[50.0]).unwrap();
    simulation.run_for(PERIOD_S);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: 7200.0 }, &nodes, 50.0);
    simulation.run_for(55.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    for (time_s, expected) in [(MAX_AGE_S - PERIOD_S, 57.0), (MAX_AGE_S + 3.0 * PERIOD_S, 2.0)] {
        simulation.run_until(time_s);
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), expected, "time_s {time_s}");
    }
}

/// Makes `node` store the input 50 while it is cut off, and stop for `outage_s`. Returns the time of that input.
fn stop_with_pending_input(simulation: &mut Simulation, node: NodeId, outage_s: f64) -> f64 {
    isolate_nodes(simulation, &[node], 2.0);
    simulation.run_for(0.5);
    let submitted_s = simulation.get_time_s();
    simulation.submit_input(node, &[50.0]).unwrap();
    simulation.run_for(0.5);
    inject_fault(simulation, FaultKind::Crash, &[node], outage_s);
    submitted_s
}

#[test]
fn a_pending_input_ages_while_its_device_is_off_and_by_a_forward_step() {
    for offset_s in [0.0, MAX_AGE_S / 3.0] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(40)));
        let (nodes, configuration) =
            (list_devices(&simulation), simulation.get_mesh().get_first_configuration());
        let node = *nodes.iter().rfind(|node| !configuration.has_member(**node)).unwrap();
        let submitted_s = stop_with_pending_input(&mut simulation, node, 3.0 * PERIOD_S);
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(4.0 * PERIOD_S);
        let age_s = simulation.get_status(node).unwrap().input_age.unwrap().as_secs_f64();
        assert!((age_s - offset_s - (simulation.get_time_s() - submitted_s)).abs() < 10.0, "age_s {age_s}");
        assert_lifetime(&mut simulation, node, submitted_s + MAX_AGE_S - offset_s, 15.0);
    }
}

#[test]
fn a_backward_step_voids_the_date_of_a_pending_input() {
    for offsets_s in [[0.0, -2.0 * PERIOD_S], [7200.0, -7200.0]] {
        let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
        let nodes = list_devices(&simulation);
        stop_with_pending_input(&mut simulation, nodes[6], 5.0 * PERIOD_S);
        for offset_s in offsets_s {
            step_clocks(&mut simulation, &nodes, offset_s);
            simulation.run_for(1.5 * PERIOD_S);
        }
        simulation.run_for(3.0 * PERIOD_S);
        assert_expired_inputs(&mut simulation, &nodes[6..], 7.0);
        let status = simulation.get_status(nodes[6]).unwrap();
        assert_eq!(status.acknowledged_version, status.stored_version);
    }
}

/// Its clock is right, but no decision has shown that.
#[test]
fn an_input_from_before_the_first_known_round_expires_at_a_restart() {
    let (mut scenario, node) = (limit_input_age(create_ring(7)), NodeId(6));
    scenario.readings.retain(|reading| reading.node != node);
    let mut simulation = start_settled_mesh(&scenario);
    isolate_nodes(&mut simulation, &[node], 4.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[node], 0.1);
    simulation.run_for(1.0);
    stop_with_pending_input(&mut simulation, node, 0.1);
    simulation.run_for(PERIOD_S);
    assert_expired_inputs(&mut simulation, &[node], 7.0);
}
