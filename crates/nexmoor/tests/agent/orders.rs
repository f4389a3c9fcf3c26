//! The order of parameters and suspensions depends on no clock.

use std::time::SystemTime;

use nexmoor::agent::ClientError;
use nexmoor::agent::types::SubmissionReceipt;
use nexmoor::input::{SignedParameter, SignedSuspension};
use serde_json::json;

use crate::harness::{TIMEOUT, TestAgent, TestMesh};

const MINUTE_MS: u64 = 60_000;

/// Returns the version that earlier releases signed on a clock that is `lead_ms` ahead.
fn compute_clock_version(lead_ms: u64) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + lead_ms
}

async fn get_quota(agent: &TestAgent) -> Option<f64> {
    agent.wait_for_fresh_answer().await.parameters["quota_m3"]
}

#[tokio::test]
async fn a_version_from_a_clock_that_is_12_hours_ahead_locks_nothing() {
    let mesh = TestMesh::new(4);
    let (agents, key) = (mesh.start_agents(), &mesh.plan.operator_key);
    let version = compute_clock_version(12 * 60 * MINUTE_MS);
    agents[0].submit_moisture(0.5).await;
    agents[0].client.submit_parameter(SignedParameter::sign(key, "quota_m3", version, 18.0)).await.unwrap();
    agents[0].client.submit_suspension(SignedSuspension::sign(key, version, vec!["3".into()])).await.unwrap();
    let options = format!("--key operator.key --agent {}", agents[1].address);
    mesh.run_checked(&format!("set-parameter quota_m3=2 {options}"), 0, "saved");
    mesh.run_checked(&format!("resume 3 {options}"), 0, "suspended devices: none\n");
    let answer = agents[2].wait_for_fresh_answer().await;
    assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (Some(2.0), json!([])));
    let status = agents[2].client.get_status().await.unwrap();
    assert_eq!(
        [status.decided_parameter_versions["quota_m3"], status.decided_suspension_version],
        [version + 1; 2]
    );
}

/// Device 0 misses the order that sets the quota to `decided_quota`. Then it runs alone, and the others are stopped.
async fn isolate_outdated_agent(mesh: &TestMesh, version: u64, decided_quota: f64) -> TestAgent {
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.5).await;
    agents[0].kill_process();
    let quota = SignedParameter::sign(&mesh.plan.operator_key, "quota_m3", version, decided_quota);
    let client = agents[2].client.clone().with_acknowledgment_timeout(TIMEOUT);
    assert_eq!(client.submit_parameter(quota).await.unwrap().receipt, SubmissionReceipt::Acknowledged);
    drop(agents);
    mesh.start_agent(0)
}

/// Starts the other agents once `agent` has stored a quota.
async fn heal_mesh(mesh: &TestMesh, agent: &TestAgent) -> [TestAgent; 3] {
    agent.wait_for_status(|status| !status.parameters.is_empty()).await;
    [1, 2, 3].map(|index| mesh.start_agent(index))
}

#[tokio::test]
async fn an_outdated_order_is_refused_with_the_version_in_force() {
    // In the last two cases, both orders have the same version.
    for (version, decided_quota, outdated_quota) in
        [(compute_clock_version(10 * MINUTE_MS), 18.0, 2.0), (1, 18.0, 2.0), (1, 2.0, 18.0)]
    {
        let mesh = TestMesh::new(4);
        let agent = isolate_outdated_agent(&mesh, version, decided_quota).await;
        let client = agent.client.clone().with_acknowledgment_timeout(TIMEOUT);
        let quota = SignedParameter::sign(&mesh.plan.operator_key, "quota_m3", 1, outdated_quota);
        let (result, others) = tokio::join!(client.submit_parameter(quota), heal_mesh(&mesh, &agent));
        let Err(ClientError::Refused { status: 409, report }) = result else { panic!("{result:?}") };
        assert!(report.error.contains(&format!("version {version} is in force")), "{report:?}");
        assert_eq!([get_quota(&agent).await, get_quota(&others[1]).await], [Some(decided_quota); 2]);
        for agent in others.iter().chain([&agent]) {
            agent.wait_for_status(|status| status.parameters[0].value == decided_quota).await;
        }
    }
}

#[tokio::test]
async fn a_client_of_an_outdated_agent_is_refused_once_and_then_its_quota_is_used() {
    let (mesh, version) = (TestMesh::new(4), compute_clock_version(10 * MINUTE_MS));
    let agent = isolate_outdated_agent(&mesh, version, 18.0).await;
    let client = agent.client.clone().with_acknowledgment_timeout(TIMEOUT);
    let submission = client.set_parameter(&mesh.plan.operator_key, "quota_m3", 2.0);
    let (result, others) = tokio::join!(submission, heal_mesh(&mesh, &agent));
    // No agent can tell whether the other quota was acknowledged before this call or during it.
    assert!(matches!(result, Err(ClientError::Refused { status: 409, .. })), "{result:?}");
    assert_eq!(get_quota(&others[1]).await, Some(18.0));
    let result = client.set_parameter(&mesh.plan.operator_key, "quota_m3", 2.0).await;
    assert_eq!(result.unwrap().receipt, SubmissionReceipt::Acknowledged);
    drop(agent);
    assert_eq!(get_quota(&others[1]).await, Some(2.0));
}
