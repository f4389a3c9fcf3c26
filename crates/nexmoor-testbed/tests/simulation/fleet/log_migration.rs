//! What the first decision under a manifest takes over: inputs, binding cycles and the operator's values.

use std::time::Duration;

use nexmoor_core::manifest::{InputField, Setting};

use super::*;

#[test]
fn the_input_of_a_device_that_is_off_counts_across_changes_of_ids_regions_and_fields() {
    let mut scenario = create_ring(40).add_readings(0, |index| vec![1.0, index.into()]);
    let inputs = &mut scenario.deployment.workflow.inputs;
    inputs.push(InputField { name: "depth".into(), ..inputs[0].clone() });
    scenario.deployment.workflow.policy.region_size = 1;
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    wait_for_value(&mut simulation, 1, 1.0, 60.0);
    assert!(simulation.get_mesh().get_regions().len() > 1);
    add_fault(&mut simulation, FaultKind::Crash, 39, 1e6);
    remove_device(&mut deployment, 20);
    deployment.workflow.inputs.reverse();
    deployment.workflow.stages[0].settings.insert("field".into(), Setting::Text("depth".into()));
    submit_update(&mut simulation, &deployment, 5);
    wait_for_value(&mut simulation, 2, 760.0 / 39.0, 180.0);
    deployment.workflow.inputs.pop();
    deployment.workflow.policy.region_size = 100;
    submit_update(&mut simulation, &deployment, 5);
    wait_for_value(&mut simulation, 3, 760.0 / 39.0, 180.0);
    [2, 3].into_iter().for_each(|version| drop(check_settled_values(&simulation, version, 760.0 / 39.0)));
    assert_eq!(simulation.get_agent(NodeId(5)).unwrap().get_answers()[0].absent, [NodeId(38)]);
}

#[test]
fn a_restart_of_the_whole_mesh_under_the_new_manifest_keeps_inputs_and_binding_cycles() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 2), scenario.deployment);
    add_fault(&mut simulation, FaultKind::Crash, 19, 1e6);
    remove_device(&mut deployment, 10);
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 0..19);
    wait_for_value(&mut simulation, 2, 180.0 / 19.0, 35.0);
    simulation.run_until(90.0);
    check_settled_values(&simulation, 2, 180.0 / 19.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 2)]);
}

#[test]
fn a_shorter_period_binds_no_cycle_inside_the_last_long_one() {
    let mut scenario = create_small_scenario(3);
    scenario.deployment.workflow.policy.period = Duration::from_secs(180);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 3), scenario.deployment);
    deployment.workflow.policy.period = Duration::from_secs(60);
    (0..4).for_each(|index| add_device(&mut deployment, &format!("new {index}"), [0, 1, 2]));
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 1.0, 70.0);
    simulation.run_until(200.0);
    let is_new_binding = |answer: &&AnswerEvent| answer.binding_cycle.is_some() && get_version(answer) == 2;
    let first_time_s = list_answers(&simulation).find(is_new_binding).unwrap().time_s;
    assert!(first_time_s > 180.0, "{first_time_s}");
}

#[test]
fn devices_on_the_old_manifest_stop_once_the_new_one_has_started() {
    let scenario = create_small_scenario(7);
    let mut simulation = start_simulation(&scenario, 4);
    add_partition(&mut simulation, [0..5, 5..7], 150.0);
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_devices(&mut simulation, 0..5, 2, 3.0, 90.0);
    simulation.submit_input(NodeId(6), &[13.0]).unwrap();
    simulation.run_until(169.0);
    assert_eq!(simulation.get_manifest_version(NodeId(6)), 1);
    assert!(!is_acknowledged(&simulation, 6));
    wait_for_value(&mut simulation, 2, 4.0, 90.0);
    assert!(is_acknowledged(&simulation, 6));
}

#[test]
fn a_majority_of_added_devices_cannot_start_without_the_old_council() {
    let scenario = create_small_scenario(3);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 5), scenario.deployment);
    add_fault(&mut simulation, FaultKind::Crash, 2, 1e6);
    (0..7).for_each(|index| {
        add_device(&mut deployment, &format!("new {index}"), [index, index + 1, index + 2])
    });
    simulation.plan_update(&deployment, &[]).unwrap();
    // The added devices are in both of the last two plans.
    simulation.run_for(1.0);
    submit_update(&mut simulation, &deployment, 5);
    (3..10).for_each(|index| simulation.submit_input(NodeId(index), &[index.into()]).unwrap());
    simulation.run_until(150.0);
    simulation.submit_input(NodeId(0), &[10.0]).unwrap();
    simulation.run_until(199.0);
    assert!(is_acknowledged(&simulation, 0) && !is_acknowledged(&simulation, 5));
    assert_eq!(simulation.get_manifest_version(NodeId(5)), 3);
    simulation.submit_manifest(NodeId(0), 3).unwrap().unwrap();
    wait_for_value(&mut simulation, 3, 5.5, 150.0);
    for answer in list_answers(&simulation).filter(|answer| get_version(answer) == 3) {
        // An added device's input is only stored until a round reaches it.
        let present = (3..10).filter(|index| !answer.absent.contains(&NodeId(*index)));
        let inputs: Vec<f64> = [10, 1, 2].into_iter().chain(present).map(f64::from).collect();
        let expected_value = inputs.iter().sum::<f64>() / inputs.len() as f64;
        assert!((answer.value.as_ref().unwrap()[0] - expected_value).abs() < 1e-9, "{answer:?}");
    }
    list_binding_rounds(&simulation);
}

#[test]
fn wiped_members_do_not_count_towards_a_quorum_of_the_old_committees() {
    let scenario = create_small_scenario(6);
    let mut simulation = start_simulation(&scenario, 6);
    // Only devices 0 to 3 store the new input. Two of them then fail, and two lose their disks.
    [4, 5].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 21.0));
    simulation.run_for(0.1);
    simulation.submit_input(NodeId(0), &[60.0]).unwrap();
    simulation.run_until(40.0);
    assert!(is_acknowledged(&simulation, 0));
    add_fault(&mut simulation, FaultKind::Crash, 0, 200.0);
    add_fault(&mut simulation, FaultKind::Crash, 1, 200.0);
    [2, 3].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(1.1);
    simulation.plan_update(&scenario.deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 2..6);
    simulation.run_until(241.0);
    wait_for_value(&mut simulation, 2, 12.5, 120.0);
    assert!(check_settled_values(&simulation, 2, 12.5)[0] > 240.0);
}

#[test]
fn a_manifest_that_only_a_minority_ran_is_superseded() {
    let scenario = create_small_scenario(7);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 7), scenario.deployment);
    add_fault(&mut simulation, FaultKind::Crash, 6, 1e6);
    remove_device(&mut deployment, 0);
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 1..4);
    simulation.run_for(0.5);
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 3, 1..6);
    wait_for_value(&mut simulation, 3, 3.5, 35.0);
    simulation.run_until(90.0);
    check_settled_values(&simulation, 3, 3.5);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 3)]);
}

#[test]
fn a_switch_at_any_moment_of_a_decision_leaves_one_binding_round() {
    for step in 0..25 {
        let scenario = create_small_scenario(4);
        let mut simulation = start_simulation(&scenario, step);
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.run_until(65.5 + step as f64 * 0.1);
        restart_under_manifest(&mut simulation, 2, 0..4);
        simulation.run_for(step as f64 * 0.2);
        restart_under_manifest(&mut simulation, 3, 0..4);
        wait_for_value(&mut simulation, 3, 1.5, 45.0);
        simulation.run_until(150.0);
        assert_eq!(list_binding_rounds(&simulation).last(), Some(&(2, 3)), "step {step}");
    }
}

#[test]
fn an_acknowledged_parameter_survives_the_loss_of_the_device_that_took_it() {
    let scenario = create_small_scenario(7);
    let mut simulation = start_simulation(&scenario, 8);
    [5, 6].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 20.0));
    simulation.run_for(0.1);
    simulation.submit_parameter(NodeId(0), "limit", 5.0).unwrap();
    simulation.run_until(39.9);
    [0, 1].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    simulation.run_until(40.01);
    simulation.plan_update(&scenario.deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 2..7);
    wait_for_value(&mut simulation, 2, 3.0, 90.0);
    let mut answers = list_answers(&simulation).filter(|answer| get_version(answer) == 2);
    assert!(answers.all(|answer| answer.parameters == [Some(5.0)]));
}

#[test]
fn a_wiped_device_is_not_excluded_for_an_input_that_the_new_limits_refuse() {
    let scenario = create_small_scenario(7);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 9), scenario.deployment);
    add_fault(&mut simulation, FaultKind::WipeDisk, 6, 80.0);
    (deployment.workflow.inputs[0].maximum, deployment.may_drop_inputs) = (5.0, true);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_until(200.0);
    wait_for_value(&mut simulation, 2, 2.5, 0.0);
}

#[test]
fn the_binding_answer_stays_readable_until_its_cycle_ends() {
    let scenario = create_small_scenario(7).add_fault(FaultKind::Crash, [0, 6], 20.0, Fault::NEVER_S);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 10), scenario.deployment);
    simulation.run_until(70.0);
    remove_device(&mut deployment, 0);
    submit_update(&mut simulation, &deployment, 1);
    wait_for_value(&mut simulation, 2, 3.5, 45.0);
    let agent = simulation.get_agent(NodeId(1)).unwrap();
    let (answer, devices) =
        (&agent.get_binding_answers()[0], &agent.get_binding_mesh().get_manifest().devices);
    assert_eq!(answer.value.as_deref(), Some(&[3.0][..]));
    assert_eq!(
        Vec::from_iter(answer.absent.iter().map(|node| devices[node.to_index()].name.as_str())),
        ["0", "6"]
    );
    simulation.run_until(120.5);
    assert!(simulation.get_agent(NodeId(1)).unwrap().get_binding_answers().is_empty());
}

#[test]
fn a_change_takes_over_from_committees_that_have_left_the_planned_ones() {
    let scenario = create_dense_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 11), scenario.deployment);
    let planned = simulation.get_mesh().get_first_configuration().clone();
    let failed = &planned.regions[0].0[0].members[..3];
    failed.iter().for_each(|member| add_fault(&mut simulation, FaultKind::Crash, member.0, 130.0));
    let mut working = (0..24).filter(|index| !failed.contains(&NodeId(*index)));
    let [retired, writer] = [(); 2].map(|()| working.next().unwrap());
    simulation.run_until(135.0);
    assert_ne!(simulation.get_status(NodeId(writer)).unwrap().configuration.regions, planned.regions);
    simulation.submit_input(NodeId(writer), &[f64::from(writer + retired) + 23.0]).unwrap();
    simulation.run_until(150.01);
    assert!(is_acknowledged(&simulation, writer));
    // The failed members have just returned, and know only the planned committees.
    add_fault(&mut simulation, FaultKind::Crash, writer, 1e6);
    remove_device(&mut deployment, retired);
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, (0..24).filter(|index| *index != writer));
    wait_for_value(&mut simulation, 2, 13.0, 60.0);
    check_settled_values(&simulation, 2, 13.0);
    list_binding_rounds(&simulation);
}

#[test]
fn a_switch_at_any_moment_of_a_decision_keeps_the_input_that_it_acknowledges() {
    let start_round = || {
        // With two of the seven members down, every remaining one is needed, whichever votes it has cast.
        let scenario = create_small_scenario(7).add_fault(FaultKind::Crash, [5], 15.0, Fault::NEVER_S);
        let mut simulation = start_simulation(&scenario, 1);
        simulation.plan_update(&scenario.deployment, &[]).unwrap();
        simulation.run_until(61.0);
        simulation.submit_input(NodeId(6), &[13.0]).unwrap();
        simulation.run_until(62.0);
        simulation
    };
    let mut reference = start_round();
    assert!(reference.wait_until(30.0, |simulation| is_acknowledged(simulation, 6)));
    for step in 0..90 {
        let mut simulation = start_round();
        simulation.run_until(reference.get_time_s() - f64::from(step) * 0.01);
        let get_round = |simulation: &Simulation, device| {
            simulation.get_status(NodeId(device)).map(|status| status.round)
        };
        let is_decided = (0..7).any(|device| get_round(&simulation, device) == get_round(&reference, 6));
        assert!(is_decided == (step == 0) || (1..89).contains(&step), "the steps miss the decision");
        add_fault(&mut simulation, FaultKind::Crash, 6, 1e6);
        restart_under_manifest(&mut simulation, 2, 0..5);
        let has_settled =
            |simulation: &Simulation| list_answers(simulation).any(|answer| get_version(answer) == 2);
        assert!(simulation.wait_until(45.0, has_settled), "step {step}");
        // Device 6 could have acknowledged its input as soon as any device held the outcome.
        if is_decided {
            check_settled_values(&simulation, 2, 4.0);
        }
        list_binding_rounds(&simulation);
    }
}

#[test]
fn a_mesh_of_two_starts_an_epoch_with_one_empty_disk() {
    let scenario = create_small_scenario(2);
    let mut simulation = start_simulation(&scenario, 12);
    let new_epoch = Some(nexmoor_plan::NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    simulation.plan_update(&Deployment { new_epoch, ..scenario.deployment }, &[]).unwrap();
    add_fault(&mut simulation, FaultKind::WipeDisk, 1, 1.0);
    restart_under_manifest(&mut simulation, 2, 0..1);
    simulation.run_for(1.0);
    wait_for_value(&mut simulation, 2, 0.5, 60.0);
    check_settled_values(&simulation, 2, 0.5);
}

#[test]
fn a_table_that_is_longer_than_a_link_message_reaches_added_devices() {
    let mut scenario = create_small_scenario(3);
    // A carried table holds the names of its fields, which have 80 kB.
    let inputs = &mut scenario.deployment.workflow.inputs;
    let template = inputs[0].clone();
    inputs.extend((0..200).map(|index| InputField { name: format!("{index:x>400}"), ..template.clone() }));
    scenario.readings.iter_mut().for_each(|reading| reading.values.resize(201, 1.0));
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 13), scenario.deployment);
    wait_for_value(&mut simulation, 1, 1.0, 60.0);
    add_fault(&mut simulation, FaultKind::Crash, 2, 1e6);
    (0..3).for_each(|index| add_device(&mut deployment, &format!("new {index}"), [0, 1, 2]));
    submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, 2, 1.0, 300.0);
}

#[test]
fn a_decision_that_only_its_failed_proposer_knows_is_taken_over_from_the_locks() {
    let scenario = create_small_scenario(7);
    let mut simulation = start_simulation(&scenario, 14);
    simulation.plan_update(&scenario.deployment, &[]).unwrap();
    let proposers = simulation.get_mesh().get_first_configuration().list_proposers();
    let get_round = |simulation: &Simulation, device| simulation.get_status(device).unwrap().round;
    let (proposer, writer, previous_round) =
        (proposers[0], proposers[6], get_round(&simulation, proposers[0]));
    simulation.run_until(61.0);
    simulation.submit_input(writer, &[f64::from(writer.0) + 7.0]).unwrap();
    while get_round(&simulation, proposer) == previous_round {
        assert!(simulation.get_time_s() < 90.0);
        simulation.run_for(0.001);
    }
    assert!(proposers[1..].iter().all(|device| get_round(&simulation, *device) == previous_round));
    [proposer, writer]
        .into_iter()
        .for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device.0, 1e6));
    restart_under_manifest(&mut simulation, 2, proposers[1..6].iter().map(|device| device.0));
    wait_for_value(&mut simulation, 2, 4.0, 45.0);
    check_settled_values(&simulation, 2, 4.0);
    assert!(!list_binding_rounds(&simulation).contains(&(1, 2)));
}

#[test]
fn the_binding_answer_outlasts_a_change_of_the_stages_the_parameters_and_the_period() {
    let scenario = create_small_scenario(5);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    simulation.run_until(70.0);
    let stage = "[[stage]]\nname = \"other\"\nprocessor = \"mean\"\nfield = \"level\"\n\n[[stage]]";
    let text = crate::support::MEAN_WORKFLOW.replace("[[stage]]", stage).replace("limit", "cap");
    let policy = deployment.workflow.policy.clone();
    deployment.workflow = nexmoor_plan::parse_workflow(&text).unwrap();
    deployment.workflow.policy = policy;
    deployment.workflow.policy.period *= 2;
    submit_update(&mut simulation, &deployment, 1);
    wait_for_value(&mut simulation, 2, 2.0, 45.0);
    let agent = simulation.get_agent(NodeId(1)).unwrap();
    assert_eq!(
        agent.find_binding_answer("mean").and_then(|answer| answer.value.as_deref()),
        Some(&[2.0][..])
    );
    assert!(agent.find_binding_answer("other").is_none());
}

#[test]
fn a_restart_after_a_switch_keeps_the_binding_answer_of_that_cycle() {
    let scenario = create_small_scenario(5);
    let mut simulation = start_simulation(&scenario, 1);
    simulation.run_until(70.0);
    submit_update(&mut simulation, &scenario.deployment, 1);
    wait_for_value(&mut simulation, 2, 2.0, 35.0);
    let has_answer =
        |mesh: &Simulation| mesh.get_agent(NodeId(1)).unwrap().find_binding_answer("mean").is_some();
    assert!(has_answer(&simulation));
    add_fault(&mut simulation, FaultKind::Crash, 1, 0.5);
    simulation.run_until(119.0);
    assert!(has_answer(&simulation), "the binding answer is lost");
}

/// Device 1 is off from `crash_s` until after a switch, within cycle 1. Its binding answer must equal that of device 0.
fn assert_binding_after_outage(crash_s: f64) {
    let scenario = create_small_scenario(5);
    let mut simulation = start_simulation(&scenario, 1);
    let find_answer =
        |mesh: &Simulation, device| mesh.get_agent(NodeId(device))?.find_binding_answer("mean").cloned();
    simulation.run_until(crash_s);
    add_fault(&mut simulation, FaultKind::Crash, 1, 100.0 - crash_s);
    simulation.run_until(71.0);
    submit_update(&mut simulation, &scenario.deployment, 0);
    assert!(simulation.wait_until(48.0, |mesh| find_answer(mesh, 1).is_some()), "the binding answer is lost");
    assert!(!simulation.get_status(NodeId(1)).unwrap().is_catching_up);
    let [mut expected, answer] = [0, 1].map(|device| find_answer(&simulation, device).unwrap());
    (expected.counted_input, expected.input_id) = (Some(vec![1.0]), answer.input_id);
    assert_eq!((simulation.get_manifest_version(NodeId(1)), answer), (2, expected));
    simulation.run_until(120.5);
    add_fault(&mut simulation, FaultKind::Crash, 1, 0.1);
    assert!(simulation.wait_until(30.0, |mesh| find_answer(mesh, 1).is_some()));
    assert_eq!(find_answer(&simulation, 1).unwrap().round.0 / ROUNDS_PER_MANIFEST, 1);
}

#[test]
fn a_device_that_is_off_during_a_switch_keeps_its_binding_answer_for_that_cycle_only() {
    assert_binding_after_outage(70.0);
}

#[test]
#[should_panic(expected = "the binding answer is lost")]
fn known_issue_a_device_that_misses_a_binding_round_and_a_switch_cannot_fetch_that_round() {
    assert_binding_after_outage(55.0);
}
