//! Computes a region's summary from its table. It is a pure function, so every replica gets the same bits.

use alloc::vec::Vec;

use super::{Entry, Table};
use crate::environment::Environment;
use crate::input::validate_input;
use crate::stage::{Context, Member, Payload, StageError, sanitize_result};
use crate::wire::{Collection, Membership, Summary};
use crate::{Mesh, NodeId, Round, ZoneId};

/// Returns whether the device of `entry` has answered the roll call of `collection`.
pub(crate) fn is_present(entry: &Entry, collection: &Collection) -> bool {
    entry.get_presence().is_some_and(|presence| {
        presence.round >= collection.roll_call_round
            && (collection.nonce.is_none() || presence.roll_call == collection.nonce)
    })
}

/// Returns whether `table` holds every acknowledged input of `node`. `unestablished` is the first round of a term
/// that has not taken over its predecessors' inputs. Only the device itself can then vouch for its entry,
/// unless those predecessors ended before it was added.
pub(super) fn is_complete(mesh: &Mesh, table: &Table, node: NodeId, unestablished: Option<Round>) -> bool {
    unestablished.is_none_or(|first_round| {
        table.get_entry(node).get_presence().is_some_and(|presence| presence.round >= first_round)
            || (first_round == mesh.get_base_round().get_next()
                && mesh.get_manifest().lineage.added.contains(node))
    })
}

/// Returns the values of `node` that a round counts, given who is excluded and suspended and the time of the read.
pub(crate) fn get_counted_values<'a>(
    mesh: &Mesh,
    membership: &Membership,
    read_s: u64,
    node: NodeId,
    entry: &'a Entry,
) -> Option<&'a [f64]> {
    let reading = &entry.get_input()?.reading;
    let is_expired = mesh
        .get_policy()
        .max_input_age
        .is_some_and(|age| read_s.saturating_sub(reading.submitted_s) > age.as_secs());
    let is_dropped = is_expired || membership.excluded.contains(node) || membership.suspended.contains(node);
    reading.values.as_deref().filter(|values| !is_dropped && validate_input(mesh, node, values).is_ok())
}

/// Returns the number of present neighbors in `region` that accuse `node`.
fn count_accusers(
    mesh: &Mesh,
    table: &Table,
    collection: &Collection,
    region: ZoneId,
    node: NodeId,
) -> usize {
    let accuses = |accuser: NodeId| {
        let (entry, index) = (table.get_entry(accuser), mesh.find_neighbor_index(accuser, node)?);
        Some(
            entry.get_presence()?.accused >> index & 1 == 1
                && is_present(entry, collection)
                && mesh.is_in_zone(accuser, region),
        )
    };
    mesh.get_neighbors(node).iter().filter(|neighbor| accuses(neighbor.node) == Some(true)).count()
}

/// Merges the terms of the pre-aggregation of one stage.
pub(crate) fn merge_surveys(
    environment: &Environment,
    stage_index: usize,
    terms: impl Iterator<Item = Result<Payload, StageError>>,
) -> Option<Result<Payload, StageError>> {
    let survey = environment.stages[stage_index].get_survey()?;
    let terms = Some(terms.collect::<Result<Vec<_>, _>>())
        .filter(|terms| !terms.as_ref().is_ok_and(Vec::is_empty))?;
    let merge = |terms: Vec<Payload>| {
        survey.merge(&Context::for_survey(&environment.mesh), &terms.iter().collect::<Vec<_>>())
    };
    Some(sanitize_result(terms.and_then(merge), Payload::is_valid))
}

pub(crate) fn compute_summary(
    environment: &Environment,
    (region, table): (ZoneId, &Table),
    unestablished: Option<Round>,
    collection: &Collection,
    read_s: u64,
) -> Summary {
    let (mesh, nodes) = (&*environment.mesh, environment.mesh.get_zone_nodes(region));
    let [mut suspended, mut excluded, mut missing, mut absent, mut abstaining] = [const { Vec::new() }; 5];
    let is_incomplete = |node: &NodeId| {
        let passed_over = collection.incomplete.as_ref().filter(|(_, nodes)| nodes.contains(*node));
        !is_complete(mesh, table, *node, unestablished.max(passed_over.map(|(round, _)| *round)))
    };
    for node in nodes.iter().copied() {
        let entry = table.get_entry(node);
        let is_present = is_present(entry, collection);
        let accuser_count = count_accusers(mesh, table, collection, region, node);
        if collection.suspended.contains(node) {
            suspended.push(node);
        } else if accuser_count >= 2
            || entry.get_latest_record().is_some_and(|record| record.proves_fault(mesh))
        {
            excluded.push(node);
        } else if is_incomplete(&node) || (!is_present && mesh.get_policy().input_replicas == 0) {
            missing.push(node);
        } else if !is_present || (accuser_count, mesh.get_neighbors(node).len()) == (1, 1) {
            // A device whose only neighbor accuses it has no link left. Its input still counts.
            absent.push(node);
        } else if entry
            .get_presence()
            .is_some_and(|presence| presence.is_abstaining && presence.round == collection.round)
        {
            abstaining.push(node);
        }
    }
    // A missing device either stops the round or is suspended by it.
    let dropped = suspended.iter().chain(&missing).copied().collect();
    let membership =
        Membership { excluded: excluded.into_iter().collect(), suspended: dropped, ..Membership::default() };
    let build_member = |node: &NodeId| {
        let values = get_counted_values(mesh, &membership, read_s, *node, table.get_entry(*node))?;
        Some(Member { node: *node, input: Some(values), upstream: Vec::new() })
    };
    let members: Vec<Member<'_>> = nodes.iter().filter_map(build_member).collect();
    let compute_survey = |stage_index: usize| {
        let survey = environment.stages[stage_index].get_survey()?;
        merge_surveys(
            environment,
            stage_index,
            members.iter().map(|member| survey.map(&Context::for_survey(mesh), member)),
        )
    };
    Summary {
        collection: collection.clone(),
        region,
        table: table.compute_digest(nodes),
        read_s,
        missing: missing.into_iter().collect(),
        incomplete: nodes.iter().copied().filter(is_incomplete).collect(),
        abstaining: abstaining.into_iter().collect(),
        surveys: (0..environment.stages.len()).map(compute_survey).collect(),
        membership: Membership {
            suspended: suspended.into_iter().collect(),
            absent: absent.into_iter().collect(),
            contributor_count: members.len() as u32,
            ..membership
        },
    }
}
