//! A corrupt member of every committee edits and signs its real messages. No device may panic or send without end. Unless
//! the member holds every device's key, no honest device may settle on a wrong answer either.
#![no_main]

use nexmoor_fuzz::editor::MessageEditor;
use nexmoor_fuzz::recording::Recording;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let [selector, mode, steps @ ..] = bytes else { return };
    let ((recording, corrupt_node), has_all_keys) = (Recording::select_device(*selector), mode & 1 == 1);
    let (mesh, mut editor) = (&recording.plan.mesh, MessageEditor::new(steps));
    let corrupt_nodes = Vec::from_iter(mesh.get_nodes().filter(|node| has_all_keys || *node == corrupt_node));
    let traces = recording.run_mesh(&corrupt_nodes, |sender, bytes| match sender == corrupt_node {
        true => editor.edit_message(mesh, &bytes),
        false => vec![bytes],
    });
    let mut means = std::collections::BTreeMap::new();
    for node in mesh.get_nodes().filter(|node| !corrupt_nodes.contains(node)) {
        for answer in &traces[node.to_index()].settled_answers {
            let omitted_count = mesh.get_node_count() - answer.contributor_count as usize;
            assert!(omitted_count <= 1 || !answer.absent.is_empty(), "{answer:?}");
            assert!(answer.excluded.iter().all(|node| *node == corrupt_node), "{answer:?}");
            if omitted_count == 0 {
                recording.traces[node.to_index()].assert_settled_value(answer);
            }
            if answer.stage_index == 0 {
                assert_eq!(*means.entry(answer.round).or_insert(&answer.value), &answer.value);
            }
        }
    }
});
