//! Brings the commits of an iteration from their hosts to a region's committee.
//!
//! The leader fetches the signed commits and forwards them in batches. A check holds for any vector, so a batch omits
//! the signatures, which are most of its bytes. A corrupt member can then fail one check. Once a unit has moved, the
//! members verify every signature and wait for every unit, so that it cannot fail a second.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::state::{build_members, evaluate_cells, find_lacking_details, reduce_region};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::ids::collect_unique_ids;
use crate::pipeline::Computations;
use crate::pipeline::computation::Computation;
use crate::pipeline::hosting::{find_host, is_at_computing_site, list_other_hosts, list_units};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{Runtime, Verdict};
use crate::stage::{IterationPlan, Payload, Placement};
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Aggregate, Commit, CommitBatch, Item, Phase, RequestBody, Signed, UnitTask};
use crate::{Instant, NodeId, ZoneId};

/// A batch of this size still fits in one frame with its signature and route.
const BATCH_BYTES: usize = 900;
/// A leader that restarts forwards each unit's commit again.
const MAX_COMMITS_PER_UNIT: usize = 3;

/// The commits of one region's running phases.
#[derive(Default)]
pub(crate) struct CommitStore {
    /// The commits that hosts have sent to this device, by phase and unit.
    received: BTreeMap<(Digest, u32), Arc<Signed<Commit>>>,
    /// The batches with their authors, by the prefixes of their digests.
    batches: BTreeMap<[u8; 8], (NodeId, Arc<CommitBatch>)>,
    /// The phases whose batches this member has reduced without a request.
    copied_phases: BTreeSet<Digest>,
}

fn needs_signatures(plan: &IterationPlan) -> bool {
    !plan.moves.is_empty()
}

/// Returns the phase `id` with the index of its stage, if it is running or this member lacks its details in `region`.
fn find_open_phase(computation: &Computation, region: ZoneId, id: Digest) -> Option<(usize, &Phase)> {
    computation.find_phase(id).or_else(|| {
        find_lacking_details(computation, region).filter(|lacking| *lacking == id)?;
        let mut phases = (0..computation.history.len())
            .filter_map(|index| Some((index, &computation.get_last_phase(index)?.0)));
        phases.find(|(_, phase)| phase.id == id)
    })
}

impl CommitStore {
    pub fn drop_phase(&mut self, phase: Digest) {
        self.received.retain(|(other, _), _| *other != phase);
        self.batches.retain(|_, (_, batch)| batch.phase != phase);
    }

    fn find_batch(&self, phase: Digest, prefix: &[u8; 8]) -> Option<&Arc<CommitBatch>> {
        self.batches.get(prefix).map(|(_, batch)| batch).filter(|batch| batch.phase == phase)
    }

    /// Returns the batches with `prefixes`, or `None` if one of those is not held.
    pub fn find_batches(&self, phase: Digest, prefixes: &[[u8; 8]]) -> Option<Vec<Arc<CommitBatch>>> {
        prefixes.iter().map(|prefix| self.find_batch(phase, prefix).cloned()).collect()
    }

    /// Returns each unit's payload in the batches with `prefixes`, or `None` if one of those is not held.
    pub fn collect_payloads(&self, phase: Digest, prefixes: &[[u8; 8]]) -> Option<BTreeMap<u32, &Payload>> {
        let mut payloads = BTreeMap::new();
        for prefix in prefixes {
            let batch = self.find_batch(phase, prefix)?;
            payloads.extend(batch.commits.iter().map(|(unit, payload, _)| (*unit, payload)));
        }
        Some(payloads)
    }

    /// Stores a commit that its host has sent.
    pub fn handle_commit(
        environment: &Environment,
        computations: &mut Computations,
        signed: &Arc<Signed<Commit>>,
    ) -> Verdict {
        let Commit { phase, unit, host, payload } = &signed.content;
        let Some(computation) = computations.find_by_phase(*phase) else {
            return if computations.judge_idle_phase(*phase) == Verdict::Done {
                Verdict::Done
            } else {
                Verdict::Deferred
            };
        };
        if let Some(plan) = computation.find_iteration(*phase)
            && let Some((expected_host, region)) =
                find_host(&environment.mesh, &computation.configuration, &computation.evaluator, plan, *unit)
            && let Some(state) = computation.regions.get_mut(&region)
            && !state.commits.received.contains_key(&(*phase, *unit))
            && expected_host == *host
            && payload.is_valid()
            && environment.verify_value(signed)
        {
            state.commits.received.insert((*phase, *unit), signed.clone());
        }
        Verdict::Done
    }

    /// Stores a batch that `author` has forwarded.
    pub fn handle_batch(
        environment: &Environment,
        computations: &mut Computations,
        author: NodeId,
        batch: &Arc<CommitBatch>,
    ) -> Verdict {
        let (mesh, CommitBatch { phase, region, .. }) = (&environment.mesh, &**batch);
        let is_open =
            |computation: &&mut Computation| find_open_phase(computation, *region, *phase).is_some();
        let Some(computation) = computations.list_mut().find(is_open) else {
            return if computations.has_phase(*phase) {
                Verdict::Done
            } else {
                computations.judge_idle_phase(*phase)
            };
        };
        let plan = find_open_phase(computation, *region, *phase)
            .and_then(|(_, phase)| phase.query.iteration.as_ref());
        let Some(plan) = plan else { return Verdict::Done };
        let is_valid = computation.configuration.get_sites(mesh, *region).contains(author)
            && batch.commits.iter().all(|(unit, payload, signature)| {
                let found = find_host(mesh, &computation.configuration, &computation.evaluator, plan, *unit);
                let Some((host, _)) = found.filter(|(_, other)| other == region) else { return false };
                let is_signed = |signature| {
                    let content = Commit { phase: *phase, unit: *unit, host, payload: payload.clone() };
                    environment.verify_value(&Signed { content, signature })
                };
                payload.is_valid() && (!needs_signatures(plan) || signature.is_some_and(is_signed))
            });
        if let Some(state) = computation.regions.get_mut(region).filter(|_| is_valid) {
            let batches = &mut state.commits.batches;
            let held = batches.values().filter(|(other, held)| (*other, held.phase) == (author, *phase));
            let commit_count: usize = held.map(|(_, held)| held.commits.len().max(1)).sum();
            if commit_count < MAX_COMMITS_PER_UNIT * mesh.get_zone_nodes(*region).len() {
                batches.insert(batch.compute_prefix(), (author, batch.clone()));
            }
        }
        Verdict::Done
    }
}

/// Computes the details of `region` in the running phase `id` again, from the `batches` that an earlier boot has checked.
pub(in crate::pipeline) fn restore_reduction(
    environment: &Environment,
    computation: &mut Computation,
    (id, region): (Digest, ZoneId),
    batches: &[Arc<CommitBatch>],
) -> Option<()> {
    let (stage_index, phase) = computation.find_phase(id).map(|(index, phase)| (index, phase.clone()))?;
    let prefixes = Vec::from_iter(batches.iter().map(|batch| batch.compute_prefix()));
    let held = batches.iter().map(|batch| (environment.node, batch.clone()));
    computation.regions.get_mut(&region)?.commits.batches.extend(prefixes.iter().copied().zip(held));
    evaluate_cells(environment, computation, region)?;
    reduce_region(environment, computation, region, (stage_index, &phase), &prefixes).map(drop)
}

/// Reduces a phase whose commits the computing site of `region` has sent to this member of the first site, which needs
/// the values for its outcome. Returns the aggregate in the pass that computes it.
pub(super) fn reduce_copied_commits(
    environment: &Environment,
    computation: &mut Computation,
    region: ZoneId,
) -> Option<Aggregate> {
    let (mesh, store) = (&environment.mesh, &computation.regions.get(&region)?.commits);
    let (stage_index, phase, prefixes) = store.batches.values().find_map(|(_, batch)| {
        let (index, phase) = find_open_phase(computation, region, batch.phase)?;
        let plan = phase.query.iteration.as_ref().filter(|plan| is_at_computing_site(mesh, plan, region))?;
        let batches = store.batches.iter().filter(|(_, (_, batch))| batch.phase == phase.id);
        let prefixes = Vec::from_iter(batches.map(|(prefix, _)| *prefix));
        (!store.copied_phases.contains(&phase.id)
            && store.collect_payloads(phase.id, &prefixes)?.len()
                == list_units(mesh, &computation.evaluator, plan, region).len())
        .then(|| (index, phase.clone(), prefixes))
    })?;
    // If the phase has been concluded, this stops at its stage, after the upstream ones.
    evaluate_cells(environment, computation, region);
    computation.regions.get_mut(&region)?.commits.copied_phases.insert(phase.id);
    reduce_region(environment, computation, region, (stage_index, &phase), &prefixes)
}

/// Returns whether a member may reduce `phase` now on the batches with `prefixes`.
pub(super) fn is_selection_acceptable(
    environment: &Environment,
    computation: &Computation,
    (region, phase): (ZoneId, Digest),
    prefixes: &[[u8; 8]],
) -> bool {
    computation.find_iteration(phase).filter(|plan| needs_signatures(plan)).is_none_or(|plan| {
        let state = computation.regions.get(&region);
        let payloads = state.and_then(|state| state.commits.collect_payloads(phase, prefixes));
        let unit_count = list_units(&environment.mesh, &computation.evaluator, plan, region).len();
        payloads.is_some_and(|payloads| payloads.len() == unit_count)
            || computation.last_progress + environment.timing.get_timeout(plan.timeout_hops)
                <= environment.now
    })
}

/// Returns the task for the host of `shard`. Its operand is empty if the stage fails there, which the check then reports.
fn build_task(
    environment: &Environment,
    computation: &Computation,
    (stage_index, phase, plan): (usize, &Phase, &IterationPlan),
    shard: ZoneId,
) -> UnitTask {
    let (mesh, Computation { evaluator, configuration, .. }) = (&*environment.mesh, computation);
    let operand = build_members(environment, computation, stage_index, mesh.get_zone_nodes(shard)).and_then(
        |members| {
            environment.stages[stage_index].prepare_unit(
                &evaluator.get_context(mesh),
                &phase.query,
                shard,
                &members,
            )
        },
    );
    UnitTask {
        round: evaluator.header.round,
        binding_cycle: evaluator.header.binding_cycle,
        stage_index: stage_index as u16,
        shard,
        query: phase.query.clone(),
        other_hosts: list_other_hosts(mesh, configuration, evaluator, plan),
        operand: operand.ok().filter(Payload::is_valid).unwrap_or_default(),
    }
}

/// The leader's collection of the commits of one phase.
pub(super) struct CommitCollector {
    /// When the collection began, or the latest commit arrived.
    last_arrival: Instant,
    unit_count: usize,
    /// The host and the number of each unit whose commit has not arrived.
    awaited: BTreeSet<(NodeId, u32)>,
    /// The task of each shard's unit.
    tasks: BTreeMap<u32, Arc<UnitTask>>,
    unsent: CommitBatch,
    /// The prefix of each batch that has been forwarded.
    pub prefixes: Vec<[u8; 8]>,
    /// The request that holds each of those batches.
    pub requests: Vec<Item>,
}

impl CommitCollector {
    pub fn new(environment: &Environment, computation: &Computation, region: ZoneId, phase: &Phase) -> Self {
        let (mesh, evaluator, mut awaited) = (&environment.mesh, &computation.evaluator, BTreeSet::new());
        if let Some(plan) = &phase.query.iteration {
            let add_host =
                |unit| Some((find_host(mesh, &computation.configuration, evaluator, plan, unit)?.0, unit));
            awaited.extend(list_units(mesh, evaluator, plan, region).into_iter().filter_map(add_host));
        }
        let unsent = CommitBatch { phase: phase.id, region, commits: Vec::new() };
        Self {
            last_arrival: environment.now,
            unit_count: awaited.len(),
            awaited,
            tasks: BTreeMap::new(),
            unsent,
            prefixes: Vec::new(),
            requests: Vec::new(),
        }
    }

    fn forward_batch(&mut self, runtime: &mut Runtime, store: &mut CommitStore, members: &[NodeId]) {
        let batch =
            Arc::new(CommitBatch { commits: core::mem::take(&mut self.unsent.commits), ..self.unsent });
        let (node, prefix) = (runtime.environment.node, batch.compute_prefix());
        let request = runtime.sign_request(Digest::default(), RequestBody::Commits(batch.clone()));
        let others: Vec<NodeId> = members.iter().copied().filter(|member| *member != node).collect();
        runtime.send_item(Audience::Committee, &others, &request);
        store.batches.insert(prefix, (node, batch));
        self.prefixes.push(prefix);
        self.requests.push(request);
    }

    /// Fetches and forwards commits. The units of shards and zones start before the decision, and no phase is reduced before it (D3).
    ///
    /// Returns `Some` once every unit of a reachable host has committed, or the iteration has timed out.
    pub fn advance_collection(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        (stage_index, phase): (usize, &Phase),
        members: &[NodeId],
    ) -> Option<()> {
        let Some(plan) = &phase.query.iteration else { return Some(()) };
        let is_decided = computation.decision.is_some();
        (is_decided || !plan.placement.is_per_device()).then_some(())?;
        let (region, now, timing) = (self.unsent.region, runtime.environment.now, runtime.environment.timing);
        let commit_time = computation.last_progress + timing.get_timeout(plan.timeout_hops);
        let store = &mut computation.regions.get_mut(&region)?.commits;
        // The council may have begun to sign the aggregate of an earlier boot or leader, and would then sign no other.
        if let Some(batches) = runtime.get_member_state().iterations.checked_commits.get(&(phase.id, region))
        {
            if !batches.iter().map(|batch| batch.compute_prefix()).eq(self.prefixes.iter().copied()) {
                (self.prefixes, self.requests) = Default::default();
                for batch in batches.clone() {
                    self.unsent.commits.clone_from(&batch.commits);
                    self.forward_batch(runtime, store, members);
                }
            }
            return Some(());
        }
        let find_commit = |(_, unit): &(NodeId, u32)| store.received.get(&(phase.id, *unit)).cloned();
        let arrivals: Vec<_> = self.awaited.iter().filter_map(find_commit).collect();
        for Signed { content, signature } in arrivals.iter().map(|signed| &**signed) {
            self.last_arrival = now;
            self.awaited.remove(&(content.host, content.unit));
            let signature = needs_signatures(plan).then_some(*signature);
            self.unsent.commits.push((content.unit, content.payload.clone(), signature));
            if encode_value(&self.unsent).len() >= BATCH_BYTES {
                self.forward_batch(runtime, store, members);
            }
        }
        let has_majority = 2 * self.awaited.len() < self.unit_count;
        let deadline = match has_majority && plan.placement.is_per_device() && !needs_signatures(plan) {
            true => self.last_arrival + timing.get_stall_timeout(),
            false => commit_time.max(self.last_arrival) + timing.get_phase_timeout(),
        };
        let is_reachable =
            |(host, _): &(NodeId, u32)| runtime.transport.is_reachable(&runtime.environment, *host);
        if is_decided
            && (!self.awaited.iter().any(is_reachable)
                || runtime.environment.poll_deadline(Timer::CommitTimeout, deadline))
        {
            if !self.unsent.commits.is_empty() {
                self.forward_batch(runtime, store, members);
            }
            return Some(());
        }
        if plan.placement == Placement::Shard {
            let policy = RetryPolicy {
                response_time: timing.get_timeout(plan.timeout_hops) / 2,
                ..RetryPolicy::DEFAULT
            };
            for (host, unit) in self.awaited.iter().copied() {
                let task = self.tasks.entry(unit).or_insert_with(|| {
                    Arc::new(build_task(
                        &runtime.environment,
                        computation,
                        (stage_index, phase, plan),
                        ZoneId(unit),
                    ))
                });
                runtime.publish_request(
                    Topic::FetchCommits(phase.id, ZoneId(unit)),
                    phase.id,
                    || RequestBody::HostUnit(task.clone()),
                    |item| OutboundRequest {
                        policy,
                        ..OutboundRequest::new(Audience::Each, Vec::from([host]), item)
                    },
                );
            }
            return None;
        }
        let hosts = self.awaited.iter().map(|(host, _)| *host);
        let call = runtime.publish_request(
            Topic::FetchCommits(phase.id, region),
            phase.id,
            || RequestBody::FetchCommits { region, stage_index: stage_index as u16 },
            |item| OutboundRequest {
                policy: RetryPolicy { quiet_time: timing.get_local_timeout(), ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Each, collect_unique_ids(hosts), item)
            },
        );
        for host in arrivals.iter().map(|signed| signed.content.host) {
            if self.awaited.range((host, 0)..=(host, u32::MAX)).next().is_none() {
                call.remove_recipient(host);
            }
        }
        // A missing commit suggests a loss only once most units have committed and no more commits arrive.
        if !arrivals.is_empty() || (now < commit_time && !has_majority) {
            call.record_progress(now);
        }
        None
    }
}
