//! Runs the iterations that this device hosts, on the freshest value of each peer.

mod inbox;
mod placement;
mod unit;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub(super) use self::placement::list_units;
use self::placement::{find_host, list_unit_nodes};
use self::unit::{HostState, Unit};
use super::evaluator::Evaluator;
use super::region::{build_members, evaluate_cells};
use super::{Computations, Outcomes};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::runtime::{Runtime, Verdict};
use crate::stage::{IterationPlan, IterationStart, Member, Placement, StageError};
use crate::transport::{Arrival, Audience};
use crate::wire::{Commit, Iterate, Phase, Signable, Signed};
use crate::{Instant, NodeId, Round, ZoneId};

/// A host that restarts commits again, and a corrupt one may commit any number of values.
const MAX_COMMITS_PER_UNIT: usize = 3;

#[derive(Default)]
pub(crate) struct Hosting {
    state: HostState,
    /// By stage index and unit number.
    units: BTreeMap<(usize, u32), Unit>,
    /// The units that this device hosts as a replica, by phase and region.
    assignments: BTreeMap<(Digest, ZoneId), Vec<u32>>,
}

fn list_iterations(evaluator: &Evaluator) -> impl Iterator<Item = (usize, &Phase, &IterationPlan)> {
    evaluator.list_phases().filter_map(|(index, phase)| Some((index, phase, phase.query.iteration.as_ref()?)))
}

impl Hosting {
    /// Stores an authenticated value.
    pub fn handle_iterate(&mut self, now: Instant, iterate: &Iterate, is_routed: bool) {
        self.state.inbox.insert_value(now, iterate, is_routed);
    }

    /// Stores the commit of a unit in a region that this device serves.
    pub fn handle_commit(
        runtime: &mut Runtime,
        computations: &mut Computations,
        arrival: &Arrival,
        signed: &Arc<Signed<Commit>>,
    ) -> Verdict {
        let (mesh, Commit { phase, unit, host, payload }) =
            (runtime.environment.mesh.clone(), &signed.content);
        let Some(computation) = computations.find_by_phase(*phase) else {
            return computations.judge_idle_phase(*phase);
        };
        let plan = computation.find_phase(*phase).and_then(|(_, phase)| phase.query.iteration.as_ref());
        let found = plan.and_then(|plan| {
            find_host(&mesh, &computation.configuration, &computation.evaluator, plan, *unit)
        });
        let Some((_, region)) = found.filter(|(expected, _)| {
            expected == host && payload.is_valid() && runtime.environment.verify_value(signed)
        }) else {
            return Verdict::Done;
        };
        let replicas = computation
            .get_committee(&mesh, region)
            .map(|committee| committee.members.clone())
            .unwrap_or_default();
        let Some(state) = computation.regions.get_mut(&region) else { return Verdict::Done };
        let prefix = signed.content.get_digest(&mesh).to_prefix();
        if state
            .commits
            .values()
            .filter(|held| (held.content.phase, held.content.unit) == (*phase, *unit))
            .count()
            < MAX_COMMITS_PER_UNIT
            && state.commits.insert(prefix, signed.clone()).is_none()
            && arrival.source == *host
        {
            runtime.send_item(Audience::Committee, &replicas, &arrival.item);
        }
        if arrival.source == *host {
            runtime.send_confirmation(*host, Commit::compute_publication_id(*phase, *unit), true);
        }
        Verdict::Done
    }

    /// Sends the values for `neighbor` again, because its link has changed.
    pub fn resend_values(&mut self, neighbor: NodeId) {
        self.units.values_mut().for_each(|unit| unit.resend_values(neighbor));
    }

    /// Returns the error of an iteration of the stage at this device.
    pub fn get_error(&self, stage_index: usize) -> Option<&StageError> {
        self.units
            .range((stage_index, 0)..=(stage_index, u32::MAX))
            .find_map(|(_, unit)| unit.iteration.as_ref().err())
    }

    /// Takes the running unit with `key`, or starts it on the members that `build` returns.
    fn take_unit<'a>(
        &mut self,
        environment: &Environment,
        (evaluator, phase): (&Evaluator, &Phase),
        key: (usize, u32),
        build: impl FnOnce() -> Result<Vec<Member<'a>>, StageError>,
    ) -> Unit {
        self.units.remove(&key).filter(|unit| unit.round == evaluator.header.round).unwrap_or_else(|| {
            let iteration = build().and_then(|members| {
                let start = IterationStart {
                    query: &phase.query,
                    unit: key.1,
                    members: &members,
                    previous_commit: self.state.commits.get(&key),
                };
                environment.stages[key.0].start_iteration(&evaluator.get_context(&environment.mesh), &start)
            });
            Unit::new(evaluator.header.round, key, iteration)
        })
    }

    /// Runs the units of the latest decided round. `attested_round` is the one that the council attested in this boot.
    pub fn advance_units(
        &mut self,
        runtime: &mut Runtime,
        outcomes: &Outcomes,
        computations: &mut Computations,
        incarnation: u64,
        attested_round: Round,
    ) {
        let (mesh, node, mut units) =
            (runtime.environment.mesh.clone(), runtime.environment.node, BTreeMap::new());
        (self.state.version.incarnation, self.state.first_own_round) = (incarnation, attested_round);
        if let Some(view) = outcomes.get_latest() {
            let (evaluator, header) = (&view.evaluator, &view.evaluator.header);
            self.state.inbox.set_min_round(header.round);
            let is_host = !header.membership.absent.contains(node) && !evaluator.inactive.contains(&node);
            for (index, phase, plan) in
                list_iterations(evaluator).filter(|(.., plan)| is_host && plan.placement == Placement::Device)
            {
                let build = || {
                    Ok(Vec::from([evaluator.build_member(
                        &runtime.environment,
                        index,
                        node,
                        view.get_values(),
                    )?]))
                };
                let mut unit =
                    self.take_unit(&runtime.environment, (evaluator, phase), (index, node.0), build);
                unit.advance_unit(runtime, &mut self.state, evaluator, phase, plan);
                units.insert((index, node.0), unit);
            }
        }
        let mut assignments = BTreeMap::new();
        if let Some(computation) = computations
            .find_latest(runtime)
            .filter(|computation| list_iterations(&computation.evaluator).next().is_some())
        {
            let mut regions: Vec<ZoneId> = computation.regions.keys().copied().collect();
            regions.retain(|region| evaluate_cells(&runtime.environment, computation, *region).is_some());
            let (computation, evaluator) = (&*computation, &computation.evaluator);
            for ((index, phase, plan), region) in list_iterations(evaluator)
                .flat_map(|iteration| regions.iter().map(move |region| (iteration, *region)))
            {
                let is_own = |unit: &u32| {
                    find_host(&mesh, &computation.configuration, evaluator, plan, *unit)
                        == Some((node, region))
                        && !units.contains_key(&(index, *unit))
                        && (plan.placement != Placement::Device
                            || evaluator.header.membership.absent.contains(NodeId(*unit)))
                };
                let numbers = self.assignments.remove(&(phase.id, region));
                let numbers: Vec<u32> = numbers.unwrap_or_else(|| {
                    list_units(&mesh, evaluator, plan, region).into_iter().filter(is_own).collect()
                });
                for number in numbers.iter().copied() {
                    let build = || {
                        build_members(
                            &runtime.environment,
                            computation,
                            index,
                            &list_unit_nodes(&mesh, evaluator, plan, number).unwrap_or_default(),
                        )
                    };
                    let mut unit =
                        self.take_unit(&runtime.environment, (evaluator, phase), (index, number), build);
                    unit.advance_unit(runtime, &mut self.state, evaluator, phase, plan);
                    units.insert((index, number), unit);
                }
                assignments.insert((phase.id, region), numbers);
            }
        }
        (self.units, self.assignments) = (units, assignments);
    }
}
