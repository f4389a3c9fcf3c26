//! Every certified reducer in one workflow, on a simulated lossy mesh with a corrupt device.

use nexmoor::plan::{Deployment, parse_workflow};
use nexmoor::testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor::testbed::scenario::Scenario;
use nexmoor::testbed::simulator::Simulation;
use nexmoor::{NodeId, Reason};

const NODE_COUNT: u32 = 48;
/// The last device has no input.
const CONTRIBUTOR_COUNT: u32 = NODE_COUNT - 1;
const CORRUPT_NODE: u32 = 20;
const WORKFLOW: &str = r#"
input_window = "1s"
weak_nodes = "settle_if_verified"
input = [{ name = "x", minimum = 0, maximum = 100 }, { name = "y", minimum = 0, maximum = 1000 }]
parameter = [{ name = "quota", minimum = 0, default = 45 }]
stage = [
    { name = "sum", processor = "sum", field = ["x", "y"] },
    { name = "mean", processor = "mean", field = "x" },
    { name = "variance", processor = "variance", field = "x" },
    { name = "min", processor = "min", field = ["x", "y"] },
    { name = "max", processor = "max", field = "x" },
    { name = "count", processor = "count" },
    { name = "and", processor = "and", field = ["x", "y"] },
    { name = "or", processor = "or", field = ["x", "y"], at_least = 50 },
    { name = "histogram", processor = "histogram", field = "x", edges = [10, 40] },
    { name = "quantile", processor = "quantile", field = "x", probabilities = [0.25, 0.5] },
    { name = "trimmed_mean", processor = "trimmed_mean", field = "y", fraction = 0.2 },
    { name = "line", processor = "least_squares", features = "x", target = "y", intercept = true },
    { name = "quadratic", processor = "allocation", quota = "quota", demand = "x" },
    { name = "bisection", processor = "allocation", quota = "quota", demand = "x", method = "bisection" },
    { name = "fair", processor = "allocation", quota = "quota", weight = 2, demand = "y", cost = "proportional_fairness" },
    { name = "used", processor = "sum", upstream = ["quadratic"], field = "quadratic" },
]
"#;

/// A permutation of 0 to 46.
fn get_x(index: u32) -> f64 {
    f64::from(index * 10 % CONTRIBUTOR_COUNT)
}

/// Returns each stage's value at the device `index`, in closed form, for y = 3 x + 2.
fn list_expected_values(index: u32) -> Vec<Vec<f64>> {
    let select_share = |share: f64| vec![if index < CONTRIBUTOR_COUNT { share } else { 0.0 }];
    // At the price 37 the demands from 38 to 46 keep 1 + ... + 9 = 45.
    let quadratic = select_share((get_x(index) - 37.0).max(0.0));
    vec![
        vec![1081.0, 3337.0],
        vec![23.0],
        vec![184.0],
        vec![0.0, 2.0],
        vec![46.0],
        vec![47.0],
        vec![0.0, 1.0],
        vec![0.0, 1.0],
        vec![10.0, 30.0, 7.0],
        vec![11.5, 23.0],
        vec![71.0],
        vec![3.0, 2.0],
        quadratic.clone(),
        quadratic,
        select_share(45.0 / 47.0),
        vec![45.0],
    ]
}

#[test]
fn every_reducer_settles_exactly_beside_a_device_that_miscalculates() {
    let edges = (0..NODE_COUNT).flat_map(|index| [1, 2, 7].map(|step| (index, (index + step) % NODE_COUNT)));
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Stealth { relative_bias: 1e-4 });
    let mut scenario =
        Scenario::new(Deployment::from_edges(NODE_COUNT, edges, parse_workflow(WORKFLOW).unwrap()))
            .add_readings(0, |index| vec![get_x(index), 3.0 * get_x(index) + 2.0])
            .add_fault(firmware, [CORRUPT_NODE], 0.0, Fault::NEVER_S);
    scenario.readings.retain(|reading| reading.node.0 < CONTRIBUTOR_COUNT);
    let honest_indexes = || (0..NODE_COUNT).filter(|index| *index != CORRUPT_NODE);

    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(1.0);
    let is_settled = simulation
        .wait_until(200.0, |simulation| honest_indexes().all(|index| simulation.is_settled(NodeId(index))));
    assert!(is_settled, "{:#?}", simulation.get_agent(NodeId(0)).unwrap().get_answers());
    for index in honest_indexes() {
        for (stage_index, expected) in list_expected_values(index).into_iter().enumerate() {
            let actual = simulation.get_settled_value(NodeId(index), stage_index).unwrap();
            let is_close =
                actual.iter().zip(&expected).all(|(actual, expected)| (actual - expected).abs() < 1e-9);
            assert!(
                is_close && actual.len() == expected.len(),
                "device {index}, stage {stage_index}: {actual:?}"
            );
        }
    }
}

#[test]
fn dependent_features_are_infeasible_only_without_a_ridge() {
    for (ridge, expected) in [("0", Reason::Infeasible), ("1e-40", Reason::NotConverged)] {
        let workflow = format!(
            "input_window = '1s'\ninput = [{{ name = 'x', minimum = 0, maximum = 1 }}]\n[[stage]]\nname = 'fit'\n\
             processor = 'least_squares'\nfeatures = ['x', 'x']\ntarget = 1\nridge = {ridge}"
        );
        let edges = (0..4).map(|index| (index, (index + 1) % 4));
        let scenario = Scenario::new(Deployment::from_edges(4, edges, parse_workflow(&workflow).unwrap()))
            .add_readings(0, |index| vec![0.1 * f64::from(index + 1)]);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(30.0);
        let agent = simulation.get_agent(NodeId(0)).unwrap();
        for answer in [&agent.get_answers()[0], &agent.get_binding_answers()[0]] {
            assert_eq!(answer.reason, Some(expected), "ridge = {ridge}");
            assert!(answer.detail.as_ref().unwrap().contains("column 1"), "{answer:?}");
        }
    }
}
