//! Converts the stored input to the fields and limits of a manifest.
//!
//! Invariant: the disk keeps an input as it was submitted until the next submission. A device may run a manifest under
//! which no round is ever decided, and a later one may accept what that one refuses.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::DeviceState;
use crate::wire::{Reading, RecordVersion};
use crate::{Mesh, NodeId};

/// The values of an input before a manifest changed or refused them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OriginalInput {
    id: RecordVersion,
    fields: Vec<String>,
    values: Vec<f64>,
}

impl DeviceState {
    fn find_original_input(&self) -> Option<&OriginalInput> {
        self.original_input.as_ref().filter(|original| Some(original.id) == self.get_input_id())
    }

    /// Returns whether the running manifest refuses the values of the stored input.
    pub fn is_input_dropped(&self) -> bool {
        !self.has_values() && self.find_original_input().is_some()
    }

    /// Matches the input's fields by name to those of `mesh`, and hides its values if `mesh` refuses them. Sites convert
    /// an input in the same way, so it keeps its id.
    pub(super) fn convert_input(&mut self, mesh: &Mesh, node: NodeId) {
        self.input.take_if(|input| !input.reading.is_intact());
        let original = self.find_original_input().cloned().or_else(|| {
            let input = self.input.as_ref()?;
            Some(OriginalInput {
                id: input.id,
                fields: self.input_fields.clone(),
                values: input.reading.values.clone()?,
            })
        });
        self.input_fields =
            mesh.get_manifest().workflow.inputs.iter().map(|field| field.name.clone()).collect();
        if let Some((input, original)) = self.input.as_mut().zip(original.as_ref()) {
            let reading = Reading::new(Some(original.values.clone()), input.reading.submitted_s);
            input.reading = reading.convert_fields(&original.fields, mesh).apply_limits(mesh, node);
        }
        self.original_input =
            original.filter(|original| !self.has_values() || original.fields != self.input_fields);
    }
}
