//! The agent's part in a fleet change.
//!
//! The driver takes a complete manifest from [`Agent::poll_manifest`] or from a client, builds its stages, stores
//! it, and calls [`Agent::accept_manifest`]. Once [`Agent::is_activation_due`] and [`Agent::is_quiescent`], it calls
//! [`Agent::activate_manifest`]. After a restart before that, it asks [`should_resume_update`] which manifest to run.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{Agent, AgentConfig, StartError};
use crate::crypto::PublicKey;
use crate::delivery::Deliveries;
use crate::distribution::{
    Readiness, StateHandover, UpdateError, UpdateStatus, can_follow_council, has_new_neighbor,
};
use crate::link::LinkEvent;
use crate::manifest::{DecidedCouncil, ManifestHeader, SignedManifest, StageSpec};
use crate::protocol::Protocol;
use crate::runtime::Runtime;
use crate::storage::{MemberState, Store, StoredState};
use crate::time::Duration;
use crate::{Answer, Instant, Manifest, Mesh, NodeId};

/// Returns the version of the manifest under which `stored_state` was written.
pub fn find_stored_version(stored_state: &[u8]) -> Option<u32> {
    StoredState::decode_unmigrated(stored_state).map(|(_, index)| index.version)
}

/// Returns whether the latest decision or lock in `member` has a binding round that some table lacks.
fn has_unsaved_round(member: &MemberState) -> bool {
    let decided = member.chain.get_latest_decision().map(|decision| &decision.content.proposal);
    let locked = member.acceptor.get_locked_proposal();
    let locked = locked.filter(|locked| decided.is_none_or(|decided| locked.round > decided.round));
    decided.into_iter().chain(locked).any(|proposal| proposal.find_unsaved_round(None).is_some())
}

/// Returns whether an agent with `stored_state` must start under `previous`, and pass `next` to [`Agent::resume_update`].
/// Otherwise it starts under `next`. Only the log of `previous` can save the state of its last binding round, and take
/// the reports of a device that `next` retires. Such a device stays only for those, since no further report would be billed.
pub fn should_resume_update(
    stored_state: &[u8],
    previous: &Mesh,
    next: &Manifest,
    unix_time: Duration,
) -> bool {
    let manifest = previous.get_manifest();
    let Some((state, index)) = StoredState::decode_unmigrated(stored_state) else { return false };
    let is_retired = next.devices.iter().all(|device| device.signing_key != state.device.owner);
    let may_be_saving = next.keeps_state_of(manifest) && (!is_retired || has_unsaved_round(&state.member));
    (may_be_saving || (is_retired && Deliveries::default().has_backlog(&Store::new(state))))
        && index.digest == previous.get_digest()
        && next.check_history(manifest).is_ok()
        && !next.forgets_lost_devices(manifest)
        && !next.misdates_cycle(manifest, manifest.workflow.policy.locate_cycle(unix_time).0)
}

impl Agent {
    /// Returns a manifest that has arrived from the neighbors, once.
    pub fn poll_manifest(&mut self) -> Option<Arc<SignedManifest>> {
        self.distribution.poll_manifest()
    }

    /// Returns whether `header` is newer than the running manifest, or why [`Self::accept_manifest`] would refuse it.
    pub fn check_manifest(&self, header: &ManifestHeader) -> Result<bool, UpdateError> {
        self.distribution.check_header(header)
    }

    /// Returns the time in which the mesh would switch to `manifest`: its transfer, and two round timeouts. If it is
    /// already stored, the transfer has begun.
    pub fn estimate_switch_delay(&self, now: Instant, manifest: &SignedManifest) -> Duration {
        let round_timeout = self.get_mesh().get_round_timeout();
        let status =
            self.get_update_status().filter(|status| status.version == manifest.get_header().version);
        match status.and_then(|status| status.activation_time) {
            Some(activation_time) => activation_time.max(now) - now,
            None => self.distribution.compute_transfer_time(manifest) + round_timeout * 2,
        }
    }

    /// Spreads `manifest` and schedules its activation. It must be signed by this mesh's operator, and durable unless a neighbor
    /// has sent it. No promise under it precedes a durable write of the state, which names its version.
    /// Repeating the running manifest makes this the operator's agent, which names the devices that a switch waits for.
    pub fn accept_manifest(
        &mut self,
        now: Instant,
        manifest: Arc<SignedManifest>,
    ) -> Result<(), UpdateError> {
        self.schedule_manifest(now, manifest, false)
    }

    /// Like [`Self::accept_manifest`], for the manifest that an earlier boot has stored. The device binds no further cycle
    /// before it switches.
    pub fn resume_update(&mut self, now: Instant, manifest: Arc<SignedManifest>) -> Result<(), UpdateError> {
        self.schedule_manifest(now, manifest, true)
    }

    fn schedule_manifest(
        &mut self,
        now: Instant,
        manifest: Arc<SignedManifest>,
        is_resumed: bool,
    ) -> Result<(), UpdateError> {
        self.run_protocol(now, |agent| {
            let header = *manifest.get_header();
            agent.check_manifest(&header)?;
            let is_submitted = !is_resumed && !agent.distribution.has_received_manifest(&header);
            if is_submitted {
                agent.protocol.runtime.store.modify_state().device.submitted_version = header.version;
            }
            agent.distribution.accept_manifest(now, manifest.clone())?;
            let switch_time = agent.get_mesh_time(now) + agent.estimate_switch_delay(now, &manifest);
            let next = manifest.to_manifest().ok();
            next.iter().for_each(|next| agent.distribution.set_next_policy(&next.workflow.policy));
            let running_version = agent.get_mesh().get_manifest().version;
            let is_abandoned = next.as_ref().is_some_and(|next| {
                next.get_epoch_version() > running_version || agent.misreads_log(next, switch_time)
            });
            agent.distribution.set_council_abandoned(&header, is_abandoned);
            let (mesh, council) = (agent.get_mesh(), &agent.protocol.runtime.get_configuration().council);
            let is_retiring = next.as_ref().is_some_and(|next| {
                mesh.get_manifest().map_nodes(next)[agent.get_node().to_index()].is_none()
            });
            let has_handover = next.as_ref().is_some_and(|next| {
                next.keeps_state_of(mesh.get_manifest())
                    && (is_retiring || can_follow_council(mesh, next, agent.get_node(), council))
            });
            // The manifest may be the repair of a log that has never started.
            let has_log_begun =
                agent.is_manifest_decided() && agent.protocol.runtime.store.get_state().has_joined_log();
            // The operator hands a manifest to a device whose present links do not serve. Its switch releases no other device.
            let needs_new_links =
                !agent.slots.neighbors.iter().any(|node| agent.is_neighbor_responsive(*node))
                    || (!agent.is_log_running(now)
                        && next.as_ref().is_some_and(|next| has_new_neighbor(mesh, next, agent.get_node())));
            if agent.protocol.runtime.store.get_state().find_later_version() >= Some(header.version) {
                agent.distribution.skip_activation_delay();
            } else if is_submitted && needs_new_links {
                agent.distribution.cancel_state_handover();
            } else if has_handover && !is_abandoned && has_log_begun {
                agent.distribution.set_state_handover(match is_resumed {
                    true => StateHandover::Resumed,
                    false => StateHandover::Started,
                });
            }
            agent.protocol.runtime.environment.request_pass();
            agent.protocol.deliveries.is_retiring = is_retiring;
            agent.protocol.deliveries.is_retired = is_retiring && is_resumed;
            Ok(())
        })
    }

    /// Reports that the received manifest with `header` will never run here. It is still served, so that the other
    /// devices can judge it too.
    pub fn refuse_manifest(&mut self, now: Instant, header: &ManifestHeader) {
        self.run_protocol(now, |agent| agent.distribution.set_council_abandoned(header, false));
    }

    /// Returns the council of the latest log that this disk knows to have run, or else of the earliest that it knows.
    pub fn find_decided_council(&self) -> Option<DecidedCouncil> {
        let (runtime, manifest) = (&self.protocol.runtime, self.get_mesh().get_manifest());
        if self.is_manifest_decided() {
            let find_key = |node: NodeId| Some(manifest.devices[node.to_index()].get_key_prefix());
            return Some(DecidedCouncil::new(
                manifest.version,
                &runtime.get_configuration().council,
                find_key,
            ));
        }
        // A log with a decision replaces the earlier ones.
        let log = runtime.get_member_state().earlier_logs.first()?;
        let find_key = |node| log.index.list_devices().find(|(other, _)| *other == node).map(|(_, key)| *key);
        Some(DecidedCouncil::new(log.index.version, log.councils.first()?, find_key))
    }

    /// Returns whether the log migration of `next` could misread what the running log decides until `switch_time`.
    fn misreads_log(&self, next: &Manifest, switch_time: Duration) -> bool {
        let (running, proposal) =
            (self.get_mesh().get_manifest(), self.protocol.runtime.get_latest_proposal());
        let cycle = running.workflow.policy.locate_cycle(switch_time).0;
        next.check_history(running).is_err()
            || (next.misdates_cycle(running, cycle) && !proposal.used_cycles.contains(cycle))
    }

    /// Stops voting under the running manifest, in favor of the received one with `header`.
    pub fn abandon_council(&mut self, now: Instant, header: &ManifestHeader) {
        self.run_protocol(now, |agent| agent.distribution.set_council_abandoned(header, true));
    }

    fn get_current_cycle(&self, now: Instant) -> u64 {
        self.get_mesh().get_policy().locate_cycle(self.get_mesh_time(now)).0
    }

    /// Returns the latest cycle that this device knows to be bound, unless it has ended.
    pub fn find_bound_cycle(&self, now: Instant) -> Option<u64> {
        let header = self.protocol.runtime.get_latest_proposal().get_header();
        (header.and_then(|header| header.get_latest_binding_cycle()))
            .max(self.get_latest_binding_cycle())
            .max(self.get_binding_answers().first().and_then(|answer| answer.binding_cycle))
            .filter(|cycle| *cycle >= self.get_current_cycle(now))
    }

    /// Returns the current cycle, if the running log is about to bind it.
    pub fn find_bindable_cycle(&self, now: Instant) -> Option<u64> {
        let (status, proposal) = (self.get_status(now), self.protocol.runtime.get_latest_proposal());
        let is_deciding = self.is_manifest_decided() && status.is_in_contact && !status.is_log_stalled;
        Some(self.get_current_cycle(now))
            .filter(|cycle| is_deciding && !proposal.used_cycles.contains(*cycle))
    }

    /// Returns the latest manifest version under which this disk holds a decision or a lock, which shows that a quorum ran it.
    pub fn find_certified_version(&self) -> Option<u32> {
        let member = self.protocol.runtime.get_member_state();
        if self.is_manifest_decided() || member.acceptor.get_locked_proposal().is_some() {
            return Some(self.get_mesh().get_manifest().version);
        }
        let mut logs = member.earlier_logs.iter();
        logs.rfind(|log| log.decided_round.is_some() || !log.held_checkpoints.is_empty())
            .map(|log| log.index.version)
    }

    /// Returns the latest cycle that an earlier log has bound, at a member of its council that lacks the log migration.
    pub fn find_earlier_binding_cycle(&self) -> Option<u64> {
        let ballot = self.protocol.runtime.get_member_state().earlier_ballot.as_ref()?;
        ballot.content.proposal.get_header()?.get_latest_binding_cycle()
    }

    /// Returns the devices on which a switch cannot rely, or `None` if this device knows of no current round that settles.
    pub fn get_readiness(&self, now: Instant) -> Option<Readiness> {
        let (status, latest) = (self.get_status(now), self.protocol.participant.outcomes.get_latest()?);
        let membership = &latest.evaluator.header.membership;
        let Runtime { transport, environment, .. } = &self.protocol.runtime;
        let is_reachable = |node| transport.is_reachable(environment, node);
        (status.is_in_contact && !status.is_log_stalled && membership.missing.is_empty())
            .then(|| Readiness::new(self.get_mesh().clone(), &status.configuration, membership, is_reachable))
    }

    /// Returns the progress of the fleet change, if one is under way.
    pub fn get_update_status(&self) -> Option<UpdateStatus> {
        self.distribution.get_status()
    }

    /// Returns the names of the parts that differ, if `neighbor` runs another manifest with the same version.
    pub fn list_manifest_conflicts(&self, neighbor: NodeId) -> Vec<&'static str> {
        let index = self.slots.get_link_index(neighbor);
        index.map(|index| self.distribution.list_conflicting_parts(index)).unwrap_or_default()
    }

    /// Returns whether the latest handshake from `neighbor` failed authentication, as under another plan's keys.
    pub fn has_rejected_handshake(&self, neighbor: NodeId) -> bool {
        let index = self.slots.get_link_index(neighbor);
        index.is_some_and(|index| self.slots.links.get_link_statistics(index).has_rejected_handshake)
    }

    /// Returns whether the link to `neighbor` has a session and is not unresponsive.
    pub fn is_neighbor_responsive(&self, neighbor: NodeId) -> bool {
        self.slots.get_link_index(neighbor).is_some_and(|index| self.slots.links.is_responsive(index))
    }

    /// Returns the unresponsive neighbor whose key has authenticated `frame`, if that starts a handshake. It finds a neighbor
    /// that a later manifest has given another address. The frame may be a replay, and the attempts are rate-limited.
    pub fn identify_neighbor(&mut self, now: Instant, frame: &[u8]) -> Option<NodeId> {
        self.slots.links.identify_peer(now, frame).map(|index| self.slots.neighbors[index])
    }

    /// Returns the one of [`Self::get_binding_answers`] for the stage `name`, whose index a fleet change may have altered.
    pub fn find_binding_answer(&self, name: &str) -> Option<&Answer> {
        let stages = &self.get_binding_mesh().get_manifest().workflow.stages;
        self.get_binding_answers().get(stages.iter().position(|stage| stage.name == name)?)
    }

    /// Keeps `binding` if its manifest and the running one have the same cycle at `mesh_time`.
    fn set_previous_binding(&mut self, binding: (Arc<Mesh>, Vec<Answer>), mesh_time: Duration) {
        self.previous_binding = Some(binding)
            .filter(|(mesh, _)| mesh.get_policy().has_same_cycle(self.get_mesh().get_policy(), mesh_time));
    }

    /// Restores the binding answers of a former manifest once an outcome has confirmed this boot, and drops them after
    /// their cycle.
    pub(super) fn update_previous_binding(&mut self) {
        let Protocol { runtime: Runtime { environment, .. }, participant, archive, .. } = &mut self.protocol;
        if let Some(view) = participant.outcomes.get_latest()
            && let Some(binding) =
                archive.take_former_binding(environment, view.evaluator.header.get_latest_binding_cycle())
        {
            let mesh_time = environment.get_mesh_time();
            // The answers that this boot has held are at least as complete.
            if self.find_previous_binding().is_none() {
                self.set_previous_binding(binding, mesh_time);
            }
        }
        if self.find_previous_binding().is_none() {
            self.previous_binding = None;
        }
    }

    /// A replacement cannot check its plan against the running mesh, so it spreads only one that the mesh has adopted.
    pub(super) fn update_key_notices(&mut self) {
        let runtime = &self.protocol.runtime;
        let (manifest, neighbors) = (
            runtime.environment.mesh.get_manifest(),
            runtime.transport.forwarder.detector.neighbors.as_slice(),
        );
        let incumbents = neighbors
            .iter()
            .map(|neighbor| neighbor.is_incumbent && !manifest.lineage.added.contains(neighbor.node));
        let is_adopted = !runtime.is_awaiting_log_migration()
            || (runtime.get_member_state().complete_from.is_none()
                && self.distribution.poll_adoption(incumbents));
        self.slots.links.set_key_notices(manifest.version, manifest.version > 1 && is_adopted);
    }

    /// Passes on that the earlier logs have saved the stages' state. A decision of the running log shows that too.
    /// Until then, it passes on which of their council members have switched.
    pub(super) fn update_saved_state_version(&mut self) {
        let manifest = self.get_mesh().get_manifest();
        let has_ended_logs =
            manifest.version > 1 && manifest.workflow.has_state() && self.is_manifest_decided();
        let stored_version = self.protocol.runtime.get_device_state().saved_state_version;
        let own_version = stored_version.max(if has_ended_logs { manifest.version } else { 0 });
        let version = self.distribution.share_saved_version(own_version);
        self.protocol.runtime.store.modify_state_lazily().device.saved_state_version = version;
        let manifest = self.get_mesh().get_manifest();
        let key = manifest.devices[self.get_node().to_index()].get_key_prefix();
        let mut councils =
            self.protocol.runtime.get_member_state().earlier_logs.iter().flat_map(|log| &log.index.council);
        // No device waits for an epoch.
        let may_be_awaited = manifest.workflow.has_state()
            && !manifest.starts_epoch()
            && councils.any(|(_, other)| *other == key);
        let departed_version = self.find_abstention_version().or(may_be_awaited.then_some(manifest.version));
        self.distribution.share_departures(departed_version.map(|version| (key, version)));
    }

    /// Returns the version of the manifest whose switch waits for a save on which this council member cannot vote, since no round
    /// has confirmed its disk by the time of that switch. It keeps waiting and relaying while the other members are a quorum.
    fn find_abstention_version(&self) -> Option<u32> {
        let (runtime, status) = (&self.protocol.runtime, self.get_update_status()?);
        (self.distribution.get_state_handover().is_some()
            && status.activation_time? <= runtime.environment.now
            && runtime.get_member_state().get_complete_from().is_none()
            && runtime.get_configuration().council.contains(self.get_node()))
        .then_some(status.version)
    }

    /// Returns whether the accepted manifest should take effect.
    pub fn is_activation_due(&self, now: Instant) -> bool {
        let has_quorum = || {
            let council = &self.protocol.runtime.get_configuration().council;
            !self.distribution.departures.has_ended_council(self.get_mesh(), council)
        };
        let is_saving = self.distribution.get_state_handover().is_some() && has_quorum() && {
            let (proposal, outcome) = (
                self.protocol.runtime.get_latest_proposal(),
                self.protocol.participant.outcomes.get_latest(),
            );
            let has_latest_decision = || {
                outcome.is_some_and(|view| view.evaluator.header.round <= proposal.round)
                    && self.is_log_running(now)
            };
            // No neighbor tells a retired device of the switch, so it stays only for a save that it knows to be due.
            has_unsaved_round(self.protocol.runtime.get_member_state())
                || !(self.protocol.deliveries.is_retiring || has_latest_decision())
        };
        self.distribution.is_activation_due(now, &self.slots.links, is_saving)
    }

    /// Returns whether this device gets the outcomes of the scheduled rounds.
    fn is_log_running(&self, now: Instant) -> bool {
        let status = self.get_status(now);
        status.is_in_contact && !status.is_log_stalled
    }

    /// Returns whether no write, receipt or event is outstanding, so that an activation loses none.
    pub fn is_quiescent(&self) -> bool {
        self.protocol.runtime.store.is_idle() && self.protocol.runtime.environment.events.is_empty()
    }

    fn list_link_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.slots
            .neighbors
            .iter()
            .map(|node| self.get_mesh().get_manifest().devices[node.to_index()].link_key)
    }

    /// Takes over the sessions of `predecessor` if the radio and the neighbors are unchanged, which saves the handshakes.
    /// A neighbor that lacks the manifest recognizes a new address only by a handshake.
    fn inherit_links(&mut self, now: Instant, predecessor: &mut Self) {
        let [address, previous_address] = [&*self, predecessor]
            .map(|agent| &agent.get_mesh().get_manifest().devices[agent.get_node().to_index()].address);
        if address != previous_address
            || predecessor.slots.links.get_unverified_index().is_some()
            || self.get_mesh().get_manifest().radio != predecessor.get_mesh().get_manifest().radio
            || !self.list_link_keys().eq(predecessor.list_link_keys())
        {
            return;
        }
        core::mem::swap(&mut self.slots.links, &mut predecessor.slots.links);
        self.slots.set_probe_intervals(&self.get_mesh().clone(), self.get_node());
        for index in 0..self.slots.neighbors.len() {
            self.slots.links.take_pending_messages(index, |_| true);
            self.handle_link_event(now, LinkEvent::Connected(index));
            if !self.slots.links.is_responsive(index) {
                self.handle_link_event(now, LinkEvent::Unresponsive(index));
            }
        }
    }

    /// Restarts under the manifest of `config`. The stored state, the outstanding tickets, the published values, the
    /// subscriptions and the last settled answers carry over, and `config.stored_state` is ignored.
    /// The outbound filter is removed.
    pub fn activate_manifest(
        &mut self,
        config: AgentConfig,
        now: Instant,
        unix_time: Duration,
    ) -> Result<(), StartError> {
        if self.distribution.get_state_handover().is_some() {
            let device = &mut self.protocol.runtime.store.modify_state_lazily().device;
            device.saved_state_version = config.mesh.get_manifest().version;
        }
        let Runtime { store, environment, .. } = &self.protocol.runtime;
        let config = AgentConfig { stored_state: Some(store.get_state().encode(environment)), ..config };
        let mut successor = Self::from_config(config, now, unix_time)?;
        if environment.timer_trace.is_some() {
            successor.enable_timer_trace();
        }
        let Protocol { deliveries, runtime, .. } = &mut successor.protocol;
        deliveries.inherit_state(&mut self.protocol.deliveries, &mut runtime.store);
        successor.protocol.health.device = self.protocol.health.device.clone();
        successor.protocol.archive = core::mem::take(&mut self.protocol.archive);
        successor.protocol.archive.set_running_manifest(now, successor.distribution.get_running_manifest());
        successor.run_protocol(now, |agent| {
            let Protocol { runtime, participant, .. } = &mut agent.protocol;
            runtime.store.inherit_tickets(store);
            participant.inherit_state(runtime, &self.protocol.participant, &store.get_state().device);
        });
        successor.protocol.pubsub.publisher.inherit_values(&mut self.protocol.pubsub.publisher);
        successor.protocol.pubsub.subscriber.inherit_subscriptions(
            &successor.protocol.runtime.environment,
            &mut self.protocol.pubsub.subscriber,
            environment.mesh.get_manifest(),
        );
        let find_settled = |stage: &StageSpec| {
            let stages = &self.get_mesh().get_manifest().workflow.stages;
            let stage_index = stages.iter().position(|previous| previous.name == stage.name)?;
            self.find_last_settled_answer(stage_index).map(|(mesh, answer)| (mesh.clone(), answer.clone()))
        };
        let stages = successor.get_mesh().get_manifest().workflow.stages.iter().enumerate();
        successor.previous_settled =
            stages.filter_map(|(index, stage)| Some((index, find_settled(stage)?))).collect();
        successor.sensors = self.sensors.clone();
        let binding = (self.get_binding_mesh().clone(), self.get_binding_answers().to_vec());
        successor.set_previous_binding(binding, self.get_mesh_time(now));
        successor.run_protocol(now, |agent| agent.inherit_links(now, self));
        *self = successor;
        Ok(())
    }
}
