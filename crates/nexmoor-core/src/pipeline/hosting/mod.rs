//! Runs the iterations that this device hosts, on the freshest value of each peer.

mod inbox;
mod placement;
mod unit;

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use self::placement::list_unit_nodes;
pub(super) use self::placement::{find_host, is_hosted_elsewhere, list_units};
use self::unit::{HostState, RunningPhase, SentCommit, Unit};
use super::evaluator::Evaluator;
use super::region::{build_members, evaluate_cells};
use super::{Computations, Outcomes};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::pubsub::TagValue;
use crate::runtime::{RequestHeader, Runtime};
use crate::stage::{IterationStart, Member, Payload, StageError};
use crate::timer::Timer;
use crate::wire::Iterate;
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The units that this device hosts.
#[derive(Default)]
struct HostedUnits {
    /// By stage index and unit number.
    units: BTreeMap<(usize, u32), Unit>,
    /// Their numbers, by phase and by the cell or region that they belong to.
    assignments: BTreeMap<(Digest, ZoneId), Vec<u32>>,
}

#[derive(Default)]
pub(crate) struct Hosting {
    state: HostState,
    hosted: HostedUnits,
    /// The samples that have not been published as tags, each with the index of its stage.
    new_estimates: Vec<(usize, Vec<f64>)>,
    /// When the confirmation of this boot is overdue.
    confirmation_deadline: Option<Instant>,
    /// The empty commits of the units that this device has declined, by phase.
    declined: BTreeMap<Digest, Vec<SentCommit>>,
}

impl Hosting {
    /// Continues the versions of the previous manifest's iterates, since the incarnation stays.
    pub fn inherit_version(&mut self, predecessor: &Self) {
        self.state.version = predecessor.state.version;
    }

    /// Stores an authenticated value.
    pub fn handle_iterate(&mut self, now: Instant, iterate: &Iterate, is_routed: bool) {
        self.state.inbox.insert_value(now, iterate, is_routed);
    }

    /// Returns when the receiving unit of `iterate` may update. That is after `now`, so that the values which are queued
    /// behind this one share the update.
    pub fn find_update_time(&self, now: Instant, iterate: &Iterate) -> Instant {
        let unit = self.hosted.units.get(&(iterate.stage_index.into(), iterate.units[1]));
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
            self.state.request_serial += 1;
            let request = (header.statement, self.state.request_serial);
            self.state.commit_requests.insert((stage_index, region, header.author), request);
        }
    }

    /// Returns whether this device runs its units of the phase with `id`.
    pub fn has_phase(&self, id: Digest) -> bool {
        self.hosted.assignments.keys().any(|(phase, _)| *phase == id)
    }

    /// Sends the values for `neighbor` again, because its link has changed.
    pub fn resend_values(&mut self, neighbor: NodeId) {
        self.hosted.units.values_mut().for_each(|unit| unit.resend_values(neighbor));
    }

    /// Returns the error of an iteration of the stage at this device.
    pub fn get_error(&self, stage_index: usize) -> Option<&StageError> {
        let mut units = self.hosted.units.range((stage_index, 0)..=(stage_index, u32::MAX));
        units.find_map(|(_, unit)| unit.iteration.as_ref().err())
    }

    /// Returns the latest sample of the answer of `node`, which is this device, in an iteration of `round`.
    pub fn get_estimate(&self, round: Round, stage_index: usize, node: NodeId) -> Option<&Vec<f64>> {
        self.hosted.units.get(&(stage_index, node.0)).filter(|unit| unit.round == round)?.estimate.as_ref()
    }

    /// Returns the latest sample of this device's answer in each running iteration.
    pub fn list_estimates(&self) -> impl Iterator<Item = &Vec<f64>> {
        self.hosted.units.values().filter_map(|unit| unit.estimate.as_ref())
    }

    /// Returns a new sample as a JSON array, with its tag `iterate:STAGE`.
    pub fn poll_tag_value(&mut self, mesh: &Mesh) -> Option<(String, TagValue)> {
        let (stage_index, values) = self.new_estimates.pop()?;
        let value = TagValue { is_json: true, bytes: format!("{values:?}").into_bytes().into() };
        Some((format!("iterate:{}", mesh.get_manifest().workflow.stages[stage_index].name), value))
    }

    /// Runs this device's units of `zone`. Those that `previous` lacks start on the output of `build_members`.
    fn advance_zone<'a>(
        &mut self,
        runtime: &mut Runtime,
        previous: &mut HostedUnits,
        (evaluator, zone): (&Evaluator, ZoneId),
        is_member: bool,
        build_members: impl Fn(&Environment, usize, &[NodeId]) -> Result<Vec<Member<'a>>, StageError>,
    ) {
        // A site member may be rounds ahead of its own outcome, and no earlier round's value may evict one that it has used.
        self.state.inbox.set_min_round(evaluator.header.round);
        // A unit of an earlier round would receive nothing, and would publish higher versions than the later round's.
        if evaluator.header.round < self.state.inbox.get_min_round() {
            return;
        }
        for (stage_index, phase) in evaluator.list_phases() {
            let plan = phase.query.iteration.as_ref();
            let Some(plan) = plan.filter(|plan| is_member || plan.placement.is_per_device()) else {
                continue;
            };
            let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
            let (context, round) = (evaluator.get_context(&mesh), evaluator.header.round);
            let is_own = |unit: &u32| {
                find_host(&mesh, &runtime.find_configuration(&evaluator.header), evaluator, plan, *unit)
                    .is_some_and(|(host, _)| host == node)
            };
            let numbers = (previous.assignments.remove(&(phase.id, zone)))
                .or_else(|| self.hosted.assignments.remove(&(phase.id, zone)))
                .unwrap_or_else(|| {
                    list_units(&mesh, evaluator, plan, zone).into_iter().filter(is_own).collect()
                });
            for number in numbers.iter().copied() {
                let key = (stage_index, number);
                if self.hosted.units.contains_key(&key) {
                    continue;
                }
                let build = |environment: &Environment| {
                    let nodes = list_unit_nodes(&mesh, evaluator, plan, number).unwrap_or_default();
                    build_members(environment, stage_index, &nodes)
                };
                let start_unit = || {
                    let (environment, saved_state) =
                        (&runtime.environment, self.state.saved_states.get(&key));
                    let iteration = build(environment).and_then(|members| {
                        let start = IterationStart {
                            query: &phase.query,
                            unit: number,
                            members: &members,
                            saved_state,
                        };
                        environment.stages[stage_index].start_iteration(&context, &start)
                    });
                    Unit::new(environment.now, round, key, iteration)
                };
                let running = previous.units.remove(&key).filter(|unit| unit.round == round);
                let mut unit = running.unwrap_or_else(start_unit);
                unit.advance_unit(runtime, &mut self.state, &RunningPhase { evaluator, phase, plan });
                if number == node.0
                    && plan.placement.is_per_device()
                    && unit.sample_estimate(&mut runtime.environment, &context, build)
                {
                    self.new_estimates.extend(unit.estimate.clone().map(|values| (stage_index, values)));
                }
                self.hosted.units.insert(key, unit);
            }
            self.hosted.assignments.insert((phase.id, zone), numbers);
        }
    }

    /// Sends an empty commit for each unit that this device cannot run because the confirmation of its boot is overdue.
    ///
    /// The round that confirms the boot may be waiting for the iteration. Once a unit has moved, the members wait a whole
    /// timeout for a missing commit, while an empty one moves its unit at the next check.
    pub fn decline_units(
        &mut self,
        runtime: &mut Runtime,
        outcomes: &Outcomes,
        computations: &mut Computations,
    ) {
        let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
        let deadline = runtime.environment.now + runtime.environment.timing.get_round_timeout();
        let deadline = *self.confirmation_deadline.get_or_insert(deadline);
        let mut previous = core::mem::take(&mut self.declined);
        let released = outcomes.find_pending_outcome().map(|outcome| Evaluator {
            stages: outcome.stages.clone(),
            ..Evaluator::new(&mesh, outcome.header.clone())
        });
        let computed = computations.find_latest(runtime).map(|computation| &computation.evaluator);
        for evaluator in computed.into_iter().chain(&released) {
            for (stage_index, phase) in evaluator.list_phases() {
                if let Some(plan) = &phase.query.iteration
                    && plan.placement.is_per_device()
                    && !plan.moves.is_empty()
                    && !self.declined.contains_key(&phase.id)
                    && runtime.environment.poll_deadline(Timer::UnitDecline, deadline)
                {
                    let configuration = runtime.find_configuration(&evaluator.header);
                    let sign_empty_commit = |unit| {
                        let (host, region) = find_host(&mesh, &configuration, evaluator, plan, unit)?;
                        (host == node).then(|| {
                            SentCommit::new(&runtime.environment, phase.id, unit, region, Payload::default())
                        })
                    };
                    let mut commits = previous.remove(&phase.id).unwrap_or_else(|| {
                        let units = list_units(&mesh, evaluator, plan, ZoneId::ROOT);
                        units.into_iter().filter_map(sign_empty_commit).collect()
                    });
                    for commit in &mut commits {
                        commit.send_commit(runtime, &self.state, &evaluator.header, (stage_index, phase.id));
                    }
                    self.declined.insert(phase.id, commits);
                }
            }
        }
    }

    /// Runs the units of the latest decided round. `confirmed_round` is the first that was seen to hold this boot.
    pub fn advance_units(
        &mut self,
        runtime: &mut Runtime,
        outcomes: &Outcomes,
        computations: &mut Computations,
        confirmed_round: Round,
    ) {
        let mut previous = core::mem::take(&mut self.hosted);
        (self.state.version.incarnation, self.state.first_own_round) =
            (crate::Version::compute_incarnation(confirmed_round), confirmed_round);
        if let Some(view) = outcomes.get_latest() {
            let source = (&view.evaluator, runtime.environment.mesh.get_cell(runtime.environment.node));

            self.advance_zone(runtime, &mut previous, source, false, |environment, stage_index, nodes| {
                nodes.iter().map(|node| view.build_member(environment, stage_index, *node)).collect()
            });
        }
        if let Some(computation) = computations.find_latest(runtime)
            && computation.evaluator.list_phases().any(|(_, phase)| phase.query.iteration.is_some())
        {
            let mut regions: Vec<ZoneId> = computation.regions.keys().copied().collect();
            regions.retain(|region| evaluate_cells(&runtime.environment, computation, *region).is_some());
            for region in regions {
                let source = (&computation.evaluator, region);
                self.advance_zone(runtime, &mut previous, source, true, |environment, stage_index, nodes| {
                    build_members(environment, computation, stage_index, nodes)
                });
            }
        }
    }
}
