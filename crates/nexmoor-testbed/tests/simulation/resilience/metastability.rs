//! Congestion ends with its cause, also where frames collide. See `journal/decisions/metastable-failures.md`.

use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::search::{CycleCost, FailureKind, MetastabilityCase};
use nexmoor_testbed::simulator::Simulation;

use super::create_scenario;
use crate::support::get_seeds;

/// The largest mesh of the short search.
const MAX_NODE_COUNT: usize = 40;

/// Returns `scenario` on a Wi-SUN radio, with a new reading at every device in each of `cycle_count` cycles.
fn use_wisun_radio(mut scenario: Scenario, cycle_count: usize) -> Scenario {
    let radio = scenario.deployment.radio;
    scenario.deployment.radio =
        Radio { medium: Medium::Hopping, mac_retry_count: 7, frame_overhead_bytes: 100, ..radio };
    scenario.deployment.links.iter_mut().for_each(|link| link.loss = 0.15);
    (1..cycle_count)
        .fold(scenario, |scenario, cycle| scenario.add_readings(cycle, |_| vec![1.0 + cycle as f64]))
}

/// Returns two linked masts, each with 12 devices that do not hear each other.
fn create_masts(cycle_count: usize) -> Scenario {
    use_wisun_radio(
        create_scenario(26, (2..26).map(|leaf| ((leaf - 2) / 12, leaf)).chain([(0, 1)])),
        cycle_count,
    )
}

#[test]
fn hidden_terminals_stop_no_round() {
    let scenario = create_masts(3);
    for seed in get_seeds(1..4) {
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        let costs = [0, 1, 2].map(|cycle| CycleCost::measure_cycle(&mut simulation, &scenario, cycle));
        assert!(costs[0].unsettled_count == 0 && costs[2].settle_s < 30.0, "seed {seed}: {costs:?}");
    }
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
