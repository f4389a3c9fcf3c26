//! Messages that are well formed and claim something false.

use std::sync::Arc;

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{
    Body, DetailReference, Envelope, Item, Message, Record, Signed, SignedDetail, StoredInput,
};
use nexmoor_core::{NodeId, Reason, Round, Version, ZoneId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

use super::{
    MEAN, TOTAL, build_plan, create_scenario, edit_messages, get_reason, inject_fault, list_ring_links,
    sign_certificate, start_settled_mesh,
};

#[test]
fn a_hello_cannot_advance_a_restarted_device_without_a_round_proof() {
    for forges_proof in [false, true] {
        let mut simulation = start_settled_mesh(&create_scenario(10, list_ring_links(10)));
        let round = simulation.get_status(NodeId(0)).unwrap().round;
        // All neighbors send a forged hello, so that one arrives before the catch-up ends.
        edit_messages(&mut simulation, [1, 2, 8, 9], move |message| match message {
            Message::Hello(hello) if forges_proof => {
                hello.proof.as_mut().unwrap().header.round = Round(1 << 40)
            }
            Message::Hello(hello) => hello.round = Round(1 << 40),
            _ => {}
        });
        inject_fault(&mut simulation, FaultKind::Crash, &[0], 1.0);
        simulation.run_for(20.0);
        assert!(simulation.get_status(NodeId(0)).unwrap().round <= round.get_next(), "{forges_proof}");
        assert!(simulation.is_mesh_settled(), "{forges_proof}");
    }
}

/// A device that signs two records can get two certified aggregates of its cell, on different records.
#[test]
fn the_root_refuses_a_sweep_on_other_records_than_the_census() {
    let mut scenario = create_scenario(40, list_ring_links(40));
    scenario.deployment.workflow.policy.region_size = 0;
    let mut simulation = start_settled_mesh(&scenario);
    let plan = build_plan(&scenario);
    edit_messages(&mut simulation, 0..40, move |message| {
        if let Message::Routed(envelope) = message
            && let Item::Aggregate(signed) = &mut envelope.item
            && matches!(signed.aggregate.body, Body::Upward(_))
        {
            let signed = Arc::make_mut(signed);
            let aggregate = &mut signed.aggregate;
            (aggregate.rank, aggregate.records) = (1, Digest([9; 20]));
            signed.witnesses =
                sign_certificate(&plan, &[0, 1, 2], aggregate.header, aggregate.get_content_digest());
        }
    });
    simulation.submit_input(NodeId(0), &[41.0]).unwrap();
    assert!(simulation.wait_until(20.0, |mesh| mesh.get_settled_value(NodeId(0), MEAN) == Some(&[2.0])));
    assert!(!simulation.wait_until(20.0, |mesh| get_reason(mesh, 0, TOTAL).is_none()));
}

/// Returns a settled mesh in which device 5 applies `edit` to each record that it signs from now on.
fn start_with_edited_records(edit: fn(&mut Record)) -> Simulation {
    let scenario = create_scenario(20, list_ring_links(20));
    let (mut simulation, plan) = (start_settled_mesh(&scenario), build_plan(&scenario));
    edit_messages(&mut simulation, [5], move |message| {
        if let Message::RecordCopy(record) | Message::Routed(Envelope { item: Item::Record(record), .. }) =
            message
            && record.content.node == NodeId(5)
        {
            let mut content = record.content.clone();
            edit(&mut content);
            *record = Arc::new(Signed::sign(&plan.mesh, &plan.device_keys[5].to_signing_key(), content));
        }
    });
    simulation
}

#[test]
fn witnesses_refuse_an_input_older_than_the_one_of_the_previous_round() {
    let mut simulation = start_with_edited_records(|record| {
        record.input = Some(StoredInput::new(Version::default(), vec![21.0]))
    });
    simulation.submit_input(NodeId(0), &[1.0]).unwrap();
    assert!(!simulation.wait_until(5.0, |mesh| mesh.get_settled_value(NodeId(0), MEAN) == Some(&[2.0])));
}

/// No device can tell such a record from that of an honest device which sealed before the call.
#[test]
fn a_record_that_names_no_previous_census_prevents_only_the_proof_of_freshness() {
    let mut simulation = start_with_edited_records(|record| record.previous_census = [0; 4]);
    let token = simulation.update_agent(NodeId(0), |agent, now| agent.request_fresh_round(now)).unwrap();
    simulation.run_for(60.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_fresh_round(token), None);
    assert_eq!(get_reason(&simulation, 0, TOTAL), None);
}

/// Nobody else sends an inline detail, so a device that accepted such a root could not evaluate it.
#[test]
fn a_relay_cannot_replace_the_inline_detail_of_a_root_with_its_digest() {
    let overrides = [("groundwater.method", "jacobi"), ("weak_nodes", "settle_if_verified")];
    let overrides = overrides.map(|(key, value)| (key.into(), value.into())).into();
    let options = GenerateOptions {
        overrides,
        topology: Some(Topology::Grid),
        ..GenerateOptions::new(Kind::Ideal, 49, 1)
    };
    let scenario = generate_scenario(&options).unwrap();
    for relay in (0..49).step_by(4) {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        edit_messages(&mut simulation, [relay], |message| {
            if let Message::Root(root) = message
                && let Some(digest) = root.aggregate.detail.get_digest()
            {
                Arc::make_mut(root).aggregate.detail = DetailReference::Digest(digest);
            }
        });
        simulation.run_until(scenario.get_input_window_s() + 30.0);
        let reasons: Vec<_> =
            (0..49).filter(|node| *node != relay).map(|node| get_reason(&simulation, node, 2)).collect();
        assert!(reasons.iter().all(Option::is_none), "relay {relay}: {reasons:?}");
    }
}

/// One sweep can have several certified details for a zone, as after a change of host.
#[test]
fn a_certified_detail_that_the_root_does_not_name_is_not_used() {
    for region_size in ["0", "20"] {
        assert_altered_details_are_not_used(region_size, |signed| {
            signed.summary.map(|_| signed.header.query)
        });
    }
}

/// The query of a cell result is a hash of the root that it follows from.
#[test]
fn a_certified_cell_result_of_another_root_is_not_used() {
    assert_altered_details_are_not_used("400", |signed| {
        Some(Digest::compute("another root", &signed.header.query))
    });
}

/// Alters each detail for which `select_query` returns a query, and certifies it under that query.
fn assert_altered_details_are_not_used(region_size: &str, select_query: fn(&SignedDetail) -> Option<Digest>) {
    let overrides =
        vec![("groundwater.method".into(), "direct".into()), ("region_size".into(), region_size.into())];
    let options = GenerateOptions { overrides, ..GenerateOptions::new(Kind::Ideal, 40, 1) };
    let scenario = generate_scenario(&options).unwrap();
    let (mut simulation, plan) = (Simulation::new(&scenario, 1).unwrap(), build_plan(&scenario));
    let site = &plan.mesh.get_zone(ZoneId::ROOT).site;
    let mut signers: Vec<u32> = site[..3].iter().map(|node| node.0).collect();
    signers.sort_unstable();
    edit_messages(&mut simulation, 0..40, move |message| {
        let Message::Routed(Envelope { item: Item::Detail(signed), .. }) = message else { return };
        let Some(query) = select_query(signed) else { return };
        let signed = Arc::make_mut(signed);
        signed.details.iter_mut().for_each(|(_, detail)| detail.payload.bytes.push(0));
        signed.header.query = query;
        let content = signed.get_content_digest(&plan.mesh).unwrap();
        signed.witnesses = sign_certificate(&plan, &signers, signed.header, content);
    });
    simulation.run_until(scenario.get_input_window_s() + 4.0);
    let reasons: Vec<_> = (0..40).map(|node| get_reason(&simulation, node, 2)).collect();
    assert!(
        reasons.iter().filter(|reason| **reason == Some(Reason::InProgress)).count() >= 20,
        "{reasons:?}"
    );
    assert!((0..40).all(|node| get_reason(&simulation, node, 1).is_none()));
}

#[test]
fn a_shortened_honest_record_is_no_evidence() {
    use nexmoor_core::crypto::{Digest, SoftwareVerifier};
    use nexmoor_core::wire::{Record, Signed, StoredInput};

    let simulation = start_settled_mesh(&create_scenario(6, list_ring_links(6)));
    let (mesh, input) = (simulation.get_mesh(), StoredInput::new(Default::default(), vec![1.0]));
    let record = Record {
        round: nexmoor_core::Round(1),
        node: NodeId(0),
        boot_nonce: [0; 4],
        is_scheduled: false,
        is_rejoining: false,
        previous_census: [0; 4],
        input: Some(input.clone()),
        parameters: Vec::new(),
        accused: Vec::new(),
        failed_tests: Vec::new(),
        omitted: None,
    };
    let mut signed = Signed::sign(mesh, &simulation.get_plan().device_keys[0].to_signing_key(), record);
    assert!(signed.verify(mesh, &SoftwareVerifier));
    let values = Digest::compute("input checksum", &(input.version, &input.values));
    signed.content.omitted = Some([values, Digest::compute("record parameters", &signed.content.parameters)]);
    signed.content.input.as_mut().unwrap().values.clear();
    assert!(!signed.verify(mesh, &SoftwareVerifier));
}
