//! The Nexmoor protocol as one state machine without I/O, clocks or threads.
//!
//! Frames, time, randomness and storage results go into an [`Agent`]; frames, writes, timers and events
//! come out. No input from the network or the disk can cause a panic.
#![no_std]

extern crate alloc;
#[cfg(any(test, feature = "metering"))]
extern crate std;

pub mod agent;
pub mod answer;
pub mod crypto;
pub mod distribution;
pub mod ids;
pub mod input;
mod interface;
pub mod link;
pub mod manifest;
pub mod metering;
mod protocol;
pub mod pubsub;
pub mod robustness;
mod routing;
pub mod stage;
pub mod time;
mod timing;
pub mod wire;

pub use agent::{Agent, AgentConfig, Event, OutboundFilter};
pub use answer::{Answer, Label, Reason};
pub use ids::{NodeId, Round, Version, ZoneId};
pub use manifest::{Manifest, Mesh};
pub use time::Instant;
