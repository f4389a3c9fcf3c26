//! An acknowledged command stays in force until a later one replaces it, through the operator's commands.

use std::fs;

use serde_json::json;

use crate::harness::{TestAgent, TestMesh};

const CAP_PARAMETER: &str = "\n[[parameter]]\nname = \"cap_m3\"\nminimum = 0\ndefault = 9\n";

/// Runs a command that signs with `plan/{key_name}.key`, and expects a 200.
#[track_caller]
fn acknowledge_command(mesh: &TestMesh, agent: &TestAgent, command: &str, key_name: &str) {
    let options = format!("--key plan/{key_name}.key --timeout-s 60 --agent {}", agent.address);
    mesh.run_checked(&format!("{command} {options}"), 0, "saved");
}

async fn start_mesh(mesh: &TestMesh) -> Vec<TestAgent> {
    let agents = mesh.install_devices();
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    agents
}

/// Starts a device that has missed fleet changes, and waits until a round has heard it.
async fn return_device(mesh: &TestMesh, name: &str, manifest_version: u32) -> TestAgent {
    let agent = mesh.start_device(&format!("device{name}"));
    agent.wait_for_status(|status| status.manifest_version == manifest_version && status.is_in_contact).await;
    agent
}

#[tokio::test]
async fn a_quota_of_a_new_epoch_outranks_those_of_the_lost_devices() {
    let mesh = TestMesh::new(6);
    let mut agents = start_mesh(&mesh).await;
    agents[..2].iter_mut().for_each(TestAgent::kill_process);
    for quota in [12, 15] {
        acknowledge_command(&mesh, &agents[3], &format!("set-parameter quota_m3={quota}"), "daily");
    }
    agents.clear();
    fs::remove_dir_all(mesh.get_path("device2/data")).unwrap();
    agents.extend((0..3).map(|name| mesh.start_device(&format!("device{name}"))));
    mesh.run_checked("plan . --out plan --new-epoch --lost 3 4 5", 0, "New epoch");
    mesh.run_checked(&format!("update-manifest plan --wait --agent {}", agents[0].address), 0, "are unknown");
    for command in ["suspend --replace 4 5", "set-parameter quota_m3=2"] {
        acknowledge_command(&mesh, &agents[0], command, "daily");
    }
    let returned = return_device(&mesh, "3", 2).await;
    assert_eq!(returned.wait_for_fresh_answer().await.parameters["quota_m3"], Some(2.0));
}

#[tokio::test]
async fn the_commands_of_a_removed_parameter_do_not_return_with_a_device() {
    let mesh = TestMesh::new(4);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let write_workflow = |suffix| fs::write(mesh.get_path("workflow.toml"), format!("{workflow}{suffix}"));
    write_workflow(CAP_PARAMETER).unwrap();
    let mut agents = start_mesh(&mesh).await;
    for cap in [7, 5] {
        acknowledge_command(&mesh, &agents[3], &format!("set-parameter cap_m3={cap}"), "daily");
    }
    agents.truncate(3);
    for (version, suffix) in [(2, ""), (3, CAP_PARAMETER)] {
        write_workflow(suffix).unwrap();
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
        mesh.update_manifest("plan", &agents, version).await;
        agents[0].wait_for_fresh_answer().await;
    }
    let returned = return_device(&mesh, "3", 3).await;
    assert_eq!(returned.wait_for_fresh_answer().await.parameters["cap_m3"], Some(9.0));
    acknowledge_command(&mesh, &agents[0], "set-parameter cap_m3=1", "daily");
    assert_eq!(returned.wait_for_fresh_answer().await.parameters["cap_m3"], Some(1.0));
}

#[tokio::test]
async fn commands_that_are_acknowledged_during_a_rotation_stay_in_force() {
    let mesh = TestMesh::new(4);
    let agents = start_mesh(&mesh).await;
    let rotation = format!("rotate-key daily plan --agent {}", agents[0].address);
    for command in ["set-parameter quota_m3=7", "suspend 3"] {
        acknowledge_command(&mesh, &agents[0], command, "daily");
    }
    mesh.run_checked(&rotation, 0, "Retained parameters: quota_m3=7");
    for command in ["set-parameter quota_m3=2", "suspend 2"] {
        acknowledge_command(&mesh, &agents[0], command, "archive/1/daily");
    }
    for version in [2, 3] {
        mesh.update_manifest("plan", &agents, version).await;
        let answer = agents[0].wait_for_fresh_answer().await;
        assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (Some(2.0), json!([2, 3])));
        if version == 2 {
            mesh.run_checked(&rotation, 0, "Retained parameters: quota_m3=2");
        }
    }
    for command in ["set-parameter quota_m3=4", "resume 3"] {
        acknowledge_command(&mesh, &agents[0], command, "daily");
    }
    let answer = agents[1].wait_for_fresh_answer().await;
    assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (Some(4.0), json!([2])));
}

#[tokio::test]
async fn drop_parameters_also_drops_the_commands_of_the_operator_key() {
    let mesh = TestMesh::new(3);
    let agents = start_mesh(&mesh).await;
    for command in ["set-parameter quota_m3=7", "suspend 2"] {
        acknowledge_command(&mesh, &agents[0], command, "operator");
    }
    mesh.run_checked("rotate-key daily plan --drop-parameters", 0, "Retained parameters: none");
    mesh.update_manifest("plan", &agents, 2).await;
    let answer = agents[0].wait_for_fresh_answer().await;
    assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (None, json!([])));
    acknowledge_command(&mesh, &agents[0], "set-parameter quota_m3=4", "operator");
    assert_eq!(agents[1].wait_for_fresh_answer().await.parameters["quota_m3"], Some(4.0));
}

#[tokio::test]
async fn the_lists_of_a_cut_off_agent_undo_no_acknowledged_suspension() {
    let mesh = TestMesh::new(6);
    let mut agents = start_mesh(&mesh).await;
    agents[0].kill_process();
    acknowledge_command(&mesh, &agents[3], "suspend 5", "daily");
    agents.clear();
    agents.push(mesh.start_device("device0"));
    let options = format!("--force --no-wait --key plan/daily.key --agent {}", agents[0].address);
    mesh.run_checked(&format!("suspend 4 {options}"), 0, "not yet acknowledged");
    mesh.run_checked(&format!("suspend 2 {options}"), 0, "suspended devices: 2, 4");
    agents.extend((1..6).map(|name| mesh.start_device(&format!("device{name}"))));
    assert_eq!(json!(agents[0].wait_for_fresh_answer().await.suspended), json!([5]));
    agents[0].wait_for_status(|status| crate::harness::has_problem(status, "command_refused")).await;
    acknowledge_command(&mesh, &agents[0], "suspend 2", "daily");
    assert_eq!(json!(agents[0].wait_for_fresh_answer().await.suspended), json!([2, 5]));
}

/// The first command waits at device 0, which is alone. It is paused while the others acknowledge a later quota.
#[tokio::test]
async fn a_waiting_command_does_not_overwrite_a_later_acknowledged_quota() {
    let mesh = TestMesh::new(4);
    drop(start_mesh(&mesh).await);
    let agent = mesh.start_device("device0");
    let key = nexmoor::agent::read_operator_key(&mesh.get_path("plan/daily.key")).unwrap();
    let client = agent.client.clone().with_acknowledgment_timeout(crate::harness::TIMEOUT);
    let acknowledge_later_quota = async {
        agent.wait_for_status(|status| !status.operator.pending_commands.is_empty()).await;
        agent.send_signal(rustix::process::Signal::STOP);
        let others = [1, 2, 3].map(|name| mesh.start_device(&format!("device{name}")));
        acknowledge_command(&mesh, &others[0], "set-parameter quota_m3=0", "daily");
        agent.send_signal(rustix::process::Signal::CONT);
        others
    };
    let (result, others) =
        tokio::join!(client.set_parameter(&key, "quota_m3", 100.0), acknowledge_later_quota);
    assert_eq!(others[0].wait_for_fresh_answer().await.parameters["quota_m3"], Some(0.0));
    assert!(matches!(result, Err(nexmoor::agent::ClientError::Refused { status: 409, .. })), "{result:?}");
}

#[tokio::test]
async fn an_agent_that_missed_a_fleet_change_does_not_resume_an_added_device() {
    let mesh = TestMesh::new(6);
    let mut agents = start_mesh(&mesh).await;
    agents.truncate(5);
    let first_address = mesh.plan.mesh.get_manifest().devices[0].address.as_deref().unwrap();
    let socket = std::net::UdpSocket::bind((first_address.split_once(':').unwrap().0, 0)).unwrap();
    for (name, rows) in [
        ("nodes.csv", format!("6,{}\n", socket.local_addr().unwrap())),
        ("links.csv", "6,0,0,1\n6,1,0,1\n".into()),
    ] {
        fs::write(mesh.get_path(name), fs::read_to_string(mesh.get_path(name)).unwrap() + &rows).unwrap();
    }
    drop(socket);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    agents.push(mesh.install_device("6", "device6"));
    mesh.update_manifest("plan", &agents, 2).await;
    acknowledge_command(&mesh, &agents[0], "suspend 6", "daily");
    // The neighbors of device 5 are paused until the command has read its status.
    [0, 4].into_iter().for_each(|index| agents[index].send_signal(rustix::process::Signal::STOP));
    let returned = mesh.start_device("device5");
    let command = format!("suspend 3 --key plan/daily.key --timeout-s 60 --agent {}", returned.address);
    let output = std::thread::scope(|scope| {
        let thread = scope.spawn(|| mesh.run_command(&command));
        std::thread::sleep(std::time::Duration::from_millis(500));
        [0, 4].into_iter().for_each(|index| agents[index].send_signal(rustix::process::Signal::CONT));
        thread.join().unwrap()
    });
    // On a slow machine, the agent may still be catching up when the command stops waiting.
    if String::from_utf8_lossy(&output.stderr).contains("out of contact") {
        returned.wait_for_status(|status| status.is_in_contact).await;
        acknowledge_command(&mesh, &returned, "suspend 3", "daily");
    }
    assert_eq!(json!(agents[0].wait_for_fresh_answer().await.suspended), json!([3, 6]), "{output:?}");
}

#[track_caller]
fn rotate_daily_key(mesh: &TestMesh, agent: &TestAgent, options: &str, expected_text: &str) {
    mesh.run_checked(&format!("rotate-key daily plan{options} --agent {}", agent.address), 0, expected_text);
}

#[tokio::test]
async fn a_rotation_reports_what_a_pending_one_drops() {
    let mesh = TestMesh::new(1);
    let agents = start_mesh(&mesh).await;
    acknowledge_command(&mesh, &agents[0], "set-parameter quota_m3=7", "daily");
    rotate_daily_key(&mesh, &agents[0], " --drop-parameters", "Retained parameters: none");
    rotate_daily_key(&mesh, &agents[0], "", "to be set again after the switch: quota_m3=7");
}

#[tokio::test]
async fn a_command_from_before_drop_parameters_is_not_replayed() {
    let mesh = TestMesh::new(1);
    let agents = start_mesh(&mesh).await;
    let log_id = agents[0].client.get_status().await.unwrap().log_id.unwrap();
    let command = format!("set-parameter quota_m3=7 --after-version 0 --log-id {log_id}");
    acknowledge_command(&mesh, &agents[0], &command, "operator");
    rotate_daily_key(&mesh, &agents[0], " --drop-parameters", "Retained parameters: none");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["quota_m3"], None);
    mesh.run_checked(
        &format!("{command} --key plan/operator.key --agent {}", agents[0].address),
        1,
        "is in force",
    );
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["quota_m3"], None);
}

#[tokio::test]
async fn a_replacement_keeps_a_suspension_that_was_acknowledged_during_a_rotation() {
    let mesh = TestMesh::new(4);
    let mut agents = start_mesh(&mesh).await;
    fs::copy(mesh.get_path("plan/daily.key"), mesh.get_path("plan/former.key")).unwrap();
    rotate_daily_key(&mesh, &agents[0], "", "Wrote manifest");
    acknowledge_command(&mesh, &agents[0], "suspend 3", "former");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(json!(agents[0].wait_for_fresh_answer().await.suspended), json!([3]));
    agents.pop();
    mesh.run_checked("plan . --out plan --replace 3", 0, "Replaced: 3");
    agents.push(mesh.install_device("3", "replacement3"));
    mesh.update_manifest("plan", &agents, 3).await;
    let suspended = json!(agents[0].wait_for_fresh_answer().await.suspended);
    assert_eq!(suspended, json!([3]), "the replaced device is resumed");
}

#[tokio::test]
async fn drop_parameters_without_an_agent_drops_the_quota() {
    let mesh = TestMesh::new(1);
    let mut agents = start_mesh(&mesh).await;
    let command = "set-parameter quota_m3=7";
    acknowledge_command(&mesh, &agents[0], command, "operator");
    agents[0].kill_process();
    rotate_daily_key(&mesh, &agents[0], " --drop-parameters", "Retained parameters: none");
    agents[0] = mesh.start_device("device0");
    mesh.update_manifest("plan", &agents, 2).await;
    let quota = agents[0].wait_for_fresh_answer().await.parameters["quota_m3"];
    assert_eq!(quota, None, "the dropped quota stays");
}

#[tokio::test]
async fn a_complete_list_of_devices_keeps_the_ignored_inputs() {
    let mesh = TestMesh::new(4);
    let agents = start_mesh(&mesh).await;
    for (command, expected) in [
        ("ignore-input 0 moisture", json!(["0:moisture"])),
        ("suspend 2", json!([2, "0:moisture"])),
        ("suspend --replace 3", json!([3, "0:moisture"])),
        ("resume --all", json!(["0:moisture"])),
    ] {
        acknowledge_command(&mesh, &agents[0], command, "daily");
        let status = agents[0].client.get_status().await.unwrap();
        assert_eq!(json!(status.operator.decided_suspension), expected, "{command}");
    }
}
