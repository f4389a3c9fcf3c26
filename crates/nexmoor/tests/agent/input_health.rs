//! Stale, refused, withdrawn and superseded inputs.

use nexmoor::agent::types::SubmissionReceipt;
use nexmoor_core::Reason;

use crate::harness::{TIMEOUT, TestMesh, assert_settled, has_problem};

#[tokio::test]
async fn missing_refused_and_stale_inputs_are_problems() {
    let mesh = TestMesh::with_settings(1, &[("period", "1s")]);
    let agent = mesh.start_agent(0);
    agent.wait_for_status(|status| has_problem(status, "no_input")).await;
    agent.submit_moisture(0.25).await;
    agent.post_json("/v1/input", r#"{"moisture": NaN}"#).assert_error(400, "invalid_json");
    agent.try_submit_moisture(-1.0).await.unwrap_err();
    let status = agent.wait_for_status(|status| has_problem(status, "input_stale")).await;
    assert!(status.input_age_s > Some(3.0) && has_problem(&status, "input_refused"));
    assert_eq!(status.refused_inputs.unwrap().count, 2);
    agent.submit_moisture(0.5).await;
    let status = agent.client.get_status().await.unwrap();
    assert_eq!(status.problems.len(), usize::from(status.input_age_s > Some(3.0)), "{status:#?}");
}

#[tokio::test]
async fn an_acknowledged_deletion_survives_the_loss_of_its_device() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.5, 2);
    let client = agents[0].client.clone().with_acknowledgment_timeout(TIMEOUT);
    assert_eq!(client.delete_input().await.unwrap().receipt, SubmissionReceipt::Acknowledged);
    agents[0].kill_process();
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.75, 1);
}

#[tokio::test]
async fn an_input_stops_counting_after_max_input_age() {
    let mesh = TestMesh::with_settings(3, &[("max_input_age", "6s")]);
    let agents = mesh.start_agents();
    agents[1].submit_moisture(0.0).await;
    agents[0].submit_moisture(0.25).await;
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.5, 2);
    agents[0].wait_for_status(|status| has_problem(status, "input_expired")).await;
    agents[1].submit_moisture(0.75).await;
    let answer = agents[0].wait_for_fresh_answer().await;
    assert_settled(&answer, 0.75, 1);
    assert_eq!((serde_json::json!(answer.dropped), answer.counted_input), (serde_json::json!([0]), None));
}

#[tokio::test]
async fn an_input_from_before_any_round_counts_after_a_restart_of_its_agent() {
    let mesh = TestMesh::with_settings(3, &[("max_input_age", "1h")]);
    mesh.start_agent(0).store_moisture(0.25);
    let agents = mesh.start_agents();
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.5, 2);
}

#[tokio::test]
async fn the_first_record_of_a_restarted_agent_states_the_measured_age_of_its_input() {
    let mesh = TestMesh::with_settings(5, &[("max_input_age", "1h"), ("period", "24h")]);
    mesh.start_agent(4).store_moisture(0.25);
    let agents = Vec::from_iter((0..4).map(|index| mesh.start_agent(index)));
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.75, 1);
    // The round of this boot is no full poll, which would get a second record.
    let agent = mesh.start_agent(4);
    let status = agent.wait_for_status(|status| status.answers[0].reason.is_none()).await;
    assert_settled(&status.answers[0], 0.5, 2);
}

#[tokio::test]
async fn a_narrowed_input_needs_an_option_and_is_listed_as_dropped() {
    let mesh = TestMesh::new(3);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    agents[1].submit_moisture(0.75).await;
    let workflow = std::fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    std::fs::write(mesh.get_path("workflow.toml"), workflow.replacen("maximum = 1", "maximum = 0.5", 1))
        .unwrap();
    mesh.run_checked("plan . --out plan", 1, "the maximum of moisture falls from 1.0 to 0.5 at device 0");
    mesh.run_checked("plan . --out plan --drop-inputs", 0, "Manifest version 2");
    mesh.update_manifest("plan", &agents, 2).await;
    let answer = agents[0].wait_for_fresh_answer().await;
    assert_settled(&answer, 0.25, 1);
    assert_eq!(serde_json::json!(answer.dropped), serde_json::json!([1]));
    agents[1].wait_for_status(|status| has_problem(status, "input_dropped")).await;
}

#[tokio::test]
async fn a_stored_input_on_an_old_disk_conflicts_with_the_acknowledged_one() {
    let mesh = TestMesh::new(4);
    mesh.start_agent(0).store_moisture(0.25);
    mesh.copy_directory("0/data", "snapshot");
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.75).await;
    agents[0].kill_process();
    agents[0] = mesh.start_device("0 --data-directory snapshot");
    let status = agents[0].wait_for_status(|status| has_problem(status, "input_conflict")).await;
    assert_eq!(
        (status.input.unwrap()["moisture"], status.answers[0].reason),
        (0.25, Some(Reason::InputConflict))
    );
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.75, 1);
    agents[0].submit_moisture(0.5).await;
    let answer = agents[0].wait_for_fresh_answer().await;
    assert_settled(&answer, 0.5, 1);
    assert_eq!((answer.counted_input.unwrap()["moisture"], answer.is_input_outdated), (0.5, false));
    assert!(!has_problem(&agents[0].client.get_status().await.unwrap(), "input_conflict"));
}

#[tokio::test]
async fn an_acknowledged_input_on_an_old_disk_yields_to_a_later_one() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    // The write of this input also makes the confirmation of the boot durable.
    agents[0].submit_moisture(0.125).await;
    agents[0].kill_process();
    mesh.copy_directory("0/data", "snapshot");
    agents[0] = mesh.start_agent(0);
    agents[0].submit_moisture(0.75).await;
    agents[0].kill_process();
    agents[0] = mesh.start_device("0 --data-directory snapshot");
    agents[0].wait_for_status(|status| has_problem(status, "input_superseded")).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.75, 1);
    agents[0].submit_moisture(0.5).await;
    assert!(!has_problem(&agents[0].client.get_status().await.unwrap(), "input_superseded"));
}

#[tokio::test]
async fn an_empty_or_damaged_disk_gives_a_202_only_once_a_restart_keeps_the_input() {
    for is_damaged in [false, true] {
        let mesh = TestMesh::new(4);
        mesh.start_agents()[0].submit_moisture(0.25).await;
        for entry in std::fs::read_dir(mesh.get_path("0/data")).unwrap() {
            let path = entry.unwrap().path();
            if path.is_file() {
                if is_damaged { std::fs::write(path, [7; 64]) } else { std::fs::remove_file(path) }.unwrap();
            }
        }
        for _ in 0..2 {
            let reply = mesh.start_agent(0).post_json("/v1/input?timeout_s=0", r#"{"moisture": 0.5}"#);
            reply.assert_error(503, "not_started");
        }
        let mut agents = mesh.start_agents();
        agents[0].wait_for_status(|status| !status.is_catching_up).await;
        agents.truncate(1);
        agents[0].store_moisture(0.75);
        drop(agents);
        assert_settled(&mesh.start_agents()[0].wait_for_fresh_answer().await, 0.75, 1);
    }
}
