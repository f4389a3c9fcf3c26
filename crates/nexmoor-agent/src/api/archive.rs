//! Lets a recorder fetch the archived binding rounds through this agent.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use nexmoor_core::manifest::SignedManifest;
use nexmoor_core::wire::PartKey;
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiError, Routes};
use crate::handle::AgentHandle;
use crate::types::{ArchiveReport, ErrorReport, PartReport};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_archive))
        .routes(routes!(get_signed_manifest))
        .routes(routes!(poll_archive_part))
}

/// Read which cycles can be fetched.
#[utoipa::path(get, path = "/v1/archive", responses((status = 200, description = "The position in the schedule", body = ArchiveReport)))]
async fn get_archive(State(handle): State<AgentHandle>) -> Result<Json<ArchiveReport>, ApiError> {
    Ok(Json(handle.call_driver(|driver| ArchiveReport::from_agent(&driver.agent, driver.get_now())).await?))
}

/// Lets responses share the agent's copy of the manifest.
struct SharedManifest(Arc<SignedManifest>);

impl AsRef<[u8]> for SharedManifest {
    fn as_ref(&self) -> &[u8] {
        self.0.get_bytes()
    }
}

/// Read the signed manifest in use.
#[utoipa::path(get, path = "/v1/archive/manifest",
    responses((status = 200, description = "The file manifest.bin", body = String, content_type = "application/octet-stream")),
)]
async fn get_signed_manifest(State(handle): State<AgentHandle>) -> Result<Bytes, ApiError> {
    let manifest = handle.call_driver(|driver| driver.agent.get_signed_manifest().clone()).await?;
    Ok(Bytes::from_owner(SharedManifest(manifest)))
}

pub(super) fn find_device(mesh: &Mesh, name: &str) -> Result<NodeId, ApiError> {
    mesh.get_nodes().find(|node| mesh.get_manifest().devices[node.to_index()].name == name).ok_or_else(|| {
        ApiError::new(
            StatusCode::NOT_FOUND,
            "unknown_device",
            format!("the manifest has no device named {name:?}"),
        )
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PartOptions {
    /// The zone index of a region, for its records. 4294967294 is the agent's own copy of the recent manifest whose version
    /// is in `cycle`. 4294967292 is the index of the device's delivery reports from the serial number in `cycle` on, and
    /// 4294967291 a selection of those reports, which 4294967286 merges. 4294967290 is its health report, 4294967289 a page of the health reports that
    /// it holds, and 4294967288 its steps in `cycle`. 4294967287 is its own claims and deliveries after the sequence number
    /// in `cycle`. Without it, the part holds the round's certificates.
    region: Option<u32>,
}

/// Fetch one part of a cycle's binding round from a site member. Repeat the request until it is no longer pending.
#[utoipa::path(post, path = "/v1/archive/{cycle}/{device}",
    params(("cycle" = u64, Path), ("device" = String, Path, description = "The site member"), PartOptions),
    responses(
        (status = 200, description = "The progress", body = PartReport),
        (status = "4XX", description = "Invalid cycle or unknown device", body = ErrorReport),
    ),
)]
async fn poll_archive_part(
    State(handle): State<AgentHandle>,
    path: Result<Path<(u64, String)>, PathRejection>,
    options: Result<Query<PartOptions>, QueryRejection>,
) -> Result<Json<PartReport>, ApiError> {
    let (Path((cycle, name)), region) = (path?, options?.region.map(ZoneId));
    let result = handle.call_driver(move |driver| {
        let (mesh, now) = (driver.get_mesh().clone(), driver.get_now());
        let holder = find_device(&mesh, &name)?;
        Ok(Json(driver.agent.poll_archive_part(now, holder, PartKey { cycle, region }).into()))
    });
    result.await?
}
