//! Cut vertices and biconnected blocks, from an iterative depth-first search.

use crate::graph::Graph;

/// The dependence of a connected graph on single nodes. Its main block is the largest biconnected component.
pub(super) struct Blocks {
    /// For each node, how many others are outside the largest component once it is removed.
    pub(super) disconnected_counts: Vec<usize>,
    /// For each node, the node of the main block through which all its paths enter that block.
    entry_nodes: Vec<usize>,
    /// For each node, how many nodes the blocks between it and the main block add to that block.
    chain_sizes: Vec<usize>,
    /// For each node, the sum of the nodes that each cut vertex between it and the main block separates with it.
    chain_exposures: Vec<usize>,
}

/// A depth-first search tree. Each block has a head, its node nearest to the root, and the head has one child in it.
struct SearchTree {
    preorder: Vec<usize>,
    parents: Vec<usize>,
    subtree_sizes: Vec<usize>,
    /// For each node but the root, that child, for the block in which the node is not the head.
    block_starts: Vec<usize>,
    /// For each such child, its block's size without the head.
    block_sizes: Vec<usize>,
}

impl SearchTree {
    fn build(graph: &Graph, root: usize) -> Self {
        let node_count = graph.get_node_count();
        let (mut preorder, mut parents) = (vec![root], vec![root; node_count]);
        let mut depths = vec![usize::MAX; node_count];
        depths[root] = 0;
        let mut stack = vec![(root, graph.get_edges(root).iter())];
        while let Some((node, edges)) = stack.last_mut() {
            if let Some(&(next, _)) = edges.find(|edge| depths[edge.0] == usize::MAX) {
                (parents[next], depths[next]) = (*node, depths[*node] + 1);
                preorder.push(next);
                stack.push((next, graph.get_edges(next).iter()));
            } else {
                stack.pop();
            }
        }
        let (mut lowest_depths, mut subtree_sizes) = (depths.clone(), vec![1; node_count]);
        for &node in preorder[1..].iter().rev() {
            lowest_depths[node] =
                graph.get_edges(node).iter().map(|edge| depths[edge.0]).fold(lowest_depths[node], usize::min);
            lowest_depths[parents[node]] = lowest_depths[parents[node]].min(lowest_depths[node]);
            subtree_sizes[parents[node]] += subtree_sizes[node];
        }
        let (mut block_starts, mut block_sizes) = (vec![root; node_count], vec![0; node_count]);
        for &node in &preorder[1..] {
            let parent = parents[node];
            block_starts[node] =
                if lowest_depths[node] >= depths[parent] { node } else { block_starts[parent] };
            block_sizes[block_starts[node]] += 1;
        }
        Self { preorder, parents, subtree_sizes, block_starts, block_sizes }
    }

    fn find_largest_block(&self) -> usize {
        (0..self.block_sizes.len()).max_by_key(|start| self.block_sizes[*start]).unwrap_or(0)
    }
}

impl Blocks {
    pub(super) fn find(graph: &Graph) -> Self {
        let node_count = graph.get_node_count();
        let root = SearchTree::build(graph, 0).find_largest_block();
        let tree = SearchTree::build(graph, root);
        let root_blocks = (0..node_count).filter(|start| tree.parents[*start] == root);
        let main_block = root_blocks.max_by_key(|start| tree.block_sizes[*start]);

        let (mut separated_sums, mut separated_maximums) = (vec![0; node_count], vec![0; node_count]);
        let (mut entry_nodes, mut chain_sizes) = ((0..node_count).collect::<Vec<_>>(), vec![0; node_count]);
        let mut chain_exposures = vec![0; node_count];
        for &node in &tree.preorder[1..] {
            let start = tree.block_starts[node];
            let head = tree.parents[start];
            if start == node {
                separated_sums[head] += tree.subtree_sizes[node];
                separated_maximums[head] = tree.subtree_sizes[node].max(separated_maximums[head]);
            }
            if Some(start) != main_block {
                entry_nodes[node] = entry_nodes[head];
                chain_sizes[node] = chain_sizes[head] + tree.block_sizes[start];
                chain_exposures[node] = chain_exposures[head] + tree.subtree_sizes[start];
            }
        }
        let count_disconnected =
            |(sum, maximum): (usize, usize)| node_count - 1 - maximum.max(node_count - 1 - sum);
        let disconnected_counts =
            separated_sums.into_iter().zip(separated_maximums).map(count_disconnected).collect();
        Self { disconnected_counts, entry_nodes, chain_sizes, chain_exposures }
    }

    /// Returns the number of pairs of a cut vertex and a node that its failure disconnects.
    pub(super) fn count_exposure(&self) -> usize {
        self.disconnected_counts.iter().sum()
    }

    /// Returns about how much a new edge between `ends` lowers [`Self::count_exposure`].
    pub(super) fn estimate_exposure_gain(&self, ends: [usize; 2]) -> usize {
        if self.count_protected(ends) > 0 {
            self.chain_exposures[ends[0]] + self.chain_exposures[ends[1]]
        } else {
            0
        }
    }

    /// Returns how many nodes a new edge between `ends` adds to the main block.
    pub(super) fn count_protected(&self, ends: [usize; 2]) -> usize {
        let closes_cycle = self.entry_nodes[ends[0]] != self.entry_nodes[ends[1]];
        if closes_cycle { self.chain_sizes[ends[0]] + self.chain_sizes[ends[1]] } else { 0 }
    }
}
