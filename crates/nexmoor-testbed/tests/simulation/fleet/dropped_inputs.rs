//! Inputs that expire, or that a manifest refuses.

use std::time::Duration;

use nexmoor_core::manifest::InputField;

use super::*;

fn list_dropped(simulation: &Simulation) -> Vec<u32> {
    simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].dropped.iter().map(|node| node.0).collect()
}

/// Returns `deployment` with a maximum that refuses the inputs of the devices above 4.
fn lower_maximum(deployment: &Deployment) -> Deployment {
    let mut narrowed = Deployment { may_drop_inputs: true, ..deployment.clone() };
    narrowed.workflow.inputs[0].maximum = 4.0;
    narrowed
}

#[test]
fn an_answer_lists_an_expired_input_and_no_withdrawn_one() {
    let mut scenario = create_small_scenario(7);
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs(100));
    let mut simulation = start_simulation(&scenario, 1);
    add_fault(&mut simulation, FaultKind::Crash, 6, 1e6);
    simulation.run_until(61.0);
    assert_eq!(list_dropped(&simulation), [0; 0]);
    (0..4).for_each(|device| simulation.submit_input(NodeId(device), &[device.into()]).unwrap());
    simulation.update_agent(NodeId(4), |agent, now| agent.delete_input(now)).unwrap();
    simulation.run_until(140.0);
    wait_for_value(&mut simulation, 1, 1.5, 0.0);
    assert_eq!(list_dropped(&simulation), [5, 6]);
    let answer = &simulation.get_agent(NodeId(5)).unwrap().get_binding_answers()[0];
    assert_eq!((&answer.counted_input, answer.is_input_outdated), (&None, false));
}

#[test]
fn an_answer_lists_a_refused_input_until_its_device_submits_again() {
    let scenario = create_small_scenario(8);
    let mut simulation = start_simulation(&scenario, 1);
    // Device 7 is off, device 6 loses its disk, and no table holds the refused input of device 4.
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    add_fault(&mut simulation, FaultKind::WipeDisk, 6, 80.0);
    simulation.plan_update(&lower_maximum(&scenario.deployment), &[]).unwrap();
    simulation.submit_input(NodeId(4), &[9.0]).unwrap();
    simulation.run_for(0.05);
    restart_under_manifest(&mut simulation, 2, 0..6);
    simulation.run_until(200.0);
    wait_for_value(&mut simulation, 2, 1.5, 0.0);
    assert_eq!(list_dropped(&simulation), [4, 5, 6, 7]);
    assert!(simulation.get_status(NodeId(5)).unwrap().is_input_dropped);

    simulation.submit_input(NodeId(4), &[4.0]).unwrap();
    simulation.update_agent(NodeId(5), |agent, now| agent.delete_input(now)).unwrap();
    submit_update(&mut simulation, &lower_maximum(&scenario.deployment), 0);
    wait_for_value(&mut simulation, 3, 2.0, 120.0);
    assert_eq!(list_dropped(&simulation), [6, 7]);
    assert!(!simulation.get_status(NodeId(5)).unwrap().is_input_dropped);
}

#[test]
fn a_refused_input_counts_again_once_a_manifest_accepts_it() {
    let scenario = create_small_scenario(7);
    let mut simulation = start_simulation(&scenario, 1);
    submit_update(&mut simulation, &lower_maximum(&scenario.deployment), 0);
    wait_for_value(&mut simulation, 2, 2.0, 120.0);
    assert_eq!(list_dropped(&simulation), [5, 6]);
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, 3, 3.0, 120.0);
    assert_eq!(list_dropped(&simulation), [0; 0]);
}

/// Device 6 alone runs the mistaken version 2. Its input is the acknowledged 6, or a 13 that only its disk holds.
#[test]
fn a_plan_under_which_no_round_is_decided_erases_no_input() {
    let scenario = create_small_scenario(7);
    let mut extended = Deployment { may_drop_inputs: true, ..scenario.deployment.clone() };
    extended.workflow.inputs.push(InputField { name: "depth".into(), ..extended.workflow.inputs[0].clone() });
    for mistaken in [lower_maximum(&scenario.deployment), extended] {
        for (stored, expected_mean) in [(None, 3.0), (Some(13.0), 4.0)] {
            let mut simulation = start_simulation(&scenario, 1);
            add_partition(&mut simulation, [0..6, 6..7], 40.0);
            stored.into_iter().for_each(|value| simulation.submit_input(NodeId(6), &[value]).unwrap());
            simulation.run_for(1.0);
            simulation.plan_update(&mistaken, &[]).unwrap();
            for _ in 0..2 {
                restart_under_manifest(&mut simulation, 2, 6..7);
                simulation.run_for(1.0);
            }
            assert_eq!(simulation.get_status(NodeId(6)).unwrap().input, None);
            submit_update(&mut simulation, &scenario.deployment, 0);
            simulation.run_until(200.0);
            wait_for_value(&mut simulation, 3, expected_mean, 0.0);
            assert_eq!(list_dropped(&simulation), [0; 0]);
        }
    }
}

/// The disk of device 6 has seen no round before its input, and so has no date for it.
#[test]
fn a_refused_input_keeps_its_date_across_a_restart_of_its_device() {
    let mut scenario = create_small_scenario(7);
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs(400));
    let mut simulation = start_simulation(&scenario, 1);
    add_partition(&mut simulation, [0..6, 6..7], 3.0);
    super::epochs::wipe_disks(&mut simulation, 6..7);
    simulation.submit_input(NodeId(6), &[6.5]).unwrap();
    wait_for_value(&mut simulation, 1, 21.5 / 7.0, 60.0);
    submit_update(&mut simulation, &lower_maximum(&scenario.deployment), 0);
    wait_for_value(&mut simulation, 2, 2.0, 120.0);
    add_fault(&mut simulation, FaultKind::Crash, 6, 0.1);
    submit_update(&mut simulation, &scenario.deployment, 0);
    simulation.run_until(380.0);
    assert_eq!(list_dropped(&simulation), [0; 0]);
    simulation.submit_input(NodeId(0), &[1.0]).unwrap();
    simulation.run_until(440.0);
    assert_eq!(list_dropped(&simulation), [1, 2, 3, 4, 5, 6]);
}
