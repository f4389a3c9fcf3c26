//! What the log cannot carry, order or do in time.

use nexmoor_core::manifest::Medium;
use nexmoor_core::table::{BootState, Entry, Table};
use nexmoor_core::wire::{Ancestry, Boot};
use nexmoor_core::{NodeId, Round};
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::super::{PERIOD_S, SHARE, generate_with, has_binding_answers, list_ring_links};
use crate::schedules::{SETTLE_S, inject_fault, is_acknowledgment};
use crate::support::{build_mesh, create_ring};

#[test]
fn the_planner_refuses_statistics_that_exceed_one_summary() {
    let plan_stages = |stage_count: usize| {
        let mut text = String::from("input = [{ name = 'x', length = 256, minimum = 0, maximum = 100 }]\n");
        for index in 0..stage_count {
            text += &format!("[[stage]]\nname = 's{index}'\nprocessor = 'variance'\nfield = 'x'\n");
        }
        let deployment = Deployment::from_edges(6, list_ring_links(6), parse_workflow(&text).unwrap());
        build_plan(&deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1)).err()
    };
    assert!(plan_stages(16).is_none());
    assert!(plan_stages(40).unwrap().to_string().contains("the limit is 250000"));
}

/// The record also lists the boot that a corrupt member can hint at any time.
#[test]
fn a_replaced_table_admits_no_record_for_an_earlier_replacement() {
    let (mesh, mut ancestry) = (build_mesh(&create_ring(7)), Ancestry::default());
    let mut boot = BootState::new(Boot([1; 6]), &mut ancestry);
    let mut table = Table::create_blank(&mesh, mesh.get_node_region(NodeId(0)), false);
    let mut records = Vec::new();
    for round in 1..=3 {
        let entry = table.get_entry(&mesh, NodeId(0));
        boot.advance_record_version();
        let record = boot.build_record(None, &ancestry, [entry.record_version.boot, Entry::LOST_BOOT]);
        assert!(entry.admits_record(&record));
        let lost = table.apply_records(&mesh, Round(round), (None, &[]), [&record]);
        records.push(record);
        table = Table::create_replacement(7, lost.get_digest());
        assert!(
            !records.iter().any(|record| table.get_entry(&mesh, NodeId(0)).admits_record(record)),
            "a replaced table admits a record from before its replacement"
        );
        assert_eq!(Table::find_blank(7, lost.get_digest()), None);
        assert_eq!(Table::find_blank(7, table.get_digest()).unwrap().get_entries(), table.get_entries());
    }
}

fn start_calm_mesh(node_count: usize, overrides: &[(&str, &str)], has_waiting_clients: bool) -> Simulation {
    let options = GenerateOptions {
        cycle_count: 1,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, node_count, 2)
    };
    let mut scenario = generate_with(options, overrides);
    scenario.deployment.radio.medium = Medium::Hopping;
    Simulation::with_options(
        &scenario,
        SimulationOptions { has_waiting_clients, ..SimulationOptions::new(2) },
    )
    .unwrap()
}

#[test]
#[should_panic(expected = "waited beyond rounds_per_device")]
fn known_issue_a_client_that_waits_again_and_again_is_held_back() {
    // A round without a phase, or with aggregated signatures, is so short that the wait stays within the limit.
    let overrides = [("allocation.method", "bisection"), ("aggregate_signatures", "false")];
    let mut simulation = start_calm_mesh(10, &overrides, true);
    simulation.run_until(40.0);
    for index in 0..14 {
        let start_index = simulation.get_history().len();
        simulation.submit_input(NodeId(3), &[0.01 * f64::from(index), 1.0, 0.0, 2.0]).unwrap();
        let is_acknowledged =
            |mesh: &Simulation| mesh.get_history()[start_index..].iter().any(is_acknowledgment);
        assert!(
            simulation.wait_until(15.0, is_acknowledged),
            "submission {index} waited beyond rounds_per_device"
        );
    }
}

/// Restarts device 8 during the binding iteration, and submits at `submitter` after `delay_s`.
fn assert_restarted_host_gets_allocation(submitter: NodeId, delay_s: f64) -> Simulation {
    assert_allocation_after_request(delay_s, |simulation| {
        simulation.submit_input(submitter, &[0.25, 1.0, 0.0, 2.0]).unwrap();
    })
}

/// Restarts device 8 during the binding iteration, and calls `send_request` after `delay_s`.
fn assert_allocation_after_request(delay_s: f64, send_request: impl FnOnce(&mut Simulation)) -> Simulation {
    let (mut simulation, host) = (
        start_calm_mesh(20, &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")], false),
        NodeId(8),
    );
    let has_allocation = |mesh: &Simulation| {
        let answer = mesh.get_agent(host).and_then(|agent| agent.get_binding_answers().get(SHARE));
        answer.is_some_and(|answer| answer.reason.is_none())
    };
    assert!(simulation.wait_until(100.0, has_allocation));
    inject_fault(&mut simulation, FaultKind::Crash, &[host], 0.5);
    simulation.run_for(delay_s);
    send_request(&mut simulation);
    simulation.run_for(1.0);
    assert!(simulation.wait_until(SETTLE_S, has_allocation), "the boot waited for the iteration");
    simulation
}

#[test]
fn a_late_input_keeps_no_restarted_host_from_its_binding_allocation() {
    let mut simulation = assert_restarted_host_gets_allocation(NodeId(0), 0.0);
    simulation.run_until(PERIOD_S - 1.0);
    assert!(simulation.is_mesh_settled() && has_binding_answers(&simulation, NodeId(0)));
}

#[test]
fn its_own_late_input_does_not_keep_a_restarted_host_from_its_binding_allocation() {
    assert_restarted_host_gets_allocation(NodeId(8), 0.6);
}

#[test]
fn a_fresh_call_keeps_no_restarted_host_from_its_binding_allocation() {
    let client = NodeId(0);
    let mut simulation = assert_allocation_after_request(0.0, |simulation| {
        simulation.update_agent(client, |agent, now| agent.request_fresh_round(now));
    });
    simulation.run_until(PERIOD_S - 1.0);
    assert!(simulation.is_mesh_settled() && has_binding_answers(&simulation, client));
    let agent = simulation.get_agent(client).unwrap();
    assert!(
        agent.get_answers()[SHARE].round > agent.get_binding_answers()[SHARE].round,
        "no fresh round has followed"
    );
}
