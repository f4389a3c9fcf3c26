//! The checksummed records of which a slot file consists.
//!
//! A record is `checksum | format version | sequence | length | state`, with little-endian integers. A file of format
//! version 1 has two identical records, each padded to half of the file. In version 2, each page is a record,
//! and each even page has a copy in the next.

use nexmoor_core::crypto::Digest;

pub(super) const FORMAT_VERSION: u8 = 2;
pub(super) const MAX_STATE_BYTES: usize = 1 << 20;
/// It has room for two copies of the largest state, also if that does not compress.
pub(super) const MAX_FILE_BYTES: usize = 3 * MAX_STATE_BYTES;
pub(super) const PAGE_BYTES: usize = 4096;
/// A page and its copy.
pub(super) const PAIR_BYTES: usize = 2 * PAGE_BYTES;
/// The longest `state` of a record that fits in a page.
pub(super) const MAX_PAYLOAD_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES - HEADER_BYTES;
const CHECKSUM_BYTES: usize = 20;
const HEADER_BYTES: usize = 1 + 8 + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Record<'a> {
    pub format_version: u8,
    /// Increases with every write.
    pub sequence: u64,
    pub state: &'a [u8],
}

impl<'a> Record<'a> {
    /// Returns the record, padded to whole pages.
    pub fn encode_record(&self) -> Vec<u8> {
        let body = [
            &[self.format_version][..],
            &self.sequence.to_le_bytes(),
            &(self.state.len() as u32).to_le_bytes(),
            self.state,
        ]
        .concat();
        let mut bytes = [&Digest::compute("slot", &body).0[..], &body].concat();
        bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES), 0);
        bytes
    }

    /// Returns the intact records at the start and in the middle of a slot file.
    pub fn decode_file(content: &'a [u8]) -> impl Iterator<Item = Self> {
        // The first record may extend past the middle of a truncated file.
        [content, &content[content.len() / 2..]].into_iter().filter_map(Self::decode_record)
    }

    pub fn decode_record(bytes: &'a [u8]) -> Option<Self> {
        let (checksum, body) = bytes.split_first_chunk::<CHECKSUM_BYTES>()?;
        let (format_version, rest) = body.split_first()?;
        let (sequence, rest) = rest.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let state = rest.get(..usize::try_from(u32::from_le_bytes(*length)).ok()?)?;
        (Digest::compute("slot", &body[..HEADER_BYTES + state.len()]).0 == *checksum).then_some(Self {
            format_version: *format_version,
            sequence: u64::from_le_bytes(*sequence),
            state,
        })
    }
}
