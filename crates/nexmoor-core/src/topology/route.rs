//! A multicast tree and its encoding, which lets a relay forward without a search.
//!
//! The encoding lists the tree in preorder. A device is one byte: its index among its parent's neighbors, and flags.
//!
//! Invariant: a route holds each device at most once, so a relay sends at most one copy on each link.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use crate::{Mesh, NodeId};

const INDEX_MASK: u8 = 0x0f;
const IS_TARGET: u8 = 0x10;
const HAS_CHILD: u8 = 0x20;
const HAS_SIBLING: u8 = 0x40;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Hop {
    pub node: NodeId,
    parent: usize,
    /// The index of `node` among the parent's neighbors.
    neighbor_index: u8,
    is_target: bool,
    pub children: Vec<usize>,
}

/// The hops of a tree. The first is its root, and a parent precedes its children.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Route(Vec<Hop>);

impl Route {
    pub fn new(root: NodeId) -> Self {
        Self(vec![Hop { node: root, parent: 0, neighbor_index: 0, is_target: false, children: Vec::new() }])
    }

    pub fn get_hops(&self) -> &[Hop] {
        &self.0
    }

    fn add_hop(&mut self, mesh: &Mesh, parent: usize, neighbor_index: u8) -> Option<usize> {
        let node = mesh.get_peers(self.0[parent].node).get(usize::from(neighbor_index))?.node;
        let index = self.0.len();
        self.0[parent].children.push(index);
        self.0.push(Hop { node, parent, neighbor_index, is_target: false, children: Vec::new() });
        Some(index)
    }

    /// Adds the target at the end of `path`, and as much of the path as it takes to join the tree.
    pub fn add_path(&mut self, mesh: &Mesh, path: &[NodeId]) -> Option<()> {
        let find_hop = |(position, node)| Some((position, self.0.iter().position(|hop| hop.node == node)?));
        let (position, mut index) = path.iter().copied().enumerate().rev().find_map(find_hop)?;
        let mut rest = &path[position + 1..];
        while let Some(node) = rest.first() {
            index = self.add_hop(mesh, index, mesh.find_neighbor_index(self.0[index].node, *node)? as u8)?;
            // A path that returns to `node` continues from there.
            rest = &rest[rest.iter().rposition(|other| other == node)? + 1..];
        }
        self.0[index].is_target = true;
        Some(())
    }

    pub fn is_root_target(&self) -> bool {
        self.0[0].is_target
    }

    /// Returns the targets other than the root.
    pub fn list_targets(&self) -> Vec<NodeId> {
        self.0[1..].iter().filter(|hop| hop.is_target).map(|hop| hop.node).collect()
    }

    pub fn list_links<'a>(&'a self, mesh: &'a Mesh) -> impl Iterator<Item = u32> + 'a {
        let get_link =
            |hop: &Hop| mesh.get_peers(self.0[hop.parent].node)[usize::from(hop.neighbor_index)].link_index;
        self.0[1..].iter().map(get_link)
    }

    /// Returns the devices between `node` and the root.
    pub fn list_relays(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let parent = self.0.iter().find(|hop| hop.node == node).map(|hop| hop.parent);
        let ancestors = core::iter::successors(parent, |index| Some(self.0[*index].parent));
        ancestors.take_while(|index| *index != 0).map(|index| self.0[index].node)
    }

    fn compute_heights(&self) -> Vec<u32> {
        let mut heights = vec![0; self.0.len()];
        for (index, hop) in self.0.iter().enumerate().skip(1).rev() {
            heights[hop.parent] = heights[hop.parent].max(heights[index] + 1);
        }
        heights
    }

    /// Returns the hops to the farthest target.
    pub fn get_height(&self) -> u32 {
        self.compute_heights()[0]
    }

    /// Returns the neighbor index and the encoded subtree of each child of the root. The longest branch is first,
    /// since each copy delays the next by its airtime.
    pub fn encode_branches(&self) -> Vec<(usize, Vec<u8>)> {
        let encode_branch = |root: usize| {
            let (mut bytes, mut stack) = (Vec::new(), vec![(root, false)]);
            while let Some((index, has_sibling)) = stack.pop() {
                let Hop { neighbor_index, is_target, children, .. } = &self.0[index];
                let flags =
                    [(*is_target, IS_TARGET), (!children.is_empty(), HAS_CHILD), (has_sibling, HAS_SIBLING)];
                bytes.push(
                    flags
                        .iter()
                        .fold(*neighbor_index, |byte, (is_set, flag)| byte | (u8::from(*is_set) * flag)),
                );
                stack.extend(
                    children.iter().rev().enumerate().map(|(position, child)| (*child, position > 0)),
                );
            }
            (usize::from(self.0[root].neighbor_index), bytes)
        };
        let (mut children, heights) = (self.0[0].children.clone(), self.compute_heights());
        children.sort_by_key(|child| core::cmp::Reverse(heights[*child]));
        children.into_iter().map(encode_branch).collect()
    }

    /// Decodes a branch whose first device is `root`, unless it repeats a device.
    pub fn decode(mesh: &Mesh, root: NodeId, bytes: &[u8]) -> Option<Self> {
        let (first, rest) = bytes.split_first()?;
        let mut nodes = BTreeSet::from([root]);
        let (mut route, mut parents) =
            (Self::new(root), Vec::from_iter((first & HAS_CHILD != 0).then_some(0)));
        route.0[0].is_target = first & IS_TARGET != 0;
        for byte in rest {
            let parent = if byte & HAS_SIBLING != 0 { *parents.last()? } else { parents.pop()? };
            let index = route.add_hop(mesh, parent, byte & INDEX_MASK)?;
            nodes.insert(route.0[index].node).then_some(())?;
            route.0[index].is_target = byte & IS_TARGET != 0;
            parents.extend((byte & HAS_CHILD != 0).then_some(index));
        }
        parents.is_empty().then_some(route)
    }
}

/// Returns the path from `node` back to the source of an envelope, without loops.
pub(crate) fn decode_trail(mesh: &Mesh, node: NodeId, trail: &[u8]) -> Option<Vec<NodeId>> {
    let mut path = vec![node];
    for index in trail.iter().rev() {
        let previous = mesh.get_peers(*path.last()?).get(usize::from(*index))?.node;
        path.truncate(path.iter().position(|other| *other == previous).unwrap_or(usize::MAX));
        path.push(previous);
    }
    Some(path)
}
