//! Turns a fuzzer's input into edits of a stream of real messages.

use std::collections::VecDeque;

use nexmoor_core::Mesh;
use nexmoor_core::link::MAX_MESSAGE_BYTES;
use nexmoor_core::wire::Message;
use nexmoor_testbed::firmware::mutate_value;
use nexmoor_testbed::random::create_generator;

use crate::edit_bytes;

const KEEPS_ORIGINAL: u8 = 1;
const FOLLOWS_ORIGINAL: u8 = 2;
const IS_STRUCTURAL: u8 = 4;

/// Each step is the number of messages to skip, the flags, and either a byte edit or the seed of a structural one.
pub struct MessageEditor(VecDeque<[u8; 6]>);

impl MessageEditor {
    /// Returns an editor that performs `steps`.
    pub fn new(steps: &[u8]) -> Self {
        Self(steps.as_chunks().0.iter().copied().collect())
    }

    /// Returns the encoded messages that replace the next one.
    pub fn edit_message(&mut self, mesh: &Mesh, original: &[u8]) -> Vec<Vec<u8>> {
        let (mut bytes, mut messages) = (original.to_vec(), vec![original.to_vec()]);
        while let Some([_, flags, edit @ ..]) = self.0.pop_front_if(|step| step[0] % 64 == 0) {
            if flags & IS_STRUCTURAL == 0 {
                edit_bytes(&mut bytes, &edit);
            } else if let Ok(message) = Message::decode(mesh, &bytes) {
                let mut generator = create_generator(u32::from_le_bytes(edit).into(), "fuzz", 0);
                let mutant = mutate_value(&message, mesh.get_node_count() as u64, &mut generator);
                bytes = mutant.unwrap_or(message).encode(mesh);
            }
            bytes.truncate(MAX_MESSAGE_BYTES);
            messages.truncate(usize::from(flags & KEEPS_ORIGINAL));
            messages.insert(usize::from(flags & FOLLOWS_ORIGINAL != 0).min(messages.len()), bytes.clone());
        }
        self.0.iter_mut().take(1).for_each(|step| step[0] -= 1);
        messages
    }
}
