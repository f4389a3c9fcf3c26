//! Runs the iterations that this device hosts, on the freshest value of each peer.
//!
//! An iteration belongs to its input snapshot. A later snapshot ends it, unless it is the binding one of the current cycle.
//! So a device runs the units of at most two rounds, and no decision has to wait for an iteration. Units of single devices
//! run for the binding round first.

mod inbox;
mod placement;
mod schedule;
mod tasks;
mod unit;

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use self::placement::list_unit_nodes;
pub(super) use self::placement::{find_host, is_at_computing_site, is_hosted_elsewhere, list_units};
use self::schedule::IterationSchedule;
pub(super) use self::schedule::is_abandoned;
use self::tasks::Tasks;
pub(super) use self::tasks::list_other_hosts;
use self::unit::{HostState, RunningPhase, Unit, UnitKey};
use super::evaluator::Evaluator;
use super::region::{build_members, evaluate_cells};
use super::{Computations, Outcomes};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::pubsub::TagValue;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::stage::{Context, Estimate, IterationStart, Member, Payload, Placement, StageError};
use crate::wire::{Iterate, UnitTask};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The units that this device hosts.
#[derive(Default)]
struct HostedUnits {
    units: BTreeMap<UnitKey, Unit>,
    /// Their numbers, by phase and by the cell or region that they belong to.
    assignments: BTreeMap<(Digest, ZoneId), Vec<u32>>,
}

#[derive(Default)]
pub(crate) struct Hosting {
    state: HostState,
    hosted: HostedUnits,
    tasks: Tasks,
    /// The samples that have not been published as tags, each with the index of its stage.
    new_estimates: Vec<(usize, Vec<f64>)>,
    /// The round of each stage's latest sample, by stage index.
    estimate_rounds: BTreeMap<usize, Round>,
}

/// Returns whether a stage's `result` shows that its iteration has ended nearer to the solution than a cold start.
fn has_progress(result: &Result<Estimate, StageError>, tolerance: f64) -> bool {
    result.as_ref().is_ok_and(|Estimate { values, absolute_error, relative_error, .. }| {
        *relative_error <= tolerance || values.iter().any(|value| value.abs() > 2.0 * absolute_error)
    })
}

impl HostState {
    fn get_saved_state(&self, stage_index: usize, number: u32) -> Option<&Payload> {
        self.saved_states.get(&(stage_index, number)).map(|(_, state)| state)
    }

    /// Drops the saved states of each stage that has ended without progress. A corrupt peer's values may have entered those,
    /// and an iteration that converges linearly would need many rounds to remove them.
    fn drop_unverified_states(&mut self, outcomes: &Outcomes, tolerance: f64) {
        self.saved_states.retain(|(stage_index, _), (round, _)| {
            let views = outcomes.list_views().filter(|view| view.evaluator.header.round >= *round);
            let mut results = views.filter_map(|view| view.estimates.get(*stage_index)?.as_ref());
            results.all(|result| has_progress(result, tolerance))
        });
    }

    /// Returns whether this device may run the units of `round`, and from now on refuses those of the rounds that it ends.
    ///
    /// A unit of an earlier round would receive nothing, and would publish higher versions than the later round's.
    /// The round of a task (`is_task`) is not certified, so it ends only the units of shards.
    fn enter_round(&mut self, round: Round, is_binding: bool, is_task: bool) -> bool {
        let (task_index, binding_index) = (usize::from(is_task), usize::from(is_binding));
        for inboxes in &mut self.inboxes[task_index..] {
            inboxes[..=binding_index].iter_mut().for_each(|inbox| inbox.set_min_round(round));
        }
        self.inboxes[task_index][binding_index].get_min_round() == round
    }
}

impl Hosting {
    /// Continues the versions of the previous manifest's iterates, since the incarnation stays.
    pub fn inherit_version(&mut self, predecessor: &Self) {
        self.state.version = predecessor.state.version;
    }

    /// Stores an authenticated value.
    pub fn handle_iterate(&mut self, environment: &Environment, iterate: &Iterate, is_routed: bool) {
        let stage = environment.stages.get(usize::from(iterate.stage_index));
        let inboxes =
            &mut self.state.inboxes[usize::from(stage.is_some_and(|stage| stage.has_shard_units()))];
        inboxes[usize::from(iterate.is_binding)].insert_value(environment.now, iterate, is_routed);
    }

    /// Returns when the receiving unit of `iterate` may update. That is after `now`, so that the values which are queued
    /// behind this one share the update.
    pub fn find_update_time(&self, now: Instant, iterate: &Iterate) -> Instant {
        let (is_binding, stage_index) = (iterate.is_binding, iterate.stage_index.into());
        let unit = self.hosted.units.get(&UnitKey { is_binding, stage_index, number: iterate.units[1] });
        unit.map_or(Instant::NEVER, |unit| unit.next_update.max(Instant(now.0 + 1)))
    }

    /// Notes that a site member of `region` asks for the commits of the phase `header.statement`.
    pub fn handle_fetch(
        &mut self,
        runtime: &Runtime,
        header: &RequestHeader,
        region: ZoneId,
        stage_index: usize,
    ) {
        let mesh = &runtime.environment.mesh;
        let mut configurations = runtime.get_chain().list_configurations(mesh);
        if stage_index < runtime.environment.stages.len()
            && configurations
                .any(|(_, configuration)| configuration.get_sites(mesh, region).contains(header.author))
        {
            self.state.insert_request((stage_index, region, header.author), header.statement);
            if header.is_repetition {
                self.state.repeated_request = Some(header.statement);
            }
        }
    }

    /// Notes that a site member asks this device to host a shard's unit in the phase `header.statement`.
    pub fn handle_task(
        &mut self,
        runtime: &Runtime,
        outcomes: &Outcomes,
        header: &RequestHeader,
        task: &Arc<UnitTask>,
    ) -> Result<(), Verdict> {
        let rounds = outcomes.list_views().map(|view| view.progress.round);
        let known_round = rounds.fold(runtime.get_latest_proposal().round, Round::max);
        let region = self.tasks.insert_task(runtime, (header, task), known_round)?;
        self.state.insert_request((task.stage_index.into(), region, header.author), header.statement);
        Ok(())
    }

    /// Returns whether this device runs its units of the phase with `id`.
    pub fn has_phase(&self, id: Digest) -> bool {
        self.hosted.assignments.keys().any(|(phase, _)| *phase == id)
    }

    /// Sends the values for `neighbor` again, because its link has changed.
    pub fn resend_values(&mut self, neighbor: NodeId) {
        self.hosted.units.values_mut().for_each(|unit| unit.resend_values(neighbor));
    }

    fn list_stage_units(&self, round: Round, stage_index: usize) -> impl Iterator<Item = (&UnitKey, &Unit)> {
        self.hosted
            .units
            .iter()
            .filter(move |(key, unit)| (unit.round, key.stage_index) == (round, stage_index))
    }

    /// Returns the error of an iteration of the stage in `round` at this device.
    pub fn get_error(&self, round: Round, stage_index: usize) -> Option<&StageError> {
        self.list_stage_units(round, stage_index).find_map(|(_, unit)| unit.iteration.as_ref().err())
    }

    /// Returns the number of units that have stopped with an error.
    pub fn count_errors(&self) -> usize {
        self.hosted.units.values().filter(|unit| unit.iteration.is_err()).count()
    }

    /// Returns the latest sample of the answer of `node`, which is this device, in an iteration of `round`.
    pub fn get_estimate(&self, round: Round, stage_index: usize, node: NodeId) -> Option<&Vec<f64>> {
        self.list_stage_units(round, stage_index).find(|(key, _)| key.number == node.0)?.1.estimate.as_ref()
    }

    /// Returns the latest sample of this device's answer in each running iteration.
    pub fn list_estimates(&self) -> impl Iterator<Item = &Vec<f64>> {
        self.hosted.units.values().filter_map(|unit| unit.estimate.as_ref())
    }

    /// Queues a sample for its tag, unless a later round has had one. The tag's value does not state its round.
    fn queue_estimate(&mut self, round: Round, stage_index: usize, estimate: Option<Vec<f64>>) {
        let latest_round = self.estimate_rounds.entry(stage_index).or_default();
        if let Some(values) = estimate.filter(|_| round >= *latest_round) {
            *latest_round = round;
            self.new_estimates.retain(|(index, _)| *index != stage_index);
            self.new_estimates.push((stage_index, values));
        }
    }

    /// Returns a new sample as a JSON array, with its tag `iterate:STAGE`.
    pub fn poll_tag_value(&mut self, mesh: &Mesh) -> Option<(String, TagValue)> {
        let (stage_index, values) = self.new_estimates.pop()?;
        let value = TagValue { is_json: true, bytes: format!("{values:?}").into_bytes().into() };
        Some((format!("iterate:{}", mesh.get_manifest().workflow.stages[stage_index].name), value))
    }

    /// Runs this device's units of `zone`. Those that `previous` lacks start on the output of `build_members`. A site member
    /// passes the digest of the input `snapshot`, and also runs the units of zones.
    fn advance_zone<'a>(
        &mut self,
        runtime: &mut Runtime,
        previous: &mut HostedUnits,
        (evaluator, zone): (&Evaluator, ZoneId),
        snapshot: Option<Digest>,
        build_members: impl Fn(&Environment, usize, &[NodeId]) -> Result<Vec<Member<'a>>, StageError>,
    ) {
        let (round, is_binding) = (evaluator.header.round, evaluator.header.binding_cycle.is_some());
        // A site member may be rounds ahead of its own outcome.
        if !self.state.enter_round(round, is_binding, false) || is_abandoned(runtime, evaluator) {
            return;
        }
        for (stage_index, phase) in evaluator.list_phases() {
            let Some(plan) = phase.query.iteration.as_ref().filter(|plan| {
                plan.placement.is_per_device() || (snapshot.is_some() && plan.placement != Placement::Shard)
            }) else {
                continue;
            };
            let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
            let (context, configuration) =
                (evaluator.get_context(&mesh), &runtime.find_configuration(&evaluator.header));
            let find_host = &|unit| Some(find_host(&mesh, configuration, evaluator, plan, unit)?.0);
            let is_own = |unit: &u32| find_host(*unit) == Some(node);
            let numbers = (previous.assignments.remove(&(phase.id, zone)))
                .or_else(|| self.hosted.assignments.remove(&(phase.id, zone)))
                .unwrap_or_else(|| {
                    list_units(&mesh, evaluator, plan, zone).into_iter().filter(is_own).collect()
                });
            let region = mesh.get_node_region(mesh.get_zone_nodes(zone)[0]);
            for number in numbers.iter().copied() {
                let key = UnitKey { is_binding, stage_index, number };
                if self.hosted.units.contains_key(&key) {
                    continue;
                }
                let build = |environment: &Environment| {
                    let nodes = list_unit_nodes(&mesh, evaluator, plan, number).unwrap_or_default();
                    build_members(environment, stage_index, &nodes)
                };
                let start_unit = || {
                    let (environment, saved_state) =
                        (&runtime.environment, self.state.get_saved_state(stage_index, number));
                    let iteration = build(environment).and_then(|members| {
                        let (query, members, unit) = (&phase.query, &members, number);
                        let start =
                            IterationStart { query, unit, is_binding, members, operand: None, saved_state };
                        environment.stages[stage_index].start_iteration(&context, &start)
                    });
                    Unit::new(environment.now, round, key, iteration)
                };
                // A zone's unit may have started on another proposal for the round.
                let origin = snapshot.filter(|_| !plan.placement.is_per_device());
                let running =
                    previous.units.remove(&key).filter(|unit| (unit.round, unit.origin) == (round, origin));
                let mut unit = running.unwrap_or_else(start_unit);
                unit.origin = origin;
                let stop_time = IterationSchedule::from_evaluator(&runtime.environment, evaluator).stop_time;
                let running = RunningPhase { phase, plan, configuration, region, find_host, stop_time };
                unit.advance_unit(runtime, &mut self.state, &running);
                if number == node.0
                    && plan.placement.is_per_device()
                    && unit.sample_estimate(&mut runtime.environment, &context, build)
                {
                    self.queue_estimate(round, stage_index, unit.estimate.clone());
                }
                self.hosted.units.insert(key, unit);
            }
            self.hosted.assignments.insert((phase.id, zone), numbers);
        }
    }

    /// Runs the shards' units for which this device holds a task.
    fn advance_tasks(&mut self, runtime: &mut Runtime, previous: &mut HostedUnits, outcomes: &Outcomes) {
        for (&key, held) in self.tasks.poll_tasks(&mut runtime.environment, outcomes) {
            let is_new = core::mem::take(&mut held.is_new);
            let (mesh, UnitTask { round, shard, operand, .. }, phase) =
                (runtime.environment.mesh.clone(), &*held.task, &held.phase);
            let Some(plan) = phase
                .query
                .iteration
                .as_ref()
                .filter(|_| self.state.enter_round(*round, key.is_binding, true))
            else {
                continue;
            };
            let start_unit = || {
                let start = IterationStart {
                    query: &phase.query,
                    unit: key.number,
                    is_binding: key.is_binding,
                    members: &[],
                    operand: Some(operand),
                    saved_state: self.state.get_saved_state(key.stage_index, key.number),
                };
                let algorithm = &runtime.environment.stages[key.stage_index];
                Unit::new(
                    runtime.environment.now,
                    *round,
                    key,
                    algorithm.start_iteration(&Context::for_survey(&mesh), &start),
                )
            };
            let mut unit = previous.units.remove(&key).filter(|_| !is_new).unwrap_or_else(start_unit);
            let (configuration, find_host) =
                (&runtime.get_configuration(), &|unit| held.find_host(&mesh, unit));
            // A task does not state when its inputs were fixed.
            let start =
                runtime.environment.get_mesh_time().saturating_sub(runtime.environment.now - unit.start);
            let stop_time =
                IterationSchedule::new(&runtime.environment, held.task.binding_cycle, start).stop_time;
            let region = mesh.get_shard_region(*shard);
            let running = RunningPhase { phase, plan, configuration, region, find_host, stop_time };
            unit.advance_unit(runtime, &mut self.state, &running);
            self.hosted.units.insert(key, unit);
        }
    }

    /// Runs the units of the latest round and of the binding one. `confirmed_round` is the first that was seen to hold this boot.
    pub fn advance_units(
        &mut self,
        runtime: &mut Runtime,
        outcomes: &Outcomes,
        computations: &mut Computations,
        confirmed_round: Round,
    ) {
        let mut previous = core::mem::take(&mut self.hosted);
        self.state.drop_unverified_states(outcomes, runtime.environment.mesh.get_policy().tolerance);
        (self.state.version.incarnation, self.state.first_own_round) =
            (crate::Version::compute_incarnation(confirmed_round), confirmed_round);
        let is_occupied =
            outcomes.poll_binding_iteration(runtime).is_some_and(|view| view.evaluator.has_device_units());
        let has_turn = |evaluator: &Evaluator| {
            !is_occupied || evaluator.header.binding_cycle.is_some() || !evaluator.has_device_units()
        };
        let views = outcomes.get_latest().into_iter().chain(outcomes.get_binding(runtime));
        for view in views.filter(|view| has_turn(&view.evaluator)) {
            let source = (&view.evaluator, runtime.environment.mesh.get_cell(runtime.environment.node));
            self.advance_zone(runtime, &mut previous, source, None, |environment, stage_index, nodes| {
                nodes.iter().map(|node| view.build_member(environment, stage_index, *node)).collect()
            });
        }
        let (latest_round, cycle) =
            (runtime.get_latest_proposal().round, runtime.environment.get_cycle_position().cycle);
        // The zones' units of a binding round start on its latest endorsement, while the council votes.
        let endorsement = computations.find_endorsement(runtime);
        for computation in computations.list_mut().filter(|computation| {
            let is_binding = computation.snapshot.header.binding_cycle == Some(cycle);
            let is_current = match computation.decision {
                Some(_) => is_binding || computation.proposal.round == latest_round,
                None => {
                    is_binding
                        && endorsement
                            .as_ref()
                            .is_some_and(|held| held.content.proposal == computation.proposal)
                        && !computation.evaluator.has_device_units()
                }
            };
            is_current
                && has_turn(&computation.evaluator)
                && computation.evaluator.list_phases().any(|(_, phase)| phase.query.iteration.is_some())
        }) {
            let mut regions: Vec<ZoneId> = computation.regions.keys().copied().collect();
            regions.retain(|region| evaluate_cells(&runtime.environment, computation, *region).is_some());
            for region in regions {
                let source = (&computation.evaluator, region);
                self.advance_zone(
                    runtime,
                    &mut previous,
                    source,
                    Some(computation.digest),
                    |environment, stage_index, nodes| {
                        build_members(environment, computation, stage_index, nodes)
                    },
                );
            }
        }
        self.advance_tasks(runtime, &mut previous, outcomes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_round_of_a_task_ends_only_the_units_of_shards() {
        let mut state = HostState::default();
        assert!(state.enter_round(Round(17), true, true));
        assert!(state.enter_round(Round(2), true, false) && state.enter_round(Round(3), false, false));
        assert!(!state.enter_round(Round(3), false, true));
        assert!(state.enter_round(Round(18), true, false));
        assert!(!state.enter_round(Round(17), true, true));
    }

    #[test]
    fn a_tag_gets_no_sample_of_the_binding_round_after_one_of_a_later_round() {
        let mut hosting = Hosting::default();
        for (round, stage_index) in [(7, 0), (8, 0), (7, 0), (7, 1)] {
            hosting.queue_estimate(Round(round), stage_index, Some(alloc::vec![round as f64]));
        }
        assert_eq!(hosting.new_estimates, [(0, alloc::vec![8.0]), (1, alloc::vec![7.0])]);
    }
}
