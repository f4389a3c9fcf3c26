//! How parameters and suspension lists continue across manifests.
//!
//! Invariant: an order that is submitted under a manifest outranks every order that the mesh has forgotten before it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, ParameterField};
use crate::crypto::PublicKey;

/// No sequence of increments reaches a higher version, so one comes from a stolen key or a corrupt agent.
pub const MAX_PLAUSIBLE_VERSION: u64 = 1 << 62;
/// It exceeds any number of increments, and the Unix times in milliseconds that serve as versions too.
const FLOOR_STEP: u64 = 1 << 43;
/// Higher versions do not raise the floor, which must leave plausible versions above it.
const MAX_FLOOR_BASE: u64 = MAX_PLAUSIBLE_VERSION / 2;
/// It bounds the verifications that one order can cause.
const MAX_FORMER_KEY_COUNT: usize = 16;

/// What a manifest says about the orders of the earlier ones. A mesh's first manifest has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderRules {
    /// A client's order needs a higher version. It rises with each manifest under which the running devices may lack a
    /// version that another device still holds.
    pub version_floor: u64,
    /// The orders up to this version are invalid.
    revoked_version: Option<u64>,
    /// The same for each parameter that a manifest has removed.
    removed_parameters: BTreeMap<String, u64>,
    /// The first manifest version whose decided values stay in force under this manifest's keys. It is `None` if no
    /// rotation has said so, and only the retained signatures count.
    first_retained_manifest: Option<u32>,
    /// The latest keys that a rotation has revoked, newest first. No round takes their orders, but a recovery needs the
    /// signature on a value that was decided before the switch.
    #[serde(skip)]
    pub(crate) former_keys: Vec<PublicKey>,
}

impl OrderRules {
    /// Returns the rules of `manifest`, which follows `previous`.
    pub fn from_predecessor(previous: &Manifest, manifest: &Manifest, starts_epoch: bool) -> Self {
        let mut rules = previous.lineage.order_rules.clone();
        let raised_floor = rules.compute_raised_floor(&[]);
        let mut may_forget_versions = starts_epoch;
        for ParameterField { name, minimum, maximum, .. } in &previous.workflow.parameters {
            let field = manifest.workflow.parameters.iter().find(|field| field.name == *name);
            may_forget_versions |=
                field.is_none_or(|field| field.minimum > *minimum || field.maximum < *maximum);
            if field.is_none() {
                rules.removed_parameters.insert(name.clone(), raised_floor);
            }
        }
        if may_forget_versions {
            rules.version_floor = raised_floor;
        }
        let is_revoked = |key: &PublicKey| manifest.list_order_keys().all(|other| other != key);
        rules.former_keys.splice(..0, previous.list_order_keys().copied().filter(is_revoked));
        rules.former_keys.truncate(MAX_FORMER_KEY_COUNT);
        rules
    }

    /// Keeps the decided values in force across a rotation, whichever key signed them. If one of the `order_versions` in
    /// force is implausible, the mesh forgets it, and with it the versions that it has superseded.
    pub fn retain_values(&mut self, order_versions: &[u64]) {
        self.first_retained_manifest.get_or_insert(0);
        if order_versions.iter().any(|version| *version > MAX_PLAUSIBLE_VERSION) {
            self.version_floor = self.compute_raised_floor(order_versions);
        }
    }

    fn compute_raised_floor(&self, order_versions: &[u64]) -> u64 {
        let versions = order_versions.iter().copied().filter(|version| *version <= MAX_FLOOR_BASE);
        versions.fold(self.version_floor, u64::max).saturating_add(FLOOR_STEP)
    }

    /// Returns whether a rotation after `manifest_version` has dropped the values of that manifest.
    pub fn drops_values_of(&self, manifest_version: u32) -> bool {
        self.first_retained_manifest > Some(manifest_version)
    }

    /// Drops every order and decided value from before the manifest with `manifest_version`. The
    /// `order_versions` in force may lie far above the floor.
    pub fn drop_values(&mut self, manifest_version: u32, order_versions: &[u64]) {
        let version_floor = self.compute_raised_floor(order_versions);
        *self = Self {
            version_floor,
            revoked_version: Some(version_floor),
            removed_parameters: BTreeMap::new(),
            first_retained_manifest: Some(manifest_version),
            former_keys: Vec::new(),
        };
    }

    /// Returns the highest invalid version of the parameter `name`, or with `None`, of the suspension list.
    pub(crate) fn find_revoked_version(&self, name: Option<&str>) -> Option<u64> {
        self.revoked_version.max(name.and_then(|name| self.removed_parameters.get(name).copied()))
    }

    /// Returns whether a value with `version`, decided under `manifest_version` and other keys, stays in force.
    pub(crate) fn is_value_retained(&self, manifest_version: u32, version: u64) -> bool {
        version <= MAX_PLAUSIBLE_VERSION
            && self.first_retained_manifest.is_some_and(|first| first <= manifest_version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_version_of_a_stolen_key_raises_the_floor_past_the_plausible_ones() {
        for version in [MAX_PLAUSIBLE_VERSION / 2, MAX_PLAUSIBLE_VERSION - 1, MAX_PLAUSIBLE_VERSION, u64::MAX]
        {
            let mut rules = OrderRules::default();
            for manifest_version in 2..1000 {
                rules.retain_values(&[version, u64::MAX]);
                rules.drop_values(manifest_version, &[version, rules.version_floor + 1]);
                assert!(rules.version_floor < MAX_PLAUSIBLE_VERSION, "version {version}");
            }
        }
    }
}
