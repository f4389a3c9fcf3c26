//! Messages that are well formed and claim something false.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{Certificate, Item, Message, Outcome, Signatures, Statement};
use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::{
    GROUNDWATER, MEAN, SHARE, assert_total, create_regions, create_ring, generate_with, get_answer,
    list_settled_answers, start_settled_mesh,
};
use crate::schedules::{
    SETTLE_S, acknowledge_input, edit_messages, get_total, inject_fault, run_fresh_round,
};

/// Returns a function that certifies a statement with the keys of `signers`.
fn create_certifier<T: Statement>(
    simulation: &Simulation,
    signers: &[NodeId],
) -> impl Fn(T) -> Arc<Certificate<T>> + use<T> {
    let (mesh, plan) = (simulation.get_mesh().clone(), simulation.get_plan());
    let keys = Vec::from_iter(signers.iter().map(|node| (*node, plan.derive_vote_key(*node))));
    move |content| {
        let shares = keys.iter().map(|(node, key)| Signatures::sign(*node, key, content.get_digest(&mesh)));
        let signatures = shares.reduce(|sum, share| sum.merge(&share).unwrap()).unwrap();
        Arc::new(Certificate { content, signatures })
    }
}

/// Lets `forge` alter the items of all devices, and return whether it has. Runs for `duration_s`, and asserts that it has.
#[track_caller]
fn run_with_forgeries(
    simulation: &mut Simulation,
    duration_s: f64,
    forge: impl Fn(&mut Item) -> bool + Send + Sync + 'static,
) {
    let forgery_count = Arc::new(AtomicUsize::new(0));
    let counter = forgery_count.clone();
    crate::schedules::edit_items_if_sent(simulation, move |item| {
        counter.fetch_add(forge(item).into(), Ordering::Relaxed);
        true
    });
    simulation.run_for(duration_s);
    assert!(forgery_count.load(Ordering::Relaxed) > 0, "no item was forged");
    crate::schedules::clear_edits(simulation);
}

#[test]
fn neighbors_cannot_advance_a_restarted_device_without_a_certificate() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    let round = simulation.get_status(NodeId(0)).unwrap().round;
    edit_messages(&mut simulation, [1, 2, 8, 9].map(NodeId), |message| {
        match message {
            Message::Hello(hello) => hello.configuration_round = Round(1 << 40),
            Message::Announcement(progress) | Message::LateAnnouncement(progress) => {
                progress.round = Round(1 << 40)
            }
            _ => {}
        }
        true
    });
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(0)], 1.0);
    simulation.run_for(20.0);
    assert!(simulation.get_status(NodeId(0)).unwrap().round <= round.get_next());
    assert!(simulation.is_mesh_settled());
}

#[test]
fn a_restarted_device_does_not_settle_on_a_replayed_outcome() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    let device = simulation.get_mesh().get_first_configuration().regions[0].list_members()[9];
    let earlier = Arc::new(OnceLock::new());
    let replay_item = move |item: &mut Item| {
        let Item::Outcome(outcome) = item else { return false };
        *outcome = Arc::clone(earlier.get_or_init(|| outcome.clone()));
        true
    };
    simulation.submit_input(device, &[5.0]).unwrap();
    run_with_forgeries(&mut simulation, 10.0, replay_item.clone());
    acknowledge_input(&mut simulation, device, 7.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 0.1);
    simulation.run_for(0.05);
    simulation.take_history();
    run_with_forgeries(&mut simulation, 10.0, replay_item);
    assert_eq!(list_settled_answers(simulation.get_history()).find(|answer| answer.node == device), None);
    assert_total(&mut simulation, 0..10, 16.0);
}

/// A record is signed for no round, so only its record version shows that it is old.
#[test]
fn a_site_refuses_a_record_older_than_the_one_in_its_table() {
    let mut simulation = start_settled_mesh(&create_ring(20));
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let device =
        simulation.get_mesh().get_nodes().find(|node| !configuration.regions[0].contains(*node)).unwrap();
    let (earlier, observer) = (Arc::new(OnceLock::new()), configuration.list_proposers()[0]);
    let replay_record = move |item: &mut Item| match item {
        Item::Record { record, .. } if record.content.node == device => {
            *record = Arc::clone(earlier.get_or_init(|| record.clone()));
            true
        }
        _ => false,
    };
    simulation.submit_input(device, &[21.0]).unwrap();
    run_with_forgeries(&mut simulation, 10.0, replay_record.clone());
    assert_eq!(get_total(&simulation, observer), Some(40.0));
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.update_agent(observer, |agent, now| agent.request_fresh_round(now));
    run_with_forgeries(&mut simulation, 15.0, replay_record);
    assert_eq!(get_total(&simulation, observer), Some(24.0));
    assert_eq!(get_answer(&simulation, observer.0, MEAN).absent, [device]);
}

#[test]
fn an_altered_record_is_no_evidence_against_its_device() {
    let mut simulation = start_settled_mesh(&create_ring(20));
    (0..20).for_each(|node| simulation.submit_input(NodeId(node), &[2.0]).unwrap());
    run_with_forgeries(&mut simulation, 15.0, |item| {
        let Item::Record { record, .. } = item else { return false };
        let inputs = Arc::make_mut(record).content.input.iter_mut();
        inputs.for_each(|input| input.reading.values = Some(Vec::new()));
        true
    });
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 40.0);
    assert!(list_settled_answers(simulation.get_history()).all(|answer| answer.excluded.is_empty()));
}

/// The forged aggregate has valid signatures: of its own site for another phase, or of another region's site.
#[test]
fn the_root_refuses_an_aggregate_of_another_basis_or_site() {
    for signing_region in 0..2 {
        let mut simulation = start_settled_mesh(&create_regions());
        let (region, configuration) =
            (simulation.get_mesh().get_regions()[0], simulation.get_mesh().get_first_configuration().clone());
        let certify = create_certifier(&simulation, &configuration.regions[signing_region].0[0].members[..3]);
        simulation.submit_parameter(NodeId(0), "quota", 48.0).unwrap();
        simulation.submit_input(NodeId(0), &[97.0]).unwrap();
        run_with_forgeries(&mut simulation, SETTLE_S, move |item| match item {
            Item::Aggregate(aggregate) if aggregate.content.region == region => {
                let mut content = aggregate.content.clone();
                if signing_region == 0 {
                    content.phase = Digest::compute("another basis", &content.phase);
                }
                *aggregate = certify(content);
                true
            }
            _ => false,
        });
        assert_eq!(
            simulation.get_settled_value(NodeId(0), MEAN),
            Some(&[2.0][..]),
            "region {signing_region}"
        );
        assert_eq!(
            get_answer(&simulation, 0, SHARE).reason,
            Some(Reason::InProgress),
            "region {signing_region}"
        );
    }
}

#[test]
fn an_outcome_counts_only_from_a_site_of_the_devices_region() {
    let mut simulation = start_settled_mesh(&create_regions());
    let mesh = simulation.get_mesh().clone();
    let signers = &mesh.get_first_configuration().regions[1].0[0].members[..3];
    let certify = create_certifier::<Outcome>(&simulation, signers);
    simulation.submit_input(NodeId(0), &[97.0]).unwrap();
    run_with_forgeries(&mut simulation, 15.0, move |item| {
        let Item::Outcome(outcome) = item else { return false };
        *outcome = certify(outcome.content.clone());
        true
    });
    // A leader's own copy passes no filter.
    let is_member = |node: &NodeId| {
        mesh.get_first_configuration().get_sites(&mesh, mesh.get_node_region(*node)).contains(*node)
    };
    for node in mesh.get_nodes().filter(|node| !is_member(node)) {
        let sites = mesh.get_first_configuration().get_sites(&mesh, mesh.get_node_region(node));
        let is_signers_region =
            sites.0.iter().any(|site| signers.iter().all(|signer| site.contains(*signer)));
        assert_eq!(get_total(&simulation, node) == Some(192.0), is_signers_region, "{node:?}");
    }
    assert_total(&mut simulation, 0..96, 192.0);
}

/// Asserts that no device outside the committees settles the direct solve while `forge` runs, and that all do afterwards.
#[track_caller]
fn assert_forgery_is_not_used(value_bytes: &str, forge: fn(&mut Item) -> bool) {
    let scenario = generate_with(
        GenerateOptions::new(Kind::Ideal, 100, 1),
        &[("groundwater.method", "direct"), ("groundwater.value_bytes", value_bytes), ("region_size", "50")],
    );
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    simulation.run_until(scenario.get_input_window_s());
    run_with_forgeries(&mut simulation, 10.0, forge);
    for node in mesh.get_nodes().filter(|node| !mesh.get_first_configuration().has_member(*node)) {
        assert_eq!(simulation.get_settled_value(node, GROUNDWATER), None, "{node:?}");
    }
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
}

#[test]
fn a_cell_result_that_the_outcome_does_not_name_is_not_used() {
    assert_forgery_is_not_used("8", |item| {
        let Item::Outcome(outcome) = item else { return false };
        let results = Arc::make_mut(outcome).content.part.results.iter_mut();
        let results = results.flat_map(|(_, results)| results).flatten();
        results.map(|payload| payload.bytes.push(0)).count() > 0
    });
}

/// A solve with shortened values does not speculate, so its phase has details.
#[test]
fn a_detail_that_the_conclusion_does_not_name_is_not_used() {
    assert_forgery_is_not_used("7", |item| {
        let Item::PhaseResult(_, details) = item else { return false };
        details.iter_mut().map(|(_, detail)| Arc::make_mut(detail).bytes.push(0)).count() > 0
    });
}

#[test]
fn a_delta_that_does_not_yield_the_batchs_table_is_not_used() {
    let mut simulation = start_settled_mesh(&create_regions());
    let earlier = Arc::new(Mutex::new(None));
    let replace_delta = move |item: &mut Item| {
        let Item::Batch(_, delta) = item else { return false };
        *delta = earlier.lock().unwrap().get_or_insert(delta.clone()).clone();
        true
    };
    for (value, expected) in [(5.0, 100.0), (7.0, 100.0)] {
        simulation.submit_input(NodeId(0), &[value]).unwrap();
        run_with_forgeries(&mut simulation, 15.0, replace_delta.clone());
        assert_eq!(get_total(&simulation, NodeId(1)), Some(expected));
    }
    assert_total(&mut simulation, 0..96, 102.0);
}
