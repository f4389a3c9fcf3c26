//! Rates how much one failed relay can lengthen each device's route to the root.

use crate::graph::{Graph, Search};

/// A detour that a search of this many devices does not find counts as `MISSING_DETOUR_HOP_COUNT` hops.
const MAX_DETOUR_VISITS: usize = 2000;
const MISSING_DETOUR_HOP_COUNT: f64 = 30.0;

/// Returns for each device the root of the sum of squares of the detours around the relays between it and `root`, in
/// microseconds. One long detour, as around the only link between two farms, outweighs many short ones.
pub(super) fn compute_detour_risks(graph: &Graph, root: usize, hop_us: f64) -> Vec<f64> {
    let (mut tree, mut search) = (Search::new(graph), Search::new(graph));
    let visits: Vec<(usize, u64)> = tree.visit_nearest(root, None).collect();
    let (distances, mut risks) = (graph.compute_distances(root), vec![0.0f64; graph.get_node_count()]);
    for (node, distance) in visits {
        let Some(relay) = tree.trace_path(node).nth(1) else { continue };
        let mut reached = search.visit_nearest(node, Some(relay)).take(MAX_DETOUR_VISITS);
        // The route of a device that is nearer to the root than the relay cannot pass the relay.
        let detour_us = match reached.find(|(other, _)| distances[*other] < distances[relay]) {
            Some((other, length)) => (length + distances[other] - distance) as f64,
            None => MISSING_DETOUR_HOP_COUNT * hop_us,
        };
        risks[node] = libm::hypot(risks[relay], detour_us);
    }
    risks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accumulates_the_detours_along_a_route() {
        // A ring of 0 to 5, with 6 attached to 2.
        let ring = (0..6).map(|node| (node, (node + 1) % 6, 10));
        let risks = compute_detour_risks(&Graph::from_edges(7, ring.chain([(2, 6, 10)])), 0, 10.0);
        assert_eq!((risks[1], risks[2]), (0.0, 20.0));
        assert_eq!(risks[6], libm::hypot(20.0, MISSING_DETOUR_HOP_COUNT * 10.0));
    }
}
