//! Computes a zone's aggregate in a stage's sweep.
//!
//! The census decides who takes part, so these aggregates are never incomplete. The root is computed only if
//! the records beneath it are those of the census.

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Witness;
use super::evidence::{Verdict, build_roster, hash_parts};
use crate::crypto::Digest;
use crate::protocol::details::{Audience, Details, MissingDetail};
use crate::protocol::environment::Environment;
use crate::protocol::pipeline::{Basis, Obstacle, Pipeline, Sweep, sanitize_result, sanitize_step};
use crate::protocol::sites::get_host;
use crate::stage::{Member, Payload, Placement, Reduction, StageError};
use crate::wire::{
    Aggregate, Body, Certified, Commit, Detail, DetailReference, Entry, Header, Roster, Signed, Standing,
};
use crate::{Mesh, NodeId, ZoneId};

/// Why a zone cannot be reduced yet.
pub(crate) enum Unready {
    /// A record or a child's aggregate has not arrived.
    Input,
    /// A commit has not arrived, and its host still has time.
    Commit,
    Detail(MissingDetail),
}

/// A cell's decoded roster.
pub(crate) struct CellInputs {
    cell: ZoneId,
    digest: Digest,
    entries: Vec<Entry>,
}

impl CellInputs {
    /// Returns each member of the cell with its input.
    pub fn list_inputs(&self, mesh: &Mesh) -> impl Iterator<Item = (NodeId, Option<&[f64]>)> {
        let members = mesh.get_zone(self.cell).members.iter();
        members.zip(&self.entries).map(|(node, (_, input))| (*node, input.as_deref()))
    }
}

/// One sweep, with everything that reducing it reads.
pub(crate) struct SweepView<'a> {
    pub environment: &'a Environment,
    pub pipeline: &'a Pipeline,
    pub details: &'a Details,
    pub witness: &'a Witness,
    pub basis: &'a Basis,
    pub sweep: &'a Sweep,
}

/// An aggregate with the details that this witness computed for it and for zones beneath it, ascending by zone.
pub(super) type Reduced = (Aggregate, Vec<(ZoneId, Detail)>);

/// Returns the zone, `zone` or an ancestor, whose witnesses compute all aggregates beneath it from the rosters: the
/// unit of the sweep's iteration, or without one the region.
pub(super) fn get_computed_subtree(mesh: &Mesh, sweep: &Sweep, zone: ZoneId) -> Option<ZoneId> {
    match &sweep.query.iteration {
        Some(plan) => plan.placement.get_unit(mesh, zone),
        None => mesh.get_region(zone),
    }
}

impl<'a> SweepView<'a> {
    /// Returns a cell's inputs if this witness holds them as the census counts them: in a certified roster, or
    /// else as records.
    pub fn get_cell_inputs(&self, cell: ZoneId) -> Result<CellInputs, Unready> {
        let (mesh, census) = (&self.environment.mesh, &self.basis.census);
        let members = &mesh.get_zone(cell).members;
        let get_standing = |node: &NodeId| match self.basis.is_inactive(*node) {
            true if census.missing.contains(*node) => Standing::Missing,
            true => Standing::Excluded,
            false if census.replaced.contains(*node) => Standing::Replaced,
            false => Standing::Counted,
        };
        let read_roster = |roster: &Roster| {
            let entries = roster
                .decode(mesh)
                .filter(|entries| entries.iter().map(|entry| entry.0).eq(members.iter().map(get_standing)))?;
            Some(CellInputs { cell, digest: roster.get_digest(), entries })
        };
        let get_verdict =
            |node: &NodeId| match (get_standing(node), self.witness.evidence.get_record_verdict(*node)) {
                (Standing::Missing, _) => Verdict::Missing,
                (Standing::Excluded, _) => Verdict::Excluded,
                (_, verdict) => verdict,
            };
        let censuses = mesh
            .get_path_to_root(cell)
            .filter_map(|zone| self.witness.get_certified(self.pipeline.census_query, zone)?.get_census());
        let certified = censuses
            .flat_map(|census| &census.rosters)
            .filter(|roster| roster.cell == cell)
            .find_map(read_roster);
        certified
            .or_else(|| {
                read_roster(&build_roster(cell, &members.iter().map(get_verdict).collect::<Vec<_>>()))
            })
            .ok_or(Unready::Input)
    }

    /// Returns the devices of `inputs` with their upstream values.
    pub fn build_members<'b>(
        &self,
        inputs: impl IntoIterator<Item = (NodeId, Option<&'b [f64]>)>,
    ) -> Result<Result<Vec<Member<'b>>, StageError>, Unready> {
        let members = inputs.into_iter().map(|(node, input)| {
            self.pipeline.build_member(self.environment, self.details, self.sweep.stage_index, node, input)
        });
        match members.collect() {
            Ok(members) => Ok(Ok(members)),
            Err(Obstacle::Error(error)) => Ok(Err(error)),
            Err(Obstacle::MissingDetail(missing)) => Err(Unready::Detail(missing)),
        }
    }

    /// Returns the commits held for the unit that holds `zone`, or for each of its members. A member that is not a
    /// unit has `None`.
    pub(super) fn get_unit_commits(&self, zone: ZoneId) -> Vec<Option<Vec<&'a Arc<Signed<Commit>>>>> {
        let (mesh, Some(plan)) = (&self.environment.mesh, &self.sweep.query.iteration) else {
            return Vec::new();
        };
        let get_commits = |zone, host| self.witness.evidence.get_commits(self.sweep.id, zone, host).collect();
        if let Some(unit) = plan.placement.get_unit(mesh, zone) {
            return Vec::from([Some(get_commits(unit, get_host(self.environment, unit, &plan.moves)))]);
        }
        let members = mesh.get_zone(zone).members.iter();
        members.map(|node| (!self.basis.is_inactive(*node)).then(|| get_commits(zone, *node))).collect()
    }

    fn is_skipped(&self, zone: ZoneId) -> bool {
        let has_zone_hosts =
            self.sweep.query.iteration.as_ref().is_some_and(|plan| plan.placement != Placement::Device);
        let mut nodes = self.environment.mesh.get_zone_nodes(zone).iter();
        !has_zone_hosts
            && nodes.all(|node| self.basis.is_inactive(*node) && self.basis.census.missing.contains(*node))
    }

    fn reduce_cell(&self, header: Header, are_commits_late: bool) -> Result<Reduced, Unready> {
        let (cell, units) = (header.zone, self.get_unit_commits(header.zone));
        if self.is_skipped(cell) {
            return Err(Unready::Input);
        }
        if !are_commits_late && units.iter().flatten().any(Vec::is_empty) {
            return Err(Unready::Commit);
        }
        let get_payload = |unit: &Option<Vec<&'a Arc<Signed<Commit>>>>| match unit.as_deref() {
            Some([commit]) => Some(&commit.content.payload),
            _ => None,
        };
        let commits: Vec<Option<&Payload>> = units.iter().map(get_payload).collect();
        let (inputs, context) = (self.get_cell_inputs(cell)?, self.basis.get_context(&self.environment.mesh));
        let algorithm = &self.environment.stages[self.sweep.stage_index];
        let reduction = self
            .build_members(inputs.list_inputs(&self.environment.mesh))?
            .and_then(|members| algorithm.reduce_cell(&context, &self.sweep.query, cell, &members, &commits));
        let rank = units.iter().flatten().map(Vec::len).sum::<usize>();
        self.build_aggregate(header, rank as u64, inputs.digest, reduction, Vec::new())
    }

    /// Reduces a zone from its `certified` children. Inside a computed subtree it needs none: the others
    /// are computed from the rosters.
    pub(super) fn reduce_zone(
        &self,
        header: Header,
        certified: &[Option<&Certified>],
        are_commits_late: bool,
    ) -> Result<Reduced, Unready> {
        let mesh = &self.environment.mesh;
        if mesh.get_zone(header.zone).children.is_empty() {
            return self.reduce_cell(header, are_commits_late);
        }
        if self.is_skipped(header.zone) {
            return Err(Unready::Input);
        }
        let can_compute = get_computed_subtree(mesh, self.sweep, header.zone).is_some();
        let (mut children, mut details) = (Vec::new(), Vec::new());
        for (index, zone) in mesh.get_zone(header.zone).children.iter().copied().enumerate() {
            children.push(match certified.get(index).copied().flatten() {
                Some(child) => Some(Cow::Borrowed(&**child)),
                None if self.is_skipped(zone) => None,
                None if can_compute => {
                    let (child, child_details) =
                        self.reduce_zone(Header { zone, ..header }, &[], are_commits_late)?;
                    details.extend(child_details);
                    Some(Cow::Owned(child))
                }
                None => return Err(Unready::Input),
            });
        }
        let payloads = children.iter().map(|child| match child.as_ref().map(|child| &child.body) {
            Some(Body::Upward(upward)) => upward.as_ref().map(Some).map_err(Clone::clone),
            _ => Ok(None),
        });
        let algorithm = &self.environment.stages[self.sweep.stage_index];
        let reduction = payloads.collect::<Result<Vec<_>, _>>().and_then(|payloads| {
            algorithm.reduce_zone(&self.basis.get_context(mesh), &self.sweep.query, header.zone, &payloads)
        });
        let parts: Vec<Digest> = children
            .iter()
            .map(|child| child.as_ref().map_or_else(Digest::default, |child| child.records))
            .collect();
        let rank = children.iter().flatten().fold(0u64, |sum, child| sum.saturating_add(child.rank));
        let child_digests = children.iter().map(|child| child.as_ref()?.detail.get_digest()).collect();
        let (aggregate, mut own) =
            self.build_aggregate(header, rank, hash_parts(&parts), reduction, child_digests)?;
        if !own.is_empty() {
            own.extend(details);
            own.sort_by_key(|(zone, _)| *zone);
        }
        Ok((aggregate, own))
    }

    fn build_aggregate(
        &self,
        header: Header,
        rank: u64,
        records: Digest,
        reduction: Result<Reduction, StageError>,
        children: Vec<Option<Digest>>,
    ) -> Result<Reduced, Unready> {
        let is_valid = |reduction: &Reduction| {
            reduction.upward.is_valid() && reduction.detail.iter().all(Payload::is_valid)
        };
        let (upward, detail) = match sanitize_result(reduction, is_valid) {
            Ok(Reduction { upward, detail }) => {
                (Ok(upward), detail.map(|payload| Detail { children, payload }))
            }
            Err(error) => (Err(error), None),
        };
        let details = detail.iter().map(|detail| (header.zone, detail.clone())).collect();
        let reference = detail
            .as_ref()
            .map_or(DetailReference::None, |detail| DetailReference::Digest(detail.get_digest()));
        if header.zone != ZoneId::ROOT {
            return Ok((
                Aggregate { header, rank, records, body: Body::Upward(upward), detail: reference },
                details,
            ));
        }
        if records != self.basis.root.records {
            return Err(Unready::Input);
        }
        let (algorithm, context) = (
            &self.environment.stages[self.sweep.stage_index],
            self.basis.get_context(&self.environment.mesh),
        );
        let step =
            sanitize_step(upward.and_then(|total| algorithm.finish(&context, &self.sweep.query, total)));
        let detail = match (detail, Audience::from_query(&self.environment.mesh, &self.sweep.query)) {
            (Some(detail), Audience::Devices) => DetailReference::Inline(detail),
            _ => reference,
        };
        Ok((Aggregate { header, rank, records, body: Body::Step(step), detail }, details))
    }
}
