//! Selects the links of a site survey that devices with too many neighbors keep.
//!
//! The cheapest links alone would disconnect dense farms, since the links between farms are the worst. So a spanning
//! forest holds the mesh's best paths, two more give each cut spare links, and the cheapest others fill the rest.
//! Within a forest, a device that is filling up takes a link only if the alternatives cost a multiple of it.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Link, MAX_NEIGHBOR_COUNT};

use crate::RADIO_PROFILES;
use crate::graph::DisjointSets;

/// Every cut of the mesh keeps this many of its links, as far as the neighbor limit allows.
const FOREST_COUNT: usize = 3;
/// Pairs of a degree limit, and the factor on the cost of a link that keeps both of its ends within that limit.
const DEGREE_STEPS: [(usize, f64); 4] = [
    (MAX_NEIGHBOR_COUNT / 4, 1.0),
    (MAX_NEIGHBOR_COUNT / 2, 1.5),
    (3 * MAX_NEIGHBOR_COUNT / 4, 2.0),
    (MAX_NEIGHBOR_COUNT, 2.5),
];
/// The first forest also takes links beyond the limit, and then exchanges the device's least needed ones.
const EXCESS_STEP: (usize, f64) = (usize::MAX, 3.0);

struct Selection {
    /// The ends and the cost of each link.
    links: Vec<([usize; 2], f64)>,
    /// The indexes of `links` by ascending cost.
    order: Vec<usize>,
    /// Whether the survey lists too many neighbors for each device.
    is_pruned: Vec<bool>,
    degrees: Vec<usize>,
    is_kept: Vec<bool>,
}

impl Selection {
    fn set_kept(&mut self, index: usize, is_kept: bool) {
        self.is_kept[index] = is_kept;
        for node in self.links[index].0 {
            self.degrees[node] = if is_kept { self.degrees[node] + 1 } else { self.degrees[node] - 1 };
        }
    }

    fn can_add_link(&self, index: usize, degree_limit: usize) -> bool {
        let has_capacity = |node: &usize| self.degrees[*node] < degree_limit || !self.is_pruned[*node];
        !self.is_kept[index] && self.links[index].0.iter().all(has_capacity)
    }

    /// Keeps a spanning forest of the omitted links.
    fn add_forest(&mut self, steps: &[(usize, f64)]) {
        let candidates = self.order.iter().flat_map(|index| steps.iter().map(move |step| (*index, *step)));
        let mut candidates = Vec::from_iter(
            candidates.map(|(index, (limit, factor))| (self.links[index].1 * factor, index, limit)),
        );
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut sets = DisjointSets::new(self.degrees.len());
        for (_, index, degree_limit) in candidates {
            if self.can_add_link(index, degree_limit) && sets.merge_sets(self.links[index].0) {
                self.set_kept(index, true);
            }
        }
    }

    /// Brings `node` within the limit in the first forest. The cheapest links between its subtrees replace its own.
    fn exchange_excess_links(&mut self, node: usize) {
        let (own, others): (Vec<usize>, Vec<usize>) =
            self.order.iter().partition(|index| self.links[**index].0.contains(&node));
        let own = Vec::from_iter(own.into_iter().filter(|index| self.is_kept[*index]));
        own.iter().for_each(|index| self.set_kept(*index, false));
        let mut sets = DisjointSets::new(self.degrees.len());
        for index in others.iter().filter(|index| self.is_kept[**index]) {
            sets.merge_sets(self.links[*index].0);
        }
        let mut is_own_end = vec![false; self.degrees.len()];
        own.iter().flat_map(|index| self.links[*index].0).for_each(|end| is_own_end[end] = true);
        let mut excess_count = own.len() - MAX_NEIGHBOR_COUNT;
        for index in others {
            // A neighbor of `node` reserves its capacity for the link that may return.
            let has_capacity =
                |end: &usize| self.degrees[*end] + usize::from(is_own_end[*end]) < MAX_NEIGHBOR_COUNT;
            let ends = self.links[index].0;
            if excess_count > 0 && ends.iter().all(has_capacity) && sets.merge_sets(ends) {
                self.set_kept(index, true);
                excess_count -= 1;
            }
        }
        for index in own {
            if self.degrees[node] < MAX_NEIGHBOR_COUNT && sets.merge_sets(self.links[index].0) {
                self.set_kept(index, true);
            }
        }
    }
}

/// Returns the kept links in their given order, and the indexes of the devices that had too many.
pub(super) fn prune_links(device_count: usize, links: &[Link]) -> (Vec<Link>, Vec<usize>) {
    let mut listed_degrees = vec![0; device_count];
    links.iter().flat_map(|link| link.nodes).for_each(|node| listed_degrees[node.to_index()] += 1);
    let is_pruned = Vec::from_iter(listed_degrees.iter().map(|degree| *degree > MAX_NEIGHBOR_COUNT));
    let pruned_nodes = Vec::from_iter((0..device_count).filter(|node| is_pruned[*node]));
    if pruned_nodes.is_empty() {
        return (links.to_vec(), pruned_nodes);
    }
    let get_cost = |link: &Link| f64::from(RADIO_PROFILES[0].1.estimate_link_cost_us(link));
    let costs = Vec::from_iter(links.iter().map(|link| (link.nodes.map(NodeId::to_index), get_cost(link))));
    let mut order = Vec::from_iter(0..links.len());
    order.sort_by(|a, b| costs[*a].1.total_cmp(&costs[*b].1));
    let (degrees, is_kept) = (vec![0; device_count], vec![false; links.len()]);
    let mut selection = Selection { links: costs, order, is_pruned, degrees, is_kept };

    selection.add_forest(&[&DEGREE_STEPS[..], &[EXCESS_STEP]].concat());
    for node in &pruned_nodes {
        if selection.degrees[*node] > MAX_NEIGHBOR_COUNT {
            selection.exchange_excess_links(*node);
        }
    }
    (1..FOREST_COUNT).for_each(|_| selection.add_forest(&DEGREE_STEPS));
    for index in selection.order.clone() {
        if selection.can_add_link(index, MAX_NEIGHBOR_COUNT) {
            selection.set_kept(index, true);
        }
    }
    let kept = links.iter().zip(selection.is_kept).filter_map(|(link, is_kept)| is_kept.then_some(*link));
    (kept.collect(), pruned_nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Prunes the survey of a mast 0, a ring of 18 around it and a farm of five, whose only good link is 0-19.
    fn prune_survey(ring_loss: f32, farm_link_loss: f32) -> Vec<Link> {
        let create_link =
            |first, second, loss| Link { nodes: [NodeId(first), NodeId(second)], loss, delay_ms: 30.0 };
        let mut links = Vec::from_iter((1..19).map(|node| create_link(0, node, 0.0)));
        links.extend((1..19).map(|node| create_link(node, node % 18 + 1, ring_loss)));
        links.extend(
            (19..24).flat_map(|first| (first + 1..24).map(move |second| create_link(first, second, 0.1))),
        );
        links.push(create_link(0, 19, farm_link_loss));
        links.extend((1..4).map(|node| create_link(node, node + 19, 0.97)));
        prune_links(24, &links).0
    }

    #[test]
    fn the_best_path_to_a_farm_outlasts_better_links_that_have_alternatives() {
        for (ring_loss, farm_link_loss) in [(0.1, 0.1), (0.0, 0.7), (0.6, 0.1), (0.7, 0.75), (0.8, 0.8)] {
            let (kept, mut sets) = (prune_survey(ring_loss, farm_link_loss), DisjointSets::new(24));
            let usable = kept.iter().filter(|link| link.loss < 0.9);
            assert_eq!(usable.filter(|link| sets.merge_sets(link.nodes.map(NodeId::to_index))).count(), 23);
            assert_eq!(kept.iter().filter(|link| link.nodes[0] == NodeId(0)).count(), MAX_NEIGHBOR_COUNT);
        }
    }
}
