//! Submits inputs, parameters and suspensions. A 202 follows the local write, and a 200 the decided round.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use nexmoor_core::Mesh;
use nexmoor_core::agent::{Receipt, Ticket};
use nexmoor_core::command::{OperatorCommand, format_key};
use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::input::{InputError, validate_input};
use nexmoor_core::manifest::InputField;
use serde_json::{Map, Value};
use tokio::time::Instant;
use utoipa_axum::routes;

use super::extract::{JsonBody, compute_deadline};
use super::{ApiError, Routes};
use crate::arrival::Arrival;
use crate::driver::Driver;
use crate::handle::{AgentHandle, Stopping};
use crate::submissions::WriteOutcome;
use crate::types::{
    ErrorReport, ParameterRequest, SubmissionOptions, SubmissionReceipt, SubmissionReport, SuspensionRequest,
};

pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Caps the default `timeout_s`, so that a plain HTTP client with a timeout of 30 s gets a reply.
const MAX_DEFAULT_TIMEOUT: Duration = Duration::from_secs(25);

type Options = Result<Query<SubmissionOptions>, QueryRejection>;
type Reply = Result<(StatusCode, Json<SubmissionReport>), ApiError>;

/// The OpenAPI description of every submission's replies.
#[derive(utoipa::IntoResponses)]
#[expect(dead_code)]
enum Responses {
    /// Acknowledged: a decided round holds it
    #[response(status = 200)]
    Acknowledged(SubmissionReport),
    /// Stored at this device, and not yet in a decided round
    #[response(status = 202)]
    Stored(SubmissionReport),
    /// Invalid or superseded; another value is in force
    #[response(status = "4XX")]
    Refused(ErrorReport),
    /// Not confirmed as durable
    #[response(status = "5XX")]
    Failed(ErrorReport),
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(submit_input, delete_input))
        .routes(routes!(submit_parameter))
        .routes(routes!(submit_suspension))
}

/// Submit this device's input, with one number for each field of the workflow.
#[utoipa::path(post, path = "/v1/input", request_body = std::collections::HashMap<String, f64>,
    params(SubmissionOptions), responses(Responses))]
async fn submit_input(
    State(handle): State<AgentHandle>,
    Extension(arrival): Extension<Arrival>,
    options: Options,
    body: Result<JsonBody<Map<String, Value>>, ApiError>,
) -> Reply {
    wait_for_receipt(handle, options, None, move |driver| {
        let result = body.and_then(|JsonBody(input)| {
            let values = order_input_values(&driver.get_mesh().get_manifest().workflow.inputs, &input)?;
            validate_input(driver.get_mesh(), driver.agent.get_node(), &values)?;
            let now = driver.get_now();
            Ok(driver.submissions.order_input(arrival, || driver.agent.submit_input(now, &values))?)
        });
        driver.submissions.record_input(result.as_ref().err().map(|error| error.get_report().error.as_str()));
        result
    })
    .await
}

/// Withdraw this device's input, so that the device does not contribute until its next one.
#[utoipa::path(delete, path = "/v1/input", params(SubmissionOptions), responses(Responses))]
async fn delete_input(
    State(handle): State<AgentHandle>,
    Extension(arrival): Extension<Arrival>,
    options: Options,
) -> Reply {
    wait_for_receipt(handle, options, None, move |driver| {
        driver.submissions.is_input_superseded = false;
        let now = driver.get_now();
        driver.submissions.order_input(arrival, || Ok(driver.agent.delete_input(now)))
    })
    .await
}

/// Replace the version `after_version` of a parameter for the whole mesh.
#[utoipa::path(post, path = "/v1/parameters", request_body = ParameterRequest, params(SubmissionOptions), responses(Responses))]
async fn submit_parameter(
    State(handle): State<AgentHandle>,
    options: Options,
    JsonBody(parameter): JsonBody<ParameterRequest>,
) -> Reply {
    submit_command(handle, options, parameter.into()).await
}

/// Replace the version `after_version` of the complete list of suspended devices.
#[utoipa::path(post, path = "/v1/suspension", request_body = SuspensionRequest, params(SubmissionOptions), responses(Responses))]
async fn submit_suspension(
    State(handle): State<AgentHandle>,
    options: Options,
    JsonBody(suspension): JsonBody<SuspensionRequest>,
) -> Reply {
    submit_command(handle, options, suspension.into()).await
}

async fn submit_command(handle: AgentHandle, options: Options, command: OperatorCommand) -> Reply {
    wait_for_receipt(handle, options, command.get_key().map(Into::into), move |driver| {
        refuse_during_rotation(driver, &command)?;
        driver.agent.submit_command(driver.get_now(), command).map_err(|error| match &error {
            InputError::UnknownParameter(name) => {
                let parameters = &driver.get_mesh().get_manifest().workflow.parameters;
                let names = Vec::from_iter(parameters.iter().map(|parameter| parameter.name.as_str()));
                let message = format!("{error}; its parameters are {names:?}");
                ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "unknown_parameter", message).with_field(name)
            }
            _ => error.into(),
        })
    })
    .await
}

/// Refuses a signature that is valid under only one of the running and the pending manifest. A former key
/// may be stolen, and a new one is not valid yet.
fn refuse_during_rotation(driver: &Driver, command: &OperatorCommand) -> Result<(), ApiError> {
    let is_valid = |mesh: &Mesh| command.verify_signature(mesh.get_manifest(), &SoftwareVerifier);
    if driver.fleet.get_pending_mesh().is_some_and(|pending| is_valid(pending) != is_valid(driver.get_mesh()))
    {
        let message = "the keys are being rotated; submit the value with the new key after the switch";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "busy", message));
    }
    Ok(())
}

async fn wait_for_receipt(
    mut handle: AgentHandle,
    options: Options,
    parameter_name: Option<String>,
    submit_value: impl FnOnce(&mut Driver) -> Result<Ticket, ApiError> + Send + 'static,
) -> Reply {
    let (start, deadline) = (Instant::now(), options?.timeout_s.map(compute_deadline).transpose()?);
    let is_waiting = deadline.is_none_or(|deadline| deadline > Instant::now());
    let start_submission = move |driver: &mut Driver| {
        let ticket = submit_value(driver)?;
        if is_waiting {
            driver.agent.request_round(driver.get_now());
        }
        Ok::<_, ApiError>((
            driver.submissions.watch_ticket(ticket),
            driver.agent.get_acknowledgment_timeout(),
            matches!(ticket, Ticket::Command(_)),
            matches!(ticket, Ticket::Input(_)) && driver.agent.is_history_lost(),
            driver.get_mesh().get_policy().input_replicas > 0,
        ))
    };
    let (mut receipts, default_timeout, is_command, needs_decision, has_replicas) =
        handle.call_driver(start_submission).await??;
    let deadline = deadline.unwrap_or(start + default_timeout.min(MAX_DEFAULT_TIMEOUT));
    let Ok(write) = tokio::time::timeout(WRITE_TIMEOUT, receipts.write).await else {
        let message =
            format!("the write did not finish within {WRITE_TIMEOUT:?}; the value may still be stored");
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message));
    };
    let write = write.map_err(|_| Stopping)?;
    if !has_replicas {
        // The driver's thread sends a local acknowledgment just after the outcome of the write, and before it serves this call.
        _ = handle.call_driver(|_| ()).await;
    }
    let receipt = match write == WriteOutcome::Stored {
        false => Receipt::WriteFailed,
        // An expired timer would still wait for the runtime's next tick.
        true if deadline <= Instant::now() => receipts.decision.try_recv().unwrap_or(Receipt::Stored),
        true => tokio::select! {
            biased;
            Ok(receipt) = receipts.decision => receipt,
            () = tokio::time::sleep_until(deadline) => Receipt::Stored,
            () = handle.wait_for_shutdown() => Receipt::Stored,
        },
    };
    if needs_decision && receipt == Receipt::Stored {
        if handle.call_driver(|driver| driver.agent.get_log_id()).await?.is_none() {
            let message = "the mesh has not been started, or this device has not heard of it; run `nexmoor start` if the \
                           mesh is new. Then submit the input again, since a restart of the agent could discard it";
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_started", message));
        }
        let message = "the data directory was empty or damaged, and no round has confirmed this device since; the input \
                       counts unless the agent restarts before that round, so submit it again";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "disk_unconfirmed", message));
    }
    handle.reply_counts[receipt as usize].fetch_add(1, Ordering::Relaxed);
    let (status, receipt, message) = match receipt {
        Receipt::Acknowledged => {
            (StatusCode::OK, SubmissionReceipt::Acknowledged, "saved; a decided round holds it")
        }
        Receipt::Stored if is_command => (
            StatusCode::ACCEPTED,
            SubmissionReceipt::Stored,
            "stored at this device and not yet acknowledged; a round takes it unless the value changes first, which this \
             device's status would report",
        ),
        Receipt::Stored => (
            StatusCode::ACCEPTED,
            SubmissionReceipt::Stored,
            "stored at this device and not yet acknowledged; the next round that reaches the device counts it",
        ),
        Receipt::Superseded => {
            let name = format_key(parameter_name.as_deref());
            let message = format!(
                "{name} was changed by another command or by a new manifest, so this command is superseded; check the \
                 value with `nexmoor status`, and sign the command again"
            );
            return Err(ApiError::new(StatusCode::CONFLICT, "stale_version", message).with_field(name));
        }
        Receipt::WriteFailed => {
            let cause = handle.call_driver(|driver| driver.storage.write_error.clone()).await?;
            let cause = cause.as_deref().unwrap_or("transient error");
            if write == WriteOutcome::Uncertain {
                let message = format!(
                    "the write has failed and could not be undone ({cause}); the value may count after a restart"
                );
                return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_uncertain", message));
            }
            let message = format!("the data directory cannot be written ({cause}); the previous value stays");
            return Err(ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "write_failed", message));
        }
    };
    Ok((status, Json(SubmissionReport { receipt, message: message.into() })))
}

/// Returns the values of `input` in the order of `fields`.
fn order_input_values(fields: &[InputField], input: &Map<String, Value>) -> Result<Vec<f64>, ApiError> {
    let build_error = |code, name: &str, problem: &str| {
        let names = fields.iter().map(|field| field.name.as_str()).collect::<Vec<_>>().join(", ");
        let message = format!("{name} {problem}; an input has one number for each of: {names}");
        ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, code, message).with_field(name)
    };
    if let Some(name) = input.keys().find(|name| fields.iter().all(|field| field.name != **name)) {
        return Err(build_error("unknown_field", name, "is not an input field"));
    }
    let get_value = |InputField { name, minimum, maximum, .. }: &InputField| {
        let value = input.get(name).ok_or_else(|| build_error("missing_field", name, "is missing"))?;
        value.as_f64().ok_or_else(|| {
            let is_percent = value.as_str().is_some_and(|text| text.contains('%'));
            let hint = if is_percent { " (divide a value in percent by 100)" } else { "" };
            build_error(
                "not_a_number",
                name,
                &format!("is {value}, not a number from {minimum} to {maximum}{hint}"),
            )
        })
    };
    fields.iter().map(get_value).collect()
}

impl From<InputError> for ApiError {
    fn from(error: InputError) -> Self {
        const INVALID: StatusCode = StatusCode::UNPROCESSABLE_ENTITY;
        let message = error.to_string();
        match &error {
            InputError::Repeater => Self::new(StatusCode::CONFLICT, "repeater", error.to_string()),
            InputError::OutOfRange { field, value, minimum: 0.0, maximum: 1.0 }
                if (1.0..=100.0).contains(value) =>
            {
                let message = format!("{message}. If {value} is in percent, divide it by 100");
                Self::new(INVALID, "out_of_range", message).with_field(field)
            }
            InputError::OutOfRange { field, .. } | InputError::ExceedsField { field, .. } => {
                Self::new(INVALID, "out_of_range", message).with_field(field)
            }
            InputError::NoMean { field, .. } => {
                Self::new(INVALID, "unknown_field", message).with_field(field)
            }
            InputError::SuspensionTooLarge => {
                Self::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message)
            }
            InputError::FieldCount { .. } => Self::new(INVALID, "missing_field", message),
            InputError::UnknownParameter(name) => {
                Self::new(INVALID, "unknown_parameter", message).with_field(name)
            }
            InputError::BadSignature(name) => {
                Self::new(StatusCode::FORBIDDEN, "bad_signature", message).with_field(name)
            }
            InputError::CommandPending(name) => {
                Self::new(StatusCode::CONFLICT, "command_pending", message).with_field(name)
            }
            InputError::OtherLog(name) => {
                Self::new(StatusCode::CONFLICT, "other_log", message).with_field(name)
            }
            InputError::NotStarted => Self::new(StatusCode::SERVICE_UNAVAILABLE, "not_started", message),
            InputError::StaleVersion { name, .. } => {
                Self::new(StatusCode::CONFLICT, "stale_version", message).with_field(name)
            }
        }
    }
}
