//! The clients that submit a scenario's inputs and parameters through the HTTP API, and record what they see.
//!
//! A client has one request in flight and no timeout, so an agent never handles an older input after a newer one.
//! It stops waiting for an acknowledgment when the cycle ends or its next input is due. A later acknowledgment in
//! that cycle covers that input too.

use std::time::Duration;

use nexmoor_agent::types::{SubmissionReceipt, SubmissionReport, WaitOptions};
use nexmoor_agent::{Client, ClientError};
use nexmoor_core::crypto::SigningKey;

use super::handle::{Device, Shared};
use super::{ClusterError, ProcessState, describe_path};
use crate::history::{HistoryEvent, InputEvent, ParameterEvent};
use crate::workload::{InputSubmission, ParameterSubmission, SuspensionSubmission};

/// An input is skipped once the next has been due for this long, as after a pause or behind a slow disk.
const MAX_BACKLOG_S: f64 = 1.0;
const RETRY_INTERVAL_S: f64 = 0.1;
const SERVICE_UNAVAILABLE: u16 = 503;
/// The agent had missed a change of the value, so the operator signs the command again.
const CONFLICT: u16 = 409;

/// Waits for `at_s`, and then until the agent of `device` runs. Returns false if the cluster stops, or if the agent
/// is stopped from then until `deadline_s`.
async fn wait_for_agent(shared: &Shared, device: &Device, at_s: f64, deadline_s: f64) -> bool {
    let mut receiver = device.process.subscribe();
    let wait_until_running = async {
        shared.sleep_until(at_s).await;
        if receiver.borrow().0 == ProcessState::Running {
            return true;
        }
        tokio::select! {
            biased;
            _ = receiver.wait_for(|(state, _)| *state == ProcessState::Running) => shared.get_time_s() < deadline_s,
            () = shared.sleep_until(deadline_s) => false,
        }
    };
    tokio::select! {
        biased;
        () = shared.wait_for_stop() => false,
        is_running = wait_until_running => is_running,
    }
}

fn compute_cycle_end_s(shared: &Shared, time_s: f64) -> f64 {
    let period_s = shared.mesh.get_policy().period.as_secs_f64();
    ((time_s / period_s).floor() + 1.0) * period_s
}

/// Returns a client that waits for an acknowledgment until `deadline_s`.
fn build_client(shared: &Shared, device: &Device, deadline_s: f64) -> Client {
    let timeout_s = (deadline_s - shared.get_time_s()).clamp(0.0, WaitOptions::MAX_TIMEOUT_S);
    device.client.clone().with_acknowledgment_timeout(Duration::from_secs_f64(timeout_s))
}

fn has_reply(result: &Result<SubmissionReport, ClientError>) -> bool {
    !matches!(
        result,
        Err(ClientError::NoReply { .. }
            | ClientError::Undecided(_)
            | ClientError::NotStarted
            | ClientError::Refused { status: SERVICE_UNAVAILABLE | CONFLICT, .. })
    )
}

/// Records the submissions of one input or one parameter.
///
/// Each is first written as unanswered, since a round may count it long before any reply, or after the launcher died.
struct Recorder<'a> {
    shared: &'a Shared,
    /// The stored submissions that a later acknowledgment may cover, each with its submission time.
    stored: Vec<(f64, HistoryEvent)>,
}

impl Recorder<'_> {
    async fn append_events(&self, events: &[HistoryEvent]) -> Result<(), ClusterError> {
        let Shared { history, format, setup, .. } = self.shared;
        let write_events = async {
            history.append_events(format, events)?;
            let history = history.clone();
            if setup.syncs_history {
                tokio::task::spawn_blocking(move || history.sync_events()).await?
            } else {
                Ok(())
            }
        };
        write_events.await.map_err(describe_path(&setup.history_path))
    }

    /// Sends `request` and records it. Returns whether the agent replied.
    async fn record_submission(
        &mut self,
        request: impl Future<Output = Result<SubmissionReport, ClientError>>,
        build_event: impl Fn(f64) -> HistoryEvent,
    ) -> Result<bool, ClusterError> {
        let submit_s = self.shared.get_time_s();
        self.append_events(&[build_event(submit_s)]).await?;
        let (result, reply_s) = (request.await, self.shared.get_time_s());
        self.stored.retain(|(submit_s, _)| reply_s <= compute_cycle_end_s(self.shared, *submit_s));
        let Ok(report) = &result else { return Ok(has_reply(&result)) };
        self.stored.push((submit_s, build_event(submit_s)));
        if report.receipt == SubmissionReceipt::Acknowledged {
            let mut events: Vec<_> = self.stored.drain(..).map(|(_, event)| event).collect();
            for event in &mut events {
                if let HistoryEvent::Input(InputEvent { ack_s, .. })
                | HistoryEvent::Parameter(ParameterEvent { ack_s, .. }) = event
                {
                    *ack_s = Some(reply_s);
                }
            }
            self.append_events(&events).await?;
        }
        Ok(true)
    }
}

/// Submits one device's inputs. The last of a cycle is retried until it gets a reply or the next input is due.
pub(super) async fn submit_inputs(
    shared: &Shared,
    device: &Device,
    inputs: Vec<InputSubmission>,
) -> Result<(), ClusterError> {
    let fields = &shared.mesh.get_manifest().workflow.inputs;
    let mut recorder = Recorder { shared, stored: Vec::new() };
    for (index, input) in inputs.iter().enumerate() {
        let next_s = inputs.get(index + 1).map_or(f64::INFINITY, |next| next.at_s);
        let deadline_s = if input.is_retried { next_s } else { input.at_s };
        let names = fields.iter().map(|field| field.name.clone());
        let body: serde_json::Map<_, _> =
            names.zip(input.values.iter().map(|value| (*value).into())).collect();
        let build_event = |submit_s| {
            HistoryEvent::Input(InputEvent {
                node: device.node,
                submit_s,
                ack_s: None,
                input: input.values.clone(),
            })
        };
        let mut at_s = input.at_s;
        while shared.get_time_s() < next_s + MAX_BACKLOG_S
            && wait_for_agent(shared, device, at_s, deadline_s).await
        {
            let client =
                build_client(shared, device, next_s.min(compute_cycle_end_s(shared, shared.get_time_s())));
            let has_reply = recorder.record_submission(client.submit_input(&body), build_event).await?;
            at_s = shared.get_time_s() + RETRY_INTERVAL_S;
            if has_reply || at_s >= deadline_s {
                break;
            }
        }
    }
    Ok(())
}

/// Submits one parameter, and retries until it gets a reply or its cycle ends.
pub(super) async fn submit_parameter(
    shared: &Shared,
    device: &Device,
    operator_key: &SigningKey,
    submission: ParameterSubmission,
) -> Result<(), ClusterError> {
    let ParameterSubmission { mut at_s, parameter_index, value, .. } = submission;
    let name = &shared.mesh.get_manifest().workflow.parameters[parameter_index].name;
    let deadline_s = at_s + shared.mesh.get_policy().period.as_secs_f64();
    let build_event =
        |submit_s| HistoryEvent::Parameter(ParameterEvent { parameter_index, submit_s, ack_s: None, value });
    let mut recorder = Recorder { shared, stored: Vec::new() };
    while shared.get_time_s() < deadline_s
        && wait_for_agent(shared, device, at_s, deadline_s).await
        && !recorder
            .record_submission(
                build_client(shared, device, deadline_s).set_parameter(operator_key, name, value),
                build_event,
            )
            .await?
    {
        at_s = shared.get_time_s() + RETRY_INTERVAL_S;
    }
    Ok(())
}

/// Submits one list of suspended devices, and retries until it gets a reply or the next list is due at `deadline_s`.
pub(super) async fn submit_suspension(
    shared: &Shared,
    device: &Device,
    operator_key: &SigningKey,
    submission: SuspensionSubmission,
    deadline_s: f64,
) {
    let SuspensionSubmission { mut at_s, devices, .. } = submission;
    while shared.get_time_s() < deadline_s
        && wait_for_agent(shared, device, at_s, deadline_s).await
        && !has_reply(&build_client(shared, device, deadline_s).set_suspension(operator_key, &devices).await)
    {
        at_s = shared.get_time_s() + RETRY_INTERVAL_S;
    }
}
