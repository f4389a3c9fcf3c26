//! The general interface of a stage: a sequence of certified phases over the zone hierarchy.
//!
//! Committee members sign only what they computed, so every method except `start_iteration` must be a pure function
//! that gives bit-identical results on every device: use `libm`, and no randomness, clock or hash map order.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Context, Forecast, Iteration, IterationPlan, IterationStart, Member, Speculation, Stateful};
use crate::manifest::StageSpec;
use crate::{Mesh, NodeId, Reason, ZoneId};

/// A value that travels over the radio. Each real takes 8 bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// Real numbers. The runtime turns a non-finite one into [`Reason::ProcessorError`].
    pub reals: Vec<f64>,
    /// Anything else, in an encoding of the processor's choice.
    pub bytes: Vec<u8>,
}

impl Payload {
    /// The largest size of a payload.
    pub const MAX_BYTES: usize = 16_000;

    /// Returns the size on the radio, without length prefixes.
    pub fn get_byte_count(&self) -> usize {
        8 * self.reals.len() + self.bytes.len()
    }

    /// Returns whether all reals are finite and the size is within [`Self::MAX_BYTES`].
    pub fn is_valid(&self) -> bool {
        self.get_byte_count() <= Self::MAX_BYTES && self.reals.iter().all(|real| real.is_finite())
    }
}

impl From<Vec<f64>> for Payload {
    fn from(reals: Vec<f64>) -> Self {
        Self { reals, bytes: Vec::new() }
    }
}

/// Why a stage cannot settle in this round. It makes that stage partial and affects no independent stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct StageError {
    /// The reason on the answer.
    pub reason: Reason,
    /// The cause, for people. The runtime keeps the first 200 characters.
    pub message: String,
}

impl StageError {
    /// Returns an error with `reason`.
    pub fn new(reason: Reason, message: impl Into<String>) -> Self {
        Self { reason, message: message.into() }
    }
}

impl From<&str> for StageError {
    fn from(message: &str) -> Self {
        Self::new(Reason::ProcessorError, message)
    }
}

/// Turns an oversized or non-finite value into an error, and shortens the message of an error.
pub(crate) fn sanitize_result<T>(
    result: Result<T, StageError>,
    is_valid: impl FnOnce(&T) -> bool,
) -> Result<T, StageError> {
    match result {
        Ok(value) if is_valid(&value) => Ok(value),
        Ok(_) => Err("the processor returned a non-finite number or a payload over 16,000 bytes".into()),
        Err(StageError { reason, message }) => {
            Err(StageError { reason, message: message.chars().take(200).collect() })
        }
    }
}

/// What one phase asks of every cell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The algorithm's state, such as a price bracket. It may be sent to every device, so keep it small.
    pub data: Payload,
    /// If set, an iteration runs first, and the phase reduces what it commits.
    pub iteration: Option<IterationPlan>,
}

/// What follows a phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Another phase. A stage may take up to [`Step::MAX_SWEEP_COUNT`] in one round.
    Sweep(Query),
    /// The stage's result, which is sent to every device and passed to [`Algorithm::evaluate`].
    Done(Payload),
}

impl Step {
    /// The largest number of phases of one stage in one round.
    pub const MAX_SWEEP_COUNT: usize = 64;
}

/// One zone's output in a phase.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reduction {
    /// Goes to the parent zone, or from the root to [`Algorithm::finish`].
    pub upward: Payload,
    /// Goes to [`Algorithm::evaluate_cell`] for every cell of the zone. In one phase either every zone has a
    /// detail, which may be empty, or none has.
    pub detail: Option<Payload>,
}

/// A stage's value at one device.
#[derive(Clone, Debug, PartialEq)]
pub struct Estimate {
    /// The value. A scalar has one element.
    pub values: Vec<f64>,
    /// A bound on the absolute error of each element, with upstream and rounding errors included.
    pub absolute_error: f64,
    /// A bound on |value - exact| / |exact|. For an element so close to 0 that rounding leaves no such bound within the
    /// tolerance, the divisor is 0.001 * the stage's largest |exact| at any device.
    pub relative_error: f64,
    /// The method that computed the value.
    pub method: &'static str,
}

/// A pre-aggregation: a reduction that is part of every round's input collection, and so takes no phase of its own.
///
/// No upstream value is known yet, and `map` and `merge` see neither parameters nor the contributor count.
pub trait Survey: Send + Sync {
    /// Returns whether `map` also gets the devices that are not contributors, as for their stored values.
    fn maps_all_devices(&self) -> bool {
        false
    }

    /// Returns one contributor's term.
    fn map(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Payload, StageError>;

    /// Combines the terms of a cell's or region's contributors, or those of a zone's children. `terms` is not empty.
    fn merge(&self, context: &Context<'_>, terms: &[&Payload]) -> Result<Payload, StageError>;

    /// Condenses the mesh's total into what is sent to every region and passed to [`Algorithm::begin`].
    fn finish(&self, context: &Context<'_>, total: Payload) -> Result<Payload, StageError>;
}

/// A stage's algorithm. One instance serves all rounds and, in the simulator, all devices.
pub trait Algorithm: Send + Sync {
    /// Returns the algorithm that this one wraps. Every method with a default then forwards to it.
    fn get_wrapped(&self) -> Option<&dyn Algorithm> {
        None
    }

    /// Returns this stage's pre-aggregation.
    fn get_survey(&self) -> Option<&dyn Survey> {
        self.get_wrapped()?.get_survey()
    }

    /// Returns this stage's speculation, with which it may finish without a phase.
    fn get_speculation(&self) -> Option<&dyn Speculation> {
        self.get_wrapped()?.get_speculation()
    }

    /// Returns the state that this stage keeps between cycles, unless that is only its last value.
    fn get_state(&self) -> Option<&dyn Stateful> {
        self.get_wrapped()?.get_state()
    }

    /// Returns the range outside which every `previous` value of the stage at `stage_index` has the same effect on this
    /// stage as the range's end. Devices get their values clamped to it, which takes fewer bytes.
    fn get_previous_range(&self, stage_index: usize) -> [f64; 2] {
        self.get_wrapped().map_or([f64::MIN, f64::MAX], |inner| inner.get_previous_range(stage_index))
    }

    /// Returns whether the stage is done after its pre-aggregation, with the same value at every device.
    fn has_common_value(&self) -> bool {
        self.get_wrapped().is_some_and(Algorithm::has_common_value)
    }

    /// Returns whether a corrupt device is unable to change the result. If not, the answer is settled only
    /// under [`Policy::assume_no_corrupt_devices`](crate::manifest::Policy::assume_no_corrupt_devices).
    fn is_verifiable(&self) -> bool {
        self.get_wrapped().is_none_or(Algorithm::is_verifiable)
    }

    /// Called once when the agent of `node` starts, so that data which its rounds will need is not computed on
    /// their critical path. Skipping it must not change any result.
    fn prepare_device(&self, mesh: &Mesh, node: NodeId) {
        self.get_wrapped().inspect(|inner| inner.prepare_device(mesh, node));
    }

    /// Predicts the exchanges between neighbors for the planner's report, if the stage `spec` has any. An error says
    /// why they cannot be predicted.
    fn forecast_iterations(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Option<Forecast>, StageError> {
        self.get_wrapped().map_or(Ok(None), |inner| inner.forecast_iterations(mesh, spec))
    }

    /// Returns whether a phase of this stage may have an iteration. The planner lets no other stage's state depend on such a
    /// stage, since an iteration's result cannot be computed again.
    fn has_iterations(&self) -> bool {
        self.get_wrapped().is_some_and(Algorithm::has_iterations)
    }

    /// Returns the first step, once all upstream stages are settled and at least one device contributes.
    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError>;

    /// Returns whether the phase of `query` reads the details of the preceding one. Neither may have an iteration.
    fn reads_previous_details(&self, query: &Query) -> bool {
        self.get_wrapped().is_some_and(|inner| inner.reads_previous_details(query))
    }

    /// Reduces one cell. `members` lists all its devices in ascending order, contributors or not.
    ///
    /// `commits` is empty without an iteration. Otherwise it has one entry for the cell's unit, or one for each
    /// member, as the placement says. An entry is `None` if the unit does not exist or its host is late.
    /// A corrupt host or site member can substitute any valid payload. With [`Self::reads_previous_details`], it
    /// holds those details, from the root down to the cell.
    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError>;

    /// Reduces a zone from the `upward` payloads of its children. The runtime reduces every zone, even one
    /// whose devices are all absent, so it passes no `None`.
    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError>;

    /// Decides what follows a phase, from the root's `upward` payload.
    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError>;

    /// Returns what the devices of `cell` need from `details`, the last phase's details from the root down to that
    /// cell. A region's site does this for all its cells, so that only the output is sent to the devices.
    fn evaluate_cell(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Payload, StageError> {
        match self.get_wrapped() {
            Some(inner) => inner.evaluate_cell(context, result, cell, details),
            None => Ok(details.last().copied().cloned().unwrap_or_default()),
        }
    }

    /// Returns the value at `member`. `cell_result` is the output of [`Self::evaluate_cell`] for the member's
    /// cell, and is empty if the last phase had no details.
    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError>;

    /// Returns the name and the value of each group of devices, if `result` has one for each. Every answer lists them.
    fn list_group_values(&self, context: &Context<'_>, result: &Payload) -> Vec<(String, Vec<f64>)> {
        self.get_wrapped().map_or_else(Vec::new, |inner| inner.list_group_values(context, result))
    }

    /// Returns the reason that answers state for a failure with `certified_reason`. Unlike that one, it may change between
    /// builds, since no committee or ledger recomputes it.
    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        self.get_wrapped().map_or(certified_reason, |inner| inner.get_answer_reason(certified_reason))
    }

    /// Returns the result that the iteration of `query` will probably end with, bit for bit. The sites then send their outcomes
    /// while the council concludes. For that, [`Self::evaluate_cell`] gets only the details within the region.
    fn predict_result(&self, context: &Context<'_>, query: &Query) -> Option<Payload> {
        self.get_wrapped()?.predict_result(context, query)
    }

    /// Returns whether every iteration of this stage has [`Placement::Shard`](super::Placement::Shard). Tasks are not
    /// certified, so a host ignores those of any other stage.
    fn has_shard_units(&self) -> bool {
        self.get_wrapped().is_some_and(Algorithm::has_shard_units)
    }

    /// With [`Placement::Shard`](super::Placement::Shard): returns what the host of `shard` needs of its devices `members`.
    /// It is sent over the radio, and a corrupt site member can substitute any valid payload.
    fn prepare_unit(
        &self,
        context: &Context<'_>,
        query: &Query,
        shard: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Payload, StageError> {
        self.get_wrapped()
            .map_or(Ok(Payload::default()), |inner| inner.prepare_unit(context, query, shard, members))
    }

    /// Starts the iteration of one device or zone at its host. It runs until the stage ends, across phases,
    /// unless a later query moves it to another host. The `context` of a shard's unit has only the mesh.
    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        let inner = self.get_wrapped().ok_or("the query plans an iteration, but the processor has none")?;
        inner.start_iteration(context, start)
    }
}
