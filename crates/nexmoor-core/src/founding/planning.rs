//! Decides what the operator signs. It is a pure function, so every launcher of a mesh follows the same rules.
//!
//! Invariant: one plan directory signs one list for each manifest. After the first, only an epoch admits a disk in
//! place of one that an earlier log needs.

use alloc::vec::Vec;

use super::{CouncilDisks, LogId, StartList};
use crate::manifest::Lineage;
use crate::wire::NodeSet;
use crate::{Manifest, Mesh, NodeId};

/// The latest start that a plan directory has recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct RecordedStart {
    pub log_id: LogId,
    pub manifest_version: u32,
}

/// What a manifest needs for its first decision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StartPlan {
    /// The operator's signature on this list.
    Sign(StartList),
    /// Nothing: it continues this log with the disks that it has.
    Unneeded(LogId),
}

/// Why the operator must sign no list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum StartRefusal {
    /// The plan directory has started this manifest before.
    SecondStart(LogId),
    /// `node` belongs to another log than the plan directory or another device.
    Conflict { node: NodeId, log_id: LogId, expected_log_id: LogId },
    /// The log exists, and too few of the council's disks have kept their votes.
    NeedsEpoch(LogId),
    /// Fewer members than a quorum have replied. A later poll may succeed.
    NoQuorum,
}

/// What [`plan_start`] needs of a manifest.
struct StartContext<'a> {
    council: &'a [NodeId],
    quorum: usize,
    /// The list without a log id and nonces.
    empty_list: StartList,
    epoch_version: u32,
    /// Whether a device may be new since the last manifest that has run. An endorser has been in the mesh for longer.
    is_added: &'a dyn Fn(NodeId) -> bool,
    earlier_log_id: LogId,
}

/// Returns whether the operator has to run `nexmoor start` for the manifest of `mesh`: it begins an epoch, or its council
/// has no quorum without the added devices. `running` is the manifest that it replaces, if that is not its predecessor.
pub fn needs_start(mesh: &Mesh, running: Option<&Manifest>) -> bool {
    let (manifest, council) = (mesh.get_manifest(), &mesh.get_first_configuration().council);
    let running_nodes = running.map(|running| manifest.map_nodes(running));
    let is_added = |member: &&NodeId| match &running_nodes {
        Some(nodes) => nodes[member.to_index()].is_none(),
        None => manifest.lineage.added.contains(**member),
    };
    manifest.get_epoch_version() > running.map_or(manifest.version - 1, |running| running.version)
        || council.members.iter().filter(is_added).count() > council.get_spare_count()
}

/// Returns what the manifest of `mesh` needs, given the plan directory's record and the `disks` of its first council.
pub fn plan_start(
    mesh: &Mesh,
    recorded: Option<RecordedStart>,
    disks: &CouncilDisks,
) -> Result<StartPlan, StartRefusal> {
    let (manifest, council) = (mesh.get_manifest(), &mesh.get_first_configuration().council);
    let context = StartContext {
        council: &council.members,
        quorum: council.quorum.into(),
        empty_list: StartList {
            manifest_version: manifest.version,
            manifest_digest: mesh.get_digest(),
            continued_log_id: None,
            nonces: Vec::new(),
            late_members: NodeSet::default(),
        },
        epoch_version: manifest.get_epoch_version(),
        is_added: &|node| {
            let Lineage { added, endorsers, .. } = &manifest.lineage;
            added.contains(node) || !(endorsers.is_empty() || endorsers.contains(&node))
        },
        earlier_log_id: LogId::from_earlier_release(manifest),
    };
    context.select_plan(recorded, disks)
}

impl StartContext<'_> {
    fn select_plan(
        self,
        recorded: Option<RecordedStart>,
        disks: &CouncilDisks,
    ) -> Result<StartPlan, StartRefusal> {
        let mut reported_ids =
            disks.reports.iter().filter_map(|(node, report)| Some((*node, report.log_id?)));
        let reported_id = reported_ids.clone().next().map(|(_, log_id)| log_id);
        let known_id = recorded.map(|recorded| recorded.log_id).or(reported_id);
        if let Some(expected_log_id) = known_id
            && let Some((node, log_id)) = reported_ids.find(|(_, log_id)| *log_id != expected_log_id)
        {
            return Err(StartRefusal::Conflict { node, log_id, expected_log_id });
        }
        let (log_id, recorded_version) = (
            known_id.unwrap_or(self.earlier_log_id),
            recorded.map_or(0, |recorded| recorded.manifest_version),
        );
        if recorded_version >= self.empty_list.manifest_version {
            return Err(StartRefusal::SecondStart(log_id));
        }
        // An epoch never founds a log, since a device that no member knows of may hold the earlier one.
        let is_epoch = self.epoch_version > recorded_version;
        let is_new_log = known_id.is_none() && !is_epoch;
        let has_begun = disks.reports.values().any(|report| report.has_start || report.has_decision);
        // Without an epoch, an intact disk must show that the switch is still under way.
        let is_switching = disks.reports.values().any(|report| report.nonce.is_none());
        let is_admissible =
            |node| !has_begun && (is_new_log || is_epoch || (is_switching && (self.is_added)(node)));
        let members = self.council.iter().filter_map(|node| Some((*node, disks.reports.get(node)?.nonce)));
        let mut nonces =
            Vec::from_iter(members.clone().filter_map(|(node, nonce)| nonce.filter(|_| is_admissible(node))));
        nonces.sort_unstable();
        let voter_count = nonces.len() + members.clone().filter(|(_, nonce)| nonce.is_none()).count();
        if voter_count + (self.council.len() - members.count()) < self.quorum {
            Err(StartRefusal::NeedsEpoch(log_id))
        } else if voter_count < self.quorum && !has_begun {
            Err(StartRefusal::NoQuorum)
        } else if nonces.is_empty() {
            Ok(StartPlan::Unneeded(log_id))
        } else {
            let continued_log_id = (!is_new_log).then_some(log_id);
            let is_late = |node: &NodeId| is_new_log && !disks.reports.contains_key(node);
            let late_members = self.council.iter().copied().filter(is_late).collect();
            Ok(StartPlan::Sign(StartList { continued_log_id, nonces, late_members, ..self.empty_list }))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Digest;
    use crate::founding::DiskReport;

    const LOG_ID: LogId = LogId(Digest([1; 20]));
    const EARLIER_LOG_ID: LogId = LogId(Digest([2; 20]));
    const RECORDED: Option<RecordedStart> = Some(RecordedStart { log_id: LOG_ID, manifest_version: 1 });
    const EMPTY: DiskReport =
        DiskReport { nonce: Some(0), log_id: None, has_start: false, has_decision: false };
    const INTACT: DiskReport = DiskReport { nonce: None, log_id: Some(LOG_ID), ..EMPTY };

    /// Returns the continued log and the listed members of a council of four, of which 2 and 3 are added.
    fn list_members(
        (manifest_version, epoch_version): (u32, u32),
        recorded: Option<RecordedStart>,
        reports: &[DiskReport],
    ) -> Result<(Option<LogId>, Vec<u64>), StartRefusal> {
        let context = StartContext {
            council: &[0, 1, 2, 3].map(NodeId),
            quorum: 3,
            empty_list: StartList {
                manifest_version,
                manifest_digest: Digest::default(),
                continued_log_id: None,
                nonces: Vec::new(),
                late_members: NodeSet::default(),
            },
            epoch_version,
            is_added: &|node| manifest_version > 1 && node.0 >= 2,
            earlier_log_id: EARLIER_LOG_ID,
        };
        let number_report = |(index, report): (u32, &DiskReport)| {
            (NodeId(index), DiskReport { nonce: report.nonce.and(Some(index.into())), ..*report })
        };
        let disks = CouncilDisks { reports: (0..).zip(reports).map(number_report).collect() };
        Ok(match context.select_plan(recorded, &disks)? {
            StartPlan::Sign(list) => (list.continued_log_id, list.nonces),
            StartPlan::Unneeded(log_id) => (Some(log_id), Vec::new()),
        })
    }

    #[test]
    fn a_new_mesh_starts_once_with_a_quorum() {
        assert_eq!(list_members((1, 0), None, &[EMPTY; 2]), Err(StartRefusal::NoQuorum));
        assert_eq!(list_members((1, 0), None, &[EMPTY; 3]), Ok((None, Vec::from([0, 1, 2]))));
        assert_eq!(list_members((1, 0), RECORDED, &[EMPTY; 4]), Err(StartRefusal::SecondStart(LOG_ID)));
        assert_eq!(list_members((2, 0), RECORDED, &[EMPTY; 4]), Err(StartRefusal::NeedsEpoch(LOG_ID)));
    }

    #[test]
    fn one_survivor_stops_a_plan_directory_without_the_record() {
        let reports = [EMPTY, EMPTY, EMPTY, INTACT];
        assert_eq!(list_members((1, 0), None, &reports), Err(StartRefusal::NeedsEpoch(LOG_ID)));
        let reports = [EMPTY, EMPTY, EMPTY, DiskReport { has_decision: true, ..INTACT }];
        assert_eq!(list_members((2, 2), None, &reports), Err(StartRefusal::NeedsEpoch(LOG_ID)));
    }

    #[test]
    fn an_epoch_admits_every_empty_disk_and_another_manifest_only_added_ones() {
        let reports = [INTACT, EMPTY, EMPTY, EMPTY];
        assert_eq!(list_members((2, 2), RECORDED, &reports), Ok((Some(LOG_ID), Vec::from([1, 2, 3]))));
        assert_eq!(list_members((2, 0), RECORDED, &reports), Ok((Some(LOG_ID), Vec::from([2, 3]))));
        assert_eq!(list_members((2, 2), RECORDED, &[INTACT; 3]), Ok((Some(LOG_ID), Vec::new())));
        assert_eq!(list_members((2, 2), None, &[EMPTY; 3]), Ok((Some(EARLIER_LOG_ID), Vec::from([0, 1, 2]))));
    }

    #[test]
    fn a_device_of_another_log_is_named() {
        let reports = [INTACT, DiskReport { log_id: Some(EARLIER_LOG_ID), ..INTACT }];
        let conflict =
            StartRefusal::Conflict { node: NodeId(1), log_id: EARLIER_LOG_ID, expected_log_id: LOG_ID };
        assert_eq!(list_members((2, 2), RECORDED, &reports), Err(conflict));
    }
}
