//! Statements that several members of one committee have signed.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Deref;

use serde::{Deserialize, Serialize};

use super::Signatures;
use crate::crypto::{Digest, Verifier};
use crate::manifest::Committee;
use crate::{Mesh, NodeId};

/// A value that committee members sign under one manifest.
pub trait Statement: Serialize {
    /// Separates this type's signatures from those of all others.
    const DOMAIN: &'static str;

    /// Returns the digest that is signed.
    fn get_digest(&self, mesh: &Mesh) -> Digest {
        Digest::compute(Self::DOMAIN, &(mesh.get_digest(), self))
    }
}

/// Whose signatures make a certificate.
#[derive(Clone, Debug, PartialEq)]
pub struct Threshold {
    /// The only devices whose signatures count.
    pub members: Vec<NodeId>,
    /// The least number of signers.
    pub count: usize,
    /// Whether two signers must have a common neighbor. One of them is then honest, unless that neighbor has two
    /// corrupt neighbors.
    pub needs_common_neighbor: bool,
    /// Those of `members` that may have lost earlier votes. See [`Self::compute_early_signer_count`].
    pub late_members: Vec<NodeId>,
}

/// Returns the indexes of two of `signers` that have a common neighbor.
pub(crate) fn find_pair(mesh: &Mesh, signers: &[NodeId]) -> Option<[usize; 2]> {
    let mut pairs = (0..signers.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
    pairs.find(|[first, second]| {
        let neighbors = mesh.get_neighbors(signers[*first]);
        neighbors.iter().any(|neighbor| mesh.are_neighbors(neighbor.node, signers[*second]))
    })
}

impl Threshold {
    /// For a statement about stored state: any two such sets of signers intersect.
    pub fn for_quorum(committee: &Committee) -> Self {
        Self {
            members: committee.members.clone(),
            count: committee.quorum.into(),
            needs_common_neighbor: false,
            late_members: Vec::new(),
        }
    }

    /// Returns how many signers must not be late members: so many that they include one of any `count` members, and one
    /// of any other such set of signers.
    pub fn compute_early_signer_count(&self) -> usize {
        let (member_count, late_count) = (self.members.len(), self.late_members.len());
        match late_count {
            0 => 0,
            _ => member_count.saturating_sub(self.count).max(member_count.saturating_sub(late_count) / 2) + 1,
        }
    }

    /// For a value that is computed from stored state.
    pub fn for_computing_quorum(committee: &Committee) -> Self {
        Self { needs_common_neighbor: true, ..Self::for_quorum(committee) }
    }

    /// For a region's value that is a pure function of certified values.
    pub fn for_region_value(mesh: &Mesh, committee: &Committee) -> Self {
        Self {
            count: mesh.get_policy().witness_count.min(committee.quorum).into(),
            ..Self::for_computing_quorum(committee)
        }
    }

    /// For a batch. Where a region has no second site to store the table, a quorum of the first does.
    pub fn for_batch(mesh: &Mesh, sites: &crate::manifest::Sites, site: &Committee) -> Self {
        if sites.0.len() == 1 { Self::for_computing_quorum(site) } else { Self::for_region_value(mesh, site) }
    }

    /// For a mesh-wide value that is a pure function of certified values.
    pub fn for_root_value(mesh: &Mesh, committee: &Committee) -> Self {
        Self {
            count: (mesh.get_policy().witness_count + 1).min(committee.quorum).into(),
            ..Self::for_computing_quorum(committee)
        }
    }

    /// Returns whether the distinct devices `signers` are enough. Nobody has a common neighbor in a mesh of two.
    pub fn is_met(&self, mesh: &Mesh, signers: &[NodeId]) -> bool {
        signers.len() >= self.count
            && signers.iter().filter(|signer| !self.late_members.contains(signer)).count()
                >= self.compute_early_signer_count()
            && signers.iter().all(|signer| self.members.contains(signer))
            && (!self.needs_common_neighbor
                || mesh.get_node_count() <= 2
                || find_pair(mesh, signers).is_some())
    }
}

/// A statement with signatures that have not been verified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate<T> {
    /// The statement.
    pub content: T,
    /// The signatures on its digest.
    pub signatures: Signatures,
}

/// A statement whose certificate has been verified, or was assembled from verified votes.
#[derive(Debug, PartialEq)]
pub struct Certified<T>(Arc<Certificate<T>>);

impl<T: Statement> Certified<T> {
    /// Verifies that the signatures of `certificate` meet `threshold`.
    pub fn verify(
        mesh: &Mesh,
        verifier: &dyn Verifier,
        threshold: &Threshold,
        certificate: &Arc<Certificate<T>>,
    ) -> Option<Self> {
        let Certificate { content, signatures } = &**certificate;
        (threshold.is_met(mesh, &signatures.list_signers())
            && signatures.verify(mesh, verifier, content.get_digest(mesh)))
        .then(|| Self(certificate.clone()))
    }

    /// Joins `content` with signatures that a [`VoteCollector`](super::VoteCollector) has verified against its digest.
    pub(crate) fn from_votes(content: T, signatures: Signatures) -> Self {
        Self(Arc::new(Certificate { content, signatures }))
    }

    /// Returns the form that is sent and stored.
    pub fn to_certificate(&self) -> Arc<Certificate<T>> {
        self.0.clone()
    }
}

impl<T> Clone for Certified<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Certified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.content
    }
}
