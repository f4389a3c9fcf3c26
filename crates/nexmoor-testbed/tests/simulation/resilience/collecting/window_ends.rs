//! A binding round counts the last reading of the window, also of a device that reports outside the window.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::super::shards::{create_shards, select_shard};
use super::super::{
    MEAN, PERIOD_S, WINDOW_S, create_regions, create_ring, find_ordinary_device, generate_with,
    has_binding_answers, start_settled_mesh,
};
use crate::schedules::{SETTLE_S, clear_edits, drop_items, edit_messages, inject_fault, observe_messages};
use crate::support::build_mesh;

/// Waits for the binding round, and returns the first field of the input of `device` that it counts.
#[track_caller]
fn wait_for_counted_value(simulation: &mut Simulation, device: NodeId) -> f64 {
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, device)));
    simulation.get_agent(device).unwrap().get_binding_answers()[MEAN].counted_input.as_ref().unwrap()[0]
}

#[test]
fn the_rate_limit_of_a_fast_sensor_delays_no_reading_past_the_window() {
    let (sensors, interval_s) = ([3, 11, 19].map(NodeId), 0.3);
    for seed in 0..3 {
        let mut options = GenerateOptions::new(Kind::Calm, 24, seed);
        (options.medium, options.radio_profile) = (Medium::Hopping, "wisun".into());
        let window_end_s = options.cycle_duration_s + options.input_window_s;
        let mut scenario = generate_with(options, &[]);
        scenario.faults.clear();
        scenario.readings.retain(|reading| reading.cycle == 0 || !sensors.contains(&reading.node));
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        sensors.iter().for_each(|sensor| simulation.set_write_delay(*sensor, 0.15));
        // The reading of index 0 is the last of the window.
        for index in (-100..20).map(f64::from) {
            simulation.run_until(window_end_s + (index - 0.9) * interval_s);
            for sensor in sensors {
                simulation.submit_input(sensor, &[0.3 + index / 1e4, 1.0, 0.0, 4.0]).unwrap();
            }
        }
        for sensor in sensors {
            let value = wait_for_counted_value(&mut simulation, sensor);
            assert!(value >= 0.3, "seed {seed}: {sensor:?} counts with {value}");
        }
    }
}

/// Returns a settled mesh with shards, an ordinary device without a scheduled reading in the second cycle, and its
/// collecting leader.
fn start_shards() -> (Simulation, NodeId, NodeId) {
    let mut scenario = create_shards();
    let planned = Simulation::new(&scenario, 1).unwrap();
    let (shard, members) = select_shard(&planned);
    let device =
        *planned.get_mesh().get_zone_nodes(shard).iter().find(|node| !members.contains(node)).unwrap();
    scenario.readings.retain(|reading| reading.cycle == 0 || reading.node != device);
    (start_settled_mesh(&scenario), device, members[0])
}

#[test]
fn a_record_from_before_the_cycle_does_not_answer_its_poll() {
    // The record is in a batch, in the collecting leader's pool, or on its way when the window starts.
    for lead_s in [1.0, 0.3, 0.02] {
        let (mut simulation, device, _) = start_shards();
        simulation.run_until(PERIOD_S - lead_s);
        simulation.submit_input(device, &[3.0]).unwrap();
        simulation.run_until(PERIOD_S + 1.5);
        // Nobody confirms a device's only record of a window, since the poll repairs its loss.
        drop_items(
            &mut simulation,
            move |item| matches!(item, Item::Record { record, .. } if record.content.node == device),
        );
        simulation.submit_input(device, &[4.0]).unwrap();
        simulation.run_for(0.5);
        clear_edits(&mut simulation);
        assert_eq!(wait_for_counted_value(&mut simulation, device), 4.0, "lead_s: {lead_s}");
    }
}

#[test]
fn the_record_of_a_boot_before_the_cycle_makes_no_device_present() {
    let (mut simulation, device, _) = start_shards();
    simulation.run_until(PERIOD_S - 6.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[device], 0.1);
    simulation.run_for(0.1001);
    // The boot's record reaches the leader only in the window, and its successors are lost.
    let (boot_record, is_delayed) = (OnceLock::new(), Arc::new(AtomicBool::new(true)));
    let is_held = is_delayed.clone();
    let nodes = simulation.get_mesh().get_nodes();
    edit_messages(&mut simulation, nodes, move |message| match message {
        Message::Routed(Envelope { item: Item::Record { record, .. }, .. })
            if record.content.node == device =>
        {
            *record = boot_record.get_or_init(|| record.clone()).clone();
            !is_held.load(Ordering::Relaxed)
        }
        _ => true,
    });
    simulation.run_until(PERIOD_S + 3.5);
    is_delayed.store(false, Ordering::Relaxed);
    simulation.submit_input(device, &[4.0]).unwrap();
    wait_for_counted_value(&mut simulation, NodeId(0));
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[MEAN].absent, [device]);
}

#[test]
fn a_further_reading_counts_although_its_collecting_leader_restarts_after_the_receipt() {
    let (mut simulation, device, leader) = start_shards();
    // The storing leader has the first reading from the early batch.
    for (time_s, value) in [(0.2, 3.0), (WINDOW_S - 0.8, 4.0)] {
        simulation.run_until(PERIOD_S + time_s);
        simulation.submit_input(device, &[value]).unwrap();
    }
    simulation.run_for(0.7);
    inject_fault(&mut simulation, FaultKind::Crash, &[leader], 0.1);
    assert_eq!(wait_for_counted_value(&mut simulation, device), 4.0);
}

/// Returns a collecting leader whose site has its region's storing leader as a later member, and that member.
fn find_overlapping_leaders(mesh: &Mesh) -> Option<(NodeId, NodeId)> {
    let configuration = mesh.get_first_configuration();
    configuration.collecting_sites.iter().find_map(|(shard, site)| {
        let storing_leader = configuration.get_sites(mesh, mesh.get_shard_region(*shard)).0[0].members[0];
        (site.members[1..].contains(&storing_leader) && mesh.get_node_shard(site.members[0]) == *shard)
            .then_some((site.members[0], storing_leader))
    })
}

#[test]
fn a_storing_leader_in_a_collecting_site_takes_the_signed_record_of_that_sites_leader() {
    let plan_ring = |(node_count, shard_size)| {
        let mut scenario = create_ring(node_count);
        let policy = &mut scenario.deployment.workflow.policy;
        (policy.shard_size, policy.max_input_age) = (shard_size, Some(Duration::from_secs(1000)));
        find_overlapping_leaders(&build_mesh(&scenario)).map(|leaders| (scenario, leaders))
    };
    let sizes = (14..48).flat_map(|node_count| [7, 12].map(|shard_size| (node_count, shard_size)));
    let cases = Vec::from_iter(sizes.filter_map(plan_ring).take(4));
    assert!(!cases.is_empty(), "no ring has overlapping leaders");
    for (scenario, (device, storing_leader)) in cases {
        let mut simulation = start_settled_mesh(&scenario);
        simulation.run_until(PERIOD_S + 1.0);
        let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
        simulation.run_for(1.01);
        // A leader whose site does not sign passes its own record on with the signature.
        edit_messages(&mut simulation, [device], |message| {
            !matches!(message, Message::Routed(Envelope { item: Item::Request(signed), .. })
                if matches!(signed.content.body, RequestBody::SignShardBatch { .. }))
        });
        let return_count = Arc::new(AtomicUsize::new(0));
        let counter = return_count.clone();
        observe_messages(&mut simulation, [storing_leader], move |message| {
            if let Message::Routed(Envelope { item: Item::Record { record, .. }, trail, .. }) = message {
                counter.fetch_add(
                    usize::from(trail.is_empty() && record.content.node == device),
                    Ordering::Relaxed,
                );
            }
        });
        simulation.submit_input(device, &[3.0]).unwrap();
        let counted_value = wait_for_counted_value(&mut simulation, device);
        assert_eq!(
            (counted_value, return_count.load(Ordering::Relaxed)),
            (3.0, 0),
            "{} devices",
            nodes.len()
        );
    }
}

#[test]
#[should_panic(expected = "the device is present on its earlier reading")]
fn known_issue_a_further_reading_that_waits_in_a_queue_counts_or_its_device_is_absent() {
    let mut simulation = start_settled_mesh(&create_regions());
    let device = find_ordinary_device(simulation.get_mesh(), 0);
    simulation.run_until(PERIOD_S + 0.5);
    simulation.submit_input(device, &[2.0]).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S - 0.2);
    simulation.set_link_delay(device, 8.0);
    simulation.submit_input(device, &[3.0]).unwrap();
    simulation.run_for(8.0);
    simulation.set_link_delay(device, 0.0);
    let counted_value = wait_for_counted_value(&mut simulation, device);
    let absent = &simulation.get_agent(device).unwrap().get_binding_answers()[MEAN].absent;
    assert!(counted_value == 3.0 || absent.contains(&device), "the device is present on its earlier reading");
}
