//! Multilevel graph bisection: contract heavy edges, split the coarsest graph, and refine each level with
//! Fiduccia-Mattheyses moves. The result depends only on the graph and the seed.

use std::collections::BinaryHeap;

use crate::graph::{Graph, Search};

/// Contraction stops at this many nodes.
const COARSEST_NODE_COUNT: usize = 32;
/// How many start nodes are tried on the coarsest graph.
const START_COUNT: usize = 6;
/// A refinement pass stops after this many moves without a better score.
const MAX_MOVES_WITHOUT_GAIN: usize = 40;

/// The expected sizes of a bisection's sides.
#[derive(Clone, Copy)]
pub(super) struct Balance {
    /// The first side's target share of the weight.
    pub(super) first_fraction: f64,
    /// The score doubles when one side, relative to its target size, exceeds the other by this fraction.
    pub(super) imbalance_scale: f64,
}

impl Balance {
    /// Returns the balance with which the first side gets half of `part_count` parts, and a small cut comes first.
    pub(super) fn for_parts(part_count: usize) -> Self {
        Self { first_fraction: (part_count / 2) as f64 / part_count as f64, imbalance_scale: 0.8 }
    }
}

/// A split of a graph with weighted nodes into a first and a second side.
#[derive(Clone)]
pub(super) struct Bisection<'a> {
    graph: &'a Graph,
    weights: &'a [u64],
    pub(super) is_first: Vec<bool>,
    /// By how much moving each node to the other side would reduce `cut_weight`.
    gains: Vec<i64>,
    cut_weight: i64,
    side_weights: [u64; 2],
    balance: Balance,
}

impl<'a> Bisection<'a> {
    pub(super) fn new(graph: &'a Graph, weights: &'a [u64], is_first: Vec<bool>, balance: Balance) -> Self {
        let (mut gains, mut cut_weight, mut side_weights) = (vec![0; weights.len()], 0, [0; 2]);
        for (first, second, weight) in graph.iterate_edges() {
            let gain = if is_first[first] == is_first[second] { -(weight as i64) } else { weight as i64 };
            gains[first] += gain;
            gains[second] += gain;
            cut_weight += gain.max(0);
        }
        weights.iter().zip(&is_first).for_each(|(weight, side)| side_weights[usize::from(*side)] += weight);
        Self { graph, weights, is_first, gains, cut_weight, side_weights, balance }
    }

    /// Returns the cut weight, scaled up by the imbalance. It is infinite if a side is empty.
    pub(super) fn compute_score(&self) -> f64 {
        self.compute_score_with(self.cut_weight, self.side_weights[1])
    }

    fn compute_score_with(&self, cut_weight: i64, first_weight: u64) -> f64 {
        let second_weight = self.side_weights[0] + self.side_weights[1] - first_weight;
        let first_load = first_weight as f64 / self.balance.first_fraction;
        let second_load = second_weight as f64 / (1.0 - self.balance.first_fraction);
        let imbalance =
            (first_load.max(second_load) / first_load.min(second_load) - 1.0) / self.balance.imbalance_scale;
        (cut_weight + 1) as f64 * (1.0 + imbalance * imbalance)
    }

    fn move_node(&mut self, node: usize) {
        let side = self.is_first[node];
        self.is_first[node] = !side;
        self.side_weights[usize::from(side)] -= self.weights[node];
        self.side_weights[usize::from(!side)] += self.weights[node];
        self.cut_weight -= self.gains[node];
        self.gains[node] = -self.gains[node];
        for &(other, weight) in self.graph.get_edges(node) {
            self.gains[other] +=
                if self.is_first[other] == side { 2 * weight as i64 } else { -2 * weight as i64 };
        }
    }

    /// Lowers the score by moving boundary nodes for which `can_move` holds.
    pub(super) fn refine_cut(&mut self, mut can_move: impl FnMut(&[bool], usize) -> bool) {
        while self.run_pass(&mut can_move) {}
    }

    /// Moves each node at most once, best score first, and keeps the best prefix of the moves.
    fn run_pass(&mut self, can_move: &mut impl FnMut(&[bool], usize) -> bool) -> bool {
        let graph = self.graph;
        let mut queues = [BinaryHeap::new(), BinaryHeap::new()];
        for (node, side) in self.is_first.iter().enumerate() {
            if graph.get_edges(node).iter().any(|edge| self.is_first[edge.0] != *side) {
                queues[usize::from(*side)].push((self.gains[node], node));
            }
        }
        let mut is_locked = vec![false; self.weights.len()];
        let (mut best_score, mut moves, mut kept_count) = (self.compute_score(), Vec::new(), 0);
        while moves.len() < kept_count + MAX_MOVES_WITHOUT_GAIN.min(self.weights.len() / 3 + 1) {
            for queue in &mut queues {
                while queue.peek().is_some_and(|&(gain, node)| is_locked[node] || gain != self.gains[node]) {
                    queue.pop();
                }
            }
            let score_move = |side: usize| {
                let &(gain, node) = queues[side].peek()?;
                let first_weight = if side == 1 {
                    self.side_weights[1] - self.weights[node]
                } else {
                    self.side_weights[1] + self.weights[node]
                };
                Some((self.compute_score_with(self.cut_weight - gain, first_weight), side, node))
            };
            let Some((score, side, node)) = (0..2).filter_map(score_move).min_by(|a, b| a.0.total_cmp(&b.0))
            else {
                break;
            };
            queues[side].pop();
            if !score.is_finite() || !can_move(&self.is_first, node) {
                continue;
            }
            self.move_node(node);
            is_locked[node] = true;
            moves.push(node);
            for &(other, _) in graph.get_edges(node) {
                queues[usize::from(self.is_first[other])].push((self.gains[other], other));
            }
            if score < best_score {
                (best_score, kept_count) = (score, moves.len());
            }
        }
        moves.drain(kept_count..).for_each(|node| self.move_node(node));
        kept_count > 0
    }
}

/// Returns the nodes in a pseudo-random order.
fn shuffle_nodes(node_count: usize, seed: u64) -> Vec<usize> {
    let mut nodes: Vec<usize> = (0..node_count).collect();
    nodes.sort_by_cached_key(|node| {
        let mixed = (*node as u64 + 1 + (seed << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    });
    nodes
}

/// Pairs each node with the unpaired neighbor of the heaviest edge per node weight. Returns each node's index in
/// the contracted graph, and the weights of that graph's nodes.
fn match_nodes(graph: &Graph, weights: &[u64], order: &[usize]) -> (Vec<usize>, Vec<u64>) {
    let (mut coarse_nodes, mut coarse_weights) = (vec![usize::MAX; weights.len()], Vec::new());
    let max_weight = 2 * weights.iter().sum::<u64>() / COARSEST_NODE_COUNT as u64;
    for &node in order {
        if coarse_nodes[node] != usize::MAX {
            continue;
        }
        let partner = (graph.get_edges(node).iter())
            .filter(|(other, _)| {
                coarse_nodes[*other] == usize::MAX && weights[node] + weights[*other] <= max_weight
            })
            .max_by_key(|(other, weight)| ((weight * weight) << 16) / weights[*other])
            .map(|edge| edge.0);
        [node].into_iter().chain(partner).for_each(|node| coarse_nodes[node] = coarse_weights.len());
        coarse_weights.push(weights[node] + partner.map_or(0, |other| weights[other]));
    }
    (coarse_nodes, coarse_weights)
}

/// Returns whether each node is on the first side. The graph must be connected and have at least two nodes.
pub(super) fn bisect_graph(graph: &Graph, weights: &[u64], balance: Balance, seed: u64) -> Vec<bool> {
    let refine_sides = |is_first| {
        let mut bisection = Bisection::new(graph, weights, is_first, balance);
        bisection.refine_cut(|_, _| true);
        bisection
    };
    let order = shuffle_nodes(weights.len(), seed);
    let (coarse_nodes, coarse_weights) = match_nodes(graph, weights, &order);
    if weights.len() > COARSEST_NODE_COUNT && coarse_weights.len() * 20 < weights.len() * 19 {
        let edges = graph
            .iterate_edges()
            .map(|(first, second, weight)| (coarse_nodes[first], coarse_nodes[second], weight));
        let coarse_graph = Graph::from_edges(coarse_weights.len(), edges);
        let coarse_sides = bisect_graph(&coarse_graph, &coarse_weights, balance, seed);
        return refine_sides(coarse_nodes.iter().map(|node| coarse_sides[*node]).collect()).is_first;
    }
    let target_weight = balance.first_fraction * weights.iter().sum::<u64>() as f64;
    let hop_graph = Graph::from_edges(weights.len(), graph.iterate_edges().map(|edge| (edge.0, edge.1, 1)));
    let mut search = Search::new(&hop_graph);
    let grow_side = |start: &usize| {
        let (mut is_first, mut first_weight) = (vec![false; weights.len()], 0);
        for (node, _) in search.visit_nearest(*start).take(weights.len() - 1) {
            is_first[node] = true;
            first_weight += weights[node];
            if first_weight as f64 >= target_weight {
                break;
            }
        }
        refine_sides(is_first)
    };
    let candidates = order.iter().take(START_COUNT).map(grow_side);
    candidates
        .min_by(|a, b| a.compute_score().total_cmp(&b.compute_score()))
        .map_or(Vec::new(), |best| best.is_first)
}
