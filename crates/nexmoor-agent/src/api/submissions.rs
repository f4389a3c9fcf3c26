//! Submits inputs and parameters. A 2xx reply is sent only after the value is durable.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use nexmoor_core::Mesh;
use nexmoor_core::agent::{Receipt, Ticket};
use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::input::{InputError, SignedParameter};
use nexmoor_core::manifest::InputField;
use serde_json::{Map, Value};
use utoipa_axum::routes;

use super::extract::JsonBody;
use super::{ApiError, Routes};
use crate::driver::Driver;
use crate::handle::{AgentHandle, Stopping};
use crate::types::{ErrorReport, ParameterRequest, SubmissionReceipt, SubmissionReport};

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

type Reply = Result<(StatusCode, Json<SubmissionReport>), ApiError>;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(submit_input)).routes(routes!(submit_parameter))
}

/// Submit this device's input, with one number for each field of the workflow.
#[utoipa::path(post, path = "/v1/input", request_body = std::collections::HashMap<String, f64>, responses(
    (status = 200, description = "Durable and acknowledged", body = SubmissionReport),
    (status = 202, description = "Durable, but the device is out of contact", body = SubmissionReport),
    (status = "4XX", description = "Invalid; the previous input stays", body = ErrorReport),
    (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
))]
async fn submit_input(
    State(handle): State<AgentHandle>,
    JsonBody(input): JsonBody<Map<String, Value>>,
) -> Reply {
    wait_for_receipt(&handle, move |driver| {
        let values = order_input_values(&driver.get_mesh().get_manifest().workflow.inputs, &input)?;
        Ok(driver.agent.submit_input(driver.get_now(), &values)?)
    })
    .await
}

/// Submit an operator-signed parameter for the whole mesh.
#[utoipa::path(post, path = "/v1/parameters", request_body = ParameterRequest, responses(
    (status = 200, description = "Durable and acknowledged", body = SubmissionReport),
    (status = 202, description = "Durable, but the device is out of contact", body = SubmissionReport),
    (status = "4XX", description = "Invalid; the previous value stays", body = ErrorReport),
    (status = "5XX", description = "Not confirmed as durable", body = ErrorReport),
))]
async fn submit_parameter(
    State(handle): State<AgentHandle>,
    JsonBody(parameter): JsonBody<ParameterRequest>,
) -> Reply {
    wait_for_receipt(&handle, move |driver| {
        let parameter = SignedParameter::from(parameter);
        refuse_during_rotation(driver, &parameter)?;
        Ok(driver.agent.submit_parameter(driver.get_now(), parameter)?)
    })
    .await
}

/// Refuses a parameter whose key is valid under only one of the running and the pending manifest. The switch would
/// drop a value of the former key after its acknowledgment.
fn refuse_during_rotation(driver: &Driver, parameter: &SignedParameter) -> Result<(), ApiError> {
    let digest = SignedParameter::compute_digest(&parameter.name, parameter.version, parameter.value);
    let is_valid = |mesh: &Mesh| {
        mesh.get_manifest().verify_daily_signature(digest, &parameter.signature, &SoftwareVerifier)
    };
    if driver.fleet.get_pending_mesh().is_some_and(|pending| is_valid(pending) != is_valid(driver.get_mesh()))
    {
        let message = "the keys are being rotated; submit the parameter with the new key after the switch";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "busy", message));
    }
    Ok(())
}

async fn wait_for_receipt(
    handle: &AgentHandle,
    submit_value: impl FnOnce(&mut Driver) -> Result<Ticket, ApiError> + Send + 'static,
) -> Reply {
    let receiver = handle
        .call_driver(|driver| submit_value(driver).map(|ticket| driver.watch_submission(ticket)))
        .await??;
    let Ok(receipt) = tokio::time::timeout(WRITE_TIMEOUT, receiver).await else {
        let message =
            format!("the write did not finish within {WRITE_TIMEOUT:?}; the value may still be stored");
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "write_timeout", message));
    };
    let (status, receipt, message) = match receipt.map_err(|_| Stopping)? {
        Receipt::Acknowledged => (
            StatusCode::OK,
            SubmissionReceipt::Acknowledged,
            "saved; every round that begins from now on reflects it",
        ),
        Receipt::Stored => (
            StatusCode::ACCEPTED,
            SubmissionReceipt::Stored,
            "saved, but the device is out of contact, so it counts only once contact returns",
        ),
        Receipt::WriteFailed => {
            let cause = handle.call_driver(|driver| driver.storage.write_error.clone()).await?;
            let cause = cause.as_deref().unwrap_or("transient error");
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
            InputError::OutOfRange { field, value, minimum: 0.0, maximum: 1.0 }
                if (1.0..=100.0).contains(value) =>
            {
                let message = format!("{message}. If {value} is in percent, divide it by 100");
                Self::new(INVALID, "out_of_range", message).with_field(field)
            }
            InputError::OutOfRange { field, .. } | InputError::ExceedsField { field, .. } => {
                Self::new(INVALID, "out_of_range", message).with_field(field)
            }
            InputError::FieldCount { .. } | InputError::SuspensionTooLarge => {
                Self::new(INVALID, "missing_field", message)
            }
            InputError::UnknownParameter(name) => {
                Self::new(INVALID, "unknown_parameter", message).with_field(name)
            }
            InputError::BadSignature(name) => {
                Self::new(StatusCode::FORBIDDEN, "bad_signature", message).with_field(name)
            }
            InputError::StaleParameter { name, .. } => {
                Self::new(StatusCode::CONFLICT, "stale_version", message).with_field(name)
            }
        }
    }
}
