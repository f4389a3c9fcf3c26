//! Encodes a [`Membership`]. One without dropped devices has the bytes that release 0.4.0 has signed.

use core::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Membership, NodeSet};

/// Added to the contributor count if [`Membership::dropped`] follows it.
const DROPPED_FLAG: u64 = 1 << u32::BITS;

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let sets = [&self.excluded, &self.suspended, &self.absent, &self.missing];
        let count = u64::from(self.contributor_count);
        match self.dropped.is_empty() {
            true => (sets, count).serialize(serializer),
            false => (sets, count + DROPPED_FLAG, &self.dropped).serialize(serializer),
        }
    }
}

struct MembershipVisitor;

fn read_element<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| Error::custom("a membership is truncated"))
}

impl<'de> Visitor<'de> for MembershipVisitor {
    type Value = Membership;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a membership")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Membership, A::Error> {
        let [excluded, suspended, absent, missing]: [NodeSet; 4] = read_element(&mut elements)?;
        let count: u64 = read_element(&mut elements)?;
        let dropped: NodeSet =
            if count < DROPPED_FLAG { NodeSet::default() } else { read_element(&mut elements)? };
        if count / DROPPED_FLAG != u64::from(!dropped.is_empty()) {
            return Err(Error::custom("the flag of a membership contradicts its dropped devices"));
        }
        Ok(Membership { excluded, suspended, absent, missing, dropped, contributor_count: count as u32 })
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, MembershipVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::crypto::{decode_value, encode_value};

    #[test]
    fn only_dropped_devices_change_the_encoding() {
        let sets = [1, 2, 3, 4].map(|index| NodeSet::from_iter([NodeId(index)]));
        let [excluded, suspended, absent, missing] = sets.clone();
        let plain = Membership {
            excluded,
            suspended,
            absent,
            missing,
            contributor_count: u32::MAX,
            ..Membership::default()
        };
        assert_eq!(encode_value(&plain), encode_value(&(&sets, u32::MAX)));
        let extended = Membership { dropped: NodeSet::from_iter([NodeId(5)]), ..plain.clone() };
        for membership in [plain, extended] {
            assert_eq!(decode_value(&encode_value(&(&membership, 7u8))), Some((membership, 7u8)));
        }
        assert_eq!(
            decode_value::<Membership>(&encode_value(&(&sets, DROPPED_FLAG, NodeSet::default()))),
            None
        );
    }
}
