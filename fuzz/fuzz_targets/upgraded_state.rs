//! An edited stored state of format version 2, with a valid checksum. Its device starts from it and begins the log migration.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/nexmoor-agent/src/storage/slot.rs"]
mod slot;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nexmoor_agent::DeviceDirectory;
use nexmoor_core::agent::harness::Harness;
use nexmoor_core::crypto::{Digest, SoftwareVerifier};
use nexmoor_core::{AgentConfig, Mesh, NodeId};
use nexmoor_fuzz::edit_bytes;
use nexmoor_fuzz::recording::replay_stimuli;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/nexmoor/tests/fixtures/7fad743");

/// The configuration of the fixture's first device, with its stored state.
static CONFIG: LazyLock<AgentConfig> = LazyLock::new(|| {
    let directory = DeviceDirectory::new(format!("{FIXTURE}/plan/devices/V-1"));
    let identity = directory.read_identity().unwrap();
    let signed_manifest = Arc::new(directory.read_signed_manifest(&identity.recovery_key).unwrap());
    let mesh = Arc::new(Mesh::new(signed_manifest.to_manifest().unwrap()).unwrap());
    let index = mesh.get_manifest().devices.iter().position(|device| device.name == identity.name).unwrap();
    let file = std::fs::read(format!("{FIXTURE}/data/V-1/state.0")).unwrap();
    let state = slot::Record::decode_file(&file).next().unwrap().state.to_vec();
    assert_eq!(state[0], 2);
    AgentConfig {
        stages: nexmoor_processors::build_registry().build_stages(&mesh).unwrap(),
        mesh,
        signed_manifest,
        node: NodeId(index as u32),
        keys: identity.keys,
        stored_state: Some(state),
        seed: [1; 32],
        verifier: Arc::new(SoftwareVerifier),
    }
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let mut state = CONFIG.stored_state.clone().unwrap();
    state.truncate(state.len() - size_of::<Digest>());
    edit_bytes(&mut state, edits);
    state.extend(Digest::compute("stored state", &state[..]).0);
    let config = AgentConfig {
        mesh: CONFIG.mesh.clone(),
        signed_manifest: CONFIG.signed_manifest.clone(),
        stages: CONFIG.stages.clone(),
        keys: CONFIG.keys.clone(),
        stored_state: Some(state),
        verifier: CONFIG.verifier.clone(),
        ..*CONFIG
    };
    if let Ok(mut device) = Harness::new(&config, Duration::ZERO) {
        replay_stimuli(&mut device, std::iter::empty());
    }
});
