//! Chooses the links to keep where devices have more than [`MAX_NEIGHBOR_COUNT`] neighbors.
//!
//! The cheapest links alone would disconnect dense farms, since the links between farms are the worst. So a few
//! edge-disjoint spanning forests come first, and the cheapest other links fill the remaining capacity.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Link, MAX_NEIGHBOR_COUNT};

use crate::RADIO_PROFILES;
use crate::graph::DisjointSets;

/// Every cut of the mesh keeps this many of its links, as far as the neighbor limit allows.
const FOREST_COUNT: usize = 3;
/// A forest raises the degree limit in these steps, so that a device is filled only by links without an alternative.
const DEGREE_LIMITS: [usize; 4] =
    [MAX_NEIGHBOR_COUNT / 4, MAX_NEIGHBOR_COUNT / 2, 3 * MAX_NEIGHBOR_COUNT / 4, MAX_NEIGHBOR_COUNT];

/// Returns the kept links in their given order, and the indexes of the devices that had too many.
pub(super) fn prune_links(device_count: usize, links: &[Link]) -> (Vec<Link>, Vec<usize>) {
    let get_ends = |index: usize| links[index].nodes.map(NodeId::to_index);
    let mut listed_degrees = vec![0; device_count];
    (0..links.len()).flat_map(get_ends).for_each(|node| listed_degrees[node] += 1);
    let exceeds_limit = |node: &usize| listed_degrees[*node] > MAX_NEIGHBOR_COUNT;

    // Links that are kept in any case come first, so that the forests use no capacity where those suffice.
    let mut omitted: Vec<usize> = (0..links.len()).collect();
    omitted.sort_by_cached_key(|index| {
        (
            get_ends(*index).iter().any(exceeds_limit),
            RADIO_PROFILES[0].1.estimate_link_cost_us(&links[*index]),
        )
    });
    let (mut degrees, mut is_kept) = (vec![0; device_count], vec![false; links.len()]);
    let mut keep_links = |degree_limit: usize, accept_link: &mut dyn FnMut([usize; 2]) -> bool| {
        omitted.retain(|&index| {
            let ends = get_ends(index);
            if ends.iter().all(|node| degrees[*node] < degree_limit || !exceeds_limit(node))
                && accept_link(ends)
            {
                ends.iter().for_each(|node| degrees[*node] += 1);
                is_kept[index] = true;
            }
            !is_kept[index]
        });
    };
    for _ in 0..FOREST_COUNT {
        let mut sets = DisjointSets::new(device_count);
        DEGREE_LIMITS.into_iter().for_each(|limit| keep_links(limit, &mut |ends| sets.merge_sets(ends)));
    }
    keep_links(MAX_NEIGHBOR_COUNT, &mut |_| true);
    let kept = links.iter().zip(is_kept).filter_map(|(link, is_kept)| is_kept.then_some(*link));
    (kept.collect(), (0..device_count).filter(exceeds_limit).collect())
}
