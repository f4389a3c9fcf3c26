//! Runs a dataflow on the product's links and radio model, with the scenario's loss and stalls.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use nexmoor_core::link::{LinkEvent, Links, PeerConfig, Priority};
use nexmoor_core::time::Duration;
use nexmoor_core::{Instant, NodeId};
use nexmoor_plan::Plan;
use nexmoor_testbed::radio::{Channel, Delivery, DeviceRadio, Stations, create_channel};
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::time::{Microseconds, to_microseconds, to_seconds};
use rand::Rng;

use crate::dataflow::{Dataflow, TaskId};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Receive(usize, Vec<u8>),
    Timeout,
    Start(TaskId),
    Complete(TaskId),
    Relay(usize, Vec<(usize, Priority)>),
}

struct Device {
    links: Links,
    radio: DeviceRadio,
    neighbors: Vec<usize>,
    deadline: Option<Microseconds>,
    busy_until: Microseconds,
}

pub struct Network {
    now: Microseconds,
    window_end_s: f64,
    devices: Vec<Device>,
    dataflow: Dataflow,
    channel: Option<Box<dyn Channel>>,
    queue: BinaryHeap<Reverse<(Microseconds, u64, usize, Event)>>,
    event_count: u64,
}

impl Network {
    pub fn new(scenario: &Scenario, plan: &Plan) -> Self {
        let (mesh, radio, mut generator) =
            (&plan.mesh, scenario.deployment.radio, create_generator(1, "links", 0));
        let mut devices = Vec::new();
        for node in mesh.get_nodes() {
            let mut peers = Vec::new();
            for neighbor in mesh.get_neighbors(node) {
                let (link, public_key) = (
                    mesh.get_manifest().links[neighbor.link_index as usize],
                    mesh.get_manifest().devices[neighbor.node.to_index()].link_key,
                );
                peers.push(PeerConfig {
                    public_key,
                    expected_delay: Duration::from_secs_f32(link.delay_ms / 1e3),
                    expected_loss: link.loss,
                    hidden_count: mesh.count_hidden_senders(node, neighbor.node),
                });
            }
            devices.push(Device {
                links: Links::new(
                    radio,
                    plan.device_keys[node.to_index()].link_secret,
                    &peers,
                    generator.random(),
                    Instant(0),
                ),
                radio: DeviceRadio::new(mesh, node, 1),
                neighbors: mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node.to_index()).collect(),
                deadline: Some(0),
                busy_until: 0,
            });
        }
        for fault in &scenario.faults {
            fault.nodes.iter().for_each(|node| devices[node.to_index()].radio.add_fault(fault));
        }
        let mut network = Self {
            now: 0,
            window_end_s: 0.0,
            devices,
            dataflow: Dataflow::default(),
            channel: create_channel(radio),
            queue: BinaryHeap::new(),
            event_count: 0,
        };
        (0..network.devices.len()).for_each(|node| network.schedule_event(0, node, Event::Timeout));
        network
    }

    /// Runs `dataflow` until `end_s`. Returns it with its times, and the bytes that each device sent meanwhile.
    pub fn run_dataflow(
        &mut self,
        dataflow: Dataflow,
        window_end_s: f64,
        end_s: f64,
    ) -> (Dataflow, Vec<u64>) {
        let count_bytes =
            |device: &Device| (0..16).map(|cycle| device.radio.get_sent_bytes(cycle)).sum::<u64>();
        let initial_bytes: Vec<_> = self.devices.iter().map(count_bytes).collect();
        for &(time_s, task) in &dataflow.timers {
            self.schedule_event(
                to_microseconds(window_end_s + time_s),
                dataflow.tasks[task].node,
                Event::Start(task),
            );
        }
        (self.dataflow, self.window_end_s) = (dataflow, window_end_s);
        self.run_until(end_s);
        (
            std::mem::take(&mut self.dataflow),
            self.devices
                .iter()
                .zip(initial_bytes)
                .map(|(device, initial)| count_bytes(device) - initial)
                .collect(),
        )
    }

    pub fn run_until(&mut self, end_s: f64) {
        let end = to_microseconds(end_s);
        loop {
            let time = self.queue.peek().map_or(end, |entry| end.min(entry.0.0));
            if let Some(mut channel) = self.channel.take_if(|channel| channel.get_next_time() < time) {
                channel.run_until(channel.get_next_time() + 1, self);
                self.channel = Some(channel);
                continue;
            }
            self.now = time;
            if time == end {
                return;
            }
            let Reverse((_, _, node, event)) = self.queue.pop().unwrap();
            self.handle_event(node, event);
        }
    }

    fn schedule_event(&mut self, time: Microseconds, node: usize, event: Event) {
        self.event_count += 1;
        self.queue.push(Reverse((time.max(self.now), self.event_count, node, event)));
    }

    fn handle_input(&mut self, id: TaskId, cause: TaskId) {
        let task = &mut self.dataflow.tasks[id];
        if task.missing_count == 0 {
            return;
        }
        task.missing_count -= 1;
        if task.missing_count == 0 {
            task.cause = Some(cause);
            let (node, delay_s) = (task.node, task.delay_s);
            if delay_s + task.processor_s == 0.0 {
                self.complete_task(id)
            } else {
                self.schedule_event(self.now + to_microseconds(delay_s), node, Event::Start(id))
            }
        }
    }

    fn complete_task(&mut self, id: TaskId) {
        let task = &mut self.dataflow.tasks[id];
        task.end_s = Some(to_seconds(self.now) - self.window_end_s);
        let (node, messages, successors) =
            (task.node, std::mem::take(&mut task.messages), std::mem::take(&mut task.successors));
        messages.into_iter().for_each(|index| self.handle_message(node, index, None));
        successors.into_iter().for_each(|successor| self.handle_input(successor, id));
    }

    fn handle_message(&mut self, node: usize, index: usize, sender: Option<usize>) {
        let message = &mut self.dataflow.messages[index];
        let (destination, source, processor_s) =
            (message.destinations.remove(&node), message.source, message.relay_processor_s);
        if let Some(mut hops) = message.forwarding.remove(&node) {
            hops.retain(|hop| Some(hop.0) != sender);
            if processor_s > 0.0 {
                self.occupy_processor(node, processor_s, Event::Relay(index, hops))
            } else {
                self.relay_message(node, index, hops)
            }
        }
        if let Some(task) = destination {
            self.handle_input(task, source);
        }
    }

    fn relay_message(&mut self, node: usize, index: usize, hops: Vec<(usize, Priority)>) {
        let (message, device) = (&self.dataflow.messages[index], &mut self.devices[node]);
        for (next, priority) in hops {
            let mut bytes = (index as u32).to_le_bytes().to_vec();
            bytes.resize(message.byte_count + message.item_bytes.get(&next).unwrap_or(&0), 0);
            let peer = device
                .neighbors
                .iter()
                .position(|neighbor| *neighbor == next)
                .expect("a route uses a missing link");
            device.links.send_message(Instant(self.now as u64), peer, index as u64, priority, bytes.into());
        }
    }

    fn occupy_processor(&mut self, node: usize, processor_s: f64, event: Event) {
        self.devices[node].busy_until = self.now + to_microseconds(processor_s);
        self.schedule_event(self.devices[node].busy_until, node, event);
    }

    fn handle_event(&mut self, node: usize, event: Event) {
        let (device, now, now_s) = (&mut self.devices[node], Instant(self.now as u64), to_seconds(self.now));
        if event == Event::Timeout && device.deadline.is_none_or(|deadline| deadline > self.now) {
            return;
        }
        if device.busy_until > self.now && !matches!(event, Event::Complete(_) | Event::Relay(..)) {
            let time = device.busy_until;
            return self.schedule_event(time, node, event);
        }
        match event {
            Event::Timeout => {
                device.deadline = None;
                device.links.handle_timeout(now);
            }
            Event::Start(task) => {
                return self.occupy_processor(
                    node,
                    self.dataflow.tasks[task].processor_s,
                    Event::Complete(task),
                );
            }
            Event::Complete(task) => self.complete_task(task),
            Event::Relay(index, hops) => self.relay_message(node, index, hops),
            Event::Receive(sender, ref frame) => {
                let release = to_microseconds(device.radio.get_release_time(now_s));
                if release > self.now + 1 {
                    return self.schedule_event(release, node, event);
                }
                let peer = device.neighbors.iter().position(|neighbor| *neighbor == sender).unwrap();
                device.links.handle_frame(now, peer, frame);
            }
        }
        while let Some(event) = self.devices[node].links.poll_event() {
            if let LinkEvent::Message(peer, bytes) = event {
                let index = u32::from_le_bytes(*bytes.first_chunk().unwrap());
                self.devices[node].links.cancel_message(peer, index.into());
                self.handle_message(node, index as usize, Some(self.devices[node].neighbors[peer]));
            }
        }
        while let Some((peer, frame)) = self.devices[node].links.poll_frame(now) {
            let [sender, receiver] =
                [node, self.devices[node].neighbors[peer]].map(|index| NodeId(index as u32));
            if let Some(channel) = &mut self.channel {
                channel.enqueue_frame(self.now, sender, receiver, frame);
            } else if let Ok(deliveries) = self.devices[node].radio.send_frame(now_s, receiver, frame) {
                deliveries.for_each(|delivery| self.deliver_frame(sender, delivery));
            }
        }
        let deadline = self.devices[node].links.poll_timeout().map(|time| time.0 as Microseconds);
        if std::mem::replace(&mut self.devices[node].deadline, deadline) != deadline
            && let Some(deadline) = deadline
        {
            self.schedule_event(deadline, node, Event::Timeout);
        }
    }
}

impl Stations for Network {
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio {
        &mut self.devices[node.to_index()].radio
    }

    fn deliver_frame(&mut self, sender: NodeId, Delivery { arrival_s, receiver, frame }: Delivery) {
        self.schedule_event(
            to_microseconds(arrival_s),
            receiver.to_index(),
            Event::Receive(sender.to_index(), frame),
        );
    }
}
