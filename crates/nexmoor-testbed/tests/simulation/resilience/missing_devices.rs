//! The absence timeout, the quorum, and the replies of a device that is out of contact.

use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use super::{SETTLE_S, assert_total, get_answer, start_ring, submit_input};
use crate::defences::{
    ABSENCE_TIMEOUT_S, MEAN, TOTAL, create_scenario, inject_fault, list_ring_links, start_settled_mesh,
};

/// Cuts the devices from `first_index` on off from those before it.
fn split_mesh(simulation: &mut Simulation, first_index: usize, duration_s: f64) {
    let nodes: Vec<_> = simulation.get_mesh().get_nodes().collect();
    let sides = vec![nodes[..first_index].to_vec(), nodes[first_index..].to_vec()];
    inject_fault(simulation, FaultKind::Partition { sides, one_way: false }, &[], duration_s);
}

#[test]
fn a_partial_answer_is_exact_over_its_contributors_and_names_the_missing() {
    let mut simulation = start_ring(12);
    inject_fault(&mut simulation, FaultKind::Crash, &[4, 9], 1000.0);
    assert!(submit_input(&mut simulation, 0, 21.0, 25.0));
    let answer = get_answer(&simulation, 7, MEAN);
    assert_eq!((answer.reason, answer.contributor_count), (Some(Reason::MissingDevices), 10));
    assert_eq!(
        (&answer.missing[..], answer.value.as_deref()),
        (&[NodeId(4), NodeId(9)][..], Some(&[3.0][..]))
    );
    // Ten of twelve devices are below the quorum.
    assert!(!simulation.wait_until(200.0, |mesh| mesh.is_settled(NodeId(7))));
}

#[test]
fn an_absent_device_only_stores_inputs_and_counts_again_when_it_returns() {
    let mut simulation = start_ring(12);
    split_mesh(&mut simulation, 11, 100.0);
    assert!(submit_input(&mut simulation, 0, 2.0, 1.0));
    assert_total(&mut simulation, 0..11, 12.0, ABSENCE_TIMEOUT_S + SETTLE_S);
    assert_eq!(get_answer(&simulation, 0, TOTAL).absent, [NodeId(11)]);
    // The first submission shows an idle device that its links are down, and half the timeout later it reports that.
    submit_input(&mut simulation, 11, 4.0, 10.0 + ABSENCE_TIMEOUT_S / 2.0);
    assert!(!submit_input(&mut simulation, 11, 5.0, 1.0));
    assert!(submit_input(&mut simulation, 0, 3.0, 0.1));
    assert_total(&mut simulation, 0..11, 13.0, ABSENCE_TIMEOUT_S / 2.0);
    simulation.run_until(120.0);
    assert_total(&mut simulation, 0..12, 18.0, SETTLE_S);
    assert!(submit_input(&mut simulation, 11, 6.0, 0.1));
}

/// Devices 10 and 11 are a chain behind device 9, and their records arrive after its own.
#[test]
fn a_returning_device_does_not_settle_without_the_devices_behind_it() {
    let mut scenario = create_scenario(12, list_ring_links(9).chain([(0, 9), (9, 10), (10, 11)]));
    scenario.deployment.workflow.policy.quorum = 0.75;
    for pause_s in [70.0, 70.3, 70.7, 75.0] {
        let mut simulation = start_settled_mesh(&scenario);
        inject_fault(&mut simulation, FaultKind::Pause, &[9], pause_s);
        assert!(submit_input(&mut simulation, 0, 2.0, 1.0));
        assert_total(&mut simulation, 0..9, 10.0, ABSENCE_TIMEOUT_S + SETTLE_S);
        simulation.take_history();
        simulation.run_until(20.0 + pause_s);
        assert_total(&mut simulation, 0..12, 13.0, SETTLE_S);
        for event in simulation.get_history() {
            if let HistoryEvent::Answer(answer) = event
                && answer.node == NodeId(9)
                && answer.is_settled()
            {
                assert!(answer.absent.is_empty(), "pause_s {pause_s}: {answer:?}");
            }
        }
    }
}

#[test]
fn a_returning_device_settles_without_a_neighbor_that_stays_silent() {
    let mut scenario = create_scenario(12, list_ring_links(12));
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    inject_fault(&mut simulation, FaultKind::Pause, &[10], 70.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[11], 1000.0);
    assert!(submit_input(&mut simulation, 0, 2.0, 70.0));
    assert_eq!(get_answer(&simulation, 0, TOTAL).absent, [NodeId(10), NodeId(11)]);
    assert_total(&mut simulation, 0..11, 12.0, SETTLE_S);
}

/// The three count rounds from 1 again, so round numbers say nothing about how long they have waited.
#[test]
fn a_quorum_that_lost_its_disks_waits_for_the_whole_absence_timeout() {
    let mut scenario = create_scenario(4, [(0, 1), (0, 2), (1, 2), (2, 3)]);
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    split_mesh(&mut simulation, 3, 1000.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[0, 1, 2], 1.0);
    simulation.run_for(2.0);
    for (value, duration_s) in [(1.0, ABSENCE_TIMEOUT_S - 5.0), (2.0, 5.0)] {
        simulation.submit_input(NodeId(0), &[value]).unwrap();
        assert!(!simulation.wait_until(duration_s, |mesh| mesh.is_settled(NodeId(0))));
    }
    assert_total(&mut simulation, 0..3, 2.0, SETTLE_S);
}

#[test]
fn without_an_absence_timeout_a_missing_device_acknowledges_and_is_waited_for() {
    let mut scenario = create_scenario(12, list_ring_links(12));
    scenario.deployment.workflow.policy.absence_timeout = None;
    let mut simulation = start_settled_mesh(&scenario);
    split_mesh(&mut simulation, 11, 600.0);
    assert!(submit_input(&mut simulation, 0, 2.0, 30.0));
    assert!((0..2).all(|_| submit_input(&mut simulation, 11, 5.0, 30.0)));
    assert!(!simulation.wait_until(510.0, |mesh| mesh.is_settled(NodeId(0))));
    assert_total(&mut simulation, 0..12, 17.0, SETTLE_S);
}

#[test]
fn only_the_side_with_a_quorum_settles_during_a_partition() {
    assert_partition(3);
}

#[test]
fn the_side_with_a_quorum_settles_without_any_site() {
    assert_partition(12);
}

fn assert_partition(cell_size: usize) {
    let mut scenario = create_scenario(15, list_ring_links(15));
    scenario.deployment.layout.cell_size = cell_size;
    scenario.deployment.workflow.policy.quorum = 2.0 / 3.0;
    let mut simulation = start_settled_mesh(&scenario);
    split_mesh(&mut simulation, 10, 200.0);
    simulation.take_history();
    [0, 12].into_iter().for_each(|node| simulation.submit_input(NodeId(node), &[2.0]).unwrap());
    assert_total(&mut simulation, 0..10, 11.0, 150.0);
    simulation.run_until(220.0);
    let is_settled_in_minority = |event: &HistoryEvent| match event {
        HistoryEvent::Answer(answer) => answer.node.0 >= 10 && answer.is_settled(),
        _ => false,
    };
    assert!(!simulation.get_history().iter().any(is_settled_in_minority));
    assert_total(&mut simulation, 0..15, 17.0, SETTLE_S);
}

#[test]
fn a_restarted_witness_does_not_block_the_absence_of_a_device() {
    let mut scenario = create_scenario(4, [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)]);
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    inject_fault(&mut simulation, FaultKind::Crash, &[3], 1000.0);
    assert!(submit_input(&mut simulation, 0, 2.0, 25.0));
    inject_fault(&mut simulation, FaultKind::Crash, &[2], 10.0);
    assert_total(&mut simulation, 0..3, 4.0, 10.0 + ABSENCE_TIMEOUT_S + SETTLE_S);
}

#[test]
fn a_parameter_survives_the_loss_of_the_device_at_which_it_entered() {
    let mut simulation = start_ring(12);
    // The running round keeps the device from requesting another before it fails.
    assert!(submit_input(&mut simulation, 0, 1.0, 0.5));
    simulation.submit_parameter(NodeId(11), "quota", 5.5).unwrap();
    simulation.run_for(1.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[11], 1000.0);
    assert_total(&mut simulation, 0..11, 5.5, ABSENCE_TIMEOUT_S + SETTLE_S);
}

#[test]
fn a_fresh_round_began_after_the_call() {
    let mut simulation = start_ring(12);
    let round = get_answer(&simulation, 3, TOTAL).round;
    let token = simulation.update_agent(NodeId(3), |agent, now| agent.request_fresh_round(now)).unwrap();
    let get_fresh_round = |mesh: &Simulation| mesh.get_agent(NodeId(3)).unwrap().get_fresh_round(token);
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| get_fresh_round(mesh).is_some() && mesh.is_mesh_settled())
    );
    assert!(get_fresh_round(&simulation) > Some(round));
    assert!(Some(get_answer(&simulation, 3, TOTAL).round) >= get_fresh_round(&simulation));
}
