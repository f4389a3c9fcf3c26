//! Push-sum and push-flow.

use std::time::Duration;

use nexmoor::testbed::fault::FirmwareMode;

use crate::*;

const METHODS: [&str; 2] = ["push_sum", "push_flow"];

fn format_settings(method: &str) -> String {
    format!("processor = 'mean'\nfield = 'y'\nmethod = '{method}'")
}

fn compute_mean(cycle: usize, indexes: impl Iterator<Item = u32> + Clone) -> Vec<Vec<f64>> {
    let sum: f64 = indexes.clone().map(|index| get_input(cycle, index)[2]).sum();
    repeat_for_devices(vec![sum / indexes.count() as f64])
}

#[test]
fn the_mean_survives_loss_stalls_and_restarts() {
    for (seed, method) in (1..).zip(METHODS) {
        let mut simulation = start_with_restarts(&format_settings(method), seed);
        assert_settles(&mut simulation, &compute_mean(0, list_contributors()));
        assert_eq!(get_answer(&simulation, 1, 0).method, Some(method));
    }
}

#[test]
fn the_mean_does_not_drift_down_to_1e_11() {
    for method in METHODS {
        let scenario = build_scenario(&format!("{}\ntarget_error = 1e-11", format_settings(method)), 1);
        let mut simulation = Simulation::new(&scenario, 3).unwrap();
        assert_settles(&mut simulation, &compute_mean(0, list_contributors()));
        assert!(get_answer(&simulation, 1, 0).error_bound.unwrap() <= 1e-11);
    }
}

#[test]
fn the_mean_follows_new_inputs_and_counts_an_absent_device() {
    for method in METHODS {
        let scenario =
            build_scenario(&format_settings(method), 3).add_fault(FaultKind::Crash, [5], 290.0, 590.0);
        let mut simulation = Simulation::new(&scenario, 4).unwrap();
        simulation.run_until(580.0);
        let total: f64 = list_contributors().map(|index| get_input(usize::from(index != 5), index)[2]).sum();
        let expected = repeat_for_devices(vec![total / list_contributors().count() as f64]);
        let value =
            simulation.get_settled_value(NodeId(1), 0).expect("settled with the absent device's input");
        assert!(compute_error(value, &expected, 1) <= 1e-6);
        simulation.run_until(602.0);
        assert_settles(&mut simulation, &compute_mean(2, list_contributors()));
    }
}

#[test]
fn a_device_that_corrupts_the_iteration_causes_no_wrong_settled_mean() {
    let mut scenario = build_scenario(&format_settings("push_flow"), 1);
    scenario.deployment.workflow.policy.period = Duration::from_secs(60);
    let mut simulation = start_with_bias(&scenario, 5, 5);
    simulation.run_until(59.0);
    let answer = get_answer(&simulation, 1, 0);
    assert_eq!((answer.reason, &answer.excluded[..]), (Some(Reason::NotConverged), &[][..]), "{answer:?}");
    assert_never_wrong(&simulation, &compute_mean(0, list_contributors()), 5);
}

#[test]
fn the_unit_of_a_device_with_malformed_commits_moves() {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Stealth { relative_bias: 1e-3 });
    let scenario =
        build_scenario(&format_settings("push_flow"), 1).add_fault(firmware, [5], 0.0, Fault::NEVER_S);
    let mut simulation = Simulation::new(&scenario, 5).unwrap();
    simulation.run_until(59.0);
    let answer = get_answer(&simulation, 1, 0);
    assert_eq!((answer.reason, &answer.excluded[..]), (None, &[][..]), "{answer:?}");
    assert_never_wrong(&simulation, &compute_mean(0, list_contributors()), 5);
}
