use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::harness::{BINARY, TestAgent, TestMesh};

const TOKEN: &str = "0123456789abcdef0123";

#[tokio::test]
async fn requests_from_web_pages_are_refused() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let post_input = |headers: &str| agent.send_request("POST /v1/input", headers, r#"{"moisture": 0.5}"#);
    for (header, code) in [
        ("Origin: https://example.org", "cross_site"),
        ("Origin: null", "cross_site"),
        ("Sec-Fetch-Site: cross-site", "cross_site"),
        ("Host: example.org:7411", "wrong_host"),
        ("Host: localhost.example.org", "wrong_host"),
    ] {
        post_input(&format!("{header}\r\nContent-Type: application/json\r\n")).assert_error(403, code);
    }
    post_input("Content-Type: text/plain\r\n").assert_error(415, "wrong_content_type");
    post_input("").assert_error(415, "wrong_content_type");
    assert_eq!(agent.client.get_status().await.unwrap().input, None);
    for header in ["Host: [::1]:7411", "Host: 127.0.0.1", "Host: LOCALHOST:1", "Sec-Fetch-Site: none"] {
        assert_eq!(agent.send_request("GET /v1/status", &format!("{header}\r\n"), "").status, 200);
    }
}

#[tokio::test]
async fn a_token_guards_every_route() {
    let mesh = TestMesh::new(1);
    mesh.admit_devices();
    std::fs::write(mesh.get_path("token"), format!("{TOKEN}\n")).unwrap();
    let agent =
        TestAgent::spawn(mesh.build_command(BINARY).args(["agent", "0", "--json", "--token-file", "token"]));
    for head in ["GET /v1/status", "GET /metrics", "POST /v1/input", "GET /unknown"] {
        agent.send_request(head, "", "").assert_error(401, "wrong_token");
        agent.send_request(head, "Authorization: Bearer wrong\r\n", "").assert_error(401, "wrong_token");
    }
    assert!(agent.client.clone().with_token(Some(TOKEN.into())).get_status().await.is_ok());
    let output =
        mesh.run_command(&format!("submit moisture=0.5 --token-file token --agent {}", agent.address));
    assert!(output.status.success());
}

#[test]
fn an_address_off_loopback_needs_a_token_of_16_characters() {
    let mesh = TestMesh::new(1);
    std::fs::write(mesh.get_path("token"), "short").unwrap();
    // The device directory does not exist, so nothing is bound even if a check is lost.
    for (option, expected) in [("--json", "needs a token"), ("--token-file token", "at least 16 characters")]
    {
        let output = mesh.run_command(&format!("agent absent --api-address 0.0.0.0:0 {option}"));
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn oversized_bodies_and_headers_are_refused() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let build_body = |byte_count: usize| " ".repeat(byte_count - 17) + r#"{"moisture": 0.5}"#;
    assert_eq!(agent.post_json("/v1/input", &build_body(65_536)).status, 200);
    agent.post_json("/v1/input", &build_body(65_537)).assert_error(413, "body_too_large");
    let header = format!("X-Padding: {}\r\n", "x".repeat(40_000));
    assert_eq!(agent.send_request("GET /v1/status", &header, "").status, 431);
}

#[test]
fn a_key_that_other_users_can_read_is_reported() {
    let mesh = TestMesh::new(1);
    // Without a manifest, the agent exits after it has read its key.
    fs::remove_file(mesh.get_path("0/manifest.bin")).unwrap();
    for (mode, is_warning_expected) in [(0o600, false), (0o644, true)] {
        fs::set_permissions(mesh.get_path("0/device.key"), Permissions::from_mode(mode)).unwrap();
        let log = String::from_utf8(mesh.run_command("agent 0").stderr).unwrap();
        assert_eq!(log.contains("chmod 600"), is_warning_expected, "{log}");
    }
}

#[test]
fn every_route_refuses_an_unknown_query_parameter() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let document = agent.send_request("GET /v1/openapi.json?", "", "").parse_body();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let head = format!("{} {}?rounds=1", method.to_uppercase(), path.replace(['{', '}'], ""));
            let response = agent.send_request(&head, "", "");
            response.assert_error(400, "invalid_query");
            assert_eq!(response.parse_body()["field"], "rounds");
        }
    }
    agent.send_request("GET /v1/answers/mean?round=1", "", "").assert_error(400, "invalid_query");
}
