//! An undirected weighted graph and its traversals. Nodes are indexes from 0.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use nexmoor_core::manifest::{Link, Radio};

/// Adjacency lists of (neighbor, weight), in compressed form.
#[derive(Clone, Debug)]
pub(crate) struct Graph {
    offsets: Vec<usize>,
    edges: Vec<(usize, u64)>,
}

impl Graph {
    /// Builds a graph from undirected edges. Parallel edges are summed, and loops are dropped.
    pub(crate) fn from_edges(
        node_count: usize,
        edges: impl IntoIterator<Item = (usize, usize, u64)>,
    ) -> Self {
        let edges = edges.into_iter().filter(|(first, second, _)| first != second);
        let mut arcs: Vec<_> = edges
            .flat_map(|(first, second, weight)| [(first, second, weight), (second, first, weight)])
            .collect();
        arcs.sort_unstable();
        let mut graph = Self { offsets: vec![0; node_count + 1], edges: Vec::with_capacity(arcs.len()) };
        for parallel in arcs.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            graph.offsets[parallel[0].0 + 1] += 1;
            graph.edges.push((parallel[0].1, parallel.iter().map(|arc| arc.2).sum()));
        }
        (0..node_count).for_each(|node| graph.offsets[node + 1] += graph.offsets[node]);
        graph
    }

    /// Builds the radio graph, whose weights are the agents' route costs in microseconds.
    pub(crate) fn from_links(node_count: usize, links: &[Link], radio: &Radio) -> Self {
        let convert = |link: &Link| {
            (link.nodes[0].to_index(), link.nodes[1].to_index(), radio.estimate_link_cost_us(link).into())
        };
        Self::from_edges(node_count, links.iter().map(convert))
    }

    pub(crate) fn get_node_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the neighbors of `node`, ascending, with their weights.
    pub(crate) fn get_edges(&self, node: usize) -> &[(usize, u64)] {
        &self.edges[self.offsets[node]..self.offsets[node + 1]]
    }

    /// Returns every edge once, with its lower node first.
    pub(crate) fn iterate_edges(&self) -> impl Iterator<Item = (usize, usize, u64)> {
        (0..self.get_node_count()).flat_map(move |node| {
            self.get_edges(node)
                .iter()
                .filter(move |edge| node < edge.0)
                .map(move |edge| (node, edge.0, edge.1))
        })
    }

    /// Returns the mean weight of an edge, and at least 1.
    pub(crate) fn compute_mean_weight(&self) -> f64 {
        (self.edges.iter().map(|edge| edge.1).sum::<u64>() / self.edges.len().max(1) as u64).max(1) as f64
    }

    /// Returns the connected components of the nodes that satisfy `is_included`, each starting with its lowest node.
    pub(crate) fn find_components(&self, is_included: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let mut is_visited: Vec<bool> = (0..self.get_node_count()).map(|node| !is_included(node)).collect();
        let mut components = Vec::new();
        for start in 0..self.get_node_count() {
            if std::mem::replace(&mut is_visited[start], true) {
                continue;
            }
            let (mut component, mut next_index) = (vec![start], 0);
            while let Some(&node) = component.get(next_index) {
                let neighbors = self.get_edges(node).iter().map(|edge| edge.0);
                component.extend(neighbors.filter(|other| !std::mem::replace(&mut is_visited[*other], true)));
                next_index += 1;
            }
            components.push(component);
        }
        components
    }

    /// Returns the subgraph on `nodes`, which must be ascending. Its node `k` is `nodes[k]`.
    pub(crate) fn induce_subgraph(&self, nodes: &[usize]) -> Self {
        let mut subgraph = Self { offsets: vec![0], edges: Vec::new() };
        for node in nodes {
            let edges = self.get_edges(*node).iter();
            subgraph.edges.extend(
                edges.filter_map(|(other, weight)| Some((nodes.binary_search(other).ok()?, *weight))),
            );
            subgraph.offsets.push(subgraph.edges.len());
        }
        subgraph
    }

    /// Returns each node's distance from `source`, or `u64::MAX` if there is no path.
    pub(crate) fn compute_distances(&self, source: usize) -> Vec<u64> {
        let mut search = Search::new(self);
        search.visit_nearest(source).for_each(drop);
        search.distances
    }
}

/// A union-find structure over node indexes.
pub(crate) struct DisjointSets {
    parents: Vec<usize>,
}

impl DisjointSets {
    pub(crate) fn new(node_count: usize) -> Self {
        Self { parents: (0..node_count).collect() }
    }

    fn find_root(&mut self, mut node: usize) -> usize {
        while self.parents[node] != node {
            self.parents[node] = self.parents[self.parents[node]];
            node = self.parents[node];
        }
        node
    }

    /// Merges the sets of two nodes, and returns whether they were different.
    pub(crate) fn merge_sets(&mut self, nodes: [usize; 2]) -> bool {
        let [first, second] = nodes.map(|node| self.find_root(node));
        self.parents[first.max(second)] = first.min(second);
        first != second
    }
}

/// Dijkstra's algorithm with reusable buffers, so that a search costs only as much as it visits.
pub(crate) struct Search<'a> {
    graph: &'a Graph,
    distances: Vec<u64>,
    predecessors: Vec<usize>,
    reached: Vec<usize>,
    queue: BinaryHeap<Reverse<(u64, usize)>>,
}

impl<'a> Search<'a> {
    pub(crate) fn new(graph: &'a Graph) -> Self {
        let node_count = graph.get_node_count();
        Self {
            graph,
            distances: vec![u64::MAX; node_count],
            predecessors: vec![0; node_count],
            reached: Vec::new(),
            queue: BinaryHeap::new(),
        }
    }

    fn reach_node(&mut self, node: usize, predecessor: usize, distance: u64) {
        if distance < self.distances[node] {
            (self.distances[node], self.predecessors[node]) = (distance, predecessor);
            self.reached.push(node);
            self.queue.push(Reverse((distance, node)));
        }
    }

    fn start_search(&mut self, source: usize) {
        self.reached.drain(..).for_each(|node| self.distances[node] = u64::MAX);
        self.queue.clear();
        self.reach_node(source, source, 0);
    }

    fn visit_next(&mut self) -> Option<(usize, u64)> {
        loop {
            let Reverse((distance, node)) = self.queue.pop()?;
            if distance == self.distances[node] {
                for &(other, weight) in self.graph.get_edges(node) {
                    self.reach_node(other, node, distance + weight);
                }
                return Some((node, distance));
            }
        }
    }

    /// Yields nodes with their distances from `source`, nearest first.
    pub(crate) fn visit_nearest(&mut self, source: usize) -> impl Iterator<Item = (usize, u64)> {
        self.start_search(source);
        std::iter::from_fn(move || self.visit_next())
    }

    /// Returns the shortest path from a visited `node` back to the last search's source, without the source.
    pub(crate) fn trace_path(&self, node: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(node), |node| Some(self.predecessors[*node]))
            .take_while(|node| self.distances[*node] > 0)
    }
}
