//! The manifests from which a manifest was planned, and what its planner carries over from them.
//!
//! Invariant: the planner does not know which ancestors have run, so everything here holds for each of them.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{KeyPrefix, Manifest, StateHistory};
use crate::crypto::Digest;

/// The number of plans for which the key of a retired device is kept.
const RETIRED_KEY_PLAN_COUNT: usize = 16;

/// A mesh's first manifest has no ancestor, and one of format 5 or earlier lists none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The version and the digest's prefix of each ancestor, ascending. Only a holder of the operator key can choose a
    /// collision.
    ancestors: Vec<(u32, [u8; 8])>,
    /// The name of each [`Loss`](super::Loss) that the operator has accepted, with the latest version that did so.
    accepted_losses: BTreeMap<String, u32>,
    /// The history of each state that an ancestor has and this manifest lacks, by the stage's name and
    /// [kind of state](super::StageSpec::get_state_kind).
    pub ended_states: BTreeMap<(String, String), StateHistory>,
    /// The keys of recently retired devices, each with the device's name and the last version that lists it.
    pub retired_keys: Vec<(KeyPrefix, String, u32)>,
    /// The `--set` options of this plan, so that no later one reverts them in silence.
    pub overrides: BTreeMap<String, String>,
}

impl Ancestry {
    /// Returns the ancestry of `manifest`, which is planned from `previous`.
    pub fn from_predecessor(previous: &Manifest, manifest: &Manifest) -> Self {
        let mut ancestry = previous.lineage.ancestry.clone();
        ancestry.ancestors.push((previous.version, previous.compute_digest().to_prefix()));
        let oldest_version =
            ancestry.ancestors[ancestry.ancestors.len().saturating_sub(RETIRED_KEY_PLAN_COUNT)].0;
        ancestry.retired_keys = previous.list_device_keys();
        let names = BTreeSet::from_iter(manifest.devices.iter().map(|device| device.name.as_str()));
        ancestry
            .retired_keys
            .retain(|(_, name, version)| *version >= oldest_version && !names.contains(name.as_str()));
        ancestry
    }

    /// Returns [`Manifest::find_ancestor`] for the manifest with `version` and `digest`.
    pub(crate) fn find_ancestor(&self, version: u32, digest: Digest) -> Option<bool> {
        (self.ancestors.first()?.0 <= version)
            .then(|| self.ancestors.contains(&(version, digest.to_prefix())))
    }

    /// Records the operator's consent, in the plan of `version`, to the losses with `names`.
    pub fn accept_losses(&mut self, names: impl IntoIterator<Item = String>, version: u32) {
        self.accepted_losses.extend(names.into_iter().map(|name| (name, version)));
    }

    /// Returns whether a plan after `version` has accepted the loss `name`.
    pub(crate) fn has_accepted_since(&self, name: &str, version: u32) -> bool {
        self.accepted_losses.get(name).is_some_and(|accepting_version| *accepting_version > version)
    }
}

impl Manifest {
    /// Returns whether this manifest was planned from `earlier`, in any number of steps. It is `None` if `earlier` precedes
    /// the listed ancestors, since a release that lists none has planned a step between the two.
    pub fn find_ancestor(&self, earlier: &Self) -> Option<bool> {
        self.lineage.ancestry.find_ancestor(earlier.version, earlier.compute_digest())
    }

    /// Returns every key that this manifest knows, in the form of [`Ancestry::retired_keys`]: those of the retired, the
    /// replaced and the current devices.
    pub fn list_device_keys(&self) -> Vec<(KeyPrefix, String, u32)> {
        let replaced = (self.lineage.replaced_keys.iter())
            .filter_map(|(key, node)| Some((*key, self.devices.get(node.to_index())?)));
        let listed = replaced.chain(self.devices.iter().map(|device| (device.get_key_prefix(), device)));
        let listed = listed.map(|(key, device)| (key, device.name.as_str().into(), self.version));
        self.lineage.ancestry.retired_keys.iter().cloned().chain(listed).collect()
    }
}
