//! Verifies the receipts that releases up to commit 8b27465 stored, on which the bills of their cycles rest.
//! No agent signs a receipt any more, and the rules here are frozen.
//!
//! A certificate proves what the mesh decided, and only a device can tell that this reached it in time. Its own receipt
//! decides. Without that, it counts if its region's summary lists its receipt, or if it has told a neighbor of its offer.
//! No device attests to an offer outside its own region. A device that was absent in the round counts only by its own receipt.

mod encoding;
mod regions;
mod retirements;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nexmoor_core::archive::{CertifiedRound, ReplayError};
use nexmoor_core::crypto::{SoftwareVerifier, decode_value};
use nexmoor_core::wire::Signed;
use nexmoor_core::{Mesh, NodeId, Round, ZoneId};

use self::encoding::{Coverage, Offer, OfferReceipt, OfferSummary};
use self::regions::read_region_offers;
use crate::find_allocation_stage;

/// The row of the table `regions` that holds a cycle's receipts. No zone has this id.
pub(crate) const RECEIPT_REGION: ZoneId = ZoneId(u32::MAX);
/// The first byte of the stored receipts. Those of [`read_region_offers`] start with their number, and have no other byte if it is 0.
const FORMAT_TAG: u8 = 0;
/// The stored form of no receipts and no summaries.
pub(crate) const EMPTY_RECEIPTS: [u8; 3] = [FORMAT_TAG, 0, 0];
/// The own denials that corroborate those in a summary. It exceeds the number of corrupt devices that a site tolerates.
const DENIAL_COUNT: usize = 3;
/// The denials in a summary count only below this period.
const MIN_THOROUGH_PERIOD: Duration = Duration::from_secs(10);

/// Whether an agent offered a round's water within its cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OfferState {
    Confirmed,
    Denied,
    Unknown,
}

/// What the receipts of one round state.
#[derive(Default)]
pub(crate) struct Offers {
    /// For each device that was present in the round, and each absent one that has confirmed the offer.
    pub states: BTreeMap<NodeId, OfferState>,
    /// The stages that some confirming device has had.
    pub stage_indexes: BTreeSet<u16>,
    /// The devices in the state [`OfferState::Unknown`] that provably told no neighbor of an offer until the cycle's end.
    pub silent_nodes: BTreeSet<NodeId>,
    /// For each device that its own receipt or a summary confirms: whether it withheld the offer because it accused a neighbor.
    pub withholdings: BTreeMap<NodeId, bool>,
}

/// The verified receipts and summaries of one round that confirm or deny its offer.
#[derive(Default)]
struct Receipts {
    /// No state is [`OfferState::Unknown`].
    own: BTreeMap<NodeId, (Offer, OfferState)>,
    /// Receipts from after the cycle's end that lack an informant of the one in `own`, since their device has restarted.
    later_receipts: BTreeMap<NodeId, Offer>,
    /// The devices that a summary or a neighbor's receipt confirms.
    attested_nodes: BTreeSet<NodeId>,
    /// The devices that a summary confirms. It lists none that withheld a stage.
    summarized_nodes: BTreeSet<NodeId>,
    /// The devices with a receipt in `own` or `later_receipts` that confirms the offer and does not withhold it.
    released_nodes: BTreeSet<NodeId>,
    /// By region: the devices whose denials a summary lists. It is empty from [`MIN_THOROUGH_PERIOD`] on.
    summarized_denials: BTreeMap<ZoneId, BTreeSet<NodeId>>,
    stage_indexes: BTreeSet<u16>,
}

fn list_present_nodes(mesh: &Mesh, round: &CertifiedRound, region: ZoneId) -> Vec<NodeId> {
    mesh.get_zone_nodes(region).iter().copied().filter(|node| is_present(round, *node)).collect()
}

fn list_region_neighbors(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = NodeId> {
    let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
    neighbors.filter(move |other| mesh.get_node_region(*other) == mesh.get_node_region(node))
}

fn is_present(round: &CertifiedRound, node: NodeId) -> bool {
    [&round.absent, &round.excluded, &round.suspended].iter().all(|nodes| !nodes.contains(node))
}

/// Returns the position of the allocation, or without one of any stage, in the `stage_indexes` of an offer of `offered_round`.
fn find_allocation_position(
    mesh: &Mesh,
    round: &CertifiedRound,
    offered_round: Option<Round>,
    stage_indexes: &[u16],
) -> Option<usize> {
    let allocation_index = find_allocation_stage(&mesh.get_manifest().workflow);
    let is_required = |index: &u16| allocation_index.is_none_or(|required| required == usize::from(*index));
    stage_indexes.iter().position(is_required).filter(|_| offered_round == Some(round.round))
}

/// Verifies the stored receipts `bytes` of either format, and returns what they state.
pub(crate) fn read_offers(mesh: &Mesh, round: &CertifiedRound, bytes: &[u8]) -> Result<Offers, ReplayError> {
    match Receipts::decode_receipts(mesh, round, bytes)? {
        Some(receipts) => Ok(receipts.list_offers(mesh, round)),
        None => read_region_offers(mesh, round, bytes),
    }
}

impl Receipts {
    /// Verifies the stored receipts `bytes`. Returns `None` if they are for [`read_region_offers`].
    fn decode_receipts(
        mesh: &Mesh,
        round: &CertifiedRound,
        bytes: &[u8],
    ) -> Result<Option<Self>, ReplayError> {
        let [FORMAT_TAG, content @ ..] = bytes else { return Ok(None) };
        if content.is_empty() {
            return Ok(None);
        }
        let (own, summaries): (Vec<_>, Vec<_>) = decode_value(content).ok_or(ReplayError::Malformed)?;
        let mut receipts = Self::default();
        let is_valid = own
            .into_iter()
            .all(|(node, receipt)| receipts.insert_receipt(mesh, round, node, receipt).is_some())
            && summaries.into_iter().all(|summary| receipts.insert_summary(mesh, round, summary));
        is_valid.then_some(Some(receipts)).ok_or(ReplayError::InvalidCertificate("receipt"))
    }

    /// Returns `None` if `receipt` is not that of `node` for this cycle.
    fn insert_receipt(
        &mut self,
        mesh: &Mesh,
        round: &CertifiedRound,
        node: NodeId,
        receipt: OfferReceipt,
    ) -> Option<()> {
        let offer = receipt.verify_offer(mesh, node)?;
        let coverage = (Some(offer.cycle) == round.binding_cycle).then_some(offer.coverage)?;
        let state = match find_allocation_position(mesh, round, offer.round, &offer.stage_indexes) {
            Some(_) => OfferState::Confirmed,
            None if coverage == Coverage::Final => OfferState::Denied,
            None => return Some(()),
        };
        // A device that has restarted after the round offers it too, but a client that started with it does not act on that.
        if round.absent.contains(node) && !(state == OfferState::Confirmed && offer.is_after_catch_up) {
            return Some(());
        }
        let is_released =
            find_allocation_position(mesh, round, offer.round, offer.list_released_stages()).is_some();
        let keeps_release = is_released || !self.released_nodes.contains(&node);
        // What has been derived from a held receipt must also follow from the one that replaces it.
        let is_complete = self.own.get(&node).is_none_or(|(held, held_state)| {
            *held_state == state
                && keeps_release
                && held.informants.iter().all(|other| offer.informants.contains(other))
        });
        if is_complete {
            if state == OfferState::Confirmed {
                self.stage_indexes.extend(&offer.stage_indexes);
                let neighbors = list_region_neighbors(mesh, node);
                self.attested_nodes.extend(neighbors.filter(|other| {
                    is_present(round, node) && is_present(round, *other) && offer.informants.contains(*other)
                }));
            }
            self.own.insert(node, (offer, state));
        } else if coverage != Coverage::Running && (keeps_release || !self.later_receipts.contains_key(&node))
        {
            self.later_receipts.insert(node, offer);
        } else {
            return Some(());
        }
        self.released_nodes.extend(is_released.then_some(node));
        Some(())
    }

    /// Returns whether `summary` is that of a present device for this cycle. It counts for that device's region.
    fn insert_summary(&mut self, mesh: &Mesh, round: &CertifiedRound, summary: Signed<OfferSummary>) -> bool {
        let OfferSummary { collector, cycle, groups } = &summary.content;
        if !summary.verify(mesh, &SoftwareVerifier)
            || Some(*cycle) != round.binding_cycle
            || !is_present(round, *collector)
        {
            return false;
        }
        let region = mesh.get_node_region(*collector);
        for group in groups {
            let nodes = mesh
                .get_zone_nodes(region)
                .iter()
                .filter(|node| is_present(round, **node) && group.nodes.contains(**node));
            if find_allocation_position(mesh, round, group.round, &group.stage_indexes).is_some() {
                self.stage_indexes.extend(&group.stage_indexes);
                self.attested_nodes.extend(nodes.clone());
                self.summarized_nodes.extend(nodes);
            } else if group.is_final && mesh.get_policy().period < MIN_THOROUGH_PERIOD {
                self.summarized_denials.entry(region).or_default().extend(nodes);
            }
        }
        true
    }

    /// Returns how many more own denials must corroborate that of `node` in a summary, or `None` if no summary lists it.
    fn count_missing_denials(&self, mesh: &Mesh, node: NodeId) -> Option<usize> {
        let nodes =
            self.summarized_denials.get(&mesh.get_node_region(node)).filter(|nodes| nodes.contains(&node))?;
        let denials = nodes.iter().filter(|node| matches!(self.own.get(node), Some((_, OfferState::Denied))));
        Some(DENIAL_COUNT - denials.take(DENIAL_COUNT).count())
    }

    fn get_state(&self, mesh: &Mesh, node: NodeId) -> OfferState {
        match self.own.get(&node) {
            Some((_, state)) => *state,
            None if self.attested_nodes.contains(&node) => OfferState::Confirmed,
            None if self.count_missing_denials(mesh, node) == Some(0) => OfferState::Denied,
            None => OfferState::Unknown,
        }
    }

    /// Returns whether `node` has withheld the offer, if its own receipt or a summary states that.
    fn find_withholding(&self, node: NodeId) -> Option<bool> {
        match self.own.get(&node) {
            Some((_, state)) => {
                (*state == OfferState::Confirmed).then(|| !self.released_nodes.contains(&node))
            }
            None => self.summarized_nodes.contains(&node).then_some(false),
        }
    }

    /// Returns whether `node` has given its own receipt after the cycle's end.
    fn has_last_receipt(&self, node: NodeId) -> bool {
        let own = self.own.get(&node).map(|(receipt, _)| receipt);
        let mut receipts = own.into_iter().chain(self.later_receipts.get(&node));
        receipts.any(|receipt| receipt.coverage != Coverage::Running)
    }

    /// Returns each connected set of undecided devices whose present neighbors have all given their own receipts after the
    /// cycle's end. That evidence distinguishes a failed device from a receipt that was deleted or has not been fetched.
    fn list_silent_nodes(&self, mesh: &Mesh, round: &CertifiedRound) -> BTreeSet<NodeId> {
        let is_undecided =
            |node: NodeId| is_present(round, node) && self.get_state(mesh, node) == OfferState::Unknown;
        let mut unvisited = BTreeSet::from_iter(mesh.get_nodes().filter(|node| is_undecided(*node)));
        let mut silent_nodes = BTreeSet::new();
        while let Some(first) = unvisited.pop_first() {
            let (mut component, mut witnesses, mut index) = (vec![first], Vec::new(), 0);
            while let Some(&node) = component.get(index) {
                for neighbor in list_region_neighbors(mesh, node).filter(|other| is_present(round, *other)) {
                    component.extend(unvisited.take(&neighbor));
                    witnesses.extend((!is_undecided(neighbor)).then_some(neighbor));
                }
                index += 1;
            }
            if !witnesses.is_empty() && witnesses.iter().all(|node| self.has_last_receipt(*node)) {
                silent_nodes.extend(component);
            }
        }
        silent_nodes
    }

    fn list_offers(&self, mesh: &Mesh, round: &CertifiedRound) -> Offers {
        let nodes = mesh.get_nodes().filter(|node| {
            is_present(round, *node) || (round.absent.contains(*node) && self.own.contains_key(node))
        });
        Offers {
            states: nodes.map(|node| (node, self.get_state(mesh, node))).collect(),
            stage_indexes: self.stage_indexes.clone(),
            silent_nodes: self.list_silent_nodes(mesh, round),
            withholdings: mesh
                .get_nodes()
                .filter_map(|node| Some((node, self.find_withholding(node)?)))
                .collect(),
        }
    }
}
