//! What a device says about itself, and what its replicas say in return.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::compact::CompactRecord;
use super::{Nonce, Signable, Statement, compute_known_answer};
use crate::crypto::{Digest, encode_value};
use crate::input::validate_input;
use crate::{Mesh, NodeId, Round, Version};

fn list_field_names(mesh: &Mesh) -> impl Iterator<Item = &String> {
    mesh.get_manifest().workflow.inputs.iter().map(|field| &field.name)
}

/// One submission of an application.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The values, in the order of the workflow's fields, or `None` if the input was deleted.
    pub values: Option<Vec<f64>>,
    /// The Unix time of the submission, in seconds. It orders nothing.
    pub submitted_s: u64,
    /// Computed at the submission, so firmware that garbles `values` later signs proof of its fault.
    pub checksum: [u8; 4],
}

impl Reading {
    /// Returns a reading with its checksum.
    pub fn new(values: Option<Vec<f64>>, submitted_s: u64) -> Self {
        Self { checksum: Digest::compute("reading", &values).to_prefix(), values, submitted_s }
    }

    /// Returns whether the values are those that were submitted.
    pub fn is_intact(&self) -> bool {
        self.checksum == Digest::compute("reading", &self.values).to_prefix()
    }

    /// Returns the reading in the input fields of `mesh`, given the names of its `fields`. It has no values if it
    /// lacks a field.
    pub(crate) fn convert_fields(&self, fields: &[String], mesh: &Mesh) -> Self {
        let Some(values) = self.values.as_ref().filter(|_| self.is_intact()) else { return self.clone() };
        let find_value = |name| values.get(fields.iter().position(|field| field == name)?).copied();
        Self::new(list_field_names(mesh).map(find_value).collect(), self.submitted_s)
    }

    /// Returns the reading without its values if they are outside the limits for `node`.
    pub(crate) fn apply_limits(&self, mesh: &Mesh, node: NodeId) -> Self {
        let values = self.values.clone().filter(|values| validate_input(mesh, node, values).is_ok());
        Self::new(values, self.submitted_s)
    }
}

/// A reading with the version under which it is replicated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    /// Higher than that of every earlier input of the device.
    pub version: Version,
    /// The reading.
    pub reading: Reading,
}

/// A device's latest state. The one with the highest version wins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "CompactRecord", into = "CompactRecord")]
pub struct Record {
    /// The device. The signature does not cover it, since another manifest gives the same key another id.
    pub node: NodeId,
    /// Increases with every record of the device.
    pub version: Version,
    /// The device's result of the known-answer test for `version`, unless the checksum of `input` serves that purpose.
    pub known_answer: Option<f32>,
    /// The latest input that has a version.
    pub input: Option<Input>,
    /// `None` until the replicas have confirmed the incarnation, as `input` may come from an old disk until then.
    pub presence: Option<Presence>,
    /// Set if the device signed under other input fields. The reading of `input` is then the conversion of this one.
    pub original: Option<Arc<OriginalReading>>,
}

/// A record's reading as its device signed it, under an earlier manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginalReading {
    fields: Vec<String>,
    reading: Option<Reading>,
}

impl OriginalReading {
    fn convert_fields(&self, mesh: &Mesh) -> Option<Reading> {
        Some(self.reading.as_ref()?.convert_fields(&self.fields, mesh))
    }
}

/// What a device contributes to the next round, besides its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    /// The next round, as far as the device knows.
    pub round: Round,
    /// The nonce of the roll call that the device answers.
    pub roll_call: Option<Nonce>,
    /// Set while a client waits for a round that names this nonce.
    pub requested_nonce: Option<Nonce>,
    /// A bit for each neighbor that has sent corrupt data, in the mesh's order.
    pub accused: u16,
    /// Whether the device abstains in one of its committees, because its disk is newer than the committee's term.
    pub is_abstaining: bool,
}

impl Signable for Record {
    const DOMAIN: &'static str = "device record";

    fn get_signer(&self) -> NodeId {
        self.node
    }

    /// A record outlives its manifest, so the signature covers only the names of the input's fields.
    fn get_digest(&self, mesh: &Mesh) -> Digest {
        let Self { node: _, version, known_answer, input, presence, original } = self;
        let compute_digest = |fields: Vec<&String>, input: &Option<Input>| {
            Digest::compute(Self::DOMAIN, &(fields, version, known_answer, input, presence))
        };
        let Some(original) = original else { return compute_digest(list_field_names(mesh).collect(), input) };
        let reading = input.as_ref().map(|input| &input.reading);
        if list_field_names(mesh).eq(&original.fields)
            || encode_value(&reading) != encode_value(&original.convert_fields(mesh))
        {
            return Digest::compute("misconverted record", self);
        }
        compute_digest(original.fields.iter().collect(), &self.replace_reading(original.reading.clone()))
    }
}

impl Record {
    fn replace_reading(&self, reading: Option<Reading>) -> Option<Input> {
        Some(Input { version: self.input.as_ref()?.version, reading: reading? })
    }

    /// Returns the record under `mesh`, in which its device is `node`, with the same digest. `fields` are the input
    /// fields of the manifest under which it was held.
    pub(crate) fn convert_record(&self, fields: &[String], mesh: &Mesh, node: NodeId) -> Self {
        let original = self.original.clone().unwrap_or_else(|| {
            let reading = self.input.as_ref().map(|input| input.reading.clone());
            Arc::new(OriginalReading { fields: fields.into(), reading })
        });
        let (reading, original) = match list_field_names(mesh).eq(&original.fields) {
            true => (original.reading.clone(), None),
            false => (original.convert_fields(mesh), Some(original)),
        };
        Self { node, input: self.replace_reading(reading), original, ..self.clone() }
    }

    /// Returns whether no honest device would have signed this record. `node` must be in range.
    pub fn proves_fault(&self, mesh: &Mesh) -> bool {
        let is_current = self.presence.is_some_and(|presence| presence.round > mesh.get_base_round());
        let is_invalid = |Input { version, reading }: &Input| {
            let is_refused = |values: &Vec<f64>| validate_input(mesh, self.node, values).is_err();
            version.incarnation > self.version.incarnation
                || !reading.is_intact()
                || (is_current && reading.values.as_ref().is_some_and(is_refused))
        };
        self.known_answer
            .is_some_and(|answer| answer != compute_known_answer(self.version.sequence as u8) as f32)
            || self.input.as_ref().is_some_and(is_invalid)
    }
}

/// Each signer held exactly these entries on its disk, and served the term that holds `round`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteReceipt {
    /// Every earlier round is decided.
    pub round: Round,
    /// The prefix of each entry's digest.
    pub entries: Vec<[u8; 8]>,
}

impl Statement for WriteReceipt {
    const DOMAIN: &'static str = "write receipt";
}
