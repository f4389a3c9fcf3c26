//! Which devices form each committee. The manifest implies the first configuration, and decisions name later ones.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Relocation;
use crate::{Mesh, NodeId, ZoneId};

/// A group of devices that signs together.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Committee {
    /// The members, in the order in which they are asked to lead.
    pub members: Vec<NodeId>,
    /// The size of its quorums.
    pub quorum: u8,
}

impl Committee {
    /// Returns a committee whose quorum is two thirds of `members`.
    pub fn new(members: Vec<NodeId>) -> Self {
        Self { quorum: (2 * members.len()).div_ceil(3) as u8, members }
    }

    /// Returns whether `node` is a member.
    pub fn contains(&self, node: NodeId) -> bool {
        self.members.contains(&node)
    }

    pub(super) fn is_well_formed(&self, mesh: &Mesh) -> bool {
        (1..=self.members.len()).contains(&self.quorum.into())
            && self.members.iter().all(|member| mesh.has_node(*member))
    }

    /// Returns how many members may be corrupt or on a rolled-back disk while any two quorums share another.
    pub fn get_fault_tolerance(&self) -> usize {
        (2 * usize::from(self.quorum)).saturating_sub(self.members.len() + 1)
    }

    /// Returns how many members may be unavailable while a quorum remains.
    pub fn get_spare_count(&self) -> usize {
        self.members.len().saturating_sub(self.quorum.into())
    }
}

/// Returns the members of `committees` without repetitions. Consecutive ones belong to different committees.
fn interleave_members<'a>(committees: impl Iterator<Item = &'a Committee> + Clone) -> Vec<NodeId> {
    let mut members = Vec::new();
    for index in 0..committees.clone().map(|committee| committee.members.len()).max().unwrap_or(0) {
        for member in committees.clone().filter_map(|committee| committee.members.get(index)) {
            members.extend((!members.contains(member)).then_some(*member));
        }
    }
    members
}

/// The disjoint storing sites of one region: the first site, then the computing sites. Each can do any job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites(pub Vec<Committee>);

impl Sites {
    /// Returns the index of the site that holds `node`.
    pub fn find_index(&self, node: NodeId) -> Option<usize> {
        self.0.iter().position(|site| site.contains(node))
    }

    /// Returns the site that holds `node`.
    pub fn find_site(&self, node: NodeId) -> Option<&Committee> {
        self.0.iter().find(|site| site.contains(node))
    }

    /// Returns whether `node` is a member of a site.
    pub fn contains(&self, node: NodeId) -> bool {
        self.find_index(node).is_some()
    }

    /// Returns whether `node` may summarize a batch of the site at `batch_site_index`: one of another site, or any if
    /// there is only one site.
    pub fn may_summarize(&self, node: NodeId, batch_site_index: usize) -> bool {
        self.0.len() == 1 || self.find_index(node) != Some(batch_site_index)
    }

    /// Returns all members, in the order in which they are asked to collect records and to release outcomes.
    pub fn list_members(&self) -> Vec<NodeId> {
        self.0.iter().flat_map(|site| &site.members).copied().collect()
    }

    /// Returns all members, in the order in which the root asks them for a summary. Every site has an early turn, since
    /// the region counts as unreadable before all members have had one.
    pub fn list_summarizing_members(&self) -> Vec<NodeId> {
        interleave_members(self.0.iter().skip(1).chain(self.0.first()))
    }

    /// Returns all members, in the order in which they are offered a batch and asked to reduce.
    pub fn list_computing_members(&self) -> Vec<NodeId> {
        [interleave_members(self.0.iter().skip(1)), interleave_members(self.0.iter().take(1))].concat()
    }
}

/// All committees of a mesh.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    /// Decides rounds and configurations.
    pub council: Committee,
    /// Any of these computes the mesh-wide values.
    pub roots: Vec<Committee>,
    /// The sites of each of [`Mesh::get_regions`].
    pub regions: Vec<Sites>,
    /// The collecting site of each shard that is not a whole region.
    pub collecting_sites: BTreeMap<ZoneId, Committee>,
    /// The latest move to other committees of the manifest.
    pub relocation: Option<Relocation>,
}

static NO_SITES: Sites = Sites(Vec::new());
static NO_COMMITTEE: Committee = Committee { members: Vec::new(), quorum: 0 };

impl Configuration {
    /// Returns the sites of `region`. There are none if that zone is not a region.
    pub fn get_sites(&self, mesh: &Mesh, region: ZoneId) -> &Sites {
        mesh.find_region_index(region).and_then(|index| self.regions.get(index)).unwrap_or(&NO_SITES)
    }

    /// Returns the site that collects the records of `shard`. For a whole region, that is its first storing site.
    /// It has no members if that zone is neither.
    pub fn get_collecting_site(&self, mesh: &Mesh, shard: ZoneId) -> &Committee {
        let site = self.collecting_sites.get(&shard).or_else(|| self.get_sites(mesh, shard).0.first());
        site.unwrap_or(&NO_COMMITTEE)
    }

    /// Returns the first region in one of whose sites `node` is a member.
    pub fn find_first_region(&self, mesh: &Mesh, node: NodeId) -> Option<ZoneId> {
        mesh.get_regions()
            .iter()
            .zip(&self.regions)
            .find(|(_, sites)| sites.contains(node))
            .map(|(region, _)| *region)
    }

    /// Returns the devices that may propose, in order. Consecutive ones belong to different root committees.
    pub fn list_proposers(&self) -> Vec<NodeId> {
        interleave_members(self.roots.iter())
    }

    /// Returns every site, every root and the council.
    pub fn list_committees(&self) -> impl Iterator<Item = &Committee> {
        let sites = self.regions.iter().flat_map(|sites| &sites.0).chain(self.collecting_sites.values());
        sites.chain(&self.roots).chain([&self.council])
    }

    /// Returns whether `node` is a member of a committee.
    pub fn has_member(&self, node: NodeId) -> bool {
        self.list_committees().any(|committee| committee.contains(node))
    }

    /// Returns whether every region and shard has a site, no committee is empty, and every member is in `mesh`.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        self.regions.len() == mesh.get_regions().len()
            && !self.roots.is_empty()
            && self.regions.iter().all(|sites| !sites.0.is_empty())
            && self.collecting_sites.keys().eq(mesh.get_first_configuration().collecting_sites.keys())
            && self.list_committees().all(|committee| committee.is_well_formed(mesh))
            && self.get_placement().build_configuration(mesh).is_some()
    }
}
