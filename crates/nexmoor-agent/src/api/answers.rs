//! Reads, awaits and streams answers.
//!
//! Waits and streams keep no queue: they read the current answers after each change, so a slow client skips to
//! the newest.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{Stream, StreamExt, stream};
use nexmoor_core::{Answer, Reason, Round};
use utoipa_axum::routes;

use super::extract::compute_deadline;
use super::{ApiError, Routes};
use crate::DeviceName;
use crate::driver::Driver;
use crate::handle::AgentHandle;
use crate::types::{AnswerList, AnswerReport, BindingWaitOptions, ErrorReport, WaitOptions};

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_answers))
        .routes(routes!(get_answer))
        .routes(routes!(wait_for_answer))
        .routes(routes!(stream_answers))
        .routes(routes!(list_binding_answers))
        .routes(routes!(get_binding_answer))
        .routes(routes!(wait_for_binding_answer))
}

/// Reports a stage, given its current answer.
type Reporter = fn(&Driver, &Answer) -> AnswerReport;
type Stage = Result<Path<String>, PathRejection>;
type Reply<T> = Result<Json<T>, ApiError>;

pub(super) fn report_answer(driver: &Driver, answer: &Answer) -> AnswerReport {
    let mesh = driver.get_mesh();
    let last_settled =
        driver.agent.find_last_settled_answer(answer.stage_index).filter(|_| answer.reason.is_some());
    AnswerReport {
        last_settled: last_settled.map(|(mesh, settled)| Box::new(AnswerReport::from_answer(mesh, settled))),
        ..AnswerReport::from_answer(mesh, answer)
    }
}

pub(super) fn report_answers(driver: &Driver, report: Reporter) -> Vec<AnswerReport> {
    driver.agent.get_answers().iter().map(|answer| report(driver, answer)).collect()
}

/// Reports the stage of `current` in this cycle's binding round. Until that is known, the report has no value.
pub(super) fn report_binding_answer(driver: &Driver, current: &Answer) -> AnswerReport {
    let stage = &driver.get_mesh().get_manifest().workflow.stages[current.stage_index];
    if let Some(answer) = driver.agent.find_binding_answer(&stage.name) {
        return AnswerReport::from_answer(driver.agent.get_binding_mesh(), answer);
    }
    let reason = current.reason.filter(|reason| {
        matches!(reason, Reason::CatchingUp | Reason::MissingDevices | Reason::RoundOverdue)
    });
    let empty = Answer::new(current.stage_index, current.round, reason.or(Some(Reason::NoRound)));
    AnswerReport::from_answer(driver.get_mesh(), &Answer { missing: current.missing.clone(), ..empty })
}

/// Returns the current answer of the stage `name`.
fn find_answer<'a>(driver: &'a Driver, name: &str) -> Result<&'a Answer, ApiError> {
    let stages = &driver.get_mesh().get_manifest().workflow.stages;
    let answer = stages.iter().zip(driver.agent.get_answers()).find(|(stage, _)| stage.name == name);
    answer.map(|(_, answer)| answer).ok_or_else(|| {
        let names = stages.iter().map(|stage| stage.name.as_str()).collect::<Vec<_>>().join(", ");
        let message = format!("the workflow has no stage named {name}; expected one of {names}");
        ApiError::new(StatusCode::NOT_FOUND, "unknown_stage", message)
    })
}

async fn read_all_stages(handle: AgentHandle, report: Reporter) -> Reply<AnswerList> {
    let report_list = move |driver: &mut Driver| AnswerList {
        device: DeviceName::from_node(driver.get_mesh(), driver.get_node()),
        answers: report_answers(driver, report),
    };
    Ok(Json(handle.call_driver(report_list).await?))
}

async fn read_stage(handle: AgentHandle, stage: Stage, report: Reporter) -> Reply<AnswerReport> {
    let Path(stage) = stage?;
    handle.call_driver(move |driver| Ok(Json(report(driver, find_answer(driver, &stage)?)))).await?
}

/// Read the current answer of every stage.
#[utoipa::path(get, path = "/v1/answers", responses((status = 200, description = "The answers", body = AnswerList)))]
async fn list_answers(State(handle): State<AgentHandle>) -> Reply<AnswerList> {
    read_all_stages(handle, report_answer).await
}

/// Read the current answer of one stage.
#[utoipa::path(get, path = "/v1/answers/{stage}", params(("stage" = String, Path)), responses(
    (status = 200, description = "The answer, settled or partial", body = AnswerReport),
    (status = 404, description = "Unknown stage", body = ErrorReport),
))]
async fn get_answer(State(handle): State<AgentHandle>, stage: Stage) -> Reply<AnswerReport> {
    read_stage(handle, stage, report_answer).await
}

/// Wait for a settled answer of one stage.
#[utoipa::path(post, path = "/v1/answers/{stage}/wait", params(("stage" = String, Path), WaitOptions), responses(
    (status = 200, description = "A settled answer", body = AnswerReport),
    (status = "4XX", description = "Unknown stage or invalid option", body = ErrorReport),
    (status = 504, description = "Timed out; `answer` is the current answer", body = ErrorReport),
))]
async fn wait_for_answer(
    State(handle): State<AgentHandle>,
    stage: Stage,
    options: Result<Query<WaitOptions>, QueryRejection>,
) -> Reply<AnswerReport> {
    let (Path(stage), Query(WaitOptions { timeout_s, fresh, min_round })) = (stage?, options?);
    let deadline = compute_deadline(timeout_s)?;
    let name = stage.clone();
    let start_wait = move |driver: &mut Driver| {
        let earlier_round = driver.settled_rounds.get(&find_answer(driver, &name)?.stage_index).copied();
        driver.agent.request_round(driver.get_now());
        Ok::<_, ApiError>((earlier_round, fresh.then(|| driver.agent.request_fresh_round(driver.get_now()))))
    };
    let (earlier_round, token) = handle.call_driver(start_wait).await??;
    let mut first_round = token.is_none().then_some(Round(0));
    let read_answer = move |driver: &Driver| {
        first_round = first_round.or_else(|| driver.agent.get_fresh_round(token?));
        let current = find_answer(driver, &stage)?;
        // An answer that was settled during this call counts, even if the next round has already replaced it. One
        // that arrived after a newer input was never settled here.
        let settled_round = driver.settled_rounds.get(&current.stage_index).copied();
        let settled = driver.agent.get_last_settled_answer(current.stage_index).filter(|settled| {
            (current.reason.is_none()
                || (settled_round == Some(settled.round) && settled_round != earlier_round))
                && first_round.is_some_and(|first| settled.round >= first.max(Round(min_round)))
        });
        Ok((report_answer(driver, settled.unwrap_or(current)), settled.is_some()))
    };
    wait_until_accepted(handle, deadline, timeout_s, read_answer).await
}

/// Calls `read_answer` after each change. It returns an answer and whether that ends the wait.
async fn wait_until_accepted(
    mut handle: AgentHandle,
    deadline: tokio::time::Instant,
    timeout_s: f64,
    mut read_answer: impl FnMut(&Driver) -> Result<(AnswerReport, bool), ApiError> + Send + 'static,
) -> Reply<AnswerReport> {
    loop {
        let result;
        (result, read_answer) = handle.call_driver(move |driver| (read_answer(driver), read_answer)).await?;
        let (answer, is_accepted) = result?;
        if is_accepted {
            return Ok(Json(answer));
        }
        let Ok(result) = tokio::time::timeout_at(deadline, handle.wait_for_change()).await else {
            let cause = answer.explanation.as_deref().unwrap_or("The settled answer is of an earlier round.");
            let message = format!("stage {} did not settle within {timeout_s} s. {cause}", answer.stage);
            return Err(
                ApiError::new(StatusCode::GATEWAY_TIMEOUT, "wait_timeout", message).with_answer(answer)
            );
        };
        result?;
    }
}

/// Read every stage's answer in the binding round of the current cycle.
#[utoipa::path(get, path = "/v1/binding", responses((status = 200, description = "The answers", body = AnswerList)))]
async fn list_binding_answers(State(handle): State<AgentHandle>) -> Reply<AnswerList> {
    read_all_stages(handle, report_binding_answer).await
}

/// Read one stage's answer in the binding round of the current cycle.
#[utoipa::path(get, path = "/v1/binding/{stage}", params(("stage" = String, Path)), responses(
    (status = 200, description = "The answer; it is partial while that round is unknown", body = AnswerReport),
    (status = 404, description = "Unknown stage", body = ErrorReport),
))]
async fn get_binding_answer(State(handle): State<AgentHandle>, stage: Stage) -> Reply<AnswerReport> {
    read_stage(handle, stage, report_binding_answer).await
}

/// Wait for one stage's settled answer in the binding round of the cycle that is then current.
#[utoipa::path(post, path = "/v1/binding/{stage}/wait", params(("stage" = String, Path), BindingWaitOptions), responses(
    (status = 200, description = "A settled answer with `binding_cycle`", body = AnswerReport),
    (status = "4XX", description = "Unknown stage or invalid option", body = ErrorReport),
    (status = 504, description = "Timed out; `answer` is the current binding answer", body = ErrorReport),
))]
async fn wait_for_binding_answer(
    State(handle): State<AgentHandle>,
    stage: Stage,
    options: Result<Query<BindingWaitOptions>, QueryRejection>,
) -> Reply<AnswerReport> {
    let (Path(stage), Query(BindingWaitOptions { timeout_s, min_cycle })) = (stage?, options?);
    let read_answer = move |driver: &Driver| {
        let answer = report_binding_answer(driver, find_answer(driver, &stage)?);
        let is_accepted = answer.is_settled() && answer.binding_cycle >= Some(min_cycle);
        Ok((answer, is_accepted))
    };
    wait_until_accepted(handle, compute_deadline(timeout_s)?, timeout_s, read_answer).await
}

/// Stream answers as server-sent events named `answer`: every current answer, and then each change.
#[utoipa::path(get, path = "/v1/stream", responses(
    (status = 200, description = "The data of each event is an AnswerReport",
        content_type = "text/event-stream", body = String),
))]
async fn stream_answers(
    State(mut handle): State<AgentHandle>,
) -> Sse<impl Stream<Item = Result<Event, axum::Error>>> {
    handle.changes.mark_changed();
    let batches = stream::unfold((handle, Vec::new()), |(mut handle, sent_answers)| async move {
        handle.wait_for_change().await.ok()?;
        let answers = handle.call_driver(|driver| report_answers(driver, report_answer)).await.ok()?;
        let changed_answers = answers.iter().filter(|answer| !sent_answers.contains(*answer));
        let events: Vec<_> =
            changed_answers.map(|answer| Event::default().event("answer").json_data(answer)).collect();
        Some((stream::iter(events), (handle, answers)))
    });
    Sse::new(batches.flatten()).keep_alive(KeepAlive::default())
}
