//! Remembers which stages of each binding round this device has offered to its clients, and signs that for an observer.
//! It also remembers which neighbors have told of their offers, so that a device that fails later is still confirmed.
//!
//! Invariant: a receipt is final only if the cycle has ended, and one process has run from before its round could begin until then.
//! An offer does not wait for the disk, so a restart within a cycle can lose it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::RETENTION_TIME;
use crate::crypto::{Digest, Signature, Verifier, encode_value};
use crate::environment::Environment;
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::wire::{HelloCause, NodeSet, verify_device};
use crate::{Instant, Mesh, NodeId, Round};

/// The most cycles whose offers are kept. It covers [`RETENTION_TIME`] with a period of 1 s.
const MAX_OFFER_COUNT: usize = 6000;
/// The most cycles that are closed at once, as after a pause or a jump of the clock.
const MAX_CLOSED_CYCLE_COUNT: u64 = 32;

/// Whether a device may have offered more in a cycle than its receipt lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// The cycle has not ended by the device's clock, or the device has not read its archive's files yet.
    Running,
    /// The receipt lists everything.
    Final,
    /// The device has restarted between the start of the round and the end of the cycle, or has lost or discarded the cycle.
    Unknown,
}

/// What one device has offered as the binding round of one cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The cycle.
    pub cycle: u64,
    /// The round, if the device has had an outcome of it within the cycle.
    pub round: Option<Round>,
    /// The indexes of the stages that had finished or failed in that outcome, in the order of their arrival.
    pub stage_indexes: Vec<u16>,
    /// Whether that is all.
    pub coverage: Coverage,
    /// The neighbors that have told this device of their own offer of these stages, by their ids in the round's manifest.
    pub informants: NodeSet,
    /// Whether the boot that first offered the round had caught up in it or in an earlier one.
    pub is_after_catch_up: bool,
    /// How many of the last `stage_indexes` have been partial ever since their arrival, because this device accuses a neighbor.
    pub withheld_stage_count: u16,
}

/// An [`Offer`] with its device's signature, which does not cover a manifest, since that may have changed meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferReceipt {
    offer: Offer,
    signature: Signature,
}

impl Offer {
    fn create_empty(cycle: u64) -> Self {
        Self {
            cycle,
            round: None,
            stage_indexes: Vec::new(),
            informants: NodeSet::default(),
            is_after_catch_up: false,
            withheld_stage_count: 0,
            coverage: Coverage::Unknown,
        }
    }

    /// Returns the `stage_indexes` that are not withheld.
    pub fn list_released_stages(&self) -> &[u16] {
        &self.stage_indexes[..self.stage_indexes.len().saturating_sub(self.withheld_stage_count.into())]
    }

    fn get_digest(&self) -> Digest {
        Digest::compute("device offer", self)
    }
}

impl OfferReceipt {
    /// Returns the offer without verifying it.
    pub fn get_offer(&self) -> &Offer {
        &self.offer
    }

    /// Returns the offer, if the device `node` of `mesh` has signed it.
    pub fn verify_offer(&self, mesh: &Mesh, verifier: &dyn Verifier, node: NodeId) -> Option<&Offer> {
        verify_device(mesh, verifier, node, self.offer.get_digest(), &self.signature).then_some(&self.offer)
    }
}

struct LoggedOffer {
    /// Its coverage is [`Coverage::Final`] or [`Coverage::Unknown`].
    offer: Offer,
    expiry: Instant,
    is_saved: bool,
}

#[derive(Default)]
pub(crate) struct OfferLog {
    /// By cycle.
    offers: BTreeMap<u64, LoggedOffer>,
    has_unsaved_offers: bool,
    /// Whether the offers of earlier boots have been added.
    is_restored: bool,
    /// The first call of [`Self::record_offer`].
    start: Option<Instant>,
    /// The cycle at the latest call of [`Self::record_offer`].
    cycle: Option<u64>,
    /// The cycle of the first binding round that began after `start`.
    first_complete_cycle: Option<u64>,
    /// The mesh and the cycle of this boot's latest offer, to which alone informants are added.
    manifest_cycle: Option<(Arc<Mesh>, u64)>,
}

fn describe_offer(cycle: u64) -> HelloCause {
    if cycle.is_multiple_of(2) { HelloCause::EvenCycleOffered } else { HelloCause::OddCycleOffered }
}

impl OfferLog {
    pub fn count_bytes(&self) -> usize {
        /// A node of the map is at least half full.
        const ENTRY_BYTES: usize = 2 * size_of::<(u64, LoggedOffer)>();
        let count_entry_bytes =
            |logged: &LoggedOffer| ENTRY_BYTES + logged.offer.stage_indexes.capacity() * size_of::<u16>();
        self.offers.values().map(count_entry_bytes).sum()
    }

    /// Returns the offer of `cycle` for a change, which the next [`Self::take_unsaved_offers`] returns.
    fn modify_offer(&mut self, now: Instant, cycle: u64) -> &mut Offer {
        if !self.offers.contains_key(&cycle) {
            self.offers.retain(|_, logged| now < logged.expiry);
            if self.offers.len() >= MAX_OFFER_COUNT {
                self.offers.pop_first();
            }
        }
        let (offer, expiry) = (Offer::create_empty(cycle), now + RETENTION_TIME);
        let logged = self.offers.entry(cycle).or_insert(LoggedOffer { offer, expiry, is_saved: false });
        (logged.expiry, logged.is_saved, self.has_unsaved_offers) = (expiry, false, true);
        &mut logged.offer
    }

    fn find_offer(&self, cycle: u64) -> Option<&Offer> {
        self.offers.get(&cycle).map(|logged| &logged.offer)
    }

    pub fn take_unsaved_offers(&mut self) -> Vec<Offer> {
        if !core::mem::take(&mut self.has_unsaved_offers) {
            return Vec::new();
        }
        let take_offer = |logged: &mut LoggedOffer| {
            (!core::mem::replace(&mut logged.is_saved, true)).then(|| logged.offer.clone())
        };
        self.offers.values_mut().filter_map(take_offer).collect()
    }

    /// Adds the `offers` of earlier boots, oldest first. Of a cycle's versions, the one with the most released stages counts.
    pub fn restore_offers(&mut self, now: Instant, offers: Vec<Offer>) {
        let get_rank = |offer: &Offer| {
            (
                offer.list_released_stages().len(),
                offer.stage_indexes.len(),
                offer.coverage == Coverage::Final,
                offer.informants.get_count(),
            )
        };
        for offer in offers {
            if self.find_offer(offer.cycle).is_none_or(|held| get_rank(held) <= get_rank(&offer)) {
                self.offers
                    .insert(offer.cycle, LoggedOffer { offer, expiry: now + RETENTION_TIME, is_saved: true });
            }
        }
        while self.offers.len() > MAX_OFFER_COUNT {
            self.offers.pop_first();
        }
        self.is_restored = true;
    }

    /// Returns whether only this boot can have offered the round of `cycle`, and would still remember that.
    fn is_cycle_covered(&self, environment: &Environment, cycle: u64) -> bool {
        let (time, window_end) =
            (environment.get_mesh_time(), environment.mesh.get_policy().get_window_end(cycle));
        let uptime = environment.now - self.start.unwrap_or(environment.now);
        time.saturating_sub(RETENTION_TIME) <= window_end
            && (self.first_complete_cycle == Some(cycle) || time.saturating_sub(uptime) <= window_end)
    }

    /// Makes the offer of `cycle` final if it has ended, so that it stays a denial of the other stages after a restart.
    fn close_cycle(&mut self, environment: &Environment, cycle: u64) {
        if cycle < environment.get_cycle_position().cycle
            && !self.has_all_stages(environment, cycle)
            && self.is_cycle_covered(environment, cycle)
        {
            self.modify_offer(environment.now, cycle).coverage = Coverage::Final;
        }
    }

    /// Notes the binding outcome that the clients can read now. This boot has caught up in `confirmed_round`.
    /// `is_withheld` is whether an accusation keeps that outcome partial.
    pub fn record_offer(
        &mut self,
        runtime: &Runtime,
        outcomes: &Outcomes,
        confirmed_round: Option<Round>,
        is_withheld: bool,
    ) {
        let (environment, cycle) = (&runtime.environment, runtime.environment.get_cycle_position().cycle);
        let uptime = environment.now - *self.start.get_or_insert(environment.now);
        let first_open_cycle = self.cycle.replace(cycle).unwrap_or(cycle);
        for ended_cycle in first_open_cycle.max(cycle.saturating_sub(MAX_CLOSED_CYCLE_COUNT))..cycle {
            self.close_cycle(environment, ended_cycle);
        }
        if self.first_complete_cycle.is_none()
            && let Some(header) = outcomes.get_latest().map(|view| &view.evaluator.header)
            && let Some(binding_cycle) = header.binding_cycle
            && environment.get_mesh_time().saturating_sub(uptime).as_secs() <= header.inputs_fixed_s
        {
            self.first_complete_cycle = Some(binding_cycle);
            self.close_cycle(environment, binding_cycle);
        }
        let Some(view) = outcomes.get_binding(runtime) else { return };
        let round = Some(view.evaluator.header.round);
        for (index, _) in (0..).zip(&view.estimates).filter(|(_, estimate)| estimate.is_some()) {
            if self
                .find_offer(cycle)
                .is_some_and(|offer| offer.round == round && offer.stage_indexes.contains(&index))
            {
                continue;
            }
            let offer = self.modify_offer(environment.now, cycle);
            if offer.round != round {
                let is_after_catch_up = confirmed_round.is_some() && confirmed_round <= round;
                *offer = Offer { round, is_after_catch_up, ..Offer::create_empty(cycle) };
            }
            offer.stage_indexes.push(index);
            offer.withheld_stage_count += u16::from(is_withheld);
            self.manifest_cycle = Some((environment.mesh.clone(), cycle));
        }
        if !is_withheld && self.find_offer(cycle).is_some_and(|offer| offer.withheld_stage_count > 0) {
            self.modify_offer(environment.now, cycle).withheld_stage_count = 0;
        }
        if view.evaluator.is_complete() {
            self.add_announcers(runtime, outcomes);
        }
    }

    /// Notes the neighbors that have announced the current binding outcome. No further stage of its round may follow,
    /// so that outcome must be complete, or the last one under its manifest.
    pub fn add_announcers(&mut self, runtime: &Runtime, outcomes: &Outcomes) {
        let (environment, Some(view)) = (&runtime.environment, outcomes.get_binding(runtime)) else { return };
        for index in outcomes.list_announcers(view.get_stage_progress()) {
            self.add_informant(environment, environment.get_cycle_position().cycle, index);
        }
    }

    /// Returns the mesh of the round of `cycle`, if that is this boot's latest offer. A fleet change may have followed.
    fn find_offer_mesh(&self, cycle: u64) -> Option<&Mesh> {
        self.manifest_cycle.as_ref().filter(|(_, offer_cycle)| *offer_cycle == cycle).map(|(mesh, _)| &**mesh)
    }

    fn has_all_stages(&self, environment: &Environment, cycle: u64) -> bool {
        let stages = &self.find_offer_mesh(cycle).unwrap_or(&environment.mesh).get_manifest().workflow.stages;
        self.find_offer(cycle).is_some_and(|offer| offer.stage_indexes.len() == stages.len())
    }

    /// Returns the id that the neighbor at `index` has in [`Self::find_offer_mesh`].
    fn find_informant(&self, environment: &Environment, cycle: u64, index: usize) -> Option<NodeId> {
        let (mesh, offer_mesh) = (&environment.mesh, self.find_offer_mesh(cycle)?);
        let neighbor = mesh.get_neighbors(environment.node).get(index)?.node;
        let get_key =
            |mesh: &Mesh, node: NodeId| Some(mesh.get_manifest().devices.get(node.to_index())?.signing_key);
        let mut nodes = core::iter::once(neighbor).chain(offer_mesh.get_nodes());
        nodes.find(|node| get_key(offer_mesh, *node) == get_key(mesh, neighbor))
    }

    /// Notes the offer of the neighbor at `index`. That causes no write, and is saved with the next one.
    fn add_informant(&mut self, environment: &Environment, cycle: u64, index: usize) {
        if let Some(node) = self.find_informant(environment, cycle, index)
            && let Some(logged) = self.offers.get_mut(&cycle)
            && !logged.offer.informants.contains(node)
        {
            logged.offer.informants = logged.offer.informants.iter().chain([node]).collect();
            logged.is_saved = false;
        }
    }

    /// Returns the cause of a routine hello, which tells whether this device has offered all stages of the previous cycle.
    pub fn select_test_cause(&self, environment: &Environment) -> HelloCause {
        let cycle = environment.get_cycle_position().cycle.wrapping_sub(1);
        if self.has_all_stages(environment, cycle) { describe_offer(cycle) } else { HelloCause::Test }
    }

    /// Handles a hello of the neighbor at `index`. Its clock may differ, so it refers to the nearest end of a cycle.
    pub fn handle_hello_cause(&mut self, environment: &Environment, index: usize, cause: HelloCause) {
        let position = environment.get_cycle_position();
        let cycle = position.cycle.wrapping_sub((position.elapsed < position.period / 2).into());
        if cause == describe_offer(cycle) {
            self.add_informant(environment, cycle, index);
        }
    }

    /// Returns the encoded [`OfferReceipt`] of `cycle`.
    pub fn build_receipt(&self, environment: &Environment, cycle: u64) -> Vec<u8> {
        let mut offer = self.find_offer(cycle).cloned().unwrap_or_else(|| Offer::create_empty(cycle));
        if cycle >= environment.get_cycle_position().cycle {
            offer.coverage = Coverage::Running;
        } else if self.is_cycle_covered(environment, cycle) {
            offer.coverage = Coverage::Final;
        } else if !self.is_restored {
            offer.coverage = Coverage::Running;
        }
        encode_value(&OfferReceipt { signature: environment.sign_digest(offer.get_digest()), offer })
    }
}
