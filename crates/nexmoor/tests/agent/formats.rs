//! Links and stored states of another build.

use std::fs;
use std::net::UdpSocket;

use nexmoor_core::crypto::Digest;
use nexmoor_core::link::{LINK_VERSION, MIN_FRAME_BYTES};

use crate::harness::{TestMesh, has_problem};

#[tokio::test]
async fn a_neighbor_of_another_release_is_a_version_mismatch_and_no_fault() {
    let mesh = TestMesh::new(2);
    let get_address = |index: usize| mesh.plan.mesh.get_manifest().devices[index].address.clone().unwrap();
    let (neighbor, agent) = (UdpSocket::bind(get_address(1).as_str()).unwrap(), mesh.start_agent(0));
    // The first byte of an initiation, as the earlier releases and the next one send it.
    for (tag, version, remedy) in
        [(0x80, 4, "Upgrade that neighbor"), (0xc1 + LINK_VERSION, LINK_VERSION + 1, "Upgrade this device")]
    {
        let status = agent
            .wait_for_status(|status| {
                neighbor.send_to(&[tag; MIN_FRAME_BYTES], get_address(0).as_str()).unwrap();
                status.neighbors[0].other_link_version == Some(version)
            })
            .await;
        let problem = status.problems.iter().find(|problem| problem.code == "version_mismatch").unwrap();
        assert!(problem.remedy.contains(remedy), "{problem:?}");
        assert!(status.problems.iter().all(|problem| !problem.remedy.contains("epoch")), "{status:?}");
        assert!(!status.neighbors[0].is_caught && !has_problem(&status, "neighbor_key_mismatch"));
    }
    drop(neighbor);
    let _upgraded = mesh.start_agent(1);
    let status = agent.wait_for_status(|status| status.neighbors[0].is_responsive).await;
    assert!(!has_problem(&status, "version_mismatch"));
}

/// Returns a slot file of format version 1 with valid checksums, whose state is the snapshot of `slot` and a further byte.
fn extend_state(slot: &[u8]) -> Vec<u8> {
    let (header, rest) = slot[size_of::<Digest>()..].split_first_chunk::<9>().unwrap();
    let (header, (length, rest)) = ([&[1], &header[1..]].concat(), rest.split_first_chunk().unwrap());
    let entry = &rest[9 + size_of::<Digest>()..u32::from_le_bytes(*length) as usize];
    let snapshot = lz4_flex::block::decompress_size_prepended(entry).unwrap();
    let mut state = [&snapshot[..snapshot.len() - size_of::<Digest>()], &[1]].concat();
    state.extend(Digest::compute("stored state", &state[..]).0);
    let body = [&header[..], &(state.len() as u32).to_le_bytes(), &state].concat();
    [&Digest::compute("slot", &body).0[..], &body].concat().repeat(2)
}

#[tokio::test]
async fn an_intact_state_that_does_not_decode_stops_the_agent_and_stays_unchanged() {
    let mesh = TestMesh::new(2);
    let mut agent = mesh.start_agent(0);
    agent.store_moisture(0.5);
    agent.terminate_process();
    let paths = ["0/data/state.0", "0/data/state.1"].map(|path| mesh.get_path(path));
    let original = fs::read(&paths[0]).unwrap();
    let extended = extend_state(&original);
    paths.iter().for_each(|path| fs::write(path, &extended).unwrap());
    mesh.run_checked("agent 0", 1, "is intact, but this build cannot decode it");
    assert!(paths.iter().all(|path| fs::read(path).unwrap() == extended));

    paths.iter().for_each(|path| fs::write(path, &original).unwrap());
    let status = mesh.start_agent(0).client.get_status().await.unwrap();
    assert_eq!(status.input.unwrap()["moisture"], 0.5);
}
