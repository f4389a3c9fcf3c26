//! The local HTTP API. Each resource is one module with a `build_routes` function.
//!
//! Routes and the OpenAPI description come from the same declarations, so they cannot differ.

mod access;
mod answers;
mod archive;
mod claims;
mod connections;
mod error;
mod extract;
mod health;
mod manifest;
mod metrics;
mod pubsub;
mod query;
mod release;
mod start;
mod status;
mod submissions;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, StatusCode, Uri};
use axum::{Json, Router, middleware};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::access::AccessPolicy;
pub use self::access::guard_page_routes;
pub(crate) use self::connections::{MAX_CONNECTION_COUNT, bind_listener, serve_connections};
use self::error::ApiError;
pub(crate) use self::status::report_status;
use crate::handle::AgentHandle;

/// The address of the HTTP API unless another is given.
pub const DEFAULT_API_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7411);
const MAX_BODY_BYTES: usize = 64 * 1024;

type Routes = OpenApiRouter<AgentHandle>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Nexmoor agent", description = "The local API of one device. docs/reference/api.md is its manual."),
    security((), ("token" = [])),
    // `IntoResponses` registers no schema.
    components(schemas(crate::types::SubmissionReport))
)]
struct DocumentHeader;

fn collect_routes() -> Routes {
    Routes::with_openapi(DocumentHeader::openapi())
        .merge(submissions::build_routes())
        .merge(answers::build_routes())
        .merge(claims::build_routes())
        .merge(pubsub::build_routes())
        .merge(manifest::build_routes())
        .merge(release::build_routes())
        .merge(start::build_routes())
        .merge(archive::build_routes())
        .merge(health::build_routes())
        .merge(status::build_routes())
        .merge(metrics::build_routes())
        .routes(routes!(get_openapi_document))
}

/// Returns the OpenAPI 3.1 description of the HTTP API.
pub fn build_openapi_document() -> serde_json::Value {
    let mut document = collect_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    serde_json::json!(document)
}

/// Read this description.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = 200, description = "OpenAPI 3.1", body = Object)))]
async fn get_openapi_document() -> Json<serde_json::Value> {
    Json(build_openapi_document())
}

/// Returns the API's routes. Their descriptions take about 0.6 MB until this returns.
pub(crate) fn build_api_routes() -> Router<AgentHandle> {
    let (router, document) = collect_routes().split_for_parts();
    router.route_layer(middleware::from_fn_with_state(
        query::list_route_parameters(&document),
        query::check_query,
    ))
}

pub(crate) fn build_router(api_routes: Router, access_policy: AccessPolicy, hook_routes: Router) -> Router {
    api_routes
        .merge(hook_routes)
        .fallback(async |uri: Uri| {
            let message = format!("there is no route {}; /v1/openapi.json lists the routes", uri.path());
            ApiError::new(StatusCode::NOT_FOUND, "unknown_route", message)
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message =
                format!("{} does not accept {method}; the Allow header lists its methods", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", message)
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(access_policy, access::check_access))
}
