//! Prints the phases and payload sizes of an allocation with 60 farms on 10 canals, as a Markdown table.
//!
//! `cargo run --release -p nexmoor-processors --example capped_sweeps -- [TRIAL_COUNT [SETTINGS]]`

#[path = "../tests/reducers/districts.rs"]
mod districts;
#[allow(dead_code)]
#[path = "../tests/reducers/driver.rs"]
mod driver;
#[allow(dead_code)]
#[path = "../tests/reducers/readings.rs"]
mod readings;

use rand::Rng;

use self::districts::District;
use self::driver::Driver;
use self::readings::{Distribution, create_generator};

fn measure_row(distribution: Distribution, node_count: usize, trial_count: u64, settings: &str) -> String {
    let (mut sweep_counts, mut total_bytes, mut largest_bound) = (Vec::new(), 0, 0.0_f64);
    for seed in 0..trial_count {
        let mut generator = create_generator(seed);
        let inputs = distribution.sample_inputs(&mut generator, node_count);
        let district = District::generate(&mut generator, (0..node_count).collect(), &[10, 6]);
        let caps = district.sample_caps(&inputs, || generator.random_range(0.1..1.1));
        let driver = Driver::new(
            &district.build_workflow(settings),
            node_count,
            &nexmoor_processors::build_registry(),
        );
        let run = driver.unwrap().run_round(&inputs, &caps).unwrap();
        sweep_counts.push(run.sweeps.len());
        total_bytes += run.sweeps[0][2];
        largest_bound =
            run.estimates.iter().map(|estimate| estimate.relative_error).fold(largest_bound, f64::max);
    }
    format!(
        "| {distribution:?} | {node_count} | {:.2} | {} | {} | {largest_bound:.0e} |",
        sweep_counts.iter().sum::<usize>() as f64 / trial_count as f64,
        sweep_counts.iter().max().unwrap_or(&0),
        total_bytes / trial_count as usize,
    )
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let trial_count =
        arguments.next().map_or(20, |text| text.parse().expect("TRIAL_COUNT must be an integer"));
    let settings = &arguments.next().unwrap_or_default();
    println!("| readings | devices | mean sweeps | most sweeps | first sweep bytes | relative error bound |");
    println!("| --- | --- | --- | --- | --- | --- |");
    let rows = Distribution::ALL.map(|distribution| (distribution, 4000)).into_iter();
    for (distribution, node_count) in
        rows.chain([(Distribution::Valley, 16_000), (Distribution::Wide, 16_000)])
    {
        println!("{}", measure_row(distribution, node_count, trial_count, settings));
    }
}
