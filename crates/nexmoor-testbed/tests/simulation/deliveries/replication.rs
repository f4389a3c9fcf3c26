//! Delivery reports reach a recorder that starts later, whatever happens to their device and to its replicas.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::delivery::{DeliveryTime, ReportError, ReportFetch};
use nexmoor_core::wire::Item;
use nexmoor_plan::Deployment;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{
    NOW, create_scenario, deliver_water, fetch_cycles, list_ordinary_devices, list_volumes,
    start_settled_mesh,
};
use crate::schedules::{drop_items, inject_fault, isolate_nodes};

const FOREVER_S: f64 = 1e6;

/// Returns a mesh of 30 at 20 s, a device that holds no reports, and another one for the recorder.
fn start_mesh() -> (Simulation, NodeId, NodeId) {
    let simulation = start_settled_mesh(&create_scenario(30));
    let devices = list_ordinary_devices(&simulation);
    (simulation, devices[0], devices[devices.len() - 1])
}

fn list_current_holders(simulation: &Simulation) -> Vec<NodeId> {
    let holds_reports =
        |node: &NodeId| simulation.get_agent(*node).is_some_and(|agent| agent.count_replica_bytes() > 0);
    simulation.get_mesh().get_nodes().filter(holds_reports).collect()
}

#[test]
fn reports_tell_a_delivery_from_an_unreported_claim_and_from_no_claim() {
    let (mut simulation, device, recorder) = start_mesh();
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_until(80.0);
    simulation.claim_cycle(device, "never reported").unwrap().unwrap();
    simulation.run_until(210.0);
    let cycles = fetch_cycles(&mut simulation, recorder, device);
    let states = cycles.iter().map(|(cycle, delivery)| {
        (*cycle, delivery.granted, delivery.delivered, delivery.unreported, delivery.is_unclaimed)
    });
    assert_eq!(
        Vec::from_iter(states),
        [(0, Some(4.0), 2.5, 0.0, false), (1, Some(4.0), 0.0, 4.0, false), (2, None, 0.0, 0.0, true)]
    );
}

#[test]
fn a_mesh_without_claims_or_faults_sends_no_reports() {
    let (mut simulation, ..) = start_mesh();
    simulation.run_until(300.0);
    assert_eq!(list_current_holders(&simulation), []);
}

#[test]
fn the_reports_of_a_dead_device_outlast_a_wiped_replica_and_a_power_failure() {
    let (mut simulation, device, recorder) = start_mesh();
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_for(10.0);
    let holders = list_current_holders(&simulation);
    assert_eq!(holders.len(), 2);
    inject_fault(&mut simulation, FaultKind::Crash, &[device], FOREVER_S);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &holders[..1], 1.0);
    simulation.run_until(100.0);
    let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| *node != device));
    inject_fault(&mut simulation, FaultKind::Crash, &others, 1.0);
    simulation.run_until(150.0);
    assert_eq!(list_volumes(&fetch_cycles(&mut simulation, recorder, device)), [(0, 2.5)]);
}

#[test]
fn a_replica_acknowledges_only_what_its_archive_has_written() {
    let (mut simulation, device, recorder) = start_mesh();
    let replicas = simulation.get_agent(device).unwrap().list_report_holders();
    inject_fault(&mut simulation, FaultKind::FailingWrites, &replicas, 10.0);
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_for(8.0);
    inject_fault(&mut simulation, FaultKind::Crash, &replicas, 3.0);
    simulation.run_until(150.0);
    assert_eq!(list_volumes(&fetch_cycles(&mut simulation, recorder, device)), [(0, 2.5)]);
}

#[test]
fn outage_water_and_the_reports_of_earlier_boots_arrive_after_a_partition() {
    let (mut simulation, device, recorder) = start_mesh();
    isolate_nodes(&mut simulation, &[device], 200.0);
    deliver_water(&mut simulation, device, 2.5);
    for (time_s, age_s) in [(110.0, 0), (190.0, 20)] {
        inject_fault(&mut simulation, FaultKind::Crash, &[device], 1.0);
        simulation.run_until(time_s);
        let time = DeliveryTime::Age(Duration::from_secs(age_s));
        simulation.report_delivery(device, &format!("outage {time_s}"), 0.25, time).unwrap().unwrap();
    }
    simulation.run_until(330.0);
    assert_eq!(
        list_volumes(&fetch_cycles(&mut simulation, recorder, device)),
        [(0, 2.5), (1, 0.25), (2, 0.25)]
    );
}

#[test]
fn outage_water_of_a_boot_in_1970_is_dated_to_the_last_cycle_on_its_disk_and_then_to_its_true_one() {
    let (mut simulation, device, recorder) = start_mesh();
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_until(62.0);
    isolate_nodes(&mut simulation, &[device], 140.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[device], 10.0);
    simulation.run_for(5.0);
    inject_fault(&mut simulation, FaultKind::ClockReset, &[device], 130.0);
    simulation.run_until(150.0);
    let delivery = simulation.report_delivery(device, "outage", 0.25, NOW).unwrap().unwrap();
    assert_eq!(delivery.cycle, simulation.get_first_cycle() + 1);
    simulation.run_until(330.0);
    assert_eq!(list_volumes(&fetch_cycles(&mut simulation, recorder, device)), [(0, 2.5), (2, 0.25)]);
}

#[test]
fn a_restored_disk_neither_loses_nor_repeats_a_volume() {
    let device = start_mesh().1;
    let scenario =
        create_scenario(30).add_fault(FaultKind::StaleDisk { snapshot_at_s: 20.5 }, [device.0], 100.0, 101.0);
    let mut simulation = start_settled_mesh(&scenario);
    deliver_water(&mut simulation, device, 1.0);
    simulation.run_until(80.0);
    let cycle = simulation.claim_cycle(device, "retried").unwrap().unwrap().cycle;
    simulation.report_delivery(device, "retried", 2.0, NOW).unwrap().unwrap();
    simulation.run_until(140.0);
    let reply = simulation.report_delivery(device, "retried", 2.0, DeliveryTime::Cycle(cycle));
    assert_eq!(reply, Some(Err(ReportError::UnknownClaim)));
    deliver_water(&mut simulation, device, 4.0);
    simulation.run_for(15.0);
    assert_eq!(
        list_volumes(&fetch_cycles(&mut simulation, NodeId(0), device)),
        [(0, 1.0), (1, 2.0), (2, 4.0)]
    );
}

fn remove_devices(deployment: &mut Deployment, devices: &[NodeId]) {
    for device in devices.iter().rev() {
        deployment.devices.remove(device.to_index());
        deployment.links.retain(|link| !link.nodes.contains(device));
        let nodes = deployment.links.iter_mut().flat_map(|link| &mut link.nodes);
        nodes.for_each(|node| node.0 -= u32::from(*node > *device));
    }
}

#[test]
fn a_retired_devices_reports_outlast_the_retirement_of_both_replicas() {
    let (mut simulation, device, recorder) = start_mesh();
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_until(80.0);
    let mut retired = [list_current_holders(&simulation), vec![device]].concat();
    retired.sort();
    let mut deployment = create_scenario(30).deployment;
    remove_devices(&mut deployment, &retired);
    simulation.plan_update(&deployment, &[]).unwrap();
    assert_eq!(simulation.submit_manifest(recorder, 2), Some(Ok(())));
    simulation.claim_cycle(device, "open at the switch").unwrap().unwrap();
    simulation.run_until(270.0);
    assert_eq!(simulation.get_manifest_version(recorder), 2);
    let cycles = fetch_cycles(&mut simulation, recorder, device);
    assert_eq!((list_volumes(&cycles), cycles[&1].unreported), (vec![(0, 2.5)], 4.0));
}

#[test]
fn a_substitute_hands_its_reports_over_when_it_leaves_its_site() {
    let (mut simulation, _, recorder) = start_mesh();
    let planned = simulation.get_agent(recorder).unwrap().list_report_holders();
    inject_fault(&mut simulation, FaultKind::Crash, &planned[..1], 200.0);
    simulation.run_until(205.0);
    let devices = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| *node != planned[0]));
    devices.iter().for_each(|device| _ = deliver_water(&mut simulation, *device, 1.0));
    simulation.run_for(10.0);
    let has_substitute =
        |mesh: &Simulation| list_current_holders(mesh).iter().any(|node| !planned.contains(node));
    assert!(has_substitute(&simulation));
    assert!(simulation.wait_until(300.0, |mesh| !has_substitute(mesh)));
    let reports = simulation.fetch_reports(recorder, &mut ReportFetch::default(), 120.0);
    let verified = reports
        .iter()
        .flat_map(|signed| signed.verify_reports(simulation.get_mesh(), &SoftwareVerifier).unwrap());
    assert_eq!(verified.map(|(_, report)| report.sum_volumes()).sum::<f64>(), 29.0);
}

#[test]
fn a_device_states_the_cycles_that_it_missed_and_the_one_that_it_got_while_absent() {
    let (mut simulation, device, recorder) = start_mesh();
    simulation.run_until(55.0);
    isolate_nodes(&mut simulation, &[device], 150.0);
    simulation.run_until(239.0);
    let cycles = fetch_cycles(&mut simulation, recorder, device);
    let offers = Vec::from_iter(cycles.iter().map(|(cycle, delivery)| (*cycle, delivery.is_offered)));
    assert_eq!(offers, [(1, Some(false)), (2, Some(false)), (3, Some(true))]);
}

#[test]
fn no_report_is_sent_between_the_start_of_a_cycle_and_its_binding_result() {
    let (mut simulation, device, _) = start_mesh();
    simulation.run_until(60.5);
    simulation
        .report_delivery(device, "outage", 1.0, DeliveryTime::Age(Duration::from_secs(5)))
        .unwrap()
        .unwrap();
    let is_bound = |mesh: &Simulation| !mesh.get_agent(device).unwrap().get_binding_answers().is_empty();
    assert!(simulation.wait_until(30.0, is_bound));
    assert_eq!(list_current_holders(&simulation), []);
    assert!(simulation.wait_until(10.0, |mesh| list_current_holders(mesh).len() == 2));
}

#[test]
fn lost_acknowledgments_store_no_report_twice() {
    let (mut simulation, device, recorder) = start_mesh();
    drop_items(&mut simulation, |item| matches!(item, Item::ReportAcknowledgment(_)));
    deliver_water(&mut simulation, device, 2.5);
    simulation.run_until(200.0);
    let mut fetch = ReportFetch::default();
    assert!(list_current_holders(&simulation).len() > 2);
    // The delivery, and each of the two unclaimed cycles that have ended since.
    let signed = simulation.fetch_reports(recorder, &mut fetch, 120.0);
    let verified = signed
        .iter()
        .flat_map(|signed| signed.verify_reports(simulation.get_mesh(), &SoftwareVerifier).unwrap());
    let mut cycles = Vec::from_iter(
        verified.map(|(_, report)| report.list_cycles().max().unwrap() - simulation.get_first_cycle()),
    );
    cycles.sort();
    assert_eq!(cycles, [0, 1, 2]);
    assert_eq!(simulation.fetch_reports(recorder, &mut fetch, 120.0), []);
}
