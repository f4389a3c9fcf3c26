//! A root member's certified summaries for the next round, and its endorsement of a proposal on them.

use super::failures::verify_report;
use super::limiter::RoundLimiter;
use super::notices::{HeldNotice, Notices, get_notice_lifetime};
use super::proposal::build_proposal;
use super::regions::find_passed_proposer;
use crate::log::{is_recent, rank_batch};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::log::find_expired_cycle;
use crate::manifest::Committee;
use crate::pipeline::state_time::{follow_endorsement, has_unconfirmed_step, measure_correction_s};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{
    Certificate, Certified, Dependency, Endorsement, Item, Notice, Proposal, ProposalChoice, Statement,
    Summary, SummaryQuery, Threshold, TrafficClass,
};
use crate::{Instant, Mesh, NodeId, ZoneId};

const MAX_SUMMARIES_PER_REGION: usize = 6;

pub(super) struct HeldSummary {
    /// The prefix of its digest.
    pub prefix: [u8; 4],
    pub summary: Certified<Summary>,
    /// The site member that led it.
    pub leader: NodeId,
    pub arrival: Instant,
    /// Whether it has come in a multicast to the first signers.
    pub is_shared: bool,
}

impl HeldSummary {
    /// Returns whether it holds a batch of an earlier cycle.
    fn is_expired(&self, environment: &Environment) -> bool {
        self.summary.batch.is_some() && find_expired_cycle(environment, self.arrival).is_some()
    }

    /// Returns the leader of its full poll, unless that has closed before the window of `cycle` ended.
    pub fn find_collector(&self, mesh: &Mesh, cycle: Option<u64>) -> Option<NodeId> {
        let end_ms = cycle.map_or(0, |cycle| mesh.get_policy().get_window_end(cycle).as_millis() as u64);
        Some(self.summary.batch.filter(|header| header.is_full_poll && header.closed_ms >= end_ms)?.leader)
    }

    pub fn to_item(&self) -> Item {
        Item::Summary(self.summary.to_certificate(), self.leader)
    }
}

#[derive(Default)]
pub(crate) struct Summaries {
    /// Oldest first.
    held: Vec<HeldSummary>,
    /// The summaries of earlier rounds for which [`is_reusable`] has held, at most one of each region.
    decided: Vec<HeldSummary>,
    notices: Notices,
    limiter: RoundLimiter,
    /// The prefixes of the summaries on which this member has last endorsed a round unasked.
    endorsed_prefixes: Vec<[u8; 4]>,
}

/// Returns whether `proposal` needs neither the limit on unproductive rounds nor its proposer's absence clock. In a mesh
/// without shards, a summary reaches the signers only through the proposer, whose request costs no further time.
pub(super) fn is_eagerly_endorsed(mesh: &Mesh, proposal: &Proposal) -> bool {
    mesh.has_collecting_sites() && proposal.get_binding_cycle().is_some() && proposal.missing_since.is_empty()
}

/// Returns whether `summary` of an earlier round stands for a new one of the decided table, which would differ only in its round,
/// its time and its guess. Under a `max_input_age` the time decides which inputs count.
pub(crate) fn is_reusable(runtime: &Runtime, summary: &Summary, is_full_poll: bool) -> bool {
    let (mesh, latest) = (&runtime.environment.mesh, runtime.get_latest_proposal());
    summary.round <= latest.round
        && mesh.get_policy().max_input_age.is_none()
        && mesh.find_region_index(summary.region).is_some_and(|index| latest.tables[index] == summary.table)
        && summary.answers_query(&SummaryQuery {
            round: summary.round,
            ..runtime.build_query(summary.region, is_full_poll)
        })
}

/// Returns when the batch of `held` is no longer expected.
pub(super) fn get_notice_expiry(environment: &Environment, held: &HeldNotice) -> Instant {
    held.renewal_time + get_notice_lifetime(environment)
}

impl Summaries {
    /// Drops the summaries of decided rounds. One that the decision has missed stands for a notice, since its leader will
    /// close another batch.
    pub fn follow_log(&mut self, runtime: &Runtime) {
        let (environment, tables) = (&runtime.environment, &runtime.get_latest_proposal().tables);
        let past =
            Vec::from_iter(self.held.extract_if(.., |held| held.summary.round != runtime.get_next_round()));
        let (decided, missed): (Vec<&Summary>, Vec<_>) =
            past.iter().map(|held| &*held.summary).partition(|summary| tables.contains(&summary.table));
        for (region, header) in missed.iter().filter_map(|summary| Some((summary.region, summary.batch?))) {
            let notice = Notice { region, time_ms: header.closed_ms, trigger: header.trigger };
            self.notices.insert_notice(environment.now, (header.leader, notice), [].into_iter());
        }
        let is_current =
            |held: &HeldNotice| held.is_fulfilled || environment.now < get_notice_expiry(environment, held);
        let reused =
            self.decided.iter().map(|held| &*held.summary).filter(|summary| tables.contains(&summary.table));
        self.notices.handle_decision(
            environment.now,
            &Vec::from_iter(decided.into_iter().chain(reused)),
            is_current,
        );
        for held in core::mem::take(&mut self.decided).into_iter().chain(past) {
            self.insert_decided(runtime, held);
        }
    }

    /// Keeps `held` if the next round can reuse it, and its signers are still a site of its region.
    fn insert_decided(&mut self, runtime: &Runtime, held: HeldSummary) {
        let (mesh, configuration, region) =
            (&runtime.environment.mesh, runtime.get_configuration(), held.summary.region);
        let signers = held.summary.to_certificate().signatures.list_signers();
        let has_signed = |site| Threshold::for_region_value(mesh, site).is_met(mesh, &signers);
        if is_reusable(runtime, &held.summary, false)
            && configuration.get_sites(mesh, region).0.iter().any(has_signed)
        {
            self.decided.retain(|other| other.summary.region != region);
            self.decided.push(held);
        }
    }

    pub fn handle_notice(&mut self, runtime: &Runtime, leader: NodeId, notice: Notice) {
        if runtime.get_configuration().get_sites(&runtime.environment.mesh, notice.region).contains(leader) {
            let summaries = self.held.iter().map(|held| &*held.summary);
            self.notices.insert_notice(runtime.environment.now, (leader, notice), summaries);
        }
    }

    pub(super) fn list_notices(&self) -> impl Iterator<Item = &HeldNotice> {
        self.notices.list_notices()
    }

    /// Stores a summary for the next round, or one that it can reuse.
    pub fn handle_summary(
        &mut self,
        runtime: &Runtime,
        certificate: &Arc<Certificate<Summary>>,
        leader: NodeId,
        class: TrafficClass,
    ) -> Verdict {
        let (environment, mesh, configuration) =
            (&runtime.environment, &runtime.environment.mesh, runtime.get_configuration());
        let (prefix, region) = (certificate.content.get_digest(mesh).to_prefix(), certificate.content.region);
        if self.find_summary(prefix).is_some_and(|held| held.summary.region == region) {
            return Verdict::Done;
        }
        let summary = environment.verify_site_certificate(configuration.get_sites(mesh, region), certificate);
        let Some(summary) = summary.filter(|summary| summary.membership.is_within(mesh)) else {
            return Verdict::Garbled;
        };
        let is_shared = class == TrafficClass::SharedOperand;
        let new = HeldSummary { prefix, summary, leader, arrival: environment.now, is_shared };
        if new.summary.round != runtime.get_next_round() {
            self.insert_decided(runtime, new);
            return Verdict::Done;
        }
        // A site member can have any number certified, and must not displace those that a proposal would use.
        let best = [false, true].map(|is_full_poll| {
            Some(self.find_best(runtime, region, &runtime.build_query(region, is_full_poll))?.prefix)
        });
        let is_spare =
            |held: &HeldSummary| held.summary.region == region && !best.contains(&Some(held.prefix));
        let indexes = Vec::from_iter((0..self.held.len()).filter(|index| is_spare(&self.held[*index])));
        if indexes.len() >= MAX_SUMMARIES_PER_REGION {
            self.held.remove(indexes[0]);
        }
        self.notices.handle_summary(&new.summary);
        self.held.push(new);
        Verdict::Done
    }

    pub(super) fn list_summaries(&self) -> impl Iterator<Item = &HeldSummary> {
        self.held.iter()
    }

    fn find_summary(&self, prefix: [u8; 4]) -> Option<&HeldSummary> {
        self.held.iter().chain(&self.decided).find(|held| held.prefix == prefix)
    }

    pub fn find_item(&self, prefix: [u8; 4]) -> Option<Item> {
        self.find_summary(prefix).map(HeldSummary::to_item)
    }

    /// Returns the best summary of `region` that answers `query`.
    pub(super) fn find_best(
        &self,
        runtime: &Runtime,
        region: ZoneId,
        query: &SummaryQuery,
    ) -> Option<&HeldSummary> {
        let environment = &runtime.environment;
        let is_usable = |summary: &Summary| {
            summary.region == region
                && summary.answers_query(query)
                && is_recent(runtime, summary.read_s, 3)
                && !has_unconfirmed_step(runtime, summary.read_s)
        };
        self.held.iter().filter(|held| is_usable(&held.summary) && !held.is_expired(environment)).max_by_key(
            |HeldSummary { summary, .. }| {
                let absent_count = summary.membership.absent.get_count();
                (
                    rank_batch(environment, summary.batch, summary.record_count, absent_count),
                    summary.speculation.guess.has_forecast,
                )
            },
        )
    }

    /// Returns the best summary of each region.
    pub(super) fn select_best(&self, runtime: &Runtime, is_full_poll: bool) -> Vec<Option<&HeldSummary>> {
        let regions = runtime.environment.mesh.get_regions().iter();
        regions
            .map(|region| self.find_best(runtime, *region, &runtime.build_query(*region, is_full_poll)))
            .collect()
    }

    /// Returns the decided summary of `region` if a round without a full poll can reuse it. That round may need phases, so the
    /// region must be reachable.
    pub(super) fn find_decided(&self, runtime: &Runtime, region: ZoneId) -> Option<&HeldSummary> {
        self.decided.iter().find(|HeldSummary { summary, leader, .. }| {
            summary.region == region
                && is_reusable(runtime, summary, false)
                && is_recent(runtime, summary.read_s, 3)
                && runtime.transport.is_reachable(&runtime.environment, *leader)
        })
    }

    /// Endorses the binding round without a request, as soon as the full poll of every region has arrived.
    pub fn endorse_eagerly(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let cycle = runtime
            .environment
            .get_due_cycle()
            .filter(|_| mesh.has_collecting_sites() && !self.held.is_empty())?;
        let leader = find_passed_proposer(runtime)?;
        let is_shared = |root: &Committee| root.contains(leader) && root.contains(runtime.environment.node);
        let root_index = configuration.roots.iter().position(is_shared)?;
        let selected = self.select_best(runtime, true).into_iter();
        let selected =
            selected.map(|held| held.filter(|held| held.find_collector(&mesh, Some(cycle)).is_some()));
        let selected = selected.collect::<Option<Vec<_>>>()?;
        let prefixes = Vec::from_iter(selected.iter().map(|held| held.prefix));
        (prefixes != self.endorsed_prefixes).then_some(())?;
        let summaries = Vec::from_iter(selected.iter().map(|held| Some(&*held.summary)));
        let choice = ProposalChoice {
            root_index: root_index as u8,
            is_full_poll: true,
            cycle: Some(cycle),
            forward_step_s: measure_correction_s(runtime).unwrap_or(0),
            ..Default::default()
        };
        let proposal = build_proposal(runtime, &summaries, &choice);
        self.endorsed_prefixes = prefixes;
        let endorsement = Endorsement {
            proposal: Arc::new(proposal.filter(|proposal| is_eagerly_endorsed(&mesh, proposal))?),
        };
        let threshold = Threshold::for_root_value(&mesh, &configuration.roots[root_index]);
        runtime.send_eager_vote(&threshold, leader, endorsement.get_digest(&mesh));
        Some(())
    }

    pub fn handle_endorse(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        choice: &ProposalChoice,
        prefixes: &[Option<[u8; 4]>],
    ) -> Verdict {
        let (environment, mesh) = (&runtime.environment, runtime.environment.mesh.clone());
        let find_summary = |(prefix, region): (&Option<[u8; 4]>, &ZoneId)| {
            Some(
                &*self
                    .held
                    .iter()
                    .chain(&self.decided)
                    .find(|held| (Some(held.prefix), held.summary.region) == (*prefix, *region))?
                    .summary,
            )
        };
        let summaries = Vec::from_iter(prefixes.iter().zip(mesh.get_regions()).map(find_summary));
        let lacking = prefixes
            .iter()
            .zip(&summaries)
            .filter_map(|(prefix, summary)| prefix.filter(|_| summary.is_none()));
        let lacking = Vec::from_iter(lacking.map(Dependency::Summary));
        if !lacking.is_empty() {
            return Verdict::Lacking(lacking);
        }
        // The leader may neither expire inputs late, nor suspend devices early.
        let (now, tolerance) = (environment.now, environment.timing.get_local_timeout());
        if !summaries.iter().flatten().all(|summary| is_recent(runtime, summary.read_s, 4))
            || !runtime.absence_clock.admits_reading(choice.absence_clock_s.unwrap_or(0), now, tolerance)
            || !runtime.get_configuration().list_proposers().contains(&header.author)
            || !runtime.get_configuration().roots.get(usize::from(choice.root_index)).is_some_and(|root| {
                let reports = choice.evidence.as_ref().map_or(&[][..], |evidence| &evidence.reports);
                root.contains(environment.node)
                    && reports.len() <= root.members.len()
                    && reports.iter().all(|signed| verify_report(runtime, root, signed))
            })
        {
            return Verdict::Done;
        }
        // A member that has run throughout confirms no step that it has not seen.
        let max_step_s =
            measure_correction_s(runtime).map_or(u64::MAX, |step_s| step_s + tolerance.as_secs());
        let choice =
            ProposalChoice { forward_step_s: choice.forward_step_s.min(max_step_s), ..choice.clone() };
        let proposal = build_proposal(runtime, &summaries, &choice);
        let has_records = summaries
            .iter()
            .flatten()
            .any(|summary| summary.record_count > 0 && summary.round == runtime.get_next_round());
        let endorsement = proposal.map(|proposal| Endorsement { proposal: Arc::new(proposal) });
        let statement = endorsement.filter(|endorsement| {
            endorsement.get_digest(&mesh) == header.statement
                && self.limiter.poll_admission(runtime, header.author, &endorsement.proposal, has_records)
        });
        if let Some(endorsement) = &statement {
            follow_endorsement(runtime, &endorsement.proposal);
        }
        runtime.vote_if_expected(header, statement.map(|_| header.statement))
    }
}
