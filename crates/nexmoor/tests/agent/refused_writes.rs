//! A write that fails leaves the previous state, and one that succeeds survives the loss of either slot.

use std::fs;
use std::os::unix::fs::symlink;

use crate::harness::{TestMesh, has_problem};

const INPUT: &str = r#"{"moisture": 0.5}"#;

#[tokio::test]
async fn an_input_is_not_stored_while_the_token_cannot_be_removed() {
    let mesh = TestMesh::new(2);
    let (slot_path, token_path) = (mesh.get_path("0/data/state.0"), mesh.get_path("0/first-start"));
    // The first write fails, so that the token can be replaced after the agent has found it.
    fs::create_dir(mesh.get_path("0/data")).unwrap();
    symlink("/dev/full", &slot_path).unwrap();
    let mut agent = mesh.start_agent(0);
    agent.wait_for_status(|status| has_problem(status, "write_failed")).await;
    fs::remove_file(&token_path).unwrap();
    fs::create_dir(&token_path).unwrap();
    fs::remove_file(&slot_path).unwrap();
    agent.post_json("/v1/input", INPUT).assert_error(507, "write_failed");
    agent.kill_process();
    assert_eq!(mesh.start_agent(0).client.get_status().await.unwrap().input, None);
}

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
