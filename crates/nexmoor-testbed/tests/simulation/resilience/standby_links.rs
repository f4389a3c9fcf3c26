//! Links that may appear carry traffic once planned ones fail, and cost little until then.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Link;
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, create_ring, generate_with, has_binding_answers};

fn cut_link(scenario: Scenario, link: &Link, at_s: f64, until_s: f64) -> Scenario {
    let [first, second] = link.nodes.map(|node| node.0);
    let scenario = scenario.add_fault(FaultKind::OneWayLink, [first, second], at_s, until_s);
    scenario.add_fault(FaultKind::OneWayLink, [second, first], at_s, until_s)
}

/// Every tenth link dies, and so do all links of every twentieth device. A standby link, which appears at that time, joins
/// one end of each to a device near the other end.
#[test]
fn every_device_settles_after_a_tenth_of_the_links_are_replaced() {
    let options = GenerateOptions { cycle_count: 3, ..GenerateOptions::new(Kind::Calm, 120, 1) };
    let mut scenario = generate_with(options, &[("shard_size", "30")]);
    let (mesh, change_s) = (crate::support::build_mesh(&scenario), PERIOD_S - 60.0);
    for (index, link) in scenario.deployment.links.clone().iter().enumerate() {
        let [kept, lost] = if link.nodes[1].0 % 20 == 0 { [1, 0] } else { [0, 1] }.map(|end| link.nodes[end]);
        let is_free = |node: &NodeId| {
            let is_listed = |other: &Link| [kept, *node].iter().all(|end| other.nodes.contains(end));
            !mesh.are_neighbors(kept, *node)
                && *node != kept
                && !scenario.deployment.standby_links.iter().any(is_listed)
        };
        let substitute = mesh.get_neighbors(lost).iter().map(|neighbor| neighbor.node).find(is_free);
        if let Some(node) = substitute.filter(|_| index % 10 == 0 || kept.0 % 20 == 0) {
            let standby = Link { nodes: [kept, node], ..*link };
            scenario.deployment.standby_links.push(standby);
            scenario = cut_link(cut_link(scenario, link, change_s, 1e6), &standby, 0.0, change_s);
        }
    }
    assert!(scenario.deployment.standby_links.len() * 10 >= scenario.deployment.links.len());
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(change_s);
    let is_cut_off = |simulation: &Simulation, node: NodeId| {
        let neighbors = simulation.get_status(node).unwrap().neighbors;
        neighbors.iter().all(|neighbor| neighbor.is_standby || !neighbor.is_responsive)
    };
    assert!(!mesh.get_nodes().any(|node| is_cut_off(&simulation, node)));
    simulation.run_until(2.0 * PERIOD_S + 20.0 + 30.0);
    assert!(mesh.get_nodes().any(|node| is_cut_off(&simulation, node)), "no device needs a standby link");
    let late = Vec::from_iter(mesh.get_nodes().filter(|node| !has_binding_answers(&simulation, *node)));
    assert!(late.is_empty(), "{late:?} have no binding answers in the second cycle after the change");
    simulation.run_to_end();
    let report = check_history(&scenario, simulation.get_history(), &CheckOptions::default()).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
}

#[test]
fn a_standby_link_that_is_down_costs_a_fraction_of_a_dead_planned_one() {
    let measure_idle_bytes = |is_standby: bool| {
        let mut scenario = create_ring(12);
        let link = Link { nodes: [NodeId(0), NodeId(6)], ..scenario.deployment.links[0] };
        let deployment = &mut scenario.deployment;
        if is_standby { &mut deployment.standby_links } else { &mut deployment.links }.push(link);
        let mut simulation = Simulation::new(&cut_link(scenario, &link, 0.0, 1e6), 1).unwrap();
        let [start_bytes, end_bytes] = [100.0, 290.0].map(|time_s| {
            simulation.run_until(time_s);
            simulation.get_sent_bytes(NodeId(6), 0)
        });
        assert!(simulation.is_mesh_settled());
        end_bytes - start_bytes
    };
    let [standby_bytes, planned_bytes] = [true, false].map(measure_idle_bytes);
    assert!(
        0 < standby_bytes && standby_bytes * 5 < planned_bytes,
        "{standby_bytes} and {planned_bytes} bytes"
    );
}
