//! An iteration has many valid phase results, and each council member signs only the first that it is asked for.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{Aggregate, Item, Request, RequestBody, Statement};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::simulator::Simulation;

use super::{generate_with, has_binding_answers};
use crate::schedules::injector::{Injector, certify_statement};
use crate::schedules::{SETTLE_S, drop_items, inject_fault};

/// Runs until the iteration has an aggregate, and returns it. The leader's requests to conclude it are lost.
fn wait_for_aggregate(simulation: &mut Simulation) -> Aggregate {
    let state = Arc::new(Mutex::new((None, None)));
    let shared = state.clone();
    drop_items(simulation, move |item| {
        let (iteration_phase, aggregate) = &mut *shared.lock().unwrap();
        match item {
            Item::Commit(signed) => *iteration_phase = Some(signed.content.phase),
            Item::Aggregate(certificate) if Some(certificate.content.phase) == *iteration_phase => {
                *aggregate = Some(certificate.content.clone())
            }
            Item::Request(signed) => {
                return matches!(signed.content.body, RequestBody::Conclude { phase, .. } if Some(phase) == *iteration_phase);
            }
            _ => {}
        }
        false
    });
    assert!(simulation.wait_until(SETTLE_S, |_| state.lock().unwrap().1.is_some()));
    state.lock().unwrap().1.clone().unwrap()
}

/// Returns a mesh of 9 devices that each iterate their own row.
fn create_mesh(seed: u64) -> Simulation {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 1,
        cycle_duration_s: 120.0,
        input_window_s: 1.0,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 9, 1)
    };
    let overrides = [("groundwater.method", "jacobi"), ("groundwater.unit", "device")];
    Simulation::new(&generate_with(options, &overrides), seed).unwrap()
}

/// The proposer at `rank` asks a blocking minority of the council to conclude on the aggregate after `edit`, before the leader's
/// request arrives. Returns whether the honest devices settle the binding round within the cycle.
fn settles_despite_rival(rank: usize, edit: fn(&mut Aggregate)) -> bool {
    let mut simulation = create_mesh(1);
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let proposers = configuration.list_proposers();
    let corrupt_node = proposers[rank];
    let mut aggregate = wait_for_aggregate(&mut simulation);
    edit(&mut aggregate);

    let injector = Injector::new(corrupt_node);
    injector.restore_filter(&mut simulation);
    let body = RequestBody::Conclude {
        phase: aggregate.phase,
        aggregates: vec![aggregate.get_digest(&mesh).to_prefix()],
    };
    let request = Request { author: corrupt_node, statement: Digest::default(), body };
    let items = [
        Item::Aggregate(certify_statement(&simulation, aggregate, &configuration.regions[0].list_members())),
        Item::Request(injector.sign_value(&simulation, request)),
    ];
    let neighbors = mesh.get_neighbors(corrupt_node).iter().map(|neighbor| neighbor.node);
    let minority =
        neighbors.filter(|node| *node != proposers[0]).take(configuration.council.get_spare_count() + 1);
    injector.send_items(&mut simulation, minority.flat_map(|node| items.clone().map(|item| (node, item))));
    simulation.run_for(0.5);
    crate::schedules::clear_edits(&mut simulation);
    simulation.run_until(119.0);
    mesh.get_nodes().all(|node| node == corrupt_node || has_binding_answers(&simulation, node))
}

/// Other details stand for a second commit of the corrupt device's own unit. See `journal/bugs/rounds/K-D8.md`.
#[test]
fn a_corrupt_root_member_does_not_split_the_votes_on_an_iteration() {
    assert!(settles_despite_rival(8, |_| {}), "a rival with the leader's aggregate blocks the conclusion");
    assert!(
        settles_despite_rival(8, |aggregate| aggregate.details = Some(Digest::default())),
        "the binding heads stay partial"
    );
}

/// A member signs for the leading proposer at once, and cannot know what that one has asked of the others.
#[test]
#[should_panic(expected = "the binding heads stay partial")]
fn known_issue_a_corrupt_leading_proposer_splits_the_votes_on_an_iteration() {
    assert!(settles_despite_rival(0, |_| {}), "a rival with the leader's aggregate blocks the conclusion");
    assert!(
        settles_despite_rival(0, |aggregate| aggregate.details = Some(Digest::default())),
        "the binding heads stay partial"
    );
}

/// The council has signed a result, but the proposer gets no vote before every device restarts. A second iteration would
/// stop at other values, which the council may not sign.
#[test]
fn a_power_failure_during_the_vote_on_an_iteration_does_not_split_the_votes() {
    for seed in 1..=4 {
        let mut simulation = create_mesh(seed);
        let (nodes, aggregate) =
            (Vec::from_iter(simulation.get_mesh().get_nodes()), wait_for_aggregate(&mut simulation));
        let request_count = Arc::new(AtomicUsize::new(0));
        let shared = request_count.clone();
        drop_items(&mut simulation, move |item| match item {
            Item::Request(signed) if matches!(signed.content.body, RequestBody::Conclude { phase, .. } if phase == aggregate.phase) =>
            {
                shared.fetch_add(1, Ordering::Relaxed);
                false
            }
            Item::Vote(_) => true,
            _ => false,
        });
        simulation.run_for(SETTLE_S / 2.0);
        assert!(request_count.load(Ordering::Relaxed) > 0, "the council was not asked");
        assert!(nodes.iter().all(|node| !has_binding_answers(&simulation, *node)));
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.5);
        simulation.run_for(1.0);
        let has_settled =
            simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)));
        assert!(has_settled, "the binding heads stay partial with seed {seed}");
    }
}

/// Four of nine members lose their disks, two at a time, and each may have signed another result. See
/// `journal/bugs/solvers/restart_splits_iteration_votes.md`.
#[test]
#[should_panic(expected = "the binding heads stay partial")]
fn known_issue_a_council_that_loses_a_third_of_its_disks_does_not_conclude_the_running_iteration() {
    let mut simulation = create_mesh(1);
    wait_for_aggregate(&mut simulation);
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let leaders = [configuration.list_proposers()[0], configuration.regions[0].list_members()[0]];
    let victims = Vec::from_iter(mesh.get_nodes().filter(|node| !leaders.contains(node)).take(4));
    for pair in victims.chunks(2) {
        inject_fault(&mut simulation, FaultKind::WipeDisk, pair, 0.5);
        simulation.run_for(10.0);
    }
    crate::schedules::clear_edits(&mut simulation);
    simulation.run_until(119.0);
    let share = &simulation.get_agent(leaders[0]).unwrap().get_binding_answers()[super::SHARE];
    assert_eq!((share.reason, simulation.get_violations()), (None, &[][..]));
    assert!(has_binding_answers(&simulation, leaders[0]), "the binding heads stay partial");
}
