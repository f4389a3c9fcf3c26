//! Predicts whether the devices that run can make the first decision of a manifest. No safety property rests on it.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::log_migration::REQUIRED_SITE_COUNT;
use crate::manifest::{Committee, Configuration, Sites};
use crate::wire::{Membership, NodeSet, Threshold};
use crate::{Mesh, NodeId};

/// Why a switch would stop the rounds. Each variant has the names of devices, separated by spaces.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReadinessError {
    #[error(
        "too many members of the manifest's committees are absent, suspended or excluded, so no round would follow \
         the switch; restore them, or run `nexmoor plan` again with `--avoid {0}`"
    )]
    Committees(String),
    #[error(
        "the manifest retires or loses so many council members that the switch would wait for the remaining ones that are \
         down: {0}; restore those, or retire them too. If they run, repeat the command in a minute. A suspended device may \
         count as down until it is resumed"
    )]
    Council(String),
}

/// What one device knows about the devices of a mesh that settles.
pub struct Readiness {
    mesh: Arc<Mesh>,
    council: Committee,
    /// The devices that are down, or may be.
    pub unavailable: NodeSet,
}

fn format_names(mesh: &Mesh, nodes: impl Iterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.map(|node| mesh.get_manifest().devices[node.to_index()].name.as_str())).join(" ")
}

impl Mesh {
    /// Returns whether the first committees can decide the log migration and a round without the `unavailable` devices.
    pub fn can_start_without(&self, unavailable: &NodeSet) -> bool {
        let (Configuration { council, roots, regions, .. }, lineage) =
            (&**self.get_first_configuration(), &self.get_manifest().lineage);
        let list_available = |members: &[NodeId]| {
            Vec::from_iter(members.iter().copied().filter(|node| !unavailable.contains(*node)))
        };
        let is_met = |threshold: Threshold| threshold.is_met(self, &list_available(&threshold.members));
        let can_derive = |sites: &Sites| {
            let available = sites.0.iter().filter(|site| is_met(Threshold::for_batch(self, sites, site)));
            available.count() >= sites.0.len().min(REQUIRED_SITE_COUNT)
        };
        let informed =
            list_available(&council.members).into_iter().filter(|node| !lineage.added.contains(*node));
        let can_attest = informed.count() > council.get_fault_tolerance()
            || is_met(Threshold::for_quorum(&Committee::new(lineage.endorsers.clone())));
        can_attest
            && is_met(Threshold::for_quorum(council))
            && roots.iter().any(|root| is_met(Threshold::for_root_value(self, root)))
            && regions.iter().all(can_derive)
    }
}

impl Readiness {
    /// A round does not show whether a suspended or excluded device runs. It is taken to if it is still in a site or
    /// a root, which replace such a member wherever they can, and the link reports leave a path to it.
    pub(crate) fn new(
        mesh: Arc<Mesh>,
        configuration: &Configuration,
        membership: &Membership,
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> Self {
        let sites = configuration.regions.iter().flat_map(|sites| &sites.0);
        let kept: NodeSet =
            sites.chain(&configuration.roots).flat_map(|committee| committee.members.clone()).collect();
        let dropped = membership.suspended.iter().chain(membership.excluded.iter());
        let replaced =
            dropped.filter(|node| mesh.has_node(*node) && !(kept.contains(*node) && is_reachable(*node)));
        let unavailable = replaced.chain(membership.absent.iter()).collect();
        Self { mesh, council: configuration.council.clone(), unavailable }
    }

    /// Refuses `next` if its first decision needs devices that are unavailable. A new operator key is never refused,
    /// since a thief of the former one can make any device look so.
    pub fn check_mesh(&self, next: &Mesh) -> Result<(), ReadinessError> {
        let (running, manifest) = (self.mesh.get_manifest(), next.get_manifest());
        let nodes = running.map_nodes(manifest);
        let convert_node =
            |node: NodeId| nodes[node.to_index()].filter(|node| !manifest.lineage.lost.contains(*node));
        let unavailable: NodeSet = self.unavailable.iter().filter_map(convert_node).collect();
        let (down, up): (Vec<_>, Vec<_>) = (self.council.members.iter().copied().filter_map(convert_node))
            .partition(|member| unavailable.contains(*member));
        // A council that keeps all its members has the quorum that decides the current rounds.
        let has_retired_members = down.len() + up.len() < self.council.members.len();
        if unavailable.is_empty() || manifest.get_generation() > running.get_generation() {
            Ok(())
        } else if has_retired_members && !down.is_empty() && up.len() < self.council.quorum.into() {
            Err(ReadinessError::Council(format_names(next, down.into_iter())))
        } else if !next.can_start_without(&unavailable) {
            Err(ReadinessError::Committees(format_names(next, unavailable.iter())))
        } else {
            Ok(())
        }
    }
}
