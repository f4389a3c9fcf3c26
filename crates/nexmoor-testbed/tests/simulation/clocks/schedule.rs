//! The scheduled round stays due until its cycle is bound, and no step of all clocks uses up a cycle.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Abridged, AbridgedContent, Item, RequestBody, UsedCycles};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{
    PERIOD_S, PERMANENT_S, create_grid, get_first_proposer, list_unbound_devices, start_settled_mesh,
    step_clocks,
};
use crate::schedules::{drop_items, inject_fault};

const WINDOW_S: f64 = 30.0;

/// Returns a mesh just after its second window, whose council has prepared a full poll and not committed it. A client asks for
/// that round `lead_s` before the window's end.
fn prepare_full_poll_in_window(lead_s: f64) -> Simulation {
    let mut scenario = create_grid(4);
    scenario.deployment.workflow.policy.input_window = Duration::from_secs_f64(WINDOW_S);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S - lead_s);
    let is_prepared = Arc::new(AtomicBool::new(false));
    let flag = is_prepared.clone();
    drop_items(&mut simulation, move |item| {
        let (Item::Request(signed)
        | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. })) = item
        else {
            return false;
        };
        let is_commit = matches!(signed.content.body, RequestBody::Commit(_));
        flag.fetch_or(is_commit, Ordering::Relaxed);
        is_commit
    });
    simulation.submit_input(NodeId(0), &[2.0]).unwrap();
    simulation.update_agent(NodeId(0), |agent, now| agent.request_fresh_round(now));
    assert!(simulation.wait_until(11.0, |_| is_prepared.load(Ordering::Relaxed)));
    simulation.run_until(PERIOD_S + WINDOW_S + 0.2);
    crate::schedules::clear_edits(&mut simulation);
    simulation
}

#[test]
fn a_roll_call_that_is_decided_after_the_window_leaves_the_scheduled_round_due() {
    for (lead_s, is_proposer_lost) in [(11.0, false), (10.0, true), (11.0, true), (12.0, true)] {
        let mut simulation = prepare_full_poll_in_window(lead_s);
        let proposers = simulation.get_mesh().get_first_configuration().list_proposers();
        let get_round = |mesh: &Simulation| mesh.get_status(proposers[1]).unwrap().round;
        let round = get_round(&simulation);
        assert!(simulation.wait_until(10.0, |mesh| get_round(mesh) > round));
        if is_proposer_lost {
            inject_fault(&mut simulation, FaultKind::Crash, &proposers[..1], PERMANENT_S);
        }
        simulation.run_until(2.0 * PERIOD_S - 1.0);
        assert_eq!(
            list_unbound_devices(&simulation),
            [],
            "lead_s {lead_s}, is_proposer_lost {is_proposer_lost}"
        );
    }
}

/// Two outages of 12 hours, optionally after a cycle of 1970, and then a step of one hour during which cycles are skipped.
#[test]
fn earlier_gaps_do_not_use_up_the_cycles_before_a_step() {
    for history in [&[][..], &[0]] {
        for ahead in [&[6_000_312][..], &[6_000_312, 6_000_314, 6_000_317, 6_000_319, 6_000_322]] {
            let cycles = [history, &[6_000_000, 6_000_150, 6_000_300], ahead].concat();
            let mut used =
                cycles.iter().fold(UsedCycles::default(), |used, cycle| used.add_cycle(Some(*cycle)));
            for cycle in (6_000_301..6_000_312).step_by(2) {
                assert!(!used.contains(cycle), "{cycle} is in {used:?}");
                used = used.add_cycle(Some(cycle));
            }
            assert!(cycles.iter().all(|cycle| used.contains(*cycle)));
        }
    }
}

#[test]
fn a_proposer_that_restarts_with_a_past_clock_does_not_delay_the_binding_round() {
    let edges = (0..40).flat_map(|index| [1, 2].map(|step| (index, (index + step) % 40)));
    let scenario = crate::support::create_scenario(40, edges).add_readings(0, |_| vec![1.0]);
    let measure_delay_s = |offset_s: f64, restart_s: f64| {
        let mut simulation = start_settled_mesh(&scenario);
        let proposer = get_first_proposer(&simulation);
        simulation.run_until(restart_s - 0.5);
        inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 0.5);
        step_clocks(&mut simulation, &[proposer], offset_s);
        simulation.run_until(PERIOD_S + 7.0);
        assert!(simulation.wait_until(50.0, |simulation| list_unbound_devices(simulation).is_empty()));
        simulation.get_time_s() - PERIOD_S - 5.0
    };
    for restart_s in [58.0, 62.0, 64.0, 65.5] {
        let [expected_s, actual_s] = [0.0, -3600.0].map(|offset_s| measure_delay_s(offset_s, restart_s));
        assert!(actual_s < expected_s + 5.0, "restart at {restart_s} s: {actual_s} s against {expected_s} s");
    }
}

#[test]
fn a_fleet_that_boots_at_the_end_of_a_cycle_binds_no_ended_cycle() {
    let edges = (0..40).flat_map(|index| [1, 2].map(|step| (index, (index + step) % 40)));
    let scenario = crate::support::create_scenario(40, edges).add_readings(0, |_| vec![1.0]);
    for remaining_s in [0.5, 1.5, 2.5, 3.5] {
        let mut simulation = start_settled_mesh(&scenario);
        let nodes = super::list_devices(&simulation);
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 2.0 * PERIOD_S - remaining_s - 20.0);
        let ended_cycle = Some(simulation.get_first_cycle() + 1);
        let is_bound = |simulation: &Simulation| {
            let mut agents = nodes.iter().filter_map(|node| simulation.get_agent(*node));
            agents.any(|agent| agent.get_latest_binding_cycle() == ended_cycle)
        };
        simulation.run_until(2.0 * PERIOD_S);
        let is_bound_late = !is_bound(&simulation) && simulation.wait_until(30.0, is_bound);
        assert!(!is_bound_late, "remaining_s {remaining_s}");
        simulation.run_until(2.0 * PERIOD_S + 35.0);
        assert_eq!(list_unbound_devices(&simulation), [], "remaining_s {remaining_s}");
    }
}
