//! Every protocol timeout, in terms of the mesh's size and the measured time of one hop.
//!
//! Timeouts affect only speed and traffic, never the correctness of an answer.

use crate::manifest::Extent;
use crate::time::Duration;
use crate::{Mesh, NodeId, ZoneId};

/// Covers delays that do not scale with the radio: stalls, disk writes and process scheduling.
const SLACK: Duration = Duration::from_secs(1);
/// Lets an input that a client sent at the very end of the input window reach the scheduled round.
pub(crate) const WINDOW_GRACE: Duration = Duration::from_millis(100);
/// The first repetition that is flooded.
pub(crate) const FIRST_FLOOD_ATTEMPT: u8 = 3;
/// Hop times that one site takes to receive its inputs and exchange votes.
const SITE_HOPS: u32 = 4;
/// Hop times that the wait between two repetitions grows to.
const MAX_RETRY_HOPS: u32 = 300;
/// A link near the root may carry the cell results of a quarter of the mesh, at 8 B a device and with second copies.
const BRIDGE_BYTES_PER_DEVICE: u32 = 4;

/// The timeouts of one device.
pub(crate) struct Timing {
    extent: Extent,
    hop_time: Duration,
}

impl Timing {
    pub fn new(mesh: &Mesh) -> Self {
        Self { extent: mesh.get_extent(), hop_time: mesh.get_extent().hop_time }
    }

    /// Lengthens the hop time by how much slower than the manifest this device's links have proved to be.
    pub fn set_extra_delay(&mut self, extra_delay: Duration) {
        self.hop_time = self.extent.hop_time + extra_delay.min(10 * SLACK);
    }

    /// Returns the time of one hop outside a census.
    pub fn get_idle_hop_time(&self) -> Duration {
        self.hop_time.saturating_sub(self.extent.queueing)
    }

    pub fn get_hop_time(&self, hop_count: u32) -> Duration {
        self.hop_time.saturating_mul(hop_count)
    }

    /// Returns how long to wait for something that normally takes `hop_count` hops.
    pub fn get_timeout(&self, hop_count: u32) -> Duration {
        SLACK.saturating_add(self.get_hop_time(hop_count))
    }

    /// Returns the hops that a routed envelope may take, detours included.
    pub fn get_hop_budget(&self) -> u16 {
        u16::try_from(8 * self.extent.radius_hops + 32).unwrap_or(u16::MAX)
    }

    /// Returns a generous time for one sweep.
    pub fn get_sweep_time(&self) -> Duration {
        self.get_timeout(self.extent.radius_hops * 5 / 2 + SITE_HOPS * self.extent.level_count)
    }

    /// Returns how long after the start of a round the witnesses of `zone` certify an incomplete census.
    pub fn get_hold_off(&self, mesh: &Mesh, zone: ZoneId) -> Duration {
        let share = libm::sqrt(mesh.get_zone_nodes(zone).len() as f64 / mesh.get_node_count() as f64);
        let height = self.extent.level_count.saturating_sub(mesh.get_path_to_root(zone).count() as u32);
        let travel_hops = (2.0 * share * f64::from(self.extent.radius_hops)) as u32;
        self.get_timeout(20 + 3 * SITE_HOPS * height + travel_hops) + self.extent.list_time.mul_f64(share)
    }

    /// Returns the wait after the repetition `attempt` of an exchange over `hop_count` hops. It grows by half
    /// with each repetition, so that congestion drains and a long outage costs little energy.
    pub fn get_retry_interval(&self, hop_count: u32, attempt: u8) -> Duration {
        let first = self.get_timeout(10 + hop_count * 5 / 2);
        let grown = (2..attempt.min(12)).fold(first, |interval, _| interval * 3 / 2);
        grown.min(first.max(self.get_timeout(MAX_RETRY_HOPS)).max(SLACK * 10))
    }

    /// Returns how long the cells leave a sweep to the witnesses of their region.
    pub fn get_region_timeout(&self) -> Duration {
        self.get_timeout(20 + self.extent.radius_hops * 2) + self.extent.list_time
    }

    /// Returns how long a small sender waits for a sweep's root before it repeats its item. By then even an
    /// incomplete census has come back, and tells most senders that their items arrived.
    pub fn get_root_timeout(&self, mesh: &Mesh) -> Duration {
        self.get_hold_off(mesh, ZoneId::ROOT)
            + self.get_hop_time(self.extent.radius_hops * 5 / 4 + 10)
            + self.extent.list_time * 2
    }

    /// Returns how long after a root its details or cell results may still be on their way.
    pub fn get_detail_timeout(&self, mesh: &Mesh) -> Duration {
        let queued_bytes = mesh.get_node_count() as u32 * BRIDGE_BYTES_PER_DEVICE;
        self.get_timeout(8 + self.extent.radius_hops / 2)
            + mesh.get_manifest().radio.get_airtime(queued_bytes)
    }

    /// Returns how long after the start of a round senders wait for an outage to end, before they escalate without
    /// a census that has a quorum.
    pub fn get_outage_timeout(&self, mesh: &Mesh) -> Duration {
        // A mesh that is small enough for spare sites cannot congest itself, and needs them if it loses the root's.
        self.get_root_timeout(mesh) * if mesh.get_spare_site(NodeId(0)).is_some() { 1 } else { 2 }
    }

    /// Returns how long a round may go without a new root before it counts as stalled.
    pub fn get_stall_timeout(&self) -> Duration {
        self.get_sweep_time() * 5 / 2
            + self.extent.list_time * 2
            + self.get_retry_interval(self.extent.radius_hops / 4, 0) * 4
    }
}

/// Returns the hops beyond the shortest path that a flood may take at `attempt`, if that attempt floods.
pub(crate) fn get_flood_slack(attempt: u8) -> Option<u16> {
    match attempt {
        FIRST_FLOOD_ATTEMPT..=6 => Some(1 << attempt),
        8.. if attempt.is_multiple_of(4) => Some(u16::MAX),
        _ => None,
    }
}

/// Returns the attempt number after `attempt`. The numbers end in a cycle, so repetition never stops.
pub(crate) fn get_next_attempt(attempt: u8) -> u8 {
    if attempt >= 127 { 64 } else { attempt + 1 }
}
