//! Which devices form each committee. The manifest implies the first configuration, and decisions name later ones.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::{Mesh, NodeId, Round, ZoneId};

/// A group of devices that signs together.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Committee {
    /// The members, in the order in which they are asked to lead.
    pub members: Vec<NodeId>,
    /// The size of its read and write quorums.
    pub quorum: u8,
}

impl Committee {
    /// The quorum of a committee of an earlier manifest that has lost too many members to hand over its inputs.
    pub const UNREACHABLE_QUORUM: u8 = u8::MAX;

    /// Returns a committee whose quorum is two thirds of `members`.
    pub fn new(members: Vec<NodeId>) -> Self {
        Self { quorum: (2 * members.len()).div_ceil(3) as u8, members }
    }

    /// Returns whether `node` is a member.
    pub fn contains(&self, node: NodeId) -> bool {
        self.members.contains(&node)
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

/// The rounds for which one committee holds the inputs of a region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// The first of those rounds. The next term's first round ends them.
    pub first_round: Round,
    /// The replicas.
    pub committee: Committee,
}

impl Term {
    /// Returns a hash that tells this term from the others of its region.
    pub fn get_id(&self) -> u64 {
        crate::crypto::Digest::compute("term", self).to_short()
    }
}

/// All committees of a mesh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Decides rounds and configurations.
    pub council: Committee,
    /// Any of these computes the mesh-wide values.
    pub roots: Vec<Committee>,
    /// For each of [`Mesh::get_regions`]: the current term, then the earlier ones whose inputs it takes over.
    pub regions: Vec<Vec<Term>>,
}

impl Configuration {
    /// Returns the terms of `region`, newest first. There are none if that zone is not a region.
    pub fn get_terms(&self, mesh: &Mesh, region: ZoneId) -> &[Term] {
        let index = mesh.get_regions().binary_search(&region).ok();
        index.and_then(|index| self.regions.get(index)).map_or(&[], Vec::as_slice)
    }

    /// Returns the term that is responsible for `region` in `round`.
    pub fn find_term(&self, mesh: &Mesh, region: ZoneId, round: Round) -> Option<&Term> {
        self.get_terms(mesh, region).iter().find(|term| term.first_round <= round)
    }

    /// Returns the devices that may propose, in order. Consecutive ones belong to different root committees.
    pub fn list_proposers(&self) -> Vec<NodeId> {
        let mut proposers = Vec::new();
        for index in 0..self.roots.iter().map(|root| root.members.len()).max().unwrap_or(0) {
            for member in self.roots.iter().filter_map(|root| root.members.get(index)) {
                proposers.extend((!proposers.contains(member)).then_some(*member));
            }
        }
        proposers
    }

    /// Returns whether `node` is a member of a current committee.
    pub fn has_member(&self, node: NodeId) -> bool {
        let replicas = self.regions.iter().map(|terms| &terms[0].committee);
        replicas.chain(&self.roots).chain([&self.council]).any(|committee| committee.contains(node))
    }

    /// Returns whether every region has a term, no current committee is empty, and every member is in `mesh`.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        let is_within = |committee: &Committee| committee.members.iter().all(|member| mesh.has_node(*member));
        let is_valid = |committee: &Committee| {
            (1..=committee.members.len()).contains(&committee.quorum.into()) && is_within(committee)
        };
        let replicas = self.regions.iter().filter_map(|terms| Some(&terms.first()?.committee));
        self.regions.len() == mesh.get_regions().len()
            && !self.roots.is_empty()
            && !self.regions.iter().any(Vec::is_empty)
            && self
                .regions
                .iter()
                .flatten()
                .all(|term| term.committee.quorum > 0 && is_within(&term.committee))
            && replicas.chain(&self.roots).chain([&self.council]).all(is_valid)
    }
}
