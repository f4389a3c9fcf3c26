//! The scheduled full poll of a region has one leader, and the root waits for it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::super::{PERIOD_S, SHARE, find_ordinary_device, generate_with, has_binding_answers};
use super::{create_dense_ring, list_site_members};
use crate::schedules::{SETTLE_S, drop_items, edit_items};

const WINDOW_END_S: f64 = PERIOD_S + 20.0;

fn start_mesh(mut scenario: Scenario) -> Simulation {
    scenario.deployment.workflow.policy.input_window = Duration::from_secs_f64(WINDOW_END_S - PERIOD_S);
    let options = SimulationOptions { has_waiting_clients: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(2.0 * SETTLE_S);
    assert!(simulation.is_mesh_settled());
    simulation
}

fn get_request_body(item: &Item) -> Option<&RequestBody> {
    if let Item::Request(request) = item { Some(&request.content.body) } else { None }
}

/// As under a spent airtime budget, a client waits in vain for a further round of its cycle.
#[test]
fn an_input_that_has_waited_for_the_next_cycle_recruits_no_second_leader() {
    let mut simulation = start_mesh(create_dense_ring(40));
    let members = list_site_members(&simulation, 0);
    let devices = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| !members.contains(node)));
    let is_extra_batch = |item: &Item| matches!(get_request_body(item), Some(RequestBody::SignBatch { header, .. }) if !header.is_full_poll);
    drop_items(&mut simulation, is_extra_batch);
    for (device, lead_s) in devices.iter().zip([200.0, 80.0, 60.0, 40.0]) {
        simulation.run_until(PERIOD_S - lead_s);
        simulation.submit_input(*device, &[2.0]).unwrap();
    }
    simulation.run_until(PERIOD_S + 1.0);
    // The authors of the polls, and `needs_reply` and `is_for_recipient` of the records with the new reading.
    let observed = Arc::new(Mutex::new((BTreeSet::new(), BTreeSet::new())));
    let shared = observed.clone();
    edit_items(&mut simulation, move |item| {
        let (pollers, flags) = &mut *shared.lock().unwrap();
        match &*item {
            Item::Request(request) if matches!(request.content.body, RequestBody::Poll { .. }) => {
                pollers.insert(request.content.author);
            }
            Item::Record { record, needs_reply, is_for_recipient } => {
                let values = record.content.input.as_ref().and_then(|input| input.reading.values.as_deref());
                flags.extend((values == Some(&[3.0])).then_some((*needs_reply, *is_for_recipient)));
            }
            _ => {}
        }
        !is_extra_batch(item)
    });
    simulation.run_until(WINDOW_END_S - 0.2);
    simulation.submit_input(devices[0], &[3.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, devices[0])));
    assert_eq!(*observed.lock().unwrap(), ([members[0]].into(), [(true, false)].into()));
}

fn check_lost_record(node_count: usize, region_size: &str, seed: u64) {
    let options = GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Calm, node_count, seed) };
    let mut scenario = generate_with(options, &[("region_size", region_size)]);
    let device = find_ordinary_device(Simulation::new(&scenario, 1).unwrap().get_mesh(), 1);
    // The device answers its poll with a provisional record, and the record of its reading is lost.
    scenario.readings.retain(|reading| reading.node != device);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(scenario.get_input_window_s() - 0.2);
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::Record { record, .. } if record.content.node == device),
    );
    simulation.submit_input(device, &[0.25, 1.0, 0.0, 2.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, device)));
    let absent = &simulation.get_agent(device).unwrap().get_binding_answers()[SHARE].absent;
    assert!(absent.iter().all(|node| *node == device), "seed {seed}: {} devices are absent", absent.len());
}

/// The root's wait for the grace time matters only if the other regions are fast, which depends on the mesh.
#[test]
fn a_region_whose_leader_waits_for_one_record_is_not_carried() {
    for (node_count, region_size, seed) in [(150, "50", 1), (300, "100", 2), (300, "100", 3)] {
        check_lost_record(node_count, region_size, seed);
    }
}
