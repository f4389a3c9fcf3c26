//! Reads the stored state of format version 1.
//!
//! The device's own input and the parameters come first in it. The rest held the progress of a round, and copies of the
//! neighbors' inputs. An input was acknowledged before it was copied, so only its device can attest it.

use alloc::string::String;
use alloc::vec::Vec;

use serde::Deserialize;

use super::format_v4::{self, Device, Log, Member, Order, Reading, SignedParameter, State};
use crate::crypto::{Digest, PublicKey};
use crate::wire::{Boot, ExtendedOption, RecordVersion};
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

pub(super) fn decode_state(bytes: &[u8]) -> Option<State> {
    let StatePrefix { owner, input_fields, input, parameters, .. } = postcard::from_bytes(bytes).ok()?;
    // An incarnation was the Unix time of a boot in milliseconds, so it bounds the time of the submission from below.
    let input = input.map(|input| format_v4::Input {
        id: RecordVersion {
            boot: Boot(Digest::compute("format 1 input", &input.version).to_prefix()),
            sequence: 1,
        },
        reading: Reading {
            checksum: Reading::compute_checksum(&Some(input.values.clone())),
            values: Some(input.values),
            submitted_s: input.version.incarnation / 1000,
        },
    });
    let orders = parameters.into_iter().map(|(parameter, _)| Order::Parameter(parameter).into()).collect();
    let input = ExtendedOption::new(input, None);
    let device = Device { owner, input_fields, input, orders, ..Device::default() };
    let earlier_logs = Vec::from([Log { has_unlogged_state: true, ..Log::default() }]);
    let member = Member { earlier_logs, complete_from: Some(Round(0)), ..Member::default() };
    Some(State { device, member, ..State::default() })
}
