//! Selects from the devices' reports what a succession takes over. It is a pure function, so every council member
//! repeats it.
//!
//! Invariant: a selected checkpoint is that of the last decision of the earlier logs, or of a valid proposal for the
//! round after it (M1 and M2 in `docs/protocol.md`).

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::ids::collect_unique_ids;
use crate::manifest::{Committee, Sites};
use crate::wire::{
    Checkpoint, CheckpointId, Copies, DerivationPlan, FormerCommittee, NodeSet, Report, Signed, Source,
};
use crate::{Mesh, NodeId, Round, ZoneId};

/// What a succession takes over.
#[derive(Debug, PartialEq)]
pub(super) struct Inheritance {
    /// `None` if the earlier logs are empty, or `is_complete` is false.
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// Whether `checkpoint` provably covers every earlier decision.
    pub is_complete: bool,
    /// The plan of each region.
    pub plans: Vec<Arc<DerivationPlan>>,
}

/// The verified reports of distinct devices.
#[derive(Clone)]
pub(super) struct ReportSet<'a> {
    pub mesh: &'a Mesh,
    pub reports: Vec<&'a Report>,
}

fn is_complete_from(report: &Report, round: Round) -> bool {
    report.complete_from.is_some_and(|first_round| first_round <= round)
}

impl<'a> ReportSet<'a> {
    pub fn new(mesh: &'a Mesh, reports: impl IntoIterator<Item = &'a Arc<Signed<Report>>>) -> Self {
        Self { mesh, reports: reports.into_iter().map(|signed| &signed.content).collect() }
    }

    fn list_reports(&self, members: &NodeSet) -> impl Iterator<Item = &'a Report> {
        self.reports.iter().copied().filter(|report| members.contains(report.node))
    }

    fn has_all_reports(&self, members: &NodeSet) -> bool {
        self.list_reports(members).count() == members.get_count()
    }

    fn get_endorsers(&self) -> FormerCommittee {
        let planned = &self.mesh.get_manifest().lineage.endorsers;
        let council = &self.mesh.get_first_configuration().council;
        FormerCommittee::from(&if planned.is_empty() {
            council.clone()
        } else {
            Committee::new(planned.clone())
        })
    }

    /// Returns whether the operator has given up a council.
    fn is_recovery(&self) -> bool {
        let mut councils = self.reports.iter().flat_map(|report| &report.councils);
        self.mesh.get_manifest().starts_epoch() || councils.any(FormerCommittee::is_dissolved)
    }

    /// Returns the endorsers and the devices that `mention_count` reports name. In a recovery no council member may
    /// remain to name the earlier sites, so the planned ones, which are mostly the same, are added.
    pub fn list_named_devices(&self, mention_count: usize) -> NodeSet {
        let list_mentions = |report: &&Report| {
            let councils = report.councils.iter().map(|council| &council.members);
            collect_unique_ids(councils.chain([&report.site_members]).flat_map(NodeSet::iter))
        };
        let mut mentions = Vec::from_iter(self.reports.iter().flat_map(list_mentions));
        mentions.sort_unstable();
        let named = mentions
            .chunk_by(PartialEq::eq)
            .filter(|equal| equal.len() >= mention_count)
            .map(|equal| equal[0]);
        let is_recovery = self.is_recovery();
        let planned = self.mesh.get_first_configuration().regions.iter().filter(|_| is_recovery);
        named
            .chain(planned.flat_map(Sites::list_members))
            .chain(self.get_endorsers().members.iter())
            .collect()
    }

    /// Returns how many members every quorum of the whole `committee` shares with the reporters for which
    /// `is_complete` holds, or `None` if further reports are needed.
    fn count_overlap(
        &self,
        committee: &FormerCommittee,
        is_complete: impl Fn(&Report) -> bool,
    ) -> Option<usize> {
        let FormerCommittee { members, quorum, spare_count } = committee;
        let quorum = members.get_count().min((*quorum).into());
        let complete_count = self.list_reports(members).filter(|report| is_complete(report)).count();
        let allows_empty_disks = self.mesh.get_manifest().starts_epoch() || *spare_count == 0;
        (complete_count >= quorum || (allows_empty_disks && self.has_all_reports(members)))
            .then(|| complete_count.min(quorum).saturating_sub((*spare_count).into()))
    }

    /// Returns the positive overlap of the reporters that remember every vote that `council` may have cast after the
    /// proposal of `round`.
    fn count_council_overlap(&self, council: &FormerCommittee, round: Round) -> Option<usize> {
        let overlap =
            self.count_overlap(council, |report| is_complete_from(report, round.max(report.next_round)));
        overlap.filter(|count| *count > 0)
    }

    /// Returns whether the reports that know nothing later than `candidate` prove that nobody does, and that it is no
    /// forgery. `None` stands for empty logs.
    fn proves_checkpoint(mut self, candidate: Option<CheckpointId>) -> bool {
        let round = candidate.map_or(Round(0), |(round, _)| round);
        self.reports.retain(|report| {
            report.latest.is_none_or(|latest| Some(latest) == candidate || latest.0 < round)
        });
        // A report counts only with a quorum of each council that it names, which may have decided more.
        loop {
            let councils = BTreeSet::from_iter(self.reports.iter().flat_map(|report| &report.councils));
            let open = Vec::from_iter(
                councils.into_iter().filter(|council| self.count_council_overlap(council, round).is_none()),
            );
            if open.is_empty() {
                break;
            }
            self.reports.retain(|report| !report.councils.iter().any(|council| open.contains(&council)));
        }
        // The manifest vouches for the endorsers, and an overlap's worth of a committee, which holds an honest member,
        // for a council or the checkpoint.
        let (mut trusted, mut index) = (Vec::from([self.get_endorsers()]), 0);
        while let Some(committee) = trusted.get(index).cloned()
            && let Some(overlap) = self.count_council_overlap(&committee, round)
        {
            let reports = Vec::from_iter(self.list_reports(&committee.members));
            let is_vouched = |is_named: &dyn Fn(&Report) -> bool| {
                reports.iter().filter(|report| is_named(report)).count() >= overlap
            };
            if candidate.is_none_or(|candidate| is_vouched(&|report| report.checkpoints.contains(&candidate)))
            {
                return true;
            }
            for council in reports.iter().flat_map(|report| &report.councils) {
                if !trusted.contains(council) && is_vouched(&|report| report.councils.contains(council)) {
                    trusted.push(council.clone());
                }
            }
            index += 1;
        }
        false
    }

    /// Returns whether the operator has given up a council, and every device that may hold a table has reported. One
    /// disk must have a history or have got the manifest from the operator, so that empty disks cannot repeat an epoch.
    fn allows_recovery(&self) -> bool {
        self.is_recovery()
            && self.has_all_reports(&self.list_named_devices(1))
            && self.reports.iter().any(|report| report.complete_from.is_some() || report.is_submitted_here)
    }

    /// Returns the newest entries that any of `members` holds, of which none is known to be complete.
    fn recover_copies(&self, region: ZoneId, devices: NodeSet, members: &NodeSet) -> Copies {
        let tables =
            collect_unique_ids(self.list_reports(members).flat_map(|report| list_tables(report, region)));
        Copies { devices, tables: Vec::from([tables]), agreement_count: 1, quorum: None }
    }

    /// Returns `None` if further reports are needed.
    fn find_copies(&self, region: ZoneId, devices: NodeSet, source: &Source) -> Option<Copies> {
        Some(match source {
            Source::Unknown => self.recover_copies(region, devices, &NodeSet::default()),
            Source::Table { id, site_members }
                if self.has_all_reports(site_members) && self.list_holders(*id).next().is_none() =>
            {
                self.recover_copies(region, devices, site_members)
            }
            Source::Table { id, .. } => {
                Copies { devices, tables: Vec::from([Vec::from([*id])]), agreement_count: 1, quorum: Some(1) }
            }
            Source::Replicas { first_round, committee } => {
                let is_complete = |report: &Report| is_complete_from(report, *first_round);
                let overlap = self.count_overlap(committee, is_complete);
                let Some(overlap) =
                    overlap.or(self.has_all_reports(&committee.members).then_some(0))?.checked_sub(1)
                else {
                    return Some(self.recover_copies(region, devices, &committee.members));
                };
                let reports = self.list_reports(&committee.members).filter(|report| is_complete(report));
                let tables = reports.map(|report| list_tables(report, region).collect()).collect();
                let agreement_count = overlap as u8 + 1;
                Copies {
                    devices,
                    tables,
                    agreement_count,
                    quorum: Some(agreement_count.saturating_add(committee.spare_count)),
                }
            }
        })
    }

    fn list_holders(&self, id: Digest) -> impl Iterator<Item = NodeId> {
        let holds_table = move |report: &&&Report| report.tables.iter().any(|(held, _)| *held == id);
        self.reports.iter().filter(holds_table).map(|report| report.node)
    }

    /// Returns the plan of `region`, or `None` if further reports are needed.
    fn plan_derivation(
        &self,
        region: ZoneId,
        checkpoint: Option<&Checkpoint>,
        is_complete: bool,
    ) -> Option<DerivationPlan> {
        let nodes = self.mesh.get_zone_nodes(region);
        let select_devices = |is_selected: &dyn Fn(NodeId) -> bool| {
            NodeSet::from_iter(nodes.iter().copied().filter(|node| is_selected(*node)))
        };
        let (mut copies, mut site_members) = (Vec::new(), BTreeMap::new());
        if !is_complete {
            let devices = select_devices(&|node| !self.mesh.get_manifest().lineage.added.contains(node));
            copies.push(self.recover_copies(region, devices, &self.mesh.get_nodes().collect()));
        }
        for (devices, source) in checkpoint.iter().flat_map(|checkpoint| &checkpoint.sources) {
            let devices = select_devices(&|node| devices.contains(node));
            if devices.get_count() > 0 {
                copies.push(self.find_copies(region, devices, source)?);
            }
            if let Source::Table { id, site_members: members } = source {
                site_members.insert(*id, members);
            }
        }
        let ids =
            collect_unique_ids(copies.iter().flat_map(|copies| copies.tables.iter().flatten().copied()));
        let locate_table = |id: Digest| {
            let unreported = site_members.get(&id).into_iter().flat_map(|members| members.iter());
            let unreported =
                unreported.filter(|member| self.reports.iter().all(|report| report.node != *member));
            (id, self.list_holders(id).chain(unreported).collect())
        };
        Some(DerivationPlan { region, locations: ids.into_iter().map(locate_table).collect(), copies })
    }

    /// Returns what the reports select, or `None` if further ones are needed. `find_checkpoint` supplies the content of
    /// a checkpoint.
    pub fn select_inheritance(
        &self,
        find_checkpoint: impl Fn(CheckpointId) -> Option<Arc<Checkpoint>>,
    ) -> Option<Inheritance> {
        let candidates = self.reports.iter().flat_map(|report| &report.checkpoints).copied().map(Some);
        // The earliest is preferred, since a proposal that was not decided may use up a cycle.
        let selected = collect_unique_ids(candidates.chain([None]))
            .into_iter()
            .find(|candidate| self.clone().proves_checkpoint(*candidate));
        let (checkpoint, is_complete) = match selected {
            Some(Some(id)) => (Some(find_checkpoint(id)?), true),
            Some(None) => (None, !self.reports.iter().any(|report| report.has_unlogged_state)),
            None => (self.allows_recovery().then_some(None)?, false),
        };
        let plan_region =
            |region: &ZoneId| self.plan_derivation(*region, checkpoint.as_deref(), is_complete).map(Arc::new);
        let plans = self.mesh.get_regions().iter().map(plan_region).collect::<Option<_>>()?;
        Some(Inheritance { checkpoint, is_complete, plans })
    }
}

/// Returns the ids of the tables in `report` that hold a device of `region`.
fn list_tables(report: &Report, region: ZoneId) -> impl Iterator<Item = Digest> {
    report.tables.iter().filter(move |(_, regions)| regions.contains(&region)).map(|(id, _)| *id)
}
