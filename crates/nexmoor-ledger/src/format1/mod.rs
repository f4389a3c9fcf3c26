//! Reads the parts of format 1, which the protocol of commit 7fad743 archived.
//!
//! Invariant: this module is frozen. Each field's order and type, and each domain string, is part of a signature.

mod placement;
mod records;

use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_core::archive::{CertifiedPhase, CertifiedRound, RegionContent, RegionReader, ReplayError};
use nexmoor_core::crypto::{Digest, Signature, SoftwareVerifier, Verifier, decode_value};
use nexmoor_core::stage::{Payload, StageError, Step};
use nexmoor_core::wire::{NodeSet, UsedCycles};
use nexmoor_core::{Mesh, NodeId, Round, ZoneId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of each part.
pub(crate) const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Committee {
    members: Vec<NodeId>,
    quorum: u8,
}

#[derive(Serialize, Deserialize)]
struct Configuration {
    council: Committee,
    roots: Vec<Committee>,
    /// The first round and the replicas of each region's terms. They sign nothing that a part holds.
    regions: Vec<Vec<(Round, Committee)>>,
}

#[derive(Serialize, Deserialize)]
struct Ballot {
    is_commit: bool,
    view: u64,
    round: Round,
    snapshot: Option<Digest>,
    binding_cycle: Option<u64>,
    configuration: Option<Configuration>,
    configuration_round: Round,
    snapshot_round: Round,
    full_poll_round: Round,
    used_cycles: UsedCycles,
    incomplete: Option<(Round, NodeSet)>,
    parameters: Vec<Option<(u64, f64)>>,
    suspension: (u64, u64, NodeSet),
}

#[derive(Serialize, Deserialize)]
struct InputSnapshot {
    round: Round,
    binding_cycle: Option<u64>,
    nonce: Option<[u8; 8]>,
    inputs_fixed_s: u64,
    inputs: Digest,
    excluded: NodeSet,
    suspended: NodeSet,
    absent: NodeSet,
    contributor_count: u32,
    parameters: Vec<Option<f64>>,
    suspension_version: u64,
    /// For each region: the prefix of its table's digest, and the time of its read after `inputs_fixed_s`.
    tables: Vec<([u8; 12], u64)>,
    surveys: Vec<Option<Result<Payload, StageError>>>,
    root_index: u8,
}

#[derive(Serialize, Deserialize)]
struct PhaseResult {
    phase: Digest,
    step: Result<Step, StageError>,
    details: Vec<(ZoneId, Digest)>,
}

#[derive(Deserialize)]
struct Certificate<T> {
    content: T,
    signatures: Vec<(NodeId, Signature)>,
}

#[derive(Deserialize)]
struct CertificatePart {
    _manifest_version: u32,
    configurations: Vec<Certificate<Ballot>>,
    decision: Certificate<Ballot>,
    snapshot: InputSnapshot,
    /// The digests of the proposal and of the input snapshot.
    endorsement: Certificate<(Digest, Option<Digest>)>,
    phase_results: Vec<Certificate<PhaseResult>>,
}

#[derive(Deserialize)]
struct RegionPart {
    finished_unix_ms: u64,
    table: Vec<u8>,
    region_details: Vec<BTreeMap<ZoneId, Arc<Payload>>>,
    upper_details: Vec<Arc<Payload>>,
}

fn decode_part<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ReplayError> {
    bytes.strip_prefix(&[FORMAT_VERSION]).and_then(decode_value).ok_or(ReplayError::Malformed)
}

fn hash_statement(mesh: &Mesh, domain: &str, statement: &impl Serialize) -> Digest {
    Digest::compute(domain, &(mesh.get_digest(), statement))
}

/// The distinct devices whose signatures on one digest have been verified.
struct Signers(Vec<NodeId>);

impl<T: Serialize> Certificate<T> {
    /// Returns the digest and its signers, or `None` if a signature is invalid or repeated.
    fn verify_signatures(&self, mesh: &Mesh, domain: &str) -> Option<(Digest, Signers)> {
        let digest = hash_statement(mesh, domain, &self.content);
        let is_valid = |(signer, signature): &(NodeId, Signature)| {
            let device = mesh.get_manifest().devices.get(signer.to_index());
            device.is_some_and(|device| {
                SoftwareVerifier.verify_signature(&device.signing_key, digest, signature)
            })
        };
        (self.signatures.is_sorted_by(|left, right| left.0 < right.0) && self.signatures.iter().all(is_valid))
            .then(|| (digest, Signers(self.signatures.iter().map(|(signer, _)| *signer).collect())))
    }
}

impl Signers {
    fn has_members(&self, committee: &Committee, count: u8) -> bool {
        self.0.len() >= count.max(1).into() && self.0.iter().all(|signer| committee.members.contains(signer))
    }

    /// Returns whether they certify a computed value, for which two of them must also have a common neighbor.
    fn certifies_value(&self, mesh: &Mesh, root: &Committee, count: u8) -> bool {
        let shares_neighbor = |first: &NodeId| {
            let mut others = self.0.iter().filter(|second| *second != first);
            others.any(|second| {
                mesh.get_neighbors(*first).iter().any(|hop| mesh.are_neighbors(hop.node, *second))
            })
        };
        self.has_members(root, count.min(root.quorum))
            && (mesh.get_node_count() <= 2 || self.0.iter().any(shares_neighbor))
    }
}

/// Verifies the chain of configurations, the decision, its input snapshot and the phase results.
pub(crate) fn verify_certificates(
    mesh: &Mesh,
    bytes: &[u8],
) -> Result<(CertifiedRound, Box<dyn RegionReader>), ReplayError> {
    let CertificatePart { configurations: links, decision, snapshot, endorsement, phase_results, .. } =
        decode_part(bytes)?;
    let is_decision = |configurations: &[Configuration], ballot: &Certificate<Ballot>| {
        let mut councils = configurations.iter().map(|configuration| &configuration.council);
        ballot.content.is_commit
            && (ballot.verify_signatures(mesh, "ballot")).is_some_and(|(_, signers)| {
                councils.any(|council| signers.has_members(council, council.quorum))
            })
    };
    let mut configurations = vec![placement::plan_committees(mesh)];
    for link in links {
        let is_valid = is_decision(&configurations, &link) && link.content.round < snapshot.round;
        let configuration = link.content.configuration.filter(|_| is_valid);
        configurations.push(configuration.ok_or(ReplayError::InvalidCertificate("configuration"))?);
    }
    let snapshot_digest = hash_statement(mesh, "basis", &snapshot);
    if !is_decision(&configurations, &decision) || decision.content.snapshot != Some(snapshot_digest) {
        return Err(ReplayError::InvalidCertificate("decision"));
    }
    let (roots, signer_count) =
        (&configurations[configurations.len() - 1].roots, mesh.get_policy().witness_count + 1);
    let is_endorser = |root: &&Committee| {
        endorsement.content.1 == Some(snapshot_digest)
            && (endorsement.verify_signatures(mesh, "endorsement"))
                .is_some_and(|(_, signers)| signers.certifies_value(mesh, root, signer_count))
    };
    let named_root = (roots.get(usize::from(snapshot.root_index)).filter(is_endorser))
        .ok_or(ReplayError::InvalidCertificate("endorsement"))?;
    let verify_phase_result = |certificate: Certificate<PhaseResult>| {
        let (digest, signers) = certificate.verify_signatures(mesh, "conclusion")?;
        roots.iter().find(|root| signers.certifies_value(mesh, root, signer_count))?;
        let PhaseResult { phase, step, details } = certificate.content;
        let has_quorum = signers.certifies_value(mesh, named_root, named_root.quorum);
        Some(CertifiedPhase { id: phase, digest, step, details, has_quorum })
    };
    let phases: Option<_> = phase_results.into_iter().map(verify_phase_result).collect();
    let round = CertifiedRound {
        state: Default::default(),
        round: snapshot.round,
        binding_cycle: snapshot.binding_cycle,
        previous_binding_cycle: None,
        used_cycles: decision.content.used_cycles,
        inputs_fixed_s: snapshot.inputs_fixed_s,
        holders: BTreeMap::new(),
        excluded: snapshot.excluded,
        suspended: snapshot.suspended,
        absent: snapshot.absent,
        contributor_count: snapshot.contributor_count,
        parameters: snapshot.parameters,
        surveys: snapshot.surveys,
        speculation: Default::default(),
        snapshot_digest,
        phases: phases.ok_or(ReplayError::InvalidCertificate("result"))?,
    };
    Ok((round, Box::new(TableDigests { inputs_fixed_s: snapshot.inputs_fixed_s, tables: snapshot.tables })))
}

/// The fields of a verified [`InputSnapshot`] that cover the regions' tables.
struct TableDigests {
    inputs_fixed_s: u64,
    tables: Vec<([u8; 12], u64)>,
}

impl RegionReader for TableDigests {
    fn read_region(&self, mesh: &Mesh, region: ZoneId, bytes: &[u8]) -> Result<RegionContent, ReplayError> {
        let RegionPart { finished_unix_ms, table, region_details, upper_details } = decode_part(bytes)?;
        let read_inputs = || {
            let (prefix, read_delay_s) = self.tables.get(mesh.get_regions().binary_search(&region).ok()?)?;
            let read_s = self.inputs_fixed_s.saturating_add(*read_delay_s);
            records::read_inputs(mesh, mesh.get_zone_nodes(region), &table, prefix, read_s)
        };
        let inputs = read_inputs().ok_or(ReplayError::InvalidRegion(region))?;
        Ok(RegionContent {
            table: None,
            finished_unix_ms,
            inputs,
            accusations: BTreeMap::new(),
            region_details,
            upper_details,
        })
    }
}
