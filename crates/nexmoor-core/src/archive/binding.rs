//! Keeps this device's binding answers across a restart. After a switch of the manifest, no site serves their round.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, encode_value};
use crate::{Answer, Mesh, Round};

/// The answers of one binding round at this device.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredBinding {
    pub cycle: u64,
    pub manifest_version: u32,
    mesh_digest: Digest,
    /// The encoded [`Answer`] of each stage.
    answers: Vec<u8>,
}

impl StoredBinding {
    /// Returns the answers if they belong to `mesh`. It leaks their bytes, since [`Answer::method`] is static.
    pub fn into_answers(self, mesh: &Mesh) -> Option<Vec<Answer>> {
        (self.mesh_digest == mesh.get_digest()).then(|| postcard::from_bytes(self.answers.leak()).ok())?
    }
}

#[derive(Default)]
pub(crate) struct BindingLog {
    /// The round and the stage index of each settled one of the latest answers.
    settled_stages: Vec<(Round, usize)>,
    pub(super) unsaved: Option<StoredBinding>,
    /// The latest entry of the earlier boots.
    pub(super) restored: Option<StoredBinding>,
}

impl BindingLog {
    /// Saves the binding `answers` whenever their labels change. The samples of an iteration cause no write.
    pub fn record_answers(&mut self, mesh: &Mesh, answers: &[Answer]) {
        let settled = answers.iter().filter(|answer| answer.reason.is_none());
        let settled = settled.map(|answer| (answer.round, answer.stage_index));
        if settled.clone().eq(self.settled_stages.iter().copied()) {
            return;
        }
        self.settled_stages = settled.collect();
        if let Some(cycle) = answers.first().and_then(|answer| answer.binding_cycle) {
            self.unsaved = Some(StoredBinding {
                cycle,
                manifest_version: mesh.get_manifest().version,
                mesh_digest: mesh.get_digest(),
                answers: encode_value(&answers),
            });
        }
    }
}
