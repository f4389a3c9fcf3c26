//! Signed releases, and the channel that spreads and activates them. `docs/internals/releases.md` describes both.
//!
//! Invariant: every encoding and file name of this crate is frozen, and can gain only what earlier releases ignore. A device that was off during any number of upgrades
//! must understand its neighbors, and the installed executable must find the one that has replaced it.

mod activation;
mod channel;
mod launch;
mod message;
mod release;
mod schedule;
mod signed;
mod staged_set;
mod store;
mod stored_release;
mod survey;
mod target;
#[cfg(test)]
mod tests;
mod trailer;

pub use self::activation::{Activation, SignedActivation};
pub use self::channel::{Channel, Environment, Radio};
pub use self::launch::find_current_executable;
pub use self::message::is_channel_frame;
pub use self::release::{
    MAX_RELEASE_BYTES, OperatorKey, ReleaseError, ReleaseId, build_release, read_release_id,
};
pub use self::schedule::Schedule;
pub use self::signed::{Hash, PublicKey};
pub use self::store::{Device, ReleaseStatus, Store, StoreStatus};
pub use self::target::Target;
