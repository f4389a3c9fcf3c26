//! When a leader asks the spare members of a committee.

use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{AbridgedContent, Item, Message, RequestBody};
use nexmoor_testbed::fault::FaultKind;

use super::{assert_total, create_regions, start_settled_mesh};
use crate::schedules::{SETTLE_S, inject_fault, observe_messages};

/// Returns the time from the first prepare request to the first commit request of the round that follows a restart of the
/// `voter_count` council members next to the proposer, with a fault of `kind`.
fn measure_prepare_time_s(kind: FaultKind, voter_count: usize) -> f64 {
    let mut scenario = create_regions();
    scenario.deployment.links.iter_mut().for_each(|link| link.loss = 0.0);
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let proposer = configuration.list_proposers()[0];
    let mut voters = configuration.council.members.clone();
    voters.retain(|member| *member != proposer);
    voters.sort_by_key(|member| !mesh.are_neighbors(proposer, *member));
    inject_fault(&mut simulation, kind, &voters[..voter_count], 0.1);
    simulation.run_for(0.11);

    let is_requested = Arc::new(Mutex::new([false; 2]));
    let shared = is_requested.clone();
    observe_messages(&mut simulation, [proposer], move |message| {
        let Message::Routed(envelope) = message else { return };
        let signed = match &envelope.item {
            Item::Request(signed) => signed,
            Item::Abridged(abridged) if let AbridgedContent::Request(signed) = &abridged.content => signed,
            _ => return,
        };
        let [is_preparing, is_committing] = &mut *shared.lock().unwrap();
        *is_preparing |= matches!(signed.content.body, RequestBody::Prepare { .. });
        *is_committing |= matches!(signed.content.body, RequestBody::Commit(_));
    });
    let [prepare_s, commit_s] = [0, 1].map(|index| {
        assert!(simulation.wait_until(SETTLE_S, |_| is_requested.lock().unwrap()[index]));
        simulation.get_time_s()
    });
    assert_total(&mut simulation, 0..96, 96.0);
    commit_s - prepare_s
}

#[test]
fn a_voter_on_an_empty_disk_is_replaced_after_one_round_trip() {
    let usual_s = measure_prepare_time_s(FaultKind::Crash, 4);
    let time_s = measure_prepare_time_s(FaultKind::WipeDisk, 4);
    assert!(time_s < 1.5 * usual_s, "{time_s} s, and {usual_s} s with whole disks");
}
