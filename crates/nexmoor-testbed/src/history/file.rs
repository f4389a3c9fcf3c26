//! The JSON Lines form of a history, which names devices, fields, parameters and stages.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};
use std::sync::Arc;

use nexmoor_core::manifest::{Medium, Workflow};
use nexmoor_core::{Label, Manifest, Reason, Round};
use serde::de::value::MapDeserializer;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::lists::ListCache;
use super::{
    AnswerEvent, HistoryEvent, HistoryParser, InputEvent, ParameterEvent, RunEvent, SealEvent, TrafficEvent,
};
use crate::cpu::CpuProfile;
use crate::names::{DeviceName, DeviceNames};

/// Why a history cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct HistoryError {
    /// The line, from 1.
    pub line_number: usize,
    /// The cause.
    pub message: String,
}

/// Input fields by name. JSON shows a non-finite number as null.
pub(super) type Fields = BTreeMap<String, Option<f64>>;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Reals {
    Scalar(f64),
    Vector(Vec<Option<f64>>),
}

#[derive(Serialize, Deserialize)]
struct RecordLine {
    node: DeviceName,
    round: Round,
    time_s: f64,
    input: Option<Fields>,
}

#[derive(Serialize, Deserialize)]
struct AnswerFields {
    node: DeviceName,
    round: Round,
    time_s: f64,
    stage: String,
    label: Label,
    reason: Option<Reason>,
    value: Option<Reals>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error_bound: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    method: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    result_hash: Option<u32>,
    contributor_count: u32,
    binding_cycle: Option<usize>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_late: bool,
    #[serde(flatten)]
    parameters: Map<String, Value>,
}

/// One line, without the device lists of an answer.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line {
    Input {
        node: DeviceName,
        submit_s: f64,
        ack_s: Option<f64>,
        input: Fields,
    },
    Quota {
        submit_s: f64,
        ack_s: Option<f64>,
        #[serde(flatten)]
        parameters: Map<String, Value>,
    },
    Seal(RecordLine),
    ReplicaRead(RecordLine),
    Answer(AnswerFields),
    SupersededAnswer(AnswerFields),
    Traffic {
        node: DeviceName,
        cycle: usize,
        sent_bytes: u64,
    },
    Run {
        #[serde(default)]
        medium: Medium,
        #[serde(default)]
        cpu_profile: CpuProfile,
    },
}

#[derive(Serialize)]
struct AnswerLine {
    #[serde(flatten)]
    line: Line,
    excluded: Arc<RawValue>,
    absent: Arc<RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    suspended: Option<Arc<RawValue>>,
}

/// Reads and writes the histories of one mesh.
#[derive(Clone, Debug)]
pub struct HistoryFormat {
    pub(super) names: DeviceNames,
    lists: ListCache,
    input_names: Vec<String>,
    parameter_names: Vec<String>,
    stage_names: Vec<String>,
}

impl HistoryFormat {
    /// Returns the format for the given devices and workflow.
    pub fn new(names: DeviceNames, workflow: &Workflow) -> Self {
        Self {
            names,
            lists: ListCache::default(),
            input_names: workflow.inputs.iter().map(|field| field.name.clone()).collect(),
            parameter_names: workflow.parameters.iter().map(|field| field.name.clone()).collect(),
            stage_names: workflow.stages.iter().map(|stage| stage.name.clone()).collect(),
        }
    }

    /// Returns the format for the devices and workflow of `manifest`.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        Self::new(DeviceNames::from_manifest(manifest), &manifest.workflow)
    }

    /// Writes `event` as one line.
    pub fn write_event(&self, writer: &mut impl Write, event: &HistoryEvent) -> io::Result<()> {
        let line = self.format_line(event.clone());
        if let HistoryEvent::Answer(answer) = event {
            let format_list = |nodes| self.lists.format_list(&self.names, nodes);
            let (excluded, absent) = (format_list(&answer.excluded)?, format_list(&answer.absent)?);
            let suspended =
                Some(&answer.suspended).filter(|nodes| !nodes.is_empty()).map(format_list).transpose()?;
            serde_json::to_writer(&mut *writer, &AnswerLine { line, excluded, absent, suspended })?;
        } else {
            serde_json::to_writer(&mut *writer, &line)?;
        }
        writer.write_all(b"\n")
    }

    /// Reads every event of a whole run. Empty lines are skipped.
    pub fn read_events(&self, reader: impl BufRead) -> Result<Vec<HistoryEvent>, HistoryError> {
        let mut parser = HistoryParser::new(self.clone());
        let mut events = parser.parse_lines(reader)?;
        events.extend(parser.derive_reads());
        Ok(events)
    }

    pub(super) fn format_fields(&self, values: Vec<f64>) -> Fields {
        self.input_names.iter().cloned().zip(values.into_iter().map(Some)).collect()
    }

    pub(super) fn parse_fields(&self, fields: &Fields) -> Vec<f64> {
        self.input_names.iter().map(|name| fields.get(name).copied().flatten().unwrap_or(f64::NAN)).collect()
    }

    fn format_record(&self, SealEvent { node, round, time_s, input }: SealEvent) -> RecordLine {
        RecordLine {
            node: self.names.get_name(node),
            round,
            time_s,
            input: input.map(|input| self.format_fields(input)),
        }
    }

    fn parse_record(
        &self,
        RecordLine { node, round, time_s, input }: RecordLine,
    ) -> Result<SealEvent, String> {
        let input = input.map(|input| self.parse_fields(&input));
        Ok(SealEvent { node: self.names.find_node(&node)?, round, time_s, input })
    }

    fn format_line(&self, event: HistoryEvent) -> Line {
        let names = &self.names;
        match event {
            HistoryEvent::Input(InputEvent { node, submit_s, ack_s, input }) => {
                Line::Input { node: names.get_name(node), submit_s, ack_s, input: self.format_fields(input) }
            }
            HistoryEvent::Parameter(ParameterEvent { parameter_index, submit_s, ack_s, value }) => {
                let parameters =
                    Map::from_iter([(self.parameter_names[parameter_index].clone(), json!(value))]);
                Line::Quota { submit_s, ack_s, parameters }
            }
            HistoryEvent::Seal(record) => Line::Seal(self.format_record(record)),
            HistoryEvent::ReplicaRead(record) => Line::ReplicaRead(self.format_record(record)),
            HistoryEvent::Run(RunEvent { medium, cpu_profile }) => Line::Run { medium, cpu_profile },
            HistoryEvent::Answer(answer) => {
                let build_line = if answer.is_superseded { Line::SupersededAnswer } else { Line::Answer };
                build_line(AnswerFields {
                    node: names.get_name(answer.node),
                    round: answer.round,
                    time_s: answer.time_s,
                    stage: self.stage_names[answer.stage_index].clone(),
                    label: if answer.is_settled() { Label::Settled } else { Label::Partial },
                    reason: answer.reason,
                    value: answer.value.map(|values| match values[..] {
                        [value] => Reals::Scalar(value),
                        _ => Reals::Vector(values.into_iter().map(Some).collect()),
                    }),
                    error_bound: answer.error_bound,
                    method: answer.method,
                    result_hash: answer.result_hash,
                    contributor_count: answer.contributor_count,
                    binding_cycle: answer.binding_cycle,
                    is_late: answer.is_late,
                    parameters: self
                        .parameter_names
                        .iter()
                        .cloned()
                        .zip(answer.parameters.iter().map(|value| json!(value)))
                        .collect(),
                })
            }
            HistoryEvent::Traffic(TrafficEvent { node, cycle, sent_bytes }) => {
                Line::Traffic { node: names.get_name(node), cycle, sent_bytes }
            }
        }
    }

    /// Parses one line, or returns an error message.
    pub fn parse_event(&self, line: &str) -> Result<HistoryEvent, String> {
        let names = &self.names;
        let mut fields: BTreeMap<String, &RawValue> =
            serde_json::from_str(line).map_err(|error| error.to_string())?;
        let [excluded, absent, suspended] = ["excluded", "absent", "suspended"].map(|key| fields.remove(key));
        let parse_list = |key, list: Option<_>| {
            self.lists.parse_list(names, list.ok_or_else(|| format!("missing field `{key}`"))?)
        };
        let line: serde_json::Result<_> = Line::deserialize(MapDeserializer::new(fields.into_iter()));
        let is_superseded = matches!(line, Ok(Line::SupersededAnswer(_)));
        Ok(match line.map_err(|error| error.to_string())? {
            Line::Input { node, submit_s, ack_s, input } => HistoryEvent::Input(InputEvent {
                node: names.find_node(&node)?,
                submit_s,
                ack_s,
                input: self.parse_fields(&input),
            }),
            Line::Quota { submit_s, ack_s, parameters } => {
                let mut candidates = self.parameter_names.iter().enumerate();
                let (parameter_index, value) = candidates
                    .find_map(|(index, name)| {
                        Some((index, parameters.get(name)?.as_f64().unwrap_or(f64::NAN)))
                    })
                    .ok_or_else(|| format!("expected one of the parameters {:?}", self.parameter_names))?;
                HistoryEvent::Parameter(ParameterEvent { parameter_index, submit_s, ack_s, value })
            }
            Line::Seal(record) => HistoryEvent::Seal(self.parse_record(record)?),
            Line::ReplicaRead(record) => HistoryEvent::ReplicaRead(self.parse_record(record)?),
            Line::Run { medium, cpu_profile } => HistoryEvent::Run(RunEvent { medium, cpu_profile }),
            Line::Answer(fields) | Line::SupersededAnswer(fields) => {
                let AnswerFields {
                    node,
                    round,
                    time_s,
                    stage,
                    label,
                    reason,
                    value,
                    error_bound,
                    method,
                    result_hash,
                    contributor_count,
                    binding_cycle,
                    is_late,
                    parameters,
                } = fields;
                HistoryEvent::Answer(AnswerEvent {
                    node: names.find_node(&node)?,
                    round,
                    time_s,
                    stage_index: self
                        .stage_names
                        .iter()
                        .position(|name| *name == stage)
                        .ok_or_else(|| format!("unknown stage {stage}"))?,
                    reason: match label {
                        Label::Settled => None,
                        Label::Partial => Some(reason.ok_or("a partial answer has no reason")?),
                    },
                    value: value.map(|reals| match reals {
                        Reals::Scalar(value) => vec![value],
                        Reals::Vector(values) => {
                            values.into_iter().map(|value| value.unwrap_or(f64::NAN)).collect()
                        }
                    }),
                    error_bound,
                    method,
                    result_hash,
                    contributor_count,
                    excluded: parse_list("excluded", excluded)?,
                    absent: parse_list("absent", absent)?,
                    suspended: suspended
                        .map_or(Ok(Arc::default()), |list| self.lists.parse_list(names, list))?,
                    binding_cycle,
                    is_late,
                    is_superseded,
                    parameters: self
                        .parameter_names
                        .iter()
                        .map(|name| parameters.get(name)?.as_f64())
                        .collect(),
                })
            }
            Line::Traffic { node, cycle, sent_bytes } => {
                HistoryEvent::Traffic(TrafficEvent { node: names.find_node(&node)?, cycle, sent_bytes })
            }
        })
    }
}
