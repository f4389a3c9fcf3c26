use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use nexmoor::agent::ClientError;

use crate::harness::{BINARY, TestAgent, TestMesh, assert_settled, has_problem};

const SLOT_PATHS: [&str; 2] = ["0/data/state.0", "0/data/state.1"];

async fn assert_write_fails(agent: &TestAgent, expected_cause: &str) {
    let Err(ClientError::Refused { status: 507, report }) = agent.try_submit_moisture(1.0).await else {
        panic!("expected a failed write");
    };
    assert!(report.error.contains(expected_cause), "{report:?}");
    assert!(has_problem(&agent.client.get_status().await.unwrap(), "write_failed"));
}

#[tokio::test]
async fn an_input_acknowledged_just_before_sigkill_is_in_the_next_settled_answer() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.start_agents();
    agents[1].submit_moisture(0.5).await;
    for moisture in [0.1, 0.2, 0.3] {
        agents[0].submit_moisture(moisture).await;
        agents[0].kill_process();
        agents[0] = mesh.start_agent(0);
        assert_settled(&agents[2].wait_for_fresh_answer().await, (moisture + 0.5) / 2.0, 2);
    }
}

#[tokio::test]
async fn an_input_that_no_neighbor_saw_survives_sigkill() {
    let mesh = TestMesh::new(3);
    mesh.start_agent(0).store_moisture(0.125);
    let agents = mesh.start_agents();
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.125, 1);
}

#[tokio::test]
async fn an_empty_old_or_damaged_data_directory_is_repaired_from_the_replicas() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.01).await;
    agents[0].wait_for_fresh_answer().await;
    let old_content = fs::read(mesh.get_path(SLOT_PATHS[0])).unwrap();
    let garbage = vec![0x5a; 8192];
    let cases = [(0.25, None, false), (0.5, Some(old_content), false), (0.75, Some(garbage), true)];
    for (moisture, content, is_damage_expected) in cases {
        agents[0].submit_moisture(moisture).await;
        agents[0].wait_for_fresh_answer().await;
        agents[0].kill_process();
        for path in SLOT_PATHS.map(|path| mesh.get_path(path)) {
            content
                .as_ref()
                .map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content))
                .unwrap();
        }
        agents[0] = mesh.start_agent(0);
        assert_settled(&agents[0].wait_for_fresh_answer().await, moisture, 1);
        let status = agents[0].client.get_status().await.unwrap();
        assert_eq!(has_problem(&status, "storage_damaged"), is_damage_expected, "{status:#?}");
    }
}

#[tokio::test]
async fn a_full_disk_refuses_submissions_until_it_has_space() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    for path in SLOT_PATHS {
        symlink("/dev/full", mesh.get_path("link")).unwrap();
        fs::rename(mesh.get_path("link"), mesh.get_path(path)).unwrap();
    }
    assert_write_fails(&agents[0], "No space left").await;
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.5, 2);
    SLOT_PATHS.iter().for_each(|path| fs::remove_file(mesh.get_path(path)).unwrap());
    agents[0].submit_moisture(0.05).await;
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.4, 2);
    assert!(!has_problem(&agents[0].client.get_status().await.unwrap(), "write_failed"));
}

#[tokio::test]
async fn an_agent_that_starts_on_an_unwritable_disk_still_counts_its_stored_input() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    agents[0].kill_process();
    // Unlike file modes, a file size limit of 0 also fails the writes of root.
    let script = r#"ulimit -f 0; exec "$0" agent 0 --json "$@""#;
    agents[0] = TestAgent::spawn(mesh.build_command("/bin/sh").args(["-c", script, BINARY]));
    assert_write_fails(&agents[0], "File too large").await;
    agents[1].submit_moisture(0.75).await;
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.5, 2);
}

#[tokio::test]
async fn a_data_directory_serves_one_agent_of_one_device() {
    let mesh = TestMesh::new(2);
    let assert_refused = |command_line, expected| {
        let output = mesh.run_command(command_line);
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    };
    let mut agent = mesh.start_agent(0);
    assert_refused("agent 0", "0/data: another agent is using this data directory");
    agent.store_moisture(0.5);
    agent.kill_process();
    assert_refused("agent 1 --data-directory 0/data", "belongs to another device");
}

#[test]
fn key_files_are_private_and_a_damaged_device_directory_is_refused() {
    let (mesh, other_mesh) = (TestMesh::new(1), TestMesh::new(1));
    for path in ["operator.key", "0/device.key"] {
        assert_eq!(fs::metadata(mesh.get_path(path)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(
        nexmoor::agent::write_operator_key(&mesh.get_path("operator.key"), &other_mesh.plan.operator_key)
            .is_err()
    );
    let cases: [(_, &[u8], _); 4] = [
        (
            "0/manifest.bin",
            other_mesh.plan.signed_manifest.get_bytes(),
            "manifest.bin: the manifest is not signed",
        ),
        ("0/manifest.bin", b"", "manifest.bin: the manifest is truncated"),
        ("0/device.key", br#"{"format_version": 2}"#, "device.key: format_version is 2"),
        ("0/device.key", b"\xff", "device.key: not a valid device key file"),
    ];
    for (path, content, expected) in cases {
        fs::write(mesh.get_path(path), content).unwrap();
        let output = mesh.run_command("agent 0");
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}
