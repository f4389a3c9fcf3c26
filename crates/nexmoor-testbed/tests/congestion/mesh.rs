//! A mesh of bare link layers on the testbed's radio model, with static routes and no protocol above them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nexmoor_core::manifest::Radio;
use nexmoor_core::time::Duration;
use nexmoor_core::{Instant, NodeId};
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::radio::{Channel, Delivery, DeviceRadio, Stations, create_channel};
use nexmoor_testbed::random::{Generator, create_generator};
use nexmoor_testbed::time::{Microseconds, to_microseconds, to_seconds};
use rand::Rng;

use crate::link::{LinkEvent, Links, PeerConfig, Priority};

/// The devices that receive a message.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    /// One device, on a shortest path.
    Unicast(usize),
    /// As `Unicast`, in one slot for each source, so that a newer message replaces an older one.
    Update(usize),
    /// One device, which replies with this many bytes.
    Request(usize, usize),
    /// A device and its nearest ones, this many in all, on the source's shortest-path tree.
    Multicast(usize, usize),
    /// Every device, on every link.
    Flood,
}

pub struct Message {
    source: usize,
    route: Route,
    priority: Priority,
    byte_count: usize,
    send_time: Microseconds,
    visited: BTreeSet<usize>,
    /// The devices that a multicast or flood must visit.
    scope: BTreeSet<usize>,
    /// The time until the last receiver had the message, or until the reply arrived.
    pub latency_s: Option<f64>,
}

enum Event {
    Send(usize),
    Receive(NodeId, Vec<u8>),
    Timeout,
}

struct Station {
    links: Links,
    radio: DeviceRadio,
    neighbors: Vec<usize>,
    deadline: Microseconds,
}

pub struct LinkMesh {
    pub generator: Generator,
    pub messages: Vec<Message>,
    /// The number of [`LinkEvent::Unresponsive`] events. No link is dead, so each is a false alarm.
    pub alarm_count: usize,
    /// The hop count between each two devices.
    pub distances: Vec<Vec<usize>>,
    now: Microseconds,
    stations: Vec<Station>,
    channel: Option<Box<dyn Channel>>,
    events: BTreeMap<(Microseconds, u64), (usize, Event)>,
    event_count: u64,
}

fn compute_distances(stations: &[Station], source: usize) -> Vec<usize> {
    let (mut distances, mut queue) = (vec![usize::MAX; stations.len()], VecDeque::from([(source, 0)]));
    while let Some((node, distance)) = queue.pop_front() {
        if distances[node] == usize::MAX {
            distances[node] = distance;
            queue.extend(stations[node].neighbors.iter().map(|neighbor| (*neighbor, distance + 1)));
        }
    }
    distances
}

/// Returns the neighbor of `node` that is closer to the device whose hop counts are `distances`.
fn find_next_hop(stations: &[Station], distances: &[usize], node: usize) -> Option<usize> {
    stations[node].neighbors.iter().copied().find(|next| distances[*next] < distances[node])
}

impl LinkMesh {
    /// Returns the topology, loss and stalls of a `calm` scenario, 10 s after all devices started their handshakes.
    /// The links are configured with `declared_radio`, and run on `radio`.
    pub fn new(radio: Radio, declared_radio: Radio, node_count: usize, seed: u64) -> Self {
        let options =
            GenerateOptions { cycle_count: 20, ..GenerateOptions::new(Kind::Calm, node_count, seed) };
        let mut scenario = generate_scenario(&options).unwrap();
        scenario.deployment.radio = radio;
        scenario.deployment.workflow.stages.clear();
        let registry = nexmoor_processors::build_registry();
        let plan = build_plan(&scenario.deployment, &registry, KeySource::Seeded(seed)).unwrap();
        let (manifest, mut generator) = (plan.mesh.get_manifest(), create_generator(seed, "link mesh", 0));
        let create_station = |node: NodeId| {
            let neighbors = plan.mesh.get_neighbors(node);
            let peers = neighbors.iter().map(|neighbor| {
                let link = manifest.links[neighbor.link_index as usize];
                PeerConfig {
                    public_key: manifest.devices[neighbor.node.to_index()].link_key,
                    expected_delay: Duration::from_secs_f32(link.delay_ms / 1e3),
                    expected_loss: link.loss,
                    hidden_count: plan.mesh.count_hidden_senders(node, neighbor.node),
                }
            });
            let mut device_radio = DeviceRadio::new(&plan.mesh, node, seed);
            let faults = scenario.faults.iter().filter(|fault| fault.nodes.contains(&node));
            faults.for_each(|fault| device_radio.add_fault(fault));
            let secret = plan.device_keys[node.to_index()].link_secret;
            Station {
                links: Links::new(
                    declared_radio,
                    secret,
                    &peers.collect::<Vec<_>>(),
                    generator.random(),
                    Instant(0),
                ),
                radio: device_radio,
                neighbors: neighbors.iter().map(|neighbor| neighbor.node.to_index()).collect(),
                deadline: 0,
            }
        };
        let stations: Vec<_> = plan.mesh.get_nodes().map(create_station).collect();
        let mut mesh = Self {
            generator,
            messages: Vec::new(),
            alarm_count: 0,
            distances: (0..node_count).map(|source| compute_distances(&stations, source)).collect(),
            now: 0,
            stations,
            channel: create_channel(radio),
            events: BTreeMap::new(),
            event_count: 0,
        };
        (0..node_count).for_each(|node| mesh.schedule_event(0, node, Event::Timeout));
        mesh.run_for(10.0);
        mesh
    }

    pub fn sort_by_distance(&self, origin: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.stations.len()).collect();
        nodes.sort_by_key(|node| self.distances[origin][*node]);
        nodes
    }

    pub fn count_sent_bytes(&self) -> u64 {
        let cycles =
            |station: &Station| (0..20).map(|cycle| station.radio.get_sent_bytes(cycle)).sum::<u64>();
        self.stations.iter().map(cycles).sum()
    }

    /// Schedules a message of at least 8 bytes, `delay_s` from now.
    pub fn schedule_message(
        &mut self,
        delay_s: f64,
        source: usize,
        route: Route,
        priority: Priority,
        byte_count: usize,
    ) {
        let send_time = self.now + to_microseconds(delay_s);
        self.schedule_event(send_time, source, Event::Send(self.messages.len()));
        let trace_path = |node| {
            std::iter::successors(Some(node), |node| {
                find_next_hop(&self.stations, &self.distances[source], *node)
            })
        };
        let scope = match route {
            Route::Multicast(origin, count) => {
                self.sort_by_distance(origin).into_iter().take(count).flat_map(trace_path).collect()
            }
            Route::Flood => (0..self.stations.len()).collect(),
            Route::Unicast(_) | Route::Update(_) | Route::Request(..) => BTreeSet::new(),
        };
        let visited = BTreeSet::new();
        self.messages.push(Message {
            source,
            route,
            priority,
            byte_count,
            send_time,
            visited,
            scope,
            latency_s: None,
        });
    }

    fn schedule_event(&mut self, time: Microseconds, node: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, event));
    }

    fn forward_message(&mut self, node: usize, index: usize, sender: Option<usize>) {
        let (message, station) = (&mut self.messages[index], &mut self.stations[node]);
        if let Route::Request(destination, reply_bytes) = message.route
            && destination == node
        {
            (message.route, message.byte_count) = (Route::Unicast(message.source), reply_bytes);
            message.visited.clear();
        }
        if let Some(peer) = sender.filter(|_| message.route == Route::Flood) {
            station.links.cancel_message(peer, index as u64);
        }
        if !message.visited.insert(node) {
            return;
        }
        if message.route == Route::Unicast(node) || message.visited.len() == message.scope.len() {
            message.latency_s = Some(to_seconds(self.now - message.send_time));
        }
        let key = if let Route::Update(_) = message.route { !message.source } else { index };
        let mut bytes = index.to_le_bytes().to_vec();
        bytes.resize(message.byte_count, 0);
        for (peer, neighbor) in station.neighbors.clone().into_iter().enumerate() {
            let find_next_hop =
                |node, destination: usize| find_next_hop(&self.stations, &self.distances[destination], node);
            let is_next_hop = match message.route {
                Route::Unicast(destination) | Route::Update(destination) | Route::Request(destination, _) => {
                    find_next_hop(node, destination) == Some(neighbor)
                }
                Route::Multicast(..) => {
                    message.scope.contains(&neighbor) && find_next_hop(neighbor, message.source) == Some(node)
                }
                Route::Flood => Some(peer) != sender,
            };
            if is_next_hop {
                let (links, now) = (&mut self.stations[node].links, Instant(self.now as u64));
                links.send_message(now, peer, key as u64, message.priority, bytes[..].into());
            }
        }
    }

    fn handle_event(&mut self, node: usize, event: Event) {
        let (station, now, now_s) =
            (&mut self.stations[node], Instant(self.now as u64), to_seconds(self.now));
        match event {
            Event::Send(index) => self.forward_message(node, index, None),
            Event::Timeout if station.deadline != self.now => return,
            Event::Timeout => station.links.handle_timeout(now),
            Event::Receive(sender, ref frame) => {
                let release_s = station.radio.get_release_time(now_s);
                if release_s > now_s {
                    return self.schedule_event(to_microseconds(release_s), node, event);
                }
                let peer = station.neighbors.iter().position(|neighbor| *neighbor == sender.to_index());
                station.links.handle_frame(now, peer.unwrap(), frame);
            }
        }
        while let Some(event) = self.stations[node].links.poll_event() {
            self.alarm_count += usize::from(matches!(event, LinkEvent::Unresponsive(_)));
            if let LinkEvent::Message(peer, bytes) = event {
                let index = usize::from_le_bytes(*bytes.first_chunk().unwrap());
                if bytes.len() == self.messages[index].byte_count {
                    self.forward_message(node, index, Some(peer));
                }
            }
        }
        while let Some((peer, frame)) = self.stations[node].links.poll_frame(now) {
            let [sender, receiver] =
                [node, self.stations[node].neighbors[peer]].map(|index| NodeId(index as u32));
            if let Some(channel) = &mut self.channel {
                channel.enqueue_frame(self.now, sender, receiver, frame);
            } else if let Ok(deliveries) = self.stations[node].radio.send_frame(now_s, receiver, frame) {
                deliveries.for_each(|delivery| self.deliver_frame(sender, delivery));
            }
        }
        if let Some(deadline) = self.stations[node].links.poll_timeout().map(|time| time.0 as Microseconds)
            && std::mem::replace(&mut self.stations[node].deadline, deadline) != deadline
        {
            assert!(deadline >= self.now, "poll_timeout returned a past time");
            self.schedule_event(deadline, node, Event::Timeout);
        }
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let end = self.now + to_microseconds(duration_s);
        loop {
            let time = self.events.first_key_value().map_or(end, |((time, _), _)| end.min(*time));
            if let Some(mut channel) = self.channel.take_if(|channel| channel.get_next_time() < time) {
                channel.run_until(channel.get_next_time() + 1, self);
                self.channel = Some(channel);
                continue;
            }
            self.now = time;
            if time == end {
                return;
            }
            let (_, (node, event)) = self.events.pop_first().unwrap();
            self.handle_event(node, event);
        }
    }
}

impl Stations for LinkMesh {
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio {
        &mut self.stations[node.to_index()].radio
    }

    fn deliver_frame(&mut self, sender: NodeId, Delivery { arrival_s, receiver, frame }: Delivery) {
        self.schedule_event(to_microseconds(arrival_s), receiver.to_index(), Event::Receive(sender, frame));
    }
}
