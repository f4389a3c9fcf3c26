//! Where observations come from: one real agent, a ledger, a test cluster or a history file.

mod agent;
mod binding;
mod ledger;
mod testbed;
mod timeline;

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use nexmoor_agent::Client;
use nexmoor_agent::types::AnswerReport;
use nexmoor_core::stage::Registry;
use nexmoor_ledger::is_stage_failure;
use nexmoor_testbed::cluster::ClusterHandle;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;

use self::agent::AttachedAgent;
use self::ledger::LedgerReader;
pub(crate) use self::testbed::LiveCluster;
use self::testbed::Replay;
use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::{Failure, Observation, StageAnswer};
use crate::report::{Report, ReportRequest};

/// What a dashboard shows.
pub struct Source(Kind);

enum Kind {
    Replay(Box<Replay>),
    Cluster(Box<LiveCluster>),
    Agent(Box<AttachedAgent>),
    Ledger(Box<Mutex<LedgerReader>>),
}

fn convert_answer(answer: &AnswerReport) -> StageAnswer {
    let value = answer.value.as_ref().and_then(|value| value.as_slice().first().copied());
    StageAnswer { reason: answer.reason, value }
}

/// Returns the first stage failure among one agent's `answers`.
fn find_failure(layout: &Layout, answers: &[AnswerReport]) -> Option<Failure> {
    answers.iter().find_map(|answer| {
        let reason = answer.reason.filter(|reason| is_stage_failure(reason, layout.has_row_ranges()))?;
        Some(Failure { reason, detail: answer.detail.clone() })
    })
}

impl Source {
    /// Replays `events`, which must be a history of `scenario`.
    pub fn from_history(scenario: &Scenario, events: Vec<HistoryEvent>) -> Result<Self, DashboardError> {
        Ok(Self(Kind::Replay(Box::new(Replay::new(scenario, events)?))))
    }

    /// Follows `cluster`, and lets the page inject faults into it.
    pub fn from_cluster(cluster: ClusterHandle) -> Result<Self, DashboardError> {
        Ok(Self(Kind::Cluster(Box::new(LiveCluster::new(cluster)?))))
    }

    /// Shows the mesh through the agent behind `client`. It fetches each binding round as `nexmoor record` does.
    pub fn from_agent(client: Client, registry: Registry) -> Result<Self, DashboardError> {
        Ok(Self(Kind::Agent(Box::new(AttachedAgent::new(client, registry)?))))
    }

    /// Shows the ledger at `path`, which a recorder may be writing.
    pub fn from_ledger(path: &Path, registry: Registry) -> Result<Self, DashboardError> {
        Ok(Self(Kind::Ledger(Box::new(Mutex::new(LedgerReader::open(path, registry)?)))))
    }

    pub(crate) fn get_cluster(&self) -> Option<&LiveCluster> {
        if let Kind::Cluster(cluster) = &self.0 { Some(cluster) } else { None }
    }

    pub(crate) async fn build_report(&self, request: ReportRequest) -> Result<Report, DashboardError> {
        // A report can take seconds, so it has its own connection and thread.
        let mut reader = match &self.0 {
            Kind::Replay(replay) => return replay.build_report(&request),
            Kind::Cluster(cluster) => return cluster.build_report(&request).await,
            Kind::Agent(agent) => &agent.reader,
            Kind::Ledger(reader) => reader,
        }
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
        .open_copy()?;
        tokio::task::spawn_blocking(move || reader.build_report(&request))
            .await
            .map_err(std::io::Error::from)?
    }

    /// Returns the mesh now or, in a replay or a ledger, at `time_s`.
    pub(crate) async fn observe_mesh(
        &self,
        time_s: Option<f64>,
    ) -> Result<(Arc<Layout>, Observation), DashboardError> {
        match &self.0 {
            Kind::Replay(replay) => Ok(replay.observe_mesh(time_s)),
            Kind::Ledger(reader) => {
                reader.lock().unwrap_or_else(PoisonError::into_inner).observe_mesh(time_s)
            }
            _ if time_s.is_some() => {
                Err(DashboardError::InvalidRequest("time_s applies only to a replay or a ledger".into()))
            }
            Kind::Cluster(cluster) => cluster.observe_mesh().await,
            Kind::Agent(agent) => agent.observe_mesh().await,
        }
    }
}
