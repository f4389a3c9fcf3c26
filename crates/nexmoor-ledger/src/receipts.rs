//! Establishes from the devices' receipts whether a round's water was offered in each region within its cycle.
//!
//! A certificate proves what the mesh decided, and only a device can tell that this reached it in time. One early
//! confirmation stands for a region, since its devices get one multicast, and so do the denials of most of a sample. Where
//! the receipts differ, or the round ended with its cycle, each device needs its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nexmoor_core::archive::{CertifiedRound, Coverage, OfferReceipt, PartStatus, ReplayError};
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::wire::PartKey;
use nexmoor_core::{Mesh, NodeId, ZoneId};

use crate::fetch::compute_pause_s;
use crate::{ArchiveSource, LedgerError, find_allocation_stage};

/// The most devices in a region's sample.
const MAX_SAMPLE_SIZE: usize = 12;
/// A shorter period leaves no airtime for more receipts than the first confirmation, or [`DENIAL_COUNT`] denials.
const MIN_THOROUGH_PERIOD: Duration = Duration::from_secs(10);
/// It exceeds the number of corrupt devices that a site tolerates.
const DENIAL_COUNT: usize = 3;
/// The most devices of a region that are asked at a time, once the first receipt has not decided it.
const MAX_CONCURRENT_COUNT: usize = 16;
/// The time after which the delivery at a region's remaining devices is recorded as unknown, so that the cycle is not lost.
/// [`Corrections`](crate::corrections::Corrections) then continues to ask.
const TIMEOUT_S: f64 = 500.0;
/// The pause between passes stops growing at this pass, at 64 s, so that a region that returns is asked before its receipts expire.
const MAX_PAUSE_INDEX: usize = 5;

/// Whether an agent offered a round's water within its cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OfferState {
    Confirmed,
    Denied,
    Unknown,
}

/// The verified receipts of one round that confirm or deny its offer.
#[derive(Default)]
pub(crate) struct Receipts(BTreeMap<NodeId, VerifiedReceipt>);

struct VerifiedReceipt {
    receipt: OfferReceipt,
    /// It is not [`OfferState::Unknown`].
    state: OfferState,
    /// Whether it confirms an offer that left the other devices of its region the time to get theirs.
    is_early: bool,
}

/// Returns some of `present_nodes`, spread over their region.
fn list_sample(present_nodes: &[NodeId]) -> impl Iterator<Item = NodeId> + Clone {
    present_nodes.iter().copied().step_by(present_nodes.len().div_ceil(MAX_SAMPLE_SIZE).max(1))
}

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
        encode_value(&Vec::from_iter(self.0.iter().map(|(node, verified)| (node, &verified.receipt))))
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
        let position =
            offer.stage_indexes.iter().position(is_required).filter(|_| offer.round == Some(round.round));
        let state = match offer.coverage {
            _ if position.is_some() => OfferState::Confirmed,
            Coverage::Final => OfferState::Denied,
            coverage => return Some(coverage == Coverage::Running),
        };
        let is_early = position.is_some_and(|position| position < offer.early_stage_count.into());
        self.0.insert(node, VerifiedReceipt { receipt, state, is_early });
        Some(false)
    }

    /// Returns the index of each stage that some receipt confirms, with repetitions.
    pub fn list_offered_stages(&self) -> impl Iterator<Item = usize> {
        let confirmed = self.0.values().filter(|verified| verified.state == OfferState::Confirmed);
        confirmed.flat_map(|verified| &verified.receipt.get_offer().stage_indexes).copied().map(usize::from)
    }

    fn has_state(&self, nodes: &[NodeId], state: OfferState) -> bool {
        nodes.iter().filter_map(|node| self.0.get(node)).any(|verified| verified.state == state)
    }

    /// Returns the state of those of a region's `present_nodes` that have given no receipt.
    fn find_region_state(&self, mesh: &Mesh, present_nodes: &[NodeId]) -> OfferState {
        if mesh.get_policy().period < MIN_THOROUGH_PERIOD {
            return match present_nodes.iter().filter(|node| self.0.contains_key(node)).count() {
                _ if self.has_state(present_nodes, OfferState::Confirmed) => OfferState::Confirmed,
                DENIAL_COUNT.. => OfferState::Denied,
                _ => OfferState::Unknown,
            };
        }
        let mut own_receipts = present_nodes.iter().filter_map(|node| self.0.get(node)).peekable();
        // A late offer beside an early one shows that the multicast was interrupted.
        let has_only_early_offers =
            own_receipts.peek().is_some() && own_receipts.all(|verified| verified.is_early);
        let sample = list_sample(present_nodes);
        let answer_count = sample.clone().filter(|node| self.0.contains_key(node)).count();
        if has_only_early_offers {
            OfferState::Confirmed
        } else if !self.has_state(present_nodes, OfferState::Confirmed)
            && 3 * answer_count > 2 * sample.count()
        {
            OfferState::Denied
        } else {
            OfferState::Unknown
        }
    }

    /// Returns the state of each device that was present in `round`: that of its own receipt, or else its region's.
    pub fn list_states(&self, mesh: &Mesh, round: &CertifiedRound) -> BTreeMap<NodeId, OfferState> {
        let mut states = BTreeMap::new();
        for nodes in mesh.get_regions().iter().map(|region| list_present_nodes(mesh, round, *region)) {
            let region_state = self.find_region_state(mesh, &nodes);
            states.extend(
                nodes.into_iter().map(|node| (node, self.0.get(&node).map_or(region_state, |own| own.state))),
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
    /// The devices outside the sample, until they become witnesses too.
    further_nodes: Vec<NodeId>,
    /// The witnesses that the current pass has asked in vain.
    failure_count: usize,
    pass_count: usize,
    /// The Unix time of the first poll.
    start_s: Option<f64>,
    /// The Unix times between which no witness is asked.
    pause_s: std::ops::Range<f64>,
}

impl ReceiptFetch {
    /// The device named `agent` is asked first, since that costs no airtime. The sample of `region` follows.
    pub fn new(mesh: &Mesh, round: &CertifiedRound, region: ZoneId, agent: &str) -> Self {
        let present_nodes = list_present_nodes(mesh, round, region);
        let is_agent = |node: &NodeId| mesh.get_manifest().devices[node.to_index()].name == agent;
        let others = list_sample(&present_nodes).filter(|node| !is_agent(node));
        let witnesses = VecDeque::from_iter(present_nodes.iter().copied().filter(is_agent).chain(others));
        let further_nodes = present_nodes.iter().copied().filter(|node| !witnesses.contains(node)).collect();
        Self {
            present_nodes,
            witnesses,
            further_nodes,
            failure_count: 0,
            pass_count: 0,
            start_s: None,
            pause_s: 0.0..0.0,
        }
    }

    /// Returns the fetch without the devices that are in `receipts`, or `None` if those decide every device.
    pub fn resume_fetch(mut self, mesh: &Mesh, receipts: &Receipts) -> Option<Self> {
        let lacks_receipt = |node: &NodeId| !receipts.0.contains_key(node);
        self.witnesses.retain(lacks_receipt);
        self.further_nodes.retain(lacks_receipt);
        let is_undecided = receipts.find_region_state(mesh, &self.present_nodes) == OfferState::Unknown;
        (is_undecided && self.present_nodes.iter().any(lacks_receipt)).then_some(self)
    }

    pub fn is_due(&self, unix_s: f64) -> bool {
        !self.pause_s.contains(&unix_s)
    }

    /// Polls up to `poll_budget` witnesses, subtracts their number from it, and returns whether the fetch has ended. It
    /// gives up on silent ones only if `has_cycle_ended`.
    pub fn poll_receipts(
        &mut self,
        source: &mut impl ArchiveSource,
        (mesh, round): (&Mesh, &CertifiedRound),
        (unix_s, has_cycle_ended): (f64, bool),
        (receipts, poll_budget): (&mut Receipts, &mut usize),
    ) -> Result<bool, LedgerError> {
        let key =
            PartKey { cycle: round.binding_cycle.unwrap_or_default(), region: Some(PartKey::RECEIPT_REGION) };
        let is_thorough = mesh.get_policy().period >= MIN_THOROUGH_PERIOD;
        let has_receipt = self.present_nodes.iter().any(|node| receipts.0.contains_key(node));
        let concurrent_count = if is_thorough && has_receipt { MAX_CONCURRENT_COUNT } else { 1 };
        // The witnesses that have failed in this pass are the last ones.
        let poll_count = concurrent_count.min(*poll_budget).min(self.witnesses.len() - self.failure_count);
        *poll_budget -= poll_count;
        for index in (0..poll_count).rev() {
            let node = self.witnesses[index];
            let receipt = match source.poll_part(&mesh.get_manifest().devices[node.to_index()].name, key)? {
                PartStatus::Pending => continue,
                PartStatus::Unavailable => None,
                PartStatus::Complete(bytes) => decode_value(&bytes),
            };
            self.witnesses.remove(index);
            if receipt.and_then(|receipt| receipts.insert_receipt(mesh, round, node, receipt)).unwrap_or(true)
            {
                self.witnesses.push_back(node);
                self.failure_count += 1;
            }
        }
        let state = receipts.find_region_state(mesh, &self.present_nodes);
        if state == OfferState::Unknown && receipts.has_state(&self.present_nodes, OfferState::Confirmed) {
            self.further_nodes.drain(..).for_each(|node| self.witnesses.push_front(node));
        }
        let has_pass_ended = self.failure_count >= self.witnesses.len();
        if has_pass_ended {
            self.pause_s = unix_s..unix_s + compute_pause_s(self.pass_count.min(MAX_PAUSE_INDEX));
            (self.failure_count, self.pass_count) = (0, self.pass_count + 1);
        }
        let elapsed_s = (unix_s - *self.start_s.get_or_insert(unix_s)).abs();
        Ok(state == OfferState::Confirmed
            || (state == OfferState::Denied && (has_pass_ended || !is_thorough))
            || self.witnesses.is_empty()
            || (has_cycle_ended && elapsed_s > TIMEOUT_S))
    }
}
