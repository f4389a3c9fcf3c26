//! Requests whose clients have left, and requests and replies at the API's limits.

use std::io::{Read, Write};
use std::time::Duration;

use nexmoor::agent::{ClientError, build_openapi_document};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{TestMesh, read_response};

fn format_submission(moisture: f64) -> String {
    let body = format!(r#"{{"moisture": {moisture}}}"#);
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    format!("POST /v1/input HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n\r\n{body}")
}

#[tokio::test]
async fn an_abandoned_submission_does_not_replace_a_later_one() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    for _ in 0..5 {
        let mut established = agent.send_text("HEAD /v1/answers HTTP/1.1\r\nHost: localhost\r\n\r\n");
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            let mut byte = [0];
            established.read_exact(&mut byte).unwrap();
            head.extend(byte);
        }
        agent.send_signal(Signal::STOP);
        std::thread::sleep(Duration::from_millis(20));
        drop(agent.send_text(&format_submission(0.75)));
        established.write_all(format_submission(0.25).as_bytes()).unwrap();
        agent.send_signal(Signal::CONT);
        assert_eq!(read_response(established).status, 200);
        assert_eq!(agent.client.get_status().await.unwrap().input.unwrap()["moisture"], 0.25);
    }
}

#[tokio::test]
async fn a_submission_on_an_open_connection_does_not_replace_one_that_arrived_later() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    for _ in 0..5 {
        let mut established = agent.send_text("");
        agent.client.get_status().await.unwrap();
        agent.send_signal(Signal::STOP);
        std::thread::sleep(Duration::from_millis(20));
        let earlier = agent.send_text(&format_submission(0.75));
        std::thread::sleep(Duration::from_millis(20));
        established.write_all(format_submission(0.25).as_bytes()).unwrap();
        agent.send_signal(Signal::CONT);
        assert_eq!([established, earlier].map(|stream| read_response(stream).status), [200; 2]);
        assert_eq!(agent.client.get_status().await.unwrap().input.unwrap()["moisture"], 0.25);
    }
}

#[tokio::test]
async fn a_submission_with_a_late_body_does_not_replace_an_acknowledged_one() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let request = format_submission(0.75).replace("Host:", "Expect: 100-continue\r\nHost:");
    let (head, body) = request.split_at(request.find('{').unwrap());
    let mut earlier = agent.send_text(head);
    earlier.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    assert_eq!(read_response(agent.send_text(&format_submission(0.25))).status, 200);
    earlier.write_all(body.as_bytes()).unwrap();
    assert_eq!(read_response(earlier).status, 200);
    assert_eq!(agent.client.get_status().await.unwrap().input.unwrap()["moisture"], 0.25);
}

#[test]
#[should_panic(expected = "a half-closed connection got no reply")]
fn known_issue_a_client_that_half_closes_gets_no_reply() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let mut stream = agent.send_text(
        "POST /v1/answers/mean/wait?min_round=1000&timeout_s=5 HTTP/1.1\r\nHost: localhost\r\n\r\n",
    );
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert!(stream.read_exact(&mut [0]).is_ok(), "a half-closed connection got no reply");
}

/// The server reads nothing while bytes after a request are unread, so it sees no end of the stream.
#[test]
fn abandoned_waits_free_their_connections() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let head = "POST /v1/answers/mean/wait?min_round=1000&timeout_s=3600 HTTP/1.1\r\nHost: localhost\r\n";
    for suffix in ["Content-Length: 2\r\n\r\n", "\r\n\r\n"] {
        let waits = Vec::from_iter((0..256).map(|_| agent.send_text(&format!("{head}{suffix}"))));
        agent.send_request("GET /v1/answers", "", "").assert_error(503, "too_many_connections");
        waits.into_iter().for_each(|mut stream| stream.write_all(b"{}").unwrap());
        std::thread::sleep(Duration::from_millis(500));
        assert_eq!(agent.send_request("GET /v1/answers", "", "").status, 200, "{suffix:?}");
    }
}

#[tokio::test]
async fn the_default_timeout_is_valid_with_a_long_input_window() {
    let mesh = TestMesh::with_settings(1, &[("period", "24h"), ("input_window", "2h")]);
    let timeout_s = mesh.start_agent(0).client.get_status().await.unwrap().acknowledgment_timeout_s;
    assert_eq!(timeout_s, Some(3600.0));
}

#[test]
fn a_deeply_nested_value_is_refused() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let publish_text =
        |text: &str| agent.send_request("PUT /v1/tags/a", "Content-Type: application/json\r\n", text);
    let nest_text = |depth, text| format!("{}{text}{}", "[{\"a\":".repeat(depth), "}]".repeat(depth));
    let brackets = format!(r#""\\\"{}""#, "[".repeat(200));
    for text in [nest_text(50, &brackets[..]), format!("[{}1e999]", "[],".repeat(200))] {
        assert!(matches!(publish_text(&text).status, 200 | 202), "{text}");
    }
    publish_text(&nest_text(50, "[]")).assert_error(400, "invalid_json");
}

#[test]
fn every_reference_in_the_openapi_description_resolves() {
    let document = build_openapi_document();
    let (mut values, mut reference_count) = (vec![&document], 0);
    while let Some(value) = values.pop() {
        if let Some(reference) = value.get("$ref").and_then(Value::as_str) {
            assert!(document.pointer(&reference[1..]).is_some(), "{reference} is undefined");
            reference_count += 1;
        }
        values.extend(value.as_array().into_iter().flatten());
        values.extend(value.as_object().into_iter().flat_map(|object| object.values()));
    }
    assert!(reference_count > 0);
}

#[tokio::test]
async fn an_upload_with_a_replayed_header_is_not_buffered() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    agent.client.get_status().await.unwrap();
    let (initial_kib, genuine) = (agent.read_memory_kib("VmHWM"), mesh.plan.signed_manifest.get_bytes());
    // After the header, 0xff begins an invalid length, and 7 a chunk with a wrong digest.
    for (length, padding) in [(genuine.len(), 7), (genuine.len() - 1, 7), (genuine.len(), 0xff)] {
        let mut bytes = genuine[..length].to_vec();
        bytes.resize(31_000_000, padding);
        let error = agent.client.update_manifest(bytes).await.unwrap_err();
        assert!(matches!(error, ClientError::Refused { status: 422, .. }), "{error}");
        let final_kib = agent.read_memory_kib("VmHWM");
        assert!(final_kib < initial_kib + 4096, "VmHWM rose from {initial_kib} to {final_kib} KiB");
    }
}

#[tokio::test]
async fn the_types_of_the_client_are_exported_with_it() {
    use nexmoor::agent::{PartKey, PartStatus, TagValue};
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let value = TagValue { is_json: true, bytes: b"1"[..].into() };
    assert_eq!(agent.client.publish_value("level", &value).await.unwrap().tag, "level");
    let result: Result<PartStatus, _> =
        agent.client.poll_archive_part("9", PartKey { cycle: 0, region: None }).await;
    assert!(matches!(result, Err(ClientError::Refused { status: 404, .. })));
}
