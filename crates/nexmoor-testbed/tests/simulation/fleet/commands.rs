//! Operator commands that overlap each other, a partition, a fleet change or an epoch. Most set the parameter `limit`.

use nexmoor_core::agent::{Receipt, Ticket};
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::input::InputError;
use nexmoor_core::{Event, Reason};
use nexmoor_plan::NewEpoch;

use super::*;
use crate::schedules::{isolate_nodes, run_fresh_round};

const DEFAULT_LIMIT: f64 = 1.0;

fn assign_limit(value: f64) -> Assignment {
    Assignment::Parameter("limit".into(), Some(value))
}

/// Signs `assignment` for the version that `device` reports.
fn sign_command(
    simulation: &Simulation,
    key: &SigningKey,
    device: u32,
    assignment: Assignment,
) -> OperatorCommand {
    let agent = simulation.get_agent(NodeId(device)).unwrap();
    let version = agent.get_command_status().find_value(assignment.get_key()).unwrap().version.unwrap();
    OperatorCommand::sign(key, agent.get_log_id().unwrap(), version, assignment)
}

fn sign_limit(simulation: &Simulation, device: u32, value: f64) -> OperatorCommand {
    sign_command(simulation, &simulation.get_plan().operator_key, device, assign_limit(value))
}

fn submit_command(
    simulation: &mut Simulation,
    device: u32,
    command: &OperatorCommand,
) -> Result<Ticket, InputError> {
    let result = simulation.update_agent(NodeId(device), |agent, now| {
        agent.submit_command(now, command.clone()).inspect(|_| agent.request_round(now))
    });
    result.unwrap()
}

fn submit_limit(simulation: &mut Simulation, device: u32, value: f64) -> OperatorCommand {
    let command = sign_limit(simulation, device, value);
    submit_command(simulation, device, &command).unwrap();
    command
}

fn count_receipts(simulation: &Simulation, device: u32, expected: Receipt) -> usize {
    let is_expected = |(_, node, event): &&(f64, NodeId, Event)| {
        node.0 == device && matches!(event, Event::Submission { receipt, .. } if *receipt == expected)
    };
    simulation.get_other_events().iter().filter(is_expected).count()
}

fn acknowledge_command(simulation: &mut Simulation, device: u32, command: &OperatorCommand) {
    let count = count_receipts(simulation, device, Receipt::Acknowledged);
    submit_command(simulation, device, command).unwrap();
    assert!(simulation.wait_until(30.0, |mesh| count_receipts(mesh, device, Receipt::Acknowledged) > count));
    simulation.run_for(5.0);
}

fn acknowledge_limit(simulation: &mut Simulation, device: u32, value: f64) -> OperatorCommand {
    let command = sign_limit(simulation, device, value);
    acknowledge_command(simulation, device, &command);
    command
}

fn get_answer(simulation: &Simulation, device: u32) -> &nexmoor_core::Answer {
    &simulation.get_agent(NodeId(device)).unwrap().get_answers()[0]
}

fn get_used_limit(simulation: &Simulation, device: u32) -> Option<f64> {
    get_answer(simulation, device).parameters[0]
}

/// Returns the limit that `device` offers to `--keep-values`.
fn find_former_limit(simulation: &Simulation, device: u32) -> Option<Assignment> {
    let value = simulation.get_agent(NodeId(device)).unwrap().get_command_status().values.remove(0);
    assert!(value.is_unknown);
    value.assignment
}

#[track_caller]
fn assert_unknown_values(simulation: &Simulation, device: u32) {
    let answer = get_answer(simulation, device);
    assert_eq!(
        (answer.reason, &answer.value, answer.binding_cycle),
        (Some(Reason::UnknownValues), &None, None)
    );
}

/// Starts an epoch without signing any value, and waits until `devices` have a round of it.
fn start_unsigned_epoch(simulation: &mut Simulation, deployment: &Deployment, devices: Range<u32>) {
    let lost = Vec::from_iter((devices.end..9).map(|index| index.to_string()));
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    simulation.set_keeps_values(false);
    let version = submit_update(simulation, &Deployment { new_epoch, ..deployment.clone() }, 0);
    let base_round = u64::from(version - 1) * ROUNDS_PER_MANIFEST;
    assert!(simulation.wait_until(200.0, |mesh| {
        devices.clone().all(|device| get_answer(mesh, device).round.0 > base_round)
    }));
}

/// Sets the limit `value` and an empty list.
fn sign_unknown_values(simulation: &mut Simulation, device: u32, value: f64) {
    acknowledge_limit(simulation, device, value);
    assert_unknown_values(simulation, device);
    let list = sign_command(
        simulation,
        &simulation.get_plan().operator_key,
        device,
        Assignment::Suspension(Vec::new()),
    );
    acknowledge_command(simulation, device, &list);
}

/// The second command spreads at each point of the round that decides the first.
#[test]
fn exactly_one_of_two_commands_for_one_version_is_acknowledged_and_in_force_everywhere() {
    let mut refusal_count = 0;
    for outage_s in (1..16).map(|step| f64::from(step) * 0.1) {
        for values in [[2.0, 100.0], [100.0, 2.0]] {
            let mut simulation = start_simulation(&create_small_scenario(6), 1);
            isolate_nodes(&mut simulation, &[NodeId(5)], outage_s);
            submit_limit(&mut simulation, 0, values[0]);
            submit_limit(&mut simulation, 5, values[1]);
            simulation.run_for(25.0);
            let winner = count_receipts(&simulation, 5, Receipt::Acknowledged);
            let counts = [[0, 5], [5, 0]][winner].map(|device| {
                [Receipt::Acknowledged, Receipt::Superseded]
                    .map(|receipt| count_receipts(&simulation, device, receipt))
            });
            assert_eq!(counts, [[1, 0], [0, 1]], "outage of {outage_s} s");
            refusal_count += 1 - winner;
            for device in 0..6 {
                let status = simulation.get_agent(NodeId(device)).unwrap().get_command_status();
                assert_eq!(
                    get_used_limit(&simulation, device),
                    Some(values[winner]),
                    "outage of {outage_s} s"
                );
                assert_eq!(status.values[0].assignment, Some(assign_limit(values[winner])));
                assert_eq!(status.pending, []);
            }
        }
    }
    assert!(refusal_count > 0);
}

/// Devices 4 and 5 are cut off after the command has left them.
#[test]
fn a_command_is_not_refused_while_a_round_can_still_hold_it() {
    let mut simulation = start_simulation(&create_small_scenario(9), 1);
    submit_limit(&mut simulation, 4, 100.0);
    assert!(
        simulation.wait_until(5.0, |mesh| !mesh
            .get_agent(NodeId(0))
            .unwrap()
            .get_command_status()
            .pending
            .is_empty())
    );
    isolate_nodes(&mut simulation, &[NodeId(4), NodeId(5)], 1e6);
    simulation.run_for(30.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(100.0));
    assert_eq!(count_receipts(&simulation, 4, Receipt::Superseded), 0);
}

#[test]
fn commands_that_a_cut_off_device_has_stored_override_no_later_acknowledged_one() {
    let mut simulation = start_simulation(&create_small_scenario(9), 1);
    isolate_nodes(&mut simulation, &[NodeId(8)], 40.0);
    submit_limit(&mut simulation, 8, 90.0);
    simulation.run_for(1.0);
    let second = sign_limit(&simulation, 8, 100.0);
    assert_eq!(submit_command(&mut simulation, 8, &second), Err(InputError::CommandPending("limit".into())));
    add_fault(&mut simulation, FaultKind::Crash, 8, 1.0);
    acknowledge_limit(&mut simulation, 0, 2.0);
    simulation.run_for(60.0);
    run_fresh_round(&mut simulation, NodeId(8));
    assert_eq!([0, 8].map(|device| get_used_limit(&simulation, device)), [Some(2.0); 2]);
    assert_eq!(simulation.get_agent(NodeId(8)).unwrap().get_command_status().refused, [assign_limit(90.0)]);
}

/// Firmware that floods its commands along with every hello.
struct CommandReplayer(Vec<OperatorCommand>);

impl OutboundFilter for CommandReplayer {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        let commands = self.0.iter().cloned().map(Message::Command);
        commands
            .filter(|_| matches!(message, Message::Hello(_) | Message::Announcement(_)))
            .chain([message.clone()])
            .collect()
    }
}

/// Has `device` replay `commands` during two cycles.
fn replay_commands(simulation: &mut Simulation, device: u32, commands: Vec<OperatorCommand>) {
    let filter = Box::new(CommandReplayer(commands));
    simulation.update_agent(NodeId(device), |agent, _| agent.set_outbound_filter(filter)).unwrap();
    simulation.run_for(120.0);
}

/// The value returns to the one that the first command had replaced, which would admit it again if it named a value.
#[test]
fn a_replayed_command_never_takes_effect_again() {
    let mut simulation = start_simulation(&create_small_scenario(6), 1);
    let commands = [2.0, 100.0, 2.0].map(|value| acknowledge_limit(&mut simulation, 0, value));
    assert!(matches!(submit_command(&mut simulation, 1, &commands[1]), Err(InputError::StaleVersion { .. })));
    replay_commands(&mut simulation, 2, commands.into());
    assert_eq!(get_used_limit(&simulation, 0), Some(2.0));
}

/// A corrupt agent can report any version to a client, and flood what that signs.
#[test]
fn a_command_with_a_version_far_above_the_decided_one_neither_counts_nor_blocks() {
    let mut simulation = start_simulation(&create_small_scenario(6), 1);
    let OperatorCommand { log_id, .. } = sign_limit(&simulation, 0, 2.0);
    let commands = [1 << 40, 1 << 50, u64::MAX].map(|version| {
        OperatorCommand::sign(&simulation.get_plan().operator_key, log_id, version, assign_limit(100.0))
    });
    assert!(matches!(submit_command(&mut simulation, 1, &commands[0]), Err(InputError::StaleVersion { .. })));
    replay_commands(&mut simulation, 2, commands.into());
    assert_eq!(
        (get_answer(&simulation, 0).reason, get_used_limit(&simulation, 0)),
        (None, Some(DEFAULT_LIMIT))
    );
    for value in [2.0, 3.0] {
        acknowledge_limit(&mut simulation, 1, value);
        assert_eq!(get_used_limit(&simulation, 0), Some(value));
    }
}

#[test]
fn a_command_for_another_log_is_refused() {
    let mut simulation = start_simulation(&create_small_scenario(6), 1);
    let log_id = nexmoor_core::LogId(nexmoor_core::crypto::Digest::default());
    let command = OperatorCommand::sign(&simulation.get_plan().operator_key, log_id, 0, assign_limit(100.0));
    assert_eq!(submit_command(&mut simulation, 1, &command), Err(InputError::OtherLog("limit".into())));
    replay_commands(&mut simulation, 2, vec![command]);
    assert_eq!(get_used_limit(&simulation, 0), Some(DEFAULT_LIMIT));
}

/// Device 5 gets the command before any neighbor has told it the log id.
#[test]
fn an_empty_disk_drops_a_command_for_another_log_once_it_knows_its_own() {
    let mut simulation = start_simulation(&create_small_scenario(6), 1);
    let log_id = nexmoor_core::LogId(nexmoor_core::crypto::Digest::default());
    let command = OperatorCommand::sign(&simulation.get_plan().operator_key, log_id, 0, assign_limit(100.0));
    crate::schedules::edit_messages(&mut simulation, (0..5).map(NodeId), move |message| {
        *message = Message::Command(command.clone());
        true
    });
    add_fault(&mut simulation, FaultKind::WipeDisk, 5, 0.1);
    let count_pending =
        |mesh: &Simulation| mesh.get_agent(NodeId(5)).map(|agent| agent.get_command_status().pending.len());
    assert!(simulation.wait_until(10.0, |mesh| count_pending(mesh) == Some(1)));
    for device in 0..5 {
        simulation.update_agent(NodeId(device), |agent, _| {
            agent.set_outbound_filter(Box::new(CommandReplayer(Vec::new())))
        });
    }
    wait_for_value(&mut simulation, 1, 2.5, 120.0);
    assert_eq!(count_pending(&simulation), Some(0));
}

#[test]
fn a_stored_command_outlasts_a_fleet_change_that_leaves_its_parameter_alone() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    isolate_nodes(&mut simulation, &[NodeId(8)], 100.0);
    submit_limit(&mut simulation, 8, 7.0);
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_devices(&mut simulation, 0..8, version, 4.0, 90.0);
    assert!(simulation.wait_until(200.0, |mesh| count_receipts(mesh, 8, Receipt::Acknowledged) == 1));
    simulation.run_for(5.0);
    assert_eq!(get_used_limit(&simulation, 8), Some(7.0));
}

/// Returns an epoch whose devices hold the limit 10, and were off while 15 was acknowledged. Device 4 has stored 20 since.
fn start_outdated_epoch(outage_s: f64) -> Simulation {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 0, 10.0);
    (0..3).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 40.0));
    let restart_s = simulation.get_time_s() + 40.0;
    acknowledge_limit(&mut simulation, 4, 15.0);
    (5..9).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, outage_s));
    submit_limit(&mut simulation, 4, 20.0);
    simulation.run_for(1.0);
    (3..5).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, outage_s));
    simulation.run_until(restart_s + 1.0);
    start_unsigned_epoch(&mut simulation, &scenario.deployment, 0..3);
    simulation
}

#[test]
fn an_epoch_lacks_a_command_that_only_lost_devices_hold_and_so_uses_no_value() {
    let mut simulation = start_outdated_epoch(1e6);
    simulation.run_for(700.0);
    assert_unknown_values(&simulation, 0);
    assert_eq!(get_used_limit(&simulation, 0), None);
    assert_eq!(find_former_limit(&simulation, 0), Some(assign_limit(10.0)));
    assert!(list_answers(&simulation).all(|answer| get_version(answer) == 1));
}

#[test]
fn the_commands_of_lost_devices_do_not_outrank_one_of_the_epoch() {
    let mut simulation = start_outdated_epoch(200.0);
    sign_unknown_values(&mut simulation, 1, 2.0);
    simulation.run_until(400.0);
    run_fresh_round(&mut simulation, NodeId(0));
    assert_eq!((get_answer(&simulation, 0).reason, get_used_limit(&simulation, 0)), (None, Some(2.0)));
    assert_eq!(simulation.get_agent(NodeId(4)).unwrap().get_command_status().refused, [assign_limit(20.0)]);
}

#[test]
fn returning_lost_devices_leave_the_values_unknown() {
    let mut simulation = start_outdated_epoch(200.0);
    simulation.run_until(400.0);
    assert_unknown_values(&simulation, 4);
}

/// Devices 1 and 2 are off while the limit is acknowledged, and hear no decision before the others are lost.
#[test]
fn only_a_survivor_that_has_seen_the_latest_change_offers_its_values() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 0, 100.0);
    (1..3).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 40.0));
    let restart_s = simulation.get_time_s() + 40.0;
    acknowledge_limit(&mut simulation, 0, 2.0);
    (3..9).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    simulation.run_until(restart_s - 0.5);
    let lost = Vec::from_iter((3..9).map(|index| index.to_string()));
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    simulation.set_keeps_values(false);
    simulation.plan_update(&Deployment { new_epoch, ..scenario.deployment }, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 0..1);
    simulation.run_for(120.0);
    assert_eq!([0, 1].map(|device| find_former_limit(&simulation, device)), [Some(assign_limit(2.0)), None]);
}

#[test]
fn an_epoch_without_any_loss_keeps_the_values() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 0, 10.0);
    start_unsigned_epoch(&mut simulation, &scenario.deployment, 0..9);
    wait_for_value(&mut simulation, 2, 4.0, 30.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
}

#[test]
fn an_epoch_that_loses_a_council_member_makes_the_values_unknown_until_they_are_signed() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 0, 10.0);
    start_unsigned_epoch(&mut simulation, &scenario.deployment, 0..8);
    assert_unknown_values(&simulation, 0);
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    simulation.run_for(120.0);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), version);
    assert_unknown_values(&simulation, 0);
    simulation.keep_values(NodeId(3), version);
    wait_for_value(&mut simulation, version, 4.0, 30.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
}

#[test]
fn a_parameter_that_an_unsubmitted_plan_has_removed_keeps_its_value() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut draft) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    acknowledge_limit(&mut simulation, 0, 10.0);
    draft.workflow.parameters.clear();
    simulation.plan_update(&draft, &[]).unwrap();
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, version, 4.0, 120.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
}

/// Device 1 is off while the parameter is removed and added again.
#[test]
fn the_commands_for_a_removed_parameter_do_not_return_with_it() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut reduced) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    let first = acknowledge_limit(&mut simulation, 0, 10.0);
    isolate_nodes(&mut simulation, &[NodeId(1)], 205.0);
    let second = submit_limit(&mut simulation, 1, 20.0);
    reduced.workflow.parameters.clear();
    for deployment in [&reduced, &scenario.deployment] {
        let version = submit_update(&mut simulation, deployment, 0);
        wait_for_devices(&mut simulation, 2..9, version, 4.0, 90.0);
    }
    assert!(simulation.wait_until(300.0, |mesh| count_receipts(mesh, 1, Receipt::Superseded) == 1));
    replay_commands(&mut simulation, 2, vec![first, second]);
    assert_eq!(get_used_limit(&simulation, 0), Some(DEFAULT_LIMIT));
}

#[test]
fn a_replayed_command_does_not_return_after_a_narrowing() {
    let mut scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    let commands = [5.0, 15.0].map(|value| acknowledge_limit(&mut simulation, 0, value));
    scenario.deployment.workflow.parameters[0].maximum = 10.0;
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, version, 4.0, 60.0);
    assert!(matches!(submit_command(&mut simulation, 2, &commands[0]), Err(InputError::StaleVersion { .. })));
    replay_commands(&mut simulation, 2, vec![commands[0].clone()]);
    assert_eq!(get_used_limit(&simulation, 0), Some(DEFAULT_LIMIT));
}

/// The decided limit fits both ranges, so only the narrowing itself changes its version.
#[test]
fn a_command_that_a_narrowing_has_refused_does_not_return_with_the_wider_range() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut narrowed) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    acknowledge_limit(&mut simulation, 0, 5.0);
    let command = sign_limit(&simulation, 0, 15.0);
    narrowed.workflow.parameters[0].maximum = 10.0;
    for deployment in [&narrowed, &scenario.deployment] {
        let version = submit_update(&mut simulation, deployment, 0);
        wait_for_value(&mut simulation, version, 4.0, 90.0);
    }
    replay_commands(&mut simulation, 2, vec![command]);
    assert_eq!(get_used_limit(&simulation, 0), Some(5.0));
}

/// Returns a mesh that has rotated the returned daily key, which had set the limit 10 after the rotation was planned.
fn rotate_key_after_limit(scenario: &Scenario) -> (Simulation, SigningKey) {
    let mut simulation = start_simulation(scenario, 1);
    let former_key = simulation.plan_rotation(&[]).unwrap().issued_keys[0].1.clone();
    assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    wait_for_value(&mut simulation, 2, 4.0, 90.0);
    simulation.plan_rotation(&[]).unwrap();
    let command = sign_command(&simulation, &former_key, 0, assign_limit(10.0));
    acknowledge_command(&mut simulation, 0, &command);
    assert_eq!(simulation.submit_manifest(NodeId(0), 3), Some(Ok(())));
    wait_for_value(&mut simulation, 3, 4.0, 90.0);
    (simulation, former_key)
}

#[test]
fn a_former_key_keeps_its_decided_value_and_sets_no_other() {
    let (mut simulation, former_key) = rotate_key_after_limit(&create_small_scenario(9));
    let command = sign_command(&simulation, &former_key, 0, assign_limit(100.0));
    assert_eq!(submit_command(&mut simulation, 0, &command), Err(InputError::BadSignature("limit".into())));
    replay_commands(&mut simulation, 2, vec![command]);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
}

/// The only remaining disk was empty after the rotation, so it has the value from a later round.
#[test]
fn an_epoch_offers_a_parameter_that_only_a_former_key_has_signed() {
    let scenario = create_small_scenario(9);
    let (mut simulation, _) = rotate_key_after_limit(&scenario);
    add_fault(&mut simulation, FaultKind::WipeDisk, 0, 1.0);
    simulation.run_for(120.0);
    (1..9).for_each(|device| add_fault(&mut simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(15.0);
    start_unsigned_epoch(&mut simulation, &scenario.deployment, 0..9);
    assert_eq!(find_former_limit(&simulation, 0), Some(assign_limit(10.0)));
}

/// Returns a mesh under version 2, which has decided an empty list while the cut-off device 8 holds another. The partition
/// is about to end.
fn start_with_outdated_list() -> (Simulation, Deployment) {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    add_partition(&mut simulation, [0..8, 8..9], 120.0);
    simulation.submit_suspension(NodeId(8), vec!["1".into()]).unwrap();
    deployment.workflow.parameters[0].maximum = 10.0;
    submit_update(&mut simulation, &deployment, 0);
    wait_for_devices(&mut simulation, 0..8, 2, 4.0, 100.0);
    simulation.submit_suspension(NodeId(0), Vec::new()).unwrap();
    simulation.run_until(139.99);
    assert_eq!(count_receipts(&simulation, 0, Receipt::Acknowledged), 1);
    (simulation, deployment)
}

#[test]
fn a_refused_list_does_not_return_with_a_device_at_a_later_switch() {
    let (mut simulation, deployment) = start_with_outdated_list();
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 3, 0..9);
    simulation.run_for(60.0);
    assert_eq!(get_answer(&simulation, 0).suspended, []);
    wait_for_value(&mut simulation, 3, 4.0, 60.0);
}

#[test]
fn a_refused_list_does_not_return_with_a_device_in_an_epoch_without_the_council() {
    let (mut simulation, mut deployment) = start_with_outdated_list();
    (2..8).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    let lost = (2..8).map(|index| index.to_string()).collect();
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.set_keeps_values(false);
    restart_under_manifest(&mut simulation, 3, [0, 1, 8].into_iter());
    simulation.run_for(120.0);
    assert_unknown_values(&simulation, 0);
    sign_unknown_values(&mut simulation, 0, 2.0);
    simulation.run_for(60.0);
    assert_eq!(get_answer(&simulation, 0).suspended, []);
}

#[test]
fn only_one_of_two_lists_that_edit_the_same_list_is_decided_across_a_narrowing() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    add_partition(&mut simulation, [0..8, 8..9], 120.0);
    simulation.submit_suspension(NodeId(8), vec!["1".into()]).unwrap();
    deployment.workflow.parameters[0].maximum = 10.0;
    submit_update(&mut simulation, &deployment, 0);
    wait_for_devices(&mut simulation, 0..8, 2, 4.0, 100.0);
    add_partition(&mut simulation, [0..1, 1..9], 200.0);
    simulation.submit_suspension(NodeId(0), vec!["2".into()]).unwrap();
    simulation.run_for(260.0);
    let receipts = [(8, Receipt::Acknowledged), (0, Receipt::Superseded)];
    assert_eq!(receipts.map(|(device, receipt)| count_receipts(&simulation, device, receipt)), [1, 1]);
    assert!(list_answers(&simulation).all(|answer| !answer.suspended.contains(&NodeId(2))));
    wait_for_value(&mut simulation, 2, 35.0 / 8.0, 60.0);
}
