//! Ties [`LINK_VERSION`] to the encoding of everything that neighbors exchange.
//!
//! `link_version_N.txt` holds samples of every wire type. This test writes the file if it is missing, and never changes it.
//! So after a change of an encoding, raise the link version, delete the former file, and run
//! `cargo test -p nexmoor-core --test wire_formats`.

mod generator;

use std::any::type_name;
use std::fs;
use std::time::Duration;

use nexmoor_core::Instant;
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::delivery::IndexPage;
use nexmoor_core::distribution::TransferMessage;
use nexmoor_core::link::{LINK_VERSION, LinkEvent, Links, PeerConfig, Priority, derive_link_public_key};
use nexmoor_core::manifest::Radio;
use nexmoor_core::table::{Entry, Table};
use nexmoor_core::wire::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::generator::generate_samples;

/// A description and the encoding.
type Sample = (String, Vec<u8>);

fn encode_samples<T: DeserializeOwned + Serialize>() -> impl Iterator<Item = Sample> {
    generate_samples::<T>().into_iter().map(|(variants, value)| {
        let (description, bytes) = (format!("{} {variants}", type_name::<T>()), encode_value(&value));
        let decoded = decode_value::<T>(&bytes).unwrap_or_else(|| panic!("{description} does not decode"));
        assert_eq!(encode_value(&decoded), bytes, "{description}");
        (description, bytes)
    })
}

/// A message holds a table as bytes, which have their own codec.
fn encode_table() -> Sample {
    let mut entries = Vec::from_iter(generate_samples::<Entry>().into_iter().map(|(_, entry)| entry));
    entries.extend([Entry::default(), Entry::create_blank(true)]);
    ("table entries".into(), Table::new(entries).encode_entries())
}

/// Returns the frames of a handshake, and of a whole and a fragmented message. A change of the link's scheduling can
/// alter them too, and then needs only a new file.
fn capture_frames() -> Vec<Sample> {
    let (mut now, mut frames) = (Instant::default(), Vec::new());
    let mut ends = [(1, 2), (2, 1)].map(|(own, other)| {
        let public_key = derive_link_public_key(&[other; 32]);
        let peer = PeerConfig {
            public_key,
            expected_delay: Duration::from_millis(1),
            expected_loss: 0.0,
            hidden_count: 0,
        };
        Links::new(Radio::new(None, 100), [own; 32], &[peer], [own + 2; 32], now)
    });
    let mut pending_count = 0;
    for (key, length) in [(1, 5), (2, 150)] {
        ends[0].send_message(now, 0, key, Priority::Normal, vec![7; length].into());
        pending_count += 1;
    }
    while pending_count > 0 {
        now = now.max(ends.iter().filter_map(Links::poll_timeout).min().unwrap());
        for sender in 0..2 {
            ends[sender].handle_timeout(now);
            while let Some((_, frame)) = ends[sender].poll_frame(now) {
                ends[1 - sender].handle_frame(now, 0, &frame);
                frames.push((format!("frame of end {sender}"), frame));
            }
        }
        let events = std::iter::from_fn(|| ends[1].poll_event());
        pending_count -= events.filter(|event| matches!(event, LinkEvent::Message(..))).count();
    }
    frames
}

#[test]
fn every_wire_type_encodes_as_in_the_fixture_of_the_link_version() {
    let samples = (encode_samples::<Message>().chain(encode_samples::<TransferMessage>()))
        .chain(encode_samples::<IndexPage>())
        .chain([encode_table()])
        .chain(capture_frames());
    let format_line = |(description, bytes): Sample| {
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        format!("{digits} {}", description.trim_end())
    };
    let lines = Vec::from_iter(samples.map(format_line));
    let path = format!("{}/tests/wire_formats/link_version_{LINK_VERSION}.txt", env!("CARGO_MANIFEST_DIR"));
    let Ok(fixture) = fs::read_to_string(&path) else {
        fs::write(&path, lines.join("\n") + "\n").unwrap();
        panic!("{path} was missing and has been written; commit it");
    };
    let remedy = "builds with different encodings must not connect, so raise LINK_VERSION";
    for (line, expected) in lines.iter().zip(fixture.lines()) {
        let (digits, description) = line.split_once(' ').unwrap();
        assert_eq!(Some(digits), expected.split(' ').next(), "{description} has changed; {remedy}");
    }
    assert_eq!(lines.len(), fixture.lines().count(), "the number of samples has changed; {remedy}");
}
