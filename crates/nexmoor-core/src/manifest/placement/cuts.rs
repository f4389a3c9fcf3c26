//! Finds few devices whose loss takes many members with it, since those lie behind them.
//!
//! Vertex-disjoint paths lead from the members to the distant devices. A member that gets no path shares a small vertex cut with others
//! (Menger's theorem). The search may miss a cut, but each one that it finds is evaluated exactly.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec;
use alloc::vec::Vec;
use core::cell::RefCell;

use crate::{Mesh, NodeId};

/// The mesh is to survive the loss of any this many devices.
pub(super) const TOLERATED_LOSS_COUNT: usize = 5;
/// For each search, the percentage of the devices, nearest first, within which it looks for a cut.
const SEARCH_PERCENTS: [usize; 3] = [34, 60, 85];
/// Those percentages refer to at most this many devices.
pub(super) const MAX_SEARCH_NODE_COUNT: usize = 1500;
/// A farm that holds no member is tested if it has one of this many devices nearest to one.
pub(super) const FARM_SEARCH_NODE_COUNT: usize = 250;

/// Given which devices stay connected, returns how many more must fail to disable some committees.
pub(super) type Margin<'a> = dyn Fn(&dyn Fn(NodeId) -> bool) -> usize + 'a;

/// The devices that have not failed, and their links.
pub(super) struct LiveGraph<'a> {
    pub mesh: &'a Mesh,
    is_live: Vec<bool>,
    /// Which devices stay connected without a farm, or `None` if those are no `quorum`.
    farm_survivors: RefCell<BTreeMap<&'a str, Option<Vec<bool>>>>,
}

/// How easily some committees are disabled while a `quorum` of the devices stays connected. The default is the best.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Exposure {
    /// Whether the loss of one farm does it.
    pub depends_on_farm: bool,
    /// How many devices fewer than `TOLERATED_LOSS_COUNT + 1` do it.
    pub shortfall: usize,
}

impl Exposure {
    /// Returns whether this exposure is worth longer routes than those with the `compact` one. Five devices in place of four are not,
    /// since either is within the tolerated loss.
    pub fn justifies_spreading(self, compact: Self) -> bool {
        self < compact && (self.shortfall == 0 || compact.depends_on_farm || compact.shortfall > 2)
    }
}

/// A device has an entry and an exit, between which one path fits. `true` is the exit.
type Port = (NodeId, bool);

/// Vertex-disjoint paths from members to any device outside `inner`.
#[derive(Clone)]
pub(super) struct Paths<'a, 'b> {
    graph: &'a LiveGraph<'b>,
    is_inner: Vec<bool>,
    /// For each device on a path, its predecessor. The first device of a path names itself.
    predecessors: Vec<Option<NodeId>>,
}

impl<'a, 'b> Paths<'a, 'b> {
    pub fn new(graph: &'a LiveGraph<'b>, inner: &[NodeId]) -> Self {
        let mut is_inner = vec![false; graph.is_live.len()];
        inner.iter().for_each(|node| is_inner[node.to_index()] = true);
        Self { graph, predecessors: vec![None; is_inner.len()], is_inner }
    }

    /// Adds a path from one of `sources`, for which it may reroute the others. Otherwise returns the cut that is nearest to them.
    /// With `is_exit`, any number of paths may begin at one source, and the cut contains no source.
    pub fn add_path(&mut self, sources: &[NodeId], is_exit: bool) -> Result<(), Vec<NodeId>> {
        let get_index = |(node, is_exit): Port| 2 * node.to_index() + usize::from(is_exit);
        let mut parents: Vec<Option<Port>> = vec![None; 2 * self.is_inner.len()];
        let mut queue = VecDeque::from_iter(sources.iter().map(|node| ((*node, is_exit), (*node, is_exit))));
        while let Some((port @ (node, is_exit), parent)) = queue.pop_front() {
            if parents[get_index(port)].is_some() {
                continue;
            }
            parents[get_index(port)] = Some(parent);
            if !self.is_inner[node.to_index()] {
                let trail = core::iter::successors(Some(port), |port| {
                    parents[get_index(*port)].filter(|parent| parent != port)
                });
                for entry @ (node, _) in trail.filter(|(_, is_exit)| !is_exit) {
                    let parent = parents[get_index(entry)].filter(|parent| *parent != (node, true));
                    self.predecessors[node.to_index()] = parent.map(|(previous, _)| previous);
                }
                return Ok(());
            }
            let predecessor = self.predecessors[node.to_index()];
            if is_exit {
                let entries = self.graph.list_neighbors(node).chain(predecessor.map(|_| node));
                queue.extend(entries.map(|next| ((next, false), port)));
            } else if predecessor != Some(node) {
                queue.push_back(((predecessor.unwrap_or(node), true), port));
            }
        }
        let is_reached = |port| parents[get_index(port)].is_some();
        Err(self
            .graph
            .mesh
            .get_nodes()
            .filter(|node| is_reached((*node, false)) && !is_reached((*node, true)))
            .collect())
    }
}

impl<'a> LiveGraph<'a> {
    pub fn new(mesh: &'a Mesh, is_failed: impl Fn(NodeId) -> bool) -> Self {
        Self {
            mesh,
            is_live: mesh.get_nodes().map(|node| !is_failed(node)).collect(),
            farm_survivors: RefCell::default(),
        }
    }

    fn list_neighbors(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.mesh
            .get_neighbors(node)
            .iter()
            .map(|neighbor| neighbor.node)
            .filter(|node| self.is_live[node.to_index()])
    }

    /// Returns the `count` live devices that are nearest to `start`.
    pub fn list_nearest(&self, start: NodeId, count: usize) -> Vec<NodeId> {
        let mut nodes = self.list_component(start, &mut self.is_live.clone(), count);
        nodes.truncate(count);
        nodes
    }

    /// Returns the devices that `start` reaches through those with `is_open`, nearest first, and clears their flags.
    /// The search stops once it has found `count` devices.
    fn list_component(&self, start: NodeId, is_open: &mut [bool], count: usize) -> Vec<NodeId> {
        let (mut nodes, mut index) =
            (Vec::from_iter(core::mem::take(&mut is_open[start.to_index()]).then_some(start)), 0);
        while let Some(&node) = nodes.get(index).filter(|_| nodes.len() < count) {
            nodes.extend(
                self.list_neighbors(node).filter(|next| core::mem::take(&mut is_open[next.to_index()])),
            );
            index += 1;
        }
        nodes
    }

    /// Returns which devices stay connected without the `lost` ones, and how many of them the mesh's `quorum` can spare.
    /// `None` says that no side has that quorum.
    pub fn find_survivors(&self, lost: impl IntoIterator<Item = NodeId>) -> Option<(Vec<bool>, usize)> {
        let mut is_open = self.is_live.clone();
        lost.into_iter().for_each(|node| is_open[node.to_index()] = false);
        let largest = self
            .mesh
            .get_nodes()
            .map(|node| self.list_component(node, &mut is_open, usize::MAX))
            .max_by_key(Vec::len)?;
        let quorum = self.mesh.get_policy().quorum * self.mesh.get_node_count() as f64;
        let spare_count = Some(largest.len() as f64 - quorum + 1e-9).filter(|count| *count >= 0.0)?;
        largest.iter().for_each(|node| is_open[node.to_index()] = true);
        Some((is_open, spare_count as usize))
    }

    /// Returns the cuts of tolerated size around `start` behind which several of `members` lie.
    pub fn list_shared_cuts(&self, start: NodeId, members: &[NodeId]) -> Vec<Vec<NodeId>> {
        let (nearest, mut cuts) = (self.list_nearest(start, MAX_SEARCH_NODE_COUNT), Vec::new());
        for percent in SEARCH_PERCENTS {
            let inner = &nearest[..nearest.len() * percent / 100];
            let mut paths = Paths::new(self, inner);
            let mut blocked = Vec::new();
            for member in inner.iter().filter(|node| members.contains(node)) {
                let Err(own_cut) = paths.add_path(&[*member], false) else { continue };
                blocked.push(*member);
                cuts.extend([own_cut].into_iter().chain(paths.add_path(&blocked, false).err()));
            }
        }
        crate::ids::collect_unique_ids(cuts.into_iter().filter(|cut| cut.len() <= TOLERATED_LOSS_COUNT))
    }

    /// Returns the fewest devices around `start` that the search finds to use up `margin` and to leave a `quorum`, or
    /// else `TOLERATED_LOSS_COUNT + 1`. `margin` concerns `members`.
    fn count_critical_devices(&self, start: NodeId, members: &[NodeId], margin: &Margin<'_>) -> usize {
        self.list_shared_cuts(start, members).iter().fold(TOLERATED_LOSS_COUNT + 1, |least, cut| {
            let count = (cut.len() < least).then(|| self.evaluate_cut(cut, margin)).flatten();
            least.min(count.unwrap_or(least))
        })
    }

    /// Returns the exposure of `members`, whose `margin` is given. It searches for cuts around each of `starts`, and tests
    /// the farms of the members and those near the first start.
    pub fn measure_exposure(&self, members: &[NodeId], starts: &[NodeId], margin: &Margin<'_>) -> Exposure {
        let get_farm = |node: NodeId| self.mesh.get_manifest().devices[node.to_index()].group.as_str();
        let nearest = self.list_nearest(starts[0], FARM_SEARCH_NODE_COUNT).into_iter();
        let farms = BTreeSet::from_iter(nearest.chain(members.iter().copied()).map(get_farm));
        let is_fatal = |farm| {
            let find_survivors =
                || Some(self.find_survivors(self.mesh.get_nodes().filter(|node| get_farm(*node) == farm))?.0);
            let mut cache = self.farm_survivors.borrow_mut();
            cache
                .entry(farm)
                .or_insert_with(find_survivors)
                .as_ref()
                .is_some_and(|survivors| margin(&|node| survivors[node.to_index()]) == 0)
        };
        let counts = starts.iter().map(|start| self.count_critical_devices(*start, members, margin));
        Exposure {
            depends_on_farm: farms.into_iter().any(is_fatal),
            shortfall: counts.map(|count| TOLERATED_LOSS_COUNT + 1 - count).max().unwrap_or(0),
        }
    }

    /// Returns the size of `cut` plus the remaining `margin`, unless that loss leaves no `quorum`.
    fn evaluate_cut(&self, cut: &[NodeId], margin: &Margin<'_>) -> Option<usize> {
        let (is_connected, spare_count) = self.find_survivors(cut.iter().copied())?;
        let further_count = margin(&|node| is_connected[node.to_index()]);
        (further_count <= spare_count).then_some(cut.len() + further_count)
    }
}
