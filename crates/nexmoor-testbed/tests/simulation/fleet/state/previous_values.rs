//! Feedback edges between ordinary stages.

use nexmoor_core::NodeId;
use nexmoor_plan::parse_workflow;
use nexmoor_testbed::scenario::Scenario;

use super::super::submit_update;
use super::{Run, build_deployment, list_binding_answers};

const WORKFLOW: &str = r#"
[[input]]
name = "level"
minimum = 0
maximum = 100

[[stage]]
name = "total"
processor = "sum"
field = ["previous.total", "level"]
weight = 0.5
initial = [2, 3]
"#;

#[test]
fn a_stage_reads_its_own_last_binding_result_and_no_other_round_changes_it() {
    // Each of the 30 devices adds half of its values, and the vector gains an element in each cycle.
    let mut deployment = build_deployment(parse_workflow(WORKFLOW).unwrap());
    let mut run = Run::new(&Scenario::new(deployment.clone()).add_readings(0, |_| vec![1.0]), 5);
    for cycle in 0..3 {
        run.run_until(cycle, 25.0);
        run.simulation.update_agent(NodeId(9), |agent, now| agent.request_fresh_round(now));
    }
    deployment.workflow.policy.region_size = 625;
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(5, 30.0);
    let mut expected = vec![2.0, 3.0];
    for cycle in &run.bound_cycles {
        expected = expected.iter().chain(&[1.0]).map(|value| 15.0 * value).collect();
        let answers =
            Vec::from_iter(list_binding_answers(&run.simulation).filter(|(other, _)| other == cycle));
        assert!(
            answers.len() >= 30 && answers.iter().all(|(_, answer)| answer.value.as_ref() == Some(&expected)),
            "{answers:?}"
        );
    }
    assert!(run.bound_cycles.len() >= 5 && run.simulation.get_manifest_version(NodeId(0)) == 2);
}
