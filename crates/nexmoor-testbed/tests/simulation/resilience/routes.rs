//! A healthy mesh repeats nothing on its longest routes, and repetitions find a route that works.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Item, Message};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::search::CycleCost;
use nexmoor_testbed::simulator::{Role, Simulation, SimulationOptions};

use super::{PERIOD_S, assert_total, create_scenario, start_settled_mesh};

const NODE_COUNT: u32 = 90;

/// A lost aggregate is asked for again by a repeated `Advance`, and a lost vote on it by a repeated `Reduce`.
#[test]
fn a_healthy_mesh_repeats_no_aggregate() {
    for region_size in [30, NODE_COUNT] {
        let mut scenario =
            create_scenario(NODE_COUNT, (0..NODE_COUNT).map(|node| (node, (node + 1) % NODE_COUNT)));
        let policy = &mut scenario.deployment.workflow.policy;
        (policy.input_window, policy.region_size) = (Duration::from_secs(20), region_size as _);
        scenario = scenario.set_parameter("quota", &[45.0]);
        // The default method speculates, and then needs no phase.
        let method = nexmoor_core::manifest::Setting::Text("bisection".into());
        scenario.deployment.workflow.stages[1].settings.insert("method".into(), method);
        let options = SimulationOptions { counts_messages: true, ..SimulationOptions::new(1) };
        let mut simulation = Simulation::with_options(&scenario, options).unwrap();
        simulation.run_until(19.0);
        simulation.take_message_counts();
        simulation.run_until(120.0);
        assert!(simulation.is_mesh_settled());
        let counts = simulation.take_message_counts();
        assert!(counts.contains_key("Aggregate"), "{counts:?}");
        for kind in ["Aggregate", "Request Advance", "Request Reduce", "Request Conclude"] {
            assert!(
                !counts.contains_key(&format!("{kind}, repeated")),
                "region_size {region_size}: {kind} in {counts:?}"
            );
        }
    }
}

/// Device 45 reaches the mesh through 43 or 44 and then 42, 41 and 40, or along a chain that ends at the dead device 52.
/// It learns three failures of the former path from 43, which dies before they end. It has `dead_count` further dead neighbors
/// that lead to the mesh. Returns whether its input counts within `timeout_s` of the end of those failures.
fn is_heard_despite_outdated_reports(dead_count: u32, timeout_s: f64) -> bool {
    let ring = (0..40).flat_map(|index| [1, 2, 5, 9].map(|step| (index, (index + step) % 40)));
    let paths = [(0, 40), (40, 41), (41, 42), (42, 43), (42, 44), (43, 45), (44, 45), (52, 20)];
    let edges = ring.chain(paths).chain((45..52).map(|index| (index, index + 1)));
    let node_count = 53 + dead_count;
    let edges = edges.chain((53..node_count).flat_map(|node| [(45, node), (node, node - 40)]));
    let mut scenario = crate::support::create_scenario(node_count, edges)
        .add_readings(0, |_| vec![1.0])
        .add_fault(FaultKind::Crash, 52..node_count, 30.0, 1e6)
        .add_fault(FaultKind::Crash, [40, 44], 30.0, 200.0)
        .add_fault(FaultKind::Crash, [41], 100.0, 200.0)
        .add_fault(FaultKind::Crash, [43], 170.0, 1e6);
    scenario.deployment.workflow.policy.period *= 60;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(31.0);
    simulation.submit_input(NodeId(45), &[2.0]).unwrap();
    simulation.run_until(200.0);
    let expected = Some(f64::from(node_count) + 1.0);
    simulation
        .wait_until(timeout_s, |simulation| crate::schedules::get_total(simulation, NodeId(45)) == expected)
}

#[test]
fn repetitions_test_the_outdated_reports_of_a_dead_relay() {
    assert!(is_heard_despite_outdated_reports(0, 300.0), "the connected device stays unheard");
}

#[test]
fn outdated_reports_among_many_dead_links_miss_no_deadline() {
    assert!(is_heard_despite_outdated_reports(8, crate::schedules::SETTLE_S), "the deadline is missed");
}

#[test]
fn no_link_is_idle_for_as_long_as_wisun_remembers_a_neighbor() {
    use std::sync::atomic::{AtomicBool, Ordering};
    let mut scenario = crate::support::create_scenario(2, [(0, 1)]);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(4 * 3600);
    let mut simulation = nexmoor_testbed::simulator::Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(100.0);
    let has_sent = std::sync::Arc::new(AtomicBool::new(false));
    let shared = has_sent.clone();
    crate::schedules::observe_messages(&mut simulation, [NodeId(0)], move |_| {
        shared.store(true, Ordering::Relaxed)
    });
    for _ in 0..4 {
        assert!(simulation.wait_until(2200.0, |_| has_sent.load(Ordering::Relaxed)));
        has_sent.store(false, Ordering::Relaxed);
    }
}

/// Returns the longer time of cycles 2 and 3 on a ring, after a link of the proposer has got `loss` and `delay_s` in cycle 1.
fn measure_ring_with_changed_link(medium: Medium, loss: f64, delay_s: f64) -> f64 {
    let mut ring = create_scenario(24, (0..24).map(|node| (node, (node + 1) % 24)));
    ring.deployment.radio.medium = medium;
    let scenario =
        (1..4).fold(ring, |scenario, cycle| scenario.add_readings(cycle, |_| vec![1.0 + cycle as f64]));
    let mut simulation = start_settled_mesh(&scenario);
    let proposer = simulation.find_leader(Role::Proposer);
    simulation.run_until(PERIOD_S);
    simulation.set_link_quality([proposer, NodeId((proposer.0 + 1) % 24)], loss, delay_s);
    let costs = [2, 3].map(|cycle| CycleCost::measure_cycle(&mut simulation, &scenario, cycle));
    costs[0].settle_s.max(costs[1].settle_s)
}

#[test]
fn a_poor_link_costs_little_more_than_a_dead_one() {
    for (medium, loss, delay_s) in
        [(Medium::Ideal, 0.7, 0.5), (Medium::Ideal, 0.2, 1.5), (Medium::Hopping, 0.7, 0.5)]
    {
        let dead_s = measure_ring_with_changed_link(medium, 1.0, 0.03);
        let poor_s = measure_ring_with_changed_link(medium, loss, delay_s);
        assert!(
            poor_s < dead_s * 1.25,
            "{medium:?}, loss {loss}, delay_s {delay_s}: {poor_s:.1} s, and {dead_s:.1} s if dead"
        );
    }
}

#[test]
fn a_poor_link_without_a_detour_cuts_nobody_off() {
    let mut simulation = start_settled_mesh(&create_scenario(8, (0..7).map(|node| (node, node + 1))));
    simulation.set_link_quality([NodeId(5), NodeId(6)], 0.2, 1.0);
    for value in [2.0, 3.0, 4.0] {
        simulation.run_for(30.0);
        simulation.submit_input(NodeId(7), &[value]).unwrap();
        assert_total(&mut simulation, 0..8, 7.0 + value);
    }
}

#[test]
fn a_slow_link_that_works_as_planned_is_not_reported_as_poor() {
    for delay_ms in [100.0, 1000.0] {
        let mut scenario = create_scenario(24, (0..23).map(|node| (node, node + 1)));
        let radio = &mut scenario.deployment.radio;
        (radio.medium, radio.mac_retry_count, radio.frame_overhead_bytes) = (Medium::Hopping, 7, 100);
        scenario.deployment.links.iter_mut().for_each(|link| link.loss = 0.05);
        scenario.deployment.links[18].delay_ms = delay_ms;
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_for(0.5);
        let (sender, masks) = std::sync::mpsc::channel();
        crate::schedules::observe_messages(&mut simulation, (0..24).map(NodeId), move |message| {
            if let Message::LinkReport(report, _) = message {
                _ = sender.send(report.content.failed >> u32::BITS);
            }
        });
        simulation.run_until(4.0 * PERIOD_S);
        assert!(
            masks.try_iter().all(|poor_mask| poor_mask == 0),
            "delay_ms {delay_ms}: the link is reported"
        );
    }
}

/// The record is routed over one of its device's four links, so each is cut in turn.
#[test]
fn a_record_bypasses_a_cut_link_before_that_link_has_failed() {
    let mut scenario = super::create_ring(20);
    let radio = &mut scenario.deployment.radio;
    (radio.medium, radio.mac_retry_count, radio.frame_overhead_bytes) = (Medium::Hopping, 7, 100);
    let is_bypassed = |offset: u32| {
        let mut simulation = start_settled_mesh(&scenario);
        let node = NodeId((simulation.find_leader(Role::RegionLeader(0)).0 + 8) % 20);
        let (sender, detours) = std::sync::mpsc::channel();
        crate::schedules::observe_messages(&mut simulation, [node], move |message| {
            if matches!(message, Message::Routed(envelope) if matches!(envelope.item, Item::Record { .. }) && !envelope.failed_links.is_empty())
            {
                _ = sender.send(());
            }
        });
        let cut = FaultKind::Partition {
            sides: vec![vec![node], vec![NodeId((node.0 + offset) % 20)]],
            one_way: false,
        };
        crate::schedules::inject_fault(&mut simulation, cut, &[], 100.0);
        simulation.submit_input(node, &[2.0]).unwrap();
        simulation.wait_until(20.0, |_| detours.try_recv().is_ok())
            && simulation.get_status(node).unwrap().neighbors.iter().all(|neighbor| neighbor.is_responsive)
    };
    assert!([1, 2, 18, 19].into_iter().any(is_bypassed));
}
