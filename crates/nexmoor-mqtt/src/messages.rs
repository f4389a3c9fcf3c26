//! The topics and payloads. Subscribers depend on them, so a release may only add topics and fields.

use std::collections::BTreeMap;

use nexmoor_core::manifest::Workflow;
use nexmoor_ledger::{
    BilledCycle, CycleExplanation, CycleOutcome, CycleRow, DeviceRow, DeviceState, FleetHealth, InputState,
    Volumes, format_time, is_input_stale,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Map, Value, json};

use crate::MqttError;

const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
const MAX_PREFIX_BYTES: usize = 256;

pub(crate) struct Message {
    pub topic: String,
    pub payload: String,
    pub is_retained: bool,
}

impl Message {
    /// Returns the size of its packet without the headers.
    pub fn count_bytes(&self) -> usize {
        self.topic.len() + self.payload.len()
    }
}

/// Returns `name` as exactly one non-empty topic level without wildcards. Different names give different levels.
fn escape_name(name: &str) -> String {
    if name.is_empty() { "%".into() } else { utf8_percent_encode(name, ESCAPED_CHARACTERS).to_string() }
}

fn list_problems(workflow: &Workflow, cycle: u64, device: &DeviceRow) -> Vec<Value> {
    let is_stale =
        device.input_age_s.is_some_and(|age_s| is_input_stale(&workflow.policy, cycle, age_s as f64));
    let input_problem = match device.input_state {
        InputState::None => Some("no_input"),
        InputState::Repeater => None,
        InputState::Expired => Some("expired_input"),
        InputState::Dropped => Some("dropped_input"),
        InputState::Counted => is_stale.then_some("stale_input"),
    };
    let state_problem = (device.state != DeviceState::Settled).then(|| json!(device.state));
    state_problem.into_iter().chain(input_problem.map(Value::from)).collect()
}

fn build_result(workflow: &Workflow, row: &CycleRow, device: &DeviceRow) -> Value {
    let inputs =
        workflow.inputs.iter().zip(&device.input).map(|(field, value)| (field.name.clone(), json!(value)));
    let values = workflow.stages.iter().zip(&device.values).map(|(stage, elements)| {
        let value = if let Some([scalar]) = elements.as_deref() { json!(scalar) } else { json!(elements) };
        (stage.name.clone(), value)
    });
    json!({
        "cycle": row.cycle, "start_utc": format_time(row.start_unix_s), "round": row.round,
        "device": device.device, "farm": device.farm,
        "state": device.state, "reason": device.reason, "problems": list_problems(workflow, row.cycle, device),
        "input": Map::from_iter(inputs), "input_age_s": device.input_age_s,
        "values": Map::from_iter(values),
    })
}

fn build_summary(workflow: &Workflow, cycle: &BilledCycle, outcome: CycleOutcome) -> Value {
    let BilledCycle { row, devices, .. } = cycle;
    let parameters = workflow
        .parameters
        .iter()
        .zip(&row.parameters)
        .map(|(field, value)| (field.name.clone(), json!(value)));
    json!({
        "cycle": row.cycle, "start_utc": format_time(row.start_unix_s), "round": row.round,
        "manifest_version": row.manifest_version, "duration_s": row.duration_s, "outcome": outcome,
        "parameters": Map::from_iter(parameters),
        "device_count": devices.len(),
        "settled_count": devices.iter().filter(|device| device.state == DeviceState::Settled).count(),
        "allocated": devices.iter().map(|device| device.volumes.allocated).sum::<f64>(),
    })
}

fn build_problem_list(workflow: &Workflow, cycle: &BilledCycle) -> Value {
    let devices = Vec::from_iter(cycle.devices.iter().filter_map(|device| {
        let problems = Some(list_problems(workflow, cycle.row.cycle, device)).filter(|problems| !problems.is_empty())?;
        Some(json!({"device": device.device, "farm": device.farm, "problems": problems, "reason": device.reason}))
    }));
    json!({
        "cycle": cycle.row.cycle, "start_utc": format_time(cycle.row.start_unix_s),
        "device_count": devices.len(), "devices": devices,
    })
}

/// Builds the messages under one topic prefix.
pub(crate) struct MessageBuilder {
    prefix: String,
}

impl MessageBuilder {
    pub fn new(prefix: String) -> Result<Self, MqttError> {
        if prefix.len() > MAX_PREFIX_BYTES
            || prefix.starts_with('$')
            || prefix.split('/').any(str::is_empty)
            || prefix.contains(|character: char| character.is_control() || "+#".contains(character))
        {
            return Err(MqttError::InvalidOption(format!(
                "invalid --prefix {prefix:?}: expected up to {MAX_PREFIX_BYTES} bytes without an empty level, a leading $, \
                 a wildcard or a control character"
            )));
        }
        Ok(Self { prefix })
    }

    fn build_device_topic(&self, device: &str, farm: &str, last_level: &str) -> String {
        format!("{}/farms/{}/devices/{}/{last_level}", self.prefix, escape_name(farm), escape_name(device))
    }

    pub fn build_result_topic(&self, device: &DeviceRow) -> String {
        self.build_device_topic(&device.device, &device.farm, "result")
    }

    pub fn build_status(&self, state: &str) -> Message {
        let payload = json!({"state": state}).to_string();
        Message { topic: format!("{}/status", self.prefix), payload, is_retained: true }
    }

    /// Returns the problems that the devices report, the faulty and unknown links, and the number of devices with each release. It has
    /// no times, so it changes only with those.
    pub fn build_health(&self, health: &FleetHealth) -> Message {
        let links =
            Vec::from_iter(health.list_faulty_links().into_iter().map(
                |link| json!({"node_a": link.node_a, "node_b": link.node_b, "condition": link.condition}),
            ));
        let mut releases = BTreeMap::<_, usize>::new();
        health.reports.iter().flatten().for_each(|report| *releases.entry(&report.release).or_default() += 1);
        let payload = json!({
            "devices": health.list_device_problems(), "links": links, "releases": releases,
            "unknown_link_count": health.list_links().iter().filter(|link| link.reported_unix_s.is_none()).count(),
        });
        Message { topic: format!("{}/health", self.prefix), payload: payload.to_string(), is_retained: true }
    }

    pub fn build_explanation(&self, explanation: &CycleExplanation) -> Message {
        let payload = json!({
            "cycle": explanation.cycle, "start_utc": format_time(explanation.start_unix_s),
            "duration_s": explanation.duration_s, "outcome": explanation.outcome,
            "is_late": explanation.is_late, "cause": explanation.cause,
        });
        Message {
            topic: format!("{}/explanation", self.prefix),
            payload: payload.to_string(),
            is_retained: true,
        }
    }

    pub fn build_delivery(
        &self,
        cycle: u64,
        start_unix_s: f64,
        [device, farm]: [&str; 2],
        volumes: &Volumes,
    ) -> Message {
        let payload = json!({
            "cycle": cycle, "start_utc": format_time(start_unix_s), "device": device, "farm": farm,
            "allocated": volumes.allocated, "released": volumes.released,
            "delivered": volumes.delivered, "unconfirmed": volumes.unconfirmed,
        });
        let topic = self.build_device_topic(device, farm, "delivery");
        Message { topic, payload: payload.to_string(), is_retained: false }
    }

    /// Returns the results, the problems and then the summary of `cycle`. Those of an older round than the retained one
    /// have their own topics, so that they do not replace the current state.
    pub fn build_results(
        &self,
        workflow: &Workflow,
        cycle: &BilledCycle,
        outcome: CycleOutcome,
        is_latest: bool,
    ) -> Vec<Message> {
        let results = (cycle.devices.iter())
            .map(|device| (self.build_result_topic(device), build_result(workflow, &cycle.row, device)));
        let summaries = [
            ("problems", build_problem_list(workflow, cycle)),
            ("cycle", build_summary(workflow, cycle, outcome)),
        ]
        .map(|(level, payload)| (format!("{}/{level}", self.prefix), payload));
        let build_message = |(topic, payload): (String, Value)| Message {
            topic: if is_latest { topic } else { topic + "/late" },
            payload: payload.to_string(),
            is_retained: is_latest,
        };
        results.chain(summaries).map(build_message).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_one_topic_level() {
        for (name, expected) in [
            ("well-7_a.b", "well-7_a.b"),
            ("a/b+#$", "a%2Fb%2B%23%24"),
            ("Mühle 1\0", "M%C3%BChle%201%00"),
            ("%", "%25"),
            ("", "%"),
        ] {
            assert_eq!(escape_name(name), expected);
        }
    }

    #[test]
    fn refuses_invalid_prefixes() {
        assert!(MessageBuilder::new("coop/valley".into()).is_ok());
        for prefix in ["", "a/", "/a", "a/+", "#", "$SYS", "a\n"] {
            assert!(MessageBuilder::new(prefix.into()).is_err(), "{prefix:?}");
        }
    }
}
