//! Congestion ends with its cause, also where frames collide. See `journal/decisions/metastable-failures.md`.

mod repair_traffic;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::search::{CycleCost, FailureKind, MetastabilityCase};
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    PERIOD_S, WINDOW_S, create_regions, create_ring, create_scenario, find_ordinary_device,
    start_settled_mesh,
};
use crate::schedules::{drop_items, edit_messages, get_total, inject_fault, observe_items};
use crate::support::get_seeds;

/// The largest mesh of the short search.
const MAX_NODE_COUNT: usize = 40;

/// Returns `scenario` with a new reading at every device in each of `cycle_count` cycles.
fn add_cycles(scenario: Scenario, cycle_count: usize) -> Scenario {
    (1..cycle_count)
        .fold(scenario, |scenario, cycle| scenario.add_readings(cycle, |_| vec![1.0 + cycle as f64]))
}

/// Returns two linked masts on a Wi-SUN radio, each with 12 devices that do not hear each other.
fn create_masts(cycle_count: usize) -> Scenario {
    let mut scenario = create_scenario(26, (2..26).map(|leaf| ((leaf - 2) / 12, leaf)).chain([(0, 1)]));
    let radio = scenario.deployment.radio;
    scenario.deployment.radio =
        Radio { medium: Medium::Hopping, mac_retry_count: 7, frame_overhead_bytes: 100, ..radio };
    scenario.deployment.links.iter_mut().for_each(|link| link.loss = 0.15);
    add_cycles(scenario, cycle_count)
}

/// Returns a value that a test shares with the agents' filters, twice.
fn create_shared<T: Default>() -> [Arc<Mutex<T>>; 2] {
    let shared = Arc::<Mutex<T>>::default();
    [shared.clone(), shared]
}

/// Makes every device state a queue of `delay_s` in each envelope, and drop the items for which `is_dropped` holds.
fn feign_congestion(
    simulation: &mut Simulation,
    delay_s: u8,
    is_dropped: impl Fn(&Item) -> bool + Send + Sync + 'static,
) {
    let nodes = simulation.get_mesh().get_nodes();
    edit_messages(simulation, nodes, move |message| {
        let Message::Routed(envelope) = message else { return true };
        envelope.queueing_delay_s = delay_s;
        !is_dropped(&envelope.item)
    });
}

/// A recovery's own traffic reports such queues, and the report outlasts them by up to two round timeouts.
#[test]
fn a_reported_queue_keeps_no_waiting_client_from_a_round_that_fits_before_the_window() {
    let mut simulation = start_settled_mesh(&create_ring(12));
    let (mesh, client) = (simulation.get_mesh().clone(), NodeId(6));
    let remaining = mesh.get_round_time() * 2 + mesh.get_round_timeout() * 3 / 2;
    simulation.run_until(PERIOD_S + WINDOW_S - remaining.as_secs_f64());
    feign_congestion(&mut simulation, Envelope::MAX_QUEUEING_DELAY_S, |_| false);
    simulation.submit_input(client, &[5.0]).unwrap();
    simulation.update_agent(client, |agent, now| agent.request_round(now));
    simulation.run_until(PERIOD_S);
    assert_eq!(get_total(&simulation, client), Some(16.0));
}

/// Asserts that the masts bind every cycle of `seeds`, and returns the sorted times of the cycles after the first.
fn measure_masts(seeds: impl Iterator<Item = u64>) -> Vec<f64> {
    let (scenario, mut times_s) = (create_masts(4), Vec::new());
    for seed in seeds {
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        let costs = [0, 1, 2, 3].map(|cycle| CycleCost::measure_cycle(&mut simulation, &scenario, cycle));
        assert!(costs.iter().all(|cost| cost.unsettled_count == 0), "seed {seed}: {costs:?}");
        times_s.extend(costs[1..].iter().map(|cost| cost.settle_s));
    }
    times_s.sort_by(f64::total_cmp);
    times_s
}

#[test]
fn hidden_terminals_stop_no_round() {
    let times_s = measure_masts(get_seeds(1..13));
    assert!(times_s[times_s.len() * 2 / 3] < 30.0, "{times_s:.1?}");
}

#[test]
#[should_panic(expected = "a cycle of the masts is late")]
fn known_issue_some_cycles_of_masts_miss_the_deadline() {
    // About one cycle in 15 is late.
    for seed in get_seeds(1..61) {
        let times_s = measure_masts(seed..seed + 1);
        assert!(times_s.last() < Some(&30.0), "a cycle of the masts is late: {times_s:.1?}");
    }
}

#[test]
fn hidden_terminals_recover_from_heavy_loss() {
    let scenario =
        create_masts(3).add_fault(FaultKind::Loss { probability: 0.7 }, 0..26, 0.0, PERIOD_S / 2.0);
    for seed in get_seeds(1..4) {
        let cost = CycleCost::measure_cycle(&mut Simulation::new(&scenario, seed).unwrap(), &scenario, 2);
        assert!(cost.settle_s < 60.0, "seed {seed}: {cost}");
    }
}

#[test]
fn a_radio_outage_makes_no_device_ask_for_a_stand_in() {
    let mut simulation = start_settled_mesh(&add_cycles(create_regions(), 4));
    let (mesh, [complainants, shared]) = (simulation.get_mesh().clone(), create_shared::<BTreeSet<NodeId>>());
    inject_fault(
        &mut simulation,
        FaultKind::Loss { probability: 1.0 },
        &Vec::from_iter(mesh.get_nodes()),
        2.5 * PERIOD_S,
    );
    observe_items(&mut simulation, move |item| {
        if let Item::Record { record, is_for_recipient: true, .. } = item {
            shared.lock().unwrap().insert(record.content.node);
        }
    });
    simulation.run_until(3.0 * PERIOD_S);
    assert!(simulation.is_mesh_settled());
    // A member that cannot lead yet sets the same flag on the records that it passes on.
    let count = complainants.lock().unwrap().len();
    assert!(count < 24, "the records of {count} of 96 devices asked for a stand-in");
}

#[test]
fn a_lost_record_of_an_earlier_cycle_causes_no_repetition() {
    let mut simulation = start_settled_mesh(&add_cycles(create_regions(), 3));
    let node = find_ordinary_device(simulation.get_mesh(), 0);
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::Record { record, .. } if record.content.node == node),
    );
    simulation.run_until(2.0 * PERIOD_S);
    let [reply_requests, shared] = create_shared::<Vec<bool>>();
    observe_items(&mut simulation, move |item| {
        if let Item::Record { record, needs_reply, .. } = item
            && record.content.node == node
            && record.content.input.as_ref().is_some_and(|input| input.reading.values == Some(vec![3.0]))
        {
            shared.lock().unwrap().push(*needs_reply);
        }
    });
    simulation.run_until(2.0 * PERIOD_S + WINDOW_S);
    assert_eq!(reply_requests.lock().unwrap().first(), Some(&false));
}

/// Returns how many devices answer a probe in cycle 1, in which `absent` send no record although they are reachable.
fn count_probed_devices(mut simulation: Simulation, absent: BTreeSet<NodeId>, delay_s: u8) -> usize {
    let [answering, shared] = create_shared::<BTreeSet<NodeId>>();
    feign_congestion(&mut simulation, delay_s, move |item| match item {
        Item::Record { record, .. } => absent.contains(&record.content.node),
        Item::Confirmation(signed) if absent.contains(&signed.content.node) => {
            shared.lock().unwrap().insert(signed.content.node);
            false
        }
        _ => false,
    });
    simulation.run_until(PERIOD_S + WINDOW_S + 25.0);
    answering.lock().unwrap().len()
}

#[test]
fn a_dead_member_gets_no_reachable_absent_devices_probed_on_speculation() {
    let mut simulation = start_settled_mesh(&add_cycles(create_ring(60), 2));
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let absent = BTreeSet::from_iter(
        simulation.get_mesh().get_nodes().filter(|node| !configuration.has_member(*node)),
    );
    inject_fault(&mut simulation, FaultKind::Crash, &configuration.council.members[15..], Fault::NEVER_S);
    let (absent_count, probed_count) = (absent.len(), count_probed_devices(simulation, absent, 0));
    assert!(
        (1..absent_count / 4).contains(&probed_count),
        "{probed_count} of {absent_count} absent devices were probed"
    );
}

#[test]
fn congestion_excuses_a_leader_for_four_cycles_and_no_longer() {
    let mut simulation = start_settled_mesh(&add_cycles(create_regions(), 7));
    let (node, [has_complained, shared]) =
        (find_ordinary_device(simulation.get_mesh(), 0), create_shared::<bool>());
    feign_congestion(&mut simulation, 3, move |item| match item {
        Item::Record { record, is_for_recipient, .. } if record.content.node == node => {
            *shared.lock().unwrap() |= *is_for_recipient;
            true
        }
        _ => false,
    });
    simulation.run_until(5.0 * PERIOD_S);
    assert!(!*has_complained.lock().unwrap(), "the device asked for a stand-in during the congestion");
    simulation.run_until(7.0 * PERIOD_S);
    assert!(*has_complained.lock().unwrap(), "the device never asked for a stand-in");
}

#[test]
fn feigned_congestion_does_not_hide_a_dead_proposer() {
    let scenario = add_cycles(create_ring(24), 2);
    let mut simulation = start_settled_mesh(&scenario);
    feign_congestion(&mut simulation, Envelope::MAX_QUEUEING_DELAY_S, |_| false);
    let proposer = simulation.find_leader(Role::Proposer);
    simulation.run_until(PERIOD_S + WINDOW_S);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], Fault::NEVER_S);
    assert_eq!(CycleCost::measure_cycle(&mut simulation, &scenario, 1).unsettled_count, 1);
}

/// Asserts that the `seeds` of the search for metastable failures pass.
#[track_caller]
fn assert_recovery(seeds: std::ops::Range<u64>) {
    for seed in get_seeds(seeds) {
        if let Err(failure) = MetastabilityCase::generate(seed, MAX_NODE_COUNT).unwrap().check_recovery() {
            let end = seed + 1;
            panic!(
                "{failure}\nreplay: nexmoor search --seeds {seed}..{end} --metastable --max-nodes {MAX_NODE_COUNT}"
            );
        }
    }
}

#[test]
fn a_mesh_that_stays_slow_fails_the_search() {
    let mut case = MetastabilityCase::generate(7, MetastabilityCase::MIN_NODE_COUNT).unwrap();
    let nodes = 0..case.disturbed.get_node_count() as u32;
    case.disturbed.faults.push(Fault::new(FaultKind::Loss { probability: 0.5 }, nodes, 0.0, Fault::NEVER_S));
    assert_eq!(case.check_recovery().unwrap_err().kind, FailureKind::Metastable);
}

// Together, the next four tests apply each disturbance on each radio.

#[test]
fn small_meshes_recover_in_seeds_0_to_4() {
    assert_recovery(0..5);
}

#[test]
fn small_meshes_recover_in_seeds_5_to_9() {
    assert_recovery(5..10);
}

#[test]
fn small_meshes_recover_in_seeds_10_to_14() {
    assert_recovery(10..15);
}

#[test]
fn small_meshes_recover_in_seeds_15_to_19() {
    assert_recovery(15..20);
}
