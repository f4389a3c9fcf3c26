//! A mesh that is planned for Wi-SUN, on a lossy network without airtime, collisions or MAC retries.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::radio::{Channel, Stations};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};
use nexmoor_testbed::time::{Microseconds, to_seconds};

/// Gives each frame one attempt, with only the loss and the delay of its link.
#[derive(Default)]
pub(super) struct LossyChannel(Vec<(Microseconds, NodeId, NodeId, Vec<u8>)>);

impl Channel for LossyChannel {
    fn enqueue_frame(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId, frame: Vec<u8>) {
        self.0.push((time, sender, receiver, frame));
    }

    fn get_next_time(&self) -> Microseconds {
        self.0.iter().map(|(time, ..)| *time).min().unwrap_or(Microseconds::MAX)
    }

    fn run_until(&mut self, end: Microseconds, stations: &mut dyn Stations) {
        for (time, sender, receiver, frame) in self.0.extract_if(.., |(time, ..)| *time < end) {
            let time_s = to_seconds(time);
            for delivery in stations.get_radio(sender).propagate_frame(time_s, time_s, receiver, frame) {
                stations.deliver_frame(sender, delivery);
            }
        }
    }
}

/// Returns the time from the end of each of three windows until 56 devices with `radio_profile` have settled.
fn measure_settle_times_s(radio_profile: &str, seed: u64) -> [f64; 3] {
    let options = GenerateOptions {
        cycle_count: 3,
        radio_profile: radio_profile.into(),
        medium: Medium::Hopping,
        corrupt_fraction: Some(0.0),
        overrides: vec![("groundwater.method".into(), "direct".into()), ("shard_size".into(), "16".into())],
        ..GenerateOptions::new(Kind::Calm, 56, seed)
    };
    let scenario = generate_scenario(&options).unwrap();
    let registry = nexmoor_processors::build_registry();
    let plan = build_plan(&scenario.deployment, &registry, KeySource::Seeded(seed)).unwrap();
    let channel = Box::new(LossyChannel::default());
    let mut simulation =
        Simulation::with_channel(&scenario, plan, SimulationOptions::new(seed), Some(channel)).unwrap();
    [0.0, 1.0, 2.0].map(|cycle| {
        let window_end_s = cycle * options.cycle_duration_s + options.input_window_s;
        simulation.run_until(window_end_s);
        assert!(simulation.wait_until(120.0, Simulation::is_mesh_settled));
        simulation.get_time_s() - window_end_s
    })
}

/// Asserts that three rounds of each of four meshes with declared retries take under `max_ratio` times as long as on a truthful profile.
fn assert_cost_of_declared_retries(max_ratio: f64) {
    let [declared_s, truthful_s] = ["wisun", "wisun_fsk_150"]
        .map(|profile| (1..=4).flat_map(|seed| measure_settle_times_s(profile, seed)).sum::<f64>());
    assert!(
        declared_s < max_ratio * truthful_s,
        "12 rounds take {declared_s} s, and {truthful_s} s on a truthful profile"
    );
}

#[test]
fn declared_retries_that_do_not_take_place_are_detected_on_a_network_without_airtime() {
    assert_cost_of_declared_retries(2.3);
}

#[test]
#[should_panic(expected = "on a truthful profile")]
fn known_issue_declared_retries_that_do_not_take_place_slow_the_rounds() {
    assert_cost_of_declared_retries(1.2);
}
