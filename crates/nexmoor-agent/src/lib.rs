//! The Nexmoor device process: UDP, disk and the local HTTP API around the core state machine.
//!
//! [`run_agent`] runs a device on separate threads for the event loop, the HTTP API, storage and releases. [`Hooks`] lets a test harness
//! wrap it. [`Client`] calls the HTTP API, whose documents are in [`types`].

mod api;
mod archive_files;
mod arrival;
mod client;
mod client_commands;
mod client_socket;
mod device_directory;
mod driver;
pub mod explanation;
mod fleet;
mod handle;
mod health;
mod hooks;
mod launcher;
mod operator_values;
mod page_server;
mod poller;
mod problems;
mod releases;
mod server;
mod start;
mod start_record;
mod storage;
mod submissions;
mod tag_watchers;
pub mod types;
mod udp;
mod uptime;
mod verifier;

pub use nexmoor_core::archive::PartStatus;
pub use nexmoor_core::pubsub::{SubscriptionState, TagValue};
pub use nexmoor_core::wire::PartKey;

pub use self::api::{DEFAULT_API_ADDRESS, build_openapi_document, guard_page_routes};
pub use self::client::{Client, ClientError};
pub use self::client_commands::ValueRecovery;
pub use self::device_directory::{
    DeviceDirectory, DeviceIdentity, FileError, generate_secret, read_operator_key, write_operator_key,
};
pub use self::fleet::check_submission;
pub use self::health::describe_problem;
pub use self::hooks::{Direction, Frame, Hooks, NoHooks};
pub use self::page_server::serve_page_routes;
pub use self::problems::{STALE_PERIOD_COUNT, compute_stale_age_s};
pub use self::server::{AgentOptions, ServerError, StartReport, run_agent};
pub use self::start::{StartMeshError, StartedLog, get_start_timeout, start_mesh};
pub use self::start_record::record_decided_manifest;
pub use self::types::DeviceName;
pub use self::verifier::{CachingVerifier, SIGNATURE_CACHE_ENTRY_COUNT};
