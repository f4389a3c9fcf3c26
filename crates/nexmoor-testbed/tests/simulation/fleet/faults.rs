//! Transfers under crashes, loss, failing disks and corrupt neighbors.

use nexmoor_core::manifest::InputField;
use nexmoor_testbed::random::create_generator;
use rand::Rng;

use super::*;
use crate::support::get_seeds;

const UPDATE_BYTES: usize = 30_000;

fn start_transfer(scenario: &Scenario, seed: u64) -> Simulation {
    let (mut simulation, mut deployment) = (start_simulation(scenario, seed), scenario.deployment.clone());
    pad_deployment(&mut deployment, UPDATE_BYTES);
    submit_update(&mut simulation, &deployment, 0);
    simulation
}

#[test]
fn a_device_that_was_off_for_two_updates_catches_up_over_its_one_remaining_link() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    add_fault(&mut simulation, FaultKind::Crash, 10, 130.0);
    deployment.links.retain(|link| !link.nodes.contains(&NodeId(10)));
    [9, 3, 15].into_iter().for_each(|neighbor| add_link(&mut deployment, [neighbor, 10]));
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_for(60.0);
    remove_device(&mut deployment, 0);
    submit_update(&mut simulation, &deployment, 1);
    simulation.run_until(150.01);
    assert_eq!([9, 10].map(|index| simulation.get_manifest_version(NodeId(index))), [3, 1]);
    wait_for_value(&mut simulation, 3, 10.0, 30.0);
    check_settled_values(&simulation, 3, 10.0);
}

#[test]
fn a_wiped_device_fetches_the_manifest_and_its_input_again() {
    let mut simulation = start_transfer(&create_scenario(), 2);
    wait_for_value(&mut simulation, 2, 9.5, 90.0);
    add_fault(&mut simulation, FaultKind::WipeDisk, 19, 1.0);
    simulation.run_for(1.1);
    assert_eq!(simulation.get_manifest_version(NodeId(19)), 1);
    wait_for_value(&mut simulation, 2, 9.5, 60.0);
    check_settled_values(&simulation, 2, 9.5);
}

#[test]
fn a_device_that_is_wiped_while_the_input_fields_change_recovers_its_input() {
    let mut scenario = create_ring(DEVICE_COUNT).add_readings(0, |index| vec![index.into(), 42.0, 43.0]);
    let inputs = &mut scenario.deployment.workflow.inputs;
    inputs.extend(["depth", "flow"].map(|name| InputField { name: name.into(), ..inputs[0].clone() }));
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 3), scenario.deployment);
    add_fault(&mut simulation, FaultKind::WipeDisk, 19, 130.0);
    deployment.workflow.inputs.reverse();
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_for(60.0);
    deployment.workflow.inputs.remove(0);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_until(150.1);
    wait_for_value(&mut simulation, 3, 9.5, 30.0);
    check_settled_values(&simulation, 3, 9.5);
    assert_eq!(simulation.get_status(NodeId(19)).unwrap().input, Some(vec![42.0, 19.0]));
}

#[test]
fn an_input_that_a_wiped_device_stores_before_its_switch_beats_the_recovered_one() {
    let mut simulation = start_transfer(&create_scenario(), 4);
    wait_for_value(&mut simulation, 2, 9.5, 90.0);
    add_fault(&mut simulation, FaultKind::ClockReset, 19, 1000.0);
    add_fault(&mut simulation, FaultKind::WipeDisk, 19, 1.0);
    simulation.run_for(1.1);
    assert_eq!(simulation.get_manifest_version(NodeId(19)), 1);
    simulation.submit_input(NodeId(19), &[39.0]).unwrap();
    wait_for_value(&mut simulation, 2, 10.5, 60.0);
}

#[test]
fn a_transfer_survives_loss_and_crashes_at_any_time() {
    for seed in get_seeds(0..6) {
        let scenario =
            create_scenario().add_fault(FaultKind::Loss { probability: 0.2 }, 0..DEVICE_COUNT, 20.0, 200.0);
        let mut simulation = start_transfer(&scenario, seed);
        for step in 0..4 {
            simulation.run_for(0.5 + (seed % 6) as f64 * 2.5);
            add_fault(&mut simulation, FaultKind::Crash, ((seed + step) * step % 20) as u32, 3.0);
        }
        simulation.run_for(4.0);
        wait_for_value(&mut simulation, 2, 9.5, 150.0);
        check_settled_values(&simulation, 1, 9.5);
        check_settled_values(&simulation, 2, 9.5);
    }
}

#[test]
fn a_transfer_survives_a_power_loss_of_the_whole_mesh() {
    let scenario = create_scenario().add_fault(FaultKind::Crash, 0..DEVICE_COUNT, 26.0, 28.0);
    let mut simulation = start_transfer(&scenario, 3);
    simulation.run_until(29.0);
    wait_for_value(&mut simulation, 2, 9.5, 90.0);
    check_settled_values(&simulation, 2, 9.5);
}

#[test]
fn a_device_that_cannot_store_the_manifest_fetches_it_after_each_restart() {
    let scenario = create_scenario()
        .add_fault(FaultKind::FailingWrites, [4], 19.0, 180.0)
        .add_fault(FaultKind::Crash, [4], 120.0, 121.0)
        .add_fault(FaultKind::Crash, [4], 220.0, 221.0);
    let mut simulation = start_transfer(&scenario, 4);
    for (time_s, expected_version) in [(119.0, 2), (121.001, 1), (179.0, 2), (221.001, 2)] {
        simulation.run_until(time_s);
        assert_eq!(simulation.get_manifest_version(NodeId(4)), expected_version, "at {time_s} s");
    }
    wait_for_value(&mut simulation, 2, 9.5, 30.0);
    check_settled_values(&simulation, 2, 9.5);
}

/// Every path between the two halves of the chain, and so every quorum, needs device 3.
#[test]
fn a_relay_that_cannot_store_the_manifest_keeps_the_mesh_connected() {
    let scenario = crate::support::create_scenario(7, (0..6).map(|index| (index, index + 1)))
        .add_readings(0, |index| vec![index.into()])
        .add_fault(FaultKind::FailingWrites, [3], 19.0, Fault::NEVER_S);
    let mut simulation = start_simulation(&scenario, 1);
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_devices(&mut simulation, (0..7).filter(|index| *index != 3), version, 3.0, 120.0);
}

/// Runs an update past two corrupt devices, and checks that the honest ones switch together and send little.
fn check_firmware(rewrite_message: fn(TransferMessage) -> Vec<TransferMessage>) {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 5), scenario.deployment);
    let corrupt = [NodeId(1), NodeId(16)];
    let transfer_bytes = count_transfer_bytes(&mut simulation);
    for device in corrupt {
        let firmware = Box::new(TransferFirmware(rewrite_message));
        simulation.update_agent(device, |agent, _| agent.set_outbound_filter(firmware));
    }
    pad_deployment(&mut deployment, UPDATE_BYTES);
    submit_update(&mut simulation, &deployment, 0);
    let honest = || (0..DEVICE_COUNT).map(NodeId).filter(|device| !corrupt.contains(device));
    let has_switched = |simulation: &Simulation, device| simulation.get_manifest_version(device) == 2;
    assert!(
        simulation.wait_until(90.0, |simulation| honest().any(|device| has_switched(simulation, device)))
    );
    assert!(simulation.wait_until(3.0, |simulation| honest().all(|device| has_switched(simulation, device))));
    wait_for_value(&mut simulation, 2, 9.5, 60.0);
    let total_bytes = transfer_bytes.load(Ordering::Relaxed);
    assert!(total_bytes < 3 * UPDATE_BYTES / 2 * DEVICE_COUNT as usize, "{total_bytes}");
}

fn exaggerate_progress(message: TransferMessage) -> TransferMessage {
    match message {
        TransferMessage::Progress { version, .. } => {
            TransferMessage::Progress { running_version: version, version, chunk_count: u32::MAX }
        }
        message => message,
    }
}

#[test]
fn tolerates_garbled_chunks() {
    check_firmware(|mut message| {
        if let TransferMessage::Chunk { bytes, .. } = &mut message {
            bytes[0] ^= 1;
        }
        vec![exaggerate_progress(message)]
    });
}

#[test]
fn tolerates_a_neighbor_that_claims_everything_and_sends_nothing() {
    check_firmware(|message| match message {
        TransferMessage::Chunk { .. } => Vec::new(),
        message => vec![exaggerate_progress(message)],
    });
}

#[test]
fn tolerates_forged_headers() {
    check_firmware(|mut message| {
        if let TransferMessage::Offer(header) = &mut message {
            header.version = u32::MAX;
        }
        vec![message]
    });
}

#[test]
fn endless_requests_get_a_bounded_number_of_chunks() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 6), scenario.deployment);
    // Device 1 asks for chunk 0 in place of any other, so it never completes and never stops asking.
    let repeat_request = |message| match message {
        TransferMessage::Request { version, .. } => {
            (0..=u8::MAX).map(|slot| TransferMessage::Request { slot, version, index: 0 }).collect()
        }
        message => vec![message],
    };
    simulation.update_agent(NodeId(1), |agent, _| {
        agent.set_outbound_filter(Box::new(TransferFirmware(repeat_request)))
    });
    pad_deployment(&mut deployment, 5_000);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_until(100.0);
    let (sender, served_chunks) = std::sync::mpsc::channel();
    for neighbor in [19, 0, 2, 3].map(NodeId) {
        let sender = sender.clone();
        let record_message = move |message: TransferMessage| {
            sender.send((neighbor, matches!(message, TransferMessage::Chunk { .. }))).unwrap();
            vec![message]
        };
        simulation.update_agent(neighbor, |agent, _| {
            agent.set_outbound_filter(Box::new(TransferFirmware(record_message)))
        });
    }
    simulation.run_until(1000.0);
    let chunk_count = simulation.get_agent(NodeId(1)).unwrap().get_update_status().unwrap().chunk_count;
    let served_count = served_chunks.try_iter().filter(|(_, is_chunk)| *is_chunk).count() as u32;
    assert!(served_count <= 4 * 3 * chunk_count, "{served_count} replies for {chunk_count} chunks");
}

#[test]
fn random_crashes_during_a_series_of_changes_lose_no_acknowledged_input() {
    for seed in get_seeds(0..6) {
        let mut generator = create_generator(seed, "fleet changes", 0);
        let scenario = if seed % 2 == 0 { create_dense_scenario() } else { create_small_scenario(7) };
        let device_count = scenario.deployment.devices.len() as u32;
        let mut simulation = start_simulation(&scenario, seed);
        let mut inputs: Vec<f64> = (0..device_count).map(f64::from).collect();
        let mut version = 1;
        for step in 0..60 {
            simulation.run_for(generator.random_range(0.1..6.0));
            let device = generator.random_range(0..device_count);
            if simulation.get_agent(NodeId(device)).is_none() {
                continue;
            }
            match generator.random_range(0..12) {
                0 => version = submit_update(&mut simulation, &scenario.deployment, device),
                1..4 => {
                    add_fault(&mut simulation, FaultKind::Crash, device, generator.random_range(0.1..70.0))
                }
                _ => {
                    inputs[device as usize] = f64::from(30 + step);
                    simulation.submit_input(NodeId(device), &[inputs[device as usize]]).unwrap();
                }
            }
        }
        simulation.run_for(71.0);
        println!("replay with NEXMOOR_TEST_SEEDS={seed}..{}", seed + 1);
        wait_for_value(&mut simulation, version, inputs.iter().sum::<f64>() / f64::from(device_count), 90.0);
        list_binding_rounds(&simulation);
        // Each device's inputs ascend, so a read must have at least every value that was acknowledged before it.
        let history = simulation.get_history();
        for (first, second) in
            history.iter().flat_map(|first| history.iter().map(move |second| (first, second)))
        {
            if let (HistoryEvent::Input(input), HistoryEvent::ReplicaRead(read)) = (first, second)
                && input.node == read.node
                && input.ack_s.is_some_and(|ack_s| ack_s < read.time_s)
            {
                assert!(read.input.as_ref() >= Some(&input.input), "{read:?} lacks {input:?}");
            }
        }
    }
}

#[test]
fn random_changes_of_regions_keep_the_inputs_of_devices_that_are_off_or_wiped() {
    for seed in get_seeds(0..3) {
        println!("replay with NEXMOOR_TEST_SEEDS={seed}..{}", seed + 1);
        let mut generator = create_generator(seed, "changes of regions", 0);
        let edges = (0..60).flat_map(|index| [1, 2, 3, 7].map(|step| (index, (index + step) % 60)));
        let mut scenario =
            crate::support::create_scenario(60, edges).add_readings(0, |index| vec![index.into()]);
        scenario.deployment.workflow.policy.region_size = 1;
        let (mut simulation, mut deployment) = (start_simulation(&scenario, seed), scenario.deployment);
        wait_for_value(&mut simulation, 1, 29.5, 60.0);
        let mut inputs: Vec<f64> = (0..60).map(f64::from).collect();
        for version in 2..6 {
            // Each writer fails right after its acknowledgment, and device 0 takes the manifest.
            let writer = generator.random_range(1..40);
            if simulation.get_agent(NodeId(writer)).is_some() {
                inputs[writer as usize] = generator.random_range(0..100).into();
                simulation.submit_input(NodeId(writer), &[inputs[writer as usize]]).unwrap();
                simulation.run_for(0.1);
                assert!(simulation.wait_until(90.0, |simulation| is_acknowledged(simulation, writer)));
                let kind = if generator.random() { FaultKind::WipeDisk } else { FaultKind::Crash };
                add_fault(&mut simulation, kind, writer, generator.random_range(1.0..150.0));
            }
            inputs.pop();
            remove_device(&mut deployment, inputs.len() as u32);
            deployment.workflow.policy.region_size = [1, 25, 100][generator.random_range(0..3)];
            submit_update(&mut simulation, &deployment, 0);
            assert!(
                simulation
                    .wait_until(200.0, |simulation| simulation.get_manifest_version(NodeId(0)) == version)
            );
            let configuration = simulation.get_status(NodeId(0)).unwrap().configuration;
            for member in [configuration.list_proposers()[0], configuration.regions[0].0[0].members[0]] {
                simulation.run_for(generator.random_range(0.0..2.0));
                add_fault(&mut simulation, FaultKind::Crash, member.0, generator.random_range(0.1..5.0));
            }
            simulation.run_for(5.1);
            let expected_value = inputs.iter().sum::<f64>() / inputs.len() as f64;
            wait_for_value(&mut simulation, version, expected_value, 90.0);
            check_settled_values(&simulation, version, expected_value);
        }
        list_binding_rounds(&simulation);
    }
}

/// Three members of each of two sites fail after `update-manifest` has checked them, so that only one site can sign.
#[test]
fn a_switch_survives_the_loss_of_two_sites_after_its_check() {
    let edges = (0..40).flat_map(|index| [1, 2, 7].map(|step| (index, (index + step) % 40)));
    let scenario = crate::support::create_scenario(40, edges).add_readings(0, |index| vec![index.into()]);
    for site_indexes in [[0, 1], [0, 2], [1, 2]] {
        let mut simulation = start_simulation(&scenario, 1);
        let planned = simulation.get_mesh().get_first_configuration().clone();
        let sites = &planned.regions[0].0;
        let dead = Vec::from_iter(site_indexes.iter().flat_map(|index| &sites[*index].members[2..]).copied());
        let entry = (0..40).map(NodeId).find(|device| !dead.contains(device)).unwrap();
        submit_update(&mut simulation, &scenario.deployment, entry.0);
        dead.iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device.0, 1e6));
        wait_for_value(&mut simulation, 2, 19.5, 200.0);
        check_settled_values(&simulation, 2, 19.5);
        list_binding_rounds(&simulation);
    }
}

#[test]
#[should_panic(expected = "no round follows the switch")]
fn known_issue_no_round_follows_a_switch_if_six_council_members_fail_after_its_check() {
    let scenario = create_dense_scenario();
    let [tolerated, excessive] = [5, 6].map(|dead_count| {
        let mut simulation = start_simulation(&scenario, 1);
        let council = simulation.get_mesh().get_first_configuration().council.members.clone();
        let (entry, dead) = (council[0], &council[council.len() - dead_count..]);
        submit_update(&mut simulation, &scenario.deployment, entry.0);
        dead.iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device.0, 1e6));
        simulation.run_for(300.0);
        assert_eq!(simulation.get_manifest_version(entry), 2);
        list_answers(&simulation).any(|answer| get_version(answer) == 2)
    });
    assert!(tolerated, "the control with five dead members failed");
    assert!(excessive, "no round follows the switch");
}
