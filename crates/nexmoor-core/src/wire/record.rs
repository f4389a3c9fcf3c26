//! What a device says about itself: its input, its record for a round, and its requests.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::signed::verify_device;
use super::{Signable, Signed, TestStatement};
use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::input::{SignedParameter, validate_input};
use crate::{Mesh, NodeId, Round, Version};

/// An input as it was stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredInput {
    /// Increases with every input of one device.
    pub version: Version,
    /// Random for an input that was stored on a state without one, and inherited by each later input. The
    /// versions of two lineages are ordered only by the wall clock.
    pub lineage: [u8; 4],
    /// The values, in the order of the workflow's fields.
    pub values: Vec<f64>,
    /// Computed when the input was stored, so firmware that garbles `values` later signs proof of its fault.
    pub checksum: [u8; 4],
}

impl StoredInput {
    /// Returns an input of the zero lineage with its checksum.
    pub fn new(version: Version, values: Vec<f64>) -> Self {
        Self { checksum: Self::compute_checksum(version, &values), version, lineage: [0; 4], values }
    }

    /// Returns an input of the same lineage with the given `version` and `values`.
    pub fn derive_input(&self, version: Version, values: Vec<f64>) -> Self {
        Self { lineage: self.lineage, ..Self::new(version, values) }
    }

    fn hash_values(version: Version, values: &[f64]) -> Digest {
        Digest::compute("input checksum", &(version, values))
    }

    fn compute_checksum(version: Version, values: &[f64]) -> [u8; 4] {
        Self::hash_values(version, values).to_prefix()
    }

    /// Returns whether the checksum matches and the values are within the limits for `node`.
    pub fn is_valid(&self, mesh: &Mesh, node: NodeId) -> bool {
        self.has_valid_checksum() && validate_input(mesh, node, &self.values).is_ok()
    }

    fn has_valid_checksum(&self) -> bool {
        self.checksum == Self::compute_checksum(self.version, &self.values)
    }

    /// Matches the values, whose names are `fields`, with the workflow's fields. Returns `None` if the checksum
    /// fails, which a new one would hide, or if the workflow refuses the result.
    pub(crate) fn convert_fields(&self, fields: &[String], mesh: &Mesh, node: NodeId) -> Option<Self> {
        let get_value = |name| self.values.get(fields.iter().position(|field| field == name)?).copied();
        let inputs = &mesh.get_manifest().workflow.inputs;
        let values = inputs.iter().map(|field| get_value(&field.name)).collect::<Option<_>>()?;
        Some(self.derive_input(self.version, values))
            .filter(|input| self.has_valid_checksum() && input.is_valid(mesh, node))
    }
}

/// A signed backup of an input. The signature covers the field names, so the owner can use it under any manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputCopy {
    /// The input.
    pub input: StoredInput,
    /// The owner's signature.
    pub signature: Signature,
    /// The names of the values, which the holder adds when a manifest changes the input fields.
    pub former_fields: Option<Vec<String>>,
}

impl InputCopy {
    fn get_digest(fields: &[impl Serialize], input: &StoredInput) -> Digest {
        Digest::compute("input copy", &(fields, input))
    }

    fn get_current_digest(mesh: &Mesh, input: &StoredInput) -> Digest {
        let fields: Vec<_> = mesh.get_manifest().workflow.inputs.iter().map(|field| &field.name).collect();
        Self::get_digest(&fields, input)
    }

    /// Signs `input`.
    pub fn sign(mesh: &Mesh, key: &SigningKey, input: StoredInput) -> Self {
        Self {
            signature: sign_digest(key, Self::get_current_digest(mesh, &input)),
            input,
            former_fields: None,
        }
    }

    /// Returns whether this is a valid input that `owner` signed for the workflow's fields.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier, owner: NodeId) -> bool {
        self.former_fields.is_none()
            && self.input.is_valid(mesh, owner)
            && verify_device(
                mesh,
                verifier,
                owner,
                Self::get_current_digest(mesh, &self.input),
                &self.signature,
            )
    }

    /// Returns the input in the workflow's fields, if `owner` signed it and the workflow accepts it.
    pub(crate) fn restore_input(
        &self,
        mesh: &Mesh,
        verifier: &dyn Verifier,
        owner: NodeId,
    ) -> Option<StoredInput> {
        let Some(fields) = &self.former_fields else {
            return self.verify(mesh, verifier, owner).then(|| self.input.clone());
        };
        let digest = Self::get_digest(fields, &self.input);
        let input = self.input.convert_fields(fields, mesh, owner);
        input.filter(|_| verify_device(mesh, verifier, owner, digest, &self.signature))
    }
}

/// A device's sealed input for one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The round.
    pub round: Round,
    /// The device.
    pub node: NodeId,
    /// Random for each boot. Two records for one round with the same nonce prove a fault.
    pub boot_nonce: [u8; 4],
    /// Whether the schedule started the round, so that neighbors may follow without a request.
    pub is_scheduled: bool,
    /// Whether the device restarted and did not hear from every neighbor, so that it cannot rule out an earlier
    /// record for this round. The census lists such devices.
    pub is_rejoining: bool,
    /// The prefix of the previous round's census that the device held when it sealed, or zeros.
    pub previous_census: [u8; 4],
    /// The latest stored input.
    pub input: Option<StoredInput>,
    /// Parameters that this device carries into the round.
    pub parameters: Vec<SignedParameter>,
    /// The neighbors that sent garbage in this round or the previous one, ascending.
    pub accused: Vec<NodeId>,
    /// Wrong results of the known-answer test that accused neighbors have signed.
    pub failed_tests: Vec<Signed<TestStatement>>,
    /// Set in the short form of a record whose checksum fails: the digests of the input's values and of the
    /// parameters, which are left out.
    pub omitted: Option<[Digest; 2]>,
}

impl Signable for Record {
    const DOMAIN: &'static str = "record";

    fn get_signer(&self) -> NodeId {
        self.node
    }

    /// Both forms of a record have one digest. A short form that proves no fault has another, which nobody has
    /// signed, so shortening an honest record cannot turn it into evidence.
    fn get_digest(&self, mesh: &Mesh) -> Digest {
        let Self {
            round,
            node,
            boot_nonce,
            is_scheduled,
            is_rejoining,
            previous_census,
            input,
            parameters,
            accused,
            failed_tests,
            omitted,
        } = self;
        let is_short = input.as_ref().is_some_and(|input| input.values.is_empty()) && parameters.is_empty();
        let parts = self.get_part_digests();
        let is_forged = omitted.is_some() && !(is_short && self.has_wrong_checksum(&parts));
        let input = input.as_ref().map(|input| (input.version, input.lineage, input.checksum));
        let header =
            (round, node, boot_nonce, is_scheduled, is_rejoining, previous_census, accused, failed_tests);
        Digest::compute(Self::DOMAIN, &(mesh.get_digest(), header, input, parts, is_forged))
    }
}

impl Record {
    fn get_part_digests(&self) -> [Digest; 2] {
        self.omitted.unwrap_or_else(|| {
            let values =
                self.input.as_ref().map(|input| StoredInput::hash_values(input.version, &input.values));
            [values.unwrap_or_default(), Digest::compute("record parameters", &self.parameters)]
        })
    }

    fn has_wrong_checksum(&self, parts: &[Digest; 2]) -> bool {
        self.input.as_ref().is_some_and(|input| input.checksum != parts[0].to_prefix())
    }

    /// Replaces the numbers of a record whose checksum fails by their digests. The signature stays valid, and
    /// the proof then also passes a relay whose firmware garbles numbers.
    pub(crate) fn shorten_to_proof(&mut self) {
        let parts = self.get_part_digests();
        if self.has_wrong_checksum(&parts) {
            self.omitted = Some(parts);
            self.parameters.clear();
            self.input.iter_mut().for_each(|input| input.values.clear());
        }
    }

    /// Returns whether an honest device could have signed this record. `node` must be in range.
    pub fn is_valid(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        self.omitted.is_none()
            && self.input.as_ref().is_none_or(|input| input.is_valid(mesh, self.node))
            && self.accused.is_sorted_by(|a, b| a < b)
            && self.accused.iter().all(|accused| mesh.are_neighbors(self.node, *accused))
            && self.failed_tests.len() <= self.accused.len()
            && are_parameters_valid(mesh, verifier, &self.parameters)
    }

    /// Returns the prefix of `boot_nonce` if `is_rejoining`. It shows a device which boot's record was counted.
    pub fn get_rejoin_nonce(&self) -> Option<[u8; 2]> {
        self.is_rejoining.then_some([self.boot_nonce[0], self.boot_nonce[1]])
    }

    /// Returns the values of the input, if there is one.
    pub fn get_input_values(&self) -> Option<&[f64]> {
        Some(&self.input.as_ref()?.values)
    }

    /// Returns the version of the input, which is lowest without one.
    pub fn get_input_version(&self) -> Option<Version> {
        self.input.as_ref().map(|input| input.version)
    }
}

pub(super) fn are_parameters_valid(
    mesh: &Mesh,
    verifier: &dyn Verifier,
    parameters: &[SignedParameter],
) -> bool {
    parameters.len() <= mesh.get_manifest().workflow.parameters.len()
        && parameters.iter().all(|parameter| parameter.validate(mesh, verifier).is_ok())
}

/// A request to store parameters and to acknowledge that, from the device at which one of them entered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParameterOffer {
    /// The requester's round.
    pub round: Round,
    /// The device to reply to.
    pub requester: NodeId,
    /// The parameters.
    pub parameters: Vec<SignedParameter>,
}

impl Signable for ParameterOffer {
    const DOMAIN: &'static str = "parameter offer";

    fn get_signer(&self) -> NodeId {
        self.requester
    }
}

impl ParameterOffer {
    /// Returns what a device acknowledges once it has stored these parameters or later ones.
    pub fn get_token(&self) -> [u8; 8] {
        Digest::compute("stored parameters", &self.parameters).to_prefix()
    }
}

/// One device's request to start a round before the schedule does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartRequest {
    /// The round to start.
    pub round: Round,
    /// The device whose budget of rounds pays for it.
    pub node: NodeId,
}

impl Signable for StartRequest {
    const DOMAIN: &'static str = "start request";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}
