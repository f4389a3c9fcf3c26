//! Multicast over several hops, with no routing protocol.
//!
//! Every device knows the graph from the manifest. An envelope lists its targets and the failed links that it
//! has met, and each relay splits it by next hop. A relay that acknowledges and then drops defeats this, so
//! senders also repeat unacknowledged items as floods with a growing hop budget. See `journal/routing.md`.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::manifest::{Obstacles, find_routes};
use crate::time::Duration;
use crate::wire::Envelope;
use crate::{Instant, Mesh, NodeId};

/// How long a relay remembers an envelope. A restarted sender repeats its attempt numbers, so this is short.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(5);
const MAX_REMEMBERED_COUNT: usize = 1024;

/// What this device knows when it forwards.
pub(crate) struct View<'a> {
    pub mesh: &'a Mesh,
    pub node: NodeId,
    /// The devices that the latest census says not to rely on, ascending.
    pub avoided: &'a [NodeId],
    /// The neighbors whose links do not acknowledge.
    pub unresponsive: &'a [NodeId],
    /// The neighbors that acknowledge but should not relay.
    pub distrusted: &'a [NodeId],
}

/// Suppresses copies of envelopes that this device has already handled.
#[derive(Default)]
pub(crate) struct DuplicateFilter {
    hop_budgets: BTreeMap<u64, u16>,
    arrivals: VecDeque<(Instant, u64)>,
}

impl DuplicateFilter {
    /// Removes the targets that an equal envelope has already covered, and returns the keys of the others for
    /// [`Self::remember_keys`], which must wait until the item is verified.
    pub fn remove_covered_targets(
        &mut self,
        now: Instant,
        node: NodeId,
        envelope: &mut Envelope,
    ) -> Vec<u64> {
        while let Some((_, key)) =
            self.arrivals.pop_front_if(|(arrival, _)| now - *arrival > DUPLICATE_WINDOW)
        {
            self.hop_budgets.remove(&key);
        }
        let Envelope { targets, failed_links, hop_budget, attempt, is_flooded, destination, item, .. } =
            envelope;
        let identity =
            Digest::compute("duplicate", &(item.get_identity(), *attempt, *destination)).to_short();
        // A detour may pass a relay twice, the second time with other failed links.
        let relay_state = Digest::compute("relay state", &(failed_links, is_flooded)).to_short();
        let mut keys = Vec::new();
        targets.retain(|target| {
            let key = identity ^ u64::from(target.0) ^ if *target == node { 0 } else { relay_state };
            // A much larger budget passes, so a corrupt relay cannot suppress an item with an exhausted copy.
            let is_covered = keys.contains(&key)
                || self
                    .hop_budgets
                    .get(&key)
                    .is_some_and(|seen| *target == node || *hop_budget / 2 <= seen.saturating_add(2));
            keys.extend((!is_covered).then_some(key));
            !is_covered
        });
        keys
    }

    pub fn remember_keys(&mut self, now: Instant, keys: &[u64], hop_budget: u16) {
        for key in keys {
            if self.hop_budgets.insert(*key, hop_budget).is_none() {
                self.arrivals.push_back((now, *key));
            }
        }
        let excess_count = self.arrivals.len().saturating_sub(MAX_REMEMBERED_COUNT);
        for (_, key) in self.arrivals.drain(..excess_count) {
            self.hop_budgets.remove(&key);
        }
    }
}

/// Returns the copies of `envelope` to send, each with its neighbor. `sender` is where it came from.
pub(crate) fn forward_envelope(
    view: &View<'_>,
    sender: Option<NodeId>,
    mut envelope: Envelope,
) -> Vec<(NodeId, Envelope)> {
    envelope.targets.retain(|target| *target != view.node);
    if envelope.targets.is_empty() || envelope.hop_budget == 0 {
        return Vec::new();
    }
    if envelope.is_flooded {
        return flood_envelope(view, sender, envelope);
    }
    let failed_count = envelope.failed_links.len();
    let mut copies = split_envelope(view, envelope);
    // A copy goes back for no new reason only if the sender avoids other devices than this one does, as while a
    // census spreads. The sender would drop it as a duplicate, unless it names this link as failed.
    for (neighbor, copy) in copies.iter_mut().filter(|(neighbor, _)| Some(*neighbor) == sender) {
        if copy.failed_links.len() == failed_count && failed_count < Envelope::MAX_FAILED_LINK_COUNT {
            copy.failed_links.push([*neighbor, view.node]);
        }
    }
    copies
}

fn flood_envelope(
    view: &View<'_>,
    sender: Option<NodeId>,
    mut envelope: Envelope,
) -> Vec<(NodeId, Envelope)> {
    let routes = find_routes(view.mesh, view.node, &envelope.targets, Obstacles::default());
    if routes.iter().all(|(_, route)| route.hop_count > u32::from(envelope.hop_budget)) {
        return Vec::new();
    }
    envelope.hop_budget -= 1;
    let neighbors = view.mesh.get_neighbors(view.node).iter().map(|neighbor| neighbor.node);
    neighbors
        .filter(|neighbor| Some(*neighbor) != sender && !view.unresponsive.contains(neighbor))
        .map(|neighbor| (neighbor, envelope.clone()))
        .collect()
}

fn split_envelope(view: &View<'_>, envelope: Envelope) -> Vec<(NodeId, Envelope)> {
    let obstacles = Obstacles { nodes: view.avoided, links: &envelope.failed_links };
    let mut branches: BTreeMap<NodeId, Vec<NodeId>> = BTreeMap::new();
    for (target, route) in find_routes(view.mesh, view.node, &envelope.targets, obstacles) {
        branches.entry(route.first_hop).or_default().push(target);
    }
    // A search along a partition's cut finds nothing and congests it, so only some attempts search far.
    let is_thorough = envelope.attempt % 4 == 2;
    let detour_limit = match envelope.attempt {
        _ if is_thorough => Envelope::MAX_FAILED_LINK_COUNT,
        // A long route meets more faults, and has a larger budget.
        0 => (4 + usize::from(envelope.hop_budget) / 150).min(Envelope::MAX_FAILED_LINK_COUNT),
        _ => 3,
    };
    let mut copies = Vec::new();
    for (neighbor, mut targets) in branches {
        let link = [view.node, neighbor];
        let is_unresponsive = view.unresponsive.contains(&neighbor);
        // An envelope can wait on a dead link, but a distrusted relay would lose it.
        let can_detour = !envelope.failed_links.contains(&link)
            && envelope.failed_links.len()
                < if is_unresponsive { detour_limit } else { Envelope::MAX_FAILED_LINK_COUNT };
        if can_detour && (is_unresponsive || view.distrusted.contains(&neighbor)) {
            // A site tolerates a lost witness, so only some attempts search for another way to one.
            let is_optional = !is_thorough && envelope.destination.is_some();
            let keeps_neighbor = targets.contains(&neighbor) && (!is_unresponsive || is_optional);
            targets.retain(|target| !keeps_neighbor || *target != neighbor);
            if !targets.is_empty() {
                let failed_links = [&envelope.failed_links[..], &[link]].concat();
                copies.extend(split_envelope(view, Envelope { targets, failed_links, ..envelope.clone() }));
            }
            if !keeps_neighbor {
                continue;
            }
            targets = vec![neighbor];
        }
        if is_unresponsive && targets != [neighbor] && !widen_parked_targets(view, &envelope, &mut targets) {
            continue;
        }
        copies
            .push((neighbor, Envelope { targets, hop_budget: envelope.hop_budget - 1, ..envelope.clone() }));
    }
    copies
}

/// Decides what waits on a dead link, which would otherwise collect a backlog that congests it when it returns.
/// Of an item for a site, only the copy for its planned site waits, and its branches share one link slot.
fn widen_parked_targets(view: &View<'_>, envelope: &Envelope, targets: &mut Vec<NodeId>) -> bool {
    let Some(destination) = envelope.destination else { return envelope.attempt == 0 };
    if envelope.item.get_reducing_zone(view.mesh).is_some_and(|zone| zone != destination.site) {
        return envelope.attempt == 0;
    }
    *targets = view.mesh.get_witnesses(destination.site).to_vec();
    targets.retain(|target| *target != view.node);
    true
}
