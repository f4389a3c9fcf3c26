//! This device's view of which peers have failed, from which it selects leaders, signers and routes.
//!
//! The view is local and may be wrong, so it affects only speed. An eviction needs the root's certified evidence (R1 in
//! `docs/internals/protocol.md`). `docs/internals/failures.md` describes each source of evidence.

mod disk_faults;
mod disk_monitor;
mod leader_monitor;
mod link_state;
mod neighbors;
#[cfg(test)]
mod tests;
mod watch;

use alloc::vec::Vec;

use self::disk_faults::DiskFaults;
pub(crate) use self::disk_monitor::DiskMonitor;
pub(crate) use self::leader_monitor::LeaderMonitor;
pub(crate) use self::link_state::LinkState;
use self::neighbors::Neighbors;
use self::watch::LeaderWatch;
pub(crate) use self::watch::{compute_idle_time, compute_leader_mask, watch_leaders};
use crate::NodeId;
use crate::environment::Environment;
use crate::manifest::{Committee, Sites};
use crate::wire::Threshold;

/// What this device knows of a peer. A member with an earlier status leads before one with a later status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PeerStatus {
    Healthy,
    /// Two of its neighbors, or its only one, report it as unstable, as slow, or as the leader of a missed cycle.
    Degraded,
    /// Every path to it has a failed link. It does not lead.
    Unreachable,
}

pub(crate) struct FailureDetector {
    /// The results of this device's own tests.
    pub neighbors: Neighbors,
    /// The reports of all devices, this one's included.
    pub links: LinkState,
    pub disk_faults: DiskFaults,
    pub watch: LeaderWatch,
}

impl FailureDetector {
    pub fn new(environment: &Environment) -> Self {
        let (links, disk_faults, watch) = Default::default();
        Self { neighbors: Neighbors::new(environment), links, disk_faults, watch }
    }

    /// Applies the state of the neighbors to the link state.
    pub fn update_links(&mut self, environment: &mut Environment) {
        let Self { neighbors, links, .. } = self;
        let failed = neighbors.compute_mask(|neighbor| neighbor.is_failed());
        links.advance_reports(
            environment,
            [failed, neighbors.compute_degraded_mask(), neighbors.compute_poor_mask()],
        );
    }

    pub fn get_status(&self, environment: &Environment, node: NodeId) -> PeerStatus {
        match () {
            _ if !self.links.is_reachable(environment, node) => PeerStatus::Unreachable,
            _ if self.links.is_degraded(node) => PeerStatus::Degraded,
            _ => PeerStatus::Healthy,
        }
    }

    /// Returns the reachable ones of `members` in the order in which they lead: by status, and then as given.
    pub fn rank_members(&self, environment: &Environment, members: &[NodeId]) -> Vec<NodeId> {
        let mut ranked = members.to_vec();
        ranked.retain(|member| self.get_status(environment, *member) != PeerStatus::Unreachable);
        ranked.sort_by_key(|member| self.get_status(environment, *member));
        ranked
    }

    /// Returns the first of [`Self::rank_members`].
    pub fn select_leader(&self, environment: &Environment, members: &[NodeId]) -> Option<NodeId> {
        let statuses = members.iter().map(|member| (self.get_status(environment, *member), *member));
        let (status, leader) = statuses.min_by_key(|(status, _)| *status)?;
        (status != PeerStatus::Unreachable).then_some(leader)
    }

    /// Returns whether `member` can have a batch certified. A degraded one leads only if no other can.
    pub fn can_lead(&self, environment: &Environment, sites: &Sites, member: NodeId) -> bool {
        let is_preferred = |other| {
            self.get_status(environment, other) == PeerStatus::Healthy
                && self.can_certify(environment, sites, other)
        };
        match self.get_status(environment, member) {
            PeerStatus::Unreachable => false,
            PeerStatus::Degraded if sites.list_members().into_iter().any(is_preferred) => false,
            _ => self.can_certify(environment, sites, member),
        }
    }

    /// Returns whether enough members of the site of `member` are reachable to certify a batch. A site with too many faulty
    /// disks cannot, unless fewer than the two sites that store a table are better off, since a slow disk still works.
    fn can_certify(&self, environment: &Environment, sites: &Sites, member: NodeId) -> bool {
        let can_sign = |site: &Committee, needs_disks: bool| {
            let mut signers = self.rank_members(environment, &site.members);
            signers.retain(|node| !(needs_disks && self.disk_faults.has_fault(*node)));
            Threshold::for_region_value(&environment.mesh, site).is_met(&environment.mesh, &signers)
        };
        sites.find_site(member).is_some_and(|site| {
            can_sign(site, true)
                || (can_sign(site, false) && sites.0.iter().filter(|site| can_sign(site, true)).count() < 2)
        })
    }
}
