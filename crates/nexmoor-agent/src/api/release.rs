//! Takes a signed release and its activation from the operator. A 2xx reply is sent only after either is durable.

use std::fs::File;
use std::io::Write;

use axum::Json;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use http_body_util::BodyExt;
use nexmoor_core::NodeId;
use nexmoor_upgrade::{Channel, MAX_RELEASE_BYTES, ReleaseError, SignedActivation};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use utoipa_axum::routes;

use super::extract::JsonBody;
use super::{ApiError, Routes};
use crate::DeviceName;
use crate::handle::{AgentHandle, Stopping};
use crate::types::{ActivationRequest, ErrorReport, StagingReport};

/// Admits one upload at a time, which bounds the disk space that request bodies take.
static UPLOAD_PERMITS: Semaphore = Semaphore::const_new(1);
const UPLOAD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(300);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_release, stage_release)).routes(routes!(activate_release))
}

/// Applies `change` on the channel's thread, and reports the result.
async fn change_releases(
    handle: &AgentHandle,
    change: impl FnOnce(&mut Channel) -> Result<(), ReleaseError> + Send + 'static,
) -> Result<Json<StagingReport>, ApiError> {
    let (releases, mesh) =
        handle.call_driver(|driver| (driver.releases.handle.clone(), driver.get_mesh().clone())).await?;
    let report_change = move |channel: &mut Channel| {
        change(channel)?;
        channel.store.check_releases();
        let nodes = channel.list_unstaged_devices().into_iter().map(|index| NodeId(index as _));
        let nodes = nodes.filter(|node| node.to_index() < mesh.get_manifest().devices.len());
        let unstaged_devices = nodes.map(|node| DeviceName::from_node(&mesh, node)).collect();
        Ok::<_, ReleaseError>(StagingReport { upgrade: channel.store.get_status().into(), unstaged_devices })
    };
    let result = releases.call_channel(report_change).await.ok_or_else(|| {
        ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "busy",
            "a release is being checked or activated; try again",
        )
    })?;
    Ok(Json(result?))
}

/// Read the device's releases, and which devices have yet to stage the next one.
#[utoipa::path(get, path = "/v1/release", responses(
    (status = 200, description = "The releases", body = StagingReport),
    (status = 503, description = "A release is being checked or activated", body = ErrorReport),
))]
async fn get_release(State(handle): State<AgentHandle>) -> Result<Json<StagingReport>, ApiError> {
    change_releases(&handle, |_| Ok(())).await
}

/// Copies `body` into an unnamed file in the data directory, since a device has too little memory for it.
async fn receive_file(handle: &AgentHandle, mut body: Body) -> Result<File, ApiError> {
    let directory = handle.call_driver(|driver| driver.releases.handle.data_directory.clone()).await?;
    let file = spawn_blocking(|| tempfile::tempfile_in(directory)).await.map_err(|_| Stopping)?;
    let (mut file, mut byte_count) = (file.map_err(ReleaseError::from)?, 0);
    while let Some(frame) = body.frame().await {
        let data = frame.map_err(|_| ReleaseError::Damaged(0))?.into_data().unwrap_or_default();
        byte_count += data.len() as u64;
        if byte_count > MAX_RELEASE_BYTES {
            return Err(ReleaseError::TooLarge.into());
        }
        let result = spawn_blocking(move || file.write_all(&data).map(|()| file)).await;
        file = result.map_err(|_| Stopping)?.map_err(ReleaseError::from)?;
    }
    Ok(file)
}

/// Stage a signed release of at most 64 MiB, which spreads to the whole mesh.
#[utoipa::path(put, path = "/v1/release",
    request_body(content = String, content_type = "application/octet-stream", description = "The output of `nexmoor sign-release`"),
    responses(
        (status = 200, description = "Durable and checked at this device", body = StagingReport),
        (status = "4XX", description = "Invalid, too large, not signed by the recovery key, superseded, or unable to run here", body = ErrorReport),
        (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
    ),
)]
async fn stage_release(
    State(handle): State<AgentHandle>,
    request: Request,
) -> Result<Json<StagingReport>, ApiError> {
    let length = request.headers().get(header::CONTENT_LENGTH);
    if length.and_then(|value| value.to_str().ok()?.parse::<u64>().ok()) > Some(MAX_RELEASE_BYTES) {
        return Err(ReleaseError::TooLarge.into());
    }
    let _permit = UPLOAD_PERMITS.acquire().await;
    let upload = tokio::time::timeout(UPLOAD_TIMEOUT, receive_file(&handle, request.into_body()));
    let file = upload.await.map_err(|_| {
        let message = format!("the upload took over {UPLOAD_TIMEOUT:?}; repeat the request");
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message)
    })??;
    change_releases(&handle, move |channel| channel.store.import_release(file).map(drop)).await
}

/// Submit the operator's signed activation of the staged release. The council's votes then decide it.
#[utoipa::path(put, path = "/v1/release/activation", request_body = ActivationRequest, responses(
    (status = 200, description = "Durable at this device", body = StagingReport),
    (status = "4XX", description = "Invalid, not the operator's, or for a release that is not staged", body = ErrorReport),
    (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
))]
async fn activate_release(
    State(handle): State<AgentHandle>,
    JsonBody(request): JsonBody<ActivationRequest>,
) -> Result<Json<StagingReport>, ApiError> {
    let activation =
        hex::decode(&request.signed_activation).ok().and_then(|bytes| SignedActivation::from_bytes(&bytes));
    let activation = activation.ok_or_else(|| {
        ApiError::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "invalid_activation",
            "signed_activation does not decode",
        )
    })?;
    change_releases(&handle, |channel| channel.store.submit_activation(activation)).await
}

impl From<ReleaseError> for ApiError {
    fn from(error: ReleaseError) -> Self {
        let (status, code) = match error {
            ReleaseError::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large"),
            ReleaseError::BadSignature | ReleaseError::BadActivation | ReleaseError::RevokedKey => {
                (StatusCode::FORBIDDEN, "bad_signature")
            }
            ReleaseError::WrongTarget { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "wrong_architecture"),
            ReleaseError::FailedCheck(_) => (StatusCode::UNPROCESSABLE_ENTITY, "release_refused"),
            ReleaseError::Superseded { .. } => (StatusCode::CONFLICT, "stale_version"),
            ReleaseError::NotStaged => (StatusCode::CONFLICT, "not_staged"),
            ReleaseError::Io(_) => (StatusCode::INSUFFICIENT_STORAGE, "write_failed"),
            _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_release"),
        };
        Self::new(status, code, error.to_string())
    }
}
