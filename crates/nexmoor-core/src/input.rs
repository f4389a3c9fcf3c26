//! Validation of inputs.

use alloc::string::String;
use alloc::vec::Vec;

use crate::command::MAX_SUSPENSION_BYTES;
use crate::{Mesh, NodeId};

/// Why an input or an operator command was refused. The previous value stays.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum InputError {
    #[error("the input has {actual} fields; expected {expected}")]
    FieldCount { actual: usize, expected: usize },
    #[error("{field} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { field: String, value: f64, minimum: f64, maximum: f64 },
    #[error("{field} is {value}; it must not exceed {other_field}, which is {other_value}")]
    ExceedsField { field: String, value: f64, other_field: String, other_value: f64 },
    #[error("this device is a repeater, which takes no input; see the column repeater of nodes.csv")]
    Repeater,
    #[error("the workflow has no parameter named {0}")]
    UnknownParameter(String),
    #[error(
        "no `mean` or `trimmed_mean` stage reads the field {field:?}; the fields that can be ignored are {fields:?}"
    )]
    NoMean { field: String, fields: Vec<String> },
    #[error("{0} is not signed by this mesh's operator key or daily key")]
    BadSignature(String),
    #[error("the names of the suspended devices exceed {MAX_SUSPENSION_BYTES} bytes")]
    SuspensionTooLarge,
    #[error(
        "the command replaces version {after_version} of {name}, but version {version} is in force; check the value, and \
         sign the command again"
    )]
    StaleVersion { name: String, after_version: u64, version: u64 },
    #[error(
        "another command for {0} is stored and not yet decided; sign this one again once `nexmoor status` no longer \
         lists that one as pending, or replace that one with a higher revision"
    )]
    CommandPending(String),
    #[error("the command for {0} is signed for another log; sign it with the log_id in this agent's status")]
    OtherLog(String),
    #[error("this device knows no log yet; run `nexmoor start`, or wait until it has reached the mesh")]
    NotStarted,
}

pub(crate) fn check_range(field: &str, value: f64, minimum: f64, maximum: f64) -> Result<(), InputError> {
    if value.is_finite() && (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(InputError::OutOfRange { field: field.into(), value, minimum, maximum })
}

/// Checks `values`, in the order of the workflow's input fields, against the limits for `node`.
pub fn validate_input(mesh: &Mesh, node: NodeId, values: &[f64]) -> Result<(), InputError> {
    if mesh.get_manifest().devices[node.to_index()].is_repeater {
        return Err(InputError::Repeater);
    }
    let fields = &mesh.get_manifest().workflow.inputs;
    if values.len() != fields.len() {
        return Err(InputError::FieldCount { actual: values.len(), expected: fields.len() });
    }
    let device_maximums = &mesh.get_manifest().devices[node.to_index()].input_maximums;
    for ((index, field), value) in (0..).zip(fields).zip(values) {
        let maximums = device_maximums.iter().filter(|(field_index, _)| *field_index == index);
        let maximum = maximums.fold(field.maximum, |lowest, (_, maximum)| lowest.min(*maximum));
        check_range(&field.name, *value, field.minimum, maximum)?;
    }
    for (field, value) in fields.iter().zip(values) {
        if let Some(other) = field.at_most_field.map(usize::from).filter(|other| *value > values[*other]) {
            return Err(InputError::ExceedsField {
                field: field.name.clone(),
                value: *value,
                other_field: fields[other].name.clone(),
                other_value: values[other],
            });
        }
    }
    Ok(())
}
