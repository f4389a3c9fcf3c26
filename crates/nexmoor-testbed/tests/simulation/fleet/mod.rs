//! Fleet changes in the simulator. Device `k` of the first plan has the input `k`.

mod changes;
mod command_histories;
mod commands;
mod corruption;
mod dropped_inputs;
mod epochs;
mod faults;
mod lineage;
mod log_migration;
mod schedule;
mod state;
mod upgrade;
mod votes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::distribution::TransferMessage;
use nexmoor_core::manifest::Link;
use nexmoor_core::wire::Message;
use nexmoor_core::{Instant, NodeId};
use nexmoor_plan::{Deployment, DeviceSpec};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::support::create_ring;

const DEVICE_COUNT: u32 = 20;
const ROUNDS_PER_MANIFEST: u64 = 1_000_000_000;

fn create_scenario() -> Scenario {
    create_ring(DEVICE_COUNT).add_readings(0, |index| vec![index.into()])
}

/// Returns a scenario in which every two devices are neighbors.
fn create_small_scenario(device_count: u32) -> Scenario {
    let edges = (0..device_count).flat_map(|second| (0..second).map(move |first| (first, second)));
    crate::support::create_scenario(device_count, edges).add_readings(0, |index| vec![index.into()])
}

/// Returns a scenario of 24 devices that stays connected without any six.
fn create_dense_scenario() -> Scenario {
    let edges = (0..24).flat_map(|index| [1, 2, 5, 9].map(|step| (index, (index + step) % 24)));
    crate::support::create_scenario(24, edges).add_readings(0, |index| vec![index.into()])
}

/// Returns a simulation that has settled its first round.
fn start_simulation(scenario: &Scenario, seed: u64) -> Simulation {
    let mut simulation = Simulation::new(scenario, seed).unwrap();
    simulation.run_until(20.0);
    simulation
}

fn add_fault(simulation: &mut Simulation, kind: FaultKind, device: u32, duration_s: f64) {
    let now_s = simulation.get_time_s();
    simulation.inject_fault(&Fault::new(kind, [device], now_s, now_s + duration_s)).unwrap();
}

fn add_partition(simulation: &mut Simulation, sides: [Range<u32>; 2], duration_s: f64) {
    let (sides, now_s) = (sides.map(|side| side.map(NodeId).collect()).into(), simulation.get_time_s());
    let kind = FaultKind::Partition { sides, one_way: false };
    simulation.inject_fault(&Fault::new(kind, [], now_s, now_s + duration_s)).unwrap();
}

/// Stores the manifest with `version` at `devices`, and restarts them, so that they run it at once.
fn restart_under_manifest(simulation: &mut Simulation, version: u32, devices: impl Iterator<Item = u32>) {
    for device in devices {
        assert_eq!(simulation.submit_manifest(NodeId(device), version), Some(Ok(())));
        add_fault(simulation, FaultKind::Crash, device, 0.05);
    }
    simulation.run_for(0.06);
}

/// Returns whether the latest input of `device` is acknowledged.
fn is_acknowledged(simulation: &Simulation, device: u32) -> bool {
    let status = simulation.get_status(NodeId(device)).unwrap();
    status.stored_version.is_some() && status.stored_version == status.acknowledged_version
}

fn add_link(deployment: &mut Deployment, nodes: [u32; 2]) {
    deployment.links.push(Link { nodes: nodes.map(NodeId), ..deployment.links[0] });
}

fn add_device(deployment: &mut Deployment, name: &str, neighbors: [u32; 3]) {
    let node = deployment.devices.len() as u32;
    deployment.devices.push(DeviceSpec { name: name.into(), ..DeviceSpec::default() });
    neighbors.into_iter().for_each(|neighbor| add_link(deployment, [neighbor, node]));
}

fn remove_device(deployment: &mut Deployment, index: u32) {
    deployment.devices.remove(index as usize);
    deployment.links.retain(|link| !link.nodes.contains(&NodeId(index)));
    deployment
        .links
        .iter_mut()
        .flat_map(|link| &mut link.nodes)
        .for_each(|node| node.0 -= u32::from(node.0 > index));
}

/// Gives every device a new group, so that the update has about `byte_count` bytes to transfer.
fn pad_deployment(deployment: &mut Deployment, byte_count: usize) {
    let word_count = byte_count / deployment.devices.len() / 40;
    for device in &mut deployment.devices {
        let get_word =
            |index| nexmoor_core::crypto::Digest::compute("group", &(&device.name, &device.group, index));
        device.group = (0..word_count).map(|index| get_word(index).to_string()).collect();
    }
}

/// Firmware that is honest in rounds, and rewrites the messages of a transfer.
struct TransferFirmware<F>(F);

impl<F: FnMut(TransferMessage) -> Vec<TransferMessage> + Send> OutboundFilter for TransferFirmware<F> {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        vec![message]
    }

    fn filter_transfer_message(&mut self, message: TransferMessage) -> Vec<TransferMessage> {
        self.0(message)
    }
}

/// Returns a counter of the bytes in the transfer messages that the devices send until they switch.
fn count_transfer_bytes(simulation: &mut Simulation) -> Arc<AtomicUsize> {
    let total_bytes = Arc::<AtomicUsize>::default();
    for device in (0..DEVICE_COUNT).map(NodeId) {
        let total_bytes = total_bytes.clone();
        let firmware = TransferFirmware(move |message: TransferMessage| {
            total_bytes.fetch_add(nexmoor_core::crypto::encode_value(&message).len(), Ordering::Relaxed);
            vec![message]
        });
        simulation.update_agent(device, |agent, _| agent.set_outbound_filter(Box::new(firmware)));
    }
    total_bytes
}

/// Plans `deployment`, hands it to `entry`, and returns its version.
fn submit_update(simulation: &mut Simulation, deployment: &Deployment, entry: u32) -> u32 {
    let version = simulation.plan_update(deployment, &[]).unwrap().mesh.get_manifest().version;
    assert_eq!(simulation.submit_manifest(NodeId(entry), version), Some(Ok(())));
    version
}

/// Waits until every running device of `version` has settled its first stage on `expected_value`.
#[track_caller]
fn wait_for_value(simulation: &mut Simulation, version: u32, expected_value: f64, timeout_s: f64) {
    let devices = simulation.list_devices(version).into_iter().map(|device| device.0);
    wait_for_devices(simulation, devices, version, expected_value, timeout_s);
}

/// As [`wait_for_value`], for some `devices`.
#[track_caller]
fn wait_for_devices(
    simulation: &mut Simulation,
    devices: impl Iterator<Item = u32>,
    version: u32,
    expected_value: f64,
    timeout_s: f64,
) {
    let devices: Vec<_> = devices.map(NodeId).collect();
    let is_pending = |simulation: &Simulation, device: NodeId| {
        let value = simulation.get_settled_value(device, 0);
        simulation.get_agent(device).is_some()
            && (simulation.get_manifest_version(device) != version
                || value.is_none_or(|value| (value[0] - expected_value).abs() > 1e-9))
    };
    if !simulation
        .wait_until(timeout_s, |simulation| !devices.iter().any(|device| is_pending(simulation, *device)))
    {
        let device = *devices.iter().find(|device| is_pending(simulation, **device)).unwrap();
        let agent = simulation.get_agent(device).unwrap();
        panic!(
            "{device:?} has {:?} and {:?}; expected {expected_value}",
            agent.get_update_status(),
            agent.get_answers()
        );
    }
}

/// Returns the settled answers of the first stage so far.
fn list_answers(simulation: &Simulation) -> impl Iterator<Item = &AnswerEvent> {
    simulation.get_history().iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.stage_index == 0 && answer.reason.is_none() => Some(answer),
        _ => None,
    })
}

fn get_version(answer: &AnswerEvent) -> u32 {
    (answer.round.0 / ROUNDS_PER_MANIFEST) as u32 + 1
}

/// Asserts that every settled first stage under `version` so far has `expected_value`, and returns their times.
#[track_caller]
fn check_settled_values(simulation: &Simulation, version: u32, expected_value: f64) -> Vec<f64> {
    let mut times = Vec::new();
    for answer in list_answers(simulation).filter(|answer| get_version(answer) == version) {
        assert!((answer.value.as_ref().unwrap()[0] - expected_value).abs() < 1e-9, "{answer:?}");
        times.push(answer.time_s);
    }
    times
}

/// Asserts that no cycle has two binding rounds, and returns the cycle and the manifest version of each.
#[track_caller]
fn list_binding_rounds(simulation: &Simulation) -> Vec<(usize, u32)> {
    let describe_round =
        |answer: &AnswerEvent| Some((answer.binding_cycle?, get_version(answer), answer.round));
    let rounds: BTreeSet<_> = list_answers(simulation).filter_map(describe_round).collect();
    assert!(rounds.iter().is_sorted_by(|first, second| first.0 < second.0), "{rounds:?}");
    rounds.into_iter().map(|(cycle, version, _)| (cycle, version)).collect()
}
