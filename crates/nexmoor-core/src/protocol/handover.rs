//! What an agent inherits from the one that ran the previous manifest, beyond the stored state.
//!
//! Absences carry over, so a dead device does not cost another absence timeout. That is safe only if no device
//! that has returned meanwhile holds an acknowledged input. So while an update is under way a device acknowledges
//! only after two accepted censuses in a row have counted it, and inherited absences last one absence timeout, which
//! is the least time in which the old manifest can have an accepted census without their holder.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::Protocol;
use super::absence::Absence;
use super::recovery::LISTENING_HOPS;
use crate::wire::Certified;
use crate::{Instant, NodeId};

/// Hop times for which a device requests no round, once the switch has crossed the mesh. One that hears of a round
/// while it still waits for its neighbors' hellos may not sign a record for it, so the round would be repeated.
const HOLD_OFF_HOPS: u32 = 20;
/// A larger mesh waits for [`LISTENING_HOPS`] instead. Until then the census lists every device as rejoined, which
/// delays it by more than the wait.
const MAX_REJOINED_COUNT: usize = 500;

#[derive(Default)]
pub(crate) struct Handover {
    /// Whether this device knows of a newer manifest.
    pub is_superseded: bool,
    /// When this device may first request a round under this manifest.
    pub first_request_time: Instant,
    /// Whether every device has seen a census that counts this one.
    is_established: bool,
    /// When the inherited absences lapse, unless a census with a quorum replaces them first.
    inherited_until: Option<Instant>,
}

impl Handover {
    /// Returns whether a device on the newer manifest may take this one for absent.
    pub fn may_be_absent(&self) -> bool {
        self.is_superseded && !self.is_established
    }
}

impl Protocol {
    pub fn is_quiescent(&self) -> bool {
        self.store.is_idle()
            && self.submissions.is_idle()
            && self.parameters.is_idle()
            && self.environment.events.is_empty()
    }

    pub fn encode_state(&self) -> Vec<u8> {
        self.store.state.encode()
    }

    pub fn inherit_state(&mut self, predecessor: &Self) {
        let is_large = self.environment.mesh.get_node_count() > MAX_REJOINED_COUNT;
        let hop_count = if is_large { LISTENING_HOPS } else { HOLD_OFF_HOPS };
        let timing = &self.environment.timing;
        self.handover.first_request_time =
            self.environment.now + timing.get_sweep_time() / 2 + timing.get_timeout(hop_count);
        self.store.has_boot_input = predecessor.store.has_boot_input && self.store.state.input.is_some();
        if predecessor.is_fresh_round_pending() {
            self.request_fresh_round();
        }
        self.inherit_values(predecessor);
        let (old_mesh, mesh) = (&predecessor.environment.mesh, &self.environment.mesh);
        let (Some(old_timeout), Some(timeout)) =
            (old_mesh.get_policy().absence_timeout, mesh.get_policy().absence_timeout)
        else {
            return;
        };
        let longest_age = old_mesh.get_policy().period + predecessor.environment.timing.get_stall_timeout();
        let is_current = predecessor.environment.now - predecessor.current.entered <= longest_age;
        if is_current && timeout <= old_timeout {
            let convert_expiry = |(node, expiry): (&NodeId, &Instant)| {
                Some((mesh.find_node(&old_mesh.get_signing_key(*node))?, *expiry))
            };
            let expiries: BTreeMap<_, _> =
                predecessor.absence.expiries.iter().filter_map(convert_expiry).collect();
            self.environment.avoided = expiries.keys().copied().collect();
            self.absence.expiries = expiries;
            self.handover.inherited_until = Some(self.environment.now + old_timeout);
        }
    }

    pub(super) fn advance_handover(&mut self) {
        let (node, basis) = (self.environment.node, self.current.pipeline.basis.as_ref());
        let counts_device = |root: &Certified| {
            root.get_census().is_some_and(|census| census.is_accepted && !census.missing.contains(node))
        };
        if let Some(basis) = basis {
            self.handover.is_established &= !basis.census.missing.contains(node);
            self.handover.is_established |=
                counts_device(&basis.root) && self.previous_census.as_ref().is_some_and(counts_device);
            self.handover.inherited_until.take_if(|_| basis.has_quorum());
        }
        if self.handover.inherited_until.take_if(|time| *time <= self.environment.now).is_some() {
            self.absence = Absence::default();
        }
    }
}
