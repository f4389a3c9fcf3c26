//! Maps rows to SQL columns. Each parameter, input field and stage has a column of its own.

use std::collections::HashSet;

use nexmoor_core::manifest::Workflow;
use rusqlite::types::{FromSqlError, Value};
use rusqlite::{Result, Row};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::{CycleRow, DeviceRow, Volumes};

pub(crate) const CYCLE_COLUMNS: [&str; 6] =
    ["cycle", "start_unix_s", "round", "manifest_version", "inputs_fixed_unix_s", "duration_s"];
const DEVICE_COLUMNS: [&str; 8] =
    ["cycle", "device_index", "device", "farm", "state", "reason", "input_state", "input_age_s"];

/// SQLite ignores the case of names, so underscores are appended to one that would repeat another.
pub(crate) fn join_columns(fixed: &[&str], added: impl Iterator<Item = String>) -> Vec<String> {
    let mut used = HashSet::new();
    let make_unique = |mut name: String| {
        while !used.insert(name.to_ascii_lowercase()) {
            name.push('_');
        }
        name
    };
    fixed.iter().map(|name| name.to_string()).chain(added).map(make_unique).collect()
}

pub(crate) fn quote_columns(names: &[impl AsRef<str>]) -> String {
    Vec::from_iter(names.iter().map(|name| format!("`{}`", name.as_ref().replace('`', "``")))).join(", ")
}

/// Returns the name of an enum variant, or an empty string for `None`.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().into()
}

fn convert_json_error(error: serde_json::Error) -> rusqlite::Error {
    FromSqlError::Other(error.into()).into()
}

pub(crate) fn read_variant<T: DeserializeOwned>(row: &Row<'_>, index: usize) -> Result<T> {
    serde_json::from_value(json!(row.get::<_, Option<String>>(index)?)).map_err(convert_json_error)
}

fn encode_integer(integer: u64) -> Value {
    Value::Integer(integer.try_into().unwrap_or(i64::MAX))
}

impl CycleRow {
    pub(crate) fn list_columns(workflow: &Workflow) -> Vec<String> {
        join_columns(
            &CYCLE_COLUMNS,
            workflow.parameters.iter().map(|field| format!("parameter_{}", field.name)),
        )
    }

    pub(crate) fn list_values(&self) -> Vec<Value> {
        let fixed = [
            encode_integer(self.cycle),
            self.start_unix_s.into(),
            encode_integer(self.round),
            self.manifest_version.into(),
            encode_integer(self.inputs_fixed_unix_s),
            self.duration_s.into(),
        ];
        fixed.into_iter().chain(self.parameters.iter().map(|value| (*value).into())).collect()
    }

    pub(crate) fn read_row(row: &Row<'_>) -> Result<Self> {
        Ok(Self {
            cycle: row.get(0)?,
            start_unix_s: row.get(1)?,
            round: row.get(2)?,
            manifest_version: row.get(3)?,
            inputs_fixed_unix_s: row.get(4)?,
            duration_s: row.get(5)?,
            parameters: (CYCLE_COLUMNS.len()..row.as_ref().column_count())
                .map(|index| row.get(index))
                .collect::<Result<_>>()?,
        })
    }
}

impl DeviceRow {
    pub(crate) fn list_columns(workflow: &Workflow) -> Vec<String> {
        let inputs = workflow.inputs.iter().map(|field| format!("input_{}", field.name));
        join_columns(&DEVICE_COLUMNS, inputs.chain(workflow.stages.iter().map(|stage| stage.name.clone())))
    }

    /// A scalar is a number, and a vector is a JSON array.
    pub(crate) fn list_values(&self, cycle: u64, device_index: usize) -> Vec<Value> {
        let fixed = [
            encode_integer(cycle),
            encode_integer(device_index as u64),
            self.device.clone().into(),
            self.farm.clone().into(),
            format_variant(self.state).into(),
            self.reason.map(format_variant).into(),
            format_variant(self.input_state).into(),
            self.input_age_s.map_or(Value::Null, encode_integer),
        ];
        let values = self.values.iter().map(|elements| match elements.as_deref() {
            None => Value::Null,
            Some([scalar]) => Value::Real(*scalar),
            Some(vector) => Value::Text(json!(vector).to_string()),
        });
        fixed.into_iter().chain(self.input.iter().map(|value| (*value).into())).chain(values).collect()
    }

    pub(crate) fn read_row(row: &Row<'_>, workflow: &Workflow) -> Result<Self> {
        let first_stage_index = DEVICE_COLUMNS.len() + workflow.inputs.len();
        let read_elements = |index: usize| match row.get(index)? {
            Value::Text(text) => serde_json::from_str(&text).map_err(convert_json_error),
            _ => Ok(row.get::<_, Option<f64>>(index)?.map(|scalar| vec![scalar])),
        };
        Ok(Self {
            device: row.get(2)?,
            farm: row.get(3)?,
            state: read_variant(row, 4)?,
            reason: read_variant(row, 5)?,
            input_state: read_variant(row, 6)?,
            input_age_s: row.get(7)?,
            input: (DEVICE_COLUMNS.len()..first_stage_index)
                .map(|index| row.get(index))
                .collect::<Result<_>>()?,
            values: (first_stage_index..row.as_ref().column_count())
                .map(read_elements)
                .collect::<Result<_>>()?,
            volumes: Volumes::default(),
        })
    }
}
