//! The `hopping` and `shared` media against their stated rules.

use std::collections::BTreeMap;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::radio::{Channel, Delivery, DeviceRadio, FrameOutcome, Stations, create_channel};

use crate::support::{build_mesh, create_scenario};

const TRIAL_COUNT: usize = 2000;
/// With 24 bytes of overhead it takes 16 ms, which exceeds the longest first backoff.
const FRAME_BYTES: usize = 276;

struct Network {
    radios: Vec<DeviceRadio>,
    deliveries: Vec<Delivery>,
    outcome_counts: BTreeMap<FrameOutcome, usize>,
}

impl Stations for Network {
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio {
        &mut self.radios[node.to_index()]
    }

    fn deliver_frame(&mut self, _: NodeId, delivery: Delivery) {
        self.deliveries.push(delivery);
    }

    fn record_attempt(&mut self, _: NodeId, outcome: FrameOutcome) {
        *self.outcome_counts.entry(outcome).or_default() += 1;
    }
}

impl Network {
    /// Asserts the mean number of attempts with `outcome` in a trial.
    #[track_caller]
    fn assert_rate(&self, outcome: FrameOutcome, expected: f64) {
        let rate = self.outcome_counts.get(&outcome).map_or(0.0, |count| *count as f64 / TRIAL_COUNT as f64);
        assert!((rate - expected).abs() <= 0.15 * expected, "{:?}; expected {expected}", self.outcome_counts);
    }
}

fn create_network(
    medium: Medium,
    mac_retry_count: u8,
    loss: f32,
    edges: &[(u32, u32)],
) -> (Network, Box<dyn Channel>) {
    let node_count = edges.iter().map(|edge| edge.1 + 1).max().unwrap();
    let mut scenario = create_scenario(node_count, edges.iter().copied());
    scenario.deployment.links.iter_mut().for_each(|link| (link.loss, link.delay_ms) = (loss, 0.0));
    scenario.deployment.radio = Radio { medium, mac_retry_count, ..scenario.deployment.radio };
    let mesh = build_mesh(&scenario);
    let radios = mesh.get_nodes().map(|node| DeviceRadio::new(&mesh, node, 1)).collect();
    let network = Network { radios, deliveries: Vec::new(), outcome_counts: BTreeMap::new() };
    (network, create_channel(scenario.deployment.radio).unwrap())
}

/// Once a second, enqueues one frame for each pair of a sender and a receiver.
fn run_trials((mut network, mut channel): (Network, Box<dyn Channel>), pairs: &[(u32, u32)]) -> Network {
    for time in (0..TRIAL_COUNT as i64).map(|index| index * 1_000_000) {
        for &(sender, receiver) in pairs {
            channel.enqueue_frame(time, NodeId(sender), NodeId(receiver), vec![0; FRAME_BYTES]);
        }
        channel.run_until(time + 1_000_000, &mut network);
    }
    network
}

const CHAIN: [(u32, u32); 3] = [(0, 1), (1, 2), (2, 3)];

#[test]
fn a_single_frame_takes_a_backoff_the_turnaround_and_its_airtime() {
    let network = run_trials(create_network(Medium::Shared, 0, 0.0, &CHAIN), &[(0, 1)]);
    let times_us: std::collections::BTreeSet<_> =
        network.deliveries.iter().map(|delivery| (delivery.arrival_s.fract() * 1e6).round() as u32).collect();
    assert_eq!(times_us, (0..8).map(|unit_count| 1160 * unit_count + 200 + 16_000).collect());
}

#[test]
fn hidden_senders_collide_at_a_common_receiver() {
    for medium in [Medium::Hopping, Medium::Shared] {
        let network = run_trials(create_network(medium, 0, 0.0, &CHAIN), &[(0, 1), (2, 1)]);
        network.assert_rate(FrameOutcome::Collision, 2.0);
        assert!(network.deliveries.is_empty());
        assert_eq!(network.radios[0].get_sent_bytes(0), 60 * 300);
    }
}

#[test]
fn a_frame_to_another_receiver_interferes_only_on_the_shared_medium() {
    for (medium, expected) in [(Medium::Hopping, 0.0), (Medium::Shared, 1.0)] {
        let network = run_trials(create_network(medium, 0, 0.0, &CHAIN), &[(0, 1), (2, 3)]);
        network.assert_rate(FrameOutcome::Collision, expected);
        network.assert_rate(FrameOutcome::Received, 2.0 - expected);
    }
}

#[test]
fn carrier_sense_fails_on_equal_backoffs_and_on_other_channels() {
    // Two of eight backoffs are equal with probability 1/8.
    for (medium, pairs, expected) in [
        (Medium::Hopping, [(0, 1), (1, 0)], 0.25),
        // Device 0 does not hear the frame to device 2, which starts no later with probability 9/16.
        (Medium::Hopping, [(0, 1), (1, 2)], 0.5625),
        (Medium::Shared, [(0, 1), (1, 2)], 0.125),
    ] {
        let network = run_trials(create_network(medium, 0, 0.0, &CHAIN), &pairs);
        network.assert_rate(FrameOutcome::ReceiverTransmitting, expected);
    }
    let triangle = create_network(Medium::Hopping, 0, 0.0, &[(0, 1), (0, 2), (1, 2)]);
    run_trials(triangle, &[(0, 2), (1, 2)]).assert_rate(FrameOutcome::Collision, 0.25);
}

#[test]
fn a_busy_channel_and_a_full_queue_drop_frames() {
    let pairs = [[(0, 1); 9], [(1, 0); 9]].concat();
    let network = run_trials(create_network(Medium::Shared, 0, 0.0, &CHAIN), &pairs);
    assert_eq!(network.outcome_counts[&FrameOutcome::QueueFull], 2 * TRIAL_COUNT);
    assert!(network.outcome_counts[&FrameOutcome::ChannelAccessFailure] > 0);
    assert_eq!(network.outcome_counts.values().sum::<usize>(), pairs.len() * TRIAL_COUNT);
}

#[test]
fn mac_retries_deliver_a_frame_once_and_repeat_it_until_an_acknowledgment_arrives() {
    let network = run_trials(create_network(Medium::Hopping, 7, 0.2, &CHAIN), &[(0, 1)]);
    assert_eq!(network.deliveries.len(), TRIAL_COUNT);
    // An attempt succeeds with probability 0.8 in each direction.
    network.assert_rate(FrameOutcome::Received, 1.0 / 0.8);
    network.assert_rate(FrameOutcome::LinkLoss, 0.2 / 0.64);
    let receiver_bytes: u64 = (0..40).map(|cycle| network.radios[1].get_sent_bytes(cycle)).sum();
    assert_eq!(receiver_bytes, 70 * network.outcome_counts[&FrameOutcome::Received] as u64);
}

#[test]
fn a_killed_device_sends_no_mac_acknowledgment() {
    let (mut network, channel) = create_network(Medium::Hopping, 3, 0.0, &CHAIN);
    network.radios[1].add_fault(&Fault::new(FaultKind::Crash, [1], 0.0, 1e4));
    let network = run_trials((network, channel), &[(0, 1)]);
    assert_eq!(network.outcome_counts, BTreeMap::from([(FrameOutcome::LinkLoss, 4 * TRIAL_COUNT)]));
}
