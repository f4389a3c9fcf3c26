//! What a device says about itself, and what its replicas say in return.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::compact::CompactRecord;
use super::{Nonce, Signable, Statement, compute_known_answer};
use crate::crypto::Digest;
use crate::input::validate_input;
use crate::{Mesh, NodeId, Round, Version};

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
        let Self { node: _, version, known_answer, input, presence } = self;
        let fields: Vec<_> = mesh.get_manifest().workflow.inputs.iter().map(|field| &field.name).collect();
        Digest::compute(Self::DOMAIN, &(fields, version, known_answer, input, presence))
    }
}

impl Record {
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
