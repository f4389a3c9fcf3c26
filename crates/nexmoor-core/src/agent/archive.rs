//! The agent's calls for an observer that records binding rounds.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Agent;
use crate::archive::{ArchiveWrite, PartStatus, StoredArchive};
use crate::health::{DeviceHealth, HealthReport};
use crate::manifest::SignedManifest;
use crate::protocol::Protocol;
use crate::time::Duration;
use crate::wire::PartKey;
use crate::{Instant, NodeId};

/// The configurations whose sites an observer asks for a cycle.
const MAX_HOLDER_CONFIGURATION_COUNT: usize = 8;

impl Agent {
    /// Returns the size of the past rounds that this device keeps as a site member.
    pub fn count_archive_bytes(&self) -> usize {
        self.protocol.archive.count_bytes()
    }

    /// Adds what earlier boots have made durable of [`Self::poll_archive_write`]. A driver calls it once after the start.
    pub fn restore_archive(&mut self, now: Instant, stored: StoredArchive) {
        self.protocol.runtime.environment.now = now;
        self.protocol.archive.restore_archive(&self.protocol.runtime.environment, stored);
    }

    /// Returns the next change of the archive. Changes merge until they are polled, so a driver with a slow disk may wait.
    /// A call states that the previous [`ArchiveWrite::Log`] is durable, and may advance [`Self::poll_timeout`].
    pub fn poll_archive_write(&mut self) -> Option<ArchiveWrite> {
        let Protocol { archive, runtime, .. } = &mut self.protocol;
        let write = archive.poll_write(&runtime.environment, runtime.store.modify_accounts());
        if self.protocol.archive.replica.has_due_acknowledgments() {
            self.protocol.runtime.environment.request_pass();
        }
        write
    }

    /// Returns a cycle whose [`ArchiveWrite::OldRound`] the driver passes to [`Self::handle_old_round`] before it polls again. A
    /// read must not wait for an append to a log, which never ends on a full disk.
    pub fn poll_archive_read(&self) -> Option<u64> {
        self.protocol.archive.poll_read()
    }

    /// Takes the content of the file that [`Self::poll_archive_read`] has named, as far as it could be read.
    pub fn handle_old_round(&mut self, now: Instant, cycle: u64, bytes: Vec<u8>) {
        let Protocol { archive, runtime, health, .. } = &mut self.protocol;
        runtime.environment.now = now;
        archive.handle_old_round(runtime, health, cycle, bytes);
    }

    /// Returns the site members of this device's region in the latest configurations, newest first and with repetitions.
    pub fn list_archive_holders(&self) -> Vec<NodeId> {
        let (mesh, region) = (self.get_mesh(), self.get_mesh().get_node_region(self.get_node()));
        let configurations = self.protocol.runtime.get_chain().list_configurations(mesh);
        let mut sites =
            Vec::from_iter(configurations.map(|(_, configuration)| configuration.get_sites(mesh, region)));
        sites.dedup();
        sites.iter().take(MAX_HOLDER_CONFIGURATION_COUNT).flat_map(|sites| sites.list_members()).collect()
    }

    /// Fetches a part from the archive of `holder`, for as long as this is called at least every few seconds.
    pub fn poll_archive_part(&mut self, now: Instant, holder: NodeId, key: PartKey) -> PartStatus {
        if !self.get_mesh().has_node(holder) {
            return PartStatus::Unavailable;
        }
        if holder == self.get_node() && key.region == Some(PartKey::MANIFEST_REGION) {
            let manifest = self.protocol.archive.find_manifest(key.cycle);
            return manifest.map_or(PartStatus::Unavailable, |manifest| {
                PartStatus::Complete(manifest.get_bytes().into())
            });
        }
        if holder == self.get_node() {
            self.protocol.runtime.environment.now = now;
            let Protocol { archive, runtime, health, .. } = &mut self.protocol;
            if archive.request_read(key) {
                return PartStatus::Pending;
            }
            let part = archive.find_part(runtime, health, key);
            return part.map_or(PartStatus::Unavailable, |bytes| PartStatus::Complete(bytes.into()));
        }
        self.run_protocol(now, |agent| {
            agent.protocol.downloads.poll_part(&mut agent.protocol.runtime, holder, key)
        })
    }

    /// Sets the driver's part of this device's health reports. It carries over to the next manifest.
    pub fn set_device_health(&mut self, device: DeviceHealth) {
        self.protocol.health.set_device_health(device);
    }

    /// Returns what this device would report now.
    pub fn build_health_report(&self) -> HealthReport {
        self.protocol.health.build_report(&self.protocol.runtime.environment)
    }

    /// Returns the members of each region's first site, which hold the health reports of that region.
    pub fn list_health_holders(&self) -> Vec<Vec<NodeId>> {
        let configuration = self.protocol.runtime.get_configuration();
        configuration.regions.iter().filter_map(|sites| Some(sites.0.first()?.members.to_vec())).collect()
    }

    /// Returns the Unix time that the schedule follows.
    pub fn get_mesh_time(&self, now: Instant) -> Duration {
        let environment = &self.protocol.runtime.environment;
        environment.get_mesh_time() + (now - environment.now)
    }

    /// Returns the current cycle if its binding round is complete at this device, and otherwise the previous one.
    pub fn get_finished_cycle(&self, now: Instant) -> u64 {
        let (cycle, _) = self.get_mesh().get_policy().locate_cycle(self.get_mesh_time(now));
        let complete_cycle = self.protocol.participant.outcomes.find_complete_cycle(&self.protocol.runtime);
        cycle.saturating_sub((complete_cycle != Some(cycle)).into())
    }

    /// Returns the cycle of the latest binding round that this device's latest outcome names.
    pub fn get_latest_binding_cycle(&self) -> Option<u64> {
        self.protocol.participant.outcomes.get_latest()?.evaluator.header.get_latest_binding_cycle()
    }

    /// Returns whether the stored manifest retires or replaces this device.
    pub fn is_retiring(&self) -> bool {
        self.protocol.deliveries.is_retiring
    }

    /// Returns the archived manifests that this device ran before the present one.
    pub fn list_former_manifests(&self) -> impl Iterator<Item = &Arc<SignedManifest>> {
        self.protocol.archive.list_former_manifests()
    }

    /// Returns whether this device knows a decision under the running manifest.
    pub fn is_manifest_decided(&self) -> bool {
        !self.protocol.runtime.is_awaiting_log_migration()
    }

    /// Returns the signed form of the running manifest.
    pub fn get_signed_manifest(&self) -> &Arc<SignedManifest> {
        self.distribution.get_running_manifest()
    }
}
