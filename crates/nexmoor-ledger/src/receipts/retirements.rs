//! Distinguishes a device that failed from one that was retired before a recorder could ask it for its receipt.

use std::collections::BTreeSet;

use nexmoor_core::NodeId;
use nexmoor_core::archive::RETENTION_TIME;

use crate::{Ledger, LedgerError, LedgerManifest};

impl Ledger {
    /// Removes the devices from `silent_nodes` that may have been retired while they kept their receipts of `cycle`.
    /// No recorder can ask a retired device, so the lack of its receipt indicates no failure, unless it stayed absent.
    pub(crate) fn remove_retired_nodes(
        &mut self,
        manifest: &LedgerManifest,
        cycle: u64,
        silent_nodes: &mut BTreeSet<NodeId>,
    ) -> Result<(), LedgerError> {
        let query = "SELECT later.cycle FROM cycles AS own JOIN cycles AS later ON later.round > own.round
            WHERE own.cycle = ? ORDER BY min(later.start_unix_s - own.start_unix_s, ?) DESC, later.round LIMIT 1";
        // Invalid certificates are a failure of their own cycle alone.
        if !silent_nodes.is_empty()
            && let Some(later_cycle) =
                self.query_rows(query, (cycle, RETENTION_TIME.as_secs()), |row| row.get(0))?.pop()
            && let Ok((later, _)) = self.read_certificates(later_cycle)
        {
            let later_nodes = manifest.mesh.get_manifest().map_nodes(later.mesh.get_manifest());
            let retired_nodes =
                silent_nodes.extract_if(.., |node| later_nodes[node.to_index()].is_none()).collect();
            silent_nodes.extend(self.select_absent_nodes(manifest, (cycle, later_cycle), retired_nodes)?);
        }
        Ok(())
    }

    /// Returns those `nodes` of `manifest` that are certified absent in every stored round that has their key, and in at
    /// least one. It reads the rounds strictly between those of the two `cycles`.
    fn select_absent_nodes(
        &mut self,
        manifest: &LedgerManifest,
        cycles: (u64, u64),
        mut nodes: BTreeSet<NodeId>,
    ) -> Result<BTreeSet<NodeId>, LedgerError> {
        let query = "SELECT cycle FROM cycles WHERE round > (SELECT round FROM cycles WHERE cycle = ?)
            AND round < (SELECT round FROM cycles WHERE cycle = ?) ORDER BY round";
        let mut absent_nodes = BTreeSet::new();
        let mut later_cycles = self.query_rows(query, cycles, |row| row.get(0))?.into_iter();
        while !nodes.is_empty()
            && let Some(cycle) = later_cycles.next()
        {
            let Ok((later, certificates)) = self.read_certificates(cycle) else { continue };
            let Ok((round, _)) = later.verify_certificates(&certificates) else { continue };
            let later_nodes = manifest.mesh.get_manifest().map_nodes(later.mesh.get_manifest());
            nodes.retain(|node| {
                let Some(later_node) = later_nodes[node.to_index()] else { return false };
                let is_absent = round.absent.contains(later_node);
                match is_absent {
                    true => absent_nodes.insert(*node),
                    false => absent_nodes.remove(node),
                };
                is_absent
            });
        }
        Ok(absent_nodes)
    }
}
