//! Keeps a copy of each region's tables outside that region, if they hold the stages' state. Devices can submit their inputs
//! again, but nothing restores a usage or a head.
//!
//! No round waits for a backup. A decision names each table by its hash, so a new site can take it from there. A backup
//! stays until a later one has arrived, so an epoch finds it even if the region fails in between.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::TableSync;
use crate::manifest::Configuration;
use crate::runtime::Runtime;
use crate::{Mesh, NodeId, ZoneId};

const BACKUP_COUNT: usize = 2;

/// Returns the devices that keep a backup of `region`: the first site members of the following regions, which hold every
/// decision, that are neither in `region` nor in its sites.
pub(super) fn list_backup_members(mesh: &Mesh, configuration: &Configuration, region: ZoneId) -> Vec<NodeId> {
    let index = mesh.find_region_index(region).filter(|_| mesh.get_manifest().workflow.has_state());
    let Some((earlier, [own, later @ ..])) =
        index.and_then(|index| configuration.regions.split_at_checked(index))
    else {
        return Vec::new();
    };
    let members =
        later.iter().chain(earlier).flat_map(|sites| &sites.0).flat_map(|site| site.members.iter().copied());
    members
        .filter(|node| mesh.get_node_region(*node) != region && !own.contains(*node))
        .take(BACKUP_COUNT)
        .collect()
}

impl Configuration {
    /// Returns the regions of which `node` keeps a backup.
    pub fn list_backup_regions(&self, mesh: &Mesh, node: NodeId) -> Vec<ZoneId> {
        let regions = mesh.get_regions().iter().copied();
        regions.filter(|region| list_backup_members(mesh, self, *region).contains(&node)).collect()
    }
}

/// The regions of which this device keeps a backup.
#[derive(Default)]
pub(crate) struct Backups(BTreeMap<ZoneId, TableSync>);

impl Backups {
    /// Takes and leaves the backups of the latest configuration.
    pub fn follow_configuration(&mut self, runtime: &Runtime) {
        let (mesh, configuration) = (&runtime.environment.mesh, runtime.get_configuration());
        let take_backup =
            |region: ZoneId| (region, self.0.remove(&region).unwrap_or_else(|| TableSync::new(mesh, region)));
        self.0 = configuration
            .list_backup_regions(mesh, runtime.environment.node)
            .into_iter()
            .map(take_backup)
            .collect();
    }

    pub fn list_mut(&mut self) -> impl Iterator<Item = &mut TableSync> {
        self.0.values_mut()
    }

    /// Fetches the latest decision's tables, and those of the binding round from which a region has yet to compute its state.
    pub fn advance_fetches(&mut self, runtime: &mut Runtime) {
        for (region, tables) in &mut self.0 {
            let Some(index) = runtime.environment.mesh.find_region_index(*region) else { continue };
            let latest = runtime.get_latest_proposal();
            let rounds = [Some(latest.round), latest.find_unsaved_round(Some(*region))];
            let proposals =
                runtime.get_chain().list_current_decisions().map(|decision| &decision.content.proposal);
            let needed = proposals.filter(|proposal| rounds.contains(&Some(proposal.round)));
            let needed = Vec::from_iter(needed.map(|proposal| (proposal.tables[index], proposal.round)));
            tables.update_needs(runtime, needed.into_iter());
            tables.advance_fetches(runtime);
        }
    }
}
