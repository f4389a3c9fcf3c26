//! The record of a mesh's binding rounds and deliveries. It is only an observer: no agent depends on it.
//!
//! A [`Recorder`] fetches each round through any agent, verifies and recomputes it, and stores it in a [`Ledger`],
//! together with the devices' signed reports of what they have delivered.

mod changes;
mod connection;
mod corrections;
mod export;
mod fetch;
mod format1;
mod gaps;
mod health;
mod history_fetch;
mod ledger;
mod log_identity;
mod manifest;
mod missing_reports;
mod receipts;
mod record;
mod recorder;
mod repetitions;
mod report_fetch;
mod report_verification;
mod reports;
mod result_fetch;
mod rows;
mod schema;
mod source;
mod totals;
mod valve_reports;
mod verification;
mod volumes;
mod writer;

use std::path::PathBuf;

pub use self::changes::{ReportCursor, VolumeChanges};
pub use self::export::{
    BillingPeriod, ExportOptions, ExportReport, Grouping, UnconfirmedCycle, export_csv, export_links,
    format_time, parse_time,
};
pub use self::gaps::{Gap, GapState, list_cycles_and_gaps};
pub use self::health::{
    CycleAssessment, CycleExplanation, CycleOutcome, DeviceProblems, FleetHealth, LinkState, PathStep,
    SuspectLink, format_metrics, has_row_ranges, is_stage_failure, serve_metrics,
};
pub use self::ledger::Ledger;
pub use self::manifest::LedgerManifest;
pub use self::missing_reports::MissingReports;
pub use self::record::{CycleRow, DeviceRow, DeviceState, InputState, list_weaknesses};
pub use self::recorder::{POLL_INTERVAL, Recorder, RecorderEvent};
pub use self::source::{AgentSource, ArchiveSource};
pub use self::totals::{find_allocation_stage, is_input_stale};
pub use self::verification::{Verification, verify_ledger};
pub use self::volumes::{BilledCycle, UnlistedDevice, Volumes};
pub use self::writer::list_pending_cycles;

/// Why a ledger cannot be recorded or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum LedgerError {
    #[error("cannot open the ledger {}: {cause}", path.display())]
    Open { path: PathBuf, cause: String, is_transient: bool },
    #[error("the ledger belongs to another mesh than the {0}")]
    OtherMesh(&'static str),
    #[error(
        "log conflict: the ledger records log {recorded_log_id}, and not log {log_id}. The mesh was started twice; record \
         at an agent of the first log, or record the second into another ledger"
    )]
    OtherLog { recorded_log_id: String, log_id: String },
    #[error("the ledger does not hold manifest version {0}")]
    UnknownManifest(u32),
    #[error("{0}")]
    Invalid(String),
    #[error("the ledger cannot be read or written: {0}")]
    Database(String),
    /// The operating system has failed an access, which says nothing about the file's content.
    #[error("the ledger cannot be read or written: {0}")]
    Storage(String),
    #[error("another program has locked the ledger")]
    Locked,
    #[error(
        "the ledger holds a value above 32 MiB or a cycle above 128 MiB, which `nexmoor record` never writes"
    )]
    Oversized,
    #[error(transparent)]
    Manifest(#[from] nexmoor_core::manifest::ManifestError),
    #[error(transparent)]
    Setting(#[from] nexmoor_core::stage::SettingError),
    #[error(transparent)]
    Replay(#[from] nexmoor_core::archive::ReplayError),
    #[error(transparent)]
    Agent(#[from] nexmoor_agent::ClientError),
    #[error(transparent)]
    System(#[from] std::io::Error),
}

impl LedgerError {
    /// Returns whether the same access to the same content may succeed later.
    fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Locked | Self::Storage(_) | Self::System(_) | Self::Open { is_transient: true, .. }
        )
    }

    /// Returns the start of the message, which may quote a stored value of any length.
    fn format_failure(&self) -> String {
        const MAX_CHARACTER_COUNT: usize = 500;
        self.to_string().chars().take(MAX_CHARACTER_COUNT).collect()
    }
}
