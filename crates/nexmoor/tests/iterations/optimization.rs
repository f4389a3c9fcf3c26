//! ADMM, gradient tracking and COLA.

use nexmoor_core::manifest::{Medium, Radio};
use std::path::Path;
use std::time::Duration;

use nexmoor::testbed::fault::FirmwareMode;

use crate::*;

pub const REGRESSION: &str = "features = ['a', 'b', 1]\ntarget = 'y'\nridge = 0.05";

/// Minimizes the mean cost over rows of two features and a target, by central gradient descent.
pub fn solve_regression(inputs: &[Vec<f64>], ridge: f64, compute_slope: fn(f64, f64) -> f64) -> Vec<f64> {
    let mut point = [0.0; 3];
    for _ in 0..20_000 {
        let mut gradient = point.map(|element| ridge * element);
        for input in inputs {
            let slope = compute_slope(input[0] * point[0] + input[1] * point[1] + point[2], input[2]);
            for (element, feature) in gradient.iter_mut().zip([input[0], input[1], 1.0]) {
                *element += slope * feature / inputs.len() as f64;
            }
        }
        point = std::array::from_fn(|index| point[index] - 0.5 * gradient[index]);
    }
    point.into()
}

fn compute_optimum(loss: &str) -> Vec<Vec<f64>> {
    let inputs: Vec<_> = list_contributors().map(|index| get_input(0, index)).collect();
    repeat_for_devices(solve_regression(
        &inputs,
        0.05,
        match loss {
            "logistic" => |prediction, target| 1.0 / (1.0 + (-prediction).exp()) - target,
            _ => |prediction, target| prediction - target,
        },
    ))
}

#[test]
fn admm_finds_the_optimum_through_restarts() {
    for (seed, loss) in (1..).zip(["squared", "logistic"]) {
        let settings = format!("processor = 'admm'\nloss = '{loss}'\n{REGRESSION}");
        assert_settles(&mut start_with_restarts(&settings, seed), &compute_optimum(loss));
    }
}

#[test]
fn gradient_tracking_finds_the_optimum_through_restarts() {
    for (method, loss) in [("sonata", "logistic"), ("tracked_gradient", "squared")] {
        let settings =
            format!("processor = 'gradient_tracking'\nmethod = '{method}'\nloss = '{loss}'\n{REGRESSION}");
        assert_settles(&mut start_with_restarts(&settings, 1), &compute_optimum(loss));
    }
}

#[test]
fn gradient_descent_comes_close_and_stays_partial() {
    let settings = format!("processor = 'gradient_tracking'\nmethod = 'gradient_descent'\n{REGRESSION}");
    let mut scenario = build_scenario(&settings, 1).add_fault(FaultKind::Crash, [0], 3.0, 5.0);
    scenario.deployment.workflow.policy.period = Duration::from_secs(60);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    wait_for_reason(&mut simulation, Some(Reason::NotConverged));
    let answer = get_answer(&simulation, 1, 0);
    let error = compute_error(answer.value.as_ref().unwrap(), &compute_optimum("squared"), 1);
    assert!(error > 1e-6 && error < 0.2 && error <= answer.error_bound.unwrap(), "{error}: {answer:?}");
}

#[test]
fn cola_finds_a_sparse_optimum_through_restarts() {
    let (ridge, lasso) = (2.0, 0.5);
    let (mut elements, mut misfit) = (vec![vec![0.0]; NODE_COUNT as usize], [-3.0, -4.0]);
    for index in list_contributors().cycle().take(20_000) {
        let (column, element) = (get_input(0, index), &mut elements[index as usize][0]);
        let curvature = column[0] * column[0] + column[1] * column[1];
        let correlation: f64 = curvature * *element - column[0] * misfit[0] - column[1] * misfit[1];
        let next = correlation.signum() * (correlation.abs() - lasso).max(0.0) / (curvature + ridge);
        misfit = [0, 1].map(|row| misfit[row] + column[row] * (next - *element));
        *element = next;
    }
    assert!(
        list_contributors().any(|index| elements[index as usize] == [0.0]),
        "the lasso term has no effect"
    );
    let settings =
        format!("processor = 'cola'\ncolumn = ['a', 'b']\ntarget = [3, 4]\nridge = {ridge}\nlasso = {lasso}");
    let mut simulation = start_with_restarts(&settings, 1);
    crate::assert_binding_round_settles(&mut simulation, &elements);
    assert_settles(&mut simulation, &elements);
}

#[test]
fn the_solar_farm_example_fits_its_model() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/solar-farm");
    let scenario = Scenario::read_directory(&directory, &[]).unwrap();
    let inputs: Vec<_> = scenario.readings.iter().map(|reading| reading.values.clone()).collect();
    let expected =
        [solve_regression(&inputs, 0.01, |prediction, target| (prediction - target).clamp(-0.1, 0.1))];
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    assert!(simulation.wait_until(scenario.get_end_s(), Simulation::is_mesh_settled));
    for node in simulation.get_mesh().get_nodes() {
        assert!(compute_error(simulation.get_settled_value(node, 1).unwrap(), &expected, 0) <= 1e-6);
    }
}

#[test]
fn the_planner_names_a_bad_setting() {
    for (settings, expected) in [
        ("processor = 'admm'\nfeatures = ['a']\ntarget = 'y'", "setting ridge"),
        ("processor = 'admm'\nfeatures = ['a']\ntarget = 'b'\nridge = 1\nloss = 'logistic'", "within 0 to 1"),
        ("processor = 'admm'\nfeatures = ['a']\ntarget = 'y'\nridge = 1\npenalti = 2", "unknown setting"),
        ("processor = 'cola'\ncolumn = ['a', 'b']\ntarget = [1]\nridge = 1", "column has 2"),
        ("processor = 'power_method'\ndiagonal = 'a'", "at least 0"),
        ("processor = 'power_method'\ntarget_error = 0.1", "setting target_error"),
    ] {
        let error = Simulation::new(&build_scenario(settings, 1), 1).err().expect(settings).to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn gradient_tracking_settles_on_a_single_device() {
    let expected = [solve_regression(&[get_input(0, 1)], 0.05, |prediction, target| prediction - target)];
    for method in ["sonata", "tracked_gradient"] {
        let stage =
            format!("name = 'result'\nprocessor = 'gradient_tracking'\nmethod = '{method}'\n{REGRESSION}");
        let workflow = parse_workflow(&format!("{HEADER}[[stage]]\n{stage}")).unwrap();
        let scenario =
            Scenario::new(Deployment::from_edges(1, [], workflow)).add_readings(0, |_| get_input(0, 1));
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        assert!(
            simulation.wait_until(30.0, Simulation::is_mesh_settled),
            "{:?}",
            get_answer(&simulation, 0, 0)
        );
        assert!(compute_error(simulation.get_settled_value(NodeId(0), 0).unwrap(), &expected, 0) <= 1e-6);
    }
}

/// Returns the settled value of a stage on a ring of four devices, whose field `a` has `inputs`.
fn settle_ring(settings: &str, inputs: [f64; 4]) -> Vec<f64> {
    let workflow = parse_workflow(&format!("{HEADER}[[stage]]\nname = 'result'\n{settings}")).unwrap();
    let scenario = Scenario::new(Deployment::from_edges(4, [(0, 1), (1, 2), (2, 3), (3, 0)], workflow))
        .add_readings(0, |index| vec![inputs[index as usize], 0.0, 0.0]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    assert!(simulation.wait_until(120.0, Simulation::is_mesh_settled), "the inputs {inputs:?} do not settle");
    simulation.get_settled_value(NodeId(0), 0).unwrap().to_vec()
}

fn assert_settles_on_zero(settings: &str) {
    assert_eq!(settle_ring(settings, [1.0, -1.0, 0.5, -0.5]), [0.0]);
}

#[test]
fn cola_settles_if_the_lasso_makes_every_element_zero() {
    assert_settles_on_zero("processor = 'cola'\ncolumn = ['a']\ntarget = [1]\nridge = 2\nlasso = 2");
}

/// The exact product of the doubles 0.1 and 3 exceeds the double 0.3 by 3e-17.
#[test]
#[should_panic(expected = "the inputs [0.1, -0.1, 0.05, -0.05] do not settle")]
fn known_issue_cola_does_not_settle_on_an_optimum_within_rounding_of_zero() {
    let settings = "processor = 'cola'\ncolumn = ['a']\ntarget = [3]\nridge = 2\nlasso = 0.3";
    assert_eq!(settle_ring(settings, [0.099, -0.099, 0.05, -0.05]), [0.0]);
    settle_ring(settings, [0.1, -0.1, 0.05, -0.05]);
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_admm_of_the_solar_farm_misses_the_deadline_on_the_default_radio() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/solar-farm");
    let mut scenario = Scenario::read_directory(&directory, &[]).unwrap();
    let radio = nexmoor::plan::get_radio_profile("wisun").unwrap();
    scenario.deployment.radio = Radio { medium: Medium::Hopping, ..radio };
    scenario.deployment.workflow.policy.period = Duration::from_secs(300);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(scenario.get_input_window_s());
    simulation.run_for(30.0);
    assert_eq!(get_answer(&simulation, 0, 0).reason, None, "the mean is not settled");
    assert_ne!(get_answer(&simulation, 0, 1).reason, Some(Reason::InProgress), "the deadline is missed");
}

#[test]
fn a_gossip_mean_settles_if_its_inputs_cancel() {
    for method in ["push_sum", "push_flow"] {
        let settings = format!("processor = 'mean'\nmethod = '{method}'\nfield = 'a'");
        assert_settles_on_zero(&settings);
        assert_eq!(settle_ring(&settings, [0.1, 0.2, -0.3, 0.0]), [2f64.powi(-57)]);
        for remainder in [1e-12, -1e-200] {
            assert_eq!(settle_ring(&settings, [1.0, remainder, -0.5, -0.5]), [remainder / 4.0]);
        }
    }
}

#[test]
fn a_gossip_mean_with_a_downstream_stage_settles_if_its_inputs_nearly_cancel() {
    let settings = "processor = 'mean'\nmethod = 'push_sum'\nfield = 'a'\n\
        [[stage]]\nname = 'downstream'\nprocessor = 'mean'\nfield = 'result'\nupstream = ['result']";
    for remainder in (0..24).map(|exponent| 1e-7 * 1.5f64.powi(exponent)) {
        let mean = settle_ring(settings, [1.0, remainder, -0.5, -0.5])[0];
        assert!((4.0 * mean / remainder - 1.0).abs() <= 1e-10, "remainder = {remainder}, mean = {mean}");
    }
}

/// See `journal/bugs/solvers/iteration_zero_never_settles.md`.
#[test]
fn cola_settles_at_the_smallest_lasso_that_makes_every_element_zero() {
    assert_settles_on_zero("processor = 'cola'\ncolumn = ['a']\ntarget = [1]\nridge = 2\nlasso = 1");
}

#[test]
fn garbage_in_one_cycle_does_not_disturb_the_iteration_of_the_next() {
    for (processor, period_s) in [("admm", 150.0), ("gradient_tracking", 400.0)] {
        let firmware = FaultKind::CorruptFirmware(FirmwareMode::Huge { magnitude: 1e300 });
        let mut scenario = build_scenario(&format!("processor = '{processor}'\n{REGRESSION}"), 1).add_fault(
            firmware,
            [8],
            6.0,
            9.0,
        );
        scenario.deployment.workflow.policy.period = Duration::from_secs_f64(period_s);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(period_s - 1.0);
        assert!(
            get_answer(&simulation, 1, 0).reason.is_some(),
            "{processor} has settled despite the garbage"
        );
        simulation.run_until(2.0 * period_s - 1.0);
        assert_accurate(|index| get_answer(&simulation, index, 0), &compute_optimum("squared"));
    }
}
