//! What a committee member stores of iterations. An iteration can stop at many values, so a restarted member cannot compute
//! its result again, unlike that of any other phase.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::ZoneId;
use crate::crypto::Digest;
use crate::stage::Payload;
use crate::wire::{Certificate, PhaseResult};

/// The progress of a binding round that has begun an iteration.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredComputation {
    /// Each follows those that its phase depends on.
    pub phase_results: Vec<Arc<Certificate<PhaseResult>>>,
    /// The details of the zones above the regions.
    pub upper_details: Vec<Arc<Payload>>,
    /// The details of each stage's last iteration phase, with the phase's id and the region.
    pub region_details: Vec<(Digest, ZoneId, ZoneDetails)>,
}

type ZoneDetails = BTreeMap<ZoneId, Arc<Payload>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredIterations {
    /// The phase result that this root member has signed for each iteration phase of its `iteration_round`. It is empty if an
    /// earlier release has signed them.
    pub signed_phase_results: BTreeMap<Digest, Digest>,
    /// It stays until a later binding round iterates, or ends without an iteration.
    pub binding: Option<StoredComputation>,
}
