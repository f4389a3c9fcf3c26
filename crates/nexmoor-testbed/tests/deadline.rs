//! The known misses of the 30 s promise. Each test is expected to fail on that promise alone, and by a wide margin.

use nexmoor_core::manifest::Medium;
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

/// Returns one cycle with loss and stalls, but no other fault.
fn create_options(node_count: usize) -> GenerateOptions {
    GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Calm, node_count, 1) }
}

fn assert_deadline(options: GenerateOptions) {
    let scenario = generate_scenario(&options).unwrap();
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    simulation.abandon_submissions();
    let report =
        check_history(&scenario, simulation.get_history(), &CheckOptions::for_safety_only()).unwrap();
    assert_eq!(report.violations, []);
    let cycle = &report.cycles[0];
    assert!(
        cycle.unsettled_required_count == 0 && cycle.settle_max_s <= Some(30.0),
        "the deadline is missed: {cycle:?}"
    );
}

#[test]
fn a_small_mesh_meets_the_deadline() {
    assert_deadline(create_options(60));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_colliding_frames_on_a_slow_radio_miss_the_deadline() {
    assert_deadline(GenerateOptions {
        medium: Medium::Shared,
        radio_profile: "wisun_fsk_50".into(),
        ..create_options(250)
    });
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_a_long_chain_misses_the_deadline() {
    assert_deadline(GenerateOptions {
        topology: Some(Topology::Chain),
        delay_ms: Some(60.0),
        ..create_options(301)
    });
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_jacobi_on_a_stiff_aquifer_misses_the_deadline() {
    let overrides = vec![("groundwater.method".into(), "jacobi".into())];
    assert_deadline(GenerateOptions {
        kind: Kind::Steady,
        corrupt_fraction: Some(0.0),
        overrides,
        ..create_options(40)
    });
}

#[test]
#[ignore = "needs tens of gigabytes of memory"]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_40000_devices_miss_the_deadline() {
    assert_deadline(GenerateOptions { kind: Kind::Valley, ..create_options(40_000) });
}
