use std::io::{BufRead, BufReader};
use std::time::Instant;

use nexmoor::agent::ClientError;
use nexmoor::agent::types::{DeliveryReport, ReadOptions, ValueEncoding, VersionReport};
use nexmoor_core::pubsub::{MAX_TAG_COUNT, MAX_VALUE_BYTES, TagValue};

use crate::harness::{TIMEOUT, TestAgent, TestMesh};

const JSON_HEADER: &str = "Content-Type: application/json\r\n";

/// Publishes until the agent has caught up, and returns the version.
async fn publish_value(agent: &TestAgent, tag: &str, is_json: bool, bytes: &[u8]) -> VersionReport {
    let (start, value) = (Instant::now(), TagValue { is_json, bytes: bytes.into() });
    loop {
        if let Some(version) = agent.client.publish_value(tag, &value).await.unwrap().version {
            return version;
        }
        assert!(start.elapsed() < TIMEOUT, "the agent did not catch up");
    }
}

async fn read_value(agent: &TestAgent, tag: &str, after: Option<VersionReport>) -> DeliveryReport {
    let options =
        ReadOptions { after: after.map(|version| version.to_string()), timeout_s: TIMEOUT.as_secs_f64() };
    agent.client.read_value("0", tag, &options).await.unwrap()
}

#[tokio::test]
async fn json_and_bytes_reach_every_device_unchanged() {
    let mesh = TestMesh::new(6);
    let agents = mesh.start_agents();
    let bytes: Vec<u8> = (0..=u8::MAX).cycle().take(MAX_VALUE_BYTES).collect();
    let json_version =
        publish_value(&agents[0], "text", true, b"{\"id\":\n123456789012345678901234567890}").await;
    let bytes_version = publish_value(&agents[0], "bytes", false, &bytes).await;
    for agent in &agents {
        let report = read_value(agent, "text", None).await;
        assert_eq!(
            (report.publisher.0.as_str(), report.version, report.encoding),
            ("0", json_version, ValueEncoding::Json)
        );
        assert_eq!(report.value.get(), "{\"id\": 123456789012345678901234567890}");
        assert!(read_value(agent, "text", None).await.age_s > report.age_s);
        let report = read_value(agent, "bytes", None).await;
        assert_eq!((report.version, report.to_bytes().unwrap()), (bytes_version, bytes.clone()));
    }
    assert!(agents[0].client.list_tags().await.unwrap().tags.iter().all(|tag| tag.subscriber_count == 5));
    let options = ReadOptions { after: Some(json_version.to_string()), timeout_s: 0.05 };
    let result = agents[3].client.read_value("0", "text", &options).await;
    assert!(matches!(result, Err(ClientError::Refused { status: 504, .. })), "{result:?}");
}

#[tokio::test]
async fn versions_increase_across_kills_and_a_wiped_disk() {
    // This is the smallest council that keeps its quorum with two wiped members.
    let mesh = TestMesh::new(6);
    let (mut agents, mut previous) = (mesh.start_agents(), None);
    for boot_index in 0..5 {
        let version = publish_value(&agents[0], "tag", true, boot_index.to_string().as_bytes()).await;
        assert!(Some(version) > previous, "{version} after {previous:?}");
        // Device 1 keeps running, and device 2 has restarted and names no version.
        for (agent, after) in [(&agents[1], previous), (&agents[2], None)] {
            let mut report = read_value(agent, "tag", after).await;
            // The last publication that got no version is delivered once the incarnation is confirmed.
            if report.version == (VersionReport { sequence: version.sequence - 1, ..version }) {
                assert_eq!(report.value.get(), boot_index.to_string());
                report = read_value(agent, "tag", Some(report.version)).await;
            }
            assert_eq!((report.version, report.value.get()), (version, boot_index.to_string().as_str()));
        }
        previous = Some(version);
        for index in [0, 2] {
            agents[index].kill_process();
            if boot_index >= 2 {
                std::fs::remove_dir_all(mesh.get_path(&format!("{index}/data"))).unwrap();
            }
            agents[index] = mesh.start_agent(index);
        }
    }
}

#[tokio::test]
async fn a_stream_that_is_not_read_skips_to_the_newest_value() {
    const VALUE_COUNT: usize = 3000;
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    let stream = agent.send_text("GET /v1/devices/0/tags/tag/stream HTTP/1.0\r\nHost: localhost\r\n\r\n");
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("200"));
    let mut newest = None;
    for _ in 0..VALUE_COUNT {
        newest = Some(publish_value(&agent, "tag", false, &[0; MAX_VALUE_BYTES]).await);
    }
    let mut versions = Vec::new();
    while versions.last() != newest.as_ref() {
        if let Some(data) = lines.next().unwrap().strip_prefix("data: ") {
            versions.push(serde_json::from_str::<DeliveryReport>(data).unwrap().version);
        }
    }
    assert!(versions.is_sorted_by(|first, second| first < second));
    assert!(versions.len() < VALUE_COUNT / 4, "{} values were buffered", versions.len());
}

#[tokio::test]
async fn invalid_requests_are_refused_and_change_nothing() {
    let mesh = TestMesh::new(1);
    let agent = mesh.start_agent(0);
    for index in 0..MAX_TAG_COUNT {
        publish_value(&agent, &format!("t{index}"), true, b"1").await;
    }
    let large_body = "1".repeat(MAX_VALUE_BYTES + 1);
    let cases = [
        ("PUT /v1/tags/t0", JSON_HEADER, large_body.as_str(), 413, "value_too_large"),
        ("PUT /v1/tags/t0", JSON_HEADER, "open", 400, "invalid_json"),
        ("PUT /v1/tags/t0", JSON_HEADER, "", 400, "invalid_json"),
        ("PUT /v1/tags/t0", "Content-Type: text/plain\r\n", "2", 415, "wrong_content_type"),
        ("PUT /v1/tags/a%0Ab", JSON_HEADER, "2", 400, "invalid_tag"),
        ("PUT /v1/tags/extra", JSON_HEADER, "2", 409, "too_many_tags"),
        ("DELETE /v1/tags/extra", "", "", 404, "unknown_tag"),
        ("GET /v1/devices/9/tags/t0", "", "", 404, "unknown_device"),
        ("GET /v1/devices/9/tags/t0/stream", "", "", 404, "unknown_device"),
        ("GET /v1/devices/0/tags/t0?after=7", "", "", 400, "invalid_query"),
        ("GET /v1/devices/0/tags/t0?timeout_s=NaN", "", "", 400, "invalid_query"),
        ("GET /v1/devices/0/tags/t0?timeout=1", "", "", 400, "invalid_query"),
    ];
    for (head, headers, body, status, code) in cases {
        agent.send_request(head, headers, body).assert_error(status, code);
    }
    for index in 0..MAX_TAG_COUNT {
        assert_eq!(read_value(&agent, &format!("t{index}"), None).await.value.get(), "1");
    }
    agent.send_request("GET /v1/devices/0/tags/extra", "", "").assert_error(409, "too_many_subscriptions");
    agent.client.delete_tag("t0").await.unwrap();
    publish_value(&agent, "extra", true, b"2").await;
}

#[tokio::test]
async fn the_commands_publish_and_subscribe() {
    let mesh = TestMesh::new(2);
    let publisher = mesh.start_agent(0);
    let run_client = |agent: &TestAgent, command_line: &str, expected_code: i32, expected_text: &str| {
        let output = mesh.run_command(&format!("{command_line} --agent {}", agent.address));
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(
            output.status.code() == Some(expected_code) && text.contains(expected_text),
            "{command_line}: {text}"
        );
    };
    run_client(&publisher, "publish level -2.5", 3, "will be published when");
    let subscriber = mesh.start_agent(1);
    run_client(&subscriber, "subscribe 0 level --count 1", 0, " s: -2.5\n");
    std::fs::write(mesh.get_path("value.bin"), [0, 255]).unwrap();
    run_client(&publisher, "publish raw --file value.bin", 0, "published raw, version ");
    run_client(&subscriber, "subscribe 0 raw --count 1 --json", 0, r#""encoding":"base64","value":"AP8="}"#);
    run_client(&subscriber, "subscribe 0 raw --timeout-s 0.05", 3, "device 0 has sent no newer value");
    run_client(&publisher, "publish level open", 1, "the value is not JSON");
    run_client(&publisher, "publish level", 2, "required");
    run_client(&publisher, "publish level --delete", 0, "deleted level");
}
