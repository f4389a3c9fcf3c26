//! Reads the stored state of format version 4. The readers of the earlier versions produce these types too, and the
//! conversions at the end of this file lead to those of version 5.
//!
//! The encoding is positional, so these types never change. The imported ones still encode as in version 4: signed
//! values always will, and any other must be copied here before it changes.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{StoredIterations, format_v5};
use crate::agreement::{AcceptorState, Chain};
use crate::command::{CommandStore, VersionedCommand, VersionedParameter};
use crate::crypto::{Digest, PublicKey, Signature, decode_value};
use crate::founding::LogIdentity;
use crate::manifest::{Committee, Configuration, KeyPrefix};
use crate::table::TableStore;
use crate::time::Duration;
use crate::wire::{self, Ballot, CarriedTable, Certificate, Checkpoint, ExtendedOption, RecordVersion};
use crate::{NodeId, Round, ZoneId};

#[derive(Serialize, Deserialize)]
pub(super) struct Reading {
    pub values: Option<Vec<f64>>,
    pub submitted_s: u64,
    pub checksum: [u8; 4],
}

impl Reading {
    pub fn compute_checksum(values: &Option<Vec<f64>>) -> [u8; 4] {
        Digest::compute("reading", values).to_prefix()
    }
}

#[derive(Deserialize)]
pub(super) struct Input {
    pub id: RecordVersion,
    pub reading: Reading,
}

#[derive(Default, Deserialize)]
pub(super) struct Ancestry {
    pub _redated_s: u64,
    pub confirmed_round: Round,
    pub boots: Vec<RecordVersion>,
}

#[derive(Deserialize)]
pub(super) struct SignedParameter {
    name: String,
    version: u64,
    value: f64,
    signature: Signature,
}

#[derive(Deserialize)]
pub(super) enum Order {
    Parameter(SignedParameter),
    Suspension { version: u64, devices: Vec<String>, _signature: Signature },
}

#[derive(Deserialize)]
pub(super) struct StoredOrder {
    order: Order,
    is_decided: bool,
}

impl From<Order> for StoredOrder {
    fn from(order: Order) -> Self {
        Self { order, is_decided: false }
    }
}

#[derive(Default, Deserialize)]
pub(super) struct Device {
    pub owner: PublicKey,
    pub input_fields: Vec<String>,
    /// The extension is the earliest date of an input whose date rests on an unchecked clock.
    pub input: ExtendedOption<Input, Option<u64>>,
    pub ancestry: Ancestry,
    pub orders: Vec<StoredOrder>,
    pub submitted_version: u32,
}

#[derive(Default, Deserialize)]
pub(super) struct Index {
    pub digest: Digest,
    pub version: u32,
    pub operator_keys: Digest,
    pub schedule: (Duration, Duration),
    pub parameter_names: Vec<String>,
    pub first_configuration: Option<Configuration>,
    pub council: Vec<(NodeId, KeyPrefix)>,
    pub regions: Vec<(ZoneId, Vec<(NodeId, KeyPrefix)>)>,
    pub has_all_regions: bool,
    pub site_members: Vec<(NodeId, KeyPrefix)>,
}

#[derive(Default, Deserialize)]
pub(super) struct Log {
    pub index: Index,
    pub decided_round: Option<Round>,
    pub councils: Vec<Committee>,
    pub held_checkpoints: Vec<Checkpoint>,
    pub prepared_checkpoints: Vec<Checkpoint>,
    pub tables: Vec<Arc<CarriedTable>>,
    pub has_unlogged_state: bool,
}

#[derive(Default, Deserialize)]
pub(super) struct Member {
    pub earlier_logs: Vec<Log>,
    pub chain: Chain,
    pub is_founder: bool,
    pub complete_from: Option<Round>,
    pub is_invited: bool,
    pub disk_nonce: Option<u64>,
    pub earlier_ballot: Option<Arc<Certificate<Ballot>>>,
    pub council_keys: Vec<PublicKey>,
    pub acceptor: AcceptorState,
    pub tables: TableStore,
    pub iteration_round: Round,
}

/// Follows the index, while the device holds an order that a revocation by version can miss.
#[derive(Deserialize)]
pub(super) struct OrderExtension {
    /// The floor of the manifest under which the state was stored.
    _version_floor: u64,
    revoked_orders: Vec<StoredOrder>,
}

#[derive(Default, Deserialize)]
pub(super) struct State {
    pub device: Device,
    pub member: Member,
    pub later_state: ExtendedOption<Vec<u8>, Iterations>,
    pub index: Index,
    #[serde(skip)]
    pub order_extension: Option<OrderExtension>,
}

/// Decodes what lies between the version byte and the checksum.
pub(super) fn decode_state(content: &[u8]) -> Option<State> {
    let (state, rest): (State, _) = postcard::take_from_bytes(content).ok()?;
    let order_extension = if rest.is_empty() { None } else { Some(decode_value(rest)?) };
    Some(State { order_extension, ..state })
}

fn convert_input(Input { id, reading: Reading { values, submitted_s, checksum } }: Input) -> wire::Input {
    wire::Input { id, reading: wire::Reading { values, submitted_s, checksum } }
}

fn convert_order(StoredOrder { order, is_decided }: StoredOrder) -> (VersionedCommand, bool) {
    let command = match order {
        Order::Parameter(SignedParameter { name, version, value, signature }) => {
            VersionedCommand::Parameter(VersionedParameter { name, version, value, signature })
        }
        Order::Suspension { version, devices, .. } => VersionedCommand::Suspension { version, devices },
    };
    (command, is_decided)
}

fn convert_device(device: Device, order_extension: Option<OrderExtension>) -> format_v5::Device {
    let (input, earliest_date_s) = device.input.into_parts();
    let revoked_orders = order_extension.map_or_else(Vec::new, |extension| extension.revoked_orders);
    let Ancestry { confirmed_round, boots, .. } = device.ancestry;
    let input = input.map(convert_input);
    let date = earliest_date_s.map(|time_s| wire::LogTime { round: Round(0), time_s });
    let dates =
        format_v5::Dates { input: input.as_ref().map(|input| input.id).zip(date), ..Default::default() };
    format_v5::Device {
        owner: device.owner,
        input_fields: device.input_fields,
        input,
        original_input: None,
        dates,
        ancestry: wire::Ancestry { confirmed_round, boots, confirmed_count: 0 },
        accounts: Default::default(),
        commands: CommandStore::from_versioned(
            device.orders.into_iter().chain(revoked_orders).map(convert_order),
        ),
        submitted_version: device.submitted_version,
        log_identity: LogIdentity::Unknown,
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Iterations {
    signed_phase_results: alloc::collections::BTreeMap<crate::crypto::Digest, crate::crypto::Digest>,
    binding: Option<super::StoredComputation>,
}

fn convert_member(member: Member, iterations: Iterations) -> format_v5::Member {
    // The format does not say whether that round was binding.
    let signed =
        super::iterations::SignedResults::new(member.iteration_round, iterations.signed_phase_results);
    let latest = member.chain.get_latest_decision().map(|decision| &decision.content.proposal);
    // A decided epoch that lists the nonce of an invited disk is younger than that disk.
    let listing = latest.filter(|latest| {
        member.is_invited
            && member.disk_nonce.is_some_and(|nonce| latest.extension.legacy_nonces.contains(&nonce))
    });
    // A first-start token may be a copy, so it counts only for a disk that has voted by it.
    let is_admitted = member.is_founder && member.complete_from == Some(Round(1));
    let admitted_round = is_admitted.then_some(Round(0)).or(listing.map(|listing| listing.round));
    format_v5::Member {
        earlier_logs: member.earlier_logs,
        chain: member.chain,
        admitted_round,
        complete_from: member.complete_from,
        earlier_ballot: member.earlier_ballot,
        council_keys: member.council_keys.into_iter().map(|key| (key, None)).collect(),
        acceptor: member.acceptor,
        tables: member.tables,
        iterations: StoredIterations {
            signed_results: [signed.clone(), signed],
            binding: iterations.binding,
            checked_commits: Default::default(),
        },
    }
}

pub(super) fn convert_state(state: State) -> (super::StoredState, super::ManifestIndex) {
    let (later_state, iterations) = state.later_state.into_parts();
    let device = convert_device(state.device, state.order_extension);
    let member = convert_member(state.member, iterations);
    let (mut converted, index) =
        format_v5::convert_state(format_v5::State { device, member, later_state, index: state.index });
    if converted.has_joined_log() {
        converted.device.log_identity = LogIdentity::EarlierRelease;
    }
    (converted, index)
}
