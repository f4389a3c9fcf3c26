//! Tracks how long each device has been missing, from certified censuses that have a quorum.
//!
//! The times are never earlier than the start of the first round that missed the device. After any gap in the
//! censuses they start again, unless a certified census says that the devices are already absent.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::environment::Environment;
use crate::wire::{Census, NodeSet};
use crate::{Instant, Mesh, NodeId};

#[derive(Default)]
pub(crate) struct Absence {
    /// When each missing device's absence timeout ends.
    pub expiries: BTreeMap<NodeId, Instant>,
    /// The devices that the previous round ended without. The census waits only briefly for them.
    expected: NodeSet,
    /// The connected missing devices that this device was last among. They are probably reachable once it is.
    own_component: BTreeSet<NodeId>,
    /// Until when this device expects them to be counted, set when a census first counts it again.
    return_deadline: Option<Instant>,
}

/// Returns the most devices that a quorum can do without.
pub(crate) fn get_max_absent_count(mesh: &Mesh) -> usize {
    let node_count = mesh.get_node_count();
    // The epsilon keeps an exact share, such as 18 of 20 at 0.9, from failing on rounding.
    node_count - libm::ceil(mesh.get_policy().quorum * node_count as f64 - 1e-9) as usize
}

/// Returns whether the devices that are not `missing` are a quorum.
pub(crate) fn has_quorum(mesh: &Mesh, missing: &NodeSet) -> bool {
    missing.get_count() <= get_max_absent_count(mesh)
}

/// Returns when the timeout ends for a device that is first missed now, in a round that began at `round_start`.
fn get_fresh_expiry(environment: &Environment, round_start: Instant) -> Instant {
    // Senders flood around dropping relays only once a census has a quorum, so a reachable device gets a stall
    // timeout from that moment on, however short the absence timeout is.
    environment.mesh.get_policy().absence_timeout.map_or(Instant::NEVER, |timeout| {
        let stall_timeout = environment.timing.get_stall_timeout();
        (round_start + timeout.max(stall_timeout * 3 / 2)).max(environment.now + stall_timeout)
    })
}

/// Returns `node` and the devices of `missing` that it reaches through such devices.
fn find_missing_component(mesh: &Mesh, missing: &NodeSet, node: NodeId) -> BTreeSet<NodeId> {
    let (mut component, mut frontier) = (BTreeSet::from([node]), Vec::from([node]));
    while let Some(member) = frontier.pop() {
        let neighbors = mesh.get_neighbors(member).iter().map(|neighbor| neighbor.node);
        frontier.extend(neighbors.filter(|other| missing.contains(*other) && component.insert(*other)));
    }
    component
}

impl Absence {
    /// Takes in the root census of a round that began no later than `round_start`.
    pub fn observe_census(&mut self, environment: &Environment, census: &Census, round_start: Instant) {
        let mesh = &environment.mesh;
        if !has_quorum(mesh, &census.missing) {
            return;
        }
        let fresh_expiry = get_fresh_expiry(environment, round_start);
        // While devices are still being found, the others get one more sweep.
        let is_shrinking = census.missing.get_count() < self.expiries.len();
        let extension = environment.now + environment.timing.get_sweep_time();
        let get_expiry = |node| match self.expiries.get(&node) {
            _ if census.is_accepted => Instant(0),
            Some(expiry) if is_shrinking && *expiry > environment.now => extension.max(*expiry),
            expiry => expiry.copied().unwrap_or(fresh_expiry),
        };
        self.expiries = census.missing.iter().map(|node| (node, get_expiry(node))).collect();
        if census.missing.contains(environment.node) {
            self.own_component = find_missing_component(mesh, &census.missing, environment.node);
            self.return_deadline = None;
        } else {
            self.return_deadline.get_or_insert(extension);
        }
    }

    /// Returns until when this device, having just returned, should expect a census that misses fewer than `missing`.
    pub fn get_return_deadline(&self, missing: &NodeSet) -> Option<Instant> {
        self.return_deadline.filter(|_| self.own_component.iter().any(|node| missing.contains(*node)))
    }

    /// Restarts the timeouts of the devices that `previous`, a census of the round before, turns out to have counted.
    pub fn restart_counted(&mut self, environment: &Environment, previous: &Census, round_start: Instant) {
        let expiry = get_fresh_expiry(environment, round_start);
        let counted = self.expiries.iter_mut().filter(|(node, _)| !previous.missing.contains(**node));
        counted.for_each(|(_, held)| *held = expiry.max(*held));
    }

    /// Starts a round. Without `is_contiguous`, this device may have missed a round that counted a device.
    pub fn start_round(&mut self, is_contiguous: bool) {
        if !is_contiguous {
            self.expiries.clear();
        }
        self.expected = self.expiries.keys().copied().collect();
    }

    /// Returns whether the previous round lacked all of `missing` too.
    pub fn is_expected(&self, missing: &NodeSet) -> bool {
        let mut expected = self.expected.iter();
        missing.iter().all(|node| expected.any(|other| other == node))
    }

    /// Returns when the mesh may settle without `missing`, if ever.
    pub fn get_acceptance_time(&self, mesh: &Mesh, missing: &NodeSet) -> Option<Instant> {
        let latest =
            missing.iter().try_fold(Instant(0), |latest, node| Some(latest.max(*self.expiries.get(&node)?)));
        latest.filter(|_| has_quorum(mesh, missing))
    }
}
