//! Keeps the recent binding rounds at the regions' sites, and fetches them and the delivery reports for an observer.
//!
//! Invariant: no round depends on this layer, and it sends nothing until an observer asks.

mod binding;
mod download;
mod log;
mod old_rounds;
mod store;

pub use self::download::PartStatus;
pub(crate) use self::download::{Downloads, poll_pause};
pub use self::log::{ArchiveWrite, LogKind, StoredArchive};
pub use self::old_rounds::count_old_cycles;
pub(crate) use self::store::Archive;
use crate::Mesh;
use crate::manifest::Medium;
pub use crate::pipeline::{
    CertifiedPhase, CertifiedRound, DeviceResult, RegionContent, RegionReader, ReplayError, RoundReplay,
    read_manifest_version, remove_last_phase_result, verify_certificates,
};
use crate::time::Duration;

/// How long a site member keeps a binding round in its memory, and how far back a new ledger starts. It exceeds an hour by the
/// time that fetching an hour can take.
pub const RETENTION_TIME: Duration = Duration::from_secs(90 * 60);
/// The most bytes of parts that one agent keeps in its memory.
pub const MAX_ARCHIVE_BYTES: usize = 2 << 20;
/// The most bytes of former manifests that one agent keeps for an observer, each for [`RETENTION_TIME`].
const MAX_FORMER_MANIFEST_BYTES: usize = 16 << 20;
/// The most manifests that it keeps if they exceed those 16 MiB, including the running one.
pub const MAX_MANIFEST_COUNT: usize = 4;
/// The most parts that one agent fetches at a time.
pub const MAX_DOWNLOAD_COUNT: usize = 64;
/// A chunk fits in one frame together with its route.
pub(crate) const CHUNK_BYTES: usize = 900;

/// Returns the time between two chunks at one device, which keeps below what a relay can forward on the medium.
pub(crate) fn get_chunk_interval(mesh: &Mesh) -> Duration {
    let radio = &mesh.get_manifest().radio;
    let airtime_factor = match radio.medium {
        Medium::Ideal => 3,
        Medium::Hopping => 14,
        Medium::Shared => 24,
    };
    radio.get_airtime(CHUNK_BYTES as u32) * airtime_factor
}
