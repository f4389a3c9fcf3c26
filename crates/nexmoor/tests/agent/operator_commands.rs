//! An operator command replaces only the value that its author saw.

use std::fs;

use nexmoor::agent::ClientError;
use nexmoor::agent::types::SubmissionReceipt;
use serde_json::json;

use crate::harness::{TIMEOUT, TestAgent, TestMesh, has_problem};

async fn get_quota(agent: &TestAgent) -> Option<f64> {
    agent.wait_for_fresh_answer().await.parameters["quota_m3"]
}

/// Device 0 misses the command that sets the quota to `decided_quota`. Then it runs alone, and the others are stopped.
async fn isolate_outdated_agent(mesh: &TestMesh, decided_quota: f64) -> TestAgent {
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.5).await;
    agents[0].kill_process();
    let client = agents[2].client.clone().with_acknowledgment_timeout(TIMEOUT);
    let report = client.set_parameter(&mesh.plan.operator_key, "quota_m3", decided_quota).await.unwrap();
    assert_eq!(report.receipt, SubmissionReceipt::Acknowledged);
    drop(agents);
    mesh.start_agent(0)
}

/// Starts the other agents once `agent` has stored a quota.
async fn heal_mesh(mesh: &TestMesh, agent: &TestAgent) -> [TestAgent; 3] {
    agent.wait_for_status(|status| !status.operator.pending_commands.is_empty()).await;
    [1, 2, 3].map(|index| mesh.start_agent(index))
}

#[tokio::test]
async fn a_client_of_an_outdated_agent_is_refused_once_and_then_its_quota_is_used() {
    for (decided_quota, outdated_quota) in [(18.0, 2.0), (2.0, 18.0)] {
        let mesh = TestMesh::new(4);
        let agent = isolate_outdated_agent(&mesh, decided_quota).await;
        let client = agent.client.clone().with_acknowledgment_timeout(TIMEOUT);
        let submission = client.set_parameter(&mesh.plan.operator_key, "quota_m3", outdated_quota);
        let (result, others) = tokio::join!(submission, heal_mesh(&mesh, &agent));
        // No agent can tell whether the other quota was acknowledged before this call or during it.
        let Err(ClientError::Refused { status: 409, report }) = result else { panic!("{result:?}") };
        assert_eq!(report.code, "stale_version");
        assert_eq!([get_quota(&agent).await, get_quota(&others[1]).await], [Some(decided_quota); 2]);
        let result = client.set_parameter(&mesh.plan.operator_key, "quota_m3", outdated_quota).await;
        assert_eq!(result.unwrap().receipt, SubmissionReceipt::Acknowledged);
        drop(agent);
        assert_eq!(get_quota(&others[1]).await, Some(outdated_quota));
    }
}

#[tokio::test]
async fn quotas_that_a_cut_off_agent_has_stored_override_no_later_acknowledged_one() {
    let mesh = TestMesh::new(4);
    mesh.start_agents()[0].submit_moisture(0.5).await;
    let agent = mesh.start_agent(0);
    let options = format!("--key operator.key --no-wait --agent {}", agent.address);
    mesh.run_checked(&format!("set-parameter quota_m3=90 {options}"), 0, "not yet acknowledged");
    mesh.run_checked(&format!("status --agent {}", agent.address), 3, "pending commands: quota_m3=90");
    mesh.run_checked(&format!("set-parameter quota_m3=100 {options}"), 0, "not yet acknowledged");
    drop(agent);
    let others = [1, 2, 3].map(|index| mesh.start_agent(index));
    let command =
        format!("set-parameter quota_m3=0 --key operator.key --timeout-s 60 --agent {}", others[0].address);
    mesh.run_checked(&command, 0, "saved");
    let agent = mesh.start_agent(0);
    agent.wait_for_status(|status| has_problem(status, "command_refused")).await;
    assert_eq!([get_quota(&agent).await, get_quota(&others[1]).await], [Some(0.0); 2]);
}

#[tokio::test]
async fn a_quota_that_is_corrected_during_an_outage_never_takes_effect() {
    let mesh = TestMesh::new(4);
    mesh.start_agents()[0].submit_moisture(0.5).await;
    let mut agents = Vec::from([0, 1].map(|index| mesh.start_agent(index)));
    let set_quota = |agent: &TestAgent, quota| {
        let command =
            format!("set-parameter quota_m3={quota} --key operator.key --no-wait --agent {}", agent.address);
        mesh.run_checked(&command, 0, "not yet acknowledged");
    };
    set_quota(&agents[0], 800);
    agents[1].wait_for_status(|status| !status.operator.pending_commands.is_empty()).await;
    set_quota(&agents[1], 8);
    agents[0].wait_for_status(|status| status.operator.pending_commands[0].revision == 1).await;
    agents.extend([2, 3].map(|index| mesh.start_agent(index)));
    let status = agents[0].wait_for_status(|status| has_problem(status, "command_refused")).await;
    assert_eq!(json!(status.operator.refused_commands), json!([{"name": "quota_m3", "value": 800.0}]));
    assert_eq!(get_quota(&agents[3]).await, Some(8.0));
}

#[tokio::test]
async fn offline_commands_replace_only_the_versions_that_they_name() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.5).await;
    mesh.run_checked("set-parameter quota_m3=7 --key operator.key --sign-only", 2, "--after-version");
    let log_id = agents[0].client.get_status().await.unwrap().log_id.unwrap();
    let sign_body = |command: &str| {
        let output = mesh.run_command(&format!(
            "{command} --key operator.key --sign-only --after-version 0 --log-id {log_id}"
        ));
        String::from_utf8(output.stdout).unwrap()
    };
    for (path, first, second) in [
        ("/v1/parameters", "set-parameter quota_m3=7", "set-parameter --default quota_m3"),
        ("/v1/suspension", "suspend --replace 2", "resume --all"),
    ] {
        for _ in 0..2 {
            assert_eq!(agents[0].post_json(path, &sign_body(first)).status, 200);
        }
        agents[0].post_json(path, &sign_body(second)).assert_error(409, "stale_version");
    }
    let answer = agents[1].wait_for_fresh_answer().await;
    assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (Some(7.0), json!([2])));
}

fn write_cap_default(mesh: &TestMesh, workflow: &str, default: u32) {
    let parameter = format!("\n[[parameter]]\nname = \"cap_m3\"\nminimum = 0\ndefault = {default}\n");
    fs::write(mesh.get_path("workflow.toml"), format!("{workflow}{parameter}")).unwrap();
}

#[tokio::test]
async fn a_changed_default_that_a_decided_value_overrides_is_refused() {
    let mesh = TestMesh::new(1);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    write_cap_default(&mesh, &workflow, 9);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.5).await;
    let agent_option = format!("--agent {}", agents[0].address);
    mesh.run_checked(&format!("set-parameter cap_m3=7 --key plan/daily.key {agent_option}"), 0, "saved");
    write_cap_default(&mesh, &workflow, 1);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.run_checked(&format!("update-manifest plan {agent_option}"), 1, "cap_m3 would stay 7 instead of 1");
    mesh.run_checked(
        &format!("rotate-key operator plan {agent_option}"),
        1,
        "cap_m3 would stay 7 instead of 1",
    );
    mesh.run_checked(
        &format!("set-parameter --default cap_m3 --key plan/daily.key {agent_option}"),
        0,
        "saved",
    );
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["cap_m3"], Some(1.0));
}

/// Returns a mesh with the quota 2, the default cap 9 and device 3 suspended, in which only the disk of device 0 has
/// survived. The epoch is planned.
async fn plan_epoch_after_loss() -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(4);
    write_cap_default(&mesh, &fs::read_to_string(mesh.get_path("workflow.toml")).unwrap(), 9);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    for command in ["set-parameter quota_m3=2", "suspend 3"] {
        mesh.run_checked(
            &format!("{command} --key plan/daily.key --timeout-s 60 --agent {}", agents[0].address),
            0,
            "saved",
        );
    }
    agents.truncate(1);
    for name in 1..4 {
        fs::remove_dir_all(mesh.get_path(&format!("device{name}/data"))).unwrap();
        agents.push(mesh.start_device(&format!("device{name}")));
    }
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    (mesh, agents)
}

#[tokio::test]
async fn after_an_epoch_answers_are_partial_until_the_printed_values_are_signed_again() {
    let (mesh, agents) = plan_epoch_after_loss().await;
    let command = format!("update-manifest plan --agent {}", agents[0].address);
    mesh.run_checked(&command, 0, "had last seen: quota_m3=2, cap_m3 unset, suspended 3");
    mesh.start_mesh("plan", &agents[0]);
    let status =
        agents[0].wait_for_status(|status| json!(status.answers[0].reason) == "unknown_values").await;
    assert_eq!(json!(status.answers[0].parameters), json!({"quota_m3": null, "cap_m3": null}));
    assert!(has_problem(&status, "unknown_values"));
    let options = format!("--key plan/daily.key --agent {}", agents[0].address);
    mesh.run_checked(&format!("suspend 2 {options}"), 1, "unknown since the epoch");
    mesh.run_checked(&format!("{command} --keep-values"), 0, "signed and in force: quota_m3=2");
    let answer = agents[1].wait_for_fresh_answer().await;
    assert_eq!(json!([answer.parameters, answer.suspended]), json!([{"quota_m3": 2.0, "cap_m3": 9.0}, [3]]));
}

#[tokio::test]
async fn keep_values_does_not_undo_a_quota_that_was_stored_while_the_log_stalled() {
    let (mesh, agents) = plan_epoch_after_loss().await;
    let agent_option = format!("--agent {}", agents[0].address);
    let set_quota = format!("set-parameter quota_m3=0 --key plan/daily.key {agent_option}");
    mesh.run_checked(&format!("{set_quota} --no-wait"), 0, "not yet acknowledged");
    mesh.run_checked(&format!("update-manifest plan {agent_option}"), 0, "are unknown");
    mesh.start_mesh("plan", &agents[0]);
    let keep_values = format!("update-manifest plan --keep-values {agent_option}");
    mesh.run_checked(
        &keep_values,
        1,
        "quota_m3=2, but a command that no round has taken asks for quota_m3=0",
    );
    mesh.run_checked(&format!("{set_quota} --timeout-s 60"), 0, "saved");
    mesh.run_checked(&keep_values, 0, "signed and in force: cap_m3 unset, suspended 3");
    assert_eq!(get_quota(&agents[1]).await, Some(0.0));
}

#[tokio::test]
async fn keep_values_does_not_override_a_default_that_the_epoch_changes() {
    let mesh = TestMesh::new(1);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    write_cap_default(&mesh, &workflow, 9);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.5).await;
    let agent_option = format!("--agent {}", agents[0].address);
    let set_parameter = |arguments: &str| {
        mesh.run_checked(
            &format!("set-parameter {arguments} --key plan/daily.key {agent_option}"),
            0,
            "saved",
        );
    };
    let keep_values = format!("update-manifest plan --keep-values {agent_option}");
    set_parameter("cap_m3=7");
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.run_checked(&keep_values, 0, "no value is unknown");
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["cap_m3"], Some(7.0));
    mesh.run_checked(
        &keep_values.replace("--keep-values", "--reset-values"),
        1,
        "has left these in force: cap_m3;",
    );
    write_cap_default(&mesh, &workflow, 1);
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.run_checked(&keep_values, 1, "cap_m3 would stay 7 instead of 1");
    set_parameter("--default cap_m3");
    mesh.run_checked(&keep_values, 0, "no value is unknown");
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["cap_m3"], Some(1.0));
}

/// The submission compares no value that is already unknown, so only `--keep-values` can refuse it.
#[tokio::test]
async fn keep_values_does_not_override_a_default_that_has_changed_while_the_value_was_unknown() {
    let mesh = TestMesh::new(4);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    write_cap_default(&mesh, &workflow, 9);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.5).await;
    let address = agents[0].address;
    let run_at_agent = |command: &str, expected_code, expected_text| {
        mesh.run_checked(&format!("{command} --agent {address}"), expected_code, expected_text);
    };
    run_at_agent("set-parameter cap_m3=7 --key plan/daily.key --timeout-s 60", 0, "saved");
    agents.pop();
    mesh.run_checked("plan . --out plan --new-epoch --lost 3", 0, "New epoch");
    run_at_agent("update-manifest plan", 0, "is stored");
    agents[0].wait_for_status(|status| json!(status.answers[0].reason) == "unknown_values").await;
    write_cap_default(&mesh, &workflow, 1);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    run_at_agent("update-manifest plan --keep-values", 1, "cap_m3=7, but it would override a default");
    run_at_agent("set-parameter --default cap_m3 --key plan/daily.key --timeout-s 60", 0, "saved");
    run_at_agent("update-manifest plan --keep-values", 0, "signed and in force");
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["cap_m3"], Some(1.0));
}

#[tokio::test]
async fn reset_values_signs_the_defaults_of_the_values_that_are_still_unknown() {
    let (mesh, agents) = plan_epoch_after_loss().await;
    let agent_option = format!("--agent {}", agents[1].address);
    mesh.run_checked(&format!("update-manifest plan --wait {agent_option}"), 0, "are unknown");
    mesh.start_mesh("plan", &agents[1]);
    mesh.run_checked(
        &format!("set-parameter quota_m3=5 --key plan/daily.key --timeout-s 60 {agent_option}"),
        0,
        "saved",
    );
    let expected_text = "signed and in force: cap_m3 unset, no suspended device";
    mesh.run_checked(&format!("update-manifest plan --reset-values {agent_option}"), 0, expected_text);
    let answer = agents[0].wait_for_fresh_answer().await;
    assert_eq!(json!([answer.parameters, answer.suspended]), json!([{"quota_m3": 5.0, "cap_m3": 9.0}, []]));
}

#[tokio::test]
async fn keep_values_guesses_nothing_at_an_agent_whose_disk_was_emptied() {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    let command = format!("set-parameter quota_m3=2 --key plan/daily.key --agent {}", agents[0].address);
    mesh.run_checked(&command, 0, "saved");
    drop(agents);
    fs::remove_dir_all(mesh.get_path("device0/data")).unwrap();
    let agent = mesh.start_device("device0");
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    let command = format!("update-manifest plan --agent {}", agent.address);
    mesh.run_checked(&command, 0, "This agent has not seen them");
    mesh.start_mesh("plan", &agent);
    mesh.run_checked(&format!("{command} --keep-values"), 1, "has not seen the last value of quota_m3");
    assert_eq!(agent.client.get_status().await.unwrap().operator.unknown_parameters, ["quota_m3"]);
}
