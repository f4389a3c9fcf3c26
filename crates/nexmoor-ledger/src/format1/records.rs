//! Decodes a table of format 1: up to three records of each device, without their signatures.

use std::collections::BTreeMap;

use nexmoor_core::crypto::{Digest, decode_value};
use nexmoor_core::wire::decode_integers;
use nexmoor_core::{Mesh, NodeId};
use serde::{Deserialize, Serialize};

/// Bounds what a corrupt part can make the reader allocate.
const MAX_TABLE_BYTES: u64 = 16 << 20;
const MAX_RECORDS_PER_ENTRY: u64 = 3;
const DECIMALS_BIT_COUNT: u32 = 3;
/// The code of a real that is not a short decimal.
const ESCAPE: i64 = (1 << DECIMALS_BIT_COUNT) - 1;

/// An incarnation and a sequence number.
type Version = (u64, u64);

#[derive(Clone, Serialize, Deserialize)]
struct Reading {
    values: Option<Vec<f64>>,
    submitted_s: u64,
    checksum: [u8; 4],
}

#[derive(Deserialize)]
enum Values {
    Deleted,
    Decimals(Vec<i64>),
    /// Each [`ESCAPE`] stands for the next of the reals.
    Mixed(Vec<i64>, Vec<f64>),
}

#[derive(Deserialize)]
enum Presence {
    Unconfirmed,
    Plain(u64),
    Full(u64, [Option<[u8; 8]>; 2], u16, bool),
}

/// The input fields of an earlier manifest, and the reading that the device signed under it.
type Original = (Vec<String>, Option<Reading>);

#[derive(Deserialize)]
struct Record {
    _node: NodeId,
    version: Version,
    /// The incarnation is XORed with the record's, and the checksum with that of the values.
    input: Option<(Version, Values, u64, [u8; 4])>,
    presence: Presence,
    /// The result of the known-answer test, and the original reading.
    rare_fields: Option<(Option<f32>, Option<Original>)>,
}

fn compute_checksum(values: &Option<Vec<f64>>) -> [u8; 4] {
    Digest::compute("reading", values).to_prefix()
}

fn decode_values(values: Values) -> Option<Vec<f64>> {
    let (codes, mut reals) = match values {
        Values::Deleted => return None,
        Values::Decimals(codes) => (codes, Vec::new().into_iter()),
        Values::Mixed(codes, reals) => (codes, reals.into_iter()),
    };
    let decode_code = |code: i64| match code {
        ESCAPE => reals.next().unwrap_or_default(),
        _ => (code >> DECIMALS_BIT_COUNT) as f64 / 10i64.pow((code & ESCAPE) as u32) as f64,
    };
    Some(codes.into_iter().map(decode_code).collect())
}

/// Returns the digest that the device signed, and the record's input in `fields` if that is intact.
fn read_record(record: Record, fields: &[String]) -> (Digest, Option<(Version, Reading)>) {
    let Record { version, input, presence, rare_fields, .. } = record;
    let (known_answer, original) = rare_fields.unwrap_or_default();
    let input = input.and_then(|((incarnation, sequence), values, submitted_s, difference)| {
        let values = decode_values(values);
        let mut checksum = compute_checksum(&values);
        checksum.iter_mut().zip(difference).for_each(|(byte, mask)| *byte ^= mask);
        let reading = match &original {
            Some((_, reading)) => reading.clone()?,
            None => Reading { values, submitted_s, checksum },
        };
        Some(((incarnation ^ version.0, sequence), reading))
    });
    let presence = match presence {
        Presence::Unconfirmed => None,
        Presence::Plain(round) => Some((round, [None; 2], 0, false)),
        Presence::Full(round, nonces, accused, is_abstaining) => {
            Some((round, nonces, accused, is_abstaining))
        }
    };
    let signed_fields = original.as_ref().map_or(fields, |(fields, _)| fields);
    let digest = Digest::compute("device record", &(signed_fields, version, known_answer, &input, presence));
    let mut input = input.filter(|((incarnation, _), reading)| {
        *incarnation <= version.0 && reading.checksum == compute_checksum(&reading.values)
    });
    if let (Some((_, Reading { values, .. })), Some(_)) = (&mut input, &original) {
        let find_value =
            |name| values.as_ref()?.get(signed_fields.iter().position(|field| field == name)?).copied();
        *values = fields.iter().map(find_value).collect();
    }
    (digest, input)
}

/// Returns each record's device and encoding. The encodings of equal length are stored transposed.
fn decode_rows(nodes: &[NodeId], mut bytes: &[u8]) -> Option<Vec<(NodeId, Vec<u8>)>> {
    let record_counts = decode_integers(nodes.len(), &mut bytes)
        .filter(|counts| counts.iter().all(|count| *count <= MAX_RECORDS_PER_ENTRY))?;
    let owners = nodes.iter().zip(record_counts).flat_map(|(node, count)| (0..count).map(|_| *node));
    let mut rows: Vec<(NodeId, Vec<u8>)> = owners.map(|node| (node, Vec::new())).collect();
    let lengths = decode_integers(rows.len(), &mut bytes)
        .filter(|lengths| lengths.iter().copied().fold(0, u64::saturating_add) <= MAX_TABLE_BYTES)?;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    rows.iter_mut().zip(lengths).for_each(|((_, row), length)| groups.entry(length).or_default().push(row));
    for (length, mut group) in groups {
        for _ in 0..length {
            for (byte, row) in decode_integers(group.len(), &mut bytes)?.into_iter().zip(&mut group) {
                row.push(u8::try_from(byte).ok()?);
            }
        }
    }
    bytes.is_empty().then_some(rows)
}

/// Returns the latest input of each of `nodes` and its age at `read_s`, if the table's digest starts with `prefix`.
pub(super) fn read_inputs(
    mesh: &Mesh,
    nodes: &[NodeId],
    table: &[u8],
    prefix: &[u8],
    read_s: u64,
) -> Option<BTreeMap<NodeId, (Vec<f64>, u64)>> {
    let fields = Vec::from_iter(mesh.get_manifest().workflow.inputs.iter().map(|field| field.name.clone()));
    let (mut digests, mut latest) = (Vec::new(), BTreeMap::<NodeId, (Version, Reading)>::new());
    for (node, row) in decode_rows(nodes, table)? {
        let (digest, input) = read_record(decode_value(&row)?, &fields);
        digests.push((node, digest));
        if let Some(input) = input.filter(|input| latest.get(&node).is_none_or(|held| held.0 <= input.0)) {
            latest.insert(node, input);
        }
    }
    let inputs = (latest.into_iter()).filter_map(|(node, (_, reading))| {
        Some((node, (reading.values?, read_s.saturating_sub(reading.submitted_s))))
    });
    Digest::compute("table", &digests).0.starts_with(prefix).then(|| inputs.collect())
}
