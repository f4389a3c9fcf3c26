//! Remembers which stages of each binding round this device has offered to its clients, and signs that for an observer.
//!
//! Invariant: a receipt is final only if the cycle has ended, and this process has run since before its round could begin.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::RETENTION_TIME;
use crate::crypto::{Digest, PublicKey, Signature, SoftwareVerifier, Verifier, encode_value};
use crate::environment::Environment;
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::{Instant, Round};

/// Whether a device may have offered more in a cycle than its receipt lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// The cycle has not ended by the device's clock.
    Running,
    /// The receipt lists everything.
    Final,
    /// The device has restarted since the cycle's input window ended, or has discarded the cycle.
    Unknown,
}

/// What one device has offered as the binding round of one cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The cycle.
    pub cycle: u64,
    /// The round, if the device has had an outcome of it within the cycle.
    pub round: Option<Round>,
    /// The indexes of the stages that had finished or failed in that outcome, in the order of their arrival.
    pub stage_indexes: Vec<u16>,
    /// How many of those arrived early enough for the same outcome to reach the rest of the region within the cycle.
    pub early_stage_count: u16,
    /// Whether that is all.
    pub coverage: Coverage,
}

/// An [`Offer`] with its device's signature, which does not cover a manifest, since that may have changed meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferReceipt {
    offer: Offer,
    signature: Signature,
}

impl Offer {
    fn get_digest(&self) -> Digest {
        Digest::compute("offer", self)
    }
}

impl OfferReceipt {
    /// Returns the offer without verifying it.
    pub fn get_offer(&self) -> &Offer {
        &self.offer
    }

    /// Returns the offer, if the device with `signing_key` has signed it.
    pub fn verify_offer(&self, signing_key: &PublicKey) -> Option<&Offer> {
        SoftwareVerifier
            .verify_signature(signing_key, self.offer.get_digest(), &self.signature)
            .then_some(&self.offer)
    }
}

#[derive(Default)]
pub(crate) struct OfferLog {
    /// Oldest first, each with its expiry.
    offers: VecDeque<(Offer, Instant)>,
    /// The first call of [`Self::record_offer`].
    start: Option<Instant>,
}

/// Returns whether more of `cycle` remains than a multicast within a region takes. In a short cycle, all but its last
/// eighth counts as early, so that a mesh whose rounds are on time needs one receipt for each region.
fn is_early_in_cycle(environment: &Environment, cycle: u64) -> bool {
    let policy = environment.mesh.get_policy();
    let margin = environment.timing.get_local_timeout().min(policy.period / 8);
    environment.get_mesh_time() + margin < policy.get_cycle_start(cycle + 1)
}

impl OfferLog {
    pub fn count_bytes(&self) -> usize {
        let indexes = self.offers.iter().map(|(offer, _)| offer.stage_indexes.capacity() * size_of::<u16>());
        self.offers.capacity() * size_of::<(Offer, Instant)>() + indexes.sum::<usize>()
    }

    /// Notes the binding outcome that the clients can read now.
    pub fn record_offer(&mut self, runtime: &Runtime, outcomes: &Outcomes) {
        let now = runtime.environment.now;
        self.start.get_or_insert(now);
        let Some(view) = outcomes.get_binding(runtime) else { return };
        let (cycle, round) =
            (runtime.environment.get_cycle_position().cycle, Some(view.evaluator.header.round));
        if self.offers.back().is_none_or(|(offer, _)| offer.round != round) {
            self.offers.retain(|(_, expiry)| now < *expiry);
            let offer = Offer {
                cycle,
                round,
                stage_indexes: Vec::new(),
                early_stage_count: 0,
                coverage: Coverage::Running,
            };
            self.offers.push_back((offer, now + RETENTION_TIME));
        }
        let Some((Offer { stage_indexes, early_stage_count, .. }, _)) = self.offers.back_mut() else {
            return;
        };
        for (index, _) in (0..).zip(&view.estimates).filter(|(_, estimate)| estimate.is_some()) {
            if !stage_indexes.contains(&index) {
                stage_indexes.push(index);
                *early_stage_count += u16::from(is_early_in_cycle(&runtime.environment, cycle));
            }
        }
    }

    /// Returns the encoded [`OfferReceipt`] of `cycle`.
    pub fn build_receipt(&self, environment: &Environment, cycle: u64) -> Vec<u8> {
        let covered = (environment.now - self.start.unwrap_or(environment.now)).min(RETENTION_TIME);
        let coverage = if cycle >= environment.get_cycle_position().cycle {
            Coverage::Running
        } else if environment.get_mesh_time().saturating_sub(covered)
            <= environment.mesh.get_policy().get_window_end(cycle)
        {
            Coverage::Final
        } else {
            Coverage::Unknown
        };
        let offer = match self.offers.iter().rfind(|(offer, _)| offer.cycle == cycle) {
            Some((offer, _)) => Offer { coverage, ..offer.clone() },
            None => Offer { cycle, round: None, stage_indexes: Vec::new(), early_stage_count: 0, coverage },
        };
        encode_value(&OfferReceipt { signature: environment.sign_digest(offer.get_digest()), offer })
    }
}
