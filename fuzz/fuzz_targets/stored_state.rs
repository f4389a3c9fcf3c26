//! An edited stored state of the current format or of format 1, with a valid checksum. The device starts from it and receives its recorded
//! round.
#![no_main]

use std::time::Duration;

use nexmoor_core::agent::harness::Harness;
use nexmoor_core::crypto::{Digest, encode_value};
use nexmoor_core::{AgentConfig, NodeId, Version};
use nexmoor_fuzz::edit_bytes;
use nexmoor_fuzz::recording::{Recording, replay_stimuli};

/// Returns the part of a state of format version 1 that is still read.
fn encode_format_1(recording: &Recording, node: NodeId) -> Vec<u8> {
    let (mesh, version) = (&recording.plan.mesh, Version { incarnation: 1_800_000_000_000, sequence: 1 });
    let fields = Vec::from_iter(mesh.get_manifest().workflow.inputs.iter().map(|field| &field.name));
    let owner = mesh.get_manifest().devices[node.to_index()].signing_key;
    let input = Some((version, [0u8; 4], vec![0.2, 1.0, 1.0, 4.0], [0u8; 4]));
    let parameters = vec![(("quota_m3", 1u64, 12.0, recording.quota.signature), true)];
    encode_value(&(1u8, owner, mesh.get_digest(), fields, version.incarnation, input, false, parameters))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [selector, mode, edits @ ..] = bytes else { return };
    let (recording, node) = Recording::select_device(*selector);
    let trace = &recording.traces[node.to_index()];
    let mut state = match mode % 8 {
        0 => encode_format_1(recording, node),
        _ => trace.stored_state[..trace.stored_state.len() - size_of::<Digest>()].to_vec(),
    };
    edit_bytes(&mut state, edits);
    state.extend(Digest::compute("stored state", &state[..]).0);
    let config = recording.build_config(node, &Vec::from_iter(recording.plan.mesh.get_nodes()));
    if let Ok(mut device) = Harness::new(&AgentConfig { stored_state: Some(state), ..config }, Duration::ZERO)
    {
        replay_stimuli(&mut device, trace.stimuli.iter().cloned());
    }
});
