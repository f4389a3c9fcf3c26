//! A local write acknowledges an input only while the mesh runs without replicas.

use std::fs;

use crate::harness::{TestAgent, TestMesh, assert_settled};

fn post_input(agent: &TestAgent) -> u16 {
    agent.post_json("/v1/input?timeout_s=1", r#"{"moisture": 0.5}"#).status
}

#[tokio::test]
async fn the_status_acknowledges_no_input_under_an_undecided_plan_without_replicas() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    agents.truncate(1);
    mesh.run_checked("plan . --out plan --set input_replicas=0", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(post_input(&agents[0]), 202);
    let status = agents[0].client.get_status().await.unwrap();
    assert_ne!(status.stored_version, status.acknowledged_version);
}

fn install_without_replicas(mesh: &TestMesh) -> [TestAgent; 3] {
    mesh.run_checked("plan . --out plan --set input_replicas=0", 0, "Wrote plan");
    [0, 1, 2].map(|name| mesh.install_device(&name.to_string(), &format!("device{name}")))
}

#[tokio::test]
async fn a_new_device_acknowledges_nothing_before_the_switch() {
    let mesh = TestMesh::new(4);
    let plan = "plan . --out plan --set input_replicas=0";
    mesh.run_checked(plan, 0, "Wrote plan");
    let mut agents = ["0", "1", "2", "3"].map(|name| mesh.install_device(name, &format!("device{name}")));
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents[3].kill_process();
    mesh.run_checked(&format!("{plan} --replace 3"), 0, "Replaced: 3");
    agents[3] = mesh.install_device("3", "replacement3");
    assert_eq!(post_input(&agents[3]), 202);
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.375, 2);
    agents[3].submit_moisture(0.5).await;
}

#[test]
fn a_device_of_the_first_plan_acknowledges_alone_if_it_is_installed_from_a_later_one() {
    // Of 20 devices, some are outside the first council.
    for (device_count, options) in [(20, ""), (4, " --replace 0")] {
        let mesh = TestMesh::new(device_count);
        let plan = "plan . --out plan --set input_replicas=0";
        mesh.run_checked(plan, 0, "Wrote plan");
        mesh.run_checked(&format!("{plan}{options}"), 0, "Manifest version 2");
        for name in 1..device_count {
            let agent = mesh.install_device(&name.to_string(), &format!("device{name}"));
            let reply = agent.post_json("/v1/input?timeout_s=10", r#"{"moisture": 0.5}"#);
            assert_eq!(reply.status, 200, "device {name} of {device_count}");
        }
    }
}

/// Returns a stopped mesh that has changed to replicas. `copy0` holds the data directory of device 0 before that change.
async fn change_to_replicas() -> TestMesh {
    let mesh = TestMesh::new(3);
    let agents = install_without_replicas(&mesh);
    agents[0].wait_for_status(|status| !status.is_catching_up).await;
    agents[0].submit_moisture(0.25).await;
    mesh.copy_directory("device0/data", "copy0");
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    mesh
}

#[tokio::test]
async fn a_wiped_device_acknowledges_nothing_under_its_installed_plan_without_replicas() {
    let mesh = change_to_replicas().await;
    fs::remove_dir_all(mesh.get_path("device0/data")).unwrap();
    for _ in 0..2 {
        let status = post_input(&mesh.start_device("device0"));
        assert_eq!(status, 503, "the installed manifest acknowledged the input");
    }
}

#[tokio::test]
async fn a_device_with_a_damaged_manifest_acknowledges_nothing_under_its_installed_plan_without_replicas() {
    let mesh = change_to_replicas().await;
    mesh.start_device("device0").store_moisture(0.25);
    fs::write(mesh.get_path("device0/data/manifest.bin"), "damaged").unwrap();
    let status = post_input(&mesh.start_device("device0"));
    assert_eq!(status, 202, "the installed manifest acknowledged the input");
}

#[tokio::test]
async fn a_wiped_device_acknowledges_locally_once_a_round_has_confirmed_it() {
    let mesh = TestMesh::with_settings(4, &[("input_replicas", "0")]);
    let mut agents = mesh.start_agents();
    for agent in &agents {
        agent.wait_for_status(|status| !status.is_catching_up).await;
    }
    agents[0].kill_process();
    fs::remove_dir_all(mesh.get_path("0/data")).unwrap();
    agents[0] = mesh.start_agent(0);
    agents[0].submit_moisture(0.25).await;
    agents.truncate(1);
    assert_eq!(post_input(&agents[0]), 200);
    agents.clear();
    assert_eq!(post_input(&mesh.start_agent(0)), 200);
}

/// See `journal/bugs/rounds/wiped_device_acknowledges_locally.md`.
#[tokio::test]
#[should_panic(expected = "the installed manifest acknowledged the input")]
async fn known_issue_a_restored_device_acknowledges_under_its_installed_plan_without_replicas() {
    let mesh = change_to_replicas().await;
    fs::remove_dir_all(mesh.get_path("device0/data")).unwrap();
    mesh.copy_directory("copy0", "device0/data");
    let status = post_input(&mesh.start_device("device0"));
    assert_eq!(status, 202, "the installed manifest acknowledged the input");
}
