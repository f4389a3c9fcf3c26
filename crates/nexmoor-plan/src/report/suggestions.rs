//! Ranks extra links greedily, by the sum of the shares of a round's time and of the mesh's exposure that each removes.
//!
//! Two devices count as in range if they are no farther apart than nearly all existing links are long. Up to twice that
//! distance, a repeater can join them.

use std::collections::BTreeMap;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::MAX_NEIGHBOR_COUNT;

use super::SuggestedLink;
use super::blocks::Blocks;
use super::prediction::get_medium_factors;
use crate::graph::{Graph, Search};

/// The soft maximum's temperature, in hops: about the standard deviation of a long path's duration.
const TEMPERATURE_HOP_COUNT: f64 = 5.0;

/// Returns the soft maximum, which exceeds the maximum by at most `temperature` times the log of the count.
fn compute_soft_maximum(values: impl Iterator<Item = f64> + Clone, temperature: f64) -> f64 {
    let maximum = values.clone().fold(f64::MIN, f64::max);
    maximum + temperature * libm::log(values.map(|value| libm::exp((value - maximum) / temperature)).sum())
}

/// For each purpose, with and without a repeater: how many of the candidates with the best estimates are rated exactly.
const FINALIST_COUNT: usize = 2;
/// A repeater is hardware, so it must gain this many times as much as a link.
const REPEATER_COST: f64 = 2.0;
const RANGE_PERCENTILE: usize = 95;
/// Bounds the candidates when many devices share a position.
const MAX_DEVICES_PER_SQUARE: usize = 64;
/// A link with a lower score is not worth installing.
const MIN_SCORE: f64 = 0.002;

#[derive(Clone, Copy)]
struct Candidate {
    ends: [usize; 2],
    distance_m: f32,
    needs_repeater: bool,
}

/// Returns the pairs of devices that are in twice the range, nearest first. Without positions there are none.
fn list_candidates(mesh: &Mesh, graph: &Graph) -> Vec<Candidate> {
    let positions: Vec<_> = mesh.get_manifest().devices.iter().map(|device| device.position).collect();
    let measure_distance = |first: usize, second: usize| {
        (positions[first][0] - positions[second][0]).hypot(positions[first][1] - positions[second][1])
    };
    let mut lengths: Vec<f32> = graph.iterate_edges().map(|edge| measure_distance(edge.0, edge.1)).collect();
    lengths.sort_by(f32::total_cmp);
    let Some(&range) = lengths.get(lengths.len() * RANGE_PERCENTILE / 100).filter(|range| **range > 0.0)
    else {
        return Vec::new();
    };
    let get_square = |node: usize| {
        positions[node].map(|coordinate| i64::from((coordinate / (2.0 * range)).floor() as i32))
    };
    let mut squares = BTreeMap::<_, Vec<usize>>::new();
    let mut candidates = Vec::new();
    for node in 0..positions.len() {
        let [column, row] = get_square(node);
        let nearby = (0..9).filter_map(|index| squares.get(&[column + index % 3 - 1, row + index / 3 - 1]));
        let others = nearby.flat_map(|square| square.iter().rev().take(MAX_DEVICES_PER_SQUARE));
        candidates.extend(
            others
                .map(|other| ([*other, node], measure_distance(*other, node)))
                .filter(|pair| pair.1 > 0.0 && pair.1 <= 2.0 * range)
                .map(|(ends, distance_m)| Candidate { ends, distance_m, needs_repeater: distance_m > range }),
        );
        squares.entry([column, row]).or_default().push(node);
    }
    candidates.sort_by(|a, b| a.distance_m.total_cmp(&b.distance_m));
    candidates
}

/// The shortest paths from the root's anchor.
struct Routes {
    distances: Vec<u64>,
    /// The soft maximum of `distances`.
    radius_us: f64,
    /// For each node, the share of that soft maximum that is due to the routes through it.
    shares: Vec<f64>,
}

impl Routes {
    fn compute(graph: &Graph, root: usize, temperature_us: f64) -> Self {
        let mut search = Search::new(graph);
        let visits: Vec<_> = search.visit_nearest(root).collect();
        let radius_us = compute_soft_maximum(visits.iter().map(|visit| visit.1 as f64), temperature_us);
        let (mut distances, mut shares) = (vec![0; visits.len()], vec![0.0; visits.len()]);
        for (node, distance) in visits.into_iter().rev() {
            distances[node] = distance;
            shares[node] += ((distance as f64 - radius_us) / temperature_us).exp();
            if let Some(predecessor) = search.trace_path(node).nth(1) {
                shares[predecessor] += shares[node];
            }
        }
        Self { distances, radius_us, shares }
    }

    /// Returns the share of the soft maximum that a new link removes, counting only the routes through its far end.
    fn estimate_gain(&self, mut ends: [usize; 2], hop_us: f64, temperature_us: f64) -> f64 {
        ends.sort_by_key(|end| self.distances[*end]);
        let saved_us = (self.distances[ends[1]] - self.distances[ends[0]]) as f64 - hop_us;
        self.shares[ends[1]] * (1.0 - (-saved_us / temperature_us).exp())
    }
}

/// A mesh with the links suggested so far.
struct Analysis {
    graph: Graph,
    routes: Routes,
    blocks: Blocks,
}

impl Analysis {
    fn new(graph: Graph, root: usize, temperature_us: f64) -> Self {
        Self { routes: Routes::compute(&graph, root, temperature_us), blocks: Blocks::find(&graph), graph }
    }

    fn is_possible(&self, ends: [usize; 2]) -> bool {
        ends.iter().all(|end| self.graph.get_edges(*end).len() < MAX_NEIGHBOR_COUNT)
            && self.graph.get_edges(ends[0]).iter().all(|edge| edge.0 != ends[1])
    }
}

/// Returns the candidates with the highest positive estimates. Of equal ones, it returns the first.
fn select_finalists(
    candidates: impl Iterator<Item = Candidate>,
    estimate_gain: impl Fn(Candidate) -> f64,
) -> Vec<Candidate> {
    let mut best: Vec<(f64, Candidate)> = Vec::new();
    for (gain, candidate) in
        candidates.map(|candidate| (estimate_gain(candidate), candidate)).filter(|(gain, _)| *gain > 0.0)
    {
        best.insert(best.partition_point(|(other, _)| *other >= gain), (gain, candidate));
        best.truncate(FINALIST_COUNT);
    }
    best.into_iter().map(|(_, candidate)| candidate).collect()
}

/// Returns up to `max_count` links for a mesh whose round takes `round_s`.
pub(super) fn suggest_links<Name>(
    mesh: &Mesh,
    graph: Graph,
    (round_s, max_count): (f64, usize),
    get_name: impl Fn(usize) -> Name,
) -> Vec<SuggestedLink<Name>> {
    let candidates = list_candidates(mesh, &graph);
    let (root, hop_us) = (mesh.get_manifest().zones[0].site[0].to_index(), graph.compute_mean_weight());
    let (temperature_us, (hop_factor, ..)) =
        (TEMPERATURE_HOP_COUNT * hop_us, get_medium_factors(&mesh.get_manifest().radio));
    let get_cost_us = |candidate: Candidate| hop_us * if candidate.needs_repeater { 2.0 } else { 1.0 };
    let (mut current, mut suggestions) = (Analysis::new(graph, root, temperature_us), Vec::new());
    // In a mesh with little exposure, removing all of it is a small gain.
    let exposure_scale = current.blocks.count_exposure().max(mesh.get_node_count()) as f64;
    while suggestions.len() < max_count {
        let Analysis { graph, routes, blocks } = &current;
        let list_finalists = |needs_repeater: bool| {
            let possible = (candidates.iter().copied()).filter(|candidate| {
                candidate.needs_repeater == needs_repeater && current.is_possible(candidate.ends)
            });
            let estimate_saving = |candidate: Candidate| {
                routes.estimate_gain(candidate.ends, get_cost_us(candidate), temperature_us)
            };
            let estimate_protection =
                |candidate: Candidate| blocks.estimate_exposure_gain(candidate.ends) as f64;
            [
                select_finalists(possible.clone(), estimate_saving),
                select_finalists(possible, estimate_protection),
            ]
        };
        let rate_candidate = |candidate @ Candidate { ends, distance_m, needs_repeater }| {
            let edges = graph.iterate_edges().chain([(ends[0], ends[1], get_cost_us(candidate) as u64)]);
            let next = Analysis::new(Graph::from_edges(graph.get_node_count(), edges), root, temperature_us);
            let saved_s = 2.0 * (routes.radius_us - next.routes.radius_us) / 1e6;
            let link = SuggestedLink {
                devices: ends.map(&get_name),
                distance_m,
                needs_repeater,
                protected_count: blocks.count_protected(ends),
                avoided_exposure: blocks.count_exposure().saturating_sub(next.blocks.count_exposure()),
                saved_s,
                saved_round_s: hop_factor * saved_s,
            };
            let gain = link.saved_round_s / round_s + link.avoided_exposure as f64 / exposure_scale;
            (gain / if needs_repeater { REPEATER_COST } else { 1.0 }, link, next)
        };
        let finalists = [false, true].into_iter().flat_map(list_finalists).flatten();
        // `max_by` keeps the last of equal scores, which is then the shortest link.
        let best = finalists.rev().map(rate_candidate).max_by(|first, second| first.0.total_cmp(&second.0));
        let Some((_, link, next)) = best.filter(|(score, ..)| *score >= MIN_SCORE) else { break };
        suggestions.push(link);
        current = next;
    }
    suggestions
}
