//! Replays one device's recorded round with edited messages. If one neighbor edits and signs its messages, the device must
//! not settle on another answer. If all do, with every device's key, it must not panic.
#![no_main]

use std::time::Duration;

use nexmoor_core::agent::harness::{Harness, Stimulus};
use nexmoor_fuzz::editor::MessageEditor;
use nexmoor_fuzz::recording::{Recording, replay_stimuli};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [selector, mode, steps @ ..] = bytes else { return };
    let ((recording, node), has_all_keys) = (Recording::select_device(*selector), mode & 1 == 1);
    let (mesh, trace) = (&recording.plan.mesh, &recording.traces[node.to_index()]);
    let (neighbors, mut editor) = (mesh.get_neighbors(node), MessageEditor::new(steps));
    let corrupt_node = neighbors[usize::from(mode >> 1) % neighbors.len()].node;
    let corrupt_nodes = Vec::from_iter(mesh.get_nodes().filter(|node| has_all_keys || *node == corrupt_node));
    let stimuli = trace.stimuli.iter().flat_map(|(time, stimulus)| match stimulus {
        Stimulus::Message(index, bytes) if corrupt_nodes.contains(&neighbors[*index].node) => {
            let messages = editor.edit_message(mesh, bytes).into_iter();
            messages.map(|bytes| (*time, Stimulus::Message(*index, bytes))).collect()
        }
        _ => vec![(*time, stimulus.clone())],
    });
    let mut device = Harness::new(&recording.build_config(node, &corrupt_nodes), Duration::ZERO).unwrap();
    let answers = replay_stimuli(&mut device, stimuli);
    answers.iter().filter(|_| !has_all_keys).for_each(|answer| trace.assert_settled_value(answer));
});
