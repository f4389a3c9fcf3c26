//! The decisions that a device keeps: the latest, the latest binding one, and those from which a device with an empty
//! disk can verify them.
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

type Decision = Arc<Certificate<Ballot>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Link {
    decision: Decision,
    /// The council that signed it.
    signers: Committee,
}

impl Link {
    fn get_round(&self) -> Round {
        self.decision.content.proposal.round
    }

    fn changes_council(&self) -> bool {
        self.decision.content.proposal.configuration.iter().any(|next| next.council != self.signers)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// Decisions with a configuration, ascending.
    links: Vec<Link>,
    /// The latest decision, if it is later than those.
    latest: Option<Decision>,
    /// The latest decision whose basis is a binding round.
    binding: Option<Decision>,
}

impl Chain {
    pub fn get_latest_decision(&self) -> Option<&Decision> {
        self.latest.as_ref().or(self.links.last().map(|link| &link.decision))
    }

    pub fn get_latest_proposal<'a>(&'a self, mesh: &'a Mesh) -> &'a Arc<Proposal> {
        self.get_latest_decision().map_or(mesh.get_initial_proposal(), |decision| &decision.content.proposal)
    }

    /// Returns the decisions whose outcomes devices need: the latest binding one, then the latest.
    pub fn list_current_decisions(&self) -> impl Iterator<Item = &Decision> {
        self.binding.iter().chain(self.get_latest_decision())
    }

    /// Returns the configurations that this device knows, newest first, each with the round that decided it.
    pub fn list_configurations<'a>(
        &'a self,
        mesh: &'a Mesh,
    ) -> impl Iterator<Item = (Round, &'a Arc<Configuration>)> {
        let proposals = self.links.iter().rev().map(|link| &link.decision.content.proposal);
        let decided =
            proposals.filter_map(|proposal| Some((proposal.round, proposal.configuration.as_ref()?)));
        decided.chain([(mesh.get_initial_proposal().round, mesh.get_first_configuration())])
    }

    /// Returns whether every decision fits `mesh`, as verified ones do.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        let mut decisions = self.links.iter().map(|link| &link.decision).chain(self.list_current_decisions());
        decisions.all(|decision| decision.content.proposal.is_well_formed(mesh))
    }

    pub fn get_configuration<'a>(&'a self, mesh: &'a Mesh) -> &'a Arc<Configuration> {
        let decided =
            self.links.last().and_then(|link| link.decision.content.proposal.configuration.as_ref());
        decided.unwrap_or(mesh.get_first_configuration())
    }

    /// Returns the configuration that was decided in `round`.
    pub fn find_configuration<'a>(&'a self, mesh: &'a Mesh, round: Round) -> Option<&'a Arc<Configuration>> {
        Some(self.list_configurations(mesh).find(|(decided, _)| *decided == round)?.1)
    }

    /// Returns the next configuration that a device needs whose own was decided in `round`: one that changes the
    /// council, or else the latest.
    pub fn find_successor(&self, round: Round) -> Option<&Decision> {
        let mut later = self.links.iter().filter(|link| link.get_round() > round);
        later.clone().find(|link| link.changes_council()).or(later.next_back()).map(|link| &link.decision)
    }

    /// Returns the decisions with a configuration, ascending.
    pub fn list_configuration_decisions(&self) -> impl DoubleEndedIterator<Item = Decision> {
        self.links.iter().map(|link| link.decision.clone())
    }

    /// Returns the verified decision, and the council that signed it.
    pub fn verify_decision(
        &self,
        environment: &Environment,
        certificate: &Decision,
    ) -> Option<(Certified<Ballot>, Committee)> {
        let Ballot { is_commit, proposal, .. } = &certificate.content;
        (*is_commit && proposal.is_well_formed(&environment.mesh)).then_some(())?;
        self.list_configurations(&environment.mesh).find_map(|(_, configuration)| {
            let certified = environment
                .verify_certificate(&Threshold::for_quorum(&configuration.council), certificate)?;
            Some((certified, configuration.council.clone()))
        })
    }

    /// Returns whether `proposal` is later than the latest decision, and its configuration is included or known.
    fn is_extended_by(&self, mesh: &Mesh, proposal: &Proposal) -> bool {
        let latest = self.get_latest_proposal(mesh);
        proposal.round > latest.round
            && (proposal.configuration.is_some()
                || proposal.configuration_round == latest.configuration_round)
    }

    /// Returns whether the configuration of `round` is in force in the basis of a current decision.
    fn is_in_use(&self, round: Round) -> bool {
        let mut headers =
            self.list_current_decisions().filter_map(|decision| decision.content.proposal.get_header());
        headers.any(|header| header.configuration_round == round)
    }

    fn is_newest_binding(&self, proposal: &Proposal) -> bool {
        proposal.get_header().is_some_and(|header| header.binding_cycle.is_some())
            && self.binding.as_ref().is_none_or(|held| held.content.proposal.round < proposal.round)
    }

    /// Returns whether [`Self::insert_decision`] would keep the decision of `proposal`.
    pub fn needs_decision(&self, mesh: &Mesh, proposal: &Proposal) -> bool {
        let is_lacking =
            proposal.configuration.is_some() && self.find_configuration(mesh, proposal.round).is_none();
        self.is_extended_by(mesh, proposal)
            || (is_lacking && self.is_in_use(proposal.round))
            || (proposal.round <= self.get_latest_proposal(mesh).round && self.is_newest_binding(proposal))
    }

    /// Inserts a decision for which [`Self::needs_decision`] holds.
    pub fn insert_decision(&mut self, mesh: &Mesh, decision: &Certified<Ballot>, signers: Committee) {
        let proposal = &decision.proposal;
        if self.is_extended_by(mesh, proposal) {
            self.latest = proposal.configuration.is_none().then(|| decision.to_certificate());
        }
        if self.is_newest_binding(proposal) {
            self.binding = Some(decision.to_certificate());
        }
        let position = self.links.binary_search_by_key(&proposal.round, Link::get_round);
        let (Err(index), Some(_)) = (position, &proposal.configuration) else { return };
        self.links.insert(index, Link { decision: decision.to_certificate(), signers });
        let (first_council, first_recent) =
            (&mesh.get_first_configuration().council, self.links.len().saturating_sub(2));
        let first_needed =
            self.links[..=first_recent].iter().rposition(|link| link.signers == *first_council);
        let is_needed = |(index, link): &(usize, &Link)| {
            *index >= first_recent
                || self.is_in_use(link.get_round())
                || (Some(*index) >= first_needed && link.changes_council())
        };
        self.links = self.links.iter().enumerate().filter(is_needed).map(|(_, link)| link.clone()).collect();
    }
}
