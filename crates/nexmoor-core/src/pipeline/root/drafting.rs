//! Gathers the summaries of a planned round, builds its proposal, and has that endorsed.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::gathering::{Action, Context, Gathering, RegionStatus};
use super::notices::{HeldNotice, RESTART_SPREAD};
use super::presence::PresenceCheck;
use super::proposal::{build_proposal, has_quorum};
use super::regions::{describe_region, find_passed_proposer, request_full_poll, request_summary};
use super::scheduler::Plan;
use super::step_detector::{build_reset_proposal, find_measured_step, needs_clock_round};
use super::summaries::{HeldSummary, Summaries, get_notice_expiry, is_eagerly_endorsed};
use crate::agreement::binds_wrong_cycle;
use crate::clock::{is_time_checked, poll_time_check};
use crate::crypto::{Digest, encode_value};
use crate::ids::collect_unique_ids;
use crate::interface::Event;
use crate::log::{awaits_late_sources, is_degraded};
use crate::pipeline::state_time::measure_correction_s;
use crate::rpc::{ProbeTarget, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{
    Certificate, Endorsement, FailureEvidence, Proposal, ProposalChoice, RequestBody, RoundTrigger, Threshold,
};
use crate::{Instant, NodeId, ZoneId};

/// The proposer expects a further batch only if more devices may have returned than one for this many contributors. A few
/// absent devices, such as corrupt ones, are reachable all the time.
const CONTRIBUTORS_PER_RETURNING_DEVICE: usize = 5;

/// A draft that the root has not endorsed after this many timeouts is built anew.
const DRAFT_TIMEOUT_COUNT: u32 = 3;

/// The members that led each region's latest full poll and summary.
pub(super) type SiteLeaders = BTreeMap<ZoneId, [Option<NodeId>; 2]>;

pub(super) struct DraftContext<'a> {
    pub plan: &'a Plan,
    pub trigger: RoundTrigger,
    pub summaries: &'a Summaries,
    pub disabled_regions: Vec<ZoneId>,
    /// Since when each region has owed the previous round an aggregate.
    pub silent_regions: BTreeMap<ZoneId, Instant>,
    pub evidence: Option<FailureEvidence>,
    pub placement: Option<crate::manifest::Placement>,
    /// How long the stages of the previous input snapshot took.
    pub stage_time: Duration,
    pub may_keep_snapshot: bool,
    pub must_keep_snapshot: bool,
    /// Since when this proposer has had its rank.
    pub ranked_since: Instant,
}

#[derive(Default)]
pub(super) struct Drafter {
    pub gathering: Gathering,
    pub presence: PresenceCheck,
    /// The prefixes of the summaries that the other signers have been sent.
    forwarded: Vec<[u8; 4]>,
    /// The arrival of the latest notice whose batch has been requested, under the notice's own key. One device may lead
    /// several regions, and notices that shared an entry would be answered in every pass.
    answered_notices: BTreeMap<(ZoneId, NodeId), Instant>,
    /// The proposal that is being endorsed, and the request for that.
    draft: Option<(Endorsement, RequestBody)>,
    /// If the first signers endorse `draft` without a request: how long its summaries may still be on their way to them.
    eager_delay: Option<Duration>,
    /// The cycle that the latest draft was to bind.
    pub cycle: Option<u64>,
    /// From when a draft may suspend a reachable device.
    suspension_time: Option<Instant>,
}

impl Drafter {
    /// Stops the work, since another proposer leads.
    pub fn abandon_draft(&mut self) {
        let presence = core::mem::take(&mut self.presence);
        *self =
            Self { cycle: self.cycle, suspension_time: self.suspension_time, presence, ..Self::default() };
    }

    /// Starts on the round after `decided`.
    pub fn handle_decision(&mut self, decided: &Proposal) {
        *self = Self { presence: core::mem::take(&mut self.presence), ..Self::default() };
        self.presence.handle_decision(decided);
    }

    /// Returns the summary of each region, or `None` for an unreadable one, once the round should be proposed.
    fn poll_summaries<'a>(
        &mut self,
        runtime: &mut Runtime,
        draft_context: &DraftContext<'a>,
        signers: &Threshold,
        site_leaders: &SiteLeaders,
    ) -> Option<Vec<Option<&'a HeldSummary>>> {
        let DraftContext { plan, summaries, stage_time, trigger, .. } = *draft_context;
        let (mesh, configuration, round) =
            (runtime.environment.mesh.clone(), runtime.get_configuration(), runtime.get_next_round());
        let mut selected = summaries.select_best(runtime, plan.is_full_poll);
        // An unchanged region sends nothing. One new summary dates the round.
        if !plan.is_full_poll && draft_context.may_keep_snapshot && selected.iter().any(Option::is_some) {
            for (best, region) in selected.iter_mut().zip(mesh.get_regions()) {
                *best = best.or_else(|| summaries.find_decided(runtime, *region));
            }
        }
        // No input of such a region counts, so only the scheduled round waits for its records.
        let suspended = &runtime.get_latest_proposal().operator_values.suspended;
        let is_suspended = |region: ZoneId| {
            plan.cycle.is_none() && mesh.get_zone_nodes(region).iter().all(|node| suspended.contains(*node))
        };
        let describe = |(region, best): (&ZoneId, &Option<&HeldSummary>)| {
            let status = describe_region(runtime, summaries, plan, (*region, *best));
            RegionStatus {
                is_disabled: draft_context.disabled_regions.contains(region) || is_suspended(*region),
                silent_since: status.silent_since.or(draft_context.silent_regions.get(region).copied()),
                ..status
            }
        };
        let notices =
            summaries.list_notices().filter(|held| !held.is_fulfilled && !is_suspended(held.notice.region));
        let recoveries = summaries.list_summaries().filter(|held| {
            let mut notices = summaries.list_notices().map(|held| held.notice);
            notices
                .any(|notice| (notice.region, notice.trigger) == (held.summary.region, RoundTrigger::Urgent))
                && !is_suspended(held.summary.region)
        });
        // Devices that return together have a common cause, which may have hit other regions for a little longer.
        let find_recovery_time = |held: &HeldSummary| {
            if held.summary.record_count > 1 && selected.len() > 1 {
                return held.arrival + RESTART_SPREAD;
            }
            // A further notice follows the closing of the batch, and needs only one trip.
            let environment = &runtime.environment;
            let closed =
                Duration::from_millis(held.summary.batch.map_or(u64::MAX, |header| header.closed_ms));
            let age = environment
                .get_mesh_time()
                .saturating_sub(closed)
                .saturating_sub(environment.timing.get_crossing_time());
            held.arrival.min(Instant(environment.now.0.saturating_sub(age.as_micros() as u64)))
        };
        // A leader asks its absent devices again when a link returns, and has nothing to announce until they answer.
        let (environment, link_time) = (&runtime.environment, runtime.transport.get_recovery_time());
        let link_ms =
            environment.get_mesh_time().saturating_sub(environment.now - link_time).as_millis() as u64;
        let lacks_many = |held: &&HeldSummary| {
            let membership = &held.summary.membership;
            let is_reachable = |node: &NodeId| runtime.transport.is_reachable(environment, *node);
            membership.absent.iter().filter(is_reachable).count() * CONTRIBUTORS_PER_RETURNING_DEVICE
                > membership.contributor_count as usize
        };
        let is_outdated = |held: &&HeldSummary| {
            held.summary.batch.is_some_and(|header| header.closed_ms < link_ms) && lacks_many(held)
        };
        // The end of an outage is still worth a wait.
        let has_lasting_faults = plan.cycle.is_some()
            && mesh.has_collecting_sites()
            && runtime.get_latest_proposal().get_header().is_some_and(|header| is_degraded(&mesh, header))
            && !selected.iter().flatten().any(|held| held.summary.batch.is_some() && lacks_many(held));
        let expected_notice =
            (plan.is_full_poll && mesh.has_collecting_sites() && selected.iter().flatten().any(is_outdated))
                .then(|| (RoundTrigger::Background, link_time + environment.timing.get_round_time()));
        let context = Context {
            plan: plan.clone(),
            trigger: if plan.is_scheduled { RoundTrigger::None } else { trigger },
            regions: mesh.get_regions().iter().zip(&selected).map(describe).collect(),
            notices: notices
                .map(|held| (held.notice.trigger, get_notice_expiry(&runtime.environment, held)))
                .chain(expected_notice)
                .collect(),
            recovery_time: recoveries.map(find_recovery_time).max(),
            is_rival: find_passed_proposer(runtime).is_some(),
            has_lasting_faults,
            is_quorum_reachable: mesh.has_collecting_sites()
                && has_quorum(
                    &mesh,
                    mesh.get_nodes()
                        .filter(|node| !runtime.transport.is_reachable(environment, *node))
                        .count(),
                ),
            stage_time,
            awaits_late_regions: awaits_late_sources(&mesh, runtime.get_latest_proposal()),
        };
        for held in selected.iter().flatten() {
            // The signers of the previous round hold its summaries.
            let is_held =
                held.summary.round != round && runtime.get_latest_proposal().configuration.is_none();
            if !is_held && !self.forwarded.contains(&held.prefix) {
                self.forwarded.push(held.prefix);
                runtime.send_to_signers(signers, &held.to_item());
            }
        }
        for action in self.gathering.poll_actions(&mut runtime.environment, &context) {
            match action {
                Action::ProbeRoutes => {
                    let leaders = configuration
                        .regions
                        .iter()
                        .flat_map(|sites| &sites.0[1..])
                        .map(|site| site.members[0]);
                    let members = leaders.chain(configuration.council.members.iter().copied());
                    runtime.publish_probe(ProbeTarget::Routes(None), round.0, Audience::Each, || {
                        collect_unique_ids(members)
                    });
                }
                Action::RequestFullPoll(region) => request_full_poll(runtime, region, plan),
                Action::RequestSummary(region) => request_summary(
                    runtime,
                    region,
                    plan.is_full_poll,
                    site_leaders.get(&region).and_then(|leaders| leaders[1]).filter(|_| plan.is_full_poll),
                ),
                Action::SendHeartbeat => {
                    let heartbeat = runtime.sign_request(Digest::default(), RequestBody::Heartbeat { round });
                    runtime.send_item(Audience::Each, &configuration.list_proposers(), &heartbeat);
                }
                Action::RequestBatches => self.request_batches(runtime, summaries),
                Action::Propose => return Some(selected),
            }
        }
        None
    }

    /// Answers each notice and each renewal once. A leader closes its first batches of a round without that.
    fn request_batches(&mut self, runtime: &mut Runtime, summaries: &Summaries) {
        let has_shards = runtime.environment.mesh.has_collecting_sites();
        let may_be_held = |held: &&HeldNotice| {
            let mut batches = summaries
                .list_summaries()
                .filter(|other| other.summary.region == held.notice.region)
                .filter_map(|other| other.summary.batch);
            held.renewal_time > held.start
                || batches.any(|header| header.depth > 0 || (header.is_full_poll && has_shards))
        };
        for held in summaries.list_notices().filter(|held| !held.is_fulfilled).filter(may_be_held) {
            let key = (held.notice.region, held.leader);
            if self.answered_notices.insert(key, held.renewal_time) != Some(held.renewal_time) {
                let body = RequestBody::Heartbeat { round: runtime.get_next_round() };
                let request = runtime.sign_request(Digest::default(), body);
                runtime.send_item(Audience::Any, &[held.leader], &request);
            }
        }
    }

    /// Returns whether `proposal` has waited long enough for the devices that it lists as missing or suspends.
    fn poll_late_devices(
        &mut self,
        runtime: &mut Runtime,
        proposal: &Proposal,
        ranked_since: Instant,
    ) -> bool {
        // A reachable device may have answered just after the batch closed, or to another leader.
        let suspends_reachable =
            proposal.missing_since.iter().flat_map(|(_, nodes)| nodes.iter()).any(|node| {
                proposal.is_timed_out(node)
                    && !runtime.get_latest_proposal().is_timed_out(node)
                    && runtime.transport.is_reachable(&runtime.environment, node)
            });
        let (timeout, environment) =
            (runtime.environment.timing.get_round_timeout(), &mut runtime.environment);
        // Just after an outage, the missing devices are about to report, and one round can count them all.
        (proposal.get_header().is_none_or(|header| header.membership.missing.is_empty())
            || environment.poll_deadline(Timer::PartialRoundDelay, ranked_since + timeout))
            // Likewise after an epoch, whose operator signs the values as soon as its log migration is known.
            && (!proposal.operator_values.has_unknown_values()
                || environment.poll_deadline(Timer::PartialRoundDelay, ranked_since + timeout / 2))
            && (!suspends_reachable || {
                let end = *self.suspension_time.get_or_insert(environment.now + timeout / 2);
                environment.poll_deadline(Timer::SuspensionGrace, end)
            })
    }

    fn build_draft(
        &mut self,
        runtime: &mut Runtime,
        context: &DraftContext<'_>,
        (root_index, signers): (u8, &Threshold),
        site_leaders: &mut SiteLeaders,
    ) -> Option<(Endorsement, RequestBody)> {
        let (selected, plan) = (self.poll_summaries(runtime, context, signers, site_leaders)?, context.plan);
        let mut choice = ProposalChoice {
            root_index,
            is_full_poll: plan.is_full_poll,
            cycle: plan.cycle,
            may_keep_snapshot: context.may_keep_snapshot,
            evidence: context.evidence.clone(),
            placement: context.placement.clone(),
            time_s: runtime.environment.get_mesh_time().as_secs(),
            absence_clock_s: runtime.absence_clock.find_reading_s(runtime.environment.now),
            forward_step_s: measure_correction_s(runtime).unwrap_or(0),
        };
        let contents = Vec::from_iter(selected.iter().map(|held| Some(&*(*held)?.summary)));
        let mut proposal = Arc::new(build_proposal(runtime, &contents, &choice)?);
        // A round with a pending state binds no cycle. It still names one, since only such rounds abandon an iteration.
        let is_pending = proposal.get_header().is_some_and(|header| header.state.is_pending());
        if runtime.is_binding_held && !is_pending && choice.cycle.take().is_some() {
            proposal = Arc::new(build_proposal(runtime, &contents, &choice)?);
        }
        // The first signers endorse without a request only what needs no evidence.
        if choice.evidence.is_some() {
            let plain = ProposalChoice { evidence: None, ..choice.clone() };
            if build_proposal(runtime, &contents, &plain).as_ref() == Some(&proposal) {
                choice = plain;
            }
        }
        (!binds_wrong_cycle(runtime, &proposal)
            && self.poll_late_devices(runtime, &proposal, context.ranked_since)
            && (!context.must_keep_snapshot || proposal.snapshot == runtime.get_latest_proposal().snapshot)
            && self.presence.poll_quorum(runtime, &proposal))
        .then_some(())?;
        for held in selected.iter().flatten() {
            let leaders = site_leaders.entry(held.summary.region).or_default();
            let collector =
                held.summary.batch.filter(|header| header.is_full_poll).map(|header| header.leader);
            *leaders = [if plan.is_full_poll { collector } else { leaders[0] }, Some(held.leader)];
        }
        let round = proposal.round;
        if let Some(header) = proposal.get_header().filter(|header| header.round == round) {
            let regions = contents.iter().flatten().map(|summary| summary.inputs).collect();
            runtime.environment.events.push_back(Event::RoundProposed {
                round,
                inputs_digest: header.inputs,
                regions,
            });
        }
        let is_polled = |held: &HeldSummary| {
            held.is_shared && held.find_collector(&runtime.environment.mesh, plan.cycle).is_some()
        };
        let is_eager = is_eagerly_endorsed(&runtime.environment.mesh, &proposal)
            && choice.evidence.is_none()
            && selected.iter().all(|held| held.is_some_and(is_polled));
        let byte_count = encode_value(&contents).len() as u32;
        self.eager_delay =
            is_eager.then(|| runtime.environment.mesh.get_manifest().radio.estimate_relay_time(byte_count));
        self.cycle = plan.cycle;
        let summaries = selected.iter().map(|held| Some((*held)?.prefix)).collect();
        Some((Endorsement { proposal }, RequestBody::Endorse { round, choice, summaries }))
    }

    /// Returns the endorsement once the root has given it, and notes the leaders of its summaries in `site_leaders`.
    pub fn poll_endorsement(
        &mut self,
        runtime: &mut Runtime,
        context: &DraftContext<'_>,
        site_leaders: &mut SiteLeaders,
    ) -> Option<Arc<Certificate<Endorsement>>> {
        let (configuration, now) = (runtime.get_configuration(), runtime.environment.now);
        let root_index =
            configuration.roots.iter().position(|root| root.contains(runtime.environment.node))?;
        let threshold =
            Threshold::for_root_value(&runtime.environment.mesh, &configuration.roots[root_index]);
        if let Some((draft, request)) = &self.draft {
            let call = runtime.rpc.get_call(Topic::Endorse);
            let has_failed = call
                .is_some_and(|call| !call.is_finished() && call.get_timeout_count() > DRAFT_TIMEOUT_COUNT);
            let is_reset = matches!(request, RequestBody::EndorseReset { .. });
            match (has_failed, is_reset) {
                (true, true) => runtime.step_detector.restart_measurement(now),
                (true, false) => runtime.absence_clock.restart_measurement(now),
                (false, _) => {}
            }
            if has_failed || (!is_reset && draft.proposal.operator_values != runtime.build_operator_values())
            {
                self.draft = None;
                runtime.environment.request_pass();
                return None;
            }
        } else if needs_clock_round(runtime) {
            (!poll_time_check(runtime)).then_some(())?;
            if is_time_checked(runtime) {
                let step = find_measured_step(runtime);
                let request = RequestBody::EndorseReset { round: runtime.get_next_round(), step };
                (self.draft, self.cycle, self.eager_delay) =
                    (Some((build_reset_proposal(runtime, step), request)), None, None);
            }
        }
        if self.draft.is_none() {
            self.draft = self.build_draft(runtime, context, (root_index as u8, &threshold), site_leaders);
        }
        let (draft, request) = self.draft.as_ref()?;
        let endorsement =
            runtime
                .collect_votes(Topic::Endorse, (threshold, self.eager_delay), draft, || request.clone())?;
        self.draft = None;
        Some(endorsement.to_certificate())
    }
}
