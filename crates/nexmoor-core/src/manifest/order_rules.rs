//! How parameters and suspension lists continue across manifests.
//!
//! Invariant: an order that is submitted under a manifest outranks every order that the mesh has forgotten before it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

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
    /// The same for each parameter that a manifest has removed or narrowed.
    removed_parameters: BTreeMap<String, u64>,
    /// The first manifest version whose decided values stay in force under this manifest's keys. It is `None` if no
    /// rotation has said so, and only the retained signatures count.
    first_retained_manifest: Option<u32>,
    /// The latest keys that a rotation has revoked, newest first, each with that rotation's manifest version. No round takes
    /// their orders, but a recovery needs the signature on a value that was decided before the switch.
    #[serde(skip)]
    pub(crate) former_keys: Vec<(PublicKey, u32)>,
}

impl OrderRules {
    /// Returns the rules of `manifest`, which follows `previous`.
    pub fn from_predecessor(previous: &Manifest, manifest: &Manifest, starts_epoch: bool) -> Self {
        let mut rules = previous.lineage.order_rules.clone();
        let raised_floor = rules.compute_raised_floor(&[]);
        // Release 0.3.0 has left no record of the versions that its plans made the mesh forget.
        let first_version = previous.lineage.key_history.first_version;
        let follows_earlier_release = first_version == 0 && previous.version > 1;
        if starts_epoch || follows_earlier_release {
            rules.version_floor = raised_floor;
        }
        if follows_earlier_release || first_version > 1 {
            for ParameterField { name, .. } in &manifest.workflow.parameters {
                if previous.workflow.parameters.iter().all(|field| field.name != *name) {
                    rules.revoke_parameter(name, raised_floor);
                }
            }
        }
        manifest
            .list_restricted_parameters(previous)
            .for_each(|name| rules.revoke_parameter(name, raised_floor));
        rules.add_former_keys(manifest.list_revoked_keys(previous));
        rules
    }

    /// Returns the rules of `manifest` with those of the `running` one, of which an older copy of the plan directory
    /// knows nothing. A thief may have signed `running`, so no version is taken that could block later orders.
    pub fn from_running(running: &Manifest, manifest: &Manifest) -> Self {
        let (mut rules, other) = (manifest.lineage.order_rules.clone(), &running.lineage.order_rules);
        if manifest.descends_from(running) && !manifest.omits_revocation(running) {
            return rules;
        }
        if other.version_floor <= MAX_FLOOR_BASE {
            rules.version_floor = rules.version_floor.max(other.version_floor);
        }
        let raised_floor = rules.compute_raised_floor(&[]);
        manifest
            .list_restricted_parameters(running)
            .for_each(|name| rules.revoke_parameter(name, raised_floor));
        let former_keys = other.former_keys.iter().take(MAX_FORMER_KEY_COUNT);
        rules.add_former_keys(
            former_keys.map(|(key, version)| (*key, running.version.min(*version))).collect(),
        );
        rules.add_former_keys(manifest.list_revoked_keys(running));
        rules
    }

    /// Revokes the orders of the parameter `name`. The mesh may forget its decided version, after which a superseded
    /// order would be the highest.
    fn revoke_parameter(&mut self, name: &str, raised_floor: u64) {
        self.removed_parameters.insert(name.into(), raised_floor);
        self.version_floor = raised_floor;
    }

    fn add_former_keys(&mut self, added: Vec<(PublicKey, u32)>) {
        self.former_keys.retain(|(key, _)| added.iter().all(|(other, _)| other != key));
        self.former_keys.splice(..0, added);
        self.former_keys.sort_by_key(|(_, version)| Reverse(*version));
        self.former_keys.truncate(MAX_FORMER_KEY_COUNT);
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

    /// Returns the manifest version of the latest rotation that has dropped the values, or 0.
    pub(super) fn get_drop_version(&self) -> u32 {
        self.first_retained_manifest.unwrap_or(0)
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

    /// Returns whether a suspension list with `version` precedes the removal or narrowing of a parameter. No round
    /// takes it, since a list above that floor would replace it although its author has not seen it.
    pub(crate) fn is_list_outdated(&self, version: u64) -> bool {
        self.removed_parameters.values().any(|floor| version <= *floor)
    }

    /// Returns whether the orders of `name` have been revoked since a manifest whose floor was `earlier_floor`.
    pub(crate) fn has_revoked_since(&self, name: Option<&str>, earlier_floor: u64) -> bool {
        self.find_revoked_version(name) > Some(earlier_floor)
    }

    /// Returns whether a value with `version`, decided under `manifest_version` and other keys, stays in force.
    pub(crate) fn is_value_retained(&self, manifest_version: u32, version: u64) -> bool {
        version <= MAX_PLAUSIBLE_VERSION
            && self.first_retained_manifest.is_some_and(|first| first <= manifest_version)
    }
}

impl Manifest {
    /// Returns the version above which clients sign. An epoch of release 0.3.0 has raised no floor, although its lost devices
    /// may hold higher versions than the others. Half a step stays below the floor of the next plan.
    pub fn get_signing_floor(&self) -> u64 {
        let epoch_floor = if self.lineage.epoch.is_some() { FLOOR_STEP / 2 } else { 0 };
        self.lineage.order_rules.version_floor.max(epoch_floor)
    }

    /// Returns the names of the parameters of `earlier` that this manifest removes or narrows.
    fn list_restricted_parameters<'a>(&self, earlier: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_restricted = |ParameterField { name, minimum, maximum, .. }: &&ParameterField| {
            let field = self.workflow.parameters.iter().find(|field| field.name == *name);
            field.is_none_or(|field| field.minimum > *minimum || field.maximum < *maximum)
        };
        earlier.workflow.parameters.iter().filter(is_restricted).map(|field| field.name.as_str())
    }

    /// Returns whether this manifest removes or narrows a parameter of `earlier` without revoking its orders, so that its
    /// planner cannot have known `earlier`. The manifests of release 0.3.0 have no floor.
    pub(super) fn omits_revocation(&self, earlier: &Self) -> bool {
        let (rules, earlier_floor) = (&self.lineage.order_rules, earlier.lineage.order_rules.version_floor);
        (1..=earlier.version).contains(&self.lineage.key_history.first_version)
            && (self.list_restricted_parameters(earlier))
                .any(|name| rules.find_revoked_version(Some(name)) <= Some(earlier_floor))
    }

    /// Returns the order keys of `earlier` that this manifest lacks, each with this manifest's version.
    fn list_revoked_keys(&self, earlier: &Self) -> Vec<(PublicKey, u32)> {
        let revoked =
            earlier.list_order_keys().filter(|key| self.list_order_keys().all(|other| other != *key));
        revoked.map(|key| (*key, self.version)).collect()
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
