//! Claims and delivery reports. A cycle lasts 60 s, and each device's share is its own input, which starts at 4.

mod claims;
mod clocks;
mod random_faults;
mod replication;

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::delivery::{CycleDelivery, DeliveryTime, Grant, ReportFetch, summarize_reports};
use nexmoor_core::manifest::Workflow;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_plan::{Deployment, parse_workflow};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::support::MEAN_WORKFLOW;

const SHARE_STAGE: &str = r#"
[[stage]]
name = "share"
processor = "allocation"
quota = "limit"
maximum = "level"
"#;
const NOW: DeliveryTime = DeliveryTime::Age(Duration::ZERO);

/// Returns a ring with chords, which stays connected without any of its sites.
fn create_scenario(node_count: u32) -> Scenario {
    create_scenario_with_stages(node_count, SHARE_STAGE)
}

/// Returns the workflow with the given `stages` after the stage `mean`.
fn create_workflow(stages: &str) -> Workflow {
    let mut workflow = parse_workflow(&format!("{MEAN_WORKFLOW}{stages}")).unwrap();
    workflow.parameters[0].default = Some(1e6);
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs(60), Duration::from_secs(5));
    workflow
}

/// Returns that ring with the given `stages` after the stage `mean`.
fn create_scenario_with_stages(node_count: u32, stages: &str) -> Scenario {
    let workflow = create_workflow(stages);
    let links = (0..node_count).flat_map(|node| [1, 2, 9].map(|step| [node, (node + step) % node_count]));
    let links = links.filter(|[first, second]| first != second).map(|[a, b]| (a.min(b), a.max(b)));
    let links = std::collections::BTreeSet::from_iter(links);
    Scenario::new(Deployment::from_edges(node_count, links, workflow)).add_readings(0, |_| vec![4.0])
}

/// Runs `scenario` until 20 s.
fn start_settled_mesh(scenario: &Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    simulation
}

/// Returns the devices that hold no reports under the first configuration.
fn list_ordinary_devices(simulation: &Simulation) -> Vec<NodeId> {
    let holders = simulation.get_agent(NodeId(0)).unwrap().list_report_holders();
    simulation.get_mesh().get_nodes().filter(|node| !holders.contains(node)).collect()
}

/// Claims the current cycle at `device`, and reports `volume`.
#[track_caller]
fn deliver_water(simulation: &mut Simulation, device: NodeId, volume: f64) -> Grant {
    let claim_id = format!("at {}", simulation.get_time_s());
    let grant = simulation.claim_cycle(device, &claim_id).unwrap().unwrap();
    simulation.report_delivery(device, &claim_id, volume, NOW).unwrap().unwrap();
    grant
}

/// Returns what a new recorder at `recorder` learns about `device` of the first manifest, by the scenario's cycle.
fn fetch_cycles(
    simulation: &mut Simulation,
    recorder: NodeId,
    device: NodeId,
) -> BTreeMap<u64, CycleDelivery> {
    let signed = simulation.fetch_reports(recorder, &mut ReportFetch::default(), 120.0);
    let mesh: &Mesh = simulation.get_mesh();
    let verified = signed.iter().flat_map(|signed| signed.verify_reports(mesh, &SoftwareVerifier).unwrap());
    let reports = Vec::from_iter(verified.filter(|(node, _)| *node == device).map(|(_, report)| report));
    let cycles = summarize_reports(&reports);
    cycles.into_iter().map(|(cycle, delivery)| (cycle - simulation.get_first_cycle(), delivery)).collect()
}

/// Returns the cycles with a billed volume, and that volume.
fn list_volumes(cycles: &BTreeMap<u64, CycleDelivery>) -> Vec<(u64, f64)> {
    let volumes = cycles.iter().map(|(cycle, delivery)| (*cycle, delivery.delivered));
    volumes.filter(|(_, volume)| *volume > 0.0).collect()
}
