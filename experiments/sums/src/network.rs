//! Runs a model in virtual time on the product's links and the testbed's radios.
//!
//! Signatures take their real size on the air, but are not computed: a signed item carries a copy of its sum that
//! firmware cannot alter.

use std::collections::BTreeMap;

use nexmoor_core::link::{LinkEvent, Links, PeerConfig, Priority, SlotKey};
use nexmoor_core::time::Duration;
use nexmoor_core::{Instant, NodeId};
use nexmoor_testbed::fault::{Fault, group_faults_by_node};
use nexmoor_testbed::radio::DeviceRadio;
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::simulator::Percentiles;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::firmware::Firmware;
use crate::problem::{Problem, compute_error};
use crate::{Measurement, SAMPLE_INTERVAL_S, TOLERANCE};

/// A sum of inputs and their count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Item {
    pub key: u32,
    pub sum: f64,
    pub weight: f64,
    pub signed_sum: Option<f64>,
}

impl Item {
    pub fn from_input(key: u32, input: Option<f64>) -> Self {
        Self { key, sum: input.unwrap_or(0.0), weight: f64::from(input.is_some()), signed_sum: None }
    }

    pub fn add_item(&mut self, other: &Self) {
        self.sum += other.sum;
        self.weight += other.weight;
    }

    pub fn to_signed(self) -> Self {
        Self { signed_sum: Some(self.sum), ..self }
    }

    pub fn is_authentic(&self) -> bool {
        self.signed_sum == Some(self.sum)
    }

    pub fn get_mean(&self) -> f64 {
        self.sum / self.weight
    }
}

/// One message to a neighbor.
pub struct Transmission {
    pub receiver: NodeId,
    pub slot_key: SlotKey,
    pub priority: Priority,
    pub items: Vec<Item>,
    /// The message is padded to this length.
    pub min_byte_count: usize,
    /// Whether the sender computed the items, rather than relayed them.
    pub is_computed: bool,
}

impl Transmission {
    /// Returns a relayed message of one item, in the slot of the item's key.
    pub fn new(receiver: NodeId, priority: Priority, item: Item) -> Self {
        let (slot_key, items) = (item.key.into(), vec![item]);
        Self { receiver, slot_key, priority, items, min_byte_count: 0, is_computed: false }
    }
}

/// One device's inputs and outputs during one call of a [`Method`].
pub struct Context {
    pub node: NodeId,
    /// The unacknowledged bytes on the device's links.
    pub pending_bytes: usize,
    pub transmissions: Vec<Transmission>,
    /// Requests another call of [`Method::handle_timeout`].
    pub timeout: Option<Duration>,
}

/// The state of all devices. A call may use only the state of `context.node` and the static plan.
pub trait Method {
    /// Called at the start, and after each requested timeout.
    fn handle_timeout(&mut self, context: &mut Context);
    fn handle_item(&mut self, context: &mut Context, sender: NodeId, item: Item);
    fn get_estimate(&self, node: NodeId) -> Option<f64>;
    /// Returns whether the estimate is final. A method that cannot tell returns `None`, and the run ends when all
    /// estimates are within the tolerance.
    fn is_finished(&self, node: NodeId) -> Option<bool>;
    /// Returns the mean of the inputs that the method should count.
    fn get_exact_mean(&self) -> f64;
}

enum Event {
    Frame { sender: NodeId, frame: Vec<u8> },
    LinkTimeout,
    MethodTimeout,
}

struct Device {
    neighbors: Vec<NodeId>,
    links: Links,
    radio: DeviceRadio,
    firmware: Option<Firmware>,
    link_deadline: Option<Instant>,
}

impl Device {
    fn new(problem: &Problem, node: NodeId, faults: &[&Fault]) -> Self {
        let (mesh, manifest) = (problem.get_mesh(), problem.get_mesh().get_manifest());
        let (mut neighbors, mut peers) = (Vec::new(), Vec::new());
        for neighbor in mesh.get_neighbors(node) {
            let link = manifest.links[neighbor.link_index as usize];
            let public_key = manifest.devices[neighbor.node.to_index()].link_key;
            let expected_delay = Duration::from_secs_f32(link.delay_ms / 1e3);
            peers.push(PeerConfig { public_key, expected_delay, expected_loss: link.loss, hidden_count: 0 });
            neighbors.push(neighbor.node);
        }
        let mut generator = create_generator(problem.seed, "device", node.0.into());
        let secret = problem.plan.device_keys[node.to_index()].link_secret;
        let links = Links::new(manifest.radio, secret, &peers, generator.random(), Instant(0));
        let mut radio = DeviceRadio::new(mesh, node, problem.seed);
        faults.iter().for_each(|fault| radio.add_fault(fault));
        let mode = problem.firmware_modes[node.to_index()].clone();
        let firmware = mode.map(|mode| Firmware { mode, generator, stuck_value: None });
        Self { neighbors, links, radio, firmware, link_deadline: None }
    }

    fn find_peer(&self, neighbor: NodeId) -> usize {
        self.neighbors.iter().position(|node| *node == neighbor).expect("frames travel only on links")
    }

    fn send_transmission(&mut self, now: Instant, mut transmission: Transmission) {
        if let Some(firmware) = &mut self.firmware {
            firmware.alter_transmission(&mut transmission);
        }
        let Transmission { receiver, slot_key, priority, items, min_byte_count, .. } = transmission;
        let mut bytes = nexmoor_core::crypto::encode_value(&items);
        bytes.resize(bytes.len().max(min_byte_count), 0);
        self.links.send_message(now, self.find_peer(receiver), slot_key, priority, bytes.into());
    }
}

#[derive(Default)]
struct EventQueue {
    /// The second part of the key orders simultaneous events by insertion.
    events: BTreeMap<(Instant, u64), (NodeId, Event)>,
    insertion_count: u64,
}

impl EventQueue {
    fn schedule_event(&mut self, time: Instant, node: NodeId, event: Event) {
        self.insertion_count += 1;
        self.events.insert((time, self.insertion_count), (node, event));
    }

    fn pop_event(&mut self, end: Instant) -> Option<(Instant, NodeId, Event)> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 < end)?;
        let ((time, _), (node, event)) = entry.remove_entry();
        Some((time, node, event))
    }
}

fn to_instant(time_s: f64) -> Instant {
    Instant((time_s * 1e6).ceil() as u64)
}

struct Network<M> {
    method: M,
    devices: Vec<Device>,
    queue: EventQueue,
}

impl<M: Method> Network<M> {
    fn run_until(&mut self, end_s: f64) {
        while let Some((now, node, event)) = self.queue.pop_event(to_instant(end_s)) {
            self.handle_event(now, node, event);
        }
    }

    fn handle_event(&mut self, now: Instant, node: NodeId, event: Event) {
        let (device, now_s) = (&mut self.devices[node.to_index()], now.0 as f64 / 1e6);
        let mut context = Context { node, pending_bytes: 0, transmissions: Vec::new(), timeout: None };
        match event {
            Event::Frame { sender, ref frame } => {
                let release_s = device.radio.get_release_time(now_s);
                if release_s > now_s {
                    return self.queue.schedule_event(
                        to_instant(release_s).max(Instant(now.0 + 1)),
                        node,
                        event,
                    );
                }
                device.links.handle_frame(now, device.find_peer(sender), frame);
            }
            Event::LinkTimeout if device.link_deadline.is_some_and(|deadline| deadline != now) => return,
            Event::LinkTimeout => {
                device.link_deadline = None;
                device.links.handle_timeout(now);
            }
            Event::MethodTimeout => {
                context.pending_bytes = device.links.get_pending_bytes();
                self.method.handle_timeout(&mut context);
            }
        }
        while let Some(event) = device.links.poll_event() {
            if let LinkEvent::Message(peer, bytes) = event {
                for item in postcard::from_bytes::<Vec<Item>>(&bytes).expect("links authenticate messages") {
                    self.method.handle_item(&mut context, device.neighbors[peer], item);
                }
            }
        }
        context
            .transmissions
            .into_iter()
            .for_each(|transmission| device.send_transmission(now, transmission));
        if let Some(timeout) = context.timeout {
            self.queue.schedule_event(now + timeout, node, Event::MethodTimeout);
        }
        while let Some((peer, frame)) = device.links.poll_frame(now) {
            // A frame that the radio refuses is a lost frame.
            for delivery in
                device.radio.send_frame(now_s, device.neighbors[peer], frame).into_iter().flatten()
            {
                let event = Event::Frame { sender: node, frame: delivery.frame };
                self.queue.schedule_event(to_instant(delivery.arrival_s), delivery.receiver, event);
            }
        }
        let deadline = device.links.poll_timeout().map(|deadline| deadline.max(Instant(now.0 + 1)));
        if let Some(deadline) = deadline.filter(|new| device.link_deadline.is_none_or(|old| *new < old)) {
            device.link_deadline = Some(deadline);
            self.queue.schedule_event(deadline, node, Event::LinkTimeout);
        }
    }

    fn list_sent_bytes(&self, nodes: &[NodeId]) -> Vec<u64> {
        nodes.iter().map(|node| self.devices[node.to_index()].radio.get_sent_bytes(0)).collect()
    }
}

/// Connects the links during the input window, and then runs `method`. The handshakes' traffic is not counted.
pub fn run_method(problem: &Problem, method: impl Method) -> Measurement {
    const STEPS_PER_SAMPLE: u32 = 10;
    /// Traffic is counted for this long after the last answer, to include acknowledgments and late copies.
    const DRAIN_S: f64 = 2.0;

    let (mesh, nodes) = (problem.get_mesh(), &problem.honest_nodes);
    let faults = group_faults_by_node(&problem.scenario.faults, mesh.get_node_count());
    let devices = mesh.get_nodes().zip(faults).map(|(node, faults)| Device::new(problem, node, &faults));
    let mut network = Network { method, devices: devices.collect(), queue: EventQueue::default() };
    for node in mesh.get_nodes() {
        network.queue.schedule_event(Instant(0), node, Event::LinkTimeout);
        network.queue.schedule_event(to_instant(problem.start_s), node, Event::MethodTimeout);
    }
    network.run_until(problem.start_s);
    let initial_bytes = network.list_sent_bytes(nodes);

    let exact = network.method.get_exact_mean();
    let (mut errors_by_time, mut error, mut time_s) = (Vec::new(), 1.0, None);
    for step in 1.. {
        let elapsed_s = f64::from(step) * SAMPLE_INTERVAL_S / f64::from(STEPS_PER_SAMPLE);
        if problem.start_s + elapsed_s > problem.end_s {
            break;
        }
        network.run_until(problem.start_s + elapsed_s);
        let method = &network.method;
        error = nodes.iter().map(|node| compute_error(method.get_estimate(*node), exact)).fold(0.0, f64::max);
        let is_finished = nodes.iter().all(|node| method.is_finished(*node).unwrap_or(error <= TOLERANCE));
        if is_finished || step % STEPS_PER_SAMPLE == 0 {
            errors_by_time.push([elapsed_s, error]);
        }
        if is_finished {
            time_s = Some(elapsed_s);
            network.run_until(problem.start_s + elapsed_s + DRAIN_S);
            break;
        }
    }
    let final_bytes = network.list_sent_bytes(nodes);
    let sent_bytes = final_bytes.iter().zip(initial_bytes).map(|(end, start)| (end - start) as f64);
    let (flood_s, sent_bytes) = (problem.measure_flood_time(), Percentiles::compute(sent_bytes.collect()));
    Measurement { time_s, flood_s, sent_bytes, error, errors_by_time }
}
