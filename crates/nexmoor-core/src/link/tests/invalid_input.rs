//! Garbled, replayed and malformed frames.

use std::vec::Vec;

use super::network::{HEADLINE_RADIO, Network, Random};
use crate::link::handshake::{INITIATION_TAG, RESPONSE_TAG};
use crate::link::inbox::Inbox;
use crate::link::wire::{AckDelay, Data, FragmentHeader};
use crate::link::{LinkEvent, Links, PeerConfig, Priority};
use crate::time::{Duration, Instant};

fn assert_session_works(network: &mut Network) {
    network.nodes[1].events.clear();
    network.send_message(0, 0, 0, Priority::Normal, b"value");
    network.run_until_idle();
    assert!(
        network.nodes[1].events.iter().map(|(_, event)| event).eq([&LinkEvent::Message(0, b"value".into())])
    );
}

#[test]
fn random_frames_cause_no_event_and_no_reply() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    for count in 0..6000 {
        let length = if count % 4 == 0 { 49 } else { network.random.draw_index(100) };
        let mut frame = network.random.draw_bytes(length);
        if count % 8 == 0 {
            frame[0] = [INITIATION_TAG, RESPONSE_TAG][usize::from(frame[0] & 1)];
        }
        network.inject_frame(network.now, count % 3 % 2, count % 5 / 4, frame);
    }
    network.run_until_idle();
    assert!(network.nodes.iter().all(|node| node.events.is_empty() && node.sent_bytes == 0));
    assert_session_works(&mut network);
}

#[test]
fn replayed_frames_cause_no_event_and_few_replies() {
    let mut network = Network::new(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.capture = Some(Vec::new());
    for restart_count in 0..12 {
        network.restart_node(restart_count % 2);
        network.run_until_idle();
        assert_session_works(&mut network);
    }
    let frames = network.capture.take().unwrap();
    for node in &mut network.nodes {
        node.events.clear();
        node.sent_bytes = 0;
    }
    for _ in 0..100 {
        for (sender, frame) in &frames {
            (0..2).for_each(|reflection| {
                network.inject_frame(network.now, (sender + reflection) % 2, 0, frame.clone())
            });
        }
        network.run_for(Duration::from_millis(100));
    }
    // The token bucket allows 13 responses of 73 bytes at once, and 4 a second.
    assert!(network.nodes.iter().all(|node| node.events.is_empty() && node.sent_bytes <= 53 * 73));
    assert_session_works(&mut network);
}

#[test]
fn arbitrary_authenticated_plaintext_causes_no_panic() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0), (1, 2, 0.0)]);
    for count in 0..40_000 {
        let length = network.random.draw_index(40);
        let mut payload = network.random.draw_bytes(length);
        // Small and saturated bytes reach the acknowledgment and varint paths, which uniform bytes rarely do.
        for byte in &mut payload {
            *byte = [*byte, *byte, *byte % 4, 0xff][network.random.draw_index(4)];
        }
        let frame = network.nodes[0].links.peers[0].session.as_mut().unwrap().encrypt_frame(&payload);
        network.inject_frame(network.now, 1, 0, frame);
        network.send_message(1, 0, count % 8, Priority::Normal, &[0; 1500]);
        network.run_for(Duration::from_micros(500));
    }
    network.send_message(1, 1, 0, Priority::Normal, b"value");
    network.run_for(Duration::from_secs(2));
    assert!(network.get_messages(2).eq([b"value"]));
}

#[test]
fn lane_refuses_a_message_beyond_its_capacity() {
    for (fragment_count, is_delivered) in [(4, true), (5, false)] {
        let mut inbox = Inbox::default();
        let insert_fragment = |index: usize| {
            let fragment =
                Some(FragmentHeader { lane: 9, offset: index * 1024, is_last: index + 1 == fragment_count });
            inbox.insert_data(Data { message_id: 0, ack_delay: AckDelay::Long, fragment, bytes: &[0; 1024] })
        };
        assert_eq!((0..fragment_count).find_map(insert_fragment).is_some(), is_delivered);
    }
}

#[test]
fn invalid_peer_configuration_leaves_the_peer_unresponsive() {
    let config = PeerConfig {
        public_key: [0; 32],
        expected_delay: Duration::MAX,
        expected_loss: f32::NAN,
        hidden_count: u8::MAX,
    };
    let seed = Random::new(0).draw_bytes(32).try_into().unwrap();
    let mut links = Links::new(HEADLINE_RADIO, [1; 32], &[config], seed, Instant(0));
    let event = (0..100).find_map(|_| {
        let now = links.poll_timeout().unwrap();
        links.handle_timeout(now);
        while links.poll_frame(now).is_some() {}
        links.poll_event()
    });
    assert_eq!(event, Some(LinkEvent::Unresponsive(0)));
}
