//! Compares the water that a ledger counts as released with what the agents offered.

use std::collections::BTreeSet;
use std::ops::Range;

use nexmoor_core::manifest::{Link, WeakNodePolicy};
use nexmoor_core::{NodeId, Reason};
use nexmoor_ledger::{Grouping, export_csv, find_allocation_stage};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::fleet::create_options;
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_scenario, build_short_scenario};

/// Returns the devices whose agents offered the allocation of the run's cycle `cycle_index` within that cycle.
pub fn list_offered_devices(simulation: &Simulation, cycle_index: usize) -> BTreeSet<NodeId> {
    let end_s = simulation.get_mesh().get_policy().period.as_secs_f64() * (cycle_index + 1) as f64;
    let answers = simulation.get_history().iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.binding_cycle == Some(cycle_index) => Some(answer),
        _ => None,
    });
    let offers =
        answers.filter(|answer| answer.stage_index == 1 && answer.is_settled() && answer.time_s < end_s);
    offers.map(|answer| answer.node).collect()
}

/// Returns the devices whose water counts as released in that cycle, if it is recorded.
pub fn list_released_devices(
    file: &TemporaryLedger,
    simulation: &Simulation,
    cycle_index: usize,
) -> Option<BTreeSet<NodeId>> {
    let (mesh, cycle) = (simulation.get_mesh(), simulation.get_first_cycle() + cycle_index as u64);
    let devices = file.open_ledger().read_cycle(&mesh.get_manifest().workflow, cycle).ok()?.1;
    Some(mesh.get_nodes().filter(|node| devices[node.to_index()].can_act()).collect())
}

fn record_scenario(scenario: &Scenario, interval_s: Range<f64>) -> (Simulation, TemporaryLedger) {
    let (mut simulation, file) = (Simulation::new(scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(interval_s.start);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), interval_s.end);
    let verification = file.verify_against(&simulation).unwrap();
    assert!(verification.failures.is_empty() && verification.truncated_cycles.is_empty(), "{verification:?}");
    (simulation, file)
}

/// Returns the time at which `node` settles the allocation of the first binding round.
pub fn find_offer_time_s(scenario: &Scenario, node: NodeId) -> f64 {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    assert!(simulation.wait_until(60.0, |simulation| list_offered_devices(simulation, 0).contains(&node)));
    simulation.get_time_s()
}

#[test]
fn a_round_that_reaches_no_device_within_its_cycle_releases_nothing() {
    let scenario = build_short_scenario(9, 2, 30.0);
    let (offer_s, mut late_count) = (find_offer_time_s(&scenario, NodeId(0)), 0);
    for start_s in (0..24).map(|index| offer_s - 0.025 * f64::from(index)) {
        let scenario = scenario.clone().add_fault(FaultKind::Pause, 0..9, start_s, 30.5);
        let (simulation, file) = record_scenario(&scenario, 50.0..56.0);
        if list_offered_devices(&simulation, 0).is_empty()
            && let Some(released) = list_released_devices(&file, &simulation, 0)
        {
            assert_eq!(released, BTreeSet::new(), "pause at {start_s} s");
            late_count += 1;
        }
        assert_eq!(list_released_devices(&file, &simulation, 1), Some(list_offered_devices(&simulation, 1)));
    }
    assert!(late_count > 0);
}

#[test]
fn an_export_is_incomplete_until_the_devices_have_stated_that_a_late_round_released_nothing() {
    let scenario = build_short_scenario(9, 2, 30.0);
    let offer_s = find_offer_time_s(&scenario, NodeId(0));
    let export_ledger = |file: &TemporaryLedger| {
        let options = create_options(Grouping::Cycle, None);
        export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap()
    };
    let record_late_round = |index: u32| {
        let start_s = offer_s - 0.025 * f64::from(index);
        let (simulation, file) =
            record_scenario(&scenario.clone().add_fault(FaultKind::Pause, 0..9, start_s, 30.5), 31.0..34.0);
        let is_overstated = list_offered_devices(&simulation, 0).is_empty()
            && list_released_devices(&file, &simulation, 0).is_some_and(|released| !released.is_empty());
        is_overstated.then_some((simulation, file))
    };
    let (mut simulation, file) = (0..24).rev().find_map(record_late_round).unwrap();
    assert_eq!(export_ledger(&file).overrun_cycles, [simulation.get_first_cycle()]);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 59.0);
    assert_eq!(export_ledger(&file).overrun_cycles, [0; 0]);
}

#[test]
fn a_round_that_ends_with_its_cycle_releases_no_water_of_a_device_that_it_missed() {
    let scenario = build_short_scenario(36, 1, 30.0);
    let (pause_s, mut split_count) = (find_offer_time_s(&scenario, NodeId(0)) - 0.3, 0);
    for resume_s in (0..16).map(|index| 29.95 - 0.05 * f64::from(index)) {
        let (simulation, file) = record_scenario(
            &scenario.clone().add_fault(FaultKind::Pause, 0..36, pause_s, resume_s),
            35.0..59.0,
        );
        let offered = list_offered_devices(&simulation, 0);
        let released = list_released_devices(&file, &simulation, 0).unwrap();
        assert!(released == offered, "resumed at {resume_s} s");
        split_count += usize::from((1..36).contains(&released.len()));
    }
    assert!(split_count > 0);
}

#[test]
fn devices_that_miss_the_result_release_nothing() {
    let scenario = build_short_scenario(36, 1, 60.0);
    let pause_s = find_offer_time_s(&scenario, NodeId(0)) - 0.3;
    let (simulation, file) =
        record_scenario(&scenario.add_fault(FaultKind::Pause, [0, 1, 35], pause_s, 60.5), 70.0..119.0);
    let offered = list_offered_devices(&simulation, 0);
    assert_eq!((offered.len(), list_released_devices(&file, &simulation, 0)), (33, Some(offered)));
}

/// The computing sites hold the region's result in time, and its own devices do not.
#[test]
fn a_region_that_is_cut_off_after_it_reported_releases_nothing() {
    let options = GenerateOptions { cycle_duration_s: 60.0, input_window_s: 2.0, ..build_options(100, 1) };
    let overrides = vec![("region_size".into(), "30".into())];
    let scenario = generate_scenario(&GenerateOptions { overrides, ..options }).unwrap();
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let planned = mesh.get_first_configuration();
    let is_root_member = |node: &NodeId| planned.roots[0].members.contains(node);
    let regions = mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region));
    let nodes = regions.min_by_key(|nodes| nodes.iter().filter(|node| is_root_member(node)).count()).unwrap();
    let start_s = find_offer_time_s(&scenario, nodes[0]) - 0.5;
    let scenario = scenario.add_fault(FaultKind::Pause, nodes.iter().map(|node| node.0), start_s, 61.0);
    let (simulation, file) = record_scenario(&scenario, 62.0..119.0);
    let offered = list_offered_devices(&simulation, 0);
    assert_eq!(offered.len(), 100 - nodes.len());
    assert_eq!(list_released_devices(&file, &simulation, 0), Some(offered));
}

#[test]
fn a_round_that_a_fleet_change_keeps_from_the_devices_releases_nothing() {
    let scenario = build_short_scenario(9, 4, 60.0);
    let change_fleet = |submit_s: f64| {
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 1.0);
        simulation.run_until(submit_s);
        let mut deployment = scenario.deployment.clone();
        deployment.devices[3].group = "renamed".into();
        simulation.plan_update(&deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        (simulation, file)
    };
    let mut simulation = change_fleet(10.0).0;
    assert!(simulation.wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == 2));
    let (delay_s, mut withheld_count) = (simulation.get_time_s() - 10.0, 0);
    let offer_s = 120.0 + find_offer_time_s(&scenario, NodeId(0));
    for switch_s in (0..30).map(|index| offer_s + 0.1 - 0.02 * f64::from(index)) {
        let (mut simulation, file) = change_fleet(switch_s - delay_s);
        simulation.run_until(200.0);
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 210.0);
        if list_offered_devices(&simulation, 2).is_empty()
            && let Some(released) = list_released_devices(&file, &simulation, 2)
        {
            assert_eq!(released, BTreeSet::new(), "switch at {switch_s} s");
            withheld_count += 1;
        }
    }
    assert!(withheld_count > 0);
}

#[test]
fn the_neighbor_of_a_corrupt_leaf_is_held_back() {
    let mut scenario = build_scenario(9, 3, &[]);
    let (leaf, links) = (NodeId(8), &mut scenario.deployment.links);
    let kept = links.iter().find(|link| link.nodes.contains(&leaf)).unwrap().nodes;
    links.retain(|link| link.nodes == kept || !link.nodes.contains(&leaf));
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Covert { relative_bias: 0.1 });
    let (simulation, file) =
        record_scenario(&scenario.add_fault(firmware, [leaf.0], 100.0, 900.0), 700.0..720.0);
    let (neighbor, mut offered) = (kept[0].min(kept[1]), list_offered_devices(&simulation, 2));
    offered.remove(&leaf);
    assert_eq!((offered.len(), offered.contains(&neighbor)), (7, false));
    assert_eq!(list_released_devices(&file, &simulation, 2), Some(offered));
    let (workflow, cycle) =
        (&simulation.get_mesh().get_manifest().workflow, simulation.get_first_cycle() + 2);
    let devices = file.open_ledger().read_cycle(workflow, cycle).unwrap().1;
    assert_eq!(devices[neighbor.to_index()].reason, Some(Reason::CorruptNeighbor));
}

/// Device 12 has the planned neighbors 0, 1 and 2 in a 3-robust mesh, or only 0 and a standby link to 6.
#[test]
fn a_device_that_a_dead_or_a_corrupt_standby_neighbor_holds_back_has_no_released_water() {
    for has_standby_link in [false, true] {
        let mut scenario = build_short_scenario(13, 4, 60.0);
        let template = scenario.deployment.links[0];
        let build_link = |(first, second): (u32, u32)| Link {
            nodes: [first.min(second), first.max(second)].map(NodeId),
            ..template
        };
        let ring = (0..12).flat_map(|node| [1, 2, 3].map(|step| (node, (node + step) % 12)));
        let spokes = (0..if has_standby_link { 1 } else { 3 }).map(|node| (node, 12));
        scenario.deployment.links = ring.chain(spokes).map(build_link).collect();
        let (kind, node) = if has_standby_link {
            scenario.deployment.standby_links.push(build_link((6, 12)));
            (FaultKind::CorruptFirmware(FirmwareMode::Nan), 6)
        } else {
            scenario.deployment.workflow.policy.weak_nodes = WeakNodePolicy::AlwaysPartial;
            (FaultKind::Crash, 1)
        };
        let (simulation, file) =
            record_scenario(&scenario.add_fault(kind, [node], 50.0, 900.0), 130.0..235.0);
        let offered = list_offered_devices(&simulation, 2);
        assert!(!offered.is_empty() && !offered.contains(&NodeId(12)), "{offered:?}");
        let released = list_released_devices(&file, &simulation, 2).unwrap();
        assert!(released.is_subset(&offered), "{has_standby_link}: {released:?}");
    }
}

#[test]
fn records_the_allocation_of_a_replaced_round_whose_iteration_comes_first() {
    let overrides = vec![("mean_moisture.method".into(), "push_flow".into())];
    let options = GenerateOptions { delay_ms: Some(300.0), overrides, ..build_options(36, 1) };
    let mut scenario =
        generate_scenario(&GenerateOptions { cycle_duration_s: 90.0, input_window_s: 5.0, ..options })
            .unwrap();
    let stages = &mut scenario.deployment.workflow.stages;
    stages.truncate(2);
    stages[1].upstream.clear();
    stages[1].settings.retain(|name, _| ["quota", "weight", "maximum"].contains(&name.as_str()));
    let (simulation, file) =
        record_scenario(&scenario.add_fault(FaultKind::Pause, 0..36, 4.9, 50.0), 61.0..400.0);
    assert!(!list_offered_devices(&simulation, 0).is_empty());
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!(
        verification.unfinished_cycles.first(),
        Some(&simulation.get_first_cycle()),
        "{verification:?}"
    );
    assert_eq!(list_released_devices(&file, &simulation, 0).unwrap().len(), 36);
}

#[test]
fn a_stage_with_a_quota_under_another_processor_name_is_the_allocation() {
    let mut workflow = build_scenario(4, 1, &[]).deployment.workflow;
    workflow.stages[1].processor = "allocation_with_pumping_cost".into();
    assert_eq!(find_allocation_stage(&workflow), Some(1));
}

/// The last device is a leaf, whose firmware is corrupt until 20 s into cycle 2.
#[test]
fn a_held_back_device_counts_if_its_neighbor_is_repaired_within_the_cycle() {
    for (node_count, start_s) in [(9, 110.0), (9, 185.0), (25, 110.0), (25, 185.0)] {
        let mut scenario = build_short_scenario(node_count, 5, 60.0);
        let (leaf, links) = (NodeId(node_count as u32 - 1), &mut scenario.deployment.links);
        let kept = links.iter().find(|link| link.nodes.contains(&leaf)).unwrap().nodes;
        links.retain(|link| link.nodes == kept || !link.nodes.contains(&leaf));
        let firmware = FaultKind::CorruptFirmware(FirmwareMode::Covert { relative_bias: 0.1 });
        let scenario = scenario.add_fault(firmware, [leaf.0], 0.0, 140.0).add_fault(
            FaultKind::Crash,
            [leaf.0],
            140.0,
            141.0,
        );
        let (neighbor, mut simulation) = (kept[0].min(kept[1]), Simulation::new(&scenario, 1).unwrap());
        simulation.run_until(140.0);
        let offered = list_offered_devices(&simulation, 2);
        assert!(!offered.is_empty() && !offered.contains(&neighbor));
        let (simulation, file) = record_scenario(&scenario, start_s..290.0);
        let [held_back, repaired] =
            [1, 2].map(|index| list_released_devices(&file, &simulation, index).unwrap());
        assert!(
            !held_back.contains(&neighbor) && repaired.contains(&neighbor),
            "{node_count} devices from {start_s} s"
        );
    }
}
