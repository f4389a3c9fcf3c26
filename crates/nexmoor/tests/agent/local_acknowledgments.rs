//! A local write acknowledges an input only while the mesh runs without replicas.

use std::fs;

use crate::harness::{TestAgent, TestMesh};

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

#[tokio::test]
#[should_panic(expected = "the installed manifest acknowledged the input")]
async fn known_issue_a_wiped_device_acknowledges_under_its_installed_plan_without_replicas() {
    let mesh = TestMesh::new(3);
    mesh.run_checked("plan . --out plan --set input_replicas=0", 0, "Wrote plan");
    let agents = [0, 1, 2].map(|name| mesh.install_device(&name.to_string(), &format!("device{name}")));
    agents[0].wait_for_status(|status| !status.is_catching_up).await;
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    drop(agents);
    fs::remove_dir_all(mesh.get_path("device0/data")).unwrap();
    assert_eq!(
        post_input(&mesh.start_device("device0")),
        202,
        "the installed manifest acknowledged the input"
    );
}
