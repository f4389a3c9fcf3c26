//! One test for each defence, which fails when only that defence is removed. See `journal/defences.md`.

mod certificates;
mod forgeries;
mod labels;
mod restarts;
mod self_tests;

use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::wire::{Header, Message, Vote, Witnesses};
use nexmoor_core::{Instant, NodeId, Reason};
use nexmoor_plan::{Deployment, Plan, parse_workflow};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::support::MEAN_WORKFLOW;

pub const MEAN: usize = 0;
pub const SHARE: usize = 1;
pub const TOTAL: usize = 2;
pub const ABSENCE_TIMEOUT_S: f64 = 30.0;

/// The quota never binds, so a device's share is its own input, and the total is that of the counted records.
const DOWNSTREAM_STAGES: &str = r#"
[[parameter]]
name = "quota"
minimum = 0
default = 1e9

[[stage]]
name = "share"
processor = "allocation"
quota = "quota"
maximum = "level"

[[stage]]
name = "total"
processor = "sum"
upstream = ["share"]
field = "share"
"#;

/// Returns the links of a ring in which each device also links to the next but one.
pub fn list_ring_links(node_count: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..node_count).flat_map(move |index| [1, 2].map(|step| (index, (index + step) % node_count)))
}

/// Returns a scenario in which every input is 1, and only submissions start a round after the first.
pub fn create_scenario(node_count: u32, links: impl IntoIterator<Item = (u32, u32)>) -> Scenario {
    let mut workflow = parse_workflow(&format!("{MEAN_WORKFLOW}{DOWNSTREAM_STAGES}")).unwrap();
    let policy = &mut workflow.policy;
    (policy.period, policy.input_window) = (Duration::from_secs(3600), Duration::from_secs(2));
    policy.absence_timeout = Some(Duration::from_secs_f64(ABSENCE_TIMEOUT_S));
    policy.weak_nodes = WeakNodePolicy::SettleIfVerified;
    Scenario::new(Deployment::from_edges(node_count, links, workflow)).add_readings(0, |_| vec![1.0])
}

pub fn start_settled_mesh(scenario: &Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    simulation
}

pub fn inject_fault(simulation: &mut Simulation, kind: FaultKind, nodes: &[u32], duration_s: f64) {
    let now_s = simulation.get_time_s();
    simulation.inject_fault(&Fault::new(kind, nodes.iter().copied(), now_s, now_s + duration_s)).unwrap();
}

fn cut_link(simulation: &mut Simulation, [first, second]: [u32; 2], duration_s: f64) {
    inject_fault(simulation, FaultKind::OneWayLink, &[first, second], duration_s);
    inject_fault(simulation, FaultKind::OneWayLink, &[second, first], duration_s);
}

pub fn get_reason(simulation: &Simulation, node: u32, stage_index: usize) -> Option<Reason> {
    simulation.get_agent(NodeId(node)).unwrap().get_answers()[stage_index].reason
}

fn sign_certificate(plan: &Plan, signers: &[u32], header: Header, content: Digest) -> Witnesses {
    let sign_vote = |signer: &u32| {
        let key = plan.device_keys[*signer as usize].to_signing_key();
        (NodeId(*signer), Vote::sign(&plan.mesh, &key, NodeId(*signer), header, content).signature)
    };
    Witnesses(signers.iter().map(sign_vote).collect())
}

struct EditFilter(Arc<dyn Fn(&mut Message) + Send + Sync>);

impl OutboundFilter for EditFilter {
    fn filter_message(&mut self, _: Instant, _: NodeId, mut message: Message) -> Vec<Message> {
        self.0(&mut message);
        vec![message]
    }
}

/// Applies `edit` to every message that the running agents of `nodes` send.
pub fn edit_messages(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = u32>,
    edit: impl Fn(&mut Message) + Send + Sync + 'static,
) {
    let edit: Arc<dyn Fn(&mut Message) + Send + Sync> = Arc::new(edit);
    for node in nodes {
        let filter = Box::new(EditFilter(edit.clone()));
        simulation.update_agent(NodeId(node), |agent, _| agent.set_outbound_filter(filter)).unwrap();
    }
}

fn build_plan(scenario: &Scenario) -> Plan {
    let registry = nexmoor_processors::build_registry();
    nexmoor_plan::build_plan(&scenario.deployment, &registry, nexmoor_plan::KeySource::Seeded(1)).unwrap()
}
