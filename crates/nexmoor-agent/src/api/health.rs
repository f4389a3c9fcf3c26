//! Asks any device of the mesh for its health report.

use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::{SoftwareVerifier, decode_value};
use nexmoor_core::health::HealthReport;
use nexmoor_core::wire::{PartKey, Signed};
use utoipa_axum::routes;

use super::archive::find_device;
use super::extract::compute_deadline;
use super::{ApiError, Routes};
use crate::driver::Driver;
use crate::handle::AgentHandle;
use crate::types::{DeviceHealthReport, ErrorReport, HealthOptions, WaitOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_device_health))
}

fn build_unreachable_error(name: &str, cause: &str) -> ApiError {
    ApiError::new(StatusCode::GATEWAY_TIMEOUT, "device_unreachable", format!("device {name} {cause}"))
}

/// Returns `None` while the reply is pending.
fn poll_health(driver: &mut Driver, name: &str) -> Result<Option<DeviceHealthReport>, ApiError> {
    let (mesh, now) = (driver.get_mesh().clone(), driver.get_now());
    let (node, key) = (find_device(&mesh, name)?, PartKey { cycle: 0, region: Some(PartKey::HEALTH_REGION) });
    let bytes = match driver.agent.poll_archive_part(now, node, key) {
        PartStatus::Pending => return Ok(None),
        PartStatus::Unavailable => return Err(build_unreachable_error(name, "does not answer")),
        PartStatus::Complete(bytes) => bytes,
    };
    decode_value::<Signed<HealthReport>>(&bytes)
        .filter(|signed| signed.content.node == node && signed.content.is_well_formed(&mesh))
        .filter(|signed| signed.verify(&mesh, &SoftwareVerifier))
        .map(|signed| Some(DeviceHealthReport::from_report(&mesh, &signed.content)))
        .ok_or_else(|| build_unreachable_error(name, "has not signed the reply"))
}

/// Ask any device for its release, its problems and its links. No request leaves during the binding round.
#[utoipa::path(get, path = "/v1/devices/{device}/health",
    params(("device" = String, Path), HealthOptions),
    responses(
        (status = 200, description = "The device's signed report", body = DeviceHealthReport),
        (status = "4XX", description = "Unknown device or invalid query", body = ErrorReport),
        (status = 504, description = "The device does not answer", body = ErrorReport),
    ),
)]
async fn get_device_health(
    State(handle): State<AgentHandle>,
    path: Result<Path<String>, PathRejection>,
    options: Result<Query<HealthOptions>, QueryRejection>,
) -> Result<Json<DeviceHealthReport>, ApiError> {
    let (Path(name), timeout_s) = (path?, options?.timeout_s);
    let period_s = handle.call_driver(|driver| driver.get_mesh().get_policy().period.as_secs_f64()).await?;
    let timeout_s = timeout_s.unwrap_or(period_s.min(WaitOptions::MAX_TIMEOUT_S));
    let deadline = compute_deadline(timeout_s)?;
    loop {
        let polled_name = name.clone();
        if let Some(report) = handle.call_driver(move |driver| poll_health(driver, &polled_name)).await?? {
            return Ok(Json(report));
        }
        if deadline <= tokio::time::Instant::now() {
            return Err(build_unreachable_error(&name, &format!("has not answered within {timeout_s} s")));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
