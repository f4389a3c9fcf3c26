//! What an algorithm can read: the mesh, the round's input snapshot and settled upstream values.

use alloc::format;
use alloc::vec::Vec;

use super::{Estimate, StageError, StateFacts, StoredValues};
use crate::{Mesh, NodeId, Reason};

/// The facts of one round that all devices agree on.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The devices, links, zones and workflow.
    pub mesh: &'a Mesh,
    /// The value of each workflow parameter.
    pub parameters: &'a [Option<f64>],
    /// The number of devices whose inputs count.
    pub contributor_count: u32,
    /// The excluded and suspended devices, ascending.
    pub inactive: &'a [NodeId],
    /// The cycle that the round binds, or else the one that it previews: the first unbound one since it fixed its inputs.
    pub cycle: Option<u64>,
    /// What the round reads of the state between cycles.
    pub state: StateFacts<'a>,
}

impl<'a> Context<'a> {
    /// Returns whether a phase without an iteration reduces `zone` and its parent at one device, so that the zone's upward value
    /// may exceed [`Payload::MAX_BYTES`](super::Payload::MAX_BYTES). Only that of a region is sent.
    pub fn is_reduced_locally(&self, zone: crate::ZoneId) -> bool {
        self.mesh.get_policy().has_timed_state() && self.mesh.find_region_index(zone).is_none()
    }

    /// Returns the context of a pre-aggregation, which precedes the round's facts.
    pub fn for_survey(mesh: &'a Mesh) -> Self {
        Self {
            mesh,
            parameters: &[],
            contributor_count: 0,
            inactive: &[],
            cycle: None,
            state: StateFacts::default(),
        }
    }

    /// Returns the parameter at `index`, or a [`Reason::MissingParameter`] error.
    pub fn get_parameter(&self, index: usize) -> Result<f64, StageError> {
        self.parameters.get(index).copied().flatten().ok_or_else(|| {
            let name =
                self.mesh.get_manifest().workflow.parameters.get(index).map_or("?", |field| &field.name);
            StageError::new(Reason::MissingParameter, format!("parameter {name} has not been set"))
        })
    }
}

/// A value of an upstream stage. Only the runtime constructs it, and only from a certified result, so a stage
/// cannot act on a partial value.
#[derive(Clone, Debug, PartialEq)]
pub struct Settled(pub(crate) Estimate);

impl Settled {
    /// Returns the stand-in for a value that a device without an input lacks. No answer can be computed from it.
    pub(crate) fn new_unavailable() -> Self {
        Self(Estimate {
            values: Vec::from([f64::NAN]),
            absolute_error: f64::MAX,
            relative_error: f64::MAX,
            method: "",
        })
    }

    pub(super) fn is_available(&self) -> bool {
        !self.values.iter().any(|value| value.is_nan())
    }
}

#[cfg(feature = "testing")]
impl Settled {
    /// Wraps `estimate` without a certificate, to test a stage without the runtime.
    pub fn from_uncertified(estimate: Estimate) -> Self {
        Self(estimate)
    }
}

impl core::ops::Deref for Settled {
    type Target = Estimate;

    fn deref(&self) -> &Estimate {
        &self.0
    }
}

/// One device, as a stage sees it.
#[derive(Clone, Debug)]
pub struct Member<'a> {
    /// The device.
    pub node: NodeId,
    /// Its input for this round, in the order of the workflow's fields, or `None` if it is not a contributor.
    pub input: Option<&'a [f64]>,
    /// Its value of each stage in [`StageSpec::upstream`](crate::manifest::StageSpec::upstream). In a
    /// pre-aggregation this is empty. A device without an input may lack a value, which is then NaN, and an error of
    /// an [`Operand`](super::Operand) that reads it.
    pub upstream: Vec<Settled>,
    /// Its values from the last binding round. A forecast lacks them.
    pub stored: StoredValues,
}

impl<'a> Member<'a> {
    /// Returns a device without upstream and stored values.
    pub fn new(node: NodeId, input: Option<&'a [f64]>) -> Self {
        Self { node, input, upstream: Vec::new(), stored: StoredValues::default() }
    }
}
