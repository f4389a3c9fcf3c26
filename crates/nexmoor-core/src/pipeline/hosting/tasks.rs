//! The shards' units that storing sites have asked this device to host.
//!
//! A task is not certified, so it must affect only the shards' units, whose result is checked. It ends with its stage, or once its author stops repeating it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::placement::{find_host, list_units};
use super::unit::UnitKey;
use crate::environment::Environment;
use crate::manifest::Configuration;
use crate::pipeline::Outcomes;
use crate::pipeline::evaluator::Evaluator;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::stage::{IterationPlan, Placement};
use crate::timer::Timer;
use crate::wire::{Phase, StageState, UnitTask};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

fn find_planned_host(mesh: &Mesh, shard: ZoneId) -> Option<NodeId> {
    mesh.find_shard_index(shard)?;
    mesh.get_first_configuration().get_collecting_site(mesh, shard).members.first().copied()
}

/// Returns [`UnitTask::other_hosts`].
pub(crate) fn list_other_hosts(
    mesh: &Mesh,
    configuration: &Configuration,
    evaluator: &Evaluator,
    plan: &IterationPlan,
) -> Vec<(ZoneId, NodeId)> {
    let add_host = |unit| Some((ZoneId(unit), find_host(mesh, configuration, evaluator, plan, unit)?.0));
    let hosts = list_units(mesh, evaluator, plan, ZoneId::ROOT).into_iter().filter_map(add_host);
    hosts.filter(|(shard, host)| find_planned_host(mesh, *shard) != Some(*host)).collect()
}

pub(super) struct HeldTask {
    pub task: Arc<UnitTask>,
    pub phase: Phase,
    /// Whether its unit has yet to start, since the round or the operand is new.
    pub is_new: bool,
    expiry: Instant,
}

impl HeldTask {
    /// Returns the host of the peer `unit`.
    pub fn find_host(&self, mesh: &Mesh, unit: u32) -> Option<NodeId> {
        let other = self.task.other_hosts.iter().find(|(shard, _)| shard.0 == unit).map(|(_, host)| *host);
        other.filter(|host| mesh.has_node(*host)).or_else(|| find_planned_host(mesh, ZoneId(unit)))
    }

    /// Returns whether an outcome shows that the task's stage has ended, or that its round is over.
    fn has_ended(&self, outcomes: &Outcomes) -> bool {
        outcomes.list_views().any(|view| {
            let (header, state) =
                (&view.evaluator.header, view.evaluator.stages.get(usize::from(self.task.stage_index)));
            let may_iterate = match state {
                Some(StageState::Running(phase)) => phase.query.iteration.is_some(),
                state => state == Some(&StageState::Waiting),
            };
            (header.round == self.task.round && !may_iterate)
                || self
                    .task
                    .binding_cycle
                    .is_some_and(|cycle| Some(cycle) < header.get_latest_binding_cycle())
        })
    }
}

#[derive(Default)]
pub(super) struct Tasks(BTreeMap<UnitKey, HeldTask>);

impl Tasks {
    /// Stores `task` if a storing member of its region has sent it to a device that may host it. `known_round` is the latest
    /// decided round that this device knows of. Returns that region.
    pub fn insert_task(
        &mut self,
        runtime: &Runtime,
        (header, task): (&RequestHeader, &Arc<UnitTask>),
        known_round: Round,
    ) -> Result<ZoneId, Verdict> {
        let Environment { mesh, node, now, timing, stages, .. } = &runtime.environment;
        let plan = task.query.iteration.as_ref().filter(|plan| plan.placement == Placement::Shard);
        let is_well_formed =
            stages.get(usize::from(task.stage_index)).is_some_and(|stage| stage.has_shard_units())
                && mesh.find_shard_index(task.shard).is_some()
                && task.operand.is_valid()
                && task.query.data.is_valid();
        let (plan, region) =
            (plan.filter(|_| is_well_formed).ok_or(Verdict::Done)?, mesh.get_shard_region(task.shard));
        let is_assigned = runtime.get_chain().list_configurations(mesh).any(|(_, configuration)| {
            let sites = configuration.get_sites(mesh, region);
            sites.contains(header.author)
                && (sites.contains(*node)
                    || configuration.get_collecting_site(mesh, task.shard).contains(*node))
        });
        // A host never returns to an earlier round, so a task beyond the next one waits for that round's outcome.
        if !is_assigned || task.round > known_round.get_next() {
            return Err(Verdict::Deferred);
        }
        let key = UnitKey {
            is_binding: task.binding_cycle.is_some(),
            stage_index: task.stage_index.into(),
            number: task.shard.0,
        };
        let held = self.0.get(&key);
        if held.is_some_and(|held| held.task.round > task.round) {
            return Err(Verdict::Done);
        }
        let is_new = held.is_none_or(|held| {
            held.is_new || (held.task.round, &held.task.operand) != (task.round, &task.operand)
        });
        let expiry = *now
            + timing.get_timeout(plan.timeout_hops).min(mesh.get_policy().period)
            + timing.get_round_timeout();
        let phase = Phase { id: header.statement, query: task.query.clone() };
        self.0.insert(key, HeldTask { task: task.clone(), phase, is_new, expiry });
        Ok(region)
    }

    /// Drops the tasks that have ended, and returns the others.
    pub fn poll_tasks(
        &mut self,
        environment: &mut Environment,
        outcomes: &Outcomes,
    ) -> impl Iterator<Item = (&UnitKey, &mut HeldTask)> + use<'_> {
        self.0.retain(|_, held| {
            !held.has_ended(outcomes) && !environment.poll_deadline(Timer::UnitTaskExpiry, held.expiry)
        });
        self.0.iter_mut()
    }
}
