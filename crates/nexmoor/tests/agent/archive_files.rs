//! The archive's files in the data directory, intact and faulty.

use std::fs;
use std::time::{Duration, Instant};

use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;

use crate::harness::{TIMEOUT, TestAgent, TestMesh, assert_settled};

fn plan_mesh() -> TestMesh {
    TestMesh::with_settings(1, &[("period", "1s")])
}

/// Waits until `agent` holds the certificates of a cycle from `first_cycle` on, and returns the first such cycle with them.
async fn wait_for_certificates(agent: &TestAgent, first_cycle: u64) -> (u64, Vec<u8>) {
    let start = Instant::now();
    loop {
        for cycle in first_cycle..=agent.client.get_archive().await.unwrap().finished_cycle {
            let status = agent.client.poll_archive_part("0", PartKey { cycle, region: None }).await.unwrap();
            if let PartStatus::Complete(bytes) = status {
                return (cycle, bytes);
            }
        }
        assert!(start.elapsed() < TIMEOUT, "no cycle from {first_cycle} on is archived");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn wait_for_new_certificates(agent: &TestAgent) -> (u64, Vec<u8>) {
    wait_for_certificates(agent, agent.client.get_archive().await.unwrap().finished_cycle + 2).await
}

/// Waits until the log holds the certificates `bytes`. Its framing replaces zeros, so it looks for their longest run without one.
async fn wait_for_log(mesh: &TestMesh, bytes: &[u8]) {
    let run = bytes.split(|byte| *byte == 0).max_by_key(|run| run.len()).unwrap();
    let (start, pieces) = (Instant::now(), Vec::from_iter(run.chunks_exact(16).take(2)));
    // The framing may insert a byte into one of the two pieces.
    while !fs::read(mesh.get_path("0/data/archive.log"))
        .is_ok_and(|log| log.windows(16).any(|window| pieces.contains(&window)))
    {
        assert!(start.elapsed() < TIMEOUT, "the log lacks the certificates");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_cycle_outlasts_kills_and_damage_to_other_entries() {
    let mesh = plan_mesh();
    let (mut agent, path) = (mesh.start_agent(0), mesh.get_path("0/data/archive.log"));
    agent.submit_moisture(0.25).await;
    let (cycle, expected) = wait_for_new_certificates(&agent).await;
    // Writes are ordered, so the later cycle shows that the earlier one is complete.
    wait_for_log(&mesh, &wait_for_new_certificates(&agent).await.1).await;
    agent.kill_process();
    let log = fs::read(&path).unwrap();
    fs::write(&path, [&[0xff; 100][..], &log[3..], &log[..30]].concat()).unwrap();

    let mut agent = mesh.start_agent(0);
    let later = wait_for_new_certificates(&agent).await;
    assert_eq!(wait_for_certificates(&agent, cycle).await, (cycle, expected));
    wait_for_log(&mesh, &wait_for_new_certificates(&agent).await.1).await;
    agent.kill_process();

    let agent = mesh.start_agent(0);
    wait_for_log(&mesh, &wait_for_new_certificates(&agent).await.1).await;
    assert_eq!(wait_for_certificates(&agent, later.0).await, later);
}

#[tokio::test]
async fn an_archive_that_fails_or_blocks_delays_no_round() {
    for is_blocking in [false, true] {
        let mesh = plan_mesh();
        let path = mesh.get_path("0/data/archive.log");
        fs::create_dir_all(if is_blocking { path.parent().unwrap() } else { &path }).unwrap();
        if is_blocking {
            // Opening a FIFO without a writer never returns.
            rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        }
        let mut agent = mesh.start_agent(0);
        agent.submit_moisture(0.25).await;
        wait_for_new_certificates(&agent).await;
        assert_settled(&agent.wait_for_fresh_answer().await, 0.25, 1);
        let problems = agent.client.get_status().await.unwrap().problems;
        assert_eq!(problems.iter().any(|problem| problem.code == "archive_unwritable"), !is_blocking);
        let start = Instant::now();
        while !is_blocking
            && let report = agent.client.get_device_health("0", TIMEOUT).await.unwrap()
            && !report.problems.iter().any(|code| code == "archive_unwritable")
        {
            assert!(start.elapsed() < TIMEOUT, "the health report omits the problem: {report:?}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        assert!(agent.terminate_process().success());
    }
}

/// The file of an old round has the format of the log.
#[tokio::test]
async fn an_old_round_is_served_while_the_log_cannot_be_written() {
    let mesh = plan_mesh();
    let (mut agent, path) = (mesh.start_agent(0), mesh.get_path("0/data/archive.log"));
    agent.submit_moisture(0.25).await;
    let (cycle, _) = wait_for_new_certificates(&agent).await;
    wait_for_log(&mesh, &wait_for_new_certificates(&agent).await.1).await;
    agent.kill_process();
    fs::create_dir_all(mesh.get_path("0/data/archive.rounds")).unwrap();
    fs::rename(&path, mesh.get_path(&format!("0/data/archive.rounds/{cycle}"))).unwrap();
    fs::create_dir(&path).unwrap();

    let agent = mesh.start_agent(0);
    wait_for_new_certificates(&agent).await;
    let (start, key) = (Instant::now(), PartKey { cycle, region: None });
    while !matches!(agent.client.poll_archive_part("0", key).await.unwrap(), PartStatus::Complete(_)) {
        assert!(start.elapsed() < TIMEOUT, "cycle {cycle} is not served");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_former_manifest_outlasts_a_restart_after_skipped_versions() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.install_devices().remove(0);
    agent.submit_moisture(0.25).await;
    let expected = agent.client.get_signed_manifest().await.unwrap();
    for age_hours in 2..6 {
        mesh.run_checked(&format!("plan . --out plan --set max_input_age={age_hours}h"), 0, "Wrote plan");
    }
    mesh.update_manifest("plan", std::slice::from_ref(&agent), 5).await;
    let start = Instant::now();
    let latest = agent.client.get_signed_manifest().await.unwrap();
    let read_file = |index| fs::read(mesh.get_path(&format!("device0/data/archive.manifest.{index}")));
    while !(0..4).flat_map(read_file).any(|bytes| bytes == latest) {
        assert!(start.elapsed() < TIMEOUT, "manifest version 5 is not archived");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(agent.terminate_process().success());

    let agent = mesh.start_device("device0");
    let key = PartKey { cycle: 1, region: Some(PartKey::MANIFEST_REGION) };
    while !matches!(agent.client.poll_archive_part("0", key).await.unwrap(), PartStatus::Complete(bytes) if bytes == expected)
    {
        assert!(start.elapsed() < TIMEOUT, "the archive lacks manifest version 1");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_former_manifest_outlasts_five_fleet_changes_and_a_restart() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.install_devices().remove(0);
    agent.submit_moisture(0.25).await;
    let expected = agent.client.get_signed_manifest().await.unwrap();
    for version in 2..=6 {
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
        mesh.update_manifest("plan", std::slice::from_ref(&agent), version).await;
    }
    assert!(agent.terminate_process().success());

    let (agent, start) = (mesh.start_device("device0"), Instant::now());
    let key = PartKey { cycle: 1, region: Some(PartKey::MANIFEST_REGION) };
    while !matches!(agent.client.poll_archive_part("0", key).await.unwrap(), PartStatus::Complete(bytes) if bytes == expected)
    {
        assert!(start.elapsed() < TIMEOUT, "the archive lacks manifest version 1");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
