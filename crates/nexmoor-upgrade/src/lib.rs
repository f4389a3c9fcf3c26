//! Signed releases, and the channel that spreads and activates them. `docs/internals/releases.md` describes both.
//!
//! Invariant: every encoding and file name of this crate is frozen. A device that was off during any number of upgrades
//! must understand its neighbors, and the installed executable must find the one that has replaced it.

mod activation;
mod channel;
mod message;
mod release;
mod schedule;
mod signed;
mod staged_set;
mod store;
mod stored_release;
mod target;
#[cfg(test)]
mod tests;

pub use self::activation::{Activation, SignedActivation};
pub use self::channel::{Channel, Environment, Radio};
pub use self::message::is_channel_frame;
pub use self::release::{MAX_RELEASE_BYTES, ReleaseError, ReleaseId, build_release, read_release_id};
pub use self::schedule::Schedule;
pub use self::signed::{Hash, PublicKey};
pub use self::store::{Device, ReleaseStatus, Store, StoreStatus, find_current_executable};
pub use self::target::Target;
