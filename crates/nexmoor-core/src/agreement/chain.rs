//! The decisions that a device keeps: the latest, and those from which a device with an empty disk can verify it.
//!
//! Honest members sign only while their council is in charge, so a decision of any council that was ever in charge is
//! valid. The manifest implies the first council, and each later one is named by a decision.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::environment::Environment;
use crate::manifest::{Committee, Configuration};
use crate::wire::{Ballot, Certificate, Certified, Proposal, Threshold};
use crate::{Mesh, Round};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Link {
    decision: Arc<Certificate<Ballot>>,
    /// The council that signed it.
    signers: Committee,
}

impl Link {
    fn changes_council(&self) -> bool {
        self.decision.content.proposal.configuration.iter().any(|next| next.council != self.signers)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// Decisions with a configuration, ascending.
    links: Vec<Link>,
    /// The latest decision, if it is later than those.
    latest: Option<Arc<Certificate<Ballot>>>,
}

impl Chain {
    pub fn get_latest_decision(&self) -> Option<&Arc<Certificate<Ballot>>> {
        self.latest.as_ref().or(self.links.last().map(|link| &link.decision))
    }

    pub fn get_latest_proposal<'a>(&'a self, mesh: &'a Mesh) -> &'a Arc<Proposal> {
        self.get_latest_decision().map_or(mesh.get_initial_proposal(), |decision| &decision.content.proposal)
    }

    /// Returns the latest configuration, unless it is the one that the manifest implies.
    pub fn get_decided_configuration(&self) -> Option<&Configuration> {
        self.links.last()?.decision.content.proposal.configuration.as_deref()
    }

    /// Returns the configurations that this device knows, newest first, each with the round that decided it.
    fn list_configurations<'a>(
        &'a self,
        mesh: &'a Mesh,
    ) -> impl Iterator<Item = (Round, &'a Arc<Configuration>)> {
        let proposals = self.links.iter().rev().map(|link| &link.decision.content.proposal);
        let decided =
            proposals.filter_map(|proposal| Some((proposal.round, proposal.configuration.as_ref()?)));
        decided.chain([(Round(0), mesh.get_first_configuration())])
    }

    /// Returns whether every configuration is well formed, as those of verified decisions are.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        self.list_configurations(mesh).all(|(_, configuration)| configuration.is_well_formed(mesh))
    }

    /// Returns the latest known configuration that was decided before `round`.
    pub fn find_configuration<'a>(&'a self, mesh: &'a Mesh, round: Round) -> &'a Arc<Configuration> {
        let found = self.list_configurations(mesh).find(|(decided, _)| *decided < round);
        found.map_or(mesh.get_first_configuration(), |(_, configuration)| configuration)
    }

    /// Returns the next configuration that a device needs whose own was decided in `round`: one that changes the
    /// council, or else the latest.
    pub fn find_successor(&self, round: Round) -> Option<&Arc<Certificate<Ballot>>> {
        let mut later = self.links.iter().filter(|link| link.decision.content.proposal.round > round);
        later.clone().find(|link| link.changes_council()).or(later.next_back()).map(|link| &link.decision)
    }

    /// Returns the decisions with a configuration, ascending.
    pub fn list_configuration_decisions(&self) -> impl Iterator<Item = Arc<Certificate<Ballot>>> {
        self.links.iter().map(|link| link.decision.clone())
    }

    /// Returns the verified decision, and the council that signed it.
    pub fn verify_decision(
        &self,
        environment: &Environment,
        certificate: &Arc<Certificate<Ballot>>,
    ) -> Option<(Certified<Ballot>, Committee)> {
        let Ballot { is_commit, proposal, .. } = &certificate.content;
        (*is_commit
            && proposal.configuration.as_ref().is_none_or(|next| next.is_well_formed(&environment.mesh)))
        .then_some(())?;
        self.list_configurations(&environment.mesh).find_map(|(_, configuration)| {
            let certified = environment
                .verify_certificate(&Threshold::for_quorum(&configuration.council), certificate)?;
            Some((certified, configuration.council.clone()))
        })
    }

    /// Returns whether `proposal` is later than the latest decision, and its configuration is included or known.
    pub fn is_extended_by(&self, mesh: &Mesh, proposal: &Proposal) -> bool {
        let latest = self.get_latest_proposal(mesh);
        proposal.round > latest.round
            && (proposal.configuration.is_some()
                || proposal.configuration_round == latest.configuration_round)
    }

    /// Appends a decision for which [`Self::is_extended_by`] holds.
    pub fn append_decision(&mut self, mesh: &Mesh, decision: &Certified<Ballot>, signers: Committee) {
        if decision.proposal.configuration.is_none() {
            return self.latest = Some(decision.to_certificate());
        }
        let first_council = &mesh.get_first_configuration().council;
        let first_needed = self.links.iter().rposition(|link| link.signers == *first_council);
        self.links.drain(..first_needed.unwrap_or(0));
        let previous = self.links.pop();
        self.links.retain(Link::changes_council);
        self.links
            .extend(previous.into_iter().chain([Link { decision: decision.to_certificate(), signers }]));
        self.latest = None;
    }
}
