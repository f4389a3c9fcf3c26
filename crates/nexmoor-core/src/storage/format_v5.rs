//! Reads the stored state of format version 5. The readers of the earlier versions produce these types too, so the
//! conversions at the end of this file are the only ones to the current types.
//!
//! The encoding is positional, so these types never change. The imported ones still encode as in version 5: signed
//! values always will, and any other must be copied before it changes.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Deserialize;

use super::format_v4::{Index, Log};
use super::original_input::OriginalInput;
use super::{DeviceState, EarlierLog, ManifestIndex, MemberState, StoredIterations, StoredState};
use crate::Round;
use crate::agreement::{AcceptorState, Chain};
use crate::command::CommandStore;
use crate::crypto::{AggregationKey, PublicKey};
use crate::founding::LogIdentity;
use crate::log::StoredDates;
use crate::table::TableStore;
use crate::wire::{Ancestry, Ballot, Certificate, Input, LogTime, RecordVersion};

#[derive(Default, Deserialize)]
pub(super) struct Dates {
    pub log_time: LogTime,
    pub input: Option<(RecordVersion, LogTime)>,
}

#[derive(Deserialize)]
pub(super) struct Device {
    pub owner: PublicKey,
    pub input_fields: Vec<String>,
    pub input: Option<Input>,
    pub original_input: Option<OriginalInput>,
    pub dates: Dates,
    pub ancestry: Ancestry,
    pub accounts: crate::delivery::format1::Accounts,
    pub commands: CommandStore,
    pub submitted_version: u32,
    pub log_identity: LogIdentity,
}

#[derive(Deserialize)]
pub(super) struct Member {
    pub earlier_logs: Vec<Log>,
    pub chain: Chain,
    pub admitted_round: Option<Round>,
    pub complete_from: Option<Round>,
    pub earlier_ballot: Option<Arc<Certificate<Ballot>>>,
    pub council_keys: Vec<(PublicKey, Option<AggregationKey>)>,
    pub acceptor: AcceptorState,
    pub tables: TableStore,
    pub iterations: StoredIterations,
}

#[derive(Deserialize)]
pub(super) struct State {
    pub device: Device,
    pub member: Member,
    pub later_state: Option<Vec<u8>>,
    pub index: Index,
}

fn convert_device(device: Device) -> DeviceState {
    DeviceState {
        owner: device.owner,
        input_fields: device.input_fields,
        input: device.input,
        original_input: device.original_input,
        dates: StoredDates { log_time: device.dates.log_time, input: device.dates.input, input_uptime: None },
        sensor_means: Default::default(),
        equal_readings: Default::default(),
        ancestry: device.ancestry,
        accounts: device.accounts.into(),
        commands: device.commands,
        submitted_version: device.submitted_version,
        log_identity: device.log_identity,
        saved_state_version: 0,
    }
}

fn convert_index(index: Index) -> ManifestIndex {
    ManifestIndex {
        digest: index.digest,
        version: index.version,
        operator_keys: index.operator_keys,
        schedule: index.schedule,
        parameter_names: index.parameter_names,
        first_configuration: index.first_configuration,
        council: index.council,
        regions: index.regions,
        has_all_regions: index.has_all_regions,
        site_members: index.site_members,
    }
}

fn convert_log(log: Log) -> EarlierLog {
    EarlierLog {
        index: convert_index(log.index),
        decided_round: log.decided_round,
        councils: log.councils,
        held_checkpoints: log.held_checkpoints,
        prepared_checkpoints: log.prepared_checkpoints,
        tables: log.tables,
        has_unlogged_state: log.has_unlogged_state,
        binding_rounds: Vec::new(),
    }
}

fn convert_member(member: Member) -> MemberState {
    MemberState {
        earlier_logs: member.earlier_logs.into_iter().map(convert_log).collect(),
        chain: member.chain,
        admitted_round: member.admitted_round,
        start_nonces: Vec::new(),
        complete_from: member.complete_from,
        earlier_ballot: member.earlier_ballot,
        council_keys: member.council_keys,
        acceptor: member.acceptor,
        tables: member.tables,
        iterations: member.iterations,
    }
}

pub(super) fn convert_state(state: State) -> (StoredState, ManifestIndex) {
    let (device, member) = (convert_device(state.device), convert_member(state.member));
    (StoredState { device, member, later_state: state.later_state }, convert_index(state.index))
}
