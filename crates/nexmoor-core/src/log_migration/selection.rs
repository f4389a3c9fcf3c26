//! Selects from the devices' reports what a log migration takes over. It is a pure function, so every council member
//! repeats it.
//!
//! Invariant: a selected checkpoint is that of the last decision of the earlier logs, or of a valid proposal for the
//! round after it (M1 and M2 in `docs/internals/manifest-changes.md`).

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::state_selection::{select_candidate, select_surviving_state};
use crate::command::VersionedParameter;
use crate::crypto::Digest;
use crate::ids::collect_unique_ids;
use crate::manifest::{Committee, Configuration, Sites, get_log_version};
use crate::wire::{
    Agreement, Checkpoint, CheckpointId, Copies, DerivationPlan, FormerCommittee, InputClock, NodeSet,
    Report, Signed, Source, StatePlan, StateVersion,
};
use crate::{Mesh, NodeId, Round, ZoneId};

/// The council members that must show that no epoch has continued their log. One alone may be corrupt or on an old disk.
pub(super) const MIN_EPOCH_WITNESS_COUNT: usize = 2;

/// What a log migration takes over.
#[derive(Debug, PartialEq)]
pub struct Inheritance {
    /// `None` if the earlier logs are empty, or `is_complete` is false.
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// Whether `checkpoint` provably covers every earlier decision.
    pub is_complete: bool,
    /// Whether lost devices may have acknowledged a later value or bound a later round than the reporters hold. No stage then
    /// runs until the operator has signed the values again.
    pub needs_confirmation: bool,
    /// Whether the log migration starts an epoch.
    pub starts_epoch: bool,
    /// The latest [`Report::latest_change`].
    pub latest_change: Round,
    /// The [`Report::unlogged_parameters`] of all reports.
    pub unlogged_parameters: Vec<VersionedParameter>,
    /// [`Report::missing_for`] of the checkpoint. It is empty unless the councils attest it.
    pub missing_for: Vec<(u64, NodeSet)>,
    /// [`Report::input_clock`] of the checkpoint, or without their attestation a clock that overstates the ages.
    pub input_clock: InputClock,
    /// The plan of each region.
    pub plans: Vec<Arc<DerivationPlan>>,
}

/// The verified reports of distinct devices.
#[derive(Clone)]
pub struct ReportSet<'a> {
    /// The mesh of the running manifest.
    pub mesh: &'a Mesh,
    /// The reports.
    pub reports: Vec<&'a Report>,
}

/// The earlier tables that have the stages' state.
enum StateSelection<'a> {
    /// The state is lost, or the manifest continues none.
    None,
    /// Those of the checkpoint with these sources, and whether the new regions have the elements of the earlier ones.
    Checkpoint(&'a Checkpoint, bool),
    /// States on the reporters' disks, and whether they provably include every binding round.
    Disks(StatePlan, bool),
}

impl StateSelection<'_> {
    fn to_plan(&self, mesh: &Mesh, region: ZoneId) -> Option<StatePlan> {
        let (checkpoint, is_same_region) = match self {
            Self::None => return None,
            Self::Checkpoint(checkpoint, is_same_region) => (checkpoint, *is_same_region),
            Self::Disks(plan, _) => return Some(plan.clone()),
        };
        let is_read = |devices: &NodeSet| {
            !is_same_region || mesh.get_zone_nodes(region).iter().any(|node| devices.contains(*node))
        };
        let tables = checkpoint.sources.iter().filter_map(|(devices, source)| match source {
            Source::Table { id, .. } if is_read(devices) => Some(*id),
            _ => None,
        });
        let log_version = get_log_version(checkpoint.round) as u32;
        Some(StatePlan { log_version, is_same_region, tables: tables.collect(), ..StatePlan::default() })
    }
}

fn get_round(candidate: Option<CheckpointId>) -> Round {
    candidate.map_or(Round(0), |(round, _)| round)
}

fn is_complete_from(report: &Report, round: Round) -> bool {
    report.complete_from.is_some_and(|first_round| first_round <= round)
}

impl<'a> ReportSet<'a> {
    pub(super) fn new(mesh: &'a Mesh, reports: impl IntoIterator<Item = &'a Arc<Signed<Report>>>) -> Self {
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

    fn get_next_round(&self) -> Round {
        self.reports.iter().map(|report| report.next_round).max().unwrap_or_default()
    }

    /// Returns whether the manifest starts an epoch, or inherits one of which no reporter knows a decision. Only then may
    /// the log migration proceed without a proven checkpoint, since a council that does not report may still run.
    fn starts_epoch(&self) -> bool {
        self.mesh.get_manifest().is_epoch_pending(self.get_next_round())
    }

    /// Returns whether two reporters know a decision of a later log than that of `candidate`. In an epoch, the manifest may
    /// come from a copy of the plan directory that lacks an earlier epoch, whose lost devices still attest `candidate`.
    fn has_later_log(&self, candidate: Option<CheckpointId>) -> bool {
        let version = get_log_version(get_round(candidate));
        let witnesses = self.reports.iter().filter(|report| get_log_version(report.next_round) > version);
        witnesses.count() >= MIN_EPOCH_WITNESS_COUNT
    }

    /// Returns the endorsers, the first council and the devices that `mention_count` reports name, except lost ones. In a
    /// recovery no council member may remain to name the earlier sites, so the planned ones are added, whose reports name
    /// those of their regions. Those also say whether they can replay a round.
    pub(super) fn list_named_devices(&self, mention_count: usize) -> NodeSet {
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
        let Configuration { council, regions, .. } = &**self.mesh.get_first_configuration();
        let may_replay = self.reports.iter().any(|report| !report.binding_rounds.is_empty());
        let sites = (self.starts_epoch() || may_replay)
            .then_some(regions)
            .into_iter()
            .flatten()
            .flat_map(|sites| &sites.0);
        named
            .chain(sites.chain([council]).flat_map(|committee| committee.members.iter().copied()))
            .chain(self.get_endorsers().members.iter())
            .chain(self.list_site_neighbors())
            .filter(|node| !self.mesh.get_manifest().lineage.lost.contains(*node))
            .collect()
    }

    /// Returns the neighbors of the planned members of each region's sites, if the first council has reported empty disks in an
    /// epoch. The disks of those members may be empty or outdated, and only other devices then name their replacements.
    fn list_site_neighbors(&self) -> Vec<NodeId> {
        let Configuration { council, regions, .. } = &**self.mesh.get_first_configuration();
        let council = council.members.iter().copied().collect();
        let is_empty = |report: &Report| report.next_round == Round(0) && report.complete_from.is_none();
        if !(self.starts_epoch()
            && self.has_all_reports(&council)
            && self.list_reports(&council).all(is_empty))
        {
            return Vec::new();
        }
        let members = regions.iter().flat_map(Sites::list_members);
        members.flat_map(|member| self.mesh.get_neighbors(member)).map(|neighbor| neighbor.node).collect()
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
        let allows_empty_disks = self.starts_epoch() || *spare_count == 0;
        (complete_count >= quorum || (allows_empty_disks && self.has_all_reports(members)))
            .then(|| complete_count.min(quorum).saturating_sub((*spare_count).into()))
    }

    /// Returns the positive overlap of the reporters that remember every vote that `council` may have cast after the
    /// proposal of `candidate`.
    fn count_council_overlap(
        &self,
        council: &FormerCommittee,
        candidate: Option<CheckpointId>,
    ) -> Option<usize> {
        let round = get_round(candidate);
        let overlap =
            self.count_overlap(council, |report| is_complete_from(report, round.max(report.next_round)));
        overlap.filter(|count| *count > 0)
    }

    /// Returns the members of the reported `council` whose reports count for `candidate`.
    ///
    /// An earlier epoch may have continued that log without its lost members, or may never have run. Its log migration took
    /// the reports of a whole quorum, or of all other members. So where those others are too few, the formerly lost members
    /// count together with all of them.
    fn select_counted_members(
        &self,
        council: &FormerCommittee,
        candidate: Option<CheckpointId>,
    ) -> FormerCommittee {
        let version = get_log_version(get_round(candidate)) as u32;
        let others = self.mesh.get_manifest().lineage.omit_formerly_lost(council, version);
        let witnesses = FormerCommittee { spare_count: 0, ..others.clone() };
        let has_witnesses =
            self.count_council_overlap(&witnesses, candidate) >= Some(MIN_EPOCH_WITNESS_COUNT);
        if has_witnesses && self.count_council_overlap(&others, candidate).is_none() {
            council.clone()
        } else {
            others
        }
    }

    /// Returns whether an overlap's worth of the members of `committee`, which includes an honest one, name `candidate`
    /// or one of the `attesting` councils. They need not name the same, since each may have left the log at another time.
    fn has_supporters(
        &self,
        committee: &FormerCommittee,
        candidate: Option<CheckpointId>,
        attesting: &BTreeSet<&FormerCommittee>,
    ) -> bool {
        let is_supporter = |report: &&Report| {
            candidate.is_none_or(|candidate| report.checkpoints.contains(&candidate))
                || report.councils.iter().any(|council| attesting.contains(council))
        };
        self.count_council_overlap(committee, candidate).is_some_and(|overlap| {
            self.list_reports(&committee.members).filter(is_supporter).count() >= overlap
        })
    }

    /// Returns the reported councils that attest `candidate`, directly or through other ones.
    fn list_attesting_councils(&self, candidate: Option<CheckpointId>) -> BTreeSet<&'a FormerCommittee> {
        let (mut others, mut attesting) = (self.list_councils(), BTreeSet::new());
        loop {
            let attesting_count = attesting.len();
            others.retain(|council| {
                let counted = self.select_counted_members(council, candidate);
                !(self.has_supporters(&counted, candidate, &attesting) && attesting.insert(*council))
            });
            if attesting.len() == attesting_count {
                return attesting;
            }
        }
    }

    fn list_councils(&self) -> BTreeSet<&'a FormerCommittee> {
        self.reports.iter().flat_map(|report| &report.councils).collect()
    }

    fn is_attested_by(&self, root: &FormerCommittee, candidate: Option<CheckpointId>) -> bool {
        self.has_supporters(root, candidate, &self.list_attesting_councils(candidate))
    }

    /// Keeps the reports that know nothing later than `candidate`, and whose councils show that they have decided
    /// nothing later. `None` stands for empty logs.
    fn retain_consistent(mut self, candidate: Option<CheckpointId>) -> Self {
        self.reports.retain(|report| {
            report.latest.is_none_or(|latest| Some(latest) == candidate || latest.0 < get_round(candidate))
        });
        // A report counts only with a quorum of each council that it names, which may have decided more. If it knows a
        // decision, one of them must attest too, since a mesh that has grown may have fewer endorsers than that.
        loop {
            let (mut closed, attesting) = (self.list_councils(), self.list_attesting_councils(candidate));
            closed.retain(|council| {
                self.count_council_overlap(&self.select_counted_members(council, candidate), candidate)
                    .is_some()
            });
            let report_count = self.reports.len();
            self.reports.retain(|report| {
                report.councils.iter().all(|council| closed.contains(council))
                    && (report.next_round == Round(0)
                        || report.councils.iter().any(|council| attesting.contains(council)))
            });
            if self.reports.len() == report_count {
                return self;
            }
        }
    }

    /// Returns whether the reports prove that nobody knows anything later than `candidate`, and that it is no forgery.
    fn proves_checkpoint(self, candidate: Option<CheckpointId>) -> bool {
        let (mesh, reports) = (self.mesh, self.retain_consistent(candidate));
        let is_attested_by = |root: &FormerCommittee| reports.is_attested_by(root, candidate);
        is_attested_by(&reports.get_endorsers())
            || is_attested_by(&(&mesh.get_first_configuration().council).into())
    }

    /// Returns whether the reports prove `candidate` as they would without an epoch: its council has lost no member, and a
    /// quorum of that council's disks is intact. No other side can then have decided anything.
    fn has_intact_council(&self, candidate: Option<CheckpointId>) -> bool {
        let consistent = self.clone().retain_consistent(candidate);
        let holders = consistent.reports.iter().filter(|report| report.latest == candidate);
        let councils = BTreeSet::from_iter(holders.flat_map(|report| &report.councils));
        let is_intact = |council: &&FormerCommittee| {
            let (quorum, spare_count) = (usize::from(council.quorum), usize::from(council.spare_count));
            council.members.get_count() == quorum + spare_count
                && consistent.select_counted_members(council, candidate) == **council
                && consistent.count_council_overlap(council, candidate) == quorum.checked_sub(spare_count)
        };
        let version = get_log_version(get_round(candidate));
        candidate.is_some()
            && !councils.is_empty()
            && councils.iter().all(is_intact)
            && self.reports.iter().all(|report| get_log_version(report.next_round) <= version)
    }

    /// Returns the value of `get_field` for `checkpoint` if its reporters alone would attest `checkpoint`, or else the default.
    fn select_claim<T: Clone + Default + PartialEq + 'a>(
        &self,
        checkpoint: Option<CheckpointId>,
        get_field: fn(&Report) -> &T,
    ) -> T {
        let Some(checkpoint) = checkpoint else { return T::default() };
        let find_claim = |report: &'a Report| {
            Some(get_field(report))
                .filter(|claim| report.latest == Some(checkpoint) && **claim != T::default())
        };
        let is_attested = |claim: &&T| {
            let restrict_report = |report: &&'a Report| Report {
                checkpoints: Vec::from_iter((find_claim(report) == Some(*claim)).then_some(checkpoint)),
                ..Report::clone(report)
            };
            let reports = Vec::from_iter(self.reports.iter().map(restrict_report));
            ReportSet { mesh: self.mesh, reports: reports.iter().collect() }
                .proves_checkpoint(Some(checkpoint))
        };
        self.reports.iter().copied().filter_map(find_claim).find(is_attested).cloned().unwrap_or_default()
    }

    /// Returns the attested input clock of the `selected` checkpoint, or else one that lowers no age by any reported clock.
    /// A recovery without such a report voids all dates, since the lost log may have voided any of them.
    fn select_input_clock(&self, selected: Option<Option<CheckpointId>>) -> InputClock {
        let attested = self.select_claim(selected.flatten(), |report| &report.input_clock);
        if attested != InputClock::default() || self.mesh.get_policy().max_input_age.is_none() {
            return attested;
        }
        let reported = self.reports.iter().map(|report| &report.input_clock);
        InputClock::merge_clocks(reported, self.mesh.get_base_round())
            .unwrap_or_else(|| if selected.is_none() { attested.force_reset() } else { attested })
    }

    /// Returns the tables of `region` that each of `members` holds. Nothing proves them complete.
    fn recover_copies(&self, region: ZoneId, devices: NodeSet, members: &NodeSet) -> Copies {
        let tables = self.list_reports(members).map(|report| list_tables(report, region));
        Copies {
            devices,
            tables: tables.filter(|ids| !ids.is_empty()).collect(),
            is_withheld: false,
            agreement: None,
        }
    }

    /// Returns `None` if further reports are needed.
    fn find_copies(&self, region: ZoneId, devices: NodeSet, source: &Source) -> Option<Copies> {
        Some(match source {
            Source::Unknown | Source::UnsavedState(_) => {
                self.recover_copies(region, devices, &NodeSet::default())
            }
            Source::Table { id, site_members } if self.is_table_gone(*id, site_members) => {
                self.recover_copies(region, devices, site_members)
            }
            Source::Table { id, .. } => {
                let agreement = Some(Agreement { holder_count: 1, quorum: 1 });
                Copies { devices, tables: Vec::from([Vec::from([*id])]), is_withheld: false, agreement }
            }
            Source::Replicas { first_round, committee } => {
                let is_complete = |report: &Report| is_complete_from(report, *first_round);
                let overlap = self.count_overlap(committee, is_complete);
                let holder_count = overlap.or(self.has_all_reports(&committee.members).then_some(0))? as u8;
                if holder_count == 0 {
                    return Some(self.recover_copies(region, devices, &committee.members));
                }
                let reports = self.list_reports(&committee.members).filter(|report| is_complete(report));
                let quorum = holder_count.saturating_add(committee.spare_count);
                let tables = reports.map(|report| list_tables(report, region)).collect();
                Copies {
                    devices,
                    tables,
                    is_withheld: false,
                    agreement: Some(Agreement { holder_count, quorum }),
                }
            }
        })
    }

    fn list_holders(&self, id: Digest) -> impl Iterator<Item = NodeId> {
        let holds_table = move |report: &&&Report| {
            report.tables.iter().any(|(held, _)| *held == id)
                || report.states.iter().any(|held| held.id == id)
        };
        self.reports.iter().filter(holds_table).map(|report| report.node)
    }

    fn is_table_gone(&self, id: Digest, site_members: &NodeSet) -> bool {
        self.has_all_reports(site_members) && self.list_holders(id).next().is_none()
    }

    /// Returns whether two reporters, or the only one, state that the manifest of `log_version` is not an ancestor of the new
    /// one. Only an epoch can follow such a manifest.
    fn is_log_diverged(&self, log_version: u32) -> bool {
        let witnesses = self.reports.iter().filter(|report| report.diverged_versions.contains(&log_version));
        self.starts_epoch() && witnesses.count() >= self.reports.len().clamp(1, MIN_EPOCH_WITNESS_COUNT)
    }

    /// Returns where the state is after the proven `checkpoint`, or without one. `None` says that further reports are needed.
    fn select_state<'b>(
        &self,
        checkpoint: Option<&'b Checkpoint>,
        are_logs_empty: bool,
    ) -> Option<StateSelection<'b>> {
        let (manifest, witness_count) =
            (self.mesh.get_manifest(), self.mesh.get_policy().witness_count.into());
        let histories = manifest.workflow.list_state_histories().map(|(_, history)| history);
        let continued = histories.filter(|history| history.first_manifest < manifest.version);
        let Some(layout_manifest) = continued.map(|history| history.layout_manifest).max() else {
            return Some(StateSelection::None);
        };
        if are_logs_empty {
            return Some(StateSelection::Disks(StatePlan::default(), true));
        }
        let sources = checkpoint.iter().flat_map(|checkpoint| &checkpoint.sources).map(|(_, source)| source);
        let is_held = |source: &Source| matches!(source, Source::Table { id, site_members } if !self.is_table_gone(*id, site_members));
        if let Some(checkpoint) = checkpoint.filter(|_| sources.clone().all(is_held)) {
            // An epoch may follow a manifest that it does not descend from, and whose regions differ.
            let is_same_region = get_log_version(checkpoint.round) >= layout_manifest.into()
                && !manifest.is_epoch_pending(checkpoint.round);
            return Some(StateSelection::Checkpoint(checkpoint, is_same_region));
        }
        let unsaved_version = sources.clone().find_map(|source| match source {
            Source::UnsavedState(round) => Some(StateVersion::from_binding_round(*round)),
            _ => None,
        });
        let saved =
            unsaved_version.and_then(|version| select_candidate(&self.reports, version, witness_count));
        if let Some(candidate) = saved.filter(|candidate| candidate.holder_count >= witness_count) {
            return Some(StateSelection::Disks(candidate.to_plan(), true));
        }
        // The members of other regions' sites keep the backups.
        let has_reported = |source: &Source| match source {
            Source::Table { site_members, .. } => self.has_all_reports(site_members),
            _ => true,
        };
        sources.clone().all(has_reported).then_some(())?;
        let plan = select_surviving_state(self.mesh, &self.reports, unsaved_version);
        Some(plan.map_or(StateSelection::None, |plan| StateSelection::Disks(plan, false)))
    }

    /// Returns the plan of `region`, or `None` if further reports are needed. If there are `recovery_sources`, their
    /// tables add to the checkpoint, and every entry is unknown.
    fn plan_derivation(
        &self,
        region: ZoneId,
        checkpoint: Option<&Checkpoint>,
        recovery_sources: Option<&NodeSet>,
        state: &StateSelection<'_>,
    ) -> Option<DerivationPlan> {
        let nodes = self.mesh.get_zone_nodes(region);
        let select_devices = |is_selected: &dyn Fn(NodeId) -> bool| {
            NodeSet::from_iter(nodes.iter().copied().filter(|node| is_selected(*node)))
        };
        let (mut copies, mut site_members) = (Vec::new(), BTreeMap::new());
        if let Some(members) = recovery_sources {
            let devices = select_devices(&|node| !self.mesh.get_manifest().lineage.added.contains(node));
            copies.push(self.recover_copies(region, devices, members));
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
        let state = (state.to_plan(self.mesh, region))
            .map(|plan| StatePlan { is_diverged: self.is_log_diverged(plan.log_version), ..plan });
        let plan = DerivationPlan { region, copies, state, locations: Vec::new() };
        let ids = collect_unique_ids(plan.list_table_ids());
        let locate_table = |id: Digest| {
            let unreported = site_members.get(&id).into_iter().flat_map(|members| members.iter());
            let unreported =
                unreported.filter(|member| self.reports.iter().all(|report| report.node != *member));
            (id, self.list_holders(id).chain(unreported).collect())
        };
        Some(DerivationPlan { locations: ids.into_iter().map(locate_table).collect(), ..plan })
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
            .filter(|candidate| !(self.starts_epoch() && self.has_later_log(*candidate)))
            .find(|candidate| self.clone().proves_checkpoint(*candidate));
        let (checkpoint, recovery_sources) = match selected {
            Some(id) => {
                let checkpoint = if let Some(id) = id { Some(find_checkpoint(id)?) } else { None };
                // No decided table has those inputs, so any that a report lists may be a forgery.
                let has_unlogged_inputs =
                    checkpoint.is_none() && self.reports.iter().any(|report| report.has_unlogged_state);
                let recovery_sources = has_unlogged_inputs.then(NodeSet::default);
                (checkpoint, recovery_sources)
            }
            None => {
                let named = self.list_named_devices(1);
                (self.starts_epoch() && self.has_all_reports(&named)).then_some((None, Some(named)))?
            }
        };
        let state = self.select_state(checkpoint.as_deref(), selected == Some(None))?;
        let is_epoch = self.mesh.get_manifest().is_epoch_pending(get_round(selected.flatten()));
        let needs_confirmation = selected.is_none_or(|id| is_epoch && !self.has_intact_council(id))
            || matches!(state, StateSelection::Disks(_, false));
        let plan_region = |region: &ZoneId| {
            self.plan_derivation(*region, checkpoint.as_deref(), recovery_sources.as_ref(), &state)
                .map(Arc::new)
        };
        let plans = self.mesh.get_regions().iter().map(plan_region).collect::<Option<_>>()?;
        let is_complete = checkpoint.is_some() || recovery_sources.is_none();
        Some(Inheritance {
            checkpoint,
            is_complete,
            needs_confirmation,
            starts_epoch: self.starts_epoch(),
            latest_change: self.reports.iter().map(|report| report.latest_change).max().unwrap_or_default(),
            unlogged_parameters: self
                .reports
                .iter()
                .flat_map(|report| report.unlogged_parameters.clone())
                .collect(),
            missing_for: self.select_claim(selected.flatten(), |report| &report.missing_for),
            input_clock: self.select_input_clock(selected),
            plans,
        })
    }
}

/// Returns the ids of the tables in `report` that hold a device of `region`.
fn list_tables(report: &Report, region: ZoneId) -> Vec<Digest> {
    report.tables.iter().filter(|(_, regions)| regions.contains(&region)).map(|(id, _)| *id).collect()
}
