//! The Jacobi methods on the irrigation workflow, judged by the history checker.

use nexmoor::testbed::check::{CheckOptions, check_history};
use nexmoor::testbed::fault::FirmwareMode;
use nexmoor::testbed::generate::{GenerateOptions, Kind, generate_scenario};

use crate::*;

const GROUNDWATER: usize = 2;
const DEVICE_COUNT: u32 = 40;
const WINDOW_END_S: f64 = 20.0;
/// A deadline, and the method that settles a round whose first check fails.
const RETRY_CASES: [(&str, &str); 2] = [("30s", "direct"), ("120s", "jacobi")];

fn generate_valley(method: &str, deadline: &str, cycle_count: usize) -> Scenario {
    let overrides =
        [("groundwater.method", method), ("deadline", deadline), ("weak_nodes", "settle_if_verified")];
    let options = GenerateOptions {
        cycle_count,
        corrupt_fraction: Some(0.0),
        overrides: overrides.map(|(key, value)| (key.into(), value.into())).into(),
        ..GenerateOptions::new(Kind::Valley, DEVICE_COUNT as _, 1)
    };
    generate_scenario(&options).unwrap()
}

/// Returns a device with several neighbors whose loss leaves the mesh connected, and a device to observe.
fn select_devices(scenario: &Scenario) -> (u32, u32) {
    let mesh = Simulation::new(scenario, 1).unwrap().get_mesh().clone();
    let is_dispensable = |node: &NodeId| {
        let get_cost = |neighbor: &nexmoor::manifest::Neighbor| (neighbor.node != *node).then_some(1);
        nexmoor::manifest::PathSearch::new(&mesh, [(NodeId(0), 0)], get_cost).count() + 1
            == mesh.get_node_count()
    };
    let candidates = mesh.get_nodes().filter(|node| !mesh.get_first_configuration().has_member(*node));
    (candidates.filter(is_dispensable).max_by_key(|node| mesh.get_neighbors(*node).len()).unwrap().0, 0)
}

/// Asserts that `observer` settles a binding round by `method`, and that no answer is wrong. Returns its answer.
#[track_caller]
fn assert_solved(scenario: &Scenario, simulation: &mut Simulation, observer: u32, method: &str) -> Answer {
    let is_settled = simulation.wait_until(150.0, |simulation| {
        simulation.get_settled_value(NodeId(observer), GROUNDWATER).is_some()
    });
    let answer = get_answer(simulation, observer, GROUNDWATER).clone();
    assert_eq!(
        (is_settled, answer.method, answer.binding_cycle.is_some()),
        (true, Some(method), true),
        "{answer:?}"
    );
    simulation.run_to_end();
    assert!(simulation.get_violations().is_empty(), "{:?}", simulation.get_violations());
    let options = CheckOptions { deadline_s: 150.0, ..CheckOptions::default() };
    let report = check_history(scenario, simulation.get_history(), &options).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    answer
}

/// Returns the time at which `index` has its first iterate.
fn find_iteration_start(scenario: &Scenario, index: u32) -> f64 {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    let has_started = |time_s: &f64| {
        simulation.run_until(*time_s);
        get_answer(&simulation, index, GROUNDWATER).value.is_some()
    };
    (0..300).map(|step| WINDOW_END_S + 0.1 * f64::from(step)).find(has_started).unwrap()
}

#[test]
fn partial_answers_and_a_tag_show_the_iterates() {
    let scenario = generate_valley("jacobi", "30s", 1);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let settled = assert_solved(&scenario, &mut simulation, 0, "jacobi").value.unwrap()[0];
    let find_error = |event: &HistoryEvent| match event {
        HistoryEvent::Answer(answer)
            if (answer.node.0, answer.stage_index, answer.reason)
                == (0, GROUNDWATER, Some(Reason::InProgress)) =>
        {
            Some((answer.value.as_ref()?[0] / settled - 1.0).abs())
        }
        _ => None,
    };
    let errors: Vec<f64> = simulation.get_history().iter().filter_map(find_error).collect();
    assert!(
        (3..=12).contains(&errors.len()) && errors[0] > 1e-4 && errors[errors.len() - 1] < 2e-6,
        "{errors:?}"
    );

    let read_tag = |simulation: &mut Simulation| {
        let status = simulation.update_agent(NodeId(9), |agent, now| {
            agent.subscribe_to_tag(now, NodeId(0), "iterate:groundwater")
        });
        status.unwrap().unwrap().newest
    };
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(60.0);
    read_tag(&mut simulation);
    simulation.run_for(10.0);
    let [value]: [f64; 1] = serde_json::from_slice(&read_tag(&mut simulation).unwrap().value.bytes).unwrap();
    assert!((value / settled - 1.0).abs() < 2e-6, "{value}");
}

#[test]
fn another_device_hosts_the_rows_of_an_absent_or_excluded_one() {
    for method in ["jacobi", "block_jacobi"] {
        let scenario = generate_valley(method, "30s", 2);
        let (failed, observer) = select_devices(&scenario);
        for fault in [FaultKind::Crash, FaultKind::CorruptFirmware(FirmwareMode::Nan)] {
            let scenario = scenario.clone().add_fault(fault, [failed], 100.0, Fault::NEVER_S);
            let mut simulation = Simulation::new(&scenario, 1).unwrap();
            simulation.run_until(300.0 + WINDOW_END_S);
            let answer = assert_solved(&scenario, &mut simulation, observer, method);
            assert_eq!([answer.absent, answer.excluded].concat(), [NodeId(failed)]);
        }
    }
}

#[test]
fn a_device_that_fails_while_it_iterates_costs_time_only() {
    for (method, expected_method, outage_s) in
        [("jacobi", "jacobi", 0.5), ("jacobi", "jacobi", Fault::NEVER_S), ("auto", "direct", Fault::NEVER_S)]
    {
        let scenario = generate_valley(method, "120s", 1);
        let (failed, observer) = select_devices(&scenario);
        let crash_s = find_iteration_start(&scenario, failed) + 2.0;
        let scenario =
            scenario.add_fault(FaultKind::Crash, [failed], crash_s, (crash_s + outage_s).min(Fault::NEVER_S));
        assert_solved(&scenario, &mut Simulation::new(&scenario, 1).unwrap(), observer, expected_method);
    }
}

#[test]
fn the_rows_of_a_biased_device_that_passes_every_self_test_move_if_the_deadline_allows() {
    for (deadline, method) in RETRY_CASES {
        let scenario = generate_valley("jacobi", deadline, 1);
        let (corrupt, observer) = select_devices(&scenario);
        let answer = assert_solved(&scenario, &mut start_with_bias(&scenario, 1, corrupt), observer, method);
        assert!(answer.excluded.is_empty() && answer.absent.is_empty(), "{answer:?}");
    }
}

#[test]
fn another_replica_fetches_the_commits_when_the_leader_fails() {
    for (deadline, method) in RETRY_CASES {
        let scenario = generate_valley("jacobi", deadline, 1);
        let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
        let replicas = &mesh.get_first_configuration().regions[0].0[0].members;
        let crash_s = find_iteration_start(&scenario, replicas[0].0) + 4.0;
        let scenario = scenario.add_fault(FaultKind::Crash, [replicas[0].0], crash_s, Fault::NEVER_S);
        assert_solved(&scenario, &mut Simulation::new(&scenario, 1).unwrap(), replicas[1].0, method);
    }
}
