//! Translates a workflow.toml and its overrides into calls of [`WorkflowBuilder`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use nexmoor_core::manifest::{Policy, Setting, Workflow};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use super::builder::MAX_ENTRY_COUNT;
use super::options::{Options, convert_value};
use super::system::SystemFiles;
use super::{StageBuilder, WorkflowBuilder, WorkflowLines};
use crate::files::count_lines;
use crate::{LayoutSettings, PlanError, RadioSettings};

/// The stage that a caps file with allotments adds.
pub(crate) const BALANCE_STAGE: &str = "balance";
/// Marks a setting of an allocation that a `--set` option has meant for such a stage.
pub(crate) const BALANCE_OVERRIDE_PREFIX: &str = "--set ";

/// A setting whose value is the content of a file.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected { matrix_file = \"...\" } or { vector_file = \"...\", column = \"...\" }")]
pub(crate) enum FileReference {
    Matrix { matrix_file: String },
    Vector { vector_file: String, column: Option<String> },
}

/// Loads a file, given its setting's path as [`WorkflowLines`] spells it.
type LoadFile<'a> = &'a dyn Fn(&str, FileReference) -> Result<Setting, PlanError>;

/// The content of a workflow.toml.
pub(crate) struct Document {
    pub(crate) workflow: Workflow,
    pub(crate) radio: RadioSettings,
    pub(crate) layout: LayoutSettings,
    pub(crate) aggregates_signatures: Option<bool>,
    pub(crate) has_rows_in_node_order: bool,
    /// Pairs of an input field's index and the nodes.csv column that lowers its maximum.
    pub(crate) maximum_columns: Vec<(u16, String)>,
    pub(crate) lines: WorkflowLines,
    /// The files of each `linear_solve` stage that are still to be read.
    pub(super) systems: BTreeMap<String, SystemFiles>,
}

/// One `[[input]]`, `[[parameter]]` or `[[stage]]`, from which keys are removed as they are read.
struct Entry<'a> {
    section: &'static str,
    name: String,
    table: Table,
    lines: &'a WorkflowLines,
}

impl<'a> Entry<'a> {
    fn take_all(
        root: &mut Table,
        section: &'static str,
        lines: &'a WorkflowLines,
    ) -> Result<Vec<Self>, PlanError> {
        let tables: Vec<Table> =
            root.remove(section).map_or(Ok(Vec::new()), convert_value).map_err(|_| {
                lines.build_error(
                    section,
                    format!("start each {section} with [[{section}]], in double brackets"),
                )
            })?;
        let name_entry = |(number, table)| {
            let mut entry = Self { section, name: format!("#{number}"), table, lines };
            entry.name = entry.take_required("name")?;
            Ok(entry)
        };
        (1..).zip(tables).map(name_entry).collect()
    }

    fn build_error(&self, key: &str, cause: &str) -> PlanError {
        let Self { section, name, .. } = self;
        self.lines
            .build_error(&format!("{section}.{name}.{key}"), format!("{section} {name}, {key}: {cause}"))
    }

    fn take_optional<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>, PlanError> {
        self.table.remove(key).map(convert_value).transpose().map_err(|cause| self.build_error(key, &cause))
    }

    fn take_required<T: DeserializeOwned>(&mut self, key: &str) -> Result<T, PlanError> {
        self.take_optional(key)?.ok_or_else(|| self.build_error(key, "the key is required"))
    }

    fn take_range(&mut self) -> Result<RangeInclusive<f64>, PlanError> {
        let minimum = self.take_optional("minimum")?.unwrap_or(f64::NEG_INFINITY);
        Ok(minimum..=self.take_optional("maximum")?.unwrap_or(f64::INFINITY))
    }

    /// Returns the input's name or, if it has a `length`, the names of that array's elements.
    fn take_field_names(&mut self) -> Result<Vec<String>, PlanError> {
        match self.take_optional("length")? {
            None => Ok(vec![self.name.clone()]),
            Some(length @ 1..=MAX_ENTRY_COUNT) => {
                Ok((0..length).map(|index| format!("{}_{index}", self.name)).collect())
            }
            Some(length) => {
                Err(self.build_error("length", &format!("{length} is not from 1 to {MAX_ENTRY_COUNT}")))
            }
        }
    }

    fn refuse_other_keys(&self, expected_keys: &str) -> Result<(), PlanError> {
        let cause = format!("unknown key; expected one of name, minimum, maximum, {expected_keys}");
        self.table.keys().next().map_or(Ok(()), |key| Err(self.build_error(key, &cause)))
    }

    fn convert_setting(&self, key: &str, value: &Value, load_file: LoadFile) -> Result<Setting, PlanError> {
        Ok(match value {
            Value::Boolean(flag) => Setting::Flag(*flag),
            Value::Integer(number) => Setting::Number(*number as f64),
            Value::Float(number) if !number.is_nan() => Setting::Number(*number),
            Value::String(text) => Setting::Text(text.clone()),
            Value::Array(items) => {
                let items = items.iter().map(|item| self.convert_setting(key, item, load_file));
                Setting::List(items.collect::<Result<_, _>>()?)
            }
            Value::Table(_) => {
                let reference =
                    convert_value(value.clone()).map_err(|cause| self.build_error(key, &cause))?;
                load_file(&format!("stage.{}.{key}", self.name), reference).map_err(|error| {
                    if error.file.is_some() { error } else { self.build_error(key, &error.message) }
                })?
            }
            _ => return Err(self.build_error(key, &format!("{value} is not a valid setting"))),
        })
    }

    fn take_system_files(&mut self) -> Result<SystemFiles, PlanError> {
        let mut files = SystemFiles { wells: self.take_optional("wells")?, constant: None };
        if let Some(Ok(FileReference::Vector { vector_file, column: Some(column) })) =
            self.table.get("constant").cloned().map(convert_value)
        {
            self.table.remove("constant");
            files.constant = Some((vector_file, column));
        }
        Ok(files)
    }

    fn into_stage(mut self, load_file: LoadFile) -> Result<StageBuilder, PlanError> {
        let processor: String = self.take_required("processor")?;
        let mut stage = StageBuilder::new(&self.name, &processor);
        for upstream in self.take_optional::<Vec<String>>("upstream")?.unwrap_or_default() {
            stage = stage.add_upstream(&upstream);
        }
        // A table that names no file is a group of settings, such as `curtail.by`.
        let is_group = |table: &&Table| !table.keys().any(|key| key.ends_with("file") || key == "column");
        for (key, value) in &self.table {
            let entries = match value.as_table().filter(|table| !table.is_empty()).filter(is_group) {
                Some(group) => {
                    group.iter().map(|(inner_key, value)| (format!("{key}.{inner_key}"), value)).collect()
                }
                None => vec![(key.clone(), value)],
            };
            for (key, value) in entries {
                stage = stage.set_setting(&key, self.convert_setting(&key, value, load_file)?);
            }
        }
        Ok(stage)
    }
}

/// Applies `key=text`, where `key` is a top-level key or `stage.key`. Text that is not a TOML value is a string.
fn apply_override(
    root: &mut Table,
    lines: &mut WorkflowLines,
    key: &str,
    text: &str,
) -> Result<(), PlanError> {
    let value = text.parse().unwrap_or_else(|_| Value::String(text.into()));
    let Some((stage_name, setting)) = key.split_once('.') else {
        root.insert(key.into(), value);
        lines.mark_overridden(key.into());
        return Ok(());
    };
    let stages = root.get_mut("stage").and_then(Value::as_array_mut).into_iter().flatten();
    let (mut names, mut allocation) = (Vec::new(), None);
    for stage in stages.filter_map(Value::as_table_mut) {
        let name = stage.get("name").and_then(Value::as_str).unwrap_or_default();
        if name == stage_name {
            stage.insert(setting.into(), value);
            lines.mark_overridden(format!("stage.{key}"));
            return Ok(());
        }
        names.push(name.to_string());
        if stage.get("processor").and_then(Value::as_str) == Some("allocation") {
            allocation = Some(stage);
        }
    }
    // A caps file adds that stage later.
    if let Some(stage) = allocation.filter(|_| stage_name.ends_with(BALANCE_STAGE)) {
        stage.insert(format!("{BALANCE_OVERRIDE_PREFIX}{key}"), value);
        return Ok(());
    }
    Err(PlanError::new(format!(
        "--set {key}: unknown stage {stage_name:?}; expected one of {}",
        names.join(", ")
    )))
}

/// Parses `text`, which errors call `file`. If it has no inputs, parameters or stages, it gets those of `default_text`.
pub(crate) fn parse_document(
    text: &str,
    file: Option<&Path>,
    default_text: &str,
    overrides: &[(String, String)],
    load_file: LoadFile,
) -> Result<Document, PlanError> {
    let parse_table = |text| {
        toml::from_str::<Table>(text).map_err(|error| PlanError {
            file: file.map(Into::into),
            line: error.span().map(|span| count_lines(text, span.start)),
            message: error.message().into(),
        })
    };
    let mut root = parse_table(text)?;
    if !["input", "parameter", "stage"].iter().any(|section| root.contains_key(*section)) {
        root.extend(parse_table(default_text)?);
    }
    let mut lines = WorkflowLines::index(text, file);
    let stored_overrides: BTreeMap<String, String> = (root.remove("overrides").map(convert_value))
        .transpose()
        .map_err(|cause| lines.build_error("overrides", format!("overrides: {cause}")))?
        .unwrap_or_default();
    for (key, value) in stored_overrides.into_iter().chain(overrides.iter().cloned()) {
        apply_override(&mut root, &mut lines, &key, &value)?;
    }
    let inputs = Entry::take_all(&mut root, "input", &lines)?;
    let parameters = Entry::take_all(&mut root, "parameter", &lines)?;
    let stages = Entry::take_all(&mut root, "stage", &lines)?;

    let mut options = Options::default();
    for (key, value) in root {
        options.set_value(&key, value).map_err(|cause| lines.build_error(&key, format!("{key}: {cause}")))?;
    }
    let Policy { period, input_window, .. } = options.policy;
    if period < Duration::from_secs(1) || input_window >= period {
        let key = if period == Policy::default().period { "input_window" } else { "period" };
        let message =
            format!("period is {period:?}; it must be at least 1s and exceed input_window, {input_window:?}");
        return Err(lines.build_error(key, message));
    }
    let mut builder = WorkflowBuilder::default().set_policy(options.policy);
    let mut maximum_columns = Vec::new();
    let mut field_count = 0_usize;
    for mut entry in inputs {
        let (range, names) = (entry.take_range()?, entry.take_field_names()?);
        let at_most = entry.take_optional::<String>("at_most")?;
        let maximum_column = entry.take_optional::<String>("device_maximum")?;
        entry.refuse_other_keys("length, at_most, device_maximum")?;
        // One field past the limit is enough for the builder to refuse the workflow.
        for name in names.iter().take((MAX_ENTRY_COUNT + 1).saturating_sub(field_count)) {
            builder = builder.add_input(name, range.clone());
            if let Some(other) = &at_most {
                builder = builder.limit_input(name, other);
            }
            maximum_columns.extend(maximum_column.clone().map(|column| (field_count as u16, column)));
            field_count += 1;
        }
    }
    for mut entry in parameters {
        let (range, default) = (entry.take_range()?, entry.take_optional("default")?);
        builder = builder.add_parameter(&entry.name, range, default);
        entry.refuse_other_keys("default")?;
    }
    let mut systems = BTreeMap::new();
    for mut entry in stages {
        if entry.table.get("processor").and_then(Value::as_str) == Some("linear_solve") {
            systems.insert(entry.name.clone(), entry.take_system_files()?);
        }
        builder = builder.add_stage(entry.into_stage(load_file)?);
    }
    let workflow = builder.build().map_err(|error| {
        lines.build_error(&format!("{}.{}.{}", error.section, error.name, error.key), &error)
    })?;
    Ok(Document {
        workflow,
        radio: options.radio,
        layout: options.layout,
        aggregates_signatures: options.aggregates_signatures,
        has_rows_in_node_order: options.has_rows_in_node_order,
        maximum_columns,
        lines,
        systems,
    })
}
