//! What the verification of an input, a certificate and a detail refuses.

use nexmoor_core::crypto::{Digest, SoftwareVerifier};
use nexmoor_core::stage::Payload;
use nexmoor_core::wire::{
    Aggregate, Body, Detail, DetailReference, Header, RoundProof, SignedDetail, StoredInput,
};
use nexmoor_core::{NodeId, Round, Version, ZoneId};

use super::{build_plan, create_scenario, list_ring_links, sign_certificate};

const HEADER: Header = Header { round: Round(7), query: Digest([1; 20]), zone: ZoneId::ROOT };

fn is_certificate(signers: &[u32], edit: impl FnOnce(&mut RoundProof)) -> bool {
    let (plan, content) = (build_plan(&create_scenario(30, list_ring_links(30))), Digest([2; 20]));
    let witnesses = sign_certificate(&plan, signers, HEADER, content);
    let mut proof = RoundProof { header: HEADER, content, witnesses };
    edit(&mut proof);
    proof.verify(&plan.mesh, &SoftwareVerifier)
}

#[test]
fn a_certificate_needs_three_distinct_signers() {
    assert!(is_certificate(&[0, 1, 2], |_| ()));
    assert!(!is_certificate(&[0, 1], |_| ()));
    assert!(!is_certificate(&[0, 0, 0], |_| ()));
    assert!(!is_certificate(&[0, 1, 1], |_| ()));
}

#[test]
fn a_certificate_needs_two_signers_with_a_common_neighbor() {
    assert!(is_certificate(&[0, 4, 20], |_| ()));
    assert!(!is_certificate(&[0, 5, 20], |_| ()));
}

#[test]
fn a_signature_is_bound_to_its_signer_round_and_content() {
    assert!(!is_certificate(&[0, 1, 2], |proof| proof.witnesses.0[2].0 = NodeId(3)));
    assert!(!is_certificate(&[0, 1, 2], |proof| proof.header.round = Round(8)));
    assert!(!is_certificate(&[0, 1, 2], |proof| proof.content = Digest([3; 20])));
}

#[test]
fn an_input_that_changed_after_it_was_stored_is_invalid() {
    let mesh = build_plan(&create_scenario(5, list_ring_links(5))).mesh;
    let mut input = StoredInput::new(Version::default(), vec![1.0]);
    assert!(input.is_valid(&mesh, NodeId(0)));
    input.values[0] = 1f64.next_up();
    assert!(!input.is_valid(&mesh, NodeId(0)));
}

#[test]
fn a_detail_must_be_in_the_hash_tree_of_its_certificate() {
    let plan = build_plan(&create_scenario(30, list_ring_links(30)));
    let leaf = Detail { children: Vec::new(), payload: Payload { reals: vec![1.0], bytes: Vec::new() } };
    let top = Detail { children: vec![Some(leaf.get_digest())], payload: Payload::default() };
    let aggregate = Aggregate {
        header: HEADER,
        rank: 0,
        records: Digest::default(),
        body: Body::Upward(Ok(Payload::default())),
        detail: DetailReference::Digest(top.get_digest()),
    };
    let signed = SignedDetail {
        header: HEADER,
        summary: Some(aggregate.get_summary_digest()),
        details: vec![
            (ZoneId::ROOT, Detail { children: vec![None], ..top }),
            (plan.mesh.get_zone(ZoneId::ROOT).children[0], leaf),
        ],
        witnesses: sign_certificate(&plan, &[0, 1, 2], HEADER, aggregate.get_content_digest()),
    };
    assert!(signed.verify(&plan.mesh, &SoftwareVerifier));
    for index in 0..signed.details.len() {
        let mut altered = signed.clone();
        altered.details[index].1.payload.reals.push(2.0);
        assert!(!altered.verify(&plan.mesh, &SoftwareVerifier), "detail {index}");
    }
}
