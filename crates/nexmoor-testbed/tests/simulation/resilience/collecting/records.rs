//! A binding round holds each connected device's reading of its window.

use std::time::Duration;

use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::super::{MEAN, PERIOD_S, create_regions, create_ring, has_binding_answers, start_settled_mesh};
use super::list_site_members;
use crate::schedules::{SETTLE_S, acknowledge_input, inject_fault, isolate_nodes};

#[test]
fn fast_sensors_displace_no_reading_of_their_region() {
    const BUSY_COUNT: usize = 10;
    let mut scenario = create_regions();
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(20);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    let (busy, quiet) = mesh.get_zone_nodes(mesh.get_regions()[0]).split_at(BUSY_COUNT);
    simulation.run_until(PERIOD_S + 0.5);
    crate::schedules::drop_items_if_sent(&mut simulation, |item| {
        let is_chunk = |dependency: &_| matches!(dependency, nexmoor_core::wire::Dependency::Records(_));
        matches!(item, Item::Fetch(dependencies) if dependencies.iter().any(is_chunk))
    });
    for step in 0..36 {
        busy.iter().for_each(|node| simulation.submit_input(*node, &[f64::from(step)]).unwrap());
        quiet
            .iter()
            .skip(step as usize)
            .step_by(36)
            .for_each(|node| simulation.submit_input(*node, &[2.0]).unwrap());
        simulation.run_for(0.5);
    }
    let observer = *quiet.last().unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, observer)));
    let answer = &simulation.get_agent(observer).unwrap().get_binding_answers()[MEAN];
    let expected = 96 + 34 * busy.len() + quiet.len();
    assert_eq!((answer.value.as_ref().unwrap()[0] * 96.0).round(), expected as f64);
}

#[test]
fn an_answer_to_the_poll_of_an_earlier_cycle_binds_no_cycle() {
    let mut scenario = create_ring(7);
    scenario.deployment.workflow.policy.input_replicas = 0;
    let mut simulation = start_settled_mesh(&scenario);
    let members = list_site_members(&simulation, 0);
    let (observer, device) = (members[0], members[3]);
    simulation.run_until(PERIOD_S - 10.0);
    inject_fault(&mut simulation, FaultKind::Crash, &members[4..], PERIOD_S + 30.0);
    simulation.run_until(PERIOD_S + 30.0);
    isolate_nodes(&mut simulation, &[device], PERIOD_S + 60.0);
    acknowledge_input(&mut simulation, device, 8.0);
    assert!(simulation.wait_until(2.0 * PERIOD_S - 60.0, |mesh| has_binding_answers(mesh, observer)));
    assert_eq!(simulation.get_agent(observer).unwrap().get_binding_answers()[MEAN].value, Some(vec![2.0]));
}
