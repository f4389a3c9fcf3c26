//! Tells a manifest's descendants from the plans of an older copy of the plan directory, which would undo a revocation.
//!
//! Invariant: within the range of one operator key, a device takes a manifest only if that continues its own.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, VERSIONS_PER_GENERATION};
use crate::NodeId;
use crate::crypto::Digest;

/// Identifies what no later manifest may undo, and how that came about. Only a holder of the operator key can choose
/// a collision.
type StateId = [u8; 8];

/// The earlier keys and epochs of a mesh. A first manifest has the default, as has one of release 0.3.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// The version of the latest ancestor that has the default.
    pub first_version: u32,
    /// The id of each earlier state from that version on.
    ancestors: Vec<StateId>,
}

/// Why a manifest does not continue an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DescentError {
    #[error(
        "manifest version {version} was planned from a copy that lacks the keys or the epoch of version \
         {known_version}, so it could make a revoked key valid again; save `GET /v1/archive/manifest` of a running \
         agent as manifest.bin in the plan directory, and repeat the change from it. If you did not sign version \
         {known_version}, run `nexmoor rotate-key operator` instead"
    )]
    Diverged { version: u32, known_version: u32 },
    #[error(
        "another operator key has signed version {0} in the same range of versions, and would stay valid; run \
         `nexmoor rotate-key operator` again"
    )]
    OtherOperatorKey(u32),
    #[error(
        "the manifest does not descend from version {0}, since it was planned from an older copy of the plan directory; save \
         `GET /v1/archive/manifest` of an agent that runs version {0} as manifest.bin in the plan directory, bring the \
         input files up to date, and repeat the change from it"
    )]
    NoDescendant(u32),
}

impl KeyHistory {
    /// Returns the history of `manifest`, which follows `previous` and is complete apart from that history.
    pub fn from_predecessor(previous: &Manifest, manifest: &Manifest) -> Self {
        let mut history = previous.lineage.key_history.clone();
        if history.first_version == 0 {
            history.first_version = previous.version;
        }
        if previous.hash_irrevocable_state() != manifest.hash_irrevocable_state() {
            history.ancestors.push(previous.compute_state_id());
        }
        history
    }
}

impl Manifest {
    /// Returns the number of the operator key's range of versions.
    pub fn get_generation(&self) -> u32 {
        self.version / VERSIONS_PER_GENERATION
    }

    fn hash_irrevocable_state(&self) -> Digest {
        let mut device_keys = Vec::from_iter(self.devices.iter().map(|device| device.signing_key));
        device_keys.sort_unstable();
        let keys = (self.operator_key, self.delegation.daily_key, device_keys);
        let has_replicas = self.workflow.policy.input_replicas > 0;
        let state = (keys, self.lineage.epoch, self.lineage.parameter_history.inert_bounds.0, has_replicas);
        Digest::compute("irrevocable state", &state)
    }

    fn compute_state_id(&self) -> StateId {
        let ancestors = &self.lineage.key_history.ancestors;
        Digest::compute("state id", &(ancestors, self.hash_irrevocable_state())).to_prefix()
    }

    /// Returns whether this manifest has every revocation of `earlier`. That is assumed if `earlier` precedes the
    /// history, since a device may have been off since then.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        let (history, id) = (&self.lineage.key_history, earlier.compute_state_id());
        let first_version = if history.first_version == 0 { self.version } else { history.first_version };
        (earlier.lineage.key_history.first_version == 0 && earlier.version < first_version)
            || history.ancestors.contains(&id)
            || self.compute_state_id() == id
    }

    /// Checks that this manifest keeps the revocations of `earlier`, which need not have run. One of a later operator key
    /// always passes, since a thief may have signed `earlier`.
    pub fn check_descent(&self, earlier: &Self) -> Result<(), DescentError> {
        if self.get_generation() > earlier.get_generation() {
            Ok(())
        } else if self.operator_key != earlier.operator_key {
            Err(DescentError::OtherOperatorKey(earlier.version))
        } else if !self.descends_from(earlier) {
            Err(DescentError::Diverged { version: self.version, known_version: earlier.version })
        } else {
            Ok(())
        }
    }

    /// Checks that this manifest was planned from `earlier`, which the mesh has run. A log migration reads each earlier log
    /// by its version alone, for which an older copy of the plan directory may have planned another manifest.
    ///
    /// A manifest of a later operator key always passes, since a thief may have signed `earlier`.
    pub fn check_history(&self, earlier: &Self) -> Result<(), DescentError> {
        let is_valid = self.get_generation() > earlier.get_generation()
            || self.version <= earlier.version
            || self.find_ancestor(earlier).unwrap_or_else(|| !self.contradicts_unlisted_ancestor(earlier));
        is_valid.then_some(()).ok_or(DescentError::NoDescendant(earlier.version))
    }

    /// Returns whether this manifest states something false about the version of `earlier`. That is all that can be checked
    /// across a plan of format 5 or earlier, which lists no ancestors.
    fn contradicts_unlisted_ancestor(&self, earlier: &Self) -> bool {
        let (own, other, version) = (&self.lineage, &earlier.lineage, earlier.version);
        let is_stale = |own_version: u32, other_version: u32| {
            (1..=version).contains(&own_version) && own_version != other_version
        };
        (1..=version).contains(&own.key_history.first_version)
            && (is_stale(self.get_epoch_version(), earlier.get_epoch_version())
                || is_stale(
                    own.parameter_history.get_drop_version(),
                    other.parameter_history.get_drop_version(),
                )
                || !self.workflow.policy.follows_schedule(&earlier.workflow.policy, version)
                || self.omits_restriction(earlier))
    }

    /// Returns whether this manifest of a later operator key does not know of a device that an epoch of `running` has declared
    /// lost, because its rotation has not read `running`. Such devices could attest an outdated checkpoint.
    pub fn forgets_lost_devices(&self, running: &Self) -> bool {
        let nodes = running.map_nodes(self);
        let lost = running.lineage.lost.iter().map(|node| (node, running.get_epoch_version()));
        let is_forgotten = |(node, version): (NodeId, u32)| {
            nodes.get(node.to_index()).copied().flatten().is_some_and(|node| {
                !self.lineage.lost.contains(node)
                    && !self.lineage.was_lost_after(node, version.saturating_sub(1))
            })
        };
        self.get_generation() > running.get_generation()
            && lost.chain(running.lineage.formerly_lost.iter().copied()).any(is_forgotten)
    }

    /// Returns the devices of `earlier` that this manifest lacks, and may never have known, by their ids in `earlier`.
    pub fn list_omitted_devices(&self, earlier: &Self) -> Vec<NodeId> {
        if self.descends_from(earlier) {
            return Vec::new();
        }
        let nodes = (0..).map(NodeId).zip(earlier.map_nodes(self));
        nodes.filter(|(_, other)| other.is_none()).map(|(node, _)| node).collect()
    }

    /// Returns the devices whose keys `earlier` or one of its ancestors may have revoked.
    pub fn list_restored_devices(&self, earlier: &Self) -> Vec<NodeId> {
        if self.descends_from(earlier) {
            return Vec::new();
        }
        let nodes = self.map_nodes(earlier);
        let unlisted = (0..).map(NodeId).zip(nodes).filter(|(_, other)| other.is_none());
        unlisted.map(|(node, _)| node).filter(|node| !self.lineage.added.contains(*node)).collect()
    }
}
