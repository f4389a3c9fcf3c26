//! The decisions that a device keeps: the latest, the latest binding one, and those from which a device with an empty
//! disk can verify them.
//!
//! Honest members sign only while their council is in charge, so a decision of any council that was ever in charge is
//! valid. The manifest implies the first council, and each later one is named by a decision. A **proof** is a
//! sequence of decisions, each signed by the council that its predecessor names. A device keeps only the shortest one.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::environment::Environment;
use crate::manifest::{Committee, Configuration};
use crate::wire::{Ballot, Certificate, Certified, NodeSet, Proposal, Threshold};
use crate::{Mesh, Round};

type Decision = Arc<Certificate<Ballot>>;

/// A longer proof of the latest configuration is shortened, if an earlier council still has a quorum to countersign.
pub(crate) const MAX_PROOF_LENGTH: usize = 5;
/// The links at the end of a proof that stay behind a countersigned one. Current decisions may rest on them.
const RECENT_LINK_COUNT: usize = 2;

/// Returns what a certificate of `council` depends on. The order of the members does not matter.
fn get_council_key(council: &Committee) -> (NodeSet, u8) {
    (council.members.iter().copied().collect(), council.quorum)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Link {
    decision: Decision,
    /// The council that signed it.
    signers: Committee,
    /// The configuration that the decision names. See [`Chain::restore_configurations`].
    #[serde(skip)]
    configuration: Option<Arc<Configuration>>,
}

impl Link {
    fn get_round(&self) -> Round {
        self.decision.content.proposal.round
    }

    /// Returns the council of the following rounds.
    fn get_council(&self) -> &Committee {
        self.decision.content.proposal.configuration.as_ref().map_or(&self.signers, |next| next.get_council())
    }

    fn restore_configuration(&mut self, mesh: &Mesh) {
        let change = self.decision.content.proposal.configuration.as_ref();
        self.configuration =
            change.map(|change| Arc::new(change.build_configuration(mesh.get_first_configuration())));
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// Decisions with a configuration, ascending.
    links: Vec<Link>,
    /// The latest decision, if it is later than those.
    latest: Option<Decision>,
    /// The latest decision whose input snapshot is a binding round.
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
        let decided =
            self.links.iter().rev().filter_map(|link| Some((link.get_round(), link.configuration.as_ref()?)));
        decided.chain([(mesh.get_initial_proposal().round, mesh.get_first_configuration())])
    }

    /// Builds the configurations of a chain that was read from a disk. Returns whether every decision fits `mesh`, as
    /// verified ones do.
    pub fn restore_configurations(&mut self, mesh: &Mesh) -> bool {
        self.links.iter_mut().for_each(|link| link.restore_configuration(mesh));
        let mut decisions = self.links.iter().map(|link| &link.decision).chain(self.list_current_decisions());
        decisions.all(|decision| decision.content.proposal.is_well_formed(mesh))
    }

    pub fn get_configuration<'a>(&'a self, mesh: &'a Mesh) -> &'a Arc<Configuration> {
        let decided = self.links.last().and_then(|link| link.configuration.as_ref());
        decided.unwrap_or(mesh.get_first_configuration())
    }

    /// Returns the configuration that was decided in `round`.
    pub fn find_configuration<'a>(&'a self, mesh: &'a Mesh, round: Round) -> Option<&'a Arc<Configuration>> {
        Some(self.list_configurations(mesh).find(|(decided, _)| *decided == round)?.1)
    }

    /// Returns the indexes of the shortest proof of the link at `index`, ascending. It is empty if a link is lacking.
    fn find_shortest_proof(&self, mesh: &Mesh, index: usize) -> Vec<usize> {
        // For each council: the length of its shortest proof, and the last link of that.
        let mut councils =
            BTreeMap::from([(get_council_key(&mesh.get_first_configuration().council), (0, None))]);
        let mut parents = BTreeMap::new();
        for (index, link) in self.links.iter().enumerate().take(index + 1) {
            if let Some(&(length, parent)) = councils.get(&get_council_key(&link.signers)) {
                parents.insert(index, parent);
                let shortest =
                    councils.entry(get_council_key(link.get_council())).or_insert((usize::MAX, None));
                *shortest = (*shortest).min((length + 1, Some(index)));
            }
        }
        let last = parents.contains_key(&index).then_some(index);
        let mut proof = Vec::from_iter(core::iter::successors(last, |index| parents[index]));
        proof.reverse();
        proof
    }

    /// Returns the indexes of the proof of the latest configuration. It includes the previous one, which is in force in
    /// the round that decides the latest.
    fn find_latest_proof(&self, mesh: &Mesh) -> Vec<usize> {
        let index = self.links.len().saturating_sub(1);
        let previous = match &self.links[..] {
            [.., previous, last]
                if get_council_key(previous.get_council()) == get_council_key(&last.signers) =>
            {
                self.find_shortest_proof(mesh, index - 1)
            }
            _ => Vec::new(),
        };
        if previous.is_empty() {
            self.find_shortest_proof(mesh, index)
        } else {
            [previous, Vec::from([index])].concat()
        }
    }

    /// Returns the number of decisions from which an empty disk verifies the latest configuration.
    pub fn get_proof_length(&self, mesh: &Mesh) -> usize {
        self.find_latest_proof(mesh).len()
    }

    /// Returns the decisions that lead from the manifest to the configuration of `round`, if they are held.
    pub fn list_proof(&self, mesh: &Mesh, round: Round) -> Option<Vec<Decision>> {
        let Ok(index) = self.links.binary_search_by_key(&round, Link::get_round) else {
            return (round == mesh.get_initial_proposal().round).then(Vec::new);
        };
        let proof = Some(self.find_shortest_proof(mesh, index)).filter(|proof| !proof.is_empty())?;
        Some(proof.into_iter().map(|index| self.links[index].decision.clone()).collect())
    }

    /// Returns the next decision of the proof for a device whose configuration was decided in `round`.
    pub fn find_successor(&self, mesh: &Mesh, round: Round) -> Option<&Decision> {
        let mut proof = self.find_latest_proof(mesh).into_iter().map(|index| &self.links[index]);
        proof.find(|link| link.get_round() > round).map(|link| &link.decision)
    }

    /// If the proof is too long, returns one of its decisions, and the councils whose signatures on that would shorten it,
    /// the earliest first.
    pub fn find_shortcut<'a>(&'a self, mesh: &'a Mesh) -> Option<(&'a Ballot, Vec<&'a Committee>)> {
        let proof = Some(self.find_latest_proof(mesh)).filter(|proof| proof.len() > MAX_PROOF_LENGTH)?;
        let (index, earlier) = proof[..proof.len() - RECENT_LINK_COUNT].split_last()?;
        Some((
            &self.links[*index].decision.content,
            earlier.iter().map(|index| &self.links[*index].signers).collect(),
        ))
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

    /// Returns whether the configuration of `round` is in force in the input snapshot of a current decision.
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

    /// Inserts a decision for which [`Self::needs_decision`] holds, or replaces the certificate of a held one.
    pub fn insert_decision(&mut self, mesh: &Mesh, decision: &Certified<Ballot>, signers: Committee) {
        self.insert_link(mesh, Link { decision: decision.to_certificate(), signers, configuration: None });
        self.prune_links(mesh);
    }

    fn insert_link(&mut self, mesh: &Mesh, mut link: Link) {
        link.restore_configuration(mesh);
        let proposal = &link.decision.content.proposal;
        if self.is_extended_by(mesh, proposal) {
            self.latest = proposal.configuration.is_none().then(|| link.decision.clone());
        }
        if self.is_newest_binding(proposal) {
            self.binding = Some(link.decision.clone());
        }
        match self.links.binary_search_by_key(&proposal.round, Link::get_round) {
            Ok(index) => self.links[index] = link,
            Err(index) if proposal.configuration.is_some() => self.links.insert(index, link),
            Err(_) => {}
        }
    }

    /// Returns this chain with the links of `other`, if those lead to a later configuration or give a shorter proof.
    pub fn merge_links(&self, mesh: &Mesh, other: Self) -> Option<Self> {
        let mut merged = self.clone();
        other.links.into_iter().for_each(|link| merged.insert_link(mesh, link));
        merged.prune_links(mesh);
        let get_rank = |chain: &Self| {
            (
                chain.get_latest_proposal(mesh).configuration_round,
                core::cmp::Reverse(chain.get_proof_length(mesh)),
            )
        };
        (get_rank(&merged) > get_rank(self)).then_some(merged)
    }

    /// Keeps the proof of the latest configuration, and the previous configuration and those in use. Their proofs stay
    /// too, unless that would retain a long one which a shortcut has replaced.
    pub fn prune_links(&mut self, mesh: &Mesh) {
        let mut needed = BTreeSet::from_iter(self.find_latest_proof(mesh));
        for (index, link) in self.links.iter().enumerate() {
            if index + RECENT_LINK_COUNT >= self.links.len() || self.is_in_use(link.get_round()) {
                let mut proof = self.find_shortest_proof(mesh, index);
                proof.retain(|index| !needed.contains(index));
                needed.extend(
                    Some(proof).filter(|proof| proof.len() <= 2 * MAX_PROOF_LENGTH).unwrap_or_default(),
                );
                needed.insert(index);
            }
        }
        self.links = needed.into_iter().map(|index| self.links[index].clone()).collect();
    }
}
