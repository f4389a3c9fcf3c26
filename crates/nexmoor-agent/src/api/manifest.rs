//! Takes a new manifest from the operator. A 2xx reply is sent only after it is durable.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::{StatusCode, header};
use nexmoor_core::manifest::{MAX_MANIFEST_BYTES, ManifestError, SignedManifest};
use tokio::sync::Semaphore;
use utoipa_axum::router::UtoipaMethodRouterExt;
use utoipa_axum::routes;

use super::{ApiError, Routes};
use crate::fleet::StoreError;
use crate::handle::{AgentHandle, Stopping};
use crate::types::{ErrorReport, ManifestReport};

/// Covers the upload and the write.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

/// Admits one upload at a time, which bounds the memory that request bodies take.
static UPLOAD_PERMITS: Semaphore = Semaphore::const_new(1);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(update_manifest).layer(DefaultBodyLimit::max(MAX_MANIFEST_BYTES)))
}

/// Submit a newer signed manifest of at most 32 MiB, which spreads to the whole mesh.
#[utoipa::path(put, path = "/v1/manifest",
    request_body(content = String, content_type = "application/octet-stream", description = "The file manifest.bin"),
    responses(
        (status = 200, description = "Durable at this device", body = ManifestReport),
        (status = "4XX", description = "Invalid, too large, not the operator's, or not the newest", body = ErrorReport),
        (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
    ),
)]
async fn update_manifest(
    State(handle): State<AgentHandle>,
    request: Request,
) -> Result<Json<ManifestReport>, ApiError> {
    tokio::time::timeout(UPDATE_TIMEOUT, store_manifest(&handle, request)).await.unwrap_or_else(|_| {
        let message = format!("the upload and the write took over {UPDATE_TIMEOUT:?}; repeat the request");
        Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message))
    })
}

async fn store_manifest(handle: &AgentHandle, request: Request) -> Result<Json<ManifestReport>, ApiError> {
    let length = request.headers().get(header::CONTENT_LENGTH);
    if length.and_then(|value| value.to_str().ok()?.parse::<u64>().ok()) > Some(MAX_MANIFEST_BYTES as u64) {
        return Err(ManifestError::TooLarge.into());
    }
    let _permit = UPLOAD_PERMITS.acquire().await;
    let body = Bytes::from_request(request, &()).await.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => ManifestError::TooLarge,
        _ => ManifestError::Malformed,
    })?;
    let operator_key = handle.call_driver(|driver| driver.fleet.get_operator_key()).await?;
    let signed = SignedManifest::decode(body.into(), &operator_key)?;
    let version = signed.get_header().version;
    handle.call_driver(|driver| driver.submit_manifest(signed)).await?.await.map_err(|_| Stopping)??;
    let update = handle.call_driver(|driver| driver.report_update()).await?;
    Ok(Json(ManifestReport { version, activation_in_s: update.and_then(|update| update.activation_in_s) }))
}

impl From<ManifestError> for ApiError {
    fn from(error: ManifestError) -> Self {
        let (status, code) = match error {
            ManifestError::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large"),
            ManifestError::BadSignature => (StatusCode::FORBIDDEN, "bad_signature"),
            _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_manifest"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        let (status, code) = match error {
            StoreError::Refused(_) => (StatusCode::CONFLICT, "stale_version"),
            StoreError::Invalid(_) => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_manifest"),
            StoreError::Write(_) => (StatusCode::INSUFFICIENT_STORAGE, "write_failed"),
            StoreError::Busy => (StatusCode::SERVICE_UNAVAILABLE, "busy"),
        };
        Self::new(status, code, error.to_string())
    }
}
