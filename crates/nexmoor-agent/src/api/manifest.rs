//! Takes a new manifest from the operator. A 2xx reply is sent only after it is durable.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use http_body_util::BodyExt;
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::distribution::UpdateError;
use nexmoor_core::founding::needs_start;
use nexmoor_core::manifest::{
    ChunkVerifier, MAX_MANIFEST_BYTES, ManifestError, ManifestHeader, SignedManifest,
};
use tokio::sync::Semaphore;
use utoipa_axum::routes;

use super::{ApiError, Routes};
use crate::driver::Driver;
use crate::fleet::StoreError;
use crate::handle::{AgentHandle, Stopping};
use crate::operator_values::{has_new_epoch, list_last_values};
use crate::types::{ErrorReport, ManifestOptions, ManifestReport};

/// Covers the upload and the write.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

/// Admits one upload at a time, which bounds the memory that request bodies take.
static UPLOAD_PERMITS: Semaphore = Semaphore::const_new(1);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(update_manifest))
}

/// Submit a newer signed manifest of at most 32 MiB, which spreads to the whole mesh.
#[utoipa::path(put, path = "/v1/manifest", params(ManifestOptions),
    request_body(content = String, content_type = "application/octet-stream", description = "The file manifest.bin"),
    responses(
        (status = 200, description = "Durable at this device", body = ManifestReport),
        (status = "4XX", description = "Invalid, too large, not the operator's, not the newest, planned from an older copy, too late for its schedule, or in need of devices that are down", body = ErrorReport),
        (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
    ),
)]
async fn update_manifest(
    State(handle): State<AgentHandle>,
    options: Result<Query<ManifestOptions>, QueryRejection>,
    request: Request,
) -> Result<Json<ManifestReport>, ApiError> {
    tokio::time::timeout(UPDATE_TIMEOUT, store_manifest(&handle, options?.0, request)).await.unwrap_or_else(
        |_| {
            let message =
                format!("the upload and the write took over {UPDATE_TIMEOUT:?}; repeat the request");
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message))
        },
    )
}

/// Buffers `body` while `trusted_key` attests it. Otherwise it discards the rest as it arrives, because
/// most clients read the error only after their upload.
async fn read_body(mut body: Body, trusted_key: &PublicKey) -> Result<Vec<u8>, ManifestError> {
    // glibc maps a block of 32 MiB separately, so only its written pages are resident, and `free` unmaps them.
    // A buffer that grows in steps stays in the heap.
    let (mut bytes, mut byte_count, mut verifier) = (Vec::with_capacity(MAX_MANIFEST_BYTES), 0, None);
    while let Some(frame) = body.frame().await {
        let data = frame.map_err(|_| ManifestError::Malformed)?.into_data().unwrap_or_default();
        byte_count += data.len();
        if byte_count > MAX_MANIFEST_BYTES {
            return Err(ManifestError::TooLarge);
        }
        if verifier.as_ref().is_none_or(Result::is_ok) {
            bytes.extend_from_slice(&data);
        }
        if bytes.len() >= ManifestHeader::MAX_ENCODED_BYTES {
            let started = verifier
                .take()
                .unwrap_or_else(|| Ok(ChunkVerifier::new(&ManifestHeader::decode(&bytes, trusted_key)?)));
            verifier = Some(started.and_then(|mut started| started.verify_chunks(&bytes).map(|()| started)));
        }
    }
    verifier.transpose().map(|_| bytes)
}

async fn store_manifest(
    handle: &AgentHandle,
    options: ManifestOptions,
    request: Request,
) -> Result<Json<ManifestReport>, ApiError> {
    let length = request.headers().get(header::CONTENT_LENGTH);
    if length.and_then(|value| value.to_str().ok()?.parse::<u64>().ok()) > Some(MAX_MANIFEST_BYTES as u64) {
        return Err(ManifestError::TooLarge.into());
    }
    let _permit = UPLOAD_PERMITS.acquire().await;
    let recovery_key = handle.call_driver(|driver| driver.fleet.get_recovery_key()).await?;
    let signed = SignedManifest::decode(read_body(request.into_body(), &recovery_key).await?, &recovery_key)?;
    let version = signed.get_header().version;
    let reply = handle.call_driver(move |driver| driver.submit_manifest(signed, options)).await?;
    let result = reply.await.map_err(|_| Stopping)?;
    // The refusal rests on the latest round. In an idle mesh, only a new one shows that it is outdated or that the log stalls.
    if matches!(result, Err(StoreError::NotReady(_))) {
        handle.call_driver(|driver| driver.agent.request_fresh_round(driver.get_now())).await?;
    }
    result?;
    Ok(Json(handle.call_driver(move |driver| report_manifest(driver, version)).await?))
}

fn report_manifest(driver: &Driver, version: u32) -> ManifestReport {
    let (running, status) = (driver.get_mesh().get_manifest(), driver.agent.get_command_status());
    let values_before_epoch = match driver.fleet.get_pending_mesh() {
        Some(next) if has_new_epoch(running, next.get_manifest()) => {
            Some(list_last_values(&status, |_| true))
        }
        _ => (status.values.iter().any(|value| value.is_unknown))
            .then(|| list_last_values(&status, |value| value.is_unknown)),
    };
    let activation_in_s = driver.report_update().and_then(|update| update.activation_in_s);
    let needs_start = match driver.fleet.get_pending_mesh() {
        Some(next) => needs_start(next, Some(running)),
        None => !driver.agent.is_manifest_decided() && needs_start(driver.get_mesh(), None),
    };
    ManifestReport { version, activation_in_s, values_before_epoch, needs_start }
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
            StoreError::Diverged(_)
            | StoreError::ChangedReplicas(_)
            | StoreError::DivergedFromUndecided(_)
            | StoreError::MisdatedCycle(_)
            | StoreError::ForgottenEpoch(_)
            | StoreError::ForgottenEpochInCopy(_)
            | StoreError::Refused(UpdateError::Descent(_)) => (StatusCode::CONFLICT, "diverged_plan"),
            StoreError::UnacceptedLosses(_) => (StatusCode::CONFLICT, "unaccepted_loss"),
            StoreError::EpochRequired(_) => (StatusCode::CONFLICT, "epoch_required"),
            StoreError::InheritedEpoch(_) => (StatusCode::CONFLICT, "inherited_epoch"),
            StoreError::RestoredDevices(..) | StoreError::OmittedDevices(..) => {
                (StatusCode::CONFLICT, "restored_devices")
            }
            StoreError::OverriddenDefaults(_) => (StatusCode::CONFLICT, "overridden_default"),
            StoreError::NotReady(_) => (StatusCode::CONFLICT, "members_unavailable"),
            StoreError::Refused(_) => (StatusCode::CONFLICT, "stale_version"),
            StoreError::LateSchedule(_) => (StatusCode::CONFLICT, "late_schedule"),
            StoreError::Invalid(_) => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_manifest"),
            StoreError::Write(_) => (StatusCode::INSUFFICIENT_STORAGE, "write_failed"),
            StoreError::Busy => (StatusCode::SERVICE_UNAVAILABLE, "busy"),
        };
        Self::new(status, code, error.to_string())
    }
}
