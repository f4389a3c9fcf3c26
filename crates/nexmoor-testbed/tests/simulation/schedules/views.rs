//! A request of a view that its proposer has left may wait in a queue, and arrive after the next view has opened.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Item, Request, RequestBody};
use nexmoor_testbed::simulator::Role;

use super::injector::Injector;
use super::{SETTLE_S, create_scenario, drop_items, get_next_round, get_total, start_settled_mesh};

#[test]
fn the_refusal_of_a_delayed_request_does_not_end_the_current_view() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (leader, relay) = (simulation.find_leader(Role::Proposer), members[6]);
    let injector = Injector::install_filter(&mut simulation, relay);
    let prepares = Arc::new(Mutex::new(Vec::new()));
    let shared = prepares.clone();
    // The round stays open while the requests to commit are lost. Those to prepare are repeated whole.
    drop_items(&mut simulation, move |item| {
        let Item::Request(signed) = item else { return matches!(item, Item::Abridged(_)) };
        if let (RequestBody::Prepare { view, .. }, true) =
            (&signed.content.body, signed.content.author == leader)
        {
            shared.lock().unwrap().push((*view, signed.clone()));
        }
        matches!(signed.content.body, RequestBody::Commit(_))
    });
    injector.restore_filter(&mut simulation);
    let count_views = || BTreeSet::from_iter(prepares.lock().unwrap().iter().map(|(view, _)| *view)).len();
    simulation.submit_input(members[3], &[5.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |_| count_views() == 1));

    let first_prepare = prepares.lock().unwrap()[0].1.clone();
    let body = RequestBody::Refusal { round: get_next_round(&simulation, leader), view: 1, lock: None };
    let refusal = Request { author: relay, statement: first_prepare.content.statement, body };
    let refusal = Item::Request(injector.sign_value(&simulation, refusal));
    injector.send_items(&mut simulation, [(leader, refusal)]);
    assert!(simulation.wait_until(SETTLE_S, |_| count_views() == 2));
    simulation.run_for(0.5);

    let recipients = members.iter().filter(|member| ![leader, relay].contains(member));
    injector.send_items(
        &mut simulation,
        recipients.map(|member| (*member, Item::Request(first_prepare.clone()))),
    );
    simulation.run_for(4.0);
    assert_eq!(count_views(), 2, "the leader has left its second view");
    crate::schedules::clear_edits(&mut simulation);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, leader) == Some(11.0)));
}
