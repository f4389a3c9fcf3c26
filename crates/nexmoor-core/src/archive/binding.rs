//! Keeps this device's binding answers across a restart. After a switch of the manifest, no site serves their round.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, decode_value, encode_value};
use crate::wire::RecordVersion;
use crate::{Answer, Mesh, NodeId, Round};

/// The answers of one binding round at this device.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredBinding {
    pub cycle: u64,
    pub manifest_version: u32,
    mesh_digest: Digest,
    /// The result of [`encode_answers`].
    answers: Vec<u8>,
}

/// The fields that [`Answer`] does not encode. They are the same for all stages.
#[derive(Default, Serialize, Deserialize)]
struct InputFields {
    counted_input: Option<Vec<f64>>,
    input_id: Option<RecordVersion>,
    dropped: Vec<NodeId>,
}

/// Encodes the answer of each stage, their [`InputFields`], and then each [`Answer::result_digest`].
fn encode_answers(answers: &[Answer]) -> Vec<u8> {
    let fields = answers.first().cloned().map(|Answer { counted_input, input_id, dropped, .. }| {
        InputFields { counted_input, input_id, dropped }
    });
    let digests = Vec::from_iter(answers.iter().map(|answer| answer.result_digest));
    encode_value(&(answers, fields.unwrap_or_default(), digests))
}

/// Release 0.4.0 stored no [`InputFields`], so any stored input outdates its answers. Later ones may lack the digests.
fn decode_answers(bytes: &'static [u8]) -> Option<Vec<Answer>> {
    let (answers, rest): (Vec<Answer>, _) = postcard::take_from_bytes(bytes).ok()?;
    let (InputFields { counted_input, input_id, dropped }, rest) =
        if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest).ok()? };
    let digests: Vec<Option<Digest>> = if rest.is_empty() { Vec::new() } else { decode_value(rest)? };
    let complete_answer = |answer: Answer| Answer {
        result_digest: digests.get(answer.stage_index).copied().flatten(),
        counted_input: counted_input.clone(),
        input_id,
        dropped: dropped.clone(),
        ..answer
    };
    Some(answers.into_iter().map(complete_answer).collect())
}

impl StoredBinding {
    /// Returns the answers if they belong to `mesh`. It leaks their bytes, since [`Answer::method`] is static.
    pub fn into_answers(self, mesh: &Mesh) -> Option<Vec<Answer>> {
        (self.mesh_digest == mesh.get_digest()).then(|| decode_answers(self.answers.leak()))?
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
                answers: encode_answers(answers),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_answers_keep_their_input_fields_and_decode_without_them() {
        let plain = [0, 1].map(|stage_index| Answer::new(stage_index, Round(7), None));
        let answers = plain.clone().map(|answer| Answer {
            counted_input: Some(Vec::from([0.5])),
            dropped: Vec::from([NodeId(4)]),
            result_digest: Some(Digest([answer.stage_index as u8; 20])),
            input_id: Some(RecordVersion { sequence: 3, ..RecordVersion::default() }),
            ..answer
        });
        assert_eq!(decode_answers(encode_answers(&answers).leak()).unwrap(), answers);
        assert_eq!(decode_answers(encode_value(&answers[..]).leak()).unwrap(), plain);
        assert_eq!(
            decode_answers(encode_value(&(&plain[..], InputFields::default())).leak()).unwrap(),
            plain
        );
    }
}
