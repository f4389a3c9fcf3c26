//! The state that survives a restart, and its format: a version byte, the content, and a checksum.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::environment::Environment;
use crate::Round;
use crate::crypto::{Digest, PublicKey, decode_value, encode_value};
use crate::input::SignedParameter;
use crate::interface::StartError;
use crate::wire::{BootProof, InputCopy, Record, RoundProof, Signed, StoredInput};

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredParameter {
    pub signed: SignedParameter,
    /// Whether a client submitted it at this device.
    pub is_local: bool,
}

/// Its size depends only on the workflow and the number of neighbors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredState {
    owner: PublicKey,
    /// The manifest that `round`, `proof` and `record` belong to.
    manifest: Digest,
    /// The names of the fields of `input`.
    input_fields: Vec<String>,
    pub incarnation: u64,
    pub input: Option<StoredInput>,
    /// Whether the lineage of `input` began on this disk, and a neighbor may still hold an earlier input with a
    /// higher version.
    pub is_lineage_unreconciled: bool,
    pub parameters: Vec<StoredParameter>,
    pub round: Round,
    pub proof: Option<RoundProof>,
    pub record: Option<Arc<Signed<Record>>>,
    /// Each neighbor's latest input, by its signing key.
    pub neighbor_inputs: Vec<(PublicKey, InputCopy)>,
    /// The latest boots of a bounded number of publishers, by their signing keys.
    pub boot_proofs: Vec<(PublicKey, BootProof)>,
}

impl StoredState {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_value(&(FORMAT_VERSION, self));
        bytes.extend(Digest::compute("stored state", &bytes[..]).0);
        bytes
    }

    /// Returns `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, StartError> {
        let intact = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| Digest::compute("stored state", *content) == Digest(**checksum));
        match intact.and_then(|(content, _)| content.split_first()) {
            Some((&FORMAT_VERSION, content)) => Ok(decode_value(content)),
            Some((format_version, _)) => Err(StartError::UnsupportedStateFormat(*format_version)),
            None => Ok(None),
        }
    }

    /// Carries the state over to the running manifest. Input fields are matched by name; an input or parameter
    /// that the workflow no longer accepts is dropped.
    pub fn migrate_state(mut self, environment: &Environment) -> Result<Self, StartError> {
        let Environment { mesh, node, verifier, .. } = environment;
        let manifest = mesh.get_manifest();
        let device = &manifest.devices[node.to_index()];
        if ![PublicKey::default(), device.signing_key].contains(&self.owner) {
            return Err(StartError::ForeignState(device.name.as_str().into()));
        }
        let fields: Vec<String> = manifest.workflow.inputs.iter().map(|field| field.name.clone()).collect();
        self.input = self.input.and_then(|input| input.convert_fields(&self.input_fields, mesh, *node));
        if self.input_fields != fields {
            for (_, copy) in &mut self.neighbor_inputs {
                copy.former_fields.get_or_insert_with(|| self.input_fields.clone());
            }
        }
        if self.manifest != mesh.get_digest() {
            (self.round, self.proof, self.record) = (mesh.get_base_round(), None, None);
            self.parameters.retain(|parameter| parameter.signed.validate(mesh, &**verifier).is_ok());
            let neighbors = mesh.get_neighbors(*node);
            self.neighbor_inputs.retain(|(key, _)| {
                neighbors
                    .iter()
                    .any(|neighbor| manifest.devices[neighbor.node.to_index()].signing_key == *key)
            });
        }
        // Later code indexes the mesh with the record's devices.
        self.record
            .take_if(|record| record.content.node != *node || !record.content.is_valid(mesh, &**verifier));
        Ok(Self { owner: device.signing_key, manifest: mesh.get_digest(), input_fields: fields, ..self })
    }
}
