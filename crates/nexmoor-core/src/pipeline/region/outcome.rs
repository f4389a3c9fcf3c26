//! Builds a region's outcome from a member's copy of a round.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::state::{RegionState, evaluate_stages, list_iteration_keys};
use crate::crypto::encode_value;
use crate::environment::Environment;
use crate::feedback::encode_device_values;
use crate::pipeline::computation::Computation;
use crate::pipeline::evaluator::{Evaluator, list_dependent_stages};
use crate::pipeline::hosting::is_hosted_elsewhere;
use crate::stage::{Payload, StageError};
use crate::table::{EntryInput, Table};
use crate::wire::{
    Membership, NodeSet, Outcome, OutcomePart, OutcomeScope, Progress, Proposal, RoundHeader, StageState,
    TagField, TaggedEntry,
};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// A larger part is split. See `journal/decisions/outcomes.md` for the measurements.
const MAX_PART_BYTES: usize = 755;
/// A zone with more devices is split before its part is built.
const MAX_PART_NODE_COUNT: usize = 100;
/// A device that has signed this many records in one round may have forgotten some, and then needs a long tag.
const MAX_SEQUENCE_STEP: u32 = 8;

/// The round before an outcome's, as the devices that are up to date know it.
#[derive(Clone)]
pub(super) struct Base {
    pub header: Arc<RoundHeader>,
    pub table: Arc<Table>,
}

impl Base {
    /// Returns [`OutcomeScope::long_tagged`] for the next `table` of `region`: the devices that have restarted, have
    /// returned, or have signed many records.
    pub fn list_long_tagged(&self, mesh: &Mesh, region: ZoneId, table: &Table) -> NodeSet {
        let Membership { absent, missing, suspended, .. } = &self.header.membership;
        let was_silent = |node| [absent, missing, suspended].iter().any(|set| set.contains(node));
        let needs_long_tag = |node: &NodeId| {
            let [old, new] = [&*self.table, table].map(|table| table.get_entry(mesh, *node).record_version);
            old.boot != new.boot
                || new.sequence.abs_diff(old.sequence) >= MAX_SEQUENCE_STEP
                || (old != new && was_silent(*node))
        };
        mesh.get_zone_nodes(region).iter().copied().filter(needs_long_tag).collect()
    }

    /// Replaces the header of `outcome` by its difference, if that is shorter and no recipient may lack the base.
    pub fn abridge_header(&self, outcome: &mut Outcome, scope: &OutcomeScope, recipients: &[NodeId]) {
        let holds_base =
            |node: &NodeId| scope.long_tagged.as_ref().is_some_and(|nodes| !nodes.contains(*node));
        let membership = &outcome.header.membership;
        let difference = (self.header.round, membership.toggle_sets(&self.header.membership));
        if encode_value(&difference).len() < encode_value(membership).len()
            && recipients.iter().all(holds_base)
        {
            outcome.toggle_header(&self.header);
        }
    }
}

/// Returns the indexes of the stages that have ended with an iteration, and of those that read one.
fn list_iterated_stages(mesh: &Mesh, computation: &Computation, region: ZoneId) -> BTreeSet<usize> {
    list_dependent_stages(mesh, |index| {
        list_iteration_keys(computation, region).any(|(other, _)| other == index)
    })
}

/// Returns the progress of an outcome, and the indexes of the stages that it leaves out. It leaves out
/// none unless it `omits_iterations`, and its progress is then lower, so that a whole outcome replaces it.
pub(super) fn describe_outcome(
    mesh: &Mesh,
    computation: &Computation,
    region: ZoneId,
    omits_iterations: bool,
) -> (Progress, BTreeSet<usize>) {
    let mut progress =
        Progress { round: computation.proposal.round, phase_result_count: computation.count_phase_results() };
    let omitted =
        if omits_iterations { list_iterated_stages(mesh, computation, region) } else { BTreeSet::new() };
    progress.phase_result_count -=
        omitted.iter().map(|index| computation.history[*index].len() as u32).sum::<u32>();
    (progress, omitted)
}

struct PartBuilder<'a> {
    environment: &'a Environment,
    mesh: &'a Mesh,
    computation: &'a Computation,
    /// That of `computation`, or a prediction of it.
    evaluator: &'a Evaluator,
    state: &'a RegionState,
    scope: &'a OutcomeScope,
    /// The indexes of the stages that the outcome leaves out.
    omitted: &'a BTreeSet<usize>,
    /// The indexes of the stages whose results follow in an update.
    updated: BTreeSet<usize>,
}

impl PartBuilder<'_> {
    fn compute_tag(&self, node: NodeId) -> TagField {
        let (entry, header) =
            (self.state.table.get_entry(self.mesh, node), &self.computation.snapshot.header);
        let input = entry.input.as_ref().map(EntryInput::to_input);
        let tagged = TaggedEntry { node, record_version: entry.record_version, input: input.as_ref() };
        let is_counted = self.state.get_values(self.mesh, self.computation, node).is_some();
        let may_be_short = !(entry.is_input_refused || entry.is_faulty || entry.is_unknown)
            && self.scope.long_tagged.as_ref().is_some_and(|nodes| !nodes.contains(node));
        let short_tag = may_be_short.then(|| tagged.compute_short_tag(header, is_counted)).flatten();
        // `revert_presence` can hide a later record from `record_round`, but not a later input from its `round`.
        let Proposal { round, full_poll_round, .. } = *self.computation.proposal;
        let is_unchanged = full_poll_round < round
            && entry.record_round == full_poll_round
            && entry.input.as_ref().is_some_and(|input| input.round <= full_poll_round);
        match short_tag {
            Some(_) if is_unchanged && self.mesh.has_collecting_sites() => {
                TagField::UnchangedSince(full_poll_round)
            }
            tag => TagField::Stated(tag.unwrap_or_else(|| tagged.compute_long_tag(header, is_counted))),
        }
    }

    fn build_part(&self, zone: ZoneId) -> OutcomePart {
        let Self { mesh, computation, state, .. } = self;
        let (nodes, evaluator) = (mesh.get_zone_nodes(zone), self.evaluator);
        let find_explicit_entry = |node: &NodeId| {
            let entry = state.table.get_entry(mesh, *node);
            (self.scope.explicit.contains(*node) || (entry.is_input_refused && !entry.is_faulty))
                .then(|| (*node, entry.clone()))
        };
        let find_hosted_input = |node: &NodeId| {
            let mut plans = evaluator.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
            plans.find(|plan| is_hosted_elsewhere(evaluator, plan, *node))?;
            Some((*node, state.get_values(mesh, computation, *node)?.to_vec()))
        };
        let find_results = |index: usize| {
            let stage = self.environment.stages[index].get_state();
            let abridge_result =
                |result: Payload| stage.map(|stage| stage.abridge_cell_result(&result)).unwrap_or(result);
            let results = (mesh.get_zone_cells(zone))
                .map(|cell| Some(evaluator.cell_results.get(&(index, cell))?.clone().map(abridge_result)));
            Some((index, results.collect::<Option<_>>()?))
        };
        let stage_indexes = (0..evaluator.stages.len()).filter(|index| !self.omitted.contains(index));
        let is_iterating = |index| {
            let mut phases = evaluator.list_phases().filter(|(other, _)| *other == index);
            phases.any(|(_, phase)| {
                phase.query.iteration.as_ref().is_some_and(|plan| plan.placement.is_per_device())
            })
        };
        let stored = Vec::from_iter(nodes.iter().filter_map(|node| evaluator.stored_values.get(node)));
        let stored = encode_device_values(self.environment, &stored, is_iterating)
            .map(|payload| (evaluator.stages.len(), Vec::from([Ok(payload)])));
        OutcomePart {
            zone,
            entry_tags: nodes.iter().map(|node| self.compute_tag(*node)).collect(),
            entries: nodes.iter().filter_map(find_explicit_entry).collect(),
            results: stage_indexes.filter_map(find_results).chain(stored).collect(),
            hosted_inputs: nodes.iter().filter_map(find_hosted_input).collect(),
        }
    }

    /// Returns whether `part` fits [`MAX_PART_BYTES`]. The results that follow in an update count apart.
    fn is_small(&self, part: &OutcomePart) -> bool {
        let is_updated = |(index, _): &&(usize, _)| self.updated.contains(index);
        let update_bytes: usize =
            part.results.iter().filter(is_updated).map(|result| encode_value(result).len()).sum();
        update_bytes.max(encode_value(part).len() - update_bytes) <= MAX_PART_BYTES
    }

    /// Returns the parts of the largest zones within `zone` that fit [`MAX_PART_BYTES`] or are cells.
    fn split_zone(&self, zone: ZoneId) -> Vec<OutcomePart> {
        let children = &self.mesh.get_zone(zone).children;
        let may_fit = children.is_empty() || self.mesh.get_zone_nodes(zone).len() <= MAX_PART_NODE_COUNT;
        let part = may_fit.then(|| self.build_part(zone));
        match part.filter(|part| children.is_empty() || self.is_small(part)) {
            Some(part) => Vec::from([part]),
            None => children.iter().flat_map(|child| self.split_zone(*child)).collect(),
        }
    }
}

/// Returns the outcomes of a round in `scope`. They also state the whole entry of each device whose input the table
/// has refused.
pub(super) fn build_outcomes(
    environment: &Environment,
    computation: &mut Computation,
    region: ZoneId,
    scope: &OutcomeScope,
    omits_iterations: bool,
) -> Option<Vec<Outcome>> {
    let description = describe_outcome(&environment.mesh, computation, region, omits_iterations);
    evaluate_stages(environment, computation, region, &description.1)?;
    assemble_outcomes(environment, (computation, &computation.evaluator), region, scope, description)
}

/// Returns the outcomes that follow if the next phase result leads to `predicted`.
pub(super) fn predict_outcomes(
    environment: &Environment,
    (computation, predicted): (&Computation, &Evaluator),
    region: ZoneId,
    scope: &OutcomeScope,
) -> Option<Vec<Outcome>> {
    let mut description = describe_outcome(&environment.mesh, computation, region, false);
    description.0.phase_result_count += 1;
    assemble_outcomes(environment, (computation, predicted), region, scope, description)
}

fn assemble_outcomes(
    environment: &Environment,
    (computation, evaluator): (&Computation, &Evaluator),
    region: ZoneId,
    scope: &OutcomeScope,
    (progress, omitted): (Progress, BTreeSet<usize>),
) -> Option<Vec<Outcome>> {
    let mesh = &*environment.mesh;
    let state = computation.regions.get(&region)?;
    (state.table.get_digest() == computation.proposal.tables[mesh.find_region_index(region)?])
        .then_some(())?;
    let has_shards = mesh.get_region_shards(region).len() > 1;
    let updated = list_dependent_stages(mesh, |index| {
        computation.list_begun_phases(index).any(|phase| has_shards || phase.query.iteration.is_some())
    });
    let builder =
        PartBuilder { environment, mesh, computation, evaluator, state, scope, omitted: &omitted, updated };
    let parts = match &scope.cells {
        None => mesh.get_region_shards(region).iter().flat_map(|shard| builder.split_zone(*shard)).collect(),
        Some(cells) => {
            let cells = mesh.get_zone_cells(region).filter(|cell| cells.contains(cell));
            cells.map(|cell| builder.build_part(cell)).collect()
        }
    };
    let mut stages = evaluator.stages.clone();
    for index in omitted {
        let message = "the members that held this round's iteration have restarted or failed";
        stages[index] = StageState::Failed(StageError::new(Reason::NoRound, message));
    }
    Some(Outcome::from_parts(&computation.snapshot.header, progress, &stages, parts))
}
