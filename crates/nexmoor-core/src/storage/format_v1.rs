//! Reads the stored state of format version 1.
//!
//! The device's own input and the parameters come first in it. The rest held copies of what its neighbors store
//! themselves, and the progress of a round, which does not carry over.

use alloc::string::String;
use alloc::vec::Vec;

use serde::Deserialize;

use super::state::DeviceState;
use crate::Version;
use crate::crypto::{Digest, PublicKey};
use crate::input::{Order, SignedParameter};
use crate::wire::Reading;

#[derive(Deserialize)]
struct Input {
    version: Version,
    _lineage: [u8; 4],
    values: Vec<f64>,
    _checksum: [u8; 4],
}

#[derive(Deserialize)]
struct StatePrefix {
    owner: PublicKey,
    _manifest: Digest,
    input_fields: Vec<String>,
    _incarnation: u64,
    input: Option<Input>,
    _is_lineage_unreconciled: bool,
    parameters: Vec<(SignedParameter, bool)>,
}

pub(super) fn decode_state(bytes: &[u8]) -> Option<DeviceState> {
    let StatePrefix { owner, input_fields, input, parameters, .. } = postcard::from_bytes(bytes).ok()?;
    // An incarnation was the Unix time of a boot in milliseconds, so it bounds the time of the submission from below.
    let input = input.map(|input| crate::wire::Input {
        id: crate::wire::RecordStamp {
            boot: crate::wire::Boot(Digest::compute("format 1 input", &input.version).to_prefix()),
            sequence: 1,
        },
        reading: Reading::new(Some(input.values), input.version.incarnation / 1000),
    });
    let orders = parameters.into_iter().map(|(parameter, _)| Order::Parameter(parameter)).collect();
    Some(DeviceState { owner, input_fields, input, orders, ..DeviceState::default() })
}
