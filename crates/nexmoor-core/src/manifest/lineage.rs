//! How a manifest continues the earlier manifests of its mesh.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, OrderRules, Policy};
use crate::crypto::Digest;
use crate::time::Duration;
use crate::wire::{NodeSet, UsedCycles};
use crate::{NodeId, Round};

/// Each manifest version numbers its rounds in a range of this size, so no answer mixes two manifests.
const ROUNDS_PER_MANIFEST: u64 = 1_000_000_000;

/// The operator's statement that no device decides or acknowledges anything more under an earlier manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The first manifest version of the epoch.
    pub first_version: u32,
    /// No cycle that begins before this Unix time gets a binding round in the epoch.
    pub start_time: Duration,
}

/// What the planner knows about the earlier manifests. A mesh's first manifest has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Devices of earlier manifests, a quorum of which must endorse the first decision. So added devices, whose disks
    /// are empty, cannot start the mesh anew.
    pub endorsers: Vec<NodeId>,
    /// Devices whose keys are new in this manifest, so that they have no earlier input.
    pub added: NodeSet,
    /// Devices that the operator has declared lost. They are members of no committee.
    pub lost: NodeSet,
    /// The latest new epoch.
    pub epoch: Option<Epoch>,
    /// Whether the manifest was signed in format version 1. Release 0.1.0 may have run rounds under it, so later
    /// releases use the upper half of its range.
    pub is_format_1: bool,
    /// Whether it was signed in format version 1 or 2. A release with replicas in place of tables may have run rounds
    /// under it, so this release skips a further quarter of the range, and begins with a succession.
    #[serde(skip)]
    pub predates_tables: bool,
    /// How the parameters and the suspension list continue.
    #[serde(skip)]
    pub order_rules: OrderRules,
}

impl Manifest {
    pub(super) fn compute_base_round(&self) -> Round {
        let quarter_count = 2 * u64::from(self.lineage.is_format_1) + u64::from(self.lineage.predates_tables);
        Round(u64::from(self.version - 1) * ROUNDS_PER_MANIFEST + quarter_count * ROUNDS_PER_MANIFEST / 4)
    }

    /// Returns whether the log begins with a succession.
    pub(crate) fn has_earlier_log(&self) -> bool {
        self.version > 1 || self.lineage.predates_tables
    }

    /// Returns whether the operator vouches that the lost devices are stopped, and that the empty disks may take part.
    /// An epoch of an earlier release has had its succession.
    pub(crate) fn starts_epoch(&self) -> bool {
        !self.lineage.predates_tables
            && self.lineage.epoch.is_some_and(|epoch| epoch.first_version == self.version)
    }

    /// Returns [`Policy::absence_timeout`], unless it is the default of release 0.1.0. An operator who has set no time
    /// has not agreed to lose acknowledged inputs.
    pub(crate) fn get_absence_timeout(&self) -> Option<Duration> {
        let is_former_default = |timeout| self.lineage.is_format_1 && timeout == Duration::from_secs(300);
        self.workflow.policy.absence_timeout.filter(|timeout| !is_former_default(*timeout))
    }

    /// Returns a hash of everything that decides whether an order's signature is valid.
    pub(crate) fn hash_operator_keys(&self) -> Digest {
        Digest::compute("operator keys", &(self.operator_key, &self.delegation))
    }

    /// Returns the cycles that get no binding round because the manifest of `version`, with that `period` and
    /// `schedule_offset`, used `cycles`: those that overlap one in time, and those that would repeat its number.
    pub(crate) fn convert_cycles(
        &self,
        cycles: &UsedCycles,
        version: u32,
        (period, schedule_offset): (Duration, Duration),
    ) -> UsedCycles {
        let policy = &self.workflow.policy;
        let convert = |earlier: &Policy| UsedCycles::from_intervals(policy, cycles.list_intervals(earlier));
        match policy.to_earlier_schedule(version) {
            Some(earlier) => convert(&earlier).merge_cycles(cycles),
            None => convert(&Policy { period, schedule_offset, ..Policy::default() }),
        }
    }

    /// Returns the cycles that begin before the epoch.
    pub(crate) fn list_cycles_before_epoch(&self) -> UsedCycles {
        let interval = self.lineage.epoch.map(|epoch| Duration::ZERO..epoch.start_time);
        UsedCycles::from_intervals(&self.workflow.policy, interval)
    }
}
