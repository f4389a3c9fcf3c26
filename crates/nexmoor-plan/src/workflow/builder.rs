//! Builds a [`Workflow`] from named parts. Stages may be added in any order and form any acyclic graph.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use nexmoor_core::manifest::{InputField, ParameterField, Policy, Setting, StageSpec, Workflow};

use crate::PlanError;

/// The largest number of inputs, of parameters and of stages.
pub(super) const MAX_ENTRY_COUNT: usize = 256;
const PREVIOUS_PREFIX: &str = "previous.";
const MAX_NAME_BYTES: usize = 64;

/// Why a workflow is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{section} {name}: {message}")]
pub struct WorkflowError {
    /// `input`, `parameter` or `stage`.
    pub section: &'static str,
    /// The name of the entry at fault.
    pub name: String,
    /// The key at fault.
    pub key: &'static str,
    /// The cause.
    pub message: String,
}

impl WorkflowError {
    fn new(section: &'static str, name: &str, key: &'static str, message: impl Into<String>) -> Self {
        Self { section, name: name.into(), key, message: message.into() }
    }
}

impl From<WorkflowError> for PlanError {
    fn from(error: WorkflowError) -> Self {
        Self::new(error.to_string())
    }
}

/// One stage, whose upstream stages are still names.
#[derive(Clone, Debug)]
pub struct StageBuilder {
    spec: StageSpec,
    upstream: Vec<String>,
    previous: Vec<String>,
}

impl StageBuilder {
    /// Starts a stage that runs the registered `processor`.
    pub fn new(name: &str, processor: &str) -> Self {
        Self {
            spec: StageSpec { name: name.into(), processor: processor.into(), ..StageSpec::default() },
            upstream: Vec::new(),
            previous: Vec::new(),
        }
    }

    /// Makes the stage wait for, and read, the settled value of `stage`.
    pub fn add_upstream(mut self, stage: &str) -> Self {
        self.upstream.push(stage.into());
        self
    }

    /// Lets the stage read the last binding result of `stage`, as the operand `previous.STAGE`.
    pub fn add_previous(mut self, stage: &str) -> Self {
        self.previous.push(stage.into());
        self
    }

    /// Sets one of the processor's settings.
    /// An operand `previous.STAGE` in `value` implies [`Self::add_previous`].
    pub fn set_setting(mut self, key: &str, value: Setting) -> Self {
        for item in if let Setting::List(items) = &value { items } else { std::slice::from_ref(&value) } {
            match item {
                Setting::Text(text) if key == StageSpec::PREVIOUS_KEY => self = self.add_previous(text),
                Setting::Text(text) if text.starts_with(PREVIOUS_PREFIX) => {
                    self = self.add_previous(&text[PREVIOUS_PREFIX.len()..])
                }
                _ => {}
            }
        }
        self.spec.settings.insert(key.into(), value);
        self
    }

    /// Sets a text setting.
    pub fn set_text(self, key: &str, value: &str) -> Self {
        self.set_setting(key, Setting::Text(value.into()))
    }

    /// Sets a numeric setting.
    pub fn set_number(self, key: &str, value: f64) -> Self {
        self.set_setting(key, Setting::Number(value))
    }
}

/// Collects the parts of a workflow.
///
/// ```
/// use nexmoor_plan::{StageBuilder, WorkflowBuilder};
///
/// let workflow = WorkflowBuilder::default()
///     .add_input("temperature", -50.0..=60.0)
///     .add_stage(StageBuilder::new("average", "mean").set_text("field", "temperature"))
///     .build()?;
/// assert_eq!(workflow.stages[0].name, "average");
/// # Ok::<(), nexmoor_plan::WorkflowError>(())
/// ```
#[derive(Clone, Debug, Default)]
pub struct WorkflowBuilder {
    workflow: Workflow,
    input_limits: Vec<(String, String)>,
    stages: Vec<StageBuilder>,
}

impl WorkflowBuilder {
    /// Adds a field to every device's input.
    pub fn add_input(mut self, name: &str, range: RangeInclusive<f64>) -> Self {
        let (minimum, maximum) = range.into_inner();
        self.workflow.inputs.push(InputField { name: name.into(), minimum, maximum, at_most_field: None });
        self
    }

    /// Requires that the input field `name` not exceed the input field `at_most`.
    pub fn limit_input(mut self, name: &str, at_most: &str) -> Self {
        self.input_limits.push((name.into(), at_most.into()));
        self
    }

    /// Adds an operator-signed parameter. `default` applies until the operator sets it.
    pub fn add_parameter(mut self, name: &str, range: RangeInclusive<f64>, default: Option<f64>) -> Self {
        let (minimum, maximum) = range.into_inner();
        self.workflow.parameters.push(ParameterField { name: name.into(), minimum, maximum, default });
        self
    }

    /// Adds a stage.
    pub fn add_stage(mut self, stage: StageBuilder) -> Self {
        self.stages.push(stage);
        self
    }

    /// Replaces the default policy.
    pub fn set_policy(mut self, policy: Policy) -> Self {
        self.workflow.policy = policy;
        self
    }

    /// Checks names, ranges and references, and moves each stage after its upstream stages.
    pub fn build(self) -> Result<Workflow, WorkflowError> {
        let Self { mut workflow, input_limits, stages } = self;
        let inputs = Names::index("input", workflow.inputs.iter().map(|field| &field.name))?;
        check_parameter_names(&workflow.parameters)?;
        for field in &workflow.inputs {
            check_range("input", &field.name, field.minimum..=field.maximum, None)?;
        }
        for field in &workflow.parameters {
            check_range("parameter", &field.name, field.minimum..=field.maximum, field.default)?;
        }
        for (name, at_most) in &input_limits {
            let index = inputs.resolve_name(name, name, "name")?;
            workflow.inputs[index].at_most_field =
                Some(inputs.resolve_name(at_most, name, "at_most")? as u16);
        }
        workflow.stages = sort_stages(&stages)?;
        Ok(workflow)
    }
}

/// Refuses too many parameters, and an invalid or repeated name.
pub(crate) fn check_parameter_names(parameters: &[ParameterField]) -> Result<(), WorkflowError> {
    Names::index("parameter", parameters.iter().map(|field| &field.name)).map(drop)
}

/// The names of one section, with their indexes.
struct Names {
    section: &'static str,
    indexes: BTreeMap<String, usize>,
}

impl Names {
    fn index<'a>(
        section: &'static str,
        names: impl Iterator<Item = &'a String>,
    ) -> Result<Self, WorkflowError> {
        let mut indexes = BTreeMap::new();
        for (index, name) in names.enumerate() {
            let refuse = |message: String| Err(WorkflowError::new(section, name, "name", message));
            // Names appear in URLs, metric labels and `stage.key` overrides.
            let is_valid = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
            if !is_valid || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
                return refuse(format!("a name has 1 to {MAX_NAME_BYTES} ASCII letters, digits, '_' or '-'"));
            }
            if index >= MAX_ENTRY_COUNT {
                return refuse(format!("a workflow has at most {MAX_ENTRY_COUNT} {section}s"));
            }
            if indexes.insert(name.clone(), index).is_some() {
                return refuse(format!("another {section} has the same name"));
            }
        }
        Ok(Self { section, indexes })
    }

    /// Returns the index of `name`, to which `key` of the entry `owner` refers.
    fn resolve_name(&self, name: &str, owner: &str, key: &'static str) -> Result<usize, WorkflowError> {
        self.indexes.get(name).copied().ok_or_else(|| {
            let names = self.indexes.keys().map(String::as_str).collect::<Vec<_>>().join(", ");
            let message =
                format!("{key} names the unknown {} {name:?}; expected one of {names}", self.section);
            WorkflowError::new(self.section, owner, key, message)
        })
    }
}

fn check_range(
    section: &'static str,
    name: &str,
    range: RangeInclusive<f64>,
    default: Option<f64>,
) -> Result<(), WorkflowError> {
    let (minimum, maximum) = (range.start(), range.end());
    if range.is_empty() {
        let message = format!("minimum {minimum} must not exceed maximum {maximum}");
        return Err(WorkflowError::new(section, name, "minimum", message));
    }
    if let Some(default) = default.filter(|default| !default.is_finite() || !range.contains(default)) {
        let message = format!("default {default} is outside the range from minimum to maximum");
        return Err(WorkflowError::new(section, name, "default", message));
    }
    Ok(())
}

/// Returns the stage with all that it reads of the last binding round in its setting `previous`.
fn resolve_previous(names: &Names, stage: &StageBuilder) -> Result<StageSpec, WorkflowError> {
    let (key, mut spec) = (StageSpec::PREVIOUS_KEY, stage.spec.clone());
    let is_name = |item: &Setting| matches!(item, Setting::Text(_));
    if spec
        .settings
        .get(key)
        .is_some_and(|setting| !matches!(setting, Setting::List(items) if items.iter().all(is_name)))
    {
        return Err(WorkflowError::new("stage", &spec.name, key, "previous must be a list of stage names"));
    }
    let previous = BTreeSet::from_iter(&stage.previous);
    // The allotments of caps.csv add their stage later. The plan refuses a name that is still unknown then.
    previous
        .iter()
        .filter(|name| !name.ends_with(super::BALANCE_STAGE))
        .try_for_each(|name| names.resolve_name(name, &spec.name, key).map(drop))?;
    if !previous.is_empty() {
        spec.settings
            .insert(key.into(), Setting::List(previous.into_iter().cloned().map(Setting::Text).collect()));
    }
    Ok(spec)
}

/// Sorts topologically, keeping the given order wherever it is valid.
fn sort_stages(stages: &[StageBuilder]) -> Result<Vec<StageSpec>, WorkflowError> {
    let names = Names::index("stage", stages.iter().map(|stage| &stage.spec.name))?;
    let resolve_upstream = |stage: &StageBuilder| -> Result<Vec<usize>, _> {
        stage.upstream.iter().map(|name| names.resolve_name(name, &stage.spec.name, "upstream")).collect()
    };
    let upstream = stages.iter().map(resolve_upstream).collect::<Result<Vec<_>, _>>()?;
    let mut sorted_indexes: Vec<Option<u16>> = vec![None; stages.len()];
    let mut sorted = Vec::new();
    while let Some(first) = sorted_indexes.iter().position(Option::is_none) {
        let (mut path, mut index) = (vec![first], first);
        while let Some(&next) = upstream[index].iter().find(|next| sorted_indexes[**next].is_none()) {
            if let Some(start) = path.iter().position(|visited| *visited == next) {
                let cycle =
                    path[start..].iter().chain([&next]).map(|index| stages[*index].spec.name.as_str());
                let message = format!(
                    "upstream stages form a cycle: {}; list one of them in previous instead, to read its last binding result",
                    cycle.collect::<Vec<_>>().join(" -> ")
                );
                return Err(WorkflowError::new("stage", &stages[next].spec.name, "upstream", message));
            }
            path.push(next);
            index = next;
        }
        sorted_indexes[index] = Some(sorted.len() as u16);
        let upstream = upstream[index].iter().filter_map(|next| sorted_indexes[*next]).collect();
        sorted.push(StageSpec { upstream, ..resolve_previous(&names, &stages[index])? });
    }
    Ok(sorted)
}
