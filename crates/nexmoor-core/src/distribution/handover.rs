//! What a switch waits for if the next manifest continues the stages' state, which only the running log can save.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use crate::manifest::Committee;
use crate::{Manifest, Mesh, NodeId};

/// When this device has stored a manifest that continues the state of the running log. That log may decide a binding round
/// of which an outage keeps this device unaware.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StateHandover {
    /// This boot has stored it.
    Started,
    /// An earlier boot has stored the manifest, so the other devices may switch at any time.
    Resumed,
}

fn list_directed_links(manifest: &Manifest) -> BTreeSet<[Option<NodeId>; 2]> {
    let links = manifest.links.iter().map(|link| link.nodes.map(Some));
    links.flat_map(|[first, second]| [[first, second], [second, first]]).collect()
}

/// Returns whether `next` gives `node` a neighbor that it lacks in `mesh`.
pub(crate) fn has_new_neighbor(mesh: &Mesh, next: &Manifest, node: NodeId) -> bool {
    let next_nodes = mesh.get_manifest().map_nodes(next);
    let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| next_nodes[neighbor.node.to_index()]);
    let present = BTreeSet::from_iter(neighbors);
    let mut links = list_directed_links(next).into_iter();
    links.any(|[first, second]| first == next_nodes[node.to_index()] && !present.contains(&second))
}

/// Returns whether the links that `next` keeps connect `node` to a member of `council`, and with the retired members to a
/// quorum. Otherwise no neighbor might tell it that the state is saved.
pub(crate) fn can_follow_council(mesh: &Mesh, next: &Manifest, node: NodeId, council: &Committee) -> bool {
    let next_nodes = mesh.get_manifest().map_nodes(next);
    let next_links = list_directed_links(next);
    let (mut reached, mut pending) = (BTreeSet::from([node]), Vec::from([node]));
    while let Some(node) = pending.pop() {
        for neighbor in mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node) {
            let is_kept = next_links.contains(&[node, neighbor].map(|end| next_nodes[end.to_index()]));
            pending.extend((is_kept && reached.insert(neighbor)).then_some(neighbor));
        }
    }
    let reached_count = council.members.iter().filter(|member| reached.contains(member)).count();
    let retired_count =
        council.members.iter().filter(|member| next_nodes[member.to_index()].is_none()).count();
    reached_count > 0 && reached_count + retired_count >= council.quorum.into()
}
