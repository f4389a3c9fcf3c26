//! Establishes which members and candidates have failed.
//!
//! Invariant: a device counts as unresponsive only if as many root members as endorse a proposal have each probed it in
//! vain. A corrupt leader can make honest devices absent, but can neither evict them nor choose their successors.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::prober::{MAX_ADDED_COUNT, Prober};
use super::proposal::{has_quorum, repair_configuration};
use crate::crypto::Digest;
use crate::manifest::{Committee, Configuration, PathSearch, Repair};
use crate::rpc::{OutboundRequest, ProbeTarget, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{
    FailureEvidence, FailureReport, Item, NodeSet, RequestBody, RoundTrigger, Signed, Threshold,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The devices around the candidates of which the absent and unreachable ones are probed with them.
const NEARBY_NODE_COUNT: usize = 256;
/// The rounds that returns start in one cycle: one for each site of a region, and one for the other committees.
const MAX_RETURN_ROUND_COUNT: usize = 4;

/// Returns the devices that enough members of `root` have reported for `round`. The signatures are not verified here.
pub(super) fn find_unresponsive(
    mesh: &Mesh,
    root: &Committee,
    round: Round,
    reports: &[Arc<Signed<FailureReport>>],
) -> NodeSet {
    let threshold = Threshold::for_root_value(mesh, root);
    let find_report = |member: &NodeId| {
        reports
            .iter()
            .map(|signed| &signed.content)
            .find(|report| (report.node, report.round) == (*member, round))
    };
    let reports = Vec::from_iter(root.members.iter().filter_map(find_report));
    let is_certified = |node: &NodeId| {
        let witnesses = reports.iter().filter(|report| report.unresponsive.contains(*node));
        threshold.is_met(mesh, &Vec::from_iter(witnesses.map(|report| report.node)))
    };
    let reported = NodeSet::from_iter(reports.iter().flat_map(|report| report.unresponsive.iter()));
    reported.iter().filter(is_certified).collect()
}

/// Returns whether `signed` is a valid report of a member of `root`.
pub(super) fn verify_report(runtime: &Runtime, root: &Committee, signed: &Signed<FailureReport>) -> bool {
    root.contains(signed.content.node)
        && signed.content.unresponsive.is_within(&runtime.environment.mesh)
        && runtime.environment.verify_value(signed)
}

fn find_own_root<'a>(runtime: &Runtime, configuration: &'a Configuration) -> Option<&'a Committee> {
    configuration.roots.iter().find(|root| root.contains(runtime.environment.node))
}

fn sign_report(runtime: &Runtime, unresponsive: NodeSet) -> Arc<Signed<FailureReport>> {
    let report =
        FailureReport { node: runtime.environment.node, round: runtime.get_next_round(), unresponsive };
    Arc::new(runtime.environment.sign_value(report))
}

/// Returns whether the probes leave the radio to the binding round. Those of both roots would cross the busy center.
fn poll_pause(Runtime { environment, transport, .. }: &mut Runtime) -> bool {
    let position = environment.get_cycle_position();
    environment.mesh.has_collecting_sites()
        && position.period >= (position.window + environment.timing.get_round_timeout()) * 2
        && transport.poll_binding_round(environment)
}

/// This member's probes for one other member of its root.
#[derive(Default)]
struct WitnessTask {
    suspects: NodeSet,
    /// Those of `suspects` that were unreachable in the previous pass.
    unreachable: NodeSet,
    prober: Prober,
    request_time: Instant,
    is_reply_due: bool,
}

/// What the probes have shown so far.
#[derive(Default, PartialEq)]
struct Findings {
    /// The next round.
    round: Round,
    /// The regions whose full poll is overdue or whose sites cannot store a batch, so that their devices will be absent.
    stalled_regions: Vec<ZoneId>,
    /// The devices that have missed a probe or are unreachable, and those of them that the root confirms to be unresponsive.
    silent: NodeSet,
    unresponsive: NodeSet,
    responsive: NodeSet,
}

#[derive(Default)]
pub(crate) struct EvictionMonitor {
    /// By the member that has asked.
    tasks: BTreeMap<NodeId, WitnessTask>,
    /// The regions of which a site member has reported that they cannot store a batch, with its round and the report's expiry.
    reported_regions: BTreeMap<ZoneId, (Round, Instant)>,
    prober: Prober,
    /// The devices that a repair would make members once they answer, and the round that decided the configuration to be repaired.
    candidates: (Round, BTreeSet<NodeId>),
    /// Those of `candidates` that were unreachable in the previous pass.
    unreachable_candidates: NodeSet,
    /// From when each unheard member that was unreachable is probed again, or `None` until it returns.
    probe_times: BTreeMap<NodeId, Option<Instant>>,
    /// The latest report of each root member for the next round.
    reports: BTreeMap<NodeId, Arc<Signed<FailureReport>>>,
    /// Since when this device has asked for reports.
    witness_time: Option<Instant>,
    findings: Findings,
    /// The trigger of a round on the latest membership and on `findings`: urgent if it would replace a member.
    trigger: RoundTrigger,
    /// The latest cycle in which planned members could return, and the rounds that were asked for that.
    return_rounds: (u64, BTreeSet<Round>),
    /// Whether every probe has a result that the root confirms.
    is_resolved: bool,
}

impl EvictionMonitor {
    /// Starts to probe `suspects` for `author`, and notes the regions of `author` that cannot store a batch without them.
    pub fn handle_suspects(&mut self, runtime: &Runtime, author: NodeId, suspects: &NodeSet) {
        let Runtime { environment, .. } = runtime;
        let is_shared = |root: &Committee| root.contains(author) && root.contains(environment.node);
        let (mesh, configuration) = (&environment.mesh, runtime.get_configuration());
        if !suspects.is_within(mesh) {
            return;
        }
        let is_unreachable = |node| !runtime.transport.is_reachable(environment, node);
        for (region, sites) in mesh.get_regions().iter().zip(&configuration.regions) {
            if sites.contains(author) && !sites.can_store_table(mesh, &|node| suspects.contains(node)) {
                let expiry = environment.now + environment.timing.get_round_timeout();
                let is_new =
                    self.reported_regions.insert(*region, (runtime.get_next_round(), expiry)).is_none();
                self.prober
                    .discard_answers(|node| is_unreachable(node) || (is_new && suspects.contains(node)));
            }
        }
        if author != environment.node && configuration.roots.iter().any(is_shared) {
            let task = self.tasks.entry(author).or_default();
            (task.suspects, task.is_reply_due) = (suspects.clone(), true);
            task.prober.discard_answers(is_unreachable);
            task.request_time = environment.now;
        }
    }

    pub fn handle_report(&mut self, runtime: &Runtime, signed: &Arc<Signed<FailureReport>>) {
        let configuration = runtime.get_configuration();
        if signed.content.round == runtime.get_next_round()
            && find_own_root(runtime, &configuration).is_some_and(|root| verify_report(runtime, root, signed))
        {
            self.reports.insert(signed.content.node, signed.clone());
        }
    }

    /// Probes for the other root members, and reports the results. An honest one asks only for devices that it has not
    /// heard, so the number that answer is limited.
    pub fn advance_tasks(&mut self, runtime: &mut Runtime) {
        let lifetime = runtime.environment.timing.get_round_timeout() * 4;
        self.tasks.retain(|_, task| {
            !runtime.environment.poll_deadline(Timer::ProbeTaskExpiry, task.request_time + lifetime)
        });
        for (author, WitnessTask { suspects, unreachable, prober, is_reply_due, request_time }) in
            &mut self.tasks
        {
            // The author asks during the binding round only if that round has stalled.
            prober.is_paused = runtime.environment.precedes_cycle(*request_time) && poll_pause(runtime);
            // When an outage ends, the replies to every witness would congest the recovery. The author asks again if it has to.
            let is_reachable = |node: &NodeId| runtime.transport.is_reachable(&runtime.environment, *node);
            let has_returned = |node: &NodeId| {
                prober.get_responsive().contains(node) || (unreachable.contains(*node) && is_reachable(node))
            };
            *suspects = suspects.iter().filter(|node| !has_returned(node)).collect();
            *unreachable = suspects.iter().filter(|node| !is_reachable(node)).collect();
            if prober.poll_probes(runtime, ProbeTarget::Suspects(*author), suspects, MAX_ADDED_COUNT)
                && core::mem::take(is_reply_due)
            {
                let report = sign_report(runtime, prober.list_silent());
                runtime.send_reply(*author, &Item::FailureReport(report));
            }
        }
    }

    /// Returns the stalled regions whose sites are impaired, once one round can replace all failed members.
    pub fn list_disabled_regions(&self, runtime: &Runtime) -> Vec<ZoneId> {
        let (mesh, configuration) = (&runtime.environment.mesh, runtime.get_configuration());
        let Findings { stalled_regions, unresponsive, .. } = &self.findings;
        let is_disabled = |region: &ZoneId| {
            self.is_resolved
                && configuration
                    .get_sites(mesh, *region)
                    .is_impaired(mesh, &|node| unresponsive.contains(node))
        };
        stalled_regions.iter().copied().filter(is_disabled).collect()
    }

    /// Returns the trigger for a round that replaces failed members, or returns planned ones.
    pub fn get_trigger(&self) -> RoundTrigger {
        if self.is_resolved { self.trigger } else { RoundTrigger::None }
    }

    /// Returns the evidence for a proposal of the next round.
    pub fn build_evidence(&self) -> Option<FailureEvidence> {
        let Findings { unresponsive, responsive, .. } = &self.findings;
        let reports = self.reports.values().filter(|_| !unresponsive.is_empty()).cloned().collect();
        Some(FailureEvidence { unresponsive: unresponsive.clone(), reports, responsive: responsive.clone() })
            .filter(|evidence| *evidence != FailureEvidence::default())
    }

    /// Asks the other members of `root` to probe the devices that have missed a probe of this one.
    ///
    /// In a mesh with collecting sites, the replies to all witnesses can jam a region that is only slow. There only a proposer that
    /// `is_leading` asks, at first just enough members, and for a reachable device only after all of its own probes.
    fn request_reports(&mut self, runtime: &mut Runtime, root: &Committee, is_leading: bool) {
        let (round, node, unresponsive) =
            (runtime.get_next_round(), runtime.environment.node, self.prober.list_silent());
        let is_sharded = runtime.environment.mesh.has_collecting_sites();
        let is_due = |node: &NodeId| {
            !is_sharded
                || is_leading
                    && (unresponsive.contains(*node)
                        || !runtime.transport.is_reachable(&runtime.environment, *node))
        };
        let suspects = NodeSet::from_iter(self.prober.list_suspects(runtime).iter().filter(is_due));
        self.reports.retain(|_, signed| signed.content.round == round);
        if suspects.is_empty() || self.prober.is_paused {
            self.witness_time = None;
            return;
        }
        let spare_time = *self.witness_time.get_or_insert(runtime.environment.now)
            + runtime.environment.timing.get_round_timeout();
        let is_certified = || {
            find_unresponsive(
                &runtime.environment.mesh,
                root,
                round,
                &Vec::from_iter(self.reports.values().cloned()),
            ) == suspects
        };
        let witnesses = match is_sharded
            && (is_certified() || !runtime.environment.poll_deadline(Timer::WitnessHedge, spare_time))
        {
            true => {
                let mut threshold = Threshold::for_root_value(&runtime.environment.mesh, root);
                threshold.members.retain(|member| !suspects.contains(*member));
                runtime.list_first_signers(&threshold, node)
            }
            false => root.members.clone(),
        };
        if self.reports.get(&node).is_none_or(|signed| signed.content.unresponsive != unresponsive) {
            self.reports.insert(node, sign_report(runtime, unresponsive));
        }
        let response_time = runtime.environment.timing.get_local_timeout();
        let call = runtime.publish_request(
            Topic::Suspects,
            Digest::compute("suspects", &(round, &suspects, &witnesses)),
            || RequestBody::Suspects { round, nodes: suspects.clone() },
            |item| OutboundRequest {
                policy: RetryPolicy { response_time, ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Each, witnesses, item)
            },
        );
        let is_answered = |member: &NodeId| {
            let report = self.reports.get(member).map(|signed| &signed.content);
            *member == node
                || suspects.contains(*member)
                || report.is_some_and(|report| suspects.iter().all(|node| report.unresponsive.contains(node)))
        };
        root.members.iter().copied().filter(is_answered).for_each(|member| call.remove_recipient(member));
    }

    /// Returns whether a return may start the next round. The limit ends the rounds for one that none of them completes.
    fn admit_return_round(&mut self, runtime: &Runtime) -> bool {
        let (cycle, round) = (runtime.environment.get_cycle_position().cycle, runtime.get_next_round());
        if self.return_rounds.0 != cycle {
            self.return_rounds = (cycle, BTreeSet::new());
        }
        let rounds = &mut self.return_rounds.1;
        rounds.extend((rounds.len() < MAX_RETURN_ROUND_COUNT).then_some(round));
        rounds.contains(&round)
    }

    /// Computes whether the next round would replace a member, and notes the candidates that have to answer first.
    fn update_forecast(&mut self, runtime: &Runtime) {
        let (mesh, configuration, previous) =
            (&runtime.environment.mesh, runtime.get_configuration(), runtime.get_latest_proposal());
        let Findings { stalled_regions, silent, unresponsive, responsive, .. } = &self.findings;
        let mut membership =
            previous.get_header().map(|header| header.membership.clone()).unwrap_or_default();
        let unheard = stalled_regions.iter().flat_map(|region| mesh.get_zone_nodes(*region)).copied();
        membership.missing = membership.missing.iter().chain(unheard).collect();
        let is_silent =
            |node: &NodeId| membership.absent.contains(*node) || membership.missing.contains(*node);
        let present = responsive.iter().filter(|node| !is_silent(node)).collect();
        let compute_repair = |unresponsive: &NodeSet, responsive: &NodeSet| {
            repair_configuration(mesh, &configuration, previous, &membership, (unresponsive, responsive))
        };
        // The candidates are probed while the root still confirms the failures.
        let Repair { configuration: next, unconfirmed } = compute_repair(silent, responsive);
        let is_blocked = |region: &ZoneId| {
            !configuration.get_sites(mesh, *region).can_store_table(mesh, &|node| unresponsive.contains(node))
        };
        self.trigger = match () {
            _ if !stalled_regions.iter().all(is_blocked)
                || silent != unresponsive
                || next == *configuration =>
            {
                RoundTrigger::None
            }
            // One site returns in each round, so scheduled rounds alone would flood a configuration in several cycles.
            _ if next == compute_repair(&NodeSet::default(), &present).configuration => {
                if stalled_regions.is_empty() { RoundTrigger::Background } else { RoundTrigger::None }
            }
            _ if stalled_regions.is_empty() => RoundTrigger::Urgent,
            // The members of a stalled region count as present until a full poll has missed them.
            _ => RoundTrigger::FullPoll,
        };
        // After a false alarm the configuration stays, so nothing else would end the probes of its candidates.
        if !self.candidates.1.is_empty()
            && stalled_regions.is_empty()
            && !silent.iter().any(|node| configuration.has_member(node))
            && compute_repair(&NodeSet::default(), &NodeSet::default()).unconfirmed.is_empty()
        {
            self.candidates.1.clear();
        } else if unconfirmed.iter().any(|node| !self.candidates.1.contains(node)) {
            // The unreachable devices around a dead candidate would come next, one timeout after another. Reachable ones
            // are not added: their replies would delay other replies, and each late reply would add further candidates.
            let sources = unconfirmed.iter().copied().filter(is_silent).map(|node| (node, 0));
            let search = PathSearch::new(mesh, sources, |neighbor| Some(neighbor.cost_us.into()));
            let is_new = |node: &NodeId| {
                is_silent(node)
                    && !self.candidates.1.contains(node)
                    && !runtime.transport.is_reachable(&runtime.environment, *node)
            };
            let nearby = Vec::from_iter(search.map(|(node, _)| node).take(NEARBY_NODE_COUNT).filter(is_new));
            self.candidates.1.extend(unconfirmed.into_iter().chain(nearby));
            self.is_resolved = false;
        }
    }

    /// Returns those of the unheard `members` that are probed. An outage explains the silence of one that has just
    /// returned, and its replies to every root member would congest the recovery. So it first gets the time for its work.
    fn select_probed_members(
        &mut self,
        runtime: &mut Runtime,
        mut members: BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let Runtime { environment, transport, .. } = runtime;
        self.probe_times.retain(|node, _| members.contains(node));
        members.retain(|node| {
            if !transport.is_reachable(environment, *node) {
                self.probe_times.insert(*node, None);
                return true;
            }
            self.probe_times.get_mut(node).is_none_or(|time| {
                let time =
                    *time.get_or_insert(environment.now + environment.timing.get_round_timeout() * 3 / 4);
                environment.poll_deadline(Timer::GatheringStall, time)
            })
        });
        members
    }

    /// Probes the members that the latest full poll has missed, the site members of the `stalled_regions` and of the reported ones, the absent
    /// devices that would replace them, and the planned members that would return. The first reachable member of each root does so, since either root may be unable to sign.
    pub fn advance_detection(&mut self, runtime: &mut Runtime, stalled_regions: &[ZoneId], is_leading: bool) {
        let (mesh, configuration, previous) = (
            runtime.environment.mesh.clone(),
            runtime.get_configuration(),
            runtime.get_latest_proposal().clone(),
        );
        let is_responsible = |root: &&Committee| {
            mesh.can_replace_members()
                && runtime.find_rank(&root.members) == Some(0)
                && runtime.can_reach_council()
        };
        let Some(root) = find_own_root(runtime, &configuration).filter(is_responsible) else {
            let Self { tasks, return_rounds, .. } = core::mem::take(self);
            *self = Self { tasks, return_rounds, ..Self::default() };
            return;
        };
        if self.candidates.0 != previous.configuration_round {
            self.candidates = (previous.configuration_round, BTreeSet::new());
        }
        let is_silent = |node: &NodeId| {
            previous.get_header().is_some_and(|header| {
                header.membership.absent.contains(*node) || header.membership.missing.contains(*node)
            })
        };
        // No round without a quorum replaces a collecting member.
        let missing_count = previous.get_header().map_or(0, |header| header.membership.missing.get_count());
        let is_repaired = |committee: &&Committee| {
            has_quorum(&mesh, missing_count)
                || configuration.collecting_sites.values().all(|site| site != *committee)
        };
        let members =
            configuration.list_committees().filter(is_repaired).flat_map(|committee| &committee.members);
        self.reported_regions.retain(|_, (round, expiry)| {
            *round == runtime.get_next_round()
                && !runtime.environment.poll_deadline(Timer::SuspectReportExpiry, *expiry)
        });
        let regions =
            BTreeSet::from_iter(stalled_regions.iter().chain(self.reported_regions.keys()).copied());
        let stalled = BTreeSet::from_iter(
            regions.iter().flat_map(|region| configuration.get_sites(&mesh, *region).list_members()),
        );
        // Without replicas, a member that cannot write stays present.
        let is_faulty = |node: &NodeId| {
            mesh.get_policy().input_replicas == 0
                && runtime.transport.forwarder.detector.disk_faults.has_fault(*node)
        };
        let unheard = members.copied().filter(|node| is_silent(node) || is_faulty(node));
        let unheard = unheard.chain(stalled.iter().copied()).collect();
        let members = self.select_probed_members(runtime, unheard);
        // No round lists a suspended member as absent, so only a probe shows whether it can still vote.
        let is_suspended = |node: &NodeId| {
            previous.get_header().is_some_and(|header| header.membership.suspended.contains(*node))
        };
        let reserves = configuration.council.members.iter().copied().filter(is_suspended);
        // A candidate that becomes reachable is dropped. `update_forecast` adds it again if a repair still selects it.
        let is_reachable = |node: &NodeId| runtime.transport.is_reachable(&runtime.environment, *node);
        self.candidates.1.retain(|node| !(self.unreachable_candidates.contains(*node) && is_reachable(node)));
        self.unreachable_candidates =
            self.candidates.1.iter().copied().filter(|node| !is_reachable(node)).collect();
        // Long queues explain the silence of a reachable device, and its replies to every root member would lengthen them.
        // Those queues last until the mesh binds cycles again, which may need a candidate's answer.
        let is_blocked = !regions.is_empty() || !has_quorum(&mesh, missing_count);
        let is_suspect = |node: &NodeId| {
            !runtime.environment.is_congested()
                || !is_reachable(node)
                || stalled.contains(node)
                || (is_blocked && self.candidates.1.contains(node))
        };
        let unheard = members.into_iter().chain(reserves).chain(self.candidates.1.iter().copied());
        let suspects = unheard.filter(is_suspect).collect();
        self.prober.is_paused = regions.is_empty() && !runtime.needs_full_poll() && poll_pause(runtime);
        let has_results = self.prober.poll_probes(runtime, ProbeTarget::AbsentMembers, &suspects, usize::MAX);
        self.request_reports(runtime, root, is_leading);

        let (round, silent) = (runtime.get_next_round(), self.prober.list_suspects(runtime));
        let certified =
            find_unresponsive(&mesh, root, round, &Vec::from_iter(self.reports.values().cloned()));
        let unresponsive =
            NodeSet::from_iter(self.prober.list_silent().iter().filter(|node| certified.contains(*node)));
        let responsive = suspects.iter().filter(|node| self.prober.get_responsive().contains(node)).collect();
        self.is_resolved = has_results && unresponsive == silent;
        // A report counts only as far as this device's own probes confirm it.
        let is_stalled = |region: &ZoneId| {
            stalled_regions.contains(region)
                || !configuration
                    .get_sites(&mesh, *region)
                    .can_store_table(&mesh, &|node| silent.contains(node))
        };
        let stalled_regions = regions.into_iter().filter(is_stalled).collect();
        let findings = Findings { round, stalled_regions, silent, unresponsive, responsive };
        if findings != self.findings {
            self.findings = findings;
            self.update_forecast(runtime);
            if self.trigger == RoundTrigger::Background && !self.admit_return_round(runtime) {
                self.trigger = RoundTrigger::None;
            }
            runtime.environment.request_pass();
        }
    }
}
