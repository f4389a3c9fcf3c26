//! Builds the next proposal. Every member of a root committee computes it by itself, and endorses only that.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::{Configuration, Term};
use crate::pipeline::evaluator::Evaluator;
use crate::replication::merge_surveys;
use crate::runtime::Runtime;
use crate::stage::{Payload, sanitize_result};
use crate::wire::{
    Basis, Certified, Endorsement, Membership, NodeSet, Proposal, RoundHeader, Statement, Summary, Surveys,
};
use crate::{Mesh, ZoneId};

/// The most devices that one proposal may pass over without a round, which bounds how far it can steer the selection.
pub(super) const MAX_FAILED_COUNT: usize = 48;
/// The most terms of one region that have not been taken over.
const MAX_TERM_COUNT: usize = 32;

pub(super) fn build_endorsement(mesh: &Mesh, proposal: &Proposal) -> Endorsement {
    Endorsement { proposal: proposal.get_digest(mesh), basis: proposal.basis }
}

/// Returns the proposal that changes nothing but the configuration and the operator's values.
pub(super) fn build_successor(runtime: &Runtime, configuration: Option<Configuration>) -> Proposal {
    let previous = runtime.get_chain().get_latest_proposal(&runtime.environment.mesh);
    let (round, configuration) =
        (previous.round.get_next(), configuration.filter(|next| *next != *runtime.get_configuration()));
    Proposal {
        round,
        basis: None,
        binding_cycle: None,
        configuration_round: if configuration.is_some() { round } else { previous.configuration_round },
        configuration: configuration.map(Arc::new),
        operator_values: previous.operator_values.merge_values(&runtime.operator_values),
        ..Proposal::clone(previous)
    }
}

/// Returns the proposal that gives the `lost` regions new terms without the `failed` devices.
pub(super) fn build_reconfiguration(
    runtime: &Runtime,
    lost: &[ZoneId],
    failed: &NodeSet,
) -> Option<Proposal> {
    let (mesh, current) = (&runtime.environment.mesh, runtime.get_configuration());
    let basis_round = runtime.get_chain().get_latest_proposal(mesh).basis_round;
    let has_run = basis_round > mesh.get_base_round() || current.regions.iter().any(|terms| terms.len() > 1);
    (has_run && failed.get_count() <= MAX_FAILED_COUNT).then_some(())?;
    let is_established =
        |term: &Term| (mesh.get_base_round().get_next()..=basis_round).contains(&term.first_round);
    let replaced = current.replace_members(
        mesh,
        // A record for the deciding round may precede inputs that the old term has acknowledged.
        runtime.get_next_round().get_next(),
        &|node| failed.contains(node),
        &|region, _| lost.contains(&region),
        &is_established,
    );
    let mut next = Configuration::clone(&current);
    for ((region, terms), replacement) in
        mesh.get_regions().iter().zip(&mut next.regions).zip(replaced.regions)
    {
        if lost.contains(region) && replacement.len() <= MAX_TERM_COUNT {
            *terms = replacement;
        }
    }
    Some(build_successor(runtime, Some(next))).filter(|proposal| proposal.configuration.is_some())
}

pub(super) fn unite_sets(
    summaries: &[&Certified<Summary>],
    select: impl Fn(&Summary) -> &NodeSet,
) -> NodeSet {
    summaries.iter().flat_map(|summary| select(summary).iter()).collect()
}

/// Returns whether the devices other than `absent_count` are a quorum of the mesh.
pub(super) fn has_quorum(mesh: &Mesh, absent_count: usize) -> bool {
    let node_count = mesh.get_node_count() as f64;
    node_count - absent_count as f64 >= mesh.get_policy().quorum * node_count - 1e-9
}

/// Returns the finished pre-aggregations of the round with `header`, from one summary of each region.
pub(crate) fn finish_surveys<'a>(
    environment: &Environment,
    header: &Arc<RoundHeader>,
    summaries: impl Iterator<Item = &'a Summary> + Clone,
) -> Surveys {
    let mesh = &environment.mesh;
    let evaluator = Evaluator::new(mesh, header.clone());
    let finish_survey = |stage_index: usize| {
        let terms = summaries.clone().filter_map(|summary| summary.surveys.get(stage_index)?.clone());
        let (survey, total) =
            (environment.stages[stage_index].get_survey()?, merge_surveys(environment, stage_index, terms)?);
        Some(sanitize_result(
            total.and_then(|total| survey.finish(&evaluator.get_context(mesh), total)),
            Payload::is_valid,
        ))
    };
    (0..environment.stages.len()).map(finish_survey).collect()
}

/// Returns the round on one summary of each region, in which the missing devices are suspended.
pub(super) fn build_round(
    runtime: &Runtime,
    summaries: &[&Certified<Summary>],
    root_index: u8,
) -> Option<(Proposal, Basis)> {
    let (environment, mesh, collection) =
        (&runtime.environment, &runtime.environment.mesh, &summaries.first()?.collection);
    let successor = build_successor(runtime, None);
    let needs_roll_call = collection.binding_cycle.is_some()
        || collection.nonce.is_some()
        || mesh.get_policy().input_replicas == 0;
    let (missing, abstaining) = (
        unite_sets(summaries, |summary| &summary.missing),
        unite_sets(summaries, |summary| &summary.abstaining),
    );
    let membership = Membership {
        excluded: unite_sets(summaries, |summary| &summary.membership.excluded),
        suspended: collection.suspended.iter().chain(missing.iter()).take(mesh.get_node_count()).collect(),
        absent: unite_sets(summaries, |summary| &summary.membership.absent),
        contributor_count: summaries
            .iter()
            .fold(0, |count, summary| count.saturating_add(summary.membership.contributor_count)),
    };
    let is_valid = summaries
        .iter()
        .map(|summary| (&summary.region, &summary.collection))
        .eq(mesh.get_regions().iter().map(|region| (region, collection)))
        && collection.round == successor.round
        && collection.incomplete == successor.incomplete
        && collection.suspended == successor.operator_values.suspension.1
        && collection.roll_call_round
            == if needs_roll_call { collection.round } else { successor.roll_call_round }
        && has_quorum(mesh, membership.absent.get_count() + missing.get_count());
    is_valid.then_some(())?;
    let is_failed = |node| {
        membership.excluded.contains(node)
            || membership.suspended.contains(node)
            || membership.absent.contains(node)
    };
    let needs_term =
        |_, term: &Term| term.committee.members.iter().any(|member| abstaining.contains(*member));
    let configuration = runtime.get_configuration().replace_members(
        mesh,
        collection.round.get_next(),
        &is_failed,
        &needs_term,
        &|_| true,
    );
    let tables: Vec<(Digest, u64)> =
        summaries.iter().map(|summary| (summary.table, summary.read_s)).collect();
    let header = Arc::new(RoundHeader {
        round: collection.round,
        binding_cycle: collection.binding_cycle,
        nonce: collection.nonce,
        inputs_fixed_s: tables.iter().map(|(_, read_s)| *read_s).min()?,
        inputs: Digest::compute("tables", &tables),
        membership,
        parameters: successor
            .operator_values
            .parameters
            .iter()
            .map(|parameter| parameter.map(|(_, value)| value))
            .collect(),
        suspension_version: successor.operator_values.suspension.0.0,
    });
    let tables =
        tables.iter().map(|(digest, read_s)| (digest.to_prefix(), read_s - header.inputs_fixed_s)).collect();
    let basis = Basis {
        header: header.clone(),
        tables,
        surveys: finish_surveys(environment, &header, summaries.iter().map(|summary| &***summary)),
        root_index,
    };
    let incomplete = unite_sets(summaries, |summary| &summary.incomplete);
    let proposal = Proposal {
        incomplete: (!incomplete.is_empty()).then_some((collection.round, incomplete)),
        basis: Some(basis.get_digest(mesh)),
        binding_cycle: collection.binding_cycle,
        basis_round: collection.round,
        roll_call_round: collection.roll_call_round,
        used_cycles: successor.used_cycles.add_cycle(collection.binding_cycle),
        ..build_successor(runtime, Some(configuration))
    };
    Some((proposal, basis))
}
