//! Evaluates a finished stage for one cell or device.
//!
//! The values are a pure function of the certified roots and the device's input, so witnesses can compute them too.

use alloc::vec::Vec;

use super::{Basis, Pipeline, StageState, sanitize_result};
use crate::protocol::details::{Details, MissingDetail};
use crate::protocol::environment::Environment;
use crate::stage::{Estimate, Member, Payload, Settled, StageError};
use crate::wire::{Certified, DetailReference};
use crate::{NodeId, Reason, ZoneId};

/// Why a value cannot be computed.
pub(crate) enum Obstacle {
    MissingDetail(MissingDetail),
    Error(StageError),
}

impl From<StageError> for Obstacle {
    fn from(error: StageError) -> Self {
        Self::Error(error)
    }
}

impl Pipeline {
    /// Returns a device as the stage at `stage_index` sees it, with its settled upstream values.
    pub fn build_member<'a>(
        &self,
        environment: &Environment,
        details: &Details,
        stage_index: usize,
        node: NodeId,
        input: Option<&'a [f64]>,
    ) -> Result<Member<'a>, Obstacle> {
        let spec = &environment.mesh.get_manifest().workflow.stages[stage_index];
        let mut upstream = Vec::with_capacity(spec.upstream.len());
        for upstream_index in spec.get_upstream_indexes() {
            let estimate = self.evaluate_stage(environment, details, upstream_index, node, input)?;
            if estimate.relative_error > environment.mesh.get_policy().tolerance {
                return Err(StageError::new(
                    Reason::WaitingForUpstream,
                    "an upstream value exceeds the tolerance",
                )
                .into());
            }
            upstream.push(Settled(estimate));
        }
        Ok(Member { node, input, upstream })
    }

    /// Returns the census, the result and the last root of a finished stage.
    fn get_finished_stage(&self, stage_index: usize) -> Result<(&Basis, &Payload, &Certified), StageError> {
        match (&self.basis, self.stages.get(stage_index)) {
            (Some(basis), Some(StageState::Done { result, root, .. })) => Ok((basis, result, root)),
            _ => Err(StageError::new(Reason::WaitingForUpstream, "an upstream stage has not finished")),
        }
    }

    /// Returns the result of a finished stage for `cell`: the certified one, or the same bits from the details.
    pub fn evaluate_cell(
        &self,
        environment: &Environment,
        details: &Details,
        stage_index: usize,
        cell: ZoneId,
    ) -> Result<Payload, Obstacle> {
        let (mesh, (basis, result, root)) = (&environment.mesh, self.get_finished_stage(stage_index)?);
        if root.detail == DetailReference::None {
            return Ok(Payload::default());
        }
        if let Some(cell_result) = details.get_cell_result(root, cell) {
            return Ok(cell_result.clone());
        }
        let path = details.get_path(mesh, root, cell)?;
        let cell_result =
            environment.stages[stage_index].evaluate_cell(&basis.get_context(mesh), result, cell, &path);
        Ok(sanitize_result(cell_result, Payload::is_valid)?)
    }

    /// Returns the value of a finished stage at `node`, whose input in this round is `input`.
    pub fn evaluate_stage(
        &self,
        environment: &Environment,
        details: &Details,
        stage_index: usize,
        node: NodeId,
        input: Option<&[f64]>,
    ) -> Result<Estimate, Obstacle> {
        let (mesh, (basis, result, _)) = (&environment.mesh, self.get_finished_stage(stage_index)?);
        let member = self.build_member(environment, details, stage_index, node, input)?;
        let cell_result = self.evaluate_cell(environment, details, stage_index, mesh.get_cell(node))?;
        let estimate =
            environment.stages[stage_index].evaluate(&basis.get_context(mesh), result, &cell_result, &member);
        Ok(sanitize_result(estimate, |estimate| {
            estimate.values.iter().all(|value| value.is_finite())
                && estimate.absolute_error >= 0.0
                && estimate.relative_error >= 0.0
        })?)
    }
}
