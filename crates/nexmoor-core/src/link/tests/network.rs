//! A seeded radio model in virtual time. It asserts the frame size limit and the timer contract on every step.

use std::collections::{BTreeMap, VecDeque};
use std::vec::Vec;

use crate::link::{LinkEvent, Links, PeerConfig, Priority, SlotKey, derive_link_public_key};
use crate::manifest::Radio;
use crate::time::{Duration, Instant};

const fn create_radio(bits_per_second: Option<u32>, max_frame_bytes: u16) -> Radio {
    Radio::new(bits_per_second, max_frame_bytes)
}

pub const HEADLINE_RADIO: Radio = create_radio(Some(150_000), 1200);
pub const RADIOS: [Radio; 6] = [
    HEADLINE_RADIO,
    create_radio(Some(50_000), 200),
    create_radio(Some(1_200_000), 1200),
    create_radio(Some(90_000), 256),
    create_radio(Some(250_000), 63),
    create_radio(None, 1200),
];
pub const DELAY: Duration = Duration::from_millis(30);
pub const STALL_DURATION: Duration = Duration::from_millis(300);
const QUEUE_FRAMES: usize = 8;

pub struct Random(blake3::OutputReader);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    pub fn draw_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = std::vec![0; length];
        self.0.fill(&mut bytes);
        bytes
    }

    pub fn draw_fraction(&mut self) -> f64 {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        f64::from(u32::from_le_bytes(bytes)) / 2_f64.powi(32)
    }

    pub fn draw_index(&mut self, end: usize) -> usize {
        (self.draw_fraction() * end as f64) as usize
    }
}

pub struct Node {
    pub links: Links,
    pub neighbors: Vec<usize>,
    /// The loss of frames to each neighbor.
    pub losses: Vec<f64>,
    configs: Vec<PeerConfig>,
    /// The departure times of the frames in the transmitter's queue.
    queue: VecDeque<Instant>,
    stall_end: Instant,
    next_stall: Option<Instant>,
    deadline: Option<Instant>,
    pub events: Vec<(Instant, LinkEvent)>,
    pub sent_bytes: usize,
    pub max_queue_length: usize,
}

pub struct Network {
    pub now: Instant,
    pub random: Random,
    pub nodes: Vec<Node>,
    pub delay: Duration,
    pub jitter: f64,
    /// One frame in ten waits for the receiver's scheduler, for a uniform time up to this one.
    pub max_scheduling_delay: Option<Duration>,
    /// Longer frames are lost.
    pub max_delivered_bytes: usize,
    pub duplicate_probability: f64,
    pub bit_flip_probability: f64,
    pub mean_stall_interval: Option<Duration>,
    /// If set, collects each sent frame with its sender.
    pub capture: Option<Vec<(usize, Vec<u8>)>>,
    /// The links keep the radio that [`Self::new`] has declared.
    pub radio: Radio,
    /// The receiver, its index of the sender and the frame, by arrival time and serial number.
    arrivals: BTreeMap<(Instant, u64), (usize, usize, Vec<u8>)>,
    arrival_count: u64,
}

fn get_secret(node: usize) -> [u8; 32] {
    blake3::hash(&node.to_le_bytes()).into()
}

impl Network {
    /// `edges` holds two nodes and their loss. Peer indices follow the order of the edges.
    pub fn new(radio: Radio, seed: u64, edges: &[(usize, usize, f64)]) -> Self {
        let mut random = Random::new(seed);
        let node_count = edges.iter().map(|edge| edge.0.max(edge.1) + 1).max().unwrap();
        let create_node = |node| {
            let (neighbors, losses): (Vec<_>, Vec<_>) = edges
                .iter()
                .filter(|edge| edge.0 == node || edge.1 == node)
                .map(|edge| (edge.0 + edge.1 - node, edge.2))
                .unzip();
            let create_config = |(neighbor, loss): (&usize, &f64)| PeerConfig {
                hidden_count: 0,
                public_key: derive_link_public_key(&get_secret(*neighbor)),
                expected_delay: DELAY,
                expected_loss: *loss as f32,
            };
            let configs: Vec<_> = neighbors.iter().zip(&losses).map(create_config).collect();
            let links = Links::new(
                radio,
                get_secret(node),
                &configs,
                random.draw_bytes(32).try_into().unwrap(),
                Instant(0),
            );
            Node {
                deadline: links.poll_timeout(),
                links,
                neighbors,
                losses,
                configs,
                queue: VecDeque::new(),
                stall_end: Instant(0),
                next_stall: None,
                events: Vec::new(),
                sent_bytes: 0,
                max_queue_length: 0,
            }
        };
        let nodes = (0..node_count).map(create_node).collect();
        Self {
            now: Instant(0),
            random,
            nodes,
            delay: DELAY,
            jitter: 0.2,
            max_scheduling_delay: None,
            max_delivered_bytes: usize::MAX,
            duplicate_probability: 0.0,
            bit_flip_probability: 0.0,
            mean_stall_interval: None,
            capture: None,
            radio,
            arrivals: BTreeMap::new(),
            arrival_count: 0,
        }
    }

    /// Returns an idle network in which every link has a session, without events or byte counts.
    pub fn connect_nodes(radio: Radio, seed: u64, edges: &[(usize, usize, f64)]) -> Self {
        let mut network = Self::new(radio, seed, edges);
        network.run_until_idle();
        for node in &mut network.nodes {
            assert!((0..node.neighbors.len()).all(|peer| node.links.is_responsive(peer)), "seed {seed}");
            node.events.clear();
            node.sent_bytes = 0;
        }
        network
    }

    pub fn restart_node(&mut self, index: usize) {
        let seed = self.random.draw_bytes(32).try_into().unwrap();
        let node = &mut self.nodes[index];
        node.links = Links::new(self.radio, get_secret(index), &node.configs, seed, self.now);
        node.events.clear();
        self.drive_node(index);
    }

    pub fn stall_node(&mut self, index: usize) {
        self.nodes[index].stall_end = self.now + STALL_DURATION;
    }

    /// Starts the node's random stalls that are due, and returns the end of the last one.
    fn update_stall(&mut self, index: usize) -> Instant {
        let node = &mut self.nodes[index];
        if let Some(mean_interval) = self.mean_stall_interval {
            let mut draw_interval = || mean_interval.mul_f64(-(1.0 - self.random.draw_fraction()).ln());
            let start = node.next_stall.get_or_insert_with(|| self.now + draw_interval());
            while *start <= self.now {
                node.stall_end = *start + STALL_DURATION;
                *start = node.stall_end + draw_interval();
            }
        }
        node.stall_end
    }

    pub fn send_message(
        &mut self,
        node: usize,
        peer: usize,
        key: SlotKey,
        priority: Priority,
        message: &[u8],
    ) {
        self.nodes[node].links.send_message(self.now, peer, key, priority, message.into());
        self.nodes[node].deadline = self.nodes[node].links.poll_timeout();
    }

    pub fn probe_peer(&mut self, node: usize, peer: usize) {
        self.nodes[node].links.probe_peer(self.now, peer, Duration::from_secs(3));
        self.drive_node(node);
    }

    pub fn inject_frame(&mut self, arrival: Instant, node: usize, peer: usize, frame: Vec<u8>) {
        self.arrival_count += 1;
        self.arrivals.insert((arrival, self.arrival_count), (node, peer, frame));
    }

    fn transmit_frame(&mut self, index: usize, peer: usize, mut frame: Vec<u8>) {
        assert!(frame.len() <= self.radio.max_frame_bytes.into());
        let stall_end = self.update_stall(index);
        let node = &mut self.nodes[index];
        node.queue.retain(|departure| *departure > self.now);
        if node.queue.len() == QUEUE_FRAMES {
            return;
        }
        let radio_bytes = frame.len() + usize::from(self.radio.frame_overhead_bytes);
        let airtime =
            self.radio.bits_per_second.map_or(0, |rate| radio_bytes as u64 * 8_000_000 / u64::from(rate));
        let departure =
            node.queue.back().copied().unwrap_or(self.now).max(stall_end) + Duration::from_micros(airtime);
        node.queue.push_back(departure);
        node.max_queue_length = node.max_queue_length.max(node.queue.len());
        node.sent_bytes += radio_bytes;
        let (receiver, loss) = (node.neighbors[peer], node.losses[peer]);
        if let Some(capture) = &mut self.capture {
            capture.push((index, frame.clone()));
        }
        if self.random.draw_fraction() < self.bit_flip_probability {
            let bit = self.random.draw_index(frame.len() * 8);
            frame[bit / 8] ^= 1 << (bit % 8);
        }
        let receiver_peer =
            self.nodes[receiver].neighbors.iter().position(|neighbor| *neighbor == index).unwrap();
        for _ in 0..=usize::from(self.random.draw_fraction() < self.duplicate_probability) {
            if self.random.draw_fraction() >= loss && frame.len() <= self.max_delivered_bytes {
                let delay = self.delay.mul_f64(1.0 + self.jitter * (2.0 * self.random.draw_fraction() - 1.0));
                let scheduling_delay =
                    self.max_scheduling_delay.filter(|_| self.random.draw_fraction() < 0.1);
                let delay = delay
                    + scheduling_delay
                        .map_or(Duration::ZERO, |limit| limit.mul_f64(self.random.draw_fraction()));
                self.inject_frame(departure + delay, receiver, receiver_peer, frame.clone());
            }
        }
    }

    fn collect_events(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        while let Some(event) = node.links.poll_event() {
            node.events.push((self.now, event));
        }
        node.deadline = node.links.poll_timeout();
    }

    fn drive_node(&mut self, index: usize) {
        self.nodes[index].links.handle_timeout(self.now);
        while let Some((peer, frame)) = self.nodes[index].links.poll_frame(self.now) {
            self.transmit_frame(index, peer, frame);
        }
        self.collect_events(index);
        assert!(
            self.nodes[index].deadline.is_none_or(|deadline| deadline > self.now),
            "poll_timeout did not advance"
        );
    }

    /// Handles the next arrival or timer up to `end`. Returns false if there is none.
    fn run_step(&mut self, end: Instant) -> bool {
        let timer = self
            .nodes
            .iter()
            .enumerate()
            .filter_map(|(index, node)| Some((node.deadline?, Some(index))))
            .min();
        let arrival = self.arrivals.first_key_value().map(|((time, _), _)| (*time, None));
        let Some((time, timer_node)) =
            timer.into_iter().chain(arrival).min().filter(|(time, _)| *time <= end)
        else {
            return false;
        };
        self.now = self.now.max(time);
        if let Some(index) = timer_node {
            self.drive_node(index);
            return true;
        }
        let (_, (index, peer, frame)) = self.arrivals.pop_first().unwrap();
        let stall_end = self.update_stall(index);
        if stall_end > self.now {
            self.inject_frame(stall_end, index, peer, frame);
        } else {
            self.nodes[index].links.handle_frame(self.now, peer, &frame);
            self.collect_events(index);
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_step(end) {}
        self.now = end;
    }

    /// Runs until `condition` holds, and returns the elapsed time.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.run_step(start + Duration::from_secs(600)),
                "the condition did not hold within 600 s"
            );
        }
        self.now - start
    }

    /// Runs until no frame is in flight and no timer is set.
    #[track_caller]
    pub fn run_until_idle(&mut self) -> Duration {
        self.run_until(|network| {
            network.arrivals.is_empty() && network.nodes.iter().all(|node| node.deadline.is_none())
        })
    }

    pub fn get_messages(&self, node: usize) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.nodes[node].events.iter().filter_map(|(_, event)| match event {
            LinkEvent::Message(_, message) => Some(&message[..]),
            _ => None,
        })
    }

    pub fn count_events(&self, node: usize, expected: &LinkEvent) -> usize {
        self.nodes[node].events.iter().filter(|(_, event)| event == expected).count()
    }

    pub fn count_sent_bytes(&self) -> usize {
        self.nodes.iter().map(|node| node.sent_bytes).sum()
    }
}
