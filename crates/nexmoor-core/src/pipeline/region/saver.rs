//! Computes the state that a region's table lacks after a binding round, and fetches what this member needs for that.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::state::{evaluate_stages, find_lacking_details};
use crate::environment::Environment;
use crate::feedback::{NextState, RegionState};
use crate::pipeline::Computations;
use crate::pipeline::computation::Computation;
use crate::pipeline::evaluator::list_dependent_stages;
use crate::pipeline::feedback::{FinishedRegion, list_optional_stages};
use crate::runtime::Runtime;
use crate::state_sync::Fetch;
use crate::table::Table;
use crate::timer::Timer;
use crate::wire::{Dependency, Item, StateVersion};
use crate::{Instant, Round, ZoneId};

#[derive(Default)]
pub(super) struct StateSaver {
    /// The binding round that the table lacks, and since when this member has known that.
    unsaved: Option<(Round, Instant)>,
    /// The state that follows that round if its iterations and the phases of its optional stages never finish.
    without_iterations: Option<Arc<RegionState>>,
    /// The next round, with the id of each state that is on the disk until that round is decided.
    written: BTreeSet<(Round, Round)>,
}

/// Returns the state with the id `round` that follows `computation`, or what this member lacks for it.
fn compute_state(
    environment: &Environment,
    computation: &mut Computation,
    region: ZoneId,
    round: Round,
) -> NextState {
    let is_abandoned = round != computation.snapshot.header.round;
    let mut omitted = list_dependent_stages(&environment.mesh, |index| {
        is_abandoned && computation.has_begun_iteration(index)
    });
    if round.0 >= StateVersion::WITHOUT_ITERATIONS {
        omitted.extend(list_optional_stages(environment, &computation.snapshot.header));
    }
    if let Some(phase) = find_lacking_details(computation, region).filter(|_| !is_abandoned) {
        return NextState::Lacking(Vec::from([Dependency::Details(phase, region)]));
    }
    if computation.evaluator.list_phases().any(|(index, _)| !omitted.contains(&index))
        || evaluate_stages(environment, computation, region, &omitted).is_none()
    {
        return NextState::Lacking(Vec::from([Dependency::Computation(computation.digest)]));
    }
    let get_input =
        &|node| computation.regions.get(&region)?.get_values(&environment.mesh, computation, node);
    let finished =
        FinishedRegion { environment, evaluator: &computation.evaluator, region, get_input, omitted };
    NextState::Ready(Arc::new(finished.compute_next_state(round)))
}

impl StateSaver {
    /// Computes the next state of `region`, and keeps it on the disk until a table has it. A log migration finds it there
    /// if this log decides nothing more.
    pub fn advance_state(&mut self, runtime: &mut Runtime, computations: &mut Computations, region: ZoneId) {
        self.update_next_state(runtime, computations, region);
        let round = runtime.get_next_round();
        self.written.retain(|(other, _)| *other == round);
        for state in
            Vec::from_iter(self.without_iterations.iter().chain(runtime.find_next_state(region)).cloned())
        {
            let tables = &runtime.get_member_state().tables;
            if self.written.insert((round, state.round)) && !tables.has_state(region, state.round) {
                let table = Table::new(Vec::new()).add_state(&state);
                if tables.has_room(&table) {
                    runtime.store.modify_state().member.tables.insert_table(
                        Arc::new(table),
                        region,
                        round,
                        None,
                    );
                }
            }
        }
    }

    /// Keeps [`Runtime::next_states`] up to date for `region`.
    fn update_next_state(&mut self, runtime: &mut Runtime, computations: &mut Computations, region: ZoneId) {
        let latest = runtime.get_latest_proposal().clone();
        let Some((round, header)) = latest.find_unsaved_round(Some(region)).zip(latest.get_header()) else {
            *self = Self::default();
            runtime.next_states.remove(&region);
            return;
        };
        if runtime.find_next_state(region).is_some() {
            return;
        }
        if self.unsaved.take_if(|(other, _)| *other != round).is_some() {
            self.without_iterations = None;
        }
        let (_, since) = *self.unsaved.get_or_insert((round, runtime.environment.now));
        let id = Computations::compute_binding_id(round);
        let mut computation = computations.find_binding(round);
        if let Some(computation) = computation.as_mut().filter(|_| self.without_iterations.is_none())
            && let optional = list_optional_stages(&runtime.environment, &computation.snapshot.header)
            && (0..computation.history.len()).any(|index| {
                computation.has_begun_iteration(index)
                    || (optional.contains(&index) && computation.list_begun_phases(index).next().is_some())
            })
            && let NextState::Ready(state) = compute_state(
                &runtime.environment,
                computation,
                region,
                Round(round.0 + StateVersion::WITHOUT_ITERATIONS),
            )
        {
            self.without_iterations = Some(state);
        }
        let next = match &mut computation {
            Some(computation) => {
                compute_state(&runtime.environment, computation, region, header.get_next_state_round())
            }
            None => NextState::Lacking(Vec::from([Dependency::Computation(id)])),
        };
        let (environment, timing) = (&runtime.environment, runtime.environment.timing);
        let due_time = computation.as_ref().map_or(since + timing.get_timeout(0), |computation| {
            let has_result = computation.evaluator.is_complete();
            let delay = if has_result { timing.get_timeout(0) } else { timing.get_phase_timeout() };
            since.max(computation.last_progress) + computation.get_iteration_time(environment) + delay
        });
        let configuration = runtime.get_configuration();
        let members = configuration.get_sites(&environment.mesh, region).list_members();
        // The leader's signers fetch what they lack from that leader, so the other members wait for a stalled round.
        let is_needed =
            runtime.select_leader(&members) == Some(environment.node) || header.state.is_pending();
        if let NextState::Lacking(dependencies) = &next
            && is_needed
            && runtime.environment.poll_deadline(Timer::ComputationFetch, due_time)
        {
            let former = computation.iter().flat_map(|held| {
                held.configuration.get_sites(&runtime.environment.mesh, region).list_members()
            });
            let members = Vec::from_iter(members.into_iter().chain(former));
            let needs_root = matches!(dependencies[..], [Dependency::Computation(_)]);
            let proposers = configuration.list_proposers();
            let leader = runtime.select_leader(&proposers).filter(|_| needs_root);
            Fetch {
                id,
                dependencies: dependencies.clone(),
                holders: [leader.as_slice(), &members, if needs_root { &proposers } else { &[] }].concat(),
                // The leading proposer may lack the decision, and then cannot run its stages again.
                data: Vec::from_iter(computation.and_then(|held| held.decision.clone()).map(Item::Decision)),
            }
            .publish_fetch(runtime);
        }
        runtime.next_states.insert(region, next);
    }
}
