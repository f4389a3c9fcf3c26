//! Validation of inputs, and operator-signed parameters.

use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::{Mesh, NodeId};

/// Why an input or a parameter was refused. The previous value stays.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum InputError {
    #[error("the input has {actual} fields; expected {expected}")]
    FieldCount { actual: usize, expected: usize },
    #[error("{field} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { field: String, value: f64, minimum: f64, maximum: f64 },
    #[error("{field} is {value}; it must not exceed {other_field}, which is {other_value}")]
    ExceedsField { field: String, value: f64, other_field: String, other_value: f64 },
    #[error("the workflow has no parameter named {0}")]
    UnknownParameter(String),
    #[error("parameter {0} is not signed by this mesh's operator key or daily key")]
    BadSignature(String),
    #[error("parameter {name} has version {version}; it must exceed the stored version {stored_version}")]
    StaleParameter { name: String, version: u64, stored_version: u64 },
}

fn check_range(field: &str, value: f64, minimum: f64, maximum: f64) -> Result<(), InputError> {
    if value.is_finite() && (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(InputError::OutOfRange { field: field.into(), value, minimum, maximum })
}

/// Checks `values`, in the order of the workflow's input fields, against the limits for `node`.
pub fn validate_input(mesh: &Mesh, node: NodeId, values: &[f64]) -> Result<(), InputError> {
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

/// A versioned parameter value with the operator's signature. It stays valid under later manifests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedParameter {
    /// The parameter's name in the workflow.
    pub name: String,
    /// A round uses the highest version that any record carries.
    pub version: u64,
    /// The value.
    pub value: f64,
    /// The operator's signature.
    pub signature: Signature,
}

impl SignedParameter {
    /// Returns the digest that a parameter's signature covers.
    pub fn compute_digest(name: &str, version: u64, value: f64) -> Digest {
        Digest::compute("parameter", &(name, version, value))
    }

    /// Signs a parameter value.
    pub fn sign(operator_key: &SigningKey, name: &str, version: u64, value: f64) -> Self {
        let signature = sign_digest(operator_key, Self::compute_digest(name, version, value));
        Self { name: name.into(), version, value, signature }
    }

    /// Checks the name, limits and signature, and returns the parameter's index in the workflow.
    pub fn validate(&self, mesh: &Mesh, verifier: &dyn Verifier) -> Result<usize, InputError> {
        let manifest = mesh.get_manifest();
        let mut fields = manifest.workflow.parameters.iter().enumerate();
        let Some((index, field)) = fields.find(|(_, field)| field.name == self.name) else {
            return Err(InputError::UnknownParameter(self.name.clone()));
        };
        check_range(&self.name, self.value, field.minimum, field.maximum)?;
        let digest = Self::compute_digest(&self.name, self.version, self.value);
        if !manifest.verify_daily_signature(digest, &self.signature, verifier) {
            return Err(InputError::BadSignature(self.name.clone()));
        }
        Ok(index)
    }
}
