//! Which devices stay connected after a loss.

use std::collections::BTreeSet;

use nexmoor_core::{Mesh, NodeId};

/// Returns the largest connected set of devices without the `dead` ones.
pub fn find_survivors(mesh: &Mesh, dead: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let (mut visited, mut largest) = (dead.clone(), Vec::new());
    for start in mesh.get_nodes() {
        let (mut component, mut index) = (Vec::from_iter(visited.insert(start).then_some(start)), 0);
        while let Some(&node) = component.get(index) {
            let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
            component.extend(neighbors.filter(|neighbor| visited.insert(*neighbor)));
            index += 1;
        }
        if component.len() > largest.len() {
            largest = component;
        }
    }
    largest.into_iter().collect()
}
