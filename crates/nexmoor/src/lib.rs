//! Verified averages, optimizations and linear solves on a radio mesh with no coordinator.
//!
//! A crate with its own processors depends on this crate alone. Its binary gets every subcommand:
//!
//! ```no_run
//! fn main() -> std::process::ExitCode {
//!     let registry = nexmoor::build_registry();
//!     // Add processors with `registry.register(name, factory)`.
//!     nexmoor::run_cli(registry)
//! }
//! ```

mod cli;

/// Mathematical functions that give the same bits on every device.
pub use libm;
pub use nexmoor_agent as agent;
pub use nexmoor_core::stage::Registry;
pub use nexmoor_core::{Answer, Label, LogId, Manifest, Mesh, NodeId, Reason, Round, Version, ZoneId};
pub use nexmoor_core::{command, crypto, impl_payload_value, input, manifest, stage, time};
#[cfg(feature = "tools")]
pub use nexmoor_plan as plan;
pub use nexmoor_processors::{self as processors, build_registry};
#[cfg(feature = "tools")]
pub use nexmoor_testbed as testbed;

#[cfg(feature = "tools")]
pub use self::cli::run_cli;
pub use self::cli::run_device_cli;
