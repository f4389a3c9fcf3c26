//! The content of a slot file: a snapshot of the state from the first page on, and then one entry for each later write.
//!
//! An entry is the LZ4 block of a state, with the previous state as its dictionary, so most take one page. Each entry
//! starts a page, so a torn write harms no earlier one. The pages after the last entry are fillers, or older than the
//! snapshot, so a page that fails its checksum is always a fault. Each page is stored twice, so a slot by itself
//! tolerates a bad block.

use nexmoor_core::crypto::Digest;

use super::slot::{FORMAT_VERSION, MAX_PAYLOAD_BYTES, MAX_STATE_BYTES, PAGE_BYTES, PAIR_BYTES, Record};

/// A page's payload is `durable sequence | is last | data`.
const MAX_DATA_BYTES: usize = MAX_PAYLOAD_BYTES - 9;

/// A state that has been written. The default stands for none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Version {
    pub sequence: u64,
    pub state: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Page<'a> {
    sequence: u64,
    /// The sequence of the latest write that had succeeded when this page was written.
    durable_sequence: u64,
    /// Whether it ends its entry.
    is_last: bool,
    data: &'a [u8],
}

impl<'a> Page<'a> {
    fn encode_page(self) -> Vec<u8> {
        let payload = [&self.durable_sequence.to_le_bytes()[..], &[self.is_last.into()], self.data].concat();
        Record { format_version: FORMAT_VERSION, sequence: self.sequence, state: &payload }.encode_record()
    }

    fn encode_pair(self) -> Vec<u8> {
        self.encode_page().repeat(2)
    }

    /// Returns the intact copy that was written last. Intact copies differ only after a torn write.
    fn select_copy(copies: &[Option<Self>]) -> Option<Self> {
        copies.iter().flatten().max_by_key(|page| (page.durable_sequence, page.sequence)).copied()
    }

    fn decode_page(bytes: &'a [u8]) -> Option<Self> {
        let record = Record::decode_record(bytes).filter(|record| record.format_version == FORMAT_VERSION)?;
        let (durable_sequence, rest) = record.state.split_first_chunk()?;
        let (is_last, data) = rest.split_first()?;
        Some(Self {
            sequence: record.sequence,
            durable_sequence: u64::from_le_bytes(*durable_sequence),
            is_last: *is_last == 1,
            data,
        })
    }
}

/// Returns the pages of the write `sequence` of `state`, which follows the write `durable_sequence`. A snapshot has an
/// empty `dictionary`.
pub(super) fn encode_entry(state: &[u8], dictionary: &[u8], sequence: u64, durable_sequence: u64) -> Vec<u8> {
    let block = lz4_flex::block::compress_with_dict(state, dictionary);
    let entry =
        [&Digest::compute("slot state", state).0[..], &(state.len() as u32).to_le_bytes(), &block].concat();
    let chunks = entry.chunks(MAX_DATA_BYTES);
    let last_index = chunks.len() - 1;
    let encode_pair =
        |(index, data)| Page { sequence, durable_sequence, is_last: index == last_index, data }.encode_pair();
    chunks.enumerate().flat_map(encode_pair).collect()
}

/// Returns `byte_count` bytes of pages that belong to no entry. Like the entries that they overwrite, they prove that the
/// write `durable_sequence` has succeeded.
pub(super) fn encode_fillers(byte_count: usize, durable_sequence: u64) -> Vec<u8> {
    Page { sequence: 0, durable_sequence, is_last: false, data: &[] }
        .encode_pair()
        .repeat(byte_count / PAIR_BYTES)
}

/// Returns the state of the entry at the start of `pages`, and its number of pages.
fn decode_entry(pages: &[Option<Page<'_>>], previous: &Version) -> Option<(Version, usize)> {
    let sequence = pages.first()?.filter(|page| page.sequence > previous.sequence)?.sequence;
    let mut entry = Vec::new();
    for (index, page) in pages.iter().enumerate() {
        let page = page.filter(|page| page.sequence == sequence)?;
        entry.extend(page.data);
        if page.is_last {
            let (digest, rest) = entry.split_first_chunk()?;
            let (length, block) = rest.split_first_chunk()?;
            let length = usize::try_from(u32::from_le_bytes(*length))
                .ok()
                .filter(|length| *length <= MAX_STATE_BYTES)?;
            let state = lz4_flex::block::decompress_with_dict(block, length, &previous.state).ok()?;
            return (Digest::compute("slot state", &state[..]).0 == *digest)
                .then_some((Version { sequence, state }, index + 1));
        }
    }
    None
}

/// What one slot file shows.
#[derive(Default)]
pub(super) struct SlotContent {
    /// The latest state that can be decoded.
    pub latest: Option<Version>,
    /// Whether the page after that state is intact and older, which proves that no later write to this file has ended.
    pub has_intact_end: bool,
    /// The offset of that page.
    pub end_offset: usize,
    /// The offset and the correct content of each copy that differs from its page, up to the intact end.
    pub repairs: Vec<(usize, Vec<u8>)>,
    /// Whether some part fails its checksum.
    pub is_damaged: bool,
    /// The highest sequence in any intact part, or 0.
    pub max_sequence: u64,
    /// The latest write that an intact part proves to have succeeded, or 0.
    pub durable_sequence: u64,
}

impl SlotContent {
    /// The error is the format version of a later release.
    pub fn decode_file(content: &[u8]) -> Result<Self, u8> {
        let records = Vec::from_iter(
            Record::decode_file(content).filter(|record| record.format_version != FORMAT_VERSION),
        );
        if let Some(record) = records.iter().find(|record| record.format_version != 1) {
            return Err(record.format_version);
        }
        let mut copies = Vec::from_iter(content.chunks(PAGE_BYTES).map(Page::decode_page));
        copies.resize(copies.len().next_multiple_of(2), None);
        let pages = Vec::from_iter(copies.chunks(2).map(Page::select_copy));
        let (mut latest, mut end_index) = (Version::default(), 0);
        while let Some((version, page_count)) = decode_entry(&pages[end_index..], &latest) {
            (latest, end_index) = (version, end_index + page_count);
        }
        let sequences = copies
            .iter()
            .flatten()
            .map(|page| page.sequence)
            .chain(records.iter().map(|record| record.sequence));
        let has_intact_end =
            pages.get(end_index).copied().flatten().is_some_and(|page| page.sequence < latest.sequence);
        let repairs = (0..2 * (end_index + usize::from(has_intact_end)))
            .filter(|index| copies[*index] != pages[index / 2])
            .filter_map(|index| Some((index * PAGE_BYTES, pages[index / 2]?.encode_page())));
        let mut slot = Self {
            has_intact_end,
            end_offset: end_index * PAIR_BYTES,
            repairs: repairs.collect(),
            is_damaged: copies.iter().any(Option::is_none),
            max_sequence: sequences.max().unwrap_or(0),
            durable_sequence: pages.iter().flatten().map(|page| page.durable_sequence).max().unwrap_or(0),
            latest: (end_index > 0).then_some(latest),
        };
        // A torn conversion of a file of format version 1 may leave parts of both formats.
        if let Some(record) =
            records.iter().max_by_key(|record| record.sequence).filter(|_| slot.latest.is_none())
        {
            slot.latest = Some(Version { sequence: record.sequence, state: record.state.into() });
            (slot.has_intact_end, slot.is_damaged) = (true, records.len() < 2);
        }
        Ok(slot)
    }
}

/// Returns the slot with the latest state that was written, or `None` if damage may hide a later one.
pub(super) fn select_slot(slots: &[SlotContent; 2]) -> Option<usize> {
    let get_sequence = |slot: usize| slots[slot].latest.as_ref().map(|version| version.sequence);
    let durable_sequence = Some(slots[0].durable_sequence.max(slots[1].durable_sequence));
    // A write that has ended has reached each slot that is up to date.
    let has_proof = (0..2).any(|slot| slots[slot].has_intact_end && get_sequence(slot) >= durable_sequence);
    (0..2).rev().max_by_key(|slot| (get_sequence(*slot), slots[*slot].has_intact_end)).filter(|_| has_proof)
}
