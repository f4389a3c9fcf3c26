//! The failed links that this device knows of.
//!
//! Only an end of a link can report it. A report travels back along the traffic that met the failure, and each device
//! passes later versions to the neighbors that got an earlier one. So a failure is learned once, only where it matters. In a mesh
//! with collecting sites, a version that only adds failed links waits for traffic too.
//!
//! A report also names the neighbors that are unstable, slow or demoted. A device that enough reports name is degraded. It stays
//! reachable, but leads and relays only where no other device can.
//!
//! A **poor** link works, but far more slowly than planned. One end's report makes routes avoid it, and cuts nobody off.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::cell::OnceCell;

use crate::environment::Environment;
use crate::timer::Timer;
use crate::wire::{LinkReport, Message, NodeSet, Signed};
use crate::{Instant, Mesh, NodeId};

/// A report expires after this many periods, in case a relay has withheld its successor.
const REPORT_LIFETIME_PERIODS: u32 = 12;
/// The author of a report with failed links signs a new version this many periods before it expires. No device sends a
/// version to a neighbor twice, so an expired report of a lasting failure would never be learned again.
const RENEWAL_LEAD_PERIODS: u32 = 3;
const MAX_REPORT_COUNT: usize = 1024;
const MAX_TARGET_COUNT: usize = 1024;
/// The most hops between a leader and a signer that is near it.
const MAX_NEAR_HOP_COUNT: usize = 4;
/// The most adjacent dead devices whose failed links are shared as a whole. It covers a site and a few others.
const MAX_DEAD_GROUP_SIZE: usize = 8;
/// The neighbors whose reports make a device degraded, unless it has fewer. One corrupt neighbor or bad link does not.
const DEGRADED_REPORT_COUNT: usize = 2;

/// Neighbors that hold versions of one report.
#[derive(Clone, Copy, Default)]
struct Holders {
    /// A bit for each neighbor.
    neighbor_mask: u16,
    /// The union of [`LinkReport::failed`] of their versions.
    failed: u64,
}

struct HeldReport {
    signed: Arc<Signed<LinkReport>>,
    /// A bit for each neighbor that holds this version.
    subscribers: u16,
    /// The neighbors that hold earlier versions, to which this one only adds failed links.
    earlier: Holders,
    expiry: Instant,
    /// The earliest time at which it returns toward a degraded device again.
    next_refresh: Instant,
}

impl HeldReport {
    /// Returns the mask of the neighbors that need the next version, which names `failed`, and the other holders. Those learn of
    /// further failed links from their own traffic, so a link that flaps costs them no message. A poor link stops no traffic.
    fn partition_holders(&self, failed: u64) -> (u16, Holders) {
        let current = Holders { neighbor_mask: self.subscribers, failed: self.signed.content.failed };
        let earlier =
            Holders { neighbor_mask: self.earlier.neighbor_mask & !self.subscribers, ..self.earlier };
        let (mut recipient_mask, mut others) = (0, Holders::default());
        for holders in [current, earlier].into_iter().filter(|holders| holders.neighbor_mask != 0) {
            if failed == current.failed
                || holders.failed & !failed != 0
                || (failed & !holders.failed) >> u16::BITS != 0
            {
                recipient_mask |= holders.neighbor_mask;
            } else if holders.failed != 0 {
                others.neighbor_mask |= holders.neighbor_mask;
                others.failed |= holders.failed;
            }
        }
        (recipient_mask, others)
    }
}

#[derive(Default)]
pub(crate) struct LinkState {
    reports: BTreeMap<NodeId, HeldReport>,
    /// [`LinkReport::failed`] of this device. Its signed report may lag behind.
    own_failed: u64,
    /// The earliest time of the next unrequested version that only adds failures, which damps a flapping link.
    next_update: Instant,
    failed_links: BTreeSet<u32>,
    /// A bit for each of `failed_links`, since every search of the graph tests each link.
    failed_bits: Vec<u64>,
    poor_links: BTreeSet<u32>,
    /// The links that an item has crossed against a report, each with the time by which a newer report would have arrived.
    crossed_links: BTreeMap<u32, Instant>,
    unreachable: OnceCell<NodeSet>,
    /// Each degraded device, with the authors of the reports that prove it.
    degraded: BTreeMap<NodeId, Vec<NodeId>>,
    /// By target: a bit for each neighbor from which an envelope for it has come in `sender_cycle`.
    senders: BTreeMap<NodeId, u16>,
    sender_cycle: u64,
    /// Increases whenever `failed_links`, `poor_links` or the keys of `degraded` change.
    revision: u64,
    /// When a link last left `failed_links`.
    recovery_time: Instant,
}

impl LinkState {
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_recovery_time(&self) -> Instant {
        self.recovery_time
    }

    pub fn is_failed(&self, link_index: u32) -> bool {
        self.failed_bits.get(link_index as usize / 64).is_some_and(|bits| bits >> (link_index % 64) & 1 == 1)
    }

    pub fn is_poor(&self, link_index: u32) -> bool {
        self.poor_links.contains(&link_index)
    }

    /// Returns the failed and the poor links, ascending.
    pub fn list_unusable_links(&self) -> impl Iterator<Item = u32> {
        self.failed_links.union(&self.poor_links).copied()
    }

    /// Returns whether a link of this device has failed or is poor.
    pub fn has_own_failure(&self) -> bool {
        self.own_failed as u16 != 0 || self.own_failed >> LinkReport::POOR_LINK_SHIFT != 0
    }

    /// Returns the version of the signed report of this device, which is `node`, if that report is current.
    pub fn find_own_version(&self, node: NodeId) -> Option<u64> {
        let report = &self.reports.get(&node)?.signed.content;
        (report.failed == self.own_failed).then_some(report.version)
    }

    /// Returns this device's current report.
    pub fn sign_own_report(&mut self, environment: &mut Environment) -> Arc<Signed<LinkReport>> {
        self.update_own_report(environment);
        self.reports[&environment.node].signed.clone()
    }

    /// Stores a report that has arrived in an envelope, if it is valid and newer than the held one.
    pub fn insert_report(&mut self, environment: &mut Environment, signed: &Arc<Signed<LinkReport>>) {
        let LinkReport { node, version, .. } = signed.content;
        if self.reports.get(&node).is_none_or(|held| held.signed.content.version < version)
            && environment.verify_value(signed)
        {
            self.store_report(environment, signed.clone(), 0);
        }
    }

    pub fn has_poor_links(&self) -> bool {
        !self.poor_links.is_empty()
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.degraded.contains_key(&node)
    }

    /// Returns whether a path without a failed link leads to `node`.
    pub fn is_reachable(&self, environment: &Environment, node: NodeId) -> bool {
        let compute_unreachable = || {
            let mesh = &environment.mesh;
            let is_reached =
                find_component(mesh, environment.node, |_, link_index| !self.is_failed(link_index));
            mesh.get_nodes().filter(|node| !is_reached[node.to_index()]).collect()
        };
        self.failed_links.is_empty() || !self.unreachable.get_or_init(compute_unreachable).contains(node)
    }

    /// Moves the `members` that are far from the first one to the end, if failed links have put any of them there. They keep their
    /// order, so a short detour does not come after a member that the plan has far away.
    pub fn sort_detoured_last(&self, mesh: &Mesh, members: &mut [NodeId]) {
        let Some(&first) = members.first().filter(|_| !self.failed_links.is_empty()) else { return };
        let working = list_near_nodes(mesh, first, |link_index| !self.is_failed(link_index));
        if !members.iter().all(|member| working.contains(member)) {
            let planned = list_near_nodes(mesh, first, |_| true);
            if members.iter().any(|member| planned.contains(member) && !working.contains(member)) {
                members.sort_by_key(|member| !working.contains(member));
            }
        }
    }

    /// Returns the failed links that separate the unreachable `target` from this device.
    pub fn list_cut_links(&self, environment: &Environment, target: NodeId) -> Vec<u32> {
        let mut links = Vec::new();
        find_component(&environment.mesh, target, |node, link_index| {
            let is_reachable = self.is_reachable(environment, node);
            links.extend(is_reachable.then_some(link_index));
            !is_reachable
        });
        links
    }

    fn index_links(&mut self, environment: &Environment) {
        // Only corrupt firmware reaches the highest version. That report is void, since no repaired device can withdraw it.
        let others = self
            .reports
            .iter()
            .filter(|(node, held)| **node != environment.node && held.signed.content.version < u64::MAX);
        let degraded = find_degraded_devices(
            &environment.mesh,
            others.clone().map(|(_, held)| held).chain(self.reports.get(&environment.node)),
        );
        self.revision += u64::from(!degraded.keys().eq(self.degraded.keys()));
        self.degraded = degraded;
        let masks = others.map(|(node, held)| (*node, held.signed.content.failed));
        let list_links = |(node, mask): (NodeId, u64)| {
            let neighbors = environment.mesh.get_peers(node).iter().enumerate();
            neighbors
                .filter(move |(index, _)| mask >> index & 1 == 1)
                .map(|(_, neighbor)| neighbor.link_index)
        };
        let all_masks = masks.clone().chain([(environment.node, self.own_failed)]);
        let poor_links = all_masks
            .flat_map(|(node, mask)| list_links((node, mask >> LinkReport::POOR_LINK_SHIFT)))
            .collect();
        self.revision += u64::from(poor_links != self.poor_links);
        self.poor_links = poor_links;
        let reported = masks.flat_map(list_links).filter(|link| !self.crossed_links.contains_key(link));
        let failed_links = reported.chain(list_links((environment.node, self.own_failed))).collect();
        if failed_links != self.failed_links {
            if !self.failed_links.is_subset(&failed_links) {
                self.recovery_time = environment.now;
            }
            (self.failed_links, self.unreachable) = (failed_links, OnceCell::new());
            self.failed_bits = vec![0; self.failed_links.last().map_or(0, |link| *link as usize / 64 + 1)];
            self.failed_links
                .iter()
                .for_each(|link| self.failed_bits[*link as usize / 64] |= 1 << (link % 64));
            self.revision += 1;
        }
    }

    /// Stores a newer report, and sends it to the neighbors that need it and are not in `skipped`.
    fn store_report(&mut self, environment: &mut Environment, signed: Arc<Signed<LinkReport>>, skipped: u16) {
        let held = self.reports.get(&signed.content.node);
        let (subscribers, earlier) = match held {
            Some(held) if environment.mesh.has_collecting_sites() => {
                held.partition_holders(signed.content.failed)
            }
            _ => (held.map_or(0, |held| held.subscribers), Holders::default()),
        };
        for index in (0..u16::BITS as usize).filter(|index| (subscribers & !skipped) >> index & 1 == 1) {
            environment.outbox.push_back((index, Message::LinkReport(signed.clone(), Vec::new())));
        }
        // After an outage every device holds most reports, and would get each later version of them for ever.
        let subscribers = if signed.content.failed == 0 { 0 } else { subscribers };
        let expiry = environment.now + environment.mesh.get_policy().period * REPORT_LIFETIME_PERIODS;
        self.reports.insert(
            signed.content.node,
            HeldReport { signed, subscribers, earlier, expiry, next_refresh: environment.now },
        );
        if self.reports.len() > MAX_REPORT_COUNT
            && let Some((&oldest, _)) = self.reports.iter().min_by_key(|(_, held)| held.expiry)
        {
            self.reports.remove(&oldest);
        }
        self.index_links(environment);
    }

    /// Returns the devices whose failed links cut off `node` and a few others, if this device is not among those.
    fn find_enclosing_devices(&self, environment: &Environment, node: NodeId) -> Option<BTreeSet<NodeId>> {
        let (mut group, mut enclosing, mut stack) = (BTreeSet::from([node]), BTreeSet::new(), vec![node]);
        while let Some(node) = stack.pop() {
            (node != environment.node && group.len() <= MAX_DEAD_GROUP_SIZE).then_some(())?;
            for neighbor in environment.mesh.get_peers(node) {
                if self.is_failed(neighbor.link_index) {
                    enclosing.insert(neighbor.node);
                } else if group.insert(neighbor.node) {
                    stack.push(neighbor.node);
                }
            }
        }
        Some(&enclosing - &group)
    }

    /// If the report of `author` completes the evidence that a device is dead, or that a leader has lost two links, sends all of it to the neighbors that have
    /// sent that device something in this cycle. A mesh without collecting sites also has the airtime to tell those that hold a part.
    /// A report stops at a neighbor that has it, so other traffic
    /// can keep it from the source that needs it.
    fn share_evidence(&mut self, environment: &mut Environment, author: NodeId) {
        let mesh = environment.mesh.clone();
        for neighbor in mesh.get_peers(author) {
            let enclosing = self.is_failed(neighbor.link_index).then(|| {
                let proof =
                    self.degraded.get(&neighbor.node).map(|authors| authors.iter().copied().collect());
                self.find_enclosing_devices(environment, neighbor.node).or(proof)
            });
            let enclosing = enclosing.flatten().unwrap_or_default();
            let held = enclosing.iter().filter_map(|node| self.reports.get(node));
            let senders = self.senders.get(&neighbor.node).copied().unwrap_or(0);
            let subscribers = held
                .filter(|_| !mesh.has_collecting_sites())
                .fold(senders, |mask, held| mask | held.subscribers);
            for index in (0..u16::BITS as u8).filter(|index| subscribers >> index & 1 == 1) {
                enclosing.iter().for_each(|node| self.pass_report_back(environment, *node, &[index]));
            }
        }
    }

    /// Notes that the neighbor at `index` has sent an envelope with `route`, so that the death of a target is reported to it.
    pub fn record_sender(&mut self, environment: &Environment, index: usize, route: &crate::topology::Route) {
        let cycle = environment.get_cycle_position().cycle;
        if core::mem::replace(&mut self.sender_cycle, cycle) != cycle || self.senders.len() > MAX_TARGET_COUNT
        {
            self.senders.clear();
        }
        route
            .list_targets()
            .into_iter()
            .for_each(|target| *self.senders.entry(target).or_default() |= 1 << index);
    }

    /// Signs this device's report, and shares any evidence that it completes.
    pub fn publish_own_report(&mut self, environment: &mut Environment) {
        self.update_own_report(environment);
        self.share_evidence(environment, environment.node);
    }

    /// Returns whether this device's report names failed links and is about to expire at its holders.
    fn poll_renewal(&self, environment: &mut Environment) -> bool {
        let lead = environment.mesh.get_policy().period * RENEWAL_LEAD_PERIODS;
        self.reports.get(&environment.node).filter(|held| held.signed.content.failed != 0).is_some_and(
            |held| {
                environment.poll_deadline(
                    Timer::LinkReportRenewal,
                    environment.now + (held.expiry - environment.now).saturating_sub(lead),
                )
            },
        )
    }

    /// Signs this device's report, unless the held one is current.
    fn update_own_report(&mut self, environment: &mut Environment) {
        let held = self.reports.get(&environment.node).map(|held| &held.signed.content);
        if held.is_none_or(|held| held.failed != self.own_failed) || self.poll_renewal(environment) {
            let next_version = held.map_or(0, |held| held.version.saturating_add(1));
            let version = next_version.max(environment.get_wall_clock().as_secs());
            let report = environment.sign_value(LinkReport {
                node: environment.node,
                version,
                failed: self.own_failed,
            });
            self.store_report(environment, Arc::new(report), 0);
            self.next_update = environment.now + environment.timing.get_local_timeout();
        }
    }

    /// Applies the current state of this device's links, and drops the expired reports.
    pub fn advance_reports(&mut self, environment: &mut Environment, [failed, degraded, poor]: [u16; 3]) {
        let own_failed = u64::from(poor) << LinkReport::POOR_LINK_SHIFT
            | u64::from(degraded) << u16::BITS
            | u64::from(failed);
        let (now, report_count) = (environment.now, self.reports.len() + self.crossed_links.len());
        self.crossed_links.retain(|_, end| !environment.poll_deadline(Timer::CrossedLinkExpiry, *end));
        self.reports.retain(|node, held| held.expiry > now || *node == environment.node);
        if core::mem::replace(&mut self.own_failed, own_failed) != own_failed
            || self.reports.len() + self.crossed_links.len() != report_count
        {
            self.index_links(environment);
        }
        let reported =
            self.reports.get(&environment.node).map_or(failed.into(), |held| held.signed.content.failed);
        if reported & !own_failed != 0
            || (reported != own_failed
                && environment.poll_deadline(Timer::LinkReportRateLimit, self.next_update))
            || self.poll_renewal(environment)
        {
            self.update_own_report(environment);
        }
        // A degraded device gathers its neighbors' reports, and returns the proof to each. A corrupt one would take its links for
        // failed, and keep the record that proves its fault.
        for index in 0..environment.mesh.get_peers(environment.node).len() as u8 {
            if (degraded & !failed) >> index & 1 == 1 {
                self.pass_report_back(environment, environment.node, &[index]);
            }
            self.report_degraded(environment, environment.node, &[index]);
        }
    }

    /// Tells the devices along `trail` that `node` is degraded, if it is.
    pub fn report_degraded(&mut self, environment: &mut Environment, node: NodeId, trail: &[u8]) {
        for author in self.degraded.get(&node).cloned().unwrap_or_default() {
            self.pass_report_back(environment, author, trail);
        }
    }

    /// Sends the report of `node` one hop back along `trail`, unless that neighbor has it.
    fn pass_report_back(&mut self, environment: &mut Environment, node: NodeId, trail: &[u8]) {
        let neighbor_count = environment.mesh.get_peers(environment.node).len();
        if let (Some(held), Some((&index, rest))) = (self.reports.get_mut(&node), trail.split_last())
            && usize::from(index) < neighbor_count
            && held.subscribers >> index & 1 == 0
        {
            held.subscribers |= 1 << index;
            environment
                .outbox
                .push_back((index.into(), Message::LinkReport(held.signed.clone(), rest.into())));
        }
    }

    /// Tells the devices along `trail` of a failed or poor link.
    pub fn report_link(&mut self, environment: &mut Environment, link_index: u32, trail: &[u8]) {
        for node in environment.mesh.get_manifest().get_link(link_index).nodes {
            if node == environment.node && !trail.is_empty() {
                self.update_own_report(environment);
            }
            self.pass_report_back(environment, node, trail);
            self.share_evidence(environment, node);
        }
    }

    /// Returns each report that `trail` contradicts toward its author. A newer version then comes back on that path,
    /// even if the relay that brought the held one has died. Meanwhile the link counts as working, so that replies pass.
    /// The proof of a degraded device on `trail` returns toward that device, which holds any newer version.
    /// It does so once in a round's timeout, since that device may relay every envelope.
    pub fn refresh_reports(&mut self, environment: &mut Environment, trail: &[u8]) {
        let Some(sender_index) =
            trail.last().filter(|_| !self.failed_links.is_empty() || !self.degraded.is_empty())
        else {
            return;
        };
        let path =
            crate::topology::decode_trail(&environment.mesh, environment.node, trail).unwrap_or_default();
        let authors = path.iter().skip(1).filter_map(|node| self.degraded.get(node)).flatten();
        for author in Vec::from_iter(authors.copied().filter(|author| *author != environment.node)) {
            if let Some(held) =
                self.reports.get_mut(&author).filter(|held| held.next_refresh <= environment.now)
            {
                held.subscribers &= !(1 << sender_index);
                held.next_refresh = environment.now + environment.timing.get_round_timeout();
                self.pass_report_back(environment, author, trail);
            }
        }
        for [node, peer] in path.windows(2).flat_map(|ends| [[ends[0], ends[1]], [ends[1], ends[0]]]) {
            if let Some(held) = self.reports.get_mut(&node).filter(|_| node != environment.node)
                && let Some(index) = environment.mesh.find_neighbor_index(node, peer)
                && held.signed.content.failed >> index & 1 == 1
            {
                held.subscribers &= !(1 << sender_index);
                self.pass_report_back(environment, node, trail);
                let (link, end) = (
                    environment.mesh.get_peers(node)[index].link_index,
                    environment.now + environment.timing.get_local_timeout(),
                );
                environment.poll_deadline(Timer::CrossedLinkExpiry, end);
                self.crossed_links.insert(link, end);
                self.index_links(environment);
            }
        }
    }

    /// Handles a report from the neighbor at `index`, and returns whether an honest device could have sent it.
    pub fn handle_report(
        &mut self,
        environment: &mut Environment,
        index: usize,
        signed: Arc<Signed<LinkReport>>,
        trail: &[u8],
    ) -> bool {
        let LinkReport { node, version, .. } = signed.content;
        match self.reports.get(&node).map(|held| &held.signed) {
            Some(held) if held.content.version == version => {}
            Some(held) if held.content.version > version => {
                environment.outbox.push_back((index, Message::LinkReport(held.clone(), Vec::new())));
            }
            _ if environment.verify_value(&signed) => self.store_report(environment, signed, 1 << index),
            _ => return false,
        }
        self.reports.entry(node).and_modify(|held| held.subscribers |= 1 << index);
        self.pass_report_back(environment, node, trail);
        if environment.mesh.has_node(node) {
            self.share_evidence(environment, node);
        }
        true
    }

    /// Restores the subscriptions of the neighbor at `index`, which may have restarted.
    pub fn handle_connection(&self, environment: &mut Environment, index: usize) {
        let shared = self
            .reports
            .values()
            .filter(|held| (held.subscribers | held.earlier.neighbor_mask) >> index & 1 == 1);
        for held in shared.filter(|held| held.signed.content.failed != 0) {
            environment.outbox.push_back((index, Message::LinkReport(held.signed.clone(), Vec::new())));
        }
    }
}

/// Returns the devices that enough of `reports` name as degraded, each with that many authors.
fn find_degraded_devices<'a>(
    mesh: &Mesh,
    reports: impl Iterator<Item = &'a HeldReport>,
) -> BTreeMap<NodeId, Vec<NodeId>> {
    let mut devices = BTreeMap::<_, Vec<_>>::new();
    for report in reports.map(|held| &held.signed.content) {
        let neighbors = mesh.get_neighbors(report.node).iter().enumerate();
        for (_, neighbor) in neighbors.filter(|(index, _)| report.is_degraded(*index)) {
            devices.entry(neighbor.node).or_default().push(report.node);
        }
    }
    devices.retain(|node, authors| {
        authors.truncate(DEGRADED_REPORT_COUNT);
        authors.len() == DEGRADED_REPORT_COUNT.min(mesh.get_neighbors(*node).len())
    });
    devices
}

/// Returns the devices within [`MAX_NEAR_HOP_COUNT`] hops of `source` over the links for which `is_usable` holds.
fn list_near_nodes(mesh: &Mesh, source: NodeId, is_usable: impl Fn(u32) -> bool) -> Vec<NodeId> {
    let (mut nodes, mut start) = (vec![source], 0);
    for _ in 0..MAX_NEAR_HOP_COUNT {
        for index in core::mem::replace(&mut start, nodes.len())..nodes.len() {
            for neighbor in mesh.get_neighbors(nodes[index]) {
                if is_usable(neighbor.link_index) && !nodes.contains(&neighbor.node) {
                    nodes.push(neighbor.node);
                }
            }
        }
    }
    nodes
}

/// Returns which devices a search from `source` reaches. `can_enter` takes a device and the link that leads to it.
fn find_component(mesh: &Mesh, source: NodeId, mut can_enter: impl FnMut(NodeId, u32) -> bool) -> Vec<bool> {
    let (mut is_reached, mut stack) = (vec![false; mesh.get_node_count()], vec![source]);
    is_reached[source.to_index()] = true;
    while let Some(node) = stack.pop() {
        for neighbor in mesh.get_peers(node) {
            if !is_reached[neighbor.node.to_index()] && can_enter(neighbor.node, neighbor.link_index) {
                is_reached[neighbor.node.to_index()] = true;
                stack.push(neighbor.node);
            }
        }
    }
    is_reached
}
