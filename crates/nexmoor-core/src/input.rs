//! Validation of inputs, and operator-signed parameters.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Signature, SigningKey, Verifier, sign_digest};
use crate::environment::Environment;
use crate::interface::Receipt;
use crate::manifest::MAX_PLAUSIBLE_VERSION;
use crate::storage::StoredOrders;
use crate::wire::{OperatorValues, RoundHeader};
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
    #[error("{0} is not signed by this mesh's operator key or daily key")]
    BadSignature(String),
    #[error("the names of the suspended devices exceed {} bytes", SignedSuspension::MAX_BYTES)]
    SuspensionTooLarge,
    #[error("{name} has version {version}; it must exceed the stored version {stored_version}")]
    StaleParameter { name: String, version: u64, stored_version: u64 },
    #[error("{name} has version {version}; it must exceed the status's order_version_floor, {floor}")]
    BelowFloor { name: String, version: u64, floor: u64 },
}

/// The name of the suspension list in errors.
pub const SUSPENSION_NAME: &str = "the suspension list";

fn check_revocation(mesh: &Mesh, name: Option<&str>, version: u64) -> Result<(), InputError> {
    let rules = &mesh.get_manifest().lineage.order_rules;
    if rules.find_revoked_version(name) < Some(version) {
        return Ok(());
    }
    Err(InputError::BelowFloor {
        name: name.unwrap_or(SUSPENSION_NAME).into(),
        version,
        floor: rules.version_floor,
    })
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
    /// A higher version replaces a lower one.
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

    /// Checks the name and the limits, and returns the parameter's index in the workflow.
    fn check_content(&self, mesh: &Mesh) -> Result<usize, InputError> {
        let mut fields = mesh.get_manifest().workflow.parameters.iter().enumerate();
        let Some((index, field)) = fields.find(|(_, field)| field.name == self.name) else {
            return Err(InputError::UnknownParameter(self.name.clone()));
        };
        check_range(&self.name, self.value, field.minimum, field.maximum).map(|()| index)
    }

    /// Checks the name, limits and signature, and returns the parameter's index in the workflow.
    pub fn validate(&self, mesh: &Mesh, verifier: &dyn Verifier) -> Result<usize, InputError> {
        let index = self.check_content(mesh)?;
        let digest = Self::compute_digest(&self.name, self.version, self.value);
        if !mesh.get_manifest().verify_daily_signature(digest, &self.signature, verifier) {
            return Err(InputError::BadSignature(self.name.clone()));
        }
        check_revocation(mesh, Some(&self.name), self.version).map(|()| index)
    }
}

/// The complete list of suspended devices, with the operator's signature. It stays valid under later manifests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedSuspension {
    /// A higher version replaces a lower one.
    pub version: u64,
    /// The names of the devices. Those that the manifest lacks are ignored.
    pub devices: Vec<String>,
    /// The operator's signature.
    pub signature: Signature,
}

impl SignedSuspension {
    /// The most bytes of all names together.
    pub const MAX_BYTES: usize = 50_000;

    /// Returns the digest that the signature covers.
    pub fn compute_digest(version: u64, devices: &[String]) -> Digest {
        Digest::compute("suspension", &(version, devices))
    }

    /// Signs a list of suspended devices.
    pub fn sign(operator_key: &SigningKey, version: u64, devices: Vec<String>) -> Self {
        let signature = sign_digest(operator_key, Self::compute_digest(version, &devices));
        Self { version, devices, signature }
    }
}

/// A signed instruction of the operator. Every device stores the latest ones of each kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Order {
    Parameter(SignedParameter),
    Suspension(SignedSuspension),
}

impl Order {
    /// Returns the name of a parameter, or `None` for the suspension list.
    pub fn get_key(&self) -> Option<&str> {
        if let Self::Parameter(parameter) = self { Some(&parameter.name) } else { None }
    }

    /// Returns the version.
    pub fn get_version(&self) -> u64 {
        self.get_rank().0
    }

    /// Orders the values of one key. The content breaks ties until a round has decided one, so all devices agree.
    pub(crate) fn get_rank(&self) -> (u64, u64) {
        match self {
            Self::Parameter(parameter) => (parameter.version, parameter.value.to_bits()),
            Self::Suspension(list) => (list.version, Digest::compute("suspended", &list.devices).to_short()),
        }
    }

    /// Returns whether the decided `header` holds this order or has superseded it, or `None` if a later round may hold it.
    pub(crate) fn find_receipt(&self, mesh: &Mesh, header: &RoundHeader) -> Option<Receipt> {
        let decided = header.find_order_rank(mesh, self.get_key());
        if decided == Some(self.get_rank()) {
            return Some(Receipt::Acknowledged);
        }
        let is_outdated = self.get_key().is_none()
            && mesh.get_manifest().lineage.order_rules.is_list_outdated(self.get_version());
        (is_outdated
            || self.has_revoked_version(mesh)
            || decided.is_some_and(|decided| decided.0 >= self.get_version()))
        .then_some(Receipt::Superseded)
    }

    /// Returns the id by which reports name the order.
    pub fn compute_id(&self) -> Digest {
        Digest::compute("order", &(self.get_key(), self.get_rank()))
    }

    /// Returns whether a manifest has revoked the version.
    pub(crate) fn has_revoked_version(&self, mesh: &Mesh) -> bool {
        check_revocation(mesh, self.get_key(), self.get_version()).is_err()
    }

    /// Returns whether a manifest has revoked the version, value or key of this storable order, so that no round takes it.
    pub(crate) fn is_revoked(&self, environment: &Environment) -> bool {
        let Environment { mesh, verifier, .. } = environment;
        self.has_revoked_version(mesh)
            || self.is_outside_workflow(mesh)
            || (!mesh.get_manifest().lineage.order_rules.former_keys.is_empty()
                && self.validate(mesh, &**verifier).is_err())
    }

    /// Returns the digest that the signature covers, and the signature.
    pub fn compute_signed_digest(&self) -> (Digest, &Signature) {
        match self {
            Self::Parameter(SignedParameter { name, version, value, signature }) => {
                (SignedParameter::compute_digest(name, *version, *value), signature)
            }
            Self::Suspension(SignedSuspension { version, devices, signature }) => {
                (SignedSuspension::compute_digest(*version, devices), signature)
            }
        }
    }

    /// Returns whether the signature is valid, or is by a former key that was revoked after `manifest_version`.
    pub(crate) fn has_signature_since(&self, environment: &Environment, manifest_version: u64) -> bool {
        let (manifest, verifier) = (environment.mesh.get_manifest(), &*environment.verifier);
        let (digest, signature) = self.compute_signed_digest();
        manifest.verify_daily_signature(digest, signature, verifier)
            || (self.get_version() <= MAX_PLAUSIBLE_VERSION
                && manifest.find_revoking_version(digest, signature, verifier).map(u64::from)
                    > Some(manifest_version))
    }

    /// Returns whether the workflow lacks the parameter, or its limits refuse the value.
    pub(crate) fn is_outside_workflow(&self, mesh: &Mesh) -> bool {
        matches!(self, Self::Parameter(parameter) if parameter.check_content(mesh).is_err())
    }

    /// Returns whether a device may store this order, which a rotation or a change of its parameter may have revoked.
    /// Until the log migration, its value may be in force or have superseded others, and a recovery needs its signature.
    pub(crate) fn is_storable(&self, environment: &Environment) -> bool {
        let Environment { mesh, verifier, .. } = environment;
        match self.validate(mesh, &**verifier) {
            Ok(()) => true,
            Err(InputError::SuspensionTooLarge) => false,
            // `None` selects the revocation of all keys.
            Err(_) => {
                check_revocation(mesh, None, self.get_version()).is_ok()
                    && self.has_signature_since(environment, 0)
            }
        }
    }

    /// Returns whether `values` hold this order.
    pub(crate) fn is_held_by(&self, mesh: &Mesh, values: &OperatorValues) -> bool {
        values.to_header().find_order_rank(mesh, self.get_key()) == Some(self.get_rank())
    }

    /// Checks the content and the signature.
    pub fn validate(&self, mesh: &Mesh, verifier: &dyn Verifier) -> Result<(), InputError> {
        let SignedSuspension { version, devices, signature } = match self {
            Self::Parameter(parameter) => return parameter.validate(mesh, verifier).map(drop),
            Self::Suspension(list) => list,
        };
        if crate::crypto::encode_value(devices).len() > SignedSuspension::MAX_BYTES {
            return Err(InputError::SuspensionTooLarge);
        }
        let digest = SignedSuspension::compute_digest(*version, devices);
        let is_signed = mesh.get_manifest().verify_daily_signature(digest, signature, verifier);
        is_signed.then_some(()).ok_or_else(|| InputError::BadSignature(SUSPENSION_NAME.into()))?;
        check_revocation(mesh, None, *version)
    }

    /// Returns the values of the first of `orders` for each key that is not revoked.
    pub(crate) fn collect_values(environment: &Environment, orders: &StoredOrders) -> OperatorValues {
        Self::select_values(&environment.mesh, |key| {
            orders
                .list_orders(key)
                .iter()
                .map(|held| &held.order)
                .find(|order| !order.is_revoked(environment))
        })
    }

    /// Returns the values of the order that `find_order` returns for each key.
    pub(crate) fn select_values<'a>(
        mesh: &Mesh,
        find_order: impl Fn(Option<&str>) -> Option<&'a Self>,
    ) -> OperatorValues {
        let get_value = |order: &Self| (order.get_version(), f64::from_bits(order.get_rank().1));
        let fields = mesh.get_manifest().workflow.parameters.iter();
        let parameters = fields.map(|field| find_order(Some(&field.name)).map(get_value)).collect();
        let Some(order @ Self::Suspension(list)) = find_order(None) else {
            return OperatorValues { parameters, ..OperatorValues::default() };
        };
        let names: BTreeSet<&str> = list.devices.iter().map(String::as_str).collect();
        let is_listed =
            |node: &NodeId| names.contains(mesh.get_manifest().devices[node.to_index()].name.as_str());
        OperatorValues {
            parameters,
            suspension: (order.get_rank(), mesh.get_nodes().filter(is_listed).collect()),
        }
    }
}
