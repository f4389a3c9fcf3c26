//! Answers, with names in place of indexes.

use std::fmt;

use indexmap::IndexMap;
use nexmoor_core::manifest::Setting;
use nexmoor_core::{Answer, Label, Mesh, Reason};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DeviceName;
use crate::explanation::explain_reason;

/// Stages state an unbounded error as `f64::MAX`, possibly divided by a value.
const MAX_ERROR_BOUND: f64 = 1e100;

/// A stage's value: a number if it has one element, and an array otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum AnswerValue {
    /// One element.
    Scalar(f64),
    /// Any other number of elements.
    Vector(Vec<f64>),
}

impl AnswerValue {
    /// Converts the elements of [`Answer::value`]. Returns `None` if one is not finite, which JSON cannot hold.
    pub fn from_elements(elements: &[f64]) -> Option<Self> {
        elements.iter().all(|element| element.is_finite()).then(|| match elements {
            [scalar] => Self::Scalar(*scalar),
            _ => Self::Vector(elements.to_vec()),
        })
    }

    /// Returns the elements.
    pub fn as_slice(&self) -> &[f64] {
        match self {
            Self::Scalar(scalar) => std::slice::from_ref(scalar),
            Self::Vector(elements) => elements,
        }
    }
}

impl fmt::Display for AnswerValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(scalar) => write!(formatter, "{scalar:?}"),
            Self::Vector(elements) => write!(formatter, "{elements:?}"),
        }
    }
}

/// One stage's answer at one device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AnswerReport {
    /// The stage's name.
    pub stage: String,
    /// `settled` or `partial`. Act only on `settled`.
    #[schema(value_type = String)]
    pub label: Label,
    /// Why the answer is partial, such as `missing_devices`.
    #[schema(value_type = Option<String>)]
    pub reason: Option<Reason>,
    /// What `reason` means.
    pub explanation: Option<String>,
    /// What to do about `reason`.
    pub remedy: Option<String>,
    /// The processor's own message.
    pub detail: Option<String>,
    /// The best value available.
    pub value: Option<AnswerValue>,
    /// The value of every group of devices, such as each farm's balance or mean. It is empty for a stage without groups.
    #[serde(default)]
    pub groups: IndexMap<String, AnswerValue>,
    /// A bound on the relative error of `value` over the contributors, or null if there is none.
    pub error_bound: Option<f64>,
    /// By how much a head may differ from that of the nonlinear model which the stage's linear system was imported
    /// from, beyond `error_bound`. It is null for any other stage.
    pub head_tolerance_m: Option<f64>,
    /// The round that the answer belongs to.
    pub round: u64,
    /// The cycle whose binding round this is, or null for any other round.
    pub binding_cycle: Option<u64>,
    /// The Unix time at which the round began to fix its inputs, rounded down.
    pub inputs_fixed_unix_s: Option<u64>,
    /// The number of devices whose inputs count.
    pub contributor_count: u32,
    /// The input of this device that the round counts, or null if it counts none.
    pub counted_input: Option<IndexMap<String, f64>>,
    /// Whether this device stores a submission that the round lacks, such as a later reading or a withdrawal. A binding
    /// answer then stays settled.
    pub is_input_outdated: bool,
    /// The method that computed `value`.
    pub method: Option<String>,
    /// The devices that were caught sending garbage.
    pub excluded: Vec<DeviceName>,
    /// The devices that the round still waits for.
    pub missing: Vec<DeviceName>,
    /// The devices that were silent. Their last acknowledged inputs count, unless they are `dropped`.
    pub absent: Vec<DeviceName>,
    /// The devices whose inputs the operator or `absence_timeout` has dropped.
    pub suspended: Vec<DeviceName>,
    /// The devices whose latest inputs do not count, since they exceed `max_input_age` or the manifest refuses them.
    pub dropped: Vec<DeviceName>,
    /// The value of each parameter in this round.
    pub parameters: IndexMap<String, Option<f64>>,
    /// The hash of the records that the answer rests on.
    pub records_digest: Option<String>,
    /// While the answer is partial, the stage's last settled answer since the agent started.
    #[schema(no_recursion)]
    pub last_settled: Option<Box<AnswerReport>>,
}

impl AnswerReport {
    /// Converts `answer`, which must belong to the manifest of `mesh`. `last_settled` is left empty.
    pub fn from_answer(mesh: &Mesh, answer: &Answer) -> Self {
        let workflow = &mesh.get_manifest().workflow;
        let explanation = answer.reason.map(explain_reason);
        let parameters = workflow
            .parameters
            .iter()
            .enumerate()
            .map(|(index, field)| (field.name.clone(), answer.parameters.get(index).copied().flatten()));
        Self {
            stage: workflow.stages[answer.stage_index].name.clone(),
            label: answer.get_label(),
            reason: answer.reason,
            explanation: explanation.map(|explanation| explanation.cause.into()),
            remedy: explanation.map(|explanation| explanation.remedy.into()),
            detail: answer.detail.clone(),
            value: answer.value.as_deref().and_then(AnswerValue::from_elements),
            groups: (answer.groups.iter())
                .filter_map(|(name, elements)| Some((name.clone(), AnswerValue::from_elements(elements)?)))
                .collect(),
            error_bound: answer.error_bound.filter(|bound| *bound < MAX_ERROR_BOUND),
            head_tolerance_m: match workflow.stages[answer.stage_index].settings.get("head_tolerance_m") {
                Some(Setting::Number(tolerance_m)) => Some(*tolerance_m),
                _ => None,
            },
            round: answer.round.0,
            binding_cycle: answer.binding_cycle,
            inputs_fixed_unix_s: answer.inputs_fixed_at.map(|time| time.as_secs()),
            contributor_count: answer.contributor_count,
            counted_input: answer.counted_input.as_ref().map(|values| {
                workflow.inputs.iter().map(|field| field.name.clone()).zip(values.iter().copied()).collect()
            }),
            is_input_outdated: answer.is_input_outdated,
            method: answer.method.map(Into::into),
            excluded: DeviceName::from_nodes(mesh, &answer.excluded),
            missing: DeviceName::from_nodes(mesh, &answer.missing),
            absent: DeviceName::from_nodes(mesh, &answer.absent),
            suspended: DeviceName::from_nodes(mesh, &answer.suspended),
            dropped: DeviceName::from_nodes(mesh, &answer.dropped),
            parameters: parameters.collect(),
            records_digest: answer.records_digest.map(|digest| digest.to_string()),
            last_settled: None,
        }
    }

    /// Returns whether the answer may be acted on.
    pub fn is_settled(&self) -> bool {
        self.label == Label::Settled
    }
}

/// The answers of all stages, read at one instant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AnswerList {
    /// The answering device.
    pub device: DeviceName,
    /// The answers, in the workflow's order.
    pub answers: Vec<AnswerReport>,
}

/// Which settled answer to wait for, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitOptions {
    /// The timeout in seconds.
    #[param(default = 60, minimum = 0, maximum = 3600)]
    pub timeout_s: f64,
    /// Starts rounds until one provably began after the call, and accepts no earlier one.
    pub fresh: bool,
    /// Accepts no round below this one.
    pub min_round: u64,
}

impl WaitOptions {
    /// The largest `timeout_s`.
    pub const MAX_TIMEOUT_S: f64 = 3600.0;
}

impl Default for WaitOptions {
    fn default() -> Self {
        Self { timeout_s: 60.0, fresh: false, min_round: 0 }
    }
}

/// Which binding round to wait for, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BindingWaitOptions {
    /// The timeout in seconds.
    #[param(default = 60, minimum = 0, maximum = 3600)]
    pub timeout_s: f64,
    /// Accepts no `binding_cycle` below this one.
    pub min_cycle: u64,
}

impl Default for BindingWaitOptions {
    fn default() -> Self {
        Self { timeout_s: WaitOptions::default().timeout_s, min_cycle: 0 }
    }
}
