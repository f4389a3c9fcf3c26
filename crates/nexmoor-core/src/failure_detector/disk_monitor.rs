//! Tells the other members when this one cannot store what it would sign, so that the work moves on as after its death.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::pipeline::has_quorum;
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Item, Membership, RequestBody};
use crate::{Instant, NodeId, Round};

/// The writes that follow each other in one round: batch, summary, two votes of the council, and outcome.
const WRITES_PER_ROUND: u32 = 5;

#[derive(Default)]
pub(crate) struct DiskMonitor {
    /// The start of the write that was outstanding in the previous pass.
    write_start: Option<Instant>,
    /// Whether that write, or else the previous one, has taken too long.
    is_slow: bool,
    /// The round and the request of the latest statement, while that states a fault.
    statement: Option<(Round, Item)>,
    /// When each device was last sent the statement in reply to a request.
    reply_times: BTreeMap<NodeId, Instant>,
    /// The earliest time of the next write that only tests the disk.
    next_test: Instant,
    /// Whether writes have failed ever since this device was a member.
    has_failed_as_member: bool,
    /// Whether a round has lacked this device for its quorum since its writes began to fail, and none has shown that it can
    /// leave a seat in the council.
    is_needed: bool,
}

/// Returns when the outstanding write counts as failed, since no round can wait for it any longer.
fn find_write_deadline(Runtime { environment, store, .. }: &Runtime) -> Option<Instant> {
    let timeout = environment.mesh.get_policy().deadline.max(environment.timing.get_round_timeout());
    Some(store.find_write_start(environment.now)? + timeout)
}

/// Returns whether the latest write has failed, or the outstanding one has timed out.
fn has_write_failed(runtime: &Runtime) -> bool {
    runtime.store.has_write_failed()
        || find_write_deadline(runtime).is_some_and(|time| time <= runtime.environment.now)
}

impl DiskMonitor {
    /// Returns whether this device answers no probe, so that it does not return to a planned seat that it cannot serve.
    pub fn ignores_probes(runtime: &Runtime) -> bool {
        has_write_failed(runtime) && runtime.environment.mesh.can_replace_members()
    }

    /// Returns whether this device answers no poll either. A round then lists it as absent and counts its input,
    /// its seats go to other devices, and it gets none until it can write again. That ends while the mesh cannot spare it.
    /// Without replicas, every round needs its answer, and it loses its seats by the probes alone.
    pub fn is_withdrawn(&self, runtime: &Runtime) -> bool {
        self.has_failed_as_member
            && !self.is_needed
            && runtime.environment.mesh.get_policy().input_replicas > 0
            && Self::ignores_probes(runtime)
    }

    /// Tells `author`, which repeats a request, of the fault. It may have missed the statement or have restarted.
    pub fn explain_silence(&mut self, runtime: &mut Runtime, author: NodeId) {
        let Some((_, item)) = &self.statement else { return };
        let (now, interval) = (runtime.environment.now, runtime.environment.timing.get_local_timeout());
        self.reply_times.retain(|_, time| now < *time + interval);
        if !self.reply_times.contains_key(&author) && runtime.get_configuration().has_member(author) {
            self.reply_times.insert(author, now);
            runtime.send_reply(author, item);
        }
    }

    /// Returns whether writes take so long that a round with them would miss the workflow's deadline.
    fn poll_slow_write(&mut self, runtime: &mut Runtime) -> bool {
        let Runtime { environment, store, .. } = runtime;
        let limit = (environment.mesh.get_policy().deadline / WRITES_PER_ROUND)
            .max(environment.timing.get_local_timeout());
        let start = store.find_write_start(environment.now);
        if let Some(previous) = core::mem::replace(&mut self.write_start, start).filter(|previous| {
            Some(*previous) != start
                && *previous < environment.now
                && start.is_none_or(|start| start >= environment.now)
        }) {
            self.is_slow = environment.now >= previous + limit;
        }
        self.is_slow |= start.is_some_and(|start| environment.poll_deadline(Timer::SlowWrite, start + limit));
        self.is_slow
    }

    /// Sends a statement to the members of this device's sites and to the proposers, and returns it.
    fn send_status(runtime: &mut Runtime, is_failed: bool) -> Item {
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let (round, time_ms) =
            (runtime.get_next_round(), runtime.environment.get_mesh_time().as_millis() as u64);
        let sites = configuration.regions.iter().filter(|sites| sites.contains(node));
        let recipients = Vec::from_iter(
            sites.flat_map(|sites| sites.list_members()).chain(configuration.list_proposers()),
        );
        let item =
            runtime.sign_request(Digest::default(), RequestBody::DiskStatus { round, time_ms, is_failed });
        runtime.send_item(Audience::Each, &recipients, &item);
        item
    }

    /// Follows whether the round with `membership` can spare this device. At most the council's spare count of members
    /// cannot write while it decides, so those may all withdraw if the quorum holds without that many.
    fn update_need(&mut self, runtime: &Runtime, Membership { absent, missing, .. }: &Membership) {
        let (mesh, node, configuration) =
            (&runtime.environment.mesh, runtime.environment.node, runtime.get_configuration());
        let council = &configuration.council;
        if missing.contains(node) && !has_quorum(mesh, missing.get_count()) {
            self.is_needed = true;
        } else if council.contains(node) && missing.is_empty() {
            self.is_needed &= !has_quorum(mesh, absent.get_count() + council.get_spare_count());
        }
    }

    /// States a member's fault once in each round, and its end. `membership` is that of the latest outcome.
    pub fn advance_monitor(&mut self, runtime: &mut Runtime, membership: Option<&Membership>) {
        if let Some(time) = find_write_deadline(runtime) {
            runtime.environment.poll_deadline(Timer::WriteTimeout, time);
        }
        let (round, has_write_failed) = (runtime.get_next_round(), has_write_failed(runtime));
        runtime.transport.forwarder.detector.disk_faults.drop_expired(round);
        let is_failed = self.poll_slow_write(runtime) || has_write_failed;
        let is_member = is_failed && runtime.get_configuration().has_member(runtime.environment.node);
        self.has_failed_as_member = has_write_failed && (is_member || self.has_failed_as_member);
        match membership.filter(|_| self.has_failed_as_member) {
            Some(membership) => self.update_need(runtime, membership),
            None => self.is_needed = false,
        }
        if !is_failed && self.statement.take().is_some() {
            Self::send_status(runtime, false);
        }
        if is_member && self.statement.as_ref().is_none_or(|(stated, _)| *stated != round) {
            self.statement = Some((round, Self::send_status(runtime, true)));
            self.next_test = runtime.environment.now + runtime.environment.timing.get_round_timeout();
        }
        // The others no longer ask for a write, so only a test shows that the disk works again.
        if (is_member || has_write_failed)
            && runtime.store.is_idle()
            && runtime.environment.poll_deadline(Timer::DiskTest, self.next_test)
        {
            self.next_test = runtime.environment.now + runtime.environment.timing.get_round_timeout();
            runtime.store.modify_state();
        }
    }
}
