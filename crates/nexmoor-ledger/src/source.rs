//! How a recorder reaches its agent.

use std::time::Duration;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_agent::{Client, ClientError};
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use tokio::runtime::Runtime;

use crate::LedgerError;

const AGENT_TIMEOUT: Duration = Duration::from_secs(10);

/// An agent, real or simulated.
pub trait ArchiveSource {
    /// Returns which cycles can be fetched.
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError>;

    /// Returns the signed manifest in use.
    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError>;

    /// Starts or continues fetching the part `key` from the device named `holder`.
    fn poll_part(&mut self, holder: &str, key: PartKey) -> Result<PartStatus, LedgerError>;
}

/// An agent behind its HTTP API. Its calls block, so no async task may make them.
pub struct AgentSource {
    client: Client,
    runtime: Runtime,
}

impl AgentSource {
    /// Returns the source that calls `client`.
    pub fn new(client: Client) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { client: client.with_timeout(AGENT_TIMEOUT), runtime })
    }
}

impl ArchiveSource for AgentSource {
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError> {
        Ok(self.runtime.block_on(self.client.get_archive())?)
    }

    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError> {
        Ok(self.runtime.block_on(self.client.get_signed_manifest())?)
    }

    fn poll_part(&mut self, holder: &str, key: PartKey) -> Result<PartStatus, LedgerError> {
        match self.runtime.block_on(self.client.poll_archive_part(holder, key)) {
            // A later manifest has retired the holder.
            Err(ClientError::Refused { status: 404, .. }) => Ok(PartStatus::Unavailable),
            result => Ok(result?),
        }
    }
}
