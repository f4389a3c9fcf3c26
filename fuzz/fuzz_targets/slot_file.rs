//! An edited slot file of the data directory: any record that is read is the one that was written.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/nexmoor-agent/src/storage/slot.rs"]
mod slot;

use slot::Record;

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let expected = Record { format_version: slot::FORMAT_VERSION, sequence: 9, state: b"state" };
    let mut bytes = expected.encode_record();
    nexmoor_fuzz::edit_bytes(&mut bytes, edits);
    assert!(Record::decode_file(&bytes).chain(Record::decode_file(edits)).all(|record| record == expected));
});
