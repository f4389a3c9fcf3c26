//! Which manifests have removed, narrowed or dropped the operator's values.
//!
//! A log migration counts each as a change of the value, so that no command from before it takes effect afterwards.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, ParameterField};
use crate::crypto::PublicKey;

/// What a manifest says about the operator's values under the earlier ones. A mesh's first manifest has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParameterHistory {
    /// Two bounds on the versions that clients chose up to release 0.4.0. They only enter digests.
    pub(super) inert_bounds: (u64, Option<u64>),
    /// The latest manifest version that has removed or narrowed each parameter. Release 0.4.0 has stored a number above
    /// every manifest version.
    restrictions: BTreeMap<String, u64>,
    /// The version of the latest rotation with `--drop-parameters`.
    drop_version: Option<u32>,
    /// The revoked keys that release 0.4.0 has listed. They only enter digests.
    #[serde(skip)]
    pub(super) inert_keys: Vec<(PublicKey, u32)>,
}

impl ParameterHistory {
    /// Returns the history of `manifest`, which follows `previous`.
    pub fn from_predecessor(previous: &Manifest, manifest: &Manifest) -> Self {
        let mut history = Self { inert_keys: Vec::new(), ..previous.lineage.parameter_history.clone() };
        history
            .restrictions
            .values_mut()
            .for_each(|version| *version = (*version).min(previous.version.into()));
        history.add_restrictions(previous, manifest);
        history
    }

    /// Records the parameters of `earlier` that `manifest` removes or narrows.
    pub fn add_restrictions(&mut self, earlier: &Manifest, manifest: &Manifest) {
        let names = manifest.list_restricted_parameters(earlier);
        self.restrictions.extend(names.map(|name| (name.into(), manifest.version.into())));
    }

    /// Drops every value from before the manifest with `manifest_version`.
    pub fn drop_values(&mut self, manifest_version: u32) {
        self.drop_version = Some(manifest_version);
    }

    /// Returns the manifest version of the latest rotation that has dropped the values, or 0.
    pub(super) fn get_drop_version(&self) -> u32 {
        self.drop_version.unwrap_or(0)
    }

    /// Returns whether a rotation after `manifest_version` has dropped the values of that manifest.
    pub fn drops_values_of(&self, manifest_version: u32) -> bool {
        self.get_drop_version() > manifest_version
    }

    fn has_restriction_since(&self, name: &str, manifest_version: u32) -> bool {
        self.restrictions.get(name).is_some_and(|version| *version > manifest_version.into())
    }

    /// Returns whether a manifest after `manifest_version` has removed, narrowed or dropped the value of `key`.
    pub(crate) fn has_changed_since(&self, key: Option<&str>, manifest_version: u32) -> bool {
        self.drops_values_of(manifest_version)
            || key.is_some_and(|name| self.has_restriction_since(name, manifest_version))
    }
}

impl Manifest {
    /// Returns the names of the parameters of `earlier` that this manifest removes or narrows.
    fn list_restricted_parameters<'a>(&self, earlier: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_restricted = |ParameterField { name, minimum, maximum, .. }: &&ParameterField| {
            let field = self.workflow.parameters.iter().find(|field| field.name == *name);
            field.is_none_or(|field| field.minimum > *minimum || field.maximum < *maximum)
        };
        earlier.workflow.parameters.iter().filter(is_restricted).map(|field| field.name.as_str())
    }

    /// Returns whether this manifest removes or narrows a parameter of `earlier` without recording it, so that its planner
    /// cannot have known `earlier`.
    pub(super) fn omits_restriction(&self, earlier: &Self) -> bool {
        let history = &self.lineage.parameter_history;
        (self.list_restricted_parameters(earlier))
            .any(|name| !history.has_changed_since(Some(name), earlier.version))
    }
}
