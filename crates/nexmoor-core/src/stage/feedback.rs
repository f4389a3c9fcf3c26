//! What a stage keeps from one binding round to the next, and how stages read it.
//!
//! The runtime stores the values with the regions' tables. `docs/internals/state.md` has the rules.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{Context, Estimate, Member, Payload, StageError, StateTime};
use crate::time::Duration;
use crate::wire::StateStatus;
use crate::{Mesh, NodeId};

/// One stage's stored values at one device.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StageValues {
    /// What an operand `previous.STAGE` reads. It is empty if the value is lost.
    pub previous: Vec<f64>,
    /// The elements of a [`Stateful`] stage. A device itself holds them only while that stage iterates, and without
    /// trailing zeros.
    pub elements: Vec<f64>,
}

/// The stored values of one device.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredValues(Option<Arc<[StageValues]>>);

impl From<Vec<StageValues>> for StoredValues {
    /// Takes the values of each stage, by its index in the workflow.
    fn from(stages: Vec<StageValues>) -> Self {
        Self(Some(stages.into()))
    }
}

impl StoredValues {
    /// Returns [`StageValues::previous`] of the stage at `stage_index`.
    pub fn get_previous(&self, stage_index: usize) -> &[f64] {
        self.find_stage(stage_index).map_or(&[], |stage| &stage.previous)
    }

    /// Returns [`StageValues::elements`] of the stage at `stage_index`.
    pub fn get_elements(&self, stage_index: usize) -> &[f64] {
        self.find_stage(stage_index).map_or(&[], |stage| &stage.elements)
    }

    fn find_stage(&self, stage_index: usize) -> Option<&StageValues> {
        self.0.as_ref()?.get(stage_index)
    }
}

/// The mesh-wide facts of a round that concern stored state. Both lists have one element for each stage, or none.
#[derive(Clone, Copy, Default)]
pub struct StateFacts<'a> {
    /// The state that the round reads.
    pub statuses: &'a [StateStatus],
    /// The finished pre-aggregations. Only committee members hold them, so `evaluate` must not read them.
    pub surveys: &'a [Option<Result<Payload, StageError>>],
}

impl Context<'_> {
    /// Returns the cycle whose binding round last changed the state of the stage at `stage_index`.
    pub fn get_state_cycle(&self, stage_index: usize) -> Option<u64> {
        self.state.statuses.get(stage_index)?.get_cycle()
    }

    /// Returns the time of the state of the stage at `stage_index`, once a binding round has changed it.
    pub fn get_state_time(&self, stage_index: usize) -> Option<StateTime> {
        self.state.statuses.get(stage_index)?.get_time()
    }

    /// Returns the Unix time of the plan that set the state of the stage at `stage_index`, while that state is the initial one.
    pub fn find_initial_time(&self, stage_index: usize) -> Option<Duration> {
        let is_initial = *self.state.statuses.get(stage_index)? == StateStatus::Initial;
        let history = self.mesh.get_manifest().workflow.stages.get(stage_index)?.find_state_history()?;
        let time_s = history.first_time_s.filter(|_| is_initial && self.mesh.get_policy().has_timed_state());
        time_s.map(Duration::from_secs)
    }

    /// Returns the number of cycles between [`Self::get_state_cycle`] and this round's, in which the stage had no result.
    pub fn count_skipped_cycles(&self, stage_index: usize) -> u64 {
        let cycles = self.cycle.zip(self.get_state_cycle(stage_index));
        cycles.map_or(0, |(cycle, state_cycle)| cycle.saturating_sub(state_cycle).saturating_sub(1))
    }
}

/// One number of a [`Stateful`] stage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StateElement {
    /// What the number belongs to, such as a matrix row. A new manifest may move it to any device.
    pub key: u64,
    /// Its value before the first binding round.
    pub initial: f64,
}

/// One device in a finished binding round.
pub struct FinishedDevice<'a> {
    /// The device, with the state that the round has read.
    pub member: &'a Member<'a>,
    /// The stage's result.
    pub result: &'a Payload,
    /// The stage's result for the device's cell.
    pub cell_result: &'a Payload,
    /// Returns the device's value of the stage with an index in the workflow, which may follow this stage. The error
    /// has [`Reason::InProgress`](crate::Reason::InProgress) if that value may exist and is unknown.
    pub evaluate_stage: &'a dyn Fn(usize) -> Result<Estimate, StageError>,
}

/// The state of a stage that is not just its last value. Every method must be a pure function.
///
/// If the stage fails or waits in a binding round, it keeps its state, and that cycle counts as skipped.
pub trait Stateful: Send + Sync {
    /// Returns the elements that `node` holds.
    fn list_elements(&self, mesh: &Mesh, node: NodeId) -> Vec<StateElement>;

    /// Returns how many of those can be other than their initial values. The planner bounds a table's size by it.
    fn count_changing_elements(&self, mesh: &Mesh, node: NodeId) -> usize {
        self.list_elements(mesh, node).len()
    }

    /// Returns whether several devices may hold one key, and only the sum of their elements has a meaning. A region
    /// then stores that sum at one of its devices, and a new manifest keeps it, whichever devices it retires.
    fn is_additive(&self) -> bool {
        false
    }

    /// Returns whether a new manifest gives the sum of the elements with `key` to the first device that holds that key.
    /// Otherwise those elements are copies of one value.
    fn is_summed(&self, _key: u64) -> bool {
        self.is_additive()
    }

    /// Returns whether the initial value is right for an element with `key` that an earlier state lacks, whatever its manifest.
    fn is_optional(&self, _key: u64) -> bool {
        false
    }

    /// Replaces each key of an earlier `numerics_version` in `elements` by its present one. They are the keys and values of
    /// one device under an earlier manifest, which `mesh` may have retired.
    fn convert_former_keys(&self, _mesh: &Mesh, _elements: &mut [(u64, f64)]) {}

    /// Returns the indexes of the stages that [`Self::compute_elements`] passes to [`FinishedDevice::evaluate_stage`].
    fn list_evaluated_stages(&self) -> Vec<usize> {
        Vec::new()
    }

    /// Returns the elements of a device after a binding round.
    fn compute_elements(
        &self,
        context: &Context<'_>,
        device: &FinishedDevice<'_>,
    ) -> Result<Vec<f64>, StageError>;

    /// Returns a bound on the absolute error of the elements after a binding round with `result`, which the next round
    /// reads as [`StateTime::get_absolute_error`].
    fn bound_error(&self, _context: &Context<'_>, _result: &Payload) -> f64 {
        0.0
    }

    /// Returns whether the stage's result in the round of `context` depends on which of two `cycles`, the earlier first, its
    /// state dates from. It is then partial while the clocks contradict its state by that much.
    fn distinguishes_cycles(&self, _context: &Context<'_>, _cycles: [u64; 2]) -> bool {
        true
    }

    /// Returns whether the stage completes a [deferred](Self::defer_round) round in the next one, which finds its cycle in
    /// [`StateTime::deferred_cycle`]. That round runs even without upstream values, on members without an input, and the
    /// stages that read this one's previous value wait for it.
    fn completes_deferred_rounds(&self) -> bool {
        false
    }

    /// Returns the elements of `member` after a binding round in which this stage's iteration has not finished, or in which
    /// a stage that [completes deferred rounds](Self::completes_deferred_rounds) has failed. That cycle counts as skipped, so
    /// the elements must retain its upstream values. By default an unfinished iteration loses the state.
    fn defer_round(&self, _context: &Context<'_>, _member: &Member<'_>) -> Result<Vec<f64>, StageError> {
        Err("the stage cannot defer a round".into())
    }

    /// Returns what `previous.STAGE` reads at `node`, which holds `elements`.
    fn select_previous(&self, _node: NodeId, elements: &[f64]) -> Vec<f64> {
        elements.into()
    }

    /// Returns `cell_result` without what only [`Self::compute_elements`] reads. The devices get that.
    fn abridge_cell_result(&self, cell_result: &Payload) -> Payload {
        cell_result.clone()
    }
}
