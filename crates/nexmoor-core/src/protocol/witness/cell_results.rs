//! Evaluates the cells of a region once a stage's last root is known, and certifies their results.
//!
//! The results are a pure function of that root. They only save the devices from collecting the details on their
//! paths, so a witness votes once and repeats nothing.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::voting::Ballot;
use super::{Outcome, RoundView, Witness};
use crate::crypto::Digest;
use crate::protocol::details::{Audience, Details, MissingDetail, get_evaluating_zone, get_result_query};
use crate::protocol::environment::Environment;
use crate::protocol::pipeline::{Obstacle, Pipeline, StageState};
use crate::protocol::sites::{get_active_site, is_in_active_site};
use crate::stage::Payload;
use crate::wire::{Aggregate, Detail, Header};
use crate::{Mesh, ZoneId};

/// The ballot for each result query and region, or `None` once it is certified.
pub(super) type ResultBallots = BTreeMap<(Digest, ZoneId), Option<Ballot>>;

/// Appends the hash tree over the `results` of the cells beneath `zone` to `tree`, and returns its digest.
fn build_tree(
    mesh: &Mesh,
    zone: ZoneId,
    results: &mut BTreeMap<ZoneId, Payload>,
    tree: &mut Vec<(ZoneId, Detail)>,
) -> Option<Digest> {
    let zones = &mesh.get_zone(zone).children;
    let children = zones.iter().map(|child| build_tree(mesh, *child, results, tree)).collect();
    let payload = if zones.is_empty() { results.remove(&zone)? } else { Payload::default() };
    let detail = Detail { children, payload };
    let digest = detail.get_digest();
    tree.push((zone, detail));
    Some(digest)
}

/// Returns the result of each cell in `region` that has one, or the details that this witness lacks for that.
fn evaluate_region(
    environment: &Environment,
    pipeline: &Pipeline,
    details: &Details,
    stage_index: usize,
    region: ZoneId,
) -> Result<BTreeMap<ZoneId, Payload>, Vec<MissingDetail>> {
    let (mut results, mut missing_details) = (BTreeMap::new(), Vec::new());
    for cell in environment.mesh.get_zone_cells(region) {
        match pipeline.evaluate_cell(environment, details, stage_index, cell) {
            Ok(result) => drop(results.insert(cell, result)),
            Err(Obstacle::MissingDetail(missing)) => missing_details.push(missing),
            // The cell's devices find the same error in their details.
            Err(Obstacle::Error(_)) => {}
        }
    }
    if missing_details.is_empty() { Ok(results) } else { Err(missing_details) }
}

fn build_ballot(environment: &Environment, header: Header, mut results: BTreeMap<ZoneId, Payload>) -> Ballot {
    let mut tree = Vec::new();
    let digest = build_tree(&environment.mesh, header.zone, &mut results, &mut tree);
    tree.sort_by_key(|(zone, _)| *zone);
    Ballot::new(environment, Aggregate::from_cell_results(header, digest.unwrap_or_default()), tree)
}

impl Witness {
    /// Votes for the cell results of the regions whose active site this device belongs to, and returns those that
    /// are newly certified. Their aggregates are never sent. `has_changed` tells of new roots or details.
    pub fn advance_cell_results(
        &mut self,
        environment: &mut Environment,
        view: &mut RoundView<'_>,
        has_changed: bool,
    ) -> Vec<Outcome> {
        if has_changed {
            self.vote_for_cell_results(environment, view);
        }
        let certify = |ballot: &mut Option<Ballot>| {
            let certified = ballot.as_ref()?.assemble_certificate(&environment.mesh, &self.votes)?;
            self.votes.remove_votes(|vote| vote.header == certified.header);
            Some((certified, ballot.take()?.details))
        };
        self.result_ballots.values_mut().filter_map(certify).collect()
    }

    fn vote_for_cell_results(&mut self, environment: &mut Environment, view: &mut RoundView<'_>) {
        let mesh = environment.mesh.clone();
        for (stage_index, state) in view.pipeline.stages.iter().enumerate() {
            let StageState::Done { root, .. } = state else { continue };
            if Audience::from_root(root) != Audience::Regions {
                continue;
            }
            let query = get_result_query(root);
            for zone in self.assignments.keys().copied() {
                if get_evaluating_zone(&mesh, zone) != Some(zone)
                    || !is_in_active_site(environment, zone)
                    || self.result_ballots.contains_key(&(query, zone))
                {
                    continue;
                }
                match evaluate_region(environment, view.pipeline, view.details, stage_index, zone) {
                    Ok(results) => {
                        let header = Header { round: view.round, query, zone };
                        let mut ballot = build_ballot(environment, header, results);
                        let site = get_active_site(environment, zone);
                        ballot.send_vote(environment, &[site], &[], &self.votes, false);
                        self.result_ballots.insert((query, zone), Some(ballot));
                    }
                    Err(missing) => missing
                        .into_iter()
                        .for_each(|missing| view.details.request_detail(environment, missing)),
                }
            }
        }
    }
}
