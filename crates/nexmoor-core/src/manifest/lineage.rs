//! How a manifest continues the earlier manifests of its mesh.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Ancestry, KeyHistory, KeyPrefix, Manifest, ParameterHistory, Policy};
use crate::crypto::Digest;
use crate::time::Duration;
use crate::wire::{FormerCommittee, NodeSet, UsedCycles};
use crate::{NodeId, Round};

/// Each manifest version numbers its rounds in a range of this size, so no answer mixes two manifests.
const ROUNDS_PER_MANIFEST: u64 = 1_000_000_000;

/// The operator's statement that no device decides or acknowledges anything more under an earlier manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The first manifest version of the epoch.
    pub first_version: u32,
    /// The start of the cycle after the plan, by the planner's clock. It is informational: the council's clocks decide
    /// which cycles count as used.
    pub start_time: Duration,
}

/// Names the logs whose used cycles may lie in the future, because a stolen key or a planner's clock chose them. A
/// log migration counts the cycles up to its own as used instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CycleReset {
    /// It applies to the logs of the manifests before this version.
    pub version: u32,
    /// The digest of a manifest that is exempt, since the operator has planned from it.
    pub trusted_digest: Option<Digest>,
}

impl CycleReset {
    /// Returns whether it discards the used cycles of the manifest with `version` and `digest`.
    pub fn applies_to(&self, version: u32, digest: Digest) -> bool {
        version < self.version && self.trusted_digest != Some(digest)
    }
}

/// What the planner knows about the earlier manifests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Devices of earlier manifests. They or the first council must attest the checkpoint of the first decision.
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
    /// under it, so this release skips a further quarter of the range, and begins with a log migration.
    #[serde(skip)]
    pub predates_tables: bool,
    /// How the parameters and the suspension list continue.
    #[serde(skip)]
    pub parameter_history: ParameterHistory,
    /// Unused. The digest of a manifest of release 0.4.0 covers it.
    #[serde(skip)]
    pub founders: Option<FormerCommittee>,
    /// Devices that were down when the manifest was planned. They are members of no committee.
    #[serde(skip)]
    pub avoided: NodeSet,
    /// Unused. It is part of the digest of a manifest of release 0.4.0, as is `replicated_versions`.
    #[serde(skip)]
    pub last_unreplicated_version: u32,
    /// Unused.
    #[serde(skip)]
    pub replicated_versions: Vec<RangeInclusive<u32>>,
    /// Each device that was lost and is no longer, with the first version of the latest epoch that declared it lost.
    #[serde(skip)]
    pub formerly_lost: Vec<(NodeId, u32)>,
    /// The latest reset of the used cycles.
    #[serde(skip)]
    pub cycle_reset: Option<CycleReset>,
    /// The digests of further manifests that are exempt from `cycle_reset`: ancestors that may run before it.
    #[serde(skip)]
    pub trusted_digests: Vec<Digest>,
    /// The earlier keys and epochs.
    #[serde(skip)]
    pub key_history: KeyHistory,
    /// The rules that place the committees: 0 in a manifest of release 0.3.0 or earlier, whose stored decisions rest on its
    /// first configuration, and otherwise [`Self::PLACEMENT_VERSION`].
    #[serde(skip)]
    pub placement_version: u8,
    /// The committees that the planner has selected in place of those that `placement_version` implies.
    #[serde(skip)]
    pub pinned_committees: super::PinnedCommittees,
    /// Each former key of a replaced device, with the device that now has its name and inherits its suspension.
    #[serde(skip)]
    pub replaced_keys: Vec<(KeyPrefix, NodeId)>,
    /// The manifests from which this one was planned.
    #[serde(skip)]
    pub ancestry: Ancestry,
}

impl Lineage {
    /// The [`Self::placement_version`] of every new plan.
    pub const PLACEMENT_VERSION: u8 = 1;

    /// Returns whether `node` may be a member of a committee.
    pub fn is_eligible(&self, node: NodeId) -> bool {
        !self.lost.contains(node) && !self.avoided.contains(node)
    }

    /// Returns whether a log migration discards the used cycles of the manifest with `version` and `digest`.
    pub fn resets_cycles(&self, version: u32, digest: Digest) -> bool {
        self.cycle_reset.is_some_and(|reset| reset.applies_to(version, digest))
            && !self.trusted_digests.contains(&digest)
    }

    /// Returns whether an epoch may have ended the log of `version` without `node`, which is no longer lost. Its disk then
    /// cannot show how far that log has been continued.
    pub(crate) fn was_lost_after(&self, node: NodeId, version: u32) -> bool {
        self.formerly_lost.iter().any(|(other, epoch_version)| *other == node && version < *epoch_version)
    }

    /// Returns `committee` without the members that an epoch after the log of `version` has declared lost.
    pub(crate) fn omit_formerly_lost(&self, committee: &FormerCommittee, version: u32) -> FormerCommittee {
        let members = committee.members.iter().filter(|member| !self.was_lost_after(*member, version));
        FormerCommittee { members: members.collect(), ..*committee }
    }

    /// Returns the number of devices that are members of no committee.
    pub fn count_ineligible(&self) -> usize {
        self.lost.get_count() + self.avoided.iter().filter(|node| !self.lost.contains(*node)).count()
    }
}

/// Returns the version of the manifest whose log has `round`.
pub fn get_log_version(round: Round) -> u64 {
    round.0 / ROUNDS_PER_MANIFEST + 1
}

impl Manifest {
    /// Returns, for each device, the id that its key has in `other`.
    pub fn map_nodes(&self, other: &Self) -> Vec<Option<NodeId>> {
        let keys = other.devices.iter().map(|device| &device.signing_key);
        let nodes: BTreeMap<_, _> = keys.zip((0..).map(NodeId)).collect();
        self.devices.iter().map(|device| nodes.get(&device.signing_key).copied()).collect()
    }

    /// Returns the first version of the latest epoch, or 0.
    pub(crate) fn get_epoch_version(&self) -> u32 {
        self.lineage.epoch.map_or(0, |epoch| epoch.first_version)
    }

    pub(super) fn compute_base_round(&self) -> Round {
        let quarter_count = 2 * u64::from(self.lineage.is_format_1) + u64::from(self.lineage.predates_tables);
        Round(u64::from(self.version - 1) * ROUNDS_PER_MANIFEST + quarter_count * ROUNDS_PER_MANIFEST / 4)
    }

    /// Returns whether the log begins with a log migration.
    pub(crate) fn has_earlier_log(&self) -> bool {
        self.version > 1 || self.lineage.predates_tables
    }

    /// Returns whether the operator attests that the lost devices are stopped.
    /// An epoch of an earlier release has had its log migration.
    pub(crate) fn starts_epoch(&self) -> bool {
        !self.lineage.predates_tables
            && self.lineage.epoch.is_some_and(|epoch| epoch.first_version == self.version)
    }

    /// Returns whether the epoch has yet to have its log migration, if `next_round` follows the latest decision.
    pub(crate) fn is_epoch_pending(&self, next_round: Round) -> bool {
        self.starts_epoch()
            || (!self.lineage.predates_tables
                && get_log_version(next_round) < self.get_epoch_version().into())
    }

    /// Returns [`Policy::absence_timeout`], unless it is the default of release 0.1.0. An operator who has set no time
    /// has not agreed to lose acknowledged inputs.
    pub fn get_absence_timeout(&self) -> Option<Duration> {
        let is_former_default = |timeout| self.lineage.is_format_1 && timeout == Duration::from_secs(300);
        self.workflow.policy.absence_timeout.filter(|timeout| !is_former_default(*timeout))
    }

    /// Returns a hash of everything that decides whether an operator command's signature is valid.
    pub(crate) fn hash_operator_keys(&self) -> Digest {
        Digest::compute("operator keys", &(self.operator_key, &self.delegation))
    }

    /// Returns whether a log migration would give `cycle` of `earlier` another start or period, and could thus bind its
    /// time again. A later operator key resets those cycles instead, unless it trusts `earlier`.
    pub fn misdates_cycle(&self, earlier: &Self, cycle: u64) -> bool {
        let actual = &earlier.workflow.policy;
        let assumed = (self.workflow.policy.to_earlier_schedule(earlier.version))
            .unwrap_or_else(|| Policy { segments: Vec::new(), ..actual.clone() });
        let describe_cycle =
            |policy: &Policy| (policy.get_cycle_start(cycle), policy.get_segment(cycle).period);
        describe_cycle(&assumed) != describe_cycle(actual)
            && (self.get_generation() == earlier.get_generation()
                || (self.lineage.cycle_reset.is_some()
                    && !self.lineage.resets_cycles(earlier.version, earlier.compute_digest())))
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
}
