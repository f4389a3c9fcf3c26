//! The batch in which a collecting site passes its shard's records on, in about 3 bytes each instead of 100.

use alloc::vec::Vec;
use core::mem::take;

use serde::{Deserialize, Serialize};

use super::packed_rows::{pack_rows, unpack_rows};
use crate::crypto::{Digest, encode_value};
use crate::table::{decode_boot, decode_real, encode_boot, encode_real};
use crate::wire::{Boot, ChunkId, Input, NodeSet, Reading, Record, RecordVersion, Signatures, Statement};
use crate::{NodeId, Round, ZoneId};

/// The columns that precede those of the values, of which there are two for each.
const FIXED_COLUMN_COUNT: usize = 9 + 2 * ROW_BOOT_COUNT;
/// The boots of an ancestry that have columns. A restarted device lists one or two.
const ROW_BOOT_COUNT: usize = 2;
/// A record that lists more boots keeps its signature, so that a batch has a bounded size.
const MAX_BOOT_COUNT: usize = 8;

/// A storing site's request that a collecting site poll its devices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardPoll {
    /// The round that takes the records.
    pub round: Round,
    /// The shard.
    pub shard: ZoneId,
    /// The cycle with whose input window the poll ends.
    pub cycle: Option<u64>,
    /// The devices whose records the storing site holds, which are not polled.
    pub held: NodeSet,
    /// The devices that are polled and not waited for, such as the absent and the excluded ones.
    pub optional: NodeSet,
    /// The [`PackedShardBatch::reference`] that the storing sites hold.
    pub reference: Option<ChunkId>,
}

/// What a collecting leader states about its batch. The signers do not check it, since it affects only when rounds run,
/// and which devices are polled again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardHeader {
    /// The shard.
    pub shard: ZoneId,
    /// The leader.
    pub leader: NodeId,
    /// If the batch has closed after the earliest end of a poll: the unheard devices for which that poll does not wait.
    pub waived: Option<NodeSet>,
    /// The devices whose records in the batch have waited at the leader for too long to answer a poll.
    pub delayed: NodeSet,
}

/// Each signer has verified that these devices of its shard have signed these records. That holds in every round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardBatch {
    /// The header.
    pub header: ShardHeader,
    /// At most one record of each device, ascending by device.
    pub records: Vec<Record>,
}

impl Statement for ShardBatch {
    const DOMAIN: &'static str = "shard batch";
}

/// The form in which a certified [`ShardBatch`] travels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedShardBatch {
    /// [`ShardBatch::header`].
    pub header: ShardHeader,
    /// The hash of the shard's decided entries, if the records are packed against those.
    pub reference: Option<ChunkId>,
    /// The result of [`pack_records`].
    pub records: Vec<u8>,
    /// The signatures on the digest of the [`ShardBatch`].
    pub signatures: Signatures,
}

impl PackedShardBatch {
    /// Returns the id by which a member that lacks the reference asks for the batch without one.
    pub fn compute_id(&self) -> ChunkId {
        Digest::compute("packed shard batch", self).to_prefix()
    }
}

/// The boots that a row's reader knows: the record's own, those of the reference, and those in earlier columns. A known
/// boot is coded as its index, so a restart costs only its new boot.
struct KnownBoots(Vec<Boot>);

impl KnownBoots {
    fn new(own: Boot, reference: &Record) -> Self {
        let input_boot = reference.input.as_ref().map_or(own, |input| input.id.boot);
        Self(Vec::from([own, reference.record_version.boot, input_boot]))
    }

    fn encode_version(&mut self, RecordVersion { boot, sequence }: RecordVersion) -> [u64; 2] {
        let index = self.0.iter().position(|known| *known == boot);
        let code = index.map_or(encode_boot(boot) + self.0.len() as u64, |index| index as u64);
        self.0.push(boot);
        [code, sequence.into()]
    }

    fn decode_version(&mut self, [code, sequence]: [u64; 2]) -> RecordVersion {
        let boot = code.checked_sub(self.0.len() as u64).map_or_else(|| self.0[code as usize], decode_boot);
        self.0.push(boot);
        RecordVersion { boot, sequence: sequence as u32 }
    }
}

/// Returns the difference of the checksum in `reading` from the right one.
fn mask_checksum(reading: &Reading, checksum: [u8; 4]) -> u32 {
    u32::from_le_bytes(checksum) ^ u32::from_le_bytes(Reading::new(reading.values.clone(), 0).checksum)
}

/// Returns the row of `record`, and a template of its other fields, which most records share. Column 0 is left for the
/// number of that template.
fn split_record(record: &Record, reference: &Record, field_count: usize) -> (Vec<u64>, Record) {
    let mut template = Record { node: NodeId(0), ..record.clone() };
    let RecordVersion { boot, sequence } = take(&mut template.record_version);
    let (accused, confirmed_round) =
        (take(&mut template.accused), take(&mut template.ancestry.confirmed_round));
    let mut row = Vec::from([0, encode_boot(boot), sequence.into(), accused.into(), confirmed_round.0]);
    let mut known = KnownBoots::new(boot, reference);
    for index in 0..ROW_BOOT_COUNT {
        row.extend(
            template
                .ancestry
                .boots
                .get_mut(index)
                .map_or([0; 2], |version| known.encode_version(take(version))),
        );
    }
    if let Some(Input { id, reading }) = &mut template.input {
        let checksum = take(&mut reading.checksum);
        row.extend(known.encode_version(take(id)));
        row.extend([take(&mut reading.submitted_s), mask_checksum(reading, checksum).into()]);
        row.extend(reading.values.iter_mut().flat_map(take).flat_map(encode_real));
    }
    row.resize(FIXED_COLUMN_COUNT + 2 * field_count, 0);
    (row, template)
}

fn join_record(node: NodeId, row: &[u64], template: &Record, reference: &Record) -> Option<Record> {
    let (&[_, boot, sequence, accused, confirmed_round], rest) = row.split_first_chunk()?;
    let (boots, rest) = rest.as_chunks().0.split_at_checked(ROW_BOOT_COUNT)?;
    let (&[input_id, [submitted_s, checksum]], values) = rest.split_first_chunk()?;
    let record_version = RecordVersion { boot: decode_boot(boot), sequence: sequence as u32 };
    let mut record = Record { node, record_version, accused: accused as u16, ..template.clone() };
    let mut known = KnownBoots::new(record_version.boot, reference);
    record.ancestry.confirmed_round = Round(confirmed_round);
    for (version, columns) in record.ancestry.boots.iter_mut().zip(boots) {
        *version = known.decode_version(*columns);
    }
    if let Some(Input { id, reading }) = &mut record.input {
        reading.values.iter_mut().for_each(|held| *held = values.iter().copied().map(decode_real).collect());
        (*id, reading.submitted_s) = (known.decode_version(input_id), submitted_s);
        reading.checksum = mask_checksum(reading, (checksum as u32).to_le_bytes()).to_le_bytes();
    }
    Some(record)
}

/// Returns for each of `nodes` its record in `reference`, or else an empty one, with the row and the template of that.
fn split_references(
    nodes: impl Iterator<Item = NodeId>,
    reference: &[Record],
    field_count: usize,
) -> (Vec<Vec<u64>>, Vec<(Record, Record)>) {
    let split = |node| {
        let index = reference.binary_search_by_key(&node, |record| record.node);
        let record = index.map_or_else(|_| Record::default(), |index| reference[index].clone());
        let (row, template) = split_record(&record, &record, field_count);
        (row, (record, template))
    };
    nodes.map(split).unzip()
}

impl ShardBatch {
    /// Returns whether a batch of a workflow with `field_count` input fields can hold `record`.
    pub fn can_hold_record(record: &Record, field_count: usize) -> bool {
        let values = record.input.as_ref().and_then(|input| input.reading.values.as_ref());
        values.is_none_or(|values| values.len() == field_count)
            && record.ancestry.boots.len() <= MAX_BOOT_COUNT
    }
}

/// Encodes `records` as their differences from those in `reference`. Both ascend by device, and `nodes` are the devices
/// of their shard.
pub fn pack_records(
    records: &[Record],
    nodes: &[NodeId],
    field_count: usize,
    reference: &[Record],
) -> Vec<u8> {
    let (references, reference_templates) =
        split_references(records.iter().map(|record| record.node), reference, field_count);
    let (mut rows, mut templates) = (Vec::new(), Vec::new());
    for (record, (reference, reference_template)) in records.iter().zip(&reference_templates) {
        // Template 0 is that of the device's reference.
        let (mut row, template) = split_record(record, reference, field_count);
        let (encoded, known) = (encode_value(&template), [reference_template].into_iter().chain(&templates));
        row[0] = known.take_while(|other| encode_value(other) != encoded).count() as u64;
        templates.extend((row[0] > templates.len() as u64).then_some(template));
        rows.push(row);
    }
    let has_record = |node: &NodeId| records.binary_search_by_key(node, |record| record.node).is_ok();
    let presence = Vec::from_iter(nodes.iter().map(|node| Vec::from([u64::from(has_record(node))])));
    let mut bytes = encode_value(&templates);
    pack_rows(&presence, &alloc::vec![Vec::from([1]); nodes.len()], &mut bytes);
    pack_rows(&rows, &references, &mut bytes);
    bytes
}

/// Reverses [`pack_records`]. The caller must verify the result.
pub fn unpack_records(
    bytes: &[u8],
    nodes: &[NodeId],
    field_count: usize,
    reference: &[Record],
) -> Option<Vec<Record>> {
    let (templates, mut bytes) = postcard::take_from_bytes::<Vec<Record>>(bytes).ok()?;
    templates.iter().all(|template| template.ancestry.boots.len() <= MAX_BOOT_COUNT).then_some(())?;
    let presence = unpack_rows(alloc::vec![Vec::from([1]); nodes.len()], &mut bytes)?;
    let mut present =
        Vec::from_iter(nodes.iter().zip(presence).filter(|(_, row)| row[0] == 1).map(|(node, _)| *node));
    present.sort_unstable();
    let (references, reference_templates) = split_references(present.iter().copied(), reference, field_count);
    let rows = unpack_rows(references, &mut bytes).filter(|_| bytes.is_empty())?;
    let records = present.into_iter().zip(rows).zip(&reference_templates).map(
        |((node, row), (reference, template))| {
            let template = [template].into_iter().chain(&templates).nth(usize::try_from(row[0]).ok()?)?;
            join_record(node, &row, template, reference)
        },
    );
    records.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Ancestry;

    const NODE_COUNT: u32 = 62;

    fn draw_integer(cycle: u32, index: u32) -> u64 {
        Digest::compute("test", &(cycle, index)).to_short()
    }

    /// Returns a record of each device, whose first value has 5 decimals and changes by up to 0.01 in each cycle.
    fn create_records(cycle: u32) -> Vec<Record> {
        let create_record = |index: u32| {
            let id =
                RecordVersion { boot: Boot(Digest::compute("boot", &index).to_prefix()), sequence: cycle };
            let moisture = (20_000 + index as u64 * 300 + draw_integer(cycle, index) % 1000) as f64 / 1e5;
            let values = Vec::from([moisture, 2.0, f64::from(index * 17) / 1e3, f64::from(index * 71) / 1e3]);
            let submitted_s = 1_800_000_000 + u64::from(cycle) * 300 + draw_integer(cycle, index) % 20;
            let input = Some(Input { id, reading: Reading::new(Some(values), submitted_s) });
            Record {
                node: NodeId(index * 3),
                record_version: id,
                input,
                is_input_current: true,
                ..Record::default()
            }
        };
        (0..NODE_COUNT).map(create_record).collect()
    }

    /// Asserts that `records` survive, and returns their length in bytes.
    fn measure_round_trip(records: Vec<Record>, reference: &[Record]) -> usize {
        let nodes = Vec::from_iter((0..NODE_COUNT).rev().map(|index| NodeId(index * 3)));
        let bytes = pack_records(&records, &nodes, 4, reference);
        assert_eq!(
            encode_value(&unpack_records(&bytes, &nodes, 4, reference).unwrap()),
            encode_value(&records)
        );
        bytes.len()
    }

    #[test]
    fn a_new_reading_takes_under_three_bytes_against_the_previous_batch() {
        let lengths =
            [&create_records(1)[..], &[]].map(|reference| measure_round_trip(create_records(2), reference));
        assert!(lengths[0] < 3 * 62 && lengths[1] < 14 * 62, "{lengths:?}");
    }

    #[test]
    fn a_restart_adds_little_more_than_its_boot() {
        let restart = |record: Record| {
            let boot = Boot(Digest::compute("later boot", &record.node).to_prefix());
            let ancestry = Ancestry {
                confirmed_round: Round(1),
                boots: [record.record_version].into(),
                confirmed_count: 1,
            };
            Record {
                record_version: RecordVersion { boot, sequence: 1 },
                ancestry,
                is_input_current: false,
                ..record
            }
        };
        let records = Vec::from_iter(create_records(2).into_iter().map(restart));
        let lengths =
            [&create_records(1)[..], &[]].map(|reference| measure_round_trip(records.clone(), reference));
        assert!(lengths[0] < 10 * 62 && lengths[1] < 21 * 62, "{lengths:?}");
    }

    #[test]
    fn every_kind_of_record_keeps_its_bits() {
        let mut records = create_records(2);
        let get_reading =
            |record: &mut Record| record.input.as_mut().map(|input| input.reading.clone()).unwrap();
        let garbled = Reading {
            values: Some([f64::NAN, -0.0, 1e300, 0.1 + 0.2].into()),
            ..get_reading(&mut records[0])
        };
        records[0].input.as_mut().unwrap().reading = garbled;
        records[1].input.as_mut().unwrap().reading = Reading::new(None, 0);
        records[2].input.as_mut().unwrap().id = RecordVersion { boot: Boot([255; 6]), sequence: u32::MAX };
        (records[3].input, records[3].known_answer) = (None, Some(f32::NAN));
        (records[4].accused, records[4].polled_round, records[4].polled_s) = (5, Some(Round(9)), 77);
        records[5].ancestry.boots =
            Vec::from([records[6].record_version, records[5].record_version, records[7].record_version]);
        records.truncate(40);
        measure_round_trip(records, &create_records(1)[20..]);
        measure_round_trip(Vec::new(), &[]);
    }
}
