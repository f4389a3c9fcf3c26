//! The issue of BLS keys, and the collection and verification of the votes that they sign.

use std::sync::atomic::{AtomicUsize, Ordering};

use nexmoor_core::crypto::{
    AggregateSignature, AggregationKey, Digest, PublicKey, Signature, SoftwareVerifier, Verifier,
    decode_value, encode_value,
};
use nexmoor_core::manifest::{Medium, Workflow};
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::{Signatures, Threshold, Vote, VoteCollector, VoteKey};
use nexmoor_core::{Manifest, Mesh, NodeId};
use nexmoor_plan::{Deployment, KeyRole, KeySource, Plan, RunningState, build_plan, rotate_operator_key};

use crate::build_chain;

const STATEMENT: Digest = Digest([7; 20]);

fn plan_chain(node_count: u32, is_aggregated: bool, key_source: KeySource) -> Plan {
    let mut deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
    deployment.aggregates_signatures = Some(is_aggregated);
    build_plan(&deployment, &Registry::default(), key_source).unwrap()
}

fn plan_next(previous: &Plan, is_aggregated: bool, replaced: &[String]) -> Plan {
    let (operator_key, manifest) = (&previous.operator_key, previous.mesh.get_manifest());
    plan_chain(3, is_aggregated, KeySource::Previous { operator_key, manifest, replaced })
}

/// Returns the devices that can sign an aggregate under `manifest` with the key files of `first`.
fn list_aggregating_devices(first: &Plan, manifest: &Manifest) -> Vec<u32> {
    let mesh = Mesh::new(manifest.clone()).unwrap();
    let can_sign = |node: &NodeId| {
        let key = VoteKey::new(manifest, *node, &first.device_keys[node.to_index()]);
        let signatures = Signatures::sign(*node, &key, STATEMENT);
        signatures.aggregate.is_some() && signatures.verify(&mesh, &SoftwareVerifier, STATEMENT)
    };
    mesh.get_nodes().filter(can_sign).map(|node| node.0).collect()
}

#[test]
fn installed_devices_get_their_keys_by_a_manifest_and_keep_them_until_they_are_replaced() {
    let first = plan_chain(3, false, KeySource::Random);
    assert_eq!(list_aggregating_devices(&first, first.mesh.get_manifest()), [0; 0]);
    let second = plan_next(&first, true, &[]);
    assert!(second.device_keys.is_empty());
    let manifest = second.signed_manifest.to_manifest().unwrap();
    assert_eq!(manifest.compute_digest(), second.mesh.get_digest());
    assert_eq!(list_aggregating_devices(&first, &manifest), [0, 1, 2]);

    let third = plan_next(&second, true, &["1".into()]);
    assert_eq!(list_aggregating_devices(&first, third.mesh.get_manifest()), [0, 2]);
    assert_eq!(third.mesh.get_manifest().devices[2], manifest.devices[2]);
    assert_eq!(plan_next(&third, true, &[]).mesh.get_manifest().delegation.aggregation_issuers.len(), 2);
    assert!(!plan_next(&third, false, &[]).mesh.get_manifest().has_aggregation_keys());
}

#[test]
fn by_default_only_a_large_mesh_on_a_slow_radio_aggregates() {
    for (node_count, bits_per_second, expected) in [
        (100, Some(150_000), true),
        (99, Some(150_000), false),
        (100, Some(1_200_000), false),
        (100, None, false),
    ] {
        let mut deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
        deployment.radio.bits_per_second = bits_per_second;
        let plan = build_plan(&deployment, &Registry::default(), KeySource::Seeded(1)).unwrap();
        assert_eq!(
            plan.mesh.get_manifest().has_aggregation_keys(),
            expected,
            "{node_count}, {bits_per_second:?}"
        );
    }
}

#[test]
fn by_default_a_small_mesh_aggregates_where_frames_collide() {
    for (node_count, medium, bits_per_second, expected) in [
        (7, Medium::Hopping, 150_000, true),
        (7, Medium::Shared, 150_000, true),
        (6, Medium::Hopping, 150_000, false),
        (7, Medium::Hopping, 1_200_000, false),
    ] {
        let mut deployment = Deployment::from_edges(node_count, build_chain(node_count), Workflow::default());
        (deployment.radio.medium, deployment.radio.bits_per_second) = (medium, Some(bits_per_second));
        let plan = build_plan(&deployment, &Registry::default(), KeySource::Seeded(1)).unwrap();
        let has_keys = plan.mesh.get_manifest().has_aggregation_keys();
        assert_eq!(has_keys, expected, "{node_count}, {medium:?}, {bits_per_second}");
    }
}

#[test]
fn a_rotation_of_the_operator_key_replaces_every_aggregation_key() {
    let plan = plan_chain(3, true, KeySource::Random);
    let (_, recovery_key) = plan.issued_keys.iter().find(|(role, _)| *role == KeyRole::Recovery).unwrap();
    let previous = plan.mesh.get_manifest();
    let rotation = rotate_operator_key(previous, recovery_key, true, &RunningState::default()).unwrap();
    let manifest = rotation.signed_manifest.to_manifest().unwrap();
    assert_eq!(list_aggregating_devices(&plan, &manifest), [0, 1, 2]);
    let mut devices = manifest.devices.iter().zip(&previous.devices);
    assert!(devices.all(|(device, previous)| device.aggregation_key != previous.aggregation_key));
}

/// Six devices in a chain, of which the first five are members, and three must sign. Device 4 has no BLS key.
struct Committee {
    plan: Plan,
    mesh: Mesh,
    collector: VoteCollector,
    check_count: AtomicUsize,
}

impl Verifier for Committee {
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
        SoftwareVerifier.verify_signature(key, digest, signature)
    }

    fn verify_aggregate(
        &self,
        keys: &[AggregationKey],
        digest: Digest,
        signature: &AggregateSignature,
    ) -> bool {
        self.check_count.fetch_add(1, Ordering::Relaxed);
        SoftwareVerifier.verify_aggregate(keys, digest, signature)
    }
}

impl Committee {
    fn new() -> Self {
        let plan = plan_chain(6, true, KeySource::Seeded(1));
        let mut manifest = plan.mesh.get_manifest().clone();
        manifest.devices[4].aggregation_key = None;
        let threshold = Threshold {
            members: (0..5).map(NodeId).collect(),
            count: 3,
            needs_common_neighbor: true,
            late_members: Vec::new(),
        };
        let (mesh, collector) = (Mesh::new(manifest).unwrap(), VoteCollector::new(STATEMENT, threshold));
        Self { plan, mesh, collector, check_count: 0.into() }
    }

    /// Returns the vote of `signer` with the key of `owner`.
    fn forge_vote(&self, signer: u32, owner: u32) -> Vote {
        let key =
            VoteKey::new(self.mesh.get_manifest(), NodeId(owner), &self.plan.device_keys[owner as usize]);
        Vote::new(STATEMENT, Signatures::sign(NodeId(signer), &key, STATEMENT))
    }

    fn sign_vote(&self, signers: &[u32]) -> Vote {
        let votes = signers.iter().map(|signer| self.forge_vote(*signer, *signer));
        votes.reduce(|sum, vote| sum.merge(&vote).unwrap()).unwrap()
    }

    /// Returns the collector's signers after `votes`.
    fn add_votes(&mut self, votes: &[Vote]) -> Vec<u32> {
        let mut collector = self.collector.clone();
        votes.iter().for_each(|vote| collector.add_vote(&self.mesh, self, vote));
        self.collector = collector;
        self.collector.list_signers().iter().map(|signer| signer.0).collect()
    }

    fn has_valid_certificate(&self) -> bool {
        let certificate = self.collector.get_certificate();
        certificate.is_some_and(|signatures| signatures.verify(&self.mesh, &SoftwareVerifier, STATEMENT))
    }
}

#[test]
fn valid_votes_cost_one_check_and_make_a_certificate_of_53_bytes() {
    let mut committee = Committee::new();
    let votes = [&[2][..], &[2], &[5], &[0, 1]].map(|signers| committee.sign_vote(signers));
    assert_eq!(committee.add_votes(&votes), [0, 1, 2]);
    assert!(committee.has_valid_certificate());
    assert_eq!(encode_value(committee.collector.get_certificate().unwrap()).len(), 53);
    assert_eq!(committee.check_count.into_inner(), 1);
}

#[test]
fn an_invalid_vote_at_any_position_costs_no_valid_one() {
    for (index, is_malformed) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
        for signer in [1, 3] {
            let mut committee = Committee::new();
            let mut forged = committee.forge_vote(signer, 5);
            if is_malformed {
                forged.signatures.aggregate.as_mut().unwrap().signature = decode_value(&[0; 48]).unwrap();
            }
            let mut votes = Vec::from([0, 1, 2].map(|signer| committee.sign_vote(&[signer])));
            votes.insert(index, forged);
            assert_eq!(committee.add_votes(&votes), [0, 1, 2], "index {index}, signer {signer}");
            assert!(committee.has_valid_certificate());
        }
    }
}

#[test]
fn the_alleged_signer_of_a_forged_vote_is_asked_again() {
    let mut committee = Committee::new();
    assert_eq!(committee.add_votes(&[committee.sign_vote(&[0]), committee.forge_vote(1, 5)]), [0, 1]);
    committee.collector.verify_pending_votes(&committee.mesh, &SoftwareVerifier);
    assert_eq!(committee.add_votes(&[]), [0]);
    assert!(committee.collector.get_certificate().is_none());
}

#[test]
fn a_vote_without_signers_is_neither_kept_nor_checked() {
    let mut committee = Committee::new();
    let mut votes = [0, 1, 2, 0, 1, 2].map(|signer| committee.sign_vote(&[signer]));
    votes[..3].iter_mut().for_each(|vote| vote.signatures.aggregate.as_mut().unwrap().signers.clear());
    assert_eq!(committee.add_votes(&votes), [0, 1, 2]);
    assert!(committee.has_valid_certificate());
    assert_eq!(committee.check_count.into_inner(), 1);
}

#[test]
fn merged_votes_that_share_a_signer_count_it_once() {
    let mut committee = Committee::new();
    assert_eq!(committee.add_votes(&[committee.sign_vote(&[0, 1]), committee.sign_vote(&[1, 2])]), [0, 1]);
    assert_eq!(committee.add_votes(&[committee.sign_vote(&[2])]), [0, 1, 2]);
    assert!(committee.has_valid_certificate());
}

#[test]
fn a_member_without_a_bls_key_adds_its_own_signature() {
    let mut committee = Committee::new();
    assert_eq!(committee.add_votes(&[2, 4, 3].map(|signer| committee.sign_vote(&[signer]))), [2, 3, 4]);
    assert!(committee.has_valid_certificate());
    let certificate = committee.collector.get_certificate().unwrap();
    assert_eq!(certificate.individual.len(), 1);
    assert_eq!(decode_value(&encode_value(certificate)).as_ref(), Some(certificate));
}

#[test]
fn a_signer_cannot_be_listed_twice_or_without_its_signature() {
    let committee = Committee::new();
    let is_valid = |signatures: &Signatures| signatures.verify(&committee.mesh, &SoftwareVerifier, STATEMENT);
    let single = committee.sign_vote(&[0]).signatures;
    let mut doubled = single.merge(&committee.forge_vote(1, 0).signatures).unwrap();
    for signers in [&[0, 0][..], &[0, 1], &[0, 4], &[0, 99], &[]] {
        doubled.aggregate.as_mut().unwrap().signers = signers.iter().copied().map(NodeId).collect();
        assert!(!is_valid(&doubled), "signers {signers:?}");
    }
    let key = VoteKey::Ed25519(committee.plan.device_keys[0].to_signing_key());
    let individual = Signatures::sign(NodeId(0), &key, STATEMENT);
    assert!(is_valid(&single) && is_valid(&individual));
    assert!(!is_valid(&Signatures { aggregate: single.aggregate, ..individual }));
}

#[test]
fn signatures_without_an_aggregate_keep_the_encoding_of_a_list() {
    let signatures = Committee::new().sign_vote(&[4]).signatures;
    assert_eq!(encode_value(&signatures), encode_value(&signatures.individual));
    assert_eq!(decode_value(&encode_value(&signatures.individual)), Some(signatures));
}
