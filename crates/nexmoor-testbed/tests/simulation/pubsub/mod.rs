//! Application pubsub in the simulator. [`PubsubRun`] checks the promises on every delivery.

mod delivery;
mod expiry;
mod load;
mod versions;

use std::collections::BTreeMap;

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::pubsub::{PubsubError, SubscriptionStatus, TagValue};
use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Event, Instant, NodeId, Version};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use crate::support::create_ring;

/// Far below what one second of queued updates would take.
const MAX_PENDING_BYTES: usize = 16 * 1024;

/// A subscriber, a publisher and a tag.
type Subscription = (u32, u32, &'static str);

struct Received {
    time_s: f64,
    version: Version,
    value_index: usize,
    age_s: f64,
}

/// A simulation in which each value is its index in `published`.
struct PubsubRun {
    simulation: Simulation,
    seed: u64,
    /// The time, publisher and tag of each value.
    published: Vec<(f64, u32, &'static str)>,
    latest_versions: BTreeMap<(u32, &'static str), Version>,
    /// The subscriptions that a client keeps reading.
    subscriptions: Vec<Subscription>,
    received: BTreeMap<Subscription, Vec<Received>>,
    checked_event_count: usize,
    next_read_s: f64,
    /// The length to which each value is padded.
    value_byte_count: usize,
}

fn create_mesh(node_count: u32, loss: f32) -> Scenario {
    let mut scenario = create_ring(node_count);
    scenario.deployment.links.iter_mut().for_each(|link| link.loss = loss);
    scenario
}

pub fn create_value(bytes: &[u8]) -> TagValue {
    TagValue { is_json: false, bytes: bytes.into() }
}

fn is_pubsub(message: &Message) -> bool {
    matches!(message, Message::Routed(Envelope { item: Item::Pubsub(_), .. }))
}

/// Alters the pubsub messages that a device sends, and no others.
struct PubsubFilter<F>(F);

impl<F: FnMut(NodeId, Message) -> Vec<Message> + Send> OutboundFilter for PubsubFilter<F> {
    fn filter_message(&mut self, _: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        if is_pubsub(&message) { self.0(neighbor, message) } else { vec![message] }
    }
}

impl PubsubRun {
    fn new(scenario: &Scenario, seed: u64) -> Self {
        let options = SimulationOptions {
            max_pending_bytes: MAX_PENDING_BYTES,
            counts_messages: true,
            ..SimulationOptions::new(seed)
        };
        Self {
            simulation: Simulation::with_options(scenario, options).unwrap(),
            seed,
            published: Vec::new(),
            latest_versions: BTreeMap::new(),
            subscriptions: Vec::new(),
            received: BTreeMap::new(),
            checked_event_count: 0,
            next_read_s: 0.0,
            value_byte_count: 8,
        }
    }

    fn inject_fault(&mut self, kind: FaultKind, nodes: impl IntoIterator<Item = u32>, duration_s: f64) {
        let now_s = self.simulation.get_time_s();
        self.simulation.inject_fault(&Fault::new(kind, nodes, now_s, now_s + duration_s)).unwrap();
    }

    fn set_filter(&mut self, node: u32, alter: impl FnMut(NodeId, Message) -> Vec<Message> + Send + 'static) {
        self.simulation
            .update_agent(NodeId(node), |agent, _| agent.set_outbound_filter(Box::new(PubsubFilter(alter))));
    }

    /// Returns the value's index, or `None` if the agent does not run.
    fn publish_value(&mut self, publisher: u32, tag: &'static str) -> Option<usize> {
        let (index, seed) = (self.published.len(), self.seed);
        let mut bytes = (index as u64).to_le_bytes().to_vec();
        bytes.resize(self.value_byte_count, 0);
        let value = create_value(&bytes);
        let version = self
            .simulation
            .update_agent(NodeId(publisher), |agent, now| agent.publish_value(now, tag, value))?;
        self.published.push((self.simulation.get_time_s(), publisher, tag));
        if let Some(version) = version.unwrap() {
            let previous = self.latest_versions.insert((publisher, tag), version);
            assert!(
                previous < Some(version),
                "seed {seed}: {publisher} published {version:?} after {previous:?}"
            );
        }
        Some(index)
    }

    fn read_subscription(
        &mut self,
        (subscriber, publisher, tag): Subscription,
    ) -> Option<Result<SubscriptionStatus, PubsubError>> {
        self.simulation.update_agent(NodeId(subscriber), |agent, now| {
            agent.subscribe_to_tag(now, NodeId(publisher), tag)
        })
    }

    fn add_subscription(&mut self, subscription: Subscription) {
        self.subscriptions.push(subscription);
        self.received.entry(subscription).or_default();
        self.read_subscription(subscription).transpose().unwrap();
    }

    fn run_for(&mut self, duration_s: f64) {
        let end_s = self.simulation.get_time_s() + duration_s;
        while self.next_read_s < end_s {
            self.simulation.run_until(self.next_read_s);
            self.next_read_s += 0.5;
            for subscription in self.subscriptions.clone() {
                self.read_subscription(subscription).transpose().unwrap();
            }
        }
        self.simulation.run_until(end_s);
        self.check_deliveries();
    }

    fn check_deliveries(&mut self) {
        let events = self.simulation.get_other_events();
        for (time_s, node, event) in &events[self.checked_event_count..] {
            let Event::Delivery(delivery) = event else { continue };
            let context = || format!("seed {}: {node:?} at {time_s} s: {delivery:?}", self.seed);
            assert_eq!(delivery.value.bytes.len(), self.value_byte_count);
            let value_index = u64::from_le_bytes(delivery.value.bytes[..8].try_into().unwrap()) as usize;
            let (published_s, publisher, tag) = self.published[value_index];
            assert_eq!((delivery.publisher.0, delivery.tag.as_str()), (publisher, tag), "{}", context());
            let age_s = delivery.age.as_secs_f64();
            assert!(age_s >= time_s - published_s - 1e-5, "the age is too low: {}", context());
            let history = self.received.get_mut(&(node.0, publisher, tag)).unwrap();
            if let Some(previous) = history.last() {
                let is_newer = delivery.version > previous.version && value_index >= previous.value_index;
                let is_repeated = (delivery.version, value_index) == (previous.version, previous.value_index);
                assert!(is_newer || is_repeated, "older than {:?}: {}", previous.version, context());
            }
            history.push(Received { time_s: *time_s, version: delivery.version, value_index, age_s });
        }
        self.checked_event_count = events.len();
    }

    /// Runs until every subscription has its tag's newest value, and returns the time that took.
    #[track_caller]
    fn wait_for_newest_values(&mut self, timeout_s: f64) -> f64 {
        let start_s = self.simulation.get_time_s();
        let mut pending = self.subscriptions.clone();
        loop {
            pending.retain(|subscription @ (_, publisher, tag)| {
                let newest_index =
                    self.published.iter().rposition(|value| (value.1, value.2) == (*publisher, *tag));
                self.received[subscription].last().map(|received| received.value_index) != newest_index
            });
            let elapsed_s = self.simulation.get_time_s() - start_s;
            if pending.is_empty() {
                return elapsed_s;
            }
            assert!(elapsed_s < timeout_s, "seed {}: {pending:?} lack the newest value", self.seed);
            self.run_for(0.01);
        }
    }

    /// Returns the number and the bytes of the messages since the previous call whose kind contains `text`.
    fn take_message_count(&mut self, text: &str) -> (u64, u64) {
        let counts =
            self.simulation.take_message_counts().into_iter().filter(|(kind, _)| kind.contains(text));
        counts.fold((0, 0), |total, (_, count)| (total.0 + count.message_count, total.1 + count.byte_count))
    }
}
