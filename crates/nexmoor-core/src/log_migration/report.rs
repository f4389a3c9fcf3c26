//! Translates the earlier logs on this disk into a report in the ids, parameters and cycles of the running manifest.
//!
//! Devices are matched by key, parameters by name, and cycles by time. The logs themselves are never translated, so the
//! result does not depend on which manifests a device has skipped.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::operator_values::convert_values;
use crate::ids::collect_unique_ids;
use crate::manifest::KeyPrefix;
use crate::storage::{EarlierLog, MemberState};
use crate::wire::{
    CarriedTable, Checkpoint, FormerCommittee, HeldState, NodeSet, Proposal, Report, Source, StateVersion,
    UsedCycles,
};
use crate::{Mesh, NodeId, Round};

struct Translation<'a> {
    mesh: &'a Mesh,
    log: &'a EarlierLog,
    /// The new id of each indexed device that `mesh` lists.
    nodes: BTreeMap<NodeId, NodeId>,
}

impl<'a> Translation<'a> {
    fn new(mesh: &'a Mesh, log: &'a EarlierLog, nodes_by_key: &BTreeMap<KeyPrefix, NodeId>) -> Self {
        let nodes = log.index.list_devices().filter_map(|(node, key)| Some((*node, *nodes_by_key.get(key)?)));
        Self { mesh, log, nodes: nodes.collect() }
    }

    fn convert_nodes(&self, nodes: &NodeSet) -> NodeSet {
        nodes.iter().filter_map(|node| self.nodes.get(&node).copied()).collect()
    }

    /// Returns the `suspended` devices and their replacements, since a suspension applies to a name.
    fn convert_suspended(&self, suspended: &NodeSet) -> NodeSet {
        let devices = self.log.index.list_devices().filter(|(node, _)| suspended.contains(*node));
        let keys: BTreeSet<_> = devices.map(|(_, key)| key).collect();
        let replaced_keys = self.mesh.get_manifest().lineage.replaced_keys.iter();
        let replacements = replaced_keys.filter(|(key, _)| keys.contains(key)).map(|(_, node)| *node);
        self.convert_nodes(suspended).iter().chain(replacements).collect()
    }

    /// Returns the devices that are neither retired nor lost.
    fn convert_members(&self, members: &NodeSet) -> NodeSet {
        let lost = &self.mesh.get_manifest().lineage.lost;
        self.convert_nodes(members).iter().filter(|member| !lost.contains(*member)).collect()
    }

    fn convert_committee(&self, committee: &FormerCommittee) -> FormerCommittee {
        FormerCommittee { members: self.convert_members(&committee.members), ..*committee }
    }

    /// Returns no cycle if a [`CycleReset`](crate::manifest::CycleReset) applies.
    fn convert_cycles(&self, cycles: &UsedCycles) -> UsedCycles {
        let (manifest, index) = (self.mesh.get_manifest(), &self.log.index);
        match manifest.lineage.resets_cycles(index.version, index.digest) {
            true => UsedCycles::default(),
            false => manifest.convert_cycles(cycles, index.version, index.schedule),
        }
    }

    /// Returns [`Report::missing_for`].
    fn convert_missing_devices(&self, proposal: &Proposal) -> Vec<(u64, NodeSet)> {
        let (clock_s, absences) = proposal.list_absences();
        let convert_group = |(since_s, devices): &(u64, NodeSet)| {
            (clock_s.unwrap_or(0).saturating_sub(*since_s), self.convert_nodes(devices))
        };
        absences.iter().map(convert_group).filter(|(_, devices)| !devices.is_empty()).collect()
    }

    fn convert_checkpoint(&self, checkpoint: &Checkpoint) -> Arc<Checkpoint> {
        let convert_source = |source: &Source| match source {
            Source::Table { id, site_members } => {
                Source::Table { id: *id, site_members: self.convert_members(site_members) }
            }
            Source::Replicas { first_round, committee } => {
                let (lineage, converted) =
                    (&self.mesh.get_manifest().lineage, self.convert_committee(committee));
                let committee = lineage.omit_formerly_lost(&converted, self.log.index.version);
                Source::Replicas { first_round: *first_round, committee }
            }
            Source::Unknown | Source::UnsavedState(_) => source.clone(),
        };
        let sources = checkpoint.sources.iter();
        Arc::new(Checkpoint {
            round: checkpoint.round,
            sources: sources
                .map(|(devices, source)| (self.convert_nodes(devices), convert_source(source)))
                .collect(),
            used_cycles: self.convert_cycles(&checkpoint.used_cycles),
            operator_values: convert_values(
                self.mesh,
                &self.log.index,
                &checkpoint.operator_values,
                |nodes| self.convert_suspended(nodes),
            ),
        })
    }
}

/// Returns the members that have to say which tables they hold. With `is_recovery`, any of them may be the only one.
/// Only they hold a state that the checkpoint's tables lack.
fn list_site_members(
    checkpoints: &[Arc<Checkpoint>],
    indexed_members: Vec<NodeId>,
    [is_recovery, has_state]: [bool; 2],
) -> NodeSet {
    let sources = checkpoints.iter().flat_map(|checkpoint| &checkpoint.sources);
    let lacks_state = has_state && checkpoints.iter().any(|checkpoint| !checkpoint.has_all_tables());
    let committees = sources.filter_map(|(_, source)| match source {
        Source::Table { site_members, .. } if is_recovery || lacks_state => Some(site_members),
        Source::Replicas { committee, .. } => Some(&committee.members),
        _ => None,
    });
    committees.flat_map(NodeSet::iter).chain(indexed_members.into_iter().filter(|_| is_recovery)).collect()
}

/// Returns the round after the latest decision of the earlier logs in `member`, or round 0.
fn get_next_round(member: &MemberState) -> Round {
    member.earlier_logs.iter().filter_map(|log| log.decided_round).max().map_or(Round(0), Round::get_next)
}

/// Returns [`Report::min_state_version`] of a disk with `member` and `states`.
fn find_min_state_version(member: &MemberState, states: &[HeldState]) -> StateVersion {
    let header = member.earlier_ballot.as_ref().and_then(|ballot| ballot.content.proposal.get_header());
    // A round that is only locked has handed out nothing.
    let binding_round = header.map(|header| match header.round < get_next_round(member) {
        true => header.get_state_source(),
        false => header.state.abandoned_round.unwrap_or(header.state.round),
    });
    let logs = member.earlier_logs.iter().filter(|log| log.has_begun());
    let first_versions =
        logs.map(|log| StateVersion { log_version: log.index.version, ..Default::default() });
    let held_versions = states.iter().map(|held| StateVersion { has_iterations: false, ..held.version });
    // A site member has no ballot, and may be the only one left that knows the round.
    let described_rounds = member.earlier_logs.iter().flat_map(|log| &log.binding_rounds);
    let decided_rounds = described_rounds
        .map(|(binding, _)| binding.header.round)
        .filter(|round| *round < get_next_round(member));
    let round_versions = decided_rounds.chain(binding_round).map(StateVersion::from_binding_round);
    first_versions.chain(held_versions).chain(round_versions).max().unwrap_or_default()
}

/// Returns the report of `node`, whose disk holds `member`, and the checkpoints that it names. With `is_lock_void`, its
/// latest lock counts only as a prepare vote.
pub(super) fn build_report(
    mesh: &Mesh,
    node: NodeId,
    member: &MemberState,
    is_lock_void: bool,
) -> (Report, Vec<Arc<Checkpoint>>) {
    let keys = mesh.get_manifest().devices.iter().map(|device| device.get_key_prefix());
    let nodes_by_key: BTreeMap<_, _> = keys.zip(mesh.get_nodes()).collect();
    let (mut councils, mut checkpoints, mut held_ids) = (BTreeSet::new(), Vec::new(), Vec::new());
    let mut indexed_members = Vec::new();
    for log in &member.earlier_logs {
        let translation = Translation::new(mesh, log, &nodes_by_key);
        councils.extend(log.councils.iter().map(|council| translation.convert_committee(&council.into())));
        let site_members = log.index.site_members.iter().map(|(member, _)| *member).collect();
        indexed_members.extend(translation.convert_members(&site_members).iter());
        let convert_checkpoint = |checkpoint| translation.convert_checkpoint(checkpoint);
        held_ids.extend(log.held_checkpoints.iter().map(|held| convert_checkpoint(held).compute_id()));
        checkpoints
            .extend(log.held_checkpoints.iter().chain(&log.prepared_checkpoints).map(convert_checkpoint));
    }
    checkpoints.dedup();
    let describe_table = |table: &Arc<CarriedTable>| {
        let nodes = table.keys.iter().filter_map(|key| nodes_by_key.get(key));
        (table.get_id(), collect_unique_ids(nodes.map(|node| mesh.get_node_region(*node))))
    };
    let next_round = get_next_round(member);
    let is_recovery = mesh.get_manifest().is_epoch_pending(next_round);
    let ballot = member.earlier_ballot.as_ref().filter(|_| !is_lock_void);
    let has_absence_timeout = mesh.get_manifest().get_absence_timeout().is_some();
    let ballot_log = member.earlier_logs.iter().rfind(|log| !log.held_checkpoints.is_empty());
    let missing_for = ballot.zip(ballot_log).filter(|_| has_absence_timeout).map(|(ballot, log)| {
        Translation::new(mesh, log, &nodes_by_key).convert_missing_devices(&ballot.content.proposal)
    });
    let has_state = mesh.get_manifest().workflow.has_state();
    let stateful_logs = member.earlier_logs.iter().filter(|_| has_state);
    let states =
        BTreeSet::from_iter(stateful_logs.clone().flat_map(EarlierLog::list_states).map(|(held, _)| held));
    let states = Vec::from_iter(states);
    let is_diverged = |log: &&EarlierLog| {
        let ancestry = &mesh.get_manifest().lineage.ancestry;
        log.has_begun() && ancestry.find_ancestor(log.index.version, log.index.digest) == Some(false)
    };
    let may_lack_state = is_recovery || checkpoints.iter().any(|checkpoint| !checkpoint.has_all_tables());
    // Every report is part of the log migration, so other devices describe a round only if the council may be unable to.
    let has_council = councils.iter().any(|council| council.members.get_count() >= council.quorum.into());
    let describes_rounds = |log: &&EarlierLog| may_lack_state && (log.index.has_all_regions || !has_council);
    let binding_rounds = stateful_logs.clone().filter(describes_rounds).flat_map(|log| &log.binding_rounds);
    let report = Report {
        binding_rounds: binding_rounds.cloned().collect(),
        former_manifests: Vec::new(),
        node,
        // A start of the running manifest says nothing about the votes in the earlier logs.
        complete_from: member
            .get_complete_from()
            .filter(|_| member.admitted_round != Some(mesh.get_base_round())),
        next_round,
        councils: councils.into_iter().collect(),
        latest: held_ids.into_iter().nth_back(is_lock_void.into()),
        checkpoints: checkpoints.iter().map(|checkpoint| checkpoint.compute_id()).collect(),
        has_unlogged_state: member.earlier_logs.iter().any(|log| log.has_unlogged_state),
        tables: member
            .earlier_logs
            .iter()
            .flat_map(EarlierLog::list_entry_tables)
            .map(describe_table)
            .collect(),
        site_members: list_site_members(&checkpoints, indexed_members, [is_recovery, has_state]),
        latest_change: Round(0),
        unlogged_parameters: Vec::new(),
        missing_for: missing_for.unwrap_or_default(),
        input_clock: ballot
            .filter(|_| mesh.get_policy().max_input_age.is_some())
            .map(|ballot| ballot.content.proposal.advance_input_clock())
            .unwrap_or_default(),
        min_state_version: find_min_state_version(member, &states),
        states,
        diverged_versions: stateful_logs.clone().filter(is_diverged).map(|log| log.index.version).collect(),
        region_counts: stateful_logs
            .filter_map(|log| Some((log.index.version, log.index.find_region_count()?)))
            .collect(),
    };
    (report, checkpoints)
}
