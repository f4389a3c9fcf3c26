//! The evidence on which a round replaces members.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{NodeSet, Signable, Signed};
use crate::{NodeId, Round};

/// The devices that have not answered one root member's probes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureReport {
    /// The member.
    pub node: NodeId,
    /// The only round for which it counts.
    pub round: Round,
    /// The devices.
    pub unresponsive: NodeSet,
}

impl Signable for FailureReport {
    const DOMAIN: &'static str = "failure report";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

/// The results of the probes for one proposal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailureEvidence {
    /// The members and candidates that have not answered the leader's probes.
    pub unresponsive: NodeSet,
    /// The reports that confirm that.
    pub reports: Vec<Arc<Signed<FailureReport>>>,
    /// The absent devices that have answered the leader. It needs no proof, since it cannot change which device is selected.
    pub responsive: NodeSet,
}
