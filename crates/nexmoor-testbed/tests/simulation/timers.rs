//! The trace of the agents' timers.

use std::time::Duration;

use nexmoor_core::{NodeId, Timer};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation, SimulationOptions};

use crate::schedules::{SETTLE_S, get_total, inject_fault};
use crate::support::create_ring;

fn create_scenario() -> Scenario {
    create_ring(7).add_readings(0, |_| vec![1.0])
}

fn start_simulation(scenario: &Scenario, traces_timers: bool) -> Simulation {
    Simulation::with_options(scenario, SimulationOptions { traces_timers, ..SimulationOptions::new(1) })
        .unwrap()
}

#[test]
fn tracing_changes_no_event() {
    let scenario = create_scenario().add_fault(FaultKind::Crash, [0], 63.0, 80.0);
    let [plain, traced] = [false, true].map(|traces_timers| {
        let mut simulation = start_simulation(&scenario, traces_timers);
        simulation.run_until(180.0);
        assert_eq!(simulation.take_timer_expiries().is_empty(), !traces_timers);
        (simulation.take_history(), simulation.get_other_events().to_vec())
    });
    assert_eq!(plain, traced);
}

#[test]
fn the_account_of_a_cycle_leads_from_the_window_to_the_last_answer_and_changes_no_event() {
    let scenario = create_scenario().add_readings(1, |index| vec![f64::from(index) + 1.0]);
    let [(plain_events, _), (events, account)] = [false, true].map(|traces_rounds| {
        let options = SimulationOptions { traces_rounds, ..SimulationOptions::new(1) };
        let mut simulation = Simulation::with_options(&scenario, options).unwrap();
        simulation.run_until(120.0);
        let events = simulation.take_history();
        let account = simulation.take_round_account(&scenario, 1, &events);
        (events, account)
    });
    assert_eq!(plain_events, events);
    let binding_round = account.rounds.values().find(|round| round.is_binding).unwrap();
    assert_eq!(binding_round.settled_count, scenario.get_node_count());
    let path = &account.critical_path;
    assert!(
        path[0].time_s < 0.001 && path.is_sorted_by(|first, second| first.time_s <= second.time_s),
        "{account}"
    );
    assert_eq!(path.last().map(|step| step.time_s), binding_round.settle_s.map(|settle_s| settle_s.max));
    assert!(
        account.steps.iter().any(|step| step.kind == "Record") && account.mesh_messages.contains_key("Hello")
    );
}

#[test]
fn the_trace_has_each_expiry_once_across_a_restart_and_a_switch() {
    let (scenario, node) = (create_scenario().add_fault(FaultKind::Crash, [3], 20.0, 30.0), NodeId(3));
    let mut simulation = start_simulation(&scenario, true);
    simulation.run_until(70.0);
    let base_round = simulation.plan_update(&scenario.deployment, &[]).unwrap().mesh.get_base_round();
    assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    simulation.run_until(235.0);
    assert!(simulation.get_status(node).unwrap().round > base_round);
    simulation.run_until(250.0);
    let expiries = simulation.take_timer_expiries().into_iter();
    let boundaries = expiries.filter(|expiry| (expiry.node, expiry.timer) == (node, Timer::CycleBoundary));
    let times_s =
        Vec::from_iter(boundaries.map(|expiry| expiry.time_s.round()).filter(|time_s| *time_s > 0.0));
    assert_eq!(times_s, [5.0, 60.0, 65.0, 120.0, 125.0, 180.0, 185.0, 240.0, 245.0]);
}

#[test]
fn a_test_can_crash_a_proposer_at_the_expiry_of_its_timer() {
    let mut scenario = create_scenario();
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(Duration::from_secs(30)));
    let mut simulation = start_simulation(&scenario, true);
    assert_eq!(simulation.wait_for_timer(None, Timer::AbsenceTimeout, 50.0), None);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], 1e5);
    let proposer = simulation.find_leader(Role::Proposer);
    let expiry = simulation.wait_for_timer(Some(proposer), Timer::AbsenceTimeout, 120.0).unwrap();
    assert!(expiry.time_s > 95.0 && simulation.get_time_s() - expiry.time_s <= 0.011, "{expiry:?}");
    assert_eq!(get_total(&simulation, proposer), None);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 0.1);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, proposer) == Some(6.0)));
}
