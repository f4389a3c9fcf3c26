//! A binding round that runs again after a power failure, although later rounds have replaced members of its sites.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::super::{generate_with, has_binding_answers};
use super::list_site_members;
use crate::schedules::{SETTLE_S, inject_fault};

/// Fails the `replaced` members after the binding round, and then the whole mesh. All but the `lost` members return.
/// Each member is given by the index of its site and its index in that site.
fn assert_binding_answers_return(replaced: &[(usize, usize)], lost: &[(usize, usize)]) {
    let options = GenerateOptions {
        cycle_count: 1,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 40, 675)
    };
    let scenario = generate_with(options, &[("groundwater.method", "direct")]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let [replaced, lost] = [replaced, lost].map(|indexes| {
        Vec::from_iter(indexes.iter().map(|(site, member)| list_site_members(&simulation, *site)[*member]))
    });
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let client = *nodes.iter().find(|node| !configuration.has_member(**node)).unwrap();
    simulation
        .inject_fault(&Fault::new(FaultKind::Crash, replaced.iter().map(|node| node.0), 50.0, 178.0))
        .unwrap();
    // This boot's round keeps the binding input snapshot.
    simulation.inject_fault(&Fault::new(FaultKind::Crash, [client.0], 35.0, 36.0)).unwrap();
    for time_s in [60.0, 100.0, 140.0] {
        simulation.run_until(time_s);
        simulation.submit_input(client, &[time_s / 300.0, 1.0, 0.0, 2.0]).unwrap();
        simulation.update_agent(client, |agent, now| agent.request_fresh_round(now));
    }
    simulation.run_until(177.0);
    let sites = simulation.get_status(client).unwrap().configuration.regions[0].clone();
    assert!(replaced.iter().all(|node| !sites.contains(*node)), "{replaced:?} are not replaced");
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 2.0);
    for node in &lost {
        inject_fault(&mut simulation, FaultKind::Crash, &[*node], 500.0);
    }
    simulation.run_for(2.0);
    let is_served =
        |mesh: &Simulation, node: &NodeId| lost.contains(node) || has_binding_answers(mesh, *node);
    assert!(simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| is_served(mesh, node))));
}

#[test]
fn replaced_members_serve_an_earlier_binding_round_after_their_restart() {
    assert_binding_answers_return(&[(1, 2), (1, 3), (2, 0), (2, 3)], &[(2, 1)]);
}
