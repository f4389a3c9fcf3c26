//! The tags by which each device recognizes its entry in a decided table.
//!
//! A long tag is a hash that tells the device's records from those of any other boot, so it can confirm a boot (D5). A short
//! tag only selects among records of which the device knows that one is in the table.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::wire::{Input, RecordVersion, RoundHeader, decode_integers, encode_integers};
use crate::{NodeId, Round};

/// The number of values of a short tag's hash. With two bits of the sequence, a code has 32 bits.
/// Only the hash exposes another input that corrupt firmware has signed under a version that the device remembers.
const SHORT_HASH_COUNT: u64 = 1 << 30;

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
    pub fn is_counted_by(self, header: &RoundHeader) -> bool {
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
        (is_counted == self.is_counted_by(header)).then(|| self.compute_short_code(header, is_counted))
    }

    /// Returns the tag if no set of the membership lists the device. It reads only [`RoundHeader::inputs`] of `header`.
    pub fn predict_tag(self, header: &RoundHeader, is_long: bool) -> EntryTag {
        let is_counted = self.input.is_some_and(|input| input.reading.values.is_some());
        match is_long {
            true => self.compute_long_tag(header, is_counted),
            false => self.compute_short_code(header, is_counted),
        }
    }

    fn compute_short_code(self, header: &RoundHeader, is_counted: bool) -> EntryTag {
        let hash = (self.compute_hash(header, is_counted).to_short() % SHORT_HASH_COUNT) as u32;
        EntryTag::Short((hash << 2) | (self.record_version.sequence % 4))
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
    /// The entry holds the input of its record.
    Short(u32),
    /// A hash of the record version, the input and whether it counts.
    Long([u8; 6]),
}

/// What a part holds for one device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TagField {
    /// The tag.
    Stated(EntryTag),
    /// No tag: the entry has had its input in every table from this round on, and the header implies whether that counts. All
    /// such fields of a part have the same round.
    UnchangedSince(Round),
    /// A tag that the collecting leader computes from its shard batches. No certified part has this field.
    Derived {
        /// Whether it is an [`EntryTag::Long`].
        is_long: bool,
    },
}

/// The [`TagField`]s of consecutive devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EntryTags {
    /// A column with the variant of each field. The variants that usually share a part have adjacent codes.
    variants: Vec<u8>,
    short_tags: Vec<[u8; 4]>,
    long_tags: Vec<[u8; 6]>,
    /// The round of [`TagField::UnchangedSince`].
    base_round: Round,
}

const DERIVED_SHORT_CODE: u64 = 0;
const LONG_CODE: u64 = 1;
const SHORT_CODE: u64 = 2;
const UNCHANGED_CODE: u64 = 3;
const DERIVED_LONG_CODE: u64 = 4;

impl From<EntryTag> for TagField {
    fn from(tag: EntryTag) -> Self {
        Self::Stated(tag)
    }
}

impl<T: Into<TagField>> FromIterator<T> for EntryTags {
    fn from_iter<I: IntoIterator<Item = T>>(fields: I) -> Self {
        let (mut encoded, mut codes) = (Self::default(), Vec::new());
        for field in fields {
            codes.push(match field.into() {
                TagField::Stated(EntryTag::Short(code)) => {
                    encoded.short_tags.push(code.to_le_bytes());
                    SHORT_CODE
                }
                TagField::Stated(EntryTag::Long(hash)) => {
                    encoded.long_tags.push(hash);
                    LONG_CODE
                }
                TagField::UnchangedSince(round) => {
                    encoded.base_round = round;
                    UNCHANGED_CODE
                }
                TagField::Derived { is_long: false } => DERIVED_SHORT_CODE,
                TagField::Derived { is_long: true } => DERIVED_LONG_CODE,
            });
        }
        encode_integers(&codes, &mut encoded.variants);
        encoded
    }
}

impl EntryTags {
    /// Returns the first `count` fields, or `None` if the encoding has fewer.
    pub fn decode_fields(&self, count: usize) -> Option<Vec<TagField>> {
        let (mut short_tags, mut long_tags) = (self.short_tags.iter(), self.long_tags.iter());
        let decode_field = |code| match code {
            SHORT_CODE => Some(TagField::Stated(EntryTag::Short(u32::from_le_bytes(*short_tags.next()?)))),
            LONG_CODE => Some(TagField::Stated(EntryTag::Long(*long_tags.next()?))),
            UNCHANGED_CODE => Some(TagField::UnchangedSince(self.base_round)),
            DERIVED_SHORT_CODE => Some(TagField::Derived { is_long: false }),
            DERIVED_LONG_CODE => Some(TagField::Derived { is_long: true }),
            _ => None,
        };
        decode_integers(count, &mut &self.variants[..])?.into_iter().map(decode_field).collect()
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
    fn a_short_tag_takes_32_bits_and_a_long_one_48() {
        let header = RoundHeader::default();
        for (long_count, max_byte_count) in [(0, 248), (3, 264), (60, 367)] {
            let tags = Vec::from_iter((0..60).map(|node| match node * 7 % 60 < long_count {
                true => create_entry(node, node, None).compute_long_tag(&header, false),
                false => create_entry(node, node, None).compute_short_tag(&header, false).unwrap(),
            }));
            let fields = Vec::from_iter(tags.into_iter().map(TagField::Stated));
            let encoded = EntryTags::from_iter(fields.iter().copied());
            assert_eq!(encoded.decode_fields(60), Some(fields));
            assert!(encode_value(&encoded).len() <= max_byte_count, "{long_count} long tags");
        }
    }

    #[test]
    fn a_field_without_a_tag_takes_at_most_2_bits() {
        for field in [
            TagField::Derived { is_long: false },
            TagField::Derived { is_long: true },
            TagField::UnchangedSince(Round(7)),
        ] {
            let mut fields = alloc::vec![field; 60];
            fields[9] = TagField::Stated(EntryTag::Long([1; 6]));
            let encoded = EntryTags::from_iter(fields.iter().copied());
            assert_eq!(encoded.decode_fields(60), Some(fields));
            assert!(encode_value(&encoded).len() <= 27, "{field:?}");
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
