//! Packs reports column by column. What the reports of one shard and cycle share costs nothing for each, so a delivery
//! takes little more than the digits of its volume. Every bit of an entry is kept. Ledgers store this encoding.

use alloc::vec;
use alloc::vec::Vec;

use super::report::{GRANT_ID, MAX_BATCH_ENTRY_COUNT};
use super::{DeliveryReport, Entry, Event, SEQUENCES_PER_CYCLE, Sequences};
use crate::NodeId;
use crate::crypto::encode_value;
use crate::table::{decode_real, encode_real};
use crate::wire::{pack_rows, unpack_rows};

/// Added to an entry's kind if it has an id, and if its volume is no short decimal.
const ID_FLAG: u64 = 8;
const BINARY_FLAG: u64 = 16;
const CLAIMED: u64 = 0;
const DELIVERED: u64 = 1;
const UNCLAIMED: u64 = 2;
const OFFERED: u64 = 3;
const MISSED: u64 = 4;
const REDATED: u64 = 5;

fn write_rows<const N: usize>(rows: &[[u64; N]], bytes: &mut Vec<u8>) {
    pack_rows(&Vec::from_iter(rows.iter().map(Vec::from)), &vec![vec![0; N]; rows.len()], bytes);
}

fn read_rows<const N: usize>(
    row_count: usize,
    batch_count: usize,
    bytes: &mut &[u8],
) -> Option<Vec<[u64; N]>> {
    (row_count <= batch_count * MAX_BATCH_ENTRY_COUNT).then_some(())?;
    unpack_rows(vec![vec![0; N]; row_count], bytes)?.into_iter().map(|row| row.try_into().ok()).collect()
}

/// Encodes the sequence numbers and the entries of `reports`, with a node for each.
pub(super) fn pack_reports(reports: &[(NodeId, DeliveryReport)]) -> Vec<u8> {
    let first_entry = reports.iter().flat_map(|(_, report)| &report.entries).next();
    let (mut cycle, mut start_ms) = first_entry.map_or((0, 0), |entry| (entry.cycle, entry.start_ms));
    let mut node = reports.first().map_or(0, |(node, _)| node.0);
    let mut bytes = encode_value(&(reports.len(), node, cycle, start_ms));
    // The decimal volumes, the other volumes, and the ids.
    let (mut report_rows, mut entry_rows, mut columns) = (Vec::new(), Vec::new(), [const { Vec::new() }; 3]);
    for (NodeId(next_node), DeliveryReport { sequences, entries, .. }) in reports {
        let Sequences { previous, first, last } = *sequences;
        let base = entries.first().map_or(0, |entry| entry.cycle.wrapping_mul(SEQUENCES_PER_CYCLE));
        report_rows.push([
            u64::from(*next_node).wrapping_sub(node.into()),
            entries.len() as u64,
            first.wrapping_sub(base),
            if previous == 0 { 0 } else { first.wrapping_sub(previous) },
            last.wrapping_sub(first),
        ]);
        node = *next_node;
        for entry in entries {
            let (mut kind, cycle_count, content) = match entry.event {
                Event::Claimed { id, granted } => (CLAIMED, 0, Some((id, granted))),
                Event::Delivered { id, volume } => (DELIVERED, 0, Some((id, volume))),
                Event::Redated { id } => (REDATED, 0, Some((id, 0.0))),
                Event::Unclaimed => (UNCLAIMED, 0, None),
                Event::Offered => (OFFERED, 0, None),
                Event::Missed { cycle_count } => (MISSED, cycle_count, None),
            };
            if let Some((id, volume)) = content {
                match encode_real(volume) {
                    [decimal, 0] => columns[0].push([decimal]),
                    [_, bits] => {
                        kind += BINARY_FLAG;
                        columns[1].push([bits]);
                    }
                }
                if id != GRANT_ID {
                    kind += ID_FLAG;
                    columns[2].push([u64::from_le_bytes(id)]);
                }
            }
            entry_rows.push([
                kind % ID_FLAG,
                kind / ID_FLAG,
                cycle_count.into(),
                entry.cycle.wrapping_sub(cycle),
                entry.start_ms.wrapping_sub(start_ms),
                entry.end_ms.wrapping_sub(entry.start_ms),
                entry.manifest_version.into(),
            ]);
            (cycle, start_ms) = (entry.cycle, entry.start_ms);
        }
    }
    write_rows(&report_rows, &mut bytes);
    write_rows(&entry_rows, &mut bytes);
    columns.iter().for_each(|column| write_rows(column, &mut bytes));
    bytes
}

/// Reverses [`pack_reports`]. The reports lack their devices and boots, and the caller must verify them.
pub(super) fn unpack_reports(bytes: &[u8]) -> Option<Vec<(NodeId, DeliveryReport)>> {
    unpack_rows_of_batches(bytes, 1)
}

/// As [`unpack_reports`], for the entries of up to `batch_count` batches.
pub(super) fn unpack_rows_of_batches(
    bytes: &[u8],
    batch_count: usize,
) -> Option<Vec<(NodeId, DeliveryReport)>> {
    let ((report_count, mut node, mut cycle, mut start_ms), mut bytes) =
        postcard::take_from_bytes::<(usize, u32, u64, u64)>(bytes).ok()?;
    let report_rows = read_rows::<5>(report_count, batch_count, &mut bytes)?;
    let entry_count = report_rows.iter().try_fold(0_u64, |count, row| count.checked_add(row[1]))?;
    let entry_rows = read_rows::<7>(entry_count.try_into().ok()?, batch_count, &mut bytes)?;
    let has_flag = |flags: u64, flag: u64| flags & (flag / ID_FLAG) != 0;
    let mut read_column = |flag, is_set| {
        let rows = entry_rows.iter().filter(|row| {
            matches!(row[0], CLAIMED | DELIVERED | REDATED) && has_flag(row[1], flag) == is_set
        });
        Some(read_rows::<1>(rows.count(), batch_count, &mut bytes)?.into_iter().flatten())
    };
    let (mut decimals, mut binaries, mut ids) =
        (read_column(BINARY_FLAG, false)?, read_column(BINARY_FLAG, true)?, read_column(ID_FLAG, true)?);
    bytes.is_empty().then_some(())?;
    let mut entries =
        entry_rows.iter().map(|&[kind, flags, cycle_count, cycle_step, time_step, duration, version]| {
            let mut read_content = || {
                let real =
                    if has_flag(flags, BINARY_FLAG) { [0, binaries.next()?] } else { [decimals.next()?, 0] };
                let id = if has_flag(flags, ID_FLAG) { ids.next()?.to_le_bytes() } else { GRANT_ID };
                Some((id, decode_real(real)))
            };
            let event = match kind {
                CLAIMED => read_content().map(|(id, granted)| Event::Claimed { id, granted })?,
                DELIVERED => read_content().map(|(id, volume)| Event::Delivered { id, volume })?,
                REDATED => read_content().map(|(id, _)| Event::Redated { id })?,
                UNCLAIMED => Event::Unclaimed,
                OFFERED => Event::Offered,
                MISSED => Event::Missed { cycle_count: cycle_count.try_into().ok()? },
                _ => return None,
            };
            (cycle, start_ms) = (cycle.wrapping_add(cycle_step), start_ms.wrapping_add(time_step));
            Some(Entry {
                cycle,
                start_ms,
                end_ms: start_ms.wrapping_add(duration),
                manifest_version: version.try_into().ok()?,
                event,
            })
        });
    let read_report = |[node_step, entry_count, offset, distance, length]: [u64; 5]| {
        let entries: Vec<Entry> = entries.by_ref().take(entry_count as usize).collect::<Option<_>>()?;
        let first = entries.first()?.cycle.wrapping_mul(SEQUENCES_PER_CYCLE).wrapping_add(offset);
        let previous = if distance == 0 { 0 } else { first.wrapping_sub(distance) };
        let sequences = Sequences { previous, first, last: first.wrapping_add(length) };
        node = node.wrapping_add(node_step as u32);
        Some((NodeId(node), DeliveryReport { device: [0; 8], boot: [0; 6], sequences, entries }))
    };
    report_rows.into_iter().map(read_report).collect()
}
