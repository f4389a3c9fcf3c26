//! Computes a region's summary from its table. It is a pure function, so every signer gets the same bits.

use alloc::format;
use alloc::vec::Vec;

use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::feedback::read_state;
use crate::input::validate_input;
use crate::speculation::speculate_region;
use crate::stage::{Context, Member, Payload, StageError, sanitize_result};
use crate::table::{Entry, Table};
use crate::wire::{
    BatchHeader, Guess, InputClock, MAX_CONTENT_BYTES, Membership, NodeSet, RegionSpeculation, Summary,
    SummaryQuery, Surveys,
};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// Returns the values of `node` that a round counts, given who is excluded and suspended and the time of the read with the round's clock.
pub(crate) fn get_counted_values<'a>(
    mesh: &Mesh,
    membership: &Membership,
    (read_s, clock): (u64, &InputClock),
    node: NodeId,
    entry: &'a Entry,
) -> Option<&'a [f64]> {
    let (input, max_age) = (entry.input.as_ref()?, mesh.get_policy().max_input_age);
    let is_expired = max_age.is_some_and(|age| clock.compute_age_s(input, read_s) > age.as_secs());
    let is_dropped = [&membership.excluded, &membership.suspended, &membership.missing]
        .iter()
        .any(|set| set.contains(node));
    input
        .values
        .as_deref()
        .filter(|values| !is_expired && !is_dropped && validate_input(mesh, node, values).is_ok())
}

/// Merges the terms of the pre-aggregation of one stage.
pub(crate) fn merge_surveys(
    environment: &Environment,
    stage_index: usize,
    terms: impl Iterator<Item = Result<Payload, StageError>>,
) -> Option<Result<Payload, StageError>> {
    let survey = environment.stages[stage_index].get_survey()?;
    // A `merge` with `f64::max` would drop a NaN, and with it a contributor.
    let is_legacy = environment.mesh.get_policy().has_legacy_numerics();
    let terms = terms.map(|term| if is_legacy { term } else { sanitize_result(term, Payload::is_valid) });
    let terms = Some(terms.collect::<Result<Vec<_>, _>>())
        .filter(|terms| !terms.as_ref().is_ok_and(Vec::is_empty))?;
    let merge = |terms: Vec<Payload>| {
        survey.merge(&Context::for_survey(&environment.mesh), &terms.iter().collect::<Vec<_>>())
    };
    Some(sanitize_result(terms.and_then(merge), Payload::is_valid))
}

/// Fails each stage whose pre-aggregation would not fit into an item beside the earlier ones. The planner refuses a workflow
/// in which it can foresee that, but a term's size may depend on the inputs.
pub(crate) fn limit_survey_bytes(
    surveys: impl Iterator<Item = Option<Result<Payload, StageError>>>,
) -> Surveys {
    let mut free_bytes = MAX_CONTENT_BYTES;
    let mut reserve_bytes = |payload: Payload| {
        free_bytes = free_bytes.checked_sub(payload.get_byte_count()).ok_or_else(|| {
            let message = format!(
                "the terms of this stage and the earlier ones exceed {MAX_CONTENT_BYTES} bytes; use fewer such stages"
            );
            StageError::new(Reason::ProcessorError, message)
        })?;
        Ok(payload)
    };
    surveys.map(|survey| Some(survey?.and_then(&mut reserve_bytes))).collect()
}

/// Returns the pre-aggregations and the speculated reductions of `members`, which are all devices of `region`.
pub(crate) fn reduce_inputs(
    environment: &Environment,
    guess: &Guess,
    region: ZoneId,
    members: &[Member<'_>],
) -> (Surveys, RegionSpeculation) {
    let (context, speculation) = (
        Context::for_survey(&environment.mesh),
        speculate_region(environment, guess, region, members, Vec::new()),
    );
    let compute_survey = |index: usize| {
        let survey =
            environment.stages[index].get_survey().filter(|_| !speculation.replaces_survey(index))?;
        let contributors =
            members.iter().filter(|member| member.input.is_some() || survey.maps_all_devices());
        merge_surveys(environment, index, contributors.map(|member| survey.map(&context, member)))
    };
    (limit_survey_bytes((0..environment.stages.len()).map(compute_survey)), speculation)
}

/// Returns the excluded, missing and absent devices of `region`.
pub(crate) fn classify_devices(
    mesh: &Mesh,
    region: ZoneId,
    table: &Table,
    query: &SummaryQuery,
) -> Membership {
    let is_present = |entry: &Entry| entry.record_round >= query.full_poll_round;
    let [mut excluded, mut missing, mut absent] = [const { Vec::new() }; 3];
    for (&node, entry) in mesh.get_zone_nodes(region).iter().zip(table.get_entries()) {
        let accuser_count = table.list_accusers(mesh, node).filter(|entry| is_present(entry)).count();
        if query.suspended.contains(node) {
            continue;
        } else if accuser_count >= 2 || entry.is_faulty {
            excluded.push(node);
        } else if entry.is_unknown || (!is_present(entry) && mesh.get_policy().input_replicas == 0) {
            missing.push(node);
        } else if !is_present(entry) || (accuser_count, mesh.get_neighbors(node).len()) == (1, 1) {
            // A device whose only neighbor accuses it has no link left. Its input still counts.
            absent.push(node);
        }
    }
    let [excluded, missing, absent] = [excluded, missing, absent].map(NodeSet::from_iter);
    Membership { excluded, suspended: query.suspended.clone(), absent, missing, ..Membership::default() }
}

/// Returns the devices that have submitted values which are not `counted`, and which no set of `membership` explains.
fn list_dropped_devices(
    nodes: &[NodeId],
    table: &Table,
    membership: &Membership,
    counted: &NodeSet,
) -> NodeSet {
    let has_submitted = |entry: &Entry| {
        entry.is_input_dropped || entry.input.as_ref().is_some_and(|input| input.values.is_some())
    };
    let sets = [counted, &membership.excluded, &membership.suspended, &membership.missing];
    let entries = nodes.iter().zip(table.get_entries()).filter(|(_, entry)| has_submitted(entry));
    entries.map(|(node, _)| *node).filter(|node| sets.iter().all(|set| !set.contains(*node))).collect()
}

/// Returns the summary of `table`, which `batch`, a header and its number of records, has produced or the previous round has decided.
pub(crate) fn compute_summary(
    environment: &Environment,
    (region, table): (ZoneId, &Table),
    batch: Option<(BatchHeader, u32)>,
    query: &SummaryQuery,
    (read_s, clock): (u64, &InputClock),
) -> Summary {
    let mesh = &*environment.mesh;
    let mut membership = classify_devices(mesh, region, table, query);
    let entries = mesh.get_zone_nodes(region).iter().zip(table.get_entries());
    let build_member = |(node, entry): (&NodeId, _)| {
        let input = get_counted_values(mesh, &membership, (read_s, clock), *node, entry);
        Member::new(*node, input)
    };
    let polled = entries.clone().filter(|(node, _)| {
        mesh.get_policy().input_replicas == 0
            && ![&membership.excluded, &membership.suspended].iter().any(|set| set.contains(**node))
    });
    let polled_s = polled.map(|(_, entry)| entry.polled_s).min();
    let (mut members, state) =
        (Vec::from_iter(entries.map(build_member)), read_state(environment, (region, table), None));
    let stored = state.iter().flat_map(|state| state.list_device_values(environment, region));
    members.iter_mut().zip(stored).for_each(|(member, stored)| member.stored = stored);
    let (mut surveys, speculation) = reduce_inputs(environment, &query.guess, region, &members);
    let header = state.map(|state| encode_value(&state.build_header(environment)));
    surveys.extend(header.map(|bytes| Some(Ok(Payload { reals: Vec::new(), bytes }))));
    let inputs = Vec::from_iter(table.get_entries().iter().map(|entry| &entry.input));
    let counted = NodeSet::from_iter(members.iter().filter_map(|member| member.input.and(Some(member.node))));
    membership.dropped = list_dropped_devices(mesh.get_zone_nodes(region), table, &membership, &counted);
    membership.contributor_count = counted.get_count() as u32;
    Summary {
        round: query.round,
        full_poll_round: query.full_poll_round,
        region,
        batch: batch.map(|(header, _)| header),
        table: table.get_digest(),
        record_count: batch.map_or(0, |(_, record_count)| record_count),
        read_s,
        polled_s,
        inputs: Digest::compute("inputs", &(region, inputs, counted, &query.suspended)),
        surveys,
        speculation,
        membership,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stages_whose_terms_exceed_an_item_fail() {
        let lengths = [16_000; 17].into_iter().chain([100]);
        let terms =
            lengths.map(|length| Some(Ok(Payload { reals: Vec::new(), bytes: alloc::vec![0; length] })));
        let reasons = limit_survey_bytes(terms).into_iter().map(|survey| Some(survey?.err()?.reason));
        assert!(reasons.eq([None; 15].into_iter().chain([Some(Reason::ProcessorError); 2]).chain([None])));
    }
}
