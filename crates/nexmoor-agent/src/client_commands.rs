//! Signs operator commands for the version that an agent reports.
//!
//! A refused command is never signed again, since the one that has superseded it may be later than the call.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nexmoor_core::LogId;
use nexmoor_core::command::{Assignment, OperatorCommand, format_ignored_input, format_key};
use nexmoor_core::crypto::SigningKey;

use crate::types::{AssignmentReport, OperatorReport, StatusReport, SubmissionReport};
use crate::{Client, ClientError, DeviceName};

/// The least time to wait for the decision that a new command has to follow.
const MIN_DECISION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What to sign for the values that an epoch has made unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueRecovery {
    /// The [values before the epoch](crate::types::OperatorReport::values_before_epoch).
    Keep,
    /// The defaults, and an empty list of suspended devices.
    Reset,
}

fn parse_log_id(status: &StatusReport) -> Result<LogId, ClientError> {
    status.log_id.as_ref().and_then(|text| text.parse().ok()).ok_or(ClientError::NotStarted)
}

/// Returns the value of `name` before the epoch, unless a later command or plan has asked for another.
fn select_former_value(report: &OperatorReport, name: Option<&str>) -> Result<Assignment, ClientError> {
    let has_name = |value: &&AssignmentReport| value.get_key() == name;
    let former = (report.values_before_epoch.iter().find(has_name))
        .ok_or_else(|| ClientError::NoFormerValue(format_key(name).into()))?;
    let cause = match report.refused_commands.iter().find(has_name).filter(|refused| *refused != former) {
        Some(refused) => format!("a command that no round has taken asks for {refused}"),
        None if report.changed_defaults.iter().any(|changed| Some(changed.as_str()) == name) => {
            "it would override a default that the plan has changed".into()
        }
        None => return Ok(former.clone().into()),
    };
    Err(ClientError::OutdatedFormerValue { former: former.to_string(), cause })
}

impl Client {
    /// Signs the result of `build_assignment` as the successor of the decided value of `name`. It first waits for a pending
    /// command or a log migration that changes that value. If the mesh does not decide that command, the result replaces it.
    async fn sign_command(
        &self,
        key: &SigningKey,
        name: Option<&str>,
        build_assignment: impl Fn(&StatusReport) -> Result<Assignment, ClientError>,
    ) -> Result<OperatorCommand, ClientError> {
        let start = Instant::now();
        loop {
            let status = self.get_status().await?;
            let (log_id, assignment) = (parse_log_id(&status), build_assignment(&status)?);
            let elapsed = start.elapsed();
            let has_waited =
                |timeout_s| elapsed >= MIN_DECISION_TIMEOUT && Some(elapsed.as_secs_f64()) >= timeout_s;
            let is_expired =
                has_waited(self.get_acknowledgment_timeout_s().or(status.acknowledgment_timeout_s));
            // A round that is under way would decide the pending command, and refuse its correction.
            let is_stalled = has_waited(
                status.acknowledgment_timeout_s.filter(|_| status.is_in_contact && !status.is_log_stalled),
            );
            let revision = match status.operator.find_pending_command(name) {
                None => Some(0),
                Some(pending) if Assignment::from(pending.assignment.clone()) == assignment => {
                    Some(pending.revision)
                }
                Some(pending) => pending.revision.checked_add(1).filter(|_| is_stalled),
            };
            if let (Ok(log_id), Some(version), Some(revision)) =
                (&log_id, status.operator.find_version(name), revision)
            {
                return Ok(OperatorCommand::sign_revision(key, *log_id, version, revision, assignment));
            }
            if is_expired || (log_id.is_err() && has_waited(None)) {
                return Err(log_id.err().unwrap_or(ClientError::Undecided(format_key(name).into())));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn assign_parameter(
        &self,
        key: &SigningKey,
        name: &str,
        value: Option<f64>,
    ) -> Result<SubmissionReport, ClientError> {
        let assignment = Assignment::Parameter(name.into(), value);
        let command = self.sign_command(key, Some(name), |_| Ok(assignment.clone())).await?;
        self.submit_command(command).await
    }

    /// Replaces the decided value of a parameter. It is refused if a round has changed that value in the meantime.
    pub async fn set_parameter(
        &self,
        key: &SigningKey,
        name: &str,
        value: f64,
    ) -> Result<SubmissionReport, ClientError> {
        self.assign_parameter(key, name, Some(value)).await
    }

    /// As [`Self::set_parameter`], so that the workflow's default applies again.
    pub async fn reset_parameter(
        &self,
        key: &SigningKey,
        name: &str,
    ) -> Result<SubmissionReport, ClientError> {
        self.assign_parameter(key, name, None).await
    }

    /// Replaces the decided list of suspended devices by `devices`. An item `DEVICE:FIELD` ignores only that input.
    pub async fn set_suspension(
        &self,
        key: &SigningKey,
        devices: &[String],
    ) -> Result<SubmissionReport, ClientError> {
        let known_names =
            BTreeSet::from_iter(self.get_mesh().await?.devices.into_iter().map(|device| device.name.0));
        let has_device =
            |item: &str| item.rsplit_once(':').is_some_and(|(name, _)| known_names.contains(name));
        if let Some(name) = devices.iter().find(|name| !known_names.contains(*name) && !has_device(name)) {
            return Err(ClientError::UnknownDevice(name.clone()));
        }
        let command = self.sign_command(key, None, |_| Ok(Assignment::Suspension(devices.into()))).await?;
        self.submit_command(command).await
    }

    /// Makes `device` submit the mean in place of its input `field`, or without `is_ignored` its own readings again.
    pub async fn set_input_ignored(
        &self,
        key: &SigningKey,
        device: &str,
        field: &str,
        is_ignored: bool,
    ) -> Result<SubmissionReport, ClientError> {
        if !self.get_mesh().await?.devices.iter().any(|other| other.name.0 == device) {
            return Err(ClientError::UnknownDevice(device.into()));
        }
        let item = format_ignored_input(device, field);
        let edit_list = |_, items: &[DeviceName]| {
            let others = items.iter().map(ToString::to_string).filter(|other| *other != item);
            others.chain(is_ignored.then(|| item.clone())).collect()
        };
        Ok(self.update_suspension(key, edit_list).await?.0)
    }

    /// Replaces the decided list of suspended devices by the result of `edit_list`, and returns that too. That function
    /// gets the manifest version and the list, which is the pending one if there is any. It is refused if a round has decided a list that `edit_list` did not get.
    pub async fn update_suspension(
        &self,
        key: &SigningKey,
        edit_list: impl Fn(u32, &[DeviceName]) -> Vec<String>,
    ) -> Result<(SubmissionReport, Vec<String>), ClientError> {
        let build_list = |status: &StatusReport| {
            let latest = match status.operator.find_pending_command(None).map(|pending| &pending.assignment) {
                Some(AssignmentReport::Suspension { devices }) => devices,
                _ => status.operator.decided_suspension.as_ref().ok_or(ClientError::UnknownSuspension)?,
            };
            Ok(Assignment::Suspension(edit_list(status.manifest_version, latest)))
        };
        let command = self.sign_command(key, None, build_list).await?;
        let devices = match &command.assignment {
            Assignment::Suspension(devices) => devices.clone(),
            Assignment::Parameter(..) => Vec::new(),
        };
        Ok((self.submit_command(command).await?, devices))
    }

    /// Signs every value that an epoch has made unknown, apart from those with a pending command, and returns what it
    /// has signed. The agent stores them, and the next round takes them.
    ///
    /// It fails with [`ClientError::Undecided`] until the agent holds the epoch's first decision.
    pub async fn recover_values(
        &self,
        key: &SigningKey,
        recovery: ValueRecovery,
    ) -> Result<Vec<AssignmentReport>, ClientError> {
        let status = self.get_status().await?;
        let (log_id, mut commands) = (parse_log_id(&status)?, Vec::new());
        for name in status.operator.list_unknown_keys() {
            if status.operator.find_pending_command(name).is_some() {
                continue;
            }
            let version = status
                .operator
                .find_version(name)
                .ok_or_else(|| ClientError::Undecided(format_key(name).into()))?;
            let assignment = match recovery {
                ValueRecovery::Reset => Assignment::create_default(name),
                ValueRecovery::Keep => select_former_value(&status.operator, name)?,
            };
            commands.push(OperatorCommand::sign(key, log_id, version, assignment));
        }
        let client = self.clone().with_acknowledgment_timeout(Duration::ZERO);
        for command in &commands {
            client.submit_command(command.clone()).await?;
        }
        Ok(commands.into_iter().map(|command| command.assignment.into()).collect())
    }
}
