//! Every device loses power at once.

use std::time::{Duration, Instant};

use nexmoor::agent::types::SubmissionReceipt;
use serde_json::json;
use tokio::task::JoinSet;

use crate::harness::{TIMEOUT, TestAgent, TestDirectory, assert_settled};

const DEVICE_COUNT: u32 = 150;
const RECOVERY_DEADLINE: Duration = Duration::from_secs(30);

#[tokio::test]
async fn a_mesh_of_150_agents_settles_within_30_s() {
    let directory = TestDirectory::new();
    directory.run_checked(&format!("generate calm --nodes {DEVICE_COUNT} --out district"), 0, "");
    // A random loopback address keeps parallel tests from taking a port while its agent is down.
    let [second, third, ..] = nexmoor::agent::generate_secret().unwrap();
    let addresses = (0..).map(|index| format!("127.{second}.{third}.3:{}", 10_000 + index));
    let path = directory.get_path("district/nodes.csv");
    let nodes = std::fs::read_to_string(&path).unwrap();
    let rows = nodes.lines().zip(["address".into()].into_iter().chain(addresses));
    std::fs::write(path, rows.map(|(row, address)| format!("{row},{address}\n")).collect::<String>())
        .unwrap();
    directory.run_checked("plan district --out plan", 0, "Wrote plan");
    let start_agents = || -> Vec<TestAgent> {
        (0..DEVICE_COUNT).map(|name| directory.start_device(&format!("plan/devices/{name}"))).collect()
    };

    let agents = start_agents();
    directory.start_mesh("plan", &agents[0]);
    let mut submissions = JoinSet::new();
    for agent in &agents {
        let client = agent.client.clone().with_acknowledgment_timeout(TIMEOUT);
        let input = json!({ "moisture": 0.25, "priority": 1, "min_m3": 0, "max_m3": 1 });
        submissions.spawn(async move { client.submit_input(&input).await.unwrap().receipt });
    }
    let command_line =
        format!("set-parameter quota_m3=50 --key plan/daily.key --agent {}", agents[0].address);
    assert!(submissions.join_all().await.iter().all(|receipt| *receipt == SubmissionReceipt::Acknowledged));
    directory.run_checked(&command_line, 0, "saved");
    drop(agents);

    let agents = start_agents();
    let start = Instant::now();
    // A wait would ask for a round, so the test only reads the answers.
    for agent in &agents {
        let status = agent.wait_for_status(|status| status.answers[2].is_settled()).await;
        assert_settled(&status.answers[0], 0.25, DEVICE_COUNT);
    }
    assert!(start.elapsed() < RECOVERY_DEADLINE, "the recovery took {:?}", start.elapsed());
}
