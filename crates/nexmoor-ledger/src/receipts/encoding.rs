//! The signed receipts and summaries.
//!
//! Invariant: this module is frozen. Each field's order and type, and each domain string, is part of a signature.

use nexmoor_core::crypto::{Digest, Signature, SoftwareVerifier, Verifier};
use nexmoor_core::wire::{NodeSet, Signable};
use nexmoor_core::{Mesh, NodeId, Round};
use serde::{Deserialize, Serialize};

/// Whether a device may have offered more in a cycle than its receipt lists.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Coverage {
    /// The cycle had not ended at the device.
    Running,
    /// The receipt lists everything.
    Final,
    /// The device restarted during the cycle, or lost its offers.
    Unknown,
}

/// What one device offered as the binding round of one cycle.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub cycle: u64,
    pub round: Option<Round>,
    /// The stages that had finished or failed, in the order of their arrival.
    pub stage_indexes: Vec<u16>,
    pub coverage: Coverage,
    /// The neighbors that told this device of their own offer.
    pub informants: NodeSet,
    /// Whether the boot that offered the round had caught up in it or in an earlier one.
    pub is_after_catch_up: bool,
    /// How many of the last `stage_indexes` stayed partial because this device accused a neighbor.
    withheld_stage_count: u16,
}

impl Offer {
    /// Returns the `stage_indexes` that are not withheld.
    pub fn list_released_stages(&self) -> &[u16] {
        &self.stage_indexes[..self.stage_indexes.len().saturating_sub(self.withheld_stage_count.into())]
    }
}

#[derive(Deserialize)]
pub(super) struct OfferReceipt {
    offer: Offer,
    signature: Signature,
}

impl OfferReceipt {
    /// Returns the offer, if the device `node` of `mesh` has signed it.
    pub fn verify_offer(self, mesh: &Mesh, node: NodeId) -> Option<Offer> {
        let key = &mesh.get_manifest().devices.get(node.to_index())?.signing_key;
        let digest = Digest::compute("device offer", &self.offer);
        SoftwareVerifier.verify_signature(key, digest, &self.signature).then_some(self.offer)
    }
}

/// The devices whose receipts list the same stages of one round.
#[derive(Serialize, Deserialize)]
pub(super) struct OfferGroup {
    pub round: Option<Round>,
    pub stage_indexes: Vec<u16>,
    /// Whether their coverage is [`Coverage::Final`].
    pub is_final: bool,
    pub nodes: NodeSet,
}

/// The offers of one region in one cycle, as `collector` has verified them.
#[derive(Serialize, Deserialize)]
pub(super) struct OfferSummary {
    pub collector: NodeId,
    pub cycle: u64,
    pub groups: Vec<OfferGroup>,
}

impl Signable for OfferSummary {
    const DOMAIN: &'static str = "offer summary";

    fn get_signer(&self) -> NodeId {
        self.collector
    }
}
