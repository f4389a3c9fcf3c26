//! A configuration as a decision names it: the committees that differ from the manifest's first configuration.
//!
//! Earlier releases have signed whole configurations. Those have no collecting sites, keep their bytes, and read as a
//! change of every committee.

use alloc::vec::Vec;
use core::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Committee, Configuration, Sites};
use crate::Mesh;

/// A [`Configuration`] in which a planned root or storing site is an empty committee, a region with all its planned sites
/// has none, and a planned collecting site is left out. It always lists the council, so a proof needs no other committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationChange(Configuration);

fn omit_planned(committees: &[Committee], planned: &[Committee]) -> Vec<Committee> {
    let omit = |(index, committee): (usize, &Committee)| match planned.get(index) == Some(committee) {
        true => Committee::default(),
        false => committee.clone(),
    };
    if committees == planned { Vec::new() } else { committees.iter().enumerate().map(omit).collect() }
}

fn restore_planned(committees: &[Committee], planned: &[Committee]) -> Vec<Committee> {
    let restore = |(index, committee): (usize, &Committee)| {
        planned.get(index).filter(|_| committee.members.is_empty()).unwrap_or(committee).clone()
    };
    if committees.is_empty() { planned.into() } else { committees.iter().enumerate().map(restore).collect() }
}

impl ConfigurationChange {
    /// Returns the change that leads from the `planned` configuration to `next`.
    pub fn new(planned: &Configuration, next: &Configuration) -> Self {
        let regions = next.regions.iter().zip(&planned.regions);
        let mut collecting_sites = next.collecting_sites.clone();
        collecting_sites.retain(|shard, site| planned.collecting_sites.get(shard) != Some(site));
        Self(Configuration {
            council: next.council.clone(),
            roots: omit_planned(&next.roots, &planned.roots),
            regions: regions.map(|(sites, planned)| Sites(omit_planned(&sites.0, &planned.0))).collect(),
            collecting_sites,
            relocation: next.relocation.clone(),
        })
    }

    /// Returns the council after this change.
    pub fn get_council(&self) -> &Committee {
        &self.0.council
    }

    /// Returns the `planned` configuration with this change.
    pub fn build_configuration(&self, planned: &Configuration) -> Configuration {
        let restore_sites = |(index, sites): (usize, &Sites)| {
            Sites(restore_planned(&sites.0, planned.regions.get(index).map_or(&[], |planned| &planned.0)))
        };
        let mut collecting_sites = planned.collecting_sites.clone();
        collecting_sites.extend(self.0.collecting_sites.clone());
        Configuration {
            council: self.0.council.clone(),
            roots: restore_planned(&self.0.roots, &planned.roots),
            regions: self.0.regions.iter().enumerate().map(restore_sites).collect(),
            collecting_sites,
            relocation: self.0.relocation.clone(),
        }
    }

    /// Returns whether the configuration after this change fits `mesh`.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        self.build_configuration(mesh.get_first_configuration()).is_well_formed(mesh)
    }
}

/// Takes the position of the council, which then follows the regions together with the collecting sites and the relocation.
const EXTENSION_MARKER: Committee = Committee { members: Vec::new(), quorum: u8::MAX };

impl Serialize for Configuration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { council, roots, regions, collecting_sites, relocation } = self;
        match collecting_sites.is_empty() && relocation.is_none() {
            true => (council, roots, regions).serialize(serializer),
            false => (EXTENSION_MARKER, roots, regions, (council, collecting_sites, relocation))
                .serialize(serializer),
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
        let (council, collecting_sites, relocation) = if first == EXTENSION_MARKER {
            read_element(&mut elements)?
        } else {
            (first, Default::default(), None)
        };
        Ok(Configuration { council, roots, regions, collecting_sites, relocation })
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
    use crate::{NodeId, ZoneId};

    fn build_committee(first: u32) -> Committee {
        Committee::new((first..first + 5).map(NodeId).collect())
    }

    fn build_planned(shard_count: u32) -> Configuration {
        let build_sites =
            |region: u32| Sites([200, 300, 400].map(|first| build_committee(first + 5 * region)).into());
        Configuration {
            council: build_committee(0),
            roots: [10, 20].map(build_committee).into(),
            regions: (0..8).map(build_sites).collect(),
            collecting_sites: (0..shard_count)
                .map(|shard| (ZoneId(shard), build_committee(500 + 5 * shard)))
                .collect(),
            relocation: None,
        }
    }

    #[test]
    fn a_whole_configuration_of_an_earlier_release_keeps_its_bytes_and_its_meaning() {
        let mut next = build_planned(0);
        next.regions[2].0.truncate(1);
        next.roots[1] = build_committee(30);
        let bytes = encode_value(&(&next.council, &next.roots, &next.regions));
        let change: ConfigurationChange = decode_value(&bytes).unwrap();
        assert_eq!(encode_value(&change), bytes);
        assert_eq!(change.build_configuration(&build_planned(0)), next);
    }

    #[test]
    fn a_change_holds_only_the_committees_that_differ() {
        let planned = build_planned(64);
        let edits: [fn(&mut Configuration); 6] = [
            |_| {},
            |next| next.council = build_committee(1000),
            |next| next.roots[1] = build_committee(1000),
            |next| next.regions[3].0[1] = build_committee(1000),
            |next| _ = next.regions[3].0.remove(0),
            |next| _ = next.collecting_sites.insert(ZoneId(7), build_committee(1000)),
        ];
        for edit in edits {
            let mut next = planned.clone();
            edit(&mut next);
            let bytes = encode_value(&(ConfigurationChange::new(&planned, &next), 7u8));
            assert!(bytes.len() <= 45, "{} bytes", bytes.len());
            let (change, trailer): (ConfigurationChange, u8) = decode_value(&bytes).unwrap();
            assert_eq!((change.build_configuration(&planned), trailer), (next, 7));
        }
    }
}
