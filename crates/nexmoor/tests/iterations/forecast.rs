//! The planner's prediction of iterative stages, against the simulator.

use std::time::Duration;

use nexmoor::plan::{KeySource, Report, build_plan, get_radio_profile};
use nexmoor_core::manifest::{Medium, Radio};

use crate::optimization::REGRESSION;
use crate::*;

fn build_report(deployment: &Deployment) -> Report {
    Report::build(
        &build_plan(deployment, &nexmoor::build_registry(), KeySource::Seeded(1)).unwrap(),
        String::from,
    )
}

#[test]
fn the_predicted_time_is_within_a_factor_of_three() {
    for settings in [
        "processor = 'mean'\nfield = 'y'\nmethod = 'push_sum'".into(),
        format!("processor = 'admm'\n{REGRESSION}"),
        format!("processor = 'gradient_tracking'\n{REGRESSION}"),
    ] {
        let scenario = build_scenario(&settings, 1);
        let (report, mut simulation) =
            (build_report(&scenario.deployment), Simulation::new(&scenario, 1).unwrap());
        assert!(!report.to_string().contains("not expected to settle"), "{report}");
        assert!(
            !simulation.wait_until(report.prediction.round_s / 3.0, Simulation::is_mesh_settled),
            "{report}"
        );
        assert!(
            simulation.wait_until(report.prediction.round_s * 3.0, Simulation::is_mesh_settled),
            "{report}"
        );
    }
}

#[test]
fn the_prediction_allows_for_collisions() {
    let mut scenario = build_scenario("processor = 'mean'\nfield = 'y'\nmethod = 'push_sum'", 1);
    scenario.deployment.radio = Radio { medium: Medium::Hopping, ..get_radio_profile("wisun").unwrap() };
    let (report, mut simulation) =
        (build_report(&scenario.deployment), Simulation::new(&scenario, 1).unwrap());
    assert!(!simulation.wait_until(report.prediction.round_s / 3.0, Simulation::is_mesh_settled), "{report}");
    assert!(simulation.wait_until(report.prediction.round_s * 3.0, Simulation::is_mesh_settled), "{report}");
}

#[test]
fn a_stage_that_does_not_settle_gets_a_warning() {
    for method in ["sonata", "tracked_gradient", "gradient_descent"] {
        let mut scenario = build_scenario(
            &format!("processor = 'gradient_tracking'\nmethod = '{method}'\nstep_size = 0.001\n{REGRESSION}"),
            1,
        );
        scenario.deployment.workflow.policy.period = Duration::from_secs(40);
        let text = build_report(&scenario.deployment).to_string();
        assert!(text.contains("Warning: stage result is not expected to settle"), "{text}");
        assert_eq!(text.contains("cannot settle"), method == "gradient_descent", "{text}");
        wait_for_reason(&mut Simulation::new(&scenario, 1).unwrap(), Some(Reason::NotConverged));
    }
}
