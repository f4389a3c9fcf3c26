use nexmoor::agent::types::{CommandRequest, SubmissionReceipt};
use nexmoor::command::{Assignment, OperatorCommand};
use nexmoor::crypto::SigningKey;

use crate::harness::{TestAgent, TestMesh, assert_settled};

#[tokio::test]
async fn an_invalid_input_names_the_field_and_keeps_the_previous_input() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    agent.submit_moisture(0.25).await;
    let cases = [
        (r#"{"moisture": 31}"#, "out_of_range", "moisture", "from 0 to 1. If 31 is in percent"),
        (r#"{"moisture": "31%"}"#, "not_a_number", "moisture", "in percent by 100"),
        (r#"{"moisture": -0.5}"#, "out_of_range", "moisture", "from 0 to 1"),
        (r#"{"moisture": 101}"#, "out_of_range", "moisture", "from 0 to 1"),
        (r#"{"moisture": null}"#, "not_a_number", "moisture", "from 0 to 1"),
        (r#"{"moisture": "0.3"}"#, "not_a_number", "moisture", "from 0 to 1"),
        (r#"{}"#, "missing_field", "moisture", "is missing"),
        (r#"{"moisture": 0.3, "moist": 1}"#, "unknown_field", "moist", "each of: moisture"),
    ];
    for (body, code, field, expected_text) in cases {
        let response = agent.post_json("/v1/input", body);
        response.assert_error(422, code);
        assert_eq!(response.parse_body()["field"], field);
        assert!(response.body.contains(expected_text), "{response:?}");
        assert_eq!(response.body.contains("percent"), body.contains("31"));
    }
    for body in ["", "{", r#"{"moisture": NaN}"#, r#"{"moisture": 1e999}"#] {
        agent.post_json("/v1/input", body).assert_error(400, "invalid_json");
    }
    agent.post_json("/v1/input", "[0.3]").assert_error(422, "invalid_json");
    assert_settled(&agent.wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_parameter_needs_the_operator_signature_and_the_decided_version() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    let log_id = fetch_log_id(&agents[0]).await;
    let post_parameter = |key: &SigningKey, name, version, value| {
        agents[0].post_json("/v1/parameters", &build_body(key, log_id, name, version, value))
    };
    let key = &mesh.plan.operator_key;
    assert_eq!(post_parameter(key, "quota_m3", 0, 1800.1).status, 200);
    post_parameter(key, "quota_m3", 0, 1.0).assert_error(409, "stale_version");
    let other_log = build_body(key, nexmoor::LogId(Default::default()), "quota_m3", 0, 1.0);
    agents[0].post_json("/v1/parameters", &other_log).assert_error(409, "other_log");
    post_parameter(key, "quota_m3", 6, -1.0).assert_error(422, "out_of_range");
    post_parameter(key, "quota", 6, 1.0).assert_error(422, "unknown_parameter");
    post_parameter(&SigningKey::from_bytes(&[1; 32]), "quota_m3", 6, 1.0).assert_error(403, "bad_signature");
    agents[1].submit_moisture(0.5).await;
    assert_eq!(agents[2].wait_for_fresh_answer().await.parameters["quota_m3"], Some(1800.1));
}

#[tokio::test]
async fn an_agent_holds_one_pending_command_for_a_parameter() {
    let mesh = TestMesh::new(3);
    mesh.start_agents()[0].submit_moisture(0.5).await;
    let agent = mesh.start_agent(0);
    let log_id = fetch_log_id(&agent).await;
    let post_quota = |value| {
        agent.post_json(
            "/v1/parameters?timeout_s=0",
            &build_body(&mesh.plan.operator_key, log_id, "quota_m3", 0, value),
        )
    };
    assert_eq!([post_quota(2.0).status, post_quota(2.0).status], [202; 2]);
    post_quota(30.0).assert_error(409, "command_pending");
    let _others = [1, 2].map(|index| mesh.start_agent(index));
    agent.submit_moisture(0.5).await;
    assert_eq!(agent.wait_for_fresh_answer().await.parameters["quota_m3"], Some(2.0));
}

async fn fetch_log_id(agent: &TestAgent) -> nexmoor::LogId {
    agent.wait_for_status(|status| status.log_id.is_some()).await.log_id.unwrap().parse().unwrap()
}

fn build_body(
    key: &SigningKey,
    log_id: nexmoor::LogId,
    name: &str,
    after_version: u64,
    value: f64,
) -> String {
    let command =
        OperatorCommand::sign(key, log_id, after_version, Assignment::Parameter(name.into(), Some(value)));
    serde_json::to_string(&CommandRequest::from(command)).unwrap()
}

#[tokio::test]
async fn concurrent_submissions_share_writes() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..32 {
        let client = agent.client.clone();
        tasks.spawn(async move {
            for _ in 0..20 {
                let report = client.submit_input(&serde_json::json!({ "moisture": 0.5 })).await.unwrap();
                assert_eq!(report.receipt, SubmissionReceipt::Acknowledged);
            }
        });
    }
    tasks.join_all().await;
    assert_eq!(agent.read_metric(r#"nexmoor_submissions_total{outcome="acknowledged"}"#), 640);
    let write_count = agent.read_metric("nexmoor_writes_total");
    assert!((20..640).contains(&write_count), "{write_count} writes");
}

#[tokio::test]
async fn an_agent_out_of_contact_stores_without_acknowledging() {
    let mesh = TestMesh::with_settings(3, &[("absence_timeout", "2s"), ("period", "2s")]);
    let agent = mesh.start_agent(0);
    let status = agent.wait_for_status(|status| !status.is_in_contact).await;
    assert!(status.problems.iter().any(|problem| problem.code == "out_of_contact"));
    let response = agent.post_json("/v1/input", r#"{"moisture": 0.75}"#);
    assert_eq!((response.status, &response.parse_body()["receipt"]), (202, &"stored".into()));
    let others = [mesh.start_agent(1), mesh.start_agent(2)];
    agent.wait_for_status(|status| status.is_in_contact).await;
    assert_settled(&others[0].wait_for_fresh_answer().await, 0.75, 1);
}
