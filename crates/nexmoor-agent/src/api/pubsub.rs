//! Publishes tags, and reads or streams any device's.
//!
//! Reads keep no queue: each takes the subscription's one slot, so a slow client skips to the newest value.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{Stream, stream};
use nexmoor_core::NodeId;
use nexmoor_core::pubsub::{
    MAX_LEASE_COUNT, MAX_VALUE_BYTES, PubsubError, SubscriptionState, TagValue, validate_tag,
};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{compute_deadline, limit_body_time};
use super::{ApiError, Routes};
use crate::DeviceName;
use crate::driver::Driver;
use crate::handle::{AgentHandle, Stopping};
use crate::types::{
    DeliveryReport, ErrorReport, PublicationReport, ReadOptions, SubscriptionReport, TagList, TagReport,
    VersionReport, parse_json_text,
};

/// How often a waiting reader extends its subscription and looks for a refusal.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long after the start a publication waits for its version, and the polling interval.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_tags))
        .routes(routes!(publish_value, delete_tag))
        .routes(routes!(read_value))
        .routes(routes!(stream_values))
}

impl From<PubsubError> for ApiError {
    fn from(error: PubsubError) -> Self {
        let (status, code) = match error {
            PubsubError::InvalidTag => (StatusCode::BAD_REQUEST, "invalid_tag"),
            PubsubError::ValueTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "value_too_large"),
            PubsubError::TooManyTags => (StatusCode::CONFLICT, "too_many_tags"),
            PubsubError::TooManySubscriptions => (StatusCode::CONFLICT, "too_many_subscriptions"),
            PubsubError::UnknownPublisher(_) => (StatusCode::NOT_FOUND, "unknown_device"),
        };
        Self::new(status, code, error.to_string())
    }
}

fn get_own_name(driver: &Driver) -> DeviceName {
    DeviceName::from_node(driver.get_mesh(), driver.get_node())
}

/// List this device's tags and subscriptions.
#[utoipa::path(get, path = "/v1/tags", responses((status = 200, description = "The lists", body = TagList)))]
async fn list_tags(State(handle): State<AgentHandle>) -> Result<Json<TagList>, ApiError> {
    let report_list = |driver: &mut Driver| {
        let tags = driver.agent.list_tags().into_iter().map(|status| TagReport {
            tag: status.tag,
            version: status.version.map(Into::into),
            subscriber_count: status.subscriber_count,
        });
        let subscriptions =
            driver.agent.list_subscriptions(driver.get_now()).into_iter().map(|status| SubscriptionReport {
                publisher: DeviceName::from_node(driver.get_mesh(), status.publisher),
                tag: status.tag,
                state: status.state,
                version: status.newest.map(|delivery| delivery.version.into()),
            });
        TagList { device: get_own_name(driver), tags: tags.collect(), subscriptions: subscriptions.collect() }
    };
    Ok(Json(handle.call_driver(report_list).await?))
}

async fn read_body(headers: &HeaderMap, body: Body) -> Result<TagValue, ApiError> {
    let content_type =
        headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()?.parse::<mime::Mime>().ok());
    let is_json = match content_type.as_ref().map(mime::Mime::essence_str) {
        Some("application/json") => true,
        Some("application/octet-stream") => false,
        _ => {
            let message = "the Content-Type must be `application/json` or `application/octet-stream`";
            return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "wrong_content_type", message));
        }
    };
    // The only other failure is a broken connection, on which no reply arrives.
    let bytes =
        limit_body_time(to_bytes(body, MAX_VALUE_BYTES)).await?.map_err(|_| PubsubError::ValueTooLarge)?;
    if let Some(Err(error)) = is_json.then(|| parse_json_text(&bytes)) {
        return Err(ApiError::new(
            StatusCode::BAD_REQUEST,
            "invalid_json",
            format!("the value is not JSON: {error}"),
        ));
    }
    Ok(TagValue { is_json, bytes: bytes[..].into() })
}

/// Replace the value of one of this device's tags.
#[utoipa::path(put, path = "/v1/tags/{tag}", params(("tag" = String, Path)),
    request_body(content((serde_json::Value = "application/json"), (String = "application/octet-stream"))),
    responses(
        (status = 200, description = "Published", body = PublicationReport),
        (status = 202, description = "Held until the agent has caught up; no version yet", body = PublicationReport),
        (status = "4XX", description = "Invalid or past a limit; the previous value stays", body = ErrorReport),
    ),
)]
async fn publish_value(
    State(handle): State<AgentHandle>,
    tag: Result<Path<String>, PathRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<PublicationReport>), ApiError> {
    let (Path(tag), value) = (tag?, read_body(&headers, body).await?);
    let get_elapsed = |driver: &mut Driver| driver.agent.get_unconfirmed_duration(driver.get_now());
    while handle.call_driver(get_elapsed).await?.is_some_and(|elapsed| elapsed < CONFIRMATION_TIMEOUT) {
        tokio::time::sleep(CONFIRMATION_INTERVAL).await;
    }
    let publish = move |driver: &mut Driver| {
        let version = driver.agent.publish_value(driver.get_now(), &tag, value)?.map(Into::into);
        let status = if version.is_some() { StatusCode::OK } else { StatusCode::ACCEPTED };
        Ok((status, Json(PublicationReport { publisher: get_own_name(driver), tag, version })))
    };
    handle.call_driver(publish).await?
}

/// Stop publishing a tag. Subscribers keep the value that they have.
#[utoipa::path(delete, path = "/v1/tags/{tag}", params(("tag" = String, Path)), responses(
    (status = 200, description = "Deleted", body = PublicationReport),
    (status = "4XX", description = "Invalid or unknown tag", body = ErrorReport),
))]
async fn delete_tag(
    State(handle): State<AgentHandle>,
    tag: Result<Path<String>, PathRejection>,
) -> Result<Json<PublicationReport>, ApiError> {
    let Path(tag) = tag?;
    validate_tag(&tag)?;
    let delete = move |driver: &mut Driver| {
        if !driver.agent.delete_tag(&tag) {
            let message = format!("this device publishes no tag named {tag}");
            return Err(ApiError::new(StatusCode::NOT_FOUND, "unknown_tag", message));
        }
        Ok(Json(PublicationReport { publisher: get_own_name(driver), tag, version: None }))
    };
    handle.call_driver(delete).await?
}

/// One client's position in a (publisher, tag).
#[derive(Clone)]
struct Cursor {
    publisher: String,
    tag: String,
    after: Option<VersionReport>,
}

enum Reading {
    Value(DeliveryReport),
    Pending(SubscriptionState, watch::Receiver<()>),
}

impl Cursor {
    fn new((publisher, tag): (String, String), after: Option<&str>) -> Result<Self, ApiError> {
        let after = after.map(str::parse).transpose();
        let after = after
            .map_err(|message: String| ApiError::new(StatusCode::BAD_REQUEST, "invalid_query", message))?;
        Ok(Self { publisher, tag, after })
    }

    /// Extends the subscription, and reads its slot.
    fn read_slot(self, driver: &mut Driver) -> Result<Reading, ApiError> {
        let devices = &driver.get_mesh().get_manifest().devices;
        let index = devices.iter().position(|device| device.name == self.publisher);
        let Some(node) = index.map(|index| NodeId(index as u32)) else {
            let message = format!("the mesh has no device named {}", self.publisher);
            return Err(ApiError::new(StatusCode::NOT_FOUND, "unknown_device", message));
        };
        let status = driver.agent.subscribe_to_tag(driver.get_now(), node, &self.tag)?;
        if status.state == SubscriptionState::Refused {
            let message = format!("device {} already serves {MAX_LEASE_COUNT} subscriptions", self.publisher);
            return Err(ApiError::new(StatusCode::CONFLICT, "too_many_subscribers", message));
        }
        Ok(match status.newest.filter(|delivery| Some(delivery.version.into()) > self.after) {
            Some(delivery) => Reading::Value(DeliveryReport::from_delivery(driver.get_mesh(), &delivery)),
            None => Reading::Pending(status.state, driver.tag_watchers.watch_tag(node, self.tag)),
        })
    }

    async fn fetch_reading(&self, handle: &AgentHandle) -> Result<Reading, ApiError> {
        let cursor = self.clone();
        handle.call_driver(move |driver| cursor.read_slot(driver)).await?
    }

    async fn wait_for_value(
        &mut self,
        handle: &mut AgentHandle,
        deadline: Option<Instant>,
    ) -> Result<DeliveryReport, ApiError> {
        loop {
            let (state, mut deliveries) = match self.fetch_reading(handle).await? {
                Reading::Pending(state, deliveries) => (state, deliveries),
                Reading::Value(report) => {
                    self.after = Some(report.version);
                    return Ok(report);
                }
            };
            let now = Instant::now();
            if deadline.is_some_and(|deadline| deadline <= now) {
                let cause = if state == SubscriptionState::Active {
                    "has sent no newer value"
                } else {
                    "has not answered"
                };
                let message = format!("timed out on tag {}: device {} {cause}", self.tag, self.publisher);
                return Err(ApiError::new(StatusCode::GATEWAY_TIMEOUT, "wait_timeout", message));
            }
            tokio::select! {
                () = handle.wait_for_shutdown() => return Err(Stopping.into()),
                _ = deliveries.changed() => {}
                () = tokio::time::sleep_until(deadline.into_iter().fold(now + RENEWAL_INTERVAL, Instant::min)) => {}
            }
        }
    }
}

/// Subscribe to a device's tag, and wait for its newest value.
#[utoipa::path(get, path = "/v1/devices/{publisher}/tags/{tag}",
    params(("publisher" = String, Path), ("tag" = String, Path), ReadOptions),
    responses(
        (status = 200, description = "The newest value", body = DeliveryReport),
        (status = "4XX", description = "Invalid, or past a limit", body = ErrorReport),
        (status = 504, description = "Timed out", body = ErrorReport),
    ),
)]
async fn read_value(
    State(mut handle): State<AgentHandle>,
    path: Result<Path<(String, String)>, PathRejection>,
    options: Result<Query<ReadOptions>, QueryRejection>,
) -> Result<Json<DeliveryReport>, ApiError> {
    let (Path(path), Query(options)) = (path?, options?);
    let deadline = compute_deadline(options.timeout_s)?;
    Cursor::new(path, options.after.as_deref())?.wait_for_value(&mut handle, Some(deadline)).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StreamOptions {
    /// Start above this version, given as `INCARNATION.SEQUENCE`.
    after: Option<String>,
}

/// Subscribe to a device's tag, and stream its values as server-sent events named `value`.
#[utoipa::path(get, path = "/v1/devices/{publisher}/tags/{tag}/stream",
    params(("publisher" = String, Path), ("tag" = String, Path), StreamOptions),
    responses(
        (status = 200,
            description = "Each `value` event holds a DeliveryReport. \
                An `error` event holds an ErrorReport and is the last.",
            content_type = "text/event-stream", body = String),
        (status = "4XX", description = "Invalid, or past a limit", body = ErrorReport),
    ),
)]
async fn stream_values(
    State(handle): State<AgentHandle>,
    path: Result<Path<(String, String)>, PathRejection>,
    options: Result<Query<StreamOptions>, QueryRejection>,
) -> Result<Sse<impl Stream<Item = Result<Event, axum::Error>>>, ApiError> {
    let cursor = Cursor::new(path?.0, options?.after.as_deref())?;
    cursor.fetch_reading(&handle).await?;
    let events = stream::unfold(Some((handle, cursor)), async |state| {
        let (mut handle, mut cursor) = state?;
        Some(match cursor.wait_for_value(&mut handle, None).await {
            Ok(report) => (Event::default().event("value").json_data(report), Some((handle, cursor))),
            Err(error) => (Event::default().event("error").json_data(error.get_report()), None),
        })
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
