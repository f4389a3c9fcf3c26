//! Runs `valley` over ns-3's IEEE 802.15.4 model and over the simulator's `shared` medium with the same MAC
//! parameters, checks both histories, and prints the slowest cycle of each.

mod channel;

use std::path::PathBuf;

use anyhow::ensure;
use clap::Parser;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::radio::{Channel, ContentionChannel, MacParameters};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use self::channel::Ns3Channel;

/// The defaults of IEEE 802.15.4 at 2.4 GHz, which ns-3 uses.
const IEEE_802_15_4: MacParameters = MacParameters {
    backoff_unit: 320,
    max_backoff_count: 4,
    turnaround: 192,
    acknowledgment_delay: 192,
    acknowledgment_bytes: 11,
};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// The executable that was built from channel.cc
    #[arg(long, value_name = "FILE")]
    program: PathBuf,
    /// The number of devices
    #[arg(long, default_value_t = 60)]
    devices: usize,
    /// The seeds of the scenarios
    #[arg(long, value_delimiter = ',', default_value = "1,2,3,4,5")]
    seeds: Vec<u64>,
    /// The MAC's retry counts to run
    #[arg(long, value_delimiter = ',', default_value = "0,3", value_parser = clap::value_parser!(u8).range(0..=7))]
    mac_retry_counts: Vec<u8>,
}

/// Returns the table cells of one run: the slowest device's time and the median device's bytes, in the worst cycle.
fn measure_run(scenario: &Scenario, seed: u64, channel: impl Channel + 'static) -> anyhow::Result<String> {
    let options = SimulationOptions::new(seed);
    let plan = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(seed))?;
    let mut simulation = Simulation::with_channel(scenario, plan, options, Some(Box::new(channel)))?;
    simulation.run_to_end();
    let options = CheckOptions { requires_inputs: false, ..CheckOptions::default() };
    let report = check_history(scenario, &simulation.take_history(), &options)?;
    ensure!(report.violations.is_empty(), "seed {seed}: {report}");
    let settle_s = report.cycles.iter().filter_map(|cycle| cycle.settle_max_s).fold(0.0, f64::max);
    let settle_s = if report.missed_cycles.is_empty() { settle_s } else { f64::INFINITY };
    let sent_kb = report.cycles.iter().filter_map(|cycle| cycle.sent_p50_kb).fold(0.0, f64::max);
    Ok(format!("{settle_s:8.1}  {sent_kb:9.1}"))
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    println!("mac_retry_count  seed     ns3_s     ns3_kb  shared_s  shared_kb");
    for &mac_retry_count in &arguments.mac_retry_counts {
        for &seed in &arguments.seeds {
            let mut scenario = generate_scenario(&GenerateOptions {
                radio_profile: "ieee802154_250".into(),
                ..GenerateOptions::new(Kind::Valley, arguments.devices, seed)
            })?;
            let radio = &mut scenario.deployment.radio;
            (radio.medium, radio.mac_retry_count) = (Medium::Shared, mac_retry_count);
            let shared_channel = ContentionChannel::new(*radio, IEEE_802_15_4);
            let ns3_channel = Ns3Channel::start_process(&arguments.program, &scenario.deployment, seed)?;
            let ns3_cells = measure_run(&scenario, seed, ns3_channel)?;
            let shared_cells = measure_run(&scenario, seed, shared_channel)?;
            println!("{mac_retry_count:15}  {seed:4}  {ns3_cells}  {shared_cells}");
        }
    }
    Ok(())
}
