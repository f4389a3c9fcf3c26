//! One device's iteration: where it starts, which values it accepts, and when it publishes.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use nexmoor_core::NodeId;

use super::JacobiPlan;
use super::rows::{DeviceRows, Iterate};
use crate::linear::encoding::get_max_magnitude;
use crate::linear::system::System;

/// The least initial bound, since a device does not know how much other inputs have changed.
const MIN_INITIAL_BOUND: f64 = 2e-3;
/// A value is rejected if it differs from the previous one by this many times what their bounds allow. The factor
/// covers initial bounds that were too low.
const JUMP_FACTOR: f64 = 1e3;
/// The plausible limit before a check has measured the right-hand side. Sums of such values stay finite.
const MAX_MAGNITUDE: f64 = 1e100;

pub(in crate::linear) struct DeviceState {
    pub(super) rows: DeviceRows,
    pub(super) attempt_index: u8,
    /// The largest change of a received value for each unit of its bound.
    jump_limit: f64,
    /// No element of the solution is larger.
    plausible_limit: f64,
    /// For each peer: the bounds in the latest message, and whether that needs no successor.
    sent: BTreeMap<NodeId, (Vec<f64>, bool)>,
    /// The peers whose latest message was rejected.
    rejected_peers: BTreeSet<NodeId>,
}

impl DeviceState {
    /// Starts from `saved_state`, or else from each row's solution under the assumption that its peers' values equal it.
    pub(super) fn new(
        system: &System,
        plan: &JacobiPlan,
        node: NodeId,
        mut rows: DeviceRows,
        saved_state: &[f64],
    ) -> Self {
        let (own_rows, floor) = (system.get_device_rows(node), plan.expected_floor);
        let responses: Vec<f64> = own_rows.iter().map(|row| plan.estimate_response(system, *row)).collect();
        let (mut bound, mut reference): (f64, Vec<f64>) =
            (plan.cold_bound, own_rows.iter().map(|row| system.get_initial_constant(*row)).collect());
        if let Some((saved_bound, saved)) = saved_state.split_first()
            && saved.len() == own_rows.len() + rows.iterates.len()
        {
            let (right_hand_side, values) = saved.split_at(own_rows.len());
            rows.iterates.iter_mut().zip(values).for_each(|(iterate, value)| iterate.value = *value);
            (bound, reference) = (*saved_bound, right_hand_side.to_vec());
        } else if floor > 0.0 {
            for (index, response) in responses.iter().enumerate() {
                rows.iterates[index].value = response * rows.right_hand_side[index];
            }
            for coupling in rows.couplings.values().flatten() {
                rows.iterates[coupling.received_index].value =
                    (1.0 - coupling.peer_gain) * rows.iterates[coupling.row_index].value;
            }
        }
        let changes = rows.right_hand_side.iter().zip(reference).map(|(element, earlier)| element - earlier);
        let change = get_max_magnitude(changes.zip(responses).map(|(change, response)| change * response));
        rows.reset_bounds(if floor > 0.0 {
            (MIN_INITIAL_BOUND + bound + change / floor).min(plan.get_max_bound())
        } else {
            plan.get_max_bound()
        });
        Self {
            rows,
            attempt_index: 0,
            jump_limit: if change < floor { JUMP_FACTOR * floor } else { f64::INFINITY },
            plausible_limit: MAX_MAGNITUDE,
            sent: BTreeMap::new(),
            rejected_peers: BTreeSet::new(),
        }
    }

    /// Continues after a failed check, which voids all bounds and has measured `bound` and `plausible_limit`.
    pub(super) fn start_attempt(&mut self, attempt_index: u8, bound: f64, plausible_limit: f64) {
        let implausible =
            self.rows.iterates.iter_mut().filter(|iterate| iterate.value.abs() > plausible_limit);
        implausible.for_each(|iterate| iterate.value = 0.0);
        self.rows.reset_bounds(bound);
        self.sent.clear();
        (self.attempt_index, self.jump_limit) = (attempt_index, f64::INFINITY);
        self.plausible_limit = plausible_limit.min(MAX_MAGNITUDE);
    }

    /// Takes a value and a bound for each coupling with `peer`. A rejected value still passes on its bound, since waiting
    /// for a better one would only delay the check that moves the peer's rows.
    pub(super) fn accept_message(&mut self, peer: NodeId, message: &[f64]) {
        let couplings =
            self.rows.couplings.get(&peer).filter(|couplings| 2 * couplings.len() == message.len());
        self.rejected_peers.remove(&peer);
        for (coupling, [value, bound]) in couplings.into_iter().flatten().zip(message.as_chunks().0) {
            let held = &mut self.rows.iterates[coupling.received_index];
            let rounding_error = JUMP_FACTOR * f64::EPSILON * held.value.abs();
            if (value - held.value).abs() > self.jump_limit * (bound + held.bound) + rounding_error
                || value.abs() > (1.0 + coupling.peer_gain) * self.plausible_limit
            {
                self.rejected_peers.insert(peer);
            } else {
                held.value = *value;
            }
            held.bound = *bound;
        }
    }

    /// Returns a message for each peer whose bounds have changed by more than the fraction `min_change`. With
    /// `is_final`, it is the last for that peer.
    pub(super) fn build_messages(&mut self, min_change: f64, is_final: bool) -> Vec<(NodeId, Vec<f64>)> {
        let mut messages = Vec::new();
        for (peer, couplings) in &self.rows.couplings {
            let iterates = couplings.iter().map(|coupling| self.rows.compute_message(coupling));
            let has_changed = |(new, old): (Iterate, &f64)| (new.bound - old).abs() > min_change * old;
            if self.sent.get(peer).is_none_or(|(bounds, was_final)| {
                !(is_final && *was_final) && iterates.clone().zip(bounds).any(has_changed)
            }) {
                self.sent.insert(*peer, (iterates.clone().map(|iterate| iterate.bound).collect(), is_final));
                messages.push((*peer, iterates.flat_map(|iterate| [iterate.value, iterate.bound]).collect()));
            }
        }
        messages
    }

    /// Returns the warm start of a later round. A state that disagrees with a peer would reject it again.
    pub(super) fn save_state(&self) -> Vec<f64> {
        let values = self.rows.iterates.iter().map(|iterate| iterate.value);
        let state = [self.rows.get_bound()].into_iter().chain(self.rows.right_hand_side.iter().copied());
        state.chain(values).filter(|_| self.rejected_peers.is_empty()).collect()
    }
}
