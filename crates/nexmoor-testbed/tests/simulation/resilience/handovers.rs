//! A leader's work goes on although the request for it is lost, or although only that leader knows that its site has failed.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::wire::{ConfirmationStatus, Item, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::shards::create_shards;
use super::{PERIOD_S, WINDOW_S, has_binding_answers, start_settled_mesh};
use crate::schedules::{SETTLE_S, drop_items, inject_fault};

/// Asserts that every running device has its binding answers within the deadline of the window that ends at `window_end_s`.
#[track_caller]
fn assert_binding_round(simulation: &mut Simulation, window_end_s: f64) {
    simulation.run_until(window_end_s);
    let nodes = Vec::from_iter(
        simulation.get_mesh().get_nodes().filter(|node| simulation.get_agent(*node).is_some()),
    );
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
}

/// Returns the members of the storing site at `site_index`, in the region in which they hold the fewest seats.
fn list_site_members(simulation: &Simulation, site_index: usize) -> Vec<NodeId> {
    let configuration = simulation.get_mesh().get_first_configuration();
    let count_seats =
        |node: &NodeId| configuration.list_committees().filter(|other| other.contains(*node)).count();
    let sites = configuration.regions.iter().map(|sites| sites.0[site_index].members.clone());
    sites.min_by_key(|members| members[1..].iter().map(count_seats).sum::<usize>()).unwrap()
}

/// The council decides nothing before the start, so no leader has an outcome.
#[test]
fn the_collecting_leaders_poll_their_shards_unasked_in_the_first_cycle() {
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&create_shards(), options).unwrap();
    let polled_shards = Arc::new(Mutex::new(BTreeSet::new()));
    let observed = polled_shards.clone();
    drop_items(&mut simulation, move |item| match item {
        // Only the batch that ends a poll lists the devices for which that poll waits no longer.
        Item::ShardBatch { batch, .. } if batch.header.waived.is_some() => {
            observed.lock().unwrap().insert(batch.header.shard);
            false
        }
        Item::Request(signed) => matches!(signed.content.body, RequestBody::PollShard(_)),
        _ => false,
    });
    let shard_count = simulation.get_mesh().get_shards().len();
    simulation.run_until(WINDOW_S);
    assert!(simulation.wait_until(SETTLE_S, |_| polled_shards.lock().unwrap().len() == shard_count));
}

#[test]
fn the_first_cycle_is_bound_in_time_although_every_request_for_a_shards_poll_is_lost() {
    let options = SimulationOptions { starts_over_radio: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&create_shards(), options).unwrap();
    drop_items(
        &mut simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::PollShard(_))),
    );
    assert_binding_round(&mut simulation, WINDOW_S);
}

/// A round without a result has to replace the sites before the region's poll can start.
#[test]
#[should_panic(expected = "the binding answers are late")]
fn known_issue_two_dead_sites_of_a_region_make_the_cycle_late() {
    let mut scenario = create_shards();
    scenario.deployment.radio = nexmoor_plan::get_radio_profile("wisun").unwrap();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    let sites = &mesh.get_first_configuration().regions[0].0[..2];
    let victims = Vec::from_iter(sites.iter().flat_map(|site| site.members.iter().copied()));
    let observer = super::find_ordinary_device(&mesh, 1);
    simulation.run_until(PERIOD_S - 1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &victims, 2.0 * PERIOD_S);
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert!(simulation.wait_until(PERIOD_S / 2.0, |mesh| has_binding_answers(mesh, observer)));
    let delay_s = simulation.get_time_s() - PERIOD_S - WINDOW_S;
    assert!(delay_s <= mesh.get_policy().deadline.as_secs_f64(), "the binding answers are late: {delay_s} s");
}

#[test]
fn a_member_that_gets_the_batches_of_an_earlier_one_runs_the_full_poll() {
    let mut simulation = start_settled_mesh(&create_shards());
    let victims = &list_site_members(&simulation, 0)[1..];
    drop_items(
        &mut simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Collect { .. })),
    );
    simulation.run_until(PERIOD_S - 1.0);
    inject_fault(&mut simulation, FaultKind::Crash, victims, PERIOD_S);
    assert_binding_round(&mut simulation, PERIOD_S + WINDOW_S);
}

/// No further request reaches that leader once it has asked for the votes on the summary.
#[test]
fn a_summarizing_leader_whose_site_fails_withdraws_its_confirmation() {
    let mut simulation = start_settled_mesh(&create_shards());
    let members = list_site_members(&simulation, 1);
    let (leader, states) = (members[0], Arc::new([false; 2].map(AtomicBool::new)));
    let observed = states.clone();
    simulation.run_until(PERIOD_S + WINDOW_S);
    drop_items(&mut simulation, move |item| {
        let [is_summarizing, has_refused] = &*observed;
        match item {
            Item::Request(signed) => match signed.content.body {
                RequestBody::SignSummary { .. } if signed.content.author == leader => {
                    is_summarizing.store(true, Ordering::Relaxed)
                }
                RequestBody::Offer { .. } | RequestBody::Summarize { .. } => {
                    return is_summarizing.load(Ordering::Relaxed);
                }
                _ => {}
            },
            Item::Confirmation(signed)
                if (signed.content.node, signed.content.status) == (leader, ConfirmationStatus::Unable) =>
            {
                has_refused.store(true, Ordering::Relaxed)
            }
            _ => {}
        }
        false
    });
    inject_fault(&mut simulation, FaultKind::Crash, &members[1..], PERIOD_S);
    assert!(
        simulation.wait_until(SETTLE_S / 2.0, |_| states.iter().all(|state| state.load(Ordering::Relaxed)))
    );
}
