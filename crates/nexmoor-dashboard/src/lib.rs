//! A browser map of a mesh. It is only an observer: no agent depends on it.
//!
//! A [`Source`] yields an observation of the mesh, from which the server derives what the page shows. The page's
//! files are compiled in, so it works offline.

mod allotments;
mod detail;
mod health;
mod layout;
mod observation;
mod report;
mod server;
mod snapshot;
mod sources;
mod water;

use std::net::SocketAddr;

pub use self::server::Dashboard;
pub use self::sources::Source;

/// Why the dashboard cannot start or answer.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum DashboardError {
    #[error(
        "the dashboard's address {0} is not a loopback address; to view it from another machine, \
         forward the port with `ssh -L`"
    )]
    NotLoopback(SocketAddr),
    #[error("cannot bind the dashboard to {address}: {cause}")]
    Bind { address: SocketAddr, cause: std::io::Error },
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the history is not of this scenario: {0}")]
    ForeignHistory(String),
    /// The source may recover.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Ledger(#[from] nexmoor_ledger::LedgerError),
    #[error(transparent)]
    Manifest(#[from] nexmoor_core::manifest::ManifestError),
    #[error(transparent)]
    Agent(#[from] nexmoor_agent::ClientError),
    #[error(transparent)]
    Cluster(#[from] nexmoor_testbed::cluster::ClusterError),
    #[error(transparent)]
    System(#[from] std::io::Error),
}
