//! Runs this release on the files that release 0.1.0 and commits 7fad743, 4e73ac9, 8b27465 and f040e541 stored.
//! The scripts in `tests/fixtures` wrote them.

use std::fs;
use std::net::TcpListener;
use std::time::{Duration, Instant, SystemTime};

use nexmoor::agent::Client;
use nexmoor::agent::types::{BindingWaitOptions, WaitOptions};
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use serde_json::{Value, json};

use crate::harness::{BINARY, TIMEOUT, TestAgent, TestDirectory, TestProcess, assert_settled};

const DEVICE_COUNT: usize = 8;
/// The stored manifests fix the ports above this one, so a listener on it serves as the lock for them.
const LOCK_ADDRESS: &str = "127.0.0.1:14600";

/// Returns the lock and a copy of the stored files.
fn copy_fixture(release: &str) -> (TcpListener, TestDirectory) {
    let directory = TestDirectory::new();
    directory.copy_directory(format!("{}/tests/fixtures/{release}", env!("CARGO_MANIFEST_DIR")), ".");
    let start = Instant::now();
    loop {
        match TcpListener::bind(LOCK_ADDRESS) {
            Ok(lock) => return (lock, directory),
            Err(error) => assert!(start.elapsed() < 5 * TIMEOUT, "{LOCK_ADDRESS}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn start_agents(directory: &TestDirectory) -> Vec<TestAgent> {
    directory.copy_directory("plan/devices", "field");
    let start_agent =
        |number| directory.start_device(&format!("field/V-{number} --data-directory data/V-{number}"));
    (1..=DEVICE_COUNT).map(start_agent).collect()
}

/// Asserts that each device has its stored input and the quota, and settles on the answers of the earlier release.
async fn assert_stored_values(directory: &TestDirectory, clients: Vec<Client>) {
    let expected_lines = fs::read_to_string(directory.get_path("answers.jsonl")).unwrap();
    assert_eq!([clients.len(), expected_lines.lines().count()], [DEVICE_COUNT; 2]);
    for ((number, client), line) in (1..).map(f64::from).zip(clients).zip(expected_lines.lines()) {
        for expected in serde_json::from_str::<Value>(line).unwrap()["answers"].as_array().unwrap() {
            let options =
                WaitOptions { fresh: number == 1.0, timeout_s: TIMEOUT.as_secs_f64(), ..Default::default() };
            let answer = client.wait_for_answer(expected["stage"].as_str().unwrap(), options).await.unwrap();
            let ratio = answer.value.as_ref().unwrap().as_slice()[0] / expected["value"].as_f64().unwrap();
            // Each value has an error of at most 1e-6 of the largest head, which is under 4 times the smallest.
            assert!((ratio - 1.0).abs() < 8e-6, "{answer:#?}; expected {expected}");
            assert!(answer.round > expected["round"].as_u64().unwrap(), "{answer:#?}");
            assert_eq!(answer.contributor_count, DEVICE_COUNT as u32);
        }
        let status = client.get_status().await.unwrap();
        let expected_input =
            json!({ "moisture": number / 10.0, "priority": 1.0, "min_m3": 1.0, "max_m3": 18.0 + number });
        assert_eq!(json!(status.input), expected_input);
        assert_eq!((status.operator.parameters[0].value, status.storage.damage), (18.0, None));
    }
}

fn list_clients(agents: &[TestAgent]) -> Vec<Client> {
    agents.iter().map(|agent| agent.client.clone()).collect()
}

#[tokio::test]
async fn agents_keep_their_values_under_the_stored_manifest() {
    let (_lock, directory) = copy_fixture("0.1.0");
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
    let options = WaitOptions { timeout_s: TIMEOUT.as_secs_f64(), ..Default::default() };
    let answer = list_clients(&agents)[0].wait_for_answer("groundwater", options).await.unwrap();
    assert_eq!(answer.method.as_deref(), Some("block_jacobi"), "release 0.1.0 planned this method as jacobi");
    let update = format!("update-manifest plan --agent {}", agents[0].address);
    directory.run_checked(&update, 0, "the agent runs manifest version 1");
}

#[tokio::test]
async fn agents_of_7fad743_keep_their_values_under_the_stored_manifest_and_the_next() {
    let (_lock, directory) = copy_fixture("7fad743");
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
    directory.run_checked("plan district --out plan", 0, "Manifest version 2");
    directory.update_manifest("plan", &agents, 2).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
}

#[tokio::test]
async fn agents_of_4e73ac9_keep_their_values_under_the_stored_manifest_and_the_next() {
    let (_lock, directory) = copy_fixture("4e73ac9");
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
    directory.run_checked("plan district --out plan", 0, "Manifest version 2");
    directory.update_manifest("plan", &agents, 2).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
}

#[tokio::test]
async fn a_stored_plan_that_never_ran_starts_after_the_command() {
    let (_lock, directory) = copy_fixture("7fad743");
    let start_agent = |number| directory.start_device(&format!("plan/devices/V-{number}"));
    let agents: Vec<_> = (1..=DEVICE_COUNT).map(start_agent).collect();
    directory.start_mesh("plan", &agents[0]);
    let submission =
        format!("submit moisture=0.5 priority=1 min_m3=1 max_m3=9 --agent {}", agents[0].address);
    directory.run_checked(&submission, 0, "saved");
    agents[0].wait_for_status(|status| status.acknowledged_version.is_some()).await;
}

#[tokio::test]
async fn agents_keep_their_values_after_a_plan_into_the_stored_directory() {
    let (_lock, directory) = copy_fixture("0.1.0");
    let agents = start_agents(&directory);
    fs::remove_dir_all(directory.get_path("plan/devices/V-2")).unwrap();
    directory.run_checked("plan district --out plan", 0, "Manifest version 2");
    let read_key = |parent: &str| fs::read(directory.get_path(parent).join("V-2/device.key")).unwrap();
    assert_eq!(read_key("plan/devices"), read_key("field"));
    directory.update_manifest("plan", &agents, 2).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
}

#[tokio::test]
async fn the_stored_operator_key_becomes_the_recovery_key() {
    let (_lock, directory) = copy_fixture("0.1.0");
    let agents = start_agents(&directory);
    let read_key = |name: &str| fs::read(directory.get_path("plan").join(name)).ok();
    let former_key = read_key("operator.key");
    agents[0].wait_for_status(|status| status.is_in_contact && !status.is_catching_up).await;
    let rotation = format!("rotate-key operator plan --agent {}", agents[0].address);
    directory.run_checked(&rotation, 0, "Retained parameters: quota_m3=18");
    assert_eq!((&read_key("recovery.key"), read_key("archive/1/operator.key")), (&former_key, None));
    assert_ne!(read_key("operator.key"), former_key);
    fs::remove_file(directory.get_path("plan/recovery.key")).unwrap();
    fs::remove_dir_all(directory.get_path("plan/devices")).unwrap();
    directory.run_checked("plan district --out plan", 0, "Manifest version 100002");
    assert!(!directory.get_path("plan/devices").exists());
    directory.update_manifest("plan --start-epoch", &agents, 100_002).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
    let submission = format!("set-parameter quota_m3=20 --key plan/daily.key --agent {}", agents[0].address);
    directory.run_checked(&submission, 0, "saved");
}

#[tokio::test]
async fn a_cluster_resumes_in_the_stored_work_directory() {
    for release in ["0.1.0", "7fad743", "4e73ac9", "8b27465", "f040e541"] {
        check_stored_cluster(release).await;
    }
}

async fn check_stored_cluster(release: &str) {
    let (_lock, directory) = copy_fixture(release);
    // A launcher waits for time 0, so it must be in the past whatever this machine's clock shows.
    let state_path = directory.get_path("cluster/cluster.json");
    let mut state: Value = serde_json::from_slice(&fs::read(&state_path).unwrap()).unwrap();
    let latest_epoch_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() - 60.0;
    state["run"]["epoch_s"] = state["run"]["epoch_s"].as_f64().unwrap().min(latest_epoch_s).into();
    fs::write(state_path, state.to_string()).unwrap();

    // Link values may differ from the stored ones, as they do for a column that version 0.1.0 ignored.
    if release == "0.1.0" {
        let links_path = directory.get_path("district/links.csv");
        fs::write(&links_path, fs::read_to_string(&links_path).unwrap().replace(",0,1", ",0,2")).unwrap();
    }

    let command_line = "cluster up district --work-directory cluster --base-port 14611 --json";
    directory.run_checked(&format!("{command_line} --set quorum=0.8"), 1, "the run has another scenario");
    let (mut launcher, report): (_, Value) =
        TestProcess::spawn(directory.build_command(BINARY).args(command_line.split(' ')));
    let devices = report["devices"].as_array().unwrap_or_else(|| panic!("{report}"));
    let build_client = |device: &Value| Client::new(device["api_address"].as_str().unwrap()).unwrap();
    assert_stored_values(&directory, devices.iter().map(build_client).collect()).await;
    assert!(launcher.terminate_process().success());
}

#[tokio::test]
async fn agents_of_8b27465_keep_their_values_under_the_stored_manifest_and_the_next() {
    let (_lock, directory) = copy_fixture("8b27465");
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
    directory.run_checked("plan district --out plan", 0, "Manifest version 2");
    directory.update_manifest("plan", &agents, 2).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
}

#[tokio::test]
async fn agents_of_8b27465_aggregate_their_signatures_with_their_key_files_unchanged() {
    let (_lock, directory) = copy_fixture("8b27465");
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
    directory.run_checked(
        "plan district --out plan --set aggregate_signatures=true",
        0,
        "Manifest version 2",
    );
    directory.update_manifest("plan", &agents, 2).await;
    assert_stored_values(&directory, list_clients(&agents)).await;
    drop(agents);
    let agents = start_agents(&directory);
    assert_stored_values(&directory, list_clients(&agents)).await;
}

/// That mesh has replaced a device, lost V-8 in an epoch, and rotated its operator key.
#[tokio::test]
async fn a_rotated_mesh_of_8b27465_keeps_its_pending_input_its_archive_and_its_keys_and_reports_a_pending_quota()
 {
    let (_lock, directory) = copy_fixture("8b27465/rotated");
    let start_agent =
        |number| directory.start_device(&format!("field/V-{number} --data-directory data/V-{number}"));
    let agents: Vec<_> = (1..DEVICE_COUNT).map(start_agent).collect();
    let assert_values = async |quota_m3: f64| {
        let options = WaitOptions { fresh: true, timeout_s: TIMEOUT.as_secs_f64(), ..Default::default() };
        let (client, start) = (&agents[0].client, Instant::now());
        // V-1 has stored 0.8 in place of 0.1, and the acknowledged 0.8 of V-8 still counts.
        loop {
            let answer = client.wait_for_answer("mean_moisture", options).await.unwrap();
            if answer.parameters["quota_m3"] == Some(quota_m3) {
                return assert_settled(&answer, 4.3 / 8.0, 8);
            }
            assert!(start.elapsed() < TIMEOUT, "{answer:#?}");
        }
    };
    assert_values(18.0).await;
    let status =
        agents[1].wait_for_status(|status| crate::harness::has_problem(status, "command_refused")).await;
    assert_eq!(status.operator.refused_commands[0].to_string(), "quota_m3=25");

    // The last cycle of each manifest, by the fixture's export_by_cycle.csv.
    for cycle in [359_904_081, 359_904_085, 359_904_090, 359_904_093] {
        let mut is_held = false;
        for (number, agent) in (1..).zip(&agents) {
            let key = PartKey { cycle, region: None };
            let status = agent.client.poll_archive_part(&format!("V-{number}"), key).await.unwrap();
            is_held |= matches!(status, PartStatus::Complete(_));
        }
        assert!(is_held, "no archive has cycle {cycle}");
    }

    directory.run_checked("plan district --out plan", 0, "Manifest version 100002");
    directory.update_manifest("plan", &agents, 100_002).await;
    assert_values(18.0).await;
    let submission = format!("set-parameter quota_m3=20 --key plan/daily.key --agent {}", agents[0].address);
    directory.run_checked(&submission, 0, "saved");
    assert_values(20.0).await;
}

#[tokio::test]
async fn agents_of_f040e541_keep_their_state_claims_and_pending_values_under_the_stored_manifest_and_the_next()
 {
    const STORED_BALANCE_M3: f64 = 9388.0;
    const CAP_M3: f64 = 7.0;
    let (_lock, directory) = copy_fixture("f040e541/stateful");
    let start_agent =
        |number| directory.start_device(&format!("field/V-{number} --data-directory data/V-{number}"));
    let agents: Vec<_> = (1..=DEVICE_COUNT).map(start_agent).collect();
    let assert_state = async |max_balance_m3: f64| {
        let client = &agents[0].client;
        let mut options = BindingWaitOptions { timeout_s: TIMEOUT.as_secs_f64(), min_cycle: 0 };
        let heads = client.wait_for_binding_answer("groundwater", options).await.unwrap();
        options.min_cycle = heads.binding_cycle.unwrap() + 1;
        assert_settled(
            &client.wait_for_binding_answer("mean_moisture", options).await.unwrap(),
            3.6 / 7.0,
            7,
        );
        let answer = client.wait_for_binding_answer("balance", options).await.unwrap();
        assert_eq!((answer.parameters["quota_m3"], json!(answer.suspended)), (Some(25.0), json!(["V-7"])));
        // Each binding round allocates the cap of North.
        let balance_m3 = answer.groups["North"].as_slice()[0];
        let round_count = (max_balance_m3 - balance_m3) / CAP_M3;
        assert!((0.9..100.0).contains(&round_count), "{answer:#?}");
        assert!((round_count - round_count.round()).abs() < 1e-4, "{answer:#?}");
        balance_m3
    };
    let balance_m3 = assert_state(STORED_BALANCE_M3).await;
    for (claim_id, delivered_m3) in [("recorded-1", 0.25), ("unrecorded-1", 0.5), ("unsent-1", 2.0)] {
        let report = |volume_m3: f64| format!("report {claim_id} {volume_m3} --agent {}", agents[0].address);
        directory.run_checked(&report(delivered_m3 / 2.0), 1, "a report is final");
        directory.run_checked(&report(delivered_m3), 0, "stored");
    }
    directory.run_checked("plan district --out plan", 0, "Manifest version 3");
    directory.update_manifest("plan", &agents, 3).await;
    assert_state(balance_m3).await;
}
