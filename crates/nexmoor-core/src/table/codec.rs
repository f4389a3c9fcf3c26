//! Encodes a table column by column: whole for disks and archives, and as its difference from another for the radio, in
//! about 2 bytes for each new input.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Round;
use crate::crypto::{Digest, encode_value};
use crate::feedback::{RegionState, decode_states, encode_states};
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{
    Boot, RecordVersion, compute_divisor, decode_integers, encode_integers, pack_rows, unpack_rows,
};

/// Sensors report few decimals, so most values are multiples of the reciprocal of this.
const DECIMAL_SCALE: f64 = 1e6;
/// The columns that precede those of the values, of which there are two for each.
const FIXED_COLUMN_COUNT: usize = 9;
/// The columns that follow those of the values. A stored table omits them while they are zero, as release 0.3.0 lacks them.
const EXTENSION_COLUMN_COUNT: usize = 1;
/// Bounds what a stored or received table can make its reader allocate.
const MAX_CELL_COUNT: usize = 1 << 19;

pub(crate) fn encode_boot(boot: Boot) -> u64 {
    boot.0.iter().fold(0, |bits, byte| bits << 8 | u64::from(*byte))
}

pub(crate) fn decode_boot(bits: u64) -> Boot {
    Boot(core::array::from_fn(|index| bits.to_be_bytes()[index + 2]))
}

pub(crate) fn decode_real([scaled, residual]: [u64; 2]) -> f64 {
    f64::from_bits((scaled as i64 as f64 / DECIMAL_SCALE).to_bits() ^ residual)
}

/// Returns a short decimal as its scaled value and 0, and any other real as 0 and its bits.
pub(crate) fn encode_real(real: f64) -> [u64; 2] {
    let decimal = [libm::round(real * DECIMAL_SCALE) as i64 as u64, 0];
    if decode_real(decimal).to_bits() == real.to_bits() { decimal } else { [0, real.to_bits()] }
}

fn encode_extension(entry: &Entry) -> [u64; EXTENSION_COLUMN_COUNT] {
    [entry.polled_s]
}

/// Returns the digest of a table. Without a dropped input, it is the one that release 0.4.0 has decided.
pub(super) fn hash_entries(entries: &[Entry]) -> Digest {
    let (digest, flags) =
        (hash_serialized_fields(entries), Vec::from_iter(entries.iter().map(|entry| entry.is_input_dropped)));
    if flags.contains(&true) {
        Digest::compute("table with dropped inputs", &(digest, flags))
    } else {
        digest
    }
}

/// Hashes all fields except [`Entry::is_input_dropped`]. While the extension columns are zero, it is the one that release 0.3.0 has decided.
/// That of a [replacement](Table::create_replacement) starts with its boot, so a member can build it from the digest.
fn hash_serialized_fields(entries: &[Entry]) -> Digest {
    if entries.iter().any(|entry| encode_extension(entry) != [0; EXTENSION_COLUMN_COUNT]) {
        return Digest::compute("extended table", entries);
    }
    let fields = entries.iter().map(|entry| {
        let flags = [entry.is_faulty, entry.is_input_refused, entry.is_unknown];
        (entry.record_version, entry.record_round, &entry.input, entry.accused, flags)
    });
    let mut digest = Digest::compute("table", &Vec::from_iter(fields));
    let boot = entries.first().map_or(Boot::default(), |entry| entry.record_version.boot);
    if ![Boot::default(), Entry::LOST_BOOT].contains(&boot)
        && entries.iter().all(|entry| *entry == Entry::create_replacement(boot))
    {
        digest.0[..boot.0.len()].copy_from_slice(&boot.0);
    }
    digest
}

fn encode_row(entry: &Entry, field_count: usize) -> Vec<u64> {
    let (input, boot) = (entry.input.as_ref(), encode_boot(entry.record_version.boot));
    let values = input.and_then(|input| input.values.as_ref());
    let flags = [
        entry.is_faulty,
        entry.is_input_refused,
        entry.is_unknown,
        input.is_some(),
        values.is_some(),
        entry.is_input_dropped,
    ];
    let flags = flags.iter().rfold(0, |bits, flag| bits << 1 | u64::from(*flag));
    let mut row = Vec::from([
        flags,
        boot,
        entry.record_version.sequence.into(),
        entry.record_round.0,
        entry.accused.into(),
    ]);
    row.extend(input.into_iter().flat_map(|input| {
        [encode_boot(input.id.boot) ^ boot, input.id.sequence.into(), input.round.0, input.submitted_s]
    }));
    row.extend(values.into_iter().flatten().copied().flat_map(encode_real));
    row.resize(FIXED_COLUMN_COUNT + 2 * field_count, 0);
    row.extend(encode_extension(entry));
    row
}

fn decode_row(row: &[u64]) -> Option<Entry> {
    let (
        &[flags, boot, sequence, record_round, accused, input_boot, input_sequence, round, submitted_s],
        values,
    ) = row.split_first_chunk()?;
    let (values, &[polled_s]) = values.split_last_chunk()?;
    let has_flag = |index: u32| flags >> index & 1 == 1;
    Some(Entry {
        record_version: RecordVersion { boot: decode_boot(boot), sequence: sequence as u32 },
        record_round: Round(record_round),
        polled_s,
        input: has_flag(3).then(|| EntryInput {
            id: RecordVersion { boot: decode_boot(input_boot ^ boot), sequence: input_sequence as u32 },
            round: Round(round),
            values: has_flag(4).then(|| values.as_chunks().0.iter().copied().map(decode_real).collect()),
            submitted_s,
        }),
        accused: accused as u16,
        is_faulty: has_flag(0),
        is_input_refused: has_flag(1),
        is_unknown: has_flag(2),
        is_input_dropped: has_flag(5),
    })
}

/// Appends which of `differences` are not zero, and those as multiples of a common step above their minimum.
fn encode_column(differences: &[i64], bytes: &mut Vec<u8>) {
    encode_integers(&Vec::from_iter(differences.iter().map(|difference| u64::from(*difference != 0))), bytes);
    let changes = differences.iter().copied().filter(|difference| *difference != 0);
    if let Some(minimum) = changes.clone().min() {
        let offsets = changes.map(|change| change.wrapping_sub(minimum) as u64);
        let step = offsets.clone().fold(0, compute_divisor).max(1);
        bytes.extend(encode_value(&(minimum, step)));
        encode_integers(&Vec::from_iter(offsets.map(|offset| offset / step)), bytes);
    }
}

fn apply_column(rows: &mut [Vec<u64>], column: usize, bytes: &mut &[u8]) -> Option<()> {
    let is_changed = decode_integers(rows.len(), bytes)?;
    let changed: Vec<_> = rows.iter_mut().zip(is_changed).filter(|(_, flag)| *flag != 0).collect();
    if !changed.is_empty() {
        let (minimum, step);
        ((minimum, step), *bytes) = postcard::take_from_bytes::<(i64, u64)>(bytes).ok()?;
        for (multiple, (row, _)) in decode_integers(changed.len(), bytes)?.into_iter().zip(changed) {
            row[column] = row[column].wrapping_add_signed(minimum).wrapping_add(multiple.wrapping_mul(step));
        }
    }
    Some(())
}

fn encode_rows(entries: &[Entry], field_count: usize) -> Vec<Vec<u64>> {
    entries.iter().map(|entry| encode_row(entry, field_count)).collect()
}

fn count_fields(entries: &[Entry]) -> usize {
    entries.iter().find_map(|entry| entry.input.as_ref()?.values.as_ref()).map_or(0, Vec::len)
}

/// Removes the number of input fields from the front of `bytes`, unless `entry_count` such entries are too large.
fn take_field_count(entry_count: usize, bytes: &mut &[u8]) -> Option<usize> {
    let field_count;
    (field_count, *bytes) = postcard::take_from_bytes::<u16>(bytes).ok()?;
    let column_count = FIXED_COLUMN_COUNT + 2 * usize::from(field_count);
    (entry_count.saturating_mul(column_count) <= MAX_CELL_COUNT).then_some(field_count.into())
}

impl Table {
    /// Encodes the table in the stored format.
    pub fn encode_entries(&self) -> Vec<u8> {
        let field_count = count_fields(self.get_entries());
        let (rows, mut bytes) = (encode_rows(self.get_entries(), field_count), encode_value(&field_count));
        let extension_start = FIXED_COLUMN_COUNT + 2 * field_count;
        let has_extension = !self.states.is_empty()
            || rows.iter().any(|row| row[extension_start..] != [0; EXTENSION_COLUMN_COUNT]);
        for column in 0..extension_start + usize::from(has_extension) * EXTENSION_COLUMN_COUNT {
            encode_column(&Vec::from_iter(rows.iter().map(|row| row[column] as i64)), &mut bytes);
        }
        self.append_states(&[], &mut bytes);
        bytes
    }

    /// Appends the states unless they are those of `base`.
    fn append_states(&self, base: &[Arc<RegionState>], bytes: &mut Vec<u8>) {
        if self.states != base {
            encode_states(&self.states, base, bytes);
        }
    }

    /// Returns the table of `entries` and of the states that are all of `bytes`.
    fn from_remainder(entries: Vec<Entry>, base: &[Arc<RegionState>], mut bytes: &[u8]) -> Option<Self> {
        let states = if bytes.is_empty() { base.to_vec() } else { decode_states(base, &mut bytes)? };
        bytes.is_empty().then(|| Self::from_parts(entries, states))
    }

    /// Reverses [`Self::encode_entries`]. The caller must compare the digest with a certified one.
    pub fn decode_entries(entry_count: usize, mut bytes: &[u8]) -> Option<Self> {
        let column_count = FIXED_COLUMN_COUNT + 2 * take_field_count(entry_count, &mut bytes)?;
        let mut rows = alloc::vec![alloc::vec![0; column_count + EXTENSION_COLUMN_COUNT]; entry_count];
        (0..column_count).try_for_each(|column| apply_column(&mut rows, column, &mut bytes))?;
        if !bytes.is_empty() {
            (column_count..column_count + EXTENSION_COLUMN_COUNT)
                .try_for_each(|column| apply_column(&mut rows, column, &mut bytes))?;
        }
        let entries = rows.iter().map(|row| decode_row(row)).collect::<Option<_>>()?;
        Self::from_remainder(entries, &[], bytes)
    }

    /// Encodes which entries differ from those of `base`, a table of the same region, and how.
    pub fn encode_delta(&self, base: &Self) -> Vec<u8> {
        let field_count = count_fields(self.get_entries());
        let pairs = self.get_entries().iter().zip(base.get_entries());
        let is_changed = |(entry, base): &(&Entry, &Entry)| {
            encode_row(entry, field_count) != encode_row(base, field_count)
        };
        let changes = Vec::from_iter(pairs.clone().map(|pair| Vec::from([is_changed(&pair).into()])));
        let encode_pair = |(entry, base)| (encode_row(entry, field_count), encode_row(base, field_count));
        let (rows, base_rows): (Vec<_>, Vec<_>) = pairs.filter(is_changed).map(encode_pair).unzip();
        let mut bytes = encode_value(&field_count);
        pack_rows(&changes, &alloc::vec![Vec::from([0]); changes.len()], &mut bytes);
        pack_rows(&rows, &base_rows, &mut bytes);
        self.append_states(&base.states, &mut bytes);
        bytes
    }

    /// Returns the table that `delta` encodes. The caller must compare its digest with a certified one.
    pub fn apply_delta(&self, mut delta: &[u8]) -> Option<Self> {
        let mut entries = self.get_entries().to_vec();
        let field_count = take_field_count(entries.len(), &mut delta)?;
        let changes = unpack_rows(alloc::vec![Vec::from([0]); entries.len()], &mut delta)?;
        let changed = Vec::from_iter(entries.iter_mut().zip(changes).filter(|(_, change)| change[0] == 1));
        let base_rows = changed.iter().map(|(entry, _)| encode_row(entry, field_count)).collect();
        for ((entry, _), row) in changed.into_iter().zip(unpack_rows(base_rows, &mut delta)?) {
            *entry = decode_row(&row)?;
        }
        Self::from_remainder(entries, &self.states, delta)
    }
}

/// The number of entries, and the difference from as many empty ones.
#[derive(Serialize, Deserialize)]
pub(super) struct EncodedTable(u16, Vec<u8>);

impl From<Table> for EncodedTable {
    fn from(table: Table) -> Self {
        Self(table.get_entries().len() as u16, table.encode_entries())
    }
}

impl TryFrom<EncodedTable> for Table {
    type Error = &'static str;

    fn try_from(EncodedTable(entry_count, bytes): EncodedTable) -> Result<Self, Self::Error> {
        Self::decode_entries(entry_count.into(), &bytes).ok_or("a table is truncated or too large")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::decode_value;

    fn create_table(round: u64, compute_value: impl Fn(u64) -> f64) -> Table {
        let create_entry = |index: u64| {
            let record_version = RecordVersion {
                boot: Boot(Digest::compute("boot", &index).to_prefix()),
                sequence: round as u32,
            };
            let (values, round) = (Some(Vec::from([compute_value(index), 2.5])), Round(round));
            let input = EntryInput {
                id: record_version,
                round,
                values,
                submitted_s: 300 * round.0 + index * round.0 % 20,
            };
            Entry { record_version, record_round: round, input: Some(input), ..Entry::default() }
        };
        Table::new((0..250).map(create_entry).collect())
    }

    #[test]
    fn a_steady_delta_takes_under_18_bits_for_each_device() {
        let base = create_table(7, |index| (30_000 + index) as f64 / 1e5);
        let table = create_table(8, |index| (30_000 + index * 7919 % 2000) as f64 / 1e5);
        let delta = table.encode_delta(&base);
        assert!(delta.len() * 8 < 18 * 250, "{} bytes", delta.len());
        assert_eq!(base.apply_delta(&delta), Some(table));
    }

    #[test]
    fn every_real_and_every_kind_of_entry_keeps_its_bits() {
        let reals = [0.0, -0.0, -1.5, 1e300, -1e-300, 1.0 / 3.0, 9.2e12, f64::MIN];
        let mut entries = create_table(1, |index| reals[index as usize % reals.len()]).get_entries().to_vec();
        entries[0] = Entry { is_unknown: true, ..Entry::default() };
        entries[1].input.as_mut().unwrap().values = None;
        entries[2].input.as_mut().unwrap().id = RecordVersion { boot: Boot([255; 6]), sequence: u32::MAX };
        (entries[3].is_faulty, entries[4].is_input_refused, entries[5].accused) = (true, true, u16::MAX);
        entries[7].polled_s = 1_800_000_000;
        let unflagged = Table::new(entries.clone());
        entries[1].is_input_dropped = true;
        assert_ne!(Table::new(entries.clone()), unflagged);
        let (table, base) = (Table::new(entries), create_table(9, |index| index as f64));
        assert_eq!(decode_value(&encode_value(&table)), Some(table.clone()));
        assert_eq!(base.apply_delta(&table.encode_delta(&base)), Some(table));
    }

    #[test]
    fn a_truncated_delta_is_refused() {
        let (base, table) = (create_table(1, |_| 0.5), create_table(2, |index| index as f64));
        let delta = table.encode_delta(&base);
        assert!((0..delta.len()).all(|length| base.apply_delta(&delta[..length]).is_none()));
    }
}
