//! The HTTP server: the page's files and its JSON API, on loopback and for no other site's pages.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use nexmoor_agent::{ClientError, DeviceName};
use nexmoor_core::NodeId;
use nexmoor_testbed::cluster::{ClusterError, FaultCommand};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::detail::build_detail;
use crate::report::ReportRequest;
use crate::snapshot::build_snapshot;
use crate::sources::LiveCluster;
use crate::{DashboardError, Source};

const MAX_TIME_S: f64 = 1e11;
const MAX_BODY_BYTES: usize = 4096;
/// The page loads nothing from elsewhere, runs no inline script and cannot be framed.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const ASSETS: [(&str, &str, &str); 17] = [
    ("/allotments.js", "text/javascript", include_str!("../assets/allotments.js")),
    ("/api.js", "text/javascript", include_str!("../assets/api.js")),
    ("/cards.js", "text/javascript", include_str!("../assets/cards.js")),
    ("/clock.js", "text/javascript", include_str!("../assets/clock.js")),
    ("/gestures.js", "text/javascript", include_str!("../assets/gestures.js")),
    ("/report.js", "text/javascript", include_str!("../assets/report.js")),
    ("/search.js", "text/javascript", include_str!("../assets/search.js")),
    ("/", "text/html", include_str!("../assets/index.html")),
    ("/style.css", "text/css", include_str!("../assets/style.css")),
    ("/dom.js", "text/javascript", include_str!("../assets/dom.js")),
    ("/geometry.js", "text/javascript", include_str!("../assets/geometry.js")),
    ("/health.js", "text/javascript", include_str!("../assets/health.js")),
    ("/layers.js", "text/javascript", include_str!("../assets/layers.js")),
    ("/main.js", "text/javascript", include_str!("../assets/main.js")),
    ("/map.js", "text/javascript", include_str!("../assets/map.js")),
    ("/panel.js", "text/javascript", include_str!("../assets/panel.js")),
    ("/symbols.js", "text/javascript", include_str!("../assets/symbols.js")),
];

/// A running server. Dropping it stops the server; no async task may do so.
pub struct Dashboard {
    address: SocketAddr,
    _runtime: Runtime,
}

impl Dashboard {
    /// Serves `source` on a background thread, even while its agent is down. Port 0 chooses a free port.
    pub fn start(source: Source, address: SocketAddr) -> Result<Self, DashboardError> {
        if !address.ip().is_loopback() {
            return Err(DashboardError::NotLoopback(address));
        }
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let listener = runtime
            .block_on(TcpListener::bind(address))
            .map_err(|cause| DashboardError::Bind { address, cause })?;
        match runtime.block_on(source.observe_mesh(None)) {
            Ok(_)
            | Err(DashboardError::Unavailable(_) | DashboardError::Agent(ClientError::NoReply { .. })) => {}
            Err(error) => return Err(error),
        }
        let address = listener.local_addr()?;
        runtime.spawn(nexmoor_agent::serve_page_routes(listener, build_router(source)));
        Ok(Self { address, _runtime: runtime })
    }

    /// Returns the page's URL, without a trailing slash.
    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

fn build_router(source: Source) -> Router {
    let mut router = Router::new()
        .route("/api/mesh", get(get_layout))
        .route("/api/snapshot", get(get_snapshot))
        .route("/api/devices/{index}", get(get_detail))
        .route("/api/report", get(get_report))
        .route("/api/processes", get(list_processes))
        .route("/api/rounds", post(start_round))
        .route("/api/faults", post(inject_fault));
    for (path, media_type, content) in ASSETS {
        let headers = [
            (header::CONTENT_TYPE, format!("{media_type}; charset=utf-8")),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.into()),
        ];
        router = router.route(path, get((headers, content)));
    }
    nexmoor_agent::guard_page_routes(
        router.with_state(Arc::new(source)).layer(DefaultBodyLimit::max(MAX_BODY_BYTES)),
    )
}

impl IntoResponse for DashboardError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::InvalidRequest(_) | Self::Cluster(ClusterError::Invalid(_)) => {
                (StatusCode::BAD_REQUEST, "invalid_request")
            }
            Self::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::Agent(_) => (StatusCode::BAD_GATEWAY, "agent_unavailable"),
            _ => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        };
        let message = match self {
            Self::Agent(ClientError::NoReply { address, .. }) => {
                format!("The agent at {address} does not answer.")
            }
            error => error.to_string(),
        };
        (status, Json(json!({ "error": message, "code": code }))).into_response()
    }
}

type Reply = Result<Json<Value>, DashboardError>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TimeQuery {
    time_s: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReportQuery {
    from_s: f64,
    before_s: f64,
    farm: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyQuery {}

type QueryResult<T> = Result<Query<T>, QueryRejection>;

fn check_time(name: &str, time_s: f64) -> Result<f64, DashboardError> {
    let error = || reject_request(format!("{name} is {time_s}; it must be from 0 to {MAX_TIME_S}"));
    (0.0..=MAX_TIME_S).contains(&time_s).then_some(time_s).ok_or_else(error)
}

fn read_time(query: QueryResult<TimeQuery>) -> Result<Option<f64>, DashboardError> {
    query.map_err(reject_request)?.time_s.map(|time_s| check_time("time_s", time_s)).transpose()
}

fn reject_request(cause: impl ToString) -> DashboardError {
    DashboardError::InvalidRequest(cause.to_string())
}

fn get_cluster(source: &Source) -> Result<&LiveCluster, DashboardError> {
    source.get_cluster().ok_or_else(|| reject_request("this dashboard only observes; it has no test cluster"))
}

async fn get_layout(State(source): State<Arc<Source>>, query: QueryResult<TimeQuery>) -> Reply {
    Ok(Json(source.observe_mesh(read_time(query)?).await?.0.build_document()))
}

async fn get_snapshot(State(source): State<Arc<Source>>, query: QueryResult<TimeQuery>) -> Reply {
    let (layout, observation) = source.observe_mesh(read_time(query)?).await?;
    Ok(Json(build_snapshot(&layout, &observation)))
}

async fn get_detail(
    State(source): State<Arc<Source>>,
    index: Result<Path<u32>, PathRejection>,
    query: QueryResult<TimeQuery>,
) -> Reply {
    let node = NodeId(index.map_err(reject_request)?.0);
    let (layout, observation) = source.observe_mesh(read_time(query)?).await?;
    if !layout.mesh.has_node(node) {
        let node_count = layout.mesh.get_node_count();
        return Err(reject_request(format!("the device index is {}; it must be below {node_count}", node.0)));
    }
    Ok(Json(build_detail(&layout, &observation, node)))
}

async fn get_report(State(source): State<Arc<Source>>, query: QueryResult<ReportQuery>) -> Reply {
    let Query(ReportQuery { from_s, before_s, farm }) = query.map_err(reject_request)?;
    let interval_s = check_time("from_s", from_s)?..check_time("before_s", before_s)?;
    if interval_s.is_empty() {
        return Err(reject_request("The start of the interval must be before its end."));
    }
    Ok(Json(source.build_report(ReportRequest { interval_s, farm }).await?.build_document()))
}

async fn list_processes(State(source): State<Arc<Source>>, query: QueryResult<EmptyQuery>) -> Reply {
    query.map_err(reject_request)?;
    Ok(Json(json!({ "devices": get_cluster(&source)?.handle.list_devices() })))
}

async fn start_round(State(source): State<Arc<Source>>, query: QueryResult<EmptyQuery>) -> Reply {
    query.map_err(reject_request)?;
    let cluster = get_cluster(&source)?;
    Ok(Json(
        json!({ "device": DeviceName::from_node(cluster.handle.get_mesh(), cluster.start_round().await?) }),
    ))
}

async fn inject_fault(
    State(source): State<Arc<Source>>,
    query: QueryResult<EmptyQuery>,
    command: Result<Json<FaultCommand>, JsonRejection>,
) -> Reply {
    query.map_err(reject_request)?;
    let cluster = &get_cluster(&source)?.handle;
    let Json(command) = command.map_err(|rejection| reject_request(rejection.body_text()))?;
    cluster.apply_command(&command)?;
    Ok(Json(json!({ "applied": command, "time_s": cluster.get_time_s() })))
}
