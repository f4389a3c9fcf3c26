//! The state that survives a restart, and its format: a version byte, the content, and a checksum.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::format_v1;
use crate::agreement::{AcceptorState, Chain};
use crate::crypto::{Digest, PublicKey, decode_value, encode_value};
use crate::environment::Environment;
use crate::input::{Order, validate_input};
use crate::interface::StartError;
use crate::replication::Table;
use crate::wire::{Certificate, Handover, Input, Reading};
use crate::{Round, Version, ZoneId};

const FORMAT_VERSION: u8 = 2;

/// What belongs to the device itself, under any manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeviceState {
    pub owner: PublicKey,
    /// The names of the values of `reading`.
    pub input_fields: Vec<String>,
    /// The latest incarnation that this disk has seen in use.
    pub incarnation: u64,
    pub reading: Option<Reading>,
    /// Whether `reading` has `input_version`. It gets a version only under a confirmed incarnation.
    pub is_reading_versioned: bool,
    /// The highest version of an input that this disk has held.
    pub input_version: Version,
    pub orders: Vec<Order>,
}

impl DeviceState {
    /// Returns the latest reading, if it has a version.
    pub fn get_input(&self) -> Option<Input> {
        let reading = self.reading.clone().filter(|_| self.is_reading_versioned)?;
        Some(Input { version: self.input_version, reading })
    }
}

/// What the device knows and has promised under one manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MemberState {
    manifest: Digest,
    pub chain: Chain,
    /// This disk has everything that the device signed in this round and later ones, and in the terms that begin then.
    /// It is `None` on a new disk, until the council has attested the current round.
    pub complete_from: Option<Round>,
    pub acceptor: AcceptorState,
    /// The entries of every region that the device serves or has to hand over.
    pub table: Table,
    /// The proof for each region that its current term has taken over all inputs.
    pub handovers: BTreeMap<ZoneId, Arc<Certificate<Handover>>>,
    /// The regions with an input that no decided round has read.
    pub unread_regions: BTreeSet<ZoneId>,
    /// The latest round in which the device has signed the conclusion of an iteration.
    pub iteration_round: Round,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredState {
    pub device: DeviceState,
    pub member: MemberState,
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
            Some((1, content)) => {
                Ok(format_v1::decode_state(content).map(|device| Self { device, ..Self::default() }))
            }
            Some((&FORMAT_VERSION, content)) => Ok(decode_value(content)),
            Some((format_version, _)) => Err(StartError::UnsupportedStateFormat(*format_version)),
            None => Ok(None),
        }
    }

    /// Carries the state over to the running manifest. Input fields are matched by name; an input or an order
    /// that the manifest no longer accepts is dropped.
    pub fn migrate_state(self, environment: &Environment) -> Result<Self, StartError> {
        let (Environment { mesh, node, verifier, .. }, Self { mut device, mut member }) = (environment, self);
        let entry = &mesh.get_manifest().devices[node.to_index()];
        if ![PublicKey::default(), entry.signing_key].contains(&device.owner) {
            return Err(StartError::ForeignState(entry.name.as_str().into()));
        }
        let fields: Vec<String> =
            mesh.get_manifest().workflow.inputs.iter().map(|field| field.name.clone()).collect();
        if let Some(reading) = device.reading.take().filter(Reading::is_intact) {
            let get_value = |name| {
                reading
                    .values
                    .as_ref()?
                    .get(device.input_fields.iter().position(|field| field == name)?)
                    .copied()
            };
            let values = fields
                .iter()
                .map(get_value)
                .collect::<Option<Vec<f64>>>()
                .filter(|_| reading.values.is_some());
            let converted = Reading::new(
                values.filter(|values| validate_input(mesh, *node, values).is_ok()),
                reading.submitted_s,
            );
            device.is_reading_versioned &= converted == reading;
            device.reading = Some(converted);
        }
        if member.manifest != mesh.get_digest() {
            device.orders.retain(|order| order.validate(mesh, &**verifier).is_ok());
            member = MemberState { manifest: mesh.get_digest(), ..MemberState::default() };
        }
        Ok(Self { device: DeviceState { owner: entry.signing_key, input_fields: fields, ..device }, member })
    }
}
