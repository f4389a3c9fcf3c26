//! How a log starts: the operator signs the nonces of the council's empty disks.
//!
//! Invariant: a nonce belongs to one reply to a poll, and is stored only for that reply. So a signed list admits no disk that is emptied
//! afterwards or restored to an earlier copy, however often it is replayed (F1 in `docs/internals/protocol.md`).

mod disk_poll;
mod identity;
mod log_id;
mod planning;

pub(crate) use self::disk_poll::DiskPoll;
pub use self::disk_poll::{CouncilDisks, DiskReport};
pub(crate) use self::identity::{LogIdentity, Merge};
pub use self::log_id::{LogId, ParseLogIdError};
pub use self::planning::{RecordedStart, StartPlan, StartRefusal, needs_start, plan_start};
pub use crate::wire::{SignedStart, StartList};

/// Why an agent refuses a signed start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitStartError {
    /// Another key has signed it.
    #[error("the start is not signed by this mesh's operator key")]
    BadSignature,
    /// It is for another manifest than the running one.
    #[error("the start is for another manifest than the one that this agent runs")]
    OtherManifest,
    /// The device holds another start.
    #[error("this agent belongs to log {0}, which has been started already")]
    Conflict(LogId),
}
