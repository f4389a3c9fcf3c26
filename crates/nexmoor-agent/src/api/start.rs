//! The two steps of `nexmoor start`: a poll of the council's disks, and the operator's signed list of their nonces.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use nexmoor_core::crypto::decode_value;
use nexmoor_core::founding::{SignedStart, SubmitStartError};
use utoipa_axum::routes;

use super::extract::{JsonBody, compute_deadline};
use super::{ApiError, Routes};
use crate::DeviceName;
use crate::driver::Driver;
use crate::handle::AgentHandle;
use crate::types::{DeviceDiskReport, DiskPollOptions, DiskPollReport, ErrorReport, LogReport, StartRequest};

const CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(poll_disks)).routes(routes!(submit_start))
}

/// Returns the report once the poll has finished, or with `is_timed_out` the replies so far.
fn report_disks(driver: &Driver, is_timed_out: bool) -> Option<DiskPollReport> {
    let (mesh, (disks, is_finished)) = (driver.get_mesh(), driver.agent.get_council_disks(driver.get_now()));
    let disks = disks.reports.into_iter().map(|(node, report)| DeviceDiskReport {
        device: DeviceName::from_node(mesh, node),
        nonce: report.nonce.map(|nonce| format!("{nonce:016x}")),
        log_id: report.log_id.map(|log_id| log_id.to_string()),
        has_start: report.has_start,
        has_decision: report.has_decision,
    });
    (is_finished || is_timed_out)
        .then(|| DiskPollReport { manifest_digest: mesh.get_digest().to_string(), disks: disks.collect() })
}

/// Ask the manifest's first council for the nonces of its empty disks, for up to a round's timeout.
#[utoipa::path(post, path = "/v1/start/poll", params(DiskPollOptions), responses(
    (status = 200, description = "The replies", body = DiskPollReport),
    (status = "4XX", description = "Invalid query", body = ErrorReport),
))]
async fn poll_disks(
    State(handle): State<AgentHandle>,
    options: Result<Query<DiskPollOptions>, QueryRejection>,
) -> Result<Json<DiskPollReport>, ApiError> {
    let deadline = options?.timeout_s.map(compute_deadline).transpose()?;
    handle.call_driver(|driver| driver.agent.start_disk_poll(driver.get_now())).await?;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let is_timed_out = deadline.is_some_and(|deadline| deadline <= tokio::time::Instant::now());
        if let Some(report) = handle.call_driver(move |driver| report_disks(driver, is_timed_out)).await? {
            return Ok(Json(report));
        }
    }
}

/// Submit the operator's signed list of nonces, which spreads to the whole mesh. A further poll shows its effect.
#[utoipa::path(put, path = "/v1/start", request_body = StartRequest, responses(
    (status = 200, description = "Accepted", body = LogReport),
    (status = "4XX", description = "Invalid, not the operator's, for another manifest, or in conflict with this agent's log", body = ErrorReport),
))]
async fn submit_start(
    State(handle): State<AgentHandle>,
    JsonBody(request): JsonBody<StartRequest>,
) -> Result<Json<LogReport>, ApiError> {
    let start: Option<SignedStart> =
        hex::decode(&request.signed_start).ok().and_then(|bytes| decode_value(&bytes));
    let start = Arc::new(start.ok_or_else(|| {
        ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_start", "signed_start does not decode")
    })?);
    let log_id = start.list.compute_log_id().to_string();
    handle.call_driver(move |driver| driver.agent.submit_start(driver.get_now(), &start)).await??;
    Ok(Json(LogReport { log_id }))
}

impl From<SubmitStartError> for ApiError {
    fn from(error: SubmitStartError) -> Self {
        let (status, code) = match error {
            SubmitStartError::BadSignature => (StatusCode::FORBIDDEN, "bad_signature"),
            SubmitStartError::OtherManifest => (StatusCode::CONFLICT, "other_manifest"),
            SubmitStartError::Conflict(_) => (StatusCode::CONFLICT, "log_conflict"),
        };
        Self::new(status, code, error.to_string())
    }
}
