//! Values near 0, and the effect of one stage on the others.

use std::fmt::Write;

use nexmoor::manifest::{Setting, SparseMatrix};

use crate::*;

const REGRESSION: &str = "features = ['a', 'b']\ntarget = 'y'\nridge = 0.1";

/// Replaces the readings of `cycle`, in a scenario without any other.
fn set_readings(mut scenario: Scenario, cycle: usize, get_values: impl Fn(u32) -> Vec<f64>) -> Scenario {
    scenario.readings.retain(|reading| reading.cycle != cycle);
    scenario.add_readings(cycle, get_values)
}

#[test]
fn a_small_coefficient_is_within_its_relative_bound() {
    // The features are orthogonal and have a mean square of 1, so each coefficient is its slope / 1.1.
    let slopes = [0.25, 0.5_f64.powi(24)];
    let scenario =
        set_readings(build_scenario(&format!("processor = 'admm'\n{REGRESSION}"), 1), 0, |index| {
            let [a, b] = [index % 2, index / 2 % 2].map(|bit| 1.0 - 2.0 * f64::from(bit));
            vec![a, b, 0.5 + slopes[0] * a + slopes[1] * b]
        });
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    wait_for_reason(&mut simulation, None);
    let answer = get_answer(&simulation, 1, 0);
    for (value, slope) in answer.value.as_ref().unwrap().iter().zip(slopes) {
        let error = (value * 1.1 / slope - 1.0).abs();
        assert!(error <= answer.error_bound.unwrap(), "the relative error is {error:e}: {answer:?}");
    }
}

#[test]
fn a_regression_settles_on_zero_after_a_round_with_other_readings() {
    for processor in ["admm", "gradient_tracking"] {
        let scenario = build_scenario(&format!("processor = '{processor}'\n{REGRESSION}"), 2);
        let scenario = set_readings(scenario, 1, |index| [&get_input(1, index)[..2], &[0.0]].concat());
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        wait_for_reason(&mut simulation, None);
        simulation.run_until(330.0);
        assert_eq!(simulation.get_settled_value(NodeId(1), 0), Some(&[0.0; 2][..]), "{processor}");
    }
}

#[test]
fn a_stage_that_reads_a_jacobi_solve_settles() {
    for method in ["jacobi", "block_jacobi"] {
        let settings = format!(
            "processor = 'linear_solve'\nmethod = '{method}'\nfield = 'y'\nconstant = {:?}
            [[stage]]\nname = 'variance'\nprocessor = 'variance'\nupstream = ['result']\nfield = 'result'",
            [100.0; NODE_COUNT as usize]
        );
        let entries = (0..NODE_COUNT).flat_map(|row| {
            let next = (row + 1) % NODE_COUNT;
            [(row, row, 4.0), (row, next, -1.0), (next, row, -1.0)]
        });
        let matrix = SparseMatrix::from_entries(NODE_COUNT as usize, entries.collect());
        let mut scenario = build_scenario(&settings, 1);
        scenario.deployment.workflow.stages[0]
            .settings
            .insert("matrix".into(), Setting::Matrix(matrix.into()));
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(60.0);
        let [heads, variance] = [0, 1].map(|stage_index| get_answer(&simulation, 1, stage_index));
        assert_eq!((heads.method, variance.reason), (Some(method), None), "{variance:?}");
    }
}

/// Evaluating a stage once for each of the 4e8 paths to it would not end.
#[test]
fn a_stage_graph_with_many_paths_settles() {
    let mut settings = "processor = 'max'\nfield = 'y'\n".to_owned();
    let mut names = vec!["result".to_owned()];
    for index in 1..44 {
        let upstream = &names[names.len().saturating_sub(2)..];
        let field = &names[index - 1];
        writeln!(
            settings,
            "[[stage]]\nname = 's{index}'\nprocessor = 'max'\nupstream = {upstream:?}\nfield = '{field}'"
        )
        .unwrap();
        names.push(format!("s{index}"));
    }
    let mut simulation = Simulation::new(&build_scenario(&settings, 1), 1).unwrap();
    assert!(simulation.wait_until(290.0, |simulation| simulation.get_settled_value(NodeId(1), 43).is_some()));
    let expected = list_contributors().map(|index| get_input(0, index)[2]).fold(0.0, f64::max);
    assert_eq!(simulation.get_settled_value(NodeId(1), 43), Some(&[expected][..]));
}

#[test]
fn an_iteration_that_does_not_converge_leaves_airtime_for_the_rounds() {
    let settings = format!(
        "processor = 'mean'\nfield = 'y'\n[[stage]]\nname = 'fit'\nprocessor = 'admm'\npenalty = 1e4\n{REGRESSION}"
    );
    let mut scenario = build_scenario(&settings, 3);
    scenario.deployment.radio.duty_cycle_ppm = Some(50_000);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    for cycle in 0..3 {
        simulation.run_until(300.0 * cycle as f64 + 31.0);
        let expected = list_contributors().map(|index| get_input(cycle, index)[2]).sum::<f64>() / 11.0;
        for node in (0..NODE_COUNT).map(NodeId) {
            let error = simulation.get_settled_value(node, 0).map(|value| (value[0] - expected).abs());
            assert!(
                error.is_some_and(|error| error < 1e-12),
                "cycle {cycle}: {:?}",
                get_answer(&simulation, node.0, 0)
            );
        }
    }
}

#[test]
#[should_panic(expected = "the iteration is not settled")]
fn known_issue_a_biased_device_that_is_not_excluded_keeps_a_neighbor_iteration_partial() {
    let mut scenario = build_scenario("processor = 'mean'\nfield = 'y'\nmethod = 'push_flow'", 1);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(60);
    let mut simulation = start_with_bias(&scenario, 5, 5);
    simulation.run_until(59.0);
    assert_eq!(get_answer(&simulation, 1, 0).reason, None, "the iteration is not settled");
}

#[test]
fn a_failed_check_of_zero_does_not_replace_the_last_iterate() {
    let mut scenario = build_scenario(&format!("processor = 'admm'\npenalty = 1e4\n{REGRESSION}"), 1);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(12);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    wait_for_reason(&mut simulation, Some(Reason::NotConverged));
    let answer = get_answer(&simulation, 1, 0);
    assert!(answer.value.as_ref().unwrap()[0] > 0.0, "{answer:?}");
}

#[test]
#[should_panic(expected = "the regression is not settled")]
fn known_issue_a_feature_of_a_tiny_scale_keeps_a_regression_partial() {
    let settings =
        "processor = 'admm'\nfeatures = ['a', 'b', 1]\ntarget = 'y'\nridge = 0.003\nloss = 'logistic'";
    for scale in [1.0, 1e-6] {
        let mut scenario = set_readings(build_scenario(settings, 1), 0, |index| {
            let input = get_input(0, index);
            vec![input[0], scale * input[1], input[2]]
        });
        scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(100);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let is_settled =
            simulation.wait_until(99.0, |simulation| simulation.get_settled_value(NodeId(1), 0).is_some());
        assert!(is_settled || scale < 1.0, "the control with scale = 1 failed");
        assert!(is_settled, "the regression is not settled");
    }
}
