//! Encodes a [`Configuration`]. One without collecting sites has the bytes that earlier releases have signed.

use alloc::vec::Vec;
use core::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Committee, Configuration};

/// Takes the position of the council, which then follows the regions together with the collecting sites.
const EXTENSION_MARKER: Committee = Committee { members: Vec::new(), quorum: u8::MAX };

impl Serialize for Configuration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { council, roots, regions, collecting_sites } = self;
        match collecting_sites.is_empty() {
            true => (council, roots, regions).serialize(serializer),
            false => (EXTENSION_MARKER, roots, regions, (council, collecting_sites)).serialize(serializer),
        }
    }
}

struct ConfigurationVisitor;

fn read_element<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| Error::custom("a configuration is truncated"))
}

impl<'de> Visitor<'de> for ConfigurationVisitor {
    type Value = Configuration;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a configuration")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Configuration, A::Error> {
        let first: Committee = read_element(&mut elements)?;
        let (roots, regions) = (read_element(&mut elements)?, read_element(&mut elements)?);
        let (council, collecting_sites) = if first == EXTENSION_MARKER {
            read_element(&mut elements)?
        } else {
            (first, Default::default())
        };
        Ok(Configuration { council, roots, regions, collecting_sites })
    }
}

impl<'de> Deserialize<'de> for Configuration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, ConfigurationVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{decode_value, encode_value};
    use crate::manifest::Sites;
    use crate::{NodeId, ZoneId};

    #[test]
    fn only_collecting_sites_change_the_encoding() {
        let [council, root, storing_site, collecting_site] =
            [1, 2, 3, 4].map(|index| Committee::new(Vec::from([NodeId(index)])));
        let (roots, regions) = (Vec::from([root]), Vec::from([Sites(Vec::from([storing_site]))]));
        let expected = encode_value(&(&council, &roots, &regions));
        let plain = Configuration { council, roots, regions, ..Configuration::default() };
        assert_eq!(encode_value(&plain), expected);
        let extended =
            Configuration { collecting_sites: [(ZoneId(5), collecting_site)].into(), ..plain.clone() };
        for configuration in [plain, extended] {
            assert_eq!(decode_value(&encode_value(&(&configuration, 7u8))), Some((configuration, 7u8)));
        }
    }
}
