//! Reads the stored state of format version 2, in which replicas held each device's signed records.
//!
//! The encoding is positional, so these types never change. Those imported from other modules still encode as in
//! version 2: copy one here before changing it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Deserialize;

use super::format_v4::{self, Ancestry, Input, Log, Order, Reading, State};
use crate::crypto::{Digest, PublicKey, decode_value};
use crate::ids::collect_unique_ids;
use crate::manifest::{Committee, KeyPrefix};
use crate::table::{Entry, EntryInput, Table};
use crate::time::Duration;
use crate::wire::{
    Boot, CarriedTable, Certificate, Checkpoint, CompactValues, ExtendedOption, NodeSet, OperatorValues,
    RecordVersion, Signed, Source, UsedCycles, compute_known_answer, decode_values,
};
use crate::{NodeId, Round, Version, ZoneId};

/// The quorum of replicas that had lost too many members to hand over their inputs.
const UNREACHABLE_QUORUM: u8 = u8::MAX;

/// The first round for which a committee held a region's inputs, and the committee.
type Term = (Round, Committee);

#[derive(Deserialize)]
struct Configuration {
    council: Committee,
    _roots: Vec<Committee>,
    /// For each region: the current term, then the earlier ones whose inputs it took over.
    regions: Vec<Vec<Term>>,
}

#[derive(Deserialize)]
struct Proposal {
    round: Round,
    _snapshot: Option<Digest>,
    _binding_cycle: Option<u64>,
    configuration: Option<Configuration>,
    _configuration_round: Round,
    snapshot_round: Round,
    _full_poll_round: Round,
    used_cycles: UsedCycles,
    incomplete: Option<(Round, NodeSet)>,
    operator_values: OperatorValues,
}

/// A certificate on the phase, the view and the proposal.
type Ballot = Certificate<(bool, u64, Proposal)>;

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields only have to be skipped")]
enum Presence {
    Unconfirmed,
    Plain(Round),
    Full(Round, [Option<[u8; 8]>; 2], u16, bool),
}

/// A certificate on the region, the first round of its term, the signing term and the table.
type Handover = Certificate<(ZoneId, Round, u64, Digest)>;

/// A reading as it was signed under an earlier manifest, after the names of its fields.
type OriginalReading = (Vec<String>, Option<Reading>);

#[derive(Deserialize)]
struct Record {
    _node: NodeId,
    version: Version,
    /// The version, whose incarnation is relative to the record's, and the parts of the reading.
    input: Option<(Version, CompactValues, u64, [u8; 4])>,
    _presence: Presence,
    rare_fields: Option<(Option<f32>, Option<OriginalReading>)>,
}

#[derive(Deserialize)]
struct Device {
    owner: PublicKey,
    input_fields: Vec<String>,
    _incarnation: u64,
    reading: Option<Reading>,
    is_reading_versioned: bool,
    input_version: Version,
    orders: Vec<Order>,
}

/// The councils, terms, incomplete entries, cycles and values that an unfinished fleet change carried, and two flags.
type CarriedState = (Vec<Term>, Vec<(ZoneId, Term)>, Vec<NodeId>, UsedCycles, OperatorValues, [bool; 2]);

#[derive(Deserialize)]
struct Member {
    _carried: CarriedState,
    configuration_decisions: Vec<(Ballot, Committee)>,
    latest_decision: Option<Ballot>,
    complete_from: Option<Round>,
    /// The acceptor's round and view, and its two latest votes.
    _votes: (Round, u64, [Option<(u64, Digest)>; 2]),
    lock: Option<Ballot>,
    /// The records of each device, ascending by version.
    table: BTreeMap<NodeId, Vec<(Signed<Record>, Digest)>>,
    _handovers: Vec<(ZoneId, Handover)>,
    _unread_regions: Vec<ZoneId>,
    _iteration_round: Round,
}

#[derive(Deserialize)]
struct Index {
    _digest: Digest,
    version: u32,
    base_round: Round,
    operator_keys: Digest,
    schedule: (Duration, Duration),
    parameter_names: Vec<String>,
    regions: Vec<ZoneId>,
    first_configuration: Option<Configuration>,
    devices: BTreeMap<NodeId, (KeyPrefix, ZoneId)>,
    has_all_devices: bool,
}

/// Returns the id and the round that stand for `version`, and that are ordered as versions were. The round counts the
/// device's starts, and so is far below the rounds of the upgraded log.
fn convert_version(Version { incarnation, sequence }: Version) -> (RecordVersion, Round) {
    let boot = Boot(core::array::from_fn(|index| incarnation.to_be_bytes()[index + 2]));
    (
        RecordVersion { boot, sequence: sequence.try_into().unwrap_or(u32::MAX) },
        Round(incarnation >> u32::BITS),
    )
}

impl From<Device> for format_v4::Device {
    fn from(
        Device { owner, input_fields, reading, is_reading_versioned, input_version, orders, .. }: Device,
    ) -> Self {
        let (seen_id, round) = convert_version(input_version);
        let new_boot = Boot(Digest::compute("format 2 input", &(input_version, &reading)).to_prefix());
        let id = if is_reading_versioned { seen_id } else { RecordVersion { boot: new_boot, sequence: 1 } };
        let ancestry = Ancestry {
            _redated_s: 0,
            confirmed_round: Round(round.0.saturating_sub(1)),
            boots: Vec::from([seen_id]),
        };
        Self {
            owner,
            input_fields,
            input: ExtendedOption::new(reading.map(|reading| Input { id, reading }), None),
            ancestry,
            orders: orders.into_iter().map(Into::into).collect(),
            submitted_version: 0,
        }
    }
}

/// Returns the entry with the newest intact input of `records`.
fn convert_records(records: Vec<(Signed<Record>, Digest)>) -> Entry {
    let (mut entry, mut newest_version) = (Entry::default(), None);
    for (Signed { content: Record { version, input, rare_fields, .. }, .. }, _) in records {
        let known_answer = rare_fields.and_then(|(answer, _)| answer);
        entry.is_faulty =
            known_answer.is_some_and(|answer| answer != compute_known_answer(version.sequence as u8) as f32);
        let Some((relative, values, submitted_s, checksum)) = input else { continue };
        let input_version = Version { incarnation: relative.incarnation ^ version.incarnation, ..relative };
        let values = decode_values(values);
        if input_version.incarnation > version.incarnation || checksum != Reading::compute_checksum(&values) {
            entry.is_faulty = true;
        } else if newest_version <= Some(input_version) {
            let (id, round) = convert_version(input_version);
            (newest_version, entry.input) =
                (Some(input_version), Some(EntryInput { id, round, values, submitted_s }));
        }
    }
    entry
}

impl Index {
    fn list_devices(&self, region: ZoneId) -> impl Iterator<Item = (NodeId, KeyPrefix)> {
        self.devices
            .iter()
            .filter(move |(_, (_, other))| *other == region)
            .map(|(node, (key, _))| (*node, *key))
    }

    /// Returns the checkpoint after `proposal`, or before the first one, with `configuration` in force.
    fn build_checkpoint(&self, proposal: Option<&Proposal>, configuration: &Configuration) -> Checkpoint {
        let snapshot_round = proposal.map_or(Round(0), |proposal| proposal.snapshot_round);
        let mut sources = Vec::new();
        for (region, terms) in self.regions.iter().zip(&configuration.regions) {
            for (first_round, committee) in terms {
                let source = match committee.quorum {
                    UNREACHABLE_QUORUM => Source::Unknown,
                    _ => Source::Replicas { first_round: *first_round, committee: committee.into() },
                };
                sources.push((self.list_devices(*region).map(|(node, _)| node).collect(), source));
                // A term that a decided round has read holds the inputs of all earlier ones.
                if (self.base_round.get_next()..=snapshot_round).contains(first_round) {
                    break;
                }
            }
        }
        let Some(Proposal { round, used_cycles, incomplete, operator_values, .. }) = proposal else {
            return Checkpoint { round: self.base_round, sources, ..Checkpoint::default() };
        };
        sources.extend(incomplete.iter().map(|(_, devices)| (devices.clone(), Source::Unknown)));
        Checkpoint {
            round: *round,
            sources,
            used_cycles: used_cycles.clone(),
            operator_values: operator_values.clone(),
        }
    }

    /// Returns one table for each region, without the devices that have no input, so that replicas mostly agree on it.
    fn convert_table(
        &self,
        mut records: BTreeMap<NodeId, Vec<(Signed<Record>, Digest)>>,
        fields: &[String],
    ) -> Vec<Arc<CarriedTable>> {
        let convert_region = |region: &ZoneId| {
            let entries = self
                .list_devices(*region)
                .filter_map(|(node, key)| Some((key, convert_records(records.remove(&node)?))));
            let has_all_fields = |entry: &Entry| {
                entry.input.iter().flat_map(|input| &input.values).all(|values| values.len() == fields.len())
            };
            let (keys, entries): (Vec<_>, Vec<_>) =
                entries.filter(|(_, entry)| *entry != Entry::default() && has_all_fields(entry)).unzip();
            (!keys.is_empty()).then(|| {
                Arc::new(CarriedTable { fields: fields.into(), keys, table: Arc::new(Table::new(entries)) })
            })
        };
        self.regions.iter().filter_map(convert_region).collect()
    }

    fn to_manifest_index(&self) -> format_v4::Index {
        let regions = collect_unique_ids(self.devices.values().map(|(_, region)| *region));
        format_v4::Index {
            version: self.version,
            operator_keys: self.operator_keys,
            schedule: self.schedule,
            parameter_names: self.parameter_names.clone(),
            regions: regions
                .into_iter()
                .map(|region| (region, self.list_devices(region).collect()))
                .collect(),
            ..Default::default()
        }
    }
}

fn convert_member(member: Member, index: &Index, fields: &[String]) -> Option<format_v4::Member> {
    let changed = member.configuration_decisions.last().map(|(decision, _)| &decision.content.2);
    let decided = member.latest_decision.as_ref().map(|decision| &decision.content.2).or(changed);
    let locked = member.lock.as_ref().map(|lock| &lock.content.2);
    let locked = locked.filter(|locked| decided.is_none_or(|decided| locked.round > decided.round));
    let current =
        changed.and_then(|changed| changed.configuration.as_ref()).or(index.first_configuration.as_ref())?;
    let next = locked.and_then(|locked| locked.configuration.as_ref());
    // The first manifest acknowledged inputs before its first decision, and until then every disk was new.
    let is_first_round = decided.is_none() && index.version == 1;
    let has_started = decided.is_some() || (is_first_round && member.complete_from.is_some());
    let checkpoints = [
        has_started.then_some((decided, current)),
        locked.map(|locked| (Some(locked), next.unwrap_or(current))),
    ];
    let checkpoints = checkpoints.into_iter().flatten().filter(|_| index.has_all_devices);
    let log = Log {
        index: index.to_manifest_index(),
        decided_round: decided.map(|decided| decided.round),
        councils: [current]
            .into_iter()
            .chain(next)
            .map(|configuration| configuration.council.clone())
            .collect(),
        held_checkpoints: checkpoints
            .map(|(proposal, configuration)| index.build_checkpoint(proposal, configuration))
            .collect(),
        prepared_checkpoints: Vec::new(),
        has_unlogged_state: !has_started,
        tables: index.convert_table(member.table, fields),
    };
    Some(format_v4::Member {
        earlier_logs: Vec::from([log]),
        // The checkpoint before the first decision has the base round, in which nothing was signed.
        complete_from: (member.complete_from)
            .map(|round| {
                if is_first_round && round == index.base_round.get_next() { index.base_round } else { round }
            })
            .or(is_first_round.then_some(Round(0))),
        ..Default::default()
    })
}

/// Returns the state, already migrated, and an index that holds only the version of its manifest.
pub(super) fn decode_state(bytes: &[u8]) -> Option<State> {
    let (device, member, later_state, index): (Device, Member, _, Index) = decode_value(bytes)?;
    let member =
        convert_member(member, &index, &device.input_fields).filter(|_| index.schedule.0.as_secs() > 0)?;
    let index = format_v4::Index { version: index.version, ..Default::default() };
    let later_state = ExtendedOption::new(later_state, Default::default());
    Some(State { device: device.into(), member, later_state, index, order_extension: None })
}
