//! Prints how many phases an allocation needs after input collection, and the size of its payloads, as a Markdown
//! table.
//!
//! `cargo run --release -p nexmoor-processors --example allocation_sweeps -- [TRIAL_COUNT [SETTINGS]]`, where
//! SETTINGS are further lines of the stage, such as `cost = "proportional_fairness"`.

#[path = "../tests/reducers/driver.rs"]
mod driver;
#[path = "../tests/reducers/readings.rs"]
mod readings;

use rand::Rng;

use self::driver::{Driver, StageRun};
use self::readings::{Distribution, build_level_workflow, compute_quota, create_generator};

fn measure_row(distribution: Distribution, node_count: usize, trial_count: u64, settings: &str) -> String {
    let driver =
        Driver::new(&build_level_workflow(settings), node_count, &nexmoor_processors::build_registry())
            .unwrap();
    let runs = (0..trial_count).map(|seed| {
        let mut generator = create_generator(seed);
        let inputs = distribution.sample_inputs(&mut generator, node_count);
        let quota = compute_quota(&inputs, generator.random_range(0.02..0.98));
        let mut run = driver.run_round(&inputs, &[Some(quota)]).unwrap();
        let error = run.estimates.drain(..).map(|estimate| estimate.absolute_error).fold(0.0, f64::max);
        run.estimates.shrink_to_fit();
        (run, error)
    });
    let (runs, errors): (Vec<StageRun>, Vec<f64>) = runs.unzip();
    let compute_mean = |measure: &dyn Fn(&StageRun) -> usize| {
        runs.iter().map(measure).sum::<usize>() as f64 / runs.len() as f64
    };
    let format_bytes = |select: &dyn Fn(&StageRun) -> &[usize]| {
        let means = [1, 2, 3].map(|depth| compute_mean(&|run| select(run).get(depth).copied().unwrap_or(0)));
        means.map(|mean| format!("{mean:.0}")).join(" / ")
    };
    format!(
        "| {distribution:?} | {node_count} | {:.0}% | {:.2} | {} | {} | {} | {:.0e} |",
        100.0 * compute_mean(&|run| usize::from(run.sweeps.len() == 1)),
        compute_mean(&|run| run.sweeps.len()),
        runs.iter().map(|run| run.sweeps.len()).max().unwrap_or(0),
        format_bytes(&|run| &run.survey_bytes),
        format_bytes(&|run| &run.sweeps[0]),
        errors.into_iter().fold(0.0, f64::max),
    )
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let trial_count =
        arguments.next().map_or(100, |text| text.parse().expect("TRIAL_COUNT must be an integer"));
    let settings = &arguments.next().unwrap_or_default();
    println!(
        "| readings | devices | one sweep | mean sweeps | most sweeps | census bytes | first sweep bytes \
         | error bound |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    std::thread::scope(|scope| {
        let threads = Distribution::ALL.map(|distribution| {
            scope.spawn(move || {
                [50, 1000, 4000, 40_000]
                    .map(|node_count| measure_row(distribution, node_count, trial_count, settings))
            })
        });
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).for_each(|row| println!("{row}"));
    });
}
