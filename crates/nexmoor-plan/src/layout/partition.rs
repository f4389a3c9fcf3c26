//! Splits the mesh into a tree of zones, each connected in the radio graph, with few edges between siblings.

use nexmoor_core::manifest::{Setting, StageSpec, Workflow, Zone};
use nexmoor_core::{NodeId, ZoneId};

use super::LayoutSettings;
use super::bisect::{Balance, Bisection, bisect_graph};
use crate::graph::Graph;

/// How many independent bisections of each part are compared.
const TRIAL_COUNT: u64 = 4;
/// A node stays on its side unless a search of this many nodes proves that the side is connected without it.
const MAX_CONNECTIVITY_VISITS: usize = 48;
/// The size of a typical region or shard, relative to its limit.
const TARGET_FILL: f64 = 0.8;
/// A round waits for its largest region and shard, so their sizes count for more than those of other zones.
const EVEN_IMBALANCE_SCALE: f64 = 0.25;
/// A cut is a bottleneck if the mean cut between even parts has this many times as many edges.
const BOTTLENECK_FACTOR: usize = 4;

/// A connected set of devices.
#[derive(Clone)]
struct Part {
    /// Ascending. Node `k` of both graphs is `nodes[k]`.
    nodes: Vec<usize>,
    radio_graph: Graph,
    /// The edges whose cut is minimized.
    cut_graph: Graph,
}

/// Returns the pairs of devices that the matrices of `stage` couple. Row `k` belongs to device `k`, unless the
/// stage has a `row_devices` vector. Invalid settings are skipped here, and refused later by the processor.
fn list_couplings(stage: &StageSpec, node_count: usize) -> Vec<(usize, usize, u64)> {
    let get_owner = |row: usize| {
        let owner = match stage.settings.get("row_devices") {
            Some(Setting::Vector(owners)) => *owners.get(row)? as usize,
            _ => row,
        };
        (owner < node_count).then_some(owner)
    };
    let mut couplings = Vec::new();
    for (key, setting) in &stage.settings {
        let Setting::Matrix(matrix) = setting else { continue };
        for (row, offsets) in matrix.row_offsets.windows(2).enumerate() {
            let columns = matrix.columns.get(offsets[0] as usize..offsets[1] as usize).unwrap_or_default();
            // The matrix of wells has one row for each device.
            let device = if key == "wells" { (row < node_count).then_some(row) } else { get_owner(row) };
            couplings
                .extend(columns.iter().filter_map(|column| Some((device?, get_owner(*column as usize)?, 1))));
        }
    }
    couplings
}

/// Returns the radio links and the couplings, each with weight 1. Solvers exchange the rows on a zone's boundary,
/// so a cut coupling costs airtime.
fn build_cut_graph(radio_graph: &Graph, workflow: &Workflow) -> Graph {
    let node_count = radio_graph.get_node_count();
    let couplings = workflow.stages.iter().flat_map(|stage| list_couplings(stage, node_count));
    let couplings = Graph::from_edges(node_count, couplings);
    let edges = radio_graph.iterate_edges().chain(couplings.iterate_edges());
    Graph::from_edges(node_count, edges.map(|(first, second, _)| (first, second, 1)))
}

impl Part {
    /// Moves all but the largest component of each side to the other side. Both are then connected, because a
    /// component that moves is adjacent to the side that it joins.
    fn connect_sides(&self, is_first: &mut [bool]) {
        for side in [true, false] {
            let mut components = self.radio_graph.find_components(|node| is_first[node] == side);
            components.sort_by_key(Vec::len);
            components.pop();
            components.into_iter().flatten().for_each(|node| is_first[node] = !side);
        }
    }

    /// Returns whether both sides provably stay connected if `node` changes sides.
    fn can_move(&self, is_first: &[bool], node: usize) -> bool {
        let get_neighbors = |of: usize| self.radio_graph.get_edges(of).iter().map(|edge| edge.0);
        let mut unreached: Vec<_> =
            get_neighbors(node).filter(|other| is_first[*other] == is_first[node]).collect();
        if unreached.len() == self.radio_graph.get_edges(node).len() {
            return false;
        }
        let (mut visited, mut next_index) = (Vec::from_iter(unreached.pop()), 0);
        while !unreached.is_empty() && next_index < visited.len() && visited.len() < MAX_CONNECTIVITY_VISITS {
            for other in get_neighbors(visited[next_index]) {
                if other != node && is_first[other] == is_first[node] && !visited.contains(&other) {
                    visited.push(other);
                    unreached.retain(|target| *target != other);
                }
            }
            next_index += 1;
        }
        unreached.is_empty()
    }

    fn bisect_part(&self, balance: Balance) -> [Self; 2] {
        let weights = vec![1; self.nodes.len()];
        let run_trial = |seed| {
            let mut is_first = bisect_graph(&self.cut_graph, &weights, balance, seed);
            self.connect_sides(&mut is_first);
            let mut bisection = Bisection::new(&self.cut_graph, &weights, is_first, balance);
            bisection.refine_cut(|is_first, node| self.can_move(is_first, node));
            bisection
        };
        let best = (1..TRIAL_COUNT).map(run_trial).fold(run_trial(0), |best, trial| {
            if trial.compute_score() < best.compute_score() { trial } else { best }
        });
        [true, false].map(|side| {
            let indexes: Vec<_> =
                (0..self.nodes.len()).filter(|index| best.is_first[*index] == side).collect();
            Self {
                nodes: indexes.iter().map(|index| self.nodes[*index]).collect(),
                radio_graph: self.radio_graph.induce_subgraph(&indexes),
                cut_graph: self.cut_graph.induce_subgraph(&indexes),
            }
        })
    }

    /// Splits the part into at most `part_count` parts of similar size.
    fn split(self, part_count: usize) -> Vec<Self> {
        let part_count = part_count.min(self.nodes.len());
        if part_count <= 1 {
            return vec![self];
        }
        let [first, second] = self.bisect_part(Balance::for_parts(part_count));
        let share = (part_count * first.nodes.len()) as f64 / self.nodes.len() as f64;
        let first_count = (share.round() as usize).clamp(1, part_count - 1);
        first.split(first_count).into_iter().chain(second.split(part_count - first_count)).collect()
    }

    /// Splits the part into parts of even size, with at most `size_limit` devices each.
    fn split_within(self, size_limit: usize) -> Vec<Self> {
        if self.nodes.len() <= size_limit {
            return vec![self];
        }
        let balance = Balance::for_parts(count_parts(self.nodes.len(), size_limit));
        let sides = self.bisect_part(Balance { imbalance_scale: EVEN_IMBALANCE_SCALE, ..balance });
        sides.into_iter().flat_map(|side| side.split_within(size_limit)).collect()
    }

    /// Returns parts within `size_limit`, or else two sides that are split further: if those parts are more than
    /// `max_count`, or if a bottleneck lies between the sides, which even parts would straddle.
    fn split_level(self, size_limit: usize, max_count: usize) -> Vec<Self> {
        let (parts, sides) = (self.clone().split_within(size_limit), self.clone().split(2));
        let count_edges = |part: &Self| part.cut_graph.iterate_edges().count();
        let count_cut = |parts: &[Self]| count_edges(&self) - parts.iter().map(count_edges).sum::<usize>();
        let has_bottleneck = BOTTLENECK_FACTOR * count_cut(&sides) * (parts.len() - 1) <= count_cut(&parts);
        if has_bottleneck || parts.len() > max_count { sides } else { parts }
    }

    /// Returns the children of the part's zone, each with the most levels below it. A cell has none.
    fn split_zone(
        self,
        max_height: u32,
        size_limits: &[usize],
        settings: LayoutSettings,
    ) -> Vec<(Self, u32)> {
        let node_count = self.nodes.len();
        let (children, height) = match size_limits.iter().find(|limit| node_count > **limit) {
            Some(&limit) => {
                match choose_fan_out(count_parts(node_count, limit), u32::MAX, settings.fan_out) {
                    (1, _) => (self.split_level(limit, 2 * settings.fan_out), u32::MAX),
                    (_, child_count) => (self.split(child_count), u32::MAX),
                }
            }
            None => match choose_shape(node_count, max_height, settings) {
                (0, _) => return Vec::new(),
                (height, child_count) => (self.split(child_count), height - 1),
            },
        };
        children.into_iter().map(|child| (child, height)).collect()
    }
}

/// Returns the number of parts that leaves room for uneven sizes below `size_limit`, which `node_count` exceeds.
fn count_parts(node_count: usize, size_limit: usize) -> usize {
    ((node_count as f64 / (TARGET_FILL * size_limit as f64)).round() as usize).max(2)
}

/// Returns the most devices in a region and in a shard, unless every region is one shard.
fn list_size_limits(workflow: &Workflow, settings: LayoutSettings) -> Vec<usize> {
    let (region_limit, shard_limit) = (workflow.get_region_limit(), workflow.policy.shard_size as usize);
    let shard_limit =
        Some(shard_limit).filter(|limit| *limit > 0).map(|limit| limit.max(2 * settings.cell_size));
    shard_limit.filter(|limit| *limit < region_limit).map_or(Vec::new(), |limit| vec![region_limit, limit])
}

/// Returns the height of a tree with `leaf_count` leaves, and the number of its root's children.
fn choose_fan_out(leaf_count: usize, max_height: u32, fan_out: usize) -> (u32, usize) {
    let height =
        (1..max_height).find(|height| 2 * fan_out.pow(*height) >= leaf_count).unwrap_or(max_height.max(1));
    let child_count =
        (2..2 * fan_out).find(|count| (*count as f64 + 0.5).powi(height as i32) >= leaf_count as f64);
    (height, child_count.unwrap_or(2 * fan_out))
}

/// Returns the number of levels below a zone of `node_count` devices, and its number of children.
///
/// The cell size and the fan-out both stretch before a level is added.
fn choose_shape(node_count: usize, max_height: u32, settings: LayoutSettings) -> (u32, usize) {
    let LayoutSettings { cell_size, fan_out } = settings;
    let max_cell_size = if max_height == 0 { 2 * cell_size } else { 3 * cell_size / 2 };
    if node_count <= max_cell_size {
        return (0, 0);
    }
    choose_fan_out((node_count + cell_size / 2) / cell_size, max_height, fan_out)
}

/// Returns the zones in breadth-first order, without anchors. `radio_graph` must be connected.
pub(super) fn partition_mesh(
    radio_graph: &Graph,
    workflow: &Workflow,
    settings: LayoutSettings,
) -> Vec<Zone> {
    let root = Part {
        nodes: (0..radio_graph.get_node_count()).collect(),
        radio_graph: radio_graph.clone(),
        cut_graph: build_cut_graph(radio_graph, workflow),
    };
    let mut queue = std::collections::VecDeque::from([(root, u32::MAX)]);
    let (mut zones, size_limits) = (Vec::new(), list_size_limits(workflow, settings));
    while let Some((part, max_height)) = queue.pop_front() {
        let mut zone =
            Zone { members: part.nodes.iter().map(|node| NodeId(*node as u32)).collect(), ..Zone::default() };
        for child in part.split_zone(max_height, &size_limits, settings) {
            queue.push_back(child);
            zone.members = Vec::new();
            zone.children.push(ZoneId((zones.len() + queue.len()) as u32));
        }
        zones.push(zone);
    }
    zones
}
