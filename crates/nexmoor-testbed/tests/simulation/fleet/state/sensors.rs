//! A stuck sensor.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::input::InputError;
use nexmoor_plan::{Deployment, parse_workflow};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::super::{add_fault, remove_device, submit_update};

const WORKFLOW: &str = "[[input]]\nname = 'level'\n[[input]]\nname = 'size'\n\
    [[stage]]\nname = 'mean'\nprocessor = 'mean'\nfield = 'level'\n";
const PERIOD_S: f64 = 10.0;

/// Submits a reading of each device in each of `cycle_count` cycles. The last device's sensor is stuck at 0, and the others
/// read about 5. Returns the last device's stored level and its stuck fields.
fn run_cycles(simulation: &mut Simulation, cycle_count: u32) -> (f64, Vec<String>) {
    for _ in 0..cycle_count {
        let level = 5.0 + simulation.get_time_s() * 1e-9;
        for index in 1..6 {
            let _ = simulation.submit_input(NodeId(index), &[if index == 5 { 0.0 } else { level }, 1.0]);
        }
        simulation.run_for(PERIOD_S);
    }
    assert!(simulation.get_agent(NodeId(4)).unwrap().list_stuck_sensors().is_empty());
    let sensors = simulation.get_agent(NodeId(5)).unwrap().list_stuck_sensors();
    (
        simulation.get_status(NodeId(5)).unwrap().input.unwrap()[0],
        sensors.into_iter().map(|sensor| sensor.0).collect(),
    )
}

#[test]
fn a_stuck_sensor_is_reported_and_stays_ignored_after_a_restart_and_a_new_manifest() {
    let mut workflow = parse_workflow(WORKFLOW).unwrap();
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs(2));
    let edges = (0..6).flat_map(|index| (0..index).map(move |other| (other, index)));
    let mut deployment = Deployment::from_edges(6, edges, workflow);
    let mut simulation = Simulation::new(&Scenario::new(deployment.clone()), 1).unwrap();
    assert_eq!(run_cycles(&mut simulation, 140), (0.0, vec![]));
    assert_eq!(run_cycles(&mut simulation, 6), (0.0, vec!["level".into()]));

    let refusal = simulation.submit_suspension(NodeId(1), vec!["5:size".into()]);
    assert_eq!(refusal, Err(InputError::NoMean { field: "size".into(), fields: vec!["level".into()] }));
    simulation.submit_suspension(NodeId(1), vec!["5:level".into()]).unwrap();
    let (level, fields) = run_cycles(&mut simulation, 8);
    assert!((level - 5.0).abs() < 1e-2 && fields.is_empty(), "{level} {fields:?}");

    add_fault(&mut simulation, FaultKind::Crash, 5, 9.9);
    assert!((run_cycles(&mut simulation, 2).0 - 5.0).abs() < 1e-2);
    // Every other device gets a new id.
    remove_device(&mut deployment, 0);
    submit_update(&mut simulation, &deployment, 1);
    assert!((run_cycles(&mut simulation, 20).0 - 5.0).abs() < 1e-2);
    assert_eq!(simulation.get_manifest_version(NodeId(5)), 2);

    simulation.submit_suspension(NodeId(1), Vec::new()).unwrap();
    assert_eq!(run_cycles(&mut simulation, 4).0, 0.0);
}
