//! Publishes the binding results, deliveries and problems of a ledger to an MQTT broker.
//!
//! The ledger is the queue. A [`Publisher`] only reads it, holds no lock while it waits for the broker, and advances its
//! cursor after the broker's acknowledgments.

mod broker;
mod cursor;
mod messages;
mod publisher;
mod size_limit;

use std::path::PathBuf;

pub use self::broker::BrokerOptions;
pub use self::publisher::{Publisher, PublisherOptions};

/// Why a ledger cannot be published.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum MqttError {
    #[error("invalid broker URL: {0}; expected mqtt://HOST[:PORT] or mqtts://HOST[:PORT]")]
    InvalidUrl(&'static str),
    #[error("{0}")]
    InvalidOption(String),
    /// A retry with the same options is unlikely to succeed.
    #[error("cannot connect to the broker {address}: {cause}")]
    Refused { address: String, cause: String },
    #[error("the broker {address} is unavailable: {cause}")]
    Unavailable { address: String, cause: String },
    #[error("cannot read or write the cursor file {}: {cause}", path.display())]
    Cursor { path: PathBuf, cause: String },
    #[error(transparent)]
    Ledger(#[from] nexmoor_ledger::LedgerError),
    #[error(transparent)]
    System(#[from] std::io::Error),
}
