//! `nexmoor suspend` and `nexmoor resume`.

use nexmoor::Reason;
use nexmoor::agent::types::WaitOptions;
use serde_json::json;

use crate::harness::{TestMesh, assert_settled, has_problem};

#[tokio::test]
async fn suspending_a_missing_device_lets_the_others_settle() {
    let mesh = TestMesh::with_settings(4, &[("input_replicas", "0")]);
    let mut agents = mesh.start_agents();
    agents[2].submit_moisture(0.75).await;
    agents[0].wait_for_fresh_answer().await;
    agents[2].kill_process();
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_status(|status| status.answers[0].reason == Some(Reason::MissingDevices)).await;
    let options = format!("--key operator.key --timeout-s 60 --agent {}", agents[0].address);
    mesh.run_checked(&format!("suspend 2 {options}"), 0, "suspended devices: 2\n");
    let answer = agents[0].client.wait_for_answer("mean", WaitOptions::default()).await.unwrap();
    assert_settled(&answer, 0.25, 1);
    assert_eq!(json!(answer.suspended), json!([2]));
    agents[2] = mesh.start_agent(2);
    agents[2].wait_for_status(|status| has_problem(status, "suspended")).await;
    mesh.run_checked(&format!("resume 2 {options}"), 0, "suspended devices: none\n");
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.5, 2);
}

#[tokio::test]
async fn suspensions_of_farms_and_devices_accumulate_and_survive_a_key_rotation() {
    let mesh = TestMesh::new(9);
    let nodes = std::fs::read_to_string(mesh.get_path("nodes.csv")).unwrap();
    let farms = ["farm", "South", "North", "north"].into_iter().chain(std::iter::repeat("South"));
    let lines: String = nodes.lines().zip(farms).map(|(line, farm)| format!("{line},{farm}\n")).collect();
    std::fs::write(mesh.get_path("nodes.csv"), lines).unwrap();
    let agents = mesh.install_devices();
    for (agent, moisture) in agents.iter().zip([0.25, 1.0, 0.75, 1.0]) {
        agent.submit_moisture(moisture).await;
    }
    let options = format!("--key plan/daily.key --timeout-s 60 --agent {}", agents[0].address);
    mesh.run_checked(&format!("suspend 17 {options}"), 1, "no device named \"17\"");
    mesh.run_checked(&format!("suspend --farm East {options}"), 1, "no farm named \"East\"");
    mesh.run_checked(&format!("suspend 0 --key operator.key --agent {}", agents[0].address), 1, "not signed");
    mesh.run_checked(&format!("suspend --farm NORTH {options}"), 0, "suspended devices: 1, 2\n");
    mesh.run_checked(&format!("suspend 3 {options}"), 0, "suspended devices: 1, 2, 3\n");
    mesh.run_checked(&format!("resume 2 {options}"), 0, "suspended devices: 1, 3\n");
    assert_settled(&agents[5].wait_for_fresh_answer().await, 0.5, 2);
    mesh.run_checked(&format!("rotate-key daily plan --agent {}", agents[0].address), 0, "suspended: 1, 3\n");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[5].wait_for_fresh_answer().await, 0.5, 2);
}

#[test]
fn the_list_of_an_agent_out_of_contact_is_signed_only_with_force() {
    let mesh = TestMesh::new(3);
    let agent = mesh.start_agent(0);
    let command_line = format!("suspend 1 --key operator.key --timeout-s 0.1 --agent {}", agent.address);
    mesh.run_checked(&command_line, 1, "may be out of date");
    mesh.run_checked(&format!("{command_line} --force"), 3, "not yet acknowledged");
}

#[tokio::test]
async fn a_list_with_a_name_that_is_no_device_is_refused() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    agent.submit_moisture(0.5).await;
    let error = agent.client.set_suspension(&mesh.plan.operator_key, &["00".into()]).await.unwrap_err();
    assert_eq!(error.to_string(), "the mesh has no device named \"00\"");
    assert!(agent.client.get_status().await.unwrap().operator.suspension.is_none());
}
