//! Encodes a table without signatures, which its certified digest does not cover.
//!
//! The encodings of equal length are transposed, so each byte position takes only the bits in which it varies.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::{Signature, decode_value, encode_value};
use crate::wire::{Reading, Record, Signed, decode_integers, encode_integers};
use crate::{Entry, Mesh, NodeId, Table};

/// Bounds what a corrupt part can make the reader allocate.
const MAX_TABLE_BYTES: u64 = 16 << 20;
const MAX_RECORDS_PER_ENTRY: u64 = 8;

/// Sets the device, and XORs the checksum with that of the values. A second call restores the checksum.
fn toggle_derived_fields(mut record: Record, node: NodeId) -> Record {
    if let Some(reading) = record.input.as_mut().map(|input| &mut input.reading) {
        let expected = Reading::new(reading.values.clone(), reading.submitted_s).checksum;
        reading.checksum.iter_mut().zip(expected).for_each(|(byte, expected)| *byte ^= expected);
    }
    Record { node, ..record }
}

pub(crate) fn encode_table(table: &Table, nodes: &[NodeId]) -> Vec<u8> {
    let entries = nodes.iter().map(|node| table.get_entry(*node));
    let record_counts: Vec<u64> = entries.clone().map(|entry| entry.list_records().count() as u64).collect();
    let rows: Vec<Vec<u8>> = entries
        .flat_map(Entry::list_records)
        .map(|signed| encode_value(&toggle_derived_fields(signed.content.clone(), NodeId(0))))
        .collect();
    let mut bytes = Vec::new();
    encode_integers(&record_counts, &mut bytes);
    encode_integers(&Vec::from_iter(rows.iter().map(|row| row.len() as u64)), &mut bytes);
    for length in BTreeSet::from_iter(rows.iter().map(Vec::len)) {
        let group: Vec<_> = rows.iter().filter(|row| row.len() == length).collect();
        for position in 0..length {
            encode_integers(&Vec::from_iter(group.iter().map(|row| row[position].into())), &mut bytes);
        }
    }
    bytes
}

/// Returns the table of `nodes`. Its signatures are zero, so it must never be merged into a replica's.
pub(crate) fn decode_table(mesh: &Mesh, nodes: &[NodeId], mut bytes: &[u8]) -> Option<Table> {
    let record_counts = decode_integers(nodes.len(), &mut bytes)
        .filter(|counts| counts.iter().all(|count| *count <= MAX_RECORDS_PER_ENTRY))?;
    let lengths = decode_integers(record_counts.iter().sum::<u64>() as usize, &mut bytes)
        .filter(|lengths| lengths.iter().copied().fold(0, u64::saturating_add) <= MAX_TABLE_BYTES)?;
    let (mut rows, mut groups) = (alloc::vec![Vec::new(); lengths.len()], BTreeMap::<_, Vec<_>>::new());
    rows.iter_mut().zip(lengths).for_each(|(row, length)| groups.entry(length).or_default().push(row));
    for (length, mut group) in groups {
        for _ in 0..length {
            for (byte, row) in decode_integers(group.len(), &mut bytes)?.into_iter().zip(&mut group) {
                row.push(u8::try_from(byte).ok()?);
            }
        }
    }
    let owners = nodes.iter().zip(record_counts).flat_map(|(node, count)| (0..count).map(|_| *node));
    let (mut table, signature) = (Table::default(), Signature::from_bytes(&[0; 64]));
    for (node, row) in owners.zip(rows) {
        let content = toggle_derived_fields(decode_value(&row)?, node);
        table.merge_entry(node, &Entry::from_record(mesh, Arc::new(Signed { content, signature })));
    }
    bytes.is_empty().then_some(table)
}
