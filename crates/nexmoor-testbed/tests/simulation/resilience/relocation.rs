//! Committees move when failed links have put them far apart, and return afterwards (R2).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Configuration, Placement};
use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_plan::{Deployment, NewEpoch};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::search::CycleCost;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, assert_total, create_scenario, list_ring_links};
use crate::schedules::{drop_items_if_sent, edit_messages, get_total, inject_fault};
use crate::support::build_mesh;

const NODE_COUNT: u32 = 120;

/// Returns a ring with two regions of several shards, whose links across the proposer are dead from cycle 1 until `until_cycle`.
/// The council and the sites then reach each other only the long way round.
fn create_cut_ring(cycle_count: usize, until_cycle: usize) -> Scenario {
    let mut scenario = create_scenario(NODE_COUNT, list_ring_links(NODE_COUNT));
    let deployment = &mut scenario.deployment;
    (deployment.workflow.policy.region_size, deployment.workflow.policy.shard_size) = (80, 25);
    deployment.links.iter_mut().for_each(|link| link.delay_ms = 50.0);
    for (index, device) in deployment.devices.iter_mut().enumerate() {
        device.group = format!("farm {}", index / 6);
    }
    let proposer = build_mesh(&scenario).get_first_configuration().list_proposers()[0].0;
    let list_nodes =
        |offsets: [u32; 2]| offsets.map(|offset| NodeId((proposer + offset) % NODE_COUNT)).to_vec();
    let cut = FaultKind::Partition {
        sides: vec![list_nodes([NODE_COUNT - 1, 0]), list_nodes([1, 2])],
        one_way: false,
    };
    let scenario = scenario.add_fault(cut, [], PERIOD_S - 60.0, until_cycle as f64 * PERIOD_S - 60.0);
    (1..cycle_count)
        .fold(scenario, |scenario, cycle| scenario.add_readings(cycle, |_| vec![1.0 + cycle as f64]))
}

fn get_configuration(simulation: &Simulation, node: u32) -> Arc<Configuration> {
    simulation.get_status(NodeId(node)).unwrap().configuration
}

#[test]
fn a_cut_through_the_center_is_repaired_and_the_committees_return_once_it_has_healed() {
    let scenario = create_cut_ring(12, 5);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let times_s =
        [0, 1, 2, 3, 4].map(|cycle| CycleCost::measure_cycle(&mut simulation, &scenario, cycle).settle_s);
    assert!(times_s[1] > 30.0 && times_s[2] < 30.0 && times_s[4] < 2.0 * times_s[0], "{times_s:?}");
    assert!((0..NODE_COUNT).all(|node| get_configuration(&simulation, node).get_placement().center != 0));

    simulation.run_until(12.0 * PERIOD_S);
    let configuration = get_configuration(&simulation, 0);
    let planned = simulation.get_mesh().get_first_configuration();
    assert_eq!(configuration.get_placement().center, 0);
    assert_eq!((&configuration.council, &configuration.roots), (&planned.council, &planned.roots));
    assert_total(&mut simulation, 0..NODE_COUNT, 12.0 * f64::from(NODE_COUNT));
    assert_eq!(simulation.get_violations(), []);
}

/// A corrupt proposer that moves without a cause has no such replies to show.
#[test]
fn the_root_endorses_no_move_without_the_replies_of_the_survey() {
    let scenario = create_cut_ring(3, 1000);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let proposer = simulation.get_mesh().get_first_configuration().list_proposers()[0];
    edit_messages(&mut simulation, [proposer], |message| {
        !matches!(message, Message::Routed(Envelope { item: Item::Request(signed), .. })
            if matches!(signed.content.body, RequestBody::FailedLinks(_)))
    });
    simulation.run_until(2.0 * PERIOD_S + 100.0);
    assert_eq!(get_configuration(&simulation, 0).relocation, None);
    assert_total(&mut simulation, 0..NODE_COUNT, 3.0 * f64::from(NODE_COUNT));
}

/// Only the batches of a full poll show that two of the first step's sites hold a table, of which the second step replaces one.
#[test]
fn the_second_step_of_a_move_is_a_full_poll() {
    let mut simulation = Simulation::new(&create_cut_ring(2, 1000), 1).unwrap();
    let changes = Arc::new(Mutex::new(BTreeMap::new()));
    let observed = changes.clone();
    drop_items_if_sent(&mut simulation, move |item| {
        if let Item::Decision(decision) = item
            && let proposal = &decision.content.proposal
            && proposal.configuration.is_some()
        {
            observed.lock().unwrap().insert(proposal.round, proposal.full_poll_round == proposal.round);
        }
        false
    });
    simulation.run_until(2.0 * PERIOD_S);
    assert!(get_configuration(&simulation, 0).relocation.as_ref().is_some_and(|moved| moved.is_second_step));
    assert_eq!(Vec::from_iter(changes.lock().unwrap().values().copied()), [false, true]);
}

/// The proof of a moved council starts at the planned one, and a new manifest has to find the moved members and tables.
#[test]
fn a_moved_mesh_survives_a_dead_proposer_empty_disks_and_a_fleet_change() {
    let scenario = create_cut_ring(1, 1000).add_readings(1, |_| vec![2.0]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(2.0 * PERIOD_S + 60.0);
    let moved = get_configuration(&simulation, 0);
    assert_ne!(moved.get_placement(), &Placement::default());
    let (proposer, wiped) =
        (moved.list_proposers()[0], [moved.council.members[15], moved.regions[0].0[0].members[0]]);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], 2.0 * PERIOD_S);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &wiped, 1.0);
    simulation.run_until(4.0 * PERIOD_S);
    let repaired = get_configuration(&simulation, wiped[0].0);
    let kept_count =
        repaired.council.members.iter().filter(|member| moved.council.contains(**member)).count();
    assert!(!repaired.has_member(proposer) && kept_count >= 14, "{repaired:?} does not continue {moved:?}");

    simulation.run_until(5.0 * PERIOD_S + 60.0);
    let version = simulation.plan_update(&scenario.deployment, &[]).unwrap().mesh.get_manifest().version;
    assert_eq!(simulation.submit_manifest(NodeId(0), version), Some(Ok(())));
    simulation.run_until(7.0 * PERIOD_S + 60.0);
    assert!((0..NODE_COUNT).all(|node| simulation.get_manifest_version(NodeId(node)) == version));
    assert_total(&mut simulation, 0..NODE_COUNT, 2.0 * f64::from(NODE_COUNT));
}

/// Runs until the decision of cycle 1, after which no member of the first region's planned sites sends a table.
fn withhold_tables(simulation: &mut Simulation) {
    let sites = simulation.get_mesh().get_first_configuration().regions[0].0.clone();
    simulation.run_until(PERIOD_S);
    drop_items_if_sent(simulation, |item| matches!(item, Item::Table(..) | Item::TableDelta(..)));
    let expected = Some(2.0 * f64::from(NODE_COUNT));
    let has_result =
        |mesh: &Simulation| (0..NODE_COUNT).any(|node| get_total(mesh, NodeId(node)) == expected);
    assert!(simulation.wait_until(2.0 * PERIOD_S, has_result));
    edit_messages(simulation, sites.into_iter().flat_map(|site| site.members), |message| {
        !matches!(message, Message::Routed(Envelope { item: Item::Table(..) | Item::TableDelta(..) | Item::Fragment(_), trail, .. })
            if trail.is_empty())
    });
}

/// No new site gets its table between the steps of the move, so the former holders must keep it and be asked for it.
#[test]
fn a_move_loses_no_input_although_no_table_reaches_the_new_sites_and_the_former_leaders_are_wiped() {
    let scenario = create_cut_ring(1, 1000).add_readings(1, |_| vec![2.0]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    withhold_tables(&mut simulation);
    simulation.run_until(2.0 * PERIOD_S - 10.0);
    let (moved, planned) =
        (get_configuration(&simulation, 0), simulation.get_mesh().get_first_configuration().clone());
    assert!(moved.relocation.as_ref().is_some_and(|relocation| relocation.is_second_step), "{moved:?}");
    let leaders = Vec::from_iter(planned.regions.iter().map(|sites| sites.0[0].members[0]));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &leaders, 1.0);
    drop_items_if_sent(&mut simulation, |_| false);
    simulation.run_until(3.0 * PERIOD_S + 60.0);
    assert_total(&mut simulation, 0..NODE_COUNT, 2.0 * f64::from(NODE_COUNT));
    assert_eq!(simulation.get_violations(), []);
}

/// Only the disks of the moved committees name the holders of the latest tables.
#[test]
fn an_epoch_after_a_move_recovers_every_input_although_the_moved_council_has_lost_its_disks() {
    let scenario = create_cut_ring(1, 1000).add_readings(1, |_| vec![2.0]).add_readings(2, |_| vec![3.0]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(2.0 * PERIOD_S + 60.0);
    let moved = get_configuration(&simulation, 0);
    assert_ne!(moved.get_placement().center, 0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &moved.council.members, 1.0);
    simulation.run_until(3.0 * PERIOD_S + 60.0);
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    let plan = simulation.plan_update(&Deployment { new_epoch, ..scenario.deployment }, &[]).unwrap();
    let version = plan.mesh.get_manifest().version;
    assert_eq!(simulation.submit_manifest(NodeId(0), version), Some(Ok(())));
    simulation.run_until(6.0 * PERIOD_S + 60.0);
    assert!((0..NODE_COUNT).all(|node| simulation.get_manifest_version(NodeId(node)) == version));
    assert_total(&mut simulation, 0..NODE_COUNT, 3.0 * f64::from(NODE_COUNT));
}

#[test]
fn a_key_rotation_before_the_new_sites_have_their_tables_keeps_every_input() {
    let scenario = create_cut_ring(1, 1000).add_readings(1, |_| vec![2.0]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    withhold_tables(&mut simulation);
    assert!(simulation.wait_until(PERIOD_S, |mesh| {
        get_configuration(mesh, 0).relocation.as_ref().is_some_and(|relocation| relocation.is_second_step)
    }));
    // Only a table has the input of this device.
    let (mesh, moved) = (simulation.get_mesh().clone(), get_configuration(&simulation, 0));
    let is_ordinary =
        |node: &&NodeId| !moved.has_member(**node) && !mesh.get_first_configuration().has_member(**node);
    let dead = *mesh.get_zone_nodes(mesh.get_regions()[0]).iter().find(is_ordinary).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[dead], 10.0 * PERIOD_S);
    // The plan would otherwise select the former holders again.
    let former_sites = &mesh.get_first_configuration().regions[0].0[..2];
    let avoided = former_sites.iter().flat_map(|site| &site.members).map(|member| member.0.to_string());
    let version = simulation.plan_rotation(&Vec::from_iter(avoided)).unwrap().mesh.get_manifest().version;
    assert_eq!(simulation.submit_manifest(NodeId(0), version), Some(Ok(())));
    simulation.run_until(4.0 * PERIOD_S + 60.0);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), version);
    assert_total(
        &mut simulation,
        (0..NODE_COUNT).filter(|node| *node != dead.0),
        2.0 * f64::from(NODE_COUNT),
    );
}
