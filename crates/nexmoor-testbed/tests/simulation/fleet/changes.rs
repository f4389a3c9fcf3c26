//! Each kind of change, without faults during the transfer.

use nexmoor_core::Agent;
use nexmoor_core::distribution::UpdateError;
use nexmoor_core::manifest::{InputField, Setting};
use nexmoor_core::pubsub::TagValue;
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};

use super::*;

#[test]
fn adds_a_device_with_the_input_that_it_stored_before_the_switch() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    add_device(&mut deployment, "new", [3, 4, 5]);
    submit_update(&mut simulation, &deployment, 12);
    simulation.run_for(1.0);
    simulation.submit_input(NodeId(DEVICE_COUNT), &[20.0]).unwrap();
    wait_for_value(&mut simulation, 2, 10.0, 60.0);
    assert!(!check_settled_values(&simulation, 1, 9.5).is_empty());
    // The input is not acknowledged before the switch, so only a round that reaches the device counts it.
    let mut answers = list_answers(&simulation).filter(|answer| get_version(answer) == 2);
    assert!(answers.all(|answer| answer.value
        == Some(vec![if answer.absent.contains(&NodeId(DEVICE_COUNT)) { 9.5 } else { 10.0 }])));
}

#[test]
fn retires_the_device_that_took_the_manifest() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 2), scenario.deployment);
    remove_device(&mut deployment, 0);
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 10.0, 60.0);
    check_settled_values(&simulation, 2, 10.0);
    add_fault(&mut simulation, FaultKind::Crash, 0, 1.0);
    simulation.run_for(5.0);
    assert!(simulation.get_agent(NodeId(0)).is_none());
}

#[test]
fn a_replaced_key_stops_working_even_if_its_device_missed_the_update() {
    let scenario = create_scenario();
    let mut simulation = start_simulation(&scenario, 3);
    add_fault(&mut simulation, FaultKind::Crash, 7, 80.0);
    simulation.plan_update(&scenario.deployment, &["7".into()]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    simulation.run_for(1.0);
    simulation.submit_input(NodeId(DEVICE_COUNT), &[27.0]).unwrap();
    simulation.run_until(101.0);
    simulation.submit_input(NodeId(7), &[100.0]).unwrap();
    simulation.run_until(200.0);
    wait_for_value(&mut simulation, 2, 10.5, 10.0);
    check_settled_values(&simulation, 2, 10.5);
    let status = simulation.get_status(NodeId(7)).unwrap();
    assert!(!status.is_in_contact && status.neighbors.iter().all(|neighbor| !neighbor.is_responsive));
}

#[test]
fn retiring_a_dead_device_lets_a_mesh_without_replicas_settle() {
    let mut scenario = create_scenario().add_fault(FaultKind::Crash, [19], 0.0, Fault::NEVER_S);
    scenario.deployment.workflow.policy.input_replicas = 0;
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 4), scenario.deployment);
    simulation.run_until(100.0);
    remove_device(&mut deployment, 19);
    submit_update(&mut simulation, &deployment, 5);
    wait_for_value(&mut simulation, 2, 9.0, 60.0);
    assert!(check_settled_values(&simulation, 1, f64::NAN).is_empty());
}

#[test]
fn an_absent_device_still_counts_and_delays_nobody() {
    // The switch falls at several phases of the cycle, one of them inside the input window.
    for update_s in [130.0, 140.0, 145.0, 150.0] {
        let scenario = create_scenario().add_fault(FaultKind::Crash, [19], 20.0, Fault::NEVER_S);
        let (mut simulation, mut deployment) = (start_simulation(&scenario, 5), scenario.deployment);
        simulation.run_until(update_s);
        remove_device(&mut deployment, 10);
        submit_update(&mut simulation, &deployment, 5);
        wait_for_value(&mut simulation, 2, 180.0 / 19.0, 60.0);
        check_settled_values(&simulation, 2, 180.0 / 19.0);
        list_binding_rounds(&simulation);
    }
}

#[test]
fn an_input_that_is_acknowledged_during_a_transfer_counts_without_its_device() {
    let scenario = create_scenario().add_fault(FaultKind::Crash, [19], 0.0, 140.0);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 6), scenario.deployment);
    simulation.run_until(135.0);
    pad_deployment(&mut deployment, 50_000);
    submit_update(&mut simulation, &deployment, 5);
    simulation.run_until(142.0);
    simulation.submit_input(NodeId(19), &[39.0]).unwrap();
    simulation.run_for(1.0);
    assert!(simulation.wait_until(30.0, |simulation| is_acknowledged(simulation, 19)));
    assert_eq!(simulation.get_manifest_version(NodeId(19)), 1);
    add_fault(&mut simulation, FaultKind::Crash, 19, 1e6);
    wait_for_value(&mut simulation, 2, 10.5, 120.0);
    check_settled_values(&simulation, 2, 10.5);
}

#[test]
fn changes_links() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 7), scenario.deployment);
    deployment.links.retain(|link| (link.nodes[0].0 + 2) % DEVICE_COUNT != link.nodes[1].0);
    (0..DEVICE_COUNT).for_each(|index| add_link(&mut deployment, [index, (index + 3) % DEVICE_COUNT]));
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 9.5, 60.0);
    let list_responsive = |simulation: &Simulation| {
        let neighbors = simulation.get_status(NodeId(0)).unwrap().neighbors.into_iter();
        Vec::from_iter(neighbors.filter(|neighbor| neighbor.is_responsive).map(|neighbor| neighbor.node.0))
    };
    // A round can settle before each link has repeated a lost handshake.
    assert!(simulation.wait_until(10.0, |simulation| list_responsive(simulation).len() >= 4));
    assert_eq!(list_responsive(&simulation), [1, 3, 17, 19]);
}

#[test]
fn changes_the_workflow_and_keeps_inputs_and_parameters_by_name() {
    let mut scenario = create_ring(DEVICE_COUNT).add_readings(0, |index| vec![index.into(), 42.0]);
    let inputs = &mut scenario.deployment.workflow.inputs;
    inputs.push(InputField { name: "depth".into(), ..inputs[0].clone() });
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 8), scenario.deployment);
    simulation.submit_parameter(NodeId(3), "limit", 5.0).unwrap();
    deployment.workflow.inputs.reverse();
    deployment.workflow.stages[0].settings.insert("field".into(), Setting::Text("depth".into()));
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 42.0, 60.0);
    check_settled_values(&simulation, 1, 9.5);
    check_settled_values(&simulation, 2, 42.0);
    let status = simulation.get_status(NodeId(11)).unwrap();
    assert_eq!(status.input, Some(vec![42.0, 11.0]));
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].parameters[0], Some(5.0));
}

#[test]
fn a_published_value_keeps_its_age() {
    let scenario = create_scenario();
    let mut simulation = start_simulation(&scenario, 13);
    let (value, published_s) =
        (TagValue { is_json: false, bytes: b"open"[..].into() }, simulation.get_time_s());
    let publish_value = |agent: &mut Agent, now| agent.publish_value(now, "valve", value.clone());
    simulation.update_agent(NodeId(3), publish_value).unwrap().unwrap();
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, 2, 9.5, 60.0);
    let subscribe_to_tag = |agent: &mut Agent, now| agent.subscribe_to_tag(now, NodeId(3), "valve");
    simulation.update_agent(NodeId(9), subscribe_to_tag).unwrap().unwrap();
    simulation.run_for(10.0);
    let delivery = simulation.update_agent(NodeId(9), subscribe_to_tag).unwrap().unwrap().newest.unwrap();
    assert_eq!(delivery.value, value);
    assert!(delivery.age.as_secs_f64() + 1e-3 >= simulation.get_time_s() - published_s, "{:?}", delivery.age);
}

#[test]
fn doubling_the_aquifer_matrix_halves_every_head() {
    let options = GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Calm, 30, 9) };
    let scenario = generate_scenario(&options).unwrap();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 9), scenario.deployment);
    simulation.run_until(100.0);
    let read_heads = |simulation: &Simulation| -> Vec<f64> {
        (0..30).map(|index| simulation.get_settled_value(NodeId(index), 2).unwrap()[0]).collect()
    };
    let old_heads = read_heads(&simulation);
    let Some(Setting::Matrix(matrix)) = deployment.workflow.stages[2].settings.get_mut("matrix") else {
        panic!()
    };
    Arc::make_mut(matrix).values.iter_mut().for_each(|value| *value *= 2.0);
    submit_update(&mut simulation, &deployment, 0);
    assert!(simulation.wait_until(120.0, |simulation| {
        (0..30).all(|index| simulation.get_manifest_version(NodeId(index)) == 2)
            && simulation.is_mesh_settled()
    }));
    let scale = old_heads.iter().fold(0.0, |largest, head| head.abs().max(largest));
    for (old_head, head) in old_heads.iter().zip(read_heads(&simulation)) {
        assert!((old_head - 2.0 * head).abs() <= 3e-6 * scale, "{old_head} and {head}");
    }
}

#[test]
fn a_newer_update_supersedes_one_in_transfer_and_an_older_one_is_refused() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 10), scenario.deployment);
    pad_deployment(&mut deployment, 20_000);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_for(2.0);
    remove_device(&mut deployment, 19);
    submit_update(&mut simulation, &deployment, 10);
    let error = UpdateError::OlderVersion { version: 2, known_version: 3 };
    assert_eq!(simulation.submit_manifest(NodeId(10), 2), Some(Err(error)));
    wait_for_value(&mut simulation, 3, 9.0, 90.0);
    assert!(check_settled_values(&simulation, 2, f64::NAN).is_empty());
}

#[test]
fn rounds_settle_during_a_transfer_and_the_switch_is_brief() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 11), scenario.deployment);
    pad_deployment(&mut deployment, 150_000);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_for(3.0);
    simulation.submit_input(NodeId(10), &[30.0]).unwrap();
    wait_for_value(&mut simulation, 1, 10.5, 10.0);
    let status = simulation.get_agent(NodeId(10)).unwrap().get_update_status().unwrap();
    assert!(status.held_chunk_count < status.chunk_count);
    assert!(simulation.wait_until(300.0, |simulation| {
        (0..DEVICE_COUNT).any(|index| simulation.get_manifest_version(NodeId(index)) == 2)
    }));
    wait_for_value(&mut simulation, 2, 10.5, 15.0);
}

#[test]
fn unchanged_chunks_are_not_sent() {
    let mut scenario = create_scenario();
    pad_deployment(&mut scenario.deployment, 400_000);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 12), scenario.deployment);
    let transfer_bytes = count_transfer_bytes(&mut simulation);
    remove_device(&mut deployment, 0);
    submit_update(&mut simulation, &deployment, 5);
    wait_for_value(&mut simulation, 2, 10.0, 39.0);
    let total_bytes = transfer_bytes.load(Ordering::Relaxed);
    assert!((1..16_000 * DEVICE_COUNT as usize).contains(&total_bytes), "{total_bytes}");
}

/// Submits `deployment`, and returns the devices that are missing in the first answer under it.
fn list_missing_after_switch(simulation: &mut Simulation, deployment: &Deployment) -> Vec<NodeId> {
    let base_round = u64::from(submit_update(simulation, deployment, 0) - 1) * ROUNDS_PER_MANIFEST;
    let find_missing = |simulation: &Simulation| {
        let answer = simulation.get_agent(NodeId(0))?.get_answers().first()?;
        (answer.round.0 > base_round).then(|| answer.missing.to_vec())
    };
    assert!(simulation.wait_until(200.0, |simulation| find_missing(simulation).is_some()));
    simulation.run_for(20.0);
    find_missing(simulation).unwrap()
}

#[test]
fn a_switch_does_not_restart_the_absence_timeout() {
    let mut scenario = create_small_scenario(7);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(std::time::Duration::from_secs(200)));
    let mut simulation = start_simulation(&scenario, 1);
    add_fault(&mut simulation, FaultKind::Crash, 6, 1e6);
    wait_for_value(&mut simulation, 1, 2.5, 400.0);
    let missing = list_missing_after_switch(&mut simulation, &scenario.deployment);
    assert_eq!(missing, [], "the absence timeout has restarted");
}

#[test]
fn a_leaf_gets_the_manifest_after_each_loss_of_its_disk() {
    let edges = [(0, 1), (1, 2), (2, 3), (3, 0), (3, 4)];
    let scenario = crate::support::create_scenario(5, edges).add_readings(0, |index| vec![index.into()]);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    pad_deployment(&mut deployment, 20_000);
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 2.0, 200.0);
    for wipe_count in 1..8 {
        add_fault(&mut simulation, FaultKind::WipeDisk, 4, 1.0);
        simulation.run_for(1.1);
        let has_switched = simulation.wait_until(200.0, |mesh| mesh.get_manifest_version(NodeId(4)) == 2);
        assert!(has_switched || wipe_count > 2);
        assert!(has_switched, "the neighbor serves no further copy");
    }
}

/// A site leader passes its own record to itself, so one that it signs under another boot id would displace the later ones.
#[test]
fn the_first_round_after_a_switch_without_replicas_misses_no_device() {
    for seed in 0..16 {
        let mut scenario = create_scenario().add_fault(FaultKind::Crash, [19], 0.0, Fault::NEVER_S);
        scenario.deployment.workflow.policy.input_replicas = 0;
        let (mut simulation, mut deployment) = (start_simulation(&scenario, seed), scenario.deployment);
        remove_device(&mut deployment, 19);
        submit_update(&mut simulation, &deployment, 5);
        let get_answer =
            |simulation: &Simulation| simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].clone();
        assert!(simulation.wait_until(120.0, |mesh| get_answer(mesh).round.0 > ROUNDS_PER_MANIFEST));
        assert_eq!(get_answer(&simulation).missing, [], "seed {seed}");
    }
}

/// Returns the seconds from now until the first and the last device run `version`.
fn measure_switch_times_s(simulation: &mut Simulation, version: u32) -> [f64; 2] {
    let start_s = simulation.get_time_s();
    [1, DEVICE_COUNT as usize].map(|min_count| {
        let has_switched = |simulation: &Simulation| {
            let devices = (0..DEVICE_COUNT).map(NodeId);
            devices.filter(|device| simulation.get_manifest_version(*device) == version).count() >= min_count
        };
        assert!(simulation.wait_until(1200.0, has_switched), "fewer than {min_count} devices have switched");
        simulation.get_time_s() - start_s
    })
}

/// Asserts that all devices switch together to an update of `byte_count` bytes, at a duty cycle of 2%.
fn assert_joint_switch(byte_count: usize) {
    let mut scenario = create_scenario();
    scenario.deployment.radio.duty_cycle_ppm = Some(20_000);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(300);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    pad_deployment(&mut deployment, byte_count);
    let version = submit_update(&mut simulation, &deployment, 0);
    let [first_s, last_s] = measure_switch_times_s(&mut simulation, version);
    assert!(last_s - first_s < 10.0, "the devices have switched from {first_s:.0} to {last_s:.0} s");
}

#[test]
fn a_switch_waits_for_a_transfer_that_the_airtime_budget_slows() {
    assert_joint_switch(40_000);
}

#[test]
fn a_switch_waits_for_a_transfer_that_empties_the_airtime_budget() {
    assert_joint_switch(60_000);
}

#[test]
fn a_corrupt_device_postpones_a_switch_by_at_most_15_minutes() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(300);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    // It asks for chunks that do not exist, so its download never ends.
    let firmware = TransferFirmware(|message| match message {
        TransferMessage::Request { slot, version, .. } => {
            vec![TransferMessage::Request { slot, version, index: u32::MAX }]
        }
        message => vec![message],
    });
    simulation.update_agent(NodeId(10), |agent, _| agent.set_outbound_filter(Box::new(firmware)));
    pad_deployment(&mut deployment, 2000);
    let version = submit_update(&mut simulation, &deployment, 0);
    assert!(
        !simulation.wait_until(890.0, |simulation| simulation.get_manifest_version(NodeId(0)) == version)
    );
    let has_switched = |simulation: &Simulation| {
        (0..DEVICE_COUNT)
            .all(|device| device == 10 || simulation.get_manifest_version(NodeId(device)) == version)
    };
    assert!(simulation.wait_until(70.0, has_switched));
}

/// See `journal/bugs/fleet/pending_manifest_hides_running_one.md`.
#[test]
#[should_panic(expected = "the device waits for the switch")]
fn known_issue_a_device_that_has_missed_a_manifest_waits_for_the_switch_to_a_pending_one() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    add_fault(&mut simulation, FaultKind::Crash, 7, 80.0);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_until(99.0);
    pad_deployment(&mut deployment, 60_000);
    submit_update(&mut simulation, &deployment, 0);
    assert!(
        simulation
            .wait_until(200.0, |mesh| mesh.get_agent(NodeId(7)).is_some() && mesh.is_settled(NodeId(7)))
    );
    assert_eq!(simulation.get_manifest_version(NodeId(7)), 2, "the device waits for the switch");
}
