//! Reads the receipts that commit b809432 stored, of which a few stand for a whole region.

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_core::archive::{CertifiedRound, ReplayError};
use nexmoor_core::crypto::{Digest, Signature, SoftwareVerifier, Verifier, decode_value};
use nexmoor_core::{Mesh, NodeId, Round};
use serde::{Deserialize, Serialize};

use super::encoding::Coverage;
use super::{OfferState, Offers, find_allocation_position, list_present_nodes};

const MAX_SAMPLE_SIZE: usize = 12;
/// With a shorter period, the first confirmation or [`DENIAL_COUNT`] denials decide a region.
const MIN_THOROUGH_PERIOD: Duration = Duration::from_secs(10);
const DENIAL_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
struct RegionOffer {
    cycle: u64,
    round: Option<Round>,
    /// In the order of their arrival.
    stage_indexes: Vec<u16>,
    /// How many of those arrived early enough for the same outcome to reach the rest of the region within the cycle.
    early_stage_count: u16,
    coverage: Coverage,
}

/// The state that each receipt proves, and whether it confirms an early offer.
type OwnStates = BTreeMap<NodeId, (OfferState, bool)>;

/// Returns the state of those of a region's `present_nodes` that have given no receipt.
fn find_region_state(mesh: &Mesh, own_states: &OwnStates, present_nodes: &[NodeId]) -> OfferState {
    let states = Vec::from_iter(present_nodes.iter().filter_map(|node| own_states.get(node)));
    let has_confirmation = states.iter().any(|(state, _)| *state == OfferState::Confirmed);
    let sample = present_nodes.iter().step_by(present_nodes.len().div_ceil(MAX_SAMPLE_SIZE).max(1));
    let answer_count = sample.clone().filter(|node| own_states.contains_key(node)).count();
    let (is_confirmed, is_denied) = if mesh.get_policy().period < MIN_THOROUGH_PERIOD {
        (has_confirmation, states.len() >= DENIAL_COUNT)
    } else {
        (
            has_confirmation && states.iter().all(|(_, is_early)| *is_early),
            3 * answer_count > 2 * sample.count(),
        )
    };
    match () {
        _ if is_confirmed => OfferState::Confirmed,
        _ if is_denied && !has_confirmation => OfferState::Denied,
        _ => OfferState::Unknown,
    }
}

/// Verifies the receipts in `bytes`, and returns what they state.
pub(super) fn read_region_offers(
    mesh: &Mesh,
    round: &CertifiedRound,
    bytes: &[u8],
) -> Result<Offers, ReplayError> {
    let receipts: Vec<(NodeId, RegionOffer, Signature)> =
        decode_value(bytes).ok_or(ReplayError::Malformed)?;
    let (mut own_states, mut offers) = (OwnStates::new(), Offers::default());
    for (node, offer, signature) in receipts {
        let is_signed = mesh.get_manifest().devices.get(node.to_index()).is_some_and(|device| {
            SoftwareVerifier.verify_signature(
                &device.signing_key,
                Digest::compute("offer", &offer),
                &signature,
            )
        });
        if !is_signed || Some(offer.cycle) != round.binding_cycle {
            return Err(ReplayError::InvalidCertificate("receipt"));
        }
        if let Some(position) = find_allocation_position(mesh, round, offer.round, &offer.stage_indexes) {
            own_states.insert(node, (OfferState::Confirmed, position < offer.early_stage_count.into()));
            offers.stage_indexes.extend(offer.stage_indexes);
        } else if offer.coverage == Coverage::Final {
            own_states.insert(node, (OfferState::Denied, false));
        }
    }
    for nodes in mesh.get_regions().iter().map(|region| list_present_nodes(mesh, round, *region)) {
        let region_state = find_region_state(mesh, &own_states, &nodes);
        let get_state = |node| (node, own_states.get(&node).map_or(region_state, |(state, _)| *state));
        offers.states.extend(nodes.into_iter().map(get_state));
    }
    Ok(offers)
}
