//! A validated manifest with the indexes that the protocol needs.
//!
//! Every id inside a [`Mesh`] is in range. Ids from the network must pass `has_node` or `has_zone` first.

use alloc::format;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use super::extent::Extent;
use super::flood_order::FloodOrder;
use super::{Link, MAX_NEIGHBOR_COUNT, MAX_SITE_SIZE, Manifest, ManifestError, Policy, Radio, Zone};
use crate::crypto::{Digest, PublicKey};
use crate::time::Duration;
use crate::{NodeId, Round, ZoneId};

/// The size of a typical certified aggregate, for which routes are optimized.
const TYPICAL_MESSAGE_BYTES: u32 = 320;
/// What the link layer adds to each fragment.
const LINK_OVERHEAD_BYTES: u32 = 24;
/// Each manifest version numbers its rounds in a range of this size, so no answer mixes two manifests.
const ROUNDS_PER_MANIFEST: u64 = 1_000_000_000;
/// Larger meshes have so many planned sites that a quorum rarely lacks one, and their outages would pay for
/// the traffic to spare sites.
const MAX_SPARE_SITE_NODE_COUNT: usize = 64;

/// One end of a link, seen from the other.
#[derive(Clone, Copy, Debug)]
pub struct Neighbor {
    /// The device at that end.
    pub node: NodeId,
    /// The link's index in [`Manifest::links`].
    pub link_index: u32,
    /// The expected time to deliver a typical message, retransmissions included. At least 1.
    pub cost_us: u32,
}

#[derive(Clone, Debug, Default)]
struct ZoneIndex {
    parent: Option<ZoneId>,
    /// The zone's devices in `Mesh::nodes_by_zone`.
    positions: Range<u32>,
}

/// A validated manifest with neighbor and zone indexes.
#[derive(Debug)]
pub struct Mesh {
    manifest: Manifest,
    digest: Digest,
    neighbor_offsets: Vec<u32>,
    neighbors: Vec<Neighbor>,
    zones: Vec<ZoneIndex>,
    nodes_by_zone: Vec<NodeId>,
    cells: Vec<ZoneId>,
    /// The spare site around each device. Empty above `MAX_SPARE_SITE_NODE_COUNT` devices.
    spare_sites: Vec<Vec<NodeId>>,
    extent: Extent,
    flood_order: FloodOrder,
}

impl Radio {
    /// Returns the time to transmit `byte_count` bytes, with the overhead of every frame that they need.
    pub fn get_airtime(&self, byte_count: u32) -> Duration {
        let frame_count = byte_count.div_ceil(u32::from(self.max_frame_bytes.max(1)));
        let bit_count =
            8 * (u64::from(byte_count) + u64::from(frame_count) * u64::from(self.frame_overhead_bytes));
        Duration::from_micros(
            self.bits_per_second.map_or(0, |rate| bit_count * 1_000_000 / u64::from(rate.max(1))),
        )
    }

    /// Returns the expected time to deliver a typical message over `link`, in microseconds.
    pub fn estimate_link_cost_us(&self, link: &Link) -> u32 {
        let payload_bytes = u32::from(self.max_frame_bytes).saturating_sub(LINK_OVERHEAD_BYTES).max(1);
        let frame_count = TYPICAL_MESSAGE_BYTES.div_ceil(payload_bytes);
        let byte_count = TYPICAL_MESSAGE_BYTES + (frame_count - 1) * LINK_OVERHEAD_BYTES;
        let airtime_us = self.get_airtime(byte_count).as_micros() as f64;
        let (delay_us, loss) = (f64::from(link.delay_ms) * 1e3, f64::from(link.loss).clamp(0.0, 0.95));
        // A message waits for its unluckiest frame: this sums the chances that it needs a further try.
        let chances = (1..20)
            .map(|tries| 1.0 - libm::pow(1.0 - libm::pow(loss, f64::from(tries)), f64::from(frame_count)));
        let retry_count = if frame_count == 1 { loss / (1.0 - loss) } else { chances.sum() };
        ((airtime_us / (1.0 - loss) + delay_us * (1.0 + retry_count)) as u32).max(200)
    }
}

fn require(condition: bool, describe: impl FnOnce() -> alloc::string::String) -> Result<(), ManifestError> {
    if condition { Ok(()) } else { Err(ManifestError::Invalid(describe())) }
}

impl Mesh {
    /// Validates and indexes `manifest`.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        let mut mesh = Self {
            digest: Digest::compute("mesh", &manifest),
            neighbor_offsets: Vec::new(),
            neighbors: Vec::new(),
            zones: vec![ZoneIndex::default(); manifest.zones.len()],
            nodes_by_zone: Vec::new(),
            extent: Extent::default(),
            flood_order: FloodOrder::default(),
            cells: vec![ZoneId::ROOT; manifest.devices.len()],
            spare_sites: Vec::new(),
            manifest,
        };
        mesh.validate_workflow()?;
        mesh.index_links()?;
        mesh.index_zones()?;
        if mesh.get_node_count() <= MAX_SPARE_SITE_NODE_COUNT {
            mesh.spare_sites = mesh.get_nodes().map(|hub| mesh.list_nearest_nodes(hub)).collect();
        }
        (mesh.extent, mesh.flood_order) = (Extent::from_mesh(&mesh), FloodOrder::from_mesh(&mesh));
        Ok(mesh)
    }

    fn validate_workflow(&self) -> Result<(), ManifestError> {
        let Manifest { version, workflow, .. } = &self.manifest;
        let Policy { period, input_window, quorum, tolerance, witness_count, .. } = workflow.policy;
        require(*version >= 1, || "version must be at least 1".into())?;
        require(period >= Duration::from_secs(1) && input_window < period, || {
            format!("period {period:?} must be at least 1s and longer than input_window {input_window:?}")
        })?;
        require((2.0 / 3.0..=1.0).contains(&quorum), || format!("quorum {quorum} must be from 2/3 to 1"))?;
        require(tolerance > 0.0 && tolerance <= 1e-6, || {
            format!("tolerance {tolerance} must be in (0, 1e-6]")
        })?;
        require((2..=MAX_SITE_SIZE).contains(&usize::from(witness_count)), || {
            format!("witness_count {witness_count} must be from 2 to {MAX_SITE_SIZE}")
        })?;
        for field in &workflow.inputs {
            require(
                field.at_most_field.is_none_or(|index| usize::from(index) < workflow.inputs.len()),
                || format!("input {} refers to an unknown field", field.name),
            )?;
        }
        workflow.stages.iter().enumerate().try_for_each(|(index, stage)| {
            require(stage.upstream.iter().all(|upstream| usize::from(*upstream) < index), || {
                format!("stage {} precedes one of its upstream stages", stage.name)
            })
        })
    }

    /// Fills the lists in place, since an allocator rarely returns temporary lists to the operating system.
    fn index_links(&mut self) -> Result<(), ManifestError> {
        let Manifest { links, devices, radio, .. } = &self.manifest;
        // Each offset is first the end of its list, and moves to the start as the list is filled.
        let mut offsets = vec![0_u32; devices.len() + 1];
        for (link_index, Link { nodes: [first, second], .. }) in links.iter().enumerate() {
            require(self.has_node(*first) && self.has_node(*second) && first != second, || {
                format!("link {link_index} does not join two devices")
            })?;
            [first, second].into_iter().for_each(|node| offsets[node.to_index()] += 1);
        }
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut neighbors = vec![Neighbor { node: NodeId(0), link_index: 0, cost_us: 0 }; 2 * links.len()];
        for (link_index, link) in (0..).zip(links) {
            let ([first, second], cost_us) = (link.nodes, radio.estimate_link_cost_us(link));
            for (owner, node) in [(first, second), (second, first)] {
                offsets[owner.to_index()] -= 1;
                neighbors[offsets[owner.to_index()] as usize] = Neighbor { node, link_index, cost_us };
            }
        }
        for (range, device) in offsets.windows(2).zip(devices) {
            let list = &mut neighbors[range[0] as usize..range[1] as usize];
            list.sort_unstable_by_key(|neighbor| neighbor.node);
            require(list.len() <= MAX_NEIGHBOR_COUNT && list.is_sorted_by(|a, b| a.node < b.node), || {
                format!(
                    "device {} has a duplicate link or more than {MAX_NEIGHBOR_COUNT} neighbors",
                    device.name
                )
            })?;
        }
        (self.neighbor_offsets, self.neighbors) = (offsets, neighbors);
        Ok(())
    }

    fn index_zones(&mut self) -> Result<(), ManifestError> {
        let zones = &self.manifest.zones;
        require(!zones.is_empty(), || "there is no zone".into())?;
        let mut visited_count = 0;
        let mut stack = vec![ZoneId::ROOT];
        while let Some(id) = stack.pop() {
            let Zone { children, members, site } = &zones[id.to_index()];
            let is_valid = children.is_empty() != members.is_empty()
                && members.is_sorted()
                && (1..=MAX_SITE_SIZE).contains(&site.len())
                && members.iter().chain(site).all(|node| self.has_node(*node));
            require(is_valid, || format!("zone {} has invalid children, members or witnesses", id.0))?;
            for child in children.iter().rev() {
                let index = self.zones.get_mut(child.to_index()).filter(|_| *child > id);
                require(index.is_some_and(|index| index.parent.replace(id).is_none()), || {
                    format!("zone {} must have one parent that precedes it", child.0)
                })?;
                stack.push(*child);
            }
            let start = self.nodes_by_zone.len() as u32;
            self.zones[id.to_index()].positions = start..start + members.len() as u32;
            self.nodes_by_zone.extend(members);
            members.iter().for_each(|member| self.cells[member.to_index()] = id);
            visited_count += 1;
        }
        for (index, zone) in zones.iter().enumerate().rev() {
            if let Some(last) = zone.children.last().and_then(|child| self.zones.get(child.to_index())) {
                self.zones[index].positions.end = last.positions.end;
            }
        }
        let mut nodes = self.nodes_by_zone.clone();
        nodes.sort_unstable();
        require(visited_count == zones.len() && nodes.into_iter().eq(self.get_nodes()), || {
            "the zones must form one tree that holds every device once".into()
        })
    }

    /// Returns the `MAX_SITE_SIZE` devices that are the fewest hops from `hub`, starting with `hub`.
    fn list_nearest_nodes(&self, hub: NodeId) -> Vec<NodeId> {
        let mut nodes = vec![hub];
        for index in 0..MAX_SITE_SIZE {
            for neighbor in nodes.get(index).map_or(&[][..], |node| self.get_neighbors(*node)) {
                if nodes.len() < MAX_SITE_SIZE && !nodes.contains(&neighbor.node) {
                    nodes.push(neighbor.node);
                }
            }
        }
        nodes
    }

    /// Returns the manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the manifest, dropping the indexes.
    pub fn into_manifest(self) -> Manifest {
        self.manifest
    }

    /// Returns the hash of the manifest.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn get_extent(&self) -> Extent {
        self.extent
    }

    pub(crate) fn get_flood_order(&self) -> &FloodOrder {
        &self.flood_order
    }

    /// Returns the workflow's policy.
    pub fn get_policy(&self) -> &Policy {
        &self.manifest.workflow.policy
    }

    /// Returns the round number that stands for "no round yet" under this manifest.
    pub fn get_base_round(&self) -> Round {
        Round(u64::from(self.manifest.version - 1) * ROUNDS_PER_MANIFEST)
    }

    /// Returns the number of devices.
    pub fn get_node_count(&self) -> usize {
        self.manifest.devices.len()
    }

    /// Returns all devices, ascending.
    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.get_node_count() as u32).map(NodeId)
    }

    /// Returns the device with `signing_key`. Keys identify a device across manifests.
    pub fn find_node(&self, signing_key: &PublicKey) -> Option<NodeId> {
        self.get_nodes().find(|node| self.manifest.devices[node.to_index()].signing_key == *signing_key)
    }

    /// Returns whether `node` is in range.
    pub fn has_node(&self, node: NodeId) -> bool {
        node.to_index() < self.get_node_count()
    }

    /// Returns whether `zone` is in range.
    pub fn has_zone(&self, zone: ZoneId) -> bool {
        zone.to_index() < self.zones.len()
    }

    /// Returns the radio neighbors of `node`, ascending.
    pub fn get_neighbors(&self, node: NodeId) -> &[Neighbor] {
        let offsets = &self.neighbor_offsets[node.to_index()..];
        &self.neighbors[offsets[0] as usize..offsets[1] as usize]
    }

    /// Returns whether a link joins the two devices.
    pub fn are_neighbors(&self, first: NodeId, second: NodeId) -> bool {
        self.get_neighbors(first).iter().any(|neighbor| neighbor.node == second)
    }

    /// Returns a zone's children, members and site.
    pub fn get_zone(&self, zone: ZoneId) -> &Zone {
        &self.manifest.zones[zone.to_index()]
    }

    /// Returns the ids of all sites. A planned site has its zone's id. The ids after the last zone's belong to
    /// spare sites, and are valid only for `get_witnesses`.
    pub(crate) fn get_sites(&self) -> impl Iterator<Item = ZoneId> + use<> {
        (0..(self.zones.len() + self.spare_sites.len()) as u32).map(ZoneId)
    }

    /// Returns whether `site` is the id of a planned or spare site.
    pub(crate) fn has_site(&self, site: ZoneId) -> bool {
        site.to_index() < self.zones.len() + self.spare_sites.len()
    }

    /// Returns the id of the spare site around `hub`, if this mesh has spare sites.
    pub(crate) fn get_spare_site(&self, hub: NodeId) -> Option<ZoneId> {
        Some(ZoneId(self.zones.len() as u32 + hub.0)).filter(|site| self.has_site(*site))
    }

    /// Returns the witnesses of a planned or spare site.
    pub(crate) fn get_witnesses(&self, site: ZoneId) -> &[NodeId] {
        match site.to_index().checked_sub(self.zones.len()) {
            Some(spare_index) => &self.spare_sites[spare_index],
            None => &self.get_zone(site).site,
        }
    }

    /// Returns the parent of `zone`, or `None` for the root.
    pub fn get_parent(&self, zone: ZoneId) -> Option<ZoneId> {
        self.zones[zone.to_index()].parent
    }

    /// Returns `zone` and its ancestors, ending with the root.
    pub fn get_path_to_root(&self, zone: ZoneId) -> impl Iterator<Item = ZoneId> + '_ {
        core::iter::successors(Some(zone), |zone| self.get_parent(*zone))
    }

    /// Returns the region of `zone`: the largest zone above the cells that holds it and is within
    /// [`Policy::region_size`]. Its witnesses hold all its inputs and reduce it by themselves.
    pub fn get_region(&self, zone: ZoneId) -> Option<ZoneId> {
        let limit = self.manifest.workflow.get_region_limit();
        let within_limit =
            self.get_path_to_root(zone).take_while(|zone| self.get_zone_nodes(*zone).len() <= limit);
        within_limit.last().filter(|region| !self.get_zone(*region).children.is_empty())
    }

    /// Returns the cell that holds `node`.
    pub fn get_cell(&self, node: NodeId) -> ZoneId {
        self.cells[node.to_index()]
    }

    /// Returns all devices beneath `zone`, cell by cell.
    pub fn get_zone_nodes(&self, zone: ZoneId) -> &[NodeId] {
        let positions = &self.zones[zone.to_index()].positions;
        &self.nodes_by_zone[positions.start as usize..positions.end as usize]
    }

    /// Returns the cells beneath `zone`, in the order of [`Self::get_zone_nodes`].
    pub fn get_zone_cells(&self, zone: ZoneId) -> impl Iterator<Item = ZoneId> + '_ {
        let cells = self.get_zone_nodes(zone).chunk_by(|a, b| self.get_cell(*a) == self.get_cell(*b));
        cells.map(|members| self.get_cell(members[0]))
    }

    /// Returns whether `node` is beneath `zone`.
    pub fn is_in_zone(&self, node: NodeId, zone: ZoneId) -> bool {
        let cell_start = self.zones[self.get_cell(node).to_index()].positions.start;
        self.zones[zone.to_index()].positions.contains(&cell_start)
    }
}
