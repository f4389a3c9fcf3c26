//! Whose signatures make a certificate.

use std::sync::Arc;

use nexmoor_core::crypto::{SoftwareVerifier, sign_digest};
use nexmoor_core::wire::{Certificate, Certified, Endorsement, Proposal, Signatures, Statement, Threshold};
use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{MEAN, create_ring, create_scenario, list_ring_links, list_settled_answers};

#[test]
fn a_certificate_needs_distinct_members_with_a_common_neighbor_and_one_content() {
    let simulation = Simulation::new(&create_ring(20), 1).unwrap();
    let (mesh, keys) = (simulation.get_mesh(), &simulation.get_plan().device_keys);
    let threshold = Threshold {
        members: [0, 1, 2, 7, 14].map(NodeId).into(),
        count: 3,
        needs_common_neighbor: true,
        late_members: Vec::new(),
    };
    let endorse_round =
        |round| Endorsement { proposal: Arc::new(Proposal { round: Round(round), ..Proposal::default() }) };
    let signed = endorse_round(1);
    let is_valid = |signers: &[u32], round| {
        let sign_vote = |node: &u32| {
            (NodeId(*node), sign_digest(&keys[*node as usize].to_signing_key(), signed.get_digest(mesh)))
        };
        let certificate = Certificate {
            content: endorse_round(round),
            signatures: Signatures { individual: signers.iter().map(sign_vote).collect(), aggregate: None },
        };
        Certified::verify(mesh, &SoftwareVerifier, &threshold, &Arc::new(certificate)).is_some()
    };
    assert!(is_valid(&[0, 1, 2], 1) && !is_valid(&[0, 1, 2], 2));
    for signers in [&[0, 1][..], &[0, 1, 1], &[0, 1, 3], &[0, 7, 14]] {
        assert!(!is_valid(signers, 1), "signers {signers:?}");
    }
}

/// Device 23 gets every outcome through the three colluding devices.
#[test]
fn colluding_devices_outside_a_committee_cannot_certify_a_mean() {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Collude { relative_bias: 0.5 });
    let scenario = create_scenario(24, list_ring_links(20).chain((19..23).map(|node| (node, node + 1))));
    let mut simulation =
        Simulation::new(&scenario.add_fault(firmware, 20..23, 0.0, Fault::NEVER_S), 1).unwrap();
    let replicas = &simulation.get_mesh().get_first_configuration().regions[0].0[0];
    assert!(!(20..23).all(|node| replicas.contains(NodeId(node))));
    simulation.run_until(60.0);
    assert!(simulation.is_settled(NodeId(10)));
    for answer in list_settled_answers(simulation.get_history()).filter(|answer| answer.stage_index == MEAN) {
        assert_eq!(answer.value.as_deref(), Some(&[1.0][..]), "{answer:?}");
    }
}
