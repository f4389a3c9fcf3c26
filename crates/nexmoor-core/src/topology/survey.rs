//! Brings the failed links of each shard to its collecting leader, and from there to a proposer that asks for them.
//!
//! A report otherwise travels only along the traffic that meets its failure, which tells a proposer nothing about the
//! positions to which committees could move. No report of this module is sent during the binding round.

use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::failure_detector::DiskMonitor;
use crate::manifest::Configuration;
use crate::runtime::{RequestHeader, Runtime};
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{Item, RequestBody};
use crate::{Instant, Mesh, NodeId};

/// The size of one reply on the air, apart from its frame.
const REPLY_BYTES: u32 = 200;

/// Returns the time over which the replies to a survey are spread, so that they do not collide at the proposer.
pub(crate) fn compute_reply_interval(mesh: &Mesh) -> Duration {
    mesh.get_manifest().radio.estimate_relay_time(REPLY_BYTES * mesh.get_shards().len() as u32)
}

/// Returns whether `member` collects the records of an end of the link with `link_index`, which may be out of range.
pub(crate) fn is_link_surveyed_by(
    mesh: &Mesh,
    configuration: &Configuration,
    link_index: u32,
    member: NodeId,
) -> bool {
    let link = mesh.get_manifest().list_all_links().nth(link_index as usize);
    link.into_iter()
        .flat_map(|link| link.nodes)
        .any(|node| configuration.get_collecting_site(mesh, mesh.get_node_shard(node)).contains(member))
}

/// Returns whether this device has had the result of the current cycle for `delay`, and knows of no long queue. Such a queue
/// makes working links look failed.
pub(crate) fn poll_idle_radio(runtime: &mut Runtime, delay: Duration) -> bool {
    let time = runtime.transport.find_completion_time(runtime.environment.get_cycle_position().cycle);
    let environment = &mut runtime.environment;
    let congestion_end = environment.now + environment.get_queueing_allowance();
    time.is_some_and(|time| environment.poll_deadline(Timer::LinkSurvey, congestion_end.max(time + delay)))
}

#[derive(Default)]
pub(crate) struct LinkSurvey {
    /// The leader that this device's report was last sent to, and the version of that report.
    sent: Option<(NodeId, u64)>,
    /// The earliest time of the next one.
    next_report: Instant,
    /// The proposer that waits for a reply, the id of its request, and when that reply leaves.
    reply: Option<(NodeId, Digest, Instant)>,
}

impl LinkSurvey {
    pub fn handle_request(&mut self, runtime: &mut Runtime, header: &RequestHeader) {
        if runtime.get_configuration().list_proposers().contains(&header.author)
            && !DiskMonitor::ignores_probes(runtime)
        {
            let environment = &mut runtime.environment;
            let time =
                environment.now + environment.generate_jitter(compute_reply_interval(&environment.mesh));
            self.reply = Some((header.author, header.statement, self.reply.map_or(time, |(.., held)| held)));
        }
    }

    fn send_reply(&mut self, runtime: &mut Runtime) {
        let due =
            self.reply.take_if(|(.., time)| runtime.environment.poll_deadline(Timer::LinkSurvey, *time));
        if let Some((proposer, id, _)) = due {
            let (Environment { mesh, node, .. }, configuration) =
                (&runtime.environment, runtime.get_configuration());
            let links = runtime.get_detector().links.list_unusable_links();
            let failed_links =
                Vec::from_iter(links.filter(|link| is_link_surveyed_by(mesh, &configuration, *link, *node)));
            let reply = runtime.sign_request(id, RequestBody::FailedLinks(failed_links));
            runtime.send_reply(proposer, &reply);
        }
    }

    /// Sends this device's report to its collecting leader, unless that has it or has never needed one.
    fn send_report(&mut self, runtime: &mut Runtime) -> Option<()> {
        (self.sent.is_some() || runtime.get_detector().links.has_own_failure()).then_some(())?;
        let (configuration, Environment { mesh, node, timing, .. }) =
            (runtime.get_configuration(), &runtime.environment);
        let site = configuration.get_collecting_site(mesh, mesh.get_node_shard(*node));
        let leader = runtime.select_leader(&site.members).filter(|leader| leader != node)?;
        let version = runtime.get_detector().links.find_own_version(*node);
        // Each device has its own delay, so that the reports of a shard do not leave together.
        let delay =
            timing.get_round_time() / 2 + timing.get_local_timeout() / 64 * (node.0.wrapping_mul(37) % 64);
        (version.is_none_or(|version| self.sent != Some((leader, version)))
            && poll_idle_radio(runtime, delay))
        .then_some(())?;
        let Runtime { environment, transport, .. } = runtime;
        // A flapping link costs one report in a round timeout.
        environment.poll_deadline(Timer::LinkSurvey, self.next_report).then_some(())?;
        let report = transport.forwarder.detector.links.sign_own_report(environment);
        self.sent = Some((leader, report.content.version));
        self.next_report = environment.now + environment.timing.get_round_timeout();
        runtime.send_reply(leader, &Item::LinkReport(report));
        Some(())
    }

    /// Sends what is due.
    pub fn advance_survey(&mut self, runtime: &mut Runtime) {
        if runtime.environment.mesh.get_manifest().alternates.list_committees().next().is_some() {
            self.send_reply(runtime);
            self.send_report(runtime);
        }
    }
}
