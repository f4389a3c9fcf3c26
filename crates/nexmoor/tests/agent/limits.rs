//! Clients that exhaust an agent's connections or memory.

use std::io::Read;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use nexmoor::agent::ClientError;

use crate::harness::{TIMEOUT, TestAgent, TestMesh, read_response};

const CONNECTION_LIMIT: usize = 256;
const INPUT: &str = r#"{"moisture": 0.5}"#;

fn open_connections(agent: &TestAgent, connection_count: usize, text: &str) -> Vec<TcpStream> {
    (0..connection_count).map(|_| agent.send_text(text)).collect()
}

#[test]
fn stalled_connections_are_limited_and_time_out() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let headers = "Host: localhost\r\nContent-Type: application/json\r\nContent-Length: 9";
    let stalled_body = agent.send_text(&format!("POST /v1/input HTTP/1.1\r\n{headers}\r\n\r\n{{"));
    let stalled_headers = open_connections(&agent, CONNECTION_LIMIT + 100, "GET /v1/st");
    agent.send_request("GET /v1/answers", "", "").assert_error(503, "too_many_connections");
    assert_eq!(agent.post_json("/v1/input", INPUT).status, 200);
    read_response(stalled_body).assert_error(408, "body_timeout");
    for mut stream in stalled_headers {
        let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(result, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{result:?}");
    }
    assert_eq!(agent.send_request("GET /v1/answers", "", "").status, 200);
}

#[test]
fn streams_and_clients_that_never_read_do_not_block_inputs() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let wait_for_capacity = || {
        let start = Instant::now();
        while agent.send_request("GET /v1/answers", "", "").status != 200 {
            assert!(start.elapsed() < TIMEOUT);
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let streams =
        open_connections(&agent, CONNECTION_LIMIT, "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n");
    agent.send_request("GET /v1/stream", "", "").assert_error(503, "too_many_connections");
    for command in ["submit moisture=0.5", "set-parameter quota_m3=5 --operator-key operator.key"] {
        mesh.run_checked(&format!("{command} --agent {}", agent.address), 0, "saved");
    }
    drop(streams);
    wait_for_capacity();

    let requests = "GET /v1/openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(300);
    let _unread_connections = open_connections(&agent, CONNECTION_LIMIT + 10, &requests);
    assert_eq!(agent.post_json("/v1/input", INPUT).status, 200);
    wait_for_capacity();
}

#[tokio::test]
async fn rejected_manifests_leave_no_memory_allocated() {
    let (mesh, other_mesh) = (TestMesh::new(1), TestMesh::new(1));
    let agent = mesh.start_agent(0);
    agent.client.get_status().await.unwrap();
    // Only a body whose header is signed is buffered, so the others do not even raise the peak.
    for (source, expected_status, field) in [(&other_mesh, 403, "VmHWM"), (&mesh, 422, "VmRSS")] {
        let initial_kib = agent.read_memory_kib(field);
        for byte_count in [31_000_000, 20_000_000, 10_000_000] {
            let mut bytes = source.plan.signed_manifest.get_bytes().to_vec();
            bytes.resize(byte_count, 7);
            let error = agent.client.update_manifest(bytes).await.unwrap_err();
            assert!(
                matches!(error, ClientError::Refused { status, .. } if status == expected_status),
                "{error}"
            );
            let final_kib = agent.read_memory_kib(field);
            assert!(final_kib < initial_kib + 4096, "{field} rose from {initial_kib} to {final_kib} KiB");
        }
    }
}

#[tokio::test]
async fn a_device_is_suspended_at_the_connection_limit() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.5).await;
    let _streams =
        open_connections(&agents[1], CONNECTION_LIMIT, "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n");
    agents[1].send_request("GET /v1/stream", "", "").assert_error(503, "too_many_connections");
    let command_line =
        format!("suspend 2 --force --key operator.key --timeout-s 60 --agent {}", agents[1].address);
    mesh.run_checked(&command_line, 0, "suspended devices: 2\n");
}

/// The runtime runs only during the calls, so it cannot notice in between that a connection has ended.
#[test]
fn the_first_call_after_a_restart_of_the_agent_succeeds() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.start_agent(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (client, address) = (agent.client.clone(), agent.address.to_string());
    runtime.block_on(client.get_status()).unwrap();
    agent.kill_process();
    let _agent = mesh.start_device(&format!("0 --api-address {address}"));
    runtime.block_on(client.get_status()).unwrap();
}
