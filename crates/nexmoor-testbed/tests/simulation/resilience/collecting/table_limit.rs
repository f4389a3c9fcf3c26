//! A leader's restarts use up the tables that its signers store for one round.

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::super::{create_ring, start_settled_mesh};
use super::list_site_members;
use crate::schedules::inject_fault;

/// Restarts the first `victim_count` leaders 13 times while no round is decided, each time after their batch has been
/// signed. Asserts that the mesh then settles before a device would turn to another leader.
#[track_caller]
fn assert_recovery(scenario: &Scenario, victim_count: usize, loses_writes: bool) {
    let mut simulation = start_settled_mesh(scenario);
    let victims = &list_site_members(&simulation, 0)[..victim_count];
    let state = simulation.get_stored_state(victims[0]).map(Vec::from);
    for restart_index in 0..=12 {
        simulation.run_for(4.0);
        inject_fault(&mut simulation, FaultKind::Crash, victims, 0.1);
        simulation.run_for(0.05);
        if loses_writes {
            simulation.set_stored_state(victims[0], state.clone());
        }
        simulation.run_for(0.051);
        crate::schedules::drop_items_if_sent(&mut simulation, move |item| {
            restart_index < 12
                && matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Endorse { .. }))
        });
    }
    let timeout_s = 2.0 * simulation.get_mesh().get_round_timeout().as_secs_f64();
    assert!(simulation.wait_until(timeout_s, Simulation::is_mesh_settled));
}

#[test]
fn a_round_follows_the_crash_loop_of_leaders() {
    for (node_count, victim_count) in [(5, 5), (7, 1), (7, 2)] {
        assert_recovery(&create_ring(node_count), victim_count, false);
    }
}

#[test]
fn a_round_follows_the_crash_loop_of_a_leader_that_loses_its_writes() {
    assert_recovery(&create_ring(5), 5, true);
}

#[test]
fn a_roll_call_follows_the_crash_loop_of_a_leader() {
    let mut scenario = create_ring(5);
    scenario.deployment.workflow.policy.input_replicas = 0;
    assert_recovery(&scenario, 5, false);
}
