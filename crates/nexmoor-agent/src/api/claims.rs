//! Grants a cycle's allocation once, and stores the volumes that clients report.

use std::task::Poll;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use nexmoor_core::delivery::{ClaimError, DeliveryTime, MAX_COPY_WAIT, ReportError};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until, timeout_at};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::answers::report_binding_answer;
use super::extract::{JsonBody, compute_deadline};
use super::submissions::WRITE_TIMEOUT;
use super::{ApiError, Routes};
use crate::driver::Driver;
use crate::handle::AgentHandle;
use crate::types::{ClaimOptions, ClaimRequest, DeliveryReceipt, DeliveryRequest, ErrorReport, GrantReport};

const COPY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(claim_cycle)).routes(routes!(report_delivery))
}

/// The state of a request that has not been refused.
enum Progress<T> {
    Done(T),
    AwaitsWrite,
    /// With the reply if the wait ends now.
    AwaitsRound(ApiError),
}

impl<T> From<Poll<T>> for Progress<T> {
    fn from(poll: Poll<T>) -> Self {
        if let Poll::Ready(reply) = poll { Self::Done(reply) } else { Self::AwaitsWrite }
    }
}

/// Calls the idempotent `poll_request` after each change. It waits for a round until `round_deadline`.
async fn wait_for_reply<T: Send + 'static>(
    mut handle: AgentHandle,
    round_deadline: Instant,
    poll_request: impl Fn(&mut Driver) -> Result<Progress<T>, ApiError> + Clone + Send + 'static,
) -> Result<Json<T>, ApiError> {
    let mut write_deadline = None;
    loop {
        let (deadline, timeout_error) = match handle.call_driver(poll_request.clone()).await?? {
            Progress::Done(reply) => return Ok(Json(reply)),
            Progress::AwaitsRound(error) => (round_deadline, error),
            Progress::AwaitsWrite => {
                let message = format!(
                    "the write did not finish within {WRITE_TIMEOUT:?}; repeat the request with the same claim_id"
                );
                let error = ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message);
                (*write_deadline.get_or_insert(Instant::now() + WRITE_TIMEOUT), error)
            }
        };
        if deadline <= Instant::now() {
            return Err(timeout_error);
        }
        timeout_at(deadline, handle.wait_for_change()).await.unwrap_or(Ok(()))?;
    }
}

fn build_write_error(driver: &Driver, message: String) -> ApiError {
    let cause = driver.storage.write_error.as_deref().unwrap_or("transient error");
    ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "write_failed", format!("{message} ({cause})"))
}

/// Returns the reply to a claim that has waited `timeout_s` in vain.
fn build_timeout_error(driver: &Driver, error: ClaimError, timeout_s: f64) -> ApiError {
    let stage_index = driver.get_mesh().get_manifest().workflow.find_allocation_stage();
    let current = stage_index.and_then(|index| driver.agent.get_answers().get(index));
    let answer = current.map(|current| report_binding_answer(driver, current));
    let cause = answer.as_ref().and_then(|answer| answer.explanation.as_deref());
    let message = match error {
        ClaimError::TimeUnchecked => format!("{error}, within {timeout_s} s. Check the device's links."),
        _ => format!("{error} within {timeout_s} s. {}", cause.unwrap_or("That cycle has not begun.")),
    };
    let error = ApiError::new(StatusCode::GATEWAY_TIMEOUT, "wait_timeout", message);
    answer.into_iter().fold(error, ApiError::with_answer)
}

fn poll_claim(
    driver: &mut Driver,
    request: &ClaimRequest,
    timeout_s: f64,
) -> Result<Progress<GrantReport>, ApiError> {
    let error = match driver.agent.claim_cycle(driver.get_now(), &request.claim_id, request.cycle) {
        Ok(poll) => {
            let workflow = &driver.agent.get_binding_mesh().get_manifest().workflow;
            let stage = workflow.find_allocation_stage().map(|index| workflow.stages[index].name.clone());
            return Ok(Progress::from(poll.map(|grant| GrantReport {
                claim_id: request.claim_id.clone(),
                stage: stage.unwrap_or_default(),
                cycle: grant.cycle,
                round: grant.round.0,
                allocated: grant.allocated,
                granted: grant.granted,
                valid_until_unix_s: grant.valid_until.as_secs_f64(),
                valid_for_s: grant.valid_for.as_secs_f64(),
            })));
        }
        Err(error) => error,
    };
    let (status, code) = match error {
        ClaimError::NotSettled(_) | ClaimError::TimeUnchecked => {
            return Ok(Progress::AwaitsRound(build_timeout_error(driver, error, timeout_s)));
        }
        ClaimError::WriteFailed => return Err(build_write_error(driver, error.to_string())),
        ClaimError::InvalidClaimId(_) => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_claim_id"),
        ClaimError::NoAllocationStage => (StatusCode::NOT_FOUND, "no_allocation_stage"),
        ClaimError::CycleEnded(_) => (StatusCode::CONFLICT, "cycle_ended"),
        ClaimError::AlreadyClaimed(_) => (StatusCode::CONFLICT, "already_claimed"),
        ClaimError::AlreadyReported(_) => (StatusCode::CONFLICT, "already_reported"),
        ClaimError::HistoryUnknown(_) => (StatusCode::CONFLICT, "claim_history_unknown"),
        ClaimError::InputOutdated(_) => (StatusCode::CONFLICT, "input_outdated"),
        ClaimError::Retired => (StatusCode::SERVICE_UNAVAILABLE, "device_retired"),
    };
    Err(ApiError::new(status, code, error.to_string()))
}

/// Wait for the binding allocation of a cycle, and claim it. The agent grants each cycle to one `claim_id`.
#[utoipa::path(post, path = "/v1/claims", params(ClaimOptions), request_body = ClaimRequest, responses(
    (status = 200, description = "The grant, which is durable", body = GrantReport),
    (status = 409, description = "The cycle has been granted, may have been, or has ended", body = ErrorReport),
    (status = "4XX", description = "Invalid request, or no allocation stage", body = ErrorReport),
    (status = 504, description = "Timed out; `answer` is the current binding answer", body = ErrorReport),
    (status = "5XX", description = "Not known to be stored; repeat it with the same `claim_id`", body = ErrorReport),
))]
async fn claim_cycle(
    State(handle): State<AgentHandle>,
    options: Result<Query<ClaimOptions>, QueryRejection>,
    JsonBody(request): JsonBody<ClaimRequest>,
) -> Result<Json<GrantReport>, ApiError> {
    let timeout_s = options?.timeout_s;
    wait_for_reply(handle, compute_deadline(timeout_s)?, move |driver| {
        poll_claim(driver, &request, timeout_s)
    })
    .await
}

fn read_delivery_time(request: &DeliveryRequest) -> Result<DeliveryTime, String> {
    match (request.cycle, request.age_s) {
        (Some(_), Some(_)) => Err("set cycle or age_s, not both".into()),
        (Some(cycle), None) => Ok(DeliveryTime::Cycle(cycle)),
        (None, None) => Ok(DeliveryTime::Claim),
        (None, Some(age_s)) => {
            let age = Duration::try_from_secs_f64(age_s);
            age.map(DeliveryTime::Age)
                .map_err(|_| format!("age_s is {age_s}; it must be a duration of at least 0"))
        }
    }
}

fn poll_delivery(
    driver: &mut Driver,
    request: &DeliveryRequest,
) -> Result<Progress<DeliveryReceipt>, ApiError> {
    let time = read_delivery_time(request)
        .map_err(|message| ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_report", message))?;
    let result = driver.agent.report_delivery(driver.get_now(), &request.claim_id, request.delivered, time);
    let poll = result.map_err(|error| {
        let (status, code) = match error {
            ReportError::WriteFailed => return build_write_error(driver, error.to_string()),
            ReportError::InvalidClaimId(_) => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_claim_id"),
            ReportError::InvalidVolume(_)
            | ReportError::ImpossibleVolume { .. }
            | ReportError::ExpiredCycle { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_report"),
            ReportError::UnknownClaim => (StatusCode::UNPROCESSABLE_ENTITY, "unknown_claim"),
            ReportError::Conflict { .. } => (StatusCode::CONFLICT, "conflicting_report"),
            ReportError::BacklogFull => (StatusCode::SERVICE_UNAVAILABLE, "report_backlog_full"),
            ReportError::Retired => (StatusCode::SERVICE_UNAVAILABLE, "device_retired"),
        };
        ApiError::new(status, code, error.to_string())
    })?;
    Ok(Progress::from(poll.map(|delivery| DeliveryReceipt {
        claim_id: request.claim_id.clone(),
        cycle: delivery.cycle,
        delivered: delivery.delivered,
        granted: delivery.granted,
        is_replicated: delivery.is_replicated,
    })))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DeliveryOptions {
    /// The longest wait until another device has stored the report, in seconds. Without it, the reply is never a 202.
    #[param(minimum = 0, maximum = 3600)]
    timeout_s: Option<f64>,
}

/// Report the final volume of a claim, or of a delivery without one. The ledger bills it.
#[utoipa::path(post, path = "/v1/deliveries", params(DeliveryOptions), request_body = DeliveryRequest, responses(
    (status = 200, description = "The report is durable here and on another device. Without `timeout_s`, it is only here if no neighbor has answered within 3 s, and `is_replicated` is then false", body = DeliveryReceipt),
    (status = 202, description = "After `timeout_s`, the report is durable only here", body = DeliveryReceipt),
    (status = 409, description = "The `claim_id` has been reported with another volume", body = ErrorReport),
    (status = "4XX", description = "Invalid request", body = ErrorReport),
    (status = "5XX", description = "Not known to be stored; repeat it with the same `claim_id`", body = ErrorReport),
))]
async fn report_delivery(
    State(handle): State<AgentHandle>,
    options: Result<Query<DeliveryOptions>, QueryRejection>,
    JsonBody(request): JsonBody<DeliveryRequest>,
) -> Result<(StatusCode, Json<DeliveryReceipt>), ApiError> {
    let deadline = options?.timeout_s.map(compute_deadline).transpose()?;
    let claim_id = request.claim_id.clone();
    let poll_request = move |driver: &mut Driver| poll_delivery(driver, &request);
    let mut receipt = wait_for_reply(handle.clone(), Instant::now(), poll_request).await?;
    let end = deadline.unwrap_or(Instant::now() + MAX_COPY_WAIT);
    while !receipt.is_replicated {
        let claim_id = claim_id.clone();
        let poll_copy = move |driver: &mut Driver| {
            let is_pending = driver.agent.poll_delivery_copy(driver.get_now(), &claim_id);
            (is_pending, driver.agent.is_delivery_replicated(&claim_id))
        };
        // The report is stored, also if the agent stops.
        let Ok((is_pending, is_replicated)) = handle.call_driver(poll_copy).await else { break };
        receipt.is_replicated = is_replicated;
        if is_replicated || Instant::now() >= end || (deadline.is_none() && !is_pending) {
            break;
        }
        let interval = if is_pending { COPY_POLL_INTERVAL } else { REPLICATION_POLL_INTERVAL };
        sleep_until(end.min(Instant::now() + interval)).await;
    }
    Ok((
        if receipt.is_replicated || deadline.is_none() { StatusCode::OK } else { StatusCode::ACCEPTED },
        receipt,
    ))
}
