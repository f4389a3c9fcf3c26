//! Carries out a [`Releaser`]'s actions: builds an outcome, has it certified, and sends each part to its devices.
//!
//! A part of a shard with a collecting site travels through that site's leader, which has proven paths to the devices.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::outcome::{Base, build_outcomes, describe_outcome, predict_outcomes};
use super::releaser::{Action, Context, Event, Recipients, Releaser, State};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::ids::collect_unique_ids;
use crate::pipeline::computation::Computation;
use crate::pipeline::evaluator::Evaluator;
use crate::pipeline::shard_relay::{can_delay_votes, omit_tags};
use crate::rpc::Topic;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::topology::PathChoice;
use crate::transport::{Audience, Delivery};
use crate::wire::{
    BatchIdPrefix, Certificate, ConfirmationStatus, Item, NodeSet, Outcome, OutcomePiece, OutcomeScope,
    OutcomeUpdate, Progress, RequestBody, ShardBatch, Signatures, StageState, Statement, Threshold, Vote,
};
use crate::{Instant, NodeId, ZoneId};

/// In a mesh with shards, one release serves the fetchers of this many cells. Those of a whole region would jam a relay for a minute.
const MAX_FETCHED_CELL_COUNT: usize = 4;

/// One part of an outcome on its way.
struct Part {
    outcome: Outcome,
    /// The same, with the difference of the header if every recipient can restore that.
    abridged: Outcome,
    /// The leader of the shard's batches in this round, `abridged` without the tags that it computes, and the batches for that.
    derived: Option<(NodeId, Outcome, Vec<BatchIdPrefix>)>,
    /// The same as a difference from the part that the recipients have been sent in this round, if there is one.
    update: Option<Arc<OutcomeUpdate>>,
    recipients: Vec<NodeId>,
    /// The members that can relay it, in order.
    relays: Vec<NodeId>,
    /// Whether its route has a member of the council. It then waits for the decision, since its frames would collide with the votes.
    crosses_council: bool,
    /// The relay that has got it, when, and whether that has got the signatures too.
    sent: Option<(Option<NodeId>, Instant, bool)>,
    /// When it has last answered a fetch.
    reply_time: Option<Instant>,
}

impl Part {
    fn list_forms(&mut self) -> impl Iterator<Item = &mut Outcome> {
        let derived = self.derived.iter_mut().map(|(_, outcome, _)| outcome);
        [&mut self.outcome, &mut self.abridged].into_iter().chain(derived)
    }

    /// Sends what the current relay lacks of the outcome and its `signatures`.
    fn send_part(&mut self, runtime: &mut Runtime, signatures: Option<&Signatures>) {
        let (relay, now) = (runtime.select_leader(&self.relays), runtime.environment.now);
        let sent = self.sent.filter(|(other, ..)| *other == relay);
        if sent.is_some_and(|(.., is_signed)| is_signed || signatures.is_none()) {
            return;
        }
        // A relay that has failed may not have passed on the base either.
        self.update.take_if(|_| self.sent.is_some() && sent.is_none());
        self.sent = Some((relay, now, signatures.is_some()));
        // A device keeps an outcome without signatures for three local timeouts.
        let is_held =
            sent.is_some_and(|(_, time, _)| now < time + runtime.environment.timing.get_local_timeout() * 2);
        let mesh = &runtime.environment.mesh;
        let item = match signatures {
            Some(signatures) if relay.is_none() && !is_held && self.update.is_none() => {
                Item::Outcome(Arc::new(Certificate {
                    content: self.abridged.clone(),
                    signatures: signatures.clone(),
                }))
            }
            _ => {
                // The signatures alone are the same piece for every relay of the region, so they share one multicast.
                let zone =
                    if is_held { mesh.get_node_region(self.recipients[0]) } else { self.outcome.part.zone };
                let excluded = self.outcome.header.membership.excluded.iter();
                let (outcome, tag_batches) = match &self.derived {
                    _ if is_held || self.update.is_some() => (None, Vec::new()),
                    Some((leader, outcome, batches)) if relay == Some(*leader) => {
                        (Some(outcome), batches.clone())
                    }
                    _ => (Some(&self.abridged), Vec::new()),
                };
                Item::OutcomePiece(OutcomePiece {
                    relayed_zone: relay.map(|_| zone),
                    excluded: excluded
                        .filter(|node| relay.is_some() && mesh.is_in_zone(*node, zone))
                        .collect(),
                    tag_batches,
                    outcome: outcome.cloned().map(Arc::new),
                    update: self.update.clone().filter(|_| !is_held),
                    signatures: signatures.map(|signatures| {
                        let vote = Vote::new(self.outcome.get_digest(mesh), signatures.clone());
                        (self.outcome.get_stage_progress(), vote)
                    }),
                })
            }
        };
        runtime.send_item(
            Audience::Each,
            if relay.is_some() { relay.as_slice() } else { &self.recipients },
            &item,
        );
    }

    /// Sends the certified outcome with its whole header to `fetchers`, through `relay` if there is one.
    fn send_reply(
        &self,
        runtime: &mut Runtime,
        signatures: &Signatures,
        relay: Option<NodeId>,
        fetchers: &[NodeId],
    ) {
        let certificate =
            Arc::new(Certificate { content: self.outcome.clone(), signatures: signatures.clone() });
        match relay {
            Some(relay) => runtime
                .send_reply(relay, &Item::ShardOutcome(certificate, fetchers.iter().copied().collect())),
            None => runtime.send_item(Audience::Each, fetchers, &Item::Outcome(certificate)),
        }
    }
}

/// An outcome with at least one part.
pub(super) struct Draft {
    parts: Vec<Part>,
    scope: OutcomeScope,
}

/// How a member leads the release of one region.
pub(super) struct Leadership<'a> {
    pub region: ZoneId,
    pub threshold: &'a Threshold,
    pub base: Option<&'a Base>,
    /// The shard batches of the undecided round.
    pub shard_batches: &'a [&'a ShardBatch],
    /// Whether the first signers vote on the complete outcome without a request.
    pub is_eager: bool,
    /// [`Context::omits_iterations`].
    pub omits_iterations: bool,
}

#[derive(Default)]
pub(super) struct Release {
    releaser: Releaser<Draft>,
    /// The events since the latest pass.
    events: Vec<Event<Draft>>,
    /// The parts that have been sent ahead of an iteration's result.
    predicted: Vec<Part>,
    /// The unsigned parts that are sent while phases run, so that only an update has to follow the last phase.
    update_bases: Option<Vec<Part>>,
    /// The latest outcome for the whole region.
    certified: Option<(Vec<Part>, Signatures)>,
    /// The collecting member through which each device has last fetched.
    fetch_relays: BTreeMap<NodeId, NodeId>,
}

/// Returns whether the devices need the outcome as it is: the round is complete, only iterations are left, or a stage is slow,
/// which must not delay their acknowledgments. Before the decision, only a region with collecting sites gains from sending it.
fn poll_due_release(environment: &mut Environment, computation: &Computation, region: ZoneId) -> bool {
    let is_releasable = computation.evaluator.is_releasable();
    if computation.decision.is_none() {
        return is_releasable && environment.mesh.get_region_shards(region).len() > 1;
    }
    let deadline = computation.last_progress + environment.timing.get_phase_timeout();
    is_releasable
        || computation.evaluator.has_device_units()
        || environment.poll_deadline(Timer::PartialRelease, deadline)
}

/// Sends `parts` without signatures. Those that cross the council wait for its decision.
fn send_early_parts(runtime: &mut Runtime, computation: &Computation, parts: &mut [Part]) {
    let due_parts = parts.iter_mut().filter(|part| computation.decision.is_some() || !part.crosses_council);
    due_parts.for_each(|part| part.send_part(runtime, None));
}

/// Returns the least time between two releases for fetchers, and between two replies with the same part. In a mesh with shards, it
/// grows with the reported queues, since a reply that expires in one causes a further fetch.
pub(crate) fn get_fetch_interval(environment: &Environment) -> Duration {
    environment.timing.get_batch_interval()
        + environment.get_queueing_allowance() / 2 * u32::from(environment.mesh.has_collecting_sites())
}

/// Returns whether the scheduled round is under way and will replace the outcome of `computation`, which is then not served.
/// Its replies would share the relays with that round's batches.
pub(super) fn poll_replacement(runtime: &mut Runtime, computation: &Computation) -> bool {
    let (environment, position) = (&runtime.environment, runtime.environment.get_cycle_position());
    environment.mesh.has_collecting_sites()
        && computation.snapshot.header.get_latest_binding_cycle() != Some(position.cycle)
        && computation.last_progress
            < environment.get_cycle_start() + environment.timing.get_binding_start(position.window)
        && runtime.transport.poll_binding_round(&mut runtime.environment)
}

/// Returns those of `fetchers` that the next release serves. The cells rotate with the time, so that none is starved.
fn select_fetchers(environment: &Environment, fetchers: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let mesh = &environment.mesh;
    let mut cells = collect_unique_ids(fetchers.iter().map(|node| mesh.get_cell(*node)));
    if mesh.has_collecting_sites() && cells.len() > MAX_FETCHED_CELL_COUNT {
        let rotation = (environment.now.0 / 1000 % cells.len() as u64) as usize;
        cells.rotate_left(rotation);
        cells.truncate(MAX_FETCHED_CELL_COUNT);
    }
    fetchers.iter().copied().filter(|node| cells.contains(&mesh.get_cell(*node))).collect()
}

/// Returns the draft for `selection`, which is `None` inside if that selects no device.
fn build_draft(
    runtime: &mut Runtime,
    computation: &mut Computation,
    leadership: &Leadership<'_>,
    (selection, predicted): (&Recipients, Option<&Evaluator>),
    released: &[Part],
) -> Option<Option<Draft>> {
    // A device that lacks the base of an update asks its neighbors, which serve only the latest round.
    let released =
        if computation.proposal.round < runtime.get_latest_proposal().round { &[] } else { released };
    let has_relay =
        |part: &&Part| part.sent.is_some_and(|(relay, ..)| relay == runtime.select_leader(&part.relays));
    let released = Vec::from_iter(released.iter().filter(has_relay));
    let Runtime { environment, transport, .. } = runtime;
    let (environment, region) = (&*environment, leadership.region);
    let mesh = &*environment.mesh;
    let (nodes, table) = (mesh.get_zone_nodes(region), &computation.regions.get(&region)?.table);
    let recipients = BTreeSet::from_iter(nodes.iter().copied().filter(|node| match selection {
        Recipients::All => true,
        Recipients::ChangedAfter(round) => table.get_entry(mesh, *node).record_round > *round,
        Recipients::Fetchers(fetchers) => fetchers.contains(node),
    }));
    if recipients.is_empty() {
        return Some(None);
    }
    let cells = (recipients.len() < nodes.len())
        .then(|| collect_unique_ids(recipients.iter().map(|node| mesh.get_cell(*node))));
    let (base, explicit) = match selection {
        Recipients::Fetchers(fetchers) => (None, fetchers.iter().copied().collect()),
        _ => (leadership.base, NodeSet::default()),
    };
    let scope = OutcomeScope {
        cells,
        explicit,
        long_tagged: base.map(|base| base.list_long_tagged(mesh, region, table)),
    };
    let outcomes = match predicted {
        Some(predicted) => predict_outcomes(environment, (computation, predicted), region, &scope)?,
        None => build_outcomes(environment, computation, region, &scope, leadership.omits_iterations)?,
    };
    let build_part = |outcome: Outcome| {
        let nodes = mesh.get_zone_nodes(outcome.part.zone).iter().copied();
        let (recipients, mut abridged) =
            (Vec::from_iter(nodes.filter(|node| recipients.contains(node))), outcome.clone());
        base.iter().for_each(|base| base.abridge_header(&mut abridged, &scope, &recipients));
        let shard = mesh.get_node_shard(recipients[0]);
        let site = computation.configuration.collecting_sites.get(&shard);
        let mut relays =
            site.filter(|_| scope.cells.is_none()).map_or_else(Vec::new, |site| site.members.clone());
        let list_batches = |leader: NodeId| {
            let batches = leadership.shard_batches.iter().copied();
            Vec::from_iter(
                batches.filter(|batch| (batch.header.shard, batch.header.leader) == (shard, leader)),
            )
        };
        // A member that has led a batch of this round has just been heard, and has heard the devices.
        relays.sort_by_key(|member| list_batches(*member).is_empty());
        let leader = relays.first().copied();
        let derived = leader.map(|leader| {
            let mut outcome = abridged.clone();
            let batches = omit_tags(mesh, &mut outcome, &list_batches(leader));
            (leader, outcome, batches)
        });
        let route =
            transport.plan_route(environment, leader.as_slice(), Delivery::Paths(PathChoice::Proven), false);
        let hops = route.get_hops()[1..].iter().map(|hop| hop.node);
        let crosses_council = can_delay_votes(mesh, &computation.configuration, hops);
        let update = released
            .iter()
            .filter(|earlier| earlier.recipients == recipients)
            .find_map(|earlier| OutcomeUpdate::from_difference(&earlier.outcome, &outcome).map(Arc::new));
        Part {
            outcome,
            abridged,
            derived,
            update,
            recipients,
            relays,
            crosses_council,
            sent: None,
            reply_time: None,
        }
    };
    Some(Some(Draft { parts: outcomes.into_iter().map(build_part).collect(), scope }))
}

impl Release {
    /// Makes this member lead the release to the whole region, for the proposer's `request` if there is one.
    pub fn appoint_leader(&mut self, request: Option<(NodeId, Digest, Progress)>) {
        self.events.push(
            request.map_or(Event::Appointed, |(author, id, progress)| Event::Requested(author, id, progress)),
        );
    }

    /// Sends the parts of the `predicted` outcome without signatures. If the prediction holds, only those have yet to follow.
    pub fn send_prediction(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        leadership: &Leadership<'_>,
        predicted: &Evaluator,
    ) {
        let selection = (&Recipients::All, Some(predicted));
        let draft = build_draft(runtime, computation, leadership, selection, self.get_released_parts());
        self.predicted = draft.flatten().map_or_else(Vec::new, |draft| draft.parts);
        self.predicted.iter_mut().for_each(|part| part.send_part(runtime, None));
    }

    /// Returns the latest parts that the whole region has been sent, apart from a prediction.
    fn get_released_parts(&self) -> &[Part] {
        self.certified
            .as_ref()
            .map(|(parts, _)| parts)
            .or(self.update_bases.as_ref())
            .map_or(&[], |parts| parts)
    }

    /// Sends what the outcome will have whatever the running phases yield.
    fn send_update_bases(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        leadership: &Leadership<'_>,
    ) {
        if self.update_bases.is_none()
            && let Some(Some(mut draft)) =
                build_draft(runtime, computation, leadership, (&Recipients::All, None), &[])
        {
            for outcome in draft.parts.iter_mut().flat_map(Part::list_forms) {
                outcome.proof.clear();
                let running =
                    outcome.stages.iter_mut().filter(|state| matches!(state, StageState::Running(_)));
                running.for_each(|state| *state = StageState::Waiting);
            }
            self.update_bases = Some(draft.parts);
        }
        send_early_parts(runtime, computation, self.update_bases.as_deref_mut().unwrap_or_default());
    }

    /// Returns since when a device has waited for the reply to its fetch.
    pub fn get_fetch_time(&self) -> Option<Instant> {
        self.releaser.get_fetch_time()
    }

    /// Answers a fetch of `node`, unless it `may_cross` the release. The released part suffices if it has `usable_progress`.
    pub fn handle_fetch(
        &mut self,
        runtime: &mut Runtime,
        (node, relay): (NodeId, Option<NodeId>),
        may_cross: bool,
        usable_progress: Option<Progress>,
    ) {
        if may_cross && self.releaser.is_in_transit(runtime.environment.now) {
            return;
        }
        let released = self.certified.as_mut().and_then(|(parts, signatures)| {
            let is_usable = |part: &&mut Part| {
                Some(part.outcome.progress) == usable_progress && part.recipients.contains(&node)
            };
            Some((parts.iter_mut().find(is_usable)?, signatures))
        });
        let environment = &runtime.environment;
        let Some((part, signatures)) = released else {
            self.fetch_relays.remove(&node);
            self.fetch_relays.extend(relay.map(|relay| (node, relay)));
            return self.releaser.add_fetcher(environment.now, node);
        };
        // The recipient of the previous reply passes it on to the other devices of the part.
        let is_recent = |time: Instant| environment.now < time + get_fetch_interval(environment);
        if !(environment.mesh.has_collecting_sites() && part.reply_time.is_some_and(is_recent)) {
            part.reply_time = Some(environment.now);
            // A collecting member forwards such a fetch only if it lacks the part too, as the other devices then do.
            let fetchers = if relay.is_some() { &part.recipients[..] } else { &[node] };
            part.send_reply(runtime, signatures, relay, fetchers);
        }
    }

    /// Returns the signatures of `draft`, once the site has voted.
    fn poll_signatures(
        runtime: &mut Runtime,
        snapshot: Digest,
        leadership: &Leadership<'_>,
        draft: &Draft,
    ) -> Option<Signatures> {
        let (outcome, region, threshold) =
            (&draft.parts[0].outcome, leadership.region, leadership.threshold.clone());
        let build_body = || RequestBody::Release {
            snapshot,
            region,
            progress: outcome.progress,
            scope: draft.scope.clone(),
        };
        let topic = Topic::Release(snapshot, region);
        let certified =
            match leadership.is_eager && draft.scope.cells.is_none() && draft.scope.explicit.is_empty() {
                true => runtime.poll_eager_certificate(topic, threshold, outcome, build_body),
                false => runtime.poll_certificate(topic, threshold, outcome, build_body),
            };
        Some(certified?.to_certificate().signatures.clone())
    }

    pub fn advance_release(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        leadership: &Leadership<'_>,
    ) {
        let (mesh, timing, region) =
            (runtime.environment.mesh.clone(), runtime.environment.timing, leadership.region);
        let table = mesh.find_region_index(region).map(|index| computation.proposal.tables[index]);
        let progress = describe_outcome(&mesh, computation, region, leadership.omits_iterations).0;
        let context = Context {
            now: runtime.environment.now,
            version: (progress, table.unwrap_or_default()),
            is_decided: computation.decision.is_some(),
            is_complete: computation.evaluator.is_complete(),
            is_due: poll_due_release(&mut runtime.environment, computation, region),
            is_replaced: progress.round < runtime.get_latest_proposal().round,
            omits_iterations: leadership.omits_iterations,
            fetch_interval: get_fetch_interval(&runtime.environment),
            transit_time: timing.get_local_timeout(),
        };
        self.events
            .drain(..)
            .chain([Event::Advanced])
            .for_each(|event| self.releaser.handle_event(&context, event));
        if self.releaser.get_fetch_time().is_some() && poll_replacement(runtime, computation) {
            self.releaser.drop_fetchers();
        }
        if !context.is_due
            && self.releaser.is_first_release_pending()
            && mesh.get_region_shards(region).len() > 1
        {
            self.send_update_bases(runtime, computation, leadership);
        }
        match self.releaser.get_action(&context) {
            Action::Idle => {}
            Action::Wait(time) => _ = runtime.environment.poll_deadline(Timer::FetchRelease, time),
            Action::Build(mut selection) => {
                if let Recipients::Fetchers(fetchers) = &mut selection {
                    *fetchers = select_fetchers(&runtime.environment, fetchers);
                }
                let released = self.get_released_parts();
                if let Some(mut draft) =
                    build_draft(runtime, computation, leadership, (&selection, None), released)
                {
                    for part in draft.iter_mut().flat_map(|draft| &mut draft.parts) {
                        let sent =
                            self.predicted.extract_if(.., |other| other.abridged == part.abridged).next();
                        part.sent = sent.and_then(|other| other.sent);
                    }
                    self.releaser.handle_event(&context, Event::Built(selection, draft));
                    runtime.environment.request_pass();
                }
            }
        }
        let signatures = match self.releaser.get_state() {
            State::Idle => None,
            State::AwaitingDecision(draft) => {
                send_early_parts(runtime, computation, &mut draft.content.parts);
                None
            }
            State::Certifying(draft) => {
                // The flood has the lowest priority, so it starts while the outcome is certified.
                if draft.content.scope.explicit.is_empty() {
                    runtime.flood_configuration(None);
                }
                Self::poll_signatures(runtime, computation.digest, leadership, &draft.content)
            }
        };
        let is_served = |draft: &Draft, node| draft.parts.iter().any(|part| part.recipients.contains(&node));
        if let Some(signatures) = signatures
            && let Some(mut draft) = self.releaser.take_certified(&context, is_served)
        {
            if draft.scope.explicit.is_empty() {
                draft.parts.iter_mut().for_each(|part| part.send_part(runtime, Some(&signatures)));
                self.certified = Some((draft.parts, signatures));
            } else {
                for part in &draft.parts {
                    let mut fetchers = BTreeMap::<_, Vec<_>>::new();
                    for node in &part.recipients {
                        fetchers.entry(self.fetch_relays.remove(node)).or_default().push(*node);
                    }
                    fetchers
                        .iter()
                        .for_each(|(relay, nodes)| part.send_reply(runtime, &signatures, *relay, nodes));
                }
            }
            runtime.environment.request_pass();
        }
        // A relay's failure becomes known only once a part has met it. The devices fetch after a later one.
        if let Some((parts, signatures)) = &mut self.certified {
            let cycle_start = runtime.environment.get_cycle_start();
            let is_recent = |part: &&mut Part| {
                // A part of an earlier cycle would collide with the records of this window.
                let is_current =
                    |time| time >= cycle_start || context.now < time + timing.get_local_timeout();
                part.sent.is_some_and(|(_, time, _)| {
                    context.now < time + timing.get_round_timeout() && is_current(time)
                })
            };
            parts.iter_mut().filter(is_recent).for_each(|part| part.send_part(runtime, Some(signatures)));
        }
        if let Some((proposer, id)) = self.releaser.take_fulfilled_request(&context) {
            runtime.send_confirmation(proposer, id, ConfirmationStatus::Done);
        }
    }
}
