//! A stuck sensor.

use std::time::Duration;

use nexmoor_core::input::InputError;
use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::{NodeId, Reason};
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

fn create_deployment() -> Deployment {
    let mut workflow = parse_workflow(WORKFLOW).unwrap();
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs(2));
    let edges = (0..6).flat_map(|index| (0..index).map(move |other| (other, index)));
    Deployment::from_edges(6, edges, workflow)
}

#[test]
fn a_stuck_sensor_is_reported_by_a_device_that_restarts_often() {
    let mut simulation = Simulation::new(&Scenario::new(create_deployment()), 1).unwrap();
    for _ in 0..2 {
        assert_eq!(run_cycles(&mut simulation, 65), (0.0, vec![]));
        add_fault(&mut simulation, FaultKind::Crash, 5, 9.9);
    }
    assert_eq!(run_cycles(&mut simulation, 20), (0.0, vec!["level".into()]));
}

#[test]
fn a_stuck_sensor_is_reported_and_stays_ignored_after_a_restart_and_a_new_manifest() {
    let mut deployment = create_deployment();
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

/// Ignores the last device's sensor, and restarts that device with `kind` at the start of a cycle. Its first reading since
/// the command precedes its first answer. Returns the levels that it has counted in its answers since then.
fn list_counted_levels_after_restart(kind: FaultKind) -> Vec<f64> {
    let mut simulation = Simulation::new(&Scenario::new(create_deployment()), 1).unwrap();
    run_cycles(&mut simulation, 2);
    simulation.submit_suspension(NodeId(1), vec!["5:level".into()]).unwrap();
    simulation.run_for(PERIOD_S);
    add_fault(&mut simulation, kind, 5, 0.5);
    simulation.run_for(0.5001);
    simulation.submit_input(NodeId(5), &[0.0, 1.0]).unwrap();
    let mut levels = Vec::new();
    for _ in 0..2000 {
        simulation.run_for(PERIOD_S / 1000.0);
        let answer = &simulation.get_agent(NodeId(5)).unwrap().get_answers()[0];
        levels.extend(answer.counted_input.as_ref().map(|input| input[0]));
    }
    levels.dedup();
    levels
}

#[test]
fn an_ignored_reading_does_not_count_after_a_restart() {
    let levels = list_counted_levels_after_restart(FaultKind::Crash);
    assert!(!levels.is_empty() && levels.iter().all(|level| (level - 4.0).abs() < 1e-2), "{levels:?}");
}

#[test]
fn a_wiped_device_replaces_an_ignored_reading_after_its_first_round() {
    let levels = list_counted_levels_after_restart(FaultKind::WipeDisk);
    assert!((levels.last().unwrap() - 4.0).abs() < 1e-2, "{levels:?}");
}

#[test]
fn the_first_reading_of_a_boot_counts_if_the_device_was_off_while_the_operator_stopped_ignoring_it() {
    let mut simulation = Simulation::new(&Scenario::new(create_deployment()), 1).unwrap();
    run_cycles(&mut simulation, 2);
    simulation.submit_suspension(NodeId(1), vec!["5:level".into()]).unwrap();
    assert!(run_cycles(&mut simulation, 3).0 > 4.0);
    add_fault(&mut simulation, FaultKind::Crash, 5, 3.0 * PERIOD_S);
    simulation.run_for(1.0);
    simulation.submit_suspension(NodeId(1), Vec::new()).unwrap();
    simulation.run_for(3.0 * PERIOD_S - 0.9999);
    simulation.submit_input(NodeId(5), &[9.0, 1.0]).unwrap();
    simulation.run_for(3.0 * PERIOD_S);
    let answer = &simulation.get_agent(NodeId(5)).unwrap().get_answers()[0];
    assert_eq!((answer.reason, answer.counted_input.as_ref().unwrap()[0]), (None, 9.0));
}

/// Returns a mesh that ignores the last device's sensor, and counts the mean in its place.
fn start_with_ignored_sensor(deployment: Deployment) -> Simulation {
    let mut simulation = Simulation::new(&Scenario::new(deployment), 1).unwrap();
    run_cycles(&mut simulation, 2);
    simulation.submit_suspension(NodeId(1), vec!["5:level".into()]).unwrap();
    assert!(run_cycles(&mut simulation, 3).0 > 3.9);
    simulation
}

/// Asserts that no round of three cycles counts the last device's level of 0, and that its size of 2 counts in the end.
#[track_caller]
fn assert_only_size_counts(simulation: &mut Simulation) {
    let get_input =
        |mesh: &Simulation| mesh.get_agent(NodeId(5)).unwrap().get_answers()[0].counted_input.clone();
    let has_counted =
        simulation.wait_until(3.0 * PERIOD_S, |mesh| get_input(mesh).is_some_and(|input| input[0] < 3.9));
    assert!(!has_counted, "the ignored reading has counted");
    assert!(simulation.is_mesh_settled());
    assert_eq!(get_input(simulation).unwrap()[1], 2.0);
}

#[test]
fn no_round_counts_the_ignored_reading_of_a_wiped_device() {
    for has_replicas in [true, false] {
        let mut deployment = create_deployment();
        if !has_replicas {
            deployment.workflow.policy.input_replicas = 0;
        }
        let mut simulation = start_with_ignored_sensor(deployment);
        add_fault(&mut simulation, FaultKind::WipeDisk, 5, 0.5);
        simulation.run_for(0.5001);
        simulation.submit_input(NodeId(5), &[0.0, 2.0]).unwrap();
        assert_only_size_counts(&mut simulation);
    }
}

#[test]
fn no_round_counts_an_ignored_reading_from_a_device_that_was_cut_off_during_the_command() {
    for has_restart in [false, true] {
        let mut simulation = Simulation::new(&Scenario::new(create_deployment()), 1).unwrap();
        run_cycles(&mut simulation, 2);
        simulation.submit_input(NodeId(5), &[5.0, 1.0]).unwrap();
        simulation.run_for(PERIOD_S);
        crate::schedules::isolate_nodes(&mut simulation, &[NodeId(5)], 2.0 * PERIOD_S);
        simulation.submit_suspension(NodeId(1), vec!["5:level".into()]).unwrap();
        simulation.run_for(1.5 * PERIOD_S);
        simulation.submit_input(NodeId(5), &[0.0, 2.0]).unwrap();
        if has_restart {
            simulation.run_for(1.0);
            add_fault(&mut simulation, FaultKind::Crash, 5, 0.5);
            simulation.run_for(0.6);
        }
        assert_only_size_counts(&mut simulation);
    }
}

#[test]
fn a_weak_device_that_never_settles_replaces_an_ignored_reading() {
    let mut deployment = create_deployment();
    deployment.workflow.policy.weak_nodes = WeakNodePolicy::AlwaysPartial;
    deployment.links.retain(|link| !link.nodes.contains(&NodeId(5)) || link.nodes.contains(&NodeId(0)));
    let simulation = start_with_ignored_sensor(deployment);
    let answer = &simulation.get_agent(NodeId(5)).unwrap().get_answers()[0];
    assert_eq!(answer.reason, Some(Reason::WeakTopology));
    assert!(answer.counted_input.as_ref().unwrap()[0] > 3.9);
}
