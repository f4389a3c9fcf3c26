//! The weak-node policies, rounds whose answers repeat, and outcomes that arrive late.

use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{
    MEAN, PERIOD_S, SHARE, SHARE_STAGE, create_scenario, get_answer, list_ring_links, start_settled_mesh,
};
use crate::support::MEAN_WORKFLOW;

/// Device 12 has only the neighbors 0 and 6.
#[test]
fn a_weak_device_is_labeled_by_the_policy() {
    use {Reason::*, WeakNodePolicy::*};
    for (policy, has_corrupt_neighbor, expected) in [
        (PartialIfExposed, false, None),
        (PartialIfExposed, true, Some(CorruptNeighbor)),
        (AlwaysPartial, false, Some(WeakTopology)),
        (SettleIfVerified, true, None),
    ] {
        let mut scenario = create_scenario(13, list_ring_links(12).chain([(0, 12), (6, 12)]));
        scenario.deployment.workflow.policy.weak_nodes = policy;
        if has_corrupt_neighbor {
            scenario = scenario.add_fault(FaultKind::CorruptFirmware(FirmwareMode::Nan), [6], 0.0, 100.0);
        }
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(30.0);
        assert_eq!(get_answer(&simulation, 12, MEAN).reason, expected, "{policy:?}");
        assert_eq!(
            get_answer(&simulation, 12, SHARE).reason,
            expected.map(|_| WaitingForUpstream),
            "{policy:?}"
        );
    }
}

#[test]
fn a_repaired_device_is_readmitted_while_two_of_its_links_are_down() {
    let sides = vec![vec![NodeId(5)], vec![NodeId(3), NodeId(4)]];
    let scenario = create_scenario(16, list_ring_links(16))
        .add_fault(FaultKind::CorruptFirmware(FirmwareMode::Nan), [5], 0.0, 100.0)
        .add_fault(FaultKind::Partition { sides, one_way: false }, [], 50.0, 10.0 * PERIOD_S);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(45.0);
    assert_eq!(get_answer(&simulation, 10, MEAN).excluded, [NodeId(5)]);
    simulation.run_until(2.0 * PERIOD_S + 40.0);
    assert_eq!(get_answer(&simulation, 10, MEAN).excluded, []);
    assert!(simulation.is_mesh_settled());
}

/// The outcomes of such rounds differ only in their headers, so a confirmation of one must not count for the next.
#[test]
fn a_round_on_unchanged_inputs_settles_everywhere() {
    let mut simulation = start_settled_mesh(&create_scenario(40, list_ring_links(40)));
    for _ in 0..3 {
        simulation.submit_input(NodeId(0), &[1.0]).unwrap();
        simulation.run_for(20.0);
        assert!(simulation.is_mesh_settled());
    }
}

/// Device 12 has the neighbors 0, 1 and 2 in a 3-robust mesh.
#[test]
fn a_device_is_weak_while_its_third_neighbor_or_link_is_down() {
    for (kind, nodes) in [(FaultKind::Crash, vec![0]), (FaultKind::OneWayLink, vec![0, 12])] {
        let ring = (0..12).flat_map(|node| [1, 2, 3].map(|step| (node, (node + step) % 12)));
        let mut scenario = create_scenario(13, ring.chain([(0, 12), (1, 12), (2, 12)]));
        scenario.deployment.workflow.policy.weak_nodes = WeakNodePolicy::AlwaysPartial;
        let mut simulation =
            start_settled_mesh(&scenario.add_fault(kind.clone(), nodes, 40.0, PERIOD_S + 70.0));
        simulation.run_until(PERIOD_S + 60.0);
        assert_eq!(get_answer(&simulation, 12, MEAN).reason, Some(Reason::WeakTopology), "{kind:?}");
        simulation.run_until(2.0 * PERIOD_S + 30.0);
        assert!(simulation.is_mesh_settled(), "{kind:?}");
    }
}

/// Devices 10 and 11 are cut off, 10 before the second cycle's round and 11 after it. Three cycles later, 11 offers that round to 10.
#[test]
fn an_outcome_that_arrives_cycles_late_is_overdue() {
    let isolate = |nodes: &[u32]| {
        let sides = (0..12).map(NodeId).partition::<Vec<_>, _>(|node| nodes.contains(&node.0));
        FaultKind::Partition { sides: vec![sides.0, sides.1], one_way: false }
    };
    let scenario = (create_scenario(12, list_ring_links(12)))
        .add_fault(isolate(&[10]), 0..12, 40.0, 4.5 * PERIOD_S)
        .add_fault(isolate(&[10, 11]), 0..12, 1.5 * PERIOD_S, 10.0 * PERIOD_S);
    let mut simulation = start_settled_mesh(&scenario);
    let first_round = get_answer(&simulation, 10, MEAN).round;
    simulation.run_until(4.4 * PERIOD_S);
    assert_eq!(get_answer(&simulation, 10, MEAN).reason, Some(Reason::RoundOverdue));
    let has_settled = simulation.wait_until(0.5 * PERIOD_S, |mesh| mesh.is_settled(NodeId(10)));
    let answer = get_answer(&simulation, 10, MEAN);
    assert!(answer.round > first_round && !has_settled, "{answer:?}");
}

/// The outcome is in the socket of the paused agent, which reads it in a later cycle.
#[test]
fn an_outcome_that_a_paused_agent_reads_cycles_late_is_overdue() {
    let scenario = create_scenario(13, list_ring_links(12).chain([(0, 12)]));
    let mut simulation = start_settled_mesh(&scenario);
    let first_round = get_answer(&simulation, 12, MEAN).round;
    simulation.run_until(PERIOD_S);
    simulation.set_link_quality([0, 12].map(NodeId), 0.0, 0.3);
    assert!(simulation.wait_until(60.0, |mesh| get_answer(mesh, 0, MEAN).round > first_round));
    let now_s = simulation.get_time_s();
    let partition = FaultKind::Partition { sides: vec![vec![NodeId(0)], vec![NodeId(12)]], one_way: false };
    for fault in [
        Fault::new(FaultKind::Pause, [12], now_s, 3.5 * PERIOD_S),
        Fault::new(partition, [0, 12], now_s + 10.0, 10.0 * PERIOD_S),
    ] {
        simulation.inject_fault(&fault).unwrap();
    }
    simulation.run_until(3.5 * PERIOD_S + 10.0);
    let answer = get_answer(&simulation, 12, MEAN);
    assert_eq!((answer.round > first_round, answer.reason), (true, Some(Reason::RoundOverdue)));
}

/// Device 5 is the only one of its group, and has no input, as a repeater or a suspended farm has none.
#[test]
fn a_device_in_a_group_without_a_contributor_settles_with_the_other_groups() {
    let mut scenario = create_scenario(6, list_ring_links(6));
    let workflow = format!("{MEAN_WORKFLOW}group_by = [['first', [0, 1, 2, 3, 4]]]\n{SHARE_STAGE}");
    scenario.deployment.workflow.stages = nexmoor_plan::parse_workflow(&workflow).unwrap().stages;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(30.0);
    simulation.update_agent(NodeId(5), |agent, now| agent.delete_input(now));
    simulation.run_until(60.0);
    let [mean, share] = [MEAN, SHARE].map(|stage_index| get_answer(&simulation, 5, stage_index));
    assert_eq!((mean.reason, share.reason), (None, None));
    assert_eq!((&mean.value, &mean.groups), (&Some(vec![]), &vec![("first".into(), vec![1.0])]));
    assert_eq!(share.value, Some(vec![0.0]));
}
