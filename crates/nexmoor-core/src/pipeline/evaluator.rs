//! Evaluates finished stages at one device. Committee members and the device itself run the same code.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::ids::collect_unique_ids;
use crate::stage::{Context, Estimate, Member, Payload, Settled, StageError, sanitize_result};
use crate::time::Duration;
use crate::wire::{Phase, RoundHeader, StageState};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// Returns whether a stage's results may be labeled settled and read downstream.
pub(super) fn is_trusted(environment: &Environment, stage_index: usize) -> bool {
    environment.stages[stage_index].is_verifiable() || environment.mesh.get_policy().assume_no_corrupt_devices
}

pub(crate) struct Evaluator {
    pub header: Arc<RoundHeader>,
    /// The value of each parameter, or its default.
    pub parameters: Vec<Option<f64>>,
    /// The excluded and suspended devices, ascending.
    pub inactive: Vec<NodeId>,
    pub stages: Vec<StageState>,
    /// By stage index and cell, for the finished stages that have details.
    pub cell_results: BTreeMap<(usize, ZoneId), Result<Payload, StageError>>,
}

impl Evaluator {
    pub fn new(mesh: &Mesh, header: Arc<RoundHeader>) -> Self {
        let fields = mesh.get_manifest().workflow.parameters.iter().enumerate();
        let inactive = header.membership.excluded.iter().chain(header.membership.suspended.iter());
        Self {
            parameters: fields
                .map(|(index, field)| {
                    header.parameters.get(index).copied().flatten().map(|(_, value)| value).or(field.default)
                })
                .collect(),
            inactive: collect_unique_ids(inactive),
            stages: Vec::new(),
            cell_results: BTreeMap::new(),
            header,
        }
    }

    pub fn get_context<'a>(&'a self, mesh: &'a Mesh) -> Context<'a> {
        let contributor_count = self.header.membership.contributor_count;
        let fixed_time = Duration::from_secs(self.header.inputs_fixed_s);
        let cycle = self.header.binding_cycle.or_else(|| Some(mesh.get_policy().locate_cycle(fixed_time).0));
        Context { mesh, parameters: &self.parameters, contributor_count, inactive: &self.inactive, cycle }
    }

    /// Returns each running phase with the index of its stage.
    pub fn list_phases(&self) -> impl Iterator<Item = (usize, &Phase)> {
        self.stages.iter().enumerate().filter_map(|(index, state)| {
            if let StageState::Running(phase) = state { Some((index, phase)) } else { None }
        })
    }

    /// Returns how long the running iterations may take.
    pub fn get_iteration_time(&self, environment: &Environment) -> Duration {
        let plans = self.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
        let timing = &environment.timing;
        plans
            .map(|plan| timing.get_timeout(plan.timeout_hops) + timing.get_phase_timeout())
            .max()
            .unwrap_or_default()
    }

    pub fn is_complete(&self) -> bool {
        self.list_phases().next().is_none()
    }

    /// Returns a device as the stage at `stage_index` sees it, with its settled upstream values.
    pub fn build_member<'a>(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
        input: Option<&'a [f64]>,
    ) -> Result<Member<'a>, StageError> {
        let evaluate_upstream = |upstream_index| {
            let estimate = self.evaluate_stage(environment, upstream_index, node, input)?;
            match estimate.relative_error > environment.mesh.get_policy().tolerance {
                true => Err(StageError::new(
                    Reason::WaitingForUpstream,
                    "an upstream value exceeds the tolerance",
                )),
                false => Ok(Settled(estimate)),
            }
        };
        let upstream_indexes =
            environment.mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes();
        Ok(Member {
            node,
            input,
            upstream: upstream_indexes.map(evaluate_upstream).collect::<Result<_, _>>()?,
        })
    }

    /// Returns the value of a finished stage at `node`, whose input in this round is `input`.
    pub fn evaluate_stage(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
        input: Option<&[f64]>,
    ) -> Result<Estimate, StageError> {
        let (mesh, Some(StageState::Done(result))) = (&environment.mesh, self.stages.get(stage_index)) else {
            return Err(StageError::new(Reason::WaitingForUpstream, "an upstream stage has not finished"));
        };
        let (member, no_details) =
            (self.build_member(environment, stage_index, node, input)?, Ok(Payload::default()));
        let cell_result = self
            .cell_results
            .get(&(stage_index, mesh.get_cell(node)))
            .unwrap_or(&no_details)
            .as_ref()
            .map_err(Clone::clone)?;
        let estimate =
            environment.stages[stage_index].evaluate(&self.get_context(mesh), result, cell_result, &member);
        sanitize_result(estimate, |estimate| {
            estimate.values.iter().all(|value| value.is_finite())
                && estimate.absolute_error >= 0.0
                && estimate.relative_error >= 0.0
        })
    }
}
