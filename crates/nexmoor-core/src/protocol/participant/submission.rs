//! Connects the [`Submitter`](crate::log::submitter::Submitter) to the device's state and to the transport.

use alloc::vec::Vec;

use super::Participant;
use crate::NodeId;
use crate::crypto::Digest;
use crate::log::submitter::{Action, Collectors, Context, Draft, Event, Handling, Need};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::transport::Audience;
use crate::wire::{Item, RoundTrigger};

pub(super) fn list_collectors(runtime: &Runtime) -> Collectors {
    let (mesh, node, configuration) =
        (&runtime.environment.mesh, runtime.environment.node, runtime.get_configuration());
    let sites = configuration.get_sites(mesh, mesh.get_node_region(node));
    let shard_site = configuration.collecting_sites.get(&mesh.get_node_shard(node));
    Collectors {
        shard: shard_site.map_or_else(Vec::new, |site| site.members.clone()),
        region: sites.list_members(),
        // A small site's third member may not stand in.
        stand_in_index: sites.0[0].get_fault_tolerance().clamp(1, 2),
    }
}

/// Calls `update` with the submitter's context.
fn call_with_context<T>(runtime: &mut Runtime, draft: Draft, update: impl FnOnce(&Context<'_>) -> T) -> T {
    let outbound = runtime.rpc.get_call(Topic::Record);
    let target =
        outbound.and_then(|outbound| Some((outbound.get_target()?, outbound.is_awaiting_first_reply())));
    let (environment, position) = (&runtime.environment, runtime.environment.get_cycle_position());
    let (policy, round_timeout) = (environment.mesh.get_policy(), environment.timing.get_round_timeout());
    update(&Context {
        now: environment.now,
        position,
        window_end_s: policy.get_window_end(position.cycle).as_secs(),
        is_scheduled_round_next: !environment.has_spare_time(),
        has_replicas: policy.input_replicas > 0,
        can_reach_council: runtime.can_reach_council() && runtime.get_log_id().is_some(),
        timeout: environment.timing.get_timeout(0),
        round_timeout,
        queueing_allowance: environment.get_queueing_allowance(),
        draft,
        collectors: &list_collectors(runtime),
        target,
        select_leader: &|members: &[NodeId]| runtime.select_leader(members),
        excuse_wait: &|start| environment.congestion.excuse_wait(start, policy.period.max(round_timeout)),
    })
}

impl Participant {
    pub(super) fn notify_submitter(&mut self, runtime: &mut Runtime, event: Event) {
        let draft = self.client.describe_draft(runtime);
        call_with_context(runtime, draft, |context| self.submitter.handle_event(context, event));
    }

    /// Returns whether the boot is unconfirmed and left to the scheduled round.
    fn poll_boot_deferral(&mut self, runtime: &mut Runtime, trigger: RoundTrigger) -> bool {
        let is_urgent = self.client.get_confirmed_round().is_some()
            || trigger > RoundTrigger::None
            || self.client.list_hints().next().is_some();
        // An empty disk in a running log does not know the boot of its entry.
        let needs_hint =
            !runtime.get_member_state().has_known_history() && self.outcomes.sync.has_announcement();
        self.boot_record.poll_deferral(&mut runtime.environment, is_urgent, needs_hint)
    }

    /// Keeps the leader up to date.
    pub(super) fn advance_submission(&mut self, runtime: &mut Runtime, trigger: RoundTrigger) {
        self.client.acknowledge_local_write(runtime);
        let neighbors = &runtime.transport.forwarder.detector.neighbors;
        let accused =
            neighbors.compute_mask(|neighbor| !neighbor.is_standby && neighbor.has_sent_corrupt_data());
        let mut need = self.client.find_need(runtime.get_device_state(), accused, trigger);
        let is_deferred = self.poll_boot_deferral(runtime, trigger);
        if is_deferred {
            need = if self.client.describe_draft(runtime).has_reading { Need::Update } else { Need::None };
        }
        if need == Need::None && self.submitter.is_dormant() {
            return;
        }
        let (record, call) =
            (self.client.build_record(runtime, accused, trigger), self.requests.get_latest_call());
        let has_stepped = self.client.has_time_stepped(runtime);
        if has_stepped && need == Need::None {
            self.notify_submitter(runtime, Event::Missed);
        }
        let is_changed = self.client.poll_stale_age(runtime)
            || has_stepped
            || !self.client.is_latest_record(&record, call);
        let mut draft = Draft { need, is_changed, ..self.client.describe_draft(runtime) };
        draft.is_confirmed |= is_deferred;
        draft.follows_windows |= is_deferred;
        for action in call_with_context(runtime, draft, |context| self.submitter.advance_state(context)) {
            match action {
                Action::Sign(flags) => self.client.sign_record(runtime, (accused, trigger, call), flags),
                Action::Send(members, handling) => {
                    if let Some(item) = self.build_record_item(handling) {
                        runtime.send_item(Audience::Each, &members, &item);
                    }
                }
                Action::Publish(members, handling) => {
                    let Some(item) = self.build_record_item(handling) else { continue };
                    let id = Digest::compute("record topic", &(self.client.get_record_version(), &members));
                    // A whole shard may have restarted, and a repetition would lengthen the queues to its leader.
                    let is_burst = !draft.is_confirmed && runtime.environment.mesh.has_collecting_sites();
                    let response_time =
                        runtime.environment.timing.get_timeout(0) * if is_burst { 3 } else { 1 };
                    runtime.rpc.publish_topic(Topic::Record, id, || OutboundRequest {
                        policy: RetryPolicy { response_time, ..RetryPolicy::DEFAULT },
                        ..OutboundRequest::new(Audience::Any, members, item)
                    });
                }
                Action::Arm(timer, time) => _ = runtime.environment.poll_deadline(timer, time),
            }
        }
    }

    fn build_record_item(&self, Handling { needs_reply, is_for_recipient }: Handling) -> Option<Item> {
        Some(Item::Record { record: self.client.get_latest_record()?.clone(), needs_reply, is_for_recipient })
    }
}
