//! Chooses a few extra links greedily: first those that bypass cut vertices, then those that shorten routes.
//!
//! Two devices count as in range if they are no farther apart than nearly all existing links are long.

use std::collections::BTreeMap;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::MAX_NEIGHBOR_COUNT;

use super::SuggestedLink;
use super::blocks::Blocks;
use crate::graph::{Graph, Search};

/// The soft maximum's temperature, in hops: about the standard deviation of a long path's duration.
const TEMPERATURE_HOP_COUNT: f64 = 5.0;

/// Returns the soft maximum, which exceeds the maximum by at most `temperature` times the log of the count.
fn compute_soft_maximum(values: impl Iterator<Item = f64> + Clone, temperature: f64) -> f64 {
    let maximum = values.clone().fold(f64::MIN, f64::max);
    maximum + temperature * libm::log(values.map(|value| libm::exp((value - maximum) / temperature)).sum())
}

/// How many links are suggested for each of the two purposes.
const LINKS_PER_PURPOSE: usize = 3;
const RANGE_PERCENTILE: usize = 95;
/// Bounds the candidates when many devices share a position.
const MAX_DEVICES_PER_SQUARE: usize = 32;
/// A link that saves less than this fraction of the round trip to the root is not worth installing.
const MIN_SAVED_FRACTION: f64 = 0.005;

type Candidate = ([usize; 2], f32);

/// Returns the pairs of devices that are in range, nearest first. Without positions there are none.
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
    let get_square =
        |node: usize| positions[node].map(|coordinate| i64::from((coordinate / range).floor() as i32));
    let mut squares = BTreeMap::<_, Vec<usize>>::new();
    let mut candidates = Vec::new();
    for node in 0..positions.len() {
        let [column, row] = get_square(node);
        let nearby = (0..9).filter_map(|index| squares.get(&[column + index % 3 - 1, row + index / 3 - 1]));
        let others = nearby.flat_map(|square| square.iter().rev().take(MAX_DEVICES_PER_SQUARE));
        candidates.extend(
            others
                .map(|other| ([*other, node], measure_distance(*other, node)))
                .filter(|pair| pair.1 > 0.0 && pair.1 <= range),
        );
        squares.entry([column, row]).or_default().push(node);
    }
    candidates.sort_by(|a, b| a.1.total_cmp(&b.1));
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

pub(super) fn suggest_links<Name>(
    mesh: &Mesh,
    mut graph: Graph,
    get_name: impl Fn(usize) -> Name,
) -> Vec<SuggestedLink<Name>> {
    let candidates = list_candidates(mesh, &graph);
    let (root, hop_us) = (mesh.get_manifest().zones[0].site[0].to_index(), graph.compute_mean_weight());
    let temperature_us = TEMPERATURE_HOP_COUNT * hop_us;
    let mut routes = Routes::compute(&graph, root, temperature_us);
    let mut suggestions = Vec::new();
    for index in 0..2 * LINKS_PER_PURPOSE {
        let blocks = Blocks::find(&graph);
        let is_possible = |(ends, _): &&Candidate| {
            ends.iter().all(|end| graph.get_edges(*end).len() < MAX_NEIGHBOR_COUNT)
                && graph.get_edges(ends[0]).iter().all(|edge| edge.0 != ends[1])
        };
        let rate_candidate = |candidate: &Candidate| {
            let protected_count =
                if index < LINKS_PER_PURPOSE { blocks.count_protected(candidate.0) } else { 0 };
            let gain = if protected_count > 0 {
                protected_count as f64
            } else {
                routes.estimate_gain(candidate.0, hop_us, temperature_us)
            };
            (gain, *candidate)
        };
        // `max_by` keeps the last of equal gains, which is the shortest link.
        let best = candidates
            .iter()
            .rev()
            .filter(is_possible)
            .map(rate_candidate)
            .max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((_, (ends, distance_m))) = best else { break };
        graph = Graph::from_edges(
            graph.get_node_count(),
            graph.iterate_edges().chain([(ends[0], ends[1], hop_us as u64)]),
        );
        let previous_radius_us =
            std::mem::replace(&mut routes, Routes::compute(&graph, root, temperature_us)).radius_us;
        let (protected_count, saved_us) =
            (blocks.count_protected(ends), previous_radius_us - routes.radius_us);
        if protected_count == 0 && saved_us < MIN_SAVED_FRACTION * previous_radius_us {
            break;
        }
        suggestions.push(SuggestedLink {
            devices: ends.map(&get_name),
            distance_m,
            protected_count,
            saved_s: 2.0 * saved_us / 1e6,
        });
    }
    suggestions
}
