//! The messages of a manifest transfer. They mean the same under every manifest.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::ManifestSummary;
use crate::crypto::{Digest, decode_value, encode_value};
use crate::link::{Priority, SlotKey};
use crate::manifest::{KeyPrefix, ManifestHeader};

/// The first byte of a transfer message, which no manifest's tag starts with.
const TRANSFER_TAG: u8 = 0;

/// One message of a manifest transfer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TransferMessage {
    /// The newest header that the sender knows.
    Offer(ManifestHeader),
    /// The sender runs `running_version`, and holds the first `chunk_count` chunks of `version`.
    Progress { running_version: u32, version: u32, chunk_count: u32 },
    /// Asks for the chunk at `index`. It replaces the sender's previous request with the same `slot`.
    Request { slot: u8, version: u32, index: u32 },
    /// The reply to the request with `slot`.
    Chunk { slot: u8, version: u32, index: u32, bytes: Vec<u8> },
    /// The reply to an offer of another manifest with the `version` that the sender runs.
    Conflict { version: u32, summary: ManifestSummary },
    /// From one new device to another: a device of an earlier manifest has switched to `version`.
    Adoption { version: u32 },
    /// The logs of the manifests before `version` have saved the stages' state or never will, and bind no further cycle.
    StateSaved { version: u32 },
    /// Some device still downloads `version`. Each higher `serial` postpones the switch.
    Postponement { version: u32, serial: u8 },
    /// Members of an earlier council that have switched without [`Self::StateSaved`], each with the version that it runs.
    Departures(Vec<(KeyPrefix, u32)>),
}

impl TransferMessage {
    pub(crate) fn encode(&self) -> Vec<u8> {
        encode_value(&(TRANSFER_TAG, self))
    }

    /// Returns `None` if `bytes` are not a well-formed transfer message.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode_value(bytes.strip_prefix(&[TRANSFER_TAG])?)
    }

    /// Returns the link slot and the priority. The number of slots is constant, which bounds a link's backlog.
    pub(crate) fn get_link_slot(&self) -> (SlotKey, Priority) {
        let (key, priority) = match self {
            Self::Offer(_) => ((0, 0), Priority::Normal),
            Self::Progress { .. } => ((1, 0), Priority::Normal),
            Self::Request { slot, .. } => ((2, *slot), Priority::Normal),
            Self::Chunk { slot, .. } => ((3, *slot), Priority::Background),
            Self::Conflict { .. } => ((4, 0), Priority::Normal),
            Self::Adoption { .. } => ((5, 0), Priority::Normal),
            Self::StateSaved { .. } => ((6, 0), Priority::Normal),
            Self::Postponement { .. } => ((7, 0), Priority::Urgent),
            Self::Departures(_) => ((8, 0), Priority::Normal),
        };
        (Digest::compute::<(u8, u8)>("transfer slot", &key).to_short(), priority)
    }
}
