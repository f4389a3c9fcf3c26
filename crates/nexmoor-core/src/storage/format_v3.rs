//! Reads the stored state of format version 3. Its log continues, since its decisions and tables keep their encodings.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Deserialize;

use super::format_v4::{self, Ancestry, Input, Order, State};
use crate::agreement::{AcceptorState, Chain};
use crate::crypto::{Digest, PublicKey, decode_value};
use crate::manifest::{Committee, Configuration, KeyPrefix};
use crate::table::TableStore;
use crate::time::Duration;
use crate::wire::{CarriedTable, Checkpoint, ExtendedOption, RecordVersion};
use crate::{NodeId, Round, ZoneId};

#[derive(Deserialize)]
struct Device {
    owner: PublicKey,
    input_fields: Vec<String>,
    input: Option<Input>,
    confirmed_round: Round,
    boots: Vec<RecordVersion>,
    orders: Vec<Order>,
    submitted_version: u32,
}

#[derive(Deserialize)]
struct Index {
    digest: Digest,
    version: u32,
    operator_keys: Digest,
    schedule: (Duration, Duration),
    parameter_names: Vec<String>,
    first_configuration: Option<Configuration>,
    council: Vec<(NodeId, KeyPrefix)>,
    regions: Vec<(ZoneId, Vec<(NodeId, KeyPrefix)>)>,
    has_all_regions: bool,
}

#[derive(Deserialize)]
struct Log {
    index: Index,
    decided_round: Option<Round>,
    councils: Vec<Committee>,
    held_checkpoints: Vec<Checkpoint>,
    prepared_checkpoint: Option<Checkpoint>,
    tables: Vec<Arc<CarriedTable>>,
    has_unlogged_state: bool,
}

/// [`AcceptorState`] held at most one prepared value, and an `Option` decodes as such a list.
#[derive(Deserialize)]
struct Member {
    earlier_logs: Vec<Log>,
    chain: Chain,
    is_founder: bool,
    complete_from: Option<Round>,
    acceptor: AcceptorState,
    tables: TableStore,
    iteration_round: Round,
}

impl From<Device> for format_v4::Device {
    fn from(device: Device) -> Self {
        Self {
            owner: device.owner,
            input_fields: device.input_fields,
            input: ExtendedOption::new(device.input, None),
            ancestry: Ancestry {
                confirmed_round: device.confirmed_round,
                boots: device.boots,
                ..Ancestry::default()
            },
            orders: device.orders.into_iter().map(Into::into).collect(),
            submitted_version: device.submitted_version,
        }
    }
}

impl From<Index> for format_v4::Index {
    fn from(index: Index) -> Self {
        Self {
            digest: index.digest,
            version: index.version,
            operator_keys: index.operator_keys,
            schedule: index.schedule,
            parameter_names: index.parameter_names,
            first_configuration: index.first_configuration,
            council: index.council,
            regions: index.regions,
            has_all_regions: index.has_all_regions,
            site_members: Vec::new(),
        }
    }
}

impl From<Log> for format_v4::Log {
    fn from(log: Log) -> Self {
        Self {
            index: log.index.into(),
            decided_round: log.decided_round,
            councils: log.councils,
            held_checkpoints: log.held_checkpoints,
            prepared_checkpoints: log.prepared_checkpoint.into_iter().collect(),
            tables: log.tables,
            has_unlogged_state: log.has_unlogged_state,
        }
    }
}

impl From<Member> for format_v4::Member {
    fn from(member: Member) -> Self {
        Self {
            earlier_logs: member.earlier_logs.into_iter().map(Into::into).collect(),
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
pub(super) fn decode_state(content: &[u8]) -> Option<State> {
    let (device, member, later_state, index) = decode_value::<(Device, Member, _, Index)>(content)?;
    let later_state = ExtendedOption::new(later_state, Default::default());
    Some(State {
        device: device.into(),
        member: member.into(),
        later_state,
        index: index.into(),
        order_extension: None,
    })
}
