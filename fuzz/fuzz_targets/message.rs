//! Arbitrary bytes as a message: decoding, re-encoding, and delivery to a new device that accepts every signature.
#![no_main]

use std::time::Duration;

use nexmoor_core::Instant;
use nexmoor_core::agent::harness::{Harness, Stimulus};
use nexmoor_core::crypto::decode_value;
use nexmoor_core::wire::Message;
use nexmoor_fuzz::recording::Recording;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    std::hint::black_box(nexmoor_core::distribution::TransferMessage::decode(bytes));
    let Some(message) = decode_value::<Message>(bytes) else { return };
    let (recording, node) = Recording::select_device(0);
    let mesh = &recording.plan.mesh;
    let encoding = message.encode(mesh);
    assert_eq!(Message::decode(mesh, &encoding).unwrap().encode(mesh), encoding);
    let config = recording.build_config(node, &Vec::from_iter(mesh.get_nodes()));
    Harness::new(&config, Duration::ZERO).unwrap().apply_stimulus(Instant(0), Stimulus::Message(0, encoding));
});
