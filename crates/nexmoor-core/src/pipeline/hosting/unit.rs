//! One running iteration at its host: when it updates, publishes and commits.
//!
//! A routed value can be overtaken, and an earlier boot of this device may have used its successor. So in a round that
//! an earlier boot may have taken part in, a unit uses a routed value only if that names this boot's incarnation.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::inbox::{Inbox, Received};
use super::placement::list_site_hosts;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::{Configuration, Medium, Radio};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::stage::{
    Context, Iteration, IterationPlan, Member, Payload, Placement, Publication, Sample, StageError,
    sanitize_result,
};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Commit, Item, Iterate, Message, Phase};
use crate::{Instant, NodeId, Round, Version, ZoneId};

/// The answer shows a new iterate after this many hop times, or after an eighth of the iteration's age if that is longer.
const ESTIMATE_INTERVAL_HOPS: u32 = 32;

/// Returns the time in which `radio` carries one update of a single device's unit. Every device sends to every neighbor, so
/// a faster pace only makes frames collide, those of the phases too.
fn estimate_send_time(
    mut radio: Radio,
    has_contention: bool,
    publications: &[Publication],
    peer_count: usize,
) -> Duration {
    if !has_contention {
        radio.medium = Medium::Ideal;
    }
    let count_bytes = |publication: &Publication| {
        let Payload { reals, bytes } = &publication.value;
        let overhead_bytes = radio.get_iterate_overhead_bytes() as usize;
        (size_of_val(&reals[..]) + bytes.len() + overhead_bytes) * publication.peer.map_or(peer_count, |_| 1)
    };
    radio.estimate_relay_time(publications.iter().map(count_bytes).sum::<usize>() as u32)
}

/// What the units of one device share.
#[derive(Default)]
pub(super) struct HostState {
    /// By whether the units are those of shards, and then by whether the round is binding.
    pub inboxes: [[Inbox; 2]; 2],
    /// The version of the latest value.
    pub version: Version,
    /// The first round that was decided after this boot began.
    pub first_own_round: Round,
    /// The round and the state of each stage and unit at its latest commit, for warm starts in later rounds.
    pub saved_states: BTreeMap<(usize, u32), (Round, Payload)>,
    /// By stage index, region and member: the latest two phases whose commits it has asked for, each with the request's serial.
    commit_requests: BTreeMap<(usize, ZoneId, NodeId), [(Digest, u64); 2]>,
    request_serial: u64,
    /// The phase of the latest repeated request for commits, which may precede the start of the unit.
    pub repeated_request: Option<Digest>,
}

impl HostState {
    /// Notes that `member` of the sites of `region` asks for the commits of `phase`.
    pub fn insert_request(&mut self, (stage_index, region, member): (usize, ZoneId, NodeId), phase: Digest) {
        self.request_serial += 1;
        let requests = self.commit_requests.entry((stage_index, region, member)).or_default();
        *requests = [(phase, self.request_serial), requests[usize::from(requests[0].0 == phase)]];
    }
}

/// A phase with an iteration, as one of its units sees it.
pub(super) struct RunningPhase<'a> {
    pub phase: &'a Phase,
    pub plan: &'a IterationPlan,
    pub configuration: &'a Configuration,
    /// The region that checks the unit's commit.
    pub region: ZoneId,
    pub find_host: &'a dyn Fn(u32) -> Option<NodeId>,
    /// The mesh time at which the iteration stops.
    pub stop_time: Duration,
}

/// A unit's commit in the running phase.
struct SentCommit {
    item: Item,
    /// The requests up to this serial have been answered.
    answered_serial: Option<u64>,
}

impl SentCommit {
    /// Answers the requests for the commit. Without one, which a restart may have lost, it goes to the likely leader.
    fn send_commit(
        &mut self,
        runtime: &mut Runtime,
        host: &HostState,
        stage_index: usize,
        running: &RunningPhase<'_>,
    ) {
        let answered_serial = self.answered_serial.replace(host.request_serial);
        let is_new =
            |(phase, serial): &(Digest, u64)| *phase == running.phase.id && Some(*serial) > answered_serial;
        let requests = host.commit_requests.iter().filter(|((index, region, _), requests)| {
            (*index, *region) == (stage_index, running.region) && requests.iter().any(is_new)
        });
        let members: Vec<NodeId> = requests.map(|((.., member), _)| *member).collect();
        if !members.is_empty() {
            runtime.send_item(Audience::Each, &members, &self.item);
        } else if answered_serial.is_none() {
            let members = list_site_hosts(
                &runtime.environment.mesh,
                running.configuration,
                running.plan,
                running.region,
            );
            runtime.send_item(Audience::Any, &members, &self.item);
        }
    }
}

/// Names a unit among those of one device.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct UnitKey {
    pub is_binding: bool,
    pub stage_index: usize,
    pub number: u32,
}

struct Peer {
    unit: u32,
    host: NodeId,
    /// The low bits of the incarnation in its latest value.
    incarnation: Option<u32>,
    is_send_due: bool,
    /// The latest value for it, if that was routed.
    routed: Option<(Digest, Item)>,
}

pub(super) struct Unit {
    pub round: Round,
    /// The digest of the input snapshot on which a zone's unit has started.
    pub origin: Option<Digest>,
    key: UnitKey,
    pub iteration: Result<Box<dyn Iteration>, StageError>,
    peers: Vec<Peer>,
    phase: Digest,
    /// Whether the unit has started in `phase`.
    is_first_phase: bool,
    /// When to commit without convergence, at the latest.
    deadline: Instant,
    commit: Option<SentCommit>,
    /// The latest value for each peer, or under `None` for all.
    published: BTreeMap<Option<u32>, Payload>,
    pub next_update: Instant,
    is_update_pending: bool,
    is_stopped: bool,
    seen_serial: u64,
    pub start: Instant,
    /// The latest sample of the unit's answer.
    pub estimate: Option<Vec<f64>>,
    next_estimate: Instant,
    is_estimate_stale: bool,
}

impl Unit {
    pub fn new(
        start: Instant,
        round: Round,
        key: UnitKey,
        iteration: Result<Box<dyn Iteration>, StageError>,
    ) -> Self {
        Self {
            round,
            origin: None,
            key,
            iteration,
            peers: Vec::new(),
            phase: Digest::default(),
            is_first_phase: true,
            deadline: Instant::NEVER,
            commit: None,
            published: BTreeMap::new(),
            next_update: Instant(0),
            is_update_pending: true,
            is_stopped: false,
            seen_serial: 0,
            start,
            estimate: None,
            next_estimate: start,
            is_estimate_stale: false,
        }
    }

    /// Sends the values for `host` again.
    pub fn resend_values(&mut self, host: NodeId) {
        self.peers.iter_mut().filter(|peer| peer.host == host).for_each(|peer| peer.is_send_due = true);
    }

    fn start_phase(
        &mut self,
        environment: &Environment,
        RunningPhase { phase, plan, find_host, .. }: &RunningPhase<'_>,
    ) {
        let build_peer = |unit| {
            Some(Peer { unit, host: find_host(unit)?, incarnation: None, is_send_due: true, routed: None })
        };
        self.peers = self
            .iteration
            .iter()
            .flat_map(|iteration| iteration.get_peers())
            .filter_map(build_peer)
            .collect();
        (self.deadline, self.commit) =
            (environment.now + environment.timing.get_timeout(plan.timeout_hops), None);
        self.is_first_phase = self.phase == Digest::default();
        (self.phase, self.is_update_pending, self.next_update) = (phase.id, true, environment.now);
    }

    /// Returns whether an earlier boot may have taken part in this round. The unit of a shard or a zone starts before the decision.
    fn has_restarted(&self, host: &HostState, plan: &IterationPlan) -> bool {
        self.round < host.first_own_round
            || (self.round == host.first_own_round && !plan.placement.is_per_device())
    }

    /// Stops the iteration at the mesh time `stop_time`, or once its part of the airtime budget is used.
    fn poll_stop(&mut self, environment: &mut Environment, stop_time: Duration) {
        let deadline = environment.now + stop_time.saturating_sub(environment.get_mesh_time());
        if !self.is_stopped
            && (environment.admission_times.iteration > environment.now
                || environment.poll_deadline(Timer::UnitCommit, deadline))
        {
            (self.is_stopped, self.is_update_pending) = (true, true);
            self.iteration.iter_mut().for_each(|iteration| iteration.stop_iterating());
        }
    }

    /// Runs one update if it is due, and returns whether the iteration has converged.
    fn update_iteration(
        &mut self,
        runtime: &mut Runtime,
        host: &HostState,
        RunningPhase { phase, plan, .. }: &RunningPhase<'_>,
    ) -> bool {
        let (environment, inbox) = (
            &mut runtime.environment,
            &host.inboxes[usize::from(plan.placement == Placement::Shard)][usize::from(self.key.is_binding)],
        );
        let is_usable = |held: &&Received| {
            !held.is_routed
                || !self.has_restarted(host, plan)
                || held.iterate.receiver_incarnation == Some(host.version.incarnation as u32)
        };
        let find_value = |peer: &Peer| {
            inbox.find_value(self.round, peer.host, self.key.stage_index, [peer.unit, self.key.number])
        };
        let freshest = self.peers.iter().filter_map(|peer| find_value(peer).filter(is_usable));
        let has_new_value =
            inbox.serial > self.seen_serial && freshest.clone().any(|held| held.serial > self.seen_serial);
        if !((self.is_update_pending || has_new_value)
            && environment.poll_deadline(Timer::UnitUpdate, self.next_update))
        {
            return false;
        }
        let samples: Vec<Sample<'_>> = freshest
            .map(|Received { iterate, arrival, serial, .. }| Sample {
                peer: iterate.units[0],
                publisher: iterate.publisher,
                version: (iterate.round, iterate.version),
                age: environment.now - *arrival,
                is_new: *serial > self.seen_serial,
                value: &iterate.payload,
            })
            .collect();
        let Ok(iteration) = &mut self.iteration else { return false };
        let update = sanitize_result(iteration.update(&phase.query, &samples), |update| {
            update.publications.iter().all(|publication| publication.value.is_valid())
        });
        let Ok(update) = update.map_err(|error| self.iteration = Err(error)) else { return false };
        (self.is_update_pending, self.seen_serial) = (!update.publications.is_empty(), inbox.serial);
        self.is_estimate_stale = true;
        if plan.placement.is_per_device() {
            let radio = environment.mesh.get_manifest().radio;
            let send_time =
                estimate_send_time(radio, environment.has_contention, &update.publications, self.peers.len());
            let interval = send_time * if environment.is_congested() { 2 } else { 1 };
            self.next_update = environment.now + environment.timing.get_hop_time(1).max(interval);
        } else if self.is_update_pending {
            self.next_update = environment.now + environment.timing.get_hop_time(1);
        }
        if self.is_update_pending {
            environment.poll_deadline(Timer::UnitUpdate, self.next_update);
        }
        for publication in update.publications {
            self.peers
                .iter_mut()
                .for_each(|peer| peer.is_send_due |= publication.peer.is_none_or(|unit| unit == peer.unit));
            self.published.retain(|peer, _| publication.peer.is_some() && peer.is_some());
            self.published.insert(publication.peer, publication.value);
        }
        update.is_converged
    }

    /// A value goes over the link to a neighbor, and is signed and routed to any other host.
    fn send_values(&mut self, runtime: &mut Runtime, host: &mut HostState, plan: &IterationPlan) {
        let (round, has_restarted, node) =
            (self.round, self.has_restarted(host, plan), runtime.environment.node);
        let UnitKey { is_binding, stage_index, number } = self.key;
        let inbox =
            &mut host.inboxes[usize::from(plan.placement == Placement::Shard)][usize::from(is_binding)];
        for peer in &mut self.peers {
            let units = [number, peer.unit];
            let received = inbox.find_value(round, peer.host, stage_index, [peer.unit, number]);
            let incarnation = received.map(|held| held.iterate.version.incarnation as u32);
            peer.is_send_due |= core::mem::replace(&mut peer.incarnation, incarnation) != incarnation
                && received.is_some_and(|held| held.iterate.has_restarted);
            if let Some(payload) = self
                .published
                .get(&Some(peer.unit))
                .or(self.published.get(&None))
                .filter(|_| core::mem::take(&mut peer.is_send_due))
            {
                host.version.sequence += 1;
                let (version, payload) = (host.version, payload.clone());
                let iterate = Iterate {
                    round,
                    is_binding,
                    stage_index: stage_index as u16,
                    units,
                    publisher: node,
                    version,
                    has_restarted,
                    receiver_incarnation: None,
                    payload,
                };
                let mut neighbors = runtime.transport.forwarder.detector.neighbors.as_slice().iter();
                peer.routed = None;
                if let Some(index) =
                    neighbors.position(|neighbor| neighbor.node == peer.host && !neighbor.is_unresponsive)
                {
                    runtime.environment.outbox.push_back((index, Message::Iterate(iterate)));
                } else if peer.host == node {
                    inbox.insert_value(runtime.environment.now, &iterate, false);
                    runtime.environment.request_pass();
                } else {
                    let signed = runtime
                        .environment
                        .sign_value(Iterate { receiver_incarnation: incarnation, ..iterate });
                    peer.routed =
                        Some((Digest::compute("iterate topic", &version), Item::Iterate(Arc::new(signed))));
                }
            }
            if let Some((id, item)) = &peer.routed {
                let response_time = runtime.environment.timing.get_phase_timeout() / 2;
                runtime.rpc.publish_topic(Topic::Iterate(is_binding, stage_index, units), *id, || {
                    OutboundRequest {
                        policy: RetryPolicy { response_time, keeps_backoff: true, ..RetryPolicy::DEFAULT },
                        ..OutboundRequest::new(Audience::Each, Vec::from([peer.host]), item.clone())
                    }
                });
            }
        }
    }

    /// Refreshes [`Self::estimate`] if that is due, and returns whether it did.
    pub fn sample_estimate<'a>(
        &mut self,
        environment: &mut Environment,
        context: &Context<'_>,
        build_members: impl FnOnce(&Environment) -> Result<Vec<Member<'a>>, StageError>,
    ) -> bool {
        let is_due =
            self.is_estimate_stale && environment.poll_deadline(Timer::UnitEstimate, self.next_estimate);
        if is_due {
            let (now, interval) = (environment.now, environment.timing.get_hop_time(ESTIMATE_INTERVAL_HOPS));
            (self.is_estimate_stale, self.next_estimate) =
                (false, now + interval.max((now - self.start) / 8));
            let sources = self.iteration.as_ref().ok().zip(build_members(environment).ok());
            self.estimate = sources
                .and_then(|(iteration, members)| iteration.estimate_answer(context, members.first()?))
                .filter(|values| values.iter().all(|value| value.is_finite()));
        }
        is_due
    }

    fn sign_commit(&self, environment: &Environment, host: &mut HostState) -> Option<SentCommit> {
        let (iteration, UnitKey { stage_index, number, .. }) = (self.iteration.as_ref().ok()?, self.key);
        let payload = Some(iteration.get_commit()).filter(Payload::is_valid)?;
        host.saved_states.insert((stage_index, number), (self.round, iteration.save_state()));
        let commit = Commit { phase: self.phase, unit: number, host: environment.node, payload };
        Some(SentCommit {
            item: Item::Commit(Arc::new(environment.sign_value(commit))),
            answered_serial: None,
        })
    }

    /// Does the work that is due.
    pub fn advance_unit(&mut self, runtime: &mut Runtime, host: &mut HostState, running: &RunningPhase<'_>) {
        if self.phase != running.phase.id {
            self.start_phase(&runtime.environment, running);
        }
        self.poll_stop(&mut runtime.environment, running.stop_time);
        let is_converged = self.update_iteration(runtime, host, running);
        self.send_values(runtime, host, running.plan);
        // An iteration without updates waits for a unit that has failed, and only a check moves that unit.
        // The values of a moved unit are routed, and only their repetition finds a relay that alters them.
        let timeout_count = if running.plan.moves.is_empty() { 1 } else { 2 };
        let stall_time = self.next_update + runtime.environment.timing.get_stall_timeout() * timeout_count;
        let deadline = if running.plan.placement.is_per_device() {
            self.deadline.min(stall_time)
        } else {
            // Hosts learn of the phase at different times, and the collecting leader waits for a whole timeout longer.
            self.deadline + runtime.environment.timing.get_phase_timeout() / 2
        };
        // A restarted host has begun its first timeout later than the others. A site asks again once most of those have committed,
        // and then soon moves a silent unit, whose routed values slow down every later attempt.
        let is_overdue = running.plan.placement == Placement::Device
            && self.is_first_phase
            && self.has_restarted(host, running.plan)
            && host.repeated_request == Some(self.phase);
        if self.commit.is_none()
            && (is_converged || is_overdue || runtime.environment.poll_deadline(Timer::UnitCommit, deadline))
        {
            self.commit = self.sign_commit(&runtime.environment, host);
        }
        if let Some(commit) = &mut self.commit {
            commit.send_commit(runtime, host, self.key.stage_index, running);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_without_contention_carry_iterates_at_their_bit_rate() {
        let radio = Radio { medium: Medium::Hopping, ..Radio::new(Some(150_000), 1200) };
        let publications = [Publication { peer: None, value: Payload::default() }];
        let [idle_time, contended_time] =
            [false, true].map(|has_contention| estimate_send_time(radio, has_contention, &publications, 6));
        assert!(idle_time < radio.get_airtime(1000) && contended_time > 5 * idle_time, "{idle_time:?}");
    }
}
