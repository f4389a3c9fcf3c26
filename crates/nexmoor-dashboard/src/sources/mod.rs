//! Where observations come from: one real agent, a ledger, a test cluster or a history file.

mod agent;
mod ledger;
mod testbed;
mod timeline;

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use nexmoor_agent::Client;
use nexmoor_core::stage::Registry;
use nexmoor_testbed::cluster::ClusterHandle;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;

use self::agent::AttachedAgent;
use self::ledger::LedgerReader;
pub(crate) use self::testbed::LiveCluster;
use self::testbed::Replay;
use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::Observation;

/// What a dashboard shows.
pub struct Source(Kind);

enum Kind {
    Replay(Box<Replay>),
    Cluster(Box<LiveCluster>),
    Agent(Box<AttachedAgent>),
    Ledger(Box<Mutex<LedgerReader>>),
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
    pub fn from_ledger(path: &Path) -> Result<Self, DashboardError> {
        Ok(Self(Kind::Ledger(Box::new(Mutex::new(LedgerReader::open(path)?)))))
    }

    pub(crate) fn get_cluster(&self) -> Option<&LiveCluster> {
        if let Kind::Cluster(cluster) = &self.0 { Some(cluster) } else { None }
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
