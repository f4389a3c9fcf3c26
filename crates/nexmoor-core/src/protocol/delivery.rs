//! Repeats a record, commit or aggregate until the site that reduces it has it.
//!
//! During an outage many items are cut off, and escalating them all would congest the mesh just as it heals. So a
//! sender only repeats its item, at a steady interval, until a census shows that the rest of the mesh works or the
//! outage has outlasted a timeout. See `journal/delivery.md`.

use alloc::vec::Vec;

use super::environment::Environment;
use super::escalation::{Attempt, FIRST_FALLBACK_ATTEMPT, get_primary_sites, uses_spare_site};
use super::obsolescence::covers_item;
use super::pipeline::{Basis, Pipeline};
use super::sites::{find_spare_site, get_targets};
use crate::crypto::Digest;
use crate::ids::collect_unique_nodes;
use crate::timing::get_next_attempt;
use crate::wire::{Acknowledgment, Census, Header, Item, can_certify};
use crate::{Instant, Mesh, NodeId, ZoneId};

/// The due time of a delivery that has ended. It resumes if a competing root replaces the one that covered it.
const SUSPENDED: Instant = Instant::NEVER;

struct Delivery {
    item: Item,
    identity: [u8; 8],
    query: Digest,
    /// The zone that reduces the item.
    zone: ZoneId,
    attempt: u8,
    due: Instant,
    acknowledgers: Vec<NodeId>,
    /// Whether the item has just replaced an older one, whose attempt it repeats.
    is_improvement: bool,
    /// Whether the latest root covers the item.
    is_covered: bool,
}

pub(crate) struct Deliveries {
    pending: Vec<Delivery>,
    /// From when on attempts are escalated.
    escalation_time: Instant,
    /// The number of rounds in a row before this one that did not finish.
    unfinished_count: u32,
    /// Whether [`Self::restart_uncovered`] has run in this round.
    pub has_rerouted: bool,
}

fn get_header(item: &Item) -> Option<Header> {
    if let Item::Aggregate(signed) = item { Some(signed.aggregate.header) } else { None }
}

/// Returns the devices that deliver `item`, and so should hear that it arrived.
fn get_senders(mesh: &Mesh, item: &Item) -> Vec<NodeId> {
    match item {
        Item::Record(record) => Vec::from([record.content.node]),
        Item::Commit(commit) => Vec::from([commit.content.host]),
        Item::Aggregate(signed) => {
            let site = &mesh.get_zone(signed.aggregate.header.zone).site;
            collect_unique_nodes(site.iter().copied().chain(signed.witnesses.get_signers()))
        }
        _ => Vec::new(),
    }
}

/// Tells the senders of `item` that this witness of `site` holds it. Every witness acknowledges a repetition, and
/// one the first attempt of an aggregate. For other first attempts, which are many, the root is the receipt.
pub(crate) fn acknowledge_item(environment: &mut Environment, item: &Item, site: ZoneId, attempt: u8) {
    let signer = environment.node;
    let is_due = attempt > 0 || get_header(item).is_some() && get_targets(environment, site, 0)[0] == signer;
    let senders = get_senders(&environment.mesh, item);
    let Some(round) = item.get_round().filter(|_| is_due && !senders.is_empty()) else { return };
    let acknowledgment =
        environment.sign(Acknowledgment { round, item: item.get_identity().to_prefix(), signer });
    environment.route_item(&senders, None, &Item::Acknowledgment(acknowledgment.into()), attempt);
}

impl Deliveries {
    /// Returns the deliveries of a round that starts now, after `unfinished_count` unfinished ones in a row.
    pub fn new(environment: &Environment, unfinished_count: u32) -> Self {
        // Rounds that keep ending unfinished may be ending before their escalation.
        let timeout = environment.timing.get_outage_timeout(&environment.mesh)
            / (1 << unfinished_count.saturating_sub(1).min(3));
        Self {
            pending: Vec::new(),
            escalation_time: environment.now + timeout,
            unfinished_count,
            has_rerouted: false,
        }
    }

    /// Starts delivering `item` to the witnesses of `zone`, in place of an older aggregate of the same slot.
    pub fn start_delivery(&mut self, query: Digest, zone: ZoneId, item: Item) {
        let header = get_header(&item);
        let older =
            header.and_then(|_| self.pending.iter().position(|other| get_header(&other.item) == header));
        // An improved aggregate goes on from the escalated attempt that its predecessor had reached.
        let older = older.map(|index| self.pending.remove(index));
        let older = older.filter(|older| older.due != SUSPENDED && older.attempt > FIRST_FALLBACK_ATTEMPT);
        self.pending.push(Delivery {
            identity: item.get_identity().to_prefix(),
            item,
            query,
            zone,
            attempt: older.as_ref().map_or(0, |older| older.attempt - 1),
            due: Instant(0),
            acknowledgers: Vec::new(),
            is_improvement: older.is_some(),
            is_covered: false,
        });
    }

    /// Stops repeating a commit to `zone`, whose aggregate in `query` this device has computed and seen certified.
    pub fn end_commit_delivery(&mut self, query: Digest, zone: ZoneId) {
        self.pending.retain(|delivery| {
            let is_sent_commit = matches!(delivery.item, Item::Commit(_)) && delivery.attempt > 0;
            !is_sent_commit || (delivery.query, delivery.zone) != (query, zone)
        });
    }

    /// Ends a delivery once enough witnesses of a primary site hold the item. One witness may lie, so its
    /// acknowledgment only postpones a repetition, until the root of the sweep can show whether the item arrived.
    pub fn handle_acknowledgment(
        &mut self,
        environment: &Environment,
        pipeline: &Pipeline,
        acknowledgment: &Acknowledgment,
    ) {
        let (mesh, signer) = (&environment.mesh, acknowledgment.signer);
        for delivery in self.pending.iter_mut().filter(|delivery| delivery.identity == acknowledgment.item) {
            let sites = get_primary_sites(environment, delivery.zone);
            let sites = sites.iter().map(|destination| mesh.get_witnesses(destination.site));
            if delivery.acknowledgers.contains(&signer) || !sites.clone().any(|site| site.contains(&signer)) {
                continue;
            }
            delivery.acknowledgers.push(signer);
            let is_held = |site: &[NodeId]| {
                let holders = site.iter().copied().filter(|node| delivery.acknowledgers.contains(node));
                can_certify(mesh, &holders.collect::<Vec<_>>())
            };
            if sites.clone().any(is_held) {
                delivery.due = SUSPENDED;
            } else if delivery.acknowledgers.len() == 1
                && delivery.attempt == 1
                && pipeline.get_root(delivery.query).is_none()
            {
                delivery.due = delivery.due.max(environment.now + environment.timing.get_root_timeout(mesh));
            }
        }
    }

    /// Takes in a new census. It brings forward the first repetition of every item that it lacks, and if it comes
    /// from a spare site, every repetition that may go there.
    pub fn handle_census(&mut self, environment: &Environment, basis: &Basis) {
        let soon = environment.now + environment.timing.get_retry_interval(0, 0);
        if basis.has_quorum() {
            // What the first such census lacks after an outage is mostly on its way.
            self.escalation_time = self.escalation_time.min(soon);
        }
        let has_spare_site = find_spare_site(environment, Some(&basis.root)).is_some();
        for delivery in &mut self.pending {
            let was_covered = delivery.is_covered;
            delivery.is_covered = covers_item(&environment.mesh, &basis.census, &delivery.item);
            if delivery.due == SUSPENDED {
                if was_covered && !delivery.is_covered {
                    (delivery.attempt, delivery.acknowledgers, delivery.due) = (1, Vec::new(), soon);
                }
            } else if (delivery.attempt == 1 && !delivery.is_covered)
                || (has_spare_site && uses_spare_site(delivery.attempt, self.unfinished_count))
            {
                delivery.due = delivery.due.min(soon);
            }
        }
    }

    /// Returns every item that `census` lacks to its first fallback attempt, once the relays have changed routes too.
    pub fn restart_uncovered(&mut self, environment: &mut Environment, census: &Census) {
        let due = environment.now + environment.timing.get_retry_interval(0, 0);
        self.has_rerouted = true;
        for delivery in &mut self.pending {
            if !covers_item(&environment.mesh, census, &delivery.item) {
                (delivery.attempt, delivery.due) = (FIRST_FALLBACK_ATTEMPT, due);
                environment.is_due(due);
            }
        }
    }

    /// Sends the attempts that are due.
    pub fn send_due_attempts(&mut self, environment: &mut Environment, pipeline: &Pipeline) {
        self.pending.retain(|delivery| pipeline.is_active(delivery.query));
        let is_escalating = self.escalation_time <= environment.now;
        for delivery in &mut self.pending {
            if environment.is_due(delivery.due) {
                delivery.send_attempt(
                    environment,
                    pipeline.basis.as_ref(),
                    is_escalating,
                    self.unfinished_count,
                );
                environment.is_due(delivery.due);
            }
        }
    }
}

impl Delivery {
    /// Sends the current attempt, unless a census has made it unnecessary, and schedules the next.
    fn send_attempt(
        &mut self,
        environment: &mut Environment,
        basis: Option<&Basis>,
        is_escalating: bool,
        unfinished_count: u32,
    ) {
        let census = basis.map(|basis| &basis.census);
        let covering = census.filter(|census| covers_item(&environment.mesh, census, &self.item));
        self.is_covered = covering.is_some();
        if covering.is_some_and(|census| census.is_accepted) {
            self.due = SUSPENDED;
            return;
        }
        if self.is_covered && (1..=FIRST_FALLBACK_ATTEMPT).contains(&self.attempt) {
            // The primary site has it. The root is checked again later, as its successor may not cover it.
            self.due = environment.now + environment.timing.get_sweep_time();
            return;
        }
        let attempt = Attempt { item: &self.item, zone: self.zone, number: self.attempt, basis };
        // An improvement is new to its primary site, so it also travels as a first attempt does.
        if core::mem::take(&mut self.is_improvement) {
            Attempt { number: 0, ..attempt }.send_to_primary_sites(environment);
        }
        // A covered item still goes to its primary sites, which may hold other items that the covering site lacks.
        if is_escalating && self.attempt >= FIRST_FALLBACK_ATTEMPT && !self.is_covered {
            attempt.send_escalated(environment);
        } else {
            attempt.send_to_primary_sites(environment);
        }
        if uses_spare_site(self.attempt, unfinished_count) {
            attempt.send_to_spare_site(environment);
        }

        let (mesh, timing) = (&environment.mesh, &environment.timing);
        let awaits_root = self.attempt == 0 && get_header(&self.item).is_none() && basis.is_none();
        let failed_links = environment.route_probes.get_failed_links(&self.item);
        let hop_count = environment.count_detour_hops(&mesh.get_zone(self.zone).site[..1], &failed_links);
        self.due = environment.now
            + if awaits_root {
                timing.get_root_timeout(mesh)
            } else {
                timing.get_retry_interval(hop_count, self.attempt)
            };
        let is_held_back = !is_escalating && self.attempt == FIRST_FALLBACK_ATTEMPT;
        self.attempt = if is_held_back { 1 } else { get_next_attempt(self.attempt) };
    }
}
