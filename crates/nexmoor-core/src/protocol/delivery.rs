//! Repeats a record, commit or aggregate until the site that reduces it has it.
//!
//! The first attempt asks for no acknowledgment, since the sweep's root normally makes one unnecessary. Later
//! attempts flood around relays that drop, and turn to further sites: the parent's, the root's, and finally the
//! sender's own, so that any connected part of the mesh reaches a root of its own. If no planned site certifies
//! a root, a small mesh turns to spare sites.

use alloc::vec::Vec;

use super::absence::has_quorum;
use super::environment::Environment;
use super::obsolescence::covers_item;
use super::pipeline::Pipeline;
use super::sites::{find_signing_site, find_spare_site, get_active_site, get_targets};
use crate::crypto::Digest;
use crate::ids::collect_unique_nodes;
use crate::timing::{FIRST_FLOOD_ATTEMPT, get_next_attempt};
use crate::wire::{Acknowledgment, Census, Certified, Destination, Item, can_certify};
use crate::{Instant, Mesh, NodeId, ZoneId};

/// Aggregates of large zones are few, so they can afford to flood early.
const LARGE_ZONE_SIZE: usize = 100;
/// From this attempt on, every item may flood. It halves after an unfinished round, which may have ended before it.
const FORCED_FLOOD_ATTEMPT: u32 = 8;
/// Up to this attempt, a flood stays near the shortest path.
const NARROW_FLOOD_ATTEMPT: u8 = 4;
const FIRST_FALLBACK_ATTEMPT: u8 = 2;
/// From this attempt on, every item may turn to far sites.
const FORCED_FALLBACK_ATTEMPT: u8 = 6;
/// From this attempt on, an item also goes to a spare site, unless a planned one has certified the root.
/// Each unfinished round in a row lowers it by one, down to `FIRST_FLOOD_ATTEMPT`, as a round may end before it.
const FIRST_SPARE_ATTEMPT: u32 = 6;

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

#[derive(Default)]
pub(crate) struct Deliveries {
    pending: Vec<Delivery>,
    /// Whether [`Self::restart_uncovered`] has run in this round.
    pub has_rerouted: bool,
    /// Whether a census of this round has had a quorum.
    has_seen_quorum: bool,
    /// Whether a delivery in this round has needed a flood.
    pub has_flooded: bool,
    /// Whether one in the previous round did.
    pub had_flooded: bool,
    /// The number of rounds in a row before this one that did not finish.
    pub unfinished_count: u32,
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
/// one the first attempt of an aggregate.
pub(crate) fn acknowledge_item(environment: &mut Environment, item: &Item, site: ZoneId, attempt: u8) {
    let is_due = match item {
        Item::Vote(_) => false,
        _ if attempt > 0 => true,
        Item::Aggregate(_) => get_targets(environment, site, 0)[0] == environment.node,
        _ => false,
    };
    if !is_due {
        return;
    }
    let (Some(round), signer) = (item.get_round(), environment.node) else { return };
    let acknowledgment =
        environment.sign(Acknowledgment { round, item: item.get_identity().to_prefix(), signer });
    let senders = get_senders(&environment.mesh, item);
    environment.route_item(&senders, None, &Item::Acknowledgment(acknowledgment.into()), attempt);
}

impl Delivery {
    /// The planned site is always addressed too, as other senders may not know that it is out of service.
    fn get_primary_sites(&self, environment: &Environment) -> Vec<Destination> {
        let mut sites =
            Vec::from([get_active_site(environment, self.zone), Destination::from_zone(self.zone)]);
        sites.dedup();
        sites
    }

    fn get_fallback_sites(&self, mesh: &Mesh, pipeline: &Pipeline) -> Vec<Destination> {
        let ancestors: Vec<ZoneId> = mesh.get_path_to_root(self.zone).skip(1).collect();
        let own_zone =
            if let Item::Aggregate(signed) = &self.item { signed.aggregate.header.zone } else { self.zone };
        let ancestor = match self.attempt {
            ..FIRST_FALLBACK_ATTEMPT => return Vec::new(),
            FIRST_FALLBACK_ATTEMPT => ancestors.first(),
            3 => ancestors.last(),
            attempt => ancestors.get(usize::from(attempt) % ancestors.len().max(1)),
        };
        // The signers of the best root are evidently reachable, so competing roots converge on them.
        let root_site = pipeline.basis.as_ref().and_then(|basis| find_signing_site(mesh, &basis.root));
        let substitute = root_site.filter(|_| self.attempt >= 3).or((self.attempt >= 4).then_some(own_zone));
        let substitute =
            substitute.map(|site| Destination { site, is_root_substitute: site != ZoneId::ROOT });
        ancestor.copied().map(Destination::from_zone).into_iter().chain(substitute).collect()
    }

    /// Sends the current attempt. An item that a root already covers goes only to its primary sites, which
    /// may hold other items that the covering site lacks.
    fn send_attempt(
        &self,
        environment: &mut Environment,
        pipeline: &Pipeline,
        is_covered: bool,
        unfinished_count: u32,
    ) {
        let primary_sites = self.get_primary_sites(environment);

        // In a large outage most items are cut off, and floods or far sites would only congest what is left.
        let has_mesh_quorum =
            pipeline.basis.as_ref().is_some_and(|basis| has_quorum(&environment.mesh, &basis.census.missing));
        let is_in_outage = pipeline.basis.is_some() && !has_mesh_quorum;
        let is_held_back = is_in_outage
            && !self.is_large(&environment.mesh)
            && (FIRST_FALLBACK_ATTEMPT + 1..FORCED_FALLBACK_ATTEMPT).contains(&self.attempt);
        let fallback_sites = if is_covered || is_held_back {
            Vec::new()
        } else {
            self.get_fallback_sites(&environment.mesh, pipeline)
        };
        let may_flood = !is_covered
            && (has_mesh_quorum || self.may_flood_without_quorum(&environment.mesh, unfinished_count));
        // A relay may drop on the way to a fallback site too, so every second wide flood goes to the last one.
        let is_fallback_turn =
            self.attempt == NARROW_FLOOD_ATTEMPT + 1 || self.attempt % 8 == 4 && self.attempt > 8;
        let flooded_index = match fallback_sites.len() {
            count @ 1.. if is_fallback_turn => primary_sites.len() + count - 1,
            _ => 0,
        };
        // Covered items go there too, since the spare site changes with the root's signers.
        let spare_site = find_spare_site(environment, pipeline.basis.as_ref().map(|basis| &basis.root))
            .filter(|_| self.may_use_spare_site(unfinished_count))
            .map(|site| Destination { site, is_root_substitute: true })
            .filter(|spare| !primary_sites.contains(spare) && !fallback_sites.contains(spare));
        for (index, destination) in primary_sites.iter().chain(&fallback_sites).chain(&spare_site).enumerate()
        {
            // An improvement is new to its primary site, so it travels as a first attempt does.
            let attempt = if self.is_improvement && index < primary_sites.len() { 0 } else { self.attempt };
            let route = if index == flooded_index && may_flood {
                Environment::route_or_flood_item
            } else {
                Environment::route_item
            };
            route(
                environment,
                &get_targets(environment, destination.site, attempt),
                Some(*destination),
                &self.item,
                attempt,
            );
        }
    }

    fn may_flood_without_quorum(&self, mesh: &Mesh, unfinished_count: u32) -> bool {
        (self.is_large(mesh) && self.attempt <= NARROW_FLOOD_ATTEMPT)
            || u32::from(self.attempt) >= FORCED_FLOOD_ATTEMPT >> unfinished_count.min(2)
    }

    fn may_use_spare_site(&self, unfinished_count: u32) -> bool {
        self.attempt >= FIRST_FLOOD_ATTEMPT
            && u32::from(self.attempt) >= FIRST_SPARE_ATTEMPT.saturating_sub(unfinished_count)
    }

    fn is_large(&self, mesh: &Mesh) -> bool {
        let Item::Aggregate(signed) = &self.item else { return false };
        mesh.get_zone_nodes(signed.aggregate.header.zone).len()
            >= LARGE_ZONE_SIZE.max(mesh.get_node_count() / 40)
    }

    /// Every witness holds an aggregate, so most repetitions are left to the first signer of its certificate.
    fn is_own_turn(&self, node: NodeId) -> bool {
        let Item::Aggregate(signed) = &self.item else { return true };
        let first_signer = signed.witnesses.0.first().map(|(signer, _)| *signer);
        self.attempt.is_multiple_of(3) || self.is_improvement || first_signer == Some(node)
    }
}

impl Deliveries {
    /// Starts delivering `item` to the witnesses of `zone`, in place of an older aggregate of the same slot.
    pub fn start_delivery(&mut self, query: Digest, zone: ZoneId, item: Item) {
        let get_header = |item: &Item| {
            if let Item::Aggregate(signed) = item { Some(signed.aggregate.header) } else { None }
        };
        let header = get_header(&item);
        let older =
            header.and_then(|_| self.pending.iter().position(|other| get_header(&other.item) == header));
        // An improved aggregate goes on from the attempt that its predecessor had reached.
        let older = older.map(|index| self.pending.remove(index)).filter(|older| older.due != SUSPENDED);
        let attempt = older.as_ref().map_or(0, |older| older.attempt.saturating_sub(1));
        let identity = item.get_identity().to_prefix();
        self.pending.push(Delivery {
            item,
            identity,
            query,
            zone,
            attempt,
            due: Instant(0),
            acknowledgers: Vec::new(),
            is_improvement: older.is_some(),
            is_covered: false,
        });
    }

    /// Ends a delivery once enough witnesses of a primary site hold the item.
    pub fn handle_acknowledgment(&mut self, environment: &Environment, acknowledgment: &Acknowledgment) {
        let mesh = &environment.mesh;
        for delivery in &mut self.pending {
            if delivery.identity != acknowledgment.item
                || delivery.acknowledgers.contains(&acknowledgment.signer)
            {
                continue;
            }
            let is_held = delivery.get_primary_sites(environment).iter().any(|destination| {
                let mut holders = mesh.get_witnesses(destination.site).to_vec();
                delivery.acknowledgers.extend(holders.iter().filter(|node| **node == acknowledgment.signer));
                holders.retain(|node| delivery.acknowledgers.contains(node));
                can_certify(mesh, &holders)
            });
            if is_held {
                delivery.due = SUSPENDED;
            } else if delivery.attempt == 1 && delivery.due != SUSPENDED && !delivery.acknowledgers.is_empty()
            {
                // One witness may lie, so its word only postpones the repetition.
                delivery.due = environment.now + environment.timing.get_root_timeout(mesh);
            }
        }
    }

    /// Brings forward the first repetition of every item that a new census lacks. The first census with a quorum
    /// allows floods, so an item whose flooding attempts have passed without one returns to them. A `root` from a
    /// spare site brings forward every repetition that may go there.
    pub fn expedite_uncovered(&mut self, environment: &Environment, root: &Certified, census: &Census) {
        let has_spare_site = find_spare_site(environment, Some(root)).is_some();
        let is_first_quorum = !self.has_seen_quorum && has_quorum(&environment.mesh, &census.missing);
        self.has_seen_quorum |= is_first_quorum;
        for delivery in &mut self.pending {
            let was_covered = delivery.is_covered;
            delivery.is_covered = covers_item(&environment.mesh, census, &delivery.item);
            if has_spare_site
                && delivery.may_use_spare_site(self.unfinished_count)
                && delivery.due != SUSPENDED
            {
                delivery.due =
                    delivery.due.min(environment.now + environment.timing.get_retry_interval(0, 0));
                continue;
            }
            let has_missed_floods = is_first_quorum && delivery.attempt > FIRST_FLOOD_ATTEMPT;
            let is_expedited = if delivery.due == SUSPENDED {
                was_covered
            } else {
                delivery.attempt == 1 || has_missed_floods
            };
            if is_expedited && !delivery.is_covered {
                if delivery.due == SUSPENDED {
                    (delivery.attempt, delivery.acknowledgers) = (1, Vec::new());
                }
                delivery.attempt = delivery.attempt.min(NARROW_FLOOD_ATTEMPT);
                delivery.due =
                    delivery.due.min(environment.now + environment.timing.get_retry_interval(0, 0));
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
        self.pending.retain_mut(|delivery| {
            if !pipeline.is_active(delivery.query) {
                return false;
            }
            if !environment.is_due(delivery.due) {
                return true;
            }
            let census = pipeline.basis.as_ref().map(|basis| &basis.census);
            let covering = census.filter(|census| covers_item(&environment.mesh, census, &delivery.item));
            if covering.is_some_and(|census| census.is_accepted) {
                (delivery.is_covered, delivery.due) = (true, SUSPENDED);
                return true;
            }
            if covering.is_some() && (1..=FIRST_FALLBACK_ATTEMPT).contains(&delivery.attempt) {
                // The primary site has it. The root is checked again later, as its successor may not cover it.
                delivery.due = environment.now + environment.timing.get_sweep_time();
                return !environment.is_due(delivery.due);
            }
            if delivery.is_own_turn(environment.node) {
                delivery.send_attempt(environment, pipeline, covering.is_some(), self.unfinished_count);
            }
            delivery.is_improvement = false;
            let hop_count = environment.count_hops(&environment.mesh.get_zone(delivery.zone).site[..1]);
            let mesh = &environment.mesh;
            let mut interval = environment.timing.get_retry_interval(hop_count, delivery.attempt);
            // A small sender waits for the root before it escalates. An aggregate is repeated once before that.
            let waiting_attempt = u8::from(matches!(delivery.item, Item::Aggregate(_)));
            if delivery.attempt == waiting_attempt
                && !(delivery.is_large(mesh) || self.has_flooded || self.had_flooded)
            {
                interval = interval.max(environment.timing.get_root_timeout(mesh));
            }
            self.has_flooded |= delivery.attempt > FIRST_FALLBACK_ATTEMPT
                && census.is_some_and(|census| has_quorum(mesh, &census.missing));
            (delivery.attempt, delivery.due) =
                (get_next_attempt(delivery.attempt), environment.now + interval);
            !environment.is_due(delivery.due)
        });
    }
}
