//! `nexmoor generate`: writes a scenario.

use std::path::PathBuf;

use clap::builder::PossibleValuesParser;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::{DEFAULT_RADIO_PROFILE, RADIO_PROFILES, get_radio_profile};
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::generate::{
    GenerateOptions, Kind, Placement, Topology, generate_scenario, write_scenario,
};
use serde_json::json;

use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The faults and the aquifer
    kind: Kind,
    /// The directory to write
    #[arg(long, value_name = "DIRECTORY")]
    out: PathBuf,
    /// Replace the files of a scenario that is already there
    #[arg(long)]
    overwrite: bool,
    /// The number of devices
    #[arg(long, default_value_t = 100)]
    nodes: usize,
    /// Decides every random choice
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The radio links [default: farms, or robust for that kind]
    #[arg(long)]
    topology: Option<Topology>,
    /// The number of cycles [default: 3, or 12 for field and dusk]
    #[arg(long)]
    cycles: Option<usize>,
    /// The length of a cycle; shorten it for runs in real time
    #[arg(long, default_value_t = 300.0)]
    cycle_s: f64,
    /// The length of the input window [default: 20, or a quarter of a cycle below 80 s]
    #[arg(long)]
    input_window_s: Option<f64>,
    /// The radio profile
    #[arg(long, default_value = DEFAULT_RADIO_PROFILE)]
    #[arg(value_parser = PossibleValuesParser::new(RADIO_PROFILES.map(|profile| profile.0)))]
    radio: String,
    /// How frames interfere: ideal (not at all), hopping (a channel for each receiver) or shared (one channel)
    /// [default: ideal, or hopping for the profile wisun]
    #[arg(long)]
    medium: Option<Medium>,
    /// The devices' processor
    #[arg(long, default_value = "none")]
    cpu: CpuProfile,
    /// The mean fraction of lost frames [default: 0.2, or 0 for ideal]
    #[arg(long)]
    loss: Option<f64>,
    /// The mean one-way delay of a link [default: 30, or 0 for ideal]
    #[arg(long)]
    delay_ms: Option<f64>,
    /// The fraction of devices with corrupt firmware [default: 0.02, or 0 for ideal, calm, storm and dusk]
    #[arg(long)]
    corrupt_fraction: Option<f64>,
    /// Where the corrupt devices are [default: isolated, or uniform for outage and field]
    #[arg(long)]
    placement: Option<Placement>,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let scenario = generate_scenario(&GenerateOptions {
        topology: arguments.topology,
        cycle_count: arguments.cycles.unwrap_or(arguments.kind.get_default_cycle_count()),
        medium: arguments.medium.unwrap_or(get_radio_profile(&arguments.radio)?.medium),
        cpu_profile: arguments.cpu,
        cycle_duration_s: arguments.cycle_s,
        input_window_s: arguments.input_window_s.unwrap_or((arguments.cycle_s / 4.0).min(20.0)),
        radio_profile: arguments.radio,
        loss: arguments.loss,
        delay_ms: arguments.delay_ms,
        corrupt_fraction: arguments.corrupt_fraction,
        placement: arguments.placement,
        ..GenerateOptions::new(arguments.kind, arguments.nodes, arguments.seed)
    })?;
    write_scenario(&scenario, &arguments.out, arguments.overwrite)?;
    let (device_count, link_count) = (scenario.get_node_count(), scenario.deployment.links.len());
    let corrupt_count = scenario.faults.iter().filter(|fault| fault.kind.is_corrupt_firmware()).count();
    let directory = arguments.out.display().to_string();
    let result = json!({
        "directory": directory, "device_count": device_count, "link_count": link_count, "corrupt_count": corrupt_count,
    });
    context.print_result(&result, || {
        format!("wrote {directory}: {device_count} devices ({corrupt_count} corrupt), {link_count} links")
    })?;
    Ok(Outcome::Success)
}
