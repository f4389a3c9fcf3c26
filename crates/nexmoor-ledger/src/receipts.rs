//! Establishes from the devices' receipts whether a round's water was offered in each region within its cycle.
//!
//! A certificate proves what the mesh decided, and only a device can tell that this reached it in time. One confirmation
//! stands for a region, since its devices get one multicast.

use std::collections::{BTreeMap, VecDeque};

use nexmoor_core::archive::{CertifiedRound, Coverage, OfferReceipt, PartStatus, ReplayError};
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::wire::PartKey;
use nexmoor_core::{Mesh, NodeId, ZoneId};

use crate::fetch::compute_pause_s;
use crate::{ArchiveSource, LedgerError, find_allocation_stage};

/// The denials that stand for a region. It exceeds the number of corrupt devices that a site tolerates.
const DENIAL_COUNT: usize = 3;
/// The most devices of a region that are asked.
const MAX_WITNESS_COUNT: usize = 12;
/// The passes over a region's silent devices, which take over 8 minutes, after which its delivery is recorded as unknown.
const MAX_PASS_COUNT: usize = 9;

/// Whether an agent offered a round's water within its cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OfferState {
    Confirmed,
    Denied,
    Unknown,
}

/// The verified receipts of one round that confirm or deny its offer.
#[derive(Default)]
pub(crate) struct Receipts(BTreeMap<NodeId, (OfferReceipt, OfferState)>);

fn list_present_nodes(mesh: &Mesh, round: &CertifiedRound, region: ZoneId) -> Vec<NodeId> {
    let is_left_out = |node: NodeId| {
        [&round.absent, &round.excluded, &round.suspended].iter().any(|nodes| nodes.contains(node))
    };
    mesh.get_zone_nodes(region).iter().copied().filter(|node| !is_left_out(*node)).collect()
}

impl Receipts {
    /// Verifies what [`Self::encode_receipts`] has returned.
    pub fn decode_receipts(mesh: &Mesh, round: &CertifiedRound, bytes: &[u8]) -> Result<Self, ReplayError> {
        let mut receipts = Self::default();
        for (node, receipt) in
            decode_value::<Vec<(NodeId, OfferReceipt)>>(bytes).ok_or(ReplayError::Malformed)?
        {
            receipts
                .insert_receipt(mesh, round, node, receipt)
                .ok_or(ReplayError::InvalidCertificate("receipt"))?;
        }
        Ok(receipts)
    }

    pub fn encode_receipts(&self) -> Vec<u8> {
        encode_value(&Vec::from_iter(self.0.iter().map(|(node, (receipt, _))| (node, receipt))))
    }

    /// Returns whether a later receipt of `node` may state more, or `None` if `receipt` is not its own for this cycle.
    fn insert_receipt(
        &mut self,
        mesh: &Mesh,
        round: &CertifiedRound,
        node: NodeId,
        receipt: OfferReceipt,
    ) -> Option<bool> {
        let key = &mesh.get_manifest().devices.get(node.to_index())?.signing_key;
        let offer = receipt.verify_offer(key).filter(|offer| Some(offer.cycle) == round.binding_cycle)?;
        let allocation_index = find_allocation_stage(&mesh.get_manifest().workflow);
        let is_required =
            |index: &u16| allocation_index.is_none_or(|required| required == usize::from(*index));
        let state = match offer.coverage {
            _ if offer.round == Some(round.round) && offer.stage_indexes.iter().any(is_required) => {
                OfferState::Confirmed
            }
            Coverage::Final => OfferState::Denied,
            coverage => return Some(coverage == Coverage::Running),
        };
        self.0.insert(node, (receipt, state));
        Some(false)
    }

    /// Returns the index of each stage that some receipt confirms, with repetitions.
    pub fn list_offered_stages(&self) -> impl Iterator<Item = usize> {
        let confirmed = self.0.values().filter(|(_, state)| *state == OfferState::Confirmed);
        confirmed.flat_map(|(receipt, _)| &receipt.get_offer().stage_indexes).copied().map(usize::from)
    }

    fn find_region_state(&self, present_nodes: &[NodeId]) -> OfferState {
        let states = Vec::from_iter(present_nodes.iter().filter_map(|node| Some(self.0.get(node)?.1)));
        if states.contains(&OfferState::Confirmed) {
            OfferState::Confirmed
        } else if states.len() >= DENIAL_COUNT.min(present_nodes.len()) {
            OfferState::Denied
        } else {
            OfferState::Unknown
        }
    }

    /// Returns the state of each device that was present in `round`: that of its own receipt, or else its region's.
    pub fn list_states(&self, mesh: &Mesh, round: &CertifiedRound) -> BTreeMap<NodeId, OfferState> {
        let mut states = BTreeMap::new();
        for nodes in mesh.get_regions().iter().map(|region| list_present_nodes(mesh, round, *region)) {
            let region_state = self.find_region_state(&nodes);
            states.extend(
                nodes.into_iter().map(|node| (node, self.0.get(&node).map_or(region_state, |own| own.1))),
            );
        }
        states
    }
}

/// Asks the devices of one region in turn, until their receipts decide it.
pub(crate) struct ReceiptFetch {
    present_nodes: Vec<NodeId>,
    /// The devices that may yet give a receipt, in the order in which to ask them.
    witnesses: VecDeque<NodeId>,
    /// The witnesses that the current pass has asked in vain.
    failure_count: usize,
    pass_count: usize,
    /// The Unix times between which no witness is asked.
    pause_s: std::ops::Range<f64>,
}

impl ReceiptFetch {
    /// The device named `agent` is asked first, since that costs no airtime. The others are spread over `region`.
    pub fn new(mesh: &Mesh, round: &CertifiedRound, region: ZoneId, agent: &str) -> Self {
        let present_nodes = list_present_nodes(mesh, round, region);
        let is_agent = |node: &&NodeId| mesh.get_manifest().devices[node.to_index()].name == agent;
        let stride = present_nodes.len().div_ceil(MAX_WITNESS_COUNT).max(1);
        let others = present_nodes.iter().step_by(stride).filter(|node| !is_agent(node));
        let witnesses = present_nodes.iter().find(is_agent).into_iter().chain(others).copied().collect();
        Self { present_nodes, witnesses, failure_count: 0, pass_count: 0, pause_s: 0.0..0.0 }
    }

    pub fn is_due(&self, unix_s: f64) -> bool {
        !self.pause_s.contains(&unix_s)
    }

    /// Polls one witness, and returns whether the fetch has ended. It gives up on silent ones only if `has_cycle_ended`.
    pub fn poll_receipt(
        &mut self,
        source: &mut impl ArchiveSource,
        (mesh, round): (&Mesh, &CertifiedRound),
        (unix_s, has_cycle_ended): (f64, bool),
        receipts: &mut Receipts,
    ) -> Result<bool, LedgerError> {
        let (Some(&node), Some(cycle)) = (self.witnesses.front(), round.binding_cycle) else {
            return Ok(true);
        };
        let key = PartKey { cycle, region: Some(PartKey::RECEIPT_REGION) };
        let receipt = match source.poll_part(&mesh.get_manifest().devices[node.to_index()].name, key)? {
            PartStatus::Pending => return Ok(false),
            PartStatus::Unavailable => None,
            PartStatus::Complete(bytes) => decode_value(&bytes),
        };
        self.witnesses.pop_front();
        if receipt.and_then(|receipt| receipts.insert_receipt(mesh, round, node, receipt)).unwrap_or(true) {
            self.witnesses.push_back(node);
            self.failure_count += 1;
        }
        if self.failure_count >= self.witnesses.len() {
            self.pause_s = unix_s..unix_s + compute_pause_s(self.pass_count);
            (self.failure_count, self.pass_count) = (0, self.pass_count + 1);
        }
        Ok(receipts.find_region_state(&self.present_nodes) != OfferState::Unknown
            || self.witnesses.is_empty()
            || (has_cycle_ended && self.pass_count >= MAX_PASS_COUNT))
    }
}
