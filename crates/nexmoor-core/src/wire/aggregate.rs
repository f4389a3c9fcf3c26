//! Zone aggregates and their certificates.
//!
//! A witness signs (manifest, header, content digest). A certificate has `witness_count` such signatures, two
//! of them from devices with a common neighbor: if no device has two corrupt neighbors, one of those is honest.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Deref;

use serde::{Deserialize, Serialize};

use super::signed::verify_device;
use super::{DetailReference, NodeSet, Roster};
use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::stage::{Payload, StageError, Step};
use crate::{Mesh, NodeId, Round, ZoneId};

/// The slot of an aggregate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The round.
    pub round: Round,
    /// Identifies the sweep. It is a hash of every certified result that the sweep depends on.
    pub query: Digest,
    /// The zone.
    pub zone: ZoneId,
}

impl Header {
    /// Returns the query of the census of `round`.
    pub fn get_census_query(round: Round) -> Digest {
        Digest::compute("census query", &round)
    }

    /// Returns the short name of the root with this header and `content`. Rounds on equal inputs share contents.
    pub(crate) fn get_confirmation(&self, content: Digest) -> [u8; 8] {
        Digest::compute("confirmation", &(self, content)).to_prefix()
    }

    fn get_statement(&self, mesh: &Mesh, content: Digest) -> Digest {
        Digest::compute("aggregate", &(mesh.get_digest(), self, content))
    }
}

/// Who counts in a zone, and the surveys over them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// The devices with a valid record that has an input.
    pub contributor_count: u32,
    /// The devices with neither a record nor evidence against them.
    pub missing: NodeSet,
    /// The devices that were proven corrupt or accused by two neighbors.
    pub excluded: NodeSet,
    /// Other accused devices. Routes and hosts avoid them, but their records count.
    pub suspects: NodeSet,
    /// The devices whose counted record has [`Record::is_rejoining`](super::Record::is_rejoining).
    pub rejoined: NodeSet,
    /// [`Record::get_rejoin_nonce`](super::Record::get_rejoin_nonce) of each of those records, in that order.
    pub rejoin_nonces: Vec<[u8; 2]>,
    /// The devices whose counted record supersedes another of the same round.
    pub replaced: NodeSet,
    /// [`Record::previous_census`](super::Record::previous_census) if all records agree, zeros if they differ.
    pub previous_census: Option<[u8; 4]>,
    /// The highest version of each parameter, with its value.
    pub parameters: Vec<Option<(u64, f64)>>,
    /// Beneath a region: the roster of each cell that accounts for a device.
    pub rosters: Vec<Roster>,
    /// Elsewhere: each stage's survey, if it has one and the zone has a contributor. At the root it is finished.
    pub surveys: Vec<Option<Result<Payload, StageError>>>,
    /// At the root: the pipeline may run, because nobody is missing or all who are missing are absent.
    pub is_accepted: bool,
}

impl Census {
    /// Returns the value of each parameter, or its default.
    pub fn get_parameter_values(&self, mesh: &Mesh) -> Vec<Option<f64>> {
        let fields = &mesh.get_manifest().workflow.parameters;
        fields
            .iter()
            .zip(&self.parameters)
            .map(|(field, set)| set.map(|(_, value)| value).or(field.default))
            .collect()
    }

    /// Returns each rejoined device with the nonce of its counted record.
    pub fn list_rejoins(&self) -> impl Iterator<Item = (NodeId, [u8; 2])> + '_ {
        self.rejoined.iter().zip(self.rejoin_nonces.iter().copied())
    }

    /// Returns the nonce of the counted record of `node`, if that device has rejoined.
    pub fn get_rejoin_nonce(&self, node: NodeId) -> Option<[u8; 2]> {
        self.list_rejoins().find(|(other, _)| *other == node).map(|(_, nonce)| nonce)
    }

    /// Returns the excluded and missing devices, ascending.
    pub fn get_inactive(&self) -> Vec<NodeId> {
        let mut inactive: Vec<NodeId> = self.excluded.iter().chain(self.missing.iter()).collect();
        inactive.sort_unstable();
        inactive
    }
}

/// The value of an aggregate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// In the first sweep of a round.
    Census(Census),
    /// Below the root, in a stage's sweep.
    Upward(Result<Payload, StageError>),
    /// At the root, in a stage's sweep.
    Step(Result<Step, StageError>),
}

/// One zone's result in one sweep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// The slot.
    pub header: Header,
    /// Increases with the information beneath the aggregate. A higher rank replaces a lower one.
    pub rank: u64,
    /// The hash of the records beneath it, which ties all sweeps of one answer to the same records.
    pub records: Digest,
    /// The value.
    pub body: Body,
    /// The data for the zone's devices.
    pub detail: DetailReference,
}

pub(super) fn combine_content(summary: Digest, detail: Option<Digest>) -> Digest {
    Digest::compute("aggregate content", &(summary, detail))
}

impl Aggregate {
    /// Returns the hash of everything but the header and the detail's content. It covers whether the detail is
    /// inline, since nothing else sends such a detail and a relay could otherwise replace it with its digest.
    pub fn get_summary_digest(&self) -> Digest {
        let is_inline = matches!(self.detail, DetailReference::Inline(_));
        let domain = if is_inline { "inline aggregate summary" } else { "aggregate summary" };
        Digest::compute(domain, &(self.rank, self.records, &self.body))
    }

    /// Returns the digest that witnesses vote for.
    pub fn get_content_digest(&self) -> Digest {
        combine_content(self.get_summary_digest(), self.detail.get_digest())
    }

    /// Returns the census, in the first sweep of a round.
    pub fn get_census(&self) -> Option<&Census> {
        if let Body::Census(census) = &self.body { Some(census) } else { None }
    }
}

/// One witness's signature on an aggregate that it computed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    /// The aggregate's slot.
    pub header: Header,
    /// [`Aggregate::get_content_digest`].
    pub content: Digest,
    /// The witness.
    pub signer: NodeId,
    /// Its signature.
    pub signature: Signature,
}

impl Vote {
    /// Signs a vote.
    pub fn sign(mesh: &Mesh, key: &SigningKey, signer: NodeId, header: Header, content: Digest) -> Self {
        Self { header, content, signer, signature: sign_digest(key, header.get_statement(mesh, content)) }
    }

    /// Returns whether the zone exists and the signature is the signer's.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        let statement = self.header.get_statement(mesh, self.content);
        mesh.has_zone(self.header.zone)
            && verify_device(mesh, verifier, self.signer, statement, &self.signature)
    }
}

fn get_threshold(mesh: &Mesh) -> usize {
    usize::from(mesh.get_policy().witness_count).min(mesh.get_node_count())
}

/// Returns the indexes of two signers that cannot both be corrupt.
pub(crate) fn find_independent_pair(mesh: &Mesh, signers: &[NodeId]) -> Option<[usize; 2]> {
    let mut pairs = (0..signers.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
    pairs.find(|[first, second]| {
        let neighbors = mesh.get_neighbors(signers[*first]);
        neighbors.iter().any(|neighbor| mesh.are_neighbors(neighbor.node, signers[*second]))
    })
}

/// Returns whether the distinct devices `signers` are enough for a certificate. In a mesh of one or two
/// devices, every device signs.
pub fn can_certify(mesh: &Mesh, signers: &[NodeId]) -> bool {
    signers.len() >= get_threshold(mesh)
        && (mesh.get_node_count() <= 2 || find_independent_pair(mesh, signers).is_some())
}

/// The signatures of a certificate, ascending by signer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witnesses(pub Vec<(NodeId, Signature)>);

impl Witnesses {
    /// Returns the signers.
    pub fn get_signers(&self) -> Vec<NodeId> {
        self.0.iter().map(|(signer, _)| *signer).collect()
    }

    pub(super) fn verify(
        &self,
        mesh: &Mesh,
        verifier: &dyn Verifier,
        header: &Header,
        content: Digest,
    ) -> bool {
        let (signers, statement) = (self.get_signers(), header.get_statement(mesh, content));
        mesh.has_zone(header.zone)
            && signers.len() == get_threshold(mesh)
            && signers.is_sorted_by(|a, b| a < b)
            && self
                .0
                .iter()
                .all(|(signer, signature)| verify_device(mesh, verifier, *signer, statement, signature))
            && can_certify(mesh, &signers)
    }
}

/// An aggregate with signatures that have not been verified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedAggregate {
    /// The aggregate.
    pub aggregate: Aggregate,
    /// Its certificate.
    pub witnesses: Witnesses,
}

/// An aggregate with a valid certificate. Only verification and matching verified votes construct it.
#[derive(Clone, Debug)]
pub struct Certified {
    signed: Arc<SignedAggregate>,
    content: Digest,
}

impl Certified {
    /// Returns [`Header::get_confirmation`].
    pub(crate) fn get_confirmation(&self) -> [u8; 8] {
        self.header.get_confirmation(self.content)
    }

    /// Verifies the certificate and the aggregate's shape.
    pub fn verify(mesh: &Mesh, verifier: &dyn Verifier, signed: &Arc<SignedAggregate>) -> Option<Self> {
        let Aggregate { header, body, .. } = &signed.aggregate;
        let is_census_query = header.query == Header::get_census_query(header.round);
        let workflow = &mesh.get_manifest().workflow;
        let is_well_formed = match body {
            Body::Census(census) => {
                let sets =
                    [&census.missing, &census.excluded, &census.suspects, &census.rejoined, &census.replaced];
                is_census_query
                    && sets.iter().all(|set| set.is_within(mesh))
                    && census.parameters.len() == workflow.parameters.len()
                    && census.surveys.len() == workflow.stages.len()
            }
            Body::Upward(_) => !is_census_query && header.zone != ZoneId::ROOT,
            Body::Step(_) => !is_census_query && header.zone == ZoneId::ROOT,
        };
        let content = signed.aggregate.get_content_digest();
        (is_well_formed && signed.witnesses.verify(mesh, verifier, header, content))
            .then(|| Self { signed: signed.clone(), content })
    }

    /// Builds a certificate from verified votes of distinct signers for `aggregate`, if they are enough.
    pub(crate) fn from_votes(mesh: &Mesh, aggregate: &Aggregate, votes: &[&Vote]) -> Option<Self> {
        let signers: Vec<NodeId> = votes.iter().map(|vote| vote.signer).collect();
        if !can_certify(mesh, &signers) {
            return None;
        }
        let pair = find_independent_pair(mesh, &signers).unwrap_or_default();
        let mut indexes: Vec<usize> = (0..votes.len()).collect();
        indexes.sort_by_key(|index| !pair.contains(index));
        indexes.truncate(get_threshold(mesh));
        indexes.sort_by_key(|index| signers[*index]);
        let witnesses =
            Witnesses(indexes.iter().map(|index| (signers[*index], votes[*index].signature)).collect());
        let signed = Arc::new(SignedAggregate { aggregate: aggregate.clone(), witnesses });
        Some(Self { signed, content: aggregate.get_content_digest() })
    }

    /// Returns the form that is sent.
    pub fn get_signed(&self) -> &Arc<SignedAggregate> {
        &self.signed
    }

    /// Returns [`Aggregate::get_content_digest`].
    pub fn get_content(&self) -> Digest {
        self.content
    }

    /// Returns the key of the total order of one slot's aggregates.
    pub fn get_order(&self) -> (u64, Digest) {
        (self.rank, self.content)
    }

    /// Returns the proof that the aggregate's round has started.
    pub fn to_round_proof(&self) -> RoundProof {
        RoundProof { header: self.header, content: self.content, witnesses: self.signed.witnesses.clone() }
    }
}

impl Deref for Certified {
    type Target = Aggregate;

    fn deref(&self) -> &Aggregate {
        &self.signed.aggregate
    }
}

/// A certificate without its aggregate. It shows that an honest device has entered `header.round`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundProof {
    /// The aggregate's slot.
    pub header: Header,
    /// [`Aggregate::get_content_digest`].
    pub content: Digest,
    /// The certificate.
    pub witnesses: Witnesses,
}

impl RoundProof {
    /// Returns whether the certificate is valid.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        self.witnesses.verify(mesh, verifier, &self.header, self.content)
    }
}
