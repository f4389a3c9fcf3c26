//! Slots, priorities, fragmentation and limits.

use std::collections::BTreeSet;
use std::vec;
use std::vec::Vec;

use super::network::{DELAY, HEADLINE_RADIO, Network, RADIOS, STALL_DURATION};
use crate::link::Priority::{self, Background, Critical, Normal, Urgent};
use crate::link::{MAX_MESSAGE_BYTES, MAX_PENDING_BYTES, MAX_PENDING_SLOTS};
use crate::time::Duration;

const PRIORITIES: [Priority; 4] = [Critical, Urgent, Normal, Background];
const UPDATE_INTERVAL: Duration = Duration::from_micros(200);

fn encode_version(version: u32, length: usize) -> Vec<u8> {
    version.to_le_bytes().into_iter().cycle().take(length).collect()
}

fn get_newest_version(network: &Network, node: usize, length: usize) -> Option<u32> {
    let messages = network.get_messages(node).filter(|message| message.len() == length);
    messages.map(|message| u32::from_le_bytes(message[..4].try_into().unwrap())).max()
}

#[test]
fn delivers_every_size_on_every_radio_under_all_faults() {
    for (seed, radio) in (0..).zip(RADIOS) {
        let mut network = Network::new(radio, seed, &[(0, 1, 0.3)]);
        (network.duplicate_probability, network.bit_flip_probability, network.jitter) = (0.1, 0.1, 0.9);
        network.mean_stall_interval = Some(Duration::from_secs(2));
        let mut expected = [BTreeSet::new(), BTreeSet::new()];
        let lengths = (0..260).chain(1170..1190).chain([4096, 4097, 9000, MAX_MESSAGE_BYTES]);
        for (key, length) in (0..).zip(lengths) {
            for node in 0..2 {
                let message = network.random.draw_bytes(length);
                let priority = PRIORITIES[network.random.draw_index(4)];
                network.send_message(node, 0, key, priority, &message);
                expected[1 - node].insert(message);
            }
        }
        network.run_until_idle();
        for (node, expected) in expected.iter().enumerate() {
            let received: BTreeSet<_> = network.get_messages(node).map(Vec::from).collect();
            assert!(received == *expected, "{radio:?}");
            assert!(network.get_messages(node).count() < expected.len() * 21 / 20, "{radio:?}");
            assert_eq!(network.nodes[node].links.get_pending_bytes(), 0);
        }
    }
}

#[test]
fn delivers_the_last_value_of_every_slot_after_random_operations() {
    for seed in 0..120 {
        let mut network = Network::new(RADIOS[seed as usize % 6], seed, &[(0, 1, 0.25)]);
        let mut sent = BTreeSet::new();
        let mut last_values = vec![None; 60];
        for _ in 0..400 {
            let key = network.random.draw_index(last_values.len());
            match network.random.draw_index(100) {
                0 => {
                    // Acknowledged values are not resent, so only later ones are expected.
                    network.restart_node(1);
                    last_values.fill(None);
                }
                1..10 => {
                    network.nodes[0].links.cancel_message(0, key as u64);
                    last_values[key] = None;
                }
                _ => {
                    let max_length = [40, 400, 2000, 6000][network.random.draw_index(4)];
                    let length = 8 + network.random.draw_index(max_length);
                    let message = network.random.draw_bytes(length);
                    let priority = PRIORITIES[network.random.draw_index(4)];
                    network.send_message(0, 0, key as u64, priority, &message);
                    sent.insert(message.clone());
                    last_values[key] = Some(message);
                }
            }
            let pause = Duration::from_millis(network.random.draw_index(20) as u64);
            network.run_for(pause);
        }
        network.run_until_idle();
        let received: BTreeSet<_> = network.get_messages(1).map(Vec::from).collect();
        assert!(received.is_subset(&sent), "seed {seed}");
        assert!(last_values.iter().flatten().all(|value| received.contains(value)), "seed {seed}");
        assert_eq!(network.nodes[0].links.get_pending_bytes(), 0, "seed {seed}");
    }
}

#[test]
fn idle_link_sends_nothing() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.2)]);
    network.run_for(Duration::from_secs(3600));
    assert_eq!(network.count_sent_bytes(), 0);
}

#[test]
fn messages_and_acknowledgments_share_frames() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.capture = Some(Vec::new());
    (0..5).for_each(|key| network.send_message(0, 0, key, Normal, &[key as u8; 100]));
    network.run_until(|network| network.get_messages(1).count() == 5);
    network.send_message(1, 0, 0, Normal, &[9; 100]);
    network.run_until_idle();
    let frames: Vec<_> =
        network.capture.unwrap().iter().map(|(sender, frame)| (*sender, frame.len())).collect();
    assert_eq!(frames, [(0, 18 + 5 * 103 - 1), (1, 18 + 5 + 102), (0, 18 + 5)]);
}

#[test]
fn repairs_only_the_lost_fragments() {
    let mut network = Network::connect_nodes(RADIOS[3], 0, &[(0, 1, 0.2)]);
    network.send_message(0, 0, 0, Normal, &[1; MAX_MESSAGE_BYTES]);
    network.run_until_idle();
    assert_eq!(network.get_messages(1).count(), 1);
    // Frame overhead and 20% loss alone make 1.55 bytes per message byte.
    assert!(network.nodes[0].sent_bytes < MAX_MESSAGE_BYTES * 2, "{}", network.nodes[0].sent_bytes);
    assert!(network.nodes[0].max_queue_length <= 2);
}

#[test]
fn peer_has_the_newest_value_within_a_round_trip_after_a_stall() {
    for (priority, stalled_node) in PRIORITIES.into_iter().flat_map(|priority| [(priority, 0), (priority, 1)])
    {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
        let mut version = 0;
        let mut publish_for = |network: &mut Network, duration: Duration| {
            for _ in 0..duration.as_micros() / UPDATE_INTERVAL.as_micros() {
                version += 1;
                network.send_message(0, 0, 0, priority, &encode_version(version, 16));
                assert_eq!(network.nodes[0].links.get_pending_bytes(), 16);
                network.run_for(UPDATE_INTERVAL);
            }
            version
        };
        for _ in 0..10 {
            publish_for(&mut network, Duration::from_millis(503));
            network.stall_node(stalled_node);
            let expected_version = publish_for(&mut network, STALL_DURATION);
            // The round trip of a frame and its acknowledgment: two delays with jitter, and two airtimes.
            publish_for(&mut network, DELAY.mul_f64(2.4) + Duration::from_millis(6));
            assert!(
                get_newest_version(&network, 1, 16) >= Some(expected_version),
                "{priority:?} {stalled_node}"
            );
        }
    }
}

#[test]
fn rapidly_replaced_slot_delivers_recent_values_and_starves_nothing() {
    for (radio, length) in RADIOS.into_iter().flat_map(|radio| [(radio, 1000), (radio, 3000)]) {
        let mut network = Network::connect_nodes(radio, 1, &[(0, 1, 0.2), (0, 2, 0.2)]);
        network.mean_stall_interval = Some(Duration::from_secs(3));
        for version in 0..50_000 {
            network.send_message(0, 0, 0, Critical, &encode_version(version, length));
            if version == 5000 {
                for (key, priority) in (1..).zip(PRIORITIES) {
                    (0..2).for_each(|peer| network.send_message(0, peer, key, priority, &[key as u8; 100]));
                }
            }
            assert!(network.nodes[0].links.get_pending_bytes() <= 2 * length + 800);
            network.run_for(UPDATE_INTERVAL);
        }
        assert!(get_newest_version(&network, 1, length) > Some(30_000), "{radio:?} {length}");
        for node in 1..3 {
            assert_eq!(
                network.get_messages(node).filter(|message| message.len() == 100).count(),
                4,
                "{radio:?} {length}"
            );
        }
        network.run_until_idle();
        assert_eq!(get_newest_version(&network, 1, length), Some(49_999));
    }
}

#[test]
fn background_delays_other_messages_by_one_small_frame() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0), (0, 2, 0.0)]);
    network.jitter = 0.0;
    network.send_message(0, 0, 0, Background, &[0; MAX_MESSAGE_BYTES]);
    for count in 1..20 {
        network.run_for(Duration::from_millis(71));
        network.send_message(0, 1, 0, Normal, &[1; 100]);
        let latency = network.run_until(|network| network.get_messages(2).count() == count);
        // 8 ms of its own airtime, 16 ms of a background frame and 1 ms of release lead.
        assert!(latency <= DELAY + Duration::from_millis(25), "{latency:?}");
    }
}

#[test]
fn sends_higher_priorities_first() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.jitter = 0.0;
    for priority in PRIORITIES.into_iter().rev() {
        network.send_message(0, 0, priority as u64, priority, &[priority as u8; 50]);
    }
    network.run_until_idle();
    assert!(network.get_messages(1).map(|message| message[0]).eq(0..4));
}

#[test]
fn removed_messages_are_not_delivered() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.nodes[0].losses[0] = 1.0;
    (0..4).for_each(|key| network.send_message(0, 0, key, Normal, &[key as u8; 2000]));
    network.run_for(Duration::from_secs(1));
    network.send_message(0, 0, 1, Normal, &[5]);
    network.send_message(0, 0, 9, Normal, &[9; MAX_MESSAGE_BYTES + 1]);
    network.nodes[0].links.cancel_message(0, 0);
    let taken = network.nodes[0].links.take_pending_messages(0, |message| message[0] % 2 == 1);
    assert!(taken.iter().map(|message| message[0]).eq([5, 3]));
    network.nodes[0].losses[0] = 0.0;
    network.run_until_idle();
    assert!(network.get_messages(1).eq([&[2; 2000]]));
}

#[test]
fn evicts_the_oldest_slot_of_the_lowest_priority() {
    for (length, capacity) in [(4, MAX_PENDING_SLOTS), (50_000, MAX_PENDING_BYTES / 50_000)] {
        let mut network = Network::new(HEADLINE_RADIO, 0, &[(0, 1, 1.0)]);
        for version in 0..capacity as u32 + 3 {
            let priority = if version < 2 { Urgent } else { Normal };
            network.send_message(
                0,
                0,
                u64::MAX - u64::from(version),
                priority,
                &encode_version(version, length),
            );
            network.run_for(Duration::from_micros(1));
        }
        let remaining = network.nodes[0].links.take_pending_messages(0, |_| true);
        let versions =
            remaining.iter().rev().map(|message| u32::from_le_bytes(message[..4].try_into().unwrap()));
        assert!(versions.eq((0..2).chain(5..capacity as u32 + 3)));
    }
}

#[test]
fn bounds_the_pending_bytes_of_all_peers_by_evicting_from_the_fullest() {
    let mut network = Network::new(HEADLINE_RADIO, 0, &[(0, 1, 1.0), (0, 2, 1.0), (0, 3, 1.0)]);
    network.send_message(0, 2, 0, Background, &[7]);
    for version in 0..40 {
        network.send_message(
            0,
            version as usize % 2,
            version.into(),
            Urgent,
            &encode_version(version, 50_000),
        );
        assert!(network.nodes[0].links.get_pending_bytes() <= MAX_PENDING_BYTES);
    }
    let counts = [0, 1, 2].map(|peer| network.nodes[0].links.take_pending_messages(peer, |_| true).len());
    assert_eq!(counts, [10, 10, 1]);
}

#[test]
fn frame_numbers_survive_truncation() {
    let mut network = Network::connect_nodes(RADIOS[5], 0, &[(0, 1, 0.02)]);
    for version in 0..70_000 {
        network.send_message(0, 0, version.into(), Normal, &encode_version(version, 4));
        network.run_for(Duration::from_millis(2));
    }
    network.run_until_idle();
    assert_eq!(network.get_messages(1).collect::<BTreeSet<_>>().len(), 70_000);
    assert!(network.nodes[0].links.peers[0].session.as_ref().unwrap().next_number > 1 << 16);
}
