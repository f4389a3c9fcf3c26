//! Prometheus metrics. They are built at each scrape, so they cost nothing in between.

use std::sync::atomic::Ordering;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};
use utoipa_axum::routes;

use super::status::report_status;
use super::{ApiError, Routes};
use crate::driver::Counters;
use crate::handle::AgentHandle;
use crate::types::{AnswerReport, NeighborReport, StatusReport};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_metrics))
}

/// Read Prometheus metrics.
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "The Prometheus text format", content_type = "text/plain", body = String),
))]
async fn get_metrics(State(handle): State<AgentHandle>) -> Result<impl IntoResponse, ApiError> {
    let (status, counters) = handle.call_driver(|driver| (report_status(driver), driver.counters)).await?;
    let registry = Registry::new();
    let reply_counts = handle.reply_counts.each_ref().map(|count| count.load(Ordering::Relaxed));
    let text = add_counters(&registry, &counters, reply_counts)
        .and_then(|()| add_gauges(&registry, &status))
        .and_then(|()| TextEncoder::new().encode_to_string(&registry.gather()))
        .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

fn add_counters(registry: &Registry, counters: &Counters, reply_counts: [u64; 4]) -> prometheus::Result<()> {
    let add_counter = |name: &str, help: &str, labels: &[&str]| {
        let counter = CounterVec::new(Opts::new(name, help).namespace("nexmoor"), labels)?;
        registry.register(Box::new(counter.clone())).map(|()| counter)
    };
    for (name, help, value) in [
        ("loop_passes_total", "Passes of the event loop", counters.loop_passes as f64),
        ("sent_frames_total", "Frames sent", counters.sent_frames as f64),
        ("sent_bytes_total", "UDP payload bytes sent", counters.sent_bytes as f64),
        ("unsent_frames_total", "Frames that the socket refused", counters.unsent_frames as f64),
        ("received_frames_total", "Frames from neighbors' addresses", counters.received_frames as f64),
        (
            "received_bytes_total",
            "UDP payload bytes from neighbors' addresses",
            counters.received_bytes as f64,
        ),
        ("ignored_datagrams_total", "Datagrams from other addresses", counters.ignored_datagrams as f64),
        ("writes_total", "Writes to the data directory", counters.writes as f64),
        ("failed_writes_total", "Writes that failed", counters.failed_writes as f64),
        ("write_seconds_total", "Time in writes, fdatasync included", counters.write_time.as_secs_f64()),
    ] {
        add_counter(name, help, &[])?.with_label_values::<&str>(&[]).inc_by(value);
    }
    let submissions = add_counter("submissions_total", "Valid submissions, by outcome", &["outcome"])?;
    for (outcome, count) in
        ["acknowledged", "stored", "write_failed", "superseded"].into_iter().zip(reply_counts)
    {
        submissions.with_label_values(&[outcome]).inc_by(count as f64);
    }
    Ok(())
}

fn add_gauges(registry: &Registry, status: &StatusReport) -> prometheus::Result<()> {
    type Gauge<T> = (&'static str, &'static str, fn(&T) -> f64);
    let add_gauge = |name: &str, help: &str, labels: &[&str]| {
        let gauge = GaugeVec::new(Opts::new(name, help).namespace("nexmoor"), labels)?;
        registry.register(Box::new(gauge.clone())).map(|()| gauge)
    };
    for (name, help, value) in [
        ("uptime_seconds", "Time since the agent started", status.uptime_s),
        ("manifest_version", "The version of the manifest in use", status.manifest_version.into()),
        ("round", "The current round", status.round as f64),
        (
            "input_age_seconds",
            "The age of the stored input, or +Inf",
            status.input_age_s.unwrap_or(f64::INFINITY),
        ),
        ("problems", "The problems that the status lists", status.problems.len() as f64),
        ("catching_up", "1 while the agent recovers its state", status.is_catching_up.into()),
        ("in_contact", "1 while submissions are acknowledged", status.is_in_contact.into()),
        (
            "airtime_exhausted",
            "1 while messages wait for the airtime budget",
            status.is_airtime_exhausted.into(),
        ),
        ("pending_bytes", "Bytes that wait for an acknowledgment", status.pending_bytes as f64),
        (
            "storage_damaged",
            "1 if the stored state was damaged at start",
            status.storage.damage.is_some().into(),
        ),
    ] {
        add_gauge(name, help, &[])?.with_label_values::<&str>(&[]).set(value);
    }
    let stage_gauges: [Gauge<AnswerReport>; 7] = [
        ("answer_settled", "1 if the answer is settled", |answer| answer.is_settled().into()),
        ("answer_round", "The answer's round", |answer| answer.round as f64),
        ("answer_contributors", "Devices whose inputs count", |answer| answer.contributor_count.into()),
        ("answer_excluded_devices", "Devices caught sending garbage", |answer| answer.excluded.len() as f64),
        ("answer_missing_devices", "Devices that the round waits for", |answer| answer.missing.len() as f64),
        ("answer_suspended_devices", "Devices whose inputs are dropped", |answer| {
            answer.suspended.len() as f64
        }),
        ("answer_absent_devices", "Silent devices whose inputs still count", |answer| {
            answer.absent.len() as f64
        }),
    ];
    for (name, help, get_value) in stage_gauges {
        let gauge = add_gauge(name, help, &["stage"])?;
        status
            .answers
            .iter()
            .for_each(|answer| gauge.with_label_values(&[&answer.stage]).set(get_value(answer)));
    }
    let neighbor_gauges: [Gauge<NeighborReport>; 7] = [
        ("neighbor_responsive", "1 if the link acknowledges frames", |neighbor| {
            neighbor.is_responsive.into()
        }),
        ("neighbor_caught", "1 if the neighbor recently sent garbage", |neighbor| neighbor.is_caught.into()),
        ("neighbor_round_trip_seconds", "The smoothed round-trip time", |neighbor| {
            neighbor.round_trip_ms / 1e3
        }),
        ("neighbor_loss_ratio", "The estimated fraction of lost frames", |neighbor| neighbor.loss),
        ("neighbor_rate_bits_per_second", "The rate that backoff and budget allow", |neighbor| {
            neighbor.bits_per_second.map_or(f64::INFINITY, f64::from)
        }),
        ("neighbor_backoff_seconds", "The mean pause before a retransmission", |neighbor| {
            neighbor.backoff_ms / 1e3
        }),
        ("neighbor_frames_reduced", "1 while the link loses long frames", |neighbor| {
            neighbor.reduced_frame_bytes.is_some().into()
        }),
    ];
    for (name, help, get_value) in neighbor_gauges {
        let gauge = add_gauge(name, help, &["neighbor"])?;
        for neighbor in &status.neighbors {
            gauge.with_label_values(&[&neighbor.device.0]).set(get_value(neighbor));
        }
    }
    Ok(())
}
