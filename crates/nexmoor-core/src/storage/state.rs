//! The state that survives a restart, and its format: a version byte, the content, and a checksum.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::format_v1;
use super::index::ManifestIndex;
use super::migration::migrate_member_state;
use crate::agreement::{AcceptorState, Chain};
use crate::crypto::{Digest, PublicKey, decode_value, encode_value};
use crate::environment::Environment;
use crate::input::Order;
use crate::interface::StartError;
use crate::replication::Table;
use crate::succession::CarriedState;
use crate::wire::{Certificate, Handover, Input, Reading};
use crate::{Event, Round, Version, ZoneId};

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

    pub fn has_values(&self) -> bool {
        self.reading.as_ref().is_some_and(|reading| reading.values.is_some())
    }

    /// Returns the state under the running manifest. Input fields are matched by name, and values that it refuses are
    /// dropped. Replicas convert an input in the same way, so it keeps its version.
    fn migrate_state(self, environment: &Environment, is_new_manifest: bool) -> Result<Self, StartError> {
        let Environment { mesh, node, verifier, .. } = environment;
        let entry = &mesh.get_manifest().devices[node.to_index()];
        if ![PublicKey::default(), entry.signing_key].contains(&self.owner) {
            return Err(StartError::ForeignState(entry.name.as_str().into()));
        }
        let convert_reading =
            |reading: Reading| reading.convert_fields(&self.input_fields, mesh).apply_limits(mesh, *node);
        let is_valid = |order: &Order| !is_new_manifest || order.validate(mesh, &**verifier).is_ok();
        Ok(Self {
            owner: entry.signing_key,
            reading: self.reading.filter(Reading::is_intact).map(convert_reading),
            input_fields: mesh
                .get_manifest()
                .workflow
                .inputs
                .iter()
                .map(|field| field.name.clone())
                .collect(),
            orders: self.orders.into_iter().filter(is_valid).collect(),
            ..self
        })
    }

    /// Adds what was submitted while the device ran an earlier manifest, with the state `interim`.
    fn merge_submissions(&mut self, interim: Self) {
        self.incarnation = self.incarnation.max(interim.incarnation);
        if interim.reading.is_some() {
            (self.reading, self.is_reading_versioned) = (interim.reading, false);
        }
        interim.orders.iter().for_each(|order| _ = self.insert_order(order));
    }
}

/// What the device knows and has promised under one manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MemberState {
    pub carried: CarriedState,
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
    /// The encoded state under a later manifest, which the device has run and has to fetch again.
    later_state: Option<Vec<u8>>,
}

impl StoredState {
    /// Returns whether the device has run a later manifest than the running one, under which it must not vote again.
    pub fn has_left_manifest(&self) -> bool {
        self.later_state.is_some()
    }

    pub fn encode(&self, environment: &Environment) -> Vec<u8> {
        let index = ManifestIndex::new(&environment.mesh, environment.node, &self.member);
        let mut bytes = encode_value(&(FORMAT_VERSION, self, index));
        bytes.extend(Digest::compute("stored state", &bytes[..]).0);
        bytes
    }

    /// Returns `None` if the bytes are damaged.
    fn decode(bytes: &[u8]) -> Result<Option<(Self, ManifestIndex)>, StartError> {
        let intact = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| Digest::compute("stored state", *content) == Digest(**checksum));
        match intact.and_then(|(content, _)| content.split_first()) {
            Some((1, content)) => Ok(format_v1::decode_state(content)
                .map(|device| (Self { device, ..Self::default() }, ManifestIndex::default()))),
            Some((&FORMAT_VERSION, content)) => Ok(decode_value::<(Self, ManifestIndex)>(content)
                .filter(|(_, index)| index.period.as_secs() > 0)),
            Some((format_version, _)) => Err(StartError::UnsupportedStateFormat(*format_version)),
            None => Ok(None),
        }
    }

    /// Decodes `bytes`, reports damage, and carries the state over to the running manifest.
    pub fn load(bytes: Option<&[u8]>, environment: &mut Environment) -> Result<Self, StartError> {
        let decoded = bytes.map(Self::decode).transpose()?;
        environment.events.extend(matches!(decoded, Some(None)).then_some(Event::StoredStateDamaged));
        let ((state, index), mesh) = (decoded.flatten().unwrap_or_default(), environment.mesh.clone());
        let (version, is_new_manifest) = (mesh.get_manifest().version, index.digest != mesh.get_digest());
        let MemberState { chain, table, .. } = &state.member;
        let is_well_formed =
            || chain.is_well_formed(&mesh) && table.list_nodes().all(|node| mesh.has_node(node));
        let member = if !is_new_manifest && is_well_formed() {
            state.member
        } else if !is_new_manifest {
            environment.events.push_back(Event::StoredStateDamaged);
            MemberState::default()
        } else if (1..version).contains(&index.version) {
            migrate_member_state(&state.member, &index, &state.device.input_fields, &mesh)
        } else {
            MemberState::default()
        };
        let device = state.device.migrate_state(environment, is_new_manifest)?;
        if index.version > version {
            let device = DeviceState { reading: None, orders: Vec::new(), ..device };
            return Ok(Self { device, member, later_state: state.later_state.or(bytes.map(Vec::from)) });
        }
        let later = state.later_state.as_deref().map(Self::decode).transpose()?.flatten();
        if later.is_some_and(|(_, index)| index.version <= version) {
            let mut resumed = Self::load(state.later_state.as_deref(), environment)?;
            resumed.device.merge_submissions(device);
            return Ok(resumed);
        }
        Ok(Self { device, member, later_state: state.later_state })
    }
}
