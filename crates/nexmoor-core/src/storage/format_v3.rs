//! Reads the stored state of format version 3. Its log continues, since its decisions and tables keep their encodings.

use alloc::string::String;
use alloc::vec::Vec;

use serde::Deserialize;

use super::{DeviceState, EarlierLog, ManifestIndex, MemberState, StoredState};
use crate::Round;
use crate::agreement::{AcceptorState, Chain};
use crate::crypto::{PublicKey, decode_value};
use crate::input::Order;
use crate::table::TableStore;
use crate::wire::{Ancestry, Input, RecordStamp};

#[derive(Deserialize)]
struct Device {
    owner: PublicKey,
    input_fields: Vec<String>,
    input: Option<Input>,
    confirmed_round: Round,
    boots: Vec<RecordStamp>,
    orders: Vec<Order>,
    submitted_version: u32,
}

/// [`EarlierLog`] and [`AcceptorState`] held at most one prepared value, and an `Option` decodes as such a list.
#[derive(Deserialize)]
struct Member {
    earlier_logs: Vec<EarlierLog>,
    chain: Chain,
    is_founder: bool,
    complete_from: Option<Round>,
    acceptor: AcceptorState,
    tables: TableStore,
    iteration_round: Round,
}

impl From<Device> for DeviceState {
    fn from(device: Device) -> Self {
        Self {
            owner: device.owner,
            input_fields: device.input_fields,
            input: device.input,
            ancestry: Ancestry {
                confirmed_round: device.confirmed_round,
                boots: device.boots,
                ..Ancestry::default()
            },
            orders: device.orders.into_iter().collect(),
            submitted_version: device.submitted_version,
        }
    }
}

impl From<Member> for MemberState {
    fn from(member: Member) -> Self {
        Self {
            earlier_logs: member.earlier_logs,
            chain: member.chain,
            is_founder: member.is_founder,
            complete_from: member.complete_from,
            acceptor: member.acceptor,
            tables: member.tables,
            iteration_round: member.iteration_round,
            ..Self::default()
        }
    }
}

/// Decodes what lies between the version byte and the checksum.
pub(super) fn decode_state(content: &[u8]) -> Option<(StoredState, ManifestIndex)> {
    let (device, member, later_state, index) = decode_value::<(Device, Member, _, _)>(content)?;
    Some((StoredState { device: device.into(), member: member.into(), later_state }, index))
}
