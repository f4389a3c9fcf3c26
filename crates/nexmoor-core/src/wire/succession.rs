//! What the first decision under a manifest takes over from the earlier manifests.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{OperatorValues, Proposal, Statement, UsedCycles};
use crate::crypto::Digest;
use crate::manifest::{Configuration, Term};
use crate::{Mesh, NodeId, ZoneId};

/// The state of earlier manifests, in the ids and cycles of the running one. Adding to it never costs safety.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    /// The councils that may have been in charge last, each with the first round in which its manifest had votes.
    pub councils: BTreeSet<Term>,
    /// The terms that may hold an acknowledged input of a device in each region.
    pub terms: BTreeSet<(ZoneId, Term)>,
    /// The devices whose entries in those terms may lack an acknowledged input.
    pub incomplete: BTreeSet<NodeId>,
    /// The cycles that may have had a binding round.
    pub used_cycles: UsedCycles,
    /// The operator's values.
    pub operator_values: OperatorValues,
}

impl Succession {
    /// Returns whether all of `other` is included, apart from its operator values.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.councils.is_superset(&other.councils)
            && self.terms.is_superset(&other.terms)
            && self.incomplete.is_superset(&other.incomplete)
            && self.used_cycles.covers(&other.used_cycles)
    }

    /// Adds all of `other`, apart from its operator values.
    pub(crate) fn merge_succession(&mut self, other: &Self) {
        self.councils.extend(other.councils.iter().cloned());
        self.terms.extend(other.terms.iter().cloned());
        self.incomplete.extend(&other.incomplete);
        self.used_cycles = self.used_cycles.merge_cycles(&other.used_cycles);
    }

    /// Returns whether every member is a device of `mesh`, and every term precedes the rounds of `mesh`.
    pub(crate) fn is_well_formed(&self, mesh: &Mesh) -> bool {
        self.councils.iter().chain(self.terms.iter().map(|(_, term)| term)).all(|term| {
            let members = &term.committee.members;
            term.first_round < mesh.get_base_round()
                && term.committee.quorum > 0
                && members.is_sorted_by(|a, b| a < b)
                && members.iter().all(|member| mesh.has_node(*member))
        }) && self.incomplete.iter().all(|node| mesh.has_node(*node))
    }

    /// Returns the first entry of the log of `mesh`.
    pub(crate) fn build_proposal(&self, mesh: &Mesh) -> Proposal {
        let mut configuration = Configuration::clone(mesh.get_first_configuration());
        for (region, terms) in mesh.get_regions().iter().zip(&mut configuration.regions) {
            let earlier = self.terms.iter().rev().filter(|(other, _)| other == region);
            terms.extend(earlier.map(|(_, term)| term.clone()));
        }
        Proposal {
            round: mesh.get_base_round(),
            configuration: Some(Arc::new(configuration)),
            configuration_round: mesh.get_base_round(),
            incomplete: (!self.incomplete.is_empty())
                .then(|| (mesh.get_base_round().get_next(), self.incomplete.iter().copied().collect())),
            used_cycles: self.used_cycles.clone(),
            operator_values: self.operator_values.clone(),
            ..Proposal::clone(mesh.get_initial_proposal())
        }
    }
}

/// Each signer has durably left all earlier manifests, and the proposal and the councils cover what it held there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// The digest of the [`Proposal`].
    pub proposal: Digest,
    /// The digest of [`Succession::councils`].
    pub councils: Digest,
    /// The id of the committee as whose members they sign.
    pub signing_term: u64,
}

impl Statement for Fence {
    const DOMAIN: &'static str = "fence";
}
