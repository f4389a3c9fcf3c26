//! Generates irrigation scenarios of any size. The result depends only on the options.
//!
//! ```
//! use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
//!
//! let options = GenerateOptions { topology: Some(Topology::Chain), ..GenerateOptions::new(Kind::Calm, 12, 1) };
//! assert_eq!(generate_scenario(&options).unwrap().deployment.links.len(), 11);
//! ```

mod churn;
mod faults;
mod files;
mod hydrology;
mod layout;
mod options;
mod placement;
mod topology;

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Link, Radio};
use nexmoor_plan::{Deployment, DeviceSpec, PlanError, build_irrigation_workflow, get_radio_profile};
use rand::Rng;
use rand_distr::StandardNormal;

pub use self::files::write_scenario;
pub use self::options::{GenerateOptions, Kind, Placement, Topology};
use self::topology::Network;
use crate::fault::{Fault, FaultKind};
use crate::graph::Graph;
use crate::random::{Generator, create_generator};
use crate::scenario::Scenario;

const FARM_NAME_STEMS: [&str; 12] =
    ["Alder", "Birch", "Clover", "Elm", "Fern", "Hazel", "Heron", "Larch", "Oak", "Reed", "Sorrel", "Willow"];
const FARM_NAME_ENDINGS: [&str; 7] = ["Bank", "Brook", "Croft", "Field", "Ford", "Hill", "Mead"];

/// Generates a scenario in memory. Its devices are named `0`, `1` and so on.
pub fn generate_scenario(options: &GenerateOptions) -> Result<Scenario, PlanError> {
    options.validate().map_err(PlanError::new)?;
    let create_stream = |purpose| create_generator(options.seed, purpose, 0);
    let corrupt_count = options.get_corrupt_count();
    let network = topology::build_network(
        &mut create_stream("network"),
        options.get_topology(),
        options.node_count,
        corrupt_count,
    );
    let corrupt = placement::choose_corrupt_nodes(
        &mut create_stream("corrupt"),
        &network,
        options.get_placement(),
        corrupt_count,
    );
    let (aquifer, recharge) = hydrology::build_aquifer(&mut create_stream("aquifer"), options, &network);
    let mut workflow = build_irrigation_workflow(aquifer, &recharge, &options.overrides)?;
    let select_duration_s = |key: &str, overridden: Duration, default_s: f64| {
        if options.overrides.iter().any(|(name, _)| name == key) {
            overridden.as_secs_f64()
        } else {
            default_s
        }
    };
    let options = &GenerateOptions {
        cycle_duration_s: select_duration_s("period", workflow.policy.period, options.cycle_duration_s),
        input_window_s: select_duration_s(
            "input_window",
            workflow.policy.input_window,
            options.input_window_s,
        ),
        ..options.clone()
    };
    options.validate().map_err(PlanError::new)?;
    workflow.policy.period = Duration::from_secs_f64(options.cycle_duration_s);
    workflow.policy.input_window = Duration::from_secs_f64(options.input_window_s);
    let links = build_links(&mut create_stream("links"), options, &network);
    let radio = Radio { medium: options.medium, ..get_radio_profile(&options.radio_profile)? };
    let mut deployment = Deployment::new(build_devices(&network), links, radio, workflow);
    let setting = options.overrides.iter().rfind(|(key, _)| key == "aggregate_signatures");
    deployment.aggregates_signatures =
        setting.map(|(_, value)| value == "true").or(options.cpu_profile.get_aggregation_setting());
    let (readings, quotas_m3) = hydrology::sample_readings(&mut create_stream("readings"), options, &network);
    let faults = faults::build_faults(&mut create_stream("faults"), options, &network, &corrupt);
    Ok(Scenario {
        readings,
        faults,
        cpu_profile: options.cpu_profile,
        ..Scenario::new(deployment).set_parameter("quota_m3", &quotas_m3)
    })
}

/// Returns permanent firmware faults on up to `count` devices of `deployment`. No device gets two corrupt
/// neighbors, and the honest devices stay connected.
pub fn build_firmware_faults(deployment: &Deployment, count: usize, seed: u64) -> Vec<Fault> {
    let mut graph = Graph::new(deployment.devices.len());
    deployment
        .links
        .iter()
        .for_each(|link| graph.add_edge(link.nodes[0].to_index(), link.nodes[1].to_index()));
    let network = Network { graph, positions: Vec::new(), farms: Vec::new(), removable_nodes: Vec::new() };
    let corrupt = placement::choose_corrupt_nodes(
        &mut create_generator(seed, "corrupt", 0),
        &network,
        Placement::Isolated,
        count,
    );
    let build_fault =
        |(node, mode)| Fault::new(FaultKind::CorruptFirmware(mode), [node as u32], 0.0, Fault::NEVER_S);
    corrupt.into_iter().zip(faults::FIRMWARE_MODES.into_iter().cycle()).map(build_fault).collect()
}

/// Rounds to `decimal_count` decimals, as a sensor or a survey would.
fn round_value(value: f64, decimal_count: u32) -> f64 {
    let factor = f64::from(10u32.pow(decimal_count));
    (value * factor).round() / factor
}

fn sample_normal(generator: &mut Generator) -> f64 {
    generator.sample(StandardNormal)
}

/// Returns a log-normal sample with mean 1.
fn sample_factor(generator: &mut Generator, log_deviation: f64) -> f64 {
    libm::exp(log_deviation * (sample_normal(generator) - log_deviation / 2.0))
}

fn build_devices(network: &Network) -> Vec<DeviceSpec> {
    let build_device = |(index, (position, farm)): (usize, (&[f64; 2], &usize))| {
        // The two lengths are coprime, so the names repeat only after their product.
        let (stem_count, ending_count) = (FARM_NAME_STEMS.len(), FARM_NAME_ENDINGS.len());
        let name =
            format!("{} {}", FARM_NAME_STEMS[farm % stem_count], FARM_NAME_ENDINGS[farm % ending_count]);
        let repetition = farm / (stem_count * ending_count);
        DeviceSpec {
            name: index.to_string(),
            group: if repetition == 0 { name } else { format!("{name} {}", repetition + 1) },
            position: position.map(|coordinate| round_value(coordinate, 1) as f32),
            ..DeviceSpec::default()
        }
    };
    network.positions.iter().zip(&network.farms).enumerate().map(build_device).collect()
}

/// The odds of a loss and the delay are log-normal around the options' means.
fn build_links(generator: &mut Generator, options: &GenerateOptions, network: &Network) -> Vec<Link> {
    let (mean_loss, mean_delay_ms) = (options.get_loss(), options.get_delay_ms());
    let build_link = |ends: [usize; 2]| {
        let odds = mean_loss / (1.0 - mean_loss) * sample_factor(generator, 0.5);
        Link {
            nodes: ends.map(|index| NodeId(index as u32)),
            loss: round_value((odds / (1.0 + odds)).min(0.95), 3) as f32,
            delay_ms: round_value(mean_delay_ms * sample_factor(generator, 0.3), 1) as f32,
        }
    };
    network.graph.list_edges().into_iter().map(build_link).collect()
}
