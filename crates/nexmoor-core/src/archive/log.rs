//! The durable form of the archive: logs of checksummed entries, to which a driver only appends.
//!
//! Entries are COBS frames between zero bytes, so a torn or damaged entry loses no other.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::MAX_ARCHIVE_BYTES;
use super::binding::StoredBinding;
use crate::crypto::{Digest, decode_value, encode_value};
use crate::delivery::{HistoryPage, MAX_HISTORY_BYTES, MAX_REPLICA_BYTES, ReplicaChange, format1};
use crate::environment::Environment;
use crate::manifest::SignedManifest;
use crate::pipeline::EncodedPart;

const LOG_FORMAT_VERSION: u8 = 1;

/// One of the logs, which differ in how long their content is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogKind {
    /// The binding rounds and answers. Only the latest [`RETENTION_TIME`](super::RETENTION_TIME) is needed.
    Rounds,
    /// The delivery reports that this device holds as a replica.
    Reports,
    /// This device's own claims and deliveries.
    History,
}

impl LogKind {
    /// Every kind, in the order of [`StoredArchive::logs`].
    pub const ALL: [Self; 3] = [Self::Rounds, Self::Reports, Self::History];

    /// Returns how many of the log's latest bytes are needed.
    pub fn get_needed_bytes(self) -> usize {
        match self {
            Self::Rounds => MAX_ARCHIVE_BYTES,
            Self::Reports => MAX_REPLICA_BYTES,
            Self::History => MAX_HISTORY_BYTES,
        }
    }
}

/// Data that a driver should make durable. No round waits for it.
#[derive(Clone)]
pub enum ArchiveWrite {
    /// Bytes to append to a log.
    Log(LogKind, Vec<u8>),
    /// The running manifest. It is needed until it leaves [`Agent::list_former_manifests`](crate::Agent::list_former_manifests).
    Manifest(Arc<SignedManifest>),
    /// The content of the file of `cycle`, and the cycles whose files are no longer needed. A failure is not repeated.
    #[allow(missing_docs)]
    OldRound { cycle: u64, bytes: Vec<u8>, removed_cycles: Vec<u64> },
}

/// The [`ArchiveWrite`]s of earlier boots.
#[derive(Clone, Default)]
pub struct StoredArchive {
    /// The appended bytes of each [`LogKind`], oldest first. They may be truncated or damaged anywhere.
    pub logs: [Vec<u8>; 3],
    /// The manifests, whose signatures the driver has verified.
    pub manifests: Vec<Arc<SignedManifest>>,
    /// The cycle and the size of each file of an [`ArchiveWrite::OldRound`].
    pub old_rounds: Vec<(u64, usize)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum LogEntry {
    Part(EncodedPart),
    /// Release 0.4.0 wrote its offers under this tag. They have a content, so they do not decode and are skipped.
    Reserved,
    Binding(StoredBinding),
    /// Earlier releases wrote their reports to the log of the rounds.
    Format1Replica(format1::ReplicaChange),
    Replica(ReplicaChange),
    History(HistoryPage),
}

/// The checksum covers the device's key, so the log of another device restores nothing.
fn compute_checksum(environment: &Environment, content: &[u8]) -> Digest {
    let key = &environment.mesh.get_manifest().devices[environment.node.to_index()].signing_key;
    Digest::compute("archive entry", &(LOG_FORMAT_VERSION, key, content))
}

pub(super) fn encode_entry(environment: &Environment, entry: &LogEntry) -> Vec<u8> {
    let content = encode_value(entry);
    let frame =
        postcard::to_allocvec_cobs(&(LOG_FORMAT_VERSION, compute_checksum(environment, &content), &content));
    [&[0][..], &frame.unwrap_or_default()].concat()
}

/// Returns the intact entries of `log`, which is decoded in place.
pub(super) fn decode_entries(environment: &Environment, log: &mut [u8]) -> impl Iterator<Item = LogEntry> {
    log.split_mut(|byte| *byte == 0).filter_map(|frame| {
        let (version, checksum, content): (u8, Digest, &[u8]) = postcard::from_bytes_cobs(frame).ok()?;
        (version == LOG_FORMAT_VERSION && checksum == compute_checksum(environment, content))
            .then(|| decode_value(content))?
    })
}
