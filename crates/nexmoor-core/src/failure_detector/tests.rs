//! Gives device 0 of a ring of eight the reports of other devices.

use alloc::sync::Arc;

use super::*;
use crate::crypto::{Digest, PublicKey, Signature, Verifier};
use crate::manifest::Zone;
use crate::topology::Route;
use crate::wire::{LinkReport, Message};
use crate::{Mesh, ZoneId};

const SUSPECT: NodeId = NodeId(3);
const MEMBERS: [NodeId; 2] = [SUSPECT, NodeId(5)];

struct TrustingVerifier;

impl Verifier for TrustingVerifier {
    fn verify_signature(&self, _: &PublicKey, _: Digest, _: &Signature) -> bool {
        true
    }
}

fn create_detector() -> (FailureDetector, Environment) {
    let mut environment = Environment::for_ring(8);
    environment.verifier = Arc::new(TrustingVerifier);
    (FailureDetector::new(&environment), environment)
}

/// Delivers from device 1 a report of `author` whose bit for [`SUSPECT`] is shifted by `shift`.
fn deliver_report(detector: &mut FailureDetector, environment: &mut Environment, author: u32, shift: u32) {
    let index = environment.mesh.find_neighbor_index(NodeId(author), SUSPECT).unwrap();
    let report = LinkReport { node: NodeId(author), version: 1, failed: 1 << index << shift };
    let sender_index = environment.mesh.find_neighbor_index(NodeId(0), NodeId(1)).unwrap();
    let signed = Arc::new(environment.sign_value(report));
    assert!(detector.links.handle_report(environment, sender_index, signed, &[]));
}

#[test]
fn a_member_leads_until_both_neighbors_report_it_as_failed_or_as_degraded() {
    for (shift, status, reachable_count) in
        [(0, PeerStatus::Unreachable, 1), (u16::BITS, PeerStatus::Degraded, 2)]
    {
        let (mut detector, mut environment) = create_detector();
        deliver_report(&mut detector, &mut environment, 2, shift);
        assert_eq!(detector.select_leader(&environment, &MEMBERS), Some(SUSPECT));
        deliver_report(&mut detector, &mut environment, 4, shift);
        assert_eq!(detector.get_status(&environment, SUSPECT), status);
        assert_eq!(detector.select_leader(&environment, &MEMBERS), Some(MEMBERS[1]));
        assert_eq!(detector.rank_members(&environment, &MEMBERS).len(), reachable_count);
        assert_eq!(
            detector.select_leader(&environment, &[SUSPECT]).is_some(),
            status == PeerStatus::Degraded
        );
    }
}

#[test]
fn complete_evidence_of_a_death_goes_to_a_neighbor_only_if_that_has_sent_to_the_dead_device() {
    for (target, expected_authors) in [(3, &[2, 4][..]), (2, &[])] {
        let (mut detector, mut environment) = create_detector();
        let index = environment.mesh.find_neighbor_index(NodeId(0), NodeId(7)).unwrap();
        let mut route = Route::new(NodeId(0));
        route.add_path(&environment.mesh, &Vec::from_iter((0..=target).map(NodeId)));
        detector.links.record_sender(&environment, index, &route);
        deliver_report(&mut detector, &mut environment, 2, 0);
        assert!(environment.outbox.is_empty());
        deliver_report(&mut detector, &mut environment, 4, 0);
        let authors = environment.outbox.iter().filter_map(|(recipient_index, message)| match message {
            Message::LinkReport(signed, _) if *recipient_index == index => Some(signed.content.node.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(authors), expected_authors);
    }
}

#[test]
fn a_member_behind_a_failed_link_of_the_leader_comes_last() {
    let (mut detector, mut environment) = create_detector();
    deliver_report(&mut detector, &mut environment, 2, 0);
    let mut members = [3, 2, 1, 4, 5].map(NodeId);
    detector.links.sort_detoured_last(&environment.mesh, &mut members);
    assert_eq!(members, [3, 4, 5, 2, 1].map(NodeId));
}

/// As [`create_detector`], with the ring split into two shards.
fn create_sharded_detector() -> (FailureDetector, Environment) {
    let (_, mut environment) = create_detector();
    let mut manifest = environment.mesh.get_manifest().clone();
    let create_cell = |start| Zone {
        children: Vec::new(),
        members: (start..start + 4).map(NodeId).collect(),
        site: [NodeId(start)].into(),
    };
    let root = Zone { children: [1, 2].map(ZoneId).into(), members: Vec::new(), site: [NodeId(0)].into() };
    (manifest.zones, manifest.workflow.policy.shard_size) =
        ([root, create_cell(0), create_cell(4)].into(), 4);
    environment.mesh = Arc::new(Mesh::new(manifest).unwrap());
    assert!(environment.mesh.has_collecting_sites());
    (FailureDetector::new(&environment), environment)
}

#[test]
fn a_holder_of_one_report_gets_no_further_evidence_and_no_version_that_only_adds_a_failed_link() {
    let (mut detector, mut environment) = create_sharded_detector();
    let mesh = environment.mesh.clone();
    let find_index = |node, neighbor| mesh.find_neighbor_index(NodeId(node), NodeId(neighbor)).unwrap();
    let (holder_index, failed, flapping) = (find_index(0, 7), 1 << find_index(2, 3), 1 << find_index(2, 1));
    let mut count_messages = |node, version, failed, trail: &[u8]| {
        let signed = Arc::new(environment.sign_value(LinkReport { node: NodeId(node), version, failed }));
        assert!(detector.links.handle_report(&mut environment, find_index(0, 1), signed, trail));
        environment.outbox.drain(..).filter(|(index, _)| *index == holder_index).count()
    };
    assert_eq!(count_messages(2, 1, failed, &[holder_index as u8]), 1);
    assert_eq!(count_messages(4, 1, 1 << find_index(4, 3), &[]), 0, "device 7 has sent nothing to device 3");
    let versions = [failed | flapping, failed, failed | flapping, failed | flapping, 0, failed];
    let counts =
        Vec::from_iter((2..).zip(versions).map(|(version, mask)| count_messages(2, version, mask, &[])));
    assert_eq!(counts, [0, 0, 0, 1, 1, 0]);
}
