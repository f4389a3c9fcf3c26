//! Scripted faults against the contract. See `journal/decisions/defences.md`. Every input starts at 1.

mod airtime;
mod cell_results;
mod center;
mod certificates;
mod cold_starts;
mod collecting;
mod committees;
mod cutoffs;
mod degraded_devices;
mod findings;
mod floods;
mod forgeries;
mod handovers;
mod hedging;
mod hosts;
mod inputs;
mod labels;
mod lasting_failures;
mod late_rounds;
mod leaders;
mod mass_outages;
mod metastability;
mod missing_devices;
mod missing_retries;
mod outcomes;
mod overload;
mod presence;
mod previews;
mod recovery;
mod relocation;
mod restarts;
mod rounds;
mod routes;
mod search;
mod shard_units;
mod shards;
mod sites;
mod slow_radios;
mod split_votes;
mod standby_links;
mod streams;

use std::time::Duration;

use nexmoor_core::{Answer, Mesh, NodeId};
use nexmoor_plan::{Deployment, parse_workflow};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::schedules::{SETTLE_S, get_total};
use crate::support::MEAN_WORKFLOW;

const MEAN: usize = 0;
const SHARE: usize = 1;
/// The last stage of a generated scenario.
const GROUNDWATER: usize = 2;
const PERIOD_S: f64 = 300.0;
const WINDOW_S: f64 = 5.0;

/// The default quota does not bind, so a device's share is its own input.
const SHARE_STAGE: &str = r#"
[[parameter]]
name = "quota"
minimum = 0
default = 1e9

[[stage]]
name = "share"
processor = "allocation"
upstream = ["mean"]
quota = "quota"
maximum = "level"
"#;

/// Returns the links of a ring in which each device also links to the next but one.
fn list_ring_links(node_count: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..node_count).flat_map(move |index| [1, 2].map(|step| (index, (index + step) % node_count)))
}

fn create_scenario(node_count: u32, links: impl IntoIterator<Item = (u32, u32)>) -> Scenario {
    let mut workflow = parse_workflow(&format!("{MEAN_WORKFLOW}{SHARE_STAGE}")).unwrap();
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs_f64(WINDOW_S));
    Scenario::new(Deployment::from_edges(node_count, links, workflow)).add_readings(0, |_| vec![1.0])
}

fn create_ring(node_count: u32) -> Scenario {
    create_scenario(node_count, list_ring_links(node_count))
}

/// Returns a mesh of 96 devices in 8 regions and farms, which stays connected without any of its committees.
fn create_regions() -> Scenario {
    let links = (0..96).flat_map(|node| [1, 2, 9].map(|step| (node, (node + step) % 96)));
    let mut scenario = create_scenario(96, links);
    scenario.deployment.workflow.policy.region_size = 48;
    for (index, device) in scenario.deployment.devices.iter_mut().enumerate() {
        device.group = format!("farm {}", index / 12);
    }
    scenario
}

/// Returns a device of the region at `region_index` that is in no root, not in the council, and in no site of the first
/// region or of its own.
fn find_ordinary_device(mesh: &Mesh, region_index: usize) -> NodeId {
    let configuration = mesh.get_first_configuration();
    let is_member = |node: &NodeId| {
        [0, region_index].iter().any(|index| configuration.regions[*index].contains(*node))
            || configuration.council.contains(*node)
            || configuration.list_proposers().contains(node)
    };
    *mesh.get_zone_nodes(mesh.get_regions()[region_index]).iter().find(|node| !is_member(node)).unwrap()
}

/// Returns `options` with the workflow settings of `overrides` as a scenario.
fn generate_with(options: GenerateOptions, overrides: &[(&str, &str)]) -> Scenario {
    let overrides = overrides.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect();
    generate_scenario(&GenerateOptions { overrides, ..options }).unwrap()
}

/// Returns the bytes that the busiest device has sent so far in `cycle`.
fn get_max_sent_bytes(simulation: &Simulation, cycle: usize) -> u64 {
    simulation.get_mesh().get_nodes().map(|node| simulation.get_sent_bytes(node, cycle)).max().unwrap()
}

/// Returns whether `node` has settled every stage of the current cycle's binding round.
fn has_binding_answers(simulation: &Simulation, node: NodeId) -> bool {
    let answers = simulation.get_agent(node).map_or(&[][..], |agent| agent.get_binding_answers());
    !answers.is_empty() && answers.iter().all(|answer| answer.reason.is_none())
}

/// Runs `scenario` until 30 s.
fn start_settled_mesh(scenario: &Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(30.0);
    assert!(simulation.is_mesh_settled());
    simulation
}

fn get_answer(simulation: &Simulation, node: u32, stage_index: usize) -> &Answer {
    &simulation.get_agent(NodeId(node)).unwrap().get_answers()[stage_index]
}

pub fn list_settled_answers(history: &[HistoryEvent]) -> impl Iterator<Item = &AnswerEvent> {
    history.iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.is_settled() => Some(answer),
        _ => None,
    })
}

/// Asserts that every device of `nodes` settles on inputs whose sum is `expected`, within the promised time.
#[track_caller]
fn assert_total(simulation: &mut Simulation, nodes: impl Iterator<Item = u32> + Clone, expected: f64) {
    let get_totals =
        |mesh: &Simulation| Vec::from_iter(nodes.clone().map(|node| get_total(mesh, NodeId(node))));
    let has_settled =
        simulation.wait_until(SETTLE_S, |mesh| get_totals(mesh).iter().all(|total| *total == Some(expected)));
    assert!(has_settled, "the totals are {:?}; expected {expected}", get_totals(simulation));
}
