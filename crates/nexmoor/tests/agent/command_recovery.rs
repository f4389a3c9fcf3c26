//! The survivors of a recovery know the acknowledged values, which the operator signs again.

use std::fs;

use serde_json::json;

use crate::harness::{TestAgent, TestMesh};

/// Submits an input at every agent, and returns the parameter `name` of the next settled round.
async fn fetch_parameter(agents: &[TestAgent], name: &str) -> Option<f64> {
    for agent in agents {
        agent.submit_moisture(0.25).await;
    }
    agents[0].wait_for_fresh_answer().await.parameters[name]
}

#[tokio::test]
async fn a_cap_survives_an_unsubmitted_removal_and_a_new_epoch() {
    let mesh = TestMesh::new(4);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let cap_parameter = "\n[[parameter]]\nname = \"cap_m3\"\nminimum = 0\ndefault = 9\n";
    let write_workflow = |suffix| fs::write(mesh.get_path("workflow.toml"), format!("{workflow}{suffix}"));
    write_workflow(cap_parameter).unwrap();
    let mut agents = mesh.install_devices();
    let command = "set-parameter cap_m3=1 --key plan/daily.key --timeout-s 60";
    mesh.run_checked(&format!("{command} --agent {}", agents[0].address), 0, "saved");
    for suffix in ["", cap_parameter] {
        write_workflow(suffix).unwrap();
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    }
    mesh.update_manifest("plan", &agents, 3).await;
    assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
    agents.truncate(1);
    for name in 1..4 {
        fs::remove_dir_all(mesh.get_path(&format!("device{name}/data"))).unwrap();
        agents.push(mesh.start_device(&format!("device{name}")));
    }
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 4).await;
    assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
}

#[tokio::test]
async fn replacing_a_quorum_keeps_a_quota_that_was_set_during_a_rotation() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    let address = agents[0].address;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, None);
    agents[0].wait_for_status(|status| status.is_in_contact && !status.is_catching_up).await;
    mesh.run_checked(&format!("rotate-key daily plan --agent {address}"), 0, "Wrote manifest");
    let command = "set-parameter quota_m3=2 --key plan/archive/1/daily.key --timeout-s 60";
    mesh.run_checked(&format!("{command} --agent {address}"), 0, "saved");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(2.0));
    agents.truncate(1);
    mesh.run_checked("plan . --out plan --replace 1 --replace 2 --replace 3 --new-epoch", 0, "Replaced");
    agents.extend(["1", "2", "3"].map(|name| mesh.install_device(name, &format!("replacement{name}"))));
    mesh.update_manifest("plan", &agents, 3).await;
    let quota = fetch_parameter(&agents, "quota_m3").await;
    assert_eq!(quota, Some(2.0), "the quota is lost");
}

#[track_caller]
fn acknowledge_command(mesh: &TestMesh, agent: &TestAgent, command: &str, key_path: &str) {
    mesh.run_checked(
        &format!("{command} --key {key_path} --timeout-s 60 --agent {}", agent.address),
        0,
        "saved",
    );
}

#[tokio::test]
async fn an_epoch_keeps_the_values_of_a_key_that_the_rotated_backup_lacks() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    let address = agents[0].address;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, None);
    mesh.copy_directory("plan", "backup");
    mesh.run_checked(&format!("rotate-key daily plan --agent {address}"), 0, "Wrote manifest");
    mesh.update_manifest("plan", &agents, 2).await;
    acknowledge_command(&mesh, &agents[0], "set-parameter quota_m3=2", "plan/daily.key");
    agents[0].wait_for_fresh_answer().await;
    let rotation = format!("rotate-key operator backup --agent {address}");
    mesh.run_checked(&rotation, 0, "Retained parameters: quota_m3=2");
    acknowledge_command(&mesh, &agents[0], "suspend 3", "plan/daily.key");
    mesh.update_manifest("backup", &agents, 100_001).await;
    agents[0].wait_for_fresh_answer().await;
    agents.truncate(1);
    for name in 1..4 {
        fs::remove_dir_all(mesh.get_path(&format!("device{name}/data"))).unwrap();
        agents.push(mesh.start_device(&format!("device{name}")));
    }
    mesh.run_checked("plan . --out backup --new-epoch", 0, "New epoch");
    mesh.update_manifest("backup", &agents, 100_002).await;
    let quota = fetch_parameter(&agents, "quota_m3").await;
    let suspended = agents[0].wait_for_fresh_answer().await.suspended;
    assert_eq!((quota, json!(suspended)), (Some(2.0), json!([3])));
}

#[tokio::test]
async fn a_superseded_quota_does_not_return_after_its_range_is_narrowed() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    acknowledge_command(&mesh, &agents[3], "set-parameter quota_m3=5", "plan/daily.key");
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(5.0));
    agents.truncate(3);
    acknowledge_command(&mesh, &agents[0], "set-parameter quota_m3=15", "plan/daily.key");
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let narrowed = workflow.replace("\"quota_m3\"\n", "\"quota_m3\"\nmaximum = 10\ndefault = 1\n");
    fs::write(mesh.get_path("workflow.toml"), narrowed).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(1.0));
    agents.push(mesh.start_device("device3"));
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(1.0));
}

#[tokio::test]
async fn a_plan_from_a_backup_drops_no_parameter_that_the_backup_lacks() {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    mesh.copy_directory("plan", "backup");
    (0..2).for_each(|_| mesh.run_checked("plan . --out backup", 0, "Wrote backup"));
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    fs::write(mesh.get_path("workflow.toml"), workflow + "[[parameter]]\nname = 'cap_m3'\n").unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    agents[0].submit_moisture(0.25).await;
    mesh.update_manifest("plan", &agents, 2).await;
    acknowledge_command(&mesh, &agents[0], "set-parameter cap_m3=1", "plan/daily.key");
    mesh.run_checked(
        &format!("update-manifest backup --agent {}", agents[0].address),
        1,
        "does not descend from version",
    );
    assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
}

#[tokio::test]
async fn a_backup_with_an_epoch_or_a_narrowing_drops_no_parameter_that_it_lacks() {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    let address = agents[0].address;
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let narrowed = workflow.replace("\"quota_m3\"\n", "\"quota_m3\"\nmaximum = 10\n");
    for (backup, option, text) in [("epoch", " --new-epoch", &workflow), ("narrowed", "", &narrowed)] {
        mesh.copy_directory("plan", backup);
        fs::write(mesh.get_path("workflow.toml"), text).unwrap();
        (0..2).for_each(|_| mesh.run_checked(&format!("plan . --out {backup}{option}"), 0, "Wrote"));
    }
    fs::write(mesh.get_path("workflow.toml"), workflow + "[[parameter]]\nname = 'cap_m3'\n").unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    agents[0].submit_moisture(0.25).await;
    mesh.update_manifest("plan", &agents, 2).await;
    acknowledge_command(&mesh, &agents[0], "set-parameter cap_m3=1", "plan/daily.key");
    for backup in ["epoch", "narrowed"] {
        mesh.run_checked(
            &format!("update-manifest {backup} --agent {address}"),
            1,
            "does not descend from version",
        );
        mesh.run_checked(
            &format!("rotate-key operator {backup} --agent {address}"),
            1,
            "would remove cap_m3=1",
        );
        assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
    }
}

/// Devices 0 and 1 are off while the quota is acknowledged, and the rotation takes effect only with the epoch.
#[tokio::test]
async fn an_epoch_keeps_a_quota_of_a_former_key_that_one_of_three_devices_holds() {
    let mesh = TestMesh::new(9);
    let mut agents = mesh.install_devices();
    acknowledge_command(&mesh, &agents[2], "set-parameter quota_m3=15", "plan/daily.key");
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(15.0));
    mesh.run_checked(&format!("rotate-key daily plan --agent {}", agents[2].address), 0, "Wrote manifest");
    agents[..2].iter_mut().for_each(TestAgent::kill_process);
    acknowledge_command(&mesh, &agents[2], "set-parameter quota_m3=2", "plan/archive/1/daily.key");
    agents.truncate(3);
    mesh.run_checked("plan . --out plan --new-epoch --lost 3 4 5 6 7 8", 0, "New epoch");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[2].address), 0, "");
    agents[2].wait_for_status(|status| status.manifest_version == 3).await;
    (0..2).for_each(|name| agents[name] = mesh.start_device(&format!("device{name}")));
    agents[2].submit_moisture(0.25).await;
    mesh.sign_unknown_values("plan", &agents).await;
    acknowledge_command(&mesh, &agents[2], "suspend 3 4 5 6 7 8", "plan/daily.key");
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(2.0));
}
