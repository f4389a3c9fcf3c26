//! Arbitrary frames from a neighbor that holds a valid link key, as plaintext inside its session and raw.
#![no_main]

use nexmoor_core::Instant;
use nexmoor_core::link::{LinkEvent, Links, MAX_MESSAGE_BYTES, PeerConfig, Priority, derive_link_public_key};
use nexmoor_core::time::Duration;
use nexmoor_fuzz::PLAN;

const TARGET_SECRET: [u8; 32] = [1; 32];
const NEIGHBOR_SECRET: [u8; 32] = [2; 32];

/// Answers the initiation of `links`.
fn open_session(links: &mut Links, now: &mut Instant) -> snow::StatelessTransportState {
    let target_key = derive_link_public_key(&TARGET_SECRET);
    let builder = snow::Builder::new("Noise_KK_25519_ChaChaPoly_BLAKE2s".parse().unwrap());
    let builder =
        builder.prologue(b"nexmoor link version 6").unwrap().local_private_key(&NEIGHBOR_SECRET).unwrap();
    let mut handshake = builder.remote_public_key(&target_key).unwrap().build_responder().unwrap();
    *now = links.poll_timeout().unwrap();
    links.handle_timeout(*now);
    let (_, mut frame) = links.poll_frame(*now).unwrap();
    handshake.read_message(&frame[1..], &mut []).unwrap();
    frame[0] = 0x81;
    handshake.write_message(&[], &mut frame[1..]).unwrap();
    links.handle_frame(*now, 0, &frame);
    assert_eq!(links.poll_event(), Some(LinkEvent::Connected(0)));
    handshake.into_stateless_transport_mode().unwrap()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let public_key = derive_link_public_key(&NEIGHBOR_SECRET);
    let (radio, mut now) = (PLAN.mesh.get_manifest().radio, Instant(0));
    let peer = PeerConfig { public_key, expected_delay: Duration::from_millis(30), expected_loss: 0.2, hidden_count: 0 };
    let mut links = Links::new(radio, TARGET_SECRET, &[peer], [3; 32], now);
    let session = open_session(&mut links, &mut now);
    let (mut rest, mut frame_number) = (bytes, 0u16);
    while let [control, length, tail @ ..] = rest {
        let payload;
        (payload, rest) = tail.split_at(tail.len().min(usize::from(*length)));
        let mut frame = [&frame_number.to_be_bytes(), payload, &[0; 16]].concat();
        session.write_message(frame_number.into(), payload, &mut frame[2..]).unwrap();
        frame_number += 1 + u16::from(control & 1);
        links.handle_frame(now, 0, if control & 6 == 6 { payload } else { &frame });
        if control & 8 != 0 {
            links.send_message(
                now,
                0,
                (length % 4).into(),
                Priority::Critical,
                vec![0; 9 * payload.len()].into(),
            );
        }
        now = now + Duration::from_millis(1 << (control >> 4));
        links.handle_timeout(now);
        while let Some((_, frame)) = links.poll_frame(now) {
            assert!(frame.len() <= radio.max_frame_bytes.into());
        }
        while let Some(event) = links.poll_event() {
            assert!(!matches!(event, LinkEvent::Message(_, message) if message.len() > MAX_MESSAGE_BYTES));
        }
    }
});
