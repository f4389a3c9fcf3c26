use std::io::{BufRead, BufReader};
use std::time::Duration;

use nexmoor::agent::types::{AnswerReport, WaitOptions};
use nexmoor::agent::{ClientError, DeviceName, build_openapi_document};
use nexmoor::{Answer, Reason, Round};

use crate::harness::{TestMesh, assert_settled, read_response};

#[tokio::test]
async fn a_fresh_answer_reflects_inputs_acknowledged_at_other_agents() {
    let mesh = TestMesh::new(4);
    let agents = mesh.start_agents();
    let mut previous_round = 0;
    for moisture in [0.1, 0.2, 0.3] {
        agents[0].submit_moisture(moisture).await;
        agents[1].submit_moisture(0.5).await;
        let answer = agents[3].wait_for_fresh_answer().await;
        assert_settled(&answer, (moisture + 0.5) / 2.0, 2);
        assert!(answer.round > previous_round && answer.error_bound.unwrap() <= 1e-6);
        previous_round = answer.round;
    }
}

#[tokio::test]
async fn status_and_metrics_show_each_link() {
    let mesh = TestMesh::with_settings(2, &[("bits_per_second", "500000")]);
    let agents = mesh.start_agents();
    let status = agents[0]
        .wait_for_status(|status| status.neighbors[0].is_responsive && status.neighbors[0].backoff_ms == 0.0)
        .await;
    let neighbor = &status.neighbors[0];
    assert_eq!((neighbor.bits_per_second, neighbor.reduced_frame_bytes), (Some(500_000), None));
    assert!(neighbor.loss < 0.5 && !status.is_airtime_exhausted, "{status:?}");
    let metrics = agents[0].send_request("GET /metrics", "", "").body;
    for name in ["loss_ratio", "rate_bits_per_second", "backoff_seconds", "frames_reduced"] {
        assert!(
            metrics.contains(&format!("nexmoor_neighbor_{name}{{neighbor=\"{}\"}} ", neighbor.device)),
            "{metrics}"
        );
    }
}

#[tokio::test]
async fn a_wait_never_returns_a_round_that_lacks_the_latest_input() {
    for device_count in 1..=3 {
        let mesh = TestMesh::with_settings(device_count, &[("min_round_interval", "1ms")]);
        let agents = mesh.start_agents();
        let client = agents[0].client.clone().with_acknowledgment_timeout(Duration::ZERO);
        for step in 0..20 {
            // The second input arrives at a different point of the first one's round in each step.
            agents[0].submit_moisture(1.0).await;
            let _ = client
                .wait_for_answer(
                    "mean",
                    WaitOptions { timeout_s: f64::from(step) * 3e-3, ..Default::default() },
                )
                .await;
            client.submit_input(&serde_json::json!({ "moisture": 0.5 })).await.unwrap();
            assert_settled(&client.wait_for_answer("mean", WaitOptions::default()).await.unwrap(), 0.5, 1);
        }
    }
}

#[test]
fn an_unbounded_error_is_null() {
    let mesh = TestMesh::new(1);
    for (bound, expected) in [(f64::MAX, None), (f64::MAX / 45.0, None), (3.0, Some(3.0))] {
        let answer =
            Answer { error_bound: Some(bound), ..Answer::new(0, Round(1), Some(Reason::NotConverged)) };
        assert_eq!(AnswerReport::from_answer(&mesh.plan.mesh, &answer).error_bound, expected);
    }
}

#[tokio::test]
async fn a_partial_answer_names_the_missing_device_and_offers_the_last_settled_answer() {
    let mesh = TestMesh::with_settings(5, &[("input_replicas", "0")]);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents[2].kill_process();
    agents[0].submit_moisture(0.5).await;
    agents[0].wait_for_status(|status| status.answers[0].reason == Some(Reason::MissingDevices)).await;
    let options = WaitOptions { timeout_s: 0.05, ..WaitOptions::default() };
    let Err(ClientError::Refused { status: 504, report }) =
        agents[0].client.wait_for_answer("mean", options).await
    else {
        panic!("expected a timeout");
    };
    let answer = report.answer.unwrap();
    assert_eq!(answer.missing, [DeviceName("2".into())]);
    assert!(
        !answer.is_settled()
            && answer.explanation.is_some()
            && answer.remedy.unwrap().contains("nexmoor suspend")
    );
    assert_settled(&answer.last_settled.unwrap(), 0.25, 1);
    let is_reported = |explanation: &str| explanation == "Neighbor 2 does not respond.";
    agents[1]
        .wait_for_status(|status| status.problems.iter().any(|problem| is_reported(&problem.explanation)))
        .await;
}

#[tokio::test]
async fn a_stream_ends_with_the_newest_answer_and_rounds_never_decrease() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let stream = agent.send_text("GET /v1/stream HTTP/1.0\r\nHost: localhost\r\n\r\n");
    let mut answers = BufReader::new(stream).lines().map(Result::unwrap).filter_map(|line| {
        line.strip_prefix("data: ").map(|data| serde_json::from_str::<AnswerReport>(data).unwrap())
    });
    let mut previous = answers.next().unwrap();
    assert!(!previous.is_settled());
    for step in 1..=8 {
        agent.submit_moisture(f64::from(step) / 8.0).await;
    }
    while !(previous.is_settled() && previous.value.as_ref().unwrap().as_slice() == [1.0]) {
        let answer = answers.next().unwrap();
        assert!(answer.round >= previous.round && answer != previous);
        previous = answer;
    }
}

#[tokio::test]
async fn sigterm_ends_waits_and_streams_and_exits_with_zero() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.start_agent(0);
    let wait =
        agent.send_text("POST /v1/answers/mean/wait?min_round=9999 HTTP/1.1\r\nHost: localhost\r\n\r\n");
    let stream = agent.send_text("GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n");
    agent.submit_moisture(0.5).await;
    assert!(agent.terminate_process().success());
    read_response(wait).assert_error(503, "stopping");
    assert!(read_response(stream).body.ends_with("0\r\n\r\n"));
}

#[test]
fn unknown_stages_routes_and_options_are_refused() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    for (head, status, code) in [
        ("GET /v1/answers/median", 404, "unknown_stage"),
        ("POST /v1/answers/median/wait", 404, "unknown_stage"),
        ("GET /v1/answers/%ff", 400, "invalid_path"),
        ("POST /v1/answers/mean/wait?timeout=1", 400, "invalid_query"),
        ("POST /v1/answers/mean/wait?timeout_s=-1", 400, "invalid_query"),
        ("POST /v1/answers/mean/wait?timeout_s=NaN", 400, "invalid_query"),
        ("POST /v1/answers/mean/wait?timeout_s=1e300", 400, "invalid_query"),
        ("GET /v1/binding/median", 404, "unknown_stage"),
        ("POST /v1/binding/mean/wait?fresh=true", 400, "invalid_query"),
        ("POST /v1/binding/mean/wait?timeout_s=0", 504, "wait_timeout"),
        ("DELETE /v1/input?timeout_s=-1", 400, "invalid_query"),
        ("GET /v1/input", 405, "wrong_method"),
        ("GET /v2/answers", 404, "unknown_route"),
    ] {
        agent.send_request(head, "", "").assert_error(status, code);
    }
}

#[tokio::test]
async fn the_mesh_and_the_workflow_are_described() {
    let mesh = TestMesh::new(3);
    let agent = mesh.start_agent(0);
    let report = agent.client.get_mesh().await.unwrap();
    assert_eq!((report.devices.len(), report.links.len()), (3, 3));
    assert_eq!(report.workflow, agent.client.get_workflow().await.unwrap());
    assert_eq!((report.workflow.inputs[0].maximum, report.workflow.parameters[0].maximum), (Some(1.0), None));
}

#[test]
fn the_openapi_description_the_routes_and_the_manual_agree() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let document = agent.send_request("GET /v1/openapi.json", "", "").parse_body();
    assert_eq!(document, build_openapi_document());
    let mut described_routes = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let request_path = path.replace(['{', '}'], "");
        // No route accepts TRACE, so an existing path gives 405 without running a handler.
        agent.send_request(&format!("TRACE {request_path}"), "", "").assert_error(405, "wrong_method");
        let methods = operations.as_object().unwrap().keys();
        described_routes.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let manual =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/api.md")).unwrap();
    let first_cells = manual.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    let mut documented_routes: Vec<_> = first_cells.filter(|cell| cell.contains(" /")).collect();
    described_routes.sort();
    documented_routes.sort();
    assert_eq!(described_routes, documented_routes);
}

#[tokio::test]
async fn an_idle_agent_sleeps() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.5).await;
    agents[0].wait_for_fresh_answer().await;
    let first_count = agents[0].read_metric("nexmoor_loop_passes_total");
    tokio::time::sleep(Duration::from_secs(1)).await;
    let pass_count = agents[0].read_metric("nexmoor_loop_passes_total") - first_count;
    assert!(pass_count < 100, "the event loop made {pass_count} passes");
}

#[tokio::test]
async fn a_restart_after_a_switch_keeps_the_binding_answer() {
    let mesh = TestMesh::new(3);
    // The cycle began a minute ago, so it outlasts the test.
    let offset_s = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 60) % 3600;
    let command = format!("plan . --out plan --set schedule_offset={offset_s}s");
    mesh.run_checked(&command, 0, "Wrote plan");
    let mut agents = [0, 1, 2].map(|name| mesh.install_device(&name.to_string(), &format!("device{name}")));
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    let wait_for_binding = |agent: &crate::harness::TestAgent| {
        let response = agent.post_json("/v1/binding/mean/wait?timeout_s=50", "");
        assert_eq!(response.status, 200, "{response:?}");
        response.parse_body()
    };
    let expected = wait_for_binding(&agents[1]);
    mesh.run_checked(&command, 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    for _ in 0..2 {
        agents[1].kill_process();
        agents[1] = mesh.start_device("device1");
        assert_eq!(wait_for_binding(&agents[1]), expected);
    }
}
