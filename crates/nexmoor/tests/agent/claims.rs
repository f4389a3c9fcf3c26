//! Claims and delivery reports through HTTP, the Rust client and the command line. A cycle outlasts each test.

use std::convert::Infallible;
use std::fs;
use std::time::{Duration, Instant, SystemTime};

use nexmoor::agent::types::{ClaimRequest, DeliveryRequest};
use nexmoor::agent::{Client, ClientError};
use nexmoor_core::Mesh;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::delivery::{DeliveryReport, ReportFetch, summarize_reports};
use serde_json::json;

use crate::harness::{TIMEOUT, TestAgent, TestMesh};

const WORKFLOW: &str = r#"
radio_profile = "unlimited"
weak_nodes = "settle_if_verified"
period = "1h"
input_window = "5s"
min_round_interval = "50ms"

[[input]]
name = "moisture"
minimum = 0
maximum = 1

[[parameter]]
name = "quota_m3"
minimum = 0
default = 100

[[stage]]
name = "share"
processor = "allocation"
quota = "quota_m3"
maximum = "moisture"
"#;

/// Starts a mesh whose cycle begins now, and whose binding round gives each device 0.5.
async fn start_mesh(device_count: usize) -> (TestMesh, Vec<TestAgent>) {
    loop {
        let offset_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 3600;
        let mesh =
            TestMesh::with_workflow(device_count, &format!("schedule_offset = \"{offset_s}s\"\n{WORKFLOW}"));
        let agents = mesh.start_agents();
        agents.iter().for_each(|agent| _ = agent.post_json("/v1/input?timeout_s=0", r#"{"moisture": 0.5}"#));
        let answer = agents[0].client.wait_for_binding_answer("share", Default::default()).await;
        // On a stalled machine, an input can miss the window.
        if answer
            .is_ok_and(|answer| answer.contributor_count as usize == device_count && answer.absent.is_empty())
        {
            return (mesh, agents);
        }
        assert!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs().abs_diff(offset_s) % 3600 < 600);
    }
}

fn create_request(claim_id: &str) -> ClaimRequest {
    ClaimRequest { claim_id: claim_id.into(), cycle: None }
}

async fn get_refusal_code(client: &Client, claim_id: &str) -> String {
    match client.claim_cycle(&create_request(claim_id), TIMEOUT).await {
        Err(ClientError::Refused { status: 409, report }) => report.code,
        result => panic!("the claim is not refused: {result:?}"),
    }
}

/// Returns the reports that a recorder finds through `client` at the devices other than 3, once one has a volume.
async fn wait_for_reports(client: &Client, mesh: &Mesh) -> Vec<DeliveryReport> {
    let (start, mut fetch, mut statuses) = (Instant::now(), ReportFetch::default(), Vec::new());
    let (holders, mut reports) = (client.get_archive().await.unwrap().report_holders, Vec::new());
    let holders = Vec::from_iter(holders.into_iter().filter(|holder| holder.0 != "3"));
    loop {
        let mut requests = Vec::new();
        let Ok(fetched) = fetch.poll_reports(
            start.elapsed().as_secs_f64(),
            0.2,
            &holders,
            |_| false,
            |holder, key| {
                let index = statuses.iter().position(|(request, _)| *request == (holder.to_owned(), key));
                requests.extend(index.is_none().then(|| (holder.to_owned(), key)));
                Ok::<_, Infallible>(index.map_or(PartStatus::Pending, |index| statuses.remove(index).1))
            },
        );
        fetch.finish_verification(&[]);
        let verified =
            fetched.iter().flat_map(|signed| signed.verify_reports(mesh, &SoftwareVerifier).unwrap());
        reports.extend(verified.map(|(_, report)| report));
        if reports.iter().any(|report: &DeliveryReport| report.sum_volumes() > 0.0) {
            return reports;
        }
        assert!(start.elapsed() < TIMEOUT, "no holder has a report");
        for (holder, key) in requests {
            let status = client.poll_archive_part(&holder, key).await.unwrap();
            statuses.push(((holder, key), status));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn concurrent_clients_get_one_grant_and_its_report_outlasts_its_device() {
    let (mesh, mut agents) = start_mesh(4).await;
    let claims = Vec::from_iter((0..8).map(|index| {
        let client = agents[3].client.clone();
        tokio::spawn(async move { client.claim_cycle(&create_request(&index.to_string()), TIMEOUT).await })
    }));
    let mut grants = Vec::new();
    for claim in claims {
        grants.extend(claim.await.unwrap());
    }
    let [grant] = &grants[..] else { panic!("the grants are {grants:?}; expected one") };
    assert_eq!((grant.stage.as_str(), grant.allocated, grant.granted), ("share", 0.5, 0.5));

    agents[3].kill_process();
    agents[3] = mesh.start_agent(3);
    let client = agents[3].client.clone();
    assert_eq!(get_refusal_code(&client, "after the restart").await, "already_claimed");
    assert_eq!(client.claim_cycle(&create_request(&grant.claim_id), TIMEOUT).await.unwrap().granted, 0.5);
    for _ in 0..2 {
        let receipt = client.report_delivery(&DeliveryRequest::from_grant(grant, 0.25)).await.unwrap();
        assert_eq!((receipt.cycle, receipt.granted), (grant.cycle, Some(0.5)));
    }
    assert_eq!(get_refusal_code(&client, &grant.claim_id).await, "already_reported");

    wait_for_reports(&agents[0].client, &mesh.plan.mesh).await;
    agents.pop();
    let delivery =
        summarize_reports(&wait_for_reports(&agents[1].client, &mesh.plan.mesh).await)[&grant.cycle];
    assert_eq!((delivery.granted, delivery.delivered, delivery.unreported), (Some(0.5), 0.25, 0.0));

    fs::remove_dir_all(mesh.get_path("3/data")).unwrap();
    assert_eq!(
        get_refusal_code(&mesh.start_agent(3).client, "on an empty disk").await,
        "claim_history_unknown"
    );
}

#[tokio::test]
async fn a_report_without_a_timeout_gets_its_200_once_a_neighbor_has_it() {
    let (_mesh, agents) = start_mesh(4).await;
    let grant = agents[3].client.claim_cycle(&create_request("first"), TIMEOUT).await.unwrap();
    let receipt = agents[3].client.report_delivery(&DeliveryRequest::from_grant(&grant, 0.25)).await.unwrap();
    assert!(receipt.is_replicated);
}

#[tokio::test]
async fn a_report_with_a_timeout_gets_a_200_only_once_another_device_has_it() {
    let (mesh, mut agents) = start_mesh(4).await;
    agents[..3].iter_mut().for_each(TestAgent::kill_process);
    let send_report = |agent: &TestAgent, query: &str| {
        let body = r#"{"claim_id": "outage", "delivered": 1, "age_s": 0}"#;
        let reply = agent.post_json(&format!("/v1/deliveries{query}"), body);
        (reply.status, reply.body.contains(r#""is_replicated":true"#))
    };
    assert_eq!(
        ["", "?timeout_s=0.5"].map(|query| send_report(&agents[3], query)),
        [(200, false), (202, false)]
    );
    (0..3).for_each(|index| agents[index] = mesh.start_agent(index));
    assert!((0..30).any(|_| send_report(&agents[3], "?timeout_s=5") == (200, true)));
}

#[tokio::test]
async fn a_retired_device_resumes_only_to_send_its_stored_report() {
    let (mesh, mut agents) = start_mesh(4).await;
    let grant = agents[3].client.claim_cycle(&create_request("last"), TIMEOUT).await.unwrap();
    for (name, prefixes) in [("nodes.csv", &["3,"][..]), ("links.csv", &["2,3,", "3,0,"])] {
        let text = fs::read_to_string(mesh.get_path(name)).unwrap();
        let is_kept = |line: &&str| !prefixes.iter().any(|prefix| line.starts_with(prefix));
        fs::write(mesh.get_path(name), String::from_iter(text.split_inclusive('\n').filter(is_kept)))
            .unwrap();
    }
    fs::create_dir(mesh.get_path("plan")).unwrap();
    for name in ["manifest.bin", "operator.key"] {
        fs::copy(mesh.get_path(name), mesh.get_path(&format!("plan/{name}"))).unwrap();
    }
    mesh.run_checked("plan . --out plan", 0, "Retired: 3");

    // No holder runs between the report and the restart under the stored manifest.
    agents[..3].iter_mut().for_each(TestAgent::kill_process);
    agents[3].client.report_delivery(&DeliveryRequest::from_grant(&grant, 0.25)).await.unwrap();
    agents[3].wait_for_status(|status| !status.is_in_contact).await;
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[3].address), 0, "is stored");
    drop(agents);
    let mut agents = Vec::from_iter((0..4).map(|index| mesh.start_agent(index)));
    agents[3]
        .post_json("/v1/deliveries", r#"{"claim_id": "late", "delivered": 1, "age_s": 0}"#)
        .assert_error(503, "device_retired");
    assert_eq!(agents[3].wait_for_exit().await.code(), Some(4));

    agents[0].wait_for_status(|status| status.manifest_version == 2).await;
    let reports = wait_for_reports(&agents[0].client, &mesh.plan.mesh).await;
    assert_eq!(summarize_reports(&reports)[&grant.cycle].delivered, 0.25);
    mesh.run_checked("agent 3", 4, "device 3 is retired");
}

#[tokio::test]
async fn the_claim_and_report_commands_print_results_and_exit_codes() {
    let (mesh, agents) = start_mesh(1).await;
    let run_client = |command_line: &str, expected_code, expected_text: &str| {
        mesh.run_checked(
            &format!("{command_line} --agent {}", agents[0].address),
            expected_code,
            expected_text,
        );
    };
    run_client("submit moisture=0.125", 0, "saved");
    run_client("claim first --cycle 1", 3, "not granted: cycle 1 has ended");
    run_client("claim first --cycle 99999999999 --timeout-s 0.05", 3, "That cycle has not begun");
    run_client("claim first", 0, "granted 0.125 in cycle ");
    run_client("claim first --json", 0, r#""allocated":0.5,"granted":0.125"#);
    run_client("claim second --json", 3, r#""code":"already_claimed""#);
    run_client("report first -1", 1, "delivered is -1");
    run_client("report first NaN", 1, "expected a finite number");
    run_client("report first 0.1", 0, "stored 0.1 of 0.125 granted in cycle ");
    run_client("report first 0.12", 1, "a report is final");
    run_client("report outage 2 --age-s 7200", 0, "stored 2 without a claim in cycle ");
}

#[test]
fn invalid_claims_and_reports_are_refused() {
    let mesh = TestMesh::with_workflow(2, WORKFLOW);
    let agent = mesh.start_agent(0);
    let response = agent.post_json("/v1/claims?timeout_s=0", r#"{"claim_id": "id"}"#);
    response.assert_error(504, "wait_timeout");
    assert_eq!(response.parse_body()["answer"]["binding_cycle"], json!(null));
    for (path, body, status, code) in [
        ("claims", json!({ "claim_id": "" }), 422, "invalid_claim_id"),
        ("claims", json!({ "claim_id": "id", "volume": 1 }), 422, "invalid_json"),
        ("claims?timeout_s=-1", json!({ "claim_id": "id" }), 400, "invalid_query"),
        ("deliveries", json!({ "claim_id": "x".repeat(129), "delivered": 1 }), 422, "invalid_claim_id"),
        ("deliveries", json!({ "claim_id": "id", "delivered": 1e300 }), 422, "invalid_report"),
        ("deliveries", json!({ "claim_id": "id", "delivered": 1, "cycle": u64::MAX }), 422, "unknown_claim"),
        ("deliveries", json!({ "claim_id": "id", "delivered": 1 }), 422, "unknown_claim"),
        ("deliveries", json!({ "claim_id": "id", "delivered": 1, "age_s": -1 }), 422, "invalid_report"),
        (
            "deliveries",
            json!({ "claim_id": "id", "delivered": 1, "age_s": 1, "cycle": 1 }),
            422,
            "invalid_report",
        ),
    ] {
        agent.post_json(&format!("/v1/{path}"), &body.to_string()).assert_error(status, code);
    }
    assert_eq!(
        agent.post_json("/v1/deliveries", r#"{"claim_id": "id", "delivered": 1, "age_s": 0}"#).status,
        200
    );

    let mesh = TestMesh::new(1);
    mesh.start_agent(0)
        .post_json("/v1/claims", r#"{"claim_id": "id"}"#)
        .assert_error(404, "no_allocation_stage");
}
