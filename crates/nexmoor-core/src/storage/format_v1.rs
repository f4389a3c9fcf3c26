//! Reads the stored state of format version 1.
//!
//! The device's own input and the parameters come first in it. The rest held the progress of a round, and copies of the
//! neighbors' inputs. An input was acknowledged before it was copied, so only its device can attest it.

use alloc::string::String;
use alloc::vec::Vec;

use serde::Deserialize;

use super::{DeviceState, EarlierLog, MemberState, StoredState};
use crate::crypto::{Digest, PublicKey};
use crate::input::{Order, SignedParameter};
use crate::wire::{self, Boot, Reading, RecordVersion};
use crate::{Round, Version};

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

pub(super) fn decode_state(bytes: &[u8]) -> Option<StoredState> {
    let StatePrefix { owner, input_fields, input, parameters, .. } = postcard::from_bytes(bytes).ok()?;
    // An incarnation was the Unix time of a boot in milliseconds, so it bounds the time of the submission from below.
    let input = input.map(|input| wire::Input {
        id: RecordVersion {
            boot: Boot(Digest::compute("format 1 input", &input.version).to_prefix()),
            sequence: 1,
        },
        reading: Reading::new(Some(input.values), input.version.incarnation / 1000),
    });
    let orders = parameters.into_iter().map(|(parameter, _)| Order::Parameter(parameter)).collect();
    let device = DeviceState { owner, input_fields, input, orders, ..DeviceState::default() };
    let earlier_logs = Vec::from([EarlierLog { has_unlogged_state: true, ..EarlierLog::default() }]);
    let member = MemberState { earlier_logs, complete_from: Some(Round(0)), ..MemberState::default() };
    Some(StoredState { device, member, later_state: None })
}
