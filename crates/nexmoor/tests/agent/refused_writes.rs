//! A write that fails leaves the previous state, and one that succeeds survives the loss of either slot.

use std::fs;
use std::os::unix::fs::symlink;

use nexmoor::agent::types::StatusReport;

use crate::harness::{TestMesh, assert_settled, has_problem};

const INPUT: &str = r#"{"moisture": 0.5}"#;

/// `/dev/null` accepts every write and fails every `fdatasync`.
#[test]
fn a_write_whose_erasure_is_not_durable_is_not_reported_as_refused() {
    let mesh = TestMesh::new(2);
    let agent = mesh.start_agent(0);
    agent.store_moisture(0.25);
    for path in ["0/data/state.0", "0/data/state.1"] {
        symlink("/dev/null", mesh.get_path("link")).unwrap();
        fs::rename(mesh.get_path("link"), mesh.get_path(path)).unwrap();
    }
    agent.post_json("/v1/input", INPUT).assert_error(503, "write_uncertain");
}

#[tokio::test]
async fn a_stored_input_survives_the_destruction_of_either_slot() {
    for path in ["0/data/state.0", "0/data/state.1"] {
        let mesh = TestMesh::new(2);
        let mut agent = mesh.start_agent(0);
        [0.25, 0.5].into_iter().for_each(|moisture| agent.store_moisture(moisture));
        agent.kill_process();
        fs::write(mesh.get_path(path), [0x5a; 8192]).unwrap();
        let status = mesh.start_agent(0).client.get_status().await.unwrap();
        assert_eq!(status.input.unwrap()["moisture"], 0.5, "{path}");
    }
}

/// A directory in place of the temporary file fails the writes of the manifest, and no others.
#[tokio::test]
async fn an_agent_that_cannot_store_a_manifest_runs_it_and_stores_it_later() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    agents[3].submit_moisture(0.25).await;
    fs::create_dir(mesh.get_path("device3/data/manifest.new")).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[3].submit_moisture(0.5).await;
    agents[3].kill_process();
    agents[3] = mesh.start_device("device3");
    agents[3].wait_for_status(|status| status.manifest_version == 2).await;
    assert_settled(&agents[3].wait_for_fresh_answer().await, 0.5, 1);
    assert!(has_problem(&agents[3].client.get_status().await.unwrap(), "manifest_not_stored"));
    let update = format!("update-manifest plan --agent {}", agents[3].address);
    mesh.run_checked(&update, 1, "the data directory cannot be written");

    fs::remove_dir(mesh.get_path("device3/data/manifest.new")).unwrap();
    agents[3].wait_for_status(|status| !has_problem(status, "manifest_not_stored")).await;
    assert!(mesh.get_path("device3/data/manifest.bin").exists());
    mesh.run_checked(&update, 0, "runs manifest version 2");
}

/// Only device 0 has the manifest after the restart, so no other device sees two neighbors that have switched.
#[tokio::test]
async fn agents_that_have_run_an_unstored_manifest_return_to_it_without_the_activation_delay() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    agents[3].submit_moisture(0.25).await;
    (1..4).for_each(|index| {
        fs::create_dir(mesh.get_path(&format!("device{index}/data/manifest.new"))).unwrap()
    });
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    for agent in &agents {
        agent.submit_moisture(0.5).await;
    }
    agents.iter_mut().for_each(|agent| agent.kill_process());
    let agents = [1, 2, 3, 0].map(|index| mesh.start_device(&format!("device{index}")));
    let is_delayed = |status: &StatusReport| {
        status.update.as_ref().is_some_and(|update| update.activation_in_s > Some(0.0))
    };
    for agent in &agents {
        let status = agent.wait_for_status(|status| status.manifest_version == 2 || is_delayed(status)).await;
        assert_eq!(status.manifest_version, 2, "{:?}", status.update);
    }
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.5, 4);
}
