//! The operator's side of `nexmoor start`.
//!
//! Invariant: the plan directory's record is durable before a signed list leaves this process.

use std::path::Path;
use std::time::Duration;

use axum::http::Method;
use nexmoor_core::crypto::{SigningKey, encode_value};
use nexmoor_core::founding::{
    CouncilDisks, DiskReport, RecordedStart, SignedStart, StartPlan, StartRefusal, plan_start,
};
use nexmoor_core::{LogId, Mesh, NodeId};
use tokio::time::{Instant, sleep};

use crate::start_record::StartRecord;
use crate::types::{DeviceDiskReport, DiskPollReport, LogReport, StartRequest};
use crate::{Client, ClientError, DeviceName, FileError};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long an agent that was launched just before may take to bind its API.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const EPOCH_REMEDY: &str = "If disks were lost, start a new epoch: `nexmoor plan --new-epoch`, with `--lost` for the dead \
                            devices, then `nexmoor update-manifest` and `nexmoor start`";

/// What [`start_mesh`] has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartedLog {
    /// The id of the log.
    pub log_id: LogId,
    /// Whether the log begins with this start.
    pub is_new: bool,
    /// The number of empty disks in the signed list. With 0, the manifest needed none.
    pub admitted_count: usize,
}

/// Why [`start_mesh`] has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartMeshError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(
        "the agent runs manifest version {running_version}, which is not the plan's manifest of version {version}; use the \
         mesh's latest plan directory, and run `nexmoor update-manifest` first"
    )]
    OtherManifest { running_version: u32, version: u32 },
    #[error("the agent's reply to the poll of the disks is invalid")]
    InvalidReply,
    #[error(
        "this plan directory has already started log {0}, and a second start could lose its inputs. {EPOCH_REMEDY}"
    )]
    SecondStart(LogId),
    #[error(
        "log {0} has been started, and too few members of its council have kept their disks. {EPOCH_REMEDY}"
    )]
    NeedsEpoch(LogId),
    #[error(
        "device {device} belongs to log {log_id}, and not to log {expected_log_id}; use the plan directory that started \
         the mesh, or empty the data directory of each device of the other log"
    )]
    Conflict { device: DeviceName, log_id: LogId, expected_log_id: LogId },
    #[error(
        "a start needs {quorum} members of the council, and these did not reply: {silent_members}. Nothing was signed; \
         start their agents or check their links, and run `nexmoor start` again"
    )]
    NoQuorum { quorum: u8, silent_members: String },
    #[error(
        "the start is signed, but fewer than {quorum} members of the council have stored it; run `nexmoor start` again. If \
         they have lost their disks, they need a new epoch"
    )]
    Unconfirmed { quorum: u8 },
}

/// Returns the default timeout of [`start_mesh`], which allows several polls.
pub fn get_start_timeout(mesh: &Mesh) -> Duration {
    (mesh.get_round_timeout() * 4).max(Duration::from_secs(60))
}

/// Waits while the agent is starting, or has yet to switch to the manifest of `mesh`.
async fn wait_for_manifest(client: &Client, mesh: &Mesh) -> Result<(), StartMeshError> {
    let (version, connect_deadline) = (mesh.get_manifest().version, Instant::now() + CONNECT_TIMEOUT);
    loop {
        match client.get_status().await {
            Err(ClientError::NoReply { .. }) if Instant::now() < connect_deadline => {}
            Err(error) => return Err(error.into()),
            Ok(status) if status.manifest_version == version => return Ok(()),
            Ok(status)
                if status
                    .update
                    .as_ref()
                    .is_some_and(|update| update.version == version && update.error.is_none()) => {}
            Ok(status) => {
                return Err(StartMeshError::OtherManifest {
                    running_version: status.manifest_version,
                    version,
                });
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn parse_disk_report(mesh: &Mesh, disk: &DeviceDiskReport) -> Option<(NodeId, DiskReport)> {
    let node = mesh.get_nodes().find(|node| DeviceName::from_node(mesh, *node) == disk.device)?;
    let report = DiskReport {
        nonce: disk.nonce.as_ref().map(|text| u64::from_str_radix(text, 16)).transpose().ok()?,
        log_id: disk.log_id.as_ref().map(|text| text.parse()).transpose().ok()?,
        has_start: disk.has_start,
        has_decision: disk.has_decision,
    };
    Some((node, report))
}

async fn poll_disks(client: &Client, mesh: &Mesh) -> Result<CouncilDisks, StartMeshError> {
    let client = client.clone().with_timeout(get_start_timeout(mesh));
    let report: DiskPollReport =
        client.send_request(Method::POST, "/v1/start/poll", "application/json", Vec::new()).await?;
    if report.manifest_digest != mesh.get_digest().to_string() {
        let running_version = client.get_status().await?.manifest_version;
        return Err(StartMeshError::OtherManifest { running_version, version: mesh.get_manifest().version });
    }
    let reports: Option<_> = report.disks.iter().map(|disk| parse_disk_report(mesh, disk)).collect();
    Ok(CouncilDisks { reports: reports.ok_or(StartMeshError::InvalidReply)? })
}

fn explain_refusal(mesh: &Mesh, disks: &CouncilDisks, refusal: StartRefusal) -> StartMeshError {
    match refusal {
        StartRefusal::SecondStart(log_id) => StartMeshError::SecondStart(log_id),
        StartRefusal::NeedsEpoch(log_id) => StartMeshError::NeedsEpoch(log_id),
        StartRefusal::Conflict { node, log_id, expected_log_id } => {
            StartMeshError::Conflict { device: DeviceName::from_node(mesh, node), log_id, expected_log_id }
        }
        StartRefusal::NoQuorum => {
            let council = &mesh.get_first_configuration().council;
            let silent_members = council.members.iter().filter(|node| !disks.reports.contains_key(node));
            let names = Vec::from_iter(silent_members.map(|node| DeviceName::from_node(mesh, *node).0));
            StartMeshError::NoQuorum { quorum: council.quorum, silent_members: names.join(", ") }
        }
    }
}

/// Returns the durable record of the start of `mesh`. That is the earlier record if a listed disk may still await its list, as
/// after an interruption, and that record without its list if a quorum can vote in its log.
async fn record_start(
    client: &Client,
    plan_directory: &Path,
    mesh: &Mesh,
    operator_key: &SigningKey,
    deadline: Instant,
) -> Result<StartRecord, StartMeshError> {
    let mut previous = StartRecord::read(plan_directory)?;
    let (log_id, signed_start) = loop {
        let disks = poll_disks(client, mesh).await?;
        let is_only_log =
            |log_id| disks.reports.values().all(|report| report.log_id.is_none_or(|other| other == log_id));
        let is_awaited = |record: &mut StartRecord| {
            let mut nonces = disks.reports.values().filter_map(|report| report.nonce);
            // Only an agent of an earlier release reports a listed nonce again. A replay of the list admits no other disk.
            let is_pending = record.is_pending && is_only_log(record.start.log_id);
            (record.signed_start.as_ref()).is_some_and(|start| {
                (is_pending && start.list.manifest_digest == mesh.get_digest())
                    || nonces.any(|nonce| start.list.find_admitted_round(mesh, nonce).is_some())
            })
        };
        if let Some(record) = previous.take_if(is_awaited) {
            return Ok(record);
        }
        if let Some(&StartRecord { start, .. }) = previous.as_ref()
            && start.manifest_version == mesh.get_manifest().version
            && disks.has_voting_quorum(&mesh.get_first_configuration().council)
            && is_only_log(start.log_id)
        {
            return Ok(StartRecord { start, signed_start: None, is_pending: false });
        }
        match plan_start(mesh, previous.as_ref().map(|record| record.start), &disks) {
            Ok(StartPlan::Unneeded(log_id)) => break (log_id, None),
            Ok(StartPlan::Sign(list)) => {
                break (
                    list.compute_log_id(),
                    Some(SignedStart::sign(list, mesh.get_manifest(), operator_key)),
                );
            }
            Err(StartRefusal::NoQuorum) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            Err(refusal) => return Err(explain_refusal(mesh, &disks, refusal)),
        }
    };
    let start = RecordedStart { log_id, manifest_version: mesh.get_manifest().version };
    let record = StartRecord { start, is_pending: signed_start.is_some(), signed_start };
    record.write(plan_directory)?;
    Ok(record)
}

/// Starts the manifest of `mesh` through the agent of `client`, as `nexmoor start` does, and records that in
/// `plan_directory`. No other start may run in that directory meanwhile.
///
/// It waits for the agent's switch to that manifest, and then up to `timeout` for a quorum of the council, both before
/// and after signing. On success, a quorum can vote, also after a restart.
pub async fn start_mesh(
    client: &Client,
    plan_directory: &Path,
    mesh: &Mesh,
    operator_key: &SigningKey,
    timeout: Duration,
) -> Result<StartedLog, StartMeshError> {
    wait_for_manifest(client, mesh).await?;
    let record = record_start(client, plan_directory, mesh, operator_key, Instant::now() + timeout).await?;
    let log_id = record.start.log_id;
    let Some(start) = record.signed_start.clone() else {
        return Ok(StartedLog { log_id, is_new: false, admitted_count: 0 });
    };
    let request = StartRequest { signed_start: hex::encode(encode_value(&start)) };
    let body = serde_json::to_vec(&request).expect("a start request has only strings");
    let _: LogReport = client.send_request(Method::PUT, "/v1/start", "application/json", body).await?;
    let (council, deadline) = (&mesh.get_first_configuration().council, Instant::now() + timeout);
    while !poll_disks(client, mesh).await?.has_voting_quorum(council) {
        if deadline <= Instant::now() {
            return Err(StartMeshError::Unconfirmed { quorum: council.quorum });
        }
        sleep(RETRY_INTERVAL).await;
    }
    if record.is_pending {
        StartRecord { is_pending: false, ..record }.write(plan_directory)?;
    }
    Ok(StartedLog {
        log_id,
        is_new: start.list.continued_log_id.is_none(),
        admitted_count: start.list.nonces.len(),
    })
}
