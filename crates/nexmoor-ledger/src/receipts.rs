//! Establishes for each device whether its agent offered a round's water within its cycle.
//!
//! A certificate proves what the mesh decided, and only a device can tell that this reached it in time. Its own receipt
//! decides. Without that, it counts if its region's summary lists its receipt, or if it has told a neighbor of its offer.
//! No device attests to an offer outside its own region. A device that was absent in the round counts only by its own receipt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nexmoor_core::archive::{CertifiedRound, Coverage, OfferReceipt, OfferSummary, PartStatus, ReplayError};
use nexmoor_core::crypto::{SoftwareVerifier, decode_value, encode_value};
use nexmoor_core::wire::{PartKey, Signed};
use nexmoor_core::{Mesh, NodeId, Round, ZoneId};

use crate::fetch::compute_pause_s;
use crate::region_receipts::read_region_offers;
use crate::{ArchiveSource, LedgerError, find_allocation_stage};

/// The first byte of the stored receipts. Those of [`read_region_offers`] start with their number, and have no other byte if it is 0.
const FORMAT_TAG: u8 = 0;
/// The own denials that corroborate those in a summary. It exceeds the number of corrupt devices that a site tolerates.
const DENIAL_COUNT: usize = 3;
/// A shorter period leaves no airtime to ask a device that a neighbor confirms, or whose denial a summary lists.
pub(crate) const MIN_THOROUGH_PERIOD: Duration = Duration::from_secs(10);
/// The most devices of a region that are asked at a time. If more lack a receipt, a summary is fetched first.
const MAX_CONCURRENT_COUNT: usize = 16;
/// The most holders of a region that are asked for its summary.
const MAX_COLLECTOR_COUNT: usize = 3;
/// The pause between two requests for a summary that is being collected.
const SUMMARY_PAUSE_S: f64 = 1.0;
/// The time after which the devices are asked, if no summary has arrived.
const SUMMARY_TIMEOUT_S: f64 = 250.0;
/// The passes after which a cycle is stored without its silent devices. The second one includes their neighbors.
const MIN_PASS_COUNT: usize = 2;
/// The time after which the delivery at a region's remaining devices is recorded as unknown, so that the cycle is not lost.
/// [`Corrections`](crate::corrections::Corrections) then continues to ask.
const TIMEOUT_S: f64 = 500.0;
/// The pause between passes stops growing at this index, at 64 s, so that a region that returns is asked before its receipts expire.
const MAX_PAUSE_INDEX: usize = 5;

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
pub(crate) struct Receipts {
    /// No state is [`OfferState::Unknown`].
    own: BTreeMap<NodeId, (OfferReceipt, OfferState)>,
    /// Receipts from after the cycle's end that lack an informant of the one in `own`, since their device has restarted.
    later_receipts: BTreeMap<NodeId, OfferReceipt>,
    summaries: Vec<Signed<OfferSummary>>,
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

pub(crate) fn list_present_nodes(mesh: &Mesh, round: &CertifiedRound, region: ZoneId) -> Vec<NodeId> {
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
pub(crate) fn find_allocation_position(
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
    /// Verifies what [`Self::encode_receipts`] has returned. Returns `None` if `bytes` are for [`read_region_offers`].
    pub fn decode_receipts(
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

    pub fn encode_receipts(&self) -> Vec<u8> {
        let own = self.own.iter().map(|(node, (receipt, _))| (node, receipt));
        encode_value(&(FORMAT_TAG, Vec::from_iter(own.chain(&self.later_receipts)), &self.summaries))
    }

    /// Returns whether a later receipt may state more, as a coverage, or `None` if it is not that of `node` for this cycle.
    fn insert_receipt(
        &mut self,
        mesh: &Mesh,
        round: &CertifiedRound,
        node: NodeId,
        receipt: OfferReceipt,
    ) -> Option<Coverage> {
        let offer = receipt.verify_offer(mesh, &SoftwareVerifier, node)?;
        let coverage = (Some(offer.cycle) == round.binding_cycle).then_some(offer.coverage)?;
        let state = match find_allocation_position(mesh, round, offer.round, &offer.stage_indexes) {
            Some(_) => OfferState::Confirmed,
            None if coverage == Coverage::Final => OfferState::Denied,
            None => return Some(coverage),
        };
        // A device that has restarted after the round offers it too, but a client that started with it does not act on that.
        if round.absent.contains(node) && !(state == OfferState::Confirmed && offer.is_after_catch_up) {
            return Some(Coverage::Final);
        }
        let is_released =
            find_allocation_position(mesh, round, offer.round, offer.list_released_stages()).is_some();
        let keeps_release = is_released || !self.released_nodes.contains(&node);
        // What has been derived from a held receipt must also follow from the one that replaces it.
        let is_complete = self.own.get(&node).is_none_or(|(held, held_state)| {
            *held_state == state
                && keeps_release
                && held.get_offer().informants.iter().all(|other| offer.informants.contains(other))
        });
        if is_complete {
            if state == OfferState::Confirmed {
                self.stage_indexes.extend(&offer.stage_indexes);
                let neighbors = list_region_neighbors(mesh, node);
                self.attested_nodes.extend(neighbors.filter(|other| {
                    is_present(round, node) && is_present(round, *other) && offer.informants.contains(*other)
                }));
            }
            self.own.insert(node, (receipt, state));
        } else if coverage != Coverage::Running && (keeps_release || !self.later_receipts.contains_key(&node))
        {
            self.later_receipts.insert(node, receipt);
        } else {
            return Some(coverage);
        }
        self.released_nodes.extend(is_released.then_some(node));
        Some(coverage)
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
        let (region, mut has_new_state) = (mesh.get_node_region(*collector), false);
        for group in groups {
            let nodes = mesh
                .get_zone_nodes(region)
                .iter()
                .filter(|node| is_present(round, **node) && group.nodes.contains(**node));
            if find_allocation_position(mesh, round, group.round, &group.stage_indexes).is_some() {
                self.stage_indexes.extend(&group.stage_indexes);
                self.attested_nodes.extend(nodes.clone());
                nodes.for_each(|node| has_new_state |= self.summarized_nodes.insert(*node));
            } else if group.is_final && mesh.get_policy().period < MIN_THOROUGH_PERIOD {
                let denials = self.summarized_denials.entry(region).or_default();
                nodes.for_each(|node| has_new_state |= denials.insert(*node));
            }
        }
        self.summaries.extend(has_new_state.then_some(summary));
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

    /// Returns whether `node` is undecided, or may have released a withheld offer since its latest receipt.
    fn needs_receipt(&self, mesh: &Mesh, node: NodeId) -> bool {
        self.get_state(mesh, node) == OfferState::Unknown
            || (self.find_withholding(node) == Some(true) && !self.has_last_receipt(node))
    }

    /// Returns whether `node` has given its own receipt after the cycle's end.
    fn has_last_receipt(&self, node: NodeId) -> bool {
        let own = self.own.get(&node).map(|(receipt, _)| receipt);
        let mut receipts = own.into_iter().chain(self.later_receipts.get(&node));
        receipts.any(|receipt| receipt.get_offer().coverage != Coverage::Running)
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

    pub fn list_offers(&self, mesh: &Mesh, round: &CertifiedRound) -> Offers {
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

/// Fetches the summary of one region, and then asks its undecided devices and their neighbors in passes.
#[derive(Default)]
pub(crate) struct ReceiptFetch {
    /// The devices that the receipts did not decide at the end of the latest pass.
    undecided_nodes: Vec<NodeId>,
    /// The holders that may yet give a summary, in the order in which to ask them.
    collectors: VecDeque<NodeId>,
    /// The device whose own receipt is fetched before the summary, if the period is below [`MIN_THOROUGH_PERIOD`].
    probed_node: Option<NodeId>,
    /// Whether that device has denied the offer. Rounds that outlast their cycles leave little airtime, which the missing
    /// cycles need, so the cycle is stored at once and the summary is left to a correction.
    is_deferred: bool,
    /// The devices that the current pass has yet to ask.
    witnesses: VecDeque<NodeId>,
    /// The devices whose later receipts cannot state more.
    exhausted_nodes: BTreeSet<NodeId>,
    /// The devices that have answered in the current pass that their cycle has not ended.
    running_nodes: Vec<NodeId>,
    /// Whether the latest pass has found an undecided device that may still get the result.
    is_offer_expected: bool,
    pass_count: usize,
    /// The Unix time of the first poll.
    start_s: Option<f64>,
    /// The Unix times between which no device is asked.
    pause_s: std::ops::Range<f64>,
}

impl ReceiptFetch {
    /// Returns the fetch for the devices of `region` that `receipts` do not decide, if there are any. The device named
    /// `agent` is asked first, since that costs no airtime.
    pub fn new(
        (mesh, round): (&Mesh, &CertifiedRound),
        region: ZoneId,
        agent: &str,
        receipts: &Receipts,
    ) -> Option<Self> {
        let mut undecided_nodes = list_present_nodes(mesh, round, region);
        undecided_nodes.retain(|node| receipts.needs_receipt(mesh, *node));
        undecided_nodes.sort_by_key(|node| mesh.get_manifest().devices[node.to_index()].name != agent);
        let holders = round.holders.get(&region).into_iter().flatten().copied();
        let collectors = holders.filter(|node| mesh.is_in_zone(*node, region) && is_present(round, *node));
        let collector_count =
            if undecided_nodes.len() > MAX_CONCURRENT_COUNT { MAX_COLLECTOR_COUNT } else { 0 };
        (!undecided_nodes.is_empty()).then(|| Self {
            collectors: collectors.take(collector_count).collect(),
            probed_node: (collector_count > 0 && mesh.get_policy().period < MIN_THOROUGH_PERIOD)
                .then_some(undecided_nodes[0]),
            witnesses: undecided_nodes.iter().copied().collect(),
            undecided_nodes,
            ..Self::default()
        })
    }

    /// Returns the fetch for the absent devices that are not in `receipts`, if there are any. No recording waits for it.
    pub fn create_for_absent_nodes(round: &CertifiedRound, receipts: &Receipts) -> Option<Self> {
        let undecided_nodes = Vec::from_iter(round.absent.iter().filter(|node| {
            !(round.excluded.contains(*node)
                || round.suspended.contains(*node)
                || receipts.own.contains_key(node))
        }));
        let witnesses = VecDeque::from(undecided_nodes.clone());
        (!witnesses.is_empty()).then(|| Self { undecided_nodes, witnesses, ..Self::default() })
    }

    pub fn is_due(&self, unix_s: f64) -> bool {
        !self.pause_s.contains(&unix_s)
    }

    fn measure_elapsed_s(&self, unix_s: f64) -> f64 {
        (unix_s - self.start_s.unwrap_or(unix_s)).abs()
    }

    /// Returns whether the cycle should be stored without the remaining receipts.
    pub fn is_overdue(&self, unix_s: f64, has_cycle_ended: bool) -> bool {
        self.is_deferred
            || (self.pass_count >= MIN_PASS_COUNT && !self.is_offer_expected)
            || (has_cycle_ended && self.measure_elapsed_s(unix_s) > TIMEOUT_S)
    }

    /// Handles the `status` of the first collector's summary.
    fn handle_summary(
        &mut self,
        (mesh, round): (&Mesh, &CertifiedRound),
        unix_s: f64,
        receipts: &mut Receipts,
        status: PartStatus,
    ) {
        let summary = match status {
            PartStatus::Pending => return,
            PartStatus::Unavailable => None,
            PartStatus::Complete(bytes) => decode_value::<Option<Signed<OfferSummary>>>(&bytes),
        };
        match summary.map(|summary| summary.map(|summary| receipts.insert_summary(mesh, round, summary))) {
            Some(Some(true)) => {
                self.collectors.clear();
                self.witnesses.retain(|node| receipts.get_state(mesh, *node) == OfferState::Unknown);
            }
            Some(None) if self.measure_elapsed_s(unix_s) < SUMMARY_TIMEOUT_S => {
                self.pause_s = unix_s..unix_s + SUMMARY_PAUSE_S
            }
            _ => _ = self.collectors.pop_front(),
        }
    }

    /// From [`TIMEOUT_S`] after the cycle's end, omits from the current pass the devices that were absent in `round` and are
    /// among `absent_devices`. Most of them are off, and polling them for every retained cycle would delay the other corrections.
    pub fn skip_absent_devices(
        &mut self,
        (mesh, round): (&Mesh, &CertifiedRound),
        unix_s: f64,
        absent_devices: &BTreeSet<&str>,
    ) {
        let cycle_end =
            mesh.get_policy().get_cycle_start(round.binding_cycle.unwrap_or_default().saturating_add(1));
        if unix_s > cycle_end.as_secs_f64() + TIMEOUT_S {
            let get_name = |node: &NodeId| mesh.get_manifest().devices[node.to_index()].name.as_str();
            self.witnesses
                .retain(|node| is_present(round, *node) || !absent_devices.contains(get_name(node)));
        }
    }

    /// Selects the devices of the next pass: the undecided ones, and their present neighbors.
    fn start_pass(&mut self, (mesh, round): (&Mesh, &CertifiedRound), unix_s: f64, receipts: &Receipts) {
        self.undecided_nodes.retain(|node| receipts.needs_receipt(mesh, *node));
        // No recording waits for a withheld offer, and no neighbor knows of its release.
        let is_unknown = |node| receipts.get_state(mesh, node) == OfferState::Unknown;
        self.is_offer_expected =
            self.running_nodes.drain(..).any(|node| self.undecided_nodes.contains(&node) && is_unknown(node));
        let present_nodes =
            self.undecided_nodes.iter().filter(|node| is_present(round, **node) && is_unknown(**node));
        let neighbors = present_nodes.flat_map(|node| list_region_neighbors(mesh, *node));
        let mut nodes = BTreeSet::from_iter(neighbors.filter(|node| is_present(round, *node)));
        nodes.extend(&self.undecided_nodes);
        self.witnesses = nodes.difference(&self.exhausted_nodes).copied().collect();
        self.pass_count += 1;
        if let Some(index) = self.pass_count.checked_sub(MIN_PASS_COUNT) {
            self.pause_s = unix_s..unix_s + compute_pause_s(index.min(MAX_PAUSE_INDEX));
        }
    }

    /// Polls up to `poll_budget` devices, subtracts their number from it, and returns whether no device can state more.
    pub fn poll_receipts(
        &mut self,
        source: &mut impl ArchiveSource,
        (mesh, round): (&Mesh, &CertifiedRound),
        unix_s: f64,
        (receipts, poll_budget): (&mut Receipts, &mut usize),
    ) -> Result<bool, LedgerError> {
        self.start_s.get_or_insert(unix_s);
        let mut poll_part = |node: NodeId, region| {
            let key = PartKey { cycle: round.binding_cycle.unwrap_or_default(), region: Some(region) };
            source.poll_part(&mesh.get_manifest().devices[node.to_index()].name, key)
        };
        if let Some(node) = self.probed_node {
            *poll_budget -= 1;
            let status = poll_part(node, PartKey::RECEIPT_REGION)?;
            if let PartStatus::Complete(bytes) = &status
                && let Some(receipt) = decode_value(bytes)
            {
                receipts.insert_receipt(mesh, round, node, receipt);
            }
            self.probed_node.take_if(|_| status != PartStatus::Pending);
            self.is_deferred = receipts.get_state(mesh, node) == OfferState::Denied;
            return Ok(false);
        }
        if let Some(collector) = self.collectors.front() {
            *poll_budget -= 1;
            self.handle_summary(
                (mesh, round),
                unix_s,
                receipts,
                poll_part(*collector, PartKey::SUMMARY_REGION)?,
            );
            if !self.collectors.is_empty() {
                return Ok(false);
            }
        }
        if self.pass_count == 0 && mesh.get_policy().period < MIN_THOROUGH_PERIOD {
            self.witnesses.retain(|node| receipts.get_state(mesh, *node) == OfferState::Unknown);
        }
        let missing_count =
            self.witnesses.front().and_then(|node| receipts.count_missing_denials(mesh, *node));
        let concurrent_count = missing_count.filter(|count| *count > 0).unwrap_or(MAX_CONCURRENT_COUNT);
        let poll_count = concurrent_count.min(*poll_budget).min(self.witnesses.len());
        *poll_budget -= poll_count;
        for index in (0..poll_count).rev() {
            let node = self.witnesses[index];
            let receipt = match poll_part(node, PartKey::RECEIPT_REGION)? {
                PartStatus::Pending => continue,
                PartStatus::Unavailable => None,
                PartStatus::Complete(bytes) => decode_value(&bytes),
            };
            self.witnesses.remove(index);
            match receipt.and_then(|receipt| receipts.insert_receipt(mesh, round, node, receipt)) {
                Some(Coverage::Running) => self.running_nodes.push(node),
                Some(Coverage::Final | Coverage::Unknown) => _ = self.exhausted_nodes.insert(node),
                None => {}
            }
        }
        if self.witnesses.is_empty() {
            self.start_pass((mesh, round), unix_s, receipts);
        }
        Ok(self.witnesses.is_empty())
    }
}
