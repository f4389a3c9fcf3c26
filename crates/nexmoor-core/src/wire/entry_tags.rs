//! The tags by which each device recognizes its entry in a decided table.
//!
//! A long tag is a hash that tells the device's records from those of any other boot, so it can confirm a boot (D5). A short
//! tag only selects among records of which the device knows that one is in the table.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::crypto::Digest;
use crate::wire::{Input, RecordVersion, RoundHeader, decode_integers, encode_integers};

/// The number of values of a short tag's hash. With two bits of the sequence, and 0 for a long tag, a code has 32 bits.
/// Only the hash exposes another input that corrupt firmware has signed under a version that the device remembers.
const SHORT_HASH_COUNT: u64 = (1 << 30) - 1;

/// An entry as its device has signed it.
#[derive(Clone, Copy)]
pub struct TaggedEntry<'a> {
    /// The device.
    pub node: NodeId,
    /// The record version of the admitted record.
    pub record_version: RecordVersion,
    /// The input.
    pub input: Option<&'a Input>,
}

impl TaggedEntry<'_> {
    fn compute_hash(self, header: &RoundHeader, is_counted: bool) -> Digest {
        let input = self.input.map(|input| (input.id, &input.reading.values));
        Digest::compute("entry tag", &(header.inputs, self.node, self.record_version, input, is_counted))
    }

    /// Returns whether the input counts, as far as `header` shows.
    fn is_counted_by(self, header: &RoundHeader) -> bool {
        let membership = &header.membership;
        let sets = [&membership.excluded, &membership.suspended, &membership.missing, &membership.dropped];
        self.input.is_some_and(|input| input.reading.values.is_some())
            && !sets.iter().any(|set| set.contains(self.node))
    }

    /// Returns the long tag.
    pub fn compute_long_tag(self, header: &RoundHeader, is_counted: bool) -> EntryTag {
        EntryTag::Long(self.compute_hash(header, is_counted).to_prefix())
    }

    /// Returns the short tag, unless `header` does not imply `is_counted`. Any four consecutive records have different ones.
    pub fn compute_short_tag(self, header: &RoundHeader, is_counted: bool) -> Option<EntryTag> {
        let hash = 1 + self.compute_hash(header, is_counted).to_short() % SHORT_HASH_COUNT;
        let code = hash << 2 | u64::from(self.record_version.sequence % 4);
        (is_counted == self.is_counted_by(header)).then_some(EntryTag::Short(code))
    }

    /// Returns whether the input counts if this entry has `tag`, and otherwise `None`.
    pub fn match_tag(self, header: &RoundHeader, tag: EntryTag) -> Option<bool> {
        [true, false].into_iter().find(|is_counted| match tag {
            EntryTag::Long(_) => self.compute_long_tag(header, *is_counted) == tag,
            EntryTag::Short(_) => self.compute_short_tag(header, *is_counted) == Some(tag),
        })
    }
}

/// The tag of one entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EntryTag {
    /// The entry holds the input of its record. The code is never 0.
    Short(u64),
    /// A hash of the record version, the input and whether it counts.
    Long([u8; 6]),
}

/// The tags of consecutive devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EntryTags {
    /// A column with each short tag, and 0 for the next of `long_tags`.
    codes: Vec<u8>,
    long_tags: Vec<[u8; 6]>,
}

impl FromIterator<EntryTag> for EntryTags {
    fn from_iter<I: IntoIterator<Item = EntryTag>>(tags: I) -> Self {
        let (mut encoded, mut codes) = (Self::default(), Vec::new());
        for tag in tags {
            match tag {
                EntryTag::Short(code) => codes.push(code),
                EntryTag::Long(hash) => {
                    codes.push(0);
                    encoded.long_tags.push(hash);
                }
            }
        }
        encode_integers(&codes, &mut encoded.codes);
        encoded
    }
}

impl EntryTags {
    /// Returns the tag at `index`.
    pub fn find_tag(&self, index: usize) -> Option<EntryTag> {
        match decode_integers(index + 1, &mut &self.codes[..])?.split_last()? {
            (0, earlier) => self
                .long_tags
                .get(earlier.iter().filter(|code| **code == 0).count())
                .copied()
                .map(EntryTag::Long),
            (code, _) => Some(EntryTag::Short(*code)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::encode_value;
    use crate::wire::{Boot, Reading};

    fn create_entry(node: u32, sequence: u32, input: Option<&Input>) -> TaggedEntry<'_> {
        TaggedEntry {
            node: NodeId(node),
            record_version: RecordVersion { boot: Boot([1; 6]), sequence },
            input,
        }
    }

    #[test]
    fn a_short_tag_takes_32_bits_and_a_long_one_48_more() {
        let header = RoundHeader::default();
        for (long_count, max_byte_count) in [(0, 248), (3, 264), (60, 365)] {
            let tags = Vec::from_iter((0..60).map(|node| match node * 7 % 60 < long_count {
                true => create_entry(node, node, None).compute_long_tag(&header, false),
                false => create_entry(node, node, None).compute_short_tag(&header, false).unwrap(),
            }));
            let encoded = EntryTags::from_iter(tags.iter().copied());
            assert_eq!((0..60).map(|index| encoded.find_tag(index)).collect::<Option<Vec<_>>>(), Some(tags));
            assert!(encode_value(&encoded).len() <= max_byte_count, "{long_count} long tags");
        }
    }

    #[test]
    fn a_short_tag_never_matches_the_three_records_before_it() {
        let header = RoundHeader::default();
        for sequence in 3..5000 {
            let tag = create_entry(0, sequence, None).compute_short_tag(&header, false).unwrap();
            let matches =
                [0, 1, 2, 3].map(|age| create_entry(0, sequence - age, None).match_tag(&header, tag));
            assert_eq!(matches, [Some(false), None, None, None]);
        }
    }

    #[test]
    fn the_short_tag_of_a_false_input_never_matches_the_true_one() {
        let header = RoundHeader::default();
        let create_input =
            |value| Input { id: RecordVersion::default(), reading: Reading::new(Some([value].into()), 0) };
        let (true_input, false_input) = (create_input(0.25), create_input(0.75));
        for sequence in 0..20_000 {
            let tag = create_entry(0, sequence, Some(&false_input)).compute_short_tag(&header, true).unwrap();
            assert_eq!(
                create_entry(0, sequence, Some(&true_input)).match_tag(&header, tag),
                None,
                "{sequence}"
            );
        }
    }

    #[test]
    fn only_a_long_tag_states_that_an_input_does_not_count_against_the_header() {
        let input = Input { id: RecordVersion::default(), reading: Reading::new(Some([0.5].into()), 0) };
        let (entry, mut header) = (create_entry(4, 1, Some(&input)), RoundHeader::default());
        assert_eq!(entry.compute_short_tag(&header, false), None);
        assert_eq!(entry.match_tag(&header, entry.compute_long_tag(&header, false)), Some(false));
        header.membership.dropped = [NodeId(4)].into_iter().collect();
        assert_eq!(entry.match_tag(&header, entry.compute_short_tag(&header, false).unwrap()), Some(false));
    }
}
